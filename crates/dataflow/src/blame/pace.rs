//! Tells a view that is getting through costly rows from one that spins.
//!
//! How many batches meet in an epoch is the cluster's doing, and how many rows meet in a step is too. So each rule here asks
//! what one batch or one row has cost.

use std::time::Duration;

use freshet_protocol::work::BatchSizes;

use super::credit::{TRIAL_FACTOR, TRIAL_LIMIT_MIN};

/// A trial works on so many rows at a time.
pub const STEP_ROWS: usize = 64;
/// Texts that take less than this each are no costly rows. If they add up to much, a view has made them out of few others.
const COSTLY_TEXT_MIN: Duration = Duration::from_micros(5);
/// A view spins in a step if each row takes one part in so many of the limit, which is 2 ms by default.
const SPINNING_PARTS: u32 = 1000;
/// A view that can't be built again may spin for this many times the limit for each batch, which is a minute by default.
const SPINNING_LIMITS: u32 = 30;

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

/// The CPU time that a view may take in those steps in which it spins, if each has taken `per_step`.
///
/// The other views do not wait for all of [`SPINNING_LIMITS`] if at that pace the largest batch would take longer anyway.
pub(super) fn spinning_allowance(limit: Duration, per_step: Duration, batches: BatchSizes) -> Duration {
    let limit = limit.max(TRIAL_LIMIT_MIN);
    let is_hopeless =
        per_step.mul_f64(batches.largest as f64 / STEP_ROWS as f64) > limit.saturating_mul(SPINNING_LIMITS);
    limit.saturating_mul(if is_hopeless { TRIAL_FACTOR } else { SPINNING_LIMITS }).saturating_mul(batches.count.max(1))
}
