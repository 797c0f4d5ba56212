//! Rewrites an as-of lookup, the subquery for "the newest row of this key at that time": `WHERE k = t.k AND at <= t.at
//! ORDER BY at DESC LIMIT 1`.
//!
//! Decorrelated as it stands, it would pair each outer row with its key's whole history. Instead the inner rows
//! are given [periods of validity](super::periods). The
//! mirror image, "the next row", works alike.

use freshet_plan::{AggregateCall, AggregateFunction, Comparison, Expr, ExprKind, Function, Op, SortKey, TopN, Type};

use super::decorrelate::hoistable;
use super::periods::Nearest;
use crate::rel::exprs::{ascending, equalities, is_over, reads_any};
use crate::rel::{Context, Ids, Rel};

/// Rewrites `rel` if it is an as-of lookup. Its only correlation is then a filter.
pub fn rewrite_as_of(context: &Context, rel: &mut Rel, outer: &Ids) {
    match &rel.op {
        Op::Project(_) | Op::Filter(_) => rewrite_as_of(context, &mut rel.inputs[0], outer),
        Op::TopN(top) => {
            if let Some(spans) = spans(context, top, &rel.inputs[0], outer) {
                *rel = spans;
            }
        }
        _ => {}
    }
}

/// The same rewrite for `SELECT max(at) .. WHERE at <= t.at`. Where the aggregate would be NULL, the result has no row.
pub fn extreme_as_of(context: &Context, rel: &Rel, outer: &Ids) -> Option<Rel> {
    let (top, time) = extreme_as_limit(rel)?;
    Some(spans(context, &top, &rel.inputs[0], outer)?.map(vec![(rel.defines[0], time)]))
}

/// For an aggregate that is only one `min` or `max`, the limit that finds its row, and its argument.
pub fn extreme_as_limit(rel: &Rel) -> Option<(TopN, Expr)> {
    let Op::Aggregate(aggregate) = &rel.op else { return None };
    let ([], [AggregateCall { function, arg: Some(time), filter: None, .. }]) =
        (&aggregate.group[..], &aggregate.calls[..])
    else {
        return None;
    };
    let descending = [AggregateFunction::Min, AggregateFunction::Max].iter().position(|it| it == function)? == 1;
    let top = TopN::first(Vec::new(), vec![SortKey { descending, ..ascending(time.clone()) }]);
    Some((top, time.clone()))
}

fn spans(context: &Context, top: &TopN, input: &Rel, outer: &Ids) -> Option<Rel> {
    let (time, descending) = top.order.first().map(|key| (&key.expr, key.descending))?;
    let is_first_row = *top == TopN::first(Vec::new(), top.order.clone());
    let is_fit = matches!(time.ty, Type::Date | Type::Timestamp | Type::TimestampTz);
    if !is_first_row || !is_fit || top.order.iter().any(|key| reads_any(&key.expr, outer)) {
        return None;
    }
    let (input, mut conjuncts) = hoistable(input, outer)?;
    let (inner, mut keys, mut bounds) = (input.ids(), Vec::new(), Vec::new());
    for conjunct in &conjuncts {
        match equalities(conjunct).find(|it| is_over(it.left, &inner) && !reads_any(it.right, &inner)) {
            Some(key) => keys.push(key),
            None => bounds.push(as_bound(conjunct, time).filter(|(_, bound)| !reads_any(bound, &inner))?),
        }
    }
    // A bound in the other direction, such as a maximum age, only decides whether the row that is found counts.
    bounds.retain(|(comparison, _)| descending == matches!(comparison, Comparison::Lt | Comparison::LtEq));
    let [(comparison, bound)] = bounds[..] else { return None };

    let (keys, ties) = (keys.iter().map(|key| key.left.clone()).collect(), top.order[1..].to_vec());
    let (periods, is_nearest) = Nearest { keys, time, comparison, bound, ties }.periods(context, input);
    conjuncts.push(is_nearest);
    Some(periods.filter(conjuncts))
}

/// The conjunct as an inequality of `time` with something.
fn as_bound<'a>(conjunct: &'a Expr, time: &Expr) -> Option<(Comparison, &'a Expr)> {
    match &conjunct.kind {
        ExprKind::Call(Function::Compare(Comparison::Eq | Comparison::NotEq), _) => None,
        ExprKind::Call(Function::Compare(comparison), sides) if sides[0] == *time => Some((*comparison, &sides[1])),
        ExprKind::Call(Function::Compare(comparison), sides) if sides[1] == *time => {
            Some((comparison.flipped(), &sides[0]))
        }
        _ => None,
    }
}
