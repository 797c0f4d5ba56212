//! Debezium's change events: `{"op": "u", "before": {..}, "after": {..}}`, bare or inside Kafka Connect's
//! `{"schema": .., "payload": ..}`.
//!
//! Debezium writes dates, times, decimals and bytes in encodings of its own. The column's type says which encoding to
//! expect, and the event's schema, if there is one, gives the unit.

use std::borrow::Cow;
use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use freshet_formats::write_value;
use freshet_plan::{Column, Declared, Element, Table, Type, Value};
use freshet_protocol::work::Operation;
use serde::Deserialize;
use serde_json::Value as Json;
use serde_json::value::RawValue;

use super::avro::{decimal_text, temporal};
use super::spelling::{self, Spelling, USUAL};
use super::unit::{self, MILLISECONDS_MAX};
use crate::postgres::values;

/// Debezium's placeholder for a large (TOASTed) value that an update did not change.
const UNAVAILABLE: &str = "__debezium_unavailable_value";
/// Its bytes, in base 64 and in hexadecimal.
const UNAVAILABLE_BYTES: [&str; 2] =
    ["X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==", "5f5f646562657a69756d5f756e617661696c61626c655f76616c7565"];
/// The same placeholder, in a column that is an array of UUIDs.
const UNAVAILABLE_UUIDS: &str = r#"["b68a35a7-17ad-35b3-af2a-ae46edb4545a"]"#;
const UNKNOWN_UNIT: &str =
    "without the event's schema, the unit of this timestamp is not known; have the connector send schemas";
/// The start of the year 10000, in milliseconds.
const END_MILLISECONDS: i64 = 253_402_300_800_000;
const DAY_MILLISECONDS: i64 = 86_400_000;

type Fields<'a> = BTreeMap<Cow<'a, str>, &'a RawValue>;

/// What a schema says about the encoding of a row's fields, by the fields' names.
#[derive(Default)]
pub(super) struct Hints(BTreeMap<String, Hint>);

#[derive(Default)]
struct Hint {
    /// Kafka Connect's name for the type, such as `io.debezium.time.MicroTimestamp`.
    name: String,
    /// The scale of a decimal that is written as bytes.
    scale: Option<usize>,
    /// The encoding of an array's items.
    items: Option<Box<Hint>>,
}

impl Hint {
    fn of_avro(ty: &Json) -> Hint {
        let ty = described(ty);
        let items = ty.get("items").map(|items| Hint::of_avro(items).into());
        Hint { name: ty["connect.name"].as_str().unwrap_or_default().to_owned(), scale: None, items }
    }

    fn of_connect(schema: &Json) -> Hint {
        Hint {
            name: schema["name"].as_str().unwrap_or_default().to_owned(),
            scale: schema["parameters"]["scale"].as_str().and_then(|scale| scale.parse().ok()),
            items: schema.get("items").map(|items| Hint::of_connect(items).into()),
        }
    }
}

/// An Avro type itself or, for a union, its first branch that has attributes.
fn described(ty: &Json) -> &Json {
    ty.as_array().and_then(|branches| branches.iter().find(|branch| branch.is_object())).unwrap_or(ty)
}

impl Hints {
    /// The hints in the Avro schema of an event or a key. The Avro library drops these attributes, so this reads the
    /// schema's text.
    pub fn of_avro(text: &str) -> Hints {
        let schema: Json = serde_json::from_str(text).unwrap_or_default();
        let rows = fields_of(&schema).filter(|field| field["name"] == "before" || field["name"] == "after");
        let row = rows.map(|field| described(&field["type"])).find(|ty| ty.is_object()).unwrap_or(&schema);
        let hint = |field: &Json| Some((field["name"].as_str()?.to_owned(), Hint::of_avro(&field["type"])));
        Hints(fields_of(row).filter_map(hint).collect())
    }

