//! What each vnode of a replica costs: its time on a core at full speed, and its state. Neither depends on its owner.

use std::time::Duration;

use freshet_placement::Cost;
use freshet_protocol::trace::{LOADS_INTERVAL, VnodeLoad};
use freshet_protocol::{Rank, VNODES};
use tokio::time::Instant;

/// A vnode's time is averaged over so many windows, since much of it comes in bursts that fall on another vnode each time.
const WINDOWS: u32 = 12;
/// Until there have been so many, only its state is known.
const WINDOWS_MIN: u32 = 3;

/// One member during a window.
#[derive(Clone, Copy, Default)]
struct Sums {
    vnodes: f64,
    /// In cores at full speed: that which its vnodes have reported as their own, and all.
    of_vnodes: f64,
    busy: f64,
}

pub struct VnodeCosts {
    /// When the window began, and how many there have been.
    began: Instant,
    windows: u32,
    /// By vnode: its last report, in cores.
    reported: Vec<f64>,
    costs: Vec<Cost>,
    /// By vnode: its time in the last window alone.
    pub latest: Vec<f64>,
}

impl VnodeCosts {
    pub fn new(now: Instant) -> VnodeCosts {
        let [reported, latest] = [(); 2].map(|()| vec![0.0; VNODES]);
        VnodeCosts { began: now, windows: 0, reported, costs: vec![Cost::default(); VNODES], latest }
    }

    /// Takes a member's report on its vnodes in the present generation.
    pub fn note(&mut self, loads: &[VnodeLoad]) {
        for load in loads.iter().filter(|load| load.vnode.index() < VNODES) {
            self.reported[load.vnode.index()] =
                Duration::from_micros(load.micros.into()).div_duration_f64(LOADS_INTERVAL);
            self.costs[load.vnode.index()].state = load.state_bytes as f64;
        }
    }

    /// What is reported until then is of another placement, or of a time of trouble.
    pub fn skip_until(&mut self, then: Instant) {
        self.began = self.began.max(then);
    }

    /// Ends the window if it is time. Each member is given as the cores that it is busy for, and its speed.
    ///
    /// What a worker does for no vnode, such as reading input, is dealt out evenly among its vnodes, up to what every worker
    /// does for each. The rest follows their own times, since it is the later processing of what they have put out.
    pub fn observe(&mut self, now: Instant, owners: &[Rank], members: &[(f64, f64)]) {
        if now < self.began + LOADS_INTERVAL {
            return;
        }
        (self.began, self.windows) = (now, WINDOWS.min(self.windows + 1));
        let mut sums =
            Vec::from_iter(members.iter().map(|(busy, speed)| Sums { busy: busy * speed, ..Sums::default() }));
        for (owner, reported) in owners.iter().zip(&mut self.reported) {
            *reported *= members[owner.index()].1;
            sums[owner.index()].vnodes += 1.0;
            sums[owner.index()].of_vnodes += *reported;
        }
        let overheads =
            sums.iter().filter(|it| it.vnodes > 0.0).map(|it| (it.busy - it.of_vnodes).max(0.0) / it.vnodes);
        let common = overheads.fold(f64::INFINITY, f64::min);
        let vnodes = self.costs.iter_mut().zip(&mut self.latest);
        for ((owner, reported), (cost, latest)) in owners.iter().zip(&mut self.reported).zip(vnodes) {
            let Sums { vnodes, of_vnodes, busy } = sums[owner.index()];
            let share = if of_vnodes > 0.0 { std::mem::take(reported) / of_vnodes } else { 1.0 / vnodes };
            *latest = common + share * (busy - common * vnodes).max(0.0);
            cost.time += (*latest - cost.time) / f64::from(self.windows);
        }
    }

    /// By vnode, once they have been measured.
    pub fn costs(&self) -> Option<Vec<Cost>> {
        let known = |cost: &Cost| Cost { time: if self.windows < WINDOWS_MIN { 0.0 } else { cost.time }, ..*cost };
        (self.windows > 0).then(|| self.costs.iter().map(known).collect())
    }
}

#[cfg(test)]
mod tests {
    use freshet_placement::{Size, relieve};

    use super::*;

    /// Most of the hot vnode's work is done after its operator has returned, and is not measured as its own.
    #[test]
    fn hot_vnode_flaps() {
        let (now, owners) = (Instant::now(), Vec::from_iter((0..VNODES as u16).map(|vnode| Rank(vnode % 3))));
        let mut costs = VnodeCosts::new(now);
        costs.reported[30] = 0.01;
        costs.observe(now + LOADS_INTERVAL, &owners, &[(0.9, 1.0), (0.02, 1.0), (0.02, 1.0)]);
        assert!(relieve(&owners, &costs.costs, &[Size::of_threads(1); 3]).is_none(), "no move helps");
    }
}
