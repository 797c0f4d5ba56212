//! Commits a transaction: all of its writes are one batch, which one epoch applies or none. If it has DDL, the batch is
//! part of the change of the catalog that puts the DDL into effect.
//!
//! The coordinator refuses the batch if one of its keys may have been written since the transaction read it. It knows keys
//! only by hashes, and not at all for a large batch or after a change of leader. So a refusal is checked against the rows
//! themselves. If they are as the transaction saw them, the batch is offered again under locks. Otherwise it is 40001,
//! or 23505 if all that others have done is to take a key that it inserts.
//! Under `REPEATABLE READ` and after `FOR UPDATE`, equal rows are not enough, since another transaction may have written one without changing it.
//!
//! A transaction that copies rows and then drops or truncates their table depends on all of that table's keys. A write by
//! anybody else in between would be in neither the copy nor the original.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_delivery::Route;
use freshet_plan::{Catalog, Relation, Table};
use freshet_protocol::gateway::{Batch, Keys, Read, RunnerId, Verdict, WrittenKeys};
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, TableId, Timestamp};
use freshet_scalar::Zone;
use freshet_sql::{Control, Settings, Statement};
use freshet_uplink::{UnstoredWrite, Upload};
use tokio::time::{Instant, sleep};

use super::buffer::{Expected, Record, TableWrites};
use super::locks::LockGuard;
use super::schema::{Schema, Scope};
use super::select::patiently;
use super::stored::{KeySet, types_of};
use super::transaction::check_unaltered;
use super::unique::duplicate;
use super::write::{CONFLICT_TIME_MAX, WRITE_BYTES_MAX};
use super::{Running, Session};
use crate::error::OUTCOME_UNKNOWN;
use crate::ingest::{STATEMENT_KEYS_MAX, add_keys, hash_key};
use crate::slices::encode_slices;
use crate::{Error, EventTimes, Present, Result, pack};

/// How often a commit with DDL tells the coordinator that it is still running.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// A transaction's writes, on their way to an epoch.
pub(super) struct Commit {
    running: Running,
    /// Names it in a [`freshet_plan::PendingSwap`], which no other gateway may then apply.
    pub runner: RunnerId,
    parts: Vec<Part>,
    discarded: Vec<Discarded>,
    upload: Upload,
    /// The rows that it depends on are known to have been as expected at this epoch.
    read: Option<Epoch>,
    /// When the first of those rows expires.
    expires: Option<Timestamp>,
    snapshot: Option<Epoch>,
    /// The session's, in which an error shows a key.
    zone: Zone,
    first_conflict: Option<Instant>,
    lock: Option<LockGuard>,
    /// Whether the batch is with the coordinator, and has no verdict yet.
    is_offered: bool,
    applied: Option<Epoch>,
    /// Why it can't be applied, if that was found on the way to a change of the catalog.
    refusal: Option<Error>,
}

/// The writes to one table.
struct Part {
    /// In the transaction's catalog.
    id: TableId,
    table: Table,
    writes: Arc<TableWrites>,
    times: EventTimes,
}

/// A table that the transaction has read for a write, and of which its DDL discards or rewrites rows, or discards a column.
struct Discarded {
    id: TableId,
    name: String,
    read: Epoch,
}

impl Discarded {
    /// `sources` and `rewritten` are as the transaction has them. It fails if the DDL may discard a table that has taken the place of one of them.
    fn among(
        sources: BTreeMap<TableId, (Epoch, String)>,
        rewritten: &BTreeSet<TableId>,
        schema: &Schema,
    ) -> Result<Vec<Discarded>> {
        let (stored, mut discarded) = (&schema.stored.catalog.tables, Vec::new());
        for (id, (read, name)) in sources {
            // The successor of a table that is gone may have been renamed since.
            let mut others =
                stored.iter().filter(|(other, it)| **other != id && (it.name == name || !stored.contains_key(&id)));
            if others.any(|(other, _)| schema.discards(*other)) {
                return Err(altered(&name));
            }
            if stored.contains_key(&id) && (schema.discards(id) || rewritten.contains(&id)) {
                discarded.push(Discarded { id, name, read });
            }
        }
        Ok(discarded)
    }
}

