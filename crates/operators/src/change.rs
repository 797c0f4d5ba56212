//! The record that joins, top-Ns and windows send: so many copies of a row, under a key.

use std::cmp::Ordering;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use freshet_protocol::step::Fuel;
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, varint};
use freshet_state::{Key, compare};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::layout::Layout;
use crate::sorting::{DIRECT_BYTES_MAX, Item, sort_in_runs};
use crate::{Emit, Outbox, OverBudget, Record, counts};

#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    pub key: Key<'a>,
    pub row: &'a [u8],
    pub count: i64,
}

/// `tag` is for an operator that sends several kinds of change.
#[inline(always)]
pub fn send(outbox: &mut Outbox, vnode: Vnode, tag: u8, key: &[u8], row: &[u8], count: i64) {
    if key.len() < 0x80 && count.unsigned_abs() < 0x40 {
        // Each of these is a varint of one byte.
        outbox.send_short(vnode, [&[tag, ((count << 1) ^ (count >> 63)) as u8, key.len() as u8], key, row]);
    } else {
        outbox.send(vnode, &[&head(tag, key, count), key, row]);
    }
}

fn head(tag: u8, key: &[u8], count: i64) -> Vec<u8> {
    let mut head = vec![tag];
    varint::put_signed(&mut head, count);
    varint::put(&mut head, key.len() as u64);
    head
}

impl<'a> Change<'a> {
    #[inline]
    pub fn tag(record: &Record) -> u8 {
        record.bytes[0]
    }

    #[inline]
    pub fn read(record: &Record<'a>) -> Self {
        let mut rest = &record.bytes[1..];
        let head = varint::take_signed(&mut rest).zip(varint::take_bytes(&mut rest));
        let (count, key) = head.expect("the sending half wrote a change");
        Self { key: Key::new(record.vnode, key), row: rest, count }
    }

    /// Leaves it for a later step, as the record that [`send`] would make of it.
    pub fn defer(self, tag: u8, out: &mut dyn Emit) {
        out.defer(self.key.vnode(), &[&head(tag, self.key.bytes(), self.count), self.key.bytes(), self.row]);
    }

    /// A [`crate::Operator::turn`] by which insertions come before retractions, so that no row's count is ever negative.
    pub fn turn(record: &Record) -> u8 {
        varint::take_signed(&mut &record.bytes[1..]).is_some_and(i64::is_negative).into()
    }

    /// Leaves each key's row once, with its net count, unless that is zero.
    pub fn net(changes: &mut Vec<Self>) {
        let hash = |change: &Self| FixedState::default().hash_one((change.key, change.row));
        let mut firsts = HashTable::<u32>::with_capacity(changes.len());
        for at in 0..changes.len() {
            let change = changes[at];
            let same =
                |first: &u32| (changes[*first as usize].key, changes[*first as usize].row) == (change.key, change.row);
            match firsts.entry(hash(&change), same, |first| hash(&changes[*first as usize])) {
                Entry::Vacant(entry) => drop(entry.insert(at as u32)),
                Entry::Occupied(first) => {
                    changes[at].count = 0;
                    let first = &mut changes[*first.get() as usize];
                    first.count = counts::add(first.count, change.count);
                }
            }
        }
        changes.retain(|change| change.count != 0);
    }

    /// Cuts changes into those of each key.
    pub fn grouped(changes: &mut [Self]) -> Vec<&[Self]> {
        changes.sort_unstable_by_key(|change| change.key);
        changes.chunk_by(|a, b| a.key == b.key).collect()
    }

    #[inline]
    fn order(&self, other: &Self) -> Ordering {
        self.key.cmp(&other.key).then_with(|| compare(self.row, other.row))
    }

    /// If one vnode has very many changes, it sorts them as [`Change::by_key`] does, and has them point into `copies`.
    /// Neither that sort nor the work on them then jumps about in more than fits in memory.
    pub fn sorted_if_large(mut changes: Vec<Self>, copies: &'a mut Vec<u8>) -> Vec<Self> {
        if changes.iter().map(Self::size).sum::<usize>() > DIRECT_BYTES_MAX {
            let mut sizes = vec![0; VNODES + 1];
            changes.iter().for_each(|change| sizes[change.key.vnode().index()] += change.size());
            if sizes.iter().any(|size| *size > DIRECT_BYTES_MAX) {
                sort_in_runs(&mut changes, copies, Self::order);
            }
        }
        changes
    }

    /// Cuts changes into those of each key, in the order of their rows and netted.
    pub fn by_key(changes: &mut Vec<Self>) -> Vec<&[Self]> {
        changes.sort_unstable_by(Self::order);
        changes.dedup_by(|next, kept| {
            let same = (next.key, next.row) == (kept.key, kept.row);
            if same {
                kept.count = counts::add(kept.count, next.count);
            }
            same
        });
        changes.retain(|change| change.count != 0);
        changes.chunk_by(|a, b| a.key == b.key).collect()
    }
}

impl<'a> Item<'a, 2> for Change<'a> {
    fn parts(&self) -> [&'a [u8]; 2] {
        [self.key.bytes(), self.row]
    }

    fn moved(&self, [key, row]: [&'a [u8]; 2]) -> Self {
        Self { key: Key::new(self.key.vnode(), key), row, count: self.count }
    }
}

/// Copies of keys and rows on their way out, for when the state that held them is about to change.
#[derive(Default)]
pub struct Pending {
    bytes: Vec<u8>,
    /// Where each key starts, where its row starts, and where that ends.
    spans: Vec<[usize; 3]>,
    counts: Vec<i64>,
}

impl Pending {
    #[inline]
    pub fn push(&mut self, key: &[u8], row: &[u8], count: i64) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(row);
        self.spans.push([start, start + key.len(), self.bytes.len()]);
        self.counts.push(count);
    }

    pub fn is_full(&self) -> bool {
        self.counts.len() >= BATCH_ROWS_MAX || self.bytes.len() >= BATCH_BYTES_MAX
    }

    /// Whether it is full, or has as many rows as there is fuel for.
    pub fn fills(&self, fuel: Fuel) -> bool {
        self.is_full() || self.counts.len() as u64 >= fuel.rows
    }

    /// Empties it.
    pub fn take(&mut self, layout: &Layout) -> Batch {
        let entries = self.spans.drain(..).map(|[key, row, end]| (&self.bytes[key..row], &self.bytes[row..end]));
        let batch = Batch::new(layout.decode(entries), std::mem::take(&mut self.counts));
        self.bytes.clear();
        batch
    }

    pub fn emit(&mut self, layout: &Layout, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if self.counts.is_empty() {
            return Ok(());
        }
        self.take(layout).chunks().try_for_each(|batch| out.emit(0, batch))
    }
}
