//! Arrays as text: `{1,"a b",NULL}`. They have one dimension, and begin at 1.

use freshet_plan::{Element, Type, Value};
use freshet_rows::array::{self, List, interruptible};
use freshet_rows::jsonb::Kind;

use super::json::JsonText;
use super::{from_json, parse_with_any_zone, print_in};
use crate::error::quoted;
use crate::{Code, Error, Result, Zone};

/// The error for an array of arrays.
pub(crate) fn multidimensional() -> Error {
    Code::NotSupported.error("an array can have only one dimension; use jsonb for nested lists")
}

/// The items of an array's text, still as text. `None` is NULL.
pub fn array_items(text: &str) -> Result<Vec<Option<String>>> {
    let malformed = || Code::InvalidText.error(format!("malformed array literal: {}", quoted(text)));
    let body = text.trim_ascii().strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).ok_or_else(malformed)?;
    let (mut items, mut chars) = (Vec::new(), body.chars().peekable());
    let mut has_more = !body.trim_ascii().is_empty();
    for _ in interruptible(0..) {
        if !has_more {
            break;
        }
        while chars.next_if(char::is_ascii_whitespace).is_some() {}
        let is_quoted = chars.next_if_eq(&'"').is_some();
        // `protected` is the length of the part that ends with the last escaped character.
        let (mut item, mut protected) = (String::new(), 0);
        while let Some(c) = chars.next_if(|c| *c != if is_quoted { '"' } else { ',' }) {
            match c {
                '\\' => {
                    item.push(chars.next().ok_or_else(malformed)?);
                    protected = item.len();
                }
                '{' if !is_quoted && item.is_empty() => return Err(multidimensional()),
                '{' | '}' | '"' if !is_quoted => return Err(malformed()),
                _ => item.push(c),
            }
        }
        if is_quoted {
            chars.next().ok_or_else(malformed)?;
            while chars.next_if(char::is_ascii_whitespace).is_some() {}
        } else {
            item.truncate(item.trim_ascii_end().len().max(protected));
        }
        has_more = chars.next_if_eq(&',').is_some();
        if !is_quoted && item.is_empty() || !has_more && chars.peek().is_some() {
            return Err(malformed());
        }
        let is_null = !is_quoted && protected == 0 && item.eq_ignore_ascii_case("null");
        items.push((!is_null).then_some(item));
    }
    Ok(items)
}

pub(super) fn parse_array(text: &str, element: Element, zone: &Zone) -> Result<Vec<u8>> {
    let value =
        |item: Option<String>| item.map_or(Ok(Value::Null), |item| parse_with_any_zone(&item, element.ty(), zone));
    Ok(array::of_values(element, interruptible(array_items(text)?.into_iter()).map(value).collect::<Result<Vec<_>>>()?))
}

/// Converts a JSON value, which must be an array, to an array of this element type.
pub(super) fn array_from_json(json: JsonText, element: Element) -> Result<Vec<u8>> {
    let value = |item: JsonText| match (item.kind(), element.ty()) {
        (_, Type::Json | Type::Jsonb) => from_json(item, element.ty()),
        (Kind::Array, _) => Err(multidimensional()),
        (_, ty) => from_json(item, ty),
    };
    Ok(array::of_values(element, interruptible(json.elements().into_iter()).map(value).collect::<Result<Vec<_>>>()?))
}

pub(super) fn print_array(list: List, zone: &Zone) -> String {
    let item = |value: Value| {
        let text = print_in(&value, list.element.ty(), zone);
        let is_special = |c: char| "{},\"\\\x0b".contains(c) || c.is_ascii_whitespace();
        let needs_quotes = text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special);
        if needs_quotes && value != Value::Null {
            format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
        } else {
            text
        }
    };
    format!("{{{}}}", list.values().map(item).collect::<Vec<_>>().join(","))
}
