//! The tasks that wait for a thread, and what the running ones have claimed.
//!
//! Invariant: no two running tasks need the same thing. So a task never waits for another once it has begun.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use freshet_protocol::Epoch;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

/// What a task must have to itself.
pub enum Need {
    Nothing,
    /// These [claims](crate::circuit::Circuit::claims) on one lane. Even without any, it keeps out those that need the whole lane.
    Part(usize, Vec<u32>),
    Lane(usize),
}

/// The least goes first: what the worker is waiting for, then the oldest epoch, and of that the longest task.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Urgency {
    pub epoch: Option<Epoch>,
    pub nanos: Reverse<u64>,
}

#[derive(Clone, Default)]
struct Claims {
    tasks: usize,
    is_whole: bool,
    taken: Vec<bool>,
    /// The last search in which a task was waiting for the whole lane. Less urgent ones must not keep it waiting.
    wanted_in: u64,
}

pub struct Board<T> {
    waiting: BTreeMap<(Urgency, u64), (Need, T)>,
    lanes: Vec<Claims>,
    /// Counts the tasks and the searches.
    serial: u64,
}

impl<T> Board<T> {
    pub fn new(lanes: usize) -> Self {
        Self { waiting: BTreeMap::new(), lanes: vec![Claims::default(); lanes], serial: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn add(&mut self, urgency: Urgency, need: Need, task: T) {
        self.serial += 1;
        self.waiting.insert((urgency, self.serial), (need, task));
    }

    /// Takes the most urgent task that can run, or with `dice` any that can. If there is a `rival`, it must be of an older epoch.
    /// Its need is claimed until it is [released](Self::release).
    pub fn take(&mut self, rival: Option<Urgency>, dice: Option<&mut SmallRng>) -> Option<(Urgency, Need, T)> {
        self.serial += 1;
        let (lanes, search) = (&mut self.lanes, self.serial);
        let mut is_free = |need: &Need| match need {
            Need::Nothing => true,
            Need::Part(lane, claims) => {
                let Claims { is_whole, taken, wanted_in, .. } = &lanes[*lane];
                !is_whole && *wanted_in != search && !claims.iter().any(|it| taken.get(*it as usize) == Some(&true))
            }
            Need::Lane(lane) => {
                lanes[*lane].wanted_in = if lanes[*lane].tasks > 0 { search } else { 0 };
                lanes[*lane].tasks == 0
            }
        };
        let older = self.waiting.iter().take_while(|((it, _), _)| rival.is_none_or(|rival| it.epoch < rival.epoch));
        let mut free = older.filter(|(_, (need, _))| is_free(need));
        let (&key, _) = match dice {
            Some(dice) => free.choose(dice),
            None => free.next(),
        }?;
        let (need, task) = self.waiting.remove(&key)?;
        self.mark(&need, true);
        Some((key.0, need, task))
    }

    pub fn release(&mut self, need: &Need) {
        self.mark(need, false);
    }

    fn mark(&mut self, need: &Need, is_taken: bool) {
        let (Need::Part(lane, _) | Need::Lane(lane)) = need else { return };
        let lane = &mut self.lanes[*lane];
        lane.tasks = if is_taken { lane.tasks + 1 } else { lane.tasks - 1 };
        let Need::Part(_, claims) = need else {
            lane.is_whole = is_taken;
            return;
        };
        for claim in claims.iter().map(|claim| *claim as usize) {
            if claim >= lane.taken.len() {
                lane.taken.resize(claim + 1, false);
            }
            lane.taken[claim] = is_taken;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_that_need_the_same_take_turns_and_none_starves_one_that_needs_a_whole_lane() {
        let (mut board, urgency) = (Board::new(2), |epoch| Urgency { epoch: Some(Epoch(epoch)), nanos: Reverse(0) });
        let needs = [
            Need::Part(0, vec![1, 2]),
            Need::Part(0, vec![2]),
            Need::Part(0, vec![3]),
            Need::Lane(0),
            Need::Part(0, vec![]),
        ];
        needs.into_iter().chain([Need::Part(1, vec![2])]).zip(0..).for_each(|(need, n)| board.add(urgency(n), need, n));
        let mut rounds = Vec::new();
        while !board.is_empty() {
            let (needs, tasks): (Vec<_>, Vec<_>) =
                std::iter::from_fn(|| board.take(None, None)).map(|(_, need, task)| (need, task)).unzip();
            needs.iter().for_each(|need| board.release(need));
            rounds.push(tasks);
        }
        assert_eq!(rounds, [vec![0, 2, 5], vec![1], vec![3], vec![4]]);
    }
}
