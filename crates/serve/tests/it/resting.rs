//! A quiet cluster stops writing to its store, and nobody sees anything stale for that.

use std::time::Duration;

use freshet_client::Subscription;
use freshet_net::Clock;
use freshet_protocol::{Kind, ObjectKey};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;

async fn start(ddl: &str) -> Cluster {
    Cluster::start_adjusted(ddl, Clock::System, |config| config.rest_after = Duration::from_secs(1)).await
}

/// Returns once the log has stood still for longer than a standby would otherwise wait. Gives the status at that time.
async fn until_resting(cluster: &Cluster) -> Value {
    loop {
        let entries = cluster.store().list("log").await;
        sleep(Duration::from_millis(2500)).await;
        let (_, status) = cluster.get(0, "/v1/status").await;
        if cluster.store().list("log").await == entries {
            return status;
        }
    }
}

/// It rests long before it has sealed the epochs that fill a page, or make a segment too old.
async fn start_collecting(ddl: &str) -> Cluster {
    Cluster::start_adjusted(ddl, Clock::System, |config| {
        (config.rest_after, config.orphan_epochs) = (Duration::from_secs(1), 30);
        config.collect_interval = Duration::from_millis(200);
    })
    .await
}

async fn until_deleted(cluster: &Cluster, is_done: impl Fn(&[ObjectKey]) -> bool) {
    let deleted = async {
        while !is_done(&cluster.store().list_objects(Kind::Segment).await) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(120), deleted).await.expect("the segments leave the store");
}

