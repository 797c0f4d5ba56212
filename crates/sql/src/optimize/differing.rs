//! Merges two semi or anti joins with `<>` on one key, as in "another supplier has a line in this order, and no other
//! supplier's line is late".
//!
//! [`super::extremes`] would give each an aggregate and a join, and each join stores the left rows. If both read the same
//! table, one aggregate with filtered calls and one semi join do. A left join with a filter would serve for two anti joins
//! as well, but would visit all left rows of a key whenever an extreme changes.

use freshet_plan::{AggregateCall, AggregateFunction, Comparison, Expr, JoinKind, Op};
use freshet_scalar::can_fail;

use super::extremes::Inequality;
use super::thresholds::over_columns;
use crate::rel::exprs::{aggregate, and, coalesce, compare, is_not_null, is_pin, not, or};
use crate::rel::{Context, Rel, Var};

pub fn merge_differing(context: &Context, rel: Rel) -> Rel {
    let rel = rel.map_inputs(|input| merge_differing(context, input));
    match merged(context, &rel) {
        Some((extremes, on)) => rel.into_input().into_input().join(JoinKind::Semi, extremes, on),
        None => rel,
    }
}

/// A semi or anti join that looks in a table or view for a row with the same keys and another value.
struct Search<'a> {
    kind: JoinKind,
    source: &'a Rel,
    filter: Vec<Expr>,
}

impl<'a> Search<'a> {
    fn of(join: &'a Rel) -> Option<Self> {
        let kind = join.join_kind().filter(|kind| matches!(kind, JoinKind::Semi | JoinKind::Anti))?;
        let right = &join.inputs[1];
        let source = if matches!(right.op, Op::Filter(_)) { &right.inputs[0] } else { right };
        let fits = matches!(source.op, Op::Table(_) | Op::View(_)) && !right.can_fail();
        (fits && !join.conjuncts().iter().any(can_fail)).then(|| Self { kind, source, filter: right.conjuncts() })
    }

    /// The least and the greatest value among the rows that it looks at.
    fn ends(&self, context: &Context, value: &Expr) -> [(Var, AggregateCall); 2] {
        [AggregateFunction::Min, AggregateFunction::Max].map(|end| {
            let call = AggregateCall { filter: Expr::all(self.filter.clone()), ..aggregate(end, value.clone()) };
            (context.var(value.ty), call)
        })
    }
}

/// The right side and the conjuncts of a semi join that does the work of `upper` and of the join below it.
fn merged(context: &Context, upper: &Rel) -> Option<(Rel, Vec<Expr>)> {
    let (mut second, lower) = (Search::of(upper)?, &upper.inputs[0]);
    let mut first = Search::of(lower).filter(|first| first.source.op == second.source.op)?;
    let Inequality { keys, comparison: Comparison::NotEq, operands: [own, other], conjunct } =
        Inequality::of(context, lower)?
    else {
        return None;
    };
    let (source, of_second) = (first.source, &second.source.defines);
    let new_id = |id| of_second.iter().position(|var| var.id == id).map_or(id, |at| source.defines[at].id);
    let translated = |conjuncts: Vec<Expr>| -> Vec<Expr> { conjuncts.iter().map(|it| it.remap(&new_id)).collect() };
    second.filter = translated(second.filter);
    let common: Vec<Expr> = first.filter.extract_if(.., |it| second.filter.contains(it)).collect();
    second.filter.retain(|it| !common.contains(it));
    // Views that differ in a pin share their joins, unless it is in the filter of a call.
    if translated(upper.conjuncts()) != lower.conjuncts() || first.filter.iter().chain(&second.filter).any(is_pin) {
        return None;
    }
    let (required, further) = match (first.kind, second.kind) {
        (JoinKind::Semi, _) => (first, second),
        (_, JoinKind::Semi) => (second, first),
        _ => return None,
    };

    let calls = [required.ends(context, &other), further.ends(context, &other)].concat();
    let [least, greatest, further_least, further_greatest] = [0, 1, 2, 3].map(|at| calls[at].0.expr());
    let differs = |ends: [Expr; 2]| or(ends.map(|end| compare(own.clone(), Comparison::NotEq, end)).into());
    // When a right row changes, the join visits only the left rows between its old and new values, if none is NULL.
    let further_ends = [further_least.clone(), further_greatest].map(|end| coalesce(end, least.clone()));
    let is_found = and(vec![is_not_null(further_least), differs(further_ends)]);

    let group: Vec<_> = keys.into_iter().map(|key| (context.var(key.ty), key)).collect();
    let mut on = over_columns(&Vec::from_iter(lower.conjuncts().into_iter().filter(|it| *it != conjunct)), &group);
    on.extend([is_not_null(least.clone()), differs([least, greatest])]);
    on.push(if further.kind == JoinKind::Semi { is_found } else { not(is_found) });
    let rows = source.clone().filter(common).filter(vec![or(vec![and(required.filter), and(further.filter)])]);
    Some((rows.aggregate(group, calls), on))
}
