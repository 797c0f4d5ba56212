use std::io::Write;

use flate2::write::GzEncoder;
use futures::future::join_all;
use serde_json::json;

use crate::cluster::{Cluster, answer};

const NDJSON: &str = "application/x-ndjson";
const TABLE: &str = "CREATE TABLE t (id INT PRIMARY KEY, n INT)";

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_applies_once_and_in_sequence_whichever_gateway_takes_it() {
    let cluster = Cluster::start(TABLE).await;
    let send = |gateway, query: &'static str, body: &'static str| {
        let cluster = &cluster;
        async move { cluster.post(gateway, &format!("/v1/tables/t/rows?producer=p&{query}"), NDJSON, body).await }
    };
    let (_, first) = send(1, "seq=1", "{\"id\":1,\"n\":1}\n{\"id\":2}\n{\"id\":1,\"n\":2}").await;
    assert_eq!((&first["rows"], &first["duplicate"]), (&json!(3), &json!(false)));
    let (_, again) = send(0, "seq=1", "{\"id\":1,\"n\":1}\n{\"id\":2}\n{\"id\":1,\"n\":2}").await;
    assert_eq!((&again["epoch"], &again["duplicate"]), (&first["epoch"], &json!(true)));
    let (status, gap) = send(0, "seq=3", r#"{"id":9}"#).await;
    assert_eq!((status, &gap["error"]["expected_seq"]), (409, &json!(2)));
    let (status, bad) = send(0, "seq=2", "{\"id\":9}\n{\"id\":9,\"n\":\"many\"}").await;
    assert!(status == 400 && bad["error"]["message"].as_str().unwrap().contains("row 2"), "{bad}");
    assert_eq!(send(1, "seq=2", "").await.1["rows"], 0);
    let (_, last) = send(0, "seq=3&op=delete", r#"{"id":2}"#).await;
    assert_eq!(cluster.select("SELECT * FROM t", last["epoch"].as_u64().unwrap()).await, json!([[1, 2]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_used_number_is_a_duplicate_only_for_the_batch_that_has_it() {
    let cluster = Cluster::start(&format!("{TABLE}; CREATE TABLE u (id INT)")).await;
    let send = async |path: &str, id: &str| {
        let (_, reply) =
            cluster.post(1, &format!("/v1/tables/{path}&producer=p"), NDJSON, format!(r#"{{"id":{id}}}"#)).await;
        let word = ["unverified", "duplicate"].into_iter().find(|word| reply[word] == true).unwrap_or("new");
        reply["error"]["code"].as_str().unwrap_or(word).to_owned()
    };
    for seq in 1..=130 {
        assert_eq!(send(&format!("t/rows?seq={seq}&batch={seq}"), &seq.to_string()).await, "new");
    }
    for (path, id, expected) in [
        ("t/rows?seq=1", "1", "duplicate"),
        ("t/rows?seq=1", "0", "seq_taken"),
        ("t/rows?seq=64", "64", "duplicate"),
        ("t/rows?seq=64", "0", "seq_taken"),
        ("t/rows?seq=65", "65", "unverified"),
        ("t/rows?seq=65&batch=7", "65", "seq_taken"),
        ("t/rows?seq=67", "67", "duplicate"),
        ("t/rows?seq=67", "0", "seq_taken"),
        ("u/rows?seq=67", "67", "seq_taken"),
        ("t/rows?seq=67&op=delete", "67", "seq_taken"),
        ("t/rows?seq=67&default.n=1", "67", "seq_taken"),
        ("none/rows?seq=67", "67", "undefined_table"),
        ("t/rows?seq=130&batch=130", "0", "duplicate"),
        ("t/rows?seq=130&batch=7", "130", "seq_taken"),
        ("t/rows?seq=130&batch=7&replay=", "130", "duplicate"),
        ("t/rows?seq=131&replay=abc", "131", "seq_taken"),
        ("t/rows?seq=131&digest=lines+1-9", "131", "new"),
        ("u/rows?seq=131&digest=lines+1-9", "0", "duplicate"),
        ("t/rows?seq=131&digest=lines+1-8", "131", "seq_taken"),
        ("t/rows?seq=67&replay=", "67", "replay_unproven"),
    ] {
        assert_eq!(send(path, id).await, expected, "{path} with {id}");
    }

    // A retry may be compressed otherwise, and is compared even if its table is gone.
    cluster.sql("DROP TABLE t").await;
    let mut body = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    body.write_all(br#"{"id":67}"#).unwrap();
    let request =
        cluster.http.post(cluster.url(0, "/v1/tables/t/rows?producer=p&seq=67")).header("content-type", NDJSON);
    assert_eq!(
        answer(request.header("content-encoding", "gzip").body(body.finish().unwrap())).await.1["duplicate"],
        true
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn what_can_not_be_a_batch_is_refused() {
    let cluster = Cluster::start(&format!("{TABLE}; CREATE TABLE log (n INT)")).await;
    for (path, content_type, status) in [
        ("none/rows", NDJSON, 404),
        ("t/rows", "image/png", 415),
        ("t/rows?producer=p", NDJSON, 400),
        ("t/rows?producer=p&seq=0", NDJSON, 400),
        ("t/rows?op=merge", NDJSON, 400),
        ("log/rows?op=delete", NDJSON, 400),
        ("%ff/rows", NDJSON, 400),
    ] {
        assert_eq!(
            cluster.post(1, &format!("/v1/tables/{path}"), content_type, r#"{"id":1}"#).await.0,
            status,
            "{path}"
        );
    }
    assert_eq!(cluster.get(1, "/v1/tables/t/rows").await.0, 405);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_size_limit_also_holds_once_a_body_is_decompressed() {
    let cluster = Cluster::start(TABLE).await;
    for (padding, status) in [(0, 200), (64 << 20, 413)] {
        let mut body = GzEncoder::new(Vec::new(), flate2::Compression::fast());
        body.write_all(&[br#"{"id":1}"#.to_vec(), vec![b' '; padding]].concat()).unwrap();
        let request = cluster.http.post(cluster.url(0, "/v1/tables/t/rows")).header("content-type", NDJSON);
        assert_eq!(answer(request.header("content-encoding", "gzip").body(body.finish().unwrap())).await.0, status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn all_members_of_gzip_are_read_and_nothing_else_may_follow() {
    let cluster = Cluster::start(TABLE).await;
    let mut member = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    member.write_all(b"{\"id\":1}\n").unwrap();
    let member = member.finish().unwrap();
    let send = |more: &[u8]| {
        let request = cluster.http.post(cluster.url(0, "/v1/tables/t/rows")).header("content-type", NDJSON);
        answer(request.header("content-encoding", "gzip").body([&member, more].concat()))
    };
    assert_eq!(send(&member).await.1["rows"], 2);
    for more in (1..member.len()).map(|end| &member[..end]).chain([&b"\0"[..], b"{\"id\":2}\n"]) {
        assert_eq!(send(more).await.0, 400, "{}", more.escape_ascii());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_time_far_ahead_makes_no_other_row_late() {
    let cluster = Cluster::start(
        "CREATE TABLE e (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1' HOUR);
         CREATE MATERIALIZED VIEW n AS SELECT count(*) FROM e",
    )
    .await;
    let mut epoch = 0;
    for batch in ["at\n2999-01-01 00:00:00\n2020-01-02 00:00:00", "at\n2020-01-01 23:30:00\n2020-01-01 00:00:00"] {
        epoch = cluster.post(0, "/v1/tables/e/rows", "text/csv", batch).await.1["epoch"].as_u64().unwrap();
    }
    let counts = join_all(["SELECT * FROM n", "SELECT * FROM e_late"].map(|query| cluster.select(query, epoch))).await;
    assert_eq!(counts, [json!([[3]]), json!([["2020-01-01T00:00:00"]])]);
}
