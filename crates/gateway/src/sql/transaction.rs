//! An open transaction: the statements after `BEGIN`, or else those of one request.
//!
//! Until its commit, all that it has done is in this gateway's memory and nowhere else. So it holds no lock, and a
//! rollback, a lost connection and a dead gateway all come to the same. Only a statement that is alone in its transaction
//! takes effect directly, since it can then run again after a conflict.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::Array;
use freshet_plan::{Catalog, Plan, Relation, Table, View};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, TableId, Timestamp};
use freshet_rows::{Batch, Codec};
use freshet_sql::{Control, Statement, Write};

use super::buffer::{Expected, Overlay, Overlays, Record, TableWrites, unexpired};
use super::commit::{altered, compare_stored, conflict};
use super::put_off::PutOff;
use super::returning::Written;
use super::schema::{Ddl, Schema};
use super::select::sources;
use super::stored::{KeySet, Stored, keys_of, types_of, would_erase};
use super::timed::ChosenBy;
use super::unique::{Found, Spares, has_stamped_keys};
use super::write::{Computed, reads_its_target, relations_read, tables_behind};
use super::{Outcome, Running, Session};
use crate::ingest::{check_target, encode_keys};
use crate::{Error, Kind, Result};

/// One transaction may hold one part in so many of the memory for statements. Its commit needs as much again.
const MEMORY_SHARE: usize = 2;

#[derive(Default)]
pub(super) struct Transaction {
    /// One for each change that [`freshet_sql::Settings::changes`] counts.
    steps: Vec<Step>,
    pub tables: BTreeMap<TableId, Arc<TableWrites>>,
    /// The stored tables that its writes were computed from, each with the epoch of the first such read, and its name then.
    pub sources: BTreeMap<TableId, (Epoch, String)>,
    /// Those of them whose rows its DDL has tested or changed. That is not undone by `ROLLBACK TO`.
    pub rewritten: BTreeSet<TableId>,
    pub ddl: Option<Ddl>,
    /// Oldest first.
    pub put_off: Vec<PutOff>,
    pub ahead: super::run_ahead::Ahead,
    /// See [`super::now`].
    pub now: Option<Timestamp>,
    pub copied: BTreeMap<TableId, ChosenBy>,
    /// The columns in which it has stored something of `now()`.
    pub timed: super::time_uses::Columns,
    /// The epoch that its queries are to read, while that has the newest catalog and the workers keep it.
    pub pinned: Option<freshet_protocol::gateway::Sealed>,
    /// After an error within `BEGIN`, it can only be rolled back.
    pub is_failed: bool,
    /// Whether its next query must first learn the newest epoch. A query after a write sees all that was acknowledged
    /// before that write, as it does outside a transaction.
    pub needs_newest: bool,
    /// Whether it has learned the newest epoch since its statements arrived. That takes a call to the leader, which all
    /// statements of a request or of a pipeline therefore share.
    is_synced: bool,
    /// The same for the catalog.
    pub has_confirmed_catalog: bool,
}

/// How to take one change back.
enum Step {
    /// With the end of the table's writes before it.
    Write(TableId, usize),
    /// A table has joined [`Transaction::sources`].
    Source(TableId),
    /// With what [`Transaction::copied`] had for the table before.
    Copy(TableId, Option<ChosenBy>),
    Ddl,
}

impl Transaction {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.tables.values().map(|writes| writes.bytes()).sum::<usize>() + self.steps.len() * size_of::<Step>()
    }

    /// Keeps only its first so many changes.
    fn roll_back_to(&mut self, changes: usize) {
        let mut ends = BTreeMap::new();
        for step in self.steps.drain(changes..).rev() {
            match step {
                Step::Write(table, end) => _ = ends.insert(table, end),
                Step::Source(table) => _ = self.sources.remove(&table),
                Step::Copy(table, Some(before)) => _ = self.copied.insert(table, before),
                Step::Copy(table, None) => _ = self.copied.remove(&table),
                Step::Ddl => self.ddl.as_mut().expect("it has this DDL").pop(),
            }
        }
        for (table, end) in ends {
            match end {
                0 => _ = self.tables.remove(&table),
                end => Arc::make_mut(self.tables.get_mut(&table).expect("it was written")).truncate(end),
            }
        }
        self.put_off.retain(|it| it.step < changes);
        self.ddl.take_if(|ddl| ddl.runs.is_empty());
        self.is_failed = false;
    }

    /// Fails if others have altered, truncated or dropped a table since the transaction wrote it.
    pub fn check_unaltered(&self, now: &Catalog) -> Result<()> {
        self.tables.iter().try_for_each(|(id, writes)| check_unaltered(*id, &writes.version.catalog, now))
    }
}

