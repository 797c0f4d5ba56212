//! Puts what the leader knows into an operator's words.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::status::{
    BuildStatus, ClusterState, FailingView, PoolStatus, Status, Timings, WorkerState, WorkerStatus,
};
use freshet_protocol::{DEFAULT_POOL, Epoch, Name, ViewId, version};
use tokio::time::Instant;

use super::Leader;
use super::workers::Pool;
use crate::log::{Members, PoolLedger};
use crate::seal::Restraint;
use crate::steer::Known;

/// The cluster counts as overloaded while a batch has waited this long for room, or an epoch for the workers.
const OVERLOADED_AFTER: Duration = Duration::from_secs(1);
const PROBLEMS_MAX: usize = 16;
const VIEW_COSTS_MAX: usize = 200;

impl Leader {
    /// The oldest version that is being built, as far as its hindmost pool has come.
    fn build_status(&self) -> Option<BuildStatus> {
        let version = self.ledger.builds.values().map(|build| build.version).min()?;
        let builds = || self.ledger.builds.iter().filter(|(_, build)| build.version == version);
        let progress = builds().map(|(_, it)| it.fed_rows as f32 / it.total_rows.max(1) as f32).fold(1.0, f32::min);
        let waits_for_room = builds().any(|(pool, _)| {
            self.sealer.builders.is_short_of_memory(pool) && self.pools[pool].admission.short_of_memory.is_some()
        });
        Some(BuildStatus { version, progress, waits_for_room })
    }

    pub(super) fn status(&self, now: Instant) -> Status {
        let (ledger, default) = (&self.ledger.pool(DEFAULT_POOL), self.default_pool());
        let (mut workers, mut pools) = (Vec::new(), Vec::new());
        for pool in self.open_pools() {
            let own = pool.worker_statuses(now, &self.ledger.pool(&pool.name));
            pools.push(self.pool_status(now, pool, &own));
            workers.extend(own);
        }
        let of_workers = self.connected_workers();
        let of_workers = of_workers.flat_map(|known| [known.vitals.problem.clone(), known.disk_problem()]).flatten();
        let shortages = self.open_pools().filter_map(|pool| pool.steering.shortage().cloned());
        let of_workers = of_workers.chain(self.connected_workers().filter_map(|known| known.address_problem(now)));
        let own = [
            self.problem.clone(),
            self.store_trouble.clone(),
            self.bookmark_trouble.clone(),
            self.timekeeper.problem(now),
        ];
        let of_coordinators = own.into_iter().flatten().chain(self.standby_problems.values().cloned());
        let problems: BTreeSet<_> = of_workers.chain(shortages).chain(of_coordinators).collect();
        let of_default = pools.iter().find(|pool| *pool.name == *DEFAULT_POOL).expect("there is a default pool");
        Status {
            state: of_default.state,
            workers_needed: of_default.workers_needed,
            epoch_interval_ms: self.strictest_pool(now).admission.interval.as_millis() as u32,
            sealed_epoch: ledger.sealed().epoch,
            computed_epoch: default.admission.computed(),
            checkpoint_epoch: ledger.checkpoint.epoch,
            late_rows: default.late_rows,
            diversions: self.ledger.tables.values().filter_map(|table| table.diversion).collect(),
            ingested_rows: ledger.ingested_rows,
            backlog_rows: default.admission.backlog_rows(),
            timings: Timings { checkpoint_ms: default.checkpoint_ms, ..self.timings },
            format: version::FORMAT,
            coordinator: self.config.name.clone(),
            coordinator_usage: self.usage,
            bottleneck: self.bottleneck(now, &workers),
            workers,
            rebalances: default.steering.rebalances(ledger),
            build: self.build_status(),
            coverage: ledger.coverage.clone(),
            kept: ledger.keep.iter().cloned().collect(),
            problems: problems.into_iter().take(PROBLEMS_MAX).collect(),
            pools,
            failing_views: self.failing_views(),
            view_costs: self.costliest(|known| &known.vitals.view_costs),
            view_misses: self.costliest(|known| &known.vitals.view_misses),
            slow_epochs: self.open_pools().flat_map(|pool| pool.tracer.slowest()).cloned().collect(),
        }
    }

    /// While an entry is being carried out, the ledger may have closed a pool that is still here.
    fn open_pools(&self) -> impl Iterator<Item = &Pool> {
        self.pools.values().filter(|pool| self.ledger.is_open(&pool.name))
    }

    fn store_refusal(&self, pool: &Pool) -> Option<String> {
        pool.steering.store_refusal(&self.ledger.pool(&pool.name))
    }

    fn connected_workers(&self) -> impl Iterator<Item = &Known> {
        self.pools.values().flat_map(|pool| pool.steering.roster.iter()).filter(|known| known.peer.is_some())
    }

