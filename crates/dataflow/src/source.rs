//! Where rows enter the circuit: slices of input, at stage 0.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat;
use arrow::datatypes::TimestampMicrosecondType;
use bytes::Bytes;
use freshet_operators::OverBudget;
use freshet_protocol::work::Input;
use freshet_protocol::{Epoch, Timestamp};
use freshet_rows::{BATCH_ROWS_MAX, Batch, decode_slice};

use crate::circuit::{Entrance, Port};
use crate::gate::LoggedGate;
use crate::keyed;
use crate::lane::Stop;
use crate::run::Run;

/// Slices are merged only up to this size as stored, so that merging makes no batch of wide rows much larger.
const MERGED_BYTES_MAX: usize = 256 * 1024;
/// A keyed table holds a slice as columns, as rows and as records, in buffers that double, before its supervisor is next asked.
const COPIES_OF_WRITES: usize = 6;

pub struct Reading {
    pub input: Input,
    pub bytes: Bytes,
    /// It is of this epoch, and not an old one that is fed to a build.
    pub live: bool,
}

impl Reading {
    /// Its own part of `bytes`, which the slices of a bundle share.
    pub fn size(&self) -> usize {
        self.input.slice.bundled.map_or(self.bytes.len(), |_| self.input.slice.bytes as usize)
    }

    fn decode(&self, entrance: &Entrance) -> Result<Vec<ArrayRef>, Stop> {
        let pieces = self.input.slice.pieces(&self.bytes);
        let pieces = pieces.ok_or_else(|| Stop::Malformed("a bundle lacks a slice that the log names".into()))?;
        let pieces = pieces.into_iter().map(|piece| decode_slice(piece, &entrance.types));
        let columns = concatenate(&pieces.collect::<Result<Vec<_>, _>>()?);
        let rows = self.input.slice.rows as usize;
        if columns.iter().any(|column| column.len() != rows) {
            return Err(Stop::Malformed(format!("a slice does not have the {rows} rows that the log says")));
        }
        Ok(columns)
    }
}

/// The columns of several slices of one table, end to end.
fn concatenate(pieces: &[Vec<ArrayRef>]) -> Vec<ArrayRef> {
    let column = |index: usize| concat(&pieces.iter().map(|columns| &*columns[index]).collect::<Vec<_>>());
    (0..pieces[0].len()).map(column).collect::<Result<_, _>>().expect("the slices have the same types, and are small")
}

