//! Carries out the steps that were recorded with a killed store, and compares each answer with PostgreSQL's.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use freshet_launch::{Cluster, Layout};
use serde::Deserialize;
use serde_json::Value;

use super::sources::{Record, Sources};
use crate::support::cluster;

/// It only keeps a failure from hanging.
const WAIT_MAX: Duration = Duration::from_secs(90);

type Rows = Vec<Vec<Option<String>>>;

#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
enum Step {
    Run { sql: String, token: Option<String> },
    Check { sql: String, token: Option<String>, rows: Rows, eventually: bool },
    Refuse { sql: String, token: Option<String>, code: String },
    Send { path: String, body: String, token: Option<String>, duplicate: bool },
    AddPool { pool: String },
    Restart,
    StartKafka { partitions: usize, records: Vec<Record> },
    Produce { records: Vec<Record> },
    StartPostgres,
    RunInPostgres { sql: String },
}

/// A client that sees all that it has written.
struct Visitor {
    cluster: Cluster,
    http: reqwest::Client,
    epoch: u64,
}

impl Visitor {
    /// The reply, which may be an error. A request that may be sent again is, while the cluster is unavailable.
    async fn post(&mut self, path: &str, kind: &str, body: &str, token: &Option<String>) -> Value {
        let (url, began) = (self.cluster.client().gateways()[0].join(path).unwrap(), Instant::now());
        loop {
            let mut request = self.http.post(url.clone()).header("content-type", kind).body(body.to_owned());
            if let Some(token) = token {
                request = request.bearer_auth(token);
            }
            let reply = request.timeout(WAIT_MAX).send().await.unwrap();
            let is_busy = [429, 503].contains(&reply.status().as_u16());
            let reply: Value = serde_json::from_str(&reply.text().await.unwrap()).unwrap();
            // A step may expect this one.
            let is_busy = is_busy && reply["error"]["code"] != "view_outdated";
            if !is_busy || !body.starts_with(['S', '{']) || began.elapsed() > WAIT_MAX {
                self.epoch = self.epoch.max(reply["epoch"].as_u64().unwrap_or_default());
                return reply;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    async fn sql(&mut self, sql: &str, token: &Option<String>) -> Value {
        self.post(&format!("/v1/sql?min_epoch={}", self.epoch), "text/plain", sql, token).await
    }

    async fn check(&mut self, sql: &str, token: &Option<String>, mut expected: Rows, eventually: bool) {
        expected.sort();
        let began = Instant::now();
        loop {
            let reply = self.sql(sql, token).await;
            let mut rows = Rows::deserialize(&reply["rows"]).ok();
            rows.iter_mut().for_each(|rows| rows.sort());
            if rows.as_ref() == Some(&expected) {
                return;
            }
            if !eventually || began.elapsed() > WAIT_MAX {
                let problems = self.cluster.client().status().await.map(|status| status.problems);
                panic!("{sql}\ngives {rows:?} {}\nand not {expected:?}\nproblems: {problems:?}", reply["error"]);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

/// Starts a cluster as `adjust` says, and takes it through the steps of the archive that was `unpacked`.
pub async fn follow(unpacked: &Path, adjust: impl FnOnce(Layout) -> Layout) {
    let steps: Vec<Step> = serde_json::from_slice(&fs::read(unpacked.join("steps.json")).unwrap()).unwrap();
    // The cluster dials the sources' fixed addresses, so it runs only while this test has them.
    let mut sources = Sources::reserve_if(unpacked.join("postgres").exists()).await;
    let (_logs, mut cluster) = cluster(adjust).await;
    let epoch = cluster.settle().await.unwrap().sealed_epoch;
    let mut it = Visitor { cluster, http: reqwest::Client::new(), epoch };
    for step in steps {
        match step {
            Step::Run { sql, token } => assert_eq!(it.sql(&sql, &token).await["error"], Value::Null, "{sql}"),
            Step::Check { sql, token, rows, eventually } => it.check(&sql, &token, rows, eventually).await,
            // The recorder of format 2 misnamed the code that a reader of a stopped view has always been given.
            Step::Refuse { sql, token, code } if code == "view_stopped" => {
                assert_eq!(it.sql(&sql, &token).await["error"]["code"], "view_failed", "{sql}")
            }
            Step::Refuse { sql, token, code } => assert_eq!(it.sql(&sql, &token).await["error"]["code"], code, "{sql}"),
            Step::Send { path, body, token, duplicate } => {
                let reply = it.post(&path, "application/x-ndjson", &body, &token).await;
                assert_eq!(reply["duplicate"], duplicate, "{path}: {reply}");
            }
            Step::AddPool { pool } => {
                it.cluster.add_to_pool(&pool).unwrap();
                it.cluster.settle().await.unwrap();
            }
            Step::Restart => {
                for node in it.cluster.kill_all() {
                    it.cluster.restart(&node).unwrap();
                }
                it.cluster.settle().await.unwrap();
            }
            Step::StartKafka { partitions, records } => sources.start_kafka(partitions, records).await,
            Step::Produce { records } => sources.produce(records).await,
            Step::StartPostgres => sources.start_postgres(&unpacked.join("postgres")),
            Step::RunInPostgres { sql } => _ = sources.run_in_postgres(&sql),
        }
    }
    sources.check_nothing_was_copied_again();
}
