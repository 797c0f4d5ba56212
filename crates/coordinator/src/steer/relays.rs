//! Decides when a team [relays](freshet_protocol::relay) its changes in place of a checkpoint, and where a generation resumes.
//!
//! The ledger's checkpoint is always in the store, and sinks, backups, stops, forks, splits and the collector know of no other.
//! So a relay can only save time, and a team relays only while none of those is waiting:
//! - It starts only after a checkpoint of its own generation and of the newest catalog. So a resumed generation has the
//!   checkpoint's catalog, and each successor has a whole tail.
//! - A generation resumes only if it computes the same views as the one before. For a stop or a fork, the members first save
//!   what they have relayed.

use std::time::Duration;

use freshet_protocol::Epoch;
use freshet_protocol::backlog::OwedToSinks;
use freshet_protocol::control::{Fault, Order, SaveOrder};
use freshet_protocol::relay::{Relayed, Resume, SAVE_BEFORE_STOP_MAX};
use tokio::time::Instant;

use super::{Known, Move, Steering};
use crate::log::{Checkpoint, Members, ReplicaLedger};
use crate::seal::Admission;

/// A checkpoint comes after so many epochs at the latest, well within what a new leader dispatches.
const EPOCHS_MAX: u64 = 600;
/// A relay of a finished epoch that has not settled after this long has been lost.
const LOST_AFTER: Duration = Duration::from_secs(3);
/// An epoch that takes this long may need checkpoints between its steps, for which members pause only once one is ordered.
const LARGE_EPOCH: Duration = Duration::from_secs(2);
/// Relays go on for this long while a checkpoint is being written. Without them, admission soon holds producers back.
const SAVING_MAX: Duration = Duration::from_secs(15);
/// A team that was refused a split relays nothing for this long.
const SPLIT_PAUSE: Duration = Duration::from_secs(30);

const CHECKPOINTS_TO_DRAIN: u8 = 2;

/// For one generation.
#[derive(Default)]
pub struct Relays {
    /// The newest that was ordered, when that was, and since when its epoch has been computed.
    ordered: Option<(Epoch, Instant, Option<Instant>)>,
    /// The newest that all members have reported, with the late rows of the generation up to it.
    settled: Option<Relayed>,
    /// For how long the busiest member has computed in the relayed epochs since the last checkpoint was ordered.
    work: Duration,
    /// As [`Relays::are_drained`].
    checkpoints_until_drained: u8,
    paused_until: Option<Instant>,
    /// Since when a stop has waited for a checkpoint.
    stopping_since: Option<Instant>,
}

impl Relays {
    /// The newest epoch that is in the checkpoint, or that a generation could resume from.
    pub fn saved(&self, ledger: &ReplicaLedger) -> Epoch {
        self.settled.map_or(Epoch(0), |relayed| relayed.epoch).max(ledger.start_epoch())
    }

    /// A new team would begin from the checkpoint, and has to wait for a recent one.
    pub fn pause(&mut self, now: Instant) {
        self.paused_until = Some(now + SPLIT_PAUSE);
    }

    /// The order for a checkpoint that is being written.
    pub fn repeat(&self, save: SaveOrder) -> Order {
        if self.stopping_since.is_some() { Order::SaveRelayed(save.step.epoch) } else { Order::Save(save) }
    }

    /// A checkpoint is in the log.
    pub fn committed(&mut self) {
        self.stopping_since = None;
        self.checkpoints_until_drained = self.checkpoints_until_drained.saturating_sub(1);
    }

    /// Whether a move may pause. The checkpoint after a run of relays is large, and the new owners load it while the next is
    /// being written.
    pub fn are_drained(&self) -> bool {
        self.checkpoints_until_drained == 0
    }

    /// Whether the checkpoint that is being written has long tails. Its time then says nothing of the next one's.
    pub fn are_being_saved(&self, ledger: &ReplicaLedger) -> bool {
        self.checkpoints_until_drained == CHECKPOINTS_TO_DRAIN || ledger.start_epoch() > ledger.checkpoint.epoch
    }

    /// The epoch of the last that was ordered.
    pub fn newest(&self) -> Epoch {
        self.ordered.map_or(Epoch(0), |(epoch, ..)| epoch)
    }

    pub fn last_ordered(&self) -> Option<Instant> {
        self.ordered.map(|(_, when, _)| when)
    }

    fn is_lost(&self, now: Instant, ledger: &ReplicaLedger) -> bool {
        self.is_open(ledger)
            && self.ordered.and_then(|(.., computed)| computed).is_some_and(|since| now - since > LOST_AFTER)
    }

    fn is_open(&self, ledger: &ReplicaLedger) -> bool {
        self.ordered.is_some_and(|(epoch, ..)| epoch > self.saved(ledger))
    }
}

