//! Looks at a table's definition in PostgreSQL: whether it can be followed, and whether an earlier copy still holds.

use std::collections::{BTreeMap, BTreeSet};

use freshet_gateway::sources::COLUMNS_MASK;
use freshet_plan::Type;
use freshet_protocol::TableId;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use super::connection::{Connection, literal};
use super::slot::Slot;
use super::{Database, Followed};

/// A table in PostgreSQL that can be followed.
#[derive(Clone, PartialEq)]
pub(super) struct Upstream {
    pub oid: u32,
    pub is_partitioned: bool,
    /// Whether the publication sends all of its changes.
    pub is_published: bool,
    /// The OIDs under which the stream sends its changes: those of its partitions, or else its own.
    pub leaves: BTreeSet<u32>,
    /// The columns of the Freshet table whose values PostgreSQL pads with spaces.
    pub padded: BTreeSet<usize>,
    /// The columns of the Freshet table whose values, or their items, differ in PostgreSQL whenever their texts do.
    /// That is assumed of any type but numbers, times, truth values, bytes, `jsonb` and bits of a fixed length.
    pub textual: BTreeSet<usize>,
    /// A hash of the table's definition, which is never 0. It changes whenever rows may have changed without the stream
    /// saying so:
    /// - the table, its key or a followed column was dropped and created again;
    /// - such a column's definition, or the labels of its enum, were altered;
    /// - a partition was attached, detached, truncated or unlogged, even if that has been undone since;
    /// - the table left the publication, or the publication was altered.
    pub fingerprint: u64,
}

/// Stands for the fingerprint of a table that has rows, but must be copied again. No table has it, as it has no columns.
pub(super) const OUTDATED: u64 = COLUMNS_MASK + 1;

/// Each table as it is in PostgreSQL, or why it can't be followed.
pub(super) type Inspection = BTreeMap<TableId, Result<Upstream, String>>;

/// A followed table or one of its partitions, as the query describes it.
#[derive(Deserialize)]
struct Relation {
    /// Which of the followed tables it belongs to, counted from 1.
    number: usize,
    oid: u32,
    name: String,
    is_partitioned: bool,
    is_logged: bool,
    /// A table that inherits from it, and is not a partition.
    successor: Option<String>,
    is_owned: bool,
    has_full_identity: bool,
    /// The columns of the primary key, or of the replica identity index if there is one.
    key: BTreeSet<String>,
    is_published: bool,
    /// Its part of the fingerprint, apart from its columns.
    history: String,
    /// Empty for a partition.
    columns: Vec<Attribute>,
}

#[derive(Deserialize)]
struct Attribute {
    name: String,
    is_generated: bool,
    is_padded: bool,
    has_padded_items: bool,
    is_textual: bool,
    history: String,
}

/// Whether an inspection would see what these transactions did. The stream has a transaction a moment before other
/// sessions do, or much longer if it waits for a synchronous standby.
///
/// If PostgreSQL may take Freshet for such a standby, the answer is always yes, or each would wait for the other.
pub(super) async fn can_see(connection: &mut Connection, transactions: &[u32]) -> Result<bool, String> {
    let query = "SELECT pg_current_snapshot(), CASE WHEN current_setting('synchronous_standby_names') <> '' THEN
        EXISTS (SELECT FROM pg_stat_replication WHERE application_name = 'freshet' AND sync_state <> 'async') END";
    let [snapshot, is_standby] = connection.rows(query).await?.pop().unwrap_or_default();
    // A snapshot lists the oldest running transaction, the first that had not ended, and all running ones between. The
    // stream has only the low 32 bits of their ids, which wrap around.
    let mut ids = snapshot.split([':', ',']).skip(1).filter_map(|id| Some(id.parse::<u64>().ok()? as u32));
    let end = ids.next().ok_or_else(|| format!("{snapshot} is not a snapshot"))?;
    let running: BTreeSet<_> = ids.collect();
    let has_ended = |id: &u32| (id.wrapping_sub(end) as i32) < 0 && !running.contains(id);
    Ok(is_standby == "t" || transactions.iter().all(has_ended))
}

