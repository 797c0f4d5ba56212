//! How a [`super::FactIndex`] spells its facts as bytes, and how replayed ones become a star's rows again.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, Int64Array, new_null_array};
use freshet_plan::Type;
use freshet_plan::star::{FactIndex, HEADER, Readers, StoredColumn};
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, Codec, Field, Rows, data_type};

use super::fact_pages;
use super::keys::DistinctKeys;
use crate::{Emit, OverBudget};

/// A stored fact is a key and a row. The row starts with the column that facts are ordered by, if there is one.
pub struct FactCodec {
    cause: u32,
    /// The star's fact columns.
    output: Vec<Type>,
    key: Part,
    row: Part,
    /// The columns of the input and so of a page, and where each goes in the output.
    input: Vec<Type>,
    columns: Vec<StoredColumn>,
}

struct Part {
    codec: Codec,
    /// For each field, its position in the input.
    inputs: Vec<usize>,
    /// For each field, where it goes in the output, unless it is decoded from another field.
    outputs: Vec<Option<StoredColumn>>,
}

/// How a column that facts are ordered by is encoded. NULLs come first, and so expire first.
pub fn order_field(ty: Type) -> Field {
    Field::sort(ty, false, true)
}

impl FactCodec {
    pub fn new(plan: &FactIndex, input: &[Type], output: &[Type]) -> Self {
        // A key's encoding does not tell `-0` from `0`, so such a column is stored a second time.
        let is_exact = |field: &Field| !field.canonical || field.ty.has_one_form();
        let part = |fields: Vec<(usize, Field)>| Part {
            codec: Codec::new(fields.iter().map(|(_, field)| *field)),
            inputs: fields.iter().map(|(column, _)| *column).collect(),
            outputs: fields
                .iter()
                .map(|(column, field)| is_exact(field).then(|| plan.columns[*column].clone()))
                .collect(),
        };
        let key: Vec<_> = plan.key.iter().map(|column| (*column, Field::key(input[*column]))).collect();
        let mut row: Vec<_> = plan.order.iter().map(|column| (*column, order_field(input[*column]))).collect();
        for (column, ty) in input.iter().enumerate() {
            if !key.iter().chain(&row).any(|(stored, field)| *stored == column && is_exact(field)) {
                row.push((column, Field::row(*ty)));
            }
        }
        let output = output[..output.len() - HEADER.len()].to_vec();
        Self {
            cause: plan.cause,
            output,
            key: part(key),
            row: part(row),
            input: input.to_vec(),
            columns: plan.columns.clone(),
        }
    }

    pub fn key_columns(&self, facts: &Batch) -> Vec<ArrayRef> {
        self.key.columns(facts)
    }

    pub fn distinct_keys(&self, facts: &Batch) -> DistinctKeys {
        DistinctKeys::new(&self.key.codec, &self.key_columns(facts), facts.len())
    }

    /// Replayed facts as a star's rows. `decoded` has the fact columns that are needed, and `readers` those of each row.
    fn star_rows(&self, decoded: Vec<Option<ArrayRef>>, readers: &[Readers], counts: Vec<i64>) -> Batch {
        let len = counts.len();
        let column =
            |(decoded, ty): (Option<ArrayRef>, &Type)| decoded.unwrap_or_else(|| new_null_array(&data_type(*ty), len));
        let mut columns: Vec<ArrayRef> = decoded.into_iter().zip(&self.output).map(column).collect();
        columns.push(Arc::new(Int32Array::from_value(self.cause as i32, len)));
        for half in 0..2 {
            columns.push(Arc::new(Int64Array::from_iter_values(readers.iter().map(|readers| readers.halves()[half]))));
        }
        Batch::new(columns, counts)
    }

    /// The keys and the rows.
    pub fn encode(&self, facts: &Batch) -> [Rows; 2] {
        [&self.key, &self.row].map(|part| part.codec.encode(&part.columns(facts), facts.len()))
    }
}

impl Part {
    fn columns(&self, facts: &Batch) -> Vec<ArrayRef> {
        self.inputs.iter().map(|column| facts.columns[*column].clone()).collect()
    }

