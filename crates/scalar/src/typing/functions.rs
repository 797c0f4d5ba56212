//! Resolves calls by name. This handles the functions that take any types or any number of arguments, and the aliases
//! of builtins. All others go to overload resolution.

use freshet_plan::{Expr, ExprKind, Function, Type, Value};

use super::coerce::{
    cast, cast_to_numeric, coerce, common_type, comparable, exactly_as, is_instant, is_unknown, unify,
    unify_to_compare, width,
};
use super::nested::{array_function, json_function, plain};
use super::operators::binary;
use super::overload;
use super::watch::is_watching;
use super::zoned::{in_time_zone, is_in_utc, with_checked_zone, zone_argument};
use crate::builtins::{Field, Zone};
use crate::decimal::numeric;
use crate::{Code, Result, fold};

/// Builds a typed call of the function with this name, which must be in lower case. `extract` takes its field as a text
/// argument.
pub fn resolve(name: &str, mut args: Vec<Expr>) -> Result<Expr> {
    if let Some(call) = array_function(name, &args)? {
        return Ok(call);
    }
    if let Some(call) = json_function(name, &args)? {
        return Ok(call);
    }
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
        ("date_part", 2) if is_instant(args[1].ty) => overload::call(named("date part"), args),
        ("date_part", 2) => cast(extract(args)?, Type::Float8),
        ("timezone", 2) => at_time_zone(args.remove(0), args.remove(0)),
        ("date_trunc", 3) => {
            args[1] = coerce(args[1].clone(), Type::TimestampTz)?;
            Ok(with_checked_zone(overload::call(named(name), args)?, 2))
        }
        ("format", 1..) => format(args.remove(0), args),
        ("num_nulls", 1..) => count_nulls(args),
        ("num_nonnulls", 1..) => binary("-", integer(args.len() as i64), count_nulls(args)?),
        ("quote_literal", 1) => overload::call(named(name), vec![cast(args.remove(0), Type::Text)?]),
        ("quote_nullable", 1) => resolve("coalesce", vec![resolve("quote_literal", args)?, text("NULL")]),
        ("format_type", 2) => {
            let oid = cast(coerce(args.remove(0), Type::Oid)?, Type::Int8)?;
            let modifier = resolve("coalesce", vec![coerce(args.remove(0), Type::Int4)?, integer(-1)])?;
            resolve("format type", vec![oid, modifier])
        }
        ("date", 1) => cast(args.remove(0), Type::Date),
        ("to_timestamp", _) => Ok(Expr { ty: Type::TimestampTz, ..overload::call(named(name), args)? }),
        ("to_char", 2) if matches!(args[0].ty, Type::Date | Type::TimestampTz) => {
            overload::call(named("to_char in zone"), [args, vec![zone_argument()]].concat())
        }
        ("make_interval", ..7) => resolve(name, [args, vec![integer(0)]].concat()),
        // Unlike `substring`, it takes no pattern.
        ("substr", 2) => resolve("substring", vec![args.remove(0), coerce(args.remove(0), Type::Int4)?]),
        ("mod", 2) => overload::call(Function::Modulo, args),
        ("round" | "trunc", 2) => {
            // The places decide the result's scale, if they are known.
            let places = fold(args.remove(1));
            overload::call(named(name), vec![args.remove(0), places])
        }
        // PostGIS is usually installed in that schema, and dumps name it.
        _ if name.starts_with("public.st_") => resolve(&name["public.".len()..], args),
        _ => overload::call(named(usual_name(name, args.len())), args),
    }
}

