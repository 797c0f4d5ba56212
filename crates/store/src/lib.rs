//! Reads and writes the cluster's only durable state, which is a directory or an S3 bucket.
//!
//! - Stored bytes are wrapped in a [`Block`], whose checksum also covers the block's location. Damage is reported as an
//!   error that names the object, and is never returned as data. Only sorted runs are stored without a block, since
//!   they have checksums of their own.
//! - An [`Object`] also ends with a checksum of all its bytes, which backups verify.
//! - A request that fails or is slow is retried until it succeeds, so the only errors are those that waiting can't
//!   cure. To give up, drop the future. [`Store::trouble`] says why requests are failing.
//! - A write that was given up may still take effect, at any later time.
//! - An object's stored name ends with its cluster's id. So if another cluster takes over the location, the nodes of
//!   the first can't replace or delete any of its objects, however late their requests arrive. Nor does the new
//!   cluster delete what the first has left.

mod access;
mod block;
mod bookmark;
mod bulk;
mod directory;
mod file_threads;
mod identity;
mod keys;
mod listing;
pub mod lz4;
mod named;
mod objects;
mod open;
mod persist;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use freshet_protocol::status::Usage;
use freshet_protocol::version::{Format, Unreadable};
use freshet_protocol::{Epoch, Kind, ObjectKey};
use object_store::ObjectStore;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use block::Block;
pub use bookmark::{BOOKMARK, lock_cache_folder};
pub use bulk::Bulk;
pub use directory::Room;
pub use file_threads::limit_file_threads;
pub use identity::{ClusterId, Identity, Place};
pub use named::LeaderHint;
pub use objects::Object;
pub use open::{Expected, Found, OpenError};
pub use open::{bucket_from_environment, connect_to_s3};

/// Why an object can't be read. Retrying does not help with any of these.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum StoreError {
    #[error("the object {0} is missing from the store; restore it from a backup")]
    Missing(String),
    #[error("the object {path} is damaged ({reason}); restore it from a backup")]
    Damaged { path: String, reason: &'static str },
    #[error("the object {path} is in format {format}, which this version of Freshet can't read; run a newer one")]
    OtherFormat { path: String, format: Format },
    #[error(
        "the store lacks the object {0} that this cluster wrote, so it has been emptied or replaced. \
         The cluster goes on once its own store is back"
    )]
    Replaced(String),
    #[error(
        "the log lacks epoch {0}, which running nodes have seen, so the store has lost objects or is an older copy. \
         Put the right store back, or make a new cluster of this one with `freshet restore`"
    )]
    Behind(Epoch),
    #[error(
        "the object {0} is missing, although it was written from this machine, so the store has lost objects or is an older \
         copy. Put the right store back, or make a new cluster of this one with `freshet restore`"
    )]
    WentBack(String),
    #[error(
        "the store holds {0}, so its object identity is another cluster's. \
         Put the right one back, or delete it and run `freshet restore`"
    )]
    OtherIdentity(String),
}

impl StoreError {
    /// The error for an object whose checksum is right, but which is not a value of the expected type and format.
    pub fn unreadable(path: impl ToString, why: Unreadable) -> StoreError {
        match why {
            Unreadable::OtherFormat(format) => StoreError::OtherFormat { path: path.to_string(), format },
            Unreadable::Malformed(_) => StoreError::senseless(path),
        }
    }

    /// The error for an object whose checksum is right, but whose contents can't be decoded.
    pub fn senseless(path: impl ToString) -> StoreError {
        StoreError::Damaged { path: path.to_string(), reason: "its contents make no sense" }
    }
}

/// A handle to a store. Its clones share their connections and statistics.
#[derive(Clone)]
pub struct Store(Arc<Shared>, persist::Urgency);

struct Shared {
    backend: Arc<dyn ObjectStore>,
    /// Lists objects one page at a time. `None` if the store is a directory.
    pages: Option<listing::Pages>,
    /// The backend, if it is a directory.
    directory: OnceLock<directory::Directory>,
    random: Mutex<SmallRng>,
    reads: persist::Lane,
    writes: persist::Lane,
    bytes_written: AtomicU64,
    /// See [`Store::deletion_trouble`].
    refused_deletion: Mutex<Option<String>>,
    /// The identity that the store had when it was opened or claimed.
    identity: OnceLock<Identity>,
    /// Only a coordinator keeps one.
    bookmark: OnceLock<bookmark::Bookmark>,
}

impl Store {
    /// Wraps any backend, without checking its identity or format, as tests and the simulator need. The seed must
    /// differ between processes, since the keys of new objects are drawn from it.
    pub fn over(backend: Arc<dyn ObjectStore>, seed: u64) -> Store {
        Store::new(backend, None, seed, true)
    }

