use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::gateway::{TableRules, TeamRules};
use freshet_protocol::kept::{Forgetful, Resumed};
use freshet_protocol::results::Failure;
use freshet_protocol::status::Coverage;
use freshet_protocol::stop::StoppedTable;
use freshet_protocol::team::Replica;
use freshet_protocol::work::{Input, Operation, Slice, Work};
use freshet_protocol::{
    CatalogRef, CatalogVersion, Epoch, Extent, Generation, Kind, ObjectKey, TableId, TeamId, Term, Timestamp, ViewId,
};
use freshet_store::{Block, Found, Identity, LeaderHint};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::time::{Instant, sleep, timeout};

use super::*;
use crate::Config;
use crate::leader::Leader;
use crate::seal::Builder;

mod authors;
mod backlogs;
mod leaps;
mod leases;
mod merges;

const TABLE: TableId = TableId(1);
const ORPHAN_EPOCHS: u64 = 8;

/// A leader that writes the entries that a test asks for. Its epochs are a second apart.
struct Writer {
    log: Log,
    ledger: Ledger,
    nonce: u64,
    retention: Option<Duration>,
}

impl Writer {
    async fn over(store: Store) -> Writer {
        let log = Log::new(store, 4);
        Writer { ledger: log.load().await.unwrap(), nonce: log.store.nonce(), log, retention: None }
    }

    async fn at(path: &Path) -> Writer {
        Writer::over(Store::open(text(path)).await.unwrap()).await
    }

    fn entry(&self, records: Vec<Record>) -> Entry {
        Entry { term: Term(1), leader: "c".into(), nonce: self.nonce, follows: self.ledger.last_nonce, records }
    }

    async fn append(&mut self, records: Vec<Record>) -> Result<(), StoreError> {
        let entry = self.entry(records);
        assert!(self.log.append(self.ledger.position(), &entry).await?);
        self.ledger.apply(&entry);
        Ok(())
    }

    async fn segment(&self, born: Epoch) -> Extent {
        let mut segment = self.log.store.object(Kind::Segment, born);
        let extent = segment.push(Block::pack(b"a row"));
        self.log.store.put(segment).await;
        extent
    }

    /// The next epoch, with the row at this extent.
    fn next_seal(&self, extent: Extent) -> Seal {
        let (epoch, catalog) = (self.ledger.sealed().epoch.next(), self.ledger.sealed().catalog);
        let (slice, built) = (Slice::new(extent, 1, 0), CatalogVersion(0));
        let inputs = vec![Input {
            table: TABLE,
            operation: Operation::Insert,
            slice,
            position: 0,
            watermark: None,
            replayed: None,
        }];
        let time = Timestamp(0) + Duration::from_secs(epoch.0);
        let work = Work { epoch, time, catalog, inputs, built, ..Work::default() };
        let retention = self.retention;
        let rules = TableRules {
            id: TABLE,
            retention,
            altered: built,
            watermark_delay: None,
            watermark_idle: None,
            resumed: built,
            holds_errors: false,
            has_expiry: false,
            history: None,
        };
        let (sequences, newest, resuming) = Default::default();
        let (work, tables) = (Arc::new(work), Some(vec![rules]));
        Seal {
            late: Vec::new(),
            late_batches: Vec::new(),
            work,
            sequences,
            hashes: Vec::new(),
            newest,
            ahead: Vec::new(),
            written: Vec::new(),
            tables,
            teams: None,
            builds: Default::default(),
            resuming,
            window: 0,
            ahead_by: Duration::ZERO,
        }
    }

    /// Seals so many epochs of one segment each, and logs a checkpoint of the last.
    async fn seal(&mut self, epochs: u64) -> BTreeSet<ObjectKey> {
        let mut keys = BTreeSet::new();
        for _ in 0..epochs {
            let extent = self.segment(self.ledger.sealed().epoch).await;
            keys.insert(extent.object);
            self.append(vec![Record::Seal(self.next_seal(extent))]).await.unwrap();
        }
        let checkpoint = Checkpoint { epoch: self.ledger.sealed().epoch, ..Checkpoint::default() };
        let record = Record::Replica(Replica::default(), ReplicaRecord::Checkpoint(checkpoint.into()));
        self.append(vec![record]).await.unwrap();
        keys
    }

    async fn write_page(&self) -> PageRef {
        write_page(&self.log.store, &self.ledger, 1).await.unwrap()
    }

