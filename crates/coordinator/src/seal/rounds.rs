//! Lets an epoch be sealed before its interval is over, if the producers are only waiting for it.
//!
//! Producers that wait for each acknowledgement send one *round* of batches for each epoch, right after it. They would be
//! held to ten rounds a second, however many workers there are. So an epoch is sealed as soon as it has as many rows as
//! a whole interval brings. Early epochs are thus no smaller, and a row costs no more. Input that comes evenly never has
//! that many rows early.

use std::time::Duration;

use tokio::time::Instant;

/// A round is complete with this share of the rows of a whole interval, if they came within this share of the interval.
const ROWS_SHARE: f64 = 0.9;
const TIME_SHARE: f64 = 0.75;
/// Smaller rounds are left to [`super::haste`].
const ROWS_MIN: u64 = 2000;
/// A lengthened interval is over once no batch has come for one part in so many of it.
const SILENCE_PARTS: u32 = 3;
/// After so many early epochs, one takes its whole interval, which shows whether that would bring more rows by now.
const EARLY_EPOCHS_MAX: u32 = 15;

#[derive(Default)]
pub struct Rounds {
    /// Those of the last epoch that took its whole interval.
    whole_rows: u64,
    early_epochs: u32,
    pub last_offer: Option<Instant>,
}

impl Rounds {
    /// Whether an epoch that has been open since `began`, and would have these rows, need not wait any longer.
    pub fn is_complete(&self, began: Instant, interval: Duration, rows: u64) -> bool {
        self.whole_rows >= ROWS_MIN
            && self.early_epochs < EARLY_EPOCHS_MAX
            && rows as f64 >= self.whole_rows as f64 * ROWS_SHARE
            && self.last_offer.is_some_and(|offered| offered < began + interval.mul_f64(TIME_SHARE))
    }

    /// The interval to keep. Waiting for longer than the `shortest` pays only while batches keep coming.
    pub fn useful_interval(&self, began: Instant, shortest: Duration, interval: Duration) -> Duration {
        let arriving = self.last_offer.map_or(Duration::ZERO, |offered| offered.saturating_duration_since(began));
        (arriving + shortest.max(interval / SILENCE_PARTS)).min(interval).max(shortest)
    }

    pub fn sealed(&mut self, rows: u64, is_early: bool) {
        (self.whole_rows, self.early_epochs) =
            if is_early { (self.whole_rows, self.early_epochs.saturating_add(1)) } else { (rows, 0) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORTEST: Duration = Duration::from_millis(100);

    /// The epochs of ten seconds. `offer` gives a millisecond's rows, from the milliseconds in all and since the last epoch.
    fn epochs(offer: impl Fn(u64, u128) -> u64) -> u32 {
        epochs_at(SHORTEST, offer)
    }

    fn epochs_at(paced: Duration, offer: impl Fn(u64, u128) -> u64) -> u32 {
        let start = Instant::now();
        let (mut rounds, mut began, mut rows, mut epochs) = (Rounds::default(), start, 0, 0);
        for millis in 1..=10_000 {
            let now = start + Duration::from_millis(millis);
            let offered = offer(millis, (now - began).as_millis());
            rows += offered;
            rounds.last_offer = (offered > 0).then_some(now).or(rounds.last_offer);
            let interval = rounds.useful_interval(began, SHORTEST, paced);
            if now - began >= interval || rounds.is_complete(began, interval, rows) {
                rounds.sealed(std::mem::take(&mut rows), now - began < interval);
                (began, epochs) = (now, epochs + 1);
            }
        }
        epochs
    }

    #[test]
    fn a_lengthened_interval_slows_no_producer_that_waits_and_holds_for_all_others() {
        let long = 5 * SHORTEST;
        assert!(epochs_at(long, |_, open| if open == 90 { 10_000 } else { 0 }) > 95);
        assert!(epochs_at(long, |_, open| if open == 10 { 100 } else { 0 }) > 50);
        assert_eq!(epochs_at(long, |millis, _| if millis % 50 == 0 { 1000 } else { 0 }), 20);
    }

    #[test]
    fn only_producers_that_wait_get_more_epochs() {
        assert!(epochs(|_, open| if open == 25 { 10_000 } else { 0 }) > 330);
        assert_eq!(epochs(|_, _| 100), 100);
        assert_eq!(epochs(|millis, _| if millis % 100 == 20 { 10_000 } else { 0 }), 100);
        assert!(epochs(|millis, _| if millis < 5000 { 100 } else { 1000 }) < 120, "after a rise, epochs grow");
    }
}
