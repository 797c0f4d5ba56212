//! One fault that does not go away, in a cluster with a spare of everything. Results must be fresh again while it lasts.
//!
//! The model computes in no time to speak of, so a stall here is the protocol's own: detection, agreement and replay.

use std::time::Duration;

use freshet_protocol::status::WorkerState;
use futures::StreamExt;
use futures::future::{join, join3};
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::clients::{explode, probe};
use crate::faults::{Fault, Strike, ail};
use crate::scenario::Scenario;
use crate::simulate;
use crate::world::{Ailment, Dice, Host, Role, Symptom, World};

const WARM_UP: Duration = Duration::from_secs(6);
const FAULT_LASTS: Duration = Duration::from_secs(30);
/// The fault's end is a change too.
const AFTERMATH: Duration = Duration::from_secs(8);
/// Time enough for that, but not for its move to begin.
const JOINER_SAYS_HELLO: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A batch that takes longer than this to be published is stale.
const FRESH: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Drill {
    fault: Fault,
    victim: Victim,
    complication: Option<Complication>,
}

/// Something else that goes wrong at about the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Complication {
    /// A worker has just joined, and then lost its way to the store.
    StuckJoiner,
    /// Another member has lost its way to the store.
    StorelessMember,
    Explosion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Victim {
    Worker,
    Leader,
    /// The only one.
    Gateway,
}

pub const DRILLS: [Drill; 26] = {
    use Fault::*;
    const fn worker(fault: Fault) -> Drill {
        Drill { fault, victim: Victim::Worker, complication: None }
    }
    const fn leader(fault: Fault) -> Drill {
        Drill { fault, victim: Victim::Leader, complication: None }
    }
    [
        worker(Join),
        worker(Terminate),
        worker(Drain),
        worker(Kill),
        worker(PowerLoss),
        worker(Flap),
        worker(Pause),
        worker(Stutter),
        worker(Slow),
        worker(Partition),
        worker(OneWayPartition),
        worker(CutLink),
        worker(Isolate),
        worker(BreakConnections),
        worker(Delay),
        worker(Store),
        leader(Kill),
        leader(PowerLoss),
        leader(Flap),
        leader(Pause),
        leader(Partition),
        leader(OneWayPartition),
        leader(CutLink),
        leader(Isolate),
        leader(BreakConnections),
        leader(Store),
    ]
};

/// What a fault cost, from sending a batch to its being published.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stall {
    pub worst: Duration,
    /// For how long in all the batches that were sent were stale.
    pub stale: Duration,
}

impl Drill {
    /// It is not among [`DRILLS`], in which another gateway would hide that one is stale.
    pub const GATEWAY_CUT_FROM_A_WORKER: Drill =
        Drill { fault: Fault::CutLink, victim: Victim::Gateway, complication: None };
    pub const SLOW_WORKER_BESIDE_A_STUCK_JOINER: Drill =
        Drill { fault: Fault::Slow, victim: Victim::Worker, complication: Some(Complication::StuckJoiner) };
    pub const STUTTERING_WORKER_BESIDE_A_STUCK_JOINER: Drill =
        Drill { fault: Fault::Stutter, ..Drill::SLOW_WORKER_BESIDE_A_STUCK_JOINER };
    pub const SLOW_WORKER_BESIDE_A_STORELESS_MEMBER: Drill =
        Drill { complication: Some(Complication::StorelessMember), ..Drill::SLOW_WORKER_BESIDE_A_STUCK_JOINER };
    pub const SLOW_LINK: Drill = Drill { fault: Fault::SlowLink, victim: Victim::Worker, complication: None };
    pub const CRASH_BESIDE_AN_EXPLOSION: Drill =
        Drill { fault: Fault::Kill, victim: Victim::Worker, complication: Some(Complication::Explosion) };

    /// Seeds take turns among the drills.
    pub fn of(seed: u64) -> Drill {
        DRILLS[(seed % crate::VARIATION) as usize % DRILLS.len()]
    }

