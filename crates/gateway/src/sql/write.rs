//! `INSERT`, `UPDATE` and `DELETE`: the rows of a query, ingested as one batch.
//!
//! The query reads an epoch that has every write acknowledged so far, and the batch lands in a later one. If it read
//! the table that it writes, the coordinator refuses the batch when somebody has written one of its keys in between. The
//! statement then runs again under a lock on those keys, and if need be under a lock on the whole table.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::Array;
use freshet_delivery::Version;
use freshet_limits::Claim;
use freshet_plan::{Catalog, Op, Relation, Table, Written};
use freshet_protocol::gateway::{Keys, Lock, LockId, Read, Verdict};
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, TableId};
use freshet_rows::Batch;
use freshet_sql::{Select, Write};
use freshet_uplink::Uplink;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::failure::Effect;
use super::select::sources;
use super::{Running, Session};
use crate::error::OUTCOME_UNKNOWN;
use crate::ingest::{encode_keys, summarize_keys, table_changed};
use crate::{Acknowledgement, Admission, Destination, Error, Gateway, Kind, Result};

/// As for a batch that is sent as such.
const WRITE_BYTES_MAX: usize = 64 * 1024 * 1024;
/// After this long, a statement that still meets conflicts is given up.
const CONFLICT_TIME_MAX: Duration = Duration::from_secs(60);
/// The longest that a statement keeps other writers waiting, unless it is an administrator's. It is well below the wait at
/// which the coordinator refuses a batch.
const LIMITED_LOCK_TIME_MAX: Duration = Duration::from_secs(3);

/// A lock that was asked for. Dropping it releases it.
pub(super) struct LockGuard {
    uplink: Uplink,
    id: LockId,
    _timer: Option<AbortOnDropHandle<()>>,
}

impl LockGuard {
    /// Releases the lock after so long, even if the guard is still held. Its statement may then meet another conflict.
    fn expire_after(&mut self, time: Duration) {
        let (uplink, id) = (self.uplink.clone(), self.id);
        self._timer = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::time::sleep(time).await;
            uplink.unlock(id);
        })));
    }
}

impl Drop for LockGuard {
    fn drop(&mut self) {
        self.uplink.unlock(self.id);
    }
}

impl Gateway {
    /// An epoch that has every write that any gateway has acknowledged.
    pub(super) async fn newest_epoch(&self) -> Result<Epoch> {
        self.uplink.sync().await.map_err(|_| Error::unavailable("no coordinator answered, and nothing was applied"))?;
        Ok(self.uplink.cluster().sealed_epoch().unwrap_or_default())
    }

    /// Keeps other writers from these keys, and returns an epoch that has all their writes so far. `None` if the lock
    /// could not be had for now.
    pub(super) async fn lock(&self, table: TableId, keys: Keys) -> Option<(LockGuard, Epoch)> {
        let guard = LockGuard { uplink: self.uplink.clone(), id: rand::random(), _timer: None };
        match self.uplink.lock(Lock { id: guard.id, table, keys }).await {
            Ok(Verdict::Applied(epoch)) => Some((guard, epoch)),
            _ => None,
        }
    }
}

/// The rows that one attempt is to write.
struct Computed {
    batches: Vec<Batch>,
    bytes: usize,
    /// The epoch that they were computed from.
    epoch: Epoch,
    _memory: Claim,
}

