//! Runs a whole cluster in one thread, on a simulated clock, under faults that a seed chooses.
//!
//! The coordinators, workers and gateways' uplinks are the futures that ship. The network, the store and the engine are
//! stand-ins (`world`, `model`). A run has three parts:
//! 1. The storm: `clients` write, read and change the catalog, while `faults` strike.
//! 2. The calm: with all faults undone, the cluster must acknowledge everything and become whole and fresh by itself.
//!    If garbage was collected, everything then loses power, and must start again from what is left.
//! 3. The verdict: `judge` holds the `history` to the promises.
//!
//! A `drill` is a run with one long fault, which also times how soon the cluster works around it. In a run with `costs`
//! work takes time, so that the placing of it can be judged.
//!
//! The same seed gives the same run, down to the last message, on any machine and at any load. That holds with the real
//! engine (`sql`) too. [`traced`] gives the digests that show it.

mod calm;
mod clients;
mod copy;
mod costs;
mod drill;
mod faults;
mod garbage;
mod history;
mod judge;
mod model;
mod scenario;
mod sql;
mod trace;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Mutex;
use std::time::Duration;

use freshet_protocol::status::Cause;
use freshet_protocol::step::Fuel;
use freshet_protocol::{Epoch, ViewId};
use futures::future::{join, join_all};
use tokio::sync::mpsc;

pub use crate::copy::{join_while_the_store_takes_no_writes, run_beside_a_copy};
pub use crate::costs::{Figures, LastingDrill, MachineFault, Report, Setup, run_with_costs};
pub use crate::drill::{DRILLS, Drill, Stall, drill};
pub use crate::garbage::{run_beside_a_dead_pool, run_beside_a_stuck_replica, run_in_a_full_store};
use crate::scenario::Scenario;
pub use crate::sql::{Changed, Forked, Regrouped};
pub use crate::trace::{Trace, traced};
use crate::world::{Dice, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// In every kind of run, the seeds from this one on have twins even in the smallest pools.
pub const TWIN_SEEDS: u64 = 1_000_000_000;
/// These are made for relays: workers die alone and together, with calm in between.
pub const RELAY_SEEDS: std::ops::Range<u64> = 900_000_000..TWIN_SEEDS;
/// Seeds that differ by a multiple of this have the same scenario and the same storm, but other delays. That helps to find a
/// race again after a change to the code has hidden it.
pub const VARIATION: u64 = 1_000_000_000_000;

/// A run in which every promise held.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outcome {
    pub workers: usize,
    pub epochs: Epoch,
    pub batches: usize,
    /// Snapshots and deltas that were compared with a batch computation.
    pub readings: usize,
    pub backups: usize,
    pub has_read_bundle: bool,
    pub has_rested: bool,
    /// Among the rebalances that the last status listed.
    pub skew_moves: usize,
    /// How many views were stopped for running away, and how often a client found a table stopped.
    pub stops: (usize, usize),
}

/// Runs one seed, with as many workers as it chooses unless `workers` says. The error says which promise broke.
pub fn run(seed: u64, workers: Option<usize>) -> Result<Outcome, String> {
    let mut dice = Dice::new(seed);
    simulate(Scenario::draw(&mut dice, workers), dice, faults::storm, async |_, _| {})
}

/// As [`run`], with views spread over several pools, and with backups being taken.
pub fn run_with_pools(seed: u64, workers: Option<usize>) -> Result<Outcome, String> {
    let mut dice = Dice::new(seed);
    simulate(Scenario::with_pools(&mut dice, workers), dice, faults::storm, clients::back_up)
}

/// As [`run`], with vnodes being moved for their load all the while.
pub fn run_with_skew(seed: u64) -> Result<Outcome, String> {
    let mut dice = Dice::new(seed);
    let workers = dice.within(2..10);
    let scenario = Scenario { uneven: true, ..Scenario::draw(&mut dice, Some(workers)) };
    simulate(scenario, dice, faults::storm, async |_, _| {})
}

/// As [`run_with_pools`], with views that run away and a table that is sent poison. Most seeds have one pool.
pub fn run_with_runaways(seed: u64, workers: Option<usize>) -> Result<Outcome, String> {
    let mut dice = Dice::new(seed);
    simulate(Scenario::with_runaways(&mut dice, workers), dice, faults::storm, poison_and_back_up)
}

/// Pools, runaways and spilling all at once, on workers of unequal memory, some of which can't be dialed.
pub fn run_mixed(seed: u64, workers: Option<usize>) -> Result<Outcome, String> {
    let mut dice = Dice::new(seed);
    simulate(Scenario::mixed(&mut dice, workers), dice, faults::storm, poison_and_back_up)
}

async fn poison_and_back_up(world: &World, mut dice: Dice) {
    join(clients::poison(world, dice.fork()), clients::back_up(world, dice)).await;
}

