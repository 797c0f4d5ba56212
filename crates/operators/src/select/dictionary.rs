//! A column as small numbers. Its values are hashed at most once, however many views group by it or compare it.

use std::cell::OnceCell;
use std::hash::Hash;
use std::rc::Rc;

use arrow::array::{Array, AsArray, UInt32Array};
use arrow::compute::take;
use freshet_plan::Type;
use freshet_rows::{Codec, Distinct, Field, Rows, varint};

use super::Column;

pub struct Dictionary {
    /// For each row. Two rows have the same code just if they have the same bytes.
    pub codes: Vec<u32>,
    /// For each code. Some codes may be unused.
    pub values: Rows,
    examples: OnceCell<Vec<u32>>,
    /// Each value after its length, as far as that fits. It is quicker to copy too much than to call `memcpy`.
    framed: Vec<[u8; 16]>,
}

impl Dictionary {
    pub(super) fn new(column: &Column, field: Field) -> Self {
        if let Some((values, positions)) = &column.looked_up {
            return Self::new(values, field).of_positions(positions.values());
        }
        let array = column.array();
        let is_float = matches!(field.ty, Type::Float4 | Type::Float8);
        let Distinct { codes, examples } = if let Some(ordinals) = column.ordinals() {
            let zero = |ordinal| if is_float && field.canonical && ordinal == -1 { 0 } else { ordinal };
            let by_offset = if is_float { None } else { by_offset(array, ordinals) };
            by_offset.unwrap_or_else(|| by_hash(array, |row| zero(ordinals[row])))
        } else if let Some(distinct) = array.as_string_opt().and_then(|texts| Distinct::short_texts(texts, usize::MAX))
        {
            distinct
        } else {
            let encoded = column.encoded(field);
            by_hash(array, |row| encoded.get(row))
        };
        let values = take(array, &UInt32Array::from(examples.clone()), None).expect("a column under 2 GiB");
        let values = Codec::new([field]).encode(&[values], examples.len());
        let frame = |value: &[u8]| {
            let mut framed = [value.len().min(16) as u8; 16];
            if let Some(room) = framed.get_mut(1..=value.len()) {
                room.copy_from_slice(value);
            }
            framed
        };
        Self { codes, framed: values.iter().map(frame).collect(), values, examples: examples.into() }
    }

    /// The dictionary of a column that has this one's rows at these positions.
    fn of_positions(mut self, positions: &[u32]) -> Self {
        self.codes = positions.iter().map(|position| self.codes[*position as usize]).collect();
        self.examples.take();
        self
    }

    /// For each code, a row that has it, if any does.
    pub fn examples(&self) -> &[u32] {
        self.examples.get_or_init(|| {
            let mut examples = vec![0; self.values.len()];
            self.codes.iter().zip(0..).for_each(|(code, row)| examples[*code as usize] = row);
            examples
        })
    }

    #[inline]
    pub fn value(&self, row: u32) -> &[u8] {
        self.values.get(self.codes[row as usize] as usize)
    }

    /// The codes, and how many there may be.
    pub fn digits(&self) -> (&[u32], usize) {
        (&self.codes, self.values.len())
    }

    /// Writes a value after its length.
    #[inline]
    pub fn write(&self, code: u32, out: &mut Vec<u8>) {
        let framed = &self.framed[code as usize];
        let len = 1 + usize::from(framed[0]);
        if len > framed.len() {
            return varint::put_bytes(out, self.values.get(code as usize));
        }
        let end = out.len() + len;
        out.extend_from_slice(framed);
        out.truncate(end);
    }

    /// Writes one row's values after their length.
    #[inline]
    pub fn write_row(dictionaries: &[Rc<Self>], row: u32, out: &mut Vec<u8>) {
        if let [only] = dictionaries {
            return only.write(only.codes[row as usize], out);
        }
        let start = out.len();
        out.push(0);
        for dictionary in dictionaries {
            let framed = &dictionary.framed[dictionary.codes[row as usize] as usize];
            let end = out.len() + usize::from(framed[0]);
            if usize::from(framed[0]) < framed.len() {
                out.extend_from_slice(&framed[1..]);
                out.truncate(end);
            } else {
                out.extend_from_slice(dictionary.value(row));
            }
        }
        varint::close_bytes(out, start);
    }
}

/// Numbers that lie close together are their own codes.
fn by_offset(array: &dyn Array, ordinals: &[i64]) -> Option<Distinct> {
    let (least, greatest) = ordinals.iter().fold((i64::MAX, i64::MIN), |(a, b), &value| (a.min(value), b.max(value)));
    let span = usize::try_from(greatest.checked_sub(least)?).ok().filter(|span| *span <= ordinals.len() / 2)?;
    let mut codes: Vec<u32> = ordinals.iter().map(|ordinal| (ordinal - least) as u32).collect();
    let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
    nulls.inspect(|nulls| (!nulls.inner()).set_indices().for_each(|row| codes[row] = span as u32 + 1));
    let mut examples = vec![0; span + 1 + usize::from(nulls.is_some())];
    codes.iter().zip(0..).for_each(|(code, row)| examples[*code as usize] = row);
    Some(Distinct { codes, examples })
}

fn by_hash<K: Copy + Eq + Hash>(array: &dyn Array, key: impl Fn(usize) -> K) -> Distinct {
    Distinct::by(array, usize::MAX, key).expect("there is no limit")
}
