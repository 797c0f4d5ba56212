//! Bounds the rows that are in no checkpoint yet, by the memory that their changes take.
//!
//! A worker can spill only what a checkpoint holds. Until then a change is in its table, in the journal and in the
//! views' recent changes, and a checkpoint makes more copies on their way to the store. Reports of full memory come too
//! late to bound that, since a second of input is already on its way by then. So each checkpoint measures what a row
//! costs the worker that it costs the most, and admission keeps to that.

use freshet_protocol::CatalogVersion;
use freshet_protocol::control::{Identity, Saved};

/// A worker's journals of unsaved epochs may take this fraction of its memory budget, and this much more. All that
/// goes with them is about four times as much.
const JOURNAL_SHARE: u64 = 8;
const JOURNAL_BYTES_MIN: u64 = 6 << 20;
/// A worker that spills holds up to this share of its budget. Beyond it, the allowance is divided by up to this factor.
const RESIDENT_SHARE_EXPECTED: f64 = 0.8;
const OVERRUN_FACTOR_MAX: f64 = 4.0;
/// Some changes come with time and not with rows. Were they all blamed on a few rows, hardly any could be admitted.
const ROWS_MIN: f64 = 4_000.0;
/// Until a checkpoint has measured it, a row is taken to add this much to the journals.
const ROW_BYTES_PRESUMED: f64 = 250.0;
/// The weight that earlier checkpoints keep after each one.
const MEMORY: f64 = 0.5;

/// The bytes that a worker's journals of unsaved epochs may take.
pub fn allowance(worker: &Identity) -> f64 {
    (worker.memory_budget / JOURNAL_SHARE + JOURNAL_BYTES_MIN) as f64
}

/// The share of its allowance that a worker's journals of one checkpoint took. The allowance shrinks if the worker
/// overran its budget all the same, as it does when the changes are spread thinly over many small shards.
pub fn pressure(worker: &Identity, saved: &Saved, resident_bytes: u64) -> f64 {
    let overrun = resident_bytes as f64 / (worker.memory_budget as f64 * RESIDENT_SHARE_EXPECTED);
    saved.journal_bytes as f64 / allowance(worker) * overrun.powi(2).clamp(1.0, OVERRUN_FACTOR_MAX)
}

#[derive(Default)]
pub struct UnsavedLimit {
    /// The sum of the members' [`allowance`]s, if there are any members.
    pub allowance: Option<f64>,
    catalog: CatalogVersion,
    /// Over the recent checkpoints.
    rows: f64,
    pressure: f64,
    /// The rows and the pressure of the last checkpoint that had rows.
    last: Option<(f64, f64)>,
    /// The pressure of a checkpoint however few its rows are, by a line through the last two that differed in size.
    fixed_pressure: f64,
}

impl UnsavedLimit {
    /// A checkpoint had so many rows, and this was the highest [`pressure`] among its workers.
    pub fn observe(&mut self, rows: u64, pressure: f64) {
        if rows > 0 {
            self.rows = self.rows * MEMORY + rows as f64;
            self.pressure = self.pressure * MEMORY + pressure;
            let latest = (rows as f64, pressure);
            let earlier = self.last.replace(latest).unwrap_or(latest);
            let [(few, of_few), (many, of_many)] = if earlier < latest { [earlier, latest] } else { [latest, earlier] };
            if 2.0 * many > 3.0 * few {
                self.fixed_pressure = of_few.min(of_many) - (of_many - of_few).max(0.0) * few / (many - few);
            }
        }
    }

    /// What rows cost under an earlier catalog says nothing about the next.
    pub fn note_catalog(&mut self, catalog: CatalogVersion) {
        if catalog != self.catalog {
            *self = UnsavedLimit { allowance: self.allowance, catalog, ..UnsavedLimit::default() };
        }
    }

    /// So many rows add no more to a checkpoint's memory than it takes anyway. They are at most twice those of the last one.
    ///
    /// Each step of a backfill of `rank()` changes all that has been built. Smaller steps then save no memory, and are only more.
    pub fn rows_within_fixed_cost(&self) -> f64 {
        let (Some((rows, pressure)), fixed @ f64::MIN_POSITIVE..) = (self.last, self.fixed_pressure) else {
            return 0.0;
        };
        rows * fixed / (pressure - fixed).max(fixed / 2.0)
    }

    /// Infinite if rows change nothing.
    pub fn rows_max(&self) -> f64 {
        let presumed = self.allowance.map_or(f64::INFINITY, |bytes| bytes / ROW_BYTES_PRESUMED);
        let limit = if self.rows > 0.0 { self.rows / self.pressure } else { presumed };
        limit.max(ROWS_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forked_backfill_of_ranks_is_quadratic_no_more() {
        // The steps of a build of 2M rows and their highest pressure, if so many rows, and so many earlier ones, fill the allowance.
        let build = |rows_that_fill: f64, built_that_fill: f64| {
            let (mut limit, mut built, mut pressures) = (UnsavedLimit::default(), 0.0, Vec::new());
            let mut rows = ROWS_MIN;
            while built < 2e6 {
                pressures.push(rows / rows_that_fill + built / built_that_fill);
                limit.observe(rows as u64, pressures[pressures.len() - 1]);
                built += rows;
                rows = (0.35 * limit.rows_max()).max(limit.rows_within_fixed_cost()).min(2.0 * rows);
            }
            (pressures.len(), pressures.into_iter().fold(0.0, f64::max))
        };
        let (steps, highest) = build(2e5, 1e5);
        assert!(steps < 40 && highest < 2.0 * 2e6 / 1e5, "{steps} steps, and a pressure of {highest}");
        assert!(build(2e5, f64::INFINITY).1 < 0.36);
    }

    #[test]
    fn the_limit_follows_what_rows_lately_cost() {
        let mut limit = UnsavedLimit { allowance: Some(5e6), ..UnsavedLimit::default() };
        assert_eq!(limit.rows_max(), 20_000.0);
        limit.observe(100_000, 0.1);
        limit.observe(0, 0.5);
        assert_eq!(limit.rows_max(), 1e6);
        limit.observe(100_000, 10.0);
        assert!(limit.rows_max() < 20_000.0);
        limit.observe(1, 100.0);
        assert_eq!(limit.rows_max(), ROWS_MIN);
        limit.note_catalog(CatalogVersion(1));
        assert_eq!(limit.rows_max(), 20_000.0);
    }
}
