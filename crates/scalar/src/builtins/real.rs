//! Roots, logarithms and powers of a `numeric`. Each has the scale that PostgreSQL 15 gives it, and every digit is right.

use std::f64::consts::{LN_10, LOG2_10, LOG10_E};

use freshet_limits::interruption_point;
use num_bigint::BigInt;

use crate::big_decimal::{INEXACT_SCALE_MAX, WHOLE_DIGITS_MAX, inexact_scale, ten_to, too_many_digits};
use crate::{BigDecimal, Code, Error, Result};

/// So many digits are computed beyond those that are needed, which keeps all rounding errors far below the last place.
const SPARE_DIGITS: i32 = 24;

/// As in PostgreSQL, `e` to this power overflows, and to its negative is zero.
const EXPONENT_MAX: f64 = 6000.0;
/// The same for the logarithm of a power whose exponent is no `integer`.
const POWER_LOGARITHM_MAX: f64 = 6020.0;

pub(super) fn check_root(is_negative: bool) -> Result<()> {
    Code::InvalidPower.unless(!is_negative, "cannot take square root of a negative number")
}

pub(super) fn check_power(is_infinite: bool, is_complex: bool) -> Result<()> {
    Code::InvalidPower.unless(!is_infinite, "zero raised to a negative power is undefined")?;
    Code::InvalidPower.unless(!is_complex, "a negative number raised to a non-integer power yields a complex result")
}

pub(super) fn check_logarithm(is_zero: bool, is_negative: bool) -> Result<()> {
    Code::InvalidLogarithm.unless(!is_zero, "cannot take logarithm of zero")?;
    Code::InvalidLogarithm.unless(!is_negative, "cannot take logarithm of a negative number")
}

pub(super) fn sqrt(x: &BigDecimal) -> Result<BigDecimal> {
    check_root(x.signum() < 0)?;
    Ok(x.sqrt(inexact_scale(2 * x.weight().0 + 1, x.scale())))
}

pub(super) fn exp(x: &BigDecimal) -> Result<BigDecimal> {
    let estimate = x.to_f64();
    let weight = (estimate * LOG10_E).clamp(-2000.0, 2000.0) as i32;
    let scale = inexact_scale(weight, x.scale());
    if estimate.abs() >= EXPONENT_MAX {
        return if estimate > 0.0 { Err(too_many_digits()) } else { Ok(BigDecimal::small(0, scale)) };
    }
    let precision = Precision::of(i32::from(scale) + (estimate * LOG10_E).max(0.0) as i32);
    Ok(precision.decimal(precision.exp(&precision.real(x)), scale))
}

pub(super) fn ln(x: &BigDecimal) -> Result<BigDecimal> {
    let scale = inexact_scale(weight_of_ln(x)?, x.scale());
    let precision = Precision::of(scale.into());
    Ok(precision.decimal(precision.ln(x), scale))
}

pub(super) fn log(base: &BigDecimal, x: &BigDecimal) -> Result<BigDecimal> {
    let (below, above) = (weight_of_ln(base)?, weight_of_ln(x)?);
    if base.minus(&BigDecimal::integer(1)).signum() == 0 {
        return Err(Error::division_by_zero());
    }
    let scale = inexact_scale(above - below, base.scale().max(x.scale()));
    // A small divisor magnifies the errors of both logarithms.
    let precision = Precision::of(i32::from(scale) + (above - below).max(0) + (-below).max(0));
    precision.decimal((precision.ln(x) << precision.bits) / precision.ln(base), scale).checked()
}

pub(super) fn power(x: &BigDecimal, y: &BigDecimal) -> Result<BigDecimal> {
    let is_whole = y.minus(&y.truncate(0)).signum() == 0;
    check_power(x.signum() == 0 && y.signum() < 0, x.signum() < 0 && !is_whole)?;
    if let Some(exponent) = i32::try_from(y.nearest_integer()).ok().filter(|_| is_whole) {
        return whole_power(x, exponent);
    }
    if x.signum() == 0 {
        return Ok(BigDecimal::small(0, inexact_scale(0, 0)));
    }
    let base = x.clone().abs();
    let places = (8 - weight_of_ln(&base)?).clamp(0, crate::big_decimal::SCALE_MAX.into());
    let rough = Precision::of(places);
    let estimate = rough.decimal(rough.ln(&base), places as u16).times(y).round(places).to_f64();
    if estimate.abs() > POWER_LOGARITHM_MAX {
        return if estimate > 0.0 { Err(too_many_digits()) } else { Ok(BigDecimal::small(0, INEXACT_SCALE_MAX)) };
    }
    if estimate >= EXPONENT_MAX {
        return Err(too_many_digits());
    }
    let weight = (estimate * LOG10_E) as i32;
    let scale = inexact_scale(weight, x.scale().max(y.scale()));
    // The exponent magnifies the error of the logarithm.
    let precision = Precision::of(i32::from(scale) + weight.max(0) + y.exponent().max(0));
    let logarithm = precision.ln(&base) * y.units() / ten_to(y.scale().into());
    let result = precision.decimal(precision.exp(&logarithm), scale);
    let is_odd = y.remainder(&BigDecimal::integer(2))?.signum() != 0;
    Ok(if x.signum() < 0 && is_odd { result.negated() } else { result })
}

