//! Reads CSV with a header, as in RFC 4180. An empty field is NULL, but a quoted empty field is an empty string.
//! General CSV libraries don't report that difference, which is why this reader is our own.

use std::borrow::Cow;

use crate::RowError;
use crate::names::Likeness;
use crate::target::Target;
use crate::unreadable::blame_separator;

/// The most fields that a header may have. It is far more than a table can have columns.
const FIELDS_MAX: usize = 1 << 16;

pub(crate) fn read(body: &[u8], target: &mut Target) -> Result<(), RowError> {
    let blank = &body[..body.len() - body.trim_ascii_start().len()];
    if blank.len() == body.len() {
        return Ok(());
    }
    // Blank lines before the header are skipped. The spaces that begin it may belong to a name, unless a quote follows.
    let line_start = blank.iter().rposition(|byte| b"\r\n".contains(byte)).map_or(0, |end| end + 1);
    let mut row_ends = CsvRowEnds::default();
    row_ends.find(body);
    let skips_spaces = body[blank.len()] == b'"' && row_ends.separator() != b'\t';
    let mut reader = Reader {
        rest: &body[if skips_spaces { blank.len() } else { line_start }..],
        line_breaks: CsvLineBreaks::default(),
        separator: row_ends.separator(),
    };
    let blame = |error| blame_separator(&body[blank.len()..], row_ends.separator(), error);
    let names = reader.header().map_err(|reason| blame(RowError::batch(format!("in the header: {reason}"))))?;
    // Spaces around a name are ignored, unless a column's name has them.
    let is_exact = |name: &str| target.names.find(name).is_some_and(|found| found.likeness == Likeness::Exact);
    let is_spaced = names.len() > 1 && names[1..].iter().all(|name| name.starts_with(' ') && !is_exact(name));
    let names = Vec::from_iter(names.iter().map(|name| if is_exact(name) { name } else { name.trim() }));
    let columns =
        target.columns(names.into_iter()).map_err(|error| if error.column.is_none() { blame(error) } else { error })?;
    if is_spaced {
        target.notice("the header has a space after each comma; in a row, such a space was stored as part of a text");
    }
    while !reader.rest.is_empty() {
        // With one column, a blank line is a row with a NULL. With more columns it can't be a row, and is skipped.
        if columns.len() > 1 && reader.rest[0] <= reader.separator.max(b' ') {
            if reader.blank_line() {
                continue;
            }
            if reader.after_line_of(&[reader.separator]).is_some() {
                target.notice("some rows have nothing but separators, and were stored as rows of NULL");
            }
        }
        for (position, &column) in columns.iter().enumerate() {
            let field = reader.field().map_err(|reason| target.error(0, column, reason))?;
            if let (Some(column), Some(text)) = (column, &field.text) {
                target.set(column, text)?;
            }
            match (field.ends_row, columns.get(position + 1)) {
                (true, Some(&missing)) => {
                    return Err(target.error(0, missing, "the row has fewer fields than the header"));
                }
                (false, None) => return Err(target.error(0, None, "the row has more fields than the header")),
                _ => {}
            }
        }
        target.end_row()?;
    }
    Ok(())
}

/// Finds where the rows of a CSV text end, as this module reads them, so that a long text can be cut into batches.
#[derive(Clone, Copy, Default)]
pub struct CsvRowEnds {
    place: Place,
    /// Which of the [`SEPARATORS`] the header has, outside its quotes and before its last name.
    seen: [bool; 3],
    /// Those since the last name.
    trailing: [bool; 3],
    is_past_header: bool,
}

const SEPARATORS: [u8; 3] = *b",;\t";

#[derive(Clone, Copy, Default, PartialEq)]
enum Place {
    /// Only white space has come so far.
    #[default]
    BeforeHeader,
    FieldStart,
    /// In a field that did not begin with a quote. A quote is an ordinary character there.
    Bare,
    Quoted,
    /// After a quote in a quoted field. It closes the field, unless a second one follows.
    AfterQuote,
}

impl CsvRowEnds {
    /// A semicolon or a tab if the header has that and no other. Otherwise it is the comma.
    pub fn separator(&self) -> u8 {
        match self.seen {
            [false, true, false] => b';',
            [false, false, true] => b'\t',
            _ => b',',
        }
    }

    pub fn has_several_columns(&self) -> bool {
        self.seen[0] || self.separator() != b','
    }

    pub fn is_in_quotes(&self) -> bool {
        self.place == Place::Quoted
    }

    /// Takes the next bytes, up to the first CR or LF that ends a row, and gives the position of that.
    pub fn find(&mut self, bytes: &[u8]) -> Option<usize> {
        use Place::*;
        let separator = self.separator();
        for (position, byte) in bytes.iter().enumerate() {
            self.place = match (self.place, byte) {
                (BeforeHeader, _) if byte.is_ascii_whitespace() => BeforeHeader,
                (Quoted, b'"') => AfterQuote,
                (Quoted, _) => Quoted,
                (_, b'\r' | b'\n') => {
                    (self.place, self.is_past_header) = (FieldStart, true);
                    return Some(position);
                }
                _ if if self.is_past_header { *byte == separator } else { self.note(*byte) } => FieldStart,
                (BeforeHeader | FieldStart | AfterQuote, b'"') => Quoted,
                _ => Bare,
            };
        }
        None
    }

