//! Rows as bytes that sort as the rows do.
//!
//! A row is its fields end to end, and each field delimits itself. So rows can be joined by concatenation, and no row
//! is a prefix of another. Checkpoints hold these bytes and keys are placed by them: the format can never change.
//!
//! A row that ends before a field is NULL there. That is how a table's stored rows get a column that is added later.
//!
//! Decoding trusts its input, which is the project's own state and records.

mod decode;
mod encode;
mod scalar;

use arrow::array::ArrayRef;
use freshet_plan::{Type, Value};

use crate::{Batch, Field, array_of};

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
    pub fn new(fields: impl IntoIterator<Item = Field>) -> Self {
        Self { fields: fields.into_iter().collect() }
    }

    /// Of [`Field::row`]s.
    pub fn rows(types: &[Type]) -> Self {
        Self::new(types.iter().copied().map(Field::row))
    }

    /// Of [`Field::key`]s.
    pub fn keys(types: &[Type]) -> Self {
        Self::new(types.iter().copied().map(Field::key))
    }

    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    /// `len` is the number of rows, which matters when there is no column.
    pub fn encode(&self, columns: &[ArrayRef], len: usize) -> Rows {
        assert_eq!(columns.len(), self.fields.len(), "one column a field");
        let mut rows = encode::allocate(&self.fields, columns, len);
        for (field, column) in self.fields.iter().zip(columns) {
            encode::column(*field, column, &mut rows);
        }
        rows
    }

    /// Ignores whatever follows the fields in each row.
    pub fn decode<'a>(&self, rows: impl IntoIterator<Item = &'a [u8]>) -> Vec<ArrayRef> {
        self.take_columns(&mut rows.into_iter().collect::<Vec<_>>())
    }

    /// Decodes the fields at the front of each row, and leaves the row at what follows them.
    pub fn take_columns(&self, rows: &mut [&[u8]]) -> Vec<ArrayRef> {
        self.fields.iter().map(|field| decode::column(*field, rows)).collect()
    }

    pub fn batch<'a>(&self, changes: impl IntoIterator<Item = (&'a [u8], i64)>) -> Batch {
        let (mut rows, counts): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
        Batch::new(self.take_columns(&mut rows), counts)
    }

    /// Splits bytes into the fields at their front, and the rest.
    pub fn split<'a>(&self, bytes: &'a [u8]) -> (&'a [u8], &'a [u8]) {
        bytes.split_at(self.fields.iter().fold(0, |at, field| at + field.len(&bytes[at..])))
    }

    /// One row. It is slow: use [`Codec::encode`] for many.
    pub fn encode_values(&self, row: &[Value]) -> Vec<u8> {
        let columns: Vec<_> = self.fields.iter().zip(row).map(|(field, value)| array_of(field.ty, [value])).collect();
        self.encode(&columns, 1).get(0).to_vec()
    }

    pub fn values(&self, mut row: &[u8]) -> Vec<Value> {
        self.fields.iter().map(|field| field.take_value(&mut row)).collect()
    }
}

impl Rows {
    pub fn len(&self) -> usize {
        self.spans.len()
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    #[inline]
    pub fn get(&self, row: usize) -> &[u8] {
        let Span { start, end } = self.spans[row];
        &self.bytes[start..end]
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        self.spans.iter().map(|span| &self.bytes[span.start..span.end])
    }
}
