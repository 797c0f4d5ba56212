//! Checks that an engine which has rolled back holds just what a new one would load from the checkpoint.
//!
//! A change that a journal misses, or that a section does, may lie in the state for long before any answer shows it.

use std::collections::BTreeMap;

use freshet_plan::NodeId;
use freshet_protocol::Vnode;
use freshet_protocol::step::Step;

use crate::circuit::{Kind, narrowed};
use crate::{Dataflow, ledger, unfinished};

/// Both have started the same generation. `reloaded` has one thread, and has kept nothing.
pub fn assert_same_state(rolled_back: &mut Dataflow, reloaded: &mut Dataflow, checkpoint: Step) {
    for lane in rolled_back.lanes().iter_mut() {
        // A checkpoint may have some state of nodes that were dropped before it, so only those that have run since count.
        let running = lane.circuit.vertices.iter().map(|vertex| (vertex.node, vertex.kind != Kind::Join));
        // Each node comes with whether all copies of its shared vnode are equal. Each member forgets a join's broadcast rows at
        // its own pace, and queues an unfinished epoch's records in the order in which it has got them.
        let mut nodes: BTreeMap<NodeId, bool> = running.chain([(ledger::NODE, true), (narrowed::NODE, true)]).collect();
        nodes.extend((!checkpoint.is_end()).then(|| (unfinished::node(checkpoint.epoch), false)));
        for (node, are_copies_equal) in nodes {
            let wanted = |vnode| vnode != Vnode::SHARED || are_copies_equal;
            let difference = lane.state.find_difference(&mut reloaded.lanes()[0].state, node, wanted);
            assert_eq!(difference, None, "a rollback to {checkpoint} differs from a reload");
        }
    }
}
