//! Faults that take a whole machine and do not go away. A team may have all its workers there.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_protocol::Name;
use freshet_protocol::status::Status;
use freshet_protocol::team::Replica;
use futures::future::join;
use tokio::time::{Instant, sleep};

use super::traffic::Traffic;
use super::{SIDE_POOL, Setup, under_load};
use crate::calm::describe_teams;
use crate::faults::{Fault, Strike, ail, cut};
use crate::world::{Ailment, Cut, Dice, Host, Role, Symptom, World};

/// Of a fault that comes each minute.
const FAULT_LASTS: Duration = Duration::from_secs(45);
const FAULT_PAUSE: Duration = Duration::from_secs(15);
const SLOWDOWN: u32 = 5;
const SLOWING_AFTER: Duration = Duration::from_secs(10);

/// A drill's fault begins after this long under load.
const WARM_UP: Duration = Duration::from_secs(3);
/// After its allowance a drill's cluster must be well for this long, which is time for a worker that is kept out to be retried.
const WELL_FOR: Duration = Duration::from_secs(12);
/// Once the fault has ended, all workers must be back in this time.
const RETURN_MAX: Duration = Duration::from_secs(40);
const FRESH: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MachineFault {
    StoreHangs,
    /// As with credentials that may only read.
    StoreRefusesWrites,
    ReadsAreDamaged,
    CutFromGateway,
    CutFromLeader,
    /// From all other nodes, but not from the store.
    Partitioned,
    LosesPower,
    /// It runs at a fifth of its speed.
    Slow,
}

impl MachineFault {
    const ALL: [MachineFault; 8] = {
        use MachineFault::*;
        [StoreHangs, StoreRefusesWrites, ReadsAreDamaged, CutFromGateway, CutFromLeader, Partitioned, LosesPower, Slow]
    };

    async fn inflict(self, world: &World, hosts: BTreeSet<Host>, lasts: Duration, dice: Dice) {
        tracing::info!(fault = ?self, workers = ?names(world, &hosts), "MACHINE");
        let gateway = world.hosts(Some(Role::Gateway))[0];
        let ailment = |symptom| Ailment { symptom, hosts: hosts.clone(), share: 1.0 };
        let strike = |fault| Strike { fault, hosts: hosts.clone(), across: gateway, lasts };
        let apart = |other: Option<Host>| Cut::both_ways(&hosts, &other.into_iter().collect());
        match self {
            MachineFault::StoreHangs => ail(world, ailment(Symptom::Hanging), lasts).await,
            MachineFault::StoreRefusesWrites => ail(world, ailment(Symptom::Full), lasts).await,
            MachineFault::ReadsAreDamaged => ail(world, ailment(Symptom::Damaged), lasts).await,
            MachineFault::CutFromGateway => cut(world, apart(Some(gateway)), lasts).await,
            MachineFault::CutFromLeader => cut(world, apart(world.leader()), lasts).await,
            MachineFault::Partitioned => strike(Fault::Partition).inflict(world, dice).await,
            MachineFault::LosesPower => strike(Fault::PowerLoss).inflict(world, dice).await,
            MachineFault::Slow => {
                hosts.iter().for_each(|host| world.slow_down(*host, SLOWDOWN));
                sleep(lasts).await;
                hosts.iter().for_each(|host| world.slow_down(*host, 1));
            }
        }
    }
}

/// It never ends.
pub async fn each_minute(world: &World, mut dice: Dice) {
    loop {
        sleep(FAULT_PAUSE).await;
        let (fault, hosts) = (dice.pick(&MachineFault::ALL), dice.pick(&world.machines()));
        fault.inflict(world, hosts, FAULT_LASTS, dice.fork()).await;
    }
}

/// As [`Setup::has_slow_workers`].
pub async fn slow_some_workers(world: &World) {
    sleep(SLOWING_AFTER).await;
    let workers = world.hosts(Some(Role::Worker));
    workers.iter().step_by(6).for_each(|host| world.slow_down(*host, 2));
    world.slow_down(workers[1], SLOWDOWN);
}

fn names(world: &World, hosts: &BTreeSet<Host>) -> Vec<Name> {
    hosts.iter().map(|host| world.name(*host)).collect()
}

/// One fault of the machines that have a certain team, or of one of them, under a light and steady load, with the default settings.
#[derive(Clone, Copy, Debug)]
pub struct LastingDrill {
    pub fault: MachineFault,
    setup: Setup,
    /// So many workers are started once the fault has begun.
    joiners: usize,
    /// A fault of the store strikes at most so many machines. On several, it may be the store's own, and takes longer to judge.
    storeless_machines: usize,
}

impl LastingDrill {
    const LIGHT: Setup =
        Setup { cores: 24, cores_per_machine: 4, events_per_second: 2000.0, is_steady: true, ..Setup::FITTED };

    /// It strikes one of the teams of 24 workers that is on as few machines as any.
    pub fn of_team(fault: MachineFault) -> LastingDrill {
        LastingDrill { fault, setup: LastingDrill::LIGHT, joiners: 0, storeless_machines: 1 }
    }

    /// The same, and a fault of the store strikes all of that team's machines too.
    pub fn of_whole_team(fault: MachineFault) -> LastingDrill {
        LastingDrill { storeless_machines: usize::MAX, ..LastingDrill::of_team(fault) }
    }

