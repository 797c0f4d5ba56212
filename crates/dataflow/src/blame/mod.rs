//! Finds the views or the table that keep an epoch from finishing.
//!
//! A thread always shows on its [`Probe`] which *site* it is working at: a vertex, and the outputs that the work is for.
//! - At each interruption point the [`supervisor`] charges the CPU time and the memory that were used since the last one
//!   to that site. It ends the run if a site or a view is past its limit, or if the worker has asked for that.
//! - The [`watchdog`] runs on the worker's own thread. It reads the others' CPU clocks, and notices one that comes to no
//!   interruption point or has aborted.
//! - [`Reads`] counts what an epoch reads, since work in proportion to that is no view's doing.
//! - [`advance`] tells a stage that works through its rows from one that may never end.
//! - [`pairs`] says which of the views that share a join have caused its cost.
//! - The threads take [`turns`] in a stage that does not fit in memory.
//! - [`Wiring`] says which views or which table a site works for.

mod abort;
mod advance;
mod courtesy;
mod pairs;
mod reads;
mod supervisor;
mod turns;
mod watchdog;
mod wiring;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicI64, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use freshet_protocol::Epoch;
use freshet_protocol::stop::Suspect;
use freshet_rows::Batch;

pub use self::abort::{catch_aborts, excuse_cpu_time};
use self::pairs::PairSample;
pub use self::reads::{CountingReader, Reads};
pub use self::supervisor::{Account, Allocated, supervise};
pub use self::watchdog::{LaneWatchdog, thread_cpu_time};
pub use self::wiring::Wiring;

/// In place of an output's number: the work is for all outputs, or for those in [`Details::outputs`].
const ALL_OUTPUTS: u32 = u32::MAX;
const LISTED_OUTPUTS: u32 = u32::MAX - 1;

/// A view is costly once it has taken one part in so many of the limit, beyond this much for each row that the epoch has read.
const LIMIT_PARTS: u32 = 4;
const ORDINARY_NANOS_PER_ROW: u64 = 25_000;
/// An epoch that is late because of a fork has one part in so many of the limit, since the other views wait for each further
/// suspect in turn. That ends after so many forks, or all ordinary views of a large epoch might follow.
const HURRIED_PARTS: u32 = 8;
const HURRIED_DELAYS_MAX: u32 = 8;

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
    /// The CPU time that a view may take on one lane in one epoch, however many rows that has.
    cpu: Duration,
    /// In a test, the CPU time that each interruption point stands for. No clock is read then.
    simulated_step: Option<Duration>,
    /// How many threads there are.
    threads: u64,
    /// The bytes that the running stage can have in memory, and how far a stage that is merely large may pass that.
    memory_room: AtomicU64,
    overdraft: u64,
    /// The team is a fork, and it is [frugal](freshet_protocol::engine::Layout::is_frugal).
    is_fork: AtomicBool,
    is_frugal: AtomicBool,
    /// The bytes that the lanes together have allocated in the running stages, and the part of those that is out of proportion to their reads.
    allocated: AtomicI64,
    excess: AtomicI64,
    /// A thread has the [`turns::Turn`].
    is_turn_taken: AtomicBool,
    /// The generation has ended, or a lane has halted, so the running stage is of no use.
    pub interrupted: AtomicBool,
    /// As [`Inspection::has_advanced`](freshet_protocol::engine::Inspection::has_advanced), until the watchdog passes it on.
    has_advanced: AtomicBool,
    /// As [`Watchdog::beware`](freshet_protocol::engine::Watchdog::beware).
    is_wary: AtomicBool,
    /// Until the watchdog passes it on.
    suspect: Mutex<Option<Suspect>>,
    /// The newest epoch that was open when views were last forked off or stopped, and how often that has happened since one
    /// of those epochs first was.
    delays: Mutex<(Epoch, u32)>,
}

