//! The operators that treat each row by itself.

use freshet_plan::Expr;
use freshet_rows::Batch;

use crate::{Emit, Evaluator, OverBudget, Predicate, Transform, Watermarks, watermark_of};

pub struct Filter(pub Predicate);

impl Transform for Filter {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let keep = self.0.test(batch, None, out);
        out.emit(0, batch.filter(&keep))
    }

    fn watermark(&self, _output: u32, column: usize, inputs: &Watermarks) -> Option<i64> {
        inputs.column(0, column)
    }
}

pub struct Project {
    exprs: Vec<Expr>,
    evaluator: Evaluator,
}

impl Project {
    pub fn new(exprs: &[Expr]) -> Self {
        Self { exprs: exprs.to_vec(), evaluator: Evaluator::new(exprs) }
    }
}

impl Transform for Project {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let projected = self.evaluator.evaluate(batch, None, out);
        out.emit(0, projected)
    }

    fn watermark(&self, _output: u32, column: usize, inputs: &Watermarks) -> Option<i64> {
        watermark_of(&self.exprs[column], 0, inputs)
    }
}

/// A join bounds its own result. An operator that multiplies that again has no state to keep a balance in.
const COPIES_AT_ONCE_MAX: u64 = 1_000_000_000;

/// Refuses counts so large that a feasible number of them would add up to more than 64 bits hold.
pub fn may_multiply(batch: &Batch) -> Result<(), OverBudget> {
    if batch.counts.iter().any(|count| count.unsigned_abs() > COPIES_AT_ONCE_MAX) { Err(OverBudget) } else { Ok(()) }
}

pub struct Union;

impl Transform for Union {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        may_multiply(batch)?;
        out.emit(0, batch.clone())
    }

    /// `None` is less than any watermark.
    fn watermark(&self, _output: u32, column: usize, inputs: &Watermarks) -> Option<i64> {
        (0..inputs.0.len()).map(|input| inputs.column(input, column)).min()?
    }
}
