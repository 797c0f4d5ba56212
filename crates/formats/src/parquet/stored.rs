//! Checks a page as it is stored, before the library decompresses it.

use std::collections::HashMap;
use std::io::{self, Read};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use ::parquet::basic::Compression;
use ::parquet::errors::ParquetError;
use ::parquet::file::reader::{ChunkReader, Length};
use bytes::Bytes;
use freshet_rows::varint;

use super::too_large;
use crate::DECODED_BYTES_MAX;

/// The largest decompressed page that is accepted. Writers aim for 1 MiB, but some put a whole row group into one page.
pub(super) const PAGE_BYTES_MAX: usize = 128 * 1024 * 1024;
/// In Thrift's compact protocol, this starts the next field if it is an `i32`.
pub(super) const NEXT_I32: u8 = 0x15;

pub(super) fn take_i32(bytes: &mut &[u8]) -> Option<i64> {
    *bytes = bytes.strip_prefix(&[NEXT_I32])?;
    varint::take_signed(bytes)
}

/// The type that the library reads a field as, whatever type the file declares for it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Thrift {
    I8,
    I32,
    Bool,
    Binary,
    /// Its fields, by their numbers from 1.
    Struct(&'static [Thrift]),
}

const STATISTICS: Thrift = Thrift::Struct(&[]);
const DATA_V2_HEADER: &[Thrift] = {
    use Thrift::*;
    &[I32, I32, I32, I32, I32, I32, Bool, STATISTICS]
};

/// The kind, two sizes and a checksum, and then the header of a data, an index, a dictionary or a version 2 data page.
const PAGE_HEADER: &[Thrift] = {
    use Thrift::*;
    const DATA: Thrift = Struct(&[I32, I32, I32, I32, STATISTICS]);
    &[I32, I32, I32, I32, DATA, Struct(&[]), Struct(&[I32, I32, Bool]), Struct(DATA_V2_HEADER)]
};

/// The sizes of a page, in bytes.
struct PageSizes {
    header: usize,
    decompressed: usize,
    /// Of what follows the header in the file.
    body: usize,
    /// Of the start of the body that is never compressed. Only a version 2 data page has any.
    levels: usize,
}

/// Reads the sizes from a page's header. If a field were repeated, the library would use its last value, so the whole
/// header is checked to rule that out.
fn page_sizes(page: &[u8]) -> Option<PageSizes> {
    let (mut fields, mut after_header) = (page, page);
    let mut levels = 0_usize;
    skip_struct(&mut after_header, PAGE_HEADER, &mut |fields, number, value| {
        // The lengths of the definition levels and of the repetition levels.
        if fields == DATA_V2_HEADER && matches!(number, 5 | 6) {
            levels = levels.saturating_add(value as usize);
        }
    })?;
    let _kind = take_i32(&mut fields)?;
    let mut next_size = || usize::try_from(take_i32(&mut fields)?).ok();
    Some(PageSizes { header: page.len() - after_header.len(), decompressed: next_size()?, body: next_size()?, levels })
}

/// Skips a Thrift struct. Returns `None` unless its fields are in ascending order and have the types in `fields`. Any
/// fields beyond those may be scalars of any type. `note` is given each `i32`, and the length of each string among
/// `fields`, with its struct's fields and its number.
pub(super) fn skip_struct(
    bytes: &mut &[u8],
    fields: &[Thrift],
    note: &mut dyn FnMut(&[Thrift], usize, i32),
) -> Option<()> {
    // The types' codes in Thrift's compact protocol. A boolean has one for each of its values.
    const TRUE: u8 = 1;
    const FALSE: u8 = 2;
    const I8: u8 = 3;
    const I32: u8 = 5;
    const I64: u8 = 6;
    const BINARY: u8 = 8;
    const STRUCT: u8 = 12;
    let mut number = 0;
    loop {
        let head = *bytes.split_off_first()?;
        let (step, declared) = (usize::from(head >> 4), head & 0xf);
        if step == 0 {
            return (declared == 0).then_some(());
        }
        number += step;
        match (fields.get(number - 1), declared) {
            (Some(Thrift::Bool) | None, TRUE | FALSE) => {}
            (Some(Thrift::I32), I32) => note(fields, number, varint::take_signed(bytes)?.try_into().ok()?),
            (None, I32 | I64) => _ = varint::take(bytes)?,
            (Some(Thrift::Struct(inner)), STRUCT) => skip_struct(bytes, inner, note)?,
            (Some(Thrift::I8), I8) => _ = bytes.split_off_first()?,
            (field @ (Some(Thrift::Binary) | None), BINARY) => {
                let length = i32::try_from(varint::take(bytes)?).ok()?;
                *bytes = bytes.get(length as usize..)?;
                if field.is_some() {
                    note(fields, number, length);
                }
            }
            _ => return None,
        }
    }
}

/// Serves one column chunk to the library, and checks each page's size on the way. The library asks for a reader at the
/// start of each page, so the page's header can be inspected before it is decompressed.
pub(super) struct Pages {
    file: Bytes,
    compression: Compression,
    /// Of all the file's pages so far.
    declared_bytes: Arc<AtomicUsize>,
    /// The pages of which only the header has been read so far, by the offsets of their bodies.
    unread_bodies: Mutex<HashMap<u64, PageSizes>>,
}

