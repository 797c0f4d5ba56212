//! DDL that takes several versions of the catalog applies whole or not at all, and its reply says which.

use freshet_client::{Client, Error, Message};
use freshet_launch::{Cluster, Layout};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::loaded::{soon, until};
use crate::support::{cluster, until_problem};

/// A cluster whose pool `adhoc` has one worker, and whose table `t` has 100 rows.
struct Scene {
    _directory: TempDir,
    cluster: Cluster,
    client: Client,
    worker: String,
}

impl Scene {
    async fn new(ddl: &str) -> Scene {
        // A frozen worker must still count as running when a request is planned.
        let environment = vec![("FRESHET_FAILURE_TIMEOUT".to_owned(), "60s".to_owned())];
        let (_directory, mut cluster) =
            cluster(|layout| Layout { workers: 1, gateways: 2, environment, ..layout }).await;
        let worker = cluster.add_to_pool("adhoc").unwrap();
        cluster.settle().await.unwrap();
        let scene = Scene { _directory, client: cluster.client_of("g2"), cluster, worker };
        scene
            .run(&format!("CREATE TABLE t (n INT); INSERT INTO t SELECT generate_series(1, 100); COMMIT; {ddl}"))
            .await;
        scene
    }

    /// A statement's rows as of the newest epoch, or its error code.
    async fn ask(&self, sql: &str) -> Result<Value, String> {
        let sealed = self.client.status().await.unwrap().sealed_epoch;
        match soon(sql, self.client.select(sql, sealed)).await {
            Ok(answer) => Ok(json!(answer.rows)),
            Err(Error::Refused { refusal, .. }) => Err(refusal.code),
            Err(error) => panic!("{sql}: {error}"),
        }
    }

    async fn run(&self, sql: &str) -> Value {
        self.ask(sql).await.unwrap_or_else(|code| panic!("{sql}: {code}"))
    }

    /// The pools of each view, staged ones too, by its name.
    async fn views(&self) -> serde_json::Map<String, Value> {
        let reply = reqwest::get(self.client.gateways()[0].join("/v1/catalog").unwrap()).await.unwrap();
        let catalog: Value = serde_json::from_slice(&reply.bytes().await.unwrap()).unwrap();
        let entry = |view: &Value| (view["name"].as_str().unwrap().to_owned(), view["pools"].clone());
        catalog["views"].as_array().unwrap().iter().map(entry).collect()
    }

    /// Sends a request that adds a view to `adhoc` through g1, while that pool is frozen. The task gives the reply's status.
    async fn begin_in_frozen_pool(&mut self, sql: &'static str) -> tokio::task::JoinHandle<u16> {
        let (before, url) = (self.views().await, self.cluster.client_of("g1").gateways()[0].join("/v1/sql").unwrap());
        self.cluster.pause(&self.worker).unwrap();
        let request = reqwest::Client::new().post(url).body(sql).send();
        let request = tokio::spawn(async move {
            let reply = request.await.unwrap();
            let status = reply.status().as_u16();
            println!("{sql}: {status} {}", reply.text().await.unwrap());
            status
        });
        until("the backfill", async || {
            assert!(!request.is_finished(), "it was answered although its pool is frozen");
            self.views().await != before
        })
        .await;
        request
    }

    /// Kills the worker of `adhoc`, and waits until that pool's `max_lag` has stopped its views.
    async fn lose_pool(&mut self) {
        self.cluster.kill(&self.worker).unwrap();
        // Only now, or a slow machine would get the views stopped before the test is ready for that.
        self.run("ALTER POOL adhoc SET (max_lag = '5 seconds')").await;
        let has_stops = |pool: &freshet_client::PoolStatus| pool.others["view_stops"] != json!([]);
        until("the stop", async || self.client.status().await.unwrap().pools.iter().any(has_stops)).await;
    }

    async fn restore_pool(&mut self) {
        self.run("ALTER POOL adhoc SET (max_lag = '1 hour')").await;
        self.cluster.restart(&self.worker).unwrap();
        self.cluster.settle().await.unwrap();
    }
}

const TOTAL: &str = "CREATE MATERIALIZED VIEW total WITH (pool = 'adhoc') AS SELECT count(*) FROM t";

