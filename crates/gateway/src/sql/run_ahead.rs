//! Applies a run of writes to single rows together, before their turns.
//!
//! The rows of all their keys are read at one epoch, and the statements are applied to them in order. The outcome joins the
//! transaction as one write, and each statement only gets its count when its turn comes. No savepoint can lie within a run,
//! so its client can't tell. Whatever is unusual, an error included, is left to the general way.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use freshet_plan::{Expr, Op, Table, Value};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, Timestamp};
use freshet_rows::{Batch, Codec};
use freshet_sql::{Command, Environment, Parameter, RowWrite, RunKind, Statement, Write};

use super::rights::permit;
use super::schema::Schema;
use super::stored::{KEYS_PER_LOOKUP, KeySet, queries, types_of};
use super::write::{Computed, WRITE_BYTES_MAX, complete};
use super::{Running, Session, in_session};
use crate::ingest::check_target;
use crate::{Kind, Result};

/// How many statements are looked at for a transaction's first run. A run that takes all allows a longer one.
const FIRST_REACH: usize = 64;
/// A lookup asks for all combinations of its columns' values, so more keys of several columns could become a scan.
const COMPOSITE_KEYS_AT_ONCE: usize = 256;

#[derive(Default)]
pub(super) struct Ahead {
    /// Of the statements that have been applied, and whose turns have yet to come.
    pub counts: VecDeque<u64>,
    last_length: usize,
    /// After so many attempts in a row have found no run, the next few statements are not looked at.
    failures: u32,
    pause: usize,
}

/// A run that is ready to join the transaction.
struct Run {
    write: Write,
    rows: Computed,
    counts: Vec<u64>,
    /// The columns that have got something of `now()`.
    timed: Vec<usize>,
}

impl Session {
    /// How many statements, from this next one on, a front end should give to [`Session::run_ahead`]. It may be none.
    pub fn reach_from(&mut self, next: &Statement) -> usize {
        let (is_free, ahead) = (self.transaction.put_off.is_empty() && !self.has_failed(), &mut self.transaction.ahead);
        if !is_free || !ahead.counts.is_empty() || !may_join_run(next) {
            return 0;
        }
        if ahead.pause > 0 {
            ahead.pause -= 1;
            return 0;
        }
        (16 * ahead.last_length).clamp(FIRST_REACH, KEYS_PER_LOOKUP)
    }

    /// May apply some of these statements now. The caller must then [run](Session::run) just these, in order, unless it fails
    /// the transaction. All have to have arrived already. An error is that of the first.
    pub async fn run_ahead(&mut self, statements: impl Iterator<Item = (Statement, Vec<Parameter>)>) -> Result<()> {
        let statements = Vec::from_iter(statements.take_while(|(statement, _)| may_join_run(statement)));
        if statements.len() < 2 {
            return Ok(());
        }
        self.expect_more(true);
        self.settings.note_rows_touched();
        let running = self.start()?;
        running.statement().get_or_init(|| statements[0].0.clone());
        let schema = self.schema(&running, true).await?;
        let prepared = self.within_timeout(async |session| session.prepare_run(&running, &schema, statements).await);
        match prepared.await {
            Ok(Some(Run { write, rows, counts, timed })) => {
                self.transaction.timed.extend(timed.into_iter().map(|at| (write.table, at)));
                match self.within_timeout(async |session| session.add_rows(&running, &schema, &write, rows).await).await
                {
                    // No row has been added, and the error belongs to one of the statements.
                    Err(error) if error.sqlstate == "23505" => {}
                    Err(error) => return Err(error),
                    Ok(_) => {
                        self.transaction.ahead =
                            Ahead { last_length: counts.len(), counts: counts.into(), ..Ahead::default() };
                        return Ok(());
                    }
                }
            }
            Err(error) if error.kind == Kind::Unavailable => return Err(error),
            _ => {}
        }
        let ahead = &mut self.transaction.ahead;
        (ahead.last_length, ahead.failures) = (0, ahead.failures + 1);
        ahead.pause = 4usize.saturating_pow(ahead.failures).min(KEYS_PER_LOOKUP);
        Ok(())
    }

