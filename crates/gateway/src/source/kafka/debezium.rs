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
use freshet_plan::{Column, Declared, Table, Type, Value};
use freshet_protocol::work::Operation;
use serde::Deserialize;
use serde_json::Value as Json;
use serde_json::value::RawValue;

use super::avro::{decimal_text, temporal};
use crate::source::postgres::values;

/// Debezium's placeholder for a large (TOASTed) value that an update did not change.
const UNAVAILABLE: &str = "__debezium_unavailable_value";
/// The same placeholder, in a column that is an array of UUIDs.
const UNAVAILABLE_UUIDS: &str = r#"["b68a35a7-17ad-35b3-af2a-ae46edb4545a"]"#;
/// Without a schema, a timestamp below this is taken for milliseconds (up to the year 5138) and any other for
/// microseconds (from March 1973).
const MILLISECONDS_MAX: u64 = 100_000_000_000_000;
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

/// Reads the events or keys of one partition.
#[derive(Default)]
pub(super) struct Reader {
    /// The text of the last Kafka Connect schema, and its hints. Every record repeats its schema, so it is parsed only
    /// when it changes.
    connect: (String, Hints),
}

impl Reader {
    /// An event's operation, and its row as a JSON object that Freshet reads. `hints` are those of an Avro schema.
    pub fn event(&mut self, json: &[u8], hints: Option<&Hints>, table: &Table) -> Result<(Operation, Vec<u8>), String> {
        let none = Hints::default();
        let (event, connect) = self.payload(json)?;
        let hints = hints.or(connect).unwrap_or(&none);
        let part = |name: &str| {
            let fields = event.get(name).and_then(|part| serde_json::from_str::<Fields>(part.get()).ok());
            fields.ok_or_else(|| format!("the event has no row in \"{name}\""))
        };
        match event.get("op").map(|op| op.get()) {
            Some(r#""d""#) => Ok((Operation::Delete, row(&part("before")?, hints, table, true)?.0)),
            Some(op @ (r#""c""# | r#""r""# | r#""u""#)) => match row(&part("after")?, hints, table, false)? {
                (row, 0) => Ok((Operation::Insert, row)),
                (row, kept) if op == r#""u""# => Ok((Operation::Update { kept }, row)),
                _ => Err("a new row lacks a large value; set the table's REPLICA IDENTITY to FULL".to_owned()),
            },
            Some(other) => Err(format!("an event whose op is {other} can't be applied")),
            None => Err("it is not one of Debezium's events, since it has no \"op\"".to_owned()),
        }
    }

    /// The key of a tombstone (a record without a value), as a JSON object that Freshet reads.
    pub fn key(&mut self, json: &[u8], hints: Option<&Hints>, table: &Table) -> Result<Vec<u8>, String> {
        let (key, connect) = self.payload(json)?;
        Ok(row(&key, hints.or(connect).unwrap_or(&Hints::default()), table, true)?.0)
    }

    fn payload<'a>(&mut self, json: &'a [u8]) -> Result<(Fields<'a>, Option<&Hints>), String> {
        let object = |json| serde_json::from_slice::<Fields>(json).map_err(|_| "it is not a JSON object".to_owned());
        let outer = object(json)?;
        let (2, Some(schema), Some(payload)) = (outer.len(), outer.get("schema"), outer.get("payload")) else {
            return Ok((outer, None));
        };
        if self.connect.0 != schema.get() {
            let parsed = serde_json::from_str(schema.get()).unwrap_or_default();
            self.connect = (schema.get().to_owned(), Hints::of_connect(&parsed));
        }
        Ok((object(payload.get().as_bytes())?, Some(&self.connect.1)))
    }
}

/// Converts a row to JSON that Freshet reads. Columns whose values are unavailable are left out, and returned as a bit
/// mask.
fn row(fields: &Fields, hints: &Hints, table: &Table, only_key: bool) -> Result<(Vec<u8>, u64), String> {
    let (mut out, mut kept) = (vec![b'{'], 0);
    for (index, column) in table.columns.iter().enumerate() {
        let is_key = table.key.as_ref().is_some_and(|key| key.contains(&index));
        let Some(json) = fields.get(&*column.name).map(|value| value.get()).filter(|_| is_key || !only_key) else {
            continue;
        };
        let in_column = |why| format!("column \"{}\": {why}", column.name);
        let (none, mut converted) = (Hint::default(), Vec::new());
        let is_kept = is_unavailable(json, column.ty);
        if !is_kept {
            let hint = hints.0.get(&column.name).unwrap_or(&none);
            write(json, column.ty, hint, &mut converted).map_err(in_column)?;
            if is_key {
                check_key(json, column, table.declared.get(&index), hint)?;
            }
        }
        if is_kept {
            if is_key || index >= 64 {
                return Err(in_column("its value is unavailable; set the table's REPLICA IDENTITY to FULL".to_owned()));
            }
            kept |= 1 << index;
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
    Ok((out, kept))
}

/// The placeholder is a string or its bytes, an array of one of those, an array of its bytes as integers, or
/// [`UNAVAILABLE_UUIDS`].
fn is_unavailable(json: &str, ty: Type) -> bool {
    let has_its_bytes = || serde_json::from_str::<Vec<u8>>(json).is_ok_and(|bytes| bytes == UNAVAILABLE.as_bytes());
    let inner = json.trim_matches(['"', '[', ']']);
    let is_binary = [Some(Type::Bytea), Type::Bytea.array()].contains(&Some(ty));
    inner == UNAVAILABLE
        || is_binary && bytes(&inner.replace("\\\\", "\\")).is_ok_and(|bytes| bytes == UNAVAILABLE.as_bytes())
        || json == UNAVAILABLE_UUIDS
        || json.starts_with("[95") && has_its_bytes()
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
        Some((_, Type::Time | Type::Timestamp | Type::TimestampTz))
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
        (Type::Time | Type::Timestamp | Type::TimestampTz, Ok(count)) => {
            temporal(micros(count, ty, hint), ty).map(Some)
        }
        (Type::Interval, Ok(micros)) => Ok(Some((Value::Interval { months: 0, days: 0, micros }, ty))),
        // Debezium sends a JSON column as a string that holds the document.
        (Type::Json | Type::Jsonb, _) if let Some(text) = string() => {
            Ok(Some((freshet_scalar::parse(&text, ty).map_err(|error| error.to_string())?, ty)))
        }
        (Type::Bytea, _) => string().map(|text| Ok((Value::Bytes(bytes(&text)?), ty))).transpose(),
        (Type::Numeric { .. } | Type::Float4 | Type::Float8, _) if json.starts_with('{') => {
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
        "NanoTime" | "NanoTimestamp" => count.div_euclid(1000),
        _ if ty != Type::Time && count.unsigned_abs() < MILLISECONDS_MAX => count * 1000,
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
            let hints = Hints([("id".to_owned(), Hint { name: name.to_owned(), ..Hint::default() })].into());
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
