//! A table with an ordered multiset of rows for each key.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound::{self, Included, Unbounded};

use freshet_protocol::Vnode;
use freshet_protocol::step::Step;

use crate::backlog::Backlog;
use crate::disk::{Stored, StoredKey};
use crate::journal::Change;
use crate::key::Key;
use crate::merged::Merged;
use crate::record::{Reader, Record, write_bytes};
use crate::run::Run;
use crate::shard::Shard;
use crate::shared::OpenTable;
use crate::sorted::scan::Item;
use crate::table::Vnodes;
use crate::tree::Tree;

/// Key bytes to rows with signed counts, in byte order, open for one step. A row whose count is zero is not there.
///
/// A key with few rows is one entry, as in a map. One with millions is a B-tree.
pub struct Index<'a> {
    pub(crate) table: OpenTable<'a>,
    pub(crate) vnodes: &'a Vnodes,
    pub(crate) step: Step,
}

/// The rows of one key.
#[derive(Clone, Copy, Default)]
pub struct Rows<'a> {
    pub(crate) run: Run<'a>,
    pub(crate) tree: Option<&'a Tree>,
    /// The rows in sorted runs, to which those above are added.
    pub(crate) stored: Option<StoredKey<'a>>,
}

impl<'a> Index<'a> {
    /// How many keys to give [`Index::prefetch`] at a time. It is more once the table is partly on disk.
    pub fn prefetch_keys(&self) -> usize {
        self.table.prefetch_keys()
    }

    /// Announces the next probes, so that their misses overlap, in the processor's caches and on disk.
    pub fn prefetch(&self, keys: &[Key]) {
        self.table.shards.prefetch(keys);
        self.fetch(keys);
    }

    /// As [`Index::prefetch`], for keys that will only be given to [`Index::append`]. It reads nothing from disk.
    pub fn prefetch_for_append(&self, keys: &[Key]) {
        self.table.shards.prefetch(keys);
    }

    pub(crate) fn fetch(&self, keys: &[Key]) {
        if self.table.has_spilled() {
            let keys = keys.iter().copied().filter(|key| self.table.is_stored(key.vnode)).collect();
            self.table.counting_misses(&self.vnodes.disk, || self.vnodes.disk.fetch(self.table.name, keys));
        }
    }