/// Runs one seed's faults with the real engine in place of the model. Gives the number of answers that were checked.
/// With an odd seed the engines have no memory for state, and read all of it from sorted runs.
pub fn run_with_sql(seed: u64, workers: Option<usize>) -> Result<usize, String> {
    let mut dice = Dice::new(seed);
    let workers = Some(workers.unwrap_or(dice.within(1..6)));
    let scenario = Scenario { spilling: seed % 2 == 1, ..Scenario::draw(&mut dice, workers) };
    simulate_real_engine(seed, scenario, dice, sql::use_cluster)
}

/// As [`run_with_sql`], with several pools. Views are moved between them and replaced, while a subscriber follows them.
pub fn run_with_changes(seed: u64, workers: Option<usize>) -> Result<Changed, String> {
    let mut dice = Dice::new(seed);
    let workers = Some(workers.unwrap_or(dice.within(2..7)));
    let scenario = Scenario { spilling: seed % 2 == 1, ..Scenario::with_pools(&mut dice, workers) };
    simulate_real_engine(seed, scenario, dice, sql::change_views)
}

/// As [`run_with_changes`], but views over a retention are stopped and resumed, and backups are taken. Gives how many
/// were resumed.
pub fn run_with_stops(seed: u64, workers: Option<usize>) -> Result<usize, String> {
    let mut dice = Dice::new(seed);
    let workers = Some(workers.unwrap_or(dice.within(2..7)));
    let scenario = Scenario { spilling: seed % 2 == 1, runaways: true, ..Scenario::with_pools(&mut dice, workers) };
    simulate_real_engine(seed, scenario, dice, async |world, mut dice| {
        join(sql::stop_and_resume(world, dice.fork()), clients::back_up(world, dice)).await.0
    })
}

/// As [`run_with_sql`], with a sink of each view. Gives how many spans of their backlogs were read and checked.
pub fn run_with_sinks(seed: u64, workers: Option<usize>) -> Result<usize, String> {
    let mut dice = Dice::new(seed);
    let workers = Some(workers.unwrap_or(dice.within(1..6)));
    let scenario = Scenario { spilling: seed % 2 == 1, runaways: seed % 8 >= 4, ..Scenario::draw(&mut dice, workers) };
    simulate_real_engine(seed, scenario, dice, sql::send_views)
}

/// As [`run_with_stops`], but teams are split and merged all the while. Most seeds have one pool.
pub fn run_with_teams(seed: u64, workers: Option<usize>) -> Result<Regrouped, String> {
    simulate_teams(seed, workers, sql::split_and_merge)
}

/// As [`run_with_teams`], but views are forked off and merged back all the while, and none is stopped.
pub fn run_with_forks(seed: u64, workers: Option<usize>) -> Result<Forked, String> {
    simulate_teams(seed, workers, async |world, dice| sql::fork_and_merge(world, dice, false).await)
}

/// As [`run_with_forks`], with sinks that must miss no epoch.
pub fn run_with_forks_and_sinks(seed: u64, workers: Option<usize>) -> Result<Forked, String> {
    simulate_teams(seed, workers, async |world, dice| sql::fork_and_merge(world, dice, true).await)
}

/// As [`run_with_forks_and_sinks`], in one team, while the views are replaced, stopped and resumed.
pub fn run_with_changes_of_forked_views(seed: u64, workers: Option<usize>) -> Result<(), String> {
    simulate_teams(seed, workers, sql::change_forked_views)
}

/// Floods a view in a slow fork, on the real engine and without faults.
pub fn run_with_flood(seed: u64) -> Result<(), String> {
    /// With this seed an epoch takes a step for every few rows, so each row takes time.
    const IN_TINY_STEPS: u64 = 0;
    let mut dice = Dice::new(seed);
    let workers = Some(dice.within(1..4));
    let scenario = Scenario { faults: Vec::new(), threads_max: 1, ..Scenario::draw(&mut dice, workers) };
    simulate_real_engine(IN_TINY_STEPS, scenario, dice, sql::flood_a_fork)
}

fn simulate_teams<T>(
    seed: u64,
    workers: Option<usize>,
    client: impl AsyncFnOnce(&World, Dice) -> T,
) -> Result<T, String> {
    let mut dice = Dice::new(seed);
    let workers = Some(workers.unwrap_or(dice.within(2..13)));
    let drawn =
        if dice.chance(0.3) { Scenario::with_pools(&mut dice, workers) } else { Scenario::draw(&mut dice, workers) };
    let scenario = Scenario { spilling: seed % 2 == 1, runaways: true, ..drawn };
    simulate_real_engine(seed, scenario, dice, async |world, mut dice| {
        join(client(world, dice.fork()), clients::back_up(world, dice)).await.0
    })
}

