//! The control log: numbered objects, each made by a conditional create.
//!
//! Deleting an entry would let a stalled writer create it again. So before a block of entries is deleted, a lasting
//! marker *retires* it, and nobody trusts an entry, read or written, until it has seen that its block was
//! not retired afterwards. No clock is involved. In a directory, where each marker takes a file, one marker later takes the
//! place of those of a whole *era* of blocks.
//!
//! Nor does anybody trust an entry unless the store has its cluster's identity, and the entry before it. So a log never
//! goes on in a store that has been emptied, or replaced by an older copy.
//!
//! Other nodes may have written to such a copy while no coordinator looked. So an entry is written only to a store that
//! has the objects which it names.

mod backup;
mod collect;
mod entry;
mod forks;
mod hashes;
mod held;
mod history;
mod kept;
mod latency;
mod leaps;
mod lease;
mod ledger;
mod merge;
mod replica;
mod rewind;
mod skipping;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_protocol::{Epoch, Kind};
use freshet_store::{Store, StoreError};
use futures::future::join;
use futures::{StreamExt, join, stream, try_join};
use tokio::time::sleep;

pub use backup::{
    BackupError, Copied, Imported, PATIENCE, back_up, extend_backup, restore, restore_found, unless_failing,
};
pub use collect::Collector;
pub use entry::*;
pub use freshet_protocol::work::{Page, PastEpoch};
pub use history::{PageRef, write_page};
use latency::Latency;
#[cfg(test)]
pub use leaps::LEAPS_MAX;
pub use ledger::Ledger;
#[cfg(test)]
pub use ledger::Table;
pub use merge::{Census, Merge, Merged};
pub use replica::{ReplicaLedger, ReplicaState, Replicas};
pub use rewind::{Rewound, set_time};

const ENTRIES: &str = "log";
const SNAPSHOTS: &str = "snapshots";
const RETIRED: &str = "retired";
const RETIRED_ERAS: &str = "retired-eras";
/// Entries read at once by a coordinator that has just started.
const READ_AHEAD: usize = 32;

fn path(folder: &str, number: u64) -> String {
    format!("{folder}/{number:016}")
}

pub fn entry_path(number: u64) -> String {
    path(ENTRIES, number)
}

/// Where a ledger ends.
#[derive(Clone, Copy)]
pub struct Position {
    next_entry: u64,
    last_nonce: Option<u64>,
}

impl Ledger {
    /// Makes the log go on from this ledger, unless it has a snapshot at the same entry already.
    pub async fn create_snapshot(&self, store: &Store) {
        store.create(&path(SNAPSHOTS, self.next_entry), self).await;
    }

    pub fn position(&self) -> Position {
        Position { next_entry: self.next_entry, last_nonce: self.last_nonce }
    }
}

#[derive(Clone)]
pub struct Log {
    pub store: Store,
    pub block_entries: u64,
    /// Of the reads that a leader and a standby both make all the time.
    pub read_latency: Latency,
}

impl Log {
    pub fn new(store: Store, block_entries: u64) -> Log {
        Log { store, block_entries, read_latency: Latency::default() }
    }

    async fn numbers(&self, folder: &str) -> Vec<u64> {
        self.store.list(folder).await.iter().filter_map(|name| name.parse().ok()).collect()
    }

    /// Blocks are retired in order, so this speaks for all later entries too.
    async fn is_retired(&self, number: u64) -> bool {
        let block = number / self.block_entries;
        // An era's marker is written before its blocks' are deleted, so it must be read after them.
        self.read_latency.time(self.store.get::<()>(&path(RETIRED, block))).await != Ok(None)
            || self.store.is_directory()
                && self.store.get::<()>(&path(RETIRED_ERAS, self.era_of(block))).await != Ok(None)
    }

    /// An era has as many blocks as a block has entries.
    fn era_of(&self, block: u64) -> u64 {
        block / self.block_entries
    }

