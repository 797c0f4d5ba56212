//! What the cluster has learned about its tables, as far as plans depend on it.
//!
//! The figures are rough, and they only ever grow. They are kept in the catalog, so that plans remain a pure function
//! of it, and can't flap between two choices.

use std::collections::BTreeMap;

use freshet_protocol::TableId;
use freshet_protocol::samples::{DistinctSketch, TableSample};
use serde::{Deserialize, Serialize};

/// The statistics of each table. Nothing is known yet about a table that is not listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics(pub BTreeMap<TableId, TableStatistics>);

/// The estimated size of one table and of its columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableStatistics {
    /// How many rows a keyed table has had, or how many were added to an append-only one.
    pub rows: u64,
    /// The columns' statistics, by position. Recently added columns may be missing.
    pub columns: Vec<ColumnStatistics>,
}

/// Estimates for one column.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnStatistics {
    /// How many distinct values the column has had.
    pub distinct: u64,
    /// How often a row of a keyed table was replaced by one with another value in this column.
    pub edits: u64,
}

impl Statistics {
    /// Computes the statistics from the merged samples of all workers.
    pub fn of(samples: &BTreeMap<TableId, TableSample>) -> Self {
        let table = |sample: &TableSample| TableStatistics {
            rows: sample.keys.as_ref().map_or(sample.changes, DistinctSketch::estimate),
            columns: sample
                .columns
                .iter()
                .map(|column| ColumnStatistics { distinct: column.distinct.estimate(), edits: column.edits })
                .collect(),
        };
        Self(samples.iter().map(|(id, sample)| (*id, table(sample))).collect())
    }

    /// A table's [`TableStatistics::rows`], if it is known.
    pub fn rows(&self, table: TableId) -> Option<u64> {
        self.0.get(&table).map(|table| table.rows)
    }

    /// The statistics of the column at this position, if they are known.
    pub fn column(&self, table: TableId, column: usize) -> Option<ColumnStatistics> {
        self.0.get(&table)?.columns.get(column).copied()
    }

    /// The total number of rows in all tables.
    pub fn all_rows(&self) -> u64 {
        self.0.values().map(|table| table.rows).sum()
    }

    /// Whether the total number of rows, or the churn, is at least `factor` times that of `earlier`. The churn is the
    /// highest number of edits per row in any column of any table.
    pub fn has_outgrown(&self, earlier: &Statistics, factor: u64) -> bool {
        let churn = |statistics: &Statistics| {
            let edits = |table: &TableStatistics| table.columns.iter().map(|column| column.edits).max().unwrap_or(0);
            statistics
                .0
                .values()
                .filter(|table| table.rows > 1)
                .map(|table| edits(table) / table.rows)
                .max()
                .unwrap_or(0)
        };
        self.all_rows() >= factor * earlier.all_rows().max(1) || churn(self) >= factor * churn(earlier).max(1)
    }

    /// Raises each figure to the observed one, rounded down to a power of two. Returns whether any has grown.
    pub fn learn(&mut self, observed: &Statistics) -> bool {
        let before = self.clone();
        let raise =
            |known: &mut u64, observed: u64| *known = observed.checked_ilog2().map_or(0, |log| 1 << log).max(*known);
        for (id, observed) in observed.0.iter().filter(|(_, observed)| observed.rows > 0) {
            let known = self.0.entry(*id).or_default();
            raise(&mut known.rows, observed.rows);
            known.columns.resize(known.columns.len().max(observed.columns.len()), ColumnStatistics::default());
            for (known, observed) in known.columns.iter_mut().zip(&observed.columns) {
                raise(&mut known.distinct, observed.distinct);
                raise(&mut known.edits, observed.edits);
            }
        }
        *self != before
    }
}
