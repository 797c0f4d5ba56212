//! Numbers that are never rounded and never overflow, so that a sum does not depend on the order of its terms, and a
//! retraction takes back just what was added. Every integer and every finite float is one.

use freshet_rows::varint;
use freshet_scalar::BigDecimal;
use num_bigint::{BigInt, Sign};

use crate::select::short_word;

/// A smaller integer is written *plain*: as one even varint.
const PLAIN_END: u128 = 1 << 61;

/// A mantissa times two to an exponent.
#[derive(Clone, Debug)]
pub enum Exact {
    Small(i128, i32),
    Big(Box<BigInt>, i32),
    /// For plain `numeric`s, one sum for each scale, in the order of the scales. None is zero, and not all have the scale
    /// 0, for which the other variants stand. It can be multiplied only by one of those.
    ByScale(Vec<(u16, Exact)>),
    /// The same for just one scale, as is usual. It is written in the same way, and needs no allocation.
    AtScale(i128, u16),
}

impl Exact {
    pub const ZERO: Self = Self::Small(0, 0);

    pub fn integer(value: impl Into<i128>) -> Self {
        Self::Small(value.into(), 0)
    }

    /// The mantissa and exponent of a finite float. The mantissa is odd or zero.
    #[inline]
    pub fn decompose(value: f64) -> (i64, i32) {
        let bits = value.to_bits();
        let (biased, fraction) = ((bits >> 52) as i32 & 0x7ff, bits as i64 & ((1 << 52) - 1));
        let mantissa = if biased == 0 { fraction } else { fraction | 1 << 52 };
        if mantissa == 0 {
            return (0, 0);
        }
        let zeros = mantissa.trailing_zeros() as i32;
        (if value < 0.0 { -mantissa } else { mantissa } >> zeros, biased.max(1) - 1075 + zeros)
    }

    fn big(mantissa: BigInt, exponent: i32) -> Self {
        let Some(zeros) = mantissa.trailing_zeros() else { return Self::ZERO };
        // An integer that fits stays plain, which is the form that is quickest to add.
        let zeros = if exponent == 0 && mantissa.bits() < 128 { 0 } else { zeros };
        let (mantissa, exponent) = (mantissa >> zeros, exponent + zeros as i32);
        match i128::try_from(&mantissa) {
            Ok(small) => Self::Small(small, exponent),
            Err(_) => Self::Big(Box::new(mantissa), exponent),
        }
    }

    /// The digits of a decimal, as an integer.
    #[inline]
    pub fn units(decimal: &BigDecimal) -> Self {
        decimal.small_units().map_or_else(|| Self::big(decimal.units(), 0), Self::integer)
    }

    /// Of a sum of integers: the decimal that has them as its units.
    #[inline]
    pub fn to_decimal(&self, scale: u16) -> BigDecimal {
        self.to_i128().map_or_else(|| BigDecimal::new(self.to_big(), scale), |units| BigDecimal::small(units, scale))
    }

    /// Each scale whose sum is not zero, with that sum. The greatest scale is the last.
    pub fn by_scale(&self) -> impl DoubleEndedIterator<Item = (u16, Self)> {
        let (sums, only) = match self {
            Self::ByScale(sums) => (&sums[..], None),
            Self::AtScale(units, scale) => (&[][..], Some((*scale, Self::integer(*units)))),
            _ => (&[][..], (!self.is_zero()).then(|| (0, self.clone()))),
        };
        sums.iter().cloned().chain(only)
    }

    /// So many units in the sum of one scale.
    #[inline]
    pub fn at_scale(units: i128, scale: u16) -> Self {
        if units == 0 || scale == 0 { Self::integer(units) } else { Self::AtScale(units, scale) }
    }

    /// Adds to the sum of one scale.
    pub fn add_at(&mut self, scale: u16, addend: &Self) {
        let Self::ByScale(sums) = self else {
            return match (&*self, addend) {
                (_, Self::Small(0, _)) => {}
                (Self::Small(0, _), &Self::Small(units, 0)) => *self = Self::at_scale(units, scale),
                (&Self::AtScale(a, own), &Self::Small(b, 0))
                    if own == scale
                        && let Some(sum) = a.checked_add(b) =>
                {
                    *self = Self::at_scale(sum, scale);
                }
                (Self::Small(..) | Self::Big(..), _) if scale == 0 => self.add(addend),
                _ => {
                    *self = Self::ByScale(self.by_scale().collect());
                    self.add_at(scale, addend);
                }
            };
        };
        let at = sums.binary_search_by_key(&scale, |(scale, _)| *scale).unwrap_or_else(|at| {
            sums.insert(at, (scale, Self::ZERO));
            at
        });
        sums[at].1.add(addend);
        if sums[at].1.is_zero() {
            sums.remove(at);
        }
        if matches!(sums[..], [] | [(0, _)]) {
            *self = sums.pop().map_or(Self::ZERO, |(_, sum)| sum);
        }
    }

