//! Divides an epoch into steps of bounded work, so that no epoch has to fit in memory or be computed in one go.
//!
//! - A step runs through all stages, as a whole epoch does. Most epochs have one.
//! - A large input is read in *parts*. A part takes one step, and more *rounds* for as long as an operator has work left.
//! - Only an epoch's end is published, so no reader sees a part of an epoch.
//! - State is journaled, saved and undone by step. So a checkpoint may lie within an epoch, and whatever an operator has yet
//!   to do must then be in its tables, under the vnodes that the work belongs to.
//! - How an epoch is divided depends on the members. Two generations agree on the ends of epochs, and on nothing in between.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Epoch;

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

/// How much more one thread may read or emit in one stage of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fuel {
    pub rows: u64,
    pub bytes: u64,
}

impl Fuel {
    pub const UNLIMITED: Fuel = Fuel { rows: u64::MAX, bytes: u64::MAX };

    /// Work is charged after it is done, so a step always gets on, even with a row that is larger than all its fuel.
    pub fn burn(&mut self, rows: u64, bytes: u64) {
        (self.rows, self.bytes) = (self.rows.saturating_sub(rows), self.bytes.saturating_sub(bytes));
    }

    pub fn is_empty(self) -> bool {
        self.rows == 0 || self.bytes == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epochs_end_lies_between_its_steps_and_the_next_epochs() {
        let (first, last) = (Step { epoch: Epoch(7), read: 3, round: 0 }, Step::first_of(Epoch(7)));
        let steps = [Epoch(6).into(), first, first.next_round(), last, last.next_round(), Epoch(7).into()];
        assert!(steps.is_sorted() && steps[5] < Step { epoch: Epoch(8), ..first });
        assert_eq!(steps.map(|step| step.whole_epoch().0), [6, 6, 6, 6, 6, 7]);
    }
}
