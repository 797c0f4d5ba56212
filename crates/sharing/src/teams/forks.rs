//! Adopts the forks that the leader has opened, and decides when each is merged back. See [`freshet_protocol::fork`].

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_plan::{Catalog, Op, Purpose, Relation, Sink, SinkView, Task, Team, TeamPhase};
use freshet_protocol::backlog::{ForkedBacklog, OwedToSinks};
use freshet_protocol::status::{ClusterState, Status, TeamStatus};
use freshet_protocol::{Epoch, Name, TableId, TeamId, Timestamp, ViewId};

use super::placing::{has_sink, is_followed};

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
    for status @ TeamStatus { name, fork, checkpoint_epoch, view_stops, .. } in &forks {
        let (parent, generation) = name.forked_from().expect("it is a fork");
        let (culprits, mut taken) = (fork.as_ref().map_or(&[][..], |fork| &fork.views), Vec::new());
        let mut views = [culprits, &shared_readers(catalog, &parent, culprits)].concat();
        let replayed = if status.is_replay() { replayed_views(catalog, &parent, &views) } else { Vec::new() };
        // A stopped view that is replayed stays where it is, and runs under the catalogs from before the fork.
        views.retain(|view| !status.is_replay() || view_stops.iter().all(|stop| stop.view != *view));
        for view in catalog.with_readers(&views) {
            let mut replicas = catalog.replicas(view).into_owned();
            if let Some(replica) = replicas.iter_mut().find(|replica| replica.team == parent) {
                replica.team = name.clone();
                catalog.pools.replicas.insert(view, replicas);
                taken.push(view);
            }
        }
        copy_backlogs(catalog, name, *checkpoint_epoch, &taken, &replayed);
        let used = catalog.relations_behind(taken.into_iter().map(Relation::View));
        let is_unused =
            |table: &TableId| catalog.tables[table].key.is_some() && !used.contains(&Relation::Table(*table));
        let lacks = catalog.tables.keys().copied().filter(is_unused).collect();
        catalog.pools.teams.by_id.insert(name.clone(), Team { facts: None, lacks, phase: TeamPhase::Running });
        catalog.pools.teams.adopted = generation;
    }
    !forks.is_empty()
}

/// The views that read the tables among these culprits, and that the team's sinks of events follow while another pool shows them.
fn shared_readers(catalog: &Catalog, team: &TeamId, culprits: &[ViewId]) -> Vec<ViewId> {
    let reads_culprit = |view: &ViewId| {
        let behind = catalog.relations_behind([Relation::View(*view)]);
        culprits.iter().any(|id| behind.contains(&Relation::Table(TableId(id.0))))
    };
    let shared = catalog.sinks.of_events_in(team).filter(|view| catalog.is_shared_with_other_pool(*view, team));
    shared.filter(reads_culprit).collect()
}

/// The views whose sinks of events may be owed a replay of these culprits. If the catalog does not tell, those are all.
fn replayed_views(catalog: &Catalog, team: &TeamId, culprits: &[ViewId]) -> Vec<ViewId> {
    let is_known = |id: &ViewId| catalog.views.contains_key(id) || catalog.tables.contains_key(&TableId(id.0));
    let (all, affected) = (Vec::from_iter(catalog.sinks.of_events_in(team)), catalog.with_readers(culprits));
    let some = Vec::from_iter(all.iter().copied().filter(|view| affected.contains(view)));
    if some.is_empty() || !culprits.iter().all(is_known) { all } else { some }
}

/// Has a new fork go on with its parent's backlogs of the views that it takes, and of those that it replays for sinks of events.
fn copy_backlogs(catalog: &mut Catalog, fork: &TeamId, checkpoint: Epoch, taken: &[ViewId], replayed: &[ViewId]) {
    let mut sinks = std::mem::take(&mut catalog.sinks.by_name);
    for sink in sinks.values_mut() {
        let of_first_team = (fork.parent() == TeamId::first(&sink.pool)).then_some(checkpoint);
        let is_replayed = |followed: &SinkView| !sink.settings.is_keyed() && replayed.contains(&followed.view);
        let is_taken = |followed: &SinkView| taken.iter().any(|view| is_followed(catalog, followed, *view));
        for followed in sink.views.iter_mut().filter(|followed| is_replayed(followed) || is_taken(followed)) {
            if let Some(base) = of_first_team.or(followed.forks.get(&fork.parent()).map(|parents| parents.base)) {
                followed.forks.insert(fork.clone(), ForkedBacklog { base, has_view: true, is_stopped: false });
            }
        }
    }
    catalog.sinks.by_name = sinks;
}

/// Notes which forks still add to their backlogs. Only the sink gives a copy up, once it has sent that or has halted.
pub(super) fn review_backlogs(catalog: &mut Catalog) {
    let mut sinks = std::mem::take(&mut catalog.sinks.by_name);
    for sink in sinks.values_mut() {
        for followed in sink.views.iter_mut().filter(|followed| !followed.forks.is_empty()) {
            followed.forks.retain(|_, _| sink.run.is_ok());
            let stopped = catalog.with_readers(&Vec::from_iter(catalog.left_stopped.keys().copied()));
            let views = Vec::from_iter(catalog.views.keys().filter(|view| is_followed(catalog, followed, **view)));
            for (fork, backlog) in &mut followed.forks {
                let is_here = |view: &&ViewId| catalog.replicas(**view).iter().any(|replica| replica.team == *fork);
                let are_stopped = views.iter().copied().filter(is_here).map(|view| stopped.contains(view)).min();
                backlog.has_view = are_stopped.is_some();
                backlog.is_stopped = are_stopped.unwrap_or(backlog.is_stopped);
            }
        }
    }
    catalog.sinks.by_name = sinks;
}

