//! Measures what epochs cost a team, for [`super::pacing`].
//!
//! Epochs of one size can't show how much of their work is fixed. So that share is learnt whenever their size changes, from
//! how their work changes with it, and is kept in between.

use std::time::Duration;

use tokio::time::Instant;

use super::pacing::Costs;

/// What was measured so many seconds ago counts for one part in `e`.
const MEMORY_SECONDS: f64 = 1.0;
/// Sizes are compared over periods of this many seconds, which hold several epochs and several of the members' reports.
const PERIOD_SECONDS: f64 = 2.0;
/// Until epochs have changed in size, this share of their work is taken to be fixed. Journal 5220 has the measurements.
const FIXED_SHARE_PRESUMED: f64 = 0.4;
/// A change of size by a factor of `e` has the weight 1, and all that was learnt before it has this.
const LEARNT_WEIGHT: f64 = 1.0;

/// What the members have done since the last observation.
#[derive(Clone, Copy, Default)]
pub struct Activity {
    /// The rows and the epochs that they have finished.
    pub rows: u64,
    pub epochs: u64,
    /// From the sealing of the oldest of those epochs until now.
    pub latency: Duration,
    /// The share of the time that they spend computing.
    pub mean_busy: f32,
    pub busiest: f32,
}

/// Sums over a stretch of time, in seconds.
#[derive(Clone, Copy, Default)]
struct Sums {
    elapsed: f64,
    epochs: f64,
    rows: f64,
    mean_work: f64,
    busiest_work: f64,
    /// Of all its epochs together.
    latency: f64,
}

impl Sums {
    /// Adds what has happened in the `elapsed` time, and keeps this share of the earlier sums.
    fn add(&mut self, kept: f64, elapsed: f64, activity: &Activity) {
        *self = Sums {
            elapsed: self.elapsed * kept + elapsed,
            epochs: self.epochs * kept + activity.epochs as f64,
            rows: self.rows * kept + activity.rows as f64,
            mean_work: self.mean_work * kept + elapsed * f64::from(activity.mean_busy),
            busiest_work: self.busiest_work * kept + elapsed * f64::from(activity.busiest),
            latency: self.latency * kept + activity.latency.as_secs_f64() * activity.epochs as f64,
        };
    }

    /// The logarithms of an epoch's rows and of its work, if it had both.
    fn epoch_size(&self) -> Option<[f64; 2]> {
        Some([self.rows, self.mean_work].map(|sum| (sum / self.epochs).ln()))
            .filter(|it| it.iter().all(|it| it.is_finite()))
    }
}

pub struct EpochCosts {
    observed: Instant,
    recent: Sums,
    period: Sums,
    /// As [`Sums::epoch_size`], of the period before.
    last_size: Option<[f64; 2]>,
    fixed_share: f64,
    /// The least latency of an epoch with rows, in seconds.
    idle_path: f64,
}

impl EpochCosts {
    pub fn new(now: Instant) -> EpochCosts {
        let (recent, period, last_size) = Default::default();
        let (fixed_share, idle_path) = (FIXED_SHARE_PRESUMED, f64::INFINITY);
        EpochCosts { observed: now, recent, period, last_size, fixed_share, idle_path }
    }

    /// `activity` is `None` during a recovery or a handover, which says nothing about what epochs cost.
    pub fn observe(&mut self, now: Instant, activity: Option<Activity>) {
        let elapsed = (now - std::mem::replace(&mut self.observed, now)).as_secs_f64();
        let Some(activity) = activity else {
            (self.period, self.last_size) = Default::default();
            return;
        };
        self.recent.add((-elapsed / MEMORY_SECONDS).exp(), elapsed, &activity);
        self.period.add(1.0, elapsed, &activity);
        if activity.rows > 0 {
            self.idle_path = self.idle_path.min(activity.latency.as_secs_f64());
        }
        // A period ends with an epoch, so that it has a whole number of them.
        if self.period.elapsed >= PERIOD_SECONDS && activity.epochs > 0 {
            let size = std::mem::take(&mut self.period).epoch_size();
            if let Some((before, after)) = std::mem::replace(&mut self.last_size, size).zip(size) {
                self.learn(after[0] - before[0], after[1] - before[1]);
            }
        }
    }

