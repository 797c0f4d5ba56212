//! Join ordering. The written order is kept if each join in it has a key, because its author knows the data, and views
//! that begin alike then share their first joins. There are two exceptions:
//! - A many-to-many join, such as customers with the suppliers of their country, comes after the others, which may give
//!   it a more selective key.
//! - Lookups that drop rows go first, as [`super::snowflakes`] explains.

use std::cmp::Reverse;

use freshet_plan::{Expr, JoinKind, Op};

use super::push_down::inline;
use super::snowflakes::{early_snowflakes, is_filtered_by_lookups, join_snowflake};
use crate::rel::exprs::{as_key, reads_any, reads_only};
use crate::rel::{Context, Rel};

/// How many rows a relation can have, as far as its definition tells.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Size {
    One,
    Constant,
    /// One row for each key or group.
    Entities,
    Events,
}

fn size(context: &Context, rel: &Rel) -> Size {
    let of_inputs =
        || rel.inputs.iter().map(|input| size(context, input)).max().unwrap_or(Size::One).max(Size::Constant);
    match &rel.op {
        _ if rel.has_at_most_one_row(context) => Size::One,
        Op::Table(id) if context.catalog.tables[id].key.is_some() => Size::Entities,
        Op::Table(_) | Op::Late(_) => Size::Events,
        Op::View(id) if context.catalog.views[id].materialized.as_ref().is_some_and(|view| view.key.is_none()) => {
            Size::Events
        }
        Op::View(_) => Size::Entities,
        Op::TopN(top) if top.partition.is_empty() && top.limit.is_some() => Size::Constant,
        Op::Aggregate(_) | Op::TopN(_) => of_inputs().min(Size::Entities),
        _ => of_inputs(),
    }
}

/// Reorders inner joins. Their conditions are left in a filter above them, which the caller must push down again.
pub fn order_joins(context: &Context, rel: Rel) -> Rel {
    if rel.join_kind() != Some(JoinKind::Inner) {
        return rel.map_inputs(|input| order_joins(context, input));
    }
    let mut conjuncts = joined_on(&rel);
    let snowflakes = early_snowflakes(context, &joined_inputs(&rel), &conjuncts);
    if snowflakes.is_empty() && has_all_keys(&rel) && !has_early_product(context, &rel) {
        return order_below(context, rel);
    }
    let mut inputs: Vec<Option<Rel>> = into_joined_inputs(rel).into_iter().map(Some).collect();
    for snowflake in snowflakes {
        let mut members = snowflake.iter().map(|position| inputs[*position].take().expect("it is in one snowflake"));
        let facts = members.next().expect("a snowflake has facts");
        inputs[snowflake[0]] = Some(join_snowflake(facts, members.collect(), &mut conjuncts));
    }
    let all = inputs.into_iter().flatten().map(|input| order_below(context, input));
    let (singles, others): (Vec<_>, Vec<_>) = all.partition(|rel| size(context, rel) == Size::One);

    // Single rows that one conjunct reads are joined to each other first. They then form one bound, as in `x > (SELECT
    // avg ..) + (SELECT stddev ..)`.
    let bounds = components(singles, |left, rest| {
        let reads_both = |right: &Rel| {
            let (left, right) = (left.ids(), right.ids());
            conjuncts.iter().any(|conjunct| reads_any(conjunct, &left) && reads_any(conjunct, &right))
        };
        rest.iter().position(reads_both)
    });
    let mut rest = components(others.into_iter().chain(bounds).collect(), |left, rest| {
        let mut keyed = (0..rest.len()).filter(|at| has_key(left, &rest[*at], &conjuncts));
        keyed.clone().find(|at| !multiplies(context, left, &rest[*at], &conjuncts)).or_else(|| keyed.next())
    });

    // A join without a key broadcasts its right side to every worker, so the largest relation goes on the left.
    rest.sort_by_cached_key(|rel| Reverse((size(context, rel), super::points::gives_points(rel, &conjuncts))));
    let mut joined = rest.remove(0);
    while !rest.is_empty() {
        let next = rest.iter().position(|next| has_condition(&joined, next, &conjuncts)).unwrap_or(0);
        joined = joined.join(JoinKind::Inner, rest.remove(next), Vec::new());
    }
    joined.filter(conjuncts)
}

/// Builds connected components. Each starts with the first remaining relation, and joins those that `choose` picks for
/// it.
fn components(mut rest: Vec<Rel>, choose: impl Fn(&Rel, &[Rel]) -> Option<usize>) -> Vec<Rel> {
    let mut components = Vec::new();
    while !rest.is_empty() {
        let mut joined = rest.remove(0);
        while let Some(next) = choose(&joined, &rest) {
            joined = joined.join(JoinKind::Inner, rest.remove(next), Vec::new());
        }
        components.push(joined);
    }
    components
}

fn has_all_keys(rel: &Rel) -> bool {
    rel.join_kind() != Some(JoinKind::Inner)
        || has_key(&rel.inputs[0], &rel.inputs[1], &rel.conjuncts()) && rel.inputs.iter().all(has_all_keys)
}

