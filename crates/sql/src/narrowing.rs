//! Puts what is known only when a finished plan is run into it as conditions, where a key, an index or a range can serve them.

use std::collections::BTreeSet;

use freshet_plan::{Comparison, Expr, ExprKind, Function, Join, JoinKind, Op, Plan, Type, Value};
use freshet_protocol::Timestamp;
use freshet_protocol::results::Source;
use freshet_scalar::{can_fail, fold};

/// The plan of a query that is run once, at this time. Its joins with `now()` become filters and projections.
pub fn at_time(plan: &Plan, now: Timestamp) -> Plan {
    let inputs = plan.inputs.iter().map(|input| at_time(input, now)).collect();
    let mut plan = Plan { op: plan.op.clone(), inputs, types: plan.types.clone() };
    let Op::Join(join) = &plan.op else { return plan };
    let Some(row) = only_row(&plan.inputs[1], now) else { return plan };
    let width = plan.inputs[0].types.len();
    let known = |expr: &Expr| {
        fold(
            expr.substitute(&|at, ty| at.checked_sub(width).map_or_else(|| Expr::column(at, ty), |at| row[at].clone())),
        )
    };
    let keys = join.keys.iter().map(|key| {
        let function = if key.nulls_equal { Function::IsNotDistinctFrom } else { Function::Compare(Comparison::Eq) };
        Expr::call(function, vec![key.left.clone(), key.right.remap(&|at| width + at)], Type::Bool)
    });
    let condition = Expr::all(keys.chain(join.condition.clone()).collect()).map(|it| known(&it));
    let kind = join.kind;
    let is_filter = match &condition {
        Some(condition) => matches!(kind, JoinKind::Inner | JoinKind::Semi) && !can_fail(condition),
        None => matches!(kind, JoinKind::Inner | JoinKind::Semi | JoinKind::Left),
    };
    if !is_filter {
        return plan;
    }
    let mut left = plan.inputs.swap_remove(0);
    condition.iter().flat_map(Expr::conjuncts).for_each(|conjunct| narrow(&mut left, conjunct.clone()));
    if kind == JoinKind::Semi {
        return left;
    }
    let own = left.types.iter().enumerate().map(|(at, ty)| Expr::column(at, *ty));
    Plan { op: Op::Project(own.chain(row).collect()), inputs: vec![left], types: plan.types }
}

/// The constants in a plan's one row, if it is computed from the time alone, and that does not fail.
fn only_row(plan: &Plan, now: Timestamp) -> Option<Vec<Expr>> {
    match &plan.op {
        Op::Now => Some(vec![Expr::literal(Value::Int(now.0), Type::TimestampTz)]),
        Op::Project(exprs) => {
            let input = only_row(&plan.inputs[0], now)?;
            let values = exprs.iter().map(|expr| fold(expr.substitute(&|at, _| input[at].clone())));
            values.map(|value| matches!(value.kind, ExprKind::Literal(_)).then_some(value)).collect()
        }
        _ => None,
    }
}

pub(crate) fn source_of(plan: &Plan) -> Option<Source> {
    match plan.op {
        Op::Table(id) => Some(Source::Table(id)),
        Op::View(id) => Some(Source::View(id)),
        _ => None,
    }
}

pub(crate) fn sources_of(plan: &Plan) -> BTreeSet<Source> {
    plan.inputs.iter().flat_map(sources_of).chain(source_of(plan)).collect()
}

/// Adds a condition that can't fail, as far down as it can go. Right above a relation, a key or an index can serve it.
pub(crate) fn narrow(plan: &mut Plan, test: Expr) {
    let width = plan.inputs.first().map_or(0, |left| left.types.len());
    match &mut plan.op {
        Op::Filter(condition) if source_of(&plan.inputs[0]).is_some() => {
            let conjuncts = [test].into_iter().chain(condition.conjuncts().into_iter().cloned());
            *condition = Expr::all(conjuncts.collect()).expect("it has conjuncts");
        }
        Op::Filter(_) => narrow(&mut plan.inputs[0], test),
        Op::Project(exprs) if test.columns().iter().all(|column| !can_fail(&exprs[*column])) => {
            narrow(&mut plan.inputs[0], test.substitute(&|column, _| exprs[column].clone()));
        }
        Op::Join(join)
            if join.kind != JoinKind::Full
                && test.columns().iter().all(|column| *column < width)
                && (join.kind != JoinKind::Inner || !sources_of(&plan.inputs[0]).is_empty()) =>
        {
            narrow(&mut plan.inputs[0], test);
        }
        Op::Join(Join { kind: JoinKind::Inner, .. }) if test.columns().iter().all(|column| *column >= width) => {
            narrow(&mut plan.inputs[1], test.remap(&|column| column - width));
        }
        _ => {
            let filter = Plan { op: Op::Filter(test), inputs: Vec::new(), types: plan.types.clone() };
            let input = std::mem::replace(plan, filter);
            plan.inputs.push(input);
        }
    }
}
