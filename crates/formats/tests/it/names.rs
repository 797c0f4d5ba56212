use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StructArray};
use arrow::ipc::writer::StreamWriter;
use freshet_formats::Format::{self, Arrow, Csv, Ndjson, Parquet};
use freshet_formats::{JsonRows, decode, decode_with_defaults};
use freshet_plan::{Column, Type, Value};
use freshet_protocol::work::Operation;

/// The rows that a table with the key `id` and these further integer columns gets, or the error.
fn read(format: Format, columns: &[&str], operation: Operation, body: &[u8]) -> String {
    let mut table = crate::table(Type::Int8);
    table.columns.splice(1.., columns.iter().map(|name| Column { name: (*name).into(), ty: Type::Int8 }));
    let mut json = Vec::new();
    match decode(format, body, &table, operation) {
        Err(error) => return error.to_string(),
        Ok(pieces) => {
            for piece in pieces {
                assert!(piece.iter().all(|column| column.len() == piece[0].len()));
                let rows = JsonRows::new(&piece, &vec![Type::Int8; table.columns.len()]);
                (0..piece[0].len()).for_each(|row| rows.write_row(row, &mut json));
            }
        }
    }
    String::from_utf8(json).unwrap()
}

fn columnar(fields: Vec<(&str, ArrayRef)>) -> [(Format, Vec<u8>); 2] {
    let batch = RecordBatch::try_from_iter(fields).unwrap();
    let mut arrow = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    arrow.write(&batch).unwrap();
    let mut parquet = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    parquet.write(&batch).unwrap();
    [(Arrow, arrow.into_inner().unwrap()), (Parquet, parquet.into_inner().unwrap())]
}

fn number(value: i64) -> ArrayRef {
    Arc::new(Int64Array::from(vec![value]))
}

/// One row in each format, in which these fields have the values 1, 2 and so on.
fn bodies(fields: &[&str]) -> Vec<(Format, Vec<u8>)> {
    let numbered = || fields.iter().copied().zip(1..);
    let json = Vec::from_iter(numbered().map(|(field, value)| format!("{}: {value}", serde_json::json!(field))));
    let values = Vec::from_iter(numbered().map(|(_, value)| value.to_string()));
    let text = [
        (Ndjson, format!("{{{}}}", json.join(", ")).into()),
        (Csv, format!("{}\n{}\n", fields.join(","), values.join(",")).into()),
    ];
    text.into_iter().chain(columnar(numbered().map(|(field, value)| (field, number(value))).collect())).collect()
}