    async fn page(&mut self) {
        self.append(vec![Record::Paged(self.write_page().await)]).await.unwrap();
    }

    async fn segments(&self) -> BTreeSet<ObjectKey> {
        self.log.store.list_objects(Kind::Segment).await.into_iter().collect()
    }
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

async fn back_up(from: &str, to: &str) -> Result<Copied, BackupError> {
    let cache = Path::new(from).with_extension("cache");
    super::back_up(from, to, |_| cache).await
}

fn in_memory() -> Store {
    Store::over(Arc::new(InMemory::new()), 0)
}

fn config() -> Config {
    Config::new("c".into(), "c".into())
}

/// A handle with the identity of the store at `path` that writes there whatever becomes of it, as one to a bucket does.
async fn unguarded(path: &Path) -> Store {
    Found::at(text(path)).await.unwrap().store
}

#[tokio::test]
async fn store_stall_doubles_rows() {
    let mut writer = Writer::over(in_memory()).await;
    writer.seal(3).await;
    let first = writer.write_page().await;
    writer.seal(2).await;
    // The entry that names the first page is stalled while the next page is written.
    let overlapping = writer.write_page().await;
    writer.append(vec![Record::Paged(first)]).await.unwrap();
    for (page, is_logged) in [(overlapping, false), (writer.write_page().await, true)] {
        let mut leader = Leader::new(config(), Instant::now(), writer.ledger.clone(), 0);
        leader.page_written(page);
        let records = leader.propose(Instant::now(), Timestamp(0)).map(|entry| entry.records).unwrap_or_default();
        assert_eq!(records.iter().any(|record| matches!(record, Record::Paged(_))), is_logged);
    }
}

#[tokio::test]
async fn missing_log_is_not_noticed() {
    for has_snapshot in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let mut writer = Writer::at(folder.path()).await;
        writer.seal(5).await;
        match has_snapshot {
            true => writer.log.compact(&writer.ledger).await,
            false => {
                writer
                    .log
                    .store
                    .set_leader(&LeaderHint { term: Term(1), name: "c".into(), address: "c".into(), nonce: 0 })
                    .await
            }
        }
        writer.seal(1).await;
        assert_eq!(writer.log.load().await.unwrap(), writer.ledger);
        fs::remove_dir_all(folder.path().join(ENTRIES)).unwrap();
        assert!(matches!(writer.log.load().await, Err(StoreError::Missing(path)) if path.starts_with("log/")));
    }
}

#[tokio::test]
async fn a_log_that_ends_before_a_checkpoint_is_not_continued() {
    let mut writer = Writer::over(in_memory()).await;
    writer.seal(3).await;
    let store = &writer.log.store;
    store.put(store.object(Kind::State, writer.ledger.sealed().epoch.next())).await;
    assert_eq!(writer.log.load_to_continue().await.unwrap(), writer.ledger);
    store.delete((2..writer.ledger.next_entry).map(|number| path(ENTRIES, number)).collect()).await;
    assert_eq!(writer.log.load_to_continue().await, Err(StoreError::Missing(path(ENTRIES, 2))));
}

#[tokio::test]
async fn a_log_does_not_go_on_in_an_older_copy() {
    let mut writer = Writer::over(in_memory()).await;
    writer.seal(3).await;
    let last = writer.ledger.next_entry - 1;
    writer.log.store.delete(vec![path(ENTRIES, last)]).await;
    let mut fork = Writer { nonce: !writer.nonce, ..Writer::over(writer.log.store.clone()).await };
    for has_forked in [false, true] {
        if has_forked {
            fork.append(Vec::new()).await.unwrap();
        }
        assert!(matches!(writer.log.follow(&mut writer.ledger.clone()).await, Err(StoreError::Replaced(_))));
        assert!(matches!(writer.append(Vec::new()).await, Err(StoreError::Replaced(_))));
    }
    // Nor does the copy's own history take in the entry that those attempts left.
    assert!(matches!(fork.log.follow(&mut fork.ledger).await, Err(StoreError::Damaged { .. })));
}

