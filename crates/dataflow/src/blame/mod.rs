//! Finds the views or the table that keep an epoch from finishing.
//!
//! A lane always shows on its [`Probe`] which *site* it is working at: a vertex, and the outputs that the work is for.
//! - At each interruption point the [`supervisor`] charges the CPU time and the memory that were used since the last one
//!   to that site. It ends the run if a site or a view is past its limit, or if the worker has asked for that.
//! - The [`watchdog`] runs on the worker's own thread. It reads the lanes' CPU clocks, and notices a lane that comes to no
//!   interruption point or has aborted.
//! - [`Credit`] raises the limits for work that is in proportion to the rows that an epoch reads.
//! - [`pace`] tells a view that is getting through costly rows from one that spins.
//! - [`pairs`] says which of the views that share a join have caused its cost.
//! - The lanes take [`turns`] in a stage that does not fit in memory.
//! - [`Wiring`] says which views or which table a site works for.

mod abort;
mod credit;
mod pace;
mod pairs;
mod supervisor;
mod turns;
mod watchdog;
mod wiring;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicI64, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use freshet_operators::ChangeId;
use freshet_protocol::stop::{Culprit, Suspect, Trial};
use freshet_protocol::{Epoch, ViewId};
use freshet_rows::Batch;

pub use self::abort::{catch_aborts, excuse_cpu_time};
pub use self::credit::{Credit, CreditedReader};
pub use self::pace::STEP_ROWS;
use self::pairs::PairSample;
pub use self::supervisor::{Account, supervise};
pub use self::watchdog::{LaneWatchdog, thread_cpu_time};
pub use self::wiring::Wiring;

/// In place of an output's number: the work is for all outputs, or for those in [`Details::outputs`].
const ALL_OUTPUTS: u32 = u32::MAX;
const LISTED_OUTPUTS: u32 = u32::MAX - 1;

/// No more stops than these lower the limit of one epoch. See [`Limits::cpu_limit`].
const DELAYS_MAX: usize = 3;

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
    /// In a test, the CPU time that each interruption point stands for. No clock is read then.
    simulated_step: Option<Duration>,
    /// How many lanes there are.
    lanes: u64,
    /// The bytes that the running stage can have in memory, and how far a stage that is merely large may pass that.
    memory_room: AtomicU64,
    overdraft: u64,
    /// The running stage is in a [`Trial`], and that [`Trial::limits_each_step`].
    is_on_trial: AtomicBool,
    limits_each_step: AtomicBool,
    /// The views of its [`Trial::irreplaceable`].
    irreplaceable: Mutex<BTreeSet<ViewId>>,
    /// The bytes that the lanes together have allocated in the running stage, and the part of those that has no credit.
    allocated: AtomicI64,
    unearned: AtomicI64,
    turns: turns::Turns,
    /// The generation has ended, or a lane has halted, so the running stage is of no use.
    pub interrupted: AtomicBool,
    /// Until the watchdog passes it on.
    suspect: Mutex<Option<Suspect>>,
    /// From the last stage that took long.
    costly: Mutex<Option<credit::CostlyViews>>,
    /// For the latest stops, the newest epoch that was open then, and so is late already. Each is filed under the number of
    /// views that were stopped after it, since every lane tells of it.
    delays: Mutex<BTreeMap<usize, Epoch>>,
    /// The views that have taken long in some stage, and have finished it.
    slow_views: Mutex<BTreeSet<ViewId>>,
}

/// What one lane shows of itself. The atomics are written by one thread at a time, and cost no more than plain fields.
#[derive(Default)]
pub struct Probe {
    mark: AtomicU64,
    /// One more than the join that is making far more pairs than it has rows, or zero.
    exploding: AtomicUsize,
    /// The rows of a step of a [`Trial`] that has begun, until the supervisor notices that. Otherwise zero.
    new_step_rows: AtomicUsize,
    /// The one [`ChangeId`] that the work is for, or zero.
    cause: AtomicUsize,
    /// Of the running epoch.
    pub credit: Credit,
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
    /// The CPU clock of the thread that is running the lane, or zero while none is.
    clock: AtomicI32,
    /// That thread is judging what it has used. The time for that is no view's.
    is_reviewing: AtomicBool,
    /// That thread is waiting for its [`turns::Turn`], so the time goes into another lane's work.
    is_waiting: AtomicBool,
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
    pub fn new(cpu: Duration, lanes: usize) -> Limits {
        Limits { cpu, lanes: lanes as u64, ..Limits::default() }
    }

    /// Has each interruption point count as so much CPU time, so that a test's verdicts are the same on every machine.
    pub fn simulated(self, step: Duration) -> Limits {
        Limits { simulated_step: Some(step), ..self }
    }

    /// A view has been stopped while this epoch was open, which makes so many `stopped` views.
    pub fn note_delayed(&self, epoch: Epoch, stopped: usize) {
        let mut delays = lock(&self.delays);
        delays.retain(|number, _| *number <= stopped);
        delays.entry(stopped).and_modify(|newest| *newest = epoch.max(*newest)).or_insert(epoch);
        if delays.len() > DELAYS_MAX {
            delays.pop_first();
        }
    }

