//! Rows, and all that any view has had computed from them so far.

use std::cell::{Cell, OnceCell, Ref, RefCell};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::take;
use arrow::datatypes::UInt32Type;
use freshet_plan::{Expr, ExprKind, Function};
use freshet_rows::Batch;
use freshet_scalar::Program;
use indexmap::IndexSet;

use super::{Coding, Column, Dictionary, Evaluated, Memo};
use crate::aggregate::Groups;

/// A kernel keeps a column's dictionary from one epoch to the next if it has no more values than this.
const LASTING_VALUES_MAX: usize = 1024;
/// Starting an evaluation costs about as much as this many rows do.
const EVALUATION_ROWS: usize = 48;
/// A term over more dictionaries than this is evaluated for each row.
const COMBINED_INPUTS_MAX: usize = 3;
/// No budget counts what a term keeps between stages, so that is at most this large, with its inputs.
const LASTING_BYTES_MAX: usize = 128 * 1024;

/// One of the distinct expressions that a node evaluates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(pub(super) usize);

#[derive(Default)]
pub struct Terms(IndexSet<Expr>);

impl Terms {
    pub fn add(&mut self, expr: &Expr) -> Term {
        Term(self.0.get_index_of(expr).unwrap_or_else(|| self.0.insert_full(expr.clone()).0))
    }

    /// The input columns that any of them reads, and each term compiled over just those.
    pub(super) fn compile(&mut self) -> (Vec<usize>, Vec<Compiled>) {
        let splits: Vec<_> = self.0.clone().iter().map(|expr| self.split(expr)).collect();
        let read: IndexSet<usize> = self.0.iter().flat_map(Expr::columns).collect();
        let compile = |(expr, split): (&Expr, _)| {
            let columns = expr.columns();
            let inputs = columns.iter().filter_map(|column| read.get_index_of(column)).collect();
            Compiled {
                program: Program::compile_remapped(expr, &|column| columns.range(..column).count()),
                inputs,
                split,
                last: RefCell::default(),
                spent: Cell::default(),
                dictionaries: Memo::default(),
                codes_max: Cell::default(),
            }
        };
        let compiled = self.0.iter().zip(splits.into_iter().chain(std::iter::repeat(None))).map(compile).collect();
        (read.into_iter().collect(), compiled)
    }

    /// Makes terms of the sides of a comparison between columns, such as a time and a sliding window's bound.
    fn split(&mut self, expr: &Expr) -> Option<(Program, [Term; 2])> {
        let ExprKind::Call(function @ Function::Compare(_), sides) = &expr.kind else { return None };
        if sides.iter().any(|side| side.columns().is_empty()) || sides.iter().all(|side| side.as_column().is_some()) {
            return None;
        }
        let columns = sides.iter().enumerate().map(|(position, side)| Expr::column(position, side.ty)).collect();
        let program = Program::compile(&Expr::call(function.clone(), columns, expr.ty));
        Some((program, [self.add(&sides[0]), self.add(&sides[1])]))
    }
}

pub(super) struct Compiled {
    program: Program,
    inputs: Vec<usize>,
    /// A quicker way to the same result if neither side fails: each side by itself, and then their comparison.
    split: Option<(Program, [Term; 2])>,
    /// The last small dictionaries that it was evaluated for, and the results.
    last: RefCell<Option<(Vec<ArrayRef>, Arc<Evaluated>)>>,
    /// The address of the last dictionary that it has met, and what the rows with that one have cost.
    spent: Cell<(usize, usize)>,
    dictionaries: Memo<Coding, RefCell<Dictionary>>,
    /// The [size](Dictionary::size) of the largest of those.
    codes_max: Cell<usize>,
}

impl Compiled {
    /// Frees the term's dictionaries, unless they have little more than the values that the next chunk will probably have too.
    pub(super) fn release(&mut self) {
        let last = self.last.get_mut();
        if self.codes_max.get() > last.as_ref().map_or(0, |(_, values)| 2 * values.array.len()) {
            (*last, self.dictionaries, self.codes_max) = Default::default();
        }
    }

