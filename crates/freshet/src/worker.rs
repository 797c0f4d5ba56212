//! `freshet worker`: the node that computes the views for its share of the vnodes.

use std::future::pending;
use std::num::NonZeroU16;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use freshet_dataflow::Dataflow;
use freshet_net::endpoint_address;
use freshet_protocol::step::Fuel;
use freshet_protocol::team::Replica;
use freshet_protocol::{Address, Name};
use freshet_store::Store;
use freshet_worker::{ClosedEngines, ComputeThread, Config, DiskCache, Exit, Process};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tracing::Instrument;

use crate::allocator::NO_SWAP_VARIABLE;
use crate::node::NodeFlags;
use crate::process::stop_requested;

const DISK_WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// A fork's thread gets a quarter of a processor that another program wants too. The engine has it give way further to its own worker.
const FORK_NICENESS: i32 = 5;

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
    /// The memory to stay within, such as 2GiB. State that does not fit goes to --cache [default: half of the machine's memory]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// The most to keep under --cache. When that is full, ingestion is held back [default: nearly all free space]
    #[arg(long, value_name = "SIZE")]
    cache_size: Option<ByteSize>,
    /// Keep --cache out of the kernel's page cache. Use it if the machine has little memory beyond --memory (Linux only)
    #[arg(long)]
    direct_io: bool,
    /// For tests: how much state to keep in memory, in place of what --memory allows
    #[arg(long, value_name = "SIZE", hide = true)]
    spill_beyond: Option<ByteSize>,
    /// The most CPU time that a view may take on one thread in one epoch before it is forked off, to fall behind alone
    #[arg(long, value_parser = humantime::parse_duration, value_name = "TIME", default_value = "2s")]
    view_cpu_limit: Duration,
}

fn pool_name(name: &str) -> Result<Name, &'static str> {
    if freshet_plan::is_pool_name(name) {
        Ok(name.into())
    } else {
        Err("a pool's name has up to 63 lower-case letters, digits, hyphens and underscores")
    }
}

pub async fn run(flags: Flags) -> Result<()> {
    let mut stop = Box::pin(stop_requested()?);
    let (store, listener, address) = tokio::select! {
        () = &mut stop => return Ok(()),
        joined = flags.node.join() => joined?,
    };
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(u16::MAX.into()) as u16);
    let threads = flags.threads.map_or(cores, NonZeroU16::get);
    let memory = flags.memory.map_or_else(|| freshet_net::machine_memory() / 2, |size| size.as_u64());
    let cache_bytes = flags.cache_size.map_or(u64::MAX, |size| size.as_u64());
    let cache = tokio::select! {
        () = &mut stop => return Ok(()),
        opened = open_cache(&flags, cache_bytes, store.clone()) => opened?,
    };
    crate::allocator::become_frugal_at(memory)?;
    crate::allocator::swap_beyond(memory, cache.clone(), || _ = afresh().env(NO_SWAP_VARIABLE, "1").exec())?;
    freshet_dataflow::catch_aborts();
    // What an epoch makes must end up on the disk, and the machine has other work too.
    let overdraft = cache_bytes.min(freshet_net::machine_memory().saturating_sub(memory) / 2);
    let started_threads = threads_within(memory, threads);
    let fuel = Fuel::of_thread(memory, started_threads);
    let (process, closed) = (Process::default(), ClosedEngines::default());
    let seat = |replica: &Replica, address: Address, cache: Arc<DiskCache>| {
        let mut engine = Dataflow::new(started_threads.into(), memory)
            .in_team(replica.team.clone())
            .supervised(flags.view_cpu_limit, overdraft)
            .swapping_if(freshet_allocator::Swap::is_in_use);
        engine.set_fuel(fuel);
        engine.spill_beyond(flags.spill_beyond.map_or(memory, |size| size.as_u64()), cache.clone());
        let compute = ComputeThread::spawn(engine, Some(cache.clone()), closed.clone())?;
        let config = Config {
            replica: replica.clone(),
            cache: Some(cache),
            process: process.clone(),
            ..Config::new(flags.node.name.as_str().into(), address, threads, memory)
        };
        std::io::Result::Ok((config, compute))
    };
    tracing::info!(%address, threads, memory = %ByteSize(memory), "looking for the leader");
    let (config, compute) = seat(&Replica::first(&flags.pool), address.clone(), cache.clone())?;
    let first = as_task(freshet_worker::run(config, store.clone(), listener.endpoint(""), compute, stop));
    let open = |replica: &Replica| {
        let path = replica.to_string();
        let opened = cache.sibling().and_then(|cache| {
            let open = || seat(replica, endpoint_address(&address, &path), cache);
            if replica.team.is_fork() { at_low_priority(open) } else { open() }
        });
        let (store, network) = (store.clone(), listener.endpoint(&path));
        let run = async move {
            match opened {
                Ok((config, compute)) => freshet_worker::run(config, store, network, compute, pending()).await,
                Err(error) => {
                    tracing::error!(%error, "can't start the threads for another team");
                    Exit::Left
                }
            }
        };
        as_task(run.instrument(tracing::info_span!("seat", team = %replica)))
    };
    let exit = tokio::select! {
        exit = futures::FutureExt::catch_unwind(std::panic::AssertUnwindSafe(process.serve(first, open))) => {
            exit.unwrap_or_else(exit_after_panic)
        }
        () = closed.until_one_is_lost() => Exit::EngineLost,
    };
    match exit {
        Exit::Left => {
            tracing::info!("left the cluster");
            Ok(())
        }
        Exit::EngineLost => Err(afresh().exec()).context("the worker could not start itself afresh"),
    }
}

