//! Which types can be converted to which others, and in which contexts.

use freshet_plan::{Element, Expr, ExprKind, Function, Type, Value};
use freshet_rows::Codec;

use super::nested::{array_type, plain};
use super::zoned::{is_in_utc, zoned_cast};

use crate::decimal::{COMPUTED_SCALE_MAX, DIGITS_MAX, numeric, scale_of, with_scale};
use crate::text::{self, family_name};
use crate::{BigDecimal, Code, Result, constant};

/// Where a cast is allowed. Each context also allows those of the contexts before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Context {
    Implicit,
    Assignment,
    Explicit,
}

/// A numeric type's rank. A type is implicitly converted only to types of the same or a higher rank.
pub(super) fn width(ty: Type) -> Option<u8> {
    match ty {
        Type::Int2 => Some(0),
        Type::Int4 => Some(1),
        Type::Int8 => Some(2),
        Type::Numeric { .. } | Type::VarNumeric => Some(3),
        Type::Float4 => Some(4),
        Type::Float8 => Some(5),
        _ => None,
    }
}

fn context(from: Type, to: Type) -> Option<Context> {
    use Type::*;
    if let (Some(from), Some(to)) = (width(from), width(to)) {
        return Some(if from <= to { Context::Implicit } else { Context::Assignment });
    }
    match (from, to) {
        _ if from == to => Some(Context::Implicit),
        (Array(from), Array(to)) => context(from.ty(), to.ty()),
        (Vector(from), Array(to)) if from == to => Some(Context::Implicit),
        (NamedOid | Int2 | Int4 | Int8, Oid) => Some(Context::Implicit),
        (NamedOid | Oid, Int4 | Int8) => Some(Context::Assignment),
        (Bytea | Geometry { .. }, Geometry { .. }) => Some(Context::Implicit),
        // PostGIS has this implicit. Here a text may mirror a `geography`, which would then be measured in degrees.
        (Text, Geometry { .. }) => Some(Context::Assignment),
        (Bytea | Geometry { .. } | Geography { .. }, Geography { .. }) => Some(Context::Implicit),
        (Geometry { .. } | Geography { .. }, Bytea) => Some(Context::Assignment),
        (Geography { .. }, Geometry { .. }) | (Geometry { .. }, Json | Jsonb) => Some(Context::Explicit),
        (Json, Jsonb) | (Jsonb, Json) => Some(Context::Assignment),
        (Jsonb, _) if to == Bool || width(to).is_some() => Some(Context::Explicit),
        (Date, Timestamp | TimestampTz) | (Timestamp, TimestampTz) | (Time, Interval) => Some(Context::Implicit),
        (Timestamp | TimestampTz, Date | Time | Timestamp) | (Interval, Time) | (_, Text) => Some(Context::Assignment),
        (Text, _) | (Bool, Int4) | (Int4, Bool) => Some(Context::Explicit),
        _ => None,
    }
}

pub(super) fn widens(from: Type, to: Type) -> bool {
    context(from, to) == Some(Context::Implicit)
}

pub(super) fn is_instant(ty: Type) -> bool {
    matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz)
}

pub(super) fn is_literal(expr: &Expr) -> bool {
    matches!(expr.kind, ExprKind::Literal(_))
}

pub(super) fn is_unknown(expr: &Expr) -> bool {
    expr.ty == Type::Text && is_literal(expr)
}

/// A number as written in SQL: an `integer` if it fits one, else a `bigint`, else a `numeric`.
pub fn number(text: &str) -> Result<Expr> {
    if let Ok(value) = text.parse::<i64>() {
        return Ok(Expr::literal(
            Value::Int(value),
            if i32::try_from(value).is_ok() { Type::Int4 } else { Type::Int8 },
        ));
    }
    numeric_literal(text)
}

/// A `numeric` constant. It has a fixed scale unless it is so long that few operations on it would fit one.
fn numeric_literal(text: &str) -> Result<Expr> {
    let bytes = text::var_numeric(text)?;
    let value = BigDecimal::read(&bytes);
    let is_short = value.exponent() <= (DIGITS_MAX - COMPUTED_SCALE_MAX).into();
    Ok(match (value.small_units(), u8::try_from(value.scale())) {
        (Some(units), Ok(scale @ ..=COMPUTED_SCALE_MAX)) if is_short => {
            Expr::literal(Value::Numeric(units), numeric(scale))
        }
        _ => Expr::literal(Value::Bytes(bytes), Type::VarNumeric),
    })
}

