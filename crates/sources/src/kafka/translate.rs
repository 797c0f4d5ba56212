//! Converts a record from its format and its envelope to a line of NDJSON.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_formats::{FieldNames, Format, decode};
use freshet_kafka::Record;
use freshet_plan::{Envelope, KafkaSource, Table, Type, Value};
use freshet_protocol::work::Operation;
use serde::de::IgnoredAny;
use serde_json::Value as Json;

use super::avro::{self, SchemaId, Schemas, Use, WriterSchema, unframe};
use super::debezium::{self, Change, Hints};
use super::fields::{Matcher, object};
use super::spelling::Spelling;
use super::{included, protobuf};

pub(super) struct Line<'a> {
    pub record: &'a Record,
    /// One line of NDJSON, which is never blank.
    pub json: Vec<u8>,
    pub spelling: Spelling,
}

/// A record's key or value as JSON, with the hints of its Avro schema.
type Part<'a> = (Cow<'a, [u8]>, Option<&'a Arc<Hints>>);

enum Reader<'a> {
    Avro(Box<avro::Reader<'a>>),
    Protobuf(&'a protobuf::Schema),
}

pub(super) struct Translator<'a> {
    pub table: &'a Table,
    pub source: &'a KafkaSource,
    /// What the table's defaults read as `now()`.
    pub now: freshet_protocol::Timestamp,
    /// A reader for each schema. There are none for JSON.
    readers: BTreeMap<SchemaId, Result<Reader<'a>, String>>,
    debezium: debezium::Reader<'a>,
    rows: Matcher<'a>,
    keys: Matcher<'a>,
    /// The offset of the last row that has judged a tombstone, and whether its record's key was its own.
    judge: Option<(u64, bool)>,
}

impl<'a> Translator<'a> {
    pub fn new(table: &'a Table, source: &'a KafkaSource, schemas: &'a Schemas) -> Self {
        let readers = schemas.iter().map(|(id, schema)| {
            let purpose = Some(Use { table, envelope: source.envelope, is_key: id.is_key });
            let reader = || match schema.as_ref()? {
                WriterSchema { protobuf: Some(schema), .. } => Ok(Reader::Protobuf(schema)),
                schema => Ok(Reader::Avro(avro::Reader::new(schema, purpose)?.into())),
            };
            (*id, reader())
        });
        Translator {
            table,
            source,
            now: Default::default(),
            readers: readers.collect(),
            debezium: debezium::Reader::new(table, source),
            rows: Matcher::new(FieldNames::new(table)),
            keys: Matcher::new(FieldNames::of_key(table)),
            judge: None,
        }
    }

