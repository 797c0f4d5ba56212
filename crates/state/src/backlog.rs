//! Changes to a bag's shard that have not been filed under their keys: pages of records in the order in which they came.
//!
//! Appending is a copy. Finding a key's records is a scan of four bytes a record, hundreds of times cheaper than filing
//! one. So each scan pays for filing a small share, and a shard costs at most about twice what it would have, had we
//! known in advance how often it is read.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::key::{self, Key};
use crate::memory::{block_size, prefetch};
use crate::record::{Reader, write_bytes, write_signed};
use crate::shard::Weight;

/// Pages grow with the backlog, between these sizes. A record starts within the first 64 KiB of its page.
const PAGE_BYTES_MIN: usize = 128;
const PAGE_BYTES_MAX: usize = 16 * 1024;
/// The first page grows by copying up to this size. Most shards are small, and a list of tiny pages would double their memory.
const GROWN_PAGE_BYTES_MAX: usize = 8 * 1024;
/// About so many scans cost as much as filing.
const SCANS_PER_FILING: usize = 256;
/// The records that a backlog may hold before it is first netted.
const NETTED_LEN_MIN: usize = 32;
/// A retraction counts as so many more records. Netting is then due when there are half as many as there were rows.
const RETRACTION_WEIGHT: usize = 12;

#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Backlog {
    /// The newest page is apart, so that appending follows one pointer less.
    last: Page,
    full: VecDeque<Page>,
    len: usize,
    pub weight: Weight,
    /// The length at which to net it. Each retraction brings that closer.
    net_at: usize,
    /// How many bytes the scans so far have paid for.
    credit: usize,
}

#[derive(Default)]
pub(crate) struct Page {
    /// For each record, the lower half of its key's hash and its offset.
    slots: Vec<[u16; 2]>,
    bytes: Vec<u8>,
}

/// A key, a row and a count.
type Change<'a> = (&'a [u8], &'a [u8], i64);

