//! Puts what the leader knows into an operator's words.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::status::{BuildStatus, ClusterState, Status, WorkerState, WorkerStatus};
use freshet_protocol::{Name, ViewId};
use tokio::time::Instant;

use super::Leader;
use crate::seal::Restraint;
use crate::steer::Known;

/// The cluster counts as overloaded while a batch has waited this long for room.
const OVERLOADED_AFTER: Duration = Duration::from_secs(1);
const PROBLEMS_MAX: usize = 16;
const VIEW_COSTS_MAX: usize = 200;

impl Leader {
    pub(super) fn status(&self, now: Instant) -> Status {
        let (ledger, roster) = (&self.ledger, &self.steering.roster);
        let workers = self.worker_statuses(now);
        let of_workers = roster.iter().filter(|known| known.peer.is_some());
        let of_workers = of_workers.filter_map(|known| known.vitals.problem.clone());
        let problems: BTreeSet<_> = of_workers.chain(self.problem.clone()).chain(self.store_trouble.clone()).collect();
        Status {
            state: self.state(now, &workers),
            sealed_epoch: ledger.sealed().epoch,
            computed_epoch: self.admission.computed(),
            checkpoint_epoch: ledger.checkpoint.epoch,
            late_rows: self.late_rows,
            ingested_rows: ledger.ingested_rows,
            backlog_rows: self.admission.backlog_rows(),
            timings: self.timings,
            coordinator: self.config.name.clone(),
            coordinator_usage: self.usage,
            bottleneck: self.bottleneck(now, &workers),
            workers,
            rebalances: ledger.rebalances.iter().cloned().collect(),
            build: ledger.build.as_ref().map(|build| BuildStatus {
                version: build.version,
                progress: (build.fed_rows as f32 / build.total_rows.max(1) as f32).min(1.0),
            }),
            coverage: ledger.coverage.clone(),
            problems: problems.into_iter().take(PROBLEMS_MAX).collect(),
            stopped_views: ledger.members.stopped.iter().map(|failure| failure.view).collect(),
            view_costs: self.view_costs(),
        }
    }

    fn state(&self, now: Instant, workers: &[WorkerStatus]) -> ClusterState {
        let owners = || workers.iter().filter(|worker| worker.vnodes > 0);
        let failed = self.steering.catch_up.as_ref().is_some_and(|catch_up| catch_up.after_failure);
        let halted =
            self.steering.roster.progress(&self.ledger.members).any(|it| it.is_none_or(|it| it.fault.is_some()));
        if self.ledger.members.workers.is_empty() || failed && self.ledger.members.generation.0 == 1 {
            ClusterState::Starting
        } else if !self.is_sure(now) || workers.iter().all(|worker| worker.state == WorkerState::Down) {
            ClusterState::Unavailable
        } else if failed || owners().any(|worker| worker.state == WorkerState::Down) {
            ClusterState::Recovering
        } else if self.steering.is_rebalancing() || self.settling {
            ClusterState::Rebalancing
        } else if halted {
            ClusterState::Recovering
        } else if self.sealer.waited(now) > OVERLOADED_AFTER || self.admission.short_of_memory.is_some() {
            ClusterState::Overloaded
        } else {
            ClusterState::Healthy
        }
    }

    fn worker_statuses(&self, now: Instant) -> Vec<WorkerStatus> {
        let (members, roster) = (&self.ledger.members, &self.steering.roster);
        let mut counts = vec![0; members.workers.len()];
        members.owners.iter().for_each(|rank| counts[rank.index()] += 1);
        let mut owners: BTreeMap<&Name, _> =
            members.workers.iter().zip(counts).map(|(worker, count)| (&worker.name, (worker, count))).collect();
        let known = |known: &Known| {
            let owner = owners.remove(&known.identity.name);
            let state = match known {
                _ if !roster.is_alive(now, known) => WorkerState::Down,
                _ if known.progress.draining => WorkerState::Draining,
                _ if known.speed.is_slow() => WorkerState::Slow,
                _ if owner.is_some_and(|(member, _)| *member == known.identity) => WorkerState::Active,
                _ => WorkerState::Joining,
            };
            let counts = matches!(state, WorkerState::Active | WorkerState::Joining);
            WorkerStatus {
                name: known.identity.name.clone(),
                state,
                vnodes: owner.map_or(0, |(_, count)| count),
                weight: if counts { known.identity.threads.into() } else { 0.0 },
                busy: known.busy,
                state_bytes: known.vitals.state_bytes,
                usage: known.vitals.usage,
            }
        };
        let mut statuses: Vec<_> = roster.iter().map(known).collect();
        statuses.extend(owners.into_values().map(|(worker, vnodes)| WorkerStatus {
            name: worker.name.clone(),
            state: WorkerState::Down,
            vnodes,
            weight: 0.0,
            busy: 0.0,
            state_bytes: 0,
            usage: Default::default(),
        }));
        statuses
    }

    fn bottleneck(&self, now: Instant, workers: &[WorkerStatus]) -> Option<String> {
        if !self.is_sure(now) {
            return Some("store: the log can't be written".to_owned());
        }
        let queued = self.sealer.waited(now) > OVERLOADED_AFTER / 2;
        Some(match self.admission.restraint(now).or(queued.then_some(Restraint::Compute))? {
            Restraint::Memory(worker) => format!("memory: {worker} is near its budget; add workers or drop views"),
            Restraint::Checkpoint => "store: checkpoints are not being written fast enough".to_owned(),
            Restraint::Compute => match workers.iter().max_by(|a, b| a.busy.total_cmp(&b.busy)) {
                Some(WorkerStatus { name, busy, .. }) if *busy > 0.5 => {
                    format!("compute: {name} is {:.0}% busy; add workers", busy * 100.0)
                }
                Some(_) => "store or network: the workers are behind, but not busy".to_owned(),
                None => "compute: there are no workers".to_owned(),
            },
        })
    }

    fn view_costs(&self) -> Vec<(ViewId, f32)> {
        let mut costs: BTreeMap<ViewId, f32> = BTreeMap::new();
        for known in self.steering.roster.iter().filter(|known| known.peer.is_some()) {
            known.vitals.view_costs.iter().for_each(|(view, cost)| *costs.entry(*view).or_default() += cost);
        }
        let mut costs: Vec<_> = costs.into_iter().collect();
        costs.sort_by(|a, b| b.1.total_cmp(&a.1));
        costs.truncate(VIEW_COSTS_MAX);
        costs
    }
}
