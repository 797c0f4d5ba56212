//! What a replica's input needs of its workers, whether or not they keep up with it.
//!
//! Busy time alone does not say that. Workers that fall behind are no busier however much more is offered, and those that work
//! a backlog off are busier than they need be. So it is scaled by the rows that are offered for each row that is computed.

use std::time::Duration;

use tokio::time::Instant;

use super::Average;
use crate::planner::load_of_one;

/// The load is averaged over about this long, and is known once it has been measured for the shorter time.
pub const MEMORY: Duration = Duration::from_secs(8);
pub const MEASURED_MIN: Duration = Duration::from_secs(2);
/// Busy time is scaled by at most this factor, either way. A replica in one long epoch seems to get nowhere.
pub const SCALE_MAX: f64 = 2.0;
/// A rate of this many rows a second says nothing.
pub const ROWS_PER_SECOND_MIN: f64 = 1000.0;
/// A replica is behind once rows have waited this long for it.
const BEHIND: Duration = Duration::from_millis(800);
/// But it is catching up if it is offered less than this share of what it computes.
const CATCHING_UP: f64 = 0.9;
/// One that stays behind has at least the first strain, and the second if producers wait for it.
const STRAIN_BEHIND: f64 = 0.95;
const STRAIN_HOLDING_BACK: f64 = 1.2;
/// Friction rises by this much in a second, or faster if producers wait, and fades in about this time.
const FRICTION_RISE: f64 = 0.08;
const FRICTION_MEMORY: Duration = Duration::from_secs(60);
/// It is at most this share of the strain. Workers that are all but idle are behind for some other cause, such as the store.
const FRICTION_SHARE_MAX: f64 = 0.75;

/// What a replica has done since it was last looked at.
pub struct Sighting {
    /// The cores at full speed that its members are busy for.
    pub busy_cores: f64,
    pub members: usize,
    pub computed_rows: u64,
    pub backlog_age: Duration,
    /// Its members hold producers back for lack of memory, as if they were at their limit.
    pub is_full: bool,
    /// Rows wait outside because it has no time for them.
    pub holds_back: bool,
    /// Its members are not those that its strain is worked out for, or it works off the backlog of their coming.
    pub is_moving: bool,
}

impl Sighting {
    pub fn is_behind(&self) -> bool {
        self.backlog_age > BEHIND
    }
}

pub struct LoadMeter {
    observed: Instant,
    busy_cores: Average,
    /// The same, as [`load_of_one`].
    load: Average,
    offered_rows: Average,
    computed_rows: Average,
    uncounted_rows: u64,
    /// As [`crate::planner::Team::friction`].
    pub friction: f64,
    /// The rows that are offered to it in a second. The leader keeps this up to date, and the other public figures below.
    pub offered_rows_per_second: f64,
    /// For how long those have waited for room.
    pub waited: Duration,
    /// When it last held producers back.
    held_back: Option<Instant>,
    /// As the last plan has it.
    pub strain: Option<f64>,
}

impl LoadMeter {
    pub fn new(now: Instant) -> LoadMeter {
        LoadMeter {
            observed: now,
            busy_cores: Average::default(),
            load: Average::default(),
            offered_rows: Average::default(),
            computed_rows: Average::default(),
            uncounted_rows: 0,
            friction: 0.0,
            offered_rows_per_second: 0.0,
            waited: Duration::ZERO,
            held_back: None,
            strain: None,
        }
    }

