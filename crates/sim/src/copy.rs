//! Starts nodes on a copy of a running cluster's store. They have its secret and its addresses, and must get nothing from it.
//! The proof that keeps them out needs a new log entry, which even a sound node may have to wait for.

use std::time::Duration;

use freshet_net::Clock;
use freshet_protocol::results::Question;
use freshet_protocol::{Epoch, Name, TeamId};
use freshet_store::Store;
use futures::FutureExt;
use futures::future::{join, join_all, pending};
use tokio::time::{Instant, sleep};

use crate::clients::probe;
use crate::faults::ail;
use crate::history::Recorder;
use crate::model::{Memory, Model};
use crate::scenario::Scenario;
use crate::simulate;
use crate::world::{Ailment, Core, Dice, Host, Role, Slowdown, Symptom, TIME_OF_DAY, World};

const WARM_UP: Duration = Duration::from_secs(6);
/// Long enough for a takeover of the copy, and for each node to try several times.
const STAY: Duration = Duration::from_secs(12);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// With an even seed a worker and a gateway run on the copy, and with an odd one a coordinator and a gateway.
pub fn run_beside_a_copy(seed: u64) -> Result<(), String> {
    let mut dice = Dice::new(seed);
    let scenario = Scenario::drill(&mut dice, None, WARM_UP + STAY);
    let visit = async |world: &World, dice| visit(world, dice, seed % 2 == 1).await;
    let write = async |world: &World, mut dice: Dice| {
        let write_at = |second| {
            let dice = dice.fork();
            sleep(Duration::from_secs(second)).then(move |()| probe(world, format!("p{second}").into(), dice))
        };
        join_all((3..(WARM_UP + STAY).as_secs()).map(write_at)).await;
    };
    simulate(scenario, dice, visit, write).map(drop)
}

/// A gateway that starts while nothing can be written must be vouched for and name that cause, and must join once it has passed.
pub fn join_while_the_store_takes_no_writes(seed: u64) -> Result<(), String> {
    let mut dice = Dice::new(seed);
    let scenario = Scenario::drill(&mut dice, None, WARM_UP + 2 * STAY);
    let join_late = async |world: &World, _| {
        sleep(WARM_UP).await;
        world.add(Role::Gateway);
        let ailment = Ailment { symptom: Symptom::Full, hosts: world.hosts(None).into_iter().collect(), share: 1.0 };
        let wait = async {
            let uplink = world.uplinks().pop().expect("it was just added");
            sleep(STAY / 2).await;
            let problems = uplink.cluster().status().map(|status| status.problems.clone()).unwrap_or_default();
            assert!(format!("{problems:?}").contains("the store"), "the gateway says {problems:?}");
            assert_eq!(uplink.sync().await, Ok(()), "the gateway can't serve reads");
            sleep(STAY).await;
            assert!(uplink.drain("nobody".into()).await.is_ok(), "the gateway may still only read");
            assert!(uplink.cluster().has_leader() && uplink.cluster().refusal.is_none(), "the gateway has not joined");
        };
        join(ail(world, ailment, STAY), wait).await;
    };
    simulate(scenario, dice, join_late, async |_, _| {}).map(drop)
}

async fn visit(world: &World, mut dice: Dice, has_coordinator: bool) {
    sleep(WARM_UP + dice.millis(0..=1000)).await;
    let original = Store::over(world.bucket.client(Host::STRANGER), dice.seed());
    let term = original.leader().await.expect("a sound cluster has a leader").term;
    let copy = world.bucket.copy(dice.fork());
    // Nodes that start at once find the leader's newest entry in the copy.
    sleep(dice.pick(&[Duration::ZERO, Duration::from_secs(1)])).await;

    let clock = || Clock::Simulated { origin: TIME_OF_DAY + WARM_UP, at: Instant::now() };
    let mut node = |name: &str| {
        let store = Store::over(copy.client(Host::STRANGER), dice.seed());
        (Name::from(name), store, world.wires.plug(Host::STRANGER, name.into()))
    };
    let (name, store, network) = node("stray-gateway");
    let (uplink, gateway) = freshet_uplink::connect(name, store, network, clock());
    let (name, store, network) = node("stray");
    let other = if has_coordinator {
        freshet_coordinator::run(world.scenario.coordinator(name), store, network, clock(), Store::usage, pending())
            .boxed()
    } else {
        let usual = freshet_worker::Config::new(name.clone(), name, 1, 1 << 30);
        let config = freshet_worker::Config { clock: clock(), ..world.scenario.worker(usual, 0) };
        let model = Model::new(0, false, Memory::new(config.memory_budget, 0), Recorder::default());
        let slowdown = Slowdown::new(1.into());
        let (core, jobs) =
            Core::new(TeamId::default(), Box::new(model), Duration::ZERO, slowdown, Recorder::default(), dice.fork());
        join(freshet_worker::run(config, store, network, core, pending()), jobs).map(drop).boxed()
    };
    let read = async {
        let epoch = Epoch(uplink.until(|cluster| cluster.newest()).await.epoch.0 - 1);
        uplink.ask(Question::SmallViews { views: Default::default(), epoch }).await
    };
    let watch = async {
        let began = Instant::now();
        while began.elapsed() < STAY {
            sleep(CHECK_INTERVAL).await;
            let status = world.status().expect("the original keeps its leader");
            assert!(status.workers.iter().all(|worker| *worker.name != *"stray"), "a worker on a copy has joined");
            let leader = uplink.cluster().status().map(|status| status.coordinator.clone());
            assert!(leader.is_none_or(|name| *name == *"stray"), "a gateway on a copy has joined");
        }
    };
    tokio::select! {
        biased;
        () = watch => {}
        _ = read => panic!("a gateway on a copy has read from the original's workers"),
        _ = join(gateway, other) => unreachable!("nobody asks them to end"),
    }
    assert_eq!(original.leader().await.map(|hint| hint.term), Some(term), "a copy has deposed the original's leader");
    assert!(has_coordinator || uplink.cluster().refusal.is_some(), "a gateway on a copy was not told why");
}
