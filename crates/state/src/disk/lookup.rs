//! Finds keys in sorted runs. Keys are looked up together, so that their reads overlap: first the partitions' indexes
//! that are not cached, and then the blocks that the filters point to.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_protocol::{Extent, Vnode};

use super::{Disk, Stored, StoredKey, or_unwind};
use crate::key::{Key, SPILLED_PREFETCH_KEYS};
use crate::memory::{CACHE_LINE_BYTES, prefetch};
use crate::run::Run;
use crate::sorted::SortedRun;
use crate::sorted::block::{self, BLOCK_BYTES, Entry};
use crate::sorted::fences::Position;
use crate::sorted::partition::{PARTITION_BLOCKS, PartitionIndex, block_seed, filter_hash, index_seed};
use crate::sorted::scan::{self, Item, Scan, Stretch};
use crate::table::{Kind, TableName};

/// So many keys are looked up at once. It bounds the indexes that are in memory beyond their limit.
const BATCH_KEYS_MAX: usize = SPILLED_PREFETCH_KEYS;
/// A vnode has about so many runs.
const PLACES_PER_KEY_EXPECTED: usize = 8;
/// An index's key with more bytes of rows than this is [`Stored::Large`]. Fewer are searched linearly.
pub const SMALL_BYTES_MAX: usize = 2 * BLOCK_BYTES;

/// The number of a key in the batch, a run of its vnode, and the partition of that in which the key falls.
type Place<'a> = (usize, &'a SortedRun, usize);

/// A block that may hold a key of the batch.
struct Candidate {
    key: usize,
    extent: Extent,
    seed: u64,
}

/// What has been read of one key so far.
#[derive(Default)]
struct Found {
    /// A map's value, or the sum of an index's rows. `None` for a map is a tombstone, or nothing yet.
    bytes: Option<Vec<u8>>,
    /// Older runs need not be read.
    is_decided: bool,
    /// The blocks that may hold its rows.
    blocks: u64,
    is_large: bool,
}

impl Disk {
    /// Brings these keys into the cache. Their vnodes must have runs.
    pub fn fetch(&self, table: TableName, mut keys: Vec<Key>) {
        self.prefetch_cached(table, keys.iter().copied());
        keys.retain(|key| self.cached(table, *key).is_none());
        keys.sort_unstable();
        keys.dedup();
        for keys in keys.chunks(BATCH_KEYS_MAX) {
            self.read_keys(table, keys);
        }
    }

