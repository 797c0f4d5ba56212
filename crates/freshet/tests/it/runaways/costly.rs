//! An epoch that is only large or costly gets no view stopped, and costs no acknowledged row.

use super::*;

const BRIEF: &str = "CREATE TABLE t (id INT, n INT) WITH (retention = '1 second')";

/// The batch takes many times the limit.
#[tokio::test]
async fn a_batch_of_costly_rows_stops_no_view_over_a_retention() {
    let mut scene = Scene::new(1, "1GiB", "1s").await;
    let view = "CREATE MATERIALIZED VIEW v AS SELECT sum(length(md5(repeat(md5(id::text), n))))::bigint FROM t";
    scene.run(&format!("{BRIEF}; {view}")).await;
    scene.run("INSERT INTO t SELECT generate_series(1, 8000), 6000").await;
    assert_eq!(scene.stops().await, [""; 0]);
    assert_eq!(scene.run("SELECT * FROM v").await, json!([[32 * 8000]]));
}

#[tokio::test]
async fn a_batch_of_rows_that_grow_wide_stops_no_view_over_a_retention() {
    let mut scene = Scene::with_disk(1, "32MiB", "4GiB", "1h").await;
    scene.run(&format!("{BRIEF}; CREATE MATERIALIZED VIEW v AS SELECT repeat('x', n) AS text FROM t")).await;
    scene.run("INSERT INTO t SELECT generate_series(1, 4000), 40000").await;
    assert_eq!(scene.stops().await, [""; 0]);
}

/// The join itself tests the pairs, and emits none of them.
#[tokio::test]
async fn a_costly_join_condition_stops_no_view_over_a_retention() {
    let mut scene = Scene::new(1, "1GiB", "500ms").await;
    scene
        .run(&format!(
            "{BRIEF}; CREATE TABLE rules (id INT, salt TEXT); CREATE MATERIALIZED VIEW v AS SELECT count(*), count(salt) AS met
             FROM t LEFT JOIN rules ON t.id = rules.id AND md5(repeat(salt || t.n, 20000)) = ''"
        ))
        .await;
    scene.run("INSERT INTO rules SELECT n, md5(n::text) FROM generate_series(1, 2000) n").await;
    scene.run("INSERT INTO t SELECT generate_series(1, 2000), 1").await;
    assert_eq!(scene.stops().await, [""; 0]);
    assert_eq!(scene.run("SELECT * FROM v").await, json!([[2000, 0]]));
}

/// In smaller batches, the same rows would be well within the limit.
#[tokio::test]
async fn a_batch_whose_rows_each_join_thousands_stops_no_view_over_a_retention() {
    let mut scene = Scene::new(1, "1GiB", "500ms").await;
    scene
        .run(&format!(
            "{BRIEF}; CREATE TABLE rules (n INT, x INT);
             CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t JOIN rules USING (n) WHERE (id + x) % 10 = 0"
        ))
        .await;
    scene.run("INSERT INTO rules SELECT 1, generate_series(1, 2000)").await;
    scene.run("INSERT INTO t SELECT generate_series(1, 15000), 1").await;
    assert_eq!(scene.stops().await, [""; 0]);
    assert_eq!(scene.run("SELECT * FROM v").await, json!([[15_000 * 200]]));
}

#[tokio::test]
async fn an_exploding_join_is_forked_off_although_its_condition_rejects_every_pair() {
    let mut scene = Scene::new(1, "1GiB", "500ms").await;
    let view =
        "CREATE MATERIALIZED VIEW v AS SELECT count(b.id) FROM t a LEFT JOIN t b ON a.n = b.n AND a.id + b.id < 0";
    scene.run(&format!("{BRIEF}; {view}")).await;
    scene.run("INSERT INTO t SELECT generate_series(1, 50000), 1").await;
    assert_eq!(scene.forked().await, ["v"]);
}

#[tokio::test]
async fn a_view_over_a_retention_is_forked_off_if_one_row_is_too_much_for_it() {
    let mut scene = Scene::with_disk(2, "64MiB", "4GiB", "500ms").await;
    scene
        .run(&format!(
            "{BRIEF}; CREATE MATERIALIZED VIEW slow AS SELECT sum({SLOW}) FROM t;
             CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM t"
        ))
        .await;
    scene.run("INSERT INTO t SELECT 1, CASE n WHEN 5000 THEN 900000 ELSE 1 END FROM generate_series(1, 9999) n").await;
    assert_eq!(scene.forked().await, ["slow"]);
    assert_eq!(scene.run("SELECT * FROM counted").await, json!([[9999]]));
}

