//! Decides when a replica writes a checkpoint, and of which step.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_protocol::Epoch;
use freshet_protocol::control::{Order, SaveOrder};
use tokio::time::Instant;

use super::{Known, LATE, OPTIONAL_PAUSE_MAX, Steering};
use crate::log::ReplicaLedger;
use crate::seal::Admission;

/// Without input a checkpoint only shortens the replay of empty epochs.
pub const IDLE_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// Workers let go of what was dropped only at the second checkpoint after that. So many idle epochs have room for three.
const FREEING_EPOCHS: u64 = 10;
/// A member that is short of memory gets checkpoints this often, since they shorten its journals and flush its tables.
const PRESSED_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(250);
/// A checkpoint that the store has refused to a member for this long may not fit into it.
const STUCK_SAVE: Duration = Duration::from_secs(5);
/// Between two members' uploads of a checkpoint that nothing waits for.
const UPLOAD_SPACING: Duration = Duration::from_millis(2);

/// How long the latest checkpoints took, apart from the time that their uploads were spread over.
#[derive(Default)]
pub struct SaveTimes {
    /// The newest comes first. Each is the whole time, and the part of it after the members had got through their backlog.
    times: VecDeque<[Duration; 2]>,
    /// When the last one was ordered.
    backlog_age: Duration,
}

impl SaveTimes {
    const KEPT: usize = 8;

    fn note(&mut self, took: Duration) {
        self.times.truncate(Self::KEPT - 1);
        self.times.push_front([took, took.saturating_sub(self.backlog_age)]);
    }

    pub fn last(&self) -> Duration {
        self.times.front().map_or(Duration::ZERO, |[whole, _]| *whole)
    }

    /// The medians, which a worker that has just turned slow does not raise.
    pub fn usual(&self) -> [Duration; 2] {
        [0, 1].map(|part| {
            let mut times = Vec::from_iter(self.times.iter().map(|times| times[part]));
            times.sort_unstable();
            times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default()
        })
    }
}

impl Steering {
    /// For how long the members usually have nothing to compute, while a planned move waits for its last checkpoint.
    pub fn idle_in_handover(&self) -> Duration {
        // Other checkpoints take longer under load, since they compete with later epochs.
        self.save_times.usual()[1].min(OPTIONAL_PAUSE_MAX)
    }

    pub(super) fn note_save_time(&mut self, took: Duration) {
        self.save_times.note(took);
        [self.roster.usual_pause, _] = self.save_times.usual();
    }

    /// Whether the store keeps refusing the checkpoint that is being written.
    pub(super) fn is_save_refused(&self, ledger: &ReplicaLedger) -> bool {
        let is_stuck = |Known { vitals, .. }: &Known| {
            vitals.store_refusal.is_some() && Duration::from_millis(vitals.store_wait_ms.into()) > STUCK_SAVE
        };
        self.saving.is_some() && ledger.members.workers.iter().filter_map(|it| self.roster.process(it)).any(is_stuck)
    }

    pub(super) fn order_save(&mut self, now: Instant, ledger: &ReplicaLedger, admission: &Admission) {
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
        let has_long_tails = members().any(|known| known.vitals.has_long_tails);
        let saved = self.relays.saved(ledger);
        let last_save = self.relays.last_ordered().map_or(self.last_save, |relayed| relayed.max(self.last_save));
        let has_news =
            admission.has_unsaved() || is_awaited || saved > ledger.checkpoint.epoch || !self.relays.are_drained();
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
            && !has_long_tails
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
            self.save_times.backlog_age = admission.backlog_age(now);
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
}
