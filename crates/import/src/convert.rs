//! What each value of format 2 becomes. **If you change a stored type, say here what an old store gets.**
//!
//! Fields and variants are matched by their names, so a type that is as it was needs no code, and nor does a new variant.
//! Every other change fails this module's tests until it has an edit. Edits name the types of `freshet-format2`:
//!
//! ```text
//! tree.edit("Table", |table| table.add("unit", Some(Unit::Milliseconds)))?;        a new field
//! tree.edit("Table", |table| table.take("gone").map(drop))?;                       a field that is no longer needed
//! tree.replace("Declared", |old: old::catalog::Declared| Ok(Declared::from(..)))?; any other change
//! ```
//!
//! Put an edit of an inner type before any edit that turns its container into a live type. Refuse what can't be carried
//! over in [`admit`].

use std::collections::BTreeMap;

use freshet_coordinator::{Census, Ledger, ReplicaState};
use freshet_format2 as old;
use freshet_plan::{ALL_SCHEMAS, Catalog, Envelope, Plans, Relation, RowSecurity, TeamPlan, ZoneName};
use freshet_protocol::fork::Skippers;
use freshet_protocol::index::{Chain, Index};
use freshet_protocol::step::Step;
use freshet_protocol::team::Replica;
use freshet_protocol::work::Page;
use freshet_protocol::{DEFAULT_POOL, Epoch, Extent, Name, TableId, TeamId};
use freshet_store::Identity;

use crate::ImportError;
use crate::tree::Tree;

type Result<T> = std::result::Result<T, ImportError>;

/// These stand for the `None`, the empty list or set, and the empty map of any type.
const NONE: Option<()> = None;
const EMPTY: &[()] = &[];
const EMPTY_MAP: BTreeMap<(), ()> = BTreeMap::new();

/// Fails if the catalog that is in effect has something that can't be carried over. Earlier catalogs are never refused,
/// since a user can't change them.
pub fn admit(newest: &old::catalog::Catalog) -> Result<()> {
    if newest.script.is_some() {
        return Err(ImportError::Refused(
            "a request that mixes DDL with other statements is unfinished. Run the earlier version until it has ended"
                .into(),
        ));
    }
    Ok(())
}