pub(super) fn check_unaltered(id: TableId, then: &Catalog, now: &Catalog) -> Result<()> {
    let version = |catalog: &Catalog| catalog.tables.get(&id).map(|table| table.alterations.version);
    match then.tables.get(&id) {
        Some(table) if then.version < now.version && version(then) != version(now) => Err(altered(&table.name)),
        _ => Ok(()),
    }
}

/// What the transaction must find of a statement's keys at its commit.
struct Expectations {
    epoch: Epoch,
    /// The keys that were read.
    keys: Arc<KeySet>,
    /// It is of a later epoch if that one could no longer be read.
    stored: Stored,
    /// For a key that has no row.
    absent: Expected,
    is_exact: bool,
}

impl Expectations {
    fn of(&self, key: &[u8]) -> Expected {
        match self.stored.digests.get(key) {
            _ if !self.keys.contains(key) => Expected::Anything,
            _ if !self.is_exact => Expected::Unknown,
            Some(digest) => Expected::Row(*digest),
            None => self.absent,
        }
    }
}

impl Session {
    /// Whether an error has ended all work in the transaction, which `COMMIT` would then roll back.
    pub fn has_failed(&self) -> bool {
        self.transaction.is_failed
    }

    /// The memory that the transaction's writes take.
    pub fn held_bytes(&self) -> usize {
        self.transaction.bytes()
    }

    /// Fails if the transaction has failed, unless this statement ends that.
    pub fn check_not_failed(&self, statement: Option<&Statement>) -> Result<()> {
        let control = statement.and_then(Statement::control);
        if !self.has_failed() || matches!(control, Some(Control::Commit | Control::Rollback | Control::RollbackTo(_))) {
            return Ok(());
        }
        let message = "current transaction is aborted, commands ignored until end of transaction block";
        Err(Error { sqlstate: "25P02", ..Error::new(Kind::Invalid, "in_failed_sql_transaction", message) }
            .hint("Send ROLLBACK, or ROLLBACK TO a savepoint."))
    }

    /// What a query must see of the transaction, itself and through the subqueries of its reader's policies.
    pub(super) fn overlays(&self, running: &Running, schema: &Schema, plan: &Plan) -> Overlays {
        if self.transaction.is_empty() {
            return Overlays::new();
        }
        let mut overlays =
            self.overlays_of_policies(running, schema, sources(plan).into_iter().map(|(source, _)| source));
        overlays.extend(self.overlays_of_plan(schema, plan));
        overlays
    }

    /// What the subqueries of the policies on these relations must see of the transaction.
    pub(super) fn overlays_of_policies(
        &self,
        running: &Running,
        schema: &Schema,
        read: impl IntoIterator<Item = Source>,
    ) -> Overlays {
        let subqueries = running.grant().policy_subqueries(&schema.stored.catalog, read);
        let overlays = subqueries.iter().flat_map(|subquery| self.overlays_of_plan(schema, &subquery.plan));
        overlays.map(|(source, overlay)| (source, overlay.whole())).collect()
    }

    fn overlays_of_plan(&self, schema: &Schema, plan: &Plan) -> Overlays {
        Overlay::all(plan, schema.catalog(), &schema.stored.catalog, &self.transaction.tables, self.present())
    }

    /// Whether the running statement is all of its transaction.
    pub(super) fn is_alone(&self) -> bool {
        self.is_last && !self.settings.is_in_transaction() && self.transaction.is_empty()
    }

