//! A query that has begun to give rows gives all those of its epoch, although its vnodes move and its rows change.

use crate::sessions::Scene;

const ROWS: u64 = 40_000;

#[tokio::test(flavor = "multi_thread")]
async fn join_fails_large_select() {
    let scene = Scene::start(
        "CREATE TABLE t (id INT PRIMARY KEY, n INT, pad TEXT);
         CREATE MATERIALIZED VIEW keyed AS SELECT id, n, pad FROM t;
         CREATE MATERIALIZED VIEW keyless AS SELECT n % 1000 AS n, pad FROM t",
    )
    .await;
    let writer = scene.administrator().await;
    writer.run(&format!("INSERT INTO t SELECT i, i, repeat(md5(i::text), 12) FROM generate_series(1, {ROWS}) i")).await;
    let mut cursors = Vec::new();
    for query in
        ["TABLE keyed", "TABLE keyless", "SELECT n, pad FROM t WHERE n > 100", "SELECT pad FROM keyed WHERE n < 30000"]
    {
        let (link, whole) = (scene.administrator().await, writer.ask(query).await);
        let first = link.ask(&format!("BEGIN; DECLARE c CURSOR FOR {query}; FETCH 1000 FROM c")).await;
        cursors.push((query, link, whole, first));
    }

    writer.run("UPDATE t SET n = 40000 - n WHERE id % 7 = 0; DELETE FROM t WHERE id % 11 = 0").await;
    writer.run("INSERT INTO t SELECT -i, i, 'new' FROM generate_series(1, 2000) i").await;
    let _joiner = scene.cluster.add_relayed_worker("default").await;
    while scene.cluster.status(0).await.workers.iter().filter(|worker| worker.vnodes > 0).count() < 3 {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }

    for (query, link, whole, first) in cursors {
        let rest = link.ask("FETCH ALL FROM c").await;
        let mut rows = Vec::from_iter(first.split(' ').chain(rest.split(' ')));
        rows.sort_unstable();
        assert!(rows.join(" ") == whole, "{query} gave {} rows, and in the end {rest:.20}", rows.len());
    }
}
