//! Functions on arrays, and functions that split a text into an array. Positions count from 1.
//!
//! The functions that accept any element type get their types in `typing::nested`. A builtin yields NULL whenever an
//! argument is NULL, so an item that may be NULL is passed wrapped in an array of one item.

use std::str::FromStr;

use freshet_plan::{Comparison, Element, Type, Value};
use freshet_rows::Codec;
use freshet_rows::array::{self, List, NULL_ITEM, interruptible};

use super::Builtin;
use super::patterns::{Flags, Posix, matches};
use super::search::{Groups, Regex};
use super::strings::check_growth;
use crate::eval::kernel::{Any, AnyArray, Bool, Bytea, Int4, Int4Array, Parsed, Text, TextArray, Word};
use crate::{Code, Error, Result, print};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    total "cardinality"(list: AnyArray) -> Int4 = list.items().count() as i32;
    total "array item"(list: AnyArray, at: Int4) -> Any = item(list, at);
    total "array slice"(list: AnyArray, from: Int4, to: Int4) -> AnyArray = slice(list, from, to);
    total "array_cat"(a: AnyArray, b: AnyArray) -> AnyArray = [a.bytes, b.bytes].concat();
    total "array_positions"(list: AnyArray, wanted: AnyArray) -> Int4Array = integers(positions(list, wanted));
    partial "array_replace"(list: AnyArray, old: AnyArray, new: AnyArray) -> AnyArray = replace(list, old, new)?;
    total "array contains"(all: AnyArray, some: AnyArray) -> Bool = !found_in(all, some).contains(&false);
    total "array overlaps"(a: AnyArray, b: AnyArray) -> Bool = found_in(a, b).contains(&true);
    total "array any"(value: AnyArray, operator: Word<Operator>, list: AnyArray) -> Bool = any(value, operator.0, list);
    total "array subscripts"(list: AnyArray, first: Int4) -> Int4Array = integers((first..).take(list.items().count()));
    partial "array_to_string"(list: AnyArray, separator: Text, for_null: TextArray) -> Text = join(list, separator, for_null)?;

    total "key bytes"(value: Any) -> Bytea = Codec::keys(&[value.1]).encode_values(&[value.0]);

    partial "enum rank"(label: Text, labels: TextArray) -> Int4 = rank(label, labels)?;
    total "enum label"(rank: Int4, labels: AnyArray) -> Any = item(labels, rank);
    partial "enum rank"(list: TextArray, labels: TextArray) -> Int4Array = ranks(list, labels)?;
    total "enum label"(ranks: Int4Array, labels: TextArray) -> TextArray = labelled(ranks, labels);

    total "unpadded"(s: Text) -> Text = s.trim_end_matches(' ');
    total "unpadded"(list: TextArray) -> TextArray = unpadded_items(list);
    total "fitted"(s: Text, length: Int4) -> Text = fitted_text(s, length as u32);
    total "fitted"(list: TextArray, length: Int4) -> TextArray = fitted_items(list, length as u32);
    total "as name"(s: Text) -> Text = freshet_plan::cut_name(s);
    total "as name"(list: TextArray) -> TextArray = name_items(list);
    partial "padded"(s: Text, length: Int4) -> Text = padded(s, length)?;
    partial "padded"(list: TextArray, length: Int4) -> TextArray = padded_items(list, length)?;

    total "string_to_array"(s: Text, separator: TextArray) -> TextArray = texts(split(s, separator).into_iter().map(Some));
    partial "regexp_split_to_array"(s: Text, pattern: Parsed<Posix>, flags: Word<Flags>) -> TextArray =
        texts(split_at_matches(s, pattern.with(flags)?).into_iter().map(Some));
    partial "regexp_match"(s: Text, pattern: Parsed<Posix>, flags: Word<Flags>) -> TextArray = pattern.with(flags)?.groups_at(s, 0).map(groups).transpose()?;
    // The rows that `regexp_matches` returns. Each is an array, and is given here in its text form, since there are no
    // arrays of arrays.
    partial "regexp_matches rows"(s: Text, pattern: Parsed<Posix>, flags: Word<Flags>) -> TextArray = all_groups(s, &pattern, flags)?;
};

