//! One level of one epoch, as one worker sees it: whose barriers are missing, what it must pass on, and what is its own.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_protocol::Rank;

use crate::credit::Ledger;
use crate::parcel::{Parcel, Piece};
use crate::route::Link;

pub struct Shuffle {
    /// This worker has made its contribution.
    pub sent: bool,
    pub taken: bool,
    /// A sender has run out of credit, so relayed bytes leave as they come, instead of in one frame with the barrier.
    pub pressed: bool,
    /// The inbound links whose barrier has not come, sorted.
    missing: Vec<Link>,
    /// The outbound links whose barrier has not gone.
    pub parcels: BTreeMap<Link, Parcel>,
    /// The pieces for this worker.
    arrived: Vec<Piece>,
}

impl Shuffle {
    pub fn new(inbound: &[Link], outbound: &[Link]) -> Self {
        let parcels = outbound.iter().map(|&link| (link, Parcel::default())).collect();
        Self { sent: false, taken: false, pressed: false, missing: inbound.to_vec(), parcels, arrived: Vec::new() }
    }

    /// Whether everything that this worker will send in `hop` is here. After the last hop, that is what it keeps.
    pub fn has_all_for(&self, hop: u8) -> bool {
        self.sent && self.missing.first().is_none_or(|link| link.hop >= hop)
    }

    pub fn awaits(&self, link: Link) -> bool {
        self.missing.binary_search(&link).is_ok()
    }

    /// Notes a barrier. Returns whether it was the last of its hop.
    pub fn close(&mut self, link: Link) -> bool {
        self.missing.retain(|&missing| missing != link);
        self.missing.iter().all(|missing| missing.hop != link.hop)
    }

    /// The peers whose barriers are missing in the earliest hop. Later hops may only be waiting for the same.
    pub fn laggards(&self) -> impl Iterator<Item = Rank> {
        self.missing.iter().take_while(|link| link.hop == self.missing[0].hop).map(|link| link.peer)
    }

    pub fn keep(&mut self, piece: Piece) {
        self.arrived.push(piece);
    }

    /// From now on the engine answers for the pieces that have arrived, and their senders get their credit back.
    pub fn release_arrived(&mut self, ledger: &mut Ledger) {
        for piece in &mut self.arrived {
            if let Some(channel) = piece.charged_to.take() {
                ledger.release(channel, piece.len());
            }
        }
    }

    pub fn take(&mut self) -> Arrivals {
        self.taken = true;
        Arrivals(std::mem::take(&mut self.arrived))
    }

    pub fn is_over(&self) -> bool {
        self.taken && self.parcels.is_empty()
    }
}

/// All that has come for this worker at one level of one epoch, in pieces.
pub struct Arrivals(Vec<Piece>);

impl Arrivals {
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(Piece::len).sum()
    }

    /// The non-empty payloads, in the order of their senders. One that came in pieces is copied, which may take seconds, so
    /// this belongs on the thread that computes.
    pub fn into_payloads(mut self) -> Vec<Bytes> {
        self.0.sort_by_key(|piece| piece.origin);
        let join = |pieces: &mut [Piece]| match pieces {
            [whole] => whole.bytes.clone(),
            _ => {
                let mut payload = Vec::with_capacity(pieces.iter().map(|piece| piece.bytes.len()).sum());
                // Each frame is freed as soon as it is copied.
                pieces.iter_mut().for_each(|piece| payload.extend_from_slice(&std::mem::take(&mut piece.bytes)));
                payload.into()
            }
        };
        self.0.chunk_by_mut(|a, b| a.origin == b.origin).map(join).collect()
    }
}
