//! Batches of rows. What is accepted must also survive being stored, and being written as JSON.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, TimeUnit};
use arrow::ipc::CompressionType;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use freshet_formats::{Format, JsonRows, decode_with_defaults, write_value};
use freshet_plan::{Column, Table, TimestampUnit, Type, Value};
use freshet_protocol::work::Operation;
use freshet_rows::{array_of, decode_slice, encode_slice};
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{WriterProperties, WriterVersion};
use rand::prelude::*;

use super::damage::damaged;
use super::memory::peak_bytes;

/// A batch is decoded under a supervisor, as in a gateway, which refuses it beyond this much memory.
const ROOM_BYTES: usize = 32 << 20;
/// What it may take in all, with what the supervisor sees too late.
const PEAK_BYTES_MAX: usize = 3 * ROOM_BYTES;

const SAMPLES: &[(Type, &[&str])] = &[
    (Type::Bool, &["t", "false"]),
    (Type::Int2, &["0", "-32768"]),
    (Type::Int4, &["7", "1234567", "2147483647"]),
    (Type::Int8, &["42", "-9223372036854775808"]),
    (Type::Float4, &["0.1", "NaN"]),
    (Type::Float8, &["-2.5e300", "3", "Infinity"]),
    (Type::Numeric { precision: 12, scale: 2 }, &["12.50", "-0.01"]),
    (Type::VarNumeric, &["1e19", "0.000000000000000001"]),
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
    (Type::GEOMETRY, &["SRID=4326;POINT(4.1 51.9)", "MULTIPOLYGON Z(((0 0 1,1 0 1,1 1 1,0 0 1)),EMPTY)"]),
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
                declared: Default::default(),
                whole_names: Default::default(),
                watermark: None,
                retention: None,
                expiry: None,
                history: None,
                timestamp_unit: TimestampUnit::ALL.get(rng.random_range(0..8)).copied(),
                replaces_rows: false,
                version_column: None,
                constraints: Default::default(),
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
        if rng.random_bool(0.2) {
            // The fields then find these columns by a likeness of their names, or are refused for it.
            for (position, column) in self.table.columns.iter_mut().enumerate() {
                let names =
                    [format!("C{position}"), format!("_c{position}"), format!("c{}0", " ".repeat(position + 1))];
                column.name = names.choose(rng).unwrap().clone();
            }
        }
        let operation = if rng.random_bool(0.1) { Operation::Delete } else { Operation::Insert };
        let (body, check) = (damaged(body, rng), |held| if held > ROOM_BYTES { Err(()) } else { Ok(()) });
        let mut default = || {
            let text = damaged(*SAMPLES.choose(rng).unwrap().1.choose(rng).unwrap(), rng);
            let name = damaged(&*self.table.columns.choose(rng).unwrap().name, rng);
            let [name, text] = [name, text].map(|it| String::from_utf8_lossy(&it).into_owned());
            rng.random_bool(0.1).then(|| (name, rng.random_bool(0.9).then_some(text)))
        };
        let defaults = Vec::from_iter([default(), default()].into_iter().flatten());
        let decode = || {
            let mut pieces = Vec::new();
            let mut take = |piece| pieces.push(piece);
            decode_with_defaults(format, &body, &defaults, &self.table, (operation, Default::default()), &mut take)
                .map(|_| pieces)
        };
        let (outcome, peak) = peak_bytes(|| freshet_limits::supervise(check, decode));
        assert!(peak <= PEAK_BYTES_MAX, "{} bytes took {peak}, and the supervisor did not stop them", body.len());
        let Ok(Ok(pieces)) = outcome else { return false };
        for piece in pieces {
            assert_eq!(decode_slice(encode_slice(&piece).into(), &self.types()).as_ref(), Ok(&piece));
            let rows = JsonRows::new(&piece, &self.types());
            for row in 0..piece[0].len() {
                let mut json = Vec::new();
                rows.write_row(row, &mut json);
                assert!(super::is_json(&json), "a row is not JSON: {}", json.escape_ascii());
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
    let other =
        [r#", "other": [{"a": 1e5}, "\u00e9"]"#, r#", "C1": 1799049600.5, "c": {"2": 1, "a": {"c3": 2}}"#, "", ""]
            .choose(rng)
            .unwrap();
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

/// The array inside a list, a struct, a map or a dictionary, with as many rows.
fn nest(array: ArrayRef, rng: &mut SmallRng) -> ArrayRef {
    let (rows, field) = (array.len(), Arc::new(Field::new("item", array.data_type().clone(), true)));
    let mut ends: Vec<i32> = (0..=rows).map(|_| rng.random_range(0..=rows as i32)).collect();
    ends.sort_unstable();
    let (offsets, nulls) = (OffsetBuffer::new(ends.into()), Some((0..rows).map(|_| rng.random_bool(0.8)).collect()));
    match rng.random_range(0..5) {
        0 => Arc::new(ListArray::new(field, offsets, array, nulls)),
        1 => Arc::new(FixedSizeListArray::new(field, 1, array, nulls)),
        2 => Arc::new(StructArray::new([field].into(), vec![array], nulls)),
        3 => {
            let keys = Arc::new(StringArray::from_iter_values((0..rows).map(|row| row.to_string())));
            let entries =
                StructArray::from(vec![(Field::new("key", DataType::Utf8, false).into(), keys as _), (field, array)]);
            Arc::new(MapArray::new(
                Field::new("entries", entries.data_type().clone(), false).into(),
                offsets,
                entries,
                nulls,
                false,
            ))
        }
        _ if array.as_any_dictionary_opt().is_some() => array,
        _ => Arc::new(Int32DictionaryArray::new(
            (0..rows).map(|_| rng.random_range(0..rows as i32)).collect::<Int32Array>(),
            array,
        )),
    }
}

/// A sample, and its columns in other types of Arrow's. The first may be nested, and then goes to a column of JSON.
fn record_batch(rng: &mut SmallRng) -> (Sample, RecordBatch) {
    let mut sample = Sample::new(rng);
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
    if rng.random_bool(0.4) {
        columns[1].1 = (0..rng.random_range(1..4)).fold(columns[1].1.clone(), |array, _| nest(array, rng));
        (sample.table.columns[0].ty, sample.table.key) = (Type::Jsonb, Some(vec![sample.values.len() - 1]));
    }
    (sample, RecordBatch::try_from_iter(columns).expect("they have one length"))
}

pub(super) fn arrow(rng: &mut SmallRng) -> bool {
    let (sample, batch) = record_batch(rng);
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

pub(super) fn parquet(rng: &mut SmallRng) -> bool {
    let (sample, batch) = record_batch(rng);
    let compressions = [
        Compression::SNAPPY,
        Compression::GZIP(Default::default()),
        Compression::BROTLI(Default::default()),
        Compression::LZ4,
        Compression::LZ4_RAW,
        Compression::ZSTD(Default::default()),
    ];
    let encodings = [
        Encoding::PLAIN,
        Encoding::DELTA_BINARY_PACKED,
        Encoding::DELTA_LENGTH_BYTE_ARRAY,
        Encoding::DELTA_BYTE_ARRAY,
        Encoding::BYTE_STREAM_SPLIT,
    ];
    // Damage gets at a page's values only if it is not compressed.
    let compression = compressions.choose(rng).filter(|_| rng.random_bool(0.3)).unwrap_or(&Compression::UNCOMPRESSED);
    let usual = WriterProperties::builder()
        .set_writer_version(*[WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0].choose(rng).unwrap())
        .set_compression(*compression)
        .set_dictionary_enabled(rng.random_bool(0.3));
    let write = |properties| {
        let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties))?;
        writer.write(&batch)?;
        writer.into_inner()
    };
    // The writer fails or panics for the types that Parquet lacks, and for an encoding that does not suit a column.
    let attempts = [usual.clone().set_encoding(*encodings.choose(rng).unwrap()).build(), usual.build()];
    let file = attempts.into_iter().find_map(|properties| crate::campaign::catch(|| write(properties)).ok()?.ok());
    file.is_some_and(|file| sample.decodes_damaged(Format::Parquet, file, rng))
}
