//! Puts what the leader knows into an operator's words.

mod plan;
mod state;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::status::{
    BuildStatus, ClusterState, FailingView, Status, TeamStatus, Timings, TwinStatus, WorkerState, WorkerStatus,
};
use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::{DEFAULT_POOL, Epoch, Name, ViewId, version};
use tokio::time::Instant;

use super::Leader;
use super::workers::Crew;
use crate::log::{Members, ReplicaLedger};
use crate::seal::Restraint;
use crate::steer::Known;

/// The cluster counts as overloaded while a batch has waited this long for room, or an epoch for the workers.
const OVERLOADED_AFTER: Duration = Duration::from_secs(1);
/// A backfill that has been fed nothing for this long is a problem.
const BUILD_STANDSTILL_MAX: Duration = Duration::from_secs(60);
const PROBLEMS_MAX: usize = 16;
const VIEW_COSTS_MAX: usize = 200;

impl Leader {
    /// The oldest version that is being built, as far as its hindmost team has come.
    fn build_status(&self) -> Option<BuildStatus> {
        let version = self.ledger.builds.values().map(|build| build.version).min()?;
        let builds = || self.ledger.builds.iter().filter(|(_, build)| build.version == version);
        let progress = builds().map(|(_, it)| it.fed_rows as f32 / it.total_rows.max(1) as f32).fold(1.0, f32::min);
        let waits_for_room = builds().any(|(team, _)| {
            self.sealer.builders.is_short_of_memory(team)
                && self.crews[&Replica::of(team)].admission.short_of_memory.is_some()
        });
        Some(BuildStatus { version, progress, waits_for_room })
    }

    /// Names the backfills that do not get on. A fork is listed among the problems in any case.
    fn stalled_builds(&self, now: Instant, teams: &[TeamStatus]) -> Vec<String> {
        let building = teams.iter().filter(|team| team.is_building && !team.name.is_fork());
        let stalled = building.filter(|team| self.sealer.builders.standstill(now, &team.name) > BUILD_STANDSTILL_MAX);
        let describe = |TeamStatus { name, waits_for, .. }: &TeamStatus| {
            let (seconds, why) =
                (BUILD_STANDSTILL_MAX.as_secs(), if waits_for.is_empty() { "" } else { ": it waits for " });
            format!("the backfill of the team {name} has not moved for over {seconds} s{why}{waits_for}")
        };
        stalled.map(describe).collect()
    }

