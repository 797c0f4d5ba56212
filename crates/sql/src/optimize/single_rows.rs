//! Moves a cross join with a single row above an aggregate, so that it is joined to the groups and not to every input
//! row.
//!
//! `SELECT shop, sum(amount) / max(total) FROM sales, totals GROUP BY shop` is a common way to get a total next to each
//! group. As it is written, every move of the total would change every sale. But the total is the same for all rows of a
//! group, so it is its own minimum and maximum, and it can be added after the aggregate.

use freshet_plan::{AggregateCall, AggregateFunction, Expr, JoinKind, Op};
use freshet_scalar::can_fail;

use crate::rel::exprs::{is_over, reads_any};
use crate::rel::{Context, Ids, Rel};

pub fn join_single_rows_late(context: &Context, rel: Rel) -> Rel {
    let rel = rel.map_inputs(|input| join_single_rows_late(context, input));
    let Op::Aggregate(aggregate) = &rel.op else { return rel };
    let product = &rel.inputs[0];
    if !product.is_product() || !product.inputs[1].has_exactly_one_row() {
        return rel;
    }
    let single = product.inputs[1].ids();
    let (group_vars, call_vars) = rel.defines.split_at(aggregate.group.len());
    let (mut group, mut calls, mut late) = (Vec::new(), Vec::new(), Vec::new());
    for (var, expr) in group_vars.iter().zip(&aggregate.group) {
        match expr {
            _ if !reads_any(expr, &single) => group.push((*var, expr.clone())),
            _ if can_wait(expr, &single) => late.push((*var, expr.clone())),
            _ => return rel,
        }
    }
    for (var, call) in call_vars.iter().zip(&aggregate.calls) {
        match extreme_of(call) {
            _ if !call.exprs().any(|expr| reads_any(expr, &single)) => calls.push((*var, call.clone())),
            Some(arg) if can_wait(arg, &single) => late.push((*var, arg.clone())),
            _ => return rel,
        }
    }
    // Without a group there would be a row even for no input, in which the extremes are NULL.
    if group.is_empty() {
        return rel;
    }
    // The aggregate no longer hides the single row's variables, and a copy of it may define them elsewhere.
    let (rows, mut single_row, _) = rel.into_input().into_sides();
    let new_id = context.renumbering(&single);
    single_row.rename(&new_id);
    let late = late.into_iter().map(|(var, expr)| (var, expr.remap(&new_id))).collect();
    rows.aggregate(group, calls).join(JoinKind::Inner, single_row, Vec::new()).map(late)
}

/// The argument of a `min` or `max` that sees all rows of its group.
pub fn extreme_of(call: &AggregateCall) -> Option<&Expr> {
    let is_extreme = matches!(call.function, AggregateFunction::Min | AggregateFunction::Max);
    call.arg.as_ref().filter(|arg| is_extreme && call.filter.is_none() && arg.ty == call.ty)
}

/// Whether the expression gives the same values and errors after the aggregate. Grouping by a float would turn `-0`
/// into `0`, for example.
fn can_wait(expr: &Expr, single: &Ids) -> bool {
    is_over(expr, single) && !can_fail(expr) && expr.ty.has_one_form()
}