    pub(super) async fn control(&mut self, control: &Control) -> Result<Outcome> {
        match control {
            Control::Commit if !self.has_failed() => self.commit().await?,
            Control::Commit | Control::Rollback => self.roll_back(),
            Control::RollbackTo(_) => {
                self.settings.apply(control)?;
                self.transaction.roll_back_to(self.settings.changes());
            }
            _ => self.settings.apply(control)?,
        }
        Ok(self.done(0))
    }

    pub(super) fn roll_back(&mut self) {
        (self.transaction, self.kept) = Default::default();
        self.settings.roll_back();
    }

    fn note(&mut self, step: Step) {
        self.transaction.steps.push(step);
        self.transaction.needs_newest = true;
        self.settings.note_change();
    }

    /// Notes that a write has been computed from a table as it was at this epoch.
    pub(super) fn note_source(&mut self, schema: &Schema, source: TableId, epoch: Epoch) {
        if let Some(table) = schema.stored.catalog.tables.get(&source)
            && !self.transaction.sources.contains_key(&source)
        {
            self.transaction.sources.insert(source, (epoch, table.name.clone()));
            self.note(Step::Source(source));
        }
    }

    pub(super) fn note_copy(&mut self, source: TableId, by: ChosenBy) {
        let before = self.transaction.copied.insert(source, by);
        self.note(Step::Copy(source, before));
    }

    /// Adds DDL to the transaction.
    pub(super) async fn define_later(&mut self, running: &Running, statements: Arc<[Statement]>) -> Result<()> {
        let mut first = None;
        let ddl = match &mut self.transaction.ddl {
            Some(ddl) => ddl,
            None => {
                let base = self.gateway.delivery.catalogs().certain().await?;
                self.transaction.check_unaltered(&base.catalog)?;
                first.insert(Ddl::new(base))
            }
        };
        let before = ddl.schema(running).await?;
        let expiring =
            |id: &TableId| Some((*id, before.catalog().tables.get(id).filter(|it| it.expiry.is_some())?.clone()));
        let expiring = Vec::from_iter(self.transaction.tables.keys().filter_map(expiring));
        drop(before);
        ddl.push(running, statements).await?;
        let after = ddl.schema(running).await?;
        self.transaction.ddl = self.transaction.ddl.take().or(first);
        self.note(Step::Ddl);
        for (id, table) in expiring {
            if after.catalog().tables.get(&id).is_some_and(|it| it.expiry != table.expiry) {
                self.check_none_has_expired(running, id, table).await?;
            }
        }
        Ok(())
    }

    /// No statement sees a row of the transaction's that has expired, but under another expiry its commit would bring it back.
    async fn check_none_has_expired(&self, running: &Running, id: TableId, table: Table) -> Result<()> {
        let (own, now) = (self.transaction.tables[&id].clone(), self.present());
        let check = move || {
            let types = types_of(&table);
            if own.batches(Operation::Insert, &types).all(|it| it.len() == unexpired(&table, it, now).len()) {
                return Ok(());
            }
            let message = format!("the transaction has written rows of \"{}\" that have expired", table.name);
            let error = freshet_sql::Error::new(freshet_sql::Condition::NOT_IN_PREREQUISITE_STATE, message);
            Err(Error::from(error).hint("Change the expiry before those writes, or after COMMIT."))
        };
        running.compute(check).await
    }

    /// Adds a write to the transaction. `given` is as for [`Session::write`].
    pub(super) async fn write_later(
        &mut self,
        running: &Running,
        schema: &Schema,
        write: Write,
        given: Option<Vec<Batch>>,
    ) -> Result<Written> {
        let (id, table) = (write.table, &schema.catalog().tables[&write.table]);
        check_target(schema.catalog(), id, write.operation)?;
        let reads_stored = |(source, _): &(_, _)| schema.stored.catalog.defined_in(From::from(*source)).is_some();
        if sources(&write.plan).iter().any(reads_stored) && self.settings.snapshot().is_none() {
            self.sync().await?;
        }
        let _keeper = self.keep_for_expiry(table);
        let rows = self.compute(running, schema, (&write, given), self.min_epoch).await?;
        self.add_rows(running, schema, &write, rows).await
    }

