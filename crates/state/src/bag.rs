//! A table with an unordered multiset of rows for each key.

use freshet_protocol::Vnode;

use crate::backlog::Backlog;
use crate::index::{Index, Rows};
use crate::key::{Key, PREFETCH_KEYS};
use crate::order::rank;

/// Key bytes to rows with signed counts, open for one step. Adding a row is one sequential write, and no probe.
///
/// It is an [`Index`] whose shards keep their rows in a [log](crate::backlog), but for the keys that have been
/// [filed](Bag::file).
pub struct Bag<'a>(pub(crate) Index<'a>);

/// Announced reads of one vnode.
#[derive(Clone, Copy)]
struct Reads {
    vnode: Vnode,
    count: usize,
    least_rank: u64,
}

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
        self.prepare_reads(Reads { vnode, count: 1, least_rank: 0 });
    }

    /// Indexes all of a vnode's rows, so that retractions cancel what they retract.
    pub fn settle(&mut self, vnode: Vnode) {
        self.prepare_reads(Reads { vnode, count: usize::MAX, least_rank: 0 });
    }

    #[inline]
    fn prepare_reads(&mut self, Reads { vnode, count, least_rank }: Reads) {
        if self.backlog(vnode).is_some_and(|backlog| backlog.is_behind(least_rank)) {
            self.0.table.change(self.0.vnodes, vnode, |shard, _, scratch| shard.prepare(vnode, count, scratch));
        }
    }

    /// As [`Bag::prepare`], for a read of each of these keys. It is quickest if those of one vnode are together.
    pub fn prepare_all<'k>(&mut self, keys: impl Iterator<Item = Key<'k>>) {
        let mut reads: Vec<Reads> = Vec::new();
        for key in keys {
            match reads.last_mut() {
                Some(last) if last.vnode == key.vnode => {
                    last.count += 1;
                    last.least_rank = last.least_rank.min(rank(key.bytes));
                }
                _ => reads.push(Reads { vnode: key.vnode, count: 1, least_rank: rank(key.bytes) }),
            }
        }
        for reads in reads.chunks(PREFETCH_KEYS / 4) {
            reads.iter().filter_map(|reads| self.backlog(reads.vnode)).for_each(Backlog::prefetch_head);
            let behind =
                reads.iter().filter_map(|it| self.backlog(it.vnode).filter(|log| log.is_behind(it.least_rank)));
            if behind.clone().inspect(|backlog| backlog.prefetch_unindexed()).count() > 0 {
                behind.for_each(Backlog::prefetch_new_slots);
                reads.iter().for_each(|reads| self.prepare_reads(*reads));
            }
        }
    }

    /// Puts a key's rows in order, so that it has [`Bag::filed_rows`] until more are added.
    pub fn file(&mut self, key: Key) {
        if self
            .backlog(key.vnode)
            .is_some_and(|backlog| backlog.is_behind(rank(key.bytes)) || !backlog.find(key, |_, _| false))
        {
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
