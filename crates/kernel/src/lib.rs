//! The three operators of a kernel. [`freshet_plan::kernel`] says how they work together.
//!
//! All their state is in ordinary tables, so they know nothing of rollback, moves, checkpoints or spilling. Start at
//! `kernel`, which takes the shards through an epoch.

mod batches;
mod cache;
mod dimension;
mod erasure;
mod facts;
mod interner;
mod join;
mod kernel;
mod keys;
mod message;
mod narrow;
mod parting;
mod readers;
mod registry;
mod replay;
mod shape;
mod shards;
mod slots;
mod store;
mod unwanted;
mod values;
mod watch;
mod window;

use std::collections::BTreeMap;

use freshet_operators::{Built, Input};
use freshet_plan::{Catalog, Graph, NodeId, Stream, Task};

use crate::erasure::Erasure;
use crate::readers::Member;
use crate::shape::Shape;
use crate::watch::Interests;

/// The kernels of a graph, each with its readers.
pub struct Kernels<'a> {
    graph: &'a Graph,
    catalog: &'a Catalog,
    kernels: BTreeMap<NodeId, (Shape, Vec<Member<'a>>)>,
    /// For each [`Task::Facts`] that has been built, whether its input is append-only.
    append_only: BTreeMap<NodeId, bool>,
}

impl<'a> Kernels<'a> {
    pub fn of(graph: &'a Graph, catalog: &'a Catalog) -> Self {
        let shaped = |(id, members): (NodeId, Vec<Member<'a>>)| (id, (Shape::of(graph, id, &members), members));
        Self {
            graph,
            catalog,
            kernels: readers::by_kernel(graph).into_iter().map(shaped).collect(),
            append_only: BTreeMap::new(),
        }
    }

    /// Makes what computes a node, if it is one of a kernel's. `is_read` tells the streams that some running node reads.
    ///
    /// The operator of a [`Task::Kernel`] must be given the tables of its [`Task::Facts`].
    pub fn build(&mut self, id: NodeId, inputs: &[Input], is_read: &dyn Fn(Stream) -> bool) -> Option<Built> {
        let mut shapes = self.kernels.values().map(|(shape, _)| shape);
        Some(Built::Stateful(match &self.graph.nodes[&id].task {
            Task::Facts(plan) => {
                let shape = shapes.find(|shape| shape.facts == id).expect("facts have a kernel");
                self.append_only.insert(id, inputs[0].append_only);
                Box::new(facts::Facts::new(plan, shape.clone(), inputs[0].append_only))
            }
            Task::Dimension(plan) => Box::new(dimension::Dimension::new(id, plan, shapes, &inputs[0].types)),
            Task::Kernel(_) => {
                let (shape, members) = &self.kernels[&id];
                let interests = Interests::new(members, shape, is_read);
                Box::new(kernel::Kernel::new(
                    shape.clone(),
                    interests,
                    self.erasure(shape, members),
                    self.append_only[&shape.facts],
                ))
            }
            _ => return None,
        }))
    }

    /// `None` unless the facts are of a table that had a retention when they were planned.
    fn erasure(&self, shape: &Shape, members: &[Member]) -> Option<Erasure> {
        let Task::Facts(facts) = &self.graph.nodes[&shape.facts].task else { return None };
        let retained = facts.retained.as_ref().filter(|_| self.append_only[&shape.facts])?;
        let keys = shape.roots().flat_map(|path| shape.paths[path].key.iter().chain(&shape.paths[path].window));
        let read = members.iter().flat_map(Member::exprs).chain(keys).chain(facts.expiry.iter().map(|it| &it.term));
        let mut is_kept = vec![false; shape.width];
        read.for_each(|expr| expr.for_each_column(&mut |column, _| is_kept[column] = true));
        retained.kept_since.keys().for_each(|column| is_kept[*column] = true);
        is_kept.truncate(shape.fact_types.len());
        Some(Erasure::new(self.catalog.tables.get(&retained.table).and_then(|table| table.retention), is_kept))
    }

    /// As [`Input::concerns`], for a node's input.
    pub fn first_concern(&self, reader: NodeId, input: Stream) -> Option<usize> {
        let (shape, members) = self.kernels.get(&input.node)?;
        Some(shape.width + members.partition_point(|member| member.stream.node < reader))
    }
}
