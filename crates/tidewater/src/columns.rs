//! Builds Arrow columns by taking one field from each of a slice of rows.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};

/// A record batch of these named columns. Every column is declared nullable, so that all batches of a table have the
/// same schema.
pub fn batch<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, column)| (name, column, true)))
        .expect("the columns come from the same rows")
}

/// An `integer` column.
pub fn integers<R>(rows: &[R], field: impl Fn(&R) -> i32) -> ArrayRef {
    Arc::new(Int32Array::from_iter_values(rows.iter().map(field)))
}

/// A `bigint` column.
pub fn bigints<R>(rows: &[R], field: impl Fn(&R) -> i64) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(rows.iter().map(field)))
}

/// A `text` column.
pub fn texts<'a, R, T: AsRef<str>>(rows: &'a [R], field: impl Fn(&'a R) -> T) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(rows.iter().map(field)))
}

/// A `numeric(12, 2)` column, from amounts in cents.
pub fn dollars<R>(rows: &[R], cents: impl Fn(&R) -> i64) -> ArrayRef {
    let cents = Decimal128Array::from_iter_values(rows.iter().map(|row| cents(row).into()));
    Arc::new(cents.with_precision_and_scale(12, 2).expect("a valid type"))
}

/// A `timestamp` column, from microseconds since 1970.
pub fn timestamps<R>(rows: &[R], field: impl Fn(&R) -> i64) -> ArrayRef {
    Arc::new(TimestampMicrosecondArray::from_iter_values(rows.iter().map(field)))
}
