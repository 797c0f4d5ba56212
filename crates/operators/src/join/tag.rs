//! The kinds of record that a join sends. Each has the form of a [`Change`], and concerns one side.

use freshet_protocol::Vnode;

use super::place::Place;
use crate::change::{self, Change};
use crate::{Outbox, Record};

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

    #[inline]
    pub fn send(self, outbox: &mut Outbox, vnode: Vnode, side: usize, key: &[u8], row: &[u8], count: i64) {
        change::send(outbox, vnode, self.number(side) as u8, key, row, count);
    }
}

/// A step's records, by kind and side.
pub struct Inbox<'a>([Vec<Change<'a>>; 2 * Tag::KINDS]);

impl<'a> Inbox<'a> {
    pub fn new(records: &[Record<'a>]) -> Self {
        let mut lens = [0; 2 * Tag::KINDS];
        records.iter().for_each(|record| lens[usize::from(Change::tag(record))] += 1);
        let mut inbox = Self(lens.map(Vec::with_capacity));
        records.iter().for_each(|record| inbox.0[usize::from(Change::tag(record))].push(Change::read(record)));
        inbox
    }

    pub fn get(&self, tag: Tag, side: usize) -> &[Change<'a>] {
        &self.0[tag.number(side)]
    }

    pub fn take(&mut self, tag: Tag, side: usize) -> Vec<Change<'a>> {
        std::mem::take(&mut self.0[tag.number(side)])
    }
}
