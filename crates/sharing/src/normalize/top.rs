//! Under retraction a top-N keeps every row that it is given, each partition in one vnode. So it is given few.

use freshet_plan::{Counting, Expr, Ranking, SortKey, Task, TopN};

use super::Normalizer;
use crate::crowds::Rewrite;
use crate::predicates::or_null;
use crate::sources::{Query, Source, columns_of, fingerprint};

/// Over how many vnodes a ranking's groups are spread. Each worker that has one passes its own first rows to the top-N.
const RANKING_SALTS: u16 = 48;

impl Normalizer<'_> {
    /// At least those rows of the input that the top-N yields or skips.
    pub(super) fn candidates(&mut self, top: &TopN, mut input: Query) -> Query {
        let Some(limit) = top.limit else { return input };
        if self.sources.is_append_only(&input.rows, &input.columns) || (limit == 1 && !top.partition.is_empty()) {
            input
        } else if let Some(aggregate) = self.pruned_aggregate(top, top.offset.saturating_add(limit), &input) {
            let pruned = self.sources.add(aggregate, false);
            if !input.rows.filter.is_empty() {
                self.sources.context.crowds.count(Rewrite::PruneAfterHaving, input.rows.source, pruned);
            }
            input.rows.source = pruned;
            input
        } else {
            self.shortlist(top, input)
        }
    }

    /// The first rows of each of many lanes, unless the top-N is one of a crowd.
    fn shortlist(&mut self, top: &TopN, input: Query) -> Query {
        let (source, task) = (input.rows.source, Task::Shortlist(top.clone()));
        let (crowds, made) = (&mut self.sources.context.crowds, fingerprint(&(&task, &input)));
        let rewrites = [Rewrite::Shortlist, Rewrite::WholeShortlist];
        rewrites.into_iter().for_each(|rewrite| crowds.count(rewrite, source, made));
        let own = if top.partition.is_empty() { Rewrite::WholeShortlist } else { Rewrite::Shortlist };
        if crowds.allow(own, source) { self.through(task, input, false) } else { input }
    }

    /// If the input is an aggregate, it can itself hold back most of its rows. It is then no use to other views.
    fn pruned_aggregate(&self, top: &TopN, rows: u64, input: &Query) -> Option<Source> {
        let Source::Aggregate { parts, append_only, .. } = &self.sources.sources[&input.rows.source] else {
            return None;
        };
        if !top.partition.is_empty()
            || top.counting == Counting::DenseRanks
            || input.rows.filter.iter().any(freshet_scalar::can_fail)
            || !(input.rows.filter.is_empty()
                || self.sources.context.crowds.allow(Rewrite::PruneAfterHaving, input.rows.source))
            || !self.sources.lookups_for(input.rows.source, &columns_of(input.exprs())).is_empty()
        {
            return None;
        }
        // The top-N gets NULL for an input column that fails, and must find the rows in the same order as the ranking.
        let as_received = |position: usize, _| {
            let column = input.columns[position].clone();
            if freshet_scalar::can_fail(&column) { or_null(column) } else { column }
        };
        let order = top.order.iter().map(|key| SortKey { expr: key.expr.substitute(&as_received), ..*key }).collect();
        let checks = input.columns.iter().filter(|column| freshet_scalar::can_fail(column)).cloned().collect();
        let (first, salts) = (&parts[0].1, RANKING_SALTS);
        let having = Expr::all(input.rows.filter.iter().cloned().collect());
        let ranking =
            Ranking { calls: (0..first.calls.len()).collect(), presence: None, having, order, rows, salts, checks };
        Some(Source::Aggregate {
            parts: parts.clone(),
            append_only: *append_only,
            ranking: Some(ranking),
            only_counted: false,
        })
    }
}
