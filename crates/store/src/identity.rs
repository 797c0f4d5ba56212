//! Records which cluster a store belongs to, and whether nodes may run on it.
//!
//! Nodes authenticate each other with a secret that is in the store. Nodes that ran on a copy of the store would
//! therefore be admitted to the original's cluster. To prevent that, the secret is stored together with the store's
//! location, and no node starts on a store that is somewhere else. Restoring a copy gives it a new secret.

use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

/// A random number that identifies one cluster. A restored cluster gets a new one. It need not be kept secret.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    /// Writes sixteen hexadecimal digits, which can be used in the name of a file or of a replication slot.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// What a store is used for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Identity {
    /// The store of a cluster. Nodes may run on it only while it is at `home`.
    Cluster { id: ClusterId, secret: [u8; 32], home: Place },
    /// A backup of the cluster `of`. It does not contain that cluster's secret.
    Backup { of: ClusterId },
    /// A restore into this store has begun, and has not finished.
    Restoring,
}

impl Identity {
    pub(crate) fn of_new_cluster(home: Place) -> Identity {
        Identity::Cluster { id: ClusterId(rand::random()), secret: rand::random(), home }
    }
}

/// The location of a store, described by properties that a copy of it would not have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Place {
    /// A prefix in an S3 bucket. The endpoint is left out, since nodes may reach one bucket under different names.
    Bucket {
        bucket_and_prefix: String,
    },
    Directory {
        host: String,
        path: String,
        inode: u64,
        created: Option<SystemTime>,
    },
}

impl Place {
    pub(crate) fn of_bucket(location: &str) -> Place {
        Place::Bucket { bucket_and_prefix: location.trim_end_matches('/').to_owned() }
    }

    pub(crate) fn of_directory(path: &Path) -> std::io::Result<Place> {
        let metadata = path.metadata()?;
        Ok(Place::Directory {
            host: rustix::system::uname().nodename().to_string_lossy().into(),
            path: path.canonicalize()?.to_string_lossy().into(),
            inode: metadata.ino(),
            created: metadata.created().ok(),
        })
    }

    /// Whether both describe the same store. A directory is recognized by its inode, so it may be renamed or mounted
    /// elsewhere. A different directory at the same path on the same host also counts as the same, since the original
    /// cluster can't be running there any more.
    pub(crate) fn is_same_as(&self, other: &Place) -> bool {
        match (self, other) {
            (
                Place::Directory { host, path, inode, created },
                Place::Directory { host: other_host, path: other_path, inode: other_inode, created: other_created },
            ) => {
                // Not every way of mounting a file system reports when a directory was created.
                let is_as_old = created.zip(*other_created).is_none_or(|(one, other)| one == other);
                inode == other_inode && is_as_old || host == other_host && path == other_path
            }
            _ => self == other,
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Bucket { bucket_and_prefix } => write!(f, "s3://{bucket_and_prefix}"),
            Place::Directory { host, path, .. } => write!(f, "{path} on {host}"),
        }
    }
}
