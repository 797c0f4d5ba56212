//! Opens the location given in `--store`, and checks that it is a Freshet store that this build can use.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::version::{self, FORMAT, Format, OLDEST_IMPORTED, Unreadable};
use futures::{FutureExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::list::PaginatedListStore;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::time::timeout;

use crate::directory::{Directory, Required};
use crate::identity::{IDENTITY, split_stored_name};
use crate::keys::renewing;
use crate::listing::Pages;
use crate::{Identity, Place, Store, StoreError};

/// The first object in every store. In every format, it holds the store's format, [`MAGIC`] and the format's revision.
const MARKER: &str = "cluster";
const MAGIC: [u8; 7] = *b"freshet";
pub(crate) const PROBE: &str = "probe";
pub(crate) const PROBE_BYTES: &[u8] = b"freshet";
/// An object in a bucket that is written only once. A copy of it has a later time of modification.
const ORIGIN: &str = "origin";
/// S3 gives times of modification in whole seconds.
const TIME_RESOLUTION: Duration = Duration::from_secs(1);
/// The objects whose names do not end with a cluster's id.
pub(crate) const COMMON_OBJECTS: [&str; 4] = [MARKER, IDENTITY, PROBE, ORIGIN];
/// A store that has anything in one of these folders has had an identity. The first that has something says whose. The
/// log comes second, since the leader of an earlier cluster at the same place may have left an entry in it.
const FOLDERS_IN_USE: [&str; 4] = ["snapshots", "log", "catalogs", "state"];
/// How often a node logs that it is still waiting for its store.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);
/// Parts of error messages which mean that the store is reachable, but that our configuration or credentials are wrong.
/// Waiting would not help with these.
const REFUSALS: &[&str] = &[
    "AuthorizationHeaderMalformed",
    "incorrectly configured region",
    "403 Forbidden",
    "401 Unauthorized",
    "NoSuchBucket",
    "ContainerNotFound",
    "Permission denied",
    "Read-only",
];

pub(crate) fn is_refusal(reason: &str) -> bool {
    REFUSALS.iter().any(|refusal| reason.contains(refusal))
}

/// Why a node can't use a location as its store. Each message tells the operator what to do.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(
        "can't use {location} as a store: {reason}. Give a directory, or s3://bucket/prefix with AWS_* set, or a URL with az:// or gs://"
    )]
    Unusable { location: String, reason: String },
    #[error(
        "{0} holds files that are not Freshet's. Give an empty directory or prefix, or an existing cluster's store"
    )]
    Foreign(String),
    #[error("{0} ignores conditional creates (If-None-Match: *), on which Freshet's log depends. Use another service")]
    Unconditional(String),
    #[error(
        "{location} is in format {found}, and this version of Freshet runs on format {FORMAT}. \
         Stop all nodes of the earlier version, and run `freshet upgrade --store {location}`. \
         If it is a backup, `freshet restore` reads it, and further backups need an empty directory or prefix"
    )]
    Earlier { location: String, found: Format },
    #[error(
        "{location} is in format {found}, and this version of Freshet reads formats {OLDEST_IMPORTED} to {FORMAT}. \
         Run the version that wrote it"
    )]
    OtherVersion { location: String, found: Format },
    #[error(
        "{location} was written by a build of Freshet that defines format {format} differently than this version does. \
         Run the build that wrote it"
    )]
    OtherRevision { location: String, format: Format },
    #[error(
        "{location} is a copy of the store at {home}, and its nodes would join that cluster. \
         Make it a cluster of its own with `freshet restore --from {location} --store NEW_STORE`"
    )]
    Copy { location: String, home: Place },
    #[error("{0} is a backup. Make a cluster of it with `freshet restore --from {0} --store NEW_STORE`")]
    Backup(String),
    #[error("the restore into {0} has not finished. Wait for it, or run `freshet restore` again")]
    Restoring(String),
    #[error(
        "the object identity is missing from {0}. Put it back, \
         or make a new cluster of the store with `freshet restore --from {0} --store NEW_STORE`"
    )]
    IdentityLost(String),
    #[error(transparent)]
    Damaged(#[from] StoreError),
}

