//! A column as small numbers. Its values are hashed at most once, however many views group by it or compare it.

use std::hash::Hash;

use arrow::array::{Array, AsArray, StringArray, UInt32Array};
use arrow::compute::take;
use freshet_plan::Type;
use freshet_rows::{Codec, Field, Rows};
use hashbrown::HashMap;

use super::Column;

pub struct Dictionary {
    /// For each row. Two rows have the same code just if they have the same bytes.
    pub codes: Vec<u32>,
    /// For each code. Some codes may be unused.
    pub values: Rows,
}

impl Dictionary {
    pub(super) fn new(column: &Column, field: Field) -> Self {
        let array = &column.array;
        let is_float = matches!(field.ty, Type::Float4 | Type::Float8);
        let (codes, examples) = if let Some(ordinals) = column.ordinals() {
            let zero = |ordinal| if is_float && field.canonical && ordinal == -1 { 0 } else { ordinal };
            let by_offset = if is_float { None } else { by_offset(array, ordinals) };
            by_offset.unwrap_or_else(|| by_hash(array, |row| zero(ordinals[row])))
        } else if let Some(texts) = array.as_string_opt::<i32>().filter(|texts| are_short(texts)) {
            by_hash(array, |row| packed(texts, row))
        } else {
            let encoded = column.encoded(field);
            by_hash(array, |row| encoded.get(row))
        };
        let len = examples.len();
        let examples = take(array, &UInt32Array::from(examples), None).expect("a column under 2 GiB");
        Self { codes, values: Codec::new([field]).encode(&[examples], len) }
    }

    #[inline]
    pub fn value(&self, row: u32) -> &[u8] {
        self.values.get(self.codes[row as usize] as usize)
    }
}

/// The code of each row, and a row for each code.
type Coded = (Vec<u32>, Vec<u32>);

/// Numbers that lie close together are their own codes.
fn by_offset(array: &dyn Array, ordinals: &[i64]) -> Option<Coded> {
    let (least, greatest) = ordinals.iter().fold((i64::MAX, i64::MIN), |(a, b), &value| (a.min(value), b.max(value)));
    let span = usize::try_from(greatest.checked_sub(least)?).ok().filter(|span| *span <= ordinals.len() / 2)?;
    let mut codes: Vec<u32> = ordinals.iter().map(|ordinal| (ordinal - least) as u32).collect();
    let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
    nulls.inspect(|nulls| (!nulls.inner()).set_indices().for_each(|row| codes[row] = span as u32 + 1));
    let mut examples = vec![0; span + 1 + usize::from(nulls.is_some())];
    codes.iter().zip(0..).for_each(|(code, row)| examples[*code as usize] = row);
    Some((codes, examples))
}

fn by_hash<K: Eq + Hash>(array: &dyn Array, key: impl Fn(usize) -> K) -> Coded {
    let nulls = array.nulls();
    let (mut known, mut null_code) = (HashMap::new(), None);
    let mut examples = Vec::new();
    let codes = (0..array.len()).map(|row| {
        let next_code = || {
            examples.push(row as u32);
            examples.len() as u32 - 1
        };
        if nulls.is_some_and(|nulls| nulls.is_null(row)) {
            *null_code.get_or_insert_with(next_code)
        } else {
            *known.entry(key(row)).or_insert_with(next_code)
        }
    });
    (codes.collect(), examples)
}

fn are_short(texts: &StringArray) -> bool {
    texts.value_offsets().windows(2).fold(0, |longest, ends| longest.max(ends[1] - ends[0])) < 16
}

/// A short text and its length, as a number.
#[inline]
fn packed(texts: &StringArray, row: usize) -> u128 {
    let (start, len) = (texts.value_offsets()[row] as usize, texts.value_length(row) as usize);
    let rest = &texts.value_data()[start..];
    let word = rest.first_chunk().copied().unwrap_or_else(|| std::array::from_fn(|at| *rest.get(at).unwrap_or(&0)));
    (u128::from_le_bytes(word) & ((1 << (8 * len)) - 1)) << 8 | len as u128
}