pub fn catalog(old: &old::catalog::Catalog) -> Result<Catalog> {
    let mut tree = Tree::of(old);
    tree.edit("Table", |table| table.add("timestamp_unit", NONE))?;
    tree.edit("Table", |table| table.add("constraints", freshet_plan::Constraints::default()))?;
    tree.edit("Definition", |it| it.add("is_copy", false).and_then(|()| it.add("is_nameless", false)))?;
    tree.edit("Table", |table| table.add("expiry", NONE).and_then(|()| table.add("history", NONE)))?;
    tree.edit("Watermark", |watermark| watermark.add("idle", NONE))?;
    tree.edit("Alterations", |alterations| alterations.add("finite_for", EMPTY_MAP))?;
    tree.edit("Catalog", |catalog| catalog.add("row_security", EMPTY_MAP))?;
    tree.edit("Catalog", |catalog| catalog.add("sinks", freshet_plan::Sinks::default()))?;
    tree.edit("Definition", |definition| definition.add("is_automatic", false))?;
    tree.edit("KafkaSource", |source| {
        let is_debezium: bool = source.take("debezium")?.into_type()?;
        source.add("envelope", if is_debezium { Envelope::Debezium } else { Envelope::None })?;
        source.add("start", freshet_plan::KafkaStart::Earliest)?;
        source.add("included", EMPTY_MAP)?;
        ["binary", "protobuf", "from"].into_iter().try_for_each(|field| source.add(field, NONE))
    })?;
    tree.edit("PostgresSource", |it| it.add("publication", NONE).and_then(|()| it.add("from", NONE)))?;
    tree.edit("Catalog", |catalog| catalog.add("named_sources", EMPTY_MAP))?;
    tree.edit("Catalog", |catalog| catalog.add("enums", EMPTY_MAP))?;

    // Every relation was spread over all vnodes.
    tree.edit("Materialized", |view| view.add("placement", freshet_plan::Placement::BY_HASH))?;
    tree.edit("Graph", |graph| {
        use freshet_plan::{NodeId, Placement};
        let seeds: BTreeMap<NodeId, NodeId> = graph.take("placed_as")?.into_type()?;
        let placements = seeds.into_iter().map(|(node, seed)| (node, Placement::on_all_vnodes(seed.0)));
        graph.add("placed_as", BTreeMap::from_iter(placements))
    })?;

    // Views and policies were in UTC.
    for ty in ["Definition", "Policy"] {
        tree.edit(ty, |it| it.add("time_zone", ZoneName::default()))?;
    }
    tree.edit("PendingSwap", |it| it.add("time_zones", EMPTY))?;
    tree.edit("Stops", |stops| stops.add("stuck", EMPTY))?;

    tree.edit("Policy", |policy| policy.add("has_subquery", false))?;

    // Every relation was in `public`, even if its name has a dot.
    tree.edit("Catalog", |catalog| {
        catalog.add("schemas", EMPTY_MAP).and_then(|()| catalog.add("comments", EMPTY_MAP))
    })?;
    tree.edit("PendingSwap", |it| it.add("search_paths", EMPTY))?;

    tree.edit("Catalog", |catalog| catalog.take("script").map(drop))?;
    tree.edit("PendingSwap", |pending| pending.add("runner", NONE))?;
    tree.edit("Catalog", |catalog| {
        let pending: Option<freshet_plan::PendingSwap> = catalog.take("pending")?.into_type()?;
        catalog.add("pending", Vec::from_iter(pending))
    })?;

    tree.edit("Graph", |graph| graph.add("crowded", EMPTY))?;
    // No plan depends on statistics any more. A replan that they have begun goes on.
    tree.edit("Catalog", |catalog| {
        catalog.take("statistics")?;
        catalog.take("replan")?;
        catalog.add("replan", NONE)
    })?;
    // The next change of the catalog asks the log.
    tree.edit("Catalog", |catalog| catalog.add("coverage", freshet_plan::Coverage::default()))?;
    tree.edit("Catalog", |catalog| catalog.add("strategy", freshet_plan::kernel::Strategy::default()))?;

    // The default pool's plan has joined those of the others.
    let mut by_team = BTreeMap::<TeamId, TeamPlan>::new();
    tree.edit("Pools", |pools| pools.take("dataflows")?.into_type().map(|others| by_team = others))?;
    tree.edit("Catalog", |catalog| {
        let default =
            TeamPlan { graph: catalog.take("graph")?.into_type()?, build: catalog.take("build")?.into_type()? };
        let next_node = default.graph.next;
        by_team.insert(TeamId::default(), default);
        catalog.add("plans", Plans { by_team: std::mem::take(&mut by_team), next_node })
    })?;

    // A pool was one team, which has the pool's name.
    tree.edit("Replica", |replica| replica.rename("pool", "team"))?;
    tree.edit("Pools", |pools| pools.add("teams", freshet_plan::Teams::default()))?;

    let mut catalog: Catalog = tree.into_type()?;
    if let Some(old::catalog::Replan::Begun { version, .. }) = &old.replan {
        let version = Tree::of(version).into_type()?;
        catalog.replan = Some(freshet_plan::Replan { version, earlier_strategy: catalog.strategy });
    }
    enable_row_security(&mut catalog);
    confine_rights(&mut catalog);
    crate::finite_times::require(&mut catalog);
    Ok(catalog)
}

/// In format 2, a relation was protected exactly while it had a policy. The names that it has given up get row security
/// too, as they would have at the rename.
fn enable_row_security(catalog: &mut Catalog) {
    let protected = catalog.policies.keys().filter(|relation| catalog.defined_in(**relation).is_some());
    catalog.row_security = protected.map(|it| (catalog.describe(*it).0.to_owned(), RowSecurity::Enabled)).collect();
    let vacated = catalog.vacated_names.iter().filter(|(_, (relation, _))| catalog.policies.contains_key(relation));
    catalog.row_security.extend(vacated.map(|(name, _)| (name.clone(), RowSecurity::Enabled)));
    catalog.note_row_security_of_sources();
}

/// In format 2, `*.*` covered only the names that begin with a star and a dot. It must not come to cover everything.
fn confine_rights(catalog: &mut Catalog) {
    let names = catalog.tables.values().map(|table| &table.name).chain(catalog.views.values().map(|view| &view.name));
    let covered = Vec::from_iter(names.filter(|name| name.starts_with("*.") && *name != ALL_SCHEMAS));
    for rights in catalog.tokens.values_mut().flat_map(|it| [&mut it.rights.subscribe, &mut it.rights.ingest]) {
        if rights.extract_if(.., |right| right == ALL_SCHEMAS).count() > 0 {
            rights.extend(covered.iter().copied().cloned());
        }
    }
}

