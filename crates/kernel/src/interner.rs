//! Gives byte strings small numbers.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use freshet_state::{PREFETCH_KEYS, compare, prefetch};

/// A string of up to this length is its own tag, so finding it compares one word.
const SHORT_BYTES_MAX: usize = 7;
const SPARSE_BUCKETS_MAX: usize = 2048;

/// Numbers encoded values in the order in which they come. NULL has the code 0, whether it is encoded or left out.
pub struct Interner {
    /// Probed linearly, and at most half full. A free one has the tag 0.
    buckets: Vec<(u64, u32)>,
    bytes: Vec<u8>,
    /// Where each code's string begins, and then where the last one ends.
    offsets: Vec<usize>,
    hasher: RandomState,
    seed: u64,
}

impl Default for Interner {
    fn default() -> Self {
        let (buckets, hasher) = (vec![(0, 0); 4], RandomState::default());
        let mut this = Self { buckets, bytes: Vec::new(), offsets: vec![0], seed: hasher.hash_one(0), hasher };
        this.insert(Self::NULL);
        this
    }
}

impl Interner {
    /// How a field encodes NULL. No other value begins with it.
    pub const NULL: &[u8] = &[0xff];

    pub fn len(&self) -> usize {
        self.offsets.len() - 1
    }

    /// The size of all strings.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn footprint(&self) -> usize {
        self.bytes.capacity() + size_of_val(&self.buckets[..]) + size_of_val(&self.offsets[..])
    }

    #[inline(always)]
    pub fn get(&self, code: u32) -> &[u8] {
        &self.bytes[self.offsets[code as usize]..self.offsets[code as usize + 1]]
    }

    /// The top byte is the length of a short string. Those are read with loads that may overlap.
    #[inline(always)]
    fn tag(&self, bytes: &[u8]) -> u64 {
        let bytes = if bytes.is_empty() { Self::NULL } else { bytes };
        let len = bytes.len();
        let word = match (bytes.first_chunk(), bytes.last_chunk()) {
            // The lengths of small integers vary from row to row, and must not be branched on.
            _ if len <= 4 => {
                u32::from_le_bytes([bytes[0], bytes[(len - 1) / 2], bytes[len / 2], bytes[len - 1]]).into()
            }
            (Some(low), Some(high)) if len <= SHORT_BYTES_MAX => {
                u64::from(u32::from_le_bytes(*low)) | u64::from(u32::from_le_bytes(*high)) << (8 * (len - 4))
            }
            _ => return self.hasher.hash_one(bytes) | 1 << 63,
        };
        word | (len as u64) << 56
    }

    #[inline(always)]
    fn home(&self, tag: u64) -> usize {
        let product = u128::from(tag ^ self.seed) * 0x9e37_79b9_7f4a_7c15;
        ((product as u64 ^ (product >> 64) as u64).wrapping_mul(self.seed | 1) >> 32) as usize
    }

    #[inline(always)]
    fn probe(&self, tag: u64, bytes: &[u8]) -> Option<u32> {
        let mut at = self.home(tag);
        loop {
            let (other, code) = self.buckets[at & (self.buckets.len() - 1)];
            if other == tag && (bytes.len() <= SHORT_BYTES_MAX || compare(self.get(code), bytes).is_eq()) {
                return Some(code);
            }
            if other == 0 {
                return None;
            }
            at += 1;
        }
    }

    pub fn find(&self, bytes: &[u8]) -> Option<u32> {
        self.probe(self.tag(bytes), bytes)
    }

    /// Appends the code of each string.
    pub fn add_codes(&mut self, strings: &[&[u8]], codes: &mut Vec<u32>) {
        let (mut tags, mut found) = ([0; PREFETCH_KEYS], [0; PREFETCH_KEYS]);
        for strings in strings.chunks(PREFETCH_KEYS) {
            for at in 0..strings.len() {
                tags[at] = self.tag(strings[at]);
                prefetch(&raw const self.buckets[self.home(tags[at]) & (self.buckets.len() - 1)]);
            }
            for at in 0..strings.len() {
                found[at] = match self.probe(tags[at], strings[at]) {
                    Some(code) => code,
                    None => self.insert(strings[at]),
                };
            }
            codes.extend_from_slice(&found[..strings.len()]);
        }
    }

    #[inline(never)]
    fn insert(&mut self, bytes: &[u8]) -> u32 {
        let code = self.len() as u32;
        // While it is small it is kept sparse, since a collision costs a mispredicted branch.
        if (8 * self.len()).min(SPARSE_BUCKETS_MAX - 1).max(2 * self.len()) >= self.buckets.len() {
            let larger = vec![(0, 0); 2 * self.buckets.len()];
            let old = std::mem::replace(&mut self.buckets, larger);
            old.into_iter().filter(|(tag, _)| *tag != 0).for_each(|(tag, code)| self.place(tag, code));
        }
        self.place(self.tag(bytes), code);
        self.bytes.extend_from_slice(bytes);
        self.offsets.push(self.bytes.len());
        code
    }

    fn place(&mut self, tag: u64, code: u32) {
        let mask = self.buckets.len() - 1;
        let mut at = self.home(tag) & mask;
        while self.buckets[at].0 != 0 {
            at = (at + 1) & mask;
        }
        self.buckets[at] = (tag, code);
    }
}
