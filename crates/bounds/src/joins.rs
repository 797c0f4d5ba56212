//! The frontiers of a join. Its output changes only where a row has just come or gone, or has met a change of the other side.

use freshet_plan::{AsOf, Comparison, Expr, ExprKind, Frontier, Function, Join, JoinKind};

use crate::Frontiers;
use crate::monotonic::{least, solve};

/// A comparison of something on the left with something on the right, each over its own side's columns.
pub(crate) struct Across {
    pub operands: [Expr; 2],
    comparison: Comparison,
}

impl Across {
    /// `width` is the number of left columns.
    pub fn of(conjunct: &Expr, width: usize) -> Option<Self> {
        let ExprKind::Call(Function::Compare(comparison), args) = &conjunct.kind else { return None };
        let is_on = |expr: &Expr, left| expr.columns().iter().all(|column| (*column < width) == left);
        let (left, right, comparison) = if is_on(&args[0], true) && is_on(&args[1], false) {
            (&args[0], &args[1], *comparison)
        } else if is_on(&args[0], false) && is_on(&args[1], true) {
            (&args[1], &args[0], comparison.flipped())
        } else {
            return None;
        };
        Some(Self { operands: [left.clone(), right.remap(&|column| column - width)], comparison })
    }

    pub fn bounds_from_below(&self, side: usize) -> bool {
        let comparison = if side == 0 { self.comparison } else { self.comparison.flipped() };
        matches!(comparison, Comparison::Eq | Comparison::Gt | Comparison::GtEq)
    }
}

/// Whether it can be NULL although its column is not.
pub(crate) fn hides_errors(expr: &Expr) -> bool {
    let ExprKind::Call(function, args) = &expr.kind else {
        return expr.kind == ExprKind::Literal(freshet_plan::Value::Null);
    };
    *function == Function::OrNull || args.iter().any(hides_errors)
}

/// Expressions over one side, each with a frontier below which no change of the other side can match a row.
pub(crate) fn horizons(join: &Join, side: usize, other: &Frontiers, width: usize) -> Vec<(Expr, Frontier)> {
    if other.columns.is_empty() {
        return Vec::new();
    }
    let keys = join
        .keys
        .iter()
        .map(|key| Across { operands: [key.left.clone(), key.right.clone()], comparison: Comparison::Eq });
    let ranges = join.condition.iter().flat_map(Expr::conjuncts).filter_map(|conjunct| Across::of(conjunct, width));
    // A period's end bounds the left time from below too, as far as changes go.
    let period = crate::period_end(join, width).map(|(time, end)| {
        let end = Expr::column(end, time.ty);
        Across { operands: [time, end], comparison: Comparison::Eq }
    });
    let lower = ranges.chain(keys).chain(period).filter(|across| across.bounds_from_below(side));
    lower.filter_map(|it| Some((it.operands[side].clone(), other.of_expr(&it.operands[1 - side])?))).collect()
}

/// As one of the left side's [`horizons`], for a condition such as `due < now()`. Time passes only the rows between its old
/// and its new value, although it matches all earlier ones too.
pub(crate) fn crossing(join: &Join, right: &Frontiers, width: usize) -> Option<(Expr, Frontier)> {
    if !right.is_clock || !join.keys.is_empty() || !matches!(join.kind, JoinKind::Semi | JoinKind::Anti) {
        return None;
    }
    let pivot = |conjunct| {
        let Across { operands: [term, bound], .. } = Across::of(conjunct, width)?;
        let (column, frontier) = solve(&term, right.of_expr(&bound)?)?;
        Some((Expr::column(column, term.ty), frontier))
    };
    let mut pivots = join.condition.as_ref()?.conjuncts().into_iter().map(pivot);
    let (term, first) = pivots.next()??;
    let all = pivots.try_fold(first, |all, pivot| least(&all, &pivot.filter(|(other, _)| *other == term)?.1))?;
    Some((term, all))
}

pub(crate) fn frontiers(join: &Join, inputs: [&Frontiers; 2], width: usize) -> Frontiers {
    let sides = if matches!(join.kind, JoinKind::Semi | JoinKind::Anti) { 1 } else { 2 };
    let mut output = Frontiers::default();
    for side in (0..sides).filter(|side| !inputs[*side].columns.is_empty()) {
        let horizons =
            horizons(join, side, inputs[1 - side], width).into_iter().chain(crossing(join, inputs[1], width));
        // A NULL may come at any time, and may then match a row of any age for which the key has failed.
        let horizons = horizons.filter(|(expr, _)| !hides_errors(expr) || join.keys.iter().all(|key| !key.nulls_equal));
        for (column, met) in horizons.filter_map(|(expr, horizon)| solve(&expr, horizon)) {
            if let Some(frontier) = inputs[side].columns.get(&column).and_then(|own| least(own, &met)) {
                output.columns.entry(side * width + column).or_insert(frontier);
            }
        }
    }
    output
}

/// The frontier of the left side's time. A change of the right side reaches only the left rows from its own time on.
pub(crate) fn as_of_frontier(join: &AsOf, [left, right]: [&Frontiers; 2]) -> Option<(usize, Frontier)> {
    let (column, met) = solve(&join.times[0], right.of_expr(&join.times[1]).filter(|_| join.looks_back())?)?;
    Some((column, least(left.columns.get(&column)?, &met)?))
}
