//! An engine's lanes, and which vnodes each has.

use std::ops::{Deref, DerefMut};

use freshet_plan::NodeId;
use freshet_protocol::{Owners, Rank, VNODES, Vnode};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::lane::Lane;

/// An operator keeps its keys on consecutive vnodes, or on those at a stride that is a power of two. The factor was searched
/// for to spread both kinds evenly.
pub fn lane_of(vnode: Vnode, lanes: usize) -> usize {
    vnode.index() * 767 % VNODES * lanes / VNODES
}

pub struct Lanes {
    /// One is empty only while [`AllLanes`] has it, which keeps it locked.
    cells: Vec<Mutex<Option<Lane>>>,
    /// For each vnode, the number of its lane.
    pub of_vnodes: Owners,
}

/// All lanes, locked. Tasks that are running may have borrowed some of their nodes.
pub struct AllLanes<'a> {
    cells: Vec<MutexGuard<'a, Option<Lane>>>,
    lanes: Vec<Lane>,
}

impl Lanes {
    pub fn new(lanes: Vec<Lane>) -> Self {
        let of_vnodes = Vnode::all().map(|vnode| Rank(lane_of(vnode, lanes.len()) as u16)).collect();
        Self { cells: lanes.into_iter().map(|lane| Some(lane).into()).collect(), of_vnodes }
    }

    pub fn len(&self) -> usize {
        self.cells.len()
    }

    /// Only the engine's own thread may hold more than one lane.
    pub fn lock(&self, lane: usize) -> MappedMutexGuard<'_, Lane> {
        MutexGuard::map(self.cells[lane].lock(), |lane| lane.as_mut().expect("it was put back"))
    }

    /// Each in turn.
    pub fn iter(&self) -> impl Iterator<Item = MappedMutexGuard<'_, Lane>> {
        (0..self.len()).map(|lane| self.lock(lane))
    }

    pub fn lock_all(&self) -> AllLanes<'_> {
        let mut cells = Vec::from_iter(self.cells.iter().map(Mutex::lock));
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
            std::thread::sleep(std::time::Duration::from_micros(100));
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
    fn the_vnodes_of_an_operator_are_spread_over_all_lanes() {
        for (lanes, stride) in (1..=32).flat_map(|lanes| [1, 16].map(|stride| (lanes, stride))) {
            let mut counts = vec![0; lanes];
            (0..256).for_each(|at| counts[lane_of(Vnode((3001 + at * stride) % VNODES as u16), lanes)] += 1);
            assert!(counts.iter().all(|count| count * lanes <= 3 * 256 / 2), "{counts:?} at a stride of {stride}");
        }
    }
}