    fn pool_status(&self, now: Instant, pool: &Pool, workers: &[WorkerStatus]) -> PoolStatus {
        let ledger = self.ledger.pool(&pool.name);
        let is_default = *pool.name == *DEFAULT_POOL;
        let state = self.state(now, pool, workers);
        let is_overloaded = state == ClusterState::Overloaded
            && pool.admission.restraint(now) != Some(Restraint::Checkpoint)
            && self.store_refusal(pool).is_none();
        let stopped_tables = ledger.members.stopped_tables.iter().map(|stop| stop.table);
        PoolStatus {
            name: pool.name.clone(),
            visible_epoch: Epoch(0),
            lag_ms: pool.admission.backlog_age(now).as_millis() as u64,
            state,
            workers_needed: pool.sizing.workers_needed(ledger.members.workers.len(), is_overloaded),
            computed_epoch: pool.admission.computed(),
            checkpoint_epoch: ledger.checkpoint.epoch,
            backlog_rows: pool.admission.backlog_rows(),
            backpressure: ledger.settings_of(&pool.name).backpressure,
            view_stops: ledger.members.stopped.clone(),
            table_stops: ledger.members.stopped_tables.clone(),
            full_tables: stopped_tables.filter(|table| ledger.state.held.is_full(*table)).collect(),
            rebalances: if is_default { Vec::new() } else { pool.steering.rebalances(&ledger) },
        }
    }

    fn state(&self, now: Instant, pool: &Pool, workers: &[WorkerStatus]) -> ClusterState {
        let members = self.ledger.pool(&pool.name).members;
        let owners = || workers.iter().filter(|worker| worker.vnodes > 0);
        let is_in_trial = pool.steering.catch_up.as_ref().is_some_and(|catch_up| catch_up.is_for_trial);
        let failed = pool.steering.catch_up.as_ref().is_some_and(|catch_up| catch_up.after_failure) && !is_in_trial;
        let is_first = pool.steering.catch_up.as_ref().is_some_and(|catch_up| catch_up.is_first);
        let halted = pool.steering.roster.progress(members).any(|it| it.is_none_or(|it| it.fault.is_some()));
        let waited = match self.ledger.settings_of(&pool.name).backpressure {
            true => self.sealer.waited(now),
            false => pool.admission.backlog_age(now),
        };
        if members.workers.is_empty() || is_first {
            ClusterState::Starting
        } else if !self.is_sure(now) || workers.iter().all(|worker| worker.state == WorkerState::Down) {
            ClusterState::Unavailable
        } else if failed || owners().any(|worker| worker.state == WorkerState::Down) {
            ClusterState::Recovering
        } else if is_in_trial {
            ClusterState::Overloaded
        } else if pool.steering.is_rebalancing() || pool.settling {
            ClusterState::Rebalancing
        } else if halted {
            ClusterState::Recovering
        } else if waited.max(pool.admission.standstill(now)) > OVERLOADED_AFTER
            || pool.admission.short_of_memory.is_some()
            || self.sealer.is_paused
            || self.store_refusal(pool).is_some()
        {
            ClusterState::Overloaded
        } else {
            ClusterState::Healthy
        }
    }
}

impl Pool {
    fn worker_statuses(&self, now: Instant, ledger: &PoolLedger) -> Vec<WorkerStatus> {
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
                _ if known.speed.is_slow() => WorkerState::Slow,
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
                pool: self.name.clone(),
                state,
                vnodes: owner.map_or(0, |(_, count)| count),
                weight,
                busy: if state == WorkerState::Down { 0.0 } else { known.busy },
                state_bytes: known.vitals.state_bytes,
                resident_bytes: known.vitals.resident_bytes,
                disk_bytes: known.vitals.disk_bytes,
                has_spare_room: !known.is_short_of_memory() && !known.vitals.is_cache_half_full,
                stored_bytes: known.vitals.stored_bytes,
                usage: known.vitals.usage,
            }
        };
        let mut statuses: Vec<_> = roster.iter().map(known).collect();
        statuses.extend(owners.into_values().map(|(worker, vnodes)| WorkerStatus {
            name: worker.name.clone(),
            pool: self.name.clone(),
            state: WorkerState::Down,
            vnodes,
            weight: 0.0,
            busy: 0.0,
            state_bytes: 0,
            resident_bytes: 0,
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
        if let Some(refusal) = self.open_pools().find_map(|pool| self.store_refusal(pool)) {
            return Some(refusal);
        }
        let pool = self.strictest_pool(now);
        let queued =
            self.sealer.waited(now) > OVERLOADED_AFTER / 2 || pool.admission.standstill(now) > OVERLOADED_AFTER;
        let workers = workers.iter().filter(|worker| worker.pool == pool.name);
        Some(match pool.admission.restraint(now).or(queued.then_some(Restraint::Compute))? {
            Restraint::Memory(worker)
                if pool.steering.roster.get(&worker).is_some_and(|it| it.vitals.is_cache_full) =>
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

    /// In each pool, the owner of the first vnode keeps the errors of all views.
    fn failing_views(&self) -> Vec<FailingView> {
        let keepers = self.open_pools().filter_map(|pool| {
            let members = self.ledger.pool(&pool.name).members;
            pool.steering.roster.process(&members.workers[members.owners.first()?.index()])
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
