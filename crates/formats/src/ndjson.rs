//! Reads one JSON object from each line. A value is parsed from its text, so `12.5` and `"12.5"` mean the same. There
//! are three exceptions: a JSON column takes the value as it is, an array column takes a JSON array, and a timestamp
//! column takes a number as a count since 1970.
//!
//! Producers write every row in the same way. So the bytes between one value and the next, which we call a *lead*, are
//! nearly always the same as in the previous row. Comparing them with that row's lead then replaces parsing the comma,
//! the spaces and the key, and looking the key up. Only flat objects are scanned here. Escapes and nested values are
//! left to `serde_json`. Journal page 0071 has the measurements.
//!
//! A field such as `deviceId` gives way to one with the exact name, which may come later in the row and hardly ever does.
//! So it is read at once. Only after a row has failed in that way, which is then read again, do such fields wait.

use std::borrow::Cow;

use serde::de::{DeserializeOwned, IgnoredAny};

use crate::RowError;
use crate::names::{FieldNames, Likeness, Match, NESTED_LEVELS};
use crate::target::Target;

/// Leads are remembered for this many fields of a row. The keys of later fields are parsed and looked up each time.
const LEADS_MAX: usize = 2048;

/// The most fields of one row that may wait for its end. It is far more than a table can have columns.
const WAITING_MAX: usize = 1 << 16;

/// The text that preceded a value in an earlier row, and the column whose name is most like its key.
#[derive(Clone, Copy)]
struct Lead<'a> {
    text: &'a str,
    found: Option<Match>,
}

impl<'a> Lead<'a> {
    /// The key as it is written, with any escapes.
    fn key(&self) -> &'a str {
        let quoted = self.text.split_once('"').and_then(|(_, rest)| rest.rsplit_once('"'));
        quoted.map_or("", |(key, _)| key)
    }
}

/// A field whose fate depends on the row's other fields: its name is not exact, or it is an object and no column.
struct Waiting<'a> {
    lead: Lead<'a>,
    /// The line from the field's value on.
    rest: &'a str,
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
    let mut start = 0;
    let line = |end| text[std::mem::replace(&mut start, end + 1)..end].trim_ascii();
    let lines = memchr::memchr_iter(b'\n', body).chain([body.len()]).map(line);
    read_rows(lines.filter(|line| !line.is_empty()).map(Ok), target)
}

/// Reads objects, and arrays of them, wherever their lines end.
pub(crate) fn read_documents(body: &[u8], target: &mut Target) -> Result<(), RowError> {
    let text = simdutf8::basic::from_utf8(body).map_err(|_| RowError::batch("the text is not UTF-8"))?;
    let (mut rest, mut is_in_array) = (Scanner { rest: text }, false);
    let mut next = || {
        if is_in_array && !rest.eat(',') {
            is_in_array = false;
            rest.eat(']').then_some(()).ok_or("a row of the array is followed by neither a comma nor its end")?;
        }
        while !is_in_array && rest.eat('[') {
            is_in_array = !rest.eat(']');
        }
        let mut values = serde_json::Deserializer::from_str(rest.rest).into_iter::<IgnoredAny>();
        match values.next() {
            None if !is_in_array => return Ok(None),
            Some(Ok(_)) => {}
            _ => return Err("it is not valid JSON"),
        }
        let row;
        (row, rest.rest) = rest.rest.split_at(values.byte_offset());
        Ok(Some(row.trim_ascii()))
    };
    read_rows(std::iter::from_fn(|| next().transpose()), target)
}

#[inline]
fn read_rows<'a>(
    rows: impl Iterator<Item = Result<&'a str, &'static str>>,
    target: &mut Target,
) -> Result<(), RowError> {
    let (mut leads, mut waiting, mut is_eager) = (Vec::new(), Vec::new(), true);
    for row in rows {
        let row = row.map_err(|reason| target.error(0, None, reason))?;
        while let Err(error) = read_row(Scanner { rest: row }, is_eager, &mut leads, &mut waiting, target) {
            if !std::mem::take(&mut is_eager) {
                return Err(error);
            }
            waiting.clear();
            target.restart_row();
        }
        target.end_row()?;
    }
    Ok(())
}

