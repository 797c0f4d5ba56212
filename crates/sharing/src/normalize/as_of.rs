//! An as-of join and a search for the nearest rows lose the columns that their view does not need, as a
//! [step](super::step) does.

use freshet_plan::{AsOf, Expr, Nearest, Op, Plan, Task};

use super::{Needed, Normalizer};
use crate::sources::{Query, Source};

impl Normalizer<'_> {
    pub(super) fn as_of(&mut self, as_of: &AsOf, plan: &Plan, needed: &Needed) -> Query {
        let mut as_of = as_of.clone();
        let (inputs, outputs) = self.narrow_sides(as_of.exprs_mut(), plan, needed);
        self.of_sides(Op::AsOf(as_of.into()), plan, inputs, outputs)
    }

    pub(super) fn nearest(&mut self, nearest: &Nearest, plan: &Plan, needed: &Needed) -> Query {
        let (mut nearest, read) = (nearest.clone(), nearest.condition.iter().flat_map(Expr::columns).collect());
        let (inputs, outputs) = self.narrow_sides(nearest.exprs_mut(), plan, &(needed | &read));
        let position = |at| outputs.binary_search(&at).expect("it was kept");
        nearest.condition.iter_mut().for_each(|condition| condition.renumber(&position));
        self.of_sides(Op::Nearest(nearest.into()), plan, inputs, outputs)
    }

    /// Renumbers each side's expressions. Returns the inputs, and the positions that their columns have in the plan.
    fn narrow_sides(&mut self, exprs: [Vec<&mut Expr>; 2], plan: &Plan, needed: &Needed) -> (Vec<Query>, Vec<usize>) {
        let (mut inputs, mut outputs, mut start) = (Vec::new(), Vec::new(), 0);
        for (input, exprs) in plan.inputs.iter().zip(exprs) {
            let mut kept: Needed = needed.range(start..start + input.types.len()).map(|at| at - start).collect();
            kept.extend(exprs.iter().flat_map(|expr| expr.columns()));
            exprs.into_iter().for_each(|expr| expr.renumber(&|position| kept.range(..position).count()));
            let Query { rows, columns } = self.feeding_join(false, |this| this.normalize(input, &kept));
            inputs.push(Query { rows, columns: kept.iter().map(|position| columns[*position].clone()).collect() });
            outputs.extend(kept.iter().map(|position| start + position));
            start += input.types.len();
        }
        (inputs, outputs)
    }

    fn of_sides(&mut self, op: Op, plan: &Plan, inputs: Vec<Query>, outputs: Vec<usize>) -> Query {
        let types = outputs.iter().map(|position| plan.types[*position]).collect();
        let source = Source::Step { task: Task::Op(op), inputs, types, since: None };
        Query::of(self.sources.add(source, false), &plan.types, outputs)
    }
}