async fn until_two_more_epochs(cluster: &Cluster) {
    let visible = async || cluster.status(0).await.visible_epoch;
    for _ in 0..2 {
        let before = visible().await;
        while visible().await == before {
            sleep(Duration::from_millis(20)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resting_cluster_is_current_and_outlives_its_leader() {
    let cluster = start("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t").await;
    cluster.add_standby().await;
    let began = cluster.select("SELECT now()", 0).await[0][0].as_str().unwrap().to_owned();
    let status = until_resting(&cluster).await;
    assert_eq!(status["state"], "healthy");
    assert!(status["lag_ms"].as_u64().unwrap() < 2500, "the lag is that of the last epoch: {status}");
    let has_moved = format!("SELECT now() > timestamptz '{began}' + interval '1 second'");
    assert_eq!(cluster.select(&has_moved, 0).await, json!([[true]]));

    cluster.coordinator.abort();
    while cluster.get(0, "/v1/status").await.1["coordinator"] != "standby" {
        sleep(Duration::from_millis(20)).await;
    }
    let epoch = cluster.sql("INSERT INTO t VALUES (1)").await;
    assert_eq!(cluster.select("TABLE v", epoch).await, json!([[1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_expire_on_time_in_a_resting_cluster() {
    let cluster =
        start("CREATE TABLE t (at TIMESTAMPTZ) WITH (retention = '3 seconds'); INSERT INTO t VALUES (now())").await;
    let began = cluster.select("SELECT now()", 0).await[0][0].as_str().unwrap().to_owned();
    let query = format!("SELECT count(*), now() > timestamptz '{began}' + interval '3 seconds' FROM t");
    while let rows = cluster.select(&query, 0).await
        && rows[0][0] == 1
    {
        assert_eq!(rows[0][1], false, "the row has outlasted its retention");
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_query_over_the_time_wakes_the_cluster() {
    let cluster = start("CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ); INSERT INTO t VALUES (1, now())").await;
    let status = until_resting(&cluster).await;
    let (_, first) = cluster.get(0, "/v1/fetch?query.q=SELECT+id+FROM+t+WHERE+at+%3C+now()").await;
    assert!(first["epoch"].as_u64().unwrap() > status["sealed_epoch"].as_u64().unwrap(), "{first}");
    until_two_more_epochs(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rested_query_gets_row_twice() {
    let cluster = start("CREATE TABLE jobs (id INT PRIMARY KEY, due TIMESTAMPTZ)").await;
    cluster.sql("INSERT INTO jobs SELECT n, now() + n * interval '500 ms' FROM generate_series(1, 1000) n").await;
    until_resting(&cluster).await;
    let query = "SELECT 'late' FROM jobs WHERE due < now()";
    let reply = cluster.client(0).sql(query).await.unwrap();
    let mut following = Subscription::new(cluster.client(1), &[""; 0])
        .query("late", query)
        .query("all", "SELECT count(*) FROM jobs WHERE due < now()")
        .after(Some(reply.epoch));
    loop {
        let message: Value = serde_json::from_str(following.next_json().await.unwrap().get()).unwrap();
        let (held, list) = if message["type"] == "delta" { (reply.rows.len(), "put") } else { (0, "rows") };
        if let Some(late) = message["views"]["late"][list].as_array() {
            return assert_eq!(message["views"]["all"][list], json!([[held + late.len()]]));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn now_goes_back_on_new_gateway() {
    let mut cluster = start("CREATE TABLE t (n INT)").await;
    until_resting(&cluster).await;
    let before = cluster.select("SELECT now()", 0).await[0][0].as_str().unwrap().to_owned();
    let new = cluster.add_gateway(|_| {}).await;
    let reply = cluster.client(new).sql(&format!("SELECT now() >= timestamptz '{before}'")).await.unwrap();
    assert_eq!(json!(reply.rows), json!([[true]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn resting_cluster_keeps_expired_batches() {
    let tables = "CREATE TABLE brief (n INT) WITH (retention = '2 seconds'); CREATE TABLE keyed (n INT PRIMARY KEY);
                  CREATE TABLE emptied (n INT); CREATE TABLE dropped (n INT)";
    let cluster = start_collecting(tables).await;
    let (table, altered, event_times) = Default::default();
    let (operation, slices) =
        (freshet_protocol::work::Operation::Insert, vec![(freshet_store::Block::pack(b"rows"), 1)]);
    cluster
        .uplink()
        .stage(vec![freshet_protocol::gateway::Write { table, altered, operation, slices, event_times }])
        .await;
    for table in ["brief", "keyed", "emptied", "dropped"] {
        cluster.sql(&format!("INSERT INTO {table} VALUES (1)")).await;
    }
    cluster.sql("TRUNCATE emptied; DROP TABLE dropped").await;
    until_deleted(&cluster, <[_]>::is_empty).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_batch_stays_beside_other_table() {
    let cluster = start_collecting("CREATE TABLE people (name TEXT PRIMARY KEY); CREATE TABLE readings (v TEXT)").await;
    let large = "INSERT INTO readings SELECT md5(i::text) FROM generate_series(1, 5000) i";
    let epoch = cluster.sql(&format!("INSERT INTO people VALUES ('ann'); {large}")).await;
    let written = cluster.store().list_objects(Kind::Segment).await;
    until_deleted(&cluster, |left| written.iter().any(|key| !left.contains(key))).await;
    assert_eq!(cluster.select("SELECT count(*) FROM readings", epoch).await, json!([[5000]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn small_batches_take_all_inodes() {
    const BLOCK_ENTRIES: u64 = 32;
    let cluster = Cluster::start_adjusted("CREATE TABLE t (n INT)", Clock::System, |config| {
        (config.rest_after, config.orphan_epochs) = (Duration::from_secs(1), 30);
        (config.collect_interval, config.log_block_entries) = (Duration::from_millis(200), BLOCK_ENTRIES);
    })
    .await;
    for _ in 0..3 * BLOCK_ENTRIES {
        cluster.sql("INSERT INTO t VALUES (1)").await;
    }
    cluster.sql("DROP TABLE t").await;
    until_deleted(&cluster, <[_]>::is_empty).await;
    let shortened = async {
        while cluster.store().list("log").await.len() as u64 > BLOCK_ENTRIES {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(120), shortened).await.expect("the log's files are given back too");
}

#[tokio::test(flavor = "multi_thread")]
async fn resting_cluster_misses_older_copy() {
    let cluster = start("CREATE TABLE t (n INT)").await;
    // A checkpoint's entry would show it too.
    while let status = until_resting(&cluster).await
        && status["checkpoint_epoch"] != status["sealed_epoch"]
    {}
    let last = cluster.store().list("log").await.pop().unwrap();
    cluster.store().delete(vec![format!("log/{last}")]).await;
    let noticed = async {
        while cluster.get(0, "/v1/status").await.1["state"] == "healthy" {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(120), noticed).await.expect("the leader misses its last entry");
}

/// A webhook's URL, and what it is sent.
async fn webhook() -> (String, mpsc::UnboundedReceiver<String>) {
    let (listener, (sender, posts)) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), mpsc::unbounded_channel());
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut link, _)) = listener.accept().await {
            let mut request = Vec::new();
            let is_whole = |it: &[u8]| it.ends_with(if it.starts_with(b"POST") { b"}" } else { b"\r\n\r\n" });
            while !is_whole(&request) && link.read_buf(&mut request).await.is_ok_and(|bytes| bytes > 0) {}
            _ = link.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n").await;
            _ = sender.send(String::from_utf8(request).unwrap());
        }
    });
    (url, posts)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_with_sinks_rests_and_they_send_what_comes_next() {
    let cluster = start("CREATE TABLE t (word TEXT); CREATE MATERIALIZED VIEW v AS SELECT word FROM t").await;
    let mut hooks = [webhook().await, webhook().await];
    for (number, (url, _)) in hooks.iter().enumerate() {
        cluster.sql(&format!("CREATE SINK s{number} FROM v WITH (webhook_url = '{url}')")).await;
    }
    let sent = async {
        let rested = until_resting(&cluster).await["sealed_epoch"].as_u64();
        while cluster.get(0, "/v1/status").await.1["sinks"][0]["sent_epoch"].as_u64() < rested {
            sleep(Duration::from_millis(50)).await;
        }
        cluster.sql("INSERT INTO t VALUES ('awake')").await;
        for (_, posts) in &mut hooks {
            while !posts.recv().await.unwrap().contains("awake") {}
        }
    };
    timeout(Duration::from_secs(120), sent).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn resting_cluster_sends_no_wanted_snapshot() {
    let cluster = start("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS TABLE t").await;
    // An epoch for upkeep may come just then.
    for _ in 0..5 {
        let held = &until_resting(&cluster).await["sealed_epoch"];
        let mut stream =
            reqwest::get(cluster.url(0, &format!("/v1/subscribe?views=v&after={held}&snapshot=true"))).await.unwrap();
        let mut heard = String::new();
        while !heard.contains("\"views\"") {
            heard += std::str::from_utf8(&stream.chunk().await.unwrap().unwrap()).unwrap();
        }
        if heard.contains(&format!(r#""snapshot","epoch":{held},"#)) {
            return;
        }
    }
    panic!("each snapshot waited for the next epoch");
}
