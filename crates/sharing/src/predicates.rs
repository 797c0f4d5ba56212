//! Small facts about conditions.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Comparison, Expr, ExprKind, Function, Type, Value};

use crate::sources::Conjuncts;

/// With more readers than this, the OR of their filters lets most rows pass, and is not worth its evaluation.
pub const ALTERNATIVES_MAX: usize = 8;

pub fn null(ty: Type) -> Expr {
    Expr::literal(Value::Null, ty)
}

pub fn truth(value: bool) -> Expr {
    Expr::literal(Value::Bool(value), Type::Bool)
}

pub fn not(expr: Expr) -> Expr {
    Expr::call(Function::Not, vec![expr], Type::Bool)
}

pub fn is_not_null(expr: Expr) -> Expr {
    not(Expr::call(Function::IsNull, vec![expr], Type::Bool))
}

pub fn or_null(expr: Expr) -> Expr {
    let ty = expr.ty;
    Expr::call(Function::OrNull, vec![expr], ty)
}

pub fn all(conjuncts: impl IntoIterator<Item = Expr>) -> Expr {
    Expr::all(conjuncts.into_iter().collect()).unwrap_or_else(|| truth(true))
}

pub fn conjuncts(expr: &Expr) -> Conjuncts {
    expr.conjuncts().into_iter().filter(|conjunct| **conjunct != truth(true)).cloned().collect()
}

/// In how many ways it can be true.
pub fn alternatives(expr: &Expr) -> usize {
    match &expr.kind {
        ExprKind::Call(Function::Or, args) => args.iter().map(alternatives).sum(),
        ExprKind::Call(Function::In, args) => args.len() - 1,
        _ => 1,
    }
}

/// A guess at the share of the rows that satisfy a condition, from its form alone. The figures are the customary ones.
pub fn selectivity(condition: &Expr) -> f64 {
    const OF_EQUALITY: f64 = 0.1;
    const OF_RANGE: f64 = 1.0 / 3.0;
    let ExprKind::Call(function, args) = &condition.kind else { return 1.0 };
    match function {
        Function::And => args.iter().map(selectivity).product(),
        Function::Or => args.iter().map(selectivity).sum::<f64>().min(1.0),
        Function::Compare(Comparison::Eq) | Function::IsNull => OF_EQUALITY,
        Function::In => (OF_EQUALITY * alternatives(condition) as f64).min(0.5),
        Function::Compare(Comparison::NotEq) | Function::Not => 1.0,
        _ => OF_RANGE,
    }
}

/// What every row satisfies that passes any of these filters. It includes the conjuncts that they have in common.
pub fn implied(filters: &BTreeSet<Conjuncts>) -> Conjuncts {
    let Some(first) = filters.first() else { return Conjuncts::new() };
    let mut implied: Conjuncts =
        first.iter().filter(|conjunct| filters.iter().all(|filter| filter.contains(conjunct))).cloned().collect();
    let rests: Vec<Vec<Expr>> = filters.iter().map(|filter| filter.difference(&implied).cloned().collect()).collect();
    if rests.iter().any(Vec::is_empty) {
        return implied;
    }
    if rests.len() <= ALTERNATIVES_MAX {
        implied.insert(Expr::call(Function::Or, rests.into_iter().map(all).collect(), Type::Bool));
    } else {
        implied.extend(in_lists(&rests));
    }
    implied
}

/// For each expression that all filters pin to constants, that it is among those constants.
fn in_lists(filters: &[Vec<Expr>]) -> impl Iterator<Item = Expr> {
    let mut pinned: BTreeMap<&Expr, (usize, BTreeSet<&Expr>)> = BTreeMap::new();
    for filter in filters {
        for (term, constants) in filter.iter().filter_map(pin).collect::<BTreeMap<_, _>>() {
            let (pinned_by, list) = pinned.entry(term).or_default();
            *pinned_by += 1;
            list.extend(constants);
        }
    }
    pinned.into_iter().filter(|(_, (pinned_by, _))| *pinned_by == filters.len()).map(|(term, (_, list))| {
        Expr::call(Function::In, std::iter::once(term).chain(list).cloned().collect(), Type::Bool)
    })
}

fn pin(conjunct: &Expr) -> Option<(&Expr, &[Expr])> {
    let ExprKind::Call(Function::Compare(Comparison::Eq) | Function::In, args) = &conjunct.kind else { return None };
    args.split_first().filter(|(_, constants)| constants.iter().all(|arg| matches!(arg.kind, ExprKind::Literal(_))))
}
