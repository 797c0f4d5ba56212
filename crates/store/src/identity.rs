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

use crate::{Store, StoreError};

/// The object that holds an [`Identity`].
pub(crate) const IDENTITY: &str = "identity";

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
    /// A restore into this store has begun, and has not finished. It will then be this cluster's.
    Restoring { id: ClusterId, secret: [u8; 32], home: Place },
    /// The store has lost its identity, and has a log of the cluster `of`. This is never stored.
    Lost { of: ClusterId },
}

impl Identity {
    /// The cluster whose objects the store holds.
    pub fn cluster(&self) -> ClusterId {
        let (Identity::Cluster { id, .. }
        | Identity::Restoring { id, .. }
        | Identity::Backup { of: id }
        | Identity::Lost { of: id }) = self;
        *id
    }

    /// The identity of a store at `home` into which a restore begins.
    pub fn of_new_restore(home: Place) -> Identity {
        Identity::Restoring { id: ClusterId(rand::random()), secret: rand::random(), home }
    }

    pub(crate) fn of_new_cluster(home: Place) -> Identity {
        Identity::Cluster { id: ClusterId(rand::random()), secret: rand::random(), home }
    }
}

impl Store {
    /// The id of the cluster that owns this store. Anything that a node keeps outside the store, such as cached files,
    /// must have this id in its name. It is zero for a store that came from [`Store::over`].
    pub fn cluster_id(&self) -> ClusterId {
        self.0.identity.get().map(Identity::cluster).unwrap_or_default()
    }

    /// Whether `freshet backup` has made it.
    pub fn is_backup(&self) -> bool {
        matches!(self.0.identity.get(), Some(Identity::Backup { .. }))
    }

    /// The name under which this cluster's object `path` is stored.
    pub fn stored_name(&self, path: impl fmt::Display) -> String {
        let path = path.to_string();
        match self.0.identity.get() {
            Some(identity) if !crate::open::COMMON_OBJECTS.contains(&&*path) => {
                format!("{path}.{}", identity.cluster())
            }
            _ => path,
        }
    }

    /// The inverse of [`Store::stored_name`]. It is `None` for an object of another cluster.
    pub(crate) fn own_name<'a>(&self, stored: &'a str) -> Option<&'a str> {
        let (name, owner) = split_stored_name(stored);
        (owner == self.0.identity.get().map(Identity::cluster)).then_some(name)
    }

    /// Fails unless the store still has the identity with which it was opened.
    pub async fn check_identity(&self) -> Result<(), StoreError> {
        let Some(identity) = self.0.identity.get().filter(|it| !matches!(it, Identity::Lost { .. })) else {
            return Ok(());
        };
        match self.get::<Identity>(IDENTITY).await? {
            Some(found) if found == *identity => Ok(()),
            _ => Err(StoreError::Replaced(IDENTITY.to_owned())),
        }
    }
}

/// Separates a stored name from the id that it ends with.
pub(crate) fn split_stored_name(stored: &str) -> (&str, Option<ClusterId>) {
    let split = stored.rsplit_once('.').and_then(|(name, id)| Some((name, u64::from_str_radix(id, 16).ok()?)));
    split.map_or((stored, None), |(name, id)| (name, Some(ClusterId(id))))
}

/// The location of a store, described by properties that a copy of it would not have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Place {
    /// A prefix in a bucket.
    Bucket {
        /// With its scheme, unless that is `s3://`.
        bucket_and_prefix: String,
        /// `None` for AWS. Nodes may reach one bucket under different names, so another endpoint alone does not mean a copy.
        endpoint: Option<String>,
        /// When the service says that the object `origin` was written, in seconds since 1970. It is set when the store is
        /// claimed.
        origin_written: Option<i64>,
    },
    Directory {
        host: String,
        path: String,
        inode: u64,
        created: Option<SystemTime>,
    },
}

impl Place {
    pub(crate) fn of_bucket(location: &str, endpoint: Option<String>) -> Place {
        Place::Bucket { bucket_and_prefix: location.trim_end_matches('/').to_owned(), endpoint, origin_written: None }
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

    /// Whether both may describe the same store. A directory is recognized by its inode, so it may be renamed or mounted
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
            (Place::Bucket { bucket_and_prefix: one, .. }, Place::Bucket { bucket_and_prefix: other, .. }) => {
                one == other
            }
            _ => false,
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Bucket { bucket_and_prefix, endpoint, .. } => {
                write!(f, "{}{bucket_and_prefix}", if bucket_and_prefix.contains("://") { "" } else { "s3://" })?;
                endpoint.iter().try_for_each(|endpoint| write!(f, " on {endpoint}"))
            }
            Place::Directory { host, path, .. } => write!(f, "{path} on {host}"),
        }
    }
}
