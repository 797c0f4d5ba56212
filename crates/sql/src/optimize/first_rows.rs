//! Limit pushdown: where only the first rows are wanted, the others are dropped early.
//!
//! One new row can change the rank of all rows behind it, and a new total changes every row's share of it. So windows,
//! and joins with frequently changing values, are given only the rows that a limit above them can pass.

use freshet_plan::{
    Comparison, Counting, Expr, ExprKind, Function, JoinKind, Op, SortKey, TopN, Value, Window, WindowCall,
};

use super::push_down::inline;
use crate::rel::exprs::{as_literal, bigint, reads_only};
use crate::rel::{Context, Rel, Var};

pub fn sink_limits(context: &Context, mut rel: Rel) -> Rel {
    if let Op::TopN(top @ TopN { limit: Some(_), .. }) = &rel.op
        && sink(context, top, &mut rel.inputs[0])
    {
        rel = rel.into_input();
    }
    rel.map_inputs(|input| sink_limits(context, input))
}

/// Pushes a top-N into `rel`. Returns whether `rel` now does all that the top-N would, so that it can be removed.
fn sink(context: &Context, top: &TopN, rel: &mut Rel) -> bool {
    let reads_only_input = |rel: &Rel| {
        let columns = rel.inputs[0].ids();
        top.partition.iter().chain(top.order.iter().map(|key| &key.expr)).all(|expr| reads_only(expr, &columns))
    };
    match &rel.op {
        Op::Project(_) => below_projection(top, rel).is_some_and(|top| sink(context, &top, &mut rel.inputs[0])),
        Op::Join(_) if adds_moving_columns(context, rel) && reads_only_input(rel) => {
            rel.inputs[0].update(|left| left.then(Op::TopN(top.clone()), Vec::new()));
            true
        }
        Op::Window(window) => {
            if let Some(enough) = enough_rows(top, window, &rel.defines) {
                limit_input(rel, enough);
            }
            false
        }
        _ => false,
    }
}

/// A top-N of a projection's rows, as one of its input's.
pub fn below_projection(top: &TopN, projection: &Rel) -> Option<TopN> {
    let Op::Project(definitions) = &projection.op else { return None };
    let mut top = top.clone();
    for expr in top.partition.iter_mut().chain(top.order.iter_mut().map(|key| &mut key.expr)) {
        *expr = inline(expr, &projection.defines, definitions)?;
    }
    Some(top)
}

/// Whether this is a left join that yields each left row once.
pub fn is_left_lookup(context: &Context, join: &Rel) -> bool {
    join.join_kind() == Some(JoinKind::Left)
        && join.inputs[1].dependencies(context).assume(&join.conjuncts()).is_key(join.inputs[0].ids())
}

/// Whether a join yields each left row once, and adds columns from an aggregate or a single row. A lookup in a table
/// does not count, since views share those.
fn adds_moving_columns(context: &Context, join: &Rel) -> bool {
    let right = &join.inputs[1];
    match join.join_kind() {
        Some(JoinKind::Inner) => join.is_product() && right.has_exactly_one_row(),
        _ => right.is_computed() && is_left_lookup(context, join),
    }
}

/// A top-N to put below a window, which keeps every row that `top` above the window can yield. There is one only if
/// both have the same partitions and their orders begin alike.
fn enough_rows(top: &TopN, window: &Window, calls: &[Var]) -> Option<TopN> {
    let is_same_partition = [(&top.partition, &window.partition), (&window.partition, &top.partition)]
        .iter()
        .all(|(these, those)| these.iter().all(|expr| those.contains(expr)));
    if !is_same_partition || !window.calls.iter().all(WindowCall::looks_only_back) {
        return None;
    }
    let first = top.order.first().filter(|key| !key.descending).map(|key| &key.expr);
    let is_by_rank =
        window.calls.iter().zip(calls).any(|(call, var)| counting(call).is_some() && first == Some(&var.expr()));
    let common = window.order.iter().zip(&top.order).take_while(|(ours, theirs)| ours == theirs);
    let order: Vec<SortKey> =
        if is_by_rank { window.order.clone() } else { common.map(|(key, _)| key.clone()).collect() };
    let counting = if top.counting == Counting::DenseRanks { Counting::DenseRanks } else { Counting::Ranks };
    let limit = top.limit.map(|limit| limit.saturating_add(top.offset));
    (!order.is_empty()).then(|| TopN { partition: window.partition.clone(), order, offset: 0, limit, counting })
}

/// Puts a top-N under a window whose row numbers or ranks are bounded, and returns the predicates that are still needed.
pub fn limit_row_numbers(rel: &mut Rel, mut predicates: Vec<Expr>) -> Vec<Expr> {
    let Op::Window(window) = &rel.op else { unreachable!("called for windows") };
    let bounded = window.calls.iter().zip(&rel.defines).find_map(|(call, number)| {
        let limit = predicates.iter().filter_map(|predicate| upper_bound(predicate, *number)).min()?.0;
        Some((counting(call)?, *number, limit))
    });
    let Some((mut counting, number, limit)) = bounded.filter(|_| window.calls.iter().all(WindowCall::looks_only_back))
    else {
        return predicates;
    };
    let is_only_call = window.calls.len() == 1;
    if is_only_call {
        predicates.retain(|predicate| !upper_bound(predicate, number).is_some_and(|(_, is_all)| is_all));
    } else if counting == Counting::Rows {
        // The other calls may read the last row's peers.
        counting = Counting::Ranks;
    }
    let ties = window.ties.iter().filter(|_| counting == Counting::Rows);
    let first = TopN::first(window.partition.clone(), window.order.iter().chain(ties).cloned().collect());
    limit_input(rel, TopN { limit: Some(limit), counting, ..first });
    if is_only_call && limit == 1 {
        rel.op = Op::Project(vec![bigint(1)]);
    }
    predicates
}

fn limit_input(window: &mut Rel, top: TopN) {
    let top = Op::TopN(top);
    if window.inputs[0].op != top {
        window.inputs[0].update(|input| input.then(top, Vec::new()));
    }
}

fn counting(call: &WindowCall) -> Option<Counting> {
    match call {
        WindowCall::RowNumber => Some(Counting::Rows),
        WindowCall::Rank => Some(Counting::Ranks),
        WindowCall::DenseRank => Some(Counting::DenseRanks),
        _ => None,
    }
}

/// The greatest row number that the predicate lets pass, and whether it lets all smaller ones pass.
fn upper_bound(predicate: &Expr, number: Var) -> Option<(u64, bool)> {
    let ExprKind::Call(function, operands) = &predicate.kind else { return None };
    let (_, bounds) = operands.split_first().filter(|(first, _)| **first == number.expr())?;
    let as_number = |bound| if let &Value::Int(bound) = as_literal(bound)? { u64::try_from(bound).ok() } else { None };
    let bound = bounds.iter().map(as_number).collect::<Option<Vec<_>>>()?.into_iter().max()?;
    match function {
        Function::Compare(Comparison::Lt) => Some((bound.saturating_sub(1), true)),
        Function::Compare(Comparison::LtEq) => Some((bound, true)),
        Function::Compare(Comparison::Eq) | Function::In => Some((bound, bound == 1)),
        _ => None,
    }
}
