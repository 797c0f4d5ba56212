//! Collects the rows that match a lookup. If the lookup has a limit, it holds only about twice that many rows at a
//! time.

use super::{Lookup, RowLayout};
use crate::Changes;

/// Accumulates a lookup's answer from rows that come in any order. To merge the partial answers of several collectors
/// of the same lookup, add their rows to another one.
pub struct Collector {
    lookup: Lookup,
    layout: RowLayout,
    found: Collected,
    rows: usize,
    /// When the collector holds this many rows, it sorts them and drops those beyond the limit.
    prune_at: usize,
    key: Vec<u8>,
}

/// A lookup's answer.
#[derive(Clone, Debug, Default)]
pub struct Collected {
    /// The matching rows. All their counts are positive.
    pub rows: Changes,
    /// The sort key of the last row, if the limit was reached. `rows` then has exactly the matching rows that sort up
    /// to and including this key.
    pub bound: Option<Vec<u8>>,
}

impl Collector {
    /// Starts with no rows.
    pub fn new(lookup: Lookup, layout: RowLayout) -> Collector {
        let prune_at = lookup.limit.map_or(usize::MAX, |limit| (limit as usize).saturating_mul(2));
        Collector { lookup, layout, found: Collected::default(), rows: 0, prune_at, key: Vec::new() }
    }

    /// The lookup whose rows are being collected.
    pub fn lookup(&self) -> &Lookup {
        &self.lookup
    }

    /// The size in bytes of the rows that the collector holds.
    pub fn bytes(&self) -> usize {
        self.found.rows.as_bytes().len()
    }

    /// Offers a row to the collector. Returns whether it passes the lookup's conditions, even if it is beyond the
    /// limit.
    pub fn add(&mut self, row: &[u8], count: i64) -> bool {
        if count <= 0 || !self.lookup.matches(&self.layout, row) {
            return false;
        }
        if let Some(bound) = &self.found.bound {
            self.key.clear();
            self.layout.write_sort_key(row, &self.lookup.order, &mut self.key);
            if self.key > *bound {
                return true;
            }
        }
        self.found.rows.push(row, count);
        self.rows += 1;
        if self.rows >= self.prune_at {
            self.prune();
        }
        true
    }

    /// The answer, once all rows have been added.
    pub fn finish(mut self) -> Collected {
        self.prune();
        self.found
    }

    fn prune(&mut self) {
        let Some(limit) = self.lookup.limit else { return };
        let (mut keys, mut sorted) = (Vec::new(), Vec::with_capacity(self.rows));
        for (row, count) in self.found.rows.iter() {
            let start = keys.len();
            self.layout.write_sort_key(row, &self.lookup.order, &mut keys);
            sorted.push((start..keys.len(), row, count));
        }
        sorted.sort_unstable_by_key(|(key, ..)| &keys[key.clone()]);
        let mut copies = 0_u64;
        let last = sorted.iter().find(|(_, _, count)| {
            copies = copies.saturating_add(*count as u64);
            copies >= limit
        });
        let Some(bound) = last.map(|(key, ..)| &keys[key.clone()]) else { return };
        self.rows = sorted.partition_point(|(key, ..)| &keys[key.clone()] <= bound);
        self.prune_at = self.prune_at.max(2 * self.rows);
        let rows = sorted[..self.rows].iter().map(|(_, row, count)| (*row, *count)).collect();
        self.found = Collected { rows, bound: Some(bound.to_vec()) };
    }
}
