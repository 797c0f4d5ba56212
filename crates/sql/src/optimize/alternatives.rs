//! Splits a join on a disjunction. `a.x = b.x OR a.y = b.y` has no equi-join key, but each alternative has one. So the
//! join becomes a union of one join for each alternative, each yielding the pairs that no earlier alternative has
//! matched.

use freshet_plan::{Comparison, Expr, ExprKind, Function, JoinKind, Op};

use super::push_down::push_down;
use crate::Result;
use crate::rel::exprs::{args, as_key, boolean, coalesce, compare, not, null};
use crate::rel::{Context, Rel};

/// The most alternatives that a join is split into. Each one stores another copy of both inputs.
const ALTERNATIVES_MAX: usize = 4;

pub fn split_alternatives(context: &Context, mut rel: Rel) -> Result<Rel> {
    rel.inputs = rel.inputs.into_iter().map(|input| split_alternatives(context, input)).collect::<Result<_>>()?;
    let Some(conditions) = keyed_conditions(context, &rel) else { return Ok(rel) };
    let (kind, columns) = (rel.join_kind().expect("it has conditions"), rel.columns());
    rel.settle_ties(context);
    let (left, right, _) = rel.into_sides();
    let join = |left: &Rel, kind, on: &[Expr]| -> Result<Rel> {
        Ok(context.copy(left)?.join(kind, context.copy(&right)?, on.to_vec()))
    };

    let (mut parts, mut unmatched, mut not_earlier) = (Vec::new(), left.clone(), Vec::new());
    for (alternative, on) in conditions {
        match kind {
            JoinKind::Anti => {}
            JoinKind::Semi => parts.push(join(&unmatched, kind, &on)?),
            _ => parts.push(join(&left, JoinKind::Inner, &[&on[..], &not_earlier].concat())?),
        }
        unmatched = join(&unmatched, JoinKind::Anti, &on)?;
        not_earlier.push(not(coalesce(alternative, boolean(false))));
    }
    if kind == JoinKind::Anti {
        return Ok(push_down(unmatched));
    }
    if kind == JoinKind::Left {
        parts.push(unmatched.map(right.columns().into_iter().map(|var| (var, null(var.ty))).collect()));
    }
    Ok(push_down(Rel { op: Op::Union, inputs: parts, defines: columns }))
}

/// If the join gains from being split: each alternative, with the whole join condition for that alternative.
fn keyed_conditions(context: &Context, rel: &Rel) -> Option<Vec<(Expr, Vec<Expr>)>> {
    rel.join_kind().filter(|kind| *kind != JoinKind::Full)?;
    let (left, right, mut conjuncts) = (rel.inputs[0].ids(), rel.inputs[1].ids(), rel.conjuncts());
    let is_key = |conjunct: &Expr| as_key(conjunct, &left, &right).is_some();
    if conjuncts.iter().any(is_key) {
        return None;
    }
    let all_keyed = |alternatives: &[Expr]| {
        (2..=ALTERNATIVES_MAX).contains(&alternatives.len())
            && alternatives.iter().all(|it| it.conjuncts().into_iter().any(is_key))
    };
    let at = conjuncts.iter().position(|conjunct| all_keyed(&alternatives(conjunct)))?;
    let alternatives = alternatives(&conjuncts.remove(at));
    let conditions = alternatives.into_iter().map(|it| (it.clone(), [&conjuncts[..], &[it]].concat()));
    (!rel.inputs[1].has_at_most_one_row(context)).then(|| conditions.collect())
}

fn alternatives(conjunct: &Expr) -> Vec<Expr> {
    match (&conjunct.kind, args(conjunct)) {
        (ExprKind::Call(Function::Or, _), all) => all.to_vec(),
        (ExprKind::Call(Function::In, _), [value, list @ ..]) if list.len() <= ALTERNATIVES_MAX => {
            list.iter().map(|item| compare(value.clone(), Comparison::Eq, item.clone())).collect()
        }
        _ => Vec::new(),
    }
}
