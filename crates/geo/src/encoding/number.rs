//! Prints a coordinate as PostGIS does.

use std::fmt::Write;

/// Appends the shortest digits that identify the number, rounded half to even at so many places.
pub fn write(value: f64, places: i32, out: &mut String) {
    // Between two shortest spellings, PostGIS and Ryū take the even one, and the standard library the greater.
    let mut buffer = ryu::Buffer::new();
    let shortest = buffer.format_finite(value.abs());
    let (mantissa, power) = shortest.split_once('e').unwrap_or((shortest, "0"));
    let power: i32 = power.parse().expect("an exponent is an integer");
    let is_plain = value == 0.0 || value.abs() > 1e-8 && value.abs() < 1e15;
    let mut digits = mantissa.bytes().filter(u8::is_ascii_digit).fold(0, |sum, it| 10 * sum + u128::from(it - b'0'));
    let mut scale = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len() as i32) - power;
    let exponent = if is_plain { 0 } else { digits.ilog10() as i32 - scale };
    scale += exponent;
    if let excess @ 1.. = scale - places.max(0) {
        let unit = 10_u128.pow(excess as u32);
        let (kept, twice_rest) = (digits / unit, 2 * (digits % unit));
        digits = kept + u128::from(twice_rest > unit || twice_rest == unit && kept % 2 == 1);
        scale -= excess;
    }
    while scale > 0 && digits % 10 == 0 {
        (digits, scale) = (digits / 10, scale - 1);
    }
    let (sign, unit) = (if value < 0.0 && digits != 0 { "-" } else { "" }, 10_u128.pow(scale.unsigned_abs()));
    let _ = match scale {
        ..=0 => write!(out, "{sign}{}", digits * unit),
        _ => write!(out, "{sign}{}.{:0width$}", digits / unit, digits % unit, width = scale as usize),
    };
    if !is_plain {
        let _ = write!(out, "e{exponent:+}");
    }
}
