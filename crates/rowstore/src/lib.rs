//! Stores a relation's rows once, and finds them by several keys.
//!
//! [`Blocks`] holds rows that are only appended, and [`Pages`] those that may be removed. Both give each a [`RowId`] within its
//! vnode. [`Segments`] lists the ids under each value of a key for the first kind, and [`Postings`] for the second. [`Ranges`] finds
//! those whose value is in a range. All are layouts of one table of `state`, so they roll back, move and spill with their vnode.

mod blocks;
mod leaf;
pub mod numbers;
mod packed;
mod pages;
mod postings;
mod ranges;
mod rows;
mod scan;
mod segments;

pub use blocks::{BLOCK_ROWS_MAX, Block, Blocks};
pub use pages::{Pages, Presence, StoredRow};
pub use postings::Postings;
pub use ranges::Ranges;
pub use rows::{FieldBuffer, Rows, decode, split, unread};
pub use scan::Scanned;
pub use segments::{IndexOf, Segments};

/// A row's place in its vnode. It holds for as long as the row is there. Appended rows have ascending ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowId(pub u64);

/// A number below 2^61 in one to eight bytes, which sort as the numbers do. The first three bits count the other bytes.
#[derive(Clone, Copy)]
struct Sortable([u8; 8]);

impl Sortable {
    #[inline]
    fn new(number: u64) -> Self {
        let more_bytes = u64::from((number | 1).ilog2() + 3) / 8;
        Self((more_bytes << 61 | number << (56 - 8 * more_bytes)).to_be_bytes())
    }

    #[inline]
    fn bytes(&self) -> &[u8] {
        &self.0[..=usize::from(self.0[0] >> 5)]
    }

    #[inline]
    fn take(bytes: &mut &[u8]) -> u64 {
        let own = bytes.split_off(..=usize::from(bytes[0] >> 5)).expect("a whole number was stored");
        own[1..].iter().fold(u64::from(own[0] & 0x1f), |number, byte| number << 8 | u64::from(*byte))
    }
}
