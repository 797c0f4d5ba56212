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
            let problems = cluster.client(1).status().await.unwrap().problems;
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
