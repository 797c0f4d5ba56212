//! Remembers what the sorted runs say of a key. It caches records and not blocks, because keys that are neighbours in
//! a run are seldom used together.
//!
//! The records are in a [`Log`]. A set-associative hash table points into it, and forgets its oldest pointer when a set
//! is full. A set has at most one pointer for each fingerprint, so a newer record of a key always hides the older ones.

use freshet_protocol::Vnode;

use super::log::Log;
use crate::key::Key;
use crate::memory::prefetch;
use crate::order::compare;
use crate::record::Reader;
use crate::table::TableName;

/// A slot is a fingerprint, and this many low bits of a position. Zero is a free slot.
const POSITION_BITS: u32 = 48;
const POSITION_MASK: u64 = (1 << POSITION_BITS) - 1;
/// The hash table takes one part in so many of the cache's memory, which is right for records of about 50 bytes.
const TABLE_PARTS: usize = 7;
/// It is allocated at one go.
const TABLE_BYTES_MAX: usize = 256 << 20;
/// Its size follows the mean of about so many measurements of that memory, which comes and goes with the journals.
const ROOM_SAMPLES: usize = 32;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Set([u64; 8]);

pub struct Cache {
    pub log: Log,
    /// Allocated when the first record comes.
    sets: Vec<Set>,
    /// The memory that the log and the table have lately had together.
    usual_room: usize,
}

/// A record is the table and the vnode in eight bytes, the key's length in four, the key, and the value.
pub struct Cached<'a> {
    pub table: TableName,
    pub vnode: Vnode,
    pub key: &'a [u8],
    pub value: &'a [u8],
}

impl<'a> Cached<'a> {
    #[inline]
    pub fn read(record: &'a [u8]) -> Self {
        let parse = || {
            let mut input = Reader(record);
            let owner = u64::from_le_bytes(*input.take(8)?.first_chunk()?);
            let key_len = u32::from_le_bytes(*input.take(4)?.first_chunk()?);
            let (table, key) = (TableName::from_trusted_bits(owner >> 16), input.take(key_len as usize)?);
            Some(Cached { table, vnode: Vnode(owner as u16), key, value: input.0 })
        };
        parse().expect("the cache wrote it")
    }
}

fn owner(table: TableName, key: Key) -> u64 {
    table.bits() << 16 | u64::from(key.vnode.0)
}

impl Cache {
    /// An empty cache, which expects to have `room` bytes.
    pub fn new(room: usize) -> Self {
        Self { log: Log::default(), sets: Vec::new(), usual_room: room }
    }

    fn wanted_sets(&self) -> usize {
        ((self.usual_room / TABLE_PARTS).min(TABLE_BYTES_MAX) / size_of::<Set>()).max(1)
    }

    /// Notes the memory that the cache has at present. If the table has long been the wrong size for that by a factor of two,
    /// it is replaced, and the records are forgotten.
    pub fn fit_table(&mut self, room: usize) {
        self.usual_room = self.usual_room - self.usual_room / ROOM_SAMPLES + room / ROOM_SAMPLES;
        if self.sets.len() > 2 * self.wanted_sets() || self.wanted_sets() > 2 * self.sets.len() {
            self.sets = Vec::new();
        }
    }

    pub fn footprint(&self) -> usize {
        self.log.footprint() + size_of_val(&*self.sets)
    }

    /// The key's set, and its fingerprint in a slot's upper bits. The fingerprint is never zero.
    #[inline]
    fn place(&self, table: TableName, key: Key) -> (usize, u64) {
        const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
        let product = u128::from(owner(table, key).wrapping_mul(ODD) ^ u64::from(key.hash)) * u128::from(ODD);
        let hash = product as u64 ^ (product >> 64) as u64;
        ((((hash >> 32) * self.sets.len() as u64) >> 32) as usize, (hash & 0xffff).max(1) << POSITION_BITS)
    }

    /// How far before the log's end a slot points. A slot is overwritten long before the bits wrap around.
    #[inline]
    fn age(&self, slot: u64) -> u64 {
        self.log.end().wrapping_sub(slot) & POSITION_MASK
    }

    #[inline]
    fn candidate(&self, table: TableName, key: Key) -> Option<u64> {
        let (set, fingerprint) = self.place(table, key);
        let slot = self.sets.get(set)?.0.iter().find(|slot| **slot & !POSITION_MASK == fingerprint)?;
        Some(self.log.end() - self.age(*slot))
    }

    /// Overlaps the processor's cache misses of finding these keys.
    pub fn prefetch<'a>(&self, table: TableName, keys: impl Iterator<Item = Key<'a>> + Clone) {
        for key in keys.clone() {
            prefetch(self.sets.as_ptr().wrapping_add(self.place(table, key).0));
        }
        for position in keys.filter_map(|key| self.candidate(table, key)) {
            self.log.prefetch(position);
        }
    }

    /// The position of the key's record, if it has one at or after `valid_from`.
    #[inline]
    pub fn find(&mut self, table: TableName, key: Key, valid_from: u64) -> Option<u64> {
        let position = self.candidate(table, key).filter(|position| *position >= valid_from)?;
        let cached = Cached::read(self.log.get(position)?);
        if cached.table != table || cached.vnode != key.vnode || compare(cached.key, key.bytes).is_ne() {
            return None;
        }
        let moved = self.log.touch(position);
        if moved != position {
            self.point(table, key, moved);
        }
        Some(moved)
    }

    /// Caches a value, which is given in two parts, and returns the record's position.
    pub fn put(&mut self, table: TableName, key: Key, value: [&[u8]; 2]) -> u64 {
        if self.sets.is_empty() {
            self.sets = vec![Set::default(); self.wanted_sets()];
        }
        let key_len = u32::try_from(key.bytes.len()).expect("a key is under 4 GiB").to_le_bytes();
        let position = self.log.push(&[&owner(table, key).to_le_bytes(), &key_len, key.bytes, value[0], value[1]]);
        self.point(table, key, position);
        position
    }

    fn point(&mut self, table: TableName, key: Key, position: u64) {
        let (set, fingerprint) = self.place(table, key);
        let expendability = |way: &usize| match self.sets[set].0[*way] {
            slot if slot & !POSITION_MASK == fingerprint => u64::MAX,
            0 => u64::MAX - 1,
            slot => self.age(slot),
        };
        let way = (0..self.sets[set].0.len()).max_by_key(expendability).expect("a set has slots");
        self.sets[set].0[way] = fingerprint | position & POSITION_MASK;
    }

    pub fn remove(&mut self, table: TableName, key: Key) {
        let (set, fingerprint) = self.place(table, key);
        for slot in self.sets.get_mut(set).into_iter().flat_map(|set| &mut set.0) {
            if *slot & !POSITION_MASK == fingerprint {
                *slot = 0;
            }
        }
    }
}