    /// The hints in Kafka Connect's schema of an event or a key.
    fn of_connect(schema: &Json) -> Hints {
        let row = fields_of(schema).find(|field| field["field"] == "after").unwrap_or(schema);
        let hint = |field: &Json| Some((field["field"].as_str()?.to_owned(), Hint::of_connect(field)));
        Hints(fields_of(row).filter_map(hint).collect())
    }
}

fn fields_of(schema: &Json) -> impl Iterator<Item = &Json> {
    schema["fields"].as_array().into_iter().flatten()
}

/// What an event or a tombstone does to a row.
pub(super) struct Change {
    pub operation: Operation,
    /// A JSON object that Freshet reads.
    pub row: Vec<u8>,
    spelling: Spelling,
    /// Whether it is an update whose old row has another key.
    changes_key: bool,
}

impl Change {
    /// The key's spelling, with the fields of the record's key that are not in the table's key.
    ///
    /// Debezium sends a change of the record's key as a delete and an insert. So if that has all of the table's key,
    /// another key in an update's old row is only a filler. Otherwise this fails, since the old row would stay.
    pub fn spelling(&self, record_key: &[u8], table: &Table) -> Result<Spelling, String> {
        let fields = without_schema(record_key).map(|(fields, _)| fields).unwrap_or_default();
        if self.changes_key && !table.key.iter().flatten().all(|at| field(&fields, table, *at).is_some()) {
            return Err("an update changes the table's key, which is not the record's key".to_owned());
        }
        let others =
            fields.iter().filter(|(name, _)| !table.key.iter().flatten().any(|at| table.takes_field(*at, name)));
        Ok(others.fold(self.spelling, |spelling, (_, value)| spelling::extend(spelling, usize::MAX, value.get())))
    }
}

/// The name and the JSON of the field that is for this column.
fn field<'a>(fields: &'a Fields, table: &Table, column: usize) -> Option<(&'a str, &'a str)> {
    let name = &*table.columns[column].name;
    let longer = || fields.iter().find(|(field, _)| table.takes_field(column, field));
    let found = fields.get_key_value(name).or_else(|| freshet_plan::may_be_cut(name).then(longer)?);
    found.map(|(name, value)| (&**name, value.get()))
}

/// Reads the events or keys of one partition.
#[derive(Default)]
pub(super) struct Reader {
    /// The text of the last Kafka Connect schema, and its hints. Every record repeats its schema, so it is parsed only
    /// when it changes.
    connect: (String, Hints),
}

impl Reader {
    /// Reads an event. `hints` are those of an Avro schema.
    pub fn event(&mut self, json: &[u8], hints: Option<&Hints>, table: &Table) -> Result<Change, String> {
        let none = Hints::default();
        let (event, connect) = self.payload(json)?;
        let hints = hints.or(connect).unwrap_or(&none);
        let part = |name: &str| {
            let fields = event.get(name).and_then(|part| serde_json::from_str::<Fields>(part.get()).ok());
            fields.ok_or_else(|| format!("the event has no row in \"{name}\""))
        };
        let source = Some(event.get("source").copied().unwrap_or(RawValue::NULL));
        match event.get("op").map(|op| op.get()) {
            Some(r#""d""#) => row(&part("before")?, hints, source, table, true),
            Some(op @ (r#""c""# | r#""r""# | r#""u""#)) => {
                let after = part("after")?;
                let change = row(&after, hints, source, table, false)?;
                if op == r#""u""# {
                    let before = part("before").unwrap_or_default();
                    let differs = |at: &usize| {
                        let [old, new] = [&before, &after].map(|row| field(row, table, *at).map_or("null", |it| it.1));
                        old != "null" && old != new
                    };
                    Ok(Change { changes_key: table.key.iter().flatten().any(differs), ..change })
                } else if change.operation == Operation::Insert {
                    Ok(change)
                } else {
                    Err("a new row lacks a large value; set the table's REPLICA IDENTITY to FULL".to_owned())
                }
            }
            Some(other) => Err(format!("an event whose op is {other} can't be applied")),
            None => Err("it is not one of Debezium's events, since it has no \"op\"".to_owned()),
        }
    }

    /// Reads the key of a tombstone (a record without a value).
    pub fn key(&mut self, json: &[u8], hints: Option<&Hints>, table: &Table) -> Result<Change, String> {
        let (key, connect) = self.payload(json)?;
        row(&key, hints.or(connect).unwrap_or(&Hints::default()), None, table, true)
    }

    fn payload<'a>(&mut self, json: &'a [u8]) -> Result<(Fields<'a>, Option<&Hints>), String> {
        let (payload, schema) = without_schema(json)?;
        let Some(schema) = schema else { return Ok((payload, None)) };
        if self.connect.0 != schema.get() {
            let parsed = serde_json::from_str(schema.get()).unwrap_or_default();
            self.connect = (schema.get().to_owned(), Hints::of_connect(&parsed));
        }
        Ok((payload, Some(&self.connect.1)))
    }
}

