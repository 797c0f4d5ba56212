//! Where one side's rows are kept.

use freshet_protocol::Vnode;
use freshet_protocol::step::Fuel;
use freshet_state::{Bag, Index, Key, Rows};

use crate::change::Change;
use crate::counts;

/// A side is mostly written without being read, so only a change with more copies than this is checked against the stored count.
const UNCHECKED_COPIES_MAX: i64 = 1 << 16;

/// A checked change may leave this many copies of a row. From there it takes 2^46 unchecked changes of that row to overflow.
const STORED_COPIES_MAX: i128 = 1 << 62;

/// About how much fuel it takes to go over stored rows.
const PAIR_BYTES_PER_STORED_BYTE: u64 = 2;

/// A left side is mostly facts that look up a right side that seldom changes. Unless they must be found by range or
/// be counted, they go into a bag, which costs next to nothing until it is read.
pub enum Kept<'a> {
    Ordered(Index<'a>),
    Unordered(Bag<'a>),
}

impl Kept<'_> {
    pub fn vnodes(&self) -> Vec<Vnode> {
        match self {
            Kept::Ordered(index) => index.vnodes(),
            Kept::Unordered(bag) => bag.vnodes(),
        }
    }

    pub fn size(&self, vnode: Vnode) -> u64 {
        match self {
            Kept::Ordered(index) => index.size(vnode),
            Kept::Unordered(bag) => bag.size(vnode),
        }
    }

    pub fn for_each_term(&self, vnode: Vnode, bytes_max: u64, visit: impl FnMut(Key, &[u8], i64)) {
        match self {
            Kept::Ordered(index) => index.for_each_term(vnode, bytes_max, visit),
            Kept::Unordered(bag) => bag.for_each_term(vnode, bytes_max, visit),
        }
    }

    pub fn discard(&mut self, key: Key, row: &[u8], count: i64) {
        match self {
            Kept::Ordered(index) => index.discard(key, row, count),
            Kept::Unordered(bag) => bag.discard(key, row, count),
        }
    }

    /// Announces that these keys will be read. Those in a vnode that is too much for the `fuel` get [`Kept::ordered_rows`].
    pub fn prepare<'k>(&mut self, keys: impl Iterator<Item = Key<'k>>, fuel: Fuel) {
        let Kept::Unordered(bag) = self else { return };
        let prepare = |key: &Key| match bag.size(key.vnode()) > fuel.bytes / PAIR_BYTES_PER_STORED_BYTE {
            true => bag.file(key.vnode()),
            false => bag.prepare(key.vnode()),
        };
        let keys: Vec<Key> = keys.inspect(prepare).collect();
        bag.prefetch_rows(&keys);
    }

    /// A key's rows, if a cursor can point into them.
    pub fn ordered_rows(&self, key: Key) -> Option<Rows<'_>> {
        match self {
            Kept::Ordered(index) => Some(index.rows(key)),
            Kept::Unordered(bag) => bag.ordered_rows(key),
        }
    }

    /// All of a key's rows.
    pub fn rows(&self, key: Key) -> Vec<(&[u8], i64)> {
        match self {
            Kept::Ordered(index) => index.rows(key).iter().collect(),
            Kept::Unordered(bag) => bag.rows(key),
        }
    }
}

/// Adds a change to a bag, whose counts would wrap around by themselves.
#[inline]
pub fn add_to_bag(bag: &mut Bag, change: &Change) {
    if change.count > UNCHECKED_COPIES_MAX {
        check_room(bag, change);
    }
    bag.add(change.key, change.row, change.count);
}

/// Adds a change to an index without reading its key, which may be on disk.
#[inline]
pub fn append_to_index(index: &mut Index, change: &Change) {
    if change.count > UNCHECKED_COPIES_MAX {
        let stored = index.rows(change.key).count(change.row);
        if i128::from(stored) + i128::from(change.count) > STORED_COPIES_MAX {
            counts::overflow();
        }
    }
    index.append(change.key, change.row, change.count);
}

#[cold]
fn check_room(bag: &mut Bag, change: &Change) {
    bag.prepare(change.key.vnode());
    let stored = bag.rows(change.key).into_iter().filter(|(row, _)| *row == change.row);
    if stored.map(|(_, count)| i128::from(count)).sum::<i128>() + i128::from(change.count) > STORED_COPIES_MAX {
        counts::overflow();
    }
}
