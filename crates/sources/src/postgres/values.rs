//! Where a value's text in PostgreSQL does not mean the same here.

use freshet_formats::timestamp_of_number;
use freshet_plan::{Column, Declared, Element, TimestampUnit, Type, Value};
use freshet_rows::Codec;
use freshet_rows::array::List;
use freshet_scalar::text::{JsonText, from_json};

/// Removes the padding of a `char(n)`, or of the items of an array of them. PostgreSQL ignores it when it compares, and
/// drops it in a cast to `text`.
pub(super) fn without_padding(text: &str, ty: Type) -> String {
    if !matches!(ty, Type::Array(_)) {
        return text.trim_end_matches(' ').to_owned();
    }
    // An item with a space is always quoted, and a quote inside an item is escaped.
    let (mut trimmed, mut is_escaped) = (String::with_capacity(text.len()), false);
    for character in text.chars() {
        if character == '"' && !is_escaped {
            trimmed.truncate(trimmed.trim_end_matches(' ').len());
        }
        is_escaped = character == '\\' && !is_escaped;
        trimmed.push(character);
    }
    trimmed
}

/// Fails if the type of a key's column, or what is `declared` beyond it, would round or cut this value. Two rows could
/// then become one.
///
/// If the key `is_textual` in PostgreSQL, `1.0` and `1.00` are two keys there. So only the form that is printed here passes.
pub(crate) fn check_key(
    text: &str,
    column: &Column,
    declared: Option<&Declared>,
    is_textual: bool,
) -> Result<(), String> {
    let Some(here) = altered(text, column.ty, declared, is_textual) else { return Ok(()) };
    Err(format!(
        "column \"{}\": the key \"{text}\" would become {here}, which another row may have; give the column a type that holds it",
        column.name
    ))
}

/// What the value would become, unless that is the same key.
fn altered(text: &str, ty: Type, declared: Option<&Declared>, is_textual: bool) -> Option<String> {
    if ty == Type::Text && declared.is_none_or(|it| *it != Declared::Name && !text.ends_with(' ')) {
        return None;
    }
    // A value that can't be read at all is refused when its row is decoded.
    let value = read(text, ty)?;
    let stored = as_declared(value.clone(), ty, declared);
    let here = print_as_key(stored.clone(), ty);
    let is_same = match ty {
        _ if stored != value => false,
        _ if is_textual => text == here,
        // A number counts milliseconds or seconds, and its fraction may be rounded.
        Type::Timestamp | Type::TimestampTz | Type::Interval if text.parse::<f64>().is_ok() => !text.contains('.'),
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Time => text == here,
        Type::Numeric { .. } | Type::VarNumeric | Type::Float4 | Type::Float8 => {
            significand(text) == significand(&here)
        }
        Type::Date => text.split([' ', 'T']).nth(1).is_none_or(is_midnight),
        Type::Array(element) => {
            let Value::Bytes(bytes) = read(text, Type::Array(Element::Text))? else {
                return None;
            };
            let is_altered =
                |item| matches!(item, Value::Text(item) if altered(&item, element.ty(), None, false).is_some());
            !List { bytes: &bytes, element: Element::Text }.values().any(is_altered)
        }
        _ => true,
    };
    (!is_same).then_some(here)
}

/// A value as it is stored in a column that is declared so.
pub(super) fn as_declared(value: Value, ty: Type, declared: Option<&Declared>) -> Value {
    match declared {
        Some(Declared::Char(_)) => freshet_scalar::unpadded(value, ty),
        Some(Declared::Varchar(Some(length))) => freshet_scalar::fitted(value, ty, *length),
        Some(Declared::Places(places)) => freshet_scalar::with_places(value, ty, *places),
        Some(Declared::Name) => freshet_scalar::as_name(value, ty),
        _ => value,
    }
}

/// Reads a value as a row's decoder does, which also takes a JSON array for an array, and a number for a timestamp.
pub(super) fn read(text: &str, ty: Type) -> Option<Value> {
    let count = || TimestampUnit::ALL.into_iter().find_map(|unit| timestamp_of_number(text, Some(unit)).ok());
    let count = || matches!(ty, Type::Timestamp | Type::TimestampTz).then(count)?.map(Value::Int);
    freshet_scalar::parse(text, ty).or_else(|_| from_json(JsonText::new(text)?, ty)).ok().or_else(count)
}

/// Prints all values that are one key in the same way, as `1 day` and `24:00:00`, or `0` and `-0`.
pub(crate) fn print_as_key(value: Value, ty: Type) -> String {
    if ty.has_one_form() {
        return freshet_scalar::print(&value, ty);
    }
    let codec = Codec::keys(&[ty]);
    freshet_scalar::print(&codec.values(&codec.encode_values(&[value]))[0], ty)
}