/// The fields of an event or a key, and Kafka Connect's schema if that is around them.
fn without_schema(json: &[u8]) -> Result<(Fields<'_>, Option<&RawValue>), String> {
    let object = |json| serde_json::from_slice::<Fields>(json).map_err(|_| "it is not a JSON object".to_owned());
    let outer = object(json)?;
    match (outer.len(), outer.get("schema"), outer.get("payload")) {
        (2, Some(schema), Some(payload)) => Ok((object(payload.get().as_bytes())?, Some(*schema))),
        _ => Ok((outer, None)),
    }
}

/// Converts a row to JSON that Freshet reads. Columns whose values are unavailable are left out, which makes it an
/// update. A delete has only the key. Only a tombstone has no `source`.
fn row(
    fields: &Fields,
    hints: &Hints,
    source: Option<&RawValue>,
    table: &Table,
    is_delete: bool,
) -> Result<Change, String> {
    let (mut out, mut kept, mut spelling) = (vec![b'{'], 0, None);
    for (index, column) in table.live_columns() {
        let is_key = table.key.as_ref().is_some_and(|key| key.contains(&index));
        let Some((name, json)) = field(fields, table, index).filter(|_| is_key || !is_delete) else {
            continue;
        };
        let in_column = |why| format!("column \"{}\": {why}", column.name);
        let (none, mut converted) = (Hint::default(), Vec::new());
        let hint = hints.0.get(name).unwrap_or(&none);
        let is_kept = is_unavailable(json, hint);
        if !is_kept {
            write(json, column.ty, hint, &mut converted).map_err(in_column)?;
            let declared = table.declared.get(&index);
            // A tombstone must find the row of any event whose `source` confirmed the unit.
            if source.is_some_and(|source| has_doubtful_unit(json, column.ty, declared, hint, source)) {
                return Err(in_column(UNKNOWN_UNIT.to_owned()));
            }
            if is_key {
                check_key(json, column, declared, hint)?;
                spelling = match is_usual(json, column.ty, declared, hint) {
                    None => spelling,
                    Some(true) => spelling.or(USUAL),
                    Some(false) => spelling::extend(spelling, index, json),
                };
            }
        }
        if is_kept {
            let spaces = (index..table.columns.len()).find(|at| table.spelled_by(*at) == Some(index)).unwrap_or(index);
            if is_key || spaces >= 64 {
                return Err(in_column("its value is unavailable; set the table's REPLICA IDENTITY to FULL".to_owned()));
            }
            kept |= 1 << index | 1 << spaces;
            continue;
        }
        if out.len() > 1 {
            out.push(b',');
        }
        serde_json::to_writer(&mut out, &column.name).expect("a vector can grow");
        out.push(b':');
        out.extend(converted);
    }
    out.push(b'}');
    let operation = match kept {
        _ if is_delete => Operation::Delete,
        0 => Operation::Insert,
        _ => Operation::Update { kept },
    };
    Ok(Change { operation, row: out, spelling, changes_key: false })
}