/// What follows the format in the [`MARKER`].
fn marker() -> ([u8; 7], &'static str) {
    (MAGIC, version::revision(FORMAT))
}

type Opened = Result<(Store, Place, Option<Directory>), String>;

/// `None` unless the location is the URL of a bucket.
fn bucket(location: &str) -> Option<Opened> {
    let (scheme, path) = location.split_once("://")?;
    let (name, prefix) = path.split_once('/').unwrap_or((path, ""));
    // The library's own retries are turned off, because `persist` retries, hedges and counts the requests. So is its time
    // limit, which does not grow with a request's size.
    let (retry, limit, never) =
        (RetryConfig { max_retries: 0, ..RetryConfig::default() }, ClientConfigKey::Timeout, "1day");
    Some(match scheme {
        "s3" => {
            let builder =
                bucket_from_environment(name).with_retry(retry).with_config(AmazonS3ConfigKey::Client(limit), never);
            let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
                .iter()
                .find_map(|key| builder.get_config_value(key));
            under_prefix(connect_to_s3(builder), prefix, Place::of_bucket(path, endpoint))
        }
        "az" => {
            let builder = MicrosoftAzureBuilder::from_env().with_container_name(name).with_retry(retry);
            // Each account has its own names for containers.
            let account = [AzureConfigKey::Endpoint, AzureConfigKey::AccountName]
                .iter()
                .find_map(|key| builder.get_config_value(key));
            let builder = builder.with_config(AzureConfigKey::Client(limit), never);
            let bucket =
                builder.clone().build().and_then(|it| builder.with_credentials(renewing(it.credentials())).build());
            under_prefix(bucket, prefix, Place::of_bucket(location, account))
        }
        "gs" => {
            let builder = GoogleCloudStorageBuilder::from_env().with_bucket_name(name).with_retry(retry);
            let place = Place::of_bucket(location, builder.get_config_value(&GoogleConfigKey::BaseUrl));
            let builder = builder.with_config(GoogleConfigKey::Client(limit), never);
            let bucket =
                builder.clone().build().and_then(|it| builder.with_credentials(renewing(it.credentials())).build());
            under_prefix(bucket, prefix, place)
        }
        _ => Err("only s3://, az:// and gs:// are known".to_owned()),
    })
}

fn under_prefix(
    bucket: object_store::Result<impl ObjectStore + PaginatedListStore + Clone>,
    prefix: &str,
    place: Place,
) -> Opened {
    let bucket = bucket.map_err(|error| error.to_string())?;
    let pages = Pages { bucket: Arc::new(bucket.clone()), root: prefix.into() };
    Ok((Store::new(Arc::new(PrefixStore::new(bucket, prefix)), Some(pages), rand::random(), true), place, None))
}

/// Configures access to a bucket from the `AWS_*` environment variables. If the endpoint starts with `http://`,
/// unencrypted connections are allowed without `AWS_ALLOW_HTTP`.
pub fn bucket_from_environment(name: &str) -> AmazonS3Builder {
    let plain = ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"]
        .iter()
        .any(|name| std::env::var(name).is_ok_and(|endpoint| endpoint.starts_with("http://")));
    let builder = AmazonS3Builder::from_env().with_bucket_name(name);
    if plain { builder.with_allow_http(true) } else { builder }
}

/// Builds a client that renews its temporary keys in the background.
pub fn connect_to_s3(builder: AmazonS3Builder) -> object_store::Result<AmazonS3> {
    let keys = renewing(builder.clone().build()?.credentials());
    builder.with_credentials(keys).build()
}

fn directory(location: &str) -> Opened {
    let files = Directory::open(location).map_err(|error| error.to_string())?;
    let place = Place::of_directory(location.as_ref()).map_err(|error| error.to_string())?;
    // A disk is not hedged, since a second attempt would only queue behind the first.
    let store = Store::new(Arc::new(files.clone()), None, rand::random(), false);
    store.0.directory.get_or_init(|| files.clone());
    Ok((store, place, Some(files)))
}

