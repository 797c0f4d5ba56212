//! An order-preserving ("memcomparable") row encoding: comparing the bytes of two rows compares the rows.
//!
//! A row is its fields one after another, and each field is self-delimiting. So rows can be concatenated, and no row is
//! a prefix of another. Checkpoints hold these bytes, and keys are assigned to vnodes by them, so the encoding can
//! never change.
//!
//! If a row ends before a field, that field is NULL. That is how rows that were stored before `ADD COLUMN` get the new
//! column.
//!
//! Decoding trusts its input, which is always Freshet's own state and records, and may panic on other bytes.

mod decode;
mod encode;
pub(crate) mod scalar;

use arrow::array::ArrayRef;
use freshet_plan::{Type, Value};

use crate::{Batch, Field, array_of};

/// Encodes and decodes rows that have a given list of fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Codec {
    fields: Vec<Field>,
}

/// The encoded rows of one batch.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    /// Each row has room for its longest possible encoding, so that a column is written in one pass.
    bytes: Vec<u8>,
    spans: Vec<Span>,
}

#[derive(Clone, Copy, Debug)]
struct Span {
    start: usize,
    end: usize,
}

impl Codec {
    /// A codec for rows with these fields.
    pub fn new(fields: impl IntoIterator<Item = Field>) -> Self {
        Self { fields: fields.into_iter().collect() }
    }

    /// A codec that preserves values exactly. See [`Field::row`].
    pub fn rows(types: &[Type]) -> Self {
        Self::new(types.iter().copied().map(Field::row))
    }

    /// A codec for keys, which gives values that are equal in SQL equal bytes. See [`Field::key`].
    pub fn keys(types: &[Type]) -> Self {
        Self::new(types.iter().copied().map(Field::key))
    }

    /// How each column is encoded.
    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    /// Encodes one row for each value of the columns. `len` is the number of rows, which is needed when there are no
    /// columns.
    pub fn encode(&self, columns: &[ArrayRef], len: usize) -> Rows {
        assert_eq!(columns.len(), self.fields.len(), "one column a field");
        let mut rows = encode::allocate(&self.fields, columns, len);
        for (field, column) in self.fields.iter().zip(columns) {
            encode::column(*field, column, &mut rows);
        }
        rows
    }

    /// Decodes rows into columns. Any bytes that follow a row's fields are ignored.
    pub fn decode<'a>(&self, rows: impl IntoIterator<Item = &'a [u8]>) -> Vec<ArrayRef> {
        self.take_columns(&mut rows.into_iter().collect::<Vec<_>>())
    }

    /// Decodes the fields at the front of each row, and advances the row past them.
    pub fn take_columns(&self, rows: &mut [&[u8]]) -> Vec<ArrayRef> {
        self.fields.iter().map(|field| decode::column(*field, rows)).collect()
    }

    /// Decodes rows and their counts into a batch.
    pub fn batch<'a>(&self, changes: impl IntoIterator<Item = (&'a [u8], i64)>) -> Batch {
        let (mut rows, counts): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
        Batch::new(self.take_columns(&mut rows), counts)
    }

    /// Splits bytes into the fields at their front, and the rest.
    pub fn split<'a>(&self, bytes: &'a [u8]) -> (&'a [u8], &'a [u8]) {
        bytes.split_at(self.fields.iter().fold(0, |at, field| at + field.len(&bytes[at..])))
    }

    /// Encodes a single row. It is slow, so use [`Codec::encode`] for many.
    pub fn encode_values(&self, row: &[Value]) -> Vec<u8> {
        let columns: Vec<_> = self.fields.iter().zip(row).map(|(field, value)| array_of(field.ty, [value])).collect();
        self.encode(&columns, 1).get(0).to_vec()
    }

    /// Decodes a single row into values.
    pub fn values(&self, mut row: &[u8]) -> Vec<Value> {
        self.fields.iter().map(|field| field.take_value(&mut row)).collect()
    }
}

impl Rows {
    /// The number of rows.
    #[inline]
    pub fn len(&self) -> usize {
        self.spans.len()
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// The bytes of one row.
    #[inline]
    pub fn get(&self, row: usize) -> &[u8] {
        let Span { start, end } = self.spans[row];
        &self.bytes[start..end]
    }

    /// The bytes of each row, in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        self.spans.iter().map(|span| &self.bytes[span.start..span.end])
    }
}
