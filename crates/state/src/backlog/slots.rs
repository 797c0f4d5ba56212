//! A hash index of a log's records, which takes about 7 bytes for each.
//!
//! Each record has a slot of its own, in a bucket that is one cache line, so a key's records are all fetched at once and not along a
//! chain. When a key has [`BLOCK_SLOTS`] of them, they move into a block, to which one slot then points. So no key has
//! more slots than that, and at most one of them, and one in each block, points to a block.

use super::Change;
use super::log::Log;
use crate::key::{self, Key};
use crate::memory::prefetch;
use crate::order::equal;

const BLOCK_SLOTS: usize = 8;
const BUCKET_SLOTS: usize = 16;
const ADDRESS_BITS: u32 = 23;
/// So many insertions ahead, a slot is asked for.
pub(super) const PREFETCH_DISTANCE: usize = 16;

/// From the highest bit down: 8 bits of a key's hash, which are at least 2; whether it points to a block; and the address of a
/// record or the position of that block.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Slot(u32);

impl Slot {
    const FREE: u8 = 0;
    /// The tag of a slot that is free, but that a probe must go on past.
    const VACATED: u8 = 1;

    #[inline(always)]
    fn new(hash: u32, is_block: bool, target: usize) -> Self {
        Self(u32::from(tag_of(hash)) << (ADDRESS_BITS + 1) | u32::from(is_block) << ADDRESS_BITS | target as u32)
    }

    #[inline(always)]
    fn is_block(self) -> bool {
        self.0 >> ADDRESS_BITS & 1 == 1
    }

    #[inline(always)]
    fn target(self) -> usize {
        self.0 as usize % (1 << ADDRESS_BITS)
    }
}

#[inline(always)]
fn tag_of(hash: u32) -> u8 {
    (hash as u8).max(Slot::VACATED + 1)
}

/// Slots, each parted into its highest byte and the others. They are filled in order, and overflow into the next bucket.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    tags: [u8; BUCKET_SLOTS],
    rests: [[u8; 3]; BUCKET_SLOTS],
}

impl Bucket {
    /// A word with a byte for each slot, whose highest bit says whether the slot has this tag.
    #[inline(always)]
    fn matching(&self, tag: u8) -> u128 {
        const LOW_BITS: u128 = u128::from_le_bytes([0x7f; _]);
        let differences = u128::from_le_bytes(self.tags) ^ u128::from_le_bytes([tag; _]);
        !(((differences & LOW_BITS) + LOW_BITS) | differences | LOW_BITS)
    }

    #[inline(always)]
    fn may_overflow(&self) -> bool {
        self.tags[BUCKET_SLOTS - 1] != Slot::FREE
    }

    #[inline(always)]
    fn get(&self, at: usize) -> Slot {
        let [low, middle, high] = self.rests[at];
        Slot(u32::from_le_bytes([low, middle, high, self.tags[at]]))
    }

    #[inline(always)]
    fn set(&mut self, at: usize, slot: Slot) {
        let [rest @ .., tag] = slot.0.to_le_bytes();
        (self.rests[at], self.tags[at]) = (rest, tag);
    }
}

/// The position of the first slot that [`Bucket::matching`] has found.
#[inline(always)]
fn first_of(matching: u128) -> usize {
    matching.trailing_zeros() as usize / 8 % BUCKET_SLOTS
}

#[derive(Default)]
pub(super) struct Slots {
    /// At most three quarters of their slots are not [`Slot::FREE`].
    buckets: Box<[Bucket]>,
    used: usize,
    blocks: Vec<[Slot; BLOCK_SLOTS]>,
}

impl Slots {
    /// Only the first 8 MiB of a log can be indexed. That is 32 GiB of a table whose keys are spread evenly.
    #[inline]
    pub fn can_hold(address: usize) -> bool {
        address < 1 << ADDRESS_BITS
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.buckets.is_empty()
    }

    #[inline]
    pub fn footprint(&self) -> usize {
        size_of_val(&*self.buckets) + self.blocks.capacity() * size_of::<[Slot; BLOCK_SLOTS]>()
    }

