//! Metrics, alerts, probes and the OpenAPI document.

use std::{fs, process::Command, time::Duration};

use freshet_launch::{Cluster, Layout};
use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{cluster, in_repository, succeeds};

pub async fn ask(cluster: &Cluster, method: Method, path: &str) -> (u16, String) {
    let url = cluster.client().gateways()[0].join(path).unwrap();
    let response = reqwest::Client::new().request(method, url).send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

async fn until_readiness_is(cluster: &Cluster, status: u16) {
    let wait = async {
        while ask(cluster, Method::GET, "/readyz").await.0 != status {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(90), wait).await.expect("readiness follows the cluster");
}

#[tokio::test]
async fn promtool_accepts_the_metrics_the_alerts_and_the_dashboard() {
    let (directory, cluster) = cluster(|layout| Layout { workers: 2, ..layout }).await;
    cluster.client().sql("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t").await.unwrap();
    // Only a table with a source has a lag, even if that never answers.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let options = format!("kafka_brokers = '{}', kafka_topic = 'events'", silent.local_addr().unwrap());
    cluster.client().sql(&format!("CREATE TABLE fed (n INT) WITH ({options})")).await.unwrap();
    let sink = format!("CREATE SINK s FROM v WITH (parquet_path = '{}')", directory.path().display());
    cluster.client().sql(&sink).await.unwrap();
    // A view has a cost only once it has had work.
    let began = std::time::Instant::now();
    let metrics = loop {
        cluster.client().sql("INSERT INTO t SELECT generate_series(1, 100000)").await.unwrap();
        let (_, metrics) = ask(&cluster, Method::GET, "/metrics").await;
        if metrics.contains("\nfreshet_view_cost_cores") || began.elapsed() > Duration::from_secs(30) {
            break metrics;
        }
    };
    // It stays in the metric between its batches.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(ask(&cluster, Method::GET, "/metrics").await.1.contains("\nfreshet_view_cost_cores{view=\"v\"}"));
    assert!(metrics.contains("freshet_worker_vnodes{worker=\"w2\"} 2048\n"), "{metrics}");
    let (page, rules) = (directory.path().join("metrics"), in_repository("deploy/alerts.yml"));
    fs::write(&page, &metrics).unwrap();
    succeeds(Command::new("promtool").args(["check", "metrics"]).stdin(fs::File::open(page).unwrap()));
    succeeds(Command::new("promtool").args(["check", "rules"]).arg(&rules));

    let dashboard = fs::read_to_string(in_repository("deploy/grafana.json")).unwrap();
    let panels: Value = dashboard.replace("$__rate_interval", "1m").parse().unwrap();
    let targets = panels["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let queries: Vec<_> =
        targets.zip(0..).map(|(it, n)| json!({"record": format!("q{n}"), "expr": it["expr"]})).collect();
    let as_rules = directory.path().join("dashboard.yml");
    fs::write(&as_rules, json!({"groups": [{"name": "dashboard", "rules": queries}]}).to_string()).unwrap();
    succeeds(Command::new("promtool").args(["check", "rules"]).arg(as_rules));

    let (rules, guide) =
        (fs::read_to_string(rules).unwrap(), fs::read_to_string(in_repository("docs/how-to/alerts.md")));
    for word in format!("{rules} {dashboard}").split(|letter: char| !letter.is_alphanumeric() && letter != '_') {
        assert!(!word.starts_with("freshet_") || metrics.contains(&format!("\n{word}")), "there is no metric {word}");
    }
    for (_, alert) in rules.lines().filter_map(|line| line.split_once("alert: ")) {
        assert!(guide.as_ref().unwrap().contains(&format!("### {alert}\n")), "nothing says what to do about {alert}");
    }
}

#[tokio::test]
async fn a_gateway_without_a_leader_is_alive_but_not_ready() {
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    until_readiness_is(&cluster, 200).await;
    cluster.kill("c1").unwrap();
    until_readiness_is(&cluster, 503).await;
    assert_eq!(ask(&cluster, Method::GET, "/healthz").await.0, 200);
    let (_, metrics) = ask(&cluster, Method::GET, "/metrics").await;
    assert!(metrics.contains("freshet_cluster_state{state=\"unavailable\"} 1\n"), "{metrics}");
    cluster.restart("c1").unwrap();
    until_readiness_is(&cluster, 200).await;
}

#[tokio::test]
async fn all_that_openapi_describes_is_there() {
    let (_directory, cluster) = cluster(|layout| layout).await;
    let document: Value = serde_json::from_str(&ask(&cluster, Method::GET, "/openapi.json").await.1).unwrap();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            let (status, body) = ask(&cluster, method.to_uppercase().parse().unwrap(), path).await;
            let is_routed = status == 200 || status != 405 && !body.contains("nothing at this path");
            assert!(is_routed, "{method} {path}: {body}");
        }
    }
    let status: Value = serde_json::from_str(&ask(&cluster, Method::GET, "/v1/status").await.1).unwrap();
    for field in document["components"]["schemas"]["Status"]["properties"].as_object().unwrap().keys() {
        assert!(status.get(field).is_some(), "the status has no {field}");
    }
}

#[tokio::test]
async fn only_the_demo_kills_workers() {
    let (_directory, cluster) = cluster(|layout| layout).await;
    assert_eq!(ask(&cluster, Method::GET, "/v1/demo").await, (200, "null".into()));
    assert_eq!(ask(&cluster, Method::POST, "/v1/demo?fault=kill:w1").await.0, 405);
}