    async fn prepare_run(
        &mut self,
        running: &Running,
        schema: &Schema,
        statements: Vec<(Statement, Vec<Parameter>)>,
    ) -> Result<Option<Run>> {
        self.settings.check_writable(statements[0].0.tag())?;
        self.transaction.check_unaltered(&schema.stored.catalog)?;
        let now = self.begin_write(running, schema).await?;
        let (grant, settings, of_schema) = (self.grant.clone(), self.settings.clone(), schema.clone());
        let bind = move |environment: &Environment| Ok(environment.bind_row_writes(of_schema.catalog(), &statements));
        let writes = running.compute(move || Ok(in_session(&grant, settings, (now, Some(now)), bind)?.0)).await?;
        let [first, _, ..] = &writes[..] else { return Ok(None) };
        let RunKind { table: id, operation, reads_rows, numbered } = first.kind.clone();
        let (catalog, table) = (schema.catalog(), &schema.catalog().tables[&id]);
        if self.grant.has_row_filter(catalog, Source::Table(id))
            || table.expiry.is_some()
            || table.constraints.defaults.values().any(|it| it.reads_statement_time())
            || self.transaction.copied.contains_key(&id)
        {
            return Ok(None);
        }
        let is_plain_insert = !reads_rows && table.key.is_some();
        let mut write =
            Write { operation, is_plain_insert, numbered, now, ..Write::of_given_rows(id, types_of(table)) };
        if reads_rows {
            write.plan.op = Op::Table(id);
        }
        permit(&self.grant, catalog, &Command::Write(write.clone()))?;
        check_target(catalog, id, operation)?;
        schema.check_copied(&write.plan)?;
        self.check_history(schema, &write.plan, false)?;
        self.check_readable(schema, &write.plan, &[]).await?;
        if reads_rows && self.settings.snapshot().is_none() {
            self.sync().await?;
        }
        let writes = Arc::new(writes);
        let found = match reads_rows {
            true => self.rows_of_run(running, schema, writes.clone()).await?,
            false => Some((Vec::new(), self.min_epoch)),
        };
        let Some((old, epoch)) = found else { return Ok(None) };
        let of_table = table.clone();
        let apply = move || Ok(apply(&of_table, &writes, &old, now)?.map(|it| (it, writes)));
        let Some(((batches, counts), writes)) = running.compute(apply).await? else { return Ok(None) };
        let is_timed = |at: &usize| *at == table.columns.len() || self.transaction.timed.contains(&(id, *at));
        let reads_time = |value: &Expr| value.columns().iter().any(is_timed);
        let timed = (0..table.columns.len()).filter(|at| writes.iter().any(|write| reads_time(&write.row[*at])));
        let timed = timed.collect();
        let rows = self.compute(running, schema, (&write, Some(batches)), epoch).await?;
        Ok(Some(Run { write, rows, counts, timed }))
    }

    /// The rows of these writes' keys, and maybe others, if they can be read at one epoch.
    async fn rows_of_run(
        &mut self,
        running: &Running,
        schema: &Schema,
        writes: Arc<Vec<RowWrite>>,
    ) -> Result<Option<(Vec<Batch>, Epoch)>> {
        let of_schema = schema.clone();
        let lookups = move || {
            let (id, table) = (writes[0].kind.table, &of_schema.catalog().tables[&writes[0].kind.table]);
            let types = Vec::from_iter(table.key.iter().flatten().map(|at| table.columns[*at].ty));
            let keys = Batch::from_values(&types, &Vec::from_iter(writes.iter().map(|it| (it.key.clone(), 1))));
            let keys = Codec::keys(&types).encode(&keys.columns, keys.len());
            let keys = Vec::from_iter(KeySet::from_iter(keys.iter().map(Box::from)));
            let parts = keys.chunks(if types.len() == 1 { KEYS_PER_LOOKUP } else { COMPOSITE_KEYS_AT_ONCE });
            Ok(Vec::from_iter(parts.flat_map(|part| queries(id, table, &part.iter().cloned().collect()))))
        };
        let (mut batches, mut epoch, mut memory) = (Vec::new(), None, running.claim());
        for select in running.compute(lookups).await? {
            let mut rows = match epoch {
                None => self.query(running, schema, select, self.min_epoch).await?,
                Some(epoch) => {
                    let overlays = self.overlays(running, schema, &select.plan);
                    running.select(&schema.stored, (select, overlays), epoch, self.sealed_at(epoch), None).await?
                }
            };
            if *epoch.get_or_insert(self.settings.snapshot().unwrap_or(rows.epoch)) != rows.epoch {
                return Ok(None);
            }
            while let Some(batch) = rows.next().await? {
                if memory.bytes() + batch.bytes() > WRITE_BYTES_MAX {
                    return Ok(None);
                }
                memory.resize_patiently(memory.bytes() + batch.bytes()).await?;
                batches.push(batch);
            }
        }
        Ok(epoch.map(|epoch| (batches, epoch)))
    }
}

fn may_join_run(statement: &Statement) -> bool {
    matches!(statement.tag(), "INSERT" | "UPDATE" | "DELETE") && !statement.has_returning()
}

/// Applies the writes to the `old` rows, up to the first that fails. Gives all rows that they write, and their counts. It
/// gives nothing if one of those rows is invalid.
fn apply(table: &Table, writes: &[RowWrite], old: &[Batch], now: Timestamp) -> Result<Option<(Vec<Batch>, Vec<u64>)>> {
    let key_of = |row: &[Value]| Vec::from_iter(table.key.iter().flatten().map(|at| row[*at].clone()));
    let mut rows =
        HashMap::<_, _>::from_iter(old.iter().flat_map(Batch::to_values).map(|(row, _)| (key_of(&row), row)));
    let (types, kind, mut written, mut counts) = (types_of(table), &writes[0].kind, Vec::new(), Vec::new());
    for write in writes {
        freshet_limits::interruption_point();
        let Ok(row) = write.apply(rows.get(&write.key).map(Vec::as_slice), now) else { break };
        counts.push(u64::from(row.is_some()));
        let Some(mut row) = row else { continue };
        if kind.operation == Operation::Delete {
            rows.remove(&write.key);
        } else if kind.reads_rows {
            // A later statement may read a generated column.
            if !table.constraints.generated.is_empty() {
                let mut one = [Batch::from_values(&types, &[(row, 1)])];
                complete(table, (&[], now), &mut one)?;
                row = one[0].to_values().remove(0).0;
            }
            rows.insert(write.key.clone(), row.clone());
        }
        written.push((row, 1));
    }
    let mut batches = Vec::from_iter(Batch::from_values(&types, &written).chunks());
    // Rows that lack numbers are completed once they have them.
    let is_valid = kind.operation == Operation::Delete
        || !kind.numbered.is_empty()
        || complete(table, (&[], now), &mut batches)?.is_none();
    Ok((is_valid && !counts.is_empty()).then_some((batches, counts)))
}
