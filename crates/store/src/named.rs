//! Small objects with well-known names, each of which holds one serialized value. They include the log's entries and
//! snapshots, and the leader's address.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use freshet_protocol::{Address, Name, ObjectKey, Term, version};
use futures::{StreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode, PutOptions, PutPayload};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::directory::{Demand, Required};
use crate::{Block, Store, StoreError};

const LEADER: &str = "leader";
const COMPLAINT: &str = "complaint";
/// The slowest link that is supported carries this much within the time limit of an empty request.
const UNEXPECTED_BYTES_MAX: u64 = 128 * 1024;

/// The last known leader, and its address. The hint may be stale, because only the log decides who leads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaderHint {
    pub term: Term,
    pub name: Name,
    pub address: Address,
    /// Drawn for the term. A leader on another copy of the store may have the same term and address, but not this.
    pub nonce: u64,
}

fn encode(path: &str, value: &impl Serialize) -> Bytes {
    Block::of(value).place(path, 0).into()
}

impl Store {
    /// What [`Store::digest`] gives for an object that holds this value.
    pub fn digest_of(value: &impl Serialize) -> u64 {
        xxh3_64(&version::encode(value))
    }

    /// A hash of the value at `path`, whatever its type. Returns `None` if there is no such object.
    pub async fn digest(&self, path: &str) -> Result<Option<u64>, StoreError> {
        Ok(self.get_unpacked(path).await?.map(|bytes| xxh3_64(&bytes)))
    }

    /// Tries once to create an empty object, whose name says all. A failure does not count as trouble with the store.
    pub async fn try_touch(&self, path: &str) -> Result<(), String> {
        let path = Path::from(self.stored_name(path));
        self.0.backend.put(&path, PutPayload::new()).await.map(drop).map_err(|error| error.to_string())
    }

