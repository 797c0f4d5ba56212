//! The threads that compute for all engines of one process. The [`Floor`] says which task is next.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use freshet_protocol::engine::{SharedThreads, ThreadTimes};
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::floor::{Due, Floor, Post};
use super::hands::{Hands, Schedule};
use crate::blame::thread_cpu_time;

thread_local! {
    /// For how long this thread's task has [waited for another thread](waiting).
    static WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Clones are handles on the same threads.
#[derive(Clone)]
pub struct Pool(Arc<Shared>);

struct Shared {
    threads: usize,
    floor: Mutex<Floor>,
    /// Some engine has no running task any more.
    is_idle: Condvar,
    schedules: Vec<Schedule>,
}

/// Wakes a thread for its task.
pub struct Handed(Pool, Post);

/// Runs something that waits for another thread of the process. That time is no sign of a slow processor.
pub fn waiting<T>(wait: impl FnOnce() -> T) -> T {
    let (began, outcome) = (Instant::now(), wait());
    WAITED.set(WAITED.get() + began.elapsed());
    outcome
}

impl Pool {
    /// With so many threads, and at most `spares_max` that take urgent tasks while all those are busy.
    pub fn new(threads: usize, spares_max: usize) -> Self {
        assert!(threads > 0, "a pool needs a thread");
        Self::of(threads, threads + spares_max.min(threads + 2))
    }

    /// Whoever waits for a task must run it.
    pub(super) fn without_threads() -> Self {
        Self::of(1, 0)
    }

    fn of(threads: usize, all: usize) -> Self {
        let floor = Floor::new(threads, Self::start_hands(all, threads));
        Self(
            Shared { threads, schedules: floor.hands.schedules(), floor: floor.into(), is_idle: Condvar::new() }.into(),
        )
    }

    pub(super) fn start_hands(count: usize, first_spare: usize) -> Hands<Handed> {
        Hands::start(count, first_spare, |Handed(pool, post)| pool.work_at(post))
    }

    /// Without the spare ones.
    pub fn threads(&self) -> usize {
        self.0.threads
    }

    pub(super) fn has_threads(&self) -> bool {
        !self.0.schedules.is_empty()
    }

    pub(super) fn floor(&self) -> MutexGuard<'_, Floor> {
        self.0.floor.lock()
    }

    /// Waits for an engine's running tasks, as long as this holds.
    pub(super) fn wait_while(&self, holds: impl FnMut(&mut Floor) -> bool) {
        self.0.is_idle.wait_while(&mut self.floor(), holds);
    }

    /// Makes a change, and starts the tasks that are then due. It returns the one for the thread that was at `awake`, if any.
    pub(super) fn change(&self, mut awake: Option<Post>, change: impl FnOnce(&mut Floor)) -> Option<Due> {
        let (mut floor, mut own) = (self.floor(), None);
        let mut others: Vec<(Sender<Handed>, Post)> = Vec::new();
        floor.count_time();
        change(&mut floor);
        while let Some(due) = floor.next(awake) {
            let Post { shift, is_fork, hand } = due.post;
            if awake.take_if(|it| (it.is_fork, it.hand) == (is_fork, hand) && (!is_fork || it.shift == shift)).is_some()
            {
                own = Some(due);
            } else {
                others.push((floor.hands_of(due.post).expect("it was just given one").inbox(hand), due.post));
                floor.unstarted.push(due);
            }
        }
        let own = own.or_else(|| floor.take_over(awake?));
        drop(floor);
        for (inbox, post) in others {
            inbox.send(Handed(self.clone(), post)).expect("no task panics");
        }
        own
    }

    /// Runs a task on this thread, and then whatever is due.
    fn work_at(&self, post: Post) {
        let mut next = self.floor().start(post);
        let mut since = (Instant::now(), thread_cpu_time());
        while let Some(Due { post, ticket, work, probe }) = next {
            let followers = work(&probe, &ticket.need);
            let (wall, cpu) = std::mem::replace(&mut since, (Instant::now(), thread_cpu_time()));
            let (wall, cpu) = ((since.0 - wall).saturating_sub(WAITED.take()), since.1 - cpu);
            next = self.change(Some(post), |floor| {
                // A fork's low priority would make any processor seem slow.
                if !post.is_fork {
                    (floor.times.wall, floor.times.cpu) = (floor.times.wall + wall, floor.times.cpu + cpu);
                }
                floor.end(post, &ticket);
                floor.add(post.shift, followers);
                if let Some(shift) = floor.shifts.get_mut(&post.shift) {
                    shift.times.cpu += cpu;
                    if shift.running == 0 {
                        self.0.is_idle.notify_all();
                    }
                }
            });
        }
    }
}

impl SharedThreads for Pool {
    fn times(&self) -> ThreadTimes {
        let (queued, mut floor) = (self.0.schedules.iter().map(Schedule::queued).sum(), self.floor());
        floor.count_time();
        ThreadTimes { queued, ..floor.times }
    }
}
