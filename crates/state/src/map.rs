//! A table with one value for each key.

use std::collections::BTreeMap;

use freshet_protocol::Vnode;
use freshet_protocol::step::Step;

use crate::disk::Stored;
use crate::journal::Change;
use crate::key::Key;
use crate::memory::append;
use crate::order::are_equal;
use crate::record::{Reader, Record, write_bytes};
use crate::shared::OpenTable;
use crate::table::{Table, Vnodes};

/// Key bytes to value bytes, open for one step. An entry costs about 12 bytes more than its key and value.
pub struct Map<'a> {
    pub(crate) table: OpenTable<'a>,
    pub(crate) vnodes: &'a Vnodes,
    pub(crate) step: Step,
}

/// What [`Map::update`] is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Update {
    Keep,
    /// Store what was written to the buffer.
    Put,
    Remove,
}

/// A key's value, if it has one.
type Value<'a> = Option<&'a [u8]>;

fn visit_changes<'a>(
    changes: impl Iterator<Item = Change<'a>>,
    mut visit: impl FnMut(Vnode, &'a [u8], Value<'a>, Value<'a>),
) {
    for change in changes {
        if let (Record::Set { key, value: old }, Some(Record::Set { value: new, .. })) =
            (change.inverse, Record::read(&mut Reader(change.forward)))
        {
            visit(change.vnode, key, old, new);
        }
    }
}

impl<'a> Map<'a> {
    /// How many keys to give [`Map::prefetch`] at a time. It is more once the table is partly on disk.
    pub fn prefetch_keys(&self) -> usize {
        self.table.prefetch_keys()
    }

    /// Announces the next probes, so that their misses overlap, in the processor's caches and on disk.
    pub fn prefetch(&self, keys: &[Key]) {
        self.table.shards.prefetch(keys);
        if self.table.has_spilled() {
            let (disk, keys) = (&self.vnodes.disk, keys.iter().copied().filter(|key| self.needs_disk(*key)).collect());
            self.table.counting_misses(disk, || disk.fetch(self.table.name, keys));
        }
    }

    /// As [`Map::prefetch`], for one who probes all these keys in order and calls this before each. The processor's misses then
    /// pass while earlier keys are worked on.
    #[inline(always)]
    pub fn look_ahead(&self, keys: &[Key], at: usize) {
        /// How far ahead an entry is fetched. Its bucket is fetched twice as far ahead.
        const KEYS: usize = 4;
        if self.table.has_spilled() || at == 0 {
            let len = if self.table.has_spilled() { self.prefetch_keys() } else { 2 * KEYS };
            if at.is_multiple_of(len) {
                self.prefetch(&keys[at..keys.len().min(at + len)]);
            }
        }
        let entries = |key: &Key| Some((&self.table.shards.get(key.vnode)?.entries, key.hash));
        if let Some((entries, hash)) = keys.get(at + 2 * KEYS).and_then(entries) {
            entries.prefetch_bucket(hash);
        }
        if let Some((entries, hash)) = keys.get(at + KEYS).and_then(entries) {
            entries.prefetch_entry(hash);
        }
    }

    #[inline]
    fn needs_disk(&self, key: Key) -> bool {
        self.table.is_stored(key.vnode) && !self.table.shards.get(key.vnode).is_some_and(|shard| shard.overrides(key))
    }

    /// The key's value in the sorted runs, unless the shard overrides it.
    fn stored(&self, key: Key) -> Option<&'a [u8]> {
        if !self.needs_disk(key) {
            return None;
        }
        let disk = &self.vnodes.disk;
        match self.table.counting_misses(disk, || disk.lookup(self.table.name, key)).get() {
            Stored::Small(value) => Some(value),
            Stored::Absent | Stored::Large(_) => None,
        }
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<&[u8]> {
        match self.table.shards.get(key.vnode).and_then(|shard| shard.entries.find(key)) {
            Some((_, value)) => Some(value),
            None if self.table.has_spilled() => self.stored(key),
            None => None,
        }
    }

    /// Reads and changes a key in one probe. `decide` gets its value, and an empty buffer for a new one.
    #[inline(always)]
    pub fn update(&mut self, key: Key, decide: impl FnOnce(Option<&[u8]>, &mut Vec<u8>) -> Update) {
        let is_stored = self.table.is_stored(key.vnode);
        let stored = if is_stored { self.stored(key) } else { None };
        let Table { shards, journal, scratch, .. } = &mut *self.table;
        let entries = &mut shards.get_or_insert(key.vnode).entries;
        let (found, old) = entries.find(key).unzip();
        let old = old.or(stored);
        scratch.clear();
        let value = match decide(old, scratch) {
            Update::Keep => return,
            Update::Put => Some(&scratch[..]),
            Update::Remove => None,
        };
        if are_equal(value, old) {
            return;
        }
        journal.write(self.step, key.vnode, Record::Set { key: key.bytes, value }, old);
        if found.zip(value).is_some_and(|(found, value)| entries.overwrite(key, found, value)) && !is_stored {
            return;
        }
        let (before, is_removed) = (entries.weight(), value.is_none());
        entries.set(key, found, value);
        let after = entries.weight();
        self.table.weigh(self.vnodes, key.vnode, before, after);
        if is_stored {
            self.supersede(key, stored, is_removed);
        }
    }

