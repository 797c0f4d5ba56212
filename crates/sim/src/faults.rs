//! All that can go wrong. Each fault lasts for a while and is then undone; they overlap freely.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_protocol::status::ClusterState;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use crate::world::{Ailment, Cut, Dice, Firewall, Host, Role, Symptom, World};

/// Longer than any timeout of the protocol, and than the simulated horizons of garbage collection.
const FAULT_MAX: Duration = Duration::from_secs(16);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Kill,
    PowerLoss,
    /// Restarts again and again.
    Flap,
    Pause,
    /// Runs a fifth of the time.
    Stutter,
    Slow,
    Join,
    Terminate,
    Drain,
    Partition,
    OneWayPartition,
    /// Between two hosts, which both still reach all others.
    CutLink,
    /// Neither the network nor the store can be reached.
    Isolate,
    BreakConnections,
    Delay,
    Store,
    /// New connections to a worker fail, while it can make its own.
    Firewall,
    /// A worker joins from behind a firewall.
    FirewalledJoin,
    /// Between two workers, which both still reach all others at once.
    SlowLink,
}

impl Fault {
    /// Those that every kind of scenario draws from. Adding one would change what each seed means.
    pub const ALL: [Fault; 18] = {
        use Fault::*;
        [
            Kill,
            PowerLoss,
            Flap,
            Pause,
            Stutter,
            Slow,
            Join,
            Terminate,
            Drain,
            Partition,
            OneWayPartition,
            CutLink,
            Isolate,
            BreakConnections,
            Delay,
            Store,
            Store,
            Store,
        ]
    };
}

/// A fault, with whom it hits and for how long.
pub struct Strike {
    pub fault: Fault,
    pub hosts: BTreeSet<Host>,
    /// The other end of a link that is cut.
    pub across: Host,
    pub lasts: Duration,
}

/// Inflicts the scenario's faults until the storm is over, and returns when all have been undone.
pub async fn storm(world: &World, mut dice: Dice) {
    let mut raging = FuturesUnordered::new();
    while world.is_stormy() && !world.scenario.faults.is_empty() {
        let (wait, aim) = (dice.span(world.scenario.fault_gap), dice.chance(0.3));
        let lull = async {
            sleep(wait).await;
            if aim {
                timeout(world.scenario.fault_gap, delicate_moment(world)).await.ok();
            }
        };
        raging.by_ref().chain(futures::stream::pending()).take_until(lull).count().await;
        raging.push(Strike::draw(world, &mut dice).inflict(world, dice.fork()));
    }
    raging.count().await;
}

/// Every process dies at once. The calm starts them again.
pub async fn blackout(world: &World) {
    tracing::info!("BLACKOUT");
    world.hosts(None).into_iter().for_each(|host| world.kill(host));
    sleep(Duration::from_secs(1)).await;
}

async fn delicate_moment(world: &World) {
    let is_delicate = |state| matches!(state, ClusterState::Rebalancing | ClusterState::Recovering);
    while !world.status().is_some_and(|status| is_delicate(status.state)) {
        sleep(Duration::from_millis(20)).await;
    }
}

/// Mostly one host, and the leader more often than its turn. Sometimes many, or all.
fn victims(world: &World, dice: &mut Dice) -> BTreeSet<Host> {
    if world.scenario.aims_at_workers && dice.chance(0.8) {
        let workers = world.hosts(Some(Role::Worker));
        let mut victims = BTreeSet::from_iter((0..dice.pick(&[1, 1, 2, 3])).map(|_| dice.pick(&workers)));
        victims.extend(world.leader().filter(|_| dice.chance(0.15)));
        return victims;
    }
    match dice.within(0..20) {
        0 => world.hosts(None).into_iter().collect(),
        1..4 => world.hosts(None).into_iter().filter(|_| dice.chance(0.4)).collect(),
        4..9 => world.leader().into_iter().collect(),
        9..15 => [dice.pick(&world.hosts(Some(Role::Worker)))].into(),
        _ => [dice.pick(&world.hosts(None))].into(),
    }
}

fn symptom(dice: &mut Dice) -> Symptom {
    use Symptom::*;
    let slow = Slow(dice.span(FAULT_MAX / 2));
    dice.pick(&[slow, slow, Failing, Hanging, LosingAnswers, LandingLate, LandingLate, Full, Damaged])
}

impl Strike {
    fn draw(world: &World, dice: &mut Dice) -> Strike {
        let fault = dice.pick(&world.scenario.faults);
        let is_general = fault == Fault::Store && dice.chance(0.5);
        let hosts = if is_general { world.hosts(None).into_iter().collect() } else { victims(world, dice) };
        let lasts = dice.span(if world.scenario.aims_at_workers { FAULT_MAX / 4 } else { FAULT_MAX });
        // Slowness takes a few seconds to be noticed.
        let lasts = if fault == Fault::Slow { FAULT_MAX - lasts } else { lasts };
        let across = dice.pick(&world.hosts((fault == Fault::SlowLink).then_some(Role::Worker)));
        Strike { fault, hosts, across, lasts }
    }

