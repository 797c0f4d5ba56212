//! The formats in which clients write and read rows. It reads NDJSON, CSV, Arrow streams and Parquet, and writes JSON.
//!
//! A batch is decoded whole or not at all. The input is treated as hostile: whatever its bytes are, decoding
//! terminates, and allocates no more than a small multiple of [`DECODED_BYTES_MAX`]. [`FieldNames`] decides which column a
//! field is for.

mod builder;
mod constraints;
mod csv;
mod doubts;
mod epoch;
mod error;
mod finite;
mod ipc;
mod json;
mod names;
mod ndjson;
mod parquet;
mod target;
mod unreadable;

use arrow::array::ArrayRef;
pub use finite::check_finite;
use freshet_plan::Table;
use freshet_protocol::Timestamp;
use freshet_protocol::work::Operation;
pub use freshet_scalar::type_name;

pub use self::constraints::{Violation, complete_rows, default_values, random_uuid};
pub use self::csv::{CsvLineBreaks, CsvRowEnds};
pub use self::epoch::timestamp_of_number;
pub use self::error::RowError;
pub use self::json::{JsonRows, stream_row, write_value};
pub use self::names::FieldNames;
pub use self::ndjson::check_nested_json;
pub use self::parquet::{ParquetExtent, ParquetTypes};
use self::target::Target;
pub use self::unreadable::check_head;

/// The most rows in one *piece* of a decoded batch. Each piece is stored as one slice, which one worker reads.
pub const PIECE_ROWS_MAX: usize = 32_768;

/// The most bytes that one batch may take once it is decoded into columns. A larger batch is refused. The limit on the
/// request's size is not enough, because compression, dictionaries and missing fields all let a small body expand
/// enormously.
pub const DECODED_BYTES_MAX: usize = 512 * 1024 * 1024;

/// A format in which a batch can be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Ndjson,
    /// Objects and arrays of objects, which may span lines.
    Json,
    Csv,
    Arrow,
    Parquet,
}

impl Format {
    /// The format that an HTTP `Content-Type` names. Parameters such as `; charset=utf-8` are ignored.
    pub fn from_content_type(content_type: &str) -> Option<Self> {
        match &*content_type.split(';').next()?.trim().to_ascii_lowercase() {
            "application/x-ndjson" | "application/ndjson" | "application/jsonl" => Some(Self::Ndjson),
            "application/json" => Some(Self::Json),
            "text/csv" => Some(Self::Csv),
            "application/vnd.apache.arrow.stream" => Some(Self::Arrow),
            "application/vnd.apache.parquet" => Some(Self::Parquet),
            _ => None,
        }
    }
}

/// Decodes a batch into pieces, in order. Each has at least one row, and all of the table's columns; in a delete,
/// those outside the key are NULL. It is for looking at rows, not for storing them, since a default reads 1970 as the time.
pub fn decode(
    format: Format,
    body: &[u8],
    table: &Table,
    operation: Operation,
) -> Result<Vec<Vec<ArrayRef>>, RowError> {
    let mut pieces = Vec::new();
    decode_each(format, body, table, (operation, Timestamp(0)), &mut |piece| pieces.push(piece))?;
    Ok(pieces)
}

/// Like [`decode`], but passes each piece to `take` as soon as it is complete, so that the whole batch is never in
/// memory as columns. After an error, the caller must discard the pieces that it has been given. The operation comes
/// with the time that defaults read as `now()`.
pub fn decode_each(
    format: Format,
    body: &[u8],
    table: &Table,
    operation: (Operation, Timestamp),
    take: &mut dyn FnMut(Vec<ArrayRef>),
) -> Result<(), RowError> {
    decode_with_defaults(format, body, &[], table, operation, take).map(drop)
}

/// Like [`decode_each`]. `defaults` are further fields with their values, for each row that has no field for their
/// columns. Returns a warning, if the batch was read in a way that its sender may not have meant.
pub fn decode_with_defaults(
    format: Format,
    body: &[u8],
    defaults: &[(String, Option<String>)],
    table: &Table,
    (operation, now): (Operation, Timestamp),
    take: &mut dyn FnMut(Vec<ArrayRef>),
) -> Result<Option<String>, RowError> {
    let mut target = Target::new(table, operation, take)?;
    target.set_defaults(defaults, now)?;
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let outcome = match format {
        Format::Ndjson => ndjson::read(text, &mut target),
        Format::Json => ndjson::read_documents(text, &mut target),
        Format::Csv => csv::read(text, &mut target),
        Format::Parquet => parquet::read(body, &mut target),
        Format::Arrow => ipc::read(body, &mut target),
    };
    outcome.map_err(|error| check_head(format, body).err().unwrap_or(error))?;
    let warning = target.warning(format);
    target.finish()?;
    Ok(warning)
}

/// Like [`decode`], for rows that have already been split into values. Each row has the text of every column, or `None`
/// for NULL.
pub fn decode_values<'v>(
    rows: impl IntoIterator<Item = impl IntoIterator<Item = Option<&'v str>>>,
    table: &Table,
    operation: Operation,
) -> Result<Vec<Vec<ArrayRef>>, RowError> {
    let mut pieces = Vec::new();
    let mut take = |piece| pieces.push(piece);
    let mut target = Target::new(table, operation, &mut take)?;
    for row in rows {
        for (column, value) in row.into_iter().enumerate() {
            if let Some(text) = value {
                target.set(column, text)?;
            }
        }
        target.end_row()?;
    }
    target.finish()?;
    Ok(pieces)
}
