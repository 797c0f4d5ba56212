//! The part of DDL that concerns pools.
//!
//! A move takes two versions of the catalog. The first builds the view in its new pools while the old ones go on serving
//! it. The second takes it out of the old ones. Any gateway makes that one, so a move outlives the gateway that began it.
//! If a new pool stops the view or is stuck with it in a fork, the second version puts it back instead, and records that
//! for whoever waits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_delivery::Version;
use freshet_plan::{Catalog, GivenUp, Move, Outcome, Purpose, Replica, View};
use freshet_protocol::gateway::{BuildChanges, Sealed, TeamRules};
use freshet_protocol::status::{Status, TeamStatus, Usage, WorkerState, WorkerStatus};
use freshet_protocol::{CatalogVersion, DEFAULT_POOL, Epoch, Name, TableId, TeamId, ViewId};
use freshet_sharing::{Resumable, Unplannable, unadopted_forks};
use freshet_uplink::Cluster;
use futures::TryFutureExt;
use tokio::time::{sleep, timeout};

use super::Planner;
use super::define::LACKS_KEPT;
use super::forks::waits::{is_behind, refusal_for_fork, stuck_fork};
use super::select::patiently;
use super::swap::placed_with;
use crate::stops::Stopped;
use crate::{Error, Gateway, Kind, Result};

/// How long an old pool has to come as far as the epoch at which the new ones took over. A pool that is further behind
/// still computes the view up to there, in its own time.
const OLD_POOL_WAIT_MAX: Duration = Duration::from_secs(10);
/// Other gateways have this long to hear the same from both pools.
const HANDOVER_GRACE: Duration = Duration::from_secs(1);
/// Every catalog costs all workers a pause, so moves that are due wait this long after the last one for the others.
const GATHERING_MAX: Duration = Duration::from_secs(5);
/// A team takes a view over from another once it is at most this far behind that one.
const HANDOVER_LAG_MAX: Duration = Duration::from_millis(250);
/// How long a pool has to lift an old stop. Even an idle pool takes several checkpoints in this time.
const LIFT_WAIT_MAX: Duration = Duration::from_secs(40);
/// After a move could not be ended.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Whether nothing can be built in the pool. The default pool takes work before it has a worker.
pub(super) fn lacks_workers(status: &Status, pool: &str) -> bool {
    let is_up = |worker: &WorkerStatus| *worker.pool == *pool && worker.state != WorkerState::Down;
    pool != DEFAULT_POOL && !status.workers.iter().any(is_up)
}

/// Plans every pool's graph for the new catalog.
pub(super) fn plan(
    old: &Catalog,
    new: &mut Catalog,
    sealed: &Sealed,
    status: &Status,
    kept: &[Resumable],
    ask_for_loan: impl Fn(TeamId),
) -> Result<(BuildChanges, Vec<TeamRules>)> {
    let lacks_workers = |pool: &&Name| lacks_workers(status, pool);
    let (named, inherited) = pools_of_new_views(old, new);
    if let Some(pool) = named.into_iter().chain(pools_with_new_settings(old, new)).find(lacks_workers) {
        if awaits_members(status, pool) {
            return Err(Error::unavailable(format!("the coordinator has yet to hear from the pool \"{pool}\""))
                .hint("Nothing has changed. Try again, and check that the pool's workers are running."));
        }
        let error = Error::new(Kind::Invalid, "undefined_object", format!("the pool \"{pool}\" has no worker"));
        return Err(error.hint(format!("Start one with `freshet worker --pool {pool}`.")));
    }
    // The statement is right, and may succeed later. To wait for the pool would hold up other DDL.
    if let Some(pool) = inherited.into_iter().find(lacks_workers) {
        return Err(Error::unavailable(format!(
            "a view must be built again in the pool \"{pool}\", which has no worker"
        ))
        .hint("Nothing has changed. Try again when the pool has a worker, or move the view out of it first."));
    }
    let stopped = |team: &TeamId| {
        let Some(team) = status.teams.iter().find(|status| status.name == *team) else { return Vec::new() };
        // A table's stop does not hold in a new fork that replays it, so the plan must keep up its readers there.
        let is_replayed = |table: TableId| {
            let forks = unadopted_forks(old, status).into_iter().filter(|fork| fork.name.parent() == team.name);
            forks.filter_map(|fork| fork.fork.as_ref()).any(|fork| fork.views.contains(&ViewId(table.0)))
        };
        let table_stops = team.table_stops.iter().filter(|stop| !is_replayed(stop.table)).cloned().collect();
        let team = &TeamStatus { table_stops, ..team.clone() };
        let narrowings = old.views.keys().map(|view| view.narrowing());
        let narrowings = narrowings.filter(|narrowing| team.view_stops.iter().any(|stop| stop.view == *narrowing));
        old.stopped_in(team).into_keys().chain(narrowings).collect()
    };
    let is_building = |team: &TeamId| sealed.building.contains_key(team);
    new.pools.teams.pool_workers.clear();
    for worker in status.workers.iter().filter(|worker| worker.state != WorkerState::Down) {
        *new.pools.teams.pool_workers.entry(worker.pool.clone()).or_default() += usize::from(worker.threads);
    }
    freshet_sharing::update_teams(old, new, is_building, stopped, kept)
        .map_err(|reason| refusal(new, reason, ask_for_loan))
}

