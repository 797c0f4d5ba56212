//! Arithmetic on numbers. Overflow is always an error: no integer wraps around, and no finite float silently becomes
//! infinite or zero.

use super::{Builtin, fixed};
use crate::decimal::scale_of;
use crate::eval::kernel::{Float4, Float8, Int2, Int4, Int8, Numeric, VarNumeric};
use crate::{Code, Decimal, Error, Result};

pub(crate) trait Integer: Sized {
    const OUT_OF_RANGE: &str;

    #[inline]
    fn narrow(wide: impl TryInto<Self>) -> Result<Self> {
        checked(wide.try_into().ok())
    }
}

#[inline]
fn checked<T: Integer>(result: Option<T>) -> Result<T> {
    result.ok_or_else(|| Code::OutOfRange.error(T::OUT_OF_RANGE))
}

#[inline]
fn divisor<T: Default + PartialEq>(value: T) -> Result<T> {
    if value == T::default() { Err(Error::division_by_zero()) } else { Ok(value) }
}

/// The effective number of bits to shift by. As in PostgreSQL, it wraps around at the type's width, and a `smallint` is
/// shifted as if it were an `integer`.
#[inline]
fn shift<T>(bits: i32) -> u32 {
    bits as u32 % (8 * size_of::<T>() as u32).max(32)
}

macro_rules! integers {
    ($($table:ident: $ty:ty, $native:ty, $out_of_range:literal;)*) => {$(
        impl Integer for $native {
            const OUT_OF_RANGE: &str = $out_of_range;
        }

        pub(super) const $table: &[Builtin] = builtins! {
            partial "+"(a: $ty, b: $ty) -> $ty = checked(a.checked_add(b))?;
            partial "-"(a: $ty, b: $ty) -> $ty = checked(a.checked_sub(b))?;
            partial "*"(a: $ty, b: $ty) -> $ty = checked(a.checked_mul(b))?;
            partial "/"(a: $ty, b: $ty) -> $ty = checked(a.checked_div(divisor(b)?))?;
            partial "%"(a: $ty, b: $ty) -> $ty = a.wrapping_rem(divisor(b)?);
            partial "-"(a: $ty) -> $ty = checked(a.checked_neg())?;
            partial "abs"(a: $ty) -> $ty = checked(a.checked_abs())?;
            total "&"(a: $ty, b: $ty) -> $ty = a & b;
            total "|"(a: $ty, b: $ty) -> $ty = a | b;
            total "#"(a: $ty, b: $ty) -> $ty = a ^ b;
            total "~"(a: $ty) -> $ty = !a;
            total "<<"(a: $ty, bits: Int4) -> $ty = i64::from(a).wrapping_shl(shift::<$native>(bits)) as $native;
            total ">>"(a: $ty, bits: Int4) -> $ty = i64::from(a).wrapping_shr(shift::<$native>(bits)) as $native;
        };
    )*};
}

integers! {
    INT2: Int2, i16, "smallint out of range";
    INT4: Int4, i32, "integer out of range";
    INT8: Int8, i64, "bigint out of range";
}

/// Fails if the result is infinite although no operand is.
#[inline]
pub(super) fn no_overflow<T: Into<f64> + Copy, const N: usize>(result: T, operands: [T; N]) -> Result<T> {
    let is_infinite = |value: T| value.into().is_infinite();
    Code::OutOfRange
        .unless(!is_infinite(result) || operands.into_iter().any(is_infinite), "value out of range: overflow")?;
    Ok(result)
}

/// Like [`no_overflow`], but also fails on underflow: a result of zero, although no operand is zero or infinite.
#[inline]
pub(super) fn in_range<T: Into<f64> + Copy, const N: usize>(result: T, operands: [T; N]) -> Result<T> {
    let explains_zero = |value: T| value.into() == 0.0 || value.into().is_infinite();
    Code::OutOfRange
        .unless(result.into() != 0.0 || operands.into_iter().any(explains_zero), "value out of range: underflow")?;
    no_overflow(result, operands)
}

pub(crate) fn narrow_float(value: f64) -> Result<f32> {
    in_range(f64::from(value as f32), [value]).map(|narrowed| narrowed as f32)
}

macro_rules! floats {
    ($($table:ident: $ty:ty;)*) => {$(
        pub(super) const $table: &[Builtin] = builtins! {
            partial "+"(a: $ty, b: $ty) -> $ty = no_overflow(a + b, [a, b])?;
            partial "-"(a: $ty, b: $ty) -> $ty = no_overflow(a - b, [a, b])?;
            partial "*"(a: $ty, b: $ty) -> $ty = in_range(a * b, [a, b])?;
            partial "/"(a: $ty, b: $ty) -> $ty = if a.is_nan() { a } else { in_range(a / divisor(b)?, [a, b])? };
            total "-"(a: $ty) -> $ty = -a;
            total "abs"(a: $ty) -> $ty = a.abs();
        };
    )*};
}

floats! {
    FLOAT4: Float4;
    FLOAT8: Float8;
}

/// The overloads for fixed scales come first, so that they are chosen where they can be.
pub(super) const NUMERIC: &[Builtin] = builtins! {
    partial "+"(a: Numeric, b: Numeric) -> Numeric = a.plus(b)?;
    partial "-"(a: Numeric, b: Numeric) -> Numeric = a.plus(b.negated())?;
    partial "*"(a: Numeric, b: Numeric) -> Numeric[|args| fixed(scale_of(args[0].ty) + scale_of(args[1].ty), args)] = a.times(b)?;
    total "-"(a: Numeric) -> Numeric = a.negated();
    total "abs"(a: Numeric) -> Numeric = Decimal { units: a.units.abs(), ..a };

    partial "+"(a: VarNumeric, b: VarNumeric) -> VarNumeric = a.plus(&b).checked()?;
    partial "-"(a: VarNumeric, b: VarNumeric) -> VarNumeric = a.minus(&b).checked()?;
    partial "*"(a: VarNumeric, b: VarNumeric) -> VarNumeric = a.multiply(&b)?;
    partial "/"(a: VarNumeric, b: VarNumeric) -> VarNumeric = a.divide(&b)?;
    partial "%"(a: VarNumeric, b: VarNumeric) -> Numeric = a.remainder(&b)?;
    partial "div"(a: VarNumeric, b: VarNumeric) -> Numeric[|args| fixed(0, args)] = a.divide_whole(&b)?.checked()?;
    total "-"(a: VarNumeric) -> VarNumeric = a.negated();
    total "abs"(a: VarNumeric) -> VarNumeric = a.abs();
};
