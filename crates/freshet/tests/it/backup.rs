//! A backup of a running cluster restores to exactly one of its epochs, as a new cluster beside the original.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use freshet_client::{Batch, Client, Format, Message, Subscription};
use freshet_launch::{Cluster, Layout};
use serde_json::{Value, json};

use crate::loaded::until;
use crate::s3::S3;
use crate::support::{BINARY, cluster, fails, freshet, succeeds};

const SCHEMA: &str = "CREATE TABLE t (batch INT, n INT); CREATE TABLE k (id INT PRIMARY KEY, name TEXT);
    CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS rows, max(batch) AS last, sum(batch) AS sum FROM t;
    INSERT INTO k VALUES (1, 'kept')";
const BATCH_ROWS: u64 = 50;
const PATIENCE: Duration = Duration::from_secs(30);

fn batch(seq: u64) -> Batch {
    let rows: String = (0..BATCH_ROWS).map(|n| format!("{seq},{n}\n")).collect();
    Batch::new("t", Format::Csv, format!("batch,n\n{rows}"))
}

/// The number of batches in a view like `totals`, which must be exactly the first so many.
async fn whole_batches(client: &Client, view: &str, min_epoch: u64) -> u64 {
    let row = client.select(&format!("SELECT * FROM {view}"), min_epoch).await.unwrap().rows.remove(0);
    let last = row[1].as_u64().unwrap();
    assert_eq!(row, [json!(last * BATCH_ROWS), json!(last), json!(last * (last + 1) / 2 * BATCH_ROWS)]);
    last
}

async fn start_beside(directory: &Path, store: &str, environment: &[(String, String)]) -> Cluster {
    let layout = Layout::new(BINARY, &directory.join("second"));
    Cluster::start(Layout { store: store.into(), workers: 3, environment: environment.into(), ..layout }).await.unwrap()
}

