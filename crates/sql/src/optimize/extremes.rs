//! Reduces the right side of a semi or anti join on an inequality to its extremes.
//!
//! The maximum alone decides whether some right row is greater than a left row, and the minimum and maximum decide
//! whether one differs from it. So the join is given only those values for each key, and never has to count one row's
//! matches among millions.

use freshet_plan::{AggregateFunction, Comparison, Expr, ExprKind, Function, JoinKind, Op, SortKey, TopN};
use freshet_scalar::can_fail;

use super::thresholds::over_columns;
use crate::Result;
use crate::rel::exprs::{aggregate, as_across, as_key, compare, null, or, reads_any};
use crate::rel::{Context, Rel};

pub fn keep_extremes(context: &Context, mut rel: Rel) -> Result<Rel> {
    rel = split_unmatched(context, rel)?;
    rel.inputs = rel.inputs.into_iter().map(|input| keep_extremes(context, input)).collect::<Result<_>>()?;
    let Some(kind @ (JoinKind::Semi | JoinKind::Anti)) = rel.join_kind() else { return Ok(rel) };
    let Some(Inequality { keys, comparison, operands: [own, other], conjunct }) = Inequality::of(context, &rel) else {
        return Ok(rel);
    };
    let (left, right, mut on) = rel.into_sides();
    if comparison != Comparison::NotEq {
        let descending = matches!(comparison, Comparison::Lt | Comparison::LtEq);
        let top = TopN::first(keys, vec![SortKey { expr: other, descending, nulls_first: false }]);
        return Ok(left.join(kind, right.then(Op::TopN(top), Vec::new()), on));
    }
    let group: Vec<_> = keys.into_iter().map(|key| (context.var(key.ty), key)).collect();
    let ends = [AggregateFunction::Min, AggregateFunction::Max]
        .map(|end| (context.var(other.ty), aggregate(end, other.clone())));
    let differs = or(ends.iter().map(|(end, _)| compare(own.clone(), comparison, end.expr())).collect());
    on.retain(|it| *it != conjunct);
    let on = [over_columns(&on, &group), vec![differs]].concat();
    Ok(left.join(kind, right.aggregate(group, ends.into()), on))
}

/// Splits `LEFT JOIN .. WHERE right.x IS NULL`. It is meant as an anti join, but differs from one if `x` can be NULL.
/// So it becomes the union of an anti join and the matched pairs whose `x` is NULL, of which there are usually none.
fn split_unmatched(context: &Context, rel: Rel) -> Result<Rel> {
    let Some(join) = rel.inputs.first().filter(|_| matches!(rel.op, Op::Filter(_))) else { return Ok(rel) };
    if join.join_kind() != Some(JoinKind::Left) || Inequality::of(context, join).is_none() || !join.is_repeatable() {
        return Ok(rel);
    }
    let (of_right, mut rest) = (join.inputs[1].ids(), rel.conjuncts());
    let tests_right = |conjunct: &Expr| matches!(&conjunct.kind, ExprKind::Call(Function::IsNull, args) if args[0].as_column().is_some_and(|id| of_right.contains(&id)));
    let Some(test) = rest.iter().position(tests_right).map(|at| rest.remove(at)) else { return Ok(rel) };
    let (defines, (left, right, on)) = (join.columns(), context.copy(join)?.into_sides());
    let nulls = right.columns().into_iter().map(|var| (var, null(var.ty))).collect();
    let unmatched = left.clone().join(JoinKind::Anti, right.clone(), on.clone()).map(nulls);
    let matched = left.join(JoinKind::Inner, right.filter(vec![test]), on);
    Ok(Rel { op: Op::Union, inputs: vec![unmatched, matched], defines }.filter(rest))
}

/// A join condition that consists of keys and one inequality, where the right side may have several rows for a key.
pub struct Inequality {
    /// The keys' expressions over the right side.
    pub keys: Vec<Expr>,
    pub comparison: Comparison,
    /// The inequality's operand from the left side, and its operand from the right side.
    pub operands: [Expr; 2],
    pub conjunct: Expr,
}

impl Inequality {
    pub fn of(context: &Context, join: &Rel) -> Option<Self> {
        let (left, right) = (join.inputs[0].ids(), join.inputs[1].ids());
        let (mut keys, mut others) = (Vec::new(), Vec::new());
        for conjunct in join.conjuncts().into_iter().filter(|conjunct| reads_any(conjunct, &right)) {
            match as_key(&conjunct, &left, &right) {
                Some(key) => keys.push(key.right.clone()),
                None => others.push(conjunct),
            }
        }
        let [conjunct] = &others[..] else { return None };
        let (own, comparison, other) = as_across(conjunct, &left, &right)?;
        let is_single = join.inputs[1].dependencies(context).is_key(keys.iter().filter_map(Expr::as_column).collect());
        let operands = [own.clone(), other.clone()];
        (!is_single && !can_fail(other)).then(|| Self { keys, comparison, operands, conjunct: conjunct.clone() })
    }
}