/// Whether this is a timestamp whose unit is likely to be guessed wrongly, or an array with one.
fn has_doubtful_unit(json: &str, ty: Type, declared: Option<&Declared>, hint: &Hint, source: &RawValue) -> bool {
    match ty {
        Type::Timestamp | Type::TimestampTz if hint.name.is_empty() => {
            json.parse().is_ok_and(|count| unit::is_doubtful(count, declared, source))
        }
        Type::Array(element @ (Element::Timestamp | Element::TimestampTz)) => {
            let none = Hint::default();
            let hint = hint.items.as_deref().unwrap_or(&none);
            let items = serde_json::from_str::<Vec<&RawValue>>(json).unwrap_or_default();
            items.iter().any(|item| has_doubtful_unit(item.get(), element.ty(), declared, hint, source))
        }
        _ => false,
    }
}

/// Whether a value of a key is in the one spelling that is usual for all values that equal it. `None` if no two keys of
/// the source can have this encoding of one value.
fn is_usual(json: &str, ty: Type, declared: Option<&Declared>, hint: &Hint) -> Option<bool> {
    if let Type::Array(element) = ty
        && let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(json)
    {
        let none = Hint::default();
        let hint = hint.items.as_deref().unwrap_or(&none);
        return items.iter().filter_map(|item| is_usual(item.get(), element.ty(), declared, hint)).min();
    }
    let Ok(text) = serde_json::from_str::<String>(json) else {
        // Without a schema, an instant in milliseconds and one in microseconds may be read as the same.
        let is_guessed = matches!(ty, Type::Timestamp | Type::TimestampTz) && hint.name.is_empty();
        return is_guessed.then(|| json.parse::<i64>().is_ok_and(|count| count.unsigned_abs() >= MILLISECONDS_MAX));
    };
    Some(match (ty, declared) {
        _ if hint.scale.is_some() => return None,
        (Type::Text, Some(Declared::Char(Some(length)))) => text.chars().count() == *length as usize,
        (Type::Text, Some(Declared::Char(None))) => !text.ends_with(' '),
        (Type::Text | Type::Int2 | Type::Int4 | Type::Int8, _) => return None,
        (Type::Bytea, _) => !text.starts_with("\\x"),
        (Type::Array(_), _) => false,
        _ => freshet_scalar::parse(&text, ty).is_ok_and(|value| values::print_as_key(value, ty) == text),
    })
}