    /// There is no `sighting` during a recovery or a move.
    pub fn observe(&mut self, now: Instant, sighting: Option<Sighting>) {
        let elapsed = now - std::mem::replace(&mut self.observed, now);
        let Some(sighting) = sighting else { return };
        self.uncounted_rows += sighting.computed_rows;
        if elapsed.is_zero() {
            return;
        }
        self.busy_cores.add(sighting.busy_cores, elapsed, MEMORY);
        self.load.add(load_of_one(sighting.busy_cores, sighting.members), elapsed, MEMORY);
        self.offered_rows.add(self.offered_rows_per_second, elapsed, MEMORY);
        self.computed_rows.add(
            std::mem::take(&mut self.uncounted_rows) as f64 / elapsed.as_secs_f64(),
            elapsed,
            MEMORY,
        );

        let is_catching_up = self.scale() < CATCHING_UP;
        self.held_back = if sighting.holds_back { Some(now) } else { self.held_back };
        let holds_back = self.holds_back(now);
        let is_behind = (sighting.is_behind() || holds_back) && !is_catching_up || sighting.is_full;
        let least = if holds_back || self.waited > BEHIND { STRAIN_HOLDING_BACK } else { STRAIN_BEHIND };
        match self.strain.filter(|strain| is_behind && !sighting.is_moving && *strain < least) {
            Some(strain) if self.friction < FRICTION_SHARE_MAX * strain => {
                let urgent = if holds_back { (least - strain) / MEASURED_MIN.as_secs_f64() } else { 0.0 };
                self.friction += FRICTION_RISE.max(urgent) * elapsed.as_secs_f64();
            }
            _ => self.friction *= (-elapsed.div_duration_f64(FRICTION_MEMORY)).exp(),
        }
    }

    /// Admission opens and closes with each epoch, so this goes by the last few.
    pub fn holds_back(&self, now: Instant) -> bool {
        self.held_back.is_some_and(|then| now - then < BEHIND)
    }

    /// The load is another from now on.
    pub fn begin_anew(&mut self) {
        (self.busy_cores.span, self.load.span, self.offered_rows.span, self.computed_rows.span) = Default::default();
    }

    fn scale(&self) -> f64 {
        let [offered, computed] = [self.offered_rows, self.computed_rows].map(|rows| rows.value + ROWS_PER_SECOND_MIN);
        (offered / computed).clamp(SCALE_MAX.recip(), SCALE_MAX)
    }

    /// The cores that its members have lately been busy for.
    pub fn busy_cores(&self) -> f64 {
        self.busy_cores.value
    }

    /// The cores that they would be busy for if they kept up.
    pub fn needed_cores(&self) -> Option<f64> {
        (self.load.span >= MEASURED_MIN).then(|| self.busy_cores.value * self.scale())
    }

    /// As [`crate::planner::Team::load`].
    pub fn load(&self) -> Option<f64> {
        (self.load.span >= MEASURED_MIN).then(|| self.load.value * self.scale())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten of twenty cores are busy and compute 100,000 rows a second, while so many are offered and rows wait for so long.
    fn strain_after(seconds: u32, offered_rows_per_second: f64, backlog_age: Duration) -> f64 {
        let start = Instant::now();
        let mut meter = LoadMeter { offered_rows_per_second, ..LoadMeter::new(start) };
        for tick in 1..=10 * seconds {
            meter.strain = meter.load().map(|load| load / 20.0 + meter.friction);
            let sighting = Sighting {
                busy_cores: 10.0,
                members: 1,
                computed_rows: 10_000,
                backlog_age,
                is_moving: false,
                is_full: false,
                holds_back: false,
            };
            meter.observe(start + Duration::from_millis(100) * tick, Some(sighting));
        }
        (20.0 * meter.strain.unwrap()).round() / 20.0
    }

    #[test]
    fn the_load_is_what_is_offered_and_not_what_is_computed() {
        assert_eq!(
            [60e3, 100e3, 150e3, 900e3].map(|rows| strain_after(3, rows, Duration::ZERO)),
            [0.3, 0.5, 0.75, 1.0]
        );
    }

    #[test]
    fn half_idle_workers_that_stay_behind_are_at_their_limit_unless_they_are_catching_up() {
        assert_eq!([100e3, 60e3].map(|rows| strain_after(60, rows, Duration::from_secs(2))), [0.95, 0.3]);
    }
}
