//! Whether a relation can be read at an epoch. Every reader asks [`Route::readable_at`].
//!
//! A [fork](freshet_protocol::fork) gives the input of a whole run of epochs to the run's first. What it has at an epoch that it
//! skipped is not the view's rows, and only its own later changes lead on from there. A ring outlives the view's route, so it
//! keeps the [`Skips`] of the teams that have filled it.

use std::collections::BTreeMap;

use freshet_protocol::gateway::Sealed;
use freshet_protocol::{Epoch, TeamId};
use freshet_uplink::Cluster;

use crate::Route;
use crate::channel::State;

/// Why a relation has no rows to show at an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// The view had not been built.
    Unborn,
    /// A table or a column behind it had not been copied from its source.
    Uncopied,
    /// Only teams that the view has left since had it.
    Elsewhere,
    /// The fork that had it skipped the epoch.
    Skipped,
    /// It has been stopped or dropped. A route alone does not know that, but the workers then refuse every question.
    Ended,
}

impl Route {
    /// Succeeds if one of the teams has the relation's true rows at this epoch, or will once it has come that far.
    pub fn readable_at(&self, at: &Sealed) -> Result<(), Unreadable> {
        self.readable_in(at, |_| true)
    }

    /// As [`Route::readable_at`], but only some of the teams count.
    pub(crate) fn readable_in(&self, at: &Sealed, counts: impl Fn(&TeamId) -> bool) -> Result<(), Unreadable> {
        let servers = self.servers.iter().filter(|it| counts(&it.team) && it.since <= at.ready_in(&it.team));
        match servers.map(|server| at.skipped_by.contains(&server.team)).min() {
            _ if at.epoch < self.complete_from => Err(Unreadable::Uncopied),
            Some(false) => Ok(()),
            Some(true) => Err(Unreadable::Skipped),
            None if at.has_built(self.created) => Err(Unreadable::Elsewhere),
            None => Err(Unreadable::Unborn),
        }
    }
}

impl State {
    /// As [`Route::readable_at`], for a reader of the ring, which may have the epoch from any team that the view has been in.
    /// Of an epoch before the ring's floor, only a recall tells whether it was skipped.
    pub fn readable_at(&self, at: &Sealed, complete_from: Epoch) -> Result<(), Unreadable> {
        match self.route.clone().complete_from(complete_from).readable_at(at) {
            Err(why @ (Unreadable::Unborn | Unreadable::Uncopied | Unreadable::Ended)) => Err(why),
            _ if self.ring.end().is_some_and(|end| end.last < at.epoch) => Err(Unreadable::Ended),
            _ if self.ring.is_skipped(at.epoch) => Err(Unreadable::Skipped),
            Ok(()) | Err(Unreadable::Elsewhere | Unreadable::Skipped) => Ok(()),
        }
    }
}

/// From each of these epochs on, the epochs were skipped by this fork, or by none.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Skips(BTreeMap<Epoch, Option<TeamId>>);

impl Skips {
    /// Those of one team in `after ..= upto`. A fork counts as having skipped the epochs that the gateway does not know.
    pub fn of(cluster: &Cluster, team: &TeamId, after: Epoch, upto: Epoch) -> Skips {
        let (mut skips, mut next) = (Skips::default(), after);
        while team.is_fork() && next <= upto {
            let known = cluster.at_or_after(next);
            let sealed = known.as_ref().filter(|known| known.epoch == next);
            skips.push(next, sealed.map_or(Some(team.clone()), |sealed| sealed.skipped_by.decider(team)));
            next = known.map_or(upto, |known| known.epoch).max(next.next());
        }
        skips
    }

    /// Notes who has skipped an epoch that is later than all so far.
    pub fn push(&mut self, epoch: Epoch, fork: Option<TeamId>) {
        if self.at(epoch) != fork.as_ref() {
            self.0.insert(epoch, fork);
        }
    }

    /// The fork that has skipped an epoch.
    pub fn at(&self, epoch: Epoch) -> Option<&TeamId> {
        self.0.range(..=epoch).next_back().and_then(|(_, fork)| fork.as_ref())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether both say the same of `after ..= upto`.
    pub fn agree(&self, other: &Skips, after: Epoch, upto: Epoch) -> bool {
        let changes = self.0.range(after..=upto).chain(other.0.range(after..=upto)).map(|(epoch, _)| *epoch);
        changes.chain([after]).all(|epoch| self.at(epoch) == other.at(epoch))
    }

    /// These up to the epoch at which two runs of changes meet, and the `later` ones after it.
    pub fn joined(mut self, meeting: Epoch, mut later: Skips) -> Skips {
        assert_eq!(self.at(meeting), later.at(meeting), "two teams' changes meet at {meeting}, which one has skipped");
        self.0.split_off(&meeting.next());
        self.0.append(&mut later.0.split_off(&meeting.next()));
        self
    }

    pub fn forget_before(&mut self, epoch: Epoch) {
        while self.0.keys().nth(1).is_some_and(|second| *second <= epoch) {
            self.0.pop_first();
        }
    }
}