/// What one thread shows of itself. The atomics are written by one thread at a time, and cost no more than plain fields.
#[derive(Default)]
pub struct Probe {
    mark: AtomicU64,
    /// One more than the join that is making far more pairs than it has rows, or zero.
    exploding: AtomicUsize,
    /// The running stage works on the pairs of such a join, here or on another lane. Nothing that it does is an [`advance`].
    is_in_explosion: AtomicBool,
    /// Of the running epoch.
    pub reads: Reads,
    /// Of sorted runs, by all runs of the lane.
    blocks_read: AtomicU64,
    /// In nanoseconds: all CPU time that the watchdog has seen, or that was charged in advance.
    cpu_nanos: AtomicU64,
    /// In nanoseconds: the CPU time that reviews have taken.
    review_nanos: AtomicU64,
    /// In nanoseconds: the CPU time that the watchdog has seen, and the lane has not charged to a site yet.
    uncharged: AtomicU64,
    /// In nanoseconds: what [`excuse_cpu_time`] has been told since the watchdog last looked.
    excused_nanos: AtomicU64,
    /// The same since the lane last charged CPU time.
    paging_nanos: AtomicU64,
    /// The CPU clock of the thread that is running the lane, or zero while none is.
    clock: AtomicI32,
    /// That thread is judging what it has used. The time for that is no view's.
    is_reviewing: AtomicBool,
    /// That thread is waiting for its [`turns::Turn`], so the time goes into another lane's work.
    is_waiting: AtomicBool,
    /// It has locked a lane in which others are working, so it must not wait for any of them.
    is_in_the_way: AtomicBool,
    /// That thread has aborted, and sleeps for ever.
    aborted: AtomicBool,
    details: Mutex<Details>,
}

#[derive(Default)]
struct Details {
    epoch: Epoch,
    wiring: Arc<Wiring>,
    outputs: Vec<u32>,
    /// Of the running epoch, by join.
    samples: BTreeMap<usize, PairSample>,
}

impl Limits {
    pub fn new(cpu: Duration, threads: usize) -> Limits {
        Limits { cpu, threads: threads as u64, ..Limits::default() }
    }

    /// Has each interruption point count as so much CPU time, so that a test's verdicts are the same on every machine.
    pub fn simulated(self, step: Duration) -> Limits {
        Limits { simulated_step: Some(step), ..self }
    }

    /// Views have been forked off or stopped while these epochs were open.
    pub fn note_delayed(&self, open: RangeInclusive<Epoch>) {
        let (newest, count) = &mut *lock(&self.delays);
        *count = if *open.start() <= *newest { *count + 1 } else { 1 };
        *newest = (*open.end()).max(*newest);
    }

    /// How often that has delayed an epoch.
    fn delays_of(&self, epoch: Epoch) -> u32 {
        let (newest, count) = *lock(&self.delays);
        if epoch <= newest { count } else { 0 }
    }

    /// The CPU time beyond which a view is costly, in an epoch that has read so many rows.
    fn cpu_allowance(&self, epoch: Epoch, rows: u64) -> Duration {
        let is_hurried = (1..=HURRIED_DELAYS_MAX).contains(&self.delays_of(epoch));
        let limit = if is_hurried { self.cpu / HURRIED_PARTS } else { self.cpu };
        limit.min(limit / LIMIT_PARTS + Duration::from_nanos(rows * ORDINARY_NANOS_PER_ROW))
    }

    /// Lets a stage that is merely large take so many bytes more than are left.
    pub fn with_overdraft(self, overdraft: u64) -> Limits {
        Limits { overdraft, ..self }
    }

    /// A stage begins, for which so many bytes of memory are left.
    pub fn begin_stage(&self, memory_room: u64, is_fork: bool, is_frugal: bool) {
        self.memory_room.store(memory_room, Relaxed);
        self.is_fork.store(is_fork, Relaxed);
        self.is_frugal.store(is_frugal, Relaxed);
    }

    /// What a stage has kept on a lane is in the meter from now on.
    pub fn end_stage(&self, allocated: Allocated) {
        self.allocated.fetch_sub(allocated.bytes, Relaxed);
        self.excess.fetch_sub(allocated.excess_bytes, Relaxed);
    }

