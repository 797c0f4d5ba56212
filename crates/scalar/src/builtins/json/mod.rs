//! Functions that read `json` and `jsonb`, and functions that build them from other values.
//!
//! A set-returning function is implemented as a function that returns an array of its rows. Such a builtin has `rows`
//! in its name.

mod change;

use std::borrow::Cow;
use std::str::FromStr;

use freshet_plan::{Element, Value};
use freshet_rows::array::{self, List};
use freshet_rows::jsonb::{self, Kind};

pub(super) use self::change::FUNCTIONS as JSONB_ONLY;
use super::arrays::{texts, texts_in};
use super::{Builtin, Zone};
use crate::eval::kernel::{Any, Int4, Json, JsonArray, Jsonb, JsonbArray, Parsed, Text, TextArray, Word};
use crate::text::json::{JsonText, print_jsonb, quote, to_json};
use crate::{Code, Error, Result};

/// Declares the functions that exist for both `json` and `jsonb`. `typing` strips the prefix `json_` or `jsonb_` from a
/// name before it looks for one of these.
macro_rules! readers {
    ($($table:ident: $ty:ty, $array:ty;)*) => {$(
        pub(super) const $table: &[Builtin] = builtins! {
            partial "->"(json: $ty, key: Text) -> $ty = json.member(key)?.map(Document::bytes);
            total "->"(json: $ty, index: Int4) -> $ty = json.element(index).map(Document::bytes);
            partial "->>"(json: $ty, key: Text) -> Text = text_of(json.member(key)?)?;
            partial "->>"(json: $ty, index: Int4) -> Text = text_of(json.element(index))?;
            partial "#>"(json: $ty, path: TextArray) -> $ty = json.at_path(path)?.map(Document::bytes);
            partial "#>>"(json: $ty, path: TextArray) -> Text = text_of(json.at_path(path)?)?;
            partial "json record"(json: $ty) -> $ty = json.as_object().map(|_| json.bytes())?;
            total "json typeof"(json: $ty) -> Text = kind_name(json.kind());
            partial "json array_length"(json: $ty) -> Int4 = json.as_array()?.len() as i32;
            partial "json element rows"(json: $ty) -> $array = documents(json.as_array()?);
            partial "json key rows"(json: $ty) -> TextArray = texts(json.as_object()?.into_iter().map(|(key, _)| Some(key)));
            partial "json member rows"(json: $ty) -> $array = Document::pairs(json.as_object()?);
        };
    )*};
}

readers! {
    JSON: Json, JsonArray;
    JSONB: Jsonb, JsonbArray;
}

pub(super) const BUILDERS: &[Builtin] = builtins! {
    total "to_json"(value: Any, zone: Parsed<Zone>) -> Json = to_json(&value.0, value.1, &zone).into_bytes();
    total "json array"(elements: JsonArray, separator: Text) -> Json = json_array(elements, separator).into_bytes();
    partial "json object"(keys: JsonArray, values: JsonArray, spacing: Word<Spacing>) -> Json = object(keys, values, spacing)?.into_bytes();
};

/// What `json` and `jsonb` have in common.
trait Document<'a>: Copy {
    const ELEMENT: Element;

    fn bytes(self) -> &'a [u8];

    fn kind(self) -> Kind;

    /// An array's elements. It is empty for any other value.
    fn elements(self) -> Vec<Self>;

    /// An object's keys and values. It is empty for any other value.
    fn members(self) -> Result<Vec<(Cow<'a, str>, Self)>>;

    /// A string's contents, or any other value as JSON.
    fn unquoted(self) -> Result<Cow<'a, str>>;

    /// The JSON array of a key and a value.
    fn pair(key: &str, value: Self) -> Vec<u8>;

    fn member(self, key: &str) -> Result<Option<Self>> {
        Ok(self.members()?.into_iter().rfind(|(other, _)| other == key).map(|(_, value)| value))
    }

    fn element(self, index: i32) -> Option<Self> {
        nth(&self.elements(), index)
    }

    fn at_path(self, path: List) -> Result<Option<Self>> {
        texts_in(path)
            .try_fold(Some(self), |found, step| found.zip(step).map_or(Ok(None), |(found, step)| found.at_step(&step)))
    }

    fn at_step(self, step: &str) -> Result<Option<Self>> {
        // Each step may read all the rest of the document.
        freshet_limits::interruption_point();
        Ok(match self.kind() {
            Kind::Object => self.member(step)?,
            Kind::Array => step.trim_ascii_start().parse().ok().and_then(|index| self.element(index)),
            _ => None,
        })
    }

    fn as_array(self) -> Result<Vec<Self>> {
        if self.kind() == Kind::Array { Ok(self.elements()) } else { Err(wrong_kind("an array", self.kind())) }
    }

    fn as_object(self) -> Result<Vec<(Cow<'a, str>, Self)>> {
        if self.kind() == Kind::Object { self.members() } else { Err(wrong_kind("an object", self.kind())) }
    }

    fn pairs(members: Vec<(Cow<'a, str>, Self)>) -> Vec<u8> {
        array::of_values(Self::ELEMENT, members.into_iter().map(|(key, value)| Value::Bytes(Self::pair(&key, value))))
    }
}

impl<'a> Document<'a> for JsonText<'a> {
    const ELEMENT: Element = Element::Json;

    /// An object may repeat a key. The result is the last value at the whole path, under whichever of them.
    fn at_path(self, path: List) -> Result<Option<Self>> {
        let mut found = vec![self];
        for step in texts_in(path) {
            let Some(step) = step else { return Ok(None) };
            for parent in std::mem::take(&mut found) {
                if parent.kind() == Kind::Object {
                    freshet_limits::interruption_point();
                    found.extend(parent.members()?.into_iter().filter(|(key, _)| *key == step).map(|(_, value)| value));
                } else {
                    found.extend(parent.at_step(&step)?);
                }
            }
        }
        Ok(found.pop())
    }

    fn bytes(self) -> &'a [u8] {
        self.0.as_bytes()
    }

    fn kind(self) -> Kind {
        self.kind()
    }

    fn elements(self) -> Vec<Self> {
        self.elements()
    }

    fn members(self) -> Result<Vec<(Cow<'a, str>, Self)>> {
        self.members()
    }

    fn unquoted(self) -> Result<Cow<'a, str>> {
        self.unquoted()
    }

    fn pair(key: &str, value: Self) -> Vec<u8> {
        format!("[{},{}]", quote(key), value.0).into_bytes()
    }
}

