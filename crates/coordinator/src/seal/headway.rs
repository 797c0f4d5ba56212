//! Follows a team that may fall behind, to tell one that advances from one that stands still.
//!
//! A team *advances* when it finishes an epoch with input, or when a member [gets further][advances] within one.
//! Being behind says nothing of that, since a flood puts a sound view as far behind as an endless computation does.
//!
//! Invariant: at each moment a team that has work either [is advancing](Headway::is_advancing), and may hold producers back, or
//! adds to its [standstill](Headway::standstill). So its lag can't grow without a bound.
//!
//! [advances]: freshet_protocol::control::Vitals::advances

use std::collections::VecDeque;
use std::time::Duration;

use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Generation, TeamId};
use tokio::time::Instant;

/// A team counts as advancing for this long after each advance. A view that begins to spin holds producers back no longer.
const SILENCE_MAX: Duration = Duration::from_millis(1500);
/// It takes so many times as long of advancing to make up for a standstill.
const AMENDS_FACTOR: u32 = 4;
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
    /// The longest that any member has computed since its last advance.
    pub stuck: Duration,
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
    silence: Duration,
    /// The earlier silences that it has not made up for. Neither a new generation nor one finished row hides those.
    earlier_silences: Duration,
    /// The part of the present silence from before this leader.
    inherited_silence: Duration,
    advanced: Option<Instant>,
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
            silence: Duration::ZERO,
            earlier_silences: Duration::ZERO,
            inherited_silence: Duration::ZERO,
            advanced: None,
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
            (self.silence, self.earlier_silences, self.excused) = Default::default();
            self.advanced = self.advanced.map(|_| now);
            return;
        };
        oldest.worked += elapsed;
        if !sighting.is_hindered {
            self.silence += elapsed;
        }
        if self.advanced.is_none_or(|advanced| advanced - self.began < FIRST_REPORTS)
            && now - self.began > FIRST_REPORTS
        {
            // Only the members know how long it had stood still under earlier leaders.
            self.inherited_silence = sighting.stuck.saturating_sub(self.silence);
        }
        if sighting.is_building || sighting.computed < self.furthest {
            self.excused += elapsed;
        }
        self.furthest = self.furthest.max(sighting.computed);
        if let Some((_, time)) = self.measuring.as_mut().filter(|_| self.unfinished_rows > 0 && self.advanced.is_some())
        {
            *time += elapsed;
        }
        if sighting.generation == before.generation && sighting.advances > before.advances {
            self.advance(now);
        }
        while let Some(run) = self.unfinished.pop_front_if(|run| run.last <= sighting.computed) {
            self.finish(now, &run);
        }
        self.earlier_silences = self.earlier_silences.min(self.lag(now));
        self.excused = self.excused.min(self.lag(now)).min(EXCUSED_MAX);
    }

    fn advance(&mut self, now: Instant) {
        let silence = std::mem::take(&mut self.silence);
        self.earlier_silences = match silence.checked_sub(SILENCE_MAX) {
            Some(unheld) => self.earlier_silences + unheld,
            None => self.earlier_silences.saturating_sub(silence / AMENDS_FACTOR),
        };
        (self.advanced, self.inherited_silence) = (Some(now), Duration::ZERO);
    }

    fn finish(&mut self, now: Instant, run: &Run) {
        self.unfinished_rows -= run.rows;
        if run.is_quiet {
            // No producer could relieve a team that is too slow for the mere passing of time.
            self.silence = self.silence.saturating_sub(run.span);
            return;
        }
        self.advance(now);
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

    /// The part of its lag that it has gathered without advancing.
    pub fn standstill(&self) -> Duration {
        self.silence + self.inherited_silence + self.earlier_silences
    }

    /// The part of its lag that it has gathered in backfills and replays.
    pub fn excused_lag(&self) -> Duration {
        self.excused
    }

    pub fn is_advancing(&self, now: Instant) -> bool {
        self.advanced.is_some_and(|advanced| now - advanced <= SILENCE_MAX)
    }
}
