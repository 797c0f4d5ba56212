//! Fence keys: for each block of a partition, or each partition of a run, a position that is at most its first and
//! above all positions before it.

use std::cmp::Ordering;

use super::block::u32_at;
use crate::order::compare;
use crate::record::{Reader, write_bytes, write_unsigned};
use crate::table::TableName;

/// A place in a run's order. All of a key is at or after its position with an empty row.
#[derive(Clone, Copy)]
pub struct Position<'a> {
    pub table: TableName,
    pub key: &'a [u8],
    /// `None` is after all rows of the key.
    pub row: Option<&'a [u8]>,
}

impl<'a> Position<'a> {
    /// Where a key begins.
    pub fn of_key(table: TableName, key: &'a [u8]) -> Self {
        Self { table, key, row: Some(&[]) }
    }
}

/// Encoded as their count, the offset of each (all `u32`), and then each one's table, key and row.
#[derive(Clone, Copy)]
pub struct Fences<'a>(pub &'a [u8]);

impl Fences<'_> {
    pub fn len(self) -> usize {
        u32_at(self.0, 0).unwrap_or(0)
    }

    /// The number of the last fence that is at or before the position, if any is.
    #[inline]
    pub fn locate(self, position: Position) -> Option<usize> {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = (low + high) / 2;
            if self.compare(middle, position).is_some_and(Ordering::is_le) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low.checked_sub(1)
    }

    #[inline]
    fn compare(self, number: usize, position: Position) -> Option<Ordering> {
        let mut input = Reader(self.0.get(4 + 4 * self.len() + u32_at(self.0, 4 + 4 * number)?..)?);
        let (table, key, row) = (input.unsigned()?, input.bytes()?, input.bytes()?);
        let by_key = table.cmp(&position.table.bits()).then_with(|| compare(key, position.key));
        Some(by_key.then_with(|| position.row.map_or(Ordering::Less, |other| compare(row, other))))
    }
}

/// Gathers [`Fences`] in order.
#[derive(Default)]
pub struct FencesBuilder {
    offsets: Vec<[u8; 4]>,
    fences: Vec<u8>,
}

impl FencesBuilder {
    pub fn push(&mut self, table: TableName, key: &[u8], row: &[u8]) {
        self.offsets.push(u32::try_from(self.fences.len()).expect("fences are under 4 GiB").to_le_bytes());
        write_unsigned(&mut self.fences, table.bits());
        write_bytes(&mut self.fences, key);
        write_bytes(&mut self.fences, row);
    }

    /// Appends the encoding, and starts over.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        out.extend_from_slice(&(self.offsets.len() as u32).to_le_bytes());
        out.extend_from_slice(self.offsets.as_flattened());
        out.append(&mut self.fences);
        self.offsets.clear();
    }
}

/// The shortest prefix of `next` that sorts after `previous`. Keys and rows may be long, and a fence need not be.
pub fn separator<'a>(previous: &[u8], next: &'a [u8]) -> &'a [u8] {
    &next[..=previous.iter().zip(next).take_while(|(a, b)| a == b).count()]
}
