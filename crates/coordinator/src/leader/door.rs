//! Admits only the workers and gateways that read this leader's own store. See [`Admission`].

use std::collections::BTreeMap;

use freshet_protocol::gateway::Request;
use freshet_protocol::{Admission, Message, Peer, Witness};
use freshet_store::Store;
use tokio::time::Instant;

use super::Leader;
use crate::log::{Entry, entry_path};

/// How far each connection that has asked to be admitted has come.
#[derive(Default)]
pub struct Door {
    standings: BTreeMap<Peer, Standing>,
    /// The last that this leader has written.
    last_entry: Option<Entry>,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It waits for the next entry to be proposed. One that was in flight when it came may be in a copy already.
    Arrived,
    /// It waits for the entry in flight.
    Queued,
    /// It is to answer with this digest.
    Challenged(u64),
    Admitted,
    /// It has been sent [`Admission::Provisional`], and is to answer with this digest.
    Invited(u64),
    /// It has done so.
    Reading,
}

impl Door {
    pub fn lets_through(&self, peer: &Peer, message: &Message) -> bool {
        let standing = self.standings.get(peer);
        match message {
            Message::Request(Request::Hello(..) | Request::Sync(_) | Request::Retained(..)) => {
                matches!(standing, Some(Standing::Admitted | Standing::Reading))
            }
            Message::Request(_) | Message::Report(_) => standing == Some(&Standing::Admitted),
            _ => true,
        }
    }

    pub fn wants_entry(&self) -> bool {
        self.standings.values().any(|standing| *standing == Standing::Arrived)
    }

    pub fn note_proposal(&mut self) {
        self.standings.values_mut().filter(|it| **it == Standing::Arrived).for_each(|it| *it = Standing::Queued);
    }

    pub fn forget(&mut self, peer: &Peer) {
        self.standings.remove(peer);
    }
}

impl Leader {
    /// Whether the node is admitted now.
    pub fn hear_witness(&mut self, peer: &Peer, Witness { proof, .. }: Witness) -> bool {
        let (expected, earned) = match self.door.standings.get(peer) {
            Some(Standing::Challenged(digest)) => (Some(*digest), Standing::Admitted),
            Some(Standing::Invited(digest)) => (Some(*digest), Standing::Reading),
            _ => (None, Standing::Admitted),
        };
        if proof == Some(expected.unwrap_or(self.nonce)) {
            self.door.standings.insert(peer.clone(), earned);
        } else if expected.is_some() {
            tracing::warn!("refused a node that runs on another copy of the store");
            self.door.forget(peer);
            self.outbox.push((peer.clone(), Message::Admission(Admission::Refused)));
        } else {
            self.door.standings.insert(peer.clone(), Standing::Arrived);
        }
        self.door.standings.get(peer) == Some(&Standing::Admitted)
    }

    /// Keeps the nodes that wait for a slow entry from dialing again, which would put them behind the next one.
    pub(super) fn ask_to_wait(&mut self, now: Instant) {
        if self.store_trouble.is_some() && self.proposed > self.committed && !self.is_sure(now) {
            self.invite_readers();
        }
        // A worker gains nothing by reading.
        let waiting = self.door.standings.iter().filter(|(peer, it)| {
            matches!(it, Standing::Arrived | Standing::Queued | Standing::Reading) && !self.gateways.contains(peer)
        });
        let wait = || Message::Admission(Admission::Wait(self.store_trouble.clone()));
        self.outbox.extend(waiting.map(|(peer, _)| (peer.clone(), wait())));
    }

    /// The entry in flight is being refused, so those who wait for it are challenged with the one before.
    fn invite_readers(&mut self) {
        let Some(entry) = &self.door.last_entry else { return };
        for (peer, standing) in &mut self.door.standings {
            if matches!(standing, Standing::Arrived | Standing::Queued) {
                *standing = Standing::Invited(Store::digest_of(entry));
                let invitation = Admission::Provisional(entry_path(self.ledger.next_entry - 1));
                self.outbox.push((peer.clone(), Message::Admission(invitation)));
            }
        }
    }

    /// `entry` has become durable, and is the last of the ledger.
    pub(super) fn challenge(&mut self, entry: &Entry) {
        let invited =
            self.door.standings.iter().filter(|(_, it)| matches!(it, Standing::Invited(_) | Standing::Reading));
        // They call again, and are then challenged with a new entry.
        for peer in Vec::from_iter(invited.map(|(peer, _)| peer.clone())) {
            self.closed(&peer);
            self.hang_ups.push(peer);
        }
        self.door.last_entry = Some(entry.clone());
        let mut digest = None;
        for (peer, standing) in self.door.standings.iter_mut().filter(|(_, it)| **it == Standing::Queued) {
            *standing = Standing::Challenged(*digest.get_or_insert_with(|| Store::digest_of(entry)));
            let challenge = Admission::Challenge(entry_path(self.ledger.next_entry - 1));
            self.outbox.push((peer.clone(), Message::Admission(challenge)));
        }
    }
}
