//! Propagates constants across joins: `a.k = 7 AND a.k = b.k` implies `b.k = 7`. Where `b` is an aggregate or a cross
//! join, that saves computing all its other rows.
//!
//! Plain tables get no such filter, because views that join the same tables share the join, and filter after it.

use std::collections::HashMap;

use freshet_plan::{Comparison, Expr, JoinKind, Op, Value};
use freshet_scalar::{can_fail, fold};

use crate::rel::Rel;
use crate::rel::exprs::{as_key, as_literal, compare, equalities, replace};

/// Adds the implied filters. The caller must push them down afterwards.
pub fn spread_constants(rel: Rel) -> Rel {
    let mut rel = rel.map_inputs(spread_constants);
    let directions: &[(usize, usize)] = match rel.join_kind() {
        Some(JoinKind::Inner | JoinKind::Semi) => &[(0, 1), (1, 0)],
        Some(JoinKind::Left | JoinKind::Anti) => &[(0, 1)],
        _ => &[],
    };
    for &(from, to) in directions {
        let (known, other) = (&rel.inputs[from], &rel.inputs[to]);
        let mut found = Found::new();
        let implied = |conjunct: &Expr| {
            let key = as_key(conjunct, &known.ids(), &other.ids()).filter(|key| !can_fail(key.right))?;
            Some(compare(key.right.clone(), Comparison::Eq, constant(known, key.left, &mut found)?))
        };
        if other.is_computed() || has_product(other) {
            let filter = rel.conjuncts().iter().filter_map(implied).collect();
            rel.inputs[to].update(|other| other.filter(filter));
        }
    }
    rel
}

/// Whether the relation contains a join without a key, whose size is the product of its inputs' sizes.
fn has_product(rel: &Rel) -> bool {
    let is_key = |conjunct: &Expr| as_key(conjunct, &rel.inputs[0].ids(), &rel.inputs[1].ids()).is_some();
    let is_product = rel.join_kind() == Some(JoinKind::Inner)
        && !rel.inputs.iter().any(Rel::has_exactly_one_row)
        && !rel.conjuncts().iter().any(is_key);
    is_product || rel.inputs.iter().any(has_product)
}

/// The answers of [`column_constant`] so far, by relation and column. Without them, a chain of projections that each read
/// a column twice would take exponential time.
type Found = HashMap<(*const Rel, usize), Option<Expr>>;

/// The constant that an expression equals in all rows of `rel`, if there is one and it is not NULL.
fn constant(rel: &Rel, expr: &Expr, found: &mut Found) -> Option<Expr> {
    let value = fold(replace(expr, &mut |part| column_constant(rel, part, found)));
    as_literal(&value).is_some_and(|value| *value != Value::Null).then_some(value)
}

fn column_constant(rel: &Rel, column: &Expr, found: &mut Found) -> Option<Expr> {
    let id = column.as_column().filter(|_| column.ty.has_one_form())?;
    let key = (std::ptr::from_ref(rel), id);
    if let Some(value) = found.get(&key) {
        return value.clone();
    }
    freshet_limits::interruption_point();
    let mut defined =
        |exprs: &[Expr]| constant(&rel.inputs[0], exprs.get(rel.defines.iter().position(|var| var.id == id)?)?, found);
    let (own, inputs) = match &rel.op {
        Op::Filter(_) => {
            let conjuncts = rel.conjuncts();
            let pin =
                conjuncts.iter().flat_map(equalities).find(|it| it.left == column && as_literal(it.right).is_some());
            (pin.map(|pin| pin.right.clone()), &rel.inputs[..])
        }
        Op::Project(exprs) => (defined(exprs), &rel.inputs[..]),
        Op::Aggregate(aggregate) => (defined(&aggregate.group), &[][..]),
        Op::Join(join) if join.kind == JoinKind::Full => return None,
        Op::Join(join) if join.kind == JoinKind::Left => (None, &rel.inputs[..1]),
        _ => (None, rel.visible_inputs()),
    };
    let value = own.or_else(|| inputs.iter().find_map(|input| column_constant(input, column, found)));
    found.insert(key, value.clone());
    value
}
