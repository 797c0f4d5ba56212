//! Reads a reply for display, without changing a digit of it.
//!
//! [`serde_json::Value`] rounds a long number and refuses one beyond a double, and a `jsonb` value may hold either. So an
//! array, a document or such a number in a row is kept as a string with its JSON.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::{Error, Message, Rows};

impl Message {
    /// Parses a message for display. A value that parsing might alter becomes a string with its JSON.
    pub fn for_display(json: &RawValue) -> Result<Message, Error> {
        parse(json, ["views", "name", "rows", "row", "value"].len())
    }
}

impl Rows {
    /// As [`Message::for_display`], of a statement's result.
    pub fn for_display(json: &RawValue) -> Result<Rows, Error> {
        parse(json, ["rows", "row", "value"].len())
    }
}

fn parse<T: DeserializeOwned>(json: &RawValue, depth: usize) -> Result<T, Error> {
    Ok(serde_json::from_value(keep_text(json, depth)?)?)
}

/// `depth` is the number of levels down to the rows' values.
fn keep_text(json: &RawValue, depth: usize) -> serde_json::Result<Value> {
    let (text, inner) = (json.get(), |json| keep_text(json, depth - 1));
    match text.bytes().next() {
        Some(b'[' | b'{') if depth == 0 => Ok(text.into()),
        Some(b'[') => serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter().map(inner).collect(),
        Some(b'{') => {
            let fields: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
            fields.into_iter().map(|(name, json)| Ok((name, inner(json)?))).collect()
        }
        Some(b'-' | b'0'..=b'9') => {
            let number = text.parse::<serde_json::Number>().ok().filter(|number| number.to_string() == text);
            Ok(number.map_or_else(|| text.into(), Value::Number))
        }
        // A `json` string may have half of a surrogate pair, which a Rust string can't hold.
        Some(b'"') => serde_json::from_str(text).or_else(|_| Ok(text.into())),
        _ => serde_json::from_str(text),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_of_a_surrogate_pair_is_shown_as_it_was_written() {
        let text = r#""\ud800""#;
        assert_eq!(keep_text(&RawValue::from_string(text.into()).unwrap(), 0).unwrap(), text);
    }
}