fn read_row<'a>(
    mut scanner: Scanner<'a>,
    is_eager: bool,
    leads: &mut Vec<Lead<'a>>,
    waiting: &mut Vec<Waiting<'a>>,
    target: &mut Target,
) -> Result<(), RowError> {
    let (mut fields, mut names_a_column) = (0, false);
    for position in 0.. {
        let unremembered;
        let lead = if let Some(lead) = leads.get(position)
            && let Some(rest) = scanner.rest.strip_prefix(lead.text)
        {
            scanner.rest = rest;
            lead
        } else {
            let before = scanner.rest;
            let Some(key) = scanner.key(position == 0).map_err(|reason| target.error(0, None, reason))? else { break };
            unremembered = Lead { text: &before[..before.len() - scanner.rest.len()], found: target.names.find(&key) };
            if unremembered.found.is_none() {
                target.note_ignored(&key);
            }
            match leads.get_mut(position) {
                Some(old) => *old = unremembered,
                None if position < LEADS_MAX => leads.push(unremembered),
                None => {}
            }
            &unremembered
        };
        fields += 1;
        names_a_column |= lead.found.is_some();
        match lead.found {
            Some(found) if found.likeness == Likeness::Exact || is_eager && found.is_plain() => {
                read_value(&mut scanner, found.column, target)?;
                continue;
            }
            // To judge it, we must know which of the other fields are exact.
            Some(found) if is_eager && !found.is_faint() => {
                return Err(target.error(0, Some(found.column), "its field could be for another column"));
            }
            _ => {}
        }
        let rest = scanner.rest.trim_ascii_start();
        scanner.value().map_err(|reason| target.error(0, None, reason))?;
        if lead.found.is_some() || rest.starts_with('{') {
            if waiting.len() == WAITING_MAX {
                return Err(target.error(0, None, "there are too many fields"));
            }
            waiting.push(Waiting { lead: *lead, rest });
        }
    }
    if !waiting.is_empty() {
        settle(waiting, target)?;
    }
    if fields > 0 && !names_a_column {
        return Err(target.error(0, None, target.names.none_is_a_column(leads[0].key())));
    }
    Ok(())
}

#[inline(always)]
fn read_value(scanner: &mut Scanner, column: usize, target: &mut Target) -> Result<(), RowError> {
    if let Some((value, length)) = short_integer(scanner.rest.as_bytes())
        && target.set_integer(column, value)
    {
        scanner.take(length);
        return Ok(());
    }
    let start = scanner.rest.trim_ascii_start();
    match scanner.value().map_err(|reason| target.error(0, Some(column), reason))? {
        Some(_) if target.reads_as_json(column, start.as_bytes()[0]) => {
            target.set_json(column, &start[..start.len() - scanner.rest.len()])
        }
        Some(text) => target.set(column, &text),
        None => target.set_null(column),
    }
}

/// Reads or refuses the fields that have waited for the end of their row.
#[inline(never)]
fn settle(waiting: &mut Vec<Waiting>, target: &mut Target) -> Result<(), RowError> {
    waiting.sort_by_key(|field| field.lead.found.map_or(u8::MAX, |found| found.likeness as u8));
    let mut lacks_a_field = None;
    for Waiting { lead, rest } in waiting.drain(..) {
        if let Some(found) = lead.found {
            if found.is_faint() && target.default(found.column).is_some() {
                continue;
            }
            let decided = target.names.decide(|| lead.key(), found, |column| target.field_of(column));
            if decided.map_err(|error| target.in_row(error))? {
                target.note_field(found.column, found.likeness);
                read_value(&mut Scanner { rest }, found.column, target)?;
            }
        } else if *lacks_a_field.get_or_insert_with(|| target.lacks_a_field()) {
            let has_field = |column| target.is_supplied(column);
            check_nested_json(&target.names, lead.key(), rest, &has_field).map_err(|error| target.in_row(error))?;
        }
    }
    Ok(())
}

/// Applies [`FieldNames::check_nested`] to the fields of the JSON value at the start of `json`, if that is an object.
pub fn check_nested_json(
    names: &FieldNames,
    outer: &str,
    json: &str,
    has_field: &dyn Fn(usize) -> bool,
) -> Result<(), RowError> {
    fn visit(
        mut scanner: Scanner,
        levels: usize,
        check: &dyn Fn(&str) -> Result<(), RowError>,
    ) -> Result<(), RowError> {
        let mut is_first = true;
        while let Ok(Some(key)) = scanner.key(std::mem::take(&mut is_first)) {
            if levels > 1 {
                visit(Scanner { rest: scanner.rest }, levels - 1, check)?;
            }
            if let Ok(Some(_)) = scanner.value() {
                check(&key)?;
            }
        }
        Ok(())
    }
    visit(Scanner { rest: json }, NESTED_LEVELS, &|inner| names.check_nested(outer, inner, has_field))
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
            return Err(match self.rest.starts_with('[') {
                true => {
                    "a line must be a JSON object, not an array; `jq -c '.[]'` puts an array's items on lines of their own"
                }
                false => "a line must be a JSON object; if this is CSV, give that as its format",
            });
        }
        if is_first && self.rest.is_empty() {
            return Err("a line must be a whole JSON object; `jq -c .` puts each object on one line");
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
    #[inline(always)]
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
            [b'N', b'a', b'N', ..] | [b'I', b'n', b'f', ..] | [b'-', b'I', b'n', b'f', ..] => {
                return Err("invalid JSON: NaN and Infinity must be in quotes");
            }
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
