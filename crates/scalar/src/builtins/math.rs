//! Rounding, powers, logarithms and trigonometry.

use freshet_plan::{Expr, ExprKind, Value};
use num_bigint::BigInt;

use super::Builtin;
use super::arithmetic::{Integer, in_range};
use super::real::Real;
use crate::decimal::{QUOTIENT_SCALE, overflow, scale_of};
use crate::eval::kernel::{Bool, Float8, Int4, Int8, Numeric};
use crate::{Code, Decimal, Error, Result};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    total "floor"(x: Float8) -> Float8 = x.floor();
    total "ceil"(x: Float8) -> Float8 = x.ceil();
    total "round"(x: Float8) -> Float8 = x.round_ties_even();
    total "trunc"(x: Float8) -> Float8 = x.trunc();
    total "sign"(x: Float8) -> Float8 = f64::from(i8::from(x > 0.0) - i8::from(x < 0.0));
    total "floor"(x: Numeric) -> Numeric[|_| 0] = x.floor();
    total "ceil"(x: Numeric) -> Numeric[|_| 0] = x.negated().floor().negated();
    total "round"(x: Numeric) -> Numeric[|_| 0] = x.rescale(0)?;
    total "trunc"(x: Numeric) -> Numeric[|_| 0] = x.truncate(0)?;
    total "sign"(x: Numeric) -> Numeric[|_| 0] = Decimal::integer(x.units.signum());
    partial "round"(x: Numeric, places: Int4) -> Numeric[places_asked_for] = x.round(places)?;
    partial "trunc"(x: Numeric, places: Int4) -> Numeric[places_asked_for] = x.truncate(places)?;

    partial "sqrt"(x: Float8) -> Float8 = sqrt(x)?;
    total "cbrt"(x: Float8) -> Float8 = x.cbrt();
    partial "power"(x: Float8, y: Float8) -> Float8 = power(x, y)?;
    partial "exp"(x: Float8) -> Float8 = in_range(x.exp(), [x])?;
    partial "ln"(x: Float8) -> Float8 = positive(x)?.ln();
    partial "log10"(x: Float8) -> Float8 = positive(x)?.log10();
    partial "sqrt"(x: Numeric) -> Numeric[inexact] = sqrt(x.to_f64()).and_then(|_| Real::new(x).sqrt().decimal())?;
    partial "power"(x: Numeric, y: Numeric) -> Numeric[inexact] = decimal_power(x, y)?;
    partial "exp"(x: Numeric) -> Numeric[inexact] = Real::new(x).exp().decimal()?;
    partial "ln"(x: Numeric) -> Numeric[inexact] = ln(x)?.decimal()?;
    partial "log10"(x: Numeric) -> Numeric[inexact] = log(Decimal::integer(10), x)?;
    partial "log"(base: Numeric, x: Numeric) -> Numeric[inexact] = log(base, x)?;

    total "pi"() -> Float8 = std::f64::consts::PI;
    partial "degrees"(x: Float8) -> Float8 = in_range(x / RADIANS_IN_DEGREE, [x])?;
    partial "radians"(x: Float8) -> Float8 = in_range(x * RADIANS_IN_DEGREE, [x])?;
    partial "sin"(x: Float8) -> Float8 = within(x, f64::MAX)?.sin();
    partial "cos"(x: Float8) -> Float8 = within(x, f64::MAX)?.cos();
    partial "tan"(x: Float8) -> Float8 = within(x, f64::MAX)?.tan();
    partial "asin"(x: Float8) -> Float8 = within(x, 1.0)?.asin();
    partial "acos"(x: Float8) -> Float8 = within(x, 1.0)?.acos();
    total "atan"(x: Float8) -> Float8 = x.atan();
    total "atan2"(y: Float8, x: Float8) -> Float8 = y.atan2(x);
    total "sinh"(x: Float8) -> Float8 = x.sinh();
    total "cosh"(x: Float8) -> Float8 = x.cosh();
    total "tanh"(x: Float8) -> Float8 = x.tanh();

    partial "gcd"(a: Int4, b: Int4) -> Int4 = i32::narrow(gcd(a.into(), b.into()))?;
    partial "gcd"(a: Int8, b: Int8) -> Int8 = i64::narrow(gcd(a, b))?;
    partial "lcm"(a: Int4, b: Int4) -> Int4 = i32::narrow(lcm(a.into(), b.into()))?;
    partial "lcm"(a: Int8, b: Int8) -> Int8 = i64::narrow(lcm(a, b))?;
    partial "width_bucket"(x: Float8, from: Float8, to: Float8, count: Int4) -> Int4 = float_bucket(x, from, to, count)?;
    partial "width_bucket"(x: Numeric, from: Numeric, to: Numeric, count: Int4) -> Int4 = decimal_bucket(x, from, to, count)?;

    // Fails if a scalar subquery returns more than one row. Its argument is the subquery's number of rows.
    partial "single_row"(rows: Int8) -> Bool = Code::Cardinality.unless(rows <= 1, MANY_ROWS).map(|()| true)?;
};

const MANY_ROWS: &str = "more than one row returned by a subquery used as an expression";

const RADIANS_IN_DEGREE: f64 = std::f64::consts::PI / 180.0;