impl Session {
    pub(super) async fn write(
        &mut self,
        running: &Running,
        version: &Arc<Version>,
        write: Write,
    ) -> Result<Acknowledgement> {
        let (gateway, table) = (self.gateway.clone(), &version.catalog.tables[&write.table]);
        let is_checked = table.key.is_some() && reads_its_target(&version.catalog, &write);
        let (reads, mut first_conflict, mut lock) = (!sources(&write.plan).is_empty(), None, None::<(LockGuard, _)>);
        let had_snapshot = self.settings.snapshot().is_some();
        loop {
            let began = Instant::now();
            let newest = match &lock {
                Some((_, epoch)) => *epoch,
                None if reads => gateway.newest_epoch().await?,
                None => Epoch(0),
            };
            let rows = self.compute(running, version, &write, self.min_epoch.max(newest)).await?;
            let slices: Vec<_> = rows.batches.into_iter().map(|batch| batch.columns).collect();
            let keys = summarize_keys(table, &slices);

            let destination = Destination { table: table.name.clone(), operation: write.operation, sequence: None };
            let mut admission = gateway.admit(destination, &self.client, rows.bytes).await?;
            let (id, admitted) = admission.table();
            if (id, admitted.alterations.version) != (write.table, table.alterations.version) {
                return Err(table_changed(&table.name));
            }
            let read = Read { epoch: rows.epoch, lock: lock.as_ref().map(|(guard, _)| guard.id) };
            admission.read = is_checked.then_some(read);
            let runner = self.runner;
            if let Some(runner) = runner {
                admission.number(runner.sequence());
            }
            let ingest = async |admission: Admission| {
                let written = admission.ingest_with(|_| Ok(slices)).await?;
                // Either it was sent twice, or another gateway has taken over the script.
                if let Some(runner) = runner.filter(|_| written.duplicate) {
                    gateway.script_of(runner.id).await?;
                }
                Ok(written)
            };
            let written = self.submit(admission, ingest).await;
            if let (Ok(_), Some(runner)) = (&written, &mut self.runner) {
                runner.note_written();
            }
            let conflict = match written {
                Err(error) if error.kind == Kind::Conflict => error,
                Ok(written) if written.rows > 0 => {
                    let noted = self.written.entry(write.table).or_insert(Written::NOTHING);
                    noted.add(write.first_changed, relations_read(&write));
                    return Ok(written);
                }
                outcome => return outcome,
            };
            // Under `REPEATABLE READ` it would only read the same rows again.
            if had_snapshot || first_conflict.get_or_insert_with(Instant::now).elapsed() > CONFLICT_TIME_MAX {
                return Err(conflict);
            }
            // The client has seen nothing of a snapshot that this statement took.
            self.settings.forget_snapshot();
            // A conflict in spite of a lock means that the statement finds other rows each time.
            let keys = if lock.take().is_some() { Keys::Any } else { keys };
            let is_limited = running.grant().reader().is_some();
            if !is_worth_a_lock(is_limited, began.elapsed()) {
                continue;
            }
            lock = gateway.lock(write.table, keys).await;
            if let Some((guard, _)) = lock.as_mut().filter(|_| is_limited) {
                guard.expire_after(LIMITED_LOCK_TIME_MAX);
            }
        }
    }

    /// Has `ingest` send an admitted batch, and keeps track of whether that changed anything.
    pub async fn submit<F: Future<Output = Result<Acknowledgement>>>(
        &mut self,
        mut admission: Admission,
        ingest: impl FnOnce(Admission) -> F,
    ) -> Result<Acknowledgement> {
        let table = admission.table().0;
        admission.writer = Some(self.writer);
        self.is_in_doubt = true;
        let written = ingest(admission).await;
        let effect = match &written {
            Ok(written) if written.rows > 0 => Effect::Changed,
            Err(error) if error.sqlstate == OUTCOME_UNKNOWN => Effect::Unknown,
            _ => Effect::Nothing,
        };
        self.settle(effect);
        if effect != Effect::Nothing {
            self.settings.note_write(table);
        }
        let written = written.map_err(|error| match error.kind {
            _ if error.sqlstate == OUTCOME_UNKNOWN => {
                error.hint("The rows may or may not have been written. Look before you try again.")
            }
            Kind::Unavailable => error.hint("Nothing was applied. Try again, on any gateway."),
            _ => error,
        })?;
        self.min_epoch = self.min_epoch.max(written.epoch);
        Ok(written)
    }