    /// The record's operation, and its row. `last_row` is the last record before it that has a value.
    pub fn line<'r>(&mut self, record: &'r Record, last_row: Option<&Record>) -> Result<(Operation, Line<'r>), String>
    where
        'a: 'r,
    {
        let (operation, (json, change)) = match (&record.value, &record.key) {
            (Some(value), _) => {
                let (json, hints) = self.value(value)?;
                let change = self.debezium.value(&json, hints)?;
                (Operation::Insert, (json, change))
            }
            (None, Some(key)) if self.table.key.is_some() => {
                let (json, change) = self.key(key)?;
                let is_included = self.table.key.iter().flatten().all(|at| self.source.included.contains_key(at));
                if change.as_ref().is_some_and(|change| change.is_bare_key) && !is_included {
                    last_row.map_or(Ok(()), |row| self.check_keyed_alike(row))?;
                }
                (Operation::Delete, (json, change))
            }
            (None, Some(_)) => {
                return Err("it is a tombstone, and only a table with a primary key takes deletes".to_owned());
            }
            (None, None) => return Err("it has neither a key nor a value".to_owned()),
        };
        let Some(change) = change else {
            return Ok((operation, Line { record, json: one_line(&json)?, spelling: None }));
        };
        let mut spelling = None;
        if self.source.spelling.is_some() {
            let key = record.key.as_deref().and_then(|key| self.key_as_json(key).ok());
            spelling = self.debezium.spelling(&change, &key.map(|(key, _)| key).unwrap_or_default())?;
        }
        Ok((change.operation, Line { record, json: one_line(&change.row)?, spelling }))
    }

    /// Gives a row the columns that the table includes, in place of any fields that it has for them.
    pub fn include<'r>(&mut self, line: Line<'r>, partition: i32) -> Result<Line<'r>, String> {
        if self.source.included.is_empty() {
            return Ok(line);
        }
        let mut values = Vec::new();
        for (column, part) in self.source.included.iter().map(|(at, part)| (&self.table.columns[*at], part)) {
            if !column.name.is_empty() {
                values.push((&column.name, included::json(*part, column.ty, partition, line.record)?));
            }
        }
        let Some(mut fields) = object(&line.json) else { return Ok(line) };
        let mut columns = self.rows.columns(&fields)?.iter();
        fields.retain(|_, _| columns.next().and_then(|at| self.source.included.get(at.as_ref()?)).is_none());
        fields.extend(values.iter().map(|(name, json)| ((*name).clone(), &**json)));
        Ok(Line { json: one_line(&serde_json::to_vec(&fields).map_err(|why| why.to_string())?)?, ..line })
    }

    /// A key that is only a value does not say which column it is. So it may delete a row only if the topic's rows have the
    /// table's key as their records' keys, and not, say, their customer's.
    fn check_keyed_alike(&mut self, row: &Record) -> Result<(), String> {
        let is_alike = match self.judge {
            Some((offset, is_alike)) if offset == row.offset => is_alike,
            _ => self.has_own_key(row).unwrap_or(true),
        };
        self.judge = Some((row.offset, is_alike));
        is_alike.then_some(()).ok_or_else(|| {
            format!(
                "it is a tombstone, but the record at offset {} shows that the topic's keys are not the table's; give the \
                 table the topic's key",
                row.offset
            )
        })
    }

    /// Whether a record's key is that of its row. `None` unless both can be read.
    fn has_own_key(&mut self, record: &Record) -> Option<bool> {
        let (table, &column) = (self.table, self.table.key.as_ref()?.first()?);
        let key = self.key(record.key.as_ref().filter(|key| !key.is_empty())?).ok()?.1?.row;
        let row = self.line(record, None).ok()?.1.json;
        let (of_key, of_row) = (object(&key)?, object(&row)?);
        if self.keys.by_column(&of_key).ok()?.get(&column)?.1 == self.rows.by_column(&of_row).ok()?.get(&column)?.1 {
            return Some(true);
        }
        let read =
            |json: &[u8]| Some(decode(Format::Ndjson, json, table, Operation::Delete).ok()?.pop()?.remove(column));
        Some(read(&row)? == read(&key)?)
    }

    /// Gives a row the key's columns that it has no fields for, from its record's key. ksqlDB and Kafka Streams leave
    /// them out of the value.
    pub fn add_key(&mut self, line: &mut Line) -> Option<()> {
        let wanted = self.table.key.as_ref().filter(|_| self.source.envelope != Envelope::Debezium)?;
        let mut fields = object(&line.json)?;
        let given = self.rows.columns(&fields).ok().filter(|columns| columns.iter().any(Option::is_some))?;
        let missing = Vec::from_iter(wanted.iter().filter(|column| !given.contains(&Some(**column))));
        let (json, change) = self.key(line.record.key.as_ref().filter(|_| !missing.is_empty())?).ok()?;
        let key = object(change.as_ref().map_or(&json, |change| &change.row))?;
        let by_column = self.keys.by_column(&key).ok()?;
        for column in missing {
            fields.insert(self.table.columns[*column].name.clone(), key[by_column.get(column)?.0]);
        }
        line.json = one_line(&serde_json::to_vec(&fields).ok()?).ok()?;
        Some(())
    }

    fn value<'r>(&self, bytes: &'r [u8]) -> Result<Part<'r>, String>
    where
        'a: 'r,
    {
        match (&self.source.registry, unframe(bytes)) {
            (None, _) if self.source.protobuf.is_some() => self.read_datum(protobuf::GIVEN, bytes),
            (Some(_), Some((number, datum))) => self.read_datum(SchemaId { number, is_key: false }, datum),
            (Some(_), None) => Err("it does not start with a schema's id".to_owned()),
            // Confluent's serializer for JSON Schema has the same framing.
            (None, Some((_, json))) if json.trim_ascii_start().starts_with(b"{") => Ok((json.into(), None)),
            (None, Some(_)) => {
                Err("it starts with a schema's id, but is not JSON; Avro needs format = 'avro', and Protobuf format = 'protobuf'".to_owned())
            }
            (None, None) => Ok((bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).into(), None)),
        }
    }

    fn read_datum(&self, id: SchemaId, datum: &[u8]) -> Result<Part<'a>, String> {
        Ok(match self.readers.get(&id).ok_or("its key is not read")?.as_ref()? {
            Reader::Avro(reader) => (reader.to_json(datum)?.into(), Some(reader.hints)),
            Reader::Protobuf(schema) => (schema.to_json(datum)?.into(), None),
        })
    }

    /// A record's key as JSON, and as a change unless that JSON is already an object that Freshet reads.
    fn key<'r>(&mut self, bytes: &'r [u8]) -> Result<(Cow<'r, [u8]>, Option<Change>), String>
    where
        'a: 'r,
    {
        let (json, hints) = self.key_as_json(bytes)?;
        let change = self.debezium.key(&json, hints)?;
        Ok((json, change))
    }

    /// Whatever the values' format is, a key may be JSON, a plain text, or a number or bytes as Kafka's serializers write them.
    fn key_as_json<'r>(&self, bytes: &'r [u8]) -> Result<Part<'r>, String>
    where
        'a: 'r,
    {
        let only =
            if let Some(&[column]) = self.table.key.as_deref() { Some(self.table.columns[column].ty) } else { None };
        let text = str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
        let is_json = |json: &[u8]| serde_json::from_slice::<IgnoredAny>(json).is_ok();
        let is_printable = text.is_some_and(|text| !text.trim_ascii().contains(char::is_control));
        let integer = match only.filter(|_| !is_printable) {
            Some(Type::Int2 | Type::Int4 | Type::Int8) => big_endian(bytes),
            _ => None,
        };
        let json = |json: Json| Ok((json.to_string().into_bytes().into(), None));
        match (unframe_key(bytes), integer) {
            (Some((number, datum)), _) if self.source.registry.is_some() => {
                self.read_datum(SchemaId { number, is_key: true }, datum)
            }
            (Some((_, rest)), None) if is_json(rest) => Ok((rest.into(), None)),
            (Some((_, rest)), Some(_)) if is_json(rest) => {
                Err("its key may be a number in eight bytes, or JSON after a schema's id".to_owned())
            }
            (_, Some(integer)) => json(integer.into()),
            _ if bytes.starts_with(b"{") && (only.is_none() || is_json(bytes)) => Ok((bytes.into(), None)),
            _ if bytes.starts_with(b"\"") && is_json(bytes) => Ok((bytes.into(), None)),
            _ if bytes.starts_with(b"Struct{") => {
                Err("its key was written by Kafka Connect's StringConverter; set the connector's key.converter"
                    .to_owned())
            }
            _ if only == Some(Type::Bytea) && !bytes.starts_with(b"\\x") => {
                json(freshet_scalar::print(&Value::Bytes(bytes.to_vec()), Type::Bytea).into())
            }
            // For any other column, a number means the same as its text.
            _ if only != Some(Type::Text) && text.is_some_and(|text| text.parse::<i64>().is_ok()) && is_json(bytes) => {
                Ok((bytes.into(), None))
            }
            _ => text.map_or_else(
                || Err("its key is binary, and is not a value of the table's key".to_owned()),
                |text| json(text.into()),
            ),
        }
    }
}