    /// The same, with twins. It strikes a twin A, which sinks depend on.
    pub fn of_twin(fault: MachineFault) -> LastingDrill {
        LastingDrill { setup: Setup { may_have_twins: true, ..LastingDrill::LIGHT }, ..LastingDrill::of_team(fault) }
    }

    /// It strikes the one machine of a pool other than the default one.
    pub fn of_side_pool(fault: MachineFault) -> LastingDrill {
        let setup = Setup { cores: 4, cores_per_machine: 2, has_side_pool: true, ..LastingDrill::LIGHT };
        LastingDrill { setup, ..LastingDrill::of_team(fault) }
    }

    /// It strikes the cluster's only machine, and then another is started.
    pub fn of_only_machine(fault: MachineFault) -> LastingDrill {
        let setup = Setup { cores: 2, cores_per_machine: 2, ..LastingDrill::LIGHT };
        LastingDrill { setup, joiners: 2, ..LastingDrill::of_team(fault) }
    }

    /// The cluster must be well from `allowance` after the fault's beginning on, and take all workers back after its end.
    pub fn run(self, seed: u64, allowance: Duration) -> Result<(), String> {
        under_load(seed, self.setup, async |world, _, traffic, dice| {
            sleep(WARM_UP).await;
            self.until_twins_are_ready(world).await;
            let hosts = self.victims(world);
            let judge = async {
                (0..self.joiners).for_each(|_| world.add(Role::Worker));
                sleep(allowance).await;
                let since = Instant::now();
                while since.elapsed() < WELL_FOR {
                    self.assert_well(world, traffic, since, &names(world, &hosts));
                    sleep(LOOK_INTERVAL).await;
                }
            };
            join(judge, self.fault.inflict(world, hosts.clone(), allowance + WELL_FOR, dice)).await;
            let (ended, is_back) = (Instant::now(), |it: &Status| it.workers.iter().all(|worker| worker.vnodes > 0));
            while !world.status().is_some_and(|status| is_back(&status) && status.problems.is_empty()) {
                assert!(ended.elapsed() < RETURN_MAX, "the machine is not taken back: {}", describe_teams(world));
                sleep(LOOK_INTERVAL).await;
            }
        })
    }

    async fn until_twins_are_ready(self, world: &World) {
        let has_twins =
            |status: &Status| status.teams.iter().all(|team| !team.twins.is_empty() && team.waits_for.is_empty());
        let began = Instant::now();
        while self.setup.may_have_twins && !world.status().is_some_and(|status| has_twins(&status)) {
            assert!(began.elapsed() < super::SETTLING_MAX, "there are no twins: {}", describe_teams(world));
            sleep(LOOK_INTERVAL).await;
        }
    }

    fn victims(self, world: &World) -> BTreeSet<Host> {
        use MachineFault::{ReadsAreDamaged, StoreHangs, StoreRefusesWrites};
        let placements = world.uplinks()[0].cluster().placements.clone();
        let is_candidate = |replica: &Replica| {
            *replica == Replica::of(&replica.team) && (replica.team.pool() == SIDE_POOL) == self.setup.has_side_pool
        };
        let is_of_store = matches!(self.fault, StoreHangs | StoreRefusesWrites | ReadsAreDamaged);
        let machines_max = if is_of_store { self.storeless_machines } else { usize::MAX };
        let hosts_around = |members: &[Name]| {
            let has_member = |hosts: &BTreeSet<Host>| names(world, hosts).iter().any(|name| members.contains(name));
            BTreeSet::from_iter(world.machines().into_iter().filter(has_member).take(machines_max).flatten())
        };
        let candidates = placements.iter().filter(|(replica, _)| is_candidate(replica));
        candidates
            .map(|(_, placement)| hosts_around(&placement.names))
            .min_by_key(BTreeSet::len)
            .expect("there is a team")
    }

    fn assert_well(self, world: &World, traffic: &Traffic, since: Instant, victims: &[Name]) {
        let status = world.status().expect("there is a leader");
        let is_stale = traffic.batches.borrow().iter().any(|batch| batch.offered >= since && batch.lag() > FRESH);
        let mut first_twins = status.teams.iter().filter_map(|team| team.twins.first());
        let is_stale = is_stale || first_twins.any(|twin| Duration::from_millis(twin.lag_ms) > FRESH);
        assert!(!is_stale, "results are stale after {:?}: {}", since.elapsed(), describe_teams(world));
        match self.fault {
            MachineFault::StoreHangs | MachineFault::StoreRefusesWrites => {
                let mut workers = status.workers.iter().filter(|worker| victims.contains(&worker.name));
                assert!(workers.all(|worker| worker.vnodes == 0), "a worker without the store is a member");
                let is_named = status.problems.iter().any(|problem| problem.contains("can't use the store"));
                assert!(is_named, "the problems are {:?}", status.problems);
            }
            MachineFault::CutFromGateway => {
                let uplink = &world.uplinks()[0];
                let mut unreached = status.teams.iter().flat_map(|team| uplink.cluster().unreached_workers(&team.name));
                assert!(unreached.any(|worker| victims.contains(&worker)), "the gateway names no worker");
            }
            _ => {}
        }
    }
}
