-- catalog.txt is what PostgreSQL 15 prints for this script, in a new database with the time zone UTC.
\set VERBOSITY sqlstate
\set QUIET on
\pset format unaligned
\pset footer off
CREATE TABLE orders (
    id BIGINT, shop TEXT, amount NUMERIC(10, 2) NOT NULL, tags TEXT[], extra JSONB, "When" TIMESTAMPTZ, PRIMARY KEY (shop, id)
);
CREATE TABLE "order" (n SMALLINT, f REAL, d DATE, span INTERVAL);
CREATE VIEW large AS SELECT id, shop FROM orders WHERE amount > 10;
CREATE MATERIALIZED VIEW counts AS SELECT shop, count(*) AS n FROM large GROUP BY shop;
CREATE INDEX counts_by_n ON counts (n);

-- psql's own queries.
\d orders
\d "order"
\d large
\d counts
\d counts_by_n
SELECT shop, id, amount, tags FROM orders \gdesc
\dx nothing
\df
\dT
\ds
\dp nothing
\dd
\dD
\dy

-- A query builder, as Grafana's: it takes the search path apart, and reads information_schema.
SELECT current_setting('server_version_num')::int / 10000 AS version;
SELECT extversion FROM pg_extension WHERE extname = 'timescaledb';
SELECT quote_ident(table_name) AS name, table_type FROM information_schema.tables
WHERE quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
    FROM generate_series(1, array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
        string_to_array(current_setting('search_path'), ',') s
) ORDER BY table_name;
SELECT quote_ident(column_name) AS name, data_type, udt_name, is_nullable, numeric_precision, numeric_precision_radix,
    numeric_scale, datetime_precision, character_maximum_length, column_default
FROM information_schema.columns WHERE table_schema = (parse_ident('Public."order"'))[1] ORDER BY table_name, ordinal_position;
SELECT * FROM current_schema(), upper('a') WITH ORDINALITY AS u;

-- A scan of all columns, as Metabase's: names are put together and cast to regclass.
SELECT c.table_name, c.column_name, k.ordinal_position, format('%I.%I', c.table_schema, c.table_name)::regclass AS class,
    col_description(format('%I.%I', c.table_schema, c.table_name)::regclass::oid, c.ordinal_position) AS comment
FROM information_schema.columns c
LEFT JOIN (information_schema.table_constraints t JOIN information_schema.key_column_usage k USING (constraint_name, table_name))
    ON k.table_name = c.table_name AND k.column_name = c.column_name AND t.constraint_type = 'PRIMARY KEY'
WHERE c.table_schema !~ '^information_schema|pg_' ORDER BY 1, 2;
SELECT name, has_any_column_privilege(current_user, '"' || schemaname || '"."' || name || '"', 'select') AS readable
FROM (
    SELECT schemaname, tablename FROM pg_tables UNION SELECT schemaname, viewname FROM pg_views
    UNION SELECT schemaname, matviewname FROM pg_matviews
) AS relations (schemaname, name)
WHERE schemaname = 'public' AND has_schema_privilege(current_user, schemaname, 'USAGE') ORDER BY 1;
SELECT c.relname, nullif(s.n_live_tup, 0) FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_stat_user_tables s ON s.relid = c.oid
WHERE n.nspname = 'public' AND c.relkind IN ('r', 'm') ORDER BY 1;

-- A navigator, as DBeaver's: it joins by number.
SELECT reset_val FROM pg_settings WHERE name = 'search_path';
SELECT c.relname, a.attname, a.attnum, a.attlen, a.atttypmod, a.attnotnull, a.atttypid, a.atttypid::regtype, t.typcategory,
    pg_get_expr(d.adbin, d.adrelid, true) AS default
