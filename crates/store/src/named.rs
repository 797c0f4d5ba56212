//! Small objects with well-known names, each one serialized value: log entries, snapshots and the leader's address.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use freshet_protocol::{Address, Name, Term, version};
use futures::{StreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode, PutPayload};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Block, Store, StoreError};

const LEADER: &str = "leader";
const COMPLAINT: &str = "complaint";

/// Where the leader was last known to be. It may be stale: only the log says who leads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaderHint {
    pub term: Term,
    pub name: Name,
    pub address: Address,
}

fn encode(path: &str, value: &impl Serialize) -> Bytes {
    Block::of(value).place(path, 0).into()
}

impl Store {
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>, StoreError> {
        let Some(bytes) = self.get_unpacked(path).await? else { return Ok(None) };
        version::decode(&bytes).map(Some).map_err(|why| StoreError::unreadable(path, why))
    }

    pub(crate) async fn get_unpacked(&self, path: &str) -> Result<Option<Bytes>, StoreError> {
        let Some(stored) = self.get_bytes(path).await else { return Ok(None) };
        Block::unpack(&stored, path, 0)
            .map(Some)
            .map_err(|reason| StoreError::Damaged { path: path.to_owned(), reason })
    }

    async fn get_bytes(&self, path: &str) -> Option<Bytes> {
        let path = Path::from(path);
        let request = || async {
            match self.0.backend.get(&path).await {
                Ok(found) => found.bytes().await.map(Some),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) => Err(error),
            }
        };
        self.0.reads.persist(0, request).await
    }

    pub async fn set(&self, path: &str, value: &impl Serialize) {
        self.write(path, encode(path, value).into(), 1).await;
    }

    /// Creates the object unless it exists, and says whether it now holds this value. An earlier attempt that landed
    /// although it seemed to fail is recognised by its bytes, so rival writers' values must differ.
    pub async fn create(&self, path: &str, value: &impl Serialize) -> bool {
        let bytes = encode(path, value);
        self.create_bytes(path, &bytes).await || self.get_bytes(path).await.is_some_and(|found| found == bytes)
    }

    /// Whether the store said that this request made the object.
    pub(crate) async fn create_bytes(&self, path: &str, bytes: &Bytes) -> bool {
        let path = Path::from(path);
        self.0.bytes_written.fetch_add(bytes.len() as u64, Relaxed);
        let request = || async {
            match self.0.backend.put_opts(&path, PutPayload::from(bytes.clone()), PutMode::Create.into()).await {
                Ok(_) => Ok(true),
                // S3 says the same of a race that nobody has won yet, so look before believing it.
                Err(object_store::Error::AlreadyExists { .. }) => self.0.backend.head(&path).await.map(|_| false),
                Err(error) => Err(error),
            }
        };
        self.0.writes.persist(bytes.len(), request).await
    }

    /// Makes one attempt. What is left is garbage that the next collection finds again.
    pub async fn delete(&self, paths: Vec<String>) {
        let paths = stream::iter(paths).map(|path| Ok(Path::from(path))).boxed();
        let failed = self.0.backend.delete_stream(paths).filter(|outcome| std::future::ready(outcome.is_err()));
        let failed = failed.count().await;
        if failed > 0 {
            tracing::debug!(failed, "some objects were not deleted");
        }
    }

    /// A damaged hint is as good as none, since the leader rewrites it.
    pub async fn leader(&self) -> Option<LeaderHint> {
        self.get(LEADER).await.ok().flatten()
    }

    /// Why a coordinator could not take the lead, unless one has since. Without a leader nobody else can say it.
    pub async fn complaint(&self) -> Option<String> {
        self.get(COMPLAINT).await.ok().flatten()
    }

    pub async fn set_complaint(&self, complaint: &str) {
        self.set(COMPLAINT, &complaint).await;
    }

    pub async fn withdraw_complaint(&self) {
        if self.complaint().await.is_some() {
            self.delete(vec![COMPLAINT.to_owned()]).await;
        }
    }

    pub async fn set_leader(&self, hint: &LeaderHint) {
        self.set(LEADER, hint).await;
    }
}
