//! `COPY FROM`: a write whose rows the front end receives and decodes.

use arrow::array::ArrayRef;
use freshet_plan::{Column, Formula, Relation, Table};
use freshet_protocol::Timestamp;
use freshet_protocol::work::Operation;
use freshet_rows::Batch;
use freshet_sql::Write;
use freshet_uplink::Room;

use super::Session;
use super::rights::refuse_blind_insert;
use super::schema::Schema;
use super::stored::types_of;
use super::unique::Spares;
use crate::ingest::{check_target, table_changed};
use crate::{Admission, Destination, Error, Kind, Result};

/// A `COPY FROM` that waits for its data.
pub struct CopyIn {
    /// The columns that the data has.
    pub columns: Vec<Column>,
    schema: Schema,
    /// Its plan has no rows.
    write: Write,
    way: Way,
}

enum Way {
    /// Rows that are alone in their transaction, and need no look at the stored ones, are ingested as they are decoded.
    Direct(Box<Admission>),
    /// Any others are decoded first, and are then written like those of an `INSERT`.
    Collected(Room),
}

impl CopyIn {
    /// What the table's defaults are to read as `now()`.
    pub fn now(&self) -> Timestamp {
        self.write.now
    }

    /// Makes room for so many bytes of data in all.
    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        match &mut self.way {
            Way::Direct(admission) => admission.grow_to(bytes),
            Way::Collected(room) => Ok(room.grow_to(bytes)?),
        }
    }
}

impl Session {
    /// Begins to copy into these columns of a table, or into all that are not generated if none are named.
    pub async fn begin_copy(&mut self, name: &str, columns: &[String]) -> Result<CopyIn> {
        let running = self.start()?;
        let schema = self.schema(&running, true).await?;
        let (catalog, operation) = (schema.catalog(), Operation::Insert);
        let name = freshet_sql::resolve_name(catalog, &self.settings.search_path(), name)?;
        let name = catalog.whole_name(&name);
        self.grant.may_ingest(name)?;
        self.settings.check_writable("COPY FROM")?;
        self.settings.note_rows_touched();
        self.transaction.check_unaltered(&schema.stored.catalog)?;
        let Some(Relation::Table(id)) = catalog.find(name) else {
            return Err(Error::new(Kind::NotFound, "undefined_table", format!("there is no table \"{name}\"")));
        };
        check_target(catalog, id, operation)?;
        let table = &catalog.tables[&id];
        let columns = named_columns(table, columns)?;
        let now = self.begin_write(&running, &schema).await?;
        let mut timed = table.constraints.defaults.values().filter(|default| default.reads(Formula::NOW));
        let now = if timed.all(Formula::reads_statement_time) { self.gateway.stamp().await? } else { now };
        drop(running);
        let omitted = table
            .live_columns()
            .filter(|(at, column)| table.replaces_rows && !columns.contains(column) && !table.is_generated(*at));
        let is_left_out = |at: &usize| !columns.contains(&table.columns[*at]);
        let write = Write {
            is_plain_insert: table.key.is_some(),
            omitted: omitted.map(|(at, _)| at).collect(),
            stamped: table.stamped_key_columns().filter(is_left_out).collect(),
            numbered: table.constraints.identities.keys().copied().filter(is_left_out).collect(),
            now,
            ..Write::of_given_rows(id, types_of(table))
        };
        refuse_blind_insert(&self.grant, catalog, &write, "COPY")?;
        let reads_rows = Spares::of(table, &write) == Spares::AllRows
            || !write.omitted.is_empty()
            || !write.numbered.is_empty()
            || self.settings.snapshot().is_some()
            || self.may_meet_hidden_rows(&schema, &write)?;
        let way = if self.is_alone() && !reads_rows {
            let destination = Destination { table: name.into(), operation, sequence: None };
            let admission = self.gateway.admit(destination, &self.grant, &self.client, 0).await?;
            let admitted = admission.table().1;
            if (&admitted.columns, admitted.replaces_rows) != (&table.columns, table.replaces_rows)
                || admitted.key != table.key
            {
                return Err(table_changed(name));
            }
            Way::Direct(admission.into())
        } else {
            Way::Collected(self.gateway.uplink.admit(self.client.as_str().into(), 0).await?)
        };
        Ok(CopyIn { columns, schema, write, way })
    }

    /// The columns that `COPY .. TO` gives of this relation if it names none, unless that is all of them.
    pub async fn columns_to_copy(&mut self, name: &str) -> Result<Vec<String>> {
        let schema = self.schema(&self.start()?, true).await?;
        let catalog = schema.catalog();
        let name = freshet_sql::resolve_name(catalog, &self.settings.search_path(), name)?;
        Ok(match catalog.find(catalog.whole_name(&name)) {
            Some(Relation::Table(id)) if !catalog.tables[&id].constraints.generated.is_empty() => {
                named_columns(&catalog.tables[&id], &[])?.into_iter().map(|column| column.name).collect()
            }
            _ => Vec::new(),
        })
    }

    /// Writes the slices that `decode` hands over, each with all of the table's columns. Returns how many rows they had.
    pub async fn copy(
        &mut self,
        CopyIn { schema, write, way, .. }: CopyIn,
        decode: impl FnOnce(&Table, &mut dyn FnMut(Vec<ArrayRef>)) -> Result<()> + Send + 'static,
    ) -> Result<u64> {
        self.grant.is_valid()?;
        let room = match way {
            Way::Direct(admission) => return Ok(self.submit(*admission, |it| it.ingest_each(decode)).await?.rows),
            Way::Collected(room) => room,
        };
        let (running, mut table) = (self.start()?, schema.catalog().tables[&write.table].clone());
        if !write.numbered.is_empty() {
            // The rows are completed and tested once they have their numbers.
            let generated = std::mem::take(&mut table.constraints.generated);
            table.required.retain(|at| !write.numbered.contains(at) && !generated.contains_key(at));
            table.constraints.checks.clear();
        }
        let collect = move || {
            let mut batches = Vec::new();
            decode(&table, &mut |columns| batches.extend(Batch::inserts(columns.clone(), columns[0].len()).chunks()))?;
            drop(room);
            Ok(batches)
        };
        let batches = Some(running.compute(collect).await?);
        match self.is_alone() {
            true => Ok(self.write(&running, &schema, write, batches).await?.rows),
            false => Ok(self.write_later(&running, &schema, write, batches).await?.rows),
        }
    }
}

fn named_columns(table: &Table, names: &[String]) -> Result<Vec<Column>> {
    let all = || table.live_columns().map(|(_, column)| column.clone());
    let named = |name: &String| {
        let message = || format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
        let missing = || Error { sqlstate: "42703", ..Error::new(Kind::Invalid, "undefined_column", message()) };
        all().find(|column| column.name == *name).ok_or_else(missing)
    };
    let given = table.live_columns().filter(|(at, _)| !table.is_generated(*at)).map(|(_, column)| column.clone());
    if names.is_empty() { Ok(given.collect()) } else { names.iter().map(named).collect() }
}
