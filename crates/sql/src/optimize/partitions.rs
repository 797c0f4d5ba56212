//! A window function with one value for a whole partition, such as `avg(x) OVER (PARTITION BY k)`, is a join with an aggregate.
//!
//! A window operator would visit all of a partition's rows whenever one of them changes, on one worker. The join, by
//! contrast, benefits from the other passes: a comparison with the value costs only the rows that the value moves past,
//! and a limit is pushed below it.

use freshet_plan::{Bound, Expr, JoinKind, Op, SortKey, TopN, Window, WindowCall};

use super::trim::{JoinOrder, trim};
use crate::Result;
use crate::rel::exprs::{WHOLE_PARTITION, ascending, same};
use crate::rel::{Context, Rel, Var};

/// `is_narrowed` says that a filter, a top-N or an aggregate further up reduces the rows.
pub fn join_partitions(context: &Context, mut rel: Rel, is_narrowed: bool) -> Result<Rel> {
    let joined = match &rel.op {
        Op::Window(window) => summary(context, window, &rel)?.filter(|(summary, _)| pays(summary, is_narrowed)),
        _ => None,
    };
    let is_narrowed = is_narrowed || matches!(rel.op, Op::Filter(_) | Op::TopN(_) | Op::Aggregate(_));
    rel.inputs = rel.inputs.into_iter().map(|it| join_partitions(context, it, is_narrowed)).collect::<Result<_>>()?;
    let Some((summary, on)) = joined else { return Ok(rel) };
    // Every row has a partner. A left join says so to the rules that follow.
    let kind = if summary.has_exactly_one_row() { JoinKind::Inner } else { JoinKind::Left };
    Ok(rel.into_input().join(kind, summary, on))
}

/// Whether the join is cheaper than the window. Its aggregate reads the window's input a second time. If that input is
/// itself an aggregate, it usually has a few groups that are all shown, and the window is cheaper.
fn pays(summary: &Rel, is_narrowed: bool) -> bool {
    let is_aggregate = |rel: &Rel| usize::from(matches!(rel.op, Op::Aggregate(_)));
    is_narrowed || summary.inputs.iter().all(|input| input.sum(&is_aggregate) == 0)
}

/// One row for each partition, which defines the window's variables, and the condition for joining it.
fn summary(context: &Context, window: &Window, rel: &Rel) -> Result<Option<(Rel, Vec<Expr>)>> {
    let aggregates = window.calls.iter().zip(&rel.defines).map(|(call, var)| match call {
        WindowCall::Aggregate(call, frame) if *frame == WHOLE_PARTITION => Some((*var, call.clone())),
        _ => None,
    });
    let (aggregates, end) = (aggregates.collect::<Option<Vec<_>>>(), end_row(window));
    if aggregates.is_none() && end.is_none() {
        return Ok(None);
    }
    let input = trim(context, JoinOrder::Open, context.copy(&rel.inputs[0])?, rel.reads());
    if !input.is_repeatable() {
        return Ok(None);
    }
    let keys: Vec<Var> = window.partition.iter().map(|expr| context.var(expr.ty)).collect();
    let on = window.partition.iter().zip(&keys).map(|(expr, key)| same(expr.clone(), key.expr())).collect();
    let summary = match end {
        Some((top, values)) => {
            let row = [window.partition.clone(), values].concat();
            Rel::union([keys, rel.defines.clone()].concat(), vec![(input.then(Op::TopN(top), Vec::new()), row)])
        }
        None => {
            input.aggregate(keys.into_iter().zip(window.partition.clone()).collect(), aggregates.unwrap_or_default())
        }
    };
    Ok(Some((summary, on)))
}

/// If all calls read a partition's first row, or all read its last: the top-1 that finds that row, and the expressions
/// that they read from it.
fn end_row(window: &Window) -> Option<(TopN, Vec<Expr>)> {
    let ends = window.calls.iter().map(|call| match call {
        WindowCall::FirstValue(arg, frame)
            if frame.start == Bound::Unbounded
                && matches!(frame.end, Bound::Unbounded | Bound::Peers | Bound::Rows(0..)) =>
        {
            Some((false, arg.clone()))
        }
        WindowCall::LastValue(arg, frame) if *frame == WHOLE_PARTITION => Some((true, arg.clone())),
        _ => None,
    });
    let (are_last, values): (Vec<bool>, Vec<Expr>) = ends.collect::<Option<_>>()?;
    let is_last = are_last.first().copied().filter(|first| are_last.iter().all(|other| other == first))?;
    let order = window.order.iter().chain(&window.ties).cloned().chain(values.iter().cloned().map(ascending));
    let turned = |key: SortKey| SortKey {
        descending: key.descending != is_last,
        nulls_first: key.nulls_first != is_last,
        ..key
    };
    Some((TopN::first(window.partition.clone(), order.map(turned).collect()), values))
}
