//! Bounds the number of digits in an exact number. A computed `numeric` has a type of 38 digits, but an expression such
//! as `price * quantity` often can't have that many, and so can't overflow.

use freshet_plan::{Expr, ExprKind, Function, Type, Value};
use freshet_rows::numeric::Parts;

use crate::decimal::scale_of;

/// Twice as many can still be counted in a byte.
const KNOWN_DIGITS_MAX: u8 = 120;

/// The most digits that the expression's value can have before the point. `None` unless it is an integer or a
/// `numeric`, and for a plain `numeric` that may have very many.
pub fn whole_digits(expr: &Expr) -> Option<u8> {
    if expr.ty == Type::VarNumeric {
        return needed(expr).filter(|needed| *needed <= KNOWN_DIGITS_MAX);
    }
    let of_type = of_type(expr.ty)?;
    Some(needed(expr).map_or(of_type, |needed| needed.min(of_type)))
}

/// Whether the expression is a `numeric` whose operands are too small for it ever to overflow.
pub(super) fn always_fits(expr: &Expr) -> bool {
    expr.ty.is_numeric()
        && needed(expr).is_some_and(|needed| expr.ty == Type::VarNumeric || Some(needed) <= of_type(expr.ty))
}

pub(super) fn of_type(ty: Type) -> Option<u8> {
    match ty {
        Type::Int2 => Some(5),
        Type::Int4 => Some(10),
        Type::Int8 => Some(19),
        Type::Numeric { precision, scale } => Some(precision.saturating_sub(scale)),
        _ => None,
    }
}

/// The most digits before the point that the operands allow, regardless of the expression's own type. Rounding can add
/// a digit.
fn needed(expr: &Expr) -> Option<u8> {
    let scale = scale_of(expr.ty);
    let digits = |units: u128| (units.checked_ilog10().map_or(0, |log| log as u8 + 1)).saturating_sub(scale);
    let (function, args) = match &expr.kind {
        ExprKind::Column(_) => return None,
        ExprKind::Literal(Value::Int(value)) => return Some(digits(value.unsigned_abs().into())),
        ExprKind::Literal(Value::Numeric(units)) => return Some(digits(units.unsigned_abs())),
        ExprKind::Literal(Value::Bytes(bytes)) => return Parts::read(bytes).exponent.max(0).try_into().ok(),
        ExprKind::Literal(_) => return Some(0),
        ExprKind::Call(function, args) => (function, &args[..]),
    };
    let greatest =
        |exprs: &mut dyn Iterator<Item = &Expr>| exprs.map(whole_digits).try_fold(0, |most, it| Some(it?.max(most)));
    match (function, args) {
        (Function::Cast, [arg]) if expr.ty == Type::VarNumeric => whole_digits(arg),
        (Function::Cast, [arg]) => {
            Some(whole_digits(arg)? + u8::from(scale_of(arg.ty) > scale || arg.ty == Type::VarNumeric))
        }
        (Function::Add | Function::Subtract, _) => Some(greatest(&mut args.iter())? + 1),
        (Function::Multiply, [a, b]) => Some(whole_digits(a)? + whole_digits(b)?),
        (Function::Negate | Function::Coalesce, _) => greatest(&mut args.iter()),
        (Function::Case, _) => greatest(&mut args.chunks(2).filter_map(<[Expr]>::last)),
        _ => None,
    }
}