impl<'a> Document<'a> for jsonb::Jsonb<'a> {
    const ELEMENT: Element = Element::Jsonb;

    fn bytes(self) -> &'a [u8] {
        self.0
    }

    fn kind(self) -> Kind {
        self.kind()
    }

    fn elements(self) -> Vec<Self> {
        if self.kind() == Kind::Array { self.children().collect() } else { Vec::new() }
    }

    fn members(self) -> Result<Vec<(Cow<'a, str>, Self)>> {
        Ok(self.members().map(|(key, value)| (key.into(), value)).collect())
    }

    fn unquoted(self) -> Result<Cow<'a, str>> {
        Ok(self.as_str().map_or_else(|| print_jsonb(self).into(), Cow::Borrowed))
    }

    fn pair(key: &str, value: Self) -> Vec<u8> {
        let mut string = Vec::new();
        jsonb::put_string(&mut string, key);
        jsonb::array(&[&string[..], value.0])
    }

    fn member(self, key: &str) -> Result<Option<Self>> {
        Ok(self.members().find(|(other, _)| *other == key).map(|(_, value)| value))
    }

    /// As in PostgreSQL, a scalar is treated as an array of one element.
    fn element(self, index: i32) -> Option<Self> {
        if matches!(self.kind(), Kind::Array | Kind::Object) {
            nth(&self.elements(), index)
        } else {
            nth(&[self], index)
        }
    }
}

/// An index counts from 0, or from the end if it is negative.
fn position(length: usize, index: i32) -> Option<usize> {
    let at = if index < 0 { length.checked_sub(index.unsigned_abs() as usize)? } else { index as usize };
    (at < length).then_some(at)
}

fn nth<T: Copy>(elements: &[T], index: i32) -> Option<T> {
    position(elements.len(), index).map(|at| elements[at])
}

/// A value as text, for `->>` and `#>>`. JSON's `null` becomes SQL's NULL.
fn text_of<'a>(value: Option<impl Document<'a>>) -> Result<Option<Cow<'a, str>>> {
    value.filter(|value| value.kind() != Kind::Null).map(Document::unquoted).transpose()
}

fn documents<'a, D: Document<'a>>(values: Vec<D>) -> Vec<u8> {
    array::of_values(D::ELEMENT, values.into_iter().map(|value| Value::Bytes(value.bytes().to_vec())))
}

pub(crate) fn kind_name(kind: Kind) -> &'static str {
    match kind {
        Kind::Null => "null",
        Kind::String => "string",
        Kind::Number => "number",
        Kind::False | Kind::True => "boolean",
        Kind::Array => "array",
        Kind::Object => "object",
    }
}

pub(crate) fn wrong_kind(needed: &str, found: Kind) -> Error {
    Code::InvalidParameter.error(format!("{needed} is needed, not a JSON {}", kind_name(found)))
}

/// The items of an array of `json`. SQL's NULL becomes JSON's.
fn json_texts(list: List) -> Vec<String> {
    let text = |value| {
        if let Value::Bytes(bytes) = value {
            String::from_utf8(bytes).expect("JSON is text")
        } else {
            "null".to_owned()
        }
    };
    list.values().map(text).collect()
}

/// Writes a JSON array with this separator. As in PostgreSQL, a `null` is always preceded by a plain comma and a space.
fn json_array(elements: List, separator: &str) -> String {
    let mut out = String::from("[");
    for (at, element) in json_texts(elements).iter().enumerate() {
        if at > 0 {
            out.push_str(if element == "null" { ", " } else { separator });
        }
        out.push_str(element);
    }
    out + "]"
}

/// Where the text of a JSON object has spaces, which differs between PostgreSQL's functions. It is parsed from a sample
/// such as `{k : v}`, in which `k` is a key and `v` a value.
struct Spacing {
    braces: &'static str,
    colon: &'static str,
    comma: &'static str,
}

impl FromStr for Spacing {
    type Err = Error;

    fn from_str(sample: &str) -> Result<Self> {
        Ok(match sample {
            "{k:v}" => Self { braces: "", colon: ":", comma: "," },
            "{k : v}" => Self { braces: "", colon: " : ", comma: ", " },
            _ => Self { braces: " ", colon: " : ", comma: ", " },
        })
    }
}

fn object(keys: List, values: List, Spacing { braces, colon, comma }: Spacing) -> Result<String> {
    let mut members = Vec::new();
    for (key, value) in json_texts(keys).into_iter().zip(json_texts(values)) {
        let key = match JsonText::stored(key.as_bytes()).kind() {
            Kind::String => key,
            kind @ (Kind::Null | Kind::Array | Kind::Object) => return Err(wrong_kind("a key that is a scalar", kind)),
            _ => quote(&key),
        };
        members.push([key, value].join(colon));
    }
    Ok(format!("{{{braces}{}{braces}}}", members.join(comma)))
}
