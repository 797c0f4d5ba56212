use std::sync::Arc;

use freshet_formats::Format::Parquet;
use freshet_plan::Type;
use parquet::data_type::{DataType, FixedLenByteArray, FixedLenByteArrayType, Int64Type, Int96, Int96Type};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::read;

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
fn parquet_interval_altered() {
    let interval = || FixedLenByteArray::from([14, 3, 700 * 3_600_000].map(u32::to_le_bytes).concat());
    let expected = |ty, text: &str| read(freshet_formats::Format::Csv, ty, format!("id,v\n1,{text}"));
    let alone = file::<FixedLenByteArrayType>("required fixed_len_byte_array(12) v (INTERVAL);", interval(), None);
    assert_eq!(read(Parquet, Type::Interval, alone), expected(Type::Interval, "14 months 3 days 700 hours"));
    let (item, array) = ("required fixed_len_byte_array(12) element (INTERVAL);", Type::Interval.array().unwrap());
    let listed = file::<FixedLenByteArrayType>(&list_of(item), interval(), Some(1));
    assert_eq!(read(Parquet, array, listed), expected(array, "{14 months 3 days 700 hours}"));
}
