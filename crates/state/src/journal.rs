//! What each epoch did to one table, with enough to take it back.
//!
//! Tables of different stages are at different epochs at one time, but each table sees its own epochs in order.

use std::collections::VecDeque;

use freshet_protocol::{Epoch, Vnode};

use crate::record::{Reader, Record, write_bytes};

/// An epoch's changes go on in a new buffer once they have passed this size, so that growing it never copies much.
const BUFFER_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Journal {
    /// Only those that changed something, oldest first. A large one has several entries.
    epochs: VecDeque<(Epoch, Vec<u8>)>,
}

pub(crate) struct Change<'a> {
    pub vnode: Vnode,
    /// The record that makes the change, as written.
    pub forward: &'a [u8],
    /// The record that takes it back.
    pub inverse: Record<'a>,
}

impl Journal {
    /// `old` is the value that a map's key had before.
    #[inline]
    pub fn write(&mut self, epoch: Epoch, vnode: Vnode, record: Record, old: Option<&[u8]>) {
        if self.epochs.back().is_none_or(|(last, bytes)| *last != epoch || bytes.len() >= BUFFER_BYTES) {
            self.begin(epoch);
        }
        let (_, out) = self.epochs.back_mut().expect("the epoch has begun");
        out.extend_from_slice(&vnode.0.to_le_bytes());
        record.write(out);
        if let Record::Set { .. } = record {
            out.push(old.is_some().into());
            old.inspect(|old| write_bytes(out, old));
        }
    }

    #[cold]
    fn begin(&mut self, epoch: Epoch) {
        let mut expected = 0;
        if let Some((last, bytes)) = self.epochs.back() {
            assert!(*last <= epoch, "a table changed in epoch {epoch} after {last}");
            expected = bytes.len() + bytes.len() / 8;
        }
        self.epochs.push_back((epoch, Vec::with_capacity(expected)));
    }

    /// The changes of the epochs in `(after, upto]`, oldest first.
    pub fn between(&self, after: Epoch, upto: Epoch) -> impl Iterator<Item = Change<'_>> {
        let epochs = self.epochs.iter().filter(move |(epoch, _)| after < *epoch && *epoch <= upto);
        epochs.flat_map(|(_, bytes)| changes(bytes))
    }

    /// How much was written in the epochs of `(after, upto]`.
    pub fn bytes_between(&self, after: Epoch, upto: Epoch) -> usize {
        self.epochs.iter().filter(|(epoch, _)| after < *epoch && *epoch <= upto).map(|(_, bytes)| bytes.len()).sum()
    }

    pub fn after(&self, epoch: Epoch) -> impl Iterator<Item = Change<'_>> {
        self.epochs_after(epoch).flatten()
    }

    pub fn epochs_after(&self, after: Epoch) -> impl DoubleEndedIterator<Item = impl Iterator<Item = Change<'_>>> {
        self.epochs.iter().filter(move |(epoch, _)| after < *epoch).map(|(_, bytes)| changes(bytes))
    }

    /// Keeps only what it takes to step back to `epoch`.
    pub fn forget(&mut self, epoch: Epoch) {
        while self.epochs.pop_front_if(|(oldest, _)| *oldest <= epoch).is_some() {}
    }

    pub fn footprint(&self) -> usize {
        self.epochs.iter().map(|(_, bytes)| bytes.capacity()).sum()
    }
}

fn changes(bytes: &[u8]) -> impl Iterator<Item = Change<'_>> {
    let mut input = Reader(bytes);
    std::iter::from_fn(move || Change::read(&mut input))
}

impl<'a> Change<'a> {
    #[inline]
    fn read(input: &mut Reader<'a>) -> Option<Self> {
        let vnode = Vnode(u16::from_le_bytes([input.byte()?, input.byte()?]));
        let start = input.0;
        let record = Record::read(input)?;
        let forward = &start[..start.len() - input.0.len()];
        let inverse = match record {
            Record::Set { key, .. } => {
                Record::Set { key, value: if input.byte()? == 0 { None } else { input.bytes() } }
            }
            Record::Add { key, row, count } => Record::Add { key, row, count: count.wrapping_neg() },
        };
        Some(Change { vnode, forward, inverse })
    }
}
