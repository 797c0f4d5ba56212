//! Evens out load that equal counts of vnodes leave uneven, by swapping hot vnodes for cold ones.

use freshet_protocol::{Rank, Vnode};

use crate::Candidate;

/// A worker is relieved only while it carries more than this percentage of its fair share.
const OVERLOAD_PERCENT: u128 = 125;

/// Moves cost a generation, so together they must bring the busiest worker down to this percentage of its load.
const WORTHWHILE_PERCENT: u128 = 90;

/// Counts of random events stray by about their square root. An excess within this many of those is noise.
const NOISE_DEVIATIONS: u128 = 6;

/// At most `most` pairs of vnodes that should trade owners, given a count of each vnode's recent work.
///
/// No vnode is named twice. There are none unless they relieve the busiest worker markedly: so none for noise, and none
/// for a single hot vnode that would be just as hot elsewhere.
pub fn swaps(owners: &[Rank], load: &[u64], members: &[Candidate], most: usize) -> Vec<(Vnode, Vnode)> {
    let mut workers: Vec<Worker> =
        members.iter().map(|member| Worker { weight: member.weight.into(), load: 0, movable: Vec::new() }).collect();
    for ((vnode, owner), &load) in Vnode::all().zip(owners).zip(load) {
        workers[owner.index()].load += u128::from(load);
        workers[owner.index()].movable.push((load.into(), vnode));
    }
    workers.iter_mut().for_each(|worker| worker.movable.sort_unstable());
    let total_load: u128 = workers.iter().map(|worker| worker.load).sum();
    let total_weight: u128 = workers.iter().map(|worker| worker.weight).sum();
    let busiest = |workers: &[Worker]| (0..workers.len()).max_by_key(|&index| workers[index].strain());
    let peak = |workers: &[Worker]| workers.iter().map(Worker::strain).max().unwrap_or(0);

    let before = peak(&workers);
    let mut swaps = Vec::new();
    while swaps.len() < most
        && let Some(hot) = busiest(&workers)
        && is_overloaded(workers[hot].load, total_load * workers[hot].weight / total_weight)
        && let Some(Swap { cold, give, .. }) = best_swap(&workers, hot)
    {
        let (give, take) = (workers[hot].movable.remove(give), workers[cold].movable.remove(0));
        workers[hot].load -= give.0 - take.0;
        workers[cold].load += give.0 - take.0;
        swaps.push((give.1, take.1));
    }
    if peak(&workers) * 100 > before * WORTHWHILE_PERCENT {
        swaps.clear();
    }
    swaps
}

struct Worker {
    weight: u128,
    load: u128,
    /// Its vnodes that have not been swapped, with their loads, coldest first.
    movable: Vec<(u128, Vnode)>,
}

impl Worker {
    fn strain(&self) -> u128 {
        self.strain_with(self.load)
    }

    /// Load for each unit of weight, in fixed point.
    fn strain_with(&self, load: u128) -> u128 {
        (load << 32) / self.weight
    }
}

fn is_overloaded(load: u128, fair: u128) -> bool {
    load * 100 > fair * OVERLOAD_PERCENT && load > fair + NOISE_DEVIATIONS * (fair + 1).isqrt()
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Swap {
    /// Of the busier of the two workers, afterwards.
    strain: u128,
    /// Breaks ties in favour of the idler partner.
    cold_strain: u128,
    cold: usize,
    /// A position in the hot worker's `movable`.
    give: usize,
}

/// The best trade of one of `hot`'s vnodes for another worker's coldest, if any is an improvement.
fn best_swap(workers: &[Worker], hot: usize) -> Option<Swap> {
    let giver = &workers[hot];
    let trades = workers.iter().enumerate().filter(|&(cold, _)| cold != hot).flat_map(|(cold, taker)| {
        giver.movable.iter().enumerate().filter_map(move |(give, &(load, _))| {
            let shifted = load.checked_sub(taker.movable.first()?.0)?;
            let cold_strain = taker.strain_with(taker.load + shifted);
            let strain = giver.strain_with(giver.load - shifted).max(cold_strain);
            Some(Swap { strain, cold_strain, cold, give })
        })
    });
    trades.min().filter(|swap| swap.strain < giver.strain())
}
