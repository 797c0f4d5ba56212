//! What each view has lately used, for the status and the metrics.
//!
//! One reading of the meter covers less than a second, so a view whose batches are rarer than that is missing from many.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_protocol::ViewId;

/// The time constant of the average. It is near the usual interval between two scrapes.
const SMOOTHING: Duration = Duration::from_secs(10);
/// A view is forgotten below this rate, which is about two minutes after its last work.
const RATE_MIN: f32 = 1e-6;
/// Every heartbeat carries this many views at most.
const REPORTED_MAX: usize = 32;

/// An exponential moving average of a rate for each view.
#[derive(Default)]
pub(crate) struct ViewRates(BTreeMap<ViewId, f32>);

impl ViewRates {
    /// Adds the rates of the `period` that has just ended, and returns the highest averages, in descending order.
    pub fn update(&mut self, period: Duration, rates: &[(ViewId, f32)]) -> Vec<(ViewId, f32)> {
        let weight = -(-period.div_duration_f32(SMOOTHING)).exp_m1();
        self.0.values_mut().for_each(|average| *average *= 1.0 - weight);
        rates.iter().for_each(|(view, rate)| *self.0.entry(*view).or_default() += rate * weight);
        self.0.retain(|_, average| *average >= RATE_MIN);
        let mut highest: Vec<_> = self.0.iter().map(|(view, average)| (*view, *average)).collect();
        highest.sort_by(|a, b| b.1.total_cmp(&a.1));
        highest.truncate(REPORTED_MAX);
        highest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_that_works_in_bursts_keeps_its_mean_rate_until_it_stops() {
        let (mut rates, period, view) = (ViewRates::default(), Duration::from_millis(250), ViewId(1));
        for reading in 0..400 {
            let burst = [(view, 0.8)];
            let highest = rates.update(period, if reading % 4 == 0 { &burst } else { &[] });
            assert_eq!(highest.len(), 1);
            assert!(reading < 200 || (0.19..0.21).contains(&highest[0].1), "{highest:?}");
        }
        assert_eq!(rates.update(Duration::from_secs(180), &[]), []);
    }
}
