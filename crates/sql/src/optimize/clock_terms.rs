//! Solves a filter's comparison for `now()`, so that the row's own values stand alone on one side. The rows can then be kept in
//! order, and a tick of the clock visits only those that it passes.
//!
//! | Written | Solved |
//! | --- | --- |
//! | `at > now() - minutes * INTERVAL '1 minute'` | `at + minutes * INTERVAL '1 minute' > now()` |
//! | `extract(epoch FROM now()) * 1000 - ms < 5000` | `ms > extract(epoch FROM now()) * 1000 - 5000` |
//! | `coalesce(at, now()) > now() - ..` | `CASE WHEN at IS NULL THEN now() > now() - .. ELSE at > now() - .. END` |
//!
//! No step rounds. A sum that would have overflowed as it was written may give the exact answer instead, but no new sum fails.

use std::collections::BTreeSet;

use freshet_plan::{Comparison, Expr, ExprKind, Function, Type, Value};
use freshet_scalar::calendar::{INFINITY, NEGATIVE_INFINITY};
use freshet_scalar::{can_fail, fold, original};

use super::moving::{is_guarded, unshifted};
use super::solving::{Term, solved_sum};
use crate::rel::Ids;
use crate::rel::exprs::{
    args, as_across, as_literal, coalesce, compare, if_else, is_null, is_over, null, or_null, reads_any, reads_only,
    replace,
};

/// Solves the comparisons in a join's conjuncts over the columns of a `row` and that of `now`.
pub fn solve_for_now(conjuncts: &[Expr], row: &Ids, now: &Ids) -> Vec<Expr> {
    let is_unguarded = |part: &Expr| {
        let fallible = fallible_parts(part, row);
        let fails_alike = |other: &Expr| {
            matches!(other.kind, ExprKind::Call(Function::Compare(_), _)) && fallible_parts(other, row) == fallible
        };
        conjuncts.contains(part) && conjuncts.iter().all(fails_alike)
    };
    let solve = |conjunct: &Expr| {
        replace(conjunct, &mut |part| match solved(part, row, now) {
            Some(solved) if is_unguarded(part) => Some(solved),
            Some(solved) => Some(replace(&solved, &mut |part| failing_in_place(part, row, now))),
            None => failing_in_place(part, row, now).filter(|_| is_guarded(part, conjunct, false)),
        })
    };
    conjuncts.iter().map(solve).collect()
}

/// The join sorts all rows by their side of a comparison. If that can fail, this leaves the error to the rows that reach it.
fn failing_in_place(expr: &Expr, row: &Ids, now: &Ids) -> Option<Expr> {
    let (own, comparison, bound) = as_across(expr, row, now).filter(|(own, ..)| can_fail(unshifted(own)))?;
    Some(if_else(is_null(own.clone()), null(Type::Bool), compare(or_null(own.clone()), comparison, bound.clone())))
}

/// The largest parts of an expression that read only the row, and can fail.
fn fallible_parts<'a>(expr: &'a Expr, row: &Ids) -> BTreeSet<&'a Expr> {
    match is_over(expr, row) {
        true => can_fail(expr).then_some(expr).into_iter().collect(),
        false => args(expr).iter().flat_map(|arg| fallible_parts(arg, row)).collect(),
    }
}

fn solved(expr: &Expr, row: &Ids, now: &Ids) -> Option<Expr> {
    let ExprKind::Call(Function::Compare(comparison), sides) = &expr.kind else { return None };
    if !reads_any(expr, row) || !reads_any(expr, now) || as_across(expr, row, now).is_some() {
        return None;
    }
    let solved = match sides[0].ty {
        Type::Timestamp | Type::TimestampTz | Type::Interval => solved_times(sides, *comparison, row, now),
        ty if is_exact(ty) => solved_sum(sides, *comparison, row, is_exact, |_| true),
        _ => None,
    };
    solved.filter(|solved| as_across(solved, row, now).is_some()).or_else(|| by_cases(expr, row, now))
}

fn is_exact(ty: Type) -> bool {
    ty.is_numeric() || matches!(ty, Type::Int2 | Type::Int4 | Type::Int8)
}

/// For a comparison with `coalesce(at, now())` in it.
fn by_cases(comparison: &Expr, row: &Ids, now: &Ids) -> Option<Expr> {
    let mut found = None;
    replace(comparison, &mut |part| {
        if let (ExprKind::Call(Function::Coalesce, _), [own, default]) = (&part.kind, args(part))
            && is_over(own, row)
            && is_over(default, now)
        {
            found.get_or_insert_with(|| part.clone());
        }
        None
    });
    let found = found?;
    let case = |value: &Expr| replace(comparison, &mut |part| (*part == found).then(|| value.clone()));
    let [own, default] = [0, 1].map(|at| case(&args(&found)[at]));
    // Each further `coalesce` would double the expression.
    let is_solved = |case: &Expr| reads_only(case, now) || as_across(case, row, now).is_some();
    let [own, default] = [own, default].map(|case| super::differences::separate(&case, row, now).unwrap_or(case));
    (is_solved(&own) && is_solved(&default)).then(|| if_else(is_null(args(&found)[0].clone()), default, own))
}

