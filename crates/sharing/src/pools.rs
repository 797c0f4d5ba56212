//! Gives each pool its views, and has [`update`] plan each pool's graph by itself.
//!
//! A pool computes the views that name it, and all that they read, so it never waits for another pool. A view that is
//! moved stays in its old pools, as [`Purpose::Leaving`], until a later version takes it out of them.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Build, Catalog, Op, Plan, PoolDataflow, Purpose, Relation, Replica, View};
use freshet_protocol::gateway::{BuildChange, Irreplaceable, PoolRules};
use freshet_protocol::{CatalogVersion, DEFAULT_POOL, Name, TableId, ViewId};

use crate::update;

/// A pool would have to build a view again from a table that may no longer have all that the view covers.
#[derive(Debug, PartialEq)]
pub struct WouldLoseRows {
    pub view: ViewId,
    pub table: TableId,
    pub pool: Name,
}

/// Sets the replicas, graphs and builds of `new`, and says what the coordinator must know of them.
///
/// `running` is the version whose build has not ended yet. `stopped` gives the views that are stopped in a pool.
pub fn update_pools(
    old: &Catalog,
    new: &mut Catalog,
    running: Option<CatalogVersion>,
    stopped: impl Fn(&str) -> Vec<ViewId>,
) -> Result<(BuildChange, Vec<PoolRules>), WouldLoseRows> {
    place_views(old, new)?;
    if old.pools.replicas.is_empty() && new.pools.replicas.is_empty() {
        let change = update(old, new, running.is_some(), &stopped(DEFAULT_POOL));
        let rules = rules(new, &change);
        return Ok((change, rules));
    }

    let replicas = [old, &*new].into_iter().flat_map(|catalog| catalog.pools.replicas.values().flatten());
    let pools: BTreeSet<Name> = replicas.map(|replica| replica.pool.clone()).chain([DEFAULT_POOL.into()]).collect();
    let (mut changes, mut next_node) = (Vec::new(), old.graph.next);
    for pool in pools {
        let (mut before, mut after) = (old.clone().into_pool(&pool), new.clone().into_pool(&pool));
        before.graph.next = next_node;
        // One build runs at a time. A pool that takes no part in it is planned as if it did, with nothing to build, so
        // that a DROP does not start another.
        let bystander = running.filter(|running| before.build.as_ref().is_none_or(|build| build.version != *running));
        if let Some(version) = bystander {
            before.build = Some(Build { version, graph: before.graph.clone() });
        }
        changes.push(update(&before, &mut after, running.is_some(), &stopped(&pool)));
        next_node = after.graph.next;
        let build = after.build.filter(|build| Some(build.version) != bystander);
        if *pool == *DEFAULT_POOL {
            new.graph = after.graph;
            new.build = build;
        } else if after.graph.nodes.is_empty() {
            new.pools.dataflows.remove(&pool);
        } else {
            new.pools.dataflows.insert(pool, PoolDataflow { graph: after.graph, build });
        }
    }
    new.graph.next = next_node;
    let change = combine(changes, running.is_some() && new.newest_build() == running);
    let rules = rules(new, &change);
    Ok((change, rules))
}

/// One build serves all pools. `goes_on` tells whether any pool still needs the one that is running.
fn combine(changes: Vec<BuildChange>, goes_on: bool) -> BuildChange {
    let (mut starts, mut cancels) = (false, false);
    let (mut all_replayed, mut all_scanned) = (BTreeSet::new(), BTreeSet::new());
    for change in changes {
        match change {
            BuildChange::Keep => {}
            BuildChange::Cancel => cancels = true,
            BuildChange::Start { replay, scan } => {
                starts = true;
                all_replayed.extend(replay);
                all_scanned.extend(scan);
            }
        }
    }
    if starts {
        BuildChange::Start { replay: Vec::from_iter(all_replayed), scan: Vec::from_iter(all_scanned) }
    } else if cancels && !goes_on {
        BuildChange::Cancel
    } else {
        BuildChange::Keep
    }
}

fn place_views(old: &Catalog, new: &mut Catalog) -> Result<(), WouldLoseRows> {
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
                    return Err(WouldLoseRows { view: id, table, pool });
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

fn rules(catalog: &Catalog, change: &BuildChange) -> Vec<PoolRules> {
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
    let rules = |(name, (views, replicates)): (Name, (Vec<ViewId>, bool))| {
        let build = match &*name {
            DEFAULT_POOL => catalog.build.as_ref(),
            _ => catalog.pools.dataflows.get(&name).and_then(|dataflow| dataflow.build.as_ref()),
        };
        let starts = matches!(change, BuildChange::Start { .. });
        PoolRules {
            settings: catalog.pools.settings.get(&name).copied().unwrap_or_default(),
            irreplaceable: irreplaceable(catalog, views.iter().copied().filter(|view| forgetful.contains(view))),
            versions: views.iter().map(|view| catalog.views[view].created).collect(),
            views: views.into_iter().collect(),
            replicates,
            builds: starts && build.is_some_and(|build| build.version == catalog.version),
            name,
        }
    };
    pools.into_iter().map(rules).collect()
}
