//! Operators that filters do not pass. They lose the columns that this one view does not need, and gain none for the
//! sake of other views, since ties break on the whole row.

use freshet_plan::{Expr, Op, Plan, Task, Type};

use super::{Needed, Normalizer};
use crate::sources::{Query, Source};

impl Normalizer<'_> {
    pub(super) fn step(&mut self, plan: &Plan, needed: &Needed) -> Query {
        let width = plan.inputs.first().map_or(plan.types.len(), |input| input.types.len());
        let mut op = plan.op.clone();
        let mut added: Vec<usize> = (width..plan.types.len()).collect();
        if let Op::Window(window) = &mut op {
            added.retain(|position| needed.contains(position));
            window.calls = added.iter().map(|position| window.calls[position - width].clone()).collect();
        }

        let mut kept: Needed = needed.range(..width).copied().collect();
        kept.extend(exprs(&mut op).into_iter().flat_map(|expr| expr.columns()));
        for expr in exprs(&mut op) {
            *expr = expr.remap(&|position| kept.range(..position).count());
        }
        let feeds_join = self.feeds_join && matches!(op, Op::TopN(_) | Op::Window(_));
        let narrow = |input| {
            let Query { rows, columns } = self.feeding_join(feeds_join, |this| this.normalize(input, &kept));
            Query { rows, columns: kept.iter().map(|&position| columns[position].clone()).collect() }
        };
        let mut inputs: Vec<Query> = plan.inputs.iter().map(narrow).collect();
        let pins = self.unpin_partitions(&mut op, &mut inputs[0]);
        if let Op::TopN(top) = &op {
            inputs = inputs.into_iter().map(|input| self.candidates(top, input)).collect();
        }

        let append_only = matches!(op, Op::Union | Op::Series { .. } | Op::Unnest(_))
            && inputs.iter().all(|input| self.sources.is_append_only(&input.rows, &input.columns));
        let all: Vec<Type> = plan.types.iter().copied().chain(pins.iter().map(|pin| pin.term.ty)).collect();
        let outputs = kept.iter().copied().chain(plan.types.len()..all.len()).chain(added);
        let types = outputs.clone().map(|position| all[position]).collect();
        let source = self.sources.add(Source::Step { task: Task::Op(op), inputs, types, since: None }, append_only);
        let mut query = Query::of(source, &all, outputs);
        query.pin_columns(plan.types.len(), pins);
        query
    }
}

pub(super) fn exprs(op: &mut Op) -> Vec<&mut Expr> {
    match op {
        Op::Series { start, stop, step } => vec![start, stop, step],
        Op::Unnest(array) => vec![array],
        Op::TopN(top) => top.partition.iter_mut().chain(top.order.iter_mut().map(|key| &mut key.expr)).collect(),
        Op::Window(window) => window.exprs_mut(),
        Op::Closed(closings) => closings.iter_mut().map(|closing| &mut closing.time).collect(),
        _ => Vec::new(),
    }
}
