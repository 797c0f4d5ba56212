//! Reads a store of format 2, which an upgrade may have begun to change.

use freshet_coordinator::PATIENCE;
use freshet_format2::FORMAT;
use freshet_format2::identity::LeaderHint;
use freshet_format2::log::{Entry, Ledger};
use freshet_protocol::version::{self, Unreadable};
use freshet_protocol::{Extent, Kind};
use freshet_store::{Expected, Found, Identity, OpenError, Store, StoreError};
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;

use crate::convert;

/// The log is deleted in blocks of this many entries, and in eras of this many blocks.
const BLOCK_ENTRIES: u64 = 256;
/// Objects read at once.
pub const READS_MAX: usize = 16;

pub fn entry_path(number: u64) -> String {
    format!("log/{number:016}")
}

pub async fn open(location: &str) -> Result<Found, OpenError> {
    Found::expecting(location, PATIENCE, Expected { format: FORMAT, decode_identity }).await
}

fn decode_identity(bytes: &[u8]) -> Result<Identity, Unreadable> {
    match version::decode_in(FORMAT, bytes) {
        Ok(old) => Ok(convert::identity(&old).expect("the tests convert every kind of identity")),
        Err(_) => version::decode(bytes),
    }
}

async fn get<T: DeserializeOwned>(store: &Store, path: &str) -> Result<Option<T>, StoreError> {
    let decoded = store.get_unpacked(path).await?.map(|bytes| version::decode_in(FORMAT, &bytes));
    decoded.transpose().map_err(|why| StoreError::unreadable(store.stored_name(path), why))
}

pub fn decode<T: DeserializeOwned>(store: &Store, extent: Extent, block: &[u8]) -> Result<T, StoreError> {
    version::decode_in(FORMAT, block).map_err(|why| StoreError::unreadable(store.stored_name(extent.object), why))
}

async fn numbers(store: &Store, folder: &str) -> Vec<u64> {
    store.list(folder).await.iter().filter_map(|name| name.parse().ok()).collect()
}

/// Whether the entry of this number may have been deleted, so that one which is there now means nothing.
pub async fn is_retired(store: &Store, entry: u64) -> bool {
    let block = entry / BLOCK_ENTRIES;
    let has = async |folder: &str, number: u64| store.get_unpacked(&format!("{folder}/{number:016}")).await != Ok(None);
    has("retired", block).await || has("retired-eras", block / BLOCK_ENTRIES).await
}

/// Whether an upgrade wrote the object that gave this error.
fn is_upgraded(error: &StoreError) -> bool {
    matches!(error, StoreError::OtherFormat { format: version::FORMAT, .. })
}

/// The newest snapshot of format 2, and the entries after it up to any fence. It fails if the log has a hole, or shows
/// signs of having lost its end.
pub async fn ledger(store: &Store) -> Result<Ledger, StoreError> {
    let missing = |number| StoreError::Missing(store.stored_name(entry_path(number)));
    let (state, catalogs) = (store.list_objects(Kind::State).await, store.list_objects(Kind::Catalog).await);
    let hint: Option<LeaderHint> = get(store, "leader").await.ok().flatten();

    let mut ledger = Ledger::default();
    for number in numbers(store, "snapshots").await.into_iter().rev() {
        let path = format!("snapshots/{number:016}");
        match get(store, &path).await {
            Err(error) if is_upgraded(&error) => continue,
            found => ledger = found?.ok_or_else(|| StoreError::Missing(store.stored_name(path)))?,
        }
        break;
    }
    let (first, end) = (ledger.next_entry, numbers(store, "log").await.last().map_or(0, |last| last + 1));
    if is_retired(store, first).await {
        return Err(StoreError::Missing(format!("snapshots/* that covers entry {first}")));
    }
    if ledger.last_nonce.is_some() && end < first {
        return Err(missing(first - 1));
    }
    let read = async |number| get::<Entry>(store, &entry_path(number)).await?.ok_or_else(|| missing(number));
    let mut entries = stream::iter(first..end).map(read).buffered(READS_MAX);
    while let Some(entry) = entries.next().await {
        match entry {
            Ok(entry) if entry.follows == ledger.last_nonce => ledger.apply(&entry),
            Ok(_) => {
                let path = store.stored_name(entry_path(ledger.next_entry));
                return Err(StoreError::Damaged { path, reason: "it belongs to another copy of the store" });
            }
            Err(error) if is_upgraded(&error) && ledger.next_entry + 1 == end => break,
            Err(error) => return Err(error),
        }
    }
    // An object is born in an epoch of the log or in the next, and a leader is published after its first entry.
    let has_later_object = state.iter().chain(&catalogs).any(|key| key.born.0 > ledger.sealed().epoch.next().0);
    if has_later_object || hint.is_some_and(|hint| hint.term > ledger.term) {
        return Err(missing(ledger.next_entry));
    }
    Ok(ledger)
}
