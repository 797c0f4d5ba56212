//! Removes free variables: a join whose right side reads its left side's columns becomes an ordinary one.
//!
//! The cheap ways come first: operators of the right side move above the join, or its correlated conjuncts move into
//! the join's condition. What is left is for [`super::unnest`], which always succeeds.

use freshet_plan::{Expr, ExprKind, Function, JoinKind, Op, Type};
use freshet_scalar::can_fail;

use super::as_of::{extreme_as_of, rewrite_as_of};
use super::push_down::inline;
use super::unnest::{Unnester, group_by_outer};
use crate::Result;
use crate::rel::exprs::{args, equalities, if_else, is_over, null, reads_any, replace};
use crate::rel::{Context, Ids, Rel};

/// Works from the innermost subquery outwards. A nested join treats the variables of the queries further out as
/// constants.
pub fn decorrelate(context: &Context, mut rel: Rel) -> Result<Rel> {
    rel.inputs = rel.inputs.into_iter().map(|input| decorrelate(context, input)).collect::<Result<_>>()?;
    let Some(kind) = rel.join_kind() else { return Ok(rel) };
    let (left, right, on) = rel.into_sides();
    join(context, left, kind, right, on)
}

fn join(context: &Context, left: Rel, mut kind: JoinKind, mut right: Rel, mut on: Vec<Expr>) -> Result<Rel> {
    if kind == JoinKind::Left && on.is_empty() && right.has_exactly_one_row() {
        kind = JoinKind::Inner;
    }
    if kind == JoinKind::Inner && right.is_unit() {
        return Ok(left.filter(on));
    }
    // A lateral series or `unnest` only repeats each left row, which needs no join and no state.
    if kind == JoinKind::Inner
        && on.is_empty()
        && matches!(right.op, Op::Series { .. } | Op::Unnest(_))
        && right.inputs[0].is_unit()
    {
        return Ok(left.then(right.op, right.defines));
    }
    let outer = &right.free() & &left.ids();
    if outer.is_empty() {
        return Ok(left.join(kind, right, on));
    }
    rewrite_as_of(context, &mut right, &outer);
    if let Some(found) = extreme_as_of(context, &right, &outer).filter(|_| kind == JoinKind::Inner) {
        return Ok(join_early(context, left, found, &outer)?.filter(on));
    }
    let is_filter = matches!(kind, JoinKind::Semi | JoinKind::Anti);
    match &right.op {
        Op::Filter(_) | Op::Project(_) | Op::Series { .. } | Op::Unnest(_)
            if kind == JoinKind::Inner && moves_up(&right, &outer) =>
        {
            let input = right.inputs.remove(0);
            right.inputs.push(join(context, left, kind, input, Vec::new())?);
            return Ok(right.filter(on));
        }
        Op::Project(exprs) if is_filter => {
            if let Some(on) = on.iter().map(|conjunct| inline(conjunct, &right.defines, exprs)).collect() {
                return join(context, left, kind, right.into_input(), on);
            }
        }
        // Only whether there is a row matters, and a group has one if its input has.
        Op::Aggregate(aggregate) if is_filter && aggregate.calls.is_empty() && !aggregate.group.is_empty() => {
            right.op = Op::Project(aggregate.group.clone());
            return join(context, left, kind, right, on);
        }
        Op::Aggregate(aggregate) if kind == JoinKind::Inner && aggregate.group.is_empty() => {
            let (left, input) = name_keys(context, left, right.inputs.remove(0));
            right.inputs.push(input);
            let (mut left, right) = keep_forms(context, left, right);
            let unnester = Unnester::new(context, &mut left, &right);
            let (grouped, copies, counts) = group_by_outer(&unnester, right)?;
            let matched = unnester.matches(&grouped, &copies);
            return Ok(left.join(JoinKind::Left, grouped, matched).map(counts).filter(on));
        }
        _ => {}
    }
    if let Some((right, lifted)) = hoistable(&right, &outer) {
        on.extend(lifted);
        return Ok(left.join(kind, right, on));
    }
    let (left, right) = name_keys(context, left, right);
    let (mut left, right) = keep_forms(context, left, right);
    let unnester = Unnester::new(context, &mut left, &right);
    let (right, copies) = unnester.unnest(right)?;
    on.extend(unnester.matches(&right, &copies));
    Ok(left.join(kind, right, on))
}

/// Left-joins `right` to the smallest part of `left` that has the outer variables. The value that it finds may then be
/// the key for joining the other parts, as in `JOIN rates r ON r.since = (SELECT max(since) ..)`.
fn join_early(context: &Context, mut left: Rel, right: Rel, outer: &Ids) -> Result<Rel> {
    let sides = if left.join_kind() == Some(JoinKind::Inner) && left.inputs[1].free().is_empty() {
        &left.inputs[..]
    } else {
        &[]
    };
    let Some(side) = sides.iter().position(|side| outer.is_subset(&side.ids())) else {
        return join(context, left, JoinKind::Left, right, Vec::new());
    };
    let joined = join_early(context, left.inputs.remove(side), right, outer)?;
    left.inputs.insert(side, joined);
    Ok(left)
}

/// Whether the right side's topmost operator should move above an inner join. A filter usually stays, because its
/// equalities may make it unnecessary to compute the domain (the distinct outer values).
fn moves_up(right: &Rel, outer: &Ids) -> bool {
    let input = &right.inputs[0];
    let may_move = !matches!(right.op, Op::Filter(_)) || is_per_row(input);
    may_move && (input.is_unit() || hoistable(right, outer).is_none())
}

