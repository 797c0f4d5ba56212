//! What an epoch of several [steps](freshet_protocol::step) keeps from one to the next.
//!
//! It is all in the tables of one node, which is the epoch's own and is dropped at its end. So it is undone, saved, flushed
//! and moved like any other state, and an epoch of one step never touches it.
//! - [`queue`] has the records that operators have yet to work on.
//! - [`changes`] has what the epoch has done to tables and views so far.
//! - [`pace`] says which vertices may leave work for a later step.
//!
//! The rows whose counts are negative for the moment are here too: see `run/retractions.rs`.

pub mod changes;
pub mod pace;
pub mod queue;

use freshet_plan::NodeId;
use freshet_protocol::Epoch;
use freshet_state::{State, Tables};

/// Those of tables and views are below this, and the ledger's is above the last.
const FIRST_NODE: u32 = 7 << 29;
/// A name comes round again after so many epochs. Every chain of checkpoints has been rewritten long before.
const NODES: u64 = 1 << 28;

/// The name of an epoch's own state. A record for it says that the epoch needs another round.
pub fn node(epoch: Epoch) -> NodeId {
    NodeId(FIRST_NODE + (epoch.0 % NODES) as u32)
}

/// An epoch's own tables. They last until its end, even if an earlier attempt at the epoch has left them marked as dropped.
pub fn open(state: &mut State, epoch: Epoch) -> Tables<'_> {
    state.drop_node_at(node(epoch), epoch.into());
    state.tables(node(epoch), epoch)
}
