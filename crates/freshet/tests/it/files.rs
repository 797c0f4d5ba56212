//! Files and folders as people and other programs save them, loaded by `freshet ingest`.

use std::path::Path;

use freshet_client::{Batch, Format, Producer};
use object_store::{ObjectStoreExt, aws::AmazonS3Builder};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::s3::S3;
use crate::support::{cluster, fails, freshet, succeeds, until_rows};

fn write(folder: &Path, files: &[(&str, &[u8])]) -> String {
    for (name, bytes) in files {
        std::fs::create_dir_all(folder.join(name).parent().unwrap()).unwrap();
        std::fs::write(folder.join(name), bytes).unwrap();
    }
    folder.display().to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_gives_all_its_values_or_says_why_not() {
    let (directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql("CREATE TABLE t (id INT PRIMARY KEY, home_port TEXT, _day DATE)").await.unwrap();
    let ingest = |name: &str, files: &[(&str, &[u8])]| {
        let folder = write(&directory.path().join(name), files);
        freshet(&format!("ingest t {folder} --producer {name} --gateway {}", cluster.client().gateways()[0]))
    };
    let files: &[(_, &[u8])] = &[
        ("_day=2027-01-04/ORDERS.CSV", b"ID,Home Port\n1,Oslo\n"),
        ("_day=2027-01-05/homePort=A%26B/0.json", b"{\"id\": 2}\n{\"id\": 3, \"home_port\": null}"),
        ("_temporary/0/1.csv", b"id\n9\n"),
    ];
    let output = ingest("parts", files).output().unwrap();
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("_temporary is skipped"));

    let output = ingest("renamed", &[("a.csv", b"id,harbour,_day\n4,Lima,\n")]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("\"home_port\"") && said.contains("\"harbour\""), "{said}");

    for (name, bytes, cause) in [
        ("a.psv", &b"id|home_port\n9|Oslo\n"[..], "vertical bars"),
        ("b.csv", b"\xff\xfei\0d\0\r\0\n\x009\0\r\0\n\0", "UTF-16"),
        ("c.csv.gz", b"\x1f\x8b\x08\0\0\0\0\0", "gzip"),
        ("d.parquet", b"\x1f\x8b\x08\0\0\0\0\0", "gzip"),
    ] {
        assert!(fails(&mut ingest(name, &[(name, bytes)])).contains(cause), "{name}");
    }
    let rows = json!([[1, "Oslo", "2027-01-04"], [2, "A&B", "2027-01-05"], [3, null, "2027-01-05"], [4, null, null]]);
    until_rows(&cluster, "SELECT * FROM t ORDER BY id", rows).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lake_table_is_not_loaded_as_plain_files() {
    let s3 = S3::start();
    let configure = |builder: AmazonS3Builder, (name, value): (&str, String)| {
        builder.with_config(name.to_lowercase().parse().unwrap(), value)
    };
    let bucket = s3.environment().fold(AmazonS3Builder::new(), configure).with_bucket_name("freshet").build().unwrap();
    let (directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql("CREATE TABLE t (id INT)").await.unwrap();
    let ingest = |path: &str| {
        let mut command = freshet(&format!("ingest t {path} --gateway {}", cluster.client().gateways()[0]));
        command.envs(s3.environment());
        command
    };
    for (kind, log) in [
        ("Delta", "_delta_log/00000000000000000000.json"),
        ("Hudi", ".hoodie/hoodie.properties"),
        ("Iceberg", "metadata/v1.metadata.json"),
        ("Paimon", "schema/schema-0"),
        ("Spark", "_spark_metadata/0"),
    ] {
        let files = [(log, &b"{}"[..]), ("data/0.csv", b"id\n1\n")];
        for (name, bytes) in files {
            bucket.put(&format!("{kind}/t/{name}").into(), bytes.into()).await.unwrap();
        }
        let lake = directory.path().join(kind);
        write(&lake.join("t"), &files);
        for lake in [lake.display().to_string(), format!("s3://freshet/{kind}")] {
            for folder in ["", "/t", "/t/data"] {
                let error = fails(&mut ingest(&format!("{lake}{folder}")));
                assert!(error.split_once("belong to").is_some_and(|(_, rest)| rest.contains(kind)), "{error}");
            }
            assert!(succeeds(&mut ingest(&format!("{lake}/t/data/0.csv"))).starts_with("1 row"));
        }
    }
    for (name, mark) in [("marked", "base_1/_orc_acid_version"), ("deleted", "delete_delta_2_2/0.csv")] {
        let hive = directory.path().join(name);
        write(&hive, &[(mark, b"id\n1\n"), ("base_1/0.csv", b"id\n1\n")]);
        assert!(fails(&mut ingest(&hive.display().to_string())).contains("Hive"));
    }
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[10]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_gets_its_timestamp_unit_when_it_is_made_or_later() {
    let (_directory, cluster) = cluster(|layout| layout).await;
    let client = cluster.client();
    let ddl = "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ) WITH (timestamp_unit = 'microseconds')";
    client.sql(ddl).await.unwrap();
    let mut producer = Producer::new(cluster.client(), "p");
    let mut send = async |row| producer.send(&Batch::new("t", Format::Csv, format!("id,at\n{row}"))).await;
    send("1,1799049600000001").await.unwrap();
    client.sql("ALTER TABLE t SET (timestamp_unit = NULL)").await.unwrap();
    assert!(send("2,1799049600").await.unwrap_err().to_string().contains("timestamp_unit = 'seconds'"));
    assert!(client.sql("ALTER TABLE t SET (timestamp_unit = 'days')").await.is_err());
    client.sql("ALTER TABLE t SET (timestamp_unit = 'seconds')").await.unwrap();
    send("2,1799049600").await.unwrap();
    let rows = json!([[1, "2027-01-04T08:00:00.000001Z"], [2, "2027-01-04T08:00:00Z"]]);
    until_rows(&cluster, "SELECT * FROM t ORDER BY id", rows).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_pandas_keeps_only_in_a_schema_is_not_dropped() {
    use arrow::datatypes::{DataType, Field, Schema};

    let (directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql("CREATE TABLE t (id INT, v INT)").await.unwrap();
    let gateway = cluster.client().gateways()[0].clone();
    let entry = |key: &str, value: &str| std::collections::HashMap::from([(key.to_owned(), value.to_owned())]);
    for (index, extension, refusal) in [
        (r#"{"kind": "range", "name": "id", "start": 1, "stop": 2, "step": 1}"#, "other", Some("index=True")),
        (r#"{"kind": "range", "name": null}"#, "pandas.period", Some("Period")),
        (r#"{"kind": "range", "name": "line"}"#, "other", None),
        (r#""v""#, "other", None),
    ] {
        let field = Field::new("v", DataType::Int64, true).with_metadata(entry("ARROW:extension:name", extension));
        let schema =
            Schema::new(vec![field]).with_metadata(entry("pandas", &format!(r#"{{"index_columns": [{index}]}}"#)));
        let values = std::sync::Arc::new(arrow::array::Int64Array::from(vec![684]));
        let batch = arrow::array::RecordBatch::try_new(schema.into(), vec![values]).unwrap();
        let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        let path = directory.path().join("frame.parquet");
        std::fs::write(&path, writer.into_inner().unwrap()).unwrap();
        let mut ingest = freshet(&format!("ingest t {} --gateway {gateway}", path.display()));
        match refusal {
            Some(cause) => assert!(fails(&mut ingest).contains(cause)),
            None => assert!(succeeds(&mut ingest).starts_with("1 row")),
        }
    }
}

/// Passes one request on to the gateway, unless its body is over 100,000 bytes.
async fn proxy(client: TcpStream, gateway: String) -> std::io::Result<()> {
    let (mut client, mut head) = (BufReader::new(client), String::new());
    while client.read_line(&mut head).await? > 2 {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    client.read_exact(&mut body).await?;
    if body.len() > 100_000 {
        return client.write_all(b"HTTP/1.1 413 \r\nconnection: close\r\n\r\n").await;
    }
    let (mut server, head) =
        (TcpStream::connect(gateway).await?, head.replacen("\r\n", "\r\nconnection: close\r\n", 1));
    server.write_all(&[head.as_bytes(), &body].concat()).await?;
    tokio::io::copy(&mut server, &mut client).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_load_gets_through_a_proxy_that_limits_the_size_of_requests() {
    let (directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql("CREATE TABLE t (id INT, note TEXT)").await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, gateway) = (listener.local_addr().unwrap(), cluster.client().gateways()[0].authority().to_owned());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(proxy(client, gateway.clone()));
        }
    });
    let csv = |note| "id,note\n".to_owned() + &String::from_iter((0..20_000).map(|id| format!("{id},\"{note}\"\n")));
    let ingest = |name: &str, bytes: &[u8], flags: &str| {
        let folder = write(directory.path(), &[(name, bytes)]);
        freshet(&format!("ingest t {folder}/{name} --gateway {address}{flags}"))
    };
    succeeds(&mut ingest("a.csv", csv("a\n").as_bytes(), ""));
    succeeds(&mut ingest("b.parquet", &crate::parquet::file(0..2000, &"b".repeat(200)), ""));

    let (sound, flags) = (csv("c"), " --producer c --batch-kib 64");
    assert!(fails(&mut ingest("c.csv", sound.as_bytes(), " --producer c")).contains("--batch-kib"));
    assert!(fails(&mut ingest("c.csv", (sound.clone() + "x,\n").as_bytes(), flags)).contains("rows are stored"));
    succeeds(&mut ingest("c.csv", sound.as_bytes(), flags));
    let counts = json!([["a", 20_000, 20_000], ["b", 2000, 2000], ["c", 20_000, 20_000]]);
    until_rows(&cluster, "SELECT left(note, 1), count(*), count(DISTINCT id) FROM t GROUP BY 1 ORDER BY 1", counts)
        .await;
}
