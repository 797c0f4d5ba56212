//! Reads one JSON object from each line. A value is parsed from its text, so `12.5` and `"12.5"` mean the same. There
//! are three exceptions: a JSON column takes the value as it is, an array column takes a JSON array, and a timestamp
//! column takes a number as milliseconds.
//!
//! Producers write every row in the same way. So the bytes between one value and the next, which we call a *lead*, are
//! nearly always the same as in the previous row. Comparing them with that row's lead then replaces parsing the comma,
//! the spaces and the key, and looking the key up. Only flat objects are scanned here. Escapes and nested values are
//! left to `serde_json`. Journal page 0071 has the measurements.

use std::borrow::Cow;

use serde::de::{DeserializeOwned, IgnoredAny};

use crate::RowError;
use crate::target::Target;

/// Leads are remembered for this many fields of a row. The keys of later fields are parsed and looked up each time.
const LEADS_MAX: usize = 2048;

/// The text that preceded a value in an earlier row, and the column that its key names.
struct Lead<'a> {
    text: &'a str,
    column: Option<usize>,
}

pub(crate) fn read(body: &[u8], target: &mut Target) -> Result<(), RowError> {
    let text = match simdutf8::compat::from_utf8(body) {
        Ok(text) => text,
        Err(error) => {
            // Read the lines before the invalid byte first, so that the error has the right row number.
            read(&body[..memchr::memrchr(b'\n', &body[..error.valid_up_to()]).unwrap_or(0)], target)?;
            return Err(target.error(0, None, "the text is not UTF-8"));
        }
    };
    let (mut leads, mut start) = (Vec::new(), 0);
    for end in memchr::memchr_iter(b'\n', body).chain([body.len()]) {
        let line = text[start..end].trim_ascii();
        start = end + 1;
        if !line.is_empty() {
            read_row(Scanner { rest: line }, &mut leads, target)?;
            target.end_row()?;
        }
    }
    Ok(())
}

fn read_row<'a>(mut scanner: Scanner<'a>, leads: &mut Vec<Lead<'a>>, target: &mut Target) -> Result<(), RowError> {
    let (mut fields, mut names_a_column) = (0, false);
    for position in 0.. {
        let column = if let Some(lead) = leads.get(position)
            && let Some(rest) = scanner.rest.strip_prefix(lead.text)
        {
            scanner.rest = rest;
            lead.column
        } else {
            let before = scanner.rest;
            let Some(key) = scanner.key(position == 0).map_err(|reason| target.error(0, None, reason))? else { break };
            let lead = Lead { text: &before[..before.len() - scanner.rest.len()], column: target.column(&key) };
            let column = lead.column;
            match leads.get_mut(position) {
                Some(old) => *old = lead,
                None if position < LEADS_MAX => leads.push(lead),
                None => {}
            }
            column
        };
        fields += 1;
        names_a_column |= column.is_some();
        if let Some(column) = column
            && let Some((value, length)) = short_integer(scanner.rest.as_bytes())
            && target.set_integer(column, value)
        {
            scanner.take(length);
            continue;
        }
        let start = scanner.rest.trim_ascii_start();
        let value = scanner.value().map_err(|reason| target.error(0, column, reason))?;
        if let (Some(column), Some(text)) = (column, value) {
            if target.reads_as_json(column, start.as_bytes()[0]) {
                target.set_json(column, &start[..start.len() - scanner.rest.len()])?;
            } else {
                target.set(column, &text)?;
            }
        }
    }
    if fields > 0 && !names_a_column {
        let first = leads[0].text.trim_matches(['{', ':', ' ', '\t']);
        return Err(target.unknown_fields(first.trim_matches('"')));
    }
    Ok(())
}

/// The part of a line that has not been read yet.
struct Scanner<'a> {
    rest: &'a str,
}

type Scanned<T> = Result<T, &'static str>;

impl<'a> Scanner<'a> {
    /// If `symbol` comes next, skips it and the spaces around it, and returns `true`.
    #[inline]
    fn eat(&mut self, symbol: char) -> bool {
        let Some(rest) = self.rest.trim_ascii_start().strip_prefix(symbol) else { return false };
        self.rest = rest.trim_ascii_start();
        true
    }

