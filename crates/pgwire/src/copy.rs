//! The formats of `COPY`. Incoming data is converted to CSV, which the ordinary ingest path then decodes.

use bytes::Buf;
use freshet_gateway::Result;
use freshet_plan::{Column, Element, Type};
use freshet_scalar::{Zone, parse_in, print};
use freshet_sql::CopyFormat;

use super::{refusal, values};

/// The binary format begins with a signature, no flags, and an extension of no bytes.
pub const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
/// The binary format ends with -1 in place of the next row's number of fields.
pub const BINARY_TRAILER: &[u8] = &[0xff, 0xff];

/// One row of `COPY`'s text or CSV output. A field is `None` for NULL.
pub fn line(format: &CopyFormat, fields: impl Iterator<Item = Option<Vec<u8>>>) -> Vec<u8> {
    let mut out = Vec::new();
    for (at, field) in fields.enumerate() {
        if at > 0 {
            out.push(format.delimiter);
        }
        match field {
            None => out.extend(format.null.bytes()),
            Some(text) if format.csv => {
                let is_special = |byte: &u8| b"\"\r\n".contains(byte) || *byte == format.delimiter;
                let is_plain = text != format.null.as_bytes() && text != b"\\." && !text.iter().any(is_special);
                if is_plain { out.extend(text) } else { write_quoted(&text, &mut out) }
            }
            Some(text) => {
                for byte in text {
                    match ESCAPES.iter().find(|(_, meant)| *meant == byte) {
                        Some((letter, _)) => out.extend([b'\\', *letter]),
                        None if byte == b'\\' || byte == format.delimiter => out.extend([b'\\', byte]),
                        None => out.push(byte),
                    }
                }
            }
        }
    }
    out.push(b'\n');
    out
}

/// The letter after a backslash, and the byte that it means.
const ESCAPES: [(u8, u8); 6] = [(b'b', 8), (b't', 9), (b'n', 10), (b'v', 11), (b'f', 12), (b'r', 13)];

fn write_quoted(text: &[u8], out: &mut Vec<u8>) {
    out.push(b'"');
    for &byte in text {
        if byte == b'"' {
            out.push(b'"');
        }
        out.push(byte);
    }
    out.push(b'"');
}