fn refusal(catalog: &Catalog, reason: Unplannable, ask_for_loan: impl Fn(TeamId)) -> Error {
    let name = |view| catalog.name_after_swap(view);
    let (message, hint) = match reason {
        Unplannable::LacksLoans(lenders) => {
            lenders.into_iter().for_each(ask_for_loan);
            return Error::new(Kind::Unavailable, LACKS_KEPT, "a team has yet to save a view that another must copy");
        }
        Unplannable::IsStopped { view } => {
            (format!("\"{}\" is stopped, and another team would have to copy it", name(view)), "Resume it first.")
        }
        Unplannable::WouldLoseRows { view, table, pool } => (
            format!(
                "the pool \"{pool}\" would have to build \"{}\" again, and \"{}\" has a retention or a history, \
                 so it may no longer have all the rows that the view covers",
                name(view),
                catalog.tables[&table].name
            ),
            "Name all of such a view's pools when you create it. \
             CREATE OR REPLACE .. WITH (history = 'discard', pool = ..) begins again from what is retained.",
        ),
        Unplannable::SourceIsBehind { view, source, pool } => (
            format!(
                "\"{}\" can't be resumed while the pool \"{pool}\" builds \"{}\", which it reads and which has a watermark",
                name(view),
                name(source)
            ),
            "First resume the view that it reads, or add that pool to it, in a request of its own.",
        ),
    };
    Error::new(Kind::Invalid, "object_not_in_prerequisite_state", message).hint(hint)
}

/// Whether the pool has members that have reported nothing to this leader, as all have just after it has taken over.
fn awaits_members(status: &Status, pool: &Name) -> bool {
    status.workers.iter().any(|worker| worker.pool == *pool && worker.vnodes > 0 && worker.usage == Usage::default())
}

/// The pools that get settings and were not known before.
fn pools_with_new_settings<'a>(old: &Catalog, new: &'a Catalog) -> impl Iterator<Item = &'a Name> {
    let is_known =
        |pool: &Name| old.pools.settings.contains_key(pool) || old.plans.by_team.contains_key(&TeamId::first(pool));
    new.pools.settings.keys().filter(move |pool| !is_known(pool))
}

/// The pools in which the new catalog has views that the old one has not. First come those that a statement has named.
/// Then come those that a view has inherited from the one that it replaces.
fn pools_of_new_views<'a>(old: &Catalog, new: &'a Catalog) -> (BTreeSet<&'a Name>, BTreeSet<&'a Name>) {
    let has_pool = |view: &View, pool| view.materialized.as_ref().is_some_and(|view| view.pools.contains(pool));
    let by_name: BTreeMap<&str, &View> = old.views.values().map(|view| (&*view.name, view)).collect();
    let (mut named, mut inherited) = (BTreeSet::new(), BTreeSet::new());
    for (id, view) in &new.views {
        for pool in view.materialized.iter().flat_map(|view| &view.pools) {
            if old.views.get(id).is_some_and(|before| has_pool(before, pool)) {
                continue;
            }
            if by_name.get(new.name_after_swap(*id)).is_some_and(|before| has_pool(before, pool)) {
                inherited.insert(pool);
            } else {
                named.insert(pool);
            }
        }
    }
    // A running view must not be stopped by a `RESUME CASCADE` that could not go on to resume it.
    let stopped = new.left_stopped.keys().filter(|id| old.views.contains_key(id) && !old.left_stopped.contains_key(id));
    let readers = new.with_readers(&stopped.copied().collect::<Vec<_>>());
    inherited.extend(readers.iter().flat_map(|id| &new.views[id].materialized).flat_map(|view| &view.pools));
    (named, inherited)
}

