//! There are no arrays and no JSON values, but a text can be taken apart. Each function here yields one piece, counted from 1.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

use super::Builtin;
use super::patterns::{Posix, matches};
use crate::eval::kernel::{Bool, Int4, Parsed, Text};
use crate::{Code, Result};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    total "string_to_array length"(s: Text, separator: Text) -> Int4 = split(s, separator).count() as i32;
    total "string_to_array item"(s: Text, separator: Text, at: Int4) -> Text = nth(split(s, separator), at);
    total "string_to_array has"(s: Text, separator: Text, wanted: Text) -> Bool = split(s, separator).any(|piece| piece == wanted);
    partial "regexp_split_to_array length"(s: Text, pattern: Parsed<Posix>) -> Int4 = split_at_matches(s, &pattern)?.len() as i32;
    partial "regexp_split_to_array item"(s: Text, pattern: Parsed<Posix>, at: Int4) -> Text = nth(split_at_matches(s, &pattern)?, at);
    partial "regexp_match length"(s: Text, pattern: Parsed<Posix>) -> Int4 = groups(s, &pattern)?.map(|groups| groups.len() as i32);
    partial "regexp_match item"(s: Text, pattern: Parsed<Posix>, at: Int4) -> Text =
        groups(s, &pattern)?.and_then(|groups| nth(groups, at)?);

    partial "json member"(json: Text, key: Text) -> Text = parse::<BTreeMap<String, _>>(json, '{')?.remove(key).map(RawValue::get);
    partial "json member"(json: Text, index: Int4) -> Text = element(parse(json, '[')?, index);
    partial "json text"(json: Text) -> Text = unquoted(json)?;
};

fn nth<T>(pieces: impl IntoIterator<Item = T>, at: i32) -> Option<T> {
    pieces.into_iter().nth(usize::try_from(at).ok()?.checked_sub(1)?)
}

fn split<'a>(s: &'a str, separator: &str) -> impl Iterator<Item = &'a str> {
    let whole = (separator.is_empty() && !s.is_empty()).then_some(s);
    let pieces = (!separator.is_empty() && !s.is_empty()).then(|| s.split(separator));
    whole.into_iter().chain(pieces.into_iter().flatten())
}

/// An empty match splits nothing off at either end, nor right after another match.
fn split_at_matches<'a>(s: &'a str, pattern: &Posix) -> Result<Vec<&'a str>> {
    let (mut pieces, mut start) = (Vec::new(), 0);
    for found in matches(pattern.regex(), s).map(|groups| groups.get_match()) {
        if found.start() < s.len() && found.end() > start {
            pieces.push(&s[start..found.start()]);
            start = found.end();
        }
    }
    pieces.push(&s[start..]);
    Ok(pieces)
}

/// What the parenthesised groups matched, or the whole match if the pattern has none.
fn groups<'a>(s: &'a str, pattern: &Posix) -> Result<Option<Vec<Option<&'a str>>>> {
    let regex = pattern.regex();
    let skipped = usize::from(regex.captures_len() > 1);
    Ok(regex.captures(s).map(|all| all.iter().skip(skipped).map(|group| Some(group?.as_str())).collect()))
}

/// The members of an object or an array, or none if the JSON is of another kind.
fn parse<'a, T: Default + serde::Deserialize<'a>>(json: &'a str, opening: char) -> Result<T> {
    let is_wanted = json.trim_start().starts_with(opening);
    let parsed = if is_wanted {
        serde_json::from_str(json)
    } else {
        serde_json::from_str::<&RawValue>(json).map(|_| T::default())
    };
    parsed.map_err(|_| Code::InvalidText.error("invalid input syntax for type json"))
}

/// From 0, or from the end if the index is negative.
fn element(elements: Vec<&RawValue>, index: i32) -> Option<&str> {
    let at = if index < 0 { elements.len().checked_sub(index.unsigned_abs() as usize)? } else { index as usize };
    elements.get(at).map(|element| element.get())
}

fn unquoted(json: &str) -> Result<Option<String>> {
    if json.starts_with('"') { parse(json, '"').map(Some) } else { Ok((json != "null").then(|| json.to_owned())) }
}
