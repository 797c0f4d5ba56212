//! Dictionary encoding: gives each distinct value of a column a number, its *code*.

use std::hash::{BuildHasher, Hash};

use arrow::array::{Array, StringArray};
use foldhash::fast::RandomState;

/// The initial size of the hash table. Most columns have few distinct values, so it is small enough to be cleared
/// quickly.
const SLOTS_MIN: usize = 4096;
const FREE: u32 = u32::MAX;

/// A column's dictionary encoding. Codes are assigned in the order in which values first appear, and NULL counts as a
/// value.
pub struct Distinct {
    /// The code of each row.
    pub codes: Vec<u32>,
    /// For each code, the first row that has it.
    pub examples: Vec<u32>,
}

impl Distinct {
    /// Encodes a column by `key`, which must give two rows equal keys exactly if their values are equal. Returns `None`
    /// if there are more than `limit` distinct values.
    pub fn by<K: Copy + Eq + Hash>(array: &dyn Array, limit: usize, key: impl Fn(usize) -> K) -> Option<Self> {
        let (nulls, hasher) = (array.nulls().filter(|nulls| nulls.null_count() > 0), RandomState::default());
        let mut slots = vec![FREE; (4 * array.len()).next_power_of_two().min(SLOTS_MIN)];
        let (mut codes, mut examples, mut keys) = (vec![0; array.len()], Vec::new(), Vec::<Option<K>>::new());
        let slot_of = |key: Option<K>, slots: &[u32], keys: &[Option<K>]| {
            let mut slot = key.map_or(0, |key| hasher.hash_one(key)) as usize & (slots.len() - 1);
            while keys.get(slots[slot] as usize).is_some_and(|known| *known != key) {
                slot = (slot + 1) & (slots.len() - 1);
            }
            slot
        };
        for (row, code) in codes.iter_mut().enumerate() {
            let key = nulls.is_none_or(|nulls| nulls.is_valid(row)).then(|| key(row));
            let slot = slot_of(key, &slots, &keys);
            *code = slots[slot];
            if *code != FREE {
                continue;
            }
            if keys.len() == limit {
                return None;
            }
            *code = keys.len() as u32;
            slots[slot] = *code;
            keys.push(key);
            examples.push(row as u32);
            // Keep the table at most a quarter full, since a collision between frequent values causes mispredicted
            // branches.
            if 4 * keys.len() > slots.len() {
                slots = vec![FREE; (4 * limit.min(array.len())).next_power_of_two().max(2 * slots.len())];
                for (key, code) in keys.iter().zip(0..) {
                    let slot = slot_of(*key, &slots, &keys);
                    slots[slot] = code;
                }
            }
        }
        Some(Self { codes, examples })
    }

    /// Like [`Distinct::by`], for text. It also returns `None` if any text has 16 bytes or more, because each text and
    /// its length are packed into one 128-bit key.
    pub fn short_texts(texts: &StringArray, limit: usize) -> Option<Self> {
        let (offsets, bytes) = (texts.value_offsets(), texts.value_data());
        if offsets.windows(2).fold(0, |longest, ends| longest.max(ends[1] - ends[0])) >= 16 {
            return None;
        }
        let masks: [u128; 16] = std::array::from_fn(|len| (1 << (8 * len)) - 1);
        Self::by(texts, limit, |row| {
            let (rest, len) = (&bytes[offsets[row] as usize..], (offsets[row + 1] - offsets[row]) as usize);
            let word = rest.first_chunk().map_or_else(|| padded(rest), |word| u128::from_le_bytes(*word));
            word & masks[len % 16] | (len as u128) << 120
        })
    }
}

#[cold]
fn padded(bytes: &[u8]) -> u128 {
    bytes.iter().rev().fold(0, |word, byte| word << 8 | u128::from(*byte))
}
