//! One stage of one epoch, as one worker sees it: whose barriers are missing, what it must relay, and what has arrived
//! for it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_protocol::Rank;

use crate::credit::Ledger;
use crate::parcel::{Parcel, Piece};
use crate::route::Link;

#[derive(Default)]
pub struct Shuffle {
    /// Whether this worker has sent its own output.
    pub sent: bool,
    pub taken: bool,
    /// Set once a sender has run out of credit. Relayed bytes then leave as they arrive, and not in one frame with the
    /// barrier.
    pub pressed: bool,
    /// The inbound links whose barrier has not arrived, sorted.
    missing: Vec<Link>,
    /// The outbound links whose barrier has not been sent, each with its waiting bytes.
    pub parcels: BTreeMap<Link, Parcel>,
    /// The pieces for this worker.
    arrived: Vec<Piece>,
    /// The members that have said that their payloads take the shortcut, and those whose payloads have come that way.
    /// Either may be first.
    announced: BTreeSet<Rank>,
    pub came_by_shortcut: BTreeSet<Rank>,
}

impl Shuffle {
    pub fn new(inbound: &[Link], outbound: &[Link]) -> Self {
        let parcels = outbound.iter().map(|&link| (link, Parcel::default())).collect();
        Self { missing: inbound.to_vec(), parcels, ..Self::default() }
    }

    /// Whether everything that this worker will send in `hop` is here.
    pub fn has_all_for(&self, hop: u8) -> bool {
        self.sent && self.missing.first().is_none_or(|link| link.hop >= hop)
    }

    pub fn has_own_input(&self) -> bool {
        self.sent && self.missing.is_empty() && self.announced.is_subset(&self.came_by_shortcut)
    }

    pub fn awaits(&self, link: Link) -> bool {
        self.missing.binary_search(&link).is_ok()
    }

    /// Notes a barrier. Returns whether it was the last of its hop.
    pub fn close(&mut self, link: Link) -> bool {
        self.missing.retain(|&missing| missing != link);
        self.missing.iter().all(|missing| missing.hop != link.hop)
    }

    /// The peers whose barriers are missing in the earliest incomplete hop, or on a shortcut. The senders of later hops may
    /// only be waiting for the same peers.
    pub fn laggards(&self) -> impl Iterator<Item = Rank> {
        self.missing
            .iter()
            .take_while(|link| link.hop == self.missing[0].hop)
            .map(|link| link.peer)
            .chain(self.announced.difference(&self.came_by_shortcut).copied())
    }

    pub fn keep(&mut self, piece: Piece) {
        if piece.is_notice {
            self.announced.insert(piece.origin);
        }
        self.arrived.push(piece);
    }

    /// Returns the credit for the pieces that have arrived. From now on they count as the engine's memory.
    pub fn release_arrived(&mut self, ledger: &mut Ledger) {
        for piece in &mut self.arrived {
            if let Some(channel) = piece.charged_to.take() {
                ledger.release(channel, piece.len());
            }
        }
    }

    pub fn take(&mut self) -> Arrivals {
        self.taken = true;
        self.arrived.retain(|piece| !piece.is_notice);
        Arrivals(std::mem::take(&mut self.arrived))
    }

    pub fn is_over(&self) -> bool {
        self.taken && self.parcels.is_empty()
    }
}

/// Everything that has arrived for this worker at one stage of one epoch, still in pieces.
pub struct Arrivals(Vec<Piece>);

impl Arrivals {
    /// The total size of the payloads.
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(Piece::len).sum()
    }

    /// The non-empty payloads, in the order of their senders' ranks. A payload that came in several pieces is copied,
    /// which may take seconds, so call this on the compute thread and not on the network's.
    pub fn into_payloads(mut self) -> Vec<Bytes> {
        self.0.sort_by_key(|piece| piece.origin);
        let join = |pieces: &mut [Piece]| match pieces {
            [whole] => whole.bytes.clone(),
            _ => {
                let mut payload = Vec::with_capacity(pieces.iter().map(|piece| piece.bytes.len()).sum());
                // Each frame is freed as soon as it is copied.
                for piece in pieces.iter_mut() {
                    payload.extend_from_slice(&std::mem::take(&mut piece.bytes));
                }
                payload.into()
            }
        };
        self.0.chunk_by_mut(|a, b| a.origin == b.origin).map(join).collect()
    }
}