/// Removes the permissions of "others" from a directory, because it will hold the cluster's secret and all its data.
fn close_to_others(path: &str) {
    let closed = std::fs::metadata(path).and_then(|metadata| {
        std::fs::set_permissions(path, Permissions::from_mode(metadata.permissions().mode() & !0o007))
    });
    if let Err(error) = closed {
        tracing::warn!(path, %error, "other users of this machine can read the store, and join the cluster");
    }
}

/// The format that a store is expected to be in.
#[derive(Clone, Copy)]
pub struct Expected {
    pub format: Format,
    pub decode_identity: fn(&[u8]) -> Result<Identity, Unreadable>,
}

/// A store that is reachable, and is either empty or in the [`Expected`] format. It may be a cluster's store or a backup.
pub struct Found {
    pub store: Store,
    pub place: Place,
    /// What the store is used for. `None` if nobody has claimed it yet.
    pub identity: Option<Identity>,
    /// As it was given.
    pub location: String,
    directory: Option<Directory>,
}

impl Found {
    /// Inspects the store at `location`, without writing any object. If the store is down, this waits for it, so that
    /// nodes can start during an outage.
    pub async fn at(location: &str) -> Result<Found, OpenError> {
        Found::unless_failing_for(location, Duration::MAX).await
    }

    /// As [`Found::at`], but it gives up once the store has failed for this long.
    pub async fn unless_failing_for(location: &str, patience: Duration) -> Result<Found, OpenError> {
        Found::expecting(location, patience, Expected { format: FORMAT, decode_identity: version::decode }).await
    }

    /// As [`Found::unless_failing_for`], for a store of any format. Only an import can use one of an earlier format.
    pub async fn expecting(location: &str, patience: Duration, expected: Expected) -> Result<Found, OpenError> {
        let (store, place, directory) = bucket(location)
            .unwrap_or_else(|| directory(location))
            .map_err(|reason| OpenError::Unusable { location: location.to_owned(), reason })?;
        let identity = tokio::select! {
            inspected = store.complaining(location, store.inspect(location, expected)) => inspected?,
            reason = store.until_failing_for(patience) => {
                return Err(OpenError::Unusable { location: location.to_owned(), reason });
            }
        };
        if let Some(identity) = &identity {
            store.0.identity.get_or_init(|| identity.clone());
        }
        Ok(Found { store, place, identity, location: location.to_owned(), directory })
    }

    /// Gives the store this identity, unless it already has one. Returns the identity that the store ends up with,
    /// which may be that of another process that claimed it at the same time.
    pub async fn claim(&self, mut identity: Identity) -> Result<Identity, OpenError> {
        if let Some(identity) = &self.identity {
            return Ok(identity.clone());
        }
        if let Place::Directory { path, .. } = &self.place {
            close_to_others(path);
        }
        let claim = async {
            self.store.create(MARKER, &marker()).await;
            // A node of another build may have been first.
            self.store.has_marker(&self.location, FORMAT).await?;
            if let Identity::Cluster { home, .. } | Identity::Restoring { home, .. } = &mut identity
                && let Place::Bucket { origin_written, .. } = home
            {
                self.store.create(ORIGIN, &()).await;
                *origin_written = self.store.origin_written().await;
            }
            self.store.create(IDENTITY, &identity).await;
            let found = self.store.get(IDENTITY).await?.ok_or_else(|| StoreError::Missing(IDENTITY.to_owned()))?;
            Ok(self.store.0.identity.get_or_init(|| found).clone())
        };
        self.store.complaining(&self.location, claim).await
    }

    /// Whether this is the store that was claimed at `home`, and not a copy of it somewhere else.
    async fn is_at(&self, home: &Place) -> bool {
        if !home.is_same_as(&self.place) {
            return false;
        }
        let (
            Place::Bucket { endpoint, .. },
            Place::Bucket { endpoint: first_endpoint, origin_written: Some(first), .. },
        ) = (&self.place, home)
        else {
            return true;
        };
        if endpoint == first_endpoint {
            return true;
        }
        // The endpoint is either another name of the same service, or another service with a bucket of the same name.
        let Some(written) = self.store.origin_written().await.filter(|written| written != first) else { return true };
        // A service that always gives the present time proves nothing by it.
        tokio::time::sleep(TIME_RESOLUTION).await;
        self.store.origin_written().await != Some(written)
    }

