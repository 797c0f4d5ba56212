//! Aggregates over several spans of time side by side: `count(*) FILTER (WHERE at > now() - '1 hour')`, and the same with `CASE`.
//!
//! The input is read once for each span, through a filter like any `WHERE`, and each call counts only its own span's
//! copy. So a span keeps only the rows within it, and shares them with other views.

use freshet_plan::{AggregateCall, AggregateFunction, Comparison, Expr, ExprKind, Function, Op, Type};
use freshet_scalar::{cast, fold};

use super::moving::as_comparison;
use crate::Result;
use crate::rel::exprs::{and, boolean, coalesce, compare, integer, intern, not, null, or, reads_any};
use crate::rel::{Context, Ids, Rel, Var, never_null};

/// `moving` are the variables of all values that keep moving.
pub fn split_spans(context: &Context, rel: &mut Rel, moving: &Ids) -> Result<()> {
    rel.inputs.iter_mut().try_for_each(|input| split_spans(context, input, moving))?;
    let Op::Aggregate(aggregate) = &rel.op else { return Ok(()) };
    let input = &rel.inputs[0];
    if rel.reads().is_disjoint(moving) || !input.is_repeatable() {
        return Ok(());
    }
    let (tag, steady) = (context.var(Type::Int4), &input.ids() - moving);
    let mut spans = Spans { tag, steady, moving, present: input.present(context), filters: vec![boolean(true)] };
    let mut aggregate = aggregate.clone();
    aggregate.calls.iter_mut().for_each(|call| spans.confine(call));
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
    /// A row's position in `filters`.
    tag: Var,
    steady: Ids,
    moving: &'a Ids,
    present: Ids,
    /// Of each copy. The first has all rows, so that no group goes missing.
    filters: Vec<Expr>,
}

impl Spans<'_> {
    /// Makes a call read the copies of its span in place of comparing.
    fn confine(&mut self, call: &mut AggregateCall) {
        let (bounds, mut filter) = call.filter.as_ref().map(|filter| self.part(filter)).unwrap_or_default();
        let mut copies = vec![and(bounds.clone())];
        if let Some(Expr { kind: ExprKind::Call(Function::Case, branches), .. }) = &mut call.arg
            && let [condition, then, otherwise] = &mut branches[..]
            && let (within, rest) = self.part(condition)
            && bounds.is_empty()
            && !within.is_empty()
        {
            let zero = cast(integer(0), then.ty).map(fold);
            let within = and(within);
            copies = match call.function {
                AggregateFunction::Nth { .. } | AggregateFunction::ArrayAgg { .. } => return,
                _ if *otherwise == null(otherwise.ty) => vec![within.clone()],
                // Zeros add nothing, and a sum with one of them is no less NULL than with these values.
                AggregateFunction::Sum if never_null(then, &self.present) && zero.as_ref() == Ok(otherwise) => {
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
    fn part(&self, predicate: &Expr) -> (Vec<Expr>, Vec<Expr>) {
        predicate
            .conjuncts()
            .into_iter()
            .cloned()
            .partition(|it| as_comparison(it, &self.steady, self.moving).is_some())
    }

    fn is_copy(&mut self, filter: Expr) -> Expr {
        compare(self.tag.expr(), Comparison::Eq, integer(intern(&mut self.filters, filter) as i32))
    }
}
