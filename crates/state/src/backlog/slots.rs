//! A hash index of a log's records, which takes about 7 bytes for each.
//!
//! Each record has a slot of its own, found by linear probing, so a key's records are all fetched at once and not along a
//! chain. When a key has [`BLOCK_SLOTS`] of them, they move into a block, to which one slot then points. So no key has
//! more slots than that, and at most one of them, and one in each block, points to a block.

use super::Change;
use super::log::Log;
use crate::key::{self, Key};
use crate::memory::{block_size, prefetch};
use crate::order::equal;

const BLOCK_SLOTS: usize = 8;
const ADDRESS_BITS: u32 = 23;
/// So many insertions ahead, a slot is asked for.
const PREFETCH_DISTANCE: usize = 16;

/// From the highest bit down: 8 bits of a key's hash, which are not all zero; whether it points to a block; and the address of a
/// record or the position of that block.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Slot(u32);

impl Slot {
    const FREE: Self = Self(0);
    /// It is free, but a probe must go on past it.
    const VACATED: Self = Self(1);

    #[inline(always)]
    fn new(hash: u32, is_block: bool, target: usize) -> Self {
        Self(tag_of(hash) << (ADDRESS_BITS + 1) | u32::from(is_block) << ADDRESS_BITS | target as u32)
    }

    #[inline(always)]
    fn tag(self) -> u32 {
        self.0 >> (ADDRESS_BITS + 1)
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
fn tag_of(hash: u32) -> u32 {
    (hash & 0xff).max(1)
}

#[derive(Default)]
pub(super) struct Slots {
    /// At most three quarters of them are not [`Slot::FREE`].
    slots: Box<[Slot]>,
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
        self.slots.is_empty()
    }

    #[inline]
    pub fn footprint(&self) -> usize {
        size_of_val(&*self.slots) + self.blocks.capacity() * size_of::<[Slot; BLOCK_SLOTS]>()
    }

    #[inline(always)]
    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    /// The slots that may be those of a key with this hash.
    #[inline(always)]
    fn candidates(&self, hash: u32) -> Candidates<'_> {
        Candidates { of: self, at: self.home(hash), tag: tag_of(hash) }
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
        prefetch(self.slots.as_ptr().wrapping_add(self.home(hash)));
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
            if (self.used + 1) * 4 > self.slots.len() * 3 {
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
        let (mut at, mut vacated, mut alike) = (self.home(hash), None, 1);
        while self.slots[at] != Slot::FREE {
            alike += usize::from(self.slots[at].tag() == new.tag());
            if self.slots[at] == Slot::VACATED {
                vacated.get_or_insert(at);
            }
            at = self.after(at);
        }
        self.used += usize::from(vacated.is_none());
        self.slots[vacated.unwrap_or(at)] = new;
        alike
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
            let block = places.map(|at| std::mem::replace(&mut self.slots[at], Slot::VACATED));
            self.slots[places[0]] = Slot::new(hash, true, self.blocks.len());
            if self.blocks.len() == self.blocks.capacity() {
                self.blocks.reserve_exact(self.blocks.len() / 4 + 2);
            }
            self.blocks.push(block);
        }
    }

    #[cold]
    fn grow(&mut self, expected: usize, log: &Log) {
        let mut taken = std::mem::take(&mut self.slots).into_vec();
        taken.retain(|slot| slot.tag() != 0);
        let len = (taken.len() * 5 / 2).max((taken.len() + expected) * 3 / 2) + 4;
        (self.slots, self.used) = (vec![Slot::FREE; block_size(len * size_of::<Slot>()) / size_of::<Slot>()].into(), 0);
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
        self.slots[at] = Slot::VACATED;
        Some(slot.target())
    }

    /// Removes all of a key's records, and returns their addresses.
    pub fn remove_key(&mut self, key: &[u8], log: &Log) -> Vec<usize> {
        let own = self.candidates(key::hash(key)).filter(|(_, slot)| equal(self.key_of(*slot, log), key));
        let mut addresses = Vec::new();
        for (at, slot) in Vec::from_iter(own) {
            self.slots[at] = Slot::VACATED;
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
    tag: u32,
}

impl Iterator for Candidates<'_> {
    type Item = (usize, Slot);

    #[inline(always)]
    fn next(&mut self) -> Option<(usize, Slot)> {
        loop {
            let (at, slot) = (self.at, *self.of.slots.get(self.at)?);
            if slot == Slot::FREE {
                return None;
            }
            self.at = self.of.after(at);
            if slot.tag() == self.tag {
                return Some((at, slot));
            }
        }
    }
}
