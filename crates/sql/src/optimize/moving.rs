//! Optimizes expressions over a *moving value*: `now()` or a scalar subquery, which changes often and applies to all
//! rows.
//!
//! Joined to every row, such a value changes every row whenever it moves. In a filter it has become a semi join, whose
//! operator visits only the rows that the value moves past. This module achieves the same for a comparison anywhere
//! else, as in `GROUP BY at > now() - '1 hour'`. Each row is repeated once for each possible outcome, and a semi join
//! keeps the copy whose outcome is the true one.

use std::collections::BTreeMap;

use freshet_plan::{Comparison, Expr, ExprKind, Function, JoinKind, Op, Type};
use freshet_scalar::{can_fail, is_tame};

use super::differences::separate;
use super::predicates::opposite;
use crate::Result;
use crate::rel::exprs::{
    args, as_across, boolean, compare, fails, if_else, integer, intern, is_not_null, is_null, is_over, not, null,
    or_null, reads_any, replace,
};
use crate::rel::{Context, Ids, Rel, Var, is_null_with, never_null};

pub fn settle_moving_values(context: &Context, mut rel: Rel) -> Result<Rel> {
    let mut filtering = Vec::new();
    find_values(&rel, &filtering_row, &mut filtering);
    for value in &filtering {
        let mut attempt = context.copy(&rel)?;
        filter_before_adding(context, &mut attempt, value)?;
        if mark_comparisons(context, &mut attempt, value)? {
            rel = attempt;
        }
    }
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

/// A semi join keeps its rows in one order, and so can follow `now()` past only one of a row's terms. This gives each other term
/// a join of its own, as in `starts <= now() AND ends > now()`.
pub fn part_terms(context: &Context, rel: Rel) -> Rel {
    let rel = rel.map_inputs(|input| part_terms(context, input));
    let Some(kind @ (JoinKind::Semi | JoinKind::Anti)) = rel.join_kind() else { return rel };
    // Any part of such a condition may be evaluated for any row.
    if rel.inputs[1].op != Op::Now || !rel.conjuncts().iter().all(is_tame_throughout) {
        return rel;
    }
    let (mut rows, now, conjuncts) = rel.into_sides();
    let (steady, moving, present) = (rows.ids(), now.ids(), now.present(context));
    let term = |comparison: &Expr| unshifted(&args(comparison)[0]).clone();
    let terms = |conjunct: &Expr| {
        let mut terms = Vec::new();
        replace(conjunct, &mut |part| {
            as_comparison(part, &steady, &moving).inspect(|it| _ = intern(&mut terms, term(it)))
        });
        terms
    };
    // A conjunct over one term is the cheaper one to part, so the join keeps a term of one that has several, if there is any.
    let Some(kept) = conjuncts.iter().map(terms).rev().max_by_key(Vec::len).and_then(|terms| terms.into_iter().next())
    else {
        return rows.join(kind, now, conjuncts);
    };
    let (mut on, mut parted, mut marks) = (Vec::new(), BTreeMap::<Expr, Vec<Expr>>::new(), Vec::new());
    for conjunct in conjuncts {
        match &terms(&conjunct)[..] {
            [only] if kind == JoinKind::Semi && *only != kept => parted.entry(only.clone()).or_default().push(conjunct),
            _ => on.push(replace(&conjunct, &mut |part| {
                let comparison = as_comparison(part, &steady, &moving).filter(|it| term(it) != kept)?;
                Some(Mark::outcome_of(context, comparison, &present, &mut marks))
            })),
        }
    }
    for conjuncts in parted.into_values() {
        let (mut now, new_id) = (now.clone(), context.renumbering(&moving));
        now.rename(&new_id);
        rows = rows.join(JoinKind::Semi, now, conjuncts.iter().map(|conjunct| conjunct.remap(&new_id)).collect());
    }
    for mark in marks {
        rows = mark.apply(context, rows, now.clone());
    }
    rows.join(kind, now, on)
}

/// As [`is_tame`], for a condition.
fn is_tame_throughout(condition: &Expr) -> bool {
    use Function::{And, Case, Compare, IsNull, Not, Or};
    match &condition.kind {
        ExprKind::Call(And | Or | Not | IsNull | Case | Compare(_), args) => args.iter().all(is_tame_throughout),
        _ => is_tame(condition) && !can_overflow(condition),
    }
}

/// A term without the constant that is added to it. A join orders its rows by that.
pub fn unshifted(term: &Expr) -> &Expr {
    match (&term.kind, args(term)) {
        (ExprKind::Call(Function::Add | Function::Subtract, _), [base, shift]) if shift.columns().is_empty() => {
            unshifted(base)
        }
        _ => term,
    }
}

/// The single row that an inner join adds to each of its left rows.
fn added_row(rel: &Rel) -> Option<&Rel> {
    rel.inputs.get(1).filter(|right| rel.is_product() && right.has_exactly_one_row() && moves(right))
}

/// As [`added_row`], if the join also has a condition, as where a window is written with the time that its aggregates compare.
fn filtering_row(rel: &Rel) -> Option<&Rel> {
    let filters = rel.join_kind() == Some(JoinKind::Inner) && !rel.is_product();
    rel.inputs.get(1).filter(|right| filters && right.has_exactly_one_row() && moves(right))
}

/// Leaves the conditions of the joins that add this value to semi joins before them.
fn filter_before_adding(context: &Context, rel: &mut Rel, value: &Rel) -> Result<()> {
    rel.inputs.iter_mut().try_for_each(|input| filter_before_adding(context, input, value))?;
    if filtering_row(rel) == Some(value) {
        let (mut bound, new_id) = (context.copy(value)?, context.renumbering(&value.ids()));
        bound.settle_ties(context);
        bound.rename(&new_id);
        rel.update(|join| {
            let (rows, value, on) = join.into_sides();
            let on = on.iter().map(|conjunct| conjunct.remap(&new_id)).collect();
            rows.join(JoinKind::Semi, bound, on).join(JoinKind::Inner, value, Vec::new())
        });
    }
    Ok(())
}

fn moves(rel: &Rel) -> bool {
    rel.inputs.iter().any(moves) || rel.inputs.is_empty() && !matches!(rel.op, Op::Values(_))
}

pub fn moving_values(rel: &Rel) -> Vec<Rel> {
    let mut values = Vec::new();
    find_values(rel, &added_row, &mut values);
    values
}

fn find_values(rel: &Rel, row_of: &impl Fn(&Rel) -> Option<&Rel>, values: &mut Vec<Rel>) {
    if let Some(value) = row_of(rel).filter(|_| !rel.inputs[0].has_exactly_one_row()) {
        intern(values, value.clone());
    }
    for input in &rel.inputs {
        find_values(input, row_of, values);
    }
}

/// Whether every row of `rel` has the value's columns, and no outer join has replaced them with NULLs.
fn carries(rel: &Rel, value: &Rel) -> bool {
    let preserved = match rel.join_kind() {
        Some(JoinKind::Full) => &[],
        Some(JoinKind::Left) => &rel.inputs[..1],
        _ => rel.visible_inputs(),
    };
    added_row(rel) == Some(value) || preserved.iter().any(|input| carries(input, value))
}

/// Rewrites every expression that reads the value. Returns false if one of them does more than compare it.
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
        let whole = expr.clone();
        *expr = replace(&whole, &mut |part| {
            let comparison = as_comparison(part, &steady, &moving)?;
            // The bound is computed in the semi join, where nothing guards it.
            if can_overflow(&args(&comparison)[1]) && is_guarded(part, &whole, false) {
                return None;
            }
            Some(Mark::outcome_of(context, comparison, &present, &mut marks))
        });
    }
    for mark in marks {
        let mut value = context.copy(value)?;
        value.settle_ties(context);
        rel.inputs[0].update(|input| mark.apply(context, input, value));
    }
    Ok(rel.reads().is_disjoint(&moving))
}