    /// Reads the value at `path`. Returns `None` if there is no such object.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>, StoreError> {
        let Some(bytes) = self.get_unpacked(path).await? else { return Ok(None) };
        version::decode(&bytes).map(Some).map_err(|why| StoreError::unreadable(self.stored_name(path), why))
    }

    /// As [`Store::get`], but the value is left encoded.
    pub async fn get_unpacked(&self, path: &str) -> Result<Option<Bytes>, StoreError> {
        let Some(stored) = self.get_bytes(path).await else { return Ok(None) };
        Block::unpack(&stored, path, 0)
            .map(Some)
            .map_err(|reason| StoreError::Damaged { path: self.stored_name(path), reason })
    }

    pub(crate) async fn get_bytes(&self, path: &str) -> Option<Bytes> {
        let path = Path::from(self.stored_name(path));
        // A request's time limits depend on its size, so a large object is asked for again once that is known.
        let mut expected = 0;
        loop {
            let request = || async {
                match self.0.backend.get(&path).await {
                    Ok(found) if found.meta.size > expected + UNEXPECTED_BYTES_MAX => Ok(Continue(found.meta.size)),
                    Ok(found) => found.bytes().await.map(Some).map(Break),
                    Err(object_store::Error::NotFound { .. }) => Ok(Break(None)),
                    Err(error) => Err(error),
                }
            };
            match self.0.reads.persist(expected as usize, request).await {
                Continue(size) => expected = size,
                Break(found) => return found,
            }
        }
    }

    /// Writes the value at `path`, replacing any earlier one, and returns once it is durable.
    pub async fn set(&self, path: &str, value: &impl Serialize) {
        self.write(path, encode(path, value).into(), 1, Demand::default()).await;
    }

    /// Creates the object unless it exists, and returns whether it now holds this value.
    ///
    /// An attempt can take effect although it seemed to fail, so the object is read back and compared with the value.
    /// Writers that compete for one path must therefore write different values, or both would think that they had won.
    pub async fn create(&self, path: &str, value: &impl Serialize) -> bool {
        self.create_beside(path, value, &BTreeSet::new()).await == Ok(true)
    }

    /// As [`Store::create`], but a directory refuses with [`StoreError::Replaced`] unless it has all of `objects`, even if
    /// directories are swapped during the call. A bucket has no such request, so call [`Store::check_objects`] first.
    pub async fn create_beside(
        &self,
        path: &str,
        value: &impl Serialize,
        objects: &BTreeSet<ObjectKey>,
    ) -> Result<bool, StoreError> {
        let (bytes, required) = (encode(path, value), objects.iter().map(|key| self.stored_name(key)).collect());
        let is_created = self.create_bytes(path, &bytes, Required(required)).await?;
        Ok(is_created || self.get_bytes(path).await.is_some_and(|found| found == bytes))
    }

    /// Creates the object unless it exists. Returns `true` only if the store confirmed that this request created it.
    pub(crate) async fn create_bytes(&self, path: &str, bytes: &Bytes, required: Required) -> Result<bool, StoreError> {
        let (path, mut options) = (Path::from(self.stored_name(path)), PutOptions::from(PutMode::Create));
        options.extensions.insert(required);
        self.0.bytes_written.fetch_add(bytes.len() as u64, Relaxed);
        let request = || async {
            match self.0.backend.put_opts(&path, PutPayload::from(bytes.clone()), options.clone()).await {
                Ok(_) => Ok(Ok(true)),
                Err(object_store::Error::Precondition { path, .. }) if self.is_directory() => {
                    Ok(Err(StoreError::Replaced(path)))
                }
                // S3 also gives this answer while another write to the key is in progress, and that write may yet fail.
                // So check that the object really exists.
                Err(object_store::Error::AlreadyExists { .. }) => self.0.backend.head(&path).await.map(|_| Ok(false)),
                Err(error) => Err(error),
            }
        };
        self.0.writes.persist(bytes.len(), request).await
    }

    /// Tries once to delete these objects. Any that remain are found again by the next garbage collection.
    pub async fn delete(&self, paths: Vec<String>) {
        let paths: Vec<_> = paths.iter().map(|path| self.stored_name(path)).collect();
        let paths = stream::iter(paths).map(|path| Ok(Path::from(path))).boxed();
        let mut outcomes = self.0.backend.delete_stream(paths);
        while let Some(outcome) = outcomes.next().await {
            match outcome.map_err(|error| error.to_string()) {
                Ok(_) => *self.0.refused_deletion.lock().unwrap() = None,
                Err(why) if !crate::open::is_refusal(&why) => tracing::debug!(why, "an object was not deleted"),
                Err(why) => {
                    if self.0.refused_deletion.lock().unwrap().replace(why.clone()).is_none() {
                        tracing::warn!(why, "the store refuses to delete objects");
                    }
                }
            }
        }
    }

    /// Says that the store has refused a delete, unless one has succeeded since.
    pub fn deletion_trouble(&self) -> Option<String> {
        let why = self.0.refused_deletion.lock().unwrap().clone()?;
        Some(format!("the store refuses to delete objects, so it grows without limit: {why}"))
    }

    /// Reads the hint about who leads. A damaged hint is treated as missing, since the leader will write it again.
    pub async fn leader(&self) -> Option<LeaderHint> {
        self.get(LEADER).await.ok().flatten()
    }

    /// The reason why a coordinator could not take the lead, unless one has succeeded since. It is kept in the store
    /// because without a leader, gateways have nobody to ask.
    pub async fn complaint(&self) -> Option<String> {
        if let Err(error) = self.check_identity().await {
            return Some(error.to_string());
        }
        self.get(COMPLAINT).await.ok().flatten()
    }

    /// Records why this coordinator can't take the lead. See [`Store::complaint`].
    pub async fn set_complaint(&self, complaint: &str) {
        if self.check_identity().await.is_ok() {
            self.set(COMPLAINT, &complaint).await;
        }
    }

    /// Removes the record that [`Store::set_complaint`] wrote, if there is one.
    pub async fn withdraw_complaint(&self) {
        if self.complaint().await.is_some() {
            self.delete(vec![COMPLAINT.to_owned()]).await;
        }
    }

    /// Publishes the leader's address, for the other nodes to find, unless the store is no longer this cluster's.
    pub async fn set_leader(&self, hint: &LeaderHint) {
        if self.check_identity().await.is_ok() {
            self.set(LEADER, hint).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_snapshot_is_never_read() {
        let slow = ThrottleConfig { wait_get_per_byte: Duration::from_micros(50), ..ThrottleConfig::default() };
        let store = Store::over(Arc::new(ThrottledStore::new(InMemory::new(), slow)), 0);
        let snapshot: Vec<u64> = (0..100_000).map(|_| store.nonce()).collect();
        store.set("snapshots/1", &snapshot).await;
        let read = tokio::time::timeout(Duration::from_secs(1000), store.get("snapshots/1")).await;
        assert!(read.expect("a slow read ends") == Ok(Some(snapshot)));
    }
}