/// Each view that is being moved, with a pool that it is leaving.
fn departures(catalog: &Catalog) -> BTreeSet<(ViewId, TeamId)> {
    let replicas =
        catalog.pools.replicas.iter().flat_map(|(id, replicas)| replicas.iter().map(|replica| (*id, replica)));
    replicas.filter(|(_, replica)| replica.purpose == Purpose::Leaving).map(|(id, it)| (id, it.team.clone())).collect()
}

impl Gateway {
    /// Whether this gateway has seen an epoch at which the team has built the views of a version.
    pub(super) fn has_built(&self, team: &TeamId, version: CatalogVersion) -> bool {
        self.delivery.visible_in(team).is_some_and(|visible| visible.ready_in(team) >= version)
    }

    /// Waits until these teams have built the views of a version, and gives an epoch at which they have. It does not wait
    /// for a fork that is behind.
    pub(super) async fn built_in(&self, teams: &[TeamId], version: CatalogVersion) -> Epoch {
        // The teams of one pool have different views, and any one pool will do.
        let mut epochs = BTreeMap::<&str, Epoch>::new();
        for team in teams {
            let gone = self.uplink.until(|cluster| {
                let (status, newest) = (cluster.status()?, cluster.newest()?);
                let is_left_behind = newest.catalog.version >= version && is_behind(status, team);
                (is_left_behind || will_never_show(Some(status), &newest, team, version)).then_some(newest)
            });
            let built = tokio::select! {
                visible = self.delivery.until_visible_in(team, |visible| visible.ready_in(team) >= version) => visible.epoch,
                sealed = gone => sealed.epoch,
            };
            epochs.entry(team.pool()).and_modify(|epoch| *epoch = built.max(*epoch)).or_insert(built);
        }
        epochs.into_values().min().unwrap_or_default()
    }

    /// A team lifts the stop of a view that has left it with its next checkpoint. If the view came back before that, it
    /// would be stopped for good. If `teams` bring such a view back, this gives the wait until its stop is lifted.
    pub(super) fn lifting_of_old_stops(
        &self,
        old: &Catalog,
        teams: &[TeamRules],
    ) -> Option<impl Future<Output = Result<()>>> {
        let blocked_team = |cluster: &Cluster| {
            let is_blocked = |team: &&TeamStatus| {
                let gets = |view| teams.iter().any(|rules| rules.name == team.name && rules.views.contains(view));
                let has = |view| old.replicas(view).iter().any(|replica| replica.team == team.name);
                let mut left_out = team.view_stops.iter().map(|stop| &stop.view).chain(&team.forked_views);
                left_out.any(|view| gets(*view) && !has(*view))
            };
            // A new fork has the stops of its parent, which are as good for the views that it takes.
            let is_adopted = |team: &&TeamStatus| old.pools.teams.planned_as(&team.name) == team.name;
            cluster.status()?.teams.iter().filter(is_adopted).find(is_blocked).map(|team| team.name.clone())
        };
        let pool = blocked_team(&self.uplink.cluster())?.pool().to_owned();
        let lifted = self.uplink.until(move |cluster| blocked_team(cluster).is_none().then_some(()));
        Some(timeout(LIFT_WAIT_MAX, lifted).map_err(move |_| {
            Error::unavailable(format!("the pool \"{pool}\" has yet to let go of a view that it would get back"))
                .hint("Nothing has changed. Try again when the pool has caught up.")
        }))
    }

