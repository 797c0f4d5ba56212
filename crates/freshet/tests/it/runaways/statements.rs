//! No statement waits for good for a view that spins, and one that is refused leaves nothing behind.

use futures::future::join_all;

use super::*;

const SPIN: &str = "INSERT INTO t VALUES (1, 900000)";

impl Scene {
    /// With the keyed table `t`, and `views` over it.
    async fn with_views(cpu_limit: &str, views: &str) -> Scene {
        let mut scene = Scene::new(1, "1GiB", cpu_limit).await;
        scene.run(&format!("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); INSERT INTO t VALUES (2, 2); {views}")).await;
        scene
    }

    async fn until_behind(&self, view: &str) {
        let is_behind = |fork: &Value| {
            fork["views"].as_array().unwrap().contains(&json!(view)) && fork["lag_ms"].as_u64() > Some(1000)
        };
        self.until("the view is behind in a fork", |status| forks(status).any(is_behind)).await;
    }
}

#[tokio::test]
async fn whatever_needs_a_stuck_fork_is_refused_whole_and_names_its_view() {
    let views = format!(
        "CREATE MATERIALIZED VIEW cheap AS SELECT * FROM t;
         CREATE MATERIALIZED VIEW costly AS SELECT id, max({SLOW}) AS x FROM cheap GROUP BY id;
         CREATE TABLE kept (n INT) WITH (retention = '1 hour'); INSERT INTO kept VALUES (900000);
         CREATE TABLE other (n INT); INSERT INTO other VALUES (900000); CREATE MATERIALIZED VIEW v AS SELECT max(n) FROM other;
         CREATE TABLE sizes (n INT); CREATE MATERIALIZED VIEW moved AS SELECT max({SLOW}) FROM sizes"
    );
    let mut scene = Scene::with_views("400ms", &views).await;
    scene.cluster.add_to_pool("adhoc").unwrap();
    scene.cluster.settle().await.unwrap();
    // A backfill of one step may end in the log before its fork has computed that.
    for _ in 0..10 {
        scene.run("INSERT INTO kept SELECT 1 FROM generate_series(1, 10000)").await;
    }
    scene.run(&format!("{SPIN}; INSERT INTO sizes VALUES (900000)")).await;
    scene.run(&format!("CREATE MATERIALIZED VIEW unbuilt AS SELECT max({SLOW}) AS x FROM kept")).await;
    scene.until_behind("unbuilt").await;

    let replace = format!("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT max({SLOW}) FROM other");
    let requests = [
        (&*replace, "v"),
        (
            "CREATE OR REPLACE MATERIALIZED VIEW cheap AS SELECT * FROM t WHERE id < 2; INSERT INTO beat VALUES (1)",
            "costly",
        ),
        ("ALTER MATERIALIZED VIEW moved SET (pool = 'adhoc')", "moved"),
        ("ALTER TABLE kept SET (retention = '7 days'); CREATE TABLE extra (n INT)", "unbuilt"),
        ("CREATE INDEX ON unbuilt (x)", "unbuilt"),
    ];
    let answers = timeout(WAIT_MAX, join_all(requests.map(|(sql, _)| scene.client.sql(sql)))).await.unwrap();
    for ((sql, view), answer) in requests.into_iter().zip(answers) {
        let Err(Error::Refused { refusal, .. }) = answer else { panic!("{sql} got {answer:?}") };
        assert_eq!(refusal.code, "pool_too_far_behind", "{sql}");
        assert!(refusal.message.ends_with(&format!("behind with \"{view}\"")), "{sql}: {refusal}");
    }
    scene.until("only the three views spin", |status| forks(status).count() == 3).await;
    assert_eq!(scene.forked().await, ["costly", "moved", "unbuilt"]);
    scene.run("DROP MATERIALIZED VIEW costly, moved, unbuilt; CREATE TABLE extra (n INT)").await;
    assert_eq!(scene.run("SELECT count(*), max(max) FROM cheap, v").await, json!([[2, 900_000]]));
}

