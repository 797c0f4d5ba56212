//! Measures what each vnode costs, and proposes a move when the members have been uneven for a while.
//!
//! The measure is time on the clock, so a hot vnode and a slower machine look alike, and both are helped by giving up vnodes.

use std::time::Duration;

use freshet_placement::{Cost, Relief, relieve};
use freshet_protocol::trace::{LOADS_INTERVAL, VnodeLoad};
use freshet_protocol::{Rank, VNODES};
use tokio::time::Instant;

use super::{MoveCost, Roster};
use crate::Config;
use crate::log::Members;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The same worker must be uneven in this many windows in a row.
const WINDOWS_MIN: u32 = 2;
/// Every move pauses the results briefly. After each few in a row, twice as many windows are needed.
const MOVES_FOR_DOUBLING: u32 = 3;
const DOUBLINGS_MAX: u32 = 4;
/// Moves are in a row if there is less than this between them.
const MOVES_FORGOTTEN_AFTER: Duration = Duration::from_secs(300);
/// Time is evened out only if some worker is this busy, and state only if some worker has this much.
const BUSY_MIN: f64 = 0.5;
const STATE_BYTES_MIN: u64 = 256 * 1024 * 1024;
/// Where moves are costly, it must be this busy, or have state for half of its memory.
const COSTLY_BUSY_MIN: f64 = 0.8;
/// In a team that spills, nothing is measured for this many windows after a change of placement. The vnodes that moved
/// are slow until their keys are cached again, and moving them once more would only make others slow.
const WARM_UP_WINDOWS: u32 = 5;

/// The measurements of one window, within one generation.
struct Window {
    began: Instant,
    sampled: Instant,
    samples: u32,
    /// By rank: the sum of its sampled shares of busy time.
    busy: Vec<f64>,
    /// By vnode: the sum of its reported times, the number of reports, and its newest size.
    vnodes: Vec<(Duration, u32, u64)>,
}

impl Window {
    fn new(now: Instant) -> Window {
        Window { began: now, sampled: now, samples: 0, busy: Vec::new(), vnodes: vec![Default::default(); VNODES] }
    }

    /// In threads and bytes. What a worker does for no vnode, such as reading input, is dealt out evenly
    /// among its vnodes, up to what every worker does for each. The rest follows their own times, since it is the later
    /// processing of what they have put out.
    fn costs(&self, members: &Members, move_cost: MoveCost) -> Vec<Cost> {
        let own_time = |vnode: usize| {
            let (time, reports, _) = self.vnodes[vnode];
            time.div_duration_f64(LOADS_INTERVAL * reports.max(1))
        };
        // By rank: its vnodes' number, time and state.
        let mut sums = vec![(0.0, 0.0, 0); members.workers.len()];
        for (vnode, owner) in members.owners.iter().enumerate() {
            let (count, time, state) = sums[owner.index()];
            sums[owner.index()] = (count + 1.0, time + own_time(vnode), self.vnodes[vnode].2.saturating_add(state));
        }
        let busy = |rank: usize| self.busy[rank] / f64::from(self.samples);
        let is_cheap = move_cost == MoveCost::Low;
        let time_matters = (0..sums.len()).any(|rank| busy(rank) > if is_cheap { BUSY_MIN } else { COSTLY_BUSY_MIN });
        let state_matters = (sums.iter().zip(&members.workers))
            .any(|(&(_, _, state), worker)| state > STATE_BYTES_MIN && (is_cheap || state > worker.memory_budget / 2));
        let total = |rank: usize| busy(rank) * f64::from(members.workers[rank].threads);
        let overhead = |rank: usize| (total(rank) - sums[rank].1).max(0.0) / sums[rank].0;
        let common = (0..sums.len()).filter(|&rank| sums[rank].0 > 0.0).map(overhead).fold(f64::INFINITY, f64::min);
        let cost = |(vnode, owner): (usize, &Rank)| {
            let (count, of_vnodes, _) = sums[owner.index()];
            let share = if of_vnodes > 0.0 { own_time(vnode) / of_vnodes } else { 1.0 / count };
            let time = common + share * (total(owner.index()) - common * count).max(0.0);
            Cost {
                time: if time_matters { time } else { 0.0 },
                state: if state_matters { self.vnodes[vnode].2 as f64 } else { 0.0 },
            }
        };
        members.owners.iter().enumerate().map(cost).collect()
    }
}