    pub(super) async fn add_rows(
        &mut self,
        running: &Running,
        schema: &Schema,
        write: &Write,
        mut rows: Computed,
    ) -> Result<Written> {
        let (id, table) = (write.table, &schema.catalog().tables[&write.table]);
        let mut written =
            Written { epoch: self.readable_from(self.min_epoch), rows: 0, returned: rows.returned.take() };
        for source in tables_behind(&schema.stored.catalog, relations_read(write)) {
            self.note_source(schema, source, rows.epoch);
        }
        self.check_copied_in_time(schema, write, rows.epoch)?;
        if rows.batches.iter().all(Batch::is_empty) {
            return Ok(written);
        }
        let expectations = match Spares::of(table, write) {
            _ if table.key.is_none() => None,
            Spares::AllRows => self.expect_new_keys(running, schema, write, &rows.batches).await?,
            spares => {
                if spares == Spares::OwnRows {
                    self.new_keys(running, schema, (id, &rows.batches), spares).await?;
                }
                self.expectations(running, schema, write, (&rows.batches, rows.epoch)).await?
            }
        };

        // From here on a failure leaves some of the rows behind, for the rollback that must follow it.
        let blank = || TableWrites::new(schema.stored.clone(), running.claim()).into();
        let end = self.transaction.tables.entry(id).or_insert_with(blank).end();
        self.note(Step::Write(id, end));
        let bytes_max = self.gateway.memory.statements.capacity() / MEMORY_SHARE;
        let held = self.transaction.bytes();
        let writes = Arc::make_mut(self.transaction.tables.get_mut(&id).expect("it was just added"));
        let held_elsewhere = held - writes.bytes();
        writes.read = writes.read.into_iter().chain(expectations.as_ref().map(|it| it.epoch)).min();
        let locked_at = write.is_lock.then_some(rows.epoch);
        let expires = expectations.as_ref().and_then(|it| it.stored.expires);
        writes.expires = writes.expires.into_iter().chain(expires).min();
        let codec = Codec::rows(&types_of(table));
        let version = freshet_rows::VersionColumn::of(table).filter(|_| write.is_plain_insert);
        writes.has_untested_versions |= version.is_some();
        for batch in rows.into_batches() {
            let keys = table.key.as_ref().map(|_| encode_keys(table, &batch.columns));
            let rows = codec.encode(&batch.columns, batch.len());
            for (at, row) in rows.iter().enumerate() {
                let key = keys.as_ref().map_or(&[][..], |keys| keys.get(at));
                if version.as_ref().is_some_and(|version| writes.is_stale(version, key, row)) {
                    continue;
                }
                let expected = expectations.as_ref().map_or(Expected::Anything, |it| it.of(key));
                writes.push(Record { is_delete: write.operation == Operation::Delete, expected, key, row });
            }
            written.rows += rows.len() as u64;
            let bytes = writes.bytes();
            if held_elsewhere + bytes > bytes_max {
                let message = format!("one transaction can hold at most {} MiB on this gateway", bytes_max >> 20);
                return Err(Error::new(Kind::TooLarge, "too_large", message)
                    .hint("Nothing was applied. Commit in smaller parts, or give the gateway more --memory."));
            }
            writes.memory.resize_patiently(bytes).await?;
            tokio::task::yield_now().await;
        }
        if let Some(epoch) = locked_at {
            writes.note_locked(end, epoch);
        }
        Ok(written)
    }

    /// Fails for an [`Session::uncommitted_history`], and for a table whose rows depend on versions that are yet to be compared.
    pub(super) fn check_history(&self, schema: &Schema, plan: &Plan, is_past: bool) -> Result<()> {
        let is_read = |id: TableId| sources(plan).iter().any(|(source, _)| *source == Source::Table(id));
        if let Some((id, _)) = self.transaction.tables.iter().find(|(id, it)| it.has_untested_versions && is_read(**id))
        {
            let name = &schema.catalog().tables[id].name;
            let message =
                format!("\"{name}\" has a version_column, so it can't be read between an INSERT and its COMMIT");
            let error = freshet_sql::Error::new(freshet_sql::Condition::UNSUPPORTED, message);
            return Err(Error::from(error).hint("Commit first, or write with INSERT .. ON CONFLICT DO UPDATE."));
        }
        if let Some(name) = self.uncommitted_history(schema, plan, is_past) {
            let message =
                format!("the history of \"{name}\" lacks this transaction's changes until they are committed");
            let error = freshet_sql::Error::new(freshet_sql::Condition::NOT_IN_PREREQUISITE_STATE, message);
            return Err(Error::from(error).hint("Read it FOR SYSTEM_TIME before those changes, or after COMMIT."));
        }
        Ok(())
    }

