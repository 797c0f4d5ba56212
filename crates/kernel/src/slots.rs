//! Gives the keys of one path small numbers, their *slots*. Slot 0 is for keys with a NULL.

use std::hash::BuildHasher;

use arrow::array::{Array, AsArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Int16Type, Int32Type, Int64Type};
use foldhash::fast::RandomState;
use freshet_plan::Type;
use freshet_rows::Field;

use crate::interner::Interner;

pub enum Slots {
    /// For a key that is one integer. A fact's is then looked up as it is stored, without being encoded.
    Integers(Integers),
    Encoded(Interner),
}

/// The first place of a key is its own low bits, so ids that lie close together never collide, and are near each other in memory.
pub struct Integers {
    /// Each is zero or has a slot in its low bits, as many as number the buckets. They are at most half full, which leaves the
    /// highest of those bits to tell that a key is not at home. The other bits are the key's own, so one load finds most keys.
    buckets: Vec<u64>,
    keys: Vec<i64>,
    seed: u64,
}

/// A window's key is empty, and must not be taken for NULL.
#[inline]
pub fn name(key: &[u8]) -> &[u8] {
    if key.is_empty() { &[0] } else { key }
}

impl Slots {
    pub fn new(is_integer: bool) -> Self {
        let seed = RandomState::default().hash_one(0) | 1;
        match is_integer {
            true => Self::Integers(Integers { buckets: vec![0; 16], keys: vec![0], seed }),
            false => Self::Encoded(Interner::default()),
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Integers(integers) => integers.keys.len(),
            Self::Encoded(interner) => interner.len(),
        }
    }

    pub fn footprint(&self) -> usize {
        match self {
            Self::Integers(it) => size_of_val(&it.buckets[..]) + it.keys.capacity() * size_of::<i64>(),
            Self::Encoded(interner) => interner.footprint(),
        }
    }

    /// The slot of each encoded key. An empty one is NULL.
    pub fn of_encoded(&mut self, keys: &[&[u8]]) -> Vec<u32> {
        match self {
            Self::Integers(integers) => {
                let slot = |key: &&[u8]| match key {
                    [] | [0xff] => 0,
                    _ => integers.slot(Field::key(Type::Int8).decode_integer(key) as i64),
                };
                keys.iter().map(slot).collect()
            }
            Self::Encoded(interner) => {
                let mut slots = Vec::with_capacity(keys.len());
                interner.add_codes(keys, &mut slots);
                slots
            }
        }
    }

    /// The slot of each key in a column, if these are slots of integers.
    pub fn of_integers(&mut self, keys: &dyn Array) -> Option<Vec<u32>> {
        let Self::Integers(integers) = self else { return None };
        Some(match keys.data_type() {
            DataType::Int16 => integers.slots(keys.as_primitive::<Int16Type>().values(), keys),
            DataType::Int32 => integers.slots(keys.as_primitive::<Int32Type>().values(), keys),
            _ => integers.slots(keys.as_primitive::<Int64Type>().values(), keys),
        })
    }

    pub fn find(&self, key: &[u8]) -> Option<u32> {
        match self {
            Self::Integers(it) => {
                Some(it.slot_in(it.probe(Field::key(Type::Int8).decode_integer(key) as i64))).filter(|it| *it != 0)
            }
            Self::Encoded(interner) => interner.find(key),
        }
    }

    /// Appends a slot's encoded key.
    pub fn write_key(&self, slot: u32, out: &mut Vec<u8>) {
        match self {
            Self::Integers(integers) => {
                let (bytes, len) = Field::key(Type::Int8).encode_integer(integers.keys[slot as usize]);
                out.extend_from_slice(&bytes[..len]);
            }
            Self::Encoded(interner) => out.extend_from_slice(interner.get(slot)),
        }
    }

    /// A new slot that no key leads to.
    pub fn spare(&mut self) -> u32 {
        let slot = self.len() as u32;
        match self {
            Self::Integers(integers) => integers.keys.push(0),
            Self::Encoded(interner) => {
                interner.add_codes(&[&[Interner::NULL, &slot.to_le_bytes()].concat()], &mut Vec::new())
            }
        }
        slot
    }
}