    pub(super) fn status(&self, now: Instant) -> Status {
        let (ledger, default) = (&self.ledger, || self.crews_of(DEFAULT_POOL));
        let (mut workers, mut in_forks, mut teams) = (Vec::new(), Vec::new(), Vec::new());
        let firsts = self.open_crews().filter(|crew| crew.id.twin == Twin::A);
        let (retired, firsts): (Vec<_>, Vec<_>) = firsts.partition(|crew| crew.is_retired(now));
        for first in firsts {
            let mut describe = |crew: &Crew| {
                let own = crew.worker_statuses(now, &self.ledger.replica(&crew.id));
                let status = self.team_status(now, crew, &own);
                if crew.id.team.is_fork() { &mut in_forks } else { &mut workers }.extend(own);
                status
            };
            let team = describe(first);
            teams.push(match self.twin_of(first) {
                Some(second) => of_twins(team, describe(second)),
                None => team,
            });
        }
        self.add_plans(now, &mut teams);
        let late_rows = |crew: &Crew| self.twin_of(crew).map_or(0, |twin| twin.late_rows).max(crew.late_rows);
        let late_rows: u64 = default().filter(|crew| crew.id.twin == Twin::A).map(late_rows).sum();
        let mut workers = by_process(workers);
        // A fork gives way to the teams, so its work is no reason for their lag.
        let bottleneck = self.bottleneck(now, &workers);
        for seat in in_forks {
            if let Ok(at) = workers.binary_search_by_key(&(&seat.pool, &seat.name), |it| (&it.pool, &it.name)) {
                workers[at].busy = (workers[at].busy + seat.busy).min(1.0);
            }
        }
        let of_workers = self.connected_workers();
        let of_workers = of_workers.flat_map(|known| [known.vitals.problem.clone(), known.disk_problem()]).flatten();
        let shortages = self.open_crews().filter_map(|crew| crew.steering.shortage().cloned());
        let of_workers = of_workers.chain(self.connected_workers().filter_map(|known| known.address_problem(now)));
        let own = [
            self.problem.clone(),
            self.store_trouble.clone(),
            self.bookmark_trouble.clone(),
            self.deletion_trouble.clone(),
            self.timekeeper.problem(now),
            self.problem_of_pins(now),
        ];
        let of_coordinators = own.into_iter().flatten().chain(self.standby_problems.values().cloned());
        let of_workers = of_workers.chain(self.fitness.problems()).chain(self.silent_pools(now));
        let problems: BTreeSet<_> =
            of_workers.chain(shortages).chain(of_coordinators).chain(self.stalled_builds(now, &teams)).collect();
        let of_default = TeamStatus::of_pool(&teams, DEFAULT_POOL).expect("there is a default team");
        for team in teams.iter_mut().filter(|team| team.name.is_in_default_pool()) {
            team.rebalances.clear();
        }
        Status {
            state: of_default.state,
            workers_needed: of_default.workers_needed,
            epoch_interval_ms: self.strictest_crew(now).admission.interval.as_millis() as u32,
            sealed_epoch: ledger.sealed().epoch,
            computed_epoch: of_default.computed_epoch,
            checkpoint_epoch: of_default.checkpoint_epoch,
            late_rows: ledger.former_late_rows + late_rows,
            diversions: self.ledger.tables.values().filter_map(|table| table.diversion).collect(),
            ingested_rows: ledger.ingested_rows,
            table_rows: ledger.tables.iter().map(|(id, table)| (*id, table.rows)).collect(),
            backlog_rows: of_default.backlog_rows,
            timings: Timings {
                checkpoint_ms: default().map(|crew| crew.checkpoint_ms).max().unwrap_or(0),
                ..self.timings
            },
            format: version::FORMAT,
            coordinator: self.config.name.clone(),
            coordinator_usage: self.usage,
            bottleneck,
            workers,
            rebalances: of_default.rebalances,
            build: self.build_status(),
            coverage: ledger.coverage.clone(),
            kept: ledger.keep.iter().cloned().collect(),
            problems: problems.into_iter().take(PROBLEMS_MAX).collect(),
            teams,
            former_teams: retired.iter().map(|crew| crew.id.team.clone()).collect(),
            failing_views: self.failing_views(),
            view_costs: self.costliest(|known| &known.vitals.view_costs),
            view_misses: self.costliest(|known| &known.vitals.view_misses),
            slow_epochs: self.open_crews().flat_map(|crew| crew.tracer.slowest()).cloned().collect(),
        }
    }

    /// While an entry is being carried out, the ledger may have closed a team that is still here.
    pub(super) fn open_crews(&self) -> impl Iterator<Item = &Crew> {
        self.crews.values().filter(|crew| self.ledger.is_open(&crew.id))
    }

    pub(super) fn store_refusal(&self, crew: &Crew) -> Option<String> {
        crew.steering.store_refusal(&self.ledger.replica(&crew.id))
    }

    fn connected_workers(&self) -> impl Iterator<Item = &Known> {
        self.crews.values().flat_map(|crew| crew.steering.roster.iter()).filter(|known| known.peer.is_some())
    }

    fn needs_more_workers(&self, now: Instant, crew: &Crew, state: ClusterState) -> bool {
        // A move or a recovery hides the state `overloaded`.
        let holds_back = self.sealer.waited(now) > OVERLOADED_AFTER && self.strictest_crew(now).id == crew.id;
        (state == ClusterState::Overloaded || holds_back)
            && crew.admission.restraint(now) != Some(Restraint::Checkpoint)
            && self.store_refusal(crew).is_none()
    }

