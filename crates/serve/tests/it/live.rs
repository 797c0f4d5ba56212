//! Live queries and indexes, case by case. `crates/freshet/tests/it/live.rs` compares random ones with PostgreSQL.

use freshet_client::{Message, Replica, Subscription, Token};
use serde_json::{Value, json};

use crate::cluster::{Cluster, answer};

const DDL: &str = "CREATE TABLE t (id INT PRIMARY KEY, desk INT, eta TIMESTAMPTZ); CREATE TABLE events (n INT);
    CREATE MATERIALIZED VIEW v AS SELECT * FROM t; CREATE INDEX by_desk ON v (desk);
    INSERT INTO t SELECT i, i % 3 FROM generate_series(1, 30) AS s(i)";

fn url(query: &str, more: &str) -> String {
    format!("/v1/fetch?query.q={}{more}", form_urlencoded::byte_serialize(query.as_bytes()).collect::<String>())
}

async fn until_rows(subscription: &mut Subscription, replica: &mut Replica, wanted: Value) {
    let read = async {
        while replica.views().get("q").is_none_or(|view| json!(view.rows().collect::<Vec<_>>()) != wanted) {
            replica.apply(&subscription.next().await.unwrap()).unwrap();
        }
    };
    assert!(tokio::time::timeout(std::time::Duration::from_secs(30), read).await.is_ok(), "{replica:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_poller_gets_a_page_beside_a_view_and_resumes_on_another_gateway() {
    let cluster = Cluster::start(DDL).await;
    cluster.select("SELECT * FROM v", cluster.sql("INSERT INTO events VALUES (1)").await).await;
    let page = "SELECT id FROM v WHERE desk = 1 ORDER BY id DESC LIMIT 2 OFFSET 1";
    let (_, first) = cluster.get(1, &url(page, "&views=v")).await;
    let views = &first["messages"][0]["views"];
    assert_eq!((&views["q"]["rows"], &views["q"]["key"]), (&json!([[22], [25]]), &json!([0])), "{first}");
    assert_eq!(views["v"]["rows"].as_array().unwrap().len(), 30);
    cluster.sql("DELETE FROM t WHERE id = 28").await;
    let (_, next) = cluster.get(0, &url(page, &format!("&views=v&after={}", first["epoch"]))).await;
    assert_eq!(next["messages"][0]["views"], json!({"q": {"put": [[19]], "delete": [[25]]}, "v": {"delete": [[28]]}}));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_live_query_can_not_do_is_refused_with_a_hint() {
    let cluster = Cluster::start(DDL).await;
    for query in [
        "SELECT * FROM v JOIN events ON n = id",
        "SELECT * FROM v WHERE id IN (SELECT id FROM v JOIN t USING (id))",
        "SELECT * FROM v WHERE id IN (SELECT desk FROM t WHERE eta > now())",
        "SELECT id FROM v JOIN t USING (id) UNION ALL SELECT desk FROM t UNION ALL SELECT desk FROM v",
        "SELECT id FROM v UNION SELECT desk FROM v",
        "SELECT rank() OVER (ORDER BY id) FROM v",
        "SELECT * FROM events",
        "SELECT 1",
        "DELETE FROM t",
    ] {
        let (status, error) = cluster.get(0, &url(query, "")).await;
        assert!(
            status == 400 && error["error"]["hint"].as_str().unwrap().contains("materialized view"),
            "{query}: {error}"
        );
    }
    for query in ["SELECT * FROM by_desk", "SELECT * FROM v; SELECT * FROM v", "SELECT missing FROM v", ""] {
        assert_eq!(cluster.get(0, &url(query, "")).await.0, 400, "{query}");
    }
    let narrow = Token { name: "narrow".into(), subscribe: vec!["v".into()], ..Token::default() };
    let token = cluster.client(0).create_token(&narrow).await.unwrap();
    for (query, wanted) in [("SELECT * FROM v", 200), ("SELECT * FROM t", 403), ("SELECT * FROM t WHERE false", 403)] {
        assert_eq!(answer(cluster.http.get(cluster.url(0, &url(query, ""))).bearer_auth(&token)).await.0, wanted);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_query_follows_the_time_outlives_its_index_and_ends_with_its_view() {
    let cluster = Cluster::start(DDL).await;
    let query = "SELECT count(*) FROM v WHERE desk = 1 AND eta > now()";
    let (mut subscription, mut replica) =
        (Subscription::new(cluster.client(1), &[""; 0]).query("q", query), Replica::default());
    until_rows(&mut subscription, &mut replica, json!([[0]])).await;
    // On a busy machine the rows may be overdue before she is sent them.
    for seconds in [2, 4, 8, 16] {
        let delay = format!("DROP INDEX IF EXISTS by_desk; UPDATE t SET eta = now() + INTERVAL '{seconds} seconds'");
        let written = cluster.sql(&delay).await;
        while replica.epoch() < Some(written) {
            replica.apply(&subscription.next().await.unwrap()).unwrap();
        }
        if replica.views()["q"].rows().any(|row| row[0] != 0) {
            break;
        }
        assert_eq!(cluster.select(query, replica.epoch().unwrap()).await, json!([[0]]));
    }
    until_rows(&mut subscription, &mut replica, json!([[10]])).await;
    until_rows(&mut subscription, &mut replica, json!([[0]])).await;
    cluster.sql("CREATE INDEX ON v (desk, eta)").await;
    assert_eq!(cluster.get(1, "/v1/catalog").await.1["indexes"][0]["name"], "v_desk_eta_idx");
    cluster.sql("DROP MATERIALIZED VIEW v; CREATE MATERIALIZED VIEW v AS SELECT * FROM t").await;
    let end = loop {
        if let Message::End { reason, .. } = subscription.next().await.unwrap() {
            break reason;
        }
    };
    assert_eq!(end, "view_dropped");
    let (_, resumed) = cluster.get(0, &url(query, &format!("&after={}", replica.epoch().unwrap()))).await;
    assert_eq!(resumed["messages"][0]["reason"], "view_dropped");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_who_resumes_after_her_view_was_dropped_gets_an_end() {
    let cluster = Cluster::start(DDL).await;
    let query = |more: &str| url("SELECT id FROM v WHERE desk = $1", &format!("&params.q=[1]{more}"));
    let (_, first) = cluster.get(0, &query("")).await;
    cluster.sql("DROP MATERIALIZED VIEW v").await;
    let after = format!("&after={}", first["epoch"]);
    let (_, resumed) = cluster.get(0, &query(&after)).await;
    assert_eq!(resumed["messages"][0]["reason"], "view_dropped", "{resumed}");
    for refused in [query(""), url("SELECT id FROM never", &after)] {
        assert_eq!(cluster.get(0, &refused).await.1["error"]["code"], "undefined_table");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_who_resumes_after_her_table_was_made_anew_gets_a_snapshot() {
    let cluster = Cluster::start("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let (_, first) = cluster.get(0, &url("SELECT * FROM t", "")).await;
    cluster.sql("DROP TABLE t; CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (2)").await;
    let (_, next) = cluster.get(0, &url("SELECT * FROM t", &format!("&after={}", first["epoch"]))).await;
    assert_eq!(next["messages"][0]["type"], "snapshot", "{next}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_needs_too_much_is_ended_with_its_reason_and_others_go_on() {
    let mut cluster = Cluster::start(DDL).await;
    let gateway = cluster.add_gateway(|options| options.memory_bytes = 256 << 20).await;
    cluster
        .client(gateway)
        .select("SELECT * FROM v", cluster.sql("INSERT INTO events VALUES (1)").await)
        .await
        .unwrap();
    let (_, reply) = cluster
        .get(gateway, &url("SELECT repeat(repeat('x', 1000), 900) || id, repeat('y', 900000 + id) FROM v", ""))
        .await;
    assert_eq!(reply["messages"][0]["error"]["code"], "query_too_costly", "{}", &reply.to_string()[..200]);
    let (_, reply) = cluster.get(gateway, &url("SELECT max(id) FROM v", "")).await;
    assert_eq!(reply["messages"][0]["views"]["q"]["rows"], json!([[30]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_never_reads_a_name_that_another_gateway_has_answered_for_renaming() {
    let cluster = Cluster::start(DDL).await;
    let look_up = async |name: &str| {
        let sql = format!("SELECT desk FROM {name} WHERE id = 7");
        answer(cluster.http.post(cluster.url(1, "/v1/sql")).body(sql)).await.0
    };
    for round in 0..10 {
        let (old, new) = if round % 2 == 0 { ("t", "u") } else { ("u", "t") };
        let keep_leased = async {
            loop {
                look_up(old).await;
            }
        };
        let rename = format!("ALTER TABLE {old} RENAME TO {new}");
        tokio::select! { _ = cluster.sql(&rename) => {}, _ = keep_leased => {} }
        assert!([400, 404].contains(&look_up(old).await));
        assert_eq!(look_up(new).await, 200);
    }
}

/// The query on the second gateway starts without rows. Its first rows were once passed on as changes, so a reader who came
/// back from before the error got all rows again, and kept those that had gone.
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_resumes_across_an_error_during_which_the_query_was_started() {
    let cluster = Cluster::start(DDL).await;
    let made = cluster.sql("CREATE MATERIALIZED VIEW shares AS SELECT id, 100 / (desk + 1) AS share FROM t").await;
    cluster.select("SELECT * FROM shares", made).await;
    let query = "SELECT id FROM shares WHERE id < 4";
    let (_, before) = cluster.get(0, &url(query, "")).await;
    assert_eq!(before["messages"][0]["views"]["q"]["rows"].as_array().unwrap().len(), 3, "{before}");

    let broken = cluster.sql("UPDATE t SET desk = -1 WHERE id = 9").await;
    let mut subscription = Subscription::new(cluster.client(1), &["v"]);
    while subscription.next().await.unwrap().epoch() < broken {}
    let (mut subscription, mut replica) =
        (Subscription::new(cluster.client(1), &[""; 0]).query("q", query), Replica::default());
    replica.apply(&subscription.next().await.unwrap()).unwrap();
    cluster.sql("DELETE FROM t WHERE id IN (2, 9)").await;
    until_rows(&mut subscription, &mut replica, json!([[1], [3]])).await;

    let (_, after) = cluster.get(1, &url(query, &format!("&after={}", before["epoch"]))).await;
    assert_eq!(after["messages"][0]["views"], json!({"q": {"delete": [[2]]}}), "{after}");
}

/// The second gateway has never seen the query, and the workers can show it only rows that are newer than the error.
/// The case is `live_query_resume_snapshot`.
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_resumes_from_before_an_error_that_still_lasts_and_gets_a_delta() {
    let cluster = Cluster::start(DDL).await;
    let made =
        cluster.sql("CREATE MATERIALIZED VIEW shares AS SELECT id, desk, 100 / (desk + 1) AS share FROM t").await;
    cluster.select("SELECT * FROM shares", made).await;
    cluster.sql("CREATE INDEX ON shares (desk)").await;
    // By a scan, by the key, and by an index.
    let queries = ["id < 4", "id IN (1, 2, 3)", "desk IN (0, 1, 2) AND id < 4"]
        .map(|condition| format!("SELECT id FROM shares WHERE {condition}"));
    let (_, before) = cluster.get(0, &url(&queries[0], "")).await;
    let after = format!("&after={}", before["epoch"]);

    let broken = cluster.sql("DELETE FROM t WHERE id = 2; UPDATE t SET desk = -1 WHERE id = 3").await;
    let mut subscription = Subscription::new(cluster.client(1), &["v"]);
    while subscription.next().await.unwrap().epoch() < broken {}
    for query in &queries {
        let (_, reply) = cluster.get(1, &url(query, &after)).await;
        let message = &reply["messages"][0];
        assert_eq!(message["type"], "delta", "{query}: {reply}");
        assert_eq!(message["views"]["q"]["error"]["code"], "division_by_zero", "{query}: {reply}");
    }

    // The rows from before the error were worked out rightly, so the delta across the whole of it is right too.
    let healed = cluster.sql("UPDATE t SET desk = 0 WHERE id = 3").await;
    while subscription.next().await.unwrap().epoch() < healed {}
    for query in &queries {
        let (_, reply) = cluster.get(1, &url(query, &after)).await;
        assert_eq!(reply["messages"][0]["views"], json!({"q": {"delete": [[2]]}}), "{query}: {reply}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_query_over_an_index_follows_rows_from_before_a_column_was_added() {
    let cluster = Cluster::start("CREATE TABLE t (id INT PRIMARY KEY, desk INT, n INT)").await;
    cluster.sql("INSERT INTO t VALUES (1, 1, 1), (2, 1, 2), (3, 1, 3)").await;
    cluster.sql("CREATE INDEX ON t (desk)").await;
    cluster.sql("ALTER TABLE t ADD COLUMN note TEXT").await;
    let follow = |query| (Subscription::new(cluster.client(0), &[""; 0]).query("q", query), Replica::default());
    let mut whole = follow("SELECT * FROM t WHERE desk = 1");
    let mut page = follow("SELECT id, n FROM t WHERE desk = 1 ORDER BY n LIMIT 2");
    until_rows(&mut whole.0, &mut whole.1, json!([[1, 1, 1, null], [2, 1, 2, null], [3, 1, 3, null]])).await;
    until_rows(&mut page.0, &mut page.1, json!([[1, 1], [2, 2]])).await;
    cluster.sql("DELETE FROM t WHERE id = 1; UPDATE t SET n = 20 WHERE id = 2").await;
    until_rows(&mut page.0, &mut page.1, json!([[2, 20], [3, 3]])).await;
    until_rows(&mut whole.0, &mut whole.1, json!([[2, 1, 20, null], [3, 1, 3, null]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn column_type_not_kept_by_filters_and_the_catalog() {
    let ddl = "CREATE TABLE t (k CHAR(4), s TEXT); INSERT INTO t VALUES ('ab  ', 'ab');
        CREATE MATERIALIZED VIEW v AS SELECT * FROM t";
    let cluster = Cluster::start(ddl).await;
    for (filter, rows) in [("k=ab%20%20", 1), ("k=ab", 1), ("s=ab%20%20", 0)] {
        let (_, reply) = cluster.get(0, &format!("/v1/fetch?views=v&filter.{filter}")).await;
        assert_eq!(reply["messages"][0]["views"]["v"]["rows"].as_array().unwrap().len(), rows, "{filter}");
    }
    for (output, name, rows) in [("k+AS+a", "a", 1), ("max(k)", "max", 1), ("k::text", "k", 0), ("s+AS+k", "k", 0)] {
        let (_, reply) = cluster.get(0, &format!("/v1/fetch?query.q=SELECT+{output}+FROM+v&filter.{name}=ab%20")).await;
        assert_eq!(reply["messages"][0]["views"]["q"]["rows"].as_array().unwrap().len(), rows, "{output}");
    }
    let dumped =
        "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass ORDER BY attnum";
    let epoch = cluster.sql("INSERT INTO t VALUES ('c', 'c')").await;
    assert_eq!(cluster.select(dumped, epoch).await, json!([["character(4)"], ["text"]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn filter_matches_other_values() {
    let ddl = "CREATE TABLE t (amount NUMERIC(10, 2), amounts NUMERIC(10, 2)[]); INSERT INTO t VALUES (1.01, '{1,1.01}'), (0, NULL);
        CREATE MATERIALIZED VIEW v AS SELECT * FROM t";
    let cluster = Cluster::start(ddl).await;
    for (amount, rows) in [("1.005", 0), ("1005e-3", 0), ("0.001", 0), ("1.0100", 1), ("10100e-4", 1), ("0.000", 1)] {
        let (_, reply) = cluster.get(0, &format!("/v1/fetch?views=v&filter.amount={amount}")).await;
        assert_eq!(reply["messages"][0]["views"]["v"]["rows"].as_array().unwrap().len(), rows, "{amount}");
    }
    for (amounts, rows) in [("{1,1.005}", 0), ("{1,1.010}", 1)] {
        let (_, reply) = cluster.get(0, &format!("/v1/fetch?views=v&filter.amounts={amounts}")).await;
        assert_eq!(reply["messages"][0]["views"]["v"]["rows"].as_array().unwrap().len(), rows, "{amounts}");
    }
    assert!(freshet_sql::parse("SUBSCRIBE v WHERE name = 'null'").is_ok());
    assert!(freshet_sql::parse("SUBSCRIBE v WHERE name = NULL").is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn repointed_plain_view_ends_stream() {
    let ddl = "CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW blue AS SELECT count(*) AS n FROM t;
        CREATE MATERIALIZED VIEW green AS SELECT count(*) + 1 AS n FROM t; CREATE VIEW board AS SELECT * FROM blue";
    let cluster = Cluster::start(ddl).await;
    // She rests while both statements take effect, and so finds the two changes together.
    let subscription = Subscription::new(cluster.client(0), &[""; 0]).every(Some(std::time::Duration::from_secs(2)));
    let (mut subscription, mut replica) = (subscription.query("q", "SELECT * FROM board"), Replica::default());
    until_rows(&mut subscription, &mut replica, json!([[0]])).await;
    cluster.sql("CREATE OR REPLACE VIEW board AS SELECT * FROM green; DROP MATERIALIZED VIEW blue").await;
    while replica.views()["q"].rows().all(|row| row[0] != 1) {
        let message = subscription.next().await.unwrap();
        assert!(!matches!(message, Message::End { .. }), "{message:?}");
        replica.apply(&message).unwrap();
    }
    cluster.sql("DROP MATERIALIZED VIEW green CASCADE").await;
    while !matches!(subscription.next().await.unwrap(), Message::End { reason, .. } if reason == "view_dropped") {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_on_a_table_with_a_views_former_name_outlives_that_view() {
    let ddl = "CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW old AS SELECT * FROM t";
    let cluster = Cluster::start(ddl).await;
    cluster.sql("ALTER MATERIALIZED VIEW old RENAME TO new").await;
    let held = cluster.sql("CREATE TABLE old (id INT PRIMARY KEY)").await;
    cluster.sql("DROP MATERIALIZED VIEW new").await;
    cluster.sql("INSERT INTO old VALUES (1)").await;
    let first = async |what| {
        let (_, reply) = cluster.get(0, &format!("/v1/fetch?{what}&after={held}&wait_ms=60000")).await;
        reply["messages"][0]["type"].as_str().unwrap().to_owned()
    };
    assert_ne!(first("query.q=SELECT+id+FROM+old").await, "end");
    assert_eq!(first("views=old").await, "end");
    cluster.sql("ALTER TABLE old ADD COLUMN n INT").await;
    assert_eq!(first("query.q=SELECT+id+FROM+old").await, "snapshot");
    assert_eq!(first("views=old").await, "end");
}

/// Part of live_queries_starve_others. The queries would otherwise compute for 160 s.
#[tokio::test(flavor = "multi_thread")]
async fn work_on_live_queries_ends_when_their_subscriber_leaves() {
    let cluster = Cluster::start("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let slow = "SELECT translate(repeat('a', 900000 + id), repeat('b', 900000 + id), 'c') FROM t";
    let all = Subscription::new(cluster.client(0), &[""; 0]);
    let mut subscription = (0..64).fold(all, |all, number| all.query(&format!("q{number}"), slow));
    let until_there_are = async |queries: u64| {
        while cluster.get(0, "/v1/status").await.1["live_queries"] != queries {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        message = subscription.next() => panic!("{message:?}"),
        () = until_there_are(64) => drop(subscription),
    }
    tokio::time::timeout(std::time::Duration::from_secs(60), until_there_are(0)).await.expect("they are given up");
}

#[tokio::test(flavor = "multi_thread")]
async fn running_view_is_called_failed() {
    let ddl = "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 30000)";
    let mut cluster = Cluster::start(ddl).await;
    let made = cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT id, repeat('x', 1000) FROM t").await;
    let gateway = cluster.add_gateway(|options| options.memory_bytes = 64 << 20).await;
    cluster.client(gateway).select("SELECT id FROM v WHERE id = 1", made).await.unwrap();
    let all = || Subscription::new(cluster.client(gateway), &["v"]);
    let ids = async |mut subscription: Subscription| {
        let mut replica = Replica::default();
        replica.apply(&subscription.next().await.unwrap()).unwrap();
        let mut ids: Vec<_> = replica.views()["v"].rows().map(|row| row[0].as_u64().unwrap()).collect();
        ids.sort_unstable();
        ids
    };
    // The view is larger than the gateway's memory for delivery.
    assert!(ids(all()).await.into_iter().eq(1..=30000));
    assert_eq!(ids(all().filter("id", "7")).await, [7]);
}