    /// Takes a byte of the header that is outside quotes, and tells whether it may end a name.
    fn note(&mut self, byte: u8) -> bool {
        match SEPARATORS.iter().position(|it| *it == byte) {
            Some(0) => self.seen[0] = true,
            Some(at) if !self.seen[0] => self.trailing[at] = true,
            _ => {
                if byte != b' ' {
                    self.seen = std::array::from_fn(|at| self.seen[at] || self.trailing[at]);
                }
                return false;
            }
        }
        true
    }
}

/// Makes sure that the rows of a text do not end in a bare CR here and in LF there. Such a CR is part of a value, and
/// would make two rows of one.
#[derive(Default)]
pub struct CsvLineBreaks {
    are_returns: Option<bool>,
}

impl CsvLineBreaks {
    /// Takes the two bytes that follow a row. A CR at the end of the text or before another says nothing.
    #[inline]
    pub fn check(&mut self, following: &[u8]) -> Result<(), &'static str> {
        let is_return = match following {
            [b'\n', ..] | [b'\r', b'\n', ..] => false,
            [b'\r', next, ..] if *next != b'\r' => true,
            _ => return Ok(()),
        };
        if *self.are_returns.get_or_insert(is_return) == is_return {
            return Ok(());
        }
        Err("some rows end in a carriage return and others in a line feed; quote the values that have either")
    }
}

struct Reader<'a> {
    rest: &'a [u8],
    line_breaks: CsvLineBreaks,
    separator: u8,
}

struct Field<'a> {
    text: Option<Cow<'a, str>>,
    ends_row: bool,
}

impl<'a> Reader<'a> {
    fn header(&mut self) -> Result<Vec<Cow<'a, str>>, &'static str> {
        let mut names = Vec::new();
        while names.len() < FIELDS_MAX {
            let Field { text, ends_row } = self.field()?;
            names.push(text.unwrap_or_default());
            if ends_row {
                return Ok(names);
            }
        }
        Err("there are too many fields")
    }

    #[inline]
    fn line_break(&mut self) -> bool {
        let ([b'\r', b'\n', rest @ ..] | [b'\n' | b'\r', rest @ ..]) = self.rest else { return false };
        self.rest = rest;
        true
    }

    /// Skips the next line if it has nothing but spaces.
    #[inline]
    fn blank_line(&mut self) -> bool {
        let Some(rest) = self.after_line_of(if self.separator == b'\t' { b" " } else { b" \t" }) else { return false };
        self.rest = rest;
        self.line_break();
        true
    }

    /// The text from the end of the next line on, if that line has only these bytes.
    #[inline]
    fn after_line_of(&self, bytes: &[u8]) -> Option<&'a [u8]> {
        let rest = &self.rest[self.rest.iter().take_while(|byte| bytes.contains(byte)).count()..];
        matches!(rest, [] | [b'\r' | b'\n', ..]).then_some(rest)
    }

    /// Reads a field, and the separator or line break that ends it.
    #[inline]
    fn field(&mut self) -> Result<Field<'a>, &'static str> {
        let text = if self.rest.starts_with(b"\"") { Some(self.quoted()?) } else { self.bare()?.map(Cow::Borrowed) };
        if let Some(rest) = self.rest.strip_prefix(&[self.separator]) {
            self.rest = rest;
            return Ok(Field { text, ends_row: false });
        }
        // The last line break splits no row, and an editor or `echo` may have added it.
        if !matches!(self.rest, b"\n" | b"\r\n") {
            self.line_breaks.check(self.rest)?;
        }
        if self.line_break() || self.rest.is_empty() {
            Ok(Field { text, ends_row: true })
        } else {
            Err("there is text after the closing quote")
        }
    }

    #[inline]
    fn bare(&mut self) -> Result<Option<&'a str>, &'static str> {
        let end = memchr::memchr3(self.separator, b'\n', b'\r', self.rest).unwrap_or(self.rest.len());
        let (bytes, rest) = self.rest.split_at(end);
        self.rest = rest;
        (end > 0).then(|| utf8(bytes)).transpose()
    }

    fn quoted(&mut self) -> Result<Cow<'a, str>, &'static str> {
        let inside = &self.rest[1..];
        let mut end = 0;
        loop {
            end += memchr::memchr(b'"', &inside[end..]).ok_or("the quote is never closed")?;
            if inside.get(end + 1) != Some(&b'"') {
                break;
            }
            end += 2;
        }
        self.rest = &inside[end + 1..];
        let text = utf8(&inside[..end])?;
        Ok(if text.contains('"') { text.replace("\"\"", "\"").into() } else { text.into() })
    }
}

#[inline]
fn utf8(bytes: &[u8]) -> Result<&str, &'static str> {
    str::from_utf8(bytes).map_err(|_| "the text is not UTF-8")
}
