//! Cuts a plan in two, so that its lower part can run on any share of one table's rows.
//!
//! The cut is at the lowest aggregate or top-N above the table. Everything between the two must treat each of the table's
//! rows by itself.

use std::collections::BTreeSet;

use freshet_plan::{Aggregate, AggregateCall, AggregateFunction, Expr, JoinKind, Op, Plan, TopN, Type};
use freshet_protocol::TableId;
use freshet_protocol::results::Source;
use freshet_scalar::Stages;

use crate::time_bins::by_time_bin;

/// In [`Split::whole`], this table stands for the results of the parts.
pub const PARTS: TableId = TableId(u32::MAX - 1);

pub struct Split {
    /// It is run once for each share of the table's rows.
    pub part: Plan,
    /// It gives the query's result from [`PARTS`], and from those of the table's rows that were in no share.
    pub whole: Plan,
}

/// `is_at_hand` says which other relations a part may read. Each part must be given all their rows.
pub fn split(plan: &Plan, table: TableId, is_at_hand: &dyn Fn(Source) -> bool) -> Option<Split> {
    if !freshet_live::reads_once(plan, Source::Table(table)) {
        return None;
    }
    let mut whole = plan.clone();
    let mut above = &mut whole;
    loop {
        let side = side_of(above, table)?;
        if matches!(above.op, Op::Aggregate(_) | Op::TopN(_)) && is_linear(&above.inputs[side], table, is_at_hand) {
            let input = above.inputs[side].clone();
            let Split { part, whole: replacement } = match &above.op {
                Op::TopN(top) => of_top(top, input)?,
                Op::Aggregate(aggregate) => in_phases(aggregate, &input, &above.types)
                    .unwrap_or_else(|| by_counting(aggregate, input, &above.types)),
                _ => unreachable!("it is one of the two"),
            };
            *above = replacement;
            return Some(Split { part, whole });
        }
        above = &mut above.inputs[side];
    }
}

/// What a row of the table must pass to matter, unless that fails on it.
pub fn condition_on(plan: &Plan, table: TableId) -> Option<Expr> {
    let input = &plan.inputs[side_of(plan, table).filter(|_| freshet_live::reads_once(plan, Source::Table(table)))?];
    match &plan.op {
        Op::Filter(condition) if input.op == Op::Table(table) => Some(condition.clone()),
        _ => condition_on(input, table),
    }
}

/// The input that leads to the table.
fn side_of(plan: &Plan, table: TableId) -> Option<usize> {
    plan.inputs.iter().position(|input| input.op == Op::Table(table) || side_of(input, table).is_some())
}

/// Whether its result for all of the table's rows is the sum of those for any shares of them.
fn is_linear(plan: &Plan, table: TableId, is_at_hand: &dyn Fn(Source) -> bool) -> bool {
    let Some(side) = side_of(plan, table) else { return true };
    let is_itself = match &plan.op {
        Op::Filter(_) | Op::Project(_) | Op::Unnest(_) | Op::Series { .. } => true,
        Op::Join(join) => {
            (join.kind == JoinKind::Inner || side == 0 && join.kind != JoinKind::Full)
                && reads_only(&plan.inputs[1 - side], is_at_hand)
        }
        _ => false,
    };
    is_itself && is_linear(&plan.inputs[side], table, is_at_hand)
}

fn reads_only(plan: &Plan, is_at_hand: &dyn Fn(Source) -> bool) -> bool {
    match plan.op {
        Op::Table(id) => is_at_hand(Source::Table(id)),
        Op::Late(id) => is_at_hand(Source::Late(id)),
        Op::View(id) => is_at_hand(Source::View(id)),
        _ => plan.inputs.iter().all(|input| reads_only(input, is_at_hand)),
    }
}

fn step(op: Op, input: Plan, types: Vec<Type>) -> Plan {
    Plan { op, inputs: vec![input], types }
}

fn with_parts(own: Plan) -> Plan {
    let parts = Plan { op: Op::Table(PARTS), inputs: Vec::new(), types: own.types.clone() };
    Plan { op: Op::Union, types: own.types.clone(), inputs: vec![own, parts] }
}

fn project(exprs: Vec<Expr>, input: Plan) -> Plan {
    let types = exprs.iter().map(|expr| expr.ty).collect();
    step(Op::Project(exprs), input, types)
}

fn aggregated(group: Vec<Expr>, calls: Vec<AggregateCall>, input: Plan) -> Plan {
    let types = group.iter().map(|expr| expr.ty).chain(calls.iter().map(|call| call.ty)).collect();
    step(Op::Aggregate(Aggregate { group, calls }), input, types)
}

/// The grouping columns, where they come first in a row.
fn leading(group: &[Expr]) -> Vec<Expr> {
    group.iter().enumerate().map(|(at, expr)| Expr::column(at, expr.ty)).collect()
}

/// A row that is among the first of all is among the first of its share.
fn of_top(top: &TopN, input: Plan) -> Option<Split> {
    let first = TopN { offset: 0, limit: Some(top.limit?.checked_add(top.offset)?), ..top.clone() };
    let types = input.types.clone();
    let part = step(Op::TopN(first), input.clone(), types.clone());
    Some(Split { part, whole: step(Op::TopN(top.clone()), with_parts(input), types) })
}

/// Sums are passed on exactly, so no result depends on the shares.
fn in_phases(aggregate: &Aggregate, input: &Plan, types: &[Type]) -> Option<Split> {
    use AggregateFunction::*;
    let (mut stages, mut results) = (Stages::new([aggregate.group.len(); 2]), leading(&aggregate.group));
    for call in &aggregate.calls {
        results.push(match call.function {
            Count | Min | Max | BoolAnd | BoolOr => stages.add(call)?,
            _ => stages.add_exactly(call, Vec::new())?,
        });
    }
    let [first, second] = stages.calls;
    let phases =
        |(at, expr): (usize, &Expr)| by_time_bin(expr, at).unwrap_or((expr.clone(), Expr::column(at, expr.ty)));
    let (finer, group) = aggregate.group.iter().enumerate().map(phases).unzip();
    let part = aggregated(finer, first, input.clone());
    let whole = project(results, aggregated(group, second, with_parts(part.clone())));
    debug_assert_eq!(whole.types, types);
    Some(Split { part, whole })
}

/// A percentile or a `DISTINCT` needs all values. A part gives each combination of them once, with its count.
fn by_counting(aggregate: &Aggregate, input: Plan, types: &[Type]) -> Split {
    let mut calls = Aggregate { group: Vec::new(), calls: aggregate.calls.clone() };
    // An argument may fail for the rows that its call's filter leaves out, so it is still computed by the call.
    let read = Vec::from_iter(BTreeSet::from_iter(calls.exprs().flat_map(Expr::columns)));
    let place = |column| aggregate.group.len() + read.binary_search(&column).expect("it is read");
    calls.exprs_mut().for_each(|expr| expr.renumber(&place));
    let columns = read.iter().map(|column| Expr::column(*column, input.types[*column]));
    let part = project(aggregate.group.iter().cloned().chain(columns).collect(), input);
    let whole = aggregated(leading(&aggregate.group), calls.calls, with_parts(part.clone()));
    debug_assert_eq!(whole.types, types);
    Split { part, whole }
}
