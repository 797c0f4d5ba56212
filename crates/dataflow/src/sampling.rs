//! Samples the changes of each table, for the statistics by which views are planned.
//!
//! Samples are no part of any answer and are not saved. A worker starts with none, and the catalog remembers what was
//! learned before. Rows that are replayed after a fault are counted twice, which is within the figures' roughness.

use std::collections::BTreeMap;

use arrow::array::{ArrayRef, make_comparator};
use arrow::compute::SortOptions;
use freshet_plan::Type;
use freshet_protocol::TableId;
use freshet_protocol::samples::{ColumnSample, DistinctSketch, Samples, TableSample};
use freshet_rows::{Batch, Codec, key_hash};

/// A thread samples all of a table's first so many changes, and then one in [`SAMPLED_ONE_IN`].
const ALWAYS_SAMPLED_ROWS: u64 = 32 * 1024;
const SAMPLED_ONE_IN: u64 = 128;

#[derive(Default)]
pub struct Samplers {
    tables: BTreeMap<TableId, Sampler>,
    /// As [`Samples::replayed_rows`].
    pub replayed_rows: u64,
}

#[derive(Default)]
struct Sampler {
    sample: TableSample,
    /// How many of the changes have been sampled, and how many have been passed over since the last sample.
    sampled: u64,
    skipped: u64,
}

impl Samplers {
    /// Takes note of a table's changes. A keyed table must give the old version of a row just before the new one.
    pub fn observe(&mut self, table: TableId, types: &[Type], key: Option<&[usize]>, changes: &Batch) {
        let (sampler, len) = (self.tables.entry(table).or_default(), changes.len() as u64);
        if len == 0 {
            return;
        }
        sampler.sample.changes += len;
        let (key_types, keys): (Vec<_>, Vec<_>) =
            key.unwrap_or_default().iter().map(|at| (types[*at], changes.columns[*at].clone())).unzip();
        // Every key is counted, sampled or not. The keys of a sample say little about how many rows a table has.
        if !keys.is_empty() {
            sketch(sampler.sample.keys.get_or_insert_default(), &key_types, &keys);
        }
        if sampler.sampled >= ALWAYS_SAMPLED_ROWS + sampler.sample.changes / SAMPLED_ONE_IN {
            sampler.skipped += len;
            return;
        }
        sampler.sampled += len;
        let weight = 1 + std::mem::take(&mut sampler.skipped) / len;
        sampler.sample.columns.resize(types.len(), ColumnSample::default());
        for ((sample, ty), column) in sampler.sample.columns.iter_mut().zip(types).zip(&changes.columns) {
            sketch(&mut sample.distinct, &[*ty], std::slice::from_ref(column));
        }
        if keys.is_empty() {
            return;
        }

        let mut replaced: Vec<usize> =
            (1..changes.len()).filter(|row| changes.counts[row - 1] < 0 && changes.counts[*row] > 0).collect();
        for column in &keys {
            let differs = differs_from_previous(column);
            replaced.retain(|row| !differs(*row));
        }
        for (sample, column) in sampler.sample.columns.iter_mut().zip(&changes.columns) {
            let differs = differs_from_previous(column);
            sample.edits += weight * replaced.iter().filter(|row| differs(**row)).count() as u64;
        }
    }

    /// Forgets the tables that are gone.
    pub fn retain(&mut self, exists: impl Fn(TableId) -> bool) {
        self.tables.retain(|table, _| exists(*table));
    }

    pub fn add_to(&self, all: &mut Samples) {
        for (table, sampler) in &self.tables {
            all.tables.entry(*table).or_default().merge(&sampler.sample);
        }
        all.replayed_rows += self.replayed_rows;
    }
}

fn sketch(sketch: &mut DistinctSketch, types: &[Type], columns: &[ArrayRef]) {
    for value in Codec::keys(types).encode(columns, columns[0].len()).iter() {
        sketch.add(key_hash(value));
    }
}

fn differs_from_previous(column: &ArrayRef) -> impl Fn(usize) -> bool + use<> {
    let compare =
        make_comparator(column, column, SortOptions::default()).expect("all of Freshet's types have an order");
    move |row| compare(row - 1, row).is_ne()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use freshet_plan::Statistics;

    use super::*;

    #[test]
    fn rows_of_a_keyed_table_are_counted_beyond_those_that_are_sampled() {
        let (mut samples, table) = (Samplers::default(), TableId(1));
        for first in (0..1_000_000).step_by(1000) {
            let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(first..first + 1000));
            samples.observe(table, &[Type::Int8], Some(&[0]), &Batch::new(vec![keys], vec![1; 1000]));
        }
        let mut all = Samples::default();
        samples.add_to(&mut all);
        let rows = Statistics::of(&all.tables).rows(table).unwrap();
        assert!((500_000..2_000_000).contains(&rows), "{rows}");
    }
}