#[tokio::test(flavor = "multi_thread")]
async fn applied_swap_is_called_failed_no_more() {
    let mut scene = Scene::new(TOTAL).await;
    let request = scene.begin_in_frozen_pool("TRUNCATE t").await;
    scene.cluster.pause("g1").unwrap();
    scene.cluster.resume(&scene.worker).unwrap();
    until("the swap", async || scene.views().await.len() == 1).await;
    scene.run("DROP MATERIALIZED VIEW total").await;
    scene.cluster.resume("g1").unwrap();
    // The gateway may have lost its coordinator meanwhile, and then says that it does not know.
    let status = soon("the reply", request).await.unwrap();
    assert!([200, 503].contains(&status), "{status}");
    assert_eq!(scene.run("SELECT count(*) FROM t").await, json!([[0]]));
}

/// It also covers `move_gives_up_running_view` and `swap_takes_stopped_view`.
#[tokio::test(flavor = "multi_thread")]
async fn refused_move_applies_the_rest_no_more() {
    let mut scene = Scene::new(
        "CREATE TABLE u (n INT); CREATE MATERIALIZED VIEW twice WITH (pool = 'adhoc,default') AS SELECT count(*) FROM u;
         CREATE MATERIALIZED VIEW reader AS SELECT * FROM twice; CREATE MATERIALIZED VIEW one AS SELECT 1",
    )
    .await;
    scene.lose_pool().await;
    scene.restore_pool().await;
    let before = scene.views().await;
    for (request, code) in [
        ("ALTER MATERIALIZED VIEW reader SET (pool = 'adhoc')", "view_stopped"),
        ("TRUNCATE t; ALTER MATERIALIZED VIEW reader SET (pool = 'adhoc')", "replacement_failed"),
        // The query is unchanged, so this is a move.
        ("CREATE OR REPLACE MATERIALIZED VIEW reader WITH (pool = 'adhoc') AS TABLE twice", "view_stopped"),
        (
            "CREATE OR REPLACE MATERIALIZED VIEW reader WITH (pool = 'adhoc') AS SELECT count + 1 AS count FROM twice",
            "replacement_failed",
        ),
    ] {
        assert_eq!(scene.ask(request).await, Err(code.to_owned()), "{request}");
        assert_eq!(scene.views().await, before, "{request}");
        assert_eq!(scene.run("SELECT *, (SELECT count(*) FROM t) FROM reader").await, json!([[0, 100]]));
    }

    scene.run("TRUNCATE t; ALTER MATERIALIZED VIEW one SET (pool = 'adhoc')").await;
    assert_eq!(scene.views().await["one"], json!(["adhoc"]));
    assert_eq!(scene.run("SELECT *, (SELECT count(*) FROM t) FROM one").await, json!([[1, 0]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn stopped_view_select_waits_no_more() {
    let keyed = "CREATE MATERIALIZED VIEW keyed WITH (pool = 'adhoc') AS SELECT n, count(*) FROM t GROUP BY n";
    let mut scene = Scene::new(&format!("{TOTAL}; {keyed}")).await;
    scene.run("TABLE total").await;
    scene.lose_pool().await;
    for query in ["SELECT * FROM total", "SELECT * FROM keyed WHERE n = 1"] {
        // The first would wait for an epoch, and the second for the rows of the pool's last one.
        assert_eq!(scene.ask(query).await.unwrap_err(), "view_failed");
        let refusal = soon(query, scene.client.sql(query)).await.unwrap_err();
        assert!(matches!(&refusal, Error::Refused { refusal, .. } if refusal.code == "view_failed"), "{refusal}");
        assert!(refusal.to_string().contains("was stopped"), "{refusal}");
    }
}

/// It also covers `dropped_view_holds_up_script`, whose script waited in such a query.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_waits_for_a_dead_pool_only_until_its_view_has_left() {
    let mut scene = Scene::new(&format!("{TOTAL}; {}", TOTAL.replace("total", "moved"))).await;
    scene.cluster.kill(&scene.worker).unwrap();
    scene.run("INSERT INTO t VALUES (0)").await;
    let leave = async {
        scene.run("INSERT INTO t VALUES (0)").await;
        scene.run("DROP MATERIALIZED VIEW total").await;
        scene.run("ALTER MATERIALIZED VIEW moved SET (pool = 'default')").await;
    };
    let (dropped, moved, ()) = tokio::join!(scene.ask("TABLE total"), scene.ask("TABLE moved"), leave);
    assert_eq!((dropped, moved), (Err("undefined_table".to_owned()), Ok(json!([[102]]))));
}

#[tokio::test(flavor = "multi_thread")]
async fn query_waits_for_stuck_pool() {
    let mut scene = Scene::new(TOTAL).await;
    scene.cluster.pause(&scene.worker).unwrap();
    scene.run("INSERT INTO t VALUES (0)").await;
    let leave = async {
        scene.run("INSERT INTO t VALUES (0)").await;
        scene.run("ALTER MATERIALIZED VIEW total SET (pool = 'default')").await;
    };
    // Once the move has ended, the silent pool is closed, which would also free the query.
    let query = async {
        assert_eq!(scene.ask("TABLE total").await, Ok(json!([[102]])));
        let workers = scene.client.status().await.unwrap().workers;
        assert!(workers.iter().any(|it| it.name == scene.worker && it.state != "down"), "{workers:?}");
    };
    tokio::join!(query, leave);
}

#[tokio::test(flavor = "multi_thread")]
async fn update_from_slow_pool_blocks_feed() {
    let mut scene = Scene::new(&format!(
        "{TOTAL}; CREATE TABLE orders (id INT PRIMARY KEY, n BIGINT) WITH (on_conflict = 'replace')"
    ))
    .await;
    scene.run("INSERT INTO orders VALUES (0, 0)").await;
    // It reads `total`, is slow enough to meet a conflict, and is then ready to lock its row.
    let slow = "UPDATE orders SET n = (SELECT * FROM total) + length(btrim(repeat('a', 30000 + n::int), repeat('é', 200000) || 'a'))
                WHERE id = 0";
    let client = scene.cluster.client_of("g1");
    let update = tokio::spawn(async move { client.sql(slow).await });
    let feed = "INSERT INTO orders SELECT n, n FROM generate_series(1, 300) n";
    scene.run(feed).await;
    scene.run(feed).await;
    scene.cluster.pause(&scene.worker).unwrap();
    // The coordinator would refuse a batch that has waited for a lock for 6 s.
    for _ in 0..50 {
        scene.run(feed).await;
    }
    scene.cluster.resume(&scene.worker).unwrap();
    let updated = soon("the update", update).await.unwrap().unwrap().epoch;
    assert_eq!(scene.client.select("SELECT n FROM orders WHERE id = 0", updated).await.unwrap().rows, [[100]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_waits_only_for_the_pools_that_it_reads() {
    let mut scene = Scene::new(TOTAL).await;
    scene.cluster.kill("w1").unwrap();
    assert_eq!(scene.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE total; TABLE total").await, json!([[100]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_pool_holds_swap_only_until_its_max_lag() {
    let mut scene = Scene::new(TOTAL).await;
    let request = scene.begin_in_frozen_pool("TRUNCATE t").await;
    scene.lose_pool().await;
    assert_eq!(soon("the reply", request).await.unwrap(), 400);
    assert_eq!(scene.run("CREATE MATERIALIZED VIEW v AS SELECT max(n) FROM t; TABLE v").await, json!([[100]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_pool_holds_build_only_until_its_max_lag() {
    let mut scene = Scene::new("INSERT INTO t SELECT generate_series(1, 300000)").await;
    let request = scene.begin_in_frozen_pool(TOTAL).await;
    scene.lose_pool().await;
    assert_eq!(scene.run("CREATE MATERIALIZED VIEW v AS SELECT max(n) FROM t; TABLE v").await, json!([[300_000]]));
    soon("the reply", request).await.unwrap();
    scene.restore_pool().await;
    assert_eq!(scene.run("ALTER MATERIALIZED VIEW total RESUME; TABLE total").await, json!([[300_100]]));
}

/// The stalled request is a plain `CREATE`, one in two pools, a replacement, and a script of several changes.
#[tokio::test(flavor = "multi_thread")]
async fn stalled_pool_holds_up_create_no_more() {
    let mut scene = Scene::new("CREATE TABLE u (n INT); INSERT INTO u VALUES (7); CREATE TABLE old (n INT)").await;
    let stalled = [
        TOTAL,
        "CREATE MATERIALIZED VIEW twice WITH (pool = 'adhoc,default') AS SELECT count(*) FROM t",
        "CREATE OR REPLACE MATERIALIZED VIEW total WITH (pool = 'adhoc') AS SELECT max(n) AS count FROM t",
        "CREATE MATERIALIZED VIEW least WITH (pool = 'adhoc') AS SELECT min(n) FROM t; TABLE old; DROP TABLE old",
    ];
    for (round, sql) in stalled.into_iter().enumerate() {
        let request = scene.begin_in_frozen_pool(sql).await;
        let create = format!("CREATE MATERIALIZED VIEW IF NOT EXISTS v{round} AS SELECT sum(n) FROM u");
        for gateway in ["g1", "g2"] {
            soon(&create, scene.cluster.client_of(gateway).sql(&create)).await.unwrap();
        }
        assert_eq!(scene.run(&format!("TABLE v{round}")).await, json!([[7]]));
        let replace = format!("CREATE OR REPLACE MATERIALIZED VIEW v{round} AS SELECT sum(n) + 1 AS sum FROM u");
        for change in [replace, format!("ALTER TABLE u ADD COLUMN c{round} INT")] {
            soon(&change, scene.client.sql(&change)).await.unwrap();
        }
        assert_eq!(scene.run(&format!("TABLE v{round}")).await, json!([[8]]));
        assert!(!request.is_finished(), "{sql}");
        scene.cluster.resume(&scene.worker).unwrap();
        assert_eq!(soon("the reply", request).await.unwrap(), 200, "{sql}");
    }
    assert_eq!(scene.run("SELECT * FROM total, twice, least").await, json!([[100, 100, 1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_that_one_pool_has_built_is_served_while_another_still_builds_it() {
    let mut scene = Scene::new("").await;
    let twice = "CREATE MATERIALIZED VIEW twice WITH (pool = 'adhoc,default') AS SELECT count(*) FROM t";
    let request = scene.begin_in_frozen_pool(twice).await;
    let (views, wait) = (["twice".into()], std::time::Duration::from_secs(60));
    let first = soon("a snapshot", scene.client.fetch(&views, None, wait)).await.unwrap();
    assert_eq!(scene.run("INSERT INTO t VALUES (0); TABLE twice").await, json!([[101]]));
    scene.cluster.resume(&scene.worker).unwrap();
    assert_eq!(soon("the reply", request).await.unwrap(), 200);
    scene.cluster.pause("w1").unwrap();
    assert_eq!(scene.run("TABLE twice").await, json!([[101]]));
    scene.cluster.resume("w1").unwrap();
    for gateway in ["g1", "g2"] {
        let client = scene.cluster.client_of(gateway);
        let news = soon("a delta", client.fetch(&views, Some(first[0].epoch()), wait)).await.unwrap();
        assert!(matches!(&news[..], [Message::Delta { views, .. }] if !views["twice"].put.is_empty()), "{news:?}");
        let problems = client.status().await.unwrap().problems.concat();
        assert!(!problems.contains("disagree"), "{problems}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resume_rebuilds_readers_over_a_retention_only_when_they_are_named() {
    let mut scene = Scene::new(&format!(
        "CREATE TABLE kept (n INT) WITH (retention = '1 day'); INSERT INTO kept VALUES (100); {TOTAL};
         CREATE MATERIALIZED VIEW reader WITH (pool = 'adhoc') AS SELECT n FROM kept JOIN total ON n = count"
    ))
    .await;
    scene.lose_pool().await;
    scene.restore_pool().await;
    assert_eq!(scene.run("ALTER MATERIALIZED VIEW total RESUME; TABLE total").await, json!([[100]]));
    assert_eq!(scene.ask("TABLE reader").await.unwrap_err(), "view_failed");
    assert_eq!(scene.client.status().await.unwrap().others["stopped_views"], json!(["reader"]));
    let twin = "CREATE MATERIALIZED VIEW twin WITH (pool = 'adhoc') AS SELECT n FROM kept JOIN total ON n = count";
    assert_eq!(scene.run(&format!("{twin}; TABLE twin")).await, json!([[100]]));
    assert_eq!(scene.run("ALTER MATERIALIZED VIEW reader RESUME; TABLE reader").await, json!([[100]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn moved_view_is_stopped_for_good_no_more_even_if_it_returns_at_once() {
    let twice = "CREATE MATERIALIZED VIEW twice WITH (pool = 'adhoc,default') AS SELECT count(*) FROM t";
    let mut scene = Scene::new(twice).await;
    scene.lose_pool().await;
    scene.restore_pool().await;
    for pool in ["default", "adhoc"] {
        scene.run(&format!("ALTER MATERIALIZED VIEW twice SET (pool = '{pool}')")).await;
    }
    assert_eq!(scene.run("TABLE twice").await, json!([[100]]));
}

/// Once no replay needs them, so that only a backfill meets the damage.
async fn damage_batches(scene: &Scene) {
    let written = scene.client.status().await.unwrap().sealed_epoch;
    let has_saved = |pool: &freshet_client::PoolStatus| pool.others["checkpoint_epoch"].as_u64() >= Some(written);
    until("the checkpoints", async || scene.client.status().await.unwrap().pools.iter().all(has_saved)).await;
    for segment in std::fs::read_dir(std::path::Path::new(&scene.cluster.layout().store).join("segments")).unwrap() {
        let path = segment.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[40] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_input_outlasts_its_resumed_view_no_more_nor_one_that_was_created_with_another() {
    let scene = Scene::new("CREATE TABLE beat (n INT)").await;
    damage_batches(&scene).await;
    scene.run("INSERT INTO beat VALUES (1)").await;
    let client = scene.cluster.client_of("g1");
    let both = "CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t; CREATE MATERIALIZED VIEW beats AS SELECT count(*) FROM beat";
    let create = tokio::spawn(async move { client.sql(both).await });
    until_problem(&scene.cluster, &["segments/"]).await;
    soon("the DROP", scene.client.sql("DROP MATERIALIZED VIEW v")).await.unwrap();
    _ = soon("the other view", create).await;
    until("its row", async || scene.client.sql("TABLE beats").await.is_ok()).await;
    assert_eq!(scene.run("TABLE beats").await, json!([[1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_input_outlasts_view_that_shared_a_join_no_more() {
    let scene = Scene::new(
        "CREATE TABLE f (k INT, a INT, b INT, c INT); CREATE TABLE d (k INT, x INT); CREATE TABLE beat (n INT);
         CREATE MATERIALIZED VIEW narrow AS SELECT max(a * x) FROM f JOIN d USING (k);
         INSERT INTO d SELECT k, 2 FROM generate_series(1, 100) k; COMMIT;
         INSERT INTO f SELECT k, 1, 1, 1 FROM generate_series(1, 100) k",
    )
    .await;
    damage_batches(&scene).await;
    scene.run("INSERT INTO beat VALUES (1)").await;
    let client = scene.cluster.client_of("g1");
    let both = "CREATE MATERIALIZED VIEW wide AS SELECT max(a * b * c * x) FROM f JOIN d USING (k);
                CREATE MATERIALIZED VIEW beats AS SELECT count(*) FROM beat";
    let create = tokio::spawn(async move { client.sql(both).await });
    until_problem(&scene.cluster, &["segments/"]).await;
    soon("the DROP", scene.client.sql("DROP MATERIALIZED VIEW wide")).await.unwrap();
    _ = soon("the other view", create).await;
    until("its row", async || scene.client.sql("TABLE beats").await.is_ok()).await;
    assert_eq!(scene.run("TABLE beats").await, json!([[1]]));
    assert_eq!(scene.run("INSERT INTO d VALUES (1, 5); TABLE narrow").await, json!([[5]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn drop_does_not_pass_damage_no_more() {
    let scene =
        Scene::new("CREATE TABLE beat (n INT); CREATE MATERIALIZED VIEW beats AS SELECT count(*) FROM beat").await;
    damage_batches(&scene).await;
    for (drop, beats) in [("DROP MATERIALIZED VIEW v", 1), ("DROP TABLE t CASCADE", 2)] {
        let client = scene.cluster.client_of("g1");
        let create =
            tokio::spawn(async move { client.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t").await });
        until_problem(&scene.cluster, &["segments/"]).await;
        soon(drop, scene.client.sql(drop)).await.unwrap();
        until("the problem's end", async || scene.client.status().await.unwrap().problems.is_empty()).await;
        assert_eq!(scene.run("INSERT INTO beat VALUES (1); TABLE beats").await, json!([[beats]]));
        create.abort();
    }
}
