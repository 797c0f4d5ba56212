//! `INSERT`, `UPDATE` and `DELETE`: the rows of a query, ingested as one batch.
//!
//! The query reads an epoch that has every write acknowledged so far, and the batch lands in a later one. If it read
//! the table that it writes, the coordinator refuses the batch when somebody has written one of its keys in between. The
//! statement then runs again under a lock on those keys, and if need be under a lock on the whole table.
//!
//! An `INSERT` reads the rows of its keys, to see that they are [new](super::unique), or that it [erases no
//! value](super::replaced). The coordinator's check covers that read too, so it need not be of the newest epoch unless it
//! finds something.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use arrow::array::Array;
use freshet_delivery::Route;
use freshet_formats::{RowError, Violation, complete_rows, default_values};
use freshet_limits::Claim;
use freshet_plan::{Catalog, Column, Op, Relation, SortKey, Table};
use freshet_protocol::gateway::{Keys, Read};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, TableId, Timestamp};
use freshet_rows::{Batch, Codec};
use freshet_sql::{RepeatedKeys, Select, Write};
use tokio::time::Instant;

use super::locks::LockGuard;
use super::returning::Written;
use super::schema::Schema;
use super::select::sources;
use super::stored::{duplicate_key, keys_of, would_erase};
use super::unique::{Found, Spares};
use super::{Rows, Running, Session};
use crate::error::OUTCOME_UNKNOWN;
use crate::ingest::{STATEMENT_KEYS_MAX, summarize_keys, table_changed};
use crate::{Acknowledgement, Admission, Destination, Error, Kind, Result};

/// As for a batch that is sent as such.
pub(super) const WRITE_BYTES_MAX: usize = 64 * 1024 * 1024;
/// After this long, a statement that still meets conflicts is given up.
pub(super) const CONFLICT_TIME_MAX: Duration = Duration::from_secs(60);

/// The rows that one attempt is to write.
pub(super) struct Computed {
    pub batches: Vec<Batch>,
    bytes: usize,
    /// The epoch that they were computed from.
    pub epoch: Epoch,
    memory: Claim,
    pub returned: Option<Rows>,
}

impl Computed {
    /// Gives back each batch's share of the memory as it hands that batch out.
    pub fn into_batches(self) -> impl Iterator<Item = Batch> {
        let Computed { batches, mut memory, .. } = self;
        let mut left: usize = batches.iter().map(Batch::bytes).sum();
        batches.into_iter().inspect(move |batch| {
            left -= batch.bytes();
            memory.force(left.min(memory.bytes()));
        })
    }
}

