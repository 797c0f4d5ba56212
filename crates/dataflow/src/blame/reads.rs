//! Counts what an epoch reads, from its input or from state, to tell one that is merely large from one that runs away.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_protocol::Extent;
use freshet_protocol::runs::{RunError, RunReader};

use super::{Probe, watchdog};

/// The memory that each row or record may take beside its bytes, and how many copies of those there may be.
const MEMORY_PER_ITEM: u64 = 1024;
const COPIES_MAX: u64 = 8;

/// What one epoch has read on one lane. Only the lane's thread writes to it, and the watchdog reads it.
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

impl Reads {
    /// A lane has several epochs open, and its probe has the reads of the one that runs.
    pub fn copy_from(&self, other: &Reads) {
        for (own, other) in [(&self.rows, &other.rows), (&self.items, &other.items), (&self.bytes, &other.bytes)] {
            own.store(other.load(Relaxed), Relaxed);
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
    pub probe: Arc<Probe>,
}

impl RunReader for CountingReader {
    fn read(&self, extents: &[Extent], accept: &mut dyn FnMut(usize, &[u8]) -> bool) -> Result<(), RunError> {
        // Merges read through it too, on other threads.
        if self.probe.clock.load(Relaxed) == watchdog::own_cpu_clock() {
            add(&self.probe.blocks_read, extents.len());
            self.probe.reads.add_items(extents.len(), extents.iter().map(|extent| extent.len as usize).sum());
        }
        self.reader.read(extents, accept)
    }

    fn is_disk_full(&self) -> bool {
        self.reader.is_disk_full()
    }
}