/// A comparison, by its symbol.
struct Operator(Comparison);

impl FromStr for Operator {
    type Err = Error;

    fn from_str(symbol: &str) -> Result<Self> {
        Ok(Self(match symbol {
            "=" => Comparison::Eq,
            "<>" => Comparison::NotEq,
            "<" => Comparison::Lt,
            "<=" => Comparison::LtEq,
            ">" => Comparison::Gt,
            ">=" => Comparison::GtEq,
            _ => {
                return Err(
                    Code::NotSupported.error(format!("{symbol} with ANY or ALL needs an array that is written out"))
                );
            }
        }))
    }
}

/// The array of these texts, of which `None` is NULL.
pub(super) fn texts(texts: impl IntoIterator<Item = Option<impl Into<String>>>) -> Vec<u8> {
    array::of_values(
        Element::Text,
        texts.into_iter().map(|text| text.map_or(Value::Null, |text| Value::Text(text.into()))),
    )
}

/// The items of an array of text, of which `None` is NULL.
pub(super) fn texts_in(list: List) -> impl Iterator<Item = Option<String>> {
    list.values().map(|value| if let Value::Text(text) = value { Some(text) } else { None })
}

/// A `char(n)`, or an array of them, without the trailing spaces. A value of any other type stays as it is.
pub fn unpadded(value: Value, ty: Type) -> Value {
    match (&value, ty) {
        (Value::Text(text), Type::Text) => Value::Text(text.trim_end_matches(' ').to_owned()),
        (Value::Bytes(bytes), Type::Array(element @ Element::Text)) => {
            Value::Bytes(unpadded_items(List { bytes, element }))
        }
        _ => value,
    }
}

fn unpadded_items(list: List) -> Vec<u8> {
    array::of_values(Element::Text, list.values().map(|item| unpadded(item, Type::Text)))
}

/// A `varchar(n)`, or an array of them, without the spaces beyond its length. A text with more than spaces there stays whole.
pub fn fitted(value: Value, ty: Type, length: u32) -> Value {
    match (&value, ty) {
        (Value::Text(text), _) => Value::Text(fitted_text(text, length).to_owned()),
        (Value::Bytes(bytes), Type::Array(element)) => Value::Bytes(fitted_items(List { bytes, element }, length)),
        _ => value,
    }
}

/// As [`fitted`], for one text.
pub fn fitted_text(s: &str, length: u32) -> &str {
    let end = s.ends_with(' ').then(|| s.char_indices().nth(length as usize)).flatten();
    end.filter(|(end, _)| s[*end..].bytes().all(|byte| byte == b' ')).map_or(s, |(end, _)| &s[..end])
}

fn fitted_items(list: List, length: u32) -> Vec<u8> {
    array::of_values(Element::Text, list.values().map(|item| fitted(item, Type::Text, length)))
}

/// A `name`, or an array of them, cut to the length that the type allows.
pub fn as_name(value: Value, ty: Type) -> Value {
    match (&value, ty) {
        (Value::Text(text), _) => Value::Text(freshet_plan::cut_name(text).to_owned()),
        (Value::Bytes(bytes), Type::Array(element)) => Value::Bytes(name_items(List { bytes, element })),
        _ => value,
    }
}

fn rank(label: &str, labels: List) -> Result<i32> {
    let wanted = array::of_values(Element::Text, [Value::Text(label.to_owned())]);
    let unknown = || {
        format!(
            "invalid input value for enum: \"{label}\" is not among its column's labels, which ALTER COLUMN .. TYPE sets"
        )
    };
    labels
        .items()
        .position(|item| item == wanted)
        .map(|at| at as i32 + 1)
        .ok_or_else(|| Code::InvalidText.error(unknown()))
}