/// `CAST(expr AS ty)`.
pub fn cast(expr: Expr, ty: Type) -> Result<Expr> {
    let from = expr.ty;
    convert(expr, ty, Context::Explicit).unwrap_or_else(|| {
        Err(Code::CannotCoerce.error(format!("cannot cast type {} to {}", family_name(from), family_name(ty))))
    })
}

/// Converts a value that is used as a `numeric`. It keeps its places, in a fixed scale if that is known.
pub fn cast_to_numeric(expr: Expr) -> Result<Expr> {
    let ty = if expr.ty.is_numeric() { expr.ty } else { numeric_for(&expr)? };
    cast(expr, ty)
}

fn numeric_for(expr: &Expr) -> Result<Type> {
    Ok(match (&expr.kind, expr.ty) {
        (ExprKind::Literal(Value::Text(text)), _) => numeric_literal(text)?.ty,
        (ExprKind::Literal(Value::Null), _) | (_, Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric { .. }) => {
            numeric(scale_of(expr.ty))
        }
        _ => Type::VarNumeric,
    })
}

/// Converts a value that is used where `ty` is expected.
pub fn coerce(expr: Expr, ty: Type) -> Result<Expr> {
    expect(expr, ty, Context::Implicit)
}

/// Converts a value that is stored in a column of type `ty`.
pub fn assign(expr: Expr, ty: Type) -> Result<Expr> {
    expect(expr, ty, Context::Assignment)
}

fn expect(expr: Expr, ty: Type, allowed: Context) -> Result<Expr> {
    let from = expr.ty;
    convert(expr, ty, allowed).unwrap_or_else(|| {
        Err(Code::DatatypeMismatch.error(format!("expected type {}, not {}", family_name(ty), family_name(from))))
    })
}

fn convert(expr: Expr, ty: Type, allowed: Context) -> Option<Result<Expr>> {
    if expr.ty == ty {
        return Some(Ok(expr));
    }
    if let ExprKind::Literal(Value::Text(text)) = &expr.kind
        && let Some(read) = super::watch::watched(text, ty)
    {
        return Some(Ok(read));
    }
    let (literal, unknown) = (is_literal(&expr), is_unknown(&expr));
    if !unknown && context(expr.ty, ty)? > allowed {
        return None;
    }
    if let (ExprKind::Call(Function::Named(name), args), Type::Time) = (&expr.kind, ty)
        && (name == "to_timestamp" && args.len() == 2 && is_in_utc()
            || name == "to_timestamp in zone" && is_time_of_day(&args[1]))
    {
        return Some(Ok(Expr::call(Function::Named("to_time".to_owned()), args[..2].to_vec(), ty)));
    }
    let item = |ty| if let Type::Array(element) = ty { element.ty() } else { ty };
    let reads_time = item(expr.ty) == Type::Text && (is_instant(item(ty)) || item(ty) == Type::Time);
    let function = if reads_time { Function::Named("cast v2".to_owned()) } else { Function::Cast };
    let expr = match (expr.ty, reads_time && item(ty) == Type::TimestampTz) {
        (texts, true) => Expr::call(Function::Named("checked zones".to_owned()), vec![expr], texts),
        (_, false) => expr,
    };
    let cast = zoned_cast(&expr, ty).unwrap_or_else(|| Expr::call(function, vec![expr], ty));
    Some(match literal.then(|| constant(&cast)) {
        Some(Ok(value)) => Ok(Expr::literal(value, ty)),
        Some(Err(error)) if unknown => Err(error),
        _ => Ok(cast),
    })
}

/// The type that all of these can become, as for the branches of a `CASE` or a `UNION`.
pub fn common_type(exprs: &[Expr]) -> Result<Type> {
    common_type_for(Use::Shown, exprs)
}

/// What becomes of values that are converted to one type.
#[derive(Clone, Copy, PartialEq)]
enum Use {
    /// Each `numeric` must keep its scale.
    Shown,
    /// A `numeric` may gain zeros.
    Compared,
}

