//! DDL and settings within transactions, and the query that ends a request.

use freshet_client::Token;
use futures::TryStreamExt;
use serde_json::json;

use crate::cluster::Cluster;
use crate::sessions::Scene;

const SALES: &str = "CREATE TABLE sales (amount INT); CREATE TABLE closings (total BIGINT);
    CREATE VIEW paid AS SELECT * FROM sales WHERE amount > 0;
    CREATE MATERIALIZED VIEW sums AS SELECT sum(amount) FROM paid;
    CREATE MATERIALIZED VIEW totals AS SELECT sum + 1 AS total FROM sums;
    INSERT INTO sales VALUES (5)";

const RATES: &str =
    "CREATE TABLE rates (lane INT PRIMARY KEY, price INT); CREATE TABLE loads (lane INT, at TIMESTAMPTZ);
    CREATE MATERIALIZED VIEW invoices AS SELECT price FROM loads JOIN rates USING (lane);
    INSERT INTO rates VALUES (1, 100); INSERT INTO loads VALUES (1, now() + INTERVAL '1 day')";
const PRICES: &str = "SELECT price FROM loads JOIN rates FOR SYSTEM_TIME AS OF loads.at ON rates.lane = loads.lane";

#[tokio::test(flavor = "multi_thread")]
async fn repeated_migration_erases_update() {
    let scene = Scene::start("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1)").await;
    let (one, other) = (scene.administrator().await, scene.administrator().await);
    let migration = "ALTER TABLE t ADD COLUMN IF NOT EXISTS note TEXT";
    one.run(&format!("BEGIN; UPDATE t SET n = 2; {migration}")).await;
    other.run(&format!("{migration}; UPDATE t SET note = 'kept'")).await;
    one.gets("COMMIT", "40001").await;
    other.gets("TABLE t", "1,1,kept").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_with_ddl_passes_new_check() {
    let scene = Scene::start("CREATE TABLE t (n INT)").await;
    let (one, other) = (scene.administrator().await, scene.administrator().await);
    for (n, ddl) in ["CREATE SCHEMA s", "TRUNCATE t"].into_iter().enumerate() {
        one.run(&format!("BEGIN; {ddl}; INSERT INTO t VALUES ({n})")).await;
        other.run(&format!("ALTER TABLE t ADD CONSTRAINT not_{n} CHECK (n <> {n}) NOT VALID")).await;
        one.gets("COMMIT", "40001").await;
    }
    one.run("TRUNCATE t; INSERT INTO t VALUES (7)").await;
    one.gets("TABLE t", "7").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn truncate_before_copy_loses_batch() {
    let scene = Scene::start(SALES).await;
    let (one, other) = (scene.administrator().await, scene.administrator().await);
    one.run("BEGIN; TRUNCATE sales; INSERT INTO closings SELECT * FROM totals").await;
    other.run("INSERT INTO sales VALUES (7)").await;
    one.gets("COMMIT", "40001").await;
    other.gets("TABLE sales", "5 7").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn truncating_transaction_archives_empty_view() {
    let scene = Scene::start(SALES).await;
    let link = scene.administrator().await;
    for (rest, expected) in [
        ("CREATE MATERIALIZED VIEW best AS SELECT max(total) FROM closings; TABLE totals", "6"),
        ("ALTER MATERIALIZED VIEW totals RENAME TO other; TABLE other", "6"),
        ("ALTER TABLE sales RENAME TO other; TABLE totals", "6"),
        ("TABLE totals; TRUNCATE sales; TABLE totals", "6 6"),
        ("CREATE OR REPLACE VIEW paid AS SELECT 40 AS amount; TABLE totals", "41"),
    ] {
        link.gets(&format!("BEGIN; TRUNCATE sales; {rest}; ROLLBACK"), expected).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reordered_plain_view_leaves_readers_wrong() {
    let scene = Scene::start(
        "CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE VIEW ranked AS SELECT id FROM t ORDER BY id;
         CREATE MATERIALIZED VIEW leader AS SELECT id FROM ranked LIMIT 1;
         INSERT INTO t VALUES (1, 5), (2, NULL), (3, 9)",
    )
    .await;
    let link = scene.administrator().await;
    for (order, expected) in [("id DESC", "3"), ("n DESC", "2"), ("n DESC NULLS LAST", "3")] {
        link.run(&format!("CREATE OR REPLACE VIEW ranked AS SELECT id FROM t ORDER BY {order}")).await;
        link.gets("TABLE leader", expected).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn history_ignores_own_transaction() {
    let scene = Scene::start(RATES).await;
    let link = scene.administrator().await;
    for (change, price) in
        [("ALTER TABLE rates SET (history = '1 day')", "100"), ("UPDATE rates SET price = 200", "200")]
    {
        link.gets(&format!("BEGIN; {change}; {PRICES}"), "55000").await;
        link.run("ROLLBACK").await;
        link.gets(&format!("{change}; {PRICES}"), price).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_history_beside_replacement_panics() {
    let scene = Scene::start(RATES).await;
    let link = scene.administrator().await;
    let history = "ALTER TABLE rates SET (history = '1 day')";
    let replacement = format!("CREATE OR REPLACE MATERIALIZED VIEW invoices AS {PRICES}");
    link.gets(&format!("{history}; {replacement}"), "55000").await;
    link.gets(&format!("{history}; COMMIT; {replacement}; TABLE invoices"), "100").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failing_last_query_leaves_writes() {
    let cluster = Cluster::start("CREATE TABLE t (id INT PRIMARY KEY, n INT)").await;
    cluster.sql("INSERT INTO t SELECT id, 1 FROM generate_series(1, 100000) id").await;
    for level in ["READ COMMITTED", "REPEATABLE READ"] {
        let request =
            format!("SET TRANSACTION ISOLATION LEVEL {level}; UPDATE t SET n = 0 WHERE id = 1; SELECT 1 / n FROM t");
        assert_eq!(cluster.refusal(&request).await, "division_by_zero");
        assert_eq!(cluster.select("SELECT n FROM t WHERE id = 1", 0).await, json!([[1]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_subscribe_follows_namesake_and_swap_with_drop_ends_subscriptions() {
    let scene =
        Scene::start("CREATE SCHEMA dev; CREATE SCHEMA green; CREATE SCHEMA prod; CREATE TABLE t (n INT)").await;
    let names = ["dev.a", "dev.b", "a", "b", "green.c", "prod.c"];
    let create = |name| format!("CREATE MATERIALIZED VIEW {name} AS SELECT '{name}' AS name, count(*) FROM t;");
    let (epoch, link) = (scene.cluster.sql(&names.map(create).concat()).await, scene.administrator().await);
    link.run("SET search_path = dev, public; DROP MATERIALIZED VIEW a; ALTER MATERIALIZED VIEW b RENAME TO z").await;
    link.run("ALTER SCHEMA green SWAP WITH prod; DROP SCHEMA green CASCADE").await;
    let resume = |name| format!("CLOSE ALL; DECLARE f CURSOR FOR SUBSCRIBE {name} WITH (after = {epoch}); FETCH ALL f");
    let rows = link.ask(&resume("a")).await;
    assert!(rows.contains(",end,"), "{rows}");
    link.gets(&resume("b"), "42P09").await;
    let rows = link.ask(&resume("prod.c")).await;
    assert!(rows.contains("green.c"), "{rows}");
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_query_keeps_its_set() {
    let scene = Scene::start("CREATE TABLE t (n INT)").await;
    let link = scene.administrator().await;
    link.run("SET app.name = 'kept'").await;
    for change in ["SET app.name = 'lost'", "SELECT set_config('app.name', 'lost', false)", "RESET ALL"] {
        link.gets(&format!("{change}; SELECT 1 / 0"), "22012").await;
        link.gets("SELECT current_setting('app.name')", "kept").await;
    }
    link.gets("SET app.name = 'committed'; COMMIT; SELECT 1 / 0", "22012").await;
    link.gets("SELECT current_setting('app.name')", "committed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn late_isolation_level_loses_update() {
    let scene = Scene::start("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let link = scene.administrator().await;
    for (sql, expected) in [
        ("BEGIN; SELECT * FROM t WHERE id = 1; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "25001"),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; SET transaction_isolation = 'read committed'", "25001"),
        ("BEGIN READ ONLY; TABLE t; SET TRANSACTION READ WRITE", "25001"),
        ("BEGIN; TABLE t; SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY", ""),
        ("BEGIN; SHOW transaction_isolation; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "read committed"),
        ("BEGIN; SET default_transaction_isolation = 'repeatable read'; SHOW transaction_isolation", "read committed"),
        ("SET default_transaction_read_only = on; COMMIT; BEGIN; RESET ALL; INSERT INTO t VALUES (1)", "25006"),
    ] {
        link.gets(sql, expected).await;
        link.run("ROLLBACK").await;
    }
}

#[test]
fn subscribe_takes_column_for_text() {
    let parses = |value| freshet_sql::parse(&format!("SUBSCRIBE v WHERE a = {value}")).is_ok();
    assert_eq!(["b", "\"B\"", "current_date", "-'5'", "-true"].map(parses), [false; 5]);
    assert_eq!(["'b'", "-5", "+1.5", "TRUE", "E'b'"].map(parses), [true; 5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_out_has_generated_column() {
    let scene = Scene::start("CREATE TABLE t (twice INT GENERATED ALWAYS AS (2 * n) STORED, n INT)").await;
    let link = scene.administrator().await;
    assert_eq!(link.copy("t", "4\n").await, "");
    for (source, expected) in [("t", "4\n"), ("(TABLE t)", "8\t4\n")] {
        let pieces = link.0.copy_out(&format!("COPY {source} TO STDOUT")).await.unwrap();
        assert_eq!(pieces.try_collect::<Vec<_>>().await.unwrap().concat(), expected.as_bytes());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn token_named_dots_cannot_be_revoked() {
    let cluster = Cluster::start("CREATE TABLE t (n INT)").await;
    for (name, is_valid) in [(".", false), ("..", false), ("...", true)] {
        let created = cluster.client(0).create_token(&Token { name: name.into(), ..Token::default() }).await;
        assert_eq!(created.is_ok(), is_valid, "{name}");
    }
    cluster.client(0).revoke_token("...").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn sql_file_with_byte_order_mark_fails() {
    let cluster = Cluster::start("\u{feff}CREATE TABLE t (n INT)").await;
    assert_eq!(cluster.select("\u{feff}SELECT '\u{feff}'", 0).await, json!([["\u{feff}"]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn past_is_refused_after_a_write() {
    let scene =
        Scene::start("CREATE TABLE t (id INT PRIMARY KEY) WITH (history = '1 day'); INSERT INTO t VALUES (1)").await;
    let link = scene.administrator().await;
    let past = format!("t FOR SYSTEM_TIME AS OF TIMESTAMPTZ '{}'", link.ask("SELECT now()").await);
    link.run("INSERT INTO t VALUES (2)").await;
    link.gets(&format!("BEGIN; DELETE FROM t; INSERT INTO t SELECT * FROM {past}; COMMIT; TABLE t"), "1").await;
    let both = format!("SELECT * FROM {past} a, t FOR SYSTEM_TIME AS OF TIMESTAMPTZ '3000-01-01' b");
    link.gets(&format!("BEGIN; DELETE FROM t; {both}"), "55000").await;
}

/// Also `new_view_reads_history_without_own_write`.
#[tokio::test(flavor = "multi_thread")]
async fn past_is_empty_after_truncate() {
    let scene = Scene::start("CREATE TABLE t (id INT PRIMARY KEY) WITH (history = '1 day')").await;
    let (link, past) = (scene.administrator().await, "SELECT * FROM t FOR SYSTEM_TIME AS OF '2001-01-01'");
    link.gets(&format!("TRUNCATE t; INSERT INTO t {past}"), "55000").await;
    let view = format!("CREATE MATERIALIZED VIEW v AS {}", past.replace("2001", "3001"));
    link.gets(&format!("BEGIN; INSERT INTO t VALUES (1); {view}; TABLE v"), "55000").await;
}
