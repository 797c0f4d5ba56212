//! Divides an epoch into steps of bounded work, so that no epoch has to fit in memory or be computed in one go.
//!
//! - A step runs through all stages, as a whole epoch does. Most epochs have one.
//! - A large input is read in *parts*. A part takes one step, and more *rounds* for as long as an operator has work left.
//! - Only an epoch's end is published, so no reader sees a part of an epoch.
//! - State is journaled, saved and undone by step. So a checkpoint may lie within an epoch, and whatever an operator has yet
//!   to do must then be in its tables, under the vnodes that the work belongs to.
//! - How an epoch is divided depends on the members. Two generations agree on the ends of epochs, and on nothing in between.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::work::{BuildStep, Input, Work};
use crate::{Epoch, Stage};

/// One step of one epoch, or the state after it. Steps are ordered as they run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Step {
    pub epoch: Epoch,
    /// How many of the epoch's inputs have been read with this step's part, or [`Step::ALL_INPUT`] if that is the last.
    pub read: u32,
    /// Counts the steps of one part from 0.
    pub round: u32,
}

impl Step {
    pub const ALL_INPUT: u32 = u32::MAX;

    /// The first step of an epoch whose input is not divided.
    pub fn first_of(epoch: Epoch) -> Step {
        Step { epoch, read: Step::ALL_INPUT, round: 0 }
    }

    /// No step has this name, but all of the epoch's are less than this, and all later ones are greater. It names the state
    /// at that epoch, however many steps it took.
    pub const fn end_of(epoch: Epoch) -> Step {
        Step { epoch, read: Step::ALL_INPUT, round: u32::MAX }
    }

    pub fn is_end(self) -> bool {
        self == Step::end_of(self.epoch)
    }

    pub fn is_of_last_part(self) -> bool {
        self.read == Step::ALL_INPUT
    }

    /// The newest epoch that the state after this step holds in full.
    pub fn whole_epoch(self) -> Epoch {
        if self.is_end() { self.epoch } else { Epoch(self.epoch.0 - 1) }
    }

    #[must_use]
    pub fn next_round(self) -> Step {
        assert!(self.round < u32::MAX - 1, "epoch {} has too many steps", self.epoch);
        Step { round: self.round + 1, ..self }
    }
}

/// Where a step is expected, an epoch stands for its end.
impl From<Epoch> for Step {
    fn from(epoch: Epoch) -> Step {
        Step::end_of(epoch)
    }
}

impl Default for Step {
    fn default() -> Step {
        Step::end_of(Epoch(0))
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Step { epoch, .. } if self.is_end() => write!(f, "{epoch}"),
            Step { epoch, read: Step::ALL_INPUT, round } => write!(f, "{epoch}/all/{round}"),
            Step { epoch, read, round } => write!(f, "{epoch}/{read}/{round}"),
        }
    }
}

/// Whether any operator has work left, for which the part needs another round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Remaining {
    #[default]
    Nothing,
    More,
}

/// The stages that an open epoch has left behind for good on one worker, and that later epochs may therefore run.
///
/// The shallowest stage with work left goes first. So once the last part has passed a stage with nothing remaining, its later
/// rounds find nothing to do up to there.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cleared {
    /// It is all those before this one.
    upto: Stage,
}

impl Cleared {
    /// A stage of this step has ended.
    pub fn note(&mut self, step: Step, stage: Stage, remaining: Remaining) {
        if step.is_of_last_part() && remaining == Remaining::Nothing {
            self.upto = self.upto.max(stage.next());
        }
    }

    pub fn contains(self, stage: Stage) -> bool {
        stage < self.upto
    }
}

/// How much more one thread may read or emit in one stage of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fuel {
    pub rows: u64,
    pub bytes: u64,
}

impl Default for Fuel {
    fn default() -> Fuel {
        Fuel::UNLIMITED
    }
}

impl Fuel {
    pub const UNLIMITED: Fuel = Fuel { rows: u64::MAX, bytes: u64::MAX };
    /// A step of this size takes a second or two, and a checkpoint or a move has to wait for its end.
    const BYTES_MAX: u64 = 32 << 20;

    /// For each thread of a worker. A record takes about ten times its size until it has been sent, received, stored and
    /// journaled, so a step needs about a third of the budget and of the slack beyond that.
    pub fn of_thread(memory_budget: u64, threads: u16) -> Fuel {
        const SLACK_BYTES: u64 = 96 << 20;
        const ROW_BYTES: u64 = 32;
        let bytes = (memory_budget.saturating_add(SLACK_BYTES) / 32 / u64::from(threads.max(1))).min(Self::BYTES_MAX);
        Fuel { rows: bytes / ROW_BYTES, bytes }
    }

    /// For a kernel whose facts are all in memory. A fact that it replays burns three rows and some 200 bytes, but takes under a
    /// microsecond and is not kept. So it gets more where the fuel is bounded by time, and not by a small memory.
    #[must_use]
    pub fn for_replays(self) -> Fuel {
        if self.bytes < Self::BYTES_MAX {
            return self;
        }
        Fuel { rows: self.rows.saturating_mul(4), bytes: self.bytes.saturating_mul(16) }
    }

