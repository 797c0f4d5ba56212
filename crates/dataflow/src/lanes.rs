//! An engine's lanes, each behind a lock.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use freshet_operators::lane_of;
use freshet_plan::NodeId;
use freshet_protocol::{Owners, Rank, Vnode};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::crew::waiting;
use crate::lane::Lane;

/// Most tasks that keep a lane locked end far sooner.
const LOCKED_WAIT_MAX: Duration = Duration::from_millis(200);

pub struct Lanes {
    /// One is empty only while [`AllLanes`] has it, which keeps it locked.
    cells: Vec<Mutex<Option<Lane>>>,
    /// So many of the first have vnodes. The others are *spare*, and only [read the kernels' rows](crate::stages).
    pub owning: usize,
    /// For each vnode, the number of its lane.
    pub of_vnodes: Owners,
}

/// All lanes, locked. Tasks that are running may have borrowed some of their nodes.
pub struct AllLanes<'a> {
    cells: Vec<MutexGuard<'a, Option<Lane>>>,
    lanes: Vec<Lane>,
}

impl Lanes {
    pub fn new(lanes: Vec<Lane>, owning: usize) -> Self {
        let of_vnodes = Vnode::all().map(|vnode| Rank(lane_of(vnode, owning) as u16)).collect();
        Self { cells: lanes.into_iter().map(|lane| Some(lane).into()).collect(), owning, of_vnodes }
    }

    pub fn len(&self) -> usize {
        self.cells.len()
    }

    /// Only the engine's own thread may hold more than one lane.
    pub fn lock(&self, lane: usize) -> MappedMutexGuard<'_, Lane> {
        let cell = &self.cells[lane];
        MutexGuard::map(cell.try_lock().unwrap_or_else(|| waiting(|| cell.lock())), |lane| {
            lane.as_mut().expect("it was put back")
        })
    }

    /// Each in turn.
    pub fn iter(&self) -> impl Iterator<Item = MappedMutexGuard<'_, Lane>> {
        (0..self.len()).map(|lane| self.lock(lane))
    }

    /// It never keeps some lanes for long while it waits for another. A task that has locked that one may be waiting for its turn
    /// in a stage that is short of memory, and the task whose turn it is may need one of the others.
    pub fn lock_all(&self) -> AllLanes<'_> {
        let mut cells = Vec::new();
        while let Some(cell) = self.cells.get(cells.len()) {
            match cell.try_lock_for(LOCKED_WAIT_MAX) {
                Some(cell) => cells.push(cell),
                None => {
                    cells.clear();
                    drop(cell.lock());
                }
            }
        }
        AllLanes { lanes: cells.iter_mut().filter_map(|cell| cell.take()).collect(), cells }
    }

    /// As [`Lanes::lock_all`], at a moment when all have this node. An operator borrows it for one call in a step.
    pub fn lock_all_with(&self, node: impl Fn(&Lane) -> NodeId) -> AllLanes<'_> {
        loop {
            let all = self.lock_all();
            if !all.iter().any(|lane| lane.state.is_lent(node(lane))) {
                return all;
            }
            drop(all);
            std::thread::sleep(Duration::from_micros(100));
        }
    }
}

impl Deref for AllLanes<'_> {
    type Target = [Lane];

    fn deref(&self) -> &[Lane] {
        &self.lanes
    }
}

impl DerefMut for AllLanes<'_> {
    fn deref_mut(&mut self) -> &mut [Lane] {
        &mut self.lanes
    }
}

impl Drop for AllLanes<'_> {
    fn drop(&mut self) {
        self.cells.iter_mut().zip(self.lanes.drain(..)).for_each(|(cell, lane)| **cell = Some(lane));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_can_lock_its_lane_while_an_answer_waits_for_another() {
        let lanes = Lanes::new(vec![Lane::default(), Lane::default()], 2);
        std::thread::scope(|scope| {
            let waiting_for_turn = lanes.lock(1);
            scope.spawn(|| assert_eq!(lanes.lock_all().len(), 2));
            while !lanes.cells[0].is_locked() {
                std::thread::yield_now();
            }
            let has_locked = lanes.cells[0].try_lock_for(Duration::from_secs(60)).is_some();
            drop(waiting_for_turn);
            assert!(has_locked);
        });
    }
}
