//! Splits an aggregate into parts, none of which has a DISTINCT call.
//!
//! `count(DISTINCT x)` becomes `count(x)` over the distinct pairs of group and `x`. Those pairs are a source like any
//! other: views share them, and they spread over all workers however few the groups are.

use std::collections::BTreeMap;

use freshet_plan::{
    Aggregate, AggregateCall, AggregateFunction, Comparison, Expr, ExprKind, Fingerprint, Function, Op, Plan, Type,
    Value,
};
use indexmap::IndexSet;

use super::deferred::Staged;
use super::{Needed, Normalizer};
use crate::predicates::{conjuncts, null, truth};
use crate::sources::{Conjuncts, Query, Rows, Source};

impl Normalizer<'_> {
    pub(super) fn aggregate(&mut self, aggregate: &Aggregate, plan: &Plan, needed: &Needed) -> Query {
        let width = aggregate.group.len();
        let calls = needed.range(width..).map(|position| aggregate.calls[position - width].clone()).collect();
        let mut aggregate = Aggregate { group: aggregate.group.clone(), calls };
        let mut input = self.normalize(&plan.inputs[0], &aggregate.exprs().flat_map(Expr::columns).collect());
        aggregate.exprs_mut().for_each(|expr| *expr = input.inline(expr));
        let labels: Vec<_> = aggregate.group.iter_mut().map(number_labels).collect();
        let pins = self.unpin_aggregate(&mut input.rows, &mut aggregate);

        let mut totals = self.totals_showing(&input.rows, aggregate, needed.range(..width).copied());
        totals.pin_columns(width, pins);
        let mut columns: Vec<Expr> = plan.types.iter().copied().map(null).collect();
        for (position, column) in (0..width).chain(needed.range(width..).copied()).zip(totals.columns) {
            columns[position] = match labels.get(position) {
                Some(Some(labels)) => labelled(&column, labels),
                _ => column,
            };
        }
        Query { rows: totals.rows, columns }
    }

    /// The aggregate's groups, and then its calls.
    pub(super) fn totals(&mut self, rows: &Rows, aggregate: Aggregate) -> Query {
        self.totals_of(rows, aggregate, false)
    }

    /// As [`Self::totals`], but the grouping columns at these positions have values that occur in their groups.
    ///
    /// A key stands for all values that are equal, and may be spelled as none of them is. So a group shows one of its own.
    fn totals_showing(
        &mut self,
        rows: &Rows,
        mut aggregate: Aggregate,
        shown: impl IntoIterator<Item = usize>,
    ) -> Query {
        let shown: Vec<usize> = shown.into_iter().filter(|at| !aggregate.group[*at].ty.has_one_form()).collect();
        for arg in shown.iter().map(|at| aggregate.group[*at].clone()) {
            let function = AggregateFunction::spelling(arg.ty);
            aggregate.calls.push(AggregateCall { function, ty: arg.ty, arg: Some(arg), distinct: false, filter: None });
        }
        let mut totals = self.totals(rows, aggregate);
        for at in shown.into_iter().rev() {
            totals.columns[at] = totals.columns.pop().expect("each call has a result");
        }
        totals
    }

    /// `only_counted` is as [`freshet_plan::Totals::only_counted`].
    fn totals_of(&mut self, rows: &Rows, mut aggregate: Aggregate, only_counted: bool) -> Query {
        use AggregateFunction::{BoolAnd, BoolOr, Count, Max, Min};
        for call in aggregate.calls.iter_mut().filter(|call| matches!(call.function, Min | Max | BoolAnd | BoolOr)) {
            call.distinct = false;
        }
        // A distinct value is replaced when an equal one comes that is spelled otherwise.
        let is_respelled = |call: &AggregateCall| {
            call.distinct && call.function != Count && call.arg.as_ref().is_some_and(|arg| !arg.ty.has_one_form())
        };
        let append_only =
            self.sources.is_append_only(rows, aggregate.exprs()) && !aggregate.calls.iter().any(is_respelled);
        let (distinct, plain): (Vec<_>, Vec<_>) = aggregate.calls.iter().cloned().partition(|call| call.distinct);
        // Some part must see every row, or groups would go missing.
        let has_plain_part = !plain.is_empty() || distinct.iter().all(|call| call.filter.is_some());
        let plain = Aggregate { group: aggregate.group.clone(), calls: plain };
        let staged = if has_plain_part { self.defer_lookups(rows, &plain) } else { None };
        let Staged { rows: plain_rows, aggregate: mut all, results } =
            staged.unwrap_or_else(|| Staged::whole(rows, plain));

        // The node has the plain part's calls, and then the distinct ones.
        let (width, first_distinct) = (all.group.len(), all.calls.len());
        let mut alike: BTreeMap<(Expr, Option<Expr>), Vec<usize>> = BTreeMap::new();
        for call in distinct {
            let arg = call.arg.clone().expect("DISTINCT has an argument");
            alike.entry((arg, call.filter.clone())).or_default().push(all.calls.len());
            all.calls.push(AggregateCall { distinct: false, ..call });
        }
        let mut parts = Vec::new();
        if has_plain_part {
            parts.push((plain_rows, only(&all, |index| index < first_distinct)));
        }
        for ((arg, filter), calls) in &alike {
            let mut rows = rows.clone();
            rows.filter.extend(filter.iter().flat_map(conjuncts));
            let part = Aggregate { group: aggregate.group.clone(), ..only(&all, |index| calls.contains(&index)) };
            parts.push(self.distinct_part(&rows, arg, part, calls));
        }
        if width == 0 {
            // A row that no call counts, so that there is a result even for no input.
            parts.push((self.leaf(&Op::Values(vec![Vec::new()]), &[]).rows, only(&all, |_| false)));
        }
        let source = self.sources.add(
            Source::Aggregate { parts, append_only, ranking: None, only_counted },
            append_only && all.calls.is_empty(),
        );

        let (mut results, mut distinct_columns) = (results.into_iter(), width + first_distinct..);
        let mut columns: Vec<Expr> = all.group.iter().enumerate().map(|(at, expr)| Expr::column(at, expr.ty)).collect();
        if only_counted {
            columns[width - 1].ty = Type::Bool;
        }
        for call in &aggregate.calls {
            let column = if call.distinct {
                distinct_columns.next().map(|at| Expr::column(at, call.ty))
            } else {
                results.next()
            };
            columns.push(column.expect("each call has a result"));
        }
        Query { rows: Rows { source, filter: Conjuncts::new() }, columns }
    }

    /// Adds an aggregate as it is. It must have a group, and no DISTINCT call.
    pub(super) fn plain_totals(&mut self, rows: Rows, aggregate: Aggregate) -> Fingerprint {
        let append_only = self.sources.is_append_only(&rows, aggregate.exprs());
        let only_adds = append_only && aggregate.calls.is_empty();
        let parts = vec![(rows, aggregate)];
        self.sources.add(Source::Aggregate { parts, append_only, ranking: None, only_counted: false }, only_adds)
    }

    fn distinct_part(&mut self, rows: &Rows, arg: &Expr, mut part: Aggregate, calls: &[usize]) -> (Rows, Aggregate) {
        let group: Vec<Expr> = part.group.iter().chain([arg]).cloned().collect();
        let only_counted = calls.iter().all(|index| part.calls[*index].function == AggregateFunction::Count);
        let pairs = Aggregate { group, calls: Vec::new() };
        let mut pairs = if only_counted {
            self.totals_of(rows, pairs, true)
        } else {
            self.totals_showing(rows, pairs, [part.group.len()])
        };
        let value = pairs.columns.pop().expect("the argument");
        part.group = pairs.columns;
        for &index in calls {
            part.calls[index].filter = None;
            // With DISTINCT, a call can be ordered by nothing but its argument.
            part.calls[index].exprs_mut().for_each(|expr| *expr = value.clone());
        }
        (pairs.rows, part)
    }
}

