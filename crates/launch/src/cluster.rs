//! Starts a cluster's nodes as child processes on loopback. Each node is named after its role and a number (`c1`, `w3`,
//! `g2`), and keeps its address across restarts.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    net::SocketAddr,
    path::PathBuf,
    process::{Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use freshet_client::{Client, Status};
use rustix::process::Signal;

use crate::{Process, Spawner, free_address, ports::check_free};

const SETTLE_WAIT_MAX: Duration = Duration::from_secs(90);
const POLL_PAUSE: Duration = Duration::from_millis(50);

/// The three kinds of node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Coordinator,
    Worker,
    Gateway,
}

impl Role {
    fn command(self) -> &'static str {
        match self {
            Role::Coordinator => "coordinator",
            Role::Worker => "worker",
            Role::Gateway => "gateway",
        }
    }
}

/// Describes the cluster to start.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The `freshet` binary.
    pub binary: PathBuf,
    pub store: String,
    /// The directory in which each node gets a log file.
    pub logs: PathBuf,
    pub coordinators: usize,
    pub workers: usize,
    pub gateways: usize,
    /// The number of threads of each worker.
    pub threads: usize,
    /// The first gateway's HTTP address. If it is `None`, that gateway gets a free port, as all other nodes do.
    pub listen: Option<SocketAddr>,
    /// Environment variables for every node. Any flag of a node can be given as a `FRESHET_*` variable.
    pub environment: Vec<(String, String)>,
    /// More flags for the first gateway.
    pub gateway_flags: Vec<String>,
    /// More flags for every worker.
    pub worker_flags: Vec<String>,
    pub coordinator_flags: Vec<String>,
    /// An administrator's token. If it is set, every gateway requires a token.
    pub token: Option<String>,
}

impl Layout {
    /// One node of each role, with the store and the logs under `directory`.
    pub fn new(binary: impl Into<PathBuf>, directory: &std::path::Path) -> Layout {
        Layout {
            binary: binary.into(),
            store: directory.join("store").display().to_string(),
            logs: directory.join("logs"),
            coordinators: 1,
            workers: 1,
            gateways: 1,
            threads: 1,
            listen: None,
            environment: Vec::new(),
            token: None,
            gateway_flags: Vec::new(),
            worker_flags: Vec::new(),
            coordinator_flags: Vec::new(),
        }
    }
}

struct Node {
    role: Role,
    address: SocketAddr,
    process: Option<Process>,
    /// The worker's pool, unless that is the default one.
    pool: Option<String>,
    /// Whether the node was asked to leave, so that its exit is expected.
    leaving: bool,
}

/// A running cluster of child processes. Dropping it kills them all.
pub struct Cluster {
    layout: Layout,
    nodes: BTreeMap<String, Node>,
    spawner: Spawner,
}

