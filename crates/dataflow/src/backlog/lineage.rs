//! Works out which of a view's rows can depend on a row that a node has failed on.
//!
//! It walks from the view towards its tables with a [`Lineage`]. Invariant: whatever happens to a row of a stream changes
//! only those rows of the view whose key has the values that the stream's lineage gives for that row. A lineage that gives
//! none is always right, so that is what any node gets that is not understood here.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Expr, Graph, JoinKind, Node, NodeId, Op, SinkView, Stream, Task};
use freshet_protocol::ViewId;

/// For each of the view's [identifying columns](identity), its value in terms of a stream's columns, if known.
pub type Lineage = Vec<Option<Expr>>;

/// A stream that reaches the view in more ways than this has nothing known of the others.
const WAYS_MAX: usize = 8;

/// The columns of the view's key, or all if it has none.
pub fn identity(view: &SinkView) -> Vec<usize> {
    view.key.clone().unwrap_or_else(|| (0..view.columns.len()).collect())
}

pub fn node_of(graph: &Graph, view: ViewId) -> Option<NodeId> {
    graph.nodes.iter().find(|(_, node)| node.task == Task::Sink(view)).map(|(id, _)| *id)
}

/// For each stream that the view depends on, the lineages of the rows that its node evaluates expressions on.
pub fn lineages(graph: &Graph, view: &SinkView) -> Vec<(Stream, Lineage)> {
    let of_view = identity(view).into_iter().map(|at| Some(Expr::column(at, view.columns[at].ty))).collect();
    let stream_of = |view| node_of(graph, view).map(|node| Stream { node, output: 0 });
    let mut unvisited = Vec::<(Stream, Lineage)>::from_iter(stream_of(view.view).map(|stream| (stream, of_view)));
    let (mut visited, mut found) = (BTreeMap::<Stream, BTreeSet<Lineage>>::new(), Vec::new());
    while let Some((stream, mut lineage)) = unvisited.pop() {
        let ways = visited.entry(stream).or_default();
        if ways.len() >= WAYS_MAX {
            lineage.fill(None);
        }
        if !ways.insert(lineage.clone()) {
            continue;
        }
        let node = &graph.nodes[&stream.node];
        if let Task::Op(Op::View(view)) = node.task {
            unvisited.extend(stream_of(view).map(|stream| (stream, lineage.clone())));
        }
        let within = within(graph, node, stream.output as usize, &lineage);
        for (at, input) in node.inputs.iter().enumerate().filter(|(at, _)| node.task.depends_on(*at)) {
            let of_input = match (&node.task, at) {
                (Task::Op(Op::Join(_)), 0) => among(&within, 0..width_of(graph, *input)),
                (Task::Op(Op::Join(_)), _) => among(&within, width_of(graph, node.inputs[0])..usize::MAX),
                _ => within.clone(),
            };
            unvisited.push((*input, of_input));
        }
        found.push((stream, within));
    }
    found
}

fn width_of(graph: &Graph, stream: Stream) -> usize {
    graph.nodes[&stream.node].outputs[stream.output as usize].len()
}

/// From the lineage of an output to that of the node's input, or for a join, of its pairs.
fn within(graph: &Graph, node: &Node, output: usize, lineage: &Lineage) -> Lineage {
    match &node.task {
        Task::Sink(_) | Task::Gate | Task::Op(Op::Filter(_) | Op::Union) => lineage.clone(),
        Task::Op(Op::Project(columns)) => through(lineage, columns),
        Task::Select(members) => through(lineage, &members[output].columns),
        // The records between the two halves of an aggregate count as rows of its groups' columns.
        Task::Partials(members) => through(lineage, &members[output].aggregate.group),
        Task::Totals(totals) if totals.rankings.is_empty() => {
            // A computation might tell the spellings of one group apart.
            let plain = lineage.iter().map(|expr| expr.clone().filter(|expr| expr.as_column().is_some())).collect();
            among(&plain, 0..totals.group.len() - usize::from(totals.only_counted))
        }
        Task::Op(Op::Join(join)) if join.kind == JoinKind::Inner => lineage.clone(),
        // A pair also decides whether its left row comes out alone.
        Task::Op(Op::Join(join)) if join.kind != JoinKind::Full => among(lineage, 0..width_of(graph, node.inputs[0])),
        _ => vec![None; lineage.len()],
    }
}

/// What is known from these columns alone, which are then numbered from zero.
fn among(lineage: &Lineage, columns: std::ops::Range<usize>) -> Lineage {
    let is_known = |expr: &&Expr| expr.columns().iter().all(|column| columns.contains(column));
    lineage.iter().map(|expr| Some(expr.as_ref().filter(is_known)?.remap(&|column| column - columns.start))).collect()
}

/// What is known before a projection. No computation is put into another, so that none can grow.
fn through(lineage: &Lineage, columns: &[Expr]) -> Lineage {
    let stays_small =
        |expr: &Expr| expr.as_column().is_some() || expr.columns().iter().all(|at| columns[*at].as_column().is_some());
    let known = among(lineage, 0..columns.len()).into_iter();
    known.map(|expr| Some(expr.filter(stays_small)?.substitute(&|at, _| columns[at].clone()))).collect()
}