/// Converts the data of a `COPY FROM` to CSV, with these columns as its header and every value quoted. A `timestamptz`
/// without a zone is read in `zone`.
pub fn to_csv(format: &CopyFormat, columns: &[Column], zone: &Zone, mut rest: &[u8]) -> Result<Vec<u8>> {
    let (mut csv, mut field) = (Vec::with_capacity(rest.len() * 3 / 2), Vec::new());
    for column in columns {
        write_quoted(column.name.as_bytes(), &mut csv);
        csv.push(b',');
    }
    csv.pop();
    csv.push(b'\n');
    if format.binary {
        let malformed =
            || refusal("22P04", "the binary data is malformed, or its fields are not of the columns' types");
        return append_binary_rows(columns, rest, &mut csv).map(|()| csv).ok_or_else(malformed);
    }
    // In CSV, `\.` without a line break is a value.
    let is_end = |rest: &[u8]| matches!(rest, [] | [b'\\', b'.', b'\r' | b'\n', ..]) || rest == b"\\." && !format.csv;
    let (mut number, mut first_newline) = (u64::from(!format.header), None);
    while !is_end(rest) {
        let (start, mut fields, mut ends_row) = (csv.len(), 0, false);
        while !ends_row {
            let before = rest;
            field.clear();
            read_field(format, &mut rest, &mut field)
                .map_err(|flaw| refusal("22P04", format!("row {number} has {flaw}")))?;
            if before[..before.len() - rest.len()] != *format.null.as_bytes() {
                let in_utc = columns.get(fields).and_then(|column| in_utc(&field, column.ty, zone));
                write_quoted(in_utc.as_deref().unwrap_or(&field), &mut csv);
            }
            ends_row = rest.first() != Some(&format.delimiter);
            let separator;
            (separator, rest) = rest.split_at(if rest.starts_with(b"\r\n") { 2 } else { rest.len().min(1) });
            // A stray carriage return or newline is part of a value, and must neither be dropped nor make two rows of one.
            if ends_row && !separator.is_empty() && *first_newline.get_or_insert(separator) != separator {
                return Err(refusal(
                    "22P04",
                    format!("row {number} or the one before has a literal carriage return or newline"),
                ));
            }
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
    // A client may add a marker of its own to data that ends with one.
    if rest.split(u8::is_ascii_whitespace).any(|word| !matches!(word, b"" | b"\\.")) {
        return Err(refusal("22P04", format!("row {number} is the end-of-data marker \\., but more data follows")));
    }
    Ok(csv)
}

/// Rewrites a `timestamptz` from the session's zone to UTC, which the CSV decoder assumes. `None` if the text needs no
/// change or is invalid.
fn in_utc(text: &[u8], ty: Type, zone: &Zone) -> Option<Vec<u8>> {
    if !matches!(ty, Type::TimestampTz | Type::Array(Element::TimestampTz)) || zone.is_utc() {
        return None;
    }
    Some(print(&parse_in(str::from_utf8(text).ok()?, ty, zone).ok()?, ty).into_bytes())
}

/// Appends the rows of the binary format as CSV. Returns `None` if they are malformed.
fn append_binary_rows(columns: &[Column], data: &[u8], csv: &mut Vec<u8>) -> Option<()> {
    let mut rest = data.strip_prefix(BINARY_HEADER)?;
    while !rest.is_empty() && rest != BINARY_TRAILER {
        rest.try_get_u16().ok().filter(|width| usize::from(*width) == columns.len())?;
        for column in columns {
            if let Some(bytes) = values::take_field(&mut rest)? {
                write_quoted(print(&values::decode(bytes, column.ty)?, column.ty).as_bytes(), csv);
            }
            csv.push(b',');
        }
        *csv.last_mut()? = b'\n';
    }
    Some(())
}

/// Reads one field, up to a delimiter or the end of a line. The error names what is wrong with it.
fn read_field(format: &CopyFormat, rest: &mut &[u8], field: &mut Vec<u8>) -> Result<(), &'static str> {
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
            (b'\\', []) if !format.csv => return Err("a backslash at the end of the data"),
            (b'\\', [b'.', ..]) if !format.csv => {
                return Err("an end-of-data marker \\. that is not alone on its line");
            }
            (b'\\', _) if !format.csv => field.push(unescape(rest)),
            _ => field.push(*byte),
        }
    }
    if in_quotes { Err("a quote that is not closed") } else { Ok(()) }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_misreads_backslashes() {
        let columns = [Column { name: "a".into(), ty: Type::Text }];
        let convert = |csv, data: &str| {
            let format = CopyFormat { csv, binary: false, header: false, delimiter: b',', null: String::new() };
            to_csv(&format, &columns, &"UTC".parse().unwrap(), data.as_bytes()).ok()
        };
        for unsound in ["x\\", "x\\.\n", "\\.x\n", "x\\.y\n"] {
            assert_eq!(convert(false, unsound), None, "{unsound:?}");
            assert_eq!(convert(true, unsound).unwrap(), format!("\"a\"\n\"{}\"\n", unsound.trim_end()).as_bytes());
        }
        assert_eq!(convert(false, "x\\\\.\n\\.").unwrap(), b"\"a\"\n\"x\\.\"\n");
        assert_eq!(convert(true, "x\n\\.").unwrap(), b"\"a\"\n\"x\"\n\"\\.\"\n");
    }

    #[test]
    fn copy_takes_stray_newline_for_row() {
        let columns = [Column { name: "a".into(), ty: Type::Text }];
        for csv in [false, true] {
            let format = CopyFormat { csv, binary: false, header: false, delimiter: b',', null: String::new() };
            let convert = |data: &str| to_csv(&format, &columns, &"UTC".parse().unwrap(), data.as_bytes()).ok();
            for unsound in ["x\r\ny\nz\r\n", "x\ny\r\nz\n", "x\r\ny\n"] {
                assert_eq!(convert(unsound), None, "{unsound:?}");
            }
            assert_eq!(convert("x\r\ny\r\n\\.\n").unwrap(), b"\"a\"\n\"x\"\n\"y\"\n");
        }
    }

    #[test]
    fn copy_splits_or_skips_rows() {
        let columns = [Column { name: "a".into(), ty: Type::Text }];
        for csv in [false, true] {
            let format = CopyFormat { csv, binary: false, header: false, delimiter: b',', null: String::new() };
            let convert = |data: &str| to_csv(&format, &columns, &"UTC".parse().unwrap(), data.as_bytes()).ok();
            for sound in ["x\ny", "x\r\ny\r\n", "x\ry\r", "x\ny\n\\.\n\n", "x\ny\n\\.\n\\.\n"] {
                assert_eq!(convert(sound).unwrap(), b"\"a\"\n\"x\"\n\"y\"\n");
            }
            for unsound in ["x\ry\nz\n", "x\ny\rz\n", "x\n\\.\ny\n"] {
                assert_eq!(convert(unsound), None, "{unsound:?}");
            }
        }
    }
}
