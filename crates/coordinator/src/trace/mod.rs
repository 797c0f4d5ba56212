//! Makes slow epochs explain themselves.
//!
//! Every worker keeps a timeline of what it has lately done, which costs it no messages. Once an epoch has finished
//! slowly, the leader asks the members for theirs, finds the epoch's critical [`path`], and keeps it for the status.
//! At the level `trace` it logs when each epoch is sealed and computed, for `scripts/time-table`.

mod path;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshet_protocol::status::Rebalance;
use freshet_protocol::team::Replica;
use freshet_protocol::trace::{SlowEpoch, Span};
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Name, Timestamp};
use tokio::time::Instant;

use path::{Milestones, Timeline};

/// A quicker epoch is not looked into.
const SLOW: Duration = Duration::from_millis(250);
/// An epoch that takes this long is also written to the leader's log, where it outlasts the leader.
const STALL: Duration = Duration::from_secs(1);
/// The slowest epochs are kept, for this long.
const KEPT_MAX: usize = 10;
const KEPT_FOR: Duration = Duration::from_secs(15 * 60);
/// Of each path, this many of the longest steps are kept.
const STEPS_MAX: usize = 8;
/// A generation is described by this many of the workers that came or went.
const CHANGES_NAMED_MAX: usize = 6;
/// A path is found without the timelines that have not come by then.
const TIMELINES_WAIT_MAX: Duration = Duration::from_secs(1);
/// A team that is further behind has its oldest epochs go untraced.
const OPEN_EPOCHS_MAX: usize = 1024;

/// An epoch, and when things happened to it.
#[derive(Clone, Copy)]
struct Sealed {
    epoch: Epoch,
    time: Timestamp,
    rows: u64,
    proposed: Instant,
    durable: Instant,
}

/// A slow epoch for which timelines are coming in.
struct Inquiry {
    sealed: Sealed,
    milestones: Milestones,
    members: usize,
    timelines: BTreeMap<Name, Timeline>,
}

/// One team's slowest epochs.
pub struct Tracer {
    replica: Replica,
    open: VecDeque<Sealed>,
    /// When the last epoch finished.
    finished: Instant,
    generation_began: Instant,
    generation_cause: String,
    inquiry: Option<Inquiry>,
    /// The slowest first, each with when it finished.
    slowest: Vec<(SlowEpoch, Instant)>,
}

impl Tracer {
    pub fn new(replica: Replica, now: Instant) -> Tracer {
        Tracer {
            replica,
            open: VecDeque::new(),
            finished: now,
            generation_began: now,
            generation_cause: String::new(),
            inquiry: None,
            slowest: Vec::new(),
        }
    }

    /// The epoch's entry, whose writing began at `proposed`, has become durable.
    pub fn sealed(&mut self, now: Instant, proposed: Instant, work: &Work) {
        if self.open.len() == OPEN_EPOCHS_MAX {
            self.open.pop_front();
        }
        let rows = work.all_inputs().map(|input| u64::from(input.slice.rows)).sum();
        tracing::trace!("sealed {} {} {} {rows}", self.replica, work.epoch, (now - proposed).as_micros());
        self.open.push_back(Sealed { epoch: work.epoch, time: work.time, rows, proposed, durable: now });
    }

    /// A generation has begun, with these changes of members.
    pub fn generation_began(&mut self, now: Instant, changes: &[Rebalance]) {
        let describe =
            |change: &Rebalance| format!("{} of {}", format!("{:?}", change.cause).to_lowercase(), change.worker);
        self.generation_cause = changes.iter().take(CHANGES_NAMED_MAX).map(describe).collect::<Vec<_>>().join(", ");
        self.generation_began = now;
    }

