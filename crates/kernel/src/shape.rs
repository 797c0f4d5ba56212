//! What a kernel's shards hold, as all three operators work it out from the graph.

use std::collections::BTreeSet;

use freshet_plan::{Expr, Graph, NodeId, Stream, Task, Type};

use crate::keys::KeyProgram;
use crate::readers::Member;
use crate::registry::PathId;

#[derive(Clone)]
pub struct Shape {
    pub facts: NodeId,
    pub fact_types: Vec<Type>,
    /// One for each lookup.
    pub paths: Vec<Path>,
    /// The number of columns in the kernel's output.
    pub width: usize,
}

/// A dimension, as it is reached by a series of lookups. A shard has separate copies for each path.
#[derive(Clone)]
pub struct Path {
    /// It changes whenever anything does that the path's copies and indexes depend on.
    pub id: PathId,
    /// The output of the dimension that serves it.
    pub dimension: Stream,
    pub parent: Option<usize>,
    pub children: Vec<usize>,
    /// Over the facts, or over the parent's copies.
    pub key: Vec<Expr>,
    pub window: Option<Expr>,
    /// The dimension's values that a copy has, and their types.
    pub copied: Vec<usize>,
    pub types: Vec<Type>,
    /// Where the dimension's values begin in the kernel's output.
    pub first_column: usize,
}

impl Shape {
    pub fn of(graph: &Graph, kernel: NodeId, members: &[Member]) -> Self {
        let node = &graph.nodes[&kernel];
        let Task::Kernel(plan) = &node.task else { unreachable!("{kernel:?} is no kernel") };
        let input_width = |stream: &Stream| {
            let input = graph.nodes[&stream.node].inputs[0];
            graph.nodes[&input.node].outputs[input.output as usize].len()
        };
        let (types, mut width) = (&node.outputs[0], input_width(&node.inputs[0]));
        let fact_types = types[..width].to_vec();
        // The readers of stopped views count too, so that stopping one changes no copy.
        let read: BTreeSet<usize> = members.iter().flat_map(|member| member.exprs()).flat_map(Expr::columns).collect();

        let mut paths: Vec<Path> = Vec::new();
        for (number, (lookup, dimension)) in plan.lookups.iter().zip(&node.inputs[1..]).enumerate() {
            let first_column = width;
            width += input_width(dimension) - lookup.key.len();
            let children: Vec<usize> =
                (0..plan.lookups.len()).filter(|child| plan.lookups[*child].parent == Some(number)).collect();
            let for_children = children.iter().flat_map(|child| &plan.lookups[*child].key).flat_map(Expr::columns);
            let for_readers = read.range(first_column..width).map(|column| column - first_column);
            let copied = Vec::from_iter(for_readers.chain(for_children).collect::<BTreeSet<usize>>());

            let parent = lookup.parent.map(|parent| &paths[parent]);
            let in_parent = |value| parent.map_or(value, |parent| parent.copied.partition_point(|it| *it < value));
            let key = lookup.key.iter().map(|expr| expr.remap(&in_parent)).collect();
            let origin = (node.inputs[0].node, parent.map(|parent| parent.id), dimension.node);
            let contents = postcard::to_stdvec(&(origin, &lookup.key, &lookup.window, &copied));
            let mut id = xxhash_rust::xxh3::xxh3_128(&contents.expect("plans are plain data"));
            while paths.iter().any(|twin| twin.id == id) {
                id = id.wrapping_add(1);
            }
            let types = copied.iter().map(|value| types[first_column + value]).collect();
            let (parent, window) = (lookup.parent, lookup.window.clone());
            paths.push(Path { id, dimension: *dimension, parent, children, key, window, copied, types, first_column });
        }
        assert_eq!(width, types.len(), "a kernel yields its facts and all values of its dimensions");
        Self { facts: node.inputs[0].node, fact_types, paths, width }
    }

    /// The paths of a single lookup.
    pub fn roots(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.paths.len()).filter(|path| self.paths[*path].parent.is_none())
    }

    pub fn ids(&self) -> Vec<PathId> {
        self.paths.iter().map(|path| path.id).collect()
    }

    /// One for each path.
    pub fn key_programs(&self) -> Vec<KeyProgram> {
        self.paths.iter().map(|path| KeyProgram::new(&path.key)).collect()
    }

    /// The path that a column of the output comes from, unless it is the facts' own, and its place in a copy or a fact.
    pub fn origin(&self, column: usize) -> (Option<usize>, usize) {
        let Some(number) = self.paths.iter().rposition(|path| path.first_column <= column) else {
            return (None, column);
        };
        let path = &self.paths[number];
        (Some(number), path.copied.partition_point(|value| path.first_column + value < column))
    }
}
