//! A graph with its filters, projections and pre-aggregations on the edges, where they are easy to add and remove.
//!
//! Only nodes have state and lasting ids. [`fuse`] makes one stateless operator of all edges of a kind that leave a
//! node, whenever their views were created, and [`split`] undoes that.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::kernel::Lookup;
use freshet_plan::{Expr, Graph, Node, NodeId, Partial, Selection, Stream, Task, Type};
use freshet_protocol::ViewId;
use indexmap::IndexSet;

use crate::kernel::wiring::{self, Kernels};

pub type Circuit = BTreeMap<NodeId, Part<NodeId>>;

#[derive(Clone, Debug)]
pub struct Part<Id> {
    pub task: Task,
    pub inputs: Vec<Edge<Id>>,
    /// For a kernel's facts or dimension, these are the columns that edges can read.
    pub outputs: Vec<Vec<Type>>,
    /// As [`Node::reason`].
    pub reason: Option<String>,
}

#[derive(Clone, Debug)]
pub struct Edge<Id> {
    pub from: Id,
    pub output: u32,
    pub via: Via,
    /// Of an edge from a kernel's facts: the lookups that it reads too, each after its parent and with its dimension. It numbers
    /// its columns as [`wiring::column`] does.
    pub lookups: Vec<(Lookup, Id)>,
}

#[derive(Clone, Debug)]
pub enum Via {
    Whole,
    Select(Selection),
    Partial(Partial),
}

impl Via {
    pub fn filter_mut(&mut self) -> Option<&mut Vec<Expr>> {
        match self {
            Self::Whole => None,
            Self::Select(Selection { filter, .. }) | Self::Partial(Partial { filter, .. }) => Some(filter),
        }
    }

    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Self::Whole => Vec::new(),
            Self::Select(selection) => selection.filter.iter().chain(&selection.columns).collect(),
            Self::Partial(partial) => partial.filter.iter().chain(partial.aggregate.exprs()).collect(),
        }
    }

    /// Renumbers the columns that it reads.
    pub fn renumber(&mut self, column: &impl Fn(usize) -> usize) {
        let renumber = |expr: &mut Expr| expr.renumber(column);
        match self {
            Self::Whole => {}
            Self::Select(selection) => selection.filter.iter_mut().chain(&mut selection.columns).for_each(renumber),
            Self::Partial(partial) => partial.filter.iter_mut().chain(partial.aggregate.exprs_mut()).for_each(renumber),
        }
    }
}

impl<Id> Edge<Id> {
    /// All of a node's first output.
    pub fn whole(from: Id) -> Self {
        Self { from, output: 0, via: Via::Whole, lookups: Vec::new() }
    }
}

impl<Id: Copy> Edge<Id> {
    /// The nodes that it reads.
    pub fn sources(&self) -> impl Iterator<Item = Id> {
        std::iter::once(self.from).chain(self.lookups.iter().map(|(_, dimension)| *dimension))
    }
}

impl<Id> Part<Id> {
    pub fn new(task: Task, inputs: Vec<Edge<Id>>, outputs: Vec<Vec<Type>>) -> Self {
        Self { task, inputs, outputs, reason: None }
    }
}

impl<Id: Copy> Part<Id> {
    pub fn renamed<New>(&self, mut id: impl FnMut(Id) -> New) -> Part<New> {
        let inputs = self
            .inputs
            .iter()
            .map(|edge| Edge {
                from: id(edge.from),
                output: edge.output,
                via: edge.via.clone(),
                lookups: edge.lookups.iter().map(|(lookup, dimension)| (lookup.clone(), id(*dimension))).collect(),
            })
            .collect();
        Part { task: self.task.clone(), inputs, outputs: self.outputs.clone(), reason: self.reason.clone() }
    }
}

/// These nodes and all that they depend on.
pub fn upstream(roots: impl IntoIterator<Item = NodeId>, circuit: &Circuit) -> BTreeSet<NodeId> {
    let mut found = BTreeSet::new();
    let mut unvisited: Vec<NodeId> = roots.into_iter().collect();
    while let Some(id) = unvisited.pop() {
        if found.insert(id) {
            let Part { task, inputs, .. } = &circuit[&id];
            let dependencies = inputs.iter().enumerate().filter(|(input, _)| task.depends_on(*input));
            unvisited.extend(dependencies.flat_map(|(_, edge)| edge.sources()));
        }
    }
    found
}

/// For each of these nodes with state, the views whose rows depend on it. A kernel's reader needs only the dimensions that it
/// looks up itself.
pub fn views_needing(graph: &Graph, nodes: &BTreeSet<NodeId>) -> Vec<(NodeId, ViewId)> {
    let (circuit, mut found) = (split(graph), Vec::new());
    for (id, part) in &circuit {
        if let Task::Sink(view) = part.task {
            found.extend(upstream([*id], &circuit).intersection(nodes).map(|node| (*node, view)));
        }
    }
    found
}

/// Removes all that the roots do not read.
pub fn prune(circuit: &mut Circuit, is_root: impl Fn(NodeId, &Task) -> bool) {
    let roots = circuit.iter().filter(|(id, part)| is_root(**id, &part.task)).map(|(id, _)| *id);
    let kept = upstream(roots, circuit);
    circuit.retain(|id, _| kept.contains(id));
    drop_unread_lookups(circuit);
}

