//! What a receipt says about its table: which table it is, and a checksum of the rows that sinks have left in it.
//!
//! The checksum is kept up with each commit. The table is read whole and compared with it only where a name or a receipt
//! proves too little: before all rows are deleted, and after the table's files have been replaced.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use postgres_protocol::escape::escape_identifier;
use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, SimpleQueryMessage};

/// Begins a query with the relations that hold the rows of the table `$1`: itself, its partitions, and what a view reads.
pub const TREE: &str = "WITH RECURSIVE tree (oid) AS (SELECT to_regclass($1)::oid UNION SELECT part FROM tree, LATERAL \
    (SELECT inhrelid FROM pg_inherits WHERE inhparent = tree.oid UNION ALL \
        SELECT refobjid FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid \
        WHERE ev_class = tree.oid AND ev_type = '1' AND refclassid = 'pg_class'::regclass) AS parts (part))";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub identity: Identity,
    /// Of the whole table, unless others have changed it. A sink that only appends keeps none.
    pub checksum: Checksum,
    /// Whether every row in the checksum came from a sink.
    pub is_all_from_sinks: bool,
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
    types: BTreeMap<String, String>,
}

impl Identity {
    /// A table that was copied together with its receipt counts as the same.
    pub fn is_same_table(&self, earlier: &Identity) -> bool {
        self.oid == earlier.oid || self.receipts != earlier.receipts
    }

    /// Whether `ALTER TABLE` has given the column another type, in which the same values may have other texts.
    pub fn has_retyped(&self, column: &str, earlier: &Identity) -> bool {
        let types = [self, earlier].map(|table| table.types.get(column).map_or("", String::as_str));
        let are_numbers = types.iter().all(|ty| is_numeric(ty) || ["smallint", "integer", "bigint"].contains(ty));
        self.is_same_table(earlier) && types[0] != types[1] && !are_numbers
    }

    pub fn has_files_of(&self, earlier: &Identity) -> bool {
        (&self.receipts, self.oid) == (&earlier.receipts, earlier.oid) && self.files.is_superset(&earlier.files)
    }
}

/// Such a value is hashed without its trailing zeros, which depend on the column's scale.
fn is_numeric(ty: &str) -> bool {
    ty.starts_with("numeric") && !ty.ends_with("[]")
}

/// A table as PostgreSQL's catalog describes it now.
#[derive(Default)]
pub struct Description {
    pub identity: Identity,
    /// The table itself, a partition of it or `freshet_sinks`, if a crash would empty that.
    pub unlogged: Option<String>,
    /// The columns in which a collation, their own or an index's, takes different texts for equal.
    pub inexact_columns: Vec<String>,
}

impl Description {
    /// The names are qualified and quoted. Within a transaction, the table then can't be dropped, truncated or altered.
    pub async fn of(client: &Client, table: &str, receipts: &str) -> Result<Description> {
        const DESCRIBE: &str = "\
            SELECT (pg_control_system()).system_identifier || '/' || to_regclass($2)::oid, to_regclass($1)::oid, \
                ARRAY(SELECT relfilenode FROM tree JOIN pg_class USING (oid)), \
                (SELECT min(oid::regclass::text) FROM (TABLE tree UNION SELECT to_regclass($2)::oid) AS written \
                    JOIN pg_class USING (oid) WHERE relpersistence <> 'p' AND relkind = 'r'), \
                (SELECT json_object_agg(attname, format_type(atttypid, atttypmod))::text FROM pg_attribute \
                    WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped), \
                ARRAY(SELECT attname::text FROM tree JOIN pg_attribute ON attrelid = tree.oid WHERE EXISTS \
                    (SELECT FROM pg_collation WHERE NOT collisdeterministic AND oid = ANY(attcollation || \
                        ARRAY(SELECT collated FROM pg_index, unnest(indkey, indcollation) AS indexed (number, collated) \
                            WHERE indrelid = attrelid AND indisunique AND number = attnum))))";
        client.batch_execute(&format!("SELECT FROM {table} LIMIT 0")).await?;
        let row = client.query_one(&format!("{TREE} {DESCRIBE}"), &[&table, &receipts]).await?;
        let files = BTreeSet::from_iter(row.try_get::<_, Vec<u32>>(2)?);
        let types = serde_json::from_str(row.try_get(4)?)?;
        let identity = Identity { receipts: row.try_get(0)?, oid: row.try_get(1)?, files, types };
        Ok(Description { identity, unlogged: row.try_get(3)?, inexact_columns: row.try_get(5)? })
    }

    /// Runs statements that each return rows of the table, and gives the checksum of each one's rows.
    pub async fn checksums(&self, client: &Client, statements: &[String]) -> Result<Vec<Checksum>> {
        let sum = |(column, ty): (&String, &String)| {
            let column = escape_identifier(column);
            let text = match is_numeric(ty) {
                true => format!(
                    "CASE WHEN scale({column}) > 0 THEN rtrim(rtrim({column}::text, '0'), '.') ELSE {column}::text END"
                ),
                false => format!("{column}::text"),
            };
            format!(", sum(hashtext({text} COLLATE \"C\"))")
        };
        let sums = String::from_iter(self.identity.types.iter().map(sum));
        let summed = |statement| {
            format!("WITH summed AS ({statement}) SELECT array_to_json(ARRAY[count(*){sums}]) FROM summed;")
        };
        let mut checksums = Vec::new();
        for message in client.simple_query(&String::from_iter(statements.iter().map(summed))).await? {
            if let SimpleQueryMessage::Row(row) = message {
                let numbers: Vec<Option<i64>> = serde_json::from_str(row.try_get(0)?.unwrap_or_default())?;
                let mut numbers = numbers.into_iter().map(Option::unwrap_or_default);
                let rows = numbers.next().unwrap_or_default();
                checksums.push(Checksum { rows, sums: self.identity.types.keys().cloned().zip(numbers).collect() });
            }
        }
        Ok(checksums)
    }

    pub async fn checksum(&self, client: &Client, statement: String) -> Result<Checksum> {
        self.checksums(client, &[statement]).await?.pop().context("the database has given no result")
    }
}

/// It does not depend on the order of the rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checksum {
    rows: i64,
    /// By column, the sum of its values' hashes. NULL counts as 0, so an added or a dropped column leaves it valid.
    sums: BTreeMap<String, i64>,
}

impl Checksum {
    /// Adds the other's rows if `sign` is 1, and takes them away if it is -1.
    pub fn add(&mut self, other: Checksum, sign: i64) {
        self.rows += sign * other.rows;
        for (column, sum) in other.sums {
            *self.sums.entry(column).or_default() += sign * sum;
        }
    }

    pub fn agrees<'a>(&self, other: &Checksum, columns: impl IntoIterator<Item = &'a String>) -> bool {
        let sum = |checksum: &Checksum, column| checksum.sums.get(column).copied().unwrap_or_default();
        self.rows == other.rows && columns.into_iter().all(|column| sum(self, column) == sum(other, column))
    }
}