impl Run<'_> {
    pub fn read<'r>(&mut self, readings: impl Iterator<Item = &'r Reading>) -> Result<(), Stop> {
        let mut readings: Vec<_> = readings.collect();
        readings.sort_by_key(|reading| (reading.live, reading.input.table));
        let mut readings = readings.into_iter().peekable();
        while let Some(first @ Reading { input, live, .. }) = readings.next() {
            // A table may be dropped in the very epoch that has input for it.
            let Some(entrance) = self.circuit.entrances.get(&input.table) else { continue };
            let gates_of = |input| entrance.gates.iter().copied().filter(move |gate| !live && gate.wants(input));
            let gates: Vec<LoggedGate> = gates_of(input).collect();
            if !live && gates.is_empty() {
                continue;
            }
            let columns = self.decode(first, entrance)?;
            if entrance.keyed {
                let writes = keyed::writes(input, columns);
                for writes in writes.chunks() {
                    self.take_rows(&writes, |run, writes| {
                        run.push(Port { vertex: entrance.vertex, index: 0 }, writes)
                    })?;
                }
            } else {
                let (present, needs_arrival) = (self.flight.original_epoch, self.circuit.stamps_old_rows);
                let arrival = |input: &Input| input.replayed.filter(|_| needs_arrival).map_or(present, |it| it.epoch);
                self.flight.arrival = arrival(input);
                // Every batch costs something in each operator that reads the table, so small slices go in together.
                let (mut pieces, mut rows, mut bytes) = (vec![columns], input.slice.rows as usize, first.size());
                while let Some(next) = readings.next_if(|next| {
                    (next.live, next.input.table, next.input.watermark) == (*live, input.table, input.watermark)
                        && arrival(&next.input) == arrival(input)
                        && gates_of(&next.input).eq(gates.iter().copied())
                        && rows + next.input.slice.rows as usize <= BATCH_ROWS_MAX
                        && bytes + next.size() <= MERGED_BYTES_MAX
                }) {
                    pieces.push(self.decode(next, entrance)?);
                    rows += next.input.slice.rows as usize;
                    bytes += next.size();
                }
                let rows = Batch::inserts(concatenate(&pieces), rows);
                for rows in rows.chunks() {
                    let gates = (!live).then_some(&gates[..]);
                    let append =
                        |run: &mut Self, rows: &Batch| run.append(entrance, rows.clone(), input.watermark, gates);
                    self.take_rows(&rows, append)?;
                }
            }
        }
        Ok(())
    }

    fn decode(&mut self, reading: &Reading, entrance: &Entrance) -> Result<Vec<ArrayRef>, Stop> {
        self.timed(entrance.vertex, |run| {
            // The rows of each batch are counted when its turn comes.
            run.probe.reads.add_rows(0, reading.size());
            if entrance.keyed {
                freshet_limits::before_allocating(COPIES_OF_WRITES * reading.size());
            }
            let columns = reading.decode(entrance)?;
            let bytes = Batch::inserts(columns.clone(), reading.input.slice.rows as usize).bytes();
            run.probe.reads.add_rows(0, bytes.saturating_sub(reading.size()));
            Ok(columns)
        })
    }

    /// Old rows go to their `gates`, and live ones to the table's readers.
    fn append(
        &mut self,
        entrance: &Entrance,
        mut rows: Batch,
        watermark: Option<Timestamp>,
        gates: Option<&[LoggedGate]>,
    ) -> Result<(), OverBudget> {
        let to_gates = |run: &mut Self, is_late, rows: &Batch| {
            let mut gates = gates.into_iter().flatten().filter(|gate| gate.is_late == is_late);
            gates.try_for_each(|gate| run.emit(Port { vertex: gate.vertex, index: 0 }, rows))
        };
        if let (Some((column, source)), Some(watermark)) = (entrance.late, watermark) {
            let late = behind(&rows, column, watermark);
            if late.count_set_bits() > 0 {
                let late_rows = rows.filter(&late.clone().into());
                if gates.is_none() {
                    if entrance.counts_late_rows {
                        self.flight.late_rows += late_rows.len() as u64;
                    }
                    self.emit(Port { vertex: source, index: 0 }, &late_rows)?;
                }
                to_gates(self, true, &late_rows)?;
                rows = rows.filter(&BooleanArray::from(!&late));
            }
        }
        match gates {
            None => self.emit(Port { vertex: entrance.vertex, index: 0 }, &rows),
            Some(_) => to_gates(self, false, &rows),
        }
    }
}

/// The rows of an append-only table that its readers get, of a slice that came with this watermark.
pub fn without_late_rows(rows: &Batch, column: usize, watermark: Timestamp) -> Batch {
    rows.filter(&BooleanArray::from(!&behind(rows, column, watermark)))
}

/// The rows with this epoch as their first column.
pub fn stamped(rows: &Batch, epoch: Epoch) -> Batch {
    let mut rows = rows.clone();
    rows.columns.insert(0, Arc::new(Int64Array::from_value(epoch.0 as i64, rows.len())));
    rows
}

/// NULL is never late.
fn behind(rows: &Batch, column: usize, watermark: Timestamp) -> BooleanBuffer {
    let times = rows.columns[column].as_primitive::<TimestampMicrosecondType>();
    let values = times.values();
    let late = BooleanBuffer::collect_bool(values.len(), |row| values[row] < watermark.0);
    match rows.columns[column].nulls() {
        Some(valid) => &late & valid.inner(),
        None => late,
    }
}
