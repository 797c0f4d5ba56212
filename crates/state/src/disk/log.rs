//! A circular log of byte strings in memory: the storage of both caches.
//!
//! Records are appended and never change. Eviction drops the oldest chunks, so it takes no bookkeeping: a position
//! simply stops being valid. A record that is used while it is old is appended again, which comes close to LRU.

use std::collections::VecDeque;

use crate::memory::prefetch;
use crate::record::{Reader, unsigned_len, write_unsigned};

/// A position is the number of a chunk and this many bits of offset. A larger record has a chunk to itself.
const OFFSET_BITS: u32 = 16;
const CHUNK_BYTES: usize = 1 << OFFSET_BITS;

pub struct Log {
    /// None ever grows beyond its first capacity, so a record stays at its address until its chunk is dropped.
    chunks: VecDeque<Vec<u8>>,
    /// The number of the oldest chunk. There is no chunk 0, so position 0 is never valid.
    first: u64,
    footprint: usize,
    /// Records before this position are the next to be evicted.
    old_before: u64,
}

impl Default for Log {
    fn default() -> Self {
        Self { chunks: VecDeque::new(), first: 1, footprint: 0, old_before: 0 }
    }
}

impl Log {
    pub fn footprint(&self) -> usize {
        self.footprint
    }

    /// All records so far are before this position, and no later one will be.
    pub fn end(&self) -> u64 {
        let next_chunk = (self.first + self.chunks.len() as u64) << OFFSET_BITS;
        self.chunks.back().map_or(next_chunk, |last| next_chunk - CHUNK_BYTES.saturating_sub(last.len()) as u64)
    }

    /// Appends these parts as one record, and returns its position.
    pub fn push(&mut self, parts: &[&[u8]]) -> u64 {
        let len: usize = parts.iter().map(|part| part.len()).sum();
        let needed = unsigned_len(len) + len;
        if self.chunks.back().is_none_or(|last| last.len() + needed > CHUNK_BYTES) {
            let chunk = Vec::with_capacity(needed.max(CHUNK_BYTES));
            self.footprint += chunk.capacity();
            self.chunks.push_back(chunk);
        }
        let position = self.end();
        let chunk = self.chunks.back_mut().expect("there is a chunk with room");
        write_unsigned(chunk, len as u64);
        for part in parts {
            chunk.extend_from_slice(part);
        }
        position
    }

    #[inline]
    fn bytes_from(&self, position: u64) -> Option<&[u8]> {
        let chunk = self.chunks.get((position >> OFFSET_BITS).checked_sub(self.first)? as usize)?;
        chunk.get(position as usize % CHUNK_BYTES..)
    }

    /// Whether the record at this position is still there.
    #[inline]
    pub fn contains(&self, position: u64) -> bool {
        position >> OFFSET_BITS >= self.first
    }

    /// The record at this position, unless it has been evicted.
    #[inline]
    pub fn get(&self, position: u64) -> Option<&[u8]> {
        Reader(self.bytes_from(position)?).bytes()
    }

    #[inline]
    pub fn prefetch(&self, position: u64) {
        if let Some(bytes) = self.bytes_from(position) {
            prefetch(bytes.as_ptr());
        }
    }

    /// Notes a use of a record that has not been evicted. Returns where it is now, which may be in a new copy.
    #[inline]
    pub fn touch(&mut self, position: u64) -> u64 {
        if position >= self.old_before {
            return position;
        }
        let record = self.get(position).expect("it has not been evicted").to_vec();
        self.push(&[&record])
    }

    /// Evicts the oldest records until at most so many bytes are left.
    pub fn trim(&mut self, limit: usize) {
        while let Some(chunk) = self.chunks.pop_front_if(|_| self.footprint > limit) {
            self.footprint -= chunk.capacity();
            self.first += 1;
        }
        // Those in the oldest third of a full log.
        let old_chunks = self.footprint.saturating_sub(limit - limit / 3) / CHUNK_BYTES;
        self.old_before = (self.first + old_chunks.min(self.chunks.len() / 3) as u64) << OFFSET_BITS;
    }
}
