//! Gives each team its views, and has [`update_team`] plan each team's graph by itself.
//!
//! A team computes the views that name it, and all that they read, so it never waits for another team. A view that is
//! moved stays in its old teams, as [`Purpose::Leaving`], until a later version takes it out of them.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Catalog, Plans, Purpose, Relation, Replica, TeamPhase, TeamPlan};
use freshet_protocol::gateway::{BuildChange, BuildChanges, TeamRules};
use freshet_protocol::kept::Forgetful;
use freshet_protocol::{Name, TableId, TeamId, ViewId};

use crate::teams::{Loans, may_skip, owed_to_sinks, place_views};
use crate::update::update_team;
use crate::{Resumable, source_behind_reader};

/// Why a team can't compute a view rightly.
#[derive(Debug, PartialEq)]
pub enum Unplannable {
    /// It would have to build the view again from a table that may no longer have all that the view covers.
    WouldLoseRows { view: ViewId, table: TableId, pool: Name },
    /// See [`source_behind_reader`].
    SourceIsBehind { view: ViewId, source: ViewId, pool: Name },
    /// One of its teams would have to copy the view from another, where it is stopped.
    IsStopped { view: ViewId },
    /// Its teams must copy views from these teams. Plan again once the log has lent a checkpoint of each.
    LacksLoans(BTreeSet<TeamId>),
}

/// Sets the replicas and the plans of `new`, and says what the coordinator must know of them.
///
/// `is_building` tells whether a team's build has yet to end. `stopped` gives the views that are stopped in a team.
pub fn update_teams(
    old: &Catalog,
    new: &mut Catalog,
    is_building: impl Fn(&TeamId) -> bool,
    stopped: impl Fn(&TeamId) -> Vec<ViewId>,
    kept: &[Resumable],
) -> Result<(BuildChanges, Vec<TeamRules>), Unplannable> {
    let mut loans = Loans::new(old, kept, &stopped);
    place_views(old, new, &mut loans)?;
    let replicas = [old, &*new].into_iter().flat_map(|catalog| catalog.pools.replicas.values().flatten());
    let mut teams: BTreeSet<TeamId> = replicas.map(|replica| replica.team.clone()).chain([TeamId::default()]).collect();
    // A fork that only replays epochs for sinks may be adopted without any view.
    teams.extend(new.sinks.forks().filter(|fork| old.pools.teams.ancestor(fork) != **fork).cloned());
    // A replan is cancelled in all teams at once, so no other build may have begun before it or with it.
    let is_new = |id: &ViewId| new.replicas(*id).iter().any(|replica| replica.since == new.version);
    let may_replan = !new.views.keys().any(is_new)
        && teams.iter().all(|team| !is_building(team) && old.pools.teams.ancestor(team) == *team);
    let (mut by_team, mut plans) = (BTreeMap::new(), Plans { next_node: old.plans.next_node, ..Plans::default() });
    // Every team gets a copy of the definitions, which is cheaper without the plans.
    new.plans = Plans::default();
    let is_adoption = new.pools.teams.adopted != old.pools.teams.adopted;
    for team in teams {
        let (ancestor, kept) = (old.pools.teams.ancestor(&team), &loans.resumables_of(&team));
        let (mut before, mut after) = (old.clone().into_team(&ancestor), new.clone().into_team(&team));
        if let Some((view, source)) = source_behind_reader(&before, &after, kept) {
            return Err(Unplannable::SourceIsBehind { view, source, pool: team.pool().into() });
        }
        before.graph.next = plans.next_node;
        let mut left_out = stopped(&ancestor);
        if is_adoption {
            // A fork and its parent leave out each other's views as if they were stopped, which narrows their joins.
            left_out.extend(before.views.keys().filter(|view| !after.views.contains_key(view)));
        }
        let width = new.pools.teams.width(team.pool());
        let mut change = update_team(&before, &mut after, is_building(&ancestor), &left_out, kept, may_replan, width);
        (plans.next_node, new.replan) = (after.graph.next, after.definitions.replan);
        if after.graph.nodes.is_empty() && !team.is_default() {
            // It has nothing left to build.
            change = if is_building(&ancestor) { BuildChange::Cancel } else { BuildChange::Keep };
        } else {
            let plan = TeamPlan { graph: after.graph, build: after.build };
            if let Some(split_off) = new.pools.teams.by_id.get_mut(&team).filter(|_| ancestor != team) {
                // A shared join goes on looking up the tables of views that have stayed behind.
                split_off.lacks = &split_off.lacks - &plan.tables();
            }
            plans.by_team.insert(team.clone(), plan);
        }
        by_team.insert(team, change);
    }
    new.plans = plans;
    Ok((BuildChanges { by_team, end_together: new.is_replan(new.version) }, rules(new)))
}

/// `None` unless the view is forgetful, and the team serves it. A copy that is only read by
/// other views does not keep the view from counting as stopped.
fn describe_forgetful(catalog: &Catalog, view: ViewId, team: &TeamId) -> Option<Forgetful> {
    catalog.forgetful_tables(view).next()?;
    catalog.serving_replicas(view).iter().find(|replica| replica.team == *team)?;
    let since = |view| catalog.replicas(view).iter().find(|replica| replica.team == *team).map(|replica| replica.since);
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
        logged: catalog.pasts_read_by(&catalog.views[&view].materialized.as_ref()?.plan).into_iter().collect(),
    })
}

fn rules(catalog: &Catalog) -> Vec<TeamRules> {
    // For each team its views, and whether another team serves one that it serves too.
    let mut teams: BTreeMap<TeamId, (Vec<ViewId>, bool)> = BTreeMap::new();
    // A first team keeps its backlogs even while all of its views are in forks.
    let of_sinks = catalog.sinks.by_name.values().filter(|sink| sink.run.is_ok()).map(|sink| &sink.pool);
    let first_teams =
        catalog.pools.settings.keys().chain(of_sinks).map(|pool| TeamId::first(pool)).chain([TeamId::default()]);
    for team in first_teams.chain(catalog.sinks.forks().cloned()) {
        teams.entry(team).or_default();
    }
    for &id in catalog.views.keys() {
        let replicas = catalog.replicas(id);
        let serves = |replica: &&Replica| replica.purpose == Purpose::Serving;
        let is_replicated = replicas.iter().filter(serves).count() > 1;
        for replica in replicas.iter() {
            let (views, replicates) = teams.entry(replica.team.clone()).or_default();
            views.push(id);
            *replicates |= is_replicated && serves(&replica);
        }
    }
    let rules = |(name, (views, replicates)): (TeamId, (Vec<ViewId>, bool))| TeamRules {
        settings: catalog.pools.settings.get(name.pool()).copied().unwrap_or_default(),
        versions: views.iter().map(|view| catalog.covers_as_of(*view)).collect(),
        forgetful: views.iter().filter_map(|view| describe_forgetful(catalog, *view, &name)).collect(),
        may_skip: may_skip(catalog, &name, &views),
        owed_to_sinks: owed_to_sinks(catalog, &name),
        for_events: catalog.needed_for_events(&name),
        outlasting: catalog.outlasting_views(&name),
        views: views.into_iter().collect(),
        replicates,
        ignored: catalog.ignored_by(&name),
        starting_share: catalog.pools.teams.by_id.get(&name).and_then(|team| match team.phase {
            TeamPhase::Starting { share } => Some(share),
            TeamPhase::Running | TeamPhase::Merging => None,
        }),
        name,
    };
    teams.into_iter().map(rules).collect()
}