pub(crate) fn owed_to_sinks(catalog: &Catalog, team: &TeamId) -> OwedToSinks {
    let owed = catalog.sinks.by_name.values().filter(|sink| sink.run.is_ok()).flat_map(|sink| {
        let backlogs = sink.views.iter().filter_map(|followed| followed.forks.get(team));
        backlogs.map(|backlog| match backlog.is_stopped || sink.settings.merges_epochs() {
            true => OwedToSinks::SavedEpochs,
            false => OwedToSinks::AllEpochs,
        })
    });
    owed.chain(catalog.sinks.are_kept_by_first_team(team).then_some(OwedToSinks::SavedEpochs)).max().unwrap_or_default()
}

/// Whether the fork has the backlog of each sink of the view. Otherwise it must not serve the view.
pub(super) fn has_backlogs_for(catalog: &Catalog, fork: &TeamId, view: ViewId) -> bool {
    let is_of_pool = |sink: &&Sink| *sink.pool == *fork.pool() && sink.run.is_ok();
    let mut followed = catalog.sinks.by_name.values().filter(is_of_pool).flat_map(|sink| &sink.views);
    followed.all(|followed| followed.forks.contains_key(fork) || !is_followed(catalog, followed, view))
}

/// Whether a sink waits for the view to be merged back. One that has many older forks yet to read does not.
fn is_awaited(catalog: &Catalog, view: ViewId, pool: &str) -> bool {
    let mut followers = catalog.sinks.followed().filter(|(_, followed)| followed.view == view);
    has_sink(catalog, view, pool) && followers.all(|(_, followed)| followed.forks.len() <= UNREAD_FORKS_MAX)
}

/// Whether a fork is through its costly epochs, so that another team could take its views.
pub fn has_caught_up(fork: &TeamStatus) -> bool {
    fork.state == ClusterState::Healthy && Duration::from_millis(fork.lag_ms) <= CHEAP_LAG_MAX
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
    !tasks.any(|task| goes_by_arrival(catalog, task))
        && !views.iter().any(is_served_twice)
        && catalog.sinks.forks().all(|fork| fork != team)
}

/// Whether a task's result depends on the epoch in which a row arrives, and not only on its inputs, the time and the watermarks.
///
/// It names every task, so that a new one is not taken for safe. Add a view that has it to dataflow's tests of `skipping`.
pub fn goes_by_arrival(catalog: &Catalog, task: &Task) -> bool {
    match task {
        Task::Op(Op::Table(id)) => catalog.tables.get(id).is_some_and(|it| it.expiry.is_some() || it.history.is_some()),
        Task::Op(Op::Late(_)) | Task::Stamp => true,
        Task::Op(Op::View(_) | Op::Values(_) | Op::Now | Op::Filter(_) | Op::Project(_) | Op::Union)
        | Task::Op(Op::Series { .. } | Op::Unnest(_) | Op::Join(_) | Op::Aggregate(_) | Op::TopN(_) | Op::Window(_))
        | Task::Op(Op::AsOf(_) | Op::Closed(_) | Op::Nearest(_))
        | Task::Select(_)
        | Task::Partials(_)
        | Task::Totals(_)
        | Task::Shortlist(_)
        | Task::FactIndex(_)
        | Task::StarRows
        | Task::DimensionIndex(_)
        | Task::StarJoin(_)
        | Task::Sink(_)
        | Task::Gate
        | Task::Facts(_)
        | Task::Dimension(_)
        | Task::Kernel(_) => false,
    }
}

/// Watches for how long each fork has been cheap.
#[derive(Clone, Default)]
pub(super) struct ForkWatch {
    cheap_since: BTreeMap<TeamId, Timestamp>,
    /// For each view that has been forked in a pool, its last fork there and how many it had before.
    forked: BTreeMap<(ViewId, Name), (TeamId, u32)>,
}

impl ForkWatch {
    /// The forks to merge.
    pub fn review(&mut self, now: Timestamp, catalog: &Catalog, status: &Status) -> Vec<TeamId> {
        let (before, mut due) = (std::mem::take(&mut self.cheap_since), Vec::new());
        self.forked.retain(|(view, _), _| catalog.views.contains_key(view));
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
            // The first team keeps a sink's view as it was at the fork, so its merge must not wait for it to become cheap.
            let is_awaited = views.iter().any(|view| is_awaited(catalog, *view, fork.name.pool()));
            if has_caught_up(fork) && (is_awaited || fork.load <= CHEAP_BUSY_MAX * fork.workers as f32) {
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
        let (last, earlier) = self.forked.entry((view, fork.pool().into())).or_insert_with(|| (fork.clone(), 0));
        *earlier += u32::from(std::mem::replace(last, fork.clone()) != *fork);
        *earlier
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::Generation;

    use super::*;

    #[test]
    fn forks_of_one_view_in_two_pools_do_not_put_off_each_others_merges() {
        let (mut watch, forks) = (ForkWatch::default(), ["a", "b"].map(|pool| TeamId::first(pool).fork(Generation(1))));
        assert!(forks.iter().cycle().take(6).all(|fork| watch.count(ViewId(1), fork) == 0));
        assert_eq!(watch.count(ViewId(1), &TeamId::first("a").fork(Generation(2))), 1);
    }
}
