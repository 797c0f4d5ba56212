//! Lengthens epochs while that makes rows cheaper and the workers need the relief.
//!
//! Part of an epoch's cost does not depend on its rows: the barriers, a call of every operator, and the groups that any
//! number of rows would touch. How large a part can't be seen at one interval, so a longer one is tried, and kept only if
//! a row then costs less. That also spares a producer with one batch in flight, whom longer epochs would only slow down.

use std::time::Duration;

use tokio::time::Instant;

use crate::Config;

/// Each interval is measured for this long.
const PERIOD: Duration = Duration::from_secs(2);
/// A trial lengthens the interval by this factor, and is kept if a row then costs at most this share of what it did.
const STEP: f64 = 1.5;
const COST_KEPT_MAX: f64 = 0.88;
/// A longer interval is tried while the present one is less than this, times the busiest worker's share of busy time.
/// So workers that are under a quarter busy keep the default of 100 ms, and with it the best freshness.
const LENGTHEN_BELOW: Duration = Duration::from_millis(400);
/// It is shortened again above this, likewise. The gap is wider than one step can cross.
const SHORTEN_ABOVE: Duration = Duration::from_millis(1000);
/// Among dozens of members, one is always far busier than the rest. Until it is this busy, it counts as at most this many
/// times their mean.
const SATURATED: f64 = 0.85;
const BUSIEST_RATIO_MAX: f64 = 1.3;
/// The wait after a failed trial doubles, up to this many periods.
const REST_PERIODS_MAX: u32 = 32;

/// What the members have done since the last observation.
#[derive(Clone, Copy, Default)]
pub struct Activity {
    /// The rows and the epochs that they have finished.
    pub rows: u64,
    pub epochs: u64,
    /// The share of the time that they spend computing.
    pub mean_busy: f32,
    pub busiest: f32,
}

#[derive(Default)]
struct Period {
    elapsed: Duration,
    rows: u64,
    epochs: u64,
    mean_busy: Duration,
    busiest: Duration,
}

struct Trial {
    interval_before: Duration,
    cost_before: f64,
}

/// Chooses the time between two epochs that are not full.
pub struct Pacing {
    interval: Duration,
    shortest: Duration,
    longest: Duration,
    observed: Instant,
    period: Period,
    trial: Option<Trial>,
    /// The periods until the next trial, and how many follow the next one that fails.
    resting: u32,
    next_rest: u32,
    /// The teams of the default pool get the same epochs, so only one of them tries other intervals.
    pub is_leading: bool,
}

impl Pacing {
    pub fn new(config: &Config, now: Instant) -> Pacing {
        Pacing {
            interval: config.epoch_interval,
            shortest: config.epoch_interval,
            longest: config.epoch_interval_max.max(config.epoch_interval),
            observed: now,
            period: Period::default(),
            trial: None,
            resting: 0,
            next_rest: 1,
            is_leading: false,
        }
    }

    pub fn interval(&self) -> Duration {
        self.interval
    }

    /// Takes the interval that another team, or an earlier leader, has chosen.
    pub fn follow(&mut self, interval: Duration) {
        self.interval = interval.clamp(self.shortest, self.longest);
        (self.period, self.trial, self.is_leading) = Default::default();
    }

    /// `activity` is `None` during a recovery or a handover, which says nothing about what rows cost.
    pub fn observe(&mut self, now: Instant, activity: Option<Activity>) {
        let elapsed = now - std::mem::replace(&mut self.observed, now);
        let Some(Activity { rows, epochs, mean_busy, busiest }) = activity else {
            self.period = Period::default();
            return;
        };
        let period = &mut self.period;
        period.elapsed += elapsed;
        period.rows += rows;
        period.epochs += epochs;
        period.mean_busy += elapsed.mul_f32(mean_busy.clamp(0.0, 1.0));
        period.busiest += elapsed.mul_f32(busiest.clamp(0.0, 1.0));
        // A period ends with an epoch, so that it has a whole number of them.
        if period.elapsed >= PERIOD && epochs > 0 {
            let (period, before) = (std::mem::take(period), self.interval);
            self.review(&period);
            if self.interval != before {
                tracing::debug!(interval_ms = self.interval.as_millis(), "the epoch interval has changed");
            }
        }
    }

