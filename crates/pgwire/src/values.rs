//! PostgreSQL's OIDs for types, and values in its text and binary formats.

use bytes::{Buf, BufMut};
use freshet_gateway::Result;
use freshet_plan::{Element, Expr, Type, Value};
use freshet_rows::array::{self, List};
use freshet_scalar::oid::{known_type, oid_of, split_named_oid, type_of};
use freshet_scalar::shapes;
use freshet_scalar::{Zone, calendar, parse, parse_in, print, print_in};
use freshet_sql::Parameter;

use super::refusal;

/// The first byte of a binary `jsonb`, whose text follows.
const JSONB_VERSION: u8 = 1;

/// The days from 1970 to 2000, which is the origin of dates and timestamps in the binary format.
const ORIGIN_DAYS: i64 = 10_957;
const NUMERIC_NEGATIVE: u16 = 0x4000;

pub fn oid_and_size(ty: Type) -> (u32, i16) {
    (oid_of(ty), if let Type::Array(_) = ty { -1 } else { known_type(ty).size })
}

/// A value's text in a session with this time zone. `None` for NULL.
pub fn encode_text(value: &Value, ty: Type, zone: &Zone) -> Option<Vec<u8>> {
    (*value != Value::Null).then(|| print_in(value, ty, zone).into_bytes())
}

/// A value's binary form. `None` for NULL.
pub fn encode(value: &Value, ty: Type) -> Option<Vec<u8>> {
    Some(match (value, ty) {
        (Value::Null, _) => return None,
        (Value::Bool(value), _) => vec![u8::from(*value)],
        (Value::Int(value), _) => as_sent(*value, ty).to_be_bytes()[8 - oid_and_size(ty).1 as usize..].to_vec(),
        (Value::Float(bits), Type::Float4) => (f64::from_bits(*bits) as f32).to_be_bytes().to_vec(),
        (Value::Float(bits), _) => bits.to_be_bytes().to_vec(),
        (Value::Numeric(_), _) | (_, Type::VarNumeric) => encode_numeric(&print(value, ty)),
        (Value::Text(text), _) => text.clone().into_bytes(),
        (_, Type::Jsonb) => [&[JSONB_VERSION], print(value, ty).as_bytes()].concat(),
        (Value::Bytes(bytes), Type::Array(element)) => encode_array(List { bytes, element }, 1),
        (Value::Bytes(bytes), Type::Vector(element)) => encode_array(List { bytes, element }, 0),
        (Value::Bytes(bytes), Type::NamedOid) => split_named_oid(bytes).0.to_be_bytes().to_vec(),
        (Value::Bytes(bytes), _) => bytes.clone(),
        (Value::Interval { months, days, micros }, _) => {
            [&micros.to_be_bytes()[..], &days.to_be_bytes(), &months.to_be_bytes()].concat()
        }
    })
}

/// Appends a field of a row or an item of an array: its length, or -1 for NULL, and its bytes.
pub fn put_field(out: &mut impl BufMut, field: Option<Vec<u8>>) {
    out.put_i32(field.as_ref().map_or(-1, |bytes| bytes.len() as i32));
    out.put_slice(&field.unwrap_or_default());
}

/// Reads a field that [`put_field`] wrote. The outer `None` means that the input is truncated, and the inner one is
/// NULL.
pub fn take_field<'a>(bytes: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match bytes.try_get_i32().ok()? {
        -1 => Some(None),
        length => bytes.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}

/// Encodes an array. The header has the number of dimensions, whether any item is NULL, and the items' type. Unless the
/// array is empty, its length and its first subscript follow, and then the items.
fn encode_array(list: List, first: u32) -> Vec<u8> {
    let items: Vec<_> = list.values().map(|item| encode(&item, list.element.ty())).collect();
    let head = [
        u32::from(!items.is_empty()),
        u32::from(items.contains(&None)),
        oid_of(list.element.ty()),
        items.len() as u32,
        first,
    ];
    let mut out = head[..if items.is_empty() { 3 } else { 5 }].iter().flat_map(|word| word.to_be_bytes()).collect();
    for item in items {
        put_field(&mut out, item);
    }
    out
}

