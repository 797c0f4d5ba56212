//! Looks at a table's definition in PostgreSQL: whether it can be followed, and whether an earlier copy still holds.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_plan::Column;
use freshet_protocol::TableId;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use super::connection::{Connection, literal};
use super::fit::SourceType;
use super::given::Sight;
use super::publication::{HAS_VIRTUAL_IDENTITY, IDENTITY_INDEX, SENDS_ALL_CHANGES};
use super::slot::Slot;
use super::values::without_padding;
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
    /// The type there of each of the Freshet table's live columns, by its position.
    pub types: BTreeMap<usize, SourceType>,
    /// Why a column's values would have another meaning here, if one's would. The table is then not copied.
    pub misfit: Option<String>,
    /// A hash of the table's definition, which is never 0 and has 63 bits. It changes whenever rows may have changed without the stream
    /// saying so:
    /// - the table, its key or a followed column was dropped and created again;
    /// - such a column's definition, or the labels of its enum, were altered;
    /// - a partition was attached, detached, truncated or unlogged, even if that has been undone since;
    /// - the table left the publication, or the publication was altered.
    pub fingerprint: u64,
}

/// The low bits of a fingerprint count the columns that the table has here.
const COLUMNS_MASK: u64 = 0xffff;
/// Stands for the fingerprint of a table that has rows, but must be copied again. No table has it, as it has no columns.
pub(super) const OUTDATED: u64 = COLUMNS_MASK + 1;

/// Each table as it is in PostgreSQL, or why it can't be followed.
pub(super) type Inspection = BTreeMap<TableId, Result<Upstream, Refusal>>;

/// Why a table can't be followed.
#[derive(Clone, PartialEq)]
pub(super) struct Refusal {
    pub sqlstate: &'static str,
    pub why: String,
}

impl Refusal {
    pub fn new(sqlstate: &'static str, why: impl Into<String>) -> Refusal {
        Refusal { sqlstate, why: why.into() }
    }
}

impl From<String> for Refusal {
    fn from(why: String) -> Refusal {
        Refusal::new("55000", why)
    }
}

impl Upstream {
    /// A column's text as it is stored here, unless that would be another value.
    pub fn admit<'a>(&self, followed: &Followed, column: usize, text: &'a str) -> Result<Cow<'a, str>, String> {
        let Some(there) = self.types.get(&column) else { return Ok(text.into()) };
        let here = &followed.table.columns[column];
        let text = if there.is_padded(here.ty) { without_padding(text, here.ty).into() } else { Cow::from(text) };
        there.check(&text, here, followed.table.declared.get(&column), followed.key().contains(&column))?;
        Ok(text)
    }
}

/// A followed table or one of its partitions, as the query describes it.
#[derive(Deserialize)]
pub(super) struct Relation {
    /// Which of the followed tables it belongs to, counted from 1.
    number: usize,
    oid: u32,
    name: String,
    is_partitioned: bool,
    is_logged: bool,
    /// A table that inherits from it, and is not a partition.
    child: Option<String>,
    is_owned: bool,
    has_full_identity: bool,
    has_virtual_identity: bool,
    /// The columns of the primary key, or of the replica identity index if there is one.
    pub key: BTreeSet<String>,
    is_published: bool,
    /// Its part of the fingerprint, apart from its columns.
    history: String,
    /// Empty for a partition.
    pub columns: Vec<Attribute>,
    /// `None` under Freshet's own publication.
    sight: Option<Sight>,
}

#[derive(Deserialize)]
pub(super) struct Attribute {
    pub name: String,
    /// `s` if it is a stored generated column, `v` if it is a virtual one, and otherwise empty.
    generated: String,
    pub source_type: SourceType,
    history: String,
}

