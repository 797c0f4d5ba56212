//! The cluster that `bench` and `check` put load on: one that is already running, or one that is started for the run.

use std::path::PathBuf;

use anyhow::{Result, bail};
use freshet_client::Client;
use freshet_launch::{Cluster, Step};
use tokio::{sync::oneshot, time::Instant};

use crate::{gateways, process::stop_requested, up};

#[derive(clap::Args)]
#[group(id = "target")]
#[command(next_help_heading = "A cluster of its own")]
pub struct Flags {
    /// Start a cluster on this machine, and end it afterwards. FRESHET_* variables reach its nodes
    #[arg(long)]
    spawn: bool,
    /// The `freshet` binary that its nodes run, to measure another build [default: this one]
    #[arg(long, requires = "spawn", value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Its store: a directory, or s3://bucket/prefix [default: a temporary directory]
    #[arg(long)]
    store: Option<String>,
    /// Keep its logs and its default store in this directory
    #[arg(long)]
    keep: Option<PathBuf>,
    /// What to do to it, and when: 10s:join,20s:kill:leader. Also drain, restart, pause, slow and resume, each with a
    /// node such as w2 or g1, and blackout
    #[arg(long, value_delimiter = ',', requires = "spawn", value_name = "TIME:FAULT[:NODE]")]
    pub faults: Vec<Step>,
    #[command(flatten)]
    size: up::Size,
    #[command(flatten)]
    connection: gateways::Flags,
}

impl Flags {
    /// Runs `load` against the cluster. The faults are timed from the instant that `load` reports on its channel.
    pub async fn run<T>(&self, load: impl AsyncFnOnce(Client, oneshot::Sender<Instant>) -> Result<T>) -> Result<T> {
        let (started, start) = oneshot::channel();
        let run = async {
            if !self.spawn {
                return load(self.connection.client()?, started).await;
            }
            let temporary = tempfile::Builder::new().prefix("freshet-").tempdir()?;
            let directory = self.keep.as_deref().unwrap_or(temporary.path());
            let mut layout = self.size.layout(directory, self.store.clone())?;
            layout.binary = self.binary.clone().unwrap_or(layout.binary);
            let mut cluster = Cluster::start(layout).await?;
            tokio::select! {
                outcome = load(cluster.client(), started) => outcome,
                error = cluster.play(&self.faults, start) => Err(error),
            }
        };
        tokio::select! {
            outcome = run => outcome,
            () = stop_requested()? => bail!("interrupted"),
        }
    }
}
