//! JSON as text: `json`, which is kept as it was written, and the reading and printing of `jsonb`.
//!
//! `serde_json` checks the syntax and finds where each value ends. Numbers are never converted to floats.

use std::borrow::Cow;
use std::{fmt, io};

use freshet_plan::{Type, Value};
use freshet_rows::array::{List, interruptible};
use freshet_rows::jsonb::{self, Jsonb, Kind, Number};
use serde::de::{Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::number::split_digits;
use super::{invalid, print_in};
use crate::{Code, Result, Zone};

/// The deepest nesting that is accepted when `jsonb` is parsed. Each level scans its text once more, so the depth
/// multiplies the cost.
pub(crate) const DEPTH_MAX: usize = 100;
/// How many digits a number may have on either side of the point, since `1e999999` would be printed in full.
const NUMBER_DIGITS_MAX: i64 = 1000;

/// Text that is known to be one JSON value.
#[derive(Clone, Copy, Debug)]
pub struct JsonText<'a>(pub(crate) &'a str);

impl<'a> JsonText<'a> {
    /// Checks the syntax, and drops the spaces around the value.
    pub fn new(text: &'a str) -> Result<Self> {
        serde_json::from_str::<&RawValue>(text).map(|raw| Self(raw.get())).map_err(|_| invalid(text, Type::Json))
    }

    /// The bytes of a value of the type `json`.
    pub(crate) fn stored(bytes: &'a [u8]) -> Self {
        Self(str::from_utf8(bytes).expect("JSON is text").trim_ascii())
    }

    pub(crate) fn kind(self) -> Kind {
        match self.0.as_bytes()[0] {
            b'{' => Kind::Object,
            b'[' => Kind::Array,
            b'"' => Kind::String,
            b't' => Kind::True,
            b'f' => Kind::False,
            b'n' => Kind::Null,
            _ => Kind::Number,
        }
    }

    /// An array's elements. It is empty for any other value.
    pub(crate) fn elements(self) -> Vec<Self> {
        serde_json::Deserializer::from_str(self.0).deserialize_seq(Elements).unwrap_or_default()
    }

    /// An object's keys and values as they were written, including repeated keys. It is empty for any other value.
    pub(crate) fn members(self) -> Result<Vec<(Cow<'a, str>, Self)>> {
        let members = serde_json::Deserializer::from_str(self.0).deserialize_map(Members).unwrap_or_default();
        interruptible(members.into_iter())
            .map(|(key, value)| Ok((Self(key.get()).unquoted()?, Self(value.get()))))
            .collect()
    }

    /// A string's contents, or any other value's text.
    pub(crate) fn unquoted(self) -> Result<Cow<'a, str>> {
        let Some(inside) = self.0.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) else {
            return Ok(self.0.into());
        };
        if !inside.contains('\\') {
            return Ok(inside.into());
        }
        let text: String = serde_json::from_str(self.0).map_err(|_| invalid(self.0, Type::Json))?;
        Code::UntranslatableCharacter.unless(!text.contains('\0'), "\\u0000 cannot be converted to text")?;
        Ok(text.into())
    }

    /// Appends the value's `jsonb` encoding to `out`.
    fn encode(self, depth: usize, out: &mut Vec<u8>) -> Result<()> {
        Code::LimitExceeded.unless(depth <= DEPTH_MAX, "jsonb can be nested 100 levels deep")?;
        announce_growth(out.len(), out.capacity());
        match self.kind() {
            Kind::String => jsonb::put_string(out, &self.unquoted()?),
            Kind::Number => jsonb::put_number(out, &number(self.0)?),
            Kind::Array => {
                let elements = self.elements();
                jsonb::put_head(out, Kind::Array, elements.len());
                for element in elements {
                    element.encode(depth + 1, out)?;
                }
            }
            Kind::Object => {
                let mut members = self.members()?;
                jsonb::sort_members(&mut members);
                jsonb::put_head(out, Kind::Object, members.len());
                for (key, value) in members {
                    jsonb::put_string(out, &key);
                    value.encode(depth + 1, out)?;
                }
            }
            constant => out.push(constant as u8),
        }
        Ok(())
    }
}

/// To be called before each value is added to a buffer. Numbers such as `1e999` make it far larger than their source, so
/// it announces when a large one is about to double.
#[inline]
fn announce_growth(len: usize, capacity: usize) {
    const UNANNOUNCED_BYTES_MAX: usize = 1 << 20;
    if len > UNANNOUNCED_BYTES_MAX && capacity - len <= 2 * NUMBER_DIGITS_MAX as usize {
        freshet_limits::before_allocating(capacity);
    }
}

struct Elements;

impl<'de> Visitor<'de> for Elements {
    type Value = Vec<JsonText<'de>>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Self::Value, A::Error> {
        let elements = std::iter::from_fn(|| array.next_element::<&RawValue>().transpose());
        interruptible(elements).map(|raw| Ok(JsonText(raw?.get()))).collect()
    }
}

struct Members;

impl<'de> Visitor<'de> for Members {
    type Value = Vec<(&'de RawValue, &'de RawValue)>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        interruptible(std::iter::from_fn(|| map.next_entry().transpose())).collect()
    }
}

/// Reads JSON text as the bytes of a `jsonb`.
pub fn jsonb(text: &str) -> Result<Vec<u8>> {
    let mut out = Vec::with_capacity(text.len());
    JsonText::new(text)?.encode(0, &mut out)?;
    Ok(out)
}

