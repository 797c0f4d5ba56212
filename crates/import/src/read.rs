//! Reads a store of an earlier format, which an upgrade may have begun to change.

use freshet_coordinator::PATIENCE;
use freshet_format2::identity::LeaderHint;
use freshet_protocol::Kind;
use freshet_protocol::version::{self, Format, Unreadable};
use freshet_store::{Expected, Found, Identity, OpenError, Store, StoreError};
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;

use crate::convert;
use crate::earlier::{Earlier, OldLedger};

/// The log is deleted in blocks of this many entries, and in eras of this many blocks.
const BLOCK_ENTRIES: u64 = 256;
/// Objects read at once.
pub const READS_MAX: usize = 16;

pub fn entry_path(number: u64) -> String {
    format!("log/{number:016}")
}

pub async fn open(location: &str, format: Format) -> Result<Found, OpenError> {
    Found::expecting(location, PATIENCE, Expected { format, decode_identity }).await
}

fn decode_identity(bytes: &[u8]) -> Result<Identity, Unreadable> {
    match version::decode(bytes) {
        Err(Unreadable::OtherFormat(format)) if format < version::FORMAT => {
            Ok(convert::identity(&version::decode_in(format, bytes)?)
                .expect("the tests convert every kind of identity"))
        }
        decoded => decoded,
    }
}

async fn get<T: DeserializeOwned>(store: &Store, format: Earlier, path: &str) -> Result<Option<T>, StoreError> {
    let decoded = store.get_unpacked(path).await?.map(|bytes| version::decode_in(format as Format, &bytes));
    decoded.transpose().map_err(|why| StoreError::unreadable(store.stored_name(path), why))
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
fn is_upgraded(error: &StoreError, from: Earlier) -> bool {
    matches!(error, StoreError::OtherFormat { format, .. } if (from as Format + 1..=version::FORMAT).contains(format))
}

/// The newest snapshot of the earlier format, and the entries after it up to any fence. It fails if the log has a hole.
pub async fn ledger<L: OldLedger>(store: &Store) -> Result<L, StoreError> {
    let missing = |number| StoreError::Missing(store.stored_name(entry_path(number)));
    let mut ledger = L::default();
    for number in numbers(store, "snapshots").await.into_iter().rev() {
        let path = format!("snapshots/{number:016}");
        match get(store, L::FORMAT, &path).await {
            Err(error) if is_upgraded(&error, L::FORMAT) => continue,
            found => ledger = found?.ok_or_else(|| StoreError::Missing(store.stored_name(path)))?,
        }
        break;
    }
    let (first, end) = (ledger.end().next_entry, numbers(store, "log").await.last().map_or(0, |last| last + 1));
    if is_retired(store, first).await {
        return Err(StoreError::Missing(format!("snapshots/* that covers entry {first}")));
    }
    let read =
        async |number| get::<L::Entry>(store, L::FORMAT, &entry_path(number)).await?.ok_or_else(|| missing(number));
    let mut entries = stream::iter(first..end).map(read).buffered(READS_MAX);
    let mut is_fenced = false;
    while let Some(entry) = entries.next().await {
        match entry {
            Ok(entry) if !is_fenced && ledger.extend(&entry) => {}
            Ok(_) => {
                let path = store.stored_name(entry_path(ledger.end().next_entry));
                return Err(StoreError::Damaged { path, reason: "it belongs to another copy of the store" });
            }
            Err(error) if is_upgraded(&error, L::FORMAT) => is_fenced = true,
            Err(error) => return Err(error),
        }
    }
    Ok(ledger)
}

/// As [`ledger`], for an upgrade, which is to continue the log. It also fails if the log shows signs of having lost its end.
pub async fn ledger_to_continue<L: OldLedger>(store: &Store) -> Result<L, StoreError> {
    let (state, catalogs) = (store.list_objects(Kind::State).await, store.list_objects(Kind::Catalog).await);
    let hint = leader(store, L::FORMAT).await;
    let ledger: L = ledger(store).await?;
    let end = ledger.end();
    // A log is never deleted up to its newest snapshot.
    if end.last_nonce.is_some() && numbers(store, "log").await.last() < Some(&(end.next_entry - 1)) {
        return Err(StoreError::Missing(store.stored_name(entry_path(end.next_entry - 1))));
    }
    let next_entry = store.stored_name(entry_path(end.next_entry));
    // An object is born in an epoch of the log or in the next, and a leader is published after its first entry.
    let has_later_object = state.iter().chain(&catalogs).any(|key| key.born > end.epoch.next());
    if has_later_object || hint.is_some_and(|hint| hint.term.0 > end.term) {
        Err(StoreError::Missing(next_entry))
    } else if end.next_entry < store.bookmark() {
        Err(StoreError::WentBack(next_entry))
    } else {
        Ok(ledger)
    }
}

/// The coordinator that led last.
pub async fn leader(store: &Store, format: Earlier) -> Option<LeaderHint> {
    get(store, format, "leader").await.ok().flatten()
}

/// Where this build's fence belongs: at the log's end, but behind that of an earlier release's unfinished upgrade.
pub async fn place_of_fence(store: &Store, format: Earlier, mut entry: u64) -> u64 {
    while let Err(StoreError::OtherFormat { format: found, .. }) = store.get::<()>(&entry_path(entry)).await
        && found > format as Format
    {
        entry += 1;
    }
    entry
}
