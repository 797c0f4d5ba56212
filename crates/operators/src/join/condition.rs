//! What a join's condition says beyond true or false: which rows can never match, how to order each side so that a
//! row's matches lie in a range, and between which values the outcome changes when a right row is updated.
//!
//! Whether a pair matches or fails must not depend on which of its rows came first. So a probe may skip a pair only if
//! a conjunct is false for it, and rows whose compared values are NULL are turned away before they meet any.

use freshet_bounds::BOXES_MEET;
use freshet_plan::{Comparison, Expr, ExprKind, Function, Join, JoinKey, Type, Value};
use freshet_scalar::{can_fail, is_tame};

use super::{LEFT, RIGHT};

#[derive(Default)]
pub struct Condition {
    /// For each side, over its columns: what a row must satisfy to match at all.
    pub gates: [Vec<Expr>; 2],
    /// Over the left columns and then the right ones: what is left to test for each pair.
    pub rest: Option<Expr>,
    pub orders: [Option<Order>; 2],
    /// Present if the left side is ordered by something that the right side is compared with.
    pub crossing: Option<Crossing>,
    /// Whether both orders are [by boxes](super::spatial).
    pub is_spatial: bool,
}

/// How one side's rows are sorted under each key.
pub struct Order {
    pub by: Expr,
    /// Over the other side's columns: no row that matches is below this,
    pub low: Option<Expr>,
    /// or above this.
    pub high: Option<Expr>,
    /// If only `low` bounds it: something else of a row, and what of the other side that must not be above.
    pub stab: Option<[Expr; 2]>,
}

/// Two right rows treat a left row alike if they agree on `steady`, and it lies between no pair of their `pivots`.
#[derive(Default)]
pub struct Crossing {
    pub pivots: Vec<Expr>,
    pub steady: Vec<Expr>,
}

/// A comparison of something on the left with something on the right, each over its own side's columns.
struct Across {
    operands: [Expr; 2],
    comparison: Comparison,
}

/// Tells the sides' columns apart. It is the number of the left ones.
#[derive(Clone, Copy)]
struct Width(usize);

impl Width {
    /// Which sides it reads.
    fn reads(self, expr: &Expr) -> [bool; 2] {
        let columns = expr.columns();
        [columns.first().is_some_and(|first| *first < self.0), columns.last().is_some_and(|last| *last >= self.0)]
    }

    /// Renumbers an expression that reads one side.
    fn local(self, expr: &Expr) -> Expr {
        expr.remap(&|column| column.checked_sub(self.0).unwrap_or(column))
    }

    fn across(self, expr: &Expr) -> Option<Across> {
        let ExprKind::Call(Function::Compare(comparison), args) = &expr.kind else { return None };
        let (left, right, comparison) = match (self.reads(&args[0]), self.reads(&args[1])) {
            ([true, false], [false, true]) => (&args[0], &args[1], *comparison),
            ([false, true], [true, false]) => (&args[1], &args[0], comparison.flipped()),
            _ => return None,
        };
        Some(Across { operands: [self.local(left), self.local(right)], comparison })
    }

    /// Every comparison across, at any depth.
    fn all_across(self, expr: &Expr) -> Vec<Across> {
        match (self.across(expr), &expr.kind) {
            (None, ExprKind::Call(_, args)) => args.iter().flat_map(|arg| self.all_across(arg)).collect(),
            (across, _) => across.into_iter().collect(),
        }
    }

    fn cross(self, expr: &Expr, by: &Expr, crossing: &mut Crossing) {
        let solved = self.across(expr).map(|across| across.solve(LEFT));
        match (solved, self.reads(expr), &expr.kind) {
            (Some((base, pivot)), ..) if base == *by => crossing.pivots.push(pivot),
            (_, [false, true], _) => crossing.steady.push(self.local(expr)),
            (_, [true, true], ExprKind::Call(_, args)) => args.iter().for_each(|arg| self.cross(arg, by, crossing)),
            _ => {}
        }
    }
}

impl Across {
    /// Moves constants away from one side: `a + 5 < b` is about `a`, and its bound is `b - 5`.
    fn solve(&self, side: usize) -> (Expr, Expr) {
        let (operand, other) = (&self.operands[side], &self.operands[1 - side]);
        let is_softened = matches!(operand.kind, ExprKind::Call(Function::OrNull, _));
        let mut base = if let ExprKind::Call(Function::OrNull, args) = &operand.kind { &args[0] } else { operand };
        let mut bound = other.clone();
        while let ExprKind::Call(function, args) = &base.kind {
            let (inverse, inner, shift) = match (function, &args[..]) {
                (Function::Add, [inner, shift] | [shift, inner]) if is_shift(inner, shift) => {
                    (Function::Subtract, inner, shift)
                }
                (Function::Subtract, [inner, shift]) if is_shift(inner, shift) => (Function::Add, inner, shift),
                _ => break,
            };
            if inner.ty != base.ty {
                break;
            }
            bound = Expr::call(inverse, vec![bound, shift.clone()], base.ty);
            base = inner;
        }
        if is_softened && can_fail(base) { (operand.clone(), other.clone()) } else { (base.clone(), bound) }
    }

    /// Whether it bounds this side from below, and from above.
    fn limits(&self, side: usize) -> [bool; 2] {
        match if side == LEFT { self.comparison } else { self.comparison.flipped() } {
            Comparison::Gt | Comparison::GtEq => [true, false],
            Comparison::Lt | Comparison::LtEq => [false, true],
            Comparison::Eq => [true, true],
            Comparison::NotEq => [false, false],
        }
    }
}