fn places_asked_for(args: &[Expr]) -> u8 {
    let scale = scale_of(args[0].ty);
    match args[1].kind {
        ExprKind::Literal(Value::Int(places)) => places.clamp(0, scale.max(QUOTIENT_SCALE).into()) as u8,
        _ => scale,
    }
}

fn inexact(_: &[Expr]) -> u8 {
    QUOTIENT_SCALE
}

fn sqrt(x: f64) -> Result<f64> {
    Code::InvalidPower.unless(x >= 0.0 || x.is_nan(), "cannot take square root of a negative number")?;
    Ok(x.sqrt())
}

fn check_power(is_infinite: bool, is_complex: bool) -> Result<()> {
    Code::InvalidPower.unless(!is_infinite, "zero raised to a negative power is undefined")?;
    Code::InvalidPower.unless(!is_complex, "a negative number raised to a non-integer power yields a complex result")
}

fn power(x: f64, y: f64) -> Result<f64> {
    check_power(x == 0.0 && y < 0.0, x < 0.0 && y.fract().abs() > 0.0)?;
    in_range(x.powf(y), [x, y])
}

/// Unlike a float, a result that is too small is rounded to zero.
fn decimal_power(x: Decimal, y: Decimal) -> Result<Decimal> {
    /// So many that the rounding errors of all multiplications stay far below the result's last place.
    const PLACES: u32 = 100;
    let Decimal { units: exponent, scale: places } = y.trimmed();
    check_power(x.units == 0 && exponent < 0, x.units < 0 && places > 0)?;
    if places > 0 && x.units > 0 {
        return Real::ln(x).times(&Real::new(y)).exp().decimal();
    }
    let ten_to_the = |places: u32| BigInt::from(10).pow(places);
    let one = ten_to_the(PLACES);
    let mut base = x.units * ten_to_the(PLACES - u32::from(x.scale));
    if exponent < 0 {
        base = &one * &one / base;
    }
    let (mut result, exponent) = (one.clone(), exponent.unsigned_abs());
    let too_large = &one * &one;
    for bit in (0..u128::BITS - exponent.leading_zeros()).rev() {
        if result.bits() > too_large.bits() {
            return Err(overflow());
        }
        result = &result * &result / &one;
        if exponent >> bit & 1 == 1 {
            result = result * &base / &one;
        }
    }
    let halves = result * 2 / ten_to_the(PLACES - u32::from(QUOTIENT_SCALE));
    let units = i128::try_from(&halves - &halves / 2).map_err(|_| overflow())?;
    Ok(Decimal { units, scale: QUOTIENT_SCALE })
}

fn positive(x: f64) -> Result<f64> {
    Code::InvalidLogarithm.unless(x != 0.0, "cannot take logarithm of zero")?;
    Code::InvalidLogarithm.unless(x > 0.0 || x.is_nan(), "cannot take logarithm of a negative number")?;
    Ok(x)
}

fn ln(x: Decimal) -> Result<Real> {
    positive(x.to_f64()).map(|_| Real::ln(x))
}

fn log(base: Decimal, x: Decimal) -> Result<Decimal> {
    let (divisor, dividend) = (ln(base)?, ln(x)?);
    if base.trimmed() == Decimal::integer(1) {
        Err(Error::division_by_zero())
    } else {
        dividend.over(&divisor).decimal()
    }
}

fn within(x: f64, bound: f64) -> Result<f64> {
    Code::OutOfRange.unless(x.abs() <= bound || x.is_nan(), "input is out of range")?;
    Ok(x)
}

fn gcd(a: i64, b: i64) -> u64 {
    let (mut a, mut b) = (a.unsigned_abs(), b.unsigned_abs());
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

fn lcm(a: i64, b: i64) -> u128 {
    u128::from(a.unsigned_abs() / gcd(a, b).max(1)) * u128::from(b.unsigned_abs())
}

fn check_buckets(count: i32, has_width: bool) -> Result<()> {
    Code::InvalidWidthBucket.unless(count > 0, "count must be greater than zero")?;
    Code::InvalidWidthBucket.unless(has_width, "lower bound cannot equal upper bound")
}

fn float_bucket(x: f64, from: f64, to: f64, count: i32) -> Result<i32> {
    let are_numbers = !x.is_nan() && from.is_finite() && to.is_finite();
    Code::InvalidWidthBucket.unless(are_numbers, "the bounds must be finite, and the operand a number")?;
    check_buckets(count, from != to)?;
    let is_past = x == to || (x > to) == (to > from);
    let before = (f64::from(count) * (x - from) / (to - from)).floor().clamp(-1.0, (count - 1).into());
    i32::narrow(if is_past { count.into() } else { before as i64 } + 1)
}

fn decimal_bucket(x: Decimal, from: Decimal, to: Decimal, count: i32) -> Result<i32> {
    let (offset, width) = (x.plus(from.negated())?, to.plus(from.negated())?);
    check_buckets(count, width.units != 0)?;
    if offset.units.signum() == -width.units.signum() {
        return Ok(0);
    }
    let (before, _) = offset.multiply(Decimal::integer(count), offset.scale)?.divide_whole(width)?;
    i32::narrow(before.units.min(count.into()) + 1)
}
