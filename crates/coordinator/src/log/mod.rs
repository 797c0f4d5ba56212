//! The control log: numbered objects, each made by a conditional create.
//!
//! Deleting an entry would let a stalled writer create it again. So before a block of entries is deleted, a marker that
//! is never deleted *retires* it, and nobody trusts an entry, read or written, until it has seen that its block was
//! not retired afterwards. No clock is involved.

mod backup;
mod collect;
mod entry;
mod held;
mod history;
mod ledger;
mod pool;

use freshet_store::{Store, StoreError};
use futures::{StreamExt, stream};

pub use backup::{BackupError, Copied, back_up, extend_backup, restore};
pub use collect::Collector;
pub use entry::*;
pub use freshet_protocol::work::{Page, PastEpoch};
pub use history::PageRef;
pub use ledger::Ledger;
pub use pool::{PoolLedger, PoolState};

const ENTRIES: &str = "log";
const SNAPSHOTS: &str = "snapshots";
const RETIRED: &str = "retired";
/// Entries read at once by a coordinator that has just started.
const READ_AHEAD: usize = 32;

fn path(folder: &str, number: u64) -> String {
    format!("{folder}/{number:016}")
}

#[derive(Clone)]
pub struct Log {
    pub store: Store,
    pub block_entries: u64,
}

impl Log {
    async fn numbers(&self, folder: &str) -> Vec<u64> {
        self.store.list(folder).await.iter().filter_map(|name| name.parse().ok()).collect()
    }

    /// Blocks are retired in order, so this speaks for all later entries too.
    async fn is_retired(&self, number: u64) -> bool {
        self.store.get::<()>(&path(RETIRED, number / self.block_entries)).await != Ok(None)
    }

    /// Whether this is now the entry of that number. If not, somebody else leads.
    pub async fn append(&self, number: u64, entry: &Entry) -> bool {
        self.store.create(&path(ENTRIES, number), entry).await && !self.is_retired(number).await
    }

    /// The newest snapshot, and the entries after it.
    pub async fn load(&self) -> Result<Ledger, StoreError> {
        loop {
            let snapshot = self.numbers(SNAPSHOTS).await.last().copied();
            let mut ledger = match snapshot {
                Some(number) => match self.store.get(&path(SNAPSHOTS, number)).await? {
                    Some(ledger) => ledger,
                    None => continue,
                },
                None => Ledger::default(),
            };
            let first = ledger.next_entry;
            let end = self.numbers(ENTRIES).await.last().map_or(0, |last| last + 1);
            let read = |number| async move {
                let path = path(ENTRIES, number);
                self.store.get::<Entry>(&path).await?.ok_or(StoreError::Missing(path))
            };
            let entries: Vec<_> = stream::iter(first..end).map(read).buffered(READ_AHEAD).collect().await;
            if !self.is_retired(first).await {
                // A hole must stop us: filling it would fork the log.
                for entry in entries {
                    ledger.apply(&entry?);
                }
                return Ok(ledger);
            }
            if self.numbers(SNAPSHOTS).await.last().copied() == snapshot {
                return Err(StoreError::Missing(format!("{SNAPSHOTS}/* that covers entry {first}")));
            }
        }
    }

    /// Applies what others have appended, and says whether there was any.
    pub async fn follow(&self, ledger: &mut Ledger) -> Result<bool, StoreError> {
        let (first, mut entries) = (ledger.next_entry, Vec::new());
        while let Some(entry) = self.store.get::<Entry>(&path(ENTRIES, first + entries.len() as u64)).await? {
            entries.push(entry);
            if entries.len() == READ_AHEAD {
                break;
            }
        }
        if entries.len() == READ_AHEAD || self.is_retired(first).await {
            *ledger = self.load().await?;
        } else {
            entries.iter().for_each(|entry| ledger.apply(entry));
        }
        Ok(ledger.next_entry > first)
    }

    /// Stores a snapshot, and deletes what the one before it already covered.
    async fn compact(&self, ledger: &Ledger) {
        let snapshots = self.numbers(SNAPSHOTS).await;
        let covered = snapshots.last().copied().unwrap_or(0);
        if ledger.next_entry < covered + self.block_entries {
            return;
        }
        self.store.set(&path(SNAPSHOTS, ledger.next_entry), ledger).await;
        let kept_block = covered / self.block_entries;
        let mut old = self.numbers(ENTRIES).await;
        old.retain(|number| number / self.block_entries < kept_block);
        for block in old.first().map_or(kept_block, |number| number / self.block_entries)..kept_block {
            self.store.set(&path(RETIRED, block), &()).await;
        }
        let snapshots = snapshots.into_iter().filter(|&number| number < covered).map(|number| path(SNAPSHOTS, number));
        self.store.delete(old.into_iter().map(|number| path(ENTRIES, number)).chain(snapshots).collect()).await;
    }
}
