//! Converts a record from its format and its envelope to a line of NDJSON.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_formats::FieldNames;
use freshet_kafka::Record;
use freshet_plan::{KafkaSource, Table};
use freshet_protocol::work::Operation;
use serde::de::IgnoredAny;

use super::avro::{self, SchemaId, Schemas, Use, WriterSchema, unframe};
use super::debezium::{self, Hints};
use super::fields::{Matcher, object};
use super::keys::KeyEvidence;
use super::spelling::Spelling;
use super::stored::{ANY_ROW, KeyWrite};
use super::{included, protobuf};

pub(super) struct Line<'a> {
    pub record: &'a Record,
    /// One line of NDJSON, which is never blank.
    pub json: Vec<u8>,
    pub spelling: Spelling,
    pub null_documents: NullDocuments,
}

/// The columns whose value is the document `null`, with that value. NDJSON would read it as NULL, so the line has another.
pub(super) type NullDocuments = Vec<(usize, freshet_plan::Value)>;

impl<'a> Line<'a> {
    pub fn new(record: &'a Record, json: Vec<u8>) -> Self {
        Line { record, json, spelling: None, null_documents: Vec::new() }
    }
}

/// A record's key or value as JSON, with the hints of its Avro schema.
pub(super) type Part<'a> = (Cow<'a, [u8]>, Option<&'a Arc<Hints>>);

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
    pub debezium: debezium::Reader<'a>,
    pub rows: Matcher<'a>,
    pub keys: Matcher<'a>,
    /// What the records so far have shown of the topic's keys.
    pub evidence: KeyEvidence,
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
            evidence: KeyEvidence::default(),
        }
    }

    /// The record's operation, and its row.
    pub fn line<'r>(&mut self, record: &'r Record) -> Result<(Operation, Line<'r>), String>
    where
        'a: 'r,
    {
        let (json, change) = match (&record.value, &record.key) {
            (Some(value), _) => {
                let (json, hints) = self.value(value)?;
                let change = self.debezium.value(&json, hints)?;
                (one_line(change.as_ref().map_or(&json, |change| &change.row))?, change)
            }
            (None, Some(key)) if self.table.key.is_some() => self.deleted_key(key).map(|key| (key.json, key.change))?,
            (None, Some(_)) => {
                return Err("it is a tombstone, and only a table with a primary key takes deletes".to_owned());
            }
            (None, None) => return Err("it has neither a key nor a value".to_owned()),
        };
        let plain = if record.value.is_some() { Operation::Insert } else { Operation::Delete };
        let operation = change.as_ref().map_or(plain, |change| change.operation);
        let mut line = Line::new(record, json);
        line.null_documents.extend(change.iter().flat_map(|change| change.null_documents.clone()));
        if record.value.is_some() {
            self.omit_absent_required_fields(&mut line)?;
            self.match_keys(&mut line, operation)?;
        }
        if let Some(change) = change.filter(|_| self.source.spelling.is_some()) {
            let key = record.key.as_deref().and_then(|key| self.key_with_fields(key));
            line.spelling = self.debezium.spelling(&change, &key.unwrap_or_default())?;
        }
        Ok((operation, line))
    }

    /// An absent field of Protobuf is `null`. A column that can't have that takes its default, or the record's key.
    fn omit_absent_required_fields(&mut self, line: &mut Line) -> Result<(), String> {
        let required = &self.table.required;
        let may_have_any = self.source.protobuf.is_some() && !required.is_empty();
        let Some(mut fields) = may_have_any.then(|| object(&line.json)).flatten() else { return Ok(()) };
        let (count, mut columns) = (fields.len(), self.rows.columns(&fields)?.iter());
        fields.retain(|_, value| {
            !(columns.next().copied().flatten().is_some_and(|at| required.contains(&at)) && value.get() == "null")
        });
        if fields.len() < count {
            line.json = one_line(&serde_json::to_vec(&fields).map_err(|why| why.to_string())?)?;
        }
        Ok(())
    }

    /// What a record that can't be applied would have written. `None` if that can't have changed a value in any row.
    pub fn refused_write(&mut self, record: &Record, partition: i32) -> Option<KeyWrite> {
        let value = record.value.as_ref().and_then(|value| self.value(value).ok());
        let (own, kept) = value.and_then(|(json, hints)| self.debezium.key_and_kept(&json, hints)).unwrap_or_default();
        let of_record = record.key.as_ref().and_then(|bytes| Some(self.deleted_key(bytes).ok()?.json));
        // A row whose delete is missed is next written whole, and the table has none whose key does not fit.
        let may_be_for_any_row = record.value.is_some() && own.is_none();
        let key = own.into_iter().chain(of_record).find_map(|json| {
            let line = self.include(Line::new(record, one_line(&json).ok()?), partition).ok()?;
            self.decoded_key(&line.json, Operation::Delete)
        });
        let key = key.or(may_be_for_any_row.then_some(ANY_ROW))?;
        let (record, operation) = ((partition, record.offset), Operation::Update { kept });
        Some(KeyWrite { record, key, spelling: None, operation, present: 0, is_refused: true })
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
        let is_of_value = |at: usize| !self.source.included.contains_key(&at) && !self.table.is_generated(at);
        if let Some(first) = fields.keys().next()
            && self.rows.columns(&fields)?.iter().all(Option::is_none)
            && self.table.live_columns().any(|(at, _)| is_of_value(at))
        {
            return Err(self.rows.names.none_is_a_column(first));
        }
        let mut columns = self.rows.columns(&fields)?.iter();
        fields.retain(|_, _| columns.next().and_then(|at| self.source.included.get(at.as_ref()?)).is_none());
        fields.extend(values.iter().map(|(name, json)| ((*name).clone(), &**json)));
        Ok(Line { json: one_line(&serde_json::to_vec(&fields).map_err(|why| why.to_string())?)?, ..line })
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

    pub fn read_datum(&self, id: SchemaId, datum: &[u8]) -> Result<Part<'a>, String> {
        Ok(match self.readers.get(&id).ok_or("its key is not read")?.as_ref()? {
            Reader::Avro(reader) => (reader.to_json(datum)?.into(), Some(reader.hints)),
            Reader::Protobuf(schema) => {
                let purpose = Use { table: self.table, envelope: self.source.envelope, is_key: id.is_key };
                (schema.to_json(datum, Some(purpose))?.into(), None)
            }
        })
    }
}

