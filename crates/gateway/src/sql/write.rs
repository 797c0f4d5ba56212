//! `INSERT`, `UPDATE` and `DELETE`: the rows of a query, ingested as one batch.
//!
//! The query reads one epoch and the batch lands in a later one, so what others write in between is not seen.

use arrow::array::Array;
use freshet_delivery::Version;
use freshet_plan::{Op, Table};
use freshet_protocol::Epoch;
use freshet_protocol::work::Operation;
use freshet_rows::Batch;
use freshet_sql::{Select, Write};

use super::Running;
use crate::{Acknowledgement, Destination, Error, Gateway, Kind, Result};

/// As for a batch that is sent as such.
const WRITE_BYTES_MAX: usize = 64 * 1024 * 1024;

impl Gateway {
    pub(super) async fn write(
        &self,
        running: &Running,
        version: &std::sync::Arc<Version>,
        write: Write,
        min_epoch: Epoch,
        client: &str,
    ) -> Result<Acknowledgement> {
        let Write { table: id, operation, plan } = write;
        let table = &version.catalog.tables[&id];
        let (mut batches, mut bytes, mut memory) = (Vec::new(), 0, self.memory.statements.claim());
        // Of two rows with one key the later wins, so rows that are written out keep their order.
        if let Op::Values(rows) = plan.op {
            let rows: Vec<_> = rows.into_iter().map(|row| (row, 1)).collect();
            batches.extend(Batch::from_values(&plan.types, &rows).chunks());
        } else {
            let select = Select { plan, columns: table.columns.clone(), order: Vec::new() };
            let mut rows = running.select(version, select, min_epoch).await?;
            while let Some(batch) = rows.next().await? {
                bytes += batch
                    .columns
                    .iter()
                    .filter_map(|column| column.to_data().get_slice_memory_size().ok())
                    .sum::<usize>();
                if bytes > WRITE_BYTES_MAX {
                    return Err(Error::new(Kind::TooLarge, "too_large", "one statement can write at most 64 MiB"));
                }
                memory.resize_patiently(bytes).await?;
                batches.push(batch);
            }
        }
        batches.iter().try_for_each(|batch| check_required(table, operation, batch))?;

        let destination = Destination { table: table.name.clone(), operation, sequence: None };
        let admission = self.admit(destination, client, bytes).await?;
        if admission.table().0 != id {
            return Err(Error::new(Kind::NotFound, "undefined_table", format!("\"{}\" was dropped", table.name)));
        }
        let written = admission.ingest_with(|_| Ok(batches.into_iter().map(|batch| batch.columns).collect())).await;
        written.map_err(|error| match error.kind {
            Kind::Unavailable if error.code == "unavailable" => {
                error.hint("The rows may or may not have been written. Look before you try again.")
            }
            _ => error,
        })
    }
}

fn check_required(table: &Table, operation: Operation, batch: &Batch) -> Result<()> {
    let required =
        if operation == Operation::Delete { table.key.as_deref().unwrap_or_default() } else { &table.required };
    let Some(column) = required.iter().find(|column| batch.columns[**column].null_count() > 0) else { return Ok(()) };
    let message = format!("column \"{}\" of \"{}\" can't be NULL", table.columns[*column].name, table.name);
    Err(Error { sqlstate: "23502", ..Error::new(Kind::Invalid, "not_null_violation", message) })
}
