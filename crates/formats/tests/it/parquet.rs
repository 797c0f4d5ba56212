use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, ListBuilder, MapBuilder, RecordBatch, StringArray, StringBuilder};
use base64::prelude::{BASE64_STANDARD, Engine};
use freshet_formats::Format::Parquet;
use freshet_plan::Type;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding};
use parquet::data_type::{DataType, FixedLenByteArray, FixedLenByteArrayType, Int64Type, Int96, Int96Type};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder, WriterVersion};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::{is_refused_early, read};

/// A file of one row without Arrow's schema, as Spark and DuckDB write them. `v` declares the column that has the value,
/// which is a list's item if the `definition` level is 1.
fn file<T: DataType>(v: &str, value: T::T, definition: Option<i16>) -> Vec<u8> {
    let schema = Arc::new(parse_message_type(&format!("message m {{ required int64 id; {v} }}")).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let mut ids = group.next_column().unwrap().unwrap();
    ids.typed::<Int64Type>().write_batch(&[1], None, None).unwrap();
    ids.close().unwrap();
    let mut values = group.next_column().unwrap().unwrap();
    let (definitions, repetitions) = (definition.map(|level| vec![level]), definition.map(|_| vec![0]));
    values.typed::<T>().write_batch(&[value], definitions.as_deref(), repetitions.as_deref()).unwrap();
    values.close().unwrap();
    group.close().unwrap();
    writer.into_inner().unwrap()
}

fn list_of(item: &str) -> String {
    format!("required group v (LIST) {{ repeated group list {{ {item} }} }}")
}

#[test]
fn parquet_int96_wraps() {
    const JULIAN_DAY_OF_9999_12_31: u32 = 5_373_484;
    let last_day = || Int96::from(vec![0, 0, JULIAN_DAY_OF_9999_12_31]);
    let alone = file::<Int96Type>("required int96 v;", last_day(), None);
    assert!(read(Parquet, Type::Timestamp, alone).starts_with("[1,\"9999-12-31"));
    let listed = file::<Int96Type>(&list_of("required int96 element;"), last_day(), Some(1));
    assert!(read(Parquet, Type::Timestamp.array().unwrap(), listed).starts_with("[1,[\"9999-12-31"));
}

#[test]
fn nanoseconds_are_cut() {
    const JULIAN_DAY_OF_1970: u32 = 2_440_588;
    let expected = read(freshet_formats::Format::Csv, Type::Timestamp, "id,v\n1,1970-01-01 00:00:00.000001501");
    let old = file::<Int96Type>("required int96 v;", Int96::from(vec![1501, 0, JULIAN_DAY_OF_1970]), None);
    assert_eq!(read(Parquet, Type::Timestamp, old), expected);
    let new = file::<Int64Type>("required int64 v (TIMESTAMP(NANOS,true));", 1501, None);
    assert_eq!(read(Parquet, Type::Timestamp, new), expected);
}

#[test]
fn parquet_interval_altered() {
    let interval = || FixedLenByteArray::from([14, 3, 700 * 3_600_000].map(u32::to_le_bytes).concat());
    let expected = |ty, text: &str| read(freshet_formats::Format::Csv, ty, format!("id,v\n1,{text}"));
    let alone = file::<FixedLenByteArrayType>("required fixed_len_byte_array(12) v (INTERVAL);", interval(), None);
    assert_eq!(read(Parquet, Type::Interval, alone), expected(Type::Interval, "14 months 3 days 700 hours"));
    let (item, array) = ("required fixed_len_byte_array(12) element (INTERVAL);", Type::Interval.array().unwrap());
    let listed = file::<FixedLenByteArrayType>(&list_of(item), interval(), Some(1));
    assert_eq!(read(Parquet, array, listed), expected(array, "{14 months 3 days 700 hours}"));
}

/// The values as column `v`, written by Arrow without a dictionary.
fn arrow_file(values: impl Array + 'static, encoding: Encoding, properties: WriterPropertiesBuilder) -> Vec<u8> {
    let ids = Int64Array::from_iter_values(1..=values.len() as i64);
    let batch = RecordBatch::try_from_iter([("v", Arc::new(values) as ArrayRef), ("id", Arc::new(ids))]).unwrap();
    let properties = properties.set_dictionary_enabled(false).set_encoding(encoding);
    let properties = properties.set_column_encoding("id".into(), Encoding::PLAIN).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn joined_parquet_files_lose_rows() {
    let of =
        |texts: &[&str]| arrow_file(StringArray::from(texts.to_vec()), Encoding::PLAIN, WriterProperties::builder());
    // Older writers put a column's metadata after its pages, also if it has none.
    let without_pages = [b"PAR1\x26\x00\x1c", &of(&[])[4..]].concat();
    let files = [of(&["a"]), of(&["b"]), of(&[]), without_pages, of(&["many"; 500])];
    for last in &files {
        assert!(!read(Parquet, Type::Text, last).contains("Parquet"));
        let cut_short = files.iter().flat_map(|file| [1, 4, 7, file.len() - 1, file.len()].map(|end| &file[..end]));
        for first in cut_short {
            assert!(read(Parquet, Type::Text, [first, last].concat()).contains("before its start"));
            assert!(read(Parquet, Type::Text, [last, first].concat()).contains("Parquet"));
        }
    }

    // A value may be a file, and a writer may put bytes of its own before the footer.
    let inner = parquet::data_type::ByteArray::from(files[0].clone());
    let mut outer = file::<parquet::data_type::ByteArrayType>("required binary v;", inner, None);
    let length = u32::from_le_bytes(*outer[outer.len() - 8..].first_chunk().unwrap());
    let footer = outer.len() - 8 - length as usize;
    outer.splice(footer..footer, [1; 20]);
    assert!(read(Parquet, Type::Bytea, outer).starts_with("[1,"));
}

#[test]
fn parquet_rows_without_pages_are_missed() {
    let mut file = file::<Int64Type>("required int64 v;", 7, None);
    // The file's count of one row, and the start of its list of one row group.
    let count = 1 + file.windows(4).rposition(|bytes| bytes == [0x16, 2, 0x19, 0x1c]).unwrap();
    file[count] = 4;
    assert!(read(Parquet, Type::Int8, file).contains("only 1 of its 2 rows"));
}

#[test]
fn sound_pages_pass_the_checks() {
    let texts = || (0..700).map(|n| (n % 7 != 0).then(|| format!("{}{n}", "prefix".repeat(n % 40))));
    let lists = || {
        let mut lists = ListBuilder::new(StringBuilder::new());
        lists.extend(texts().map(|text| text.map(|text| [Some(text), None])));
        lists.finish()
    };
    let maps = || {
        let mut maps = MapBuilder::new(None, StringBuilder::new(), StringBuilder::new());
        maps.keys().append_value("key");
        maps.values().append_value("value");
        maps.append(true).unwrap();
        maps.finish()
    };
    let read_all = |encoding, properties: WriterPropertiesBuilder| {
        let nulls = StringArray::new_null(3);
        [
            read(Parquet, Type::Text, arrow_file(StringArray::from_iter(texts()), encoding, properties.clone())),
            read(Parquet, Type::Text, arrow_file(nulls, encoding, properties.clone())),
            read(Parquet, Type::Text.array().unwrap(), arrow_file(lists(), encoding, properties.clone())),
            read(Parquet, Type::Jsonb, arrow_file(maps(), encoding, properties)),
        ]
    };
    let plain = read_all(Encoding::PLAIN, WriterProperties::builder());
    assert!(plain.iter().all(|rows| rows.starts_with("[1,")), "{plain:?}");
    for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
        for encoding in [Encoding::DELTA_LENGTH_BYTE_ARRAY, Encoding::DELTA_BYTE_ARRAY] {
            for compression in
                [Compression::GZIP(Default::default()), Compression::BROTLI(Default::default()), Compression::LZ4]
            {
                let properties = WriterProperties::builder().set_writer_version(version).set_compression(compression);
                assert_eq!(read_all(encoding, properties), plain, "{version:?}, {encoding}, {compression}");
            }
        }
    }
}

#[test]
fn parquet_aborts_gateway() {
    // How a run of two lengths begins: 128 values in a block, 4 miniblocks, and the count.
    const RUN: [u8; 4] = [0x80, 1, 4, 2];
    for (encoding, run) in
        [(Encoding::DELTA_LENGTH_BYTE_ARRAY, 0), (Encoding::DELTA_BYTE_ARRAY, 0), (Encoding::DELTA_BYTE_ARRAY, 1)]
    {
        let mut file =
            arrow_file(StringArray::from(vec!["a long enough text"; 2]), encoding, WriterProperties::builder());
        let count = 3 + (0..file.len()).filter(|at| file[*at..].starts_with(&RUN)).nth(run).unwrap();
        // 2^49 values, and a first one of 0.
        file[count..count + 9].copy_from_slice(&[0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 1, 0]);
        assert!(read(Parquet, Type::Text, file).contains("contradict its header"), "{encoding}");
    }
}

/// Parquet's part of that case.
#[test]
fn batch_fills_memory() {
    let long = "x".repeat(100_000);
    let repeats = StringArray::from(vec![long.as_str(); 500]);
    let small = arrow_file(repeats, Encoding::DELTA_BYTE_ARRAY, WriterProperties::builder());
    assert!(is_refused_early(Parquet, Type::Text, &small));

    let widest = format!("optional fixed_len_byte_array({}) v;", i32::MAX);
    let schema = Arc::new(parse_message_type(&format!("message m {{ {widest} }}")).unwrap());
    let empty = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap().into_inner().unwrap();
    assert!(read(Parquet, Type::Bytea, empty).contains("too large"));
}

#[test]
fn a_footer_can_not_multiply_a_name() {
    let empty = |fields: &str, arrow_schema: Option<Vec<u8>>| {
        let schema = Arc::new(parse_message_type(&format!("message m {{ required int64 id; {fields} }}")).unwrap());
        let mut writer = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
        if let Some(bytes) = arrow_schema {
            writer.append_key_value_metadata(KeyValue::new("ARROW:schema".into(), BASE64_STANDARD.encode(bytes)));
        }
        writer.into_inner().unwrap()
    };
    let kinds = ["(INTEGER(8,true))", "(DECIMAL(5,2))", "(TIME(MILLIS,true))", "(DATE)"];
    let leaves: String = (0..1000).map(|leaf| format!("required int32 c{leaf} {};", kinds[leaf % 4])).collect();
    let group = |name: &str| empty(&format!("required group {name} {{ {leaves} }}"), None);
    assert!(!is_refused_early(Parquet, Type::Text, &group("short")));
    assert!(is_refused_early(Parquet, Type::Text, &group(&"x".repeat(50_000))));

    let hinted = empty("", Some(crate::arrow_stream::schema_with_a_shared_name(1000)));
    assert!(read(Parquet, Type::Text, hinted).contains("its Arrow schema is corrupt"));
}