    /// Fails unless nodes may run on a store that has this identity, and is here.
    pub async fn check_runnable(&self, identity: Identity) -> Result<(), OpenError> {
        let location = self.location.clone();
        match identity {
            Identity::Cluster { home, .. } if self.store.complaining(&location, self.is_at(&home).map(Ok)).await? => {
                Ok(())
            }
            Identity::Cluster { home, .. } => Err(OpenError::Copy { location, home }),
            Identity::Backup { .. } => Err(OpenError::Backup(location)),
            Identity::Restoring { .. } => Err(OpenError::Restoring(location)),
            Identity::Lost { .. } => Err(OpenError::IdentityLost(location)),
        }
    }

    /// Writes the store's identity again, in this build's format.
    pub async fn upgrade_identity(&self) {
        self.store.set(IDENTITY, self.identity.as_ref().expect("only a cluster's store is upgraded")).await;
    }

    /// The last write of an upgrade, from which on this build's nodes open the store.
    pub async fn upgrade_marker(&self) {
        self.store.set(MARKER, &marker()).await;
    }

    /// Ends a restore: from now on this is the store of the cluster that was drawn when it was claimed. All attempts
    /// write the same, so a late one changes nothing.
    pub async fn become_new_cluster(&self) {
        if let Some(Identity::Restoring { id, secret, home }) = self.store.0.identity.get().cloned() {
            self.store.set(IDENTITY, &Identity::Cluster { id, secret, home }).await;
        }
    }
}

impl Store {
    /// Opens a cluster's store for one of its nodes. An empty one becomes a new cluster's.
    pub async fn open(location: &str) -> Result<Store, OpenError> {
        let found = Found::at(location).await?;
        found.check_runnable(found.claim(Identity::of_new_cluster(found.place.clone())).await?).await?;
        if let Some(directory) = &found.directory {
            let stored = found.store.get_bytes(IDENTITY).await;
            directory.require_identity(stored.ok_or_else(|| OpenError::IdentityLost(location.to_owned()))?.into());
            found.store.check_identity().await?;
        }
        Ok(found.store)
    }

    /// Waits for one step of opening the store, and logs the reason every [`COMPLAINT_INTERVAL`] while it lasts. Fails
    /// if the reason is one of the [`REFUSALS`].
    async fn complaining<T>(
        &self,
        location: &str,
        step: impl Future<Output = Result<T, OpenError>>,
    ) -> Result<T, OpenError> {
        let unusable = |reason| OpenError::Unusable { location: location.to_owned(), reason };
        let mut step = std::pin::pin!(step);
        loop {
            if let Ok(outcome) = timeout(COMPLAINT_INTERVAL, &mut step).await {
                return outcome;
            }
            let reason = self.trouble().unwrap_or_else(|| "it does not answer".to_owned());
            if is_refusal(&reason) {
                return Err(unusable(reason));
            }
            tracing::error!("still waiting: {}", unusable(reason));
        }
    }

    async fn inspect(&self, location: &str, expected: Expected) -> Result<Option<Identity>, OpenError> {
        if !self.has_marker(location, expected.format).await? {
            // A bucket's console makes a folder by an empty object.
            let counts = |object: &object_store::ObjectMeta| std::future::ready(object.size > 0 || self.is_directory());
            let any = || async { self.0.backend.list(None).try_filter(counts).try_next().await };
            if self.0.reads.persist(0, any).await.is_none() {
                return Ok(None);
            }
            // Another node may be starting too. It writes the marker first, so look for that again after the listing.
            if !self.has_marker(location, expected.format).await? {
                return Err(OpenError::Foreign(location.to_owned()));
            }
        }
        let identity = async || {
            let decoded = self.get_unpacked(IDENTITY).await?.map(|bytes| (expected.decode_identity)(&bytes));
            decoded.transpose().map_err(|why| StoreError::unreadable(IDENTITY, why))
        };
        if let Some(identity) = identity().await? {
            return Ok(Some(identity));
        }
        let mut owner = None;
        for folder in FOLDERS_IN_USE {
            if owner.is_none() {
                self.scan(folder, |stored| owner = owner.or(split_stored_name(stored).1)).await;
            }
        }
        // Another node may have claimed the store, and begun to use it, since the first look.
        Ok(identity().await?.or(owner.map(|of| Identity::Lost { of })))
    }

