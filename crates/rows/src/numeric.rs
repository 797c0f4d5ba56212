//! A [`VarNumeric`](freshet_plan::Type::VarNumeric) as bytes that sort as the numbers do.
//!
//! | bytes | what |
//! | --- | --- |
//! | 1 | the sign. Zero has only this and the last part. |
//! | 2 | the exponent: the number is `0.digits` times ten to this power |
//! | one for two digits | the digits without zeros at either end, and then [`END`]; like the exponent, inverted if it is negative |
//! | mostly none | padding, if the exponent prints as very many zeros |
//! | none or 2 | how many zeros are printed after the last place that the number needs, and padding if they are very many |
//!
//! The last part is only for printing: `1.50` equals `1.5`. [`canonical`] cuts it off.

const NEGATIVE: u8 = 1;
const ZERO: u8 = 2;
const POSITIVE: u8 = 3;
/// Added to an exponent, so that it sorts as an unsigned number.
const EXPONENT_BIAS: i32 = 0x8080;
const END: u8 = 1;
/// Added to each pair of digits, so that it sorts after [`END`].
const PAIR_BIAS: u8 = 2;
/// Added to the count of zeros, so that its first byte is not zero, which a row would have to escape.
const ZEROS_BIAS: u16 = 0x100;
const PADDING: u8 = 1;

/// A number such as `1e999` is printed in full. Its padding keeps any value's text within about eight times its bytes, by
/// which all memory is budgeted.
fn padding_len(zeros: usize) -> usize {
    const UNPADDED_ZEROS_MAX: usize = 24;
    zeros.saturating_sub(UNPADDED_ZEROS_MAX) / 8
}

/// Appends the number that has these ASCII digits, of which the last `scale` are after the point. If there are fewer
/// digits than that, zeros come before them. Neither count may pass 30,000.
pub fn put(out: &mut Vec<u8>, is_negative: bool, digits: &[u8], scale: u16) {
    let digits = &digits[digits.iter().take_while(|digit| **digit == b'0').count()..];
    let exponent = digits.len() as i32 - i32::from(scale);
    let digits = &digits[..digits.iter().rposition(|digit| *digit != b'0').map_or(0, |last| last + 1)];
    let pair = |pair: &[u8]| (pair[0] - b'0') * 10 + pair.get(1).map_or(0, |digit| digit - b'0');
    let put_pairs = |out: &mut Vec<u8>, mask: u8| out.extend(digits.chunks(2).map(|it| (pair(it) + PAIR_BIAS) ^ mask));
    put_parts(out, (is_negative, exponent, digits.len(), scale), put_pairs);
}

/// As [`put`], for digits that fit an integer.
#[inline]
pub fn put_small(out: &mut Vec<u8>, units: i64, scale: u16) {
    let mut digits = units.unsigned_abs();
    let mut len = digits.checked_ilog10().map_or(0, |log| log as usize + 1);
    let exponent = len as i32 - i32::from(scale);
    while len > 0 && digits.is_multiple_of(10) {
        (digits, len) = (digits / 10, len - 1);
    }
    put_parts(out, (units < 0, exponent, len, scale), |out, mask| {
        let byte = |pair: u64| u128::from((pair as u8 + PAIR_BIAS) ^ mask);
        let (mut pairs, mut rest) = if len % 2 == 1 { (byte(digits % 10 * 10), digits / 10) } else { (0, digits) };
        while rest > 0 {
            (pairs, rest) = (pairs << 8 | byte(rest % 100), rest / 100);
        }
        crate::varint::put_prefix(out, pairs.to_le_bytes(), len.div_ceil(2));
    });
}

/// The four numbers are as in [`Parts`]. `put_pairs` gets the mask for their bytes.
#[inline(always)]
fn put_parts(
    out: &mut Vec<u8>,
    (is_negative, exponent, len, scale): (bool, i32, usize, u16),
    put_pairs: impl FnOnce(&mut Vec<u8>, u8),
) {
    let pad = |out: &mut Vec<u8>, zeros| (0..padding_len(zeros)).for_each(|_| out.push(PADDING));
    let mut zeros = scale;
    if len == 0 {
        out.push(ZERO);
    } else {
        let (sign, mask) = if is_negative { (NEGATIVE, 0xff) } else { (POSITIVE, 0) };
        let [high, low] = ((exponent + EXPONENT_BIAS) as u16).to_be_bytes();
        out.extend([sign, high ^ mask, low ^ mask]);
        put_pairs(out, mask);
        out.push(END ^ mask);
        pad(out, exponent.unsigned_abs() as usize);
        zeros -= (len as i32 - exponent).max(0) as u16;
    }
    if zeros > 0 {
        out.extend((zeros + ZEROS_BIAS).to_be_bytes());
        pad(out, zeros.into());
    }
}

/// A view of one encoded number.
#[derive(Clone, Copy, Debug)]
pub struct Parts<'a> {
    pub is_negative: bool,
    /// The number is `0.digits` times ten to this power.
    pub exponent: i32,
    /// How many digits it has, without zeros at either end. Zero has none.
    pub len: usize,
    /// How many places are printed.
    pub scale: u16,
    pairs: &'a [u8],
    canonical_len: usize,
}