/// As [`unframe`]. No schema has the id 0, and a small number in eight bytes would seem to.
pub(super) fn unframe_key(bytes: &[u8]) -> Option<(u32, &[u8])> {
    unframe(bytes).filter(|(number, _)| *number != 0)
}

fn big_endian(bytes: &[u8]) -> Option<i64> {
    let short = || bytes.try_into().map(|bytes| i16::from_be_bytes(bytes).into());
    let int = || bytes.try_into().map(|bytes| i32::from_be_bytes(bytes).into());
    bytes.try_into().map(i64::from_be_bytes).or_else(|_| int()).or_else(|_| short()).ok()
}

fn one_line(json: &[u8]) -> Result<Vec<u8>, String> {
    let json = Some(json.trim_ascii()).filter(|json| json.starts_with(b"{")).ok_or("it is not a JSON object")?;
    let mut line = [json, b"\n"].concat();
    if memchr::memchr(b'\n', json).is_some() {
        // In valid JSON, a line break is never a part of a string.
        serde_json::from_slice::<IgnoredAny>(json).map_err(|error| format!("invalid JSON: {error}"))?;
        line[..json.len()].iter_mut().filter(|byte| **byte == b'\n').for_each(|byte| *byte = b' ');
    }
    Ok(line)
}

#[cfg(test)]
mod tests {
    use super::super::testing::{Fed, check};

