//! A batch that can't be applied stops its table, and is kept until there is room for it.

use super::*;

const COLUMNS: &str = "id BIGINT PRIMARY KEY, n BIGINT, x INT, y FLOAT, pad TEXT";

impl Scene {
    /// One worker with so much memory and disk, and a gateway that can decode the wide rows.
    async fn for_wide_rows(room: &str) -> Scene {
        let worker_flags = vec![format!("--memory={room}"), format!("--cache-size={room}")];
        let gateway_flags = vec!["--memory=4GiB".to_owned()];
        Scene::with_layout(|layout| Layout { workers: 1, threads: 1, worker_flags, gateway_flags, ..layout }).await
    }

    /// The first row takes 28 MB, and no step divides it. Then each of 5,000 keys is written ten times, last with 999.
    async fn send_wide_rows(&mut self) {
        let mut csv = format!("id,n,x,y,pad\n0,0,1,1,{}\n", "x".repeat(28_000_000));
        for row in 0..50_000 {
            writeln!(csv, "{},{},1,1,x", row % 5000, 990 + row / 5000).unwrap();
        }
        self.send("t", csv, WAIT_MAX).await.unwrap();
    }

    async fn restart_with_more_disk(&mut self, nodes: &[String]) {
        self.cluster.set_worker_flags(&["--memory=32MiB", "--cache-size=4GiB"]);
        nodes.iter().for_each(|name| self.cluster.restart(name).unwrap());
        self.cluster.settle().await.unwrap();
    }
}

#[tokio::test]
async fn a_batch_that_does_not_fit_stops_its_table_and_is_kept_until_that_is_resumed() {
    let mut scene = Scene::for_wide_rows("32MiB").await;
    scene
        .run(&format!(
            "CREATE TABLE t ({COLUMNS});
             CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(n) FROM t"
        ))
        .await;
    scene.run("INSERT INTO t VALUES (-1, 1000000, 0, 0)").await;
    scene.send_wide_rows().await;
    assert_eq!(scene.stops().await, ["t out_of_memory", "total source_stopped"]);
    for refused in ["SELECT * FROM t", "INSERT INTO t VALUES (1, 1, 0, 0)"] {
        assert_eq!(scene.ask(refused).await.unwrap_err(), "table_stopped");
    }

    assert_eq!(scene.ask("ALTER TABLE t RESUME").await.unwrap_err(), "table_stopped");
    let all = scene.cluster.kill_all();
    scene.restart_with_more_disk(&all).await;
    scene.run("ALTER TABLE t RESUME").await;
    assert_eq!(scene.run("SELECT count(*), min(n), max(n) FROM t").await, json!([[5001, 999, 1_000_000]]));
    assert_eq!(scene.stops().await, ["total source_stopped"]);
    scene.run("DELETE FROM t WHERE id >= 2").await;
    scene.run("ALTER MATERIALIZED VIEW total RESUME").await;
    assert_eq!(scene.run("SELECT count, sum::bigint FROM total").await, json!([[3, 1_001_998]]));
}

#[tokio::test]
async fn the_indexes_of_a_stopped_table_are_resumed_with_it() {
    let mut scene = Scene::for_wide_rows("32MiB").await;
    scene.run(&format!("CREATE TABLE t ({COLUMNS}); CREATE INDEX by_n ON t (n)")).await;
    scene.send_wide_rows().await;
    assert_eq!(scene.stops().await, ["t out_of_memory", "by_n source_stopped"]);
    scene.restart_with_more_disk(&["w1".to_owned()]).await;
    scene.run("ALTER TABLE t RESUME").await;
    assert_eq!(scene.stops().await, [""; 0]);
    assert_eq!(scene.run("SELECT count(*) FROM t WHERE n = 999").await, json!([[5000]]));
}

#[tokio::test]
async fn a_table_that_one_pool_has_stopped_costs_the_other_pools_no_view() {
    let mut scene = Scene::for_wide_rows("2GiB").await;
    scene.cluster.set_worker_flags(&["--memory=32MiB", "--cache-size=32MiB"]);
    let small = scene.cluster.add_to_pool("small").unwrap();
    scene.cluster.settle().await.unwrap();
    let query = "SELECT count(*) FROM brief JOIN t USING (id)";
    scene
        .run(&format!(
            "CREATE TABLE t ({COLUMNS}) WITH (on_conflict = 'replace');
             CREATE TABLE brief (id BIGINT) WITH (retention = '1 second');
             CREATE MATERIALIZED VIEW here AS {query}; CREATE MATERIALIZED VIEW there WITH (pool = 'small') AS {query}"
        ))
        .await;
    scene.run("INSERT INTO brief VALUES (1), (2), (3)").await;
    scene.send_wide_rows().await;
    assert_eq!(scene.ask("SELECT * FROM there").await.unwrap_err(), "view_failed");
    assert_eq!(scene.stops().await, ["there source_stopped"]);
    let problems = scene.client.status().await.unwrap().problems.concat();
    assert!(problems.contains("\"small\" has stopped its copy of the table \"t\" (out_of_memory)"), "{problems}");

    // That pool has no backpressure, so the table takes batches, which the pool applies after those that it holds.
    scene.restart_with_more_disk(&[small]).await;
    scene.run("INSERT INTO t VALUES (1, -7, 0, 0, ''); ALTER TABLE t RESUME").await;
    let least = "CREATE MATERIALIZED VIEW least_n WITH (pool = 'small') AS SELECT min(n) FROM t; TABLE least_n";
    assert_eq!(scene.run(least).await, json!([[-7]]));
    while scene.run("SELECT count(*) FROM brief").await != json!([[0]]) {
        sleep(Duration::from_millis(100)).await;
    }
    scene.run("ALTER MATERIALIZED VIEW here RESUME; ALTER MATERIALIZED VIEW there RESUME").await;
    assert_eq!(scene.run("SELECT * FROM here, there").await, json!([[3, 3]]));
    assert_eq!(scene.stops().await, [""; 0]);
}
