//! The sending side of a DISTINCT, which sends and keeps its rows in *blocks*.
//!
//! A block is the up to 64 rows whose bytes differ only in their last six bits, which are a row's *offset*. Neighbouring
//! integers, dates and numerics in the last column share a block. They then cost one record, one probe and a few bits
//! each. Any other row is a block by itself, and costs what it would have cost anyway.
//!
//! A record is a block's key, and then its changes: each an offset, with a count after it unless that is 1.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use freshet_rows::varint;
use hashbrown::HashTable;

use super::grouping::Grouped;
use crate::counts;
use crate::select::{Dictionary, sort_by_bucket};

pub const BLOCK_ROWS: usize = 64;
const OFFSET_BITS: u8 = BLOCK_ROWS as u8 - 1;
const HAS_COUNT: u8 = BLOCK_ROWS as u8;

/// A row's bytes as all but the last one, the last byte of its block's key, and its offset.
#[inline]
pub fn split(row: &[u8]) -> (&[u8], u8, u8) {
    let (last, stem) = row.split_last().expect("every value takes a byte");
    (stem, last & !OFFSET_BITS, last & OFFSET_BITS)
}

/// The blocks of a chunk's column, for all views that have it last.
pub struct Blocks {
    /// For each row, the number of its block and its offset.
    pub codes: Vec<u32>,
    offsets: Vec<u8>,
    pub len: usize,
}

impl Blocks {
    pub fn new(dictionary: &Dictionary) -> Self {
        let block = |value: u32| {
            let (stem, last, _) = split(dictionary.values.get(value as usize));
            (stem, last)
        };
        let hash = |value: u32| FixedState::default().hash_one(block(value));
        let mut known = HashTable::<(u32, u32)>::with_capacity(dictionary.values.len());
        let of_value = (0..dictionary.values.len() as u32).map(|value| {
            let next = known.len() as u32;
            let entry = known.entry(hash(value), |(other, _)| block(*other) == block(value), |(other, _)| hash(*other));
            (entry.or_insert((value, next)).get().1, split(dictionary.values.get(value as usize)).2)
        });
        let of_value: Vec<(u32, u8)> = of_value.collect();
        let (codes, offsets) = dictionary.codes.iter().map(|value| of_value[*value as usize]).unzip();
        Self { codes, offsets, len: known.len() }
    }

    /// Visits each group that these rows change, with its net changes. All rows of a group must be in one block.
    pub fn net<E>(
        &self,
        grouped: Grouped,
        counts: &[i64],
        mut visit: impl FnMut(usize, &mut BlockChanges) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut changes = BlockChanges::default();
        if grouped.len * BLOCK_ROWS <= 4 * grouped.rows.len() {
            let mut table = vec![[0; BLOCK_ROWS]; grouped.len];
            for (row, group) in grouped.pairs() {
                let sum = &mut table[group][usize::from(self.offsets[row] & OFFSET_BITS)];
                *sum = counts::add(*sum, counts[row]);
            }
            for (group, counts) in table.into_iter().enumerate() {
                let changed = counts.iter().rev().fold(0, |changed, count| changed << 1 | u64::from(*count != 0));
                if changed != 0 {
                    visit(group, &mut BlockChanges { counts, changed })?;
                }
            }
            return Ok(());
        }
        let (order, starts) = sort_by_bucket(grouped.groups, grouped.len);
        for (group, ends) in starts.windows(2).enumerate() {
            for position in &order[ends[0] as usize..ends[1] as usize] {
                let row = grouped.rows[*position as usize] as usize;
                changes.add(self.offsets[row], counts[row]);
            }
            if changes.changed != 0 {
                visit(group, &mut changes)?;
            }
        }
        Ok(())
    }
}

/// The net changes to one block.
pub struct BlockChanges {
    counts: [i64; BLOCK_ROWS],
    /// A bit for each count that is not zero.
    changed: u64,
}

impl Default for BlockChanges {
    fn default() -> Self {
        Self { counts: [0; BLOCK_ROWS], changed: 0 }
    }
}

impl BlockChanges {
    #[inline]
    fn add(&mut self, offset: u8, count: i64) {
        let sum = &mut self.counts[usize::from(offset & OFFSET_BITS)];
        *sum = counts::add(*sum, count);
        self.changed = self.changed & !(1 << offset) | u64::from(*sum != 0) << offset;
    }

    /// Adds the changes of a record.
    #[inline]
    pub fn read(&mut self, mut bytes: &[u8]) {
        while let Some(head) = bytes.split_off_first() {
            let count =
                if head & HAS_COUNT == 0 { 1 } else { varint::take_signed(&mut bytes).expect("a whole record") };
            self.add(head & OFFSET_BITS, count);
        }
    }

    /// Writes them as a record has them, and leaves none.
    #[inline]
    pub fn write(&mut self, out: &mut Vec<u8>) {
        self.drain(|offset, count| {
            if count == 1 {
                out.push(offset);
            } else {
                out.push(offset | HAS_COUNT);
                varint::put_signed(out, count);
            }
        });
    }

    /// Visits each offset with its count, and leaves none.
    #[inline]
    pub fn drain(&mut self, mut visit: impl FnMut(u8, i64)) {
        for offset in offsets(std::mem::take(&mut self.changed)) {
            visit(offset, std::mem::take(&mut self.counts[usize::from(offset & OFFSET_BITS)]));
        }
    }
}

/// The positions of the bits that are set.
#[inline]
pub fn offsets(mut bits: u64) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let offset = (bits != 0).then(|| bits.trailing_zeros() as u8)?;
        bits &= bits - 1;
        Some(offset)
    })
}
