//! Finds the views or the table that keep an epoch from finishing.
//!
//! A lane always shows on its [`Probe`] which *site* it is working at: a vertex, and the outputs that the work is for.
//! - At each interruption point the [`supervisor`] charges the CPU time and the memory that were used since the last one
//!   to that site. It ends the run if a site or a view is past its limit, or if the worker has asked for that.
//! - The [`watchdog`] runs on the worker's own thread. It reads the lanes' CPU clocks, and notices a lane that comes to no
//!   interruption point or has aborted.
//! - [`Wiring`] says which views or which table a site works for.

mod abort;
mod supervisor;
mod watchdog;
mod wiring;

use std::sync::atomic::{AtomicBool, AtomicI32, AtomicI64, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use freshet_protocol::Epoch;
use freshet_protocol::stop::Suspect;
use freshet_rows::Batch;

pub use self::abort::catch_aborts;
pub use self::supervisor::{Account, supervise};
pub use self::watchdog::LaneWatchdog;
pub use self::wiring::Wiring;

/// Each row that is read or received lets a view take this much longer, so that a large epoch alone stops nothing.
pub const CREDIT_PER_ROW: Duration = Duration::from_micros(2);
/// A backfill can't choose its rows, and has no freshness to keep, so each of its rows earns this much.
pub const CREDIT_PER_BACKFILLED_ROW: Duration = Duration::from_micros(100);
/// Nor can a large replay choose its rows. A star join emits each replayed fact twice, and the two together earn as much
/// as a backfilled row.
const CREDIT_PER_REPLAYED_ROW: Duration = Duration::from_micros(50);
/// The star join's readers may take this much memory beyond the budget for each of those rows, until the epoch ends.
const BYTES_PER_REPLAYED_ROW: u64 = 256;

/// The batches of an exploding join that are kept to tell which views want its rows.
const SAMPLES_MAX: usize = 8;
/// In place of an output's number: the work is for all outputs, or for those in [`Details::outputs`].
const ALL_OUTPUTS: u32 = u32::MAX;
const LISTED_OUTPUTS: u32 = u32::MAX - 1;

/// A vertex, and the outputs that some work is for. None stands for all.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site {
    pub vertex: usize,
    pub outputs: Vec<u32>,
}

/// A [`Site`] in one word, as a lane shows it. Zero is no site.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Mark(u64);

impl Mark {
    fn new(vertex: usize, output: u32) -> Mark {
        Mark((vertex as u64 + 1) << 32 | u64::from(output))
    }
}

/// What all lanes of a worker have in common with its watchdog.
#[derive(Default)]
pub struct Limits {
    /// The CPU time that a view may take on one lane in one epoch, besides the credit for the epoch's rows.
    cpu: Duration,
    /// The bytes that the lanes together may allocate in the running level, and have allocated.
    pub room: AtomicU64,
    pub allocated: AtomicI64,
    /// The generation has ended, or a lane has halted, so the running level is of no use.
    pub interrupted: AtomicBool,
    /// Until the watchdog passes it on.
    suspect: Mutex<Option<Suspect>>,
}

/// What one lane shows of itself. The atomics are written by one thread at a time, and cost no more than plain fields.
#[derive(Default)]
pub struct Probe {
    mark: AtomicU64,
    /// One more than the join that is emitting far more rows than it has, or zero.
    exploding: AtomicUsize,
    /// In nanoseconds: what the rows of the running epoch have added to the limit on CPU time.
    credit: AtomicU64,
    /// What the large replays of the running epoch have added to the limit on memory.
    credit_bytes: AtomicU64,
    /// A fact index is receiving. Its memory is in proportion to the facts that it replays, and no view's fault.
    is_replaying: AtomicBool,
    /// In nanoseconds: the CPU time that the watchdog has seen, and the lane has not charged to a site yet.
    uncharged: AtomicU64,
    /// The CPU clock of the thread that is running the lane, or zero while none is.
    clock: AtomicI32,
    /// That thread has aborted, and sleeps for ever.
    aborted: AtomicBool,
    details: Mutex<Details>,
}

#[derive(Default)]
struct Details {
    epoch: Epoch,
    wiring: Arc<Wiring>,
    outputs: Vec<u32>,
    samples: Vec<Batch>,
}

impl Limits {
    pub fn new(cpu: Duration) -> Limits {
        Limits { cpu, ..Limits::default() }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Probe {
    /// A run begins. The last one may have unwound from anywhere.
    pub fn reset(&self) {
        self.restore(Mark::default());
        self.calm();
        self.credit.store(0, Relaxed);
        self.uncharged.store(0, Relaxed);
    }

    /// From now on the work is for all outputs of this vertex. Returns what to [`Probe::restore`] afterwards.
    #[inline]
    pub fn enter(&self, vertex: usize) -> Mark {
        let before = Mark(self.mark.load(Relaxed));
        self.restore(Mark::new(vertex, ALL_OUTPUTS));
        before
    }

    #[inline]
    pub fn restore(&self, mark: Mark) {
        self.mark.store(mark.0, Relaxed);
    }

    /// From now on the work is for these outputs of the vertex, or for all if there are none.
    #[inline]
    pub fn work_for(&self, vertex: usize, outputs: &[u32]) {
        let output = match outputs {
            [] => ALL_OUTPUTS,
            [output] => *output,
            _ => {
                outputs.clone_into(&mut lock(&self.details).outputs);
                LISTED_OUTPUTS
            }
        };
        self.restore(Mark::new(vertex, output));
    }

    /// Where the lane is working, or was when it unwound.
    pub fn site(&self) -> Option<Site> {
        let mark = self.mark.load(Relaxed);
        let outputs = match mark as u32 {
            ALL_OUTPUTS => Vec::new(),
            LISTED_OUTPUTS => lock(&self.details).outputs.clone(),
            output => vec![output],
        };
        Some(Site { vertex: ((mark >> 32) as usize).checked_sub(1)?, outputs })
    }

    /// Raises the epoch's limit on CPU time for so many rows.
    #[inline]
    pub fn earn(&self, rows: usize, each: Duration) {
        self.credit.store(self.credit.load(Relaxed) + rows as u64 * each.as_nanos() as u64, Relaxed);
    }

    /// Raises the epoch's limits on CPU time and memory for so many rows of a large replay.
    pub fn earn_for_replay(&self, rows: usize) {
        self.earn(rows, CREDIT_PER_REPLAYED_ROW);
        self.credit_bytes.store(self.credit_bytes.load(Relaxed) + rows as u64 * BYTES_PER_REPLAYED_ROW, Relaxed);
    }

    /// A fact index begins to receive. Until [`Probe::calm`], no view is stopped for the memory that is allocated.
    pub fn begin_replay(&self) {
        self.is_replaying.store(true, Relaxed);
    }

    /// Notes that a join has made far more rows than it has, of which these are some.
    pub fn explode(&self, join: usize, sample: Option<&Batch>) {
        let is_new = self.exploding.swap(join + 1, Relaxed) != join + 1;
        if !is_new && sample.is_none() {
            return;
        }
        let samples = &mut lock(&self.details).samples;
        if is_new {
            samples.clear();
        }
        if samples.len() == SAMPLES_MAX {
            samples.remove(0);
        }
        samples.extend(sample.cloned());
    }

    /// The operator that was receiving has returned.
    #[inline]
    pub fn calm(&self) {
        self.exploding.store(0, Relaxed);
        self.is_replaying.store(false, Relaxed);
    }

    fn allowance(&self, limits: &Limits) -> Duration {
        limits.cpu.saturating_add(Duration::from_nanos(self.credit.load(Relaxed)))
    }
}
