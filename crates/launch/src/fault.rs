//! Scripted faults, written like `30s:kill:w2`.

use std::{fmt, num::NonZeroU32, str::FromStr, time::Duration};

use anyhow::{Context, Result, bail};
use tokio::{sync::oneshot, time::Instant};

use crate::{Cluster, Role};

/// How many times slower a `slow` fault makes a node, unless the fault gives a factor.
const SLOW_FACTOR: u32 = 5;
const WATCH_PAUSE: Duration = Duration::from_millis(20);

/// A fault to inject into a cluster. A node is given by its name, or as `leader` for the leading coordinator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Adds a worker.
    Join,
    Drain(String),
    Kill(String),
    Restart(String),
    Pause(String),
    /// Lets the node run only 1/n of the time.
    Slow(String, u32),
    Resume(String),
    /// Kills all nodes at once, and starts them again.
    Blackout,
}

/// A fault, and how long after the start it happens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    pub at: Duration,
    pub fault: Fault,
}

impl Cluster {
    /// Injects a fault now.
    pub async fn inflict(&mut self, fault: &Fault) -> Result<()> {
        match fault {
            Fault::Join => self.add(Role::Worker).map(drop),
            Fault::Drain(node) => self.drain(&self.resolve(node).await?),
            Fault::Kill(node) => self.kill(&self.resolve(node).await?),
            Fault::Restart(node) => self.restart(&self.resolve(node).await?),
            Fault::Pause(node) => self.pause(&self.resolve(node).await?),
            Fault::Slow(node, factor) => self.slow(&self.resolve(node).await?, *factor),
            Fault::Resume(node) => self.resume(&self.resolve(node).await?),
            Fault::Blackout => self.kill_all().iter().try_for_each(|name| self.restart(name)),
        }
    }

    /// Injects each step's fault at its time, counted from the instant that `start` delivers. It returns only if a
    /// fault can't be injected, or if a node exits unexpectedly.
    pub async fn play(&mut self, script: &[Step], mut start: oneshot::Receiver<Instant>) -> anyhow::Error {
        let mut script = script.to_vec();
        script.sort_by_key(|step| step.at);
        let (mut script, mut started) = (script.into_iter().peekable(), None);
        loop {
            started = started.or_else(|| start.try_recv().ok());
            let outcome = match script.next_if(|step| started.is_some_and(|start| start + step.at <= Instant::now())) {
                Some(step) => self.inflict(&step.fault).await.with_context(|| format!("can't {}", step.fault)),
                None => self.check_alive(),
            };
            match outcome {
                Ok(()) => tokio::time::sleep(WATCH_PAUSE).await,
                Err(error) => return error,
            }
        }
    }

    async fn resolve(&self, node: &str) -> Result<String> {
        match node {
            "leader" => self.client().status().await?.coordinator.context("there is no leader"),
            name => Ok(name.to_owned()),
        }
    }
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Fault> {
        Ok(match text.split(':').collect::<Vec<_>>()[..] {
            ["join"] => Fault::Join,
            ["drain", node] => Fault::Drain(node.into()),
            ["kill", node] => Fault::Kill(node.into()),
            ["restart", node] => Fault::Restart(node.into()),
            ["pause", node] => Fault::Pause(node.into()),
            ["slow", node] => Fault::Slow(node.into(), SLOW_FACTOR),
            ["slow", node, factor] => Fault::Slow(node.into(), factor.parse::<NonZeroU32>()?.get()),
            ["resume", node] => Fault::Resume(node.into()),
            ["blackout"] => Fault::Blackout,
            _ => bail!("a fault is join, blackout or drain|kill|restart|pause|slow|resume:NODE"),
        })
    }
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Step> {
        let (at, fault) = text.split_once(':').context("expected TIME:FAULT, such as 30s:kill:w2")?;
        Ok(Step { fault: fault.parse()?, at: humantime::parse_duration(at)? })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Fault::Join => write!(f, "join"),
            Fault::Drain(node) => write!(f, "drain {node}"),
            Fault::Kill(node) => write!(f, "kill {node}"),
            Fault::Restart(node) => write!(f, "restart {node}"),
            Fault::Pause(node) => write!(f, "pause {node}"),
            Fault::Slow(node, _) => write!(f, "slow {node}"),
            Fault::Resume(node) => write!(f, "resume {node}"),
            Fault::Blackout => write!(f, "blackout"),
        }
    }
}
