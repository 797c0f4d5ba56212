//! The open epochs of one generation, and which stage of which may run next.
//!
//! - Each stage sees the epochs in order, and the oldest epoch that can run goes first.
//! - An epoch that changes the dataflow, or feeds a build from state, begins only when all before it have finished.
//! - An epoch's steps run one after another. Later epochs follow it through the stages that it has [cleared](Cleared).
//! - Between two steps the members vote. If any wants a checkpoint, all pause until that is in the log.
//! - The oldest open epoch never waits for a later one, so the cluster can't deadlock on the limits here.

use std::collections::VecDeque;

use bytes::Bytes;
use freshet_exchange::{Arrivals, Exchange};
use freshet_protocol::engine::BEGUN_EPOCHS_MAX;
use freshet_protocol::kept::{KeptId, Restore};
use freshet_protocol::step::{Cleared, Part, Remaining, Step};
use freshet_protocol::work::{BuildStep, Work};
use freshet_protocol::{CatalogRef, CatalogVersion, Epoch, Extent, Stage, Timestamp};

use crate::barriers::{Barrier, LaterBarriers};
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

#[derive(Default)]
pub struct Fetched {
    pub slices: Vec<Bytes>,
    pub catalog: Option<Bytes>,
    pub restores: Vec<(KeptId, Parcel)>,
}

pub enum Runnable {
    Begin(Box<Part>, Fetched),
    Resume(Epoch, Stage, Arrivals),
}

enum Phase {
    Unfetched,
    Fetching,
    Fetched(Fetched),
    Running(Stage),
    /// For the other members' payloads to this stage.
    Waiting(Stage, Barrier),
    /// This step has finished, and this member has yet to vote.
    Stepped(Step),
    Voting(Step, Barrier),
    Paused(Step),
    Finished,
}

struct Open {
    /// That of the running or next step.
    part: Part,
    later_parts: VecDeque<Part>,
    cleared: Cleared,
    /// One of its steps has finished in this generation.
    has_stepped: bool,
    /// Of the steps so far.
    late_rows: u64,
    new_catalog: bool,
    alone: bool,
    /// Whether its build step has been offered to [`freshet_protocol::engine::Engine::trim`].
    is_trimmed: bool,
    phase: Phase,
}

impl Open {
    fn has_passed(&self, stage: Stage) -> bool {
        matches!(self.phase, Phase::Finished) || self.cleared.contains(stage)
    }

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
    /// No epoch runs beside another.
    is_frugal: bool,
    /// The last epoch from which a stop holds. None up to there runs beside another either. Each stop changes the dataflow, and
    /// an epoch in which a stopped view spins must not keep the earlier ones from finishing.
    last_onset: Epoch,
    later_barriers: LaterBarriers,
    /// As [`freshet_protocol::control::Vitals::advances`].
    pub advances: u64,
}

impl Pipeline {
    pub fn new(
        checkpoint: Epoch,
        catalog: CatalogVersion,
        built: CatalogVersion,
        is_frugal: bool,
        last_onset: Epoch,
    ) -> Pipeline {
        // Whether the checkpoint's epoch ended a build is unknown, but the first epoch runs alone anyway.
        Pipeline {
            done: checkpoint,
            open: VecDeque::new(),
            dataflow: (catalog, built, false),
            late_rows: VecDeque::new(),
            is_frugal,
            last_onset,
            later_barriers: LaterBarriers::default(),
            advances: 0,
        }
    }

