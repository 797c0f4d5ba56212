//! Writes beside each other, and what a refusal says about them.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::Cluster;

async fn run(cluster: &Cluster, gateway: usize, sql: &str) -> (u16, Value) {
    cluster.post(gateway, "/v1/sql", "text/plain", sql.to_owned()).await
}

/// How many rows the statement wrote.
async fn write(cluster: &Cluster, gateway: usize, sql: &str) -> u64 {
    let (status, reply) = run(cluster, gateway, sql).await;
    assert_eq!(status, 200, "{sql}: {reply}");
    reply["written"].as_u64().unwrap()
}

/// The query's rows at an epoch that has every write so far.
async fn newest(cluster: &Cluster, query: &str) -> Value {
    let epoch = cluster.sql("INSERT INTO marks VALUES (1)").await;
    cluster.select(query, epoch).await
}

async fn start(ddl: &str) -> Cluster {
    Cluster::start(&format!("CREATE TABLE marks (n INT); {ddl}")).await
}

#[tokio::test(flavor = "multi_thread")]
async fn write_misses_earlier_write() {
    // The view keeps the workers a little behind.
    let cluster = start(
        "CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW costly AS
         SELECT count(*) FROM t, generate_series(1, 50000) g WHERE md5((id + n + g)::text) < '1'",
    )
    .await;
    for id in 0..3 {
        write(&cluster, 0, &format!("INSERT INTO t VALUES ({id}, 0)")).await;
        assert_eq!(write(&cluster, 1, "UPDATE t SET n = n + 1").await, 1);
        assert_eq!(write(&cluster, 0, "DELETE FROM t WHERE n = 1").await, 1);
        assert_eq!(write(&cluster, 1, "UPDATE t SET n = 7").await, 0);
    }
    assert_eq!(newest(&cluster, "TABLE t").await, json!([]));
}

