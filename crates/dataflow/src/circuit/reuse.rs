//! Hands filters and pre-aggregations on from one circuit to the next, since they are most of what it costs to compile one.
//!
//! A change of the catalog gives all of them new node ids, although it seldom changes more than one. So each is known by its
//! readers, and is used again only if its task and its input are the same too.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::HashMap;
use freshet_operators::{Input, Transform};
use freshet_plan::{Graph, Node, NodeId, Task};

use super::{Circuit, Role};

/// What one of those operators was made from.
pub struct Origin {
    /// A hash of the nodes that read each of its outputs.
    pub readers: u64,
    pub node: Arc<Node>,
    pub inputs: Vec<Input>,
}

/// The operators of a circuit that has finished all its epochs, by [`Origin::readers`].
#[derive(Default)]
pub struct Spares {
    transforms: HashMap<u64, (Origin, Box<dyn Transform>)>,
}

impl Spares {
    /// Takes them out of the circuit, which can't run any more.
    pub fn of(circuit: &mut Circuit) -> Self {
        let mut spares = Self::default();
        for (vertex, origin) in std::mem::take(&mut circuit.origins) {
            if let Role::Stateless(transform) = std::mem::replace(circuit.vertices[vertex].role.get_mut(), Role::Source)
            {
                spares.transforms.insert(origin.readers, (origin, transform));
            }
        }
        spares
    }

    pub(super) fn take(&mut self, wanted: &Origin) -> Option<Box<dyn Transform>> {
        let (origin, transform) = self.transforms.remove(&wanted.readers)?;
        (origin.node.task == wanted.node.task && origin.inputs == wanted.inputs).then_some(transform)
    }
}

/// The [`Origin::readers`] of each filter and pre-aggregation that these nodes read.
pub(super) fn readers(graph: &Graph, running: &[NodeId]) -> HashMap<NodeId, u64> {
    let fused = graph.nodes.iter().filter(|(_, node)| matches!(node.task, Task::Select(_) | Task::Partials(_)));
    let mut hashes: HashMap<NodeId, u64> = fused.map(|(id, _)| (*id, 0)).collect();
    for reader in running {
        for (number, input) in graph.nodes[reader].inputs.iter().enumerate() {
            if let Some(hash) = hashes.get_mut(&input.node) {
                *hash ^= foldhash::quality::FixedState::default().hash_one((reader, number, input.output));
            }
        }
    }
    hashes
}
