//! Rewrites a join of rows with their own group's maximum or minimum, which finds the rows that reach it, as a top-1
//! with ties.
//!
//! The join would store every row, whereas the top-N of an append-only input stores only the best. This pass runs on
//! the lowered plan, where two ways of writing the same input compare as equal.

use freshet_plan::{
    AggregateFunction, Comparison, Counting, Expr, ExprKind, Function, Join, JoinKind, Op, Plan, SortKey, TopN,
};

use super::lower::{filter, identity, project};
use crate::rel::exprs::{and, compare, is_not_null, same};

pub fn find_peaks(mut plan: Plan) -> Plan {
    plan.inputs = plan.inputs.into_iter().map(find_peaks).collect();
    let found = match &plan.op {
        Op::Project(exprs) => return project(plan.inputs.remove(0), exprs.clone()),
        Op::Join(join @ Join { kind: JoinKind::Semi, .. }) => peaks(&plan, join, 0),
        Op::Join(join @ Join { kind: JoinKind::Inner, .. }) => peaks(&plan, join, 0).or_else(|| peaks(&plan, join, 1)),
        _ => None,
    };
    found.unwrap_or(plan)
}

/// The rewritten join, if it has this shape. `side` is the input with the rows, and the other is the aggregate.
fn peaks(plan: &Plan, join: &Join, side: usize) -> Option<Plan> {
    let (rows, extremes) = (&plan.inputs[side], &plan.inputs[1 - side]);
    let Op::Aggregate(aggregate) = &extremes.op else { return None };
    let [call] = &aggregate.calls[..] else { return None };
    let (value, descending) = match (&call.function, &call.arg, &call.filter) {
        (AggregateFunction::Max, Some(value), None) => (value, true),
        (AggregateFunction::Min, Some(value), None) => (value, false),
        _ => return None,
    };
    let ((base, wanted), (other_base, mut ranked)) = (unfiltered(rows), unfiltered(&extremes.inputs[0]));
    // A row's own value can replace the aggregate's only if equal values have a single representation.
    let are_exact = extremes.types.iter().all(|ty| ty.has_one_form());
    if base != other_base || join.kind == JoinKind::Inner && !are_exact {
        return None;
    }

    // Each of the aggregate's columns must be matched with the expression that it was made from.
    let width = plan.inputs[0].types.len();
    let (of_rows, of_extremes) = if side == 0 { (0, width) } else { (width, 0) };
    let mut on = conjuncts_of(join, width);
    let own: Vec<Expr> = aggregate.group.iter().chain([value]).cloned().collect();
    let mut present = Vec::new();
    for (at, expr) in own.iter().enumerate() {
        let pair = [expr.remap(&|column| column + of_rows), Expr::column(of_extremes + at, expr.ty)];
        let reaches =
            (at == aggregate.group.len()).then_some(if descending { Comparison::GtEq } else { Comparison::LtEq });
        let matched = on.remove(on.iter().position(|conjunct| is_match(conjunct, &pair, reaches))?);
        if !matches!(matched.kind, ExprKind::Call(Function::IsNotDistinctFrom, _)) {
            present.push(is_not_null(expr.clone()));
        }
    }
    if !ranked.iter().all(|conjunct| wanted.contains(conjunct) || present.contains(conjunct)) {
        return None;
    }

    let mut wanted: Vec<Expr> = wanted.into_iter().filter(|conjunct| !ranked.contains(conjunct)).collect();
    ranked.extend(present);
    let order = vec![SortKey { expr: value.clone(), descending, nulls_first: false }];
    let op = Op::TopN(TopN { counting: Counting::Ranks, ..TopN::first(aggregate.group.clone(), order) });
    let top = Plan { op, types: base.types.clone(), inputs: vec![filter(base.clone(), and(ranked))] };
    let mut columns = [identity(&base.types), own];
    columns.rotate_left(side);
    let mut columns = columns.concat();
    wanted.extend(on.iter().map(|conjunct| conjunct.substitute(&|at, _| columns[at].clone())));
    columns.truncate(plan.types.len());
    Some(project(filter(top, and(wanted)), columns))
}

fn unfiltered(plan: &Plan) -> (&Plan, Vec<Expr>) {
    match &plan.op {
        Op::Filter(predicate) => (&plan.inputs[0], predicate.conjuncts().into_iter().cloned().collect()),
        _ => (plan, Vec::new()),
    }
}

/// The keys and the condition, over the left columns and then the right ones.
fn conjuncts_of(join: &Join, width: usize) -> Vec<Expr> {
    let keys = join.keys.iter().map(|key| {
        let (left, right) = (key.left.clone(), key.right.remap(&|at| at + width));
        if key.nulls_equal { same(left, right) } else { compare(left, Comparison::Eq, right) }
    });
    keys.chain(join.condition.iter().flat_map(Expr::conjuncts).cloned()).collect()
}

/// Whether the conjunct matches a row's expression with the aggregate's column. A grouping column may use either kind
/// of equality. The extreme may use `=`, or the comparison `reaches`.
fn is_match(conjunct: &Expr, [own, aggregated]: &[Expr; 2], reaches: Option<Comparison>) -> bool {
    let ExprKind::Call(function, sides) = &conjunct.kind else { return false };
    let [first, second] = &sides[..] else { return false };
    let (forwards, backwards) = ((first, second) == (own, aggregated), (second, first) == (own, aggregated));
    match function {
        Function::Compare(Comparison::Eq) => forwards || backwards,
        Function::Compare(other) => {
            forwards && Some(*other) == reaches || backwards && Some(other.flipped()) == reaches
        }
        Function::IsNotDistinctFrom => (forwards || backwards) && reaches.is_none(),
        _ => false,
    }
}