impl Cluster {
    /// Starts the nodes and waits until they have [settled](Cluster::settle).
    pub async fn start(layout: Layout) -> Result<Cluster> {
        if let Some(address) = layout.listen {
            check_free(address)
                .with_context(|| format!("can't listen on {address}; --listen needs a free HOST:PORT"))?;
        }
        fs::create_dir_all(&layout.logs).with_context(|| format!("can't create {}", layout.logs.display()))?;
        let roles = [
            (Role::Coordinator, layout.coordinators),
            (Role::Worker, layout.workers),
            (Role::Gateway, layout.gateways),
        ];
        let mut cluster = Cluster { layout, nodes: BTreeMap::new(), spawner: Spawner::default() };
        for role in roles.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count)) {
            cluster.add(role)?;
        }
        cluster.settle().await?;
        Ok(cluster)
    }

    /// The settings with which new nodes are started.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Sets the flags for the workers that are started from now on.
    pub fn set_worker_flags(&mut self, flags: &[&str]) {
        self.layout.worker_flags = flags.iter().map(|flag| (*flag).to_owned()).collect();
    }

    /// A client that knows all gateways, whether or not they are running at the moment.
    pub fn client(&self) -> Client {
        let gateways = self.nodes.values().filter(|node| node.role == Role::Gateway);
        let addresses: Vec<_> = gateways.map(|node| node.address.to_string()).collect();
        Client::new(&addresses, self.layout.token.clone()).expect("a cluster has a gateway")
    }

    /// A client that uses only the gateway of this name.
    pub fn client_of(&self, gateway: &str) -> Client {
        Client::new(&[self.nodes[gateway].address.to_string()], self.layout.token.clone()).expect("it has an address")
    }

    /// The names of the nodes of this role that have been started, and have not been killed or asked to leave since.
    pub fn running(&self, role: Role) -> Vec<String> {
        let running =
            self.nodes.iter().filter(|(_, node)| node.role == role && node.process.is_some() && !node.leaving);
        running.map(|(name, _)| name.clone()).collect()
    }

    /// Starts a new node, and returns its name.
    pub fn add(&mut self, role: Role) -> Result<String> {
        self.add_node(role, None)
    }

    /// Starts a new worker in this pool, and returns its name.
    pub fn add_to_pool(&mut self, pool: &str) -> Result<String> {
        self.add_node(Role::Worker, Some(pool.to_owned()))
    }

    fn add_node(&mut self, role: Role, pool: Option<String>) -> Result<String> {
        let number = 1 + self.nodes.values().filter(|node| node.role == role).count();
        let name = format!("{}{number}", &role.command()[..1]);
        let address = self.layout.listen.filter(|_| name == "g1").map_or_else(free_address, Ok)?;
        self.nodes.insert(name.clone(), Node { role, address, process: None, pool, leaving: false });
        self.restart(&name)?;
        Ok(name)
    }

    /// Starts a node again under its old name, after killing it if it still runs.
    pub fn restart(&mut self, name: &str) -> Result<()> {
        self.kill(name)?;
        let (layout, log) = (&self.layout, self.log_path(name));
        let node = self.nodes.get_mut(name).expect("it was just killed");
        let log = File::options().create(true).append(true).open(log)?;
        let mut command = Command::new(&layout.binary);
        command.arg(node.role.command()).args(["--store", &layout.store, "--name", name]);
        command.args(["--listen", &node.address.to_string()]).envs(layout.environment.iter().cloned());
        command.envs(layout.token.iter().map(|token| ("FRESHET_TOKEN", token)));
        if node.role == Role::Worker {
            command.args(["--threads", &layout.threads.to_string()]);
            command.args(node.pool.iter().flat_map(|pool| ["--pool", pool]));
            command.args(&layout.worker_flags);
        } else if node.role == Role::Coordinator {
            command.args(&layout.coordinator_flags);
        } else if name == "g1" {
            command.args(&layout.gateway_flags);
        }
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let process = self.spawner.spawn(command).with_context(|| format!("can't run {}", layout.binary.display()))?;
        node.process = Some(process);
        node.leaving = false;
        Ok(())
    }

    /// The process id of a running node.
    pub fn process_id(&mut self, name: &str) -> Result<u32> {
        self.process(name).map(|process| process.id())
    }

    /// Kills a node with SIGKILL, if it is running.
    pub fn kill(&mut self, name: &str) -> Result<()> {
        self.node(name)?.process = None;
        Ok(())
    }

    /// Kills all nodes at the same moment. Returns the names of those that were running and had not been asked to
    /// leave.
    pub fn kill_all(&mut self) -> Vec<String> {
        let staying = [Role::Coordinator, Role::Worker, Role::Gateway].map(|role| self.running(role)).concat();
        let mut processes: Vec<_> = self.nodes.values_mut().filter_map(|node| node.process.take()).collect();
        for process in &mut processes {
            process.signal(Signal::KILL);
        }
        staying
    }

    /// Sends SIGTERM to a node, which then hands over its work and exits.
    pub fn drain(&mut self, name: &str) -> Result<()> {
        self.resume(name)?;
        self.process(name)?.signal(Signal::TERM);
        self.node(name)?.leaving = true;
        Ok(())
    }

    /// Freezes a node with SIGSTOP, until [`Cluster::resume`].
    pub fn pause(&mut self, name: &str) -> Result<()> {
        self.process(name)?.pause();
        Ok(())
    }

    /// Makes a node a straggler, which runs only 1/`factor` of the time, until [`Cluster::resume`].
    pub fn slow(&mut self, name: &str, factor: u32) -> Result<()> {
        self.process(name)?.slow(factor);
        Ok(())
    }

    /// Lets a paused or slowed node run normally again.
    pub fn resume(&mut self, name: &str) -> Result<()> {
        self.process(name)?.signal(Signal::CONT);
        Ok(())
    }

    /// Waits for a node to exit by itself.
    pub async fn exited(&mut self, name: &str) -> Result<ExitStatus> {
        let status = self.process(name)?.exited().await;
        self.kill(name).map(|()| status)
    }

    /// Fails if a node has exited without being asked to. The error has the end of its log, and each exit is reported
    /// once.
    pub fn check_alive(&mut self) -> Result<()> {
        let death = self.nodes.iter_mut().find_map(|(name, node)| {
            let status = node.process.as_mut()?.exit_status()?;
            // A worker that exits successfully was drained, perhaps through a gateway and without our knowledge.
            node.leaving |= node.role == Role::Worker && status.success();
            (!node.leaving || !status.success()).then(|| (name.clone(), status))
        });
        let Some((name, status)) = death else { return Ok(()) };
        self.kill(&name)?;
        let log = fs::read_to_string(self.log_path(&name)).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        bail!("{name} ended ({status}):\n{}", lines[lines.len().saturating_sub(5)..].join("\n"))
    }

    /// Waits until every running gateway reports that the cluster is healthy, and that every running worker owns
    /// vnodes.
    pub async fn settle(&mut self) -> Result<Status> {
        let deadline = Instant::now() + SETTLE_WAIT_MAX;
        loop {
            self.check_alive()?;
            match self.settled().await {
                Ok(status) => return Ok(status),
                Err(error) if Instant::now() > deadline => {
                    bail!("the cluster did not settle: {error}\nhint: See the logs in {}.", self.layout.logs.display())
                }
                Err(_) => tokio::time::sleep(POLL_PAUSE).await,
            }
        }
    }

    async fn settled(&self) -> Result<Status> {
        let mut last = None;
        for gateway in self.running(Role::Gateway) {
            let status = self.client_of(&gateway).status().await?;
            if self.nodes[&gateway].process.as_ref().map(Process::id) != Some(status.gateway_process_id) {
                bail!("another cluster's gateway answers at {}", self.nodes[&gateway].address);
            }
            let holders = status.workers.iter().filter(|worker| worker.vnodes > 0 && worker.state == "active");
            let mut holders: Vec<_> = holders.map(|worker| worker.name.clone()).collect();
            // Others may have started workers on the same store.
            holders.retain(|name| self.nodes.contains_key(name));
            holders.sort();
            let has_worker =
                |pool: &str| status.workers.iter().any(|worker| worker.pool == pool && worker.state != "down");
            if let Some(pool) = status.pools.iter().find(|pool| pool.state != "healthy" && has_worker(&pool.name)) {
                bail!("{gateway} says that the pool {} is {}", pool.name, pool.state);
            }
            // A source that is stalled says nothing about the nodes.
            if !["healthy", "degraded"].contains(&&*status.state) || holders != self.running(Role::Worker) {
                bail!("{gateway} says that it is {}, with these workers active: {}", status.state, holders.join(" "));
            }
            last = Some(status);
        }
        last.context("no gateway is running")
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.layout.logs.join(format!("{name}.log"))
    }

    fn node(&mut self, name: &str) -> Result<&mut Node> {
        self.nodes.get_mut(name).with_context(|| format!("there is no node {name}"))
    }

    fn process(&mut self, name: &str) -> Result<&mut Process> {
        self.node(name)?.process.as_mut().with_context(|| format!("{name} is not running"))
    }
}

impl Drop for Cluster {
    /// Kills all nodes. Everything that was acknowledged is durable, so a graceful shutdown would gain nothing.
    fn drop(&mut self) {
        self.kill_all();
    }
}
