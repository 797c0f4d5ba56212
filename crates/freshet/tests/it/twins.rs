//! Each team runs twice, and clients are served by whichever twin is ahead.

use std::collections::BTreeSet;

use freshet_client::PoolStatus;
use freshet_launch::Layout;
use serde_json::{Value, json};

use crate::loaded::{Loaded, QUERY, until};
use crate::pools::falsify;
use crate::support::{cluster, until_problem};

/// SQL leaves the rows of the first two open. The third is in error in one epoch of three, on many rows at once.
const UNDETERMINED: &str = "
    CREATE MATERIALIZED VIEW tied AS SELECT kind, n FROM t ORDER BY n / 50 DESC LIMIT 3;
    CREATE MATERIALIZED VIEW numbered AS SELECT n, row_number() OVER (PARTITION BY n / 9 ORDER BY kind / 4) FROM t;
    CREATE MATERIALIZED VIEW failing AS
        SELECT n, n / ((n + total) % 21 / 7) AS x FROM t, (SELECT count(*) AS total FROM t) AS all_rows
        WHERE n % 21 = 0 AND n < 200 ORDER BY x DESC LIMIT 4";

impl Loaded {
    /// Waits until both twins are healthy, and gives the workers of each.
    async fn twins(&mut self) -> [Vec<String>; 2] {
        until("twins", async || self.client.status().await.is_ok_and(|it| it.teams[0].twins.len() == 2)).await;
        let status = self.cluster.settle().await.unwrap();
        ["default", "default+"].map(|twin| {
            status.workers.iter().filter(|worker| worker.teams == [twin]).map(|worker| worker.name.clone()).collect()
        })
    }

    async fn get(&self, path: &str) -> reqwest::Response {
        reqwest::get(self.client.gateways()[0].join(path).unwrap()).await.unwrap().error_for_status().unwrap()
    }
}

