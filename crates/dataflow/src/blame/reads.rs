//! Counts what an epoch reads, from its input or from state, to tell one that is merely large from one that runs away.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_protocol::Extent;
use freshet_protocol::runs::{RunError, RunReader};

use super::abort;

/// The memory that each row or record may take beside its bytes, and how many copies of those there may be.
const MEMORY_PER_ITEM: u64 = 1024;
const COPIES_MAX: u64 = 8;

/// What one epoch has read on one lane. Only one thread writes to it, and the watchdog reads it.
#[derive(Default)]
pub struct Reads {
    /// Those that go on through the views.
    rows: AtomicU64,
    /// Those rows, and the records, stored rows and blocks that only one operator sees.
    items: AtomicU64,
    bytes: AtomicU64,
}

fn add(counter: &AtomicU64, amount: usize) {
    counter.store(counter.load(Relaxed) + amount as u64, Relaxed);
}

impl Clone for Reads {
    fn clone(&self) -> Self {
        let copy = Reads::default();
        copy.copy_from(self);
        copy
    }
}

impl Reads {
    /// A thread's probe has the reads of the epoch and the lane that it is working for.
    pub fn copy_from(&self, other: &Reads) {
        for (own, other) in [(&self.rows, &other.rows), (&self.items, &other.items), (&self.bytes, &other.bytes)] {
            own.store(other.load(Relaxed), Relaxed);
        }
    }

    /// Adds what `later` has beyond `earlier`.
    pub fn add_since(&self, later: &Reads, earlier: &Reads) {
        let counters: [fn(&Reads) -> &AtomicU64; 3] = [|it| &it.rows, |it| &it.items, |it| &it.bytes];
        for of in counters {
            add(of(self), (of(later).load(Relaxed) - of(earlier).load(Relaxed)) as usize);
        }
    }

    pub fn add_rows(&self, rows: usize, bytes: usize) {
        add(&self.rows, rows);
        self.add_items(rows, bytes);
    }

    pub fn add_items(&self, items: usize, bytes: usize) {
        add(&self.items, items);
        add(&self.bytes, bytes);
    }

    pub fn rows(&self) -> u64 {
        self.rows.load(Relaxed)
    }

    pub fn items(&self) -> u64 {
        self.items.load(Relaxed)
    }

    /// The most memory that is in proportion to them.
    pub fn memory(&self) -> u64 {
        self.items() * MEMORY_PER_ITEM + self.bytes.load(Relaxed) * COPIES_MAX
    }
}

/// Counts the blocks of sorted runs that a lane reads.
pub struct CountingReader {
    pub reader: Arc<dyn RunReader>,
}

impl RunReader for CountingReader {
    fn read(&self, extents: &[Extent], accept: &mut dyn FnMut(usize, &[u8]) -> bool) -> Result<(), RunError> {
        // Merges read through it too, on threads that have no probe.
        abort::with_probe(|probe| {
            add(&probe.blocks_read, extents.len());
            probe.reads.add_items(extents.len(), extents.iter().map(|extent| extent.len as usize).sum());
        });
        self.reader.read(extents, accept)
    }

    fn is_disk_full(&self) -> bool {
        self.reader.is_disk_full()
    }
}
