//! Which of PostgreSQL's types can hold a view's values, and how those are written. Types have `format_type`'s names.

use arrow::array::ArrayRef;
use freshet_plan::{Type, Value};
use freshet_rows::value_at;
use freshet_scalar::text::quote_identifier;
use freshet_scalar::{family_name, print, type_name};

pub fn is_text(ty: &str) -> bool {
    ["text", "character varying"].contains(&ty)
}

/// Whether it is an integer or a `numeric`.
pub fn is_number(ty: &str) -> bool {
    ty.starts_with("numeric") && !ty.ends_with("[]") || ["smallint", "integer", "bigint"].contains(&ty)
}

/// PostgreSQL stores no NUL. In its place comes U+FFFD, followed by this noncharacter.
const NUL_MARK: char = '\u{fdd0}';

/// Different texts stay different: the marks that follow a NUL or U+FFFD anyway are doubled, so only a NUL has an odd number.
fn without_nul(text: String) -> String {
    if !text.contains('\0') && !text.contains(NUL_MARK) {
        return text;
    }
    let (mut stored, mut doubles_marks) = (String::new(), false);
    for character in text.chars() {
        match character {
            '\0' => stored.extend([char::REPLACEMENT_CHARACTER, NUL_MARK]),
            NUL_MARK if doubles_marks => stored.extend([NUL_MARK; 2]),
            _ => stored.push(character),
        }
        doubles_marks =
            matches!(character, '\0' | char::REPLACEMENT_CHARACTER) || doubles_marks && character == NUL_MARK;
    }
    stored
}

/// In the text format of `COPY`.
pub fn write_field(value: &Value, ty: Type, out: &mut Vec<u8>) {
    if *value == Value::Null {
        return out.extend_from_slice(br"\N");
    }
    for byte in without_nul(print(value, ty)).bytes() {
        match byte {
            b'\\' => out.extend_from_slice(br"\\"),
            b'\t' => out.extend_from_slice(br"\t"),
            b'\n' => out.extend_from_slice(br"\n"),
            b'\r' => out.extend_from_slice(br"\r"),
            _ => out.push(byte),
        }
    }
}

/// As [`write_field`], for one row of the columns that have a type, followed by `end`.
pub fn write_row(columns: &[ArrayRef], types: &[Type], row: usize, end: &[u8], out: &mut Vec<u8>) {
    for (column, ty) in columns.iter().zip(types) {
        write_field(&value_at(column, row), *ty, out);
        out.push(b'\t');
    }
    out.pop();
    out.extend_from_slice(end);
}

/// As [`write_field`], for a `text[]` with the texts of these values.
pub fn write_texts(values: impl Iterator<Item = (Value, Type)>, out: &mut Vec<u8>) {
    let item = |(value, ty)| match value {
        Value::Null => "NULL".to_owned(),
        _ => format!("\"{}\"", print(&value, ty).replace('\\', r"\\").replace('"', "\\\"")),
    };
    write_field(&Value::Text(format!("{{{}}}", Vec::from_iter(values.map(item)).join(","))), Type::Text, out);
}

/// Whether a column of the type that PostgreSQL calls `found` holds every value of `ty` unaltered.
pub fn fits(ty: Type, found: &str) -> bool {
    let has_digits = |whole: u8, fraction: u8| {
        let declared = found.strip_prefix("numeric(").and_then(|rest| rest.strip_suffix(')')?.split_once(','));
        let declared =
            declared.and_then(|(precision, scale)| precision.parse::<i32>().ok().zip(scale.parse::<i32>().ok()));
        found == "numeric"
            || declared.is_some_and(|(precision, scale)| scale >= fraction.into() && precision - scale >= whole.into())
    };
    is_text(found)
        || found == type_name(ty)
        || match ty {
            Type::Int2 => ["integer", "bigint"].contains(&found) || has_digits(5, 0),
            Type::Int4 => found == "bigint" || has_digits(10, 0),
            Type::Int8 => has_digits(19, 0),
            Type::Numeric { precision, scale } => has_digits(precision.saturating_sub(scale), scale),
            Type::Float4 => found == "double precision",
            Type::Jsonb => found == "json",
            // PostGIS may be installed in any schema. A type that fits is written into queries, so that must need no quotes.
            Type::Geometry { .. } | Type::Geography { .. } => found.split_once('.').is_some_and(|(schema, name)| {
                quote_identifier(schema) == schema && (name == type_name(ty) || name == family_name(ty))
            }),
            Type::Time | Type::Timestamp | Type::TimestampTz => found.replace("(6)", "") == type_name(ty),
            Type::Array(element) => {
                found.strip_suffix("[]").is_some_and(|found| found != "double precision" && fits(element.ty(), found))
            }
            _ => false,
        }
}
