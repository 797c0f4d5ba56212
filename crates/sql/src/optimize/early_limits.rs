//! Moves a top-N below a left lookup, and below a moving bound on its first sort key.
//!
//! Unlike [`super::first_rows`], this runs once the semi joins are in their places. A bound that has gone below an inner
//! join stays there, where it is a sliding window that views share.

use freshet_plan::{Counting, Expr, ExprKind, Function, JoinKind, Op, Plan, TopN, Type};
use freshet_scalar::can_fail;

use super::first_rows::{below_projection, is_left_lookup};
use super::thresholds::Threshold;
use crate::rel::exprs::reads_only;
use crate::rel::{Context, Rel};

pub fn limit_early(context: &Context, mut rel: Rel) -> Rel {
    if let Op::TopN(top @ TopN { limit: Some(1..), .. }) = &rel.op
        && sink(context, top, &mut rel.inputs[0])
    {
        rel = rel.into_input();
    }
    rel.map_inputs(|input| limit_early(context, input))
}

/// Puts the top-N below the join at the top of `rel`, if it may go there. Returns whether the one above can be removed.
fn sink(context: &Context, top: &TopN, rel: &mut Rel) -> bool {
    let is_safe = !rel.exprs().into_iter().any(can_fail);
    if matches!(rel.op, Op::Project(_)) {
        return is_safe && below_projection(top, rel).is_some_and(|top| sink(context, &top, &mut rel.inputs[0]));
    }
    let Some(kind @ (JoinKind::Left | JoinKind::Semi)) = rel.join_kind() else { return false };
    let (left, columns) = (&rel.inputs[0], rel.inputs[0].ids());
    let mut exprs = top.partition.iter().chain(top.order.iter().map(|key| &key.expr));
    if left.can_fail() || !exprs.all(|expr| reads_only(expr, &columns) && !can_fail(expr)) {
        return false;
    }
    let is_lookup = is_safe && is_left_lookup(context, rel);
    // Elsewhere the top-N above stays, and keeps the joins further up from being planned together with this one. That
    // would decide anew which bounds are sliding windows.
    let is_moved = is_lookup && is_summary(context, &rel.inputs[1]);
    let mut early = top.clone();
    if !is_moved {
        early = TopN { offset: 0, limit: top.limit.map(|limit| limit.saturating_add(top.offset)), ..early };
    }
    if kind == JoinKind::Semi && passes_first_rows(context, top, rel) {
        // The bound drops NULLs, so they must not take the places of other rows.
        early.order[0].nulls_first = false;
    } else if !(is_moved || is_lookup && keeps_few_rows(context, top, left)) {
        // Views share a lookup in a table, so only a top-N that stores next to nothing gains by going first.
        return false;
    }
    rel.inputs[0].update(|left| left.then(Op::TopN(early), Vec::new()));
    is_moved
}

/// Whether the rows that a semi join passes come first in the order, and it pays to take those first.
fn passes_first_rows(context: &Context, top: &TopN, join: &Rel) -> bool {
    let (rows, Some(first), Some(threshold)) = (&join.inputs[0], top.order.first(), Threshold::of(context, join))
    else {
        return false;
    };
    let pays = keeps_few_rows(context, top, rows)
        || !threshold.forgets && (rows.is_append_only(context) || is_summary(context, rows));
    pays && rises_with(&threshold.term, &first.expr) && threshold.passes_high == first.descending
}

/// Whether `term` is `key`, or that number as one of another type.
fn rises_with(term: &Expr, key: &Expr) -> bool {
    let is_number = |ty: Type| matches!(ty, Type::Int2 | Type::Int4 | Type::Int8) || ty.is_numeric() || ty.is_float();
    match &term.kind {
        _ if term == key => true,
        ExprKind::Call(Function::Cast, args) => is_number(term.ty) && is_number(args[0].ty) && args[0] == *key,
        _ => false,
    }
}

/// Whether a top-N of these rows stores no more than its offset and limit.
fn keeps_few_rows(context: &Context, top: &TopN, rows: &Rel) -> bool {
    top.partition.is_empty() && top.counting == Counting::Rows && rows.is_append_only(context)
}

/// Whether these are the rows of an aggregate or a top-N, in this query or in a view. No lookup reads those.
fn is_summary(context: &Context, rel: &Rel) -> bool {
    fn summarizes(plan: &Plan) -> bool {
        match plan.op {
            Op::Filter(_) | Op::Project(_) => summarizes(&plan.inputs[0]),
            _ => matches!(plan.op, Op::Aggregate(_) | Op::TopN(_)),
        }
    }
    match &rel.scanned().op {
        Op::View(id) => context.catalog.views[id].materialized.as_ref().is_some_and(|view| summarizes(&view.plan)),
        op => matches!(op, Op::Aggregate(_) | Op::TopN(_)),
    }
}