impl Integers {
    #[inline(always)]
    fn mix(&self, number: u64) -> usize {
        (number.wrapping_mul(self.seed) >> 32) as usize
    }

    #[inline(always)]
    fn home(&self, key: i64) -> usize {
        (key as usize).wrapping_add(self.mix(key as u64 >> self.buckets.len().trailing_zeros()))
            & (self.buckets.len() - 1)
    }

    #[inline(always)]
    fn slot_in(&self, bucket: usize) -> u32 {
        (self.buckets[bucket] & (self.buckets.len() as u64 / 2 - 1)) as u32
    }

    /// The bucket of a key, or the free one that it would get.
    #[inline(always)]
    fn probe(&self, key: i64) -> usize {
        let mut at = self.home(key);
        while self.buckets[at] != 0 && self.keys[self.slot_in(at) as usize] != key {
            // Two runs of ids may overlap, and the one must not have to walk along the other.
            at = (at + (self.mix(key as u64 ^ key as u64 >> 32) | 1)) & (self.buckets.len() - 1);
        }
        at
    }

    #[inline(always)]
    fn slot(&mut self, key: i64) -> u32 {
        match self.slot_in(self.probe(key)) {
            0 => self.insert(key),
            slot => slot,
        }
    }

    /// Most keys are at home. Those are found by a loop without a branch, so that their cache misses overlap.
    fn slots<T: Copy + Into<i64>>(&mut self, keys: &[T], column: &dyn Array) -> Vec<u32> {
        let len = self.buckets.len() as u64;
        let at_home = |key: &T| {
            let rest = self.buckets[self.home((*key).into())] ^ ((*key).into() as u64 & !(len - 1));
            std::hint::select_unpredictable(rest < len / 2, rest as u32, 0)
        };
        let mut slots = Vec::from_iter(keys.iter().map(at_home));
        let mut others = BooleanBuffer::collect_bool(keys.len(), |row| slots[row] == 0);
        if let Some(nulls) = column.nulls() {
            others = &others & nulls.inner();
            (!nulls.inner()).set_indices().for_each(|row| slots[row] = 0);
        }
        others.set_indices().for_each(|row| slots[row] = self.slot(keys[row].into()));
        slots
    }

    fn place(&mut self, slot: u32) {
        let (key, len) = (self.keys[slot as usize], self.buckets.len() as u64);
        let at = self.probe(key);
        self.buckets[at] = key as u64 & !(len - 1) | if at == self.home(key) { 0 } else { len / 2 } | u64::from(slot);
    }

    #[inline(never)]
    fn insert(&mut self, key: i64) -> u32 {
        let slot = self.keys.len() as u32;
        self.keys.push(key);
        if 2 * self.keys.len() > self.buckets.len() {
            let slots = Vec::from_iter((0..self.buckets.len()).map(|at| self.slot_in(at)).filter(|slot| *slot != 0));
            self.buckets = vec![0; (2 * self.keys.len()).next_power_of_two()];
            slots.into_iter().for_each(|slot| self.place(slot));
        }
        self.place(slot);
        slot
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn keys_that_agree_in_some_bits_keep_their_own_slots() {
        let (mut slots, mut known) = (Slots::new(true), HashMap::from([(None, 0)]));
        for round in 0..400i64 {
            let key = |at: i64| (at % 7 != 0).then(|| (at - 20).wrapping_shl((round % 64) as u32) ^ (round / 64 % 3));
            let keys = Int64Array::from_iter((0..40).map(key));
            (0..round % 5 * round % 9).for_each(|_| _ = slots.spare());
            for (key, slot) in keys.iter().zip(slots.of_integers(&keys).unwrap()) {
                assert_eq!(*known.entry(key).or_insert(slot), slot);
            }
        }
        assert_eq!(known.values().collect::<std::collections::HashSet<_>>().len(), known.len());
    }
}
