//! The part of a thread's state that is in sorted runs, and the caches through which it is read.
//!
//! A table's contents in a vnode are what the vnode's runs say, with the table's shard on top: the shard holds only
//! what has changed since it was last flushed. Everything here is a function of the runs alone, so undo and
//! checkpoints need not know of it, and anything may be evicted at any time.
//!
//! Reads go through `&self` and return slices of the cache. Those stay valid because eviction needs `&mut self`, which
//! can be had only between two calls of an operator.

mod cache;
mod large;
mod log;
mod lookup;

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use freshet_protocol::runs::{RunError, RunReader};
use freshet_protocol::{Extent, VNODES, Vnode};

use crate::key::Key;
use crate::record::{Malformed, Reader};
use crate::sorted::{RunEdit, SortedRun};
use crate::table::{Kind, TableName};
use cache::{Cache, Cached};
pub(crate) use large::Leaves;
use log::Log;
pub(crate) use lookup::SMALL_BYTES_MAX;

/// The partitions' indexes may take up to this many thirds of the caches' memory. A missing one costs a read for
/// every key that falls into it, even an absent one, so they come before records.
const INDEX_THIRDS_MAX: usize = 2;
/// Nor do they take more than this share of what all runs' indexes need, in percent. The indexes of runs that were merged
/// away stay in the log until they are its oldest, and would otherwise come to fill it.
const INDEX_LIVE_PERCENT_MAX: usize = 160;
/// But they may always have this much, since the log is evicted in whole chunks.
const INDEX_BYTES_MIN: usize = 256 * 1024;

/// What a table unwinds with when a sorted run that it needs can't be read, from the local disk or from the store.
/// The state is as it was before that read, so a restart mends whatever was half done.
#[derive(Debug)]
pub struct Unreadable(pub String);

fn or_unwind<T>(result: Result<T, RunError>) -> T {
    result.unwrap_or_else(|RunError(reason)| std::panic::resume_unwind(Box::new(Unreadable(reason))))
}

/// The stored size of these runs' indexes.
fn index_bytes(runs: &[Arc<SortedRun>]) -> usize {
    runs.iter().flat_map(|run| &run.partitions).map(|partition| partition.index_len as usize).sum()
}

/// One vnode's runs.
#[derive(Default)]
pub(crate) struct Stack {
    /// Oldest first.
    pub runs: Vec<Arc<SortedRun>>,
    /// The bytes of the values in the runs that have been overwritten since the last flush.
    pub superseded_bytes: Cell<u64>,
    /// The memory of the runs' descriptions.
    pub footprint: usize,
    /// Records of this vnode that the cache holds before this position are stale.
    valid_from: u64,
    /// The same for its bags. A flush makes all of those stale, which is cheaper than to look up each row's key.
    bags_valid_from: u64,
}

pub(crate) struct Disk {
    pub reader: Arc<dyn RunReader>,
    /// By vnode. It is empty until there is a run.
    pub stacks: Vec<Stack>,
    /// What both caches together may hold between two calls of an operator.
    cache_bytes_max: usize,
    records: RefCell<Cache>,
    indexes: RefCell<Log>,
    /// The stored size of the indexes of all runs.
    live_index_bytes: usize,
    /// What scans have read for the present call of an operator.
    scanned: RefCell<Vec<Vec<u8>>>,
    /// The blocks and indexes read so far.
    pub reads: Cell<u64>,
    /// How often a key that no prefetch had announced had to wait for a read.
    pub unannounced_reads: Cell<u64>,
}

struct NoReader;

impl RunReader for NoReader {
    fn read(&self, _: &[Extent], _: &mut dyn FnMut(usize, &[u8]) -> bool) -> Result<(), RunError> {
        Err(RunError("this engine was given no way to read sorted runs".into()))
    }
}

impl Default for Disk {
    fn default() -> Self {
        Self::new(Arc::new(NoReader), 0)
    }
}