impl Steering {
    /// Notes the relay that all members have reported, and tells them.
    pub(super) fn settle_relay(&mut self, now: Instant, ledger: &ReplicaLedger, computed: Epoch) {
        if let Some((epoch, _, since @ None)) = &mut self.relays.ordered
            && *epoch <= computed
        {
            *since = Some(now);
        }
        let progress = || self.roster.progress(ledger.members);
        let reports: Option<Vec<Relayed>> = progress().map(|it| it?.relayed).collect();
        let agreed = reports.filter(|all| all.iter().all(|it| it.epoch == all[0].epoch)).and_then(|all| {
            Some(Relayed { epoch: all.first()?.epoch, late_rows: all.iter().map(|it| it.late_rows).sum() })
        });
        // Members may be ahead of a leader that is deposed and does not know it yet.
        let is_news = |Relayed { epoch, .. }: &Relayed| {
            let is_ahead = *epoch > self.relays.saved(ledger) && *epoch <= ledger.sealed().epoch;
            is_ahead && can_resume(ledger, ledger.checkpoint, *epoch)
        };
        let known = progress().filter_map(|it| it?.settled).chain(agreed);
        let Some(relayed) = known.filter(is_news).max_by_key(|it| it.epoch) else { return };
        self.relays.settled = Some(relayed);
        ledger.members.workers.iter().for_each(|worker| self.roster.order_member(worker, Order::Relayed(relayed)));
        if let Some((_, ordered, _)) = self.relays.ordered {
            // A move's last checkpoint would be about as large.
            self.note_save_time(now - ordered);
        } else {
            self.relays.checkpoints_until_drained = CHECKPOINTS_TO_DRAIN;
            // It was an earlier leader's. A checkpoint comes next, since members may be in the middle of one.
            (self.relays.ordered, self.relays.work) =
                (Some((relayed.epoch, self.last_save, None)), self.config.relayed_for);
        }
    }

    /// Whether nothing needs the store to have the team's newest epochs.
    fn may_relay(&self, now: Instant, ledger: &ReplicaLedger, admission: &Admission) -> bool {
        let (members, checkpoint, sealed) = (ledger.members, ledger.checkpoint, ledger.sealed());
        let is_pressed = |known: &Known| known.vitals.wants_checkpoint || known.vitals.disk_bytes > 0;
        !self.config.relayed_for.is_zero()
            && self.successors.can_take_relays(members)
            && ledger.id.team.always_holds_back()
            && checkpoint.epoch > members.resume.map_or(members.start, |resume| resume.epoch)
            && (checkpoint.catalog.version, checkpoint.built) == (sealed.catalog.version, sealed.catalog.version)
            && ledger.state.partial.is_none()
            && ledger.owed_to_sinks() == OwedToSinks::Nothing
            && !members.stopped_tables.iter().any(|stop| stop.is_stopped())
            && members.stopped_since.epochs().all(|onset| onset <= checkpoint.epoch)
            && !admission.needs_checkpoint()
            && admission.standstill(now) < LARGE_EPOCH
            && self.relays.paused_until.is_none_or(|until| now >= until)
            && !self.relays.is_lost(now, ledger)
            && !members.workers.iter().filter_map(|worker| self.roster.process(worker)).any(is_pressed)
    }

    /// Orders a relay if one `is_due`, and says whether relays stand in for checkpoints. They do not while one `is_awaited`.
    pub(super) fn relay(
        &mut self,
        now: Instant,
        ledger: &ReplicaLedger,
        admission: &Admission,
        is_due: bool,
        is_awaited: bool,
    ) -> bool {
        if is_awaited || !self.may_relay(now, ledger, admission) {
            return false;
        }
        let members = || ledger.members.workers.iter().filter_map(|worker| self.roster.process(worker));
        let may_go_on = match self.saving {
            Some(save) => now - self.last_save < SAVING_MAX && self.relays.saved(ledger) >= save.step.epoch,
            None => {
                // Loading a joiner may take a minute, and frequent checkpoints are of use only for the end of that.
                let is_loading =
                    |it: &Move| it.preloaded.is_none() && !self.preloads.are_hosted(it.round, &self.roster);
                (!self.is_rebalancing() || self.catch_up.is_none() && self.moving.as_ref().is_some_and(is_loading))
                    && now - self.last_save < self.config.relayed_for
                    && self.relays.work < self.config.relayed_for / 2
                    && self.dispatched.0 < ledger.checkpoint.epoch.0 + EPOCHS_MAX
                    && (admission.has_unsaved() || !is_due)
                    && !members().any(|known| known.vitals.has_long_tails)
            }
        };
        if may_go_on && is_due && !self.relays.is_open(ledger) && self.dispatched > self.relays.saved(ledger) {
            self.order_relay(now, ledger, self.dispatched);
            if self.saving.is_none() {
                self.relays.checkpoints_until_drained = CHECKPOINTS_TO_DRAIN;
            }
        }
        may_go_on && self.saving.is_none()
    }

