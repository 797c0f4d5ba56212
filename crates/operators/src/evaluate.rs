//! Expressions over batches. A row on which one fails turns into an error with the row's count.

use arrow::array::{ArrayRef, AsArray, BooleanArray};
use freshet_plan::Expr;
use freshet_rows::Batch;
use freshet_scalar::{Program, RowFailure};

use crate::Errors;

/// A select list.
pub struct Evaluator {
    programs: Vec<Program>,
}

impl Evaluator {
    pub fn new<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Self {
        Self { programs: exprs.into_iter().map(Program::compile).collect() }
    }

    /// A column for each expression, without the rows that fail. Each of those reports its first error.
    pub fn evaluate(&self, batch: &Batch, output: Option<u32>, errors: &mut dyn Errors) -> Batch {
        self.append(Vec::new(), batch, output, errors)
    }

    /// As [`Evaluator::evaluate`], but after the batch's own columns.
    pub fn extend(&self, batch: &Batch, output: Option<u32>, errors: &mut dyn Errors) -> Batch {
        self.append(batch.columns.clone(), batch, output, errors)
    }

    fn append(&self, mut columns: Vec<ArrayRef>, batch: &Batch, output: Option<u32>, errors: &mut dyn Errors) -> Batch {
        let mut sound = Vec::new();
        for program in &self.programs {
            let (column, failures) = program.evaluate(&batch.columns, batch.len());
            columns.push(column);
            for failure in failures {
                sound.resize(batch.len(), true);
                if std::mem::take(&mut sound[failure.row]) {
                    report(&failure, batch, output, errors);
                }
            }
        }
        let all = Batch::new(columns, batch.counts.clone());
        if sound.is_empty() { all } else { all.filter(&sound.into()) }
    }
}

/// A condition.
pub struct Predicate(Program);

impl Predicate {
    pub fn new(condition: &Expr) -> Self {
        Self(Program::compile(condition))
    }

    /// As [`Program::compile_remapped`].
    pub fn remapped(condition: &Expr, position: &impl Fn(usize) -> usize) -> Self {
        Self(Program::compile_remapped(condition, position))
    }

    /// NULL for a row that fails.
    pub fn test(&self, batch: &Batch, output: Option<u32>, errors: &mut dyn Errors) -> BooleanArray {
        let (truth, failures) = self.0.evaluate(&batch.columns, batch.len());
        failures.iter().for_each(|failure| report(failure, batch, output, errors));
        truth.as_boolean().clone()
    }
}

fn report(failure: &RowFailure, batch: &Batch, output: Option<u32>, errors: &mut dyn Errors) {
    let row = |column: usize| batch.columns[column].slice(failure.row, 1);
    errors.error_in_row(output, &failure.error, batch.counts[failure.row], &row);
}
