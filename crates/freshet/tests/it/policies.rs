//! JWTs and policies. The checks are in `scripts/policies.py`, since they use real clients.

use std::process::Command;

use freshet_launch::{Cluster, Layout, free_address};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{cluster, in_repository, succeeds};

/// A cluster that accepts the script's JWTs, and the command that runs one of its checks there.
async fn prepare(check: &str) -> (TempDir, Cluster, Command) {
    let directory = tempfile::tempdir().unwrap();
    let (keys, pg_address) = (directory.path().join("keys.json"), free_address().unwrap());
    let flags =
        format!("--jwt-keys={} --jwt-issuer=issuer --jwt-audience=freshet --pg-listen={pg_address}", keys.display());
    let layout = Layout {
        gateway_flags: flags.split(' ').map(str::to_owned).collect(),
        token: Some("root".to_owned()),
        gateways: 1,
        ..Layout::new(crate::support::BINARY, directory.path())
    };
    let cluster = Cluster::start(layout).await.unwrap();
    let mut script = Command::new("python3");
    script
        .arg(in_repository("crates/freshet/tests/it/scripts/policies.py"))
        .arg(check)
        .arg(keys)
        .arg(pg_address.to_string());
    script.args(cluster.client().gateways().iter().map(|url| url.as_str().trim_end_matches('/').to_owned()));
    (directory, cluster, script)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_jwt_that_is_signed_current_and_meant_for_us_gets_in() {
    let (_directory, _cluster, mut script) = prepare("tokens").await;
    succeeds(&mut script);
}

#[tokio::test(flavor = "multi_thread")]
async fn resume_with_new_claims_mixes_rows() {
    let (_directory, _cluster, mut script) = prepare("renewals").await;
    succeeds(&mut script);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_way_in_betrays_a_hidden_row() {
    let (_directory, _cluster, mut script) = prepare("attacks").await;
    succeeds(&mut script);
}

#[tokio::test(flavor = "multi_thread")]
async fn open_streams_follow_their_policies_through_every_change() {
    let (_directory, _cluster, mut script) = prepare("streams").await;
    succeeds(&mut script);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_races_a_change_of_the_catalog_betrays_no_hidden_row() {
    let (_directory, _cluster, mut script) = prepare("races").await;
    succeeds(&mut script);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_answer_is_the_same_with_and_without_the_hidden_rows() {
    let (_directory, _cluster, mut script) = prepare("hidden_rows_change_nothing").await;
    succeeds(&mut script);
}

#[tokio::test(flavor = "multi_thread")]
async fn resuming_from_any_epoch_betrays_no_hidden_row() {
    let (_directory, _cluster, mut script) = prepare("resuming").await;
    succeeds(&mut script);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_error_of_a_view_over_a_protected_one_quotes_no_hidden_row() {
    let (_directory, _cluster, mut script) = prepare("inherited_errors").await;
    succeeds(&mut script);
}

/// If hidden rows counted towards the limit, a reader could find their values by searching for where refusals begin.
#[tokio::test(flavor = "multi_thread")]
async fn hidden_rows_do_not_make_the_scan_of_a_live_query_too_costly() {
    let small_gateway = |layout| Layout { gateways: 1, gateway_flags: vec!["--memory=256MiB".into()], ..layout };
    let (_directory, cluster) = cluster(small_gateway).await;
    let (client, http) = (cluster.client(), reqwest::Client::new());
    let ddl = "CREATE TABLE t (id INT PRIMARY KEY, filler TEXT); CREATE POLICY few ON t USING (id % 20000 = 0)";
    client.sql(ddl).await.unwrap();
    for first in (1..60_000).step_by(5000) {
        let rows = format!("SELECT i, repeat(md5(i::text), 30) FROM generate_series({first}, {first} + 4999) AS s(i)");
        let written = client.sql(&format!("INSERT INTO t {rows}")).await.unwrap().epoch;
        client.select("SELECT id FROM t WHERE id = 1", written).await.unwrap();
    }
    let url = |path: &str| client.gateways()[0].join(path).unwrap();
    let create = http.post(url("/v1/tokens")).body(json!({"name": "reader", "subscribe": ["t"]}).to_string());
    let token = reply_to(create.header("content-type", "application/json")).await;

    for (query, expected) in [
        ("SELECT id FROM t WHERE id > 0", json!([[20_000], [40_000], [60_000]])),
        ("SELECT id FROM t ORDER BY id LIMIT 1 OFFSET 1", json!([[40_000]])),
    ] {
        let mut fetch = url("/v1/fetch?wait_ms=60000");
        fetch.query_pairs_mut().append_pair("query.q", query);
        let request = http.get(fetch).bearer_auth(token["token"].as_str().unwrap());
        let mut reply = reply_to(request).await;
        if let Some(Value::Array(rows)) = reply.pointer_mut("/messages/0/views/q/rows") {
            rows.sort_by_key(|row| row[0].as_i64());
        }
        assert_eq!(reply["messages"][0]["views"]["q"]["rows"], expected, "{query}: {reply}");
    }
}

async fn reply_to(request: reqwest::RequestBuilder) -> Value {
    serde_json::from_slice(&request.send().await.unwrap().bytes().await.unwrap()).unwrap()
}