    /// When the store says that [`ORIGIN`] was written, in seconds since 1970.
    async fn origin_written(&self) -> Option<i64> {
        let request = || async {
            match self.0.backend.head(&ORIGIN.into()).await {
                Ok(found) => Ok(Some(found.last_modified.timestamp())),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) => Err(error),
            }
        };
        self.0.reads.persist(0, request).await
    }

    /// Whether the store has a marker. It is an error if that is not of the `expected` format.
    async fn has_marker(&self, location: &str, expected: Format) -> Result<bool, OpenError> {
        let Some(marker) = self.get_unpacked(MARKER).await? else { return Ok(false) };
        let (found, revision) = match postcard::take_from_bytes::<(Format, [u8; 7])>(&marker) {
            Ok(((format, MAGIC), rest)) => (format, postcard::from_bytes::<&str>(rest).ok()),
            // Before stores had formats, the marker held the secret.
            _ => (0, None),
        };
        let location = location.to_owned();
        if !(OLDEST_IMPORTED..=expected).contains(&found) {
            Err(OpenError::OtherVersion { location, found })
        } else if revision != Some(version::revision(found)) {
            Err(OpenError::OtherRevision { location, format: found })
        } else if found < expected {
            Err(OpenError::Earlier { location, found })
        } else {
            Ok(true)
        }
    }

    /// The secret from which nodes derive their TLS keys. Anybody who can read the store has it.
    pub fn secret(&self) -> [u8; 32] {
        match self.0.identity.get() {
            Some(Identity::Cluster { secret, .. }) => *secret,
            _ => panic!("a node's store comes from `Store::open`"),
        }
    }

    /// Checks that the store honours conditional creates, by creating one object twice. The log depends on them, so a
    /// coordinator calls this before it writes the log.
    pub async fn probe(&self, location: &str) -> Result<(), OpenError> {
        let bytes = Bytes::from_static(PROBE_BYTES);
        let create = || self.create_bytes(PROBE, &bytes, Required::default());
        if create().await? && create().await? {
            return Err(OpenError::Unconditional(location.to_owned()));
        }
        Ok(())
    }

    /// Waits for any answer to a small read, and to a small write if that is wanted. Neither is retried or counted.
    pub(crate) async fn knock(&self, writes: bool) {
        // Without its identity, a store that had the probe would be taken for somebody else's.
        if self.0.backend.head(&IDENTITY.into()).await.is_ok() && writes {
            let options = object_store::PutMode::Create.into();
            _ = self.0.backend.put_opts(&PROBE.into(), PROBE_BYTES.into(), options).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn backup_to_hung_disk_never_ends() {
        for (seconds_a_write, gives_up) in [(20, false), (1_000_000, true)] {
            let files = InMemory::new();
            files.put(&IDENTITY.into(), "mine".into()).await.unwrap();
            let config =
                ThrottleConfig { wait_put_per_call: Duration::from_secs(seconds_a_write), ..Default::default() };
            let store = Store::over(Arc::new(ThrottledStore::new(files, config)), 0);
            let has_given_up = tokio::select! {
                () = store.0.writes.persist(64 << 20, std::future::pending) => unreachable!(),
                () = tokio::time::sleep(Duration::from_secs(100)) => false,
                _ = store.until_failing_for(Duration::from_secs(30)) => true,
            };
            assert_eq!(has_given_up, gives_up);
        }
    }
}
