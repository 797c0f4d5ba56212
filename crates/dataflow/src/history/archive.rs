//! The epochs that have left a view's log for lack of memory, on the worker's own disk.
//!
//! They are in no checkpoint, so they serve only for as long as the worker has the same vnodes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_protocol::runs::{RunReader, Stashed};
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::key_hash;

use super::entries;

/// A piece ends with the change that takes it past this. It is read whole.
const PIECE_BYTES: usize = 256 << 10;
/// About what a piece takes in memory.
const PIECE_OVERHEAD_BYTES: usize = 128;

/// It has all of a view's changes in `floor + 1 ..= upto`.
pub(super) struct Archive {
    pub floor: Epoch,
    pub upto: Epoch,
    pub bytes: usize,
    /// In the order of the log.
    pieces: VecDeque<Piece>,
    /// Whether a piece could not be read. No message must then be begun that counts on the others.
    is_spoiled: Arc<AtomicBool>,
}

/// Whole changes of one run.
#[derive(Clone)]
pub(super) struct Piece {
    pub epoch: Epoch,
    pub len: usize,
    checksum: u64,
    stashed: Arc<dyn Stashed>,
    is_spoiled: Arc<AtomicBool>,
}

impl Piece {
    /// `None` if the disk has lost or spoiled it.
    pub fn read(&self) -> Option<Vec<u8>> {
        let bytes = self.stashed.read().filter(|bytes| bytes.len() == self.len && key_hash(bytes) == self.checksum);
        self.is_spoiled.fetch_or(bytes.is_none(), Relaxed);
        bytes
    }

    /// Whether that has happened to any piece of its archive.
    pub fn is_spoiled(&self) -> bool {
        self.is_spoiled.load(Relaxed)
    }
}

impl Archive {
    pub fn after(floor: Epoch) -> Archive {
        Archive { floor, upto: floor, bytes: 0, pieces: VecDeque::new(), is_spoiled: Arc::default() }
    }

    /// Whether it is sound, and ends where a log with this floor begins.
    pub fn reaches(&self, floor: Epoch) -> bool {
        self.upto == floor && !self.is_spoiled.load(Relaxed)
    }

    /// Adds the log's next run. `None` if the disk does not take it.
    pub fn with(mut self, disk: &dyn RunReader, epoch: Epoch, mut run: &[u8]) -> Option<Archive> {
        (self.upto, self.bytes) = (epoch, self.bytes + run.len());
        while !run.is_empty() {
            let mut ends = entries(run).scan(0, |end, (_, change)| {
                *end += size_of::<Vnode>() + change.len();
                Some(*end)
            });
            let len = ends.find(|end| *end >= PIECE_BYTES).unwrap_or(run.len());
            let (bytes, rest) = run.split_at(len);
            let (stashed, is_spoiled) = (disk.stash(bytes)?, self.is_spoiled.clone());
            self.pieces.push_back(Piece { epoch, len, checksum: key_hash(bytes), stashed, is_spoiled });
            run = rest;
        }
        Some(self)
    }

    pub fn between(&self, after: Epoch, upto: Epoch) -> impl Iterator<Item = &Piece> {
        let first = self.pieces.partition_point(|piece| piece.epoch <= after);
        self.pieces.range(first..).take_while(move |piece| piece.epoch <= upto)
    }

    /// Forgets the epochs up to `floor`, and then the oldest until the rest fit. `None` if nothing is left.
    pub fn trimmed(mut self, floor: Epoch, bytes_max: usize) -> Option<Archive> {
        self.floor = self.floor.max(floor);
        while let Some(piece) = self.pieces.pop_front_if(|piece| piece.epoch <= self.floor || self.bytes > bytes_max) {
            (self.floor, self.bytes) = (self.floor.max(piece.epoch), self.bytes - piece.len);
        }
        (!self.pieces.is_empty()).then_some(self)
    }

    /// The memory that it takes.
    pub fn footprint(&self) -> usize {
        self.pieces.len() * PIECE_OVERHEAD_BYTES
    }
}