/// Whether an inspection would see what these transactions did. The stream has a transaction a moment before other
/// sessions do, or much longer if it waits for a synchronous standby.
///
/// If Freshet is named as such a standby, the answer is always yes, or each would wait for the other.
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
/// is made of. Their `xmin` shows a change that has been undone.
const TYPE_DEFINITION: &str = "
    WITH RECURSIVE part (oid, typrelid) AS (
        SELECT t.oid, t.typrelid
        UNION
        SELECT used.oid, used.typrelid FROM part, pg_depend d, pg_type used
        WHERE d.classid = CASE part.typrelid WHEN 0 THEN 'pg_type'::regclass ELSE 'pg_class'::regclass END
          AND d.objid = coalesce(nullif(part.typrelid, 0), part.oid)
          AND d.refclassid = 'pg_type'::regclass AND used.oid = d.refobjid)
    SELECT array_agg(concat(
        ARRAY(SELECT (enumlabel, e.xmin)::text FROM pg_enum e WHERE enumtypid = part.oid ORDER BY e.oid),
        ARRAY(SELECT (attnum, field.xmin)::text FROM pg_attribute field
              WHERE attrelid = part.typrelid AND attnum > 0 ORDER BY attnum)) ORDER BY part.oid)
    FROM part";

/// A subquery for the [`SourceType`] of the column `a`, whose type is `t`.
const SOURCE_TYPE: &str = "
    WITH RECURSIVE layer (depth, oid, typmod, is_array) AS (
        SELECT 0, t.oid, a.atttypmod, false
        UNION ALL
        SELECT depth + 1, coalesce(nullif(typbasetype, 0), typelem), greatest(typmod, typtypmod), is_array OR typtype <> 'd'
        FROM layer JOIN pg_type USING (oid) WHERE typtype = 'd' OR typoutput = 'array_out'::regproc)
    SELECT json_build_object(
        'base', concat(nullif(item.typnamespace::regnamespace::text, 'pg_catalog') || '.', item.typname),
        'modifier', typmod, 'is_array', is_array, 'is_enum', item.typtype = 'e',
        'labels', ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = item.oid ORDER BY enumsortorder),
        'is_textual', item.typcategory NOT IN ('A', 'B', 'D', 'N', 'T')
            AND item.typoutput NOT IN ('jsonb_out'::regproc, 'byteaout'::regproc)
            AND (item.oid <> 'bit'::regtype OR typmod < 0))
    FROM layer JOIN pg_type item USING (oid) ORDER BY depth DESC LIMIT 1";

/// Inspects all tables that follow a database. This fails only if the query does.
///
/// The query takes no locks on the tables, and sees the definitions as the connection's snapshot has them.
pub(super) async fn inspect(
    connection: &mut Connection,
    database: &Database,
    slot: &Slot,
) -> Result<Inspection, String> {
    let names = Vec::from_iter(database.tables.values().map(|followed| followed.name_there.clone()));
    let trees = trees(connection, &names, database.publication.as_deref(), slot).await?;
    let judged = |((id, followed), tree): ((&TableId, &Arc<Followed>), Vec<Relation>)| {
        (*id, judge(followed, &tree, connection.sends_generated_columns()))
    };
    Ok(database.tables.iter().zip(trees).map(judged).collect())
}

