//! When each view was in error, as far back as a subscriber can resume.

use freshet_protocol::{Epoch, Timestamp, ViewId};
use freshet_state::{Index, Key, Rows, Tables};

use super::Cause;
use crate::ledger::{HOME, decode, encode, is_long_ago};

/// From `epoch` on, the view is in error for this cause, or is not in error.
pub struct Entry {
    pub epoch: Epoch,
    time: Timestamp,
    pub cause: Option<Cause>,
}

/// The entries of each view that has ever been in error, the newest first. They begin with a healthy one at epoch 0.
pub struct Timelines<'a> {
    index: Index<'a>,
    /// A worker that does not own [`HOME`] may hold an older copy of it, which must not be read.
    is_owned: bool,
}

impl<'a> Timelines<'a> {
    /// They are kept in the index of this slot.
    pub fn open(tables: Tables<'a>, slot: u8) -> Self {
        Self { index: tables.index(slot), is_owned: tables.owns(HOME) }
    }

    fn rows(&self, view: ViewId) -> Rows<'_> {
        if self.is_owned { self.index.rows(Key::new(HOME, &encode(&view))) } else { Rows::default() }
    }

    /// The views that have a timeline, in order.
    pub fn views(&self) -> Vec<ViewId> {
        let mut views: Vec<ViewId> = self.index.scan(HOME).map(|(view, _)| decode(view)).collect();
        views.sort_unstable();
        views
    }

    /// The entry in force at `after`, and those up to `upto`, oldest first. `None` if that is no longer known.
    pub fn between(&self, view: ViewId, after: Epoch, upto: Epoch) -> Option<Vec<Entry>> {
        let mut entries = Vec::new();
        let rows = self.rows(view);
        for entry in rows.iter().map(|(row, _)| Entry::read(row)).skip_while(|entry| entry.epoch > upto) {
            if entries.push_mut(entry).epoch <= after {
                entries.reverse();
                return Some(entries);
            }
        }
        rows.is_empty().then_some(entries)
    }

    /// Why the view is in error at the newest epoch, if it is.
    pub fn newest(&self, view: ViewId) -> Option<Cause> {
        self.rows(view).iter().next().and_then(|(row, _)| Entry::read(row).cause)
    }

    /// Adds an entry if the cause differs from the newest, and then forgets the entries that are too old.
    pub fn set(&mut self, view: ViewId, epoch: Epoch, time: Timestamp, cause: Option<&Cause>) {
        if self.newest(view).as_ref() == cause {
            return;
        }
        let key = encode(&view);
        let key = Key::new(HOME, &key);
        if self.rows(view).is_empty() {
            self.index.add(key, &Entry { epoch: Epoch(0), time: Timestamp(0), cause: None }.write(), 1);
        }
        self.index.add(key, &Entry { epoch, time, cause: cause.cloned() }.write(), 1);

        // The newest of the old entries was in force until recently, so it stays.
        let oldest_first = self.rows(view).iter().rev().map(|(row, _)| row);
        let is_old = |entry: Entry| is_long_ago((entry.epoch, entry.time), (epoch, time));
        let old: Vec<_> = oldest_first.take_while(|row| is_old(Entry::read(row))).map(<[u8]>::to_vec).collect();
        for row in old.iter().rev().skip(1) {
            self.index.add(key, row, -1);
        }
    }

    /// Forgets all of a view's entries.
    pub fn remove(&mut self, view: ViewId) {
        let key = encode(&view);
        let key = Key::new(HOME, &key);
        let rows: Vec<_> = self.rows(view).iter().map(|(row, _)| row.to_vec()).collect();
        for row in rows {
            self.index.add(key, &row, -1);
        }
    }
}

impl Entry {
    /// The epoch's bits are inverted, so that the newest entry sorts first.
    fn write(&self) -> Vec<u8> {
        encode(&((!self.epoch.0).to_be_bytes(), self.time, &self.cause))
    }

    fn read(row: &[u8]) -> Entry {
        let (inverted, time, cause) = decode(row);
        Entry { epoch: Epoch(!u64::from_be_bytes(inverted)), time, cause }
    }
}