    pub fn done(&self) -> Epoch {
        self.done
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether the oldest open epoch has input.
    pub fn has_input(&self) -> bool {
        self.open.front().is_some_and(|open| !open.part.work.quiet)
    }

    /// A stage of this epoch has ended. Of the later rounds, only the engine can tell whether they lead anywhere.
    fn note_stage(&mut self, epoch: Epoch) {
        let Part { step, work } = &self.epoch(epoch).part;
        self.advances += u64::from(step.round == 0 && !work.quiet);
    }

    /// The step at which the members have paused.
    pub fn paused(&self) -> Option<Step> {
        if let Phase::Paused(step) = self.open.front()?.phase { Some(step) } else { None }
    }

    /// Whether a checkpoint can be taken at this step.
    pub fn has_reached(&self, step: Step) -> bool {
        step <= self.done.into() || self.paused() == Some(step)
    }

    /// `upto` must [have been reached](Pipeline::has_reached).
    pub fn late_rows(&self, upto: Step) -> u64 {
        let whole = self.late_rows.iter().rev().find(|(epoch, _)| *epoch <= upto.whole_epoch());
        whole.map_or(0, |(_, rows)| *rows) + if upto.is_end() { 0 } else { self.open[0].late_rows }
    }

    /// No earlier step will be saved.
    pub fn committed(&mut self, checkpoint: Step) {
        while self.late_rows.get(1).is_some_and(|(epoch, _)| *epoch <= checkpoint.whole_epoch()) {
            self.late_rows.pop_front();
        }
        if self.paused() == Some(checkpoint) {
            self.open[0].enter(Phase::Unfetched);
        }
    }

    /// Takes an epoch's parts. An epoch that it already has is ignored: a new leader repeats them.
    pub fn push(&mut self, parts: impl IntoIterator<Item = Part>) {
        let (mut parts, next) = (parts.into_iter(), Epoch(self.done.0 + self.open.len() as u64 + 1));
        let Some(part) = parts.next().filter(|part| part.step.epoch == next) else { return };
        let (work, later_parts) = (&part.work, VecDeque::from_iter(parts));
        let before = std::mem::replace(&mut self.dataflow, (work.catalog.version, work.built, work.is_restoring()));
        let new_catalog = before.0 != self.dataflow.0;
        let alone =
            before != self.dataflow || self.is_frugal || work.builds_on_finished_epochs() || next <= self.last_onset;
        self.open.push_back(Open {
            part,
            cleared: Cleared::default(),
            later_parts,
            has_stepped: false,
            late_rows: 0,
            new_catalog,
            alone,
            is_trimmed: false,
            phase: Phase::Unfetched,
        });
    }

    /// Whether this epoch is the next to come, and its input would then be read without delay.
    pub fn would_fetch_at_once(&self, epoch: Epoch) -> bool {
        epoch.0 == self.done.0 + self.open.len() as u64 + 1 && self.open.len() < FETCHED_EPOCHS_MAX
    }

    pub fn next_fetch(&mut self) -> Option<Fetch> {
        let open = self.open.iter_mut().take(FETCHED_EPOCHS_MAX).find(|open| matches!(open.phase, Phase::Unfetched))?;
        open.enter(Phase::Fetching);
        Some(Fetch {
            epoch: open.part.work.epoch,
            slices: open.part.work.all_inputs().map(|input| input.slice.extent).collect(),
            catalog: open.new_catalog.then_some(open.part.work.catalog),
            restores: open.part.work.restores().to_vec(),
        })
    }

    pub fn fetched(&mut self, epoch: Epoch, fetched: Fetched) {
        self.epoch(epoch).enter(Phase::Fetched(fetched));
    }

    /// The epoch, if its build step may still read objects that no view needs. Each is given only once.
    pub fn take_untrimmed(&mut self, epoch: Epoch) -> Option<Box<Work>> {
        let open = self.open.iter_mut().find(|open| open.part.work.epoch == epoch && !open.is_trimmed)?;
        open.is_trimmed = true;
        open.part.work.build.as_ref().is_some_and(BuildStep::reads_store).then(|| Box::new(open.part.work.clone()))
    }

    /// Has what is left of an epoch fetched afresh.
    pub fn trimmed(&mut self, work: Work) {
        let open = self.epoch(work.epoch);
        (open.part.work, open.phase) = (work, Phase::Unfetched);
    }

    /// Whether a step has finished, and this member has yet to [vote](Pipeline::vote).
    pub fn awaits_vote(&self) -> bool {
        self.open.front().is_some_and(|open| matches!(open.phase, Phase::Stepped(_)))
    }

    pub fn vote(&mut self, wants_checkpoint: bool, members: usize, exchange: &mut Exchange) {
        let Phase::Stepped(step) = self.open[0].phase else { unreachable!("a vote is awaited") };
        let (barrier, vote) =
            (self.later_barriers.next(), Bytes::from_static(if wants_checkpoint { &[1] } else { &[] }));
        exchange.send(barrier.epoch, barrier.stage, vec![vote; members]);
        self.open[0].enter(Phase::Voting(step, barrier));
    }

    /// While memory is short, nothing runs beside an epoch's later steps, which were made to save it.
    pub fn next(&mut self, exchange: &mut Exchange, is_short_of_memory: bool) -> Option<Runnable> {
        let runs_alone = is_short_of_memory && self.open.front().is_some_and(|oldest| oldest.has_stepped);
        for i in 0..self.open.len().min(if runs_alone { 1 } else { BEGUN_EPOCHS_MAX }) {
            let in_turn = |stage| self.open.range(..i).all(|earlier| earlier.has_passed(stage));
            let (epoch, alone) = (self.open[i].part.step.epoch, self.open[i].alone);
            match self.open[i].phase {
                Phase::Fetched(_) if in_turn(Stage(0)) && (i == 0 || !alone) => {
                    let open = &mut self.open[i];
                    let Phase::Fetched(fetched) = open.enter(Phase::Running(Stage(0))) else {
                        unreachable!("just matched")
                    };
                    return Some(Runnable::Begin(Box::new(open.part.clone()), fetched));
                }
                Phase::Waiting(stage, barrier) if in_turn(stage) => {
                    if let Some(payloads) = exchange.take(barrier.epoch, barrier.stage) {
                        self.open[i].enter(Phase::Running(stage));
                        return Some(Runnable::Resume(epoch, stage, payloads));
                    }
                }
                Phase::Voting(step, barrier) => {
                    if let Some(votes) = exchange.take(barrier.epoch, barrier.stage) {
                        self.open[i].enter(if votes.bytes() > 0 { Phase::Paused(step) } else { Phase::Unfetched });
                    }
                }
                _ => {}
            }
        }
        None
    }

    /// Sends what the stage before this one has made.
    pub fn send(
        &mut self,
        epoch: Epoch,
        stage: Stage,
        payloads: Vec<Bytes>,
        remaining: Remaining,
        exchange: &mut Exchange,
    ) {
        self.note_stage(epoch);
        let barrier = if self.epoch(epoch).has_stepped { self.later_barriers.next() } else { Barrier { epoch, stage } };
        exchange.send(barrier.epoch, barrier.stage, payloads);
        let open = self.epoch(epoch);
        let Phase::Running(ended) = open.enter(Phase::Waiting(stage, barrier)) else { unreachable!("a stage has run") };
        open.cleared.note(open.part.step, ended, remaining);
    }

    /// A step has finished. If it was its epoch's last, this returns that epoch's time.
    pub fn finish_step(&mut self, epoch: Epoch, late_rows: u64, remaining: Remaining) -> Option<Timestamp> {
        self.note_stage(epoch);
        let open = self.epoch(epoch);
        let (step, time) = (open.part.step, open.part.work.time);
        open.late_rows += late_rows;
        if remaining == Remaining::More {
            open.part.advance();
        } else if let Some(part) = open.later_parts.pop_front() {
            open.part = part;
        } else {
            self.finish(epoch);
            return Some(time);
        }
        tracing::debug!(%step, "finished a step");
        (open.has_stepped, open.new_catalog, open.is_trimmed) = (true, false, false);
        open.enter(Phase::Stepped(step));
        None
    }

    fn finish(&mut self, epoch: Epoch) {
        self.epoch(epoch).enter(Phase::Finished);
        tracing::debug!(%epoch, "finished");
        while let Some(&Open { phase: Phase::Finished, late_rows, .. }) = self.open.front() {
            self.open.pop_front();
            self.done = self.done.next();
            if late_rows > 0 {
                self.late_rows.push_back((self.done, self.late_rows(self.done.into()) + late_rows));
            }
        }
    }

    fn epoch(&mut self, epoch: Epoch) -> &mut Open {
        &mut self.open[(epoch.0 - self.done.0 - 1) as usize]
    }
}