/// A subquery for what decides how values of the type `t` are printed: the labels and attributes of every type that it
/// is made of.
const TYPE_DEFINITION: &str = "
    WITH RECURSIVE part (oid, typrelid) AS (
        SELECT t.oid, t.typrelid
        UNION
        SELECT used.oid, used.typrelid FROM part, pg_depend d, pg_type used
        WHERE d.classid = CASE part.typrelid WHEN 0 THEN 'pg_type'::regclass ELSE 'pg_class'::regclass END
          AND d.objid = coalesce(nullif(part.typrelid, 0), part.oid)
          AND d.refclassid = 'pg_type'::regclass AND used.oid = d.refobjid)
    SELECT array_agg(concat(
        ARRAY(SELECT enumlabel FROM pg_enum e WHERE enumtypid = part.oid ORDER BY e.oid),
        ARRAY(SELECT attnum FROM pg_attribute
              WHERE attrelid = part.typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)) ORDER BY part.oid)
    FROM part";

/// The start of a subquery over the type `t` of the column `a`, and each type beneath it through domains and arrays.
const TYPE_LAYERS: &str = "
    WITH RECURSIVE layer (oid, typmod) AS (
        SELECT t.oid, a.atttypmod
        UNION
        SELECT coalesce(nullif(typbasetype, 0), typelem), greatest(typmod, typtypmod)
        FROM layer JOIN pg_type USING (oid))
    SELECT FROM layer JOIN pg_type item USING (oid)";

/// Inspects all tables that follow a database. This fails only if the query does.
///
/// The query takes no locks on the tables, and sees the definitions as the connection's snapshot has them.
pub(super) async fn inspect(
    connection: &mut Connection,
    database: &Database,
    slot: &Slot,
) -> Result<Inspection, String> {
    let names: Vec<_> = database.tables.values().map(|followed| literal(&followed.name_there)).collect();
    let (names, publication) = (names.join(", "), &slot.name);
    // Some changes leave no trace but a new `xmin` in a row of the catalog: `ALTER COLUMN .. TYPE .. USING` may rewrite
    // every value and keep the type, and a partition may be detached and attached again.
    let query = format!(
        "WITH RECURSIVE tree (number, oid, attachment) AS (
             SELECT number, to_regclass(name)::oid, NULL::text
             FROM unnest(ARRAY[{names}]) WITH ORDINALITY AS names (name, number)
             UNION ALL
             SELECT number, i.inhrelid, i.xmin::text FROM tree JOIN pg_inherits i ON i.inhparent = tree.oid
             WHERE (SELECT relkind FROM pg_class WHERE oid = tree.oid) = 'p')
         SELECT json_build_object(
             'number', number, 'oid', c.oid::int8, 'name', c.relname, 'is_partitioned', c.relkind = 'p',
             'is_logged', c.relpersistence = 'p' AND c.relkind IN ('r', 'p'),
             'successor', (SELECT min(child.relname) FROM pg_inherits JOIN pg_class child ON child.oid = inhrelid
                      WHERE c.relkind = 'r' AND inhparent = c.oid AND child.relpersistence <> 't'),
             'is_owned', pg_has_role(c.relowner, 'USAGE'), 'has_full_identity', c.relreplident = 'f',
             'key', ARRAY(SELECT attname FROM pg_attribute
                          WHERE attrelid = c.oid AND attnum = ANY ((i.indkey::int2[])[0:i.indnkeyatts - 1])),
             'is_published', r.oid IS NOT NULL,
             'history', CASE WHEN attachment IS NOT NULL THEN concat_ws(':', c.oid, attachment, c.relfilenode)
                 ELSE concat_ws(':', c.oid, r.oid, r.xmin, p.xmin, coalesce(
                     (SELECT min(oid) FROM pg_constraint
                      WHERE conrelid = c.oid AND conindid = i.indexrelid AND contype IN ('p', 'u')), i.indexrelid)) END,
             'columns', ARRAY(
                 SELECT json_build_object(
                     'name', a.attname, 'is_generated', a.attgenerated <> '',
                     'is_padded', t.typoutput = 'bpcharout'::regproc,
                     'has_padded_items', t.typcategory = 'A' AND EXISTS (
                         {TYPE_LAYERS} WHERE item.typoutput = 'bpcharout'::regproc),
                     'is_textual', EXISTS (
                         {TYPE_LAYERS}
                         WHERE item.typtype <> 'd' AND item.typcategory NOT IN ('A', 'B', 'D', 'N', 'T')
                         AND item.typoutput NOT IN ('jsonb_out'::regproc, 'byteaout'::regproc)
                         AND (item.oid <> 'bit'::regtype OR layer.typmod < 0)),
                     'history', concat_ws(':', a.attnum, a.atttypid, a.atttypmod, a.xmin,
                         CASE WHEN t.typnamespace <> 'pg_catalog'::regnamespace THEN ({TYPE_DEFINITION}) END))
                 FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
                 WHERE attachment IS NULL AND a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped))
         FROM tree, LATERAL (SELECT * FROM pg_class WHERE oid = tree.oid OFFSET 0) c
         LEFT JOIN LATERAL (
             SELECT * FROM pg_index WHERE indrelid = c.oid AND indimmediate AND indisvalid
             AND CASE c.relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
             LIMIT 1) i ON true
         LEFT JOIN pg_publication p ON p.pubname = '{publication}'
         LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = c.oid
         ORDER BY number, attachment IS NOT NULL, c.oid"
    );
    let rows = connection.rows::<1>(&query).await?;
    let relations: Result<Vec<Relation>, _> = rows.iter().map(|[json]| serde_json::from_str(json)).collect();
    let relations = relations.map_err(|error| format!("its catalog can't be read: {error}"))?;
    let trees = relations.chunk_by(|a, b| a.number == b.number).map(|tree| (tree[0].number, tree));
    let trees: BTreeMap<_, _> = trees.collect();
    let mut inspection = Inspection::new();
    for ((id, followed), number) in database.tables.iter().zip(1..) {
        inspection.insert(*id, judge(followed, trees.get(&number).copied().unwrap_or_default()));
    }
    Ok(inspection)
}

