//! Measures what producers offer each table, whether or not it is admitted.
//!
//! The rows that the workers compute say only what they can do. What is asked of them also shows in the rows that wait for
//! room, and in the time for which producers are held back. A producer that is held back keeps its later rows to itself, so
//! the count is then only a lower bound.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_protocol::TableId;
use freshet_protocol::gateway::Batch;
use tokio::time::Instant;

/// What producers ask of one table.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    /// Of all batches that have arrived, also of those that were refused later.
    pub rows: u64,
    /// The rows that have arrived, and are in no epoch yet.
    pub waiting_rows: u64,
    /// For how long the oldest of those has waited. Beyond the epochs' interval, the table is being held back.
    pub waited: Duration,
}

#[derive(Default)]
pub struct Offered {
    rows: BTreeMap<TableId, u64>,
}

fn rows_by_table(batch: &Batch) -> impl Iterator<Item = (TableId, u64)> {
    batch.writes.iter().map(|write| (write.table, write.slices.iter().map(|slice| u64::from(slice.rows)).sum()))
}

impl Offered {
    pub fn note(&mut self, batch: &Batch) {
        rows_by_table(batch).for_each(|(table, rows)| *self.rows.entry(table).or_default() += rows);
    }

    /// Forgets the tables that are gone.
    pub fn retain(&mut self, exists: impl Fn(TableId) -> bool) {
        self.rows.retain(|table, _| exists(*table));
    }

    /// `waiting` are the batches that are in no epoch yet, each with when it came.
    pub fn demands<'a>(
        &self,
        now: Instant,
        waiting: impl Iterator<Item = (&'a Batch, Instant)>,
    ) -> BTreeMap<TableId, Demand> {
        let mut demands = BTreeMap::<TableId, Demand>::new();
        for (&table, &rows) in &self.rows {
            demands.entry(table).or_default().rows = rows;
        }
        for (batch, since) in waiting {
            for (table, rows) in rows_by_table(batch) {
                let demand = demands.entry(table).or_default();
                demand.waiting_rows += rows;
                demand.waited = demand.waited.max(now - since);
            }
        }
        demands
    }
}
