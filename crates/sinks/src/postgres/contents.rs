//! What a receipt says about its table: which table it is, and a checksum of the rows that sinks have left in it.
//!
//! The checksum is kept up with each commit. The table is read whole and compared with it only where a name or a receipt
//! proves too little: before all rows are deleted, and after the table's files have been replaced.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio_postgres::Client;

use super::checksum::Checksum;

/// Begins a query with the relations that hold the rows of the tables `$1`: those, their partitions, and what a view reads.
pub const TREE: &str = "WITH RECURSIVE tree (oid) AS (SELECT to_regclass(unnest($1::text[]))::oid \
    UNION SELECT part FROM tree, LATERAL (SELECT inhrelid FROM pg_inherits WHERE inhparent = tree.oid UNION ALL \
        SELECT refobjid FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid \
        WHERE ev_class = tree.oid AND ev_type = '1' AND refclassid = 'pg_class'::regclass) AS parts (part))";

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
}

impl Identity {
    /// A table that was copied together with its receipt counts as the same.
    pub fn is_same_table(&self, earlier: &Identity) -> bool {
        self.oid == earlier.oid || self.receipts != earlier.receipts
    }

    pub fn has_files_of(&self, earlier: &Identity) -> bool {
        (&self.receipts, self.oid) == (&earlier.receipts, earlier.oid) && self.files.is_superset(&earlier.files)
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
}

impl Description {
    /// The names are qualified and quoted. Within a transaction, the table then can't be dropped, truncated or altered.
    pub async fn of(client: &Client, table: &str, receipts: &str) -> Result<Description> {
        const DESCRIBE: &str = "\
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
                EXISTS (SELECT FROM tree JOIN pg_rewrite ON ev_class = tree.oid WHERE ev_type <> '1')";
        client.batch_execute(&format!("SELECT FROM {table} LIMIT 0")).await?;
        let row = client.query_one(&format!("{TREE} {DESCRIBE}"), &[&vec![table], &receipts]).await?;
        let files = BTreeSet::from_iter(row.try_get::<_, Vec<u32>>(2)?);
        let types = serde_json::from_str(row.try_get(4)?)?;
        let identity = Identity { receipts: row.try_get(0)?, oid: row.try_get(1)?, files, types };
        Ok(Description {
            identity,
            unlogged: row.try_get(3)?,
            inexact_columns: row.try_get(5)?,
            writable_columns: row.try_get(6)?,
            has_rules: row.try_get(7)?,
        })
    }
}
