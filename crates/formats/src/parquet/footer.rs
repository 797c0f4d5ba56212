//! Reads a file's footer, and first announces what the library will allocate for it.

use ::parquet::arrow::ARROW_SCHEMA_META_KEY;
use ::parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use ::parquet::errors::ParquetError;
use ::parquet::file::FOOTER_SIZE;
use ::parquet::file::metadata::{FileMetaData, ParquetMetaDataReader};
use arrow::datatypes::Schema;
use arrow::ipc::convert::try_fb_to_schema;
use base64::prelude::{BASE64_STANDARD, Engine};
use freshet_rows::varint;

use super::extent::{MAGIC, ParquetExtent};
use super::malformed;
use super::stored::{Thrift, skip_struct, take_i32};
use crate::RowError;
use crate::ipc::{SCHEMA_FACTOR, read_header};

/// The most fields in a schema. This also limits how deeply a schema nests, and so how deeply the library recurses.
const SCHEMA_FIELDS_MAX: u64 = 4096;
/// In Thrift's compact protocol, this starts the next field if it is a list.
const NEXT_LIST: u8 = 0x19;

/// A field of the schema. The last of these is the union of the logical types.
const SCHEMA_ELEMENT: &[Thrift] = {
    use Thrift::*;
    const PLAIN: Thrift = Struct(&[]);
    const DECIMAL: Thrift = Struct(&[I32, I32]);
    const TIME: Thrift = Struct(&[Bool, Struct(&[PLAIN; 3])]);
    const INTEGER: Thrift = Struct(&[I8, Bool]);
    const LOGICAL: &[Thrift] =
        &[PLAIN, PLAIN, PLAIN, PLAIN, DECIMAL, PLAIN, TIME, TIME, PLAIN, INTEGER, PLAIN, PLAIN, PLAIN, PLAIN, PLAIN];
    &[I32, I32, I32, Binary, I32, I32, I32, I32, I32, Struct(LOGICAL)]
};
const NAME: usize = 4;
const CHILDREN: usize = 5;

pub(super) fn read(file: &[u8]) -> Result<(ArrowReaderMetadata, ParquetExtent), RowError> {
    let not_parquet = || malformed("it does not end in Parquet's footer");
    let footer = find(file).ok_or_else(not_parquet)?;
    let (fields, elements) = schema(footer).ok_or_else(not_parquet)?;
    if fields > SCHEMA_FIELDS_MAX {
        return Err(malformed("its schema has too many fields"));
    }
    let paths = path_bytes(fields, elements)
        .unwrap_or(fields as usize * (footer.len() + fields as usize * size_of::<String>()));
    freshet_limits::before_allocating(SCHEMA_FACTOR * footer.len() + paths);
    let metadata = ParquetMetaDataReader::decode_metadata(footer).map_err(malformed)?;
    // The library reads the Arrow schema without limits, so it is checked first.
    arrow_schema(metadata.file_metadata()).map_err(malformed)?;
    let extent = ParquetExtent::new(&metadata, (file.len() - footer.len() - FOOTER_SIZE) as u64);
    Ok((ArrowReaderMetadata::try_new(metadata.into(), ArrowReaderOptions::new()).map_err(malformed)?, extent))
}

/// The Arrow schema that many files have in their footer. Nothing else gives a duration's unit or a timestamp's zone.
pub(super) fn arrow_schema(file: &FileMetaData) -> Result<Option<Schema>, ParquetError> {
    let corrupt = || ParquetError::General("its Arrow schema is corrupt".to_owned());
    let (entries, mut last) = (file.key_value_metadata().into_iter().flatten(), None);
    for text in entries.filter(|entry| entry.key == ARROW_SCHEMA_META_KEY).filter_map(|entry| entry.value.as_ref()) {
        let bytes = BASE64_STANDARD.decode(text).map_err(|_| corrupt())?;
        let header = if bytes.len() > 8 && bytes.starts_with(&[0xff; 4]) { &bytes[8..] } else { &bytes };
        let schema = read_header(header).and_then(|message| message.header_as_schema()).ok_or_else(corrupt)?;
        last = Some(try_fb_to_schema(schema)?);
    }
    Ok(last)
}

fn find(file: &[u8]) -> Option<&[u8]> {
    let (rest, length) = file.strip_suffix(MAGIC)?.split_last_chunk()?;
    rest.get(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?..)
}

/// The number of the schema's fields, and the bytes from the first of them on. They come right after a version.
fn schema(mut footer: &[u8]) -> Option<(u64, &[u8])> {
    take_i32(&mut footer)?;
    let (head, mut rest) = footer.strip_prefix(&[NEXT_LIST])?.split_first()?;
    Some((if head >> 4 == 0xf { varint::take(&mut rest)? } else { (head >> 4).into() }, rest))
}

/// The library gives each leaf column a copy of the names of all groups around it. This is their size, or `None` if the
/// schema has something that we do not know.
fn path_bytes(fields: u64, mut elements: &[u8]) -> Option<usize> {
    // For each child that is still to come, the size of its parent's path.
    let (mut parents, mut total) = (Vec::new(), 0);
    for _ in 0..fields {
        let (mut name, mut children) = (0, 0);
        skip_struct(&mut elements, SCHEMA_ELEMENT, &mut |fields, number, value| match number {
            NAME if fields == SCHEMA_ELEMENT => name = value as usize,
            CHILDREN if fields == SCHEMA_ELEMENT => children = value as usize,
            _ => {}
        })?;
        let path = parents.pop().unwrap_or(0) + size_of::<String>() + name;
        if children.saturating_add(parents.len()) > fields as usize {
            return None;
        }
        parents.extend(std::iter::repeat_n(path, children));
        total += if children == 0 { path } else { 0 };
    }
    Some(total)
}
