use std::time::Duration;

use freshet_client::{Epoch, Message, Replica, Subscription};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::cluster::Cluster;

const SCHEMA: &str = "CREATE TABLE t (id INT PRIMARY KEY, port INT, n INT) WITH (on_conflict = 'replace');
    CREATE MATERIALIZED VIEW rows AS SELECT * FROM t;
    CREATE MATERIALIZED VIEW bag AS SELECT port, n FROM t;
    CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM t";
const VIEWS: [&str; 3] = ["rows", "bag", "total"];

/// Reads on to an epoch, checking every message against what is held. Gives the number of snapshots.
pub async fn follow(subscription: &mut Subscription, replica: &mut Replica, epoch: Epoch) -> usize {
    let mut snapshots = 0;
    while replica.epoch() < Some(epoch) {
        let message = subscription.next().await.unwrap();
        snapshots += usize::from(matches!(message, Message::Snapshot { .. }));
        replica.apply(&message).unwrap();
    }
    snapshots
}

pub async fn news(subscription: &mut Subscription) -> Value {
    loop {
        match subscription.next().await.unwrap() {
            Message::Progress { .. } => {}
            message => return json!(message),
        }
    }
}

async fn assert_holds(cluster: &Cluster, replica: &Replica, condition: &str) {
    for (name, view) in replica.views() {
        let query = format!("SELECT * FROM {name} WHERE {}", if name == "total" { "true" } else { condition });
        let selected = cluster.select(&query, replica.epoch().unwrap()).await;
        let mut wanted: Vec<_> = selected.as_array().unwrap().iter().map(Value::to_string).collect();
        let mut held: Vec<_> = view.rows().map(|row| json!(row).to_string()).collect();
        wanted.sort();
        held.sort();
        assert!(held == wanted, "{name} holds {} rows and not these {}", held.len(), wanted.len());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_subscriber_comes_to_hold_what_a_select_gives() {
    let (mut cluster, mut random) = (Cluster::start(SCHEMA).await, SmallRng::seed_from_u64(5));
    let subscribe = |gateway| Subscription::new(cluster.client(gateway), &VIEWS);
    let mut subscribers = vec![
        (subscribe(0), Replica::default(), "true"),
        (subscribe(1).every(Some(Duration::from_millis(150))), Replica::default(), "true"),
        (subscribe(0).filter("port", "2"), Replica::default(), "port = 2"),
    ];
    let mut away = Replica::default();
    follow(&mut subscribe(0), &mut away, 1).await;
    let mut epoch = 0;
    for round in 0..12 {
        let mut row = || {
            format!("({}, {}, {})", random.random_range(0..20), random.random_range(0..3), random.random_range(0..2))
        };
        let rows = [row(), row(), row(), row()].join(",");
        epoch = cluster.sql(&format!("INSERT INTO t VALUES {rows}; DELETE FROM t WHERE id % 7 = {}", round % 7)).await;
        // A newcomer's snapshot is the base that the first subscriber had read, with the changes since.
        subscribers.push((subscribe(0).filter("port", "1"), Replica::default(), "port = 1"));
        subscribers.push((subscribe(0), Replica::default(), "true"));
        for (subscription, replica, _) in &mut subscribers {
            let first = replica.epoch().is_none();
            assert_eq!(follow(subscription, replica, epoch).await, usize::from(first));
        }
    }
    for (_, replica, condition) in &subscribers {
        assert_holds(&cluster, replica, condition).await;
    }
    let fresh = cluster.add_gateway(|_| {}).await;
    let mut resumed = Subscription::new(cluster.client(fresh), &VIEWS).after(away.epoch());
    assert_eq!(follow(&mut resumed, &mut away, epoch).await, 0, "a gateway that was not there resumes with deltas");
    assert_holds(&cluster, &away, "true").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshots_and_deltas_of_many_pieces_are_whole() {
    let cluster = Cluster::start(SCHEMA).await;
    let (mut early, mut held) = (Subscription::new(cluster.client(0), &VIEWS), Replica::default());
    follow(&mut early, &mut held, 1).await;
    let epoch = cluster.sql("INSERT INTO t SELECT i, i % 3, 1 FROM generate_series(1, 150000) AS s(i)").await;
    assert_eq!(follow(&mut early, &mut held, epoch).await, 0);
    assert_holds(&cluster, &held, "true").await;

    let (status, polled) = cluster.get(1, &format!("/v1/fetch?views=rows,bag&after={}&wait_ms=9000", epoch - 1)).await;
    assert_eq!((status, polled["messages"][0]["views"]["bag"]["put"].as_array().unwrap().len()), (200, 150_000));
    let mut late = Replica::default();
    follow(&mut Subscription::new(cluster.client(1), &VIEWS), &mut late, epoch).await;
    assert_holds(&cluster, &late, "true").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drop_ends_the_stream_also_for_one_who_comes_back_to_the_name() {
    let cluster = Cluster::start(SCHEMA).await;
    let mut live = Subscription::new(cluster.client(1), &VIEWS);
    let held = news(&mut live).await["epoch"].clone();
    let born = cluster.sql("DROP MATERIALIZED VIEW bag; CREATE MATERIALIZED VIEW bag AS SELECT n FROM t").await;
    let end = news(&mut live).await;
    assert_eq!(end["reason"], "view_dropped");
    for after in [&held, &end["epoch"]] {
        let (_, polled) = cluster.get(0, &format!("/v1/fetch?views=bag&after={after}")).await;
        assert_eq!(polled["messages"][0]["reason"], "view_dropped", "after {after}: {polled}");
    }
    let epoch = cluster.sql("INSERT INTO t VALUES (1, 1, 1)").await;
    let (_, polled) = cluster.get(1, &format!("/v1/fetch?views=bag&after={born}")).await;
    assert_eq!(polled["messages"][0]["views"], json!({"bag": {"put": [[1]]}}));
    let (_, nothing) = cluster.get(1, &format!("/v1/fetch?views=bag&after={epoch}&wait_ms=0")).await;
    assert!(nothing["messages"] == json!([]) && nothing["epoch"].as_u64() >= Some(epoch), "{nothing}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_in_error_sends_its_error_and_then_a_snapshot_and_the_others_go_on() {
    let mut cluster = Cluster::start(
        "CREATE TABLE t (n INT);
         CREATE MATERIALIZED VIEW v AS SELECT 100 / sum(n) AS q FROM t;
         CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM t",
    )
    .await;
    let subscribe = |cluster: &Cluster, gateway| Subscription::new(cluster.client(gateway), &["v", "other"]);
    let before = cluster.sql("INSERT INTO t VALUES (5)").await;
    let mut live = subscribe(&cluster, 1).after(Some(before));
    let message = "division by zero, in 100 / sum(n), for 0";
    let error = json!({"code": "division_by_zero", "message": message, "expression": "100 / sum(n)"});

    let failed = cluster.sql("INSERT INTO t VALUES (-5)").await;
    let delta = news(&mut live).await;
    assert_eq!([&delta["views"]["v"]["error"], &delta["views"]["other"]["put"]], [&error, &json!([[2]])]);
    cluster.sql("INSERT INTO t VALUES (0)").await;
    assert_eq!(news(&mut live).await["views"], json!({"other": {"put": [[3]], "delete": []}}));
    let (_, fetched) = cluster.get(0, "/v1/fetch?views=other,v").await;
    assert_eq!(fetched["messages"][0]["views"]["v"], json!({"error": error}));
    let resumed = news(&mut subscribe(&cluster, 0).after(Some(failed))).await;
    assert_eq!([&resumed["type"], &resumed["views"]["v"]["error"]], [&json!("snapshot"), &error]);
    let (status, selected) = cluster.post(1, "/v1/sql", "text/plain", "SELECT * FROM v").await;
    assert_eq!(
        (status, &selected["error"]["code"], &selected["error"]["message"]),
        (400, &error["code"], &error["message"])
    );
    while cluster.status(0).await.failing_views.is_empty() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let (_, status) = cluster.get(0, "/v1/status").await;
    assert_eq!([&status["failing_views"][0]["name"], &status["failing_views"][0]["error"]], [&json!("v"), &error]);

    let healed = cluster.sql("INSERT INTO t VALUES (4)").await;
    let fresh = cluster.add_gateway(|_| {}).await;
    for snapshot in [news(&mut live).await, news(&mut subscribe(&cluster, fresh).after(Some(failed))).await] {
        assert_eq!(
            [&snapshot["views"]["v"]["rows"], &snapshot["views"]["other"]["rows"]],
            [&json!([[25]]), &json!([[4]])]
        );
    }
    // The error came and went while she was away.
    assert_eq!(news(&mut subscribe(&cluster, fresh).after(Some(before))).await["views"]["v"]["put"], json!([[25]]));
    assert_eq!(cluster.select("SELECT * FROM v", healed).await, json!([[25]]));
    cluster.sql("INSERT INTO t VALUES (1)").await;
    assert_eq!(news(&mut live).await["views"]["v"]["put"], json!([[20]]));
    while !cluster.status(0).await.failing_views.is_empty() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_who_resumes_from_before_a_view_was_built_gets_a_snapshot() {
    let cluster = Cluster::start("CREATE TABLE t (n INT)").await;
    let before = cluster.sql("INSERT INTO t VALUES (1)").await;
    cluster.sql("CREATE MATERIALIZED VIEW v AS SELECT n FROM t").await;
    let mut subscription = Subscription::new(cluster.client(1), &["v"]).after(Some(before));
    assert_eq!(news(&mut subscription).await["views"]["v"]["rows"], json!([[1]]));
    for (query, status) in
        [("", 400), ("views=none", 404), ("views=t", 400), ("views=v&filter.m=1", 400), ("views=v&filter.n=x", 400)]
    {
        assert_eq!(cluster.get(0, &format!("/v1/subscribe?{query}")).await.0, status, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_comes_to_be_written_differently_is_deleted() {
    let schema = "CREATE TABLE t (n INT, span INTERVAL PRIMARY KEY) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW v AS SELECT * FROM t";
    let cluster = Cluster::start(schema).await;
    let (mut subscription, mut held) = (Subscription::new(cluster.client(0), &["v"]), Replica::default());
    for row in ["(1, '1 month')", "(2, '30 days')"] {
        follow(&mut subscription, &mut held, cluster.sql(&format!("INSERT INTO t VALUES {row}")).await).await;
        assert_holds(&cluster, &held, "true").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wide_row_comes_in_pieces_unless_the_gateway_can_not_hold_it() {
    let schema = "CREATE TABLE t (k INT, n INT);
        CREATE MATERIALIZED VIEW v AS SELECT k, string_agg(repeat(chr(1), n), '') AS s FROM t GROUP BY k";
    let mut cluster = Cluster::start(schema).await;
    let epoch = cluster.sql("INSERT INTO t SELECT i % 2, 1000000 FROM generate_series(1, 10) AS s(i)").await;
    let widths = |rows: &Value| Vec::from_iter(rows.as_array().unwrap().iter().map(|it| it[1].as_str().unwrap().len()));
    assert_eq!(widths(&cluster.select("TABLE v", epoch).await), [5_000_000; 2]);
    let (_, fetched) = cluster.get(0, "/v1/fetch?views=v&wait_ms=60000").await;
    assert_eq!(widths(&fetched["messages"][0]["views"]["v"]["rows"]), [5_000_000; 2]);

    let small = cluster.add_gateway(|options| options.memory_bytes = 8 << 20).await;
    let (_, fetched) = cluster.get(small, "/v1/fetch?views=v&wait_ms=60000").await;
    assert_eq!(fetched["messages"][0]["error"]["code"], "row_too_wide");
}

/// Also `long_identifier_is_not_cut`, as far as subscribers go.
#[tokio::test(flavor = "multi_thread")]
async fn stored_spaces_of_a_char_do_not_reach_subscribers() {
    let long = "a".repeat(70);
    let schema = format!(
        "CREATE TABLE t (id INT PRIMARY KEY, b BPCHAR);
         CREATE MATERIALIZED VIEW keyed AS SELECT id, b AS {long} FROM t;
         CREATE MATERIALIZED VIEW {long} AS SELECT b AS {long} FROM t"
    );
    let (cluster, mut replica) = (Cluster::start(&schema).await, Replica::default());
    let mut subscription = Subscription::new(cluster.client(0), &["keyed", &long]).filter(&long, "x");
    for spelled in ["x ", "x  ", "y"] {
        let row = json!({"id": 1, "b": spelled}).to_string();
        let epoch =
            cluster.post(0, "/v1/tables/t/rows", "application/x-ndjson", row).await.1["epoch"].as_u64().unwrap();
        follow(&mut subscription, &mut replica, epoch).await;
        assert_holds(&cluster, &replica, &format!("{long} = 'x'")).await;
        let printed = cluster.select(&format!("SELECT concat({long}) FROM keyed"), epoch).await;
        assert_eq!(printed, json!([[spelled]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lookup_misses_a_long_name() {
    let schema = "CREATE TABLE t (n NAME PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT n FROM t";
    let (cluster, mut replica, long) = (Cluster::start(schema).await, Replica::default(), "a".repeat(70));
    let (_, written) = cluster.post(0, "/v1/sql", "text/plain", format!("INSERT INTO t VALUES ('{long}')")).await;
    let epoch = written["epoch"].as_u64().unwrap();
    // The first query leaves a template for the second.
    for (name, rows) in [("b", json!([])), (&long, json!([[long[..63]]]))] {
        assert_eq!(cluster.select(&format!("SELECT n FROM t WHERE n = '{name}'"), epoch).await, rows);
    }
    follow(&mut Subscription::new(cluster.client(0), &["v"]).filter("n", &long), &mut replica, epoch).await;
    assert_holds(&cluster, &replica, "true").await;
}
