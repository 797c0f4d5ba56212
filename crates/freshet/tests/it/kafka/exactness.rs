//! A record changes the row that it means, or goes to the table of errors, and none is skipped.

use std::sync::{Arc, Mutex};

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use super::*;

fn restart_gateway(cluster: &mut Cluster) {
    cluster.kill("g1").and_then(|()| cluster.restart("g1")).unwrap();
}

/// A registry that has a record of these numbers under every id. Returns its URL, and a way to change the names.
async fn registry(fields: [&'static str; 2]) -> (String, Arc<Mutex<[&'static str; 2]>>) {
    let (listener, fields) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(Mutex::new(fields)));
    let (url, served) = (format!("http://{}", listener.local_addr().unwrap()), fields.clone());
    tokio::spawn(async move {
        loop {
            let mut request = BufReader::new(listener.accept().await.unwrap().0).lines();
            while request.next_line().await.is_ok_and(|line| line.is_some_and(|line| !line.is_empty())) {}
            let fields = served.lock().unwrap().map(|name| json!({"name": name, "type": "long"}));
            let body = json!({"schema": json!({"type": "record", "name": "Row", "fields": fields}).to_string()});
            let answer = format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}");
            request.into_inner().write_all(answer.as_bytes()).await.ok();
        }
    });
    (url, fields)
}

