//! *Periods of validity*, which are how the optimizer sees an as-of join, and the pass that turns them into its operator.
//!
//! Each row is given the time of its neighbour, and an outer row joins the one row whose period contains it. That takes only a
//! top-1, a window function and a join, so no other pass needs to know of as-of joins. Where those passes have left the shape
//! whole, [`find_as_of_joins`] makes one operator of it. Where they have not, it is still right.

use freshet_plan::{
    AsOf, Comparison, Expr, ExprKind, Function, Join, JoinKey, JoinKind, Op, Plan, SortKey, TopN, Type, Value,
    WindowCall,
};
use freshet_scalar::calendar::{DAY, YEAR_MAX};

use super::lower::{filter, identity, project};
use super::predicates::opposite;
use crate::rel::exprs::{
    and, args, as_across, ascending, boolean, coalesce, compare, if_else, is_not_null, is_null, not, null, or,
    reads_any,
};
use crate::rel::{Context, Ids, Rel, op_exprs};

/// These two bounds, in days since 1970, lie beyond every date and timestamp, even the infinite ones.
const BEFORE_ALL_DAYS: i64 = -1970 * 366;
const AFTER_ALL_DAYS: i64 = (YEAR_MAX + 1 - 1970) * 366;

/// Which row an outer row is to find: of those with its key whose `time` compares so with `bound`, the nearest.
pub struct Nearest<'a> {
    pub keys: Vec<Expr>,
    pub time: &'a Expr,
    pub comparison: Comparison,
    pub bound: &'a Expr,
    pub ties: Vec<SortKey>,
}

impl Nearest<'_> {
    /// The rows with their periods, and the condition that no nearer row would do. The comparison itself is left to the caller.
    pub fn periods(self, context: &Context, rows: Rel) -> (Rel, Expr) {
        let Self { keys, time, comparison, bound, ties } = self;
        let one_for_each_time = TopN::first([&keys[..], std::slice::from_ref(time)].concat(), ties);
        let rows = rows.filter(vec![is_not_null(time.clone())]).then(Op::TopN(one_for_each_time), Vec::new());
        let looks_back = matches!(comparison, Comparison::Lt | Comparison::LtEq);
        let neighbour = context.var(time.ty);
        let mut is_too_far = compare(neighbour.expr(), opposite(comparison), bound.clone());
        if beyond_all(time.ty, looks_back) == null(time.ty) {
            is_too_far = or(vec![is_null(neighbour.expr()), is_too_far]);
        }
        (
            rows.window(keys, vec![ascending(time.clone())], vec![(neighbour, neighbour_of(time, looks_back))]),
            is_too_far,
        )
    }
}

fn neighbour_of(time: &Expr, looks_back: bool) -> WindowCall {
    WindowCall::Shift {
        arg: time.clone(),
        offset: if looks_back { 1 } else { -1 },
        default: beyond_all(time.ty, looks_back),
    }
}

/// What stands for no neighbour. A value lets a general join probe a range, but only times have one to spare.
fn beyond_all(ty: Type, is_after: bool) -> Expr {
    let days = if is_after { AFTER_ALL_DAYS } else { BEFORE_ALL_DAYS };
    match ty {
        Type::Date => Expr::literal(Value::Int(days), ty),
        Type::Timestamp | Type::TimestampTz => Expr::literal(Value::Int(days * DAY), ty),
        _ => null(ty),
    }
}

pub fn find_as_of_joins(plan: Plan) -> Plan {
    let all = (0..plan.types.len()).collect();
    rewrite(plan, &all)
}

/// `needed` has at least the plan's columns that are read. The operator does not yield the neighbour's time.
fn rewrite(mut plan: Plan, needed: &Ids) -> Plan {
    let mut read = if matches!(plan.op, Op::Project(_) | Op::Aggregate(_)) { Ids::new() } else { needed.clone() };
    let width = plan.inputs.first().map_or(0, |input| input.types.len());
    match &plan.op {
        Op::Project(exprs) => read.extend(needed.range(..exprs.len()).flat_map(|at| exprs[*at].columns())),
        Op::Join(join) => read.extend(conditions(join, width).iter().flat_map(Expr::columns)),
        op => read.extend(op_exprs(op).into_iter().flat_map(Expr::columns)),
    }
    let stride = if matches!(plan.op, Op::Join(_)) { width } else { 0 };
    let of_input =
        |(at, input): (usize, Plan)| rewrite(input, &read.range(at * stride..).map(|it| it - at * stride).collect());
    plan.inputs = plan.inputs.into_iter().enumerate().map(of_input).collect();
    let Op::Join(join) = &plan.op else { return plan };
    let sides: &[usize] = match join.kind {
        JoinKind::Inner => &[1, 0],
        JoinKind::Full => &[],
        _ => &[1],
    };
    if let Some(as_of) = sides.iter().find_map(|side| as_of_join(&plan, join, *side, needed)) {
        return as_of;
    }
    if let Some(join) = with_period_end(&plan, join, needed).filter(|_| !sides.is_empty()) {
        plan.op = Op::Join(join);
    }
    plan
}

