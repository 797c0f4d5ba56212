//! Admits only the workers and gateways that read this leader's own store. See [`Admission`].

use std::collections::BTreeMap;

use freshet_protocol::{Admission, Message, Peer, Witness};
use freshet_store::Store;

use super::Leader;
use crate::log::{Entry, entry_path};

/// How far each connection that has asked to be admitted has come.
#[derive(Default)]
pub struct Door(BTreeMap<Peer, Standing>);

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It waits for the next entry to be proposed. One that was in flight when it came may be in a copy already.
    Arrived,
    /// It waits for the entry in flight.
    Queued,
    /// It is to answer with this digest.
    Challenged(u64),
    Admitted,
}

impl Door {
    pub fn has_admitted(&self, peer: &Peer) -> bool {
        self.0.get(peer) == Some(&Standing::Admitted)
    }

    pub fn wants_entry(&self) -> bool {
        self.0.values().any(|standing| *standing == Standing::Arrived)
    }

    pub fn note_proposal(&mut self) {
        self.0.values_mut().filter(|it| **it == Standing::Arrived).for_each(|it| *it = Standing::Queued);
    }

    pub fn forget(&mut self, peer: &Peer) {
        self.0.remove(peer);
    }
}

impl Leader {
    /// Whether the node is admitted now.
    pub fn hear_witness(&mut self, peer: &Peer, Witness { proof, .. }: Witness) -> bool {
        let expected = match self.door.0.get(peer) {
            Some(Standing::Challenged(digest)) => Some(*digest),
            _ => None,
        };
        if proof == Some(expected.unwrap_or(self.nonce)) {
            self.door.0.insert(peer.clone(), Standing::Admitted);
        } else if expected.is_some() {
            tracing::warn!("refused a node that runs on another copy of the store");
            self.door.forget(peer);
            self.outbox.push((peer.clone(), Message::Admission(Admission::Refused)));
        } else {
            self.door.0.insert(peer.clone(), Standing::Arrived);
        }
        self.door.has_admitted(peer)
    }

    /// Keeps the nodes that wait for a slow entry from dialing again, which would put them behind the next one.
    pub(super) fn ask_to_wait(&mut self) {
        let waiting = self.door.0.iter().filter(|(_, it)| matches!(it, Standing::Arrived | Standing::Queued));
        let wait = || Message::Admission(Admission::Wait(self.store_trouble.clone()));
        self.outbox.extend(waiting.map(|(peer, _)| (peer.clone(), wait())));
    }

    /// `entry` has become durable, and is the last of the ledger.
    pub(super) fn challenge(&mut self, entry: &Entry) {
        let mut digest = None;
        for (peer, standing) in self.door.0.iter_mut().filter(|(_, it)| **it == Standing::Queued) {
            *standing = Standing::Challenged(*digest.get_or_insert_with(|| Store::digest_of(entry)));
            let challenge = Admission::Challenge(entry_path(self.ledger.next_entry - 1));
            self.outbox.push((peer.clone(), Message::Admission(challenge)));
        }
    }
}