/// The placeholder has a form for each type in the source, whatever the column's type is here: a string or its bytes, an
/// array of one of those, an array of its bytes as numbers, an `hstore` that maps it to itself, or [`UNAVAILABLE_UUIDS`].
fn is_unavailable(json: &str, hint: &Hint) -> bool {
    let is_number = |item: &RawValue, byte: u8| {
        let decimal = convert(item.get(), Type::Float8, hint.items.as_deref().unwrap_or(&Hint::default()));
        let text = if let Ok(Some((Value::Text(text), _))) = &decimal { text } else { item.get() };
        text.parse() == Ok(f64::from(byte))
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

/// Writes a value of Debezium's as JSON that Freshet reads.
fn write(json: &str, ty: Type, hint: &Hint, out: &mut Vec<u8>) -> Result<(), String> {
    if let Type::Array(element) = ty
        && let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(json)
    {
        let none = Hint::default();
        out.push(b'[');
        for (index, item) in items.iter().enumerate() {
            if index > 0 {
                out.push(b',');
            }
            write(item.get(), element.ty(), hint.items.as_deref().unwrap_or(&none), out)?;
        }
        out.push(b']');
        return Ok(());
    }
    match convert(json, ty, hint)? {
        Some((value, ty)) => write_value(&value, ty, out),
        None => out.extend(json.bytes()),
    }
    Ok(())
}

/// Fails if the column would round or cut this value of a key. Two rows of the source could then become one.
fn check_key(json: &str, column: &Column, declared: Option<&Declared>, hint: &Hint) -> Result<(), String> {
    let Column { name, ty } = column;
    if let Type::Array(element) = ty
        && let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(json)
    {
        let (column, none) = (Column { name: name.clone(), ty: element.ty() }, Hint::default());
        let hint = hint.items.as_deref().unwrap_or(&none);
        return items.iter().try_for_each(|item| check_key(item.get(), &column, declared, hint));
    }
    let text = match convert(json, *ty, hint)? {
        Some((_, Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval))
            if hint.name.contains(".Nano") && json != "0" && !json.ends_with("000") =>
        {
            return Err(format!("column \"{name}\": the key {json} would lose its nanoseconds; declare it as BIGINT"));
        }
        Some((value, ty)) => freshet_scalar::print(&value, ty),
        None if json == "null" => return Ok(()),
        None => serde_json::from_str(json).unwrap_or_else(|_| json.to_owned()),
    };
    let text = match (ty, declared) {
        // Debezium sends a `char(n)` with its padding, and nothing tells that from spaces that count.
        (_, Some(Declared::Char(_))) => return Ok(()),
        // It also writes a time as `04:00:00.500Z`.
        (Type::Time, _) if text.contains('.') => text.trim_end_matches(['Z', '0']).trim_end_matches('.'),
        (Type::Time, _) => text.trim_end_matches('Z'),
        _ => &text,
    };
    values::check_key(text, column, declared, false)
}

/// Converts a value from Debezium's encoding. `None` if Freshet can read the JSON as it is.
fn convert(json: &str, ty: Type, hint: &Hint) -> Result<Option<(Value, Type)>, String> {
    #[derive(Deserialize)]
    struct VariableScale {
        scale: usize,
        value: String,
    }
    let decimal = |text: &str, scale| {
        let text = decimal_text(&bytes(text)?, scale)?;
        Ok(Some((Value::Text(text), Type::Text)))
    };
    let string = || serde_json::from_str::<String>(json).ok();
    if let (Some(scale), Some(text)) = (hint.scale, hint.scale.and_then(|_| string())) {
        return decimal(&text, scale);
    }
    match (ty, json.parse::<i64>()) {
        (Type::Date, Ok(days)) => temporal(days, ty).map(Some),
        (Type::Time, Ok(1..DAY_MILLISECONDS)) if hint.name.is_empty() => {
            Err("without the event's schema, this time may be in milliseconds or in microseconds".to_owned())
        }
        // These are far more likely to be 9999-12-31 in milliseconds, and a date after 1978 in nanoseconds.
        (Type::Timestamp | Type::TimestampTz, Ok(count))
            if hint.name.is_empty()
                && ((END_MILLISECONDS - DAY_MILLISECONDS..END_MILLISECONDS).contains(&count)
                    || count >= END_MILLISECONDS * 1000) =>
        {
            Err(UNKNOWN_UNIT.to_owned())
        }
        (Type::Time | Type::Timestamp | Type::TimestampTz, Ok(count)) => {
            temporal(micros(count, ty, hint), ty).map(Some)
        }
        (Type::Interval, Ok(count)) => {
            Ok(Some((Value::Interval { months: 0, days: 0, micros: micros(count, ty, hint) }, ty)))
        }
        // Debezium sends a JSON column as a string that holds the document.
        (Type::Json | Type::Jsonb, _) if let Some(text) = string() => {
            Ok(Some((freshet_scalar::parse(&text, ty).map_err(|error| error.to_string())?, ty)))
        }
        (Type::Bytea, _) => string().map(|text| Ok((Value::Bytes(bytes(&text)?), ty))).transpose(),
        (Type::Numeric { .. } | Type::VarNumeric | Type::Float4 | Type::Float8, _) if json.starts_with('{') => {
            let VariableScale { scale, value } = serde_json::from_str(json).map_err(|_| "it is not a number")?;
            decimal(&value, scale)
        }
        _ => Ok(None),
    }
}

fn micros(count: i64, ty: Type, hint: &Hint) -> i64 {
    match hint.name.rsplit('.').next().unwrap_or_default() {
        "Date" => count.saturating_mul(freshet_scalar::calendar::DAY),
        "Time" | "Timestamp" => count.saturating_mul(1000),
        "MicroTime" | "MicroTimestamp" => count,
        "NanoTime" | "NanoTimestamp" | "NanoDuration" => freshet_scalar::calendar::round_nanos(count),
        _ if matches!(ty, Type::Timestamp | Type::TimestampTz) && count.unsigned_abs() < MILLISECONDS_MAX => {
            count * 1000
        }
        _ => count,
    }
}

/// Decodes bytes from text. Kafka Connect's JSON has them in base 64, and JSON converted from Avro has them in
/// hexadecimal.
fn bytes(text: &str) -> Result<Vec<u8>, String> {
    if text.starts_with("\\x") {
        freshet_scalar::text::bytea(text).map_err(|error| error.to_string())
    } else {
        BASE64_STANDARD.decode(text).map_err(|_| "it is not base 64".to_owned())
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::Catalog;

    use super::*;

    #[test]
    fn nanoseconds_are_cut() {
        let hint = Hint { name: "io.debezium.time.NanoTimestamp".to_owned(), ..Hint::default() };
        assert_eq!([1499, 1500, -1].map(|count| micros(count, Type::Timestamp, &hint)), [1, 2, 0]);
    }

    #[test]
    fn debezium_timestamp_has_unlikely_unit() {
        let is_read = |json| convert(json, Type::Timestamp, &Hint::default()).is_ok();
        assert!(["1799049600000", "1799049600000000", "253402300799999999"].into_iter().all(is_read));
        assert!(!["253402214400000", "253402300799999", "1799049600000000000"].into_iter().any(is_read));
    }

    /// A function from a count in an event without a schema to the microseconds that a column of this type gets.
    fn timestamps(ty: &str, connector: &str) -> impl Fn(i64) -> Option<i64> + use<> {
        let mut catalog = Catalog::default();
        let statements = freshet_sql::parse(&format!("CREATE TABLE t (id INT PRIMARY KEY, at {ty})")).unwrap();
        freshet_sql::define(&mut catalog, &statements).unwrap();
        let (is_array, source) = (ty.ends_with("[]"), format!(r#"{{"connector": "{connector}"}}"#));
        move |count| {
            let at = if is_array { format!("[null, {count}]") } else { count.to_string() };
            let event = format!(r#"{{"op": "c", "source": {source}, "after": {{"id": 1, "at": {at}}}}}"#);
            Reader::default().event(event.as_bytes(), None, catalog.tables.values().next().unwrap()).ok()?;
            Some(micros(count, Type::Timestamp, &Hint::default()))
        }
    }

    fn instant(text: &str) -> i64 {
        let Ok(Value::Int(micros)) = freshet_scalar::parse(text, Type::Timestamp) else { panic!("{text}") };
        micros
    }

    #[test]
    fn debezium_timestamp_has_wrong_unit() {
        use freshet_scalar::calendar::{DAY, HOUR};
        let read = timestamps("timestamp", "sqlserver");
        // The hours of these years that are stored as another time, if `to_count` is how the source counts them.
        let altered = |to_count: fn(i64) -> i64| {
            let times = (instant("1950-01-01")..instant("1990-01-01")).step_by(HOUR as usize);
            Vec::from_iter(times.filter(|time| read(to_count(*time)).is_some_and(|stored| stored != *time)))
        };
        let near_1970 = instant("1969-10-30 21:48")..instant("1970-03-26 00:09");
        let far = |to_count| {
            let far = altered(to_count).into_iter().filter(|time| !near_1970.contains(time));
            Vec::from_iter(far.map(|time| freshet_scalar::print(&Value::Int(time), Type::Timestamp)))
        };
        assert_eq!(altered(|time| time / 1000), [0; 0]);
        assert_eq!([far(|time| time), far(|time| time * 1000)], [[""; 0]; 2]);
        assert_eq!([altered(|time| time).len(), altered(|time| time * 1000).len()], [3506, 3455]);

        for time in (instant("1800-01-01")..instant("2200-01-01")).step_by(DAY as usize) {
            assert_eq!(read(time / 1000), Some(time));
            assert!(time.unsigned_abs() < MILLISECONDS_MAX || read(time) == Some(time), "{time}");
        }
    }

    #[test]
    fn debezium_keeps_timestamps_of_unusual_years() {
        let plain = timestamps("timestamp", "");
        for text in ["0001-01-01", "1000-01-01", "1753-01-01", "2999-12-31 23:59:59", "3000-01-01", "4712-12-31"] {
            let time = instant(text);
            assert_eq!([plain(time / 1000), plain(time)], [Some(time); 2], "{text}");
        }
        for time in ["9000-01-01", "9999-01-01", "9999-09-09", "9999-12-31 23:59:59.999999"].map(instant) {
            assert_eq!([plain(time / 1000), plain(time)], [None, Some(time)]);
        }
        for time in ["1564-04-23", "2345-06-07 08:09:10"].map(instant) {
            for (ty, connector, expected) in [
                ("timestamp", "oracle", [false, false]),
                ("timestamp[]", "oracle", [false, false]),
                ("timestamp", "postgresql", [false, true]),
                ("timestamp(4)", "oracle", [false, true]),
                ("timestamp(3)", "oracle", [true, true]),
                ("timestamptz(0)[]", "oracle", [true, true]),
            ] {
                let stored = [time / 1000, time].map(timestamps(ty, connector));
                assert_eq!(stored, expected.map(|is_read| is_read.then_some(time)), "{ty} from {connector}");
            }
        }
        assert_eq!([i64::MIN, i64::MAX].map(plain), [None; 2]);
    }

    #[test]
    fn debezium_tombstone_misses_unusual_time() {
        let mut catalog = Catalog::default();
        let statements = freshet_sql::parse("CREATE TABLE t (at TIMESTAMP PRIMARY KEY)").unwrap();
        freshet_sql::define(&mut catalog, &statements).unwrap();
        let (table, mut reader) = (catalog.tables.values().next().unwrap(), Reader::default());
        let key = format!(r#"{{"at": {}}}"#, instant("2345-06-07"));
        let mut insert = |source: &str| {
            reader.event(format!(r#"{{"op": "c", {source} "after": {key}}}"#).as_bytes(), None, table).ok()
        };
        assert!(insert("").is_none());
        let inserted = insert(r#""source": {"connector": "postgresql"},"#).unwrap();
        assert_eq!(reader.key(key.as_bytes(), None, table).unwrap().row, inserted.row);
    }

    #[test]
    fn debezium_update_leaves_old_key() {
        let mut catalog = Catalog::default();
        freshet_sql::define(&mut catalog, &freshet_sql::parse("CREATE TABLE t (id INT PRIMARY KEY)").unwrap()).unwrap();
        let table = catalog.tables.values().next().unwrap();
        for (before, record_key, is_applied) in [
            (r#"{"id": 1}"#, r#"{"shop": 7}"#, false),
            (r#"{"id": 1}"#, "", false),
            (r#"{"id": 0}"#, r#"{"id": 2}"#, true),
            (r#"{"id": 2}"#, "", true),
            (r#"{"id": null}"#, "", true),
            ("null", "", true),
        ] {
            let event = format!(r#"{{"op": "u", "before": {before}, "after": {{"id": 2}}}}"#);
            let change = Reader::default().event(event.as_bytes(), None, table).unwrap();
            assert_eq!(change.spelling(record_key.as_bytes(), table).is_ok(), is_applied, "{before}, {record_key}");
        }
    }

    #[test]
    fn debezium_placeholder_overwrites_value() {
        let list = |item: fn(u8) -> String| format!("[{}]", Vec::from_iter(UNAVAILABLE.bytes().map(item)).join(","));
        let hint = |scale| Hint { items: Some(Hint { scale, ..Hint::default() }.into()), ..Hint::default() };
        let map = format!(r#"{{"{UNAVAILABLE}":"{UNAVAILABLE}"}}"#);
        let hex = freshet_scalar::print(&Value::Bytes(UNAVAILABLE.into()), Type::Bytea);
        for (json, scale) in [
            (Json::from(&*map).to_string(), None),
            (map, None),
            (Json::from(BASE64_STANDARD.encode(UNAVAILABLE)).to_string(), None),
            (Json::from([&*hex]).to_string(), None),
            (Json::from(&hex[2..]).to_string(), None),
            (list(|byte| byte.to_string()), None),
            (list(|byte| format!("{byte}.0")), None),
            (list(|byte| format!(r#""{}""#, BASE64_STANDARD.encode((i16::from(byte) * 10).to_be_bytes()))), Some(1)),
            (list(|byte| format!(r#"{{"scale":0,"value":"{}"}}"#, BASE64_STANDARD.encode([byte]))), None),
        ] {
            assert!(is_unavailable(&json, &hint(scale)), "{json}");
        }
        let quoted = format!(r#"{{"note":"{UNAVAILABLE}"}}"#);
        for json in [quoted, list(|byte| format!("{byte}.5")), list(|_| "95".to_owned()), "[95]".to_owned()] {
            assert!(!is_unavailable(&json, &hint(None)), "{json}");
        }
    }

    #[test]
    fn debezium_interval_has_wrong_unit() {
        for (name, count) in
            [("Time", "1500"), ("MicroDuration", "1500000"), ("NanoTime", "1500000000"), ("", "1500000")]
        {
            let hint = Hint { name: format!("io.debezium.time.{name}"), ..Hint::default() };
            let right = Value::Interval { months: 0, days: 0, micros: 1_500_000 };
            assert_eq!(convert(count, Type::Interval, &hint), Ok(Some((right, Type::Interval))), "{name}");
        }
    }

    #[test]
    fn debezium_keys_merge_by_declaration() {
        for (ty, name, exact, inexact) in [
            ("timestamp(0)", "", "1799049600000000", "1799049600100000"),
            ("timestamptz(1)", "", r#""2027-01-04T08:00:00.500000Z""#, r#""2027-01-04T08:00:00.510000Z""#),
            ("timestamp", "io.debezium.time.NanoTimestamp", "1799049600000001000", "1799049600000001100"),
            ("time(1)", "", r#""04:00:10.000Z""#, r#""04:00:10.010Z""#),
            ("date", "", "20000", r#""2027-01-04T08:00:00Z""#),
            ("varchar(2)", "", r#""a ""#, r#""a  ""#),
            ("numeric(9, 1)", "", r#""1.50""#, r#"{"scale": 2, "value": "ZQ=="}"#),
            ("numeric(9, 1)[]", "", "[1.5, null]", "[1.5, 1.51]"),
            ("real", "", "1.0E-4", "16777217"),
        ] {
            let mut catalog = Catalog::default();
            let statements = freshet_sql::parse(&format!("CREATE TABLE t (id {ty} PRIMARY KEY, v {ty})")).unwrap();
            freshet_sql::define(&mut catalog, &statements).unwrap();
            let table = catalog.tables.values().next().unwrap();
            let hint = |field: &str| (field.to_owned(), Hint { name: name.to_owned(), ..Hint::default() });
            let hints = Hints(["id", "v"].map(hint).into());
            for (op, part) in [("c", "after"), ("d", "before")] {
                let read = |id| {
                    let event = format!(r#"{{"op": "{op}", "{part}": {{"id": {id}, "v": {inexact}}}}}"#);
                    Reader::default().event(event.as_bytes(), Some(&hints), table).map(drop)
                };
                assert_eq!(read(exact), Ok(()), "{ty}");
                assert!(read(inexact).is_err_and(|why| why.contains("the key")), "{inexact} as {ty}");
            }
        }
    }
}
