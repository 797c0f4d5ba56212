//! Reads Arrow's IPC streaming format.
//!
//! Arrow's own stream reader trusts the sizes that a stream declares. So we split the stream into messages ourselves,
//! charge the memory that each will need against the batch's limit, and only then let Arrow decode it.

mod convert;
mod infinities;
mod leaves;
mod nested;
pub(crate) mod pandas;
mod zones;

use std::collections::{HashMap, HashSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray, new_null_array};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::{self, Message};
use freshet_rows::data_type;

use crate::RowError;
use crate::names::{FieldNames, NESTED_LEVELS};
use crate::target::Target;

/// The estimated overhead of one array, apart from its values. Charging it limits a stream of many tiny record batches.
const ARRAY_BYTES: usize = 256;
/// A message's header may be this much larger than its bytes, when each part is counted as often as it is referred to.
const SHARED_BYTES_MAX: usize = 1 << 20;
/// A schema, or a Parquet file's footer, takes at most about this many times its size once it is read.
pub(crate) const SCHEMA_FACTOR: usize = 32;

fn malformed(reason: impl std::fmt::Display) -> RowError {
    RowError::batch(format!("not a valid Arrow stream: {reason}"))
}

pub(crate) fn read(body: &[u8], target: &mut Target) -> Result<(), RowError> {
    // Arrow checks some of its input with assertions, so a malformed stream can cause a panic. The caller discards
    // `target` after any error, so it does not matter what state the panic left it in.
    catch_unwind(AssertUnwindSafe(|| read_messages(body, target)))
        .unwrap_or_else(|_| Err(malformed("its buffers contradict its schema")))
}

fn read_messages(mut rest: &[u8], target: &mut Target) -> Result<(), RowError> {
    let Some((first, _)) = next_message(&mut rest)? else { return Ok(()) };
    let schema = first.header_as_schema().ok_or_else(|| malformed("it does not start with a schema"))?;
    if !schema.endianness().equals_to_target_endianness() {
        return Err(malformed("it is big-endian"));
    }
    let mut stream = Stream::new(Arc::new(ipc::convert::try_fb_to_schema(schema).map_err(malformed)?), target)?;
    while let Some((message, body)) = next_message(&mut rest)? {
        stream.read(message, body, target)?;
    }
    Ok(())
}

/// A message and its body, or `None` at the end of the stream.
fn next_message<'a>(rest: &mut &'a [u8]) -> Result<Option<(Message<'a>, &'a [u8])>, RowError> {
    if rest.is_empty() {
        return Ok(None);
    }
    // Streams from before Arrow 0.15 lack this marker.
    *rest = rest.strip_prefix(&[0xff; 4]).unwrap_or(rest);
    let mut take = |length: usize| rest.split_off(..length).ok_or_else(|| malformed("it is cut short"));
    let length = u32::from_le_bytes(take(4)?.try_into().expect("it has four bytes"));
    if length == 0 {
        return if rest.is_empty() { Ok(None) } else { Err(malformed("there are bytes after its end")) };
    }
    let message = read_header(take(length as usize)?).ok_or_else(|| malformed("a message's header is corrupt"))?;
    Ok(Some((message, take(message.bodyLength() as usize)?)))
}

/// Checks a message's header. Any number of a schema's fields can share one name, of which Arrow makes a copy for each.
pub(crate) fn read_header(bytes: &[u8]) -> Option<Message<'_>> {
    let max_apparent_size = 4 * bytes.len() + SHARED_BYTES_MAX;
    let limits = flatbuffers::VerifierOptions { max_apparent_size, ..Default::default() };
    let message = ipc::root_as_message_with_opts(&limits, bytes).ok()?;
    if message.header_as_schema().is_some() {
        freshet_limits::before_allocating(SCHEMA_FACTOR * bytes.len());
    }
    Some(message)
}

/// Which of a schema's fields go to which of a table's columns.
pub(crate) struct Fields {
    /// The positions in the schema of the fields that name a column, in order.
    pub positions: Vec<usize>,
    columns: Vec<usize>,
}

impl Fields {
    pub fn new(schema: &Schema, target: &mut Target) -> Result<Self, RowError> {
        let columns = target.columns(schema.fields().iter().map(|field| field.name().as_str()))?;
        let with_field: HashSet<_> = columns.iter().flatten().collect();
        let is_supplied = |column| with_field.contains(&column) || target.default(column).is_some();
        for (field, _) in schema.fields().iter().zip(&columns).filter(|(_, column)| column.is_none()) {
            check_nested(field.name(), field, NESTED_LEVELS, &target.names, &is_supplied)?;
        }
        let index = pandas::unsaved_index(schema).and_then(|name| target.names.find(&name));
        if let Some(index) = index.filter(|index| !index.is_faint() && !is_supplied(index.column)) {
            let reason = "it was the index of a pandas data frame, whose values were not saved; \
                          call reset_index() first, or save it with index=True";
            return Err(RowError { row: None, ..target.error(0, Some(index.column), reason) });
        }
        let (positions, columns): (Vec<_>, Vec<_>) =
            columns.into_iter().enumerate().filter_map(|(field, column)| Some((field, column?))).unzip();
        for (&field, &column) in positions.iter().zip(&columns) {
            convert::check_readable(schema.field(field))
                .map_err(|reason| RowError { row: None, ..target.error(0, Some(column), reason) })?;
        }
        Ok(Self { positions, columns })
    }

