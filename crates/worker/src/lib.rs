//! A worker: it runs its share of each epoch, and saves, loads and serves the vnodes that it owns.
//!
//! It keeps nothing that matters: its state is a cache of the last checkpoint and the log. So it never asks whether it
//! is still a member. If it is not, its peers ignore it, it finishes no further epoch, and what it had finished is right.
//!
//! [`run`] is one future that owns the sockets and the store, and is never held up by query work, which goes to
//! [`Compute`] one job at a time. What to do next is decided by `pipeline` (epochs), `holdings` (state), `peers`
//! (links) and `questions` (results), none of which does any I/O.

mod barriers;
mod cache;
mod checkpoint;
mod closed_engines;
mod compute;
mod copies;
mod courier;
mod crowding;
mod early_read;
mod holdings;
mod housekeeping;
mod jobs;
mod loader;
mod lookup_thread;
mod member;
mod node;
mod orders;
mod peers;
mod pipeline;
mod questions;
mod rates;
mod seats;
mod shelf;
mod spilling;
mod stages;
mod store_probe;
#[cfg(test)]
mod tests_of_holdings;
mod thread;
mod throttling;
mod timeline;
mod vitals;

use std::sync::Arc;

use freshet_protocol::team::Replica;
use freshet_protocol::{Address, Name};

pub use cache::{DiskCache, cache_folder_name};
pub use closed_engines::ClosedEngines;
pub use compute::{Compute, Job};
pub use node::{Exit, run};
pub use seats::Process;
pub use thread::ComputeThread;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: Name,
    /// What peers and gateways dial.
    pub address: Address,
    /// What it works for.
    pub replica: Replica,
    pub threads: u16,
    /// That of the whole process. While other seats are open, the worker lowers it to its own share.
    pub memory_budget: u64,
    pub exchange: freshet_exchange::Budget,
    /// A vnode is saved whole once its chain has about this many links. Longer chains write less, and take more
    /// requests to load.
    pub chain_links_max: usize,
    /// One job loads about this much, so that epochs get a turn between a preloaded vnode's jobs.
    pub load_bytes_per_thread: usize,
    /// A successor keeps sections of this size packed for each loss, and the rest loaded. A thread unpacks and decodes them in about
    /// a third of a second.
    pub packed_bytes_per_thread: u64,
    /// Unless memory is short, the least time for which an epoch runs before a checkpoint within it. A crash or a move repeats about this
    /// much of a large epoch. But a view that is stopped after such a checkpoint makes all workers load their state again.
    pub step_checkpoint_interval: std::time::Duration,
    /// The local disk, through which the engine reads its sorted runs. Without one, as in the simulator, the worker
    /// starts no threads, and runs flushes and merges in its own task.
    pub cache: Option<Arc<DiskCache>>,
    /// The leader compares it with its own. Nothing here depends on it.
    pub clock: freshet_net::Clock,
    /// What it shares with the other seats of its process.
    pub process: Process,
}

impl Config {
    pub fn new(name: Name, address: Address, threads: u16, memory_budget: u64) -> Config {
        Config {
            name,
            address,
            replica: Replica::default(),
            threads,
            memory_budget,
            exchange: Default::default(),
            chain_links_max: 128,
            load_bytes_per_thread: 1024 * 1024,
            packed_bytes_per_thread: 48 << 20,
            step_checkpoint_interval: std::time::Duration::from_secs(3),
            cache: None,
            clock: freshet_net::Clock::System,
            process: Process::default(),
        }
    }
}