    /// Gives each pool's first team the pool's plan.
    fn add_plans(&self, now: Instant, teams: &mut [TeamStatus]) {
        // A fork that is behind only needs what its load says, unless it holds producers back, which its trunk then shows.
        let is_short = |team: &&TeamStatus| {
            !team.name.is_fork() && self.needs_more_workers(now, &self.crews[&Replica::of(&team.name)], team.state)
        };
        let short_pools = BTreeSet::from_iter(teams.iter().filter(is_short).map(|team| team.name.first_of_pool()));
        for first in teams.iter_mut().filter(|team| team.name.is_first()) {
            first.plan = Some(self.plan_status(first.name.pool(), short_pools.contains(&first.name)));
        }
    }

    fn team_status(&self, now: Instant, crew: &Crew, workers: &[WorkerStatus]) -> TeamStatus {
        let (ledger, plan) = (self.ledger.replica(&crew.id), self.plan_of(crew.id.team.pool()));
        let (state, waits_for) = self.ailment(now, crew, workers).unwrap_or((ClusterState::Healthy, String::new()));
        let is_overloaded = self.needs_more_workers(now, crew, state);
        let stopped_tables = ledger.members.stopped_tables.iter().map(|stop| stop.table);
        let (forked, view_stops): (Vec<_>, _) =
            ledger.members.stopped.iter().cloned().partition(|it| it.is_elsewhere());
        TeamStatus {
            name: crew.id.team.clone(),
            reason: String::new(),
            views: ledger.rules_of(&crew.id.team).map_or(0, |rules| rules.views.iter().count() as u32),
            workers: ledger.members.workers.len() as u32,
            load: self.busy_workers(crew) as f32,
            is_in_transit: ledger.is_starting() || ledger.is_closing(),
            is_building: ledger.is_building(),
            visible_epoch: Epoch(0),
            lag_ms: crew.admission.backlog_age(now).as_millis() as u64,
            state,
            waits_for,
            workers_needed: self.workers_needed(&[crew], is_overloaded),
            computed_epoch: crew.admission.computed(),
            checkpoint_epoch: ledger.checkpoint.epoch,
            backlog_rows: crew.admission.backlog_rows(),
            backpressure: ledger.settings_of(&crew.id.team).backpressure,
            view_stops,
            forked_views: forked.iter().map(|stop| stop.view).collect(),
            fork: ledger.state.fork.as_ref().map(|(fork, _)| fork.clone()),
            table_stops: ledger.members.stopped_tables.clone(),
            full_tables: stopped_tables.filter(|table| ledger.state.held.is_full(*table)).collect(),
            rebalances: crew.steering.rebalances(&ledger),
            twins: Vec::new(),
            twins_reason: plan.map_or("", |plan| plan.layout.twins_reason(&crew.id.team)).into(),
            strain: crew.meter.strain.unwrap_or(0.0) as f32,
            plan: None,
        }
    }
}

/// A team's status, from what it would be with only its twin A and with only its twin B.
fn of_twins(first: TeamStatus, second: TeamStatus) -> TeamStatus {
    let twin = |(team, twin): (&TeamStatus, Twin)| TwinStatus {
        name: Replica { team: team.name.clone(), twin }.to_string().into(),
        state: team.state,
        workers: team.workers,
        load: team.load,
        lag_ms: team.lag_ms,
        computed_epoch: team.computed_epoch,
        checkpoint_epoch: team.checkpoint_epoch,
    };
    let second_state = if second.state == ClusterState::Starting { ClusterState::Rebalancing } else { second.state };
    let (state, waits_for) = match second_state.severity() > first.state.severity() {
        true => (second_state, format!("its twin B, which waits for {}", second.waits_for)),
        false => (first.state, first.waits_for.clone()),
    };
    TeamStatus {
        twins: [&first, &second].into_iter().zip(Twin::BOTH).map(twin).collect(),
        state,
        waits_for,
        workers: first.workers + second.workers,
        computed_epoch: first.computed_epoch.max(second.computed_epoch),
        lag_ms: first.lag_ms.min(second.lag_ms),
        strain: first.strain.min(second.strain),
        backlog_rows: first.backlog_rows.min(second.backlog_rows),
        rebalances: [first.rebalances, second.rebalances].concat(),
        ..first
    }
}