FROM pg_attribute a JOIN pg_class c ON a.attrelid = c.oid JOIN pg_type t ON t.oid = a.atttypid
LEFT JOIN pg_attrdef d ON a.attrelid = d.adrelid AND a.attnum = d.adnum
WHERE c.relnamespace = 'public'::regnamespace AND a.attnum > 0 AND c.relkind IN ('r', 'm') ORDER BY 1, 3;
SELECT conname, contype, conkey, conrelid::regclass, "substring"(pg_get_constraintdef(oid), 9) FROM pg_constraint
WHERE conrelid = 'orders'::regclass;
SELECT indexrelid::regclass, indkey, indkey[0], indisunique, pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 1, true)
FROM pg_index WHERE indrelid IN ('orders'::regclass, 'counts'::regclass) ORDER BY indexrelid::regclass::text;
SELECT (key).x, (key).n FROM (
    SELECT information_schema._pg_expandarray(indkey) AS key FROM pg_index WHERE indrelid = 'orders'::regclass
) AS keys ORDER BY 2;
SELECT typname, oid, typlen, typelem, typarray, typinput, typreceive, format_type(oid, NULL) FROM pg_type
WHERE oid = ANY ('{16, 20, 25, 26, 114, 1009, 1043, 1184, 1700, 2950, 3802}') ORDER BY oid;
SELECT to_regclass('nothing'), to_regclass('public."order"'), to_regtype('varchar[]'), to_regtype('hstore'), 'int'::regtype::oid;
SELECT '{23, 1009}'::oid[]::regtype[]::text[], 26::oid > 25, '4294967295'::oid::bigint;
SELECT 'nothing'::regclass;
SELECT format('"%s"."%s"', udt_schema, udt_name)::regtype, 'trigger'::regtype::oid FROM information_schema.columns
WHERE table_name = 'orders' ORDER BY ordinal_position;
SELECT name, current_setting(name) FROM pg_settings WHERE name IN ('DateStyle', 'bytea_output') ORDER BY setting;
SELECT quote_literal('it''s \'), quote_nullable(NULL), format('%L, %I', 1.5, 'select'), pg_size_pretty(123456789::bigint);

SELECT n + 1 FROM (VALUES (3), (1), (2)) AS listed (n);

-- Recursion over the catalog and over constants.
WITH RECURSIVE readers (oid, depth) AS (
    SELECT 'orders'::regclass::oid, 0
    UNION
    SELECT ev_class, depth + 1 FROM readers JOIN pg_depend ON refobjid = readers.oid AND deptype = 'n'
    JOIN pg_rewrite r ON r.oid = objid AND ev_class <> readers.oid
) SELECT oid::regclass, depth FROM readers ORDER BY depth;
WITH RECURSIVE fibonacci (a, b) AS (VALUES (1, 1) UNION ALL SELECT b, a + b FROM fibonacci WHERE b < 100)
SELECT array_agg(a ORDER BY a) FROM fibonacci;
WITH RECURSIVE cycle (n) AS (VALUES (0), (0) UNION SELECT (n + 2) % 5 FROM cycle) SELECT array_agg(n ORDER BY n) FROM cycle;
WITH RECURSIVE shrinking (v) AS (SELECT 1000.00 UNION SELECT round(v / 8, 2) FROM shrinking WHERE v > 1)
SELECT array_agg(v ORDER BY v) FROM shrinking;
WITH RECURSIVE wider (n) AS (SELECT 1 UNION ALL SELECT n + 1::bigint FROM wider WHERE n < 3) TABLE wider;

-- The time zone, on a day that has 23 hours in Oslo.
SET timezone = 'europe/oslo';
SHOW timezone;
INSERT INTO orders VALUES (1, 'north', 5, NULL, NULL, '2027-03-28 00:30'), (2, 'north', 5, NULL, NULL, '2027-03-28 23:30+00');
COPY orders (id, shop, amount, "When") FROM STDIN;
3	north	5	2027-07-01 12:00
\.
SELECT "When", "When"::date, "When"::timestamp, "When"::text, date_trunc('day', "When"), extract(hour FROM "When")::int,
    "When" + interval '1 day', "When" - interval '24 hours', to_char("When", 'HH24:MI TZ'), to_json("When"), ARRAY["When"],
    "When" AT TIME ZONE 'Asia/Tokyo', "When" >= date '2027-03-29', "When" = timestamp '2027-07-01 12:00',
    age("When", '2027-03-27 00:30'), to_timestamp('2027-07-01 08', 'YYYY-MM-DD HH24'), extract(epoch FROM "When")::bigint
FROM orders ORDER BY id;
SELECT id FROM orders WHERE "When" < '2027-03-29' ORDER BY id;
SET TIME ZONE -5;
SELECT min("When") FROM orders;
SET TIME ZONE 'GMT+03:30';
SELECT min("When") FROM orders;
SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE;
SELECT min("When") FROM orders;
SET timezone = 'Nowhere';
RESET timezone;
SELECT "When" FROM orders ORDER BY id;

-- How long a setting lasts.
BEGIN;
SET LOCAL timezone = 'Asia/Tokyo';
SET statement_timeout = '90s';
SELECT current_setting('TimeZone'), set_config('app.tenant', 'north', false);
COMMIT;
SELECT current_setting('timezone'), current_setting('statement_timeout'), current_setting('app.tenant');
BEGIN;
SET statement_timeout = 120000;
SHOW statement_timeout;
ROLLBACK;
SHOW statement_timeout;
DISCARD ALL;
SHOW statement_timeout;
SELECT current_setting('no_such_setting', true);
SET no_such_setting = 1;
BEGIN READ ONLY;
SHOW transaction_read_only;
DELETE FROM orders;
ROLLBACK;
SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
DROP TABLE "order";
RESET ALL;
SET search_path = '';
SELECT 'public.orders'::regclass, current_schemas(true);