/// For a comparison of three terms: a time of the row, a span of the row, and a time that is computed from `now()`.
fn solved_times(sides: &[Expr], comparison: Comparison, row: &Ids, now: &Ids) -> Option<Expr> {
    let terms = terms(&sides[0], true).into_iter().chain(terms(&sides[1], false));
    let (spans, times): (Vec<Term>, Vec<Term>) = terms.partition(|term| term.expr.ty == Type::Interval);
    let (span, own, clock) = match (&spans[..], &times[..]) {
        ([span], [own, clock] | [clock, own]) if is_over(own.expr, row) && is_over(clock.expr, now) => {
            (span, own, clock)
        }
        _ => return None,
    };
    let is_plain = longest_unit(span.expr) < Unit::Months && is_over(span.expr, row);
    if !is_plain || own.is_added == clock.is_added || ![own, clock].iter().all(|time| is_timestamp(time.expr)) {
        return None;
    }
    let comparison = if own.is_added { comparison } else { comparison.flipped() };
    let bound = fold(Expr::call(Function::Cast, vec![clock.expr.clone()], own.expr.ty));
    Some(compare(saturated(own.expr, span.expr, span.is_added == own.is_added), comparison, bound))
}

fn is_timestamp(expr: &Expr) -> bool {
    matches!(expr.ty, Type::Timestamp | Type::TimestampTz)
}

/// The terms of a sum of times and spans.
fn terms(expr: &Expr, is_added: bool) -> Vec<Term<'_>> {
    let signs = match (&expr.kind, args(expr)) {
        // Such a cast is in UTC, and changes nothing.
        (ExprKind::Call(Function::Cast, _), [time]) if is_timestamp(expr) && is_timestamp(time) => Some([is_added; 2]),
        // A shift by a constant stays with its time.
        (_, [_, span, ..]) if span.ty == Type::Interval && as_literal(span).is_some() => None,
        (ExprKind::Call(Function::Named(name), _), [_, span, _]) if name == "add in zone" => {
            (longest_unit(span) == Unit::Hours).then_some([is_added; 2])
        }
        (ExprKind::Call(function, _), _) => match original(function) {
            Function::Add => Some([is_added; 2]),
            Function::Subtract => Some([is_added, !is_added]),
            _ => None,
        },
        _ => None,
    };
    let Some(signs) = signs else { return vec![Term { expr, is_added }] };
    args(expr).iter().zip(signs).flat_map(|(arg, is_added)| terms(arg, is_added)).collect()
}

/// Months differ in length, and so do days in some zones.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Unit {
    Hours,
    Days,
    Months,
}

/// The longest unit that an interval may have any of.
fn longest_unit(span: &Expr) -> Unit {
    let are_zero = |parts: &[Expr]| parts.iter().all(|part| as_literal(part) == Some(&Value::Int(0)));
    match &span.kind {
        ExprKind::Literal(Value::Interval { months: 0, days: 0, .. }) => Unit::Hours,
        ExprKind::Literal(Value::Interval { months: 0, .. }) => Unit::Days,
        ExprKind::Call(Function::Multiply | Function::Negate, args) => {
            args.iter().find(|arg| arg.ty == Type::Interval).map_or(Unit::Months, longest_unit)
        }
        ExprKind::Call(Function::Named(name), parts) if name == "make_interval" && are_zero(&parts[..2]) => {
            if are_zero(&parts[2..4]) { Unit::Hours } else { Unit::Days }
        }
        _ => Unit::Months,
    }
}

/// The time plus or minus the span, or an infinite time if that is out of range. Either compares alike with `now()`.
fn saturated(time: &Expr, span: &Expr, adds: bool) -> Expr {
    let function = if adds { Function::Add } else { Function::Subtract };
    let sum = or_null(Expr::call(function, vec![time.clone(), span.clone()], time.ty));
    let zero = Expr::literal(Value::Interval { months: 0, days: 0, micros: 0 }, Type::Interval);
    let infinity =
        |is_late: bool| Expr::literal(Value::Int(if is_late { INFINITY } else { NEGATIVE_INFINITY }), time.ty);
    let beyond = |comparison, is_late| [compare(span.clone(), comparison, zero.clone()), infinity(is_late)];
    let branches =
        [[is_null(time.clone()), null(time.ty)], beyond(Comparison::Gt, adds), beyond(Comparison::Lt, !adds)];
    let branches = branches.into_iter().flatten().chain([null(time.ty)]).collect();
    fold(coalesce(sum, Expr::call(Function::Case, branches, time.ty)))
}
