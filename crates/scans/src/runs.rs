//! Sorts some of a table's rows by an index's columns, and cuts them into blocks.
//!
//! A block is a slice with one more column in front: when each row arrived. So a reader leaves out exactly the rows that
//! have passed the retention, although a run is deleted only as a whole.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use freshet_plan::Type;
use freshet_protocol::Timestamp;
use freshet_rows::lookup::{Span, successor};
use freshet_rows::{Batch, Codec, Malformed, decode_columns, encode_slice};
use serde::{Deserialize, Serialize};

use crate::{StoredTable, ValueRange, head};

/// A block has about so many bytes of decoded rows. A request to a bucket takes no longer than for fewer.
const BLOCK_BYTES: usize = 64 << 10;
/// A run's directory has only the start of a longer key.
const KEY_BYTES_MAX: usize = 64;

pub struct StoredSlice {
    pub bytes: Bytes,
    pub watermark: Option<Timestamp>,
    pub arrived: Timestamp,
}

/// The starts of the first and the last key in a block.
#[derive(Debug, Serialize, Deserialize)]
pub struct BlockKeys {
    first: Bytes,
    last: Bytes,
}

impl BlockKeys {
    /// Whether it may have a key in one of these spans, which are in order and apart.
    pub fn meets(&self, spans: &[Span]) -> bool {
        let first = spans.partition_point(|Span(_, below)| below.as_ref().is_some_and(|below| **below <= *self.first));
        spans.get(first).is_some_and(|Span(from, _)| *from < successor(&self.last))
    }
}

pub struct SortedRun {
    /// Of each of the index's columns, unless there are no rows.
    pub ranges: Vec<Option<ValueRange>>,
    pub blocks: Vec<(BlockKeys, Vec<u8>)>,
}

/// There must be a slice. `key` has the index's columns.
pub fn sort_run(table: &StoredTable, key: &[usize], slices: Vec<StoredSlice>) -> Result<SortedRun, Malformed> {
    let decode = |slice: StoredSlice| {
        freshet_limits::interruption_point();
        let mut rows = table.timely_rows(table.columns(slice.bytes, |_| true)?, slice.watermark);
        rows.columns.insert(0, Arc::new(Int64Array::from_value(slice.arrived.0, rows.len())));
        Ok(rows)
    };
    let rows = Batch::concat(slices.into_iter().map(decode).collect::<Result<Vec<_>, _>>()?.iter());
    let (columns, types): (Vec<ArrayRef>, Vec<Type>) =
        key.iter().map(|at| (rows.columns[1 + at].clone(), table.types[*at])).unzip();
    let ranges = columns.iter().zip(&types).map(|(column, ty)| ValueRange::of(column, *ty)).collect();
    let keys = Codec::keys(&types).encode(&columns, rows.len());
    let key_of = |row: u32| keys.get(row as usize);
    let mut order = Vec::from_iter(keys.iter().map(|key| u128::from_be_bytes(head(key))).zip(0_u32..));
    order.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| key_of(a.1).cmp(key_of(b.1))));
    let start = |row: u32| Bytes::copy_from_slice(&key_of(row)[..key_of(row).len().min(KEY_BYTES_MAX)]);
    let block = |order: &[(u128, u32)]| {
        let keys = BlockKeys { first: start(order[0].1), last: start(order[order.len() - 1].1) };
        (keys, encode_slice(&rows.take(order.iter().map(|(_, row)| *row).collect()).columns))
    };
    let block_rows = (BLOCK_BYTES * rows.len() / rows.bytes().max(1)).max(1);
    Ok(SortedRun { ranges, blocks: order.chunks(block_rows).map(block).collect() })
}

/// The rows that arrived after the time up to which rows have `expired`. Columns that are not wanted may be NULL.
pub fn rows_of_block(
    block: Bytes,
    types: &[Type],
    is_wanted: impl Fn(usize) -> bool,
    expired: Option<Timestamp>,
) -> Result<Batch, Malformed> {
    let mut columns = decode_columns(block, &[&[Type::Int8], types].concat(), |at| at == 0 || is_wanted(at - 1))?;
    let arrivals = columns.remove(0);
    let is_retained =
        BooleanArray::from_unary(arrivals.as_primitive::<Int64Type>(), |it| Some(Timestamp(it)) > expired);
    Ok(Batch::inserts(columns, arrivals.len()).filter(&is_retained))
}
