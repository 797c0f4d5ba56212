//! A whole Parquet file. The library turns it into Arrow's arrays, which are then converted like those of a stream.
//!
//! The library believes the sizes that a file declares, and has no limits of its own. So the two declarations that
//! matter are looked at first: how many fields the schema has, and how large each page is once decompressed.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ::parquet::arrow::ProjectionMask;
use ::parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use ::parquet::errors::ParquetError;
use ::parquet::file::reader::{ChunkReader, Length};
use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use freshet_rows::varint;

use crate::ipc::Fields;
use crate::target::Target;
use crate::{DECODED_BYTES_MAX, RowError};

/// The library recurses as deep as a schema nests, which is at most this, on a stack of [`STACK_BYTES`].
const SCHEMA_FIELDS_MAX: u64 = 4096;
const STACK_BYTES: usize = 64 * 1024 * 1024;
/// Writers aim for 1 MiB, but some put a whole row group into a page.
const PAGE_BYTES_MAX: usize = 128 * 1024 * 1024;
/// Rows are accounted for only after they are decoded, so that is done in small steps.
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
    // The library asserts some of what it should check. A target that saw a panic is never used again.
    let read = || stacker::grow(STACK_BYTES, || read_rows(Bytes::copy_from_slice(body), target));
    catch_unwind(AssertUnwindSafe(read)).unwrap_or_else(|_| Err(malformed("its pages contradict its footer")))
}

fn read_rows(file: Bytes, target: &mut Target) -> Result<(), RowError> {
    // Arrow's own schema, which many files have in their footer, is all that tells a duration's unit.
    let options = ArrowReaderOptions::new();
    let metadata = ArrowReaderMetadata::load(&file, options.clone()).map_err(malformed)?;
    let viewed = |field: &Arc<Field>| Field::clone(field).with_data_type(as_view(field.data_type()).clone());
    let schema = Arc::new(Schema::new(metadata.schema().fields().iter().map(viewed).collect::<Vec<_>>()));
    let fields = Fields::new(&schema, target)?;
    let metadata = ArrowReaderMetadata::try_new(metadata.metadata().clone(), options.with_schema(schema));
    let pages = Pages { file, declared_bytes: AtomicUsize::new(0) };
    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(pages, metadata.map_err(malformed)?);
    let projection = ProjectionMask::roots(builder.parquet_schema(), fields.positions.iter().copied());
    for batch in builder.with_projection(projection).with_batch_size(STEP_ROWS).build().map_err(malformed)? {
        let batch = batch.map_err(malformed)?;
        target.reserve_rows(batch.num_rows())?;
        fields.append(&batch, target)?;
    }
    Ok(())
}

/// As views, strings that many rows share take no memory until they have been accounted for.
fn as_view(ty: &DataType) -> &DataType {
    match ty {
        DataType::Dictionary(_, values) => as_view(values),
        DataType::Utf8 | DataType::LargeUtf8 => &DataType::Utf8View,
        DataType::Binary | DataType::LargeBinary => &DataType::BinaryView,
        other => other,
    }
}

/// The footer starts with a version, and then the list of the schema's fields.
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

/// Gives the library the file. It asks for a reader at the start of each page, whose header says how large it will be.
struct Pages {
    file: Bytes,
    declared_bytes: AtomicUsize,
}

impl Length for Pages {
    fn len(&self) -> u64 {
        self.file.len() as u64
    }
}

impl ChunkReader for Pages {
    type T = <Bytes as ChunkReader>::T;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        let mut header = self.file.get(start as usize..).unwrap_or_default();
        let declared = take_i32(&mut header).and_then(|_kind| usize::try_from(take_i32(&mut header)?).ok());
        let bytes = declared.ok_or_else(|| ParquetError::General("a page's header is corrupt".to_owned()))?;
        if bytes > PAGE_BYTES_MAX || self.declared_bytes.fetch_add(bytes, Relaxed) + bytes > DECODED_BYTES_MAX {
            let advice = "it is too large once decompressed; `freshet ingest` sends a file in parts";
            return Err(ParquetError::General(advice.to_owned()));
        }
        self.file.get_read(start)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.file.get_bytes(start, length)
    }
}
