//! Backups of a cluster that makes garbage faster than they copy.

use std::cell::Cell;
use std::convert::Infallible;

use super::*;
use crate::log::lease::LEASE_ROUNDS;

const RETENTION: Duration = Duration::from_secs(60);
/// What the store has without a backup: the retained segments, and two rounds' garbage.
const SEGMENTS_MAX: usize = 90;

/// That of a [`Writer`]'s log.
fn config() -> Config {
    Config { log_block_entries: 4, ..super::config() }
}

struct Churning {
    files: Arc<InMemory>,
    store: Store,
    newest: Cell<Epoch>,
    segments: Cell<usize>,
}

impl Churning {
    fn new() -> Churning {
        let files = Arc::new(InMemory::new());
        Churning { store: Store::over(files.clone(), 1), files, newest: Cell::default(), segments: Cell::default() }
    }

    /// Adds a segment each second, and collects as a leader does.
    async fn run(&self) -> Infallible {
        let mut writer = Writer { retention: Some(RETENTION), ..Writer::over(self.store.clone()).await };
        let mut collector = Collector::new(writer.log.clone(), ORPHAN_EPOCHS);
        self.store.set_leader(&LeaderHint { term: Term(1), name: "c".into(), address: "c".into(), nonce: 0 }).await;
        loop {
            writer.seal(config().collect_interval.as_secs()).await;
            writer.page().await;
            writer.log.compact(&writer.ledger).await;
            collector.collect(&writer.ledger).await.unwrap();
            self.newest.set(writer.ledger.sealed().epoch);
            self.segments.set(writer.segments().await.len());
            sleep(config().collect_interval).await;
        }
    }

    /// Runs the test once the store has its full size.
    async fn during(&self, test: impl Future<Output = ()>) {
        let test = async {
            sleep(2 * RETENTION + Duration::from_secs(1)).await;
            timeout(Duration::from_secs(36_000), test).await.expect("the backup ends");
        };
        tokio::select! {
            never = self.run() => match never {},
            () = test => {}
        }
    }

    async fn leases(&self) -> usize {
        self.store.list(ENTRIES).await.iter().filter(|name| name.starts_with("lease-")).count()
    }
}

fn with_slow_writes(files: Arc<InMemory>, seconds: u64) -> Store {
    let link = ThrottleConfig { wait_put_per_call: Duration::from_secs(seconds), ..ThrottleConfig::default() };
    Store::over(Arc::new(ThrottledStore::new(files as Arc<dyn object_store::ObjectStore>, link)), 2)
}

/// It takes less than half of what the cluster writes.
fn far_away() -> Store {
    with_slow_writes(Arc::default(), 20)
}

#[tokio::test(start_paused = true)]
async fn slow_backup_never_catches_up() {
    let cluster = Churning::new();
    let test = async {
        // One follows another without a break, and yet the garbage does not pile up.
        for _ in 0..5 {
            let (at_start, backup) = (cluster.newest.get(), far_away());
            assert_eq!(extend_backup(&config(), &cluster.store, &backup).await.unwrap().epoch, at_start);
            assert!(cluster.segments.get() <= 3 * SEGMENTS_MAX, "{} segments", cluster.segments.get());
            assert_eq!(cluster.leases().await, 0);
            assert_eq!(extend_backup(&config(), &backup, &in_memory()).await.unwrap().epoch, at_start);
        }
    };
    cluster.during(test).await;
}

#[tokio::test(start_paused = true)]
async fn slow_backup_never_reads_the_log() {
    let cluster = Churning::new();
    let test = async {
        // By the time that it has listed the entries, the first of them is gone.
        let link = ThrottleConfig { wait_list_per_entry: Duration::from_secs(2), ..ThrottleConfig::default() };
        let files = cluster.files.clone() as Arc<dyn object_store::ObjectStore>;
        let (slow, at_start) = (Store::over(Arc::new(ThrottledStore::new(files, link)), 2), cluster.newest.get());
        let backup = in_memory();
        let copied = extend_backup(&config(), &slow, &backup).await.unwrap();
        assert!(copied.epoch >= at_start);
        assert_eq!(extend_backup(&config(), &backup, &in_memory()).await.unwrap().epoch, copied.epoch);
    };
    cluster.during(test).await;
}

#[tokio::test(start_paused = true)]
async fn the_lease_of_a_backup_that_dies_ends() {
    let cluster = Churning::new();
    let test = async {
        timeout(2 * RETENTION, extend_backup(&config(), &cluster.store, &far_away())).await.unwrap_err();
        assert!(cluster.leases().await > 0 && cluster.segments.get() > SEGMENTS_MAX);
        sleep(config().collect_interval * (LEASE_ROUNDS + 2)).await;
        assert!(cluster.leases().await == 0 && cluster.segments.get() <= SEGMENTS_MAX);
    };
    cluster.during(test).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_can_not_write_its_lease_succeeds_if_it_is_fast_and_otherwise_says_why_not() {
    let cluster = Churning::new();
    let test = async {
        let unwritable = with_slow_writes(cluster.files.clone(), 1_000_000);
        extend_backup(&config(), &unwritable, &in_memory()).await.unwrap();
        let outcome = extend_backup(&config(), &unwritable, &far_away()).await;
        assert!(matches!(outcome, Err(BackupError::Outrun(_))), "{outcome:?}");
    };
    cluster.during(test).await;
}
