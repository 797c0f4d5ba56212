//! Rounding, powers, logarithms and trigonometry.

use freshet_plan::{Expr, ExprKind, Value};

use super::arithmetic::{Integer, in_range};
use super::real::{self, check_logarithm, check_power, check_root};
use super::{Builtin, fixed};
use crate::eval::kernel::{Bool, Float8, Int4, Int8, Numeric, VarNumeric};
use crate::{BigDecimal, Code, Result};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    total "floor"(x: Float8) -> Float8 = x.floor();
    total "ceil"(x: Float8) -> Float8 = x.ceil();
    total "round"(x: Float8) -> Float8 = x.round_ties_even();
    total "trunc"(x: Float8) -> Float8 = x.trunc();
    total "sign"(x: Float8) -> Float8 = f64::from(i8::from(x > 0.0) - i8::from(x < 0.0));
    total "floor"(x: VarNumeric) -> Numeric[whole] = x.floor();
    total "ceil"(x: VarNumeric) -> Numeric[whole] = x.negated().floor().negated();
    total "round"(x: VarNumeric) -> Numeric[whole] = x.round(0);
    total "trunc"(x: VarNumeric) -> Numeric[whole] = x.truncate(0);
    total "sign"(x: VarNumeric) -> Numeric[|_| Some(0)] = BigDecimal::integer(x.signum());
    partial "round"(x: VarNumeric, places: Int4) -> Numeric[places_asked_for] = x.round(places).checked()?;
    partial "trunc"(x: VarNumeric, places: Int4) -> Numeric[places_asked_for] = x.truncate(places);

    partial "sqrt"(x: Float8) -> Float8 = sqrt(x)?;
    total "cbrt"(x: Float8) -> Float8 = x.cbrt();
    partial "power"(x: Float8, y: Float8) -> Float8 = power(x, y)?;
    partial "exp"(x: Float8) -> Float8 = in_range(x.exp(), [x])?;
    partial "ln"(x: Float8) -> Float8 = positive(x)?.ln();
    partial "log10"(x: Float8) -> Float8 = positive(x)?.log10();
    partial "sqrt"(x: VarNumeric) -> VarNumeric = real::sqrt(&x)?;
    partial "power"(x: VarNumeric, y: VarNumeric) -> VarNumeric = real::power(&x, &y)?;
    partial "exp"(x: VarNumeric) -> VarNumeric = real::exp(&x)?;
    partial "ln"(x: VarNumeric) -> VarNumeric = real::ln(&x)?;
    partial "log10"(x: VarNumeric) -> VarNumeric = real::log(&BigDecimal::integer(10), &x)?;
    partial "log"(base: VarNumeric, x: VarNumeric) -> VarNumeric = real::log(&base, &x)?;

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
    partial "width_bucket"(x: VarNumeric, from: VarNumeric, to: VarNumeric, count: Int4) -> Int4 = decimal_bucket(&x, &from, &to, count)?;

    // The buckets of `approx_percentile`.
    total "round to bits"(x: Float8, bits: Int4) -> Float8 = round_to_bits(x, bits);

    // Fails if a scalar subquery returns more than one row. Its argument is the subquery's number of rows.
    partial "single_row"(rows: Int8) -> Bool = Code::Cardinality.unless(rows <= 1, MANY_ROWS).map(|()| true)?;
};

const MANY_ROWS: &str = "more than one row returned by a subquery used as an expression";

const RADIANS_IN_DEGREE: f64 = std::f64::consts::PI / 180.0;

fn whole(args: &[Expr]) -> Option<u8> {
    fixed(0, args)
}

fn places_asked_for(args: &[Expr]) -> Option<u8> {
    let ExprKind::Literal(Value::Int(places)) = args[1].kind else { return None };
    fixed(places.max(0).try_into().ok()?, &args[..1])
}

fn sqrt(x: f64) -> Result<f64> {
    check_root(x < 0.0).map(|()| x.sqrt())
}

fn power(x: f64, y: f64) -> Result<f64> {
    check_power(x == 0.0 && y < 0.0, x < 0.0 && y.fract().abs() > 0.0)?;
    in_range(x.powf(y), [x, y])
}

fn positive(x: f64) -> Result<f64> {
    check_logarithm(x == 0.0, x < 0.0).map(|()| x)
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

fn decimal_bucket(x: &BigDecimal, from: &BigDecimal, to: &BigDecimal, count: i32) -> Result<i32> {
    let (offset, width) = (x.minus(from), to.minus(from));
    check_buckets(count, width.signum() != 0)?;
    if offset.signum() == -width.signum() {
        return Ok(0);
    }
    let before = offset.times(&BigDecimal::integer(count)).divide_whole(&width)?;
    i32::narrow(before.nearest_integer().min(count.into()) + 1)
}

/// The nearest number with only so many binary digits after its first. It is off by at most `2^-(bits + 1)` of itself.
fn round_to_bits(x: f64, bits: i32) -> f64 {
    let unit = 1_u64 << (52 - bits.clamp(0, 52));
    let rounded = f64::from_bits(x.to_bits().wrapping_add(unit / 2) & !(unit - 1));
    if x.is_normal() && rounded.is_finite() { rounded } else { x }
}
