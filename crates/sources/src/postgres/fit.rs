//! Whether a column here holds the values of its source's column unaltered.
//!
//! Values are read from their text, and the readers round and cut as PostgreSQL's own do. A mirror must not, so wherever
//! the two types allow a loss, each value is compared with what it would become.

use std::collections::HashMap;

use freshet_plan::{Column, Declared, Element, Type, Value};
use freshet_rows::array::List;
use serde::Deserialize;

use super::values::{as_declared, check_key, is_midnight, read, significand};

/// A column's type in PostgreSQL.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub(super) struct SourceType {
    /// The name of the type beneath all domains and arrays, with its schema unless that is `pg_catalog`.
    pub base: String,
    /// That type's modifier, such as a precision, or -1.
    pub modifier: i32,
    pub is_array: bool,
    pub is_enum: bool,
    /// An enum's, in their order.
    pub labels: Vec<String>,
    /// Whether its values, or their items, differ whenever their texts do. That is assumed of any type but numbers,
    /// times, truth values, bytes, `jsonb` and bits of a fixed length.
    pub is_textual: bool,
}

impl SourceType {
    /// The type of a column that is inferred from this one, as SQL. It has no length or precision that it can do without,
    /// so that the column there may grow.
    pub fn inferred(&self) -> String {
        const SHARED: &str = "bool int2 int4 int8 float4 float8 numeric varchar bytea uuid json jsonb date time timestamp timestamptz interval";
        let size = u32::try_from(self.modifier - 4).ok();
        let item = match (self.base.as_str(), size.map(|size| (size >> 16, size & 0xffff))) {
            _ if !self.labels.is_empty() => freshet_sql::enum_type(&self.labels),
            ("box", _) => return "text".to_owned(),
            _ if !self.is_array
                && let Some(shape) = self.shape() =>
            {
                freshet_scalar::type_name(shape)
            }
            ("numeric", Some((precision @ 1..=38, scale))) if scale <= precision => {
                format!("numeric({precision}, {scale})")
            }
            ("bpchar", _) if let Some(length) = size => format!("char({length})"),
            ("oid", _) => "int8".to_owned(),
            (base, _) if SHARED.split(' ').any(|name| name == base) => base.to_owned(),
            _ => "text".to_owned(),
        };
        if self.is_array { item + "[]" } else { item }
    }

    /// PostGIS may be installed in any schema.
    fn shape(&self) -> Option<Type> {
        freshet_scalar::shapes::with_modifier(self.base.rsplit_once('.')?.1, self.modifier)
    }

    /// Whether PostgreSQL pads the values with spaces, where a column of this type here would see them.
    pub fn is_padded(&self, here: Type) -> bool {
        self.base == "bpchar" && self.is_array == matches!(here, Type::Array(_))
    }