fn ranks(list: List, labels: List) -> Result<Vec<u8>> {
    let ranked = |it| if let Value::Text(label) = &it { Ok(Value::Int(rank(label, labels)?.into())) } else { Ok(it) };
    Ok(array::of_values(Element::Int4, list.values().map(ranked).collect::<Result<Vec<_>>>()?))
}

fn labelled(ranks: List, labels: List) -> Vec<u8> {
    let label = |it| if let Value::Int(rank) = it { item(labels, rank as i32) } else { it };
    array::of_values(Element::Text, ranks.values().map(label))
}

fn name_items(list: List) -> Vec<u8> {
    array::of_values(Element::Text, list.values().map(|item| as_name(item, Type::Text)))
}

/// A `char(n)` with its trailing spaces. The length is not enforced, so a longer text stays as it is.
fn padded(s: &str, length: i32) -> Result<String> {
    let spaces = (length.max(0) as usize).saturating_sub(s.chars().count());
    check_growth(spaces)?;
    Ok(s.to_owned() + &" ".repeat(spaces))
}

fn padded_items(list: List, length: i32) -> Result<Vec<u8>> {
    check_growth(list.items().count().saturating_mul(length.max(0) as usize))?;
    let pad = |item| if let Value::Text(s) = &item { padded(s, length).map(Value::Text) } else { Ok(item) };
    Ok(array::of_values(Element::Text, list.values().map(pad).collect::<Result<Vec<_>>>()?))
}

fn integers(integers: impl IntoIterator<Item = i32>) -> Vec<u8> {
    array::of_values(Element::Int4, integers.into_iter().map(|integer| Value::Int(integer.into())))
}

fn item(list: List, at: i32) -> Value {
    let found = usize::try_from(i64::from(at) - 1).ok().and_then(|index| list.items().nth(index));
    found.map_or(Value::Null, |item| list.value_of(item))
}

fn slice(list: List, from: i32, to: i32) -> Vec<u8> {
    list.items().take(to.max(0) as usize).skip(from.max(1) as usize - 1).collect::<Vec<_>>().concat()
}

/// The positions in `list` of the single item of `wanted`. NULL matches NULL.
fn positions(list: List, wanted: List) -> Vec<i32> {
    let (bytes, wanted) = (&list.canonical(), wanted.canonical());
    (1..).zip(List { bytes, ..list }.items()).filter(|(_, item)| **item == *wanted).map(|(at, _)| at).collect()
}

/// Replaces each occurrence of the single item of `old` with the items of `new`. If `new` is empty, that removes them.
fn replace(list: List, old: List, new: List) -> Result<Vec<u8>> {
    let mut items: Vec<&[u8]> = list.items().collect();
    let positions = positions(list, old);
    check_growth(positions.len() * new.bytes.len().saturating_sub(old.bytes.len()))?;
    for at in positions {
        items[at as usize - 1] = new.bytes;
    }
    Ok(items.concat())
}

/// For each item of `wanted`, whether `list` has it. NULL is never found.
fn found_in(list: List, wanted: List) -> Vec<bool> {
    let (bytes, wanted_bytes) = (&list.canonical(), &wanted.canonical());
    let mut items: Vec<&[u8]> = List { bytes, ..list }.items().filter(|item| *item != NULL_ITEM).collect();
    items.sort_unstable();
    List { bytes: wanted_bytes, ..wanted }.items().map(|item| items.binary_search(&item).is_ok()).collect()
}

/// `value <comparison> ANY (list)`, in SQL's three-valued logic.
fn any(value: List, comparison: Comparison, list: List) -> Option<bool> {
    let (value, bytes) = (value.canonical(), &list.canonical());
    let mut result = Some(false);
    for item in (List { bytes, ..list }).items() {
        let order = (*value).cmp(item);
        let holds = match comparison {
            Comparison::Eq => order.is_eq(),
            Comparison::NotEq => order.is_ne(),
            Comparison::Lt => order.is_lt(),
            Comparison::LtEq => order.is_le(),
            Comparison::Gt => order.is_gt(),
            Comparison::GtEq => order.is_ge(),
        };
        if item == NULL_ITEM || *value == *NULL_ITEM {
            result = None;
        } else if holds {
            return Some(true);
        }
    }
    result
}