/// A spatial join with periods has no key to find one row by. So it stays a join, and is told which column is their end.
fn with_period_end(plan: &Plan, join: &Join, needed: &Ids) -> Option<Join> {
    let width = plan.inputs[0].types.len();
    freshet_bounds::spatial_sides(join, width)?;
    let (periods, columns, filters) = peel(&plan.inputs[1]);
    let Op::Window(window) = &periods.op else { return None };
    let (time, neighbour) = (&window.order.first()?.expr, Ids::from([periods.types.len() - 1]));
    let is_periods = window.order == [ascending(time.clone())] && window.calls == [neighbour_of(time, true)];
    if !is_periods || !matches!(time.ty, Type::Timestamp | Type::TimestampTz) {
        return None;
    }
    let start = width + columns.iter().position(|column| column == time)?;
    let [end] = Vec::from_iter((0..columns.len()).filter(|at| reads_any(&columns[*at], &neighbour)))[..] else {
        return None;
    };
    columns[end].as_column()?;

    let (outer, end) = ((0..width).collect(), width + end);
    let mut conjuncts = Vec::from_iter(join.condition.as_ref()?.conjuncts().into_iter().cloned());
    let compared = |conjunct: &Expr, wanted: Comparison, column: usize| {
        let (bound, comparison, other) = as_across(conjunct, &outer, &[column].into())?;
        (comparison == wanted && other.as_column().is_some() && !freshet_scalar::can_fail(bound)).then(|| bound.clone())
    };
    let bound = take(&mut conjuncts, |conjunct| compared(conjunct, Comparison::Lt, end))?;
    conjuncts.iter().find(|conjunct| compared(conjunct, Comparison::GtEq, start).as_ref() == Some(&bound))?;
    let is_read = needed.contains(&end) && end < plan.types.len()
        || conjuncts.iter().any(|conjunct| conjunct.columns().contains(&end))
        || join.keys.iter().any(|key| key.right.columns().contains(&(end - width)))
        || filters.iter().any(|filter| reads_any(filter, &neighbour));
    let name = Function::Named(freshet_bounds::BEFORE_PERIOD_ENDS.to_owned());
    conjuncts.push(Expr::call(name, vec![bound, Expr::column(end, time.ty)], Type::Bool));
    (!is_read).then(|| Join { condition: Expr::all(conjuncts), ..join.clone() })
}

/// A join's keys and other conjuncts, over its left columns and then its right ones.
fn conditions(join: &Join, width: usize) -> Vec<Expr> {
    let equal = |key: &JoinKey| {
        let function = if key.nulls_equal { Function::IsNotDistinctFrom } else { Function::Compare(Comparison::Eq) };
        Expr::call(function, vec![key.left.clone(), key.right.remap(&|at| at + width)], Type::Bool)
    };
    join.keys.iter().map(equal).chain(join.condition.iter().flat_map(Expr::conjuncts).cloned()).collect()
}

/// What is below a plan's filters and projections, with the plan's columns and conjuncts as expressions over that.
fn peel(plan: &Plan) -> (&Plan, Vec<Expr>, Vec<Expr>) {
    if !matches!(plan.op, Op::Filter(_) | Op::Project(_)) {
        return (plan, identity(&plan.types), Vec::new());
    }
    let (base, columns, mut conjuncts) = peel(&plan.inputs[0]);
    let exprs = op_exprs(&plan.op).into_iter().map(|expr| expr.substitute(&|at, _| columns[at].clone()));
    if let Op::Filter(_) = plan.op {
        conjuncts.extend(exprs);
        (base, columns, conjuncts)
    } else {
        (base, exprs.collect(), conjuncts)
    }
}

