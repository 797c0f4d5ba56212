//! Workers that run epochs through their exchanges, over in-order links that a test delivers as it likes.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use freshet_exchange::{Budget, Exchange, Route, Routing};
use freshet_protocol::{Epoch, Rank, Stage};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// The length of a payload, by epoch, stage, sender and receiver.
pub type Sizes = Box<dyn Fn(Epoch, Stage, usize, usize) -> usize>;

pub struct Cluster {
    pub exchanges: Vec<Exchange>,
    /// By worker: the epoch that it has begun last, and the stage that each unfinished epoch waits for.
    pub begun: Vec<usize>,
    open: Vec<BTreeMap<usize, Stage>>,
    /// The epochs, with their numbers of stages.
    epochs: Vec<(Epoch, u16)>,
    sizes: Sizes,
    links: BTreeMap<(usize, usize), VecDeque<Bytes>>,
    busy_links: Vec<(usize, usize)>,
    pub frames: u64,
    pub frame_bytes: u64,
    pub most_held: u64,
}

impl Cluster {
    pub fn new(route: Route, budget: Budget, epochs: Vec<(Epoch, u16)>, sizes: Sizes) -> Self {
        let members = route.members();
        Self {
            exchanges: (0..members).map(|rank| Exchange::new(Rank(rank as u16), route.clone(), budget)).collect(),
            begun: vec![0; members],
            open: vec![BTreeMap::new(); members],
            epochs,
            sizes,
            links: BTreeMap::new(),
            busy_links: Vec::new(),
            frames: 0,
            frame_bytes: 0,
            most_held: 0,
        }
    }

    fn payload(&self, epoch: Epoch, stage: Stage, from: usize, to: usize) -> Bytes {
        let salt = epoch.0 as usize * 31 + usize::from(stage.0) * 17 + from * 7 + to * 3;
        (0..(self.sizes)(epoch, stage, from, to)).map(|index| (salt + index + index / 251) as u8).collect()
    }

    fn send(&mut self, worker: usize, index: usize, stage: Stage) {
        let epoch = self.epochs[index].0;
        let payloads = (0..self.exchanges.len()).map(|to| self.payload(epoch, stage, worker, to)).collect();
        self.exchanges[worker].send(epoch, stage, payloads);
        self.open[worker].insert(index, stage);
    }

    /// Begins the worker's next epoch, unless `open_max` are open. A change of depth waits for all earlier epochs.
    pub fn begin(&mut self, worker: usize, open_max: usize) -> bool {
        let index = self.begun[worker];
        let fits = |&(_, stages): &(Epoch, u16)| self.open[worker].keys().all(|&open| self.epochs[open].1 == stages);
        let begins = self.open[worker].len() < open_max && self.epochs.get(index).is_some_and(fits);
        if begins {
            self.begun[worker] += 1;
            self.send(worker, index, Stage(1));
            self.flush(worker);
        }
        begins
    }

    /// Runs one stage that has all its payloads, and checks them.
    pub fn resume(&mut self, worker: usize) -> bool {
        for (index, stage) in self.open[worker].clone() {
            let (epoch, stages) = self.epochs[index];
            let Some(payloads) = self.exchanges[worker].take(epoch, stage) else { continue };
            let expected = (0..self.exchanges.len()).map(|from| self.payload(epoch, stage, from, worker));
            assert!(
                payloads.into_payloads().into_iter().eq(expected.filter(|payload| !payload.is_empty())),
                "{epoch} {stage}"
            );
            self.open[worker].remove(&index);
            if stage.0 < stages {
                self.send(worker, index, stage.next());
            }
            self.flush(worker);
            return true;
        }
        false
    }

    fn flush(&mut self, worker: usize) {
        self.most_held = self.most_held.max(self.exchanges[worker].held_bytes());
        while let Some((to, frame)) = self.exchanges[worker].poll_frame() {
            self.frames += 1;
            self.frame_bytes += frame.len() as u64;
            let link = self.links.entry((worker, to.index())).or_default();
            if link.is_empty() {
                self.busy_links.push((worker, to.index()));
            }
            link.push_back(frame);
        }
    }

    fn deliver(&mut self, busy_link: usize) {
        let (from, to) = self.busy_links[busy_link];
        let link = self.links.get_mut(&(from, to)).unwrap();
        let frame = link.pop_front().unwrap();
        if link.is_empty() {
            self.busy_links.swap_remove(busy_link);
        }
        self.exchanges[to].receive(Rank(from as u16), frame).unwrap();
        self.flush(to);
    }

    /// Delivers the frames that are on their way now, but not those that they cause. Returns whether there were any.
    pub fn deliver_wave(&mut self) -> bool {
        self.busy_links.clear();
        let wave = std::mem::take(&mut self.links);
        for (&(from, to), frames) in &wave {
            for frame in frames {
                self.exchanges[to].receive(Rank(from as u16), frame.clone()).unwrap();
                self.flush(to);
            }
        }
        wave.values().any(|frames| !frames.is_empty())
    }

    /// Runs to the end with everyone at the same pace. Returns how many network delays that took.
    pub fn run_in_step(&mut self, open_max: usize) -> usize {
        for waves in 0.. {
            for worker in 0..self.exchanges.len() {
                while self.resume(worker) || self.begin(worker, open_max) {}
            }
            if !self.deliver_wave() {
                self.assert_finished();
                return waves;
            }
        }
        unreachable!()
    }

    /// Runs to the end in an order drawn from `seed`, in which some workers are far slower than others.
    pub fn run_at_random(&mut self, seed: u64, open_max: usize) {
        let mut rng = StdRng::seed_from_u64(seed);
        let members = self.exchanges.len();
        let paces: Vec<f64> = (0..members).map(|_| [1.0, 1.0, 0.2, 0.01][rng.random_range(0..4)]).collect();
        loop {
            let worker = rng.random_range(0..members);
            if rng.random_bool(paces[worker]) {
                let _ = if rng.random() { self.begin(worker, open_max) } else { self.resume(worker) };
            }
            if !self.busy_links.is_empty() {
                self.deliver(rng.random_range(0..self.busy_links.len()));
            } else if !(0..members).any(|i| self.step((worker + i) % members, open_max)) {
                return self.assert_finished();
            }
        }
    }

    pub fn step(&mut self, worker: usize, open_max: usize) -> bool {
        self.begin(worker, open_max) || self.resume(worker)
    }

    pub fn is_finished(&self, worker: usize) -> bool {
        self.begun[worker] == self.epochs.len() && self.open[worker].is_empty()
    }

    fn assert_finished(&self) {
        for (worker, exchange) in self.exchanges.iter().enumerate() {
            assert!(self.is_finished(worker), "deadlock: {worker} waits for {:?}", exchange.waiting_for());
            assert_eq!((exchange.held_bytes(), exchange.queued_bytes(), exchange.waiting_for()), (0, 0, vec![]));
        }
    }
}

/// The route for a cluster with five members on each machine.
pub fn route(members: usize, routing: Routing) -> Route {
    Route::new(&routing.topology(&(0..members).map(|rank| rank % members.div_ceil(5)).collect::<Vec<_>>()))
}

pub fn any_route(members: usize, rng: &mut StdRng) -> Route {
    route(members, Routing::ALL[rng.random_range(0..Routing::ALL.len())])
}

/// Epochs 1 to `count`, all with the same number of stages.
pub fn epochs(count: u64, stages: u16) -> Vec<(Epoch, u16)> {
    (1..=count).map(|epoch| (Epoch(epoch), stages)).collect()
}
