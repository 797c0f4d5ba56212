//! Reads a whole Parquet file. The `parquet` crate decodes it into Arrow arrays, which are then converted like those of
//! an Arrow stream.
//!
//! That crate trusts the sizes that a file declares, and has no limits of its own. So we first check the two
//! declarations that matter: how many fields the schema has, and how large each page is once decompressed.

use std::collections::HashSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ::parquet::arrow::ProjectionMask;
use ::parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use ::parquet::errors::ParquetError;
use ::parquet::file::reader::{ChunkReader, Length};
use arrow::datatypes::DataType;
use bytes::Bytes;
use freshet_rows::varint;

use crate::ipc::Fields;
use crate::target::Target;
use crate::{DECODED_BYTES_MAX, ParquetTypes, RowError};

/// The most fields in a schema. This also limits how deeply a schema nests, and so how deeply the library recurses on
/// its stack of [`STACK_BYTES`].
const SCHEMA_FIELDS_MAX: u64 = 4096;
const STACK_BYTES: usize = 64 * 1024 * 1024;
/// The largest decompressed page that is accepted. Writers aim for 1 MiB, but some put a whole row group into one page.
const PAGE_BYTES_MAX: usize = 128 * 1024 * 1024;
/// How many rows are decoded at a time. It is small because rows are charged against the limit only after they are
/// decoded.
const STEP_ROWS: usize = 4096;
/// In Thrift's compact protocol, these start the next field if it is an `i32` or a list.
const NEXT_I32: u8 = 0x15;
const NEXT_LIST: u8 = 0x19;

fn malformed(reason: impl std::fmt::Display) -> RowError {
    RowError::batch(format!("can't read the Parquet file: {reason}"))
}

pub(crate) fn read(body: &[u8], target: &mut Target) -> Result<(), RowError> {
    match schema_fields(body) {
        None => return Err(malformed("it does not end in Parquet's footer")),
        Some(fields) if fields > SCHEMA_FIELDS_MAX => return Err(malformed("its schema has too many fields")),
        Some(_) => {}
    }
    // The library checks some of its input with assertions, so a malformed file can cause a panic. The caller discards
    // `target` after any error.
    let read = || stacker::grow(STACK_BYTES, || read_rows(Bytes::copy_from_slice(body), target));
    catch_unwind(AssertUnwindSafe(read)).unwrap_or_else(|_| Err(malformed("its pages contradict its footer")))
}

fn read_rows(file: Bytes, target: &mut Target) -> Result<(), RowError> {
    // Keep the Arrow schema that many files have in their footer, because nothing else gives a duration's unit.
    let loaded = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new()).map_err(malformed)?;
    let types = ParquetTypes::new(&loaded, as_view).map_err(malformed)?;
    let fields = Fields::new(types.metadata.schema(), target)?;
    let pages = Pages { file, ..Pages::default() };
    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(pages, types.metadata.clone());
    let projection = ProjectionMask::roots(builder.parquet_schema(), fields.positions.iter().copied());
    for batch in builder.with_projection(projection).with_batch_size(STEP_ROWS).build().map_err(malformed)? {
        let batch = batch.and_then(|batch| types.finish(batch, fields.positions.iter().copied())).map_err(malformed)?;
        target.reserve_rows(batch.num_rows())?;
        fields.append(&batch, target)?;
    }
    Ok(())
}

/// The type to read a column as. Strings are read as view arrays, so that a string which many rows share is not copied
/// until the copies have been charged against the limit.
fn as_view(ty: &DataType) -> &DataType {
    match ty {
        DataType::Dictionary(_, values) => as_view(values),
        DataType::Utf8 | DataType::LargeUtf8 => &DataType::Utf8View,
        DataType::Binary | DataType::LargeBinary => &DataType::BinaryView,
        other => other,
    }
}

/// The number of fields in the file's schema. It is read from the footer, which begins with a version and then the list
/// of those fields.
fn schema_fields(file: &[u8]) -> Option<u64> {
    let (rest, length) = file.strip_suffix(b"PAR1")?.split_last_chunk()?;
    let mut footer = rest.get(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?..)?;
    take_i32(&mut footer)?;
    let (head, mut rest) = footer.strip_prefix(&[NEXT_LIST])?.split_first()?;
    if head >> 4 == 0xf { varint::take(&mut rest) } else { Some((head >> 4).into()) }
}

fn take_i32(bytes: &mut &[u8]) -> Option<i64> {
    *bytes = bytes.strip_prefix(&[NEXT_I32])?;
    varint::take_signed(bytes)
}

