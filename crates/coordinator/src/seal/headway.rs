//! Follows a team that may fall behind, to tell one that advances from one that stands still.
//!
//! A team *advances* when it finishes an epoch with input, or when a member [gets further][advances] within one.
//! Being behind says nothing of that, since a flood puts a sound view as far behind as an endless computation does.
//!
//! [advances]: freshet_protocol::control::Vitals::advances

use std::collections::VecDeque;
use std::time::Duration;

use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Generation, TeamId};
use tokio::time::Instant;

/// A pace is measured over at least so much work.
const PACE_SPAN_MIN: Duration = Duration::from_secs(1);
/// A new leader has heard from the members within this time.
const FIRST_REPORTS: Duration = Duration::from_secs(2);
/// A longer time between two observations was the leader's own pause.
const OBSERVATION_GAP_MAX: Duration = Duration::from_secs(1);
/// An epoch adds at most this much to a team's lag. Sealed time jumps after an outage or a restore, and when a leader takes
/// over whose clock is ahead. None of that must get views stopped.
pub const EPOCH_LAG_MAX: Duration = Duration::from_secs(5);
/// Backfills and replays excuse no more lag than this, since the log is kept meanwhile.
const EXCUSED_MAX: Duration = Duration::from_secs(3600);

/// An unfinished epoch, together with those that a fork skips before it.
struct Run {
    last: Epoch,
    /// Its last epoch is skipped, so the next belongs to it too.
    is_open: bool,
    rows: u64,
    is_quiet: bool,
    /// Of its first epoch.
    sealed: Instant,
    /// How much lag its epochs stand for.
    span: Duration,
    /// For how long it has been the oldest.
    worked: Duration,
}

/// What the leader sees of a team at one moment.
#[derive(Clone, Copy, Default)]
pub struct Sighting {
    pub generation: Generation,
    /// The newest epoch that all members have finished. It goes back in a replay.
    pub computed: Epoch,
    /// The sum of the members' counts.
    pub advances: u64,
    pub is_building: bool,
    /// It is a fork, and the team whose workers it shares gets nowhere either.
    pub is_hindered: bool,
}

pub struct Headway {
    unfinished: VecDeque<Run>,
    unfinished_rows: u64,
    last_sealed: Option<(Epoch, Instant)>,
    began: Instant,
    observed: Instant,
    last: Sighting,
    furthest: Epoch,
    /// The lag that it has gathered since it last advanced.
    standstill: Duration,
    /// The part of that from earlier generations. Each begins the epoch again, which must not hide one that never ends.
    earlier_standstill: Duration,
    /// When it last advanced, and its longest wait for that since it last had nothing to do.
    advanced: Option<Instant>,
    longest_gap: Duration,
    excused: Duration,
    /// The rows and the time since the pace was last measured. `None` in a run that an earlier leader saw begin.
    measuring: Option<(u64, Duration)>,
    pace: Option<f64>,
}

impl Headway {
    /// `is_underway` is whether the team has members already.
    pub fn new(now: Instant, is_underway: bool) -> Headway {
        Headway {
            unfinished: VecDeque::new(),
            unfinished_rows: 0,
            last_sealed: None,
            began: now,
            observed: now,
            last: Sighting::default(),
            furthest: Epoch(0),
            standstill: Duration::ZERO,
            earlier_standstill: Duration::ZERO,
            advanced: None,
            longest_gap: Duration::ZERO,
            excused: Duration::ZERO,
            measuring: (!is_underway).then(Default::default),
            pace: None,
        }
    }

    /// The newest epoch that it has been told of.
    pub fn newest(&self) -> Epoch {
        self.last_sealed.map_or(Epoch(0), |(epoch, _)| epoch)
    }

    /// `work` is the epoch as the team runs it.
    pub fn sealed(&mut self, at: Instant, team: &TeamId, work: &Work) {
        let before = self.last_sealed.replace((work.epoch, at));
        let span = before.map_or(Duration::ZERO, |(_, before)| (at - before).min(EPOCH_LAG_MAX));
        let rows = work.inputs.iter().map(|input| u64::from(input.slice.rows)).sum();
        self.unfinished_rows += rows;
        let (last, is_open) = (work.epoch, work.skipped_by.contains(team));
        match self.unfinished.back_mut().filter(|run| run.is_open) {
            Some(run) => {
                let is_quiet = run.is_quiet && work.quiet;
                *run = Run { last, is_open, rows: run.rows + rows, is_quiet, span: run.span + span, ..*run };
            }
            None => self.unfinished.push_back(Run {
                last,
                is_open,
                rows,
                is_quiet: work.quiet,
                sealed: at,
                span,
                worked: Duration::ZERO,
            }),
        }
    }