/// Whether an expression can fail, unless it is a time, such as the bound that every sliding window has.
pub fn can_overflow(expr: &Expr) -> bool {
    can_fail(expr) && !matches!(expr.ty, Type::Timestamp | Type::TimestampTz | Type::Date)
}

/// Whether `part` occurs in `expr` in a place that only some rows reach, or whose errors are caught.
pub fn is_guarded(part: &Expr, expr: &Expr, is_inside_guard: bool) -> bool {
    let first_guarded = match &expr.kind {
        _ if expr == part => return is_inside_guard,
        ExprKind::Call(Function::OrNull | Function::Catch, _) => 0,
        ExprKind::Call(Function::Case | Function::Coalesce, _) => 1,
        _ => usize::MAX,
    };
    args(expr).iter().enumerate().any(|(at, arg)| is_guarded(part, arg, is_inside_guard || at >= first_guarded))
}

/// The expression as a comparison with the `steady` columns on its left and the `moving` ones on its right, if it is
/// one.
pub fn as_comparison(expr: &Expr, steady: &Ids, moving: &Ids) -> Option<Expr> {
    let expr = separate(expr, steady, moving).unwrap_or_else(|| expr.clone());
    let (left, comparison, right) = as_across(&expr, steady, moving)?;
    let fits = comparison != Comparison::NotEq && is_tame(left) && is_tame(right);
    fits.then(|| compare(left.clone(), comparison, right.clone()))
}

