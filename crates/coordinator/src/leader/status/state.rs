//! Says in which state a replica is, and what it waits for to be healthy.

use freshet_protocol::status::{ClusterState, WorkerState, WorkerStatus};
use tokio::time::Instant;

use super::{Crew, Leader, OVERLOADED_AFTER};
use crate::steer::names;

impl Leader {
    /// `None` if the replica is healthy. Otherwise its state, and what it waits for.
    pub(super) fn ailment(
        &self,
        now: Instant,
        crew: &Crew,
        workers: &[WorkerStatus],
    ) -> Option<(ClusterState, String)> {
        let (ledger, steering) = (self.ledger.replica(&crew.id), &crew.steering);
        let (members, catch_up) = (ledger.members, steering.catch_up.as_ref());
        let down = workers.iter().filter(|worker| worker.vnodes > 0 && worker.state == WorkerState::Down);
        let reports = members.workers.iter().zip(steering.roster.progress(members));
        let halted = reports.filter(|(_, report)| report.is_none_or(|it| it.fault.is_some()));
        let waited = match ledger.settings().backpressure {
            true => self.sealer.waited(now),
            false => crew.admission.backlog_age(now),
        };
        let is_deserted = || self.crews_of(crew.id.team.pool()).all(|crew| crew.steering.roster.in_touch(now) == 0);
        let a_worker = || format!("a worker of the pool {}", crew.id.team.pool());
        let catching_up = |after: &str| {
            let (seconds, rows) = (crew.admission.backlog_age(now).as_secs_f64(), crew.admission.backlog_rows());
            format!("its workers to catch up{after}, by {seconds:.1} s and {rows} rows")
        };
        Some(if ledger.is_starting() {
            (ClusterState::Rebalancing, catching_up(" and take its views over"))
        } else if ledger.is_closing() {
            (ClusterState::Rebalancing, "its closing, since it has no views".to_owned())
        } else if crew.id.team.is_fork() && !members.workers.is_empty() && waited > OVERLOADED_AFTER {
            (ClusterState::Overloaded, catching_up(""))
        } else if ledger.is_unadopted() {
            (ClusterState::Starting, "a gateway to give it its views".to_owned())
        } else if let Some(suspension) = &steering.shown.suspension {
            let why = format!("since the present ones fail in an epoch with {}", suspension.code);
            (ClusterState::Starting, format!("larger workers in the pool {}, {why}", crew.id.team.pool()))
        } else if members.workers.is_empty() && !members.stopped.is_empty() && is_deserted() {
            // It has begun again for its `max_lag`, and is no less dead for that.
            (ClusterState::Unavailable, a_worker())
        } else if members.workers.is_empty() {
            (ClusterState::Starting, a_worker())
        } else if catch_up.is_some_and(|it| it.is_first) {
            (ClusterState::Starting, catching_up(" for the first time"))
        } else if !self.is_sure(now) {
            (ClusterState::Unavailable, "the store to take the log's next entry".to_owned())
        } else if is_deserted() {
            (ClusterState::Unavailable, a_worker())
        } else if let Some(down) = names(down.map(|worker| &worker.name)) {
            (ClusterState::Recovering, format!("{down} to come back, or others to take over"))
        } else if catch_up.is_some_and(|it| it.after_failure && !it.is_for_fork) {
            (ClusterState::Recovering, catching_up(" after a fault or a stop"))
        } else if steering.is_rebalancing() || crew.settling {
            let waits_for = match catch_up {
                _ if steering.is_handing_over() => "the checkpoint with which vnodes change hands".to_owned(),
                Some(_) => catching_up(" after a move or a fork"),
                None if crew.settling => "the log to record the end of a move".to_owned(),
                None if steering.is_about_to_move() => "its workers to stop changing".to_owned(),
                None => "the new owners of vnodes to load them".to_owned(),
            };
            (ClusterState::Rebalancing, waits_for)
        } else if let Some(halted) = names(halted.map(|(worker, _)| &worker.name)) {
            (ClusterState::Recovering, format!("{halted} to run its epochs again"))
        } else if let Some(worker) = &crew.admission.short_of_memory {
            (ClusterState::Overloaded, format!("room in the memory or on the disk of {worker}"))
        } else if self.store_refusal(crew).is_some() {
            (ClusterState::Overloaded, "the store to take its checkpoints".to_owned())
        } else if crew.admission.standstill(now) > OVERLOADED_AFTER {
            (ClusterState::Overloaded, catching_up(""))
        } else if waited > OVERLOADED_AFTER || self.sealer.is_paused {
            (ClusterState::Overloaded, "room for more input, in all teams that hold producers back".to_owned())
        } else {
            let fork = self.sealer.limiting_fork(now).filter(|fork| fork.trunk() == crew.id.team)?;
            (ClusterState::Overloaded, format!("the fork {fork} to catch up"))
        })
    }
}
