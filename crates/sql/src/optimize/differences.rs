//! Rewrites a bound on a difference of times so that a join can probe a range and drop expired rows: `now() - at < '1
//! hour'` becomes `now() - '1 hour' < at`.

use freshet_plan::{Comparison, Expr, ExprKind, Function, Type, Value};
use freshet_scalar::calendar::DAY;
use freshet_scalar::{Zone, binary, cast, fold, in_time_zone, original};

use crate::rel::Ids;
use crate::rel::exprs::{args, as_literal, compare, is_over, text};

/// Rewrites the conjunct so that each side of its comparison reads one side of the join, if that is possible. The
/// interval is added to the join's right side, which is the smaller input.
pub fn separate(conjunct: &Expr, left: &Ids, right: &Ids) -> Option<Expr> {
    let ExprKind::Call(Function::Compare(comparison), sides) = &conjunct.kind else { return None };
    if let (Some([inner]), Comparison::Lt | Comparison::LtEq) = (named(&sides[0], "abs"), comparison) {
        let negated = fold(Expr::call(Function::Negate, vec![sides[1].clone()], sides[1].ty));
        let ends = [
            compare(inner.clone(), *comparison, sides[1].clone()),
            compare(inner.clone(), comparison.flipped(), negated),
        ];
        return Expr::all(ends.iter().map(|end| separate(end, left, right)).collect::<Option<_>>()?);
    }
    let (difference, bound) = in_seconds(&sides[0], &sides[1]).unwrap_or((&sides[0], sides[1].clone()));
    let operands = match &difference.kind {
        ExprKind::Call(function, operands) if original(function) == Function::Subtract => operands,
        _ => named(difference, "age").filter(|operands| operands.len() == 2 && is_under_a_month(&bound))?,
    };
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
    // The days of a difference have 24 hours, whatever the session's zone.
    let shifted = |op, time, ty| in_time_zone(Zone::utc(), || cast(binary(op, time, bound).ok()?, ty).ok());
    if is_over(&later, left) && is_over(&earlier, right) {
        Some(compare(later.clone(), *comparison, shifted("+", earlier, later.ty)?))
    } else if is_over(&later, right) && is_over(&earlier, left) {
        Some(compare(earlier.clone(), comparison.flipped(), shifted("-", later, earlier.ty)?))
    } else {
        None
    }
}

/// Recognizes `extract(epoch FROM interval)` compared with a whole number of seconds. Returns the interval, and those
/// seconds as an interval.
fn in_seconds<'a>(seconds: &'a Expr, bound: &Expr) -> Option<(&'a Expr, Expr)> {
    let [_, difference] = named(seconds, "extract").filter(|args| args[0] == text("epoch"))? else { return None };
    let whole = fold(cast(bound.clone(), Type::Int8).ok()?);
    let &Value::Int(count) = as_literal(&whole)? else { return None };
    let interval = Value::Interval { months: 0, days: 0, micros: count.checked_mul(1_000_000)? };
    let is_exact = fold(cast(whole, bound.ty).ok()?) == *bound;
    (is_exact && difference.ty == Type::Interval).then(|| (difference, Expr::literal(interval, Type::Interval)))
}

/// Whether the bound is under 27 days. Below a month, `age` is a plain difference.
fn is_under_a_month(bound: &Expr) -> bool {
    matches!(as_literal(bound), Some(&Value::Interval { months: 0, days, micros }) if i64::from(days).abs() + (micros / DAY).abs() < 27)
}

fn named<'a>(expr: &'a Expr, function: &str) -> Option<&'a [Expr]> {
    matches!(&expr.kind, ExprKind::Call(Function::Named(name), _) if name == function).then(|| args(expr))
}
