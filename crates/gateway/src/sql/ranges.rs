//! Skips the slices of an append-only table in which no row can pass a query's conditions.
//!
//! A query notes the least and greatest value of each column that it tests, in each slice that it reads. Slices never change,
//! so later queries on this gateway can go by that. Events mostly arrive in the order of their times, so a query for
//! some hours then reads only those hours, and what has arrived since the last query. One for the first few rows in an order
//! also skips the slices whose rows all come after those that it has found.

use std::collections::{BinaryHeap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use arrow::array::ArrayRef;
use freshet_plan::Type;
use freshet_protocol::work::Slice;
use freshet_protocol::{Extent, TableId};
use freshet_rows::lookup::{Condition, Lookup, NULL, SortColumn, Test};
use freshet_rows::{Batch, Codec};
use freshet_scans::{Head, ValueRange, head};
use tokio::time::Instant;

/// They take about 20 MiB.
const RANGES_MAX: usize = 200_000;
/// Once there are that many, no more are noted for so long, and then all are forgotten.
const FULL_TIME: Duration = Duration::from_secs(600);
/// A query for more of the first rows skips no slices by its order.
const FIRST_ROWS_MAX: u64 = 10_000;

/// A table's column, in the slice at some place in a block.
type Place = (TableId, u16, Extent, u16);

/// What a gateway has noted.
#[derive(Default)]
pub(super) struct Ranges {
    known: HashMap<Place, ValueRange>,
    full_since: Option<Instant>,
}

/// One query's use of them.
pub(super) struct RangeFilter {
    ranges: Arc<Mutex<Ranges>>,
    table: TableId,
    /// Every row that matters passes these. None has several columns.
    conditions: Vec<Condition>,
    first: Option<First>,
}

/// Only so many of the rows that pass the conditions matter, and any that tie with them.
struct First {
    by: SortColumn,
    limit: usize,
    /// The least ranks so far, of rows that have a value.
    found: Mutex<BinaryHeap<Head>>,
}

impl First {
    /// A row with a lower one comes sooner.
    fn rank(&self, head: Head) -> Head {
        if self.by.descending { head.map(|byte| !byte) } else { head }
    }

    fn found(&self) -> MutexGuard<'_, BinaryHeap<Head>> {
        self.found.lock().expect("its holders do not panic")
    }

    fn is_past(&self, ValueRange { least, most }: ValueRange) -> bool {
        let (found, best) = (self.found(), self.rank(least).min(self.rank(most)));
        most < head(NULL) && found.len() == self.limit && found.peek().is_some_and(|last| *last < best)
    }
}

impl RangeFilter {
    pub fn new(ranges: Arc<Mutex<Ranges>>, table: TableId, lookup: &Lookup) -> RangeFilter {
        let mut conditions = lookup.conditions.clone();
        conditions.retain(|it| matches!(it.test, Test::Between { .. } | Test::OneOf(_)));
        let first = match (lookup.order.first(), lookup.limit) {
            (Some(&by @ SortColumn { is_spelled: false, from: None, .. }), Some(limit @ ..=FIRST_ROWS_MAX))
                if conditions.len() == lookup.conditions.len() =>
            {
                Some(First { by, limit: limit as usize, found: Mutex::default() })
            }
            _ => None,
        };
        RangeFilter { ranges, table, conditions, first }
    }

    /// Those that it must be shown.
    pub fn columns(&self) -> impl Iterator<Item = usize> {
        self.conditions.iter().map(|it| it.column).chain(self.first.iter().map(|it| it.by.column))
    }

    /// Whether the rows that the query has been given decide which slices it skips.
    pub fn goes_by_rows(&self) -> bool {
        self.first.is_some()
    }

    fn ranges(&self) -> MutexGuard<'_, Ranges> {
        self.ranges.lock().expect("its holders do not panic")
    }

    fn place(&self, slice: &Slice, column: usize) -> Option<Place> {
        let (first, count) = slice.bundled.map_or((0, 1), |it| (it.first, it.count));
        (count == 1).then_some((self.table, column.try_into().ok()?, slice.extent, first))
    }

    pub fn skips(&self, slice: &Slice) -> bool {
        let range = |column| self.ranges().known.get(&self.place(slice, column)?).copied();
        self.conditions.iter().any(|it| range(it.column).is_some_and(|range| range.fails(&it.test)))
            || self.first.as_ref().is_some_and(|first| range(first.by.column).is_some_and(|it| first.is_past(it)))
    }

    /// Takes rows that the query gets.
    pub fn note_rows(&self, types: &[Type], rows: &Batch) {
        let Some(first) = &self.first else { return };
        let keys = |at: usize| Codec::keys(&types[at..=at]).encode(&rows.columns[at..=at], rows.len());
        let (tested, mut found) =
            (Vec::from_iter(self.conditions.iter().map(|it| keys(it.column))), first.found().clone());
        let passes = |row| {
            self.conditions.iter().zip(&tested).all(|(condition, keys)| match &condition.test {
                Test::Between { from, below } => (&from[..]..&below[..]).contains(&keys.get(row)),
                Test::OneOf(values) => values.binary_search_by(|it| it[..].cmp(keys.get(row))).is_ok(),
                _ => false,
            })
        };
        let values = keys(first.by.column);
        // The newest rows are mostly the ones that are wanted, and they come last.
        for row in (0..rows.len()).rev().filter(|row| values.get(*row) != NULL && passes(*row)) {
            let rank = first.rank(head(values.get(row)));
            if found.len() < first.limit {
                found.push(rank);
            } else if let Some(mut last) = found.peek_mut().filter(|last| rank < **last) {
                *last = rank;
            }
        }
        *first.found() = found;
    }

    /// Where a column's range in a slice would be noted, if it is not known and there is room for it.
    fn vacancy(&self, slice: &Slice, column: usize) -> Option<Place> {
        let ranges = self.ranges();
        let is_full = ranges.full_since.is_some_and(|since| since.elapsed() < FULL_TIME);
        self.place(slice, column).filter(|it| !is_full && !ranges.known.contains_key(it))
    }

    pub fn wants_ranges_of(&self, slice: &Slice) -> bool {
        self.columns().any(|at| self.vacancy(slice, at).is_some())
    }

    pub fn note_slice(&self, slice: &Slice, types: &[Type], columns: &[ArrayRef]) {
        self.columns().for_each(|at| self.note(slice, at, || ValueRange::of(&columns[at], types[at])));
    }

    pub fn note(&self, slice: &Slice, column: usize, range: impl FnOnce() -> Option<ValueRange>) {
        let Some((place, range)) = self.vacancy(slice, column).and_then(|place| Some((place, range()?))) else {
            return;
        };
        let mut ranges = self.ranges();
        if ranges.full_since.take_if(|since| since.elapsed() >= FULL_TIME).is_some() {
            ranges.known.clear();
        }
        ranges.known.insert(place, range);
        if ranges.known.len() >= RANGES_MAX {
            ranges.full_since.get_or_insert_with(Instant::now);
        }
    }
}
