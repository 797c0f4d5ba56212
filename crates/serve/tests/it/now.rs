//! A transaction has one `now()`, which its defaults share.

use futures::future::join_all;
use serde_json::json;

use crate::cluster::Cluster;
use crate::sessions::{Link, Scene};

const BEGINS: [&str; 2] = ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"];
const CLOCK: &str = "CREATE MATERIALIZED VIEW clock AS SELECT 1 AS id, now() AS at; CREATE INDEX ON clock (id)";

/// Returns once a query reads an epoch that was sealed after the call.
async fn pass_an_epoch(link: &Link) {
    link.run("CREATE TABLE IF NOT EXISTS ticks (n INT)").await;
    link.gets("INSERT INTO ticks VALUES (1); COMMIT; SELECT min(n) FROM ticks", "1").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn default_now_is_after_now() {
    let table = "CREATE TABLE t (id INT PRIMARY KEY, made TIMESTAMPTZ DEFAULT now(), stamped TIMESTAMPTZ CHECK (made = stamped))";
    let scene = Scene::start(table).await;
    let (one, other) = (scene.administrator().await, scene.administrator().await);
    for ddl in ["", CLOCK] {
        one.run(ddl).await;
        for begin in ["", BEGINS[0], BEGINS[1]] {
            one.run(begin).await;
            one.run("INSERT INTO t VALUES (1, DEFAULT, now()), (2, DEFAULT, current_timestamp)").await;
            pass_an_epoch(&other).await;
            one.run("INSERT INTO t (id, stamped) SELECT max(id) + 2, (SELECT now()) FROM t").await;
            one.run("UPDATE t SET made = DEFAULT, stamped = now() WHERE id = 1").await;
            assert_eq!(one.copy("t (id)", "3\n").await, "");
            let comparison = if begin.is_empty() { "<" } else { "=" };
            one.gets(&format!("SELECT count(*) FROM t WHERE made {comparison} now()"), "4").await;
            one.gets("SELECT statement_timestamp() > now()", if begin.is_empty() { "f" } else { "t" }).await;
            one.run("DELETE FROM t; COMMIT").await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn default_now_deletes_unarchived_rows() {
    let scene = Scene::start(
        "CREATE TABLE jobs (id INT PRIMARY KEY, due TIMESTAMPTZ) WITH (on_conflict = 'replace'); CREATE TABLE done (id INT PRIMARY KEY, at TIMESTAMPTZ DEFAULT now());
         CREATE MATERIALIZED VIEW due AS SELECT * FROM jobs WHERE due <= now()",
    )
    .await;
    let (one, other) = (scene.administrator().await, scene.administrator().await);
    for (begin, source) in BEGINS.into_iter().flat_map(|begin| [(begin, "jobs"), (begin, "due")]) {
        one.run(
            "DELETE FROM done; INSERT INTO jobs SELECT n, now() + n * INTERVAL '2 ms' FROM generate_series(1, 5000) n",
        )
        .await;
        one.run(&format!("{begin}; INSERT INTO done (id) SELECT id FROM {source} WHERE due <= now(); SAVEPOINT s"))
            .await;
        pass_an_epoch(&other).await;
        one.run("ROLLBACK TO s; DELETE FROM jobs WHERE due <= now(); COMMIT").await;
        one.gets("SELECT count(*) FROM (SELECT id FROM jobs UNION ALL SELECT id FROM done) a", "5000").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_over_now_is_not_behind_its_transaction_and_now_never_goes_back() {
    let scene = Scene::start(CLOCK).await;
    let link = scene.administrator().await;
    for (begin, comparison) in [("", "="), (BEGINS[0], ">="), (BEGINS[1], "=")] {
        for query in
            ["SELECT at FROM clock", "SELECT at FROM clock WHERE id = 1"].repeat(usize::from(!begin.is_empty()))
        {
            let at = link.ask(&format!("{begin}; {query}")).await;
            link.gets(&format!("SELECT '{at}' {comparison} now(); COMMIT"), "t").await;
        }
        let before = link.ask("BEGIN; SELECT now(); COMMIT").await;
        link.gets(&format!("{begin}; SELECT at {comparison} now(), now() >= '{before}' FROM clock"), "t,t").await;
        link.run("COMMIT").await;
    }
    link.run("SELECT 1 WHERE false; SET timezone = 'UTC'").await;
    assert!(link.0.query_one("SELECT at = now() FROM clock", &[]).await.unwrap().get::<_, bool>(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn repeatable_read_inserts_share_a_key() {
    let scene =
        &Scene::start("CREATE TABLE t (id INT, at TIMESTAMPTZ DEFAULT now(), n INT, PRIMARY KEY (id, at)) WITH (on_conflict = 'replace')").await;
    let insert = |begin| async move {
        let link = scene.administrator().await;
        for _ in 0..5 {
            link.run(&format!("{begin}; INSERT INTO t VALUES (1, DEFAULT, 1); SAVEPOINT s")).await;
            link.gets("INSERT INTO t VALUES (1, DEFAULT, 2), (2, DEFAULT, 3)", "23505").await;
            link.run("ROLLBACK TO s; INSERT INTO t VALUES (1, statement_timestamp(), 2), (2, DEFAULT, 3)").await;
            link.gets("SELECT n FROM t WHERE at = now(); COMMIT", "1 3").await;
        }
    };
    join_all(BEGINS.repeat(2).into_iter().map(insert)).await;
    scene.administrator().await.gets("SELECT count(*) FROM t", "60").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshots_of_one_epoch_do_not_replace_each_others_stamped_rows() {
    let scene = Scene::start(&format!(
        "{CLOCK}; CREATE TABLE t (at TIMESTAMPTZ PRIMARY KEY DEFAULT now(), n INT) WITH (on_conflict = 'replace')"
    ))
    .await;
    let links = join_all((0..8).map(|_| scene.administrator())).await;
    let insert = format!("{}; INSERT INTO t VALUES (DEFAULT, 1); COMMIT", BEGINS[1]);
    let mut outcomes = join_all(links.iter().map(|link| link.ask(&insert))).await;
    outcomes.retain(|outcome| outcome != "40001");
    assert_eq!(outcomes.concat(), "");
    links[0].gets("SELECT count(*) FROM t", &outcomes.len().to_string()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn default_now_hides_claimed_rows() {
    let cluster = Cluster::start(
        "CREATE TABLE jobs (id INT PRIMARY KEY, claimed TIMESTAMPTZ DEFAULT now()); CREATE MATERIALIZED VIEW board AS TABLE jobs",
    )
    .await;
    for (id, relation) in ["jobs", "board"].into_iter().enumerate() {
        let request = format!("INSERT INTO jobs (id) VALUES ({id}); SELECT id FROM {relation} WHERE claimed = now()");
        assert_eq!(json!(cluster.client(0).sql(&request).await.unwrap().rows), json!([[id]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_has_an_earlier_now() {
    let scene = Scene::start(&format!(
        "{CLOCK}; CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW slow AS SELECT max(md5(repeat('a', n))) FROM t"
    ))
    .await;
    let link = scene.administrator().await;
    for first in ["SELECT 1 WHERE false", "INSERT INTO t VALUES (0)"].repeat(3) {
        // The newest epoch is sealed, and takes a while to be computed.
        assert_eq!(scene.cluster.post(0, "/v1/tables/t/rows", "text/csv", "n\n20000000\n").await.0, 200);
        link.gets(&format!("{}; {first}; SELECT at = now() FROM clock; ROLLBACK", BEGINS[1]), "t").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn explicit_now_in_key_replaces_rows() {
    let scene =
        Scene::start("CREATE TABLE t (at TIMESTAMP PRIMARY KEY, seen TIMESTAMPTZ) WITH (on_conflict = 'replace')")
            .await;
    let link = scene.administrator().await;
    // No day may end within a transaction.
    if link.ask("SELECT extract(hour FROM now())::int").await == "23" {
        link.run("SET timezone = 'Asia/Tokyo'").await;
    }
    for (rows, second) in [
        ("VALUES (now(), NULL)", "23505"),
        ("VALUES (date_trunc('second', now()), NULL)", "23505"),
        ("SELECT max(now()), NULL FROM generate_series(1, 2)", "23505"),
        ("VALUES (date_trunc('day', now()), NULL)", ""),
        ("SELECT localtimestamp + n * INTERVAL '1 day', NULL FROM generate_series(1, 2) n", "23505"),
        ("VALUES (now(), NULL) ON CONFLICT (at) DO UPDATE SET seen = now()", ""),
        ("VALUES (statement_timestamp(), NULL)", ""),
        ("VALUES (current_date, now())", ""),
        ("SELECT '2001-01-01', now() WHERE now() > '2001-01-01'", ""),
    ] {
        link.run(&format!("ROLLBACK; BEGIN; INSERT INTO t {rows}")).await;
        link.gets(&format!("INSERT INTO t {rows}"), second).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_time_replaces_no_row_by_way_of_tables_or_the_client() {
    let scene = Scene::start(
        "CREATE TABLE a (id INT PRIMARY KEY, at TIMESTAMP(3), ms BIGINT GENERATED ALWAYS AS (extract(epoch FROM at) * 1000) STORED);
         CREATE TABLE t (k TEXT PRIMARY KEY); INSERT INTO a (id) VALUES (1)",
    )
    .await;
    let link = scene.administrator().await;
    for (before, rows) in [
        ("UPDATE a SET at = now()", "SELECT at::text FROM a"),
        ("UPDATE a SET at = now()", "SELECT md5(ms::text) FROM a"),
        ("SELECT now()", "VALUES ('second 86399')"),
    ] {
        link.run("ROLLBACK; BEGIN").await;
        for outcome in ["", "23505"] {
            // If this fails, the insert gets 25P02.
            link.ask(before).await;
            link.gets(&format!("INSERT INTO t {rows}"), outcome).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_copy_by_now_forbids_a_delete_by_a_view_until_it_is_undone() {
    let scene = Scene::start(
        "CREATE TABLE jobs (id INT PRIMARY KEY, due TIMESTAMPTZ); CREATE TABLE done (id INT PRIMARY KEY, n BIGINT);
         CREATE MATERIALIZED VIEW ripe AS SELECT * FROM jobs WHERE due <= now()",
    )
    .await;
    let (link, delete) = (scene.administrator().await, "DELETE FROM jobs WHERE id IN (SELECT id FROM ripe)");
    for copy in [
        "INSERT INTO done SELECT 1, count(*) FILTER (WHERE due <= now()) FROM jobs",
        "INSERT INTO done SELECT id, CASE WHEN due <= now() THEN 1 END FROM jobs",
        "UPDATE done SET n = 1 FROM jobs WHERE jobs.id = done.id AND due <= now()",
    ] {
        link.gets(&format!("ROLLBACK; BEGIN; SAVEPOINT s; {copy}; {delete}"), "55000").await;
        link.gets(&format!("ROLLBACK TO s; {delete}"), "").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn view_deletes_what_now_has_not_copied() {
    let scene = Scene::start(
        "CREATE TABLE jobs (id INT PRIMARY KEY, due TIMESTAMPTZ); CREATE TABLE done (id INT, at TIMESTAMPTZ);
         CREATE MATERIALIZED VIEW ripe AS SELECT * FROM jobs WHERE due <= now()",
    )
    .await;
    let (one, other) = (scene.administrator().await, scene.administrator().await);
    for (begin, source, deletion) in [
        (BEGINS[0], "jobs WHERE due <= now()", "55000"),
        (BEGINS[0], "ripe", "40001"),
        (BEGINS[0], "jobs", ""),
        (BEGINS[1], "jobs WHERE due <= now()", ""),
    ] {
        one.run(&format!("ROLLBACK; {begin}; INSERT INTO done SELECT id, now() FROM {source}")).await;
        pass_an_epoch(&other).await;
        if !deletion.is_empty() {
            one.run("INSERT INTO done TABLE ripe").await;
        }
        one.run("SAVEPOINT s").await;
        for change in
            ["DELETE FROM jobs WHERE", "UPDATE jobs SET due = NULL WHERE", "DELETE FROM jobs WHERE due <> now() AND"]
        {
            one.gets(&format!("ROLLBACK TO s; {change} id IN (SELECT id FROM ripe)"), deletion).await;
        }
    }
}

/// Also `past_changes_after_it_was_read`, since no later epoch can then have an earlier time.
#[tokio::test(flavor = "multi_thread")]
async fn now_goes_back_on_another_gateway() {
    let cluster = Cluster::start("CREATE TABLE t (n INT)").await;
    for _ in 0..3 {
        let first = cluster.client(0).sql("SELECT 1; SELECT now()").await.unwrap();
        let query = format!("SELECT now() >= '{}'", first.rows[0][0].as_str().unwrap());
        assert_eq!(json!(cluster.client(1).select(&query, first.epoch).await.unwrap().rows), json!([[true]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn default_statement_timestamp_upserts_share_a_key() {
    let scene = Scene::start("CREATE TABLE t (at TIMESTAMPTZ PRIMARY KEY DEFAULT statement_timestamp(), n INT)").await;
    let insert = "INSERT INTO t (n) VALUES (1) ON CONFLICT DO NOTHING;";
    scene.administrator().await.gets(&format!("{} SELECT count(*) FROM t", insert.repeat(5)), "5").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_gateways_give_out_one_microsecond() {
    let scene = Scene::start(
        "CREATE TABLE replacing (at TIMESTAMP PRIMARY KEY DEFAULT now(), n INT) WITH (on_conflict = 'replace');
         CREATE TABLE refusing (at TIMESTAMP PRIMARY KEY DEFAULT now(), n INT)",
    )
    .await;
    let (one, other) = (scene.administrator().await, scene.administrator().await);
    for table in ["replacing", "refusing"] {
        for value in ["DEFAULT", "now()"] {
            let insert = format!("INSERT INTO {table} VALUES ({value}, 1)");
            for (before, after) in [("", &insert[..]), (&insert, "")] {
                let time = one.ask(&format!("ROLLBACK; BEGIN; SELECT now(); {before}")).await;
                other.run(&format!("INSERT INTO {table} VALUES ('{time}', 2)")).await;
                one.gets(&format!("{after}; COMMIT"), "40001").await;
                other.gets(&format!("SELECT n FROM {table} WHERE at = '{time}'"), "2").await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_with_the_time_in_its_key_does_not_change_the_rule_for_the_statements_other_rows() {
    let scene = Scene::start(
        "CREATE TABLE replacing (at TIMESTAMP PRIMARY KEY DEFAULT now(), n INT) WITH (on_conflict = 'replace');
         CREATE TABLE refusing (at TIMESTAMP PRIMARY KEY DEFAULT now(), n INT);
         INSERT INTO replacing VALUES ('2020-01-01', 1); INSERT INTO refusing VALUES ('2020-01-01', 1)",
    )
    .await;
    let link = scene.administrator().await;
    for value in ["DEFAULT", "now()"] {
        for (table, outcome) in [("replacing", ""), ("refusing", "23505")] {
            let insert = format!("INSERT INTO {table} VALUES ('2020-01-01', 2), ({value}, 3)");
            link.gets(&insert, outcome).await;
            link.gets(&format!("BEGIN; {insert}"), outcome).await;
            link.run("ROLLBACK").await;
        }
        link.run(&format!("BEGIN; INSERT INTO replacing VALUES ({value}, 4)")).await;
        link.gets(&format!("INSERT INTO replacing VALUES ('2021-01-01', 5), ({value}, 6)"), "23505").await;
        link.run("ROLLBACK").await;
    }
    link.gets("SELECT n FROM replacing ORDER BY at", "2 3 3").await;
}
