//! The bytes of one value that is not NULL.
//!
//! | type | bytes |
//! | --- | --- |
//! | boolean, integer, numeric, date, time | 0 to 221 in one byte; else a byte for sign and length, then big-endian |
//! | float | [`PRESENT`], then the bits, flipped so that they sort; there is one NaN, above all |
//! | text | each byte plus 2, which UTF-8 leaves room for, then [`TEXT_END`] |
//! | bytea, JSON, array | [`PRESENT`], the bytes with each 0 as 0 255, then 0 0 |
//! | UUID | [`PRESENT`], the bytes |
//! | interval | its length in microseconds; then, unless canonical, its months and days |
//!
//! A `put` writes in ascending order and says how many bytes count. A `take` undoes `mask` and advances its input.

use arrow::datatypes::IntervalMonthDayNano;

/// An integer from 0 to `SMALL_MAX` is encoded as the single byte `SMALL_BASE` plus its value. A negative integer
/// begins with `SMALL_BASE` minus its length in bytes, so that the longest, and most negative, sort first.
const SMALL_BASE: u8 = 0x11;
const SMALL_MAX: u8 = 221;
/// A larger integer begins with this plus its length in bytes.
const LARGE_BASE: u8 = SMALL_BASE + SMALL_MAX;
const PRESENT: u8 = 0x01;
const TEXT_END: u8 = 0x01;
const TEXT_SHIFT: u8 = 2;
const DAY_MICROS: i128 = 86_400_000_000;

#[inline(always)]
fn int_head(negative: bool, len: usize) -> u8 {
    if negative { SMALL_BASE - len as u8 } else { LARGE_BASE + len as u8 }
}

/// How many bytes follow an integer's first.
#[inline(always)]
pub fn int_tail(head: u8) -> usize {
    usize::from(SMALL_BASE.saturating_sub(head) + head.saturating_sub(LARGE_BASE))
}

/// Encodes an integer. `out` must have 9 bytes of room, however small the value is.
#[inline(always)]
pub fn put_int(out: &mut [u8], value: i64) -> usize {
    let out = &mut out[..9];
    let len = 8 - ((value ^ (value >> 63)) | 1).leading_zeros() as usize / 8;
    let small = value as u64 <= SMALL_MAX.into();
    out[0] = if small { SMALL_BASE + value as u8 } else { int_head(value < 0, len) };
    out[1..].copy_from_slice(&(value << (64 - 8 * len)).to_be_bytes());
    if small { 1 } else { 1 + len }
}

/// The ascending encoding of an integer as a little-endian number, and its length.
#[inline(always)]
pub fn integer_word(value: i64) -> (u128, usize) {
    let len = 8 - ((value ^ (value >> 63)) | 1).leading_zeros() as usize / 8;
    let tail = ((value << (64 - 8 * len)) as u64).swap_bytes();
    let small = (SMALL_BASE.wrapping_add(value as u8), 0, 0);
    let (head, tail, len) =
        std::hint::select_unpredictable(value as u64 <= SMALL_MAX.into(), small, (int_head(value < 0, len), tail, len));
    (u128::from(tail) << 8 | u128::from(head), 1 + len)
}

/// As [`integer_word`], for the first `len` bytes of `text`, which must be fewer than 16.
#[inline(always)]
pub fn text_word(text: &[u8], len: usize) -> (u128, usize) {
    const SHIFTS: u128 = u128::from_le_bytes([TEXT_SHIFT; 16]);
    // A table is quicker than a shift of 128 bits.
    static ENDS: [u128; 16] = {
        let (mut ends, mut len) = ([0; 16], 0);
        while len < 16 {
            ends[len] = (TEXT_END as u128) << (8 * len);
            len += 1;
        }
        ends
    };
    let bytes = match text.first_chunk() {
        Some(bytes) => u128::from_le_bytes(*bytes),
        None => u128::from(word(text)) | u128::from(word(text.get(8..).unwrap_or_default())) << 64,
    };
    let end = ENDS[len % 16];
    (bytes.wrapping_add(SHIFTS) & (end - 1) | end, len + 1)
}

#[inline(always)]
pub fn take_int(bytes: &mut &[u8], mask: u8) -> i64 {
    let head = bytes[0] ^ mask;
    let len = int_tail(head);
    let (field, rest) = bytes.split_at(1 + len);
    *bytes = rest;
    // Lengths vary from row to row, so a loop over the bytes would often be mispredicted. Use loads that may overlap
    // instead.
    let word = match (field[1..].first_chunk(), field.last_chunk()) {
        (Some(high), Some(low)) => {
            u64::from(u32::from_be_bytes(*high)) << (8 * (len - 4)) | u64::from(u32::from_be_bytes(*low))
        }
        _ => u32::from_be_bytes([0, field[len.saturating_sub(2)], field[len.saturating_sub(1)], field[len]]).into(),
    };
    let sign = -i64::from(head < SMALL_BASE);
    let magnitude = (word ^ i64::from(mask as i8) as u64 ^ sign as u64) & u64::MAX.wrapping_shr(64 - 8 * len as u32);
    std::hint::select_unpredictable(len == 0, head.wrapping_sub(SMALL_BASE).into(), magnitude as i64 ^ sign)
}

