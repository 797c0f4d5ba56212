//! Gives byte strings small numbers.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;

/// A string of up to this length is its own tag, so finding it compares one word.
const SHORT_BYTES_MAX: usize = 7;

/// Numbers encoded values in the order in which they come. NULL has the code 0, whether it is encoded or left out.
pub struct Interner {
    /// Probed linearly, and at most half full. A free one has the tag 0.
    buckets: Vec<(u64, u32)>,
    bytes: Vec<u8>,
    /// Where each code's string begins, and then where the last one ends.
    offsets: Vec<usize>,
    hasher: RandomState,
}

impl Default for Interner {
    fn default() -> Self {
        let (buckets, hasher) = (vec![(0, 0); 64], RandomState::default());
        let mut this = Self { buckets, bytes: Vec::new(), offsets: vec![0], hasher };
        this.code(Self::NULL);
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
        let len = bytes.len();
        let word = match (bytes.first_chunk(), bytes.last_chunk()) {
            _ if len > SHORT_BYTES_MAX => return self.hasher.hash_one(bytes) | 1 << 63,
            (Some(low), Some(high)) => {
                u64::from(u32::from_le_bytes(*low)) | u64::from(u32::from_le_bytes(*high)) << (8 * (len - 4))
            }
            _ => u32::from_le_bytes([bytes[0], bytes[len / 2], bytes[len - 1], 0]).into(),
        };
        word | (len as u64) << 56
    }

    #[inline(always)]
    pub fn find(&self, bytes: &[u8]) -> Option<u32> {
        if bytes.is_empty() {
            return Some(0);
        }
        let tag = self.tag(bytes);
        let mut at = self.hasher.hash_one(tag) as usize;
        loop {
            let (other, code) = self.buckets[at & (self.buckets.len() - 1)];
            if other == tag && (bytes.len() <= SHORT_BYTES_MAX || self.get(code) == bytes) {
                return Some(code);
            }
            if other == 0 {
                return None;
            }
            at = at.wrapping_add(1);
        }
    }

    #[inline(always)]
    pub fn code(&mut self, bytes: &[u8]) -> u32 {
        match self.find(bytes) {
            Some(code) => code,
            None => self.insert(bytes),
        }
    }

    #[inline(never)]
    fn insert(&mut self, bytes: &[u8]) -> u32 {
        let code = self.len() as u32;
        if 2 * self.len() >= self.buckets.len() {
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
        let mut at = self.hasher.hash_one(tag) as usize & mask;
        while self.buckets[at].0 != 0 {
            at = (at + 1) & mask;
        }
        self.buckets[at] = (tag, code);
    }
}