#[tokio::test(flavor = "multi_thread")]
async fn printable_key_deletes_another_row() {
    let broker = Mock::start(2);
    let producer = Producer::new(broker.address(), &[]);
    let key = |id: i32| String::from_utf8(id.to_be_bytes().into()).unwrap();
    let row = |id: i32| (0, key(id), Some(json!({ "id": id }).to_string()));
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let create = format!("CREATE TABLE t (id INT PRIMARY KEY) WITH ({})", source(broker.address()));
    cluster.client().sql(&create).await.unwrap();
    // The bytes of the second are `1030`.
    producer.send([row(1030), row(825_242_416), row(1), (0, key(1), None)]).await;
    until_rows(&cluster, "SELECT count(*), max(id) FROM t", json!([[2, 825_242_416]])).await;
    restart_gateway(&mut cluster);
    producer.send([(1, key(825_242_416), None)]).await;
    until_rows(&cluster, "TABLE t", json!([[1030]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn first_tombstone_and_tombstone_after_restart_delete_another_row() {
    let broker = Mock::start(3);
    let producer = Producer::new(broker.address(), &[]);
    let order = |id: i32, customer: &str| (1, customer.to_owned(), Some(json!({ "id": id }).to_string()));
    producer.send([order(1, "1"), order(2, "8"), (2, "2".to_owned(), None)]).await;
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let create = format!("CREATE TABLE t (id INT PRIMARY KEY) WITH ({})", source(broker.address()));
    cluster.client().sql(&create).await.unwrap();
    let counts = "SELECT count(*), (SELECT count(*) FROM t_errors) FROM t";
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[2]])).await;
    restart_gateway(&mut cluster);
    producer.send([(0, "1".to_owned(), None), (1, "2".to_owned(), None)]).await;
    until_rows(&cluster, &counts.replace("t_errors", r#"t_errors WHERE "partition" < 2"#), json!([[2, 2]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_format_of_keys_can_be_declared_later() {
    let broker = Mock::start(1);
    let send =
        async || Producer::new(broker.address(), &[]).send([(0, "1234".into(), Some(r#"{"n": 1}"#.into()))]).await;
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let create = format!("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH ({})", source(broker.address()));
    cluster.client().sql(&create).await.unwrap();
    send().await;
    until_rows(&cluster, "SELECT error LIKE '%kafka_key_format%' FROM t_errors", json!([[true]])).await;
    cluster.client().sql("ALTER TABLE t SET (kafka_key_format = 'text')").await.unwrap();
    restart_gateway(&mut cluster);
    send().await;
    until_rows(&cluster, "TABLE t", json!([[1234, 1]])).await;
}

/// The gateway dies right after its reply, so only what the statement has stored can say where the table starts.
#[tokio::test(flavor = "multi_thread")]
async fn latest_skips_records_after_creation() {
    let broker = Mock::start(2);
    let producer = Producer::new(broker.address(), &[]);
    producer.send([event(0, -1), event(1, -2)]).await;
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let nowhere = source(freshet_launch::free_address().unwrap());
    cluster.client().sql(&format!("CREATE TABLE old (id INT) WITH ({nowhere})")).await.unwrap();
    until_problem(&cluster, &["\"events\""]).await;
    let create = format!("CREATE TABLE IF NOT EXISTS events (id INT) WITH (\nKAFKA_START = 'latest', {nowhere})");
    assert!(cluster.client().sql(&create).await.is_err());
    cluster.client().sql(&create.replace(&nowhere, &source(broker.address()))).await.unwrap();
    cluster.kill("g1").unwrap();
    producer.send([event(0, 1), event(1, 2)]).await;
    cluster.restart("g1").unwrap();
    until_rows(&cluster, "SELECT id FROM events ORDER BY 1", json!([[1], [2]])).await;
    cluster.client().sql(&create).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_keeps_its_schema_in_another_registry() {
    let broker = Mock::start(1);
    let send = async |datum: &str| {
        Producer::new(broker.address(), &[]).send([(0, String::new(), Some(format!("\0\0\0\0\x01{datum}")))]).await
    };
    let [(first, _), (swapped, _), (same, fields)] =
        [registry(["id", "n"]).await, registry(["n", "id"]).await, registry(["id", "n"]).await];
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let options = format!("{}, format = 'avro', schema_registry = '{first}'", source(broker.address()));
    cluster.client().sql(&format!("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH ({options})")).await.unwrap();
    send("\x02\x04").await;
    until_rows(&cluster, "TABLE t", json!([[1, 2]])).await;
    let move_to = |url: &str| format!("ALTER TABLE t SET (schema_registry = '{url}')");
    let refusal = cluster.client().sql(&move_to(&swapped)).await.unwrap_err();
    assert!(refusal.to_string().contains("schema 1 is not the one"), "{refusal}");
    cluster.client().sql(&move_to(&same)).await.unwrap();

    fields.lock().unwrap().reverse();
    restart_gateway(&mut cluster);
    send("\x06\x02").await;
    until_problem(&cluster, &["schema 1 is not the one"]).await;
    fields.lock().unwrap().reverse();
    until_rows(&cluster, "SELECT * FROM t ORDER BY 1", json!([[1, 2], [3, 1]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unavailable_value_becomes_null() {
    const UNAVAILABLE: &str = "__debezium_unavailable_value";
    let broker = Mock::start(1);
    let send = async |rows: &[serde_json::Value]| {
        let records = rows.iter().map(|row| (0, String::new(), Some(row.to_string())));
        Producer::new(broker.address(), &[]).send(records).await;
    };
    let (_directory, cluster) = cluster(|layout| layout).await;
    let create = format!("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT) WITH ({})", source(broker.address()));
    cluster.client().sql(&create).await.unwrap();
    send(&[json!({"id": 1, "body": "long", "more": "longer"}), json!({"id": 2, "body": "long"}), json!({"id": 4})])
        .await;
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[3]])).await;
    cluster.client().sql("ALTER TABLE t ADD more TEXT").await.unwrap();
    send(&[
        json!({"id": 1, "n": 1, "body": UNAVAILABLE}),
        json!({"id": 1, "n": 2, "body": UNAVAILABLE, "more": UNAVAILABLE}),
        json!({"id": 2, "__deleted": "true"}),
        json!({"id": 2, "n": 3, "body": UNAVAILABLE}),
        json!({"id": 3, "n": 4, "body": UNAVAILABLE}),
        json!({"id": 4, "n": 5, "body": UNAVAILABLE}),
    ])
    .await;
    until_rows(&cluster, r#"SELECT "offset" FROM t_errors ORDER BY 1"#, json!([[4], [6], [7]])).await;
    until_rows(&cluster, "SELECT id, n, body FROM t ORDER BY 1", json!([[1, 1, "long"], [4, 5, null]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_row_does_not_come_back_without_its_unavailable_value() {
    const ROWS: u64 = 60;
    let broker = Mock::start(1);
    let (_directory, cluster) = cluster(|layout| layout).await;
    let (client, producer) = (cluster.client(), Producer::new(broker.address(), &[]));
    let create = format!("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT) WITH ({})", source(broker.address()));
    client.sql(&create).await.unwrap();
    let record =
        |id: u64, n: u64, body: &str| (0, String::new(), Some(json!({"id": id, "n": n, "body": body}).to_string()));
    producer.send((0..ROWS).map(|id| record(id, 0, "long"))).await;
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[ROWS]])).await;
    for id in 0..ROWS {
        let delete = async {
            tokio::time::sleep(Duration::from_millis(id % 20)).await;
            client.sql(&format!("DELETE FROM t WHERE id = {id}")).await.unwrap();
        };
        tokio::join!(producer.send([record(id, 1, "__debezium_unavailable_value")]), delete);
    }
    producer.send([record(ROWS, 0, "last")]).await;
    until_rows(&cluster, "SELECT id, body FROM t", json!([[ROWS, "last"]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn truncated_source_looks_fresh() {
    let broker = Mock::start(1);
    let (_directory, cluster) = cluster(|layout| layout).await;
    let create =
        format!("CREATE TABLE t (id INT PRIMARY KEY) WITH ({}, envelope = 'debezium')", source(broker.address()));
    cluster.client().sql(&create).await.unwrap();
    let (client, interest) = (cluster.client(), "query.q=SELECT id FROM t");
    crate::replication::lag::until_lag(&client, interest, |lag| lag == 0).await;
    Producer::new(broker.address(), &[]).send([(0, String::new(), Some(r#"{"op": "t"}"#.to_owned()))]).await;
    crate::replication::lag::until_lag(&client, interest, |lag| lag > 4000).await;
    client.sql("TRUNCATE t").await.unwrap();
    crate::replication::lag::until_lag(&client, interest, |lag| lag == 0).await;
}
