//! Expressions over a value that keeps moving: `now()`, or a scalar subquery.
//!
//! Joined to every row, such a value changes every row whenever it moves. In a filter it has become a semi join, whose
//! operator visits only the rows that cross it. This module gets the same for a comparison anywhere else, as in
//! `GROUP BY at > now() - '1 hour'`: each row is repeated once for each possible outcome, and a semi join
//! keeps the copy whose outcome is the true one.

use freshet_plan::{Comparison, Expr, Function, JoinKind, Op, Type};
use freshet_scalar::is_tame;

use super::differences::separate;
use crate::Result;
use crate::rel::exprs::{
    args, as_across, boolean, compare, if_else, integer, intern, is_not_null, is_null, is_over, null, reads_any,
    replace,
};
use crate::rel::{Context, Ids, Rel, Var, is_null_with, never_null};

pub fn settle_moving_values(context: &Context, mut rel: Rel) -> Result<Rel> {
    for value in &moving_values(&rel) {
        let mut attempt = context.copy(&rel)?;
        if mark_comparisons(context, &mut attempt, value)? {
            rel = attempt;
            continue;
        }
        let mut attempt = context.copy(&rel)?;
        if value.op == Op::Now && compute_before_join(context, &mut attempt, value) {
            rel = attempt;
        }
    }
    Ok(rel)
}

/// The single row that an inner join adds to each of its left rows.
fn added_row(rel: &Rel) -> Option<&Rel> {
    rel.inputs.get(1).filter(|right| rel.is_product() && right.has_exactly_one_row() && moves(right))
}

fn moves(rel: &Rel) -> bool {
    rel.inputs.iter().any(moves) || rel.inputs.is_empty() && !matches!(rel.op, Op::Values(_))
}

pub fn moving_values(rel: &Rel) -> Vec<Rel> {
    let mut values = Vec::new();
    find_values(rel, &mut values);
    values
}

fn find_values(rel: &Rel, values: &mut Vec<Rel>) {
    if let Some(value) = added_row(rel).filter(|_| !rel.inputs[0].has_exactly_one_row()) {
        intern(values, value.clone());
    }
    rel.inputs.iter().for_each(|input| find_values(input, values));
}

/// Whether all rows have the value, and none has NULLs in its place.
fn carries(rel: &Rel, value: &Rel) -> bool {
    let preserved = match rel.join_kind() {
        Some(JoinKind::Full) => &[],
        Some(JoinKind::Left) => &rel.inputs[..1],
        _ => rel.visible_inputs(),
    };
    added_row(rel) == Some(value) || preserved.iter().any(|input| carries(input, value))
}

/// Rewrites all that reads the value, or fails if something does more than compare it.
fn mark_comparisons(context: &Context, rel: &mut Rel, value: &Rel) -> Result<bool> {
    if rel == value {
        return Ok(true);
    }
    for input in &mut rel.inputs {
        if !mark_comparisons(context, input, value)? {
            return Ok(false);
        }
    }
    let moving = value.ids();
    if rel.reads().is_disjoint(&moving) || rel.inputs.get(1) == Some(value) {
        return Ok(true);
    }
    if rel.inputs.len() != 1 || !carries(&rel.inputs[0], value) {
        return Ok(false);
    }
    let (steady, present) = (&rel.inputs[0].ids() - &moving, value.present(context));
    let mut marks: Vec<Mark> = Vec::new();
    for expr in rel.exprs_mut() {
        *expr = replace(expr, &mut |part| {
            let comparison = as_comparison(part, &steady, &moving)?;
            if marks.iter().all(|mark| mark.comparison != comparison) {
                let is_bound_present = never_null(&args(&comparison)[1], &present);
                marks.push(Mark { var: context.var(Type::Int4), comparison: comparison.clone(), is_bound_present });
            }
            marks.iter().find(|mark| mark.comparison == comparison).map(Mark::outcome)
        });
    }
    for mark in marks {
        let value = context.copy(value)?;
        rel.inputs[0].update(|input| mark.apply(context, input, value));
    }
    Ok(rel.reads().is_disjoint(&moving))
}

