//! Decides whether a pool has the room to run each of its teams twice. None of it is durable.

use std::time::Duration;

use tokio::time::Instant;

/// Twins are made while the workers are less busy than this. Each then has under twice as much to do, since part of an
/// epoch's cost does not depend on its rows. Journal 3040 has the measurements.
const BUSY_FOR_TWINS: f64 = 0.5;
/// Twins are made while the state takes less than the first share of each replica's memory, and end above the second.
const MEMORY_FOR_TWINS: f64 = 0.3;
const MEMORY_MAX: f64 = 0.7;
/// There must have been room for this long. The time doubles whenever twins have ended soon after they were made.
const PATIENCE: Duration = Duration::from_secs(4);
const DOUBLINGS_MAX: u32 = 7;
const SHORT_LIFE: Duration = Duration::from_secs(60);
/// Twins end once they have been strained for this much longer than they were not.
const STRAIN_MAX: Duration = Duration::from_millis(1500);
/// A new deal has this long to relieve them, and another is tried only after the longer time.
const REDEAL_GRACE: Duration = Duration::from_secs(3);
const REDEAL_INTERVAL: Duration = Duration::from_secs(20);
/// Twins outlast a lack of workers by this long, since lost workers often come back.
const SHRUNK_PATIENCE: Duration = Duration::from_secs(60);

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
    /// The share of their time that the workers spend computing.
    pub busy: f64,
    /// The highest share of a replica's memory that its state takes.
    pub memory: f64,
    /// Some team has no replica that easily keeps up.
    pub is_strained: bool,
    /// That would end if the workers were dealt out by the present loads.
    pub is_misdealt: bool,
    /// Some twin has long been behind the other.
    pub has_straggler: bool,
    pub has_stopped_table: bool,
    /// The store refuses the checkpoints of all replicas of some team, as it does when it is full.
    pub is_store_full: bool,
}

#[derive(Debug, PartialEq)]
pub enum Change {
    MakeTwins,
    Redeal,
    EndTwins,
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
    strain: Duration,
    redealt: Option<Instant>,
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
            strain: Duration::ZERO,
            redealt: None,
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
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        let is_excused = self.redealt.is_some_and(|redealt| now - redealt < REDEAL_GRACE);
        self.strain = match pool.is_strained && !is_excused && self.has_twins() {
            true => self.strain + elapsed,
            false => self.strain.saturating_sub(elapsed),
        };
        let is_small = self.from_workers.is_some_and(|from| pool.workers < from);
        self.shrunk_since = is_small.then(|| self.shrunk_since.unwrap_or(now));
        if self.strain >= STRAIN_MAX / 2 && pool.is_misdealt && self.redealt.is_none_or(|it| now - it > REDEAL_INTERVAL)
        {
            (self.redealt, self.strain) = (Some(now), Duration::ZERO);
            return Some(Change::Redeal);
        }
        let obstacle = self.find_obstacle(now, pool);
        if let Some(made) = self.made {
            self.obstacle = Some(obstacle?);
            self.short_lives = if now - made < SHORT_LIFE && !pool.is_unused { self.short_lives + 1 } else { 0 };
            (self.made, self.roomy_since, self.strain) = (None, None, Duration::ZERO);
            return Some(Change::EndTwins);
        }
        self.roomy_since = obstacle.is_none().then(|| self.roomy_since.unwrap_or(now));
        self.obstacle = obstacle.or(Some("the pool has not been calm for long enough"));
        let has_waited = now - self.roomy_since? >= PATIENCE * (1 << self.short_lives.min(DOUBLINGS_MAX));
        (has_waited && pool.is_settled || pool.is_unused).then(|| {
            (self.made, self.obstacle) = (Some(now), None);
            Change::MakeTwins
        })
    }

    fn find_obstacle(&self, now: Instant, pool: Outlook) -> Option<&'static str> {
        let has_twins = self.has_twins();
        let is_small = self.shrunk_since.is_some_and(|since| !has_twins || now - since >= SHRUNK_PATIENCE);
        let is_busy =
            if has_twins { self.strain >= STRAIN_MAX } else { pool.busy > BUSY_FOR_TWINS || pool.is_strained };
        let lacks_memory = pool.memory > if has_twins { MEMORY_MAX } else { MEMORY_FOR_TWINS };
        let obstacles = [
            (self.from_workers.is_none(), "twins are turned off"),
            (is_small || !pool.has_two_sides, "the pool has too few workers"),
            (pool.has_stopped_table, "a table is stopped"),
            (pool.is_store_full, "the store refuses checkpoints"),
            (lacks_memory, "the workers lack the memory to hold the state twice"),
            (is_busy, "the load needs over half of the workers"),
            (pool.has_straggler, "a twin could not keep up"),
        ];
        obstacles.into_iter().find_map(|(holds, obstacle)| holds.then_some(obstacle))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn calm() -> Outlook {
        Outlook { workers: 24, has_two_sides: true, is_settled: true, busy: 0.3, ..Outlook::default() }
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
        assert_eq!(change(Some(20), Outlook { busy: 0.7, ..calm() }), None);
        assert_eq!(change(Some(20), Outlook { is_store_full: true, ..calm() }), None);
        assert_eq!(change(Some(20), Outlook { memory: 0.4, ..calm() }), None);
    }

    #[test]
    fn strained_twins_get_one_new_deal_and_come_back_ever_more_slowly() {
        let twinning = &mut Twinning::new(Some(20), Instant::now(), true);
        let strained = Outlook { is_strained: true, ..calm() };
        assert_eq!(next_change(twinning, Outlook { is_misdealt: true, ..strained }), Some((Change::Redeal, 0)));
        assert_eq!(next_change(twinning, Outlook { is_misdealt: true, ..strained }), Some((Change::EndTwins, 4)));
        for seconds in [8, 16, 32] {
            assert_eq!(next_change(twinning, calm()), Some((Change::MakeTwins, seconds)));
            assert_eq!(next_change(twinning, strained), Some((Change::EndTwins, 1)));
        }
    }

    #[test]
    fn twins_outlast_the_loss_of_the_twentieth_worker() {
        let twinning = &mut Twinning::new(Some(20), Instant::now(), true);
        assert_eq!(next_change(twinning, Outlook { workers: 19, ..calm() }), Some((Change::EndTwins, 60)));
    }
}
