//! `ALTER TABLE .. ADD PRIMARY KEY`, which a dump sends after the table's rows.
//!
//! Workers keep the rows of a keyed table, but not those of an append-only one. So the statement is a transaction that
//! reads the rows, replaces the table with an empty keyed one, and writes them again. Its commit fails if anybody else
//! has written to the table in between.

use std::sync::Arc;

use freshet_plan::{Op, Plan, Relation};
use freshet_protocol::TableId;
use freshet_protocol::work::Operation;
use freshet_sql::{RepeatedKeys, Select, Statement, Write};

use super::schema::Schema;
use super::stored::types_of;
use super::{Running, Session};
use crate::Result;

impl Session {
    /// Runs consecutive DDL statements, of which some add a primary key.
    pub(super) async fn define_with_keys(&mut self, running: &Running, statements: Arc<[Statement]>) -> Result<()> {
        let is_alone = self.is_alone();
        // This fixes the transaction's catalog, so the table that is read is the one that is replaced.
        self.define_later(running, [].into()).await?;
        for run in statements.chunk_by(|first, second| !first.adds_key() && !second.adds_key()) {
            let schema = self.schema(running, true).await?;
            match run[0].table_to_key(schema.catalog()) {
                Some(table) => self.add_key(running, &schema, table, &run[0]).await?,
                None => self.define_later(running, run.into()).await?,
            }
        }
        if is_alone { self.commit().await } else { Ok(()) }
    }

    async fn add_key(&mut self, running: &Running, before: &Schema, old: TableId, statement: &Statement) -> Result<()> {
        let table = &before.catalog().tables[&old];
        let leaf = |op| Plan { op, inputs: Vec::new(), types: types_of(table) };
        let select = Select { plan: leaf(Op::Table(old)), columns: table.columns.clone(), order: Vec::new() };
        self.check_readable(before, &select.plan, &[]).await?;
        self.sync().await?;
        let mut rows = self.query(running, before, select, self.min_epoch).await?;
        let (mut batches, mut memory) = (Vec::new(), running.claim());
        while let Some(batch) = rows.next().await? {
            memory.resize_patiently(memory.bytes() + batch.bytes()).await?;
            batches.push(batch);
        }
        self.note_source(before, old, rows.epoch);
        drop((rows, memory));

        self.define_later(running, [statement.clone()].into()).await?;
        let after = self.schema(running, true).await?;
        let Some(Relation::Table(new)) = after.catalog().find(&table.name) else {
            unreachable!("it has been replaced")
        };
        super::time_uses::follow(&mut self.transaction.timed, old, new);
        let write = Write {
            table: new,
            operation: Operation::Insert,
            plan: leaf(Op::Values(Vec::new())),
            repeated_keys: RepeatedKeys::ByOrder(Vec::new()),
            is_plain_insert: false,
            omitted: Vec::new(),
            random: Vec::new(),
            stamped: Vec::new(),
            partly_stamped: Vec::new(),
            now: Default::default(),
        };
        self.write_later(running, &after, write, Some(batches)).await.map(drop).map_err(|error| match error.sqlstate {
            "23505" => crate::Error { message: format!("two rows of \"{}\" have the same key", table.name), ..error }
                .hint("Nothing was changed. Copy one row for each key into a new table."),
            _ => error,
        })
    }
}