    /// Waits until these moves have ended, and these views are built in all their teams. Gives an epoch at which they are.
    pub(super) async fn until_placed(
        &self,
        views: &BTreeSet<ViewId>,
        moves: &[(ViewId, CatalogVersion)],
    ) -> Result<Epoch> {
        if views.is_empty() {
            return Ok(Epoch(0));
        }
        let mut newest = self.delivery.catalogs().certain().await?;
        while moves
            .iter()
            .any(|(view, begun)| newest.catalog.pools.moves.get(view).is_some_and(|it| it.version == *begun))
        {
            self.uplink
                .until(|cluster| cluster.newest().filter(|it| it.catalog.version > newest.catalog.version))
                .await;
            newest = self.delivery.catalogs().newest().await?;
        }
        for (_, begun) in moves {
            match newest.catalog.outcome(*begun) {
                Outcome::Applied => {}
                Outcome::GivenUp(GivenUp::StuckMove(reason) | GivenUp::StuckRequest(reason)) => {
                    return Err(refusal_for_fork(reason));
                }
                Outcome::GivenUp(
                    GivenUp::Move(reason) | GivenUp::Request(reason) | GivenUp::StrandedRequest(reason),
                ) => {
                    return Err(Error::new(Kind::Invalid, "view_stopped", reason)
                        .hint("Nothing has changed. Remove the cause of the stop, or move the view to another pool."));
                }
                Outcome::Forgotten => return Err(Error::unavailable("the outcome of the move is no longer on record")),
            }
        }
        let mut epoch = newest.since;
        for Replica { team, since, .. } in views.iter().flat_map(|view| newest.catalog.serving_replicas(*view)) {
            let is_built = |sealed: &Sealed| sealed.ready_in(&team) >= since;
            // A gateway that has just started has no visible epoch yet, so it goes by what the team has computed.
            let reached = self.delivery.visible_in(&team).or_else(|| {
                let cluster = self.uplink.cluster();
                cluster.at_or_after(cluster.computed_epoch(&team)?)
            });
            if reached.as_ref().is_some_and(is_built) {
                continue;
            }
            // A backfill takes as long as it takes. Once it is in the log, only the workers are missing, who may never return.
            let is_over = |cluster: &Cluster| {
                cluster.newest().filter(|it| is_built(it) || cluster.status().is_some_and(|it| is_behind(it, &team)))
            };
            self.uplink.until(is_over).await;
            let built = self.built_in(std::slice::from_ref(&team), since);
            let built = patiently(format!("the workers of the pool \"{}\"", team.pool()), built).await;
            epoch = epoch
                .max(built.map_err(|error| error.hint("The view exists, and can be read when they have caught up."))?);
        }
        Ok(epoch)
    }

    /// Each view whose move has failed, with the reason: a new team has stopped it or its index, or is a fork that is stuck.
    fn failed_moves(&self, catalog: &Catalog) -> BTreeMap<ViewId, GivenUp> {
        let status = self.uplink.cluster().status().cloned().unwrap_or_default();
        let stopped = Stopped::of(&status, catalog);
        let failure = |(view, _): (ViewId, TeamId)| {
            let moved = Some(placed_with(catalog, view)).filter(|moved| catalog.pools.moves.contains_key(moved))?;
            let failure_in = |Replica { team, since, .. }: &Replica| {
                if stopped.is_in_team(view, team) {
                    let (name, pool) = (&catalog.views[&view].name, team.pool());
                    let reason = format!("the pool \"{pool}\" has stopped \"{name}\", so it stays in its old pools");
                    return Some(GivenUp::Move(reason));
                }
                stuck_fork(&status, catalog, team).filter(|_| !self.has_built(team, *since)).map(GivenUp::StuckMove)
            };
            Some((moved, serving(&catalog.replicas(view)).find_map(failure_in)?))
        };
        departures(catalog).into_iter().filter_map(failure).collect()
    }

    /// Puts the views whose moves have failed back into their old teams.
    async fn give_up_failed_moves(&self) -> Result<Epoch> {
        let gateway = self.clone();
        let give_up = move |catalog: &mut Catalog| {
            let failed = gateway.failed_moves(catalog);
            for (view, reason) in &failed {
                let Move { version, from } = catalog.pools.moves.remove(view).expect("it was just listed");
                catalog.restore_pools(*view, from);
                catalog.note_given_up(version, reason.clone());
            }
            Ok(!failed.is_empty())
        };
        self.change_catalog(Planner::Own, give_up).await
    }

