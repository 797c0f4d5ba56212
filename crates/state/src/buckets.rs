//! The part of a hash table that finds an entry's *place* in the arena by its hash.
//!
//! A bucket is one cache line, with twelve places and a byte of the hash for each. What does not fit in its home goes to the next
//! bucket that has room, and each bucket counts the entries that have passed it. So a probe mostly reads one line, a miss ends at
//! the first bucket that nothing has passed, and a removal leaves no tombstone. An entry takes about 7.5 bytes here.

use crate::memory::{block_size, prefetch};

const SLOTS: usize = 12;
/// The mean of entries in a bucket at which the table grows. A miss then reads 1.6 buckets.
const LOAD_MAX: usize = 10;
/// The tag of a free slot.
const FREE: u8 = 0;

/// How many [lists of holes](Buckets::holes) a large table has. Their heads are the places of some more buckets, since a shard has
/// no room for another pointer.
pub(crate) const HOLE_LISTS: usize = HOLE_BUCKETS * SLOTS;
const HOLE_BUCKETS: usize = 4;
/// A smaller table has no such lists.
const LARGE_BUCKETS_MIN: usize = 16;

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    tags: [u8; SLOTS],
    /// How many entries have their home here or before, and lie further on.
    passed: u32,
    places: [u32; SLOTS],
}

impl Bucket {
    /// A bit for each slot that has this tag.
    #[inline(always)]
    fn slots_with(&self, tag: u8) -> u32 {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE2, and a bucket is larger and more aligned than the 16 bytes that are read.
        let slots = unsafe {
            use std::arch::x86_64::*;
            let tags = _mm_load_si128(std::ptr::from_ref(self).cast());
            _mm_movemask_epi8(_mm_cmpeq_epi8(tags, _mm_set1_epi8(tag as i8))) as u32
        };
        #[cfg(not(target_arch = "x86_64"))]
        let slots = self.tags.iter().rev().fold(0, |slots, own| slots << 1 | u32::from(*own == tag));
        slots & ((1 << SLOTS) - 1)
    }
}

/// The home of a hash is chosen by its high bits.
#[inline(always)]
fn tag(hash: u32) -> u8 {
    (hash as u8).max(FREE + 1)
}

/// Where a place is noted. It is good until the table next grows.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    bucket: u32,
    slot: u32,
}

#[derive(Default)]
pub(crate) struct Buckets(Box<[Bucket]>);

impl Buckets {
    pub fn with_room_for(entries: usize) -> Self {
        let buckets = if entries <= SLOTS { entries.min(1) } else { entries.div_ceil(LOAD_MAX) };
        let all = if buckets < LARGE_BUCKETS_MIN { buckets } else { buckets + HOLE_BUCKETS };
        Self(vec![Bucket::default(); block_size(all * size_of::<Bucket>()) / size_of::<Bucket>()].into())
    }

    #[inline(always)]
    fn len(&self) -> usize {
        if self.0.len() < LARGE_BUCKETS_MIN + HOLE_BUCKETS { self.0.len() } else { self.0.len() - HOLE_BUCKETS }
    }

    /// How many entries it takes.
    #[inline]
    pub fn room(&self) -> usize {
        if self.len() == 1 { SLOTS } else { self.len() * LOAD_MAX }
    }

    #[inline]
    pub fn footprint(&self) -> usize {
        size_of_val(&*self.0)
    }

    pub fn clear(&mut self) {
        self.0.fill(Bucket::default());
    }

    /// A number that the arena keeps for one of its [`HOLE_LISTS`]. It is zero at first. A small table has none.
    #[inline]
    pub fn holes(&mut self, list: usize) -> Option<&mut u32> {
        let first = self.len();
        Some(&mut self.0.get_mut(first + list / SLOTS)?.places[list % SLOTS])
    }

    #[inline(always)]
    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn after(&self, bucket: usize) -> usize {
        if bucket + 1 == self.len() { 0 } else { bucket + 1 }
    }

    #[inline]
    pub fn prefetch(&self, hash: u32) {
        prefetch(self.0.as_ptr().wrapping_add(self.home(hash)));
    }

    /// The first place in the home of a hash that may have it. The next bucket is fetched if a probe may go on to it.
    #[inline(always)]
    pub fn likely_place(&self, hash: u32) -> Option<u32> {
        let bucket = self.0.get(self.home(hash))?;
        prefetch(std::ptr::from_ref(bucket).wrapping_add(usize::from(bucket.passed > 0)));
        bucket.places.get(bucket.slots_with(tag(hash)).trailing_zeros() as usize).copied()
    }

    /// Asks `examine` about each place that may have this hash, until it has a result.
    #[inline(always)]
    pub fn find<T>(&self, hash: u32, mut examine: impl FnMut(u32) -> Option<T>) -> Option<(Slot, T)> {
        let home = self.home(hash);
        let mut at = home;
        loop {
            let bucket = self.0.get(at)?;
            let mut slots = bucket.slots_with(tag(hash));
            while let Some(place) = bucket.places.get(slots.trailing_zeros() as usize) {
                if let Some(result) = examine(*place) {
                    return Some((Slot { bucket: at as u32, slot: slots.trailing_zeros() }, result));
                }
                slots &= slots - 1;
            }
            at = self.after(at);
            if bucket.passed == 0 || at == home {
                return None;
            }
        }
    }

    /// There must be [room](Buckets::room).
    #[inline(always)]
    pub fn insert(&mut self, hash: u32, place: u32) {
        let mut at = self.home(hash);
        loop {
            let bucket = &mut self.0[at];
            let slot = bucket.slots_with(FREE).trailing_zeros() as usize;
            if slot < SLOTS {
                return (bucket.tags[slot], bucket.places[slot]) = (tag(hash), place);
            }
            bucket.passed += 1;
            at = self.after(at);
        }
    }

    #[inline]
    pub fn replace(&mut self, Slot { bucket, slot }: Slot, place: u32) {
        self.0[bucket as usize].places[slot as usize] = place;
    }

    #[inline]
    pub fn remove(&mut self, hash: u32, Slot { bucket, slot }: Slot) {
        self.0[bucket as usize].tags[slot as usize] = FREE;
        let mut at = self.home(hash);
        while at != bucket as usize {
            self.0[at].passed -= 1;
            at = self.after(at);
        }
    }
}
