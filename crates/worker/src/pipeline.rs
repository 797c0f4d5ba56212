//! The open epochs of one generation, and which stage of which may run next.
//!
//! - Each stage sees the epochs in order, and the oldest epoch that can run goes first.
//! - An epoch that changes the dataflow, or feeds a build from state, begins only when all before it have finished.
//! - The oldest open epoch never waits for a later one, so the cluster can't deadlock on the limits here.

use std::collections::VecDeque;

use bytes::Bytes;
use freshet_exchange::Arrivals;
use freshet_protocol::engine::BEGUN_EPOCHS_MAX;
use freshet_protocol::kept::{KeptId, Restore};
use freshet_protocol::work::{BuildStep, Work};
use freshet_protocol::{CatalogRef, CatalogVersion, Epoch, Extent, Stage, Timestamp};

use crate::loader::Parcel;

/// Epochs whose input is read or being read. A few more than may begin, so that the store's latency is hidden too.
const FETCHED_EPOCHS_MAX: usize = 12;

/// What an epoch needs from the store.
pub struct Fetch {
    pub epoch: Epoch,
    pub slices: Vec<Extent>,
    /// If it differs from the last epoch's.
    pub catalog: Option<CatalogRef>,
    pub restores: Vec<Restore>,
}

pub struct Fetched {
    pub slices: Vec<Bytes>,
    pub catalog: Option<Bytes>,
    pub restores: Vec<(KeptId, Parcel)>,
}

pub enum Runnable {
    Begin(Box<Work>, Fetched),
    Resume(Epoch, Stage, Arrivals),
}

enum Phase {
    Unfetched,
    Fetching,
    Fetched(Fetched),
    Running(Stage),
    /// For the other members' payloads to this stage.
    Waiting(Stage),
    Finished {
        late_rows: u64,
    },
}

impl Phase {
    fn has_passed(&self, stage: Stage) -> bool {
        match *self {
            Phase::Running(at) | Phase::Waiting(at) => at > stage,
            Phase::Finished { .. } => true,
            _ => false,
        }
    }
}

struct Open {
    work: Work,
    new_catalog: bool,
    alone: bool,
    /// Whether its build step has been offered to [`freshet_protocol::engine::Engine::trim`].
    is_trimmed: bool,
    phase: Phase,
}

impl Open {
    fn enter(&mut self, phase: Phase) -> Phase {
        std::mem::replace(&mut self.phase, phase)
    }
}

pub struct Pipeline {
    done: Epoch,
    open: VecDeque<Open>,
    /// The newest epoch's catalog, [`Work::built`] and [`Work::is_restoring`].
    dataflow: (CatalogVersion, CatalogVersion, bool),
    /// The late rows of the generation so far, at each finished epoch that may yet be saved.
    late_rows: VecDeque<(Epoch, u64)>,
    /// The last epoch of the generation's trial. No other epoch runs beside one that is on trial.
    trial: Option<Epoch>,
}

impl Pipeline {
    pub fn new(checkpoint: Epoch, catalog: CatalogVersion, built: CatalogVersion, trial: Option<Epoch>) -> Pipeline {
        // Whether the checkpoint's epoch ended a build is unknown, but the first epoch runs alone anyway.
        Pipeline {
            done: checkpoint,
            open: VecDeque::new(),
            dataflow: (catalog, built, false),
            late_rows: VecDeque::new(),
            trial,
        }
    }