/// Whether a join below the topmost one is many-to-many.
fn has_early_product(context: &Context, rel: &Rel) -> bool {
    rel.inputs.iter().filter(|input| input.join_kind() == Some(JoinKind::Inner)).any(|join| {
        multiplies(context, &join.inputs[0], &join.inputs[1], &join.conjuncts()) || has_early_product(context, join)
    })
}

fn multiplies(context: &Context, left: &Rel, right: &Rel, conjuncts: &[Expr]) -> bool {
    let (of_left, of_right) = (left.ids(), right.ids());
    let keys: Vec<Expr> = conjuncts.iter().filter(|it| as_key(it, &of_left, &of_right).is_some()).cloned().collect();
    let has_many = |side: &Rel, other: &Rel| {
        size(context, side) == Size::Entities && !side.dependencies(context).assume(&keys).is_key(other.ids())
    };
    has_many(right, left) && has_many(left, right)
}

fn has_key(left: &Rel, right: &Rel, conjuncts: &[Expr]) -> bool {
    let (left, right) = (left.ids(), right.ids());
    conjuncts.iter().any(|conjunct| as_key(conjunct, &left, &right).is_some())
}

fn has_condition(left: &Rel, right: &Rel, conjuncts: &[Expr]) -> bool {
    let (left, right) = (left.ids(), right.ids());
    let both = &left | &right;
    conjuncts.iter().any(|it| reads_any(it, &left) && reads_any(it, &right) && reads_only(it, &both))
}

/// Leaves the inner joins at the top as they are, and orders those further down.
fn order_below(context: &Context, rel: Rel) -> Rel {
    if rel.join_kind() == Some(JoinKind::Inner) {
        rel.map_inputs(|input| order_below(context, input))
    } else {
        order_joins(context, rel)
    }
}

/// The conjuncts of all inner joins at the top.
fn joined_on(rel: &Rel) -> Vec<Expr> {
    if rel.join_kind() != Some(JoinKind::Inner) {
        return Vec::new();
    }
    rel.conjuncts().into_iter().chain(rel.inputs.iter().flat_map(joined_on)).collect()
}

/// The relations that the inner joins at the top put together, from left to right.
fn joined_inputs(rel: &Rel) -> Vec<&Rel> {
    if rel.join_kind() == Some(JoinKind::Inner) {
        rel.inputs.iter().flat_map(joined_inputs).collect()
    } else {
        vec![rel]
    }
}

fn into_joined_inputs(rel: Rel) -> Vec<Rel> {
    if rel.join_kind() == Some(JoinKind::Inner) {
        rel.inputs.into_iter().flat_map(into_joined_inputs).collect()
    } else {
        vec![rel]
    }
}

/// Moves semi and anti joins down like the filters that they are, so that the joins above hold fewer rows.
pub fn sink_semi_joins(context: &Context, rel: Rel) -> Rel {
    let rel = rel.map_inputs(|input| sink_semi_joins(context, input));
    match rel.join_kind() {
        Some(kind @ (JoinKind::Semi | JoinKind::Anti)) => {
            let (left, right, on) = rel.into_sides();
            sink(context, left, kind, right, on)
        }
        _ => rel,
    }
}

fn sink(context: &Context, mut left: Rel, kind: JoinKind, right: Rel, on: Vec<Expr>) -> Rel {
    let own = right.ids();
    let suffices = |side: &Rel| {
        let columns = &side.ids() | &own;
        on.iter().all(|conjunct| reads_only(conjunct, &columns))
    };
    // A copy of the right side may be visible down there, and would be mistaken for it.
    let is_safe = left.inputs.iter().all(|input| input.ids().is_disjoint(&own));
    let target = match &left.op {
        Op::Project(exprs) if is_safe => {
            let inlined = on.iter().map(|conjunct| inline(conjunct, &left.defines, exprs)).collect::<Option<Vec<_>>>();
            inlined.map(|on| (0, on))
        }
        Op::Join(join) if is_safe => match join.kind {
            JoinKind::Inner => left.inputs.iter().position(suffices).map(|side| (side, on.clone())),
            JoinKind::Left => suffices(&left.inputs[0]).then(|| (0, on.clone())),
            // Two bounds on the time are one sliding window.
            JoinKind::Semi if kind == JoinKind::Semi && right.op == Op::Now && left.inputs[1].op == Op::Now => {
                let (left, now, mut both) = left.into_sides();
                both.extend(on.iter().map(|it| it.remap(&|id| if own.contains(&id) { now.defines[0].id } else { id })));
                return left.join(kind, now, both);
            }
            _ => None,
        },
        _ => None,
    };
    // A join with a key stores its left rows, so lookups that drop rows stay ahead of it.
    let has_key = has_key(&left, &right, &on);
    match target.filter(|(side, _)| !(has_key && is_filtered_by_lookups(context, &left, *side))) {
        Some((side, on)) => {
            left.inputs[side].update(|input| sink(context, input, kind, right, on));
            left
        }
        None => left.join(kind, right, on),
    }
}