    #[inline(always)]
    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.buckets.len() { 0 } else { at + 1 }
    }

    /// The slots that may be those of a key with this hash.
    #[inline(always)]
    fn candidates(&self, hash: u32) -> Candidates<'_> {
        let (at, tag) = (self.home(hash), tag_of(hash));
        Candidates { of: self, at, tag, matching: self.buckets.get(at).map_or(0, |bucket| bucket.matching(tag)) }
    }

    /// Empties a slot, and returns what it held.
    fn vacate(&mut self, at: usize) -> Slot {
        let bucket = &mut self.buckets[at / BUCKET_SLOTS];
        let slot = bucket.get(at % BUCKET_SLOTS);
        bucket.tags[at % BUCKET_SLOTS] = Slot::VACATED;
        slot
    }

    #[inline(always)]
    fn key_of<'a>(&self, mut slot: Slot, log: &'a Log) -> &'a [u8] {
        if slot.is_block() {
            let block = &self.blocks[slot.target()];
            slot = block[usize::from(block[0].is_block())];
        }
        log.get(slot.target()).change.0
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u32) {
        prefetch(self.buckets.as_ptr().wrapping_add(self.home(hash)));
    }

    #[inline]
    pub fn prefetch_records(&self, hash: u32, log: &Log) {
        for (_, slot) in self.candidates(hash) {
            self.prefetch_target(slot, log);
        }
    }

    #[inline(always)]
    fn prefetch_target(&self, slot: Slot, log: &Log) {
        if slot.is_block() { prefetch(&self.blocks[slot.target()]) } else { log.prefetch(slot.target()) }
    }

    /// Adds records, each given by its key's hash and its address.
    pub fn insert_all(&mut self, records: &[(u32, u32)], log: &Log) {
        for (at, &(hash, address)) in records.iter().enumerate() {
            if (self.used + 1) * 4 > self.buckets.len() * BUCKET_SLOTS * 3 {
                self.grow(records.len() - at, log);
            }
            if let Some((later, _)) = records.get(at + PREFETCH_DISTANCE) {
                self.prefetch(*later);
            }
            if self.point(hash, Slot::new(hash, false, address as usize)) >= BLOCK_SLOTS {
                self.gather(hash, log.get(address as usize).change.0, log);
            }
        }
    }

    /// Takes a slot, and returns how many candidates the hash has now.
    #[inline(always)]
    fn point(&mut self, hash: u32, new: Slot) -> usize {
        let (mut at, mut vacated, mut alike) = (self.home(hash), None, 0);
        loop {
            let bucket = &self.buckets[at];
            let matching = bucket.matching(tag_of(hash));
            alike += (matching as u64 | (matching >> 65) as u64).count_ones() as usize;
            if let (None, matching @ 1..) = (vacated, bucket.matching(Slot::VACATED)) {
                vacated = Some((at, first_of(matching)));
            }
            if !bucket.may_overflow() {
                self.used += usize::from(vacated.is_none());
                let (at, place) = vacated.unwrap_or((at, first_of(bucket.matching(Slot::FREE))));
                self.buckets[at].set(place, new);
                return alike + 1;
            }
            at = self.after(at);
        }
    }

    /// Moves a key's slots into a block, if it has enough.
    fn gather(&mut self, hash: u32, key: &[u8], log: &Log) {
        let (mut places, mut len) = ([0; BLOCK_SLOTS], 0);
        self.prefetch_records(hash, log);
        for (at, slot) in self.candidates(hash) {
            if equal(self.key_of(slot, log), key) {
                places[len] = at;
                len += 1;
            }
        }
        if len == BLOCK_SLOTS {
            let block = places.map(|at| self.vacate(at));
            self.point(hash, Slot::new(hash, true, self.blocks.len()));
            if self.blocks.len() == self.blocks.capacity() {
                self.blocks.reserve_exact(self.blocks.len() / 4 + 2);
            }
            self.blocks.push(block);
        }
    }

    #[cold]
    fn grow(&mut self, expected: usize, log: &Log) {
        let mut taken = Vec::with_capacity(self.used);
        for bucket in &self.buckets {
            taken.extend((0..BUCKET_SLOTS).filter(|at| bucket.tags[*at] > Slot::VACATED).map(|at| bucket.get(at)));
        }
        let len = (taken.len() * 5 / 2).max((taken.len() + expected) * 3 / 2) + 4;
        (self.buckets, self.used) = (vec![Bucket::default(); len.div_ceil(BUCKET_SLOTS)].into(), 0);
        for slots in taken.chunks(key::PREFETCH_KEYS) {
            slots.iter().for_each(|slot| self.prefetch_target(*slot, log));
            for &slot in slots {
                self.point(key::hash(self.key_of(slot, log)), slot);
            }
        }
    }

    /// As [`super::Backlog::find`].
    #[inline(always)]
    pub fn find<'a>(&self, key: Key, log: &'a Log, visit: &mut impl FnMut(&'a [u8], i64) -> bool) -> bool {
        for (_, slot) in self.candidates(key.hash) {
            let goes_on = if slot.is_block() {
                let mut visit = |address| {
                    let (_, row, count) = log.get(address).change;
                    visit(row, count)
                };
                !equal(self.key_of(slot, log), key.bytes) || self.visit_blocks(slot, log, &mut visit)
            } else {
                let (other, row, count) = log.get(slot.target()).change;
                !equal(other, key.bytes) || visit(row, count)
            };
            if !goes_on {
                return false;
            }
        }
        true
    }

    /// Visits the addresses in a chain of blocks for as long as `visit` returns true, and returns whether it always did.
    fn visit_blocks(&self, first: Slot, log: &Log, visit: &mut dyn FnMut(usize) -> bool) -> bool {
        let next = |slot: &Slot| self.blocks[slot.target()].into_iter().find(|slot| slot.is_block());
        std::iter::successors(Some(first), next).all(|slot| {
            let block = &self.blocks[slot.target()];
            block.iter().for_each(|slot| self.prefetch_target(*slot, log));
            block.iter().all(|slot| slot.is_block() || visit(slot.target()))
        })
    }

    /// Removes one of the key's records that is wanted and is in no block, and returns its address.
    pub fn remove_recent(&mut self, key: &[u8], log: &Log, is_wanted: impl Fn(Change) -> bool) -> Option<usize> {
        let is_it = |change: Change| equal(change.0, key) && is_wanted(change);
        let mut candidates = self.candidates(key::hash(key));
        let (at, slot) = candidates.find(|(_, slot)| !slot.is_block() && is_it(log.get(slot.target()).change))?;
        self.vacate(at);
        Some(slot.target())
    }

    /// Removes the record at this address, which must be the newest of its key. If that is in a block, the block's other
    /// slots take its place, as before they were gathered.
    pub fn remove_newest(&mut self, address: usize, log: &Log) {
        let key = log.get(address).change.0;
        let hash = key::hash(key);
        let own = Slot::new(hash, false, address);
        if let Some((at, _)) = self.candidates(hash).find(|(_, slot)| *slot == own) {
            self.vacate(at);
            return;
        }
        let has_it = |(_, slot): &(usize, Slot)| slot.is_block() && self.blocks[slot.target()].contains(&own);
        let (at, slot) = self.candidates(hash).find(has_it).expect("a key's newest record is in its first block");
        self.vacate(at);
        if (self.used + BLOCK_SLOTS) * 4 > self.buckets.len() * BUCKET_SLOTS * 3 {
            self.grow(BLOCK_SLOTS, log);
        }
        for other in self.blocks[slot.target()].into_iter().filter(|other| *other != own) {
            self.point(hash, other);
        }
    }

    /// Removes all of a key's records, and returns their addresses.
    pub fn remove_key(&mut self, key: &[u8], log: &Log) -> Vec<usize> {
        let own = self.candidates(key::hash(key)).filter(|(_, slot)| equal(self.key_of(*slot, log), key));
        let mut addresses = Vec::new();
        for (at, slot) in Vec::from_iter(own) {
            self.vacate(at);
            if slot.is_block() {
                self.visit_blocks(slot, log, &mut |address| {
                    addresses.push(address);
                    true
                });
            } else {
                addresses.push(slot.target());
            }
        }
        addresses
    }
}

/// Yields each slot with its position.
struct Candidates<'a> {
    of: &'a Slots,
    at: usize,
    tag: u8,
    /// What is left of [`Bucket::matching`].
    matching: u128,
}

impl Iterator for Candidates<'_> {
    type Item = (usize, Slot);

    #[inline(always)]
    fn next(&mut self) -> Option<(usize, Slot)> {
        while self.matching == 0 {
            self.of.buckets.get(self.at).filter(|bucket| bucket.may_overflow())?;
            self.at = self.of.after(self.at);
            self.matching = self.of.buckets[self.at].matching(self.tag);
        }
        let place = first_of(self.matching);
        self.matching &= self.matching - 1;
        Some((self.at * BUCKET_SLOTS + place, self.of.buckets[self.at].get(place)))
    }
}
