//! One who resumes gets a delta only if she is sure to hold the rows of her epoch.

use futures::future::join_all;
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::sessions::Scene;

const ONE: &str =
    "CREATE TABLE one (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); INSERT INTO one VALUES (1, 0)";

async fn first_message(cluster: &Cluster, gateway: usize, query: &str, after: u64) -> Value {
    let path = format!("/v1/fetch?wait_ms=60000&after={after}&query.q={}", query.replace(' ', "+"));
    cluster.get(gateway, &path).await.1["messages"][0].take()
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_names_later_epoch_than_its_rows() {
    let mut cluster = Cluster::start(ONE).await;
    cluster.add_standby().await;
    let client = &cluster.client(0);
    let overwrite = |n| async move {
        let reply = client.sql(&format!("INSERT INTO one VALUES (1, {n}); SELECT n FROM one")).await.unwrap();
        assert_eq!(Value::from(reply.rows), json!([[n]]));
        reply.epoch
    };
    // Two replies name this epoch, each with its own row.
    let shared = loop {
        let mut epochs = join_all((0..8).map(overwrite)).await;
        epochs.sort();
        if let Some(pair) = epochs.windows(2).find(|pair| pair[0] == pair[1]) {
            break pair[0];
        }
    };
    let alone = overwrite(8).await;
    overwrite(9).await;
    assert_eq!(first_message(&cluster, 1, "SELECT n FROM one", shared).await["type"], "snapshot");
    assert_eq!(first_message(&cluster, 1, "SELECT n FROM one", alone).await["type"], "delta");

    cluster.coordinator.abort();
    while cluster.get(0, "/v1/status").await.1["coordinator"] != "standby" {
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    let new = cluster.add_gateway(|_| {}).await;
    assert_eq!(first_message(&cluster, new, "SELECT n FROM one", shared).await["type"], "snapshot");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reply_beside_others_writes_can_be_followed() {
    let cluster = Cluster::start("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE visits (n INT)").await;
    let (client, count) = (&cluster.client(0), "SELECT count(*) FROM t");
    let write = |id| async move { client.sql(&format!("INSERT INTO t VALUES ({id})")).await.unwrap().epoch };
    let visit = |_| async move { client.sql(&format!("INSERT INTO visits VALUES (1); {count}")).await.unwrap() };
    let (replies, written) = tokio::join!(join_all((0..16).map(visit)), join_all((0..64).map(write)));
    write(64).await;
    for reply in replies {
        let is_exact = reply.rows[0][0] == written.iter().filter(|epoch| **epoch <= reply.epoch).count();
        assert!(is_exact || first_message(&cluster, 1, count, reply.epoch).await["type"] == "snapshot");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reply_with_its_transactions_time_costs_only_queries_over_now_a_snapshot() {
    let cluster = Cluster::start("CREATE TABLE t (due TIMESTAMPTZ PRIMARY KEY)").await;
    for (year, time) in [(2001, "now()"), (2002, "statement_timestamp()")] {
        let query = &format!("SELECT * FROM t WHERE due < {time}");
        let held = cluster.sql(&format!("SELECT 1; {query}")).await;
        let first = first_message(&cluster, 1, query, held).await;
        // With a snapshot of the same epoch, a poller would spin.
        assert!(first["type"] == "snapshot" && first["epoch"].as_u64() > Some(held), "{first}");
        cluster.sql(&format!("INSERT INTO t VALUES ('{year}-01-01')")).await;
        assert_eq!(first_message(&cluster, 1, "TABLE t", held).await["type"], "delta");
    }
}

/// Another cluster that began a little later has such numbers.
#[tokio::test(flavor = "multi_thread")]
async fn cursor_of_a_cluster_of_the_same_age_gets_a_delta() {
    let cluster = Cluster::start(ONE).await;
    for ahead in [20, 5_000_000] {
        let after = cluster.sql("UPDATE one SET n = n + 1").await + ahead;
        let mut stream =
            reqwest::get(cluster.url(0, &format!("/v1/subscribe?query.q=TABLE+one&after={after}"))).await.unwrap();
        // On a very busy machine the number may have become this cluster's own.
        if cluster.sql("UPDATE one SET n = n + 1").await > after {
            continue;
        }
        for _ in 0..30 {
            cluster.sql("UPDATE one SET n = n + 1").await;
        }
        let mut heard = String::new();
        while !heard.contains("views") {
            let chunk = tokio::time::timeout(std::time::Duration::from_secs(60), stream.chunk()).await.unwrap();
            heard += std::str::from_utf8(&chunk.unwrap().unwrap()).unwrap();
        }
        assert!(heard.contains("snapshot"), "{heard}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_query_follows_namesake() {
    let scene = Scene::start(&format!("{ONE}; CREATE MATERIALIZED VIEW v AS TABLE one")).await;
    let link = scene.administrator().await;
    let (view, table) =
        ("MATERIALIZED VIEW dev.v AS SELECT id, -n AS n FROM one", "TABLE dev.v (id INT PRIMARY KEY, n INT)");
    for (made, followed, change, expected) in [
        (view, "(TABLE v)", "DROP MATERIALIZED VIEW v", ",end,"),
        (table, "(TABLE v)", "DROP TABLE v", ",snapshot,"),
        (table, "(TABLE v)", "ALTER TABLE v RENAME TO w", "42P09"),
        (view, "(TABLE v)", "ALTER SCHEMA dev RENAME TO old", ",snapshot,"),
        (view, "v", "ALTER SCHEMA dev RENAME TO old", ",snapshot,"),
        (view, "(TABLE v)", "CREATE TABLE unrelated (n INT)", ",insert,"),
        (table, "(WITH a AS (TABLE one), b AS (TABLE v) TABLE b)", "DROP TABLE v", ",snapshot,"),
        (view, "(WITH a AS (TABLE one), b AS (TABLE v) TABLE b)", "", ",insert,NULL,1,-"),
        (table, "(TABLE public.v)", "ALTER TABLE v RENAME TO w", ",insert,"),
    ] {
        link.run("CLOSE ALL; DROP SCHEMA IF EXISTS dev, old CASCADE; SET search_path = dev, public").await;
        let held = scene.cluster.sql(&format!("CREATE SCHEMA dev; CREATE {made}")).await;
        link.run(&format!("{change}; COMMIT; UPDATE one SET n = n + 1")).await;
        let mut rows = link.ask(&format!("DECLARE f CURSOR FOR SUBSCRIBE {followed} WITH (after = {held})")).await;
        while rows.split_whitespace().all(|row| row.contains(",progress,")) {
            rows = link.ask("FETCH ALL f").await;
        }
        assert!(rows.contains(expected), "{followed} after {change}: {rows}");
        assert_eq!(rows.contains(",snapshot,"), expected == ",snapshot,", "{followed} after {change}: {rows}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_relation_of_a_live_query_is_found_on_the_whole_path() {
    let tables = "CREATE SCHEMA ann; CREATE TABLE trucks (id INT PRIMARY KEY); INSERT INTO trucks VALUES (1), (2);
        CREATE TABLE watched (truck INT PRIMARY KEY); INSERT INTO watched VALUES (1);
        CREATE TABLE ann.watched (truck INT PRIMARY KEY); INSERT INTO ann.watched VALUES (2)";
    let scene = Scene::start(tables).await;
    let link = scene.administrator().await;
    for from in [
        "trucks WHERE id IN (SELECT truck FROM watched)",
        "trucks WHERE id IN (TABLE watched)",
        "watched JOIN trucks ON id = truck",
        "trucks, watched WHERE id = truck",
    ] {
        link.run("CLOSE ALL; SET search_path = ann, public").await;
        let mut rows = link.ask(&format!("DECLARE f CURSOR FOR SUBSCRIBE (SELECT id FROM {from})")).await;
        while rows.split_whitespace().all(|row| row.contains(",progress,") || row.contains(",snapshot,")) {
            rows = link.ask("FETCH ALL f").await;
        }
        assert!(rows.contains(",insert,NULL,2"), "{from}: {rows}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn subscribe_has_another_current_schema() {
    let scene = Scene::start("CREATE SCHEMA acme; CREATE TABLE t (tenant TEXT PRIMARY KEY)").await;
    let link = scene.administrator().await;
    for (path, outcome) in [("public", ""), ("acme, public", "0A000")] {
        link.run(&format!("CLOSE ALL; SET search_path = {path}")).await;
        link.gets("DECLARE f CURSOR FOR SUBSCRIBE (SELECT * FROM t WHERE tenant = CURRENT_SCHEMA())", outcome).await;
    }
}
