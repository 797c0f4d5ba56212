//! A store that is replaced by a copy, is copied elsewhere, or refuses writes.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use freshet_client::{Batch, Client, Format, Message, Status, Subscription};
use freshet_launch::{Cluster, Layout, Role, free_address};
use freshet_store::{Found, Identity};
use object_store::ObjectStoreExt;
use serde_json::json;

use crate::loaded::until;
use crate::s3::S3;
use crate::support::{cluster, eventually, fails, freshet, spawn, succeeds, until_problem, until_rows};

const NODES: [&str; 4] = ["c1", "c2", "w1", "g1"];

/// The file in which the coordinator of [`with_own_cache`] notes where the log ends.
fn bookmark(cluster: &Cluster) -> PathBuf {
    fs::read_dir(cluster.layout().logs.join("cache"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path()
        .join(freshet_store::BOOKMARK)
}

/// Runs `step` while no node does.
fn unseen(cluster: &mut Cluster, step: impl FnOnce()) {
    NODES.iter().for_each(|name| cluster.pause(name).unwrap());
    step();
    NODES.iter().for_each(|name| cluster.resume(name).unwrap());
}

/// Gives the nodes a cache beside their logs, where no other test's workers clear it.
fn with_own_cache(layout: Layout) -> Layout {
    Layout { environment: vec![("FRESHET_CACHE".into(), layout.logs.join("cache").display().to_string())], ..layout }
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
    let (directory, mut cluster) = cluster(with_own_cache).await;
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
    // Without its bookmark, only the running nodes can tell the coordinator that the store is a copy.
    fs::remove_file(bookmark(&cluster)).unwrap();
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

#[tokio::test(flavor = "multi_thread")]
async fn older_copy_is_taken_for_original_no_more() {
    let (directory, mut cluster) = cluster(with_own_cache).await;
    let [store, older, real] = ["store", "older", "real"].map(|name| directory.path().join(name));
    let start = |cluster: &mut Cluster| ["c1", "w1", "g1"].iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.client().sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)").await.unwrap();
    cluster.kill_all();

    // A copy that lacks nothing may take the original's place.
    succeeds(Command::new("cp").arg("-R").args([&store, &older]));
    fs::remove_dir_all(&store).unwrap();
    succeeds(Command::new("cp").arg("-R").args([&older, &store]));
    start(&mut cluster);
    until_rows(&cluster, "SELECT n FROM t", json!([[1]])).await;
    // The bookmark is written in the background, so its first change may be for an entry that the copy has too.
    for _ in 0..2 {
        let read = || fs::read(bookmark(&cluster)).unwrap();
        let before = read();
        eventually("the bookmark moves", || (read() != before).then_some(()));
    }
    cluster.kill_all();

    fs::rename(&store, &real).and_then(|()| fs::rename(&older, &store)).unwrap();
    start(&mut cluster);
    until_problem(&cluster, &["written from this machine", "freshet restore"]).await;
    succeeds(freshet("restore --from store --store restored").current_dir(&directory));
    fs::rename(&store, &older).and_then(|()| fs::rename(&real, &store)).unwrap();
    until_rows(&cluster, "SELECT n FROM t", json!([[1]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_disk_snapshot_is_taken_for_original_and_repeats_no_epoch() {
    let (directory, mut cluster) = cluster(with_own_cache).await;
    let [store, older] = ["store", "older"].map(|name| directory.path().join(name));
    let start = |cluster: &mut Cluster| ["c1", "w1", "g1"].iter().for_each(|name| cluster.restart(name).unwrap());
    let setup = "CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT n FROM t; INSERT INTO t VALUES (1)";
    let first = cluster.client().sql(setup).await.unwrap().epoch;
    cluster.kill_all();
    succeeds(Command::new("cp").arg("-R").args([&store, &older]));
    start(&mut cluster);
    until_rows(&cluster, "SELECT n FROM v", json!([[1]])).await;
    let lost = cluster.client().sql("INSERT INTO t VALUES (2)").await.unwrap().epoch;
    cluster.kill_all();

    fs::remove_dir_all(&store).and_then(|()| fs::rename(&older, &store)).unwrap();
    fs::remove_file(bookmark(&cluster)).unwrap();
    start(&mut cluster);
    until_rows(&cluster, "SELECT n FROM v", json!([[1]])).await;
    let client = cluster.client();
    let new = client.sql("INSERT INTO t VALUES (3)").await.unwrap().epoch;
    assert!(first < lost && lost < new, "{first}, {lost}, {new}");
    assert!(client.select("SELECT n FROM v", lost).await.unwrap().epoch > lost);
    assert_eq!(client.select("SELECT count(*) FROM v", new).await.unwrap().rows, [[json!(2)]]);
    assert!(client.status().await.unwrap().visible_epoch >= new);
    let mut resumed = Subscription::new(client.clone(), &["v"]).after(Some(lost));
    loop {
        match resumed.next().await.unwrap() {
            Message::Progress { epoch, .. } => assert_eq!(epoch, lost),
            Message::Snapshot { epoch, .. } if epoch > lost => break,
            other => panic!("one who holds a lost epoch got {other:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_is_recognized_under_another_endpoint_and_its_copy_is_refused() {
    let (original, other) = (S3::start(), S3::start());
    let environment = original.environment().map(|(name, value)| (name.to_owned(), value)).collect();
    let (_directory, mut cluster) = cluster(|layout| Layout { store: S3::STORE.into(), environment, ..layout }).await;
    cluster.kill_all();
    // The times of objects are in whole seconds.
    tokio::time::sleep(Duration::from_secs(1)).await;
    for name in ["cluster", "identity", "origin"] {
        let path = format!("cluster/{name}").into();
        let bytes = original.bucket().get(&path).await.unwrap().bytes().await.unwrap();
        other.bucket().put(&path, bytes.into()).await.unwrap();
    }
    let node = |s3: &S3| {
        let mut node = freshet(&format!("gateway --name g --store {} --listen {}", S3::STORE, free_address().unwrap()));
        node.envs(s3.environment());
        node
    };
    assert!(fails(&mut node(&other)).contains("is a copy of the store"));

    let rename = |(name, value): (&str, String)| (name.to_owned(), value.replace("127.0.0.1", "localhost"));
    let environment = original.environment().map(rename).collect();
    crate::support::cluster(|layout| Layout { store: S3::STORE.into(), environment, ..layout }).await;
}

/// Nothing tells a copy from its original on a clone of the whole machine. Here the copy is given its own place instead.
#[tokio::test(flavor = "multi_thread")]
async fn s3_copy_joins_the_original() {
    let (directory, mut cluster) = cluster(|layout| Layout { workers: 1, ..layout }).await;
    let first =
        cluster.client().sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)").await.unwrap().epoch;
    let copy = directory.path().join("copy");
    cluster.pause("c1").unwrap();
    cluster.pause("w1").unwrap();
    succeeds(Command::new("cp").arg("-R").args([&directory.path().join("store"), &copy]));
    cluster.resume("c1").unwrap();
    cluster.resume("w1").unwrap();
    let found = Found::at(copy.to_str().unwrap()).await.unwrap();
    let Some(Identity::Cluster { id, secret, .. }) = found.identity else { panic!("it is a cluster's store") };
    found.store.set("identity", &Identity::Cluster { id, secret, home: found.place }).await;
    cluster.client().sql("INSERT INTO t VALUES (2)").await.unwrap();

    let start = |role: &str, address| {
        let mut node = freshet(&format!("{role} --store copy --name stray-{role} --listen {address}"));
        node.current_dir(&directory).env("FRESHET_CACHE", directory.path().join("stray-cache"));
        spawn(node)
    };
    let address = free_address().unwrap();
    let _strays = [start("worker", free_address().unwrap()), start("gateway", address)];
    let stray = Client::new(&[format!("http://{address}")], None).unwrap();
    let is_told = |status: Status| status.problems.iter().any(|it| it.contains("different copies of the store"));
    until("the gateway says why it waits", async || stray.status().await.is_ok_and(is_told)).await;
    assert_eq!(stray.status().await.unwrap().visible_epoch, 0);

    // With a coordinator, the copy is a cluster that has nothing of the original's since.
    let _coordinator = start("coordinator", free_address().unwrap());
    let has_own_rows =
        async || stray.select("SELECT id FROM t", first).await.inspect(|it| assert_eq!(it.rows, [[1]])).is_ok();
    until("the copy answers", has_own_rows).await;
    let workers = cluster.client().status().await.unwrap().workers;
    assert_eq!(Vec::from_iter(workers.iter().map(|worker| &*worker.name)), ["w1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_can_keep_no_note_is_a_problem() {
    let (_directory, mut cluster) = cluster(with_own_cache).await;
    cluster.kill("c1").unwrap();
    let note = bookmark(&cluster);
    fs::remove_file(&note).and_then(|()| fs::create_dir(&note)).unwrap();
    cluster.restart("c1").unwrap();
    until_problem(&cluster, &["coordinator c1 can't note where the log ends", "--cache"]).await;
    cluster.add(Role::Coordinator).unwrap();
    until_problem(&cluster, &["coordinator c2 can't note where the log ends"]).await;
}

/// A file in the place of a folder refuses one kind of object, as a full directory does.
#[tokio::test(flavor = "multi_thread")]
async fn full_store_is_called_healthy() {
    let (directory, cluster) = cluster(|layout| Layout { gateways: 2, ..layout }).await;
    let [producer, bystander] = ["g1", "g2"].map(|name| cluster.client_of(name));
    let says = async |state: &str, words: &str| {
        let status = bystander.status().await;
        status.is_ok_and(|it| it.state == state && it.bottleneck.unwrap_or_default().contains(words))
    };
    producer.sql("CREATE TABLE t (n INT)").await.unwrap();
    let segments = directory.path().join("store/segments");
    fs::write(&segments, "").unwrap();
    let batch = Batch::new("t", Format::Csv, "n\n1\n");
    let send = async {
        loop {
            producer.ingest("p", 1, &batch, Duration::from_secs(10)).await.unwrap_err();
        }
    };
    tokio::select! {
        () = until("the status names the store", async || says("overloaded", "g1 can't write batches: the store is failing").await) => {}
        never = send => never,
    }
    // The producer does not come back.
    fs::remove_file(&segments).unwrap();
    let is_clear = async || producer.status().await.is_ok_and(|it| it.state == "healthy" && it.problems.is_empty());
    until("the gateway has recovered", is_clear).await;
    until("the other has heard of that", async || says("healthy", "").await).await;
}