/// A column that records a comparison's outcome: 1 if it is true, 2 if its bound is NULL, and otherwise 0.
struct Mark {
    var: Var,
    comparison: Expr,
    is_bound_present: bool,
}

impl Mark {
    /// The comparison, as read from its own or its opposite's mark among these. A new one is added. The `present` columns are never NULL.
    fn outcome_of(context: &Context, comparison: Expr, present: &Ids, marks: &mut Vec<Mark>) -> Expr {
        if let ExprKind::Call(Function::Compare(own), sides) = &comparison.kind {
            let opposite = compare(sides[0].clone(), opposite(*own), sides[1].clone());
            if let Some(mark) = marks.iter().find(|mark| mark.comparison == opposite) {
                return not(mark.outcome());
            }
        }
        let position = marks.iter().position(|mark| mark.comparison == comparison).unwrap_or_else(|| {
            let is_bound_present = never_null(&args(&comparison)[1], present);
            marks.push(Mark { var: context.var(Type::Int4), comparison, is_bound_present });
            marks.len() - 1
        });
        marks[position].outcome()
    }

    fn outcome(&self) -> Expr {
        let is = |code| compare(self.var.expr(), Comparison::Eq, integer(code));
        let term = &args(&self.comparison)[0];
        let if_false = if_else(is_not_null(term.clone()), boolean(false), null(Type::Bool));
        // The semi join takes NULL for a term that fails. It is an error only here, where the query's guards apply.
        let check = can_fail(term).then(|| [fails(term.clone()), null(Type::Bool)]).into_iter().flatten();
        let branches = [is(1), boolean(true)].into_iter().chain(check).chain([is(0), if_false, null(Type::Bool)]);
        Expr::call(Function::Case, branches.collect(), Type::Bool)
    }

    fn apply(&self, context: &Context, input: Rel, value: Rel) -> Rel {
        let (last, otherwise) = match self.is_bound_present {
            true => (1, integer(0)),
            false => (2, if_else(is_null(args(&self.comparison)[1].clone()), integer(2), integer(0))),
        };
        let mut comparison = self.comparison.clone();
        if let ExprKind::Call(_, sides) = &mut comparison.kind {
            sides[0] = or_null(sides[0].clone());
        }
        let code = if_else(comparison, integer(1), otherwise);
        let copies =
            input.then(Op::Series { start: integer(0), stop: integer(last), step: integer(1) }, vec![self.var]);
        // The input still has the value's variables, so this copy of the value needs new ones.
        let mut value = value;
        let new_id = context.renumbering(&value.ids());
        value.rename(&new_id);
        copies.join(JoinKind::Semi, value, vec![compare(self.var.expr(), Comparison::Eq, code.remap(&new_id))])
    }
}

/// Evaluates all expressions over `now()` on its one row, before the join. An expression such as `current_date` changes
/// only once a day, and an aggregate above it suppresses the epochs in which it stays the same.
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

/// Visits the operators bottom-up, leaving out the joins that are `skipped` and their right sides.
fn visit(rel: &mut Rel, skipped: &impl Fn(&Rel) -> bool, action: &mut impl FnMut(&mut Rel)) {
    if skipped(rel) {
        return visit(&mut rel.inputs[0], skipped, action);
    }
    for input in &mut rel.inputs {
        visit(input, skipped, action);
    }
    action(rel);
}
