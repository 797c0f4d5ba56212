//! One wrong clock costs no rows, and rows that are late all the same are reported.

use std::time::Duration;

use freshet_net::Clock;
use serde_json::json;

use crate::cluster::Cluster;

const PINGS: &str = "CREATE TABLE pings (at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '15 minutes')
    WITH (retention = '12 hours');
    CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM pings WHERE at > now() - INTERVAL '1 hour'";
const HOUR: Duration = Duration::from_secs(3600);

/// Sends pings from so many hours ahead of this machine's clock, and gives the receipt.
async fn ping(cluster: &Cluster, hours: &[i64]) -> serde_json::Value {
    let row = |hours: &i64| format!("{{\"at\": {}}}\n", Clock::System.now().0 / 1000 + hours * 3_600_000);
    let body: String = hours.iter().map(row).collect();
    cluster.post(0, "/v1/tables/pings/rows", "application/x-ndjson", body).await.1
}

async fn problem(cluster: &Cluster, part: &str) -> String {
    let find = async {
        loop {
            let problems = cluster.status(1).await.problems;
            if let Some(problem) = problems.into_iter().find(|problem| problem.contains(part)) {
                return problem;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), find).await.expect("the status names it")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sender_whose_clock_is_ahead_makes_no_row_late() {
    let cluster = Cluster::start(PINGS).await;
    ping(&cluster, &[24]).await;
    let receipt = ping(&cluster, &[0, 0]).await;
    assert_eq!(receipt.get("late_rows"), None);
    assert_eq!(cluster.select("SELECT * FROM recent", receipt["epoch"].as_u64().unwrap()).await, json!([[3]]));
}

/// As with a backlog, or with senders who write the local time of a zone that is behind UTC.
#[tokio::test(flavor = "multi_thread")]
async fn a_row_from_the_future_makes_no_row_of_some_hours_ago_late() {
    let cluster = Cluster::start(PINGS).await;
    for hours in [&[-100, 24][..], &[-99], &[-8], &[24], &[-8]] {
        assert_eq!(ping(&cluster, hours).await.get("late_rows"), None, "{hours:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_future_row_makes_no_replay_late() {
    let cluster = Cluster::start(PINGS).await;
    for hours in [9, -300, 1, 2, -299] {
        assert_eq!(ping(&cluster, &[hours]).await.get("late_rows"), None, "{hours}");
    }
    assert_eq!(ping(&cluster, &[-301]).await["late_rows"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_is_sent_again_is_told_of_its_late_rows_by_any_gateway() {
    let mut cluster = Cluster::start(PINGS).await;
    let send = async |cluster: &Cluster, gateway, seq: u64, times: &[&str]| {
        let body: String = times.iter().map(|time| format!("{{\"at\": \"2025-01-01 {time}\"}}\n")).collect();
        let path = format!("/v1/tables/pings/rows?producer=p&seq={seq}");
        let receipt = cluster.post(gateway, &path, "application/x-ndjson", body).await.1;
        (receipt["late_rows"].as_u64(), receipt["duplicate"] == true)
    };
    let batches = [(&["10:00"][..], None), (&["08:00", "10:00"], Some(1)), (&["12:00", "07:00", "07:30"], Some(2))];
    for (seq, (times, late)) in (1..).zip(batches) {
        assert_eq!(send(&cluster, 0, seq, times).await, (late, false));
    }
    let new = cluster.add_gateway(|_| {}).await;
    connected(&cluster, new).await;
    for gateway in [1, new] {
        for (seq, (times, late)) in (1..).zip(batches) {
            assert_eq!(send(&cluster, gateway, seq, times).await, (late, true));
        }
    }
}

async fn connected(cluster: &Cluster, gateway: usize) {
    while cluster.status(gateway).await.state != "healthy" {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_with_a_wrong_clock_neither_prolongs_nor_deletes_tokens() {
    let mut cluster = Cluster::start(PINGS).await;
    let (now, at) = (Clock::System.now(), tokio::time::Instant::now());
    for origin in [now - 24 * HOUR, now + 24 * HOUR] {
        let gateway = cluster.add_gateway(|options| options.clock = Clock::Simulated { origin, at }).await;
        connected(&cluster, gateway).await;
    }
    let mut tokens = Vec::new();
    for (gateway, expires_in) in [(0, 3600), (2, 3600), (3, 3600), (3, 1), (2, 1), (0, 1)] {
        let body = json!({"name": format!("t{}", tokens.len()), "subscribe": ["*"], "expires_in": expires_in});
        let reply = cluster.post(gateway, "/v1/tokens", "application/json", body.to_string()).await.1;
        tokens.push((reply["token"].as_str().unwrap().to_owned(), if expires_in == 1 { 401 } else { 200 }));
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    for (number, (token, status)) in tokens.iter().enumerate() {
        for gateway in [0, 2, 3] {
            let request = cluster.http.post(cluster.url(gateway, "/v1/sql")).bearer_auth(token).body("SELECT 1");
            assert_eq!(request.send().await.unwrap().status(), *status, "token {number} on gateway {gateway}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_ends_when_the_clocks_are_set_past_its_tokens_expiry() {
    let mut cluster = Cluster::start(PINGS).await;
    let body = json!({"name": "t", "subscribe": ["*"], "expires_in": 3600});
    let reply = cluster.post(0, "/v1/tokens", "application/json", body.to_string()).await.1;
    let request = cluster.http.get(cluster.url(0, "/v1/subscribe?views=recent"));
    let mut stream = request.bearer_auth(reply["token"].as_str().unwrap()).send().await.unwrap();
    assert!(stream.status() == 200 && stream.chunk().await.unwrap().is_some());
    let later = Clock::Simulated { origin: Clock::System.now() + 2 * HOUR, at: tokio::time::Instant::now() };
    // They outvote the five nodes that the cluster has.
    for _ in 0..6 {
        cluster.add_gateway(|options| options.clock = later).await;
    }
    let rest = tokio::time::timeout(Duration::from_secs(60), stream.text()).await.expect("it ends").unwrap();
    assert!(rest.contains("unauthorized"), "{rest}");
}

#[tokio::test(flavor = "multi_thread")]
async fn late_rows_are_reported_to_their_sender_in_the_status_and_in_the_metrics() {
    let cluster = Cluster::start(PINGS).await;
    ping(&cluster, &[0]).await;
    let receipt = ping(&cluster, &[-1, 0, -2]).await;
    assert_eq!((&receipt["rows"], &receipt["late_rows"]), (&json!(3), &json!(2)));
    let epoch = receipt["epoch"].as_u64().unwrap();
    assert_eq!(cluster.select("SELECT count(*) FROM pings_late", epoch).await, json!([[2]]));
    problem(&cluster, "pings_late").await;
    let metrics = cluster.http.get(cluster.url(1, "/metrics")).send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains("freshet_late_batches_total{table=\"pings\"} 1\n"), "{metrics}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_clock_is_ahead_empties_no_window() {
    let ahead = Clock::Simulated { origin: Clock::System.now() + 24 * HOUR, at: tokio::time::Instant::now() };
    let cluster = Cluster::start_with_clock(PINGS, ahead).await;
    let epoch = ping(&cluster, &[0]).await["epoch"].as_u64().unwrap();
    assert_eq!(cluster.select("SELECT * FROM recent", epoch).await, json!([[1]]));
    assert!(problem(&cluster, "clocks").await.contains("the leader is 86400 s ahead"));
}

/// Also `gateway_ahead_loses_renewed_row`.
#[tokio::test(flavor = "multi_thread")]
async fn gateway_ahead_stamps_its_own_time() {
    let mut cluster = Cluster::start(
        "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ DEFAULT now()) WITH (ttl_expiration_expression = $$at + INTERVAL '24 s'$$)",
    )
    .await;
    let (origin, at) = (Clock::System.now() + Duration::from_secs(28), tokio::time::Instant::now());
    let ahead = cluster.add_gateway(|options| options.clock = Clock::Simulated { origin, at }).await;
    connected(&cluster, ahead).await;
    let (_, receipt) = cluster.post(ahead, "/v1/tables/t/rows", "text/csv", "id\n1\n").await;
    assert_eq!(cluster.select("SELECT at <= now() FROM t", receipt["epoch"].as_u64().unwrap()).await, json!([[true]]));
    let reply = cluster.client(ahead).sql("INSERT INTO t (id) VALUES (2); SELECT max(id) FROM t").await.unwrap();
    assert_eq!(json!(reply.rows), json!([[2]]));
}
