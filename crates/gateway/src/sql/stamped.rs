//! Keeps an `INSERT` whose key has `now()` from replacing a row that it was meant to stand beside.
//!
//! **Within a transaction**, `now()` stands still. A value is *stale* if a statement computes it from a `now()` that an
//! earlier one has used, and a time near it would give another. Where a stale value may have reached a table's key,
//! directly, through other tables or through the client, only `ON CONFLICT` replaces the transaction's own rows.
//!
//! **Between transactions**, two gateways may give out one microsecond. No epoch before that time can have a row that was
//! stamped with it, so a write of such a key counts as having found it absent there, and its commit checks that.

use std::collections::BTreeSet;

use freshet_plan::{Formula, Plan, Table, Type, Value};
use freshet_protocol::{Epoch, TableId, Timestamp};
use freshet_rows::{Batch, value_at};
use freshet_sql::{RepeatedKeys, Write};

use super::stored::{KeySet, duplicate_key};
use super::time_uses::{Columns, Flow, QUARTER, Uses, follow};
use super::{Running, Session};
use crate::Result;
use crate::ingest::encode_keys;
use crate::rest::reads_now;

/// Of any zone, in microseconds.
const OFFSET_MAX: u64 = 16 * 3600 * 1_000_000;

/// Where a transaction's stale values may be. `ROLLBACK TO` leaves it, since the client keeps what it has read.
#[derive(Default)]
pub(super) struct Stale {
    has_used_now: bool,
    stored: Columns,
    in_keys: BTreeSet<TableId>,
    /// The client can make any key from it.
    is_with_client: bool,
}

impl Stale {
    pub fn follow(&mut self, old: TableId, new: TableId) {
        follow(&mut self.stored, old, new);
    }
}

/// Keys of a write that have the very microsecond of its time.
pub(super) struct Stamped {
    pub keys: KeySet,
    /// An epoch from before that time.
    pub absent_at: Epoch,
}

impl Session {
    /// How `now()` differs from the present, for a statement that `uses_now` or not.
    async fn staleness(&mut self, uses_now: bool) -> Result<Flow> {
        let is_reused = uses_now && std::mem::replace(&mut self.transaction.stale.has_used_now, true);
        match self.transaction.now.filter(|_| is_reused) {
            Some(now) => Ok(Flow::around(now, self.gateway.stamp().await?)),
            None => Ok(Flow::Same),
        }
    }

    /// Notes that the client gets this plan's rows.
    pub(super) async fn note_shown(&mut self, plan: &Plan) -> Result<()> {
        let now = self.staleness(reads_now(plan)).await?;
        let stale = &mut self.transaction.stale;
        if now.moves() || !stale.stored.is_empty() {
            stale.is_with_client |= Uses::of(plan, &now, &stale.stored).columns.iter().any(Flow::moves);
        }
        Ok(())
    }

    async fn note_stored(&mut self, table: &Table, write: &Write) -> Result<()> {
        let defaults = || table.constraints.defaults.iter().filter(|(_, it)| it.reads(Formula::NOW));
        let defaults = || defaults().filter(|(at, it)| write.defaulted.contains(at) && !it.reads_statement_time());
        let now = self.staleness(reads_now(&write.plan) || defaults().next().is_some()).await?;
        let stale = &mut self.transaction.stale;
        let mut columns = Uses::of(&write.plan, &now, &stale.stored).columns;
        let key = table.key.as_deref().unwrap_or_default();
        let mut is_in_key = key.iter().any(|at| columns[*at].moves());
        // In a key these do no harm: see `restamp`.
        for (at, _) in defaults().filter(|(_, it)| Flow::of(&it.expr, std::slice::from_ref(&now)).moves()) {
            columns[*at] = Flow::MayDiffer;
        }
        for (at, formula) in &table.constraints.generated {
            columns[*at] = Flow::of(&formula.expr, &columns);
            is_in_key |= key.contains(at) && columns[*at].moves();
        }
        stale.stored.extend((0..table.columns.len()).filter(|at| columns[*at].moves()).map(|at| (write.table, at)));
        stale.in_keys.extend(is_in_key.then_some(write.table));
        Ok(())
    }

