//! The sending side of a DISTINCT, which sends and keeps its rows in *blocks*.
//!
//! A block is the up to 64 rows whose bytes differ only in their last six bits, which are a row's *offset*. Neighbouring
//! integers, dates and numerics in the last column share a block. They then cost one record, one probe and a few bits
//! each. Any other row is a block by itself, and costs what it would have cost anyway.
//!
//! A record is a block's key, and then its changes: each an offset, with a count after it unless that is 1. Last
//! comes a [`LastValue`]. An owner without pages may get none, and tells it from the last byte of the changes by its top bit.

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

    /// As it is sent to an owner without pages, who asks only for its length.
    #[inline]
    pub fn marked(self) -> u8 {
        self.0 | Self::COUNTLESS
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

/// What some rows change in one block.
pub enum Net<'a> {
    /// An offset, and a count that is not zero.
    One(u8, i64),
    Several(&'a mut BlockChanges),
}

impl Net<'_> {
    /// Writes the changes as a record has them.
    #[inline(always)]
    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::One(offset, count) => write_change(offset, count, out),
            Self::Several(changes) => changes.write(out),
        }
    }
}

/// Visits each group that some rows change, with its net changes. All rows of a group must be in one block.
#[inline(always)]
pub fn net<E>(
    groups: &Groups,
    offsets: &[u8],
    counts: &[i64],
    mut visit: impl FnMut(usize, Net) -> Result<(), E>,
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
                visit(group, Net::Several(&mut BlockChanges { counts, changed }))?;
            }
        }
        return Ok(());
    }
    // Most rows have the offset of their group's example. The others are linked into a list for each group.
    let first = |row: &u32| (0, u32::MAX, offsets[*row as usize]);
    let (mut sums, mut others) = (Vec::from_iter(groups.examples.iter().map(first)), Vec::new());
    for ((group, &offset), &count) in groups.of_row.iter().zip(offsets).zip(counts) {
        let (sum, latest, usual) = &mut sums[*group as usize];
        if offset == *usual {
            *sum = counts::add(*sum, count);
        } else {
            others.push((count, std::mem::replace(latest, others.len() as u32), offset));
        }
    }
    let mut changes = BlockChanges::default();
    for (group, (sum, latest, offset)) in sums.into_iter().enumerate() {
        let net = if latest == u32::MAX {
            (sum != 0).then_some(Net::One(offset, sum))
        } else {
            let mut next = Some(&(sum, latest, offset));
            while let Some(&(count, earlier, offset)) = next {
                changes.add(offset, count);
                next = others.get(earlier as usize);
            }
            (changes.changed != 0).then_some(Net::Several(&mut changes))
        };
        net.map_or(Ok(()), |net| visit(group, net))?;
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
        self.drain(|offset, count| write_change(offset, count, out));
    }

    /// Visits each offset with its count, and leaves none.
    #[inline]
    pub fn drain(&mut self, mut visit: impl FnMut(u8, i64)) {
        for offset in offsets(std::mem::take(&mut self.changed)) {
            visit(offset, std::mem::take(&mut self.counts[usize::from(offset & OFFSET_MASK)]));
        }
    }
}

#[inline(always)]
fn write_change(offset: u8, count: i64, out: &mut Vec<u8>) {
    if count.unsigned_abs() < 0x40 {
        // Additions and retractions come in no order that could be predicted.
        let bytes = [offset | if count == 1 { 0 } else { HAS_COUNT }, (count << 1 ^ count >> 63) as u8];
        varint::put_prefix(out, bytes, 1 + usize::from(count != 1));
    } else {
        out.push(offset | HAS_COUNT);
        varint::put_signed(out, count);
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