/// The type that the library reads a field of a page's header as, whatever type the file declares for it.
#[derive(Clone, Copy)]
enum Thrift {
    I32,
    Bool,
    /// Its fields, by their numbers from 1.
    Struct(&'static [Thrift]),
}

/// The kind, two sizes and a checksum, and then the header of a data, an index, a dictionary or a version 2 data page.
const PAGE_HEADER: &[Thrift] = {
    use Thrift::*;
    const STATISTICS: Thrift = Struct(&[]);
    const DATA: Thrift = Struct(&[I32, I32, I32, I32, STATISTICS]);
    const DATA_V2: Thrift = Struct(&[I32, I32, I32, I32, I32, I32, Bool, STATISTICS]);
    &[I32, I32, I32, I32, DATA, Struct(&[]), Struct(&[I32, I32, Bool]), DATA_V2]
};

/// The sizes of a page, in bytes.
struct PageSizes {
    header: usize,
    decompressed: usize,
    /// Of what follows the header in the file.
    body: usize,
}

/// Reads the sizes from a page's header. If a field were repeated, the library would use its last value, so the whole
/// header is checked to rule that out.
fn page_sizes(page: &[u8]) -> Option<PageSizes> {
    let (mut fields, mut after_header) = (page, page);
    skip_struct(&mut after_header, PAGE_HEADER)?;
    let _kind = take_i32(&mut fields)?;
    let mut next_size = || usize::try_from(take_i32(&mut fields)?).ok();
    Some(PageSizes { header: page.len() - after_header.len(), decompressed: next_size()?, body: next_size()? })
}

/// Skips a Thrift struct. Returns `None` unless its fields are in ascending order and have the types in `fields`. Any
/// fields beyond those may be scalars of any type.
fn skip_struct(bytes: &mut &[u8], fields: &[Thrift]) -> Option<()> {
    // The types' codes in Thrift's compact protocol. A boolean has one for each of its values.
    const TRUE: u8 = 1;
    const FALSE: u8 = 2;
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
            (Some(Thrift::I32), I32) | (None, I32 | I64) => _ = varint::take(bytes)?,
            (Some(Thrift::Struct(inner)), STRUCT) => skip_struct(bytes, inner)?,
            (None, BINARY) => {
                let length = usize::try_from(varint::take(bytes)?).ok()?;
                *bytes = bytes.get(length..)?;
            }
            _ => return None,
        }
    }
}

/// Serves the file to the library, and checks each page's size on the way. The library asks for a reader at the start
/// of each page, so the page's header can be inspected before it is decompressed.
#[derive(Default)]
struct Pages {
    file: Bytes,
    declared_bytes: AtomicUsize,
    /// The offsets of the bodies of those pages of which only the header has been read so far.
    unread_bodies: Mutex<HashSet<u64>>,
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
        if unread_bodies.contains(&start) {
            return Bytes::new().get_read(0);
        }
        let sizes = self.file.get(start as usize..).and_then(page_sizes);
        let sizes = sizes.ok_or_else(|| ParquetError::General("a page's header is corrupt".to_owned()))?;
        if sizes.body > 0 {
            unread_bodies.insert(start + sizes.header as u64);
        }
        let bytes = sizes.decompressed;
        if bytes > PAGE_BYTES_MAX || self.declared_bytes.fetch_add(bytes, Relaxed) + bytes > DECODED_BYTES_MAX {
            let advice = "it is too large once decompressed; `freshet ingest` sends a file in parts";
            return Err(ParquetError::General(advice.to_owned()));
        }
        self.file.get_read(start)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.unread_bodies.lock().expect("its holders do not panic").remove(&start);
        self.file.get_bytes(start, length)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ::parquet::arrow::ArrowWriter;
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
            let pages = Pages { file: writer.into_inner().unwrap().into(), ..Pages::default() };
            let metadata = ArrowReaderMetadata::load(&pages.file, ArrowReaderOptions::new()).unwrap();
            let batches = ParquetRecordBatchReaderBuilder::new_with_metadata(pages, metadata).build().unwrap();
            assert_eq!(batches.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 5000);
        }
    }

    #[test]
    fn a_page_can_not_declare_a_second_size() {
        let read = |rest: &[u8]| {
            let header = [&[NEXT_I32, 0, NEXT_I32, 20, NEXT_I32, 20], rest, &[0]].concat();
            Pages { file: header.into(), ..Pages::default() }.get_read(0).is_ok()
        };
        assert!(read(&[]));
        // Field 2 again, by its number, with 2 GiB.
        let second_size = [0x05, 4, 0xfe, 0xff, 0xff, 0xff, 0x0f];
        assert!(!read(&second_size));
        // The same inside a string, which stands where the library reads the checksum and goes on after its length.
        assert!(!read(&[&[0x18, 7][..], &second_size].concat()));
    }
}