fn common_type_for(usage: Use, exprs: &[Expr]) -> Result<Type> {
    let mut known = exprs.iter().filter(|expr| !is_unknown(expr)).map(|expr| expr.ty);
    let Some(first) = known.next() else { return Ok(Type::Text) };
    let ty = known.try_fold(first, |a, b| match (widens(b, a), widens(a, b)) {
        (true, _) => Ok(a),
        (_, true) => Ok(b),
        _ => Err(Code::DatatypeMismatch.error(format!(
            "types {} and {} cannot be matched",
            family_name(a),
            family_name(b)
        ))),
    })?;
    if let Type::Array(Element::Numeric { .. } | Element::VarNumeric) = ty {
        let item = |expr: &Expr| match expr.ty {
            Type::Array(element) => Expr::column(0, element.ty()),
            _ => Expr::column(0, Type::VarNumeric),
        };
        return array_type(common_type_for(usage, &exprs.iter().map(item).collect::<Vec<_>>())?);
    }
    if let Some(plain) = ty.as_shape().filter(|_| exprs.iter().any(|expr| expr.ty != ty)) {
        return Ok(plain);
    }
    if !ty.is_numeric() || exprs.iter().all(|expr| expr.ty == ty) {
        return Ok(ty);
    }
    let present = exprs.iter().filter(|expr| !is_unknown(expr) || expr.kind != ExprKind::Literal(Value::Null));
    let types = present.map(numeric_for).collect::<Result<Vec<_>>>()?;
    let scale = types.iter().copied().map(scale_of).max().unwrap_or(0);
    let keeps_scales = usage == Use::Compared || types.iter().all(|ty| scale_of(*ty) == scale);
    Ok(if keeps_scales { with_scale(scale, types.into_iter()) } else { Type::VarNumeric })
}

/// Converts all of these to their [`common_type`].
pub fn unify(exprs: Vec<Expr>) -> Result<Vec<Expr>> {
    let ty = common_type(&exprs)?;
    exprs.into_iter().map(|expr| coerce(expr, ty)).collect()
}

/// Like [`unify`], for values that are only compared with each other.
pub fn unify_to_compare(exprs: Vec<Expr>) -> Result<Vec<Expr>> {
    let ty = common_type_for(Use::Compared, &exprs)?;
    exprs.into_iter().map(|expr| coerce(expr, ty)).collect()
}

/// Converts two values to a type in which they compare. Where there is a choice, a column is left as it is.
pub fn comparable(left: Expr, right: Expr) -> Result<(Expr, Expr)> {
    let (left, right) = (plain(left)?, plain(right)?);
    if let Some(right) = exactly_as(&right, left.ty).filter(|_| !is_unknown(&left)) {
        return Ok((left, right));
    }
    if let Some(left) = exactly_as(&left, right.ty).filter(|_| !is_unknown(&right)) {
        return Ok((left, right));
    }
    let pair = [left, right];
    let ty = match (common_type_for(Use::Compared, &pair)?, pair.each_ref().map(|expr| expr.ty)) {
        // In UTC both types have the same values. Cast the `timestamptz` side, because it is nearly always computed
        // from `now()`, and the other side is then left as a plain column.
        (_, [Type::Timestamp, Type::TimestampTz] | [Type::TimestampTz, Type::Timestamp]) if is_in_utc() => {
            Type::Timestamp
        }
        (Type::Json, _) => {
            return Err(Code::DatatypeMismatch.error("json values cannot be compared; cast them to jsonb"));
        }
        (Type::Float4, [a, b]) if a != b && !pair.iter().any(is_unknown) => Type::Float8,
        (ty, _) => ty,
    };
    let [left, right] = pair;
    Ok((cast(left, ty)?, cast(right, ty)?))
}

/// Converts a literal to another exact number type, or to another date or timestamp type. Returns `None` if that would
/// change its value.
pub(super) fn exactly_as(literal: &Expr, ty: Type) -> Option<Expr> {
    let is_exact = |ty| width(ty).is_some_and(|width| Some(width) <= self::width(numeric(DIGITS_MAX)));
    let related = is_exact(literal.ty) && is_exact(ty) || is_instant(literal.ty) && is_instant(ty) && is_in_utc();
    if !(is_literal(literal) && related) {
        return None;
    }
    let converted = cast(literal.clone(), ty).ok().filter(is_literal)?;
    let key = |expr: &Expr| constant(expr).map(|value| Codec::keys(&[expr.ty]).encode_values(&[value]));
    (key(&cast(converted.clone(), literal.ty).ok()?).ok()? == key(literal).ok()?).then_some(converted)
}

/// Whether a template has neither a year nor an offset, so that the time which it reads is the same in every zone.
fn is_time_of_day(template: &Expr) -> bool {
    matches!(&template.kind, ExprKind::Literal(Value::Text(template))
        if !["Y", "TZ", "OF"].iter().any(|pattern| template.to_uppercase().contains(pattern)))
}
