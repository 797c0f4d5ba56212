//! Under retraction a top-N keeps every row that it is given, each partition in one vnode. So it is given few.

use freshet_plan::{Counting, Cutoff, SortKey, Task, TopN};

use super::Normalizer;
use crate::crowds::Rewrite;
use crate::estimates::Estimator;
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
        } else if self.sources.crowds.allow(Rewrite::Shortlist, input.rows.source) {
            let source = input.rows.source;
            let shortlist = self.through(Task::Shortlist(top.clone()), input, false);
            self.sources.crowds.count(Rewrite::Shortlist, source, shortlist.rows.source);
            shortlist
        } else {
            input
        }
    }

    /// If the input is an aggregate, it can itself hold back most of its rows. It is then no use to other views, so
    /// this is not done after a HAVING: many views may differ in just that.
    fn with_cutoff(&self, top: &TopN, rows: u64, input: &Query) -> Option<Source> {
        let Source::Aggregate { parts, append_only, .. } = &self.sources.sources[&input.rows.source] else {
            return None;
        };
        if !top.partition.is_empty()
            || top.counting == Counting::DenseRanks
            || !input.rows.filter.is_empty()
            || !self.sources.lookups_for(input.rows.source, &columns_of(input.exprs())).is_empty()
        {
            return None;
        }
        let order = top.order.iter().map(|key| SortKey { expr: input.inline(&key.expr), ..*key }).collect();
        let checks = input.columns.iter().filter(|column| freshet_scalar::can_fail(column)).cloned().collect();
        let (first_rows, first) = &parts[0];
        let salts = Estimator::new(self.sources, self.catalog).salts(first_rows.source, &first.group);
        let cutoff = Cutoff { calls: (0..first.calls.len()).collect(), presence: None, order, rows, salts, checks };
        Some(Source::Aggregate { parts: parts.clone(), append_only: *append_only, cutoff: Some(cutoff) })
    }
}
