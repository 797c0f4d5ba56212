//! Decides which joins keep their rows in the order of their boxes. Their state depends on it, so it must never change.
//!
//! A side has one order, and only an order by time lets it forget. So a join on a band of time keeps that.

use freshet_plan::{Expr, ExprKind, Function, Join, Type};

use crate::joins::Across;

/// Each is false for two shapes whose boxes do not meet, once one box has been widened by the third argument.
pub const SPATIAL_PREDICATES: [&str; 7] =
    ["&&", "st_intersects", "st_covers", "st_coveredby", "st_contains", "st_within", "st_dwithin"];

/// A predicate on two [keys](Surroundings::key), which the join's order tests by itself.
pub const BOXES_MEET: &str = "boxes meet";

/// `time < end`, where the right rows are periods of validity, and nothing else reads their `end`. It comes out as NULL.
///
/// A new version cuts a period short, which leaves the pairs of earlier times as they were. So a left row can be forgotten
/// once its time is behind the frontier of `end`.
pub const BEFORE_PERIOD_ENDS: &str = "before period ends";

/// The left side's time and the right side's column in a join's [`BEFORE_PERIOD_ENDS`].
pub fn period_end(join: &Join, width: usize) -> Option<(Expr, usize)> {
    join.condition.as_ref()?.conjuncts().into_iter().find_map(|conjunct| match &conjunct.kind {
        ExprKind::Call(Function::Named(name), args) if name == BEFORE_PERIOD_ENDS => {
            Some((args[0].clone(), args[1].as_column()?.checked_sub(width)?))
        }
        _ => None,
    })
}

/// One side's shape in a spatial join, over that side's columns.
pub struct Surroundings {
    /// For [`BOXES_MEET`], it is the key itself.
    pub shape: Expr,
    /// How far from it a match may be.
    pub reach: Option<Expr>,
}

impl Surroundings {
    /// What the side is ordered by.
    pub fn key(self) -> Expr {
        if self.shape.ty == Type::Uuid { self.shape } else { freshet_scalar::shapes::box_key(self.shape, self.reach) }
    }
}

/// The shapes of a join's first spatial predicate between its sides. `width` is the number of left columns.
pub fn spatial_sides(join: &Join, width: usize) -> Option<[Surroundings; 2]> {
    let conjuncts = join.condition.as_ref()?.conjuncts();
    let sides = conjuncts.iter().find_map(|conjunct| sides_of(conjunct, width))?;
    let is_time = |expr: &Expr| matches!(expr.ty, Type::Date | Type::Timestamp | Type::TimestampTz);
    let ranges = conjuncts.iter().filter_map(|it| Across::of(it, width)).filter(|it| is_time(&it.operands[0]));
    let bounded = [0, 1].map(|side| {
        let lower = ranges.clone().filter(|range| range.bounds_from_below(side));
        Vec::from_iter(lower.map(|range| range.operands.each_ref().map(Expr::columns)))
    });
    let is_band = bounded[0].iter().any(|columns| bounded[1].contains(columns));
    (!is_band && !join.keys.iter().any(|key| is_time(&key.left))).then_some(sides)
}

fn sides_of(conjunct: &Expr, width: usize) -> Option<[Surroundings; 2]> {
    let ExprKind::Call(Function::Named(name), args) = &conjunct.kind else { return None };
    let [a, b, rest @ ..] = &args[..] else { return None };
    // The boxes that `&&` compares for geographies lie in space, and are not those of the order.
    let is_ordered = a.ty.as_shape().is_some_and(|ty| name != "&&" || ty == Type::GEOMETRY);
    if name != BOXES_MEET && !(SPATIAL_PREDICATES.contains(&name.as_str()) && is_ordered) {
        return None;
    }
    let is_on = |expr: &Expr, side| expr.columns().iter().all(|column| usize::from(*column >= width) == side);
    let local = |expr: &Expr| expr.remap(&|column| column.checked_sub(width).unwrap_or(column));
    let shapes = [[a, b], [b, a]].into_iter().find(|[left, right]| is_on(left, 0) && is_on(right, 1))?;
    let mut sides = shapes.map(|shape| Surroundings { shape: local(shape), reach: None });
    if let Some(reach) = rest.first() {
        sides[[1, 0].into_iter().find(|side| is_on(reach, *side))?].reach = Some(local(reach));
    }
    Some(sides)
}
