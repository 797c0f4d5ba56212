//! The planner's model of lag, and its one rule for moves: a move is made once it would have saved more lag than it causes.
//!
//! That is the rule for renting skis or buying them. Nobody knows how long an imbalance will last, and waiting until it has
//! cost as much as the move is never more than twice as costly as the best choice in hindsight. So a grave imbalance is mended
//! within seconds, a slight one after minutes, and a passing one not at all. Journal 5240 has the measurements.
//!
//! Lag is in seconds. What a move causes or has saved is lag over time, in seconds for a second.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_protocol::team::Replica;

use super::Survey;

/// *Strain* is a load, as a share of the most that the workers could keep up with. Below this it causes no lag to speak of.
pub const STRAIN_WITHOUT_LAG: f64 = 0.25;
/// A backlog that grows is counted as it would be after this many seconds.
const BACKLOG_SECONDS: f64 = 20.0;
/// Lag that a move would have saved is forgotten in about this time. So a move must pay within it.
const HORIZON: Duration = Duration::from_secs(180);
/// The strain after a move is only a forecast, and is taken to be this much higher.
pub const DOUBT: f64 = 1.1;
/// A twin is worth as much as this lag, for the faults that it hides.
pub const TWINS_WORTH: f64 = 0.25;
/// So is mending what causes no lag yet: a home that is too small, or a worker with too much state or too few vnodes.
pub const TIDINESS_WORTH: f64 = 0.15;
/// By each core.
const LOADED_BYTES_PER_SECOND: f64 = 8e7;
/// Even workers at their limit work a backlog off, since longer epochs make rows cheaper.
const SPARE_SHARE_MIN: f64 = 0.2;
/// With twice the members a team takes 2 to this power times the CPU time, since each member pays for each epoch.
const OVERHEAD_EXPONENT: f64 = 0.15;
/// And it waits so much longer for each stage's slowest member, unless its workers have other teams to compute for meanwhile.
const WAITING_EXPONENT: f64 = 0.17;

/// A second at the workers' limit. Beyond that the backlog grows.
pub fn lag(strain: f64) -> f64 {
    let queueing = ((strain.min(1.0) - STRAIN_WITHOUT_LAG) / (1.0 - STRAIN_WITHOUT_LAG)).max(0.0);
    queueing.powi(3) + BACKLOG_SECONDS * (strain - 1.0).max(0.0)
}

/// What one worker would need for the work that keeps so many cores of so many members busy.
pub fn load_of_one(busy_cores: f64, members: usize) -> f64 {
    busy_cores / (members.max(1) as f64).powf(OVERHEAD_EXPONENT)
}

/// The strain of workers with so many cores in all, which serve so many teams.
pub fn strain(load: f64, workers: usize, cores: f64, teams: usize) -> f64 {
    match workers {
        0 => f64::INFINITY,
        _ => load * (workers as f64).powf(OVERHEAD_EXPONENT + WAITING_EXPONENT / teams as f64) / cores,
    }
}

/// What a move causes in which a core has to load so much state. Its team gets little done meanwhile, so the lag grows for as
/// long as that takes. The backlog is then worked off in the time that the new strain leaves.
pub fn lag_caused(survey: &Survey, bytes_a_core: f64, strain_after: f64) -> f64 {
    let seconds = bytes_a_core / LOADED_BYTES_PER_SECOND;
    survey.move_lag * (1.0 + seconds * seconds / 2.0) / (1.0 - strain_after).max(SPARE_SHARE_MIN)
}

/// The lag that each kind of move would have saved by now.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Regrets {
    pub deal: Regret,
    pub ending_twins: Regret,
    /// Twins are worth having for longer than the [`HORIZON`], so this only grows while there is room for them.
    pub making_twins: f64,
    /// What twins have lately cost that did not last. The next ones must make up for it.
    pub twins_debt: f64,
    pub reliefs: BTreeMap<Replica, Regret>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Regret(f64);

impl Regret {
    /// Adds the lag that the move would have `saved` during `elapsed`, and says whether the move has now paid for itself.
    pub fn pays(&mut self, elapsed: Duration, saved: f64, caused: f64) -> bool {
        let kept = self.0 * (-elapsed.div_duration_f64(HORIZON)).exp();
        self.0 = if saved > 0.0 { kept + saved * elapsed.as_secs_f64() } else { 0.0 };
        self.0 >= caused && saved * HORIZON.as_secs_f64() >= caused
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
