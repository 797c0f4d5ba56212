//! Rows that a policy hides count towards no limit on memory. If they did, a reader could find their values by
//! searching for where refusals begin.

use std::time::Duration;

use freshet_client::{Client, Epoch, Token};
use serde_json::json;

use crate::cluster::{Cluster, answer};

const SCHEMA: &str = "CREATE TABLE t (id INT PRIMARY KEY, owner TEXT, topic INT, note TEXT);
    CREATE INDEX ON t (topic);
    CREATE POLICY own ON t USING (lower(owner) = current_user)";

/// Gives the number of a gateway with the least memory, and Eve's token. She may see one row, of the topic 1.
async fn start() -> (Cluster, usize, String) {
    let mut cluster = Cluster::start(SCHEMA).await;
    let small = cluster.add_gateway(|options| options.memory_bytes = freshet_gateway::MEMORY_BYTES_MIN).await;
    cluster.sql("INSERT INTO t VALUES (0, 'Eve', 1, '')").await;
    let token = Token { name: "eve".into(), subscribe: vec!["t".into()], ..Token::default() };
    let secret = cluster.client(0).create_token(&token).await.unwrap();
    (cluster, small, secret)
}

/// Adds 80 MB of the topic 1, which is more than the small gateway has for statements or for one live query.
async fn add_hidden_rows(cluster: &Cluster) -> Epoch {
    let mut epoch = 0;
    for first in (1..=8000).step_by(500) {
        let ids = format!("generate_series({first}, {first} + 499) AS s(i)");
        let insert = format!("INSERT INTO t SELECT i, 'Boss', 1, repeat('x', 10000) FROM {ids}");
        epoch = loop {
            match cluster.client(0).sql(&insert).await {
                Ok(answer) => break answer.epoch,
                Err(freshet_client::Error::Overloaded { .. }) => tokio::time::sleep(Duration::from_millis(50)).await,
                Err(error) => panic!("{error}"),
            }
        };
    }
    epoch
}

#[tokio::test(flavor = "multi_thread")]
async fn hidden_value_by_memory() {
    let (cluster, small, secret) = start().await;
    let epoch = add_hidden_rows(&cluster).await;
    let eve = Client::new(&[cluster.gateways[small].to_string()], Some(secret)).unwrap();
    let keys: Vec<String> = (0..300).map(|id| id.to_string()).collect();
    for query in [
        "SELECT count(*) - 1 FROM t".to_owned(),
        "SELECT count(*) - 1 FROM t WHERE topic = 1".to_owned(),
        "SELECT id FROM t WHERE topic = 1 ORDER BY id DESC LIMIT 1".to_owned(),
        "SELECT a.id FROM t a JOIN t b USING (topic)".to_owned(),
        format!("SELECT id FROM t WHERE id IN ({}) ORDER BY id DESC LIMIT 1", keys.join(", ")),
    ] {
        let answer = eve.select(&query, epoch).await.unwrap_or_else(|error| panic!("{query:.80}: {error}"));
        assert_eq!(json!(answer.rows), json!([[0]]), "{query:.80}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_is_not_charged_for_hidden_rows() {
    let (cluster, small, secret) = start().await;
    // With this key it comes in the same round of pages as her row.
    let wide = "SELECT 2, 'Boss', 2, string_agg(repeat('x', 1000000), '') FROM generate_series(1, 20)";
    let epoch = cluster.sql(&format!("INSERT INTO t {wide}")).await;
    let eve = Client::new(&[cluster.gateways[small].to_string()], Some(secret)).unwrap();
    // Her query takes 50 MB of the 64 MiB for statements, which leaves no room for the hidden row.
    let texts: Vec<_> = (500_000..500_100).map(|size| format!("repeat('x', {size} + id)")).collect();
    let query = format!("SELECT length(coalesce({})) FROM t", texts.join(", "));
    assert_eq!(json!(eve.select(&query, epoch).await.unwrap().rows), json!([[500_000]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn hidden_rows_end_live_query() {
    let (cluster, small, secret) = start().await;
    let epoch = add_hidden_rows(&cluster).await;
    let fetch = async |query: &str| {
        let mut url: reqwest::Url = cluster.url(small, "/v1/fetch?wait_ms=60000").parse().unwrap();
        url.query_pairs_mut().append_pair("query.q", query);
        answer(cluster.http.get(url).bearer_auth(&secret)).await.1
    };
    cluster.client(small).select("SELECT 1 FROM t WHERE id = 0", epoch).await.unwrap();
    for query in ["SELECT id FROM t WHERE topic = 1", "SELECT id FROM t WHERE topic = 1 ORDER BY id DESC LIMIT 1"] {
        let reply = fetch(query).await;
        assert_eq!(reply["messages"][0]["views"]["q"]["rows"], json!([[0]]), "{query}: {reply}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_records_escape_policy() {
    let ddl = "CREATE TABLE pay (id INT PRIMARY KEY) WITH (kafka_brokers = '127.0.0.1:1', kafka_topic = 'pay')";
    let cluster = Cluster::start(ddl).await;
    let epoch = cluster.sql("INSERT INTO pay_errors VALUES (0, 0, 'no id', 'secret')").await;
    let token = Token { name: "eve".into(), subscribe: vec!["pay*".into()], ..Token::default() };
    let secret = cluster.client(0).create_token(&token).await.unwrap();
    let eve = Client::new(&[cluster.gateways[0].to_string()], Some(secret.clone())).unwrap();
    let mut after = String::new();
    for (ddl, rows) in [
        ("CREATE TABLE other (n INT)", json!([["secret"]])),
        ("CREATE POLICY own ON pay USING (id = 1)", json!([])),
        ("CREATE POLICY support ON pay_errors TO eve USING (true)", json!([["secret"]])),
        ("DROP POLICY support ON pay_errors; TRUNCATE pay", json!([])),
        (
            "ALTER TABLE pay DISABLE ROW LEVEL SECURITY; ALTER TABLE pay_errors DISABLE ROW LEVEL SECURITY",
            json!([["secret"]]),
        ),
        ("DROP POLICY own ON pay; ALTER TABLE pay ENABLE ROW LEVEL SECURITY", json!([])),
    ] {
        let epoch = cluster.sql(ddl).await.max(epoch);
        for filter in ["", "WHERE \"partition\" = 0 AND \"offset\" = 0"] {
            let answer = eve.select(&format!("SELECT value FROM pay_errors {filter}"), epoch).await.unwrap();
            assert_eq!(json!(answer.rows), rows, "{ddl}");
        }
        let path = format!("/v1/fetch?wait_ms=60000&query.q=SELECT+value+FROM+pay_errors{after}");
        let reply = answer(cluster.http.get(cluster.url(0, &path)).bearer_auth(&secret)).await.1;
        assert_eq!(reply["messages"][0]["views"]["q"]["rows"], rows, "{ddl}: {reply}");
        after = format!("&after={}", reply["epoch"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn long_token_names_share_rows() {
    let cluster = Cluster::start("CREATE TABLE t (id INT PRIMARY KEY, owner NAME)").await;
    let create = async |length: usize, end: &str| {
        let token = Token { name: "x".repeat(length) + end, subscribe: vec!["t".into()], ..Token::default() };
        cluster.client(0).create_token(&token).await
    };
    create(63, "a").await.unwrap();
    create(62, "ba").await.unwrap();
    for end in ["b", ""] {
        let refusal = create(63, end).await.unwrap_err().to_string();
        assert!(refusal.contains("first 63 bytes"), "{refusal}");
    }
}