pub(super) fn one_line(json: &[u8]) -> Result<Vec<u8>, String> {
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
    use super::super::testing::{Fed, avro, check, record};

    const INT: &str = r#""int""#;
    const MILLIS: &str = r#"{"type": "long", "logicalType": "timestamp-millis"}"#;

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
            let table = Fed::avro("v numeric(9, 1) PRIMARY KEY", "", [&record("Row", &[("v", decimal)]), key]);
            let (fits, is_rounded) = (avro(&[1, 55]), avro(&[1, 51]));
            let found = table.records(&[(&fits, Some(&fits)), (&fits, None), (&is_rounded, None)]);
            check(found, &["+ 1.1", "- 1.1", "! rounded"]);
        }
    }

    #[test]
    fn no_shape_of_schema_gets_a_decimal_rounded() {
        let decimal = r#"{"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}"#;
        let fixed =
            r#"{"type": "fixed", "name": "D", "size": 1, "logicalType": "decimal", "precision": 2, "scale": 2}"#;
        let (row, other) = (record("Row", &[("v", decimal)]), record("Other", &[("v", INT)]));
        let beside_name = r#""bytes", "logicalType": "decimal", "precision": 9, "scale": 2"#;
        for (schema, numbers, expected) in [
            (format!(r#"["null", {row}]"#), &[1, 1, 51][..], "! rounded"),
            (format!("[{other}, {row}]"), &[1, 1, 51], "! rounded"),
            (format!("[{other}, {row}]"), &[1, 1, 55], "+ 1.1"),
            (format!(r#"{{"type": {row}}}"#), &[1, 51], "! rounded"),
            (record("Row", &[("u", fixed), ("v", r#"["null", "D"]"#)]), &[1, 1, 11], "! rounded"),
            (record("Row", &[("v", &format!(r#"["string", "int", {decimal}]"#))]), &[2, 1, 51], "! rounded"),
            (record("Row", &[("v", beside_name)]), &[1, 51], "! column \"v\""),
        ] {
            let table = Fed::avro("v numeric(9, 1)", "", [&schema, INT]);
            check(table.records(&[(&Vec::new(), Some(&avro(numbers)))]), &[expected]);
        }
        let table = Fed::avro("v real", "", [&row, INT]);
        let [short, long] = [avro(&[1, 51]), avro(&[4, 25, 1, 1, 1])];
        check(table.records(&[(&Vec::new(), Some(&short)), (&Vec::new(), Some(&long))]), &["+ 1.02", "! rounded"]);
    }

    #[test]
    fn other_message_is_read_as_row() {
        let schema = "syntax = \"proto3\"; message A { int32 id = 1; message C {} } message B { int32 id = 1; }";
        let table =
            Fed::new("id INT", &format!(", format = 'protobuf', protobuf_schema = '{schema}', protobuf_message = 'B'"));
        let found = table.values(&["\0\0\0\0\x01\x02\x02\x08\x01", "\0\0\0\0\x01\0\x08\x02", "\0\0\0\0\x01\x04\0\0"]);
        check(found, &["+ 1", "! message A,", "! message A.C,"]);
    }

    #[test]
    fn protobufs_time_is_rounded_to_its_column() {
        let schema = r#"syntax = "proto3"; import "google/protobuf/timestamp.proto"; message M { google.protobuf.Timestamp at = 1; }"#;
        let table = Fed::new("at DATE", &format!(", format = 'protobuf', protobuf_schema = '{schema}'"));
        check(table.values(&["\x0a\0", "\x0a\x02\x08\x01"]), &["+ 1970-01-01", "! rounded or cut"]);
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
