//! The rows that a write gives its client. They are computed before anything is applied, so an error in them undoes it.

use arrow::array::ArrayRef;
use freshet_plan::{Column, Expr};
use freshet_protocol::Epoch;
use freshet_rows::Batch;
use freshet_scalar::Program;
use freshet_sql::Returning;

use super::rows::announce_copies;
use super::{Outcome, Rows, Running, Session};
use crate::Result;

/// Fails unless the client can take rows with these columns.
pub type ColumnCheck = Box<dyn Fn(&[Column]) -> Result<()> + Send + Sync>;

/// What a statement has written, or has added to its transaction.
pub(super) struct Written {
    pub epoch: Epoch,
    pub rows: u64,
    pub returned: Option<Rows>,
}

impl Written {
    pub fn into_outcome(self) -> Outcome {
        let Some(mut rows) = self.returned else { return Outcome::Done { epoch: self.epoch, rows: self.rows } };
        rows.epoch = self.epoch;
        Outcome::Rows(rows.into())
    }
}

impl Session {
    /// Has the next statement, if it is a write that gives rows, fail before it is applied unless their columns pass the check.
    pub fn check_columns_by(&mut self, check: Option<ColumnCheck>) {
        self.column_check = check;
    }

    /// `batches` have the columns of the write's plan, and are complete.
    pub(super) async fn returned(&self, running: &Running, returning: &Returning, batches: &[Batch]) -> Result<Rows> {
        self.column_check.as_ref().map_or(Ok(()), |check| check(&returning.columns))?;
        let (values, batches) = (returning.values.clone(), batches.to_vec());
        let is_light = values.len() <= batches.first().map_or(0, |batch| batch.columns.len())
            && values.iter().all(|value| value.as_column().is_some());
        let project = move || {
            let project = |batch: &Batch| {
                Ok(Batch::inserts(values.iter().map(|it| evaluate(it, batch)).collect::<Result<_>>()?, batch.len()))
            };
            batches
                .iter()
                .filter(|batch| !batch.is_empty())
                .map(project)
                .collect::<Result<Vec<_>>>()
                .inspect(|it| announce_copies(it))
        };
        let batches = if is_light { project() } else { running.compute(project).await }?;
        Ok(Rows::new(Epoch(0), returning.columns.clone(), batches).claiming(running.claim()))
    }
}

/// It fails if the expression does for any row.
pub(super) fn evaluate(value: &Expr, batch: &Batch) -> Result<ArrayRef> {
    let (values, failures) = Program::compile(value).evaluate(&batch.columns, batch.len());
    failures.into_iter().next().map_or(Ok(values), |failure| Err(failure.error.into()))
}
