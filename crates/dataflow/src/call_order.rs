//! Asserts that a worker runs stages in the order which [`freshet_protocol::engine`] promises.
//!
//! Results depend on it. A table's journal needs its steps in order, a join's hot keys are right only while no more than
//! [`BEGUN_EPOCHS_MAX`] epochs overlap, and the leader counts on the same bound to know what sinks are owed. A scheduler that
//! breaks it would mostly get right answers all the same, so it is stopped at its first wrong call.

use std::collections::BTreeMap;

use freshet_protocol::engine::{BEGUN_EPOCHS_MAX, Next};
use freshet_protocol::step::{Cleared, Remaining, Step};
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Stage};

/// The calls of one generation so far.
#[derive(Default)]
pub struct CallOrder {
    /// The newest epoch that has begun, or the last that the checkpoint has in full.
    begun: Epoch,
    open: BTreeMap<Epoch, OpenEpoch>,
}

struct OpenEpoch {
    /// The one that is running, or has run last.
    step: Step,
    next_stage: Stage,
    cleared: Cleared,
}

impl CallOrder {
    pub fn after(checkpoint: Step) -> Self {
        Self { begun: checkpoint.whole_epoch(), open: BTreeMap::new() }
    }

    /// Stage 0 of a step is about to run.
    pub fn begin(&mut self, work: &Work, step: Step) {
        let epoch = work.epoch;
        assert_eq!(step.epoch, epoch, "a step belongs to its epoch");
        if !self.open.contains_key(&epoch) {
            assert!(epoch == self.begun.next(), "epoch {epoch} begins after epoch {}", self.begun);
            if let Some(oldest) = self.open.keys().next() {
                let is_near = epoch.0 < oldest.0 + BEGUN_EPOCHS_MAX as u64;
                assert!(
                    is_near && !work.builds_on_finished_epochs(),
                    "epoch {epoch} begins before {oldest} has finished"
                );
            }
            self.begun = epoch;
        }
        let new = OpenEpoch { step, next_stage: Stage(0), cleared: Cleared::default() };
        self.open.entry(epoch).or_insert(new).step = step;
        self.resume(epoch, Stage(0));
    }

    /// A stage is about to run.
    pub fn resume(&self, epoch: Epoch, stage: Stage) {
        let due = self.open.get(&epoch).map(|open| open.next_stage);
        assert!(due == Some(stage), "epoch {epoch} runs {stage:?}, and {due:?} is due");
        for (earlier, open) in self.open.range(..epoch) {
            assert!(open.cleared.contains(stage), "epoch {epoch} overtakes {earlier} in {stage:?}");
        }
    }

    /// That stage has run.
    pub fn advance(&mut self, epoch: Epoch, next: &Next) {
        let open = self.open.get_mut(&epoch).expect("its stage has just run");
        match next {
            Next::Send(_, remaining) => {
                open.cleared.note(open.step, open.next_stage, *remaining);
                open.next_stage = open.next_stage.next();
            }
            Next::Done { remaining: Remaining::Nothing, .. } if open.step.is_of_last_part() => {
                self.open.remove(&epoch);
            }
            Next::Done { .. } => open.next_stage = Stage(0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes calls, each of which names an epoch and a stage, and then says what remains.
    fn call(calls: impl IntoIterator<Item = (u64, u8)>, remaining: Remaining) {
        let mut order = CallOrder::default();
        for (epoch, stage) in calls {
            let epoch = Epoch(epoch);
            match stage {
                0 => order.begin(&Work { epoch, ..Work::default() }, Step::first_of(epoch)),
                _ => order.resume(epoch, Stage(stage.into())),
            }
            order.advance(epoch, &Next::Send(Vec::new(), remaining));
        }
    }

    #[test]
    #[should_panic(expected = "epoch 7 begins before 1 has finished")]
    fn only_so_many_epochs_overlap() {
        call((1..=7).map(|epoch| (epoch, 0)), Remaining::Nothing);
    }

    #[test]
    #[should_panic(expected = "epoch 2 overtakes 1 in Stage(2)")]
    fn each_stage_sees_epochs_in_order() {
        call([(1, 0), (2, 0), (1, 1), (2, 1), (2, 2)], Remaining::Nothing);
    }

    #[test]
    #[should_panic(expected = "epoch 2 overtakes 1 in Stage(0)")]
    fn no_later_epoch_runs_a_stage_that_has_work_left() {
        call([(1, 0), (1, 1), (2, 0)], Remaining::More);
    }

    #[test]
    #[should_panic(expected = "epoch 3 begins after epoch 1")]
    fn no_epoch_is_left_out() {
        call([(1, 0), (3, 0)], Remaining::Nothing);
    }
}
