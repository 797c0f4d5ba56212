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

pub struct Union;

impl Transform for Union {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        out.emit(0, batch.clone())
    }

    /// `None` is less than any watermark.
    fn watermark(&self, _output: u32, column: usize, inputs: &Watermarks) -> Option<i64> {
        (0..inputs.0.len()).map(|input| inputs.column(input, column)).min()?
    }
}
