//! What a join leaves for a later step when its fuel runs out.
//!
//! Invariant: the rows that a cursor points into do not change until it has come to their end. One side's changes are applied
//! before the other's, and a vnode in which the first side has left anything defers all changes of the second.

use std::collections::BTreeSet;

use freshet_protocol::{Epoch, Vnode};
use freshet_rows::varint;
use freshet_state::{Key, Tables};

use super::place::Place;
use super::side::Span;
use super::tag::Tag;
use crate::Emit;
use crate::change::Change;

/// The slot of the map that has the [`Broadcast`]s.
const BROADCASTS_SLOT: u8 = 1;

/// A change that has met only some of the other side's rows in one vnode.
pub struct Cursor<'a> {
    pub change: Change<'a>,
    /// The rows that it has yet to meet.
    pub rest: Span,
    /// Whether it has met any.
    pub is_begun: bool,
    /// How many it has matched so far.
    pub matched: i64,
}

impl<'a> Cursor<'a> {
    /// `record` has [`Tag::Cursor`].
    pub fn read(record: Change<'a>) -> Self {
        let (is_begun, mut bytes) = (record.row[0] != 0, &record.row[1..]);
        let mut read = || {
            let (matched, from) = (varint::take_signed(&mut bytes)?, varint::take_bytes(&mut bytes)?.to_vec());
            let before = Some(varint::take_bytes(&mut bytes)?.to_vec()).filter(|before| !before.is_empty());
            Some((matched, Span { from, before }))
        };
        let (matched, rest) = read().expect("a cursor was deferred");
        Self { change: Change { row: bytes, ..record }, rest, is_begun, matched }
    }
}

/// Defers the work that follows from one side's changes in one place.
pub struct Leftovers {
    pub place: Place,
    pub side: usize,
    /// Those that have any.
    pub vnodes: BTreeSet<Vnode>,
}

impl Leftovers {
    pub fn defer(&mut self, tag: fn(Place) -> Tag, change: Change, out: &mut dyn Emit) {
        self.vnodes.insert(change.key.vnode());
        change.defer(tag(self.place).number(self.side) as u8, out);
    }

    pub fn defer_cursor(&mut self, Cursor { change, rest, is_begun, matched }: &Cursor, out: &mut dyn Emit) {
        let mut row = vec![u8::from(*is_begun)];
        varint::put_signed(&mut row, *matched);
        varint::put_bytes(&mut row, &rest.from);
        varint::put_bytes(&mut row, rest.before.as_deref().unwrap_or_default());
        row.extend_from_slice(change.row);
        self.defer(Tag::Cursor, Change { row: &row, ..*change }, out);
    }
}

/// Many changes of the side that every worker has, in an order on which all agree. They are kept in the shared vnode until
/// their epoch is over, so that a vnode which has yet to meet some of them needs only a position in this list.
pub struct Broadcast(Vec<u8>);

impl Broadcast {
    fn key(place: Place) -> Key<'static> {
        Key::new(Vnode::SHARED, if place == Place::LeftSpread { b"left" } else { b"right" })
    }

    /// Puts the changes in that order too.
    pub fn keep(place: Place, epoch: Epoch, changes: &mut [Change], tables: Tables) {
        changes.sort_unstable_by_key(|change| (change.count < 0, change.key.bytes(), change.row, change.count));
        let mut bytes = epoch.0.to_le_bytes().to_vec();
        for change in changes {
            varint::put_bytes(&mut bytes, change.key.bytes());
            varint::put_bytes(&mut bytes, change.row);
            varint::put_signed(&mut bytes, change.count);
        }
        tables.map(BROADCASTS_SLOT).put(Self::key(place), &bytes);
    }

    pub fn load(place: Place, tables: Tables) -> Self {
        Self(tables.map(BROADCASTS_SLOT).get(Self::key(place)).expect("all workers have kept the changes").to_vec())
    }

    pub fn changes(&self) -> Vec<Change<'_>> {
        let mut bytes = &self.0[size_of::<Epoch>()..];
        let next = || {
            let key = Key::new(Vnode::SHARED, varint::take_bytes(&mut bytes)?);
            Some(Change { key, row: varint::take_bytes(&mut bytes)?, count: varint::take_signed(&mut bytes)? })
        };
        std::iter::from_fn(next).collect()
    }

    /// Removes that of an earlier epoch. Workers do so at different times, which is harmless since nobody reads it again.
    pub fn forget_before(place: Place, epoch: Epoch, tables: Tables) {
        let mut kept = tables.map(BROADCASTS_SLOT);
        if kept.get(Self::key(place)).is_some_and(|bytes| !bytes.starts_with(&epoch.0.to_le_bytes())) {
            kept.remove(Self::key(place));
        }
    }
}
