//! Evaluates casts. `typing` decides which of them are allowed.

use freshet_plan::{Element, Type, Value, held_as_bytes};
use freshet_rows::array::{self, List};
use freshet_rows::jsonb::{self, Kind};
use freshet_rows::value_at;

use super::Operand;
use super::kernel::{
    AnyArray, Bool, Bytea, Call, Date, Float4, Float8, Geometry, Int2, Int4, Int8, Interval, Json, Jsonb, Memo,
    Numeric, Param, Text, Time, Timestamp, VarNumeric,
};
use super::magnitude;
use crate::builtins::{Integer, narrow_float, wrong_kind};
use crate::calendar::{self, DAY};
use crate::decimal::{DIGITS_MAX, scale_of};
use crate::oid::{named_oid, split_named_oid};
use crate::text::json::print_jsonb;
use crate::text::{decimal, float4, float8, parse_as_released, parse_with_any_zone};
use crate::{BigDecimal, Code, Decimal, Result, Zone, parse, print, shapes};

pub(super) fn can_fail(from: Type, to: Type) -> bool {
    match (from, to) {
        (_, Type::Text) | (Type::Bool, _) => false,
        (from, Type::GEOMETRY) if from.as_shape().is_some() => false,
        (from, to) if to.as_shape().is_some() => from.as_shape() != Some(to),
        (Type::Geometry { .. }, to) => to == Type::Jsonb,
        (Type::Array(from), Type::Array(to)) => can_fail(from.ty(), to.ty()),
        (Type::Oid | Type::NamedOid, _) => false,
        (Type::Int8, Type::Oid) => true,
        (Type::Text | Type::Json | Type::Jsonb, _) | (Type::Float8, Type::Float4) => true,
        (Type::VarNumeric, _) | (Type::Float4 | Type::Float8, Type::VarNumeric) => true,
        (Type::Numeric { .. } | Type::Float4 | Type::Float8, Type::Int2 | Type::Int4 | Type::Int8) => true,
        (_, Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric { .. }) => {
            scale_of(from) > scale_of(to)
                || magnitude::of_type(from).unwrap_or(DIGITS_MAX + 1) > magnitude::of_type(to).unwrap_or(0)
        }
        _ => false,
    }
}

/// Evaluates [`freshet_plan::Function::Cast`]. Only the plans of format 2 read a date or a time with it.
pub(super) fn cast(call: &Call) -> Operand {
    convert(call, parse_as_released)
}

pub(crate) fn revised(call: &Call) -> Operand {
    convert(call, |text, ty| parse_with_any_zone(text, ty, Zone::utc()))
}

fn convert(call: &Call, parse: impl Fn(&str, Type) -> Result<Value> + Copy) -> Operand {
    let arg = &call.args[0];
    macro_rules! each {
        (|$value:ident: $param:ty| $body:expr) => {{
            let read = <$param>::reader(arg, call.memo);
            call.rows(|row| read(row).and_then(|$value| Ok($body)))
        }};
    }
    let same = || Operand::new(arg.expanded(call.len), call.ty);
    match (arg.ty, call.ty) {
        (from, to) if from == to => same(),
        (Type::Bool, Type::Text) => each!(|value: Bool| if value { "true" } else { "false" }),
        (Type::Bool, _) => each!(|value: Bool| i32::from(value)),
        (from, Type::Text) => call.rows(|row| Ok(print(&value_at(&arg.array, row & arg.mask()), from))),
        (Type::Text, to @ held_as_bytes!()) => each!(|text: Text| bytes_of(parse(text, to)?)),
        (Type::Text, to) => each!(|text: Text| parse(text, to)?),
        (Type::Bytea, to) => each!(|bytes: Bytea| shapes::from_binary(bytes, to)?),
        (Type::Geometry { .. }, to @ (Type::Json | Type::Jsonb)) => {
            each!(|shape: Geometry| bytes_of(parse(&shapes::to_json(shape), to)?))
        }
        (from, to) if from.as_shape().is_some() && !can_fail(from, to) => same(),
        (from, to) if from.as_shape().is_some() => each!(|bytes: Bytea| shapes::convert(bytes.to_vec(), to)?),
        (Type::Json, to) => each!(|json: Json| bytes_of(parse(json.0, to)?)),
        (Type::Jsonb, Type::Json) => each!(|json: Jsonb| print_jsonb(json).into_bytes()),
        (Type::Jsonb, Type::VarNumeric) => each!(|json: Jsonb| bytes_of(from_jsonb(json, call.ty)?)),
        (Type::Jsonb, to) => each!(|json: Jsonb| from_jsonb(json, to)?),
        (Type::Vector(_), _) => same(),
        (Type::NamedOid | Type::Oid, Type::Int4) => each!(|bytes: Bytea| split_named_oid(bytes).0 as i32),
        (Type::NamedOid | Type::Oid, Type::Int8) => each!(|bytes: Bytea| i64::from(split_named_oid(bytes).0)),
        (Type::NamedOid, _) => each!(|bytes: Bytea| named_oid(split_named_oid(bytes).0, "")),
        (Type::Array(_), Type::Array(to)) => each!(|list: AnyArray| cast_items(list, to, parse)?),
        (Type::Int2, _) => from_integer(call, Int2::reader(arg, call.memo)),
        (Type::Int4, _) => from_integer(call, Int4::reader(arg, call.memo)),
        (Type::Int8, _) => from_integer(call, Int8::reader(arg, call.memo)),
        (Type::Float4, _) => from_float(call, Float4::reader(arg, call.memo), f32::DIGITS),
        (Type::Float8, _) => from_float(call, Float8::reader(arg, call.memo), f64::DIGITS),
        (from, Type::Int2) if from.is_numeric() => each!(|value: VarNumeric| i16::narrow(value.nearest_integer())?),
        (from, Type::Int4) if from.is_numeric() => each!(|value: VarNumeric| i32::narrow(value.nearest_integer())?),
        (from, Type::Int8) if from.is_numeric() => each!(|value: VarNumeric| i64::narrow(value.nearest_integer())?),
        (from, Type::Float4) if from.is_numeric() => each!(|value: VarNumeric| float4(&value.to_string())?),
        (from, Type::Float8) if from.is_numeric() => each!(|value: VarNumeric| to_float8(&value)?),
        (Type::VarNumeric, _) | (Type::Numeric { .. }, Type::VarNumeric) => each!(|value: VarNumeric| value),
        (Type::Numeric { scale: a, .. }, Type::Numeric { scale: b, .. }) if a == b && !can_fail(arg.ty, call.ty) => {
            same()
        }
        (Type::Numeric { .. }, _) => each!(|value: Numeric| value),
        (Type::Date, _) => each!(|days: Date| days * DAY),
        (Type::Time, _) => each!(|micros: Time| crate::Interval { months: 0, days: 0, micros }),
        (Type::Interval, _) => each!(|interval: Interval| interval.micros.rem_euclid(DAY)),
        (_, Type::Date) => each!(|micros: Timestamp| calendar::split(micros).0 as i32),
        (_, Type::Time) => each!(|at: Timestamp| (!calendar::is_infinite(at)).then(|| calendar::split(at).1)),
        (_, Type::Timestamp | Type::TimestampTz) => same(),
        (from, to) => unreachable!("no cast from {from:?} to {to:?}"),
    }
}