impl Session {
    /// Ends the transaction, which is rolled back if this fails or is dropped.
    pub(super) async fn commit(&mut self) -> Result<()> {
        if let Err((_, error)) = Box::pin(self.look_up_keys()).await {
            self.roll_back();
            return Err(error);
        }
        let mut settings = self.settings.clone();
        let mut transaction = std::mem::take(&mut self.transaction);
        self.roll_back();
        if !transaction.is_empty() {
            let running = self.start()?;
            let own = match &mut transaction.ddl {
                Some(ddl) => Some(ddl.schema(&running).await?),
                None => None,
            };
            // The writes to a table that the transaction has since dropped or truncated are left out.
            let part = |(id, writes): (TableId, Arc<TableWrites>)| {
                let catalog = own.as_ref().map_or(&writes.version.catalog, |schema| schema.catalog());
                Some(Part { id, table: catalog.tables.get(&id)?.clone(), writes, times: EventTimes::default() })
            };
            let parts: Vec<_> = transaction.tables.into_iter().filter_map(part).collect();
            if self.grant.reader().is_some() && !transaction.has_confirmed_catalog {
                self.gateway.delivery.catalogs().confirmed().await?;
            }
            parts.iter().try_for_each(|part| self.grant.may_ingest(&part.table.name))?;
            let discarded = own.as_ref().map_or(Ok(Vec::new()), |schema| {
                Discarded::among(transaction.sources, &transaction.rewritten, schema)
            })?;
            let ddl = transaction.ddl.zip(own.as_ref());
            let ddl = ddl.map(|(ddl, schema)| (ddl.statements().cloned().collect(), Scope::of(&ddl, schema).into()));
            self.apply(running, ddl, parts, discarded, &settings).await?;
        }
        settings.apply(&Control::Commit)?;
        self.settings = settings;
        Ok(())
    }

    async fn apply(
        &mut self,
        running: Running,
        ddl: Option<(Arc<[Statement]>, Arc<Scope>)>,
        mut parts: Vec<Part>,
        discarded: Vec<Discarded>,
        settings: &Settings,
    ) -> Result<()> {
        if parts.is_empty() && discarded.is_empty() {
            let Some((ddl, scope)) = ddl else { return Ok(()) };
            return self.define_now(&running, ddl, Some(scope), None).await;
        }
        let uplink = self.gateway.uplink.clone();
        let present = self.gateway.present();
        let (parts, mut upload) =
            running.compute(move || Ok(encode(&mut parts, present)).map(|it| (parts, it))).await?;
        upload.batch.writer = Some(self.writer);
        let staging = (upload.bytes() > WRITE_BYTES_MAX).then(|| uplink.staging());
        if staging.is_some() {
            upload.batch.writes = patiently("the store", uplink.stage(std::mem::take(&mut upload.writes))).await?;
        }
        let mut commit = Commit {
            running: running.clone(),
            runner: rand::random(),
            read: parts.iter().filter_map(|part| part.writes.read).chain(discarded.iter().map(|it| it.read)).min(),
            expires: parts.iter().filter_map(|part| part.writes.expires).min(),
            snapshot: settings.snapshot(),
            zone: settings.time_zone(),
            parts,
            discarded,
            upload,
            first_conflict: None,
            lock: self.lock.take(),
            is_offered: false,
            applied: None,
            refusal: None,
        };
        self.contested = commit.checked_keys();
        if let Some((ddl, scope)) = ddl {
            let runner = commit.runner;
            let heartbeat = async {
                loop {
                    uplink.keep_running(runner);
                    sleep(HEARTBEAT_INTERVAL).await;
                }
            };
            let defined = tokio::select! {
                biased;
                never = heartbeat => match never as Infallible {},
                defined = self.define_now(&running, ddl, Some(scope), Some(&mut commit)) => defined,
            };
            defined.map_err(|error| match commit.refusal.take() {
                Some(refusal) => refusal,
                None if commit.is_offered => Error { sqlstate: OUTCOME_UNKNOWN, ..error },
                // Any other SQLSTATE would say that the writes can be sent again.
                None if commit.applied.is_some() => Error { sqlstate: OUTCOME_UNKNOWN, ..error }
                    .hint("The transaction is committed, with its writes. Send only the statement that failed again."),
                None => error,
            })?;
            if commit.applied.is_none() {
                // The DDL had nothing to change.
                let newest = self.gateway.delivery.catalogs().certain().await?;
                commit.upload.batch =
                    commit.batch_for(commit.upload.batch.clone(), &newest.catalog, &newest.catalog)?;
            }
        }
        while commit.applied.is_none() {
            let room = uplink.admit(self.client.as_str().into(), commit.upload.bytes()).await?;
            let read = commit.validate().await?;
            let upload =
                Upload { batch: Batch { read, ..commit.upload.batch.clone() }, writes: commit.upload.writes.clone() };
            self.is_in_doubt = true;
            let verdict = uplink.ingest(upload, room).await;
            self.is_in_doubt = verdict == Err(freshet_uplink::Unanswered::Unknown);
            commit.note(verdict?)?;
        }
        self.changes += 1;
        let epoch = commit.applied.unwrap_or_default();
        self.follow(epoch);
        // A table that the transaction has made has no watermark yet.
        for part in commit.parts.into_iter().filter(|part| part.writes.version.catalog.tables.contains_key(&part.id)) {
            self.note_late_rows(part.table.name, self.gateway.count_late_rows(part.id, &part.times, epoch));
        }
        Ok(())
    }
}

