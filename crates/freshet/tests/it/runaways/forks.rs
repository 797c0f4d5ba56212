//! A costly view falls behind alone, and comes back with all its rows.

use super::*;

/// Takes about a millisecond if `n` is 12,000.
const HASH: &str = "length(md5(repeat(md5(id::text), n)))";

impl Scene {
    async fn until_merged(&mut self) {
        self.until("the forks are merged", |status| forks(status).next().is_none()).await;
    }
}

#[tokio::test]
async fn a_view_over_a_retention_loses_nothing_in_a_fork_a_crash_and_a_merge() {
    let mut scene = Scene::new(2, "1GiB", "400ms").await;
    scene
        .run(&format!(
            "CREATE TABLE t (id INT, n INT) WITH (retention = '1 second'); CREATE TABLE names (id INT PRIMARY KEY) WITH (on_conflict = 'replace');
             CREATE MATERIALIZED VIEW hashed AS SELECT count(*), count(names.id) AS named, sum({HASH}) FROM t LEFT JOIN names USING (id);
             CREATE MATERIALIZED VIEW counted AS SELECT count(*) AS all_rows FROM t"
        ))
        .await;
    scene.run("INSERT INTO t SELECT generate_series(1, 100), 1").await;
    sleep(Duration::from_millis(1500)).await;
    scene.run("INSERT INTO t SELECT generate_series(1, 2000), 12000").await;
    assert_eq!(scene.forked().await, ["hashed"]);
    scene.cluster.kill("w2").unwrap();
    scene.run("CREATE MATERIALIZED VIEW reader AS SELECT 2 * count AS twice FROM hashed").await;
    assert_eq!(scene.forked().await, ["hashed", "reader"]);
    scene.until_computed().await;

    let (mut rows, mut named) = (2100, 0);
    while !scene.forked().await.is_empty() {
        (rows, named) = (rows + 1, named + 1);
        scene.run(&format!("INSERT INTO t VALUES ({rows}, 1); INSERT INTO names VALUES ({rows})")).await;
        let expected = json!([[rows, named, 32 * rows, rows, 2 * rows]]);
        assert_eq!(scene.run("SELECT * FROM hashed, counted, reader").await, expected);
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(scene.run("SELECT count, twice FROM hashed, reader").await, json!([[rows, 2 * rows]]));
}

#[tokio::test]
async fn five_runaways_at_once_take_no_other_view_with_them_and_end_with_their_drop() {
    let mut scene = Scene::new(2, "1GiB", "2s").await;
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT max({SLOW}) FROM (SELECT n + {n} AS n FROM t) t;");
    let views: String = (0..5).map(view).collect();
    scene.run(&format!("CREATE TABLE t (n INT); {views} CREATE MATERIALIZED VIEW most AS SELECT max(n) FROM t")).await;
    scene.run("INSERT INTO t VALUES (900000)").await;
    assert_eq!(scene.forked().await, ["v0", "v1", "v2", "v3", "v4"]);
    assert_eq!(scene.run("TABLE most").await, json!([[900_000]]));

    // They keep no worker from leaving.
    scene.client.drain("w2").await.unwrap();
    scene
        .until("w2 leaves", |status| status.workers.iter().all(|worker| worker.name != "w2" || worker.state == "down"))
        .await;
    scene.run("DROP MATERIALIZED VIEW v0, v1, v2, v3, v4").await;
    scene.until("the forks are closed", |status| status.teams.len() == 1).await;
}

#[tokio::test]
async fn a_backfill_that_never_ends_holds_up_no_other_view_and_no_other_backfill() {
    let mut scene = Scene::new(2, "1GiB", "1s").await;
    scene.run("CREATE TABLE t (id INT, n INT); INSERT INTO t SELECT generate_series(1, 2000), 12000").await;
    let client = scene.cluster.client();
    let endless = format!("CREATE MATERIALIZED VIEW endless AS SELECT max({SLOW}) FROM (SELECT 75 * n AS n FROM t) t");
    let _creating = tokio::spawn(async move { client.sql(&endless).await });
    scene.until("it is forked off", |status| forks(status).next().is_some()).await;
    scene.run(&format!("CREATE MATERIALIZED VIEW costly AS SELECT sum({HASH}) FROM t")).await;
    assert_eq!(scene.run("TABLE costly").await, json!([[64_000]]));
    assert_eq!(scene.forked().await, ["costly", "endless"]);
    scene.run("DROP MATERIALIZED VIEW endless").await;
    scene.until_merged().await;
    assert_eq!(scene.run("INSERT INTO t VALUES (0, 1); TABLE beats").await, json!([[1]]));
    assert_eq!(scene.run("TABLE costly").await, json!([[64_032]]));
}

#[tokio::test]
async fn a_view_that_is_planned_to_share_a_join_just_as_that_explodes_is_built_all_the_same() {
    let mut scene = Scene::new(1, "1GiB", "4s").await;
    let pairs = "SELECT count(*), max(a.x * b.x) FROM f a JOIN f b USING (k)";
    scene.run("CREATE TABLE f (k INT, x BIGINT) WITH (retention = '1 hour')").await;
    scene.run(&format!("CREATE MATERIALIZED VIEW hog AS {pairs}")).await;
    scene.run("INSERT INTO f SELECT 1, generate_series(0, 100000)").await;
    scene.client.sql(&format!("CREATE MATERIALIZED VIEW small AS {pairs} WHERE a.x < 10 AND b.x < 10")).await.unwrap();
    assert_eq!(scene.forked().await, ["hog"]);
    assert_eq!(scene.run("TABLE small").await, json!([[100, 81]]));
}

#[tokio::test]
async fn resume_takes_a_view_past_the_epoch_that_its_fork_is_stuck_in() {
    let mut scene = Scene::new(2, "1GiB", "400ms").await;
    scene
        .run(&format!(
            "CREATE TABLE sizes (id INT PRIMARY KEY, n INT); CREATE TABLE t (id INT) WITH (retention = '1 second');
             CREATE MATERIALIZED VIEW v AS SELECT count(*), sum({SLOW}) FROM t JOIN sizes USING (id)"
        ))
        .await;
    scene.run("INSERT INTO t VALUES (1), (1); INSERT INTO sizes VALUES (1, 900000)").await;
    assert_eq!(scene.forked().await, ["v"]);
    scene.run("INSERT INTO t VALUES (1); UPDATE sizes SET n = 5").await;
    sleep(Duration::from_millis(1500)).await;
    scene.run("ALTER MATERIALIZED VIEW v RESUME").await;
    assert_eq!(scene.run("TABLE v").await, json!([[3, 15]]));
    assert_eq!(scene.forked().await, [""; 0]);
}

/// Each epoch costs the view far more than the time between two batches.
#[tokio::test]
async fn a_view_that_is_costly_in_every_epoch_keeps_up_and_is_never_seen_between_its_epochs() {
    let mut scene = Scene::new(1, "1GiB", "200ms").await;
    scene
        .run(&format!(
            "CREATE TABLE t (k INT); CREATE MATERIALIZED VIEW counted AS SELECT count(*) AS all_rows FROM t;
             CREATE MATERIALIZED VIEW v AS SELECT max(count), max({HASH}) AS hashed
             FROM (SELECT count, count + copy AS id, 12000 * sign(count)::int AS n
                   FROM (SELECT count(*) FROM t) t, generate_series(1, 300 + 0 * count) copy) copies"
        ))
        .await;
    let (producer, reader) = (scene.cluster.client(), scene.cluster.client());
    // It gives the number of states that the view passes through after the last batch.
    let produce_up_to = async |rows: u64| {
        for _ in 0..100 {
            producer.sql("INSERT INTO t VALUES (1)").await.unwrap();
        }
        let mut states = std::collections::BTreeSet::new();
        while !states.contains(&Some(rows)) {
            states.extend(reader.select("SELECT max FROM v", 0).await.map(|answer| answer.rows[0][0].as_u64()));
            sleep(Duration::from_millis(20)).await;
        }
        states.len()
    };
    let produce = async {
        // The first epochs are sealed before there is a fork that could skip them.
        produce_up_to(100).await;
        let states = produce_up_to(200).await;
        assert!(states <= 6, "it has worked off its backlog in {states} steps");
    };
    let read = async {
        loop {
            if let Ok(answer) = reader.select("SELECT max - all_rows FROM v, counted", 0).await {
                assert_eq!(json!(answer.rows), json!([[0]]));
            }
        }
    };
    tokio::select! {
        produced = timeout(WAIT_MAX, produce) => produced.expect("the view catches up"),
        () = read => {}
    }
    assert_eq!(scene.forked().await, ["v"]);
    assert_eq!(scene.stops().await, [""; 0]);
    assert_eq!(scene.run("TABLE v").await, json!([[200, 32]]));
}

#[tokio::test]
async fn a_replacement_that_is_forked_off_during_its_backfill_is_not_swapped_in() {
    let mut scene = Scene::new(2, "1GiB", "400ms").await;
    scene.run("CREATE TABLE t (k INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t").await;
    scene.run("INSERT INTO t SELECT 0 FROM generate_series(1, 60000)").await;
    scene.run("ALTER POOL default SET (max_lag = '3 seconds')").await;
    let replace = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT 0 * (a.k + b.k + c.k + d.k) FROM t a, t b, t c, t d";
    assert_eq!(scene.ask(replace).await.unwrap_err(), "replacement_failed");
    assert_eq!(scene.run("TABLE v").await, json!([[60_000]]));
    scene.until("its fork is closed", |status| forks(status).next().is_none()).await;
    scene.run("INSERT INTO t VALUES (0)").await;
    assert_eq!(scene.run("TABLE v").await, json!([[60_001]]));
}

/// One batch is work for several times `max_lag`, in a later stage than the one that reads it.
#[tokio::test]
async fn flood_stops_forked_view_only_if_that_stands_still() {
    let mut scene = Scene::new(1, "1GiB", "2s").await;
    scene
        .run(&format!(
            "CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE TABLE u (n INT); CREATE TABLE w (k INT, x BIGINT);
             CREATE MATERIALIZED VIEW sound AS SELECT sum({HASH}) FROM t;
             CREATE MATERIALIZED VIEW spinner AS SELECT max({SLOW}) FROM u;
             CREATE MATERIALIZED VIEW pairs AS SELECT max(a.x * b.x) FROM w a JOIN w b USING (k)"
        ))
        .await;
    scene.run("INSERT INTO t SELECT generate_series(1, 500000), 12000").await;
    assert_eq!(scene.forked().await, ["sound"]);
    scene.run("INSERT INTO u VALUES (900000); INSERT INTO w SELECT 1, generate_series(1, 500000)").await;
    assert_eq!(scene.forked().await, ["pairs", "sound", "spinner"]);
    scene.run("ALTER POOL default SET (max_lag = '10 seconds')").await;
    let status = scene.until("two views are stopped", |status| status.stops.len() >= 2).await;
    assert_eq!(status.others["stopped_views"], json!(["spinner", "pairs"]));
    let is_past_max_lag = |fork: &Value| fork["views"] == json!(["sound"]) && fork["lag_ms"].as_u64() > Some(10_000);
    assert!(forks(&status).any(is_past_max_lag));
    scene.beat().await;
}

#[tokio::test]
async fn a_flood_is_held_back_for_a_forked_view_which_then_has_every_acknowledged_row() {
    let mut scene = Scene::new(1, "1GiB", "200ms").await;
    let view = format!("CREATE MATERIALIZED VIEW sound AS SELECT sum({HASH}) FROM t");
    scene.run(&format!("CREATE TABLE t (id INT, n INT); {view}")).await;
    let (batch, mut batches) = ("INSERT INTO t SELECT generate_series(1, 500), 12000", 1);
    scene.run(batch).await;
    assert_eq!(scene.forked().await, ["sound"]);
    scene.run("ALTER POOL default SET (max_lag = '6 seconds')").await;
    while !scene.client.status().await.unwrap().bottleneck.is_some_and(|it| it.contains("the fork")) {
        assert!(batches < 200, "nothing is held back");
        scene.run(batch).await;
        batches += 1;
        sleep(Duration::from_millis(150)).await;
    }
    assert_eq!(scene.run_once_computed("TABLE sound").await, json!([[batches * 500 * 32]]));
}

/// No checkpoint comes between the `CREATE` and the row, so the fork runs that epoch under its parent's catalog.
#[tokio::test]
async fn a_spinner_leaves_the_fork_of_the_costly_view_that_it_reads() {
    let mut scene = Scene::with_settings(1, 1, &[("VIEW_CPU_LIMIT", "200ms"), ("CHECKPOINT_INTERVAL", "1h")]).await;
    scene
        .run(&format!(
            "CREATE TABLE t (id INT, n INT); CREATE MATERIALIZED VIEW costly AS SELECT 30 * sum({HASH})::int AS n FROM t;
             CREATE MATERIALIZED VIEW spinner AS SELECT max({SLOW}) FROM costly"
        ))
        .await;
    scene.run("INSERT INTO t SELECT generate_series(1, 1000), 12000").await;
    assert_eq!(scene.forked().await, ["costly", "spinner"]);
    scene.until("the two are parted", |status| forks(status).any(|fork| fork["views"] == json!(["spinner"]))).await;
    assert_eq!(scene.run("TABLE costly").await, json!([[960_000]]));
    scene.run("CREATE OR REPLACE MATERIALIZED VIEW spinner AS TABLE costly").await;
    assert_eq!(scene.run("TABLE spinner").await, json!([[960_000]]));
}
