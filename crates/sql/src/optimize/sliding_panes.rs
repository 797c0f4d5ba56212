//! Aggregates a sliding window by *panes*, if its bounds move in whole steps, as `date_trunc('minute', now()) - '1 day'` does.
//!
//! All rows of one step enter and leave the window together. So they are aggregated first, and the window keeps only those sums.
//! A bound that moves with every epoch has no such steps, and an exact answer then needs each row's own time.

use freshet_bounds::Frontiers;
use freshet_plan::{Aggregate, Catalog, Comparison, Expr, ExprKind, Function, Join, JoinKind, Op, Plan, Type, Value};
use freshet_scalar::calendar::{DAY, MINUTE, SECOND};
use freshet_scalar::{Stages, can_fail, can_overflow};

use super::lower::project;
use super::panes::aggregated;
use crate::rel::exprs::{as_across, as_literal, compare, intern, or_null};

pub fn slide_by_panes(catalog: &Catalog, mut plan: Plan) -> Plan {
    plan.inputs = plan.inputs.into_iter().map(|input| slide_by_panes(catalog, input)).collect();
    by_panes(catalog, &plan).unwrap_or(plan)
}

fn by_panes(catalog: &Catalog, plan: &Plan) -> Option<Plan> {
    let (Op::Aggregate(aggregate), [Plan { op: Op::Join(join), inputs, .. }]) = (&plan.op, &plan.inputs[..]) else {
        return None;
    };
    let [rows, clock @ Plan { op: Op::Project(bounds), .. }] = &inputs[..] else { return None };
    // The panes also have rows that are not in the window, which must not fail the view.
    if join.kind != JoinKind::Semi
        || !join.keys.is_empty()
        || clock.inputs[0].op != Op::Now
        || aggregate.exprs().any(can_fail)
        || !is_infallible_scan(rows)
    {
        return None;
    }
    let width = rows.types.len();
    let (left, right) = ((0..width).collect(), (width..width + bounds.len()).collect());
    let comparisons = join.condition.as_ref()?.conjuncts().into_iter().map(|conjunct| {
        let (time, comparison, bound) = as_across(conjunct, &left, &right)?;
        let at = bound.as_column()? - width;
        Some((pane(time, comparison, &bounds[at])?, comparison, at))
    });
    let comparisons: Vec<_> = comparisons.collect::<Option<_>>()?;
    let pane = &comparisons[0].0;
    let has_start = comparisons.iter().any(|(_, it, _)| matches!(it, Comparison::Gt | Comparison::GtEq));
    // Without a watermark the panes would be kept for ever, where the rows are forgotten as they leave the window.
    Frontiers::of_plan(catalog, rows)
        .of_expr(pane)
        .filter(|_| has_start && comparisons.iter().all(|it| it.0 == *pane))?;

    let mut group = vec![pane.clone()];
    let regroup = |expr: &Expr| Expr::column(intern(&mut group, expr.clone()), expr.ty);
    let upper_group = Vec::from_iter(aggregate.group.iter().map(regroup));
    let mut stages = Stages::new([group.len(), upper_group.len()]);
    let split = |call| if can_overflow(call) { stages.add_exactly(call, Vec::new()) } else { stages.add(call) };
    let results: Vec<Expr> = aggregate.calls.iter().map(split).collect::<Option<_>>()?;
    let [below, above] = stages.calls;

    let panes = aggregated(rows.clone(), Aggregate { group, calls: below });
    let over_panes = |(_, comparison, at): &(Expr, Comparison, usize)| {
        compare(Expr::column(0, pane.ty), *comparison, Expr::column(panes.types.len() + at, pane.ty))
    };
    let op = Op::Join(Join { condition: Expr::all(comparisons.iter().map(over_panes).collect()), ..join.clone() });
    let window = Plan { op, types: panes.types.clone(), inputs: vec![panes, clock.clone()] };
    let groups = aggregate.group.iter().enumerate().map(|(at, expr)| Expr::column(at, expr.ty));
    Some(project(aggregated(window, Aggregate { group: upper_group, calls: above }), groups.chain(results).collect()))
}

fn is_infallible_scan(plan: &Plan) -> bool {
    let is_infallible = match &plan.op {
        Op::Filter(condition) => !can_fail(condition),
        Op::Project(exprs) => !exprs.iter().any(can_fail),
        op => matches!(op, Op::Table(_) | Op::View(_) | Op::Union),
    };
    is_infallible && plan.inputs.iter().all(is_infallible_scan)
}

/// The start of a time's pane, which compares with every value of the bound as the time itself does.
fn pane(time: &Expr, comparison: Comparison, bound: &Expr) -> Option<Expr> {
    let step = step_micros(bound).filter(|_| time.ty != Type::Date)?;
    // A time is after a bound if it is at least a microsecond later.
    let is_after = match comparison {
        Comparison::Gt | Comparison::LtEq => true,
        Comparison::GtEq | Comparison::Lt => false,
        // These tell one time of a pane from its others.
        Comparison::Eq | Comparison::NotEq => return None,
    };
    let origin = freshet_bounds::value_at(bound, 0)?.rem_euclid(step) + i64::from(is_after);
    let stride = Expr::literal(Value::Interval { months: 0, days: 0, micros: step }, Type::Interval);
    let args = vec![stride, time.clone(), Expr::literal(Value::Int(origin), time.ty)];
    Some(or_null(freshet_scalar::resolve("date_bin", args).ok()?))
}

/// A length of which all differences between the values of this function of `now()` are multiples.
fn step_micros(bound: &Expr) -> Option<i64> {
    let ExprKind::Call(function, args) = &bound.kind else { return None };
    freshet_bounds::rises_with(bound)?;
    match (function, as_literal(&args[0])) {
        (Function::Cast, _) if bound.ty == Type::Date => Some(DAY),
        (Function::Cast | Function::Add | Function::Subtract, None) => step_micros(&args[0]),
        (Function::Named(name), Some(&Value::Interval { months: 0, days, micros })) if name == "date_bin" => {
            i64::from(days).checked_mul(DAY)?.checked_add(micros).filter(|step| *step > 0)
        }
        (Function::Named(name), Some(Value::Text(unit))) if name == "date_trunc" && args.len() == 2 => {
            [("second", SECOND), ("minute", MINUTE), ("hour", 60 * MINUTE), ("day", DAY)]
                .iter()
                .find(|it| it.0 == unit)
                .map(|it| it.1)
        }
        _ => None,
    }
}