/// A dimension that serves several stars reads the rows of each. Takes away those whose responses nobody reads any more.
fn drop_unread_lookups(circuit: &mut Circuit) {
    let is_index = |part: &Part<_>| matches!(part.task, Task::DimensionIndex(_));
    let mut read: BTreeMap<NodeId, BTreeSet<u32>> =
        circuit.iter().filter(|(_, part)| is_index(part)).map(|(id, _)| (*id, BTreeSet::new())).collect();
    for edge in circuit.values().flat_map(|part| &part.inputs) {
        read.entry(edge.from).and_modify(|outputs| _ = outputs.insert(edge.output));
    }
    read.retain(|id, outputs| outputs.len() < circuit[id].outputs.len());
    for (id, part) in circuit.iter_mut() {
        if let (Some(outputs), Task::DimensionIndex(index)) = (read.get(id), &mut part.task) {
            index.lookups = outputs.iter().map(|output| index.lookups[*output as usize].clone()).collect();
            let inputs = std::iter::once(0).chain(outputs.iter().map(|output| *output as usize + 1));
            part.inputs = inputs.map(|input| part.inputs[input].clone()).collect();
            part.outputs.truncate(outputs.len());
        }
        for edge in &mut part.inputs {
            if let Some(outputs) = read.get(&edge.from) {
                edge.output = outputs.range(..edge.output).count() as u32;
            }
        }
    }
}

/// `kernel_ids` has the kernel of each store of facts. It must be the same during a build and after it, or it would not run.
pub fn fuse(circuit: &Circuit, next: &mut NodeId, kernel_ids: &mut BTreeMap<NodeId, NodeId>) -> Graph {
    let mut selects = Fusion::default();
    let mut partials = Fusion::default();
    let mut kernels = Kernels::of(circuit, |facts| *kernel_ids.entry(facts).or_insert_with(|| next.take()));
    let mut nodes = BTreeMap::new();
    for (&id, part) in circuit {
        let inputs = part.inputs.iter().map(|edge| {
            let (from, via) = match circuit[&edge.from].task {
                Task::Facts(_) => kernels.add(circuit, edge),
                _ => (Stream { node: edge.from, output: edge.output }, edge.via.clone()),
            };
            match via {
                Via::Whole => from,
                Via::Select(selection) => selects.add(from, selection, next),
                Via::Partial(partial) => partials.add(from, partial, next),
            }
        });
        nodes.insert(
            id,
            Node {
                task: part.task.clone(),
                inputs: inputs.collect(),
                outputs: part.outputs.clone(),
                reason: part.reason.clone(),
            },
        );
    }
    kernels.wire(&mut nodes);
    nodes.extend(selects.into_nodes(Task::Select, Selection::types));
    nodes.extend(partials.into_nodes(Task::Partials, |_| Partial::TYPES.to_vec()));
    let nodes = nodes.into_iter().map(|(id, node)| (id, node.into())).collect();
    Graph { nodes, next: *next, ..Graph::default() }
}

pub fn split(graph: &Graph) -> Circuit {
    let edge = |stream: &Stream| {
        let (node, output) = (&graph.nodes[&stream.node], stream.output as usize);
        let (from, via) = match &node.task {
            Task::Select(members) => (node.inputs[0], Via::Select(members[output].clone())),
            Task::Partials(members) => (node.inputs[0], Via::Partial(members[output].clone())),
            _ => (*stream, Via::Whole),
        };
        match &*graph.nodes[&from.node] {
            Node { task: Task::Kernel(kernel), inputs, .. } => wiring::edge(graph, inputs, kernel, via),
            _ => Edge { output: from.output, via, ..Edge::whole(from.node) },
        }
    };
    let part = |node: &Node| Part {
        task: node.task.clone(),
        inputs: match node.task {
            Task::Dimension(_) => vec![edge(&node.inputs[0])],
            _ => node.inputs.iter().map(edge).collect(),
        },
        outputs: wiring::stored_types(graph, node).map_or_else(|| node.outputs.clone(), |types| vec![types.to_vec()]),
        reason: node.reason.clone(),
    };
    let parts = graph
        .nodes
        .iter()
        .filter(|(_, node)| !matches!(node.task, Task::Select(_) | Task::Partials(_) | Task::Kernel(_)));
    parts.map(|(id, node)| (*id, part(node))).collect()
}

/// The fused node after each stream, and its members.
struct Fusion<Member>(BTreeMap<Stream, (NodeId, IndexSet<Member>)>);

impl<Member> Default for Fusion<Member> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Member: Eq + std::hash::Hash> Fusion<Member> {
    fn add(&mut self, from: Stream, member: Member, next: &mut NodeId) -> Stream {
        let (node, members) = self.0.entry(from).or_insert_with(|| (next.take(), IndexSet::new()));
        Stream { node: *node, output: members.insert_full(member).0 as u32 }
    }

    fn into_nodes(
        self,
        task: fn(Vec<Member>) -> Task,
        types: fn(&Member) -> Vec<Type>,
    ) -> impl Iterator<Item = (NodeId, Node)> {
        self.0.into_iter().map(move |(from, (id, members))| {
            let outputs = members.iter().map(types).collect();
            let task = task(members.into_iter().collect());
            (id, Node { task, inputs: vec![from], outputs, reason: None })
        })
    }
}
