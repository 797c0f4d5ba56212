//! What a worker has seen of a table's changes. The samples of all workers merge into the statistics that plans use.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::TableId;

/// Since the worker started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Samples {
    pub tables: BTreeMap<TableId, TableSample>,
    /// How many stored rows its joins have gone over again, as they do when a dimension row is edited.
    pub replayed_rows: u64,
}

impl Samples {
    pub fn merge(&mut self, other: &Self) {
        for (table, sample) in &other.tables {
            self.tables.entry(*table).or_default().merge(sample);
        }
        self.replayed_rows += other.replayed_rows;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableSample {
    /// How many rows were added or retracted, sampled or not.
    pub changes: u64,
    /// Of a keyed table.
    pub keys: Option<DistinctSketch>,
    pub columns: Vec<ColumnSample>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnSample {
    pub distinct: DistinctSketch,
    /// An estimate of how often a row was replaced by one with another value in this column.
    pub edits: u64,
}

impl TableSample {
    pub fn merge(&mut self, other: &Self) {
        self.changes += other.changes;
        if let Some(keys) = &other.keys {
            self.keys.get_or_insert_default().merge(keys);
        }
        self.columns.resize(self.columns.len().max(other.columns.len()), ColumnSample::default());
        for (column, other) in self.columns.iter_mut().zip(&other.columns) {
            column.distinct.merge(&other.distinct);
            column.edits += other.edits;
        }
    }
}

/// A HyperLogLog sketch of 32 registers. It counts distinct values to within about 20%.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DistinctSketch([u8; 32]);

impl DistinctSketch {
    /// The hash is mixed again, since the keys that one worker sees agree in the bits that chose their vnodes.
    #[inline]
    pub fn add(&mut self, hash: u64) {
        let hash = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let register = &mut self.0[(hash >> 59) as usize];
        *register = (*register).max((hash << 5).leading_zeros() as u8 + 1);
    }

    pub fn merge(&mut self, other: &Self) {
        for (register, other) in self.0.iter_mut().zip(other.0) {
            *register = other.max(*register);
        }
    }

    pub fn estimate(&self) -> u64 {
        let registers = self.0.len() as f64;
        let raw = 0.697 * registers * registers / self.0.iter().map(|rank| 0.5f64.powi(i32::from(*rank))).sum::<f64>();
        let empty = self.0.iter().filter(|rank| **rank == 0).count() as f64;
        // While few values have been seen, the share of empty registers tells more.
        let estimate = if empty > 0.0 && raw <= 2.5 * registers { registers * (registers / empty).ln() } else { raw };
        estimate.round() as u64
    }
}
