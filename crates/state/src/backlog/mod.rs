//! One vnode's part of a bag, as a log of the records that were added to it.
//!
//! - Adding a row appends its record to the [`Log`], and does nothing else.
//! - The log's end is also its journal. A checkpoint copies those bytes as they are, and a rollback cuts them off. The table's
//!   [`Marks`] say where each step's records begin.
//! - The first few reads scan the log. After those, each read brings a hash index up to date: the [`Slots`].
//!   A read of a key above all that have been added needs neither. That is the usual read, since new ids are the greatest.
//! - A key with many rows is *filed* when it is read: its records are struck out, and its rows go to the shard's ordered
//!   entries. There equal rows are added up, and a cursor can point among them.

mod log;
mod marks;
mod slots;

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use self::log::{Log, records};
pub(crate) use self::marks::Marks;
use self::slots::Slots;
use crate::key::{self, Key, PREFETCH_KEYS};
use crate::memory::{CACHE_LINE_BYTES, prefetch};
use crate::order::{compare, equal, rank};
use crate::record::Record;
use crate::shard::Weight;

/// About so many scans cost as much as building the index.
const SCANS_MAX: u8 = 8;
/// The size at which a log is first netted.
const NETTED_BYTES_MIN: usize = 512;
/// A retraction counts as so many times its size. Netting is then due when there are half as many as there were rows.
const RETRACTION_WEIGHT: usize = 12;

/// A key, a row and a count.
pub(crate) type Change<'a> = (&'a [u8], &'a [u8], i64);

#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Backlog {
    log: Log,
    slots: Slots,
    /// So many bytes at the log's end are not in the index.
    unindexed: usize,
    /// No key in the log has a greater [`rank`].
    greatest: u64,
    /// So many bytes at its end may yet be saved or undone, and must stay as they are.
    journaled: usize,
    /// The size of the records that are struck out.
    struck: usize,
    /// The size at which to net it. Each retraction brings that closer.
    net_at: usize,
    /// How often it has been read without an index.
    scans: u8,
    /// Whether any of its records is a retraction.
    retracts: bool,
}

impl Backlog {
    /// Whether it has neither rows nor a journal.
    pub fn is_empty(&self) -> bool {
        self.log.size() == 0
    }

    #[inline]
    pub fn weight(&self) -> Weight {
        let footprint = size_of::<Self>() + self.log.footprint() + self.slots.footprint();
        Weight { size: self.log.size() - self.struck, footprint }
    }

    #[inline]
    pub fn prefetch_head(&self) {
        for line in 0..size_of::<Self>() / CACHE_LINE_BYTES {
            prefetch(std::ptr::from_ref(self).wrapping_byte_add(line * CACHE_LINE_BYTES));
        }
    }

    /// Asks for the memory that the next record will take.
    #[inline]
    pub fn prefetch_end(&self) {
        self.log.prefetch_end(0);
    }

