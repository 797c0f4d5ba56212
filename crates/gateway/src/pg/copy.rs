//! `COPY`'s two formats of text. What comes in is respelled as the CSV that any batch may be sent in.

use freshet_sql::CopyFormat;

use super::refusal;
use crate::Result;

pub fn line(format: &CopyFormat, fields: impl Iterator<Item = Option<Vec<u8>>>) -> Vec<u8> {
    let mut out = Vec::new();
    for (at, field) in fields.enumerate() {
        out.extend((at > 0).then_some(format.delimiter));
        match field {
            None => out.extend(format.null.bytes()),
            Some(text) if format.csv => {
                let is_special = |byte: &u8| b"\"\r\n".contains(byte) || *byte == format.delimiter;
                let is_plain = text != format.null.as_bytes() && text != b"\\." && !text.iter().any(is_special);
                if is_plain { out.extend(text) } else { write_quoted(&text, &mut out) }
            }
            Some(text) => text.into_iter().for_each(|byte| match ESCAPES.iter().find(|(_, meant)| *meant == byte) {
                Some((letter, _)) => out.extend([b'\\', *letter]),
                None if byte == b'\\' || byte == format.delimiter => out.extend([b'\\', byte]),
                None => out.push(byte),
            }),
        }
    }
    out.push(b'\n');
    out
}

/// The letter after a backslash, and the byte that it means.
const ESCAPES: [(u8, u8); 6] = [(b'b', 8), (b't', 9), (b'n', 10), (b'v', 11), (b'f', 12), (b'r', 13)];

fn write_quoted(text: &[u8], out: &mut Vec<u8>) {
    out.push(b'"');
    text.iter().for_each(|byte| out.extend(std::iter::repeat_n(*byte, 1 + usize::from(*byte == b'"'))));
    out.push(b'"');
}

/// CSV with these columns as its header, and every value quoted.
pub fn to_csv(format: &CopyFormat, columns: &[String], mut rest: &[u8]) -> Result<Vec<u8>> {
    let (mut csv, mut field) = (Vec::with_capacity(rest.len() * 3 / 2), Vec::new());
    for name in columns {
        write_quoted(name.as_bytes(), &mut csv);
        csv.push(b',');
    }
    csv.pop();
    csv.push(b'\n');
    let is_end = |rest: &[u8]| matches!(rest, [] | [b'\\', b'.'] | [b'\\', b'.', b'\r' | b'\n', ..]);
    let mut number = u64::from(!format.header);
    while !is_end(rest) {
        let (start, mut fields, mut ends_row) = (csv.len(), 0, false);
        while !ends_row {
            let before = rest;
            field.clear();
            if !read_field(format, &mut rest, &mut field) {
                return Err(refusal("22P04", format!("row {number} has a quote that is not closed")));
            }
            if before[..before.len() - rest.len()] != *format.null.as_bytes() {
                write_quoted(&field, &mut csv);
            }
            ends_row = rest.first() != Some(&format.delimiter);
            rest = rest.strip_prefix(b"\r\n").or(rest.get(1..)).unwrap_or_default();
            csv.push(if ends_row { b'\n' } else { b',' });
            fields += 1;
        }
        if number == 0 {
            csv.truncate(start);
        } else if fields != columns.len() {
            return Err(refusal("22P04", format!("row {number} has {fields} fields for {} columns", columns.len())));
        }
        number += 1;
    }
    Ok(csv)
}

/// Reads up to a delimiter or the end of a line. False if the input ends inside quotes.
fn read_field(format: &CopyFormat, rest: &mut &[u8], field: &mut Vec<u8>) -> bool {
    let mut in_quotes = false;
    while let [byte, after @ ..] = *rest {
        if !in_quotes && (*byte == format.delimiter || b"\r\n".contains(byte)) {
            break;
        }
        *rest = after;
        match (byte, after) {
            (b'"', [b'"', after @ ..]) if in_quotes => {
                field.push(b'"');
                *rest = after;
            }
            (b'"', _) if format.csv => in_quotes = !in_quotes,
            (b'\\', [_, ..]) if !format.csv => field.push(unescape(rest)),
            _ => field.push(*byte),
        }
    }
    !in_quotes
}

/// Reads what follows a backslash: a letter, up to three octal digits, or `x` and up to two hexadecimal ones.
fn unescape(rest: &mut &[u8]) -> u8 {
    let (radix, skipped, most) = if rest[0] == b'x' { (16, 1, 2) } else { (8, 0, 3) };
    let digits = rest[skipped..].iter().take(most).map_while(|digit| char::from(*digit).to_digit(radix));
    let (len, byte) = match digits.fold((0, 0), |(len, number), digit| (len + 1, number * radix + digit)) {
        (0, _) => (1, ESCAPES.iter().find(|(letter, _)| *letter == rest[0]).map_or(rest[0], |(_, meant)| *meant)),
        (len, number) => (skipped + len, number as u8),
    };
    *rest = &rest[len..];
    byte
}
