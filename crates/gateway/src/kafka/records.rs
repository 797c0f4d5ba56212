//! Turns a partition's records into batches.
//!
//! What a record becomes depends on that record alone, because two gateways may cut a partition at different places.

use arrow::array::ArrayRef;
use freshet_formats::{Format, decode};
use freshet_plan::{Table, Value};
use freshet_protocol::work::Operation;

/// How much of a bad record is kept.
const KEPT_BYTES_MAX: usize = 64 * 1024;

pub(super) struct Record {
    pub offset: u64,
    /// Only if there is no value.
    pub key: Option<Vec<u8>>,
    /// A JSON object. A record without one deletes the row of its key.
    pub value: Option<Vec<u8>>,
}

/// The rows of some consecutive records that all do the same.
pub(super) struct Run {
    pub operation: Operation,
    pub slices: Vec<Vec<ArrayRef>>,
    /// The offset after its last record.
    pub end: u64,
}

/// Also returns a row of the table of errors for each record that is no row.
pub(super) fn runs(table: &Table, partition: i32, records: &[Record]) -> (Vec<Run>, Vec<Vec<Value>>) {
    let operation = |record: &Record| match (&record.value, &table.key) {
        (None, Some(_)) => Operation::Delete,
        _ => Operation::Insert,
    };
    let mut errors = Vec::new();
    let run = |records: &[Record]| {
        let (operation, end) = (operation(&records[0]), records[records.len() - 1].offset + 1);
        let read = |lines: &[u8]| decode(Format::Ndjson, lines, table, operation);
        let mut lines: Vec<_> = records.iter().map(|record| line(table, record)).collect();
        let slices = read(&lines.concat()).unwrap_or_else(|_| {
            for (line, record) in lines.iter_mut().zip(records) {
                if let Err(error) = read(line) {
                    errors.push(error_row(partition, record, freshet_formats::RowError { row: None, ..error }));
                    line.clear();
                }
            }
            read(&lines.concat()).expect("each of them is a row")
        });
        Run { operation, slices, end }
    };
    (records.chunk_by(|a, b| operation(a) == operation(b)).map(run).collect(), errors)
}

/// One line of NDJSON, which is never blank.
fn line(table: &Table, record: &Record) -> Vec<u8> {
    let key_as_object;
    let json: &[u8] = match (&record.value, &record.key, table.key.as_deref()) {
        (Some(value), ..) => value.trim_ascii(),
        (None, Some(key), Some(_)) if key.starts_with(b"{") => key,
        (None, Some(key), Some(&[column])) => {
            let text = serde_json::from_slice(key).unwrap_or_else(|_| String::from_utf8_lossy(key).into_owned());
            key_as_object = serde_json::json!({ &table.columns[column].name: text }).to_string();
            key_as_object.as_bytes()
        }
        _ => b"",
    };
    let json = if json.starts_with(b"{") { json } else { b"null" };
    json.iter().map(|&byte| if byte == b'\n' { b' ' } else { byte }).chain([b'\n']).collect()
}

fn error_row(partition: i32, record: &Record, error: impl ToString) -> Vec<Value> {
    let kept = |bytes: &Vec<u8>| Value::Text(String::from_utf8_lossy(&bytes[..bytes.len().min(KEPT_BYTES_MAX)]).into());
    let value = record.value.as_ref().or(record.key.as_ref()).map_or(Value::Null, kept);
    vec![Value::Int(partition.into()), Value::Int(record.offset as i64), Value::Text(error.to_string()), value]
}