/// What a vnode's runs add up to for one key.
#[derive(Clone, Copy)]
pub(crate) enum Stored<'a> {
    Absent,
    /// A map's value, or an index's rows as a [`crate::run::Run`].
    Small(&'a [u8]),
    /// An index's rows, which are too many to cache together. They take about so many bytes.
    Large(u64),
}

impl<'a> Stored<'a> {
    const ABSENT: u8 = 0;
    const SMALL: u8 = 1;
    const LARGE: u8 = 2;

    #[inline]
    fn decode(value: &'a [u8]) -> Self {
        let mut input = Reader(value);
        match input.byte() {
            Some(Self::SMALL) => Stored::Small(input.0),
            Some(Self::LARGE) => Stored::Large(u64::from_le_bytes(input.0.try_into().expect("a size follows"))),
            _ => Stored::Absent,
        }
    }
}

/// A key's record in the cache. It is small and cheap to copy.
#[derive(Clone, Copy)]
pub(crate) struct StoredKey<'a> {
    disk: &'a Disk,
    position: u64,
}

impl<'a> StoredKey<'a> {
    #[inline]
    pub fn get(self) -> Stored<'a> {
        Stored::decode(self.disk.record(self.position).value)
    }
}

impl Disk {
    /// The caches may take `cache_bytes_max` until [`Disk::limit_caches`] says otherwise.
    pub fn new(reader: Arc<dyn RunReader>, cache_bytes_max: usize) -> Self {
        Self {
            reader,
            stacks: Vec::new(),
            cache_bytes_max,
            records: Cache::new(cache_bytes_max).into(),
            indexes: RefCell::default(),
            live_index_bytes: 0,
            scanned: RefCell::default(),
            reads: Cell::new(0),
            unannounced_reads: Cell::new(0),
        }
    }

    /// A vnode's runs, oldest first.
    pub fn runs(&self, vnode: Vnode) -> &[Arc<SortedRun>] {
        self.stacks.get(vnode.index()).map_or(&[], |stack| &stack.runs)
    }

    /// The memory of the caches.
    pub fn cache_bytes(&self) -> usize {
        self.records.borrow().footprint() + self.indexes.borrow().footprint()
    }

    /// Sets what both caches together may hold, and evicts the rest. Call it a few times a second.
    pub fn limit_caches(&mut self, bytes: usize) {
        self.cache_bytes_max = bytes;
        self.trim();
        if !self.stacks.is_empty() {
            self.records.get_mut().fit_table(bytes.saturating_sub(self.indexes.get_mut().footprint()));
        }
    }

    /// Evicts what the caches hold beyond their limit.
    #[inline]
    pub fn trim(&mut self) {
        if self.stacks.is_empty() {
            return;
        }
        self.scanned.get_mut().clear();
        self.trim_indexes();
        let records = self.records.get_mut();
        let others = self.indexes.get_mut().footprint() + records.footprint() - records.log.footprint();
        records.log.trim(self.cache_bytes_max.saturating_sub(others));
    }

    /// No slice of an index outlives the method that reads it, so these can be evicted at any time.
    fn trim_indexes(&self) {
        let needed = self.live_index_bytes / 100 * INDEX_LIVE_PERCENT_MAX + INDEX_BYTES_MIN;
        self.indexes.borrow_mut().trim(needed.min(self.cache_bytes_max / 3 * INDEX_THIRDS_MAX));
    }

    /// Changes a vnode's list of runs, and returns those that were replaced. The caches are left as they are.
    pub fn apply(&mut self, vnode: Vnode, edit: &RunEdit) -> Result<Vec<Arc<SortedRun>>, Malformed> {
        self.stacks.resize_with(VNODES, Stack::default);
        let stack = self.stacks.get_mut(vnode.index()).ok_or(Malformed("the shared vnode has a sorted run"))?;
        let start = stack.runs.iter().position(|run| edit.replaces.first() == Some(&run.id));
        let start = start.unwrap_or(stack.runs.len());
        let place = start..start + edit.replaces.len();
        if !stack.runs.get(place.clone()).is_some_and(|runs| runs.iter().map(|run| &run.id).eq(&edit.replaces)) {
            return Err(Malformed("a merge replaces runs that are not there"));
        }
        let replaced: Vec<_> = stack.runs.splice(place, edit.run.clone()).collect();
        self.live_index_bytes = self.live_index_bytes + index_bytes(edit.run.as_slice()) - index_bytes(&replaced);
        stack.footprint = stack.runs.iter().map(|run| run.footprint()).sum();
        Ok(replaced)
    }

