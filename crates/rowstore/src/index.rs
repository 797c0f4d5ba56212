//! Finds a store's rows by one key. Each value of the key is hashed to a slot once, and a slot's rows form a chain.

use arrow::array::ArrayRef;
use freshet_plan::Type;
use freshet_rows::{Batch, Codec};
use hashbrown::HashMap;

use crate::RowId;

/// A dense number for one value of one key. Operators keep what they know of a key in arrays by its slot. As in `GROUP BY`,
/// NULL is a value like any other, so a join must leave it out by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(pub u32);

pub(crate) struct Index {
    columns: Vec<usize>,
    codec: Codec,
    slots: HashMap<Vec<u8>, Slot>,
    /// By slot, its newest row.
    heads: Vec<Option<RowId>>,
    /// By row, its slot and that slot's previous row.
    links: Vec<(Slot, Option<RowId>)>,
}

impl Index {
    pub fn new(types: &[Type], columns: Vec<usize>) -> Index {
        let codec = Codec::keys(&Vec::from_iter(columns.iter().map(|column| types[*column])));
        Index { columns, codec, slots: HashMap::new(), heads: Vec::new(), links: Vec::new() }
    }

    pub fn slots(&mut self, values: &[ArrayRef], len: usize) -> Vec<Slot> {
        let slot_of = |key: &[u8]| {
            *self.slots.entry_ref(key).or_insert_with(|| {
                self.heads.push(None);
                Slot(self.heads.len() as u32 - 1)
            })
        };
        self.codec.encode(values, len).iter().map(slot_of).collect()
    }

    pub fn append(&mut self, batch: &Batch) {
        let values: Vec<ArrayRef> = self.columns.iter().map(|column| batch.columns[*column].clone()).collect();
        for slot in self.slots(&values, batch.len()) {
            let previous = self.heads[slot.0 as usize].replace(RowId(self.links.len() as u32));
            self.links.push((slot, previous));
        }
    }

    pub fn rows_of(&self, slot: Slot) -> impl Iterator<Item = RowId> {
        std::iter::successors(self.heads[slot.0 as usize], |row| self.links[row.0 as usize].1)
    }

    /// Forgets the rows from this one on.
    pub fn truncate(&mut self, end: RowId) {
        for (slot, previous) in self.links.drain(end.0 as usize..).rev() {
            self.heads[slot.0 as usize] = previous;
        }
    }
}