fn encode(parts: &mut [Part], present: Present) -> Upload {
    let (mut batch, mut writes) = (Batch::default(), Vec::<UnstoredWrite>::new());
    for Part { id, table, writes: own, times } in parts {
        let mut keys = Keys::Hashes(Vec::new());
        for operation in [Operation::Delete, Operation::Insert] {
            let mut write = pack(*id, table, operation, Vec::new(), present);
            for rows in own.batches_to_commit(operation, table) {
                add_keys(&mut keys, table, &rows.columns, STATEMENT_KEYS_MAX);
                times.add(table, &rows.columns);
                write.slices.extend(encode_slices(&rows.columns));
            }
            write.event_times = times.bounds(present);
            writes.extend(Some(write).filter(|write| !write.slices.is_empty()));
        }
        batch.keys.push(WrittenKeys { table: *id, keys, is_checked: own.read.is_some() });
    }
    Upload { batch, writes }
}

impl Commit {
    /// The batch that goes with this change of the catalog. There is none unless that puts the transaction's DDL into
    /// effect: the change may only stage it, or give it up.
    pub async fn offer_with(&mut self, old: &Catalog, new: &Catalog) -> Result<Option<Batch>> {
        let staged = |it: &Catalog| it.pending.iter().find(|it| it.runner == Some(self.runner)).map(|it| it.version);
        let is_given_up = |request| !matches!(new.outcome(request), freshet_plan::Outcome::Applied);
        if staged(new).is_some() || staged(old).is_some_and(is_given_up) {
            return Ok(None);
        }
        // The rows are stored only now, since a backfill may take longer than the store keeps rows that no epoch has.
        let mut batch = self.upload.batch.clone();
        let stored = self.running.gateway().uplink.store_writes(self.upload.writes.clone());
        batch.writes.extend(patiently("the store", stored).await?);
        let batch = match self.batch_for(batch, old, new) {
            Ok(batch) => self.validate().await.map(|read| Batch { read, ..batch }),
            refused => refused,
        };
        (self.is_offered, self.refusal) = (batch.is_ok(), batch.clone().err());
        batch.map(Some)
    }

    /// Takes the verdict on a change of the catalog, which may have had the batch.
    pub fn note_change(&mut self, verdict: Verdict) -> Result<()> {
        if !std::mem::take(&mut self.is_offered) {
            return Ok(());
        }
        self.note(verdict).inspect_err(|error| self.refusal = Some(error.clone()))
    }

