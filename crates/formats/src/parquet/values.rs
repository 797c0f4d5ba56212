//! Checks a page's values once it is decompressed, before the library decodes them. A few bytes can stand for any number
//! of values, and the library makes room for all that a page declares.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use ::parquet::arrow::arrow_reader::RowGroups;
use ::parquet::basic::{Encoding, Type};
use ::parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use ::parquet::errors::{ParquetError, Result};
use ::parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use ::parquet::file::serialized_reader::SerializedPageReader;
use ::parquet::schema::types::{ColumnDescPtr, ColumnDescriptor};
use bytes::Bytes;
use freshet_rows::varint;

use super::stored::Pages;
use super::too_large;
use crate::DECODED_BYTES_MAX;

/// What the library holds for one value, apart from the contents of a string.
pub(super) fn value_bytes(column: &ColumnDescriptor) -> usize {
    const LEVELS_BYTES: usize = 4;
    LEVELS_BYTES
        + match column.physical_type() {
            Type::FIXED_LEN_BYTE_ARRAY => (column.type_length() as u32 as usize).max(16),
            Type::BYTE_ARRAY | Type::INT96 => 16,
            _ => 8,
        }
}

/// A file whose pages are all checked on their way to the library.
#[derive(Clone)]
pub(super) struct CheckedFile {
    file: Bytes,
    metadata: Arc<ParquetMetaData>,
    declared_bytes: Arc<AtomicUsize>,
}

impl CheckedFile {
    pub fn new(file: Bytes, metadata: Arc<ParquetMetaData>) -> CheckedFile {
        CheckedFile { file, metadata, declared_bytes: Arc::default() }
    }
}

impl RowGroups for CheckedFile {
    fn num_rows(&self) -> usize {
        self.row_groups().map(|group| group.num_rows() as usize).fold(0, usize::saturating_add)
    }

    fn column_chunks(&self, column: usize) -> Result<Box<dyn PageIterator>> {
        Ok(Box::new(Chunks { file: self.clone(), column, next_group: 0 }))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(self.metadata.row_groups().iter())
    }

    fn metadata(&self) -> &ParquetMetaData {
        &self.metadata
    }
}

/// One column's chunk in each row group.
struct Chunks {
    file: CheckedFile,
    column: usize,
    next_group: usize,
}

impl PageIterator for Chunks {}

impl Iterator for Chunks {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        let CheckedFile { file, metadata, declared_bytes } = &self.file;
        let group = metadata.row_groups().get(self.next_group)?;
        self.next_group += 1;
        let chunk = group.column(self.column);
        let stored = Arc::new(Pages::new(file.clone(), chunk.compression(), declared_bytes.clone()));
        let pages = SerializedPageReader::new(stored, chunk, group.num_rows() as usize, None);
        Some(pages.map(|pages| Box::new(CheckedPages { pages, column: chunk.column_descr_ptr() }) as _))
    }
}

struct CheckedPages {
    pages: SerializedPageReader<Pages>,
    column: ColumnDescPtr,
}

impl Iterator for CheckedPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.get_next_page().transpose()
    }
}

impl PageReader for CheckedPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let Some(page) = self.pages.get_next_page()? else { return Ok(None) };
        let corrupt = || ParquetError::General("a page's values contradict its header".to_owned());
        let bytes = decoded_bytes(&page, &self.column).ok_or_else(corrupt)?;
        if bytes > DECODED_BYTES_MAX {
            return Err(too_large());
        }
        freshet_limits::before_allocating(bytes);
        Ok(Some(page))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.pages.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.pages.at_record_boundary()
    }
}

/// How many bytes the library may allocate for a page, beyond what one step's number of rows limits.
fn decoded_bytes(page: &Page, column: &ColumnDescriptor) -> Option<usize> {
    let count = page.num_values() as usize;
    let is_held_whole = page.is_dictionary_page() || column.max_rep_level() > 0;
    let whole = if is_held_whole { count.saturating_mul(value_bytes(column)) } else { 0 };
    // These two encodings begin with the lengths of all values, which are decoded at once.
    let (lengths_bytes, has_prefixes) = match page.encoding() {
        Encoding::DELTA_LENGTH_BYTE_ARRAY => (4 * count, false),
        Encoding::DELTA_BYTE_ARRAY => (8 * count, true),
        _ => return Some(whole),
    };
    let mut values = after_levels(page, column)?;
    if lengths_bytes > DECODED_BYTES_MAX || values.is_empty() {
        return Some(whole.saturating_add(lengths_bytes));
    }
    let prefix_bytes = if has_prefixes { DeltaRun::take(&mut values, count)?.sum(&mut values)? } else { 0 };
    DeltaRun::take(&mut values, count)?;
    Some(whole.saturating_add(lengths_bytes).saturating_add(prefix_bytes))
}

fn after_levels<'a>(page: &'a Page, column: &ColumnDescriptor) -> Option<&'a [u8]> {
    let mut rest = &page.buffer()[..];
    match page {
        Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len, .. } => {
            rest.split_off(..*def_levels_byte_len as usize + *rep_levels_byte_len as usize)?;
        }
        Page::DataPage { num_values, rep_level_encoding, def_level_encoding, .. } => {
            let levels = [(column.max_rep_level(), rep_level_encoding), (column.max_def_level(), def_level_encoding)];
            for (greatest, encoding) in levels.into_iter().filter(|(greatest, _)| *greatest > 0) {
                let length = match encoding {
                    Encoding::RLE => 4 + u32::from_le_bytes(*rest.first_chunk()?) as usize,
                    _ => (*num_values as usize * (greatest.ilog2() as usize + 1)).div_ceil(8),
                };
                rest.split_off(..length)?;
            }
        }
        Page::DictionaryPage { .. } => {}
    }
    Some(rest)
}

/// The header of a run of integers in the encoding `DELTA_BINARY_PACKED`.
struct DeltaRun {
    block_values: usize,
    miniblocks: usize,
    count: usize,
    first: u32,
}

impl DeltaRun {
    fn take(bytes: &mut &[u8], count_max: usize) -> Option<DeltaRun> {
        let mut next = || usize::try_from(varint::take(bytes)?).ok();
        let (block_values, miniblocks, count) = (next()?, next()?, next()?);
        let first = varint::take_signed(bytes)? as u32;
        (count <= count_max).then_some(DeltaRun { block_values, miniblocks, count, first })
    }

    /// Takes the run's blocks, and adds up its integers.
    fn sum(&self, bytes: &mut &[u8]) -> Option<usize> {
        let miniblock_values = self.block_values.checked_div(self.miniblocks).filter(|values| *values > 0)?;
        let (mut last, mut sum, mut left) = (self.first, self.first as usize, self.count.saturating_sub(1));
        while left > 0 {
            let least_delta = varint::take_signed(bytes)? as u32;
            for width in bytes.split_off(..self.miniblocks)?.iter().map(|width| usize::from(*width)) {
                if left == 0 {
                    break;
                }
                let packed = bytes.split_off(..miniblock_values.checked_mul(width).filter(|_| width <= 32)? / 8)?;
                let values = miniblock_values.min(left);
                for bit in (0..values).map(|value| value * width) {
                    let window =
                        packed.get(bit / 8..)?.iter().take(5).rfold(0, |bits, byte| bits << 8 | u64::from(*byte));
                    let delta = window >> (bit % 8) & ((1 << width) - 1);
                    last = last.wrapping_add(least_delta).wrapping_add(delta as u32);
                    sum = sum.saturating_add(last as usize);
                }
                left -= values;
            }
        }
        Some(sum)
    }
}
