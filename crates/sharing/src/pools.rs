//! Gives each pool its views, and has [`update_pool`] plan each pool's graph by itself.
//!
//! A pool computes the views that name it, and all that they read, so it never waits for another pool. A view that is
//! moved stays in its old pools, as [`Purpose::Leaving`], until a later version takes it out of them.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Catalog, Op, Plan, Plans, PoolPlan, Purpose, Relation, Replica, View};
use freshet_protocol::gateway::{BuildChange, BuildChanges, Irreplaceable, PoolRules};
use freshet_protocol::kept::Forgetful;
use freshet_protocol::{DEFAULT_POOL, Name, TableId, ViewId};

use crate::update::update_pool;
use crate::{Resumable, source_behind_reader};

/// Why a pool can't compute a view rightly.
#[derive(Debug, PartialEq)]
pub enum Unplannable {
    /// It would have to build the view again from a table that may no longer have all that the view covers.
    WouldLoseRows { view: ViewId, table: TableId, pool: Name },
    /// See [`source_behind_reader`].
    SourceIsBehind { view: ViewId, source: ViewId, pool: Name },
}

/// Sets the replicas and the plans of `new`, and says what the coordinator must know of them.
///
/// `is_building` tells whether a pool's build has yet to end. `stopped` gives the views that are stopped in a pool.
pub fn update_pools(
    old: &Catalog,
    new: &mut Catalog,
    is_building: impl Fn(&str) -> bool,
    stopped: impl Fn(&str) -> Vec<ViewId>,
    kept: &[Resumable],
) -> Result<(BuildChanges, Vec<PoolRules>), Unplannable> {
    place_views(old, new)?;
    let replicas = [old, &*new].into_iter().flat_map(|catalog| catalog.pools.replicas.values().flatten());
    let pools: BTreeSet<Name> = replicas.map(|replica| replica.pool.clone()).chain([DEFAULT_POOL.into()]).collect();
    // A replan is cancelled in all pools at once, so no other build may have begun before it or with it.
    let is_new = |id: &ViewId| new.replicas(*id).iter().any(|replica| replica.since == new.version);
    let may_replan = !new.views.keys().any(is_new) && !pools.iter().any(|pool| is_building(pool));
    let (mut by_pool, mut plans) = (BTreeMap::new(), Plans { next_node: old.plans.next_node, ..Plans::default() });
    // Every pool gets a copy of the definitions, which is cheaper without the plans.
    new.plans = Plans::default();
    for pool in pools {
        let (mut before, mut after) = (old.clone().into_pool(&pool), new.clone().into_pool(&pool));
        if let Some((view, source)) = source_behind_reader(&before, &after, kept) {
            return Err(Unplannable::SourceIsBehind { view, source, pool });
        }
        before.graph.next = plans.next_node;
        let mut change = update_pool(&before, &mut after, is_building(&pool), &stopped(&pool), kept, may_replan);
        (plans.next_node, new.replan) = (after.graph.next, after.definitions.replan);
        if after.graph.nodes.is_empty() && *pool != *DEFAULT_POOL {
            // It has nothing left to build.
            change = if is_building(&pool) { BuildChange::Cancel } else { BuildChange::Keep };
        } else {
            plans.by_pool.insert(pool.clone(), PoolPlan { graph: after.graph, build: after.build });
        }
        by_pool.insert(pool, change);
    }
    new.plans = plans;
    Ok((BuildChanges { by_pool, end_together: new.is_replan(new.version) }, rules(new)))
}

fn place_views(old: &Catalog, new: &mut Catalog) -> Result<(), Unplannable> {
    let drafted = std::mem::take(&mut new.pools.replicas);
    let mut read_in: BTreeMap<ViewId, BTreeSet<Name>> = BTreeMap::new();
    // Youngest first, so that all readers of a view come before it.
    for (&id, view) in new.views.iter().rev() {
        let inputs = read_in.remove(&id).unwrap_or_default().into_iter().map(|pool| (pool, Purpose::Input));
        let mut purposes: BTreeMap<Name, Purpose> = inputs.collect();
        if let Some(materialized) = &view.materialized {
            let before = old.replicas(id);
            // The change may have ended a move, so what is still leaving is judged by the draft.
            let served = drafted.get(&id).map_or(&before[..], |replicas| replicas);
            let served = served.iter().filter(|replica| replica.purpose != Purpose::Input);
            purposes.extend(served.map(|replica| (replica.pool.clone(), Purpose::Leaving)));
            let named = named_pools(new, view);
            let named = if named.is_empty() { &[DEFAULT_POOL.into()][..] } else { named };
            purposes.extend(named.iter().map(|pool| (pool.clone(), Purpose::Serving)));

            let mut replicas = Vec::new();
            for (pool, &purpose) in &purposes {
                let pool = pool.clone();
                if let Some(replica) = before.iter().find(|replica| replica.pool == pool) {
                    replicas.push(Replica { purpose, ..replica.clone() });
                } else if before.is_empty() {
                    replicas.push(Replica { pool, since: view.created, stored_as: id, purpose });
                } else if let Some(table) = forgetful_table(new, &materialized.plan) {
                    return Err(Unplannable::WouldLoseRows { view: id, table, pool });
                } else {
                    replicas.push(Replica { pool, since: new.version, stored_as: ViewId(new.next_id), purpose });
                    new.next_id += 1;
                }
            }
            if replicas != [Replica::original(id, view.created)] {
                new.pools.replicas.insert(id, replicas);
            }
        }
        for read in &view.reads {
            if let Relation::View(read) = read {
                read_in.entry(*read).or_default().extend(purposes.keys().cloned());
            }
        }
    }
    let is_leaving = |replicas: &Vec<Replica>| replicas.iter().any(|replica| replica.purpose == Purpose::Leaving);
    new.pools.moves.retain(|view, _| new.pools.replicas.get(view).is_some_and(is_leaving));
    Ok(())
}