    /// Replaces the markers of the eras whose blocks are all before this one.
    async fn retire_eras(&self, kept_block: u64) {
        let mut blocks = self.numbers(RETIRED).await;
        blocks.retain(|block| self.era_of(*block) < self.era_of(kept_block));
        for era in blocks.iter().map(|block| self.era_of(*block)).collect::<BTreeSet<_>>() {
            self.store.set(&path(RETIRED_ERAS, era), &()).await;
        }
        self.store.delete(blocks.into_iter().map(|block| path(RETIRED, block)).collect()).await;
    }

    /// Fails with [`StoreError::Replaced`] unless this is the store in which the log came as far as `position`. Damage
    /// says nothing about that, and is left for whoever needs the object.
    async fn check(&self, position: Position) -> Result<(), StoreError> {
        let has_last_entry = async {
            let Some(nonce) = position.last_nonce else { return Ok(()) };
            let last = position.next_entry - 1;
            match self.store.get::<Entry>(&path(ENTRIES, last)).await {
                Ok(found) if found.as_ref().is_none_or(|it| it.nonce != nonce) && !self.is_retired(last).await => {
                    Err(StoreError::Replaced(self.store.stored_name(path(ENTRIES, last))))
                }
                _ => Ok(()),
            }
        };
        match self.read_latency.time(join(self.store.check_identity(), has_last_entry)).await {
            (Err(error @ StoreError::Replaced(_)), _) => Err(error),
            (_, outcome) => outcome,
        }
    }

    /// Whether this is now the entry that follows `position`. If not, somebody else leads.
    pub async fn append(&self, position: Position, entry: &Entry) -> Result<bool, StoreError> {
        let (name, objects) = (path(ENTRIES, position.next_entry), entry.new_objects());
        let create = async {
            // The check of the position keeps the entry out of an older copy, where it would follow a hole. In a bucket
            // that is not worth a round trip of its own, since the check after the write is enough for safety.
            if self.store.is_directory() {
                self.check(position).await?;
            } else if !objects.is_empty() {
                try_join!(self.check(position), self.store.check_objects(&objects))?;
            }
            self.store.create_beside(&name, entry, &objects).await
        };
        let created = create.await;
        // A successor may have collected the objects.
        if created.is_err() && self.store.get::<Entry>(&name).await != Ok(None) {
            return self.check(position).await.map(|()| false);
        }
        let (is_retired, checked) = join!(self.is_retired(position.next_entry), self.check(position));
        let is_appended = checked.and(if is_retired { Ok(false) } else { created })?;
        if is_appended {
            self.store.move_bookmark(position.next_entry + 1);
        }
        Ok(is_appended)
    }

    /// Whether the store has no entry at `position`. One may have been there, and been retired.
    pub async fn is_vacant(&self, position: Position) -> bool {
        self.read_latency.time(self.store.get::<Entry>(&path(ENTRIES, position.next_entry))).await == Ok(None)
    }

    /// As [`Log::is_vacant`], but only in the store in which the log came as far as `position`.
    pub async fn is_own_and_vacant(&self, position: Position) -> bool {
        matches!(join!(self.is_vacant(position), self.check(position)), (true, Ok(())))
    }

    /// Whether the log ended at `position` when this was called. It only reads.
    pub async fn ends_at(&self, position: Position) -> bool {
        if !self.is_vacant(position).await {
            return false;
        }
        let (is_retired, checked) = join!(self.is_retired(position.next_entry), self.check(position));
        !is_retired && checked.is_ok()
    }

    /// Applies an entry that was read from the store.
    fn apply(&self, ledger: &mut Ledger, entry: &Entry) -> Result<(), StoreError> {
        if entry.follows != ledger.last_nonce {
            let path = self.store.stored_name(path(ENTRIES, ledger.next_entry));
            return Err(StoreError::Damaged { path, reason: "it belongs to another copy of the store" });
        }
        ledger.apply(entry);
        Ok(())
    }

    fn missing_entry(&self, number: u64) -> StoreError {
        StoreError::Missing(self.store.stored_name(path(ENTRIES, number)))
    }

    /// The newest snapshot, and the entries after it.
    pub async fn load(&self) -> Result<Ledger, StoreError> {
        let (ledger, lost) = self.load_what_is_left().await?;
        lost.map_or(Ok(ledger), |entry| Err(self.missing_entry(entry)))
    }

