//! Makes sure that a footer stands for the whole input, and that all its rows are read.
//!
//! A file is read from its footer, which gives positions from the file's start. If anything comes before that start, such
//! as another file, the positions are taken in the wrong bytes, and the rest is never looked at. That leaves as many
//! bytes unaccounted for before the footer. Many writers leave some there too, so it only tells how far to search for
//! the true start.

use ::parquet::errors::{ParquetError, Result};
use ::parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};

use super::stored::NEXT_I32;

pub(super) const MAGIC: &[u8] = b"PAR1";
/// The magic bytes, and the first three bytes of a page's header.
const START_BYTES: usize = MAGIC.len() + 3;

/// What a footer says about its file.
pub struct ParquetExtent {
    /// How many of the input's first bytes must pass through [`ParquetExtent::check_head`].
    pub head_bytes: u64,
    pub rows: u64,
    /// Whether a page follows the magic bytes. That tells the file's start from a value that has the same bytes.
    begins_with_page: bool,
    /// The end of the bytes that have been checked, since a start may be cut in two.
    unmatched: Vec<u8>,
    has_begun: bool,
}

impl ParquetExtent {
    pub fn new(metadata: &ParquetMetaData, footer_start: u64) -> ParquetExtent {
        let groups = metadata.row_groups();
        let chunks = || groups.iter().flat_map(|group| group.columns());
        let end = chunks().map(end_of).fold(MAGIC.len() as u64, u64::max);
        let begins_with_page = chunks().any(|it| start_of(it) == MAGIC.len() as i64 && it.compressed_size() > 0);
        // Some old writers left the file's own count at zero.
        let rows = groups.iter().map(|group| group.num_rows()).fold(0, i64::saturating_add);
        let rows = rows.max(metadata.file_metadata().num_rows()).max(0) as u64;
        let head_bytes = footer_start.saturating_sub(end) + START_BYTES as u64;
        ParquetExtent { head_bytes, rows, begins_with_page, unmatched: Vec::new(), has_begun: false }
    }

    /// Takes the next bytes of the head, in pieces of any size.
    pub fn check_head(&mut self, bytes: &[u8]) -> Result<()> {
        self.unmatched.extend_from_slice(bytes);
        for window in self.unmatched.windows(START_BYTES) {
            let is_first = !std::mem::replace(&mut self.has_begun, true);
            let has_page = matches!(window[MAGIC.len()..], [NEXT_I32, _, NEXT_I32]);
            let is_start = window.starts_with(MAGIC) && (is_first || has_page || !self.begins_with_page);
            if is_start != is_first {
                return Err(ParquetError::General("another file or other bytes come before its start".to_owned()));
            }
        }
        self.unmatched.drain(..self.unmatched.len().saturating_sub(START_BYTES - 1));
        Ok(())
    }

    /// The library ends without an error wherever the pages do.
    pub fn check_rows(&self, read: u64) -> Result<()> {
        if read < self.rows {
            return Err(ParquetError::General(format!("only {read} of its {} rows can be found", self.rows)));
        }
        Ok(())
    }
}

fn start_of(chunk: &ColumnChunkMetaData) -> i64 {
    chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset())
}

/// Where the last of a chunk's pages, indexes and filter ends.
fn end_of(chunk: &ColumnChunkMetaData) -> u64 {
    let part = |offset: Option<i64>, length: Option<i32>| Some((offset?, length.unwrap_or(0).into()));
    let parts = [
        Some((start_of(chunk), chunk.compressed_size())),
        part(chunk.column_index_offset(), chunk.column_index_length()),
        part(chunk.offset_index_offset(), chunk.offset_index_length()),
        part(chunk.bloom_filter_offset(), chunk.bloom_filter_length()),
    ];
    parts.into_iter().flatten().map(|(offset, length)| offset.saturating_add(length)).fold(0, i64::max) as u64
}
