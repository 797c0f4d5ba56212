//! A term's results, and all that views derive from them.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::*;
use freshet_scalar::RowFailure;

use super::dictionary::Coding;
use super::gather::{bitmap_of_positions, gather};
use crate::aggregate::{Addends, Summand};

/// The results of one evaluation of a term: for the rows of a chunk, or for the values of a dictionary. In the second case
/// they serve every chunk that has the same dictionary.
pub struct Evaluated {
    pub array: ArrayRef,
    pub len: usize,
    pub has_nulls: bool,
    failures: Vec<RowFailure>,
    ordinals: OnceLock<Option<ScalarBuffer<i64>>>,
    are_usual_floats: OnceLock<bool>,
    /// By the term's classifier.
    pub(super) classes: OnceLock<Vec<u32>>,
    /// In the term's dictionaries.
    pub(super) codes: Memo<Coding, Vec<u32>>,
    pub addends: Memo<Summand, Addends>,
}

impl Evaluated {
    pub(super) fn new((array, failures): (ArrayRef, Vec<RowFailure>)) -> Arc<Self> {
        let (len, has_nulls, (ordinals, are_usual_floats, classes, codes, addends)) =
            (array.len(), array.null_count() > 0, Default::default());
        Arc::new(Self { array, len, has_nulls, failures, ordinals, are_usual_floats, classes, codes, addends })
    }

    /// `None` if no value is NULL.
    #[inline]
    pub fn nulls(&self) -> Option<&NullBuffer> {
        if self.has_nulls { self.array.nulls() } else { None }
    }

    /// Whether they are `double precision`, and all are finite and none is `-0`.
    pub fn are_usual_floats(&self) -> bool {
        // Without an early exit this is compiled to vector instructions.
        let is_usual = |all, float: &f64| all & float.is_finite() & (float.to_bits() != (-0.0f64).to_bits());
        let floats = || self.array.as_primitive_opt::<Float64Type>();
        *self.are_usual_floats.get_or_init(|| floats().is_some_and(|it| it.values().iter().fold(true, is_usual)))
    }

    pub(super) fn fails(&self) -> bool {
        !self.failures.is_empty()
    }

    /// Integers that are in the order of the values, and equal only for identical ones. Those of NULLs are arbitrary.
    pub fn ordinals(&self) -> Option<&[i64]> {
        let compute = || match self.array.data_type() {
            DataType::Int64 => Some(self.array.as_primitive::<Int64Type>().values().clone()),
            DataType::Timestamp(..) => Some(self.array.as_primitive::<TimestampMicrosecondType>().values().clone()),
            _ => ordinals(&self.array).map(ScalarBuffer::from),
        };
        self.ordinals.get_or_init(compute).as_deref()
    }
}

/// A term's value in every row of a chunk. It is NULL where it fails, and that matters only to whoever wants the row.
pub struct Column {
    pub values: Arc<Evaluated>,
    /// Each row's position among the values, unless that is the row's own number. If there are any, no value has failed.
    positions: Option<ScalarBuffer<u32>>,
    array: OnceCell<ArrayRef>,
    runs: OnceCell<Vec<Run>>,
}

/// Consecutive rows with the same value.
pub(super) struct Run {
    pub rows: Range<u32>,
    pub value: i64,
}

impl Column {
    pub(super) fn new(values: Arc<Evaluated>, positions: Option<ScalarBuffer<u32>>) -> Self {
        Self { values, positions, array: OnceCell::new(), runs: OnceCell::new() }
    }

    #[inline]
    pub fn positions(&self) -> Option<&[u32]> {
        self.positions.as_deref()
    }

    pub fn array(&self) -> &ArrayRef {
        let Some(positions) = &self.positions else { return &self.values.array };
        let positions = || UInt32Array::new(positions.clone(), None);
        self.array.get_or_init(|| take(&self.values.array, &positions(), None).expect("a bounded batch"))
    }

    /// Turns a bitmap of its values into one of its rows. Either may have bits set beyond its end.
    pub(super) fn bitmap(&self, of_values: Vec<u64>) -> Vec<u64> {
        self.positions().map(|positions| bitmap_of_positions(positions, &of_values)).unwrap_or(of_values)
    }

    /// A bitmap of the rows in which a boolean column has this value.
    pub fn rows_with(&self, wanted: bool) -> Vec<u64> {
        let flip = if wanted { 0 } else { u64::MAX };
        let mut words = Vec::from_iter(words_of(self.values.array.as_boolean().values()).map(|word| word ^ flip));
        if let Some(nulls) = self.values.nulls() {
            words.iter_mut().zip(words_of(nulls.inner())).for_each(|(word, valid)| *word &= valid);
        }
        self.bitmap(words)
    }

    /// Each row's [ordinal](Evaluated::ordinals).
    pub(super) fn ordinals(&self) -> Option<Cow<'_, [i64]>> {
        let (of_value, mut of_row) = (self.values.ordinals()?, Vec::new());
        let Some(positions) = self.positions() else { return Some(of_value.into()) };
        match of_value {
            [only] => of_row.resize(positions.len(), *only),
            _ => gather(of_value, None, positions, &mut of_row),
        }
        Some(of_row.into())
    }

    /// Which of its `len` rows are NULL, if any may be.
    pub(super) fn nulls(&self, len: usize) -> Option<NullBuffer> {
        let valid = self.bitmap(words_of(self.values.nulls()?.inner()).collect());
        Some(NullBuffer::new(BooleanBuffer::new(valid.into(), 0, len)))
    }

    /// The values of these rows.
    pub(super) fn take(&self, rows: &UInt32Array) -> ArrayRef {
        let positions = self.positions().map(|all| {
            let mut positions = Vec::new();
            gather(all, None, rows.values(), &mut positions);
            UInt32Array::from(positions)
        });
        let taken = take(&self.values.array, positions.as_ref().unwrap_or(rows), None).expect("a bounded batch");
        freshet_limits::note_copied(taken.get_buffer_memory_size());
        taken
    }

    /// For each row, what this table has for its value.
    pub(super) fn of_rows(&self, of_value: &[u32]) -> Vec<u32> {
        let Some(positions) = self.positions() else { return of_value.to_vec() };
        let mut of_row = Vec::new();
        gather(of_value, None, positions, &mut of_row);
        of_row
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

    #[inline]
    pub fn fails(&self) -> bool {
        !self.values.failures.is_empty()
    }

    pub(super) fn failure(&self, row: u32) -> Option<&RowFailure> {
        let failures = &self.values.failures;
        Some(&failures[failures.binary_search_by_key(&(row as usize), |failure| failure.row).ok()?])
    }
}

pub(super) fn words_of(bits: &BooleanBuffer) -> impl Iterator<Item = u64> {
    let words = bits.bit_chunks();
    words.iter().chain((words.remainder_len() > 0).then(|| words.remainder_bits()))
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
pub struct Memo<K, V> {
    /// Most have only one.
    first: OnceLock<(K, V)>,
    rest: OnceLock<Box<Self>>,
}

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Self { first: OnceLock::new(), rest: OnceLock::new() }
    }
}

impl<K: Copy + PartialEq, V> Memo<K, V> {
    #[inline]
    pub fn get(&self, key: K, compute: impl FnOnce() -> V) -> &V {
        let mut this = self;
        while let Some((known, value)) = this.first.get() {
            if *known == key {
                return value;
            }
            this = this.rest.get_or_init(Box::default);
        }
        &this.first.get_or_init(|| (key, compute())).1
    }
}