/// Lets any of the runtime's threads run a seat, such as the one that has just read a message for it.
async fn as_task(seat: impl Future<Output = Exit> + Send + 'static) -> Exit {
    let (task, exit) = futures::FutureExt::remote_handle(seat);
    tokio::spawn(task);
    exit.await
}

/// An operator that has aborted keeps its memory, and may leave none for a thread to read the store. Tokio then panics,
/// before the worker has had the time to start afresh.
fn exit_after_panic(panic: Box<dyn std::any::Any + Send>) -> Exit {
    match panic.downcast_ref::<String>() {
        Some(message) if message.starts_with("OS can't spawn worker thread") => Exit::EngineLost,
        _ => std::panic::resume_unwind(panic),
    }
}

/// How many of the threads are started. Each keeps a heap of its own, whose free pages can't be swapped out.
fn threads_within(memory: u64, threads: u16) -> u16 {
    const THREADS_MIN: u64 = 4;
    const THREAD_BYTES: u64 = 8 << 20;
    (THREADS_MIN + memory / THREAD_BYTES).min(threads.into()) as u16
}

/// Runs a task whose threads are to give way to all others. A thread inherits the priority of the one that starts it.
fn at_low_priority<T: Send>(task: impl FnOnce() -> std::io::Result<T> + Send) -> std::io::Result<T> {
    let run = || {
        // Elsewhere a priority is the whole process's.
        #[cfg(target_os = "linux")]
        rustix::process::nice(FORK_NICENESS)?;
        task()
    };
    std::thread::scope(|scope| std::thread::Builder::new().spawn_scoped(scope, run)?.join().expect("it does not panic"))
}

/// A worker whose disk hangs would be given up, so it does not join before the disk answers.
async fn open_cache(flags: &Flags, bytes_max: u64, store: Store) -> Result<Arc<DiskCache>> {
    let (root, is_direct, runtime) = (flags.node.cache_root(), flags.direct_io, Handle::current());
    let (report, mut opened) = oneshot::channel();
    // The runtime would wait for one of its own threads when the process is told to stop.
    std::thread::Builder::new().spawn(move || {
        let _runtime = runtime.enter();
        _ = report.send(DiskCache::open(&root(), bytes_max, is_direct, store));
    })?;
    loop {
        match tokio::time::timeout(DISK_WARNING_INTERVAL, &mut opened).await {
            Ok(opened) => return Ok(opened??),
            Err(_) => tracing::warn!("waiting for the disk of --cache, which does not answer"),
        }
    }
}

/// A new run of the same program. It is to replace this one under the same process id, so that no supervisor is needed.
fn afresh() -> Command {
    let mut arguments = std::env::args_os();
    // This path leads to the running program even if an upgrade has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    command
}