    pub fn observe(&mut self, now: Instant, sighting: Sighting) {
        let elapsed = (now - std::mem::replace(&mut self.observed, now)).min(OBSERVATION_GAP_MAX);
        let before = std::mem::replace(&mut self.last, sighting);
        let Some(oldest) = self.unfinished.front_mut() else {
            (self.standstill, self.earlier_standstill, self.longest_gap, self.excused) = Default::default();
            self.advanced = self.advanced.map(|_| now);
            return;
        };
        oldest.worked += elapsed;
        if !sighting.is_hindered {
            self.standstill += elapsed;
        }
        if sighting.is_building || sighting.computed < self.furthest {
            self.excused += elapsed;
        }
        self.furthest = self.furthest.max(sighting.computed);
        if let Some((_, time)) = self.measuring.as_mut().filter(|_| self.unfinished_rows > 0 && self.advanced.is_some())
        {
            *time += elapsed;
        }
        if sighting.generation != before.generation {
            self.earlier_standstill = self.standstill;
        } else if sighting.advances > before.advances {
            self.advance(now);
        }
        while let Some(run) = self.unfinished.pop_front_if(|run| run.last <= sighting.computed) {
            self.finish(now, &run);
        }
        self.excused = self.excused.min(self.lag(now)).min(EXCUSED_MAX);
    }

    fn advance(&mut self, now: Instant) {
        let gap = self.advanced.replace(now).map_or(Duration::ZERO, |advanced| now - advanced);
        // The wait for a new generation says nothing of how soon the next advance will come.
        self.longest_gap = self.longest_gap.max(gap.min(self.standstill - self.earlier_standstill));
        self.standstill = self.earlier_standstill;
    }

    fn finish(&mut self, now: Instant, run: &Run) {
        self.unfinished_rows -= run.rows;
        if run.is_quiet {
            // No producer could relieve a team that is too slow for the mere passing of time.
            self.standstill = self.standstill.saturating_sub(run.span);
            self.earlier_standstill = self.earlier_standstill.saturating_sub(run.span);
            return;
        }
        self.advance(now);
        (self.standstill, self.earlier_standstill) = Default::default();
        self.measuring = match self.measuring {
            Some((rows, time)) if time < PACE_SPAN_MIN || rows + run.rows == 0 => Some((rows + run.rows, time)),
            Some((rows, time)) => {
                self.pace = Some((rows + run.rows) as f64 / time.as_secs_f64());
                Some(Default::default())
            }
            // The members' first reports end many runs at once, and the one after those is half done.
            None => (now - self.began > FIRST_REPORTS).then(Default::default),
        };
    }

    /// How long its oldest unfinished epoch has waited.
    pub fn lag(&self, now: Instant) -> Duration {
        self.unfinished.front().map_or(Duration::ZERO, |run| now - run.sealed)
    }

    pub fn unfinished_rows(&self) -> u64 {
        self.unfinished_rows
    }

    /// The rows that it computes in a second, while it has any.
    pub fn pace(&self) -> Option<f64> {
        self.pace
    }

    /// Its pace in the oldest unfinished run is no more than this, or it would have finished that.
    pub fn pace_max(&self) -> f64 {
        let run = self.unfinished.front().filter(|run| run.rows > 0);
        run.map_or(f64::INFINITY, |run| run.rows as f64 / run.worked.as_secs_f64())
    }

    pub fn standstill(&self) -> Duration {
        self.standstill
    }

    /// The part of its lag that it has gathered in backfills and replays.
    pub fn excused_lag(&self) -> Duration {
        self.excused
    }

    pub fn has_advanced_within(&self, now: Instant, time: Duration) -> bool {
        self.advanced.is_some_and(|advanced| now - advanced <= time)
    }

    /// The longest that it has taken to advance, since it fell behind.
    pub fn longest_gap(&self) -> Duration {
        self.longest_gap
    }
}
