//! State many times the workers' memory gives exact answers, whatever happens to their local disks.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use freshet_client::{Batch, Format, Producer, Status};
use freshet_launch::{Cluster, Layout, Role};
use serde_json::json;
use tempfile::TempDir;

use crate::support::{cluster, eventually, freshet, succeeds, until_rows};

const MEMORY: u64 = 32 << 20;
const ROWS_A_BATCH: u64 = 2000;
const VIEWS: &str = "
    CREATE TABLE items (id BIGINT PRIMARY KEY, price BIGINT, label TEXT);
    CREATE TABLE sales (item BIGINT, note TEXT);
    CREATE MATERIALIZED VIEW sold AS SELECT item, note, price FROM sales JOIN items ON item = id;
    CREATE MATERIALIZED VIEW revenue AS SELECT count(*), sum(price), count(DISTINCT note) AS notes FROM sold";

/// Sells each item once, and keeps repricing old ones, so that old state is read all the time.
struct Shop {
    producer: Producer,
    prices: Vec<u64>,
}

/// Text that does not compress.
fn noise(seed: u64) -> String {
    let mix = |x: u64| (x ^ x >> 29).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (0..16).map(|word| format!("{:016x}", mix(mix(mix(seed * 16 + word))))).collect()
}

impl Shop {
    async fn open(cluster: &Cluster) -> Shop {
        cluster.client().sql(VIEWS).await.unwrap();
        Shop { producer: Producer::new(cluster.client(), "shop"), prices: Vec::new() }
    }

    async fn trade(&mut self, batches: u64) {
        for _ in 0..batches {
            let old = self.prices.len() as u64;
            let new = old..old + ROWS_A_BATCH;
            self.prices.resize(new.end as usize, 0);
            let repriced = (0..old.min(ROWS_A_BATCH / 10)).map(|turn| (turn * 7919 + old / 3) % old);
            let mut items = String::from("id,price,label\n");
            for id in new.clone().chain(repriced) {
                self.prices[id as usize] += id % 7 + 1;
                items += &format!("{id},{},{}\n", self.prices[id as usize], noise(id));
            }
            let sales: String = new.map(|id| format!("{id},{}\n", noise(id << 20))).collect();
            self.producer.send(&Batch::new("items", Format::Csv, items)).await.unwrap();
            self.producer.send(&Batch::new("sales", Format::Csv, format!("item,note\n{sales}"))).await.unwrap();
        }
    }

    async fn check(&self, cluster: &Cluster) {
        let (count, revenue) = (self.prices.len(), self.prices.iter().sum::<u64>());
        until_rows(cluster, "SELECT count, sum::BIGINT, notes FROM revenue", json!([[count, revenue, count]])).await;
    }
}

async fn spilling_cluster(cache: &Path, workers: usize, flags: &[&str]) -> (TempDir, Cluster) {
    let usual = [format!("--memory={MEMORY}"), format!("--cache={}", cache.display())];
    let worker_flags = usual.into_iter().chain(flags.iter().map(|flag| flag.to_string())).collect();
    cluster(|layout| Layout { workers, worker_flags, ..layout }).await
}

fn cached_files(cache: &Path) -> Vec<PathBuf> {
    let entries = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    entries(cache).flat_map(|cluster| entries(&cluster)).collect()
}