    /// The logarithms of an epoch's rows and work have grown by so much. This is one step of a least-squares fit, in which
    /// the work grows by as much as the rows, less its fixed share.
    fn learn(&mut self, rows: f64, work: f64) {
        let fitted = (self.fixed_share * LEARNT_WEIGHT + rows * (rows - work)) / (LEARNT_WEIGHT + rows * rows);
        self.fixed_share = fitted.clamp(0.0, 1.0);
    }

    /// `backlog` is as [`Costs::backlog`].
    pub fn costs(&self, backlog: Duration) -> Costs {
        let Sums { elapsed, epochs, busiest_work, latency, .. } = self.recent;
        if busiest_work == 0.0 {
            return Costs::default();
        }
        // A team that is in the middle of one long epoch has done at least this much work for it.
        let epochs = epochs.max(1.0);
        let (busy, work, latency) = (busiest_work / elapsed, busiest_work / epochs, latency / epochs);
        let idle_path = self.idle_path.min(latency);
        Costs {
            fixed_work: work * self.fixed_share,
            row_work: busy * (1.0 - self.fixed_share),
            // With this, the model gives the latency that was measured.
            unevenness: ((latency - idle_path) * (1.0 - busy) / work).max(1.0),
            idle_path,
            backlog: backlog.as_secs_f64(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::seal::pacing;

    struct Team {
        costs: EpochCosts,
        /// When the epochs so far will have been computed.
        free: Instant,
    }

    impl Team {
        fn new() -> Team {
            Team { costs: EpochCosts::new(Instant::now()), free: Instant::now() }
        }

        fn interval(&self) -> Duration {
            let costs = self.costs.costs(self.free.saturating_duration_since(self.costs.observed));
            pacing::interval(&[costs], Duration::from_millis(100)..=Duration::from_millis(500))
        }

        /// Plays so many seconds in which `epoch` gives an epoch's rows and its milliseconds of work, from its interval in
        /// milliseconds. Returns the interval at the end.
        fn play(&mut self, seconds: u64, epoch: impl Fn(f32) -> (f32, f32)) -> u128 {
            let end = self.costs.observed + Duration::from_secs(seconds);
            while self.costs.observed < end {
                let (interval, sealed) = (self.interval(), self.costs.observed);
                let (rows, work) = epoch(interval.as_secs_f32() * 1000.0);
                let work = Duration::from_secs_f32(work / 1000.0);
                // Admission lets no more than three seconds pile up.
                self.free = (self.free.max(sealed) + work).min(sealed + Duration::from_secs(3));
                let (spacing, latency) = (interval.max(work), self.free - sealed);
                let busy = work.div_duration_f32(spacing);
                let activity = Activity { rows: rows as u64, epochs: 1, latency, mean_busy: busy, busiest: busy };
                self.costs.observe(sealed + spacing, Some(activity));
            }
            self.interval().as_millis()
        }
    }

    #[test]
    fn a_large_fixed_cost_lengthens_epochs_until_the_load_goes() {
        let mut team = Team::new();
        let long = team.play(60, |interval| (interval * 100.0, 70.0 + interval * 0.2));
        assert!((120..340).contains(&long), "{long}");
        assert_eq!(team.play(2, |interval| (interval, 5.0)), 100);
    }

    #[test]
    fn epochs_stay_short_if_workers_are_idle_or_longer_ones_are_no_cheaper() {
        assert_eq!(Team::new().play(60, |interval| (interval * 100.0, 20.0)), 100);
        let mut team = Team::new();
        team.play(10, |interval| (interval * 20.0, 2.0 + interval * 0.14));
        assert_eq!(team.play(60, |interval| (interval * 100.0, 2.0 + interval * 0.7)), 100);
    }

    #[test]
    fn an_overload_gets_long_epochs_within_two_seconds() {
        let mut team = Team::new();
        assert_eq!(team.play(10, |interval| (interval * 10.0, 10.0 + interval * 0.1)), 100);
        let flood = |interval| (interval * 150.0, 10.0 + interval * 1.5);
        assert!(team.play(2, flood) > 300);
        assert_eq!(team.play(2, flood), 500);
    }

    #[test]
    fn the_fixed_share_is_learnt_from_epochs_of_different_sizes() {
        let mut team = Team::new();
        for rows in [1000.0, 2000.0].repeat(10) {
            team.play(4, |_| (rows, 30.0 + rows / 150.0));
        }
        assert!((0.7..0.8).contains(&team.costs.fixed_share), "{}", team.costs.fixed_share);
    }
}
