//! Shows how a view is computed, and what it shares.

use std::collections::BTreeMap;

use freshet_plan::{
    Catalog, Expr, ExprKind, Function, Graph, NodeId, Op, Partial, Selection, Stream, Task, TeamCatalog,
};
use freshet_protocol::ViewId;
use freshet_protocol::results::OperatorProfile;

/// Describes an operator in one line, given how many columns its first input has.
pub type Describe = fn(&Catalog, &Op, usize) -> String;

/// One line for each operator, with its inputs indented below it.
pub fn explain(catalog: &TeamCatalog, view: ViewId, describe: Describe) -> String {
    explain_with(catalog, view, describe, &BTreeMap::new())
}

/// As [`explain`], with the figures of each operator that has a profile. Those of a shared operator are for all its views.
pub fn explain_with(
    catalog: &TeamCatalog,
    view: ViewId,
    describe: Describe,
    profiles: &BTreeMap<NodeId, OperatorProfile>,
) -> String {
    let graph = &catalog.graph;
    let Some(sink) = graph.nodes.values().find(|node| node.task == Task::Sink(view)) else { return String::new() };
    let mut explainer = Explainer { catalog, describe, profiles, views: views_by_node(graph), text: String::new() };
    explainer.add(sink.inputs[0], 0);
    explainer.text
}

/// How many views each node works for, not counting those that read these.
fn views_by_node(graph: &Graph) -> BTreeMap<NodeId, usize> {
    let mut last_view = BTreeMap::new();
    let mut views = BTreeMap::new();
    for (view, sink) in graph.nodes.iter().filter(|(_, node)| matches!(node.task, Task::Sink(_))) {
        let mut unvisited = sink.inputs.clone();
        while let Some(Stream { node: id, .. }) = unvisited.pop() {
            let node = &graph.nodes[&id];
            if last_view.insert(id, view) != Some(view) && !matches!(node.task, Task::Sink(_)) {
                *views.entry(id).or_default() += 1;
                unvisited.extend(node.dependencies());
            }
        }
    }
    views
}

struct Explainer<'a> {
    catalog: &'a TeamCatalog,
    describe: Describe,
    profiles: &'a BTreeMap<NodeId, OperatorProfile>,
    /// A node is taken out when it is shown, and its inputs are not shown a second time.
    views: BTreeMap<NodeId, usize>,
    text: String,
}

impl Explainer<'_> {
    fn add(&mut self, stream: Stream, mut depth: usize) {
        let nodes = &self.catalog.graph.nodes;
        let node = &nodes[&stream.node];
        let width = node.inputs.first().map_or(0, |input| nodes[&input.node].outputs[input.output as usize].len());
        let describe = |op: &Op| (self.describe)(self.catalog, op, width);
        let filter = |conjuncts: &[Expr]| {
            Expr::all(conjuncts.iter().filter(|it| !is_concern(it)).cloned().collect())
                .map(|all| describe(&Op::Filter(all)))
        };
        let (title, filter) = match &node.task {
            Task::Op(op) => (describe(op), None),
            Task::Sink(view) => (describe(&Op::View(*view)), None),
            Task::Shortlist(top) => (format!("Partial {}", describe(&Op::TopN(top.clone()))), None),
            Task::Totals(totals) => match totals.rankings.get(stream.output as usize) {
                Some(ranking) => (format!("Totals near the top {}", ranking.rows), None),
                None => ("Totals".to_owned(), None),
            },
            Task::StarJoin(join) => (format!("Star join of {} lookups", join.lookups.len()), None),
            Task::StarRows => ("New and replayed facts".to_owned(), None),
            Task::FactIndex(index) if index.key.is_empty() => ("Facts by time, for a sliding window".to_owned(), None),
            Task::FactIndex(index) => (format!("Facts by key {:?}", index.key), None),
            Task::Stamp => ("With each row's epoch".to_owned(), None),
            Task::Dimension(dimension) if dimension.key_columns == 0 => ("Bounds of a sliding window".to_owned(), None),
            Task::Facts(facts) if facts.expiry.is_some() => ("Facts, until they leave the window".to_owned(), None),
            Task::DimensionIndex(_) | Task::Dimension(_) => ("Dimension by key".to_owned(), None),
            Task::Facts(_) => ("Facts".to_owned(), None),
            Task::Kernel(kernel) => (format!("Kernel of {} lookups", kernel.lookups.len()), None),
            Task::Gate => unreachable!("only a build has gates"),
            Task::Select(members) => {
                let Selection { columns, filter: conjuncts, .. } = &members[stream.output as usize];
                (describe(&Op::Project(columns.clone())), filter(conjuncts))
            }
            Task::Partials(members) => {
                let Partial { aggregate, filter: conjuncts, .. } = &members[stream.output as usize];
                (format!("Partial {}", describe(&Op::Aggregate(aggregate.clone()))), filter(conjuncts))
            }
        };
        let is_fused = matches!(node.task, Task::Select(_) | Task::Partials(_));
        let views = if is_fused { self.views.get(&stream.node).copied() } else { self.views.remove(&stream.node) };
        let note = match views {
            Some(views @ 2..) if is_fused => format!("  (in one pass for {views} views)"),
            Some(views @ 2..) => format!("  (shared by {views} views)"),
            None if !matches!(node.task, Task::Sink(_)) => "  (as above)".to_owned(),
            _ => String::new(),
        };
        let profile = self.profiles.get(&stream.node).filter(|_| views.is_some());
        self.text += &format!("{}{title}{note}{}\n", "  ".repeat(depth), profile.map(figures).unwrap_or_default());
        depth += 1;
        if let Some(reason) = node.reason.as_ref().filter(|_| views.is_some()) {
            self.text += &format!("{}-- chosen because {reason}\n", "  ".repeat(depth));
        }
        if let Some(filter) = filter {
            self.text += &format!("{}{filter}\n", "  ".repeat(depth));
            depth += 1;
        }
        node.dependencies().filter(|_| views.is_some()).for_each(|input| self.add(*input, depth));
    }
}

/// Whether it only routes the rows of a star join, which views of format 2 may still have.
fn is_concern(conjunct: &Expr) -> bool {
    matches!(conjunct.kind, ExprKind::Call(Function::Concerns(_), _))
}

fn figures(profile: &OperatorProfile) -> String {
    let OperatorProfile { rows_in, rows_out, cpu_micros, state_bytes, .. } = profile;
    let state = if *state_bytes > 0 { format!(", state {} kB", state_bytes.div_ceil(1000)) } else { String::new() };
    format!("  [rows in {rows_in}, rows out {rows_out}, CPU {:.1} ms{state}]", *cpu_micros as f64 / 1000.0)
}
