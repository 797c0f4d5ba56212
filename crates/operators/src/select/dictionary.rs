//! A term's values as small numbers, which mean the same in all chunks that are worked on together. A value is encoded and
//! hashed at most once for each evaluation, however many views group by it.

use std::hash::BuildHasher;

use arrow::array::AsArray;
use foldhash::fast::FixedState;
use freshet_plan::Type;
use freshet_rows::{Codec, Field, integer_word, key_entropy, text_word, varint};

use super::Evaluated;
use super::gather::bounds;

/// The bits of a value's last byte that are its offset in a DISTINCT's block.
pub const OFFSET_BITS: u32 = 6;

const FREE: u32 = u32::MAX;
/// A table starts with room for at most so many values, since most columns have few. One for many rows starts larger, since a
/// collision between frequent values is a mispredicted branch in each of them.
const FIRST_VALUES_MAX: usize = 85;

/// How values become codes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Coding {
    /// Two values have the same code just if they have the same bytes in this field.
    Values(Field),
    /// The dictionary has blocks. A value's code is that of its block, followed by [`OFFSET_BITS`] for its offset.
    Blocks(Field),
}

/// A value in a form that is quicker to compare and to copy than a call of `memcmp` or `memcpy` is.
///
/// A short value is followed by zeros. A long one has its hash and its length in four bytes each, and its offset in
/// [`Dictionary::long`] in six. Then come the value's entropy, and its length or [`LONG`].
type Frame = [u8; 16];
const SHORT_BYTES_MAX: usize = 14;
const ENTROPY: usize = 14;
const LENGTH: usize = 15;
const LONG: u8 = u8::MAX;

/// The bits of a frame that are known before its value is added.
const KNOWN_OF_SHORT: u128 = !(0xff << (8 * ENTROPY));
const KNOWN_OF_LONG: u128 = 0xff << (8 * LENGTH) | u64::MAX as u128;

pub struct Dictionary {
    field: Field,
    /// [`OFFSET_BITS`] if it has blocks, and else zero.
    offset_bits: u32,
    /// For each code.
    frames: Vec<Frame>,
    /// The long values, end to end.
    long: Vec<u8>,
    /// The codes, probed linearly by the hashes of their frames. At most a third of the slots are used.
    slots: Vec<u32>,
}

impl Dictionary {
    pub(super) fn new(coding: Coding) -> Self {
        let (field, offset_bits) = match coding {
            Coding::Values(field) => (field, 0),
            Coding::Blocks(field) => (field, OFFSET_BITS),
        };
        Self { field, offset_bits, frames: Vec::new(), long: Vec::new(), slots: Vec::new() }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.frames.len()
    }

    /// Its number of values, of which very long ones count several times.
    pub(super) fn size(&self) -> usize {
        self.len() + self.long.len() / 64
    }

    /// The code of each value. Those that are new are added.
    pub(super) fn encode(&mut self, values: &Evaluated) -> Vec<u32> {
        let (field, array, mut codes) = (self.field, &values.array, vec![0; values.len]);
        self.reserve(values.len.min(FIRST_VALUES_MAX).max(values.len.isqrt() * 4));
        let is_plain = !field.descending && !field.nulls_first && !matches!(field.ty, Type::Float4 | Type::Float8);
        if is_plain && field.ty == Type::Text {
            let (texts, mut encoded) = (array.as_string::<i32>(), Vec::new());
            let (offsets, bytes) = (texts.value_offsets(), texts.value_data());
            self.encode_each(
                values,
                &mut codes,
                #[inline(always)]
                |this, row| {
                    let (text, len) = (&bytes[offsets[row] as usize..], (offsets[row + 1] - offsets[row]) as usize);
                    if len < SHORT_BYTES_MAX {
                        return this.short_code(text_word(text, len));
                    }
                    freshet_rows::encode_text(&text[..len], &mut encoded);
                    this.long_code(&mut encoded)
                },
            );
        } else if is_plain && let Some(integers) = values.ordinals() {
            let (least, greatest) = bounds(integers);
            if greatest.abs_diff(least) >= integers.len() as u64 {
                self.encode_each(
                    values,
                    &mut codes,
                    #[inline(always)]
                    |this, row| this.short_code(integer_word(integers[row])),
                );
                return codes;
            }
            // Numbers that lie close together are hashed only once.
            let mut known = vec![FREE; greatest.abs_diff(least) as usize + 1];
            self.encode_each(
                values,
                &mut codes,
                #[inline(always)]
                |this, row| {
                    let code = &mut known[(integers[row] - least) as usize];
                    if *code == FREE {
                        *code = this.short_code(integer_word(integers[row]));
                    }
                    *code
                },
            );
        } else {
            let (encoded, mut copy) = (Codec::new([field]).encode(std::slice::from_ref(array), values.len), Vec::new());
            for (code, value) in codes.iter_mut().zip(encoded.iter()) {
                *code = if value.len() <= SHORT_BYTES_MAX {
                    self.short_code((short_word(value), value.len()))
                } else {
                    value.clone_into(&mut copy);
                    self.long_code(&mut copy)
                };
            }
        }
        codes
    }