/// Adds up the seats of each worker. Its state is that of the seat with the most vnodes, or else that of its first, unless
/// another has found it slow.
fn by_process(mut seats: Vec<WorkerStatus>) -> Vec<WorkerStatus> {
    seats.sort_by(|a, b| (&a.pool, &a.name, b.vnodes).cmp(&(&b.pool, &b.name, a.vnodes)));
    seats.dedup_by(|seat, sum| {
        let is_same = (&seat.pool, &seat.name) == (&sum.pool, &sum.name);
        if is_same && seat.vnodes > 0 {
            sum.teams.append(&mut seat.teams);
            sum.teams.sort();
            sum.vnodes = sum.vnodes.saturating_add(seat.vnodes);
            sum.busy = (sum.busy + seat.busy).min(1.0);
            sum.state_bytes += seat.state_bytes;
            sum.resident_bytes += seat.resident_bytes;
            sum.copy_bytes += seat.copy_bytes;
            sum.stored_bytes += seat.stored_bytes;
            sum.has_spare_room &= seat.has_spare_room;
        }
        if is_same && (sum.state, seat.state) == (WorkerState::Joining, WorkerState::Slow) {
            (sum.state, sum.weight) = (seat.state, seat.weight);
        }
        is_same
    });
    seats
}

impl Crew {
    fn worker_statuses(&self, now: Instant, ledger: &ReplicaLedger) -> Vec<WorkerStatus> {
        let (members, roster) = (ledger.members, &self.steering.roster);
        let mut counts = vec![0; members.workers.len()];
        members.owners.iter().for_each(|rank| counts[rank.index()] += 1);
        let mut owners: BTreeMap<&Name, _> =
            members.workers.iter().zip(counts).map(|(worker, count)| (&worker.name, (worker, count))).collect();
        let weights: BTreeMap<&Name, _> = members.workers.iter().map(|it| &it.name).zip(&members.weights).collect();
        let known = |known: &Known| {
            let owner = owners.remove(&known.identity.name);
            let state = match known {
                _ if !roster.is_alive(now, known) => WorkerState::Down,
                _ if known.progress.draining => WorkerState::Draining,
                _ if known.verdict.is_slow() => WorkerState::Slow,
                _ if owner.is_some_and(|(member, _)| *member == known.identity) => WorkerState::Active,
                _ => WorkerState::Joining,
            };
            let weight = match state {
                WorkerState::Active => f64::from(*weights[&known.identity.name]) / f64::from(Members::THREAD_WEIGHT),
                WorkerState::Joining => known.identity.threads.into(),
                WorkerState::Slow | WorkerState::Draining | WorkerState::Down => 0.0,
            };
            WorkerStatus {
                name: known.identity.name.clone(),
                pool: self.id.team.pool().into(),
                teams: owner.iter().map(|_| self.id.to_string().into()).collect(),
                state,
                threads: known.identity.threads,
                vnodes: owner.map_or(0, |(_, count)| count),
                weight,
                speed: known.speed as f32,
                busy: if state == WorkerState::Down { 0.0 } else { known.busy },
                state_bytes: known.vitals.state_bytes,
                resident_bytes: known.vitals.resident_bytes,
                copy_bytes: known.vitals.copy_bytes,
                disk_bytes: known.vitals.disk_bytes,
                has_spare_room: !known.is_short_of_memory() && !known.vitals.is_cache_half_full,
                stored_bytes: known.vitals.stored_bytes,
                usage: known.vitals.usage,
            }
        };
        let mut statuses: Vec<_> = roster.iter().map(known).collect();
        statuses.extend(owners.into_values().map(|(worker, vnodes)| WorkerStatus {
            name: worker.name.clone(),
            pool: self.id.team.pool().into(),
            teams: vec![self.id.to_string().into()],
            state: WorkerState::Down,
            threads: 0,
            vnodes,
            weight: 0.0,
            speed: 0.0,
            busy: 0.0,
            state_bytes: 0,
            resident_bytes: 0,
            copy_bytes: 0,
            disk_bytes: 0,
            has_spare_room: false,
            stored_bytes: 0,
            usage: Default::default(),
        }));
        statuses
    }
}

