//! A cluster under load, with subscribers whose every message is checked against what was sent.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_client::{Batch, Client, Format, Message, Producer, Replica, Subscription};
use freshet_launch::{Cluster, Layout};
use serde_json::Value;
use tempfile::TempDir;
use tokio::task::JoinHandle;

use crate::support::cluster;

/// The keyed table is filled before any pool but the default one exists.
const TABLES: &str = "CREATE TABLE t (kind INT, n INT); CREATE TABLE kinds (id INT PRIMARY KEY, factor INT);
    INSERT INTO kinds SELECT id, id + 1 FROM generate_series(0, 6) id";
/// Every view in these tests has the rows of this query.
pub const QUERY: &str = "SELECT kind, sum(n * factor)::bigint AS total FROM t JOIN kinds ON kind = id GROUP BY kind";

/// A limit that only keeps a failure from hanging.
pub async fn soon<T>(what: &str, wait: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(90), wait).await.unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    soon(what, poll).await;
}

/// A cluster under load. Batch number `n` is the one row `(n % 7, n)`.
pub struct Loaded {
    _directory: TempDir,
    pub cluster: Cluster,
    pub client: Client,
    /// The epoch of each batch, in order.
    acknowledged: Arc<Mutex<Vec<u64>>>,
    producer: JoinHandle<()>,
}

/// What a subscriber has been told.
#[derive(Default)]
pub struct Heard {
    snapshots: usize,
    /// The rows of each view, after each message.
    states: Vec<(u64, Vec<BTreeMap<u64, u64>>)>,
    pub end: Option<Message>,
}

pub struct Screen(pub Arc<Mutex<Heard>>, pub JoinHandle<()>);

pub fn totals<'a>(rows: impl Iterator<Item = &'a Vec<Value>>) -> BTreeMap<u64, u64> {
    rows.map(|row| (row[0].as_u64().unwrap(), row[1].as_u64().unwrap())).collect()
}

impl Loaded {
    /// The default pool has w1 and w2, and these pools have the workers from w3 on.
    pub async fn start(pools: &[&str]) -> Loaded {
        let (directory, cluster) = cluster(|layout| Layout { workers: 2, gateways: 2, ..layout }).await;
        Loaded::on(directory, cluster.client_of("g2"), cluster, pools).await
    }

    /// All requests go through `client`.
    pub async fn on(_directory: TempDir, client: Client, mut cluster: Cluster, pools: &[&str]) -> Loaded {
        client.sql(&format!("{TABLES}; CREATE MATERIALIZED VIEW plain AS {QUERY}")).await.unwrap();
        let acknowledged = Arc::<Mutex<Vec<u64>>>::default();
        let (mut producer, epochs) = (Producer::new(client.clone(), "p"), acknowledged.clone());
        let producer = tokio::spawn(async move {
            for n in 1.. {
                let ack = producer.send(&Batch::new("t", Format::Csv, format!("kind,n\n{},{n}\n", n % 7))).await;
                epochs.lock().unwrap().push(ack.unwrap().epoch);
            }
        });
        // So that the pools begin from a checkpoint that has the default pool's view in it.
        let created = client.sql("SELECT * FROM plain").await.unwrap().epoch;
        until("a checkpoint", async || client.status().await.unwrap().checkpoint_epoch > created + 3).await;
        for pool in pools {
            cluster.add_to_pool(pool).unwrap();
        }
        cluster.settle().await.unwrap();
        Loaded { _directory, cluster, client, acknowledged, producer }
    }

    pub async fn sql(&self, sql: &str) {
        soon(sql, self.client.sql(sql)).await.unwrap();
    }

    pub async fn watch(&self, views: &[&str]) -> Screen {
        let (mut subscription, heard) = (Subscription::new(self.client.clone(), views), Arc::<Mutex<Heard>>::default());
        let screen = heard.clone();
        let task = tokio::spawn(async move {
            let mut replica = Replica::default();
            loop {
                let message = subscription.next().await.unwrap();
                replica.apply(&message).unwrap();
                let mut heard = screen.lock().unwrap();
                if matches!(message, Message::End { .. }) {
                    heard.end = Some(message);
                    return;
                }
                heard.snapshots += usize::from(matches!(message, Message::Snapshot { .. }));
                heard
                    .states
                    .push((message.epoch(), replica.views().values().map(|view| totals(view.rows())).collect()));
            }
        });
        let screen = Screen(heard, task);
        self.keeps_up(&screen).await;
        screen
    }

    pub fn newest(&self) -> u64 {
        self.acknowledged.lock().unwrap().last().copied().unwrap_or(0)
    }

    pub fn expected(&self, epoch: u64) -> BTreeMap<u64, u64> {
        let mut totals = BTreeMap::new();
        for (n, _) in (1..).zip(self.acknowledged.lock().unwrap().iter()).filter(|(_, sealed)| **sealed <= epoch) {
            *totals.entry(n % 7).or_default() += n * (n % 7 + 1);
        }
        totals
    }

    /// Waits until the subscriber has come well past all that is acknowledged now, and checks all that it has heard.
    pub async fn keeps_up(&self, screen: &Screen) {
        let wanted = self.newest() + 10;
        until("a subscriber", async || {
            assert!(!screen.1.is_finished(), "it has ended: {:?}", screen.0.lock().unwrap().end);
            screen.epoch() > wanted
        })
        .await;
        let states = screen.0.lock().unwrap().states.clone();
        until("the producer", async || self.newest() > states.last().unwrap().0).await;
        for (epoch, views) in states {
            assert!(views.iter().all(|view| *view == self.expected(epoch)), "wrong at epoch {epoch}: {views:?}");
        }
    }

    pub async fn selects(&self, query: &str) {
        let answer = soon(query, self.client.select(query, self.newest())).await.unwrap();
        until("the producer", async || self.newest() > answer.epoch).await;
        assert_eq!(totals(answer.rows.iter()), self.expected(answer.epoch), "{query}");
    }

    pub async fn pools_of(&self, view: &str) -> Value {
        let url = self.client.gateways()[0].join("/v1/catalog").unwrap();
        let catalog: Value = serde_json::from_str(&reqwest::get(url).await.unwrap().text().await.unwrap()).unwrap();
        catalog["views"].as_array().unwrap().iter().find(|it| it["name"] == view).unwrap()["pools"].clone()
    }

    pub async fn finish(self) {
        // The status may be a second old, and so still name a pool that has just been woken.
        let has_no_problem = async || {
            let problems = self.client.status().await.unwrap().problems;
            assert!(problems.iter().all(|it| it.contains("do not answer coordinator")), "{problems:?}");
            problems.is_empty()
        };
        until("all pools to answer", has_no_problem).await;
        assert!(!self.producer.is_finished());
        self.producer.abort();
    }
}

impl Screen {
    pub fn epoch(&self) -> u64 {
        self.0.lock().unwrap().states.last().map_or(0, |(epoch, _)| *epoch)
    }

    pub fn snapshots(&self) -> usize {
        self.0.lock().unwrap().snapshots
    }
}
