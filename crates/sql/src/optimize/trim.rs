//! Removes the work whose results nobody reads: computed columns, calls, and joins that neither add nor drop rows.
//! Sources keep all their columns. The multi-query optimizer prunes those, since it sees all views at once.

use std::cell::LazyCell;

use freshet_plan::{Expr, ExprKind, Function, JoinKind, Op, WindowCall};

use super::predicates::normalize;
use crate::rel::{Context, Ids, Rel, Var, exprs, never_null, op_exprs_mut, rejects_nulls};

/// Whether the joins have been ordered yet. An inner join becomes a semi join only afterwards, since a semi join would
/// get in the way of reordering.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum JoinOrder {
    Open,
    Final,
}

pub fn trim(context: &Context, order: JoinOrder, mut rel: Rel, mut needed: Ids) -> Rel {
    settle_null_tests(context, &mut rel);
    match &mut rel.op {
        Op::Project(exprs) => retain(&mut rel.defines, exprs, &needed),
        Op::Window(window) => {
            retain(&mut rel.defines, &mut window.calls, &needed);
            if !window.calls.iter().any(WindowCall::breaks_ties) {
                window.ties.clear();
            }
        }
        Op::Aggregate(aggregate) => {
            let mut calls = rel.defines.split_off(aggregate.group.len());
            retain(&mut calls, &mut aggregate.calls, &needed);
            rel.defines.extend(calls);
            if rel.defines.is_empty() {
                return Rel::unit();
            }
            needed.clear();
        }
        Op::Union => rel.defines.retain(|var| needed.contains(&var.id)),
        Op::Filter(_) => {
            if let Some(rest) = as_anti_join(context, &mut rel, &needed) {
                return trim(context, order, rel.into_input().filter(rest), needed);
            }
        }
        Op::Join(_) => {
            let is_unused = |side: &Rel| side.ids().is_disjoint(&needed);
            let (left, right) = (&rel.inputs[0], &rel.inputs[1]);
            let is_lookup = || right.dependencies(context).assume(&rel.conjuncts()).is_key(left.ids());
            match rel.join_kind() {
                Some(JoinKind::Anti) if rel.conjuncts().contains(&exprs::boolean(false)) => {
                    return trim(context, order, rel.into_input(), needed);
                }
                Some(JoinKind::Left) if is_unused(right) && is_lookup() => {
                    return trim(context, order, rel.into_input(), needed);
                }
                Some(JoinKind::Inner) if is_unused(right) && rel.is_product() && right.has_exactly_one_row() => {
                    return trim(context, order, rel.into_input(), needed);
                }
                Some(JoinKind::Inner) if order == JoinOrder::Final => {
                    if let Some(side) =
                        [1, 0].into_iter().find(|side| is_unused(&rel.inputs[*side]) && is_bound(context, &rel, *side))
                    {
                        rel.inputs.swap(side, 1);
                        let (left, right, on) = rel.into_sides();
                        rel = left.join(JoinKind::Semi, right, on);
                    }
                }
                _ => {}
            }
        }
        _ => {}
    }
    if matches!(rel.op, Op::Project(_) | Op::Window(_)) && rel.defines.is_empty() {
        return trim(context, order, rel.into_input(), needed);
    }
    needed.extend(rel.reads());
    // From the right, because the right side of a join may read the left one's columns.
    let is_join = rel.join_kind().is_some();
    for (side, input) in rel.inputs.iter_mut().enumerate().rev() {
        input.update(|input| trim(context, order, input, needed.clone()));
        if is_join && side == 1 {
            needed.extend(input.free());
        }
    }
    rel
}

/// Folds `IS NULL` of an expression that is never NULL. That can remove a whole subquery, such as the one with which
/// `NOT IN` looks for NULLs.
fn settle_null_tests(context: &Context, rel: &mut Rel) {
    let inputs = &rel.inputs;
    let present = LazyCell::new(|| inputs.iter().flat_map(|input| input.present(context)).collect());
    // Finding the columns that are present visits all operators below, which most tests do not need.
    let is_present = |tested: &Expr| never_null(tested, &tested.columns()) && never_null(tested, &present);
    for expr in op_exprs_mut(&mut rel.op) {
        let settled = exprs::replace(expr, &mut |part| match &part.kind {
            ExprKind::Call(Function::IsNull, args) if is_present(&args[0]) => Some(exprs::boolean(false)),
            _ => None,
        });
        if settled != *expr {
            *expr = normalize(settled);
        }
    }
}

/// Whether one side of an inner join is a bound that the other's rows are compared with: a single row, or one for each
/// key. When a bound moves, a semi join visits only the rows that cross it.
fn is_bound(context: &Context, join: &Rel, side: usize) -> bool {
    let (rows, bound, on) = (&join.inputs[1 - side], &join.inputs[side], join.conjuncts());
    let (of_rows, of_bound) = (rows.ids(), bound.ids());
    let is_compared = on.iter().any(|conjunct| exprs::as_key(conjunct, &of_rows, &of_bound).is_none());
    bound.has_at_most_one_row(context)
        || is_compared && bound.is_computed() && bound.dependencies(context).assume(&on).is_key(of_rows)
}

fn retain<T>(vars: &mut Vec<Var>, items: &mut Vec<T>, needed: &Ids) {
    (*vars, *items) = vars.drain(..).zip(items.drain(..)).filter(|(var, _)| needed.contains(&var.id)).unzip();
}

/// Turns the left join under a filter that wants only its unmatched rows into an anti join. Returns the rest of the filter.
fn as_anti_join(context: &Context, filter: &mut Rel, needed: &Ids) -> Option<Vec<Expr>> {
    let mut rest = filter.conjuncts();
    let join = &mut filter.inputs[0];
    let right = join.inputs.get(1).filter(|_| join.join_kind() == Some(JoinKind::Left))?;
    let (columns, present, on) = (right.ids(), right.present(context), join.conjuncts());
    let means_unmatched = |conjunct: &Expr| match &conjunct.kind {
        ExprKind::Call(Function::IsNull, args) => args[0].as_column().is_some_and(|id| {
            columns.contains(&id) && (present.contains(&id) || on.iter().any(|on| rejects_nulls(on, &[id].into())))
        }),
        _ => false,
    };
    rest.remove(rest.iter().position(means_unmatched)?);
    if !columns.is_disjoint(needed) || rest.iter().any(|conjunct| exprs::reads_any(conjunct, &columns)) {
        return None;
    }
    let Op::Join(join) = &mut join.op else { unreachable!("it has a join's kind") };
    join.kind = JoinKind::Anti;
    Some(rest)
}
