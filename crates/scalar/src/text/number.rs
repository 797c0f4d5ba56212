//! Numbers as text.

use std::fmt::{Display, LowerExp};
use std::num::IntErrorKind;
use std::str::FromStr;

use freshet_plan::Type;
use freshet_rows::numeric::{self, Parts};

use super::{family_name, invalid};
use crate::big_decimal::{SCALE_MAX, WHOLE_DIGITS_MAX, too_many_digits};
use crate::decimal::{DIGITS_MAX, overflow, power_of_ten};
use crate::error::quoted;
use crate::{Code, Decimal, Error, Result};

fn out_of_range(text: &str, ty: Type) -> Error {
    Code::OutOfRange.error(format!("value {} is out of range for type {}", quoted(text), family_name(ty)))
}

/// Parses an integer. `ty` is the SQL type that `T` represents, and is used in error messages.
#[inline]
pub fn integer<T: TryFrom<i64>>(text: &str, ty: Type) -> Result<T> {
    match text.trim_ascii().parse::<i64>() {
        Ok(value) => value.try_into().map_err(|_| out_of_range(text, ty)),
        Err(error) if matches!(error.kind(), IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => {
            Err(out_of_range(text, ty))
        }
        Err(_) => Err(invalid(text, ty)),
    }
}

/// Parses a `real`. A number that would overflow, or underflow to zero, is an error.
#[inline]
pub fn float4(text: &str) -> Result<f32> {
    float(text, Type::Float4)
}

/// Parses a `double precision`. A number that would overflow, or underflow to zero, is an error.
#[inline]
pub fn float8(text: &str) -> Result<f64> {
    float(text, Type::Float8)
}

#[inline]
fn float<T: FromStr + Into<f64> + Copy>(text: &str, ty: Type) -> Result<T> {
    let value: T = text.trim_ascii().parse().map_err(|_| invalid(text, ty))?;
    let written_as_nonzero =
        || text.bytes().take_while(|byte| byte | 0x20 != b'e').any(|byte| matches!(byte, b'1'..=b'9'));
    let wide: f64 = value.into();
    if (wide == 0.0 || wide.is_infinite()) && written_as_nonzero() { Err(out_of_range(text, ty)) } else { Ok(value) }
}

/// The greatest exponent that the text of a plain `numeric` may have. A short text would otherwise take much memory.
const EXPONENT_MAX: i16 = 1000;

/// Splits a decimal number into whether it is negative, its digits before and after the point, and its exponent.
#[inline]
fn split_decimal(text: &str) -> Result<(bool, &str, &str, i16)> {
    let trimmed = text.trim_ascii();
    let unsigned = trimmed.strip_prefix(['-', '+']).unwrap_or(trimmed);
    let (whole, rest) = split_digits(unsigned);
    let (fraction, rest) = rest.strip_prefix('.').map_or(("", rest), split_digits);
    let exponent = match rest.strip_prefix(['e', 'E']) {
        Some(exponent) => exponent.parse::<i16>().ok(),
        None => rest.is_empty().then_some(0),
    };
    let exponent =
        exponent.filter(|_| whole.len() + fraction.len() > 0).ok_or_else(|| invalid(text, Type::VarNumeric))?;
    Ok((trimmed.starts_with('-'), whole, fraction, exponent))
}

/// Parses a plain `numeric`, which keeps all digits and places that are written.
pub fn var_numeric(text: &str) -> Result<Vec<u8>> {
    let (is_negative, whole, fraction, exponent) = split_decimal(text)?;
    let (whole, places) = (whole.trim_start_matches('0'), fraction.len() as i64 - i64::from(exponent));
    if !(-EXPONENT_MAX..=EXPONENT_MAX).contains(&exponent)
        || places > SCALE_MAX.into()
        || whole.len() as i64 + i64::from(exponent) > WHOLE_DIGITS_MAX.into()
    {
        return Err(too_many_digits());
    }
    let mut digits = [whole.as_bytes(), fraction.as_bytes()].concat();
    digits.resize(digits.len() + (-places).max(0) as usize, b'0');
    let mut bytes = Vec::with_capacity(digits.len() / 2 + 8);
    numeric::put(&mut bytes, is_negative, &digits, places.max(0) as u16);
    Ok(bytes)
}

pub(crate) fn print_var_numeric(bytes: &[u8]) -> String {
    let mut text = Vec::with_capacity(2 * bytes.len());
    Parts::read(bytes).print(&mut text);
    String::from_utf8(text).expect("digits are ASCII")
}

/// Parses a decimal number, and rounds it to `scale`.
pub fn decimal(text: &str, scale: u8) -> Result<Decimal> {
    let (is_negative, whole, fraction, exponent) = split_decimal(text)?;
    let (written, places) = ((whole.len() + fraction.len()) as i64, fraction.len() as i64 - i64::from(exponent));
    let kept = written - places + i64::from(scale);
    let mut digits = whole.bytes().chain(fraction.bytes()).map(|digit| i128::from(digit - b'0'));
    let mut units = 0;
    for _ in 0..kept {
        if units >= power_of_ten(DIGITS_MAX - 1) {
            return Err(overflow());
        }
        match digits.next() {
            None if units == 0 => break,
            digit => units = units * 10 + digit.unwrap_or(0),
        }
    }
    units += i128::from(kept >= 0 && digits.next().is_some_and(|digit| digit >= 5));
    Ok(Decimal { units: if is_negative { -units } else { units }, scale })
}

pub(super) fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}

/// Prints the shortest text that parses back to the same float. It uses an exponent if the number is very small, or has
/// more than `digits` digits before the point.
pub(super) fn print_float<T: Display + LowerExp>(value: T, digits: u32) -> String {
    let scientific = format!("{value:e}");
    let Some((mantissa, exponent)) = scientific.split_once('e') else { return scientific.replace("inf", "Infinity") };
    let exponent: i32 = exponent.parse().expect("an exponent is an integer");
    if (-4..digits as i32).contains(&exponent) { value.to_string() } else { format!("{mantissa}e{exponent:+03}") }
}
