//! The stores that were recorded by killing a cluster, and what `freshet upgrade` does to them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use freshet_format2::identity::{Identity, LeaderHint, Place};
use freshet_import::{ImportError, Upgrade};
use freshet_launch::Layout;
use freshet_protocol::version::{self, Format};
use freshet_store::Block;
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use super::{FOLDER, steps, unpack};
use crate::s3::S3;
use crate::support::{fails, freshet, in_repository, succeeds};

/// An unpacked archive.
struct Killed(TempDir, Format);

impl Killed {
    /// Its store is a copy of the one that was recorded.
    fn copy(format: Format, name: &str) -> Killed {
        let it = Killed(unpack(&in_repository(FOLDER).join(format!("killed/format-{format}-{name}.tar.xz"))), format);
        if it.store().exists() {
            // The recorded port may be somebody else's here.
            it.move_leader("127.0.0.1:0");
        }
        it
    }

    /// Its store passes for the one that was recorded.
    fn original(format: Format, name: &str) -> Killed {
        let it = Killed::copy(format, name);
        let inode = it.store().metadata().unwrap().ino();
        it.move_home(Place::Directory { host: String::new(), path: String::new(), inode, created: None });
        it
    }

    fn upgraded(format: Format, name: &str) -> Killed {
        let it = Killed::original(format, name);
        assert!(succeeds(&mut it.freshet("upgrade --store store")).contains("is now in format"));
        it
    }

    fn move_leader(&self, address: &str) {
        let file = self.newest_in("leader");
        self.write(&file, &(LeaderHint { address: address.into(), ..self.read(&file) }, 0u64));
    }

    fn move_home(&self, home: Place) {
        let Identity::Cluster { id, secret, .. } = self.read("identity") else { panic!("it is not a cluster's store") };
        self.write("identity", &Identity::Cluster { id, secret, home });
    }

    fn store(&self) -> PathBuf {
        self.0.path().join("store")
    }

    /// `file` is a stored name, which may end with the cluster's id.
    fn read<T: DeserializeOwned>(&self, file: &str) -> T {
        let stored = fs::read(self.store().join(file)).unwrap().into();
        version::decode_in(self.1, &Block::unpack(&stored, file.split('.').next().unwrap(), 0).unwrap()).unwrap()
    }

    fn write(&self, file: &str, value: &impl Serialize) {
        let block = Block::pack(&postcard::to_stdvec(&(self.1, value)).unwrap());
        fs::write(self.store().join(file), block.place(file.split('.').next().unwrap(), 0)).unwrap();
    }

    /// The contents of each of the store's files.
    fn files(&self) -> BTreeMap<String, Vec<u8>> {
        let listed = succeeds(Command::new("find").args(["-type", "f", "-printf", "%P\n"]).current_dir(self.store()));
        listed.lines().map(|name| (name.to_owned(), fs::read(self.store().join(name)).unwrap())).collect()
    }

    fn newest_in(&self, folder: &str) -> String {
        self.files().into_keys().rfind(|name| name.starts_with(folder)).unwrap()
    }

    /// The stored name of the object in this folder whose number is so far behind that of the log's last entry.
    fn behind_log(&self, folder: &str, distance: u64) -> String {
        let last = self.newest_in("log/");
        let (number, cluster) = last["log/".len()..].split_once('.').unwrap();
        format!("{folder}/{:016}.{cluster}", number.parse::<u64>().unwrap() + distance)
    }

    /// Does what a leader does to show that it is alive. An entry without records is the same in all released formats.
    fn append_entry(&self) {
        let (term, leader, nonce) = self.read(&self.newest_in("log/"));
        let entry = freshet_format3::log::Entry { term, leader, nonce, follows: Some(nonce), records: Vec::new() };
        self.write(&self.behind_log("log", 1), &entry);
    }

    fn freshet(&self, arguments: &str) -> Command {
        let mut command = freshet(arguments);
        command.current_dir(&self.0).env("FRESHET_CACHE", "cache");
        command
    }

