//! `jsonb` as bytes that sort as PostgreSQL sorts it, once they are [`sortable`]. A value begins with its [`Kind`], and delimits itself.
//!
//! | kind | what follows |
//! | --- | --- |
//! | null, false, true | nothing |
//! | string | its UTF-8, then a zero, which no string may contain |
//! | number | its sign; its exponent in two bytes, its significant digits and a zero, all inverted if it is negative; its places in two bytes; padding, if it prints as very many zeros |
//! | array | its length, then its elements |
//! | object | its length, then each key (a string) and its value, with shorter keys first |
//!
//! A number's places are only for printing: `1.50` equals `1.5`. [`Jsonb::canonical`] removes that difference.
//! Nothing here recurses, so no depth of nesting can exhaust the stack.

use std::borrow::Cow;
use std::cmp::Ordering;

/// The first byte of a value. The kinds sort in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Null = 1,
    String,
    Number,
    False,
    True,
    Array,
    Object,
}

const KINDS: [Kind; 7] = [Kind::Null, Kind::String, Kind::Number, Kind::False, Kind::True, Kind::Array, Kind::Object];

const NEGATIVE: u8 = 1;
const ZERO: u8 = 2;
const POSITIVE: u8 = 3;
/// Added to an exponent, so that it sorts as an unsigned number.
const EXPONENT_BIAS: i32 = 0x8080;
/// A length below this takes one byte. Any other takes this byte and four more.
const LONG_LENGTH: u8 = 0xff;

/// A number in decimal: `0.digits` times ten to the power of `exponent`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Number {
    pub is_negative: bool,
    /// In ASCII, without zeros at either end. Zero has none.
    pub digits: Vec<u8>,
    pub exponent: i16,
    /// How many digits are printed after the point, if the number itself needs fewer.
    pub places: u16,
}

/// A view of the encoding of exactly one JSON value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Jsonb<'a>(pub &'a [u8]);

impl<'a> Jsonb<'a> {
    /// What kind of value it is.
    pub fn kind(self) -> Kind {
        KINDS[usize::from(self.0[0]) - 1]
    }

    /// The number of an array's elements or an object's members, and 0 for any other value.
    pub fn length(self) -> usize {
        match (self.kind(), &self.0[1..]) {
            (Kind::Array | Kind::Object, &[LONG_LENGTH, a, b, c, d, ..]) => u32::from_be_bytes([a, b, c, d]) as usize,
            (Kind::Array | Kind::Object, rest) => rest[0].into(),
            _ => 0,
        }
    }

    /// How many values it holds directly. An object's keys count too.
    pub fn child_count(self) -> usize {
        self.length() * if self.kind() == Kind::Object { 2 } else { 1 }
    }

    /// The length in bytes of a scalar, or of a container's header, which ends where its first child begins.
    fn head_len(self) -> usize {
        match self.kind() {
            Kind::Null | Kind::False | Kind::True => 1,
            Kind::String => self.position(1, 0) + 1,
            Kind::Number => {
                let (exponent, digits_end, places) = self.number_parts();
                digits_end + 3 + padding_len(exponent, places)
            }
            Kind::Array | Kind::Object if self.0[1] == LONG_LENGTH => 6,
            Kind::Array | Kind::Object => 2,
        }
    }

    fn position(self, from: usize, byte: u8) -> usize {
        from + self.0[from..].iter().position(|it| *it == byte).expect("a whole value")
    }

    /// What a number's exponent and digits are inverted with.
    fn mask(self) -> u8 {
        if self.0[1] == NEGATIVE { 0xff } else { 0 }
    }

    /// A number's exponent, the position at which its digits end, and its places.
    fn number_parts(self) -> (i16, usize, u16) {
        let (mask, digits_end) = (self.mask(), self.position(4, self.mask()));
        let exponent = i32::from(u16::from_be_bytes([self.0[2] ^ mask, self.0[3] ^ mask])) - EXPONENT_BIAS;
        (exponent as i16, digits_end, u16::from_be_bytes([self.0[digits_end + 1], self.0[digits_end + 2]]))
    }

    /// The scalars and the containers' headers in this value, in the order in which they would be printed.
    pub fn tokens(self) -> impl Iterator<Item = Jsonb<'a>> {
        let mut rest = self.0;
        std::iter::from_fn(
            move || if rest.is_empty() { None } else { rest.split_off(..Jsonb(rest).head_len()).map(Jsonb) },
        )
    }

    /// An array's elements, or an object's keys and values in turn.
    pub fn children(self) -> impl Iterator<Item = Jsonb<'a>> {
        let mut rest = &self.0[self.head_len()..];
        crate::array::interruptible(0..self.child_count()).map(move |_| {
            let (mut len, mut pending) = (0, 1);
            while pending > 0 {
                let token = Jsonb(&rest[len..]);
                len += token.head_len();
                pending = pending + token.child_count() - 1;
            }
            Jsonb(rest.split_off(..len).expect("a whole value"))
        })
    }

    /// An object's keys with their values. Any other value has none.
    pub fn members(self) -> impl Iterator<Item = (&'a str, Jsonb<'a>)> {
        let mut children = self.children().take(if self.kind() == Kind::Object { usize::MAX } else { 0 });
        std::iter::from_fn(move || Some((children.next()?.as_str()?, children.next()?)))
    }

    /// `None` unless it is a string.
    pub fn as_str(self) -> Option<&'a str> {
        (self.kind() == Kind::String).then(|| str::from_utf8(&self.0[1..self.0.len() - 1]).expect("text was encoded"))
    }

    /// `None` unless it is a number.
    pub fn as_number(self) -> Option<Number> {
        (self.kind() == Kind::Number).then(|| {
            let (exponent, digits_end, places) = self.number_parts();
            let digits = self.0[4..digits_end].iter().map(|digit| digit ^ self.mask()).collect();
            Number { is_negative: self.0[1] == NEGATIVE, digits, exponent, places }
        })
    }

    /// The same value without trailing zeros in its numbers' fractions, so that equal values have equal bytes.
    pub fn canonical(self) -> Cow<'a, [u8]> {
        let has_places = |token: &Jsonb| token.kind() == Kind::Number && token.number_parts().2 > 0;
        if !self.tokens().any(|token| has_places(&token)) {
            return self.0.into();
        }
        let mut canonical = Vec::with_capacity(self.0.len());
        for token in self.tokens() {
            if has_places(&token) {
                let (exponent, digits_end, _) = token.number_parts();
                canonical.extend_from_slice(&token.0[..=digits_end]);
                put_places(&mut canonical, exponent, 0);
            } else {
                canonical.extend_from_slice(token.0);
            }
        }
        canonical.into()
    }
}