    /// Hides what the sorted runs have for a key that has just been changed.
    fn supersede(&mut self, key: Key, stored: Option<&[u8]>, is_removed: bool) {
        let disk = &self.vnodes.disk;
        if let Some(stored) = stored {
            let superseded = (key.bytes.len() + stored.len() + 2) as u64;
            disk.stacks[key.vnode.index()].superseded_bytes.update(|bytes| bytes + superseded);
        }
        if is_removed && disk.may_have(self.table.name, key) {
            self.table.change(self.vnodes, key.vnode, |shard, _, _| shard.add_tombstone(key));
        }
    }

    pub fn put(&mut self, key: Key, value: &[u8]) {
        self.update(key, |_, buffer| {
            append(buffer, value);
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

    /// About how many bytes a vnode's keys and values take, wherever they are.
    pub fn size(&self, vnode: Vnode) -> u64 {
        self.table.size_in(self.vnodes, vnode)
    }

    /// A vnode's keys and values, in no particular order. What it reads from disk stays in memory until the operator
    /// returns, so prefer [`Map::for_each`] for a table that may be large.
    pub fn scan(&self, vnode: Vnode) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut stored = Vec::new();
        self.for_each_stored(vnode, |key, value| {
            write_bytes(&mut stored, key);
            write_bytes(&mut stored, value);
        });
        let mut stored = Reader(if stored.is_empty() { &[] } else { self.vnodes.disk.hold(stored) });
        self.resident(vnode).chain(std::iter::from_fn(move || Some((stored.bytes()?, stored.bytes()?))))
    }

    /// Visits a vnode's keys and values, in no particular order. It leaves the cache as it is.
    pub fn for_each(&self, vnode: Vnode, mut visit: impl FnMut(&[u8], &[u8])) {
        for (key, value) in self.resident(vnode) {
            visit(key, value);
        }
        self.for_each_stored(vnode, visit);
    }

    fn resident(&self, vnode: Vnode) -> impl Iterator<Item = (&[u8], &[u8])> {
        let shard = self.table.shards.get(vnode).filter(|_| self.vnodes.owned[vnode.index()]);
        shard.into_iter().flat_map(|shard| shard.entries.iter())
    }

    fn for_each_stored(&self, vnode: Vnode, mut visit: impl FnMut(&[u8], &[u8])) {
        if !self.table.is_stored(vnode) || !self.vnodes.owned[vnode.index()] {
            return;
        }
        let (disk, shard) = (&self.vnodes.disk, self.table.shards.get(vnode));
        self.table.counting_misses(disk, || {
            disk.scan(self.table.name, vnode, &[], |item| {
                if !shard.is_some_and(|shard| shard.overrides(Key::new(vnode, item.key))) {
                    visit(item.key, item.row);
                }
                true
            });
        });
    }

    /// Visits each change that was made after a step, oldest first: the key, its value before, and its value after.
    pub fn changes_after<'s>(
        &'s self,
        step: impl Into<Step>,
        visit: impl FnMut(Vnode, &'s [u8], Value<'s>, Value<'s>),
    ) {
        visit_changes(self.table.journal.after(step.into()), visit);
    }

    /// As [`Map::changes_after`], for the changes of one step.
    pub fn changes_in<'s>(&'s self, step: Step, visit: impl FnMut(Vnode, &'s [u8], Value<'s>, Value<'s>)) {
        visit_changes(self.table.journal.of(step), visit);
    }

    /// Visits the keys and values that the `wanted` vnodes had after a step, in no particular order.
    /// It reads the later steps' journal once, so ask for many vnodes at a time.
    pub fn scan_at(
        &self,
        step: impl Into<Step>,
        wanted: impl Fn(Vnode) -> bool,
        mut visit: impl FnMut(Vnode, &[u8], &[u8]),
    ) {
        let mut past = BTreeMap::new();
        for change in self.table.journal.after(step.into()).filter(|change| wanted(change.vnode)) {
            if let Record::Set { key, value } = change.inverse {
                past.entry((change.vnode, key)).or_insert(value);
            }
        }
        for vnode in self.vnodes().into_iter().filter(|vnode| wanted(*vnode)) {
            self.for_each(vnode, |key, value| {
                if !past.contains_key(&(vnode, key)) {
                    visit(vnode, key, value);
                }
            });
        }
        for ((vnode, key), value) in past {
            value.inspect(|value| visit(vnode, key, value));
        }
    }
}
