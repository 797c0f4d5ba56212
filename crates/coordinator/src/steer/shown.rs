//! Decides from which epoch a stop holds in a team that has sinks' backlogs.
//!
//! Screens show an epoch as soon as it is computed, but a stop begins a generation from the last checkpoint. A sink is due
//! the epochs in between. So the replay computes its views once more, up to the first epoch that no screen can have shown.
//! If it fails at that, see [`super::owed`].

use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::backlog::OwedToSinks;
use freshet_protocol::control::{Fault, Progress};
use freshet_protocol::engine::BEGUN_EPOCHS_MAX;
use freshet_protocol::{Epoch, Generation, ViewId};
use tokio::time::Instant;

use super::Roster;
use super::elsewhere::Elsewhere;
use super::owed::Suspension;
use crate::log::{Members, ReplicaLedger};

/// Members that have been in one epoch for this long are taken to show no later one before a stop reaches them.
const STANDSTILL_MIN: Duration = Duration::from_secs(1);
/// A stopped view gets this long for an epoch that is not known to have finished before.
const UNPROVEN_EPOCH_MAX: Duration = Duration::from_secs(5);

/// What the leader knows of the epochs that screens may have had of one team's views.
#[derive(Default)]
pub struct Shown {
    /// The newest that is known to have finished: in any generation, in either twin, or in the team that a fork came from.
    pub upto: Epoch,
    /// The newest that an earlier leader may have seen finish.
    pub(super) inherited: Epoch,
    pub elsewhere: Elsewhere,
    pub suspension: Option<Suspension>,
    /// The newest that may have, although no report has said so yet.
    at_most: Epoch,
    /// The first that this generation has not finished, or has halted in.
    pub unfinished: Epoch,
    /// Since when all members have been working on that one.
    working: Option<(Generation, Epoch, Instant)>,
    /// The last generation that had workers, and the newest epoch that it has finished. It goes on while the leader logs
    /// the team's reopening, and its workers tell how far they have come when they call back.
    staffed: Option<(Arc<Members>, Epoch)>,
}

impl Shown {
    /// For a team of which nothing is known but that this epoch is sealed.
    pub fn unknown(sealed: Epoch) -> Shown {
        Shown { inherited: sealed, ..Shown::default() }
    }

    /// For a team that goes on from this one's checkpoint.
    pub fn handed_on(&self) -> Shown {
        let (staffed, elsewhere, suspension) = (self.staffed.clone(), self.elsewhere.clone(), self.suspension.clone());
        Shown { upto: self.upto, inherited: self.inherited, staffed, elsewhere, suspension, ..Shown::default() }
    }

    fn follow_staffed(&mut self, roster: &Roster, ledger: &ReplicaLedger) {
        let members = ledger.members;
        // A fork is handed its parent's.
        self.staffed.take_if(|(it, _)| it.workers[0].replica != *ledger.id);
        if !members.workers.is_empty()
            && self.staffed.as_ref().is_none_or(|(it, _)| it.generation != members.generation)
        {
            self.staffed = Some((Arc::clone(members), Epoch(0)));
        }
        if let Some((members, finished)) = &mut self.staffed {
            let done = roster.progress(members).map(|progress| progress?.done).min().flatten();
            *finished = done.unwrap_or_default().max(*finished);
            self.upto = self.upto.max(*finished);
        }
    }

    pub fn observe(&mut self, now: Instant, roster: &Roster, ledger: &ReplicaLedger, computed: Epoch, sent: Epoch) {
        let members = ledger.members;
        self.follow_staffed(roster, ledger);
        let has_halted = |it: &&Progress| it.fault.as_ref().is_some_and(Fault::has_halted_the_engine);
        let halted = roster.progress(members).flatten().filter(has_halted).filter_map(|it| it.done).min();
        self.upto = self.upto.max(computed);
        self.unfinished = halted.unwrap_or_default().clamp(computed, ledger.sealed().epoch).next();
        let is_alive = |worker| roster.process(worker).is_some_and(|known| roster.is_alive(now, known));
        let are_heard = !members.workers.is_empty()
            && members.workers.iter().all(is_alive)
            && roster.progress(members).all(|it| it.is_some_and(|it| it.done.is_some()));
        let before =
            self.working.filter(|(generation, epoch, _)| (*generation, *epoch) == (members.generation, computed));
        self.working = (are_heard && sent > computed).then(|| before.unwrap_or((members.generation, computed, now)));
        // Epochs overlap, so the one that is in the way may be a few after `unfinished`, and those between may have been shown.
        let overlapped = Epoch(self.unfinished.0 + BEGUN_EPOCHS_MAX as u64).min(self.inherited);
        self.at_most = match are_heard {
            _ if halted.is_some() || self.standstill(now) >= STANDSTILL_MIN => {
                Epoch(self.unfinished.0 - 1).max(overlapped)
            }
            true => sent,
            false => ledger.sealed().epoch,
        };
    }

    /// For how long all members have been working on the same epoch.
    pub fn standstill(&self, now: Instant) -> Duration {
        self.working.map_or(Duration::ZERO, |(.., since)| now - since)
    }

    /// The epoch from which a new stop is to hold.
    pub fn first_unshown(&self) -> Epoch {
        self.upto.max(self.at_most).next()
    }

