//! Recognizes folders whose files are not simply the rows of a table.
//!
//! A table format such as Delta Lake keeps the files of earlier versions and of failed writes beside the current ones, and
//! only its log tells them apart. Loading them all would bring back deleted rows, and count others twice.

use std::path::Path;

use anyhow::{Result, bail};
use futures::StreamExt;
use object_store::ObjectStore;

/// The folder in which each format keeps its log, how the name of some file in there ends, and whose log it is.
const LOGS: [(&str, &str, &str); 5] = [
    ("_delta_log", "", "a Delta Lake table"),
    (".hoodie", "", "a Hudi table"),
    ("metadata", ".metadata.json", "an Iceberg table"),
    ("schema", "schema-0", "a Paimon table"),
    ("_spark_metadata", "", "the output of a Spark stream"),
];

/// How many objects of a log in S3 are looked at.
const OBJECTS_MAX: usize = 10_000;

/// Refuses a folder because of a file in it, hidden or not. `path` leads from the folder to that file.
pub fn check_file(path: &str) -> Result<()> {
    let (folders, name) = path.rsplit_once('/').unwrap_or(("", path));
    let is_in = |wanted: &str| folders.split('/').any(|folder| folder == wanted);
    if let Some((.., kind)) = LOGS.iter().find(|(log, ending, _)| is_in(log) && name.ends_with(ending)) {
        return refuse(kind);
    }
    if name == "_orc_acid_version" || folders.split('/').any(|folder| folder.starts_with("delete_delta_")) {
        return refuse("a transactional table of Hive");
    }
    Ok(())
}

/// Whether this name is left by a job of Spark or Hadoop that is still writing its folder, or has failed.
pub fn is_unfinished_job(name: &str) -> bool {
    name == "_temporary" || name.starts_with(".spark-staging-")
}

pub fn refuse(kind: &str) -> Result<()> {
    bail!(
        "its files belong to {kind}, and may hold deleted rows and earlier versions\n\
         hint: Export the table's current rows to plain Parquet files, and load those."
    )
}

/// The kind of table that a local file or folder is a part of. Folders that we may not read are taken to have no log.
pub fn around_path(path: &Path) -> Option<&'static str> {
    let has_log = |folder: &Path, (log, ending, _): &(&str, &str, &str)| {
        let mut entries = folder.join(log).read_dir().into_iter().flatten().flatten();
        entries.any(|entry| entry.file_name().to_string_lossy().ends_with(ending))
    };
    let path = path.canonicalize().ok()?;
    path.ancestors().skip(1).find_map(|folder| LOGS.iter().find(|log| has_log(folder, log))).map(|(.., kind)| *kind)
}

/// As [`around_path`], for a key or a prefix in S3.
pub async fn around_key(bucket: &dyn ObjectStore, key: &object_store::path::Path) -> Option<&'static str> {
    let has_log = async |depth: usize, (log, ending, kind): (&str, &str, &'static str)| {
        let log = key.parts().take(depth).chain([log.into()]).collect();
        let mut objects = bucket.list(Some(&log)).take(OBJECTS_MAX);
        while let Some(Ok(object)) = objects.next().await {
            if object.location.prefix_matches(&log) && object.location.as_ref().ends_with(ending) {
                return Some(kind);
            }
        }
        None
    };
    let places = (0..key.parts().count()).flat_map(|depth| LOGS.map(|log| has_log(depth, log)));
    futures::future::join_all(places).await.into_iter().flatten().next()
}
