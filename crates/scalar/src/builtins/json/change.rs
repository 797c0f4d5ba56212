//! The functions that exist only for `jsonb`: containment tests, and functions that return a modified copy.

use freshet_rows::array::List;
use freshet_rows::jsonb::{self, Jsonb as Value, Kind};

use super::{Document, position, wrong_kind};
use crate::builtins::Builtin;
use crate::builtins::arrays::texts_in;
use crate::error::quoted;
use crate::eval::kernel::{Bool, Int4, Jsonb, Text, TextArray};
use crate::text::json::DEPTH_MAX;
use crate::{Code, Result};

pub(in crate::builtins) const FUNCTIONS: &[Builtin] = builtins! {
    partial "@>"(all: Jsonb, part: Jsonb) -> Bool = contains_at_top(Value(&all.canonical()), Value(&part.canonical()))?;
    total "?"(json: Jsonb, key: Text) -> Bool = has(json, key);
    total "?|"(json: Jsonb, keys: TextArray) -> Bool = texts_in(keys).flatten().any(|key| has(json, &key));
    total "?&"(json: Jsonb, keys: TextArray) -> Bool = texts_in(keys).flatten().all(|key| has(json, &key));
    total "jsonb_concat"(a: Jsonb, b: Jsonb) -> Jsonb = concat(a, b);
    partial "jsonb_delete"(json: Jsonb, key: Text) -> Jsonb = without_keys(json, &[key.to_owned()])?;
    partial "jsonb_delete"(json: Jsonb, keys: TextArray) -> Jsonb = without_keys(json, &texts_in(keys).flatten().collect::<Vec<_>>())?;
    partial "jsonb_delete"(json: Jsonb, index: Int4) -> Jsonb = without_element(json, index)?;
    partial "#-"(json: Jsonb, path: TextArray) -> Jsonb = edit_at_top(json, path, Edit::Delete)?;
    partial "jsonb_set"(json: Jsonb, path: TextArray, new: Jsonb) -> Jsonb = edit_at_top(json, path, Edit::Set(new))?;
    partial "jsonb_set"(json: Jsonb, path: TextArray, new: Jsonb, creates: Bool) -> Jsonb =
        edit_at_top(json, path, if creates { Edit::Set(new) } else { Edit::Replace(new) })?;
    partial "jsonb_strip_nulls"(json: Jsonb) -> Jsonb = strip_nulls(json, 0)?;
};

fn is_container(value: Value) -> bool {
    matches!(value.kind(), Kind::Array | Kind::Object)
}

/// Limits recursion. Parsing limits a document's depth, but functions can build deeper values from shallow ones.
fn check_depth(depth: usize) -> Result<()> {
    Code::LimitExceeded.unless(depth <= 2 * DEPTH_MAX, "the jsonb is nested too deeply")
}

/// Implements `@>`. At the top level, and only there, an array also contains a scalar that is one of its elements.
fn contains_at_top(all: Value, part: Value) -> Result<bool> {
    if all.kind() == Kind::Array && !is_container(part) {
        return Ok(all.children().any(|element| element == part));
    }
    contains(all, part, 0)
}

/// Whether `all` contains `part`. Both must be in canonical form.
fn contains(all: Value, part: Value, depth: usize) -> Result<bool> {
    check_depth(depth)?;
    if !is_container(part) || all.kind() != part.kind() {
        return Ok(all == part);
    }
    if part.kind() == Kind::Object {
        // Both objects have their keys in the same order, so one pass over `all` is enough.
        let mut members = all.members();
        for (key, wanted) in part.members() {
            match members.find(|(other, _)| *other == key) {
                Some((_, value)) if contains(value, wanted, depth + 1)? => {}
                _ => return Ok(false),
            }
        }
        return Ok(true);
    }
    'wanted: for wanted in part.children() {
        freshet_limits::interruption_point();
        for element in all.children() {
            if contains(element, wanted, depth + 1)? {
                continue 'wanted;
            }
        }
        return Ok(false);
    }
    Ok(true)
}

/// Whether the text is a key of an object, an element of an array, or the value itself.
fn has(json: Value, key: &str) -> bool {
    freshet_limits::interruption_point();
    match json.kind() {
        Kind::Object => json.members().any(|(other, _)| other == key),
        Kind::Array => json.children().any(|element| element.as_str() == Some(key)),
        _ => json.as_str() == Some(key),
    }
}

