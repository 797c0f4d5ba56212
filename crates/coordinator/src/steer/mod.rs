//! Decides who the members of one team are, and when they write a checkpoint.
//!
//! There is one way to change placement: a new generation, from a checkpoint. After a failure that is the last one, and
//! the survivors step back to it. For a planned move the new owners first preload their vnodes while the epochs
//! go on; then one more checkpoint is taken, at which nobody has to step back, and the pause is only its last changes.

mod assign;
mod elsewhere;
mod failure;
mod fitness;
mod forking;
mod moves;
mod moving;
mod owed;
mod parts;
mod preloads;
mod relays;
mod replay;
mod roster;
mod saves;
mod shown;
mod slow;
mod storeless;
mod successors;
mod target;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod tests_of_room;
mod warden;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_exchange::Routing;
use freshet_protocol::control::{Identity, Order, SaveOrder};
use freshet_protocol::results::Failure;
use freshet_protocol::status::{Cause, Rebalance};
use freshet_protocol::{Epoch, Generation, Name, Term};
use tokio::time::Instant;

pub use assign::assignment;
pub use failure::RECONNECT_GRACE;
pub use fitness::Fitness;
pub use parts::RunOrders;
pub use roster::{Deal, Known, Roster, Sharers, names};
pub use slow::PoolNorm;
pub use target::{Target, machines};

use crate::Config;
use crate::log::{ReplicaLedger, ReplicaRecord};
use crate::planner::Relieving;
use crate::seal::Admission;
use failure::{Diagnosis, Doctor};
use forking::Remedy;
use moving::Move;
use owed::Verdict;
use preloads::Preloads;
use relays::Relays;
use replay::ReplayCost;
use saves::SaveTimes;
use shown::Shown;
use successors::Successors;
use warden::{Stall, TableChanges};

/// A handover holds results up for about as long as a checkpoint takes. Moves that can wait, such as those for skew,
/// are made only while that is less than this, or while results are at least [`LATE`] anyway.
const OPTIONAL_PAUSE_MAX: Duration = Duration::from_millis(1200);
const LATE: Duration = Duration::from_secs(2);
/// Nor are they made until this long after the store has kept a member waiting for that long, since they add to its load.
const STORE_CALM: Duration = Duration::from_secs(10);
/// A team without backpressure that is this far behind takes new workers at once, and computes its unsaved epochs again.
const FAR_BEHIND: Duration = Duration::from_secs(10);
/// The successors of a member begin to load its vnodes once it has been silent for this share of the failure timeout.
const SUSPECT_SHARE: f32 = 0.4;

/// What a replica knows of the other twin of its team.
#[derive(Clone, Copy)]
pub struct OtherTwin {
    pub is_moving: bool,
    /// It is pausing, recovering or behind, so results depend on this replica.
    pub needs_cover: bool,
}

/// A generation has begun, and has not caught up with the epochs that were sealed by then.
pub struct CatchUp {
    pub after_failure: bool,
    /// No node has failed. Views have only been forked off, or their stops have been lifted.
    pub is_for_fork: bool,
    /// The team had no members before.
    pub is_first: bool,
    epoch: Epoch,
    /// When the move or the failure began, and when the generation did.
    began: Instant,
    started: Instant,
    pub rebalances: Vec<Rebalance>,
}

