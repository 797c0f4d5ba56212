//! Functions of text. Positions count characters from 1.

use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use md5::{Digest, Md5};

use super::Builtin;
use crate::error::quoted;
use crate::eval::kernel::{Bool, Bytea, Int4, Int8, Text, Word};
use crate::text::{bytea, hex};
use crate::{Code, Error, Result};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    total "textcat"(a: Text, b: Text) -> Text = [a, b].concat();
    total "byteacat"(a: Bytea, b: Bytea) -> Bytea = [a, b].concat();
    total "boolout"(value: Bool) -> Text = if value { "t" } else { "f" };

    total "length"(s: Text) -> Int4 = s.chars().count() as i32;
    total "length"(bytes: Bytea) -> Int4 = bytes.len() as i32;
    total "octet_length"(s: Text) -> Int4 = s.len() as i32;
    total "octet_length"(bytes: Bytea) -> Int4 = bytes.len() as i32;
    total "bit_length"(s: Text) -> Int4 = (s.len() as i32).saturating_mul(8);
    total "strpos"(s: Text, part: Text) -> Int4 = s.find(part).map_or(0, |at| s[..at].chars().count() as i32 + 1);
    total "starts_with"(s: Text, prefix: Text) -> Bool = s.starts_with(prefix);
    total "ascii"(s: Text) -> Int4 = s.chars().next().map_or(0, |first| first as i32);
    partial "chr"(code: Int4) -> Text = chr(code)?;

    total "lower"(s: Text) -> Text = lower(s);
    total "upper"(s: Text) -> Text = if s.is_ascii() { s.to_ascii_uppercase() } else { s.chars().map(upper_char).collect() };
    total "initcap"(s: Text) -> Text = initcap(s);
    total "reverse"(s: Text) -> Text = s.chars().rev().collect::<String>();
    total "translate"(s: Text, from: Text, to: Text) -> Text = translate(s, from, to);
    partial "replace"(s: Text, from: Text, to: Text) -> Text = replace(s, from, to)?;
    partial "repeat"(s: Text, times: Int4) -> Text = repeat(s, times)?;

    total "substring"(s: Text, start: Int4) -> Text = split(s, i64::from(start) - 1).1;
    partial "substring"(s: Text, start: Int4, count: Int4) -> Text = substring(s, start.into(), count.into())?;
    total "left"(s: Text, count: Int4) -> Text = split(s, if count < 0 { length(s) + i64::from(count) } else { count.into() }).0;
    total "right"(s: Text, count: Int4) -> Text = split(s, if count < 0 { 0 } else { length(s) } - i64::from(count)).1;
    partial "split_part"(s: Text, separator: Text, position: Int4) -> Text = split_part(s, separator, position)?;
    partial "overlay"(s: Text, with: Text, start: Int4) -> Text = overlay(s, with, start.into(), length(with))?;
    partial "overlay"(s: Text, with: Text, start: Int4, count: Int4) -> Text = overlay(s, with, start.into(), count.into())?;

    total "btrim"(s: Text) -> Text = s.trim_matches(' ');
    total "ltrim"(s: Text) -> Text = s.trim_start_matches(' ');
    total "rtrim"(s: Text) -> Text = s.trim_end_matches(' ');
    total "btrim"(s: Text, any_of: Text) -> Text = s.trim_matches(|c| is_among(c, any_of));
    total "ltrim"(s: Text, any_of: Text) -> Text = s.trim_start_matches(|c| is_among(c, any_of));
    total "rtrim"(s: Text, any_of: Text) -> Text = s.trim_end_matches(|c| is_among(c, any_of));
    partial "lpad"(s: Text, width: Int4) -> Text = padding(s, width, " ")? + split(s, width.into()).0;
    partial "lpad"(s: Text, width: Int4, fill: Text) -> Text = padding(s, width, fill)? + split(s, width.into()).0;
    partial "rpad"(s: Text, width: Int4) -> Text = [split(s, width.into()).0, &padding(s, width, " ")?].concat();
    partial "rpad"(s: Text, width: Int4, fill: Text) -> Text = [split(s, width.into()).0, &padding(s, width, fill)?].concat();

    total "md5"(s: Text) -> Text = hex(&Md5::digest(s));
    total "md5"(bytes: Bytea) -> Text = hex(&Md5::digest(bytes));
    partial "encode"(bytes: Bytea, encoding: Word<Encoding>) -> Text = encoding.encode(bytes);
    partial "decode"(s: Text, encoding: Word<Encoding>) -> Bytea = encoding.decode(s)?;
    total "to_hex"(value: Int4) -> Text = format!("{value:x}");
    total "to_hex"(value: Int8) -> Text = format!("{value:x}");
};

/// The most bytes that one function call may add to a text. Without a limit, one short query could exhaust a worker's
/// memory.
const GROWTH_BYTES_MAX: usize = 1 << 20;

pub(super) fn check_growth(bytes: usize) -> Result<()> {
    Code::LimitExceeded.unless(bytes <= GROWTH_BYTES_MAX, "requested length too large")?;
    freshet_limits::before_allocating(bytes);
    Ok(())
}

/// Whether `chars` contains `c`. It is an interruption point, because calling it for each character of another text
/// takes quadratic time.
fn is_among(c: char, chars: &str) -> bool {
    freshet_limits::interruption_point();
    chars.contains(c)
}

