//! Finds what the workers need not send of a relation that a query reads in pages.

use std::collections::{BTreeMap, BTreeSet};

use freshet_live::{Query, common_lookup};
use freshet_plan::{Column, Expr, Op, Plan};
use freshet_protocol::results::Source;
use freshet_rows::lookup::Sieve;

use super::select::{Input, source, sources};

/// It computes the plan's constants, which can take any time.
pub(super) fn sieve(plan: &Plan, input: &Input) -> Sieve {
    let lookup = if sources(plan).len() == 1 {
        let columns = Vec::from_iter(input.types.iter().map(|&ty| Column { name: String::new(), ty }));
        Query::new(plan, input.source, &columns, None).into_sufficient_lookup()
    } else {
        common_lookup(plan, input.source, &input.visible)
    };
    let mut columns = Vec::from_iter(columns_read(plan).remove(&input.source).unwrap_or_default());
    columns.retain(|column| *column < input.types.len());
    Sieve { types: input.types.clone(), lookup, columns }
}

/// The columns of each relation on which a plan's result or its errors may depend.
pub(crate) fn columns_read(plan: &Plan) -> BTreeMap<Source, BTreeSet<usize>> {
    let whole = |plan: &Plan| BTreeSet::from_iter(0..plan.types.len());
    let (mut read, mut unvisited) = (BTreeMap::<Source, BTreeSet<usize>>::new(), vec![(plan, whole(plan))]);
    while let Some((plan, mut wanted)) = unvisited.pop() {
        match &plan.op {
            _ if let Some(source) = source(plan) => read.entry(source).or_default().extend(wanted),
            Op::Join(join) => {
                let (left, right) = (&plan.inputs[0], &plan.inputs[1]);
                wanted.extend(columns(&join.condition));
                let of_right = wanted.split_off(&left.types.len()).into_iter().map(|it| it - left.types.len());
                unvisited.push((right, of_right.chain(columns(join.keys.iter().map(|key| &key.right))).collect()));
                unvisited.push((left, &wanted | &columns(join.keys.iter().map(|key| &key.left))));
            }
            Op::AsOf(join) => {
                let width = plan.inputs[0].types.len();
                let of_right = wanted.split_off(&width).into_iter().map(|it| it - width).collect();
                for ((input, wanted), exprs) in plan.inputs.iter().zip([wanted, of_right]).zip(join.clone().exprs_mut())
                {
                    unvisited.push((input, &wanted | &columns(exprs.into_iter().map(|expr| &*expr))));
                }
            }
            Op::Nearest(join) => {
                wanted.extend(columns(&join.condition));
                let width = plan.inputs[0].types.len();
                let of_right = wanted.split_off(&width).into_iter().map(|it| it - width).collect();
                for ((input, wanted), exprs) in plan.inputs.iter().zip([wanted, of_right]).zip(join.clone().exprs_mut())
                {
                    unvisited.push((input, &wanted | &columns(exprs.into_iter().map(|expr| &*expr))));
                }
            }
            Op::Project(values) => unvisited.push((&plan.inputs[0], columns(values))),
            Op::Aggregate(aggregate) => unvisited.push((&plan.inputs[0], columns(aggregate.exprs()))),
            // The others pass their inputs' columns on, and may add some after them.
            op => {
                wanted.extend(match op {
                    Op::Filter(expr) | Op::Unnest(expr) => expr.columns(),
                    Op::Series { start, stop, step } => columns([start, stop, step]),
                    Op::TopN(top) => columns(top.partition.iter().chain(top.order.iter().map(|key| &key.expr))),
                    Op::Window(window) => columns(window.clone().exprs_mut().into_iter().map(|expr| &*expr)),
                    _ => BTreeSet::new(),
                });
                let passed = |input: &Plan| wanted.range(..input.types.len()).copied().collect();
                unvisited.extend(plan.inputs.iter().map(|input| (input, passed(input))));
            }
        }
    }
    read
}

fn columns<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> BTreeSet<usize> {
    exprs.into_iter().flat_map(Expr::columns).collect()
}
