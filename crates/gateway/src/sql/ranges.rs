//! Skips the slices of an append-only table in which no row can pass a query's conditions.
//!
//! A query notes the least and greatest value of each column that it tests, in each slice that it reads. Slices never change,
//! so later queries on this gateway can go by that. Events mostly arrive in the order of their times, so a query for
//! some hours then reads only those hours, and what has arrived since the last query.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use arrow::array::ArrayRef;
use freshet_plan::Type;
use freshet_protocol::work::Slice;
use freshet_protocol::{Extent, TableId};
use freshet_rows::Codec;
use freshet_rows::lookup::{Condition, Test};
use tokio::time::Instant;

/// They take about 20 MiB.
const RANGES_MAX: usize = 200_000;
/// Once there are that many, no more are noted for so long, and then all are forgotten.
const FULL_TIME: Duration = Duration::from_secs(600);

/// A table's column, in the slice at some place in a block.
type Place = (TableId, u16, Extent, u16);

/// The start of a value as a key, filled up with zeros. Values that differ in it are in the same order.
type Head = [u8; 16];

fn head(key: &[u8]) -> Head {
    std::array::from_fn(|at| key.get(at).copied().unwrap_or(0))
}

/// What a gateway has noted.
#[derive(Default)]
pub(super) struct Ranges {
    known: HashMap<Place, (Head, Head)>,
    full_since: Option<Instant>,
}

/// One query's use of them.
pub(super) struct RangeFilter {
    pub ranges: Arc<Mutex<Ranges>>,
    pub table: TableId,
    /// Every row that matters passes these.
    pub conditions: Vec<Condition>,
}

impl RangeFilter {
    fn ranges(&self) -> MutexGuard<'_, Ranges> {
        self.ranges.lock().expect("its holders do not panic")
    }

    fn place(&self, slice: &Slice, column: usize) -> Option<Place> {
        let (first, count) = slice.bundled.map_or((0, 1), |it| (it.first, it.count));
        (count == 1).then_some((self.table, column.try_into().ok()?, slice.extent, first))
    }

    pub fn skips(&self, slice: &Slice) -> bool {
        let ranges = self.ranges();
        self.conditions.iter().any(|condition| {
            let Some((least, most)) = self.place(slice, condition.column).and_then(|it| ranges.known.get(&it)) else {
                return false;
            };
            match &condition.test {
                Test::Between { from, below } => *most < head(from) || head(below) < *least,
                Test::OneOf(values) => {
                    values.get(values.partition_point(|it| head(it) < *least)).is_none_or(|it| *most < head(it))
                }
                _ => false,
            }
        })
    }

    pub fn note(&self, slice: &Slice, types: &[Type], columns: &[ArrayRef]) {
        for condition in self.conditions.iter().filter(|it| matches!(it.test, Test::Between { .. } | Test::OneOf(_))) {
            let (at, ranges) = (condition.column, self.ranges());
            let is_full = ranges.full_since.is_some_and(|since| since.elapsed() < FULL_TIME);
            let Some(place) = self.place(slice, at).filter(|it| !is_full && !ranges.known.contains_key(it)) else {
                continue;
            };
            drop(ranges);
            let keys = Codec::keys(&types[at..=at]).encode(&columns[at..=at], columns[at].len());
            let Some((least, most)) = keys.iter().min().zip(keys.iter().max()) else { continue };
            let mut ranges = self.ranges();
            if ranges.full_since.take_if(|since| since.elapsed() >= FULL_TIME).is_some() {
                ranges.known.clear();
            }
            ranges.known.insert(place, (head(least), head(most)));
            if ranges.known.len() >= RANGES_MAX {
                ranges.full_since.get_or_insert_with(Instant::now);
            }
        }
    }
}
