//! `freshet up`: a whole cluster of processes on this machine, until Ctrl-C.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::NonZeroUsize,
    path::PathBuf,
    time::Duration,
};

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
    #[command(flatten)]
    postgres: PostgresPort,
    /// An administrator's token, best given in the environment. Every request then needs it, or one from `freshet token`
    #[arg(long, value_parser = crate::gateways::credential)]
    token: Option<String>,
    #[command(flatten)]
    size: Size,
}

/// Where a cluster on this machine serves `psql` and the drivers.
#[derive(clap::Args)]
pub struct PostgresPort {
    /// The first gateway's address for PostgreSQL clients [default: 127.0.0.1:5433, or a free port if that is taken]
    #[arg(long)]
    pg_listen: Option<SocketAddr>,
}

impl PostgresPort {
    /// The address that was given, or else one that is free.
    pub fn choose(&self) -> Result<SocketAddr> {
        const USUAL: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 5433);
        self.pg_listen.map_or_else(|| freshet_launch::address_or_free(USUAL), Ok)
    }
}

/// The command that connects to a gateway's address for PostgreSQL clients.
pub fn psql_command(address: SocketAddr) -> String {
    format!("psql postgresql://freshet@{address}/freshet")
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
    /// The layout of a cluster that runs this binary. Its logs and its cache go under `directory`, and so does its
    /// store unless one is given.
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
    let is_set = |variable| std::env::var_os(variable).is_some_and(|value| !value.is_empty());
    anyhow::ensure!(
        !is_set("FRESHET_JWT_KEYS") || is_set("FRESHET_JWT_AUDIENCE"),
        "FRESHET_JWT_KEYS needs FRESHET_JWT_AUDIENCE, since the same keys may sign the JWTs of other applications"
    );
    let postgres = flags.postgres.choose()?;
    let layout = Layout {
        listen: Some(flags.listen),
        token: flags.token,
        gateway_flags: vec![format!("--pg-listen={postgres}")],
        ..flags.size.layout(&flags.data, flags.store)?
    };
    tokio::select! {
        () = stop_requested()? => Ok(()),
        outcome = serve(layout, postgres) => outcome,
    }
}

async fn serve(layout: Layout, postgres: SocketAddr) -> Result<()> {
    let mut cluster = Cluster::start(layout).await?;
    print("Freshet is up. Ctrl-C stops it.")?;
    for url in cluster.client().gateways().iter() {
        print(format_args!("  gateway  {url}"))?;
    }
    print(format_args!("  sql      {}", psql_command(postgres)))?;
    print(format_args!("  store    {}\n  logs     {}", cluster.layout().store, cluster.layout().logs.display()))?;
    loop {
        // A node's death is only logged. The cluster survives it, and users may kill a node to see that.
        if let Err(error) = cluster.check_alive() {
            tracing::warn!("{error}");
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
