//! An engine's share of its process's [`Pool`] of threads. Each takes the most urgent task that can run, whatever its engine, lane,
//! stage or epoch. The [`board`] says which can run, and the [`floor`] which are urgent.
//!
//! A pool may have no threads, and then whoever waits for a task runs it. Tests can have it so with any number of lanes, and draw
//! the order of the tasks from a seed.

mod board;
mod floor;
mod hands;
mod pool;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::mpsc::Receiver;

use freshet_protocol::engine::EngineTimes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use self::board::{Need, Urgency};
use self::floor::ShiftId;
pub use self::hands::wake_promptly;
pub use self::pool::{Pool, waiting};
use crate::blame::Probe;

/// Calls of operators are handed out in tasks of about this many nanoseconds. Taking one costs a few microseconds.
const MORSEL_NANOS: u64 = 1_000_000;
/// In place of a task's length. It is short, and others wait for it.
pub const AT_ONCE: u64 = u64::MAX;

/// It is given its thread's probe and its need, and returns the tasks that follow from it. It must not panic.
type Work = Box<dyn FnOnce(&Arc<Probe>, &Need) -> Vec<Task> + Send>;

/// Those that are added or returned together go before all others if their lengths add up to little.
pub struct Task {
    pub urgency: Urgency,
    pub need: Need,
    pub work: Work,
}

pub struct Crew {
    pool: Pool,
    shift: ShiftId,
    /// Without the spare ones.
    pub threads: usize,
    /// One for each thread, spare or not.
    pub probes: Vec<Arc<Probe>>,
    dice: Option<Mutex<SmallRng>>,
}

/// None of its crew's tasks runs until this is dropped.
pub struct Pause<'a>(&'a Crew);

impl Crew {
    /// A fork gets threads of its own, which have the priority of the calling one.
    pub fn new(pool: &Pool, lanes: usize, is_fork: bool) -> Self {
        let own_hands = is_fork.then(|| Pool::start_hands(pool.threads(), usize::MAX));
        let (shift, probes) = pool.floor().open(lanes, own_hands);
        Self { pool: pool.clone(), shift, threads: pool.threads(), probes, dice: None }
    }

    /// Whoever waits for a task runs it.
    pub fn without_threads(lanes: usize) -> Self {
        Self::new(&Pool::without_threads(), lanes, false)
    }

    /// One thread that draws the sizes and the order of its tasks.
    pub fn drawn(seed: u64, lanes: usize) -> Self {
        let mut crew = Self::without_threads(lanes);
        crew.dice = Some(SmallRng::seed_from_u64(seed).into());
        crew
    }

    pub fn has_pool(&self) -> bool {
        self.pool.has_threads()
    }

    pub fn divides_lanes(&self) -> bool {
        self.has_pool() || self.dice.is_some()
    }

    /// How long a task should be. `None` if nothing is gained by dividing a lane's work.
    pub fn morsel_nanos(&self) -> Option<u64> {
        if self.has_pool() {
            return Some(MORSEL_NANOS);
        }
        // Lengths are measured, so only these two give the same tasks in every run.
        self.dice.as_ref().map(|dice| if dice.lock().random_bool(0.8) { 0 } else { u64::MAX })
    }

    pub fn add(&self, tasks: impl IntoIterator<Item = Task>) {
        let mut tasks = Vec::from_iter(tasks);
        if self.dice.is_some() {
            // A measured length must not decide what the dice mean.
            tasks.iter_mut().for_each(|task| task.urgency.nanos.0 = 0);
        }
        self.pool.change(None, |floor| floor.add(self.shift, tasks));
    }

    /// If a thread is idle, one of these lanes on which it could run a task with these claims at once.
    pub fn idle_lane(&self, mut lanes: impl Iterator<Item = usize>, claims: &[u32]) -> Option<usize> {
        if let Some(dice) = &self.dice {
            return lanes.find(|_| dice.lock().random_bool(0.5));
        }
        let mut floor = self.pool.floor();
        let (has_room, shift) = (self.has_pool() && floor.has_room(), floor.shift(self.shift));
        lanes.find(|lane| has_room && !shift.is_paused && shift.board.is_free(*lane, claims))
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
        self.pool.wait_while(|floor| floor.shift(self.shift).running > 0 || !floor.shift(self.shift).board.is_empty());
    }

    /// Waits for the running tasks.
    pub fn pause(&self) -> Pause<'_> {
        self.pool.floor().shift(self.shift).is_paused = true;
        self.pool.wait_while(|floor| floor.shift(self.shift).running > 0);
        Pause(self)
    }

    pub fn take_times(&self) -> EngineTimes {
        let mut floor = self.pool.floor();
        floor.count_time();
        std::mem::take(&mut floor.shift(self.shift).times)
    }

    /// Without a pool: runs a task on this thread, if there is any.
    pub fn run_one(&self) -> bool {
        let taken = {
            let mut floor = self.pool.floor();
            let board = &mut floor.shift(self.shift).board;
            let place = self.dice.as_ref().map_or_else(|| board.first(|_| true), |dice| board.draw(&mut dice.lock()));
            place.map(|place| board.take(place))
        };
        let Some((ticket, work)) = taken else { return false };
        let followers = work(&self.probes[0], &ticket.need);
        self.pool.floor().shift(self.shift).board.release(&ticket);
        self.add(followers);
        true
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        let _shift = self.pool.floor().shifts.remove(&self.shift);
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.pool.change(None, |floor| floor.shift(self.0.shift).is_paused = false);
    }
}
