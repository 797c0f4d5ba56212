//! Runs an epoch that is on [`Trial`] in small steps, to tell what a view does from what the size of the epoch does.
//!
//! The rows that an operator emits from its records and its state begin new steps, as the input's do. Rows that are made
//! out of those stay in their step. A join's pairs begin steps too, whether or not its condition lets them pass, until they
//! are out of all proportion to its records.

use freshet_operators::{OverBudget, Pairing};
use freshet_protocol::stop::Trial;
use freshet_rows::Batch;

use super::Run;
use crate::blame::Fresh;
use crate::circuit::Role;

/// With the default limit on CPU time, a view must take 30 ms for each row to fail in a step.
const STEP_ROWS: usize = 64;
/// An exploding join may make this many pairs for each of its records in steps of their own.
const PAIRS_PER_RECORD: u64 = 256;

/// How many more pairs the receiving operator may make in steps of their own, if it is an exploding join.
#[derive(Default)]
pub struct PairsLeft {
    /// Once these are used up, the memory adds up over the steps.
    all: u64,
    /// Of [`Pairing::excess_rows`]. Once these are used up, so does the CPU time.
    excess: u64,
}

impl PairsLeft {
    pub fn new(records: usize) -> Self {
        let pairs = records as u64 * PAIRS_PER_RECORD;
        Self { all: pairs, excess: pairs }
    }
}

impl Run<'_> {
    fn trial(&self) -> Option<&Trial> {
        self.layout.trial.as_ref().filter(|trial| self.flight.epoch <= trial.upto)
    }

    /// What follows has the limits to itself, if the trial says so.
    pub(super) fn begin_step(&self) {
        self.renew(Fresh::TimeAndMemory);
    }

    fn renew(&self, limits: Fresh) {
        if self.trial().is_some_and(Trial::limits_each_step) {
            self.probe.begin_step(limits);
        }
    }

    /// How many rows an operator is to work on at once.
    pub(super) fn step_rows(&self) -> usize {
        if self.trial().is_some() { STEP_ROWS } else { usize::MAX }
    }

    /// An exploding join is about to test and emit these pairs.
    pub(super) fn begin_pairs(&mut self, pairing: Pairing) {
        let left = &mut self.pairs_left;
        left.all = left.all.saturating_sub(pairing.first_rows + pairing.repeated_rows);
        left.excess = left.excess.saturating_sub(pairing.excess_rows);
        if left.all > 0 {
            self.begin_step();
        } else if left.excess > 0 {
            self.renew(Fresh::Time);
        }
    }

    /// Works on rows of the epoch's input or of a backfill, with the credit that they earn.
    pub fn take_input(
        &mut self,
        rows: &Batch,
        task: impl FnMut(&mut Self, &Batch) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        self.earning(rows.len(), 0, |run| run.in_steps(rows, task))
    }

    /// Works on a batch: all at once, or in a trial a few rows at a time.
    pub(super) fn in_steps(
        &mut self,
        rows: &Batch,
        mut task: impl FnMut(&mut Self, &Batch) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        if self.trial().is_none() {
            return task(self, rows);
        }
        (0..rows.len()).step_by(STEP_ROWS).try_for_each(|start| {
            self.begin_step();
            task(self, &rows.slice(start..rows.len().min(start + STEP_ROWS)))?;
            self.flush_gathered()
        })
    }

    /// Has the stateless operators work on the rows that they have gathered, which they would otherwise do in one go.
    fn flush_gathered(&mut self) -> Result<(), OverBudget> {
        let vertices = &self.circuit.vertices;
        // The operator that is emitting is borrowed, and is not stateless.
        let is_stateless =
            |vertex: &usize| vertices[*vertex].role.try_borrow().is_ok_and(|role| matches!(*role, Role::Stateless(_)));
        let mut next = 0;
        while let Some(vertex) = self.flight.unflushed.range(next..).copied().find(is_stateless) {
            self.flight.unflushed.remove(&vertex);
            self.timed(vertex, |run| run.flush(vertex))?;
            next = vertex + 1;
        }
        Ok(())
    }
}
