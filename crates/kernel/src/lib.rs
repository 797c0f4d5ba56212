//! The three operators of a kernel. [`freshet_plan::kernel`] says how they work together.
//!
//! All their state is in ordinary tables, so they know nothing of rollback, moves, checkpoints or spilling. Start at
//! `kernel`, which takes the shards through an epoch.

mod cache;
mod columns;
mod dimension;
mod facts;
mod interner;
mod join;
mod kernel;
mod keys;
mod message;
mod readers;
mod registry;
mod replay;
mod shape;
mod shards;
mod watch;
mod window;

use freshet_operators::{Built, Input};
use freshet_plan::{Graph, NodeId, Stream, Task};

pub use crate::readers::first_concern;
use crate::shape::Shape;

/// Makes what computes a node, if it is one of a kernel's. `is_read` tells the streams that some running node reads.
///
/// The operator of a [`Task::Kernel`] must be given the tables of its [`Task::Facts`].
pub fn build(graph: &Graph, id: NodeId, inputs: &[Input], is_read: &dyn Fn(Stream) -> bool) -> Option<Built> {
    Some(Built::Stateful(match &graph.nodes[&id].task {
        Task::Facts(plan) => {
            let (kernel, _) =
                shape::kernel_reading(graph, Stream { node: id, output: 0 }).expect("facts have a kernel");
            Box::new(facts::Facts::new(plan, Shape::of(graph, kernel), inputs[0].append_only))
        }
        Task::Dimension(plan) => Box::new(dimension::Dimension::new(graph, id, plan, &inputs[0].types)),
        Task::Kernel(_) => Box::new(kernel::Kernel::new(graph, id, inputs[0].append_only, is_read)),
        _ => return None,
    }))
}
