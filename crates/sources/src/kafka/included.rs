//! The columns that hold a record's timestamp, key, partition, offset or headers.

use freshet_formats::write_value;
use freshet_kafka::Record;
use freshet_plan::{Included, Type, Value};
use serde_json::value::RawValue;

use super::avro::temporal;

/// That part of a record, as the JSON for a column of this type.
pub(super) fn json(part: Included, ty: Type, partition: i32, record: &Record) -> Result<Box<RawValue>, String> {
    let value = match (part, &record.key) {
        // A producer may leave the timestamp out.
        (Included::Timestamp, _) if record.timestamp == -1 => Value::Null,
        (Included::Timestamp, _) => temporal(record.timestamp.saturating_mul(1000), ty)?.0,
        (Included::Partition, _) => Value::Int(partition.into()),
        (Included::Offset, _) => Value::Int(record.offset as i64),
        (Included::Key, None) => Value::Null,
        (Included::Key, Some(key)) if ty == Type::Bytea => Value::Bytes(key.clone()),
        (Included::Key, Some(key)) => {
            Value::Text(text(key).ok_or("its key is not text; include it as BYTEA")?.to_owned())
        }
        (Included::Headers, _) => {
            let headers = record.headers().map(|(name, value)| (text_or_hex(name), value.map(text_or_hex).into()));
            return serde_json::value::to_raw_value(&serde_json::Map::from_iter(headers))
                .map_err(|why| why.to_string());
        }
    };
    let mut json = Vec::new();
    write_value(&value, ty, &mut json);
    serde_json::from_slice(&json).map_err(|why| why.to_string())
}

/// The bytes as a value of a `text`, if they are one.
pub(super) fn text(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'))
}

fn text_or_hex(bytes: &[u8]) -> String {
    text(bytes).map_or_else(|| freshet_scalar::print(&Value::Bytes(bytes.to_vec()), Type::Bytea), str::to_owned)
}

#[cfg(test)]
mod tests {
    use crate::kafka::testing::{Fed, check};

    #[test]
    fn a_value_cannot_forge_an_included_column_and_a_tombstone_finds_its_row() {
        let fed = Fed::including("k TEXT PRIMARY KEY, n INT", "KEY AS k, OFFSET AS o", "");
        let records = [("\"a\"", Some(r#"{"K": "b", "n": 1, "o": 9}"#)), ("\"a\"", None), ("", Some(r#"{"k": "c"}"#))];
        check(fed.records(&records), &["+ \"a\", 1, 0", "- *", "! k"]);
        assert!(fed.records(&records)[1].starts_with("- \"a\""));
    }

    #[test]
    fn included_column_lets_foreign_record_erase_row() {
        let records = [("a", Some(r#"{"heartbeat": true}"#))];
        check(Fed::including("k TEXT PRIMARY KEY, n INT", "KEY AS k", "").records(&records), &["! none of its fields"]);
        check(Fed::including("n INT", "OFFSET AS o", "").records(&records), &["! none of its fields"]);
        check(Fed::including("k TEXT", "KEY AS k", "").records(&records), &["+ a"]);
    }

    #[test]
    fn debeziums_events_have_included_columns() {
        let fed = Fed::including("id INT PRIMARY KEY, n INT", "TIMESTAMP AS sent", ", envelope = 'debezium'");
        let events = [r#"{"op": "c", "after": {"id": 1, "n": 2}}"#, r#"{"op": "d", "before": {"id": 1}}"#];
        check(fed.values(&events), &["+ 1, 2, 1970-01-01 00:00:00+00", "- *"]);
    }

    #[test]
    fn defaults_and_checks_see_included_columns() {
        let columns = "n INT DEFAULT 7, m INT CHECK (m > o), twice BIGINT GENERATED ALWAYS AS (2 * o) STORED";
        let found = Fed::including(columns, "OFFSET AS o", "").values(&[r#"{"m": 0}"#, r#"{"m": 5}"#]);
        check(found, &["+ 7, 5, 2, 1", "! check"]);
    }
}