/// Whether the relation is only per-row operators over a single row, so that all of them can move above the join.
fn is_per_row(rel: &Rel) -> bool {
    match rel.op {
        Op::Filter(_) | Op::Project(_) | Op::Series { .. } | Op::Unnest(_) => is_per_row(&rel.inputs[0]),
        _ => rel.has_exactly_one_row(),
    }
}

/// The relation without its conjuncts on `outer`, and those conjuncts, if that leaves it independent of `outer`.
pub fn hoistable(rel: &Rel, outer: &Ids) -> Option<(Rel, Vec<Expr>)> {
    let mut lifted = Vec::new();
    let rel = hoist(rel.clone(), outer, &mut lifted);
    rel.free().is_disjoint(outer).then_some((rel, lifted))
}

fn hoist(rel: Rel, outer: &Ids, lifted: &mut Vec<Expr>) -> Rel {
    let mut lift = |mut conjuncts: Vec<Expr>| {
        lifted.extend(conjuncts.extract_if(.., |conjunct| reads_any(conjunct, outer)));
        conjuncts
    };
    match (&rel.op, rel.join_kind()) {
        (Op::Filter(_), _) => {
            let kept = lift(rel.conjuncts());
            hoist(rel.into_input(), outer, lifted).filter(kept)
        }
        (Op::Project(_) | Op::Series { .. } | Op::Unnest(_), _) => rel.map_inputs(|input| hoist(input, outer, lifted)),
        (_, Some(JoinKind::Inner)) => {
            let (left, right, on) = rel.into_sides();
            let kept = lift(on);
            hoist(left, outer, lifted).join(JoinKind::Inner, hoist(right, outer, lifted), kept)
        }
        (_, Some(kind @ (JoinKind::Left | JoinKind::Semi | JoinKind::Anti))) => {
            let (left, right, on) = rel.into_sides();
            hoist(left, outer, lifted).join(kind, right, on)
        }
        _ => rel,
    }
}

/// For `inner = f(outer)`, computes `f(outer)` on the left side, so that the equality is one with a bare variable.
/// Even columns of different widths are compared through a cast.
fn name_keys(context: &Context, mut left: Rel, mut right: Rel) -> (Rel, Rel) {
    fn visit(rel: &mut Rel, outer: &Ids, name: &mut impl FnMut(&Expr) -> Expr) {
        if matches!(rel.op, Op::Filter(_)) || rel.join_kind().is_some() {
            let conjuncts = rel.conjuncts();
            let is_key = |(inner, other): &(&Expr, &Expr)| is_over(other, outer) && !reads_any(inner, outer);
            let sides = conjuncts.iter().flat_map(equalities).map(|equality| (equality.left, equality.right));
            let keys: Vec<&Expr> =
                sides.filter(is_key).filter(|(inner, _)| !inner.columns().is_empty()).map(|it| it.1).collect();
            // The key is computed for every left row, so it takes along the conjuncts that may guard it.
            let guards = conjuncts.iter().filter(|it| is_over(it, outer) && !can_fail(it));
            let guards = Expr::all(guards.cloned().collect());
            let guarded = |key: &Expr| match &guards {
                Some(guards) if can_fail(key) => if_else(guards.clone(), key.clone(), null(key.ty)),
                _ => key.clone(),
            };
            for expr in rel.exprs_mut() {
                *expr = replace(expr, &mut |part| keys.contains(&part).then(|| name(&guarded(part))));
            }
        }
        for input in &mut rel.inputs {
            visit(input, outer, name);
        }
    }
    let mut named: Vec<(Expr, Expr)> = Vec::new();
    visit(&mut right, &left.ids(), &mut |key| {
        if !named.iter().any(|(known, _)| known == key) {
            named.push((key.clone(), context.name(&mut left, [key.clone()])[0].expr()));
        }
        named.iter().find(|(known, _)| known == key).expect("just added").1.clone()
    });
    (left, right)
}

/// Passes an outer value to the right side as text, if its representation would be lost in a join key. `1 mon` equals
/// `30 days`, and JSON's `1.50` equals `1.5`, but a subquery can tell them apart.
fn keep_forms(context: &Context, mut left: Rel, mut right: Rel) -> (Rel, Rel) {
    let free = right.free();
    for var in left.columns().into_iter().filter(|var| free.contains(&var.id) && !var.ty.has_one_form()) {
        let text = context.var(Type::Text);
        let restored = Expr::call(Function::Cast, vec![text.expr()], var.ty);
        // A number that is only compared stays a key, since its spelling does not matter there.
        let is_compared = |part: &Expr| {
            matches!(part.kind, ExprKind::Call(Function::Compare(_) | Function::IsNotDistinctFrom, _))
                && args(part).iter().all(|side| *side == var.expr() || !side.columns().contains(&var.id))
        };
        for expr in right.all_exprs_mut() {
            *expr = replace(expr, &mut |part| match *part == var.expr() {
                true => Some(restored.clone()),
                false => ((var.ty.is_float() || var.ty.is_numeric()) && is_compared(part)).then(|| part.clone()),
            });
        }
        if right.free().contains(&text.id) {
            left = left.map(vec![(text, Expr::call(Function::Cast, vec![var.expr()], Type::Text))]);
        }
    }
    (left, right)
}