    #[inline]
    pub fn rows(&self, key: Key) -> Rows<'_> {
        let shard = self.table.shards.get(key.vnode);
        let resident = shard.and_then(|shard| Some(shard.rows(key.bytes, shard.entries.find(key)?.1)));
        let resident = resident.unwrap_or_default();
        if self.table.is_stored(key.vnode) { self.with_stored(key, resident) } else { resident }
    }

    /// Adds what the sorted runs have for a key to its rows in memory.
    fn with_stored<'b>(&self, key: Key, resident: Rows<'b>) -> Rows<'b>
    where
        'a: 'b,
    {
        let disk = &self.vnodes.disk;
        let stored = self.table.counting_misses(disk, || disk.lookup(self.table.name, key));
        match stored.get() {
            Stored::Absent => resident,
            Stored::Small(rows) if resident.is_empty() => Rows { run: Run(rows), ..resident },
            Stored::Small(_) | Stored::Large(_) => Rows { stored: Some(stored), ..resident },
        }
    }

    /// Adds so many copies of a row, or removes them. Returns the row's new count, for which it reads the key.
    #[inline]
    pub fn add(&mut self, key: Key, row: &[u8], count: i64) -> i64 {
        let is_stored = self.table.is_stored(key.vnode);
        let stored = if is_stored { self.with_stored(key, Rows::default()).count(row) } else { 0 };
        self.add_resident(key, row, count).wrapping_add(stored)
    }

    /// As [`Index::add`], but it never reads from disk.
    #[inline]
    pub fn append(&mut self, key: Key, row: &[u8], count: i64) {
        self.add_resident(key, row, count);
    }

    #[inline]
    fn add_resident(&mut self, key: Key, row: &[u8], count: i64) -> i64 {
        let step = self.step;
        self.table.change(self.vnodes, key.vnode, |shard, journal, scratch| {
            journal.write(step, key.vnode, Record::Add { key: key.bytes, row, count }, None);
            shard.add(key, row, count, scratch)
        })
    }

    /// Declares that, after this epoch, no row that sorts below `bound` matters any more, under any key.
    ///
    /// Such rows are swept away some time later, at a cost in proportion to the index's growth and with no journal
    /// records. Until then, and again after a checkpoint is loaded, they may be there with any count: ignore them.
    pub fn expire_below(&mut self, bound: &[u8]) {
        self.table.expire_below(self.step.epoch, bound);
    }

    /// The owned vnodes that have any key, in order. [`Vnode::SHARED`] counts as owned.
    pub fn vnodes(&self) -> Vec<Vnode> {
        self.table.occupied(self.vnodes)
    }

    /// About how many bytes a vnode's keys and rows take, wherever they are.
    pub fn size(&self, vnode: Vnode) -> u64 {
        self.table.size_in(self.vnodes, vnode)
    }

    /// A vnode's keys, in no particular order, each with its rows. What it reads from disk goes through the cache, and
    /// stays in memory until the operator returns.
    pub fn scan(&self, vnode: Vnode) -> impl Iterator<Item = (&[u8], Rows<'_>)> {
        let is_owned = self.vnodes.owned[vnode.index()];
        let (shard, is_stored) = (self.table.shards.get(vnode).filter(|_| is_owned), self.table.is_stored(vnode));
        let resident = shard.into_iter().flat_map(move |shard| {
            let rows = move |key, value| match shard.rows(key, value) {
                rows if is_stored => self.with_stored(Key::new(vnode, key), rows),
                rows => rows,
            };
            shard.entries.iter().map(move |(key, value)| (key, rows(key, value)))
        });
        let stored = if is_owned && is_stored { self.keys_only_stored(vnode) } else { Vec::new() };
        resident.chain(stored.into_iter().map(|key| (key.bytes, self.rows(key)))).filter(|(_, rows)| !rows.is_empty())
    }

    /// Fetches the keys that a vnode has in sorted runs and not in its shard.
    fn keys_only_stored(&self, vnode: Vnode) -> Vec<Key<'a>> {
        let (disk, shard) = (&self.vnodes.disk, self.table.shards.get(vnode));
        let (mut encoded, mut last) = (Vec::new(), None::<Vec<u8>>);
        disk.scan(self.table.name, vnode, &[], |item| {
            if last.as_deref() != Some(item.key) {
                write_bytes(&mut encoded, item.key);
                item.key.clone_into(last.get_or_insert_default());
            }
            true
        });
        let mut input = Reader(disk.hold(encoded));
        let mut keys: Vec<Key> = std::iter::from_fn(|| Some(Key::new(vnode, input.bytes()?))).collect();
        for keys in keys.chunks(self.prefetch_keys()) {
            self.fetch(keys);
        }
        keys.retain(|key| shard.is_none_or(|shard| shard.entries.find(*key).is_none()));
        keys
    }

    /// Visits changes that add up to what a vnode has, until they have taken `bytes_max`. One row may come several times.
    pub fn for_each_term(&self, vnode: Vnode, bytes_max: u64, mut visit: impl FnMut(Key, &[u8], i64)) {
        let mut bytes = 0;
        let mut visit = |key: &[u8], row: &[u8], count| {
            if bytes < bytes_max {
                visit(Key::new(vnode, key), row, count);
                bytes += (key.len() + row.len() + 2) as u64;
            }
            bytes < bytes_max
        };
        if self.table.is_stored(vnode) {
            self.vnodes.disk.scan(self.table.name, vnode, &[], |item| visit(item.key, item.row, item.count));
        }
        let shard = self.table.shards.get(vnode);
        let deferred = shard.and_then(Shard::backlog).into_iter().flat_map(Backlog::iter);
        let _ =
            shard.into_iter().flat_map(Shard::all_rows).chain(deferred).all(|(key, row, count)| visit(key, row, count));
    }

    /// Removes so many copies of a row for the sake of the disk, so that the next checkpoints flush and merge its vnode.
    pub fn discard(&mut self, key: Key, row: &[u8], count: i64) {
        self.append(key, row, count.wrapping_neg());
        self.note_superseded(key, row);
    }

    pub(crate) fn note_superseded(&self, key: Key, row: &[u8]) {
        if self.table.is_stored(key.vnode) {
            let superseded = (key.bytes.len() + row.len() + 2) as u64;
            self.vnodes.disk.stacks[key.vnode.index()].superseded_bytes.update(|bytes| bytes + superseded);
        }
    }

    /// Visits each change that was made after a step, oldest first: the key, the row, and what was added to its count.
    pub fn changes_after<'s>(&'s self, step: impl Into<Step>, visit: impl FnMut(Vnode, &'s [u8], &'s [u8], i64)) {
        visit_changes(self.table.journal.after(step.into()), visit);
    }

    /// As [`Index::changes_after`], for the changes of one step.
    pub fn changes_in<'s>(&'s self, step: Step, visit: impl FnMut(Vnode, &'s [u8], &'s [u8], i64)) {
        visit_changes(self.table.journal.of(step), visit);
    }

    /// Visits the keys, rows and counts that the `wanted` vnodes had after a step, in no particular order.
    /// It reads the later steps' journal once, so ask for many vnodes at a time. It leaves the cache as it is.
    pub fn scan_at(
        &self,
        step: impl Into<Step>,
        wanted: impl Fn(Vnode) -> bool,
        mut visit: impl FnMut(Vnode, &[u8], &[u8], i64),
    ) {
        // What has to be added to the rows that are scanned. Each is taken when its row comes by.
        let mut pending = BTreeMap::<_, Cell<i64>>::new();
        for change in self.table.journal.after(step.into()).filter(|change| wanted(change.vnode)) {
            if let Record::Add { key, row, count } = change.inverse {
                pending.entry((change.vnode, key, row)).or_default().update(|sum| sum.wrapping_add(count));
            }
        }
        let mut visit = |vnode, key: &[u8], row: &[u8], count| {
            if count != 0 {
                visit(vnode, key, row, count);
            }
        };
        for vnode in self.vnodes().into_iter().filter(|vnode| wanted(*vnode)) {
            let resident = self.table.shards.get(vnode).into_iter().flat_map(Shard::all_rows);
            if self.table.is_stored(vnode) {
                for (key, row, count) in resident {
                    pending.entry((vnode, key, row)).or_default().update(|sum| sum.wrapping_add(count));
                }
                self.vnodes.disk.scan(self.table.name, vnode, &[], |Item { key, row, count, .. }| {
                    visit(vnode, key, row, count.wrapping_add(pending.get(&(vnode, key, row)).map_or(0, Cell::take)));
                    true
                });
            } else {
                for (key, row, count) in resident {
                    visit(vnode, key, row, count.wrapping_add(pending.get(&(vnode, key, row)).map_or(0, Cell::take)));
                }
            }
        }
        for ((vnode, key, row), count) in pending {
            visit(vnode, key, row, count.get());
        }
    }
}

