//! Holds back the groups that are far from the top, when only top-Ns read an aggregate.
//!
//! A top-N has to keep every row that it is given, and most changes of a large aggregate are of groups that will never
//! be among the first. So the groups are dealt over a few lanes, and each lane shows only those that are ordered before
//! its [`Bound`]. The rest cost nothing, since the aggregate has them anyway: when too few or too many are shown, the
//! lane is read again for a new bound. It is set at a fixed share of the groups, which keeps that rare.
//!
//! Most rows are dismissed by their *rank*: a number made from the first sort key, which never falls along the order.

use arrow::array::{Array, AsArray};
use arrow::datatypes::Int64Type;
use freshet_plan::{Expr, Type};
use freshet_rows::{Batch, Codec, Field, Rows};
use freshet_scalar::{Program, can_fail};
use freshet_state::compare;

use super::bounds::Bound;
use super::results::Results;
use crate::select::ordinals;
use crate::{Emit, Errors, OverBudget};

/// A new bound shows at least one in so many of a lane's groups, and is kept until it shows so many times more.
const SHOWN_ONE_IN: usize = 128;
const GROWTH_MAX: i64 = 4;

pub struct Cutoff {
    output: u32,
    pub calls: Vec<usize>,
    /// The calls that it reads of every row.
    pub ranked_calls: Vec<usize>,
    presence: Option<usize>,
    keys: Vec<Program>,
    /// What is evaluated for every row, only for its errors.
    checks: Vec<Program>,
    order: Codec,
    wanted: i64,
}

impl Cutoff {
    /// `width` is the number of columns that the groups have.
    pub fn new(cutoff: &freshet_plan::Cutoff, output: u32, width: usize) -> Self {
        let keys = cutoff.order.iter().map(|key| &key.expr);
        let checks = keys.clone().filter(|key| can_fail(key)).chain(&cutoff.checks);
        let ranked = keys.clone().take(1).chain(checks.clone()).flat_map(Expr::columns);
        let ranked = ranked.filter_map(|column| Some(cutoff.calls[column.checked_sub(width)?]));
        Self {
            output,
            calls: cutoff.calls.clone(),
            ranked_calls: ranked.chain(cutoff.presence).collect(),
            presence: cutoff.presence,
            keys: keys.map(Program::compile).collect(),
            checks: checks.map(Program::compile).collect(),
            order: Codec::new(cutoff.order.iter().map(|key| Field::sort(key.expr.ty, key.descending, key.nulls_first))),
            wanted: cutoff.rows.clamp(1, u32::MAX.into()) as i64,
        }
    }

    /// Passes on the changes that their lanes show. A row's bounds, one for each output, are at its `start`.
    pub fn admit(
        &self,
        changes: &Results,
        starts: &[usize],
        bounds: &mut [Bound],
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        self.check(changes, out);
        let (at, ranks) = (|row: u32| starts[row as usize] + self.output as usize, self.ranks(changes));
        let near =
            self.rows(changes, |row| ranks.as_ref().is_none_or(|ranks| ranks[row] <= bounds[at(row as u32)].rank));
        if near.is_empty() {
            return Ok(());
        }
        let batch = changes.take(&self.calls, &near);
        let counts = near
            .iter()
            .zip(self.sort_keys(&batch).iter())
            .zip(&batch.counts)
            .map(|((row, key), count)| {
                let bound = &mut bounds[at(*row)];
                let count = count * i64::from(bound.shows(key));
                bound.shown += count;
                count
            })
            .collect();
        self.emit(batch, counts, out)
    }

    /// Whether the lane must be read for a new bound.
    pub fn has_outlived(&self, bound: &Bound) -> bool {
        self.is_short(bound) || self.has_grown(bound, GROWTH_MAX)
    }

    fn is_short(&self, bound: &Bound) -> bool {
        bound.key.is_some() && bound.shown < self.wanted
    }

    fn has_grown(&self, bound: &Bound, times: i64) -> bool {
        bound.shown > times * bound.shown_at_first.max(self.wanted)
    }