impl Session {
    /// Applies a write that is alone in its transaction. The `given` rows, which are those of a `COPY`, take the place of the plan's.
    pub(super) async fn write(
        &mut self,
        running: &Running,
        schema: &Schema,
        write: Write,
        given: Option<Vec<Batch>>,
    ) -> Result<Written> {
        let version = &schema.stored;
        let (gateway, table) = (self.gateway.clone(), &version.catalog.tables[&write.table]);
        let is_checked = table.key.is_some() && reads_its_target(&version.catalog, &write);
        let has_new_keys = Spares::of(table, &write) == Spares::AllRows;
        let may_meet_hidden_rows = !has_new_keys && self.may_meet_hidden_rows(schema, &write)?;
        let (mut needs_newest, mut first_conflict, mut lock) =
            (may_meet_hidden_rows || !sources(&write.plan).is_empty(), None, None::<LockGuard>);
        let snapshot = self.settings.snapshot();
        loop {
            let began = Instant::now();
            let newest = match &lock {
                Some(lock) => lock.epoch,
                None if needs_newest => gateway.newest_epoch().await?,
                None => Epoch(0),
            };
            let least = self.min_epoch.max(newest);
            let _keeper = self.keep_for_expiry(table);
            let rows = self.compute(running, schema, (&write, given.clone()), least).await?;
            let depends_on = if is_checked { Some(rows.epoch) } else { snapshot.filter(|_| table.key.is_some()) };
            let (mut read, mut expires) = (depends_on, None);
            if has_new_keys {
                let keys = self.new_keys(running, schema, (write.table, &rows.batches), Spares::AllRows).await?;
                let at = match keys.len() {
                    // Keys that come from the table are computed again if others have taken them since.
                    _ if is_checked && snapshot.is_none() => rows.epoch,
                    // A few keys need not wait for the session's last write, since the coordinator can tell whether it had them.
                    ..=STATEMENT_KEYS_MAX if !needs_newest => self.readable_from(Epoch(0)),
                    ..=STATEMENT_KEYS_MAX => self.readable_from(least),
                    _ => least.max(gateway.uplink.cluster().sealed_epoch().unwrap_or_default()),
                };
                match self.look_for(running, schema, (write.table, &rows.batches, keys), at).await? {
                    Found::Nothing(epoch) => read = Some(epoch),
                    Found::Duplicate(error) if needs_newest => return Err(error),
                    Found::Duplicate(_) => {
                        needs_newest = true;
                        continue;
                    }
                }
            } else if may_meet_hidden_rows
                || !write.omitted.is_empty()
                || depends_on.is_some() && table.expiry.is_some()
            {
                let (of_table, batches) = (table.clone(), rows.batches.clone());
                let keys = running.compute(move || Ok(keys_of(&of_table, &batches).into())).await?;
                let stored = self.replaced_rows(running, schema, (&write, keys), (depends_on, least)).await?;
                expires = stored.expires;
                match stored.filled {
                    Some(column) if needs_newest => return Err(would_erase(table, column)),
                    Some(_) => {
                        needs_newest = true;
                        continue;
                    }
                    None => read = read.into_iter().chain([*stored.epochs.start()]).min(),
                }
            }
            let slices: Vec<_> = rows.batches.into_iter().map(|batch| batch.columns).collect();
            let keys = summarize_keys(table, &slices);

            let destination = Destination { table: table.name.clone(), operation: write.operation, sequence: None };
            let mut admission = gateway.admit(destination, &self.grant, &self.client, rows.bytes).await?;
            let (id, admitted) = admission.table();
            if (id, admitted.alterations.version) != (write.table, table.alterations.version) {
                return Err(table_changed(&table.name));
            }
            admission.read = read.map(|epoch| Read { epoch, expires, lock: lock.as_ref().map(|lock| lock.id) });
            let conflict = match self.submit(admission, |admission| admission.ingest_with(|_| Ok(slices))).await {
                Err(error) if error.kind == Kind::Conflict => error,
                outcome => {
                    return outcome.map(|it| Written { epoch: it.epoch, rows: it.rows, returned: rows.returned });
                }
            };
            // Under `REPEATABLE READ` it would only read the same rows again.
            let is_lost = snapshot.is_some() && !has_new_keys;
            if is_lost || first_conflict.get_or_insert_with(Instant::now).elapsed() > CONFLICT_TIME_MAX {
                return Err(conflict);
            }
            // The client has seen nothing of a snapshot that this statement took.
            if snapshot.is_none() {
                self.settings.forget_snapshot();
            }
            needs_newest = true;
            // A conflict in spite of a lock means that the statement finds other rows each time.
            let keys = if lock.take().is_some() { Keys::Any } else { keys };
            let read = sources(&write.plan).into_iter().map(|(source, _)| source).chain([Source::Table(write.table)]);
            let routes = read.map(|source| Route::of(&version.catalog, source)).collect();
            lock = running.lock(vec![(write.table, keys)], routes, began.elapsed()).await?;
        }
    }