/// With half of the seeds, an epoch of a few dozen rows takes several steps. With a quarter, the engine finds its
/// views costly, and the leader is quick to move vnodes for their load.
fn simulate_real_engine<T>(
    seed: u64,
    scenario: Scenario,
    mut dice: Dice,
    client: impl AsyncFnOnce(&World, Dice) -> T,
) -> Result<T, String> {
    let step_fuel = if seed % 4 < 2 { Fuel { rows: 8, bytes: 1024 } } else { Fuel::UNLIMITED };
    let uneven = seed % 32 >= 24;
    freshet_dataflow::simulate_clock(Duration::from_micros(if uneven { 2000 } else { 10 }));
    let scenario = Scenario { real_engine: true, step_fuel, uneven, ..scenario };
    on_simulated_clock(async {
        tracing::info!(?scenario);
        let (panics, mut panicked) = mpsc::channel(1);
        let world = &World::new(scenario, dice.fork_for_delays(), panics);
        tokio::select! {
            biased;
            Some(panic) = panicked.recv() => resume_unwind(panic),
            () = calm::restart_after(world, faults::storm(world, dice.fork())) => {
                panic!("the cluster does not recover: {}", calm::describe_teams(world))
            }
            outcome = client(world, dice.fork()) => outcome,
        }
    })
}

/// As [`run`] for an even seed and [`run_with_pools`] for an odd one, with the state in sorted runs.
pub fn run_with_spilling(seed: u64, workers: Option<usize>) -> Result<Outcome, String> {
    let mut dice = Dice::new(seed);
    if seed.is_multiple_of(2) {
        let scenario = Scenario { spilling: true, ..Scenario::draw(&mut dice, workers) };
        simulate(scenario, dice, faults::storm, async |_, _| {})
    } else {
        let scenario = Scenario { spilling: true, ..Scenario::with_pools(&mut dice, workers) };
        simulate(scenario, dice, faults::storm, clients::back_up)
    }
}

/// Runs the seeds on this many threads, and reports each as it ends.
pub fn for_each_seed<T>(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    run: impl Fn(u64) -> T + Sync,
    report: impl FnMut(u64, T) + Send,
) {
    let (seeds, report) = (Mutex::new(seeds), Mutex::new(report));
    let next = || seeds.lock().expect("counting does not panic").next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let outcome = run(seed);
                    report.lock().expect("reporting does not panic")(seed, outcome);
                }
            });
        }
    });
}

/// `client` runs beside those of the scenario.
fn simulate(
    scenario: Scenario,
    mut dice: Dice,
    storm: impl AsyncFnOnce(&World, Dice),
    client: impl AsyncFnOnce(&World, Dice),
) -> Result<Outcome, String> {
    let simulation = async {
        tracing::info!(?scenario);
        let (panics, mut panicked) = mpsc::channel(1);
        let world = &World::new(scenario, dice.fork_for_delays(), panics);

        let produce = |number| clients::produce(world, format!("p{number}").into(), dice.fork());
        let producers = join_all((1..=world.scenario.producers).map(produce));
        let administer = |first| clients::administer(world, (first..).step_by(2).map(ViewId), dice.fork());
        let clients = join(join(producers, join_all([1, 2].map(administer))), client(world, dice.fork()));
        let life = async {
            let status = calm::outlast(world, storm(world, dice.fork()), clients).await;
            if !world.scenario.hasty_collector {
                return status;
            }
            calm::outlast(world, faults::blackout(world), clients::audit(world, dice.fork())).await
        };
        let status = tokio::select! {
            biased;
            Some(panic) = panicked.recv() => resume_unwind(panic),
            status = life => status,
        };

        let history = world.recorder.history();
        judge::judge(&world.scenario, &history, &status);
        let (batches, readings) = (history.batches.len(), history.readings.len());
        let is_runaway = |code: &&String| ["cpu_limit_exceeded", "worker_died"].contains(&code.as_str());
        Outcome {
            workers: world.scenario.workers,
            epochs: status.computed_epoch,
            batches,
            readings,
            backups: history.backups,
            has_read_bundle: history.has_read_bundle,
            has_rested: history.has_rested,
            skew_moves: status.rebalances.iter().filter(|rebalance| rebalance.cause == Cause::Skew).count(),
            stops: (history.failures.values().filter(is_runaway).count(), history.table_stops),
        }
    };
    on_simulated_clock(simulation)
}

/// The error is the message of a panic.
fn on_simulated_clock<T>(simulation: impl Future<Output = T>) -> Result<T, String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let runtime = runtime.expect("a runtime without I/O needs nothing of the system");
    catch_unwind(AssertUnwindSafe(|| runtime.block_on(simulation))).map_err(|panic| {
        let literal = || panic.downcast_ref::<&str>().map(|message| message.to_string());
        panic.downcast_ref::<String>().cloned().or_else(literal).unwrap_or_default()
    })
}