    /// Given all of a lane's groups, moves its bound if that is due or soon will be, and emits the rows that it passes.
    pub fn revise(&self, groups: &Results, bound: &mut Bound, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if !self.is_short(bound) && !self.has_grown(bound, GROWTH_MAX / 2) {
            return Ok(());
        }
        let (mut near, ranks) = (self.rows(groups, |_| true), self.ranks(groups));
        // Rows that have been leaving will go on doing so.
        let least = if self.is_short(bound) { 4 * self.wanted } else { self.wanted + self.wanted / 2 };
        let last = Some((near.len() / SHOWN_ONE_IN).max(least as usize)).filter(|last| *last < near.len());
        let mut rank = i64::MAX;
        if let Some((last, ranks)) = last.zip(ranks) {
            rank = *near.iter().map(|row| ranks[*row as usize]).collect::<Vec<_>>().select_nth_unstable(last).1;
            near.retain(|row| ranks[*row as usize] <= rank.max(bound.rank));
        }
        let batch = groups.take(&self.calls, &near);
        let keys = self.sort_keys(&batch);
        let nth = |last| keys.iter().collect::<Vec<_>>().select_nth_unstable_by(last, |a, b| compare(a, b)).1.to_vec();
        let new = Bound { key: last.map(nth), rank, ..Bound::NONE };
        let shown = keys.iter().filter(|key| new.shows(key)).count() as i64;
        let counts = keys.iter().map(|key| i64::from(new.shows(key)) - i64::from(bound.shows(key))).collect();
        *bound = Bound { shown, shown_at_first: shown, ..new };
        self.emit(batch, counts, out)
    }

    /// Those that are groups of this output, and are kept.
    fn rows(&self, results: &Results, keep: impl Fn(usize) -> bool) -> Vec<u32> {
        let sizes = self.sizes(results);
        let rows = (0..results.len()).filter(|row| keep(*row) & sizes.is_none_or(|sizes| sizes[*row] != 0));
        rows.map(|row| row as u32).collect()
    }

    fn sizes<'a>(&self, results: &'a Results) -> Option<&'a [i64]> {
        Some(results.call(self.presence?).as_primitive::<Int64Type>().values())
    }

    fn check(&self, results: &Results, errors: &mut dyn Errors) {
        for check in &self.checks {
            let (sizes, (_, failures)) =
                (self.sizes(results), check.evaluate(&results.columns(&self.calls), results.len()));
            for failure in failures.iter().filter(|failure| sizes.is_none_or(|sizes| sizes[failure.row] != 0)) {
                errors.error(Some(self.output), &failure.error, results.counts[failure.row]);
            }
        }
    }

    /// `None` if there are no numbers for these values.
    fn ranks(&self, results: &Results) -> Option<Vec<i64>> {
        let (column, _) = self.keys.first()?.evaluate(&results.columns(&self.calls), results.len());
        let (field, mut ranks) = (self.order.fields()[0], ordinals(&column)?);
        if matches!(field.ty, Type::Float4 | Type::Float8) {
            // The two zeros sort as one.
            ranks.iter_mut().filter(|rank| **rank == -1).for_each(|rank| *rank = 0);
        }
        ranks.iter_mut().for_each(|rank| *rank ^= -i64::from(field.descending));
        if let Some(nulls) = column.nulls() {
            let null = if field.nulls_first { i64::MIN } else { i64::MAX };
            (!nulls.inner()).set_indices().for_each(|row| ranks[row] = null);
        }
        Some(ranks)
    }

    fn sort_keys(&self, batch: &Batch) -> Rows {
        let columns: Vec<_> = self.keys.iter().map(|key| key.evaluate(&batch.columns, batch.len()).0).collect();
        self.order.encode(&columns, batch.len())
    }

    /// Emits the rows with these counts, but for those of zero.
    fn emit(&self, batch: Batch, counts: Vec<i64>, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let batch = Batch::new(batch.columns, counts);
        let changed = batch.filter(&batch.counts.iter().map(|count| Some(*count != 0)).collect());
        changed.chunks().try_for_each(|batch| out.emit(self.output, batch))
    }
}
