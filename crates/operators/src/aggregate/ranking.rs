//! One output of an aggregate that only a top-N reads: which of the groups are within a [`Bound`].
//!
//! Most rows are dismissed by their *rank*: a number made from the first sort key, which never falls along the order.

use arrow::array::{Array, ArrayRef, AsArray};
use freshet_plan::{Expr, Type};
use freshet_rows::{Codec, Field, Rows, numeric};
use freshet_scalar::{Program, RowFailure, can_fail};

use super::pruning::Bound;
use super::results::Results;
use crate::select::ordinals;
use crate::{Emit, Errors, OverBudget};

/// A new bound shows at least one and a half times the rows that are wanted, and this many more.
const SPARE_ROWS: usize = 4;

pub struct Ranking {
    output: u32,
    pub calls: Vec<usize>,
    presence: Option<usize>,
    having: Option<Compiled>,
    /// The aggregate call that the first sort key consists of, if that key is just a call.
    ranked_call: Option<usize>,
    keys: Vec<Compiled>,
    /// The positions of the sort keys that can fail.
    fallible_keys: Vec<usize>,
    /// What is evaluated for every row, only for its errors.
    checks: Vec<Compiled>,
    order: Codec,
    /// How many rows the top-N yields or skips.
    pub wanted: usize,
}

/// An expression, compiled over just the columns that it reads.
struct Compiled {
    program: Program,
    columns: Vec<usize>,
}

impl Compiled {
    fn new(expr: &Expr) -> Self {
        let columns = expr.columns();
        let program = Program::compile_remapped(expr, &|column| columns.range(..column).count());
        Self { program, columns: columns.into_iter().collect() }
    }
}

/// The rows that are within a bound.
#[derive(Default)]
pub struct Within {
    pub rows: Vec<u32>,
    /// The sort keys of all rows that were examined. `positions` says where each of `rows` is among them.
    keys: Rows,
    positions: Vec<usize>,
    /// The rank of every row, or `None` if the first sort key has no ranks.
    ranks: Option<Vec<i64>>,
}

impl Within {
    /// Each row, with its sort key.
    pub fn keyed(&self) -> impl Iterator<Item = (u32, &[u8])> {
        self.rows.iter().zip(&self.positions).map(|(row, position)| (*row, self.keys.get(*position)))
    }

    /// No row that is ordered before this one has a greater rank.
    pub fn rank(&self, row: u32) -> i64 {
        self.ranks.as_ref().map_or(i64::MAX, |ranks| ranks[row as usize])
    }
}

impl Ranking {
    /// `width` is the number of columns that the groups have.
    pub fn new(ranking: &freshet_plan::Ranking, output: u32, width: usize) -> Self {
        let keys = ranking.order.iter().map(|key| &key.expr);
        let checks = keys.clone().filter(|key| can_fail(key)).chain(&ranking.checks);
        Self {
            output,
            calls: ranking.calls.clone(),
            presence: ranking.presence,
            having: ranking.having.as_ref().map(Compiled::new),
            ranked_call: keys.clone().next().and_then(|key| Some(ranking.calls[key.as_column()?.checked_sub(width)?])),
            fallible_keys: (0..ranking.order.len()).filter(|key| can_fail(&ranking.order[*key].expr)).collect(),
            keys: keys.map(Compiled::new).collect(),
            checks: checks.map(Compiled::new).collect(),
            order: Codec::new(
                ranking.order.iter().map(|key| Field::sort(key.expr.ty, key.descending, key.nulls_first)),
            ),
            wanted: ranking.rows.clamp(1, u32::MAX.into()) as usize,
        }
    }

    /// The aggregate call that the first sort key consists of, if it is just a call, and how that key sorts.
    pub fn ranked_call(&self) -> Option<(usize, Field)> {
        self.ranked_call.zip(self.order.fields().first().copied())
    }

    /// Whether [`Ranking::check`] has anything to do.
    pub fn has_checks(&self) -> bool {
        !self.checks.is_empty()
    }

    /// The fewest rows that a new bound shows.
    pub fn least_target(&self) -> usize {
        self.wanted + self.wanted / 2 + SPARE_ROWS
    }

    /// The rows that are groups of this output, and that the bound shows.
    pub fn within(&self, results: &Results, bound: &Bound) -> Within {
        let ranks = self.ranks(results);
        let near = self.near(results, ranks.as_deref(), bound);
        Within { ranks, ..self.by_keys(results, &near, bound) }
    }

    /// As [`Ranking::within`], but only the rows. Sort keys are made just for those whose rank does not tell.
    pub fn shown(&self, results: &Results, bound: &Bound) -> Vec<u32> {
        let ranks = bound.key.as_ref().and_then(|_| self.ranks(results));
        let mut rows = self.near(results, ranks.as_deref(), bound);
        if bound.key.is_some() {
            // The greatest rank also stands for one that is not known.
            let ranks = ranks.filter(|_| bound.rank < i64::MAX);
            let may_tie = |row: &mut u32| ranks.as_ref().is_none_or(|ranks| ranks[*row as usize] == bound.rank);
            let ties: Vec<u32> = rows.extract_if(.., may_tie).collect();
            rows.extend(self.by_keys(results, &ties, bound).rows);
        }
        rows
    }

