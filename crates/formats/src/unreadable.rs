//! Names the cause when a file was saved in a way that is not read, since a parser's own error would point elsewhere.

use crate::{Format, RowError};

/// Refuses a compression, an encoding or a kind of file that is not read. `head` is the file, or at least its first
/// 512 bytes. Text in UTF-8 always passes, whichever signature its first letters spell.
pub fn check_head(format: Format, head: &[u8]) -> Result<(), RowError> {
    let head = &head[..head.len().min(8192)];
    let is_text = !head.contains(&0) && str::from_utf8(head).err().is_none_or(|error| error.error_len().is_none());
    let reason = match (encoding_rs::Encoding::for_bom(head), infer::get(head)) {
        _ if is_text => return Ok(()),
        (Some((encoding, _)), _) if encoding != encoding_rs::UTF_8 => {
            format!("the text is in {}; save it as UTF-8", encoding.name())
        }
        _ if head.starts_with(b"PAR1") && format == Format::Parquet => return Ok(()),
        _ if head.starts_with(b"PAR1") => "it is a Parquet file; give that as its format".to_owned(),
        _ if head.starts_with(b"ARROW1") => "it is an Arrow file (Feather); write an Arrow stream instead".to_owned(),
        (None, Some(kind)) if kind.matcher_type() == infer::MatcherType::Archive => {
            format!("it is packed as {} (.{}); unpack it first", kind.mime_type(), kind.extension())
        }
        (None, Some(kind)) if kind.matcher_type() == infer::MatcherType::Doc => {
            format!("it is an office document (.{}); save it as CSV", kind.extension())
        }
        _ if matches!(format, Format::Csv | Format::Ndjson | Format::Json)
            && head.iter().take(2).any(|byte| *byte == 0) =>
        {
            "it has zero bytes, as UTF-16 and UTF-32 do; save it as UTF-8".to_owned()
        }
        _ => return Ok(()),
    };
    Err(RowError::batch(reason))
}

/// Replaces the error about a CSV text's header, if its first line has another separator than the one that was `used`.
/// Otherwise that line may be a title or a row.
pub(crate) fn blame_separator(text: &[u8], used: u8, error: RowError) -> RowError {
    let mut first_line = text.iter().take_while(|byte| !b"\r\n".contains(byte));
    let separator = match first_line.find(|byte| b";\t|".contains(byte) && **byte != used) {
        Some(b';') => "semicolons",
        Some(b'\t') => "tabs",
        Some(_) => "vertical bars",
        None => return RowError::batch(format!("{error}; the first line must be the header")),
    };
    RowError::batch(format!(
        "the header has {separator}, but must have only commas, only semicolons or only tabs between its names; save it so, or use COPY with a DELIMITER"
    ))
}