/// Encodes a 128-bit integer. A value that fits in 64 bits gets the same bytes as from [`put_int`]. `out` must have 17
/// bytes of room.
#[inline]
pub fn put_wide(out: &mut [u8], value: i128) -> usize {
    if let Ok(narrow) = i64::try_from(value) {
        return put_int(out, narrow);
    }
    let len = 16 - (value ^ (value >> 127)).leading_zeros() as usize / 8;
    out[0] = int_head(value < 0, len);
    out[1..=len].copy_from_slice(&value.to_be_bytes()[16 - len..]);
    1 + len
}

#[inline]
pub fn take_wide(bytes: &mut &[u8], mask: u8) -> i128 {
    let head = bytes[0] ^ mask;
    if int_tail(head) < 8 {
        return take_int(bytes, mask).into();
    }
    let (tail, rest) = bytes[1..].split_at(int_tail(head));
    *bytes = rest;
    tail.iter().fold(-i128::from(head < SMALL_BASE), |value, byte| value << 8 | i128::from(byte ^ mask))
}

#[inline(always)]
pub fn put_fixed(out: &mut [u8], bytes: &[u8]) -> usize {
    out[0] = PRESENT;
    out[1..=bytes.len()].copy_from_slice(bytes);
    1 + bytes.len()
}

#[inline(always)]
pub fn take_fixed<const N: usize>(bytes: &mut &[u8], mask: u8) -> [u8; N] {
    let (value, rest) = bytes[1..].split_first_chunk::<N>().expect("a whole field");
    *bytes = rest;
    value.map(|byte| byte ^ mask)
}

#[inline(always)]
pub fn put_float(out: &mut [u8], value: f64, canonical: bool) -> usize {
    const NAN: u64 = 0x7ff8 << 48;
    // Adding zero turns -0 into 0 and changes nothing else.
    let bits = if value.is_nan() { NAN } else { (if canonical { value + 0.0 } else { value }).to_bits() };
    put_fixed(out, &(if bits >> 63 == 1 { !bits } else { bits | 1 << 63 }).to_be_bytes())
}

#[inline(always)]
pub fn take_float(bytes: &mut &[u8], mask: u8) -> f64 {
    let bits = u64::from_be_bytes(take_fixed(bytes, mask));
    f64::from_bits(if bits >> 63 == 1 { bits ^ 1 << 63 } else { !bits })
}

/// Encodes the first `len` bytes of `text`. It writes eight bytes at a time, so `out` must have 8 bytes of room beyond
/// `len`.
#[inline(always)]
pub fn put_text(out: &mut [u8], text: &[u8], len: usize) -> usize {
    let mut at = 0;
    while at < len {
        out[at..at + 8].copy_from_slice(&word(&text[at..]).wrapping_add(each(TEXT_SHIFT)).to_le_bytes());
        at += 8;
    }
    out[len] = TEXT_END;
    len + 1
}

/// Makes `out` the ascending encoding of a text.
#[inline]
pub fn encode_text(text: &[u8], out: &mut Vec<u8>) {
    out.resize(text.len() + 8, 0);
    let len = put_text(out, text, text.len());
    out.truncate(len);
}

/// The length of an encoded text, without its terminator.
#[inline(always)]
pub fn text_len(bytes: &[u8], mask: u8) -> usize {
    let mut at = 0;
    loop {
        let ends = text_ends(word(&bytes[at..]) ^ each(mask));
        if ends != 0 {
            return at + ends.trailing_zeros() as usize / 8;
        }
        at += 8;
    }
}

/// The lowest set bit is in the word's first byte that is a terminator.
#[inline(always)]
fn text_ends(word: u64) -> u64 {
    (word ^ each(TEXT_END)).wrapping_sub(each(1)) & !word & each(0x80)
}

#[inline(always)]
pub fn take_text(bytes: &mut &[u8], mask: u8, text: &mut Vec<u8>) {
    loop {
        let word = word(bytes) ^ each(mask);
        let ends = text_ends(word);
        let len = ends.trailing_zeros() as usize / 8;
        let end = text.len() + len;
        text.extend_from_slice(&word.wrapping_sub(each(TEXT_SHIFT)).to_le_bytes());
        text.truncate(end);
        if ends != 0 {
            *bytes = &bytes[len + 1..];
            return;
        }
        *bytes = &bytes[8..];
    }
}