/// The failure timeout is so long that only the other twin can serve while a worker is paused.
#[tokio::test(flavor = "multi_thread")]
async fn either_twin_alone_serves_screens_queries_and_ddl_and_both_agree() {
    let coordinator_flags = ["--twins-from=5", "--failure-timeout=600s"].map(String::from).into();
    let (directory, cluster) = cluster(|layout| Layout { workers: 5, coordinator_flags, ..layout }).await;
    let mut it = Loaded::on(directory, cluster.client(), cluster, &[]).await;
    it.sql(UNDETERMINED).await;
    let screen = it.watch(&["plain"]).await;
    // The gateway compares the twins' changes of the views that it watches, and `finish` would hear of a difference.
    let _watched = it.get("/v1/subscribe?views=tied,numbered,failing").await;

    let sides = it.twins().await;
    assert_eq!(sides.each_ref().map(Vec::len), [3, 2]);
    let placement: Value = serde_json::from_str(&it.get("/v1/placement").await.text().await.unwrap()).unwrap();
    for (twin, workers) in sides.iter().enumerate() {
        let owners = placement["teams"][twin]["owners"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
        assert_eq!(BTreeSet::from_iter(owners), workers.iter().map(String::as_str).collect());
    }
    let metrics = it.get("/metrics").await.text().await.unwrap();
    assert!(metrics.contains(r#"freshet_twin_workers{pool="default",team="default",twin="default+"} 2"#), "{metrics}");

    for (side, view) in [(0, "without_a"), (1, "without_b")] {
        let paused = it.twins().await[side].remove(0);
        it.cluster.pause(&paused).unwrap();
        it.keeps_up(&screen).await;
        it.sql(&format!("CREATE MATERIALIZED VIEW {view} AS {QUERY}")).await;
        it.watch(&["plain", view]).await;
        it.selects(&format!("SELECT kind, total FROM {view} JOIN kinds ON kind = id")).await;
        // Sinks send only up to the team's checkpoint. A stop in twin A would take back what only twin B has saved.
        let team = async || it.client.status().await.unwrap().teams.remove(0);
        let saved = |status: &PoolStatus| status.others["checkpoint_epoch"].as_u64().unwrap();
        let is_ahead = |twins: &[PoolStatus]| saved(&twins[1 - side]) > saved(&twins[side]);
        until("a checkpoint of one twin", async || is_ahead(&team().await.twins)).await;
        let team = team().await;
        assert_eq!(saved(&team), saved(&team.twins[0]));
        it.cluster.resume(&paused).unwrap();
    }

    // Twin B serves until twin A has recovered on B's own workers.
    for worker in it.twins().await[0].clone() {
        it.cluster.kill(&worker).unwrap();
    }
    until("one replica", async || it.client.status().await.unwrap().teams[0].twins.is_empty()).await;
    assert_eq!(it.cluster.settle().await.unwrap().teams[0].twins_reason, "the pool has too few workers");
    it.keeps_up(&screen).await;
    assert_eq!(screen.snapshots(), 1);
    it.finish().await;
}

/// Twin A is stuck before the `CREATE`, which twin B has answered. It must keep up the dropped view's state until then.
#[tokio::test(flavor = "multi_thread")]
async fn a_drop_stops_no_sharer_that_only_twin_b_has_made_so_far() {
    let coordinator_flags = ["--twins-from=5", "--force-twins", "--failure-timeout=600s"].map(String::from).into();
    let (directory, cluster) = cluster(|layout| Layout { workers: 6, coordinator_flags, ..layout }).await;
    let mut it = Loaded::on(directory, cluster.client(), cluster, &[]).await;
    let [first, _] = it.twins().await;
    it.cluster.pause(&first[0]).unwrap();
    it.keeps_up(&it.watch(&["plain"]).await).await;
    it.sql(&format!("CREATE MATERIALIZED VIEW sharer AS {QUERY}")).await;
    let screen = it.watch(&["sharer"]).await;
    it.sql("DROP MATERIALIZED VIEW plain").await;

    let client = it.client.clone();
    let twin_a = async || client.status().await.unwrap().teams.remove(0).twins.remove(0);
    until("a stall", async || twin_a().await.lag_ms > 2000).await;
    for (worker, left) in first[1..].iter().zip([2, 1]) {
        it.cluster.kill(worker).unwrap();
        until("a new generation", async || twin_a().await.workers == left).await;
    }
    it.cluster.resume(&first[0]).unwrap();
    it.cluster.settle().await.unwrap();
    it.selects("SELECT kind, total FROM sharer").await;
    it.keeps_up(&screen).await;
    it.finish().await;
}

/// Nobody subscribes, so only the digests can show the difference.
#[tokio::test(flavor = "multi_thread")]
async fn a_difference_between_twins_stops_a_view_that_nobody_watches() {
    let coordinator_flags = ["--twins-from=2", "--force-twins", "--failure-timeout=600s"].map(String::from).into();
    let (_directory, mut cluster) = cluster(|layout| Layout { workers: 2, coordinator_flags, ..layout }).await;
    let client = cluster.client();
    let views = "CREATE MATERIALIZED VIEW ports AS SELECT DISTINCT port FROM t; CREATE MATERIALIZED VIEW n AS SELECT count(*) FROM t";
    client.sql(&format!("CREATE TABLE t (port TEXT); {views}")).await.unwrap();
    until("twins", async || client.status().await.is_ok_and(|it| it.teams[0].twins.len() == 2)).await;
    let workers = cluster.settle().await.unwrap().workers;
    let second = &workers.iter().find(|worker| worker.teams == ["default+"]).unwrap().name;

    // One twin reads the batch as it was sent, and the other after it has been falsified.
    cluster.pause(second).unwrap();
    let sent = client.sql("INSERT INTO t VALUES ('Oslo')").await.unwrap().epoch;
    assert_eq!(json!(client.select("TABLE ports", sent).await.unwrap().rows), json!([["Oslo"]]));
    falsify(cluster.layout().store.as_ref(), b"Oslo", b"Riga");
    cluster.resume(second).unwrap();
    until_problem(&cluster, &["\"ports\"", "disagree", "the twins of default have different rows"]).await;
    assert!(client.sql("TABLE ports").await.is_err_and(|error| error.to_string().contains("replicas_disagree")));
    assert_eq!(json!(client.select("TABLE n", sent).await.unwrap().rows), json!([[1]]));
}
