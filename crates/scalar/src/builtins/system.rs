//! Functions that client tools use with the system catalog. Only those that depend on nothing but their arguments are
//! here.

use std::str::FromStr;

use foldhash::HashMap;
use freshet_plan::{Element, Value};
use freshet_rows::array::{self, List};

use super::Builtin;
use crate::eval::kernel::{AnyArray, Bytea, Int4, Int8, Parsed, Text};
use crate::oid::{format_type, named_oid, split_named_oid};
use crate::text::{quote_identifier, quote_literal};
use crate::{Code, Error, Result};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    total "quote_ident"(name: Text) -> Text = quote_identifier(name);
    total "first byte"(s: Text) -> Text = first_byte(s);
    total "quote_literal"(text: Text) -> Text = quote_literal(text);
    total "format type"(oid: Int8, modifier: Int4) -> Text = format_type(oid as u32, modifier);
    total "type names"(oids: AnyArray) -> Bytea = type_names(oids);
partial "look up"(key: Text, dictionary: Parsed<Dictionary>) -> Text = dictionary.0.get(key).cloned();
total "named oid"(oid: Int8, name: Text) -> Bytea = named_oid(oid as u32, name);
    total "pg_size_pretty"(bytes: Int8) -> Text = pretty_size(bytes);
    partial "refuse if reached"(_trigger: Text, message: Text) -> Text = refuse(message)?;
};

/// A map that is parsed from a text of alternating keys and values, each ended by a zero byte. If a key is repeated,
/// its first value counts.
#[derive(Clone)]
struct Dictionary(HashMap<String, String>);

impl FromStr for Dictionary {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts: Vec<&str> = text.split('\0').collect();
        Ok(Self(parts.as_chunks().0.iter().rev().map(|&[key, value]| (key.to_owned(), value.to_owned())).collect()))
    }
}

/// A text as a `"char"`, which is one byte. One that is no character is written in octal, and can be read so.
fn first_byte(s: &str) -> String {
    let octal = s.strip_prefix('\\').filter(|digits| digits.len() == 3 && !digits.starts_with('+'));
    match octal.and_then(|digits| u8::from_str_radix(digits, 8).ok()).or(s.bytes().next()) {
        None | Some(0) => String::new(),
        Some(byte) if byte.is_ascii() => char::from(byte).into(),
        Some(byte) => format!("\\{byte:o}"),
    }
}

fn type_names(oids: List) -> Vec<u8> {
    let name = |oid| match oid {
        Value::Bytes(oid) => Value::Text(format_type(split_named_oid(&oid).0, -1)),
        null => null,
    };
    array::of_values(Element::Text, oids.values().map(name))
}

fn refuse(message: &str) -> Result<String> {
    Err(Code::NotSupported.error(message.to_owned()))
}

/// Implements `pg_size_pretty`, which uses the smallest unit in which the size is below 10,240.
fn pretty_size(bytes: i64) -> String {
    if bytes.unsigned_abs() < 10 * 1024 {
        return format!("{bytes} bytes");
    }
    let (mut halves, mut units) = (bytes / 512, &["kB", "MB", "GB", "TB", "PB"][..]);
    while halves.abs() >= 20 * 1024 - 1 && units.len() > 1 {
        halves /= 1024;
        units = &units[1..];
    }
    format!("{} {}", (halves + halves.signum()) / 2, units[0])
}
