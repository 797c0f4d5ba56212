//! A query sees every answered statement, or waits, or fails. A cursor is believed only by its own cluster.

use std::time::Duration;

use freshet_protocol::ViewId;
use freshet_protocol::results::Failure;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;

/// Tables without a key are read from the store, so their old epochs stay readable while no new one is computed.
async fn cluster_with_an_uncomputed_insert() -> Cluster {
    let cluster =
        Cluster::start("CREATE TABLE t (n INT); CREATE TABLE other (n INT); INSERT INTO other VALUES (1)").await;
    cluster.workers[0].abort();
    cluster.sql("INSERT INTO t VALUES (1)").await;
    cluster
}

async fn assert_waits_or_counts_the_row(cluster: &Cluster) {
    if let Ok(rows) = timeout(Duration::from_secs(2), cluster.select("SELECT count(*) FROM t", 0)).await {
        assert_eq!(rows, json!([[1]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn query_misses_answered_insert() {
    let cluster = cluster_with_an_uncomputed_insert().await;
    assert_waits_or_counts_the_row(&cluster).await;
    cluster.workers[1].abort();
    assert_eq!(cluster.select("TABLE other", 0).await, json!([[1]]), "it waits for no write to another table");
}

#[tokio::test(flavor = "multi_thread")]
async fn read_goes_back_after_restart() {
    let cluster = cluster_with_an_uncomputed_insert().await;
    cluster.coordinator.abort();
    sleep(Duration::from_secs(1)).await;
    cluster.add_standby().await;
    while cluster.get(1, "/v1/status").await.1["coordinator"] != "standby" {
        sleep(Duration::from_millis(20)).await;
    }
    assert_waits_or_counts_the_row(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_off_gateway_serves_old_rows() {
    let cluster = Cluster::start(
        "CREATE TABLE t (n INT PRIMARY KEY) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW v AS TABLE t",
    )
    .await;
    let resume = format!("/v1/fetch?views=v&wait_ms=0&after={}", cluster.sql("INSERT INTO t VALUES (1)").await);
    cluster.coordinator.abort();
    while !cluster.coordinator.is_finished() {
        sleep(Duration::from_millis(5)).await;
    }
    let query = |sql| cluster.post(0, "/v1/sql", "application/sql", sql);
    let replies = tokio::join!(
        query("TABLE v"),
        query("SELECT n FROM t WHERE n = 1"),
        cluster.get(0, "/v1/fetch?views=v"),
        cluster.get(0, &resume)
    );
    assert_eq!(<[_; 4]>::from(replies).map(|(status, _)| status), [503; 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn resume_on_new_cluster_keeps_old_rows() {
    let ddl = "CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS TABLE t";
    let (old, new) = (Cluster::start(ddl).await, Cluster::start(ddl).await);
    let held = old.sql("INSERT INTO t VALUES (1)").await;
    while new.sql("INSERT INTO t VALUES (2)").await <= held {}
    let of_a_younger_cluster = held + 3_600_000_000;
    for after in [held, of_a_younger_cluster] {
        let (_, news) = new.get(0, &format!("/v1/fetch?views=v&wait_ms=60000&after={after}")).await;
        assert_eq!(news["messages"][0]["type"], "snapshot");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_table_whose_twins_disagree_is_stopped_until_it_is_resumed() {
    let cluster = Cluster::start("CREATE TABLE t (n INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let uplink = cluster.uplink();
    uplink.sync().await.unwrap();
    // The table has one of the first numbers, and nothing has the others.
    (0..3).for_each(|id| uplink.report_disagreement(Failure::stopped(ViewId(id), Failure::REPLICAS_DISAGREE, "")));
    while !cluster.status(0).await.problems.concat().contains("disagree") {
        sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(cluster.refusal("TABLE t").await, "table_stopped");
    cluster.sql("ALTER TABLE t RESUME").await;
    assert_eq!(cluster.select("TABLE t", 0).await, json!([[1]]));
}

/// The queries are bound under the old policy, and go on only once the new one is in force and the leader is dead.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_a_new_policy_overtakes_is_answered_even_without_a_leader() {
    let cluster = Cluster::start(
        "CREATE TABLE t (id INT PRIMARY KEY); CREATE POLICY one ON t USING (id = 1); INSERT INTO t VALUES (1), (2)",
    )
    .await;
    let token = freshet_client::Token { name: "reader".into(), subscribe: vec!["t".into()], ..Default::default() };
    let (secret, gateway) = (cluster.client(0).create_token(&token).await.unwrap(), &cluster.bare_gateway());
    let grant = &gateway.authenticate(Some(&secret)).await.unwrap();
    let session = || gateway.session(String::new(), Default::default(), grant.clone());
    let query = &session().parse("SELECT max(id) FROM t".into()).await.unwrap()[0];
    let ask = |_| {
        Box::pin(tokio::task::unconstrained(async move {
            let freshet_gateway::Outcome::Rows(mut rows) = session().run(query, &[]).await.unwrap() else { panic!() };
            (gateway.uplink.public(rows.epoch).0, rows.next().await.unwrap().unwrap().to_values())
        }))
    };
    let mut replies = std::pin::pin!(futures::future::join_all((0..16).map(ask)));
    // Each first asks the leader to vouch for the catalog, and then begins to bind.
    assert!(futures::poll!(&mut replies).is_pending());
    gateway.delivery.catalogs().confirmed().await.unwrap();
    assert!(futures::poll!(&mut replies).is_pending());

    let changed = cluster.sql("ALTER POLICY one ON t USING (id = 2)").await;
    while gateway.uplink.public(gateway.delivery.visible().epoch).0 < changed {
        sleep(Duration::from_millis(5)).await;
    }
    cluster.coordinator.abort();
    let replies = replies.await;
    assert!(replies.iter().any(|(epoch, _)| *epoch >= changed));
    for (epoch, rows) in replies {
        assert_eq!(format!("{rows:?}"), format!("[([Int({})], 1)]", if epoch < changed { 1 } else { 2 }));
    }
}