    /// A transaction with DDL stays with the catalog that it began from. This fails if a table that the plan reads, or
    /// a plain view behind the relations that its statement has `named`, is no longer as that has it.
    pub(super) async fn check_readable(&self, schema: &Schema, plan: &Plan, named: &[Relation]) -> Result<()> {
        if self.transaction.ddl.is_none() {
            return Ok(());
        }
        let now = self.gateway.delivery.catalogs().confirmed().await?;
        for relation in schema.catalog().relations_behind(named.iter().copied()) {
            let Relation::View(id) = relation else { continue };
            let Some(then) = schema.stored.catalog.views.get(&id).filter(|it| it.materialized.is_none()) else {
                continue;
            };
            let is_same = |it: &View| (&it.sql, &it.definition.time_zone) == (&then.sql, &then.definition.time_zone);
            if !matches!(now.catalog.find(&then.name), Some(Relation::View(id)) if is_same(&now.catalog.views[&id])) {
                return Err(conflict(&format!("others have replaced, renamed or dropped \"{}\"", then.name)));
            }
        }
        sources(plan).into_iter().try_for_each(|(source, _)| match source {
            Source::Table(id) | Source::Late(id) => check_unaltered(id, &schema.stored.catalog, &now.catalog),
            Source::View(_) => Ok(()),
        })
    }