/// The same rows as a join that has periods on this side, by way of an [`Op::AsOf`].
fn as_of_join(plan: &Plan, join: &Join, side: usize, needed: &Ids) -> Option<Plan> {
    let is_peeled = |plan: &&Plan| matches!(plan.op, Op::Filter(_) | Op::Project(_));
    let periods = std::iter::successors(Some(&plan.inputs[side]), |it| it.inputs.first()).find(|it| !is_peeled(it))?;
    let (Op::Window(window), [Plan { op: Op::TopN(top), inputs: rows, .. }]) = (&periods.op, &periods.inputs[..])
    else {
        return None;
    };
    let time = &window.order.first()?.expr;
    let looks_back = [true, false].into_iter().find(|it| window.calls == [neighbour_of(time, *it)])?;
    let one_for_each_time =
        TopN::first([&window.partition[..], std::slice::from_ref(time)].concat(), top.order.clone());
    if window.order != [ascending(time.clone())] || *top != one_for_each_time {
        return None;
    }

    // From here on, expressions are over the outer columns, and then those of the periods.
    let (outer, (_, of_periods, filters)) = (&plan.inputs[1 - side], peel(&plan.inputs[side]));
    let (width, neighbour) = (outer.types.len(), outer.types.len() + periods.types.len() - 1);
    let (outer_ids, inner_ids): (Ids, Ids) = ((0..width).collect(), (width..=neighbour).collect());
    let shifted = |expr: &Expr| expr.remap(&|at| at + width);
    let mut sides = [identity(&outer.types), of_periods.iter().map(shifted).collect()];
    sides.rotate_left(1 - side);
    let mut columns = sides.concat();
    let over_both = |expr: &Expr| expr.substitute(&|at, _| columns[at].clone());
    let mut rest = Vec::from_iter(conditions(join, plan.inputs[0].types.len()).iter().map(over_both));

    let mut keys = Vec::new();
    for right in &window.partition {
        let (left, nulls_equal) = take(&mut rest, |it| {
            let key =
                crate::rel::exprs::as_key(it, &outer_ids, &inner_ids).filter(|key| *key.right == shifted(right))?;
            Some((key.left.clone(), key.nulls_equal))
        })?;
        keys.push(JoinKey { left, right: right.clone(), nulls_equal });
    }
    let (bound, comparison) = take(&mut rest, |conjunct| {
        let neighbour = Expr::column(neighbour, time.ty);
        let compared = match (&conjunct.kind, beyond_all(time.ty, looks_back) == null(time.ty)) {
            (_, false) => conjunct,
            (ExprKind::Call(Function::Or, both), true) if both.len() == 2 => {
                &args(conjunct)[1 - both.iter().position(|it| *it == is_null(neighbour.clone()))?]
            }
            _ => return None,
        };
        let (bound, comparison, other) = as_across(compared, &outer_ids, &inner_ids)?;
        let wanted = if looks_back { [Comparison::Lt, Comparison::LtEq] } else { [Comparison::Gt, Comparison::GtEq] };
        (*other == neighbour && wanted.contains(&comparison)).then(|| (bound.clone(), opposite(comparison)))
    })?;
    take(&mut rest, |it| {
        (as_across(it, &outer_ids, &inner_ids)? == (&bound, comparison, &shifted(time))).then_some(())
    })?;
    rest.extend(filters.iter().map(shifted));
    columns.truncate(plan.types.len());
    if rest
        .iter()
        .chain(needed.range(..columns.len()).map(|at| &columns[*at]))
        .any(|it| reads_any(it, &[neighbour].into()))
    {
        return None;
    }

    // The inner row's own time takes the place of its neighbour's. It is NULL only where nothing has matched.
    let inner = project(rows[0].clone(), [identity(&rows[0].types), vec![time.clone()]].concat());
    let inner_time = if time.as_column().is_some() { time.clone() } else { Expr::column(neighbour - width, time.ty) };
    let has_rest = !rest.is_empty();
    let is_match = and([vec![is_not_null(shifted(&inner_time))], rest].concat());
    let op = Op::AsOf(AsOf { keys, times: [bound, inner_time], comparison, ties: top.order.clone() }.into());
    let joined = Plan { op, types: [&outer.types[..], &inner.types].concat(), inputs: vec![outer.clone(), inner] };
    let kept = match join.kind {
        JoinKind::Left => {
            for column in columns[width..].iter_mut().filter(|it| has_rest || it.as_column().is_none()) {
                *column = if_else(is_match.clone(), column.clone(), null(column.ty));
            }
            joined
        }
        JoinKind::Anti => filter(joined, not(coalesce(is_match, boolean(false)))),
        _ => filter(joined, is_match),
    };
    Some(project(kept, columns))
}

/// Removes the first conjunct of which `recognize` makes something, and returns that.
fn take<T>(conjuncts: &mut Vec<Expr>, recognize: impl Fn(&Expr) -> Option<T>) -> Option<T> {
    let (at, found) = conjuncts.iter().enumerate().find_map(|(at, conjunct)| Some((at, recognize(conjunct)?)))?;
    conjuncts.remove(at);
    Some(found)
}
