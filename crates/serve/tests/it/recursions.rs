//! `WITH RECURSIVE` over tables. `crates/freshet/tests/it/scripts/interleavings.py` compares it with PostgreSQL in transactions.

use crate::sessions::Scene;

/// Each unit is in the one with half its number.
const UNITS: &str = "CREATE TABLE units (id INT PRIMARY KEY, holder INT, kg INT); CREATE INDEX ON units (holder);
    CREATE TABLE scans (unit INT);
    INSERT INTO units SELECT n, nullif(n / 2, 0), n % 7 FROM generate_series(1, 4095) n; INSERT INTO scans VALUES (9), (9), (20)";

fn below(root: &str) -> String {
    format!(
        "WITH RECURSIVE t (id, kg, depth) AS (SELECT id, kg, 0 FROM units WHERE id = {root}
            UNION ALL SELECT u.id, u.kg, depth + 1 FROM t JOIN units u ON u.holder = t.id)"
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recursion_reads_tables_with_its_readers_rights() {
    let scene = Scene::start(UNITS).await;
    let link = scene.administrator().await;
    let totals = format!("{} SELECT count(*), max(depth), sum(kg) FROM t", below("1"));
    link.gets(&totals, "4095,11,12285").await;
    link.gets(&format!("{} SELECT depth FROM t JOIN scans ON unit = id", below("2")), "2 2 3").await;
    link.gets(&format!("{} SELECT count(*) FROM t", below("0")), "0").await;
    let holders = "WITH RECURSIVE up AS (SELECT unit AS id FROM scans UNION SELECT holder FROM units JOIN up USING (id)),
        down (id) AS (SELECT max(id) FROM up UNION ALL SELECT u.id FROM units u, down d WHERE u.holder = d.id AND u.id < 82)
        SELECT (SELECT count(id) FROM up), id FROM down";
    link.gets(holders, "7,20 7,40 7,41 7,80 7,81").await;
    let prepared = link.0.prepare(&format!("{} SELECT count(*) FROM t", below("$1"))).await.unwrap();
    for (root, count) in [(512, 7), (3, 2047)] {
        assert_eq!(link.0.query_one(&prepared, &[&root]).await.unwrap().get::<_, i64>(0), count);
    }
    link.gets(&format!("BEGIN; DELETE FROM units WHERE id = 2; {totals}; ROLLBACK"), "2048,11,6142").await;
    link.gets(&format!("{} INSERT INTO scans SELECT id FROM t", below("1")), "0A000").await;
    link.gets(&format!("CREATE MATERIALIZED VIEW v AS {totals}"), "0A000").await;

    link.run("CREATE POLICY small ON units USING (id <> 3 AND id < 8)").await;
    let ann = scene.connect(&scene.token("ann", &["units"], &[]).await).await;
    ann.gets(&totals, "4,2,12").await;
    ann.gets(holders, "42501").await;
    assert!(ann.0.prepare(holders).await.is_err());

    link.run("DELETE FROM units WHERE id > 2; UPDATE units SET holder = 2 WHERE id = 1").await;
    link.gets(&totals, "54001").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_recursions_of_one_statement_are_kept_apart() {
    let scene = Scene::start(
        "CREATE TABLE legs (a INT, b INT); INSERT INTO legs VALUES (1, 2), (1, 3), (2, 4), (3, 4), (4, 5)",
    )
    .await;
    let link = scene.administrator().await;
    let count = |union: &str| {
        format!(
            "(WITH RECURSIVE r (n) AS (SELECT 1 {union} SELECT b FROM r JOIN legs ON a = n) SELECT count(*) FROM r)"
        )
    };
    link.gets(&format!("SELECT {}, {}, {}", count("UNION"), count("UNION ALL"), count("UNION")), "5,7,5").await;

    // The second would fail, or never end, if the first had no rows.
    let reached = "WITH RECURSIVE r (n) AS (SELECT min(a) FROM legs UNION SELECT b FROM r JOIN legs ON a = n)";
    let shares = "s (m) AS (SELECT 100 / count(*) FROM r UNION ALL SELECT m + 1 FROM s WHERE m < 22)";
    link.gets(&format!("{reached}, {shares} TABLE s"), "20 21 22").await;
    let until = "s (m) AS (SELECT 1 UNION ALL SELECT m + 1 FROM s WHERE m NOT IN (SELECT n + 2 FROM r))";
    link.gets(&format!("{reached}, {until} TABLE s"), "1 2 3").await;
}

/// Each transaction hangs one subtree somewhere else, so all units are always below the first.
#[tokio::test(flavor = "multi_thread")]
async fn all_steps_of_a_recursion_read_one_epoch() {
    let scene = Scene::start(UNITS).await;
    let (link, writer) = (scene.administrator().await, scene.administrator().await);
    let write = async {
        for holder in [1, 4000].into_iter().cycle() {
            writer.run(&format!("UPDATE units SET holder = {holder} WHERE id = 16")).await;
        }
    };
    let read = async {
        for _ in 0..20 {
            link.gets(&format!("{} SELECT count(*), count(DISTINCT id) FROM t", below("1")), "4095,4095").await;
        }
    };
    tokio::select! {
        () = write => unreachable!(),
        () = read => {}
    }
}