    /// As promised: two seconds for a planned change, and five for a failure.
    pub fn stall_max(self) -> Duration {
        Duration::from_secs(if matches!(self.fault, Fault::Join | Fault::Terminate | Fault::Drain) { 2 } else { 5 })
    }

    /// The error says which promise broke, apart from that about time.
    pub fn run(self, seed: u64, workers: Option<usize>) -> Result<Stall, String> {
        let (mut dice, mut stall) = (Dice::new(seed), Stall::default());
        let mut scenario = Scenario::drill(&mut dice, workers, WARM_UP + FAULT_LASTS + AFTERMATH);
        if self.victim == Victim::Gateway {
            scenario.gateways = 1;
        }
        let strike = async |world: &World, dice| self.strike(world, dice).await;
        simulate(scenario, dice, strike, async |world, dice| stall = measure(world, dice).await)?;
        Ok(stall)
    }

    async fn strike(self, world: &World, mut dice: Dice) {
        sleep(WARM_UP + dice.millis(0..=2000)).await;
        let mut workers = world.hosts(Some(Role::Worker));
        let across = workers.remove(dice.within(0..workers.len()));
        let host: Host = match self.victim {
            Victim::Worker => dice.pick(&workers),
            Victim::Leader => world.leader().expect("a sound cluster has a leader"),
            Victim::Gateway => world.hosts(Some(Role::Gateway))[0],
        };
        let strike = Strike { fault: self.fault, hosts: [host].into(), across, lasts: FAULT_LASTS };
        match self.complication {
            None => strike.inflict(world, dice).await,
            Some(Complication::Explosion) => _ = join(explode(world, dice.fork()), strike.inflict(world, dice)).await,
            Some(Complication::StorelessMember) => {
                let ailment = Ailment { symptom: Symptom::Hanging, hosts: [across].into(), share: 1.0 };
                join(ail(world, ailment, FAULT_LASTS), strike.inflict(world, dice)).await;
            }
            Some(Complication::StuckJoiner) => {
                world.add(Role::Worker);
                sleep(JOINER_SAYS_HELLO).await;
                let joiner = world.hosts(None).pop().expect("it was just added");
                let ailment = Ailment { symptom: Symptom::Hanging, hosts: [joiner].into(), share: 1.0 };
                join3(ail(world, ailment, FAULT_LASTS), strike.inflict(world, dice), assert_stuck(world, joiner)).await;
            }
        }
    }
}

impl std::fmt::Display for Drill {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&format!("{:?}: {:?}", self.victim, self.fault))
    }
}

/// A joiner that the leader has never admitted, or whose move has ended, would make another drill of it.
async fn assert_stuck(world: &World, joiner: Host) {
    sleep(FRESH).await;
    let status = world.status().expect("the leader is not struck");
    let state = status.workers.iter().find(|worker| worker.name == world.name(joiner)).map(|worker| worker.state);
    assert_eq!(state, Some(WorkerState::Joining), "the joiner is not stuck in its join");
}

/// Runs the seed's drill.
pub fn drill(seed: u64, workers: Option<usize>) -> Result<Stall, String> {
    Drill::of(seed).run(seed, workers)
}

/// Sends batches at a fixed pace, whether or not the earlier ones get anywhere.
async fn measure(world: &World, mut dice: Dice) -> Stall {
    let probes = (0..(FAULT_LASTS + AFTERMATH).div_duration_f32(PROBE_INTERVAL) as u32).map(|number| {
        let dice = dice.fork();
        async move {
            sleep(WARM_UP + PROBE_INTERVAL * number).await;
            probe(world, format!("probe{number}").into(), dice).await
        }
    });
    let delays: Vec<Duration> = probes.collect::<FuturesUnordered<_>>().collect().await;
    let stale = PROBE_INTERVAL * delays.iter().filter(|delay| **delay > FRESH).count() as u32;
    Stall { worst: delays.into_iter().max().unwrap_or_default(), stale }
}