#[test]
fn a_field_finds_its_column_in_every_format() {
    for (columns, fields, expected) in [
        (&["deviceid"][..], &["ID", "deviceId"][..], "[1,2]"),
        (&["deviceId"], &["id", "deviceid"], "[1,2]"),
        (&["größe"], &["id", "GRÖSSE"], "[1,2]"),
        (&["ordered_on", "device_id"], &["id", "Ordered On", "device-id"], "[1,2,3]"),
        (&["device_id", "weight_kg"], &[" id\u{a0}", "deviceId", "Weight (kg)"], "[1,2,3]"),
        (&["pm2_5"], &["id", "PM2.5"], "[1,2]"),
        (&["e", "E"], &["id", "E", "e"], "[1,3,2]"),
        (&["deviceid", "device_id"], &["id", "Device_Id", "DeviceId"], "[1,3,2]"),
        (&["e"], &["_id", "E", "id", "e"], "[3,4]"),
        (&["v"], &["id", "w", "#"], "[1,null]"),
        (&["ab", "AB"], &["id", "Ab"], r#"column "ab": the field "Ab" could be for it or for "AB""#),
        (&["ab", "AB"], &["id", "Ab", "ab", "AB"], "[1,3,4]"),
        (&["device_id"], &["id", "deviceId", "DEVICE_ID"], r#"it is given twice, once as "deviceId""#),
        (&["share"], &["id", "Share %"], r#"it has no field, but "Share %" may be meant for it"#),
        (&["share"], &["id", "Share %", "Share"], "[1,3]"),
        (&["q11"], &["id", "q1_1"], r#""q1_1" may be meant for it"#),
        (&["timestamp"], &["id", "@timestamp"], r#""@timestamp" may be meant for it"#),
    ] {
        for (format, body) in bodies(fields) {
            let found = read(format, columns, Operation::Insert, &body);
            assert!(found.contains(expected), "{fields:?} as {format:?}: {found}");
        }
    }
}

#[test]
fn a_delete_finds_its_key_by_the_same_rule() {
    for (format, body) in bodies(&["Id", "Ab"]) {
        assert_eq!(read(format, &["ab", "AB"], Operation::Delete, &body), "[1,null,null]");
    }
    for (format, body) in bodies(&["ID"]) {
        assert!(!read(format, &["ID"], Operation::Delete, &body).starts_with('['), "another column's field is no key");
    }
}

#[test]
fn each_json_row_is_matched_by_itself() {
    let body = [r#"{"id":1,"V":2}"#, r#"{"id":2,"V":2,"v":3}"#, r#"{"id":3,"V":null}"#, r#"{"id":4,"\u0056":5}"#];
    assert_eq!(read(Ndjson, &["v"], Operation::Insert, body.join("\n").as_bytes()), "[1,2][2,3][3,null][4,5]");
}

#[test]
fn a_later_field_of_a_json_row_overrules_an_earlier_one() {
    for (row, expected) in [
        (r#"{"id":2,"V":"no number","v":3}"#, "[1,1][2,3][3,4]"),
        (r#"{"id":2,"V":null,"v":3}"#, "[1,1][2,3][3,4]"),
        (r#"{"id":2,"V":2,"v":null}"#, "[1,1][2,null][3,4]"),
        (r#"{"ID":null,"id":2}"#, "[1,1][2,null][3,4]"),
        (r#"{"id":2,"v":2,"v":null}"#, r#"row 2, column "v": it is given twice"#),
    ] {
        let body = format!("{{\"id\":1,\"V\":1}}\n{row}\n{{\"id\":3,\"V\":4}}");
        assert_eq!(read(Ndjson, &["v"], Operation::Insert, body.as_bytes()), expected, "{row}");
    }
}

#[test]
fn a_column_with_a_default_is_not_sought_in_other_fields() {
    let meta = Arc::new(StructArray::try_from(vec![("v", number(2))]).unwrap());
    let nested = columnar(vec![("id", number(1)), ("meta", meta)]);
    let nested = nested.into_iter().chain([(Ndjson, br#"{"id": 1, "meta": {"v": 2}}"#.into())]);
    for (format, body) in nested.chain(bodies(&["id", "_v"])) {
        let (defaults, mut found) = ([("v".to_owned(), Some("7".to_owned()))], None);
        let mut take = |piece: Vec<ArrayRef>| found = Some(freshet_rows::value_at(&piece[1], 0));
        decode_with_defaults(
            format,
            &body,
            &defaults,
            &crate::table(Type::Int8),
            (Operation::Insert, Default::default()),
            &mut take,
        )
        .unwrap();
        assert_eq!(found, Some(Value::Int(7)), "{format:?}");
    }
}

#[test]
fn a_wrapped_value_is_not_dropped() {
    let refusal = "nested fields are not read";
    for (row, expected) in [
        (r#"{"payload": {"id": 1, "device_id": 2}}"#, refusal),
        (r#"{"id": 1, "payload": {"other": [{}], "deviceId": 2}}"#, refusal),
        (r#"{"id": 1, "data": {"attributes": {"device_id": 2}}}"#, refusal),
        (r#"{"id": 1, "device": {"id": 2}}"#, refusal),
        (r#"{"id": 1, "before": {"device_id": 2}, "device_id": null}"#, "[1,null]"),
        (r#"{"id": 1, "before": {"device_id": 2}, "deviceId": 3}"#, "[1,3]"),
        (r#"{"id": 1, "owner": {"id": 2}}"#, "[1,null]"),
        (r#"{"other": 1}"#, "none of its fields is a column"),
    ] {
        let found = read(Ndjson, &["device_id"], Operation::Insert, row.as_bytes());
        assert!(found.contains(expected), "{row}: {found}");
    }
    let payload = Arc::new(StructArray::try_from(vec![("v", number(2))]).unwrap());
    for (format, body) in columnar(vec![("id", number(1)), ("payload", payload)]) {
        assert!(read(format, &["v"], Operation::Insert, &body).contains(refusal));
        assert_eq!(read(format, &["w"], Operation::Insert, &body), "[1,null]");
    }
}

#[test]
fn a_default_fills_a_column_without_a_field_and_any_other_is_reported() {
    let warning = r#"no field was found for "v", so NULL was stored in place of any earlier value"#;
    let table = crate::table(Type::Int8);
    for (fields, default, value, expected) in [
        (&["id"][..], "V", Value::Int(7), None),
        (&["id", "v"], "v", Value::Int(2), None),
        (&["id", "w"], "x", Value::Null, Some(format!(r#"{warning}; no column was found for "w""#))),
        (&["id"], "x", Value::Null, Some(warning.to_owned())),
    ] {
        for (format, body) in bodies(fields) {
            let (defaults, mut found) = ([(default.to_owned(), Some("7".to_owned()))], None);
            let mut take = |piece: Vec<ArrayRef>| found = Some(freshet_rows::value_at(&piece[1], 0));
            let said = decode_with_defaults(
                format,
                &body,
                &defaults,
                &table,
                (Operation::Insert, Default::default()),
                &mut take,
            )
            .unwrap();
            // JSON's writers leave out the fields that are NULL.
            let expected = expected.clone().filter(|_| format != Ndjson || fields.len() > 1);
            assert_eq!((found, said), (Some(value.clone()), expected), "{fields:?} as {format:?}");
        }
    }
}