    fn new(backend: Arc<dyn ObjectStore>, pages: Option<listing::Pages>, seed: u64, hedged: bool) -> Store {
        let shared = Shared {
            backend,
            pages,
            directory: OnceLock::new(),
            random: Mutex::new(SmallRng::seed_from_u64(seed)),
            reads: persist::Lane::new(hedged),
            writes: persist::Lane::new(hedged),
            bytes_written: AtomicU64::new(0),
            refused_deletion: Mutex::default(),
            identity: OnceLock::new(),
            bookmark: OnceLock::new(),
        };
        Store(Arc::new(shared), persist::Urgency::Urgent)
    }

    /// A handle for work that nobody waits for. While the store says that it gets too many requests, this one's reads and
    /// listings leave the quota to the others.
    pub fn patient(&self) -> Store {
        Store(Arc::clone(&self.0), persist::Urgency::Patient)
    }

    /// Whether the store is a directory, where a read costs far less than a write.
    pub fn is_directory(&self) -> bool {
        !self.0.writes.is_hedged()
    }

    /// What a directory had room for at about the time of the last call. It never waits.
    pub fn room(&self) -> Option<Room> {
        self.0.directory.get()?.room()
    }

    /// Whether a directory refused batches at about the time of the last call, or was soon to. It never waits.
    pub fn is_nearly_full(&self) -> bool {
        self.0.directory.get().is_some_and(|directory| directory.is_nearly_full())
    }

    /// A random 64-bit number, for names that must not collide with those of other processes.
    pub fn nonce(&self) -> u64 {
        self.0.random.lock().expect("drawing can't panic").random()
    }

    /// The error of the latest failed write or read, unless a request of the same kind has succeeded since.
    pub fn trouble(&self) -> Option<String> {
        self.0.writes.trouble().or_else(|| self.0.reads.trouble())
    }

    /// The time to leave between requests whose work can be gathered into fewer. It is zero unless the store has lately
    /// said that it gets too many.
    pub fn pace(&self) -> Duration {
        self.0.writes.pace().max(self.0.reads.pace())
    }

    /// For how long a bucket has answered no read, although one is overdue and has been sent again. A directory's reads
    /// are not sent again, so one that is late says nothing.
    pub fn silence(&self) -> Duration {
        if self.is_directory() { Duration::ZERO } else { self.0.reads.silence() }
    }

    /// The latest error, if all writes have failed for this long. A write that is only slow has not failed.
    pub fn write_failure(&self, duration: Duration) -> Option<String> {
        self.0.writes.trouble_for(duration)
    }

    /// Why writes are held up, if they have been for this long. Failures count until a write succeeds.
    pub fn write_delay(&self, duration: Duration) -> Option<String> {
        self.0.writes.delay(duration)
    }

    /// If the last write failed and was given up, this writes a segment that nothing names, to find out whether the store
    /// has recovered. The garbage collector deletes it.
    pub async fn probe_writes(&self, born: Epoch) {
        if self.0.writes.has_given_up() {
            let mut probe = self.object(Kind::Segment, born);
            probe.push_plain(b"probe");
            self.put(probe).await;
        }
    }

    /// Whether the store takes a write within this time. It is always of the same segment, which nothing names.
    pub async fn takes_write_within(&self, patience: Duration) -> bool {
        let mut probe = Object::new(ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 });
        probe.push_plain(b"probe");
        tokio::time::timeout(patience, self.put(probe)).await.is_ok()
    }

    /// Waits until all writes, or all reads, have failed for this long, and gives the latest error.
    ///
    /// A large request may take hours before it counts as failed. So once one is late, a small one tells a slow link from a
    /// store that hangs.
    pub async fn until_failing_for(&self, duration: Duration) -> String {
        let failing = async {
            loop {
                if let Some(trouble) = self.0.writes.trouble_for(duration).or(self.0.reads.trouble_for(duration)) {
                    return trouble;
                }
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        };
        let hanging = async {
            loop {
                tokio::time::sleep(duration).await;
                let [reads, writes] = [&self.0.reads, &self.0.writes].map(|lane| lane.delay(duration).is_some());
                if (reads || writes) && tokio::time::timeout(duration, self.knock(writes)).await.is_err() {
                    return "the store does not answer".to_owned();
                }
            }
        };
        tokio::select! {
            biased;
            trouble = failing => trouble,
            trouble = hanging => trouble,
        }
    }

    /// Counts this process's requests to the store so far. The fields for CPU time and memory are left at zero.
    pub fn usage(&self) -> Usage {
        Usage {
            store_reads: self.0.reads.requests(),
            store_writes: self.0.writes.requests(),
            store_bytes_written: self.0.bytes_written.load(Relaxed),
            ..Usage::default()
        }
    }
}
