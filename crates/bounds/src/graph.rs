//! The frontiers of the streams of a physical graph.

use std::collections::HashMap;

use freshet_plan::{Catalog, Expr, Graph, Node, Stream, Task};

use crate::Frontiers;

/// Works out frontiers as they are asked for, and remembers them.
pub struct GraphFrontiers<'a> {
    catalog: &'a Catalog,
    graph: &'a Graph,
    known: HashMap<Stream, Frontiers>,
}

impl<'a> GraphFrontiers<'a> {
    pub fn new(catalog: &'a Catalog, graph: &'a Graph) -> Self {
        Self { catalog, graph, known: HashMap::new() }
    }

    pub fn of(&mut self, stream: Stream) -> &Frontiers {
        let Self { catalog, graph, known } = self;
        derive(graph, known, stream, |node, output, inputs| {
            let filtered = |filter: &[Expr]| if filter.is_empty() { inputs[0].clone() } else { inputs[0].filtered() };
            match &node.task {
                Task::Op(op) => {
                    // A join leaves out its right side's columns if nobody reads them.
                    let mut frontiers = Frontiers::of_op(catalog, op, inputs, left_width(graph, node));
                    frontiers.columns.retain(|at, _| *at < node.outputs[output].len());
                    frontiers
                }
                Task::Select(members) => filtered(&members[output].filter).projected(&members[output].columns),
                // A record is opaque. It is given the columns of the row that it will add to.
                Task::Partials(members) => filtered(&members[output].filter).aggregated(&members[output].aggregate),
                // A ranking may show any group again.
                Task::Totals(totals) if totals.rankings.is_empty() => {
                    let mut frontiers = Frontiers::union(inputs);
                    frontiers.columns.retain(|at, _| !totals.only_counted || at + 1 < totals.group.len());
                    frontiers
                }
                Task::Shortlist(top) => inputs[0].partitioned(&top.partition, None),
                Task::Sink(_) => Frontiers::union(inputs),
                // Among these is a gate, which yields old rows.
                _ => Frontiers::default(),
            }
        })
    }
}

pub(crate) fn left_width(graph: &Graph, node: &Node) -> usize {
    node.inputs.first().map_or(0, |input| graph.nodes[&input.node].outputs[input.output as usize].len())
}

/// Derives something of a stream by a `rule`, which gets its node, its output's number, and what was derived of the node's
/// dependencies. It does not recurse, since views on views can make a graph very deep.
pub(crate) fn derive<'k, T>(
    graph: &Graph,
    known: &'k mut HashMap<Stream, T>,
    stream: Stream,
    mut rule: impl FnMut(&Node, usize, &[&T]) -> T,
) -> &'k T {
    let mut unvisited = vec![stream];
    while let Some(next) = unvisited.pop() {
        if known.contains_key(&next) {
            continue;
        }
        let node = &graph.nodes[&next.node];
        match node.dependencies().map(|input| known.get(input)).collect::<Option<Vec<&T>>>() {
            Some(inputs) => {
                let derived = rule(node, next.output as usize, &inputs);
                known.insert(next, derived);
            }
            None => unvisited.extend([&next].into_iter().chain(node.dependencies())),
        }
    }
    &known[&stream]
}
