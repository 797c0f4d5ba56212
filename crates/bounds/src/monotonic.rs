//! Expressions of times that keep the order of their input.

use freshet_plan::{Expr, ExprKind, Frontier, Function, Type, Value};

/// A frontier is given up if it has more times than this, or one that is nested more deeply. Otherwise a long chain of joins
/// could make it grow exponentially.
const TIMES_MAX: usize = 8;
const DEPTH_MAX: usize = 24;

/// The one column that a time depends on, if it never falls as that rises, changes of a time zone's clocks apart.
/// So a bound on it comes from [`freshet_scalar::least_from`], and not from its value.
pub fn rises_with(expr: &Expr) -> Option<usize> {
    if !is_time(expr.ty) {
        return None;
    }
    let ExprKind::Call(function, args) = &expr.kind else { return expr.as_column() };
    match (function, &args[..]) {
        (Function::Cast | Function::OrNull, [time]) => rises_with(time),
        (Function::Add | Function::Subtract, [time, shift]) if is_duration(shift) => rises_with(time),
        // A subquery's value comes behind a condition that only raises its error.
        (Function::Case, [guard @ Expr { kind: ExprKind::Call(Function::Raise, _), .. }, null, time]) => {
            rises_with(time).filter(|_| is_fixed(null) && guard.columns() == time.columns())
        }
        (Function::Add, [shift, time]) if is_duration(shift) => rises_with(time),
        (Function::Named(name), [time, shift, zone]) if name == "add in zone" => {
            rises_with(time).filter(|_| is_duration(shift) && is_fixed(zone))
        }
        (Function::Named(name), [time, zone]) if name == "cast in zone" => rises_with(time).filter(|_| is_fixed(zone)),
        (Function::Named(name), [unit, time, origin @ ..]) if name.starts_with("date_trunc") || name == "date_bin" => {
            rises_with(time).filter(|_| is_fixed(unit) && origin.iter().all(is_fixed))
        }
        _ => None,
    }
}

/// The value of an expression whose one column has this time, unless it fails or is NULL.
pub fn value_at(expr: &Expr, time: i64) -> Option<i64> {
    if expr.as_column().is_some() {
        return Some(time);
    }
    match freshet_scalar::constant(&expr.substitute(&|_, ty| Expr::literal(Value::Int(time), ty))) {
        Ok(Value::Int(value)) => Some(value),
        _ => None,
    }
}

pub(crate) fn is_time(ty: Type) -> bool {
    matches!(ty, Type::Timestamp | Type::TimestampTz | Type::Date)
}

fn is_fixed(expr: &Expr) -> bool {
    expr.columns().is_empty()
}

/// Adding months is not monotonic: January 30 at noon lands after January 31 at dawn.
fn is_duration(shift: &Expr) -> bool {
    !is_time(shift.ty) && matches!(shift.kind, ExprKind::Literal(Value::Interval { months: 0, .. } | Value::Int(_)))
}

/// The frontier of an expression that [rises with](rises_with) a column, given that column's.
pub(crate) fn through(frontier: &Frontier, expr: &Expr) -> Option<Frontier> {
    let apply = |(clock, time): &(_, Expr)| {
        Some((*clock, expr.substitute(&|_, _| time.clone()))).filter(|(_, time)| depth(time) <= DEPTH_MAX)
    };
    frontier.0.iter().map(apply).collect::<Option<_>>().map(Frontier)
}

/// The frontier of a column that changes for either of two reasons.
pub(crate) fn least(one: &Frontier, other: &Frontier) -> Option<Frontier> {
    Some(Frontier(&one.0 | &other.0)).filter(|both| both.0.len() <= TIMES_MAX)
}

/// What follows for a column if this expression of it is at or beyond a frontier: `date_trunc('day', t) + '1 hour' >= f`
/// implies `t >= f - '1 hour'`.
pub(crate) fn solve(expr: &Expr, frontier: Frontier) -> Option<(usize, Frontier)> {
    let ExprKind::Call(function, args) = &expr.kind else { return Some((expr.as_column()?, frontier)) };
    let undo = |inverse, time: &Expr, shift: &Expr| {
        let inverse = Expr::call(inverse, vec![Expr::column(0, expr.ty), shift.clone()], expr.ty);
        solve(time, through(&frontier, &inverse).filter(|_| time.ty == expr.ty)?)
    };
    match (function, &args[..]) {
        (Function::OrNull, [time]) => solve(time, frontier),
        (Function::Cast, [time]) if is_time(time.ty) && is_time(expr.ty) => {
            solve(time, through(&frontier, &Expr::call(Function::Cast, vec![Expr::column(0, expr.ty)], time.ty))?)
        }
        (Function::Add, [time, shift] | [shift, time]) if is_duration(shift) => undo(Function::Subtract, time, shift),
        (Function::Subtract, [time, shift]) if is_duration(shift) => undo(Function::Add, time, shift),
        (Function::Named(name), [field, time, zone]) if name == "date_trunc" => {
            let args = vec![field.clone(), Expr::column(0, expr.ty), zone.clone()];
            let inverse = Expr::call(Function::Named("least truncated to".to_owned()), args, expr.ty);
            solve(time, through(&frontier, &inverse).filter(|_| is_fixed(field) && is_fixed(zone))?)
        }
        (Function::Named(name), [_, time, ..])
            if (name == "date_trunc" || name == "date_bin") && time.ty == expr.ty =>
        {
            solve(time, frontier)
        }
        _ => None,
    }
}

fn depth(expr: &Expr) -> usize {
    if let ExprKind::Call(_, args) = &expr.kind { 1 + args.iter().map(depth).max().unwrap_or(0) } else { 1 }
}
