//! What a gateway asks a worker to do with some slices.
//!
//! A job has no errors. One that can't be done, for whatever reason, has no outcome, and the gateway reads the slices itself.
//! The reader's row filter comes before any expression of hers, and so whether there is an outcome tells nothing of hidden rows.

use arrow::array::{ArrayRef, AsArray, BooleanArray};
use bytes::Bytes;
use foldhash::fast::FixedState;
use freshet_dataflow::{Pipeline, Streamed, without_late_rows};
use freshet_live::RowFilter;
use freshet_plan::{Expr, Plan, Type};
use freshet_protocol::results::Source;
use freshet_protocol::work::Input;
use freshet_protocol::{TableId, Timestamp, version};
use freshet_rows::{Batch, Changes, Codec, decode_columns};
use freshet_scalar::{Error, Program};
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use crate::ValueRange;

/// A larger outcome would hold up the changes for screens, which take the same connection.
pub const OUTCOME_BYTES_MAX: usize = 2 << 20;

/// What it takes to read a table's slices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredTable {
    pub id: TableId,
    pub types: Vec<Type>,
    pub watermark_column: Option<usize>,
}

impl StoredTable {
    /// The columns of a slice. Those that are not wanted may be NULL.
    pub fn columns(
        &self,
        slice: Bytes,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Result<Vec<ArrayRef>, freshet_rows::Malformed> {
        decode_columns(slice, &self.types, |at| is_wanted(at) || self.watermark_column == Some(at))
    }

    /// The rows in these columns that were not late by the slice's [`Input::watermark`].
    pub fn timely_rows(&self, columns: Vec<ArrayRef>, watermark: Option<Timestamp>) -> Batch {
        let len = columns[0].len();
        let rows = Batch::inserts(columns, len);
        match self.watermark_column.zip(watermark) {
            Some((column, watermark)) => without_late_rows(&rows, column, watermark),
            None => rows,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub table: StoredTable,
    /// The columns that the task and the row filter read, in ascending order.
    pub columns: Vec<usize>,
    /// The rows that the reader may see.
    pub row_filter: Option<Expr>,
    /// The columns whose range in each slice is wanted.
    pub ranged: Vec<usize>,
    pub task: Task,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// Gives the job's columns of the rows on which a condition is true or fails.
    Sift(Option<Expr>),
    /// Gives the result of a [`crate::Split::part`]. `others` has the encoded rows of the other relations that it reads.
    Run { plan: Plan, now: Timestamp, others: Vec<(Source, Vec<Type>, Bytes)> },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Outcome {
    /// Encoded changes.
    pub rows: Bytes,
    /// For each slice, those of the [`Job::ranged`] columns.
    pub ranges: Vec<Vec<Option<ValueRange>>>,
}

/// Takes an encoded [`Job`] and gives an encoded [`Outcome`], unless that is too large to be worth sending.
pub fn run_job(job: &[u8], slices: Vec<(Bytes, Input)>) -> Option<Bytes> {
    let outcome = version::decode::<Job>(job).ok()?.run(slices)?;
    (outcome.rows.len() <= OUTCOME_BYTES_MAX).then(|| version::encode(&outcome).into())
}

impl Job {
    pub fn encode(&self) -> Bytes {
        version::encode(self).into()
    }

    fn run(&self, slices: Vec<(Bytes, Input)>) -> Option<Outcome> {
        let mut rows = Changes::default();
        let ranges = match &self.task {
            Task::Sift(condition) => {
                let program = condition.as_ref().map(Program::compile);
                let codec = Codec::rows(&Vec::from_iter(self.columns.iter().map(|at| self.table.types[*at])));
                self.read(slices, |batch| {
                    let sent = Batch::new(
                        self.columns.iter().map(|at| batch.columns[*at].clone()).collect(),
                        batch.counts.clone(),
                    );
                    let kept = match &program {
                        Some(program) => sent.filter(&may_pass(program, &batch)?),
                        None => sent,
                    };
                    rows.append(&Changes::from_batch(&codec, &kept));
                    (rows.as_bytes().len() <= OUTCOME_BYTES_MAX).then_some(())
                })?
            }
            Task::Run { plan, now, others } => {
                let (source, codec) = (Source::Table(self.table.id), Codec::rows(&plan.types));
                let mut query = match Pipeline::new(plan, *now, source) {
                    Some(pipeline) => Query::Counted(pipeline, HashMap::default()),
                    None => Query::Whole(Streamed::new(plan, *now, Some(source)).into()),
                };
                for (other, types, rows) in others {
                    let (rows, their_codec) = (Changes::parse(rows).ok()?, Codec::rows(types));
                    rows.batches(&their_codec).try_for_each(|batch| query.feed(*other, batch, &codec)).ok()?;
                }
                let mut fed = 0;
                let ranges = self.read(slices, |batch| {
                    fed += batch.len();
                    query.feed(source, batch, &codec).ok()
                })?;
                rows = query.finish(&codec).ok()?;
                // The gateway would have about as much to do as without the job.
                (rows.iter().count() <= (fed / 2).max(freshet_rows::BATCH_ROWS_MAX)).then_some(ranges)?
            }
        };
        Some(Outcome { rows: rows.into_bytes(), ranges })
    }

    /// Gives `take` the visible rows, and returns the slices' ranges.
    fn read(
        &self,
        slices: Vec<(Bytes, Input)>,
        mut take: impl FnMut(Batch) -> Option<()>,
    ) -> Option<Vec<Vec<Option<ValueRange>>>> {
        let row_filter = self.row_filter.as_ref().map(RowFilter::new);
        let of_slice = |(bytes, input): (Bytes, Input)| {
            let is_wanted = |at| self.columns.binary_search(&at).is_ok() || self.ranged.contains(&at);
            let columns = self.table.columns(bytes, is_wanted).ok()?;
            let ranges = self.ranged.iter().map(|at| ValueRange::of(&columns[*at], self.table.types[*at])).collect();
            for rows in self.table.timely_rows(columns, input.watermark).chunks() {
                freshet_limits::interruption_point();
                take(row_filter.iter().fold(rows, |rows, filter| filter.apply(&rows)))?;
            }
            Some(ranges)
        };
        slices.into_iter().map(of_slice).collect()
    }
}

enum Query {
    Whole(Box<Streamed>),
    /// One without an aggregate, with the count of each of its rows so far. A dataflow would sort them.
    Counted(Pipeline, HashMap<Vec<u8>, i64, FixedState>),
}

impl Query {
    /// `codec` is that of its result.
    fn feed(&mut self, source: Source, rows: Batch, codec: &Codec) -> Result<(), Error> {
        match self {
            Query::Whole(query) => query.feed(source, rows),
            Query::Counted(pipeline, counts) => pipeline.feed(source, rows, &mut |rows| {
                for (row, count) in codec.encode(&rows.columns, rows.len()).iter().zip(&rows.counts) {
                    let total = counts.entry_ref(row).or_default();
                    *total = total.checked_add(*count).ok_or(Error::OF_BATCH)?;
                }
                Ok(())
            }),
        }
    }

    fn finish(self, codec: &Codec) -> Result<Changes, Error> {
        let mut rows = Changes::default();
        match self {
            Query::Whole(query) => query.finish()?.iter().for_each(|it| rows.append(&Changes::from_batch(codec, it))),
            Query::Counted(_, counts) => rows.extend(counts.iter().map(|(row, count)| (&row[..], *count))),
        }
        Ok(rows)
    }
}

/// The query tests each row again, and then meets the errors that it should.
fn may_pass(condition: &Program, rows: &Batch) -> Option<BooleanArray> {
    let (truth, failures) = condition.evaluate(&rows.columns, rows.len());
    if failures.is_empty() {
        return Some(truth.as_boolean().clone());
    }
    let mut flags = Vec::from_iter(truth.as_boolean().iter().map(|it| it == Some(true)));
    for failure in failures {
        (failure.error != Error::OF_BATCH).then(|| flags[failure.row] = true)?;
    }
    Some(flags.into())
}
