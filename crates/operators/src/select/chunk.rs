//! Rows, and all that any view has had computed from them so far.

use std::cell::{OnceCell, Ref};
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::{Int32Type, UInt32Type};
use freshet_rows::Batch;
use freshet_scalar::RowFailure;

use super::gather::{bitmap_of_comparison, bounds, gather};
use super::terms::{Arrays, Compiled, CompiledTerms, LASTING_VALUES_MAX, Labels, Split};
use super::{Coding, Column, Dictionary, Evaluated, Memo, Term};
use crate::Errors;
use crate::aggregate::Groups;

/// A term over more dictionaries than this is evaluated for each row.
const COMBINED_INPUTS_MAX: usize = 3;

type Positions = ScalarBuffer<u32>;
/// For each term.
type Columns = Rc<[OnceCell<Rc<Column>>]>;

/// An input column, taken apart if it is dictionary-encoded.
#[derive(Clone, Copy)]
struct Source<'a> {
    values: &'a ArrayRef,
    positions: Option<&'a Positions>,
}

pub struct Chunk<'a> {
    terms: &'a CompiledTerms,
    sources: Rc<[Source<'a>]>,
    /// The position of each source in the node's input.
    read: &'a [usize],
    /// The columns that follow those of the terms.
    pub(super) concerns: &'a [ArrayRef],
    /// The rows of the sources that it has, unless it has all.
    rows: Option<Positions>,
    counts: ScalarBuffer<i64>,
    /// No count is less than the first of these, or greater than the second.
    count_bounds: OnceCell<(i64, i64)>,
    columns: Columns,
    /// The columns of a chunk with the very same arrays for some sources, and for each source whether it is one of those.
    twin: Option<(Columns, Vec<bool>)>,
    /// For some inputs, by their positions, as [`Chunk::combine`] gives them.
    combinations: Memo<[u32; COMBINED_INPUTS_MAX], Option<(Positions, Arrays)>>,
}

