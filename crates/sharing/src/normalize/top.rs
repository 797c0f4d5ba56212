//! Under retraction a top-N keeps every row that it is given, each partition in one vnode. So it is given few.

use freshet_plan::{Counting, Cutoff, Expr, Function, SortKey, Task, TopN};

use super::Normalizer;
use crate::predicates::{all, can_fail, null, truth};
use crate::sources::{Query, Source, columns_of};

impl Normalizer<'_> {
    /// At least those rows of the input that the top-N yields or skips.
    pub(super) fn candidates(&mut self, top: &TopN, mut input: Query) -> Query {
        let Some(limit) = top.limit else { return input };
        if self.sources.is_append_only(&input.rows, &input.columns) || (limit == 1 && !top.partition.is_empty()) {
            input
        } else if let Some(aggregate) = self.with_cutoff(top, top.offset.saturating_add(limit), &input) {
            input.rows.source = self.sources.add(aggregate, false);
            input
        } else {
            self.through(Task::Shortlist(top.clone()), input, false)
        }
    }

    /// If the input is an aggregate, it can itself hold back most of its rows.
    fn with_cutoff(&self, top: &TopN, rows: u64, input: &Query) -> Option<Source> {
        let Source::Aggregate { parts, append_only, .. } = &self.sources.sources[&input.rows.source] else {
            return None;
        };
        if !top.partition.is_empty()
            || top.counting == Counting::DenseRanks
            || input.rows.filter.iter().any(can_fail)
            || !self.sources.lookups_for(input.rows.source, &columns_of(input.exprs())).is_empty()
        {
            return None;
        }
        // A row that is filtered out comes after all others, and can't fail.
        let passes = (!input.rows.filter.is_empty()).then(|| all(input.rows.filter.iter().cloned()));
        let guarded = |expr: Expr| match &passes {
            Some(passes) => Expr::call(Function::Case, vec![passes.clone(), expr.clone(), null(expr.ty)], expr.ty),
            None => expr,
        };
        let filter =
            passes.iter().map(|_| SortKey { expr: guarded(truth(true)), descending: false, nulls_first: false });
        let order = top.order.iter().map(|key| SortKey { expr: guarded(input.inline(&key.expr)), ..*key });
        let checks =
            input.columns.iter().filter(|column| freshet_scalar::can_fail(column)).cloned().map(guarded).collect();
        let cutoff = Cutoff { order: filter.chain(order).collect(), rows, checks };
        Some(Source::Aggregate { parts: parts.clone(), append_only: *append_only, cutoff: Some(cutoff) })
    }
}
