//! A query's result, as its client takes it.

use std::collections::VecDeque;

use arrow::array::AsArray;
use freshet_limits::Claim;
use freshet_plan::{Column, Type, Value};
use freshet_protocol::Epoch;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Codec, key_hash};

use super::Running;
use super::scan::Scan;
use super::select::Stop;
use crate::{Error, Result};

/// A streamed query finds this many rows before it gives the first. Up to there it can still start over at a later
/// epoch, and an error comes in place of the rows and not after some.
const LOOKAHEAD_ROWS: usize = 16 * 1024;
/// It stops looking ahead at this size, however few rows it has.
const LOOKAHEAD_BYTES: usize = 2 << 20;
/// Rows are handed out about this much text at a time, since whoever takes them makes a copy to send.
const PIECE_BYTES: usize = 128 * 1024;

pub struct Rows {
    pub epoch: Epoch,
    pub columns: Vec<Column>,
    ready: VecDeque<Batch>,
    /// Covers `ready`, unless that is only a few lines of text.
    memory: Option<Claim>,
    rest: Option<Scan>,
}

/// Lets a statement's supervisor judge a result by what it will take as [`Rows`], which copies a repeated column each time.
pub(super) fn announce_copies(batches: &[Batch]) {
    freshet_limits::before_allocating(batches.iter().map(Batch::repeated_bytes).sum());
}

impl Rows {
    pub(super) fn new(epoch: Epoch, columns: Vec<Column>, batches: Vec<Batch>) -> Rows {
        Rows { epoch, columns, ready: batches.into(), memory: None, rest: None }
    }

    /// Has a claim cover the rows for as long as they wait to be taken.
    pub(super) fn claiming(mut self, claim: Claim) -> Rows {
        self.memory = Some(claim);
        self.account();
        self
    }

    fn held_bytes(&self) -> usize {
        self.ready.iter().flat_map(|batch| &batch.columns).map(|it| it.get_buffer_memory_size()).sum()
    }

    /// Gives the bytes that are held.
    fn account(&mut self) -> usize {
        let bytes = self.held_bytes();
        if let Some(memory) = &mut self.memory {
            memory.force(bytes);
        }
        bytes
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

    pub(super) async fn streamed(epoch: Epoch, columns: Vec<Column>, mut scan: Scan) -> Result<Rows, Stop> {
        let (mut rows, mut found) = (Rows::new(epoch, columns, Vec::new()).claiming(scan.claim()), 0);
        while rows.account() < LOOKAHEAD_BYTES && found < LOOKAHEAD_ROWS {
            let Some(batches) = scan.next().await? else { return Ok(rows) };
            found += batches.iter().map(Batch::len).sum::<usize>();
            rows.ready.extend(batches.into_iter().filter(|batch| !batch.is_empty()));
        }
        Ok(Rows { rest: Some(scan), ..rows })
    }

    /// Finds all remaining rows, as far as memory allows, so that taking them can no longer fail.
    pub(super) async fn find_all(&mut self) -> Result<()> {
        while self.find_more().await? {
            let bytes = self.held_bytes();
            if let Some(memory) = &mut self.memory {
                memory.resize_patiently(bytes).await?;
            }
        }
        Ok(())
    }

    /// A hash of the rows that have been found and not taken, whatever their order.
    pub(super) async fn digest(&self, running: &Running) -> Result<u64> {
        let (batches, types) = (self.ready.clone(), Vec::from_iter(self.columns.iter().map(|column| column.ty)));
        let add_up = move || {
            let (codec, mut sum) = (Codec::rows(&types), 0u64);
            for batch in batches {
                for (row, count) in codec.encode(&batch.columns, batch.len()).iter().zip(batch.counts.iter()) {
                    sum = sum.wrapping_add(key_hash(row).wrapping_mul(*count as u64));
                }
            }
            Ok(sum)
        };
        running.compute(add_up).await
    }

    /// Returns false if the scan had ended before.
    async fn find_more(&mut self) -> Result<bool> {
        let Some(scan) = &mut self.rest else { return Ok(false) };
        // It has a turn only while it reads, or clients who keep their cursors open could hold all turns.
        let _turn = scan.running().take_turn().await?;
        match scan.next().await {
            Ok(Some(batches)) => self.ready.extend(batches),
            Ok(None) => self.rest = None,
            Err(Stop::Error(error)) => return Err(error),
            Err(Stop::TooOld) if scan.go_on() => {}
            Err(Stop::TooOld) => return Err(Error::unavailable("the rows moved, or were read too slowly")),
        }
        Ok(true)
    }

    /// The next few rows, each with a count of one, or `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Batch>> {
        while self.ready.is_empty() && self.find_more().await? {
            self.account();
        }
        if self.ready.is_empty() {
            self.account();
        }
        Ok(self.ready.pop_front().map(|batch| self.spell_out(batch)))
    }

    /// Repeats rows by their counts, and puts back what does not fit into one piece.
    fn spell_out(&mut self, batch: Batch) -> Batch {
        let offsets: Vec<&[i32]> = (batch.columns.iter())
            .filter_map(|column| match column.as_string_opt::<i32>() {
                Some(texts) => Some(texts.value_offsets()),
                None => column.as_binary_opt::<i32>().map(|bytes| bytes.value_offsets()),
            })
            .collect();
        let row_bytes = |row: usize| offsets.iter().map(|it| (it[row + 1] - it[row]) as usize).sum::<usize>();
        let (mut taken, mut bytes, mut row, mut copies) = (Vec::new(), 0, 0, 0);
        while row < batch.len() && taken.len() < BATCH_ROWS_MAX && bytes < PIECE_BYTES {
            if copies < batch.counts[row] {
                taken.push(row as u32);
                bytes += row_bytes(row) + size_of::<u64>() * batch.columns.len();
                copies += 1;
            }
            if copies >= batch.counts[row] {
                row += 1;
                copies = 0;
            }
        }
        if row < batch.len() {
            let mut counts = batch.counts[row..].to_vec();
            counts[0] -= copies;
            let columns = batch.columns.iter().map(|column| column.slice(row, counts.len())).collect();
            self.ready.push_front(Batch::new(columns, counts));
        }
        let len = taken.len();
        Batch::inserts(batch.take(taken).columns, len)
    }
}