impl<'a> Chunk<'a> {
    /// The terms read the first columns of the batch, which are these of the node's input.
    pub(super) fn new(batch: &'a Batch, read: &'a [usize], terms: &'a CompiledTerms) -> Self {
        let (inputs, concerns) = batch.columns.split_at(read.len());
        let source = |input: &'a ArrayRef| match input.as_dictionary_opt::<UInt32Type>() {
            Some(encoded) => Source { values: encoded.values(), positions: Some(encoded.keys().values()) },
            None => Source { values: input, positions: None },
        };
        let (sources, columns) =
            (inputs.iter().map(source).collect(), terms.terms.iter().map(|_| OnceCell::new()).collect());
        let (rows, count_bounds, combinations) = Default::default();
        Self {
            terms,
            sources,
            read,
            concerns,
            rows,
            counts: batch.counts.clone(),
            count_bounds,
            columns,
            twin: None,
            combinations,
        }
    }

    /// Has it evaluate the terms of the `shared` sources only once for itself and another whole chunk of the same length.
    pub(super) fn share(&mut self, other: &Self, shared: Vec<bool>) {
        self.twin = Some((other.columns.clone(), shared));
    }

    /// Some rows of a whole chunk, for which nothing is computed yet. They concern all who read them.
    pub fn narrowed(&self, rows: &[u32]) -> Self {
        let counts = rows.iter().map(|row| self.counts[*row as usize]).collect();
        let (sources, columns) = (self.sources.clone(), self.columns.iter().map(|_| OnceCell::new()).collect());
        let (rows, (concerns, count_bounds, combinations)) = (Some(rows.to_vec().into()), Default::default());
        Self {
            terms: self.terms,
            sources,
            read: self.read,
            concerns,
            rows,
            counts,
            count_bounds,
            columns,
            twin: None,
            combinations,
        }
    }

    #[must_use]
    pub fn with_counts(self, counts: Vec<i64>) -> Self {
        Self { counts: counts.into(), count_bounds: OnceCell::new(), ..self }
    }

    pub(super) fn is_whole(&self) -> bool {
        self.rows.is_none()
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.counts.len()
    }

    #[inline]
    pub fn counts(&self) -> &ScalarBuffer<i64> {
        &self.counts
    }

    /// The least and the greatest count.
    #[inline]
    pub fn count_bounds(&self) -> (i64, i64) {
        *self.count_bounds.get_or_init(|| bounds(&self.counts))
    }

    #[inline]
    pub fn column(&self, term: Term) -> &Column {
        self.columns[term.0].get_or_init(|| {
            let compiled = &self.terms.terms[term.0];
            let evaluate = || Rc::new(self.evaluate(compiled));
            match &self.twin {
                Some((columns, shared)) if compiled.inputs.iter().all(|input| shared[*input as usize]) => {
                    columns[term.0].get_or_init(evaluate).clone()
                }
                _ => evaluate(),
            }
        })
    }

    /// Reports the errors that a term has in these rows.
    pub fn report_failures(&self, term: Term, rows: &[u32], output: u32, errors: &mut dyn Errors) {
        let column = self.column(term);
        if column.fails() {
            rows.iter().filter_map(|row| column.failure(*row)).for_each(|failure| self.report(failure, output, errors));
        }
    }

    pub(super) fn report(&self, failure: &RowFailure, output: u32, errors: &mut dyn Errors) {
        let row = self.rows.as_ref().map_or(failure.row, |rows| rows[failure.row] as usize);
        let value = |column: usize| {
            let source = self.read.iter().position(|read| *read == column).expect("the output is made of it");
            let Source { values, positions } = self.sources[source];
            values.slice(positions.map_or(row, |positions| positions[row] as usize), 1)
        };
        errors.error_in_row(Some(output), &failure.error, self.counts[failure.row], &value);
    }

    /// The code of each of a column's [values](Column::values) in the term's [dictionary](Chunk::dictionary).
    #[inline]
    pub fn codes(&self, term: Term, coding: Coding) -> &[u32] {
        let values = &self.column(term).values;
        values.codes.get(coding, || self.terms.encode(term, values, coding)).as_slice()
    }

    /// All chunks of a node share it. None of them can compute new [`Chunk::codes`] of the term while it is held.
    #[inline]
    pub fn dictionary(&self, term: Term, coding: Coding) -> Ref<'a, Dictionary> {
        self.terms.terms[term.0].dictionary(coding).borrow()
    }

    fn sources(&self, term: &Compiled) -> impl Iterator<Item = Source<'a>> + Clone {
        term.inputs.iter().map(|input| self.sources[*input as usize])
    }

    fn evaluate(&self, term: &Compiled) -> Column {
        if let Some(compared) = term.split.as_ref().and_then(|split| self.compare(split)) {
            return Column::new(compared, None);
        }
        let sources = self.sources(term);
        let may_last = |source: Source| source.positions.is_some() && source.values.len() <= LASTING_VALUES_MAX.get();
        if let Some(labels) = term.labels.as_ref().filter(|_| !sources.clone().all(may_last))
            && let Some(column) = self.label(labels)
        {
            return column;
        }
        // The columns of one lookup may have the very same positions.
        if let Some(first) = sources.clone().next().and_then(|first| first.positions)
            && sources.clone().skip(1).all(|other| other.positions.is_some_and(|other| other.ptr_eq(first)))
            && let Some(values) = term.for_dictionaries(sources.clone().map(|source| source.values), self.len())
        {
            return Column::new(values, self.own_positions(Some(first)));
        }
        if self.is_whole() && (2..=COMBINED_INPUTS_MAX).contains(&term.inputs.len()) {
            let key = std::array::from_fn(|at| term.inputs[at.min(term.inputs.len() - 1)]);
            if let Some((positions, values)) = self.combinations.get(key, || self.combine(term))
                && let Some(values) = term.for_dictionaries(values.iter(), self.len())
            {
                return Column::new(values, Some(positions.clone()));
            }
        }
        let plain = |Source { values, positions }| match self.own_positions(positions) {
            Some(positions) => taken(values, positions),
            None => values.clone(),
        };
        Column::new(term.evaluate(&sources.map(plain).collect::<Arrays>(), self.len()), None)
    }

    /// `None` if a condition fails in any row.
    fn label(&self, Labels { branch, values }: &Labels) -> Option<Column> {
        let branch = Some(self.column(*branch)).filter(|it| !it.fails())?;
        let of_value = Positions::from(branch.values.array.as_primitive::<Int32Type>().values().inner().clone());
        let positions = branch.positions().map_or_else(|| of_value.clone(), |rows| gathered(&of_value, rows));
        Some(Column::new(Evaluated::new((values.clone(), Vec::new())), Some(positions)))
    }

    /// `None` if a side fails in any row.
    fn compare(&self, Split { sides, program, holds }: &Split) -> Option<Arc<Evaluated>> {
        let ([left, right], len) = (sides.map(|side| self.column(side)), self.len());
        if left.fails() || right.fails() {
            return None;
        }
        let by_ordinals = |holds| Some(bitmap_of_comparison(&left.ordinals()?, &right.ordinals()?, holds));
        let Some(words) = holds.and_then(by_ordinals) else {
            return Some(Evaluated::new(program.evaluate(&[left, right].map(|side| side.array().clone()), len)));
        };
        let nulls = NullBuffer::union(left.nulls(len).as_ref(), right.nulls(len).as_ref());
        Some(Evaluated::new((Arc::new(BooleanArray::new(BooleanBuffer::new(words.into(), 0, len), nulls)), Vec::new())))
    }

    /// Where this chunk's rows are among the values of a source, unless they are just those.
    fn own_positions(&self, of_source: Option<&Positions>) -> Option<Positions> {
        match (of_source, &self.rows) {
            (Some(all), Some(rows)) => Some(gathered(all, rows)),
            (all, rows) => all.or(rows.as_ref()).cloned(),
        }
    }

    /// If a term's inputs are all dictionary-encoded and their rows have few combinations of values, then each row's combination,
    /// and each input's value in each combination. So a sliding window's bound is computed once, and not for each row.
    fn combine(&self, term: &Compiled) -> Option<(Positions, Arrays)> {
        let digit = |source: Source<'a>| Some((&source.positions?[..], source.values.len()));
        let digits = self.sources(term).map(digit).collect::<Option<Vec<_>>>()?;
        let varies =
            |(positions, _): &(&[u32], _)| positions.len() > 1 && positions[1..] != positions[..positions.len() - 1];
        let Groups { of_row, examples } = Groups::new(self.len(), digits.iter().copied().filter(varies));
        if 2 * examples.len() > of_row.len() + 1 {
            return None;
        }
        let values =
            self.sources(term).zip(digits).map(|(source, (all, _))| taken(source.values, gathered(all, &examples)));
        Some((of_row.into(), self.terms.recall(&term.inputs, values.collect())))
    }
}

fn gathered(all: &[u32], rows: &[u32]) -> Positions {
    let mut positions = Vec::new();
    gather(all, None, rows, &mut positions);
    positions.into()
}

fn taken(values: &ArrayRef, positions: Positions) -> ArrayRef {
    take(values, &UInt32Array::new(positions, None), None).expect("a bounded batch")
}