fn usual_name(name: &str, arity: usize) -> &str {
    match (name, arity) {
        ("ceiling", _) => "ceil",
        ("char_length" | "character_length", _) => "length",
        ("st_geometryfromtext", _) => "st_geomfromtext",
        ("st_geographyfromtext", _) => "st_geogfromtext",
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

/// `expr IN (list)`. An item is a constant here if all columns that it reads are the same for all rows, as `is_fixed` says.
pub fn in_list(expr: Expr, list: Vec<Expr>, is_fixed: impl Fn(usize) -> bool) -> Result<Expr> {
    // PostgreSQL converts the constants to their common type with the value, if there are several, and compares any other
    // item by itself. That matters where it rounds a constant to a `real`, and for the type that a quoted one is read as.
    let is_constant = |item: &Expr| item.columns().into_iter().all(&is_fixed);
    let constants: Vec<Expr> = list.iter().filter(|item| is_constant(item)).cloned().collect();
    let common = (constants.len() > 1).then(|| common_type(&[vec![expr.clone()], constants].concat()).ok()).flatten();
    let (own, is_quoted) = (expr.ty, is_unknown(&expr));
    let convert = |item: Expr| match common.filter(|_| is_constant(&item)) {
        Some(Type::Float4) => coerce(item, Type::Float4),
        Some(ty) if ty.is_numeric() && is_unknown(&item) => cast_to_numeric(item),
        Some(ty) if is_unknown(&item) || is_quoted && is_instant(ty) => coerce(item, ty),
        None if is_unknown(&item) && is_instant(own) => coerce(item, own),
        _ => Ok(item),
    };
    equals_any(expr, list.into_iter().map(convert).collect::<Result<_>>()?)
}

/// Whether `expr = item` holds for any item.
pub(super) fn equals_any(expr: Expr, mut list: Vec<Expr>) -> Result<Expr> {
    if list.len() == 1 {
        return binary("=", expr, list.remove(0));
    }
    let (mut expr, mut list) = (plain(expr)?, list.into_iter().map(plain).collect::<Result<Vec<_>>>()?);
    // A `real` is compared with any other number in `double precision`.
    let has = |is_wanted: fn(Type) -> bool| list.iter().chain([&expr]).any(|it| is_wanted(it.ty));
    let widens_reals = has(|ty| ty == Type::Float4) && has(|ty| ty != Type::Float4 && width(ty).is_some());
    if is_unknown(&expr) && (widens_reals || has(is_instant) && list.iter().any(|item| item.ty != list[0].ty)) {
        // It takes the type of each item in turn.
        let each = list.into_iter().map(|item| binary("=", expr.clone(), item));
        return Ok(Expr::call(Function::Or, each.collect::<Result<_>>()?, Type::Bool));
    }
    if widens_reals {
        let is_real = expr.ty == Type::Float4;
        let read = |item: Expr| if is_real && is_unknown(&item) { coerce(item, Type::Float4) } else { Ok(item) };
        list = list.into_iter().map(read).collect::<Result<_>>()?;
        expr = coerce(expr, Type::Float8)?;
    }
    let narrowed = list.into_iter().map(|item| exactly_as(&item, expr.ty).unwrap_or(item)).collect();
    Ok(Expr::call(Function::In, unify_to_compare([vec![expr], narrowed].concat())?, Type::Bool))
}

fn of_one_type(function: Function, args: Vec<Expr>) -> Result<Expr> {
    let ty = common_type(&args)?;
    Ok(Expr::call(function, unify(args)?, ty))
}

fn nullif(value: Expr, unless: Expr) -> Result<Expr> {
    use Type::*;
    let is_exact = |arg: &Expr| matches!(arg.ty, Int2 | Int4 | Int8) || arg.ty.is_numeric() || is_unknown(arg);
    if (value.ty.is_numeric() || unless.ty.is_numeric()) && is_exact(&value) && is_exact(&unless) {
        // The result keeps its places, whatever those of the other number are.
        let value = cast_to_numeric(value)?;
        let (kept, unless) = (value.ty, exactly_as(&unless, value.ty).unwrap_or(unless));
        let args = unify_to_compare(vec![value, unless])?;
        let ty = args[0].ty;
        return cast(Expr::call(Function::Named("nullif".to_owned()), args, ty), kept);
    }
    // PostgreSQL compares within these families without converting, so the result keeps the first type.
    let kept = match (value.ty, unless.ty) {
        (Int2 | Int4 | Int8, Int2 | Int4 | Int8) => Some(value.ty),
        (Float4 | Date | Timestamp | TimestampTz, _) => Some(value.ty),
        _ => None,
    };
    if matches!((value.ty, unless.ty), (Date | Timestamp, TimestampTz)) && !is_in_utc() {
        // A local time that the clocks skip would not come back from its instant.
        let (ty, unless) = (value.ty, super::nested::array(vec![unless])?);
        let args = vec![cast(value, Timestamp)?, unless, zone_argument()];
        return cast(Expr::call(Function::Named("nullif in zone".to_owned()), args, Timestamp), ty);
    }
    let (value, unless) = comparable(value, unless)?;
    let ty = value.ty;
    cast(Expr::call(Function::Named("nullif".to_owned()), vec![value, unless], ty), kept.unwrap_or(ty))
}

pub(super) fn text(text: &str) -> Expr {
    Expr::literal(Value::Text(text.to_owned()), Type::Text)
}

pub(super) fn integer(value: i64) -> Expr {
    Expr::literal(Value::Int(value), Type::Int4)
}

/// Combines the parts with an operator in a balanced tree, so that many arguments do not make a deep expression.
fn balanced(op: &str, mut parts: Vec<Expr>) -> Result<Expr> {
    if parts.len() == 1 {
        return Ok(parts.remove(0));
    }
    let later = parts.split_off(parts.len() / 2);
    binary(op, balanced(op, parts)?, balanced(op, later)?)
}

fn count_nulls(args: Vec<Expr>) -> Result<Expr> {
    let is_null = |arg| cast(Expr::call(Function::IsNull, vec![arg], Type::Bool), Type::Int4);
    balanced("+", args.into_iter().map(is_null).collect::<Result<_>>()?)
}

/// Implements `format`. The template must be a constant, and may use only `%s`, `%I`, `%L` and `%%`.
fn format(template: Expr, args: Vec<Expr>) -> Result<Expr> {
    let unsupported =
        || Code::NotSupported.error("format takes only a constant template, with %s, %I, %L and %% in it");
    let ExprKind::Literal(Value::Text(template)) = fold(template).kind else { return Err(unsupported()) };
    let (mut parts, mut args, mut rest) = (Vec::new(), args.into_iter(), &*template);
    while let Some((before, after)) = rest.split_once('%') {
        let mut next = || output(args.next().ok_or(Code::InvalidParameter.error("too few arguments for format()"))?);
        let part = match after.bytes().next() {
            Some(b'%') => text("%"),
            Some(b's') => next()?,
            Some(b'L') => resolve("quote_nullable", vec![next()?])?,
            Some(b'I') => {
                let name = next()?;
                let reached = resolve("coalesce", vec![name.clone(), text("")])?;
                let refusal = resolve("refuse if reached", vec![reached, text("NULL can't be formatted as a name")])?;
                resolve("coalesce", vec![resolve("quote_ident", vec![name])?, refusal])?
            }
            _ => return Err(unsupported()),
        };
        parts.extend([text(before), part]);
        rest = &after[1..];
    }
    concat([parts, vec![text(rest)]].concat())
}

/// A value's text as a client would see it. That differs from a cast to `text` only for a boolean, which is `t` and not
/// `true`.
fn output(arg: Expr) -> Result<Expr> {
    if arg.ty == Type::Bool { resolve("boolout", vec![arg]) } else { cast(arg, Type::Text) }
}

/// Concatenates texts, and skips those that are NULL.
fn concat(parts: Vec<Expr>) -> Result<Expr> {
    balanced("||", parts.into_iter().map(|part| resolve("coalesce", vec![part, text("")])).collect::<Result<_>>()?)
}

/// Implements `concat_ws`. It puts the separator before every part that is not NULL, and then removes the first
/// separator.
fn concat_with(separator: Expr, parts: Vec<Expr>) -> Result<Expr> {
    let simple = !matches!(fold(separator.clone()).kind, ExprKind::Call(..));
    Code::NotSupported.unless(simple, "the separator of concat_ws must be a constant or a column")?;
    let parts = parts.into_iter().map(|part| binary("||", separator.clone(), output(part)?)).collect::<Result<_>>()?;
    let start = binary("+", resolve("length", vec![separator])?, integer(1))?;
    resolve("substring", vec![concat(parts)?, start])
}

/// Implements `extract`. A constant field decides the result's scale, and an invalid one is refused at once.
fn extract(args: Vec<Expr>) -> Result<Expr> {
    let mut call = overload::call(Function::Named("extract".to_owned()), args)?;
    if let ExprKind::Call(_, args) = &call.kind
        && let ExprKind::Literal(Value::Text(field)) = &args[0].kind
        && !is_watching()
    {
        let scale = field.parse::<Field>()?.scale();
        call.ty = numeric(if args[1].ty == Type::Date { 0 } else { scale });
    }
    Ok(call)
}

/// `timestamp AT TIME ZONE zone`, which adds the zone to a type without one and takes it from a type with one.
fn at_time_zone(zone: Expr, at: Expr) -> Result<Expr> {
    let (at, ty, name, op) = match at.ty {
        Type::Timestamp => (at, Type::TimestampTz, "local_to_utc", "-"),
        _ => (coerce(at, Type::TimestampTz)?, Type::Timestamp, "utc_to_local", "+"),
    };
    // The zone is named here, so the session's plays no part.
    in_time_zone(Zone::utc(), || {
        let shifted = match &zone.kind {
            ExprKind::Literal(Value::Text(name)) if name.eq_ignore_ascii_case("utc") => at,
            _ if zone.ty == Type::Interval => binary(op, at, zone)?,
            ExprKind::Literal(Value::Text(known)) if !is_watching() => {
                known.parse().and_then(Zone::checked).and_then(|_| resolve(name, vec![zone.clone(), at]))?
            }
            _ => with_checked_zone(resolve(name, vec![zone, at])?, 0),
        };
        cast(shifted, ty)
    })
}
