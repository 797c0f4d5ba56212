//! One of a DISTINCT's [blocks](crate::aggregate::blocks), as its owner keeps it.

use freshet_rows::varint;

/// The counts of a block's rows, bit-sliced: the first word has the lowest bit of each, and so on. Counts are mostly
/// small, so a block takes a few words.
///
/// It is stored as those words. A block with one row is stored as its offset and count, in a length that is no multiple of 8.
#[derive(Default)]
pub struct Block(Vec<u64>);

impl Block {
    #[inline]
    pub fn read(&mut self, bytes: &[u8]) {
        self.0.clear();
        match Self::only_row(bytes) {
            Some((offset, count)) => self.set(offset, count),
            None => self.0.extend(bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word))),
        }
    }

    /// The offset and the count of a stored block that has just one row.
    #[inline(always)]
    pub fn only_row(bytes: &[u8]) -> Option<(u8, i64)> {
        let count = || varint::take_signed(&mut &bytes[1..]).expect("a count was stored");
        (!bytes.len().is_multiple_of(size_of::<u64>())).then(|| (bytes[0], count()))
    }

    #[inline(always)]
    pub fn write_only_row(offset: u8, count: i64, out: &mut Vec<u8>) {
        let start = out.len();
        out.push(offset);
        varint::put_signed(out, count);
        if out.len() - start == size_of::<u64>() {
            out.push(0);
        }
    }

    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        let present = self.present();
        if present.is_power_of_two() {
            let offset = present.trailing_zeros() as u8;
            Self::write_only_row(offset, self.get(offset), out);
        } else {
            let used = self.0.iter().rposition(|word| *word != 0).map_or(0, |last| last + 1);
            self.0[..used].iter().for_each(|word| out.extend_from_slice(&word.to_le_bytes()));
        }
    }

    /// A bit for each row whose count is not zero.
    #[inline]
    pub fn present(&self) -> u64 {
        self.0.iter().fold(0, |present, word| present | word)
    }

    #[inline]
    pub fn get(&self, offset: u8) -> i64 {
        self.0.iter().rev().fold(0, |count, word| count << 1 | word >> offset & 1) as i64
    }

    #[inline]
    pub fn set(&mut self, offset: u8, count: i64) {
        let mut bits = count as u64;
        for word in &mut self.0 {
            *word = *word & !(1 << offset) | (bits & 1) << offset;
            bits >>= 1;
        }
        while bits != 0 {
            self.0.push((bits & 1) << offset);
            bits >>= 1;
        }
    }
}