    /// `code` is called for the rows that are not NULL. The field's NULLs must come last.
    #[inline(always)]
    fn encode_each(&mut self, values: &Evaluated, codes: &mut [u32], mut code: impl FnMut(&mut Self, usize) -> u32) {
        let Some(nulls) = values.nulls() else {
            for (row, own) in codes.iter_mut().enumerate() {
                *own = code(self, row);
            }
            return;
        };
        codes.fill(self.short_code((0xff, 1)));
        for row in nulls.valid_indices() {
            codes[row] = code(self, row);
        }
    }

    /// Of an encoded value, given as a little-endian number and its length.
    #[inline(always)]
    fn short_code(&mut self, (mut word, len): (u128, usize)) -> u32 {
        let mut offset = 0;
        if self.offset_bits != 0 {
            offset = (word >> (8 * (len - 1))) as u32 % (1 << OFFSET_BITS);
            word ^= u128::from(offset) << (8 * (len - 1));
        }
        self.find::<KNOWN_OF_SHORT>(word | (len as u128) << (8 * LENGTH), &[]) << self.offset_bits | offset
    }

    fn long_code(&mut self, value: &mut [u8]) -> u32 {
        let last = value.last_mut().expect("it is long");
        let offset = *last % (1 << self.offset_bits);
        *last ^= offset;
        let len = u32::try_from(value.len()).expect("a value has under 4 GiB");
        let known = FixedState::default().hash_one(&*value) >> 32 | u64::from(len) << 32;
        let code = self.find::<KNOWN_OF_LONG>(u128::from(known) | u128::from(LONG) << (8 * LENGTH), value);
        code << self.offset_bits | u32::from(offset)
    }

