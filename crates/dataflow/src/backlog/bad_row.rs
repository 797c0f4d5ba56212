//! Tells whether all that a view changed in the epoch that put it in error is the trace of the row that failed.

use freshet_plan::{NodeId, Op, Task};
use freshet_protocol::backlog::GapCause;
use freshet_protocol::{TableId, ViewId};

use super::lineage::node_of;
use crate::circuit::Circuit;

/// The cause of an error that begins in an epoch with these [rows](freshet_protocol::work::Work::table_rows).
pub fn cause_of_error(circuit: &Circuit, view: ViewId, table_rows: &[(TableId, u64)]) -> GapCause {
    match node_of(circuit.graph(), view).and_then(|node| only_table(circuit, node)) {
        Some(table) if table_rows.contains(&(table, 1)) => GapCause::BadRow,
        _ => GapCause::Error,
    }
}

/// The table whose writes alone change a node's rows, if each of its rows bears on at most one of those.
fn only_table(circuit: &Circuit, mut id: NodeId) -> Option<TableId> {
    loop {
        let node = circuit.graph().nodes.get(&id)?;
        id = match (&node.task, &node.inputs[..]) {
            (Task::Op(Op::Table(table)), []) => {
                let it = circuit.catalog.tables.get(table)?;
                return (it.expiry.is_none() && it.retention.is_none() && it.watermark.is_none()).then_some(*table);
            }
            (Task::Op(Op::View(view)), _) => node_of(circuit.graph(), *view)?,
            (Task::Op(Op::Filter(_) | Op::Project(_) | Op::Aggregate(_) | Op::Union), [input]) => input.node,
            (Task::Sink(_) | Task::Select(_) | Task::Partials(_), [input]) => input.node,
            (Task::Totals(totals), [input]) if totals.rankings.is_empty() => input.node,
            // An aggregate without `GROUP BY` also reads a constant, so that it has a row for no input.
            (Task::Totals(totals), [input, other]) if totals.group.is_empty() && is_constant(circuit, other.node) => {
                input.node
            }
            _ => return None,
        };
    }
}

fn is_constant(circuit: &Circuit, id: NodeId) -> bool {
    let node = &circuit.graph().nodes[&id];
    matches!(node.task, Task::Op(Op::Values(_)) | Task::Partials(_))
        && node.inputs.iter().all(|input| is_constant(circuit, input.node))
}
