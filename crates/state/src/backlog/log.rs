//! Pages of records, spelled as in a checkpoint. A record's *address* is the number of its page, and its offset in that.

use std::ops::Range;

use super::Change;
use crate::memory::{CACHE_LINE_BYTES, block_size, prefetch};
use crate::record::{Reader, Record, tag};

/// No page is larger, unless it has only one record.
pub(super) const PAGE_BYTES: usize = 16 * 1024;
const PAGE_BYTES_MIN: usize = 64;
/// The first page grows by copying up to this size. Most shards are small, and a list of tiny pages would double their memory.
const GROWN_BYTES_MAX: usize = 1024;
/// The most that a record takes beside its key and its row.
const HEAD_BYTES_MAX: usize = 21;

#[derive(Default)]
pub(super) struct Log {
    /// The newest page is apart, so that a small log has one pointer less to follow.
    last: Vec<u8>,
    full: Vec<Vec<u8>>,
    /// The sums of the full pages' lengths and capacities.
    full_size: usize,
    full_capacity: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Logged<'a> {
    pub change: Change<'a>,
    /// It no longer counts, but as a part of the journal.
    pub is_struck: bool,
    /// Where it starts in the bytes that it was read from.
    pub offset: usize,
    pub size: usize,
}

#[inline(always)]
fn read(bytes: &[u8], offset: usize) -> Logged<'_> {
    let mut input = Reader(&bytes[offset..]);
    let Some(Record::Add { key, row, count }) = Record::read(&mut input) else { unreachable!("a record starts here") };
    let (is_struck, size) = (bytes[offset] & tag::STRUCK != 0, bytes.len() - offset - input.0.len());
    Logged { change: (key, row, count), is_struck, offset, size }
}

/// The records in some bytes of a page.
#[inline]
pub(super) fn records(bytes: &[u8]) -> Records<'_> {
    Records { bytes, offset: 0 }
}

pub(super) struct Records<'a> {
    bytes: &'a [u8],
    offset: usize,
}

impl<'a> Iterator for Records<'a> {
    type Item = Logged<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Logged<'a>> {
        if self.offset == self.bytes.len() {
            return None;
        }
        let record = read(self.bytes, self.offset);
        self.offset += record.size;
        Some(record)
    }
}

impl Log {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { last: Vec::with_capacity(block_size(bytes + HEAD_BYTES_MAX).min(PAGE_BYTES)), ..Self::default() }
    }

    #[inline]
    pub fn size(&self) -> usize {
        self.full_size + self.last.len()
    }

    #[inline]
    pub fn footprint(&self) -> usize {
        self.full_capacity + self.last.capacity() + self.full.capacity() * size_of::<Vec<u8>>()
    }

    /// The address after the last record.
    pub fn end(&self) -> usize {
        self.full.len() * PAGE_BYTES + self.last.len()
    }

    /// Asks for the memory from this distance before the end on.
    #[inline]
    pub fn prefetch_end(&self, distance: usize) {
        let start = self.last.as_ptr().wrapping_add(self.last.len().saturating_sub(distance));
        prefetch(start);
        prefetch(start.wrapping_add(CACHE_LINE_BYTES));
    }

    #[inline]
    pub fn prefetch(&self, address: usize) {
        let start = self.page(address / PAGE_BYTES).as_ptr().wrapping_add(address % PAGE_BYTES);
        prefetch(start);
        prefetch(start.wrapping_add(CACHE_LINE_BYTES / 2));
    }

    #[inline(always)]
    pub fn append(&mut self, (key, row, count): Change) {
        let needed = key.len() + row.len() + HEAD_BYTES_MAX;
        if self.last.len() + needed > self.last.capacity().min(PAGE_BYTES) {
            self.make_room(needed);
        }
        Record::Add { key, row, count }.write_briefly(&mut self.last);
    }

    #[cold]
    fn make_room(&mut self, needed: usize) {
        let len = self.last.len();
        if self.full.is_empty() && len + needed <= GROWN_BYTES_MAX {
            return self
                .last
                .reserve_exact(block_size(len + len / 2 + needed).clamp(PAGE_BYTES_MIN, GROWN_BYTES_MAX) - len);
        }
        let page = Vec::with_capacity(block_size(self.size() / 4).clamp(GROWN_BYTES_MAX / 2, PAGE_BYTES).max(needed));
        let full = std::mem::replace(&mut self.last, page);
        if !full.is_empty() {
            self.full_size += full.len();
            self.full_capacity += full.capacity();
            self.full.push(full);
        }
    }

    #[inline(always)]
    fn page(&self, number: usize) -> &[u8] {
        self.full.get(number).unwrap_or(&self.last)
    }

    #[inline(always)]
    pub fn get(&self, address: usize) -> Logged<'_> {
        read(self.page(address / PAGE_BYTES), address % PAGE_BYTES)
    }

    /// Strikes a record out, and returns its size.
    pub fn strike(&mut self, address: usize) -> usize {
        self.full.get_mut(address / PAGE_BYTES).unwrap_or(&mut self.last)[address % PAGE_BYTES] |= tag::STRUCK;
        self.get(address).size
    }

    /// The bytes between two distances from the end, oldest first. Each page's part comes with its address.
    #[inline]
    pub fn tail(&self, distances: Range<usize>) -> impl Iterator<Item = (usize, &[u8])> {
        let (mut page, mut distance, mut left) = (self.full.len(), distances.end, distances.len());
        while distance > self.page(page).len() {
            distance -= self.page(page).len();
            page -= 1;
        }
        let mut offset = self.page(page).len() - distance;
        std::iter::from_fn(move || {
            if left == 0 {
                return None;
            }
            let rest = &self.page(page)[offset..];
            let part = (page * PAGE_BYTES + offset, &rest[..left.min(rest.len())]);
            (page, offset, left) = (page + 1, 0, left - part.1.len());
            Some(part)
        })
    }

    /// Removes so many bytes from the end.
    pub fn cut_off(&mut self, mut bytes: usize) {
        while bytes > self.last.len() {
            bytes -= self.last.len();
            self.last = self.full.pop().expect("the log has that many bytes");
            self.full_size -= self.last.len();
            self.full_capacity -= self.last.capacity();
        }
        self.last.truncate(self.last.len() - bytes);
    }
}