    /// Takes moved views out of their old teams, once the new ones serve them. It never returns.
    pub(crate) async fn finish_moves(self) {
        let mut seen = CatalogVersion(0);
        loop {
            self.uplink.until(|cluster| cluster.newest().filter(|sealed| sealed.catalog.version > seen)).await;
            let Ok(version) = self.delivery.catalogs().newest().await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            if !version.catalog.pools.moves.is_empty() && !self.failed_moves(&version.catalog).is_empty() {
                if self.give_up_failed_moves().await.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
                continue;
            }
            let moving: BTreeSet<ViewId> = departures(&version.catalog).into_iter().map(|(view, _)| view).collect();
            let moves: Vec<_> =
                moving.into_iter().map(|view| (view, version.catalog.replicas(view).to_vec())).collect();
            if !moves.is_empty() && !self.finish(&version, moves).await {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            seen = version.catalog.version;
        }
    }

    /// Ends those of the moves that are due, and tells whether those were all.
    async fn finish(&self, version: &Version, moves: Vec<(ViewId, Vec<Replica>)>) -> bool {
        let (count, stopped) = (moves.len(), self.stopped(&version.catalog));
        let due: Vec<_> = moves
            .into_iter()
            .filter(|(view, replicas)| self.has_arrived(replicas) && !would_stop(*view, replicas, &stopped))
            .filter(|(_, replicas)| !self.owes_epochs_to_sink(&version.catalog, replicas))
            .collect();
        let since = self.uplink.cluster().at_or_after(version.since).map(|sealed| sealed.time).unwrap_or_default();
        if due.is_empty() || due.len() < count && self.uplink.now().since(since) < GATHERING_MAX {
            return false;
        }
        let handover = async {
            for (_, replicas) in &due {
                let built = replicas.iter().map(|replica| replica.since).max().unwrap_or_default();
                for old in replicas.iter().filter(|replica| replica.purpose == Purpose::Leaving) {
                    self.delivery.until_visible_in(&old.team, |visible| visible.ready_in(&old.team) >= built).await;
                }
            }
        };
        timeout(OLD_POOL_WAIT_MAX, handover).await.ok();
        sleep(HANDOVER_GRACE).await;

        let (are_all, gateway) = (due.len() == count, self.clone());
        let end_moves = move |catalog: &mut Catalog| {
            // A view is not given up for a team that has stopped it. This is judged last, by the newest status.
            if !gateway.failed_moves(catalog).is_empty() {
                return Err(Error::unavailable("a move has failed, and must be given up first"));
            }
            let (mut has_changed, stopped) = (false, gateway.stopped(catalog));
            if due.iter().any(|(view, replicas)| would_stop(*view, replicas, &stopped)) {
                return Err(Error::unavailable("a team has just stopped a view that it was taking over"));
            }
            for (view, judged) in &due {
                // One that has been moved again meanwhile is judged anew.
                if let Some(replicas) = catalog.pools.replicas.get_mut(view).filter(|replicas| *replicas == judged) {
                    replicas.retain(|replica| replica.purpose != Purpose::Leaving);
                    has_changed = true;
                }
            }
            Ok(has_changed)
        };
        self.change_catalog(Planner::Own, end_moves).await.is_ok() && are_all
    }

    /// Whether the view is leaving a fork with backlogs, which has yet to save the epochs that the new team lacks.
    fn owes_epochs_to_sink(&self, catalog: &Catalog, replicas: &[Replica]) -> bool {
        let cluster = self.uplink.cluster();
        let saved = |team: &TeamId| {
            cluster.at_or_before(cluster.status()?.teams.iter().find(|it| it.name == *team)?.checkpoint_epoch)
        };
        serving(replicas).any(|new| {
            let mut forks = replaced_by(new, replicas).filter(|old| catalog.sinks.forks().any(|it| *it == old.team));
            forks.any(|old| saved(&old.team).is_none_or(|saved| saved.ready_in(&new.team) < new.since))
        })
    }

    /// Whether every team that is to serve a view has built it, and has caught up with any that it replaces in its pool.
    fn has_arrived(&self, replicas: &[Replica]) -> bool {
        serving(replicas).all(|new| {
            let Some(visible) = self.delivery.visible_in(&new.team) else { return false };
            let mut of_old = replaced_by(new, replicas).filter_map(|old| self.delivery.visible_in(&old.team));
            visible.ready_in(&new.team) >= new.since
                && of_old.all(|old| old.time.since(visible.time) <= HANDOVER_LAG_MAX)
        })
    }
}

/// The replicas that a view is leaving for another team of the same pool.
fn replaced_by<'a>(new: &'a Replica, replicas: &'a [Replica]) -> impl Iterator<Item = &'a Replica> {
    replicas.iter().filter(|old| old.purpose == Purpose::Leaving && old.team.pool() == new.team.pool())
}

/// Whether a view that runs in its old team is stopped in the new one. Such a move is taken back, and must not end.
fn would_stop(view: ViewId, replicas: &[Replica], stopped: &Stopped) -> bool {
    let is_stopped = |replica: &Replica| stopped.is_in_team(view, &replica.team);
    serving(replicas).any(|new| is_stopped(new) && !replaced_by(new, replicas).all(is_stopped))
}

/// Whether the log has ended a team's build of a version, and the team is closed or given up. A team is closed only when its
/// views have been dropped. The status alone can't tell, since it also lacks a team that has been opened since.
fn will_never_show(status: Option<&Status>, newest: &Sealed, team: &TeamId, version: CatalogVersion) -> bool {
    let is_closed = |status: &Status| !team.is_default() && status.teams.iter().all(|it| it.name != *team);
    newest.ready_in(team) >= version && status.is_some_and(|status| is_closed(status) || is_given_up(status, team))
}

/// Whether a team has had its views stopped at its `max_lag`, and has had no worker since.
fn is_given_up(status: &Status, team: &TeamId) -> bool {
    let has_begun_again = |it: &TeamStatus| it.name == *team && it.workers == 0 && !it.view_stops.is_empty();
    status.teams.iter().any(has_begun_again)
        && status.workers.iter().all(|worker| *worker.pool != *team.pool() || worker.state == WorkerState::Down)
}

/// The replicas in the teams that their view names.
fn serving(replicas: &[Replica]) -> impl Iterator<Item = &Replica> {
    replicas.iter().filter(|replica| replica.purpose == Purpose::Serving)
}

#[cfg(test)]
mod tests {
    use super::*;
    use freshet_protocol::TeamId;