    /// A datum of numbers, with the schema 1.
    fn avro(numbers: &[i64]) -> Vec<u8> {
        let mut bytes = b"\0\0\0\0\x01".to_vec();
        for number in numbers {
            let mut bits = (number << 1 ^ number >> 63) as u64;
            while bits > 0x7f {
                bytes.push(bits as u8 | 0x80);
                bits >>= 7;
            }
            bytes.push(bits as u8);
        }
        bytes
    }

    fn record(name: &str, fields: &[(&str, &str)]) -> String {
        let fields = Vec::from_iter(fields.iter().map(|(name, ty)| format!(r#"{{"name": "{name}", "type": {ty}}}"#)));
        format!(r#"{{"type": "record", "name": "{name}", "fields": [{}]}}"#, fields.join(","))
    }

    const INT: &str = r#""int""#;
    const MILLIS: &str = r#"{"type": "long", "logicalType": "timestamp-millis"}"#;

    #[test]
    fn a_tombstone_finds_its_key_or_is_refused() {
        for (ty, key, expected) in [
            ("bigint", &b"300"[..], "- 300"),
            ("bigint", br#"{"USERID": 300}"#, "- 300"),
            ("bigint", &300_i64.to_be_bytes(), "- 300"),
            ("bigint", &1_799_049_600_000_i64.to_be_bytes(), "- 1799049600000"),
            ("int", &(-2_i32).to_be_bytes(), "- -2"),
            ("int", b"abcd", "! abcd"),
            ("int", b"\0\0\0\0\x037", "- 7"),
            ("int", b"\0\0\0\0\x03300", "! may be a number"),
            ("int", br#"{"schema": {"type": "int32"}, "payload": 7}"#, "- 7"),
            (
                "date",
                br#"{"schema": {"type": "int32", "name": "io.debezium.time.Date"}, "payload": 1}"#,
                "- 1970-01-02",
            ),
            ("text", br#"{"schema": {}, "payload": {"userId": "a"}}"#, "- a"),
            ("text", b"007", "- 007"),
            ("text", br#""a""#, "- a"),
            ("text", b"{a}", "- {a}"),
            ("text", b"\0\0\0\0\x03\"a\"", "- a"),
            ("text", b"caf\xe9", "! binary"),
            ("text", &300_i64.to_be_bytes(), "! binary"),
            ("text", b"Struct{userId=a}", "! StringConverter"),
            ("bytea", b"\xff\\\\", r"- \xff5c5c"),
            ("timestamp", b"1799049600000", "- 2027-01-04 08:00:00"),
            ("timestamp", b"1799049600", "! seconds"),
        ] {
            check(Fed::new(&format!("userId {ty} PRIMARY KEY"), "").records(&[(key, None)]), &[expected]);
        }
    }

    #[test]
    fn tombstone_has_another_key_than_the_table() {
        let uuid = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
        for (ty, key, id, tombstone, expected) in [
            ("int", "7", "1", "1", "! not the table's"),
            ("int", "7", "1", r#"{"id": 1}"#, "- 1"),
            ("int", "", "1", "1", "- 1"),
            ("int", "1", r#""1""#, "2", "- 2"),
            ("int", "shop", "1", "1", "- 1"),
            ("text", "user-a", r#""a""#, "user-a", "! not the table's"),
            ("text", "7", "7", "7", "- 7"),
            ("uuid", &uuid.to_uppercase(), &format!("\"{uuid}\""), uuid, "- *"),
        ] {
            let row = format!(r#"{{"id": {id}, "city": "Oslo"}}"#);
            let found = Fed::new(&format!("id {ty} PRIMARY KEY"), "").records(&[(key, Some(&row)), (tombstone, None)]);
            check(found, &["+ *", expected]);
        }
    }

    #[test]
    fn plain_avro_is_rounded_to_its_column() {
        // The first number of a decimal is its length, and the second is one byte: 1.02 or 1.10.
        let decimal = r#"{"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}"#;
        let list = format!(r#"["null", {{"type": "array", "items": {decimal}}}]"#);
        for (column, ty, numbers, expected) in [
            ("numeric(9, 1)", decimal, &[1, 51][..], "! rounded"),
            ("numeric(9, 1)", decimal, &[1, 55], "+ 1.1"),
            ("numeric(9, 2)", decimal, &[1, 51], "+ 1.02"),
            ("int", decimal, &[1, 55], "! 1.1"),
            ("numeric(9, 1)[]", &list, &[1, 1, 1, 51, 0], "! rounded"),
            ("timestamptz(0)", MILLIS, &[1500], "! rounded"),
            ("timestamptz(1)", MILLIS, &[1500], "+ 1970-01-01 00:00:01.5+00"),
            ("date", MILLIS, &[1500], "! rounded or cut"),
            ("date", MILLIS, &[86_400_000], "+ 1970-01-02"),
        ] {
            let table = Fed::avro(&format!("v {column}"), "", [&record("Row", &[("V", ty)]), INT]);
            check(table.records(&[(&Vec::new(), Some(&avro(numbers)))]), &[expected]);
        }
        // A rounded tombstone would delete another row.
        for key in [decimal, &record("Key", &[("v", decimal)])] {
            let table = Fed::avro("v numeric(9, 1) PRIMARY KEY", "", [INT, key]);
            check(table.records(&[(&avro(&[1, 55]), None), (&avro(&[1, 51]), None)]), &["- 1.1", "! rounded"]);
        }
    }

    #[test]
    fn json_with_schema_id() {
        let values = ["\0\0\0\0\x03{\"t\": \"a\"}", "{\n\"t\": \"b\"\n}", "\0\0\0\0\x03\x02a", "{\"t\": \"a\nb\"}"];
        check(Fed::new("t TEXT", "").values(&values), &["+ a", "+ b", "! format = 'avro'", "! invalid JSON"]);
    }

    #[test]
    fn key_only_in_record_key() {
        let records = [
            (r#"{"ID": 1}"#, r#"{"city": "Oslo"}"#),
            ("2", r#"{"city": "Rome"}"#),
            ("9", r#"{"id": 3}"#),
            ("4", r#"{"id": null, "city": "Bern"}"#),
            ("5", r#"{"other": 1}"#),
        ];
        let found =
            Fed::new("id INT PRIMARY KEY, city TEXT", "").records(&records.map(|(key, value)| (key, Some(value))));
        check(found, &["+ 1, Oslo", "+ 2, Rome", "+ 3, NULL", "! required", "! none of its fields"]);
    }

    #[test]
    fn flattened_avro_time_has_wrong_unit() {
        let micros = r#"["null", {"type": "long", "connect.name": "io.debezium.time.MicroTimestamp"}]"#;
        let (value, key) = (record("Value", &[("AT", micros), ("n", INT)]), record("Key", &[("AT", micros)]));
        let (key_datum, datum) = (avro(&[1, 1_814_400_000_000]), avro(&[1, 1_814_400_000_000, 7]));
        let found = Fed::avro("at TIMESTAMP PRIMARY KEY, n INT", "", [&value, &key])
            .records(&[(&key_datum, Some(&datum)), (&key_datum, None)]);
        check(found, &["+ 1970-01-22 00:00:00, 7", "- 1970-01-22 00:00:00, NULL"]);
    }

    #[test]
    fn unread_datum_field_rejects_record() {
        let row = record("Plan", &[("id", INT), ("Expires", MILLIS)]);
        let (key, never) = (Vec::new(), avro(&[1, i64::MAX]));
        check(Fed::avro("id INT", "", [&row, INT]).records(&[(&key, Some(&never))]), &["+ 1"]);
        check(Fed::avro("id INT, expires TEXT", "", [&row, INT]).records(&[(&key, Some(&never))]), &["! out of range"]);

        // An update mends a value that is out of range, and makes it infinite.
        let op = r#"{"type": "enum", "name": "Op", "symbols": ["u"]}"#;
        let event = record("Envelope", &[("op", op), ("before", &row), ("after", r#""Plan""#)]);
        let table = Fed::avro("id INT PRIMARY KEY, expires TIMESTAMP", ", envelope = 'debezium'", [&event, INT]);
        check(
            table.records(&[(&key, Some(&avro(&[0, 1, 1 << 60, 1, 9_223_372_036_825_200_000])))]),
            &["+ 1, infinity"],
        );
    }
}
