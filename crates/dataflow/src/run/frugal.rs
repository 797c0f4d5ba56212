//! Has a [frugal](freshet_protocol::engine::Layout::is_frugal) fork work on a few rows at a time, so that a view which
//! makes much of each row needs little memory.

use freshet_operators::OverBudget;
use freshet_operators::sizes::BATCH_ROWS;
use freshet_rows::Batch;

use super::Run;
use crate::circuit::Role;

const FRUGAL_ROWS: usize = 64;

impl Run<'_> {
    pub(super) fn batch_rows_max(&self) -> usize {
        if self.layout.is_frugal { FRUGAL_ROWS } else { BATCH_ROWS.get() }
    }

    /// Works on rows that were read from the input or from state.
    pub fn take_rows(
        &mut self,
        rows: &Batch,
        mut task: impl FnMut(&mut Self, &Batch) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        self.probe.reads.add_rows(rows.len(), 0);
        if !self.layout.is_frugal {
            return task(self, rows);
        }
        (0..rows.len()).step_by(FRUGAL_ROWS).try_for_each(|start| {
            task(self, &rows.slice(start..rows.len().min(start + FRUGAL_ROWS)))?;
            self.flush_gathered()
        })
    }

    /// In a frugal fork, has the stateless operators work on the rows that they have gathered.
    pub(super) fn flush_gathered(&mut self) -> Result<(), OverBudget> {
        let vertices = &self.circuit.vertices;
        // The operator that is emitting is borrowed, and is not stateless.
        let is_stateless = |vertex: &usize| {
            vertices[*vertex].role.try_borrow().is_some_and(|role| matches!(*role, Role::Stateless(_)))
        };
        let mut next = 0;
        while self.layout.is_frugal
            && let Some(vertex) = self.flight.unflushed.range(next..).copied().find(is_stateless)
        {
            self.flight.unflushed.remove(&vertex);
            self.timed(vertex, |run| run.flush(vertex))?;
            next = vertex + 1;
        }
        Ok(())
    }
}
