//! Remembers, on a coordinator's own disk, how many entries the log has had.
//!
//! Nothing in a store shows that it is an older copy which has taken the original's place. Nodes that went on from such a
//! copy would lack acknowledged batches, which the original may still have. The bookmark may be lost or stale at any time, and then only fails to
//! prevent that. It is never ahead of the real log.

use std::fs::{DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::oneshot;

use crate::{Block, Store};

/// The name of the file, in the cluster's folder of the cache.
pub const BOOKMARK: &str = "log-end";
/// A coordinator whose local disk does not answer for this long does without a bookmark.
const OPEN_WAIT_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Bookmark {
    /// What the file said when this process started.
    found: u64,
    /// What the file is to say. It only grows.
    newest: Arc<AtomicU64>,
    updates: SyncSender<()>,
    /// Why the file could not be opened, or the last write failed.
    trouble: Arc<Mutex<Option<String>>>,
}

/// Makes a cluster's folder in the cache, and returns it with a shared lock, which keeps other clusters' workers from
/// removing it. It holds users' data, so it is private.
pub fn lock_cache_folder(path: &Path) -> io::Result<File> {
    let attempt = || {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let folder = File::open(path)?;
        // Not every file system has locks. Without them nothing is ever removed as unused.
        _ = folder.lock_shared();
        if folder.metadata()?.nlink() > 0 { Ok(folder) } else { Err(io::ErrorKind::NotFound.into()) }
    };
    // Another cluster's worker may remove it before it is locked, but does so only once, as it starts.
    attempt().or_else(|_: io::Error| attempt())
}

/// Returns the folder's lock, the file, and its contents.
fn open(folder: &Path) -> io::Result<(File, File, Vec<u8>)> {
    let lock = lock_cache_folder(folder)?;
    let mut file = File::options().read(true).write(true).create(true).truncate(false).open(folder.join(BOOKMARK))?;
    let mut stored = Vec::new();
    file.read_to_end(&mut stored)?;
    Ok((lock, file, stored))
}

impl Store {
    /// Reads the bookmark in `folder`, and keeps it from now on. A thread of its own does that, so the log never waits for
    /// the local disk. Finding the folder may wait for that too.
    pub async fn keep_bookmark_in(&self, folder: impl FnOnce() -> PathBuf + Send + 'static) {
        // The checksum covers this name, so another cluster's file counts as damaged.
        let name = self.stored_name(BOOKMARK);
        let ((report, found), (updates, updated)) = (oneshot::channel(), sync_channel(1));
        let newest = Arc::new(AtomicU64::new(0));
        let shared_newest = Arc::clone(&newest);
        let trouble = Arc::new(Mutex::new(Some("its disk does not answer".to_owned())));
        let shared_trouble = Arc::clone(&trouble);
        std::thread::spawn(move || {
            let folder = folder();
            let note = |error: Option<io::Error>| {
                *shared_trouble.lock().expect("noting can't panic") =
                    error.map(|it| format!("{}: {it}", folder.display()));
            };
            let (_lock, file, stored) = match open(&folder) {
                Ok(opened) => opened,
                Err(error) => return note(Some(error)),
            };
            let entries = Block::unpack(&stored.into(), &name, 0).ok().and_then(|bytes| bytes[..].try_into().ok());
            if entries.is_none() {
                _ = file.set_len(0);
            }
            note(None);
            let found = entries.map_or(0, u64::from_le_bytes);
            _ = report.send(found);
            for () in updated {
                let entries = shared_newest.load(SeqCst).max(found);
                note(file.write_all_at(&Block::plain(&[entries.to_le_bytes()]).place(&name, 0), 0).err());
            }
        });
        let found = tokio::time::timeout(OPEN_WAIT_MAX, found).await.ok().and_then(Result::ok).unwrap_or(0);
        _ = self.0.bookmark.set(Bookmark { found, newest, updates, trouble });
    }

    /// For a command that only compares the log with a coordinator's bookmark, and can do without.
    pub async fn consult_bookmark_in(&self, folder: impl FnOnce() -> PathBuf + Send + 'static) {
        self.keep_bookmark_in(folder).await;
        if let Some(why) = self.why_no_bookmark() {
            tracing::warn!("the --cache can't be opened ({why}), so this would not notice an older copy of the store");
        }
    }

    fn why_no_bookmark(&self) -> Option<String> {
        self.0.bookmark.get()?.trouble.lock().expect("noting can't panic").clone()
    }

    /// Why the bookmark is not being kept, in words for the operator of the coordinator of this name.
    pub fn bookmark_trouble(&self, name: &str) -> Option<String> {
        let why = self.why_no_bookmark()?;
        Some(format!(
            "coordinator {name} can't note where the log ends ({why}), so it would not notice an older copy of the store. \
             Restart it with a --cache that it can write, and that outlasts a restart"
        ))
    }

    /// The log had at least this many entries before this process started.
    pub fn bookmark(&self) -> u64 {
        self.0.bookmark.get().map_or(0, |bookmark| bookmark.found)
    }

    /// To be called once the log durably has this many entries.
    pub fn move_bookmark(&self, entries: u64) {
        if let Some(bookmark) = self.0.bookmark.get()
            && bookmark.newest.fetch_max(entries, SeqCst) < entries
        {
            _ = bookmark.updates.try_send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_another_cluster_removes_before_it_is_locked_is_made_again() {
        let cache = tempfile::tempdir().unwrap();
        let folder = cache.path().join("cluster");
        for _ in 0..300 {
            std::fs::create_dir(&folder).unwrap();
            let remover = File::open(&folder).unwrap();
            remover.lock().unwrap();
            let (folder, barrier) = (&folder, &std::sync::Barrier::new(2));
            std::thread::scope(|scope| {
                scope.spawn(move || {
                    barrier.wait();
                    open(folder).unwrap();
                });
                barrier.wait();
                std::fs::remove_dir(folder).unwrap();
                drop(remover);
            });
            std::fs::remove_dir_all(folder).unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn hung_disk_holds_up_start_of_coordinator() {
        let store = Store::over(Arc::new(object_store::memory::InMemory::new()), 0);
        let hang = || loop {
            std::thread::park();
        };
        store.keep_bookmark_in(hang).await;
        assert_eq!(store.bookmark(), 0);
        assert!(store.bookmark_trouble("c").unwrap().contains("does not answer"));
    }
}
