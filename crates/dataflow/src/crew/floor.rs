//! Decides which of a process's tasks start, whatever their engines.
//!
//! A task can't be interrupted, and all other workers may be waiting for one that is not running yet. So beyond the threads that the
//! process is meant to use there are *spare* ones, and the system then shares the cores among them. In this order, a task starts:
//! 1. if it is brief, unless so many brief ones are running already;
//! 2. if its engine has none running, so that no team starves, however old the epochs of another are;
//! 3. if it would be among the running ones, had all started in the order of their epochs. Only a few spare threads are for these.
//!
//! A fork's tasks count for none of that. It has threads of a low priority, and uses one and as many as the others leave unused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshet_protocol::engine::{EngineTimes, ThreadTimes};

use super::board::{Board, Place, Ticket};
use super::hands::Hands;
use super::pool::Handed;
use super::{AT_ONCE, Task, Work};
use crate::blame::Probe;

/// Tasks that come together are brief if they are expected to take at most this long in all. None is once it has run for longer.
const BRIEF: Duration = Duration::from_millis(4);
/// There is a spare thread for older epochs for so many others.
const THREADS_PER_SPARE: usize = 4;

/// The number of a [`Shift`].
pub type ShiftId = u64;

pub struct Floor {
    /// Without the spare ones.
    threads: usize,
    pub hands: Hands<Handed>,
    pub shifts: BTreeMap<ShiftId, Shift>,
    running: Vec<Running>,
    /// Those among them whose threads have yet to wake up.
    pub unstarted: Vec<Due>,
    /// Counts the tasks and the shifts.
    serial: u64,
    pub times: ThreadTimes,
    /// Up to when the times count the running tasks.
    counted: Instant,
}

/// One engine's part of the floor.
pub struct Shift {
    pub board: Board<Work>,
    probes: Vec<Arc<Probe>>,
    /// Only a fork has them.
    own_hands: Option<Hands<Handed>>,
    pub running: usize,
    pub is_paused: bool,
    /// When one of its tasks last started.
    served: Instant,
    pub times: EngineTimes,
}

struct Running {
    post: Post,
    place: Place,
    began: Instant,
}

/// Where a task runs.
#[derive(Clone, Copy, PartialEq)]
pub struct Post {
    pub shift: ShiftId,
    pub is_fork: bool,
    pub hand: usize,
}

/// A task that has been given a thread.
pub struct Due {
    pub post: Post,
    pub ticket: Ticket,
    pub work: Work,
    pub probe: Arc<Probe>,
}

impl Floor {
    pub fn new(threads: usize, hands: Hands<Handed>) -> Self {
        let (shifts, running, unstarted, serial, times) = Default::default();
        Self { threads, hands, shifts, running, unstarted, serial, times, counted: Instant::now() }
    }

    pub fn open(&mut self, lanes: usize, own_hands: Option<Hands<Handed>>) -> (ShiftId, Vec<Arc<Probe>>) {
        let probes =
            Vec::from_iter((0..own_hands.as_ref().unwrap_or(&self.hands).len().max(1)).map(|_| Arc::default()));
        let ((running, is_paused, times), id, board) = (Default::default(), self.serial, Board::new(lanes));
        let shift = Shift { board, probes: probes.clone(), own_hands, running, is_paused, served: self.counted, times };
        self.serial += 1;
        self.shifts.insert(id, shift);
        (id, probes)
    }

    pub fn shift(&mut self, id: ShiftId) -> &mut Shift {
        self.shifts.get_mut(&id).expect("its crew is there")
    }

    pub fn add(&mut self, id: ShiftId, tasks: Vec<Task>) {
        let nanos = tasks.iter().map(|task| task.urgency.nanos.0).filter(|nanos| *nanos != AT_ONCE);
        // Without threads, a measured length must not decide which epoch goes first.
        let are_long = self.hands.len() == 0 || Duration::from_nanos(nanos.sum()) > BRIEF;
        for Task { urgency, need, work } in tasks {
            self.serial += 1;
            let is_long = are_long && (urgency.nanos.0 != AT_ONCE || self.hands.len() == 0) || urgency.epoch.is_none();
            let place = Place { is_long, urgency, serial: self.serial };
            self.shift(id).board.add(place, need, work);
        }
    }

    /// Whether a thread that is not a spare one has nothing to do.
    pub fn has_room(&self) -> bool {
        self.running.len() < self.threads
    }

    pub fn hands_of(&mut self, post: Post) -> Option<&mut Hands<Handed>> {
        if post.is_fork { self.shifts.get_mut(&post.shift)?.own_hands.as_mut() } else { Some(&mut self.hands) }
    }

    /// A task has ended. It may have had the last handle on its crew.
    pub fn end(&mut self, post: Post, ticket: &Ticket) {
        self.running.retain(|running| running.post != post);
        self.hands_of(post).into_iter().for_each(|hands| hands.set_idle(post.hand, true));
        if let Some(shift) = self.shifts.get_mut(&post.shift) {
            shift.running -= 1;
            shift.board.release(ticket);
        }
    }

