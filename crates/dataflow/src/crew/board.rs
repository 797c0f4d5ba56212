//! One engine's tasks that wait for a thread, and what the running ones have claimed.
//!
//! Invariant: no two running tasks need the same thing. So a task never waits for another once it has begun.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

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

/// A task's place among all those of its process. Brief ones go first, since they delay the others hardly at all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub is_long: bool,
    pub urgency: Urgency,
    pub serial: u64,
}

/// What a running task has claimed.
pub struct Ticket {
    pub need: Need,
    entry: Entry,
}

/// How a task has come into its lane.
#[derive(Clone, Copy, PartialEq)]
struct Entry {
    place: Place,
    /// It has gone ahead of a more urgent one that waits for the whole lane.
    has_passed: bool,
}

#[derive(Clone, Default)]
struct Claims {
    tasks: Vec<Entry>,
    is_whole: bool,
    taken: Vec<bool>,
    /// The tasks that wait for the whole lane.
    wanted_by: BTreeSet<(Urgency, u64)>,
}

impl Claims {
    fn are_free(&self, claims: &[u32]) -> bool {
        !self.is_whole && !claims.iter().any(|claim| self.taken.get(*claim as usize) == Some(&true))
    }

    fn is_wanted_before(&self, place: Place) -> bool {
        self.wanted_by.first().is_some_and(|(urgency, _)| *urgency < place.urgency)
    }

    /// A task that waits for the whole lane keeps less urgent ones out, unless they are more urgent than one that it waits for anyway.
    /// Those that have passed it let only brief ones follow, so it gets its turn.
    fn lets_in(&self, place: Place) -> bool {
        let outranks = |it: &Entry| match place.is_long {
            true => !it.has_passed && place.urgency.epoch < it.place.urgency.epoch,
            false => !it.has_passed || it.place.is_long,
        };
        !self.is_wanted_before(place) || self.tasks.iter().any(outranks)
    }
}

pub struct Board<T> {
    waiting: BTreeMap<Place, (Need, T)>,
    lanes: Vec<Claims>,
}

impl<T> Board<T> {
    pub fn new(lanes: usize) -> Self {
        Self { waiting: BTreeMap::new(), lanes: vec![Claims::default(); lanes] }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn add(&mut self, place: Place, need: Need, task: T) {
        if let Need::Lane(lane) = need {
            self.lanes[lane].wanted_by.insert((place.urgency, place.serial));
        }
        self.waiting.insert(place, (need, task));
    }

    fn has_room_for(&self, need: &Need) -> bool {
        match need {
            Need::Nothing => true,
            Need::Part(lane, claims) => self.lanes[*lane].are_free(claims),
            Need::Lane(lane) => self.lanes[*lane].tasks.is_empty(),
        }
    }

    /// The first task that can run, among those at the head that are `wanted`.
    pub fn first(&self, wanted: impl Fn(Place) -> bool) -> Option<Place> {
        let can_run = |(place, (need, _)): &(&Place, &(Need, T))| {
            !matches!(need, Need::Part(lane, _) if !self.lanes[*lane].lets_in(**place)) && self.has_room_for(need)
        };
        self.waiting.iter().take_while(|(place, _)| wanted(**place)).find(can_run).map(|(place, _)| *place)
    }

    /// Any task whose need is free.
    pub fn draw(&self, dice: &mut SmallRng) -> Option<Place> {
        self.waiting.iter().filter(|(_, (need, _))| self.has_room_for(need)).map(|(place, _)| *place).choose(dice)
    }

    /// Its need is claimed until it is [released](Self::release).
    pub fn take(&mut self, place: Place) -> (Ticket, T) {
        let (need, task) = self.waiting.remove(&place).expect("it was just found");
        if let Need::Lane(lane) = need {
            self.lanes[lane].wanted_by.remove(&(place.urgency, place.serial));
        }
        let has_passed = matches!(need, Need::Part(lane, _) if self.lanes[lane].is_wanted_before(place));
        let ticket = Ticket { need, entry: Entry { place, has_passed } };
        self.mark(&ticket, true);
        (ticket, task)
    }

    /// Whether a task with these claims could run on a lane now.
    pub fn is_free(&self, lane: usize, claims: &[u32]) -> bool {
        self.lanes[lane].are_free(claims)
    }

    pub fn release(&mut self, ticket: &Ticket) {
        self.mark(ticket, false);
    }

    fn mark(&mut self, Ticket { need, entry }: &Ticket, is_taken: bool) {
        let (Need::Part(lane, _) | Need::Lane(lane)) = need else { return };
        let lane = &mut self.lanes[*lane];
        lane.tasks.retain(|it| it != entry);
        lane.tasks.extend(is_taken.then_some(entry));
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

    fn place(is_long: bool, number: u64) -> Place {
        Place { is_long, urgency: Urgency { epoch: Some(Epoch(number)), nanos: Reverse(0) }, serial: number }
    }

    fn take_all(board: &mut Board<u64>) -> (Vec<Ticket>, Vec<u64>) {
        std::iter::from_fn(|| board.first(|_| true).map(|place| board.take(place))).unzip()
    }

    #[test]
    fn tasks_that_need_the_same_take_turns_and_none_starves_one_that_needs_a_whole_lane() {
        let mut board = Board::new(2);
        let needs = [
            Need::Part(0, vec![1, 2]),
            Need::Part(0, vec![2]),
            Need::Part(0, vec![3]),
            Need::Lane(0),
            Need::Part(0, vec![]),
            Need::Part(1, vec![2]),
        ];
        needs.into_iter().zip(0..).for_each(|(need, n)| board.add(place(true, n), need, n));
        let mut rounds = Vec::new();
        while !board.is_empty() {
            let (tickets, tasks) = take_all(&mut board);
            tickets.iter().for_each(|ticket| board.release(ticket));
            rounds.push(tasks);
        }
        assert_eq!(rounds, [vec![0, 2, 5], vec![1], vec![3], vec![4]]);
    }

    #[test]
    fn urgent_tasks_pass_one_that_needs_a_whole_lane_only_while_it_waits_anyway() {
        let mut board = Board::new(1);
        let add = |board: &mut Board<u64>, is_long, number| {
            board.add(place(is_long, number), Need::Part(0, vec![number as u32]), number);
            take_all(board)
        };
        let (long, _) = add(&mut board, true, 9);
        board.add(place(true, 1), Need::Lane(0), 1);
        assert_eq!(add(&mut board, true, 10).1, [0; 0]);
        let (older, _) = add(&mut board, true, 5);
        board.release(&long[0]);
        assert_eq!(add(&mut board, true, 4).1, [0; 0]);
        let (brief, _) = add(&mut board, false, 11);
        board.release(&older[0]);
        assert_eq!(add(&mut board, false, 12).1, [0; 0]);
        board.release(&brief[0]);
        assert_eq!(take_all(&mut board).1, [1]);
    }
}
