//! What a receipt says about its table: which table it is, and a checksum of the rows that sinks have left in it.
//!
//! The checksum is kept up with each commit. The table is read whole and compared with it only where a name or a receipt
//! proves too little: before all rows are deleted, and after the table's files or columns have been replaced.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use freshet_plan::Column;
use postgres_protocol::escape::escape_identifier;
use serde::{Deserialize, Serialize};
use tokio_postgres::Client;

use super::checksum::Checksum;

/// Begins a query with the relations that hold the rows of the tables `$1`: those, their partitions, and what a view reads.
pub const TREE: &str = "WITH RECURSIVE tree (oid) AS (SELECT to_regclass(unnest($1::text[]))::oid \
    UNION SELECT part FROM tree, LATERAL (SELECT inhrelid FROM pg_inherits WHERE inhparent = tree.oid UNION ALL \
        SELECT refobjid FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid \
        WHERE ev_class = tree.oid AND ev_type = '1' AND refclassid = 'pg_class'::regclass) AS parts (part))";

/// Follows [`TREE`] with the columns that each column of the table shows, through any number of views. Only a view's stored
/// query tells that, in the nodes right within its outermost one. `$3` is [`QUERY_TOKEN`].
const ORIGINS: &str = ", tokens AS (SELECT ev_class, token, sum(CASE token[1] WHEN '{' THEN 1 WHEN '}' THEN -1 END) \
            OVER (PARTITION BY ev_class ORDER BY place) AS depth \
        FROM tree JOIN pg_rewrite ON ev_class = tree.oid AND ev_type = '1', \
            regexp_matches(ev_action::text, $3, 'g') WITH ORDINALITY AS found (token, place)), \
    origins (name, oid, number) AS (SELECT attname, attrelid, attnum FROM pg_attribute \
            WHERE attrelid = to_regclass($1[1]) AND attnum > 0 AND NOT attisdropped \
        UNION SELECT name, token[3]::oid, token[4]::int2 FROM origins \
            JOIN tokens ON (ev_class, token[2]::int2, depth) = (oid, number, 2))";
/// An escaped character, a brace, or the number of a query's column with the relation and the number that it has there.
const QUERY_TOKEN: &str =
    r"\\.|([{}])|:resno (\d+) :resname (?:\\.|[^ \\])+ :ressortgroupref \d+ :resorigtbl (\d+) :resorigcol (\d+)";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub identity: Identity,
    /// Of the whole table, unless others have changed it. A sink that only appends keeps none.
    pub checksum: Checksum,
    /// Whether every row in the checksum came from a sink.
    pub is_all_from_sinks: bool,
    /// The columns that the checksum takes for the key.
    pub key: Vec<String>,
    /// The columns in which sinks have left values.
    pub written_columns: BTreeSet<String>,
    /// Whether the checksum has yet to be compared with the view's. A receipt of format 3 does not tell whose the rows are.
    #[serde(default)]
    pub awaits_proof: bool,
}

/// The one rule by which a sink may delete all rows of a table: there are none, or they are exactly those that sinks have
/// written to this very table.
pub fn is_written_by_sinks(recorded: Option<&Contents>, table: &Identity, rows: &Checksum) -> bool {
    let proves = |recorded: &Contents| {
        recorded.is_all_from_sinks
            && table.is_same_table(&recorded.identity)
            && rows.agrees(&recorded.checksum, rows.sums.keys())
    };
    rows.rows == 0 || recorded.is_some_and(proves)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    /// The server's identifier and the OID of `freshet_sinks`. They change if a dump of the database is restored.
    receipts: String,
    oid: u32,
    /// Those of the table and its partitions. `TRUNCATE` replaces them, and so does a harmless `VACUUM FULL`.
    files: BTreeSet<u32>,
    /// The type of each column, also of those that the view lacks.
    pub types: BTreeMap<String, String>,
    /// The number of each column. One that is dropped and added again gets another, and loses its values within the same files.
    /// For a view, it is the number in the table behind it.
    #[serde(default)]
    numbers: BTreeMap<String, i16>,
}

impl Identity {
    /// A table that was copied together with its receipt counts as the same.
    pub fn is_same_table(&self, earlier: &Identity) -> bool {
        self.oid == earlier.oid || self.receipts != earlier.receipts
    }

    /// Whether only a change to its rows can have taken a value out of one of these columns.
    pub fn has_storage_of(&self, earlier: &Identity, columns: &[Column]) -> bool {
        let is_same = |name| earlier.numbers.get(name).is_none_or(|old| self.numbers.get(name) == Some(old));
        (&self.receipts, self.oid) == (&earlier.receipts, earlier.oid)
            && self.files.is_superset(&earlier.files)
            && columns.iter().map(|column| &column.name).all(is_same)
    }
}

