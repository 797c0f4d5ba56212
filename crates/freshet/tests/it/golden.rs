//! Stores that earlier versions wrote must open, and their views must go on being right. See `tests/golden/README.md`.

mod killed;
mod sources;
mod steps;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use freshet_client::Client;
use freshet_dataflow::local::{Local, Transcript};
use freshet_launch::Layout;
use freshet_protocol::version::{self, FORMAT, Format, OLDEST_IMPORTED, RELEASED};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::loaded::{soon, until};
use crate::support::{cluster, fails, freshet, in_repository, succeeds};

const FOLDER: &str = "crates/freshet/tests/golden";
/// In an archive, beside the backup: what each table and view held.
const CONTENTS: &str = "contents.json";
/// Also in an archive: the records that workers of that version sent each other.
const TRANSCRIPT: &str = "transcript";
const CREATE: &str = include_str!("../golden/create.sql");
/// A golden store has had the rounds of `edit.sql` before this one.
const FIRST_NEW_ROUND: u32 = 4;

/// The rows of each table and view, sorted.
type Contents = BTreeMap<String, Vec<String>>;

fn edits(round: u32) -> String {
    include_str!("../golden/edit.sql").replace("$round", &round.to_string())
}

/// Works with the tables and views of `create.sql`, and sees all that it has written.
pub struct Harbor {
    client: Client,
    epoch: u64,
}

impl Harbor {
    pub async fn create(client: Client) -> Harbor {
        let mut harbor = Harbor { client, epoch: 0 };
        harbor.run(CREATE).await;
        harbor
    }

    pub async fn edit(&mut self, round: u32) {
        self.run(&edits(round)).await;
    }

    /// Sends each paragraph as one request, but for the first, which is a comment.
    async fn run(&mut self, script: &str) {
        for request in script.split("\n\n").skip(1) {
            let answer = soon(request, self.client.select(request, self.epoch)).await;
            self.epoch = self.epoch.max(answer.unwrap_or_else(|error| panic!("{request}: {error}")).epoch);
        }
    }

    async fn rows(&self, query: &str) -> Vec<String> {
        let answer = soon(query, self.client.select(query, self.epoch)).await;
        let answer = answer.unwrap_or_else(|error| panic!("{query}: {error}"));
        let mut rows: Vec<String> = answer.rows.iter().map(|row| json!(row).to_string()).collect();
        rows.sort();
        rows
    }

    /// The catalog's `tables` or `views`.
    async fn listed(&self, kind: &str) -> Vec<Value> {
        let url = self.client.gateways()[0].join("/v1/catalog").unwrap();
        let catalog: Value = serde_json::from_str(&reqwest::get(url).await.unwrap().text().await.unwrap()).unwrap();
        catalog[kind].as_array().unwrap().clone()
    }

    async fn contents(&self) -> Contents {
        let mut contents = Contents::new();
        for relation in [self.listed("tables").await, self.listed("views").await].concat() {
            let name = relation["name"].as_str().unwrap();
            contents.insert(name.to_owned(), self.rows(&format!("SELECT * FROM {name}")).await);
        }
        contents
    }

    /// Compares each view whose name `is_checked` with its query, which a gateway runs afresh.
    pub async fn check_views(&self, is_checked: impl Fn(&str) -> bool) {
        for view in self.listed("views").await {
            let (name, sql) = (view["name"].as_str().unwrap(), view["sql"].as_str().unwrap());
            if is_checked(name) {
                assert_eq!(self.rows(&format!("SELECT * FROM {name}")).await, self.rows(sql).await, "view {name}");
            }
        }
        let (by_index, by_scan) = ("SELECT * FROM calls WHERE port = 3", "SELECT * FROM calls WHERE port + 0 = 3");
        assert_eq!(self.rows(by_index).await, self.rows(by_scan).await);
    }

    async fn until_checkpoint(&self) {
        until("a checkpoint", async || self.client.status().await.unwrap().checkpoint_epoch >= self.epoch).await;
    }
}

