//! Runs an epoch that is on [`Trial`] in small steps, to tell what a view does from what the size of the epoch does.
//!
//! The rows that an operator emits from its records and its state begin new steps, as the input's do, and so do the pairs
//! that a join tests. Rows that are made out of those stay in their step.
//!
//! Steps add up in three cases: for the stored rows that one change makes a join go over, for a join that one batch gives a
//! billion pairs, and if each of them takes milliseconds for a row.

use std::time::{Duration, Instant};

use freshet_operators::{ChangeId, OverBudget, Pairing, StepSize};
use freshet_protocol::stop::Trial;
use freshet_rows::{BATCH_ROWS_MAX, Batch};

use super::Run;
use crate::blame::STEP_ROWS;
use crate::circuit::Role;

/// A join's steps double, up to a whole batch of pairs, for as long as each takes less than this.
const QUICK_STEP: Duration = Duration::from_millis(5);
/// A join may make this many [`Pairing::excess_rows`] for each of its records in steps of their own.
const EXCESS_PAIRS_PER_RECORD: u64 = 256;

/// How far the receiving operator has got, if it is a join.
#[derive(Clone, Copy)]
pub struct JoinSteps {
    /// The one change that the work is for.
    pub cause: Option<ChangeId>,
    excess_pairs_left: u64,
    /// How many pairs the next step may have, and when the last one began.
    pairs: usize,
    began: Option<Instant>,
}

impl JoinSteps {
    pub fn new(records: usize) -> Self {
        Self { cause: None, excess_pairs_left: records as u64 * EXCESS_PAIRS_PER_RECORD, pairs: STEP_ROWS, began: None }
    }
}

impl Run<'_> {
    fn trial(&self) -> Option<&Trial> {
        self.layout.trial.as_ref().filter(|trial| self.flight.epoch <= trial.upto)
    }

    /// What follows is for so many rows, and has the limits to itself, if the trial says so.
    pub(super) fn begin_step(&self, rows: usize) {
        if self.trial().is_some_and(Trial::limits_each_step) {
            self.probe.begin_step(rows, self.join_steps.cause);
        }
    }

    pub(super) fn step_size(&self, vertex: usize) -> Option<StepSize> {
        self.trial().map(|_| StepSize {
            rows: STEP_ROWS,
            pairs: self.join_steps.pairs,
            other_rows: self.flight.other_rows,
            is_last_chance: self.circuit.vertices[vertex].gated && !self.circuit.seeds().is_empty(),
        })
    }

    /// A join is about to test and emit these pairs.
    pub(super) fn begin_pairs(&mut self, pairing: Pairing) {
        if self.trial().is_none() {
            return;
        }
        let (steps, now) = (&mut self.join_steps, Instant::now());
        let was_quick = steps.began.replace(now).is_some_and(|began| now - began < QUICK_STEP);
        steps.pairs = if was_quick { BATCH_ROWS_MAX.min(2 * steps.pairs) } else { STEP_ROWS };
        steps.excess_pairs_left = steps.excess_pairs_left.saturating_sub(pairing.excess_rows);
        if steps.excess_pairs_left > 0 {
            self.begin_step((pairing.first_rows + pairing.repeated_rows) as usize);
        }
    }

    /// Works on rows of the epoch's input, with the credit that they earn.
    pub fn take_input(
        &mut self,
        rows: &Batch,
        task: impl FnMut(&mut Self, &Batch) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        self.earning(rows.len(), 0, |run| run.in_steps(rows, task))
    }

    /// As [`Run::take_input`], for the rows of a backfill. A resumed view on trial takes them one by one, so that it gets
    /// past any rows of which each alone is within the limits.
    pub fn take_old_input(
        &mut self,
        rows: &Batch,
        task: impl FnMut(&mut Self, &Batch) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        let is_last_chance = !self.circuit.seeds().is_empty() && self.trial().is_some_and(Trial::limits_each_step);
        self.earning(rows.len(), 0, |run| run.in_steps_of(if is_last_chance { 1 } else { STEP_ROWS }, rows, task))
    }

    /// Works on a batch: all at once, or in a trial a few rows at a time. Operators may keep it for later, but no longer than
    /// its credit lasts.
    pub(super) fn in_steps(
        &mut self,
        rows: &Batch,
        task: impl FnMut(&mut Self, &Batch) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        self.in_steps_of(STEP_ROWS, rows, task)
    }

    fn in_steps_of(
        &mut self,
        step_rows: usize,
        rows: &Batch,
        mut task: impl FnMut(&mut Self, &Batch) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        if self.trial().is_none() {
            task(self, rows)?;
            let earned = self.probe.credit.strictly_earned_nanos();
            if earned.saturating_sub(*self.flushed_nanos.get_or_insert(earned)) < self.room.gathered_nanos {
                return Ok(());
            }
            self.flushed_nanos = Some(earned);
            return self.flush_stateless();
        }
        (0..rows.len()).step_by(step_rows).try_for_each(|start| {
            let rows = rows.slice(start..rows.len().min(start + step_rows));
            self.begin_step(rows.len());
            task(self, &rows)?;
            self.flush_gathered()
        })
    }

    /// In a trial, has the stateless operators work on the rows that they have gathered. They would otherwise do that in one go.
    pub(super) fn flush_gathered(&mut self) -> Result<(), OverBudget> {
        if self.trial().is_none() { Ok(()) } else { self.flush_stateless() }
    }

    fn flush_stateless(&mut self) -> Result<(), OverBudget> {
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