    fn note(&mut self, verdict: Verdict) -> Result<()> {
        self.lock = None;
        let name = |id| self.parts.iter().find(|part| part.id == id).map_or("a table", |part| &part.table.name);
        match verdict {
            Verdict::Applied(epoch) => self.applied = Some(epoch),
            Verdict::Conflict => _ = self.first_conflict.get_or_insert_with(Instant::now),
            Verdict::Stopped(id) => return Err(Error::table_stopped(format!("\"{}\" is stopped", name(id)))),
            Verdict::TimeIsAhead => return Err(Error::time_is_ahead()),
            Verdict::Unknown => {
                return Err(conflict("others have altered, truncated or dropped a table that it writes"));
            }
            _ => return Err(Error::overloaded("the cluster is too far behind for more input")),
        }
        Ok(())
    }

    /// The batch, with the ids and versions that its tables have once the DDL has turned the `old` catalog into the `new`.
    fn batch_for(&self, mut batch: Batch, old: &Catalog, new: &Catalog) -> Result<Batch> {
        let is_made = |id: &TableId| !old.tables.contains_key(id) || old.is_staged(Relation::Table(*id));
        let counterpart = |id: TableId| {
            let Part { table, writes, .. } = self.parts.iter().find(|part| part.id == id).expect("it was encoded");
            // The batch gets the table's newest version, so the coordinator can't tell that others have altered it.
            check_unaltered(id, &writes.version.catalog, old)?;
            let is_stored = writes.version.catalog.tables.contains_key(&id);
            let is_same = |(real, it): &(&TableId, &Table)| {
                (if is_stored { **real == id } else { is_made(real) })
                    && (&it.name, &it.columns, &it.required) == (&table.name, &table.columns, &table.required)
                    && (&it.key, &it.constraints) == (&table.key, &table.constraints)
            };
            let (id, table) = new.tables.iter().find(is_same).ok_or_else(|| altered(&table.name))?;
            Ok::<_, Error>((*id, table.alterations.version))
        };
        for write in &mut batch.writes {
            (write.table, write.altered) = counterpart(write.table)?;
        }
        for keys in &mut batch.keys {
            keys.table = counterpart(keys.table)?.0;
        }
        let all_keys = |table: &Discarded| WrittenKeys { table: table.id, keys: Keys::Any, is_checked: true };
        batch.keys.extend(self.discarded.iter().map(all_keys));
        Ok(batch)
    }

    fn checked_keys(&self) -> Vec<(TableId, Keys)> {
        let checked = self.upload.batch.keys.iter().filter(|written| written.is_checked);
        let mut keys = BTreeMap::from_iter(checked.map(|written| (written.table, written.keys.clone())));
        keys.extend(self.discarded.iter().map(|table| (table.id, Keys::Any)));
        keys.into_iter().collect()
    }

    /// What the next offer depends on. After a conflict, it fails unless the stored rows are as expected.
    async fn validate(&mut self) -> Result<Option<Read>> {
        if let (Some(since), Some(_)) = (self.first_conflict, self.read) {
            if since.elapsed() > CONFLICT_TIME_MAX {
                return Err(conflict("others have kept writing its tables"));
            }
            // A transaction that has lost should not hold others up, so the first look is without locks.
            let began = Instant::now();
            let newest = self.running.gateway().newest_epoch().await?;
            self.compare(newest).await?;
            self.lock = self.running.lock(self.checked_keys(), vec![Route::default_team()], began.elapsed()).await?;
            if let Some(epoch) = self.lock.as_ref().map(|lock| lock.epoch) {
                self.compare(epoch).await?;
            }
        }
        Ok(self.read.map(|epoch| Read { epoch, expires: self.expires, lock: self.lock.as_ref().map(|lock| lock.id) }))
    }