    /// Notes how far the members have come. Returns an epoch to ask them about, if any, and how long ago it was sealed.
    pub fn observe(&mut self, now: Instant, computed: Epoch, members: usize) -> Option<(Epoch, Duration)> {
        self.slowest.retain(|(_, finished)| now - *finished < KEPT_FOR);
        let is_complete = |inquiry: &mut Inquiry| {
            inquiry.timelines.len() >= inquiry.members || now - inquiry.milestones.finished > TIMELINES_WAIT_MAX
        };
        if let Some(inquiry) = self.inquiry.take_if(is_complete) {
            self.conclude(inquiry);
        }

        // Of epochs that finish together, the oldest has held up the others.
        let sealed = self.open.pop_front_if(|sealed| sealed.epoch <= computed)?;
        self.open.retain(|sealed| sealed.epoch > computed);
        tracing::trace!("computed {} {computed}", self.replica);
        let previous = std::mem::replace(&mut self.finished, now);
        let (took, as_oldest) = (now - sealed.proposed, now - previous.max(sealed.proposed));
        // One that has mostly waited behind an epoch that is known to be slow has nothing to add.
        let is_explained =
            as_oldest < SLOW.max(took / 3) && self.slowest.iter().any(|(_, finished)| *finished > sealed.proposed);
        let to_beat = self.slowest.get(KEPT_MAX - 1).map_or(0, |(kept, _)| kept.duration_ms);
        let is_notable = took > SLOW.max(Duration::from_millis(to_beat.into())) || as_oldest > STALL;
        let is_busy = self.inquiry.as_ref().is_some_and(|inquiry| inquiry.duration() >= as_oldest);
        if !is_notable || is_explained || is_busy {
            return None;
        }
        let Sealed { proposed, durable, .. } = sealed;
        let milestones = Milestones {
            proposed,
            durable,
            generation_began: self.generation_began,
            generation_cause: self.generation_cause.clone(),
            finished: now,
        };
        self.inquiry = Some(Inquiry { sealed, milestones, members, timelines: BTreeMap::new() });
        Some((sealed.epoch, took))
    }

    /// Takes a worker's answer.
    pub fn timeline(&mut self, now: Instant, worker: &Name, epoch: Epoch, spans: Vec<Span>) {
        if let Some(inquiry) = self.inquiry.as_mut().filter(|inquiry| inquiry.sealed.epoch == epoch) {
            inquiry.timelines.insert(worker.clone(), Timeline::new(now, spans));
        }
    }

    /// The slowest first.
    pub fn slowest(&self) -> impl Iterator<Item = &SlowEpoch> {
        self.slowest.iter().map(|(slow, _)| slow)
    }

    fn conclude(&mut self, inquiry: Inquiry) {
        let (Sealed { epoch, time, rows, .. }, duration_ms) = (inquiry.sealed, inquiry.duration().as_millis() as u32);
        let mut steps =
            Vec::from_iter(path::find(epoch, &inquiry.milestones, &inquiry.timelines).into_iter().enumerate());
        let mut ms_by_cause = BTreeMap::new();
        for (_, step) in &steps {
            *ms_by_cause.entry(step.cause).or_default() += step.duration_ms;
        }
        steps.sort_by_key(|(_, step)| Reverse(step.duration_ms));
        steps.truncate(STEPS_MAX);
        steps.sort_by_key(|(position, _)| *position);
        let critical_path: Vec<_> = steps.into_iter().map(|(_, step)| step).collect();
        if inquiry.duration() > STALL {
            let steps = critical_path.iter().map(|step| format!("{} ms: {}", step.duration_ms, step.description));
            let critical_path = steps.collect::<Vec<_>>().join("; ");
            tracing::info!(team = %self.replica.team, %epoch, duration_ms, critical_path, "an epoch was slow");
        }
        let slow = SlowEpoch {
            pool: self.replica.team.pool().into(),
            team: self.replica.team.clone(),
            epoch,
            sealed_at: time,
            rows,
            duration_ms,
            ms_by_cause,
            critical_path,
        };
        self.slowest.push((slow, inquiry.milestones.finished));
        self.slowest.sort_by_key(|(slow, _)| Reverse(slow.duration_ms));
        self.slowest.truncate(KEPT_MAX);
    }
}

impl Inquiry {
    fn duration(&self) -> Duration {
        self.milestones.finished - self.milestones.proposed
    }
}