    #[inline]
    fn take(&mut self, length: usize) -> &'a str {
        let taken;
        (taken, self.rest) = self.rest.split_at(length);
        taken
    }

    /// Reads the next field's key and its colon. Returns `None` at the end of the object.
    #[inline]
    fn key(&mut self, is_first: bool) -> Scanned<Option<Cow<'a, str>>> {
        if is_first && !self.eat('{') {
            return Err("a line must be a JSON object");
        }
        if self.eat('}') {
            return if self.rest.is_empty() { Ok(None) } else { Err("there is text after the object") };
        }
        if !(is_first || self.eat(',')) || !self.rest.starts_with('"') {
            return Err("invalid JSON: expected another field, or the end of the object");
        }
        let key = self.string()?;
        if self.eat(':') { Ok(Some(key)) } else { Err("invalid JSON: expected a colon") }
    }

    /// Reads a value as text, or as `None` if it is `null`. For an array or an object, the text is its JSON.
    #[inline]
    fn value(&mut self) -> Scanned<Option<Cow<'a, str>>> {
        self.rest = self.rest.trim_ascii_start();
        let length = match self.rest.as_bytes() {
            [b'"', ..] => return self.string().map(Some),
            [b'n', b'u', b'l', b'l', ..] => {
                self.take(4);
                return Ok(None);
            }
            [b't', b'r', b'u', b'e', ..] => 4,
            [b'f', b'a', b'l', b's', b'e', ..] => 5,
            [b'[' | b'{', ..] => self.parse::<IgnoredAny>()?.1,
            bytes => number_length(bytes).ok_or("invalid JSON: expected a value")?,
        };
        Ok(Some(self.take(length).into()))
    }

    #[inline]
    fn string(&mut self) -> Scanned<Cow<'a, str>> {
        let inside = &self.rest.as_bytes()[1..];
        match memchr::memchr2(b'"', b'\\', inside) {
            Some(length) if inside[length] == b'"' => Ok(self.take(length + 2)[1..=length].into()),
            _ => {
                let (text, length) = self.parse::<String>()?;
                self.take(length);
                Ok(text.into())
            }
        }
    }

    /// The next value and its length.
    #[cold]
    fn parse<T: DeserializeOwned>(&self) -> Scanned<(T, usize)> {
        let mut values = serde_json::Deserializer::from_str(self.rest).into_iter();
        let value = values.next().and_then(Result::ok).ok_or("invalid JSON: the value is malformed or cut short")?;
        Ok((value, values.byte_offset()))
    }
}

/// Parses an integer of up to seven digits at the start of the bytes, and returns its value and its length. All digits
/// are handled at once in one 64-bit word, because a loop over them would mispredict its last iteration.
#[inline]
fn short_integer(bytes: &[u8]) -> Option<(i32, usize)> {
    const EACH: u64 = u64::from_le_bytes([1; 8]);
    let word = u64::from_le_bytes(*bytes.first_chunk()?) ^ (EACH * u64::from(b'0'));
    let above_nine = (word | word.wrapping_add(EACH * 6)) & (EACH * 0xf0);
    let length = above_nine.trailing_zeros() as usize / 8;
    if !(1..8).contains(&length) || matches!(bytes[length], b'.' | b'e' | b'E') {
        return None;
    }
    let digits = word << (64 - 8 * length);
    let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    Some((fours as u32 as i32 * 10_000 + (fours >> 32) as i32, length))
}

#[inline]
fn number_length(bytes: &[u8]) -> Option<usize> {
    let digits = |from: usize| {
        Some(from + bytes[from..].iter().take_while(|byte| byte.is_ascii_digit()).count()).filter(|end| *end > from)
    };
    let mut end = digits(usize::from(bytes.starts_with(b"-")))?;
    if let [b'.', ..] = bytes[end..] {
        end = digits(end + 1)?;
    }
    match bytes[end..] {
        [b'e' | b'E', b'+' | b'-', ..] => digits(end + 2),
        [b'e' | b'E', ..] => digits(end + 1),
        _ => Some(end),
    }
}