async fn until_status(cluster: &Cluster, what: &str, holds: impl Fn(&Status) -> bool) {
    let began = Instant::now();
    loop {
        let status = cluster.client().status().await;
        if status.as_ref().is_ok_and(&holds) {
            return;
        }
        assert!(began.elapsed() < Duration::from_secs(90), "gave up waiting until {what}: {status:?}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_exact_through_crashes_moves_and_bad_disks() {
    trade_through_faults(&[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_as_exact_past_the_page_cache() {
    match freshet_worker::DiskCache::check_direct_io() {
        Ok(()) => trade_through_faults(&["--direct-io"]).await,
        Err(error) => eprintln!("skipped: {error}"),
    }
}

async fn trade_through_faults(worker_flags: &[&str]) {
    let cache = tempfile::tempdir().unwrap();
    let (_directory, mut cluster) = spilling_cluster(cache.path(), 2, worker_flags).await;
    let mut shop = Shop::open(&cluster).await;
    shop.trade(100).await;
    shop.check(&cluster).await;
    until_status(&cluster, "most state is on disk", |status| {
        status.workers.iter().all(|it| {
            it.state_bytes > 3 * MEMORY && it.resident_bytes < MEMORY && it.disk_bytes.min(it.stored_bytes) > MEMORY
        })
    })
    .await;

    for path in cached_files(cache.path()) {
        if let Ok(file) = fs::File::options().write(true).open(path) {
            for offset in (0..file.metadata().unwrap().len()).step_by(3001) {
                file.write_all_at(b"rot", offset).unwrap();
            }
        }
    }
    shop.trade(5).await;
    shop.check(&cluster).await;

    cluster.add(Role::Worker).unwrap();
    shop.trade(5).await;
    cluster.settle().await.unwrap();
    _ = fs::remove_dir_all(cache.path());
    cluster.kill("w1").unwrap();
    shop.trade(5).await;
    shop.check(&cluster).await;

    for keeps_disks in [true, false] {
        let nodes = cluster.kill_all();
        if !keeps_disks {
            fs::remove_dir_all(cache.path()).unwrap();
        }
        nodes.iter().for_each(|node| cluster.restart(node).unwrap());
        shop.trade(2).await;
        shop.check(&cluster).await;
    }

    // A backfill and a snapshot read everything.
    let (count, revenue) = (shop.prices.len(), shop.prices.iter().sum::<u64>());
    cluster.client().sql("CREATE MATERIALIZED VIEW late AS SELECT sum(price)::BIGINT FROM items").await.unwrap();
    until_rows(&cluster, "SELECT * FROM late", json!([[revenue]])).await;
    until_rows(&cluster, "SELECT count(*), sum(price)::BIGINT FROM sold", json!([[count, revenue]])).await;

    cluster.client().sql("DROP TABLE items CASCADE; DROP TABLE sales CASCADE").await.unwrap();
    until_status(&cluster, "the space is given back", |status| {
        // A vnode's chain is not rewritten for less than 8 KiB of waste.
        status.workers.iter().all(|it| it.disk_bytes == 0 && it.stored_bytes < u64::from(it.vnodes) * 10 * 1024)
    })
    .await;
}

/// A read of many pages once kept all later undo records in memory for 20 s after its end. That filled the memory, and
/// the largest view was stopped for it.
#[tokio::test(flavor = "multi_thread")]
async fn reading_a_large_view_stops_no_view() {
    let cache = tempfile::tempdir().unwrap();
    let (_directory, cluster) = spilling_cluster(cache.path(), 1, &[]).await;
    let mut shop = Shop::open(&cluster).await;
    shop.trade(10).await;
    shop.check(&cluster).await;
    until_rows(&cluster, "SELECT count(note) FROM sold", json!([[shop.prices.len()]])).await;
    shop.trade(20).await;
    shop.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_has_the_state_that_is_on_disk() {
    let cache = tempfile::tempdir().unwrap();
    let (directory, original) = spilling_cluster(cache.path(), 2, &[]).await;
    let (store, worker_flags) = (&original.layout().store, original.layout().worker_flags.clone());
    let [backup, restored] = ["backup", "restored"].map(|name| directory.path().join(name).display().to_string());
    let mut shop = Shop::open(&original).await;
    for _ in 0..4 {
        shop.trade(10).await;
        succeeds(&mut freshet(&format!("backup --store {store} --to {backup}")));
    }
    assert!(!cached_files(cache.path()).is_empty());
    succeeds(&mut freshet(&format!("restore --from {backup} --store {restored}")));

    // It runs beside the original, with the same --cache.
    let (_directory, copy) = cluster(|layout| Layout { store: restored, workers: 3, worker_flags, ..layout }).await;
    shop.check(&original).await;
    shop.producer = Producer::new(copy.client(), "another shop");
    shop.trade(2).await;
    shop.check(&copy).await;
    let (count, revenue) = (shop.prices.len(), shop.prices.iter().sum::<u64>());
    until_rows(&copy, "SELECT count(*), sum(price)::BIGINT FROM sold", json!([[count, revenue]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_cache_holds_producers_back_and_says_why() {
    let cache = tempfile::tempdir().unwrap();
    let (_directory, mut cluster) = spilling_cluster(cache.path(), 1, &["--cache-size=40MiB"]).await;
    let mut shop = Shop::open(&cluster).await;
    let client = cluster.client();
    let relieve = async {
        let is_full = |status: &Status| status.bottleneck.as_ref().is_some_and(|why| why.starts_with("disk: w1"));
        until_status(&cluster, "the disk is blamed", is_full).await;
        assert!(client.status().await.unwrap().workers[0].disk_bytes <= 41 << 20);
        for _ in 0..5 {
            cluster.add(Role::Worker).unwrap();
        }
    };
    tokio::join!(shop.trade(35), relieve);
    shop.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_disk_is_named_and_does_not_count_as_full() {
    let directory = tempfile::tempdir().unwrap();
    let cache = directory.path().join("cache");
    // Nothing can be made under it, as on a device that has gone.
    fs::write(&cache, "").unwrap();
    let (_directory, cluster) = spilling_cluster(&cache, 1, &[]).await;
    let mut shop = Shop::open(&cluster).await;
    shop.trade(12).await;
    crate::support::until_problem(&cluster, &["w1 can't write under --cache"]).await;
    shop.trade(1).await;
    shop.check(&cluster).await;

    fs::remove_file(&cache).unwrap();
    until_status(&cluster, "the disk is used", |it| it.problems.is_empty() && it.workers[0].disk_bytes > 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_node_removes_the_files_of_stopped_clusters_only() {
    let cache = tempfile::tempdir().unwrap();
    fs::write(cache.path().join("notes"), "not ours").unwrap();
    let (_directory, mut first) = spilling_cluster(cache.path(), 1, &[]).await;
    Shop::open(&first).await.trade(15).await;
    let file = eventually("a run is on the disk", || cached_files(cache.path()).pop());
    let folder = file.parent().unwrap();
    spilling_cluster(cache.path(), 1, &[]).await;
    assert!(folder.exists());
    first.kill_all();
    spilling_cluster(cache.path(), 1, &[]).await;
    assert!(!folder.exists() && cache.path().join("notes").exists());
}