    /// As [`Log::load`], for a reader that may be slower than the log grows. Once a snapshot has all entries that were there
    /// at the call, it makes do with that. It looks for one at this interval.
    async fn load_recent(&self, interval: Duration) -> Result<Ledger, StoreError> {
        let newest_snapshot = async || self.numbers(SNAPSHOTS).await.last().copied().unwrap_or(0);
        let overtaken = async {
            sleep(interval).await;
            // Even a listing of the entries may never end.
            let (mut end, mut stride) = (newest_snapshot().await + 1, self.block_entries);
            while !self.is_vacant(Position { next_entry: end, last_nonce: None }).await || self.is_retired(end).await {
                (end, stride) = (end + stride, 2 * stride);
            }
            while newest_snapshot().await < end {
                sleep(interval).await;
            }
        };
        tokio::select! {
            biased;
            loaded = self.load() => return loaded,
            () = overtaken => {}
        }
        loop {
            if let Some(ledger) = self.store.get(&path(SNAPSHOTS, newest_snapshot().await)).await? {
                return Ok(ledger);
            }
        }
    }

    /// As [`Log::load`], but it accepts a log that has lost its end. It then also gives the number of a lost entry.
    async fn load_what_is_left(&self) -> Result<(Ledger, Option<u64>), StoreError> {
        loop {
            let (snapshots, hint) = join!(self.numbers(SNAPSHOTS), self.store.leader());
            let snapshot = snapshots.last().copied();
            let mut ledger = match snapshot {
                Some(number) => match self.store.get(&path(SNAPSHOTS, number)).await? {
                    Some(ledger) => ledger,
                    // A snapshot is deleted only once there is a newer one.
                    None if self.numbers(SNAPSHOTS).await.last() != Some(&number) => continue,
                    None => return Err(StoreError::Missing(self.store.stored_name(path(SNAPSHOTS, number)))),
                },
                None => Ledger::default(),
            };
            let first = ledger.next_entry;
            // A pin may keep millions of earlier entries.
            let after = (!ledger.pins.is_empty()).then(|| format!("{:016}", first.saturating_sub(2)));
            let names = self.store.list_after(ENTRIES, after.as_deref()).await;
            let end = names.iter().rev().find_map(|name| name.parse::<u64>().ok()).map_or(0, |last| last + 1);
            let read = |number| async move {
                self.store.get::<Entry>(&path(ENTRIES, number)).await?.ok_or_else(|| self.missing_entry(number))
            };
            let entries: Vec<_> = stream::iter(first..end).map(read).buffered(READ_AHEAD).collect().await;
            if !self.is_retired(first).await {
                // A log is never deleted up to its newest snapshot, so there may have been entries after it too.
                if ledger.last_nonce.is_some() && end < first {
                    return Ok((ledger, Some(first - 1)));
                }
                // A hole must stop us: filling it would fork the log.
                for entry in entries {
                    self.apply(&mut ledger, &entry?)?;
                }
                // A leader publishes its address only after the first entry of its term.
                let lost = hint.is_some_and(|hint| hint.term > ledger.term).then_some(ledger.next_entry);
                return Ok((ledger, lost));
            }
            if self.numbers(SNAPSHOTS).await.last().copied() == snapshot {
                return Err(StoreError::Missing(format!("{SNAPSHOTS}/* that covers entry {first}")));
            }
        }
    }

    /// As [`Log::load`], for a coordinator that is to continue the log. It also fails if the log has lost its end, as
    /// far as the bookmark or the store shows that.
    pub async fn load_to_continue(&self) -> Result<Ledger, StoreError> {
        let newest = self.newest_birth().await;
        let ledger = self.load().await?;
        if ledger.next_entry == 0 {
            // An earlier cluster's leader may have left some entry here, but only a whole log has one of these.
            let first = format!("{:016}", 0);
            let (snapshot, entry) =
                join!(self.store.find_foreign(SNAPSHOTS, ""), self.store.find_foreign(ENTRIES, &first));
            if let Some(foreign) = snapshot.or(entry) {
                return Err(StoreError::OtherIdentity(foreign));
            }
        }
        self.check_end(&ledger, newest)?;
        Ok(ledger)
    }