impl Leader {
    fn bottleneck(&self, now: Instant, workers: &[WorkerStatus]) -> Option<String> {
        if !self.is_sure(now) {
            return Some("store: the log can't be written".to_owned());
        }
        if let Some(refusal) = self.open_crews().find_map(|crew| self.store_refusal(crew)) {
            return Some(refusal);
        }
        if let Some(fork) = self.sealer.limiting_fork(now) {
            return Some(format!("compute: the fork {fork} is behind; add workers, or drop or replace its views"));
        }
        let crew = self.strictest_crew(now);
        let queued =
            self.sealer.waited(now) > OVERLOADED_AFTER / 2 || crew.admission.standstill(now) > OVERLOADED_AFTER;
        let workers = workers.iter().filter(|worker| worker.teams.contains(&crew.id.to_string().into()));
        let workers = workers.filter(|worker| worker.state != WorkerState::Down);
        Some(match crew.admission.restraint(now).or(queued.then_some(Restraint::Compute))? {
            Restraint::Memory(worker)
                if crew.steering.roster.get(&worker).is_some_and(|it| it.vitals.is_cache_full) =>
            {
                format!("disk: {worker} has no room for its state under --cache; add room, delete rows or drop views")
            }
            Restraint::Memory(worker) => {
                format!("memory: {worker} is near its budget; add workers, delete rows or drop views")
            }
            Restraint::Unsaved => {
                "memory: input comes faster than checkpoints free the memory of its changes; raise --memory or add workers"
                    .to_owned()
            }
            Restraint::Checkpoint => "store: checkpoints are not being written fast enough".to_owned(),
            Restraint::Compute => match workers.max_by(|a, b| a.busy.total_cmp(&b.busy)) {
                Some(WorkerStatus { name, busy, .. }) if *busy > 0.5 => {
                    format!("compute: {name} is {:.0}% busy; add workers", busy * 100.0)
                }
                Some(_) => "store or network: the workers are behind, but not busy".to_owned(),
                None => "compute: there are no workers".to_owned(),
            },
        })
    }

    /// In each team, the owner of the first vnode keeps the errors of all views.
    fn failing_views(&self) -> Vec<FailingView> {
        let keepers = self.open_crews().filter_map(|crew| {
            let members = self.ledger.replica(&crew.id).members;
            crew.steering.roster.process(&members.workers[members.owners.first()?.index()])
        });
        let failing = keepers.flat_map(|known| &known.vitals.failing_views);
        failing.map(|view| (view.id, view)).collect::<BTreeMap<_, _>>().into_values().cloned().collect()
    }

    /// Adds up one kind of cost over the workers, and gives the views with the most.
    fn costliest(&self, costs_of: fn(&Known) -> &[(ViewId, f32)]) -> Vec<(ViewId, f32)> {
        let mut costs: BTreeMap<ViewId, f32> = BTreeMap::new();
        for known in self.connected_workers() {
            costs_of(known).iter().for_each(|(view, cost)| *costs.entry(*view).or_default() += cost);
        }
        let mut costs: Vec<_> = costs.into_iter().collect();
        costs.sort_by(|a, b| b.1.total_cmp(&a.1));
        costs.truncate(VIEW_COSTS_MAX);
        costs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_another_team_than_the_first_has_put_out_is_slow() {
        let seat = |state| WorkerStatus { state, ..WorkerStatus::default() };
        assert_eq!(by_process(vec![seat(WorkerState::Joining), seat(WorkerState::Slow)]), [seat(WorkerState::Slow)]);
    }
}
