//! The sender's side of a channel: bytes that wait, and the credit to send them.

use std::collections::VecDeque;

use bytes::Bytes;
use freshet_protocol::Rank;

use crate::credit::Channel;
use crate::frame::{FRAME_BYTES_MAX, Label, Rest};

/// A run of bytes from the payload that `origin` has for `destination`. A payload's pieces share one path, so they
/// stay in order.
pub struct Piece {
    pub origin: Rank,
    pub destination: Rank,
    pub bytes: Bytes,
    /// It only says that the payload takes the shortcut. It has one byte, so that it needs credit like any other.
    pub is_notice: bool,
    /// The inbound channel whose credit the piece occupies on this worker. `None` if it occupies none, as this worker's
    /// own bytes do not.
    pub charged_to: Option<Channel>,
}

impl Piece {
    pub fn len(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn label(&self) -> Label {
        Label {
            origin: self.origin,
            destination: self.destination,
            len: self.bytes.len() as u32,
            is_notice: self.is_notice,
        }
    }
}

/// The bytes that still have to cross one link for one stage of one epoch.
#[derive(Default)]
pub struct Parcel {
    pieces: VecDeque<Piece>,
    bytes: u64,
}

impl Parcel {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn push(&mut self, piece: Piece) {
        self.bytes += piece.len();
        self.pieces.push_back(piece);
    }

    /// Removes the first `bytes` bytes. A piece is cut if necessary, so that any amount of credit makes progress.
    fn split_to(&mut self, mut bytes: u64) -> Vec<Piece> {
        self.bytes -= bytes;
        let mut front = Vec::new();
        while bytes > 0 {
            let piece = self.pieces.front_mut().expect("a parcel has the bytes that it counts");
            let len = bytes.min(piece.len());
            front.push(Piece { bytes: piece.bytes.split_to(len as usize), ..*piece });
            self.pieces.pop_front_if(|piece| piece.bytes.is_empty());
            bytes -= len;
        }
        front
    }
}

/// A sender's credit on one channel, in cumulative payload bytes.
pub struct Allowance {
    sent: u64,
    limit: u64,
    /// The total that the receiver knows this sender wants to send.
    asked: u64,
}

impl Allowance {
    pub fn new(reserve: u64) -> Self {
        Self { sent: 0, limit: reserve, asked: 0 }
    }

    pub fn raise(&mut self, limit: u64) {
        self.limit = self.limit.max(limit);
    }

    pub fn is_spent(&self) -> bool {
        self.sent == self.limit
    }

    /// Takes the next frame's worth of `parcel`, which is `complete` if nothing more will be added to it. `None` if
    /// there is nothing to tell the receiver: no bytes, no barrier, and no new request for credit.
    pub fn spend(&mut self, parcel: &mut Parcel, complete: bool) -> Option<(Vec<Piece>, Rest)> {
        let bytes = parcel.bytes.min(self.limit - self.sent).min(FRAME_BYTES_MAX);
        let is_last = complete && bytes == parcel.bytes;
        let must_ask = parcel.bytes > 0 && self.asked <= self.sent;
        if bytes == 0 && !is_last && !must_ask {
            return None;
        }
        let pieces = parcel.split_to(bytes);
        self.sent += bytes;
        self.asked = self.sent + parcel.bytes;
        Some((pieces, if is_last { Rest::Barrier } else { Rest::Backlog(parcel.bytes) }))
    }
}
