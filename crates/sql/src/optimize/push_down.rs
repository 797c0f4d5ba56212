//! Predicate pushdown: moves each conjunct as far towards the sources as it can go, and simplifies the outer joins that
//! it passes.
//!
//! A conjunct with a free variable goes no further than it must, since decorrelation will pull it up.

use freshet_plan::{Expr, JoinKind, Op};
use freshet_scalar::can_fail;

use super::first_rows::limit_row_numbers;
use super::predicates::{conjuncts, implied};
use crate::limits::INLINED_NODES_MAX;
use crate::rel::exprs::{bigint, is_over, reads_only, replace, size};
use crate::rel::{Ids, Rel, Var, ids, rejects_nulls};

pub fn push_down(rel: Rel) -> Rel {
    push(rel, Vec::new())
}

fn push(mut rel: Rel, mut predicates: Vec<Expr>) -> Rel {
    if let Op::Filter(_) = rel.op {
        predicates.extend(rel.conjuncts());
        return push(rel.into_input(), predicates);
    }
    let predicates = conjuncts(predicates);
    let (below, above) = match &rel.op {
        Op::Join(join) => return push_into_join(join.kind, rel, predicates),
        Op::Window(window) => {
            let (below, above) = split(predicates, |predicate| is_constant_within(predicate, &window.partition));
            let mut rel = rel.map_inputs(|input| push(input, below.clone()));
            let above = limit_row_numbers(&mut rel, above);
            return rel.filter(above);
        }
        Op::Project(exprs) => split(predicates, |predicate| inline(predicate, &rel.defines, exprs)),
        Op::Union => {
            let columns = ids(&rel.defines);
            split(predicates, |predicate| reads_only(predicate, &columns).then(|| predicate.clone()))
        }
        Op::Series { .. } | Op::Unnest(_) => {
            let columns = rel.inputs[0].ids();
            split(predicates, |predicate| reads_only(predicate, &columns).then(|| predicate.clone()))
        }
        Op::Aggregate(aggregate) => {
            let group = &rel.defines[..aggregate.group.len()];
            split(predicates, |predicate| {
                is_over(predicate, &ids(group)).then(|| inline(predicate, group, &aggregate.group))?
            })
        }
        Op::TopN(top) => split(predicates, |predicate| is_constant_within(predicate, &top.partition)),
        _ => (Vec::new(), predicates),
    };
    rel.update(|rel| rel.map_inputs(|input| push(input, below.clone())));
    rel.filter(above)
}

/// The predicates that `lowered` can express below an operator, and the others.
fn split(predicates: Vec<Expr>, lowered: impl Fn(&Expr) -> Option<Expr>) -> (Vec<Expr>, Vec<Expr>) {
    let (mut below, mut above) = (Vec::new(), Vec::new());
    for predicate in predicates {
        match lowered(&predicate) {
            Some(lowered) => below.push(lowered),
            None => above.push(predicate),
        }
    }
    (below, above)
}

/// Replaces variables by their definitions, unless that makes the expression too large.
pub fn inline(expr: &Expr, vars: &[Var], definitions: &[Expr]) -> Option<Expr> {
    let mut growth = 0;
    let inlined = replace(expr, &mut |part| {
        let id = part.as_column()?;
        let definition = &definitions[vars.iter().position(|var| var.id == id)?];
        growth += size(definition) - 1;
        (growth <= INLINED_NODES_MAX).then(|| definition.clone())
    });
    (growth <= INLINED_NODES_MAX).then_some(inlined)
}

/// An expression over `rel`, as one over [`Rel::scanned`], unless that makes it too large.
pub fn over_source(rel: &Rel, expr: &Expr) -> Option<Expr> {
    match &rel.op {
        Op::Project(exprs) => over_source(&rel.inputs[0], &inline(expr, &rel.defines, exprs)?),
        Op::Filter(_) => over_source(&rel.inputs[0], expr),
        _ => Some(expr.clone()),
    }
}

/// The predicate, if it keeps or drops whole partitions.
fn is_constant_within(predicate: &Expr, partition: &[Expr]) -> Option<Expr> {
    let rest = replace(predicate, &mut |part| partition.contains(part).then(|| bigint(0)));
    rest.columns().is_empty().then(|| predicate.clone())
}

fn push_into_join(kind: JoinKind, mut rel: Rel, predicates: Vec<Expr>) -> Rel {
    if matches!(kind, JoinKind::Left | JoinKind::Full) {
        drop_unmatched(&mut rel, &predicates);
    }
    let kind = rel.join_kind().expect("still a join");
    let (mut left, mut right, on) = rel.into_sides();
    let (left_ids, right_ids) = (left.ids(), right.ids());
    let (mut on, mut above) = match kind {
        JoinKind::Inner => (conjuncts([on, predicates].concat()), Vec::new()),
        _ => (conjuncts(on), predicates),
    };

    let (mut to_left, mut to_right) = (Vec::new(), Vec::new());
    if kind != JoinKind::Full {
        to_left = take_for(&mut above, &left_ids);
        if matches!(kind, JoinKind::Inner | JoinKind::Semi) {
            // A conjunct that can raise an error stays in a semi join. As a filter it would also see the rows that have
            // no match.
            let guarded =
                on.extract_if(.., |conjunct| kind == JoinKind::Semi && can_fail(conjunct)).collect::<Vec<_>>();
            to_left.extend(take_for(&mut on, &left_ids));
            on.extend(guarded);
            drop_unmatched(&mut left, &on);
        }
        to_right = take_for(&mut on, &right_ids);
        drop_unmatched(&mut right, &on);
    }
    let (left, right) = (push(left, to_left), push(right, to_right));
    match kind {
        JoinKind::Inner if left.is_unit() => right.filter(on),
        JoinKind::Inner if right.is_unit() => left.filter(on),
        _ => left.join(kind, right, on).filter(above),
    }
}

/// Removes the predicates that concern one side alone, and adds what the others imply for it.
fn take_for(predicates: &mut Vec<Expr>, side: &Ids) -> Vec<Expr> {
    let mut taken: Vec<Expr> = predicates.extract_if(.., |predicate| reads_only(predicate, side)).collect();
    taken.extend(predicates.iter().filter_map(|predicate| implied(predicate, side)));
    taken
}

/// Simplifies outer joins whose NULL-padded rows these predicates, further up, would drop anyway.
fn drop_unmatched(rel: &mut Rel, predicates: &[Expr]) {
    let rejected = |side: &Rel| {
        let nulls = side.ids();
        predicates.iter().any(|predicate| rejects_nulls(predicate, &nulls))
    };
    let kind = match &mut rel.op {
        _ if predicates.is_empty() => return,
        Op::Join(join) => &mut join.kind,
        Op::Filter(_) | Op::Project(_) => return drop_unmatched(&mut rel.inputs[0], predicates),
        _ => return,
    };
    if *kind == JoinKind::Full && !rejected(&rel.inputs[0]) && rejected(&rel.inputs[1]) {
        rel.inputs.swap(0, 1);
    }
    if *kind == JoinKind::Full && rejected(&rel.inputs[0]) {
        *kind = JoinKind::Left;
    }
    if *kind == JoinKind::Left && rejected(&rel.inputs[1]) {
        *kind = JoinKind::Inner;
    }
    let preserved = match kind {
        JoinKind::Full => 0,
        JoinKind::Inner => 2,
        _ => 1,
    };
    for input in rel.inputs[..preserved].iter_mut() {
        drop_unmatched(input, predicates);
    }
}
