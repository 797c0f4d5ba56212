//! Makes a page break ties as a view or a scan does: by the columns that the query reads of the page, in their order.

use std::borrow::Cow;
use std::collections::BTreeSet;

use freshet_plan::{Expr, Op, Plan};

/// The same plan, but if its stateless steps end at a top-N, that is given its rows' columns in the order that breaks ties.
pub fn with_ties_of_view(plan: &Plan) -> Cow<'_, Plan> {
    let read = BTreeSet::from_iter(0..plan.types.len());
    narrowed(plan, read).map_or(Cow::Borrowed(plan), |(plan, _)| Cow::Owned(plan))
}

/// A plan that yields at least the columns that are `read`, and the old positions of its columns. `None` if none can go.
fn narrowed(plan: &Plan, read: BTreeSet<usize>) -> Option<(Plan, Vec<usize>)> {
    let moved = |expr: &Expr, kept: &[usize]| {
        expr.remap(&|old| kept.iter().position(|it| *it == old).expect("what is read is kept"))
    };
    let over = |op, input: Plan| Plan { op, types: input.types.clone(), inputs: vec![input] };
    match &plan.op {
        Op::Project(exprs) => {
            let (input, kept) = narrowed(&plan.inputs[0], exprs.iter().flat_map(Expr::columns).collect())?;
            let op = Op::Project(exprs.iter().map(|expr| moved(expr, &kept)).collect());
            Some((Plan { op, inputs: vec![input], types: plan.types.clone() }, (0..exprs.len()).collect()))
        }
        Op::Filter(predicate) => {
            let (input, kept) = narrowed(&plan.inputs[0], &read | &predicate.columns())?;
            Some((over(Op::Filter(moved(predicate, &kept)), input), kept))
        }
        Op::TopN(top) if top.partition.is_empty() => {
            let read = &read | &top.order.iter().flat_map(|key| key.expr.columns()).collect();
            if read.len() == plan.types.len() {
                return None;
            }
            let is_same_in_ties = |at: &usize| {
                plan.types[*at].has_one_form() && top.order.iter().any(|key| key.expr.as_column() == Some(*at))
            };
            let (sorted, mut kept): (Vec<usize>, Vec<usize>) = read.iter().copied().partition(is_same_in_ties);
            // The first column is mostly a key. It decides only between rows that look alike, so that few need be held.
            kept.extend(Some(0).filter(|first| !read.contains(first)).into_iter().chain(sorted));
            let columns = Vec::from_iter(kept.iter().map(|at| Expr::column(*at, plan.types[*at])));
            let types = columns.iter().map(|column| column.ty).collect();
            let mut top = top.clone();
            top.order.iter_mut().for_each(|key| key.expr = moved(&key.expr, &kept));
            Some((over(Op::TopN(top), Plan { op: Op::Project(columns), inputs: plan.inputs.clone(), types }), kept))
        }
        _ => None,
    }
}
