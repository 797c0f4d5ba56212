//! Begins a replica's planned moves, leads them up to their handover, and calls them off.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::Name;
use freshet_protocol::control::{Identity, Order};
use freshet_protocol::status::Cause;
use tokio::time::Instant;

use super::moving::{Move, Preload};
use super::{CatchUp, Known, LATE, SUSPECT_SHARE, Steering, Target};
use crate::log::ReplicaLedger;
use crate::planner::Relieving;

/// A move begins once no worker has come or gone for this long, so that many become one.
const SETTLE: Duration = Duration::from_millis(150);
/// But it is not put off for longer than this.
const SETTLE_MAX: Duration = Duration::from_secs(2);
/// A move whose vnodes are preloaded waits this long at most for the other twin to be able to hide its pause.
const COVER_WAIT_MAX: Duration = Duration::from_secs(10);

impl Steering {
    pub(super) fn advance_move(&mut self, now: Instant, ledger: &ReplicaLedger, may_pause: bool, lags: bool) {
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
                        let is_drained = self.relays.are_drained() || self.dispatched <= ledger.checkpoint.epoch;
                        let is_ready = self.saving.is_none() && is_drained && !must_serve;
                        moving.last_epoch = is_ready.then_some(self.dispatched);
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
    pub(super) fn consider_move(&mut self, now: Instant, ledger: &ReplicaLedger, may_pause: bool, lags: bool) {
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
            let is_deal = self.roster.deal.is_for_load && target.only_transfers();
            let target = if is_deal { target.by_speeds(ledger.members, &self.roster) } else { target };
            self.begin_move(now, ledger, target, steps_back);
        }
    }

    pub(super) fn begin_move(&mut self, now: Instant, ledger: &ReplicaLedger, target: Target, steps_back: bool) {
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

    /// If their move has been called off, the next one will give them most of the same vnodes.
    pub(super) fn keep_preloads_of_joiners(&mut self, now: Instant, ledger: &ReplicaLedger) {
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
    pub(super) fn review_suspects(&mut self, now: Instant, ledger: &ReplicaLedger) {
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
