//! Normalizes predicates, so that equivalent ones have the same form.

use freshet_plan::{Comparison, Expr, ExprKind, Function, Type, Value};
use freshet_scalar::{can_fail, fold};

use crate::rel::Ids;
use crate::rel::exprs::{
    Equality, and, args, as_literal, boolean, compare, equalities, is_null, is_over, not, or, same,
};

/// The simplified conjuncts of a condition, for which NULL is as good as false.
pub fn conjuncts(predicates: Vec<Expr>) -> Vec<Expr> {
    let all = normalize(null_as_false(fold(and(predicates))));
    let parts = all.conjuncts();
    if parts.iter().any(|part| matches!(as_literal(part), Some(Value::Null | Value::Bool(false)))) {
        return vec![boolean(false)];
    }
    parts
        .into_iter()
        .filter(|part| **part != boolean(true))
        .map(|part| as_sameness(part).unwrap_or_else(|| part.clone()))
        .collect()
}

/// Replaces NULL with false under `AND` and `OR`. In `x OR y IN (..)`, that saves the search for a NULL among the
/// subquery's rows.
fn null_as_false(condition: Expr) -> Expr {
    match condition.kind {
        ExprKind::Literal(Value::Null) => boolean(false),
        ExprKind::Call(function @ (Function::And | Function::Or), operands) => {
            Expr::call(function, operands.into_iter().map(null_as_false).collect(), Type::Bool)
        }
        _ => condition,
    }
}

/// `a = b OR (a IS NULL AND b IS NULL)`, which is how tools write a join key that matches NULLs.
fn as_sameness(conjunct: &Expr) -> Option<Expr> {
    let ExprKind::Call(Function::Or, branches) = &conjunct.kind else { return None };
    let [both_null, equal] = &branches[..] else { return None };
    let is_spelled_out = |it: &Equality| *both_null == and(vec![is_null(it.left.clone()), is_null(it.right.clone())]);
    equalities(equal).find(is_spelled_out).map(|it| same(it.left.clone(), it.right.clone()))
}

/// Moves `NOT` inwards, flattens and sorts `AND`, `OR` and `IN`, and puts a comparison's constant on the right.
pub fn normalize(expr: Expr) -> Expr {
    let ExprKind::Call(function, operands) = expr.kind else { return expr };
    let mut operands: Vec<Expr> = operands.into_iter().map(normalize).collect();
    match function {
        Function::Not => negate(operands.remove(0)),
        Function::And => and(flatten(&function, operands, true)),
        Function::Or => factor(flatten(&function, operands, false)),
        Function::Compare(comparison) if is_reversed(&operands) => {
            compare(operands.remove(1), comparison.flipped(), operands.remove(0))
        }
        Function::In => {
            let mut list = operands.split_off(1);
            list.sort();
            list.dedup();
            operands.append(&mut list);
            let function = if operands.len() == 2 { Function::Compare(Comparison::Eq) } else { function };
            Expr::call(function, operands, Type::Bool)
        }
        _ => Expr::call(function, operands, expr.ty),
    }
}

fn is_reversed(sides: &[Expr]) -> bool {
    let rank = |side: &Expr| side.columns().first().copied().unwrap_or(usize::MAX);
    rank(&sides[0]) > rank(&sides[1])
}

fn flatten(function: &Function, operands: Vec<Expr>, neutral: bool) -> Vec<Expr> {
    let mut flat = Vec::new();
    for operand in operands {
        match operand.kind {
            ExprKind::Call(inner, nested) if inner == *function => flat.extend(nested),
            ExprKind::Literal(Value::Bool(value)) if value == neutral => {}
            ExprKind::Literal(Value::Bool(value)) => return vec![boolean(value)],
            _ => flat.push(operand),
        }
    }
    flat.sort();
    flat.dedup();
    flat
}

fn negate(expr: Expr) -> Expr {
    let all_negated = |operands: Vec<Expr>| operands.into_iter().map(negate).collect();
    match expr.kind {
        ExprKind::Literal(Value::Bool(value)) => boolean(!value),
        ExprKind::Call(Function::Not, mut operands) => operands.remove(0),
        ExprKind::Call(Function::And, operands) => or(flatten(&Function::Or, all_negated(operands), false)),
        ExprKind::Call(Function::Or, operands) => and(flatten(&Function::And, all_negated(operands), true)),
        // Every type is totally ordered, NaN included.
        ExprKind::Call(Function::Compare(comparison), operands) => {
            Expr::call(Function::Compare(opposite(comparison)), operands, Type::Bool)
        }
        _ => not(expr),
    }
}

pub fn opposite(comparison: Comparison) -> Comparison {
    match comparison {
        Comparison::Eq => Comparison::NotEq,
        Comparison::NotEq => Comparison::Eq,
        Comparison::Lt => Comparison::GtEq,
        Comparison::LtEq => Comparison::Gt,
        Comparison::Gt => Comparison::LtEq,
        Comparison::GtEq => Comparison::Lt,
    }
}

/// `(k AND a) OR (k AND b)` becomes `k AND (a OR b)`: `k` may be a join key.
fn factor(branches: Vec<Expr>) -> Expr {
    let [first, rest @ ..] = &branches[..] else { return or(branches) };
    let in_all = |part: &&Expr| rest.iter().all(|branch| branch.conjuncts().contains(part));
    let mut common: Vec<Expr> = first.conjuncts().into_iter().filter(in_all).cloned().collect();
    if common.is_empty() || rest.is_empty() {
        return or(branches);
    }
    let own =
        |branch: &Expr| and(branch.conjuncts().into_iter().filter(|part| !common.contains(part)).cloned().collect());
    let remainder = or(flatten(&Function::Or, branches.iter().map(own).collect(), false));
    common.push(remainder);
    and(flatten(&Function::And, common, true))
}

/// What a disjunction over both sides of a join demands of one side alone.
pub fn implied(predicate: &Expr, side: &Ids) -> Option<Expr> {
    if !matches!(predicate.kind, ExprKind::Call(Function::Or, _)) {
        return None;
    }
    let demand = |branch: &Expr| {
        Expr::all(
            branch.conjuncts().into_iter().filter(|part| is_over(part, side) && !can_fail(part)).cloned().collect(),
        )
    };
    args(predicate).iter().map(demand).collect::<Option<Vec<_>>>().map(or)
}