    fn review(&mut self, period: &Period) {
        if period.rows == 0 {
            (self.interval, self.trial, self.resting, self.next_rest) = (self.shortest, None, 0, 1);
            return;
        }
        let cost = period.mean_busy.as_secs_f64() / period.rows as f64;
        let busiest = period.busiest.div_duration_f64(period.elapsed);
        let mean = period.mean_busy.div_duration_f64(period.elapsed);
        let busiest = if busiest < SATURATED { busiest.min(mean * BUSIEST_RATIO_MAX) } else { busiest };
        // Workers that are behind get their epochs further apart than the interval.
        let spacing = self.interval.max(period.elapsed.div_f64(period.epochs as f64));
        if let Some(trial) = self.trial.take() {
            if cost > trial.cost_before * COST_KEPT_MAX {
                (self.interval, self.resting) = (trial.interval_before, self.next_rest);
                self.next_rest = REST_PERIODS_MAX.min(self.next_rest * 2);
                return;
            }
            self.next_rest = 1;
        }
        if self.interval > SHORTEN_ABOVE.mul_f64(busiest) {
            self.interval = self.shortest.max(self.interval.div_f64(STEP));
        } else if self.resting > 0 {
            self.resting -= 1;
        } else if spacing < LENGTHEN_BELOW.mul_f64(busiest).min(self.longest) && self.interval < self.longest {
            self.trial = Some(Trial { interval_before: self.interval, cost_before: cost });
            self.interval = self.longest.min(spacing.mul_f64(STEP));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays a minute in which `epoch` gives an epoch's rows and its milliseconds of work, from its interval in
    /// milliseconds. Returns the interval that was used for most epochs.
    fn usual_interval(pacing: &mut Pacing, epoch: impl Fn(f32) -> (f32, f32)) -> u128 {
        let (end, mut intervals) = (pacing.observed + Duration::from_secs(60), Vec::new());
        while pacing.observed < end {
            let interval = pacing.interval().as_secs_f32() * 1000.0;
            let (rows, work) = epoch(interval);
            let spacing = interval.max(work);
            let activity =
                Activity { rows: rows as u64, epochs: 1, mean_busy: work / spacing, busiest: work / spacing };
            intervals.push(pacing.interval().as_millis());
            pacing.observe(pacing.observed + Duration::from_secs_f32(spacing / 1000.0), Some(activity));
        }
        intervals.sort_unstable();
        intervals[intervals.len() / 2]
    }

    fn pacing() -> Pacing {
        Pacing::new(&Config::new("c".into(), "c".into()), Instant::now())
    }

    #[test]
    fn a_large_fixed_cost_lengthens_epochs_until_the_load_goes() {
        let mut pacing = pacing();
        let long = usual_interval(&mut pacing, |interval| (interval * 100.0, 70.0 + interval * 0.2));
        assert!((220..340).contains(&long), "{long}");
        assert_eq!(usual_interval(&mut pacing, |interval| (interval, 5.0)), 100);
    }

    #[test]
    fn epochs_stay_short_if_workers_are_idle_or_longer_ones_are_no_cheaper() {
        assert_eq!(usual_interval(&mut pacing(), |interval| (interval * 100.0, 20.0)), 100);
        assert_eq!(usual_interval(&mut pacing(), |interval| (interval * 100.0, 5.0 + interval * 0.7)), 100);
        let one_batch_in_flight = |_| (10_000.0, 80.0);
        assert_eq!(usual_interval(&mut pacing(), one_batch_in_flight), 100);
    }
}
