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
mod moving;
mod owed;
mod parts;
mod preloads;
mod relays;
mod replay;
mod roster;
mod shown;
mod slow;
mod storeless;
mod successors;
mod target;
#[cfg(test)]
mod tests_of_room;
mod warden;

use std::collections::{BTreeMap, BTreeSet};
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
use moving::{Move, Preload};
use owed::Verdict;
use preloads::Preloads;
use relays::Relays;
use replay::ReplayCost;
use shown::Shown;
use successors::Successors;
use warden::{Stall, TableChanges};

/// Without input a checkpoint only shortens the replay of empty epochs.
const IDLE_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// Workers let go of what was dropped only at the second checkpoint after that. So many idle epochs have room for three.
const FREEING_EPOCHS: u64 = 10;
/// A member that is short of memory gets checkpoints this often, since they shorten its journals and flush its tables.
const PRESSED_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(250);
/// A checkpoint that the store has refused to a member for this long may not fit into it.
const STUCK_SAVE: Duration = Duration::from_secs(5);
/// Between two members' uploads of a checkpoint that nothing waits for.
const UPLOAD_SPACING: Duration = Duration::from_millis(2);
/// A move begins once no worker has come or gone for this long, so that many become one.
const SETTLE: Duration = Duration::from_millis(150);
/// But it is not put off for longer than this.
const SETTLE_MAX: Duration = Duration::from_secs(2);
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