    /// Segments are too many to list for this, and a checkpoint follows them soon.
    async fn newest_birth(&self) -> Option<Epoch> {
        let (state, catalogs) = join!(self.store.list_objects(Kind::State), self.store.list_objects(Kind::Catalog));
        state.iter().chain(&catalogs).map(|key| key.born).max()
    }

    /// Fails if the log has lost its end, going by the bookmark or by a birth that was seen before the ledger was loaded.
    /// An object is born in an epoch that is in the log already or, if it is a merge's, in the next.
    fn check_end(&self, ledger: &Ledger, birth: Option<Epoch>) -> Result<(), StoreError> {
        if birth > Some(ledger.sealed().epoch.next()) {
            Err(self.missing_entry(ledger.next_entry))
        } else if ledger.next_entry < self.store.bookmark() {
            Err(StoreError::WentBack(self.store.stored_name(path(ENTRIES, ledger.next_entry))))
        } else {
            Ok(())
        }
    }

    /// Applies what others have appended, and says whether there was any. The ledger never goes back.
    pub async fn follow(&self, ledger: &mut Ledger) -> Result<bool, StoreError> {
        let (first, mut entries) = (ledger.next_entry, Vec::new());
        let is_at_end = loop {
            match self.store.get::<Entry>(&path(ENTRIES, first + entries.len() as u64)).await {
                Ok(None) => break true,
                Ok(Some(entry)) if entries.len() + 1 < READ_AHEAD => entries.push(entry),
                // A snapshot may cover an entry that is damaged.
                _ => break false,
            }
        };
        let (is_retired, checked) = join!(self.is_retired(first), self.check(ledger.position()));
        checked?;
        if is_at_end && !is_retired {
            entries.iter().try_for_each(|entry| self.apply(ledger, entry))?;
        } else {
            let loaded = self.load().await?;
            if loaded.next_entry < first {
                return Err(StoreError::Replaced(self.store.stored_name(path(ENTRIES, first - 1))));
            }
            *ledger = loaded;
        }
        Ok(ledger.next_entry > first)
    }

    #[cfg(test)]
    async fn compact(&self, ledger: &Ledger) {
        self.compact_after(ledger, self.block_entries).await;
    }

    /// Stores a snapshot if there are so many entries after the last, and deletes what that one already covered, unless
    /// it is [pinned](leaps).
    /// So two calls that ask for none leave only the log's last block.
    pub async fn compact_after(&self, ledger: &Ledger, entries_min: u64) {
        let snapshots = self.numbers(SNAPSHOTS).await;
        let covered = snapshots.last().copied().unwrap_or(0);
        if ledger.next_entry < covered + entries_min || self.check(ledger.position()).await.is_err() {
            return;
        }
        if ledger.next_entry > covered {
            self.store.set(&path(SNAPSHOTS, ledger.next_entry), ledger).await;
        }
        let pinned = Vec::from_iter(ledger.pins.iter().map(|pin| pin.snapshot_among(&snapshots)));
        // The last entry always stays, since it shows that the log has not lost its end.
        let kept_block = pinned.iter().copied().fold(covered.min(ledger.next_entry - 1), u64::min) / self.block_entries;
        // Those that a pin keeps are too many to list each time.
        let is_done =
            !pinned.is_empty() && (kept_block == 0 || self.is_retired(kept_block * self.block_entries - 1).await);
        let mut old = if is_done { Vec::new() } else { self.numbers(ENTRIES).await };
        old.retain(|number| number / self.block_entries < kept_block);
        for block in old.first().map_or(kept_block, |number| number / self.block_entries)..kept_block {
            self.store.set(&path(RETIRED, block), &()).await;
        }
        let snapshots = snapshots.into_iter().filter(|number| *number < covered && !pinned.contains(number));
        let snapshots = snapshots.map(|number| path(SNAPSHOTS, number));
        self.store.delete(old.into_iter().map(|number| path(ENTRIES, number)).chain(snapshots).collect()).await;
        if self.store.is_directory() {
            self.retire_eras(kept_block).await;
        }
    }
}