/// Makes a CASE that picks among constant texts pick their numbers, which are cheaper to group by. Returns the texts.
fn number_labels(expr: &mut Expr) -> Option<IndexSet<Expr>> {
    let ExprKind::Call(Function::Case, branches) = &mut expr.kind else { return None };
    let mut results: Vec<&mut Expr> = branches.chunks_mut(2).filter_map(<[Expr]>::last_mut).collect();
    if expr.ty != Type::Text || !results.iter().all(|result| matches!(result.kind, ExprKind::Literal(_))) {
        return None;
    }
    let mut labels = IndexSet::new();
    results.iter_mut().for_each(|result| **result = number(labels.insert_full(result.clone()).0));
    expr.ty = Type::Int4;
    Some(labels)
}

fn labelled(column: &Expr, labels: &IndexSet<Expr>) -> Expr {
    let is = |index| Expr::call(Function::Compare(Comparison::Eq), vec![column.clone(), number(index)], Type::Bool);
    let branches = labels.iter().enumerate().flat_map(|(index, label)| [is(index), label.clone()]);
    Expr::call(Function::Case, branches.chain([null(Type::Text)]).collect(), Type::Text)
}

fn number(index: usize) -> Expr {
    Expr::literal(Value::Int(index as i64), Type::Int4)
}

/// The aggregate with all but some of its calls seeing no rows.
fn only(aggregate: &Aggregate, is_kept: impl Fn(usize) -> bool) -> Aggregate {
    let call = |(index, call): (usize, &AggregateCall)| {
        let mut call = call.clone();
        if !is_kept(index) {
            call.exprs_mut().for_each(|expr| *expr = null(expr.ty));
            call.filter = Some(truth(false));
        }
        call
    };
    Aggregate { group: aggregate.group.clone(), calls: aggregate.calls.iter().enumerate().map(call).collect() }
}
