//! Whether some right row is above a left row is decided by the highest alone, and whether one differs from it by the
//! highest and the lowest. A semi or anti join that asks no more than that is given only those of each key, and so never
//! has to count the matches of one row among millions.

use freshet_plan::{AggregateFunction, Comparison, Expr, ExprKind, Function, JoinKind, Op, SortKey, TopN};
use freshet_scalar::can_fail;

use crate::Result;
use crate::rel::exprs::{aggregate, as_across, as_key, compare, null, or, reads_any, replace};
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
    let grouped = |part: &Expr| group.iter().find(|(_, key)| key == part).map(|(var, _)| var.expr());
    on.iter_mut().for_each(|it| *it = if *it == conjunct { differs.clone() } else { replace(it, &mut &grouped) });
    Ok(left.join(kind, right.aggregate(group, ends.into()), on))
}

/// `LEFT JOIN .. WHERE right.x IS NULL` means an anti join, but is none if `x` can be NULL. It is one and the pairs
/// with such an `x`, of which there are usually none.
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

/// All that a join asks of its right rows, if they are several for a key.
struct Inequality {
    /// Over the right side.
    keys: Vec<Expr>,
    comparison: Comparison,
    /// Of the left side and of the right.
    operands: [Expr; 2],
    conjunct: Expr,
}

impl Inequality {
    fn of(context: &Context, join: &Rel) -> Option<Self> {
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