fn visit_changes<'a>(changes: impl Iterator<Item = Change<'a>>, mut visit: impl FnMut(Vnode, &'a [u8], &'a [u8], i64)) {
    for change in changes {
        if let Record::Add { key, row, count } = change.inverse {
            visit(change.vnode, key, row, count.wrapping_neg());
        }
    }
}

impl<'a> Rows<'a> {
    pub fn is_empty(self) -> bool {
        if self.stored.is_some() {
            return self.iter().next().is_none();
        }
        self.run.0.is_empty() && self.tree.is_none()
    }

    /// About how many bytes they take.
    pub fn size(self) -> usize {
        let stored = match self.stored.map(StoredKey::get) {
            None | Some(Stored::Absent) => 0,
            Some(Stored::Small(rows)) => rows.len(),
            Some(Stored::Large(bytes)) => bytes as usize,
        };
        stored + self.tree.map_or(self.run.0.len(), Tree::size)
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
        match (self.stored, self.tree) {
            (None, None) => RowsIter::Run(self.run.within(from, to)),
            (None, Some(tree)) => RowsIter::Leaves(tree.runs(from, to).flat_map(move |run| run.within(from, to))),
            (Some(stored), tree) => RowsIter::Merged(Box::new(Merged::new(self.run, tree, stored, from, to))),
        }
    }

    pub fn count(self, row: &[u8]) -> i64 {
        // The upper bound keeps a large key from being read any further.
        let to = if self.stored.is_some() { Included(row) } else { Unbounded };
        self.range(Included(row), to).next().filter(|(first, _)| *first == row).map_or(0, |(_, count)| count)
    }
}

#[derive(Clone)]
enum RowsIter<'a, L> {
    Run(Run<'a>),
    /// Of a tree.
    Leaves(L),
    Merged(Box<Merged<'a>>),
}

impl<'a, L: Iterator<Item = (&'a [u8], i64)>> Iterator for RowsIter<'a, L> {
    type Item = L::Item;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        match self {
            RowsIter::Run(run) => run.next(),
            RowsIter::Leaves(leaves) => leaves.next(),
            RowsIter::Merged(merged) => merged.take(false),
        }
    }
}

impl<'a, L: DoubleEndedIterator<Item = (&'a [u8], i64)>> DoubleEndedIterator for RowsIter<'a, L> {
    fn next_back(&mut self) -> Option<Self::Item> {
        match self {
            RowsIter::Run(run) => run.next_back(),
            RowsIter::Leaves(leaves) => leaves.next_back(),
            RowsIter::Merged(merged) => merged.take(true),
        }
    }
}