    fn order_relay(&mut self, now: Instant, ledger: &ReplicaLedger, epoch: Epoch) {
        self.relays.ordered = Some((epoch, now, None));
        self.relays.work += self.replay_cost.reset();
        for (worker, order) in ledger.members.workers.iter().zip(self.successors.relay_orders(epoch, ledger.members)) {
            self.roster.order_member(worker, Order::Relay(order));
        }
    }

    /// A checkpoint is about to be ordered. Copies that have followed the relays can reach it only by another.
    pub(super) fn relay_before(&mut self, now: Instant, ledger: &ReplicaLedger, save: SaveOrder) {
        let is_next = |(last, ..): (Epoch, _, _)| ledger.checkpoint.epoch < last && last < save.step.epoch;
        if save.step.is_end() && ledger.state.partial.is_none() && self.relays.ordered.is_some_and(is_next) {
            self.successors.find_all(&mut self.roster, ledger, self.moving.is_some());
            self.order_relay(now, ledger, save.step.epoch);
        }
        (self.relays.work, self.relays.stopping_since) = (Duration::ZERO, None);
    }

    /// The next generation will stop or fork views, which it must do from the checkpoint. Has the members save what they have
    /// relayed if all of them still can, and says whether that is to be waited for.
    pub(super) fn saves_before_stop(&mut self, now: Instant, ledger: &ReplicaLedger, checkpoint: &Checkpoint) -> bool {
        let settled = self.relays.settled.map(|relayed| relayed.epoch);
        let Some(epoch) = settled.filter(|epoch| checkpoint.step() < (*epoch).into()) else { return false };
        let is_able =
            |known: &Known| self.roster.is_alive(now, known) && !has_lost_tails(known.progress.fault.as_ref());
        if !ledger.members.workers.iter().all(|worker| self.roster.process(worker).is_some_and(is_able)) {
            return false;
        }
        // Members delete their part of an earlier checkpoint when they get the order, so none must be on its way to the log.
        if checkpoint.step() > ledger.newest_checkpoint().step() {
            return true;
        }
        if self.saving.is_none_or(|save| save.step != epoch.into()) || self.relays.stopping_since.is_none() {
            tracing::info!(team = %ledger.id, %epoch, "saving what was relayed, before views are stopped or forked off");
            self.saving = Some(SaveOrder::urgent(epoch.into()));
            ledger
                .members
                .workers
                .iter()
                .for_each(|worker| self.roster.order_member(worker, Order::SaveRelayed(epoch)));
        }
        now - *self.relays.stopping_since.get_or_insert(now) < SAVE_BEFORE_STOP_MAX
    }

    /// Whether the store refuses a checkpoint whose tails are of an older catalog. They still have all that was dropped since, so
    /// only going back to the last checkpoint lets a `DROP` make room.
    pub(super) fn are_tails_in_the_way(&self, ledger: &ReplicaLedger, checkpoint: &Checkpoint) -> bool {
        self.is_save_refused(ledger)
            && checkpoint.step() < self.relays.saved(ledger).into()
            && self.saving.is_some_and(|save| ledger.work(save.step.epoch).catalog != checkpoint.catalog)
    }

    /// Has these members, who compute the same views as the present ones, start after the checkpoint if they may.
    pub(super) fn resume(&self, next: &mut Members, ledger: &ReplicaLedger, checkpoint: &Checkpoint) {
        let members = ledger.members;
        let inherited = members.resume.map(|resume| Relayed { epoch: resume.epoch, late_rows: 0 });
        let Some(Relayed { epoch, late_rows }) = self.relays.settled.or(inherited) else { return };
        let has_failed = self.roster.progress(members).flatten().any(|it| has_lost_tails(it.fault.as_ref()))
            || self.are_tails_in_the_way(ledger, checkpoint);
        let has_survivor = next.workers.iter().any(|worker| members.workers.contains(worker));
        if checkpoint.step() < epoch.into() && !has_failed && has_survivor && can_resume(ledger, checkpoint, epoch) {
            next.resume = Some(Resume { epoch, after: members.generation });
            next.late_rows = members.late_rows + late_rows;
        }
    }
}

/// Whether a later epoch has the checkpoint's catalog and views. The relay before the next checkpoint may not.
fn can_resume(ledger: &ReplicaLedger, checkpoint: &Checkpoint, epoch: Epoch) -> bool {
    let work = ledger.work(epoch);
    (work.catalog, work.ready()) == (checkpoint.catalog, checkpoint.built)
}

/// Malformed bytes may be those of a tail, and their reader has thrown its own tails away.
fn has_lost_tails(fault: Option<&Fault>) -> bool {
    matches!(fault, Some(Fault::LacksTails | Fault::Malformed(_)))
}
