//! Lets a second thread read a table while its own thread goes on changing it.
//!
//! Every table is behind a lock, which its own thread holds for as long as the table is open. Nobody else wants that lock
//! unless the table has been shared, so code that changes such a table opens it for a few keys at a time.
//!
//! A reader finds the table in the middle of some epoch, and takes back what the journal says of the epochs after the one
//! that it wants.
//!
//! Sorted runs and their caches belong to the table's own thread. So a table that has spilled can't be read in this way.

use std::cell::{RefCell, RefMut};
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use freshet_protocol::Epoch;

use crate::record::{Reader, Record};
use crate::table::{Kind, Table, TableName};
use crate::{Key, Rows};

/// A reader goes through the journal of all later epochs while it holds the lock. It leaves a longer one alone.
const JOURNAL_BYTES_MAX: usize = 4 << 20;

/// A panic may leave the table half changed. Its own thread ignores the poisoned lock, since it rolls the table back, but
/// other threads stay out until the table is shared again.
struct Locked {
    table: RwLock<Table>,
    /// Held by a reader while it waits for the table. The table's own thread passes it before it takes the table again.
    /// Without it, a thread that closes and opens the table in quick succession would never let the reader in.
    turnstile: Mutex<()>,
    /// Whether the turnstile is held, so that nobody need pass it otherwise.
    is_wanted: AtomicBool,
}

/// A table as its own thread holds it.
pub(crate) struct OwnedTable {
    locked: Arc<Locked>,
    /// Borrowed while the table is open, so that opening it twice is a panic and not a deadlock.
    opened: RefCell<()>,
}

/// A table that its own thread has to itself for now.
pub(crate) struct OpenTable<'a> {
    table: RwLockWriteGuard<'a, Table>,
    _opened: RefMut<'a, ()>,
}

/// A handle by which any thread can read a table. It keeps the table's memory alive.
#[derive(Clone)]
pub struct SharedTable(Arc<Locked>);

/// A shared table that is wholly in memory, open for reading. Its own thread can't open it until this is dropped.
pub struct ResidentTable<'a>(RwLockReadGuard<'a, Table>);

impl OwnedTable {
    pub fn new(name: TableName) -> OwnedTable {
        let locked = Locked { table: Table::new(name).into(), turnstile: Mutex::new(()), is_wanted: false.into() };
        OwnedTable { locked: locked.into(), opened: RefCell::new(()) }
    }

    /// Lets a reader that is waiting go first.
    #[inline]
    pub fn open(&self) -> OpenTable<'_> {
        let _opened = self.opened.borrow_mut();
        if self.locked.is_wanted.load(Relaxed) {
            drop(self.locked.turnstile.lock());
        }
        OpenTable { table: self.locked.table.write().unwrap_or_else(PoisonError::into_inner), _opened }
    }

    /// Opens it for long reading, which other threads' reads need not wait for.
    pub fn read(&self) -> RwLockReadGuard<'_, Table> {
        assert!(self.opened.try_borrow().is_ok(), "the table is open already");
        self.locked.table.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Gives a handle for other threads. The table must be sound, so after a panic it must have been rolled back.
    pub fn share(&self) -> SharedTable {
        self.locked.table.clear_poison();
        SharedTable(self.locked.clone())
    }
}

impl SharedTable {
    /// Opens the table to read it as of an epoch. `None` if that must be left to its own thread.
    pub fn read(&self, epoch: Epoch) -> Option<ResidentTable<'_>> {
        let turn = self.0.turnstile.lock();
        self.0.is_wanted.store(true, Relaxed);
        let table = self.0.table.read();
        self.0.is_wanted.store(false, Relaxed);
        drop(turn);
        let table = table.ok()?;
        let is_quick = !table.has_spilled()
            && table.journal.bytes_between(epoch.into(), Epoch(u64::MAX).into()) <= JOURNAL_BYTES_MAX;
        is_quick.then_some(ResidentTable(table))
    }
}

impl ResidentTable<'_> {
    /// Whether it is a map. Otherwise it is an index.
    pub fn is_map(&self) -> bool {
        self.0.name.kind() == Kind::Map
    }

    /// As [`crate::Map::get`], of a map.
    pub fn get(&self, key: Key) -> Option<&[u8]> {
        Some(self.0.shards.get(key.vnode)?.entries.find(key)?.1)
    }

    /// As [`crate::Index::rows`], of an index.
    pub fn rows(&self, key: Key) -> Rows<'_> {
        let shard = self.0.shards.get(key.vnode);
        shard.and_then(|shard| Some(shard.rows(key.bytes, shard.entries.find(key)?.1))).unwrap_or_default()
    }

    /// Visits each change that was made after an epoch: the key, a value or row, and what was added to its count.
    pub fn changes_after<'s>(&'s self, epoch: Epoch, mut visit: impl FnMut(&'s [u8], &'s [u8], i64)) {
        for change in self.0.journal.after(epoch.into()) {
            match (change.inverse, Record::read(&mut Reader(change.forward))) {
                (Record::Add { key, row, count }, _) => visit(key, row, count.wrapping_neg()),
                (Record::Set { key, value: old }, Some(Record::Set { value: new, .. })) => {
                    old.into_iter().for_each(|old| visit(key, old, -1));
                    new.into_iter().for_each(|new| visit(key, new, 1));
                }
                (Record::Set { .. }, _) => unreachable!("a change and its inverse are of one kind"),
            }
        }
    }
}

impl Deref for OpenTable<'_> {
    type Target = Table;

    #[inline]
    fn deref(&self) -> &Table {
        &self.table
    }
}

impl DerefMut for OpenTable<'_> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Table {
        &mut self.table
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

    use super::*;

    /// A reader who waits for the lock gets it during the unwinding, before the engine can withdraw the table.
    #[test]
    fn a_table_whose_writer_was_interrupted_is_not_read_until_it_is_shared_again() {
        let owned = OwnedTable::new(TableName::new(freshet_plan::NodeId(0), Kind::Map, 0));
        let shared = owned.share();
        let interrupted = catch_unwind(AssertUnwindSafe(|| {
            let _table = owned.open();
            resume_unwind(Box::new(()));
        }));
        assert!(interrupted.is_err() && shared.read(Epoch(1)).is_none());
        assert!(owned.share().read(Epoch(1)).is_some());
    }
}