    async fn compute(
        &mut self,
        running: &Running,
        version: &Arc<Version>,
        write: &Write,
        min_epoch: Epoch,
    ) -> Result<Computed> {
        let (table, plan) = (&version.catalog.tables[&write.table], &write.plan);
        let (mut batches, mut bytes, mut epoch) = (Vec::new(), 0, min_epoch);
        let mut memory = running.claim();
        // Of two rows with one key the later wins, so rows that are written out keep their order.
        if let Op::Values(rows) = &plan.op {
            let rows: Vec<_> = rows.iter().map(|row| (row.clone(), 1)).collect();
            batches.extend(Batch::from_values(&plan.types, &rows).chunks());
        } else {
            let select = Select { plan: plan.clone(), columns: table.columns.clone(), order: Vec::new() };
            let mut rows = self.query(running, version, select, min_epoch).await?;
            epoch = rows.epoch;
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
        batches.iter().try_for_each(|batch| check_required(table, write.operation, batch))?;
        if write.needs_distinct_keys {
            let table = table.clone();
            batches = running.compute(move || check_distinct(&table, &batches).map(|()| batches)).await?;
        }
        Ok(Computed { batches, bytes, epoch, _memory: memory })
    }
}

/// Whether a statement whose last attempt took so long asks for a lock. One that would expire before the statement is done
/// could only turn away another statement that is.
fn is_worth_a_lock(is_limited: bool, last_attempt: Duration) -> bool {
    !is_limited || last_attempt <= LIMITED_LOCK_TIME_MAX
}

/// These relations, and all that they are computed from.
pub(super) fn relations_behind(catalog: &Catalog, relations: impl Iterator<Item = Relation>) -> BTreeSet<Relation> {
    let (mut seen, mut unvisited) = (BTreeSet::new(), Vec::from_iter(relations));
    while let Some(relation) = unvisited.pop() {
        if seen.insert(relation)
            && let Relation::View(id) = relation
        {
            unvisited.extend(catalog.views.get(&id).into_iter().flat_map(|view| &view.reads));
        }
    }
    seen
}

/// The tables that these relations are, or are computed from.
pub(super) fn tables_behind(catalog: &Catalog, relations: impl Iterator<Item = Relation>) -> BTreeSet<TableId> {
    let table = |relation| if let Relation::Table(id) = relation { Some(id) } else { None };
    relations_behind(catalog, relations).into_iter().filter_map(table).collect()
}

pub(super) fn relations_read(write: &Write) -> impl Iterator<Item = Relation> {
    sources(&write.plan).into_iter().map(|(source, _)| source.into())
}

fn reads_its_target(catalog: &Catalog, write: &Write) -> bool {
    tables_behind(catalog, relations_read(write)).contains(&write.table)
}

pub(super) fn check_required(table: &Table, operation: Operation, batch: &Batch) -> Result<()> {
    let required =
        if operation == Operation::Delete { table.key.as_deref().unwrap_or_default() } else { &table.required };
    let Some(column) = required.iter().find(|column| batch.columns[**column].null_count() > 0) else { return Ok(()) };
    let message = format!("column \"{}\" of \"{}\" can't be NULL", table.columns[*column].name, table.name);
    Err(Error { sqlstate: "23502", ..Error::new(Kind::Invalid, "not_null_violation", message) })
}

fn check_distinct(table: &Table, batches: &[Batch]) -> Result<()> {
    let keys: Vec<_> = batches.iter().map(|batch| encode_keys(table, &batch.columns)).collect();
    let mut seen = HashSet::new();
    if keys.iter().flat_map(|keys| keys.iter()).all(|key| seen.insert(key)) {
        return Ok(());
    }
    let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
    Err(Error { sqlstate: "21000", ..Error::new(Kind::Invalid, "cardinality_violation", message) }
        .hint("Nothing was applied. Give each key only one row in the statement."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_updates_starve_each_other() {
        let (quick, slow) = (LIMITED_LOCK_TIME_MAX / 2, LIMITED_LOCK_TIME_MAX * 2);
        assert!(!is_worth_a_lock(true, slow), "its lock would expire");
        assert!(is_worth_a_lock(true, quick) && is_worth_a_lock(false, slow), "producers would starve it");
    }
}
