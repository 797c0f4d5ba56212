//! An as-of join loses the columns that its view does not need, as a [step](super::step) does.

use freshet_plan::{AsOf, Op, Plan, Task};

use super::{Needed, Normalizer};
use crate::sources::{Query, Source};

impl Normalizer<'_> {
    pub(super) fn as_of(&mut self, as_of: &AsOf, plan: &Plan, needed: &Needed) -> Query {
        let (mut as_of, mut inputs, mut outputs, mut start) = (as_of.clone(), Vec::new(), Vec::new(), 0);
        for (input, exprs) in plan.inputs.iter().zip(as_of.exprs_mut()) {
            let mut kept: Needed = needed.range(start..start + input.types.len()).map(|at| at - start).collect();
            kept.extend(exprs.iter().flat_map(|expr| expr.columns()));
            exprs.into_iter().for_each(|expr| expr.renumber(&|position| kept.range(..position).count()));
            let Query { rows, columns } = self.feeding_join(false, |this| this.normalize(input, &kept));
            inputs.push(Query { rows, columns: kept.iter().map(|position| columns[*position].clone()).collect() });
            outputs.extend(kept.iter().map(|position| start + position));
            start += input.types.len();
        }
        let types = outputs.iter().map(|position| plan.types[*position]).collect();
        let source = Source::Step { task: Task::Op(Op::AsOf(as_of.into())), inputs, types, since: None };
        Query::of(self.sources.add(source, false), &plan.types, outputs)
    }
}
