//! Transactions lose no update, and a snapshot is one.

use crate::sessions::{Link, Scene};

const SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";
const STOCK: &str =
    "CREATE TABLE stock (item INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); INSERT INTO stock VALUES (1, 10);
    CREATE MATERIALIZED VIEW shelf AS TABLE stock";
const HOLDS: &str =
    "CREATE TABLE holds (id INT PRIMARY KEY, ends TIMESTAMPTZ) WITH (on_conflict = 'replace', ttl_expiration_expression = 'ends');
    CREATE MATERIALIZED VIEW held AS SELECT count(*) FROM holds";

async fn two_sessions(ddl: &str) -> (Scene, Link, Link) {
    let scene = Scene::start(ddl).await;
    let (one, other) = (scene.administrator().await, scene.administrator().await);
    (scene, one, other)
}

/// Begins a transaction whose statements give `expected` while a hold lasts, and waits until that has expired.
async fn outlast_a_hold(one: &Link, other: &Link, statements: &str, expected: &str) {
    for seconds in 1.. {
        other.run(&format!("INSERT INTO holds VALUES (1, now() + INTERVAL '{seconds} seconds')")).await;
        if one.ask(statements).await == expected {
            break;
        }
        one.run("ROLLBACK").await;
    }
    other.comes_to_get("TABLE held", "0").await;
}