    /// Has `ingest` send an admitted batch, and keeps track of whether that changed anything.
    pub(super) async fn submit<F: Future<Output = Result<Acknowledgement>>>(
        &mut self,
        mut admission: Admission,
        ingest: impl FnOnce(Admission) -> F,
    ) -> Result<Acknowledgement> {
        let table = admission.table().1.name.clone();
        admission.writer = Some(self.writer);
        self.is_in_doubt = true;
        let written = ingest(admission).await;
        self.is_in_doubt = false;
        let written = written.map_err(|error| match error.kind {
            _ if error.sqlstate == OUTCOME_UNKNOWN => {
                error.hint("The rows may or may not have been written. Look before you try again.")
            }
            Kind::Unavailable => error.hint("Nothing was applied. Try again, on any gateway."),
            _ => error,
        })?;
        self.changes += u64::from(written.rows > 0);
        self.follow(written.epoch);
        self.note_late_rows(table, written.late_rows);
        Ok(written)
    }

    pub(super) fn note_late_rows(&mut self, table: String, rows: u64) {
        if rows > 0 {
            *self.late_rows.entry(table).or_default() += rows;
        }
    }

    pub(super) async fn compute(
        &mut self,
        running: &Running,
        schema: &Schema,
        (write, given): (&Write, Option<Vec<Batch>>),
        min_epoch: Epoch,
    ) -> Result<Computed> {
        self.check_same_target(schema, write.table)?;
        let (table, plan) = (&schema.catalog().tables[&write.table], &write.plan);
        let (mut batches, mut bytes, mut epoch) = (Vec::new(), 0, min_epoch);
        let mut memory = running.claim();
        let order = match &write.repeated_keys {
            RepeatedKeys::ByOrder(order) if !order.is_empty() => order.clone(),
            _ => write.order.clone(),
        };
        // Given rows have passed their checks as they were decoded, or else when they were first written.
        let is_complete =
            given.is_some() && write.numbered.is_empty() || write.operation == Operation::Delete || write.is_lock;
        if let Some(given) = given {
            (bytes, batches) = (given.iter().map(Batch::bytes).sum(), given);
            memory.resize_patiently(bytes).await?;
        } else if let (Op::Values(rows), []) = (&plan.op, &order[..]) {
            // Of two rows with one key the later wins, so rows that are written out keep their order.
            let rows: Vec<_> = rows.iter().map(|row| (row.clone(), 1)).collect();
            batches.extend(Batch::from_values(&plan.types, &rows).chunks());
        } else {
            let columns = plan.types.iter().map(|&ty| Column { name: String::new(), ty }).collect();
            let select = Select { plan: plan.clone(), columns, order };
            let mut rows = self.query(running, schema, select, min_epoch).await?;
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
        self.gateway.number_rows(table, &write.numbered, &mut batches).await?;
        let mut failed_check = None;
        if !is_complete && table.constraints != Default::default() {
            let (table, random, now) = (table.clone(), write.random.clone(), write.now);
            let complete = move || complete(&table, (&random, now), &mut batches).map(|failed| (batches, failed));
            (batches, failed_check) = running.compute(complete).await?;
        }
        // As in PostgreSQL, a policy is heard before the constraints.
        Box::pin(self.check_new_rows(running, schema, write, &batches)).await?;
        failed_check.map_or(Ok(()), Err)?;
        for batch in &batches {
            check_required(table, write.operation, batch)?;
            freshet_formats::check_finite(table, &batch.columns).map_err(|error| Error {
                sqlstate: "22008",
                ..Error::new(Kind::Invalid, "datetime_field_overflow", error.reason)
            })?;
        }
        if write.repeated_keys != RepeatedKeys::LastWins {
            let (table, rule) = (table.clone(), write.repeated_keys.clone());
            batches = running.compute(move || check_distinct(&table, &rule, &batches).map(|()| batches)).await?;
        }
        let returned = match &write.returning {
            Some(returning) => Some(self.returned(running, returning, &batches).await?),
            None => None,
        };
        batches.iter_mut().for_each(|batch| batch.columns.truncate(table.columns.len()));
        Ok(Computed { batches, bytes, epoch, memory, returned })
    }
}

/// The tables that these relations are, or are computed from.
pub(super) fn tables_behind(catalog: &Catalog, relations: impl Iterator<Item = Relation>) -> BTreeSet<TableId> {
    let table = |relation| if let Relation::Table(id) = relation { Some(id) } else { None };
    catalog.relations_behind(relations).into_iter().filter_map(table).collect()
}

pub(super) fn relations_read(write: &Write) -> impl Iterator<Item = Relation> {
    sources(&write.plan).into_iter().map(|(source, _)| source.into())
}

pub(super) fn reads_its_target(catalog: &Catalog, write: &Write) -> bool {
    tables_behind(catalog, relations_read(write)).contains(&write.table)
}

/// Computes the `random` defaults and the generated columns of rows, and gives the error for the first that fails a check.
pub(super) fn complete(
    table: &Table,
    (random, now): (&[usize], Timestamp),
    batches: &mut [Batch],
) -> Result<Option<Error>> {
    let refusal = |violation| refusal(table, violation);
    let mut failed_check = None;
    for batch in batches {
        for &column in random {
            batch.columns[column] = default_values(table, column, batch.len(), now).map_err(refusal)?;
        }
        match complete_rows(table, &mut batch.columns) {
            Err(violation) if violation.error.violates_check() => _ = failed_check.get_or_insert(violation),
            outcome => outcome.map_err(refusal)?,
        }
    }
    Ok(failed_check.map(refusal))
}

pub(super) fn refusal(table: &Table, Violation { condition: (code, sqlstate), error }: Violation) -> Error {
    let message = format!("a new row of \"{}\" is refused: {}", table.name, RowError { row: None, ..error });
    Error { sqlstate, ..Error::new(Kind::Invalid, code, message) }
}

pub(super) fn check_required(table: &Table, operation: Operation, batch: &Batch) -> Result<()> {
    let required =
        if operation == Operation::Delete { table.key.as_deref().unwrap_or_default() } else { &table.required };
    let Some(column) = required.iter().find(|column| batch.columns[**column].null_count() > 0) else { return Ok(()) };
    let message = format!("column \"{}\" of \"{}\" can't be NULL", table.columns[*column].name, table.name);
    Err(Error { sqlstate: "23502", ..Error::new(Kind::Invalid, "not_null_violation", message) })
}

/// Fails if two rows have one key, and nothing says which of them is to win.
fn check_distinct(table: &Table, rule: &RepeatedKeys, batches: &[Batch]) -> Result<()> {
    let order = if let RepeatedKeys::ByOrder(order) = rule { &order[..] } else { &[] };
    let column = |key: &SortKey| (key.expr.as_column().expect("the binder sorts by columns"), key.expr.ty);
    let key = table.key.iter().flatten().map(|at| (*at, table.columns[*at].ty));
    let (positions, types): (Vec<_>, Vec<_>) = key.chain(order.iter().map(column)).unzip();
    let (codec, mut seen) = (Codec::keys(&types), HashSet::new());
    let encode = |batch: &Batch| {
        codec.encode(&Vec::from_iter(positions.iter().map(|at| batch.columns[*at].clone())), batch.len())
    };
    let keys: Vec<_> = batches.iter().map(encode).collect();
    if keys.iter().flat_map(|keys| keys.iter()).all(|key| seen.insert(key)) {
        return Ok(());
    }
    if *rule != RepeatedKeys::Refused {
        return Err(duplicate_key(
            table,
            "two of the statement's rows have one key, and no order says which is the last",
        )
        .hint("Nothing was applied. Give each key only one row, or add an ORDER BY that tells them apart."));
    }
    let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
    Err(Error { sqlstate: "21000", ..Error::new(Kind::Invalid, "cardinality_violation", message) }
        .hint("Nothing was applied. Give each key only one row in the statement."))
}
