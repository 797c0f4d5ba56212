//! Lets a quiet cluster *rest*: it seals no empty epochs, and writes nothing to show that it is alive.
//!
//! The newest epoch then stays current, which the leader tells the gateways. It may say so only of a moment at which it has seen
//! that no successor had written to the log. If those reads fail, the rest ends, so every fault is met by a cluster that is awake.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_protocol::gateway::Notice;
use freshet_protocol::status::{ClusterState, WorkerState};
use freshet_protocol::{Message, Peer, Timestamp};
use tokio::time::Instant;

use super::Leader;
use crate::log::{Entry, Record, ReplicaRecord};

/// How often a resting leader looks for a successor's entry.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// How often it also makes sure that the store is still its own, which takes several more requests.
const THOROUGH_WATCH_INTERVAL: Duration = Duration::from_secs(10);
/// One epoch is sealed in so many times [`Config::rest_after`](crate::Config::rest_after), for the upkeep that goes by epochs.
const UPKEEP_FACTOR: u32 = 10;

/// One look for a successor's entry.
pub struct Watch {
    began: Instant,
    /// Whether it must also find this leader's last entry, which an older copy of the store lacks.
    pub is_thorough: bool,
}

pub struct Rest {
    /// When there was last a reason to be awake.
    disturbed: Instant,
    pub is_resting: bool,
    /// When the last request began that showed the log to have no successor. Its reply may have taken any time.
    pub unrivalled: Instant,
    /// When the last thorough watch began that found nothing amiss.
    verified: Instant,
    /// The gateways that know of nothing that changes with the time.
    pub consenting: BTreeSet<Peer>,
    pub standbys: BTreeSet<Peer>,
}

impl Rest {
    pub fn new(now: Instant) -> Rest {
        Rest {
            disturbed: now,
            is_resting: false,
            unrivalled: now,
            verified: now,
            consenting: BTreeSet::new(),
            standbys: BTreeSet::new(),
        }
    }

    pub fn disturb(&mut self, now: Instant) {
        (self.disturbed, self.is_resting) = (now, false);
    }

    pub fn note_entry(&mut self, now: Instant, entry: &Entry) {
        let is_upkeep = |record: &Record| match record {
            Record::Seal(seal) => {
                seal.work.quiet && seal.tables.is_none() && seal.builds.is_empty() && seal.resuming.is_empty()
            }
            Record::Replica(_, record) => matches!(record, ReplicaRecord::Checkpoint(_)),
            record => matches!(record, Record::Paged(_) | Record::Merged(_) | Record::Abandoned(_)),
        };
        if !entry.records.iter().all(is_upkeep) {
            self.disturb(now);
        }
    }
}

impl Leader {
    /// Whether it may leave out empty epochs, empty entries and its rounds of the store.
    pub fn is_resting(&self) -> bool {
        self.rest.is_resting && self.sealer.is_idle()
    }

    pub(super) fn is_undisturbed(&self, now: Instant) -> bool {
        now >= self.rest.disturbed + self.config.rest_after
    }

    /// Decides whether to rest until the next bulletin, and tells the other nodes if so.
    pub(super) fn review_rest(&mut self, now: Instant) {
        if !self.is_undisturbed(now) {
            return;
        }
        let sealed = self.ledger.sealed();
        let time = self.timekeeper.times(now).filter(|times| !times.is_ahead).map(|times| times.cluster);
        let Some(time) = time.filter(|time| self.is_at_ease(now) && !self.has_work_by(*time)) else {
            return self.rest.disturb(now);
        };
        self.rest.is_resting = sealed.may_rest && time.since(sealed.time) < self.config.rest_after * UPKEEP_FACTOR;
        if self.is_resting() {
            self.notify_all(&Notice::Resting(sealed.epoch, time - (now - self.rest.unrivalled)));
            let pulse = |peer: &Peer| (peer.clone(), Message::Resting(self.ledger.next_entry));
            self.outbox.extend(self.rest.standbys.iter().map(pulse));
        }
    }

    /// Whether an epoch at this time would let go of any rows.
    fn has_work_by(&self, time: Timestamp) -> bool {
        let members = self.crews.values().flat_map(|crew| {
            let workers = &self.ledger.replica(&crew.id).members.workers;
            workers.iter().filter_map(|worker| crew.steering.roster.process(worker))
        });
        let mut erasures = members.filter_map(|member| member.vitals.next_erasure);
        self.ledger.has_expiry_by(time) || erasures.any(|it| it.has_passed(time, &self.ledger.leaps))
    }

    fn is_at_ease(&self, now: Instant) -> bool {
        let status = self.status(now);
        !self.gateways.is_empty()
            && self.gateways.is_subset(&self.rest.consenting)
            && status.state == ClusterState::Healthy
            && status.teams.iter().all(|team| team.state == ClusterState::Healthy && !team.name.is_fork())
            && status.workers.iter().all(|worker| matches!(worker.state, WorkerState::Active | WorkerState::Down))
    }

    pub fn wanted_watch(&self, now: Instant) -> Option<Watch> {
        let is_due = self.is_resting() && self.proposed <= self.committed && now >= self.committed + WATCH_INTERVAL;
        is_due.then_some(Watch { began: now, is_thorough: now >= self.rest.verified + THOROUGH_WATCH_INTERVAL })
    }

    /// The store had no entry after this leader's when the watch began.
    ///
    /// An entry is deleted long after it was written. So that proves something only if the last look was a moment ago.
    pub fn watched(&mut self, now: Instant, Watch { began: as_of, is_thorough }: Watch) {
        if is_thorough {
            self.rest.verified = as_of;
        }
        if self.proposed <= self.committed && self.is_sure(now) {
            self.committed = self.committed.max(as_of);
            self.rest.unrivalled = self.rest.unrivalled.max(as_of);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_protocol::control::{Identity, Progress, Report, Topology, Vitals};
    use freshet_protocol::{Deadline, Rank, VNODES};

    use super::*;
    use crate::{Config, Ledger};

    #[test]
    fn an_erasure_that_is_due_ends_the_rest() {
        let (now, peer, mut ledger) = (Instant::now(), Peer::Accepted(1), Ledger::default());
        let (name, address, replica) = ("w".into(), "w".into(), Default::default());
        let worker = Identity { name, address, replica, incarnation: 7, threads: 1, memory_budget: 1 << 30 };
        let members = Arc::make_mut(&mut ledger.default_mut().members);
        (members.workers, members.owners) = (vec![worker.clone()], vec![Rank(0); VNODES].into());
        members.topology = Topology { hub_of: vec![Rank(0)] };
        let mut leader = Leader::new(Config::new("c".into(), "c".into()), now, ledger, 0);
        let next_erasure = Some(Deadline { since: Timestamp(0), age: Duration::from_secs(60) });
        let vitals = Vitals { next_erasure, ..Vitals::default() };
        for report in [Report::Hello(worker.into(), Progress::default()), Report::Heartbeat(vitals.into())] {
            leader.receive(now, &peer, Message::Report(report));
        }
        assert_eq!([59, 60].map(|seconds| leader.has_work_by(Timestamp(seconds * 1_000_000))), [false, true]);
    }
}
