//! Links that a worker holds in memory, packed as they are in the store. Whoever loads vnodes looks here first.
//!
//! An object never changes, so a link on the shelf can't be stale. One that is missing only costs a read.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use foldhash::HashMap;
use freshet_protocol::Extent;
use freshet_protocol::engine::{Prepare, Prepared};
use freshet_store::{Bulk, Store, StoreError};

use crate::{Config, Process};

/// Links are put on the shelf about so many bytes at a time, which bounds the replies that are in memory beside it.
const BATCH_BYTES: usize = 8 << 20;
/// A thread unpacks for so much of the memory budget. Each works ahead, in a heap of its own whose free pages can't be swapped out.
const BUDGET_PER_THREAD: u64 = 64 << 20;

/// Clones are handles on the same shelf.
#[derive(Clone)]
pub struct Shelf {
    pub store: Store,
    /// How many threads may unpack what is read. With none, the worker's own does.
    pub threads: usize,
    /// Its other seats may be reading too.
    pub process: Process,
    pub prepare: Prepare,
    links: Arc<Mutex<HashMap<Extent, Bytes>>>,
}

impl Shelf {
    pub fn new(store: Store, threads: usize) -> Shelf {
        Shelf { store, threads, process: Process::default(), prepare: |_| Prepared::default(), links: Arc::default() }
    }

    /// With as many of a worker's threads as its memory allows.
    pub fn within(store: Store, config: &Config) -> Shelf {
        let threads = if config.cache.is_some() { config.threads.into() } else { 0 };
        Shelf {
            process: config.process.clone(),
            prepare: config.prepare,
            ..Shelf::new(store, (config.memory_budget / BUDGET_PER_THREAD).min(threads) as usize)
        }
    }

    fn links(&self) -> MutexGuard<'_, HashMap<Extent, Bytes>> {
        self.links.lock().expect("bookkeeping can't panic")
    }

    pub fn bytes(&self) -> u64 {
        self.links().values().map(|link| link.len() as u64).sum()
    }

    /// These links, from the shelf or else from the store.
    pub async fn read(&self, extents: BTreeSet<Extent>, bulk: &Bulk) -> Result<HashMap<Extent, Bytes>, StoreError> {
        let (mut found, mut missing) = (HashMap::default(), Vec::new());
        for extent in extents {
            match self.links().get(&extent) {
                Some(link) => _ = found.insert(extent, link.clone()),
                None => missing.push(extent),
            }
        }
        let read = self.store.read_bulk(&missing, bulk).await?;
        found.extend(missing.into_iter().zip(read));
        Ok(found)
    }

    /// Drops all links but these, and gives those of them that it lacks.
    pub fn keep_only(&self, wanted: BTreeSet<Extent>) -> Vec<Extent> {
        let mut links = self.links();
        links.retain(|extent, _| wanted.contains(extent));
        wanted.into_iter().filter(|extent| !links.contains_key(extent)).collect()
    }

    /// Fetches these links, leaving the store to more urgent reads.
    pub async fn stock(self, extents: Vec<Extent>) -> Result<(), StoreError> {
        let (bulk, mut rest) = (Bulk::default(), &extents[..]);
        bulk.set_can_wait(true);
        while !rest.is_empty() {
            let mut bytes = 0;
            let is_in_batch = |extent: &&Extent| {
                bytes += extent.len as usize;
                bytes - (extent.len as usize) < BATCH_BYTES
            };
            let batch;
            (batch, rest) = rest.split_at(rest.iter().take_while(is_in_batch).count());
            let links = self.store.read_bulk(batch, &bulk).await?;
            // A link must not keep the whole reply in memory.
            self.links().extend(batch.iter().copied().zip(links.iter().map(|link| Bytes::copy_from_slice(link))));
        }
        Ok(())
    }
}
