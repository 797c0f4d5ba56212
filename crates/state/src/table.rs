//! What maps and indexes have in common: shards, a journal, and the bookkeeping of their sizes.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};

use freshet_plan::NodeId;
use freshet_protocol::step::Step;
use freshet_protocol::{Epoch, VNODES, Vnode};
use parking_lot::Mutex;

use crate::backlog::Marks;
use crate::disk::{Disk, SMALL_BYTES_MAX, Stored};
use crate::journal::{Change, Journal};
use crate::key::{Key, PREFETCH_KEYS, SPILLED_PREFETCH_KEYS};
use crate::loan::SizeColumn;
use crate::record::{Reader, Record};
use crate::run::Run;
use crate::shard::{Shard, Shards, Weight};
use crate::state::{SLOTS, flags};

/// For each byte that an expiring index has grown by, so many are swept. Expired rows then add about a quarter.
const SWEPT_PER_BYTE_ADDED: usize = 2;
/// An index that no longer grows is still swept once in so many moves of its bound.
const SWEEP_STEPS_MAX: usize = 128;
/// One that has grown at a stroke, as by loading, is swept in no fewer, so that no epoch has to wait long.
const SWEEP_STEPS_MIN: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Map,
    Index,
    Bag,
}

impl Kind {
    /// In the order of their numbers, which are part of the stored format.
    pub const ALL: [Kind; 3] = [Kind::Map, Kind::Index, Kind::Bag];
}

/// A table's node, kind and slot in one number, by which sorted runs order their tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TableName(u64);

impl TableName {
    /// No table has this name.
    pub const NONE: TableName = TableName(0xff);

    pub fn new(node: NodeId, kind: Kind, slot: u8) -> Self {
        Self(u64::from(node.0) << 16 | (kind as u64) << 8 | u64::from(slot))
    }

    /// `None` if no table could have these bits.
    #[inline]
    pub fn from_bits(bits: u64) -> Option<Self> {
        let is_valid = bits >> 48 == 0 && usize::from((bits >> 8) as u8) < Kind::ALL.len() && (bits as u8) < SLOTS;
        is_valid.then_some(Self(bits))
    }

    /// For bits that never left memory.
    #[inline]
    pub fn from_trusted_bits(bits: u64) -> Self {
        Self(bits)
    }

    #[inline]
    pub fn bits(self) -> u64 {
        self.0
    }