#[tokio::test]
async fn old_leader_deletes_new_cluster() {
    let folder = tempfile::tempdir().unwrap();
    Store::open(text(folder.path())).await.unwrap();
    let mut old = Writer::over(unguarded(folder.path()).await).await;
    old.seal(2 * ORPHAN_EPOCHS).await;
    fs::remove_dir_all(folder.path()).unwrap();
    let mut new = Writer::at(folder.path()).await;
    let acknowledged = new.seal(2).await;

    // An orphan gives it something to delete.
    old.segment(Epoch(0)).await;
    let mut collector = Collector::new(old.log.clone(), ORPHAN_EPOCHS);
    collector.collect(&old.ledger).await.unwrap();
    assert!(matches!(collector.delete_garbage(&old.ledger).await, Err(StoreError::Replaced(_))));
    assert!(matches!(old.append(Vec::new()).await, Err(StoreError::Replaced(_))));
    assert_eq!(new.segments().await, acknowledged);
}

#[tokio::test]
async fn old_leader_wedges_restored_store() {
    let folder = tempfile::tempdir().unwrap();
    let [store, backup] = ["store", "backup"].map(|name| folder.path().join(name));
    Store::open(text(&store)).await.unwrap();
    let mut old = Writer::over(unguarded(&store).await).await;
    let acknowledged = old.seal(2).await;
    back_up(text(&store), text(&backup)).await.unwrap();
    fs::remove_dir_all(&store).unwrap();
    restore(text(&backup), text(&store), Timestamp(0)).await.unwrap();

    // These requests were on their way already, so no check can stop them.
    for number in 0..10 {
        old.log.store.set(&path(ENTRIES, number), &"a late entry").await;
    }
    old.log.store.delete(acknowledged.iter().map(ObjectKey::to_string).collect()).await;

    let mut new = Writer::at(&store).await;
    assert_eq!(new.segments().await, acknowledged);
    new.seal(10).await;
    assert_eq!(new.log.load().await.unwrap(), new.ledger);
}

#[tokio::test]
async fn second_restore_overwrites_cluster() {
    let folder = tempfile::tempdir().unwrap();
    let [store, backup, restored] = ["store", "backup", "restored"].map(|name| folder.path().join(name));
    Writer::at(&store).await.seal(20).await;
    back_up(text(&store), text(&backup)).await.unwrap();

    // The first restore gets no further turn once it has begun to copy.
    let mut first = pin!(restore(text(&backup), text(&restored), Timestamp(1_000)));
    while !restored.join(Kind::Segment.folder()).exists() {
        assert!(futures::poll!(&mut first).is_pending());
        sleep(Duration::from_millis(1)).await;
    }
    restore(text(&backup), text(&restored), Timestamp(9_000_000)).await.unwrap();
    let mut writer = Writer::at(&restored).await;
    writer.seal(1).await;

    assert!(matches!(first.await, Err(BackupError::Overtaken(_))));
    let restarted = Writer::at(&restored).await;
    assert_eq!((restarted.log.store.secret(), restarted.ledger), (writer.log.store.secret(), writer.ledger));
}

#[tokio::test]
async fn a_store_that_has_lost_its_identity_can_be_restored() {
    let folder = tempfile::tempdir().unwrap();
    let [store, restored] = ["store", "restored"].map(|name| folder.path().join(name));
    let acknowledged = Writer::at(&store).await.seal(2).await;
    fs::remove_file(store.join("identity")).unwrap();
    assert!(matches!(Found::at(text(&store)).await.unwrap().identity, Some(Identity::Lost { .. })));
    restore(text(&store), text(&restored), Timestamp(0)).await.unwrap();
    assert_eq!(Writer::at(&restored).await.segments().await, acknowledged);
}

/// It also covers `backup_copies_damage`.
#[tokio::test]
async fn backup_keeps_truncated_copy() {
    let folder = tempfile::tempdir().unwrap();
    let [store, backup, restored] = ["store", "backup", "restored"].map(|name| folder.path().join(name));
    let mut writer = Writer::at(&store).await;
    let name = writer.seal(1).await.pop_first().map(|key| writer.log.store.stored_name(key)).unwrap();
    let sound = back_up(text(&store), text(&backup)).await.unwrap();
    fs::write(backup.join(&name), "").unwrap();
    assert_eq!(back_up(text(&store), text(&backup)).await.unwrap().damaged, 1);

    let name = writer.seal(1).await.pop_first().map(|key| writer.log.store.stored_name(key)).unwrap();
    fs::write(store.join(name), "not what was written").unwrap();
    assert!(matches!(back_up(text(&store), text(&backup)).await, Err(BackupError::Store(StoreError::Damaged { .. }))));
    assert_eq!(restore(text(&backup), text(&restored), Timestamp(0)).await.unwrap().epoch, sound.epoch);
}

