//! A table with an ordered multiset of rows for each key.

use std::cell::RefMut;
use std::collections::BTreeMap;
use std::ops::Bound::{self, Included, Unbounded};

use freshet_protocol::{Epoch, Vnode};

use crate::key::Key;
use crate::record::Record;
use crate::run::Run;
use crate::table::{Table, Vnodes};
use crate::tree::Tree;

/// Key bytes to rows with signed counts, in byte order, open for one epoch. A row whose count is zero is not there.
///
/// A key with few rows is one entry, as in a map. One with millions is a B-tree.
pub struct Index<'a> {
    pub(crate) table: RefMut<'a, Table>,
    pub(crate) vnodes: &'a Vnodes,
    pub(crate) epoch: Epoch,
}

/// The rows of one key.
#[derive(Clone, Copy, Default)]
pub struct Rows<'a> {
    pub(crate) run: Run<'a>,
    pub(crate) tree: Option<&'a Tree>,
}

impl Index<'_> {
    /// Overlaps the cache misses of the next probes. Give it about [`crate::PREFETCH_KEYS`] keys at a time.
    pub fn prefetch(&self, keys: &[Key]) {
        self.table.shards.prefetch(keys);
    }

    #[inline]
    pub fn rows(&self, key: Key) -> Rows<'_> {
        let Some(shard) = self.table.shards.get(key.vnode) else { return Rows::default() };
        shard.entries.find(key).map(|(_, value)| shard.rows(key.bytes, value)).unwrap_or_default()
    }

    /// Adds so many copies of a row, or removes them. Returns the row's new count.
    #[inline]
    pub fn add(&mut self, key: Key, row: &[u8], count: i64) -> i64 {
        let epoch = self.epoch;
        self.table.change(self.vnodes, key.vnode, |shard, journal, scratch| {
            journal.write(epoch, key.vnode, Record::Add { key: key.bytes, row, count }, None);
            shard.add(key, row, count, scratch)
        })
    }

    /// Declares that, after this epoch, no row that sorts below `bound` matters any more, under any key.
    ///
    /// Such rows are swept away some time later, at a cost in proportion to the index's growth and with no journal
    /// records. Until then, and again after a checkpoint is loaded, they may be there with any count: ignore them.
    pub fn expire_below(&mut self, bound: &[u8]) {
        self.table.expire_below(self.epoch, bound);
    }

    /// The owned vnodes that have any key, in order. [`Vnode::SHARED`] counts as owned.
    pub fn vnodes(&self) -> Vec<Vnode> {
        self.table.occupied(self.vnodes)
    }

    /// A vnode's keys, in no particular order, each with its rows.
    pub fn scan(&self, vnode: Vnode) -> impl Iterator<Item = (&[u8], Rows<'_>)> {
        let shard = self.table.shards.get(vnode).filter(|_| self.vnodes.owned[vnode.index()]);
        shard.into_iter().flat_map(|shard| shard.entries.iter().map(|(key, value)| (key, shard.rows(key, value))))
    }

    /// Visits each change that was made after an epoch, oldest first: the key, the row, and what was added to its count.
    pub fn changes_after<'s>(&'s self, epoch: Epoch, mut visit: impl FnMut(Vnode, &'s [u8], &'s [u8], i64)) {
        for change in self.table.journal.after(epoch) {
            if let Record::Add { key, row, count } = change.inverse {
                visit(change.vnode, key, row, count.wrapping_neg());
            }
        }
    }

    /// Visits the keys, rows and counts that the `wanted` vnodes had at the end of an epoch, in no particular order.
    /// It reads the later epochs' journal once, so ask for many vnodes at a time.
    pub fn scan_at(
        &self,
        epoch: Epoch,
        wanted: impl Fn(Vnode) -> bool,
        mut visit: impl FnMut(Vnode, &[u8], &[u8], i64),
    ) {
        let mut past = BTreeMap::<_, i64>::new();
        for change in self.table.journal.after(epoch).filter(|change| wanted(change.vnode)) {
            if let Record::Add { key, row, count } = change.inverse {
                *past.entry((change.vnode, key, row)).or_default() += count;
            }
        }
        let mut visit = |vnode, key, row, count| {
            if count != 0 {
                visit(vnode, key, row, count);
            }
        };
        for vnode in self.vnodes().into_iter().filter(|vnode| wanted(*vnode)) {
            for (key, rows) in self.scan(vnode) {
                for (row, count) in rows.iter() {
                    visit(vnode, key, row, count + past.remove(&(vnode, key, row)).unwrap_or(0));
                }
            }
        }
        past.into_iter().for_each(|((vnode, key, row), count)| visit(vnode, key, row, count));
    }
}

impl<'a> Rows<'a> {
    pub fn is_empty(self) -> bool {
        self.run.0.is_empty() && self.tree.is_none()
    }

    /// About how many bytes they take.
    pub fn size(self) -> usize {
        self.tree.map_or(self.run.0.len(), Tree::size)
    }

    /// Each row with its count, in order from either end.
    #[inline]
    pub fn iter(self) -> impl DoubleEndedIterator<Item = (&'a [u8], i64)> + Clone {
        self.range(Unbounded, Unbounded)
    }

    /// Those between two bounds, which may cross.
    #[inline]
    pub fn range<'b>(
        self,
        from: Bound<&'b [u8]>,
        to: Bound<&'b [u8]>,
    ) -> impl DoubleEndedIterator<Item = (&'a [u8], i64)> + Clone + use<'a, 'b> {
        let leaves = self.tree.map(|tree| tree.runs(from, to).flat_map(move |run| run.within(from, to)));
        Either { run: self.run.within(from, to), leaves }
    }

    pub fn count(self, row: &[u8]) -> i64 {
        self.range(Included(row), Unbounded).next().filter(|(first, _)| *first == row).map_or(0, |(_, count)| count)
    }
}

/// A tree's leaves if there are any, and otherwise a run.
#[derive(Clone)]
struct Either<'a, L> {
    run: Run<'a>,
    leaves: Option<L>,
}

impl<'a, L: Iterator<Item = (&'a [u8], i64)>> Iterator for Either<'a, L> {
    type Item = L::Item;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.leaves.as_mut().map_or_else(|| self.run.next(), Iterator::next)
    }
}

impl<'a, L: DoubleEndedIterator<Item = (&'a [u8], i64)>> DoubleEndedIterator for Either<'a, L> {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.leaves.as_mut().map_or_else(|| self.run.next_back(), DoubleEndedIterator::next_back)
    }
}
