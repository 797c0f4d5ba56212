use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use arrow::ipc::writer::StreamWriter;
use freshet_formats::Format::{Arrow, Csv, Ndjson};
use freshet_formats::decode;
use freshet_plan::TimestampUnit::{Microseconds, Milliseconds, Nanoseconds, Seconds};
use freshet_plan::{Element, Table, Type};
use freshet_protocol::work::Operation;

fn stream(number: &str) -> Vec<u8> {
    let value: ArrayRef = match number.parse::<i64>() {
        Ok(whole) => Arc::new(Int64Array::from(vec![whole])),
        Err(_) => Arc::new(Float64Array::from(vec![number.parse::<f64>().unwrap()])),
    };
    let batch = RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from(vec![1])) as _), ("v", value)]).unwrap();
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn a_number_is_a_timestamp_only_in_a_likely_or_a_declared_unit() {
    for (number, timestamp_unit, expected) in [
        ("1799049600000", None, "2027-01-04 08:00:00"),
        ("1799049600000.5", None, "2027-01-04 08:00:00.0005"),
        ("315532800000", None, "1980-01-01 00:00:00"),
        ("7289654399999", None, "2200-12-31 23:59:59.999"),
        ("315532799999", None, "timestamp_unit"),
        ("7289654400000", None, "timestamp_unit"),
        ("0", None, "timestamp_unit"),
        ("-1799049600000", None, "timestamp_unit"),
        ("46391.25", None, "timestamp_unit"),
        ("1799049600", None, "timestamp_unit = 'seconds'"),
        ("1799049600.25", None, "timestamp_unit = 'seconds'"),
        ("1799049600000000", None, "timestamp_unit = 'microseconds'"),
        ("1799049600000000000", None, "timestamp_unit = 'nanoseconds'"),
        ("1799049600.25", Some(Seconds), "2027-01-04 08:00:00.25"),
        ("1.7990496e9", Some(Seconds), "2027-01-04 08:00:00"),
        ("1799049600000", Some(Seconds), "timestamp_unit = 'milliseconds'"),
        ("-1500", Some(Milliseconds), "1969-12-31 23:59:58.5"),
        ("1799049600000001", Some(Microseconds), "2027-01-04 08:00:00.000001"),
        ("1799049600000001900", Some(Nanoseconds), "2027-01-04 08:00:00.000002"),
    ] {
        let (one, list) = (Type::TimestampTz, Type::Array(Element::Timestamp));
        for (format, ty, body) in [
            (Ndjson, one, format!(r#"{{"id": 1, "v": {number}}}"#).into()),
            (Ndjson, one, format!(r#"{{"id": 1, "v": "{number}"}}"#).into()),
            (Ndjson, list, format!(r#"{{"id": 1, "v": [{number}, "{number}"]}}"#).into()),
            (Csv, Type::Timestamp, format!("id,v\n1,{number}").into()),
            (Arrow, one, stream(number)),
        ] {
            let found = match decode(format, &body, &Table { timestamp_unit, ..crate::table(ty) }, Operation::Insert) {
                Ok(pieces) => freshet_scalar::print(&freshet_rows::value_at(&pieces[0][1], 0), ty),
                Err(error) => error.to_string(),
            };
            assert!(found.contains(expected), "{number} as {format:?}: {found}");
        }
    }
}

#[test]
fn other_digits_are_no_count() {
    for (ty, number) in [
        (Type::Timestamp, "20270104083000"),
        (Type::Timestamp, "202701040830"),
        (Type::Timestamp, "20270104"),
        (Type::Date, "20822"),
        (Type::Date, "1799049600"),
        (Type::Date, "1799049600000"),
        (Type::Time, "28800000"),
    ] {
        let found = crate::read(Ndjson, ty, format!(r#"{{"id": 1, "v": {number}}}"#));
        assert!(found.starts_with("row 1") && found.contains(number), "{number}: {found}");
    }
    assert_eq!(crate::read(Csv, Type::Timestamp, "id,v\n1,20270104"), r#"[1,"2027-01-04T00:00:00"]"#);
}
