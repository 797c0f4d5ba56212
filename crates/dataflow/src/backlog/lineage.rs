//! Works out which of a view's rows can depend on a row that a node has failed on.
//!
//! It walks from the view towards its tables with a [`Lineage`]. Invariant: whatever happens to a row of a stream changes
//! only those rows of the view whose key has the values that the stream's lineage gives for that row. A lineage that gives
//! none is always right, so that is what any node gets that is not understood here.
//!
//! That says what an error spoils only if it is raised where the value is missed. The planner may go on with NULL instead,
//! and raise the error in another node. Nothing is known of any error in such a plan.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{
    AggregateFunction, Expr, ExprKind, Function, Graph, JoinKind, Node, NodeId, Op, SinkView, Stream, Task, Value,
};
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

/// For each stream that the view depends on, the lineages of the rows that its node evaluates expressions on. Each
/// says whether other rows may go into the same row of the view.
pub fn lineages(graph: &Graph, view: &SinkView) -> Vec<(Stream, Lineage, bool)> {
    let of_view = identity(view).into_iter().map(|at| Some(Expr::column(at, view.columns[at].ty))).collect();
    let stream_of = |view| node_of(graph, view).map(|node| Stream { node, output: 0 });
    let mut unvisited =
        Vec::<(Stream, Lineage, bool)>::from_iter(stream_of(view.view).map(|stream| (stream, of_view, false)));
    let (mut visited, mut found) = (BTreeMap::<Stream, BTreeSet<(Lineage, bool)>>::new(), Vec::new());
    while let Some((stream, mut lineage, mut is_shared)) = unvisited.pop() {
        let ways = visited.entry(stream).or_default();
        if ways.len() >= WAYS_MAX {
            lineage.fill(None);
            is_shared = true;
        }
        if !ways.insert((lineage.clone(), is_shared)) {
            continue;
        }
        let node = &graph.nodes[&stream.node];
        if let Task::Op(Op::View(view)) = node.task {
            unvisited.extend(stream_of(view).map(|stream| (stream, lineage.clone(), is_shared)));
        }
        is_shared |= !keeps_rows_apart(&node.task);
        let within = within(graph, node, stream.output as usize, &lineage);
        for (at, input) in node.inputs.iter().enumerate().filter(|(at, _)| node.task.depends_on(*at)) {
            let of_input = match (&node.task, at) {
                (Task::Op(Op::Join(_)), 0) => among(&within, 0..width_of(graph, *input)),
                (Task::Op(Op::Join(_)), _) => among(&within, width_of(graph, node.inputs[0])..usize::MAX),
                _ => within.clone(),
            };
            unvisited.push((*input, of_input, is_shared));
        }
        found.push((stream, within, is_shared));
    }
    if visited.keys().any(|stream| hides_failures(&graph.nodes[&stream.node].task, stream.output as usize)) {
        for (_, lineage, is_shared) in &mut found {
            lineage.fill(None);
            *is_shared = true;
        }
    }
    found
}

/// Whether an output may go on past a failure without raising it.
fn hides_failures(task: &Task, output: usize) -> bool {
    match task {
        Task::Sink(_) | Task::Gate | Task::Stamp | Task::Facts(_) | Task::Dimension(_) => false,
        Task::Op(Op::Table(_) | Op::Late(_) | Op::View(_) | Op::Values(_) | Op::Now | Op::Union) => false,
        Task::Op(Op::Filter(expr) | Op::Unnest(expr)) => catches(expr),
        Task::Op(Op::Project(columns)) => columns.iter().any(catches),
        Task::Op(Op::Series { start, stop, step }) => [start, stop, step].into_iter().any(catches),
        Task::Op(Op::Join(join)) => {
            join.keys.iter().flat_map(|key| [&key.left, &key.right]).chain(&join.condition).any(catches)
        }
        Task::Op(Op::TopN(top)) => top.partition.iter().chain(top.order.iter().map(|key| &key.expr)).any(catches),
        Task::Op(Op::Window(window)) => window.clone().exprs_mut().into_iter().any(|expr| catches(expr)),
        Task::Op(Op::Aggregate(_) | Op::AsOf(_) | Op::Closed(_) | Op::Nearest(_)) => true,
        Task::Select(members) => members[output].filter.iter().chain(&members[output].columns).any(catches),
        Task::Partials(members) => members[output].filter.iter().chain(members[output].aggregate.exprs()).any(catches),
        Task::Totals(totals) => {
            !totals.rankings.is_empty()
                || totals.calls.iter().any(|it| matches!(it.function, AggregateFunction::OrNull(_)))
        }
        Task::Kernel(kernel) => {
            let mut exprs = kernel.lookups.iter().flat_map(|lookup| lookup.key.iter().chain(&lookup.window));
            exprs.any(|expr| catches(expr) || freshet_scalar::can_fail(expr))
        }
        Task::Shortlist(_) | Task::FactIndex(_) | Task::StarRows | Task::DimensionIndex(_) | Task::StarJoin(_) => true,
    }
}

fn catches(expr: &Expr) -> bool {
    let ExprKind::Call(function, args) = &expr.kind else { return false };
    matches!(function, Function::OrNull | Function::Catch | Function::Raise) || args.iter().any(catches)
}

fn keeps_rows_apart(task: &Task) -> bool {
    match task {
        Task::Op(Op::Join(join)) => matches!(join.kind, JoinKind::Inner | JoinKind::Left),
        Task::Op(op) => matches!(op, Op::Filter(_) | Op::Project(_) | Op::Union),
        _ => matches!(task, Task::Sink(_) | Task::Gate | Task::Select(_)),
    }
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
    // A branch that is there only for its errors yields NULL in all columns.
    let is_known = |expr: &&Expr| {
        expr.kind != ExprKind::Literal(Value::Null) && expr.columns().iter().all(|column| columns.contains(column))
    };
    lineage.iter().map(|expr| Some(expr.as_ref().filter(is_known)?.remap(&|column| column - columns.start))).collect()
}

/// What is known before a projection. No computation is put into another, so that none can grow.
fn through(lineage: &Lineage, columns: &[Expr]) -> Lineage {
    let stays_small =
        |expr: &Expr| expr.as_column().is_some() || expr.columns().iter().all(|at| columns[*at].as_column().is_some());
    let known = among(lineage, 0..columns.len()).into_iter();
    known.map(|expr| Some(expr.filter(stays_small)?.substitute(&|at, _| columns[at].clone()))).collect()
}
