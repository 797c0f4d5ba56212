//! The cluster's only durable state: a directory or an S3 bucket.
//!
//! - Every stored byte is inside a [`Block`], whose checksum also covers where it belongs. Damage is an error that
//!   names the object, never data. Only sorted runs are stored plain, since they have checksums of their own.
//! - A request that fails or dawdles is repeated until it succeeds, so the only errors are those that waiting can't
//!   cure. Drop the future to give up, and ask [`Store::trouble`] why it takes so long.
//! - A write that was given up may still land, at any later time.

mod block;
mod identity;
mod listing;
pub mod lz4;
mod named;
mod objects;
mod open;
mod persist;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use freshet_protocol::status::Usage;
use freshet_protocol::version::{Format, Unreadable};
use object_store::ObjectStore;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use block::Block;
pub use identity::{ClusterId, Identity, Place};
pub use named::LeaderHint;
pub use objects::Object;
pub use open::bucket_from_environment;
pub use open::{Found, OpenError};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum StoreError {
    #[error("the object {0} is missing from the store; restore it from a backup")]
    Missing(String),
    #[error("the object {path} is damaged ({reason}); restore it from a backup")]
    Damaged { path: String, reason: &'static str },
    #[error("the object {path} is in format {format}, which this version of Freshet can't read; run a newer one")]
    OtherFormat { path: String, format: Format },
}

impl StoreError {
    fn unreadable(path: impl ToString, why: Unreadable) -> StoreError {
        match why {
            Unreadable::OtherFormat(format) => StoreError::OtherFormat { path: path.to_string(), format },
            Unreadable::Malformed(_) => StoreError::senseless(path),
        }
    }

    /// For an object that passed its checksum, but can't be understood.
    pub fn senseless(path: impl ToString) -> StoreError {
        StoreError::Damaged { path: path.to_string(), reason: "its contents make no sense" }
    }
}

#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    backend: Arc<dyn ObjectStore>,
    /// Only a bucket has them.
    pages: Option<listing::Pages>,
    random: Mutex<SmallRng>,
    reads: persist::Lane,
    writes: persist::Lane,
    bytes_written: AtomicU64,
    /// The cluster's id and secret, once the store has been opened for a node.
    cluster: OnceLock<(ClusterId, [u8; 32])>,
}

impl Store {
    /// Over any backend, unchecked. The seed must differ between processes, since it names their objects.
    pub fn over(backend: Arc<dyn ObjectStore>, seed: u64) -> Store {
        Store::new(backend, None, seed, true)
    }

    fn new(backend: Arc<dyn ObjectStore>, pages: Option<listing::Pages>, seed: u64, hedged: bool) -> Store {
        Store(Arc::new(Shared {
            backend,
            pages,
            random: Mutex::new(SmallRng::seed_from_u64(seed)),
            reads: persist::Lane::new(hedged),
            writes: persist::Lane::new(hedged),
            bytes_written: AtomicU64::new(0),
            cluster: OnceLock::new(),
        }))
    }

    /// A number that no other process draws.
    pub fn nonce(&self) -> u64 {
        self.0.random.lock().expect("drawing can't panic").random()
    }

    /// The latest error, unless a request of its kind has succeeded since.
    pub fn trouble(&self) -> Option<String> {
        self.0.writes.trouble().or_else(|| self.0.reads.trouble())
    }

    /// This process's requests so far. The other figures are left zero.
    pub fn usage(&self) -> Usage {
        Usage {
            store_reads: self.0.reads.requests(),
            store_writes: self.0.writes.requests(),
            store_bytes_written: self.0.bytes_written.load(Relaxed),
            ..Usage::default()
        }
    }
}
