//! What each value of format 2 became in format 3, from which [`from_format_3`] takes it on. Both formats are frozen, so a change to
//! a live type needs no edit here.

use std::collections::BTreeMap;

use freshet_format2 as old;
use freshet_format3::catalog::{self as new, Plans, TeamPlan};
use freshet_format3::common::{DEFAULT_POOL, Epoch, Name, Replica, TeamId, Timestamp};
use freshet_format3::connectors::{Envelope, KafkaStart, Sinks};
use freshet_format3::epochs::{Chain, Index, InputAfter, OwedToSinks, Page, Skippers, Step};
use freshet_format3::log::{Census, Ledger, ReplicaState};
use freshet_format3::plan::{NodeId, Placement, Strategy, ZoneName};
use freshet_plan::{ALL_SCHEMAS, Catalog, Relation, RowSecurity};
use freshet_protocol::{TableId, VNODES};

use crate::tree::{EMPTY, EMPTY_MAP, NONE, Tree};
use crate::{ImportError, from_format_3};

type Result<T> = std::result::Result<T, ImportError>;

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
    let mut catalog = keep_meanings(reshape_catalog(old)?);
    crate::finite_times::require(&mut catalog);
    from_format_3::complete_catalog(catalog)
}

/// Gives a catalog the fields of the live types.
pub fn reshape_catalog(old: &old::catalog::Catalog) -> Result<Catalog> {
    let mut tree = Tree::of(old);
    tree.edit("Table", |table| table.add("timestamp_unit", NONE))?;
    tree.edit("Table", |table| table.add("constraints", new::Constraints::default()))?;
    tree.edit("Definition", |it| it.add("is_copy", false).and_then(|()| it.add("is_nameless", false)))?;
    tree.edit("Table", |table| table.add("expiry", NONE).and_then(|()| table.add("history", NONE)))?;
    tree.edit("Watermark", |watermark| watermark.add("idle", NONE))?;
    tree.edit("Alterations", |alterations| alterations.add("finite_for", EMPTY_MAP))?;
    tree.edit("Catalog", |catalog| catalog.add("row_security", EMPTY_MAP))?;
    tree.edit("Catalog", |catalog| catalog.add("sinks", Sinks::default()))?;
    tree.edit("Definition", |definition| definition.add("is_automatic", false))?;
    tree.edit("KafkaSource", |source| {
        let is_debezium: bool = source.take("debezium")?.into_type()?;
        source.add("envelope", if is_debezium { Envelope::Debezium } else { Envelope::None })?;
        source.add("start", KafkaStart::Earliest)?;
        source.add("included", EMPTY_MAP)?;
        ["binary", "protobuf", "from"].into_iter().try_for_each(|field| source.add(field, NONE))
    })?;
    tree.edit("PostgresSource", |it| it.add("publication", NONE).and_then(|()| it.add("from", NONE)))?;
    tree.edit("Catalog", |catalog| catalog.add("named_sources", EMPTY_MAP))?;
    tree.edit("Catalog", |catalog| catalog.add("enums", EMPTY_MAP))?;

    // Every relation was spread over all vnodes.
    let on_all_vnodes = |seed| Placement { seed, vnodes_min: VNODES as u16, vnodes_max: VNODES as u16 };
    tree.edit("Materialized", |view| view.add("placement", on_all_vnodes(0)))?;
    tree.edit("Graph", |graph| {
        let seeds: BTreeMap<NodeId, NodeId> = graph.take("placed_as")?.into_type()?;
        let placements = seeds.into_iter().map(|(node, seed)| (node, on_all_vnodes(seed.0)));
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
        let pending: Option<new::PendingSwap> = catalog.take("pending")?.into_type()?;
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
    tree.edit("Catalog", |catalog| catalog.add("coverage", new::Coverage::default()))?;
    tree.edit("Catalog", |catalog| catalog.add("strategy", Strategy::default()))?;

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
    tree.edit("Pools", |pools| pools.add("teams", new::Teams::default()))?;

    let mut catalog: new::Catalog = tree.into_type()?;
    if let Some(old::catalog::Replan::Begun { version, .. }) = &old.replan {
        let version = Tree::of(version).into_type()?;
        catalog.replan = Some(new::Replan { version, earlier_strategy: catalog.strategy });
    }
    from_format_3::reshape_catalog(&catalog)
}

/// Rewrites the rights, policies and queries that would mean something else today.
pub fn keep_meanings(mut catalog: Catalog) -> Catalog {
    enable_row_security(&mut catalog);
    confine_rights(&mut catalog);
    let staged = catalog.pending.iter_mut().flat_map(|request| &mut request.statements);
    catalog.views.values_mut().map(|view| &mut view.sql).chain(staged).for_each(freshet_sql::quote_asof);
    catalog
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

/// `newest` is the catalog that is in effect.
pub fn ledger(old: &old::log::Ledger, newest: &Catalog) -> Result<Ledger> {
    let mut tree = Tree::of(old);
    tree.edit("Ledger", |ledger| ledger.add("leaps", EMPTY))?;
    tree.edit("Ledger", |ledger| ledger.add("late_batches", EMPTY))?;
    // A restore left only its own epoch among the recent ones, so the oldest of them is never before that.
    let shown_from = old.recent.front().map_or(0, |sealed| sealed.epoch.0);
    tree.edit("Ledger", |ledger| ledger.add("shown_from", Epoch(shown_from)))?;
    tree.edit("Work", |work| work.add("leaps", EMPTY))?;
    tree.edit("Work", |work| work.add("kept_versions", InputAfter::default()))?;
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
        let newest: Option<Timestamp> = table.take("newest")?.into_type()?;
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
    tree.edit("PoolRules", |rules| rules.add("owed_to_sinks", OwedToSinks::Nothing))?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{all_convert, is_encoded_alike, samples};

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
    fn every_ledger_page_and_index_is_converted() {
        all_convert(|old| ledger(old, &Catalog::default()));
        all_convert(page);
        all_convert(index);
    }

    #[test]
    fn plans_are_encoded_as_in_format_2() {
        is_encoded_alike::<old::plan::Expr, freshet_plan::Expr>();
        is_encoded_alike::<old::plan::Op, freshet_plan::Op>();
        is_encoded_alike::<old::plan::Task, freshet_plan::Task>();
    }
}