/// `newest` is the catalog that is in effect, and `places` has the new place of each block that has been rewritten.
pub fn ledger(old: &old::log::Ledger, newest: &Catalog, places: &BTreeMap<Extent, Extent>) -> Result<Ledger> {
    let mut tree = Tree::of(old);
    tree.replace("Extent", |extent| Ok(places.get(&extent).copied().unwrap_or(extent)))?;
    tree.edit("Ledger", |ledger| ledger.add("leaps", EMPTY))?;
    tree.edit("Ledger", |ledger| ledger.add("late_batches", EMPTY))?;
    // A restore left only its own epoch among the recent ones, so the oldest of them is never before that.
    let shown_from = old.recent.front().map_or(0, |sealed| sealed.epoch.0);
    tree.edit("Ledger", |ledger| ledger.add("shown_from", Epoch(shown_from)))?;
    tree.edit("Work", |work| work.add("leaps", EMPTY))?;
    tree.edit("Work", |work| work.add("kept_versions", freshet_protocol::kept::InputAfter::default()))?;
    // No state of format 2 holds an epoch's number, so what earlier restores have renumbered does not matter.
    tree.edit("Ledger", |ledger| ledger.add("renumbered", EMPTY))?;
    tree.edit("Work", |work| work.add("renumbered_from", NONE))?;
    convert_inputs(&mut tree)?;
    // Every checkpoint lay at the end of an epoch.
    tree.edit("Checkpoint", |checkpoint| checkpoint.add("within", NONE))?;
    tree.edit("PoolState", |pool| pool.add("partial", NONE))?;
    tree.edit("Sources", |sources| {
        let epoch = sources.take("epoch")?.into_type()?;
        sources.add("step", Step::end_of(epoch))
    })?;
    tree.edit("PageRef", |page| page.add("census", Census::default()))?;
    tree.edit("Table", |table| table.add("diversion", NONE))?;
    tree.edit("Table", |table| {
        let newest: Option<freshet_protocol::Timestamp> = table.take("newest")?.into_type()?;
        let delay = table.get::<old::epochs::TableRules>("rules")?.watermark_delay;
        table.add("watermark", newest.zip(delay).map(|(newest, delay)| newest - delay))?;
        table.add("history_since", NONE)?;
        table.add("silent_since", NONE)
    })?;
    let errors: Vec<_> = newest.sources.keys().filter_map(|fed| newest.errors_table(Relation::Table(*fed))).collect();
    tree.edit("TableRules", |rules| {
        let id: TableId = rules.get("id")?;
        rules.add("watermark_idle", NONE)?;
        rules.add("history", NONE)?;
        rules.add("holds_errors", errors.contains(&Relation::Table(id)))
    })?;
    // An epoch that was on trial runs like any other, and its costly views are forked off.
    tree.edit("Members", |members| members.take("trial").and_then(|_| members.add("is_frugal", false)))?;
    tree.edit("PoolRules", |rules| rules.take("irreplaceable").and_then(|_| rules.add("may_skip", false)))?;
    tree.edit("PoolRules", |rules| rules.add("owed_to_sinks", freshet_protocol::backlog::OwedToSinks::Nothing))?;
    tree.edit("Work", |work| work.take("batches").and_then(|_| work.add("skipped_by", Skippers::default())))?;
    tree.edit("Work", |work| work.add("table_rows", Vec::<()>::new()))?;
    tree.edit("Sealed", |sealed| sealed.add("skipped_by", Skippers::default()))?;
    tree.edit("PoolState", |pool| pool.add("fork", NONE))?;
    pools_to_teams(&mut tree)?;
    tree.into_type()
}

/// Each pool of a ledger becomes the one replica of that pool's first team.
fn pools_to_teams(tree: &mut Tree) -> Result<()> {
    let replica = |pool: Name| Replica::first(&pool);
    tree.edit("Members", |members| members.add("places", EMPTY))?;
    tree.edit("KeptState", |kept| kept.rename("pool", "team"))?;
    tree.edit("Kept", |kept| kept.add("lent_until", NONE))?;
    tree.edit("PoolState", |pool| pool.add("ignored", BTreeMap::<(), ()>::new()))?;
    tree.edit("PoolRules", |rules| rules.add("ignored", EMPTY).and_then(|()| rules.add("starting_share", NONE)))?;
    tree.edit("Identity", |worker| {
        let pool = worker.take("pool")?.into_type()?;
        worker.add("replica", replica(pool))
    })?;
    tree.edit("Ledger", |ledger| {
        let mut pools: BTreeMap<Name, ReplicaState> = ledger.take("other_pools")?.into_type()?;
        pools.insert(DEFAULT_POOL.into(), ledger.take("default_pool")?.into_type()?);
        ledger.rename("pool_rules", "team_rules")?;
        ledger.add("former_late_rows", 0u64)?;
        ledger.add("replicas", BTreeMap::from_iter(pools.into_iter().map(|(pool, state)| (replica(pool), state))))
    })
}

pub fn page(old: &old::epochs::Page) -> Result<Page> {
    let mut tree = Tree::of(old);
    convert_inputs(&mut tree)?;
    tree.into_type()
}

