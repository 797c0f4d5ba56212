//! `freshet up`: a whole cluster of processes on this machine, until Ctrl-C.

use std::{net::SocketAddr, num::NonZeroUsize, path::PathBuf, time::Duration};

use anyhow::Result;
use bytesize::ByteSize;
use freshet_launch::{Cluster, Layout};

use crate::{
    gateways::DEFAULT_ADDRESS,
    process::{print, stop_requested},
};

#[derive(clap::Args)]
pub struct Flags {
    /// A directory, or s3://bucket/prefix [default: store under --data]
    #[arg(long)]
    store: Option<String>,
    /// Where the logs and the workers' cache go, and the store unless it is given
    #[arg(long, default_value = "freshet-data")]
    data: PathBuf,
    /// The first gateway's HTTP address
    #[arg(long, default_value = DEFAULT_ADDRESS)]
    listen: SocketAddr,
    /// The first gateway's address for PostgreSQL clients
    #[arg(long)]
    pg_listen: Option<SocketAddr>,
    #[command(flatten)]
    size: Size,
}

/// How large a cluster on this machine is.
#[derive(clap::Args)]
#[command(next_help_heading = "Size of the cluster")]
pub struct Size {
    /// Worker processes
    #[arg(long, default_value = "4")]
    workers: NonZeroUsize,
    /// Threads of each worker
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
    /// Each worker's --memory [default: half of the machine's memory, divided among the workers]
    #[arg(long, value_name = "SIZE")]
    worker_memory: Option<ByteSize>,
    /// Gateway processes
    #[arg(long, default_value = "1")]
    gateways: NonZeroUsize,
    /// Coordinator processes: one leads and the others stand by
    #[arg(long, default_value = "1")]
    coordinators: NonZeroUsize,
}

impl Size {
    /// A cluster of this very binary, with its logs and its cache under `directory`, and its store too unless one is given.
    pub fn layout(&self, directory: &std::path::Path, store: Option<String>) -> Result<Layout> {
        let layout = Layout::new(std::env::current_exe()?, directory);
        // The workers inherit this process's variables, and a flag would override them.
        let is_unset = |variable| std::env::var_os(variable).is_none();
        let share = freshet_net::machine_memory() / 2 / self.workers.get() as u64;
        let memory = self.worker_memory.map(|size| size.as_u64()).or(is_unset("FRESHET_MEMORY").then_some(share));
        let memory = memory.map(|bytes| format!("--memory={bytes}"));
        let cache = is_unset("FRESHET_CACHE").then(|| format!("--cache={}", directory.join("cache").display()));
        Ok(Layout {
            worker_flags: memory.into_iter().chain(cache).collect(),
            store: store.unwrap_or(layout.store),
            coordinators: self.coordinators.get(),
            workers: self.workers.get(),
            gateways: self.gateways.get(),
            threads: self.threads.get(),
            ..layout
        })
    }
}

pub async fn run(flags: Flags) -> Result<()> {
    let layout = Layout {
        listen: Some(flags.listen),
        gateway_flags: flags.pg_listen.iter().map(|address| format!("--pg-listen={address}")).collect(),
        ..flags.size.layout(&flags.data, flags.store)?
    };
    tokio::select! {
        () = stop_requested()? => Ok(()),
        outcome = serve(layout) => outcome,
    }
}

async fn serve(layout: Layout) -> Result<()> {
    let mut cluster = Cluster::start(layout).await?;
    print("Freshet is up. Ctrl-C stops it.")?;
    cluster.client().gateways().iter().try_for_each(|url| print(format_args!("  gateway  {url}")))?;
    print(format_args!("  store    {}\n  logs     {}", cluster.layout().store, cluster.layout().logs.display()))?;
    loop {
        // The cluster outlives any one node, and killing one is a fair thing to try.
        if let Err(error) = cluster.check_alive() {
            tracing::warn!("{error}");
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