    /// Appends changes, and returns their size. One that is not journaled must come before all that are.
    #[inline]
    pub fn add<'a>(&mut self, changes: impl Iterator<Item = Change<'a>>, is_journaled: bool) -> usize {
        assert!(is_journaled || !self.has_journal(), "a log's journal is its end");
        let before = self.log.size();
        for change @ (key, row, count) in changes {
            self.log.append(change);
            self.greatest = self.greatest.max(rank(key));
            if count < 0 {
                self.retracts = true;
                self.net_at = self.net_at.saturating_sub(RETRACTION_WEIGHT * (key.len() + row.len() + 2));
            }
        }
        let added = self.log.size() - before;
        self.unindexed += added;
        self.journaled += if is_journaled { added } else { 0 };
        added
    }

    /// The records that are not struck out.
    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        self.log.tail(0..self.log.size()).flat_map(|(_, bytes)| live(bytes))
    }

    /// Appends records to a section. With the shard's entries they add up to what it held before its `later` bytes were added.
    pub fn dump(&self, later: usize, out: &mut Vec<u8>) {
        let earlier = self.log.tail(later..self.log.size());
        if self.struck == 0 {
            earlier.for_each(|(_, bytes)| out.extend_from_slice(bytes));
        } else {
            let changes = earlier.flat_map(|(_, bytes)| live(bytes)).chain(self.inverses(later));
            changes.for_each(|(key, row, count)| Record::Add { key, row, count }.write_briefly(out));
        }
    }

    /// A record that is struck out has had an effect elsewhere. This takes that back, for those in the last so many bytes.
    fn inverses(&self, bytes: usize) -> impl Iterator<Item = Change<'_>> {
        let struck = self.log.tail(0..bytes).flat_map(|(_, bytes)| records(bytes)).filter(|record| record.is_struck);
        struck.map(|record| record.change).map(|(key, row, count)| (key, row, count.wrapping_neg()))
    }

    /// Whether a read of a key with this [`rank`] would have to scan or to index any records.
    #[inline(always)]
    pub fn is_behind(&self, rank: u64) -> bool {
        self.unindexed > 0 && rank <= self.greatest
    }

    /// Counts so many reads, and says whether the index should be brought up to date for them.
    #[inline]
    pub fn note_reads(&mut self, reads: usize) -> bool {
        self.scans = self.scans.saturating_add(reads.try_into().unwrap_or(u8::MAX));
        self.scans > SCANS_MAX
    }

    #[inline]
    pub fn prefetch_unindexed(&self) {
        self.log.prefetch_end(self.unindexed);
    }

    /// Asks for the slots of the next records to be indexed.
    pub fn prefetch_new_slots(&self) {
        if let Some((_, bytes)) = self.log.tail(0..self.unindexed).next().filter(|_| !self.slots.is_empty()) {
            live(bytes).take(slots::PREFETCH_DISTANCE).for_each(|(key, ..)| self.slots.prefetch(key::hash(key)));
        }
    }

    /// Brings the index up to date. It holds only insertions, so a retraction either strikes one out or is given to `file`.
    pub fn index(&mut self, mut file: impl FnMut(Change)) {
        let (mut exceptions, mut new) = (Vec::new(), Vec::with_capacity(self.unindexed.min(log::PAGE_BYTES) / 8));
        for (start, bytes) in self.log.tail(0..std::mem::take(&mut self.unindexed)) {
            for record in records(bytes) {
                let (address, (key, _, count)) = (start + record.offset, record.change);
                if record.is_struck {
                    continue;
                } else if count > 0 && Slots::can_hold(address) {
                    new.push((key::hash(key), address as u32));
                } else {
                    exceptions.push(address);
                }
            }
            self.slots.insert_all(&new, &self.log);
            new.clear();
        }
        for address in exceptions {
            let change @ (key, row, count) = self.log.get(address).change;
            let is_opposite = |other: Change| other.2 == count.wrapping_neg() && equal(other.1, row);
            let mut struck = Vec::new();
            if let Some(opposite) = self.slots.remove_recent(key, &self.log, is_opposite) {
                self.struck += self.log.strike(opposite);
            } else {
                if count < 0 {
                    struck = self.slots.remove_key(key, &self.log);
                    struck.iter().for_each(|other| file(self.log.get(*other).change));
                }
                file(change);
            }
            self.struck += struck.into_iter().chain([address]).map(|it| self.log.strike(it)).sum::<usize>();
        }
    }

    /// Gives all of a key's records to `file`, and strikes them out.
    pub fn take_key(&mut self, key: Key, mut file: impl FnMut(Change)) {
        if self.is_behind(rank(key.bytes)) {
            self.index(&mut file);
        }
        let addresses = self.slots.remove_key(key.bytes, &self.log);
        let mut changes: Vec<_> = addresses.iter().map(|address| self.log.get(*address).change).collect();
        changes.sort_unstable_by_key(|(_, row, _)| *row);
        changes.into_iter().for_each(file);
        self.struck += addresses.into_iter().map(|address| self.log.strike(address)).sum::<usize>();
    }

    #[inline]
    pub fn prefetch_slot(&self, key: Key) {
        self.slots.prefetch(key.hash);
    }

    #[inline]
    pub fn prefetch_records(&self, key: Key) {
        self.slots.prefetch_records(key.hash, &self.log);
    }

    /// Visits a key's rows and counts for as long as `visit` returns true, and returns whether it always did.
    #[inline]
    pub fn find<'a>(&'a self, key: Key, mut visit: impl FnMut(&'a [u8], i64) -> bool) -> bool {
        self.slots.find(key, &self.log, &mut visit) && (!self.is_behind(rank(key.bytes)) || self.scan(key, &mut visit))
    }

    fn scan<'a>(&'a self, key: Key, visit: &mut dyn FnMut(&'a [u8], i64) -> bool) -> bool {
        let mut pages = self.log.tail(0..self.unindexed);
        pages.all(|(_, bytes)| live(bytes).all(|(other, row, count)| !equal(other, key.bytes) || visit(row, count)))
    }

    /// If not, all of its counts are positive.
    #[inline]
    pub fn may_retract(&self) -> bool {
        self.retracts
    }

    pub fn has_journal(&self) -> bool {
        self.journaled > 0
    }

    /// The changes between two distances from the log's end, whether or not they have been struck out since.
    pub fn journal(&self, distances: Range<usize>) -> impl Iterator<Item = Change<'_>> {
        assert!(distances.end <= self.journaled, "the journal reaches as far back as the marks");
        self.log.tail(distances).flat_map(|(_, bytes)| records(bytes)).map(|record| record.change)
    }

    /// Appends those changes to a section.
    pub fn save(&self, distances: Range<usize>, out: &mut Vec<u8>) {
        if self.retracts {
            net(self.journal(distances))
                .into_iter()
                .for_each(|(key, row, count)| Record::Add { key, row, count }.write_briefly(out));
        } else {
            self.log.tail(distances).for_each(|(_, bytes)| out.extend_from_slice(bytes));
        }
    }

    /// Takes back the last so many bytes of changes, and forgets the rest of the journal.
    pub fn undo(&mut self, bytes: usize) {
        let mut inverses = Log::default();
        if self.struck > 0 {
            self.inverses(bytes).for_each(|change| inverses.append(change));
            let undone = self.log.tail(0..bytes).flat_map(|(_, bytes)| records(bytes));
            self.struck -= undone.filter(|record| record.is_struck).map(|record| record.size).sum::<usize>();
        }
        self.unindex(bytes);
        self.log.cut_off(bytes);
        (self.journaled, self.unindexed) = (0, self.unindexed - bytes);
        self.add(inverses.tail(0..inverses.size()).flat_map(|(_, bytes)| live(bytes)), false);
    }

    /// Takes the last so many bytes out of the index, at a cost that does not grow with the rest of the log.
    fn unindex(&mut self, bytes: usize) {
        if bytes <= self.unindexed {
            return;
        }
        let mut addresses = Vec::new();
        for (start, bytes) in self.log.tail(self.unindexed..bytes) {
            addresses.extend(records(bytes).filter(|record| !record.is_struck).map(|record| start + record.offset));
        }
        addresses.into_iter().rev().for_each(|address| self.slots.remove_newest(address, &self.log));
        self.unindexed = bytes;
    }

    /// Nets a log that has been loaded if that is due, and says whether it is long enough to be indexed ahead of its reads.
    pub fn warm(&mut self, noise: usize) -> bool {
        self.forget(0, noise);
        self.unindexed > 0 && self.log.size() >= NETTED_BYTES_MIN && self.note_reads(usize::MAX)
    }

    /// Forgets the oldest so many bytes of the journal, and nets the log if that is due. `noise` is any number that differs
    /// between shards.
    pub fn forget(&mut self, bytes: usize, noise: usize) {
        self.journaled = self.journaled.checked_sub(bytes).expect("the journal reaches as far back as the marks");
        let size = self.log.size();
        let is_due = size >= self.net_at.max(NETTED_BYTES_MIN) || self.struck * 3 > size;
        // The journal can only be copied, so it must not be most of the work.
        if is_due && self.journaled * 2 <= size {
            self.net(noise, &[]);
        }
    }

    /// Removes the rows that sort below a bound and are not in the journal, if they are enough to pay for the copying.
    pub fn remove_below(&mut self, bound: &[u8]) {
        let settled = self.journaled..self.log.size();
        let all = self.log.tail(settled.clone()).flat_map(|(_, bytes)| records(bytes));
        let gone = all.filter(|record| record.is_struck || compare(record.change.1, bound).is_lt());
        if gone.map(|record| record.size).sum::<usize>() * 4 > settled.len() {
            self.net(settled.end, bound);
        }
    }

    /// Adds up the records of each key and row from `bound` on, so that the log stays in proportion to the rows that there are.
    #[cold]
    fn net(&mut self, noise: usize, bound: &[u8]) {
        let settled = self.journaled..self.log.size();
        let changes = self.log.tail(settled.clone()).flat_map(|(_, bytes)| live(bytes));
        let sums = net(changes.filter(|(_, row, _)| compare(row, bound).is_ge()));
        let bytes: usize = sums.iter().map(|(key, row, _)| key.len() + row.len() + 2).sum();
        let pays = bytes * 4 <= settled.len() * 3;
        // Rows that hardly repeat are seldom netted.
        let growth = if pays && !self.retracts { 2 } else { 8 };
        if pays {
            let mut log = Log::with_capacity(bytes + self.journaled);
            (self.struck, self.retracts) = (0, sums.iter().any(|(.., count)| *count < 0));
            sums.into_iter().for_each(|change| log.append(change));
            for record in self.log.tail(0..self.journaled).flat_map(|(_, bytes)| records(bytes)) {
                log.append(record.change);
                self.retracts |= record.change.2 < 0;
                if record.is_struck {
                    self.struck += log.strike(log.end() - record.size);
                }
            }
            (self.slots, self.unindexed, self.log) = (Slots::default(), log.size(), log);
        }
        // Shards fill at one pace, and the noise keeps them from all being due at once.
        self.net_at = self.log.size() * growth * (56 + noise % 32) / 64;
    }
}

