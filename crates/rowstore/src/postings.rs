//! The ids of the rows that have each value of a key.
//!
//! Ids that are added together are one row of an index: the greatest, and then the gaps down to the others.

use std::ops::Bound::{Included, Unbounded};

use freshet_rows::varint;
use freshet_state::{Index, Key};

use crate::{RowId, Sortable};

/// The index copies a row whenever it adds another near it.
const LIST_IDS_MAX: usize = 128;

/// An index that holds lists of ids.
pub struct Postings<'a> {
    pub index: Index<'a>,
    list: Vec<u8>,
}

impl<'a> Postings<'a> {
    pub fn new(index: Index<'a>) -> Self {
        Self { index, list: Vec::new() }
    }

    /// Adds ascending ids if `sign` is 1. If it is -1, it removes ids that were added in one call. It never reads the disk.
    #[inline]
    pub fn add(&mut self, key: Key, ids: &[RowId], sign: i64) {
        for ids in ids.chunks(LIST_IDS_MAX) {
            self.list.clear();
            self.list.extend_from_slice(Sortable::new(ids[ids.len() - 1].0).bytes());
            ids.windows(2).rev().for_each(|pair| varint::put(&mut self.list, pair[1].0 - pair[0].0));
            self.index.append(key, &self.list, sign);
        }
    }

    /// Visits a key's ids from `first` on, in no particular order.
    #[inline]
    pub fn visit(&self, key: Key, first: RowId, mut visit: impl FnMut(RowId)) {
        for (mut list, _) in self.index.rows(key).range(Included(Sortable::new(first.0).bytes()), Unbounded) {
            let mut id = Sortable::take(&mut list);
            while id >= first.0 {
                visit(RowId(id));
                let Some(gap) = varint::take(&mut list) else { break };
                id -= gap;
            }
        }
    }
}
