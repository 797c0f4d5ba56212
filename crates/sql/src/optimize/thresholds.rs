//! Makes an `EXISTS` with a moving bound read each key's extreme, and not every fact.
//!
//! A device has a reading with `at > (SELECT at FROM clock) - '5 minutes'` exactly if its latest reading is one. So the
//! bound is compared with `max(at)` of each device, and no reading is stored. That pays only for an append-only table,
//! since the maximum of any other input keeps all values.

use freshet_plan::{AggregateFunction, Comparison, Expr, JoinKind, Op};
use freshet_scalar::can_fail;

use super::push_down::inline;
use crate::rel::exprs::{aggregate, as_across, as_key, reads_any, replace};
use crate::rel::{Context, Rel, Var};

/// A join that passes the left rows on one side of a moving bound.
pub struct Threshold {
    /// What is compared with the bound. It can't fail.
    pub term: Expr,
    /// Whether the high values pass, and not the low ones.
    pub passes_high: bool,
    /// Whether the join discards the rows that the bound has passed, as it does for `now()`, which never goes back.
    pub forgets: bool,
}

impl Threshold {
    pub fn of(context: &Context, join: &Rel) -> Option<Self> {
        let (Some(JoinKind::Inner | JoinKind::Semi), [rows, bound]) = (join.join_kind(), &join.inputs[..]) else {
            return None;
        };
        let [conjunct] = &join.conjuncts()[..] else { return None };
        let (term, comparison, _) = as_across(conjunct, &rows.ids(), &bound.ids())?;
        let passes_high = match comparison {
            Comparison::Gt | Comparison::GtEq => true,
            Comparison::Lt | Comparison::LtEq => false,
            Comparison::Eq | Comparison::NotEq => return None,
        };
        let is_clock = matches!(bound.scanned().op, Op::Table(_)) && !bound.is_append_only(context);
        let fits = !can_fail(term) && (is_clock || bound.has_at_most_one_row(context));
        fits.then(|| Self { term: term.clone(), passes_high, forgets: passes_high && bound.reads_now() })
    }
}

pub fn compare_extremes(context: &Context, rel: Rel) -> Rel {
    let rel = rel.map_inputs(|input| compare_extremes(context, input));
    let Some(kind @ (JoinKind::Semi | JoinKind::Anti)) = rel.join_kind() else { return rel };
    match passing_keys(context, &rel) {
        Some((keys, on)) => rel.into_input().join(kind, keys, on),
        None => rel,
    }
}

/// A new right side and new conjuncts for a semi or anti join, if it has this shape.
fn passing_keys(context: &Context, exists: &Rel) -> Option<(Rel, Vec<Expr>)> {
    let (mut right, mut on) = (&exists.inputs[1], exists.conjuncts());
    while let Op::Project(exprs) = &right.op {
        on = on.iter().map(|conjunct| inline(conjunct, &right.defines, exprs)).collect::<Option<_>>()?;
        right = &right.inputs[0];
    }
    // The aggregate would keep a row for each key for ever, where a join that forgets keeps only the recent facts.
    let Threshold { term, passes_high, forgets: false } = Threshold::of(context, right)? else { return None };
    let (facts, bound) = (&right.inputs[0], &right.inputs[1]);
    if !facts.is_append_only(context) || facts.can_fail() {
        return None;
    }
    let (of_left, of_right, of_facts) = (exists.inputs[0].ids(), right.ids(), facts.ids());
    let mut group = Vec::new();
    for conjunct in on.iter().filter(|conjunct| reads_any(conjunct, &of_right)) {
        let key = as_key(conjunct, &of_left, &of_facts).filter(|key| !can_fail(key.right))?.right;
        group.push((context.var(key.ty), key.clone()));
    }
    // Without a group there would be a row even for no facts, for which the bound could fail.
    if group.is_empty() {
        return None;
    }
    let function = if passes_high { AggregateFunction::Max } else { AggregateFunction::Min };
    let extreme = context.var(term.ty);
    let passes = over_columns(&right.conjuncts(), &[(extreme, term.clone())]);
    let on = over_columns(&on, &group);
    let extremes = facts.clone().aggregate(group, vec![(extreme, aggregate(function, term))]);
    Some((extremes.join(JoinKind::Semi, bound.clone(), passes), on))
}

/// The conjuncts, with each of these columns in place of the expression that it holds.
pub fn over_columns(conjuncts: &[Expr], columns: &[(Var, Expr)]) -> Vec<Expr> {
    let column = |part: &Expr| columns.iter().find(|(_, expr)| expr == part).map(|(var, _)| var.expr());
    conjuncts.iter().map(|conjunct| replace(conjunct, &mut &column)).collect()
}
