//! The kinds of record that a join sends. Each has the form of a [`Change`], and concerns one side.

use freshet_protocol::{VNODES, Vnode};
use freshet_state::prefetch;

use super::place::Place;
use super::{LEFT, RIGHT};
use crate::change::{self, Change};
use crate::sizes::Size;
use crate::{Outbox, Record};

/// With fewer records than this, hardly any two have the same vnode.
const SORTED_RECORDS_MIN: Size = Size::new(256);
/// So many records ahead, one is asked for.
const PREFETCH_DISTANCE: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tag {
    Change(Place),
    /// A row that is in the output because it has a NULL key, in the side's layout.
    NullKey,
    /// Likewise because it fails the side's gate, in the layout for that.
    Refused,
    /// A key is hot on this side.
    Hot,
    /// The replicas of the other side's rows are complete for a hot key.
    Ready,
    /// A deferred [`super::cursor::Cursor`].
    Cursor(Place),
    /// The other side's rows under this key, from this row on, have yet to be emitted alone so many times.
    Flip(Place),
    /// This vnode has yet to meet the changes of the [`super::cursor::Broadcast`], from the position that is the count.
    Broadcast(Place),
}

impl Tag {
    const KINDS: usize = 16;

    #[inline]
    pub fn number(self, side: usize) -> usize {
        let kind = match self {
            Tag::Change(place) => place as usize,
            Tag::NullKey => 3,
            Tag::Refused => 4,
            Tag::Hot => 5,
            Tag::Ready => 6,
            Tag::Cursor(place) => 7 + place as usize,
            Tag::Flip(place) => 10 + place as usize,
            Tag::Broadcast(place) => 13 + place as usize,
        };
        2 * kind + side
    }

    pub fn side_of(record: &Record) -> usize {
        usize::from(Change::tag(record)) % 2
    }

    #[inline(always)]
    pub fn send(self, outbox: &mut Outbox, vnode: Vnode, side: usize, key: &[u8], row: &[u8], count: i64) {
        change::send(outbox, vnode, self.number(side) as u8, key, row, count);
    }
}

/// A step's records, by kind and side. Unless they are few, those of one vnode are together.
pub struct Inbox<'a>([Vec<Change<'a>>; 2 * Tag::KINDS]);

impl<'a> Inbox<'a> {
    pub fn new(records: &[Record<'a>]) -> Self {
        let mut lens = [0; 2 * Tag::KINDS];
        records.iter().for_each(|record| lens[usize::from(Change::tag(record))] += 1);
        let mut inbox = Self(lens.map(Vec::with_capacity));
        let order = order_by_vnode(records);
        let record = |at: usize| order.get(at).map(|position| &records[*position as usize]);
        for (at, position) in order.iter().enumerate() {
            record(at + 2 * PREFETCH_DISTANCE).inspect(|later| prefetch(*later));
            record(at + PREFETCH_DISTANCE).inspect(|later| prefetch(later.bytes.as_ptr()));
            let record = &records[*position as usize];
            inbox.0[usize::from(Change::tag(record))].push(Change::read(record));
        }
        inbox
    }

    pub fn get(&self, tag: Tag, side: usize) -> &[Change<'a>] {
        &self.0[tag.number(side)]
    }

    pub fn has_any_for(&self, place: Place) -> bool {
        let tags = [Tag::Change, Tag::Cursor, Tag::Flip, Tag::Broadcast].map(|tag| tag(place));
        tags.into_iter().any(|tag| !self.get(tag, LEFT).is_empty() || !self.get(tag, RIGHT).is_empty())
    }

    pub fn take(&mut self, tag: Tag, side: usize) -> Vec<Change<'a>> {
        std::mem::take(&mut self.0[tag.number(side)])
    }
}

/// The positions of the records after a counting sort, which keeps the order within each vnode.
fn order_by_vnode(records: &[Record]) -> Vec<u32> {
    let len = u32::try_from(records.len()).expect("a step has under 2^32 records");
    if records.len() < SORTED_RECORDS_MIN.get() {
        return (0..len).collect();
    }
    let (mut starts, mut order, mut sum) = (vec![0u32; VNODES + 1], vec![0; records.len()], 0);
    records.iter().for_each(|record| starts[record.vnode.index()] += 1);
    for start in &mut starts {
        sum += std::mem::replace(start, sum);
    }
    for (position, record) in (0..len).zip(records) {
        let start = &mut starts[record.vnode.index()];
        order[*start as usize] = position;
        *start += 1;
    }
    order
}