    /// Decodes the columns that these readers need into their places.
    fn decode(&self, encoded: &mut [&[u8]], readers: Readers, columns: &mut [Option<ArrayRef>]) {
        let needed = |output: &Option<StoredColumn>| output.clone().filter(|column| column.readers.overlaps(readers));
        let fields = self.outputs.iter().rposition(|output| needed(output).is_some()).map_or(0, |last| last + 1);
        for (field, output) in self.codec.fields().iter().zip(&self.outputs).take(fields) {
            match needed(output) {
                Some(column) => columns[column.position] = Codec::new([*field]).take_columns(encoded).pop(),
                None => field.skip(encoded),
            }
        }
    }
}

/// Collects replayed facts, and emits them in batches.
pub struct Replay<'a> {
    codec: &'a FactCodec,
    keys: Vec<&'a [u8]>,
    rows: Vec<&'a [u8]>,
    counts: Vec<i64>,
    readers: Vec<Readers>,
    bytes: usize,
}

impl<'a> Replay<'a> {
    pub fn new(codec: &'a FactCodec) -> Self {
        Self { codec, keys: Vec::new(), rows: Vec::new(), counts: Vec::new(), readers: Vec::new(), bytes: 0 }
    }

    /// Replays facts of one key for these readers.
    pub fn add(
        &mut self,
        key: &'a [u8],
        facts: impl IntoIterator<Item = (&'a [u8], i64)>,
        readers: Readers,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        for (row, count) in facts {
            self.keys.push(key);
            self.rows.push(row);
            self.counts.push(count);
            self.readers.push(readers);
            self.bytes += key.len() + row.len();
            if self.rows.len() >= BATCH_ROWS_MAX || self.bytes >= BATCH_BYTES_MAX {
                self.emit(out)?;
            }
        }
        Ok(())
    }

    pub fn emit(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (FactCodec { output, key, row, .. }, len) = (self.codec, self.rows.len());
        if len == 0 {
            return Ok(());
        }
        let concerned = Readers(self.readers.iter().fold(0, |all, readers| all | readers.0));
        let mut decoded = vec![None; output.len()];
        key.decode(&mut self.keys, concerned, &mut decoded);
        row.decode(&mut self.rows, concerned, &mut decoded);
        let batch = self.codec.star_rows(decoded, &self.readers, std::mem::take(&mut self.counts));
        self.keys.clear();
        self.rows.clear();
        self.readers.clear();
        self.bytes = 0;
        out.emit(0, batch)
    }
}

/// As a [`Replay`], of facts that are stored in [`fact_pages`].
pub struct PageReplay<'a> {
    codec: &'a FactCodec,
    pages: Vec<Batch>,
    /// For each fact of the pages, the readers that it is replayed for.
    readers: Vec<Readers>,
    bytes: usize,
}

impl<'a> PageReplay<'a> {
    pub fn new(codec: &'a FactCodec) -> Self {
        Self { codec, pages: Vec::new(), readers: Vec::new(), bytes: 0 }
    }

    /// Replays so many copies of a page for these readers.
    pub fn add(&mut self, page: &[u8], copies: i64, readers: Readers, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let columns = fact_pages::read(page, &self.codec.input);
        let len = columns[0].len();
        let facts = Batch::new(columns, vec![copies; len]);
        self.bytes += facts.bytes();
        self.readers.extend(std::iter::repeat_n(readers, len));
        self.pages.push(facts);
        if self.readers.len() >= BATCH_ROWS_MAX || self.bytes >= BATCH_BYTES_MAX { self.emit(out) } else { Ok(()) }
    }

    pub fn emit(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let Self { codec, pages, readers, .. } = std::mem::replace(self, Self::new(self.codec));
        if pages.is_empty() {
            return Ok(());
        }
        let (facts, mut decoded) = (Batch::concat(pages.iter()), vec![None; codec.output.len()]);
        for (column, stored) in facts.columns.into_iter().zip(&codec.columns) {
            decoded[stored.position] = Some(column);
        }
        out.emit(0, codec.star_rows(decoded, &readers, facts.counts.to_vec()))
    }
}
