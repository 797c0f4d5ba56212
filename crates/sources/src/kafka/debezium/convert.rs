//! Converts a value from Debezium's encoding to JSON that Freshet reads, and refuses one that its column would alter.

use std::borrow::Cow;

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE};
use freshet_formats::write_value;
use freshet_plan::{BinaryHandling, Column, Declared, TimestampUnit, Type, Value};
use freshet_scalar::calendar::{self, DAY, INFINITY, NEGATIVE_INFINITY};
use freshet_scalar::type_name;
use num_bigint::BigUint;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::encoding::Encoding;
use super::unit::{self, Connector};
use crate::kafka::avro::{decimal_text, temporal};
use crate::postgres::values;

/// The most bits that are written out as a text. A `bit varying` without a length claims two billion.
const BITS_MAX: u32 = 1 << 16;

/// The column that a value is for, and what else decides how the value is read.
#[derive(Clone, Copy)]
pub(super) struct Destination<'a> {
    pub ty: Type,
    pub declared: Option<&'a Declared>,
    pub is_key: bool,
    pub timestamp_unit: Option<TimestampUnit>,
    pub binary: Option<BinaryHandling>,
    pub connector: Connector,
}

/// A shape of PostGIS or MySQL.
#[derive(Deserialize)]
struct Geometry {
    wkb: String,
    srid: Option<i32>,
}

