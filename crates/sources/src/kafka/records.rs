//! Turns a partition's records into writes.
//!
//! Which row a record writes must not depend on how a gateway divides a partition into batches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, UInt32Array};
use arrow::compute::{interleave, take_arrays};
use arrow::datatypes::TimestampMicrosecondType;
use foldhash::HashMap;
use freshet_formats::{Format, RowError, decode_each};
use freshet_gateway::encode_keys;
use freshet_kafka::Record;
use freshet_plan::{Envelope, KafkaSource, Table, Value};
use freshet_protocol::Timestamp;
use freshet_protocol::work::Operation;
use freshet_rows::Batch;

use super::avro::Schemas;
use super::debezium::TRUNCATED;
use super::keys::{KeyEvidence, UNTOLD};
use super::stored::{Conflicts, KeyWrite, present};
use super::translate::{Line, Translator};
use crate::shortened;

/// How many bytes of a bad record are kept in the dead-letter table.
const KEPT_BYTES_MAX: usize = 64 * 1024;
/// Records are converted to about this much text and then decoded, so that the text of a whole batch is never in memory.
const CHUNK_BYTES: usize = 4 * 1024 * 1024;
/// What a column's value takes once it is decoded, even if the record has no field for it.
const VALUE_BYTES: usize = 16;

/// Rows that all have the same operation, with all of the table's columns.
pub(super) type Run = (Operation, Vec<ArrayRef>);

/// What some consecutive records of a partition decode to.
pub(super) struct Chunk<'a> {
    records: &'a [Record],
    /// In the order in which they must be applied.
    pub runs: Vec<Run>,
    /// A row of the dead-letter table for each record that can't be decoded.
    pub errors: Vec<Vec<Value>>,
    /// The runs' rows once more, and those that the errors were meant for, if the table has a key.
    pub keys: Vec<KeyWrite>,
    /// With that of all earlier records.
    pub evidence: KeyEvidence,
    /// Whether one of the errors is Debezium's event for a truncation.
    pub has_truncation: bool,
    /// Whether one of the errors is [`UNTOLD`], so that nothing of the chunk may be applied.
    pub has_untold_key: bool,
}

/// Consecutive records of a partition.
#[derive(Clone, Copy, Default)]
pub(super) struct Stretch<'a> {
    pub partition: i32,
    pub records: &'a [Record],
    /// The last record with a value that came before them, if it is known.
    pub last_row: Option<&'a Record>,
    /// What the table's defaults read as `now()`.
    pub now: Timestamp,
    pub evidence: KeyEvidence,
}

impl<'a> Stretch<'a> {
    /// The last record with a value before this offset.
    fn row_before(self, offset: u64) -> Option<&'a Record> {
        let earlier = &self.records[..self.records.partition_point(|record| record.offset < offset)];
        earlier.iter().rfind(|record| record.value.is_some()).or(self.last_row)
    }
}

/// Decodes a partition's records, one chunk at a time. The `conflicts` become errors.
pub(super) fn chunks<'a>(
    (table, source): (&'a Table, &'a KafkaSource),
    schemas: &'a Schemas,
    mut rest: Stretch<'a>,
    conflicts: &'a Conflicts,
) -> impl Iterator<Item = Chunk<'a>> {
    let mut translator = Translator::new(table, source, schemas);
    (translator.now, translator.evidence) = (rest.now, rest.evidence);
    // An imported table has rows, but no evidence from them.
    if let Some(row) = rest.last_row.filter(|_| !rest.evidence.has_rows) {
        _ = translator.line(row);
    }
    std::iter::from_fn(move || {
        let chunk = (!rest.records.is_empty()).then(|| first_chunk(&mut translator, rest, conflicts))?;
        rest.last_row = rest.row_before(chunk.records.last()?.offset + 1);
        rest.records = &rest.records[chunk.records.len()..];
        Some(chunk)
    })
}