/// A table as PostgreSQL's catalog describes it now.
#[derive(Default)]
pub struct Description {
    pub identity: Identity,
    /// The table itself, a partition of it or `freshet_sinks`, if a crash would empty that.
    pub unlogged: Option<String>,
    /// The columns in which a collation, their own or an index's, takes different texts for equal.
    pub inexact_columns: Vec<String>,
    /// All columns but those that are computed from others.
    pub writable_columns: Vec<String>,
    pub has_rules: bool,
    pub is_view: bool,
    /// The quoted columns of its primary key, or else of its only unique index, each with its default if that is a constant.
    pub key: Vec<(String, Option<String>)>,
    /// The table with its [long keys](super::long_keys), if it has had any.
    pub long_keys: Option<String>,
    /// Whether a row in that table would escape no trigger, rule, key, policy or publication of the user's.
    pub is_plain: bool,
}

impl Description {
    /// The names are qualified and quoted. Within a transaction, the table then can't be dropped, truncated or altered.
    pub async fn of(client: &Client, table: &str, receipts: &str) -> Result<Description> {
        const DESCRIBE: &str = ", keys AS (SELECT *, count(*) OVER () AS key_count FROM pg_index \
                WHERE indrelid = to_regclass($1[1]) AND (indisunique OR indisexclusion)) \
            SELECT (pg_control_system()).system_identifier || '/' || to_regclass($2)::oid, to_regclass($1[1])::oid, \
                ARRAY(SELECT relfilenode FROM tree JOIN pg_class USING (oid)), \
                (SELECT min(oid::regclass::text) FROM (TABLE tree UNION SELECT to_regclass($2)::oid) AS written \
                    JOIN pg_class USING (oid) WHERE relpersistence <> 'p' AND relkind = 'r'), \
                (SELECT json_object_agg(attname, format_type(atttypid, atttypmod))::text FROM pg_attribute \
                    WHERE attrelid = to_regclass($1[1]) AND attnum > 0 AND NOT attisdropped), \
                ARRAY(SELECT attname::text FROM tree JOIN pg_attribute ON attrelid = tree.oid WHERE EXISTS \
                    (SELECT FROM pg_collation WHERE NOT collisdeterministic AND oid = ANY(attcollation || \
                        ARRAY(SELECT collated FROM pg_index, unnest(indkey, indcollation) AS indexed (number, collated) \
                            WHERE indrelid = attrelid AND indisunique AND number = attnum)))), \
                ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass($1[1]) AND NOT attisdropped \
                    AND pg_column_is_updatable(attrelid, attnum, false) \
                    EXCEPT SELECT attname::text FROM tree JOIN pg_attribute ON attrelid = tree.oid WHERE attgenerated <> ''), \
                EXISTS (SELECT FROM tree JOIN pg_rewrite ON ev_class = tree.oid WHERE ev_type <> '1'), \
                (SELECT json_agg(ARRAY[attname::text, CASE WHEN adbin::text LIKE '{CONST %' THEN pg_get_expr(adbin, adrelid) END]) \
                    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), keys \
                    WHERE attrelid = indrelid AND attnum = ANY(indkey[:indnkeyatts - 1]) AND indisunique \
                    AND indpred IS NULL AND indexprs IS NULL AND (indisprimary OR key_count = 1))::text, \
                (SELECT min(oid::regclass::text) FROM pg_inherits JOIN pg_class ON oid = inhrelid \
                    WHERE inhparent = to_regclass($1[1]) AND relname ~ '^freshet_long_keys_[0-9]+$'), \
                EXISTS (SELECT FROM keys JOIN pg_class AS class ON oid = indrelid WHERE key_count = 1 \
                    AND relkind = 'r' AND NOT (relispartition OR relrowsecurity) \
                    AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = indrelid) \
                    AND NOT EXISTS (SELECT FROM pg_publication_tables \
                        WHERE tablename = relname AND to_regnamespace(quote_ident(schemaname)) = relnamespace)), \
                EXISTS (SELECT FROM pg_class WHERE oid = to_regclass($1[1]) AND relkind = 'v'), \
                (SELECT coalesce(json_object_agg(name, number)::text, '{}') FROM origins JOIN pg_class USING (oid) \
                    WHERE relkind NOT IN ('v', 'm'))";
        client.batch_execute(&format!("SELECT FROM {table} LIMIT 0")).await?;
        let row =
            client.query_one(&format!("{TREE} {ORIGINS} {DESCRIBE}"), &[&vec![table], &receipts, &QUERY_TOKEN]).await?;
        let files = BTreeSet::from_iter(row.try_get::<_, Vec<u32>>(2)?);
        let (types, numbers) = (serde_json::from_str(row.try_get(4)?)?, serde_json::from_str(row.try_get(12)?)?);
        let identity = Identity { receipts: row.try_get(0)?, oid: row.try_get(1)?, files, types, numbers };
        let key: Vec<(String, Option<String>)> =
            serde_json::from_str(row.try_get::<_, Option<&str>>(8)?.unwrap_or("[]"))?;
        let has_rules: bool = row.try_get(7)?;
        Ok(Description {
            identity,
            unlogged: row.try_get(3)?,
            inexact_columns: row.try_get(5)?,
            writable_columns: row.try_get(6)?,
            has_rules,
            is_view: row.try_get(11)?,
            key: key.into_iter().map(|(name, constant)| (escape_identifier(&name), constant)).collect(),
            long_keys: row.try_get(9)?,
            is_plain: row.try_get(10)? && !has_rules,
        })
    }
}
