//! Decides whether a pool has the room to run each of its teams twice. None of it is durable.

use std::time::Duration;

use tokio::time::Instant;

/// Twins are made while their busiest worker would be less busy than the first share, and are *strained* above the second.
/// Journal 3040 has the measurements.
const BUSY_FOR_TWINS: f64 = 0.8;
pub const BUSY_MAX: f64 = 0.9;
/// Half as many workers are 2 to this power times as busy, since part of an epoch's cost does not depend on its rows.
const CROWDING_EXPONENT: f64 = 0.75;
/// If twins were made at a load above [`LIGHT`] and did not last, it must fall to this share of that for the next ones.
const RETRY_SHARE: f64 = 0.8;
const LIGHT: f64 = 0.4;
/// Twins are made while the state takes less than the first share of each replica's memory, and end above the second.
const MEMORY_FOR_TWINS: f64 = 0.3;
const MEMORY_MAX: f64 = 0.7;
/// There must have been room for this long. The time doubles whenever twins have ended soon after they were made.
const PATIENCE: Duration = Duration::from_secs(4);
const DOUBLINGS_MAX: u32 = 7;
const SHORT_LIFE: Duration = Duration::from_secs(300);
/// Twins end once they have been strained for longer than they were not, by a margin within these bounds.
const STRAIN_MIN: Duration = Duration::from_secs(2);
const STRAIN_MAX: Duration = Duration::from_secs(20);
/// The margin lets them work off the input of an outage of this length, at their usual load.
const OUTAGE: Duration = Duration::from_secs(8);
/// They also end once they have been late for this much longer than they were not, whatever the cause.
const LATENESS_MAX: Duration = Duration::from_secs(120);
/// The usual load is averaged over about this long.
const USUAL_SMOOTHING: Duration = Duration::from_secs(10);
/// Twins outlast a lack of workers by this long, since lost workers often come back.
const SHRUNK_PATIENCE: Duration = Duration::from_secs(60);

const TOO_FEW_WORKERS: &str = "the pool has too few workers";

/// What is known of a pool just now.
#[derive(Clone, Copy, Default)]
pub struct Outlook {
    /// Those that are fit.
    pub workers: usize,
    /// Whether each side has, or would have, enough of them.
    pub has_two_sides: bool,
    /// It has no view, so there is no load to wait for.
    pub is_unused: bool,
    /// No team is starting, recovering, backfilling or moving vnodes.
    pub is_settled: bool,
    /// The share of its time that the busiest worker needs to keep up while there are twins, or would need if there were.
    pub busiest: f64,
    /// The highest share of a replica's memory that its state takes.
    pub memory: f64,
    /// Some team has no replica that is fresh.
    pub is_late: bool,
    /// Some replica is. Ending the twins would not help it, and would add many moves to its own.
    pub is_recovering: bool,
    /// Workers are changing teams for the load, or are about to.
    pub is_dealing: bool,
    /// That would take several costly steps.
    pub deals_slowly: bool,
    /// Some twin has long been behind the other.
    pub has_straggler: bool,
    pub has_stopped_table: bool,
    /// The store refuses the checkpoints of all replicas of some team, as it does when it is full.
    pub is_store_full: bool,
}

#[derive(Debug, PartialEq)]
pub enum Change {
    MakeTwins,
    EndTwins,
}

/// How busy a team's worker would be, if the team had `fewer` workers in place of its `present` ones.
pub fn busy_on_fewer(busy: f64, present: usize, fewer: usize) -> f64 {
    busy * (present as f64 / fewer.max(1) as f64).powf(CROWDING_EXPONENT)
}

pub struct Twinning {
    /// As [`crate::Config::twins_from_workers`].
    from_workers: Option<usize>,
    /// Since when the pool has had twins.
    made: Option<Instant>,
    /// Why it has none.
    obstacle: Option<&'static str>,
    roomy_since: Option<Instant>,
    shrunk_since: Option<Instant>,
    short_lives: u32,
    /// [`Outlook::busiest`] when twins were last made, and what it may be at most for the next ones.
    busy_when_made: f64,
    busy_for_twins: f64,
    /// Its average before the present strain.
    usually_busy: f64,
    strain: Duration,
    lateness: Duration,
    /// Workers have changed teams during the strain, so it may only be the backlog from before they did.
    was_misdealt: bool,
    reviewed: Instant,
}

impl Twinning {
    pub fn new(from_workers: Option<usize>, now: Instant, has_twins: bool) -> Twinning {
        Twinning {
            from_workers,
            made: has_twins.then_some(now),
            obstacle: None,
            roomy_since: None,
            shrunk_since: None,
            short_lives: 0,
            busy_when_made: 0.0,
            busy_for_twins: BUSY_FOR_TWINS,
            // A new leader does not know the usual load, and begins with the backlog of its election.
            usually_busy: if has_twins { BUSY_MAX } else { 0.0 },
            strain: Duration::ZERO,
            lateness: Duration::ZERO,
            was_misdealt: false,
            reviewed: now,
        }
    }