    #[test]
    fn a_team_that_the_status_lacks_is_not_gone_while_it_builds() {
        let (team, version, status) = (TeamId::first("side"), CatalogVersion(3), Status::default());
        let mut newest = Sealed::default();
        assert!(!will_never_show(Some(&status), &newest, &team, version), "the version has yet to be heard of");
        (newest.catalog.version, newest.building) = (version, [(team.clone(), version)].into());
        assert!(!will_never_show(Some(&status), &newest, &team, version));
        newest.building.clear();
        assert!(!will_never_show(None, &newest, &team, version));
        assert!(will_never_show(Some(&status), &newest, &team, version));
    }

    #[test]
    fn new_leader_denies_team() {
        let (old, mut new) = (Catalog::default(), Catalog::default());
        new.pools.settings.insert("side".into(), Default::default());
        for (cpu_ms, is_denied) in [(0, false), (100, true)] {
            let member = WorkerStatus {
                threads: 1,
                name: "s1".into(),
                pool: "side".into(),
                teams: Vec::new(),
                state: WorkerState::Down,
                vnodes: 4096,
                weight: 0.0,
                speed: 1.0,
                busy: 0.0,
                state_bytes: 0,
                resident_bytes: 0,
                copy_bytes: 0,
                disk_bytes: 0,
                has_spare_room: false,
                stored_bytes: 0,
                usage: Usage { cpu_ms, ..Usage::default() },
            };
            let refusal = plan(
                &old,
                &mut new,
                &Sealed::default(),
                &Status { workers: vec![member], ..Status::default() },
                &[],
                drop,
            )
            .unwrap_err();
            assert_eq!(matches!(refusal.kind, Kind::Invalid), is_denied);
        }
    }
}
