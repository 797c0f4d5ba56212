//! Finds a top-N by distance over a join, and has that join yield only the pairs that may be among the nearest.
//!
//! The top-N stays, and picks from those pairs as it would from all. Its partition may read only one side, since the first
//! pairs of several left rows are among the first of each.

use freshet_plan::{Counting, Expr, ExprKind, Function, JoinKey, JoinKind, Nearest, Op, Plan, Type};
use freshet_scalar::{can_fail, is_tame};

use super::lower::project;
use crate::rel::Ids;
use crate::rel::exprs::{args, is_over, null, reads_any, reads_only, replace};

const DISTANCES: [&str; 3] = ["<->", "st_distance", "st_distancesphere"];

pub fn find_nearest(mut plan: Plan) -> Plan {
    plan.inputs = plan.inputs.into_iter().map(find_nearest).collect();
    if let Op::TopN(top) = &plan.op
        && let (Some(limit @ 1..), Some(first)) = (top.limit, top.order.first())
        && !first.descending
        && !first.nulls_first
        && top.counting != Counting::DenseRanks
    {
        reduce(&mut plan.inputs[0], first.expr.clone(), top.partition.clone(), top.offset.saturating_add(limit));
    }
    plan
}

/// `distance` and `partition` are over the plan's columns.
fn reduce(plan: &mut Plan, distance: Expr, partition: Vec<Expr>, count: u64) {
    if let Op::Project(columns) = &plan.op {
        let below = |expr: &Expr| expr.substitute(&|at, _| columns[at].clone());
        return reduce(&mut plan.inputs[0], below(&distance), partition.iter().map(below).collect(), count);
    }
    let (Op::Join(join), ExprKind::Call(Function::Named(name), shapes)) = (&plan.op, &distance.kind) else { return };
    let (widths, total) = ([0, 1].map(|side| plan.inputs[side].types.len()), plan.types.len());
    // A spatial predicate already limits the pairs, and does so also where fewer rows pass it than are wanted.
    let is_spatial = freshet_bounds::spatial_sides(join, widths[0]).is_some();
    let is_distance = DISTANCES.contains(&name.as_str()) && shapes[2..].iter().all(|it| it.columns().is_empty());
    if join.kind != JoinKind::Inner || is_spatial || !is_distance {
        return;
    }
    let sides: [Ids; 2] = [(0..widths[0]).collect(), (widths[0]..total).collect()];
    let Some(asking) = (0..2).find(|side| partition.iter().all(|expr| reads_only(expr, &sides[*side]))) else { return };
    let of_side = |side: usize| {
        let shape = shapes[..2].iter().find(|shape| is_over(shape, &sides[side]))?;
        Some(shape.remap(&|at| at - side * widths[0]))
    };
    let (Some(left), Some(right)) = (of_side(asking), of_side(1 - asking)) else { return };

    // The asking side becomes the left one.
    let moved = |at: usize| (at + asking * widths[1]) % total;
    let turned = |key: &JoinKey| match asking {
        0 => key.clone(),
        _ => JoinKey { left: key.right.clone(), right: key.left.clone(), ..*key },
    };
    let (keys, condition) =
        (join.keys.iter().map(turned).collect(), join.condition.as_ref().map(|it| it.remap(&moved)));
    let columns = plan.types.iter().enumerate().map(|(at, ty)| Expr::column(moved(at), *ty)).collect();
    let mut inputs = std::mem::take(&mut plan.inputs);
    inputs.rotate_left(asking);
    let (op, types) =
        (Nearest { keys, shapes: [left, right], condition, count }, [&inputs[0].types[..], &inputs[1].types].concat());
    *plan = project(Plan { op: Op::Nearest(op.into()), inputs, types }, columns);
}

/// The expression without its spatial predicates and distances between an `outer` row and a row of its subquery.
///
/// Such a call fails only for a shape that is malformed or has another SRID. To defer that error, all pairs would have to be
/// tested, where the join itself tests only those that are near each other.
pub fn without_spatial_calls(expr: &Expr, outer: &Ids) -> Expr {
    replace(expr, &mut |part| {
        let (ExprKind::Call(Function::Named(name), _), [a, b, rest @ ..]) = (&part.kind, args(part)) else {
            return None;
        };
        let is_across = [(a, b), (b, a)].iter().any(|(own, other)| is_over(own, outer) && !reads_any(other, outer));
        let is_spatial =
            DISTANCES.contains(&name.as_str()) || freshet_bounds::SPATIAL_PREDICATES.contains(&name.as_str());
        let is_plain = a.ty.as_shape().is_some() && is_plain_shape(a) && is_plain_shape(b) && rest.iter().all(is_tame);
        (is_spatial && is_across && is_plain).then(|| null(part.ty))
    })
}

/// Whether it is a stored shape, or is made of numbers.
fn is_plain_shape(expr: &Expr) -> bool {
    match &expr.kind {
        ExprKind::Call(Function::Named(name), args)
            if ["st_point", "st_makepoint", "st_setsrid"].contains(&&**name) =>
        {
            args.iter().all(is_plain_shape)
        }
        ExprKind::Call(Function::Cast, args) if args[0].ty.as_shape().is_some() => is_plain_shape(&args[0]),
        _ if expr.ty == Type::Float8 => is_tame(expr),
        _ => !can_fail(expr),
    }
}
