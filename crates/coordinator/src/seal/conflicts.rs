//! Keeps a statement or a transaction that reads rows and then writes them from undoing what others wrote in between.
//!
//! This is optimistic concurrency control, in which the first writer wins: a batch is refused if one of its keys was
//! written after the epoch that it read. That check alone makes the outcome right. The locks only let a statement that
//! was refused succeed the next time, so any lock may be dropped at any moment, and none outlives its leader.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshet_protocol::gateway::{Batch, Keys, Lock, LockId, Verdict, WriterId};
use freshet_protocol::{Epoch, Peer, TableId, Timestamp};
use tokio::time::Instant;

use super::Asker;
use crate::log::{LastWrite, Ledger};

/// The most keys that are remembered one by one. Beyond it they are all forgotten, and count as just written.
const KEYS_MAX: usize = 64 * 1024;
/// The most keys of statements that are remembered beside those. Beyond it the older half is forgotten.
const STATEMENT_KEYS_MAX: usize = 256 * 1024;
/// A request for a lock is refused after this long, which is before its gateway stops waiting for the verdict.
const LOCK_WAIT_MAX: Duration = Duration::from_secs(15);
/// The longest that one statement may keep other writers waiting.
const LOCK_HOLD_MAX: Duration = Duration::from_secs(30);
/// A gateway that has been silent for this long loses its locks.
const SILENCE_MAX: Duration = Duration::from_secs(2);

/// The last epoch in which each key may have been written. It errs only towards later epochs.
#[derive(Default)]
pub struct Writes {
    /// The newest epoch of an earlier leader. Which keys were written up to it is unknown.
    inherited: Option<Epoch>,
    /// The newest epoch that may have a statement's write. A producer's batch is none.
    pub last_statement: Epoch,
    tables: BTreeMap<TableId, TableWrites>,
    keys: BTreeMap<(TableId, u32), LastWrite>,
    /// When a statement last wrote each key. No producer crowds these out.
    statement_keys: BTreeMap<(TableId, u32), Epoch>,
}

#[derive(Clone, Copy, Default)]
struct TableWrites {
    all: LastWrite,
    /// Of the writes whose keys are not in [`Writes::keys`].
    unlisted: LastWrite,
    /// The last write of a statement whose keys are not in [`Writes::statement_keys`].
    unlisted_statement: Epoch,
}

impl Writes {
    /// Call it before anything else. Only the first call counts.
    pub fn begin_after(&mut self, ledger: &Ledger) {
        if self.inherited.is_none() {
            self.inherited = Some(ledger.sealed().epoch);
            self.last_statement = ledger.sealed().epoch;
            for (id, table) in &ledger.tables {
                let known = self.tables.entry(*id).or_default();
                (known.all, known.unlisted_statement) = (table.last_write, table.last_write.of_statements());
            }
        }
    }

    /// What the log must record of the tables that this epoch writes.
    pub fn of_epoch(&self, epoch: Epoch) -> Vec<(TableId, LastWrite)> {
        self.tables.iter().map(|(id, known)| (*id, known.all)).filter(|(_, last)| last.epoch == epoch).collect()
    }

    /// The last write to one of these keys, leaving out those of the writer `except`.
    pub fn last(&self, table: TableId, keys: &Keys, except: Option<WriterId>) -> Epoch {
        let known = self.tables.get(&table).copied().unwrap_or_default();
        let of_key = |hash: &u32| self.keys.get(&(table, *hash)).copied().unwrap_or_default().except(except);
        let Keys::Hashes(hashes) = keys else { return known.all.except(except) };
        let last = hashes.iter().map(|hash| of_key(hash).max(known.unlisted.except(except))).max();
        last.map_or(Epoch(0), |last| last.max(self.inherited.expect("it has begun")))
    }

    /// The last epoch in which a statement may have written one of these keys, or a producer is known to have.
    pub fn last_rival(&self, table: TableId, hashes: &[u32]) -> Epoch {
        let of_key = |hash: &u32| {
            let of_anybody = self.keys.get(&(table, *hash)).map(|last| last.epoch);
            of_anybody.max(self.statement_keys.get(&(table, *hash)).copied())
        };
        let unlisted = self.tables.get(&table).map(|known| known.unlisted_statement);
        hashes.iter().filter_map(of_key).chain(unlisted).max().unwrap_or_default()
    }

    /// Whether the batch would overwrite something that its statement has not seen, or bring back a row that has expired
    /// by the time of the last epoch.
    pub fn conflict_with(&self, batch: &Batch, sealed: Timestamp) -> bool {
        let Some(read) = batch.read else { return false };
        read.expires.is_some_and(|expires| expires < sealed)
            || batch
                .keys
                .iter()
                .any(|written| written.is_checked && self.last(written.table, &written.keys, None) > read.epoch)
    }

