//! Recognizes the placeholder that Debezium sends for a large (TOASTed) value that an update did not change.

use serde_json::value::RawValue;

use super::convert::{bytes, string, variable_decimal};
use super::encoding::Encoding;
use crate::kafka::avro::decimal_text;

pub(super) const UNAVAILABLE: &str = "__debezium_unavailable_value";
/// Its bytes, in base 64 and in hexadecimal.
const UNAVAILABLE_BYTES: [&str; 2] =
    ["X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==", "5f5f646562657a69756d5f756e617661696c61626c655f76616c7565"];
/// The same placeholder, in a column that is an array of UUIDs.
const UNAVAILABLE_UUIDS: &str = r#"["b68a35a7-17ad-35b3-af2a-ae46edb4545a"]"#;

/// The placeholder has a form for each type in the source, whatever the column's type is here: a string or its bytes, an
/// array of one of those, an array of its bytes as numbers, an `hstore` that maps it to itself, or [`UNAVAILABLE_UUIDS`].
pub(super) fn is_unavailable(json: &str, encoding: &Encoding) -> bool {
    let is_number = |item: &RawValue, byte: u8| {
        let digits = match (encoding.items(), string(item.get())) {
            (Encoding::Decimal(scale), Some(text)) => {
                bytes(&text).and_then(|units| decimal_text(&units, (*scale).into()))
            }
            _ => variable_decimal(item.get()),
        };
        digits.as_deref().unwrap_or(item.get()).parse() == Ok(f64::from(byte))
    };
    let has_its_bytes = || {
        let items = serde_json::from_str::<[&RawValue; UNAVAILABLE.len()]>(json);
        items.is_ok_and(|items| items.into_iter().zip(UNAVAILABLE.bytes()).all(|(item, byte)| is_number(item, byte)))
    };
    // An `hstore` is an object, or a string that holds one.
    let is_its_map = || {
        let words = json.split(['{', '}', '"', '\\', ':', ' ']).filter(|word| !word.is_empty());
        json.trim_start_matches('"').starts_with('{') && words.eq([UNAVAILABLE; 2])
    };
    let inner = json.trim_matches(['"', '[', ']']);
    inner == UNAVAILABLE
        || UNAVAILABLE_BYTES.contains(&inner.trim_start_matches(r"\\x"))
        || json == UNAVAILABLE_UUIDS
        || json.starts_with('[') && has_its_bytes()
        || is_its_map()
}