    /// Why no value keeps its meaning in a column of this type, if none does.
    pub fn misfit(&self, here: Type) -> Option<&'static str> {
        Some(match (self.base.as_str(), item(here)) {
            _ if here == Type::Text => return None,
            _ if self.is_array && !matches!(here, Type::Array(_)) => "is an array there; declare it as one, or as TEXT",
            ("box", _) if self.is_array => {
                "is an array of boxes there, which is written with semicolons; declare it as TEXT"
            }
            (_, Type::Text) => return None,
            ("timestamptz", Type::Time) => "has a date there; declare it as TIMESTAMPTZ",
            ("money", _) => "is money there, whose text depends on the server's locale; declare it as TEXT",
            _ => return None,
        })
    }

    /// Whether the labels that it shares with these are in the same order. To order by any other is an error here.
    pub fn is_ordered_as(&self, here: &[String]) -> bool {
        let places: HashMap<&String, usize> = self.labels.iter().zip(0..).collect();
        here.iter().filter_map(|label| places.get(label)).is_sorted()
    }

    /// How queries of a column of this type would differ from PostgreSQL's, although it has the same values.
    pub fn notice(&self, here: Type, declared: Option<&Declared>) -> Option<&'static str> {
        match (self.base.as_str(), item(here)) {
            (_, Type::Text) if self.is_enum && !matches!(declared, Some(Declared::Enum(_))) => Some(
                "is an enum in PostgreSQL. Here it is text, so <, >, min, max and ORDER BY go by its spelling, and not by \
                 the order of its labels",
            ),
            (base, Type::Text) if base.ends_with(".citext") => {
                Some("is a citext in PostgreSQL. Here it is text, so comparisons heed the case of its letters")
            }
            ("timestamptz", Type::Timestamp | Type::Date) => Some(
                "is an instant in PostgreSQL. Here it has the time in UTC, and is sent without a zone, which a browser \
                 takes for its own. A TIMESTAMPTZ would keep the zone",
            ),
            ("timestamp" | "date", Type::TimestampTz) => {
                Some("has no time zone in PostgreSQL. Here it is an instant, and its values are taken to be in UTC")
            }
            _ => None,
        }
    }

    /// Fails if this text of PostgreSQL's would not be the same value in the column, or the same key.
    pub fn check(&self, text: &str, column: &Column, declared: Option<&Declared>, is_key: bool) -> Result<(), String> {
        if is_key {
            check_key(text, column, declared, self.is_textual)?;
        }
        let (name, ty) = (&column.name, column.ty);
        if self.is_array && matches!(ty, Type::Array(_)) && (text.starts_with('[') || text.starts_with("{{")) {
            return Err(format!(
                "column \"{name}\": the array {text} has several dimensions or does not begin at 1; declare the column as TEXT"
            ));
        }
        if self.always_fits(item(ty), declared) {
            return Ok(());
        }
        let Some(here) = altered(text, ty, declared) else { return Ok(()) };
        Err(format!(
            "column \"{name}\": the value \"{text}\" would become {here}; give the column a type that holds it"
        ))
    }

    /// Whether the types alone rule out a silent loss. A value that is out of range fails when it is decoded.
    fn always_fits(&self, here: Type, declared: Option<&Declared>) -> bool {
        let base = self.base.as_str();
        let is_integer = matches!(base, "int2" | "int4" | "int8");
        // A modifier is 4 more than a length, or than a precision and a scale of 16 bits each.
        let size = u32::try_from(self.modifier - 4).ok();
        match (here, declared) {
            (_, Some(Declared::Places(places))) if !(0..=i32::from(*places)).contains(&self.modifier) => false,
            (_, Some(Declared::Char(_))) => base == "bpchar",
            (_, Some(Declared::Varchar(Some(length)))) => base == "varchar" && size.is_some_and(|it| it <= *length),
            (_, Some(Declared::Name)) => base == "name",
            (Type::Text | Type::Json | Type::Bytea | Type::Uuid | Type::Bool, _) => true,
            (Type::Int2 | Type::Int4 | Type::Int8, _) => is_integer,
            (Type::Geometry { .. } | Type::Geography { .. }, _) => self.shape() == Some(here),
            (Type::VarNumeric, _) => is_integer || base == "numeric",
            (Type::Numeric { scale, .. }, _) => {
                is_integer || base == "numeric" && size.is_some_and(|it| it & 0xffff <= scale.into())
            }
            _ => matches!(
                (base, here),
                ("float4", Type::Float4)
                    | ("float4" | "float8" | "int2" | "int4", Type::Float8)
                    | ("date", Type::Date)
                    | ("time", Type::Time)
                    | ("timestamp" | "timestamptz" | "date", Type::Timestamp | Type::TimestampTz)
                    | ("interval", Type::Interval)
                    | ("jsonb", Type::Jsonb)
            ),
        }
    }
}

fn item(ty: Type) -> Type {
    if let Type::Array(element) = ty { element.ty() } else { ty }
}

