//! Values as text, the way PostgreSQL reads and prints them with ISO dates. The time zone is UTC unless one is given.

pub(crate) mod array;
mod datetime;
mod expression;
mod interval;
pub(crate) mod json;
mod number;

use std::fmt::Write;

pub use array::array_items;
pub use datetime::{date, time, timestamp, timestamptz, write_date, write_time, write_timestamp};
use freshet_geo::{Modifier, Shape};
use freshet_plan::{Element, Type, Value};
use freshet_rows::array::List;
use freshet_rows::jsonb::{Jsonb, Kind};
pub use interval::{interval, interval_of_fields};
pub use json::{JsonText, write_jsonb};
pub(crate) use number::print_var_numeric;
pub use number::{decimal, float4, float8, integer, var_numeric};

pub use self::expression::{expression, literal, operand, symbol};
use crate::decimal::{DIGITS_MAX, scale_of};
use crate::error::quoted;
use crate::{Code, Decimal, Error, Interval, Result, Zone, calendar, oid, shapes};

/// The name that PostgreSQL's catalog gives the type.
pub fn type_name(ty: Type) -> String {
    match ty {
        Type::Numeric { precision, scale } if precision < DIGITS_MAX => format!("numeric({precision},{scale})"),
        Type::Array(element) => type_name(element.ty()) + "[]",
        Type::Geometry { modifier } | Type::Geography { modifier } => {
            format!("{}{}", family_name(ty), Modifier(modifier))
        }
        _ => family_name(ty),
    }
}

/// As [`type_name`], without a `numeric`'s precision and scale, or a shape's modifier.
pub fn family_name(ty: Type) -> String {
    let name = match ty {
        Type::Array(element) => return family_name(element.ty()) + "[]",
        Type::Bool => "boolean",
        Type::Int2 => "smallint",
        Type::Int4 => "integer",
        Type::Int8 => "bigint",
        Type::Float4 => "real",
        Type::Float8 => "double precision",
        Type::Numeric { .. } | Type::VarNumeric => "numeric",
        Type::Text => "text",
        Type::Bytea => "bytea",
        Type::Uuid => "uuid",
        Type::Geometry { .. } => "geometry",
        Type::Geography { .. } => "geography",
        Type::Date => "date",
        Type::Time => "time without time zone",
        Type::Timestamp => "timestamp without time zone",
        Type::TimestampTz => "timestamp with time zone",
        Type::Interval | Type::Json | Type::Jsonb | Type::Vector(_) | Type::NamedOid | Type::Oid => {
            oid::known_type(ty).name
        }
    };
    name.to_owned()
}

/// Reads a value as PostgreSQL reads a literal.
pub fn parse(text: &str, ty: Type) -> Result<Value> {
    parse_in(text, ty, Zone::utc())
}

/// Like [`parse`], but reads dates and times as the casts in the plans of format 2 do.
pub(crate) fn parse_as_released(text: &str, ty: Type) -> Result<Value> {
    let syntax = datetime::Syntax::Released;
    Ok(match ty {
        Type::Date => Value::Int(syntax.date(text)?.into()),
        Type::Time => Value::Int(syntax.time(text)?),
        Type::Timestamp => Value::Int(syntax.timestamp(text)?),
        Type::TimestampTz => Value::Int(syntax.timestamptz(text)?),
        Type::Array(element @ (Element::Date | Element::Time | Element::Timestamp | Element::TimestampTz)) => {
            let bytes = &array::parse_array(text, Element::Text, Zone::utc())?;
            let read =
                |item| if let Value::Text(item) = item { parse_as_released(&item, element.ty()) } else { Ok(item) };
            let items = List { bytes, element: Element::Text }.values().map(read);
            Value::Bytes(freshet_rows::array::of_values(element, items.collect::<Result<Vec<_>>>()?))
        }
        _ => parse(text, ty)?,
    })
}

/// Reads a value as it stands in a JSON document. A string is read as its text would be, unless the type is JSON itself.
/// A JSON array gives an array.
pub fn from_json(json: JsonText, ty: Type) -> Result<Value> {
    match (json.kind(), ty) {
        (Kind::Null, _) => Ok(Value::Null),
        (_, Type::Json | Type::Jsonb) => parse(json.0, ty),
        (Kind::Array, Type::Array(element)) => array::array_from_json(json, element).map(Value::Bytes),
        (Kind::Object, Type::Array(_)) => Err(invalid(json.0, ty)),
        _ => parse(&json.unquoted()?, ty),
    }
}

/// Like [`parse`], but a `timestamptz` whose text has no zone is taken to be in `zone`.
pub fn parse_in(text: &str, ty: Type, zone: &Zone) -> Result<Value> {
    if matches!(ty, Type::TimestampTz | Type::Array(Element::TimestampTz)) {
        check_zones(text)?;
    }
    parse_with_any_zone(text, ty, zone)
}