/// The expression as an inequality of something steady with something moving, in that order.
pub fn as_comparison(expr: &Expr, steady: &Ids, moving: &Ids) -> Option<Expr> {
    let expr = separate(expr, steady, moving).unwrap_or_else(|| expr.clone());
    let (left, comparison, right) = as_across(&expr, steady, moving)?;
    let fits = comparison != Comparison::NotEq && is_tame(left) && is_tame(right);
    fits.then(|| compare(left.clone(), comparison, right.clone()))
}

/// A column that is 1 where a comparison is true, 2 where its bound is NULL, and else 0.
struct Mark {
    var: Var,
    comparison: Expr,
    is_bound_present: bool,
}

impl Mark {
    fn outcome(&self) -> Expr {
        let is = |code| compare(self.var.expr(), Comparison::Eq, integer(code));
        let if_false = if_else(is_not_null(args(&self.comparison)[0].clone()), boolean(false), null(Type::Bool));
        Expr::call(Function::Case, vec![is(1), boolean(true), is(0), if_false, null(Type::Bool)], Type::Bool)
    }

    fn apply(&self, context: &Context, input: Rel, value: Rel) -> Rel {
        let (last, otherwise) = match self.is_bound_present {
            true => (1, integer(0)),
            false => (2, if_else(is_null(args(&self.comparison)[1].clone()), integer(2), integer(0))),
        };
        let code = if_else(self.comparison.clone(), integer(1), otherwise);
        let copies =
            input.then(Op::Series { start: integer(0), stop: integer(last), step: integer(1) }, vec![self.var]);
        // The input still has the value's variables.
        let mut value = value;
        let renamed: Vec<(usize, usize)> = value.ids().into_iter().map(|id| (id, context.reserve(1))).collect();
        let new_id = |id| renamed.iter().find(|(old, _)| *old == id).map_or(id, |(_, new)| *new);
        value.rename(&new_id);
        copies.join(JoinKind::Semi, value, vec![compare(self.var.expr(), Comparison::Eq, code.remap(&new_id))])
    }
}

/// Computes on the time's one row all that is read of it, since `current_date` moves only once a day. The row passes
/// through an aggregate, which yields nothing in an epoch that leaves it as it was.
fn compute_before_join(context: &Context, rel: &mut Rel, now: &Rel) -> bool {
    let (time, mut columns, mut is_all) = (now.ids(), Vec::<(Var, Expr)>::new(), true);
    let is_bound = |rel: &Rel| rel.join_kind() == Some(JoinKind::Semi) && rel.inputs[1] == *now;
    visit(rel, &is_bound, &mut |rel| {
        for expr in rel.exprs_mut().into_iter().filter(|expr| reads_any(expr, &time)) {
            *expr = replace(expr, &mut |part| {
                let fits =
                    part.as_column().is_none() && is_over(part, &time) && is_null_with(part, &time) && is_tame(part);
                if fits && columns.iter().all(|(_, known)| known != part) {
                    columns.push((context.var(part.ty), part.clone()));
                }
                columns.iter().find(|(_, known)| known == part).map(|(var, _)| var.expr())
            });
            is_all &= !reads_any(expr, &time);
        }
    });
    visit(rel, &is_bound, &mut |rel| {
        if rel == now {
            rel.update(|now| now.aggregate(columns.clone(), Vec::new()));
        }
    });
    is_all && !columns.is_empty()
}

/// From the sources up, leaving out the joins that are `skipped` and their right sides.
fn visit(rel: &mut Rel, skipped: &impl Fn(&Rel) -> bool, action: &mut impl FnMut(&mut Rel)) {
    if skipped(rel) {
        return visit(&mut rel.inputs[0], skipped, action);
    }
    rel.inputs.iter_mut().for_each(|input| visit(input, skipped, action));
    action(rel);
}
