//! Bounds the rows that are acknowledged but not yet computed, and with them the lag and the workers' buffers.
//!
//! The bound is what the workers can do in about a second, as measured: rows differ a thousandfold in what they cost.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Name};
use tokio::time::Instant;

/// The backlog that is allowed for each member before anything has been measured, and however slow they are.
const MEMBER_ROWS_MIN: f64 = 25_000.0;
/// Members beyond this many add nothing to that: a hot key may leave all the work to a few.
const COUNTED_MEMBERS_MAX: usize = 64;
/// No more is admitted while an acknowledged row has waited this long.
const BACKLOG_AGE_MAX: Duration = Duration::from_secs(3);
/// Nor while a row has gone this long without a checkpoint, since a crash would have to replay it.
const UNSAVED_AGE_MAX: Duration = Duration::from_secs(15);
const MEASURE_INTERVAL: Duration = Duration::from_millis(400);
/// Workers that are mostly idle are credited with at most this many times the rate that they have shown.
const HEADROOM_MAX: f64 = 4.0;
/// The window grows at once, but shrinks by this factor a measurement, so that a hiccup does not close it.
const DECAY: f64 = 0.8;
/// An epoch is full with this share of the window. While one waits at a barrier, the workers have others to work on.
const EPOCH_SHARE: f64 = 0.25;

/// Why no batch is admitted.
#[derive(Clone, Debug, PartialEq)]
pub enum Restraint {
    Compute,
    Checkpoint,
    Memory(Name),
}

struct Admitted {
    epoch: Epoch,
    rows: u64,
    sealed: Instant,
}

pub struct Admission {
    /// The epochs with rows that are not in a checkpoint yet.
    unsaved: VecDeque<Admitted>,
    computed: Epoch,
    window: f64,
    measured: Instant,
    rows_since_measured: u64,
    /// A worker that is near its memory budget.
    pub short_of_memory: Option<Name>,
}

impl Admission {
    pub fn new(now: Instant, computed: Epoch) -> Admission {
        Admission {
            unsaved: VecDeque::new(),
            computed,
            window: MEMBER_ROWS_MIN,
            measured: now,
            rows_since_measured: 0,
            short_of_memory: None,
        }
    }

    pub fn computed(&self) -> Epoch {
        self.computed
    }

    pub fn sealed(&mut self, now: Instant, work: &Work) {
        let rows = work.all_inputs().map(|input| u64::from(input.slice.rows)).sum();
        if rows > 0 || work.build.is_some() {
            self.unsaved.push_back(Admitted { epoch: work.epoch, rows, sealed: now });
        }
    }

    pub fn saved(&mut self, checkpoint: Epoch) {
        self.unsaved.retain(|admitted| admitted.epoch > checkpoint);
    }

    pub fn has_unsaved(&self) -> bool {
        !self.unsaved.is_empty()
    }

    /// `computed` goes back in a recovery. `busy` is the busiest worker's share, or `None` while the cluster is
    /// stalled for a reason that says nothing about its speed.
    pub fn observe(&mut self, now: Instant, computed: Epoch, members: usize, busy: Option<f32>) {
        let finished = self.backlog().take_while(|admitted| admitted.epoch <= computed);
        self.rows_since_measured += finished.map(|admitted| admitted.rows).sum::<u64>();
        self.computed = computed;
        if now - self.measured >= MEASURE_INTERVAL {
            let rate = self.rows_since_measured as f64 / (now - self.measured).as_secs_f64();
            self.window = match busy {
                Some(busy) => (rate * f64::from(busy).recip().min(HEADROOM_MAX)).max(self.window * DECAY),
                None => self.window.max(rate),
            }
            .max(MEMBER_ROWS_MIN * members.clamp(2, COUNTED_MEMBERS_MAX) as f64);
            (self.measured, self.rows_since_measured) = (now, 0);
        }
    }

    fn backlog(&self) -> impl Iterator<Item = &Admitted> {
        self.unsaved.iter().filter(|admitted| admitted.epoch > self.computed)
    }

    pub fn backlog_rows(&self) -> u64 {
        self.backlog().map(|admitted| admitted.rows).sum()
    }

    pub fn backlog_age(&self, now: Instant) -> Duration {
        self.backlog().next().map_or(Duration::ZERO, |admitted| now - admitted.sealed)
    }

    pub fn restraint(&self, now: Instant) -> Option<Restraint> {
        if let Some(worker) = &self.short_of_memory {
            Some(Restraint::Memory(worker.clone()))
        } else if self.backlog_rows() as f64 >= self.window || self.backlog_age(now) > BACKLOG_AGE_MAX {
            Some(Restraint::Compute)
        } else {
            self.unsaved.front().filter(|oldest| now - oldest.sealed > UNSAVED_AGE_MAX).map(|_| Restraint::Checkpoint)
        }
    }

    /// The next epoch takes batches until it has this many rows. So a batch of any size gets in when its turn comes.
    pub fn room(&self, now: Instant) -> u64 {
        match self.restraint(now) {
            Some(_) => 0,
            None => (self.window * EPOCH_SHARE).ceil() as u64,
        }
    }
}