/// Each record's value in the table's watermark column. It is `None` if the record need not wait for other partitions:
/// if it is bad, or if that value is NULL, infinite or beyond the `horizon`.
pub(super) fn event_times(
    (table, source): (&Table, &KafkaSource),
    schemas: &Schemas,
    stretch: Stretch,
    horizon: Timestamp,
) -> Vec<Option<Timestamp>> {
    let column = table.watermark.expect("only a table with a watermark has event times").column;
    let mut times = Vec::with_capacity(stretch.records.len());
    for Chunk { records, runs, errors, .. } in chunks((table, source), schemas, stretch, &Conflicts::new()) {
        // Such a table has no key, so each good record is one row, and the rows are in the records' order.
        let mut rows = runs.iter().flat_map(|(_, columns)| columns[column].as_primitive::<TimestampMicrosecondType>());
        let bad: BTreeSet<_> = errors.iter().map(|row| &row[1]).collect();
        for record in records {
            let is_bad = bad.contains(&Value::Int(record.offset as i64));
            let time = if is_bad { None } else { rows.next().expect("a good record is a row").map(Timestamp) };
            times.push(time.filter(|time| *time <= horizon && !freshet_scalar::calendar::is_infinite(time.0)));
        }
    }
    times
}

fn first_chunk<'a>(
    translator: &mut Translator<'a>,
    stretch @ Stretch { partition, records, .. }: Stretch<'a>,
    conflicts: &Conflicts,
) -> Chunk<'a> {
    let (table, is_debezium) = (translator.table, translator.source.envelope == Envelope::Debezium);
    let mut refused = Vec::new();
    let mut refuse = |record: &'a Record, why: String| refused.push((record, shortened(&why)));
    let mut groups: Vec<Group> = Vec::new();
    let (mut count, mut bytes) = (0, 0);
    while let Some(record) = records.get(count).filter(|_| bytes < CHUNK_BYTES) {
        let conflict = conflicts.get(&(partition, record.offset));
        let line = conflict.map_or_else(|| translator.line(record), |why| Err((*why).to_owned()));
        let line = line.and_then(|(operation, line)| Ok((operation, translator.include(line, partition)?)));
        count += 1;
        bytes += match &line {
            Ok((_, line)) => line.json.len() + table.columns.len() * VALUE_BYTES,
            Err(why) => record.size() + why.len(),
        };
        match line {
            Err(why) => refuse(record, why),
            Ok((operation, line)) => match groups.iter_mut().find(|group| group.operation == operation) {
                Some(group) => group.lines.push(line),
                None => groups.push(Group { operation, lines: vec![line], columns: Vec::new() }),
            },
        }
    }
    let mut decoded = Vec::new();
    for group in groups {
        decoded.extend(group.decode(translator, &mut refuse));
    }
    let mut keys = Vec::new();
    for Group { operation, lines, columns } in decoded.iter_mut().filter(|_| table.key.is_some()) {
        if let Some(column) = translator.source.spelling {
            columns[column] = Arc::new(Int64Array::from_iter(lines.iter().map(|line| line.spelling)));
        }
        for (row, (line, key)) in lines.iter().zip(encode_keys(table, columns).iter()).enumerate() {
            keys.push(KeyWrite {
                record: (partition, line.record.offset),
                key: key.to_vec(),
                spelling: line.spelling,
                operation: *operation,
                present: present(table, columns, row),
                is_refused: false,
            });
        }
    }
    let has_truncation = refused.iter().any(|(_, why)| why == TRUNCATED);
    // Debezium sends a delete event before each tombstone, which then adds nothing. But compaction removes that event.
    refused.retain(|(record, _)| {
        let index = records.partition_point(|other| other.offset < record.offset);
        let before = records[..index].last().or(stretch.last_row).filter(|_| is_debezium && record.value.is_none());
        let before = before.filter(|it| it.value.is_some() && it.key == record.key && it.offset + 1 == record.offset);
        !before.is_some_and(|before| matches!(translator.line(before), Ok((Operation::Delete, _)) | Err(_)))
    });
    for (record, _) in refused.iter().filter(|(_, why)| table.key.is_some() && why != TRUNCATED) {
        keys.extend(translator.refused_write(record, partition));
    }
    let has_untold_key = refused.iter().any(|(_, why)| why.ends_with(UNTOLD));
    let errors = refused.into_iter().map(|(record, why)| error_row(partition, record, why)).collect();
    Chunk {
        records: &records[..count],
        runs: in_order(table, decoded),
        errors,
        keys,
        evidence: translator.evidence,
        has_truncation,
        has_untold_key,
    }
}

