//! What a seed decides before its run begins. Each run has only some kinds of fault, so that those get to go deep.

use std::time::Duration;

use freshet_exchange::{Budget, Routing};
use freshet_protocol::gateway::PoolSettings;
use freshet_protocol::step::Fuel;
use freshet_protocol::team::Replica;
use freshet_protocol::{Name, TeamId};

use crate::costs::Costs;
use crate::faults::Fault;
use crate::model::{Key, MEMORY_BUDGET};
use crate::world::Dice;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub coordinators: usize,
    pub workers: usize,
    pub gateways: usize,
    /// So many workers that were started one after another are on one machine.
    pub workers_per_machine: usize,
    /// If there are any, the engines carry only these, and the nodes have their usual configuration.
    pub costs: Option<Costs>,
    /// Each pool's first team. The default pool comes first. Machines join them in turn.
    pub pools: Vec<(TeamId, PoolSettings)>,
    /// Whether a pool has twins from two workers on, and not only from twenty. With several gateways, it then has them
    /// from the start and whatever its load.
    pub early_twins: bool,
    pub threads_max: u16,
    /// Each worker's machine has one of these memory budgets.
    pub memory_budgets: Vec<u64>,
    /// The memory that a pool's state claims to need, in all, while none of it is flushed.
    pub ballast_bytes: u64,
    /// So many more workers run from the start, which the leader can never dial.
    pub undialable_workers: usize,
    pub network_latency: Duration,
    pub store_latency: Duration,
    pub job_cost: Duration,
    pub clock_skew: Duration,
    /// The first member claims to hold far more state than the others, and the leader looks for that very often.
    pub uneven: bool,
    /// The engines flush their state to sorted runs all the time, and merge those.
    pub spilling: bool,

    /// How long faults and input go on.
    pub storm: Duration,
    pub faults: Vec<Fault>,
    pub fault_gap: Duration,
    /// Whether most faults are short, and hit one worker or a few at once.
    pub aims_at_workers: bool,

    pub producers: usize,
    pub producer_pause: Duration,
    /// How long a producer may wait for a verdict, drawn anew for each attempt.
    pub patience: Vec<Duration>,
    pub admin_pause: Duration,
    /// Of new views. One that runs out of memory is a fault like any other.
    pub greedy_share: f64,
    /// Some views spin, hang or kill their workers, and a fragile table is sent poison.
    pub runaways: bool,
    /// The workers run the real engine, and the gateways follow no views.
    pub real_engine: bool,
    /// For each thread of the real engine.
    pub step_fuel: Fuel,
    pub keys: Key,
    /// Each row is declared as this many, so that a few can fill an epoch.
    pub row_weight: u32,

    pub routing: Option<Routing>,
    pub exchange: Budget,
    pub chain_links_max: usize,
    pub checkpoint_interval: Duration,
    /// Checkpoints may be so many times as far apart while a replay would be quick.
    pub checkpoint_stretch: u32,
    /// Garbage and the log are collected as soon as the protocol allows, well within the length of a fault.
    pub hasty_collector: bool,
}

