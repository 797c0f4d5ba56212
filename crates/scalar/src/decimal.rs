//! Exact decimal arithmetic with 38 digits.
//!
//! In PostgreSQL each `numeric` value has its own scale, but here all values of an expression have the same.
//! Intermediate results use 256 bits where necessary, so an operation fails only if its rounded result does not fit.
//! Halves are always rounded away from zero.

use std::fmt;

use arrow::datatypes::i256;
use freshet_plan::Type;

use crate::{Code, Error, Result};

pub(crate) const DIGITS_MAX: u8 = 38;

/// The largest scale that leaves room for every `bigint` before the point.
pub(crate) const QUOTIENT_SCALE: u8 = 18;

/// The type of a `numeric` that has no natural scale, such as a quotient, an average or a square root. Its 18 decimal
/// places are arbitrary, so it is printed without trailing zeros.
pub const QUOTIENT: Type = numeric(QUOTIENT_SCALE);

/// The type of a computed `numeric`.
pub(crate) const fn numeric(scale: u8) -> Type {
    Type::Numeric { precision: DIGITS_MAX, scale }
}

pub(crate) fn scale_of(ty: Type) -> u8 {
    if let Type::Numeric { scale, .. } = ty { scale } else { 0 }
}

const POWERS_OF_TEN: [i128; DIGITS_MAX as usize + 1] = {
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

    /// The product, rounded to `scale`. That must be at least the greater of the two scales, and at most their sum.
    #[inline]
    pub fn multiply(self, other: Self, scale: u8) -> Result<Self> {
        let excess = self.scale + other.scale - scale;
        let units = match multiply(self.units, other.units) {
            Some(units) if excess == 0 => units,
            Some(units) => divide_rounding(units, power_of_ten(excess)),
            None => divide_wide(wide(self.units) * wide(other.units), wide(power_of_ten(excess)))?,
        };
        Ok(Self { units, scale })
    }

    /// The quotient, rounded to `scale`, which must be at least the dividend's scale.
    pub fn divide(self, other: Self, scale: u8) -> Result<Self> {
        if other.units == 0 {
            return Err(Error::division_by_zero());
        }
        let shift = scale + other.scale - self.scale;
        let units = match POWERS_OF_TEN.get(usize::from(shift)).and_then(|power| multiply(self.units, *power)) {
            Some(dividend) => divide_rounding(dividend, other.units),
            None => {
                let dividend = wide(10).wrapping_pow(shift.into()).checked_mul(wide(self.units));
                divide_wide(dividend.ok_or_else(overflow)?, wide(other.units))?
            }
        };
        Ok(Self { units, scale })
    }

    /// The quotient without its fraction, and the remainder.
    pub(crate) fn divide_whole(self, other: Self) -> Result<(Self, Self)> {
        if other.units == 0 {
            return Err(Error::division_by_zero());
        }
        let scale = self.scale.max(other.scale);
        let (quotient, remainder) = div_rem(self.rescale(scale)?.units, other.rescale(scale)?.units);
        Ok((Self::integer(quotient), Self { units: remainder, scale }))
    }

    #[inline]
    pub(crate) fn floor(self) -> Self {
        let (quotient, remainder) = div_rem(self.units, power_of_ten(self.scale));
        Self::integer(quotient - i128::from(remainder < 0))
    }

    /// Rounds to `places` after the point, or before it if negative.
    pub(crate) fn round(self, places: i32) -> Result<Self> {
        self.drop_digits(places, divide_rounding)
    }

    pub(crate) fn truncate(self, places: i32) -> Result<Self> {
        self.drop_digits(places, |units, divisor| div_rem(units, divisor).0)
    }

    fn drop_digits(self, places: i32, divide: fn(i128, i128) -> i128) -> Result<Self> {
        let Ok(dropped) = usize::try_from(i64::from(self.scale) - i64::from(places)) else { return Ok(self) };
        let Some(&divisor) = POWERS_OF_TEN.get(dropped) else { return Ok(Self::integer(0)) };
        let kept = divide(self.units, divisor);
        match u8::try_from(places) {
            Ok(scale) => Ok(Self { units: kept, scale }),
            Err(_) => {
                multiply(kept, POWERS_OF_TEN[places.unsigned_abs() as usize]).map(Self::integer).ok_or_else(overflow)
            }
        }
    }

    /// Without the zeros at the end of its fraction.
    pub(crate) fn trimmed(mut self) -> Self {
        for digits in [16, 8, 4, 2, 1] {
            if self.scale >= digits
                && let (units, 0) = div_rem(self.units, power_of_ten(digits))
            {
                self = Self { units, scale: self.scale - digits };
            }
        }
        self
    }

    /// The nearest float.
    #[inline]
    pub fn to_f64(self) -> f64 {
        // If both operands are exact as floats, the division rounds correctly.
        if self.units.unsigned_abs() < 1 << f64::MANTISSA_DIGITS && self.scale <= 18 {
            self.units as i64 as f64 / power_of_ten(self.scale) as i64 as f64
        } else {
            self.to_string().parse().expect("a decimal reads as a float")
        }
    }

    /// A float's first `digits` significant digits, rounded to `scale`.
    pub(crate) fn from_float(value: f64, digits: u32, scale: u8) -> Result<Self> {
        Code::OutOfRange.unless(value.is_finite(), "a numeric can't be NaN or infinite")?;
        crate::text::decimal(&format!("{value:.*e}", digits as usize - 1), Some(scale))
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
fn multiply(a: i128, b: i128) -> Option<i128> {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ => a.checked_mul(b),
    }
}

#[inline]
fn div_rem(dividend: i128, divisor: i128) -> (i128, i128) {
    match (i64::try_from(dividend), i64::try_from(divisor)) {
        (Ok(a), Ok(b)) if b > 0 => ((a / b).into(), (a % b).into()),
        _ => (dividend / divisor, dividend % divisor),
    }
}

#[inline]
fn divide_rounding(dividend: i128, divisor: i128) -> i128 {
    let (quotient, remainder) = div_rem(dividend, divisor);
    let rounds_away = remainder.unsigned_abs() * 2 >= divisor.unsigned_abs();
    quotient + i128::from(rounds_away) * dividend.signum() * divisor.signum()
}

fn wide(value: i128) -> i256 {
    i256::from_i128(value)
}

fn divide_wide(dividend: i256, divisor: i256) -> Result<i128> {
    let rounds_away = (dividend % divisor).wrapping_abs() * wide(2) >= divisor.wrapping_abs();
    let away = if rounds_away { dividend.signum() * divisor.signum() } else { i256::ZERO };
    (dividend / divisor + away).to_i128().ok_or_else(overflow)
}
