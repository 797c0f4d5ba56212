//! Rows, and all that any view has had computed from them so far.

use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::take;
use arrow::datatypes::*;
use freshet_plan::{Expr, ExprKind, Function};
use freshet_rows::{Batch, Codec, Field, Rows};
use freshet_scalar::{Program, RowFailure};
use indexmap::IndexSet;

use super::Dictionary;
use crate::Errors;

/// One of the distinct expressions that a node evaluates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(usize);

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
}

pub struct Chunk<'a> {
    terms: &'a [Compiled],
    pub(super) inputs: &'a [ArrayRef],
    /// The rows of the inputs that it has, unless it has all.
    rows: Option<UInt32Array>,
    counts: ScalarBuffer<i64>,
    columns: Vec<OnceCell<Box<Column>>>,
}

impl<'a> Chunk<'a> {
    pub(super) fn new(batch: &'a Batch, terms: &'a [Compiled]) -> Self {
        let columns = terms.iter().map(|_| OnceCell::new()).collect();
        Self { terms, inputs: &batch.columns, rows: None, counts: batch.counts.clone(), columns }
    }

    /// Some rows of a whole chunk, for which nothing is computed yet.
    pub fn narrowed(&self, rows: &[u32]) -> Self {
        let counts = rows.iter().map(|row| self.counts[*row as usize]).collect();
        let columns = self.terms.iter().map(|_| OnceCell::new()).collect();
        Self { rows: Some(rows.to_vec().into()), counts, columns, ..*self }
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

    pub fn column(&self, term: Term) -> &Column {
        self.columns[term.0].get_or_init(|| Box::new(self.evaluate(&self.terms[term.0])))
    }

    fn evaluate(&self, Compiled { program, inputs, split }: &Compiled) -> Column {
        if let Some((comparison, sides)) = split {
            let sides = sides.map(|side| self.column(side));
            if !sides.iter().any(|side| side.fails()) {
                return Column::new(comparison.evaluate(&sides.map(|side| side.array().clone()), self.len()));
            }
        }
        let inputs: Vec<&ArrayRef> = inputs.iter().map(|input| &self.inputs[*input]).collect();
        if let Some((positions, values)) =
            common_dictionary(&inputs).filter(|(_, values)| values[0].len() <= self.len())
        {
            let values = Column::new(program.evaluate(&values, values[0].len()));
            if !values.fails() {
                return Column::looked_up(values, self.own_rows(positions).as_primitive().clone());
            }
        }
        let plain = |input: &ArrayRef| match input.as_dictionary_opt::<UInt32Type>() {
            Some(encoded) => take(encoded.values(), &self.own_rows(encoded.keys()), None).expect("a bounded batch"),
            None if self.is_whole() => input.clone(),
            None => self.own_rows(input),
        };
        Column::new(program.evaluate(&inputs.into_iter().map(plain).collect::<Vec<_>>(), self.len()))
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

/// A term's value in every row of a chunk. It is NULL where it fails, and that matters only to whoever wants the row.
#[derive(Default)]
pub struct Column {
    array: OnceCell<ArrayRef>,
    /// If the term was computed for a dimension's rows: that result, and each row's position in it.
    pub(super) looked_up: Option<(Box<Column>, UInt32Array)>,
    failures: Vec<RowFailure>,
    ordinals: OnceCell<Option<Vec<i64>>>,
    runs: OnceCell<Vec<Run>>,
    encoded: Memo<Field, Rows>,
    dictionaries: Memo<Field, Dictionary>,
}

/// Consecutive rows with the same value.
pub(super) struct Run {
    pub rows: Range<u32>,
    pub value: i64,
}

impl Column {
    fn new((array, failures): (ArrayRef, Vec<RowFailure>)) -> Self {
        Self { array: array.into(), failures, ..Self::default() }
    }

    fn looked_up(values: Column, positions: UInt32Array) -> Self {
        Self { looked_up: Some((Box::new(values), positions)), ..Self::default() }
    }

    pub fn array(&self) -> &ArrayRef {
        self.array.get_or_init(|| {
            let (values, positions) = self.looked_up.as_ref().expect("a column without an array is looked up");
            take(values.array(), positions, None).expect("a bounded batch")
        })
    }

    /// The column must be of `bigint`s that are not NULL.
    pub(super) fn runs(&self) -> &[Run] {
        self.runs.get_or_init(|| {
            let mut end = 0;
            let run = |values: &[i64]| {
                end += values.len() as u32;
                Run { rows: end - values.len() as u32..end, value: values[0] }
            };
            self.array().as_primitive::<Int64Type>().values().chunk_by(i64::eq).map(run).collect()
        })
    }

    pub fn fails(&self) -> bool {
        !self.failures.is_empty()
    }

    pub fn report_failures(&self, rows: &[u32], counts: &[i64], output: u32, errors: &mut dyn Errors) {
        if self.fails() {
            for failure in rows.iter().filter_map(|row| self.failure(*row)) {
                errors.error(Some(output), &failure.error, counts[failure.row]);
            }
        }
    }

    pub(super) fn failure(&self, row: u32) -> Option<&RowFailure> {
        Some(&self.failures[self.failures.binary_search_by_key(&(row as usize), |failure| failure.row).ok()?])
    }

    /// Integers that are in the order of the values, and equal only for identical ones. Those of NULLs are arbitrary.
    pub fn ordinals(&self) -> Option<&[i64]> {
        self.ordinals.get_or_init(|| ordinals(self.array())).as_deref()
    }

    pub fn encoded(&self, field: Field) -> Rc<Rows> {
        self.encoded.get(field, || Codec::new([field]).encode(std::slice::from_ref(self.array()), self.array().len()))
    }

    pub fn dictionary(&self, field: Field) -> Rc<Dictionary> {
        self.dictionaries.get(field, || Dictionary::new(self, field))
    }
}

/// For all but floats they are the values themselves. Of floats, `-0` comes just before `0`.
pub fn ordinals(array: &dyn Array) -> Option<Vec<i64>> {
    fn each<T: ArrowPrimitiveType>(array: &dyn Array, ordinal: impl Fn(T::Native) -> i64) -> Option<Vec<i64>> {
        Some(array.as_primitive::<T>().values().iter().map(|value| ordinal(*value)).collect())
    }
    let of_float = |value: f64| {
        let bits = value.to_bits() as i64;
        if value.is_nan() { i64::MAX } else { bits ^ ((bits >> 63) & i64::MAX) }
    };
    match array.data_type() {
        DataType::Boolean => Some(array.as_boolean().values().iter().map(i64::from).collect()),
        DataType::Int16 => each::<Int16Type>(array, i64::from),
        DataType::Int32 => each::<Int32Type>(array, i64::from),
        DataType::Int64 => each::<Int64Type>(array, i64::from),
        DataType::Date32 => each::<Date32Type>(array, i64::from),
        DataType::Time64(_) => each::<Time64MicrosecondType>(array, i64::from),
        DataType::Timestamp(..) => each::<TimestampMicrosecondType>(array, i64::from),
        DataType::Float32 => each::<Float32Type>(array, |value| of_float(value.into())),
        DataType::Float64 => each::<Float64Type>(array, of_float),
        DataType::Decimal128(..) => {
            let units = array.as_primitive::<Decimal128Type>().values();
            let fits = units.iter().all(|units| i64::try_from(*units).is_ok());
            if fits { each::<Decimal128Type>(array, |units| units as i64) } else { None }
        }
        _ => None,
    }
}

/// A few values, each computed when it is first asked for.
pub struct Memo<K, V>(RefCell<Vec<(K, Rc<V>)>>);

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<K: PartialEq, V> Memo<K, V> {
    pub fn get(&self, key: K, compute: impl FnOnce() -> V) -> Rc<V> {
        if let Some((_, value)) = self.0.borrow().iter().find(|(known, _)| *known == key) {
            return value.clone();
        }
        let value = Rc::new(compute());
        self.0.borrow_mut().push((key, value.clone()));
        value
    }
}