    pub fn record(&mut self, batch: &Batch, epoch: Epoch) {
        if batch.writer.is_some() {
            self.last_statement = epoch;
            self.record_statement(batch, epoch);
        }
        if self.keys.len() > KEYS_MAX {
            self.keys.clear();
            self.tables.values_mut().for_each(|known| known.unlisted = known.all);
        }
        for write in batch.writes.iter().filter(|write| !write.slices.is_empty()) {
            let known = self.tables.entry(write.table).or_default();
            known.all.record(batch.writer, epoch);
            match batch.keys_of(write.table) {
                Keys::Any => known.unlisted.record(batch.writer, epoch),
                Keys::Hashes(hashes) => {
                    for hash in hashes {
                        self.keys.entry((write.table, *hash)).or_default().record(batch.writer, epoch);
                    }
                }
            }
        }
    }

    fn record_statement(&mut self, batch: &Batch, epoch: Epoch) {
        if self.statement_keys.len() > STATEMENT_KEYS_MAX {
            let mut epochs = Vec::from_iter(self.statement_keys.values().copied());
            let median = *epochs.select_nth_unstable(STATEMENT_KEYS_MAX / 2).1;
            for ((table, _), last) in self.statement_keys.extract_if(.., |_, last| *last <= median) {
                self.tables.entry(table).and_modify(|it| it.unlisted_statement = it.unlisted_statement.max(last));
            }
        }
        for table in batch.writes.iter().filter(|write| !write.slices.is_empty()).map(|write| write.table) {
            match batch.keys_of(table) {
                Keys::Any => self.tables.entry(table).or_default().unlisted_statement = epoch,
                Keys::Hashes(hashes) => self.statement_keys.extend(hashes.iter().map(|hash| ((table, *hash), epoch))),
            }
        }
    }

    /// Forgets the tables that have been dropped.
    pub fn retain(&mut self, exists: impl Fn(TableId) -> bool) {
        self.tables.retain(|table, _| exists(*table));
    }
}

struct Claim {
    asker: Asker,
    lock: Lock,
    /// When it was asked for, and then when it was granted.
    since: Instant,
    /// When it last had to wait for a lock that was held, or else was asked for. Older batches go before it.
    behind: Instant,
    /// When its gateway was last heard from.
    heard: Instant,
}

/// Locks of one id are asked for one by one, in the order of their tables, so there can be no deadlock. Gateways' connections bound their number.
#[derive(Default)]
pub struct Locks {
    held: Vec<Claim>,
    /// Oldest first.
    waiting: VecDeque<Claim>,
}

fn overlap(one: &Lock, other: &Lock) -> bool {
    one.table == other.table && one.keys.overlap(&other.keys)
}

pub fn covers(lock: &Lock, batch: &Batch) -> bool {
    batch.writes.iter().any(|write| write.table == lock.table) && lock.keys.overlap(batch.keys_of(lock.table))
}

impl Locks {
    pub fn ask(&mut self, now: Instant, asker: Asker, lock: Lock) {
        self.waiting.push_back(Claim { asker, lock, since: now, behind: now, heard: now });
    }

    pub fn hear_from(&mut self, now: Instant, gateway: &Peer) {
        let claims = self.held.iter_mut().chain(&mut self.waiting);
        claims.filter(|claim| claim.asker.0 == *gateway).for_each(|claim| claim.heard = now);
    }

    pub fn release(&mut self, id: LockId) {
        self.held.retain(|claim| claim.lock.id != id);
        self.waiting.retain(|claim| claim.lock.id != id);
    }

    /// Whether somebody holds a lock on keys that the batch writes.
    pub fn block(&self, batch: &Batch) -> bool {
        self.held.iter().any(|claim| covers(&claim.lock, batch))
    }

    /// Ends the locks that have expired, grants those that are free, and returns the verdicts. `yields` tells whether a
    /// batch from before some time must go before a lock, so that a queue of statements starves no producer.
    pub fn grant(
        &mut self,
        now: Instant,
        sealed: Epoch,
        yields: impl Fn(&Lock, Instant) -> bool,
    ) -> Vec<(Asker, Verdict)> {
        let has_expired = |claim: &Claim, limit| now - claim.since > limit || now - claim.heard > SILENCE_MAX;
        self.held.retain(|claim| !has_expired(claim, LOCK_HOLD_MAX));
        let mut verdicts = Vec::new();
        for mut claim in std::mem::take(&mut self.waiting) {
            if self.held.iter().any(|other| overlap(&other.lock, &claim.lock)) {
                claim.behind = now;
            }
            let mut ahead = self.held.iter().chain(&self.waiting);
            if has_expired(&claim, LOCK_WAIT_MAX) {
                verdicts.push((claim.asker, Verdict::Conflict));
            } else if ahead.any(|other| overlap(&other.lock, &claim.lock)) || yields(&claim.lock, claim.behind) {
                self.waiting.push_back(claim);
            } else {
                verdicts.push((claim.asker.clone(), Verdict::Applied(sealed)));
                self.held.push(Claim { since: now, ..claim });
            }
        }
        verdicts
    }
}