pub struct Steering {
    config: Config,
    pub roster: Roster,
    doctor: Doctor,
    /// As [`Config::routing`].
    routing: Option<Routing>,
    /// The move for the load that the planner has found worth making, and the reason for one that has just begun.
    pub relief: Option<Relieving>,
    pub relief_begun: Option<String>,
    moving: Option<Move>,
    /// Since when the members have differed from what they should be.
    unbalanced: Option<Instant>,
    pub catch_up: Option<CatchUp>,
    /// The moves whose catching up an earlier leader did not see to its end. Their bytes and duration stay unknown.
    inherited: Vec<Rebalance>,
    /// The checkpoint that the members were told to write.
    saving: Option<SaveOrder>,
    pub last_save: Instant,
    save_times: SaveTimes,
    replay_cost: ReplayCost,
    /// When the store last kept a member waiting for [`OPTIONAL_PAUSE_MAX`].
    store_lagged: Option<Instant>,
    preloads: Preloads,
    successors: Successors,
    pub relays: Relays,
    suspects: BTreeSet<Name>,
    /// The joiners for which the team has stepped back since its last checkpoint. One that keeps failing gets no second turn.
    hurried: BTreeSet<Name>,
    /// The newest epoch that the members have been sent.
    pub dispatched: Epoch,
    pub shown: Shown,
    /// It is a fork that has stood still for so long that no sink is to wait for its former views any more.
    pub stands_still: bool,
    pub twin: Option<OtherTwin>,
}

impl Steering {
    pub fn new(config: &Config, now: Instant, term: Term, ledger: &ReplicaLedger) -> Steering {
        Steering {
            config: config.clone(),
            roster: Roster::new(config.failure_timeout, now),
            doctor: Doctor::new(now, ledger.checkpoint),
            routing: config.routing,
            relief: None,
            relief_begun: None,
            moving: None,
            unbalanced: None,
            catch_up: None,
            inherited: ledger.state.rebalances.iter().filter(|it| it.duration_ms == 0).cloned().collect(),
            saving: None,
            save_times: SaveTimes::default(),
            // One is due at once, or leaders that keep dying young would never get to order any.
            last_save: now.checked_sub(config.checkpoint_interval).unwrap_or(now),
            replay_cost: ReplayCost::unknown(now),
            store_lagged: None,
            preloads: Preloads::new(term),
            successors: Successors::default(),
            relays: Relays::default(),
            suspects: BTreeSet::new(),
            hurried: BTreeSet::new(),
            dispatched: ledger.sealed().epoch,
            shown: Shown::unknown(ledger.sealed().epoch),
            stands_still: false,
            twin: None,
        }
    }

    pub fn is_rebalancing(&self) -> bool {
        self.moving.is_some() || self.unbalanced.is_some() || self.catch_up.is_some()
    }

    pub fn is_about_to_move(&self) -> bool {
        self.unbalanced.is_some() && self.moving.is_none()
    }

    /// Whether a member is gone or suspected to be, or the team has not caught up since one was given up.
    pub fn is_recovering(&self, now: Instant, ledger: &ReplicaLedger) -> bool {
        let is_heard = |known: &Known| known.peer.is_some() && !self.roster.is_fading(now, known, SUSPECT_SHARE);
        self.catch_up.as_ref().is_some_and(|catch_up| catch_up.after_failure)
            || !ledger.members.workers.iter().all(|worker| self.roster.process(worker).is_some_and(is_heard))
    }

    /// The moves for the status. Each is logged as it begins, and once more, with its duration, when it has caught up.
    pub fn rebalances(&self, ledger: &ReplicaLedger) -> Vec<Rebalance> {
        ledger.state.rebalances.iter().filter(|it| it.duration_ms > 0 || self.inherited.contains(it)).cloned().collect()
    }

    pub fn is_handing_over(&self) -> bool {
        self.moving.as_ref().is_some_and(|moving| moving.last_epoch.is_some())
    }

    /// The memory that the team's state takes at the least.
    pub fn essential_bytes(&self) -> u64 {
        self.doctor.essential_bytes
    }

    /// Why the workers that are left are not given the state, if they are not.
    pub fn shortage(&self) -> Option<&String> {
        self.doctor.shortage.as_ref().or(self.doctor.delayed_leave.as_ref().map(|leave| &leave.problem))
    }

