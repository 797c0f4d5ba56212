//! Corrects skew: evens out a placement by the measured costs of its vnodes.
//!
//! A worker's *score* is its compute time for its speed and threads, or its state size for each thread, divided by the mean, whichever is higher.
//! The worker with the highest score gives one vnode at a time to the worker with the most room. It chooses the vnode
//! that minimizes the higher of their two scores afterwards. A vnode that outweighs all its worker's others stays where
//! it is, and those others move away.

use freshet_protocol::{Rank, VNODES};

/// A worker is overloaded if its score exceeds this by more than an average vnode's share.
const SKEWED: f64 = 1.25;
/// A worker is underused if it has less than this share of both the mean time and the mean number of vnodes. That is
/// typical of a straggler that was relieved, and has since recovered.
const UNDERUSED: f64 = 0.8;
/// A worker gives up vnodes until its score is down to this, or to the mean if the move is also for an underused worker.
const EVEN: f64 = 1.05;
/// State may be this much more uneven than compute time, since only uneven time delays every epoch.
const STATE_SLACK: f64 = 1.15;
/// A move is made only if it brings an overloaded or underused worker's score this much nearer to the mean.
const GAIN_MIN: f64 = 0.08;
/// One move takes at most 5% of the vnodes, so that the next can be based on measurements of its effect.
const MOVED_VNODES_MAX: usize = VNODES / 20;
/// No worker is given more vnodes than this beyond its even share, since all of them move when it leaves, and a leave
/// may move only 5% more than an even share. The rest of the 5% is for rounding.
pub const EXTRA_VNODES_MAX: f64 = 196.0;

/// How much a worker can do.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub threads: u16,
    /// Of each thread, as a share of the full speed.
    pub speed: f64,
}

impl Size {
    pub const fn of_threads(threads: u16) -> Size {
        Size { threads, speed: 1.0 }
    }

    pub fn cores(self) -> f64 {
        f64::from(self.threads) * self.speed
    }
}

/// The compute time at full speed and the state size of a vnode. Each may be in any unit. A resource that is
/// zero for all vnodes is ignored.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub time: f64,
    pub state: f64,
}

/// A more even placement, as [`relieve`] proposes it.
#[derive(Debug)]
pub struct Relief {
    /// The new owner of each vnode.
    pub owners: Vec<Rank>,
    /// The overloaded or underused workers that the move helps, the worst first. There is at least one.
    pub helped: Vec<Rank>,
    /// Whether the worst of them is so by its time, and not by its state.
    pub is_for_time: bool,
}

struct Worker {
    vnodes: Vec<usize>,
    total: Cost,
    /// The worker's share of each resource, if the load were even.
    fair: Cost,
    /// Its share of the vnodes, by its threads.
    fair_vnodes: f64,
}

impl Worker {
    /// The worker's time and state, each divided by its fair share, after adding `sign` times `cost`.
    fn ratios(&self, cost: Cost, sign: f64) -> [f64; 2] {
        let ratio = |amount: f64, fair: f64| if fair > 0.0 { amount / fair } else { 0.0 };
        let time = ratio(self.total.time + sign * cost.time, self.fair.time);
        [time, ratio(self.total.state + sign * cost.state, self.fair.state * STATE_SLACK)]
    }

    fn score_with(&self, cost: Cost, sign: f64) -> f64 {
        let [time, state] = self.ratios(cost, sign);
        time.max(state)
    }

    fn score(&self) -> f64 {
        self.score_with(Cost::default(), 0.0)
    }

    /// Its score if it had no vnode but one of this cost.
    fn score_of(&self, cost: Cost) -> f64 {
        Worker { vnodes: Vec::new(), total: cost, ..*self }.score()
    }

    fn has_room(&self) -> bool {
        (self.vnodes.len() + 1) as f64 <= self.fair_vnodes + EXTRA_VNODES_MAX
    }

    fn ratio(&self, resource: usize) -> f64 {
        self.ratios(Cost::default(), 0.0)[resource]
    }

    fn add(&mut self, cost: Cost, sign: f64) {
        self.total.time += sign * cost.time;
        self.total.state += sign * cost.state;
    }
}

