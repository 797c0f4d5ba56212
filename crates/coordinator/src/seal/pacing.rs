//! Chooses the time between two epochs that gives the least lag.
//!
//! A row waits for its epoch to be sealed, for the epochs before it, and for its own to pass through the stages. Longer epochs
//! add to the first and the last of those. But part of an epoch's cost does not depend on its rows: the barriers, a call of
//! every operator, and the groups that any number of rows would touch. So they leave the workers more time, and the queue shrinks.
//!
//! [`interval`] is a pure function of what [`super::epoch_costs`] has measured, so it has no trials and nothing to settle.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Rows that are waiting count as load, as if they had to be worked off within this many seconds.
const CATCH_UP_SECONDS: f64 = 3.0;
/// The intervals that are compared lead from the shortest to the longest in so many steps, which grow.
const STEPS: u32 = 20;

/// What epochs cost one team under its present load. Times are in seconds, and work is that of its busiest member.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// The work of each epoch, whatever its rows.
    pub fixed_work: f64,
    /// The work for the rows that come in a second.
    pub row_work: f64,
    /// An epoch's critical path over its work. It is more than 1, since each stage waits for another member.
    pub unevenness: f64,
    /// What reads and barriers add to that path.
    pub idle_path: f64,
    /// For how long the oldest row has been waiting, for room in an epoch or for the workers.
    pub backlog: f64,
}

impl Costs {
    /// The lag of an epoch's oldest row. It is infinite if the team would not keep up.
    fn lag(&self, interval: f64) -> f64 {
        let work = self.fixed_work + self.row_work * interval * (1.0 + self.backlog / CATCH_UP_SECONDS);
        let spare_share = (1.0 - work / interval).max(0.0);
        interval + self.idle_path + self.unevenness * work / spare_share
    }
}

/// All teams get the same epochs, so this is the interval at which the one that is furthest behind lags least. If one can't
/// keep up at any, it is the longest, at which a row costs least.
pub fn interval(teams: &[Costs], allowed: RangeInclusive<Duration>) -> Duration {
    let (shortest, longest) = allowed.into_inner();
    let candidate = |step: u32| shortest + (longest - shortest) / STEPS.pow(2) * step.pow(2);
    let lag = |interval: &Duration| {
        let seconds = interval.as_secs_f64();
        teams.iter().map(|team| team.lag(seconds)).fold(seconds, f64::max)
    };
    (0..=STEPS).rev().map(candidate).min_by(|a, b| lag(a).total_cmp(&lag(b))).expect("there are candidates")
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIGHT: Costs = Costs { fixed_work: 0.015, row_work: 0.1, unevenness: 2.0, idle_path: 0.2, backlog: 0.25 };

    fn millis(teams: &[Costs]) -> u128 {
        interval(teams, Duration::from_millis(100)..=Duration::from_millis(500)).as_millis()
    }

    #[test]
    fn a_light_load_gets_the_shortest_epochs_however_slow_the_network_or_long_the_stall() {
        let teams = [Costs::default(), LIGHT, Costs { idle_path: 5.0, ..LIGHT }, Costs { backlog: 3.0, ..LIGHT }];
        assert_eq!((millis(&[]), millis(&teams)), (100, 100));
    }

    #[test]
    fn only_a_fixed_cost_lengthens_the_epochs_of_a_team_that_keeps_up() {
        assert!((180..300).contains(&millis(&[Costs { fixed_work: 0.07, row_work: 0.2, ..LIGHT }])));
        assert_eq!(millis(&[Costs { fixed_work: 0.0, row_work: 0.85, ..LIGHT }]), 100);
    }

    #[test]
    fn one_team_that_is_behind_gets_all_the_longest_epochs_although_it_is_only_half_busy() {
        assert_eq!(millis(&[LIGHT, Costs { row_work: 0.45, backlog: 4.0, ..LIGHT }]), 500);
    }

    #[test]
    fn more_load_never_shortens_epochs() {
        let by_load = (0..150).map(|percent| millis(&[Costs { row_work: f64::from(percent) / 100.0, ..LIGHT }]));
        assert!(by_load.is_sorted());
    }

    #[test]
    fn equal_limits_fix_the_interval() {
        for fixed in [0, 20, 2000].map(Duration::from_millis) {
            assert_eq!(interval(&[LIGHT, Costs { row_work: 2.0, ..LIGHT }], fixed..=fixed), fixed);
        }
    }
}
