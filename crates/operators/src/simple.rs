//! The operators that treat each row by itself.

use freshet_plan::Expr;
use freshet_rows::Batch;

use crate::{Emit, Evaluator, OverBudget, Predicate, Transform};

pub struct Filter(pub Predicate);

impl Transform for Filter {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let keep = self.0.test(batch, None, out);
        out.emit(0, batch.filter(&keep))
    }
}

pub struct Project {
    evaluator: Evaluator,
}

impl Project {
    pub fn new(exprs: &[Expr]) -> Self {
        Self { evaluator: Evaluator::new(exprs) }
    }
}

impl Transform for Project {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let projected = self.evaluator.evaluate(batch, None, out);
        out.emit(0, projected)
    }
}

pub struct Union;

impl Transform for Union {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        out.emit(0, batch.clone())
    }
}