impl<'a> Parts<'a> {
    /// No bytes, which an array has in place of a NULL, are read as zero.
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Self {
        let mut parts =
            Self { is_negative: false, exponent: 0, len: 0, scale: 0, pairs: &[], canonical_len: bytes.len().min(1) };
        if let &[sign @ (NEGATIVE | POSITIVE), high, low, ref rest @ ..] = bytes {
            parts.is_negative = sign == NEGATIVE;
            let mask = parts.mask();
            parts.exponent = i32::from(u16::from_be_bytes([high ^ mask, low ^ mask])) - EXPONENT_BIAS;
            parts.pairs = &rest[..rest.iter().position(|byte| *byte == END ^ mask).expect("a whole number")];
            let is_odd = parts.pairs.last().is_some_and(|last| ((last ^ mask) - PAIR_BIAS).is_multiple_of(10));
            parts.len = 2 * parts.pairs.len() - usize::from(is_odd);
            parts.scale = (parts.len as i32 - parts.exponent).max(0) as u16;
            parts.canonical_len = 4 + parts.pairs.len() + padding_len(parts.exponent.unsigned_abs() as usize);
        }
        if let Some(zeros) = bytes[parts.canonical_len..].first_chunk() {
            parts.scale += u16::from_be_bytes(*zeros) - ZEROS_BIAS;
        }
        parts
    }

    #[inline]
    fn mask(self) -> u8 {
        if self.is_negative { 0xff } else { 0 }
    }

    /// The digits in base 100. If [`Parts::len`] is odd, a zero follows the last.
    #[inline]
    pub fn pairs(self) -> impl Iterator<Item = u8> {
        self.pairs.iter().map(move |pair| (pair ^ self.mask()) - PAIR_BIAS)
    }

    /// Appends the number as PostgreSQL prints it.
    pub fn print(self, out: &mut Vec<u8>) {
        if self.is_negative {
            out.push(b'-');
        }
        let (start, whole) = (out.len(), self.exponent.max(1) as usize);
        out.resize(start + (whole as i32 - self.exponent) as usize, b'0');
        out.extend(self.pairs().flat_map(|pair| [b'0' + pair / 10, b'0' + pair % 10]));
        out.resize(start + whole + usize::from(self.scale), b'0');
        if self.scale > 0 {
            out.insert(start + whole, b'.');
        }
    }
}

/// The same number without zeros at the end of its fraction, so that equal numbers have equal bytes.
#[inline]
pub fn canonical(bytes: &[u8]) -> &[u8] {
    &bytes[..Parts::read(bytes).canonical_len]
}

/// An integer that never falls as the number rises, and is the same for equal numbers.
pub fn rank(bytes: &[u8]) -> i64 {
    let (mut first, bytes) = ([0; 8], canonical(bytes));
    let len = bytes.len().min(first.len());
    first[..len].copy_from_slice(&bytes[..len]);
    i64::from_be_bytes(first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_numbers_get_the_bytes_of_their_digits() {
        let shifted =
            (0..19).flat_map(|zeros| [1, 7, 12, 305, 9999].map(|it: i64| it.saturating_mul(10i64.pow(zeros))));
        for units in shifted.chain(0..1100).flat_map(|units| [units, -units, !units]) {
            for scale in [0, 1, 2, 5, 20, 100] {
                let (mut quick, mut expected) = (Vec::new(), Vec::new());
                put_small(&mut quick, units, scale);
                put(&mut expected, units < 0, units.unsigned_abs().to_string().as_bytes(), scale);
                assert_eq!(quick, expected, "{units} at scale {scale}");
            }
        }
    }

    fn encoded(text: &str) -> Vec<u8> {
        let (mut bytes, places) = (Vec::new(), text.split_once('.').map_or(0, |(_, fraction)| fraction.len()));
        put(&mut bytes, text.starts_with('-'), text.replace(['-', '.'], "").as_bytes(), places as u16);
        bytes
    }

    #[test]
    fn bytes_sort_as_the_numbers_and_keep_their_places() {
        let zeros = "0".repeat(300);
        let (tiny, huge, long) = (format!("0.{zeros}1"), format!("1{zeros}"), format!("1.{zeros}"));
        let positive = [&tiny, "0.05", "0.1", "0.10001", "0.11", "0.99", &long, "1.01", "1.50", "10", "10.1", &huge];
        let negative = positive.iter().rev().map(|text| format!("-{text}"));
        let texts: Vec<String> = negative.chain(["0.00".into()]).chain(positive.map(String::from)).collect();
        for text in &texts {
            let (bytes, mut printed) = (encoded(text), Vec::new());
            Parts::read(&bytes).print(&mut printed);
            assert_eq!(String::from_utf8(printed).unwrap(), *text);
            assert!(text.len() < 10 * bytes.len());
        }
        for [less, greater] in texts.array_windows().map(|pair| pair.each_ref().map(|text| encoded(text))) {
            assert!(less < greater && canonical(&less) < canonical(&greater) && rank(&less) <= rank(&greater));
        }
        for (spelled, shortest) in [("1.50", "1.5"), (&long, "1"), ("-0.00", "0"), ("-100.0", "-100")] {
            assert_eq!(canonical(&encoded(spelled)), encoded(shortest));
        }
    }
}