/// For each quoted name, the table and then all of its partitions, or nothing if there is no such table. The publication is
/// the slot's own, unless one is `given`.
pub(super) async fn trees(
    connection: &mut Connection,
    names: &[String],
    given: Option<&str>,
    slot: &Slot,
) -> Result<Vec<Vec<Relation>>, String> {
    let mut trees = Vec::from_iter(names.iter().map(|_| Vec::new()));
    let names = Vec::from_iter(names.iter().map(|name| literal(name))).join(", ");
    let publication = literal(given.unwrap_or(&slot.name));
    let sight = given.map_or_else(|| "NULL".to_owned(), |_| Sight::sql(connection.version));
    // Some changes leave no trace but a new `xmin` in a row of the catalog: `ALTER COLUMN .. TYPE .. USING` may rewrite
    // every value and keep the type, and a partition may be detached and attached again. Queries already leave out a
    // partition whose detach is pending, which version 13 does not know.
    let query = format!(
        "WITH RECURSIVE tree (number, oid, attachment) AS (
             SELECT number, to_regclass(name)::oid, NULL::text
             FROM unnest(ARRAY[{names}]::text[]) WITH ORDINALITY AS names (name, number)
             UNION ALL
             SELECT number, i.inhrelid, i.xmin::text FROM tree JOIN pg_inherits i ON i.inhparent = tree.oid
             WHERE (SELECT relkind FROM pg_class WHERE oid = tree.oid) = 'p'
               AND to_json(i) ->> 'inhdetachpending' IS DISTINCT FROM 'true')
         SELECT json_build_object(
             'number', number, 'oid', c.oid::int8, 'name', c.relname, 'is_partitioned', c.relkind = 'p',
             'is_logged', c.relpersistence = 'p' AND c.relkind IN ('r', 'p'),
             'child', (SELECT min(child.relname) FROM pg_inherits JOIN pg_class child ON child.oid = inhrelid
                      WHERE c.relkind = 'r' AND inhparent = c.oid AND child.relpersistence <> 't'),
             'is_owned', pg_has_role(c.relowner, 'USAGE'), 'has_full_identity', c.relreplident = 'f',
             'has_virtual_identity', {HAS_VIRTUAL_IDENTITY}, 'sight', {sight},
             'key', ARRAY(SELECT attname FROM pg_attribute
                          WHERE attrelid = c.oid AND attnum = ANY ((i.indkey::int2[])[0:i.indnkeyatts - 1])),
             'is_published', r.oid IS NOT NULL AND {SENDS_ALL_CHANGES},
             'history', CASE WHEN attachment IS NOT NULL THEN concat_ws(':', c.oid, attachment, c.relfilenode)
                 ELSE concat_ws(':', c.oid, r.oid, r.xmin, p.xmin, coalesce(
                     (SELECT min(oid) FROM pg_constraint
                      WHERE conrelid = c.oid AND conindid = i.indexrelid AND contype IN ('p', 'u')), i.indexrelid)) END,
             'columns', ARRAY(
                 SELECT json_build_object(
                     'name', a.attname, 'generated', a.attgenerated, 'source_type', ({SOURCE_TYPE}),
                     'history', concat_ws(':', a.attnum, a.atttypid, a.atttypmod, a.xmin,
                         CASE WHEN 'money'::regtype IN (t.oid, t.typbasetype, t.typelem) THEN current_setting('lc_monetary') END,
                         CASE WHEN t.typnamespace <> 'pg_catalog'::regnamespace THEN ({TYPE_DEFINITION}) END))
                 FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
                 WHERE attachment IS NULL AND a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
                 ORDER BY a.attnum))
         FROM tree, LATERAL (SELECT * FROM pg_class WHERE oid = tree.oid OFFSET 0) c
         LEFT JOIN LATERAL (SELECT * FROM {IDENTITY_INDEX} LIMIT 1) i ON true
         LEFT JOIN pg_publication p ON p.pubname = {publication}
         LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = c.oid
         ORDER BY number, attachment IS NOT NULL, c.oid"
    );
    let rows = connection.rows::<1>(&query).await?;
    let relations: Result<Vec<Relation>, _> = rows.iter().map(|[json]| serde_json::from_str(json)).collect();
    let relations = relations.map_err(|error| format!("its catalog can't be read: {error}"))?;
    for relation in relations {
        trees.get_mut(relation.number.wrapping_sub(1)).ok_or("it lists a table that was not asked for")?.push(relation);
    }
    Ok(trees)
}

/// Fails if the table can't be followed, whatever its columns are here. Returns its root.
pub(super) fn check_table(tree: &[Relation]) -> Result<&Relation, Refusal> {
    let root = tree.first().ok_or(Refusal::new("42P01", "there is no such table"))?;
    if !root.is_logged {
        return Err(Refusal::new("42809", "only tables that are logged can be replicated, and no views"));
    }
    // A query of the table shows such a table's rows too, but its key does not cover them.
    if let Some(child) = &root.child {
        return Err(format!(
            "\"{child}\" inherits from it, and those rows would be missing; partitions can be followed"
        )
        .into());
    }
    if !root.is_owned && root.sight.is_none() {
        let why =
            "the user must be its owner or a member of that role, to publish it; or else name a postgres_publication";
        return Err(Refusal::new("42501", why));
    }
    sights(tree).try_for_each(|(sight, is_root)| sight.check_rows(is_root))?;
    Ok(root)
}

/// Each with whether it is the root's.
fn sights(tree: &[Relation]) -> impl Iterator<Item = (&Sight, bool)> {
    tree.iter().enumerate().filter_map(|(index, relation)| Some((relation.sight.as_ref()?, index == 0)))
}