const EMPTY_ARRAY: &[u8] = &[Kind::Array as u8, 0];

/// The bytes by which a whole value is compared and sorted. In PostgreSQL an empty array comes before every other value,
/// unless it is inside one. So it has no bytes at all here.
pub fn sortable(value: &[u8]) -> &[u8] {
    if value == EMPTY_ARRAY { &[] } else { value }
}

/// Undoes [`sortable`] for the value that begins at `start`, and is the last in the buffer.
pub fn restore(buffer: &mut Vec<u8>, start: usize) {
    if buffer.len() == start {
        buffer.extend_from_slice(EMPTY_ARRAY);
    }
}

/// A number such as `1e999` is printed in full. Its padding keeps any value's text within about eight times its bytes, by
/// which all memory is budgeted.
fn padding_len(exponent: i16, places: u16) -> usize {
    const UNPADDED_DIGITS_MAX: usize = 48;
    (usize::from(exponent.unsigned_abs()) + usize::from(places)).saturating_sub(UNPADDED_DIGITS_MAX) / 8
}

fn put_places(out: &mut Vec<u8>, exponent: i16, places: u16) {
    out.extend(places.to_be_bytes());
    out.resize(out.len() + padding_len(exponent, places), 0);
}

/// Appends a string, which must have no zero byte.
pub fn put_string(out: &mut Vec<u8>, text: &str) {
    debug_assert!(!text.contains('\0'), "a zero would end the string");
    out.push(Kind::String as u8);
    out.extend_from_slice(text.as_bytes());
    out.push(0);
}

/// Appends a number, whose exponent must be within 30,000 of zero.
pub fn put_number(out: &mut Vec<u8>, number: &Number) {
    let (sign, mask, exponent) = match number {
        Number { digits, .. } if digits.is_empty() => (ZERO, 0, 0),
        Number { is_negative: true, exponent, .. } => (NEGATIVE, 0xff, *exponent),
        Number { exponent, .. } => (POSITIVE, 0, *exponent),
    };
    out.extend([Kind::Number as u8, sign]);
    let biased = ((i32::from(exponent) + EXPONENT_BIAS) as u16).to_be_bytes();
    out.extend(biased.iter().chain(&number.digits).chain(&[0]).map(|byte| byte ^ mask));
    put_places(out, exponent, number.places);
}

/// Appends the head of an array or an object. Its children must follow.
pub fn put_head(out: &mut Vec<u8>, kind: Kind, length: usize) {
    out.push(kind as u8);
    match u8::try_from(length) {
        Ok(short) if short < LONG_LENGTH => out.push(short),
        _ => out.extend([LONG_LENGTH].into_iter().chain((length as u32).to_be_bytes())),
    }
}

/// Compares two keys of an object as PostgreSQL does: by length first, and then by their bytes.
pub fn compare_keys(a: &str, b: &str) -> Ordering {
    (a.len(), a).cmp(&(b.len(), b))
}

/// Sorts an object's members by their keys. If a key is repeated, only its last member is kept.
pub fn sort_members<K: AsRef<str>, V>(members: &mut Vec<(K, V)>) {
    members.reverse();
    members.sort_by(|(a, _), (b, _)| compare_keys(a.as_ref(), b.as_ref()));
    members.dedup_by(|(a, _), (b, _)| a.as_ref() == b.as_ref());
}

/// The array of these encoded values.
pub fn array(elements: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut out = Vec::new();
    put_head(&mut out, Kind::Array, elements.len());
    for element in elements {
        out.extend_from_slice(element.as_ref());
    }
    out
}

/// The object of these keys and encoded values.
pub fn object(mut members: Vec<(&str, impl AsRef<[u8]>)>) -> Vec<u8> {
    sort_members(&mut members);
    let mut out = Vec::new();
    put_head(&mut out, Kind::Object, members.len());
    for (key, value) in members {
        put_string(&mut out, key);
        out.extend_from_slice(value.as_ref());
    }
    out
}

impl AsRef<[u8]> for Jsonb<'_> {
    fn as_ref(&self) -> &[u8] {
        self.0
    }
}