/// How bytes are written as text.
#[derive(Clone, Copy)]
enum Encoding {
    Hex,
    Base64,
}

impl FromStr for Encoding {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        match &*name.to_ascii_lowercase() {
            "hex" => Ok(Self::Hex),
            "base64" => Ok(Self::Base64),
            _ => Err(Code::NotSupported.error("the encodings are hex and base64")),
        }
    }
}

impl Encoding {
    fn encode(self, bytes: &[u8]) -> String {
        /// A line of base64 ends after 76 characters.
        const LINE_BYTES: usize = 57;
        let line = |bytes: &[u8]| BASE64_STANDARD.encode(bytes) + if bytes.len() == LINE_BYTES { "\n" } else { "" };
        match self {
            Self::Hex => hex(bytes),
            Self::Base64 => bytes.chunks(LINE_BYTES).map(line).collect(),
        }
    }

    fn decode(self, text: &str) -> Result<Vec<u8>> {
        let text: String = text.split_ascii_whitespace().collect();
        let bytes = match self {
            Self::Hex => bytea(&format!("\\x{text}")).ok(),
            Self::Base64 => BASE64_STANDARD.decode(&text).ok(),
        };
        bytes.ok_or_else(|| Code::InvalidParameter.error(format!("cannot decode {}", quoted(&text))))
    }
}

fn length(s: &str) -> i64 {
    s.chars().count() as i64
}

/// Splits a text after this many characters, or at its end if it is shorter.
fn split(s: &str, chars: i64) -> (&str, &str) {
    s.split_at(s.char_indices().nth(chars.max(0) as usize).map_or(s.len(), |(at, _)| at))
}

fn substring(s: &str, start: i64, count: i64) -> Result<&str> {
    Code::Substring.unless(count >= 0, "negative substring length not allowed")?;
    Ok(split(split(s, start + count - 1).0, start - 1).1)
}

fn overlay(s: &str, with: &str, start: i64, count: i64) -> Result<String> {
    Ok([substring(s, 1, start - 1)?, with, split(s, start + count - 1).1].concat())
}

fn split_part<'a>(s: &'a str, separator: &str, position: i32) -> Result<&'a str> {
    Code::InvalidParameter.unless(position != 0, "field position must not be zero")?;
    if separator.is_empty() {
        return Ok(if position.unsigned_abs() == 1 { s } else { "" });
    }
    let index = match position {
        1.. => Some(position as usize - 1),
        _ => s.split(separator).count().checked_sub(position.unsigned_abs() as usize),
    };
    // A search for a text takes longer to set up than one for a character takes in all.
    let part = |index| match separator.as_bytes() {
        [only] => s.split(char::from(*only)).nth(index),
        _ => s.split(separator).nth(index),
    };
    Ok(index.and_then(part).unwrap_or(""))
}

fn chr(code: i32) -> Result<String> {
    Code::InvalidParameter.unless(code >= 0, "character number must be positive")?;
    let valid = char::from_u32(code as u32).filter(|_| code > 0);
    valid.map(String::from).ok_or_else(|| Code::LimitExceeded.error(format!("there is no character {code}")))
}

// As in PostgreSQL, a change of case maps each character to exactly one.

pub(super) fn lower(s: &str) -> String {
    if s.is_ascii() { s.to_ascii_lowercase() } else { s.chars().map(lower_char).collect() }
}

pub(super) fn lower_char(c: char) -> char {
    c.to_lowercase().next().unwrap_or(c)
}

pub(super) fn upper_char(c: char) -> char {
    let mut upper = c.to_uppercase();
    match c {
        // The standard library spells the capital of a Greek vowel with an iota below it as two characters.
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => char::from_u32(c as u32 + 8),
        'ᾳ' | 'ῃ' | 'ῳ' => char::from_u32(c as u32 + 9),
        _ => upper.next().filter(|_| upper.next().is_none()),
    }
    .unwrap_or(c)
}

/// Other numerals, such as `²`, are neither.
pub(super) fn is_letter_or_digit(c: char) -> bool {
    c.is_alphabetic() || c.is_numeric() && regex_syntax::is_word_character(c)
}

fn initcap(s: &str) -> String {
    let before = std::iter::once(' ').chain(s.chars());
    s.chars()
        .zip(before)
        .map(|(c, before)| if is_letter_or_digit(before) { lower_char(c) } else { upper_char(c) })
        .collect()
}

fn translate(s: &str, from: &str, to: &str) -> String {
    s.chars()
        .inspect(|_| freshet_limits::interruption_point())
        .filter_map(|c| from.chars().position(|other| other == c).map_or(Some(c), |at| to.chars().nth(at)))
        .collect()
}

fn replace(s: &str, from: &str, to: &str) -> Result<String> {
    if from.is_empty() {
        return Ok(s.to_owned());
    }
    if to.len() > from.len() {
        check_growth(s.matches(from).count() * (to.len() - from.len()))?;
    }
    Ok(s.replace(from, to))
}

fn repeat(s: &str, times: i32) -> Result<String> {
    let times = times.max(0) as usize;
    check_growth(s.len() * times)?;
    Ok(s.repeat(times))
}

fn padding(s: &str, width: i32, fill: &str) -> Result<String> {
    let missing = (i64::from(width) - length(s)).max(0) as usize;
    check_growth(missing)?;
    Ok(fill.chars().cycle().take(missing).collect())
}
