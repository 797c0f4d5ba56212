//! Small constructors and tests for expressions whose operands already have the right types.

use freshet_plan::{
    AggregateCall, AggregateFunction, Bound, Comparison, Expr, ExprKind, Frame, Function, SortKey, Type, Value,
};

use super::Ids;

pub fn null(ty: Type) -> Expr {
    Expr::literal(Value::Null, ty)
}

pub fn boolean(value: bool) -> Expr {
    Expr::literal(Value::Bool(value), Type::Bool)
}

pub fn integer(value: i32) -> Expr {
    Expr::literal(Value::Int(value.into()), Type::Int4)
}

pub fn bigint(value: i64) -> Expr {
    Expr::literal(Value::Int(value), Type::Int8)
}

pub fn text(value: impl Into<String>) -> Expr {
    Expr::literal(Value::Text(value.into()), Type::Text)
}

fn predicate(function: Function, args: Vec<Expr>) -> Expr {
    Expr::call(function, args, Type::Bool)
}

pub fn not(expr: Expr) -> Expr {
    predicate(Function::Not, vec![expr])
}

pub fn and(conjuncts: Vec<Expr>) -> Expr {
    Expr::all(conjuncts).unwrap_or_else(|| boolean(true))
}

pub fn or(mut disjuncts: Vec<Expr>) -> Expr {
    if disjuncts.len() > 1 {
        predicate(Function::Or, disjuncts)
    } else {
        disjuncts.pop().unwrap_or_else(|| boolean(false))
    }
}

pub fn is_null(expr: Expr) -> Expr {
    predicate(Function::IsNull, vec![expr])
}

pub fn is_not_null(expr: Expr) -> Expr {
    not(is_null(expr))
}

pub fn compare(left: Expr, comparison: Comparison, right: Expr) -> Expr {
    predicate(Function::Compare(comparison), vec![left, right])
}

/// `IS NOT DISTINCT FROM`
pub fn same(left: Expr, right: Expr) -> Expr {
    predicate(Function::IsNotDistinctFrom, vec![left, right])
}

pub fn coalesce(first: Expr, second: Expr) -> Expr {
    let ty = first.ty;
    Expr::call(Function::Coalesce, vec![first, second], ty)
}

/// NULL where the expression would fail.
pub fn or_null(expr: Expr) -> Expr {
    let ty = expr.ty;
    if freshet_scalar::can_fail(&expr) { Expr::call(Function::OrNull, vec![expr], ty) } else { expr }
}

/// False, unless the expression fails. It raises in its place the errors that an [`or_null`] elsewhere has hidden.
pub fn fails(expr: Expr) -> Expr {
    not(same(expr.clone(), expr))
}

pub fn if_else(condition: Expr, then: Expr, otherwise: Expr) -> Expr {
    let ty = then.ty;
    Expr::call(Function::Case, vec![condition, then, otherwise], ty)
}

pub fn ascending(expr: Expr) -> SortKey {
    SortKey { expr, descending: false, nulls_first: false }
}

/// A sort key that tells apart the values that are equal but spelled differently, as `1 mon` and `30 days` are. `None` if
/// the type has no such values.
pub fn by_spelling(expr: &Expr) -> Option<SortKey> {
    (!expr.ty.has_one_form()).then(|| ascending(Expr::call(Function::Cast, vec![expr.clone()], Type::Text)))
}

pub fn aggregate(function: AggregateFunction, arg: Expr) -> AggregateCall {
    AggregateCall { function, ty: arg.ty, arg: Some(arg), distinct: false, filter: None }
}

pub fn count_rows(filter: Option<Expr>) -> AggregateCall {
    AggregateCall { function: AggregateFunction::Count, arg: None, distinct: false, filter, ty: Type::Int8 }
}

pub const WHOLE_PARTITION: Frame = Frame { start: Bound::Unbounded, end: Bound::Unbounded };
pub const UP_TO_PEERS: Frame = Frame { start: Bound::Unbounded, end: Bound::Peers };

pub fn args(expr: &Expr) -> &[Expr] {
    if let ExprKind::Call(_, args) = &expr.kind { args } else { &[] }
}