    pub async fn inflict(self, world: &World, mut dice: Dice) {
        let Strike { fault, hosts, across, lasts } = self;
        let everyone: BTreeSet<Host> = world.hosts(None).into_iter().collect();
        let workers = || world.hosts(Some(Role::Worker)).into_iter().filter(|host| hosts.contains(host));
        let names: Vec<_> = hosts.iter().map(|&host| world.name(host)).collect();
        tracing::info!(?fault, ?names, ?lasts, "FAULT");
        let (others, until) = (&everyone - &hosts, Instant::now() + lasts);
        match fault {
            Fault::Kill | Fault::PowerLoss => {
                if fault == Fault::PowerLoss {
                    hosts.iter().for_each(|&host| world.wires.fabric().cut_power(host));
                }
                hosts.iter().for_each(|&host| world.kill(host));
                sleep(lasts).await;
                hosts.iter().for_each(|&host| world.start(host));
            }
            Fault::Flap => {
                while Instant::now() < until {
                    hosts.iter().for_each(|&host| world.kill(host));
                    sleep(dice.millis(1..=300)).await;
                    hosts.iter().for_each(|&host| world.start(host));
                    sleep(dice.millis(50..=1500)).await;
                }
            }
            Fault::Pause => pause(world, &hosts, lasts).await,
            Fault::Stutter => {
                while Instant::now() < until {
                    pause(world, &hosts, Duration::from_millis(80)).await;
                    sleep(Duration::from_millis(20)).await;
                }
            }
            Fault::Slow => {
                let factor = dice.pick(&[5, 5, 50]);
                workers().for_each(|host| world.slow_down(host, factor));
                sleep(lasts).await;
                workers().for_each(|host| world.slow_down(host, 1));
            }
            Fault::Join => (0..dice.pick(&[1, 1, 1, 3])).for_each(|_| world.add(Role::Worker)),
            Fault::Terminate | Fault::Drain => {
                for host in workers().take(8) {
                    if fault == Fault::Terminate {
                        world.terminate(host);
                    } else {
                        world.expect_exit(host);
                        timeout(lasts, world.uplink(&mut dice).drain(world.name(host))).await.ok();
                    }
                }
                sleep(lasts).await;
                workers().for_each(|host| world.start(host));
            }
            Fault::Partition => cut(world, Cut::both_ways(&hosts, &others), lasts).await,
            Fault::OneWayPartition => {
                cut(world, vec![Cut::both_ways(&hosts, &others).remove(dice.within(0..2))], lasts).await
            }
            Fault::CutLink => {
                let mut cuts = Cut::both_ways(&hosts, &[across].into());
                cuts.rotate_left(dice.within(0..2));
                cuts.truncate(dice.within(1..=2));
                cut(world, cuts, lasts).await;
            }
            Fault::Isolate => {
                let ailment = Ailment { symptom: Symptom::Hanging, hosts: hosts.clone(), share: 1.0 };
                futures::join!(cut(world, Cut::both_ways(&hosts, &others), lasts), ail(world, ailment, lasts));
            }
            Fault::BreakConnections => {
                let share = dice.pick(&[0.2, 1.0]);
                hosts.iter().for_each(|&host| world.wires.fabric().break_connections(host, share, lasts));
                sleep(lasts).await;
            }
            Fault::Delay => {
                let most = dice.span(FAULT_MAX / 4);
                world.wires.fabric().jitter.extend(hosts.iter().map(|&host| (host, most)));
                sleep(lasts).await;
                world.wires.fabric().jitter.retain(|host, _| !hosts.contains(host));
            }
            Fault::Store => {
                ail(world, Ailment { symptom: symptom(&mut dice), hosts, share: dice.pick(&[0.05, 0.4, 1.0]) }, lasts)
                    .await;
            }
            Fault::Firewall => firewall(world, workers().collect(), lasts, dice).await,
            Fault::FirewalledJoin => {
                world.add(Role::Worker);
                firewall(world, world.hosts(None).pop().into_iter().collect(), lasts, dice).await;
            }
            Fault::SlowLink => {
                let delay = dice.millis(200..=450);
                let links: Vec<_> = workers().flat_map(|host| [(host, across), (across, host)]).collect();
                world.wires.fabric().link_delays.extend(links.iter().map(|&link| (link, delay)));
                sleep(lasts).await;
                world.wires.fabric().link_delays.retain(|link, _| !links.contains(link));
            }
        }
        tracing::info!(?fault, ?names, "UNDONE");
    }
}

/// It may let the coordinators through, which then see nothing wrong, and it may end the connections that there are.
async fn firewall(world: &World, hosts: BTreeSet<Host>, lasts: Duration, mut dice: Dice) {
    let allowed = world.hosts(Some(Role::Coordinator)).into_iter().filter(|_| dice.chance(0.5)).collect();
    let firewall = Firewall { hosts: hosts.clone(), allowed, refuses: dice.chance(0.5) };
    tracing::info!(?firewall);
    world.wires.fabric().firewalls.push(firewall.clone());
    if dice.chance(0.5) {
        hosts.iter().for_each(|&host| world.wires.fabric().break_connections(host, 1.0, lasts));
    }
    sleep(lasts).await;
    world.wires.fabric().firewalls.retain(|other| *other != firewall);
}

async fn pause(world: &World, hosts: &BTreeSet<Host>, lasts: Duration) {
    let _paused: Vec<_> = hosts.iter().filter_map(|&host| world.pause(host)).collect();
    sleep(lasts).await;
}

pub async fn cut(world: &World, cuts: Vec<Cut>, lasts: Duration) {
    let numbers: Vec<u64> = cuts.into_iter().map(|cut| world.wires.fabric().cut(cut)).collect();
    sleep(lasts).await;
    numbers.into_iter().for_each(|number| world.wires.fabric().heal(number));
}

pub async fn ail(world: &World, ailment: Ailment, lasts: Duration) {
    tracing::info!(symptom = ?ailment.symptom, ailment.share, hosts = ailment.hosts.len(), "the store ails");
    world.bucket.health().ailments.push(ailment.clone());
    sleep(lasts).await;
    world.bucket.health().ailments.retain(|other| *other != ailment);
}