    /// Notes what a write of a transaction stores. It fails, as PostgreSQL does, if that would replace an earlier row of
    /// the transaction by a key that is `stamped` or may be stale.
    pub(super) async fn check_stale_keys(
        &mut self,
        running: &Running,
        table: &Table,
        (write, batches): (&Write, &[Batch]),
        stamped: Option<&Stamped>,
    ) -> Result<()> {
        self.note_stored(table, write).await?;
        let stale = &self.transaction.stale;
        let may_be_stale = stale.is_with_client || stale.in_keys.contains(&write.table);
        let is_suspect = is_plain_insert(running, write) && (may_be_stale || stamped.is_some());
        let Some(own) = self.transaction.tables.get(&write.table).filter(|_| is_suspect).cloned() else {
            return Ok(());
        };
        let (of_table, batches, stamped) = (table.clone(), batches.to_vec(), stamped.map(|it| it.keys.clone()));
        let replaces = move || {
            let suspects = keys_with(&of_table, &batches, |_, _, _| may_be_stale);
            Ok(suspects.iter().chain(stamped.iter().flatten()).any(|key| own.has_row(key)))
        };
        if !running.compute(replaces).await? {
            return Ok(());
        }
        Err(duplicate_key(table, "the transaction has written this key before, and its one now() may be the reason")
            .hint("For a new row write statement_timestamp(), or commit first. To replace the row, use ON CONFLICT DO UPDATE."))
    }

    pub(super) async fn stamped_keys(
        &self,
        running: &Running,
        table: &Table,
        (write, batches): (&Write, &[Batch]),
    ) -> Result<Option<Stamped>> {
        let knows_time = self.transaction.stale.has_used_now || !write.stamped.is_empty() || reads_now(&write.plan);
        if !knows_time || table.key.is_none() || !is_plain_insert(running, write) {
            return Ok(None);
        }
        let now = running.now().get().copied().or(self.transaction.now).unwrap_or(write.now);
        let (present, by_default) = (self.gateway.stamp().await?, write.stamped.clone());
        // A default may have any time since the transaction began.
        let is_stamp = move |at, ty, value: &Value| {
            is_between(ty, value, [now, if by_default.contains(&at) { present.max(now) } else { now }])
        };
        let (table, batches) = (table.clone(), batches.to_vec());
        let keys = running.compute(move || Ok(keys_with(&table, &batches, is_stamp))).await?;
        let absent_at = self.gateway.uplink.cluster().last_before(now).unwrap_or_default();
        Ok((!keys.is_empty()).then_some(Stamped { keys, absent_at }))
    }
}

/// A `COPY` is one too.
fn is_plain_insert(running: &Running, write: &Write) -> bool {
    running.statement().get().is_none_or(|it| it.tag() == "INSERT") && write.repeated_keys != RepeatedKeys::Refused
}

/// The keys of those rows in which one of the key's values passes the test, which also gets its column and its type.
fn keys_with(table: &Table, batches: &[Batch], test: impl Fn(usize, Type, &Value) -> bool) -> KeySet {
    let (Some(key), mut found) = (&table.key, KeySet::new()) else { return KeySet::new() };
    for Batch { columns, .. } in batches {
        let passes = |row| key.iter().any(|at| test(*at, table.columns[*at].ty, &value_at(&columns[*at], row)));
        let keys = encode_keys(table, columns);
        found.extend(keys.iter().enumerate().filter(|(row, _)| passes(*row)).map(|(_, key)| Box::from(key)));
    }
    found
}

/// Whether the value is a time from `first` to `last`, on the clocks of any zone if it is a local one.
fn is_between(ty: Type, value: &Value, [first, last]: [Timestamp; 2]) -> bool {
    match (ty, value) {
        (Type::TimestampTz, Value::Int(time)) => (first.0..=last.0).contains(time),
        (Type::Timestamp, Value::Int(time)) => {
            time.abs_diff(first.0) < OFFSET_MAX && (time - first.0).rem_euclid(QUARTER) <= last.0 - first.0
        }
        _ => false,
    }
}