    /// Why checkpoints can't be written, if the store refuses a member's writes.
    pub fn store_refusal(&self, ledger: &ReplicaLedger) -> Option<String> {
        ledger.members.workers.iter().find_map(|worker| {
            let why = self.roster.process(worker)?.vitals.store_refusal.as_ref()?;
            Some(format!("store: {} can't write checkpoints: {why}", worker.name))
        })
    }

    /// Takes what a review of the whole cluster has found.
    pub fn note_fitness(&mut self, fitness: &Fitness) {
        self.doctor.store_waits.is_congested = fitness.is_congested;
        self.roster.iter_mut().for_each(|known| known.defect = fitness.defect_of(&known.identity.name));
    }

    /// Whether most members are out of reach, which may well be this coordinator's own fault.
    pub fn is_cut_off(&self, now: Instant, ledger: &ReplicaLedger) -> bool {
        2 * self.silent_members(now, ledger).len() > ledger.members.workers.len()
    }

    pub fn silent_members(&self, now: Instant, ledger: &ReplicaLedger) -> Vec<Identity> {
        ledger
            .members
            .workers
            .iter()
            .filter(|worker| self.doctor.is_silent(now, &self.roster, worker))
            .cloned()
            .collect()
    }

    /// What a worker that has just connected must be told about checkpoints and preloaded vnodes.
    pub fn repeat_orders(&mut self, name: &Name, member: bool, ledger: &ReplicaLedger) {
        if let Some(save) = self.saving.filter(|_| member) {
            self.roster.order(name, self.relays.repeat(save));
        }
        self.preloads.send(name, &mut self.roster, ledger.checkpoint);
    }