/// Also `concurrent_updates_lost`.
#[tokio::test(flavor = "multi_thread")]
async fn concurrent_writes_lost() {
    let cluster = &start(
        "CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW v AS TABLE t; INSERT INTO t VALUES (1, 0)",
    )
    .await;
    let client = async |client: usize| {
        write(cluster, client % 2, "UPDATE t SET n = n + 1 WHERE id = 1").await;
        write(cluster, client % 2, "INSERT INTO t VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1").await;
        write(cluster, client % 2, "INSERT INTO t SELECT id, n + 1 FROM v WHERE id = 1").await;
        write(cluster, client % 2, "INSERT INTO t VALUES (3, 0) ON CONFLICT DO NOTHING").await
    };
    assert_eq!(join_all((0..6).map(client)).await.iter().sum::<u64>(), 1);
    assert_eq!(newest(cluster, "SELECT n FROM t ORDER BY id").await, json!([[12], [6], [0]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_update_is_not_starved_by_producers_whose_batches_are_too_large_to_list_their_keys() {
    let cluster = &start("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (0, 0)").await;
    let is_over = AtomicBool::new(false);
    let rows: String = (1..1000).map(|id| format!("{{\"id\": {id}}}\n")).collect();
    let produce = async |gateway| {
        while !is_over.load(Relaxed) {
            cluster.post(gateway, "/v1/tables/t/rows", "application/x-ndjson", rows.clone()).await;
        }
    };
    let update = async {
        for gateway in [0, 1, 0] {
            write(cluster, gateway, "UPDATE t SET n = n + 1 WHERE id = 0").await;
        }
        is_over.store(true, Relaxed);
    };
    join(join_all([0, 1, 0, 1].map(produce)), update).await;
    assert_eq!(newest(cluster, "SELECT n FROM t WHERE id = 0").await, json!([[3]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_update_holds_up_producers() {
    let cluster = &start("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (0, 0)").await;
    let (subscribe, ingest) = (vec!["t".into()], vec!["t".into()]);
    let weak = freshet_client::Token { name: "weak".into(), subscribe, ingest, ..Default::default() };
    let token = cluster.client(0).create_token(&weak).await.unwrap();
    // It takes about a second while `n` is 0, so that it meets a conflict, and then minutes.
    let slow =
        "UPDATE t SET n = length(btrim(repeat('a', 30000 + n * 900000), repeat('é', 200000 + n * 300000) || 'a'))";
    let update = tokio::spawn(cluster.http.post(cluster.url(0, "/v1/sql")).bearer_auth(token).body(slow).send());
    tokio::time::sleep(Duration::from_millis(200)).await;
    let produce = async {
        for _ in 0..20 {
            while cluster.post(1, "/v1/tables/t/rows", "application/x-ndjson", r#"{"id": 0, "n": 1}"#).await.0 != 200 {}
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(29), produce).await.expect("only the coordinator ended the lock");
    update.abort();
    cluster.client(0).revoke_token("weak").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_updates_starve_each_other() {
    let cluster = &start(
        "CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); INSERT INTO t VALUES (0, 0)",
    )
    .await;
    let slow = |size: f64| {
        format!("UPDATE t SET n = n + length(btrim(repeat('a', {size:.0} + n), repeat('é', 200000) || 'a'))")
    };
    // The bug shows if an attempt lasts for one to three locks.
    let mut size = 30000.0_f64;
    for seconds in [2.0, 5.5] {
        let began = std::time::Instant::now();
        cluster.sql(&slow(size)).await;
        size = (size * seconds / began.elapsed().as_secs_f64()).min(900000.0);
    }
    let mut updates = Vec::new();
    for name in ["a", "b", "c"] {
        let (subscribe, ingest) = (vec!["t".into()], vec!["t".into()]);
        let weak = freshet_client::Token { name: name.into(), subscribe, ingest, ..Default::default() };
        let token = cluster.client(0).create_token(&weak).await.unwrap();
        updates.push(cluster.http.post(cluster.url(0, "/v1/sql")).bearer_auth(token).body(slow(size)));
    }
    let updates = updates.into_iter().map(|update| tokio::spawn(update.send())).collect::<Vec<_>>();
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.sql("INSERT INTO t VALUES (0, 1)").await;
    let mut statuses = Vec::new();
    for update in updates {
        statuses.push(update.await.unwrap().unwrap().status().as_u16());
    }
    // On a machine that has become very slow, the last ones may reach their time limit.
    assert!(statuses.contains(&200) && !statuses.contains(&409), "{statuses:?}");
}

/// Also `retry_refused_after_alter` and `producer_loses_next_batch`.
#[tokio::test(flavor = "multi_thread")]
async fn resent_batch_frees_its_seq() {
    let cluster = start("CREATE TABLE t (id INT)").await;
    let send = async |seq: u64, format: &str| {
        let path = format!("/v1/tables/t/rows?producer=p&seq={seq}");
        cluster.post(1, &path, format, r#"{"id": 1, "eta": "soon"}"#).await
    };
    let (_, first) = send(1, "application/x-ndjson").await;
    for (change, format, refusal) in [
        ("SELECT 1", "image/png", 415),
        ("ALTER TABLE t ADD COLUMN eta INT", "application/x-ndjson", 400),
        ("ALTER TABLE t RENAME TO u", "application/x-ndjson", 404),
        ("DROP TABLE u", "application/x-ndjson", 404),
    ] {
        cluster.sql(change).await;
        let (status, again) = send(1, format).await;
        assert_eq!((status, &again["duplicate"], &again["epoch"]), (200, &json!(true), &first["epoch"]), "{change}");
        assert_eq!(send(2, format).await.0, refusal, "{change}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stuck_attempt_takes_freed_seq() {
    let cluster = start("CREATE TABLE t (id INT)").await;
    let (path, row) = ("/v1/tables/t/rows?producer=p&seq=1", r#"{"id": 1}"#);
    let mut stuck = TcpStream::connect(cluster.gateways[0]).await.unwrap();
    let head = format!(
        "POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-ndjson\r\nContent-Length: {}\r\n\
         Expect: 100-continue\r\nConnection: close\r\n\r\n",
        row.len()
    );
    stuck.write_all(head.as_bytes()).await.unwrap();
    // The gateway asks for the body once it has admitted the batch.
    let mut leave = [0; 25];
    stuck.read_exact(&mut leave).await.unwrap();
    assert_eq!(&leave, b"HTTP/1.1 100 Continue\r\n\r\n");

    cluster.sql("ALTER TABLE t RENAME TO u").await;
    assert_eq!(cluster.post(1, path, "application/x-ndjson", row).await.0, 404);
    cluster.sql("ALTER TABLE u RENAME TO t").await;
    stuck.write_all(row.as_bytes()).await.unwrap();
    let mut reply = String::new();
    stuck.read_to_string(&mut reply).await.unwrap();
    assert!(reply.starts_with("HTTP/1.1 429"), "{reply}");

    assert_eq!(cluster.post(1, path, "application/x-ndjson", r#"{"id": 2}"#).await.1["duplicate"], false);
    assert_eq!(newest(&cluster, "TABLE t").await, json!([[2]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_attempt_takes_freed_seq() {
    let cluster = start("CREATE TABLE u (id INT)").await;
    let (path, row) = ("/v1/tables/t/rows?producer=p&seq=1", r#"{"id": 1}"#);
    let mut stuck = TcpStream::connect(cluster.gateways[0]).await.unwrap();
    // The gateway can't handle a request before its head is whole, and so this stands for one in a paused gateway's socket.
    let head = format!(
        "POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-ndjson\r\nContent-Length: {}\r\n\
         Connection: close\r\n",
        row.len()
    );
    stuck.write_all(head.as_bytes()).await.unwrap();
    cluster.sql("CREATE TABLE other (id INT)").await;
    assert_eq!(cluster.post(1, path, "application/x-ndjson", row).await.0, 404);
    cluster.sql("ALTER TABLE u RENAME TO t").await;
    assert_eq!(newest(&cluster, "TABLE t").await, json!([]));
    stuck.write_all(format!("\r\n{row}").as_bytes()).await.unwrap();
    let mut reply = String::new();
    stuck.read_to_string(&mut reply).await.unwrap();
    assert!(reply.starts_with("HTTP/1.1 429"), "{reply}");
    assert_eq!(cluster.post(0, path, "application/x-ndjson", r#"{"id": 2}"#).await.1["duplicate"], false);
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_keeps_writes_over_http() {
    let cluster = start("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    for script in
        ["BEGIN; DELETE FROM t; ROLLBACK", "TRUNCATE t; ROLLBACK", "SAVEPOINT s; DELETE FROM t; ROLLBACK TO s"]
    {
        cluster.sql(script).await;
    }
    let (status, reply) = run(&cluster, 0, "BEGIN; DELETE FROM t").await;
    assert_eq!((status, &reply["error"]["code"]), (400, &json!("invalid_transaction_state")));
    cluster.sql("BEGIN; TABLE t; ROLLBACK; BEGIN; INSERT INTO t VALUES (2); COMMIT").await;
    assert_eq!(newest(&cluster, "SELECT id FROM t ORDER BY id").await, json!([[1], [2]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_request_half_applied() {
    let cluster = start("CREATE TABLE old (n INT); INSERT INTO old VALUES (0); CREATE TABLE t (n INT)").await;
    let (make, bad) = ("CREATE TABLE \"New\" (n INT)", "INSERT INTO t SELECT 1 / n FROM old");
    let alone = run(&cluster, 0, bad).await;
    assert_eq!(alone.0, 400);
    for more in [
        "CREATE MATERIALIZED VIEW v AS TABLE \"New\"; CREATE INDEX i ON v (n)",
        "INSERT INTO \"New\" VALUES (1), (2); INSERT INTO \"New\" SELECT n FROM old",
    ] {
        assert_eq!(run(&cluster, 0, &format!("{make}; {more}; {bad}; DROP TABLE old")).await, alone);
    }
    for script in ["DROP TABLE marks; {}; DROP TABLE old", "CREATE TABLE v (n INT); {}; TRUNCATE t; {}; DROP TABLE old"]
    {
        assert_eq!(run(&cluster, 0, &script.replace("{}", bad)).await, alone);
    }
    let names = "SELECT relname FROM pg_class WHERE relname IN ('old', 'New', 'v', 'i')";
    assert_eq!(newest(&cluster, names).await, json!([["old"]]));

    for first in ["INSERT INTO t VALUES (1)", "TRUNCATE t"] {
        let before = newest(&cluster, "TABLE t").await;
        assert_eq!(run(&cluster, 0, &format!("{first}; {bad}")).await, alone);
        assert_eq!(newest(&cluster, "TABLE t").await, before);
        let (status, reply) = run(&cluster, 0, &format!("{first}; COMMIT; {bad}")).await;
        let message = "statement 3 failed: division by zero; the statements before it took effect";
        assert_eq!((status, &reply["error"]["message"]), (409, &json!(message)));
    }
    cluster.sql(&format!("TRUNCATE t; BEGIN; DROP TABLE marks; {make}; INSERT INTO t VALUES (1); COMMIT")).await;
    cluster.sql("CREATE TABLE copy (n INT); INSERT INTO copy SELECT n FROM old; DROP TABLE old").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_applies_whole_or_not_at_all() {
    let cluster = start(
        "CREATE TABLE t (id INT PRIMARY KEY, a INT); CREATE INDEX i ON t (a); INSERT INTO t VALUES (1, 0), (2, 4);
         CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t",
    )
    .await;
    let alone = run(&cluster, 0, "UPDATE t SET a = 1 / a").await;
    let add = "ALTER TABLE t ADD COLUMN b INT; UPDATE t SET b = 7; ALTER TABLE t ADD COLUMN c INT;
               UPDATE t SET b = {}; ALTER TABLE t DROP COLUMN a; ALTER TABLE t DROP COLUMN c";
    let copy = "DROP TABLE IF EXISTS old; ALTER TABLE t RENAME TO old; CREATE TABLE t (id INT PRIMARY KEY, a INT);
                INSERT INTO t SELECT id, {} FROM old; DROP TABLE old CASCADE";
    for script in [add, copy] {
        assert_eq!(run(&cluster, 0, &script.replace("{}", "1 / a")).await, alone, "{script}");
        assert_eq!(newest(&cluster, "SELECT * FROM t, v ORDER BY id").await, json!([[1, 0, 2], [2, 4, 2]]));
    }
    for script in [copy, add] {
        cluster.sql(&script.replace("{}", "a + 1")).await;
    }
    assert_eq!(newest(&cluster, "SELECT * FROM t ORDER BY id").await, json!([[1, 2], [2, 6]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn undo_drops_moved_rows() {
    let cluster = start("CREATE TABLE t (id INT PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 0), (2, 0)").await;
    for moves in [
        "CREATE TABLE new (id INT); INSERT INTO new SELECT 2 FROM t WHERE id = 2; DELETE FROM t WHERE id = 2",
        "ALTER TABLE t ADD COLUMN b INT; UPDATE t SET b = a + 2, a = NULL",
    ] {
        let script = format!("{moves}; SELECT 1 / (id - 1) FROM t; DROP TABLE marks");
        assert_eq!(run(&cluster, 0, &script).await.0, 400);
        assert_eq!(newest(&cluster, "TABLE t ORDER BY id").await, json!([[1, 0], [2, 0]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_is_run_again_and_is_not_starved_by_writers_of_its_rows() {
    let cluster = &start("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (0, 0), (1, 0)").await;
    let (is_over, sent) = (AtomicBool::new(false), AtomicU64::new(0));
    let produce = async |gateway| {
        while !is_over.load(Relaxed) {
            let row = format!("{{\"id\": 0, \"n\": {}}}", sent.fetch_add(1, Relaxed));
            cluster.post(gateway, "/v1/tables/t/rows", "application/x-ndjson", row).await;
        }
    };
    let both = "UPDATE t SET n = -1 WHERE id = 0; UPDATE t SET n = n + 1 WHERE id = 1";
    let update = async {
        join_all([0, 1, 0, 1].map(|gateway| write(cluster, gateway, both))).await;
        is_over.store(true, Relaxed);
    };
    join(join_all([0, 1, 0, 1].map(produce)), update).await;
    assert_eq!(newest(cluster, "SELECT n FROM t WHERE id = 1").await, json!([[4]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reply_counts_the_late_rows() {
    let table =
        "CREATE TABLE t (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 day'); INSERT INTO t VALUES ('2020-02-01')";
    let (cluster, late) = (start(table).await, "INSERT INTO t VALUES ('2020-01-01');");
    for (script, count) in [
        (late.into(), json!(1)),
        (format!("{late} {late} TABLE t"), json!(2)),
        ("INSERT INTO t VALUES ('2020-02-02')".into(), Value::Null),
    ] {
        assert_eq!(run(&cluster, 0, &script).await.1["late_rows"], count, "{script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_script_may_empty_and_fill_one_table_after_another() {
    let cluster = start("CREATE TABLE a (n INT NOT NULL); CREATE TABLE b (n INT)").await;
    let fill = |value| format!("TRUNCATE a; INSERT INTO a VALUES ({value}); TRUNCATE b; INSERT INTO b VALUES (2)");
    cluster.sql(&fill("0")).await;
    cluster.sql(&fill("1")).await;
    assert_eq!(run(&cluster, 0, &fill("NULL")).await.1["error"]["code"], "not_null_violation");
    assert_eq!(newest(&cluster, "SELECT * FROM a, b").await, json!([[1, 2]]));
    cluster.sql(&fill("(SELECT max(n) - 1 FROM b)")).await;
    assert_eq!(newest(&cluster, "SELECT * FROM a, b").await, json!([[1, 2]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_write_applies() {
    let cluster = start("CREATE TABLE t (n INT)").await;
    let mut refused = Vec::new();
    for n in 1..20 {
        // The first write has just ended an epoch, so the second waits in the coordinator for the next.
        let script =
            format!("INSERT INTO marks VALUES (0); COMMIT; SET statement_timeout = {n}; INSERT INTO t VALUES ({n})");
        match run(&cluster, 0, &script).await {
            (200, _) => {}
            (503, reply) => assert_eq!(reply["error"]["code"], "statement_completion_unknown"),
            _ => refused.push(json!([n])),
        }
    }
    let stored = newest(&cluster, "TABLE t").await;
    assert!(!stored.as_array().unwrap().iter().any(|row| refused.contains(row)), "{stored} has some of {refused:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn conflict_clause_not_obeyed() {
    let cluster = start("CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE TABLE log (n INT)").await;
    for (rows, written) in [
        ("VALUES (1, 3), (1, 2), (2, 2), (2, 3)", 2),
        ("VALUES (1, 0), (3, (SELECT max(n) FROM t)), (3, 1), (3, 9)", 1),
        ("SELECT 4, n FROM generate_series(1, 5) n ORDER BY -n", 1),
    ] {
        assert_eq!(write(&cluster, 0, &format!("INSERT INTO t {rows} ON CONFLICT DO NOTHING")).await, written);
    }
    for (statement, code) in [
        ("INSERT INTO t VALUES (1, 1), (1, 2) ON CONFLICT (id) DO UPDATE SET n = t.n + 1", "cardinality_violation"),
        ("INSERT INTO t VALUES (9, 1), (9, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1", "cardinality_violation"),
        ("INSERT OR IGNORE INTO t VALUES (1, 0)", "feature_not_supported"),
        ("INSERT OVERWRITE t VALUES (1, 0)", "feature_not_supported"),
        ("INSERT INTO log VALUES (1) ON CONFLICT ON CONSTRAINT log_pkey DO NOTHING", "invalid_column_reference"),
        ("INSERT INTO log VALUES (1) ON CONFLICT DO UPDATE SET n = 2", "invalid_column_reference"),
    ] {
        assert_eq!(run(&cluster, 0, statement).await.1["error"]["code"], code, "{statement}");
    }
    assert_eq!(newest(&cluster, "SELECT n FROM t ORDER BY id").await, json!([[3], [2], [3], [5]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn insert_wipes_existing_row() {
    let cluster = start(
        "CREATE TABLE t (id INT PRIMARY KEY, name TEXT, credit INT) WITH (on_conflict = 'replace'); INSERT INTO t VALUES (1, 'Ann', 50), (2, NULL, 5);
         CREATE TABLE pairs (a TEXT, b NUMERIC, note TEXT, PRIMARY KEY (a, b)) WITH (on_conflict = 'replace'); INSERT INTO pairs VALUES ('7', 8.0, 'x')",
    )
    .await;
    for statement in [
        "INSERT INTO t (id, credit) VALUES (1, 0)",
        "INSERT INTO t VALUES (3, 'Bo'), (2, 'Cy')",
        "INSERT INTO t (id) SELECT generate_series(-10000, 1)",
        "INSERT INTO pairs (a, b) SELECT n::text, n + 1 FROM generate_series(1, 500) n",
        "INSERT INTO pairs (a, b) SELECT n::text, n + 1 FROM generate_series(1, 9000) n",
        "INSERT INTO t SELECT 4, 'x', n FROM generate_series(1, 2) n",
        "INSERT INTO t SELECT 4, 'x', 1 UNION ALL SELECT 4, 'y', 2",
        "INSERT INTO t SELECT 4, 'x', n FROM generate_series(1, 4) n ORDER BY n / 2",
    ] {
        assert_eq!(run(&cluster, 1, statement).await.1["error"]["code"], "unique_violation", "{statement}");
    }
    assert_eq!(newest(&cluster, "TABLE t ORDER BY id").await, json!([[1, "Ann", 50], [2, null, 5]]));
    for statement in [
        "INSERT INTO t (id, credit) VALUES (2, 7), (2, 6)",
        "INSERT INTO t VALUES (3, 'Bo', 9), (3, 'Bo', (SELECT min(id) FROM t)), (3, 'Al', 2)",
        "INSERT INTO t SELECT 4, 'x', n FROM generate_series(1, 3) n ORDER BY -n",
        "INSERT INTO pairs (a, b) VALUES ('7', 9), ('8', 8)",
        "DELETE FROM t WHERE id = 1",
        "INSERT INTO t (id, credit) VALUES (1, 0)",
    ] {
        write(&cluster, 0, statement).await;
    }
    let rows = json!([[1, null, 0], [2, null, 6], [3, "Al", 2], [4, "x", 1]]);
    assert_eq!(newest(&cluster, "TABLE t ORDER BY id").await, rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_partial_inserts_that_race_only_one_is_applied() {
    let cluster = &start("CREATE TABLE t (id INT PRIMARY KEY, c0 INT, c1 INT) WITH (on_conflict = 'replace')").await;
    for id in 0..10 {
        let insert = async |at| run(cluster, at, &format!("INSERT INTO t (id, c{at}) VALUES ({id}, 1)")).await.0;
        let statuses = join(insert(0), insert(1)).await;
        assert!(matches!(statuses, (200, 400) | (400, 200)), "{statuses:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partial_insert_does_not_tell_a_hidden_key() {
    let cluster = start(
        "CREATE TABLE t (id INT PRIMARY KEY, owner TEXT) WITH (on_conflict = 'replace'); INSERT INTO t VALUES (1, 'boss');
         CREATE POLICY own ON t USING (owner = current_user)",
    )
    .await;
    let (subscribe, ingest) = (vec!["t".into()], vec!["t".into()]);
    let eve = freshet_client::Token { name: "eve".into(), subscribe, ingest, ..Default::default() };
    let token = cluster.client(0).create_token(&eve).await.unwrap();
    for id in [1, 2] {
        let request = cluster.http.post(cluster.url(0, "/v1/sql")).bearer_auth(&token);
        assert_eq!(request.body(format!("INSERT INTO t (id) VALUES ({id})")).send().await.unwrap().status(), 403);
    }
}

/// Also `a_migration_outlasts_its_client`: a request is whole or absent, whenever its gateway dies.
#[tokio::test(flavor = "multi_thread")]
async fn dead_gateway_halves_script() {
    let mut cluster = start("").await;
    for (n, micros) in [0, 5_000, 20_000, 50_000, 150_000].into_iter().enumerate() {
        let old = format!("CREATE TABLE old{n} (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v{n} AS TABLE old{n}");
        cluster.sql(&format!("{old}; INSERT INTO old{n} VALUES (1)")).await;
        let script = format!(
            "CREATE TABLE new{n} (id INT); INSERT INTO new{n} TABLE old{n}; DELETE FROM old{n};
             CREATE OR REPLACE MATERIALIZED VIEW v{n} AS SELECT -id AS id FROM new{n}"
        );
        let (gateway, runtime) = cluster.add_mortal_gateway().await;
        tokio::spawn(cluster.http.post(cluster.url(gateway, "/v1/sql")).body(script).send());
        tokio::time::sleep(Duration::from_micros(micros)).await;
        runtime.shutdown_background();
        // An `ALTER` waits for a pending swap.
        cluster.sql(&format!("ALTER TABLE old{n} ADD COLUMN late INT")).await;
        let rows = newest(&cluster, &format!("SELECT id FROM old{n} UNION ALL TABLE v{n}")).await;
        assert!(rows == json!([[1], [1]]) || rows == json!([[-1]]), "after {micros} microseconds: {rows}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn constant_waits_for_default_pool() {
    let cluster = start("").await;
    cluster.workers.iter().for_each(tokio::task::AbortHandle::abort);
    while cluster.status(1).await.workers.iter().any(|worker| worker.state != "down") {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(newest(&cluster, "SELECT 1").await, json!([[1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn timed_out_script_loses_moved_rows() {
    let cluster = start("").await;
    // With one of these limits, the `DELETE` is likely to be cancelled after its batch has been sent.
    for limit in [2, 10, 20, 30, 45, 70] {
        cluster.sql(&format!("CREATE TABLE old{limit} (id INT PRIMARY KEY); INSERT INTO old{limit} VALUES (1)")).await;
        let script = format!(
            "CREATE TABLE new{limit} (id INT); INSERT INTO new{limit} SELECT id FROM old{limit};
             SET statement_timeout = {limit}; DELETE FROM old{limit}; DROP TABLE old{limit}"
        );
        run(&cluster, 0, &script).await;
        let epoch = cluster
            .sql(&format!(
                "CREATE TABLE IF NOT EXISTS old{limit} (id INT); CREATE TABLE IF NOT EXISTS new{limit} (id INT)"
            ))
            .await;
        let both = format!("TABLE old{limit} UNION TABLE new{limit}");
        assert_eq!(cluster.select(&both, epoch).await, json!([[1]]), "with {limit} ms");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_sees_the_statement_that_another_gateway_has_just_answered() {
    let cluster = Cluster::start("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace')").await;
    for n in 0..60 {
        let began = std::time::Instant::now();
        cluster.client(0).sql(&format!("INSERT INTO t VALUES (1, {n})")).await.unwrap();
        let query = ["SELECT n FROM t WHERE id = 1", "SELECT max(n) FROM t"][n % 2];
        let rows = cluster.client(1).sql(query).await.unwrap().rows;
        assert!(rows == [[json!(n)]] || began.elapsed().as_secs() >= 1, "{query} gives {rows:?} after {n}");
    }
}