/// Joins the items into one text. NULL items are left out, unless the single item of `for_null` gives a text to use for
/// them.
fn join(list: List, separator: &str, for_null: List) -> Result<String> {
    let for_null = texts_in(for_null).next().flatten();
    let longest_addition = separator.len() + for_null.as_ref().map_or(0, String::len);
    check_growth((list.items().count() * longest_addition).saturating_sub(8 * list.bytes.len()))?;
    let text =
        |value: Value| if value == Value::Null { for_null.clone() } else { Some(print(&value, list.element.ty())) };
    Ok(list.values().filter_map(text).collect::<Vec<_>>().join(separator))
}

/// Splits a text at a separator. A NULL separator splits it into single characters, and an empty one does not split it.
fn split<'a>(s: &'a str, separator: List) -> Vec<&'a str> {
    match texts_in(separator).next().flatten() {
        _ if s.is_empty() => Vec::new(),
        None => interruptible(s.split_inclusive(|_| true)).collect(),
        Some(separator) if separator.is_empty() => vec![s],
        Some(separator) => interruptible(s.split(&separator)).collect(),
    }
}

/// Splits a text at a pattern's matches. As in PostgreSQL, an empty match is ignored at either end of the text, and
/// directly after another match.
fn split_at_matches<'a>(s: &'a str, regex: &Regex) -> Vec<&'a str> {
    let (mut pieces, mut start) = (Vec::new(), 0);
    for found in interruptible(matches(regex, s)).map(|groups| groups.range()) {
        if found.start < s.len() && found.end > start {
            pieces.push(&s[start..found.start]);
            start = found.end;
        }
    }
    pieces.push(&s[start..]);
    pieces
}

/// What the parenthesised groups matched, or the whole match if the pattern has none.
fn groups(found: Groups) -> Result<Vec<u8>> {
    let groups = || (usize::from(found.count() > 1)..found.count()).map(|group| found.get(group));
    // Groups may be nested, so each can be a copy of the whole match.
    let bytes: usize = groups().flatten().map(str::len).sum();
    check_growth(bytes.saturating_sub(2 * found.range().len()))?;
    Ok(texts(groups()))
}

fn all_groups(s: &str, pattern: &Posix, flags: Flags) -> Result<Vec<u8>> {
    let found = interruptible(matches(pattern.with(flags)?, s)).take(if flags.is_global { usize::MAX } else { 1 });
    let rows = found.map(|found| Ok(Some(print(&Value::Bytes(groups(found)?), Type::Array(Element::Text)))));
    Ok(texts(rows.collect::<Result<Vec<_>>>()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_texts_outgrow_gateway() {
        let ones = ["1"; 100_000].join(",");
        let (list, json) = (format!("{{{ones}}}"), format!("[{ones}]"));
        let (items, jsonb) = (texts(ones.split(',').map(Some)), crate::parse(&json, Type::Jsonb).unwrap());
        let (Value::Bytes(jsonb), element) = (jsonb, Element::Text) else { panic!("a jsonb is bytes") };
        let passes: [&dyn Fn(); 6] = [
            &|| _ = split(&ones, List { bytes: NULL_ITEM, element }),
            &|| _ = texts(ones.split(',').map(Some)),
            &|| _ = slice(List { bytes: &items, element }, 1, i32::MAX),
            &|| _ = crate::parse(&list, Type::Array(Element::Int4)),
            &|| _ = crate::parse(&json, Type::Jsonb),
            &|| _ = freshet_rows::jsonb::Jsonb(&jsonb).children().last(),
        ];
        for (number, pass) in passes.into_iter().enumerate() {
            let mut checks = 0..10;
            let outcome = freshet_limits::supervise(move |_| checks.next().map(drop).ok_or(()), pass);
            assert_eq!(outcome, Err(()), "pass {number}");
        }
    }
}
