//! A leaf of a [segment](crate::segments): some keys in the order of their [ranks](rank), each with its ids.
//!
//! | bytes | what |
//! | --- | --- |
//! | 4, 1 and 1 | the number of keys, and the widths of the next two arrays |
//! | | for each key, its rank's distance from the first |
//! | | for each key, where its entry ends |
//! | | the entries: the key unless its rank tells it, and then each id's distance from the one before |
//! | 8 | padding, so that any number can be read with one load |

use freshet_rows::{key_hash, varint};

use crate::RowId;

const HEADER_BYTES: usize = 6;
/// The ranks from here on are hashes.
const HASHED: u64 = 1 << 63;

/// A short key is its own rank, so ids that were made at about the same time are in the same few leaves.
#[inline]
pub fn rank(key: &[u8]) -> u64 {
    match key.len() {
        ..8 => key.iter().fold(1, |rank, byte| rank << 8 | u64::from(*byte)),
        _ => HASHED | key_hash(key) >> 32,
    }
}

/// A key, with its encoded ids.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub rank: u64,
    /// It is empty if the rank tells it.
    pub key: &'a [u8],
    ids: &'a [u8],
}

impl Entry<'_> {
    /// Whether it is for this key, which has its rank.
    #[inline]
    pub fn is_for(self, key: &[u8]) -> bool {
        self.rank < HASHED || self.key == key
    }

    /// `base` is that of its segment.
    #[inline]
    pub fn visit(mut self, mut base: u64, mut visit: impl FnMut(RowId)) {
        while let Some(gap) = varint::take(&mut self.ids) {
            base += gap;
            visit(RowId(base));
        }
    }
}

#[derive(Clone, Copy)]
pub struct Leaf<'a> {
    first_rank: u64,
    len: usize,
    ranks: Numbers<'a>,
    ends: Numbers<'a>,
    entries: &'a [u8],
}

/// Little-endian numbers of one width.
#[derive(Clone, Copy)]
struct Numbers<'a> {
    bytes: &'a [u8],
    width: usize,
}

impl Numbers<'_> {
    #[inline(always)]
    fn get(self, at: usize) -> u64 {
        let word = self.bytes[at * self.width..].first_chunk().expect("a leaf is padded");
        u64::from_le_bytes(*word) & u64::MAX >> (64 - 8 * self.width)
    }
}

/// The first position from `start` on that is not before what is sought. It is quickest if that is near.
#[inline(always)]
pub fn gallop(mut start: usize, len: usize, is_before: impl Fn(usize) -> bool) -> usize {
    let mut step = 1;
    while start + step <= len && is_before(start + step - 1) {
        (start, step) = (start + step, 2 * step);
    }
    while step > 1 {
        step /= 2;
        start += step * usize::from(start + step <= len && is_before(start + step - 1));
    }
    start
}

impl<'a> Leaf<'a> {
    pub fn read(first_rank: u64, bytes: &'a [u8]) -> Self {
        let (&[a, b, c, d, rank_width, end_width], bytes) =
            bytes.split_first_chunk::<HEADER_BYTES>().expect("a header");
        let len = u32::from_le_bytes([a, b, c, d]) as usize;
        let ranks = Numbers { bytes, width: rank_width.into() };
        let ends = Numbers { bytes: &bytes[len * ranks.width..], width: end_width.into() };
        Self { first_rank, len, ranks, ends, entries: &ends.bytes[len * ends.width..] }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn rank(&self, at: usize) -> u64 {
        self.first_rank + self.ranks.get(at)
    }

    #[inline(always)]
    pub fn entry(&self, at: usize) -> Entry<'a> {
        let (rank, start) = (self.rank(at), at.checked_sub(1).map_or(0, |before| self.ends.get(before)));
        let mut ids = &self.entries[start as usize..self.ends.get(at) as usize];
        let key = if rank < HASHED { &[] } else { varint::take_bytes(&mut ids).expect("a hashed key is stored") };
        Entry { rank, key, ids }
    }
}

/// Makes the leaves of one segment.
pub struct Writer {
    base: u64,
    leaf_bytes: usize,
    ranks: Vec<u64>,
    ends: Vec<u64>,
    entries: Vec<u8>,
    /// Each with its first rank.
    leaves: Vec<(u64, Vec<u8>)>,
}

impl Writer {
    /// No id may be below `base`. A leaf ends once it has so many bytes.
    pub fn new(base: u64, leaf_bytes: usize) -> Self {
        Self { base, leaf_bytes, ranks: Vec::new(), ends: Vec::new(), entries: Vec::new(), leaves: Vec::new() }
    }

    /// Ranks must not fall, and ids must ascend. The key matters only if its rank does not tell it.
    #[inline]
    pub fn push(&mut self, rank: u64, key: &[u8], ids: &[RowId]) {
        if self.entries.len() + 4 * self.ranks.len() >= self.leaf_bytes && self.ranks.last() != Some(&rank) {
            self.close();
        }
        if rank >= HASHED {
            varint::put_bytes(&mut self.entries, key);
        }
        let mut last = self.base;
        ids.iter().for_each(|id| varint::put(&mut self.entries, id.0 - std::mem::replace(&mut last, id.0)));
        self.ranks.push(rank);
        self.ends.push(self.entries.len() as u64);
    }

    fn close(&mut self) {
        let Some((&first, &last)) = self.ranks.first().zip(self.ranks.last()) else { return };
        let [rank_width, end_width] =
            [last - first, self.entries.len() as u64].map(|most| (most | 1).ilog2() as u8 / 8 + 1);
        let mut leaf = Vec::with_capacity(HEADER_BYTES + 12 * self.ranks.len() + self.entries.len() + 16);
        leaf.extend((self.ranks.len() as u32).to_le_bytes());
        leaf.extend([rank_width, end_width]);
        self.ranks
            .drain(..)
            .for_each(|rank| varint::put_prefix(&mut leaf, (rank - first).to_le_bytes(), rank_width.into()));
        self.ends.drain(..).for_each(|end| varint::put_prefix(&mut leaf, end.to_le_bytes(), end_width.into()));
        leaf.append(&mut self.entries);
        leaf.extend([0; 8]);
        self.leaves.push((first, leaf));
    }

    /// Each leaf, with its first rank.
    pub fn finish(mut self) -> Vec<(u64, Vec<u8>)> {
        self.close();
        self.leaves
    }
}
