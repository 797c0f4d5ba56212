//! Functions by name: those that take any types or any number of arguments, and other names for the builtins.

use freshet_plan::{Expr, ExprKind, Function, Type, Value};

use super::coerce::{cast, coerce, common_type, comparable, exactly_as, is_literal, unify};
use super::operators::binary;
use super::overload::{self, undefined};
use crate::builtins::Field;
use crate::decimal::numeric;
use crate::{Code, Result, fold};

/// Calls the function of that name, given in lower case. `extract` takes its field as text.
pub fn resolve(name: &str, mut args: Vec<Expr>) -> Result<Expr> {
    let named = |name: &str| Function::Named(name.to_owned());
    match (name, args.len()) {
        ("coalesce", 1..) => of_one_type(Function::Coalesce, args),
        ("greatest" | "least", 1..) => of_one_type(named(name), args),
        ("nullif", 2) => nullif(args.remove(0), args.remove(0)),
        ("concat", 1..) => concat(args.into_iter().map(output).collect::<Result<_>>()?),
        ("concat_ws", 2..) => concat_with(coerce(args.remove(0), Type::Text)?, args),
        ("extract", 2) => extract(args),
        ("date_part", 2) if args[1].ty == Type::Date => {
            let midnight = cast(args.remove(1), Type::Timestamp)?;
            resolve(name, vec![args.remove(0), midnight])
        }
        ("date_part", 2) => cast(extract(args)?, Type::Float8),
        ("timezone", 2) => at_time_zone(args),
        ("date", 1) => cast(args.remove(0), Type::Date),
        ("to_timestamp", _) => Ok(Expr { ty: Type::TimestampTz, ..overload::call(named(name), args)? }),
        ("make_interval", ..7) => resolve(name, [args, vec![Expr::literal(Value::Int(0), Type::Int4)]].concat()),
        ("mod", 2) => overload::call(Function::Modulo, args),
        ("round" | "trunc", 2) => {
            // The places decide the result's scale, if they are known.
            let places = fold(args.remove(1));
            overload::call(named(name), vec![args.remove(0), places])
        }
        _ => overload::call(named(usual_name(name, args.len())), args),
    }
}

fn usual_name(name: &str, arity: usize) -> &str {
    match (name, arity) {
        ("ceiling", _) => "ceil",
        ("char_length" | "character_length", _) => "length",
        ("log", 1) => "log10",
        ("pow", _) => "power",
        ("substr", _) => "substring",
        ("trim", _) => "btrim",
        _ => name,
    }
}

/// `CASE WHEN condition THEN result .. ELSE otherwise END`.
pub fn case(branches: Vec<(Expr, Expr)>, otherwise: Option<Expr>) -> Result<Expr> {
    let (conditions, mut results): (Vec<_>, Vec<_>) = branches.into_iter().unzip();
    results.push(otherwise.unwrap_or(Expr::literal(Value::Null, Type::Text)));
    let mut results = unify(results)?.into_iter();
    let mut args = Vec::new();
    for (condition, result) in conditions.into_iter().zip(&mut results) {
        args.extend([coerce(condition, Type::Bool)?, result]);
    }
    args.extend(results);
    let ty = args[args.len() - 1].ty;
    Ok(Expr::call(Function::Case, args, ty))
}

/// `expr IN (list)`.
pub fn in_list(expr: Expr, mut list: Vec<Expr>) -> Result<Expr> {
    if list.len() == 1 {
        return binary("=", expr, list.remove(0));
    }
    let narrowed = list.into_iter().map(|item| exactly_as(&item, expr.ty).unwrap_or(item)).collect();
    Ok(Expr::call(Function::In, unify([vec![expr], narrowed].concat())?, Type::Bool))
}

fn of_one_type(function: Function, args: Vec<Expr>) -> Result<Expr> {
    let ty = common_type(&args)?;
    Ok(Expr::call(function, unify(args)?, ty))
}

fn nullif(value: Expr, unless: Expr) -> Result<Expr> {
    use Type::*;
    // PostgreSQL compares within these families without converting, so the result keeps the first type.
    let kept = match (value.ty, unless.ty) {
        (Int2 | Int4 | Int8, Int2 | Int4 | Int8) | (Numeric { .. }, Numeric { .. }) => Some(value.ty),
        (Float4 | Date | Timestamp | TimestampTz, _) => Some(value.ty),
        _ => None,
    };
    let (value, unless) = match (value.ty, unless.ty) {
        (Int2 | Int4 | Int8, Numeric { .. }) => comparable(coerce(value, numeric(0))?, unless)?,
        _ => comparable(value, unless)?,
    };
    let ty = value.ty;
    cast(Expr::call(Function::Named("nullif".to_owned()), vec![value, unless], ty), kept.unwrap_or(ty))
}

fn text(text: &str) -> Expr {
    Expr::literal(Value::Text(text.to_owned()), Type::Text)
}

/// A value as a client would see it, which for a boolean is not what a cast gives.
fn output(arg: Expr) -> Result<Expr> {
    if arg.ty == Type::Bool { resolve("boolout", vec![arg]) } else { cast(arg, Type::Text) }
}

/// Leaves out the NULLs. The tree is balanced, so that many arguments do not make it deep.
fn concat(mut parts: Vec<Expr>) -> Result<Expr> {
    if parts.len() == 1 {
        return resolve("coalesce", vec![parts.remove(0), text("")]);
    }
    let later = parts.split_off(parts.len() / 2);
    resolve("textcat", vec![concat(parts)?, concat(later)?])
}

/// Puts the separator before every part that is not NULL, and cuts off the first.
fn concat_with(separator: Expr, parts: Vec<Expr>) -> Result<Expr> {
    let simple = !matches!(fold(separator.clone()).kind, ExprKind::Call(..));
    Code::NotSupported.unless(simple, "the separator of concat_ws must be a constant or a column")?;
    let parts = parts.into_iter().map(|part| binary("||", separator.clone(), output(part)?)).collect::<Result<_>>()?;
    let start = binary("+", resolve("length", vec![separator])?, Expr::literal(Value::Int(1), Type::Int4))?;
    resolve("substring", vec![concat(parts)?, start])
}

/// The field decides the result's scale, and a wrong one is refused at once.
fn extract(args: Vec<Expr>) -> Result<Expr> {
    let mut call = overload::call(Function::Named("extract".to_owned()), args)?;
    if let ExprKind::Call(_, args) = &call.kind
        && let ExprKind::Literal(Value::Text(field)) = &args[0].kind
    {
        let scale = field.parse::<Field>()?.scale();
        call.ty = numeric(if args[1].ty == Type::Date { 0 } else { scale });
    }
    Ok(call)
}

/// `timestamp AT TIME ZONE zone`, which adds the zone to a type without one and takes it from a type with one.
fn at_time_zone(args: Vec<Expr>) -> Result<Expr> {
    let Ok([zone, timestamp]) = <[Expr; 2]>::try_from(args.clone()) else { return Err(undefined("timezone", &args)) };
    let is_utc = |zone: &str| ["utc", "gmt", "z", "etc/utc"].contains(&&*zone.to_ascii_lowercase());
    let known = is_literal(&zone) && matches!(&zone.kind, ExprKind::Literal(Value::Text(zone)) if is_utc(zone));
    Code::NotSupported.unless(known, "the only time zone is UTC; add an interval to shift a timestamp")?;
    match timestamp.ty {
        Type::Timestamp => cast(timestamp, Type::TimestampTz),
        _ => cast(coerce(timestamp, Type::TimestampTz)?, Type::Timestamp),
    }
}
