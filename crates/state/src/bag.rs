//! A table with an unordered multiset of rows for each key, for rows that are written far more often than read.

use freshet_protocol::Vnode;

use crate::index::{Index, Rows};
use crate::key::Key;
use crate::record::Record;

/// Key bytes to rows with signed counts, open for one step. Adding a row is a sequential write and no probe.
///
/// It is an [`Index`] whose shards put off filing their changes for as long as they are seldom read.
pub struct Bag<'a>(pub(crate) Index<'a>);

impl Bag<'_> {
    /// Overlaps the cache misses of the next additions. Give it about [`crate::PREFETCH_KEYS`] keys at a time.
    pub fn prefetch(&self, keys: &[Key]) {
        self.0.table.shards.prefetch_backlogs(keys);
    }

    #[inline]
    pub fn add(&mut self, key: Key, row: &[u8], count: i64) {
        let Index { table, vnodes, step } = &mut self.0;
        table.change(vnodes, key.vnode, |shard, journal, _| {
            journal.write(*step, key.vnode, Record::Add { key: key.bytes, row, count }, None);
            shard.defer(key, row, count);
        });
    }

    /// Announces reads of [`Bag::rows`], so that those of these keys that are on disk are fetched together.
    pub fn prefetch_rows(&self, keys: &[Key]) {
        self.0.prefetch(keys);
    }

    /// How many keys to give [`Bag::prefetch_rows`] at a time.
    pub fn prefetch_keys(&self) -> usize {
        self.0.prefetch_keys()
    }

    /// Announces a read of [`Bag::rows`], so that a vnode that is read often becomes quick to read.
    pub fn prepare(&mut self, vnode: Vnode) {
        if self.0.table.shards.get(vnode).is_some_and(|shard| shard.backlog().is_some()) {
            self.0.table.change(self.0.vnodes, vnode, |shard, _, scratch| shard.file_some(vnode, scratch));
        }
    }

    /// Files all of a vnode's rows, so that it has [`Bag::ordered_rows`] until more are added.
    pub fn file(&mut self, vnode: Vnode) {
        while self.has_unfiled(vnode) {
            self.prepare(vnode);
        }
    }

    fn has_unfiled(&self, vnode: Vnode) -> bool {
        self.0.table.shards.get(vnode).and_then(|shard| shard.backlog()).is_some_and(|backlog| !backlog.is_empty())
    }

    /// A key's rows as an index has them, unless some of its vnode's have not been filed.
    pub fn ordered_rows(&self, key: Key) -> Option<Rows<'_>> {
        (!self.has_unfiled(key.vnode)).then(|| self.0.rows(key))
    }

    /// A key's rows, in no particular order. One may come several times, but is then never also retracted.
    pub fn rows(&self, key: Key) -> Vec<(&[u8], i64)> {
        let mut rows: Vec<_> = self.0.rows(key).iter().collect();
        if let Some(backlog) = self.0.table.shards.get(key.vnode).and_then(|shard| shard.backlog()) {
            backlog.find(key, &mut rows);
        }
        if rows.iter().any(|(_, count)| *count < 0) {
            rows.sort_unstable_by_key(|(row, _)| *row);
            rows.dedup_by(|next, kept| {
                let is_same = next.0 == kept.0;
                kept.1 += if is_same { next.1 } else { 0 };
                is_same
            });
            rows.retain(|(_, count)| *count != 0);
        }
        rows
    }

    /// As [`Index::for_each_term`].
    pub fn for_each_term(&self, vnode: Vnode, bytes_max: u64, visit: impl FnMut(Key, &[u8], i64)) {
        self.0.for_each_term(vnode, bytes_max, visit);
    }

    /// As [`Index::discard`].
    pub fn discard(&mut self, key: Key, row: &[u8], count: i64) {
        self.add(key, row, count.wrapping_neg());
        self.0.note_superseded(key, row);
    }

    /// As [`Index::size`].
    pub fn size(&self, vnode: Vnode) -> u64 {
        self.0.size(vnode)
    }

    /// The owned vnodes that may have any key, in order. [`Vnode::SHARED`] counts as owned.
    pub fn vnodes(&self) -> Vec<Vnode> {
        self.0.vnodes()
    }
}