fn decode_array(mut bytes: &[u8], element: Element) -> Option<Value> {
    let mut word = || bytes.try_get_u32().ok();
    let length = match (word()?, word()?, type_of(word()?)?) {
        (_, _, ty) if oid_of(ty) != oid_of(element.ty()) => return None,
        (0, ..) => 0,
        (1, ..) => word().filter(|_| matches!(word(), Some(0 | 1)))?,
        _ => return None,
    };
    let item = |_| take_field(&mut bytes)?.map_or(Some(Value::Null), |item| decode(item, element.ty()));
    let items = (0..length).map(item).collect::<Option<Vec<_>>>()?;
    bytes.is_empty().then(|| Value::Bytes(array::of_values(element, items)))
}

/// `-infinity` and `infinity` of a date or a timestamp, each as it is held here and as it is sent.
fn infinities(ty: Type) -> [(i64, i64); 2] {
    let (unit, greatest) = if ty == Type::Date { (calendar::DAY, i32::MAX.into()) } else { (1, i64::MAX) };
    [(calendar::NEGATIVE_INFINITY / unit, -greatest - 1), (calendar::INFINITY / unit, greatest)]
}

/// The integer that is sent for one of this type.
fn as_sent(value: i64, ty: Type) -> i64 {
    match infinities(ty).into_iter().find(|(held, _)| *held == value) {
        Some((_, sent)) if origin(ty) != 0 => sent,
        _ => value - origin(ty),
    }
}

fn origin(ty: Type) -> i64 {
    match ty {
        Type::Date => ORIGIN_DAYS,
        Type::Timestamp | Type::TimestampTz => ORIGIN_DAYS * calendar::DAY,
        _ => 0,
    }
}

/// Encodes a numeric as its number of digits, the weight of the first, the sign, the scale, and then the digits in base
/// 10,000.
fn encode_numeric(text: &str) -> Vec<u8> {
    let (sign, digits) = text.strip_prefix('-').map_or((0, text), |digits| (NUMERIC_NEGATIVE, digits));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let (before, after) = (whole.len().next_multiple_of(4), fraction.len().next_multiple_of(4));
    let padded = format!("{whole:0>before$}{fraction:0<after$}");
    let digits =
        padded.as_bytes().chunks(4).map(|four| four.iter().fold(0, |sum, digit| sum * 10 + u16::from(digit - b'0')));
    let head = [padded.len() as u16 / 4, before as u16 / 4 - 1, sign, fraction.len() as u16];
    head.into_iter().chain(digits).flat_map(u16::to_be_bytes).collect()
}

/// Decodes a binary numeric to text. `None` if it is malformed, NaN, or far too large.
fn decode_numeric(bytes: &[u8]) -> Option<String> {
    let words: Vec<u16> = bytes.as_chunks().0.iter().map(|word| u16::from_be_bytes(*word)).collect();
    let &[count, weight, sign @ (0 | NUMERIC_NEGATIVE), places, ref digits @ ..] = &words[..] else {
        return None;
    };
    let (weight, places) = (i32::from(weight as i16), usize::from(places));
    let digit =
        |place: i32| usize::try_from(weight - place).ok().and_then(|at| digits.get(at)).map_or(0, |digit| *digit);
    // Zeros need not be sent, but only so many may be left out as an exponent can stand for.
    let spelled_max = 4 * digits.len() + 1000;
    let is_short = places <= spelled_max && 4 * weight <= spelled_max as i32;
    let is_sound = usize::from(count) == digits.len() && is_short && digits.iter().all(|digit| *digit < 10_000);
    is_sound.then(|| {
        let spell =
            |places: std::ops::Range<i32>| places.rev().map(|place| format!("{:04}", digit(place))).collect::<String>();
        let (whole, fraction) = (spell(0..weight.max(0) + 1), spell(-(places.div_ceil(4) as i32)..0));
        format!("{}{whole}.{}", if sign == 0 { "" } else { "-" }, &fraction[..places])
    })
}

