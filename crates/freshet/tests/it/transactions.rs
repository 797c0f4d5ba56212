//! Transactions apply at one epoch or not at all, while their gateway and the leader die.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use freshet_client::{Replica, Subscription};
use freshet_launch::Layout;
use serde_json::{Value, json};

use crate::loaded::{soon, until};
use crate::support::cluster;

/// Each transfer writes three tables. The views have sums that only whole transfers leave at 0.
const BANK: &str = "
    CREATE TABLE checking (id INT PRIMARY KEY, n INT); INSERT INTO checking SELECT generate_series(0, 7), 0;
    CREATE TABLE savings (id INT PRIMARY KEY, n INT); INSERT INTO savings SELECT generate_series(0, 7), 0;
    CREATE TABLE transfers (number BIGINT, amount INT);
    CREATE MATERIALIZED VIEW money AS SELECT (SELECT sum(n) FROM checking) + (SELECT sum(n) FROM savings) AS n;
    CREATE MATERIALIZED VIEW unlogged AS SELECT (SELECT sum(n) FROM savings) - coalesce(sum(amount), 0) AS n FROM transfers";

/// What the clients and the subscriber have been told.
#[derive(Default)]
struct Record {
    numbers: AtomicU64,
    is_over: AtomicBool,
    committed: Mutex<Vec<u64>>,
    refused: Mutex<Vec<u64>>,
    epoch: AtomicU64,
}

async fn transfer(url: reqwest::Url, record: Arc<Record>) {
    let http = reqwest::Client::new();
    while !record.is_over.load(Relaxed) {
        let number = record.numbers.fetch_add(1, Relaxed);
        let (from, to, amount) = (number * 5 % 8, number / 3 % 8, number % 9 + 1);
        // Some have DDL too, which is staged since it replaces a view.
        let ddl = format!("CREATE OR REPLACE MATERIALIZED VIEW last AS SELECT {number} AS n FROM savings");
        let sql = format!(
            "BEGIN; UPDATE checking SET n = n - {amount} WHERE id = {from}; INSERT INTO transfers VALUES ({number}, {amount});
             {}; UPDATE savings SET n = n + {amount} WHERE id = {to}; COMMIT",
            if number.is_multiple_of(16) { &ddl } else { "" }
        );
        match http.post(url.clone()).body(sql).send().await.map(|reply| reply.status().as_u16()) {
            Ok(200) => record.committed.lock().unwrap().push(number),
            Ok(503) | Err(_) => tokio::time::sleep(std::time::Duration::from_millis(50)).await,
            Ok(_) => record.refused.lock().unwrap().push(number),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn transfers_keep_their_sum_at_every_epoch_while_a_gateway_and_the_leader_die() {
    let (_directory, mut cluster) =
        cluster(|layout| Layout { coordinators: 2, workers: 2, gateways: 2, ..layout }).await;
    let (client, record) = (cluster.client_of("g2"), Arc::new(Record::default()));
    client.sql(BANK).await.unwrap();
    let (mut subscription, heard) = (Subscription::new(client.clone(), &["money", "unlogged"]), record.clone());
    let subscriber = tokio::spawn(async move {
        let mut replica = Replica::default();
        loop {
            let message = subscription.next().await.unwrap();
            replica.apply(&message).unwrap();
            let sums: Vec<&Value> = replica.views().values().flat_map(|view| view.rows()).flatten().collect();
            assert_eq!(sums, [0, 0], "at epoch {}", message.epoch());
            heard.epoch.store(message.epoch(), Relaxed);
        }
    });
    let url = |gateway| cluster.client_of(gateway).gateways()[0].join("/v1/sql").unwrap();
    let clients =
        ["g1", "g1", "g1", "g2", "g2", "g2"].map(|gateway| tokio::spawn(transfer(url(gateway), record.clone())));
    let go_on = async || {
        let before = record.committed.lock().unwrap().len();
        until("more transfers", async || record.committed.lock().unwrap().len() >= before + 15).await;
    };
    for _ in 0..2 {
        go_on().await;
        let leader = client.status().await.unwrap().coordinator.unwrap();
        for victim in ["g1", &leader] {
            cluster.kill(victim).unwrap();
            go_on().await;
            cluster.restart(victim).unwrap();
        }
    }
    record.is_over.store(true, Relaxed);
    soon("the clients", futures::future::try_join_all(clients)).await.unwrap();

    let epoch = client.sql("INSERT INTO transfers VALUES (-1, 0)").await.unwrap().epoch;
    until("the subscriber", async || subscriber.is_finished() || record.epoch.load(Relaxed) >= epoch).await;
    assert!(!subscriber.is_finished(), "it saw half of a transfer");
    let logged = client.select("SELECT number FROM transfers", epoch).await.unwrap().rows;
    let copies = |number: &u64| logged.iter().filter(|row| row[0] == json!(number)).count();
    assert!(record.committed.lock().unwrap().iter().all(|number| copies(number) == 1));
    assert!(record.refused.lock().unwrap().iter().all(|number| copies(number) == 0));
    let last = client.select("SELECT DISTINCT n FROM last", epoch).await.unwrap().rows;
    assert_eq!(copies(&last[0][0].as_u64().unwrap()), 1, "the DDL was applied without its writes");
}