/// A number that is beyond all floats is an error, as its text would be.
#[inline]
fn to_float8(value: &BigDecimal) -> Result<f64> {
    let float = value.to_f64();
    if float.is_normal() || value.signum() == 0 { Ok(float) } else { float8(&value.to_string()) }
}

fn bytes_of(value: Value) -> Vec<u8> {
    let Value::Bytes(bytes) = value else { unreachable!("{value:?} is not held as bytes") };
    bytes
}

/// Casts a `jsonb` scalar to a boolean or a number.
fn from_jsonb(json: jsonb::Jsonb, to: Type) -> Result<Value> {
    match (json.kind(), to) {
        (kind @ (Kind::False | Kind::True), Type::Bool) => Ok(Value::Bool(kind == Kind::True)),
        (kind, Type::Bool) => Err(wrong_kind("a boolean", kind)),
        (Kind::Number, Type::Int2 | Type::Int4 | Type::Int8) => parse(&decimal(&print_jsonb(json), 0)?.to_string(), to),
        (Kind::Number, _) => parse(&print_jsonb(json), to),
        (kind, _) => Err(wrong_kind("a number", kind)),
    }
}

fn cast_items(list: List, to: Element, parse: impl Fn(&str, Type) -> Result<Value> + Copy) -> Result<Vec<u8>> {
    let items = Operand::new(list.column(), list.element.ty());
    let result = convert(
        &Call { len: items.array.len(), args: &[items], ty: to.ty(), memo: &Memo::new(), piece_bytes_max: usize::MAX },
        parse,
    );
    match result.failures.into_iter().next() {
        Some(failure) => Err(failure.error),
        None => Ok(array::of_column(to, &result.array)),
    }
}

fn from_integer<T: Into<i64>>(call: &Call, read: impl Fn(usize) -> Result<T>) -> Operand {
    let read = |row| read(row).map(Into::<i64>::into);
    match call.ty {
        Type::Bool => call.rows(|row| Ok(read(row)? != 0)),
        Type::Int2 => call.rows(|row| i16::narrow(read(row)?)),
        Type::Int4 => call.rows(|row| i32::narrow(read(row)?)),
        Type::Int8 => call.rows(read),
        Type::Oid => call.rows(|row| {
            let is_in_range = (i64::from(i32::MIN)..=i64::from(u32::MAX)).contains(&read(row)?);
            Code::OutOfRange.unless(is_in_range, "OID out of range")?;
            Ok(named_oid(read(row)? as u32, ""))
        }),
        Type::Float4 => call.rows(|row| Ok(read(row)? as f32)),
        Type::Float8 => call.rows(|row| Ok(read(row)? as f64)),
        Type::VarNumeric => call.rows(|row| read(row).map(BigDecimal::integer)),
        _ => call.rows(|row| read(row).map(Decimal::integer)),
    }
}

fn from_float<T: Into<f64>>(call: &Call, read: impl Fn(usize) -> Result<T>, digits: u32) -> Operand {
    let read = |row| read(row).map(Into::<f64>::into);
    let whole = |row| read(row).map(|value| if value.is_nan() { i128::MAX } else { value.round_ties_even() as i128 });
    match call.ty {
        Type::Int2 => call.rows(|row| i16::narrow(whole(row)?)),
        Type::Int4 => call.rows(|row| i32::narrow(whole(row)?)),
        Type::Int8 => call.rows(|row| i64::narrow(whole(row)?)),
        Type::Float4 => call.rows(|row| narrow_float(read(row)?)),
        Type::Float8 => call.rows(read),
        _ => call.rows(|row| BigDecimal::from_float(read(row)?, digits)),
    }
}
