//! A planned change of placement, from when its new owners begin to load until it is due.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_protocol::control::{Identity, Round};
use freshet_protocol::{Epoch, Name};
use tokio::time::Instant;

use super::{Known, Preloads, Roster, Target};
use crate::log::{Checkpoint, Members};

/// A move whose vnodes are still not preloaded goes ahead without them, and its pause is longer.
const PRELOAD_MAX: Duration = Duration::from_secs(120);
/// A slow worker gets this long to write its last checkpoint. Then the move starts from the one before, and replays.
const SLOW_HANDOVER_MAX: Duration = Duration::from_millis(600);
/// One that is this far behind would not make it, and is not waited for.
const FAR_BEHIND: Duration = Duration::from_secs(1);
/// A joiner that the store has kept waiting for this long is stuck.
const JOINER_STORE_WAIT_MAX: Duration = Duration::from_secs(10);
/// Or for this long, while a member is waiting to go for another reason than a deal.
const URGENT_STORE_WAIT_MAX: Duration = Duration::from_secs(1);

pub struct Move {
    pub target: Target,
    pub began: Instant,
    /// The first round of preloading that included this move's.
    pub round: Round,
    /// The last epoch of the old generation, once the new owners are ready. No later one is dispatched.
    pub last_epoch: Option<Epoch>,
    /// Since when the new owners have had their vnodes preloaded.
    pub preloaded: Option<Instant>,
    /// It starts from the last checkpoint once they have, and does not wait for the epochs that were dispatched.
    pub steps_back: bool,
}

pub enum Preload {
    Underway,
    Done,
    /// These joiners get nowhere, and must be left out for a while.
    Stuck(Vec<Name>),
}

impl Move {
    /// A joiner that is stuck is waited for as long as it holds up nothing else.
    pub fn preload(&self, now: Instant, roster: &Roster, preloads: &Preloads, members: &Members) -> Preload {
        let round = self.round.max(preloads.previous);
        let hosts = self.target.gains(members).into_keys().filter_map(|name| roster.get(&name));
        let loading: Vec<&Known> = hosts.filter(|known| known.progress.hosted < Some(round)).collect();
        if loading.is_empty() {
            return Preload::Done;
        }
        let mut others = roster.wanted(now);
        let staying: BTreeSet<u64> = others.iter().map(|worker| worker.incarnation).collect();
        let is_urgent = members
            .workers
            .iter()
            .any(|member| !staying.contains(&member.incarnation) && !roster.is_only_transferred(member));
        let patience = if is_urgent { URGENT_STORE_WAIT_MAX } else { JOINER_STORE_WAIT_MAX };
        let is_stuck = |Known { identity, vitals, .. }: &Known| {
            let waited = Duration::from_millis(vitals.store_wait_ms.into());
            (waited > patience || vitals.problem.is_some()) && !members.workers.contains(identity)
        };
        let stuck: Vec<Name> = loading.iter().filter(|it| is_stuck(it)).map(|it| it.identity.name.clone()).collect();
        others.retain(|worker| !stuck.contains(&worker.name));
        let holds_up = stuck.len() == loading.len() && !others.is_empty() && !Target::is_met(members, &others);
        match now - self.began > PRELOAD_MAX {
            true if stuck.is_empty() => Preload::Done,
            false if !holds_up => Preload::Underway,
            _ => Preload::Stuck(stuck),
        }
    }

    /// Whether it would spread leavers' vnodes over the others, although a joiner has come meanwhile that could take them.
    pub fn lacks_replacement(&self, members: &Members, wanted: impl FnOnce() -> Vec<Identity>) -> bool {
        let workers = self.target.workers();
        self.preloaded.is_none()
            && workers.len() < members.workers.len()
            && !self.target.sheds_slow_worker()
            && workers.iter().all(|worker| members.workers.contains(worker))
            && wanted().len() > workers.len()
    }

    /// Whether a joiner has asked to leave, or has turned out to be slow or unfit, while it loaded. A second move would undo this one.
    pub fn has_unwanted_joiner(&self, roster: &Roster, members: &Members, wanted: impl Fn() -> Vec<Identity>) -> bool {
        let is_doubtful = |worker: &&Identity| {
            roster
                .process(worker)
                .is_some_and(|known| known.progress.draining || known.verdict.is_slow() || known.is_unfit())
        };
        let mut doubtful = self.target.workers().iter().filter(is_doubtful);
        self.last_epoch.is_none()
            && doubtful.any(|worker| !members.workers.contains(worker) && !wanted().contains(worker))
    }

    /// Whether a worker that it would put out for being slow is well again, before the handover has begun.
    pub fn sheds_wanted_worker(&self, wanted: impl Fn() -> Vec<Identity>) -> bool {
        let is_wanted = |name: &Name| wanted().iter().any(|worker| worker.name == *name);
        self.last_epoch.is_none() && self.target.slow_workers().any(is_wanted)
    }

    /// A failure has ended the generation, and left these `survivors`. All step back anyway, so joiners that have loaded their
    /// vnodes come in at once, and the leavers that they replace go. Otherwise crashes in quick succession would keep them all waiting.
    pub fn complete_with(&self, now: Instant, roster: &Roster, members: &Members, survivors: &mut Vec<Identity>) {
        let is_ready = |known: &Known| {
            roster.is_eligible(now, known) && !known.progress.draining && known.progress.hosted >= Some(self.round)
        };
        for joiner in self.target.workers().iter().filter(|worker| !members.workers.contains(worker)) {
            if let Some(known) = roster.process(joiner).filter(|known| is_ready(known) && !survivors.contains(joiner)) {
                let is_replaced = |worker: &Identity| {
                    let place = members.places.iter().find(|(holder, _)| *holder == worker.name);
                    known.place.as_ref() == Some(place.map_or(&worker.name, |(_, place)| place))
                        && worker.memory_budget <= joiner.memory_budget
                };
                match survivors.iter().position(is_replaced) {
                    Some(leaver) => survivors[leaver] = joiner.clone(),
                    None => survivors.push(joiner.clone()),
                }
            }
        }
    }

    /// A large epoch is not waited for: any checkpoint within it will do, if that `is_fresh`.
    ///
    /// `stalled` is for how long an epoch has been unfinished that a slow worker has cost its work once already. The next one
    /// then gets as long again for a checkpoint, or workers that are slow by turns would keep it from ever finishing.
    pub fn is_due(
        &self,
        now: Instant,
        checkpoint: &Checkpoint,
        is_fresh: bool,
        backlog_age: Duration,
        stalled: Option<Duration>,
    ) -> bool {
        let is_held_up = self.preloaded.is_some_and(|since| match stalled {
            Some(stalled) => now - since > stalled / 2,
            None => now - since > SLOW_HANDOVER_MAX || backlog_age > FAR_BEHIND,
        });
        self.last_epoch == Some(checkpoint.epoch)
            || self.preloaded.is_some() && checkpoint.within.is_some() && is_fresh
            || is_held_up && self.target.sheds_slow_worker()
            || self.steps_back && self.preloaded.is_some()
    }
}
