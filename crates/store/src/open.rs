//! Opens `--store`, and makes sure that it is Freshet's and fit for the log.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};
use tokio::time::timeout;

use crate::listing::Pages;
use crate::{Store, StoreError};

/// The first object in every store. It holds the cluster's secret.
const CLUSTER: &str = "cluster";
const PROBE: &str = "probe";
/// How often a node that is waiting for its store says so.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);
/// Errors that say that the store is there, and that we have asked for it wrongly.
const REFUSALS: [&str; 5] = ["403 Forbidden", "401 Unauthorized", "NoSuchBucket", "Permission denied", "Read-only"];

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("can't use {location} as a store: {reason}. Give a directory, or s3://bucket/prefix with AWS_* set")]
    Unusable { location: String, reason: String },
    #[error(
        "{0} holds files that are not Freshet's. Give an empty directory or prefix, or an existing cluster's store"
    )]
    Foreign(String),
    #[error("{0} ignores conditional creates (If-None-Match: *), on which Freshet's log depends. Use another service")]
    Unconditional(String),
    #[error(transparent)]
    Damaged(#[from] StoreError),
}

fn bucket(location: &str) -> Result<Store, String> {
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let plain = ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"]
        .iter()
        .any(|name| std::env::var(name).is_ok_and(|endpoint| endpoint.starts_with("http://")));
    let builder = AmazonS3Builder::from_env()
        .with_bucket_name(bucket)
        // Retries are ours, so that they are counted and hedged.
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    let builder = if plain { builder.with_allow_http(true) } else { builder };
    let bucket = builder.build().map_err(|error| error.to_string())?;
    let pages = Pages { bucket: Arc::new(bucket.clone()), root: prefix.into() };
    Ok(Store::new(Arc::new(PrefixStore::new(bucket, prefix)), Some(pages), rand::random(), true))
}

fn directory(location: &str) -> Result<Store, String> {
    if location.contains("://") {
        return Err("only s3:// is known".to_owned());
    }
    std::fs::create_dir_all(location).map_err(|error| error.to_string())?;
    let files = LocalFileSystem::new_with_prefix(location).map_err(|error| error.to_string())?.with_fsync(true);
    // A disk is not hedged: a second attempt could see the first one's file before it is synced.
    Ok(Store::new(Arc::new(files), None, rand::random(), false))
}

impl Store {
    /// An empty store becomes a new cluster's. One that is down is waited for, so that nodes can start in an outage.
    pub async fn open(location: &str) -> Result<Store, OpenError> {
        let unusable = |reason| OpenError::Unusable { location: location.to_owned(), reason };
        let store = location.strip_prefix("s3://").map_or_else(|| directory(location), bucket).map_err(unusable)?;
        let mut claim = std::pin::pin!(store.claim(location));
        loop {
            if let Ok(outcome) = timeout(COMPLAINT_INTERVAL, &mut claim).await {
                return outcome.map(|()| store.clone());
            }
            let reason = store.trouble().unwrap_or_else(|| "it does not answer".to_owned());
            if REFUSALS.iter().any(|refusal| reason.contains(refusal)) {
                return Err(unusable(reason));
            }
            tracing::error!("still waiting: {}", unusable(reason));
        }
    }

    async fn claim(&self, location: &str) -> Result<(), OpenError> {
        if self.get::<[u8; 32]>(CLUSTER).await?.is_some() {
            return Ok(());
        }
        let any = || async { self.0.backend.list(None).try_next().await };
        // Another node may be starting too. It writes the marker first, so look for that again after the listing.
        if self.0.reads.persist(0, any).await.is_none() {
            self.create(CLUSTER, &rand::random::<[u8; 32]>()).await;
        }
        self.get::<[u8; 32]>(CLUSTER).await?.map(drop).ok_or_else(|| OpenError::Foreign(location.to_owned()))
    }

    /// Known to whoever can read the store, and so to exactly the cluster's nodes.
    pub async fn secret(&self) -> Result<[u8; 32], StoreError> {
        self.get(CLUSTER).await?.ok_or_else(|| StoreError::Missing(CLUSTER.to_owned()))
    }

    /// Checks that a second create of one object fails. Whoever writes the log does this first.
    pub async fn probe(&self, location: &str) -> Result<(), OpenError> {
        let bytes = Bytes::from_static(b"freshet");
        if self.create_bytes(PROBE, &bytes).await && self.create_bytes(PROBE, &bytes).await {
            return Err(OpenError::Unconditional(location.to_owned()));
        }
        Ok(())
    }
}