    fn parts(&self) -> (BigInt, i32) {
        match self {
            Self::Small(mantissa, exponent) => (BigInt::from(*mantissa), *exponent),
            Self::Big(mantissa, exponent) => ((**mantissa).clone(), *exponent),
            Self::ByScale(_) | Self::AtScale(..) => unreachable!("it is several numbers"),
        }
    }

    /// Whether it is so small and so short that no sum or average that is made of it can be out of any type's range.
    #[inline]
    pub fn is_modest(&self) -> bool {
        let bits = |mantissa: i128| 128 - mantissa.unsigned_abs().leading_zeros() as i32;
        let is_small = |sum: &Self| matches!(*sum, Self::Small(mantissa, exponent) if bits(mantissa) + exponent <= 61);
        is_small(self) || self.by_scale().all(|(scale, sum)| scale <= 100 && is_small(&sum))
    }

    #[inline]
    pub fn is_zero(&self) -> bool {
        matches!(self, Self::Small(0, _))
    }

    #[inline]
    pub fn add(&mut self, other: &Self) {
        if let (Self::Small(a, a_exponent), Self::Small(b, b_exponent)) = (&mut *self, other) {
            if a_exponent == b_exponent
                && let Some(sum) = a.checked_add(*b)
            {
                *a = sum;
                return;
            }
            let exponent = (*a_exponent).min(*b_exponent);
            let aligned = shifted(*a, *a_exponent - exponent).zip(shifted(*b, *b_exponent - exponent));
            if let Some(sum) = aligned.and_then(|(a, b)| a.checked_add(b)) {
                (*a, *a_exponent) = (sum, exponent);
                return;
            }
        }
        match *other {
            Self::AtScale(units, scale) => self.add_at(scale, &Self::integer(units)),
            _ => self.add_big(other),
        }
    }

    #[cold]
    fn add_big(&mut self, other: &Self) {
        if matches!(self, Self::ByScale(_) | Self::AtScale(..)) || matches!(other, Self::ByScale(_)) {
            return other.by_scale().for_each(|(scale, sum)| self.add_at(scale, &sum));
        }
        let ((a, a_exponent), (b, b_exponent)) = (self.parts(), other.parts());
        let exponent = a_exponent.min(b_exponent);
        *self = Self::big((a << (a_exponent - exponent)) + (b << (b_exponent - exponent)), exponent);
    }

    #[must_use]
    pub fn times(&self, other: &Self) -> Self {
        if let (Self::Small(a, a_exponent), Self::Small(b, b_exponent)) = (self, other)
            && let Some(product) = a.checked_mul(*b)
        {
            return Self::Small(product, a_exponent + b_exponent);
        }
        if let Self::ByScale(_) | Self::AtScale(..) = self {
            let products = self.by_scale().map(|(scale, sum)| (scale, sum.times(other)));
            return if other.is_zero() { Self::ZERO } else { Self::ByScale(products.collect()) };
        }
        let ((a, a_exponent), (b, b_exponent)) = (self.parts(), other.parts());
        Self::big(a * b, a_exponent + b_exponent)
    }

    /// Of a sum of integers, if it fits.
    #[inline]
    pub fn to_i128(&self) -> Option<i128> {
        if let Self::Small(mantissa, exponent) = self { shifted(*mantissa, *exponent) } else { None }
    }

    /// Of a sum of integers.
    pub fn to_big(&self) -> BigInt {
        let (mantissa, exponent) = self.parts();
        mantissa << exponent
    }

    /// The nearest float to this over a divisor. It is infinite if the quotient is too large, even if this is not.
    pub fn over(&self, divisor: f64) -> f64 {
        let (mantissa, exponent) = match self {
            Self::Small(mantissa, exponent) => (*mantissa, *exponent),
            Self::ByScale(_) | Self::AtScale(..) => unreachable!("it is no sum of floats"),
            Self::Big(mantissa, exponent) => {
                // The bits that are cut off are not all zero, and the last one that is kept stands for them.
                let excess = mantissa.bits() - 120;
                let leading = i128::try_from(mantissa.magnitude() >> excess).expect("120 bits") | 1;
                (if mantissa.sign() == Sign::Minus { -leading } else { leading }, exponent + excess as i32)
            }
        };
        // In thirds, as the whole power may be out of range although the result is not.
        let thirds = [exponent / 3, exponent / 3, exponent - exponent / 3 * 2];
        thirds.into_iter().fold(mantissa as f64 / divisor, |value, part| value * 2f64.powi(part.clamp(-1022, 1023)))
    }