/// Records that have the same operation, each as a line of NDJSON.
struct Group<'a> {
    operation: Operation,
    lines: Vec<Line<'a>>,
    /// Once the group is decoded, one row for each line.
    columns: Vec<ArrayRef>,
}

impl<'a> Group<'a> {
    /// Decodes the lines, and passes those that are not valid rows to `refuse`. Large or wide rows decode into several
    /// pieces, so this returns one group for each piece, in order.
    fn decode(mut self, translator: &Translator, mut refuse: impl FnMut(&'a Record, String)) -> Vec<Self> {
        let table = translator.table;
        let operation = (self.operation, translator.now);
        let read = |text: &[u8]| {
            let mut pieces = Vec::new();
            decode_each(Format::Ndjson, text, table, operation, &mut |piece| pieces.push(piece)).map(|()| pieces)
        };
        let all = |lines: &[Line]| lines.iter().map(|line| &line.json[..]).collect::<Vec<_>>().concat();
        let pieces = read(&all(&self.lines)).unwrap_or_else(|_| {
            let mut singles = Vec::new();
            self.lines.retain(|Line { record, json, .. }| {
                let outcome = read(json).map(|pieces| singles.extend(pieces));
                outcome.map_err(|error| refuse(record, RowError { row: None, ..error }.to_string())).is_ok()
            });
            // A check may refuse a random default that it has passed before.
            read(&all(&self.lines)).unwrap_or(singles)
        });
        let mut lines = self.lines.into_iter();
        let mut groups = Vec::new();
        for mut columns in pieces {
            let lines = Vec::from_iter(lines.by_ref().take(columns[0].len()));
            put_null_documents(table, &lines, &mut columns);
            groups.push(Group { operation: self.operation, lines, columns });
        }
        assert_eq!(lines.len(), 0, "each line is one row");
        groups
    }
}

fn put_null_documents(table: &Table, lines: &[Line], columns: &mut [ArrayRef]) {
    for column in BTreeSet::from_iter(lines.iter().flat_map(|line| &line.null_documents).map(|(at, _)| *at)) {
        let (mut documents, mut picks) = (Vec::new(), Vec::new());
        for (row, line) in lines.iter().enumerate() {
            let own = line.null_documents.iter().find(|(at, _)| *at == column);
            picks.push(if own.is_some() { (1, documents.len()) } else { (0, row) });
            documents.extend(own.map(|(_, document)| (vec![document.clone()], 1)));
        }
        let documents = Batch::from_values(&[table.columns[column].ty], &documents).columns;
        columns[column] = interleave(&[&columns[column], &documents[0]], &picks).expect("they have one type");
    }
}

/// Orders the groups' rows into runs. Only the records of one key must keep their order, so there are few runs, however
/// inserts and deletes alternate. A key's records go into the first round until one belongs to another group, then into
/// the second round, and so on.
fn in_order(table: &Table, groups: Vec<Group>) -> Vec<Run> {
    if table.key.is_none() || groups.len() <= 1 {
        return groups.into_iter().map(|group| (group.operation, group.columns)).collect();
    }
    let keys: Vec<_> = groups.iter().map(|group| encode_keys(table, &group.columns)).collect();
    let mut rows = Vec::new();
    for (index, group) in groups.iter().enumerate() {
        rows.extend(group.lines.iter().enumerate().map(|(row, line)| (line.record.offset, index, row)));
    }
    rows.sort_unstable();
    let (mut latest, mut runs) = (HashMap::default(), BTreeMap::<_, Vec<u32>>::new());
    for (_, group, row) in rows {
        let run = latest.entry(keys[group].get(row)).or_insert((0, group));
        if run.1 != group {
            *run = (run.0 + 1, group);
        }
        runs.entry(*run).or_default().push(row as u32);
    }
    let run = |((_, group), rows): ((usize, usize), Vec<u32>)| {
        let Group { operation, columns, .. } = &groups[group];
        (*operation, take_arrays(columns, &UInt32Array::from(rows), None).expect("the rows are the group's"))
    };
    runs.into_iter().map(run).collect()
}

fn error_row(partition: i32, record: &Record, error: String) -> Vec<Value> {
    let kept = |bytes: &[u8]| {
        let bytes = &bytes[..bytes.len().min(KEPT_BYTES_MAX)];
        // Text can't hold a NUL, and a lossy conversion would garble binary records such as Avro's. So those are kept
        // in hexadecimal.
        if bytes.contains(&0) {
            Value::Text(freshet_scalar::print(&Value::Bytes(bytes.to_vec()), freshet_plan::Type::Bytea))
        } else {
            Value::Text(String::from_utf8_lossy(bytes).into())
        }
    };
    let value = record.bytes().map_or(Value::Null, kept);
    vec![Value::Int(partition.into()), Value::Int(record.offset as i64), Value::Text(error), value]
}

#[cfg(test)]
mod tests {
    use freshet_plan::{Catalog, TableSource};

