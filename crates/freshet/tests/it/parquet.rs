//! Parquet, sent whole to a gateway and loaded by `freshet ingest` from files, folders and S3.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, DurationMillisecondArray, Int64Array, ListArray, RecordBatch, StringArray, TimestampMillisecondArray,
};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use freshet_client::{Batch, Format, Producer};
use object_store::{ObjectStoreExt, aws::AmazonS3Builder};
use parquet::arrow::{add_encoded_arrow_schema_to_metadata, arrow_writer::ArrowWriterOptions};
use parquet::{arrow::ArrowWriter, basic::Compression, file::properties::WriterProperties};
use serde_json::json;

use crate::s3::S3;
use crate::support::{cluster, fails, freshet, succeeds, until_rows};

pub fn file(ids: std::ops::Range<i64>, note: &str) -> Vec<u8> {
    let rows = ids.clone().count();
    let columns: [(_, ArrayRef); 5] = [
        ("span", Arc::new(DurationMillisecondArray::from_value(90_000, rows))),
        ("extra", Arc::new(Int64Array::from_value(0, rows))),
        ("note", Arc::new(StringArray::new_repeated(note, rows))),
        ("at", Arc::new(TimestampMillisecondArray::from_value(1500, rows).with_timezone("UTC"))),
        ("id", Arc::new(Int64Array::from_iter_values(ids))),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let properties = WriterProperties::builder().set_compression(Compression::ZSTD(Default::default())).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn parquet_is_loaded_from_a_request_a_folder_and_s3() {
    let s3 = S3::start();
    let (directory, cluster) = cluster(|layout| layout).await;
    let ddl = "CREATE TABLE t (id INT, note TEXT, at TIMESTAMPTZ, span INTERVAL, port TEXT);
        CREATE MATERIALIZED VIEW v AS SELECT left(note, 6) AS note, port, count(*) AS n, count(DISTINCT id) AS ids FROM t
        WHERE at = '1970-01-01 00:00:01.5Z' AND span = '90 seconds' GROUP BY 1, 2";
    cluster.client().sql(ddl).await.unwrap();
    let mut producer = Producer::new(cluster.client(), "whole");
    let mut send = async |body: Vec<u8>| producer.send(&Batch::new("t", Format::Parquet, body)).await;
    assert_eq!(send(file(0..50_000, "whole")).await.unwrap().rows, 50_000);
    let refusal = send(file(i64::from(i32::MAX) - 4..i64::from(i32::MAX) + 4, "")).await.unwrap_err().to_string();
    assert!(refusal.contains("row 6, column \"id\""), "{refusal}");
    assert!(send(b"PAR1".to_vec()).await.unwrap_err().to_string().contains("Parquet"));

    // The first file is larger than a batch may be.
    let folder = directory.path().join("data");
    for (name, bytes) in [
        ("port=New%20York/0.parquet", file(0..80_000, &"folder".repeat(170))),
        ("port=__HIVE_DEFAULT_PARTITION__/1.parquet", file(0..2, "folder")),
        ("_SUCCESS", b"no rows".to_vec()),
    ] {
        std::fs::create_dir_all(folder.join(name).parent().unwrap()).unwrap();
        std::fs::write(folder.join(name), bytes).unwrap();
    }
    let ingest = |arguments: String| {
        let mut command = freshet(&format!("ingest t {arguments} --gateway {}", cluster.client().gateways()[0]));
        command.envs(s3.environment());
        command
    };
    for _ in 0..2 {
        assert!(succeeds(&mut ingest(format!("{} --producer once", folder.display()))).starts_with("80002 rows"));
    }

    let configure = |builder: AmazonS3Builder, (name, value): (&str, String)| {
        builder.with_config(name.to_lowercase().parse().unwrap(), value)
    };
    let bucket = s3.environment().fold(AmazonS3Builder::new(), configure).with_bucket_name("freshet").build().unwrap();
    for (key, ids) in [("lake/a.parquet", 0..3), ("lake/b.parquet", 3..7), ("lake-b.parquet", 7..8)] {
        bucket.put(&key.into(), file(ids, "s3").into()).await.unwrap();
    }
    assert!(succeeds(&mut ingest("s3://freshet/lake/ s3://freshet/lake-b.parquet".into())).starts_with("8 rows"));
    assert!(fails(&mut ingest("s3://freshet/nothing".into())).contains("s3://freshet/nothing"));

    let counts = json!([
        ["folder", "New York", 80_000, 80_000],
        ["folder", null, 2, 2],
        ["s3", null, 8, 8],
        ["whole", null, 50_000, 50_000]
    ]);
    until_rows(&cluster, "SELECT * FROM v ORDER BY note, port", counts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn ingest_skips_part_of_a_file() {
    let (directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql("CREATE TABLE t (id INT, note TEXT)").await.unwrap();
    let ingest = |name: &str, bytes: &[u8]| {
        let path = directory.path().join(name);
        std::fs::write(&path, bytes).unwrap();
        freshet(&format!("ingest t {} --gateway {}", path.display(), cluster.client().gateways()[0]))
    };
    for (first, last) in [(0..2, 2..4), (0..100_000, 0..0), (0..0, 0..9)] {
        let joined = [file(first, "a"), file(last, "a")].concat();
        assert!(fails(&mut ingest("joined.parquet", &joined)).contains("before its start"));
    }
    assert!(fails(&mut ingest("headless.csv", b"1,a\n")).contains("headless.csv"));
    assert!(succeeds(&mut ingest("empty.csv", b"id,note\n")).starts_with("no new rows"));
    assert!(succeeds(&mut ingest("empty.parquet", &file(0..0, "a"))).starts_with("no new rows"));
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[0]])).await;
}

/// As pyarrow writes seconds: the file has milliseconds, and its Arrow schema has the unit and the zone that were given.
fn file_with_changed_unit() -> Vec<u8> {
    const MIDNIGHT_IN_TOKYO: i64 = 1_798_988_400_000;
    let midnight: ArrayRef = Arc::new(TimestampMillisecondArray::from(vec![MIDNIGHT_IN_TOKYO]).with_timezone("UTC"));
    let item = Field::new_list_field(midnight.data_type().clone(), true);
    let days = ListArray::new(item.into(), OffsetBuffer::from_lengths([1]), midnight.clone(), None);
    let zoned = |zone: &str| DataType::Timestamp(TimeUnit::Second, Some(zone.into()));
    let columns: [(_, _, ArrayRef); 5] = [
        ("extra", zoned("America/Lima"), midnight.clone()),
        ("days", DataType::new_list(zoned("Asia/Tokyo"), true), Arc::new(days)),
        ("day", zoned("Asia/Tokyo"), midnight.clone()),
        ("hour", DataType::Dictionary(DataType::Int32.into(), zoned("+05:30").into()), midnight.clone()),
        ("at", zoned("Asia/Tokyo"), midnight),
    ];
    let given = Schema::new(Vec::from_iter(columns.iter().map(|(name, ty, _)| Field::new(*name, ty.clone(), false))));
    let batch = RecordBatch::try_from_iter(columns.map(|(name, _, values)| (name, values))).unwrap();
    let mut properties = WriterProperties::default();
    add_encoded_arrow_schema_to_metadata(&given, &mut properties);
    let options = ArrowWriterOptions::new().with_properties(properties).with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(Vec::new(), batch.schema(), options).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timestamp_keeps_its_zone_although_its_writer_changed_its_unit() {
    let (directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql("CREATE TABLE t (days DATE[], day DATE, hour TIME, at TIMESTAMPTZ)").await.unwrap();
    let batch = Batch::new("t", Format::Parquet, file_with_changed_unit());
    Producer::new(cluster.client(), "p").send(&batch).await.unwrap();
    let path = directory.path().join("seconds.parquet");
    std::fs::write(&path, file_with_changed_unit()).unwrap();
    succeeds(&mut freshet(&format!("ingest t {} --gateway {}", path.display(), cluster.client().gateways()[0])));
    let row = json!([["2027-01-04"], "2027-01-04", "20:30:00", "2027-01-03T15:00:00Z"]);
    until_rows(&cluster, "SELECT * FROM t", json!([row, row])).await;
}