impl Destination<'_> {
    pub fn write(self, json: &str, encoding: &Encoding, out: &mut Vec<u8>) -> Result<(), String> {
        let items = |json| serde_json::from_str::<Vec<&RawValue>>(json).ok();
        let item_type = match (self.ty, encoding) {
            (Type::Array(element), _) => Some(element.ty()),
            // An array's items keep their meaning in a document or a text, too.
            (Type::Json | Type::Jsonb | Type::Text, Encoding::Array(items)) => {
                (!matches!(**items, Encoding::Text | Encoding::Plain)).then_some(Type::Json)
            }
            _ => None,
        };
        if let Some(ty) = item_type
            && let Some(items) = items(json)
        {
            out.push(b'[');
            for (index, item) in items.iter().enumerate() {
                if index > 0 {
                    out.push(b',');
                }
                Destination { ty, ..self }.write(item.get(), encoding.items(), out)?;
            }
            out.push(b']');
            return Ok(());
        }
        let start = out.len();
        if json == "null" {
            out.extend(json.bytes());
            return Ok(());
        }
        match self.convert(json, encoding)? {
            Some((value, ty)) => write_value(&value, ty, out),
            None => out.extend(json.bytes()),
        }
        if out[start..].trim_ascii() == b"null" {
            return Err("the document null can't be told from NULL in an array, in a key, or beside a CHECK or a generated column; declare the column as TEXT".to_owned());
        }
        self.check(str::from_utf8(&out[start..]).expect("JSON is UTF-8"))
    }

    /// `None` if Freshet can read the JSON as it is.
    fn convert(self, json: &str, encoding: &Encoding) -> Result<Option<(Value, Type)>, String> {
        let is_document = matches!(self.ty, Type::Json | Type::Jsonb);
        let is_temporal = matches!(self.ty, Type::Date | Type::Time | Type::Interval);
        Ok(Some(match (encoding, string(json)) {
            (_, None)
                if self.ty.as_shape().is_some()
                    && let Ok(Geometry { wkb, srid }) = serde_json::from_str(json) =>
            {
                let digits = String::from_iter(bytes(&wkb)?.iter().map(|byte| format!("{byte:02x}")));
                (Value::Text(format!("SRID={};{digits}", srid.unwrap_or(0))), Type::Text)
            }
            (Encoding::Decimal(scale), Some(text)) => self.number(decimal_text(&bytes(&text)?, (*scale).into())?),
            (Encoding::VariableDecimal, _) => self.number(variable_decimal(json)?),
            (Encoding::Unknown, None) if is_numeric(self.ty) && json.starts_with('{') => {
                self.number(variable_decimal(json)?)
            }
            (Encoding::Unsigned, None) if let Ok(signed) = json.parse::<i64>() => {
                self.number((signed as u64).to_string())
            }
            (Encoding::Bits(length), Some(text)) => self.bits(bytes(&text)?, *length)?,
            (Encoding::Bytes, Some(text)) => self.binary(bytes(&text)?),
            (Encoding::Days | Encoding::Count(..), None) if !is_numeric(self.ty) => self.count(json, encoding)?,
            (Encoding::Structured, _) if !is_document => {
                return Err(
                    "time.precision.mode=structured is not supported; choose another in the connector".to_owned()
                );
            }
            (Encoding::Unknown | Encoding::Text, Some(text)) if self.ty == Type::Bytea => {
                (Value::Bytes(self.text_as_bytes(&text, encoding)?), Type::Bytea)
            }
            // Debezium sends a JSON column as a string that holds the document.
            (Encoding::Unknown | Encoding::Text, Some(text)) if is_document => {
                (freshet_scalar::parse(&text, self.ty).map_err(|error| error.to_string())?, self.ty)
            }
            (Encoding::Unknown, Some(text)) if self.may_be_packed(&text) => {
                return Err(format!(
                    "{json} may be a decimal in base 64, whose scale only the event's schema gives; have the connector send \
                     schemas, or set its decimal.handling.mode=string and declare the scale that the source has"
                ));
            }
            (Encoding::Unknown, None) if is_temporal || matches!(self.ty, Type::Timestamp | Type::TimestampTz) => {
                let unit = unit::encoding(count(json)?, (self.ty, self.declared), self.timestamp_unit, self.connector)?;
                self.count(json, &unit)?
            }
            (Encoding::Plain, None) if is_temporal => {
                return Err(format!("the event's schema gives {json} no unit; declare the column as a number"));
            }
            // By default, MySQL's connector wraps the upper half of a BIGINT UNSIGNED around. Only that needs 20 digits.
            (Encoding::Unknown | Encoding::Plain, None)
                if self.connector == Connector::MySql
                    && self.ty == (Type::Numeric { precision: 20, scale: 0 })
                    && json.parse().is_ok_and(i64::is_negative) =>
            {
                return Err(format!(
                    "{json} may be a BIGINT UNSIGNED that has overflowed; set bigint.unsigned.handling.mode=precise in the \
                     connector, or declare a signed number as BIGINT"
                ));
            }
            _ => return Ok(None),
        }))
    }

    fn number(self, mut digits: String) -> (Value, Type) {
        if matches!(self.ty, Type::Int2 | Type::Int4 | Type::Int8 | Type::Bool) && digits.contains('.') {
            digits.truncate(digits.trim_end_matches('0').trim_end_matches('.').len());
        }
        match self.ty {
            Type::Json | Type::Jsonb => (Value::Bytes(digits.into()), Type::Json),
            _ => (Value::Text(digits), Type::Text),
        }
    }

    fn binary(self, bytes: Vec<u8>) -> (Value, Type) {
        let ty = if self.ty == Type::Uuid && bytes.len() == 16 { Type::Uuid } else { Type::Bytea };
        (Value::Bytes(bytes), ty)
    }

    fn bits(self, bytes: Vec<u8>, length: u32) -> Result<(Value, Type), String> {
        if self.ty == Type::Bytea {
            return Ok(self.binary(bytes));
        }
        let (number, is_number) = (BigUint::from_bytes_le(&bytes), is_numeric(self.ty) || self.ty == Type::Bool);
        if number.bits() > BITS_MAX.into() || length > BITS_MAX && !is_number {
            return Err("Debezium does not send how many bits it has; declare the column as BYTEA".to_owned());
        }
        if is_number {
            return Ok(self.number(number.to_string()));
        }
        let digits = number.to_str_radix(2);
        Ok((Value::Text("0".repeat((length as usize).saturating_sub(digits.len())) + &digits), Type::Text))
    }

    /// A string that stands for bytes.
    fn text_as_bytes(self, text: &str, encoding: &Encoding) -> Result<Vec<u8>, String> {
        let is_hex = || text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
        match self.binary {
            _ if text.starts_with("\\x") || text.is_empty() => bytes(text),
            Some(BinaryHandling::Hex) => bytes(&format!("\\x{text}")),
            Some(BinaryHandling::Base64UrlSafe) => {
                BASE64_URL_SAFE.decode(text).map_err(|_| "it is not base 64".to_owned())
            }
            Some(BinaryHandling::Base64) => bytes(text),
            Some(BinaryHandling::Bytes) if *encoding == Encoding::Unknown => bytes(text),
            Some(BinaryHandling::Bytes) => {
                Err("the event's schema says that it is a text; declare it as TEXT".to_owned())
            }
            None if *encoding == Encoding::Unknown
                && !is_hex()
                && let Ok(bytes) = bytes(text) =>
            {
                Ok(bytes)
            }
            None => {
                Err("the event does not say whether this string is base 64 or hexadecimal; create the table with the \
                         option binary_handling_mode, set as the connector's binary.handling.mode is"
                    .to_owned())
            }
        }
    }

    /// Whether a string for a number may be the bytes of a decimal. Some of those look like numbers, as `1234` does.
    fn may_be_packed(self, text: &str) -> bool {
        if !is_numeric(self.ty)
            || !text.len().is_multiple_of(4)
            || text == "Infinity"
            || BASE64_STANDARD.decode(text).is_err()
        {
            return false;
        }
        // With `decimal.handling.mode=string`, a number has no exponent or leading zero, and all places of its column.
        let are_digits = text.bytes().all(|byte| byte.is_ascii_digit());
        match self.ty {
            Type::Numeric { scale, .. } => scale > 0 || !are_digits || text.starts_with('0'),
            _ => !are_digits,
        }
    }

    /// A date, a time, a timestamp or an interval from its count.
    fn count(self, json: &str, encoding: &Encoding) -> Result<(Value, Type), String> {
        let count = count(json)?;
        let (ty, unit) = if let Encoding::Count(ty, unit) = encoding { (*ty, Some(*unit)) } else { (Type::Date, None) };
        let is_span = matches!(ty, Type::Time | Type::Interval);
        let fits = match self.ty {
            Type::Date | Type::Timestamp | Type::TimestampTz => !is_span,
            Type::Time | Type::Interval => is_span,
            other => matches!(other, Type::Text | Type::Json | Type::Jsonb),
        };
        if !fits {
            return Err(format!("the event's schema says that it has the type {}", type_name(ty)));
        }
        if self.is_key && unit == Some(TimestampUnit::Nanoseconds) && count % 1000 != 0 && infinity(count).is_none() {
            return Err(format!("the key {json} would lose its nanoseconds; declare it as BIGINT"));
        }
        let micros = match unit {
            None => return date(count),
            Some(TimestampUnit::Seconds) => count.checked_mul(1_000_000),
            Some(TimestampUnit::Milliseconds) => count.checked_mul(1000),
            Some(TimestampUnit::Microseconds) => Some(count),
            Some(TimestampUnit::Nanoseconds) => Some(calendar::round_nanos(count)),
        };
        match (infinity(count).filter(|_| !is_span), micros) {
            (Some(infinity), _) => Ok((Value::Int(infinity), ty)),
            (_, None) => Err("a date or time is out of range".to_owned()),
            // MySQL's times may be negative, or longer than a day.
            (_, Some(micros)) if is_span && self.ty != Type::Time => {
                Ok((Value::Interval { months: 0, days: 0, micros }, Type::Interval))
            }
            (_, Some(micros)) => temporal(micros, if is_span { Type::Time } else { ty }),
        }
    }

    /// Fails if the column would store another value than this JSON has. A key may not be rounded in any way, since two
    /// rows of the source could then become one. Another value may lose its nanoseconds, or be rounded to a float.
    fn check(self, json: &str) -> Result<(), String> {
        let has_no_zone = matches!(self.ty, Type::Date | Type::Time | Type::Timestamp);
        let may_round = match (self.ty, self.declared) {
            // Debezium sends a `char(n)` with its padding, and nothing tells that from spaces that count.
            (_, Some(Declared::Char(_))) => return Ok(()),
            (Type::Numeric { scale, .. }, _) => {
                let places = json.trim_matches('"').split_once('.').map_or(0, |(_, places)| places.len());
                places > scale.into() || json.contains(['e', 'E'])
            }
            (Type::Date, _) => json.contains(':'),
            (_, Some(Declared::Varchar(Some(_)))) => string(json).is_some_and(|text| text.ends_with(' ')),
            (_, declared) => matches!(declared, Some(Declared::Places(..6) | Declared::Name)),
        };
        let clock = json.split_once(':').filter(|_| has_no_zone);
        let offset = clock.and_then(|(_, rest)| rest.split_once(['+', '-']));
        if offset.is_some_and(|(_, offset)| offset.contains(|digit| ('1'..='9').contains(&digit))) {
            return Err(format!("{json} would lose its time zone; declare the column as TIMESTAMPTZ or TEXT"));
        }
        if !self.is_key && !may_round {
            return Ok(());
        }
        let text = string(json).unwrap_or(json.into());
        let text = match self.ty {
            // Debezium also writes a time as `04:00:00.500Z`.
            Type::Time if text.contains('.') => text.trim_end_matches(['Z', '0']).trim_end_matches('.'),
            Type::Time => text.trim_end_matches('Z'),
            _ => &text,
        };
        values::check_key(text, &Column { name: String::new(), ty: self.ty }, self.declared, false).map_err(|_| {
            let what = if self.is_key { "the key" } else { "the value" };
            format!("{what} {json} would be rounded or cut; give the column a type that holds it")
        })
    }
}

