//! Exact decimal arithmetic with 38 digits, for expressions whose values all have the same scale in PostgreSQL too.
//!
//! That is so for declared columns, and for their sums and products. All others take a
//! [`BigDecimal`](crate::BigDecimal). Halves are always rounded away from zero.

use std::fmt;

use freshet_plan::Type;

use crate::{Code, Error, Result};

pub(crate) const DIGITS_MAX: u8 = 38;

/// The largest scale that leaves room for every `bigint` before the point.
pub(crate) const COMPUTED_SCALE_MAX: u8 = 18;

/// The type of a computed `numeric`.
pub(crate) const fn numeric(scale: u8) -> Type {
    Type::Numeric { precision: DIGITS_MAX, scale }
}

/// The type for a result with this scale, whose operands have the types `given`. It has a fixed scale unless that
/// would leave less room before the point than a `bigint` needs, and less than some operand has.
pub(crate) fn with_scale(scale: u8, mut given: impl Iterator<Item = Type>) -> Type {
    let fits = |ty| ty != Type::VarNumeric && (scale <= COMPUTED_SCALE_MAX || scale <= scale_of(ty));
    if given.all(fits) { numeric(scale) } else { Type::VarNumeric }
}

pub(crate) fn scale_of(ty: Type) -> u8 {
    if let Type::Numeric { scale, .. } = ty { scale } else { 0 }
}

pub(crate) const POWERS_OF_TEN: [i128; DIGITS_MAX as usize + 1] = {
    let mut powers = [1; DIGITS_MAX as usize + 1];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

#[inline]
pub(crate) fn power_of_ten(exponent: u8) -> i128 {
    POWERS_OF_TEN[usize::from(exponent)]
}

pub(crate) fn overflow() -> Error {
    Code::OutOfRange.error("numeric field overflow")
}

/// A decimal number, whose value is `units` times ten to the power of `-scale`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decimal {
    pub units: i128,
    pub scale: u8,
}

impl Decimal {
    /// A whole number, with a scale of 0.
    #[inline]
    pub fn integer(value: impl Into<i128>) -> Self {
        Self { units: value.into(), scale: 0 }
    }

    /// The same number with another scale. It is rounded if the scale is smaller, and fails if it no longer fits.
    #[inline]
    pub fn rescale(self, scale: u8) -> Result<Self> {
        let units = match scale.cmp(&self.scale) {
            std::cmp::Ordering::Equal => self.units,
            std::cmp::Ordering::Greater => {
                multiply(self.units, power_of_ten(scale - self.scale)).ok_or_else(overflow)?
            }
            std::cmp::Ordering::Less => divide_rounding(self.units, power_of_ten(self.scale - scale)),
        };
        Ok(Self { units, scale })
    }

    /// Converts the number to the units of a `numeric(precision, scale)`, or fails if it has too many digits.
    #[inline]
    pub fn fit(self, precision: u8, scale: u8) -> Result<i128> {
        let units = self.rescale(scale)?.units;
        if units.unsigned_abs() < power_of_ten(precision).unsigned_abs() { Ok(units) } else { Err(overflow()) }
    }

    /// The sum, with the greater of the two scales.
    #[inline]
    pub fn plus(self, other: Self) -> Result<Self> {
        let scale = self.scale.max(other.scale);
        let units = self.rescale(scale)?.units.checked_add(other.rescale(scale)?.units).ok_or_else(overflow)?;
        Ok(Self { units, scale })
    }

    /// The number with its sign reversed.
    #[inline]
    #[must_use]
    pub fn negated(self) -> Self {
        Self { units: -self.units, ..self }
    }

    /// The product, with the sum of the two scales.
    #[inline]
    pub fn times(self, other: Self) -> Result<Self> {
        Ok(Self { units: multiply(self.units, other.units).ok_or_else(overflow)?, scale: self.scale + other.scale })
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.units < 0 { "-" } else { "" };
        let (whole, fraction) = div_rem(self.units, power_of_ten(self.scale));
        match usize::from(self.scale) {
            0 => write!(f, "{whole}"),
            places => write!(f, "{sign}{}.{:0places$}", whole.unsigned_abs(), fraction.unsigned_abs()),
        }
    }
}

// Most values fit 64 bits, where the processor multiplies and divides without a call to the runtime.

#[inline]
pub(crate) fn multiply(a: i128, b: i128) -> Option<i128> {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ => a.checked_mul(b),
    }
}

#[inline]
pub(crate) fn div_rem(dividend: i128, divisor: i128) -> (i128, i128) {
    match (i64::try_from(dividend), i64::try_from(divisor)) {
        (Ok(a), Ok(b)) if b > 0 => ((a / b).into(), (a % b).into()),
        _ => (dividend / divisor, dividend % divisor),
    }
}

#[inline]
pub(crate) fn divide_rounding(dividend: i128, divisor: i128) -> i128 {
    let (quotient, remainder) = div_rem(dividend, divisor);
    let rounds_away = remainder.unsigned_abs() * 2 >= divisor.unsigned_abs();
    quotient + i128::from(rounds_away) * dividend.signum() * divisor.signum()
}
