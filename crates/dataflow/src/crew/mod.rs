//! An engine's threads. Each takes the most urgent task on the [`board`] that can run, whatever its lane, stage or epoch.
//!
//! With one thread there is no pool, and whoever waits for a task runs it. Tests can have it so with any number of lanes, and draw
//! the order of the tasks from a seed.

mod board;

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use freshet_protocol::engine::ThreadTimes;
use parking_lot::{Condvar, Mutex};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::{ThreadPool, ThreadPoolBuilder};

use self::board::Board;
pub use self::board::{Need, Urgency};
use crate::blame::{Probe, thread_cpu_time};

/// Expressions and chains of stateless nodes are evaluated by recursion.
const STACK_BYTES: usize = 64 << 20;
/// Calls of operators are handed out in tasks of about this many nanoseconds. Taking one costs a few microseconds.
const MORSEL_NANOS: u64 = 1_000_000;

/// It is given its thread's probe and its need, and returns the tasks that follow from it. It must not panic.
type Work = Box<dyn FnOnce(&Arc<Probe>, &Need) -> Vec<Task> + Send>;

pub struct Task {
    pub urgency: Urgency,
    pub need: Need,
    pub work: Work,
}

pub struct Crew {
    pool: Option<ThreadPool>,
    /// One for each thread.
    pub probes: Vec<Arc<Probe>>,
    shift: Mutex<Shift>,
    is_idle: Condvar,
}

struct Shift {
    board: Board<Work>,
    running: usize,
    is_paused: bool,
    dice: Option<SmallRng>,
    times: ThreadTimes,
    /// Since when a task has been running, or when that was last added to the times.
    busy_since: Option<Instant>,
}

/// No task runs until this is dropped.
pub struct Pause<'a>(&'a Arc<Crew>);

impl Crew {
    pub fn new(threads: usize, lanes: usize) -> Self {
        let pool = ThreadPoolBuilder::new().num_threads(threads).stack_size(STACK_BYTES).thread_name(|_| "crew".into());
        let (board, times) = (Board::new(lanes), ThreadTimes::default());
        Self {
            pool: (threads > 1).then(|| pool.build().expect("threads can be started")),
            probes: (0..threads).map(|_| Arc::default()).collect(),
            shift: Shift { board, running: 0, is_paused: false, dice: None, times, busy_since: None }.into(),
            is_idle: Condvar::new(),
        }
    }

    /// One thread that draws the sizes and the order of its tasks.
    pub fn drawn(seed: u64, lanes: usize) -> Self {
        let mut crew = Self::new(1, lanes);
        crew.shift.get_mut().dice = Some(SmallRng::seed_from_u64(seed));
        crew
    }

    pub fn has_pool(&self) -> bool {
        self.pool.is_some()
    }

    pub fn divides_lanes(&self) -> bool {
        self.has_pool() || self.shift.lock().dice.is_some()
    }

    /// How long a task should be. `None` if nothing is gained by dividing a lane's work.
    pub fn morsel_nanos(&self) -> Option<u64> {
        if self.has_pool() {
            return Some(MORSEL_NANOS);
        }
        // Lengths are measured, so only these two give the same tasks in every run.
        self.shift.lock().dice.as_mut().map(|dice| if dice.random_bool(0.8) { 0 } else { u64::MAX })
    }

    pub fn add(self: &Arc<Self>, tasks: impl IntoIterator<Item = Task>) {
        let mut shift = self.shift.lock();
        shift.add(tasks);
        let due = self.take_due(&mut shift);
        drop(shift);
        self.hand_out(due);
    }

    /// Waits for what some task sends.
    pub fn wait_for<T>(&self, outcome: &Receiver<T>) -> T {
        if self.has_pool() {
            return outcome.recv().expect("the task reports how it has ended");
        }
        loop {
            match outcome.try_recv() {
                Ok(outcome) => return outcome,
                Err(_) => assert!(self.run_one(), "the task reports how it has ended"),
            }
        }
    }

    /// Waits until no task is left.
    pub fn finish(&self) {
        while !self.has_pool() && self.run_one() {}
        self.is_idle.wait_while(&mut self.shift.lock(), |shift| shift.running > 0 || !shift.board.is_empty());
    }

    /// Waits for the running tasks.
    pub fn pause(self: &Arc<Self>) -> Pause<'_> {
        let mut shift = self.shift.lock();
        shift.is_paused = true;
        self.is_idle.wait_while(&mut shift, |shift| shift.running > 0);
        Pause(self)
    }

    pub fn take_times(&self) -> ThreadTimes {
        let mut shift = self.shift.lock();
        shift.note_busy_time();
        std::mem::take(&mut shift.times)
    }

    /// Without a pool: runs a task on this thread, if there is any.
    pub fn run_one(&self) -> bool {
        let taken = {
            let Shift { board, dice, .. } = &mut *self.shift.lock();
            board.take(dice.as_mut())
        };
        let Some((need, work)) = taken else { return false };
        let (followers, mut shift) = (work(&self.probes[0], &need), self.shift.lock());
        shift.board.release(&need);
        shift.add(followers);
        true
    }

    /// A task for each thread of the pool that has none, as far as there are any.
    fn take_due(&self, shift: &mut Shift) -> Vec<(Need, Work)> {
        let free = if shift.is_paused || !self.has_pool() { 0 } else { self.probes.len() - shift.running };
        let due = Vec::from_iter(std::iter::from_fn(|| shift.board.take(None)).take(free));
        shift.running += due.len();
        if shift.busy_since.is_some() != (shift.running > 0) {
            shift.note_busy_time();
        }
        if shift.running == 0 {
            self.is_idle.notify_all();
        }
        due
    }

    fn hand_out(self: &Arc<Self>, due: impl IntoIterator<Item = (Need, Work)>) {
        for task in due {
            let crew = Arc::clone(self);
            self.pool.as_ref().expect("only a pool is handed tasks").spawn(move || crew.work_on(task));
        }
    }

    /// Runs a task on this thread of the pool, and then whatever is due.
    fn work_on(self: &Arc<Self>, first: (Need, Work)) {
        let probe = &self.probes[rayon::current_thread_index().expect("this is a thread of the pool")];
        let (mut next, mut since) = (Some(first), (Instant::now(), thread_cpu_time()));
        while let Some((need, work)) = next {
            let followers = work(probe, &need);
            let (wall, cpu) = std::mem::replace(&mut since, (Instant::now(), thread_cpu_time()));
            let mut shift = self.shift.lock();
            shift.times.wall += (since.0 - wall).saturating_sub(Duration::from_nanos(probe.take_waited_nanos()));
            shift.times.cpu += since.1 - cpu;
            shift.running -= 1;
            shift.board.release(&need);
            shift.add(followers);
            let mut due = self.take_due(&mut shift).into_iter();
            drop(shift);
            next = due.next();
            self.hand_out(due);
        }
    }
}

impl Shift {
    fn add(&mut self, tasks: impl IntoIterator<Item = Task>) {
        for Task { mut urgency, need, work } in tasks {
            if self.dice.is_some() {
                // A measured length must not decide what the dice mean.
                urgency.nanos.0 = 0;
            }
            self.board.add(urgency, need, work);
        }
    }

    fn note_busy_time(&mut self) {
        let now = Instant::now();
        let since = std::mem::replace(&mut self.busy_since, (self.running > 0).then_some(now));
        self.times.busy += since.map_or(Duration::ZERO, |since| now - since);
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.shift.lock().is_paused = false;
        self.0.add([]);
    }
}
