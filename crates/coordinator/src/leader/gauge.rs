//! What a replica's input needs of its workers just now, whether or not they keep up with it.
//!
//! Busy time alone does not say that. Workers that fall behind are fully busy however much more is needed, and so are
//! those that work a backlog off. So it is divided by the *pace*: how many seconds of input they compute in a second.

use std::time::Duration;

use tokio::time::Instant;

/// Everything is averaged over about this long, and is known once it has been measured for the shorter time.
const SMOOTHING: Duration = Duration::from_millis(1500);
const MEASURED_MIN: Duration = Duration::from_secs(1);
/// The age of a backlog rises and falls with every epoch, so it is first averaged over this long.
const AGE_SMOOTHING: Duration = Duration::from_millis(400);
/// What is left of that changes the pace by less than this.
const PACE_NOISE: f64 = 0.1;
/// A replica that is in the middle of one long epoch seems to get nowhere.
const PACE_MIN: f64 = 0.25;
/// The backlog of a replica at its limit swings by a second or two, so its trend is averaged over this long.
const TREND_SMOOTHING: Duration = Duration::from_secs(10);
/// A replica *lags* once rows have waited this long for it, for so much more of the time than they have not.
const LAG: Duration = Duration::from_secs(1);
const LAGGING_FOR: Duration = Duration::from_secs(4);

pub struct Gauge {
    observed: Instant,
    measured: Duration,
    busy_workers: f64,
    /// Of the backlog, in seconds.
    age: Option<f64>,
    /// By how many seconds that grows in a second, just now and in the longer run.
    growth: f64,
    trend: f64,
    lagged: Duration,
}

impl Gauge {
    pub fn new(now: Instant) -> Gauge {
        Gauge {
            observed: now,
            measured: Duration::ZERO,
            busy_workers: 0.0,
            age: None,
            growth: 0.0,
            trend: 0.0,
            lagged: Duration::ZERO,
        }
    }

    /// `busy_workers` is the sum of the members' busy shares, or `None` during a recovery or a handover.
    pub fn observe(&mut self, now: Instant, busy_workers: Option<f64>, backlog_age: Duration) {
        let elapsed = now - std::mem::replace(&mut self.observed, now);
        let Some(busy_workers) = busy_workers else {
            self.age = None;
            return;
        };
        if elapsed.is_zero() {
            return;
        }
        self.measured += elapsed;
        let age = self.age.get_or_insert(backlog_age.as_secs_f64());
        let grown = (backlog_age.as_secs_f64() - *age) * elapsed.div_duration_f64(AGE_SMOOTHING).min(1.0);
        *age += grown;
        let weight = elapsed.div_duration_f64(SMOOTHING.min(self.measured)).min(1.0);
        self.growth += (grown / elapsed.as_secs_f64() - self.growth) * weight;
        self.busy_workers += (busy_workers - self.busy_workers) * weight;
        let weight = elapsed.div_duration_f64(TREND_SMOOTHING.min(self.measured)).min(1.0);
        self.trend += (grown / elapsed.as_secs_f64() - self.trend) * weight;
        self.lagged = match backlog_age > LAG && !self.is_catching_up() {
            true => (self.lagged + elapsed).min(3 * LAGGING_FOR),
            false => self.lagged.saturating_sub(elapsed),
        };
    }

    pub fn is_catching_up(&self) -> bool {
        self.measured >= MEASURED_MIN && self.trend < -PACE_NOISE
    }

    /// Whether it has been behind for a while, without catching up. A large team does that while its members are only half
    /// busy, since each stage waits for another of them.
    pub fn lags(&self) -> bool {
        self.lagged >= LAGGING_FOR
    }

    /// It is under 1 while the replica falls behind, and over 1 while it catches up.
    pub fn pace(&self) -> f64 {
        let is_clear = self.measured >= MEASURED_MIN && self.growth.abs() > PACE_NOISE;
        if is_clear { (1.0 - self.growth).max(PACE_MIN) } else { 1.0 }
    }

    /// How many workers' worth of time it takes to keep up.
    pub fn load(&self) -> Option<f64> {
        (self.measured >= MEASURED_MIN).then(|| self.busy_workers / self.pace())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_backlog_that_does_not_shrink_is_a_lag() {
        let ever_lags = |age: fn(f64) -> f64| {
            let start = Instant::now();
            let mut gauge = Gauge::new(start);
            (1..200).map(|tick| f64::from(tick) / 10.0).any(|seconds| {
                let [elapsed, age] = [seconds, age(seconds)].map(Duration::from_secs_f64);
                gauge.observe(start + elapsed, Some(1.0), age);
                gauge.lags()
            })
        };
        assert!(ever_lags(|seconds| 1.6 + 0.5 * (2.0 * seconds).sin()));
        assert!(!ever_lags(|seconds| 12.0 - seconds / 2.0));
        assert!(!ever_lags(|seconds| if seconds % 10.0 < 3.0 { 1.5 } else { 0.5 }));
    }

    #[test]
    fn fully_busy_workers_show_what_their_input_needs() {
        // Ten workers start 5 s behind, and an epoch is sealed every 300 ms.
        for needed in [6.0, 10.0, 25.0] {
            let start = Instant::now();
            let mut gauge = Gauge::new(start);
            for seconds in (1..500).map(|tick| f64::from(tick) / 100.0) {
                let computed = (seconds * 10.0 / needed / 0.3).floor() * 0.3;
                let age = Duration::from_secs_f64(5.0 + seconds - computed);
                gauge.observe(start + Duration::from_secs_f64(seconds), Some(10.0), age);
                assert!(seconds < 3.0 || (gauge.load().unwrap() / needed - 1.0).abs() < 0.12, "{:?}", gauge.load());
            }
        }
    }
}