/// Decides whether a table can be followed. `tree` has the table in PostgreSQL, and then all of its partitions.
fn judge(followed: &Followed, tree: &[Relation]) -> Result<Upstream, String> {
    let (root, partitions) = tree.split_first().ok_or("there is no such table")?;
    if !root.is_logged {
        return Err("only tables that are logged can be replicated, and no views".to_owned());
    }
    // A query of the table shows such a table's rows too, but its key does not cover them.
    if let Some(successor) = &root.successor {
        return Err(format!(
            "\"{successor}\" inherits from it, and those rows would be missing; partitions can be followed"
        ));
    }
    if !root.is_owned {
        return Err("the user must be its owner or a member of that role, to publish it".to_owned());
    }
    let (mut digest, mut padded, mut textual) = (Sha256::new(), BTreeSet::new(), BTreeSet::new());
    tree.iter().for_each(|relation| digest.update(format!("{} ", relation.history)));
    for (index, column) in followed.table.live_columns() {
        let there = root.columns.iter().find(|there| there.name == column.name);
        let there = there.ok_or_else(|| format!("it has no column \"{}\"", column.name))?;
        if there.is_generated {
            return Err(format!("its column \"{}\" is generated, and those are not replicated", column.name));
        }
        digest.update(format!(" {} {}", column.name, there.history));
        let is_padded = if matches!(column.ty, Type::Array(_)) { there.has_padded_items } else { there.is_padded };
        padded.extend(is_padded.then_some(index));
        textual.extend(there.is_textual.then_some(index));
    }
    // These checks also keep a table without a replica identity out of the publication. PostgreSQL would then refuse all
    // updates of it.
    let key = followed.key().iter().map(|column| followed.table.columns[*column].name.clone()).collect();
    if root.key != key {
        return Err(format!("its primary key or replica identity there, {:?}, is not the primary key here", root.key));
    }
    for Relation { name, is_logged, has_full_identity, key: identity, .. } in
        partitions.iter().filter(|partition| !partition.is_partitioned)
    {
        if !is_logged {
            return Err(format!("its partition \"{name}\" is not logged, so its changes can't be replicated"));
        }
        if !has_full_identity && !identity.is_superset(&key) {
            return Err(format!(
                "the replica identity of its partition \"{name}\", {identity:?}, lacks the primary key"
            ));
        }
    }
    let digest = u64::from_be_bytes(*digest.finalize().first_chunk().expect("a digest has 32 bytes"));
    Ok(Upstream {
        oid: root.oid,
        is_partitioned: root.is_partitioned,
        is_published: root.is_published,
        leaves: tree.iter().filter(|relation| !relation.is_partitioned).map(|leaf| leaf.oid).collect(),
        padded,
        textual,
        fingerprint: digest >> 1 & !COLUMNS_MASK | followed.table.live_columns().count() as u64,
    })
}
