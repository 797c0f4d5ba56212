//! An engine's threads. Each takes the most urgent task on the [`board`] that can run, whatever its lane, stage or epoch.
//!
//! A long task can't be interrupted, and all other workers may be waiting for a short stage of an older epoch. So the pool has a few
//! spare threads, which take such stages while the others are busy with later epochs. The system then shares the cores among them.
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

/// There is a spare thread for so many others.
const THREADS_PER_SPARE: usize = 4;

/// It is given its thread's probe and its need, and returns the tasks that follow from it. It must not panic.
type Work = Box<dyn FnOnce(&Arc<Probe>, &Need) -> Vec<Task> + Send>;

pub struct Task {
    pub urgency: Urgency,
    pub need: Need,
    pub work: Work,
}

pub struct Crew {
    pool: Option<ThreadPool>,
    /// Without the spare ones.
    pub threads: usize,
    /// One for each thread, spare or not.
    pub probes: Vec<Arc<Probe>>,
    shift: Mutex<Shift>,
    is_idle: Condvar,
}

struct Shift {
    board: Board<Work>,
    /// In order.
    running: Vec<Urgency>,
    is_paused: bool,
    dice: Option<SmallRng>,
    times: ThreadTimes,
    /// What the spare threads have taken from the others. That is no sign of a slow processor.
    overlap: Duration,
    /// Up to when those two count the running tasks.
    counted: Instant,
}

/// No task runs until this is dropped.
pub struct Pause<'a>(&'a Arc<Crew>);

impl Crew {
    pub fn new(threads: usize, lanes: usize) -> Self {
        let all = if threads > 1 { threads + threads.div_ceil(THREADS_PER_SPARE) } else { 1 };
        let pool = ThreadPoolBuilder::new().num_threads(all).stack_size(STACK_BYTES).thread_name(|_| "crew".into());
        let (running, is_paused, dice, times, overlap) = Default::default();
        let shift =
            Shift { board: Board::new(lanes), running, is_paused, dice, times, overlap, counted: Instant::now() };
        Self {
            pool: (all > 1).then(|| pool.build().expect("threads can be started")),
            threads,
            probes: (0..all).map(|_| Arc::default()).collect(),
            shift: shift.into(),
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
            static N: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("TRIAL_MORSEL").map_or(MORSEL_NANOS, |it| it.parse().unwrap()));
            return Some(*N).filter(|it| *it > 0);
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

    /// If a thread is idle, one of these lanes on which it could run a task with these claims at once.
    pub fn idle_lane(&self, mut lanes: impl Iterator<Item = usize>, claims: &[u32]) -> Option<usize> {
        let Shift { board, running, dice, is_paused, .. } = &mut *self.shift.lock();
        match dice {
            Some(dice) => lanes.find(|_| dice.random_bool(0.5)),
            None if self.has_pool() && !*is_paused && running.len() < self.threads => {
                lanes.find(|lane| board.is_free(*lane, claims))
            }
            None => None,
        }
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
        self.is_idle.wait_while(&mut self.shift.lock(), |shift| !shift.running.is_empty() || !shift.board.is_empty());
    }

    /// Waits for the running tasks.
    pub fn pause(self: &Arc<Self>) -> Pause<'_> {
        let mut shift = self.shift.lock();
        shift.is_paused = true;
        self.is_idle.wait_while(&mut shift, |shift| !shift.running.is_empty());
        Pause(self)
    }

    pub fn take_times(&self) -> ThreadTimes {
        let mut shift = self.shift.lock();
        shift.count_time(self.threads);
        let times = std::mem::take(&mut shift.times);
        ThreadTimes { wall: times.wall.saturating_sub(std::mem::take(&mut shift.overlap)), ..times }
    }

    /// Without a pool: runs a task on this thread, if there is any.
    pub fn run_one(&self) -> bool {
        let taken = {
            let Shift { board, dice, .. } = &mut *self.shift.lock();
            board.take(None, dice.as_mut())
        };
        let Some((_, need, work)) = taken else { return false };
        let (followers, mut shift) = (work(&self.probes[0], &need), self.shift.lock());
        shift.board.release(&need);
        shift.add(followers);
        true
    }

