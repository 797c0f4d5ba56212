//! The machines of a simulated cluster, and what lies between them. Their processes are the futures that ship.

mod bucket;
mod compute;
mod dice;
mod process;
mod references;
mod seats;
mod wires;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_net::Clock;
use freshet_protocol::status::Status;
use freshet_protocol::{Name, Timestamp};
use freshet_store::Store;
use freshet_uplink::Uplink;
use futures::FutureExt;
use futures::future::join;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tracing::Instrument;

pub use bucket::{Ailment, Bucket, Symptom};
pub use compute::{Core, Slowdown};
pub use dice::Dice;
pub use process::Panic;
use process::{Pause, Process};
use seats::Seats;
pub use wires::{Cut, Firewall, Wires};

use crate::clients;
use crate::history::Recorder;
use crate::scenario::Scenario;

/// In 2027.
pub const TIME_OF_DAY: Timestamp = Timestamp(1_800_000_000_000_000);
/// See [`Scenario::wrong_clock`].
pub const WRONG_CLOCK_AHEAD: std::time::Duration = std::time::Duration::from_secs(86_400);

/// Where one node runs. It has one process at a time, always under the same name and at the same address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Host(usize);

impl Host {
    /// A machine on the same network that is no part of the cluster, and that no fault strikes.
    pub const STRANGER: Host = Host(usize::MAX);
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Coordinator,
    Worker,
    Gateway,
}

struct Node {
    role: Role,
    name: Name,
    threads: u16,
    memory_budget: u64,
    slowdown: Slowdown,
    /// Of a worker: the number of its machine, and its position in [`Scenario::pools`].
    machine: usize,
    pool: usize,
    process: Option<Process>,
    /// Of a gateway's latest process, dead or alive.
    uplink: Option<Uplink>,
    may_exit: bool,
}

pub struct World {
    pub scenario: Scenario,
    pub wires: Wires,
    pub bucket: Bucket,
    pub recorder: Recorder,
    nodes: RefCell<Vec<Node>>,
    dice: RefCell<Dice>,
    panics: mpsc::Sender<Panic>,
    started: Instant,
}

impl World {
    /// Starts the scenario's machines. The first panic of any process goes to `panics`.
    pub fn new(scenario: Scenario, mut dice: Dice, panics: mpsc::Sender<Panic>) -> World {
        let world = World {
            wires: Wires::new(dice.fork(), scenario.network_latency),
            bucket: Bucket::new(dice.fork(), scenario.store_latency, panics.clone()),
            recorder: Recorder::default(),
            nodes: RefCell::default(),
            dice: dice.into(),
            panics,
            started: Instant::now(),
            scenario,
        };
        let Scenario { coordinators, workers, gateways, .. } = world.scenario;
        for (role, count) in [(Role::Coordinator, coordinators), (Role::Worker, workers), (Role::Gateway, gateways)] {
            (0..count).for_each(|_| world.add(role));
        }
        for number in 0..world.scenario.undialable_workers {
            world.add(Role::Worker);
            let hosts = world.hosts(None).pop().into_iter().collect();
            let firewall = Firewall { hosts, allowed: Default::default(), refuses: number == 1 };
            world.wires.fabric().lasting_firewalls.push(firewall);
        }
        world
    }

    /// Whether faults and input are still to come.
    pub fn is_stormy(&self) -> bool {
        self.started.elapsed() < self.scenario.storm
    }

    pub fn hosts(&self, role: Option<Role>) -> Vec<Host> {
        let nodes = self.nodes.borrow();
        (0..nodes.len()).filter(|&i| role.is_none_or(|role| nodes[i].role == role)).map(Host).collect()
    }

    /// The workers of each machine.
    pub fn machines(&self) -> Vec<BTreeSet<Host>> {
        let workers = self.hosts(Some(Role::Worker));
        workers.chunks(self.scenario.workers_per_machine).map(|hosts| hosts.iter().copied().collect()).collect()
    }

    pub fn name(&self, host: Host) -> Name {
        self.nodes.borrow()[host.0].name.clone()
    }

    /// Of any gateway, as a load balancer would choose.
    pub fn uplink(&self, dice: &mut Dice) -> Uplink {
        dice.pick(&self.uplinks())
    }

    pub fn uplinks(&self) -> Vec<Uplink> {
        self.nodes.borrow().iter().filter_map(|node| node.uplink.clone()).collect()
    }

    /// As a gateway that is in touch with a leader has it.
    pub fn status(&self) -> Option<Arc<Status>> {
        let uplink = self.uplinks().into_iter().find(|uplink| uplink.cluster().has_leader())?;
        uplink.cluster().status().cloned()
    }

    pub fn leader(&self) -> Option<Host> {
        let name = self.status()?.coordinator.clone();
        self.nodes.borrow().iter().position(|node| node.name == name).map(Host)
    }