    /// The next task to start. The thread that was at `awake` gets it if it can, unless that is a spare one.
    pub fn next(&mut self, awake: Option<Post>) -> Option<Due> {
        let (id, place) = self.next_of_teams().or_else(|| self.next_of_forks())?;
        let is_fork = self.shifts[&id].own_hands.is_some();
        let awake = awake.filter(|it| it.hand < self.threads && it.is_fork == is_fork && (!is_fork || it.shift == id));
        let mut post = Post { shift: id, is_fork, hand: 0 };
        let hands = self.hands_of(post)?;
        post.hand = awake.map(|it| it.hand).or(hands.first_idle())?;
        hands.set_idle(post.hand, false);
        self.running.push(Running { post, place, began: self.counted });
        let (now, shift) = (self.counted, self.shift(id));
        let (ticket, work) = shift.board.take(place);
        (shift.running, shift.served) = (shift.running + 1, now);
        Some(Due { post, ticket, work, probe: Arc::clone(&shift.probes[post.hand]) })
    }

    /// The task for a thread that has woken up, unless another has [taken it over](Floor::take_over).
    pub fn start(&mut self, post: Post) -> Option<Due> {
        self.unstarted.extract_if(.., |due| due.post == post).next()
    }

    /// Gives the idle thread that was at `awake` a task whose own thread has yet to wake up. That can take a virtual machine
    /// milliseconds, and a stage would wait for the slowest of many such wake-ups.
    pub fn take_over(&mut self, awake: Post) -> Option<Due> {
        let may_take = !awake.is_fork && awake.hand < self.threads;
        let index = self.unstarted.iter().position(|due| may_take && !due.post.is_fork)?;
        let probe = Arc::clone(&self.shifts.get(&self.unstarted[index].post.shift)?.probes[awake.hand]);
        let due = self.unstarted.remove(index);
        let post = Post { hand: awake.hand, ..due.post };
        self.hands.set_idle(due.post.hand, true);
        self.hands.set_idle(post.hand, false);
        self.running.iter_mut().filter(|running| running.post == due.post).for_each(|running| running.post = post);
        Some(Due { post, probe, ..due })
    }

    fn of_teams(&self) -> impl Iterator<Item = &Running> {
        self.running.iter().filter(|running| !running.post.is_fork)
    }

    fn next_of_teams(&self) -> Option<(ShiftId, Place)> {
        self.hands.first_idle()?;
        let is_brief = |it: &&Running| !it.place.is_long && self.counted - it.began <= BRIEF;
        let (all, brief) = (self.of_teams().count(), self.of_teams().filter(is_brief).count());
        let has_spare = all < self.threads + self.threads.div_ceil(THREADS_PER_SPARE);
        let is_in_turn = |place: Place| {
            let is_ahead = |it: &&Running| is_brief(it) || it.place.urgency.epoch <= place.urgency.epoch;
            all < self.threads || has_spare && self.of_teams().filter(is_ahead).count() < self.threads
        };
        let mut best = None;
        for (&id, shift) in self.shifts.iter().filter(|(_, shift)| shift.own_hands.is_none() && !shift.is_paused) {
            let is_starving = shift.running == 0;
            let rank = |place: Place| (place.is_long, !is_starving, is_starving.then_some(shift.served), place);
            let is_due =
                |place: Place| is_starving || if place.is_long { is_in_turn(place) } else { brief < self.threads };
            let first = shift.board.first(|place| best.is_none_or(|(best, _)| rank(place) < best) && is_due(place));
            best = first.map(|place| (rank(place), id)).or(best);
        }
        best.map(|((.., place), id)| (id, place))
    }

    fn next_of_forks(&self) -> Option<(ShiftId, Place)> {
        let forks = self.shifts.iter().filter(|(_, shift)| shift.own_hands.is_some() && !shift.is_paused);
        let forks = forks.filter(|(_, shift)| shift.running == 0 || self.has_room());
        let firsts = forks.filter_map(|(id, shift)| Some((shift.running, *id, shift.board.first(|_| true)?)));
        firsts.min().map(|(_, id, place)| (id, place))
    }

    /// To be called before the running tasks change.
    pub fn count_time(&mut self) {
        let now = Instant::now();
        let (passed, of_teams) = (now - std::mem::replace(&mut self.counted, now), self.of_teams().count());
        self.times.busy += passed * u32::from(of_teams > 0);
        self.times.overlap += passed * of_teams.saturating_sub(self.threads) as u32;
        for shift in self.shifts.values_mut().filter(|shift| shift.running > 0) {
            let sharers = if shift.own_hands.is_some() { self.running.len() } else { of_teams };
            shift.times.busy += passed;
            shift.times.of_threads += passed * (shift.running * self.threads) as u32 / sharers.max(self.threads) as u32;
        }
    }
}