    /// A task for each thread of the pool that has none, as far as there are any.
    fn take_due(&self, shift: &mut Shift) -> Vec<(Urgency, Need, Work)> {
        shift.count_time(self.threads);
        let mut due = Vec::new();
        while self.has_pool()
            && !shift.is_paused
            && shift.running.len() < self.probes.len()
            && let Some(task) = shift.board.take(shift.running.get(self.threads - 1).copied(), None)
        {
            shift.running.insert(shift.running.partition_point(|it| *it < task.0), task.0);
            due.push(task);
        }
        trial_line(format_args!("S {} {} {} {}", micros(Instant::now()), shift.running.len().min(self.threads), u8::from(!shift.board.is_empty()), u8::from(shift.is_paused)));
        if shift.running.is_empty() {
            self.is_idle.notify_all();
        }
        due
    }

    fn hand_out(self: &Arc<Self>, due: impl IntoIterator<Item = (Urgency, Need, Work)>) {
        for task in due {
            let crew = Arc::clone(self);
            self.pool.as_ref().expect("only a pool is handed tasks").spawn(move || crew.work_on(task));
        }
    }

    /// Runs a task on this thread of the pool, and then whatever is due.
    fn work_on(self: &Arc<Self>, first: (Urgency, Need, Work)) {
        let probe = &self.probes[rayon::current_thread_index().expect("this is a thread of the pool")];
        let (mut next, mut since) = (Some(first), (Instant::now(), thread_cpu_time()));
        while let Some((urgency, need, work)) = next {
            let followers = work(probe, &need);
            let (wall, cpu) = std::mem::replace(&mut since, (Instant::now(), thread_cpu_time()));
            let mut shift = self.shift.lock();
            shift.times.wall += (since.0 - wall).saturating_sub(Duration::from_nanos(probe.take_waited_nanos()));
            shift.times.cpu += since.1 - cpu;
            shift.count_time(self.threads);
            let position = shift.running.partition_point(|it| *it < urgency);
            shift.running.remove(position);
            trial(wall, since.0, since.1 - cpu, &need);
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

    /// To be called before the running tasks change.
    fn count_time(&mut self, threads: usize) {
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut self.counted, now);
        self.times.busy += passed * u32::from(!self.running.is_empty());
        self.overlap += passed * self.running.len().saturating_sub(threads) as u32;
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.shift.lock().is_paused = false;
        self.0.add([]);
    }
}

thread_local! { pub static LABEL: std::cell::Cell<(u64, i64, u64)> = const { std::cell::Cell::new((0, -1, 0)) }; }
static START: std::sync::LazyLock<Instant> = std::sync::LazyLock::new(Instant::now);
static FILE: std::sync::LazyLock<Option<Mutex<std::io::BufWriter<std::fs::File>>>> = std::sync::LazyLock::new(|| {
    let path = format!("{}.{}", std::env::var("TRIAL_TRACE").ok()?, std::process::id());
    Some(std::io::BufWriter::with_capacity(1 << 16, std::fs::File::create(path).unwrap()).into())
});
fn micros(at: Instant) -> u128 { at.saturating_duration_since(*START).as_micros() }
fn trial_line(line: std::fmt::Arguments) { use std::io::Write; if let Some(file) = &*FILE { _ = writeln!(file.lock(), "{line}"); } }
fn trial(from: Instant, to: Instant, cpu: Duration, need: &Need) {
    let (epoch, stage, nanos) = LABEL.replace((0, -1, 0));
    let (kind, lane) = match need { Need::Nothing => ("sort", 0), Need::Part(lane, claims) if claims.is_empty() => ("open", *lane), Need::Part(lane, _) => ("morsel", *lane), Need::Lane(lane) => ("lane", *lane) };
    trial_line(format_args!("T {} {} {} {epoch} {stage} {kind} {lane} {}", micros(from), micros(to), cpu.as_micros(), nanos / 1000));
}