fn is_numeric(ty: Type) -> bool {
    matches!(
        ty,
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8 | Type::Numeric { .. } | Type::VarNumeric
    )
}

/// The text of a JSON string.
pub(super) fn string(json: &str) -> Option<Cow<'_, str>> {
    let inside = json.strip_prefix('"')?.strip_suffix('"')?;
    if inside.contains('\\') { serde_json::from_str(json).map(Cow::Owned).ok() } else { Some(inside.into()) }
}

/// Oracle's connector sends its intervals as floats.
fn count(json: &str) -> Result<i64, String> {
    let rounded = || freshet_scalar::text::decimal(json, 0).ok()?.units.try_into().ok();
    json.parse().ok().or_else(rounded).ok_or_else(|| "it is neither a date or a time nor a count of one".to_owned())
}

/// The infinite timestamp that a count stands for, in any unit. The first pair is that of PostgreSQL's JDBC driver.
pub(in crate::kafka) fn infinity(count: i64) -> Option<i64> {
    match count {
        9_223_372_036_825_200_000 | i64::MAX => Some(INFINITY),
        -9_223_372_036_832_400_000 | i64::MIN => Some(NEGATIVE_INFINITY),
        _ => None,
    }
}

/// A date from its days since 1970.
pub(in crate::kafka) fn date(days: i64) -> Result<(Value, Type), String> {
    match days {
        // The second is `i32::MAX` days after 2000, wrapped around, as the plug-in `decoderbufs` sends it.
        2_146_033_979 | -2_147_472_692 => Ok((Value::Int(INFINITY / DAY), Type::Date)),
        -2_147_472_691 => Ok((Value::Int(NEGATIVE_INFINITY / DAY), Type::Date)),
        _ => temporal(days, Type::Date),
    }
}

pub(super) fn variable_decimal(json: &str) -> Result<String, String> {
    #[derive(Deserialize)]
    struct VariableScale {
        scale: i64,
        value: String,
    }
    let VariableScale { scale, value } = serde_json::from_str(json).map_err(|_| "it is not a number")?;
    decimal_text(&bytes(&value)?, scale)
}

/// Decodes bytes from text. Kafka Connect's JSON has them in base 64, and JSON converted from Avro has them in
/// hexadecimal.
pub(super) fn bytes(text: &str) -> Result<Vec<u8>, String> {
    if text.starts_with("\\x") {
        freshet_scalar::text::bytea(text).map_err(|error| error.to_string())
    } else {
        BASE64_STANDARD.decode(text).map_err(|_| "it is not base 64".to_owned())
    }
}
