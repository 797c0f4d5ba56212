//! Streams one table's Parquet files in the order of the events. It holds one batch of rows at a time.

use std::{ops::Range, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, DurationMillisecondArray, RecordBatch, Scalar},
    compute::{cast, concat_batches, filter_record_batch},
    datatypes::{DataType, Schema, UInt64Type},
    row::{RowConverter, SortField},
};
use freshet_tidewater::Share;
use xxhash_rust::xxh3::xxh3_64;

/// The column that gives each row's position among the events of all tables.
const POSITION_COLUMN: &str = "_seq";
/// Few enough that decoding them does not hold a producer up for more than a few milliseconds.
const DECODED_ROWS: usize = 8_192;

type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

/// One producer's way through a table.
pub struct Cursor {
    batches: Batches,
    /// Rows that were decoded and not yet asked for, and their positions.
    pending: Option<(RecordBatch, Vec<u64>)>,
    rows_decoded: u64,
    last_position: u64,
    /// Without a position column, the rows are spread evenly over the events.
    events_per_row: f64,
    key: Vec<String>,
    share: Share,
    /// As [`super::Folder::shift_ms`].
    shift_ms: Option<i64>,
}

impl Cursor {
    /// The `files` hold `rows` rows, and the workload has `events` in all.
    pub fn new(
        files: Vec<PathBuf>,
        rows: u64,
        events: u64,
        key: Vec<String>,
        share: Share,
        shift_ms: Option<i64>,
    ) -> Cursor {
        let events_per_row = events as f64 / rows as f64;
        Cursor {
            batches: batches(files),
            pending: None,
            rows_decoded: 0,
            last_position: 0,
            events_per_row,
            key,
            share,
            shift_ms,
        }
    }

    /// This producer's rows among some events. Rows before them are skipped for good.
    pub fn rows(&mut self, events: Range<u64>) -> Result<RecordBatch> {
        let mut pieces = Vec::new();
        while let Some((rows, mut positions)) = self.next_batch()? {
            let [first, end] = [events.start, events.end].map(|event| positions.partition_point(|&at| at < event));
            if first < end {
                pieces.push(rows.slice(first, end - first));
            }
            if end < positions.len() {
                positions.drain(..end);
                self.pending = Some((rows.slice(end, positions.len()), positions));
                break;
            }
        }
        match pieces.first() {
            Some(first) => self.own_share(concat_batches(&first.schema(), &pieces)?),
            None => Ok(RecordBatch::new_empty(Arc::new(Schema::empty()))),
        }
    }

    fn next_batch(&mut self) -> Result<Option<(RecordBatch, Vec<u64>)>> {
        if let Some(pending) = self.pending.take() {
            return Ok(Some(pending));
        }
        let Some(mut rows) = self.batches.next().transpose()? else { return Ok(None) };
        let numbers = self.rows_decoded..self.rows_decoded + rows.num_rows() as u64;
        self.rows_decoded = numbers.end;
        let positions: Vec<u64> = match rows.schema().index_of(POSITION_COLUMN) {
            Ok(column) => {
                let positions = cast(&rows.remove_column(column), &DataType::UInt64)?;
                ensure!(positions.null_count() == 0, "{POSITION_COLUMN} must be a whole number from 0 up");
                positions.as_primitive::<UInt64Type>().values().to_vec()
            }
            Err(_) => numbers.map(|number| (number as f64 * self.events_per_row) as u64).collect(),
        };
        let in_order = [&self.last_position].into_iter().chain(&positions).is_sorted();
        ensure!(in_order, "each table's rows must be in the order of {POSITION_COLUMN}");
        self.last_position = positions.last().copied().unwrap_or(self.last_position);
        if let Some(shift_ms) = self.shift_ms {
            let shifted = rows.columns().iter().map(|column| shifted(column, shift_ms));
            rows = RecordBatch::try_new(rows.schema(), shifted.collect::<Result<_>>()?)?;
        }
        Ok(Some((rows, positions)))
    }

    /// A key always belongs to the same producer, so that its changes stay in order.
    fn own_share(&self, rows: RecordBatch) -> Result<RecordBatch> {
        let Share { index, count } = self.share;
        if count == 1 {
            return Ok(rows);
        }
        let column = |name: &String| {
            rows.column_by_name(name).cloned().with_context(|| format!("a file lacks the key column {name}"))
        };
        // The rows of an append-only table are dealt out in turn, by their numbers in the table.
        let own: BooleanArray = if self.key.is_empty() {
            let pending = self.pending.as_ref().map_or(0, |(_, positions)| positions.len());
            let end = self.rows_decoded - pending as u64;
            (end - rows.num_rows() as u64..end).map(|number| number % count == index).collect()
        } else {
            let columns = self.key.iter().map(column).collect::<Result<Vec<_>>>()?;
            let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
            let keys = RowConverter::new(fields.collect())?.convert_columns(&columns)?;
            keys.iter().map(|key| xxh3_64(key.as_ref()) % count == index).collect()
        };
        Ok(filter_record_batch(&rows, &own)?)
    }
}

/// The column, later by so much if it has timestamps.
fn shifted(column: &ArrayRef, shift_ms: i64) -> Result<ArrayRef> {
    let DataType::Timestamp(unit, _) = column.data_type() else { return Ok(column.clone()) };
    let shift = cast(&DurationMillisecondArray::from(vec![shift_ms]), &DataType::Duration(*unit))?;
    Ok(arrow::compute::kernels::numeric::add(column, &Scalar::new(shift))?)
}

/// The rows of the files, one file after another.
pub fn batches(files: Vec<PathBuf>) -> Batches {
    Box::new(files.into_iter().flat_map(|path| -> Batches {
        match super::open(&path).and_then(|file| Ok(file.with_batch_size(DECODED_ROWS).build()?)) {
            Ok(file) => Box::new(file.map(move |rows| rows.with_context(|| format!("can't read {}", path.display())))),
            Err(error) => Box::new(std::iter::once(Err(error))),
        }
    }))
}