    /// The results for the values of some dictionaries, unless they fail or are not worth computing for so few rows.
    fn for_dictionaries(&self, inputs: Vec<ArrayRef>, rows: usize) -> Option<Arc<Evaluated>> {
        let (mut last, len) = (self.last.borrow_mut(), inputs[0].len());
        if let Some((known, values)) = &*last
            && known.iter().zip(&inputs).all(|(known, input)| Arc::ptr_eq(known, input))
        {
            return Some(values.clone());
        }
        // A dictionary may gain a value at any time. So it is evaluated only once its rows have cost as much as that would.
        let (address, (former, spent)) = (Arc::as_ptr(&inputs[0]).addr(), self.spent.get());
        let spent = rows + EVALUATION_ROWS + if address == former { spent } else { 0 };
        self.spent.set((address, spent));
        if len > rows.max(spent.min(LASTING_VALUES_MAX)) {
            return None;
        }
        let values = Some(Evaluated::new(self.program.evaluate(&inputs, len))).filter(|values| !values.fails())?;
        let bytes: usize = inputs.iter().chain([&values.array]).map(|array| array.get_buffer_memory_size()).sum();
        if len <= LASTING_VALUES_MAX && bytes <= LASTING_BYTES_MAX {
            *last = Some((inputs, values.clone()));
        }
        Some(values)
    }
}

/// A node's terms, ready to be evaluated.
pub(super) struct CompiledTerms {
    pub terms: Vec<Compiled>,
    /// Those whose dictionaries have grown since they were last released.
    pub grown: RefCell<Vec<Term>>,
}

pub struct Chunk<'a> {
    terms: &'a CompiledTerms,
    pub(super) inputs: &'a [ArrayRef],
    /// The rows of the inputs that it has, unless it has all.
    rows: Option<UInt32Array>,
    counts: ScalarBuffer<i64>,
    columns: Vec<OnceCell<Box<Column>>>,
    /// For some inputs, by their positions, as [`combinations`] gives them.
    combinations: Memo<[usize; COMBINED_INPUTS_MAX], Option<(UInt32Array, Vec<ArrayRef>)>>,
}

impl<'a> Chunk<'a> {
    pub(super) fn new(batch: &'a Batch, terms: &'a CompiledTerms) -> Self {
        let columns = terms.terms.iter().map(|_| OnceCell::new()).collect();
        Self {
            terms,
            inputs: &batch.columns,
            rows: None,
            counts: batch.counts.clone(),
            columns,
            combinations: Memo::default(),
        }
    }

    /// Some rows of a whole chunk, for which nothing is computed yet.
    pub fn narrowed(&self, rows: &[u32]) -> Self {
        let counts = rows.iter().map(|row| self.counts[*row as usize]).collect();
        let columns = self.columns.iter().map(|_| OnceCell::new()).collect();
        Self { rows: Some(rows.to_vec().into()), counts, columns, combinations: Memo::default(), ..*self }
    }

    #[must_use]
    pub fn with_counts(self, counts: Vec<i64>) -> Self {
        Self { counts: counts.into(), ..self }
    }

    pub(super) fn is_whole(&self) -> bool {
        self.rows.is_none()
    }

    pub fn len(&self) -> usize {
        self.counts.len()
    }

    pub fn counts(&self) -> &ScalarBuffer<i64> {
        &self.counts
    }

    #[inline]
    pub fn column(&self, term: Term) -> &Column {
        self.columns[term.0].get_or_init(|| Box::new(self.evaluate(&self.terms.terms[term.0])))
    }

    /// The code of each of a column's [values](Column::values) in the term's [dictionary](Chunk::dictionary).
    pub fn codes(&self, term: Term, coding: Coding) -> &[u32] {
        let (values, compiled) = (&self.column(term).values, &self.terms.terms[term.0]);
        let encode = || {
            let mut dictionary = compiled.dictionaries.get(coding, RefCell::default).borrow_mut();
            let codes = dictionary.encode(values, coding);
            compiled.codes_max.update(|most| most.max(dictionary.size()));
            self.terms.grown.borrow_mut().push(term);
            codes
        };
        values.codes.get(coding, encode).as_slice()
    }

