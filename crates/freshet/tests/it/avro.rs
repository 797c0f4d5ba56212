//! Topics of Avro, written by Confluent's own client, and of Debezium's events.

use std::process::Command;
use std::time::Duration;

use freshet_launch::{Cluster, Layout, Process, free_address};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::broker::{Broker, Mock, Producer};
use crate::support::{cluster, eventually, in_repository, spawn, until_rows};

/// A cluster whose table `events` has been fed from `avro_producer.py`, while a gateway and then all nodes were killed.
struct Fed {
    cluster: Cluster,
    /// What the script says that a keyed table must hold.
    expected: Value,
    _parts: (Broker, Process, TempDir),
}

async fn feed_through_crashes(mode: &str, ddl: &str) -> Fed {
    let (broker, registry) = (Broker::start(None), free_address().unwrap());
    broker.create_topic(4);
    let (directory, mut cluster) = cluster(|layout| Layout { gateways: 2, ..layout }).await;
    let source = format!("kafka_brokers = '{}', kafka_topic = 'events'", broker.address);
    let options = format!("{source}, format = 'avro', schema_registry = 'http://{registry}'");
    cluster.client().sql(&ddl.replace("OPTIONS", &options)).await.unwrap();

    let (mut script, file) = (Command::new("python3"), directory.path().join("expected"));
    script.arg(in_repository("crates/freshet/tests/it/scripts/avro_producer.py"));
    script.args([&broker.address.to_string(), &registry.port().to_string(), mode]).arg(&file);
    let mut script = spawn(script);
    until_rows(&cluster, "SELECT count(*) FROM events_errors", json!([[4]])).await;
    cluster.kill("g1").unwrap();
    sleep(Duration::from_secs(1)).await;
    for name in cluster.kill_all().into_iter().chain(["g1".to_owned()]) {
        cluster.restart(&name).unwrap();
    }
    let expected = eventually("all records are written", || {
        assert_eq!(script.exit_status(), None);
        std::fs::read_to_string(&file).ok()
    });
    Fed { cluster, expected: expected.parse().unwrap(), _parts: (broker, script, directory) }
}

