//! The planner's model of lag, and its one rule for moves: a move is made once it would have saved more lag than it causes.
//!
//! That is the rule for renting skis or buying them. Nobody knows how long an imbalance will last, and waiting until it has
//! cost as much as the move is never more than twice as costly as the best choice in hindsight. So a grave imbalance is mended
//! within seconds, a slight one after minutes, and a passing one not at all. Journal 5240 has the measurements.
//!
//! Lag is in seconds. What a move causes or has saved is lag over time, in seconds for a second.

use std::collections::BTreeMap;
use std::time::Duration;

use super::relief::Trial;
use super::{Home, Survey};

/// *Strain* is a load, as a share of the most that the workers could keep up with. Below this it causes no lag to speak of.
pub const STRAIN_WITHOUT_LAG: f64 = 0.25;
/// A backlog that grows is counted as it would be after this many seconds.
const BACKLOG_SECONDS: f64 = 20.0;
/// Lag that a move would have saved is forgotten in about this time. So a move must pay within it.
const HORIZON: Duration = Duration::from_secs(180);
/// The strain after a move is only a forecast, and is taken to be this much higher.
pub const DOUBT: f64 = 1.05;
/// A young load is expected to cost this much more once its state has grown.
pub const GROWTH: f64 = 1.5;
/// No move is made to save less lag than this, which nobody would notice.
const NOTICEABLE: f64 = 0.07;
/// A twin is worth as much as this lag, for the faults that it hides.
pub const TWINS_WORTH: f64 = 0.25;
/// So is mending what causes no lag yet: a home that is too small, or a worker with too much state or too few vnodes.
pub const TIDINESS_WORTH: f64 = 0.15;
/// By each core.
const LOADED_BYTES_PER_SECOND: f64 = 8e7;
/// With twice the members a team takes 2 to this power times the CPU time, since each member pays for each epoch and
/// for each other member. Journal 5500 has the runs that it is fitted to.
const OVERHEAD_EXPONENT: f64 = 0.3;
/// And it waits so much longer for each stage's slowest member, unless its workers have other teams to compute for meanwhile.
const WAITING_EXPONENT: f64 = 0.17;

/// A team with this many members times the root of their threads takes twice as long again, since every stage sends more frames
/// and waits for the worst of more hiccups. That sets in steeply: growing gains nothing beyond
/// 16 members of six threads, or 40 of one.
const CROWD: f64 = 64.0;

/// A second at the workers' limit. Beyond that the backlog grows.
pub fn lag(strain: f64) -> f64 {
    let queueing = ((strain.min(1.0) - STRAIN_WITHOUT_LAG) / (1.0 - STRAIN_WITHOUT_LAG)).max(0.0);
    queueing.powi(3) + BACKLOG_SECONDS * (strain - 1.0).max(0.0)
}

/// What one worker would need for the work that keeps so many cores of so many members busy.
pub fn load_of_one(busy_cores: f64, members: usize) -> f64 {
    busy_cores / (members.max(1) as f64).powf(OVERHEAD_EXPONENT)
}

/// The inverse of that.
pub fn busy_cores(load: f64, members: usize) -> f64 {
    load / load_of_one(1.0, members)
}

/// The strain of workers with so many cores in all, which serve so many teams.
pub fn strain(load: f64, workers: usize, cores: f64, teams: usize) -> f64 {
    load * (workers as f64).powf(OVERHEAD_EXPONENT + WAITING_EXPONENT / teams as f64) / cores
}

/// By how much that understates the strain of so many workers with so many cores.
pub fn crowding(workers: usize, cores: f64) -> f64 {
    1.0 + (workers as f64 * cores / CROWD.powi(2)).powi(2)
}

/// For how long a core is busy with loading so much state.
pub fn loading(bytes_a_core: f64) -> Duration {
    Duration::try_from_secs_f64(bytes_a_core / LOADED_BYTES_PER_SECOND).unwrap_or(HORIZON)
}

/// What a move causes in which a core has to load so much state. Its team gets little done meanwhile, and nothing during the
/// handover. The backlog is then worked off in the time that the new strain leaves, or counts as any other that stays.
pub fn lag_caused(survey: &Survey, bytes_a_core: f64, strain_after: f64) -> f64 {
    let lost = (survey.pause + loading(bytes_a_core)).as_secs_f64();
    let lasts = lost / (1.0 - strain_after).max(f64::EPSILON);
    survey.move_lag * (1.0 + lost * (lasts / 2.0).min(BACKLOG_SECONDS))
}

/// The lag that each kind of move would have saved by now.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Regrets {
    pub deal: Regret,
    /// The homes that the deal would give workers to. What was saved for others does not count for it.
    pub takers: Vec<Home>,
    pub ending_twins: Regret,
    /// Twins are worth having for longer than the [`HORIZON`], so this only grows while there is room for them.
    pub making_twins: f64,
    /// What twins have lately cost that did not last. The next ones must make up for it.
    pub twins_debt: f64,
    pub reliefs: BTreeMap<Home, Trial>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Regret(f64);

impl Regret {
    /// Adds the lag that the move would have `saved` during `elapsed`, which may be less than none.
    pub fn add(&mut self, elapsed: Duration, saved: f64) {
        self.0 = (self.0 * (-elapsed.div_duration_f64(HORIZON)).exp() + saved * elapsed.as_secs_f64()).max(0.0);
    }

    pub fn is_none(self) -> bool {
        self.0 == 0.0
    }

    /// Whether the move has paid for itself, and would again if it went on to save so much.
    pub fn covers(self, saved: f64, caused: f64) -> bool {
        self.0 >= caused && saved * HORIZON.as_secs_f64() >= caused && saved >= NOTICEABLE
    }

    /// Both of the above, for a move that must have saved lag without a break.
    pub fn pays(&mut self, elapsed: Duration, saved: f64, caused: f64) -> bool {
        self.add(elapsed, saved);
        self.0 = if saved > 0.0 { self.0 } else { 0.0 };
        self.covers(saved, caused)
    }
}

impl Regrets {
    /// Twins that keep ending are tried again ever more rarely: the debt doubles, and fades over this time.
    const DEBT_MEMORY: Duration = Duration::from_secs(600);

    pub fn note_ended_twins(&mut self, move_lag: f64) {
        (self.making_twins, self.twins_debt) = (0.0, 2.0 * self.twins_debt + move_lag);
    }

    pub fn forgive(&mut self, elapsed: Duration) {
        self.twins_debt *= (-elapsed.div_duration_f64(Self::DEBT_MEMORY)).exp();
    }
}