/// A number's digits, without the zeros at either end. Rounding a number always changes them.
pub(super) fn significand(number: &str) -> String {
    let digits: String = number.chars().take_while(|it| !"eE".contains(*it)).filter(char::is_ascii_digit).collect();
    digits.trim_matches('0').to_owned()
}

pub(super) fn is_midnight(time: &str) -> bool {
    !time.contains(|digit| ('1'..='9').contains(&digit))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_padding_of_items_is_removed() {
        let text = r#"{"a b  ",NULL,"   ","c \"  ","d \\ "}"#;
        assert_eq!(without_padding(text, Type::Text.array().unwrap()), r#"{"a b",NULL,"","c \"","d \\"}"#);
    }

    #[test]
    fn a_key_may_change_its_form_but_not_its_value() {
        let cents = Type::Numeric { precision: 30, scale: 2 };
        for (ty, exact, inexact) in [
            (cents, "1.5", "1.504"),
            (cents, "1e+20", "0.001"),
            (Type::Float8, "100000000000000000000", "9007199254740993"),
            (Type::Float4, "0.1", "0.100000001"),
            (Type::Int4, "-70", "007"),
            (Type::Date, "2024-02-03 00:00:00+00", "2024-02-03 04:00:00"),
            (Type::Time, "04:00:00.5", "04:00:00.5+02"),
        ] {
            let check = |text| check_key(text, &Column { name: "id".to_owned(), ty }, None, false);
            assert!(check(exact).is_ok() && check(inexact).is_err(), "{exact} and {inexact} as {ty:?}");
        }
    }

    #[test]
    fn pg_keys_merge_by_declaration() {
        let array = |ty: Type| ty.array().unwrap();
        for (ty, declared, exact, inexact) in [
            (Type::Timestamp, Some(Declared::Places(0)), "2024-02-03 04:00:00+00", "2024-02-03 04:00:00.1+00"),
            (Type::Time, Some(Declared::Places(1)), "04:00:00.5", "04:00:00.51"),
            (Type::Text, Some(Declared::Varchar(Some(2))), "a ", "a  "),
            (Type::Text, Some(Declared::Char(Some(2))), "a", "a "),
            (array(Type::Text), Some(Declared::Char(Some(2))), "{a,NULL}", r#"{"a "}"#),
            (array(Type::Numeric { precision: 9, scale: 2 }), None, "{1.5,NULL}", "{1,1.504}"),
            (array(Type::Date), None, r#"{"2024-02-03 00:00:00"}"#, r#"{"2024-02-03 04:00:00"}"#),
        ] {
            let check = |text| check_key(text, &Column { name: "id".to_owned(), ty }, declared.as_ref(), false);
            assert!(check(exact).is_ok() && check(inexact).is_err(), "{exact} and {inexact} as {ty:?}");
        }
    }

    #[test]
    fn pg_keys_merge_by_spelling() {
        let tenths = Type::Numeric { precision: 9, scale: 1 }.array().unwrap();
        for (ty, is_textual, kept, refused) in [
            (Type::Jsonb, true, "[1]", "[1.0]"),
            (Type::Interval, true, "1 day", "24:00:00"),
            (Type::Float8, true, "0", "-0"),
            (Type::Timestamp, true, "2027-01-04 08:00:00", "1799049600000"),
            (Type::Int4.array().unwrap(), true, "{1}", "[1]"),
            (Type::Timestamp, false, "1799049600000", "1799049600000.0001"),
            (Type::Interval, false, "1", "1.0000001"),
            (tenths, false, "[1.0]", "[1.01]"),
        ] {
            let check = |text| check_key(text, &Column { name: "id".to_owned(), ty }, None, is_textual);
            assert!(check(kept).is_ok() && check(refused).is_err(), "{kept} and {refused} as {ty:?}");
        }
    }

    #[test]
    fn a_key_that_is_text_there_may_have_only_one_form() {
        for (ty, printed, other) in [
            (Type::Numeric { precision: 9, scale: 2 }, "1.00", "1.0"),
            (Type::VarNumeric, "1.5", "1.50"),
            (Type::Float8, "10", "1e1"),
            (Type::Uuid, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"),
            (Type::Bool, "t", "yes"),
            (Type::Timestamp, "2024-02-03 04:00:00", "2024-02-03 04:00"),
            (Type::Bytea, r"\x41", "A"),
            (Type::Int4.array().unwrap(), "{7}", "{07}"),
        ] {
            let check = |text| check_key(text, &Column { name: "id".to_owned(), ty }, None, true);
            assert!(check(printed).is_ok() && check(other).is_err(), "{printed} and {other} as {ty:?}");
        }
    }
}