#[tokio::test(flavor = "multi_thread")]
async fn avro_arrives_once_through_crashes_and_a_change_of_schema() {
    let ddl = "CREATE TABLE events (id BIGINT, price NUMERIC(9, 2), at TIMESTAMPTZ, day DATE, kind TEXT, note TEXT) WITH (OPTIONS);
        CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n, count(DISTINCT id) AS ids, count(note) AS notes FROM events
        WHERE price = -0.05 AND at = '2024-02-03 04:05:06.007Z' AND day = '1969-12-31' AND kind = 'out'";
    let Fed { cluster, .. } = &feed_through_crashes("rows", ddl).await;
    until_rows(cluster, "SELECT * FROM total", json!([[12_000, 12_000, 6_000]])).await;
    let errors = json!([
        ["it does not start with a schema's id"],
        ["the registry has no schema 99"],
        ["it is not valid Avro"],
        ["it is not valid Avro"]
    ]);
    until_rows(cluster, r#"SELECT split_part(error, ':', 1) FROM events_errors ORDER BY "offset""#, errors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn debezium_in_avro_arrives_once_through_crashes() {
    let ddl = "CREATE TABLE events (id BIGINT PRIMARY KEY, n INT, body TEXT NOT NULL, at TIMESTAMP)
        WITH (OPTIONS, envelope = 'debezium')";
    let Fed { cluster, expected, .. } = &feed_through_crashes("debezium", ddl).await;
    let query = "SELECT id, n, body FROM events WHERE at = '1970-01-01 00:00:00.0015' ORDER BY id";
    until_rows(cluster, query, expected.clone()).await;
    until_rows(cluster, "SELECT count(*) FROM events_errors", json!([[4]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn debezium_in_json_is_read_with_and_without_its_schema() {
    const UNAVAILABLE: &str = "__debezium_unavailable_value";
    let broker = Broker::start(None);
    broker.create_topic(1);
    let (_directory, cluster) = cluster(|layout| layout).await;
    let table = "CREATE TABLE events (id INT PRIMARY KEY, price NUMERIC(9, 2), day DATE, at TIMESTAMP, bytes BYTEA, doc JSONB, list INT[])";
    let options = format!("kafka_brokers = '{}', kafka_topic = 'events', envelope = 'debezium'", broker.address);
    cluster.client().sql(&format!("{table} WITH ({options})")).await.unwrap();

    let schema = json!({"type": "struct", "fields": [{"field": "after", "type": "struct", "fields": [
        {"field": "price", "type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}},
        {"field": "at", "type": "int64", "name": "io.debezium.time.Timestamp"},
    ]}]});
    let row = |id: i32, price: Value, at: i64| json!({"id": id, "price": price, "day": 19_756, "at": at, "bytes": "AP8=", "doc": "{\"a\": 1}", "list": [7]});
    let events = [
        (1, Some(json!({"schema": schema, "payload": {"op": "r", "after": row(1, json!("+y4="), 1_706_933_106_007)}}))),
        (2, Some(json!({"op": "c", "after": row(2, json!("-12.34"), 1_706_933_106_007_000)}))),
        (3, Some(json!({"op": "c", "after": row(3, json!({"scale": 2, "value": "+y4="}), 1_706_933_106_007_000)}))),
        (4, Some(json!({"op": "c", "after": {"id": 4}}))),
        (4, Some(json!({"op": "d", "before": {"id": 4, "price": "no matter"}, "after": null}))),
        (5, Some(json!({"op": "c", "after": {"id": 5}}))),
        (5, None),
        (
            1,
            Some(
                json!({"op": "u", "after": {"id": 1, "price": "-12.34", "day": 19_756, "at": 1_706_933_106_007_000_i64,
            "bytes": "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==", "doc": UNAVAILABLE, "list": UNAVAILABLE.as_bytes()}}),
            ),
        ),
        (6, Some(json!({"id": 6}))),
        (7, Some(json!({"op": "t"}))),
        (8, Some(json!({"op": "c", "after": row(8, json!("-12.34"), 1_706_933_106_007)}))),
    ];
    let record =
        |(id, event): (i32, Option<Value>)| (0, json!({ "id": id }).to_string(), event.map(|event| event.to_string()));
    Producer::new(broker.address, &[]).send(events.map(record)).await;
    until_rows(&cluster, r#"SELECT "offset" FROM events_errors ORDER BY 1"#, json!([[8], [9], [10]])).await;
    let same = "price = -12.34 AND day = '2024-02-03' AND at = '2024-02-03 04:05:06.007' AND bytes = '\\x00ff' AND doc ->> 'a' = '1' AND list = '{7}'";
    until_rows(
        &cluster,
        &format!("SELECT id, {same} FROM events ORDER BY id"),
        json!([[1, true], [2, true], [3, true]]),
    )
    .await;
}

/// Feeds these events to a table of Debezium's changes, and waits until the query gives these rows.
async fn until_debezium_gives(columns: &str, events: &[Value], query: &str, rows: Value) {
    let broker = Mock::start(1);
    let records = events.iter().map(|event| (0, String::new(), Some(event.to_string())));
    Producer::new(broker.address(), &[]).send(records).await;
    let (_directory, cluster) = cluster(|layout| layout).await;
    let options = format!("kafka_brokers = '{}', kafka_topic = 'events', envelope = 'debezium'", broker.address());
    cluster.client().sql(&format!("CREATE TABLE t ({columns}) WITH ({options})")).await.unwrap();
    until_rows(&cluster, query, rows).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn debezium_null_in_not_null() {
    let event = json!({"op": "u", "after": {"id": 1, "body": "__debezium_unavailable_value"}});
    let query = "SELECT count(*), (SELECT count(*) FROM t_errors) FROM t";
    until_debezium_gives("id INT PRIMARY KEY, body TEXT NOT NULL", &[event], query, json!([[0, 1]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn debezium_arrays_not_converted() {
    let array = |field: &str, items: Value| json!({"field": field, "type": "array", "items": items});
    let schema = json!({"type": "struct", "fields": [{"field": "after", "type": "struct", "fields": [
        array("times", json!({"type": "int64", "name": "io.debezium.time.MicroTimestamp"})),
        array("docs", json!({"type": "string", "name": "io.debezium.data.Json"})),
        array("prices", json!({"type": "bytes", "parameters": {"scale": "2"}})),
    ]}]});
    let row = json!({"id": 1, "times": [1_500_000, null], "docs": ["{\"a\": 1}"], "prices": ["+y4="], "days": [19_756],
        "bytes": ["AP8="]});
    let event = json!({"schema": schema, "payload": {"op": "c", "after": row}});
    let columns =
        "id INT PRIMARY KEY, times TIMESTAMP[], docs JSONB[], prices NUMERIC(9, 2)[], days DATE[], bytes BYTEA[]";
    let query = "SELECT times::text, docs[1] ->> 'a', prices::text, days::text, bytes[1]::text FROM t";
    let rows = json!([["{\"1970-01-01 00:00:01.5\",NULL}", "1", "{-12.34}", "{2024-02-03}", "\\x00ff"]]);
    until_debezium_gives(columns, &[event], query, rows).await;
}

/// The rows themselves must remember their spellings, since other batches and other gateways meet the second one.
#[tokio::test(flavor = "multi_thread")]
async fn debezium_keys_merge_by_spelling() {
    // The first key can be looked up, and the second can only be scanned for.
    let kinds = [("padded", "CHAR(3)", ["1", "1  "]), ("scanned", "JSONB", ["1.0", "1"])];
    let brokers = kinds.map(|_| Mock::start(2));
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let send = async |at: usize, events: &[(i32, &str, usize, i32)]| {
        let record = |&(partition, op, spelling, n): &(i32, &str, usize, i32)| {
            let row = json!({"shop": 7, "id": kinds[at].2[spelling], "n": n});
            (partition, String::new(), Some(json!({"op": op, "before": row, "after": row}).to_string()))
        };
        Producer::new(brokers[at].address(), &[]).send(events.iter().map(record)).await;
    };
    for (at, (table, ty, _)) in kinds.iter().enumerate() {
        let options =
            format!("kafka_brokers = '{}', kafka_topic = 'events', envelope = 'debezium'", brokers[at].address());
        let columns = format!("shop INT, id {ty}, n INT, PRIMARY KEY (shop, id)");
        cluster.client().sql(&format!("CREATE TABLE {table} ({columns}) WITH ({options})")).await.unwrap();
        send(at, &[(0, "c", 0, 1)]).await;
        until_rows(&cluster, &format!("SELECT n FROM {table}"), json!([[1]])).await;
        cluster.client().sql(&format!("UPDATE {table} SET n = 2")).await.unwrap();
    }
    cluster.kill("g1").unwrap();
    cluster.restart("g1").unwrap();
    for (at, (table, ..)) in kinds.iter().enumerate() {
        let query = format!("SELECT n, (SELECT count(*) FROM {table}_errors) FROM {table}");
        send(at, &[(1, "c", 1, 3), (1, "d", 1, 3)]).await;
        until_rows(&cluster, &query, json!([[2, 2]])).await;
        send(at, &[(0, "u", 0, 4)]).await;
        until_rows(&cluster, &query, json!([[4, 2]])).await;
        send(at, &[(0, "d", 0, 4), (0, "c", 1, 5)]).await;
        until_rows(&cluster, &query, json!([[5, 2]])).await;
    }
}
