use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{Int8Type, Int32Type};
use arrow::ipc::CompressionType;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use freshet_formats::Format::Arrow;
use freshet_plan::{Element, Type};

use crate::{MONEY, read};

/// The values as column `v`, in `batches` equal batches.
fn stream(values: impl Array + 'static, batches: usize, compression: Option<CompressionType>) -> Vec<u8> {
    let ids = UInt32Array::from_iter_values(1..=values.len() as u32);
    let batch = RecordBatch::try_from_iter([("v", Arc::new(values) as ArrayRef), ("id", Arc::new(ids))]).unwrap();
    let options = IpcWriteOptions::default().try_with_compression(compression).unwrap();
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options).unwrap();
    (0..batches).for_each(|_| writer.write(&batch).unwrap());
    writer.into_inner().unwrap()
}

fn read_as(ty: Type, values: impl Array + 'static) -> String {
    read(Arrow, ty, stream(values, 1, None))
}

#[test]
fn other_types_are_converted() {
    assert_eq!(read_as(Type::Int2, Int64Array::from(vec![Some(7), None])), "[1,7][2,null]");
    assert_eq!(read_as(Type::Int4, Float64Array::from(vec![7.0])), "[1,7]");
    assert_eq!(read_as(Type::Int4, StringArray::from(vec!["7"])), "[1,7]");
    assert_eq!(read_as(Type::Int4, NullArray::new(1)), "[1,null]");
    assert_eq!(read_as(Type::Float4, Float64Array::from(vec![0.1])), "[1,0.1]");
    assert_eq!(read_as(MONEY, Float64Array::from(vec![1.005])), r#"[1,"1.01"]"#);
    assert_eq!(
        read_as(MONEY, Decimal128Array::from(vec![125]).with_precision_and_scale(5, 1).unwrap()),
        r#"[1,"12.50"]"#
    );
    assert_eq!(
        read_as(MONEY, Decimal64Array::from(vec![125]).with_precision_and_scale(5, 2).unwrap()),
        r#"[1,"1.25"]"#
    );
    assert_eq!(read_as(Type::Text, StringViewArray::from(vec!["a"])), r#"[1,"a"]"#);
    assert_eq!(read_as(Type::Text, LargeStringArray::from(vec!["a"])), r#"[1,"a"]"#);
    assert_eq!(read_as(Type::Text, DictionaryArray::<Int8Type>::from_iter([Some("a"), None])), r#"[1,"a"][2,null]"#);
    assert_eq!(read_as(Type::Date, Date64Array::from(vec![86_400_000])), r#"[1,"1970-01-02"]"#);
    assert_eq!(read_as(Type::Time, Time32SecondArray::from(vec![61])), r#"[1,"00:01:01"]"#);
    assert_eq!(read_as(Type::Interval, DurationMillisecondArray::from(vec![1500])), r#"[1,"00:00:01.5"]"#);
    let zoned = TimestampNanosecondArray::from(vec![1_000_001_000]).with_timezone("Europe/Oslo");
    assert_eq!(read_as(Type::Timestamp, zoned), r#"[1,"1970-01-01T00:00:01.000001"]"#);
}

#[test]
fn the_ends_of_the_integers_are_infinite_times() {
    let expected = r#"[1,"infinity"][2,"-infinity"][3,"-infinity"][4,null][5,"1970-01-01T00:00:00"]"#;
    let counts = vec![Some(i64::MAX), Some(-i64::MAX), Some(i64::MIN), None, Some(0)];
    assert_eq!(read_as(Type::Timestamp, TimestampMicrosecondArray::from(counts.clone())), expected);
    assert_eq!(read_as(Type::Timestamp, TimestampMillisecondArray::from(counts)), expected);
    let days = Date32Array::from(vec![Some(i32::MAX), Some(-i32::MAX), Some(i32::MIN), None, Some(0)]);
    assert_eq!(read_as(Type::Date, days.clone()), expected.replace("T00:00:00", ""));
    assert_eq!(read_as(Type::Timestamp, days), expected);
    let held = TimestampMicrosecondArray::from(vec![freshet_scalar::calendar::INFINITY]);
    assert!(!read_as(Type::Timestamp, held).contains("infinity"));
}

#[test]
fn nanoseconds_are_cut() {
    for nanos in [499, 500, 501, 1500, 999_999_499, 999_999_500] {
        let as_text = |ty, text: &str| read_as(ty, StringArray::from(vec![format!("{text}.{nanos:09}")]));
        for ty in [Type::Timestamp, Type::TimestampTz] {
            assert_eq!(read_as(ty, TimestampNanosecondArray::from(vec![nanos])), as_text(ty, "1970-01-01 00:00:00"));
            let earlier = TimestampNanosecondArray::from(vec![nanos - 1_000_000_000]);
            assert_eq!(read_as(ty, earlier), as_text(ty, "1969-12-31 23:59:59"));
        }
        assert_eq!(read_as(Type::Time, Time64NanosecondArray::from(vec![nanos])), as_text(Type::Time, "00:00:00"));
        let span = DurationNanosecondArray::from(vec![nanos]);
        assert_eq!(read_as(Type::Interval, span), as_text(Type::Interval, "0"));
    }
}

#[test]
fn a_value_that_does_not_fit_is_named() {
    for error in [
        read_as(Type::Int4, Int64Array::from(vec![1, 1 << 40])),
        read_as(Type::Int4, Float64Array::from(vec![1.0, 1.5])),
        read_as(Type::Int4, StringArray::from(vec!["1", "many"])),
        read_as(Type::Float4, Float64Array::from(vec![1.0, 1e300])),
        read_as(MONEY, Int32Array::from(vec![1, 10_000])),
        read_as(Type::Text, BinaryArray::from_vec(vec![b"a", b"\xff"])),
        read_as(Type::Date, Date32Array::from(vec![0, i32::MIN + 2])),
        read_as(Type::Timestamp, TimestampSecondArray::from(vec![0, i64::MAX - 1])),
    ] {
        assert!(error.starts_with(r#"row 2, column "v": "#), "{error}");
    }
}

#[test]
fn arrow_skips_bytes_after_an_end() {
    let whole = stream(Int32Array::from(vec![7]), 1, None);
    let (open, end) = whole.split_at(whole.len() - 8);
    for first in [&whole, open, end, &[0; 4]] {
        assert!(read(Arrow, Type::Int4, [first, &whole].concat()).contains("not a valid Arrow stream"));
    }
    assert!(read(Arrow, Type::Int4, [b"ARROW1\0\0", &whole[..]].concat()).contains("it is an Arrow file"));
}

#[test]
fn batches_are_joined_and_decompressed() {
    for compression in [None, Some(CompressionType::LZ4_FRAME), Some(CompressionType::ZSTD)] {
        assert_eq!(read(Arrow, Type::Int4, stream(Int32Array::from(vec![7]), 2, compression)), "[1,7][1,7]");
    }
}

#[test]
fn a_stream_that_is_cut_short_is_refused() {
    let whole = stream(Int32Array::from(vec![7]), 1, None);
    assert_eq!(read(Arrow, Type::Int4, &whole[..whole.len() - 20]), "not a valid Arrow stream: it is cut short");
}

#[test]
fn a_small_body_cannot_stand_for_a_huge_batch() {
    let megabyte = Arc::new(StringArray::from(vec!["x".repeat(1 << 20)]));
    let repeated = DictionaryArray::<Int32Type>::new(vec![0; 10_000].into(), megabyte);
    assert!(read_as(Type::Text, repeated).contains("512 MiB"));
}

#[test]
fn lists_and_structs_become_arrays_and_json() {
    let lists = || {
        ListArray::from_iter_primitive::<Int32Type, _, _>([Some(vec![Some(1), None]), None, Some(vec![Some(70_000)])])
    };
    assert_eq!(read_as(Type::Array(Element::Int8), lists()), "[1,[1,null]][2,null][3,[70000]]");
    assert_eq!(read_as(Type::Jsonb, lists().slice(2, 1)), "[1,[70000]]");
    assert!(read_as(Type::Array(Element::Int2), lists()).starts_with("row 3"));
    assert!(read_as(Type::Int4, lists()).contains("is not valid as integer"));
    let rows = StructArray::try_from(vec![("sizes", Arc::new(lists().slice(0, 1)) as ArrayRef)]).unwrap();
    assert_eq!(read_as(Type::Jsonb, rows), r#"[1,{"sizes": [1, null]}]"#);
    assert_eq!(read_as(Type::Jsonb, StringArray::from(vec!["[ 1 ]"])), "[1,[1]]");
    assert!(read_as(Type::Jsonb, BinaryArray::from(vec![&[7_u8][..]])).contains("not valid as jsonb"));
    assert_eq!(read_as(Type::Timestamp, Int64Array::from(vec![1_798_761_601_500])), r#"[1,"2027-01-01T00:00:01.5"]"#);
}

#[test]
fn values_inside_json_are_kept_or_refused() {
    let inside = |values: ArrayRef| read_as(Type::Jsonb, StructArray::try_from(vec![("a", values)]).unwrap());
    let floats = Float32Array::from(vec![Some(f32::NAN), Some(f32::NEG_INFINITY), Some(0.1), None]);
    assert_eq!(inside(Arc::new(floats)), r#"[1,{"a": "NaN"}][2,{"a": "-Infinity"}][3,{"a": 0.1}][4,{"a": null}]"#);
    let zoned = |zone: &str| inside(Arc::new(TimestampSecondArray::from(vec![1]).with_timezone(zone)));
    assert_eq!(zoned("Europe/Paris"), r#"[1,{"a": "1970-01-01T00:00:01Z"}]"#);
    assert_eq!(zoned("+02:00"), r#"[1,{"a": "1970-01-01T02:00:01+02:00"}]"#);
    let refusal = inside(Arc::new(Date32Array::from(vec![i32::MAX])));
    assert!(refusal.contains("Failed to convert") && !refusal.starts_with('['), "{refusal}");
}

#[test]
fn arrow_bytes_poison_oid() {
    let refusal = read_as(Type::Oid, BinaryArray::from(vec![&[1, 2, 3][..]]));
    assert!(refusal.contains("these bytes are not valid as oid"), "{refusal}");
}

/// Arrow's part of that case: many rows that share one long list.
#[test]
fn batch_fills_memory() {
    let list = ListArray::from_iter_primitive::<Int8Type, _, _>([Some(vec![Some(0); 100_000])]);
    let shared = DictionaryArray::new(Int8Array::from(vec![0; 30_000]), Arc::new(list));
    assert!(read_as(Type::Int4.array().unwrap(), shared).contains("once decoded"));
}

/// A message with a schema of so many fields, which are all the same bytes and so share one long name.
pub fn schema_with_a_shared_name(fields: usize) -> Vec<u8> {
    use arrow::ipc;
    let mut builder = flatbuffers::FlatBufferBuilder::new();
    let name = Some(builder.create_string(&"x".repeat(50_000)));
    let type_ = Some(ipc::Null::create(&mut builder, &ipc::NullArgs {}).as_union_value());
    let field = ipc::FieldArgs { name, type_type: ipc::Type::Null, type_, ..Default::default() };
    let field = ipc::Field::create(&mut builder, &field);
    let fields = Some(builder.create_vector(&vec![field; fields]));
    let header =
        Some(ipc::Schema::create(&mut builder, &ipc::SchemaArgs { fields, ..Default::default() }).as_union_value());
    let message = ipc::MessageArgs { header_type: ipc::MessageHeader::Schema, header, ..Default::default() };
    let message = ipc::Message::create(&mut builder, &message);
    builder.finish(message, None);
    let bytes = builder.finished_data();
    [&[0xff; 4], &(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

#[test]
fn a_schema_can_not_multiply_a_name() {
    assert!(!read(Arrow, Type::Text, schema_with_a_shared_name(1)).contains("corrupt"));
    assert!(read(Arrow, Type::Text, schema_with_a_shared_name(1000)).contains("corrupt"));
}

#[test]
fn the_buffers_of_a_batch_are_announced_together() {
    let zeros: ArrayRef = Arc::new(Int64Array::from(vec![0; 100_000]));
    let names: Vec<_> = (0..30).map(|field| field.to_string()).collect();
    let wide = StructArray::try_from(names.iter().map(|name| (&**name, zeros.clone())).collect::<Vec<_>>()).unwrap();
    // The column's type is wrong, which is found only after they have been decompressed.
    assert!(crate::is_refused_early(Arrow, Type::Int4, &stream(wide, 1, Some(CompressionType::ZSTD))));
}

#[test]
fn a_map_with_number_keys_becomes_json() {
    let mut sizes = arrow::array::MapBuilder::new(None, Int32Array::builder(2), Int32Array::builder(2));
    sizes.keys().append_slice(&[42, 43]);
    sizes.values().extend([Some(3), None]);
    sizes.append(true).unwrap();
    assert_eq!(read_as(Type::Jsonb, sizes.finish()), r#"[1,{"42": 3, "43": null}]"#);
}

#[test]
fn an_instant_keeps_its_zone_as_text() {
    let instants = TimestampSecondArray::from(vec![1_799_049_600]).with_timezone("Europe/Oslo");
    assert_eq!(read_as(Type::Text, instants), r#"[1,"2027-01-04T08:00:00Z"]"#);
}

#[test]
fn a_narrow_float_is_never_taken_for_another_integer() {
    assert!(read_as(Type::Int4, Float32Array::from(vec![2_f32.powi(31)])).contains("out of range"));
    assert_eq!(read_as(Type::Int4, Float32Array::from(vec![2_f32.powi(30)])), "[1,1073741824]");
}

#[test]
fn a_zoned_timestamp_has_the_day_and_the_time_of_its_zone() {
    let midnight = |zone| TimestampMillisecondArray::from(vec![Some(1_798_988_400_000), None]).with_timezone(zone);
    for zone in ["Asia/Tokyo", "+09:00"] {
        assert_eq!(read_as(Type::Date, midnight(zone)), r#"[1,"2027-01-04"][2,null]"#);
        assert_eq!(read_as(Type::Time, midnight(zone)), r#"[1,"00:00:00"][2,null]"#);
        assert_eq!(read_as(Type::TimestampTz, midnight(zone)), r#"[1,"2027-01-03T15:00:00Z"][2,null]"#);
    }
    assert_eq!(read_as(Type::Date, midnight("UTC")), r#"[1,"2027-01-03"][2,null]"#);
    assert!(read_as(Type::Date, midnight("Nowhere")).contains("not recognized"));
    for zone in ["UTC", "+09:00"] {
        let infinite = TimestampMicrosecondArray::from(vec![i64::MAX]).with_timezone(zone);
        assert_eq!(read_as(Type::Date, infinite), r#"[1,"infinity"]"#);
    }
}

#[test]
fn a_date_is_no_time_of_day() {
    assert!(read_as(Type::Time, Date32Array::from(vec![20_822])).contains("invalid input"));
    assert!(read_as(Type::Time, Int32Array::from(vec![10_101_010])).contains("invalid input"));
}

#[test]
fn an_encoding_is_not_stored_as_its_value() {
    let bytes = || Arc::new(BinaryArray::from(vec![&[1_u8, 0, 0][..]])) as ArrayRef;
    let of = |names: &[&str]| StructArray::try_from(Vec::from_iter(names.iter().map(|name| (*name, bytes())))).unwrap();
    assert!(read_as(Type::Jsonb, of(&["metadata", "value"])).contains("VARIANT"));
    assert!(read_as(Type::Jsonb, of(&["metadata", "value", "typed_value"])).contains("VARIANT"));
    assert!(read_as(Type::Jsonb, of(&["metadata", "value", "other"])).starts_with("[1,{"));

    let name = std::collections::HashMap::from([("ARROW:extension:name".to_owned(), "pandas.period".to_owned())]);
    let period = arrow::datatypes::Field::new("month", arrow::datatypes::DataType::Int64, true).with_metadata(name);
    let months = StructArray::from(vec![(Arc::new(period), Arc::new(Int64Array::from(vec![684])) as ArrayRef)]);
    assert!(read_as(Type::Text, months).contains("Period"));
}