/// What a value would become, if that is another value. One that can't be read at all is refused when it is decoded.
fn altered(text: &str, ty: Type, declared: Option<&Declared>) -> Option<String> {
    if let Type::Array(element) = ty {
        let Value::Bytes(bytes) = read(text, Type::Array(Element::Text))? else { return None };
        let is_altered = |item| matches!(item, Value::Text(item) if altered(&item, element.ty(), declared).is_some());
        let is_any_altered = List { bytes: &bytes, element: Element::Text }.values().any(is_altered);
        return Some(freshet_scalar::print(&as_declared(read(text, ty)?, ty, declared), ty)).filter(|_| is_any_altered);
    }
    let value = read(text, ty)?;
    let stored = as_declared(value.clone(), ty, declared);
    let here = freshet_scalar::print(&stored, ty);
    let is_same = match ty {
        _ if stored != value => false,
        Type::Int2
        | Type::Int4
        | Type::Int8
        | Type::Numeric { .. }
        | Type::VarNumeric
        | Type::Float4
        | Type::Float8
        | Type::Time => significand(text) == significand(&here),
        Type::Date => text.split([' ', 'T']).nth(1).is_none_or(|time| is_midnight(time) || time == "BC"),
        Type::Timestamp => has_whole_microseconds(text) && read(text, Type::TimestampTz).is_none_or(|it| it == value),
        Type::TimestampTz | Type::Interval => has_whole_microseconds(text),
        // A column may give a shape an SRID, make it a multiple, or wrap its coordinates around the earth.
        Type::Geometry { .. } | Type::Geography { .. } => read(text, Type::GEOMETRY) == Some(value),
        // Of two members with one name, `jsonb` keeps the last.
        Type::Jsonb => count_members(text) == count_members(&here),
        _ => true,
    };
    (!is_same).then_some(here)
}

fn has_whole_microseconds(text: &str) -> bool {
    let fraction = text.rsplit_once('.').map_or("", |(_, fraction)| fraction);
    fraction.bytes().take_while(u8::is_ascii_digit).skip(6).all(|digit| digit == b'0')
}

/// Counts the colons outside a JSON text's strings.
fn count_members(json: &str) -> usize {
    let (mut count, mut is_in_string, mut is_escaped) = (0, false, false);
    for byte in json.bytes() {
        is_in_string ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        count += usize::from(byte == b':' && !is_in_string);
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_may_change_its_form_and_nothing_else() {
        let (cents, array) = (Type::Numeric { precision: 10, scale: 2 }, |ty: Type| ty.array().unwrap());
        for (base, modifier, ty, declared, kept, refused) in [
            ("numeric", (12 << 16 | 4) + 4, cents, None, "0.0100", "0.0049"),
            ("numeric", -1, array(cents), None, "{1.5,NULL}", "{1,1.504}"),
            ("numeric", -1, Type::Float8, None, "0.10", "0.12345678901234567890"),
            ("float8", -1, cents, None, "1e+06", "1e-06"),
            ("float8", -1, Type::Float4, None, "0.1", "0.123456789"),
            ("int4", -1, Type::Float4, None, "16777216", "16777217"),
            ("int8", -1, Type::Float8, None, "9007199254740992", "9007199254740993"),
            ("timestamp", -1, Type::Timestamp, Some(Declared::Places(0)), "infinity", "2024-02-03 04:00:00.6"),
            ("time", 3, Type::Time, Some(Declared::Places(1)), "04:00:00.5", "04:00:00.51"),
            ("timetz", -1, Type::Time, None, "04:00:00+00", "04:00:00+02"),
            ("timestamp", -1, Type::Date, None, "2024-02-03 00:00:00", "2024-02-03 23:59:00"),
            ("text", -1, Type::Timestamp, None, "2024-02-03T04:00Z", "2024-02-03 04:00+02"),
            ("text", -1, Type::TimestampTz, None, "2024-02-03 04:00:00.1234560Z", "2024-02-03 04:00:00.1234567Z"),
            ("text", -1, Type::Text, Some(Declared::Varchar(Some(2))), "a ", "a  "),
            ("text", -1, Type::Text, Some(Declared::Char(Some(2))), "a", "a "),
            ("json", -1, Type::Jsonb, None, r#"{"b": ":\"", "a":1}"#, r#"{"a":1,"a":2}"#),
            ("int4", -1, array(Type::Int4), None, "{1,2}", "[0:1]={1,2}"),
            ("text", -1, array(Type::Text), None, r#"{"{a}"}"#, "{{a},{b}}"),
        ] {
            let is_array = matches!(ty, Type::Array(_));
            let there = SourceType { base: base.to_owned(), modifier, is_array, ..SourceType::default() };
            let check = |text| there.check(text, &Column { name: "v".to_owned(), ty }, declared.as_ref(), false);
            assert!(check(kept).is_ok() && check(refused).is_err(), "{kept} and {refused} of {base} as {ty:?}");
        }
    }
}