/// `stores` are the original, the backup and the restored store.
async fn back_up_and_restore(stores: [String; 3], environment: Vec<(String, String)>) {
    let [original, backup, restored] = &stores;
    let adjust = |layout| Layout { store: original.clone(), workers: 2, environment: environment.clone(), ..layout };
    let (directory, mut cluster) = cluster(adjust).await;
    let client = cluster.client();
    client.sql(SCHEMA).await.unwrap();
    let acknowledged = Arc::new(AtomicU64::new(0));
    let load = tokio::spawn({
        let (client, acknowledged) = (client.clone(), acknowledged.clone());
        async move {
            for seq in 1.. {
                client.ingest("p", seq, &batch(seq), PATIENCE).await.unwrap();
                acknowledged.store(seq, SeqCst);
            }
        }
    });
    let run = |arguments: String| succeeds(freshet(&arguments).envs(environment.iter().cloned()));

    // The collector first deletes something after 20 seconds.
    let mut before_backup = 0;
    for _ in 0..8 {
        tokio::time::sleep(Duration::from_secs(3)).await;
        before_backup = acknowledged.load(SeqCst);
        run(format!("backup --store {original} --to {backup}"));
    }
    let after_backup = acknowledged.load(SeqCst) + 1;
    let mut on_backup = freshet(&format!("worker --store {backup} --name w --listen 127.0.0.1:0"));
    assert!(fails(on_backup.envs(environment.iter().cloned())).contains("is a backup"));
    run(format!("restore --from {backup} --store {restored}"));
    let second = start_beside(directory.path(), restored, &environment).await;
    let other = second.client();

    let held = whole_batches(&other, "totals", 0).await;
    assert!((before_backup..=after_backup).contains(&held), "{held} is not within {before_backup}..={after_backup}");
    assert_eq!(other.sql("SELECT name FROM k").await.unwrap().rows, [["kept"]]);
    assert!(other.ingest("p", held, &batch(held), PATIENCE).await.unwrap().duplicate);
    let ack = other.ingest("p", held + 1, &batch(held + 1), PATIENCE).await.unwrap();
    assert!(!ack.duplicate);
    other
        .sql("CREATE MATERIALIZED VIEW again AS SELECT count(*), max(batch), sum(batch) FROM t WHERE n >= 0")
        .await
        .unwrap();
    assert_eq!(whole_batches(&other, "again", ack.epoch).await, held + 1);

    // The original has come further, and has not noticed the other cluster.
    let of_original = client.sql("SELECT * FROM totals").await.unwrap().epoch;
    let resumed = other.fetch(&["totals".into()], Some(of_original), PATIENCE).await.unwrap();
    assert!(matches!(resumed[..], [Message::Snapshot { .. }, ..]), "{resumed:?}");
    assert!(!load.is_finished());
    load.abort();
    assert!(whole_batches(&client, "totals", 0).await > held);
    cluster.settle().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_under_load_restores_beside_its_original_from_a_directory() {
    let directory = tempfile::tempdir().unwrap();
    let stores = ["original", "backup", "restored"].map(|name| directory.path().join(name).display().to_string());
    back_up_and_restore(stores, Vec::new()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_under_load_restores_beside_its_original_from_s3() {
    let s3 = S3::start();
    let stores = ["original", "backup", "restored"].map(|name| format!("s3://freshet/{name}"));
    back_up_and_restore(stores, s3.environment().map(|(name, value)| (name.to_owned(), value)).collect()).await;
}

/// All batches are after the last checkpoint, and each takes a while to replay. One pool has computed none of them.
#[tokio::test(flavor = "multi_thread")]
async fn restored_cluster_lacks_batches_at_first() {
    const BATCHES: u64 = 10;
    let environment = vec![("FRESHET_CHECKPOINT_INTERVAL".into(), "1000s".into())];
    let (directory, mut cluster) = cluster(|layout| Layout { workers: 1, environment, ..layout }).await;
    let lagging = cluster.add_to_pool("side").unwrap();
    cluster.settle().await.unwrap();
    let client = cluster.client();
    let views = |suffix, pool| {
        format!(
            "CREATE MATERIALIZED VIEW last{suffix} WITH (pool = '{pool}') AS SELECT id, n FROM k WHERE n >= 0;
             CREATE MATERIALIZED VIEW costly{suffix} WITH (pool = '{pool}') AS SELECT max(md5(repeat(n::text, 5000000))) FROM k;"
        )
    };
    let schema = "CREATE TABLE k (id INT PRIMARY KEY, n INT); INSERT INTO k VALUES (1, 0);";
    client.sql(&format!("{schema} {} {}", views("", "default"), views("_aside", "side"))).await.unwrap();
    cluster.kill(&lagging).unwrap();
    let mut acknowledged = 0;
    for seq in 1..=BATCHES {
        let batch = Batch::new("k", Format::Csv, format!("id,n\n1,{seq}\n"));
        acknowledged = client.ingest("p", seq, &batch, PATIENCE).await.unwrap().epoch;
    }
    succeeds(freshet("backup --store store --to backup").current_dir(&directory));
    let nodes = cluster.kill_all();
    std::fs::remove_dir_all(directory.path().join("store")).unwrap();
    succeeds(freshet("restore --from backup --store store").current_dir(&directory));
    nodes.iter().chain([&lagging]).for_each(|name| cluster.restart(name).unwrap());

    let query = async |text: String, min_epoch| {
        let is_answered = async || {
            let answer = client.select(&text, min_epoch).await;
            answer.inspect(|answer| assert_eq!(answer.rows, [[json!(BATCHES)]], "{text}")).is_ok()
        };
        until("an answer", is_answered).await;
    };
    let follow = async |mut subscription: Subscription| loop {
        let message: Value = serde_json::from_str(subscription.next_json().await.unwrap().get()).unwrap();
        if let Some(views) = message["views"].as_object().filter(|_| message["type"] == "snapshot") {
            break assert_eq!(views.values().next().unwrap()["rows"], json!([[1, BATCHES]]));
        }
    };
    let read = async |view: &str| {
        let none: &[&str] = &[];
        tokio::join!(
            query(format!("SELECT max(n) FROM {view}"), 0),
            query(format!("SELECT max(n) FROM {view}"), acknowledged),
            query(format!("SELECT n FROM {view} WHERE id = 1"), 0),
            follow(Subscription::new(client.clone(), &[view])),
            follow(Subscription::new(client.clone(), &[view]).after(Some(acknowledged))),
            follow(Subscription::new(client.clone(), none).query("q", &format!("SELECT * FROM {view} WHERE id = 1"))),
        )
    };
    let ready = async {
        let url = client.gateways()[0].join("/readyz").unwrap();
        until("it is ready", async || reqwest::get(url.clone()).await.is_ok_and(|it| it.status() == 200)).await;
        assert!(client.status().await.unwrap().visible_epoch > acknowledged, "it is ready before it has results");
    };
    until("the gateway listens", async || client.status().await.is_ok()).await;
    tokio::join!(read("last"), read("last_aside"), query("SELECT n FROM k WHERE id = 1".into(), 0), ready);
}

#[tokio::test(flavor = "multi_thread")]
async fn long_outage_overtakes_restored_cluster() {
    let (directory, cluster) = cluster(|layout| layout).await;
    let (original, views, far_ahead) = (cluster.client(), ["totals".into()], Some(1 << 52));
    original.sql(SCHEMA).await.unwrap();
    let soon = original.status().await.unwrap().sealed_epoch + 100;
    assert!(original.fetch(&views, Some(soon), Duration::from_millis(100)).await.unwrap().is_empty());
    let foreign = original.fetch(&views, Some(soon + 1_000_000), PATIENCE).await.unwrap();
    assert!(matches!(foreign[..], [Message::Snapshot { .. }, ..]), "{foreign:?}");
    for arguments in ["backup --store store --to backup", "restore --from backup --store new"] {
        succeeds(freshet(arguments).current_dir(&directory));
    }
    let second = start_beside(directory.path(), directory.path().join("new").to_str().unwrap(), &[]).await;
    let resumed = second.client().fetch(&views, far_ahead, PATIENCE).await.unwrap();
    assert!(matches!(resumed[..], [Message::Snapshot { .. }, ..]), "{resumed:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_made_by_hand_is_restored_and_nothing_is_overwritten() {
    let environment = vec![("FRESHET_CHECKPOINT_INTERVAL".into(), "1000s".into())];
    let (directory, mut cluster) = cluster(|layout| Layout { environment, ..layout }).await;
    cluster.client().sql(SCHEMA).await.unwrap();
    cluster.client().ingest("p", 1, &batch(1), PATIENCE).await.unwrap();
    cluster.kill_all();
    let in_directory = |arguments: &str| {
        let mut command = freshet(arguments);
        command.current_dir(&directory);
        command
    };
    succeeds(std::process::Command::new("cp").args(["-r", "store", "copy"]).current_dir(&directory));
    for (arguments, complaint) in [
        ("restore --from copy --store store", "in use"),
        ("backup --store copy --to store", "in use"),
        ("backup --store store --to logs", "not Freshet's"),
        ("restore --from nowhere --store new", "neither"),
    ] {
        assert!(fails(&mut in_directory(arguments)).contains(complaint), "{arguments}");
    }
    succeeds(&mut in_directory("restore --from copy --store new"));
    let second = start_beside(directory.path(), directory.path().join("new").to_str().unwrap(), &[]).await;
    assert_eq!(whole_batches(&second.client(), "totals", 0).await, 1);

    std::fs::remove_dir_all(directory.path().join("copy/segments")).unwrap();
    assert!(fails(&mut in_directory("backup --store copy --to incomplete")).contains("segments/"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_or_incomplete_backup_is_refused_before_anything_is_written() {
    let (directory, mut cluster) = cluster(|layout| Layout { workers: 1, ..layout }).await;
    let client = cluster.client();
    client.sql(SCHEMA).await.unwrap();
    let sent = client.ingest("p", 1, &batch(1), PATIENCE).await.unwrap().epoch;
    until("a checkpoint", async || client.status().await.unwrap().checkpoint_epoch >= sent).await;
    cluster.kill_all();
    let path = |name: &str| directory.path().join(name);
    let back_up = || freshet("backup --store store --to backup");
    let restore = || freshet("restore --from backup --store new");
    succeeds(back_up().current_dir(&directory));

    let folders = ["segments", "catalogs", "state", "snapshots"].map(|name| path("backup").join(name));
    let files = folders.iter().flat_map(|folder| std::fs::read_dir(folder).unwrap());
    for file in files.map(|file| file.unwrap().path()).collect::<Vec<_>>() {
        let (name, sound) = (file.file_name().unwrap().to_str().unwrap(), std::fs::read(&file).unwrap());
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        for damaged in [&flipped, &sound[..sound.len() - 1]] {
            std::fs::write(&file, damaged).unwrap();
            let complaint = fails(restore().current_dir(&directory));
            assert!(complaint.contains(name) && complaint.contains("damaged"), "{complaint}");
        }
        std::fs::remove_file(&file).unwrap();
        fails(restore().current_dir(&directory));
        assert!(!path("new").exists());

        std::fs::write(&file, flipped).unwrap();
        succeeds(back_up().current_dir(&directory));
        assert_eq!(std::fs::read(&file).unwrap(), sound, "{name}");
    }

    // Damage in the original does not get into a backup.
    for file in std::fs::read_dir(path("store/segments")).unwrap() {
        std::fs::write(file.unwrap().path(), "overwritten").unwrap();
    }
    assert!(fails(freshet("backup --store store --to other").current_dir(&directory)).contains("damaged"));
    succeeds(restore().current_dir(&directory));
    let second = start_beside(directory.path(), path("new").to_str().unwrap(), &[]).await;
    assert_eq!(whole_batches(&second.client(), "totals", 0).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_passes_shortened_log_as_whole() {
    let (directory, mut cluster) = cluster(|layout| Layout { workers: 1, ..layout }).await;
    let list = |folder| Vec::from_iter(directory.path().join(folder).read_dir().unwrap().map(|it| it.unwrap().path()));
    cluster.client().sql(SCHEMA).await.unwrap();
    succeeds(freshet("backup --store store --to backup").current_dir(&directory));
    let last_kept = list("store/log").into_iter().max().unwrap();
    for table in ["a", "b", "c", "d"] {
        cluster.client().sql(&format!("CREATE TABLE {table} (n INT)")).await.unwrap();
    }
    cluster.kill_all();
    list("store/log").iter().filter(|entry| **entry > last_kept).for_each(|it| std::fs::remove_file(it).unwrap());
    for to in ["backup", "other"] {
        let refusal = fails(freshet("backup --store store --to").arg(to).current_dir(&directory));
        assert!(refusal.contains("log/") && refusal.contains("is missing"), "{refusal}");
    }

    // An interrupted backup leaves such young objects too, and is still whole.
    for object in list("store/catalogs") {
        std::fs::copy(&object, directory.path().join("backup/catalogs").join(object.file_name().unwrap())).unwrap();
    }
    succeeds(freshet("backup --store backup --to second").current_dir(&directory));
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_under_snapshots_wedges_coordinator() {
    let s3 = S3::start();
    let environment = s3.environment().map(|(name, value)| (name.to_owned(), value)).collect();
    let (_logs, mut cluster) =
        cluster(|layout| Layout { store: S3::STORE.into(), workers: 1, environment, ..layout }).await;
    let epoch = cluster.client().sql(SCHEMA).await.unwrap().epoch;
    for folder in ["log", "state", "snapshots"] {
        succeeds(freshet(&format!("backup --store {0} --to {0}/{folder}/weekly", S3::STORE)).envs(s3.environment()));
    }
    cluster.kill_all().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.settle().await.unwrap();
    assert_eq!(cluster.client().select("SELECT name FROM k", epoch).await.unwrap().rows, [["kept"]]);
}