    /// The records for the next entry. `unused` is the number that a new generation is to have.
    pub fn decide(
        &mut self,
        now: Instant,
        ledger: &ReplicaLedger,
        admission: &Admission,
        unused: Generation,
    ) -> Vec<ReplicaRecord> {
        if self.shown.stays_suspended(now, &self.roster, ledger) {
            self.roster.dismiss(ledger.members, false);
            return Vec::new();
        }
        // A backlog that a new generation is working off says nothing about who is slow.
        let backlog_age = if self.catch_up.is_some() { Duration::ZERO } else { admission.backlog_age(now) };
        // A fork's low priority makes any worker seem slow.
        if !ledger.id.team.is_fork() {
            slow::review(now, &mut self.roster, backlog_age, admission.backlog_age(now));
        }
        self.settle_relay(now, ledger, admission.computed());
        let mut records = Vec::new();
        let checkpoint = self
            .saving
            .and_then(|save| self.roster.checkpoint(save.step, ledger, self.doctor.essential_bytes))
            .map(Arc::new);
        if let Some(save) = self.saving.filter(|_| checkpoint.is_some() && !self.relays.are_being_saved(ledger)) {
            self.note_save_time((now - self.last_save).saturating_sub(save.spread));
        }
        records.extend(checkpoint.clone().map(ReplicaRecord::Checkpoint));
        let checkpoint = checkpoint.unwrap_or_else(|| Arc::clone(ledger.newest_checkpoint()));

        let (mut tables, mut lifted, mut remedy) = (TableChanges::default(), Vec::new(), None);
        let mut stopped = Vec::new();
        let stall = Stall {
            length: admission.standstill(now),
            catalog: ledger.catalog_after(admission.computed()),
            epoch: self.shown.unfinished,
            furthest: admission.furthest(),
            hopeless: self.shown.hopeless_epoch(now, ledger),
            is_endless: self.stands_still,
            is_hidden: self.twin.is_some_and(|twin| !twin.needs_cover),
            must_replay: self.are_tails_in_the_way(ledger, &checkpoint),
        };
        let (target, began, after_failure) = match self.doctor.examine(now, &mut self.roster, ledger, stall) {
            Diagnosis::Unclear => return records,
            Diagnosis::Restart { stops, .. }
                if !stops.is_empty() && self.saves_before_stop(now, ledger, &checkpoint) =>
            {
                return records;
            }
            Diagnosis::Restart { mut workers, mut stops, since } => {
                if let Some(moving) = &self.moving {
                    moving.complete_with(now, &self.roster, ledger.members, &mut workers);
                }
                if self.shown.secure(&mut stops, ledger) == Verdict::Suspend {
                    tracing::warn!(team = %ledger.id, "suspending a fork that can't compute what a sink is owed");
                    records.push(ReplicaRecord::Reopened(Vec::new(), ledger.sealed().epoch.next()));
                    return records;
                }
                for failure in &stops.views {
                    tracing::warn!(view = %failure.view, code = %failure.code, "stopping a view");
                }
                let owed = |stop: owed::Halted| match stop.code {
                    Failure::ELSEWHERE => (stop.id, Epoch(0)),
                    _ => (stop.id, self.shown.last_owed(stop, ledger)),
                };
                stopped.extend(stops.of_sound().map(owed));
                let forked = Vec::from_iter(stops.remedy.iter().flat_map(Remedy::stops));
                // A former view may read those, and the new fork will not have its backlog.
                if !ledger.views_owed_to_sinks().is_empty() {
                    stopped.extend(forked.iter().map(|stop| (stop.view, Epoch(0))));
                }
                stops.views.extend(forked);
                (tables, lifted, remedy) = (stops.tables, stops.lifted, stops.remedy);

                let has_left = |known: &Known| known.progress.draining && self.roster.is_alive(now, known);
                let cause = |known: &Known| if has_left(known) { Cause::Leave } else { Cause::Crash };
                (Target::new(ledger.members, workers, stops.views, cause, &self.roster), since, true)
            }
            Diagnosis::Sound => {
                let behind = admission.backlog_age(now);
                // The last move was for a slow worker too, and no epoch has finished since.
                let is_repeated = self.catch_up.as_ref().is_some_and(|last| {
                    stall.length > now - last.started && last.rebalances.iter().any(|it| it.cause == Cause::Slow)
                });
                let stalled = is_repeated.then_some(stall.length);
                match self.moving.take_if(|it| it.is_due(now, &checkpoint, !records.is_empty(), behind, stalled)) {
                    Some(Move { target, began, steps_back, .. }) => {
                        self.hurried.extend(target.gains(ledger.members).into_keys().filter(|_| steps_back));
                        (target, began, false)
                    }
                    None => {
                        if self.catch_up.as_ref().is_some_and(|catch_up| admission.computed() >= catch_up.epoch) {
                            records.extend(self.finish_catch_up(now));
                        } else if records.is_empty() {
                            let may_pause = self.is_store_calm(now, ledger)
                                && self.twin.is_none_or(|twin| !twin.is_moving && !twin.needs_cover)
                                && (self.save_times.last() < OPTIONAL_PAUSE_MAX || backlog_age > LATE);
                            let far = if ledger.id.team.is_fork() { LATE } else { FAR_BEHIND };
                            let lags = !ledger.settings().backpressure && admission.backlog_age(now) > far;
                            self.advance_move(now, ledger, may_pause, lags);
                            self.review_suspects(now, ledger);
                            self.order_save(now, ledger, admission);
                        }
                        return records;
                    }
                }
            }
        };
        let was_recovering =
            self.catch_up.as_ref().is_some_and(|it| it.after_failure && !it.is_for_fork && !it.is_first);
        records.extend(self.finish_catch_up(now));
        let whole = if checkpoint.within.is_some() { ledger.checkpoint } else { &checkpoint };
        let (mut members, rebalances) = target.into_members(unused, ledger.members, whole, stall.catalog, self.routing);
        tables.apply(&mut members, ledger);
        self.shown.defer(&stopped, &mut members, ledger);
        let is_for_fork =
            (remedy.is_some() || !lifted.is_empty()) && members.workers == ledger.members.workers && !was_recovering;
        match remedy {
            Some(Remedy::Fork(fork)) => {
                tracing::warn!(team = %ledger.id.team.fork(unused), ?fork, "forking costly views off");
                records.push(ReplicaRecord::Forked(unused, fork));
            }
            Some(Remedy::Frugality) => members.is_frugal = true,
            None => {}
        }
        members.stopped.retain(|stop| !lifted.contains(&stop.view));
        if members.can_continue(ledger.members, whole.catalog.version) {
            members.late_rows = checkpoint.late_rows;
            self.resume(&mut members, ledger, &checkpoint);
        } else if checkpoint.within.is_some() {
            records.push(ReplicaRecord::Rewound);
        }
        tracing::info!(
            team = %ledger.id,
            generation = %members.generation,
            members = members.workers.len(),
            checkpoint = %checkpoint.step(),
            resumes = ?members.resume.map(|resume| resume.epoch.0),
            changed = ?rebalances.iter().take(8).map(|change| (change.cause, &change.worker)).collect::<Vec<_>>(),
            "new generation"
        );
        let is_first = ledger.members.workers.is_empty();
        records.push(ReplicaRecord::Rebalanced(rebalances.clone()));
        self.catch_up = Some(CatchUp {
            after_failure,
            is_for_fork,
            is_first,
            epoch: self.catch_up_epoch(ledger, is_first),
            began,
            started: now,
            rebalances,
        });
        records.push(ReplicaRecord::Members(Arc::new(members)));
        records
    }