pub fn as_literal(expr: &Expr) -> Option<&Value> {
    if let ExprKind::Literal(value) = &expr.kind { Some(value) } else { None }
}

pub fn size(expr: &Expr) -> usize {
    1 + args(expr).iter().map(size).sum::<usize>()
}

pub fn depth(expr: &Expr) -> usize {
    1 + args(expr).iter().map(depth).max().unwrap_or(0)
}

pub fn reads_only(expr: &Expr, ids: &Ids) -> bool {
    expr.as_column().is_none_or(|id| ids.contains(&id)) && args(expr).iter().all(|arg| reads_only(arg, ids))
}

pub fn reads_any(expr: &Expr, ids: &Ids) -> bool {
    expr.as_column().is_some_and(|id| ids.contains(&id)) || args(expr).iter().any(|arg| reads_any(arg, ids))
}

/// Whether the expression reads some of these variables and no others.
pub fn is_over(expr: &Expr, ids: &Ids) -> bool {
    reads_any(expr, ids) && reads_only(expr, ids)
}

/// Replaces the outermost subexpressions for which `replacement` returns something.
pub fn replace(expr: &Expr, replacement: &mut impl FnMut(&Expr) -> Option<Expr>) -> Expr {
    replacement(expr).unwrap_or_else(|| match &expr.kind {
        ExprKind::Call(function, args) => {
            Expr::call(function.clone(), args.iter().map(|arg| replace(arg, replacement)).collect(), expr.ty)
        }
        _ => expr.clone(),
    })
}

/// `=` or `IS NOT DISTINCT FROM`.
#[derive(Clone, Copy)]
pub struct Equality<'a> {
    pub left: &'a Expr,
    pub right: &'a Expr,
    pub nulls_equal: bool,
}

/// An equality read from left to right and from right to left, or nothing for any other expression.
pub fn equalities(expr: &Expr) -> impl Iterator<Item = Equality<'_>> {
    let nulls_equal = match &expr.kind {
        ExprKind::Call(Function::Compare(Comparison::Eq), _) => Some(false),
        ExprKind::Call(Function::IsNotDistinctFrom, _) => Some(true),
        _ => None,
    };
    let sides = args(expr);
    nulls_equal.into_iter().flat_map(move |nulls_equal| {
        [(0, 1), (1, 0)].map(|(left, right)| Equality { left: &sides[left], right: &sides[right], nulls_equal })
    })
}

/// Whether a normalized conjunct equates something with a constant. Views that differ only in such constants share joins.
pub fn is_pin(conjunct: &Expr) -> bool {
    equalities(conjunct).any(|equality| !equality.nulls_equal && as_literal(equality.right).is_some())
}

/// The conjunct as a key for joining two sides with these columns.
pub fn as_key<'a>(conjunct: &'a Expr, left: &Ids, right: &Ids) -> Option<Equality<'a>> {
    equalities(conjunct).find(|equality| is_over(equality.left, left) && is_over(equality.right, right))
}

/// The expression as a comparison of something over the first columns with something over the second, in that order.
pub fn as_across<'a>(expr: &'a Expr, first: &Ids, second: &Ids) -> Option<(&'a Expr, Comparison, &'a Expr)> {
    let ExprKind::Call(Function::Compare(comparison), sides) = &expr.kind else { return None };
    let both_ways = [(&sides[0], *comparison, &sides[1]), (&sides[1], comparison.flipped(), &sides[0])];
    both_ways.into_iter().find(|(a, _, b)| is_over(a, first) && is_over(b, second))
}

/// The position of `item` in `items`. It is appended if it is not there yet.
pub fn intern<T: PartialEq>(items: &mut Vec<T>, item: T) -> usize {
    // Interning a long list takes quadratic time.
    freshet_limits::interruption_point();
    items.iter().position(|other| *other == item).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn many_sort_keys_outlive_limit() {
        assert_eq!(freshet_limits::supervise(|_| Err(()), || super::intern(&mut vec![1], 2)), Err(()));
    }
}
