//! Constants and the names of types.

use freshet_plan::{Element, Expr, Function, Type, Value};
use freshet_scalar as scalar;
use sqlparser::ast::{self, CharacterLength, DataType, DateTimeField, ExactNumberInfo, TimezoneInfo};

use crate::rel::exprs::{as_literal, boolean, integer, null, text};
use crate::syntax::builtin_name;
use crate::{Condition, Error, Result};

/// The type with this name.
pub fn data_type(written: &DataType) -> Result<Type> {
    use DataType as D;
    Ok(match written {
        D::Bool | D::Boolean => Type::Bool,
        D::SmallInt(None) | D::Int2(None) => Type::Int2,
        D::Int(None) | D::Integer(None) | D::Int4(None) => Type::Int4,
        D::BigInt(None) | D::Int8(None) => Type::Int8,
        D::Real | D::Float4 | D::Float(ExactNumberInfo::Precision(..=24)) => Type::Float4,
        D::DoublePrecision | D::Float8 | D::Float(_) | D::Double(ExactNumberInfo::None) => Type::Float8,
        D::Numeric(digits) | D::Decimal(digits) | D::Dec(digits) => match *digits {
            ExactNumberInfo::None => Type::VarNumeric,
            ExactNumberInfo::Precision(precision) => numeric(precision, 0)?,
            ExactNumberInfo::PrecisionAndScale(precision, scale) => numeric(precision, scale)?,
        },
        D::Text | D::Varchar(_) | D::CharacterVarying(_) | D::CharVarying(_) | D::Char(_) | D::Character(_) => {
            Type::Text
        }
        D::Bytea => Type::Bytea,
        D::Uuid => Type::Uuid,
        D::JSON => Type::Json,
        D::JSONB => Type::Jsonb,
        _ if let Some(item) = item_type(written) => scalar::nested::array_type(data_type(item)?)?,
        D::Date => Type::Date,
        D::Time(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Time,
        D::Timestamp(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Timestamp,
        D::Timestamp(..) => Type::TimestampTz,
        D::Interval { fields: None, precision: None } => Type::Interval,
        D::Custom(name, words)
            if let Some(ty) = scalar::shapes::named(builtin_name(name).trim_start_matches("public."), words) =>
        {
            ty?
        }
        D::Custom(name, modifiers) if modifiers.is_empty() => match builtin_name(name).as_str() {
            "numeric" => Type::VarNumeric,
            // Access lists are always NULL in the system catalog, so any type will do.
            "aclitem" => Type::Text,
            name => named_type(name).ok_or_else(|| unsupported_type(written))?,
        },
        _ => return Err(unsupported_type(written)),
    })
}

/// The item type, if this is an array type. As in PostgreSQL, the brackets may be repeated and their sizes mean
/// nothing.
pub fn item_type(written: &DataType) -> Option<&DataType> {
    let DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) = written else { return None };
    item_type(item).or(Some(item))
}

/// The type with this internal name in PostgreSQL, such as `int4`. The name also serves as a function that casts to the
/// type. An array type's name begins with `_`.
pub fn named_type(name: &str) -> Option<Type> {
    let known = |name: &str| scalar::oid::KNOWN_TYPES.iter().find(|known| known.name == name).map(|known| known.ty);
    name.strip_prefix('_').map_or_else(|| known(name), |item| known(item)?.array())
}

fn unsupported_type(written: &DataType) -> Error {
    Error::unsupported(format_args!("type {written}")).hint(
        "The types are boolean, smallint, integer, bigint, real, double precision, numeric, text, bytea, uuid, date, \
         time, timestamp, timestamptz, interval, json, jsonb, arrays of these, geometry and geography.",
    )
}

fn numeric(precision: u64, scale: i64) -> Result<Type> {
    match (u8::try_from(precision), u8::try_from(scale)) {
        (Ok(precision @ 1..=38), Ok(scale)) if scale <= precision => Ok(Type::Numeric { precision, scale }),
        _ => Err(Condition::INVALID_PARAMETER.error("a numeric has 1 to 38 digits, and no more places than digits")),
    }
}

/// An explicit cast, which also truncates text to a given length and rounds a time to a given precision.
pub fn cast(expr: Expr, written: &DataType) -> Result<Expr> {
    use DataType as D;
    let ty = data_type(written)?;
    let mut expr = scalar::cast(expr, ty)?;
    if ty == Type::Text && as_literal(&expr).is_some() {
        // A bare literal would take its type from its context. Constant folding removes this cast once all types are
        // settled.
        expr = Expr::call(Function::Cast, vec![expr], ty);
    }
    let first =
        |expr: Expr, length: u64| scalar::resolve("left", vec![expr, integer(length.try_into().unwrap_or(i32::MAX))]);
    let cast = match *written {
        D::Char(None) | D::Character(None) => first(expr, 1)?,
        D::Custom(ref name, _) if builtin_name(name) == "char" => {
            Expr::call(Function::Named("first byte".to_owned()), vec![expr], ty)
        }
        _ if super::declared(written) == Some(freshet_plan::Declared::Name) => super::padding::as_name(expr),
        D::Custom(..) if super::declared(written).is_some() => super::padding::with_own_length(expr),
        D::Varchar(length)
        | D::CharacterVarying(length)
        | D::CharVarying(length)
        | D::Char(length)
        | D::Character(length) => match length {
            Some(CharacterLength::IntegerLength { length, .. }) => first(expr, length)?,
            _ => expr,
        },
        D::Timestamp(Some(places), _) | D::Time(Some(places), _) => round_seconds(expr, places)?,
        _ if item_type(written).is_some_and(|item| item.to_string().contains('('))
            && !matches!(ty, Type::Array(Element::Numeric { .. })) =>
        {
            return Err(Error::unsupported(format_args!("a cast to {written}")).hint("Leave out the length."));
        }
        _ => expr,
    };
    Ok(if super::declared(written).is_some_and(|it| it.is_padded()) { super::padding::trimmed(cast) } else { cast })
}

/// Rounds the seconds of a time, a timestamp or an interval to this many decimal places.
pub(super) fn round_seconds(expr: Expr, places: u64) -> Result<Expr> {
    if places >= 6 {
        return Ok(expr);
    }
    Ok(scalar::resolve("round seconds", vec![expr, integer(10_i32.pow(6 - places as u32))])?)
}

pub fn literal(written: &ast::Expr) -> Result<Expr> {
    match written {
        ast::Expr::Value(constant) => value(&constant.value),
        ast::Expr::TypedString(typed) => cast(value(&typed.value.value)?, &typed.data_type),
        ast::Expr::Interval(written) => interval(written),
        ast::Expr::Cast { expr, data_type, .. } if matches!(**expr, ast::Expr::Value(_)) => {
            cast(literal(expr)?, data_type)
        }
        _ => Err(Condition::SYNTAX.error("a constant is needed here")),
    }
}

fn value(written: &ast::Value) -> Result<Expr> {
    use ast::Value as V;
    match written {
        V::Number(digits, _) => Ok(scalar::number(digits)?),
        // Such a constant is a `char(n)`, which only matters if it has trailing spaces.
        V::NationalStringLiteral(value) if value.ends_with(' ') => {
            Ok(super::padding::constant(text(value), Some(freshet_plan::Declared::Char(None))))
        }
        V::SingleQuotedString(value)
        | V::EscapedStringLiteral(value)
        | V::UnicodeStringLiteral(value)
        | V::NationalStringLiteral(value) => Ok(text(value)),
        V::DollarQuotedString(quoted) => Ok(text(&quoted.value)),
        V::Boolean(value) => Ok(boolean(*value)),
        V::Null => Ok(null(Type::Text)),
        _ => Err(Error::unsupported(format_args!("the constant {written}"))),
    }
}

/// `INTERVAL 'text' [field [TO field]]`, whose fields say how to read the text and how much of it to keep.
fn interval(written: &ast::Interval) -> Result<Expr> {
    use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
    let amount = scalar::fold(scalar::cast(literal(&written.value)?, Type::Text)?);
    let (first, last) = match (&written.leading_field, &written.last_field) {
        (None, _) => return Ok(scalar::cast(amount, Type::Interval)?),
        (Some(only @ (Year | Month | Day | Hour | Minute | Second)), None) => (None, only),
        (Some(first @ Year), Some(last @ Month))
        | (Some(first @ Day), Some(last @ (Hour | Minute | Second)))
        | (Some(first @ Hour), Some(last @ (Minute | Second)))
        | (Some(first @ Minute), Some(last @ Second)) => (Some(first.to_string()), last),
        // PostgreSQL would take the word for the column's name, and the number for seconds.
        _ => {
            return Err(Condition::SYNTAX
                .error(format!("syntax error: {written} has a field that an interval can't have"))
                .hint("Put the unit inside the quotes, as in INTERVAL '2 weeks'."));
        }
    };
    let places = match (written.leading_precision, written.fractional_seconds_precision) {
        (None, places) => places,
        (places, None) if first.is_none() && *last == Second => places,
        _ => return Err(Error::unsupported("a precision on another field than the seconds")),
    };
    let Some(Value::Text(amount)) = as_literal(&amount) else { return Ok(null(Type::Interval)) };
    let scalar::Interval { months, days, micros } =
        scalar::text::interval_of_fields(amount, first.as_deref(), &last.to_string())?;
    round_seconds(Expr::literal(Value::Interval { months, days, micros }, Type::Interval), places.unwrap_or(6))
        .map(scalar::fold)
}
