//! What a cell keeps of one measure. Either kind yields a few values with counts, which a reader can't tell from the facts'.

use freshet_rows::varint;
use smallvec::SmallVec;

use super::terms::{Code, NULL};

/// The number and the sum of some integers.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(8))]
pub struct Sum {
    total: i128,
    values: i64,
}

/// No addend has more bits than this beside its sign, so the sum of [`FACTS_MAX`] of them fits.
const ADDEND_BITS_MAX: u32 = 84;
pub const FACTS_MAX: u64 = 1 << (i128::BITS - 2 - ADDEND_BITS_MAX);

impl Sum {
    #[inline]
    pub fn add(&mut self, addend: i128, count: i64) {
        self.total += addend * i128::from(count);
        self.values += count;
    }

    /// Visits as many integers as were added, with the same sum. They lie between the least and the greatest of those.
    #[inline]
    pub fn integers(self, mut visit: impl FnMut(Code, i64)) {
        let Self { total, values } = self;
        if values != 0 {
            let mean = i64::try_from(total)
                .map_or_else(|_| total.div_euclid(values.into()) as i64, |total| total.div_euclid(values));
            let rest = (total - i128::from(mean) * i128::from(values)) as i64;
            visit(mean, values - rest);
            visit(mean.wrapping_add(1), rest);
        }
    }

    /// As [`Sum::integers`], for the floats of one range. Zeros make up their number, with a count that may be negative.
    pub fn floats(self, range: FloatRange, mut visit: impl FnMut(Code, i64)) {
        let Self { mut total, mut values } = self;
        if let Some(only) = FloatRange::SINGLE.get(range.0 as usize) {
            return visit(only.to_bits() as Code, values);
        }
        let least_exponent = u64::from(FloatRange::EXPONENTS * range.0 - FloatRange::OFFSET);
        let unit = f64::from_bits((least_exponent - u64::from(MANTISSA_BITS)) << MANTISSA_BITS);
        while total != 0 {
            let part = total as f64;
            visit((part * unit).to_bits() as Code, 1);
            (total, values) = (total - part as i128, values - 1);
        }
        visit(0, values);
    }
}

const MANTISSA_BITS: u32 = 52;

/// Floats whose exponents are so close that they can be added exactly, as integers. The floats of a cell are in one range.
#[derive(Clone, Copy)]
pub struct FloatRange(pub u32);

impl FloatRange {
    /// The first ranges have only one value each.
    const SINGLE: [f64; 4] = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, -0.0];
    const EXPONENTS: u32 = ADDEND_BITS_MAX - MANTISSA_BITS;
    /// It makes one range of all magnitudes from 1/256 to 16 million. That also has zero and NULL.
    const OFFSET: u32 = 9;
    const USUAL: Self = Self((1023 + Self::OFFSET) / Self::EXPONENTS);

    /// A float's range, and its addend there. There is none so near to the limits of floats that a sum might pass those.
    #[inline]
    pub fn of(code: Code) -> Option<(Self, i128)> {
        let exponent = (code >> MANTISSA_BITS) as u32 % 2048 + Self::OFFSET;
        if (128..1920).contains(&exponent) {
            let mantissa = (code & ((1 << MANTISSA_BITS) - 1) | 1 << MANTISSA_BITS) * code.signum();
            return Some((Self(exponent / Self::EXPONENTS), i128::from(mantissa) << (exponent % Self::EXPONENTS)));
        }
        if code == 0 || code == NULL {
            return Some((Self::USUAL, 0));
        }
        let is_it =
            |only: &f64| only.to_bits() as Code == code || only.is_nan() && f64::from_bits(code as u64).is_nan();
        Some((Self(Self::SINGLE.iter().position(is_it)? as u32), 0))
    }
}

/// Values with their counts. Changes are appended, and are netted whenever the bytes would have to grow.
///
/// An entry is its count, with a bit that is set if it has been netted, and then its value. Netted values ascend, and each is
/// stored as its distance from the one before.
#[derive(Default)]
pub struct Multiset(SmallVec<[u8; 16]>);

/// Reusable space for netting a multiset.
#[derive(Default)]
pub struct Scratch {
    entries: Vec<(Code, i64)>,
    bytes: Vec<u8>,
}

impl Multiset {
    pub fn heap_bytes(&self) -> usize {
        if self.0.spilled() { self.0.capacity() } else { 0 }
    }

    pub fn len_max(&self) -> usize {
        self.0.len() / 2
    }

    #[inline]
    pub fn prefetch(&self) {
        freshet_state::prefetch(self.0.as_ptr_range().end);
    }

    #[inline]
    pub fn add(&mut self, value: Code, count: i64, scratch: &mut Scratch) {
        scratch.bytes.clear();
        varint::put_signed(&mut scratch.bytes, 2 * count);
        varint::put_signed(&mut scratch.bytes, value);
        if self.0.len() + scratch.bytes.len() <= self.0.capacity() {
            return self.0.extend_from_slice(&scratch.bytes);
        }
        self.net(Some((value, count)), scratch);
    }

    /// Its values, each once.
    pub fn entries<'s>(&mut self, scratch: &'s mut Scratch) -> &'s [(Code, i64)] {
        self.net(None, scratch);
        &scratch.entries
    }

    #[inline(never)]
    fn net(&mut self, added: Option<(Code, i64)>, Scratch { entries, bytes }: &mut Scratch) {
        let (mut rest, mut last, mut is_netted) = (&self.0[..], 0, added.is_none());
        entries.clear();
        while let Some((head, value)) = varint::take_signed(&mut rest).zip(varint::take_signed(&mut rest)) {
            last = value.wrapping_add(last * (head & 1));
            is_netted &= head & 1 == 1;
            entries.push((last, head >> 1));
        }
        if is_netted {
            return;
        }
        entries.extend(added);
        entries.sort_by_key(|(value, _)| *value);
        entries.dedup_by(|next, kept| {
            kept.1 += if next.0 == kept.0 { next.1 } else { 0 };
            next.0 == kept.0
        });
        entries.retain(|(_, count)| *count != 0);
        bytes.clear();
        last = 0;
        for &(value, count) in &*entries {
            varint::put_signed(bytes, 2 * count + 1);
            varint::put_signed(bytes, value.wrapping_sub(std::mem::replace(&mut last, value)));
        }
        // The spare room bounds how often it is netted.
        let room = self.0.capacity();
        if bytes.len() > room || added.is_some() && 3 * bytes.len() > 2 * room || 8 * bytes.len() < room {
            self.0 = SmallVec::with_capacity(2 * bytes.len());
        }
        self.0.clear();
        self.0.extend_from_slice(bytes);
    }
}