#[tokio::test]
async fn a_gateway_of_a_restored_cluster_knows_no_epoch_before_the_backups_newest() {
    let mut writer = Writer::over(in_memory()).await;
    writer.seal(3).await;
    for restores in 0..3 {
        let extent = writer.segment(Epoch(0)).await;
        let seal =
            |writer: &mut Writer| writer.ledger.apply(&writer.entry(vec![Record::Seal(writer.next_seal(extent))]));
        seal(&mut writer);
        writer.ledger.begin_new_cluster(Timestamp(restores));
        let newest = writer.ledger.sealed().epoch;
        // A team may take longer to replay than the ledger keeps recent epochs for.
        for epochs in [0, 3000] {
            (0..epochs).for_each(|_| seal(&mut writer));
            assert_eq!(writer.ledger.known_epochs()[0].epoch, newest);
        }
    }
}

#[tokio::test]
async fn restored_epochs_by_clock() {
    let mut writer = Writer::over(in_memory()).await;
    writer.seal(1).await;
    let (now, hour) = (Timestamp(0) + Duration::from_secs(1_800_000_000), Duration::from_secs(3600));
    writer.ledger.begin_new_cluster(now + hour);
    let original = writer.ledger.sealed().epoch;
    let [one, other] = [now, now + hour / 2].map(|now| {
        let mut restored = writer.ledger.clone();
        restored.begin_new_cluster(now);
        restored.sealed().epoch
    });
    let epochs_in_a_year = 10 * 3600 * 24 * 365;
    assert!(one.min(other).0 > original.0 + epochs_in_a_year && one.0.abs_diff(other.0) > 1_000_000);
}

#[tokio::test]
async fn original_overtakes_restored_cluster() {
    let mut writer = Writer::over(in_memory()).await;
    writer.seal(1).await;
    let (now, mut original) = (Timestamp(1_800_000_000_000_000), writer.ledger.clone());
    original.begin_new_cluster(now);
    let mut copy = original.clone();
    copy.begin_new_cluster(now);
    for (ledger, start) in [(&mut copy, now), (&mut original, now + Duration::from_secs(10 * 24 * 3600))] {
        ledger.apply(&writer.entry(ledger.skip(start).into_iter().collect()));
    }
    let held = original.numbering.public(original.sealed().epoch.next());
    assert!(held < copy.numbering.public(copy.sealed().epoch.next()) && copy.numbering.epoch(held).is_err());
}

#[tokio::test]
async fn a_restore_leaves_a_gap_before_any_coordinator_starts() {
    let mut writer = Writer::over(in_memory()).await;
    writer.seal(1).await;
    let (now, mut original) = (writer.ledger.sealed().time, writer.ledger.clone());
    original.begin_new_cluster(now);
    let mut copy = original.clone();
    copy.begin_new_cluster(now);
    original.apply(&writer.entry(vec![original.skip(now + Duration::from_secs(10 * 24 * 3600)).unwrap()]));
    let held = original.numbering.public(original.sealed().epoch.next());
    assert!(held < copy.numbering.public(copy.sealed().epoch) && copy.numbering.epoch(held).is_err());
}

#[tokio::test]
async fn epochs_keep_their_original_numbers_through_restores() {
    let (mut writer, mut originals) = (Writer::over(in_memory()).await, Vec::new());
    let extent = writer.segment(Epoch(1)).await;
    for _ in 0..3 {
        for _ in 0..2 {
            let entry = writer.entry(vec![Record::Seal(writer.next_seal(extent))]);
            writer.ledger.apply(&entry);
            originals.push(writer.ledger.sealed().epoch);
        }
        writer.ledger.begin_new_cluster(Timestamp(0));
        let (ledger, works) = (&writer.ledger, writer.ledger.epochs.iter());
        assert_eq!(Vec::from_iter(works.clone().map(|work| work.original_epoch())), originals);
        assert_eq!(Vec::from_iter(works.map(|work| ledger.original_epoch(work.epoch))), originals);
    }
}

