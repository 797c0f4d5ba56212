//! Where rows enter the circuit: slices of input, at level 0.

use arrow::array::{AsArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::TimestampMicrosecondType;
use bytes::Bytes;
use freshet_operators::OverBudget;
use freshet_protocol::Timestamp;
use freshet_protocol::work::Input;
use freshet_rows::{Batch, decode_slice};

use crate::circuit::{Entrance, Port};
use crate::keyed;
use crate::lane::Stop;
use crate::run::Run;

pub struct Reading {
    pub input: Input,
    pub bytes: Bytes,
    /// It is of this epoch, and not an old one that is fed to a build.
    pub live: bool,
}

impl Run<'_> {
    pub fn read<'r>(&mut self, readings: impl Iterator<Item = &'r Reading>) -> Result<(), Stop> {
        for Reading { input, bytes, live } in readings {
            // A table may be dropped in the very epoch that has input for it.
            let Some(entrance) = self.circuit.entrances.get(&input.table) else { continue };
            if !live && entrance.gates.is_empty() {
                continue;
            }
            let columns = decode_slice(bytes.clone(), &entrance.types)?;
            let rows = input.slice.rows as usize;
            if columns.iter().any(|column| column.len() != rows) {
                return Err(Stop::Malformed(format!("a slice does not have the {rows} rows that the log says")));
            }
            if entrance.keyed {
                let writes = keyed::writes(input, columns);
                writes
                    .chunks()
                    .try_for_each(|writes| self.push(Port { vertex: entrance.vertex, index: 0 }, &writes))?;
            } else {
                let rows = Batch::inserts(columns, rows);
                rows.chunks().try_for_each(|rows| self.append(entrance, rows, input.watermark, *live))?;
            }
        }
        Ok(())
    }

    fn append(
        &mut self,
        entrance: &Entrance,
        mut rows: Batch,
        watermark: Option<Timestamp>,
        live: bool,
    ) -> Result<(), OverBudget> {
        if let (Some((column, source)), Some(watermark)) = (entrance.late, watermark) {
            let late = behind(&rows, column, watermark);
            if late.count_set_bits() > 0 {
                // An old input's late rows reach a build from the state that keeps them.
                if live {
                    self.flight.late_rows += late.count_set_bits() as u64;
                    self.emit(Port { vertex: source, index: 0 }, &rows.filter(&late.clone().into()))?;
                }
                rows = rows.filter(&BooleanArray::from(!&late));
            }
        }
        let sources = if live { std::slice::from_ref(&entrance.vertex) } else { &entrance.gates };
        sources.iter().try_for_each(|vertex| self.emit(Port { vertex: *vertex, index: 0 }, &rows))
    }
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
