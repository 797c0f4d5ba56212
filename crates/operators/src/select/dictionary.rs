//! A term's values as small numbers, which mean the same in all chunks that are worked on together. A value is encoded and
//! hashed at most once for each evaluation, however many views group by it.

use std::hash::BuildHasher;

use arrow::array::{Array, AsArray, UInt32Array};
use arrow::compute::take;
use foldhash::fast::FixedState;
use freshet_rows::{Codec, Distinct, Field, varint};

use super::Evaluated;

/// With fewer values, looking for a shortcut costs more than encoding all of them.
const SHORTCUT_VALUES_MIN: usize = 256;
/// A column with more distinct values than this is encoded whole.
const FEW_VALUES_MAX: usize = 128;

/// The bits of a value's last byte that are its offset in a DISTINCT's block.
pub const OFFSET_BITS: u32 = 6;

const FREE: u32 = u32::MAX;
const FRAME_BYTES: usize = 16;

/// How values become codes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Coding {
    /// Two values have the same code just if they have the same bytes in this field.
    Values(Field),
    /// The dictionary has blocks. A value's code is that of its block, followed by [`OFFSET_BITS`] for its offset.
    Blocks(Field),
}

/// A value of up to 15 bytes, then zeros, and lastly its length. Of a longer value it has the hash, and then [`LONG`].
type Frame = [u8; FRAME_BYTES];
const LONG: u8 = u8::MAX;

#[derive(Default)]
pub struct Dictionary {
    /// For each code. It is quicker to compare and copy a whole frame than to call `memcmp` and `memcpy`.
    frames: Vec<Frame>,
    /// The long values, end to end, and for each code where they end.
    long: Vec<u8>,
    ends: Vec<usize>,
    /// The codes, probed linearly by the hashes of their frames. At most half of the slots are used.
    slots: Vec<u32>,
}

impl Dictionary {
    #[inline]
    pub fn len(&self) -> usize {
        self.frames.len()
    }

    /// Its number of values, of which very long ones count several times.
    pub(super) fn size(&self) -> usize {
        self.len() + self.long.len() / 64
    }

    /// The code of each value. Those that are new are added.
    pub(super) fn encode(&mut self, values: &Evaluated, coding: Coding) -> Vec<u32> {
        let (Coding::Values(field) | Coding::Blocks(field)) = coding;
        let (array, shortcut) = (&values.array, shortcut(values));
        let examples = shortcut.as_ref().map(|distinct| UInt32Array::from(distinct.examples.clone()));
        let array = examples.map_or_else(|| array.clone(), |rows| take(array, &rows, None).expect("fewer rows"));
        let encoded = Codec::new([field]).encode(std::slice::from_ref(&array), array.len());
        self.reserve(encoded.len());
        let (mut codes, mut block) = (Vec::with_capacity(encoded.len()), Vec::new());
        for row in 0..encoded.len() {
            let value = encoded.get(row);
            codes.push(if matches!(coding, Coding::Values(_)) {
                self.code(value)
            } else {
                let offset = value[value.len() - 1] & ((1 << OFFSET_BITS) - 1);
                let code = if value.len() < FRAME_BYTES {
                    self.find(short_frame(value) ^ u128::from(offset) << (8 * (value.len() - 1)), &[])
                } else {
                    value.clone_into(&mut block);
                    block[value.len() - 1] ^= offset;
                    self.code(&block)
                };
                code << OFFSET_BITS | u32::from(offset)
            });
        }
        let Some(mut distinct) = shortcut else { return codes };
        for code in &mut distinct.codes {
            *code = codes[*code as usize];
        }
        distinct.codes
    }

    #[inline]
    fn code(&mut self, value: &[u8]) -> u32 {
        if value.len() < FRAME_BYTES {
            self.find(short_frame(value), &[])
        } else {
            self.find(u128::from(FixedState::default().hash_one(value)) | u128::from(LONG) << 120, value)
        }
    }

    /// `long` is empty if the frame has the whole value.
    #[inline(always)]
    fn find(&mut self, frame: u128, long: &[u8]) -> u32 {
        let mut slot = home(frame, self.slots.len());
        while self.slots[slot] != FREE {
            let code = self.slots[slot];
            if u128::from_le_bytes(self.frames[code as usize]) == frame && (long.is_empty() || self.value(code) == long)
            {
                return code;
            }
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        self.slots[slot] = self.frames.len() as u32;
        self.frames.push(frame.to_le_bytes());
        if !long.is_empty() {
            self.long.extend_from_slice(long);
        }
        self.ends.push(self.long.len());
        self.slots[slot]
    }

    fn reserve(&mut self, more: usize) {
        if 2 * (self.len() + more) <= self.slots.len() {
            return;
        }
        self.slots = vec![FREE; (3 * (self.len() + more)).next_power_of_two()];
        for (code, frame) in self.frames.iter().enumerate() {
            let mut slot = home(u128::from_le_bytes(*frame), self.slots.len());
            while self.slots[slot] != FREE {
                slot = (slot + 1) & (self.slots.len() - 1);
            }
            self.slots[slot] = code as u32;
        }
    }

    #[inline]
    pub fn value(&self, code: u32) -> &[u8] {
        let (frame, code) = (&self.frames[code as usize], code as usize);
        match frame[FRAME_BYTES - 1] {
            LONG => &self.long[code.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[code]],
            len => &frame[..len.into()],
        }
    }

    #[inline(always)]
    pub fn write(&self, code: u32, out: &mut Vec<u8>) {
        let frame = self.frames[code as usize];
        match frame[FRAME_BYTES - 1] {
            LONG => out.extend_from_slice(self.value(code)),
            len => varint::put_prefix(out, frame, len.into()),
        }
    }
}

#[inline(always)]
fn home(frame: u128, slots: usize) -> usize {
    FixedState::default().hash_one(frame) as usize & (slots - 1)
}

/// Of a value of 1 to 15 bytes. The loads overlap, so that there is no loop.
#[inline(always)]
fn short_frame(value: &[u8]) -> u128 {
    let len = value.len();
    let bytes = if let Some((low, high)) = value.first_chunk().zip(value.last_chunk()) {
        u128::from(u64::from_le_bytes(*low)) | u128::from(u64::from_le_bytes(*high)) << (8 * (len - 8))
    } else if let Some((low, high)) = value.first_chunk().zip(value.last_chunk()) {
        (u64::from(u32::from_le_bytes(*low)) | u64::from(u32::from_le_bytes(*high)) << (8 * (len - 4))).into()
    } else {
        let byte = |at: usize| u32::from(value[at]) << (8 * at);
        (byte(0) | byte(len / 2) | byte(len - 1)).into()
    };
    bytes | (len as u128) << 120
}

/// The distinct ones of many values, if those are few and can be found without encoding all.
fn shortcut(values: &Evaluated) -> Option<Distinct> {
    match values.array.as_string_opt() {
        _ if values.array.len() < SHORTCUT_VALUES_MIN => None,
        Some(texts) => Distinct::short_texts(texts, FEW_VALUES_MAX),
        None => {
            let (array, ordinals) = (&values.array, values.ordinals()?);
            by_offset(array, ordinals).or_else(|| Distinct::by(array, FEW_VALUES_MAX, |row| ordinals[row]))
        }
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
