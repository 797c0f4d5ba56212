//! Checks that an engine which has rolled back holds just what a new one would load from the checkpoint.
//!
//! A change that a journal misses, or that a section does, may lie in the state for long before any answer shows it.

use std::collections::BTreeMap;

use freshet_plan::NodeId;
use freshet_protocol::Vnode;
use freshet_protocol::step::Step;

use crate::circuit::{Kind, narrowed};
use crate::{Dataflow, ledger, unfinished};

/// The nodes whose state a member must have, each with whether all copies of its shared vnode are equal.
pub struct HeldNodes(BTreeMap<NodeId, bool>);

impl HeldNodes {
    /// The member has yet to be restarted.
    pub fn of(member: &Dataflow) -> Self {
        let lane = &member.lanes()[0];
        // A checkpoint may have some state of nodes that were dropped before it, so only those that have run since count.
        // One at the end of a backfill has the plans that this has replaced. They stay in the circuit until the next epoch
        // drops them, but no recovery loads them.
        let running = lane.circuit.vertices.iter().filter(|vertex| lane.needed.includes(vertex.node));
        // Each member forgets a join's broadcast rows at its own pace.
        let running = running.map(|vertex| (vertex.node, vertex.kind != Kind::Join));
        Self(running.chain([(ledger::NODE, true), (narrowed::NODE, true)]).collect())
    }
}

/// Both have started the same generation. `reloaded` has one thread, and has kept nothing.
pub fn assert_same_state(rolled_back: &mut Dataflow, held: HeldNodes, reloaded: &mut Dataflow, checkpoint: Step) {
    let HeldNodes(mut nodes) = held;
    // Each member queues an unfinished epoch's records in the order in which it has got them.
    nodes.extend((!checkpoint.is_end()).then(|| (unfinished::node(checkpoint.epoch), false)));
    for lane in rolled_back.lanes().iter_mut() {
        for (&node, &are_copies_equal) in &nodes {
            let wanted = |vnode| vnode != Vnode::SHARED || are_copies_equal;
            let difference = lane.state.find_difference(&mut reloaded.lanes()[0].state, node, wanted);
            assert_eq!(difference, None, "a rollback to {checkpoint} differs from a reload");
        }
    }
}
