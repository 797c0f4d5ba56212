//! `COPY FROM`: a write whose rows the front end receives and decodes.

use std::sync::Arc;

use arrow::array::ArrayRef;
use freshet_delivery::Version;
use freshet_plan::{Column, Op, Plan, Table};
use freshet_protocol::work::Operation;
use freshet_rows::Batch;
use freshet_sql::{RepeatedKeys, Write};

use super::Session;
use super::rights::refuse_blind_insert;
use super::stored::types_of;
use crate::{Admission, Destination, Error, Kind, Result};

/// A `COPY FROM` that waits for its data.
pub struct CopyIn {
    /// The columns that the data has.
    pub columns: Vec<Column>,
    version: Arc<Version>,
    /// Its plan has no rows.
    write: Write,
    admission: Admission,
}

impl CopyIn {
    /// Makes room for so many bytes of data in all.
    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        self.admission.grow_to(bytes)
    }
}

impl Session {
    /// Begins to copy into these columns of a table, or into all of them if none are named.
    pub async fn begin_copy(&mut self, name: &str, columns: &[String]) -> Result<CopyIn> {
        let version = self.gateway.catalog_since(self.min_epoch).await?;
        let name = version.catalog.whole_name(name);
        self.grant.may_ingest(name)?;
        self.settings.check_writable("COPY FROM")?;
        let destination = Destination { table: name.into(), operation: Operation::Insert, sequence: None };
        let admission = self.gateway.admit(destination, &self.client, 0).await?;
        let (version, (id, table)) = (admission.version.clone(), admission.table());
        let (columns, write) = (named_columns(table, columns)?, |omitted| Write {
            table: id,
            operation: Operation::Insert,
            plan: Plan { op: Op::Values(Vec::new()), inputs: Vec::new(), types: types_of(table) },
            repeated_keys: RepeatedKeys::LastWins,
            omitted,
            first_changed: 0,
        });
        let omitted = table.live_columns().filter(|(_, column)| table.key.is_some() && !columns.contains(column));
        let write = write(omitted.map(|(at, _)| at).collect());
        refuse_blind_insert(&self.grant, &version.catalog, &write, "COPY")?;
        Ok(CopyIn { columns, version, write, admission })
    }

    /// Writes the slices that `decode` hands over, each with all of the table's columns. Returns how many rows they had.
    pub async fn copy(
        &mut self,
        CopyIn { version, write, admission, .. }: CopyIn,
        decode: impl FnOnce(&Table, &mut dyn FnMut(Vec<ArrayRef>)) -> Result<()> + Send + 'static,
    ) -> Result<u64> {
        self.grant.is_valid()?;
        if write.omitted.is_empty() {
            return Ok(self.submit(admission, |admission| admission.ingest_each(decode)).await?.rows);
        }
        let (running, table) = (self.start()?, admission.table().1.clone());
        let collect = move || {
            let mut batches = Vec::new();
            decode(&table, &mut |columns| batches.push(Batch::inserts(columns.clone(), columns[0].len())))?;
            Ok(batches)
        };
        let batches = running.compute(collect).await?;
        drop(admission);
        Ok(self.write(&running, &version, write, Some(batches)).await?.rows)
    }
}

fn named_columns(table: &Table, names: &[String]) -> Result<Vec<Column>> {
    let all = || table.live_columns().map(|(_, column)| column.clone());
    let named = |name: &String| {
        let message = || format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
        let missing = || Error { sqlstate: "42703", ..Error::new(Kind::Invalid, "undefined_column", message()) };
        all().find(|column| column.name == *name).ok_or_else(missing)
    };
    if names.is_empty() { Ok(all().collect()) } else { names.iter().map(named).collect() }
}