/// An index is kept wherever the view is that it is on.
fn named_pools<'a>(catalog: &'a Catalog, view: &'a View) -> &'a [Name] {
    let view = match view.reads[..] {
        [Relation::View(indexed)] if view.index.is_some() => &catalog.views[&indexed],
        _ => view,
    };
    view.materialized.as_ref().map_or(&[], |materialized| &materialized.pools)
}

/// A table with a retention that the plan reads.
fn forgetful_table(catalog: &Catalog, plan: &Plan) -> Option<TableId> {
    match plan.op {
        Op::Table(table) | Op::Late(table) => catalog.tables[&table].retention.map(|_| table),
        _ => plan.inputs.iter().find_map(|input| forgetful_table(catalog, input)),
    }
}

/// These views, and all that they read, directly or not.
fn irreplaceable(catalog: &Catalog, views: impl Iterator<Item = ViewId>) -> Irreplaceable {
    let (mut views, mut tables) = (views.collect::<BTreeSet<_>>(), BTreeSet::new());
    // A view has a higher id than the views that it reads.
    for (id, view) in catalog.views.iter().rev() {
        if views.contains(id) {
            for read in &view.reads {
                match read {
                    Relation::View(view) => views.insert(*view),
                    Relation::Table(table) => tables.insert(*table),
                };
            }
        }
    }
    Irreplaceable { views: views.into_iter().collect(), tables }
}

/// `None` unless the view's own plan reads a table with a retention, and the pool serves it. A copy that is only read by
/// other views does not keep the view from counting as stopped.
fn describe_forgetful(catalog: &Catalog, view: ViewId, pool: &Name) -> Option<Forgetful> {
    forgetful_table(catalog, &catalog.views[&view].materialized.as_ref()?.plan)?;
    catalog.serving_replicas(view).iter().find(|replica| replica.pool == *pool)?;
    let since = |view| catalog.replicas(view).iter().find(|replica| replica.pool == *pool).map(|replica| replica.since);
    let is_view = |source| if let Relation::View(view) = source { since(view).map(|_| view) } else { None };
    let sources: Vec<ViewId> = catalog.sources_of(view).into_iter().filter_map(is_view).collect();
    let mut tables = BTreeMap::new();
    for reader in sources.iter().copied().chain([view]) {
        for source in catalog.sources_of(reader) {
            if let (Relation::Table(table), Some(since)) = (source, since(reader)) {
                tables.entry(table).and_modify(|least| *least = since.min(*least)).or_insert(since);
            }
        }
    }
    let is_left_stopped = sources.iter().chain([&view]).any(|view| catalog.left_stopped.contains_key(view));
    Some(Forgetful {
        view,
        origin: catalog.origin(view),
        since: since(view)?,
        is_left_stopped,
        sources,
        tables,
        logged: catalog.logged_tables(view).into_iter().collect(),
    })
}

fn rules(catalog: &Catalog) -> Vec<PoolRules> {
    // For each pool its views, and whether another pool serves one that it serves too.
    let mut pools: BTreeMap<Name, (Vec<ViewId>, bool)> = BTreeMap::new();
    for pool in catalog.pools.settings.keys().cloned().chain([DEFAULT_POOL.into()]) {
        pools.entry(pool).or_default();
    }
    for &id in catalog.views.keys() {
        let replicas = catalog.replicas(id);
        let serves = |replica: &&Replica| replica.purpose == Purpose::Serving;
        let is_replicated = replicas.iter().filter(serves).count() > 1;
        for replica in replicas.iter() {
            let (views, replicates) = pools.entry(replica.pool.clone()).or_default();
            views.push(id);
            *replicates |= is_replicated && serves(&replica);
        }
    }
    let forgets = |read: &Relation| matches!(read, Relation::Table(table) if catalog.tables.get(table).is_some_and(|table| table.retention.is_some()));
    let readers = catalog.views.iter().filter(|(_, view)| view.reads.iter().any(forgets));
    let forgetful = catalog.with_readers(&readers.map(|(id, _)| *id).collect::<Vec<_>>());
    let rules = |(name, (views, replicates)): (Name, (Vec<ViewId>, bool))| PoolRules {
        settings: catalog.pools.settings.get(&name).copied().unwrap_or_default(),
        irreplaceable: irreplaceable(catalog, views.iter().copied().filter(|view| forgetful.contains(view))),
        versions: views.iter().map(|view| catalog.covers_as_of(*view)).collect(),
        forgetful: views.iter().filter_map(|view| describe_forgetful(catalog, *view, &name)).collect(),
        views: views.into_iter().collect(),
        replicates,
        name,
    };
    pools.into_iter().map(rules).collect()
}