/// Proposes moves that even out the measured load. `None` if the placement is even enough, or no move would help.
///
/// `owners` and `costs` are by vnode, and `sizes` is by rank. Every worker keeps at least one vnode.
pub fn relieve(owners: &[Rank], costs: &[Cost], sizes: &[Size]) -> Option<Relief> {
    assert_eq!((owners.len(), costs.len()), (VNODES, VNODES), "there is an owner and a cost for every vnode");
    let all_threads: f64 = sizes.iter().map(|size| f64::from(size.threads)).sum();
    let all_cores: f64 = sizes.iter().map(|size| size.cores()).sum();
    let (time, state): (f64, f64) = (costs.iter().map(|it| it.time).sum(), costs.iter().map(|it| it.state).sum());
    let worker = |size: &Size| {
        let share = f64::from(size.threads) / all_threads;
        let fair = Cost { time: time * size.cores() / all_cores, state: state * share };
        Worker { vnodes: Vec::new(), total: Cost::default(), fair, fair_vnodes: VNODES as f64 * share }
    };
    let mut workers: Vec<Worker> = sizes.iter().map(worker).collect();
    for (vnode, owner) in owners.iter().enumerate() {
        workers[owner.index()].vnodes.push(vnode);
        workers[owner.index()].add(costs[vnode], 1.0);
    }
    // Find the overloaded and underused workers. Each is listed with its distance from the mean, and the function that
    // measures it.
    let excess: fn(&Worker) -> f64 = |worker| worker.score() - 1.0;
    let shortfall: fn(&Worker) -> f64 = |worker| 1.0 - worker.ratio(0);
    let (mut uneven, mut even) = (Vec::new(), EVEN);
    for (rank, worker) in workers.iter().enumerate() {
        let fair_vnodes = worker.fair_vnodes;
        if worker.score() > SKEWED + fair_vnodes.recip() {
            uneven.push((rank, excess(worker), excess));
        } else if time > 0.0 && worker.ratio(0).max((worker.vnodes.len() + 1) as f64 / fair_vnodes) < UNDERUSED {
            even = 1.0;
            uneven.push((rank, shortfall(worker), shortfall));
        }
    }
    if uneven.is_empty() {
        return None;
    }

    let are_for_time = Vec::from_iter(workers.iter().map(|worker| worker.ratio(0) >= worker.ratio(1)));
    let (mut owners, mut givers, mut moved) = (owners.to_vec(), Vec::from_iter(0..workers.len()), 0);
    while moved < MOVED_VNODES_MAX {
        let worst = givers.iter().copied().max_by(|&a, &b| workers[a].score().total_cmp(&workers[b].score()));
        let Some(giver) = worst.filter(|&giver| workers[giver].score() > even) else { break };
        match give_one(&mut workers, giver, costs) {
            Some((vnode, taker)) => {
                owners[vnode] = Rank(taker as u16);
                moved += 1;
            }
            None => givers.retain(|&other| other != giver),
        }
    }
    uneven.retain(|(rank, before, distance)| before - distance(&workers[*rank]) >= GAIN_MIN);
    uneven.sort_by(|a, b| b.1.total_cmp(&a.1));
    let helped: Vec<_> = uneven.into_iter().map(|(rank, ..)| Rank(rank as u16)).collect();
    Some(Relief { is_for_time: are_for_time[helped.first()?.index()], owners, helped })
}

/// Moves the vnode that helps `giver` most, if any helps. Returns the vnode and the worker that takes it.
fn give_one(workers: &mut [Worker], giver: usize, costs: &[Cost]) -> Option<(usize, usize)> {
    let from = &workers[giver];
    let resource = usize::from(from.ratio(1) > from.ratio(0));
    let takers = workers.iter().enumerate().filter(|(rank, worker)| *rank != giver && worker.has_room());
    let (taker, to) = takers.min_by(|a, b| a.1.ratio(resource).total_cmp(&b.1.ratio(resource)))?;
    let worse_after = |&vnode: &usize| {
        let left = from.score_with(costs[vnode], -1.0);
        // Moving such a vnode could only make the taker the next to be overloaded.
        if to.score_of(costs[vnode]) > left { f64::INFINITY } else { left.max(to.score_with(costs[vnode], 1.0)) }
    };
    let (position, after) = from.vnodes.iter().map(worse_after).enumerate().min_by(|a, b| a.1.total_cmp(&b.1))?;
    // A vnode is worth moving only if it lowers the score by a tenth of what an average vnode would.
    let gain_min = 0.1 * workers.len() as f64 / VNODES as f64;
    if from.vnodes.len() == 1 || after > from.score() - gain_min {
        return None;
    }
    let vnode = workers[giver].vnodes.swap_remove(position);
    workers[giver].add(costs[vnode], -1.0);
    workers[taker].vnodes.push(vnode);
    workers[taker].add(costs[vnode], 1.0);
    Some((vnode, taker))
}
