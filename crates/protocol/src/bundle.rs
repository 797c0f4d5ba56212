//! A *bundle* is one block of the store that holds many small slices of one table, so that they are compressed and read together.
//!
//! It begins with the number of slices, and then where each of them ends, counted from the end of that list. All these numbers
//! are `u32` in little-endian order. The slices follow.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::work::Slice;

const NUMBER_BYTES: usize = size_of::<u32>();

/// Consecutive slices of a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundled {
    pub first: u16,
    pub count: u16,
}

pub fn encode(slices: &[Bytes]) -> Vec<u8> {
    let ends = slices.iter().scan(0, |end, slice| {
        *end += slice.len();
        Some(*end)
    });
    let number = |number: usize| u32::try_from(number).expect("a bundle is small").to_le_bytes();
    let mut bundle: Vec<u8> = std::iter::once(slices.len()).chain(ends).flat_map(number).collect();
    slices.iter().for_each(|slice| bundle.extend_from_slice(slice));
    bundle
}

fn slice_at(bundle: &Bytes, index: usize) -> Option<Bytes> {
    let number = |at: usize| Some(u32::from_le_bytes(*bundle.get(at * NUMBER_BYTES..)?.first_chunk()?) as usize);
    let count = number(0).filter(|count| index < *count)?;
    let start = if index == 0 { 0 } else { number(index)? };
    Some(bundle.slice_ref(bundle.get((1 + count) * NUMBER_BYTES..)?.get(start..number(1 + index)?)?))
}

impl Slice {
    /// A slice that has its block to itself.
    pub fn new(extent: crate::Extent, rows: u32, bytes: u32) -> Slice {
        Slice { extent, rows, bytes, bundled: None }
    }

    /// The encoded slices that this stands for, given the block at its extent. `None` if the block does not have them.
    pub fn pieces(&self, block: &Bytes) -> Option<Vec<Bytes>> {
        let Some(Bundled { first, count }) = self.bundled else { return Some(vec![block.clone()]) };
        (usize::from(first)..).take(count.into()).map(|index| slice_at(block, index)).collect()
    }

    /// Both as one, if `next` follows this directly in a bundle.
    pub fn followed_by(&self, next: &Slice) -> Option<Slice> {
        let (own, other) = self.bundled.zip(next.bundled)?;
        (self.extent == next.extent && own.first + own.count == other.first).then(|| Slice {
            extent: self.extent,
            rows: self.rows + next.rows,
            bytes: self.bytes + next.bytes,
            bundled: Some(Bundled { first: own.first, count: own.count + other.count }),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slices() -> Vec<Bytes> {
        ["freight", "", "port"].map(Bytes::from).into()
    }

    #[test]
    fn a_bundle_gives_its_slices_back_and_no_others() {
        let bundle = Bytes::from(encode(&slices()));
        assert_eq!(Vec::from_iter((0..9).filter_map(|index| slice_at(&bundle, index))), slices());
    }

    #[test]
    fn no_changed_byte_or_cut_makes_a_read_leave_the_bundle() {
        let bundle = encode(&slices());
        for (at, byte) in (0..bundle.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let mut changed = bundle.clone();
            changed[at] = byte;
            let changed = Bytes::from(changed);
            assert!((0..9).filter_map(|index| slice_at(&changed, index)).all(|slice| slice.len() < bundle.len()));
            assert_eq!(slice_at(&changed.slice(..at), 2), None);
        }
    }
}
