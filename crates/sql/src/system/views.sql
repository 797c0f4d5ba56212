-- The rows of the system relations that are constant, or follow from others. Each query comes after its relation's name.
-- It yields some of that relation's columns by name; relations.txt says what the others hold.

pg_am: SELECT * FROM (VALUES (2, 'heap', 't'), (403, 'btree', 'i')) AS am (oid, amname, amtype);

pg_collation: SELECT * FROM (VALUES (100, 'default', 'd', NULL, NULL), (950, 'C', 'c', 'C', 'C'))
    AS collations (oid, collname, collprovider, collcollate, collctype);

pg_database: SELECT 5 AS oid, current_database() AS datname;

pg_indexes: SELECT t.relnamespace::regnamespace::text AS schemaname, t.relname AS tablename, i.relname AS indexname, pg_get_indexdef(i.oid) AS indexdef
    FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid;

pg_matviews: SELECT relnamespace::regnamespace::text AS schemaname, relname AS matviewname, current_user AS matviewowner, relhasindex AS hasindexes,
        true AS ispopulated, pg_get_viewdef(oid) AS definition
    FROM pg_class WHERE relkind = 'm';

pg_roles: SELECT 10 AS oid, current_user AS rolname, false AS rolsuper, true AS rolinherit, false AS rolcreaterole,
    false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit, false AS rolbypassrls;

pg_stat_all_tables: SELECT oid AS relid, relnamespace::regnamespace::text AS schemaname, relname FROM pg_class WHERE relkind IN ('r', 'm');

pg_stat_user_tables: TABLE pg_stat_all_tables;

pg_statio_all_tables: SELECT relid, schemaname, relname FROM pg_stat_all_tables;

pg_tables: SELECT relnamespace::regnamespace::text AS schemaname, relname AS tablename, current_user AS tableowner, relhasindex AS hasindexes,
        false AS hasrules, false AS hastriggers, relrowsecurity AS rowsecurity
    FROM pg_class WHERE relkind = 'r';

pg_tablespace: SELECT 1663 AS oid, 'pg_default' AS spcname;

pg_user: SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
        rolreplication AS userepl, rolbypassrls AS usebypassrls
    FROM pg_roles;

pg_views: SELECT relnamespace::regnamespace::text AS schemaname, relname AS viewname, current_user AS viewowner, pg_get_viewdef(oid) AS definition
    FROM pg_class WHERE relkind = 'v';

columns: SELECT current_database() AS table_catalog, relnamespace::regnamespace::text AS table_schema, relname AS table_name, attname AS column_name,
        attnum AS ordinal_position,
        CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
        CASE WHEN typelem <> 0 THEN 'ARRAY' ELSE format_type(atttypid, NULL) END AS data_type,
        CASE typname WHEN 'bpchar' THEN atttypmod - 4 END AS character_maximum_length,
        CASE typname WHEN 'text' THEN 1073741824 WHEN 'bpchar' THEN 4 * (atttypmod - 4) END AS character_octet_length,
        CASE typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
            WHEN 'numeric' THEN (nullif(atttypmod, -1) - 4) / 65536 END AS numeric_precision,
        CASE WHEN typname = 'numeric' THEN 10 WHEN typname ~ '^(int|float)\d' THEN 2 END AS numeric_precision_radix,
        CASE WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) % 65536 WHEN typname ~ '^int\d' THEN 0 END AS numeric_scale,
        CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') THEN 6 END AS datetime_precision,
        current_database() AS udt_catalog, 'pg_catalog' AS udt_schema, typname AS udt_name, attnum AS dtd_identifier,
        'NO' AS is_self_referencing, CASE attidentity WHEN '' THEN 'NO' ELSE 'YES' END AS is_identity, 'NO' AS identity_cycle,
        CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END AS identity_generation,
        CASE attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END AS is_generated,
        CASE attgenerated WHEN '' THEN adbin END AS column_default, CASE attgenerated WHEN 's' THEN adbin END AS generation_expression,
        CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_updatable
    FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid
        LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
    WHERE relkind IN ('r', 'v')
    ORDER BY c.oid, attnum;

constraint_column_usage: SELECT table_catalog, table_schema, table_name, column_name, constraint_catalog, constraint_schema,
        constraint_name
    FROM information_schema.key_column_usage;

key_column_usage: SELECT current_database() AS constraint_catalog, relnamespace::regnamespace::text AS constraint_schema, conname AS constraint_name,
        current_database() AS table_catalog, relnamespace::regnamespace::text AS table_schema, relname AS table_name, attname AS column_name,
        array_position(conkey, attnum) AS ordinal_position
    FROM pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
    WHERE contype = 'p';

schemata: SELECT current_database() AS catalog_name, nspname AS schema_name, current_user AS schema_owner FROM pg_namespace;

table_constraints: SELECT current_database() AS constraint_catalog, relnamespace::regnamespace::text AS constraint_schema, conname AS constraint_name,
        current_database() AS table_catalog, relnamespace::regnamespace::text AS table_schema, relname AS table_name,
        CASE contype WHEN 'p' THEN 'PRIMARY KEY' ELSE 'CHECK' END AS constraint_type,
        'NO' AS is_deferrable, 'NO' AS initially_deferred, 'YES' AS enforced
    FROM pg_constraint JOIN pg_class c ON c.oid = conrelid;

-- PostgreSQL leaves materialized views out of information_schema. Tools know that, and would list their columns twice.
tables: SELECT current_database() AS table_catalog, relnamespace::regnamespace::text AS table_schema, relname AS table_name,
        CASE relkind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
        CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_insertable_into, 'NO' AS is_typed
    FROM pg_class WHERE relkind IN ('r', 'v');

view_table_usage: SELECT current_database() AS view_catalog, v.relnamespace::regnamespace::text AS view_schema, v.relname AS view_name,
        current_database() AS table_catalog, t.relnamespace::regnamespace::text AS table_schema, t.relname AS table_name
    FROM pg_rewrite r JOIN pg_depend ON objid = r.oid AND deptype = 'n'
        JOIN pg_class v ON v.oid = ev_class JOIN pg_class t ON t.oid = refobjid
    WHERE v.relkind = 'v' AND t.relkind <> 'm';

views: SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name,
        definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into,
        'NO' AS is_trigger_updatable, 'NO' AS is_trigger_deletable, 'NO' AS is_trigger_insertable_into
    FROM pg_views;