    /// Work is charged after it is done, so a step always gets on, even with a row that is larger than all its fuel.
    pub fn burn(&mut self, rows: u64, bytes: u64) {
        (self.rows, self.bytes) = (self.rows.saturating_sub(rows), self.bytes.saturating_sub(bytes));
    }

    pub fn is_empty(self) -> bool {
        self.rows == 0 || self.bytes == 0
    }
}

/// An epoch with only some of its inputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// The first step that it takes.
    pub step: Step,
    pub work: Work,
}

impl Part {
    pub fn whole(work: Work) -> Part {
        Part { step: Step::first_of(work.epoch), work }
    }

    /// Makes it the next round, which reads nothing.
    pub fn advance(&mut self) {
        self.step = self.step.next_round();
        self.work.inputs.clear();
        self.work.build.iter_mut().for_each(BuildStep::read_nothing);
    }
}

impl Work {
    /// Divides what is left of it after a checkpoint, in the order of [`Work::all_inputs`]. Each part takes one `fuel`, and
    /// passes that by less than one slice.
    pub fn parts(&self, checkpoint: Step, fuel: Fuel) -> Vec<Part> {
        assert!(!fuel.is_empty(), "a step without fuel would read nothing");
        let (inputs, mut parts, mut start) = (Vec::from_iter(self.all_inputs()), Vec::new(), 0);
        if checkpoint.epoch == self.epoch {
            let mut unfinished = Part { step: checkpoint, work: self.with_inputs(0..0) };
            unfinished.advance();
            (parts, start) = (vec![unfinished], checkpoint.read as usize);
        }
        while parts.last().is_none_or(|last| !last.step.is_of_last_part()) {
            let (mut end, mut left) = (start, fuel);
            while let Some(input) = inputs.get(end).filter(|_| !left.is_empty()) {
                left.burn(input.slice.rows.into(), input.slice.bytes.into());
                end += 1;
            }
            let read = if end == inputs.len() { Step::ALL_INPUT } else { end as u32 };
            parts.push(Part { step: Step { epoch: self.epoch, read, round: 0 }, work: self.with_inputs(start..end) });
            start = end;
        }
        parts
    }

    /// Only the first part copies state from kept checkpoints.
    fn with_inputs(&self, range: Range<usize>) -> Work {
        let among = |inputs: &[Input], offset: usize| {
            let [start, end] = [range.start, range.end].map(|at| at.saturating_sub(offset).min(inputs.len()));
            inputs[start..end].to_vec()
        };
        let mut work = Work { inputs: among(&self.inputs, 0), ..self.clone() };
        if let Some(build) = &mut work.build {
            let inputs = among(&build.inputs, self.inputs.len());
            if range.start > 0 {
                build.read_nothing();
            }
            build.inputs = inputs;
        }
        work
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::work::{Operation, Slice};
    use crate::{Extent, Kind, ObjectKey, TableId};

    #[test]
    fn each_input_is_read_once_even_if_a_successor_has_other_fuel() {
        let extent = Extent { object: ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
        let input = |((rows, bytes), position)| {
            let (table, operation, slice) = (TableId(1), Operation::Insert, Slice::new(extent, rows, bytes));
            Input { table, operation, slice, position, watermark: None, replayed: None }
        };
        let mut inputs =
            Vec::from_iter([(6, 1), (6, 1), (1, 5000), (1, 1), (1, 999), (1, 1)].into_iter().zip(0..).map(input));
        let build = Some(BuildStep { inputs: inputs.split_off(4), ..BuildStep::default() });
        let work = Work { epoch: Epoch(1), inputs, build, ..Work::default() };
        let positions = |parts: &[Part]| {
            Vec::from_iter(parts.iter().map(|part| Vec::from_iter(part.work.all_inputs().map(|input| input.position))))
        };
        let parts = work.parts(Step::default(), Fuel { rows: 10, bytes: 1000 });
        assert_eq!(positions(&parts), [&[0, 1][..], &[2], &[3, 4], &[5]]);
        assert_eq!(positions(&work.parts(parts[1].step, Fuel::UNLIMITED)), [&[][..], &[3, 4, 5]]);
        assert_eq!(positions(&work.parts(parts[3].step, Fuel::UNLIMITED)), [&[0; 0]]);
    }

    #[test]
    fn a_million_replayed_facts_fit_in_a_step_unless_memory_is_short() {
        let fits = |memory| {
            let mut fuel = Fuel::of_thread(memory, 1).for_replays();
            fuel.burn(3_000_000, 400_000_000);
            !fuel.is_empty()
        };
        assert_eq!([512 << 20, 1 << 30, u64::MAX].map(fits), [false, true, true]);
    }

    #[test]
    fn an_epochs_end_lies_between_its_steps_and_the_next_epochs() {
        let (first, last) = (Step { epoch: Epoch(7), read: 3, round: 0 }, Step::first_of(Epoch(7)));
        let steps = [Epoch(6).into(), first, first.next_round(), last, last.next_round(), Epoch(7).into()];
        assert!(steps.is_sorted() && steps[5] < Step { epoch: Epoch(8), ..first });
        assert_eq!(steps.map(|step| step.whole_epoch().0), [6, 6, 6, 6, 6, 7]);
    }
}