/// Decodes a parameter's value. One of unknown type stays text, which the statement reads like a quoted literal.
pub fn parameter(bytes: Option<&[u8]>, ty: Option<Type>, binary: bool, zone: &Zone) -> Result<Parameter> {
    let malformed = || refusal("22P03", "a parameter is malformed, or binary and of a type that Freshet lacks");
    let text = |bytes: &[u8]| match std::str::from_utf8(bytes) {
        Ok(text) if !text.contains('\0') => Ok(text.to_owned()),
        _ => Err(refusal("22021", "a parameter is not UTF-8, or has a zero byte")),
    };
    Ok(match (bytes, ty) {
        (None, None) => Parameter::Unknown(None),
        (None, Some(ty)) => Parameter::Typed(Value::Null, ty),
        (Some(_), None) if binary => return Err(malformed()),
        (Some(bytes), None) => Parameter::Unknown(Some(text(bytes)?)),
        (Some(bytes), Some(Type::Text)) => Parameter::Typed(Value::Text(text(bytes)?), Type::Text),
        (Some(bytes), Some(Type::Numeric { .. } | Type::VarNumeric)) => {
            let digits = if binary { decode_numeric(bytes).ok_or_else(malformed)? } else { text(bytes)? };
            let number = freshet_scalar::cast_to_numeric(Expr::literal(Value::Text(digits), Type::Text))?;
            Parameter::Typed(freshet_scalar::constant(&number)?, number.ty)
        }
        (Some(bytes), Some(ty)) if binary && ty.as_shape().is_some() => {
            Parameter::Typed(Value::Bytes(shapes::from_binary(bytes, ty)?), ty)
        }
        (Some(bytes), Some(ty)) if binary => Parameter::Typed(decode(bytes, ty).ok_or_else(malformed)?, ty),
        (Some(bytes), Some(ty)) => Parameter::Typed(parse_in(&text(bytes)?, ty, zone)?, ty),
    })
}

/// Reads a value's binary form. `None` if it is malformed.
pub fn decode(bytes: &[u8], ty: Type) -> Option<Value> {
    let size = oid_and_size(ty).1;
    if size >= 0 && bytes.len() != size as usize {
        return None;
    }
    let signed =
        |bytes: &[u8]| bytes[1..].iter().fold(i64::from(bytes[0] as i8), |high, low| high << 8 | i64::from(*low));
    Some(match ty {
        Type::Bool => Value::Bool(bytes[0] != 0),
        Type::Float4 => Value::Float(f64::from(f32::from_bits(signed(bytes) as u32)).to_bits()),
        Type::Float8 => Value::Float(signed(bytes) as u64),
        Type::Bytea | Type::Uuid => Value::Bytes(bytes.to_vec()),
        Type::Text | Type::Json => parse(str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'))?, ty).ok()?,
        Type::Jsonb => parse(str::from_utf8(bytes.strip_prefix(&[JSONB_VERSION])?).ok()?, ty).ok()?,
        Type::Numeric { .. } | Type::VarNumeric => parse(&decode_numeric(bytes)?, ty).ok()?,
        Type::Array(element) => decode_array(bytes, element)?,
        Type::Geometry { .. } | Type::Geography { .. } => Value::Bytes(shapes::from_binary(bytes, ty).ok()?),
        Type::Vector(_) => return None,
        Type::NamedOid | Type::Oid => parse(&(signed(bytes) as u32).to_string(), ty).ok()?,
        Type::Date | Type::Timestamp | Type::TimestampTz
            if let Some(end) = infinities(ty).into_iter().find(|(_, sent)| *sent == signed(bytes)) =>
        {
            Value::Int(end.0)
        }
        Type::Date => Value::Int(calendar::date(signed(bytes) + origin(ty)).ok()?.into()),
        Type::Time => Value::Int(Some(signed(bytes)).filter(|micros| (0..=calendar::DAY).contains(micros))?),
        Type::Timestamp | Type::TimestampTz => {
            Value::Int(calendar::timestamp(signed(bytes).checked_add(origin(ty))?).ok()?)
        }
        Type::Interval => {
            let (months, days) = (signed(&bytes[12..]) as i32, signed(&bytes[8..12]) as i32);
            // Printing and parsing the interval checks its range.
            let interval = Value::Interval { months, days, micros: signed(&bytes[..8]) };
            freshet_scalar::parse(&print(&interval, ty), ty).ok()?
        }
        _ => Value::Int(signed(bytes)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn infinite_times_are_sent_as_the_ends_of_the_integers() {
        for (text, ty, bytes) in [
            ("infinity", Type::Date, &i32::MAX.to_be_bytes()[..]),
            ("-infinity", Type::Date, &i32::MIN.to_be_bytes()),
            ("infinity", Type::TimestampTz, &i64::MAX.to_be_bytes()),
            ("-infinity", Type::Timestamp, &i64::MIN.to_be_bytes()),
        ] {
            let value = parse(text, ty).unwrap();
            assert_eq!(encode(&value, ty).unwrap(), bytes);
            assert_eq!(decode(bytes, ty), Some(value));
        }
    }
}
