//! A store that is replaced under running nodes.

use std::fs;
use std::process::Command;
use std::time::Duration;

use freshet_client::{Batch, Format};
use freshet_launch::{Cluster, Layout};
use serde_json::json;

use crate::loaded::until;
use crate::support::{cluster, succeeds, until_problem, until_rows};

const NODES: [&str; 4] = ["c1", "c2", "w1", "g1"];

/// Runs `step` while no node does.
fn unseen(cluster: &mut Cluster, step: impl FnOnce()) {
    NODES.iter().for_each(|name| cluster.pause(name).unwrap());
    step();
    NODES.iter().for_each(|name| cluster.resume(name).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_acknowledged_into_an_older_copy_of_the_store() {
    let (directory, mut cluster) = cluster(|layout| Layout { coordinators: 2, ..layout }).await;
    let [store, older, real] = ["store", "older", "real"].map(|name| directory.path().join(name));
    let client = cluster.client();
    let send = async |seq| {
        let batch = Batch::new("t", Format::Csv, "n\n1\n");
        let is_taken = async || client.ingest("p", seq, &batch, Duration::from_secs(10)).await.is_ok();
        until("the batch is acknowledged", is_taken).await;
    };
    client.sql("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t").await.unwrap();
    // The copy has the identity, and is older than every entry.
    fs::create_dir(&older).unwrap();
    succeeds(Command::new("cp").args(["cluster", "identity"]).arg(&older).current_dir(&store));
    send(1).await;

    unseen(&mut cluster, || fs::rename(&store, &real).and_then(|()| fs::rename(&older, &store)).unwrap());
    let put_back = async {
        until_problem(&cluster, &["emptied or replaced"]).await;
        unseen(&mut cluster, || fs::rename(&store, &older).and_then(|()| fs::rename(&real, &store)).unwrap());
    };
    tokio::join!(send(2), put_back);
    send(3).await;
    until_rows(&cluster, "SELECT * FROM v", json!([[3]])).await;

    for name in cluster.kill_all() {
        cluster.restart(&name).unwrap();
    }
    until_rows(&cluster, "SELECT * FROM v", json!([[3]])).await;
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[3]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_starts_on_an_older_copy_waits_for_the_real_store() {
    let (directory, mut cluster) = cluster(|layout| layout).await;
    let [store, older, real] = ["store", "older", "real"].map(|name| directory.path().join(name));
    let client = cluster.client();
    client.sql("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t").await.unwrap();
    cluster.kill_all();
    succeeds(Command::new("cp").arg("-R").args([&store, &older]));
    ["c1", "w1", "g1"].iter().for_each(|name| cluster.restart(name).unwrap());
    until_rows(&cluster, "SELECT * FROM v", json!([[0]])).await;
    let send = async |seq| {
        let batch = Batch::new("t", Format::Csv, "n\n1\n");
        let is_taken = async || client.ingest("p", seq, &batch, Duration::from_secs(10)).await.is_ok();
        until("the batch is acknowledged", is_taken).await;
    };
    send(1).await;
    until_rows(&cluster, "SELECT * FROM v", json!([[1]])).await;

    cluster.kill("c1").unwrap();
    fs::rename(&store, &real).and_then(|()| fs::rename(&older, &store)).unwrap();
    cluster.restart("c1").unwrap();
    let put_back = async {
        until_problem(&cluster, &["can't read the log"]).await;
        fs::rename(&store, &older).and_then(|()| fs::rename(&real, &store)).unwrap();
    };
    tokio::join!(send(2), put_back);
    until_rows(&cluster, "SELECT * FROM v", json!([[2]])).await;
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[2]])).await;
}
