//! Rows as clients write and read them: NDJSON, CSV, Arrow streams and Parquet in, JSON out.
//!
//! A batch is decoded whole or not at all. Its bytes are hostile: whatever they are, decoding returns, and allocates
//! no more than a small multiple of [`DECODED_BYTES_MAX`]. Fields that name no column are ignored, unless
//! a row has no others.

mod builder;
mod csv;
mod error;
mod ipc;
mod json;
mod ndjson;
mod parquet;
mod target;

use arrow::array::ArrayRef;
use freshet_plan::Table;
use freshet_protocol::work::Operation;
pub use freshet_scalar::type_name;

pub use self::error::RowError;
pub use self::json::{JsonRows, write_value};
use self::target::Target;

/// The rows of one piece of a decoded batch, which becomes one worker's unit of reading.
pub const PIECE_ROWS_MAX: usize = 32_768;

/// The size of one batch as columns. Compression, dictionaries and missing fields all let a small body stand for a
/// huge one; a batch that is larger than this is refused.
pub const DECODED_BYTES_MAX: usize = 512 * 1024 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Ndjson,
    Csv,
    Arrow,
    Parquet,
}

impl Format {
    /// Parameters such as `; charset=utf-8` are ignored.
    pub fn from_content_type(content_type: &str) -> Option<Self> {
        match &*content_type.split(';').next()?.trim().to_ascii_lowercase() {
            "application/x-ndjson" | "application/ndjson" | "application/jsonl" => Some(Self::Ndjson),
            "text/csv" => Some(Self::Csv),
            "application/vnd.apache.arrow.stream" => Some(Self::Arrow),
            "application/vnd.apache.parquet" => Some(Self::Parquet),
            _ => None,
        }
    }
}

/// Decodes a batch into pieces, in order. Each has at least one row, and all of the table's columns; in a delete,
/// those outside the key are NULL.
pub fn decode(
    format: Format,
    body: &[u8],
    table: &Table,
    operation: Operation,
) -> Result<Vec<Vec<ArrayRef>>, RowError> {
    let mut pieces = Vec::new();
    decode_each(format, body, table, operation, &mut |piece| pieces.push(piece))?;
    Ok(pieces)
}

/// As [`decode`], but hands over each piece as soon as it is complete, so that the batch is never held whole as columns.
/// After an error, the pieces so far must be thrown away.
pub fn decode_each(
    format: Format,
    body: &[u8],
    table: &Table,
    operation: Operation,
    take: &mut dyn FnMut(Vec<ArrayRef>),
) -> Result<(), RowError> {
    let mut target = Target::new(table, operation, take)?;
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    match format {
        Format::Ndjson => ndjson::read(text, &mut target)?,
        Format::Csv => csv::read(text, &mut target)?,
        Format::Parquet => parquet::read(body, &mut target)?,
        Format::Arrow => ipc::read(body, &mut target)?,
    }
    target.finish();
    Ok(())
}

/// As [`decode`], for rows that have been split into values already. Each row has the text of every column, or `None`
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
    target.finish();
    Ok(pieces)
}