/// Also `repeatable_read_overwrites_update_after_copy`.
#[tokio::test(flavor = "multi_thread")]
async fn repeatable_read_overwrites_update() {
    let (_scene, one, other) = two_sessions(STOCK).await;
    for copies in [false, true] {
        one.run(SNAPSHOT).await;
        let written =
            if copies { one.copy("stock", "1\t0\n").await } else { one.ask("INSERT INTO stock VALUES (1, 0)").await };
        assert_eq!(written, "");
        other.run("UPDATE stock SET n = n + 1").await;
        one.gets("COMMIT", "40001").await;
    }
    other.gets("TABLE stock", "1,12").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repeatable_read_loses_update_through_view() {
    let (scene, _, other) = two_sessions(STOCK).await;
    let app = scene.connect(&scene.token("app", &["shelf"], &["stock"]).await).await;
    for (n, security) in [(10, "DISABLE"), (11, "ENABLE")] {
        other.run(&format!("ALTER TABLE stock {security} ROW LEVEL SECURITY")).await;
        app.gets(&format!("{SNAPSHOT}; SELECT n FROM shelf; INSERT INTO stock VALUES (1, {n} + 5)"), &n.to_string())
            .await;
        other.run("UPDATE stock SET n = n + 1").await;
        app.gets("COMMIT", "40001").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_update_from_a_view_is_checked_after_a_write_of_the_whole_row() {
    let (_scene, one, other) = two_sessions(STOCK).await;
    one.run("BEGIN; INSERT INTO stock VALUES (1, 0); UPDATE stock SET n = shelf.n + 1 FROM shelf").await;
    other.run("UPDATE stock SET n = n + 1").await;
    one.gets("COMMIT", "40001").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_updates_of_one_row_both_commit() {
    let (scene, one, other) = two_sessions(STOCK).await;
    let other_rows: String = (2..2000).map(|item| format!("{item},0\n")).collect();
    for (others, commit) in [
        ("UPDATE stock SET n = n WHERE item = 1", "40001"),
        ("UPDATE stock SET n = -n WHERE item = 1; COMMIT; UPDATE stock SET n = -n WHERE item = 1", "40001"),
        ("UPDATE stock SET n = n", "40001"),
        ("UPDATE stock SET n = n WHERE item > 1", ""),
        ("INSERT INTO stock SELECT generate_series(1, 20000), 10", "40001"),
    ] {
        one.run(&format!("{SNAPSHOT}; UPDATE stock SET n = n WHERE item = 1")).await;
        other.run(others).await;
        assert_eq!(
            scene.cluster.post(0, "/v1/tables/stock/rows", "text/csv", format!("item,n\n{other_rows}")).await.0,
            200
        );
        assert_eq!(one.ask("COMMIT").await, commit, "{others}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn update_revives_expired_row() {
    let (_scene, one, other) = two_sessions(HOLDS).await;
    for extend in [
        "UPDATE holds SET ends = NULL",
        "INSERT INTO holds VALUES (1, '2001-01-01') ON CONFLICT (id) DO UPDATE SET ends = NULL",
    ] {
        outlast_a_hold(&one, &other, &format!("BEGIN; {extend}; TABLE holds"), "1,NULL").await;
        one.gets("COMMIT", "40001").await;
    }
    other.run("INSERT INTO holds VALUES (1, now() + INTERVAL '1 day')").await;
    one.gets(
        "BEGIN; UPDATE holds SET ends = ends + INTERVAL '1 day'; COMMIT; UPDATE holds SET ends = NULL; TABLE held",
        "1",
    )
    .await;
    one.run("BEGIN; UPDATE holds SET ends = '3000-01-01'").await;
    other.run("ALTER TABLE holds SET (ttl_expiration_expression = $$coalesce(ends, '2001-01-01Z')$$)").await;
    other.comes_to_get("TABLE held", "0").await;
    one.gets("COMMIT", "40001").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_sees_row_past_its_expiry() {
    let (_scene, one, _) = two_sessions(&format!("{HOLDS}; INSERT INTO holds VALUES (1, NULL)")).await;
    one.run("BEGIN; INSERT INTO holds VALUES (1, '2001-01-01'), (2, '2001-01-01'), (3, '3001-01-01'), (4, NULL)").await;
    one.gets("SELECT id FROM holds", "3 4").await;
    one.gets("SELECT count(*) FROM holds WHERE id IN (1, 2, 3)", "1").await;
}

/// Also `snapshot_loses_expired_row_after_restart`: a new column, like a restart, has the table read at a newer epoch.
#[tokio::test(flavor = "multi_thread")]
async fn snapshot_loses_expired_rows() {
    let (_scene, one, other) = two_sessions(HOLDS).await;
    outlast_a_hold(&one, &other, &format!("{SNAPSHOT}; TABLE held; SAVEPOINT s"), "1").await;
    other.run("CREATE TABLE unrelated (n INT)").await;
    one.gets("TABLE held", "1").await;
    other.run("ALTER TABLE holds ADD note TEXT; CREATE MATERIALIZED VIEW later AS TABLE held").await;
    one.gets("SELECT id FROM holds", "40001").await;
    one.gets("ROLLBACK TO s; TABLE later", "40001").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unrelated_ddl_fails_snapshot() {
    let (_scene, one, other) = two_sessions(STOCK).await;
    let copy = "CREATE SCHEMA green; CREATE MATERIALIZED VIEW green.shelf AS TABLE stock";
    other
        .run(&format!(
            "{copy}; COMMIT; DROP MATERIALIZED VIEW shelf; CREATE MATERIALIZED VIEW shelf AS SELECT n FROM stock"
        ))
        .await;
    one.gets(&format!("{SNAPSHOT}; TABLE shelf"), "10").await;
    for ddl in [
        "COMMENT ON TABLE stock IS 'a note'",
        "CREATE VIEW v AS TABLE stock",
        "DROP VIEW v",
        "CREATE INDEX ON shelf (n)",
    ] {
        other.run(&format!("{ddl}; UPDATE stock SET n = n + 1")).await;
        one.gets("SELECT n FROM shelf WHERE n = 10; TABLE green.shelf", "1,10 10").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_follows_newer_membership() {
    let policy = "CREATE TABLE staff (item INT PRIMARY KEY); INSERT INTO staff VALUES (1);
        CREATE POLICY own ON shelf USING (item IN (SELECT item FROM staff))";
    let (scene, _, other) = two_sessions(&format!("{STOCK}; {policy}")).await;
    let ann = scene.connect(&scene.token("ann", &["*"], &[]).await).await;
    ann.gets(&format!("{SNAPSHOT}; TABLE shelf"), "1,10").await;
    other.run("CREATE TABLE later (n INT); DELETE FROM staff").await;
    ann.gets("TABLE shelf", "1,10").await;
    ann.gets("SELECT n FROM shelf UNION TABLE later", "40001").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_reads_replaced_plain_view() {
    let (_scene, one, other) =
        two_sessions(&format!("{STOCK}; CREATE VIEW a AS SELECT 0 AS n; CREATE VIEW b AS TABLE a")).await;
    for (n, statement) in ["TABLE a", "TABLE b", "UPDATE stock SET n = (TABLE b)"].into_iter().enumerate() {
        one.gets(&format!("{SNAPSHOT}; TABLE b"), &n.to_string()).await;
        other.run(&format!("CREATE OR REPLACE VIEW a AS SELECT {n} + 1 AS n")).await;
        one.gets(statement, "40001").await;
        one.run("ROLLBACK").await;
    }
    one.gets(&format!("{SNAPSHOT}; TABLE b; CREATE OR REPLACE VIEW a AS SELECT 9 AS n; TABLE b"), "3 9").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn on_conflict_tests_the_proposed_row() {
    let table = "CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL CHECK (n > 0)); INSERT INTO t VALUES (1, 1)";
    let (_scene, one, _) = two_sessions(table).await;
    for action in ["UPDATE SET n = 5", "UPDATE SET n = 5 WHERE false", "NOTHING"] {
        one.gets(&format!("INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO {action}"), "23514").await;
        one.gets(&format!("INSERT INTO t VALUES (1) ON CONFLICT (id) DO {action}"), "23502").await;
    }
    one.gets("INSERT INTO t VALUES (2, 1), (2, 0) ON CONFLICT DO NOTHING", "23514").await;
    one.gets("INSERT INTO t VALUES (1, 2), (2, 4), (2, 3) ON CONFLICT DO NOTHING; TABLE t", "1,1 2,4").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_key_takes_rows_from_before_a_check() {
    let (_scene, one, _) = two_sessions("CREATE TABLE t (n INT); INSERT INTO t VALUES (0)").await;
    one.run("ALTER TABLE t ADD CHECK (n > 0) NOT VALID; ALTER TABLE t ADD PRIMARY KEY (n)").await;
    assert_eq!(one.copy("t", "-1\n").await, "23514");
    one.gets("BEGIN; TABLE t", "0").await;
    assert_eq!(one.copy("t", "-1\n").await, "23514");
}

#[tokio::test(flavor = "multi_thread")]
async fn default_now_overwrites_other_inserts() {
    let (_scene, one, other) = two_sessions(
        "CREATE TABLE t (at TIMESTAMPTZ PRIMARY KEY DEFAULT statement_timestamp(), n INT) WITH (on_conflict = 'replace');
         CREATE TABLE exact (at TIMESTAMPTZ PRIMARY KEY DEFAULT now(), n INT) WITH (on_conflict = 'replace');
         CREATE TABLE rounded (at TIMESTAMPTZ(0) PRIMARY KEY DEFAULT now(), n INT) WITH (on_conflict = 'replace')",
    )
    .await;
    for table in ["exact", "rounded"] {
        // It gives every column, since one that is left out is refused for that alone.
        let insert = format!("INSERT INTO {table} VALUES (DEFAULT, 1)");
        one.run(&format!("BEGIN; {insert}; SAVEPOINT s")).await;
        assert_eq!(one.copy(&format!("{table} (n)"), "2\n").await, "23505");
        one.gets(&format!("ROLLBACK TO s; {insert}"), "23505").await;
        one.run("ROLLBACK").await;
    }
    one.run("BEGIN").await;
    other.run("BEGIN").await;
    for _ in 0..20 {
        one.run("INSERT INTO t (n) VALUES (1)").await;
        assert_eq!(other.copy("t (n)", "2\n").await, "");
    }
    one.gets("SELECT count(*), min(at) = now() FROM t WHERE at <= statement_timestamp()", "20,t").await;
    one.run("COMMIT").await;
    other.run("COMMIT").await;
    other.gets("SELECT count(*) FROM t", "40").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn second_archiver_loses_rows() {
    let (_scene, one, other) = two_sessions("CREATE TABLE t (n INT); CREATE TABLE archive (n INT)").await;
    for (change, emptied, commit) in [
        ("TRUNCATE t", "t", "40001"),
        ("ALTER TABLE t RENAME TO old; CREATE TABLE t (n INT)", "t", "40001"),
        ("TRUNCATE old", "old", ""),
        ("TRUNCATE t; ALTER TABLE t RENAME TO u", "u", "40001"),
    ] {
        one.run("BEGIN; INSERT INTO archive TABLE t").await;
        other.run(&format!("{change}; COMMIT; INSERT INTO {emptied} VALUES (1)")).await;
        assert_eq!(one.ask(&format!("TRUNCATE {emptied}; COMMIT")).await, commit, "{change}");
    }
}

/// Also `snapshot_write_overwrites_swapped_table` and `renewed_column_changes_snapshot`.
#[tokio::test(flavor = "multi_thread")]
async fn snapshot_write_undoes_truncate() {
    let (_scene, one, other) =
        two_sessions("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace')").await;
    for change in [
        "TRUNCATE t",
        "ALTER TABLE t RENAME TO old; CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace')",
        "ALTER TABLE t DROP n; ALTER TABLE t ADD n INT",
    ] {
        one.gets(&format!("INSERT INTO t VALUES (1, 1); COMMIT; {SNAPSHOT}; SELECT n FROM t; SAVEPOINT s"), "1").await;
        other.run(change).await;
        assert_eq!(one.copy("t", "1\t2\n").await, "40001", "{change}");
        one.gets("ROLLBACK TO s; INSERT INTO t VALUES (1, 2)", "40001").await;
        one.gets("ROLLBACK TO s; SELECT n FROM t", "40001").await;
        one.gets("ROLLBACK TO s; RELEASE unknown", "3B001").await;
        one.run("ROLLBACK").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn window_closes_within_repeatable_read() {
    let (_scene, one, other) = two_sessions(
        "CREATE TABLE t (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 second');
         CREATE MATERIALIZED VIEW v AS SELECT date_trunc('day', at), count(*) FROM t GROUP BY 1 EMIT ON WINDOW CLOSE",
    )
    .await;
    let first =
        one.ask(&format!("INSERT INTO t VALUES ('2025-01-01'), ('2025-01-05'); COMMIT; {SNAPSHOT}; TABLE v")).await;
    other.run("CREATE MATERIALIZED VIEW later AS TABLE v").await;
    let second = one.ask("TABLE later").await;
    assert!(second == first || second == "40001", "{first}, and then {second}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_own_row_that_has_expired_has_no_value_to_erase() {
    let (_scene, one, _) = two_sessions(HOLDS).await;
    one.gets(
        "BEGIN; INSERT INTO holds VALUES (1, '2001-01-01'); INSERT INTO holds (id) VALUES (1); TABLE holds",
        "1,NULL",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn added_column_fails_running_query() {
    let (_scene, one, other) = two_sessions("CREATE TABLE t (n INT)").await;
    // Several columns are added while this is being planned.
    let query =
        format!("SELECT count(*) FROM t WHERE n IN (0{})", String::from_iter((2..20_000).map(|n| format!(",{n}"))));
    let widen = async {
        for n in 0..1000 {
            other.run(&format!("ALTER TABLE t ADD c{n} INT; INSERT INTO t (n) VALUES (1)")).await;
        }
    };
    let read = async {
        for _ in 0..5 {
            one.gets(&query, "0").await;
        }
    };
    let (_, ()) = tokio::join!(tokio::time::timeout(std::time::Duration::from_secs(1), widen), read);
}

#[tokio::test(flavor = "multi_thread")]
async fn reset_all_keeps_local_setting() {
    let (_scene, one, _) = two_sessions(STOCK).await;
    one.gets(&format!("{SNAPSHOT}; SET LOCAL timezone = 'Asia/Tokyo'; RESET ALL; SHOW timezone"), "UTC").await;
    one.gets("SHOW transaction_isolation", "repeatable read").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_a_swap_of_schemas_brings_is_neither_truncated_nor_overwritten_unseen() {
    let (_scene, one, other) = two_sessions(
        "CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE archive (n INT);
         CREATE TABLE a.t (n INT PRIMARY KEY); CREATE TABLE b.t (n INT PRIMARY KEY)",
    )
    .await;
    for (begin, last) in [("BEGIN", "TRUNCATE a.t"), (SNAPSHOT, "INSERT INTO a.t VALUES (1)")] {
        one.run(&format!("{begin}; INSERT INTO archive TABLE a.t")).await;
        other.run("ALTER SCHEMA a SWAP WITH b").await;
        one.gets(&format!("{last}; COMMIT"), "40001").await;
    }
}