/// Squares and multiplies in decimal, so that a result with few places is exact before it is rounded.
fn whole_power(x: &BigDecimal, exponent: i32) -> Result<BigDecimal> {
    let scale = inexact_scale(0, x.scale());
    if exponent == 0 || x.signum() == 0 {
        return Ok(BigDecimal::integer(exponent == 0).round(scale.into()));
    }
    // The base lies between these two logarithms, of which the one that gives the greater result is taken.
    let (weight, first) = x.weight();
    let logarithm = |first: u32| (f64::from(first).log10() + f64::from(4 * (weight - 1))) * f64::from(exponent);
    let (a, b) = (logarithm(first), logarithm(first + 1));
    let most =
        if (a - b).abs() < 1.0 { a.max(b) } else { ln(&x.clone().abs())?.to_f64() * LOG10_E * f64::from(exponent) };
    if most > f64::from(WHOLE_DIGITS_MAX + 2) {
        return Err(too_many_digits());
    }
    if most < -f64::from(scale + 2) {
        return Ok(BigDecimal::small(0, scale));
    }
    let places = u32::from(scale) + most.max(0.0) as u32 + 2 * SPARE_DIGITS as u32;
    let (one, unit) = (ten_to(places), ten_to(x.scale().into()));
    let base = if exponent < 0 { &one * unit / x.units() } else { &one * x.units() / unit };
    let (mut result, exponent) = (base.clone(), exponent.unsigned_abs());
    for bit in (0..exponent.ilog2()).rev() {
        interruption_point();
        result = &result * &result / &one;
        if exponent >> bit & 1 == 1 {
            result = result * &base / &one;
        }
    }
    BigDecimal::new(result / ten_to(places - u32::from(scale) - 1), scale + 1).round(scale.into()).checked()
}

/// PostgreSQL's estimate of where the first digit of a number's natural logarithm is. Fails if it has no logarithm.
fn weight_of_ln(x: &BigDecimal) -> Result<i32> {
    check_logarithm(x.signum() == 0, x.signum() < 0)?;
    let distance = x.minus(&BigDecimal::integer(1)).abs();
    if distance.minus(&BigDecimal::small(1, 1)).signum() <= 0 {
        return Ok(if distance.signum() == 0 { 0 } else { distance.exponent() - 1 });
    }
    let (weight, first) = x.weight();
    Ok((f64::from(first).ln() + f64::from(4 * (weight - 1)) * LN_10).abs().log10() as i32)
}

/// Computes with integers that stand for real numbers with so many binary places.
#[derive(Clone, Copy)]
struct Precision {
    bits: u64,
}

impl Precision {
    /// Enough for so many decimal places.
    fn of(places: i32) -> Self {
        Self { bits: (f64::from(places + SPARE_DIGITS) * LOG2_10) as u64 }
    }

    fn real(self, x: &BigDecimal) -> BigInt {
        (x.units() << self.bits) / ten_to(x.scale().into())
    }

    /// A result that is exactly half way, such as `0.25 ^ 8.5`, may have been computed a little short of that. So it is
    /// first rounded to some of the spare digits.
    fn decimal(self, real: BigInt, scale: u16) -> BigDecimal {
        const KEPT_DIGITS: u16 = SPARE_DIGITS as u16 / 2;
        let halves = (real * ten_to((scale + KEPT_DIGITS).into())) >> (self.bits - 1);
        BigDecimal::new((halves + 1) >> 1, scale + KEPT_DIGITS).round(scale.into())
    }

    /// Sums Taylor's series for a small fraction of the number, and squares that sum back up.
    fn exp(self, x: &BigInt) -> BigInt {
        const HALVINGS: u64 = 20;
        // With so many more places, the same integer is the number halved so often.
        let bits = self.bits + HALVINGS;
        let (mut sum, mut term) = (BigInt::ZERO, BigInt::from(1) << bits);
        for n in 1_u32.. {
            interruption_point();
            sum += &term;
            term = ((term * x) >> bits) / n;
            if term.bits() <= 1 {
                break;
            }
        }
        (0..HALVINGS).fold(sum, |power, _| (&power * &power) >> bits) >> HALVINGS
    }

    /// The logarithm of a positive number, which is first halved or doubled until it is near 1.
    fn ln(self, x: &BigDecimal) -> BigInt {
        let (mut above, mut below) = (x.units(), ten_to(x.scale().into()));
        let mut halvings = above.bits() as i64 - below.bits() as i64;
        (above, below) = (above << (-halvings).max(0), below << halvings.max(0));
        if &above * 2 > &below * 3 {
            (below, halvings) = (below << 1, halvings + 1);
        } else if &above * 4 < &below * 3 {
            (above, halvings) = (above << 1, halvings - 1);
        }
        let near = self.ln_of_ratio(above, below);
        if halvings == 0 { near } else { near + self.ln_of_ratio(2.into(), 1.into()) * halvings }
    }

    /// Sums the series of `2 artanh((a - b) / (a + b))`.
    fn ln_of_ratio(self, a: BigInt, b: BigInt) -> BigInt {
        let mut power = ((&a - &b) << self.bits) / (a + b);
        let (square, mut sum) = ((&power * &power) >> self.bits, BigInt::ZERO);
        for n in (1_u32..).step_by(2) {
            interruption_point();
            sum += &power / n;
            power = (power * &square) >> self.bits;
            if power.bits() <= 1 {
                break;
            }
        }
        sum << 1
    }
}
