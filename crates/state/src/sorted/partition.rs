//! A partition of a sorted run: some blocks, followed by their index.
//!
//! The index is sealed like a block. It holds a Bloom filter of the partition's keys, the end of each block, and the
//! blocks' fences. Because a run has many, keys that rise with time need only the last one's filter in memory, and a
//! table that is never read needs none.

use std::ops::Range;
use std::sync::atomic::AtomicU64;

use freshet_protocol::Extent;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SortedRun;
use super::block::u32_at;
use super::fences::{Fences, Position};
use crate::memory::{CACHE_LINE_BYTES, prefetch};
use crate::table::TableName;

/// Every partition but a run's last has this many blocks.
pub const PARTITION_BLOCKS: u32 = 32;
/// With this many bits for each key, about one absent key in 55 passes a filter.
const FILTER_BITS_PER_KEY: usize = 10;
const BITS_SET_PER_KEY: u32 = 5;
/// The fences of a partition with short keys fit in so many cache lines.
const PREFETCHED_FENCE_LINES_MAX: usize = 12;

#[derive(Serialize, Deserialize)]
pub struct Partition {
    /// Which of the run's extents it is in, and where in that.
    pub extent: u32,
    pub offset: u32,
    pub blocks_len: u32,
    pub index_len: u32,
    pub filter_words: u32,
    /// Where the index was last put in the cache.
    #[serde(skip)]
    pub cached_at: AtomicU64,
}

impl Partition {
    /// Where it ends in its extent.
    pub fn end(&self) -> u64 {
        u64::from(self.offset) + u64::from(self.blocks_len) + u64::from(self.index_len)
    }
}

impl SortedRun {
    /// Where these bytes of a partition are.
    pub fn extent_of(&self, partition: usize, bytes: Range<u32>) -> Extent {
        let partition = &self.partitions[partition];
        let extent = self.extents[partition.extent as usize];
        let offset = extent.offset + u64::from(partition.offset) + u64::from(bytes.start);
        Extent { offset, len: bytes.len() as u32, ..extent }
    }

    pub fn index_extent(&self, partition: usize) -> Extent {
        let Partition { blocks_len, index_len, .. } = self.partitions[partition];
        self.extent_of(partition, blocks_len..blocks_len + index_len)
    }

    /// Interprets the contents of a partition's index.
    #[inline]
    pub fn index<'a>(&self, partition: usize, contents: &'a [u8]) -> Option<PartitionIndex<'a>> {
        let first_block = partition as u32 * PARTITION_BLOCKS;
        let (filter, rest) = contents.split_at_checked(8 * self.partitions[partition].filter_words as usize)?;
        let (ends, fences) = rest.split_at_checked(4 * PARTITION_BLOCKS.min(self.blocks - first_block) as usize)?;
        Some(PartitionIndex { first_block, filter: filter.as_chunks().0, ends, fences: Fences(fences) })
    }
}

/// The seed of the checksum of a run's block.
pub fn block_seed(run: u64, block: u32) -> u64 {
    run ^ u64::from(block)
}

/// The seed of the checksum of a partition's index.
pub fn index_seed(run: u64, partition: usize) -> u64 {
    run ^ !(partition as u64)
}

/// Blocks are numbered through the whole run.
#[derive(Clone, Copy)]
pub struct PartitionIndex<'a> {
    first_block: u32,
    filter: &'a [[u8; 8]],
    ends: &'a [u8],
    fences: Fences<'a>,
}

impl PartitionIndex<'_> {
    /// False only if the partition has no key with this [`filter_hash`].
    #[inline]
    pub fn may_contain(self, hash: u64) -> bool {
        let (word, mask) = filter_bits(hash, self.filter.len());
        self.filter.get(word).is_some_and(|word| u64::from_le_bytes(*word) & mask == mask)
    }

    /// Asks the processor for what [`PartitionIndex::may_contain`] will read.
    #[inline]
    pub fn prefetch_filter(self, hash: u64) {
        prefetch(self.filter.as_ptr().wrapping_add(filter_bits(hash, self.filter.len()).0));
    }

    /// Asks the processor for what [`PartitionIndex::locate`] and [`PartitionIndex::bytes_of`] will read.
    #[inline]
    pub fn prefetch_fences(self) {
        let fences = self.fences.0.chunks(CACHE_LINE_BYTES).take(PREFETCHED_FENCE_LINES_MAX);
        for line in self.ends.chunks(CACHE_LINE_BYTES).chain(fences) {
            prefetch(line.as_ptr());
        }
    }

    /// The block in which a position of this partition falls.
    pub fn locate(self, position: Position) -> u32 {
        let last = self.ends.len() / 4 - 1;
        self.first_block + self.fences.locate(position).unwrap_or(0).min(last) as u32
    }

    /// Where in the partition these of its blocks are.
    pub fn bytes_of(self, blocks: Range<u32>) -> Range<u32> {
        let start_of = |block: u32| match (block - self.first_block).checked_sub(1) {
            Some(before) => u32_at(self.ends, 4 * before as usize).expect("the block is in this partition") as u32,
            None => 0,
        };
        start_of(blocks.start)..start_of(blocks.end)
    }
}

/// It is part of the stored format.
#[inline]
pub fn filter_hash(table: TableName, key: &[u8]) -> u64 {
    xxh3_64_with_seed(key, table.bits())
}

/// All bits of a key are in one word, so that a probe is one cache miss.
#[inline]
fn filter_bits(hash: u64, words: usize) -> (usize, u64) {
    let mask = (0..BITS_SET_PER_KEY).fold(0, |mask, bit| mask | 1 << (hash >> (6 * bit) & 63));
    ((((hash >> 32) * words as u64) >> 32) as usize, mask)
}

/// Appends the filter of these hashes, and returns how many words it has.
pub fn write_filter(hashes: &[u64], out: &mut Vec<u8>) -> u32 {
    let mut words = vec![0u64; (hashes.len() * FILTER_BITS_PER_KEY).div_ceil(64)];
    for &hash in hashes {
        let (word, mask) = filter_bits(hash, words.len());
        words[word] |= mask;
    }
    out.extend(words.iter().flat_map(|word| word.to_le_bytes()));
    words.len() as u32
}
