//! Runs in which work takes time: a job's time follows its rows, its state and its machine.
//!
//! The coordinators, the workers, the gateways' uplinks and feeds, the planner of views and the organizer of teams are the real
//! ones. The engine only carries costs (`engine`, `workload`), so these runs judge how work is placed, and no answers.
//! The load shifts between tables (`traffic`), machines drift in speed (`processor`), and whole machines fail (`lasting`).

mod accounts;
mod engine;
mod lasting;
mod processor;
mod report;
mod traffic;
mod workload;

use std::cell::RefCell;
use std::future::pending;
use std::panic::resume_unwind;
use std::time::Duration;

use freshet_limits::Budget;
use freshet_protocol::DEFAULT_POOL;
use freshet_protocol::status::ClusterState;
use futures::FutureExt;
use futures::future::{OptionFuture, join, join_all, join3};
use tokio::sync::mpsc;
use tokio::time::sleep;

pub use self::accounts::Costs;
pub use self::lasting::{LastingDrill, MachineFault};
pub use self::processor::{Cores, Processor};
use self::report::Census;
pub use self::report::{Figures, Report};
use self::traffic::Traffic;
use crate::scenario::Scenario;
use crate::sql::{MESSAGES_A_SECOND, organize};
use crate::world::{Dice, World};

const SIDE_POOL: &str = "side";
const GATEWAY_MEMORY_BYTES: usize = 1 << 30;
/// The load begins once all teams have been healthy for this long, which is longer than a split waits.
const SETTLED_FOR: Duration = Duration::from_secs(4);
const SETTLING_MAX: Duration = Duration::from_secs(120);

/// A cluster and its load.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// Of all workers together.
    pub cores: usize,
    pub cores_per_machine: usize,
    /// Of each worker.
    pub threads: u16,
    pub events_per_second: f64,
    pub lasts: Duration,
    pub may_have_twins: bool,
    /// All machines run at full speed, and the load does not shift.
    pub is_steady: bool,
    /// Each minute one machine has a fault, which lasts for most of that minute.
    pub has_faults: bool,
    /// After ten seconds, a sixth of the workers run at half their speed for good, and one more at a fifth.
    pub has_slow_workers: bool,
    /// The host of every tenth machine withholds most of its time.
    pub has_robbed_machines: bool,
    /// Every second machine is in another pool, which has the views over one table.
    pub has_side_pool: bool,
}

impl Setup {
    /// That of the runs on real machines to which the costs were fitted, without their two faults.
    pub const FITTED: Setup = Setup {
        cores: 150,
        cores_per_machine: 6,
        threads: 1,
        events_per_second: 400_000.0,
        lasts: Duration::from_secs(360),
        may_have_twins: false,
        is_steady: false,
        has_faults: false,
        has_slow_workers: false,
        has_robbed_machines: false,
        has_side_pool: false,
    };

    pub(crate) fn workers(&self) -> usize {
        self.cores / usize::from(self.threads)
    }

    pub(crate) fn workers_per_machine(&self) -> usize {
        (self.cores_per_machine / usize::from(self.threads)).max(1)
    }

    pub(crate) fn pools(&self) -> &[&str] {
        &[DEFAULT_POOL, SIDE_POOL][..1 + usize::from(self.has_side_pool)]
    }
}

/// Puts the load on the cluster. The error says why it did not start, or which assertion failed.
pub fn run_with_costs(seed: u64, setup: Setup) -> Result<Report, String> {
    under_load(seed, setup, async |world, costs, traffic, dice| {
        let census = Census::new(costs);
        let faults = async { if setup.has_faults { lasting::each_minute(world, dice).await } else { pending().await } };
        let slowing = OptionFuture::from(setup.has_slow_workers.then(|| lasting::slow_some_workers(world)));
        tokio::select! {
            biased;
            _ = join3(census.keep(world, costs), faults, slowing) => unreachable!("they never end"),
            () = sleep(setup.lasts) => census.report(world, costs, &traffic.batches.borrow()),
        }
    })
}

/// Starts the cluster, makes its views and its teams, and then runs `observe` beside the load.
fn under_load<T>(
    seed: u64,
    setup: Setup,
    observe: impl AsyncFnOnce(&World, &Costs, &Traffic, Dice) -> T,
) -> Result<T, String> {
    let mut dice = Dice::new(seed);
    let costs = Costs::new(setup, dice.seed());
    let scenario = Scenario::with_costs(&mut dice, costs.clone());
    crate::on_simulated_clock(async {
        let (panics, mut panicked) = mpsc::channel(1);
        let (world, catalog) = (&World::new(scenario, dice.fork_for_delays(), panics), &RefCell::default());
        let start = |uplink| freshet_delivery::start(uplink, MESSAGES_A_SECOND, Budget::new(GATEWAY_MEMORY_BYTES));
        let (deliveries, feeds): (Vec<_>, Vec<_>) = world.uplinks().into_iter().map(start).unzip();
        let statements = workload::statements(setup.pools()[setup.pools().len() - 1]);
        let organizing = organize(world, &statements, catalog, dice.fork());
        // The views come to a cluster that has already started.
        let gateways = join(join_all(feeds), sleep(SETTLED_FOR).then(|()| organizing));
        let drifting = processor::drift(&costs, if setup.is_steady { 0 } else { world.machines().len() }, dice.fork());
        let traffic = Traffic::new(world, &costs, catalog);
        let life = async {
            until_settled(world, catalog).await;
            tracing::info!("LOAD");
            tokio::select! {
                biased;
                () = traffic.run(&deliveries, dice.fork()) => unreachable!("it never ends"),
                outcome = observe(world, &costs, &traffic, dice.fork()) => outcome,
            }
        };
        tokio::select! {
            biased;
            Some(panic) = panicked.recv() => resume_unwind(panic),
            _ = join(gateways, drifting) => unreachable!("they never end"),
            outcome = life => outcome,
        }
    })
}

async fn until_settled(world: &World, catalog: &RefCell<freshet_plan::Catalog>) {
    let (began, mut since) = (tokio::time::Instant::now(), tokio::time::Instant::now());
    while since.elapsed() < SETTLED_FOR {
        assert!(began.elapsed() < SETTLING_MAX, "the cluster does not settle: {}", crate::calm::describe_teams(world));
        sleep(Duration::from_millis(100)).await;
        let is_healthy =
            world.status().is_some_and(|it| it.teams.iter().all(|team| team.state == ClusterState::Healthy));
        if !is_healthy || catalog.borrow().views.is_empty() {
            since = tokio::time::Instant::now();
        }
    }
}
