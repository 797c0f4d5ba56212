//! A plain `INSERT` or a `COPY` never replaces a row, unless its table asks for that.

use futures::future::join_all;
use serde_json::json;

use crate::sessions::{Link, Scene};

const CLAIMS: &str = "CREATE TABLE claims (load INT PRIMARY KEY, driver TEXT); INSERT INTO claims VALUES (1, 'ann')";
const BEGINS: [&str; 2] = ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"];

async fn two_sessions(ddl: &str) -> (Scene, Link, Link) {
    let scene = Scene::start(ddl).await;
    let (one, other) = (scene.administrator().await, scene.administrator().await);
    (scene, one, other)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_has_a_row_or_is_repeated_is_refused() {
    let (scene, link, _) = two_sessions(CLAIMS).await;
    for begin in ["", BEGINS[0], BEGINS[1]] {
        for rows in [
            "VALUES (2, 'bob'), (1, 'bob')",
            "VALUES (1, 'ann')",
            "VALUES (2, 'bob'), (2, 'bob')",
            "(load) VALUES (1)",
            "SELECT 2, 'bob' FROM generate_series(1, 2) n ORDER BY n",
            "SELECT * FROM claims",
        ] {
            link.gets(&format!("ROLLBACK; {begin}; INSERT INTO claims {rows}"), "23505").await;
        }
        for data in ["2\tbob\n1\tbob\n", "2\tbob\n2\tcy\n"] {
            link.run(&format!("ROLLBACK; {begin}")).await;
            assert_eq!(link.copy("claims", data).await, "23505");
        }
    }
    link.gets("ROLLBACK; TABLE claims", "1,ann").await;
    assert_eq!(scene.cluster.post(0, "/v1/tables/claims/rows", "text/csv", "load,driver\n1,bob\n").await.0, 200);
    link.gets("INSERT INTO claims VALUES (1, 'cy') ON CONFLICT DO NOTHING; TABLE claims", "1,bob").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_error_names_the_key_as_postgresql_does() {
    let (scene, one, other) = two_sessions(
        r#"CREATE SCHEMA ops; CREATE TABLE ops.stops (n INT, "Port" TEXT, at TIMESTAMPTZ, PRIMARY KEY (at, "Port"))"#,
    )
    .await;
    let insert = "INSERT INTO ops.stops VALUES (1, 'Lima', '2026-01-01Z'), (2, 'Oslo', '2026-01-01Z')";
    one.run(&format!("SET timezone = 'Asia/Tokyo'; BEGIN; {insert}; ALTER TABLE ops.stops ADD COLUMN note TEXT")).await;
    one.run("INSERT INTO ops.stops VALUES (3, 'Pune', '2026-01-01Z', 'wider')").await;
    other.run("INSERT INTO ops.stops VALUES (0, 'Pune', '2026-01-01Z')").await;
    other.run(&insert.replace("Lima", "Kiel")).await;
    let message = r#"duplicate key value violates unique constraint "stops_pkey""#;
    for statement in ["COMMIT", "SET timezone = 'Asia/Tokyo'; INSERT INTO ops.stops VALUES (4, 'Oslo', '2026-01-01Z')"]
    {
        let error = one.0.simple_query(statement).await.unwrap_err();
        let error = error.as_db_error().unwrap();
        assert_eq!((error.code().code(), error.message()), ("23505", message));
        assert_eq!(error.detail(), Some(r#"Key (at, "Port")=(2026-01-01 09:00:00+09, Oslo) already exists."#));
        assert_eq!([error.schema(), error.table(), error.constraint()], ["ops", "stops", "stops_pkey"].map(Some));
    }
    let (status, reply) = scene.cluster.post(0, "/v1/sql", "text/plain", insert).await;
    let message = format!(r#"{message}: Key (at, "Port")=(2026-01-01 00:00:00+00, Oslo) already exists."#);
    assert_eq!((status, &reply["error"]["message"]), (400, &json!(message)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_goes_by_its_own_rows_first() {
    let expiring =
        "CREATE TABLE holds (id INT PRIMARY KEY, ends TIMESTAMPTZ) WITH (ttl_expiration_expression = 'ends')";
    let (_scene, link, _) = two_sessions(&format!("{CLAIMS}; {expiring}")).await;
    let claim = |load| format!("INSERT INTO claims VALUES ({load}, 'bob')");
    for (before, insert, outcome) in [
        (claim(2), claim(2), "23505"),
        (format!("SAVEPOINT s; {}; ROLLBACK TO s", claim(2)), claim(2), ""),
        ("DELETE FROM claims".into(), claim(1), ""),
        ("UPDATE claims SET driver = NULL".into(), claim(1), "23505"),
        ("TRUNCATE claims".into(), claim(1), ""),
        (format!("TRUNCATE claims; {}", claim(1)), claim(1), "23505"),
        ("INSERT INTO holds VALUES (1, '2001-01-01')".into(), "INSERT INTO holds VALUES (1)".into(), ""),
    ] {
        link.run(&format!("ROLLBACK; BEGIN; {before}")).await;
        link.gets(&insert, outcome).await;
    }
    link.run("ROLLBACK; INSERT INTO holds VALUES (1, '2001-01-01')").await;
    link.gets("INSERT INTO holds VALUES (1); TABLE holds", "1,NULL").await;
}

/// The coordinator does not know the keys of a large batch, so the gateway has to look again.
#[tokio::test(flavor = "multi_thread")]
async fn only_the_same_key_fails_a_commit() {
    let (scene, one, other) = two_sessions(CLAIMS).await;
    let batch: String = (1000..2000).map(|load| format!("{load},cy\n")).collect();
    for begin in BEGINS {
        for (others, outcome) in [("3, 3", ""), ("3, 20000", ""), ("2, 2", "23505"), ("2, 20000", "23505")] {
            one.run(&format!("{begin}; INSERT INTO claims VALUES (2, 'bob')")).await;
            other.run(&format!("INSERT INTO claims SELECT generate_series({others}), 'cy'")).await;
            let posted =
                scene.cluster.post(1, "/v1/tables/claims/rows", "text/csv", format!("load,driver\n{batch}")).await;
            assert_eq!((posted.0, &*one.ask("COMMIT").await), (200, outcome), "{begin}: {others}");
            other.gets("SELECT driver FROM claims WHERE load = 2", if outcome.is_empty() { "bob" } else { "cy" }).await;
            other.run("DELETE FROM claims WHERE load > 1").await;
        }
    }
}

/// PostgreSQL would have made the second transaction wait for the counter, and given it the next number.
#[tokio::test(flavor = "multi_thread")]
async fn a_key_from_a_counter_that_has_moved_is_a_conflict_and_no_duplicate() {
    let (_scene, one, other) = two_sessions(&format!(
        "{CLAIMS}; CREATE TABLE next (id INT PRIMARY KEY, n INT); INSERT INTO next VALUES (1, 1)"
    ))
    .await;
    let (count, insert) = ("UPDATE next SET n = n + 1", "INSERT INTO claims SELECT n, 'bob' FROM next");
    for (before, after) in [(count.to_owned(), insert), (format!("{count}; {insert}"), "COMMIT")] {
        one.run(&format!("ROLLBACK; BEGIN; {before}")).await;
        other.run(&format!("{count}; {insert}")).await;
        one.gets(after, "40001").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn of_many_claims_on_two_gateways_one_for_each_load_succeeds() {
    let scene = Scene::start(CLAIMS).await;
    let claim = async |n: usize| {
        let begin = ["", "BEGIN; ", "SELECT 1; "][n % 3];
        let commit = if begin == "BEGIN; " { "; COMMIT" } else { "" };
        let sql = format!("{begin}INSERT INTO claims VALUES ({}, '{n}'){commit}", 2 + n / 6);
        match scene.cluster.post(n % 2, "/v1/sql", "text/plain", sql).await {
            (200, _) => Some(format!("{},{n}", 2 + n / 6)),
            (_, reply) => {
                assert_eq!(reply["error"]["code"], "unique_violation", "{reply}");
                None
            }
        }
    };
    let winners = Vec::from_iter(join_all((0..48).map(claim)).await.into_iter().flatten());
    assert_eq!(winners.len(), 8);
    scene.administrator().await.comes_to_get("SELECT * FROM claims WHERE load > 1", &winners.join(" ")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_of_a_stored_request_is_told_no_duplicate() {
    let scene = Scene::start(CLAIMS).await;
    for (gateway, status) in [(0, 200), (1, 503)] {
        let insert = "INSERT INTO claims VALUES (2, 'bob')";
        assert_eq!(scene.cluster.post(gateway, "/v1/sql?request=7", "text/plain", insert).await.0, status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_confined_token_may_leave_columns_out_and_is_told_no_value() {
    let scene =
        Scene::start(&format!("{CLAIMS}; CREATE POLICY own ON claims USING (coalesce(driver, 'bob') = current_user)"))
            .await;
    let bob = scene.connect(&scene.token("bob", &["claims"], &["claims"]).await).await;
    let error = bob.0.simple_query("INSERT INTO claims VALUES (1, 'bob')").await.unwrap_err();
    assert_eq!(error.as_db_error().map(|it| (it.code().code(), it.detail())), Some(("23505", None)));
    bob.run("INSERT INTO claims (load) VALUES (2); COMMIT; BEGIN; INSERT INTO claims (load) VALUES (3)").await;
    let administrator = scene.administrator().await;
    administrator.run("INSERT INTO claims VALUES (3, 'ann')").await;
    bob.gets("COMMIT", "23505").await;
    administrator.gets("TABLE claims", "1,ann 2,NULL 3,ann").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pipeline_fails_at_the_insert_that_has_the_duplicate() {
    crate::postgres::psycopg_passes("pipelined_duplicates").await;
}

/// Too many combinations for lookups.
#[tokio::test(flavor = "multi_thread")]
async fn a_scan_finds_the_one_key_at_either_end_of_many() {
    let (_scene, link, _) = two_sessions("CREATE TABLE t (a INT, b TEXT, c DATE, PRIMARY KEY (b, a, c))").await;
    let insert =
        |range| format!("INSERT INTO t SELECT n, 'é' || -n, DATE '2000-01-01' + n FROM generate_series({range}) n");
    link.run(&insert("-5, 5")).await;
    for (range, outcome) in [("5, 3000", "23505"), ("-3000, -5", "23505"), ("6, 3000", ""), ("-3000, -6", "")] {
        link.gets(&insert(range), outcome).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_option_is_set_shown_and_reset() {
    let (scene, link, other) = two_sessions(CLAIMS).await;
    for (change, replaces) in [
        ("SET (on_conflict = 'replace')", true),
        ("RESET (on_conflict)", false),
        ("SET (on_conflict = 'replace')", true),
        ("SET (on_conflict = 'error')", false),
    ] {
        other.run("BEGIN; INSERT INTO claims VALUES (2, 'cy')").await;
        link.run(&format!("ALTER TABLE claims {change}")).await;
        other.gets("COMMIT", "40001").await;
        let outcome = if replaces { "" } else { "23505" };
        link.gets("INSERT INTO claims VALUES (1, 'bob'), (1, 'cy')", outcome).await;
        assert_eq!(link.copy("claims", "1\tcy\n").await, outcome);
        assert_eq!(link.ask("SHOW CREATE TABLE claims").await.ends_with("WITH (on_conflict = 'replace')"), replaces);
        let shown = &scene.cluster.get(0, "/v1/catalog").await.1["tables"][0]["on_conflict"];
        assert_eq!(shown, if replaces { "replace" } else { "error" });
    }
    link.gets("ALTER TABLE claims SET (on_conflict = 'ignore')", "22023").await;
    link.gets("ALTER TABLE claims RESET (history)", "0A000").await;
    link.gets("CREATE TABLE events (n INT) WITH (on_conflict = 'replace')", "42P16").await;
}