/// Watches one team for skew.
pub struct Skew {
    window: Window,
    window_length: Duration,
    /// By rank: for how many windows in a row a move would have been for it.
    streaks: Vec<u32>,
    /// How many moves there have been in a row, and when the last was.
    moves: Option<(u32, Instant)>,
    /// When the present generation began.
    placed: Instant,
    pub move_cost: MoveCost,
}

impl Skew {
    pub fn new(config: &Config, now: Instant) -> Skew {
        Skew {
            window: Window::new(now),
            window_length: config.skew_window,
            streaks: Vec::new(),
            moves: None,
            placed: now,
            move_cost: MoveCost::Low,
        }
    }

    /// A generation has begun.
    pub fn note_placement(&mut self, now: Instant) {
        self.placed = now;
        self.restart(now);
    }

    /// Forgets the measurements, since they are of another placement or of a time of trouble.
    fn restart(&mut self, now: Instant) {
        self.window = Window::new(now);
        self.streaks.clear();
    }

    /// Takes a member's report on its vnodes in the present generation.
    pub fn note(&mut self, loads: &[VnodeLoad]) {
        for load in loads {
            if let Some((time, reports, state_bytes)) = self.window.vnodes.get_mut(load.vnode.index()) {
                *time += Duration::from_micros(load.micros.into());
                *reports += 1;
                *state_bytes = load.state_bytes;
            }
        }
    }

    /// To be called often while the members are the right ones and have caught up.
    pub fn review(&mut self, now: Instant, roster: &Roster, members: &Members) -> Option<Relief> {
        if now - self.placed < self.window_length * WARM_UP_WINDOWS && roster.any_has_runs(&members.workers) {
            return None;
        }
        if now - self.window.sampled > self.window_length {
            self.restart(now);
        }
        let window = &mut self.window;
        if now - window.sampled < SAMPLE_INTERVAL {
            return None;
        }
        (window.sampled, window.samples) = (now, window.samples + 1);
        window.busy.resize(members.workers.len(), 0.0);
        for (sum, worker) in window.busy.iter_mut().zip(&members.workers) {
            *sum += roster.process(worker).map_or(0.0, |known| f64::from(known.busy));
        }
        if now - window.began < self.window_length {
            return None;
        }

        let costs = window.costs(members, self.move_cost);
        let vnodes = window.vnodes.iter().map(|&(_, _, state_bytes)| (Duration::ZERO, 0, state_bytes)).collect();
        *window = Window { vnodes, ..Window::new(now) };
        let threads: Vec<u16> = members.workers.iter().map(|worker| worker.threads.max(1)).collect();
        let relief = relieve(&members.owners, &costs, &threads);
        let helped = relief.as_ref().map_or(&[][..], |relief| &relief.helped);
        self.streaks.resize(threads.len(), 0);
        for (streak, rank) in self.streaks.iter_mut().zip(0..) {
            *streak = if helped.contains(&Rank(rank)) { *streak + 1 } else { 0 };
        }
        let moves = self.moves.filter(|(_, last)| now - *last < MOVES_FORGOTTEN_AFTER).map_or(0, |(moves, _)| moves);
        if self.streaks.iter().all(|&streak| streak < WINDOWS_MIN << (moves / MOVES_FOR_DOUBLING).min(DOUBLINGS_MAX)) {
            return None;
        }
        self.moves = Some((moves + 1, now));
        self.streaks.clear();
        relief
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::control::Identity;
    use freshet_protocol::team::Replica;

    use super::*;

    /// Most of the hot vnode's work is done after its operator has returned, and is not measured as its own.
    #[test]
    fn hot_vnode_flaps() {
        let worker = |incarnation| {
            let (name, address, replica) = (format!("w{incarnation}").into(), "host:1".into(), Replica::default());
            Identity { name, address, replica, incarnation, threads: 1, memory_budget: 0 }
        };
        let owners: Vec<Rank> = (0..VNODES as u16).map(|vnode| Rank(vnode % 3)).collect();
        let members = Members { workers: (0..3).map(worker).collect(), owners: owners.into(), ..Members::default() };
        let mut window = Window { samples: 1, busy: vec![0.9, 0.02, 0.02], ..Window::new(Instant::now()) };
        window.vnodes[30] = (LOADS_INTERVAL / 100, 1, 0);
        let relief = relieve(&members.owners, &window.costs(&members, MoveCost::Low), &[1; 3]);
        assert!(relief.is_none(), "no move helps");
    }
}
