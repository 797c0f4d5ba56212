//! Adopts the forks that the leader has opened, and decides when each is merged back. See [`freshet_protocol::fork`].

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_plan::{Catalog, Op, Purpose, Relation, Task, Team, TeamPhase};
use freshet_protocol::backlog::ForkedBacklog;
use freshet_protocol::status::{ClusterState, Status, TeamStatus};
use freshet_protocol::{TableId, TeamId, Timestamp, ViewId};

use super::placing::has_sink;

/// A fork is cheap while its workers are less busy than this, and it is no further behind than this.
const CHEAP_BUSY_MAX: f32 = 0.25;
const CHEAP_LAG_MAX: Duration = Duration::from_millis(500);
/// It is merged once it has been cheap for this long. That doubles with each merge of the same view.
const PATIENCE: Duration = Duration::from_secs(5);
const DOUBLINGS_MAX: u32 = 10;
/// A fork stays open until its sinks have read it, and a team can have only so many.
const UNREAD_FORKS_MAX: usize = 4;

/// The forks that the catalog has yet to adopt, oldest first.
pub fn unadopted_forks<'a>(catalog: &Catalog, status: &'a Status) -> Vec<&'a TeamStatus> {
    let forks = status.teams.iter().filter_map(|team| Some((team.name.forked_from()?.1, team)));
    let forks = forks.filter(|(generation, _)| *generation > catalog.pools.teams.adopted);
    BTreeMap::from_iter(forks).into_values().collect()
}

/// Has the draft of a catalog give each new fork its views, and tells whether there is any. The draft must change nothing else.
pub fn adopt_forks(catalog: &mut Catalog, status: &Status) -> bool {
    let forks = unadopted_forks(catalog, status);
    for TeamStatus { name, fork, .. } in &forks {
        let (parent, generation) = name.forked_from().expect("it is a fork");
        let mut taken = Vec::new();
        for view in catalog.with_readers(fork.as_ref().map_or(&[], |fork| &fork.views)) {
            let mut replicas = catalog.replicas(view).into_owned();
            if let Some(replica) = replicas.iter_mut().find(|replica| replica.team == parent) {
                replica.team = name.clone();
                catalog.pools.replicas.insert(view, replicas);
                taken.push(Relation::View(view));
            }
        }
        copy_backlogs(catalog, name, &taken);
        let used = catalog.relations_behind(taken);
        let is_unused =
            |table: &TableId| catalog.tables[table].key.is_some() && !used.contains(&Relation::Table(*table));
        let lacks = catalog.tables.keys().copied().filter(is_unused).collect();
        catalog.pools.teams.by_id.insert(name.clone(), Team { facts: None, lacks, phase: TeamPhase::Running });
        catalog.pools.teams.adopted = generation;
    }
    !forks.is_empty()
}

/// Has a new fork go on with its parent's backlogs of the views that it takes, for the sinks that need every epoch.
fn copy_backlogs(catalog: &mut Catalog, fork: &TeamId, taken: &[Relation]) {
    for sink in catalog.sinks.by_name.values_mut().filter(|sink| !sink.settings.merges_epochs()) {
        for followed in sink.views.iter_mut().filter(|it| taken.contains(&Relation::View(it.view))) {
            if fork.parent() == TeamId::first(&sink.pool) || followed.forks.remove(&fork.parent()).is_some() {
                followed.forks.insert(fork.clone(), ForkedBacklog::Growing(followed.view));
            }
        }
    }
}

/// Completes the backlog of each fork that has handed its view back. One whose view was replaced or resumed instead is
/// given up, since that fork may never get through its epochs.
pub(super) fn complete_backlogs(catalog: &mut Catalog) {
    let mut sinks = std::mem::take(&mut catalog.sinks.by_name);
    for sink in sinks.values_mut() {
        for followed in &mut sink.views {
            let is_wanted =
                |backlog| [ForkedBacklog::Growing(followed.view), ForkedBacklog::Complete].contains(&backlog);
            followed.forks.retain(|_, backlog| sink.run.is_ok() && is_wanted(*backlog));
            for (fork, backlog) in &mut followed.forks {
                if catalog.replicas(followed.view).iter().all(|replica| replica.team != *fork) {
                    *backlog = ForkedBacklog::Complete;
                }
            }
        }
    }
    catalog.sinks.by_name = sinks;
}

