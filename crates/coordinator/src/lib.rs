//! The coordinator: it seals epochs into the log, and decides which workers compute them.
//!
//! Everything that matters is decided by a log entry, and takes effect only once that entry is durable. Whoever creates
//! the next entry leads, so a deposed leader finds out before it can acknowledge, dispatch or publish anything.
//!
//! - `log` is the store's side: entries, the `Ledger` that they add up to, and the collection of garbage.
//! - `leader` is the deciding side, a state machine without I/O. It asks `seal` what goes into an epoch, and `steer`
//!   who runs it.
//! - [`run`] connects the two to the network and the store.

mod config;
mod leader;
mod log;
mod merger;
mod node;
mod seal;
mod standby;
mod steer;
mod trace;

pub use config::Config;
pub use freshet_exchange::Routing;
pub use log::{
    BackupError, Census, Copied, Entry, Imported, Ledger, PATIENCE, ReplicaState, Rewound, back_up, extend_backup,
    restore, restore_found, set_time, unless_failing,
};
pub use node::run;

#[macro_export]
macro_rules! knob { ($n:literal, $d:expr) => {{ static K: std::sync::OnceLock<f64> = std::sync::OnceLock::new(); *K.get_or_init(|| std::env::var($n).map_or($d, |v| v.parse().unwrap())) }} }