/// Fails unless the zones in the text of a `timestamptz`, or of an array of them, are [checked](Zone::checked) ones.
pub(crate) fn check_zones(text: &str) -> Result<()> {
    // Only a POSIX rule can fail, and that has a comma.
    if !text.contains(',') {
        return Ok(());
    }
    let times = array_items(text).unwrap_or_else(|_| vec![Some(text.to_owned())]);
    let mut zones = times.iter().flatten().filter_map(|time| time.trim_ascii().rsplit_once(' ')?.1.parse().ok());
    zones.try_for_each(|zone| Zone::checked(zone).map(drop))
}

/// Like [`parse_in`], but without [`check_zones`], as the casts in stored plans read a text.
pub(crate) fn parse_with_any_zone(text: &str, ty: Type, zone: &Zone) -> Result<Value> {
    Ok(match ty {
        Type::Bool => Value::Bool(boolean(text)?),
        Type::Int2 => Value::Int(integer::<i16>(text, ty)?.into()),
        Type::Int4 => Value::Int(integer::<i32>(text, ty)?.into()),
        Type::Int8 => Value::Int(integer(text, ty)?),
        Type::Float4 => Value::Float(f64::from(float4(text)?).to_bits()),
        Type::Float8 => Value::Float(float8(text)?.to_bits()),
        Type::Numeric { precision, scale } => Value::Numeric(decimal(text, scale)?.fit(precision, scale)?),
        Type::VarNumeric => Value::Bytes(var_numeric(text)?),
        Type::Text => Value::Text(text.to_owned()),
        Type::Bytea => Value::Bytes(bytea(text)?),
        Type::Uuid => Value::Bytes(uuid(text)?.to_vec()),
        Type::Date => Value::Int(date(text)?.into()),
        Type::Time => Value::Int(time(text)?),
        Type::Timestamp => Value::Int(timestamp(text)?),
        Type::TimestampTz if zone.is_utc() || datetime::has_zone(text) => {
            Value::Int(datetime::Syntax::Current.timestamptz(text)?)
        }
        Type::TimestampTz => Value::Int(zone.to_utc(timestamp(text)?)?),
        Type::Json => JsonText::new(text).map(|_| Value::Bytes(text.into()))?,
        Type::Jsonb => Value::Bytes(json::jsonb(text)?),
        Type::Geometry { .. } | Type::Geography { .. } => {
            Value::Bytes(shapes::convert(freshet_geo::from_text(text)?, ty)?)
        }
        Type::Array(element) => Value::Bytes(array::parse_array(text, element, zone)?),
        Type::Vector(element) => {
            let items = text.split_ascii_whitespace().map(|item| parse(item, element.ty()));
            Value::Bytes(freshet_rows::array::of_values(element, items.collect::<Result<Vec<_>>>()?))
        }
        Type::Oid => Value::Bytes(oid::named_oid(integer(text, ty)?, "")),
        // Only a number is accepted, because resolving a name to its OID would need the catalog.
        Type::NamedOid => Value::Bytes(oid::named_oid(integer(text, ty)?, text)),
        Type::Interval => {
            let Interval { months, days, micros } = interval(text)?;
            Value::Interval { months, days, micros }
        }
    })
}

/// Formats a value as PostgreSQL sends it to a client. NULL has no text form there, and is printed as `NULL`.
pub fn print(value: &Value, ty: Type) -> String {
    print_in(value, ty, Zone::utc())
}

