//! A table with one value for each key.

use std::cell::RefMut;
use std::collections::BTreeMap;

use freshet_protocol::{Epoch, Vnode};

use crate::key::Key;
use crate::record::Record;
use crate::table::{Table, Vnodes};

/// Key bytes to value bytes, open for one epoch. An entry costs about 16 bytes more than its key and value.
pub struct Map<'a> {
    pub(crate) table: RefMut<'a, Table>,
    pub(crate) vnodes: &'a Vnodes,
    pub(crate) epoch: Epoch,
}

/// What [`Map::update`] is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Update {
    Keep,
    /// Store what was written to the buffer.
    Put,
    Remove,
}

impl Map<'_> {
    /// Overlaps the cache misses of the next probes. Give it about [`crate::PREFETCH_KEYS`] keys at a time.
    pub fn prefetch(&self, keys: &[Key]) {
        self.table.shards.prefetch(keys);
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<&[u8]> {
        self.table.shards.get(key.vnode)?.entries.find(key).map(|(_, value)| value)
    }

    /// Reads and changes a key in one probe. `decide` gets its value, and an empty buffer for a new one.
    #[inline]
    pub fn update(&mut self, key: Key, decide: impl FnOnce(Option<&[u8]>, &mut Vec<u8>) -> Update) {
        let epoch = self.epoch;
        self.table.change(self.vnodes, key.vnode, |shard, journal, buffer| {
            let (found, old) = shard.entries.find(key).unzip();
            buffer.clear();
            let value = match decide(old, buffer) {
                Update::Keep => return,
                Update::Put => Some(&buffer[..]),
                Update::Remove => None,
            };
            if value != old {
                journal.write(epoch, key.vnode, Record::Set { key: key.bytes, value }, old);
                shard.entries.set(key, found, value);
            }
        });
    }

    pub fn put(&mut self, key: Key, value: &[u8]) {
        self.update(key, |_, buffer| {
            buffer.extend_from_slice(value);
            Update::Put
        });
    }

    pub fn remove(&mut self, key: Key) {
        self.update(key, |_, _| Update::Remove);
    }

    /// The owned vnodes that have any key, in order. [`Vnode::SHARED`] counts as owned.
    pub fn vnodes(&self) -> Vec<Vnode> {
        self.table.occupied(self.vnodes)
    }

    /// A vnode's keys and values, in no particular order.
    pub fn scan(&self, vnode: Vnode) -> impl Iterator<Item = (&[u8], &[u8])> {
        let shard = self.table.shards.get(vnode).filter(|_| self.vnodes.owned[vnode.index()]);
        shard.into_iter().flat_map(|shard| shard.entries.iter())
    }

    /// Visits each change that was made after an epoch, oldest first: the key, its value before, and its value after.
    pub fn changes_after<'s>(
        &'s self,
        epoch: Epoch,
        mut visit: impl FnMut(Vnode, &'s [u8], Option<&'s [u8]>, Option<&'s [u8]>),
    ) {
        for change in self.table.journal.after(epoch) {
            if let (Record::Set { key, value: old }, Some(Record::Set { value: new, .. })) =
                (change.inverse, Record::read(&mut crate::record::Reader(change.forward)))
            {
                visit(change.vnode, key, old, new);
            }
        }
    }

    /// Visits the keys and values that the `wanted` vnodes had at the end of an epoch, in no particular order.
    /// It reads the later epochs' journal once, so ask for many vnodes at a time.
    pub fn scan_at(&self, epoch: Epoch, wanted: impl Fn(Vnode) -> bool, mut visit: impl FnMut(Vnode, &[u8], &[u8])) {
        let mut past = BTreeMap::new();
        for change in self.table.journal.after(epoch).filter(|change| wanted(change.vnode)) {
            if let Record::Set { key, value } = change.inverse {
                past.entry((change.vnode, key)).or_insert(value);
            }
        }
        for vnode in self.vnodes().into_iter().filter(|vnode| wanted(*vnode)) {
            let unchanged = self.scan(vnode).filter(|(key, _)| !past.contains_key(&(vnode, *key)));
            unchanged.for_each(|(key, value)| visit(vnode, key, value));
        }
        for ((vnode, key), value) in past {
            value.inspect(|value| visit(vnode, key, value));
        }
    }
}