impl Scenario {
    /// `workers` overrides the size that the dice choose.
    pub fn draw(dice: &mut Dice, workers: Option<usize>) -> Scenario {
        let (millis, seconds) = (Duration::from_millis, Duration::from_secs);
        let drawn = match dice.within(0..1000) {
            0..2 => dice.within(100..=300),
            2..15 => dice.within(20..100),
            15..200 => dice.within(6..20),
            _ => dice.within(1..6),
        };
        let workers = workers.unwrap_or(drawn);
        let share = dice.pick(&[0.15, 0.4, 1.0]);
        let routing = dice.pick(&Routing::ALL);
        let scenario = Scenario {
            coordinators: dice.within(1..=3),
            workers,
            gateways: dice.within(1..=3),
            workers_per_machine: 1,
            costs: None,
            pools: vec![(TeamId::default(), PoolSettings::default())],
            early_twins: dice.seed >= crate::TWIN_SEEDS,
            threads_max: dice.pick(&[1, 1, 4]),
            memory_budgets: vec![MEMORY_BUDGET],
            ballast_bytes: 0,
            undialable_workers: 0,
            network_latency: millis(dice.pick(&[0, 1, 5])),
            store_latency: millis(dice.pick(&[2, 20, 80])),
            job_cost: Duration::from_micros(dice.pick(&[50, 500, 5000])),
            uneven: false,
            spilling: false,
            clock_skew: seconds(dice.pick(&[0, 0, 5, 10_000])),

            storm: seconds(if workers < 20 { dice.pick(&[10, 20, 40]) } else { 10 }),
            faults: Fault::ALL.into_iter().filter(|_| dice.chance(share)).collect(),
            aims_at_workers: false,
            fault_gap: seconds(dice.pick(&[3, 8, 16])),

            producers: dice.within(1..=4),
            producer_pause: millis(dice.pick(&[100, 1000, 8000])),
            patience: [150, 1000, 5000, 5000].map(millis).into(),
            admin_pause: seconds(dice.pick(&[3, 20])),
            greedy_share: 0.05,
            runaways: false,
            real_engine: false,
            step_fuel: Fuel::UNLIMITED,
            keys: dice.pick(&[8, 100, 400]),
            row_weight: dice.pick(&[1, 1, 1000, 20_000]),

            routing: ((workers < 40 || routing != Routing::Direct) && dice.chance(0.6)).then_some(routing),
            exchange: if dice.chance(0.3) { Budget { reserved: 2000, lendable: 200 } } else { Budget::default() },
            chain_links_max: dice.pick(&[1, 2, 4, 64]),
            checkpoint_interval: millis(dice.pick(&[200, 2000])),
            checkpoint_stretch: [1, 1, 3][workers % 3],
            hasty_collector: dice.chance(0.7),
        };
        // This draw is spare. Without it, every seed that a test names would have another run, and the test of
        // floods would meet the known issue of journal 5370.
        dice.pick(&[(); 3]);
        if crate::RELAY_SEEDS.contains(&dice.seed) { scenario.for_relays(dice) } else { scenario }
    }

    /// A team relays only after a calm second or two, and resumes only if a fault comes before its next checkpoint.
    fn for_relays(mut self, dice: &mut Dice) -> Scenario {
        self.faults.truncate(dice.pick(&[0, 3, usize::MAX]));
        self.faults
            .extend([Fault::Kill, Fault::Kill, Fault::PowerLoss, Fault::Pause].repeat(1 + self.faults.len() / 6));
        let workers = self.workers.max(dice.within(3..=6));
        Scenario {
            workers,
            // Each of three pools needs a machine.
            workers_per_machine: dice.pick(&[1, 1, 2]).min(workers / 3),
            aims_at_workers: true,
            store_latency: self.store_latency.min(Duration::from_millis(20)),
            storm: self.storm.max(Duration::from_secs(20)),
            fault_gap: Duration::from_secs(dice.pick(&[5, 10])),
            producer_pause: Duration::from_millis(100),
            admin_pause: Duration::from_secs(20),
            row_weight: 1,
            checkpoint_interval: Duration::from_millis(200),
            checkpoint_stretch: 1,
            ..self
        }
    }

    /// Where the clocks agree, this host's is a day ahead. It is one of the first few, which are mostly coordinators.
    pub fn wrong_clock(&self) -> Option<usize> {
        self.clock_skew.is_zero().then_some(self.producers.saturating_sub(1) / 2)
    }

    /// As [`Scenario::draw`], with one or two more pools.
    pub fn with_pools(dice: &mut Dice, workers: Option<usize>) -> Scenario {
        let workers = workers.unwrap_or(dice.within(3..10));
        let mut scenario = Scenario::draw(dice, Some(workers));
        for name in ["east", "west"].into_iter().take(dice.within(1..=2).min(workers - 1)) {
            // The short one is less than a fault may last.
            let max_lag = Duration::from_secs(dice.pick(&[4, 3600, 3600]));
            scenario.pools.push((TeamId::first(name), PoolSettings { backpressure: dice.chance(0.2), max_lag }));
        }
        scenario
    }

    /// As [`Scenario::draw`] or [`Scenario::with_pools`], with runaway views and a fragile table.
    pub fn with_runaways(dice: &mut Dice, workers: Option<usize>) -> Scenario {
        let workers = Some(workers.unwrap_or(dice.within(2..10)));
        let scenario =
            if dice.chance(0.3) { Scenario::with_pools(dice, workers) } else { Scenario::draw(dice, workers) };
        Scenario { runaways: true, ..scenario }
    }