    /// All chunks of a node share it. None of them can compute new [`Chunk::codes`] of the term while it is held.
    pub fn dictionary(&self, term: Term, coding: Coding) -> Ref<'a, Dictionary> {
        self.terms.terms[term.0].dictionaries.get(coding, RefCell::default).borrow()
    }

    fn evaluate(&self, term: &Compiled) -> Column {
        let Compiled { program, inputs, split, .. } = term;
        let of_rows = |program: &Program, inputs: &[ArrayRef]| {
            Column::new(Evaluated::new(program.evaluate(inputs, self.len())), None)
        };
        if let Some((comparison, sides)) = split {
            let sides = sides.map(|side| self.column(side));
            if !sides.iter().any(|side| side.fails()) {
                return of_rows(comparison, &sides.map(|side| side.array().clone()));
            }
        }
        let inputs: Vec<&ArrayRef> = inputs.iter().map(|input| &self.inputs[*input]).collect();
        if let Some((positions, values)) = common_dictionary(&inputs)
            && let Some(values) = term.for_dictionaries(values, self.len())
        {
            let own = if self.is_whole() { positions.clone() } else { self.own_rows(positions).as_primitive().clone() };
            return Column::new(values, Some(own));
        }
        if self.is_whole() && (2..=COMBINED_INPUTS_MAX).contains(&inputs.len()) {
            let key = std::array::from_fn(|at| term.inputs[at.min(inputs.len() - 1)]);
            if let Some((positions, values)) = self.combinations.get(key, || combinations(&inputs))
                && let values = Evaluated::new(program.evaluate(values, values[0].len()))
                && !values.fails()
            {
                return Column::new(values, Some(positions.clone()));
            }
        }
        let plain = |input: &ArrayRef| match input.as_dictionary_opt::<UInt32Type>() {
            Some(encoded) => take(encoded.values(), &self.own_rows(encoded.keys()), None).expect("a bounded batch"),
            None if self.is_whole() => input.clone(),
            None => self.own_rows(input),
        };
        of_rows(program, &inputs.into_iter().map(plain).collect::<Vec<_>>())
    }

    /// This chunk's part of a column of the whole batch.
    fn own_rows(&self, column: &dyn Array) -> ArrayRef {
        match &self.rows {
            Some(rows) => take(column, rows, None).expect("fewer rows than it had"),
            None => column.slice(0, column.len()),
        }
    }
}

/// If all of these columns are dictionary-encoded with the very same positions, as those of one lookup of a star join
/// are, then those positions and each column's values.
fn common_dictionary<'a>(columns: &[&'a ArrayRef]) -> Option<(&'a UInt32Array, Vec<ArrayRef>)> {
    let positions = columns.first()?.as_dictionary_opt::<UInt32Type>()?.keys();
    let values = |column: &&ArrayRef| {
        let encoded = column.as_dictionary_opt::<UInt32Type>()?;
        encoded.keys().values().ptr_eq(positions.values()).then(|| encoded.values().clone())
    };
    Some((positions, columns.iter().map(values).collect::<Option<_>>()?))
}

/// If these columns are all dictionary-encoded and their rows have few combinations of values, then each row's combination, and
/// each column's value in each combination. So a sliding window's bound is computed once, and not for each row.
fn combinations(columns: &[&ArrayRef]) -> Option<(UInt32Array, Vec<ArrayRef>)> {
    let columns = columns.iter().map(|column| column.as_dictionary_opt::<UInt32Type>()).collect::<Option<Vec<_>>>()?;
    let digits = columns.iter().map(|column| (&column.keys().values()[..], column.values().len()));
    let Groups { of_row, examples } = Groups::new(columns[0].len(), digits);
    let examples = Some(UInt32Array::from(examples)).filter(|examples| 2 * examples.len() <= of_row.len())?;
    let values = columns.iter().map(|column| {
        let positions = take(column.keys(), &examples, None).expect("fewer rows than it had");
        take(column.values(), &positions, None).expect("a bounded batch")
    });
    Some((of_row.into(), values.collect()))
}
