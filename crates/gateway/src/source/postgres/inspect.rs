//! Looks at a table's definition in PostgreSQL: whether it can be followed, and whether an earlier copy still holds.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::TableId;
use sha2::{Digest, Sha256};

use super::connection::{Connection, literal};
use super::slot::Slot;
use super::{Database, Followed};

/// A table in PostgreSQL that can be followed.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Upstream {
    pub oid: u32,
    pub is_partitioned: bool,
    /// A hash of the table's definition, which is never 0. It changes whenever rows may have changed without the stream
    /// saying so:
    /// - the table, or a followed column, was dropped and created again;
    /// - such a column's definition, or the labels of its enum, were altered;
    /// - a partition was attached, detached or truncated;
    /// - the table left the publication.
    pub fingerprint: u64,
}

/// These bits of a fingerprint hold the number of the Freshet table's columns, which any gateway can compare without
/// asking PostgreSQL.
const COLUMNS_MASK: u64 = 0xffff;

/// How many columns the Freshet table had when it was copied with this fingerprint.
pub(super) fn copied_columns(fingerprint: u64) -> usize {
    (fingerprint & COLUMNS_MASK) as usize
}

/// Each table as it is in PostgreSQL, or why it can't be followed.
pub(super) type Inspection = BTreeMap<TableId, Result<Upstream, String>>;

/// Inspects all tables that follow a database. This fails only if a query does.
pub(super) async fn inspect(
    connection: &mut Connection,
    database: &Database,
    slot: &Slot,
) -> Result<Inspection, String> {
    let mut inspection = Inspection::new();
    for (id, followed) in &database.tables {
        let (name, publication) = (literal(&followed.name_there), &slot.name);
        // `ALTER COLUMN .. TYPE .. USING` may rewrite every value and keep the type. Its only trace in the column's row
        // of `pg_attribute` is a new `xmin`.
        let query = format!(
            "SELECT c.oid, c.relkind, c.relpersistence = 'p' AND c.relkind IN ('r', 'p'), pg_has_role(c.relowner, 'USAGE'),
                concat((SELECT r.oid FROM pg_publication_rel r JOIN pg_publication p ON r.prpubid = p.oid
                        WHERE r.prrelid = c.oid AND p.pubname = '{publication}'), ':',
                       (SELECT string_agg(pg_relation_filenode(relid)::text, ',' ORDER BY relid)
                        FROM pg_partition_tree(CASE c.relkind WHEN 'p' THEN c.oid END))),
                a.attname,
                concat_ws(':', a.attnum, a.atttypid, a.atttypmod, a.xmin,
                          (SELECT array_agg(e.enumlabel ORDER BY e.oid) FROM pg_type t
                           JOIN pg_enum e ON e.enumtypid IN (t.oid, t.typelem, t.typbasetype) WHERE t.oid = a.atttypid)),
                a.attgenerated <> '',
                EXISTS (SELECT FROM pg_index i WHERE i.indrelid = c.oid AND i.indimmediate
                        AND a.attnum = ANY ((i.indkey::int2[])[0:i.indnkeyatts - 1])
                        AND CASE c.relreplident WHEN 'i' THEN i.indisreplident WHEN 'n' THEN false ELSE i.indisprimary END)
             FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
             WHERE c.oid = to_regclass({name})"
        );
        inspection.insert(*id, judge(followed, &connection.rows(&query).await?));
    }
    Ok(inspection)
}

/// Decides whether a table can be followed. `rows` is the result of the query above, with one row for each column in
/// PostgreSQL.
fn judge(followed: &Followed, rows: &[[String; 9]]) -> Result<Upstream, String> {
    let Some([oid, kind, is_logged, is_owned, membership, ..]) = rows.first() else {
        return Err("there is no such table".to_owned());
    };
    if is_logged != "t" {
        return Err("only tables that are logged can be replicated, and no views".to_owned());
    }
    if is_owned != "t" {
        return Err("the user must be its owner or a member of that role, to publish it".to_owned());
    }
    let mut digest = Sha256::new_with_prefix(format!("{oid} {membership}"));
    for (_, column) in followed.table.live_columns() {
        match rows.iter().find(|[.., name, _, _, _]| *name == column.name) {
            None => return Err(format!("it has no column \"{}\"", column.name)),
            Some([.., is_generated, _]) if is_generated == "t" => {
                return Err(format!("its column \"{}\" is generated, and those are not replicated", column.name));
            }
            Some([.., shape, _, _]) => digest.update(format!(" {} {shape}", column.name)),
        }
    }
    // This check also keeps a table without a replica identity out of the publication. PostgreSQL would then refuse all
    // updates of it.
    let identity: BTreeSet<_> =
        rows.iter().filter(|[.., is_key]| is_key == "t").map(|[.., name, _, _, _]| name).collect();
    if identity != followed.key().iter().map(|column| &followed.table.columns[*column].name).collect() {
        return Err(format!("its primary key or replica identity there, {identity:?}, is not the primary key here"));
    }
    let digest = u64::from_be_bytes(*digest.finalize().first_chunk().expect("a digest has 32 bytes"));
    let oid = oid.parse().map_err(|_| format!("{oid} is not an OID"))?;
    Ok(Upstream {
        oid,
        is_partitioned: kind == "p",
        fingerprint: digest >> 1 & !COLUMNS_MASK | followed.table.live_columns().count() as u64,
    })
}
