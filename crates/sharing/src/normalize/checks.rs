//! A join that can fail could not be shared: one view's row would fail all the others. But its keys, and the bounds that
//! it compares, are computed for each row by itself. So the join takes NULL where they fail, and each view computes them
//! once more for its own rows, in a *check*: a query that has no rows, only errors.

use freshet_plan::{Comparison, Expr, ExprKind, Function, Join, JoinKind, Op, Task, Type};
use freshet_scalar::{can_fail, is_tame};

use super::Normalizer;
use super::join::compares_sides;
use crate::predicates::{conjuncts, null, or_null, truth};
use crate::sources::{Query, Source};

impl Normalizer<'_> {
    /// The same join with a single row, but for that row's errors. They now count only while there is a left row, since
    /// PostgreSQL runs a subquery only when a row asks for it.
    pub(super) fn check_bounds_apart(&mut self, join: &Join, left: &Query, right: &Query) -> Join {
        let (mut join, width) = (join.clone(), left.columns.len());
        let inline = |expr: &Expr| right.inline(&expr.remap(&|at| at - width));
        let is_right = |expr: &Expr| expr.columns().first().is_some_and(|first| *first >= width);
        let mut on = Vec::from_iter(join.condition.iter().flat_map(Expr::conjuncts).cloned());
        let mut row = right.rows.clone();
        row.filter.extend(on.iter().filter(|it| is_right(it)).map(inline).filter(|gate| !can_fail(gate)));

        let mut soften = |expr: &mut Expr, bound: Expr| {
            if !is_tame(&bound) {
                self.check_bound(&left.rows, &row, &bound);
                *expr = or_null(expr.clone());
            }
        };
        // Any other join computes such an operand only for a pair of rows.
        let probes = join.keys.is_empty() && on.iter().all(|it| compares_sides(it, width) || is_right(it));
        for conjunct in on.iter_mut().filter(|it| probes && compares_sides(it, width)) {
            if let ExprKind::Call(_, operands) = &mut conjunct.kind {
                operands.iter_mut().filter(|it| is_right(it)).for_each(|operand| soften(operand, inline(operand)));
            }
        }
        for key in &mut join.keys {
            let bound = right.inline(&key.right);
            soften(&mut key.right, bound);
        }
        Join { condition: Expr::all(on), ..join }
    }

    /// The same join, but for the errors that are now checked apart.
    pub(super) fn check_apart(&mut self, join: &Join, sides: [&Query; 2]) -> Join {
        if join.kind == JoinKind::Full || join.keys.is_empty() {
            return join.clone();
        }
        let width = sides[0].columns.len();
        let side_of = |expr: &Expr| usize::from(expr.columns().first().is_some_and(|first| *first >= width));
        let inline = |expr: &Expr| sides[side_of(expr)].inline(&expr.remap(&|at| at - width * side_of(expr)));
        let (mut join, mut checked) = (join.clone(), [Vec::new(), Vec::new()]);
        let mut soften = |expr: &mut Expr, side: usize, inlined: Expr| {
            if can_fail(&inlined) {
                checked[side].push(inlined);
                *expr = or_null(expr.clone());
            }
        };
        for key in &mut join.keys {
            for (side, expr) in [&mut key.left, &mut key.right].into_iter().enumerate() {
                soften(expr, side, sides[side].inline(expr));
            }
        }

        let (mut on, mut gates) = (Vec::from_iter(join.condition.iter().flat_map(conjuncts)), [Vec::new(), Vec::new()]);
        let has_moving_bound = matches!(join.kind, JoinKind::Semi | JoinKind::Anti)
            && !self.sources.is_append_only(&sides[1].rows, &sides[1].columns);
        for conjunct in &mut on {
            let (is_across, side) = (compares_sides(conjunct, width), side_of(conjunct));
            if conjunct.columns().iter().all(|at| usize::from(*at >= width) == side) {
                gates[side].extend(Some(inline(conjunct)).filter(|gate| !can_fail(gate)));
            } else if let ExprKind::Call(Function::Compare(comparison), operands) = &mut conjunct.kind
                && is_across
                && *comparison != Comparison::NotEq
            {
                if operands.iter().all(|operand| is_tame(&inline(operand))) {
                    operands.iter_mut().for_each(|operand| soften(operand, side_of(operand), inline(operand)));
                } else if has_moving_bound {
                    let left = usize::from(side_of(&operands[0]) == 1);
                    let value = operands[left].clone();
                    operands[left] = or_null(value.clone());
                    *conjunct = failing_for(conjunct.clone(), value);
                }
            }
        }
        for ((side, exprs), gates) in sides.into_iter().zip(checked).zip(gates) {
            for expr in exprs {
                let mut rows = side.rows.clone();
                rows.filter.extend(gates.iter().cloned().chain([never(expr)]));
                self.checks.push(rows);
            }
        }
        Join { condition: Expr::all(on), ..join }
    }

    /// The query's rows, and the errors of all checks.
    pub(super) fn with_checks(&mut self, query: Query) -> Query {
        if self.checks.is_empty() {
            return query;
        }
        let types = query.types();
        let checks =
            self.checks.drain(..).map(|rows| Query { rows, columns: types.iter().copied().map(null).collect() });
        let inputs = std::iter::once(query).chain(checks).collect();
        let union = Source::Step { task: Task::Op(Op::Union), inputs, types: types.clone(), since: None };
        Query::of(self.sources.add(union, false), &types, 0..types.len())
    }
}

/// A comparison that takes NULL where its left `value` fails, and then fails for it after all.
///
/// Such a value must fail only for a row with a partner, so it can't be checked apart. In this form the join can still order
/// its rows by it, and a bound that moves visits only the rows that it passes.
fn failing_for(comparison: Expr, value: Expr) -> Expr {
    Expr::call(Function::Coalesce, vec![comparison, never(value)], Type::Bool)
}

/// False, unless the expression fails.
pub(super) fn never(expr: Expr) -> Expr {
    let is_null = Expr::call(Function::IsNull, vec![expr], Type::Bool);
    Expr::call(Function::Case, vec![is_null, truth(false), truth(false)], Type::Bool)
}