impl Page {
    #[inline]
    fn at(&self, offset: u16) -> Change<'_> {
        let mut input = Reader(&self.bytes[offset.into()..]);
        let mut read = || Some((input.bytes()?, input.bytes()?, input.signed()?));
        read().expect("a record starts here")
    }

    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        self.slots.iter().map(|[_, offset]| self.at(*offset))
    }

    fn weight(&self) -> Weight {
        Weight { size: self.bytes.len(), footprint: self.bytes.capacity() + self.slots.capacity() * 4 }
    }
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The memory that it takes beside its pages' contents. In a small shard that is most of it.
    #[inline]
    pub fn overhead_bytes(&self) -> usize {
        size_of::<Self>() + self.full.capacity() * size_of::<Page>()
    }

    #[inline]
    pub fn prefetch_head(&self) {
        prefetch(self);
        prefetch(std::ptr::from_ref(self).wrapping_byte_add(64));
    }

    /// Asks for the memory that the next record will take.
    #[inline]
    pub fn prefetch_end(&self) {
        prefetch(self.last.slots.as_ptr_range().end);
        prefetch(self.last.bytes.as_ptr_range().end);
        prefetch(self.last.bytes.as_ptr_range().end.wrapping_add(64));
    }

    #[inline]
    pub fn add(&mut self, key: Key, row: &[u8], count: i64) {
        self.append(key.hash, (key.bytes, row, count));
        if count < 0 {
            self.net_at = self.net_at.saturating_sub(RETRACTION_WEIGHT);
        }
        if self.len >= self.net_at.max(NETTED_LEN_MIN) {
            self.net(key.hash);
        }
    }

    #[inline]
    fn append(&mut self, hash: u32, (key, row, count): Change) {
        /// The most that two lengths and a count take in a page of ordinary size.
        const HEAD_BYTES: usize = 16;
        let needed = key.len() + row.len() + HEAD_BYTES;
        if self.last.bytes.len() + needed > self.last.bytes.capacity().min(PAGE_BYTES_MAX) {
            self.turn_page(needed);
        }
        let before = self.last.weight();
        self.last.slots.push([hash as u16, self.last.bytes.len() as u16]);
        write_bytes(&mut self.last.bytes, key);
        write_bytes(&mut self.last.bytes, row);
        write_signed(&mut self.last.bytes, count);
        self.weight.adjust(before, self.last.weight());
        self.len += 1;
    }

    #[cold]
    fn turn_page(&mut self, needed: usize) {
        let grown = block_size((self.last.bytes.len() * 9 / 8 + needed).max(PAGE_BYTES_MIN));
        if grown <= GROWN_PAGE_BYTES_MAX && self.full.is_empty() {
            let before = self.last.weight();
            let Page { slots, bytes } = &mut self.last;
            slots.reserve_exact((grown - bytes.len()) * slots.len() / (bytes.len() + 1) + 2);
            bytes.reserve_exact(grown - bytes.len());
            return self.weight.adjust(before, self.last.weight());
        }
        let bytes = block_size(self.weight.size / 4).clamp(GROWN_PAGE_BYTES_MAX / 4, PAGE_BYTES_MAX).max(needed);
        let slots = bytes * self.len / (self.weight.size + 1) + 4;
        let page = Page { slots: Vec::with_capacity(slots), bytes: Vec::with_capacity(bytes) };
        self.weight.adjust(Weight::default(), page.weight());
        self.full.extend(Some(std::mem::replace(&mut self.last, page)).filter(|full| !full.slots.is_empty()));
    }

    fn pages(&self) -> impl Iterator<Item = &Page> {
        self.full.iter().chain([&self.last])
    }

    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        self.pages().flat_map(Page::iter)
    }

    /// Adds the key's rows and counts to `out`.
    pub fn find<'a>(&'a self, key: Key, out: &mut Vec<(&'a [u8], i64)>) {
        let is_hit = |slot: &[u16; 2]| slot[0] == key.hash as u16;
        for page in self.pages() {
            // Without an early exit this is compiled to vector instructions.
            for slots in page.slots.chunks(64).filter(|slots| slots.iter().fold(false, |any, slot| any | is_hit(slot)))
            {
                let changes = slots.iter().filter(|slot| is_hit(slot)).map(|[_, offset]| page.at(*offset));
                out.extend(changes.filter(|(other, ..)| *other == key.bytes).map(|(_, row, count)| (row, count)));
            }
        }
    }

    /// Pays for a scan.
    pub fn charge(&mut self) {
        self.credit += self.weight.size / SCANS_PER_FILING + PAGE_BYTES_MIN;
    }

    /// Gives up the oldest page, if its filing has been paid for.
    pub fn take_due(&mut self) -> Option<Page> {
        let oldest = self.full.front().unwrap_or(&self.last);
        self.credit = self.credit.checked_sub(oldest.bytes.len()).filter(|_| self.len > 0)?;
        let page = self.full.pop_front().unwrap_or_else(|| std::mem::take(&mut self.last));
        self.weight.adjust(page.weight(), Weight::default());
        self.len -= page.slots.len();
        Some(page)
    }

    /// Adds up the records of each key and row, so that the backlog stays in proportion to the rows that there are.
    #[cold]
    fn net(&mut self, noise: u32) {
        let hash = |(key, row, _): &Change| FixedState::default().hash_one((key, row));
        let (mut sums, mut firsts) =
            (Vec::<Change>::with_capacity(self.len), HashTable::<u32>::with_capacity(self.len));
        for change in self.iter() {
            let is_same = |first: &u32| sums[*first as usize].1 == change.1 && sums[*first as usize].0 == change.0;
            match firsts.entry(hash(&change), is_same, |first| hash(&sums[*first as usize])) {
                Entry::Occupied(first) => {
                    sums[*first.get() as usize].2 = sums[*first.get() as usize].2.wrapping_add(change.2)
                }
                Entry::Vacant(entry) => {
                    entry.insert(sums.len() as u32);
                    sums.push(change);
                }
            }
        }
        sums.retain(|(.., count)| *count != 0);
        let pays = sums.len() * 4 <= self.len * 3;
        let retracts = self.iter().any(|(.., count)| count < 0);
        if pays {
            let mut netted = Self::default();
            sums.into_iter().for_each(|change| netted.append(key::hash(change.0), change));
            *self = netted;
        }
        // Rows that hardly repeat are seldom netted. Shards fill at one pace: noise keeps them from all being due at once.
        let growth = if pays && !retracts { 2 } else { 8 };
        self.net_at = self.len * growth * (56 + noise as usize % 32) / 64;
    }
}