    /// `long` is empty if the frame has the whole value.
    #[inline(always)]
    fn find<const KNOWN: u128>(&mut self, known: u128, long: &[u8]) -> u32 {
        let mut slot = home(known, self.slots.len());
        while let Some(frame) = self.frames.get(self.slots[slot] as usize) {
            if u128::from_le_bytes(*frame) & KNOWN == known && (long.is_empty() || self.long_value(frame) == long) {
                return self.slots[slot];
            }
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        self.insert(slot, known, long)
    }

    fn insert(&mut self, slot: usize, mut known: u128, long: &[u8]) -> u32 {
        if !long.is_empty() {
            known |= (self.long.len() as u128) << 64;
            freshet_limits::note_copied(long.len());
            self.long.extend_from_slice(long);
        }
        let (frame, code) = (known.to_le_bytes(), self.len() as u32);
        let value = if long.is_empty() { &frame[..frame[LENGTH].into()] } else { long };
        if self.field == Field::key(self.field.ty) && (value.len() > 1 || self.offset_bits == 0) {
            known |= u128::from(key_entropy(&[self.field], value)) << (8 * ENTROPY);
        }
        self.slots[slot] = code;
        self.frames.push(known.to_le_bytes());
        if 3 * self.len() > self.slots.len() {
            self.reserve(4 * self.len());
        }
        code
    }

    fn reserve(&mut self, more: usize) {
        if 3 * (self.len() + more) <= self.slots.len() {
            return;
        }
        self.frames.reserve(more);
        self.slots = vec![FREE; (3 * (self.len() + more)).next_power_of_two()];
        for (code, frame) in self.frames.iter().enumerate() {
            let known = if frame[LENGTH] == LONG { KNOWN_OF_LONG } else { KNOWN_OF_SHORT };
            let mut slot = home(u128::from_le_bytes(*frame) & known, self.slots.len());
            while self.slots[slot] != FREE {
                slot = (slot + 1) & (self.slots.len() - 1);
            }
            self.slots[slot] = code as u32;
        }
    }

    #[inline]
    pub fn value(&self, code: u32) -> &[u8] {
        let frame = &self.frames[code as usize];
        match frame[LENGTH] {
            LONG => self.long_value(frame),
            len => &frame[..len.into()],
        }
    }

    #[inline]
    fn long_value(&self, frame: &Frame) -> &[u8] {
        let frame = u128::from_le_bytes(*frame);
        &self.long[(frame << 16 >> 80) as usize..][..(frame >> 32) as u32 as usize]
    }

    /// As [`Dictionary::write`] returns it.
    #[inline]
    pub fn entropy(&self, code: u32) -> u8 {
        self.frames[code as usize][ENTROPY]
    }

    /// Appends a value, and returns its [entropy](key_entropy) if it is encoded as a key.
    #[inline(always)]
    pub fn write(&self, code: u32, out: &mut Vec<u8>) -> u8 {
        let frame = &self.frames[code as usize];
        match frame[LENGTH] {
            LONG => out.extend_from_slice(self.long_value(frame)),
            len => varint::put_prefix(out, *frame, len.into()),
        }
        frame[ENTROPY]
    }
}

#[inline(always)]
fn home(known: u128, slots: usize) -> usize {
    FixedState::default().hash_one(known) as usize & (slots - 1)
}

/// From 1 to 16 bytes as a little-endian number. The loads overlap, so that there is no loop.
#[inline(always)]
pub fn short_word(value: &[u8]) -> u128 {
    let len = value.len();
    if let Some((low, high)) = value.first_chunk().zip(value.last_chunk()) {
        u128::from(u64::from_le_bytes(*low)) | u128::from(u64::from_le_bytes(*high)) << (8 * (len - 8))
    } else if let Some((low, high)) = value.first_chunk().zip(value.last_chunk()) {
        (u64::from(u32::from_le_bytes(*low)) | u64::from(u32::from_le_bytes(*high)) << (8 * (len - 4))).into()
    } else {
        let byte = |at: usize| u32::from(value[at]) << (8 * at);
        (byte(0) | byte(len / 2) | byte(len - 1)).into()
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::Value;
    use freshet_rows::array_of;

    use super::*;

    #[test]
    fn every_shortcut_gives_the_bytes_and_the_entropy_of_the_codec() {
        let wide = (0..64).flat_map(|bits| [1 << bits, (1i64 << bits).wrapping_sub(1), !(1 << bits)]);
        let texts =
            (0..900).map(|n: usize| Value::Text("é1\u{7f}€z".chars().cycle().skip(n / 30).take(n % 30).collect()));
        let columns: [(Type, Vec<Value>); 5] = [
            (Type::Int8, wide.chain(-2000..2000).map(Value::Int).collect()),
            (Type::Int4, (0..2000).map(|n| Value::Int(n % 700 - 300)).collect()),
            (Type::Bool, [true, false, true].map(Value::Bool).into()),
            (Type::Text, texts.collect()),
            (Type::Uuid, (0..99u128).map(|n| Value::Bytes((n % 70).to_be_bytes().into())).collect()),
        ];
        for (ty, mut values) in columns {
            values.insert(1, Value::Null);
            let (field, evaluated) = (Field::key(ty), Evaluated::new((array_of(ty, &values), Vec::new())));
            let [mut whole, mut blocks] = [Coding::Values(field), Coding::Blocks(field)].map(Dictionary::new);
            let codes = whole.encode(&evaluated).into_iter().zip(blocks.encode(&evaluated));
            for (value, (code, in_block)) in values.iter().zip(codes) {
                let (expected, mut bytes) =
                    (Codec::new([field]).encode_values(std::slice::from_ref(value)), Vec::new());
                assert_eq!(whole.write(code, &mut bytes), key_entropy(&[field], &expected));
                let mut block = blocks.value(in_block >> OFFSET_BITS).to_vec();
                *block.last_mut().unwrap() += (in_block % (1 << OFFSET_BITS)) as u8;
                assert_eq!([&bytes, &block], [&expected; 2]);
            }
            assert_eq!(whole.len(), values.iter().collect::<std::collections::HashSet<_>>().len());
        }
    }
}