    /// The first epoch that is not known to have finished.
    fn first_unproven(&self) -> Epoch {
        self.unfinished.max(self.upto.next())
    }

    /// If the members are stuck: an epoch that stopped views are no longer to be computed for.
    pub fn hopeless_epoch(&self, now: Instant, ledger: &ReplicaLedger) -> Option<Epoch> {
        let may_be_owed =
            self.elsewhere.any_goes_on() || self.unfinished <= self.inherited.max(self.elsewhere.of_ended());
        let is_hopeless = self.standstill(now) > UNPROVEN_EPOCH_MAX && !(ledger.is_replay() && may_be_owed);
        is_hopeless.then(|| self.first_unproven())
    }

    /// Where a stop is to hold from that has been in the way of its own replay. `None` if it spares no unfinished epoch.
    pub(super) fn sooner_onset(&self, id: ViewId, ledger: &ReplicaLedger) -> Option<Epoch> {
        [self.first_unproven(), self.unfinished].into_iter().find(|it| ledger.members.stopped_since.spares(id, *it))
    }

    /// Puts off the stops of a reopening, if epochs have finished since it was decided.
    fn spare_late_epochs(&self, members: &mut Members, ledger: &ReplicaLedger) {
        let Some((former, finished)) = self.staffed.as_ref().filter(|(_, it)| *it > ledger.checkpoint.epoch) else {
            return;
        };
        for stop in ledger.members.stopped.iter().filter(|stop| !former.has_stopped(stop.view)) {
            if !members.stopped_since.spares(stop.view, *finished) {
                members.stopped_since.defer(stop.view, ledger.onset(finished.next()));
            }
        }
    }

    /// Puts off these stops of a new generation, each past the last epoch that it owes. One that is repeated has
    /// been in the way of the replay, and comes sooner.
    pub fn defer(&self, stopped: &[(ViewId, Epoch)], members: &mut Members, ledger: &ReplicaLedger) {
        let before = ledger.members;
        if before.workers.is_empty() {
            self.spare_late_epochs(members, ledger);
        }
        for &(id, last_owed) in stopped {
            let is_repeated = before.has_stopped(id) || before.stopped_tables.iter().any(|stop| stop.table.0 == id.0);
            let from = match is_repeated {
                true => self.sooner_onset(id, ledger),
                false if ledger.owed_to_sinks() == OwedToSinks::Nothing => None,
                false => Some(self.first_unshown().max(last_owed.next())),
            };
            match from {
                Some(from) => members.stopped_since.defer(id, ledger.onset(from)),
                None if is_repeated => members.stopped_since.hold_throughout(id),
                None => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::Peer;
    use freshet_protocol::control::Identity;
    use freshet_protocol::gateway::Sealed;
    use freshet_protocol::results::Failure;
    use freshet_protocol::team::Replica;
    use freshet_protocol::work::Work;

    use super::*;
    use crate::log::{Entry, Ledger, Record, ReplicaRecord};

    fn apply(ledger: &mut Ledger, records: Vec<Record>) {
        ledger.apply(&Entry { term: ledger.term, leader: ledger.leader.clone(), nonce: 0, follows: None, records });
    }

    #[test]
    fn an_epoch_that_finishes_while_its_stop_is_being_logged_is_spared() {
        for (done, spared) in [([3, 3], 3), ([3, 1], 1)] {
            let (now, id, view, generation) = (Instant::now(), Replica::default(), ViewId(1), Generation(1));
            let worker = |name: &str| Identity {
                name: name.into(),
                address: name.into(),
                replica: id.clone(),
                incarnation: 1,
                threads: 1,
                memory_budget: 0,
            };
            let (mut ledger, workers) = (Ledger::default(), ["a", "b"].map(worker));
            let observe = |shown: &mut Shown, ledger: &Ledger, done: [u64; 2]| {
                let mut roster = Roster::new(Duration::from_secs(60), now);
                for ((worker, done), peer) in workers.iter().zip(done).zip(0..) {
                    let progress = Progress { generation, done: Some(Epoch(done)), ..Progress::default() };
                    roster.hello(now, Peer::Accepted(peer), worker.clone(), progress);
                }
                shown.observe(now, &roster, &ledger.replica(&id), Epoch(0), Epoch(0));
            };
            ledger.epochs = (1..=5).map(|epoch| Work { epoch: Epoch(epoch), ..Work::default() }.into()).collect();
            ledger.recent.push_back(Sealed { epoch: Epoch(5), ..Sealed::default() });
            let members = Members { generation, workers: workers.to_vec(), ..Members::default() };
            apply(&mut ledger, vec![Record::Replica(id.clone(), ReplicaRecord::Members(members.into()))]);
            let mut shown = Shown::default();
            observe(&mut shown, &ledger, [1, 1]);

            let stop = ReplicaRecord::Reopened(vec![Failure::out_of_memory(view)], shown.first_unshown());
            apply(&mut ledger, vec![Record::Replica(id.clone(), stop)]);
            let (mut shown, mut next) = (shown.handed_on(), ledger.replica(&id).members.vacated());
            observe(&mut shown, &ledger, done);
            shown.defer(&[], &mut next, &ledger.replica(&id));
            assert_eq!(Vec::from_iter(next.stopped_since.epochs()), [Epoch(spared + 1)]);
        }
    }
}
