//! Tells a view that is getting through costly rows from one that spins.
//!
//! How many batches meet in an epoch is the cluster's doing, and how many rows meet in a step is too. So each rule here asks
//! what one batch or one row has cost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::work::BatchSizes;

use super::credit::{TRIAL_FACTOR, TRIAL_LIMIT_MIN};

/// A trial works on so many rows at a time.
pub const STEP_ROWS: usize = 64;
/// Texts that take less than this each are no costly rows. If they add up to much, a view has made them out of few others.
const COSTLY_TEXT_MIN: Duration = Duration::from_micros(5);
/// A view spins in a step if each row takes one part in so many of the limit, which is 2 ms by default.
const SPINNING_PARTS: u32 = 1000;
/// A view that can't be built again may spin for this many times the limit for each batch, which is 16 s by default.
const SPINNING_LIMITS: u32 = 8;
/// A view may come to a row of input this often, in its old and its new version and in several stages. If it spins on more
/// rows, they are stored ones or pairs, and nothing tells how many are left.
const VISITS_PER_ROW_MAX: u64 = 4;

/// The CPU time that functions have spent on costly texts, and have finished with.
#[derive(Default)]
pub(super) struct Texts {
    finished: Duration,
    count: u64,
    /// The time since a function last began on a text.
    unfinished: Duration,
}

impl Texts {
    /// So much time has passed, in which functions have begun on so many texts.
    pub fn add(&mut self, took: Duration, begun: u64) {
        self.unfinished += took;
        if begun == 0 {
            return;
        }
        let took = std::mem::take(&mut self.unfinished);
        if took >= COSTLY_TEXT_MIN.mul_f64(begun as f64) {
            (self.finished, self.count) = (self.finished + took, self.count + begun);
        }
    }

    /// The part of that time which is due to the other batches, if the largest alone might keep within the limit.
    pub fn for_other_batches(&self, limit: Duration, batches: BatchSizes) -> Duration {
        let largest = batches.largest.max(1) as f64;
        if self.finished.mul_f64(largest / self.count.max(1) as f64) > limit {
            return Duration::ZERO;
        }
        let seconds = limit.as_secs_f64() * batches.other_rows() as f64 / largest;
        Duration::from_secs_f64(seconds.min(self.finished.as_secs_f64()))
    }

    /// The part of that time which is due to the other rows of a step.
    pub fn for_other_rows(&self, limit: Duration, step_rows: usize) -> Duration {
        self.finished.min(limit.saturating_mul(step_rows.clamp(1, TRIAL_FACTOR as usize) as u32 - 1))
    }
}

/// The CPU time beyond which a view spins in one step of a trial.
pub(super) fn spinning_step_min(limit: Duration) -> Duration {
    limit.max(TRIAL_LIMIT_MIN) / SPINNING_PARTS * STEP_ROWS as u32
}

/// The steps of a trial in which something has spun.
#[derive(Clone, Default)]
pub(super) struct SpinningSteps {
    count: u32,
    rows: u64,
    /// The part of those rows on which each vertex has spun. One row of input may pass through many vertices.
    rows_by_vertex: BTreeMap<usize, u64>,
}

impl SpinningSteps {
    /// Adds a step of so many rows, in which these vertices have spun.
    pub fn add(&mut self, rows: usize, vertices: BTreeSet<usize>) {
        (self.count, self.rows) = (self.count + 1, self.rows + rows as u64);
        vertices.into_iter().for_each(|vertex| *self.rows_by_vertex.entry(vertex).or_default() += rows as u64);
    }

    /// The CPU time that a view may take in them, if it has taken so long. It gets more than any other view only while it
    /// looks like getting through each of the epoch's batches within [`SPINNING_LIMITS`].
    pub fn allowance(&self, limit: Duration, took: Duration, batches: BatchSizes) -> Duration {
        let limit = limit.max(TRIAL_LIMIT_MIN);
        let for_each_batch = limit.saturating_mul(SPINNING_LIMITS);
        // The largest batch may be a cheap one, as long as the others have enough rows to account for each vertex's steps.
        let may_be_others = self.rows_by_vertex.values().all(|rows| *rows <= batches.other_rows());
        let batch_rows =
            if may_be_others { batches.other_rows() / u64::from(batches.count.max(2) - 1) } else { batches.largest };
        let expected = took.mul_f64(batch_rows as f64 / (STEP_ROWS as f64 * f64::from(self.count.max(1))));
        if expected > for_each_batch {
            // The others may be a few large and cheap ones, and small ones of which each is within the limit.
            let small_batches = if may_be_others { small_batches_max(batches) } else { 0 };
            return limit.saturating_mul(1 + small_batches);
        }
        let has_known_end = self.rows <= VISITS_PER_ROW_MAX * batches.rows;
        (if has_known_end { for_each_batch } else { limit }).saturating_mul(batches.count.max(1))
    }
}

/// How many of the batches are left if the rows are in as few as can hold them.
fn small_batches_max(batches: BatchSizes) -> u32 {
    batches.count.saturating_sub(batches.rows.div_ceil(batches.largest.max(1)) as u32)
}