    use super::super::avro::{SchemaId, WriterSchema};
    use super::super::stored;
    use super::*;

    const NO_CONFLICTS: &Conflicts = &Conflicts::new();

    fn all(records: &[Record]) -> Stretch<'_> {
        Stretch { records, ..Stretch::default() }
    }

    /// Decodes the records for a table with these columns, and returns each row's operation and first two values, in the
    /// order in which they are applied.
    fn applied(columns: &str, records: &[Record]) -> Vec<(Operation, Value, Value)> {
        let sql = format!("CREATE TABLE t ({columns}) WITH (kafka_brokers = 'nowhere', kafka_topic = 't')");
        let mut catalog = Catalog::default();
        freshet_sql::define(&mut catalog, &freshet_sql::parse(&sql).unwrap()).unwrap();
        let Some((id, TableSource::Kafka(source))) = catalog.sources.first_key_value() else { unreachable!() };

        let (mut rows, mut runs) = (Vec::new(), Vec::new());
        for chunk in chunks((&catalog.tables[id], source), &Schemas::new(), all(records), NO_CONFLICTS) {
            assert_eq!(chunk.errors, Vec::<Vec<Value>>::new());
            runs.extend(chunk.runs);
        }
        for (operation, columns) in runs {
            for (row, _) in Batch::inserts(columns[..2].to_vec(), columns[0].len()).to_values() {
                rows.push((operation, row[0].clone(), row[1].clone()));
            }
        }
        rows
    }

