//! Gives a bound on a difference of times the form in which a join can probe a range and forget old rows:
//! `now() - at < '1 hour'` becomes `now() - '1 hour' < at`.

use freshet_plan::{Expr, ExprKind, Function, Type, Value};
use freshet_scalar::{binary, cast, fold};

use crate::rel::Ids;
use crate::rel::exprs::{args, as_literal, compare, is_over, text};

/// The conjunct with one side's columns on each side of its comparison, if it has that meaning. The bound is added to the
/// right side of the join, which is the smaller.
pub fn separate(conjunct: &Expr, left: &Ids, right: &Ids) -> Option<Expr> {
    let ExprKind::Call(Function::Compare(comparison), sides) = &conjunct.kind else { return None };
    let (difference, bound) = in_seconds(&sides[0], &sides[1]).unwrap_or((&sides[0], sides[1].clone()));
    let ExprKind::Call(Function::Subtract, operands) = &difference.kind else { return None };
    let bound = match (operands[0].ty, operands[1].ty, as_literal(&bound)?) {
        // Compared with a difference, a month is 30 days.
        (_, Type::Timestamp | Type::TimestampTz, &Value::Interval { months, days, micros }) => {
            let days = months.checked_mul(30)?.checked_add(days)?;
            Expr::literal(Value::Interval { months: 0, days, micros }, Type::Interval)
        }
        (Type::Date, Type::Date, Value::Int(_)) => bound,
        _ => return None,
    };
    let (later, earlier) = (operands[0].clone(), operands[1].clone());
    if is_over(&later, left) && is_over(&earlier, right) {
        Some(compare(later.clone(), *comparison, cast(binary("+", earlier, bound).ok()?, later.ty).ok()?))
    } else if is_over(&later, right) && is_over(&earlier, left) {
        Some(compare(earlier.clone(), comparison.flipped(), cast(binary("-", later, bound).ok()?, earlier.ty).ok()?))
    } else {
        None
    }
}

/// For `extract(epoch FROM interval)` and a whole number of seconds: the interval, and those seconds as one.
fn in_seconds<'a>(seconds: &'a Expr, bound: &Expr) -> Option<(&'a Expr, Expr)> {
    let is_epoch = matches!(&seconds.kind, ExprKind::Call(Function::Named(name), args) if name == "extract" && args[0] == text("epoch"));
    let whole = fold(cast(bound.clone(), Type::Int8).ok().filter(|_| is_epoch)?);
    let &Value::Int(count) = as_literal(&whole)? else { return None };
    let interval = Value::Interval { months: 0, days: 0, micros: count.checked_mul(1_000_000)? };
    let is_exact = fold(cast(whole, bound.ty).ok()?) == *bound;
    (is_exact && args(seconds)[1].ty == Type::Interval)
        .then(|| (&args(seconds)[1], Expr::literal(interval, Type::Interval)))
}
