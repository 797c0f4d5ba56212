//! Between a kernel as it is planned, where each edge lists its own lookups, and as it runs, with one list for all.

use std::collections::BTreeMap;

use freshet_plan::kernel::{Kernel, Lookup, MESSAGE};
use freshet_plan::{Graph, Node, NodeId, Stream, Task, Type};
use indexmap::IndexSet;

use crate::circuit::{Circuit, Edge, Via};
use crate::sources::columns_of;

/// No relation has so many columns.
const COLUMNS_MAX: usize = 1 << 20;

/// How an edge with lookups numbers a column of its facts, or a value of one of its lookups. The number stays the same
/// when a store gets more columns.
pub fn column(lookup: Option<usize>, position: usize) -> usize {
    lookup.map_or(0, |lookup| (lookup + 1) * COLUMNS_MAX) + position
}

/// The inverse of [`column`].
pub fn lookup_and_position(column: usize) -> (Option<usize>, usize) {
    ((column / COLUMNS_MAX).checked_sub(1), column % COLUMNS_MAX)
}

/// The kernels of a circuit that is being fused, by their stores of facts.
pub struct Kernels(BTreeMap<NodeId, Joined>);

struct Joined {
    id: NodeId,
    /// Each with its dimension.
    lookups: IndexSet<(Lookup, NodeId)>,
    /// Where each lookup's values begin among the `types` of the output.
    offsets: Vec<usize>,
    types: Vec<Type>,
}

impl Kernels {
    /// Every store of facts gets a kernel, since that fills it even while nothing reads it. `id_of` gives the kernel's id.
    pub fn of(circuit: &Circuit, mut id_of: impl FnMut(NodeId) -> NodeId) -> Self {
        let stores = circuit.iter().filter(|(_, part)| matches!(part.task, Task::Facts(_)));
        let joined = |id, types| Joined { id, lookups: IndexSet::new(), offsets: Vec::new(), types };
        Self(stores.map(|(store, part)| (*store, joined(id_of(*store), part.outputs[0].clone()))).collect())
    }

    /// Adds an edge's lookups to the kernel of its facts. Returns that kernel's output, and what the edge computes of it.
    pub fn add(&mut self, circuit: &Circuit, edge: &Edge<NodeId>) -> (Stream, Via) {
        let kernel = self.0.get_mut(&edge.from).expect("the edge is from a store of facts");
        let mut numbers: Vec<usize> = Vec::new();
        for (lookup, dimension) in &edge.lookups {
            let lookup = Lookup { parent: lookup.parent.map(|parent| numbers[parent]), ..lookup.clone() };
            let (number, is_new) = kernel.lookups.insert_full((lookup, *dimension));
            if is_new {
                kernel.offsets.push(kernel.types.len());
                kernel.types.extend(&circuit[dimension].outputs[0]);
            }
            numbers.push(number);
        }
        let mut via = edge.via.clone();
        via.renumber(&|column| {
            let (lookup, position) = lookup_and_position(column);
            lookup.map_or(0, |lookup| kernel.offsets[numbers[lookup]]) + position
        });
        (Stream { node: kernel.id, output: 0 }, via)
    }

    /// Adds the kernels to the nodes, and gives each dimension an input and an output for each lookup that it serves.
    pub fn wire(self, nodes: &mut BTreeMap<NodeId, Node>) {
        for node in nodes.values_mut() {
            match node.task {
                Task::Facts(_) => node.outputs = vec![MESSAGE.to_vec()],
                Task::Dimension(_) => node.outputs.clear(),
                _ => {}
            }
        }
        for (facts, Joined { id, lookups, types, .. }) in self.0 {
            let mut inputs = vec![Stream { node: facts, output: 0 }];
            for (lookup, dimension) in &lookups {
                let node = nodes.get_mut(dimension).expect("it is in the circuit");
                node.inputs.push(inputs[lookup.parent.map_or(0, |parent| parent + 1)]);
                inputs.push(Stream { node: *dimension, output: node.outputs.len() as u32 });
                node.outputs.push(MESSAGE.to_vec());
            }
            let task = Task::Kernel(Kernel { lookups: lookups.into_iter().map(|(lookup, _)| lookup).collect() });
            nodes.insert(id, Node { task, inputs, outputs: vec![types], reason: None });
        }
    }
}

/// The columns that a store of facts or of a dimension gives to a kernel's output. `None` for any other node.
pub fn stored_types<'a>(graph: &'a Graph, node: &Node) -> Option<&'a [Type]> {
    let skipped = match &node.task {
        Task::Facts(_) => 0,
        Task::Dimension(dimension) => dimension.key_columns,
        _ => return None,
    };
    Some(&graph.nodes[&node.inputs[0].node].outputs[node.inputs[0].output as usize][skipped..])
}

/// The edge of a reader that computes `via` of a kernel's output. It has only the lookups that the reader needs.
pub fn edge(graph: &Graph, inputs: &[Stream], kernel: &Kernel, mut via: Via) -> Edge<NodeId> {
    let width = |input: &Stream| stored_types(graph, &graph.nodes[&input.node]).expect("a kernel reads stores").len();
    let starts: Vec<usize> =
        inputs.iter().scan(0, |end, input| Some(std::mem::replace(end, *end + width(input)))).collect();
    let input_of = |column: usize| starts.partition_point(|start| *start <= column) - 1;
    let path_to =
        |column: usize| std::iter::successors(input_of(column).checked_sub(1), |at| kernel.lookups[*at].parent);
    let mut used: Vec<usize> = columns_of(via.exprs()).into_keys().flat_map(path_to).collect();
    used.sort_unstable();
    used.dedup();
    let number = |lookup: usize| used.binary_search(&lookup).expect("it is used");
    via.renumber(&|at| column(input_of(at).checked_sub(1).map(number), at - starts[input_of(at)]));
    let lookup = |&at: &usize| {
        let lookup = &kernel.lookups[at];
        (Lookup { parent: lookup.parent.map(number), ..lookup.clone() }, inputs[at + 1].node)
    };
    Edge { from: inputs[0].node, output: 0, via, lookups: used.iter().map(lookup).collect() }
}