impl Pages {
    pub fn new(file: Bytes, compression: Compression, declared_bytes: Arc<AtomicUsize>) -> Pages {
        Pages { file, compression, declared_bytes, unread_bodies: Mutex::default() }
    }

    /// The library decompresses these three kinds of stream to their end, whatever size was declared. So they are first
    /// decompressed into nothing. Any other fault is left for the library to find.
    fn expands_beyond(&self, compressed: &[u8], declared: usize) -> bool {
        let decompressed: Box<dyn Read> = match self.compression {
            Compression::GZIP(_) => Box::new(flate2::read::MultiGzDecoder::new(compressed)),
            Compression::BROTLI(_) => Box::new(brotli::Decompressor::new(compressed, 4096)),
            Compression::LZ4 => Box::new(lz4_flex::frame::FrameDecoder::new(compressed)),
            _ => return false,
        };
        io::copy(&mut decompressed.take(declared as u64 + 1), &mut io::sink()).is_ok_and(|size| size > declared as u64)
    }
}

impl Length for Pages {
    fn len(&self) -> u64 {
        self.file.len() as u64
    }
}

impl ChunkReader for Pages {
    type T = <Bytes as ChunkReader>::T;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        let mut unread_bodies = self.unread_bodies.lock().expect("its holders do not panic");
        // For a column of lists, the library reads each page's header ahead of time. It later asks for a reader at the
        // page's body, which has no header to check, and never uses that reader.
        if unread_bodies.contains_key(&start) {
            return Bytes::new().get_read(0);
        }
        let sizes = self.file.get(start as usize..).and_then(page_sizes);
        let sizes = sizes.ok_or_else(|| ParquetError::General("a page's header is corrupt".to_owned()))?;
        let bytes = sizes.decompressed;
        if bytes > PAGE_BYTES_MAX || self.declared_bytes.fetch_add(bytes, Relaxed) + bytes > DECODED_BYTES_MAX {
            return Err(too_large());
        }
        if sizes.body > 0 {
            unread_bodies.insert(start + sizes.header as u64, sizes);
        }
        self.file.get_read(start)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let body = self.file.get_bytes(start, length)?;
        if let Some(sizes) = self.unread_bodies.lock().expect("its holders do not panic").remove(&start) {
            freshet_limits::before_allocating(sizes.decompressed);
            if self.expands_beyond(body.get(sizes.levels..).unwrap_or_default(), sizes.decompressed) {
                return Err(ParquetError::General("a page is larger than its header says".to_owned()));
            }
        }
        Ok(body)
    }
}

#[cfg(test)]
mod tests {
    use ::parquet::arrow::ArrowWriter;
    use ::parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
    use ::parquet::file::properties::{WriterProperties, WriterVersion};
    use arrow::array::{ArrayRef, ListArray, RecordBatch};
    use arrow::datatypes::Int64Type;

    use super::*;

    #[test]
    fn a_column_of_lists_may_have_several_pages() {
        let lists = ListArray::from_iter_primitive::<Int64Type, _, _>((0..5000).map(|n| Some([Some(n), None])));
        let batch = RecordBatch::try_from_iter([("lists", Arc::new(lists) as ArrayRef)]).unwrap();
        for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
            let properties = WriterProperties::builder().set_writer_version(version).set_data_page_row_count_limit(100);
            let properties = properties.set_write_page_header_statistics(true).build();
            let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
            writer.write(&batch).unwrap();
            let pages = Pages::new(writer.into_inner().unwrap().into(), Compression::UNCOMPRESSED, Arc::default());
            let metadata = ArrowReaderMetadata::load(&pages.file, ArrowReaderOptions::new()).unwrap();
            let batches = ParquetRecordBatchReaderBuilder::new_with_metadata(pages, metadata).build().unwrap();
            assert_eq!(batches.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 5000);
        }
    }

    /// A part of the case `batch_fills_memory`.
    #[test]
    fn a_page_can_not_expand_beyond_its_declared_size() {
        let mut body = Vec::new();
        flate2::read::GzEncoder::new(&[0; 1000][..], Default::default()).read_to_end(&mut body).unwrap();
        let header = [NEXT_I32, 0, NEXT_I32, 10, NEXT_I32, 2 * body.len() as u8, 0];
        let pages =
            Pages::new([&header, &body[..]].concat().into(), Compression::GZIP(Default::default()), Arc::default());
        pages.get_read(0).unwrap();
        assert!(pages.get_bytes(header.len() as u64, body.len()).is_err());
    }

    #[test]
    fn a_page_can_not_declare_a_second_size() {
        let read = |rest: &[u8]| {
            let header = [&[NEXT_I32, 0, NEXT_I32, 20, NEXT_I32, 20], rest, &[0]].concat();
            Pages::new(header.into(), Compression::UNCOMPRESSED, Arc::default()).get_read(0).is_ok()
        };
        assert!(read(&[]));
        // Field 2 again, by its number, with 2 GiB.
        let second_size = [0x05, 4, 0xfe, 0xff, 0xff, 0xff, 0x0f];
        assert!(!read(&second_size));
        // The same inside a string, which stands where the library reads the checksum and goes on after its length.
        assert!(!read(&[&[0x18, 7][..], &second_size].concat()));
    }
}
