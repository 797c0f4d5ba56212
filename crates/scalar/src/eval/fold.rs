//! Constant folding, and other analyses of an expression that need no rows.

use freshet_plan::{Expr, ExprKind, Function, Type, Value};

use super::check::sample;
use super::{cast, constant, magnitude};
use crate::builtins;
use crate::calendar::{DAY, EARLIEST_TIMESTAMP, INFINITY};

/// A call is not folded if its result is this many bytes longer than its arguments. Otherwise a short statement could
/// produce a huge plan.
const GROWTH_BYTES_MAX: usize = 4096;

/// Folds constants: computes the subexpressions that read no column, and simplifies the calls around them. A constant
/// subexpression that fails is left as it is, so that it fails only for the rows that reach it.
pub fn fold(expr: Expr) -> Expr {
    let ExprKind::Call(function, args) = expr.kind else { return expr };
    let (mut args, ty): (Vec<_>, _) = (args.into_iter().map(fold).collect(), expr.ty);
    let is = |arg: &Expr, value: Value| matches!(&arg.kind, ExprKind::Literal(literal) if *literal == value);
    match function {
        Function::And | Function::Or => {
            let decisive = function == Function::Or;
            if args.iter().any(|arg| is(arg, Value::Bool(decisive))) {
                return Expr::literal(Value::Bool(decisive), ty);
            }
            args.retain(|arg| !is(arg, Value::Bool(!decisive)));
            if args.len() <= 1 {
                return args.pop().unwrap_or(Expr::literal(Value::Bool(!decisive), ty));
            }
        }
        Function::Case => {
            args = live_branches(args);
            if args.len() == 1 {
                return args.remove(0);
            }
        }
        Function::Coalesce => {
            args.retain(|arg| !is(arg, Value::Null));
            args.truncate(args.iter().position(is_literal).map_or(args.len(), |last| last + 1));
            if args.len() <= 1 {
                return args.pop().unwrap_or(Expr::literal(Value::Null, ty));
            }
        }
        Function::Cast if args[0].ty == ty => return args.remove(0),
        _ if is_strict(&function, &args) && args.iter().any(|arg| is(arg, Value::Null)) => {
            return Expr::literal(Value::Null, ty);
        }
        _ => {}
    }
    let is_constant = args.iter().all(is_literal);
    let given = args.iter().map(|arg| if let ExprKind::Literal(value) = &arg.kind { text_bytes(value) } else { 0 });
    let bytes_max = given.sum::<usize>() + GROWTH_BYTES_MAX;
    let call = Expr::call(function, args, ty);
    match is_constant.then(|| constant(&call)) {
        Some(Ok(value)) if text_bytes(&value) <= bytes_max => Expr::literal(value, ty),
        _ => call,
    }
}

fn text_bytes(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        Value::Bytes(bytes) => bytes.len(),
        _ => 0,
    }
}

fn is_literal(expr: &Expr) -> bool {
    matches!(expr.kind, ExprKind::Literal(_))
}

fn is_strict(function: &Function, args: &[Expr]) -> bool {
    matches!(function, Function::Compare(_)) || builtins::find(function, args).is_some()
}

/// The arguments of a `CASE`, without the branches that are never taken.
fn live_branches(args: Vec<Expr>) -> Vec<Expr> {
    let (mut live, mut args) = (Vec::new(), args.into_iter());
    while let Some(condition) = args.next() {
        match (&condition.kind, args.next()) {
            (_, None) => live.push(condition),
            (ExprKind::Literal(Value::Bool(true)), Some(result)) => return [live, vec![result]].concat(),
            (ExprKind::Literal(_), Some(_)) => {}
            (_, Some(result)) => live.extend([condition, result]),
        }
    }
    live
}

/// Whether the expression might fail for some row. If it can't, the planner may evaluate it on rows that the query
/// itself would have filtered out.
pub fn can_fail(expr: &Expr) -> bool {
    let ExprKind::Call(function, args) = &expr.kind else { return false };
    let itself = match (function, &args[..]) {
        (Function::OrNull | Function::Catch, _) => return false,
        (Function::Raise, _) => true,
        _ if magnitude::always_fits(expr) => false,
        (Function::Cast, [arg]) => cast::can_fail(arg.ty, expr.ty),
        (Function::Divide | Function::Modulo, [_, Expr { kind: ExprKind::Literal(Value::Int(1..)), .. }]) => false,
        (Function::Named(name), [first, second]) if let Some(known) = fails_by_constant(name, first, second) => known,
        _ => builtins::find(function, args).is_some_and(|builtin| builtin.can_fail),
    };
    itself || args.iter().any(can_fail)
}

/// Whether the expression can fail only by arithmetic overflow, or for an infinite time. The planner computes such an
/// expression wherever that is cheapest, even outside its `CASE`, or for a row that a join then drops.
pub fn is_tame(expr: &Expr) -> bool {
    match &expr.kind {
        ExprKind::Call(Function::Add | Function::Subtract | Function::Multiply, args) => args.iter().all(is_tame),
        ExprKind::Call(Function::Cast, args) if args[0].ty != Type::Text && expr.ty.as_shape().is_none() => {
            is_tame(&args[0])
        }
        ExprKind::Call(Function::Named(name), args) if only_overflows(name, args) => args.iter().all(is_tame),
        _ => !can_fail(expr),
    }
}

/// Whether a function of times fails only at or beyond the ends of their range.
fn only_overflows(name: &str, args: &[Expr]) -> bool {
    let has_constant_texts = args.iter().all(|arg| is_literal(arg) || !matches!(arg.ty, Type::Text | Type::Array(_)));
    let in_zone = ["add", "cast", "date part", "date_trunc", "extract"];
    let is_zoned = name.strip_suffix(" in zone").is_some_and(|name| in_zone.contains(&name));
    has_constant_texts && (is_zoned || name == "- v2" || name == "extract v2")
}

/// Some functions can fail only because of their pattern or field. If that argument is a constant, this tries it and
/// returns whether the call fails. Otherwise it returns `None`.
fn fails_by_constant(name: &str, first: &Expr, second: &Expr) -> Option<bool> {
    let fails = |args, ty| constant(&Expr::call(Function::Named(name.to_owned()), args, ty)).is_err();
    match name {
        "like" | "ilike" | "~" | "~*" if is_literal(second) => {
            Some(fails(vec![sample(first.ty), second.clone()], Type::Bool))
        }
        "date part" if is_literal(first) => Some(fails(vec![first.clone(), sample(second.ty)], Type::Float8)),
        "extract" if is_literal(first) => Some(fails(vec![first.clone(), sample(second.ty)], Type::VarNumeric)),
        "extract v2" if is_literal(first) => {
            let infinity = Value::Int(if second.ty == Type::Date { INFINITY / DAY } else { INFINITY });
            Some(fails(vec![first.clone(), Expr::literal(infinity, second.ty)], Type::VarNumeric))
        }
        // The decade of the earliest timestamp begins before it.
        "date_trunc" if is_literal(first) && matches!(second.ty, Type::Timestamp | Type::TimestampTz) => {
            Some(fails(vec![first.clone(), Expr::literal(Value::Int(EARLIEST_TIMESTAMP), second.ty)], second.ty))
        }
        _ => None,
    }
}