    pub fn add(&self, role: Role) {
        let initial = format!("{role:?}").to_lowercase().remove(0);
        let name = format!("{initial}{}", self.hosts(Some(role)).len() + 1).into();
        let threads = match self.scenario.costs {
            Some(_) => self.scenario.threads_max,
            None => self.dice.borrow_mut().within(1..=self.scenario.threads_max),
        };
        let memory_budget = match &self.scenario.memory_budgets[..] {
            [only] => *only,
            budgets => self.dice.borrow_mut().pick(budgets),
        };
        let slowdown = Slowdown::new(1.into());
        let host = Host(self.nodes.borrow().len());
        let machine = self.hosts(Some(role)).len() / self.scenario.workers_per_machine;
        let pool = machine % self.scenario.pools.len();
        let node = Node {
            role,
            name,
            machine,
            pool,
            threads,
            memory_budget,
            slowdown,
            process: None,
            uplink: None,
            may_exit: false,
        };
        self.nodes.borrow_mut().push(node);
        self.start(host);
    }

    /// Starts a new process, with nothing but the store to go by, unless one is running.
    pub fn start(&self, host: Host) {
        let (node, mut dice) = (&mut self.nodes.borrow_mut()[host.0], self.dice.borrow_mut().fork());
        let name = node.name.clone();
        match &node.process {
            Some(process) if !process.has_exited() => return,
            Some(_) => assert!(node.may_exit, "{name} exited although nobody asked it to"),
            None => {}
        }
        let store = Store::over(self.bucket.client(host), dice.seed());
        let shares_machine = node.role == Role::Worker && self.scenario.workers_per_machine > 1;
        let address = if shares_machine { format!("m{}:{name}", node.machine + 1).into() } else { name.clone() };
        let network = self.wires.plug(host, address.clone());
        let skew = dice.span(self.scenario.clock_skew);
        let origin = TIME_OF_DAY + self.started.elapsed() + skew - dice.span(self.scenario.clock_skew);
        let origin = if self.scenario.wrong_clock() == Some(host.0) { origin + WRONG_CLOCK_AHEAD } else { origin };
        let clock = Clock::Simulated { origin, at: Instant::now() };
        let span = tracing::error_span!("", message = %name);

        node.process = Some(Process::spawn(self.panics.clone(), |terminated| {
            let shutdown = terminated.map(drop);
            let main = match node.role {
                Role::Coordinator => {
                    let config = self.scenario.coordinator(name);
                    freshet_coordinator::run(config, store, network, clock, Store::usage, shutdown).boxed()
                }
                Role::Worker => {
                    let usual = freshet_worker::Config::new(name, address, node.threads, node.memory_budget);
                    let config = freshet_worker::Config { clock, ..self.scenario.worker(usual, node.pool) };
                    node.may_exit |= self.scenario.runaways;
                    Seats::new(self, host, node, config, store, dice).serve(network, shutdown).boxed()
                }
                Role::Gateway => {
                    let (uplink, running) = freshet_uplink::connect(name, store, network, clock);
                    let pools = self.scenario.pools.iter().map(|(name, _)| name.clone()).collect();
                    node.uplink = Some(uplink.clone());
                    if self.scenario.real_engine {
                        return running.map(drop).boxed().instrument(span);
                    }
                    let running = join(running, consent_to_rest(uplink.clone(), self.recorder.clone()));
                    join(running, clients::read(host, uplink, pools, self.recorder.clone(), dice)).map(drop).boxed()
                }
            };
            main.instrument(span)
        }));
    }

    pub fn kill(&self, host: Host) {
        self.nodes.borrow_mut()[host.0].process = None;
    }

    pub fn terminate(&self, host: Host) {
        self.expect_exit(host);
        self.nodes.borrow_mut()[host.0].process.iter_mut().for_each(Process::terminate);
    }

    /// It holds for the host's later processes too, since a request to drain a name can be long on its way.
    pub fn expect_exit(&self, host: Host) {
        self.nodes.borrow_mut()[host.0].may_exit = true;
    }

    pub fn pause(&self, host: Host) -> Option<Pause> {
        self.nodes.borrow()[host.0].process.as_ref().map(Process::pause)
    }

    pub fn slow_down(&self, host: Host, factor: u32) {
        self.nodes.borrow()[host.0].slowdown.store(factor, Relaxed);
    }
}

/// No view of the model reads the time.
async fn consent_to_rest(uplink: Uplink, recorder: Recorder) {
    loop {
        let newest = uplink.cluster().newest();
        recorder.history().has_rested |= newest.is_some_and(|it| uplink.cluster().current_until(&it) > it.time);
        uplink.consent_to_rest(true);
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
}