/// Like [`print()`], for a session in this time zone.
pub fn print_in(value: &Value, ty: Type, zone: &Zone) -> String {
    let ascii = |write: &dyn Fn(&mut Vec<u8>)| {
        let mut bytes = Vec::new();
        write(&mut bytes);
        String::from_utf8(bytes).expect("dates and times are ASCII")
    };
    match (value, ty) {
        (Value::Null, _) => "NULL".to_owned(),
        (Value::Bool(value), _) => if *value { "t" } else { "f" }.to_owned(),
        (Value::Int(days), Type::Date) => ascii(&|out| write_date(*days, out)),
        (Value::Int(micros), Type::Time) => ascii(&|out| write_time(*micros, out)),
        (Value::Int(micros), Type::Timestamp) => ascii(&|out| write_timestamp(*micros, b' ', out)),
        (Value::Int(micros), Type::TimestampTz) if calendar::is_infinite(*micros) => print(value, Type::Timestamp),
        (Value::Int(micros), Type::TimestampTz) => {
            let offset = zone.offset_at(*micros).unwrap_or(0);
            let clock = ascii(&|out| write_time(offset.abs(), out));
            let clock = clock.strip_suffix(":00:00").or(clock.strip_suffix(":00")).unwrap_or(&clock);
            ascii(&|out| write_timestamp(micros + offset, b' ', out)) + if offset < 0 { "-" } else { "+" } + clock
        }
        (Value::Int(value), _) => value.to_string(),
        (Value::Float(bits), Type::Float4) => number::print_float(f64::from_bits(*bits) as f32, f32::DIGITS),
        (Value::Float(bits), _) => number::print_float(f64::from_bits(*bits), f64::DIGITS),
        (Value::Bytes(bytes), Type::VarNumeric) => print_var_numeric(bytes),
        (Value::Numeric(units), _) => Decimal { units: *units, scale: scale_of(ty) }.to_string(),
        (Value::Text(text), _) => text.clone(),
        (Value::Bytes(bytes), Type::Uuid) => [0..4, 4..6, 6..8, 8..10, 10..16].map(|part| hex(&bytes[part])).join("-"),
        (Value::Bytes(bytes), Type::Json) => String::from_utf8_lossy(bytes).into_owned(),
        (Value::Bytes(bytes), Type::Jsonb) => json::print_jsonb(Jsonb(bytes)),
        (Value::Bytes(bytes), Type::Array(element)) => array::print_array(List { bytes, element }, zone),
        (Value::Bytes(bytes), Type::Vector(element)) => {
            List { bytes, element }.values().map(|item| print(&item, element.ty())).collect::<Vec<_>>().join(" ")
        }
        (Value::Bytes(bytes), Type::Oid) => oid::split_named_oid(bytes).0.to_string(),
        (Value::Bytes(bytes), Type::NamedOid) => oid::split_named_oid(bytes).1.to_owned(),
        (Value::Bytes(bytes), Type::Geometry { .. } | Type::Geography { .. }) => {
            freshet_geo::to_hex(Shape::stored(bytes))
        }
        (Value::Bytes(bytes), _) => format!("\\x{}", hex(bytes)),
        (&Value::Interval { months, days, micros }, _) => Interval { months, days, micros }.to_string(),
    }
}

/// The SQL keywords that must be quoted to be used as names.
pub fn keywords() -> impl Iterator<Item = &'static str> {
    include_str!("keywords.txt").split_ascii_whitespace()
}

/// A name as SQL, in quotes if it needs them.
pub fn quote_identifier(name: &str) -> String {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_')
        && name.starts_with(|first: char| !first.is_ascii_digit())
        && keywords().all(|keyword| keyword != name);
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

/// Text as an SQL constant.
pub fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\'', "''").replace('\\', "\\\\"))
}

fn invalid(text: &str, ty: Type) -> Error {
    let is_temporal = matches!(ty, Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval);
    let code = if is_temporal { Code::InvalidDatetime } else { Code::InvalidText };
    code.error(format!("invalid input syntax for type {}: {}", family_name(ty), quoted(text)))
}

/// Parses a boolean. As in PostgreSQL, any unambiguous prefix of `true`, `yes`, `on`, `false`, `no` or `off` is
/// accepted, and so are `1` and `0`.
pub fn boolean(text: &str) -> Result<bool> {
    let word = text.trim_ascii();
    let abbreviates = |full: &str| full.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
    match (
        ["true", "yes", "on", "1"].into_iter().any(abbreviates),
        ["false", "no", "off", "0"].into_iter().any(abbreviates),
    ) {
        (yes, no) if yes != no => Ok(yes),
        _ => Err(invalid(text, Type::Bool)),
    }
}

/// Parses a UUID, with or without hyphens and braces.
pub fn uuid(text: &str) -> Result<[u8; 16]> {
    let bare = text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).unwrap_or(text);
    let bytes = unhex(bare.bytes().filter(|byte| *byte != b'-'));
    bytes.and_then(|bytes| bytes.try_into().ok()).ok_or_else(|| invalid(text, Type::Uuid))
}

/// Parses a `bytea`. That is either `\x` followed by hexadecimal digits, or the text's own bytes, with `\\` and octal
/// escapes.
pub fn bytea(text: &str) -> Result<Vec<u8>> {
    if let Some(digits) = text.strip_prefix("\\x") {
        return unhex(digits.bytes()).ok_or_else(|| invalid(text, Type::Bytea));
    }
    let (mut bytes, mut rest) = (Vec::new(), text.as_bytes());
    loop {
        let (byte, after) = match rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', after @ ..] => (b'\\', after),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', after @ ..] => {
                ((a - b'0') << 6 | (b - b'0') << 3 | (c - b'0'), after)
            }
            [b'\\', ..] => return Err(invalid(text, Type::Bytea)),
            [byte, after @ ..] => (*byte, after),
        };
        bytes.push(byte);
        rest = after;
    }
}

pub(crate) fn hex(bytes: &[u8]) -> String {
    bytes.iter().fold(String::with_capacity(2 * bytes.len()), |mut text, byte| {
        let _ = write!(text, "{byte:02x}");
        text
    })
}

fn unhex(digits: impl Iterator<Item = u8>) -> Option<Vec<u8>> {
    let mut nibbles = digits.map(|digit| char::from(digit).to_digit(16));
    let mut bytes = Vec::new();
    while let Some(high) = nibbles.next() {
        bytes.push((high? << 4 | nibbles.next()??) as u8);
    }
    Some(bytes)
}
