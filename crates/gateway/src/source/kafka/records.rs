//! Turns a partition's records into writes.
//!
//! What a record becomes depends on that record alone, because two gateways may cut a partition at different places.

use std::borrow::Cow;
use std::collections::BTreeMap;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take_arrays;
use foldhash::HashMap;
use freshet_formats::{Format, RowError, decode};
use freshet_plan::{KafkaSource, Table, Value};
use freshet_protocol::work::Operation;
use freshet_rows::Codec;

use super::avro::{self, Schemas};
use super::debezium::{self, Hints};

/// How much of a bad record is kept.
const KEPT_BYTES_MAX: usize = 64 * 1024;

pub(super) struct Record {
    pub offset: u64,
    /// Only if there is no value.
    pub key: Option<Vec<u8>>,
    /// A record without one deletes the row of its key.
    pub value: Option<Vec<u8>>,
}

impl Record {
    /// The value, or else the key.
    pub fn bytes(&self) -> Option<&[u8]> {
        self.value.as_deref().or(self.key.as_deref())
    }
}

/// Rows that all do the same, with all of the table's columns.
pub(super) type Run = (Operation, Vec<ArrayRef>);

/// Returns the runs in the order in which they apply, and a row of the table of errors for each record that is no row.
pub(super) fn runs(
    (table, source): (&Table, &KafkaSource),
    schemas: &Schemas,
    partition: i32,
    records: &[Record],
) -> (Vec<Run>, Vec<Vec<Value>>) {
    let readers =
        schemas.iter().map(|(id, schema)| (*id, schema.as_ref().map_err(String::clone).and_then(avro::Reader::new)));
    let avro = source.registry.as_ref().map(|_| readers.collect());
    let mut translator = Translator { table, avro, debezium: source.debezium.then(debezium::Reader::default) };
    let mut errors = Vec::new();
    let mut refuse = |record: &Record, why: String| {
        // The event before it has deleted the row, so a tombstone of Debezium's whose key can't be read is no loss.
        if record.value.is_some() || !source.debezium {
            errors.push(error_row(partition, record, why));
        }
    };
    let mut groups: Vec<Group> = Vec::new();
    for record in records {
        match translator.line(record) {
            Err(why) => refuse(record, why),
            Ok((operation, line)) => match groups.iter_mut().find(|group| group.operation == operation) {
                Some(group) => group.lines.push((record, line)),
                None => groups.push(Group { operation, lines: vec![(record, line)], columns: Vec::new() }),
            },
        }
    }
    for group in &mut groups {
        group.decode(table, &mut refuse);
    }
    groups.retain(|group| !group.lines.is_empty());
    (in_order(table, groups), errors)
}

/// The records that do the same, each as a line of NDJSON.
struct Group<'a> {
    operation: Operation,
    lines: Vec<(&'a Record, Vec<u8>)>,
    /// A row for each line.
    columns: Vec<ArrayRef>,
}

impl Group<'_> {
    /// Takes out the lines that are no rows.
    fn decode(&mut self, table: &Table, mut refuse: impl FnMut(&Record, String)) {
        let read = |text: &[u8]| decode(Format::Ndjson, text, table, self.operation);
        let all = |lines: &[(&Record, Vec<u8>)]| lines.iter().map(|(_, line)| &line[..]).collect::<Vec<_>>().concat();
        let mut pieces = read(&all(&self.lines)).unwrap_or_else(|_| {
            self.lines.retain(|(record, line)| {
                read(line).map_err(|error| refuse(record, RowError { row: None, ..error }.to_string())).is_ok()
            });
            read(&all(&self.lines)).expect("each of them is a row")
        });
        assert!(pieces.len() <= 1, "one read of a partition fits one piece");
        self.columns = pieces.pop().unwrap_or_default();
    }
}