    /// The least name after this one.
    pub fn successor(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn node(self) -> NodeId {
        NodeId((self.0 >> 16) as u32)
    }

    #[inline]
    pub fn kind(self) -> Kind {
        Kind::ALL[usize::from((self.0 >> 8) as u8)]
    }

    pub fn slot(self) -> u8 {
        self.0 as u8
    }
}

/// What is known of each vnode, [`Vnode::SHARED`] included, over all tables.
pub(crate) struct Vnodes {
    pub owned: Box<[bool]>,
    pub sizes: SizeColumn,
    /// The length of the last section of changes.
    pub last_changes: Box<[Cell<usize>]>,
    pub disk: Disk,
    /// As each node has told [`crate::Tables::hold_cache`].
    pub operator_caches: Arc<Mutex<BTreeMap<NodeId, usize>>>,
}

impl Default for Vnodes {
    fn default() -> Self {
        Self {
            owned: vec![true; VNODES + 1].into(),
            sizes: SizeColumn::default(),
            last_changes: vec![Cell::new(0); VNODES + 1].into(),
            disk: Disk::default(),
            operator_caches: Arc::default(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Table {
    pub name: TableName,
    /// The blocks of sorted runs that were read for it since this was last taken.
    pub misses: AtomicU64,
    /// How many more checkpoints take its changes without netting them.
    pub unnetted_saves: AtomicU8,
    stored: Option<Box<StoredPart>>,
    pub shards: Shards,
    pub journal: Journal,
    /// What is added to a bag is noted here, and not in the journal.
    pub marks: Marks,
    pub scratch: Vec<u8>,
    weight: Weight,
    expiry: Expiry,
}

/// What a table has in sorted runs.
struct StoredPart {
    /// Those whose runs may hold some of it.
    vnodes: VnodeSet,
    bytes: u64,
}

/// A bit for each vnode, [`Vnode::SHARED`] included.
pub(crate) struct VnodeSet([u64; VNODES / 64 + 1]);

impl VnodeSet {
    pub fn of(vnodes: impl IntoIterator<Item = Vnode>) -> VnodeSet {
        let mut set = VnodeSet([0; _]);
        vnodes.into_iter().for_each(|vnode| set.insert(vnode));
        set
    }

    fn insert(&mut self, vnode: Vnode) {
        self.0[vnode.index() / 64] |= 1 << (vnode.index() % 64);
    }

    #[inline]
    fn contains(&self, vnode: Vnode) -> bool {
        self.0[vnode.index() / 64] >> (vnode.index() % 64) & 1 == 1
    }

    fn subtract(&mut self, other: &VnodeSet) {
        self.0.iter_mut().zip(other.0).for_each(|(word, other)| *word &= !other);
    }
}

#[derive(Default)]
struct Expiry {
    /// The greatest bound that is in a checkpoint, and the epoch from which it holds.
    settled: Option<(Epoch, Box<[u8]>)>,
    /// From each of these epochs on, no row below the bound matters. Both ascend.
    bounds: VecDeque<(Epoch, Box<[u8]>)>,
    /// The position of the shard to sweep next.
    cursor: usize,
    /// The table's size after the last sweep.
    size: usize,
    /// The bytes that may be swept; negative after a large shard.
    credit: isize,
}

impl Table {
    pub fn new(name: TableName) -> Self {
        Self { name, ..Self::default() }
    }

    /// Whether any vnode's sorted runs may hold some of it.
    #[inline]
    pub fn has_spilled(&self) -> bool {
        self.stored.is_some()
    }

    /// How many keys to announce at a time.
    #[inline]
    pub fn prefetch_keys(&self) -> usize {
        if self.has_spilled() { SPILLED_PREFETCH_KEYS } else { PREFETCH_KEYS }
    }

    /// Whether this vnode's may.
    #[inline]
    pub fn is_stored(&self, vnode: Vnode) -> bool {
        self.stored.as_ref().is_some_and(|stored| stored.vnodes.contains(vnode))
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored.as_ref().map_or(0, |stored| stored.bytes)
    }

    pub fn gain_stored(&mut self, vnode: Vnode, bytes: u64) {
        let stored = self.stored.get_or_insert_with(|| Box::new(StoredPart { vnodes: VnodeSet::of([]), bytes: 0 }));
        stored.vnodes.insert(vnode);
        stored.bytes = stored.bytes.saturating_add(bytes);
    }

    pub fn lose_stored(&mut self, bytes: u64) {
        if let Some(stored) = &mut self.stored {
            stored.bytes = stored.bytes.saturating_sub(bytes);
        }
    }

    /// Runs something that may read sorted runs, and counts its reads as this table's.
    #[inline]
    pub fn counting_misses<T>(&self, disk: &Disk, task: impl FnOnce() -> T) -> T {
        let before = disk.reads.get();
        let result = task();
        // Only the table's own thread counts, so this need not be one atomic step.
        self.misses.store(self.misses.load(Relaxed) + disk.reads.get() - before, Relaxed);
        result
    }

    /// Applies a record without journaling it.
    #[inline]
    pub fn apply(&mut self, vnodes: &Vnodes, vnode: Vnode, record: Record) {
        let (name, disk) = (self.name, self.is_stored(vnode).then_some(&vnodes.disk));
        self.change(vnodes, vnode, |shard, _, scratch| shard.apply(name, vnode, record, disk, scratch));
    }

    /// Every change to a shard goes through here, to be weighed.
    #[inline]
    pub fn change<T>(
        &mut self,
        vnodes: &Vnodes,
        vnode: Vnode,
        change: impl FnOnce(&mut Shard, &mut Journal, &mut Vec<u8>) -> T,
    ) -> T {
        let shard = self.shards.get_or_insert(vnode);
        let before = shard.weight();
        let result = change(shard, &mut self.journal, &mut self.scratch);
        let after = shard.weight();
        self.weight.adjust(before, after);
        vnodes.sizes.replace(vnode, before.size, after.size);
        result
    }

    pub fn size(&self) -> usize {
        self.weight.size
    }

    pub fn footprint(&self) -> usize {
        size_of::<Self>()
            + self.weight.footprint
            + self.shards.footprint()
            + self.journal.footprint()
            + self.marks.footprint()
    }

    /// About how many bytes it has in a vnode, in memory and in sorted runs.
    pub fn size_in(&self, vnodes: &Vnodes, vnode: Vnode) -> u64 {
        let runs = if self.is_stored(vnode) { vnodes.disk.runs(vnode) } else { &[] };
        let summaries = runs.iter().filter_map(|run| run.tables().find(|summary| summary.table == self.name));
        let resident = self.shards.get(vnode).map_or(0, |shard| shard.weight().size as u64);
        resident + summaries.map(|summary| summary.bytes).sum::<u64>()
    }

    /// The memory that a flush of all vnodes would free.
    pub fn flushable_bytes(&self) -> usize {
        let shared = self.shards.get(Vnode::SHARED).map_or(0, |shard| shard.weight().footprint);
        self.weight.footprint - shared + self.shards.vnodes().len() * size_of::<Shard>()
    }

    /// The owned vnodes that have any key, in order. One with sorted runs may be listed although it has none.
    pub fn occupied(&self, vnodes: &Vnodes) -> Vec<Vnode> {
        let occupied = self.shards.iter().filter(|(vnode, shard)| vnodes.owned[vnode.index()] && !shard.is_empty());
        let mut occupied: Vec<_> = occupied.map(|(vnode, _)| vnode).collect();
        if self.has_spilled() {
            occupied.extend(Vnode::all().filter(|vnode| vnodes.owned[vnode.index()] && self.is_stored(*vnode)));
        }
        occupied.sort_unstable();
        occupied.dedup();
        occupied
    }

    pub fn take_shard(&mut self, vnodes: &Vnodes, vnode: Vnode) -> Option<Shard> {
        let shard = self.shards.remove(vnode)?;
        self.weight.adjust(shard.weight(), Weight::default());
        vnodes.sizes.replace(vnode, shard.weight().size, 0);
        Some(shard)
    }

    /// Empties these vnodes. Their sorted runs must be forgotten too.
    pub fn clear(&mut self, vnodes: &Vnodes, gone: &VnodeSet) {
        let occupied: Vec<_> = self.shards.vnodes().iter().copied().filter(|vnode| gone.contains(*vnode)).collect();
        for vnode in occupied {
            self.take_shard(vnodes, vnode);
        }
        self.marks.retain(|vnode| !gone.contains(vnode));
        if let Some(stored) = &mut self.stored {
            stored.vnodes.subtract(gone);
        }
    }

    /// The newest run of each of these vnodes holds what its shard held at the checkpoint. Moves that from the shards
    /// to the cache, so that they keep only the changes since.
    pub fn drop_flushed(&mut self, vnodes: &Vnodes, checkpoint: Step, flushed: &[Vnode]) {
        let (journal, is_flushed) = (std::mem::take(&mut self.journal), flags(flushed));
        let later: Vec<Change> = journal.after(checkpoint).filter(|change| is_flushed[change.vnode.index()]).collect();
        // Nothing of a bag is cached, so its shards need not be brought back to the checkpoint.
        let is_cached = self.name.kind() != Kind::Bag;
        for change in later.iter().rev().filter(|_| is_cached) {
            self.apply(vnodes, change.vnode, change.inverse);
        }
        self.forget_logs(vnodes, checkpoint);
        for &vnode in flushed {
            match self.take_shard(vnodes, vnode) {
                Some(shard) if shard.backlog().is_some() => self.keep_log_end(vnodes, vnode, &shard),
                Some(shard) if is_cached => update_cache(&vnodes.disk, self.name, vnode, &shard),
                _ => {}
            }
        }
        for change in later {
            let record = Record::read(&mut Reader(change.forward)).expect("the journal holds records");
            self.apply(vnodes, change.vnode, record);
        }
        self.journal = journal;
    }

    /// Goes back to `step`, which becomes the start of its history.
    pub fn undo(&mut self, vnodes: &Vnodes, step: Step) {
        self.undo_logs(vnodes, step);
        let journal = std::mem::take(&mut self.journal);
        for changes in journal.steps_after(step).rev() {
            let changes: Vec<_> = changes.collect();
            for changes in changes.rchunks(PREFETCH_KEYS) {
                let keys: Vec<_> = changes.iter().map(|change| Key::new(change.vnode, change.inverse.key())).collect();
                self.shards.prefetch(&keys);
                for &Change { vnode, inverse, .. } in changes.iter().rev() {
                    self.apply(vnodes, vnode, inverse);
                }
            }
        }
        self.expiry.bounds.retain(|(since, _)| *since <= step.whole_epoch());
        // A table that has been emptied may be filled from any checkpoint, as when a pool is opened again.
        self.expiry.settled.take_if(|(since, _)| *since > step.whole_epoch());
    }

    pub fn expire_below(&mut self, epoch: Epoch, bound: &[u8]) {
        if self.expiry.bounds.back().is_none_or(|(_, last)| **last < *bound) {
            self.expiry.bounds.push_back((epoch, bound.into()));
        }
    }

    /// Rows below this have expired, and no restart can bring them back to life.
    pub fn expired_below(&self) -> Option<&[u8]> {
        self.expiry.settled.as_ref().map(|(_, bound)| &**bound)
    }

    /// Nothing will go back before `step`, so rows that had expired by then can go without a trace in the journal.
    pub fn forget(&mut self, vnodes: &Vnodes, step: Step) {
        self.journal.forget(step);
        self.forget_logs(vnodes, step);
        let settled = self.expiry.bounds.partition_point(|(since, _)| *since <= step.whole_epoch());
        let Some((since, bound)) = self.expiry.bounds.drain(..settled).next_back() else { return };
        let added = self.size().saturating_sub(self.expiry.size);
        let [least, most] = [SWEEP_STEPS_MAX, SWEEP_STEPS_MIN].map(|steps| self.size().div_ceil(steps));
        self.expiry.credit += (added * SWEPT_PER_BYTE_ADDED).clamp(least, most) as isize;
        for _ in 0..self.shards.vnodes().len() {
            if self.expiry.credit <= 0 {
                break;
            }
            self.expiry.cursor = (self.expiry.cursor + 1) % self.shards.vnodes().len();
            let vnode = self.shards.vnodes()[self.expiry.cursor];
            // A preloaded vnode may stand at an earlier epoch, but will be brought past this one before anything reads it.
            self.expiry.credit -= self.change(vnodes, vnode, |shard, _, _| {
                let swept = shard.entries.size() + shard.backlog().map_or(0, |backlog| backlog.weight().size);
                shard.remove_below(&bound);
                swept as isize
            });
        }
        self.expiry.credit = self.expiry.credit.min(0);
        self.expiry.size = self.size();
        if self.expired_below() < Some(&*bound) {
            self.expiry.settled = Some((since, bound));
        }
    }
}

/// Makes the cache agree with runs that have gained this shard. What was written lately is likely to be read soon, so
/// a map's entries are all cached. An index's rows can be only if the older ones are.
fn update_cache(disk: &Disk, table: TableName, vnode: Vnode, shard: &Shard) {
    for key in shard.tombstones() {
        disk.invalidate(table, Key::new(vnode, key));
    }
    let entries: Vec<_> = shard.entries.iter().map(|(key, value)| (Key::new(vnode, key), value)).collect();
    for entries in entries.chunks(PREFETCH_KEYS) {
        disk.prefetch_cached(table, entries.iter().map(|(key, _)| *key));
        for &(key, value) in entries {
            if table.kind() == Kind::Map {
                disk.remember(table, key, Stored::Small(value));
                continue;
            }
            // An empty value stands for a tree.
            let rows = match disk.cached(table, key).map(|cached| cached.get()) {
                None => continue,
                Some(Stored::Absent) if !value.is_empty() => Some(value.to_vec()),
                Some(Stored::Small(older)) if !value.is_empty() => Some(Run(older).sum(Run(value))),
                Some(_) => None,
            };
            match rows.filter(|rows| rows.len() <= SMALL_BYTES_MAX) {
                Some(rows) if rows.is_empty() => _ = disk.remember(table, key, Stored::Absent),
                Some(rows) => _ = disk.remember(table, key, Stored::Small(&rows)),
                None => disk.invalidate(table, key),
            }
        }
    }
}
