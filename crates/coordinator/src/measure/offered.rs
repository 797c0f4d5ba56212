//! The rate at which producers offer rows, and whether it has just leapt.

use std::time::Duration;

use super::Average;
use super::load::{MEASURED_MIN, MEMORY, ROWS_PER_SECOND_MIN, SCALE_MAX};

/// For so long after a leap to a new height the state is still small, and rows cost less than they will.
const YOUNG: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct OfferMeter {
    rows: u64,
    /// Over the time that a load is averaged over, and over the least that it is measured for.
    usual: Average,
    recent: Average,
    /// The highest that the usual rate has been, and the time since a leap went far beyond that.
    highest: f64,
    since_leap: Option<Duration>,
}

impl OfferMeter {
    /// Takes the number of all rows that were ever offered, and gives the rate since the last call.
    pub fn observe(&mut self, rows: u64, elapsed: Duration) -> f64 {
        let rate = rows.saturating_sub(std::mem::replace(&mut self.rows, rows)) as f64 / elapsed.as_secs_f64();
        self.usual.add(rate, elapsed, MEMORY);
        self.recent.add(rate, elapsed, MEASURED_MIN);
        self.since_leap = self.since_leap.map(|since| since + elapsed);
        rate
    }

    /// Whether far more is offered than the averages have seen, so that those say nothing any more. It is so once for each leap.
    pub fn take_leap(&mut self) -> bool {
        let is_far_above = |rate: f64| self.recent.value > SCALE_MAX * (rate + ROWS_PER_SECOND_MIN);
        let (has_leapt, is_new) = (is_far_above(self.usual.value), is_far_above(self.highest));
        if has_leapt {
            self.since_leap = if is_new { Some(Duration::ZERO) } else { self.since_leap };
            (self.usual, self.recent) = Default::default();
        } else if self.usual.span == MEMORY {
            self.highest = self.highest.max(self.usual.value);
        }
        has_leapt
    }

    pub fn is_young(&self) -> bool {
        self.since_leap.is_some_and(|since| since < YOUNG)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_that_begins_leaps_once_and_one_that_drifts_does_not() {
        let leaps = |rate: fn(u64) -> u64| {
            let (mut meter, mut rows) = (OfferMeter::default(), 0);
            Vec::from_iter((0..100).filter(|second| {
                rows += rate(*second);
                meter.observe(rows, Duration::from_secs(1));
                meter.take_leap()
            }))
        };
        assert_eq!(leaps(|second| if second < 20 { 10 } else { 1_000_000 }), [20]);
        assert_eq!(leaps(|second| 10_000 + 300 * second + 5000 * (second % 2)), [0; 0]);
    }
}