/// Only the records of one key need to keep their order. So there are few runs, however inserts and deletes alternate:
/// a key's records go into the first round until they do something else, then into the second, and so on.
fn in_order(table: &Table, groups: Vec<Group>) -> Vec<Run> {
    let Some(key) = table.key.as_deref().filter(|_| groups.len() > 1) else {
        return groups.into_iter().map(|group| (group.operation, group.columns)).collect();
    };
    let codec = Codec::keys(&key.iter().map(|column| table.columns[*column].ty).collect::<Vec<_>>());
    let keys_of = |group: &Group| {
        codec.encode(&key.iter().map(|column| group.columns[*column].clone()).collect::<Vec<_>>(), group.lines.len())
    };
    let keys: Vec<_> = groups.iter().map(keys_of).collect();
    let mut rows = Vec::new();
    for (index, group) in groups.iter().enumerate() {
        rows.extend(group.lines.iter().enumerate().map(|(row, (record, _))| (record.offset, index, row)));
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

/// Takes a record out of its format and its envelope.
struct Translator<'a> {
    table: &'a Table,
    /// By the schema's id, if the format is Avro.
    avro: Option<BTreeMap<u32, Result<avro::Reader<'a>, String>>>,
    debezium: Option<debezium::Reader>,
}

impl Translator<'_> {
    /// What the record does, and one line of NDJSON, which is never blank.
    fn line(&mut self, record: &Record) -> Result<(Operation, Vec<u8>), String> {
        let (table, bytes) = (self.table, record.bytes().unwrap_or_default());
        let (json, hints): (Cow<[u8]>, Option<&Hints>) = match (&self.avro, avro::unframe(bytes)) {
            (Some(readers), Some((id, datum))) => {
                let reader = readers[&id].as_ref()?;
                (reader.to_json(datum)?.into(), Some(reader.hints))
            }
            (Some(_), None) if record.value.is_some() => return Err("it does not start with a schema's id".to_owned()),
            // Keys are often plain text in a topic whose values are Avro.
            _ => (bytes.into(), None),
        };
        let (operation, json) = match (&mut self.debezium, &record.value, table.key.as_deref()) {
            (Some(debezium), Some(_), _) => {
                debezium.event(&json, hints, table).map(|(does, row)| (does, row.into()))?
            }
            (Some(debezium), None, _) => (Operation::Delete, debezium.key(&json, hints, table)?.into()),
            (None, Some(_), _) => (Operation::Insert, json),
            (None, None, Some(&[column])) if record.key.is_some() && !json.starts_with(b"{") => {
                let text =
                    serde_json::from_slice(&json).unwrap_or_else(|_| String::from_utf8_lossy(&json).into_owned());
                (
                    Operation::Delete,
                    serde_json::json!({ &table.columns[column].name: text }).to_string().into_bytes().into(),
                )
            }
            (None, None, Some(_)) => (Operation::Delete, json),
            (None, None, None) => (Operation::Insert, Cow::default()),
        };
        let json = Some(json.trim_ascii()).filter(|json| json.starts_with(b"{")).unwrap_or(b"null");
        Ok((operation, json.iter().map(|&byte| if byte == b'\n' { b' ' } else { byte }).chain([b'\n']).collect()))
    }
}

fn error_row(partition: i32, record: &Record, error: String) -> Vec<Value> {
    let kept = |bytes: &[u8]| {
        let bytes = &bytes[..bytes.len().min(KEPT_BYTES_MAX)];
        // Text can't hold a NUL, and binary records such as Avro's would lose their other bytes too.
        if bytes.contains(&0) {
            Value::Text(freshet_scalar::print(&Value::Bytes(bytes.to_vec()), freshet_plan::Type::Bytea))
        } else {
            Value::Text(String::from_utf8_lossy(bytes).into())
        }
    };
    let value = record.bytes().map_or(Value::Null, kept);
    vec![Value::Int(partition.into()), Value::Int(record.offset as i64), Value::Text(error), value]
}
