use futures::future::join_all;
use serde_json::json;

use crate::cluster::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn a_script_sees_its_own_writes() {
    let cluster =
        Cluster::start("CREATE TABLE t (id INT PRIMARY KEY, name TEXT NOT NULL) WITH (on_conflict = 'replace')").await;
    let script = "INSERT INTO t VALUES (1, 'old'), (2, 'b'), (3, 'b'), (4, 'gone'), (1, 'a');
        CREATE MATERIALIZED VIEW names AS SELECT name FROM t;
        DELETE FROM t WHERE name = 'gone';
        SELECT name FROM names ORDER BY name DESC";
    assert_eq!(cluster.select(script, 0).await, json!([["b"], ["b"], ["a"]]));
    let (status, error) = cluster.post(0, "/v1/sql", "text/plain", "INSERT INTO t (id) VALUES (5)").await;
    assert_eq!((status, &error["error"]["code"]), (400, &json!("not_null_violation")));
    assert!(cluster.select("EXPLAIN MATERIALIZED VIEW names", 0).await[0][0].is_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn ddl_applies_whole_or_not_at_all() {
    let cluster = Cluster::start("CREATE TABLE kept (id INT PRIMARY KEY)").await;
    for script in [
        "CREATE TABLE half (id INT); CREATE MATERIALIZED VIEW v AS SELECT missing FROM half",
        "CREATE TABLE half (id INT); INSERT INTO kept VALUES (1); DROP TABLE kept; DROP TABLE missing",
        "CREATE TABLE half (id INT); SELECT missing FROM kept",
    ] {
        assert_eq!(cluster.post(0, "/v1/sql", "text/plain", script).await.0, 400, "{script}");
    }
    let epoch = cluster.sql("CREATE TABLE half (id INT)").await;
    assert_eq!(cluster.select("SELECT * FROM kept", epoch).await, json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn views_made_at_once_on_two_gateways_are_each_usable_on_the_other() {
    let cluster = &Cluster::start("CREATE TABLE t (n INT); INSERT INTO t VALUES (1), (2)").await;
    join_all((0..8).map(|i| async move {
        let create = format!("CREATE MATERIALIZED VIEW v{i} AS SELECT sum(n) + {i} AS total FROM t");
        cluster.client(i % 2).sql(&create).await.unwrap();
        assert_eq!(cluster.client(1 - i % 2).sql(&format!("SELECT * FROM v{i}")).await.unwrap().rows, [[json!(3 + i)]]);
    }))
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_waits_for_an_epoch_goes_by_the_catalog_of_that_epoch() {
    let cluster = Cluster::start("CREATE VIEW word AS SELECT 'old' AS it").await;
    let later = cluster.sql("CREATE TABLE t (n INT)").await + 8;
    let replace = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        cluster.sql("DROP VIEW word; CREATE VIEW word AS SELECT 'new' AS it").await
    };
    let (rows, replaced) = tokio::join!(cluster.select("SELECT it FROM word", later), replace);
    assert!(replaced > later || rows == json!([["new"]]), "{rows} at epoch {later}, after a change at {replaced}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_of_many_pages_is_whole() {
    let cluster = Cluster::start("CREATE TABLE t (id BIGINT PRIMARY KEY, text TEXT)").await;
    let epoch = cluster.sql("INSERT INTO t SELECT i, repeat('x', 40) FROM generate_series(1, 100000) AS s(i)").await;
    let rows = cluster.select("SELECT id FROM t WHERE id > 10", epoch).await;
    let mut ids: Vec<_> = rows.as_array().unwrap().iter().map(|row| row[0].as_u64().unwrap()).collect();
    ids.sort_unstable();
    assert!(ids.into_iter().eq(11..=100_000));
    assert_eq!(cluster.select("SELECT length(text) FROM t", epoch).await, json!(vec![[40]; 100_000]));
    assert_eq!(cluster.select("SELECT id FROM t ORDER BY -id LIMIT 2", epoch).await, json!([[100_000], [99_999]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn deep_sql_is_an_error_and_not_a_crash() {
    let cluster = Cluster::start("CREATE TABLE t (id INT PRIMARY KEY)").await;
    for (open, close) in
        [("(", ")"), ("1 + ", ""), ("NOT ", ""), ("(SELECT ", ")"), ("1 UNION SELECT ", ""), ("", "::int")]
    {
        for depth in [40, 190, 900, 50_000] {
            let sql = format!("SELECT {}1{}", open.repeat(depth), close.repeat(depth));
            let (status, body) = cluster.post(0, "/v1/sql", "text/plain", sql).await;
            assert!([200, 400].contains(&status), "{depth} times {open}{close}: {body}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn views_over_a_retention_come_to_share_their_facts_and_keep_what_each_covers() {
    let tables = "CREATE TABLE shops (shop INT PRIMARY KEY, rent INT) WITH (on_conflict = 'replace'); INSERT INTO shops VALUES (1, 10);
        CREATE TABLE sales (shop INT, n INT) WITH (retention = '1 second')";
    let cluster = Cluster::start(tables).await;
    // The window gives even one view a kernel.
    let query =
        "SELECT rent, sum(n) FROM sales JOIN shops USING (shop) WHERE n >= (SELECT min(shop) FROM shops) GROUP BY 1";
    for (view, n) in [("a", 1), ("b", 2), ("c", 4)] {
        while cluster.select("SELECT count(*) FROM sales", 0).await != json!([[0]]) {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        cluster.sql(&format!("CREATE MATERIALIZED VIEW {view} AS {query}")).await;
        cluster.sql(&format!("INSERT INTO sales VALUES (1, {n})")).await;
    }
    let merged = async {
        while !cluster.select("EXPLAIN MATERIALIZED VIEW c", 0).await.to_string().contains("Facts  (shared by 3 views)")
        {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), merged).await.expect("one store");
    let epoch = cluster.sql("INSERT INTO shops VALUES (1, 20)").await;
    for (view, sum) in [("a", 7), ("b", 6), ("c", 4)] {
        assert_eq!(cluster.select(&format!("SELECT * FROM {view}"), epoch).await, json!([[20, sum]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn number_parameter_is_text() {
    let cluster = Cluster::start("CREATE TABLE t (name TEXT PRIMARY KEY, doc JSONB)").await;
    let epoch = cluster.sql("INSERT INTO t VALUES ('7', '7')").await;
    for (query, params, expected) in [
        ("SELECT '[5, 6]'::jsonb ->> $1", "[1]", json!("6")),
        ("SELECT substring('abc' FROM $1)", "[2]", json!("bc")),
        ("SELECT DATE '2027-01-01' + $1", "[1]", json!("2027-01-02")),
        ("SELECT jsonb_build_object('n', $1, 'ok', $2)", "[1,true]", json!({"n": 1, "ok": true})),
        // Where a number does not fit, it is read as if it were quoted.
        ("SELECT greatest($2, $3) FROM t WHERE name = $1 AND doc = $1 AND length($1) = 1", "[7,10,9]", json!(10)),
        ("SELECT name FROM t UNION SELECT $1", "[7]", json!("7")),
    ] {
        let (_, reply) =
            cluster.post(0, &format!("/v1/sql?min_epoch={epoch}&params={params}"), "text/plain", query).await;
        assert_eq!(reply["rows"], json!([[expected]]), "{query}: {reply}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn malformed_parameter_is_stored() {
    let cluster = Cluster::start("CREATE TABLE t (s TEXT)").await;
    for (text, status) in [(r"a\ud83d", 400), ("caf%E9", 400), (r"a\ud83d\ude00", 200), ("caf%C3%A9%EF%BF%BD", 200)] {
        let path = format!(r#"/v1/sql?params=["{text}"]"#);
        assert_eq!(cluster.post(0, &path, "text/plain", "INSERT INTO t VALUES ($1)").await.0, status, "{text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parameter_is_stored_whole_and_finds_the_real_that_it_was_read_from() {
    let cluster = Cluster::start("CREATE TABLE t (day DATE PRIMARY KEY, at TIMESTAMP, r REAL)").await;
    let run = async |sql: &'static str, params: &str, epoch: &serde_json::Value| {
        cluster.post(0, &format!("/v1/sql?min_epoch={epoch}&params={params}"), "text/plain", sql).await.1
    };
    let written = run("INSERT INTO t VALUES ($1, $1, $2)", r#"["2027-01-01T10:00",0.1]"#, &json!(0)).await;
    let read = run("SELECT at FROM t WHERE r = $1 AND r BETWEEN $1 AND $1", "[0.1]", &written["epoch"]).await;
    assert_eq!(read["rows"], json!([["2027-01-01T10:00:00"]]), "{read}");
}

#[tokio::test(flavor = "multi_thread")]
async fn setting_not_obeyed() {
    let cluster = Cluster::start("SELECT 1").await;
    for (script, expected) in [
        ("SET timezone = 'CET'; SELECT (TIMESTAMPTZ '2027-07-01 12:00' AT TIME ZONE 'UTC')::time::text", "10:00:00"),
        ("BEGIN; SAVEPOINT s; SET timezone = 'Asia/Tokyo'; ROLLBACK TO s; COMMIT; SHOW timezone", "UTC"),
        ("SET app.tenant = \"Acme\"; SHOW app.tenant", "Acme"),
        ("SELECT pg_catalog.set_config('app.tenant', 'a', false) AS it; SHOW app.tenant", "a"),
    ] {
        assert_eq!(cluster.select(script, 0).await, json!([[expected]]), "{script}");
    }
    for query in
        ["SELECT {} WHERE false", "SELECT {} LIMIT 0", "SELECT CASE WHEN false THEN {} END", "EXPLAIN SELECT {}"]
    {
        let query = query.replace("{}", "set_config('app.tenant', 'a', false)");
        let (_, reply) = cluster.post(0, "/v1/sql", "text/plain", query).await;
        assert_eq!(reply["error"]["code"], "feature_not_supported", "{reply}");
    }
}
