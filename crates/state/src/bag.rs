//! A table with an unordered multiset of rows for each key.

use freshet_protocol::Vnode;

use crate::backlog::Backlog;
use crate::index::{Index, Rows};
use crate::key::{Key, PREFETCH_KEYS};

/// Key bytes to rows with signed counts, open for one step. Adding a row is one sequential write, and no probe.
///
/// It is an [`Index`] whose shards keep their rows in a [log](crate::backlog), but for the keys that have been
/// [filed](Bag::file).
pub struct Bag<'a>(pub(crate) Index<'a>);

impl<'a> From<Index<'a>> for Bag<'a> {
    /// For a table that older checkpoints hold as an index. It must never be used as an index again.
    fn from(index: Index<'a>) -> Self {
        Self(index)
    }
}

impl Bag<'_> {
    #[inline]
    fn backlog(&self, vnode: Vnode) -> Option<&Backlog> {
        self.0.table.shards.get(vnode)?.backlog()
    }

    /// Overlaps the cache misses of the next additions. Give it about [`crate::PREFETCH_KEYS`] keys at a time.
    pub fn prefetch(&self, keys: &[Key]) {
        let backlogs = keys.iter().filter_map(|key| self.backlog(key.vnode));
        backlogs.clone().for_each(Backlog::prefetch_head);
        backlogs.for_each(Backlog::prefetch_end);
    }

    #[inline]
    pub fn add(&mut self, key: Key, row: &[u8], count: i64) {
        self.add_all(key.vnode, std::iter::once((key.bytes, row, count)));
    }

    /// Adds keys, rows and counts to one vnode. There must be some.
    #[inline]
    pub fn add_all<'r>(&mut self, vnode: Vnode, changes: impl Iterator<Item = (&'r [u8], &'r [u8], i64)>) {
        let Index { table, vnodes, step } = &mut self.0;
        let bytes = table.change(vnodes, vnode, |shard, _, _| shard.backlog_mut().add(changes, true));
        table.marks.note(*step, vnode, bytes);
    }

    /// Announces reads of [`Bag::rows`], so that their misses overlap, in the processor's caches and on disk.
    pub fn prefetch_rows(&self, keys: &[Key]) {
        for keys in keys.chunks(PREFETCH_KEYS) {
            let mut shards = [None; PREFETCH_KEYS];
            for (key, shard) in keys.iter().zip(&mut shards) {
                *shard = self.0.table.shards.get(key.vnode);
                let Some(shard) = shard else { continue };
                shard.entries.prefetch_bucket(key.hash);
                shard.backlog().inspect(|backlog| backlog.prefetch_slot(*key));
            }
            for (key, shard) in keys.iter().zip(shards) {
                let Some(shard) = shard else { continue };
                if shard.entries.len() > 0 {
                    shard.entries.prefetch_entry(key.hash);
                }
                shard.backlog().inspect(|backlog| backlog.prefetch_records(*key));
            }
        }
        self.0.fetch(keys);
    }

    /// How many keys to give [`Bag::prefetch_rows`] at a time.
    pub fn prefetch_keys(&self) -> usize {
        self.0.prefetch_keys()
    }

    /// Announces a read of [`Bag::rows`], so that a vnode that is read often becomes quick to read.
    #[inline]
    pub fn prepare(&mut self, vnode: Vnode) {
        self.prepare_reads(vnode, 1);
    }

    #[inline]
    fn prepare_reads(&mut self, vnode: Vnode, reads: usize) {
        if self.backlog(vnode).is_some_and(Backlog::is_behind) {
            self.0.table.change(self.0.vnodes, vnode, |shard, _, scratch| shard.prepare(vnode, reads, scratch));
        }
    }

    /// As [`Bag::prepare`], for so many reads of each of these vnodes.
    pub fn prepare_all(&mut self, reads: &[(Vnode, usize)]) {
        for reads in reads.chunks(PREFETCH_KEYS / 4) {
            let backlogs = reads.iter().filter_map(|(vnode, _)| self.backlog(*vnode));
            backlogs.clone().for_each(Backlog::prefetch_head);
            let behind = backlogs.filter(|backlog| backlog.is_behind());
            if behind.clone().map(Backlog::prefetch_unindexed).count() > 0 {
                behind.for_each(Backlog::prefetch_new_slots);
                reads.iter().for_each(|(vnode, reads)| self.prepare_reads(*vnode, *reads));
            }
        }
    }

    /// Puts a key's rows in order, so that it has [`Bag::filed_rows`] until more are added.
    pub fn file(&mut self, key: Key) {
        if self.backlog(key.vnode).is_some_and(|backlog| backlog.is_behind() || !backlog.find(key, |_, _| false)) {
            self.0.table.change(self.0.vnodes, key.vnode, |shard, _, scratch| shard.file(key, scratch));
        }
    }

    /// The rows of a key that has been filed.
    pub fn filed_rows(&self, key: Key) -> Rows<'_> {
        debug_assert!(self.backlog(key.vnode).is_none_or(|backlog| backlog.find(key, |_, _| false)));
        self.0.rows(key)
    }

    /// Visits terms that add up to a key's rows, for as long as `visit` returns true. Returns whether it always did.
    #[inline]
    pub fn find<'s>(&'s self, key: Key, mut visit: impl FnMut(&'s [u8], i64) -> bool) -> bool {
        let shard = self.0.table.shards.get(key.vnode);
        let has_filed = shard.is_some_and(|shard| shard.entries.len() > 0) || self.0.table.is_stored(key.vnode);
        (!has_filed || self.0.rows(key).iter().all(|(row, count)| visit(row, count)))
            && shard.and_then(|shard| shard.backlog()).is_none_or(|backlog| backlog.find(key, visit))
    }

    /// Whether a key has any row, if that can be told without adding them up.
    #[inline]
    pub fn has_rows(&self, key: Key) -> Option<bool> {
        let backlog = self.backlog(key.vnode);
        let is_logged = backlog.is_some_and(|backlog| !backlog.find(key, |_, _| false));
        let filed = self.0.rows(key);
        if !is_logged {
            return Some(!filed.is_empty());
        }
        let may_cancel = filed.size() > 0 && filed.iter().next().is_some_and(|(_, count)| count < 0);
        (!may_cancel && !backlog.is_some_and(Backlog::may_retract)).then_some(true)
    }

    /// A key's rows, in no particular order. One may come several times, but is then never also retracted.
    pub fn rows(&self, key: Key) -> Vec<(&[u8], i64)> {
        let mut rows = Vec::new();
        self.find(key, |row, count| {
            rows.push((row, count));
            true
        });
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

    /// As [`Index::expire_below`].
    pub fn expire_below(&mut self, bound: &[u8]) {
        self.0.expire_below(bound);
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