/// Fails if the stream or a copy would lack the column.
pub(super) fn check_column(
    tree: &[Relation],
    column: &Attribute,
    sends_generated_columns: bool,
) -> Result<(), Refusal> {
    let Attribute { name, generated, .. } = column;
    if !(generated.is_empty() || generated == "s" && sends_generated_columns) {
        let why = "only stored ones are replicated, and only from version 18 on";
        return Err(format!("its column \"{name}\" is generated, and {why}").into());
    }
    if !generated.is_empty() && sights(tree).any(|(sight, _)| !sight.sends_generated_columns) {
        return Err(
            format!("its column \"{name}\" is generated, and the publication lacks publish_generated_columns").into()
        );
    }
    sights(tree).try_for_each(|(sight, is_root)| sight.check_column(name, is_root))
}

/// Fails if the column's values would sort otherwise by these labels than they do in PostgreSQL.
fn check_labels(column: &Attribute, labels: &[String]) -> Result<(), Refusal> {
    if column.source_type.is_ordered_as(labels) {
        return Ok(());
    }
    let (name, there) = (super::connection::name(&column.name), column.source_type.inferred());
    let why = format!(
        "the labels of its column {name} have another order there; \
         give them that order here, as in ALTER TABLE .. ALTER COLUMN {name} TYPE {there}"
    );
    Err(Refusal::new("42804", why))
}

/// Decides whether a table can be followed. `tree` has the table in PostgreSQL, and then all of its partitions.
fn judge(followed: &Followed, tree: &[Relation], sends_generated_columns: bool) -> Result<Upstream, Refusal> {
    let (root, partitions) = (check_table(tree)?, &tree[1..]);
    let (mut digest, mut types, mut misfit) = (Sha256::new(), BTreeMap::new(), None);
    tree.iter().for_each(|relation| digest.update(format!("{} ", relation.history)));
    sights(tree).for_each(|(sight, _)| digest.update(format!("{} ", sight.history)));
    for (index, Column { name, ty }) in followed.table.live_columns() {
        let there = root.columns.iter().find(|there| there.name == *name);
        let there = there.ok_or_else(|| Refusal::new("42703", format!("it has no column \"{name}\"")))?;
        check_column(tree, there, sends_generated_columns)?;
        followed.labels.get(&index).map_or(Ok(()), |labels| check_labels(there, labels))?;
        digest.update(format!(" {name} {}", there.history));
        misfit = misfit.or_else(|| Some(format!("column \"{name}\" {}", there.source_type.misfit(*ty)?)));
        types.insert(index, there.source_type.clone());
    }
    // These checks also keep a table out of the publication if PostgreSQL would then refuse all updates of it.
    let key = followed.key().iter().map(|column| followed.table.columns[*column].name.clone()).collect();
    if root.key != key {
        let why = format!("its primary key or replica identity there, {:?}, is not the primary key here", root.key);
        return Err(why.into());
    }
    if let Some(Relation { name, .. }) = tree.iter().find(|it| it.has_virtual_identity && !it.is_partitioned) {
        return Err(format!(
            "\"{name}\" has a virtual generated column and REPLICA IDENTITY FULL, so PostgreSQL would refuse its updates \
             while it is published; give it REPLICA IDENTITY DEFAULT"
        )
        .into());
    }
    for Relation { name, is_logged, has_full_identity, key: identity, .. } in
        partitions.iter().filter(|partition| !partition.is_partitioned)
    {
        if !is_logged {
            return Err(format!("its partition \"{name}\" is not logged, so its changes can't be replicated").into());
        }
        if !has_full_identity && !identity.is_superset(&key) {
            let why = format!("the replica identity of its partition \"{name}\", {identity:?}, lacks the primary key");
            return Err(why.into());
        }
    }
    let digest = u64::from_be_bytes(*digest.finalize().first_chunk().expect("a digest has 32 bytes"));
    Ok(Upstream {
        oid: root.oid,
        is_partitioned: root.is_partitioned,
        is_published: root.is_published || root.sight.is_some(),
        leaves: tree.iter().filter(|relation| !relation.is_partitioned).map(|leaf| leaf.oid).collect(),
        types,
        misfit,
        fingerprint: digest >> 1 & !COLUMNS_MASK | followed.table.live_columns().count() as u64,
    })
}
