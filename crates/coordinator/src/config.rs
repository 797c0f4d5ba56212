use std::time::Duration;

use freshet_exchange::Routing;
use freshet_protocol::step::Fuel;
use freshet_protocol::{Address, Name};

#[derive(Clone, Debug)]
pub struct Config {
    pub name: Name,
    /// What workers and gateways dial.
    pub address: Address,
    /// The time between two epochs under load.
    pub epoch_interval: Duration,
    /// Whether an epoch may come sooner than that while the load is light.
    pub seals_early: bool,
    /// Epochs lengthen by themselves up to this, as far as that lessens the lag. When the workers are behind, input
    /// gathers for longer.
    pub epoch_interval_max: Duration,
    /// The least time between two checkpoints that nothing waits for. Beyond 333 workers it grows, to twice as long at most.
    pub checkpoint_interval: Duration,
    /// They are up to this far apart while the epochs since the last one could be replayed quickly.
    pub checkpoint_interval_max: Duration,
    /// Successors keep copies once a lost worker would leave each of the others' threads this much state to load.
    pub cold_bytes_max: u64,
    /// Successors that keep copies get the changes directly for up to this long between two checkpoints, or for half as much work.
    pub relayed_for: Duration,
    /// A worker that is silent for this long is given up. Being wrong costs a recovery, never an answer.
    pub failure_timeout: Duration,
    /// The lag that even the smallest move is taken to cause, in seconds for a second. No move for the load comes before it
    /// would have saved that much.
    pub move_lag: f64,
    /// A pool with so many workers runs each team twice while it has the room. `None` turns twins off.
    pub twins_from_workers: Option<usize>,
    /// For tests and measurements: twins are made without a wait, and kept whatever the load.
    pub forces_twins: bool,
    /// By default it follows the size of a team, and whether its members share machines.
    pub routing: Option<Routing>,
    /// For each thread of a worker, by which large inputs are divided. By default it follows from the workers' memory. It must
    /// be the same on all of a cluster's coordinators.
    pub step_fuel: Option<Fuel>,
    /// The log is summed up in a snapshot, and later deleted, in blocks of this many entries. It must be the same on
    /// all of a cluster's coordinators.
    pub log_block_entries: u64,
    /// An object that no entry has named this many epochs, and fifteenths of a second, after its birth never will be, and can be deleted.
    pub orphan_epochs: u64,
    /// Garbage is found at this interval, and deleted one interval later, when its last readers have finished.
    pub collect_interval: Duration,
    /// A cluster in which nothing has happened for this long stops sealing empty epochs.
    pub rest_after: Duration,
}

impl Config {
    pub fn new(name: Name, address: Address) -> Config {
        Config {
            name,
            address,
            epoch_interval: Duration::from_millis(100),
            seals_early: true,
            epoch_interval_max: Duration::from_millis(500),
            checkpoint_interval: Duration::from_secs(1),
            checkpoint_interval_max: Duration::from_secs(5),
            cold_bytes_max: 16 << 20,
            relayed_for: Duration::from_secs(30),
            failure_timeout: Duration::from_secs(1),
            move_lag: 1.0,
            twins_from_workers: Some(20),
            forces_twins: false,
            routing: None,
            step_fuel: None,
            log_block_entries: 256,
            orphan_epochs: 300,
            collect_interval: Duration::from_secs(10),
            rest_after: Duration::from_secs(60),
        }
    }
}
