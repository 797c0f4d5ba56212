//! Turns comparisons of columns with constants into conditions on a row's bytes.

use freshet_plan::{Comparison, Expr, ExprKind, Function, Type, Value};
use freshet_rows::Codec;
use freshet_rows::lookup::{Condition, NULL, Test, column_of, successor};
use freshet_scalar::nested::{equals_any_of, listed_items};

use crate::spatial::by_box;

/// A choice among conditions may have so many, since a worker tests them one by one on every row.
const CHOICE_CONDITIONS_MAX: usize = 64;

/// Adds the conjuncts that can be tested on bytes to `conditions`, and returns the conjunction of the others. It also adds
/// the range that a pattern's prefix implies, and the box that a spatial predicate does.
pub fn split(predicate: &Expr, conditions: &mut Vec<Condition>) -> Option<Expr> {
    let rest = split_by(predicate, conditions, |it| exact_condition(it, &mut { CHOICE_CONDITIONS_MAX }))?;
    conditions.extend(rest.conjuncts().into_iter().filter_map(|conjunct| Some(implied(conjunct)?.0)));
    Some(rest)
}

/// As [`split`], for a row filter. Its conditions each list the values of one column or give their range, which is what
/// [`freshet_rows::lookup::Visible`] can reason about.
pub fn split_row_filter(predicate: &Expr, conditions: &mut Vec<Condition>) -> Option<Expr> {
    split_by(predicate, conditions, condition)
}

fn split_by(
    predicate: &Expr,
    conditions: &mut Vec<Condition>,
    condition: impl Fn(&Expr) -> Option<Condition>,
) -> Option<Expr> {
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

/// As [`condition`], but it may also be a prefix, or a choice among at most `room` conditions.
fn exact_condition(expr: &Expr, room: &mut usize) -> Option<Condition> {
    *room = room.checked_sub(1)?;
    if let Some(found) = condition(expr).or_else(|| implied(expr).filter(|it| it.1).map(|it| it.0)) {
        return Some(found);
    }
    let alternatives: Vec<Vec<Condition>> = match &expr.kind {
        ExprKind::Call(Function::Or, args) => {
            let all = |it: &Expr| it.conjuncts().into_iter().map(|it| exact_condition(it, room)).collect();
            args.iter().map(all).collect::<Option<_>>()?
        }
        ExprKind::Call(Function::Compare(Comparison::NotEq), args) => {
            let by = |it| compare(&args[0], it, &args[1]).or_else(|| compare(&args[1], it, &args[0]));
            vec![vec![by(Comparison::Lt)?], vec![by(Comparison::Gt)?]]
        }
        _ => return None,
    };
    let column = alternatives.iter().flatten().next()?.column;
    Some(Condition { column, test: Test::AnyOf(alternatives) })
}

/// A condition that the expression implies, and whether it demands no more.
fn implied(expr: &Expr) -> Option<(Condition, bool)> {
    by_prefix(expr).or_else(|| by_box(expr))
}

/// The range of the texts that begin as a `LIKE` or a `starts_with` demands, and whether it demands no more.
fn by_prefix(expr: &Expr) -> Option<(Condition, bool)> {
    let ExprKind::Call(Function::Named(name), args) = &expr.kind else { return None };
    let [text @ Expr { ty: Type::Text, .. }, Expr { kind: ExprKind::Literal(Value::Text(pattern)), .. }] = &args[..]
    else {
        return None;
    };
    let (prefix, is_all) = match &name[..] {
        "starts_with" => (pattern.clone(), true),
        "like" => prefix_of_pattern(pattern)?,
        _ => return None,
    };
    let mut from = Codec::keys(&[Type::Text]).encode_values(&[Value::Text(prefix)]);
    // Its last byte marks the end of the text.
    from.pop();
    let below = (!from.is_empty()).then(|| successor(&from))?;
    Some((between(column_of(text)?, from, below), is_all))
}

/// What comes before the first wildcard, and whether only a `%` follows. `None` if the pattern is invalid.
fn prefix_of_pattern(pattern: &str) -> Option<(String, bool)> {
    let (mut prefix, mut rest, mut chars) = (String::new(), None, pattern.chars());
    while let Some(next) = chars.next() {
        match next {
            '%' | '_' => _ = rest.get_or_insert((next, chars.as_str())),
            _ => prefix.extend(Some(if next == '\\' { chars.next()? } else { next }).filter(|_| rest.is_none())),
        }
    }
    Some((prefix, rest == Some(('%', ""))))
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