/// Implements `||`. Two objects are merged. Any other values are concatenated as arrays.
fn concat<'a>(a: Value<'a>, b: Value<'a>) -> Vec<u8> {
    if a.kind() == Kind::Object && b.kind() == Kind::Object {
        return jsonb::object(a.members().chain(b.members()).collect());
    }
    let as_array = |value: Value<'a>| if value.kind() == Kind::Array { value.elements() } else { vec![value] };
    jsonb::array(&[as_array(a), as_array(b)].concat())
}

fn without_keys(json: Value, keys: &[String]) -> Result<Vec<u8>> {
    let keys: std::collections::BTreeSet<&str> = keys.iter().map(String::as_str).collect();
    let is_kept = |text: &str| !keys.contains(text);
    match json.kind() {
        Kind::Object => Ok(jsonb::object(json.members().filter(|(key, _)| is_kept(key)).collect())),
        Kind::Array => {
            Ok(jsonb::array(&json.children().filter(|it| it.as_str().is_none_or(is_kept)).collect::<Vec<_>>()))
        }
        scalar => Err(wrong_kind("an array or an object", scalar)),
    }
}

fn without_element(json: Value, index: i32) -> Result<Vec<u8>> {
    let mut elements = json.as_array()?;
    if let Some(at) = position(elements.len(), index) {
        elements.remove(at);
    }
    Ok(jsonb::array(&elements))
}

/// What to do at the end of a path.
#[derive(Clone, Copy)]
enum Edit<'a> {
    Delete,
    /// Replaces the value if there is one, but does not add one.
    Replace(Value<'a>),
    Set(Value<'a>),
}

fn edit_at_top(json: Value, path: List, edit: Edit) -> Result<Vec<u8>> {
    if !is_container(json) {
        return Err(wrong_kind("an array or an object", json.kind()));
    }
    let path: Vec<_> = texts_in(path).collect();
    check_depth(path.len())?;
    if json.length() == 0 && !matches!(edit, Edit::Set(_)) { Ok(json.0.to_vec()) } else { edit_at(json, &path, edit) }
}

fn edit_at(json: Value, path: &[Option<String>], edit: Edit) -> Result<Vec<u8>> {
    let [step, rest @ ..] = path else { return Ok(json.0.to_vec()) };
    let step = step.as_deref().ok_or(Code::NullNotAllowed.error("an element of the path is null"))?;
    // Gives the new value for the place that this step names, from its old value. `None` removes it.
    let changed = |old: Option<Value>| match (old, edit) {
        (Some(old), _) if !rest.is_empty() => edit_at(old, rest, edit).map(Some),
        (Some(_), Edit::Replace(new)) | (_, Edit::Set(new)) if rest.is_empty() => Ok(Some(new.0.to_vec())),
        _ => Ok(None),
    };
    match json.kind() {
        Kind::Object => {
            let new = changed(json.member(step)?)?;
            let others = json.members().filter(|(key, _)| *key != step);
            Ok(jsonb::object(others.chain(new.as_deref().map(|new| (step, Value(new)))).collect()))
        }
        Kind::Array => {
            let not_integer =
                |_| Code::InvalidText.error(format!("the path element {} is not an integer", quoted(step)));
            let index: i32 = step.trim_ascii_start().parse().map_err(not_integer)?;
            let mut elements = json.elements();
            let found = position(elements.len(), index);
            let new = changed(found.map(|at| elements.remove(at)))?;
            if let Some(new) = &new {
                elements.insert(found.unwrap_or(if index < 0 { 0 } else { elements.len() }), Value(new));
            }
            Ok(jsonb::array(&elements))
        }
        _ => Ok(json.0.to_vec()),
    }
}

/// Drops the members whose value is null, at any depth.
fn strip_nulls(json: Value, depth: usize) -> Result<Vec<u8>> {
    check_depth(depth)?;
    Ok(match json.kind() {
        Kind::Object => {
            let members = json.members().filter(|(_, value)| value.kind() != Kind::Null);
            jsonb::object(members.map(|(key, value)| Ok((key, strip_nulls(value, depth + 1)?))).collect::<Result<_>>()?)
        }
        Kind::Array => jsonb::array(&json.children().map(|it| strip_nulls(it, depth + 1)).collect::<Result<Vec<_>>>()?),
        _ => json.0.to_vec(),
    })
}