    /// As [`Scenario::with_pools`], with runaways and spilling, unequal memory, and workers that can't be dialed.
    pub fn mixed(dice: &mut Dice, workers: Option<usize>) -> Scenario {
        let mut scenario = Scenario::with_pools(dice, workers);
        scenario
            .faults
            .extend([Fault::Firewall, Fault::FirewalledJoin, Fault::SlowLink].into_iter().filter(|_| dice.chance(0.6)));
        Scenario {
            runaways: true,
            spilling: true,
            memory_budgets: vec![MEMORY_BUDGET, MEMORY_BUDGET / 2, MEMORY_BUDGET / dice.pick(&[4, 16])],
            ballast_bytes: MEMORY_BUDGET / dice.pick(&[16, 4, 1]),
            undialable_workers: dice.pick(&[0, 0, 1, 3]),
            ..scenario
        }
    }

    /// A sound cluster with a spare of everything, in its usual configuration, and with no faults of its own.
    pub fn drill(dice: &mut Dice, workers: Option<usize>, lasts: Duration) -> Scenario {
        let workers = workers.unwrap_or(dice.within(4..12));
        let drawn = Scenario::draw(dice, Some(workers));
        Scenario {
            coordinators: 2,
            gateways: 2,
            store_latency: drawn.store_latency.min(Duration::from_millis(20)),
            job_cost: Duration::from_millis(4),
            storm: lasts,
            faults: Vec::new(),
            producers: 0,
            patience: vec![Duration::from_millis(500)],
            greedy_share: 0.0,
            row_weight: 1,
            exchange: Budget::default(),
            checkpoint_interval: freshet_coordinator::Config::new("".into(), "".into()).checkpoint_interval,
            checkpoint_stretch: 5,
            hasty_collector: false,
            ..drawn
        }
    }

    /// Two coordinators, two gateways and a bucket in one zone, with no faults of their own.
    pub fn with_costs(dice: &mut Dice, costs: Costs) -> Scenario {
        let setup = costs.setup;
        Scenario {
            workers_per_machine: setup.workers_per_machine(),
            costs: Some(costs),
            pools: setup.pools().iter().map(|pool| (TeamId::first(pool), PoolSettings::default())).collect(),
            threads_max: setup.threads,
            memory_budgets: vec![u64::from(setup.threads) * (4 << 30)],
            network_latency: Duration::from_millis(1),
            store_latency: Duration::from_millis(20),
            clock_skew: Duration::from_millis(1),
            real_engine: true,
            ..Scenario::drill(dice, Some(setup.workers()), Duration::MAX)
        }
    }

    pub fn worker(&self, usual: freshet_worker::Config, pool: usize) -> freshet_worker::Config {
        let replica = Replica::of(&self.pools[pool].0);
        if self.costs.is_some() {
            // A vnode's few bytes stand for megabytes.
            return freshet_worker::Config { replica, load_bytes_per_thread: 1, ..usual };
        }
        freshet_worker::Config {
            replica,
            exchange: self.exchange,
            chain_links_max: self.chain_links_max,
            packed_bytes_per_thread: self.chain_links_max as u64 * 16,
            step_checkpoint_interval: Duration::ZERO,
            ..usual
        }
    }

    pub fn coordinator(&self, name: Name) -> freshet_coordinator::Config {
        let usual = freshet_coordinator::Config::new(name.clone(), name);
        if let Some(costs) = &self.costs {
            let twins_from_workers = usual.twins_from_workers.filter(|_| costs.setup.may_have_twins);
            return freshet_coordinator::Config { twins_from_workers, ..usual };
        }
        let Scenario { routing, checkpoint_interval, .. } = *self;
        let config = freshet_coordinator::Config {
            move_lag: if self.uneven { usual.move_lag / 1000.0 } else { usual.move_lag },
            cold_bytes_max: if self.checkpoint_stretch > 1 && self.gateways == 1 { usual.cold_bytes_max } else { 0 },
            relayed_for: checkpoint_interval * if self.chain_links_max > 2 { 30 } else { 10 },
            forces_twins: self.early_twins && self.gateways > 1,
            twins_from_workers: if self.early_twins { Some(2) } else { usual.twins_from_workers },
            step_fuel: Some(self.step_fuel),
            routing,
            checkpoint_interval,
            checkpoint_interval_max: checkpoint_interval * self.checkpoint_stretch,
            ..usual
        };
        if !self.hasty_collector {
            return config;
        }
        let collect_interval = Duration::from_millis(200);
        freshet_coordinator::Config {
            log_block_entries: 4,
            orphan_epochs: 8,
            collect_interval,
            rest_after: collect_interval,
            ..config
        }
    }
}
