use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::{FilterBuilder, take};
use arrow::datatypes::{DataType, Int64Type};
use freshet_plan::{Type, Value};

use crate::{array_of, value_at};

/// Operators split their output into batches of about this many rows. That is enough to amortize the cost of a call,
/// and few enough to stay in the CPU's cache.
pub const BATCH_ROWS_MAX: usize = 4096;

/// Operators also end a batch at about this many bytes, since a few thousand copies of a wide row might not fit in
/// memory.
pub const BATCH_BYTES_MAX: usize = 4 << 20;

/// A Z-set in columnar form: a change that adds row `i` `counts[i]` times, or removes it if that count is negative.
#[derive(Clone, Debug)]
pub struct Batch {
    pub columns: Vec<ArrayRef>,
    pub counts: ScalarBuffer<i64>,
}

/// One column's part of [`Batch::bytes`], in a batch of so many rows.
pub fn column_bytes(column: &ArrayRef, rows: usize) -> usize {
    let span = |offsets: &[i32]| (offsets[offsets.len() - 1] - offsets[0]) as usize;
    match column.data_type() {
        DataType::Null => 0,
        DataType::Boolean => rows.div_ceil(8),
        DataType::Dictionary(..) => 4 * rows,
        DataType::Utf8 => 8 * rows + span(column.as_string::<i32>().value_offsets()),
        DataType::Binary => 8 * rows + span(column.as_binary::<i32>().value_offsets()),
        _ => 8 * rows,
    }
}

impl Batch {
    /// A batch of these columns, which must all have one value for each count.
    pub fn new(columns: Vec<ArrayRef>, counts: impl Into<ScalarBuffer<i64>>) -> Self {
        let counts = counts.into();
        debug_assert!(columns.iter().all(|column| column.len() == counts.len()));
        Self { columns, counts }
    }

    /// A batch that adds each of its `len` rows once.
    pub fn inserts(columns: Vec<ArrayRef>, len: usize) -> Self {
        Self::new(columns, vec![1; len])
    }

    /// Builds a batch from rows of values, each with its count.
    pub fn from_values(types: &[Type], rows: &[(Vec<Value>, i64)]) -> Self {
        let column = |(index, ty): (usize, &Type)| array_of(*ty, rows.iter().map(|(row, _)| &row[index]));
        Self::new(types.iter().enumerate().map(column).collect(), rows.iter().map(|row| row.1).collect::<Vec<_>>())
    }

    /// Each row's values and its count.
    pub fn to_values(&self) -> Vec<(Vec<Value>, i64)> {
        let row = |index| self.columns.iter().map(|column| value_at(column, index)).collect();
        self.counts.iter().enumerate().map(|(index, count)| (row(index), *count)).collect()
    }

    /// The number of rows, regardless of their counts.
    pub fn len(&self) -> usize {
        self.counts.len()
    }

    /// Whether the batch has no rows.
    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    /// Estimates the size of the batch's rows in bytes. If its columns are slices of longer arrays, only the sliced
    /// part counts.
    pub fn bytes(&self) -> usize {
        self.columns.iter().map(|column| column_bytes(column, self.len())).sum()
    }

    /// The bytes of the columns that only repeat an earlier one. They take no memory until the rows are copied.
    pub fn repeated_bytes(&self) -> usize {
        let mut seen = std::collections::BTreeSet::new();
        let repeated = self.columns.iter().filter(|column| !seen.insert(std::sync::Arc::as_ptr(column).addr()));
        repeated.map(|column| column.get_buffer_memory_size()).sum()
    }

    /// The size in bytes of one row's strings and other values of variable width.
    pub fn variable_bytes(&self, row: usize) -> usize {
        let bytes_in = |column: &ArrayRef| match column.as_string_opt::<i32>() {
            Some(texts) => texts.value_length(row),
            None => column.as_binary_opt::<i32>().map_or(0, |values| values.value_length(row)),
        };
        self.columns.iter().map(|column| bytes_in(column) as usize).sum()
    }

    /// The rows for which `keep` is true, and not NULL.
    #[must_use]
    pub fn filter(&self, keep: &BooleanArray) -> Batch {
        let predicate = FilterBuilder::new(keep).optimize().build();
        if predicate.count() == self.len() {
            return self.clone();
        }
        let counts = predicate.filter(&Int64Array::new(self.counts.clone(), None)).expect("one flag a row");
        let columns = self.columns.iter().map(|column| predicate.filter(column).expect("one flag a row"));
        Self::new(copies(columns), counts.as_primitive::<Int64Type>().values().clone())
    }

    /// The rows at these positions, which may repeat.
    #[must_use]
    pub fn take(&self, rows: Vec<u32>) -> Batch {
        let counts: Vec<i64> = rows.iter().map(|row| self.counts[*row as usize]).collect();
        let rows = UInt32Array::from(rows);
        let columns = self.columns.iter().map(|column| take(column, &rows, None).expect("a column under 2 GiB"));
        Self::new(copies(columns), counts)
    }

    /// Splits the batch into batches of at most [`BATCH_ROWS_MAX`] rows, without copying.
    pub fn chunks(&self) -> impl Iterator<Item = Batch> {
        (0..self.len()).step_by(BATCH_ROWS_MAX).map(|start| self.slice(start..self.len().min(start + BATCH_ROWS_MAX)))
    }

    /// A range of the batch's rows, without copying.
    #[must_use]
    pub fn slice(&self, rows: std::ops::Range<usize>) -> Batch {
        let columns = self.columns.iter().map(|column| column.slice(rows.start, rows.len()));
        Self::new(columns.collect(), self.counts.slice(rows.start, rows.len()))
    }

    /// Concatenates batches. There must be at least one, and all must have the same column types.
    pub fn concat<'a>(batches: impl ExactSizeIterator<Item = &'a Batch> + Clone) -> Batch {
        let first = batches.clone().next().expect("there is a batch");
        if batches.len() == 1 {
            return first.clone();
        }
        let column = |index: usize| {
            let parts: Vec<_> = batches.clone().map(|batch| &*batch.columns[index]).collect();
            if parts.iter().all(|part| part.null_count() == part.len()) {
                return arrow::array::new_null_array(parts[0].data_type(), parts.iter().map(|part| part.len()).sum());
            }
            arrow::compute::concat(&parts).expect("columns of one type, under 2 GiB")
        };
        let counts = batches.clone().map(|batch| &batch.counts[..]).collect::<Vec<_>>().concat();
        Batch::new(copies((0..first.columns.len()).map(column)), counts)
    }
}

/// Collects columns that are copied as they are taken, so that a supervisor sees them grow.
fn copies(columns: impl Iterator<Item = ArrayRef>) -> Vec<ArrayRef> {
    columns.inspect(|column| freshet_limits::note_copied(column.get_buffer_memory_size())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_column_outgrows_gateway() {
        let wide = Value::Text("a".repeat(500_000));
        let batch = Batch::inserts(vec![array_of(Type::Text, [&wide, &wide]); 40], 2);
        let passes: [&dyn Fn(); 4] = [
            &|| batch.columns.chunks(1).for_each(|column| _ = crate::Codec::rows(&[Type::Text]).encode(column, 2)),
            &|| _ = batch.take(vec![1]),
            &|| _ = batch.filter(&vec![true, false].into()),
            &|| _ = Batch::concat([&batch; 2].into_iter()),
        ];
        for pass in passes {
            let mut checks = 0..5;
            assert_eq!(freshet_limits::supervise(move |_| checks.next().map(drop).ok_or(()), pass), Err(()));
        }
    }
}