    /// Adds a record batch's rows to the target. The batch must have exactly the fields at `positions`, and its rows
    /// must already have been charged with [`Target::reserve_rows`].
    pub fn append(&self, batch: &RecordBatch, target: &mut Target) -> Result<(), RowError> {
        let mut start = 0;
        while start < batch.num_rows() {
            let rows = target.room().min(batch.num_rows() - start);
            let mut sources = vec![None; target.types().count()];
            for (array, &column) in batch.columns().iter().zip(&self.columns) {
                sources[column] = Some(array.slice(start, rows));
            }
            target.reserve(sources.len() * ARRAY_BYTES)?;
            let run = sources.into_iter().zip(target.types()).enumerate().map(|(column, (source, ty))| match source {
                Some(array) => convert::convert(array, column, ty, target),
                None => match target.default(column) {
                    Some(Some(text)) => {
                        target.reserve(text.len() * rows)?;
                        convert::convert(Arc::new(StringArray::new_repeated(text, rows)), column, ty, target)
                    }
                    None if target.has_table_default(column) => target.table_default(column, rows),
                    None | Some(None) => Ok(new_null_array(&data_type(ty), rows)),
                },
            });
            let run = run.collect::<Result<_, _>>()?;
            target.extend(run, rows)?;
            start += rows;
        }
        Ok(())
    }
}

/// Applies [`FieldNames::check_nested`] to so many levels of a field within `outer`, which is no column.
fn check_nested(
    outer: &str,
    field: &Field,
    levels: usize,
    names: &FieldNames,
    has_field: &dyn Fn(usize) -> bool,
) -> Result<(), RowError> {
    let (DataType::Struct(fields), 1..) = (field.data_type(), levels) else { return Ok(()) };
    fields.iter().try_for_each(|inner| {
        names.check_nested(outer, inner.name(), has_field)?;
        check_nested(outer, inner, levels - 1, names, has_field)
    })
}

struct Stream {
    schema: SchemaRef,
    fields: Fields,
    dictionaries: HashMap<i64, ArrayRef>,
}

impl Stream {
    fn new(schema: SchemaRef, target: &mut Target) -> Result<Self, RowError> {
        Ok(Self { fields: Fields::new(&schema, target)?, schema, dictionaries: HashMap::new() })
    }

    fn read(&mut self, message: Message, body: &[u8], target: &mut Target) -> Result<(), RowError> {
        let version = message.version();
        if let Some(dictionary) = message.header_as_dictionary_batch() {
            reserve(dictionary.data().ok_or_else(|| malformed("a dictionary has no values"))?, body, target)?;
            // Applying a delta to a dictionary copies the whole earlier dictionary.
            let earlier = self.dictionaries.get(&dictionary.id()).filter(|_| dictionary.isDelta());
            target.reserve(earlier.map_or(0, |earlier| earlier.get_buffer_memory_size()))?;
            return read_dictionary(&Buffer::from(body), dictionary, &self.schema, &mut self.dictionaries, &version)
                .map_err(malformed);
        }
        let batch = message.header_as_record_batch().ok_or_else(|| malformed("a message is not a batch of rows"))?;
        reserve(batch, body, target)?;
        target.reserve_rows(batch.length() as usize)?;
        let (schema, projection) = (self.schema.clone(), Some(&self.fields.positions[..]));
        let batch = read_record_batch(&Buffer::from(body), batch, schema, &self.dictionaries, projection, &version)
            .map_err(malformed)?;
        self.fields.append(&batch, target)
    }
}

/// Checks that a batch's buffers lie in its body, and accounts for what they decompress to.
fn reserve(batch: ipc::RecordBatch, body: &[u8], target: &mut Target) -> Result<(), RowError> {
    // They are decompressed together, so they are announced together.
    let mut total = 0_usize;
    for node in batch.nodes().into_iter().flatten() {
        if !(0..=node.length()).contains(&node.null_count()) {
            return Err(malformed("a column has more NULLs than rows"));
        }
        total = total.saturating_add(node.length() as usize / 8);
    }
    for buffer in batch.buffers().into_iter().flatten() {
        let bytes = body.get(buffer.offset() as usize..).and_then(|bytes| bytes.get(..buffer.length() as usize));
        let bytes = bytes.ok_or_else(|| malformed("a buffer lies outside its message"))?;
        let declared =
            bytes.first_chunk().filter(|_| batch.compression().is_some()).map(|size| i64::from_le_bytes(*size));
        total = total.saturating_add(declared.and_then(|size| size.try_into().ok()).unwrap_or(bytes.len()));
    }
    target.reserve(total)
}
