//! Rewrites an as-of lookup, the subquery for "the newest row of this key at that time": `WHERE k = t.k AND at <= t.at
//! ORDER BY at DESC LIMIT 1`.
//!
//! Decorrelated as it stands, it would pair each outer row with its key's whole history. Instead each inner row is
//! given the time of its successor, and an outer row joins the one inner row whose period of validity contains it. The
//! mirror image, "the next row", works alike.

use freshet_plan::{
    AggregateCall, AggregateFunction, Comparison, Expr, ExprKind, Function, Op, SortKey, TopN, Type, Value, WindowCall,
};
use freshet_scalar::calendar::{DAY, YEAR_MAX};

use super::decorrelate::hoistable;
use super::predicates::opposite;
use super::short_histories::Lookup;
use crate::rel::exprs::{ascending, compare, equalities, is_not_null, is_over, reads_any};
use crate::rel::{Context, Ids, Rel};

/// These two bounds, in days since 1970, lie beyond every date and timestamp, even the infinite ones.
const BEFORE_ALL_DAYS: i64 = -1970 * 366;
const AFTER_ALL_DAYS: i64 = (YEAR_MAX + 1 - 1970) * 366;

/// Rewrites `rel` if it is an as-of lookup. Its only correlation is then a filter. `left` has the outer rows.
pub fn rewrite_as_of(context: &Context, left: &Rel, rel: &mut Rel, outer: &Ids) {
    match &rel.op {
        Op::Project(_) | Op::Filter(_) => rewrite_as_of(context, left, &mut rel.inputs[0], outer),
        Op::TopN(top) => {
            if let Some(spans) = spans(context, left, top, &rel.inputs[0], outer) {
                *rel = spans;
            }
        }
        _ => {}
    }
}

/// The same rewrite for `SELECT max(at) .. WHERE at <= t.at`. Where the aggregate would be NULL, the result has no row.
pub fn extreme_as_of(context: &Context, left: &Rel, rel: &Rel, outer: &Ids) -> Option<Rel> {
    let (top, time) = extreme_as_limit(rel)?;
    Some(spans(context, left, &top, &rel.inputs[0], outer)?.map(vec![(rel.defines[0], time)]))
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

fn spans(context: &Context, left: &Rel, top: &TopN, input: &Rel, outer: &Ids) -> Option<Rel> {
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

    let candidates = Lookup { outer: left, inner: &input, keys: &keys, top, comparison, bound }.candidates(context);
    let keys: Vec<Expr> = keys.iter().map(|key| key.left.clone()).collect();
    let rows = candidates.unwrap_or_else(|| {
        let one_for_each_time = TopN::first([&keys[..], std::slice::from_ref(time)].concat(), top.order[1..].to_vec());
        input.filter(vec![is_not_null(time.clone())]).then(Op::TopN(one_for_each_time), Vec::new())
    });

    // A row is the first in the order exactly if the neighbour that would come before it is beyond the bound.
    let (offset, days) = if descending { (1, AFTER_ALL_DAYS) } else { (-1, BEFORE_ALL_DAYS) };
    let default = if time.ty == Type::Date { days } else { days * DAY };
    let call = WindowCall::Shift { arg: time.clone(), offset, default: Expr::literal(Value::Int(default), time.ty) };
    let neighbour = context.var(time.ty);
    conjuncts.push(compare(neighbour.expr(), opposite(comparison), bound.clone()));
    Some(rows.window(keys, vec![ascending(time.clone())], vec![(neighbour, call)]).filter(conjuncts))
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
