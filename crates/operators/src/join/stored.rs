//! What a join has stored of one input, for finding out who wants those rows, and for deleting those that nobody wants.

use std::collections::BTreeMap;

use arrow::array::{AsArray, BooleanArray};
use freshet_protocol::Vnode;
use freshet_rows::BATCH_ROWS_MAX;
use freshet_scalar::Program;
use freshet_state::{Key, Tables};

use super::kept::Kept;
use super::place::Place;
use super::shape::Shape;
use crate::StoredInput;
use crate::layout::Layout;

/// A sample of a vnode has rows of about so many bytes.
const SAMPLE_BYTES: u64 = 16 << 10;

/// A key and a row, with their count.
type Entry = ((Vec<u8>, Vec<u8>), i64);

/// The rows of one input. Conditions on them are over the input's columns, all of which the join must keep.
pub struct StoredSide<'a> {
    layout: &'a Layout,
    /// The rows of each place, and their counts of matches.
    tables: Vec<Kept<'a>>,
}

impl<'a> StoredSide<'a> {
    pub(super) fn open(shape: &'a Shape, side: usize, tables: Tables<'a>) -> Self {
        let of_place = |place: Place| [place.rows(shape, side, tables), Kept::Ordered(place.matches(side, tables))];
        Self { layout: &shape.sides[side].layout, tables: Place::ALL.into_iter().flat_map(of_place).collect() }
    }

    fn test(&self, entries: &[Entry], condition: &Program) -> BooleanArray {
        let columns = self.layout.decode(entries.iter().map(|((key, row), _)| (&key[..], &row[..])));
        condition.evaluate(&columns, entries.len()).0.as_boolean().clone()
    }
}

impl StoredInput for StoredSide<'_> {
    fn size(&self, vnode: Vnode) -> u64 {
        self.tables.iter().map(|table| table.size(vnode)).sum()
    }

    fn shares(&self, vnode: Vnode, conditions: &[Option<Program>]) -> Vec<f64> {
        let sample: Vec<Entry> = self.tables.iter().flat_map(|table| entries(table, vnode, SAMPLE_BYTES)).collect();
        let size = |((key, row), _): &Entry| key.len() + row.len() + 2;
        let share = |condition: &Program| {
            let passes = self.test(&sample, condition);
            let passing = sample.iter().zip(&passes).filter(|it| it.1 == Some(true));
            passing.map(|(entry, _)| size(entry)).sum::<usize>() as f64
                / sample.iter().map(size).sum::<usize>().max(1) as f64
        };
        conditions.iter().map(|condition| condition.as_ref().map_or(1.0, share)).collect()
    }

    fn retain(&mut self, vnode: Vnode, wanted: &Program) {
        for table in 0..self.tables.len() {
            for entries in entries(&self.tables[table], vnode, u64::MAX).chunks(BATCH_ROWS_MAX) {
                let passes = self.test(entries, wanted);
                for (((key, row), count), _) in entries.iter().zip(&passes).filter(|it| it.1 != Some(true)) {
                    self.tables[table].discard(Key::new(vnode, key), row, *count);
                }
            }
        }
    }
}

/// What a table has in a vnode, or the first `bytes_max` of that.
fn entries(table: &Kept, vnode: Vnode, bytes_max: u64) -> Vec<Entry> {
    let mut counts = BTreeMap::<_, i64>::new();
    table.for_each_term(vnode, bytes_max, |key, row, count| {
        let sum = counts.entry((key.bytes().to_vec(), row.to_vec())).or_default();
        *sum = sum.wrapping_add(count);
    });
    counts.into_iter().filter(|(_, count)| *count != 0).collect()
}
