//! An `ALTER TABLE` that must test or change the stored rows: see [`Rewrite`].
//!
//! The statement is a transaction that reads the rows, changes the catalog, and writes them again. Its commit fails if
//! anybody else has written to the table in between. One that is alone then runs again, and makes other writers wait.

use std::sync::Arc;

use arrow::array::new_null_array;
use freshet_delivery::Route;
use freshet_formats::{complete_rows, default_values};
use freshet_plan::{Op, Plan, Relation};
use freshet_protocol::Timestamp;
use freshet_protocol::work::Operation;
use freshet_rows::{Batch, data_type};
use freshet_sql::{RepeatedKeys, Rewrite, Select, Statement, Write};
use tokio::time::Instant;

use super::returning::evaluate;
use super::schema::Schema;
use super::stored::types_of;
use super::write::{CONFLICT_TIME_MAX, check_required, refusal};
use super::{Running, Session};
use crate::{Error, Kind, Result};

impl Session {
    /// Runs consecutive DDL statements, of which some may rewrite a table.
    pub(super) async fn define_with_rewrites(&mut self, running: &Running, statements: Arc<[Statement]>) -> Result<()> {
        if !self.is_alone() {
            return self.add_rewrites(running, &statements).await;
        }
        let (began, settings) = (Instant::now(), self.settings.clone());
        loop {
            let attempt = Instant::now();
            let outcome = match self.add_rewrites(running, &statements).await {
                Ok(()) => self.commit().await,
                failed => failed,
            };
            self.lock = None;
            if !outcome.as_ref().is_err_and(|error| error.kind == Kind::Conflict) || began.elapsed() > CONFLICT_TIME_MAX
            {
                return outcome;
            }
            self.roll_back();
            self.settings = settings.clone();
            let keys = std::mem::take(&mut self.contested);
            self.lock = running.lock(keys, vec![Route::default_team()], attempt.elapsed()).await?;
        }
    }

    async fn add_rewrites(&mut self, running: &Running, statements: &[Statement]) -> Result<()> {
        // This fixes the transaction's catalog, so the table that is read is the one that is changed.
        self.define_later(running, [].into()).await?;
        for run in statements.chunk_by(|first, second| !first.may_rewrite() && !second.may_rewrite()) {
            let schema = self.schema(running, true).await?;
            let (before, first) = (schema.clone(), run[0].clone());
            let find = move || Ok(if first.may_rewrite() { first.rewrite(before.catalog())? } else { None });
            match running.compute(find).await? {
                Some(rewrite) => self.rewrite(running, &schema, rewrite.into(), &run[0]).await?,
                None => self.define_later(running, run.into()).await?,
            }
        }
        Ok(())
    }

    async fn rewrite(
        &mut self,
        running: &Running,
        before: &Schema,
        rewrite: Arc<Rewrite>,
        statement: &Statement,
    ) -> Result<()> {
        let (old, table) = (rewrite.id, &rewrite.after);
        let batches = self.rewritten_rows(running, before, &rewrite).await?;
        self.define_later(running, [statement.clone()].into()).await?;
        let after = self.schema(running, true).await?;
        let Some(Relation::Table(new)) = after.catalog().find(&table.name) else { unreachable!("it was just altered") };
        if new != old {
            super::time_uses::follow(&mut self.transaction.timed, old, new);
        }
        let may_repeat_keys = rewrite.replaces && table.key.is_some();
        let repeated_keys = if may_repeat_keys { RepeatedKeys::ByOrder(Vec::new()) } else { RepeatedKeys::LastWins };
        let write = Write { repeated_keys, ..Write::of_given_rows(new, types_of(table)) };
        self.write_later(running, &after, write, Some(batches)).await.map(drop).map_err(|error| match error.sqlstate {
            "23505" => Error { message: format!("two rows of \"{}\" have the same key", table.name), ..error }
                .hint("Nothing was changed. Copy one row for each key into a new table."),
            _ => error,
        })
    }

    /// Reads and tests all rows, and gives those that must be written.
    async fn rewritten_rows(
        &mut self,
        running: &Running,
        before: &Schema,
        rewrite: &Arc<Rewrite>,
    ) -> Result<Vec<Batch>> {
        let plan = Plan { op: Op::Table(rewrite.id), inputs: Vec::new(), types: types_of(&rewrite.before) };
        let select = Select { plan, columns: rewrite.before.columns.clone(), order: Vec::new() };
        self.check_readable(before, &select.plan, &[]).await?;
        self.sync().await?;
        let now = self.begin_write(running, before).await?;
        let mut rows = self.query(running, before, select, self.min_epoch).await?;
        let (mut batches, mut memory) = (Vec::new(), running.claim());
        let mut read = Vec::new();
        // The workers soon move on from the epoch, so the rows are read before anything is done with them.
        while let Some(batch) = rows.next().await? {
            if rewrite.writes {
                memory.resize_patiently(memory.bytes() + batch.bytes()).await?;
                read.push(batch);
            } else {
                let rewrite = rewrite.clone();
                running.compute(move || complete(&rewrite, converted(&rewrite, batch, now)?)).await?;
            }
        }
        self.note_source(before, rewrite.id, rows.epoch);
        self.transaction.rewritten.insert(rewrite.id);
        drop(rows);
        for batch in read {
            let rewrite = rewrite.clone();
            batches.push(running.compute(move || converted(&rewrite, batch, now)).await?);
        }
        let added = rewrite.after.constraints.identities.range(rewrite.before.columns.len()..);
        self.gateway.number_rows(&rewrite.after, &Vec::from_iter(added.map(|(at, _)| *at)), &mut batches).await?;
        let rewrite = rewrite.clone();
        running.compute(move || batches.into_iter().map(|batch| complete(&rewrite, batch)).collect()).await
    }
}

/// Stored rows with their new types, and the defaults of their new columns.
fn converted(rewrite: &Rewrite, old: Batch, now: Timestamp) -> Result<Batch> {
    let mut table = rewrite.after.clone();
    table.constraints.defaults.clone_from(&rewrite.defaults);
    let column = |at: usize| match (rewrite.converted.get(&at), old.columns.get(at)) {
        (Some(value), _) => evaluate(value, &old),
        (None, Some(values)) => Ok(values.clone()),
        _ if rewrite.defaults.contains_key(&at) => {
            default_values(&table, at, old.len(), now).map_err(|it| refusal(&table, it))
        }
        _ => Ok(new_null_array(&data_type(table.columns[at].ty), old.len())),
    };
    Ok(Batch::inserts((0..table.columns.len()).map(column).collect::<Result<_>>()?, old.len()))
}

fn complete(rewrite: &Rewrite, mut batch: Batch) -> Result<Batch> {
    let as_stored =
        |error: Error| error.hint("Nothing was changed. It is a row that the table has already, so mend that first.");
    complete_rows(&rewrite.after, &mut batch.columns)
        .map_err(|violation| as_stored(refusal(&rewrite.after, violation)))?;
    check_required(&rewrite.after, Operation::Insert, &batch).map_err(as_stored)?;
    Ok(batch)
}