    /// This output's rows whose rank is not past the bound.
    fn near(&self, results: &Results, ranks: Option<&[i64]>, bound: &Bound) -> Vec<u32> {
        let mut near: Vec<u32> = match ranks {
            Some(ranks) => (0..).zip(ranks).filter(|(_, rank)| **rank <= bound.rank).map(|(row, _)| row).collect(),
            None => (0..results.len() as u32).collect(),
        };
        self.retain_own(results, &mut near);
        self.retain_sortable(results, &mut near);
        near
    }

    /// Leaves out the rows for which a sort key fails. The top-N drops those, so they must not count as shown. Otherwise its
    /// rows would depend on the bound while the view is in error, and a top-N that replaced it then would have other rows.
    fn retain_sortable(&self, results: &Results, rows: &mut Vec<u32>) {
        for key in &self.fallible_keys {
            if rows.is_empty() {
                return;
            }
            let (_, failures) = self.evaluate(&self.keys[*key], &results.select(rows));
            let mut has_failed = vec![false; rows.len()];
            failures.iter().for_each(|failure| has_failed[failure.row] = true);
            let mut has_failed = has_failed.into_iter();
            rows.retain(|_| has_failed.next() == Some(false));
        }
    }

    /// Those of these rows whose sort keys the bound shows.
    fn by_keys(&self, results: &Results, rows: &[u32], bound: &Bound) -> Within {
        if rows.is_empty() {
            return Within::default();
        }
        let selected = results.select(rows);
        let columns: Vec<_> = self.keys.iter().map(|key| self.evaluate(key, &selected).0).collect();
        let keys = self.order.encode(&columns, rows.len());
        let positions: Vec<usize> = (0..rows.len()).filter(|position| bound.shows(keys.get(*position))).collect();
        Within { rows: positions.iter().map(|position| rows[*position]).collect(), keys, positions, ranks: None }
    }

    /// Leaves only the rows that are groups of this output, and pass its HAVING.
    fn retain_own(&self, results: &Results, rows: &mut Vec<u32>) {
        if let Some(presence) = self.presence {
            rows.retain(|row| results.counts_any(presence, *row as usize));
        }
        if let Some(having) = self.having.as_ref().filter(|_| !rows.is_empty()) {
            let (truth, _) = self.evaluate(having, &results.select(rows));
            let mut truth = truth.as_boolean().iter();
            rows.retain(|_| truth.next() == Some(Some(true)));
        }
    }

    /// Reports the errors that these rows would cause if they were all shown.
    pub fn check(&self, results: &Results, errors: &mut dyn Errors) {
        for check in &self.checks {
            let (_, failures) = self.evaluate(check, results);
            let mut rows: Vec<u32> = failures.iter().map(|failure| failure.row as u32).collect();
            self.retain_own(results, &mut rows);
            for failure in failures.iter().filter(|failure| rows.binary_search(&(failure.row as u32)).is_ok()) {
                errors.error(Some(self.output), &failure.error, results.count(failure.row));
            }
        }
    }

    pub fn emit(
        &self,
        results: &Results,
        rows: &[u32],
        counts: Vec<i64>,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        if rows.is_empty() {
            return Ok(());
        }
        results.select(rows).batch(&self.calls, counts).chunks().try_for_each(|batch| out.emit(self.output, batch))
    }

    fn evaluate(&self, expr: &Compiled, results: &Results) -> (ArrayRef, Vec<RowFailure>) {
        let columns: Vec<_> = expr.columns.iter().map(|column| results.column(&self.calls, *column).clone()).collect();
        expr.program.evaluate(&columns, results.len())
    }

    /// The rank of every row. It is `None` if the first sort key does not map to 64-bit integers, as text does not.
    fn ranks(&self, results: &Results) -> Option<Vec<i64>> {
        let field = *self.order.fields().first()?;
        let (flip, null) = (-i64::from(field.descending), if field.nulls_first { i64::MIN } else { i64::MAX });
        if let Some(integers) = self.ranked_call.and_then(|call| results.integers(call, null ^ flip)) {
            return Some(integers.map(|integer| integer ^ flip).collect());
        }
        let (column, _) = self.evaluate(&self.keys[0], results);
        let mut ranks = match field.ty {
            Type::VarNumeric => {
                column.as_binary::<i32>().iter().map(|number| numeric::rank(number.unwrap_or_default())).collect()
            }
            _ => ordinals(&column)?,
        };
        if matches!(field.ty, Type::Float4 | Type::Float8) {
            // The two zeros sort as one.
            ranks.iter_mut().filter(|rank| **rank == -1).for_each(|rank| *rank = 0);
        }
        ranks.iter_mut().for_each(|rank| *rank ^= flip);
        if let Some(nulls) = column.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| ranks[row] = null);
        }
        Some(ranks)
    }
}