/// Whether adding `shift` can be undone exactly. Months differ in length, and floats round.
fn is_shift(base: &Expr, shift: &Expr) -> bool {
    matches!(
        (base.ty, &shift.kind),
        (Type::Timestamp | Type::TimestampTz, ExprKind::Literal(Value::Interval { months: 0, .. }))
            | (Type::Int2 | Type::Int4 | Type::Int8 | Type::Date, ExprKind::Literal(Value::Int(_)))
    ) && shift.ty != Type::Date
}

impl Condition {
    pub fn of(join: &Join, left_columns: usize) -> Self {
        let analyze = |conjuncts| Expr::all(conjuncts).map(|all| Self::new(&all, left_columns, !join.keys.is_empty()));
        let mut written = Vec::from_iter(join.condition.clone());
        let spatial = freshet_bounds::spatial_sides(join, left_columns);
        if spatial.as_ref().is_some_and(|sides| sides[LEFT].shape.ty == Type::Uuid) {
            let is_by_order =
                |it: &&Expr| matches!(&it.kind, ExprKind::Call(Function::Named(name), _) if name == BOXES_MEET);
            written = join.condition.iter().flat_map(Expr::conjuncts).filter(|it| !is_by_order(it)).cloned().collect();
        }
        let plain = analyze(written.clone()).unwrap_or_default();
        if let Some(sides) = spatial {
            let orders = sides.map(|side| Some(Order { by: side.key(), low: None, high: None, stab: None }));
            return Self { orders, crossing: None, is_spatial: true, ..plain };
        }
        // A key that is a time, such as a window's start, is also a range. Only as that can a watermark pass it.
        let is_time = |key: &&JoinKey| matches!(key.left.ty, Type::Timestamp | Type::TimestampTz) && !key.nulls_equal;
        let Some(key) = join.keys.iter().find(is_time).filter(|_| plain.orders[RIGHT].is_none()) else { return plain };
        let operands = vec![key.left.clone(), key.right.remap(&|column| left_columns + column)];
        let equal = Expr::call(Function::Compare(Comparison::Eq), operands, Type::Bool);
        analyze([written, vec![equal]].concat()).filter(|ranged| ranged.orders[RIGHT].is_some()).unwrap_or(plain)
    }

    /// In a join that is not `keyed` all rows meet, so computing an operand early makes nothing fail that would not.
    fn new(condition: &Expr, left_columns: usize, keyed: bool) -> Self {
        let width = Width(left_columns);
        let (mut this, mut rest, mut ranges) = (Self::default(), Vec::new(), Vec::new());
        for conjunct in condition.conjuncts() {
            match width.reads(conjunct) {
                [_, false] if !can_fail(conjunct) => this.gates[LEFT].push(conjunct.clone()),
                [false, _] if !can_fail(conjunct) => this.gates[RIGHT].push(width.local(conjunct)),
                _ => rest.push(conjunct.clone()),
            }
        }
        // Another conjunct may be there to guard an operand, as in `b <> 0 AND a / b > c`. Gates still do.
        let early = |operand: &Expr| is_tame(operand) || (!keyed && rest.iter().all(|it| width.across(it).is_some()));
        ranges.extend(rest.iter().filter_map(|conjunct| width.across(conjunct)));
        ranges.retain(|range| range.comparison != Comparison::NotEq && range.operands.iter().all(early));
        for side in [LEFT, RIGHT] {
            this.gates[side].extend(ranges.iter().map(|range| is_present(&range.operands[side])));
            this.orders[side] = best_order(&ranges, side);
        }
        this.rest = Expr::all(rest);
        if let Some(rest) = &this.rest {
            let mut nested = width.all_across(rest).into_iter().map(|across| across.solve(LEFT).0);
            let unbounded = || nested.find(is_tame).map(|by| Order { by, low: None, high: None, stab: None });
            this.orders[LEFT] = this.orders[LEFT].take().or_else(unbounded);
            this.crossing = this.orders[LEFT].as_ref().map(|order| {
                let mut crossing = Crossing::default();
                width.cross(rest, &order.by, &mut crossing);
                crossing
            });
        }
        this
    }
}

fn is_present(expr: &Expr) -> Expr {
    Expr::call(Function::Not, vec![Expr::call(Function::IsNull, vec![expr.clone()], Type::Bool)], Type::Bool)
}

/// The first order that is bounded at both ends. Failing that, one of intervals by their ends.
fn best_order(ranges: &[Across], side: usize) -> Option<Order> {
    let orders = ranges.iter().map(|range| {
        let by = range.solve(side).0;
        let [low, high] = [0, 1].map(|end| {
            let bounds = ranges.iter().filter(|range| range.limits(side)[end]).map(|range| range.solve(side));
            bounds.filter(|(base, _)| *base == by).map(|(_, bound)| bound).next()
        });
        let start = ranges.iter().find(|range| range.limits(side)[1]).filter(|_| low.is_some() && high.is_none());
        let stab = start.map(|range| [side, 1 - side].map(|side| range.operands[side].clone()));
        Order { by, low, high, stab }
    });
    orders.min_by_key(|order| (order.low.is_none() || order.high.is_none(), order.stab.is_none()))
}