    /// Has the next generation do without a view or a keyed table, if the team has it.
    pub fn demand_stop(&mut self, failure: Failure) {
        self.doctor.warden.demanded.insert(failure.view, failure);
    }

    /// The epoch with which a new generation has caught up. A team that may fall behind only has to get back to where it
    /// was, since few changes of members are made until then.
    fn catch_up_epoch(&self, ledger: &ReplicaLedger, is_first: bool) -> Epoch {
        let reached = if is_first || ledger.settings().backpressure { ledger.sealed().epoch } else { self.dispatched };
        reached.next()
    }

    fn finish_catch_up(&mut self, now: Instant) -> Option<ReplicaRecord> {
        let CatchUp { began, mut rebalances, .. } = self.catch_up.take()?;
        tracing::info!(after_ms = (now - began).as_millis(), "caught up");
        let bytes = self.roster.take_loaded_bytes();
        let vnodes: u64 = rebalances.iter().map(|rebalance| u64::from(rebalance.vnodes_moved)).sum();
        for rebalance in &mut rebalances {
            rebalance.bytes_moved = bytes * u64::from(rebalance.vnodes_moved) / vnodes.max(1);
            rebalance.duration_ms = ((now - began).as_millis() as u64).max(1);
        }
        Some(ReplicaRecord::Rebalanced(rebalances))
    }

    fn is_store_calm(&mut self, now: Instant, ledger: &ReplicaLedger) -> bool {
        let waits = |known: &Known| Duration::from_millis(known.vitals.store_wait_ms.into()) > OPTIONAL_PAUSE_MAX;
        if ledger.members.workers.iter().filter_map(|worker| self.roster.process(worker)).any(waits) {
            self.store_lagged = Some(now);
        }
        self.store_lagged.is_none_or(|lagged| now - lagged > STORE_CALM) && !self.doctor.store_waits.is_congested
    }

    /// A generation is in the log, and its members have been told.
    pub fn started(&mut self, now: Instant, ledger: &ReplicaLedger) {
        (self.moving, self.unbalanced, self.saving) = (None, None, None);
        self.last_save = now;
        self.successors.restart(&mut self.roster, ledger);
        self.relays = Relays::default();
        self.replay_cost.begin_generation(now);
        self.suspects.clear();
        for worker in ledger.members.workers.iter().filter(|_| self.doctor.warden.is_wary()) {
            self.roster.order_member(worker, Order::Beware);
        }
        self.keep_preloads_of_joiners(now, ledger);
    }
}
