//! `freshet worker`

use std::num::NonZeroU16;

use anyhow::Result;
use bytesize::ByteSize;
use freshet_dataflow::Dataflow;
use freshet_protocol::Name;
use freshet_worker::{ComputeThread, Config};

use crate::node::NodeFlags;
use crate::process::stop_requested;

#[derive(clap::Args)]
pub struct Flags {
    #[command(flatten)]
    node: NodeFlags,
    /// The pool that it works for. Each pool computes its own views at its own pace
    #[arg(long, default_value = freshet_protocol::DEFAULT_POOL, value_parser = pool_name, value_name = "NAME")]
    pool: Name,
    /// Threads that compute. The worker's share of the vnodes follows them [default: one a core]
    #[arg(long)]
    threads: Option<NonZeroU16>,
    /// The budget for state, such as 2GiB. Near it, ingestion is held back [default: half of the machine's memory]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
}

fn pool_name(name: &str) -> Result<Name, &'static str> {
    if freshet_plan::is_pool_name(name) {
        Ok(name.into())
    } else {
        Err("a pool's name has up to 63 lower-case letters, digits, hyphens and underscores")
    }
}

pub async fn run(flags: Flags) -> Result<()> {
    let stop = stop_requested()?;
    let (store, network, address) = flags.node.join().await?;
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(u16::MAX.into()) as u16);
    let threads = flags.threads.map_or(cores, NonZeroU16::get);
    let memory = flags.memory.map_or_else(|| freshet_net::machine_memory() / 2, |size| size.as_u64());
    let compute = ComputeThread::spawn(Dataflow::new(threads.into(), memory).in_pool(flags.pool.clone()))?;
    tracing::info!(%address, threads, memory = %ByteSize(memory), "looking for the leader");
    let config = Config { pool: flags.pool, ..Config::new(flags.node.name.into(), address, threads, memory) };
    freshet_worker::run(config, store, network, compute, stop).await;
    tracing::info!("left the cluster");
    Ok(())
}