    /// An odd varint gives the length of a mantissa after an exponent. Without a length, it begins a list of sums by scale.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        let mut write_head = |len: usize, exponent: i32| {
            varint::put_signed(out, (len as i64) << 1 | 1);
            varint::put_signed(out, exponent.into());
        };
        match *self {
            Self::Small(0, _) => out.push(0),
            Self::Small(mantissa, 0) if mantissa.unsigned_abs() < PLAIN_END => {
                varint::put_signed(out, (mantissa as i64) << 1)
            }
            Self::Small(mantissa, exponent) => {
                let len = (128 - (mantissa ^ (mantissa >> 127)).leading_zeros()) as usize / 8 + 1;
                write_head(len, exponent);
                varint::put_prefix(out, mantissa.to_le_bytes(), len);
            }
            Self::Big(ref mantissa, exponent) => {
                let mantissa = mantissa.to_signed_bytes_le();
                write_head(mantissa.len(), exponent);
                out.extend_from_slice(&mantissa);
            }
            Self::ByScale(_) | Self::AtScale(..) => {
                write_head(0, if let Self::ByScale(sums) = self { sums.len() as i32 } else { 1 });
                for (scale, sum) in self.by_scale() {
                    varint::put(out, scale.into());
                    sum.write(out);
                }
            }
        }
    }

    #[inline(always)]
    pub fn write_integer(integer: i128, out: &mut Vec<u8>) {
        if integer.unsigned_abs() < PLAIN_END {
            varint::put_signed(out, (integer as i64) << 1);
        } else {
            Self::integer(integer).write(out);
        }
    }

    /// Takes the number at the front only if it is plain, as nearly all are.
    #[inline(always)]
    pub fn take_plain(bytes: &mut &[u8]) -> Option<i64> {
        let mut rest = *bytes;
        let head = varint::take_signed(&mut rest).filter(|head| head & 1 == 0)?;
        *bytes = rest;
        Some(head >> 1)
    }

    #[inline]
    pub fn read(bytes: &mut &[u8]) -> Self {
        let head = varint::take_signed(bytes).expect("a number");
        if head & 1 == 0 {
            return Self::integer(head >> 1);
        }
        let exponent = varint::take_signed(bytes).expect("an exponent") as i32;
        if head == 1 {
            return Self::read_by_scale(bytes, exponent);
        }
        let len = (head >> 1) as usize;
        let mantissa = bytes.split_off(..len).expect("a mantissa");
        if mantissa.len() > size_of::<i128>() {
            return Self::Big(Box::new(BigInt::from_signed_bytes_le(mantissa)), exponent);
        }
        let excess = 128 - 8 * len;
        Self::Small((short_word(mantissa) as i128) << excess >> excess, exponent)
    }

    fn read_by_scale(bytes: &mut &[u8], len: i32) -> Self {
        let mut sums = Self::ZERO;
        (0..len).for_each(|_| sums.add_at(varint::take(bytes).expect("a scale") as u16, &Self::read(bytes)));
        sums
    }
}

/// To the left, unless that loses anything.
#[inline]
fn shifted(mantissa: i128, bits: i32) -> Option<i128> {
    if mantissa == 0 {
        return Some(0);
    }
    mantissa.checked_shl(bits.try_into().ok()?).filter(|shifted| shifted >> bits == mantissa)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum(values: &[f64]) -> f64 {
        let mut stored = Vec::new();
        Exact::ZERO.write(&mut stored);
        for value in values {
            let (mantissa, exponent) = Exact::decompose(*value);
            let mut sum = Exact::read(&mut &stored[..]);
            sum.add(&Exact::Small(mantissa.into(), exponent));
            stored.clear();
            sum.write(&mut stored);
        }
        Exact::read(&mut &stored[..]).over(1.0)
    }

    #[test]
    fn what_is_retracted_leaves_no_trace() {
        for small in [0.1, -3.0, 5e-324, f64::MIN_POSITIVE, f64::MAX] {
            assert_eq!(sum(&[1e300, small, f64::MAX, 1e-300, -1e300, -f64::MAX, -1e-300]), small);
        }
    }

    #[test]
    fn a_sum_is_rounded_once() {
        assert_eq!(sum(&[0.1; 10]), 1.0);
        // A tie would round to even, but the tiny term breaks it.
        assert_eq!(sum(&[1.0, f64::EPSILON / 2.0]), 1.0);
        assert_eq!(sum(&[1.0, f64::EPSILON / 2.0, 1e-200]), 1.0 + f64::EPSILON);
        assert_eq!(sum(&[-1.0, -f64::EPSILON / 2.0, -1e-200]), -1.0 - f64::EPSILON);
        assert_eq!(sum(&[f64::MAX, f64::MAX]), f64::INFINITY);
    }
}