/// Each row is within the limit, and all of them would take many minutes.
#[tokio::test]
async fn so_it_is_if_it_spins_on_every_row() {
    let mut scene = Scene::new(1, "1GiB", "2s").await;
    let hashes = ["a", "b", "c", "d"].map(|salt| format!("md5(repeat(md5('{salt}' || id), n))")).join(" || ");
    scene.run(&format!("{BRIEF}; CREATE MATERIALIZED VIEW v AS SELECT max({hashes}) FROM t")).await;
    scene.run("INSERT INTO t SELECT generate_series(1, 100000), 20000").await;
    assert_eq!(scene.forked().await, ["v"]);
}

#[tokio::test]
async fn so_it_is_if_one_edit_makes_it_spin_on_each_stored_row() {
    let mut scene = Scene::new(1, "1GiB", "2s").await;
    let hashes = ["a", "b", "c", "d"].map(|salt| format!("md5(repeat(md5('{salt}' || id), size))")).join(" || ");
    scene
        .run(&format!(
            "{BRIEF}; CREATE TABLE sizes (n INT PRIMARY KEY, size INT);
             CREATE MATERIALIZED VIEW v AS SELECT max({hashes}) FROM t JOIN sizes USING (n)"
        ))
        .await;
    scene.run("INSERT INTO t SELECT generate_series(1, 100000), 1").await;
    scene.run("INSERT INTO sizes VALUES (1, 20000)").await;
    assert_eq!(scene.forked().await, ["v"]);
}

#[tokio::test]
async fn a_view_over_a_retention_is_stopped_if_one_row_takes_too_much_memory() {
    let mut scene = Scene::with_disk(1, "64MiB", "4GiB", "1h").await;
    let view = "CREATE MATERIALIZED VIEW v AS SELECT copy, repeat('x', n) FROM t, generate_series(1, id) copy";
    scene.run(&format!("{BRIEF}; {view}")).await;
    scene.run("INSERT INTO t VALUES (200000, 10000)").await;
    assert_eq!(scene.stops().await, ["v out_of_memory"]);
}

/// The kernel kills the workers long before they have used their budget.
#[tokio::test]
async fn so_it_is_if_they_die_within_their_budget() {
    let mut scene = Scene::new(1, "64GiB", "1h").await;
    scene.run(&format!("{BRIEF}; CREATE MATERIALIZED VIEW v AS SELECT id, repeat('x', n) FROM t")).await;
    scene.run("INSERT INTO t SELECT generate_series(1, 20000), 100000").await;
    scene.kill_large_workers_until_a_stop(400).await;
    assert_eq!(scene.stops().await, ["v worker_died"]);
}

/// The text of one batch does not fit in the worker, although the view keeps none of it.
#[tokio::test]
async fn flood_stops_small_view_never_since_it_is_tried_in_small_steps() {
    let mut scene = Scene::new(1, "32MiB", "1h").await;
    let view = "CREATE MATERIALIZED VIEW v AS SELECT sum(length(md5(repeat('x', n))))::bigint FROM t";
    scene.run(&format!("CREATE TABLE t (id INT, n INT); {view}")).await;
    scene.run("INSERT INTO t SELECT n, 60000 + n FROM generate_series(1, 4000) n").await;
    assert_eq!(scene.stops().await, [""; 0]);
    assert_eq!(scene.run("SELECT * FROM v").await, json!([[32 * 4000]]));
}

#[tokio::test]
async fn delete_stops_table_at_most_until_it_is_resumed_and_never_under_a_view_over_a_retention() {
    let mut scene = Scene::with_disk(1, "32MiB", "4GiB", "1h").await;
    let joined = "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t JOIN joined USING (id)";
    let table = |name| format!("CREATE TABLE {name} (id INT PRIMARY KEY, body TEXT)");
    scene.run(&format!("{BRIEF}; {}; {}; {joined}", table("joined"), table("alone"))).await;
    scene.run("INSERT INTO t VALUES (0, 0), (1, 0)").await;
    for table in ["joined", "alone"] {
        for part in 0..16 {
            let ids = format!("generate_series({part} * 500, {part} * 500 + 499) id");
            scene.run(&format!("INSERT INTO {table} SELECT id, repeat(md5(id::text), 600) FROM {ids}")).await;
        }
        let keys: String = (1..8000).map(|id| format!("{id}\n")).collect();
        let batch = Batch { delete: true, ..Batch::new(table, Format::Csv, format!("id\n{keys}")) };
        scene.epoch = scene.client.ingest(table, 1, &batch, WAIT_MAX).await.unwrap().epoch;
        assert!(scene.stops().await.iter().all(|stop| stop == "alone out_of_memory"));
    }
    scene.run("ALTER TABLE alone RESUME").await;
    assert_eq!(scene.run("SELECT (SELECT count(*) FROM alone), * FROM v").await, json!([[1, 1]]));
}