    pub fn has_twins(&self) -> bool {
        self.made.is_some()
    }

    /// Why the pool has twins, or why it has none, for an operator.
    pub fn reason(&self) -> &'static str {
        self.obstacle.unwrap_or("half of the workers can carry the load, so the other half hides their faults")
    }

    pub fn review(&mut self, now: Instant, pool: Outlook) -> Option<Change> {
        self.note_strain(now, pool);
        let is_small = self.from_workers.is_some_and(|from| pool.workers < from);
        self.shrunk_since = is_small.then(|| self.shrunk_since.unwrap_or(now));
        let obstacle = self.find_obstacle(now, pool);
        if let Some(made) = self.made {
            self.obstacle = Some(obstacle?);
            // Workers come and go while a pool is being set up. Any other obstacle may be the twins' own doing.
            let is_excused = pool.is_unused && obstacle == Some(TOO_FEW_WORKERS);
            self.short_lives = if now - made < SHORT_LIFE && !is_excused { self.short_lives + 1 } else { 0 };
            let was_misjudged = self.short_lives > 0 && self.busy_when_made > LIGHT;
            self.busy_for_twins = if was_misjudged { self.busy_when_made * RETRY_SHARE } else { BUSY_FOR_TWINS };
            (self.made, self.roomy_since, self.strain) = (None, None, Duration::ZERO);
            return Some(Change::EndTwins);
        }
        self.roomy_since = obstacle.is_none().then(|| self.roomy_since.unwrap_or(now));
        self.obstacle = obstacle.or(Some("the pool has not been calm for long enough"));
        let has_waited = now - self.roomy_since? >= PATIENCE * (1 << self.short_lives.min(DOUBLINGS_MAX));
        (has_waited && pool.is_settled || pool.is_unused && self.short_lives == 0).then(|| {
            (self.made, self.obstacle) = (Some(now), None);
            (self.busy_when_made, self.usually_busy) = (pool.busiest, pool.busiest);
            Change::MakeTwins
        })
    }

    fn note_strain(&mut self, now: Instant, pool: Outlook) {
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        let has_twins = self.has_twins();
        let tally = |sum: Duration, holds: bool| match holds && !pool.is_recovering {
            _ if !has_twins => Duration::ZERO,
            true => sum + elapsed,
            false => sum.saturating_sub(elapsed),
        };
        self.strain = tally(self.strain, pool.busiest > BUSY_MAX);
        self.lateness = tally(self.lateness, pool.is_late);
        self.was_misdealt = pool.is_dealing || self.was_misdealt && !self.strain.is_zero();
        if self.strain.is_zero() {
            let weight = elapsed.div_duration_f64(USUAL_SMOOTHING).min(1.0);
            self.usually_busy += (pool.busiest.min(BUSY_MAX) - self.usually_busy) * weight;
        }
    }

    /// Producers keep their backlog to themselves, so only time tells it from a load that is too high.
    fn bearable_strain(&self, pool: Outlook) -> Duration {
        let catching_up = OUTAGE.mul_f64(self.usually_busy / (1.0 - self.usually_busy));
        match self.was_misdealt {
            true if pool.deals_slowly => LATENESS_MAX,
            true => STRAIN_MAX,
            false => STRAIN_MAX.min(STRAIN_MIN + catching_up),
        }
    }

    fn find_obstacle(&self, now: Instant, pool: Outlook) -> Option<&'static str> {
        let has_twins = self.has_twins();
        let is_small = self.shrunk_since.is_some_and(|since| !has_twins || now - since >= SHRUNK_PATIENCE);
        let is_busy = if has_twins {
            self.strain >= self.bearable_strain(pool) || self.lateness >= LATENESS_MAX
        } else {
            pool.busiest > self.busy_for_twins || pool.is_late
        };
        let lacks_memory = pool.memory > if has_twins { MEMORY_MAX } else { MEMORY_FOR_TWINS };
        let obstacles = [
            (self.from_workers.is_none(), "twins are turned off"),
            (is_small || !pool.has_two_sides, TOO_FEW_WORKERS),
            (pool.has_stopped_table, "a table is stopped"),
            (pool.is_store_full, "the store refuses checkpoints"),
            (lacks_memory, "the workers lack the memory to hold the state twice"),
            (is_busy, "the load needs over half of the workers"),
            (pool.has_straggler && !pool.is_recovering, "a twin could not keep up"),
        ];
        obstacles.into_iter().find_map(|(holds, obstacle)| holds.then_some(obstacle))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn calm() -> Outlook {
        Outlook { workers: 24, has_two_sides: true, is_settled: true, busiest: 0.3, ..Outlook::default() }
    }

    /// The first change within ten minutes, and after how many whole seconds it came.
    fn next_change(twinning: &mut Twinning, pool: Outlook) -> Option<(Change, u32)> {
        (0..6000).find_map(|tenths| {
            Some((twinning.review(twinning.reviewed + Duration::from_millis(100), pool)?, tenths / 10))
        })
    }

    #[test]
    fn twins_need_workers_time_and_memory_to_spare() {
        let change = |from, pool| next_change(&mut Twinning::new(from, Instant::now(), false), pool);
        assert_eq!(change(Some(20), calm()), Some((Change::MakeTwins, 4)));
        assert_eq!(change(Some(20), Outlook { is_unused: true, ..calm() }), Some((Change::MakeTwins, 0)));
        assert_eq!(change(None, calm()), None);
        assert_eq!(change(Some(20), Outlook { workers: 19, ..calm() }), None);
        assert_eq!(change(Some(20), Outlook { busiest: 0.85, ..calm() }), None);
        assert_eq!(change(Some(20), Outlook { is_store_full: true, ..calm() }), None);
        assert_eq!(change(Some(20), Outlook { memory: 0.4, ..calm() }), None);
    }

    fn at(busiest: f64) -> Outlook {
        Outlook { busiest, ..calm() }
    }

    fn made_at(busiest: f64) -> Twinning {
        let mut twinning = Twinning::new(Some(20), Instant::now(), false);
        assert_eq!(next_change(&mut twinning, at(busiest)), Some((Change::MakeTwins, 4)));
        twinning
    }

    #[test]
    fn twins_that_floods_keep_ending_come_back_ever_more_slowly() {
        let twinning = &mut made_at(0.0);
        for seconds in [8, 16, 32] {
            assert_eq!(next_change(twinning, at(1.0)), Some((Change::EndTwins, 1)));
            assert_eq!(next_change(twinning, at(0.0)), Some((Change::MakeTwins, seconds)));
        }
    }

    #[test]
    fn so_do_those_of_a_pool_without_views_that_lacks_the_memory_for_them() {
        let (twinning, unused) = (&mut made_at(0.0), Outlook { is_unused: true, ..at(0.0) });
        for seconds in [8, 16, 32] {
            assert_eq!(next_change(twinning, Outlook { memory: 0.75, ..unused }), Some((Change::EndTwins, 0)));
            assert_eq!(next_change(twinning, Outlook { memory: 0.29, ..unused }), Some((Change::MakeTwins, seconds)));
        }
    }

    #[test]
    fn twins_that_did_not_last_are_tried_again_only_at_a_lower_load() {
        let twinning = &mut made_at(0.75);
        assert_eq!(next_change(twinning, at(0.95)), Some((Change::EndTwins, 19)));
        assert_eq!(next_change(twinning, at(0.7)), None);
        assert_eq!(next_change(twinning, at(0.55)), Some((Change::MakeTwins, 8)));
    }

    #[test]
    fn twins_get_the_time_to_work_off_the_backlog_of_an_outage_an_election_or_a_wrong_deal() {
        assert_eq!(next_change(&mut made_at(0.5), at(1.0)), Some((Change::EndTwins, 9)));
        let inherited = &mut Twinning::new(Some(20), Instant::now(), true);
        assert_eq!(next_change(inherited, at(1.0)), Some((Change::EndTwins, 19)));
        let misdealt = &mut made_at(0.0);
        misdealt.review(misdealt.reviewed + Duration::from_secs(1), Outlook { is_dealing: true, ..at(1.0) });
        assert_eq!(next_change(misdealt, at(1.0)), Some((Change::EndTwins, 18)));
        let stepwise = Outlook { is_dealing: true, deals_slowly: true, ..at(1.0) };
        assert_eq!(next_change(&mut made_at(0.0), stepwise), Some((Change::EndTwins, 119)));
    }

    #[test]
    fn no_recovery_ends_twins_and_lateness_alone_only_after_minutes() {
        let troubled = Outlook { is_recovering: true, has_straggler: true, is_late: true, ..at(2.0) };
        assert_eq!(next_change(&mut made_at(0.3), troubled), None);
        assert_eq!(next_change(&mut made_at(0.3), Outlook { is_late: true, ..at(0.6) }), Some((Change::EndTwins, 119)));
    }

    #[test]
    fn twins_outlast_the_loss_of_the_twentieth_worker() {
        let twinning = &mut Twinning::new(Some(20), Instant::now(), true);
        assert_eq!(next_change(twinning, Outlook { workers: 19, ..calm() }), Some((Change::EndTwins, 60)));
    }
}