    /// The CPU time that a culprit may take in an epoch, besides the credit for the epoch's rows.
    ///
    /// The runaways of one epoch are found one after another, and the other views wait for them all. So the limit is halved
    /// once two have been found, and again after the third. A view that is known to be slow and yet to finish keeps all of it.
    fn cpu_limit(&self, epoch: Epoch, culprit: &Culprit) -> Duration {
        if self.limits_each_step.load(Relaxed) {
            return self.cpu;
        }
        let is_known_slow = || match culprit {
            Culprit::Views(views) => views.iter().any(|view| lock(&self.slow_views).contains(view)),
            Culprit::Table(_) => false,
        };
        let delays = lock(&self.delays).values().filter(|newest| epoch <= **newest).count();
        if delays > 1 && !is_known_slow() { self.cpu / (1 << (delays - 1)) } else { self.cpu }
    }

    /// How much credit the rows may have that operators have gathered and not worked on.
    pub fn gathered_nanos_max(&self) -> u64 {
        credit::gathered_nanos_max(self.cpu)
    }

    /// Lets a stage that is merely large take so many bytes more than are left.
    pub fn with_overdraft(self, overdraft: u64) -> Limits {
        Limits { overdraft, ..self }
    }

    /// A stage begins, for which so many bytes of memory are left.
    pub fn begin_stage(&self, memory_room: u64, trial: Option<&Trial>) {
        self.memory_room.store(memory_room, Relaxed);
        self.is_on_trial.store(trial.is_some(), Relaxed);
        self.limits_each_step.store(trial.is_some_and(Trial::limits_each_step), Relaxed);
        let views = trial.iter().flat_map(|trial| &trial.irreplaceable).flat_map(|culprit| match culprit {
            Culprit::Views(views) => &views[..],
            Culprit::Table(_) => &[],
        });
        *lock(&self.irreplaceable) = views.copied().collect();
        self.allocated.store(0, Relaxed);
        self.unearned.store(0, Relaxed);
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
        self.new_step_rows.store(0, Relaxed);
        self.cause.store(0, Relaxed);
        self.credit.copy_from(&Credit::default());
        self.uncharged.store(0, Relaxed);
        self.is_reviewing.store(false, Relaxed);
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

    /// A step begins that has the limits to itself. `cause` is the one change that all of it is for.
    pub fn begin_step(&self, rows: usize, cause: Option<ChangeId>) {
        freshet_limits::interruption_point();
        self.cause.store(cause.map_or(0, |cause| cause.0), Relaxed);
        self.new_step_rows.store(rows.max(1), Relaxed);
    }

    /// The rest of the step is not for one change.
    pub fn end_cause(&self) {
        freshet_limits::interruption_point();
        self.cause.store(0, Relaxed);
    }

    /// Notes that a join has made these pairs of stored rows that it had read before.
    pub fn sample_pairs(&self, join: usize, pairs: &Batch) {
        lock(&self.details).samples.entry(join).or_default().offer(pairs);
    }

    /// Notes that a join has made far more pairs than it has rows.
    pub fn explode(&self, join: usize) {
        self.exploding.store(join + 1, Relaxed);
    }

    /// The operator that was receiving has returned.
    #[inline]
    pub fn calm(&self) {
        self.exploding.store(0, Relaxed);
    }

    fn allowance(&self, limits: &Limits) -> Duration {
        self.credit.cpu_allowance(limits.cpu)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Five runaways in one epoch once took five times the limit to find.
    #[test]
    fn culprits_one_by_one() {
        let limits = Limits::new(Duration::from_secs(2), 1);
        let find = |view| {
            let took = limits.cpu_limit(Epoch(7), &Culprit::Views(vec![ViewId(view)]));
            limits.note_delayed(Epoch(7), view as usize);
            took
        };
        assert_eq!((1..=5).map(find).sum::<Duration>(), Duration::from_secs(6));
    }

    #[test]
    fn runaway_stops_slow_neighbour() {
        let limits = Limits::new(Duration::from_secs(2), 2);
        limits.note_delayed(Epoch(3), 1);
        (0..2).for_each(|_lane| limits.note_delayed(Epoch(7), 2));
        assert_eq!(limits.cpu_limit(Epoch(7), &Culprit::Views(vec![ViewId(1)])), Duration::from_secs(2));
    }

    #[test]
    fn only_an_epoch_that_two_stops_have_delayed_has_a_lower_limit_and_not_for_views_known_to_be_slow() {
        let limits = Limits::new(Duration::from_secs(2), 1);
        let seconds = |epoch, view| limits.cpu_limit(Epoch(epoch), &Culprit::Views(vec![ViewId(view)])).as_secs();
        assert_eq!(seconds(7, 1), 2);
        (1..=2).for_each(|stopped| limits.note_delayed(Epoch(7), stopped));
        lock(&limits.slow_views).insert(ViewId(2));
        assert_eq!([seconds(7, 1), seconds(7, 2), seconds(8, 1)], [1, 2, 2]);
    }
}
