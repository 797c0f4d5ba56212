//! Cuts a reader's pre-aggregation in two: what its cells hold, and how those *roll up* to its groups.

use std::collections::BTreeSet;

use freshet_plan::{AggregateFunction, Expr, ExprKind, Partial, Type};
use indexmap::IndexSet;

use crate::shape::Shape;

/// A largest expression that reads only one dimension, or only the facts and their windows.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Term {
    /// It is `None` for the facts.
    pub path: Option<usize>,
    /// Over the kernel's output.
    pub expr: Expr,
}

/// An argument whose values a cell keeps without regard to which facts had them.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Measure {
    pub term: Term,
    /// If so, only the number and the sum of its values matter.
    pub is_summed: bool,
}

pub struct Cut {
    /// The facts for which one of these is not true are of no concern to the reader.
    pub conditions: Vec<Term>,
    pub measures: IndexSet<Measure>,
    /// All other terms. The facts of a cell agree in them.
    pub labels: IndexSet<Term>,
    /// Over the reader's number, the measures and the labels. It makes the same records as the reader itself.
    pub rollup: Partial,
}

impl Term {
    fn of(expr: &Expr, shape: &Shape) -> Option<Self> {
        let keyed = |column| shape.origin(column).0.filter(|path| shape.paths[*path].window.is_none());
        let mut paths = expr.columns().into_iter().map(keyed);
        let path = paths.next().filter(|first| paths.all(|other| other == *first))?;
        Some(Self { path, expr: expr.clone() })
    }
}

/// As [`Measure::is_summed`]. It is `None` for a function that has an order, or that does not skip NULLs.
fn is_summed(function: &AggregateFunction, arg: Type) -> Option<bool> {
    use AggregateFunction::*;
    match function {
        Partial(function) | OrNull(function) => is_summed(function, arg),
        Count | Sum | Avg => {
            Some(matches!(arg, Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric { .. } | Type::Float8))
        }
        Min | Max | BoolAnd | BoolOr | VarPop | VarSamp | StddevPop | StddevSamp | Percentile { .. } | Mode { .. } => {
            Some(false)
        }
        _ => None,
    }
}

/// Replaces the expression's terms by columns from `first` on.
fn label(expr: &mut Expr, shape: &Shape, first: usize, labels: &mut IndexSet<Term>) {
    if let Some(term) = Term::of(expr, shape) {
        expr.kind = ExprKind::Column(first + labels.insert_full(term).0);
    } else if let ExprKind::Call(_, args) = &mut expr.kind {
        args.iter_mut().for_each(|arg| label(arg, shape, first, labels));
    }
}

impl Cut {
    /// `None` if the reader can have no cells. Terms that may run away are left to their reader, who is blamed for that time.
    pub fn of(partial: &Partial, shape: &Shape) -> Option<Self> {
        let (mut rollup, mut conditions) = (partial.clone(), Vec::new());
        rollup.filter.retain(|conjunct| Term::of(conjunct, shape).map(|term| conditions.push(term)).is_none());

        let (mut measures, mut labelled) = (IndexSet::new(), Vec::from_iter(&mut rollup.filter));
        let mut measure = |expr: &mut Expr, is_summed: Option<bool>| {
            let (at, _) = measures.insert_full(Measure { term: Term::of(expr, shape)?, is_summed: is_summed? });
            expr.kind = ExprKind::Column(1 + at);
            Some(())
        };
        // The last column of a DISTINCT has the most values.
        for (from_last, expr) in rollup.aggregate.group.iter_mut().rev().enumerate() {
            if measure(expr, (partial.is_distinct && from_last == 0).then_some(false)).is_none() {
                labelled.push(expr);
            }
        }
        for call in &mut rollup.aggregate.calls {
            let is_summed = call.arg.as_ref().and_then(|arg| is_summed(&call.function, arg.ty));
            match call.arg.as_mut().and_then(|arg| measure(arg, is_summed)) {
                Some(()) => labelled.extend(&mut call.filter),
                None => labelled.extend(call.exprs_mut()),
            }
        }
        let mut labels = IndexSet::new();
        labelled.into_iter().for_each(|expr| label(expr, shape, 1 + measures.len(), &mut labels));

        let cut = Self { conditions, measures, labels, rollup };
        let can_run_away = cut.terms().any(|term| freshet_scalar::can_run_away(&term.expr, &|_| true));
        (!partial.append_only && !can_run_away && !cut.paths().is_empty()).then_some(cut)
    }

    fn terms(&self) -> impl Iterator<Item = &Term> {
        self.conditions.iter().chain(self.measures.iter().map(|measure| &measure.term)).chain(&self.labels)
    }

    /// The paths of its terms, in order.
    pub fn paths(&self) -> Vec<usize> {
        Vec::from_iter(self.terms().filter_map(|term| term.path).collect::<BTreeSet<_>>())
    }
}
