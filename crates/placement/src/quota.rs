//! How many vnodes each worker may hold.
//!
//! Vnodes are apportioned by D'Hondt's method: each goes to the worker that would then have the fewest for its weight.
//! That minimizes the load of the busiest worker, which sets the pace of every epoch. And unlike rounding each share,
//! it never moves a vnode between two workers because a third joined or left.
//!
//! Ties are left open: a place that several workers deserve equally goes to the one that fills it first.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use freshet_protocol::{Rank, VNODES};

pub struct Quotas {
    /// For each worker, the number of places that it is guaranteed and has not filled yet.
    room: Vec<u32>,
    /// For each worker, whether it may also take one of the `contested` places.
    contends: Vec<bool>,
    contested: u32,
}

impl Quotas {
    pub fn new(weights: &[u32]) -> Self {
        let total: u64 = weights.iter().copied().map(u64::from).sum();
        assert!(total > 0, "vnodes need a worker to hold them");
        // A fixed-point ratio, exact enough that different ratios of a count to a 32-bit weight never compare as equal.
        let load = |count: u32, worker: usize| (u128::from(count) << 64) / u128::from(weights[worker]);

        // The method gives nobody less than its share rounded down, so only the remainder is dealt one by one.
        let mut room: Vec<u32> = weights.iter().map(|&w| (VNODES as u64 * u64::from(w) / total) as u32).collect();
        let bid = |room: &[u32], worker: usize| Reverse((load(room[worker] + 1, worker), worker));
        let mut bids: BinaryHeap<_> = (0..room.len()).map(|worker| bid(&room, worker)).collect();

        let mut contends = vec![false; room.len()];
        let mut left = VNODES - room.iter().sum::<u32>() as usize;
        while left > 0 {
            let lowest = pop_lowest(&mut bids);
            if lowest.len() > left {
                for worker in lowest {
                    contends[worker] = true;
                }
                break;
            }
            left -= lowest.len();
            for worker in lowest {
                room[worker] += 1;
                bids.push(bid(&room, worker));
            }
        }
        Self { room, contends, contested: left as u32 }
    }

    pub fn has_room(&self, worker: Rank) -> bool {
        self.room[worker.index()] > 0 || (self.contends[worker.index()] && self.contested > 0)
    }

    pub fn fill(&mut self, worker: Rank) {
        debug_assert!(self.has_room(worker));
        if self.room[worker.index()] > 0 {
            self.room[worker.index()] -= 1;
        } else {
            self.contends[worker.index()] = false;
            self.contested -= 1;
        }
    }
}

/// Removes all the workers that tie for the lowest bid.
fn pop_lowest(bids: &mut BinaryHeap<Reverse<(u128, usize)>>) -> Vec<usize> {
    let Reverse((lowest, _)) = *bids.peek().expect("every worker has a bid");
    let mut workers = Vec::new();
    while let Some(&Reverse((bid, worker))) = bids.peek()
        && bid == lowest
    {
        bids.pop();
        workers.push(worker);
    }
    workers
}
