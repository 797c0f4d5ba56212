//! A query's result, as its client takes it.

use std::collections::VecDeque;

use freshet_plan::{Column, Type, Value};
use freshet_protocol::Epoch;
use freshet_rows::{BATCH_ROWS_MAX, Batch};
use tokio::sync::OwnedSemaphorePermit;

use super::scan::Scan;
use super::select::Stop;
use crate::{Error, Result};

/// A streamed query finds this many rows before it gives the first. Up to there it can still start over at a later
/// epoch, and an error comes in place of the rows and not after some.
const LOOKAHEAD_ROWS: usize = 16 * 1024;

pub struct Rows {
    pub epoch: Epoch,
    pub columns: Vec<Column>,
    ready: VecDeque<Batch>,
    /// With its turn among the queries that read from the workers.
    rest: Option<(Scan, OwnedSemaphorePermit)>,
}

impl Rows {
    pub(super) fn new(epoch: Epoch, columns: Vec<Column>, batches: Vec<Batch>) -> Rows {
        Rows { epoch, columns, ready: batches.into(), rest: None }
    }

    /// One column of text, a row for each line.
    pub(super) fn of_text(epoch: Epoch, name: &str, text: &str) -> Rows {
        let lines: Vec<_> = text.lines().map(|line| (vec![Value::Text(line.into())], 1)).collect();
        Rows::new(
            epoch,
            vec![Column { name: name.into(), ty: Type::Text }],
            vec![Batch::from_values(&[Type::Text], &lines)],
        )
    }

    pub(super) async fn streamed(
        epoch: Epoch,
        columns: Vec<Column>,
        mut scan: Scan,
        turn: OwnedSemaphorePermit,
    ) -> Result<Rows, Stop> {
        let (mut rows, mut found) = (Rows::new(epoch, columns, Vec::new()), 0);
        while found < LOOKAHEAD_ROWS {
            let Some(batches) = scan.next().await? else { return Ok(rows) };
            found += batches.iter().map(Batch::len).sum::<usize>();
            rows.ready.extend(batches.into_iter().filter(|batch| !batch.is_empty()));
        }
        Ok(Rows { rest: Some((scan, turn)), ..rows })
    }

    /// The next few rows, each with a count of one, or `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Batch>> {
        while self.ready.is_empty()
            && let Some((scan, _)) = &mut self.rest
        {
            match scan.next().await {
                Ok(Some(batches)) => self.ready = batches.into(),
                Ok(None) => self.rest = None,
                Err(Stop::Error(error)) => return Err(error),
                Err(Stop::TooOld) => return Err(Error::unavailable("the rows moved, or were read too slowly")),
            }
        }
        Ok(self.ready.pop_front().map(|batch| self.spell_out(batch)))
    }

    /// Repeats rows by their counts, and puts back what does not fit into one batch.
    fn spell_out(&mut self, batch: Batch) -> Batch {
        if batch.len() <= BATCH_ROWS_MAX && batch.counts.iter().all(|count| *count == 1) {
            return batch;
        }
        let copies = batch.counts.iter().zip(0..).flat_map(|(count, row)| std::iter::repeat_n(row, *count as usize));
        let taken: Vec<u32> = copies.take(BATCH_ROWS_MAX).collect();
        if let Some(&last) = taken.last().filter(|_| taken.len() == BATCH_ROWS_MAX) {
            let (start, mut counts) = (last as usize, batch.counts[last as usize..].to_vec());
            counts[0] -= taken.iter().rev().take_while(|row| **row == last).count() as i64;
            let columns = batch.columns.iter().map(|column| column.slice(start, counts.len())).collect();
            self.ready.push_front(Batch::new(columns, counts));
        }
        let len = taken.len();
        Batch::inserts(batch.take(taken).columns, len)
    }
}
