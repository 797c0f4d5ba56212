//! Divides an epoch into steps of bounded work, so that no epoch has to fit in memory or be computed in one go.
//!
//! - A step runs through all stages, as a whole epoch does. Most epochs have one.
//! - Only an epoch's last step is published, so no reader sees a part of an epoch.
//! - State is journaled, saved and undone by step. So a checkpoint may lie within an epoch, and whatever an operator has yet
//!   to do must then be in its tables, under the vnodes that the work belongs to.
//! - Which input a step reads follows from the log alone, by [`input_of`]. How many steps the operators need beyond those
//!   depends on placement, so two generations or two twins agree on the ends of epochs, and on nothing in between.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Epoch;
use crate::work::Slice;

/// One step of one epoch. Steps are ordered as they run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Step {
    pub epoch: Epoch,
    /// Counts from 0 within the epoch.
    pub index: u32,
}

impl Step {
    pub fn first_of(epoch: Epoch) -> Step {
        Step { epoch, index: 0 }
    }

    /// No step has this name, but all of the epoch's are at most this, and all later ones are greater. It names the state
    /// at that epoch, however many steps it took.
    pub fn end_of(epoch: Epoch) -> Step {
        Step { epoch, index: u32::MAX }
    }

    /// The step after this one, given what all members have said of this one.
    #[must_use]
    pub fn next(self, remaining: Remaining) -> Step {
        match remaining {
            Remaining::Nothing => Step::first_of(self.epoch.next()),
            Remaining::More => {
                assert!(self.index < u32::MAX - 1, "epoch {} has too many steps", self.epoch);
                Step { index: self.index + 1, ..self }
            }
        }
    }
}

/// Whether an epoch needs another step. Each barrier carries the greatest that its sender knows of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Remaining {
    #[default]
    Nothing,
    More,
}

/// How much more one step may read or emit. Whoever runs out keeps a cursor, and answers [`Remaining::More`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fuel {
    pub rows: u64,
    pub bytes: u64,
}

impl Fuel {
    /// Work is charged after it is done, so a step always gets on, even with a row that is larger than all its fuel.
    pub fn burn(&mut self, rows: u64, bytes: u64) {
        (self.rows, self.bytes) = (self.rows.saturating_sub(rows), self.bytes.saturating_sub(bytes));
    }

    pub fn is_empty(self) -> bool {
        self.rows == 0 || self.bytes == 0
    }
}

/// For each of an epoch's first steps, the positions of the slices that it reads. Each range takes one `fuel`, and passes
/// it by less than one slice. The fuel must come from the log, so that a successor divides the epoch alike.
pub fn input_of(slices: &[Slice], fuel: Fuel) -> impl Iterator<Item = Range<usize>> {
    assert!(!fuel.is_empty(), "a step without fuel would read nothing");
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, mut left) = (end, fuel);
        while let Some(slice) = slices.get(end).filter(|_| !left.is_empty()) {
            left.burn(slice.rows.into(), slice.bytes.into());
            end += 1;
        }
        (start < end).then_some(start..end)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Extent, Kind, ObjectKey};

    #[test]
    fn an_epochs_end_lies_between_its_steps_and_the_next_epochs() {
        let second = Step::first_of(Epoch(7)).next(Remaining::Nothing.max(Remaining::More));
        let following = second.next(Remaining::Nothing);
        assert_eq!((second.epoch, following), (Epoch(7), Step::first_of(Epoch(8))));
        assert!(
            [Step::end_of(Epoch(6)), Step::first_of(Epoch(7)), second, Step::end_of(Epoch(7)), following].is_sorted()
        );
    }

    #[test]
    fn each_slice_is_read_once_and_a_step_ends_by_rows_or_by_bytes() {
        let extent = Extent { object: ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
        let sizes = [(6, 1), (6, 1), (1, 5000), (1, 1), (1, 999), (1, 1)];
        let slices = sizes.map(|(rows, bytes)| Slice { extent, rows, bytes });
        let fuel = Fuel { rows: 10, bytes: 1000 };
        assert_eq!(Vec::from_iter(input_of(&slices, fuel)), [0..2, 2..3, 3..5, 5..6]);
        assert_eq!(input_of(&[], fuel).count(), 0);
    }
}