/// Each archive, with its format.
fn archives() -> Vec<(Format, PathBuf)> {
    let paths = fs::read_dir(in_repository(FOLDER)).unwrap().map(|entry| entry.unwrap().path());
    let format = |path: &Path| path.file_name()?.to_str()?.strip_prefix("format-")?.split('-').next()?.parse().ok();
    paths.filter_map(|path| Some((format(&path)?, path))).collect()
}

fn unpack(archive: &Path) -> TempDir {
    let unpacked = tempfile::tempdir().unwrap();
    succeeds(Command::new("tar").arg("-xf").arg(archive).current_dir(&unpacked));
    unpacked
}

/// Runs the same statements as a golden store has had, on three members in this process.
fn record_transcript() -> Transcript {
    let mut local = Local::recording(3);
    for script in [CREATE.to_owned()].into_iter().chain((1..FIRST_NEW_ROUND).map(edits)) {
        for request in script.split("\n\n").skip(1) {
            let statements = freshet_sql::parse(request).unwrap();
            if request.starts_with("CREATE") {
                local.alter(|catalog| freshet_sql::define(catalog, &statements)).unwrap();
                local.settle();
                continue;
            }
            for statement in &statements {
                let command = freshet_sql::bind(local.catalog(), statement, &[]).unwrap();
                let freshet_sql::Command::Write(write) = command else { panic!("{request} does not only write") };
                let rows = local.run_once(&write.plan).unwrap();
                local.write(write.table, write.operation, &rows);
                local.seal();
            }
        }
    }
    local.into_transcript()
}

/// Writes a store that has state in sorted runs, changes to that state in a checkpoint, and batches after the checkpoint.
async fn write_archive() {
    let worker_flags = vec!["--spill-beyond=0".to_owned()];
    let (directory, mut cluster) = cluster(|layout| Layout { workers: 2, worker_flags, ..layout }).await;
    let mut harbor = Harbor::create(cluster.client()).await;
    harbor.edit(1).await;
    harbor.until_checkpoint().await;
    cluster.set_worker_flags(&[]);
    cluster.restart("w1").unwrap();
    cluster.restart("w2").unwrap();
    cluster.settle().await.unwrap();
    harbor.edit(2).await;
    harbor.until_checkpoint().await;
    harbor.edit(FIRST_NEW_ROUND - 1).await;
    succeeds(freshet("backup --store store --to backup").current_dir(&directory));

    harbor.check_views(|_| true).await;
    fs::write(directory.path().join(CONTENTS), json!(harbor.contents().await).to_string()).unwrap();
    fs::write(directory.path().join(TRANSCRIPT), version::encode(&record_transcript())).unwrap();
    let archive = in_repository(FOLDER).join(format!("format-{FORMAT}-{:08x}.tar.gz", rand::random::<u32>()));
    let anonymous = ["--owner=0", "--group=0", "--numeric-owner"];
    succeeds(
        Command::new("tar")
            .args(anonymous)
            .arg("-czf")
            .arg(archive)
            .args(["backup", CONTENTS, TRANSCRIPT])
            .current_dir(&directory),
    );
}

/// The first release left the `Z` out of an instant in JSON. All timestamps of `create.sql` are instants.
fn with_zones(row: &str) -> String {
    let mut values: Vec<Value> = serde_json::from_str(row).unwrap();
    for value in &mut values {
        if let Value::String(text) = value
            && text.get(10..11) == Some("T")
        {
            text.push('Z');
        }
    }
    json!(values).to_string()
}

