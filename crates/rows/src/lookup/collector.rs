//! Gathers a lookup's rows from any number of places, holding not many more than its limit.

use super::{Lookup, RowLayout};
use crate::Changes;

/// Takes rows in any order. Collecting what other collectors of the same lookup found gives the lookup's whole answer.
pub struct Collector {
    lookup: Lookup,
    layout: RowLayout,
    found: Collected,
    rows: usize,
    /// It sorts its rows, and drops those beyond the limit, when it has this many.
    prune_at: usize,
    key: Vec<u8>,
}

/// A lookup's answer.
#[derive(Clone, Debug, Default)]
pub struct Collected {
    /// With positive counts.
    pub rows: Changes,
    /// If the limit was reached, the sort key of the last row. All matching rows up to it are there, and no others.
    pub bound: Option<Vec<u8>>,
}

impl Collector {
    /// Starts with no rows.
    pub fn new(lookup: Lookup, layout: RowLayout) -> Collector {
        let prune_at = lookup.limit.map_or(usize::MAX, |limit| (limit as usize).saturating_mul(2));
        Collector { lookup, layout, found: Collected::default(), rows: 0, prune_at, key: Vec::new() }
    }

    /// What it collects.
    pub fn lookup(&self) -> &Lookup {
        &self.lookup
    }

    /// Of the rows that it holds.
    pub fn bytes(&self) -> usize {
        self.found.rows.as_bytes().len()
    }

    /// Returns whether the row passes the lookup's conditions, even if it is beyond the limit.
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
