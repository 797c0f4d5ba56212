//! Aggregates hopping windows by *panes*: each slide is aggregated once, and then the slides of each window are
//! combined.
//!
//! Otherwise, an hour that hops by the minute would have each row counted sixty times.

use freshet_plan::{Aggregate, AggregateCall, Expr, ExprKind, Function, Op, Plan};
use freshet_scalar::{Stages, is_tame};

use super::lower::{filter, project};
use crate::rel::exprs::{args, boolean, intern, is_not_null, reads_any, replace};

pub fn add_up_panes(mut plan: Plan) -> Plan {
    plan.inputs = plan.inputs.into_iter().map(add_up_panes).collect();
    by_panes(&plan).unwrap_or(plan)
}

fn by_panes(plan: &Plan) -> Option<Plan> {
    let Op::Aggregate(aggregate) = &plan.op else { return None };
    let (series, predicate) = match &plan.inputs[0].op {
        Op::Filter(predicate) => (&plan.inputs[0].inputs[0], Some(predicate)),
        _ => (&plan.inputs[0], None),
    };
    let Op::Series { start, stop: pane, step } = &series.op else { return None };
    let (rows, window) = (&series.inputs[0], series.types.len() - 1);
    let reads_window = |expr: &Expr| reads_any(expr, &[window].into());
    let is_binned = matches!(&pane.kind, ExprKind::Call(Function::Named(name), _) if name == "date_bin");
    if !is_binned
        || predicate.is_some() && !aggregate.exprs().all(is_tame)
        || aggregate.calls.iter().flat_map(AggregateCall::exprs).any(reads_window)
    {
        return None;
    }

    // The lower aggregate yields the pane, the other grouping columns, and then the calls. The series appends the
    // window's start.
    let mut group = vec![pane.clone()];
    for expr in aggregate.group.iter().filter(|expr| !reads_window(expr)) {
        intern(&mut group, expr.clone());
    }
    let mut stages = Stages::new([group.len(), aggregate.group.len()]);
    let results: Vec<Expr> = aggregate.calls.iter().map(|call| stages.add(call)).collect::<Option<_>>()?;
    let [below, above] = stages.calls;
    let over_panes = |expr: &Expr| {
        let mut is_whole = true;
        let lifted = replace(expr, &mut |part| {
            let at = group.iter().position(|known| known == part);
            let at = at.or((part.as_column() == Some(window)).then_some(group.len() + below.len()));
            is_whole &= at.is_some() || part.as_column().is_none();
            at.map(|at| Expr::column(at, part.ty))
        });
        is_whole.then_some(lifted)
    };
    let op = Op::Series { start: over_panes(start)?, stop: over_panes(pane)?, step: over_panes(step)? };
    let predicate = predicate.map_or(Some(boolean(true)), over_panes)?;
    let windows = Aggregate { group: aggregate.group.iter().map(over_panes).collect::<Option<_>>()?, calls: above };

    let panes = aggregated(filter(rows.clone(), is_not_null(args(pane)[1].clone())), Aggregate { group, calls: below });
    let series = Plan { op, types: [&panes.types[..], &[pane.ty]].concat(), inputs: vec![panes] };
    let groups = aggregate.group.iter().enumerate().map(|(at, expr)| Expr::column(at, expr.ty));
    Some(project(aggregated(filter(series, predicate), windows), groups.chain(results).collect()))
}

pub fn aggregated(input: Plan, aggregate: Aggregate) -> Plan {
    let types = aggregate.group.iter().map(|expr| expr.ty).chain(aggregate.calls.iter().map(|call| call.ty)).collect();
    Plan { op: Op::Aggregate(aggregate), inputs: vec![input], types }
}
