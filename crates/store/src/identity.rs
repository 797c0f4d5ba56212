//! Which cluster a store belongs to, and whether nodes may run on it.
//!
//! Nodes admit each other by a secret that is in the store, so a copy of the store would admit its nodes to the
//! original's cluster. The secret is therefore kept together with the place where it was made, and no node starts on
//! a store that is somewhere else. Restoring a copy gives it a new secret.

use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

/// Names one cluster among all. A restored cluster has another than its original. It is no secret.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    /// Sixteen hexadecimal digits, which are fit for the name of a file or of a replication slot.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// What a store is for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Identity {
    /// A cluster runs on it, as long as it is at `home`.
    Cluster { id: ClusterId, secret: [u8; 32], home: Place },
    /// It holds backups of this cluster. It lacks the secret.
    Backup { of: ClusterId },
    /// A restore into it has begun, and has not finished.
    Restoring,
}

impl Identity {
    pub(crate) fn of_new_cluster(home: Place) -> Identity {
        Identity::Cluster { id: ClusterId(rand::random()), secret: rand::random(), home }
    }
}

/// Where a store is, in terms that a copy does not take along.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Place {
    /// The endpoint is left out, since nodes may reach one bucket by different names.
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

    /// A directory stays the same when it is renamed, or mounted elsewhere. One that has taken the original's path on
    /// the original's host counts as the same too, since the original can't be running there any more.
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