    async fn prepare(&self) -> Result<Option<Upgrade>, ImportError> {
        let cache = self.0.path().join("no-cache");
        Upgrade::prepare(self.store().to_str().unwrap(), &[], |_| cache).await
    }

    /// Has the cluster go on with more steps than were recorded.
    fn then(self, more: impl IntoIterator<Item = Value>) -> Killed {
        let file = self.0.path().join("steps.json");
        let mut steps: Vec<Value> = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
        steps.extend(more);
        fs::write(file, json!(steps).to_string()).unwrap();
        self
    }

    /// Runs a cluster on the store, with any caches that the killed one left, and checks all its answers.
    async fn goes_on(&self, workers: usize) {
        let text = |path: &Path| path.display().to_string();
        let environment = vec![("FRESHET_CACHE".to_owned(), text(&self.0.path().join("cache")))];
        steps::follow(self.0.path(), |layout| Layout { store: text(&self.store()), workers, environment, ..layout })
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn format_4_goes_on_with_every_operator() {
    Killed::upgraded(4, "harbor").goes_on(2).await;
}

/// Drops the views that cover the scans of the turns 1 to 3 of `depot.py`. Their kernel forgets those blocks, which are in the
/// index of format 4. Edits must then find all later scans, and no others.
fn forget_oldest_scans() -> Vec<Value> {
    let run = |sql: &str| json!({"do": "run", "sql": sql});
    let list = |prefix: &str| Vec::from_iter((0..5).map(|n| format!("{prefix}_{n}"))).join(", ");
    let panels = ["scans_name", "scans_hall", "scans_bay", "scans_rate"].map(list).join(", ");
    // These read the same columns, or else the kernel would index its facts anew. They join it with the next catalog.
    let rates = (0..5).map(|n| {
        format!(
            "CREATE MATERIALIZED VIEW rates_{n} AS SELECT rate, name, max(kilos * rate + hall + {n})
             FROM scans JOIN bays b ON b.id = bay JOIN halls h ON h.id = hall GROUP BY 1, 2;"
        )
    });
    let mut steps = vec![run(&String::from_iter(rates)), run("CREATE TABLE other (n INT)")];
    steps.push(run(&format!("DROP MATERIALIZED VIEW handled, detoured, {panels}")));
    for last_bay in [8, 1, 4] {
        let scans = (1..=6000).filter(|n| n * n % 9 <= last_bay && n % 37 > 2);
        let parcels = BTreeSet::from_iter(scans.flat_map(|n| (4..=6).map(move |turn| n + 3000 * turn)));
        let (name, sql) = (format!("up to {last_bay}"), "SELECT name, measure::text FROM later_scans");
        steps.extend([
            run(&format!("DELETE FROM bays; INSERT INTO bays (id, hall) SELECT generate_series(0, {last_bay}), 0")),
            run(&format!("UPDATE halls SET name = '{name}'")),
            json!({"do": "check", "sql": sql, "rows": [[name, parcels.len().to_string()]], "eventually": false}),
        ]);
    }
    steps
}

#[tokio::test(flavor = "multi_thread")]
async fn format_4_goes_on_with_its_teams_twins_forks_schemas_and_event_time() {
    Killed::upgraded(4, "depot").then(forget_oldest_scans()).goes_on(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_4_goes_on_with_its_sources_and_sinks() {
    Killed::upgraded(4, "sources").goes_on(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_4_goes_on_with_its_backfills() {
    Killed::upgraded(4, "unfinished").goes_on(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_4_goes_on_from_a_backup() {
    let it = Killed::copy(4, "harbor-backup");
    succeeds(&mut it.freshet("restore --from backup --store store"));
    it.goes_on(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_4_goes_on_from_within_an_epoch() {
    Killed::upgraded(4, "midway").goes_on(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outdated_view_is_read_only_once_it_has_been_built_again_or_accepted() {
    let it = Killed::original(4, "outdated");
    let before = it.files();
    for command in ["upgrade --store store", "restore --from store --store restored"] {
        let refusal = fails(&mut it.freshet(command));
        assert!(refusal.contains("\"lasting\" is a view") && refusal.matches("\n- ").count() == 1, "{refusal}");
    }
    assert!(it.files() == before);
    succeeds(&mut it.freshet("restore --from store --store restored --accept lasting"));
    succeeds(&mut it.freshet("upgrade --store store --accept lasting"));
    it.goes_on(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_3_goes_on_with_every_operator() {
    Killed::upgraded(3, "harbor").goes_on(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_3_goes_on_with_its_teams_twins_forks_schemas_and_event_time() {
    Killed::upgraded(3, "depot").goes_on(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_3_goes_on_with_its_sources_and_sinks() {
    Killed::upgraded(3, "sources").goes_on(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_3_goes_on_with_its_backfills() {
    Killed::upgraded(3, "unfinished").goes_on(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_3_goes_on_from_a_backup() {
    let it = Killed::copy(3, "harbor-backup");
    succeeds(&mut it.freshet("restore --from backup --store store"));
    it.goes_on(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_backup_of_large_epoch_cannot_be_restored() {
    let it = Killed::copy(3, "midway");
    fs::remove_dir_all(it.store()).unwrap();
    succeeds(&mut it.freshet("restore --from backup --store store"));
    it.goes_on(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn format_3_goes_on_from_within_an_epoch_and_its_next_backup_names_only_what_it_has() {
    let it = Killed::upgraded(3, "midway");
    succeeds(&mut it.freshet("backup --store store --to next"));
    for (folder, has_partial) in [("store", true), ("next", false)] {
        let store = freshet_store::Found::at(it.0.path().join(folder).to_str().unwrap()).await.unwrap().store;
        let newest = format!("snapshots/{}", store.list("snapshots").await.pop().unwrap());
        let ledger: freshet_coordinator::Ledger = store.get(&newest).await.unwrap().unwrap();
        assert_eq!(ledger.replicas.0.values().any(|replica| replica.partial.is_some()), has_partial);
    }
    it.goes_on(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_operator_goes_on_after_an_upgrade_with_its_expired_rows_pools_stops_and_access_rules() {
    let it = Killed::original(2, "harbor");
    let before = it.files();
    for role in ["coordinator", "worker", "gateway"] {
        let refusal = fails(&mut it.freshet(&format!("{role} --store store --name n --listen 127.0.0.1:0")));
        assert!(refusal.contains("run `freshet upgrade --store store`"), "{refusal}");
    }
    assert!(it.files() == before);
    assert!(succeeds(&mut it.freshet("upgrade --store store")).contains("is now in format"));
    assert!(succeeds(&mut it.freshet("upgrade --store store")).contains("already"));
    it.goes_on(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_format_2_is_restored_and_left_as_it_is() {
    let it = Killed::copy(2, "harbor-backup");
    let digest = || succeeds(Command::new("sh").args(["-c", "tar -c backup | sha256sum"]).current_dir(&it.0));
    let before = digest();
    succeeds(&mut it.freshet("restore --from backup --store store"));
    assert!(fails(&mut it.freshet("upgrade --store backup")).contains("is a backup"));
    assert!(fails(&mut it.freshet("backup --store store --to backup")).contains("need an empty directory"));
    assert_eq!(digest(), before);
    it.goes_on(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sources_go_on_from_their_positions_after_an_upgrade() {
    let it = Killed::original(2, "sources");
    succeeds(&mut it.freshet("upgrade --store store"));
    it.goes_on(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_is_not_upgraded_but_restored_and_then_finishes_its_backfills() {
    let it = Killed::copy(2, "unfinished");
    assert!(fails(&mut it.freshet("upgrade --store store")).contains("is a copy"));
    fs::rename(it.store(), it.0.path().join("copy")).unwrap();
    succeeds(&mut it.freshet("restore --from copy --store store"));
    it.goes_on(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_in_a_bucket_is_upgraded() {
    let (it, s3) = (Killed::copy(2, "unfinished"), S3::start());
    let bucket_and_prefix = S3::STORE["s3://".len()..].to_owned();
    it.move_home(Place::Bucket { bucket_and_prefix, endpoint: None, origin_written: None });
    let bucket = s3.bucket();
    for (name, bytes) in it.files() {
        bucket.put(&format!("cluster/{name}").into(), bytes.into()).await.unwrap();
    }
    succeeds(it.freshet("upgrade --store").arg(S3::STORE).envs(s3.environment()));
    let mut environment: Vec<_> = s3.environment().map(|(name, value)| (name.to_owned(), value)).collect();
    environment.push(("FRESHET_CACHE".to_owned(), it.0.path().join("cache").display().to_string()));
    steps::follow(it.0.path(), |layout| Layout { store: S3::STORE.to_owned(), environment, ..layout }).await;
}

/// Interrupts an upgrade after so many writes, and runs it again. Says whether it had committed, and whether it had ended.
async fn interrupt_after(format: Format, writes: usize) -> (bool, bool) {
    let it = Killed::original(format, "unfinished");
    let (before, mut upgrade) = (it.files(), it.prepare().await.unwrap().unwrap());
    assert!(it.files() == before);
    let mut has_more = true;
    for _ in 0..writes {
        has_more = has_more && upgrade.write_next().await.unwrap();
    }
    drop(upgrade);

    let after = it.files();
    let has_committed = after.keys().any(|name| name.starts_with("log/") && !before.contains_key(name));
    if !has_committed {
        // The old version sees only objects that its log does not name, and may go on.
        let is_garbage = |name: &str| ["catalogs/", "history/", "state/"].iter().any(|folder| name.starts_with(folder));
        assert!(before.iter().all(|(name, bytes)| after.get(name) == Some(bytes)));
        assert!(after.keys().all(|name| before.contains_key(name) || is_garbage(name)));
        it.append_entry();
    }
    if has_more {
        let refusal = fails(&mut it.freshet("coordinator --store store --name c --listen 127.0.0.1:0"));
        assert!(refusal.contains("freshet upgrade"), "{refusal}");
        let mut again = it.prepare().await.unwrap().unwrap();
        while again.write_next().await.unwrap() {}
    }
    it.goes_on(1).await;
    (has_committed, !has_more)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_of_format_2_can_be_interrupted_after_every_write() {
    interrupt_after_every_write(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_of_format_3_can_be_interrupted_after_every_write() {
    interrupt_after_every_write(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_of_format_4_can_be_interrupted_after_every_write() {
    interrupt_after_every_write(4).await;
}

async fn interrupt_after_every_write(format: Format) {
    // Each has a thread, since it blocks on files and commands, and the others' requests would time out meanwhile.
    let start = |writes| spawn_blocking(move || Handle::current().block_on(interrupt_after(format, writes)));
    let outcomes = try_join_all((1..=6).map(start)).await.unwrap();
    assert_eq!((outcomes[0], outcomes[5]), ((false, false), (true, true)), "the writes are not all covered");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_yields_to_a_coordinator_that_runs_or_wakes() {
    let it = Killed::original(2, "unfinished");
    let lead = async {
        loop {
            it.append_entry();
            tokio::time::sleep(Duration::from_millis(400)).await;
        }
    };
    tokio::select! {
        prepared = it.prepare() => assert!(matches!(prepared, Err(ImportError::Running(_)))),
        () = lead => {}
    }

    let mut upgrade = it.prepare().await.unwrap().unwrap();
    it.append_entry();
    let before = it.files();
    let refusal = loop {
        match upgrade.write_next().await {
            Ok(has_more) => assert!(has_more, "an entry of the old leader was lost"),
            Err(refusal) => break refusal,
        }
    };
    assert!(matches!(refusal, ImportError::Running(_)), "{refusal}");
    let after = it.files();
    assert!(before.iter().all(|(name, bytes)| after.get(name) == Some(bytes)));
    assert!(after.keys().all(|name| before.contains_key(name) || !name.starts_with("snapshots/")));
}

#[test]
fn a_store_that_lacks_something_is_refused_and_left_as_it_is() {
    // Only the coordinator's bookmark shows that the log's last entry is gone.
    let harms = [
        ("log/", true, "is missing"),
        ("log/", false, "is damaged"),
        ("catalogs/", true, "is missing"),
        ("history/0000000000000173", false, "is damaged"),
    ];
    std::thread::scope(|scope| {
        for (folder, is_removed, complaint) in harms {
            scope.spawn(move || {
                let it = Killed::original(2, "harbor");
                let file = it.newest_in(folder);
                let path = it.store().join(&file);
                if is_removed { fs::remove_file(path) } else { fs::write(path, "damaged") }.unwrap();
                let before = it.files();
                let refusal = fails(&mut it.freshet("upgrade --store store"));
                assert!(refusal.contains(&file) && refusal.contains(complaint), "{file}: {refusal}");
                assert!(it.files() == before);
            });
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_to_format_3_that_had_committed_is_finished_by_this_version() {
    let mut it = Killed::original(2, "unfinished");
    let identity: Identity = it.read("identity");
    it.1 = 3;
    it.write(&it.behind_log("log", 1), &"upgraded");
    fs::create_dir(it.store().join("snapshots")).unwrap();
    it.write(&it.behind_log("snapshots", 1), &freshet_format3::log::Ledger::default());
    it.write("identity", &identity);
    succeeds(&mut it.freshet("upgrade --store store"));
    it.goes_on(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_yields_to_a_coordinator_that_rests_but_not_to_another_clusters() {
    let it = Killed::original(3, "unfinished");
    let Identity::Cluster { secret, .. } = it.read("identity") else { panic!("it is not a cluster's store") };
    for (secret, is_refused) in [(secret, true), ([7; 32], false)] {
        let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        it.move_leader(&socket.local_addr().unwrap().to_string());
        let rest = async { freshet_net::Tls::of_format(&secret, 3).accept(socket.accept().await.unwrap().0).await };
        match tokio::join!(it.prepare(), rest).0 {
            Err(error) => assert!(is_refused && matches!(error, ImportError::Running(_)), "{error}"),
            Ok(_) => assert!(!is_refused),
        }
    }
}

/// An interrupted backup leaves objects that are younger than the last snapshot.
#[test]
fn old_backup_is_refused() {
    for format in [2, 3, 4] {
        let it = Killed::copy(format, "harbor-backup");
        let object = fs::read_dir(it.0.path().join("backup/catalogs")).unwrap().next().unwrap().unwrap();
        let name = object.file_name().into_string().unwrap();
        fs::copy(object.path(), object.path().with_file_name(format!("1{}", &name[1..]))).unwrap();
        succeeds(&mut it.freshet("restore --from backup --store store"));
    }
}

/// The lost entries had a new leader's first, so the object `leader` has a later term than the log.
#[tokio::test(flavor = "multi_thread")]
async fn shortened_log_cannot_be_restored() {
    for (format, is_upgraded) in [(2, false), (3, false), (3, true)] {
        let mut it = if is_upgraded { Killed::upgraded } else { Killed::original }(format, "unfinished");
        let file = it.newest_in("leader");
        let mut leader: LeaderHint = it.read(&file);
        leader.term.0 += 1;
        it.1 = if is_upgraded { version::FORMAT } else { format };
        it.write(&file, &(leader, 0u64));
        let goes_on = if is_upgraded { "backup --store store --to backup" } else { "upgrade --store store" };
        assert!(fails(&mut it.freshet(goes_on)).contains("is missing"));
        fs::rename(it.store(), it.0.path().join("shortened")).unwrap();
        succeeds(&mut it.freshet("restore --from shortened --store store"));
        it.goes_on(1).await;
    }
}