    pub fn done(&self) -> Epoch {
        self.done
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn late_rows(&self, upto: Epoch) -> u64 {
        self.late_rows.iter().rev().find(|(epoch, _)| *epoch <= upto).map_or(0, |(_, rows)| *rows)
    }

    /// No earlier epoch will be saved.
    pub fn committed(&mut self, checkpoint: Epoch) {
        while self.late_rows.get(1).is_some_and(|(epoch, _)| *epoch <= checkpoint) {
            self.late_rows.pop_front();
        }
    }

    /// An epoch that it already has is ignored: a new leader repeats them.
    pub fn push(&mut self, work: Work) {
        if work.epoch.0 != self.done.0 + self.open.len() as u64 + 1 {
            return;
        }
        let before = std::mem::replace(&mut self.dataflow, (work.catalog.version, work.built, work.is_restoring()));
        let new_catalog = before.0 != self.dataflow.0;
        let meets_trial = self.trial.is_some_and(|last| work.epoch <= last.next());
        let alone = before != self.dataflow || meets_trial || work.builds_on_finished_epochs();
        self.open.push_back(Open { work, new_catalog, alone, is_trimmed: false, phase: Phase::Unfetched });
    }

    pub fn next_fetch(&mut self) -> Option<Fetch> {
        let open = self.open.iter_mut().take(FETCHED_EPOCHS_MAX).find(|open| matches!(open.phase, Phase::Unfetched))?;
        open.enter(Phase::Fetching);
        Some(Fetch {
            epoch: open.work.epoch,
            slices: open.work.all_inputs().map(|input| input.slice.extent).collect(),
            catalog: open.new_catalog.then_some(open.work.catalog),
            restores: open.work.restores().to_vec(),
        })
    }

    pub fn fetched(&mut self, epoch: Epoch, fetched: Fetched) {
        self.epoch(epoch).enter(Phase::Fetched(fetched));
    }

    /// The epoch, if its build step may still read objects that no view needs. Each is given only once.
    pub fn take_untrimmed(&mut self, epoch: Epoch) -> Option<Box<Work>> {
        let open = self.open.iter_mut().find(|open| open.work.epoch == epoch && !open.is_trimmed)?;
        open.is_trimmed = true;
        open.work.build.as_ref().is_some_and(BuildStep::reads_store).then(|| Box::new(open.work.clone()))
    }

    /// Has what is left of an epoch fetched afresh.
    pub fn trimmed(&mut self, work: Work) {
        let open = self.epoch(work.epoch);
        (open.work, open.phase) = (work, Phase::Unfetched);
    }

    /// `take` gives a stage's payloads once all have come.
    pub fn next(&mut self, mut take: impl FnMut(Epoch, Stage) -> Option<Arrivals>) -> Option<Runnable> {
        for i in 0..self.open.len().min(BEGUN_EPOCHS_MAX) {
            let in_turn = |stage| self.open.range(..i).all(|earlier| earlier.phase.has_passed(stage));
            let (epoch, alone) = (self.open[i].work.epoch, self.open[i].alone);
            match self.open[i].phase {
                Phase::Fetched(_) if in_turn(Stage(0)) && (i == 0 || !alone) => {
                    let open = &mut self.open[i];
                    let Phase::Fetched(fetched) = open.enter(Phase::Running(Stage(0))) else {
                        unreachable!("just matched")
                    };
                    return Some(Runnable::Begin(Box::new(open.work.clone()), fetched));
                }
                Phase::Waiting(stage) if in_turn(stage) => {
                    if let Some(payloads) = take(epoch, stage) {
                        self.open[i].enter(Phase::Running(stage));
                        return Some(Runnable::Resume(epoch, stage, payloads));
                    }
                }
                _ => {}
            }
        }
        None
    }

    /// The stage before this one has run.
    pub fn wait_at(&mut self, epoch: Epoch, stage: Stage) {
        self.epoch(epoch).enter(Phase::Waiting(stage));
    }

    /// Returns the epoch's time.
    pub fn finish(&mut self, epoch: Epoch, late_rows: u64) -> Timestamp {
        let time = self.epoch(epoch).work.time;
        self.epoch(epoch).enter(Phase::Finished { late_rows });
        tracing::debug!(%epoch, "finished");
        while let Some(&Open { phase: Phase::Finished { late_rows }, .. }) = self.open.front() {
            self.open.pop_front();
            self.done = self.done.next();
            if late_rows > 0 {
                self.late_rows.push_back((self.done, self.late_rows(self.done) + late_rows));
            }
        }
        time
    }

    fn epoch(&mut self, epoch: Epoch) -> &mut Open {
        &mut self.open[(epoch.0 - self.done.0 - 1) as usize]
    }
}