#[tokio::test]
async fn history_outgrows_coordinator() {
    const CANDIDATES: usize = 200;
    let mut writer = Writer::over(in_memory()).await;
    let mut kept = BTreeSet::new();
    for _ in 0..20 {
        kept.extend(writer.seal(50).await);
        writer.page().await;
    }
    let mut collector = Collector::new(writer.log.clone(), ORPHAN_EPOCHS);
    collector.candidates_max = CANDIDATES;
    // Gives the number of reads in the last round.
    let mut collect = async |writer: &Writer| {
        let mut reads = 0;
        for _ in 0..40 {
            let (before, reads_before) = (writer.segments().await.len(), writer.log.store.usage().store_reads);
            collector.collect(&writer.ledger).await.unwrap();
            reads = writer.log.store.usage().store_reads - reads_before;
            assert!(before - writer.segments().await.len() <= CANDIDATES, "it held more names than it may");
        }
        reads
    };
    for born in 0..300 {
        writer.segment(Epoch(born)).await;
    }
    assert!(collect(&writer).await < 10, "it reads pages again that it has judged");
    assert_eq!((&writer.segments().await ^ &kept).len(), 0);

    // An upload lands late, among segments that have been judged.
    writer.segment(Epoch(5)).await;
    collect(&writer).await;
    assert_eq!((&writer.segments().await ^ &kept).len(), 0);

    // Segments that were judged to be needed pass a retention, first many at once and then one by one.
    writer.retention = Some(Duration::from_secs(420));
    for _ in 0..3 {
        kept.extend(writer.seal(1).await);
        kept.retain(|key| key.born.0 + 420 >= writer.ledger.sealed().epoch.0);
        collect(&writer).await;
        assert_eq!((&writer.segments().await ^ &kept).len(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_listing_ends_retention() {
    let backend = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
    let mut writer = Writer::over(Store::over(backend.clone(), 0)).await;
    writer.seal(3).await;
    // Each listing takes as long as many orphans may live.
    backend.config_mut(|throttle| throttle.wait_list_per_call = Duration::from_secs(15));
    let config = Config { log_block_entries: 4, orphan_epochs: 2, ..config() };
    let (store, network) = (writer.log.store.clone(), freshet_net::Network::tcp(None, [0; 32]));
    let leading = crate::run(config, store, network, freshet_net::Clock::System, Store::usage, std::future::pending());
    timeout(Duration::from_secs(200), leading).await.unwrap_err();
    assert!(!writer.log.load().await.unwrap().pages.is_empty());
}

#[tokio::test]
async fn another_clusters_identity_destroys_nothing() {
    for has_snapshot in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let identity = folder.path().join("identity");
        Writer::at(folder.path()).await;
        let earlier = fs::read(&identity).unwrap();
        fs::remove_dir_all(folder.path()).unwrap();
        let mut owner = Writer::at(folder.path()).await;
        let acknowledged = owner.seal(5).await;
        if has_snapshot {
            owner.log.compact(&owner.ledger).await;
            owner.log.store.delete(vec![path(ENTRIES, 0)]).await;
        }
        let own = fs::read(&identity).unwrap();

        fs::write(&identity, earlier).unwrap();
        let intruder = Writer::at(folder.path()).await;
        assert!(matches!(intruder.log.load_to_continue().await, Err(StoreError::OtherIdentity(_))));
        let mut collector = Collector::new(intruder.log, ORPHAN_EPOCHS);
        collector.collect(&intruder.ledger).await.unwrap();
        collector.delete_garbage(&intruder.ledger).await.unwrap();
        fs::write(&identity, own).unwrap();
        assert_eq!(owner.segments().await, acknowledged);
    }
}

#[tokio::test]
async fn what_an_interrupted_restore_left_does_not_look_like_a_lost_log() {
    let folder = tempfile::tempdir().unwrap();
    let [store, restored] = ["store", "restored"].map(|name| folder.path().join(name));
    Writer::at(&store).await.seal(1).await;
    let attempt = Found::at(text(&restored)).await.unwrap();
    attempt.claim(Identity::of_new_restore(attempt.place.clone())).await.unwrap();
    attempt.store.put(attempt.store.object(Kind::State, Epoch(1 << 41))).await;
    restore(text(&store), text(&restored), Timestamp(0)).await.unwrap();
    Writer::at(&restored).await.log.load_to_continue().await.unwrap();
}

#[tokio::test]
async fn a_segment_that_was_staged_before_an_interruption_is_refused() {
    let mut writer = Writer::over(in_memory()).await;
    writer.seal(3).await;
    writer.append(vec![Record::Interrupted]).await.unwrap();
    writer.seal(1).await;
    let sealer = crate::seal::Sealer::new(&config(), Instant::now());
    let staged = |at| ObjectKey { kind: Kind::Segment, born: Epoch(at + ObjectKey::STAGED_EPOCHS), nonce: 0 };
    assert!(sealer.is_too_old(staged(3), &writer.ledger) && !sealer.is_too_old(staged(4), &writer.ledger));
}

#[tokio::test]
async fn unseen_copy_takes_batch() {
    let folder = tempfile::tempdir().unwrap();
    for mut writer in [Writer::over(in_memory()).await, Writer::at(folder.path()).await] {
        writer.seal(1).await;
        let elsewhere = |kind| {
            let mut object = writer.log.store.object(kind, Epoch(1));
            object.push(Block::pack(b"written to a copy"))
        };
        let (mut catalog, epoch) = (writer.next_seal(writer.segment(Epoch(1)).await), Epoch(2));
        Arc::make_mut(&mut catalog.work).catalog =
            CatalogRef { version: CatalogVersion(1), extent: Some(elsewhere(Kind::Catalog)), since: epoch };
        let checkpoint = Checkpoint { parts: vec![("w".into(), elsewhere(Kind::State))], ..Checkpoint::default() };
        for record in [
            Record::Seal(writer.next_seal(elsewhere(Kind::Segment))),
            Record::Seal(catalog),
            Record::Replica(Replica::default(), ReplicaRecord::Checkpoint(checkpoint.into())),
            Record::Paged(PageRef { extent: elsewhere(Kind::History), ..writer.write_page().await }),
        ] {
            assert!(matches!(writer.append(vec![record]).await, Err(StoreError::Replaced(_))));
            assert_eq!(writer.log.load().await.unwrap(), writer.ledger);
        }
    }
}

#[tokio::test]
async fn a_deposed_leader_does_not_blame_the_store_for_what_its_successor_collected() {
    let mut old = Writer::over(in_memory()).await;
    old.seal(1).await;
    let segment = old.segment(Epoch(1)).await;
    Writer::over(old.log.store.clone()).await.seal(1).await;
    old.log.store.delete(vec![segment.object.to_string()]).await;
    let entry = old.entry(vec![Record::Seal(old.next_seal(segment))]);
    assert_eq!(old.log.append(old.ledger.position(), &entry).await, Ok(false));
}

#[tokio::test(start_paused = true)]
async fn backup_to_full_disk_never_ends() {
    let folder = tempfile::tempdir().unwrap();
    let [store, backup, restored] = ["store", "backup", "restored"].map(|name| folder.path().join(name));
    let mut writer = Writer::at(&store).await;
    writer.append(Vec::new()).await.unwrap();
    back_up(text(&store), text(&backup)).await.unwrap();
    let attempt = Found::at(text(&restored)).await.unwrap();
    attempt.claim(Identity::of_new_restore(attempt.place.clone())).await.unwrap();
    writer.seal(1).await;
    // No segment can be written through a link that leads nowhere.
    let links = [&backup, &restored].map(|path| path.join(Kind::Segment.folder()));
    links.iter().for_each(|link| std::os::unix::fs::symlink("nowhere", link).unwrap());
    let attempts =
        async { join!(back_up(text(&store), text(&backup)), restore(text(&store), text(&restored), Timestamp(0))) };
    let outcomes = timeout(Duration::from_secs(100), attempts).await.expect("they give up");
    assert!(matches!(outcomes, (Err(BackupError::Failing { .. }), Err(BackupError::Failing { .. }))), "{outcomes:?}");

    fs::remove_file(&links[0]).unwrap();
    assert_eq!(back_up(text(&store), text(&backup)).await.unwrap().objects, 1);
}

#[tokio::test]
async fn coverage_outlives_its_views() {
    let mut writer = Writer { retention: Some(Duration::from_secs(60)), ..Writer::over(in_memory()).await };
    writer.seal(1).await;
    let coverage = |version| Coverage { version: CatalogVersion(version), table: TABLE, since: Epoch(1) };
    writer.ledger.coverage = (1..=3).map(coverage).collect();
    let rules = TeamRules {
        name: TeamId::first("side"),
        settings: Default::default(),
        views: Default::default(),
        versions: [CatalogVersion(2)].into(),
        ignored: Default::default(),
        starting_share: None,
        may_skip: false,
        owed_to_sinks: Default::default(),
        for_events: Default::default(),
        outlasting: Default::default(),
        replicates: false,
        forgetful: Vec::new(),
    };
    let seal = Seal { teams: Some(vec![rules]), ..writer.next_seal(writer.segment(Epoch(1)).await) };
    writer.append(vec![Record::Seal(seal)]).await.unwrap();
    assert_eq!(writer.ledger.coverage, [coverage(2)]);
}

#[tokio::test]
async fn retired_markers_fill_directory() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::at(directory.path()).await;
    let (stalled, entry) = (writer.ledger.position(), writer.entry(Vec::new()));
    for _ in 0..44 {
        writer.append(Vec::new()).await.unwrap();
        writer.log.compact(&writer.ledger).await;
    }
    assert_eq!([writer.log.numbers(RETIRED_ERAS).await, writer.log.numbers(RETIRED).await], [[0, 1], [8, 9]]);
    assert_eq!(writer.log.append(stalled, &entry).await, Ok(false));
    assert_eq!(writer.log.load().await.as_ref(), Ok(&writer.ledger));
}

/// The rules of a team that has only these views.
fn rules_with(team: &TeamId, forgetful: Vec<Forgetful>) -> TeamRules {
    TeamRules {
        name: team.clone(),
        settings: Default::default(),
        views: forgetful.iter().map(|view| view.view).collect(),
        versions: Default::default(),
        ignored: Default::default(),
        starting_share: None,
        may_skip: false,
        owed_to_sinks: Default::default(),
        for_events: Default::default(),
        outlasting: Default::default(),
        replicates: false,
        forgetful,
    }
}

/// A leader whose default team has one view over the table, which has a retention of two epochs.
struct Keeping(Writer);

impl Keeping {
    const VIEW: ViewId = ViewId(2);

    async fn new() -> Keeping {
        let mut it = Keeping(Writer { retention: Some(Duration::from_secs(2)), ..Writer::over(in_memory()).await });
        let tables = [(TABLE, CatalogVersion(0))].into();
        let view =
            Forgetful { view: Self::VIEW, origin: Self::VIEW, tables, logged: vec![TABLE], ..Forgetful::default() };
        it.set_views(vec![Forgetful { sources: vec![ViewId(1)], ..view }]).await;
        it
    }

    async fn set_views(&mut self, forgetful: Vec<Forgetful>) {
        let rules = rules_with(&TeamId::default(), forgetful);
        let extent = self.0.segment(self.0.ledger.sealed().epoch).await;
        let seal = Seal { teams: Some(vec![rules]), ..self.0.next_seal(extent) };
        self.0.append(vec![Record::Seal(seal)]).await.unwrap();
    }

    async fn record(&mut self, record: ReplicaRecord) {
        self.0.append(vec![Record::Replica(Replica::default(), record)]).await.unwrap();
    }

    /// Logs a checkpoint of the last epoch that has an object, and gives that.
    async fn save(&mut self) -> ObjectKey {
        let epoch = self.0.ledger.sealed().epoch;
        let mut object = self.0.log.store.object(Kind::State, epoch);
        let index = object.push(Block::of(&freshet_protocol::index::Index::default()));
        let (key, parts) = (index.object, vec![("w".into(), index)]);
        self.0.log.store.put(object).await;
        self.record(ReplicaRecord::Checkpoint(Checkpoint { epoch, parts, ..Checkpoint::default() }.into())).await;
        key
    }

    /// Lets all input so far pass its retention, and gives what the store must keep then.
    async fn live_later(&mut self) -> BTreeSet<ObjectKey> {
        self.0.seal(5).await;
        self.0.page().await;
        Collector::new(self.0.log.clone(), ORPHAN_EPOCHS).live(&self.0.ledger).await.unwrap()
    }
}

#[tokio::test]
async fn a_stopped_view_keeps_its_last_checkpoint_and_the_input_since_until_it_is_dropped() {
    let stop = |view| Members { stopped: vec![Failure::out_of_memory(view)], ..Members::default() };
    let (code, message, generation, version) = Default::default();
    let table = StoppedTable { table: TABLE, code, message, generation, version, resumed: Some(version) };
    for members in [stop(Keeping::VIEW), stop(ViewId(1)), Members { stopped_tables: vec![table], ..Members::default() }]
    {
        let mut it = Keeping::new().await;
        let before = it.0.seal(3).await;
        let checkpoint = it.save().await;
        assert_eq!(it.0.ledger.keep.iter().count(), 0);
        it.record(ReplicaRecord::Members(Members { generation: Generation(1), ..members }.into())).await;
        let mut kept = it.0.seal(3).await;
        kept.insert(checkpoint);
        let live = it.live_later().await;
        assert!(live.is_superset(&kept) && live.is_disjoint(&before));
        it.set_views(Vec::new()).await;
        assert!(it.live_later().await.is_disjoint(&kept));
    }
}

#[tokio::test]
async fn versions_are_kept_from_the_checkpoint_of_a_stopped_view_until_it_is_dropped() {
    let kept_since = |it: &Keeping| {
        let mut ledger = it.0.ledger.clone();
        ledger.tables.get_mut(&TABLE).unwrap().rules.history = Some(Duration::ZERO);
        ledger.kept_versions().0[&TABLE]
    };
    let mut it = Keeping::new().await;
    let extent = it.0.segment(Epoch(1)).await;
    it.save().await;
    it.0.append(vec![Record::Seal(it.0.next_seal(extent))]).await.unwrap();
    let saved = kept_since(&it);
    it.0.append(vec![Record::Seal(it.0.next_seal(extent))]).await.unwrap();
    assert!(kept_since(&it) == saved && saved < it.0.ledger.sealed().time);
    let stopped = vec![Failure::out_of_memory(Keeping::VIEW)];
    it.record(ReplicaRecord::Members(Members { generation: Generation(1), stopped, ..Members::default() }.into()))
        .await;
    it.save().await;
    assert_eq!(kept_since(&it), saved);
    it.set_views(Vec::new()).await;
    it.save().await;
    assert_eq!(kept_since(&it), it.0.ledger.sealed().time);
}

#[tokio::test]
async fn a_kept_checkpoint_stays_while_any_replica_has_yet_to_copy_from_it() {
    let mut it = Keeping::new().await;
    let checkpoint = it.save().await;
    let stopped = vec![Failure::out_of_memory(Keeping::VIEW)];
    it.record(ReplicaRecord::Members(Members { generation: Generation(1), stopped, ..Members::default() }.into()))
        .await;
    let kept = it.0.ledger.keep.iter().next().unwrap().id;
    let resumed = Resumed { views: [(Keeping::VIEW, kept)].into(), ..Resumed::default() };

    // The default team has saved the resumed view, and another team has not begun.
    let mut ledger = it.0.ledger.clone();
    let build = Builder::default().start(&ledger, CatalogRef::default(), Timestamp(0), &[], &[], &resumed);
    ledger.builds.insert(TeamId::first("side"), build);
    ledger.default_mut().checkpoint = Arc::default();
    ledger.team_rules[0].forgetful[0].view = ViewId(3);
    let collector = Collector::new(it.0.log.clone(), ORPHAN_EPOCHS);
    for is_building in [true, false] {
        ledger.builds.retain(|_, _| is_building);
        ledger.keep_unsaved_views(&ledger.saved_views());
        assert_eq!(collector.live(&ledger).await.unwrap().contains(&checkpoint), is_building);
    }
}

#[tokio::test]
async fn newer_snapshot_after_older_one_strands_readers() {
    let mut writer = Writer::over(in_memory()).await;
    let extent = writer.segment(Epoch(1)).await;
    let mut snapshots = Vec::new();
    for _ in 0..100 {
        writer.append(vec![Record::Seal(writer.next_seal(extent))]).await.unwrap();
        snapshots.push(writer.ledger.clone());
    }
    // The snapshots are put back one after another, a second apart.
    let (mut now, mut numbers) = (writer.ledger.sealed().time, Vec::new());
    for at in [50, 0, 99, 50] {
        now = now + Duration::from_secs(1);
        let mut ledger = snapshots[at].clone();
        ledger.apply(&writer.entry(ledger.skip(now).into_iter().collect()));
        numbers.push(ledger.numbering.public(ledger.sealed().epoch.next()).0);
    }
    assert!(numbers.is_sorted_by(|earlier, later| earlier + 1000 < *later), "{numbers:?}");
}
