//! Reads a whole Parquet file. The `parquet` crate decodes it into Arrow arrays, which are then converted like those of
//! an Arrow stream.
//!
//! That crate trusts the sizes that a file declares, and has no limits of its own. So we check each declaration that it
//! allocates by: the schema in `footer`, the widths of its fields here, a page's size in `stored`, and its values in `values`.

mod extent;
mod footer;
mod stored;
mod types;
mod values;

use std::panic::{AssertUnwindSafe, catch_unwind};

use ::parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use ::parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use ::parquet::errors::ParquetError;
use arrow::datatypes::DataType;
use bytes::Bytes;

pub use self::extent::ParquetExtent;
use self::stored::PAGE_BYTES_MAX;
pub use self::types::ParquetTypes;
use self::values::{CheckedFile, value_bytes};
use crate::RowError;
use crate::ipc::Fields;
use crate::target::Target;

/// Enough for the library to recurse through the deepest schema that is accepted.
const STACK_BYTES: usize = 64 * 1024 * 1024;
/// How many rows are decoded at a time. It is small because rows are charged against the limit only after they are
/// decoded.
const STEP_ROWS: usize = 4096;
/// A step has fewer rows if its values of a fixed width would take more than this.
const STEP_BYTES_MAX: usize = 4 << 20;

fn malformed(reason: impl std::fmt::Display) -> RowError {
    RowError::batch(format!("can't read the Parquet file: {reason}"))
}

fn too_large() -> ParquetError {
    ParquetError::General("it is too large once decompressed; `freshet ingest` sends a file in parts".to_owned())
}

pub(crate) fn read(body: &[u8], target: &mut Target) -> Result<(), RowError> {
    // The library checks some of its input with assertions, so a malformed file can cause a panic. The caller discards
    // `target` after any error.
    let read = || stacker::grow(STACK_BYTES, || read_rows(Bytes::copy_from_slice(body), target));
    catch_unwind(AssertUnwindSafe(read)).unwrap_or_else(|_| Err(malformed("its pages contradict its footer")))
}

fn read_rows(file: Bytes, target: &mut Target) -> Result<(), RowError> {
    let (loaded, mut extent) = footer::read(&file)?;
    for piece in file[..extent.head_bytes as usize].chunks(STEP_BYTES_MAX) {
        extent.check_head(piece).map_err(malformed)?;
    }
    let types = ParquetTypes::new(&loaded, as_view).map_err(malformed)?;
    let fields = Fields::new(types.metadata.schema(), target)?;
    let schema = types.metadata.parquet_schema();
    let projection = ProjectionMask::roots(schema, fields.positions.iter().copied());
    let read_leaves = (0..schema.num_columns()).filter(|leaf| projection.leaf_included(*leaf));
    let row_bytes: usize = read_leaves.map(|leaf| value_bytes(&schema.column(leaf))).sum();
    if row_bytes > PAGE_BYTES_MAX {
        return Err(malformed(too_large()));
    }
    freshet_limits::before_allocating(row_bytes);
    let step_rows = (STEP_BYTES_MAX / row_bytes.max(1)).clamp(1, STEP_ROWS);
    let levels = parquet_to_arrow_field_levels(schema, projection, Some(types.metadata.schema().fields()));
    let file = CheckedFile::new(file, types.metadata.metadata().clone());
    let reader = ParquetRecordBatchReader::try_new_with_row_groups(&levels.map_err(malformed)?, &file, step_rows, None);
    let mut rows = 0;
    for batch in reader.map_err(malformed)? {
        let positions = || fields.positions.iter().copied();
        let batch = batch.and_then(|batch| types.restore_zones(types.finish(batch, positions())?, positions()));
        let batch = batch.map_err(malformed)?;
        target.reserve_rows(batch.num_rows())?;
        fields.append(&batch, target)?;
        rows += batch.num_rows() as u64;
    }
    extent.check_rows(rows).map_err(malformed)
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