#[tokio::test]
async fn a_new_reader_or_index_of_a_forked_view_and_a_repeated_create_do_not_wait_for_its_fork() {
    let create =
        format!("CREATE MATERIALIZED VIEW IF NOT EXISTS costly AS SELECT id, max({SLOW}) AS x FROM t GROUP BY id");
    let reader = "CREATE MATERIALIZED VIEW IF NOT EXISTS reader AS SELECT max(x) FROM costly;
        CREATE INDEX IF NOT EXISTS by_x ON costly (x)";
    let mut scene = Scene::with_views("400ms", &create).await;
    scene.run(SPIN).await;
    scene.until_behind("costly").await;
    for sql in [&create, reader, reader, "DELETE FROM t WHERE id = 1", "ALTER MATERIALIZED VIEW costly RESUME"] {
        scene.run(sql).await;
    }
    assert_eq!(scene.run("SELECT max, id FROM reader, costly WHERE x = 2").await, json!([[2, 2]]));
}

#[tokio::test]
async fn a_policy_and_a_correction_do_not_wait_for_a_replacement_that_spins() {
    let mut scene = Scene::with_views("400ms", "CREATE MATERIALIZED VIEW v AS SELECT max(n) AS x FROM t").await;
    scene.run(SPIN).await;
    let (client, spinning) =
        (scene.cluster.client(), format!("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT max({SLOW}) AS x FROM t"));
    let first = tokio::spawn(async move { client.sql(&spinning).await });
    scene.until("it is forked off", |status| forks(status).next().is_some()).await;
    scene.run("CREATE POLICY small ON v USING (x < 5)").await;
    scene.run("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT min(n) AS x FROM t").await;
    let refusal = first.await.unwrap().unwrap_err().to_string();
    assert!(refusal.contains("a later request has given \"v\" another query"), "{refusal}");
    assert_eq!(scene.run("DROP POLICY small ON v; TABLE v").await, json!([[2]]));
}

#[tokio::test]
async fn cheap_replacement_of_spinner_is_stopped_no_more() {
    let groups = "(SELECT id % 7 AS g, count(DISTINCT id) AS ids FROM t GROUP BY 1) groups";
    let view =
        format!("CREATE MATERIALIZED VIEW v AS SELECT g FROM {groups}, (SELECT max({SLOW}) FROM t) s WHERE max > ids");
    let mut scene = Scene::with_views("8s", &view).await;
    scene.send("t", "id,n\n1,900000\n".into(), WAIT_MAX).await.unwrap();
    let cheap = format!(
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT g FROM {groups}, (SELECT min(id) FROM t) s WHERE min <= ids;
         INSERT INTO beat VALUES (1)"
    );
    scene.epoch = scene.client.sql(&cheap).await.unwrap().epoch;
    assert_eq!(scene.run("SELECT g, count FROM v, beats ORDER BY 1").await, json!([[1, 1], [2, 1]]));
}

#[tokio::test]
async fn a_view_that_was_to_share_a_spinners_state_is_built_although_its_gateway_has_died() {
    let groups = "(SELECT id % 7 AS g, count(DISTINCT id) AS ids FROM t GROUP BY 1) groups";
    let view =
        format!("CREATE MATERIALIZED VIEW v AS SELECT g FROM {groups}, (SELECT max({SLOW}) FROM t) s WHERE max > ids");
    let mut scene = Scene::with_views("400ms", &view).await;
    scene.cluster.kill("w1").unwrap();
    scene.send("t", "id,n\n1,900000\n".into(), WAIT_MAX).await.unwrap();
    let sharer = format!(
        "CREATE MATERIALIZED VIEW sharer AS SELECT g FROM {groups}, (SELECT min(id) FROM t) s WHERE min <= ids"
    );
    tokio::select! {
        answer = scene.client.sql(&sharer) => panic!("it got {answer:?} without a worker"),
        _ = scene.until("it is in the catalog", |status| status.teams[0].views == 3) => {}
    }
    scene.cluster.kill("g1").unwrap();
    for node in ["g1", "w1"] {
        scene.cluster.restart(node).unwrap();
    }
    let rows = async {
        loop {
            match scene.client.select("SELECT g FROM sharer ORDER BY 1", scene.epoch).await {
                Ok(answer) => return json!(answer.rows),
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    };
    assert_eq!(timeout(WAIT_MAX, rows).await.expect("it is resumed"), json!([[1], [2]]));
}