/// The length of an encoded text, which may lack its terminator, and how many ASCII digits it has.
#[inline(always)]
pub fn text_len_and_digits(bytes: &[u8]) -> (usize, usize) {
    let (mut len, mut digits) = (0, 0);
    loop {
        let word = word(&bytes[len..]);
        // The highest bit of each byte that is at least this. The terminator and the padding are below all of a text's bytes.
        let at_least = |least: u8| ((word & each(0x7f)).wrapping_add(each(0x80 - least)) | word) & each(0x80);
        let ends = at_least(TEXT_SHIFT) ^ each(0x80);
        let is_digit = (at_least(b'0' + TEXT_SHIFT) ^ at_least(b'9' + 1 + TEXT_SHIFT)) & ends.wrapping_sub(1) & !ends;
        digits += ((is_digit >> 7).wrapping_mul(each(1)) >> 56) as usize;
        len += ends.trailing_zeros() as usize / 8;
        if ends != 0 {
            return (len, digits);
        }
    }
}

/// A word with this in each of its bytes.
#[inline(always)]
const fn each(byte: u8) -> u64 {
    u64::from_le_bytes([byte; 8])
}

/// The first eight bytes, or as many as there are and then zeros.
#[inline(always)]
fn word(bytes: &[u8]) -> u64 {
    if let Some(word) = bytes.first_chunk() {
        u64::from_le_bytes(*word)
    } else if let Some((low, high)) = bytes.first_chunk().zip(bytes.last_chunk()) {
        u64::from(u32::from_le_bytes(*low)) | u64::from(u32::from_le_bytes(*high)) << (8 * (bytes.len() - 4))
    } else {
        bytes.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte))
    }
}

pub fn put_bytea(out: &mut [u8], bytea: &[u8]) -> usize {
    out[0] = PRESENT;
    let mut len = 1;
    for run in bytea.split(|byte| *byte == 0) {
        out[len..][..run.len()].copy_from_slice(run);
        out[len + run.len()..][..2].copy_from_slice(&[0, 0xff]);
        len += run.len() + 2;
    }
    out[len - 1] = 0;
    len
}

/// The length of an encoded `bytea`, including its first byte and its terminator.
pub fn bytea_len(bytes: &[u8], mask: u8) -> usize {
    // A zero of the value is followed by 255, so two zeros are found only at the end.
    let mut at = 1;
    loop {
        let zeros = zeros(word(&bytes[at..]) ^ each(mask));
        if zeros & zeros >> 8 != 0 {
            return at + (zeros & zeros >> 8).trailing_zeros() as usize / 8 + 2;
        }
        at += 7;
    }
}

/// The highest bit of each byte that is zero.
#[inline(always)]
fn zeros(word: u64) -> u64 {
    !((word & each(0x7f)).wrapping_add(each(0x7f)) | word) & each(0x80)
}

pub fn take_bytea(bytes: &mut &[u8], mask: u8, bytea: &mut Vec<u8>) {
    *bytes = &bytes[1..];
    loop {
        let (word, start) = (word(bytes) ^ each(mask), bytea.len());
        bytea.extend_from_slice(&word.to_le_bytes());
        if zeros(word) == 0 {
            *bytes = &bytes[8..];
            continue;
        }
        let run = zeros(word).trailing_zeros() as usize / 8;
        let is_end = bytes[run + 1] == mask;
        bytea.truncate(start + run + usize::from(!is_end));
        *bytes = &bytes[run + 2..];
        if is_end {
            return;
        }
    }
}

pub fn put_interval(out: &mut [u8], value: IntervalMonthDayNano, canonical: bool) -> usize {
    let days = i128::from(value.months) * 30 + i128::from(value.days);
    let mut len = put_wide(out, days * DAY_MICROS + i128::from(value.nanoseconds / 1000));
    if !canonical {
        len += put_int(&mut out[len..], value.months.into());
        len += put_int(&mut out[len..], value.days.into());
    }
    len
}

pub fn take_interval(bytes: &mut &[u8], mask: u8, canonical: bool) -> IntervalMonthDayNano {
    let length = take_wide(bytes, mask);
    let (months, days) = if canonical {
        // Choose the form that the difference of two timestamps has: no months, unless the days would overflow.
        let fit = |number: i128| number.clamp(i32::MIN.into(), i32::MAX.into());
        let days = length / DAY_MICROS;
        let months = if fit(days) == days { 0 } else { fit(days / 30) };
        (months, fit(days - months * 30))
    } else {
        (take_int(bytes, mask).into(), take_int(bytes, mask).into())
    };
    let micros = length - (months * 30 + days) * DAY_MICROS;
    IntervalMonthDayNano::new(months as i32, days as i32, (micros * 1000) as i64)
}
