//! Batches of rows. What is accepted must also survive being stored, and being written as JSON.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, TimeUnit};
use arrow::ipc::CompressionType;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use freshet_formats::{Format, JsonRows, write_value};
use freshet_plan::{Column, Table, Type, Value};
use freshet_protocol::work::Operation;
use freshet_rows::{array_of, decode_slice, encode_slice};
use rand::prelude::*;

use super::damage::damaged;

const SAMPLES: &[(Type, &[&str])] = &[
    (Type::Bool, &["t", "false"]),
    (Type::Int2, &["0", "-32768"]),
    (Type::Int4, &["7", "1234567", "2147483647"]),
    (Type::Int8, &["42", "-9223372036854775808"]),
    (Type::Float4, &["0.1", "NaN"]),
    (Type::Float8, &["-2.5e300", "3", "Infinity"]),
    (Type::Numeric { precision: 12, scale: 2 }, &["12.50", "-0.01"]),
    (freshet_scalar::QUOTIENT, &["1e19", "0.000000000000000001"]),
    (Type::Text, &["", "a \"quoted\", é\nline", "a text that is too long for a view to hold inline"]),
    (Type::Bytea, &["\\x00ff", ""]),
    (Type::Uuid, &["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"]),
    (Type::Jsonb, &[r#"{"a": [1.50, null, "é\n"], "b": {}}"#, "-1e3"]),
    (Type::Json, &[r#"{"a":1, "a": [true]}"#]),
    (Type::Array(freshet_plan::Element::Text), &[r#"{a,"b \"c",NULL}"#, "{}"]),
    (Type::Date, &["2027-01-04", "0001-01-01"]),
    (Type::Time, &["08:00:00.5", "24:00"]),
    (Type::Timestamp, &["2027-01-04T08:00:00.123456", "9999-12-31 23:59:59"]),
    (Type::TimestampTz, &["2027-01-04 08:00+05:30"]),
    (Type::Interval, &["1 year 2 mons -3 days 04:05:06.7", "200 years"]),
];

/// A table, and the values of each of its columns.
pub(super) struct Sample {
    table: Table,
    values: Vec<Vec<Value>>,
}

impl Sample {
    pub fn new(rng: &mut SmallRng) -> Self {
        let (width, rows) = (rng.random_range(1..5), rng.random_range(1..12));
        let (mut columns, mut values) = (Vec::new(), Vec::new());
        for (position, &(ty, texts)) in SAMPLES.choose_multiple(rng, width).enumerate() {
            let mut value = || match texts.choose(rng) {
                Some(text) if rng.random_bool(0.9) => freshet_scalar::parse(text, ty).expect("a sample"),
                _ => Value::Null,
            };
            values.push((0..rows).map(|_| value()).collect());
            columns.push(Column { name: format!("c{position}"), ty });
        }
        let required = if rng.random_bool(0.1) { vec![0] } else { Vec::new() };
        Self {
            table: Table {
                name: "t".into(),
                columns,
                key: Some(vec![0]),
                required,
                padded: Vec::new(),
                watermark: None,
                retention: None,
                alterations: Default::default(),
            },
            values,
        }
    }

    pub fn types(&self) -> Vec<Type> {
        self.table.columns.iter().map(|column| column.ty).collect()
    }

    pub fn arrays(&self) -> Vec<ArrayRef> {
        self.types().into_iter().zip(&self.values).map(|(ty, values)| array_of(ty, values)).collect()
    }

    fn lines(&self, cell: impl Fn(&Column, &Value) -> String) -> impl Iterator<Item = String> {
        (0..self.values[0].len()).map(move |row| {
            let cells = self.table.columns.iter().zip(&self.values).map(|(column, values)| cell(column, &values[row]));
            cells.collect::<Vec<_>>().join(",")
        })
    }

    fn decodes_damaged(mut self, format: Format, body: impl Into<Vec<u8>>, rng: &mut SmallRng) -> bool {
        if rng.random_bool(0.2) {
            self.table.columns[0].ty = SAMPLES.choose(rng).unwrap().0;
        }
        let operation = if rng.random_bool(0.1) { Operation::Delete } else { Operation::Insert };
        let Ok(pieces) = freshet_formats::decode(format, &damaged(body, rng), &self.table, operation) else {
            return false;
        };
        for piece in pieces {
            assert_eq!(decode_slice(encode_slice(&piece).into(), &self.types()).as_ref(), Ok(&piece));
            let rows = JsonRows::new(&piece, &self.types());
            for row in 0..piece[0].len() {
                let mut json = Vec::new();
                rows.write_row(row, &mut json);
                serde_json::from_slice::<serde_json::Value>(&json).expect("a row is JSON");
            }
        }
        true
    }
}

pub(super) fn ndjson(rng: &mut SmallRng) -> bool {
    let sample = Sample::new(rng);
    let field = |column: &Column, value: &Value| {
        let mut json = Vec::new();
        write_value(value, column.ty, &mut json);
        format!("\"{}\": {}", column.name, String::from_utf8_lossy(&json))
    };
    let other = [r#", "other": [{"a": 1e5}, "\u00e9"]"#, "", ""].choose(rng).unwrap();
    let body: String = sample.lines(field).map(|line| format!("{{{line}{other}}}\n")).collect();
    sample.decodes_damaged(Format::Ndjson, body, rng)
}

pub(super) fn csv(rng: &mut SmallRng) -> bool {
    let sample = Sample::new(rng);
    let field = |column: &Column, value: &Value| match value {
        Value::Null => String::new(),
        Value::Text(text) => format!("\"{}\"", text.replace('"', "\"\"")),
        _ => freshet_scalar::print(value, column.ty),
    };
    let header = sample.table.columns.iter().map(|column| &*column.name).collect::<Vec<_>>().join(",");
    let body: String = [header].into_iter().chain(sample.lines(field)).map(|line| line + "\r\n").collect();
    sample.decodes_damaged(Format::Csv, body, rng)
}

pub(super) fn arrow(rng: &mut SmallRng) -> bool {
    let sample = Sample::new(rng);
    let mut recast = |array: ArrayRef| {
        let others = [
            DataType::Utf8View,
            DataType::LargeUtf8,
            DataType::BinaryView,
            DataType::UInt64,
            DataType::Float16,
            DataType::Decimal256(50, 3),
            DataType::Date64,
            DataType::Duration(TimeUnit::Second),
            DataType::Time32(TimeUnit::Millisecond),
            DataType::Timestamp(TimeUnit::Nanosecond, Some("+01:00".into())),
            DataType::Dictionary(DataType::Int8.into(), DataType::Utf8.into()),
            DataType::Dictionary(DataType::UInt32.into(), array.data_type().clone().into()),
            DataType::List(Arc::new(Field::new_list_field(array.data_type().clone(), true))),
        ];
        let other = others.choose(rng).filter(|_| rng.random_bool(0.6));
        other.and_then(|other| cast(&array, other).ok()).unwrap_or(array)
    };
    let mut columns: Vec<_> =
        sample.arrays().into_iter().enumerate().map(|(at, array)| (format!("c{at}"), recast(array))).collect();
    columns.insert(0, ("other".to_owned(), recast(sample.arrays().remove(0))));
    let batch = RecordBatch::try_from_iter(columns).expect("they have one length");
    if rng.random_bool(0.3)
        && let Ok(file) = to_parquet(&batch)
    {
        return sample.decodes_damaged(Format::Parquet, file, rng);
    }
    let compression = *[None, None, Some(CompressionType::LZ4_FRAME), Some(CompressionType::ZSTD)].choose(rng).unwrap();
    let write = || {
        let options = IpcWriteOptions::default().try_with_compression(compression)?;
        let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options)?;
        writer.write(&batch)?;
        writer.write(&batch.slice(0, 1))?;
        writer.into_inner()
    };
    sample.decodes_damaged(Format::Arrow, write().expect("the batch is valid"), rng)
}

/// It fails for the few types that Parquet lacks.
fn to_parquet(batch: &RecordBatch) -> parquet::errors::Result<Vec<u8>> {
    let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None)?;
    writer.write(batch)?;
    writer.into_inner()
}