    /// A table whose history the plan reads, and which the transaction has written, made anew or given that history. A version begins
    /// at the time of its commit, which nobody knows yet. So a write does not matter if each time that is read `is_past`.
    pub(super) fn uncommitted_history<'a>(&self, schema: &'a Schema, plan: &Plan, is_past: bool) -> Option<&'a str> {
        sources(plan).into_iter().find_map(|(source, _)| {
            let Source::Late(id) = source else { return None };
            let table = schema.catalog().tables.get(&id).filter(|table| table.history.is_some())?;
            let is_new = schema.stored.catalog.tables.get(&id).is_none_or(|stored| stored.history.is_none());
            (is_new || !is_past && self.transaction.tables.contains_key(&id)).then_some(&table.name[..])
        })
    }

    /// Tells the session that more of its client's statements have arrived.
    pub fn note_arrival(&mut self) {
        (self.transaction.is_synced, self.transaction.has_confirmed_catalog) = (false, false);
    }

    /// Makes later statements see every write that was acknowledged before the running one was sent.
    pub(super) async fn sync(&mut self) -> Result<()> {
        if !self.transaction.is_synced {
            self.follow(self.gateway.newest_epoch().await?);
        }
        (self.transaction.needs_newest, self.transaction.is_synced) = (false, true);
        Ok(())
    }

    /// Fails if one of these rows' keys is taken. As in PostgreSQL, that goes by the newest rows even under a snapshot.
    async fn expect_new_keys(
        &mut self,
        running: &Running,
        schema: &Schema,
        write: &Write,
        batches: &[Batch],
    ) -> Result<Option<Expectations>> {
        let id = write.table;
        let keys = self.new_keys(running, schema, (id, batches), Spares::AllRows).await?;
        if keys.is_empty() || !schema.stored.catalog.tables.contains_key(&id) {
            return Ok(None);
        }
        self.sync().await?;
        let at = self.readable_from(self.min_epoch);
        // Transactions may have one `now()`, and the next attempt has another.
        let is_stamped = has_stamped_keys(&schema.catalog().tables[&id], write);
        let absent = if is_stamped { Expected::Absent } else { Expected::New };
        let epoch = match self.held_reply {
            Some(reply) => {
                let step = self.transaction.steps.len();
                self.transaction.put_off.push(PutOff { reply, step, table: id, keys: keys.clone() });
                at
            }
            None => match self.look_for(running, schema, (id, batches, keys.clone()), at).await? {
                Found::Nothing(epoch) => epoch,
                Found::Duplicate(_) if is_stamped => {
                    return Err(conflict("another write has had the same now() in the same key"));
                }
                Found::Duplicate(error) => return self.check_not_outdated(running, at).await.and(Err(error)),
            },
        };
        Ok(Some(Expectations { epoch, keys, stored: Stored::nothing(epoch), absent, is_exact: true }))
    }

    /// Fails if others have changed a row that the transaction has changed. That goes before a duplicate, whose key may
    /// come from such a row, as from a counter for whose lock PostgreSQL would have waited.
    pub(super) async fn check_not_outdated(&self, running: &Running, at: Epoch) -> Result<()> {
        for (id, writes) in self.transaction.tables.iter().filter(|(_, writes)| writes.read.is_some()) {
            compare_stored(running, (*id, writes), |it| it.expected != Expected::New, at).await?;
        }
        Ok(())
    }

    /// Reads the stored rows that a write to a keyed table depends on, if it depends on any. Its rows were computed at
    /// `epoch`. It fails if the write would erase a value, or replace a hidden row.
    async fn expectations(
        &mut self,
        running: &Running,
        schema: &Schema,
        write: &Write,
        (batches, epoch): (&[Batch], Epoch),
    ) -> Result<Option<Expectations>> {
        let (id, table) = (write.table, &schema.catalog().tables[&write.table]);
        // Under `REPEATABLE READ`, the client may have computed whole rows from those in its snapshot.
        let snapshot = self.settings.snapshot();
        let read = if reads_its_target(&schema.stored.catalog, write) { Some(epoch) } else { snapshot };
        if read.is_none() && write.omitted.is_empty() && !self.may_meet_hidden_rows(schema, write)? {
            return Ok(None);
        }
        // A view shows the stored row of a key even after the transaction has replaced that.
        let views = relations_read(write).filter(|it| matches!(it, Relation::View(_)));
        let sees_past_own_rows = write.omitted.is_empty()
            && (snapshot.is_some() || tables_behind(&schema.stored.catalog, views).contains(&id));
        let (of_table, batches, omitted) = (table.clone(), batches.to_vec(), write.omitted.clone());
        let (own, now) = (self.transaction.tables.get(&id).cloned(), self.present());
        let keys = move || keys_to_read(&of_table, &batches, &omitted, (own.as_deref(), now), sees_past_own_rows);
        let keys = Arc::new(running.compute(keys).await?);
        if keys.is_empty() || !schema.stored.catalog.tables.contains_key(&id) {
            return Ok(None);
        }
        if read.is_none() {
            self.sync().await?;
        }
        let stored = self.replaced_rows(running, schema, (write, keys.clone()), (read, self.min_epoch)).await?;
        if let Some(column) = stored.filled {
            return Err(would_erase(table, column));
        }
        let is_exact = read.is_none_or(|epoch| stored.epochs == (epoch..=epoch));
        Ok(Some(Expectations {
            epoch: read.unwrap_or(*stored.epochs.start()),
            keys,
            stored,
            absent: Expected::Absent,
            is_exact,
        }))
    }
}

/// The keys of these rows on whose stored rows the transaction comes to depend. It fails if one that it has written
/// before has a value in an `omitted` column.
fn keys_to_read(
    table: &Table,
    batches: &[Batch],
    omitted: &[usize],
    (own, now): (Option<&TableWrites>, Timestamp),
    sees_past_own_rows: bool,
) -> Result<KeySet> {
    let mut keys = keys_of(table, batches);
    let Some(own) = own else { return Ok(keys) };
    if !omitted.is_empty() {
        for rows in own.rows_of(keys.iter().map(|key| &key[..]), &types_of(table)) {
            let rows = unexpired(table, rows, now);
            if let Some(column) = omitted.iter().find(|at| rows.columns[**at].null_count() < rows.len()) {
                return Err(would_erase(table, *column));
            }
        }
    }
    keys.retain(|key| if sees_past_own_rows { !own.expects(key) } else { !own.has(key) });
    Ok(keys)
}
