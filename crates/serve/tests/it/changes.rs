//! Tables and views that are changed under their producers and subscribers.

use std::time::Duration;

use freshet_client::{Replica, Subscription};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::subscribe::{follow, news};

const SCHEMA: &str = "CREATE TABLE t (k INT, n INT);
    CREATE MATERIALIZED VIEW v AS SELECT k, sum(n) AS total FROM t GROUP BY k;
    CREATE MATERIALIZED VIEW reader AS SELECT max(total) AS most FROM v;
    CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM t;
    INSERT INTO t VALUES (1, 10), (1, 20)";

async fn first_polled(cluster: &Cluster, views: &str, after: u64) -> Value {
    cluster.get(1, &format!("/v1/fetch?views={views}&after={after}")).await.1["messages"][0].clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn subscribers_of_a_replaced_view_and_of_its_readers_get_a_snapshot() {
    let cluster = Cluster::start(SCHEMA).await;
    let before = cluster.sql("INSERT INTO t VALUES (2, 5)").await;
    let subscribe = |views: &[&str]| Subscription::new(cluster.client(1), views).after(Some(before));
    let (mut both, mut reader, mut other) = (subscribe(&["v", "other"]), subscribe(&["reader"]), subscribe(&["other"]));
    let mut filtered = subscribe(&["v"]).filter("k", "1");
    for subscription in [&mut both, &mut reader, &mut other, &mut filtered] {
        subscription.next().await.unwrap();
    }

    let swapped = cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT count(*) AS total, min(n) FROM t").await;
    assert_eq!(cluster.select("SELECT * FROM reader", swapped).await, json!([[3]]));
    for snapshot in [news(&mut both).await, first_polled(&cluster, "v,other", before).await] {
        let v = &snapshot["views"]["v"];
        assert_eq!(
            [&v["columns"][1]["name"], &v["rows"], &snapshot["views"]["other"]["rows"]],
            [&json!("min"), &json!([[3, 5]]), &json!([[3]])]
        );
    }
    assert_eq!(news(&mut reader).await["views"]["reader"]["rows"], json!([[3]]));
    assert_eq!(news(&mut filtered).await["views"]["v"]["error"]["code"], "undefined_column");

    cluster.sql("INSERT INTO t VALUES (3, 1)").await;
    assert_eq!(news(&mut both).await["views"]["v"]["put"], json!([[4, 1]]));
    assert_eq!(news(&mut other).await["type"], "delta");
    assert_eq!(first_polled(&cluster, "v", swapped).await["type"], "delta");
    cluster.sql("DROP MATERIALIZED VIEW v CASCADE").await;
    assert_eq!(news(&mut both).await["reason"], "view_dropped");
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_ends_unfit_subscription() {
    let cluster = Cluster::start(&format!("{SCHEMA}; CREATE VIEW plain AS SELECT * FROM v")).await;
    let subscribe = |views: &[&str]| Subscription::new(cluster.client(1), views);
    let mut subscriptions = [
        ("v", subscribe(&["v", "other"]).filter("k", "1")),
        ("q", subscribe(&["other"]).query("q", "SELECT k + 1 FROM v")),
        ("q", subscribe(&["other"]).query("q", "SELECT k + 1 FROM plain")),
    ];
    let mut before = 0;
    for (_, subscription) in &mut subscriptions {
        before = news(subscription).await["epoch"].as_u64().unwrap();
    }
    let asked = "other&query.q=SELECT k%2B1 FROM v";
    for (k, fits) in [("DATE '2027-01-01' - k + INTERVAL '1 s'", false), ("k", true), ("ARRAY[k]", false)] {
        let query = format!("SELECT {k} AS k, count(*) AS total FROM t GROUP BY 1");
        let swapped = cluster.sql(&format!("CREATE OR REPLACE MATERIALIZED VIEW v AS {query}")).await;
        let mut messages = vec![("q", first_polled(&cluster, asked, before).await)];
        for (name, subscription) in &mut subscriptions {
            messages.push((*name, news(subscription).await));
        }
        if !fits {
            messages.push(("q", first_polled(&cluster, asked, swapped).await));
            assert_eq!(cluster.get(1, &format!("/v1/fetch?views={asked}")).await.0, 400);
        }
        for (name, message) in messages {
            let (view, other) = (&message["views"][name], &message["views"]["other"]);
            assert_eq!((&message["type"], view["error"].is_object()), (&json!("snapshot"), !fits), "{message}");
            assert_eq!(other["rows"], json!([[2]]), "{message}");
        }
        before = swapped;
    }
    assert_eq!(cluster.get(1, &format!("/v1/fetch?views=other&filter.k=1&after={before}")).await.0, 400);
    cluster.sql("INSERT INTO t VALUES (3, 1)").await;
    for (_, subscription) in &mut subscriptions {
        assert_eq!(news(subscription).await["views"], json!({"other": {"put": [[3]], "delete": []}}));
    }
    cluster.sql("DROP MATERIALIZED VIEW v CASCADE; CREATE MATERIALIZED VIEW v AS SELECT n FROM t").await;
    for (_, subscription) in &mut subscriptions {
        assert_eq!(news(subscription).await["reason"], "view_dropped");
    }
    assert_eq!(first_polled(&cluster, asked, before).await["reason"], "view_dropped");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renamed_view_is_followed_under_its_old_name_until_another_takes_that() {
    let cluster = Cluster::start(SCHEMA).await;
    let (mut old, mut held) = (Subscription::new(cluster.client(1), &["other"]), Replica::default());
    follow(&mut old, &mut held, cluster.sql("INSERT INTO t VALUES (2, 5)").await).await;
    let renamed = cluster.sql("ALTER MATERIALIZED VIEW other RENAME TO counted; ALTER TABLE t RENAME TO u").await;
    let mut new = Subscription::new(cluster.client(1), &["counted"]);
    assert_eq!(news(&mut new).await["views"]["counted"]["rows"], json!([[3]]));
    let written = cluster.sql("INSERT INTO u VALUES (2, 5)").await;
    assert_eq!(follow(&mut old, &mut held, written).await, 0);
    assert_eq!(news(&mut new).await["views"]["counted"]["put"], json!([[4]]));
    for after in [renamed - 1, renamed] {
        assert_eq!(first_polled(&cluster, "other", after).await["views"], json!({"other": {"put": [[4]]}}));
    }
    assert_eq!(cluster.get(0, "/v1/fetch?views=other").await.0, 404);

    // This is how dbt replaces a view.
    cluster.sql("CREATE MATERIALIZED VIEW next AS SELECT sum(n) FROM u").await;
    cluster.sql("ALTER MATERIALIZED VIEW next RENAME TO other").await;
    cluster.sql("DROP MATERIALIZED VIEW counted").await;
    for snapshot in [news(&mut old).await, first_polled(&cluster, "other", written).await] {
        assert_eq!(snapshot["views"]["other"]["rows"], json!([[40]]));
    }
    assert_eq!(news(&mut new).await["reason"], "view_dropped");
}

/// Each batch is admitted before the change, and its body comes after the reply to the change.
#[tokio::test(flavor = "multi_thread")]
async fn a_batch_is_read_with_the_columns_of_the_epoch_that_it_lands_in() {
    let cluster = Cluster::start("CREATE TABLE t (k INT PRIMARY KEY, a INT)").await;
    for (change, row, expected) in [
        ("ALTER TABLE t ADD COLUMN b INT", r#"{"k":1,"a":2,"b":3}"#, json!([[1, 2, 3]])),
        ("ALTER TABLE t DROP a, ADD a TEXT", r#"{"k":2,"a":"x"}"#, json!([[1, 3, null], [2, null, "x"]])),
        ("TRUNCATE t", r#"{"k":3}"#, json!([[3, null, null]])),
    ] {
        let (send, body) = tokio::sync::oneshot::channel::<&'static str>();
        let body = reqwest::Body::wrap_stream(futures::stream::once(body));
        let ingest = cluster.post(1, "/v1/tables/t/rows", "application/x-ndjson", body);
        let ((status, ack), ()) = tokio::join!(ingest, async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            cluster.sql(change).await;
            send.send(row).unwrap();
        });
        assert_eq!(status, 200, "{ack}");
        assert_eq!(cluster.select("SELECT * FROM t ORDER BY k", ack["epoch"].as_u64().unwrap()).await, expected);
    }
    assert_eq!(cluster.get(0, "/v1/catalog").await.1["tables"][0]["columns"].as_array().unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn truncating_keeps_the_order_of_a_request_and_the_producers_places() {
    let cluster = Cluster::start(SCHEMA).await;
    let send = || cluster.post(1, "/v1/tables/t/rows?producer=p&seq=1", "application/x-ndjson", r#"{"k":9,"n":9}"#);
    assert_eq!(send().await.1["duplicate"], false);
    let mut live = Subscription::new(cluster.client(1), &["other"]);
    news(&mut live).await;
    let epoch = cluster.sql("INSERT INTO t VALUES (7, 7); TRUNCATE t; INSERT INTO t VALUES (8, 8)").await;
    assert_eq!(send().await.1["duplicate"], true);
    assert_eq!(cluster.select("SELECT * FROM v", epoch).await, json!([[8, 8]]));
    let mut kinds = Vec::new();
    while kinds.last() != Some(&json!("snapshot")) {
        kinds.push(news(&mut live).await["type"].clone());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_retention_does_not_bring_expired_rows_back_and_a_shorter_one_takes_none_from_a_view() {
    let cluster = Cluster::start(SCHEMA).await;
    cluster.sql("ALTER TABLE t SET (retention = '1 millisecond')").await;
    cluster.sql("ALTER TABLE t SET (retention = '1 day'); INSERT INTO t VALUES (2, 5)").await;
    let epoch = cluster.sql("CREATE MATERIALIZED VIEW later AS SELECT count(*) FROM t").await;
    assert_eq!(cluster.select("SELECT * FROM other, later", epoch).await, json!([[3, 1]]));
}

const LAST_PING: &str = "SELECT truck, count(*) FROM pings JOIN known ON id = truck GROUP BY truck";

/// Gives a view whose row for the truck 1 is past the retention.
async fn with_history() -> Cluster {
    let cluster = Cluster::start(
        "CREATE TABLE pings (truck INT) WITH (retention = '1 day'); CREATE TABLE trucks (id INT PRIMARY KEY);
         CREATE MATERIALIZED VIEW fleet AS SELECT id FROM trucks; CREATE VIEW known AS SELECT id FROM fleet;
         CREATE MATERIALIZED VIEW seen AS SELECT truck FROM pings JOIN known ON id = truck;
         INSERT INTO trucks VALUES (1), (2); INSERT INTO pings VALUES (1)",
    )
    .await;
    // Nothing has expired yet, so nothing is lost.
    cluster.sql(&format!("CREATE OR REPLACE MATERIALIZED VIEW seen AS {LAST_PING}")).await;
    cluster.sql("ALTER TABLE pings SET (retention = '1 millisecond')").await;
    cluster.sql("ALTER TABLE pings SET (retention = '1 day'); INSERT INTO pings VALUES (2)").await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn same_definition_loses_history() {
    let cluster = with_history().await;
    for statement in [
        &format!("CREATE OR REPLACE MATERIALIZED VIEW seen AS {LAST_PING}"),
        &format!("ALTER TABLE pings ADD speed INT; CREATE OR REPLACE MATERIALIZED VIEW seen AS {LAST_PING}"),
        "create or replace materialized view seen as select p.truck, count(*) from pings p join known k on k.id = p.truck group by 1",
        &format!("SET timezone = 'Asia/Tokyo'; CREATE OR REPLACE MATERIALIZED VIEW seen AS {LAST_PING}"),
        "CREATE OR REPLACE MATERIALIZED VIEW fleet AS SELECT id FROM trucks; CREATE OR REPLACE VIEW known AS SELECT id FROM fleet",
        "CREATE INDEX ON seen (count); CREATE INDEX ON fleet (id); CREATE POLICY few ON seen USING (count = 1)",
        "ALTER TABLE pings DROP speed; ALTER TABLE trucks ADD name TEXT; ALTER TABLE trucks RENAME TO lorries",
        "ALTER MATERIALIZED VIEW seen RESUME",
        "ALTER MATERIALIZED VIEW fleet RESUME CASCADE",
        "CREATE MATERIALIZED VIEW twin AS SELECT truck, max(id) FROM pings JOIN known ON id = truck GROUP BY truck",
        "CREATE OR REPLACE MATERIALIZED VIEW twin WITH (history = 'discard') AS SELECT 1; DROP MATERIALIZED VIEW twin",
    ] {
        let epoch = cluster.sql(statement).await;
        assert_eq!(
            cluster.select("SELECT * FROM seen ORDER BY 1", epoch).await,
            json!([[1, 1], [2, 1]]),
            "{statement}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_text_in_another_time_zone_is_another_query() {
    let days = "AS SELECT at::date, count(*) FROM pings GROUP BY 1";
    let table = "CREATE TABLE pings (at TIMESTAMPTZ) WITH (retention = '1 second')";
    let cluster = Cluster::start(&format!("{table}; CREATE MATERIALIZED VIEW days {days}")).await;
    cluster.sql("INSERT INTO pings VALUES ('2024-01-01 23:00Z')").await;
    let replace = |with| format!("SET timezone = 'Asia/Tokyo'; CREATE OR REPLACE MATERIALIZED VIEW days {with} {days}");
    let refusal = cluster.client(0).sql(&replace("")).await.unwrap_err().to_string();
    assert!(refusal.contains("retention"), "{refusal}");
    let epoch = cluster.sql(&replace("WITH (timezone = 'UTC')")).await;
    assert_eq!(cluster.select("SELECT * FROM days", epoch).await, json!([["2024-01-01", 1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_that_would_lose_history_is_refused() {
    let cluster = with_history().await;
    let _pool = cluster.add_relayed_worker("other").await;
    while !cluster.get(0, "/v1/status").await.1["workers"].to_string().contains("other") {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let changed = format!("{LAST_PING} HAVING count(*) > 0");
    for statement in [
        &format!("CREATE OR REPLACE MATERIALIZED VIEW seen AS {changed}"),
        &format!("CREATE OR REPLACE MATERIALIZED VIEW seen WITH (pool = 'other') AS {LAST_PING}"),
        "CREATE OR REPLACE MATERIALIZED VIEW seen AS SELECT 1",
        "CREATE OR REPLACE MATERIALIZED VIEW fleet WITH (history = 'discard') AS SELECT id FROM trucks WHERE id > 0",
        "CREATE OR REPLACE VIEW known AS SELECT id FROM trucks",
        "ALTER MATERIALIZED VIEW seen SET (pool = 'other')",
        "TRUNCATE trucks",
    ] {
        let refusal = cluster.client(0).sql(statement).await.unwrap_err().to_string();
        assert!(refusal.contains("retention"), "{statement}: {refusal}");
    }
    assert_eq!(cluster.select("SELECT truck FROM seen ORDER BY 1", 0).await, json!([[1], [2]]));
    let discard = format!("CREATE OR REPLACE MATERIALIZED VIEW seen WITH (history = 'discard') AS {changed}");
    assert_eq!(cluster.select("SELECT truck FROM seen", cluster.sql(&discard).await).await, json!([[2]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_whose_view_is_stopped_changes_nothing() {
    let cluster = Cluster::start(SCHEMA).await;
    let epoch = cluster.sql("INSERT INTO t SELECT 0, 0 FROM generate_series(1, 60000)").await;
    // A view holds equal rows as one with a count, so the join's count overflows at once.
    cluster.sql("CREATE MATERIALIZED VIEW u AS SELECT k FROM t").await;
    let replace = "CREATE TABLE also (k INT);
        CREATE OR REPLACE MATERIALIZED VIEW other AS SELECT 0 * (a.k + b.k + c.k + d.k) FROM u a, u b, u c, u d";
    let (status, reply) = cluster.post(0, "/v1/sql", "text/plain", replace).await;
    assert_eq!((status, &reply["error"]["code"]), (400, &json!("replacement_failed")), "{reply}");
    assert_eq!(cluster.select("SELECT * FROM other", epoch).await, json!([[60_002]]));
    let (_, catalog) = cluster.get(1, "/v1/catalog").await;
    assert_eq!([&catalog["tables"], &catalog["views"]].map(|list| list.as_array().unwrap().len()), [1, 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_that_race_with_changes_are_planned_again() {
    let cluster = Cluster::start(
        "CREATE TABLE t (k INT PRIMARY KEY) WITH (on_conflict = 'replace'); CREATE TABLE events (k INT)",
    )
    .await;
    let changes = async {
        for _ in 0..4 {
            for change in ["ALTER TABLE t ADD x INT", "TRUNCATE t, events", "ALTER TABLE t DROP x"] {
                cluster.sql(change).await;
            }
        }
    };
    let statements = async {
        loop {
            cluster.sql("INSERT INTO events VALUES (1); INSERT INTO t (k) SELECT k FROM events LIMIT 1").await;
        }
    };
    tokio::select! {
        () = changes => {}
        () = statements => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_truncate_runs_later_no_more() {
    let cluster = Cluster::start(SCHEMA).await;
    for rest in ["ALTER POOL nowhere SET (backpressure = true)", "ALTER MATERIALIZED VIEW one SET (pool = 'nowhere')"] {
        let epoch = cluster.sql("CREATE MATERIALIZED VIEW IF NOT EXISTS one AS SELECT 1").await;
        let (status, reply) = cluster.post(0, "/v1/sql", "text/plain", format!("TRUNCATE t; {rest}")).await;
        assert!(status == 400 && reply.to_string().contains("has no worker"), "{reply}");
        let (_, catalog) = cluster.get(1, "/v1/catalog").await;
        assert_eq!([&catalog["tables"], &catalog["views"]].map(|list| list.as_array().unwrap().len()), [1, 4]);
        assert_eq!(cluster.select("SELECT * FROM other", epoch).await, json!([[2]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn plain_view_under_old_name_ends_stream_no_more() {
    let cluster = Cluster::start(SCHEMA).await;
    let (mut old, mut held) = (Subscription::new(cluster.client(1), &["other"]), Replica::default());
    let before = cluster.sql("INSERT INTO t VALUES (2, 5)").await;
    follow(&mut old, &mut held, before).await;
    for (change, count) in [
        ("ALTER MATERIALIZED VIEW other RENAME TO counted; CREATE VIEW other AS SELECT * FROM counted", 4),
        ("DROP VIEW other; CREATE TABLE other (k INT PRIMARY KEY)", 5),
    ] {
        cluster.sql(&format!("{change}; INSERT INTO t VALUES (2, 5)")).await;
        assert_eq!(news(&mut old).await["views"]["other"]["put"], json!([[count]]));
        assert_eq!(first_polled(&cluster, "other", before).await["views"], json!({"other": {"put": [[count]]}}));
    }
}

/// The first message for a live query that resumes, or the status of its refusal.
async fn resumed_query(cluster: &Cluster, relation: &str, after: u64) -> Value {
    let (status, reply) = cluster
        .get(1, &format!("/v1/fetch?query.q=SELECT+{relation}.id+FROM+{relation}&after={after}&wait_ms=60000"))
        .await;
    if status == 200 { reply["messages"][0].clone() } else { json!(status) }
}

#[tokio::test(flavor = "multi_thread")]
async fn rename_ends_live_query_no_more() {
    let ddl = "CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW m AS SELECT * FROM t; CREATE VIEW p AS SELECT * FROM m";
    let cluster = Cluster::start(ddl).await;
    let before = cluster.sql("INSERT INTO t VALUES (1)").await;
    let mut open = Vec::new();
    for name in ["t", "m", "p"] {
        let mut subscription =
            Subscription::new(cluster.client(1), &[""; 0]).query("q", &format!("SELECT id FROM {name}"));
        let mut held = Replica::default();
        follow(&mut subscription, &mut held, before).await;
        open.push((subscription, held));
    }
    let mut all_come_to = async |epoch, rows: usize| {
        for (subscription, held) in &mut open {
            follow(subscription, held, epoch).await;
            assert_eq!(held.views()["q"].rows().count(), rows);
        }
    };

    let renamed = cluster
        .sql("ALTER TABLE t RENAME TO t2; ALTER MATERIALIZED VIEW m RENAME TO m2; ALTER VIEW p RENAME TO p2")
        .await;
    all_come_to(cluster.sql("INSERT INTO t2 VALUES (2)").await, 2).await;
    for (name, after) in [("t", renamed), ("m", renamed), ("p", renamed), ("m", before), ("p", before)] {
        assert_eq!(resumed_query(&cluster, name, after).await["views"]["q"]["put"], json!([[2]]), "{name}");
    }
    assert_eq!(resumed_query(&cluster, "t", before).await["type"], "snapshot");
    assert_eq!(cluster.get(0, "/v1/fetch?query.q=SELECT+id+FROM+m").await.0, 400);

    // The old names pass to the relations' successors.
    cluster.sql("ALTER TABLE t2 RENAME TO t3; TRUNCATE t3").await;
    let written = cluster.sql("INSERT INTO t3 VALUES (3)").await;
    all_come_to(written, 1).await;
    cluster.sql("DROP TABLE t3 CASCADE").await;
    for (subscription, _) in &mut open {
        assert_eq!(news(subscription).await["reason"], "view_dropped");
    }
    assert_eq!(resumed_query(&cluster, "m", written).await["reason"], "view_dropped");
}

/// An open query once stayed with the renamed view, while one that resumed from the same epoch got the table's deltas.
#[tokio::test(flavor = "multi_thread")]
async fn a_live_query_moves_to_a_table_that_takes_its_views_old_name() {
    let cluster = Cluster::start("CREATE MATERIALIZED VIEW m AS SELECT 1 AS id").await;
    let mut subscription = Subscription::new(cluster.client(1), &[""; 0]).query("q", "SELECT id FROM m");
    let mut held = Replica::default();
    follow(&mut subscription, &mut held, cluster.sql("CREATE TABLE other (n INT)").await).await;
    let renamed = cluster.sql("ALTER MATERIALIZED VIEW m RENAME TO m2").await;
    let taken = cluster.sql("CREATE TABLE m (id INT PRIMARY KEY); INSERT INTO m VALUES (2), (3)").await;
    follow(&mut subscription, &mut held, taken).await;
    assert_eq!(held.views()["q"].rows().count(), 2);
    assert_eq!(resumed_query(&cluster, "m", renamed).await["type"], "snapshot");

    // The name does not go back to the view, since she holds the table's rows.
    cluster.sql("DROP TABLE m").await;
    assert_eq!(news(&mut subscription).await["reason"], "view_dropped");
    assert_eq!(resumed_query(&cluster, "m", taken).await, 400);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_token_reads_under_former_name() {
    let cluster = Cluster::start("CREATE TABLE t (id INT); CREATE MATERIALIZED VIEW shown AS SELECT id FROM t").await;
    let token = async |name: &str, pattern: &str| {
        let token = freshet_client::Token { name: name.into(), subscribe: vec![pattern.into()], ..Default::default() };
        cluster.client(0).create_token(&token).await.unwrap()
    };
    let older = token("older", "shown").await;
    let after = cluster.sql("ALTER MATERIALIZED VIEW shown RENAME TO secret").await;
    let tokens = [(older, 403), (token("newer", "shown").await, 403), (token("both", "s*").await, 200)];
    for change in ["INSERT INTO t VALUES (1)", "CREATE OR REPLACE MATERIALIZED VIEW secret AS SELECT id, 1 AS n FROM t"]
    {
        cluster.sql(change).await;
        for subject in ["views=shown", "query.q=SELECT+id+FROM+shown"] {
            for (token, status) in &tokens {
                let request = cluster.http.get(cluster.url(0, &format!("/v1/fetch?{subject}&after={after}")));
                assert_eq!(request.bearer_auth(token).send().await.unwrap().status(), *status, "{subject}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn undone_rename_leaves_its_name_no_more() {
    let ddl = "CREATE TABLE t (id INT); INSERT INTO t VALUES (0); CREATE MATERIALIZED VIEW first AS SELECT id FROM t";
    let cluster = Cluster::start(ddl).await;
    let before = cluster.sql("ALTER MATERIALIZED VIEW first RENAME TO secret").await;
    let script =
        "ALTER MATERIALIZED VIEW secret RENAME TO shown; INSERT INTO t SELECT 1 / id FROM t; DROP TABLE t CASCADE";
    assert_eq!(cluster.post(1, "/v1/sql", "text/plain", script).await.0, 400);
    cluster.sql("INSERT INTO t VALUES (1)").await;
    for (name, is_known) in [("shown", false), ("first", true), ("secret", true)] {
        for subject in [format!("views={name}"), format!("query.q=SELECT+id+FROM+{name}")] {
            let (status, reply) = cluster.get(1, &format!("/v1/fetch?{subject}&after={before}")).await;
            assert_eq!(status == 200, is_known, "{subject}: {reply}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn undone_renames_leave_the_name_between() {
    let ddl = "CREATE TABLE t (id INT); INSERT INTO t VALUES (0); CREATE MATERIALIZED VIEW secret AS SELECT id FROM t";
    let cluster = Cluster::start(ddl).await;
    for (between, last) in [("shown", "last"), ("aside", "secret")] {
        let script = format!(
            "ALTER MATERIALIZED VIEW secret RENAME TO {between}; ALTER MATERIALIZED VIEW {between} RENAME TO {last};
             INSERT INTO t SELECT 1 / id FROM t; DROP TABLE t CASCADE"
        );
        assert_eq!(cluster.post(1, "/v1/sql", "text/plain", script).await.0, 400);
    }
    for (name, is_known) in [("shown", false), ("aside", false), ("last", false), ("secret", true)] {
        for subject in [format!("views={name}"), format!("query.q=SELECT+id+FROM+{name}")] {
            let (status, reply) = cluster.get(1, &format!("/v1/fetch?{subject}&after=1")).await;
            assert_eq!(status == 200, is_known, "{subject}: {reply}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resent_create_waits_for_its_backfill_on_a_new_gateway() {
    let ddl = "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100000)";
    let mut cluster = Cluster::start(ddl).await;
    cluster.workers.iter().for_each(|worker| worker.abort());
    let create = "CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT sum(k) FROM t";
    let first = cluster.client(0);
    tokio::spawn(async move { first.sql(create).await });
    while cluster.get(0, "/v1/catalog").await.1["views"][0].is_null() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    cluster.add_gateway(|_| {}).await;
    let again = tokio::time::timeout(Duration::from_secs(2), cluster.post(2, "/v1/sql", "text/plain", create)).await;
    assert!(!matches!(again, Ok((200, _))), "no worker can have built the view: {again:?}");
}
