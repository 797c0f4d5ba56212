//! Names a failed expression in the user's terms, by following its columns back through the graph to tables and views.

use std::cell::Cell;

use freshet_plan::star::StarJoin;
use freshet_plan::{AggregateCall, Column, Expr, Graph, Node, NodeId, Op, Partial, Stream, Task, TeamCatalog};
use freshet_scalar::text;

/// For one expression. Columns that are computed from computed columns could otherwise make its text grow exponentially.
const COMPUTED_COLUMNS_MAX: u32 = 32;
/// Stands for a column that has no name to give.
const UNKNOWN: &str = "?";

/// The expression that failed in a node, or in the node's own work if it was none of the calls in its expressions.
///
/// `input` is the one that the node was reading, if it was not reading all of them together.
pub fn failed_expression(
    catalog: &TeamCatalog,
    graph: &Graph,
    (node, output): (NodeId, Option<u32>),
    input: Option<usize>,
    call: Option<&Expr>,
) -> Option<String> {
    let names = Names { catalog, graph, computed: Cell::new(0) };
    let own = Stream { node, output: output.unwrap_or(0) };
    let node = graph.nodes.get(&node)?;
    Some(match (call, &node.task) {
        (Some(call), Task::Totals(_)) => text::expression(call, &|at| names.column(own, at)),
        (Some(call), _) => match input {
            Some(input) => text::expression(call, &|at| names.column(node.inputs[input], at)),
            None => text::expression(call, &|at| names.input_column(node, at)),
        },
        (None, Task::Totals(totals)) => {
            let calls = totals.group.len()..node.outputs[own.output as usize].len();
            calls.map(|at| names.column(own, at)).collect::<Vec<_>>().join(" or ")
        }
        (None, Task::Op(Op::Series { .. })) => names.column(own, node.outputs[0].len() - 1),
        (None, _) => return None,
    })
}

struct Names<'a> {
    catalog: &'a TeamCatalog,
    graph: &'a Graph,
    /// How many computed columns have been spelled out.
    computed: Cell<u32>,
}

impl Names<'_> {
    fn column(&self, stream: Stream, at: usize) -> String {
        let node = &self.graph.nodes[&stream.node];
        let named = |columns: &[Column]| columns.get(at).map(|column| column.name.clone());
        let name = match &node.task {
            Task::Op(Op::Table(table)) => named(&self.catalog.tables[table].columns),
            Task::Op(Op::Late(table)) => named(&self.catalog.tables[table].side_columns()),
            Task::Op(Op::View(view)) | Task::Sink(view) => {
                self.catalog.views.get(view).and_then(|it| named(&it.columns))
            }
            Task::Op(Op::Now) => Some("now()".into()),
            Task::Op(Op::Project(exprs)) => exprs.get(at).map(|expr| self.computed(node, expr)),
            Task::Select(members) => members[stream.output as usize].columns.get(at).map(|it| self.computed(node, it)),
            Task::Op(Op::Series { start, stop, .. }) if at + 1 == node.outputs[0].len() => {
                Some(format!("generate_series({}, {})", self.computed(node, start), self.computed(node, stop)))
            }
            Task::Op(Op::Unnest(array)) if at + 2 == node.outputs[0].len() => {
                Some(format!("unnest({})", self.computed(node, array)))
            }
            Task::Totals(totals) => {
                let call = at.checked_sub(totals.group.len());
                let call = match totals.rankings.get(stream.output as usize) {
                    Some(ranking) => call.and_then(|call| ranking.calls.get(call).copied()),
                    None => call,
                };
                self.partial(node).and_then(|(partials, partial)| match call {
                    Some(call) => partial.aggregate.calls.get(call).map(|call| self.call(partials, call)),
                    None => partial.aggregate.group.get(at).map(|expr| self.computed(partials, expr)),
                })
            }
            Task::StarJoin(star) => self.star_column(node, star, at),
            Task::Kernel(_) => self.kernel_column(node, at),
            Task::Stamp => at.checked_sub(1).map(|at| self.input_column(node, at)),
            // These yield the columns of their inputs first.
            Task::Op(
                Op::Filter(_)
                | Op::Union
                | Op::Join(_)
                | Op::AsOf(_)
                | Op::Closed(_)
                | Op::Nearest(_)
                | Op::TopN(_)
                | Op::Window(_)
                | Op::Series { .. }
                | Op::Unnest(_),
            )
            | Task::Shortlist(_)
            | Task::StarRows
            | Task::Gate => Some(self.input_column(node, at)),
            _ => None,
        };
        name.unwrap_or_else(|| UNKNOWN.into())
    }

    /// A star's rows come first, and then each lookup's values, which follow the key in its dimension.
    fn star_column(&self, node: &Node, star: &StarJoin, at: usize) -> Option<String> {
        let Some(value) = at.checked_sub(self.width(node.inputs[0])) else { return Some(self.input_column(node, at)) };
        let mut values = star.lookups.iter().zip(&node.inputs[1..]).flat_map(|(lookup, answers)| {
            (0..lookup.values.len()).map(move |value| (answers.node, lookup.key.len() + value))
        });
        let (index, column) = values.nth(value)?;
        Some(self.column(self.graph.nodes[&index].inputs[0], column))
    }

    /// A kernel's columns are those of its facts, and then those that follow the key in each dimension.
    fn kernel_column(&self, node: &Node, at: usize) -> Option<String> {
        let mut columns = node.inputs.iter().map(|input| &self.graph.nodes[&input.node]).flat_map(|store| {
            let first = if let Task::Dimension(dimension) = &store.task { dimension.key_columns } else { 0 };
            (first..self.width(store.inputs[0])).map(|column| (store.inputs[0], column))
        });
        columns.nth(at).map(|(stream, column)| self.column(stream, column))
    }

    fn width(&self, stream: Stream) -> usize {
        self.graph.nodes[&stream.node].outputs.get(stream.output as usize).map_or(0, Vec::len)
    }

    /// Counts through the columns of a node's inputs, one input after another.
    fn input_column(&self, node: &Node, mut at: usize) -> String {
        for input in &node.inputs {
            let width = self.width(*input);
            if at < width {
                return self.column(*input, at);
            }
            at -= width;
        }
        UNKNOWN.into()
    }

    fn computed(&self, node: &Node, expr: &Expr) -> String {
        if expr.as_column().is_none() && self.computed.replace(self.computed.get() + 1) >= COMPUTED_COLUMNS_MAX {
            return UNKNOWN.into();
        }
        text::operand(expr, &|at| self.input_column(node, at))
    }

    /// The pre-aggregation that an aggregate's first input comes from, with its node.
    fn partial(&self, totals: &Node) -> Option<(&Node, &Partial)> {
        let input = totals.inputs.first()?;
        let node = &self.graph.nodes[&input.node];
        if let Task::Partials(members) = &node.task { Some((node, &members[input.output as usize])) } else { None }
    }

    fn call(&self, partials: &Node, call: &AggregateCall) -> String {
        let function = format!("{:?}", call.function).to_lowercase();
        let argument = call.arg.as_ref().map_or("*".into(), |arg| self.computed(partials, arg));
        format!("{}({argument})", function.split(' ').next().unwrap_or_default())
    }
}
