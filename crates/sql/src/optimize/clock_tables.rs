//! Turns a join with a table that holds the time into a sliding window: `FROM sales, clock WHERE sold_at > clock.at -
//! '1 hour'`.
//!
//! Such a table is meant to have one row, but the planner can't know that, and as an ordinary join each view would
//! store its own copy of all facts. So the join becomes the union of two branches, of which one is always empty:
//! - While the table has one row, its time is the bound of a window, like the value of a scalar subquery.
//! - While it has several rows, the facts go through the join as it is written. At other times a second window holds
//!   them back.

use freshet_plan::{AggregateFunction, Comparison, Expr, JoinKind, Op, Type};

use crate::Result;
use crate::rel::exprs::{aggregate, and, as_across, bigint, compare, count_rows, if_else, is_not_null, null};
use crate::rel::{Context, Ids, Rel, ids, is_null_without_row};

/// No date or timestamp is earlier.
const EARLIEST: &str = "-infinity";

/// `needed` are the variables that are read above `rel`.
pub fn split_clock_joins(context: &Context, mut rel: Rel, needed: &Ids) -> Result<Rel> {
    let mut below = needed | &rel.reads();
    if rel.op == Op::Union {
        below.extend(ids(&rel.defines));
    }
    rel.inputs =
        rel.inputs.into_iter().map(|input| split_clock_joins(context, input, &below)).collect::<Result<_>>()?;
    let Some((term, time)) = compared_times(context, &rel, needed) else { return Ok(rel) };
    let (facts, mut clock, on) = rel.into_sides();
    clock.settle_ties(context);
    let defines = facts.columns();

    // Both windows read the same summary of the clock, and so share one copy of the facts in order of time.
    let (count, only_time) = (context.var(Type::Int8), context.var(time.ty));
    let calls = vec![(count, count_rows(None)), (only_time, aggregate(AggregateFunction::Min, time.clone()))];
    let summary = context.copy(&clock)?.aggregate(Vec::new(), calls);
    let has_rows = |comparison| compare(count.expr(), comparison, bigint(1));

    let time_if_single = if_else(has_rows(Comparison::Eq), only_time.expr(), null(time.ty));
    let with_time = |id, ty| if Some(id) == time.as_column() { time_if_single.clone() } else { Expr::column(id, ty) };
    let window = on.iter().map(|conjunct| conjunct.substitute(&with_time)).collect();
    let single = context.copy(&facts)?.join(JoinKind::Semi, context.copy(&summary)?, window);

    let has_several = and(vec![has_rows(Comparison::Gt), is_not_null(only_time.expr())]);
    let earliest = Expr::literal(freshet_scalar::parse(EARLIEST, term.ty)?, term.ty);
    let gate = compare(term.clone(), Comparison::GtEq, if_else(has_several, earliest, null(term.ty)));
    // The union of one input is an optimization barrier. It keeps the window from being treated as a filter that may
    // move above the join.
    let gated =
        Rel { op: Op::Union, inputs: vec![facts.join(JoinKind::Semi, summary, vec![gate])], defines: defines.clone() };
    let several = gated.join(JoinKind::Inner, clock, on);
    Ok(Rel { op: Op::Union, inputs: vec![single, several], defines })
}

/// Checks whether the join only compares one time from its left side with bounds that are computed from one column of a
/// keyed table. If so, returns that time and that column.
fn compared_times(context: &Context, join: &Rel, needed: &Ids) -> Option<(Expr, Expr)> {
    let [facts, clock] = &join.inputs[..] else { return None };
    let table = if matches!(clock.op, Op::Filter(_)) { &clock.inputs[0] } else { clock };
    let is_keyed = matches!(&table.op, Op::Table(id) if context.catalog.tables[id].key.is_some());
    if join.join_kind() != Some(JoinKind::Inner) || !is_keyed || !clock.ids().is_disjoint(needed) {
        return None;
    }
    let (on, read) = (join.conjuncts(), &join.reads() & &clock.ids());
    let time = table.defines.iter().find(|var| read == Ids::from([var.id]))?;
    let term_of = |conjunct| {
        let (term, comparison, bound) = as_across(conjunct, &facts.ids(), &read)?;
        let is_bound = !matches!(comparison, Comparison::Eq | Comparison::NotEq) && is_null_without_row(bound, &read);
        is_bound.then_some(term)
    };
    let term = term_of(on.first()?)?;
    let is_time = matches!(term.ty, Type::Timestamp | Type::TimestampTz | Type::Date);
    let fits = is_time && on.iter().all(|conjunct| term_of(conjunct) == Some(term)) && facts.is_repeatable();
    fits.then(|| (term.clone(), time.expr()))
}