    /// A generation begins, and no stage is running.
    pub fn restart(&self) {
        self.interrupted.store(false, Relaxed);
        self.allocated.store(0, Relaxed);
        self.excess.store(0, Relaxed);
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
        self.is_in_explosion.store(false, Relaxed);
        self.reads.copy_from(&Reads::default());
        self.uncharged.store(0, Relaxed);
        self.paging_nanos.store(0, Relaxed);
        self.is_reviewing.store(false, Relaxed);
        self.is_in_the_way.store(false, Relaxed);
    }

    /// Runs a task that other threads may be waiting for.
    pub fn in_the_way<T>(&self, task: impl FnOnce() -> T) -> T {
        self.is_in_the_way.store(true, Relaxed);
        let result = task();
        self.is_in_the_way.store(false, Relaxed);
        result
    }

    /// From now on the work is for all outputs of this vertex. Returns what to [`Probe::restore`] afterwards.
    #[inline]
    pub fn enter(&self, vertex: usize) -> Mark {
        let before = Mark(self.mark.load(Relaxed));
        self.restore(Mark::new(vertex, ALL_OUTPUTS));
        before
    }

    /// Runs a task that no view answers for.
    pub fn uncharged<T>(&self, task: impl FnOnce() -> T) -> T {
        freshet_limits::interruption_point();
        let before = Mark(self.mark.swap(0, Relaxed));
        let result = task();
        freshet_limits::interruption_point();
        self.restore(before);
        result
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

    /// Whether a thread is running the lane, and is not waiting for another.
    fn is_working(&self) -> bool {
        self.clock.load(Relaxed) != 0 && !self.is_waiting.load(Relaxed)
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

    /// A clock of the lane's CPU time, in nanoseconds. It advances only when the watchdog inspects the lane.
    #[inline]
    pub fn cpu_nanos(&self) -> u64 {
        self.cpu_nanos.load(Relaxed)
    }

    pub fn blocks_read(&self) -> u64 {
        self.blocks_read.load(Relaxed)
    }

    /// The part of [`Probe::cpu_nanos`] that went into reviews.
    pub fn review_nanos(&self) -> u64 {
        self.review_nanos.load(Relaxed)
    }

    /// Charges the present site with CPU time that it is about to cause on other lanes.
    pub fn charge_in_advance(&self, nanos: u64) {
        self.cpu_nanos.fetch_add(nanos, Relaxed);
        self.uncharged.fetch_add(nanos, Relaxed);
    }

    /// Notes that a join has made these pairs of stored rows that it had read before.
    pub fn sample_pairs(&self, join: usize, pairs: &Batch) {
        lock(&self.details).samples.entry(join).or_default().offer(pairs);
    }

    /// Notes that a join has made far more pairs than it has rows.
    pub fn explode(&self, join: usize) {
        self.exploding.store(join + 1, Relaxed);
        self.follow_explosion();
    }

    /// Notes that the rest of the stage works on the pairs of an exploding join.
    pub fn follow_explosion(&self) {
        self.is_in_explosion.store(true, Relaxed);
    }

    /// The operator that was receiving has returned.
    #[inline]
    pub fn calm(&self) {
        self.exploding.store(0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn five_culprits_in_one_epoch_are_found_within_half_of_the_limit() {
        let limits = Limits::new(Duration::from_secs(2), 1);
        let find = |_| {
            let took = limits.cpu_allowance(Epoch(7), 0);
            limits.note_delayed(Epoch(7)..=Epoch(9));
            took
        };
        assert_eq!((1..=5).map(find).sum::<Duration>(), Duration::from_millis(750));
        assert_eq!(limits.delays_of(Epoch(7)), 5);
        let millis = [0, 20_000, 1_000_000].map(|rows| limits.cpu_allowance(Epoch(10), rows).as_millis());
        assert_eq!(millis, [500, 1000, 2000], "a later epoch has the usual limits");
    }
}
