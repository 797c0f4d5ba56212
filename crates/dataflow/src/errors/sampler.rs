//! Finds one member of a large multiset that changes, without keeping the multiset: an L0 sampler.
//!
//! Items are hashed into cells. Each cell holds the sum of its items' counts, and the sum of their bytes times their counts,
//! as numbers modulo a prime. Each level of cells gets a quarter of the items of the level before, so whatever the number
//! of items, some cell almost certainly holds exactly one. Dividing by the count gives that item back.
//!
//! - It is linear: a retraction cancels its insertion exactly, and the samplers of several workers add up.
//! - So the item that it gives is present now, and depends only on the multiset, not on the order or place of its changes.
//! - Its size grows with the logarithm of the number of distinct items: about 270 cells for a million.

use std::collections::BTreeMap;

use freshet_rows::key_hash;
use serde::{Deserialize, Serialize};

const PRIME: u64 = (1 << 61) - 1;
/// This many bytes of an item make one number below the prime.
const WORD_BYTES: usize = 7;
/// An item goes into one cell in each of this many independent sets of levels.
const REPETITIONS: u8 = 3;
/// A few items are the likeliest to share all their cells, and one level is enough for those. With this many more sets of
/// one level each, no item has a cell to itself about once in a billion times.
const FLAT_REPETITIONS: u8 = 6;
const CELLS_A_LEVEL: u64 = 8;

/// The sums, by level, repetition and position. A cell whose sums are all zero is left out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sampler(BTreeMap<[u8; 3], Vec<u64>>);

impl Sampler {
    /// Adds so many copies of an item, or removes them.
    pub fn add(&mut self, item: &[u8], count: i64) {
        let factor = count.rem_euclid(PRIME as i64) as u64;
        let words: Vec<_> = words(item).map(|word| multiply(word, factor)).collect();
        let hash = key_hash(item);
        for repetition in 0..REPETITIONS + FLAT_REPETITIONS {
            let mut seed = [repetition; 9];
            seed[..8].copy_from_slice(&hash.to_le_bytes());
            let bits = key_hash(&seed);
            let level = if repetition < REPETITIONS { bits.leading_zeros() as u8 / 2 } else { 0 };
            self.add_to_cell([level, repetition, (bits % CELLS_A_LEVEL) as u8], &words);
        }
    }

    /// Adds all that was added to another sampler.
    pub fn merge(&mut self, other: &Sampler) {
        for (cell, words) in &other.0 {
            self.add_to_cell(*cell, words);
        }
    }

    /// One of the items whose count is zero neither here nor in `all`. `None` if there is none, or if none has a cell to
    /// itself in both.
    ///
    /// The sparsest levels are tried first, so the choice seldom changes while items come and go.
    pub fn sample_among(&self, all: &Sampler) -> Option<Vec<u8>> {
        let in_both = |(cell, sums): (_, &Vec<u64>)| {
            only_item(sums).filter(|item| all.0.get(cell).and_then(|sums| only_item(sums)).as_ref() == Some(item))
        };
        self.0.iter().rev().find_map(in_both)
    }

    /// Whether every item has been removed as often as it was added.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn add_to_cell(&mut self, cell: [u8; 3], words: &[u64]) {
        let sums = self.0.entry(cell).or_default();
        sums.resize(sums.len().max(words.len()), 0);
        for (sum, word) in sums.iter_mut().zip(words) {
            *sum = (*sum + word % PRIME) % PRIME;
        }
        while sums.pop_if(|sum| *sum == 0).is_some() {}
        if sums.is_empty() {
            self.0.remove(&cell);
        }
    }
}

/// What one copy of an item adds to a cell: a one to count it, a checksum, its length, and its bytes.
///
/// Each number of the bytes begins with a one, so that none of them is zero.
fn words(item: &[u8]) -> impl Iterator<Item = u64> {
    let bytes =
        item.chunks(WORD_BYTES).map(|bytes| bytes.iter().rev().fold(1, |word, byte| word << 8 | u64::from(*byte)));
    [1, key_hash(item) % PRIME, item.len() as u64].into_iter().chain(bytes)
}

/// The item that these sums are a multiple of. A mixture of items fails the checksum.
fn only_item(sums: &[u64]) -> Option<Vec<u8>> {
    let [count, checksum, len, bytes @ ..] = sums else { return None };
    let divisor = inverse(*count);
    let len = multiply(*len, divisor) as usize;
    if *count == 0 || len.div_ceil(WORD_BYTES) != bytes.len() {
        return None;
    }
    let bytes = bytes.iter().flat_map(|word| multiply(*word, divisor).to_le_bytes().into_iter().take(WORD_BYTES));
    let item: Vec<u8> = bytes.take(len).collect();
    (key_hash(&item) % PRIME == multiply(*checksum, divisor)).then_some(item)
}

fn multiply(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    ((product >> 61) as u64 + (product as u64 & PRIME)) % PRIME
}

/// By Fermat's little theorem, this is the number to the power of `PRIME - 2`.
fn inverse(number: u64) -> u64 {
    (0..61).rev().fold(1, |power, bit| {
        let squared = multiply(power, power);
        if (PRIME - 2) >> bit & 1 == 1 { multiply(squared, number) } else { squared }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn item(number: u32) -> Vec<u8> {
        format!("invalid input syntax for type integer: \"n/a {number}\"").into_bytes()
    }

    #[test]
    fn a_million_items_take_little_room_and_the_sample_is_always_present() {
        let (mut sampler, items) = (Sampler::default(), 1_000_000);
        (0..items).for_each(|number| sampler.add(&item(number), 1 + i64::from(number % 3)));
        let bytes = postcard::to_stdvec(&sampler).unwrap().len();
        println!("{} cells, {bytes} bytes", sampler.0.len());
        assert!(bytes < 32 << 10, "{bytes} bytes");
        for number in 0..items {
            if number % 10_000 == 0 || items - number < 100 {
                let sample = String::from_utf8(sampler.sample_among(&sampler).unwrap()).unwrap();
                let sampled: u32 = sample.rsplit(' ').next().unwrap().trim_end_matches('"').parse().unwrap();
                assert!(sampled >= number, "{sample} has been removed");
            }
            sampler.add(&item(number), -1 - i64::from(number % 3));
        }
        assert!(sampler.is_empty());
    }

    #[test]
    fn error_shows_no_value_for_no_pair_of_items() {
        let mut misses = 0;
        for first in (0..200_000).step_by(10) {
            let mut sampler = Sampler::default();
            (first..first + 2).for_each(|number| sampler.add(&item(number), 1));
            misses += u32::from(sampler.sample_among(&sampler).is_none());
        }
        assert_eq!(misses, 0);
    }
}