/// The changes in some of a log's bytes that are not struck out.
#[inline]
fn live(bytes: &[u8]) -> impl Iterator<Item = Change<'_>> {
    records(bytes).filter(|record| !record.is_struck).map(|record| record.change)
}

/// Each key's row once, with the sum of its counts, unless that is zero.
fn net<'a>(changes: impl Iterator<Item = Change<'a>>) -> Vec<Change<'a>> {
    let hash = |(key, row, _): &Change| FixedState::default().hash_one((key, row));
    let mut sums = Vec::with_capacity(PREFETCH_KEYS);
    changes.for_each(|change| sums.push(change));
    let mut firsts = HashTable::<u32>::with_capacity(sums.len());
    for at in 0..sums.len() {
        let change = sums[at];
        let is_same =
            |first: &u32| equal(sums[*first as usize].1, change.1) && equal(sums[*first as usize].0, change.0);
        match firsts.entry(hash(&change), is_same, |first| hash(&sums[*first as usize])) {
            Entry::Vacant(entry) => drop(entry.insert(at as u32)),
            Entry::Occupied(first) => {
                sums[at].2 = 0;
                let first = &mut sums[*first.get() as usize];
                first.2 = first.2.wrapping_add(change.2);
            }
        }
    }
    sums.retain(|(.., count)| *count != 0);
    sums
}