fn convert_inputs(tree: &mut Tree) -> Result<()> {
    tree.edit("Slice", |slice| slice.add("bundled", NONE))?;
    // Any epoch will do, since no plan of format 2 asks in which a row arrived.
    tree.edit("Replayed", |replayed| replayed.add("epoch", Epoch(0)))
}

/// Its extents move to one list. The links themselves stay as they are, and a worker tells them by their first bytes.
pub fn index(old: &old::epochs::Index) -> Result<Index> {
    let (mut tree, mut extents) = (Tree::of(old), Vec::<old::epochs::ShortExtent>::new());
    tree.replace("Chain", |Chain { since, bytes, links, runs }| {
        let [links, runs] = [links, runs].map(|mut list| {
            let first = extents.len() as u32;
            extents.append(&mut list);
            Vec::from_iter(first..extents.len() as u32)
        });
        Ok(Chain { since, bytes, links, runs })
    })?;
    tree.edit("Index", |index| index.add("extents", &extents))?;
    tree.into_type()
}

pub fn identity(old: &old::identity::Identity) -> Result<Identity> {
    Tree::of(old).into_type()
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use arbitrary::{Arbitrary, Unstructured};
    use rand::rngs::SmallRng;
    use rand::{RngCore, SeedableRng};
    use serde::Serialize;
    use serde::de::DeserializeOwned;

    use super::*;

    /// Between them, these have every field and every variant of `T`.
    fn samples<T: for<'a> Arbitrary<'a>>(count: u64) -> impl Iterator<Item = T> {
        (0..count).map(|seed| {
            let mut bytes = vec![0; 20_000];
            SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
            T::arbitrary(&mut Unstructured::new(&bytes)).unwrap()
        })
    }

    #[track_caller]
    fn all_convert<Old: for<'a> Arbitrary<'a>, New>(convert: impl Fn(&Old) -> Result<New>) {
        for sample in samples(2000) {
            if let Err(error) = convert(&sample) {
                panic!("{error}\nSay in crates/import/src/convert.rs what an old store gets.");
            }
        }
    }

    #[test]
    fn every_catalog_is_converted() {
        all_convert(catalog);
    }

    #[test]
    fn an_old_right_does_not_come_to_cover_all_schemas() {
        let mut token = samples::<old::catalog::Token>(1).next().unwrap();
        (token.rights.subscribe, token.rights.ingest) = (vec!["*.*".into(), "board".into()], vec!["*.*".into()]);
        let new = catalog(&old::catalog::Catalog { tokens: [("ann".into(), token)].into(), ..Default::default() });
        let rights = &new.unwrap().tokens["ann"].rights;
        assert_eq!((&rights.subscribe[..], rights.ingest.len()), (&["board".to_owned()][..], 0));
    }

    #[test]
    fn an_unfinished_script_is_refused() {
        let old = old::catalog::Catalog { script: Some(Default::default()), ..Default::default() };
        assert!(matches!(admit(&old), Err(ImportError::Refused(_))) && catalog(&old).is_ok());
    }

    #[test]
    fn every_ledger_is_converted() {
        all_convert(|old| ledger(old, &Catalog::default(), &BTreeMap::new()));
    }

    #[test]
    fn every_page_index_and_identity_is_converted() {
        use old::identity::{ClusterId, Identity, Place};
        all_convert(page);
        all_convert(index);
        let (id, secret, text) = (ClusterId(1), [2; 32], String::new);
        let bucket = Place::Bucket { bucket_and_prefix: text(), endpoint: Some(text()), origin_written: Some(3) };
        let directory = Place::Directory { host: text(), path: text(), inode: 4, created: Some(UNIX_EPOCH) };
        identity(&Identity::Cluster { id, secret, home: bucket }).unwrap();
        identity(&Identity::Restoring { id, secret, home: directory }).unwrap();
        identity(&Identity::Backup { of: id }).unwrap();
    }

    fn is_encoded_alike<Old: for<'a> Arbitrary<'a> + Serialize, New: Serialize + DeserializeOwned>() {
        for old in samples::<Old>(2000) {
            let new: New = Tree::of(&old).into_type().unwrap();
            assert!(postcard::to_stdvec(&old) == postcard::to_stdvec(&new), "{}", std::any::type_name::<New>());
        }
    }

    /// The planner finds an old view's nodes by hashes of these bytes, and would plan the view anew if they changed. A view
    /// over a retention would then lose rows. So put a new variant last, and add no field.
    #[test]
    fn plans_are_encoded_as_in_format_2() {
        is_encoded_alike::<old::plan::Expr, freshet_plan::Expr>();
        is_encoded_alike::<old::plan::Op, freshet_plan::Op>();
        is_encoded_alike::<old::plan::Task, freshet_plan::Task>();
    }
}
