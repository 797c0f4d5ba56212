//! Finds the distinct keys of some facts, so that each is requested and looked up only once.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use freshet_rows::{Codec, Distinct, Rows};

pub struct DistinctKeys {
    /// For each fact, the number of its key.
    pub of_row: Vec<u32>,
    /// For each key, the first fact that has it.
    pub first_rows: ScalarBuffer<u32>,
    encoded: Rows,
    /// The keys that have no NULL. Only those can match.
    valid: Option<NullBuffer>,
}

impl DistinctKeys {
    /// `len` is the number of facts, which matters when the key has no column.
    pub fn new(codec: &Codec, columns: &[ArrayRef], len: usize) -> Self {
        let Distinct { codes, examples } = number_keys(codec, columns, len);
        let examples = UInt32Array::from(examples);
        let keys: Vec<_> = columns.iter().map(|column| take(column, &examples, None).expect("fewer rows")).collect();
        let (first_rows, encoded) = (examples.values().clone(), codec.encode(&keys, examples.len()));
        Self { of_row: codes, first_rows, encoded, valid: without_nulls(&keys) }
    }

    /// How many distinct keys there are.
    pub fn len(&self) -> usize {
        self.first_rows.len()
    }

    /// Each key in the order of their numbers, or `None` for one with a NULL.
    pub fn iter(&self) -> impl Iterator<Item = Option<&[u8]>> {
        let is_valid = |number| self.valid.as_ref().is_none_or(|valid| valid.is_valid(number));
        self.encoded.iter().enumerate().map(move |(number, key)| is_valid(number).then_some(key))
    }
}

/// The rows in which no column is NULL, or `None` if that is all of them.
pub fn without_nulls(columns: &[ArrayRef]) -> Option<NullBuffer> {
    columns.iter().fold(None, |all, column| NullBuffer::union(all.as_ref(), column.nulls()))
}

fn number_keys(codec: &Codec, columns: &[ArrayRef], len: usize) -> Distinct {
    let quick = match columns {
        [] => Some(Distinct { codes: vec![0; len], examples: vec![0] }),
        [only] => match only.data_type() {
            DataType::Int32 => number_integers(only, only.as_primitive::<Int32Type>().values()),
            DataType::Int64 => number_integers(only, only.as_primitive::<Int64Type>().values()),
            DataType::Utf8 => Distinct::short_texts(only.as_string(), usize::MAX),
            _ => None,
        },
        _ => None,
    };
    // Rows whose first column is NULL count as one key, which is right, since none of them can match.
    quick.unwrap_or_else(|| {
        let encoded = codec.encode(columns, len);
        Distinct::by(&columns[0], usize::MAX, |row| encoded.get(row)).expect("there is no limit")
    })
}

fn number_integers<T: Copy + Eq + std::hash::Hash>(column: &dyn Array, values: &[T]) -> Option<Distinct> {
    Distinct::by(column, usize::MAX, |row| values[row])
}
