//! Rows, and all that any view has had computed from them so far.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::take;
use arrow::datatypes::*;
use freshet_plan::Expr;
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
    pub(super) fn compile(&self) -> (Vec<usize>, Vec<Compiled>) {
        let read: IndexSet<usize> = self.0.iter().flat_map(Expr::columns).collect();
        let compile = |expr: &Expr| {
            let columns = expr.columns();
            let inputs = columns.iter().filter_map(|column| read.get_index_of(column)).collect();
            Compiled { program: Program::compile_remapped(expr, &|column| columns.range(..column).count()), inputs }
        };
        let compiled = self.0.iter().map(compile).collect();
        (read.into_iter().collect(), compiled)
    }
}

pub(super) struct Compiled {
    program: Program,
    inputs: Vec<usize>,
}

pub struct Chunk<'a> {
    terms: &'a [Compiled],
    inputs: &'a [ArrayRef],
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
        self.columns[term.0].get_or_init(|| {
            let Compiled { program, inputs } = &self.terms[term.0];
            let input = |&input: &usize| match &self.rows {
                Some(rows) => take(&self.inputs[input], rows, None).expect("fewer rows than it had"),
                None => self.inputs[input].clone(),
            };
            let (array, failures) = program.evaluate(&inputs.iter().map(input).collect::<Vec<_>>(), self.len());
            let (ordinals, encoded, dictionaries) = Default::default();
            Box::new(Column { array, failures, ordinals, encoded, dictionaries })
        })
    }
}

/// A term's value in every row of a chunk. It is NULL where it fails, and that matters only to whoever wants the row.
pub struct Column {
    pub array: ArrayRef,
    failures: Vec<RowFailure>,
    ordinals: OnceCell<Option<Vec<i64>>>,
    encoded: Memo<Field, Rows>,
    dictionaries: Memo<Field, Dictionary>,
}

impl Column {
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
        self.ordinals.get_or_init(|| ordinals(&self.array)).as_deref()
    }

    pub fn encoded(&self, field: Field) -> Rc<Rows> {
        self.encoded.get(field, || Codec::new([field]).encode(std::slice::from_ref(&self.array), self.array.len()))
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
