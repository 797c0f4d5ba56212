//! Which workers keep copies of vnodes that they may soon own. The copies are only a cache, so any choice is safe.

use std::collections::BTreeMap;

use freshet_protocol::control::{Hosting, Order, Round};
use freshet_protocol::{Name, Term, Vnode};

use super::Roster;
use crate::log::Checkpoint;

pub struct Preloads {
    by_host: BTreeMap<Name, Vec<Vnode>>,
    round: Round,
    /// The newest round that was for an older checkpoint than the present one.
    pub previous: Round,
}

impl Preloads {
    pub fn new(term: Term) -> Preloads {
        Preloads { by_host: BTreeMap::new(), round: Round(term, 0), previous: Round(term, 0) }
    }

    pub fn next_round(&self) -> Round {
        Round(self.round.0, self.round.1 + 1)
    }

    /// These, in place of all earlier ones.
    pub fn invite(&mut self, by_host: BTreeMap<Name, Vec<Vnode>>, roster: &mut Roster, checkpoint: &Checkpoint) {
        let before = std::mem::replace(&mut self.by_host, by_host);
        self.round = self.next_round();
        let dismissed = before.keys().filter(|host| !self.by_host.contains_key(*host));
        self.by_host.keys().chain(dismissed).for_each(|host| self.send(host, roster, checkpoint));
    }

    /// The vnodes that those hosts have been invited to.
    pub fn of(&self, is_host: impl Fn(&Name) -> bool) -> BTreeMap<Name, Vec<Vnode>> {
        self.by_host
            .iter()
            .filter(|(host, _)| is_host(host))
            .map(|(host, vnodes)| (host.clone(), vnodes.clone()))
            .collect()
    }

    /// Whether every host has loaded this round, or a later one.
    pub fn are_hosted(&self, round: Round, roster: &Roster) -> bool {
        self.by_host.keys().filter_map(|host| roster.get(host)).all(|known| known.progress.hosted >= Some(round))
    }

    /// Brings them all to a new checkpoint.
    pub fn follow(&mut self, roster: &mut Roster, checkpoint: &Checkpoint) {
        (self.previous, self.round) = (self.round, self.next_round());
        self.by_host.keys().for_each(|host| self.send(host, roster, checkpoint));
    }

    pub fn send(&self, host: &Name, roster: &mut Roster, checkpoint: &Checkpoint) {
        let preloads = checkpoint.sources(self.by_host.get(host).into_iter().flatten().copied());
        roster.order(host, Order::Host(Hosting { round: self.round, preloads }));
    }
}
