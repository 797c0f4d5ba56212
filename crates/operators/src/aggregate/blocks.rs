//! The sending side of a DISTINCT, which sends and keeps its rows in *blocks*.
//!
//! A block is the up to 64 rows whose bytes differ only in their last six bits, which are a row's *offset*. Neighbouring
//! integers, dates and numerics in the last column share a block. They then cost one record, one probe and a few bits
//! each. Any other row is a block by itself, and costs what it would have cost anyway.
//!
//! A record is a block's key, and then its changes: each an offset, with a count after it unless that is 1. Last
//! comes a [`LastValue`], which is sent only to an owner that has pages.

use freshet_rows::varint;

use super::grouping::Groups;
use crate::counts;

pub const BLOCK_ROWS: usize = 1 << crate::select::OFFSET_BITS;
const OFFSET_MASK: u8 = BLOCK_ROWS as u8 - 1;
const HAS_COUNT: u8 = BLOCK_ROWS as u8;

/// What a sender knows of a block's last column, so that the owner need not parse the key: its length, and whether it is *countless*.
/// It is zero if nothing is known.
#[derive(Clone, Copy, Default)]
pub struct LastValue(pub u8);

impl LastValue {
    const COUNTLESS: u8 = 0x80;
    /// A value with less [entropy](freshet_rows::key_entropy) is taken for one of a few. Checkpoints depend on this.
    const COUNTLESS_BITS_MIN: u8 = 18;

    #[inline]
    pub fn new(len: usize, entropy: u8) -> Self {
        let countless = if entropy >= Self::COUNTLESS_BITS_MIN { Self::COUNTLESS } else { 0 };
        Self(if len < Self::COUNTLESS.into() { len as u8 | countless } else { 0 })
    }

    #[inline]
    pub fn len(self) -> usize {
        (self.0 & !Self::COUNTLESS).into()
    }

    #[inline]
    pub fn is_countless(self) -> bool {
        self.0 & Self::COUNTLESS != 0
    }
}

/// A row's bytes as all but the last one, the last byte of its block's key, and its offset.
#[inline]
pub fn split(row: &[u8]) -> (&[u8], u8, u8) {
    let (last, stem) = row.split_last().expect("every value takes a byte");
    (stem, last & !OFFSET_MASK, last & OFFSET_MASK)
}

/// Visits each group that some rows change, with its net changes. All rows of a group must be in one block.
#[inline]
pub fn net<E>(
    groups: &Groups,
    offsets: &[u8],
    counts: &[i64],
    mut visit: impl FnMut(usize, &mut BlockChanges) -> Result<(), E>,
) -> Result<(), E> {
    if groups.len() * BLOCK_ROWS <= 4 * counts.len() {
        let mut table = vec![[0; BLOCK_ROWS]; groups.len()];
        for ((group, offset), count) in groups.of_row.iter().zip(offsets).zip(counts) {
            let sum = &mut table[*group as usize][usize::from(offset & OFFSET_MASK)];
            *sum = counts::add(*sum, *count);
        }
        for (group, counts) in table.into_iter().enumerate() {
            let changed = counts.iter().rev().fold(0, |changed, count| changed << 1 | u64::from(*count != 0));
            if changed != 0 {
                visit(group, &mut BlockChanges { counts, changed })?;
            }
        }
        return Ok(());
    }
    // Each group's rows are linked into a list.
    let (mut latest, mut earlier) = (vec![u32::MAX; groups.len()], vec![0; counts.len()]);
    for (row, group) in groups.of_row.iter().enumerate() {
        earlier[row] = std::mem::replace(&mut latest[*group as usize], row as u32);
    }
    let mut changes = BlockChanges::default();
    for (group, mut row) in latest.into_iter().enumerate() {
        while let Some(next) = earlier.get(row as usize) {
            changes.add(offsets[row as usize], counts[row as usize]);
            row = *next;
        }
        if changes.changed != 0 {
            visit(group, &mut changes)?;
        }
    }
    Ok(())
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
    pub fn add(&mut self, offset: u8, count: i64) {
        let sum = &mut self.counts[usize::from(offset & OFFSET_MASK)];
        *sum = counts::add(*sum, count);
        self.changed = self.changed & !(1 << offset) | u64::from(*sum != 0) << offset;
    }

    /// Adds the changes of a record.
    #[inline]
    pub fn read(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (offset, count) = take_change(&mut bytes);
            self.add(offset, count);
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
            visit(offset, std::mem::take(&mut self.counts[usize::from(offset & OFFSET_MASK)]));
        }
    }
}

/// Takes an offset and its count off a record's changes.
#[inline(always)]
pub fn take_change(bytes: &mut &[u8]) -> (u8, i64) {
    let head = bytes.split_off_first().expect("there is a change");
    (head & OFFSET_MASK, if head & HAS_COUNT == 0 { 1 } else { varint::take_signed(bytes).expect("a whole record") })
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
