//! Aggregates over several spans of time side by side: `count(*) FILTER (WHERE at > now() - '1 hour')`, and the same with `CASE`.
//!
//! The input is read once for each span, through a filter like any `WHERE`, and each call counts only its own span's
//! copy. So each span is an ordinary sliding window, which stores only the rows within it and can be shared with other
//! views.

use freshet_plan::{AggregateCall, AggregateFunction, Comparison, Expr, ExprKind, Function, Op, Type};
use freshet_scalar::{cast, fold};

use super::moving::{as_comparison, can_overflow};
use crate::Result;
use crate::rel::exprs::{and, args, boolean, coalesce, compare, integer, intern, not, null, or, reads_any};
use crate::rel::{Context, Ids, Rel, Var, never_null};

/// `moving` are the variables of all moving values, as [`super::moving`] defines them.
pub fn split_spans(context: &Context, rel: &mut Rel, moving: &Ids) -> Result<()> {
    for input in &mut rel.inputs {
        split_spans(context, input, moving)?;
    }
    let Op::Aggregate(aggregate) = &rel.op else { return Ok(()) };
    let input = &rel.inputs[0];
    if rel.reads().is_disjoint(moving) || !input.is_repeatable() {
        return Ok(());
    }
    let (tag, steady) = (context.var(Type::Int4), &input.ids() - moving);
    let mut spans = Spans { tag, steady, moving, present: input.present(context), filters: vec![boolean(true)] };
    let mut aggregate = aggregate.clone();
    for call in &mut aggregate.calls {
        spans.confine(call);
    }
    if aggregate.exprs().any(|expr| reads_any(expr, moving)) {
        return Ok(());
    }
    let copy = |(filter, at)| Ok(context.copy(input)?.filter(vec![filter]).map(vec![(tag, integer(at))]));
    let inputs = spans.filters.into_iter().zip(0..).map(copy).collect::<Result<_>>()?;
    let defines = input.columns().into_iter().filter(|var| !moving.contains(&var.id)).chain([tag]).collect();
    rel.inputs[0] = Rel { op: Op::Union, inputs, defines };
    rel.op = Op::Aggregate(aggregate);
    Ok(())
}

struct Spans<'a> {
    /// The column that says which copy a row belongs to, as a position in `filters`.
    tag: Var,
    steady: Ids,
    moving: &'a Ids,
    present: Ids,
    /// The filter of each copy of the input. The first passes all rows, so that no group goes missing.
    filters: Vec<Expr>,
}

impl Spans<'_> {
    /// Replaces a call's comparison with the moving value by a test for the copies of its span.
    fn confine(&mut self, call: &mut AggregateCall) {
        let (bounds, mut filter) = call.filter.as_ref().map(|filter| self.part(filter, true)).unwrap_or_default();
        let mut copies = vec![and(bounds.clone())];
        if let Some(Expr { kind: ExprKind::Call(Function::Case, branches), .. }) = &mut call.arg
            && let [condition, then, otherwise] = &mut branches[..]
            && let (within, rest) = self.part(condition, filter.is_empty())
            && bounds.is_empty()
            && !within.is_empty()
        {
            let zero = cast(integer(0), then.ty).map(fold);
            let within = and(within);
            copies = match call.function {
                AggregateFunction::Nth { .. } | AggregateFunction::ArrayAgg { .. } => return,
                _ if *otherwise == null(otherwise.ty) => vec![within.clone()],
                // With `ELSE 0`, the call also reads the copy that has all rows, where each adds a zero. That keeps the
                // sum from being NULL, and needs no copy of the rows outside the span. But it would turn a sum of
                // `-0` into `0`.
                AggregateFunction::Sum
                    if never_null(then, &self.present) && zero.as_ref() == Ok(otherwise) && !then.ty.is_float() =>
                {
                    vec![within.clone(), boolean(true)]
                }
                _ => vec![within.clone(), not(coalesce(within.clone(), boolean(false)))],
            };
            *condition = and([rest, vec![self.is_copy(within)]].concat());
        }
        filter.push(or(copies.into_iter().map(|copy| self.is_copy(copy)).collect()));
        call.filter = Some(and(filter));
    }

    /// The conjuncts that compare a row with the moving value, and the others.
    fn part(&self, predicate: &Expr, is_unguarded: bool) -> (Vec<Expr>, Vec<Expr>) {
        // A span's filter is evaluated for all rows, so it takes nothing that the other conjuncts might guard.
        let conjuncts = predicate.conjuncts();
        let is_alone = conjuncts.len() == 1 && is_unguarded;
        let is_safe = |comparison: Expr| is_alone || !args(&comparison).iter().any(can_overflow);
        conjuncts.into_iter().cloned().partition(|it| as_comparison(it, &self.steady, self.moving).is_some_and(is_safe))
    }

    fn is_copy(&mut self, filter: Expr) -> Expr {
        compare(self.tag.expr(), Comparison::Eq, integer(intern(&mut self.filters, filter) as i32))
    }
}
