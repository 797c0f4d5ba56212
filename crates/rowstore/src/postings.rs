//! The ids of the rows that have each value of a key.
//!
//! Ids that are added together are one row of a bag: the greatest, and then the gaps down to the others.

use freshet_rows::varint;
use freshet_state::{Bag, Key};

use crate::{RowId, Sortable};

/// The bag copies a row whenever it adds another near it.
const LIST_IDS_MAX: usize = 128;

/// A bag that holds lists of ids.
pub struct Postings<'a> {
    pub bag: Bag<'a>,
    list: Vec<u8>,
}

impl<'a> Postings<'a> {
    pub fn new(bag: Bag<'a>) -> Self {
        Self { bag, list: Vec::new() }
    }

    /// Adds ascending ids if `sign` is 1. If it is -1, it removes ids that were added in one call. It never reads the disk.
    #[inline]
    pub fn add(&mut self, key: Key, ids: &[RowId], sign: i64) {
        for ids in ids.chunks(LIST_IDS_MAX) {
            self.list.clear();
            self.list.extend_from_slice(Sortable::new(ids[ids.len() - 1].0).bytes());
            ids.windows(2).rev().for_each(|pair| varint::put(&mut self.list, pair[1].0 - pair[0].0));
            self.bag.add(key, &self.list, sign);
        }
    }

    /// Visits a key's ids from `first` on, in no particular order. Announce it with [`Bag::prepare`].
    #[inline]
    pub fn visit(&self, key: Key, first: RowId, mut visit: impl FnMut(RowId)) {
        for (mut list, _) in self.bag.rows(key) {
            let mut id = Sortable::take(&mut list);
            while id >= first.0 {
                visit(RowId(id));
                let Some(gap) = varint::take(&mut list) else { break };
                id -= gap;
            }
        }
    }
}
