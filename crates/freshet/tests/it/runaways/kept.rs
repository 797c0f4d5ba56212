//! A stop costs a view over a retention none of the rows that it covers.

use super::*;

/// `total` is too slow while a port has a large `n`, and `doubled` reads it.
async fn scene_with_views() -> Scene {
    let mut scene = Scene::new(2, "1GiB", "300ms").await;
    scene
        .run(&format!(
            "CREATE TABLE ports (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); CREATE TABLE moves (port INT) WITH (retention = '1 second');
             CREATE MATERIALIZED VIEW total AS SELECT count(*), sum({SLOW}) FROM moves JOIN ports ON id = port;
             CREATE MATERIALIZED VIEW doubled AS SELECT 2 * count AS twice FROM total"
        ))
        .await;
    scene.run("INSERT INTO ports VALUES (1, 1), (2, 1)").await;
    scene
}

impl Scene {
    /// Adds so many moves for each port, and waits until the table has them no more.
    async fn add_expired_moves(&mut self, each: u32) {
        self.run(&format!("INSERT INTO moves SELECT port FROM generate_series(1, 2) port, generate_series(1, {each})"))
            .await;
        while self.run("SELECT count(*) FROM moves").await != json!([[0]]) {
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Leaves the pool `side` without a worker until it has passed its `max_lag`.
    async fn stop_side(&mut self) {
        self.run("TABLE total; ALTER POOL side SET (max_lag = '1 second')").await;
        self.cluster.kill("w2").unwrap();
        while self.stops().await.is_empty() {
            sleep(Duration::from_millis(100)).await;
        }
        self.run("ALTER POOL side SET (max_lag = '1 hour')").await;
    }

    async fn add_to_side(&mut self) {
        self.cluster.add_to_pool("side").unwrap();
        self.cluster.settle().await.unwrap();
    }

    async fn stop_total(&mut self) {
        self.run("INSERT INTO ports VALUES (2, 900000)").await;
        assert_eq!(self.stops_at_max_lag().await, ["total pool_too_far_behind", "doubled pool_too_far_behind"]);
    }
}

#[tokio::test]
async fn resumed_view_loses_expired_rows_neither_of_before_its_stop_nor_of_during_it() {
    let mut scene = scene_with_views().await;
    scene.add_expired_moves(50).await;
    scene.stop_total().await;
    assert_eq!(scene.client.status().await.unwrap().stops[0].keeps.as_ref().unwrap()["tables"], json!(["moves"]));
    scene.add_expired_moves(10).await;

    // The cause is still there, so it is stopped again.
    scene.run("ALTER POOL default SET (max_lag = '3 seconds')").await;
    scene.run("ALTER MATERIALIZED VIEW total RESUME").await;
    assert_eq!(scene.stops_at_max_lag().await.len(), 2);
    scene.run("UPDATE ports SET n = 3 WHERE id = 2").await;
    scene.cluster.kill("w1").unwrap();
    scene.run("ALTER MATERIALIZED VIEW total RESUME").await;
    assert_eq!(scene.run("SELECT * FROM total, doubled").await, json!([[120, 240, 240]]));

    // A resumed view can be stopped and resumed in turn. A request that fails later on resumes nothing, and loses nothing.
    scene.stop_total().await;
    scene.run("DELETE FROM ports WHERE id = 2").await;
    scene.add_expired_moves(1).await;
    scene.ask("ALTER MATERIALIZED VIEW total RESUME; SELECT 1 / 0").await.unwrap_err();
    assert_eq!(scene.ask("TABLE total").await.unwrap_err(), "view_failed");
    scene.run("ALTER MATERIALIZED VIEW total RESUME").await;
    assert_eq!(scene.run("SELECT * FROM total, doubled").await, json!([[61, 61, 122]]));
}

#[tokio::test]
async fn stopped_copy_strands_reader_only_until_it_is_replaced() {
    let mut scene = Scene::new(1, "1GiB", "1h").await;
    scene.add_to_side().await;
    let known = "MATERIALIZED VIEW known AS SELECT id, max(n) AS n FROM ports GROUP BY id";
    scene
        .run(&format!(
            "CREATE TABLE ports (id INT PRIMARY KEY, n INT); CREATE TABLE moves (port INT) WITH (retention = '1 second');
             CREATE {known};
             CREATE MATERIALIZED VIEW total WITH (pool = 'side') AS SELECT count(*), sum(n) FROM moves JOIN known ON id = port"
        ))
        .await;
    scene.run("INSERT INTO ports VALUES (1, 1), (2, 1)").await;
    scene.add_expired_moves(50).await;
    scene.stop_side().await;
    scene.run("UPDATE ports SET n = 2 WHERE id = 2").await;
    scene.add_expired_moves(10).await;
    scene.add_to_side().await;

    let refused = "object_not_in_prerequisite_state";
    assert_eq!(scene.ask("ALTER MATERIALIZED VIEW total RESUME").await.unwrap_err(), refused);
    assert_eq!(scene.ask(&format!("CREATE OR REPLACE {known} HAVING id > 1")).await.unwrap_err(), refused);
    scene.run(&format!("CREATE OR REPLACE {known}")).await;
    scene.run("ALTER MATERIALIZED VIEW total RESUME").await;
    assert_eq!(scene.run("TABLE total").await, json!([[120, 180]]));
}

#[tokio::test]
async fn stopped_copy_over_retention_strands_reader_only_until_it_is_resumed_in_all_pools() {
    let mut scene = Scene::new(1, "1GiB", "1h").await;
    scene.add_to_side().await;
    scene
        .run(
            "CREATE TABLE moves (port INT) WITH (retention = '1 second');
             CREATE MATERIALIZED VIEW known AS SELECT port, count(*) AS n FROM moves GROUP BY port;
             CREATE MATERIALIZED VIEW total WITH (pool = 'side') AS SELECT count(*), sum(n) FROM moves JOIN known USING (port);
             CREATE MATERIALIZED VIEW running AS SELECT count(*), max(n) FROM moves JOIN known USING (port)",
        )
        .await;
    scene.add_expired_moves(50).await;
    scene.stop_side().await;
    scene.add_expired_moves(10).await;

    // While it could not be resumed, nothing is stopped for it.
    let cascade = "ALTER MATERIALIZED VIEW known RESUME CASCADE";
    assert!(scene.client.sql(cascade).await.unwrap_err().to_string().contains("has no worker"));
    assert_eq!(scene.stops().await, ["total pool_too_far_behind"]);
    scene.add_to_side().await;
    let refusal = scene.client.sql("ALTER MATERIALIZED VIEW total RESUME").await.unwrap_err().to_string();
    assert!(refusal.contains("\"known\", which the pool \"side\" has stopped"), "{refusal}");
    scene.run(cascade).await;
    assert_eq!(scene.run("SELECT * FROM total, running").await, json!([[120, "7200", 120, 60]]));
}

#[tokio::test]
async fn replacing_a_stopped_view_begins_again_from_what_is_retained() {
    let mut scene = scene_with_views().await;
    scene.add_expired_moves(50).await;
    scene.stop_total().await;
    let query = format!("SELECT count(*), sum({SLOW}) FROM moves JOIN ports ON id = port");
    scene.run(&format!("CREATE OR REPLACE MATERIALIZED VIEW total WITH (history = 'discard') AS {query}")).await;
    assert_eq!(scene.run("SELECT twice FROM doubled").await, json!([[0]]));
}