    /// Fails unless the stored rows are as expected. Each was so at some time from `least` on, which the next offer says.
    async fn compare(&mut self, least: Epoch) -> Result<()> {
        let unanswered = |_| Error::unavailable("no coordinator answered, and nothing was applied");
        let (uplink, writer) = (&self.running.gateway().uplink, self.upload.batch.writer.unwrap_or_default());
        for Discarded { id, name, read } in &self.discarded {
            let last = uplink.last_write_of_others(vec![(*id, Keys::Any)], writer).await;
            if last.map_err(unanswered)? > *read {
                let why = format!(
                    "others have written to \"{name}\" after it was read, and its DDL would miss or discard that"
                );
                return Err(conflict(&why)
                    .hint("Nothing was applied. Run the transaction again once the table's writers have paused."));
            }
        }
        let (mut expires, mut taken) = (None, None);
        for Part { id, table, writes, .. } in self.parts.iter().filter(|part| part.writes.read.is_some()) {
            let all;
            let unwritten_since = if let Some(snapshot) = self.snapshot {
                all = checked_keys(&self.running, writes, |it| it.expected != Expected::New).await?;
                BTreeMap::from([(snapshot, Vec::from_iter(all.iter().map(|key| &key[..])))])
            } else {
                writes.locked_keys()
            };
            for (epoch, keys) in unwritten_since {
                for hashes in Vec::from_iter(keys.iter().map(|key| hash_key(key))).chunks(STATEMENT_KEYS_MAX) {
                    if uplink.last_rival_write(*id, hashes.to_vec()).await.map_err(unanswered)? > epoch {
                        return Err(conflict(&format!(
                            "others have written a row of \"{}\" that it writes",
                            table.name
                        )));
                    }
                }
            }
            let compared = compare_stored(&self.running, (*id, writes), |_| true, least).await?;
            expires = expires.into_iter().chain(compared.expires).min();
            taken = taken.or(compared.taken.map(|row| (*id, writes, row)));
        }
        // Any other conflict goes first, since the key may have been computed from the rows that have changed.
        if let Some((id, writes, row)) = taken {
            return Err(duplicate((&writes.version.catalog, id), &row, self.running.grant(), &self.zone));
        }
        (self.read, self.expires) = (Some(least), expires);
        Ok(())
    }
}

/// The keys of the `chosen` records, as far as the transaction depends on their stored rows.
async fn checked_keys(
    running: &Running,
    writes: &Arc<TableWrites>,
    chosen: fn(&Record) -> bool,
) -> Result<Arc<KeySet>> {
    let own = writes.clone();
    let list = move || {
        let checked = own.outcome().filter(|record| record.expected != Expected::Anything && chosen(record));
        Ok(Arc::new(checked.map(|record| record.key.into()).collect()))
    };
    running.compute(list).await
}

pub(super) struct Compared {
    /// When the first of the stored rows expires.
    expires: Option<Timestamp>,
    /// The first of the transaction's new rows whose key others have taken.
    taken: Option<freshet_rows::Batch>,
}

/// Compares the stored rows of the `chosen` records' keys, at an epoch from `least` on, with what was expected of them.
/// It fails for any difference but a new key that has been taken.
pub(super) async fn compare_stored(
    running: &Running,
    (id, writes): (TableId, &Arc<TableWrites>),
    chosen: fn(&Record) -> bool,
    least: Epoch,
) -> Result<Compared> {
    let (keys, name) = (checked_keys(running, writes, chosen).await?, &writes.version.catalog.tables[&id].name);
    let stored = match running.stored(&writes.version, (id, keys), &[], (least, None)).await {
        Err(error) if error.kind == crate::Kind::NotFound => return Err(altered(name)),
        stored => stored?,
    };
    let (own, why) =
        (writes.clone(), format!("others have changed a row of \"{name}\" that it changes, or the row has expired"));
    let compare = move || {
        let mut taken = None;
        for record in own.outcome().filter(chosen) {
            match (record.expected, stored.digests.get(record.key)) {
                (Expected::Anything, _) | (Expected::Absent | Expected::New, None) => {}
                (Expected::Row(expected), Some(found)) if expected == *found => {}
                (Expected::New, Some(_)) if !record.is_delete => _ = taken.get_or_insert(record.key),
                _ => return Err(conflict(&why)),
            }
        }
        let types = types_of(&own.version.catalog.tables[&id]);
        Ok(Compared { expires: stored.expires, taken: own.rows_of(taken.into_iter(), &types).next() })
    };
    running.compute(compare).await
}

pub(super) fn altered(table: &str) -> Error {
    conflict(&format!("others have altered, truncated or dropped \"{table}\""))
}

pub(super) fn conflict(why: &str) -> Error {
    Error::conflict(format!("could not serialize access: during the transaction, {why}"))
        .hint("Nothing was applied. Run the transaction again.")
}
