//! Garbage must leave the store beside a replica that stands still, and in a store that is too full for a checkpoint.

use std::time::Duration;

use freshet_protocol::TeamId;
use freshet_protocol::gateway::PoolSettings;
use tokio::time::sleep;

use crate::clients::occupy_second_pool;
use crate::scenario::Scenario;
use crate::simulate;
use crate::world::{Dice, Role, World};

const WARM_UP: Duration = Duration::from_secs(6);
const STAY: Duration = Duration::from_secs(30);
/// A hasty collector needs a fraction of this.
const GARBAGE_AGE_MAX: Duration = Duration::from_secs(8);

fn busy_scenario(seed: u64, dice: &mut Dice) -> Scenario {
    Scenario {
        producers: 2,
        producer_pause: Duration::from_millis(300),
        admin_pause: Duration::from_secs(3),
        spilling: seed % 2 == 1,
        hasty_collector: true,
        chain_links_max: 2,
        checkpoint_interval: Duration::from_millis(500),
        checkpoint_stretch: 1,
        ..Scenario::drill(dice, Some(4), WARM_UP + STAY + GARBAGE_AGE_MAX)
    }
}

/// The catalog hardly changes, so the second pool keeps its view.
fn with_second_pool(seed: u64, dice: &mut Dice, max_lag: Duration) -> Scenario {
    let mut scenario = Scenario { admin_pause: Duration::from_secs(100), ..busy_scenario(seed, dice) };
    scenario.pools.push((TeamId::first("east"), PoolSettings { backpressure: false, max_lag }));
    scenario
}

/// The workers of a second pool are paused, so that it keeps its members and its checkpoint.
pub fn run_beside_a_stuck_replica(seed: u64) -> Result<(), String> {
    let mut dice = Dice::new(seed);
    let scenario = with_second_pool(seed, &mut dice, PoolSettings::default().max_lag);
    let stall = async |world: &World, dice| {
        sleep(WARM_UP).await;
        occupy_second_pool(world, dice).await;
        let stuck = world.hosts(Some(Role::Worker)).into_iter().skip(1).step_by(2);
        let _pauses = Vec::from_iter(stuck.map(|worker| world.pause(worker)));
        sleep(STAY).await;
        let garbage = world.bucket.references().garbage(GARBAGE_AGE_MAX);
        // Each of the two may have written a part and a merge, for both of a team's twins.
        assert!(garbage.len() <= 8, "{} objects are not collected", garbage.len());
    };
    simulate(scenario, dice, stall, async |_, _| {}).map(drop)
}

/// The store has room for some parts of a checkpoint, and the catalog keeps changing, so checkpoints are begun and given up.
/// Their parts must not pile up, and all must go once their workers have died.
pub fn run_in_a_full_store(seed: u64) -> Result<(), String> {
    let mut dice = Dice::new(seed);
    let scenario = busy_scenario(seed, &mut dice);
    let fill = async |world: &World, mut dice: Dice| {
        sleep(WARM_UP).await;
        let used = world.bucket.references().state_bytes();
        world.bucket.health().capacity = Some(used + dice.within(0..=used));
        sleep(STAY / 2).await;
        world.bucket.health().capacity = Some(0);
        for worker in world.hosts(Some(Role::Worker)) {
            world.kill(worker);
            world.start(worker);
        }
        sleep(STAY / 2).await;
        let garbage = world.bucket.references().garbage(GARBAGE_AGE_MAX);
        assert!(garbage.is_empty(), "a full store keeps {garbage:?}");
        world.bucket.health().capacity = None;
    };
    simulate(scenario, dice, fill, async |_, _| {}).map(drop)
}

/// The workers of a second pool die. Once its short `max_lag` has stopped its views, the log must not be kept for it.
pub fn run_beside_a_dead_pool(seed: u64) -> Result<(), String> {
    let mut dice = Dice::new(seed);
    let scenario =
        Scenario { storm: 2 * (WARM_UP + STAY), ..with_second_pool(seed, &mut dice, Duration::from_secs(4)) };
    let kill = async |world: &World, dice| {
        sleep(WARM_UP).await;
        occupy_second_pool(world, dice).await;
        world.hosts(Some(Role::Worker)).into_iter().skip(1).step_by(2).for_each(|worker| world.kill(worker));
        sleep(STAY).await;
        let sealed = world.status().expect("the leader is not struck").sealed_epoch;
        sleep(STAY).await;
        let oldest = world.bucket.references().oldest_checkpoint();
        assert!(oldest > sealed, "all input since epoch {oldest} is kept");
    };
    simulate(scenario, dice, kill, async |_, _| {}).map(drop)
}