    /// What the runs say of a key. Unless it is cached, this waits for the disk.
    #[inline]
    pub fn lookup(&self, table: TableName, key: Key) -> StoredKey<'_> {
        self.cached(table, key).unwrap_or_else(|| {
            let before = self.reads.get();
            self.read_keys(table, &[key]);
            self.unannounced_reads.update(|count| count + u64::from(self.reads.get() != before));
            self.cached(table, key).expect("it was just read")
        })
    }

    /// False only if the runs are known not to have the key. It reads nothing.
    pub fn may_have(&self, table: TableName, key: Key) -> bool {
        if let Some(cached) = self.cached(table, key) {
            return !matches!(cached.get(), Stored::Absent);
        }
        let (hash, indexes) = (filter_hash(table, key.bytes), self.indexes.borrow());
        self.runs(key.vnode).iter().any(|run| {
            run.fences().locate(Position::of_key(table, key.bytes)).is_some_and(|partition| {
                let contents = indexes.get(run.partitions[partition].cached_at.load(Relaxed));
                contents.and_then(|contents| run.index(partition, contents)).is_none_or(|index| index.may_contain(hash))
            })
        })
    }

    fn read_keys(&self, table: TableName, keys: &[Key]) {
        self.trim_indexes();
        // Each step below misses the processor's caches for every run, so it asks for what the next step will need.
        let mut places = Vec::with_capacity(keys.len() * PLACES_PER_KEY_EXPECTED);
        for run in keys.iter().flat_map(|key| self.runs(key.vnode)) {
            prefetch(Arc::as_ptr(run));
            prefetch(Arc::as_ptr(run).wrapping_byte_add(CACHE_LINE_BYTES));
        }
        for run in keys.iter().flat_map(|key| self.runs(key.vnode)) {
            prefetch(run.fences().0.as_ptr());
            prefetch(run.partitions.as_ptr());
        }
        for (number, key) in keys.iter().enumerate() {
            for run in self.runs(key.vnode).iter().rev() {
                let partition = run.fences().locate(Position::of_key(table, key.bytes));
                places.extend(partition.map(|partition| (number, &**run, partition)));
            }
        }
        let mut found: Vec<Found> = keys.iter().map(|_| Found::default()).collect();
        let mut later = if table.kind() == Kind::Map { self.put_off_uncached(&mut places) } else { Vec::new() };
        self.search(table, keys, places, &mut found);
        later.retain(|&(number, ..)| !found[number].is_decided);
        self.search(table, keys, later, &mut found);

        for (key, found) in keys.iter().zip(found) {
            let stored = match &found.bytes {
                _ if found.is_large => Stored::Large(found.blocks * BLOCK_BYTES as u64),
                Some(value) if table.kind() == Kind::Map => Stored::Small(value),
                Some(rows) if rows.len() > SMALL_BYTES_MAX => Stored::Large(rows.len() as u64),
                Some(rows) if !rows.is_empty() => Stored::Small(rows),
                _ => Stored::Absent,
            };
            self.remember(table, *key, stored);
        }
    }

    /// Takes out each key's places from the first on whose index is not cached. A map's key may turn up in a newer run,
    /// and then those indexes need not be read.
    fn put_off_uncached<'a>(&self, places: &mut Vec<Place<'a>>) -> Vec<Place<'a>> {
        let (indexes, mut key_put_off) = (self.indexes.borrow(), None);
        let is_put_off = |&mut (number, run, partition): &mut Place| {
            if !indexes.contains(run.partitions[partition].cached_at.load(Relaxed)) {
                key_put_off = Some(number);
            }
            key_put_off == Some(number)
        };
        places.extract_if(.., is_put_off).collect()
    }

    /// Adds what these places hold to what has been found. The places of a key are neighbours, newest first.
    fn search(&self, table: TableName, keys: &[Key], mut places: Vec<Place>, found: &mut [Found]) {
        if places.is_empty() {
            return;
        }
        self.load_indexes(places.iter().map(|&(_, run, partition)| (run, partition)));
        let hashes: Vec<u64> = keys.iter().map(|key| filter_hash(table, key.bytes)).collect();
        for &(number, run, partition) in &places {
            self.with_index(run, partition, |index| index.prefetch_filter(hashes[number]));
        }
        places.retain(|&(number, run, partition)| {
            self.with_index(run, partition, |index| {
                let may_contain = index.may_contain(hashes[number]);
                if may_contain {
                    index.prefetch_fences();
                }
                may_contain
            })
        });
        let mut candidates = Vec::with_capacity(places.len());
        for (number, run, partition) in places {
            let start = Position::of_key(table, keys[number].bytes);
            let (block, extent) = self.with_index(run, partition, |index| {
                let block = index.locate(start);
                (block, run.extent_of(partition, index.bytes_of(block..block + 1)))
            });
            candidates.push(Candidate { key: number, extent, seed: block_seed(run.id, block) });
            if table.kind() != Kind::Map {
                let last = self.locate(run, Position { row: None, ..start }).unwrap_or(block);
                found[number].blocks += u64::from(last.saturating_sub(block)) + 1;
                found[number].is_large |= last > block;
            }
        }
        self.read_candidates(table, keys, candidates, found);
    }

    /// The candidates of a key are neighbours, newest first. An index needs all, and a map only the first that has it.
    fn read_candidates(&self, table: TableName, keys: &[Key], mut candidates: Vec<Candidate>, found: &mut [Found]) {
        let is_map = table.kind() == Kind::Map;
        let mut contents = Vec::new();
        loop {
            candidates.retain(|candidate| !found[candidate.key].is_decided && !found[candidate.key].is_large);
            let mut previous = None;
            let is_due = |candidate: &mut Candidate| previous.replace(candidate.key) != Some(candidate.key) || !is_map;
            let mut due: Vec<Candidate> = candidates.extract_if(.., is_due).collect();
            if due.is_empty() {
                return;
            }
            due.sort_unstable_by_key(|candidate| candidate.extent);
            let by_block: Vec<&[Candidate]> = due.chunk_by(|a, b| a.extent == b.extent).collect();
            let extents: Vec<Extent> = by_block.iter().map(|candidates| candidates[0].extent).collect();
            self.read(&extents, |number, mut stored| {
                contents.clear();
                block::open(&mut stored, by_block[number][0].seed, &mut contents)?;
                for candidate in by_block[number] {
                    let Some(entry) = Entry::find(&contents, table, keys[candidate.key].bytes) else { continue };
                    let found = &mut found[candidate.key];
                    found.is_decided = is_map;
                    found.bytes = match (found.bytes.take(), entry.value) {
                        (Some(rows), Some(more)) => Some(Run(&rows).sum(Run(more))),
                        (_, value) => value.map(<[u8]>::to_vec),
                    };
                }
                Some(())
            });
        }
    }

    /// Reads extents and counts them. `accept` returns `None` for damaged bytes, before it has any effect.
    pub(super) fn read(&self, extents: &[Extent], mut accept: impl FnMut(usize, &[u8]) -> Option<()>) {
        self.reads.update(|reads| reads + extents.len() as u64);
        or_unwind(self.reader.read(extents, &mut |number, stored| accept(number, stored).is_some()));
    }

    fn load_indexes<'a>(&self, partitions: impl Iterator<Item = (&'a SortedRun, usize)>) {
        let mut indexes = self.indexes.borrow_mut();
        let mut missing = Vec::new();
        for (run, partition) in partitions {
            let cached_at = &run.partitions[partition].cached_at;
            if indexes.contains(cached_at.load(Relaxed)) {
                cached_at.store(indexes.touch(cached_at.load(Relaxed)), Relaxed);
                indexes.prefetch(cached_at.load(Relaxed));
            } else {
                missing.push((run, partition));
            }
        }
        if missing.is_empty() {
            return;
        }
        missing.sort_unstable_by_key(|&(run, partition)| (run.id, partition));
        missing.dedup_by_key(|&mut (run, partition)| (run.id, partition));
        let extents: Vec<Extent> = missing.iter().map(|&(run, partition)| run.index_extent(partition)).collect();
        let mut contents = Vec::new();
        self.read(&extents, |number, mut stored| {
            let (run, partition) = missing[number];
            contents.clear();
            block::open(&mut stored, index_seed(run.id, partition), &mut contents)?;
            run.partitions[partition].cached_at.store(indexes.push(&[&contents]), Relaxed);
            Some(())
        });
    }

    /// Uses a partition's index, which is read first if need be.
    #[inline]
    fn with_index<T>(&self, run: &SortedRun, partition: usize, task: impl FnOnce(PartitionIndex) -> T) -> T {
        let cached_at = &run.partitions[partition].cached_at;
        if !self.indexes.borrow().contains(cached_at.load(Relaxed)) {
            self.load_indexes([(run, partition)].into_iter());
        }
        let indexes = self.indexes.borrow();
        let index = indexes.get(cached_at.load(Relaxed)).and_then(|contents| run.index(partition, contents));
        task(or_unwind(index.ok_or_else(|| run.senseless())))
    }

    /// The block in which a position falls, unless it is before the run's first.
    pub(super) fn locate(&self, run: &SortedRun, position: Position) -> Option<u32> {
        let partition = run.fences().locate(position)?;
        Some(self.with_index(run, partition, |index| index.locate(position)))
    }

    /// Whether a run's filter lets a key pass.
    pub(super) fn passes_filter(&self, run: &SortedRun, table: TableName, key: &[u8]) -> bool {
        run.fences().locate(Position::of_key(table, key)).is_some_and(|partition| {
            self.with_index(run, partition, |index| index.may_contain(filter_hash(table, key)))
        })
    }

    /// Where some blocks of one partition are.
    pub(super) fn extent_of(&self, run: &SortedRun, blocks: Range<u32>) -> Extent {
        let partition = (blocks.start / PARTITION_BLOCKS) as usize;
        run.extent_of(partition, self.with_index(run, partition, |index| index.bytes_of(blocks)))
    }

    /// Visits what a vnode's runs hold of a table from a key on, in order, until `visit` returns false. It leaves the
    /// cache of records alone.
    pub fn scan(&self, table: TableName, vnode: Vnode, from: &[u8], mut visit: impl FnMut(Item) -> bool) {
        self.trim_indexes();
        let runs = self.runs(vnode).iter().rev().filter(|run| run.tables().any(|summary| summary.table == table));
        let scans = runs.map(|run| Scan::new(run, self.stretches(run, table, from))).collect();
        or_unwind(scan::merge(&*self.reader, scans, |item| {
            let is_wanted = item.table == table && item.count != 0 && item.key >= from;
            Ok(if is_wanted { visit(item) } else { item.table <= table })
        }));
    }

    /// The blocks of a run that may hold a table's keys from one on.
    fn stretches(&self, run: &SortedRun, table: TableName, from: &[u8]) -> Vec<Stretch> {
        let first = self.locate(run, Position::of_key(table, from)).unwrap_or(0);
        let end = self.locate(run, Position::of_key(table.successor(), &[])).map_or(first, |last| last + 1);
        self.reads.update(|reads| reads + u64::from(end.saturating_sub(first).min(PARTITION_BLOCKS)));
        let stretch = |partition: u32| {
            let blocks = first.max(partition * PARTITION_BLOCKS)..end.min((partition + 1) * PARTITION_BLOCKS);
            if blocks.len() == PARTITION_BLOCKS as usize {
                Stretch::of_partition(run, partition as usize)
            } else {
                Stretch { first_block: blocks.start, extent: self.extent_of(run, blocks) }
            }
        };
        if first < end {
            (first / PARTITION_BLOCKS..end.div_ceil(PARTITION_BLOCKS)).map(stretch).collect()
        } else {
            Vec::new()
        }
    }
}
