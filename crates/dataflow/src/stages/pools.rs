//! Collects what each kernel makes on all lanes in one stage, so that its readers [run once](freshet_kernel::PooledReaders) over that.
//!
//! A pool is *drained* when its kernel has returned on all lanes, or earlier if it is half full and enough lanes are free to take the rows,
//! as in one lane's long replay. While it is full, the kernels run their own lanes' readers. So no task waits, and the memory is bounded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::AsArray;
use freshet_kernel::PooledReaders;
use freshet_operators::sizes::Size;
use freshet_rows::{Batch, column_bytes};

use crate::circuit::Circuit;
use crate::run::Morsel;

/// A pool may hold this much for each lane, or half of the lanes' fuel.
const LANE_BYTES_MAX: Size = Size::new(8 << 20);
/// A row counts as no less. Its readers may send far more than its size, which no fuel can prevent once it is in a pool.
const ROW_BYTES_MIN: usize = 128;
/// A dictionary that is smaller than this and has more values than its batch has rows is a lasting one, which takes no further memory.
const LASTING_BYTES_MAX: usize = 128 << 10;
/// With fewer readers, putting batches together costs more than it saves.
const READERS_MIN: Size = Size::new(16);

pub struct Pools {
    /// By the kernel's vertex.
    pools: BTreeMap<usize, Pool>,
    /// For each lane that has opened the stage, whether it may send more than it has to.
    has_fuel: Vec<Option<bool>>,
    /// As [`crate::lanes::Lanes::owning`].
    owning: usize,
}

struct Pool {
    readers: Arc<PooledReaders>,
    claims: Vec<u32>,
    /// The lanes on which the kernel has yet to return.
    calling: BTreeSet<usize>,
    /// Each with its lane.
    batches: Vec<(usize, Batch)>,
    bytes: u64,
    /// Of the batches that have been drained, and that the readers have not finished.
    drained_bytes: Arc<AtomicU64>,
    drainings: usize,
}

/// Batches that have left a pool. They count as in it until this is dropped.
pub struct Drained {
    pub kernel: usize,
    pub readers: Arc<PooledReaders>,
    /// What running the readers needs of a lane.
    pub claims: Vec<u32>,
    pub batches: Vec<Batch>,
    /// Those whose readers can take them, the best first.
    pub lanes: Vec<usize>,
    bytes: u64,
    drained_bytes: Arc<AtomicU64>,
}

impl Drop for Drained {
    fn drop(&mut self) {
        self.drained_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// The memory that a batch counts as.
pub fn weight(batch: &Batch) -> u64 {
    let values = batch.columns.iter().filter_map(|column| Some(column.as_any_dictionary_opt()?.values()));
    let sizes = values.map(|values| (values.len(), column_bytes(values, values.len())));
    let own = sizes.filter(|(len, bytes)| *len <= batch.len() || *bytes > LASTING_BYTES_MAX).map(|(_, bytes)| bytes);
    (batch.bytes() + own.sum::<usize>()).max(batch.len() * ROW_BYTES_MIN) as u64
        + size_of_val(&batch.columns[..]) as u64
}

impl Pools {
    pub fn new(lanes: usize, owning: usize) -> Self {
        Self { pools: BTreeMap::new(), has_fuel: vec![None; lanes], owning }
    }

    /// A lane has opened the stage, and has these morsels.
    pub fn open(&mut self, lane: usize, has_fuel: bool, (circuit, stage): (&Circuit, usize), morsels: &[Morsel]) {
        self.has_fuel[lane] = Some(has_fuel);
        for (&kernel, readers) in circuit.pooled.iter().filter(|(kernel, _)| circuit.vertices[**kernel].stage == stage)
        {
            let pool = self.pools.entry(kernel).or_insert_with(|| {
                let (mut claims, calling, batches, bytes, drained_bytes, drainings) = Default::default();
                circuit.claim_readers(kernel, &mut claims);
                Pool { readers: readers.clone(), claims, calling, batches, bytes, drained_bytes, drainings }
            });
            // Any lane's would do, but what one has learnt must serve the next epoch.
            if lane == 0 {
                pool.readers = readers.clone();
            }
            pool.calling.extend(morsels.iter().any(|morsel| morsel.kernels.contains(&kernel)).then_some(lane));
        }
    }

    /// Takes a batch of this [`weight`] unless the pool is full. `fuel_bytes` are those of one lane and stage.
    pub fn offer(&mut self, (lane, kernel): (usize, usize), batch: &Batch, bytes: u64, fuel_bytes: u64) -> Offered {
        let (lanes, owning) = (self.has_fuel.len(), self.owning);
        let pool = self.pools.get_mut(&kernel).filter(|pool| pool.readers.readers() >= READERS_MIN.get());
        let Some(pool) = pool else { return Offered::default() };
        let bytes_max = lanes as u64 * (LANE_BYTES_MAX.get() as u64).min(fuel_bytes / 2);
        let is_taken = pool.bytes + pool.drained_bytes.load(Relaxed) < bytes_max;
        if is_taken {
            pool.batches.push((lane, batch.clone()));
            pool.bytes += bytes;
        }
        let is_free = |lane: &usize| self.has_fuel[*lane] == Some(true) && !pool.calling.contains(lane);
        let free = Vec::from_iter((0..lanes).filter(is_free));
        let is_due = 2 * pool.bytes > bytes_max && 2 * free.len() >= lanes;
        Offered { is_taken, drained: is_due.then(|| pool.drain(kernel, free, owning)) }
    }

    /// A lane's morsel has ended, which had the calls of these kernels.
    pub fn note_morsel(&mut self, lane: usize, has_fuel: bool, kernels: &[usize]) {
        self.has_fuel[lane].iter_mut().for_each(|known| *known &= has_fuel);
        for (_, pool) in self.pools.iter_mut().filter(|(kernel, _)| kernels.contains(kernel)) {
            pool.calling.remove(&lane);
        }
    }

    /// Drains the pools that can get no more.
    pub fn drain_complete(&mut self) -> Vec<Drained> {
        let (lanes, are_open) = (self.has_fuel.len(), self.has_fuel.iter().all(Option::is_some));
        let complete = self.pools.iter_mut().filter(|(_, it)| are_open && it.calling.is_empty() && it.bytes > 0);
        complete.map(|(kernel, pool)| pool.drain(*kernel, (0..lanes).collect(), self.owning)).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.pools.values().all(|pool| pool.batches.is_empty())
    }
}

#[derive(Default)]
pub struct Offered {
    pub is_taken: bool,
    pub drained: Option<Drained>,
}

impl Pool {
    fn drain(&mut self, kernel: usize, mut lanes: Vec<usize>, owning: usize) -> Drained {
        // The same readers mostly run on the same lane in each epoch, where they remember their dictionaries.
        let first = (kernel + self.drainings * lanes.len().div_ceil(2)) % lanes.len();
        lanes.rotate_left(first);
        lanes.sort_by_key(|lane| *lane < owning);
        self.drainings += 1;
        self.batches.sort_by_key(|(lane, _)| *lane);
        let (batches, bytes) =
            (self.batches.drain(..).map(|(_, batch)| batch).collect(), std::mem::take(&mut self.bytes));
        self.drained_bytes.fetch_add(bytes, Relaxed);
        let (readers, claims, drained_bytes) = (self.readers.clone(), self.claims.clone(), self.drained_bytes.clone());
        Drained { kernel, readers, claims, batches, lanes, bytes, drained_bytes }
    }
}
