//! Shows how a view is computed, and what it shares.

use std::collections::BTreeMap;

use freshet_plan::{Catalog, Expr, Graph, NodeId, Op, Stream, Task};
use freshet_protocol::ViewId;

/// One line for each operator, with its inputs indented below it.
pub fn explain(catalog: &Catalog, view: ViewId) -> String {
    let graph = &catalog.graph;
    let Some(sink) = graph.nodes.values().find(|node| node.task == Task::Sink(view)) else { return String::new() };
    let mut explainer = Explainer { catalog, views: views_by_node(graph), lines: Vec::new() };
    explainer.add(sink.inputs[0], 0);
    explainer.lines.join("\n")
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
                unvisited.extend(&node.inputs);
            }
        }
    }
    views
}

struct Explainer<'a> {
    catalog: &'a Catalog,
    views: BTreeMap<NodeId, usize>,
    lines: Vec<String>,
}

impl Explainer<'_> {
    fn add(&mut self, stream: Stream, depth: usize) {
        let node = &self.catalog.graph.nodes[&stream.node];
        let title = match &node.task {
            Task::Op(Op::Table(table)) => format!("Table {}", self.catalog.tables[table].name),
            Task::Op(Op::Late(table)) => format!("Table {}_late", self.catalog.tables[table].name),
            Task::Op(op) => format!("{op:?}"),
            Task::Sink(view) => format!("View {}", self.catalog.views[view].name),
            Task::Select(members) => {
                let selection = &members[stream.output as usize];
                format!("Select {:?}{}", selection.columns, filter(&selection.filter))
            }
            Task::Partials(members) => {
                let partial = &members[stream.output as usize];
                format!("Partial {:?}{}", Op::Aggregate(partial.aggregate.clone()), filter(&partial.filter))
            }
            Task::Totals(_) => "Totals".to_owned(),
            other => format!("{other:?}"),
        };
        let sharing = match self.views.get(&stream.node) {
            Some(views @ 2..) => format!("  [shared by {views} views]"),
            _ => String::new(),
        };
        self.lines.push(format!("{:indent$}{title}{sharing}", "", indent = 2 * depth));
        if !matches!(node.task, Task::Sink(_)) {
            node.inputs.iter().for_each(|input| self.add(*input, depth + 1));
        }
    }
}

fn filter(conjuncts: &[Expr]) -> String {
    Expr::all(conjuncts.to_vec()).map_or_else(String::new, |condition| format!(" where {condition:?}"))
}
