//! A cluster of real processes on this machine, for `freshet up`, the demo, benchmarks and tests.
//!
//! No process outlives its [`Cluster`]: dropping it ends them all, and on Linux so does the death of this process.

mod cluster;
mod fault;
mod ports;
mod process;

pub use cluster::{Cluster, Layout, Role};
pub use fault::{Fault, Step};
pub use ports::{address_or_free, free_address};
pub use process::{Process, Spawner};
pub use rustix::process::Signal;
