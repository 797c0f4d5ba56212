//! Overload resolution: chooses among the builtins that have the same name.

use freshet_plan::{Expr, Function, Type};

use super::coerce::{cast_to_numeric, coerce, is_unknown, widens};
use crate::builtins::{self, takes};
use crate::text::family_name;
use crate::{Code, Error, Result};

/// Builds a call of the overload whose conversions have the lowest [`Cost`]. If several tie, the first in its table
/// wins.
pub(super) fn call(function: Function, args: Vec<Expr>) -> Result<Expr> {
    let name = builtins::name_of(&function);
    let candidates =
        builtins::named(name).filter(|builtin| builtin.params.len() == args.len() && !builtin.params.contains(&None));
    let Some((_, builtin)) = candidates
        .filter_map(|builtin| Some((cost(builtin.params.iter().flatten(), &args)?, builtin)))
        .min_by_key(|(cost, _)| *cost)
    else {
        return Err(undefined(name, &args));
    };
    let is_zoned = args.iter().all(|arg| arg.ty != Type::Timestamp);
    // Beside a `timestamptz`, a `timestamp` is a time in the session's zone. In UTC that changes nothing.
    let is_mixed = !super::zoned::is_in_utc() && args.iter().any(|arg| arg.ty == Type::TimestampTz);
    let convert = |(arg, &param): (Expr, &Type)| match param {
        Type::Timestamp if is_mixed => coerce(arg, Type::TimestampTz),
        _ if takes(param, arg.ty) => Ok(arg),
        Type::Numeric { .. } | Type::VarNumeric => cast_to_numeric(arg),
        Type::Timestamp if is_zoned => coerce(arg, Type::TimestampTz),
        _ => coerce(arg, param),
    };
    let mut args = args.into_iter().zip(builtin.params.iter().flatten()).map(convert).collect::<Result<Vec<_>>>()?;
    // Which overload takes a `numeric` depends on whether its scale is fixed, and so does the result's type.
    let builtin =
        builtins::find(&function, &args).filter(|_| args.iter().any(|arg| arg.ty.is_numeric())).unwrap_or(builtin);
    let ty = builtin.result_type(&args);
    if ty == Type::VarNumeric && matches!(builtin.params, [Some(Type::Numeric { .. }), ..]) {
        args[0] = coerce(args[0].clone(), ty)?;
    }
    super::zoned::zoned_call(function, args, ty).map(builtins::revised)
}

/// The cost of converting the arguments for one overload. Costs are compared field by field, in this order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    conversions: usize,
    /// Literals of unknown type that are read neither as text nor as another argument's type.
    guesses: usize,
    /// Conversions and guesses to a type that is not the preferred type of its category, in PostgreSQL's sense.
    unpreferred: usize,
}

/// What it costs to call a SQL function with parameters of these types. `None` if it does not take the arguments.
pub fn cost_of_call(params: &[Type], args: &[Expr]) -> Option<impl Ord + use<>> {
    // A value of any scale, or a shape of any kind, is of its type without a conversion.
    let family = |ty: Type| crate::oid::type_of(crate::oid::oid_of(ty)).unwrap_or(ty);
    let plain = Vec::from_iter(args.iter().map(|arg| Expr { ty: family(arg.ty), ..arg.clone() }));
    cost(params.iter(), &plain)
}

fn cost<'a>(params: impl Iterator<Item = &'a Type>, args: &[Expr]) -> Option<Cost> {
    let mut cost = Cost::default();
    for (arg, &param) in args.iter().zip(params) {
        if takes(param, arg.ty) {
            continue;
        } else if is_unknown(arg) {
            cost.guesses += usize::from(!args.iter().any(|other| takes(param, other.ty)));
        } else if widens(arg.ty, param) {
            cost.conversions += 1;
        } else {
            return None;
        }
        cost.unpreferred += usize::from(!matches!(param, Type::Float8 | Type::Timestamp | Type::Interval));
    }
    Some(cost)
}

pub(super) fn undefined(name: &str, args: &[Expr]) -> Error {
    let types: Vec<_> =
        args.iter().map(|arg| if is_unknown(arg) { "unknown".to_owned() } else { family_name(arg.ty) }).collect();
    // PostGIS has far more functions and operators than Freshet.
    let is_spatial_operator = name.contains(['&', '|', '@', '~', '#']) || ["<<", ">>", "<<->>"].contains(&name);
    if name.starts_with("st_") || is_spatial_operator && args.iter().any(|arg| arg.ty.as_shape().is_some()) {
        let has_text = args.iter().any(|arg| arg.ty == Type::Text && !is_unknown(arg));
        let advice = if has_text { "; if a text holds a shape, cast it to geometry or geography" } else { "" };
        return Code::NotSupported.error(format!("{name}({}) is not supported{advice}", types.join(", ")));
    }
    Code::UndefinedFunction.error(match &types[..] {
        _ if name.contains(char::is_alphabetic) => format!("function {name}({}) does not exist", types.join(", ")),
        [left, right] => format!("operator does not exist: {left} {name} {right}"),
        _ => format!("operator does not exist: {name} {}", types.join(" ")),
    })
}