#[tokio::test]
async fn self_joined_batch_passes_memory_never() {
    let mut scene = Scene::with_disk(1, "48MiB", "4GiB", "1h").await;
    scene
        .run(
            "CREATE TABLE pings (kind INT) WITH (retention = '1 hour'); CREATE TABLE styles (kind INT PRIMARY KEY, size INT);
             CREATE MATERIALIZED VIEW v AS SELECT count(*), count(p.kind) AS pinged
             FROM styles s JOIN styles t ON s.kind = t.kind + 1 LEFT JOIN pings p ON p.kind = s.size",
        )
        .await;
    let rows: String = (0..3_000_000).map(|kind| format!("{kind},0\n")).collect();
    within_budget(scene.cluster.process_id("w1").unwrap(), 48, async {
        scene.send("styles", format!("kind,size\n{rows}"), WAIT_MAX).await.unwrap();
        assert_eq!(scene.run_once_computed("SELECT * FROM v").await, json!([[2_999_999, 0]]));
    })
    .await;
}

/// A percentile, a window and a join each have all rows under one key.
#[tokio::test]
async fn large_sort_passes_memory_never() {
    for query in [
        "SELECT count(*) + length(percentile_disc(0.5) WITHIN GROUP (ORDER BY body)) - 182 FROM texts",
        "SELECT count(before) + 1 FROM (SELECT lag(id) OVER (ORDER BY body) AS before FROM texts) lagged",
        "SELECT count(*) FROM texts JOIN limits ON limits.part = texts.part AND texts.body < limits.body",
    ] {
        let mut scene = Scene::with_disk(1, "32MiB", "8GiB", "1h").await;
        scene
            .run(&format!(
                "CREATE TABLE t (id INT); CREATE TABLE limits (part INT, body TEXT); INSERT INTO limits VALUES (0, 'y');
                 CREATE MATERIALIZED VIEW v AS
                 WITH texts AS (SELECT id, id * 0 AS part, repeat('x', 150) || md5(id::text) AS body FROM t) {query}"
            ))
            .await;
        within_budget(scene.cluster.process_id("w1").unwrap(), 32, async {
            scene.run("INSERT INTO t SELECT generate_series(1, 1000000)").await;
            assert_eq!(scene.run_once_computed("SELECT * FROM v").await, json!([[1_000_000]]));
        })
        .await;
    }
}

/// The view is over a retention, so it could not be built again.
#[tokio::test]
async fn a_spoiled_swap_file_changes_no_answer_and_stops_no_view() {
    let mut scene = Scene::with_disk(1, "32MiB", "4GiB", "1h").await;
    let worker = scene.cluster.process_id("w1").unwrap();
    let is_swap_file = |path: &std::path::PathBuf| {
        let is_unnamed = std::fs::read_link(path).is_ok_and(|it| it.to_string_lossy().ends_with("(deleted)"));
        is_unnamed && path.is_file()
    };
    let files = std::fs::read_dir(format!("/proc/{worker}/fd")).unwrap();
    let path = files.map(|entry| entry.unwrap().path()).find(is_swap_file).expect("it has a swap file");
    let file = std::fs::File::options().write(true).open(path).unwrap();
    let spoil = async {
        loop {
            file.set_len(0).unwrap();
            sleep(Duration::from_millis(2)).await;
        }
    };
    let work = async {
        scene
            .run(
                "CREATE TABLE t (id INT) WITH (retention = '1 hour');
                 CREATE MATERIALIZED VIEW padded AS SELECT id, lpad(id::text, 600) AS body FROM t;
                 CREATE MATERIALIZED VIEW v AS SELECT count(DISTINCT body), sum(length(body)) FROM padded",
            )
            .await;
        scene.run("INSERT INTO t SELECT generate_series(1, 200000)").await;
        assert_eq!(scene.run_once_computed("SELECT * FROM v").await, json!([[200_000, 600 * 200_000]]));
        assert_eq!(scene.stops().await, [""; 0]);
    };
    tokio::select! {
        () = spoil => {}
        () = work => {}
    }
    let environment = std::fs::read(format!("/proc/{worker}/environ")).unwrap();
    assert!(String::from_utf8_lossy(&environment).contains("FRESHET_NO_SWAP"), "it has not started afresh");
}

#[tokio::test]
async fn batch_outgrows_worker_never() {
    let mut scene = Scene::with_disk(1, "48MiB", "4GiB", "1h").await;
    scene.run("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)").await;
    let rows: String = (0..5_000_000).map(|id| format!("{id},0,0\n")).collect();
    within_budget(scene.cluster.process_id("w1").unwrap(), 48, async {
        scene.send("t", format!("id,a,b\n{rows}"), WAIT_MAX).await.unwrap();
        assert_eq!(scene.stops().await, [""; 0]);
        assert_eq!(scene.run("SELECT count(*) FROM t").await, json!([[5_000_000]]));
    })
    .await;
}