async fn check_archive(format: Format, archive: PathBuf) {
    let unpacked = unpack(&archive);
    // Only builds of one format ever exchange records.
    if format == FORMAT {
        let transcript: Transcript = version::decode(&fs::read(unpacked.path().join(TRANSCRIPT)).unwrap()).unwrap();
        assert_eq!(transcript.replay(), Ok(Vec::new()), "these views are wrong after the older version's records");
    }

    succeeds(freshet("restore --from backup --store store").current_dir(&unpacked));
    let store = unpacked.path().join("store").display().to_string();
    let (_logs, cluster) = cluster(|layout| Layout { store, workers: 3, ..layout }).await;
    let mut harbor = Harbor { client: cluster.client(), epoch: 0 };
    harbor.epoch = harbor.client.status().await.unwrap().sealed_epoch;

    let mut recorded: Contents = serde_json::from_slice(&fs::read(unpacked.path().join(CONTENTS)).unwrap()).unwrap();
    if format == 2 {
        recorded.values_mut().flatten().for_each(|row| *row = with_zones(row));
    }
    assert_eq!(harbor.contents().await, recorded);
    for round in FIRST_NEW_ROUND..FIRST_NEW_ROUND + 3 {
        harbor.edit(round).await;
        harbor.check_views(|_| true).await;
    }
    // A new view shares the old ones' state, or is built from it.
    harbor
        .run(
            "\n\nCREATE MATERIALIZED VIEW new AS SELECT region, count(*) FROM moves JOIN ports ON id = port GROUP BY 1",
        )
        .await;
    harbor.check_views(|name| name == "new").await;
}

/// Whether this version can use the store. If not, it has printed why.
async fn opens(format: Format, archive: &Path) -> bool {
    tokio::spawn(check_archive(format, archive.to_owned())).await.is_ok()
}

/// `scripts/record-formats` sets `RECORD_FORMATS`, and then this first writes a store if that is needed.
#[tokio::test(flavor = "multi_thread")]
async fn the_backup_of_this_format_opens_and_goes_on() {
    let newest: Vec<PathBuf> = archives().into_iter().filter(|(format, _)| *format == FORMAT).map(|it| it.1).collect();
    let is_due = match (std::env::var("RECORD_FORMATS").as_deref(), &newest[..]) {
        (Ok("unreleased"), [only]) => !opens(FORMAT, only).await,
        (Ok("unreleased"), _) | (Ok(_), []) => true,
        _ => false,
    };
    if is_due {
        assert!(newest.is_empty() || !is_released(FORMAT), "the store of a released format is never replaced");
        write_archive().await;
        newest.iter().for_each(|archive| fs::remove_file(archive).unwrap());
    }

    let archive = archives().into_iter().find(|(format, _)| *format == FORMAT);
    let (_, archive) = archive.unwrap_or_else(|| panic!("format {FORMAT} is new: run scripts/record-formats"));
    assert!(
        opens(FORMAT, &archive).await,
        "this version can't go on from {archive:?}. Follow crates/protocol/src/version.rs. If no release has format \
         {FORMAT} yet, run `scripts/record-formats --unreleased` instead."
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_backups_of_earlier_formats_open_and_go_on() {
    for format in OLDEST_IMPORTED..FORMAT {
        let (_, archive) = archives().into_iter().find(|(found, _)| *found == format).unwrap();
        check_archive(format, archive).await;
    }
}

fn is_released(format: Format) -> bool {
    format <= RELEASED
}

#[test]
fn the_archives_of_released_formats_are_never_replaced() {
    let checked =
        succeeds(Command::new("sha256sum").args(["--check", "SHA256SUMS"]).current_dir(in_repository(FOLDER)));
    for (_, archive) in archives().into_iter().filter(|(format, _)| is_released(*format)) {
        assert!(checked.contains(archive.file_name().unwrap().to_str().unwrap()), "SHA256SUMS lacks {archive:?}");
    }
}

#[test]
fn a_store_of_a_format_that_is_too_old_is_refused_with_a_clear_message() {
    let too_old: Vec<(Format, PathBuf)> =
        archives().into_iter().filter(|(format, _)| *format < OLDEST_IMPORTED).collect();
    assert!(!too_old.is_empty());
    for (format, archive) in too_old {
        let unpacked = unpack(&archive);
        let message = fails(freshet("restore --from backup --store store").current_dir(&unpacked));
        assert!(message.contains(&format!("is in format {format}, and this version")), "{message}");
    }
}