/// A move whose vnodes are preloaded waits this long at most for the other twin to be able to hide its pause.
const COVER_WAIT_MAX: Duration = Duration::from_secs(10);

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
    /// How long the last checkpoint took, apart from the time that its uploads were spread over.
    save_took: Duration,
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
            save_took: Duration::ZERO,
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
        if let Some(save) = self.saving.filter(|_| checkpoint.is_some()) {
            self.save_took = (now - self.last_save).saturating_sub(save.spread);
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
                                && (self.save_took < OPTIONAL_PAUSE_MAX || backlog_age > LATE);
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

    fn advance_move(&mut self, now: Instant, ledger: &ReplicaLedger, may_pause: bool, lags: bool) {
        let wanted = || self.doctor.wanted(now, &self.roster, ledger.members);
        let must_yield = |target: &Target| target.is_for_skew() && !Target::is_met(ledger.members, &wanted());
        let is_off = |moving: &mut Move| {
            let is_stuck = lags && ledger.id.team.is_fork() && !moving.steps_back && now - moving.began > LATE;
            // A member that has turned slow during the handover may never end it.
            let is_slow = |worker: &Identity| {
                self.roster.process(worker).is_some_and(|known| known.verdict.is_slow()) && !wanted().contains(worker)
            };
            let waits_for_slow_member = moving.preloaded.is_some_and(|since| now - since > LATE)
                && !moving.target.sheds_slow_worker()
                && moving
                    .target
                    .workers()
                    .iter()
                    .any(|worker| is_slow(worker) && ledger.members.workers.contains(worker));
            is_stuck
                || waits_for_slow_member
                || !moving.target.is_possible(now, &self.roster)
                || moving.last_epoch.is_none() && must_yield(&moving.target)
                || moving.sheds_wanted_worker(wanted)
                || moving.lacks_replacement(ledger.members, wanted)
                || moving.has_unwanted_joiner(&self.roster, ledger.members, wanted)
        };
        if self.moving.take_if(is_off).is_some() {
            self.keep_preloads_of_joiners(now, ledger);
        }
        let is_save_refused = self.is_save_refused(ledger);
        match &mut self.moving {
            // Its pause would come on top of the failure's.
            Some(Move { steps_back: false, target, .. })
                if !target.sheds_slow_worker() && self.catch_up.as_ref().is_some_and(|it| it.after_failure) => {}
            Some(moving @ Move { last_epoch: None, .. }) => {
                match moving.preload(now, &self.roster, &self.preloads, ledger.members) {
                    Preload::Underway => {}
                    Preload::Done => {
                        let waited = now - *moving.preloaded.get_or_insert(now);
                        let must_serve = self.twin.is_some_and(|twin| twin.needs_cover) && waited < COVER_WAIT_MAX;
                        moving.last_epoch = (self.saving.is_none() && !must_serve).then_some(self.dispatched);
                    }
                    Preload::Stuck(joiners) => {
                        tracing::warn!(?joiners, "going on without joiners that can't load their vnodes");
                        let stuck = self.roster.iter_mut().filter(|known| joiners.contains(&known.identity.name));
                        stuck.for_each(|known| known.failed(now, 3));
                        self.moving = None;
                        self.choose_preloads(ledger);
                    }
                }
            }
            // The epochs go on until the store has room, since one of them may have the `DROP` that makes it.
            Some(moving) if is_save_refused => moving.last_epoch = None,
            Some(_) => {}
            None => self.consider_move(now, ledger, may_pause, lags),
        }
    }

    /// `may_pause` says whether a move that could wait is welcome now, and `lags` whether the team is [`FAR_BEHIND`].
    fn consider_move(&mut self, now: Instant, ledger: &ReplicaLedger, may_pause: bool, lags: bool) {
        let mut wanted = self.doctor.wanted(now, &self.roster, ledger.members);
        self.roster.dismiss(ledger.members, wanted.is_empty() && !self.roster.deal.has_stayer);
        self.doctor.delay_joiners(now, &mut wanted, &mut self.roster, ledger.members);
        self.doctor.retain_leavers(now, &mut wanted, &mut self.roster, ledger.members);
        if wanted.is_empty() || Target::is_met(ledger.members, &wanted) {
            self.unbalanced = None;
            if may_pause
                && self.catch_up.is_none()
                && !wanted.is_empty()
                && let Some(Relieving { relief, reason, .. }) =
                    self.relief.take().filter(|relief| relief.generation == ledger.members.generation)
            {
                self.relief_begun = Some(reason);
                self.begin_move(now, ledger, Target::relieving(ledger.members, relief), false);
            }
            return;
        }
        let since = *self.unbalanced.get_or_insert(now);
        let is_new =
            |worker: &Identity| !ledger.members.workers.contains(worker) && !self.hurried.contains(&worker.name);
        // A fork may never finish its epoch, and must not keep a worker from leaving.
        let holds_leaver = ledger.id.team.is_fork() && ledger.members.workers.iter().any(|it| !wanted.contains(it));
        let steps_back = lags && (wanted.iter().any(is_new) || holds_leaver);
        // A slow member draws the catching up out, so it must not be waited for.
        let is_slow = |worker: &Identity| {
            !wanted.contains(worker) && self.roster.process(worker).is_some_and(|it| it.verdict.is_slow())
        };
        // Once the survivors of a failure have loaded, joiners may, as long as the survivors get nothing more to load.
        let only_joiners_load = ledger.settings().backpressure
            && !Target::is_met(ledger.members, &wanted)
            && wanted.len() >= ledger.members.workers.len();
        let has_slow_member = || ledger.members.workers.iter().any(is_slow);
        let have_loaded = || self.roster.progress(ledger.members).all(|it| it.is_some_and(|it| it.done.is_some()));
        let may_begin = match &self.catch_up {
            None => true,
            Some(CatchUp { after_failure: true, .. }) => have_loaded() && (only_joiners_load || has_slow_member()),
            Some(_) => has_slow_member(),
        };
        if (may_begin || steps_back) && (now - self.roster.changed > SETTLE || now - since > SETTLE_MAX) {
            let cause = |known: &Known| match known {
                _ if known.progress.draining => Cause::Leave,
                _ if self.roster.is_dealt(known) || known.verdict.is_slow() => Cause::Slow,
                _ => Cause::Team,
            };
            let target = Target::new(ledger.members, wanted, Vec::new(), cause, &self.roster);
            self.begin_move(now, ledger, target, steps_back);
        }
    }

    fn begin_move(&mut self, now: Instant, ledger: &ReplicaLedger, target: Target, steps_back: bool) {
        let round = self.preloads.next_round();
        target.announce_places(&mut self.roster);
        self.roster.take_loaded_bytes();
        // The move pauses while the new owners read the last checkpoints, so those should be quick to read.
        let mut losses = target.losses(ledger.members);
        for owner in &ledger.members.workers {
            let groups = losses.remove(&owner.name).unwrap_or_default();
            self.roster.order_member(owner, Order::Arrange(groups.into_values().collect()));
        }
        self.successors.expect_joiners(&target, &mut self.roster, ledger);
        // A fork's engines may be too busy ever to preload.
        let preloaded = (steps_back && ledger.id.team.is_fork()).then_some(now);
        self.moving = Some(Move { target, began: now, round, last_epoch: None, preloaded, steps_back });
        self.choose_preloads(ledger);
    }

    /// Whether the store keeps refusing the checkpoint that is being written.
    fn is_save_refused(&self, ledger: &ReplicaLedger) -> bool {
        let is_stuck = |Known { vitals, .. }: &Known| {
            vitals.store_refusal.is_some() && Duration::from_millis(vitals.store_wait_ms.into()) > STUCK_SAVE
        };
        self.saving.is_some() && ledger.members.workers.iter().filter_map(|it| self.roster.process(it)).any(is_stuck)
    }

    fn order_save(&mut self, now: Instant, ledger: &ReplicaLedger, admission: &Admission) {
        // Members that have paused can't have begun to save a later step, so its order is simply replaced.
        let paused = self.roster.paused(ledger.members).filter(|step| *step > ledger.newest_checkpoint().step());
        self.saving.take_if(|save| paused.is_some_and(|step| step < save.step));
        // A checkpoint is a write for each member, so a large cluster takes up to twice as long between two.
        let (uploads, usual) = (UPLOAD_SPACING * ledger.members.workers.len() as u32, self.config.checkpoint_interval);
        let members = || ledger.members.workers.iter().filter_map(|worker| self.roster.process(worker));
        // What was dropped or deleted is freed only by checkpoints, so a member that is full needs them without any input.
        let changed = ledger.sealed().catalog.since;
        let may_have_dropped = changed > Epoch(0) && ledger.checkpoint.epoch.0 < changed.0 + FREEING_EPOCHS;
        let frees = may_have_dropped || members().any(|known| known.vitals.is_merging || known.is_short_of_memory());
        let is_awaited = frees
            || ledger.state.held.awaits_checkpoint(ledger.checkpoint.epoch)
            || members().any(|known| known.vitals.has_news_for_sinks);
        let saved = self.relays.saved(ledger);
        let last_save = self.relays.last_ordered().map_or(self.last_save, |relayed| relayed.max(self.last_save));
        let has_news = admission.has_unsaved() || is_awaited || saved > ledger.checkpoint.epoch;
        let interval = if has_news { (uploads * 3 / 2).clamp(usual, usual * 2) } else { IDLE_CHECKPOINT_INTERVAL };
        let is_wanted = now - self.last_save >= PRESSED_CHECKPOINT_INTERVAL.max(uploads)
            && members().any(|known| known.vitals.wants_checkpoint);
        self.replay_cost.observe(now, members().map(|known| known.vitals.pace.busy).fold(0.0, f32::max));
        let is_catching_up = self.replay_cost.is_catching_up(now, admission.backlog_age(now));
        if admission.backlog_age(now) > LATE {
            self.successors.dismiss_joiners(&mut self.roster, ledger);
        }
        let unsaved_epochs = self.dispatched.0.saturating_sub(saved.0);
        // A split and a loan wait for a checkpoint that has the newest views whole.
        let can_wait = !is_awaited
            && ledger.checkpoint.built >= ledger.sealed().before_own_build(&ledger.id.team)
            && !self.is_rebalancing()
            && now - last_save < self.config.checkpoint_interval_max
            && self.replay_cost.is_low(unsaved_epochs, admission.latency(), self.twin.is_some());
        let is_time = now - last_save >= interval && !can_wait;
        if self.relay(now, ledger, admission, is_time, is_awaited || paused.is_some()) {
            return;
        }
        let due = is_time || is_wanted || admission.needs_checkpoint() || self.is_handing_over();
        // What does not fit may be rewrites that can wait, or what has been dropped since, and only a later checkpoint is
        // without that. One that is merely slow must go on, or frequent changes of the catalog would let none end.
        let is_superseded = |save: SaveOrder| {
            self.is_save_refused(ledger)
                && save.step.is_end()
                && (save.compact && self.dispatched > save.step.epoch
                    || ledger.work(self.dispatched).catalog.since > save.step.epoch)
        };
        // Members that are behind and keep pausing never get to the newest epoch. The log, sinks, splits and loans need a
        // checkpoint of a whole epoch, so they save the one that they last paused in.
        let is_free = self.saving.is_none() && !self.is_handing_over();
        let partial = Some(ledger.newest_checkpoint()).filter(|it| is_free && it.epoch > ledger.checkpoint.epoch);
        let early = paused.or(partial.map(|partial| ledger.nearest_unskipped(partial.step().epoch).into()));
        if self.saving.map_or(due || early.is_some(), is_superseded) && self.dispatched > ledger.checkpoint.epoch {
            let save = SaveOrder {
                step: early.unwrap_or(
                    ledger.nearest_unskipped(self.dispatched.max(ledger.newest_checkpoint().step().epoch)).into(),
                ),
                compact: self.moving.as_ref().is_none_or(|it| it.preloaded.is_none())
                    && self.saving.is_none()
                    && (frees || !is_catching_up),
                is_moving: self.moving.as_ref().is_some_and(|it| self.preloads.are_hosted(it.round, &self.roster)),
                spread: match paused.is_some() || self.is_handing_over() || admission.needs_checkpoint() {
                    true => Duration::ZERO,
                    false => uploads.min(interval * 2 / 3),
                },
            };
            self.relay_before(now, ledger, save);
            (self.saving, self.last_save) = (Some(save), now);
            self.replay_cost.reset();
            for worker in &ledger.members.workers {
                self.roster.order_member(worker, Order::Save(save));
            }
        }
    }

    /// A checkpoint is in the log.
    pub fn committed(&mut self, now: Instant, ledger: &ReplicaLedger) {
        self.saving = None;
        self.relays.committed();
        self.hurried.clear();
        for (name, part) in &ledger.newest_checkpoint().parts {
            self.roster.order(name, Order::Committed(*part));
        }
        // Joiners that only wait for their move would take the store from a recovery.
        if self.moving.is_some() || !self.suspects.is_empty() {
            self.preloads.follow(&mut self.roster, ledger.checkpoint);
        }
        self.successors.follow(now, &mut self.roster, ledger, self.moving.is_some(), self.config.cold_bytes_max);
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

    /// If their move has been called off, the next one will give them most of the same vnodes.
    fn keep_preloads_of_joiners(&mut self, now: Instant, ledger: &ReplicaLedger) {
        let joiners = self.roster.wanted(now).into_iter().filter(|worker| !ledger.members.workers.contains(worker));
        let joiners: BTreeSet<Name> = joiners.map(|worker| worker.name).collect();
        self.preloads.invite(self.preloads.of(|host| joiners.contains(host)), &mut self.roster, ledger.checkpoint);
    }

    /// The new owners of a planned move, or else the successors of those who may be about to be given up.
    fn choose_preloads(&mut self, ledger: &ReplicaLedger) {
        let preloads = match &self.moving {
            Some(moving) => moving.target.gains(ledger.members),
            None if self.suspects.is_empty() => BTreeMap::new(),
            None => {
                let others = ledger.members.workers.iter().filter(|it| !self.suspects.contains(&it.name)).cloned();
                let target = Target::new(ledger.members, others.collect(), Vec::new(), |_| Cause::Crash, &self.roster);
                target.gains(ledger.members)
            }
        };
        self.preloads.invite(preloads, &mut self.roster, ledger.checkpoint);
    }

    /// Loading a silent member's vnodes takes about as long as waiting to be sure of it, so the two overlap.
    fn review_suspects(&mut self, now: Instant, ledger: &ReplicaLedger) {
        let is_silent = |known| self.roster.is_fading(now, known, SUSPECT_SHARE);
        let silent = ledger.members.workers.iter().filter(|it| self.roster.process(it).is_some_and(is_silent));
        let mut suspects: BTreeSet<Name> = silent.map(|it| it.name.clone()).collect();
        if 3 * suspects.len() > ledger.members.workers.len() || self.catch_up.is_some() {
            suspects.clear();
        }
        if suspects != self.suspects && self.moving.is_none() {
            self.suspects = suspects;
            self.choose_preloads(ledger);
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::control::Progress;
    use freshet_protocol::gateway::Sealed;
    use freshet_protocol::step::Step;
    use freshet_protocol::team::Replica;
    use freshet_protocol::work::{BuildStep, Work};
    use freshet_protocol::{DEFAULT_POOL, Peer, Rank, VNODES};

    use super::*;
    use crate::log::{Checkpoint, Ledger, Members};

    #[test]
    fn lagging_team_takes_no_workers() {
        let mut ledger = Ledger::default();
        ledger.replicas.0.insert(Replica::first("side"), Default::default());
        ledger.recent.push_back(Sealed { epoch: Epoch(5000), ..ledger.sealed() });
        for (pool, caught_up) in [("side", 101), (DEFAULT_POOL, 5001)] {
            let (config, ledger) = (Config::new("c".into(), "c".into()), ledger.replica(&Replica::first(pool)));
            let steering =
                Steering { dispatched: Epoch(100), ..Steering::new(&config, Instant::now(), Term(1), &ledger) };
            assert_eq!(steering.catch_up_epoch(&ledger, false), Epoch(caught_up));
        }
    }

    #[test]
    fn a_lagging_team_that_keeps_pausing_saves_whole_epochs_too() {
        let (mut ledger, now) = (Ledger::default(), Instant::now());
        let within = Some(Step::first_of(Epoch(8)));
        ledger.default_mut().partial = Some(Arc::new(Checkpoint { epoch: Epoch(7), within, ..Checkpoint::default() }));
        let (config, ledger) = (Config::new("c".into(), "c".into()), ledger.default_replica());
        let mut steering = Steering { dispatched: Epoch(64), ..Steering::new(&config, now, Term(1), &ledger) };
        steering.order_save(now, &ledger, &Admission::new(now, Epoch(7), 0));
        assert_eq!(steering.saving.map(|save| save.step), Some(Epoch(8).into()));
    }

    /// One after another turns slow, every three seconds, during an epoch that gives no checkpoint.
    #[test]
    fn slow_workers_restart_large_epoch_ever_more_rarely() {
        let worker = |incarnation| {
            let (name, address, replica) = (format!("w{incarnation}").into(), "host:1".into(), Replica::default());
            Identity { name, address, replica, incarnation, threads: 1, memory_budget: 1 << 30 }
        };
        let (mut ledger, began) = (Ledger::default(), Instant::now());
        let (workers, weights) = (Vec::from_iter((0..32).map(worker)), vec![Members::THREAD_WEIGHT; 32]);
        let owners = Vec::from_iter((0..VNODES).map(|vnode| Rank(vnode as u16 % 32))).into();
        ledger.default_mut().members = Arc::new(Members { workers, weights, owners, ..Members::default() });
        let mut steering =
            Steering::new(&Config::new("c".into(), "c".into()), began, Term(1), &ledger.default_replica());
        let (mut admission, mut restarts) = (Admission::new(began, Epoch(0), 0), vec![0]);
        steering.dispatched = Epoch(1);
        admission.observe_progress(began, Epoch(1));
        for tick in 0..900 {
            let (now, roster) = (began + Duration::from_millis(100 * tick), &mut steering.roster);
            for number in 0..32 {
                let peer = Peer::Accepted(number);
                if !roster.knows(&peer) {
                    roster.hello(now, peer.clone(), worker(number), Progress::default());
                    roster.note_reached(now, number);
                }
                let known = roster.heard_from(now, &peer).unwrap();
                known.progress.hosted = steering.moving.as_ref().map(|it| it.round);
                known.vitals.pace.effort = 1.0;
                known.vitals.disk_error = (number < tick / 30).then(String::new);
            }
            for record in steering.decide(now, &ledger.default_replica(), &admission, Generation(tick)) {
                if let ReplicaRecord::Members(members) = record {
                    ledger.default_mut().members = members;
                    steering.started(now, &ledger.default_replica());
                    restarts.push(tick / 10);
                }
            }
        }
        assert!((4..=7).contains(&restarts.len()), "it began again at the seconds {restarts:?}");
    }

    /// The member finishes no epoch meanwhile, as if each took minutes.
    #[test]
    fn lagging_team_takes_no_workers_until_its_dispatched_epochs_are_done() {
        let worker = |incarnation| {
            let (name, address, replica) = (format!("w{incarnation}").into(), "host:1".into(), Replica::first("side"));
            Identity { name, address, replica, incarnation, threads: 1, memory_budget: 1 << 30 }
        };
        let mut ledger = Ledger::default();
        ledger.replicas.0.insert(Replica::first("side"), Default::default());
        let owners = vec![Rank(0); VNODES].into();
        let members =
            Members { workers: vec![worker(0)], weights: vec![Members::THREAD_WEIGHT], owners, ..Members::default() };
        ledger.replicas.0.get_mut(&Replica::first("side")).unwrap().members = Arc::new(members);
        let (config, ledger, sealed) =
            (Config::new("c".into(), "c".into()), ledger.replica(&Replica::first("side")), Instant::now());
        let mut admission = Admission::new(sealed, Epoch(0), 0);
        let build = BuildStep {
            version: Default::default(),
            inputs: Vec::new(),
            vnodes: 0..1,
            scanned_rows: 1,
            restores: None,
            last: true,
        };
        admission.sealed(sealed, &Work { epoch: Epoch(1), build: Some(build), ..Work::default() });
        let mut steering = Steering { dispatched: Epoch(64), ..Steering::new(&config, sealed, Term(1), &ledger) };
        let mut joins = |joiner, second| {
            let joined = (0..20).any(|tick| {
                let now = sealed + Duration::from_secs(second) + Duration::from_millis(100) * tick;
                for number in [0, joiner] {
                    let (peer, roster) = (Peer::Accepted(number), &mut steering.roster);
                    if !roster.knows(&peer) {
                        roster.hello(now, peer.clone(), worker(number), Progress::default());
                        roster.note_reached(now, number);
                    }
                    roster.heard_from(now, &peer).unwrap().progress.hosted =
                        steering.moving.as_ref().map(|it| it.round);
                }
                let records = steering.decide(now, &ledger, &admission, Generation(1));
                records.iter().any(|record| matches!(record, ReplicaRecord::Members(_)))
            });
            steering.started(sealed, &ledger);
            joined
        };
        assert!(!joins(1, 0), "a pool that keeps up has a short pause instead");
        assert!(joins(1, 20));
        assert!(joins(2, 30), "it has not caught up with the last change");
        assert!(!joins(2, 40), "a joiner that keeps failing would let no checkpoint come");
    }
}
