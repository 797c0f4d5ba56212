//! Finds the constant arguments that would fail every row, so that a statement can be refused before any row comes.

use freshet_plan::{Expr, ExprKind, Function, Type, Value};

use super::constant;
use crate::{Code, Result, builtins};

/// Fails if some call has a constant pattern, template, unit, flag or time zone that is malformed or not supported.
/// The expression should have been folded.
pub fn check_constants(expr: &Expr) -> Result<()> {
    let ExprKind::Call(function, args) = &expr.kind else { return Ok(()) };
    args.iter().try_for_each(check_constants)?;
    let (Function::Named(name), Some(builtin)) = (function, builtins::find(function, args)) else { return Ok(()) };
    let mut is_decided = name == "date_bin" && is_literal(&args[0]);
    for (arg, check) in args.iter().zip(builtin.checks) {
        match (check, &arg.kind) {
            (Some(check), ExprKind::Literal(Value::Text(text))) => {
                check(text)?;
                is_decided = true;
            }
            (Some(_), _) => return Ok(()),
            (None, _) => {}
        }
    }
    if !is_decided {
        return Ok(());
    }
    // A constant can be valid by itself, and still not suit the other arguments' types, as the field `hour` does not
    // suit a date. Try the call on sample values to find out.
    let samples = args.iter().map(|arg| if is_literal(arg) { arg.clone() } else { sample(arg.ty) }).collect();
    match constant(&Expr::call(function.clone(), samples, expr.ty)) {
        Err(error) if error.code == Code::NotSupported => Err(error),
        _ => Ok(()),
    }
}

fn is_literal(expr: &Expr) -> bool {
    matches!(expr.kind, ExprKind::Literal(_))
}

/// An arbitrary literal of the type, with which to try out a call.
pub(super) fn sample(ty: Type) -> Expr {
    let value = match ty {
        Type::Text => Value::Text(String::new()),
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => Value::Int(0),
        Type::Interval => Value::Interval { months: 0, days: 0, micros: 0 },
        _ => Value::Null,
    };
    Expr::literal(value, ty)
}