/// Parses a number, which must be valid in JSON's syntax.
fn number(text: &str) -> Result<Number> {
    let (whole, rest) = split_digits(text.trim_start_matches('-'));
    let (fraction, rest) = rest.strip_prefix('.').map_or(("", rest), split_digits);
    let shift = i64::from(rest.get(1..).map_or(0, |shift| shift.parse().unwrap_or(i32::MAX)));
    let written = [whole, fraction].concat();
    let significant = written.trim_start_matches('0');
    let exponent = significant.len() as i64 - fraction.len() as i64 + shift;
    let places = (fraction.len() as i64 - shift).max(0);
    let fits = exponent.max(places) <= NUMBER_DIGITS_MAX;
    Code::OutOfRange.unless(fits, "a number in jsonb can have 1,000 digits on either side of the point")?;
    let digits = significant.trim_end_matches('0').as_bytes().to_vec();
    Ok(Number { is_negative: text.starts_with('-'), digits, exponent: exponent as i16, places: places as u16 })
}

fn write_number(number: &Number, out: &mut String) {
    let exponent = i64::from(number.exponent);
    let places = i64::from(number.places).max(number.digits.len() as i64 - exponent);
    let digit =
        |at: i64| usize::try_from(at).ok().and_then(|at| number.digits.get(at)).map_or('0', |it| char::from(*it));
    if number.is_negative {
        out.push('-');
    }
    out.extend(((exponent - 1).min(0)..exponent).map(digit));
    if places > 0 {
        out.push('.');
        out.extend((exponent..exponent + places).map(digit));
    }
}

/// A text as a JSON string.
pub(crate) fn quote(text: &str) -> String {
    serde_json::to_string(text).expect("any text is a JSON string")
}

/// Prints a `jsonb` value as PostgreSQL does, with a space after each comma and colon.
pub(crate) fn print_jsonb(value: Jsonb) -> String {
    struct Announced(Vec<u8>);
    impl io::Write for Announced {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            announce_growth(self.0.len(), self.0.capacity());
            self.0.write(bytes)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let mut out = Announced(Vec::with_capacity(value.0.len()));
    write_jsonb(value, &mut out).expect("a vector takes any bytes");
    String::from_utf8(out.0).expect("JSON is UTF-8")
}

/// Writes the text of a `jsonb` value, without ever holding all of it.
pub fn write_jsonb(value: Jsonb, out: &mut impl io::Write) -> io::Result<()> {
    // The containers around the next token, each with the number of its children that are still to come.
    let (mut open, mut number): (Vec<(Kind, usize)>, _) = (Vec::new(), String::new());
    for token in value.tokens() {
        if let Some((_, remaining)) = open.last_mut() {
            *remaining -= 1;
        }
        match token.kind() {
            Kind::Null => out.write_all(b"null")?,
            Kind::False => out.write_all(b"false")?,
            Kind::True => out.write_all(b"true")?,
            Kind::String => serde_json::to_writer(&mut *out, token.as_str().expect("it is a string"))?,
            Kind::Number => {
                number.clear();
                write_number(&token.as_number().expect("it is a number"), &mut number);
                out.write_all(number.as_bytes())?;
            }
            kind @ (Kind::Array | Kind::Object) => {
                out.write_all(if kind == Kind::Array { b"[" } else { b"{" })?;
                open.push((kind, token.child_count()));
                if token.child_count() > 0 {
                    continue;
                }
            }
        }
        while let Some((kind, _)) = open.pop_if(|(_, remaining)| *remaining == 0) {
            out.write_all(if kind == Kind::Array { b"]" } else { b"}" })?;
        }
        match open.last() {
            Some((Kind::Object, remaining)) if remaining % 2 == 1 => out.write_all(b": ")?,
            Some(_) => out.write_all(b", ")?,
            None => {}
        }
    }
    Ok(())
}

/// What `to_json` makes of any value.
pub(crate) fn to_json(value: &Value, ty: Type, zone: &Zone) -> String {
    let text = || print_in(value, ty, zone);
    match (value, ty) {
        (Value::Null, _) => "null".to_owned(),
        (Value::Bool(value), _) => value.to_string(),
        (Value::Float(bits), _) if f64::from_bits(*bits).is_finite() => text(),
        (
            _,
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric { .. } | Type::VarNumeric | Type::Json | Type::Jsonb,
        ) => text(),
        (Value::Bytes(bytes), Type::Array(element) | Type::Vector(element)) => {
            let items = List { bytes, element }.values().map(|item| to_json(&item, element.ty(), zone));
            format!("[{}]", items.collect::<Vec<_>>().join(","))
        }
        (Value::Bytes(bytes), Type::Geometry { .. }) => crate::shapes::to_json(freshet_geo::Shape::stored(bytes)),
        (_, Type::Timestamp | Type::TimestampTz) => {
            let text = text().replacen(' ', "T", 1);
            let has_only_hours = matches!(text.as_bytes(), [.., b'+' | b'-', _, _]);
            format!("\"{text}{}\"", if has_only_hours { ":00" } else { "" })
        }
        _ => quote(&text()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_row_fills_memory() {
        for number in ["1e999", "-1e-999", "0e-999", &format!("1.{}", "0".repeat(999))] {
            let stored = jsonb(&format!("[{number}, {number}, 7]")).unwrap();
            let printed = print_jsonb(Jsonb(&stored));
            assert!(printed.len() > 2000 && printed.len() < 8 * stored.len(), "{number}: {} bytes", stored.len());
            assert!(printed.ends_with(", 7]") && jsonb(&printed).unwrap() == stored);
        }
        let long = jsonb(&format!("1.{}", "0".repeat(999))).unwrap();
        assert_eq!(Jsonb(&long).canonical(), jsonb("1").unwrap());
    }
}
