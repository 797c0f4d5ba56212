//! Turns comparisons of columns with constants into conditions on a row's bytes.

use freshet_plan::{Comparison, Expr, ExprKind, Function, Type, Value};
use freshet_rows::Codec;
use freshet_rows::lookup::{Condition, NULL, Test, column_of, successor};
use freshet_scalar::nested::{equals_any_of, listed_items};

/// Adds the conjuncts that can be tested on bytes to `conditions`, and returns the conjunction of the others.
pub fn split(predicate: &Expr, conditions: &mut Vec<Condition>) -> Option<Expr> {
    let mut others = Vec::new();
    for conjunct in predicate.conjuncts() {
        match condition(conjunct) {
            Some(condition) => conditions.push(condition),
            None if conjunct.kind == ExprKind::Literal(Value::Bool(true)) => {}
            None => others.push(conjunct.clone()),
        }
    }
    Expr::all(others)
}

/// No row passes it.
pub fn impossible() -> Condition {
    Condition { column: 0, test: Test::OneOf(Vec::new()) }
}

/// One that passes exactly the rows for which the expression is true.
fn condition(expr: &Expr) -> Option<Condition> {
    if let Some((value, list)) = equals_any_of(expr) {
        return among(value, &listed_items(list).ok()??);
    }
    let (function, args) = match &expr.kind {
        ExprKind::Literal(value) => return (*value != Value::Bool(true)).then(impossible),
        ExprKind::Column(column) => return Some(one_of(*column, vec![boolean(true)])),
        ExprKind::Call(function, args) => (function, &args[..]),
    };
    match (function, args) {
        (Function::Compare(comparison), [left, right]) => {
            compare(left, *comparison, right).or_else(|| compare(right, comparison.flipped(), left))
        }
        (Function::In, [left, list @ ..]) => among(left, list),
        (Function::IsNull, [arg]) => Some(one_of(column_of(arg)?, vec![NULL.to_vec()])),
        (Function::Not, [arg]) => match &arg.kind {
            ExprKind::Column(column) => Some(one_of(*column, vec![boolean(false)])),
            ExprKind::Call(Function::IsNull, args) => Some(between(column_of(&args[0])?, Vec::new(), NULL.to_vec())),
            _ => None,
        },
        (Function::Or, _) => {
            let (mut common, mut all) = (None, Vec::new());
            for alternative in args {
                let Condition { column, test: Test::OneOf(values) } = condition(alternative)? else { return None };
                if !values.is_empty() && *common.get_or_insert(column) != column {
                    return None;
                }
                all.extend(values);
            }
            Some(one_of(common.unwrap_or(0), all))
        }
        _ => None,
    }
}

fn among(left: &Expr, list: &[Expr]) -> Option<Condition> {
    let values = list.iter().filter(|value| value.kind != ExprKind::Literal(Value::Null));
    Some(one_of(column_of(left)?, values.map(constant).collect::<Option<_>>()?))
}

fn compare(left: &Expr, comparison: Comparison, right: &Expr) -> Option<Condition> {
    let (column, value) = (column_of(left)?, constant(right)?);
    Some(match comparison {
        Comparison::Eq => one_of(column, vec![value]),
        Comparison::Lt => between(column, Vec::new(), value),
        Comparison::LtEq => between(column, Vec::new(), successor(&value)),
        Comparison::Gt => between(column, successor(&value), NULL.to_vec()),
        Comparison::GtEq => between(column, value, NULL.to_vec()),
        Comparison::NotEq => return None,
    })
}

fn one_of(column: usize, mut values: Vec<Vec<u8>>) -> Condition {
    values.sort_unstable();
    values.dedup();
    Condition { column, test: Test::OneOf(values) }
}

fn between(column: usize, from: Vec<u8>, below: Vec<u8>) -> Condition {
    Condition { column, test: Test::Between { from, below } }
}

fn constant(expr: &Expr) -> Option<Vec<u8>> {
    match &expr.kind {
        ExprKind::Literal(Value::Null) => None,
        ExprKind::Literal(value) => Some(Codec::keys(&[expr.ty]).encode_values(std::slice::from_ref(value))),
        _ => None,
    }
}

fn boolean(value: bool) -> Vec<u8> {
    Codec::keys(&[Type::Bool]).encode_values(&[Value::Bool(value)])
}