    /// Forgets a vnode's runs and all that is cached of them, and returns the runs.
    pub fn clear(&mut self, vnode: Vnode) -> Vec<Arc<SortedRun>> {
        let Some(stack) = self.stacks.get_mut(vnode.index()) else { return Vec::new() };
        self.live_index_bytes -= index_bytes(&stack.runs);
        let valid_from = self.records.get_mut().log.end();
        std::mem::replace(stack, Stack { valid_from, bags_valid_from: valid_from, ..Stack::default() }).runs
    }

    /// Forgets what is cached of a vnode that has runs.
    pub fn invalidate_vnode(&mut self, vnode: Vnode) {
        self.stacks[vnode.index()].valid_from = self.records.get_mut().log.end();
        self.invalidate_bags(vnode);
    }

    /// Forgets what is cached of a vnode's bags.
    pub fn invalidate_bags(&mut self, vnode: Vnode) {
        self.stacks[vnode.index()].bags_valid_from = self.records.get_mut().log.end();
    }

    /// Overlaps the processor's cache misses of [`Disk::cached`] and [`Disk::remember`] for these keys.
    pub fn prefetch_cached<'a>(&self, table: TableName, keys: impl Iterator<Item = Key<'a>> + Clone) {
        self.records.borrow().prefetch(table, keys);
    }

    /// What the cache knows of a key.
    #[inline]
    pub fn cached(&self, table: TableName, key: Key) -> Option<StoredKey<'_>> {
        let stack = &self.stacks[key.vnode.index()];
        let valid_from = if table.kind() == Kind::Bag { stack.bags_valid_from } else { stack.valid_from };
        let position = self.records.borrow_mut().find(table, key, valid_from)?;
        Some(StoredKey { disk: self, position })
    }

    /// Tells the cache what the runs say of a key.
    pub fn remember(&self, table: TableName, key: Key, stored: Stored) -> StoredKey<'_> {
        let mut records = self.records.borrow_mut();
        let position = match stored {
            Stored::Absent => records.put(table, key, [&[Stored::ABSENT], &[]]),
            Stored::Small(bytes) => records.put(table, key, [&[Stored::SMALL], bytes]),
            Stored::Large(size) => records.put(table, key, [&[Stored::LARGE], &size.to_le_bytes()]),
        };
        StoredKey { disk: self, position }
    }

    /// Forgets what is cached of a key.
    pub fn invalidate(&self, table: TableName, key: Key) {
        self.records.borrow_mut().remove(table, key);
    }

    /// The record at a position that was found or written during this borrow of `self`.
    #[inline]
    fn record(&self, position: u64) -> Cached<'_> {
        let records = self.records.borrow();
        let record = std::ptr::from_ref(records.log.get(position).expect("nothing is evicted through `&self`"));
        // SAFETY: a record in the log never changes or moves, and its chunk is freed only by `trim`, which takes
        // `&mut self`.
        Cached::read(unsafe { &*record })
    }

    /// Keeps bytes for as long as `self` is borrowed.
    pub fn hold(&self, bytes: Vec<u8>) -> &[u8] {
        let mut scanned = self.scanned.borrow_mut();
        scanned.push(bytes);
        let held = std::ptr::from_ref::<[u8]>(scanned.last().expect("it was just pushed"));
        // SAFETY: the bytes are on the heap and never change, and are freed only by `trim`, which takes `&mut self`.
        unsafe { &*held }
    }
}
