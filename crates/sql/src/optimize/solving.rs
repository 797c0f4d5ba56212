//! Solves a comparison for its moving side: `price - (SELECT avg(price) ..) > 10` becomes `price > 10 + (SELECT ..)`.
//!
//! A join can keep its left rows in order, and visit only those that the bound passes, if they stand alone on one side. The
//! terms of a sum may change sides only where nothing is rounded and nothing overflows, either before or after. So this is
//! for `numeric`s whose size is known, and not for integers, floats, products or quotients. [`super::differences`] does the
//! same for times.

use freshet_plan::{AggregateFunction, Comparison, Expr, ExprKind, Function, JoinKind, Op, Type};
use freshet_scalar::{binary, can_fail, cast, whole_digits};

use super::push_down::over_source;
use crate::rel::exprs::{as_across, compare, integer, reads_any, replace};
use crate::rel::{Ids, Rel};

pub fn solve_comparisons(rel: Rel) -> Rel {
    let rel = rel.map_inputs(solve_comparisons);
    let Some(kind @ (JoinKind::Semi | JoinKind::Anti)) = rel.join_kind() else { return rel };
    // A conjunct that can fail must still see the pairs that a probe by range would skip.
    if !rel.conjuncts().iter().all(|conjunct| sized(conjunct, &rel).is_some_and(|it| !can_fail(&it))) {
        return rel;
    }
    let on = rel.conjuncts().into_iter().map(|conjunct| solved(&conjunct, &rel).unwrap_or(conjunct)).collect();
    let (left, right, _) = rel.into_sides();
    left.join(kind, right, on)
}

/// A term of a sum.
pub struct Term<'a> {
    pub expr: &'a Expr,
    pub is_added: bool,
}

fn solved(conjunct: &Expr, join: &Rel) -> Option<Expr> {
    let ExprKind::Call(Function::Compare(comparison), sides) = &conjunct.kind else { return None };
    let (left, right) = (join.inputs[0].ids(), join.inputs[1].ids());
    if !sides[0].ty.is_numeric() || as_across(conjunct, &left, &right).is_some() {
        return None;
    }
    let is_small = |term: &Expr| sized(term, join).is_some_and(|it| whole_digits(&it).is_some());
    let solved = solved_sum(sides, *comparison, &left, |ty| ty.is_numeric(), is_small)?;
    as_across(&solved, &left, &right).is_some().then_some(solved)
}

/// The comparison of two sums, with all terms that read the `left` columns on its left, and the others on its right. Only sums of
/// the types that are `opened` are taken apart. `None` unless all terms `may_move`.
pub fn solved_sum(
    sides: &[Expr],
    comparison: Comparison,
    left: &Ids,
    opened: fn(Type) -> bool,
    may_move: impl Fn(&Expr) -> bool,
) -> Option<Expr> {
    let all = terms(&sides[0], true, opened).into_iter().chain(terms(&sides[1], false, opened));
    let (steady, moving): (Vec<_>, Vec<_>) = all.partition(|term| reads_any(term.expr, left));
    let is_added = steady.first()?.is_added;
    let comparison = if is_added { comparison } else { comparison.flipped() };
    let solved = compare(sum(&steady, is_added)?, comparison, sum(&moving, !is_added)?);
    steady.iter().chain(&moving).all(|term| may_move(term.expr)).then_some(solved)
}

fn terms(expr: &Expr, is_added: bool, opened: fn(Type) -> bool) -> Vec<Term<'_>> {
    match &expr.kind {
        ExprKind::Call(function @ (Function::Add | Function::Subtract), args)
            if opened(expr.ty) && args.iter().all(|arg| opened(arg.ty) || expr.ty.is_numeric()) =>
        {
            let signs = [is_added, is_added == (*function == Function::Add)];
            args.iter().zip(signs).flat_map(|(arg, is_added)| terms(arg, is_added, opened)).collect()
        }
        ExprKind::Call(Function::Cast, args) if is_exact_cast(expr, &args[0]) => terms(&args[0], is_added, opened),
        _ => vec![Term { expr, is_added }],
    }
}

/// Whether a cast that does not fail keeps its argument's value.
fn is_exact_cast(cast: &Expr, arg: &Expr) -> bool {
    matches!(arg.ty, Type::Int2 | Type::Int4 | Type::Int8) || cast.ty == Type::VarNumeric && arg.ty.is_numeric()
}

/// The terms whose sign is `is_added`, minus the others, as a plain `numeric`.
fn sum(terms: &[Term], is_added: bool) -> Option<Expr> {
    let exact = |expr: &Expr| cast(expr.clone(), Type::VarNumeric).ok();
    let (first, rest) = match terms.split_first()? {
        (first, rest) if first.is_added == is_added => (exact(first.expr)?, rest),
        _ => (exact(&integer(0))?, terms),
    };
    let sign = |term: &Term| if term.is_added == is_added { "+" } else { "-" };
    rest.iter().try_fold(first, |sum, term| binary(sign(term), sum, exact(term.expr)?).ok())
}

/// An expression over a join's sides, with each average or extreme replaced by its argument. That has as many digits, and
/// its type may tell how many.
fn sized(expr: &Expr, join: &Rel) -> Option<Expr> {
    join.inputs.iter().try_fold(expr.clone(), |expr, side| {
        let grouped = side.scanned();
        let Op::Aggregate(aggregate) = &grouped.op else { return over_source(side, &expr) };
        let calls = || grouped.defines[aggregate.group.len()..].iter().zip(&aggregate.calls);
        Some(replace(&over_source(side, &expr)?, &mut |part| {
            let (_, call) = calls().find(|(var, _)| var.ty == Type::VarNumeric && var.expr() == *part)?;
            let is_within =
                matches!(call.function, AggregateFunction::Avg | AggregateFunction::Min | AggregateFunction::Max);
            cast(call.arg.clone().filter(|arg| is_within && !can_fail(arg))?, part.ty).ok()
        }))
    })
}