/// Whether a sink waits for the view to be merged back. One that has many older forks yet to read does not.
fn is_awaited(catalog: &Catalog, view: ViewId, pool: &str) -> bool {
    let mut followers = catalog.sinks.followed().filter(|(_, followed)| followed.view == view);
    has_sink(catalog, view, pool) && followers.all(|(_, followed)| followed.forks.len() <= UNREAD_FORKS_MAX)
}

/// The views that a team serves.
pub fn views_served_by(catalog: &Catalog, team: &TeamId) -> Vec<ViewId> {
    let is_served =
        |view: &ViewId| catalog.replicas(*view).iter().any(|it| it.team == *team && it.purpose != Purpose::Input);
    catalog.views.keys().copied().filter(is_served).collect()
}

/// As [`freshet_protocol::gateway::TeamRules::may_skip`]. No result may depend on the epoch in which a row arrives, and no
/// other team may serve the same views, since gateways take their changes from either, epoch by epoch. Nor may a
/// sink be due the changes of each epoch.
pub(crate) fn may_skip(catalog: &Catalog, team: &TeamId, views: &[ViewId]) -> bool {
    let Some(plan) = catalog.plans.by_team.get(team).filter(|_| team.is_fork()) else { return false };
    let graphs = plan.build.iter().map(|build| &build.graph).chain([&plan.graph]);
    let mut tasks = graphs.flat_map(|graph| graph.nodes.values()).map(|node| &node.task);
    let is_served_twice = |view: &ViewId| {
        let replicas = catalog.serving_replicas(*view);
        replicas.len() > 1 && replicas.iter().any(|replica| replica.team == *team)
    };
    let goes_by_arrival = |task: &Task| match task {
        Task::Op(Op::Table(id)) => catalog.tables.get(id).is_some_and(|it| it.expiry.is_some() || it.history.is_some()),
        _ => matches!(task, Task::Stamp | Task::Op(Op::Late(_))),
    };
    !tasks.any(goes_by_arrival) && !views.iter().any(is_served_twice) && catalog.sinks.forks().all(|fork| fork != team)
}

/// Watches for how long each fork has been cheap.
#[derive(Clone, Default)]
pub(super) struct ForkWatch {
    cheap_since: BTreeMap<TeamId, Timestamp>,
    /// For each view that has been forked, its last fork and how many it had before.
    forked: BTreeMap<ViewId, (TeamId, u32)>,
}

impl ForkWatch {
    /// The forks to merge.
    pub fn review(&mut self, now: Timestamp, catalog: &Catalog, status: &Status) -> Vec<TeamId> {
        let (before, mut due) = (std::mem::take(&mut self.cheap_since), Vec::new());
        self.forked.retain(|view, _| catalog.views.contains_key(view));
        let is_running = |team: &&TeamStatus| {
            catalog.pools.teams.by_id.get(&team.name).is_some_and(|team| team.phase == TeamPhase::Running)
        };
        for fork in status.teams.iter().filter(|team| team.name.is_fork()).filter(is_running) {
            let (mut views, stopped) = (views_served_by(catalog, &fork.name), catalog.stopped_in(fork));
            views.retain(|view| !stopped.contains_key(view));
            let Some(earlier_forks) = views.iter().map(|view| self.count(*view, &fork.name)).max() else {
                due.push(fork.name.clone());
                continue;
            };
            // A sink reads a fork only after its merge, so that must not wait for the view to become cheap.
            let is_awaited = views.iter().any(|view| is_awaited(catalog, *view, fork.name.pool()));
            let has_caught_up =
                fork.state == ClusterState::Healthy && Duration::from_millis(fork.lag_ms) <= CHEAP_LAG_MAX;
            if has_caught_up && (is_awaited || fork.load <= CHEAP_BUSY_MAX * fork.workers as f32) {
                let since = before.get(&fork.name).copied().unwrap_or(now);
                self.cheap_since.insert(fork.name.clone(), since);
                if is_awaited || now.since(since) >= PATIENCE * (1 << earlier_forks.min(DOUBLINGS_MAX)) {
                    due.push(fork.name.clone());
                }
            }
        }
        due
    }

    /// Notes that the view is in this fork, and returns how many it had before.
    fn count(&mut self, view: ViewId, fork: &TeamId) -> u32 {
        let (last, earlier) = self.forked.entry(view).or_insert_with(|| (fork.clone(), 0));
        *earlier += u32::from(std::mem::replace(last, fork.clone()) != *fork);
        *earlier
    }
}