    #[test]
    fn a_read_with_more_text_than_one_piece_keeps_each_keys_order() {
        // 12 MB of text, in which every seventh record is a tombstone.
        const KEYS: u64 = 100;
        let text = "x".repeat(14_000);
        let record = |offset: u64| {
            let (id, is_tombstone) = (offset % KEYS, offset.is_multiple_of(7));
            let value = format!(r#"{{"id": {id}, "version": {offset}, "body": "{text}"}}"#);
            Record {
                offset,
                timestamp: 0,
                headers: [].into(),
                key: Some(id.to_string().into()),
                value: (!is_tombstone).then(|| value.into()),
            }
        };
        let records: Vec<_> = (1..1000).map(record).collect();

        let mut found = applied("id BIGINT PRIMARY KEY, version BIGINT, body TEXT", &records);
        let mut expected = Vec::new();
        for Record { offset, value, .. } in &records {
            let id = Value::Int((offset % KEYS) as i64);
            expected.push(match value {
                Some(_) => (Operation::Insert, id, Value::Int(*offset as i64)),
                None => (Operation::Delete, id, Value::Null),
            });
        }
        // The sort is stable, so each key's rows stay in their order.
        found.sort_by_key(|(_, id, _)| id.clone());
        expected.sort_by_key(|(_, id, _)| id.clone());
        assert_eq!(found, expected);
    }

    #[test]
    fn debezium_tombstone_is_skipped_after_compaction() {
        let options = "kafka_brokers = 'nowhere', kafka_topic = 't', envelope = 'debezium'";
        let statements = freshet_sql::parse(&format!("CREATE TABLE t (id INT PRIMARY KEY) WITH ({options})")).unwrap();
        let mut catalog = Catalog::default();
        freshet_sql::define(&mut catalog, &statements).unwrap();
        let Some((id, TableSource::Kafka(source))) = catalog.sources.first_key_value() else { unreachable!() };
        let (insert, delete) = (r#"{"op": "c", "after": {"id": 1}}"#, r#"{"op": "d", "before": {"id": 1}}"#);
        let refused = |values: &[(u64, Option<&str>)]| {
            let record = |&(offset, value): &(u64, Option<&str>)| Record {
                offset,
                timestamp: 0,
                headers: [].into(),
                key: Some("Struct{id=1}".into()),
                value: value.map(|value| value.to_owned().into()),
            };
            let records = Vec::from_iter(values.iter().map(record));
            chunks((&catalog.tables[id], source), &Schemas::new(), all(&records), NO_CONFLICTS)
                .flat_map(|it| it.errors)
                .count()
        };
        assert_eq!(refused(&[(0, Some(insert)), (1, Some(delete)), (2, None)]), 0);
        assert_eq!([refused(&[(0, Some(insert)), (2, None)]), refused(&[(2, None)])], [1, 1]);
        assert_eq!(refused(&[(0, Some(insert)), (1, None)]), 1);
    }

    /// How many of these events would replace the first one's row. Each is given by its record's key and its row.
    fn merges(ty: &str, events: &[(&str, String)]) -> usize {
        let options = "kafka_brokers = 'nowhere', kafka_topic = 't', envelope = 'debezium'";
        let statements = freshet_sql::parse(&format!("CREATE TABLE t (id {ty} PRIMARY KEY) WITH ({options})")).unwrap();
        let mut catalog = Catalog::default();
        freshet_sql::define(&mut catalog, &statements).unwrap();
        let Some((id, TableSource::Kafka(source))) = catalog.sources.first_key_value() else { unreachable!() };
        let record = |(offset, (key, id)): (u64, &(&str, String))| {
            let value = format!(r#"{{"op": "c", "after": {{"id": {id}}}}}"#);
            Record {
                offset,
                timestamp: 0,
                headers: [].into(),
                key: Some(key.as_bytes().into()),
                value: Some(value.into()),
            }
        };
        let (records, schemas): (Vec<_>, _) = ((0..).zip(events).map(record).collect(), Schemas::new());
        let decode =
            |conflicts| chunks((&catalog.tables[id], source), &schemas, all(&records), conflicts).next().unwrap();
        let Chunk { keys, errors, .. } = decode(NO_CONFLICTS);
        assert!(errors.is_empty() && keys.iter().all(|write| write.key == keys[0].key), "{ty}: {errors:?}");
        let is_checked = keys.iter().any(KeyWrite::is_unusual);
        let conflicts = if is_checked {
            let rows = [(keys[0].key.clone(), (None, 0))].into();
            stored::conflicts(&catalog.tables[id], keys, rows, &mut Default::default())
        } else {
            Conflicts::new()
        };
        let Chunk { mut keys, errors, .. } = decode(&conflicts);
        keys.retain(|write| !write.is_refused);
        assert_eq!((keys[0].record, keys.len() + errors.len()), ((0, 0), events.len()));
        keys.len() - 1
    }

    #[test]
    fn debezium_keys_merge_by_spelling() {
        for (ty, one, other) in [
            ("char(2)", r#""a""#, r#""a ""#),
            ("bpchar", r#""a""#, r#""a ""#),
            ("char(2)[]", r#"["a"]"#, r#"["a "]"#),
            ("numeric", r#""1.0""#, r#""1.00""#),
            ("numeric", r#""1""#, r#""1.0""#),
            ("numeric(9, 2)", r#""7.00""#, r#""007.00""#),
            ("float8", r#""0""#, r#""-0""#),
            ("bool", r#""t""#, r#""yes""#),
            ("uuid", r#""a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11""#, r#""A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11""#),
            ("jsonb", r#""[1]""#, r#""[1.0]""#),
            ("interval", r#""1 day""#, r#""24:00:00""#),
            ("bytea", r#""qw==""#, r#""\\xab""#),
            ("time", r#""04:00:00""#, r#""04:00:00Z""#),
            ("date", r#""2027-01-04""#, r#""2027-01-04T00:00:00Z""#),
            ("timestamp", r#""2027-01-04T08:00:00""#, r#""2027-01-04T08:00:00Z""#),
            ("timestamptz", r#""2027-01-04T08:00:00+01:00""#, r#""2027-01-04T09:00:00+02:00""#),
            ("timestamptz", r#""2027-01-04T08:00:00.0000001Z""#, r#""2027-01-04T08:00:00.0000002Z""#),
            ("timestamp", r#""2027-01-04T08:00:00""#, "1799049600000000"),
        ] {
            for (first, second, expected) in [(one, other, 0), (other, one, 0), (one, one, 1), (other, other, 1)] {
                assert_eq!(
                    merges(ty, &[first, second].map(|id| ("", id.to_owned()))),
                    expected,
                    "{first}, {second} as {ty}"
                );
            }
        }
    }

    #[test]
    fn debezium_keys_merge_without_a_column() {
        let with_schema = r#"{"schema": {}, "payload": {"id": 1, "shop": 7}}"#;
        for (other, expected) in [(r#"{"id": 1, "shop": 8}"#, 0), (with_schema, 1), ("1", 1)] {
            assert_eq!(merges("int", &[r#"{"id": 1, "shop": 7}"#, other].map(|key| (key, "1".to_owned()))), expected);
        }
    }

    #[test]
    fn avro_record_outgrows_memory() {
        let options =
            "kafka_brokers = 'nowhere', kafka_topic = 't', format = 'avro', schema_registry = 'http://nowhere'";
        let mut catalog = Catalog::default();
        let statements = freshet_sql::parse(&format!("CREATE TABLE t (id INT) WITH ({options})")).unwrap();
        freshet_sql::define(&mut catalog, &statements).unwrap();
        let Some((id, TableSource::Kafka(source))) = catalog.sources.first_key_value() else { unreachable!() };
        let schema = r#"{"type": "record", "name": "Event", "fields": [
            {"name": "id", "type": "int"}, {"name": "unused", "type": {"type": "array", "items": "null"}}]}"#;
        let schemas = Schemas::from([(
            SchemaId { number: 1, is_key: false },
            WriterSchema::parse(schema, &[], usize::MAX).unwrap(),
        )]);

        // Schema 1, the id 0, and a list of a million nulls, which takes 5 MB as JSON.
        let record =
            |offset| Record { offset, value: Some(b"\0\0\0\0\x01\0\x80\x89\x7a\0".into()), ..Record::default() };
        let records: Vec<_> = (0..3).map(record).collect();
        let chunks = chunks((&catalog.tables[id], source), &schemas, all(&records), NO_CONFLICTS);
        assert_eq!(chunks.map(|chunk| (chunk.records.len(), chunk.errors.len())).collect::<Vec<_>>(), [(1, 0); 3]);
    }

    #[test]
    fn a_read_for_a_wide_table_may_take_several_pieces() {
        let columns: Vec<_> = (0..200).map(|number| format!("c{number} BIGINT")).collect();
        let record = |offset| Record {
            offset,
            timestamp: 0,
            headers: [].into(),
            key: None,
            value: Some(format!(r#"{{"c0": {offset}}}"#).into()),
        };
        let records: Vec<_> = (0..16_000).map(record).collect();

        let expected: Vec<_> = (0..16_000).map(|offset| (Operation::Insert, Value::Int(offset), Value::Null)).collect();
        assert_eq!(applied(&columns.join(", "), &records), expected);
    }
}
