//! A plain `INSERT` or a `COPY` must bring new keys, and otherwise fails with 23505, as in PostgreSQL.
//!
//! Its keys are compared with each other, with the transaction's own rows, and with the stored rows at some epoch. The
//! coordinator refuses the batch if one of them may have been written after that epoch, and they are then looked up again.
//! So no stored row is ever replaced, whichever epoch was read.
//!
//! A table with `on_conflict = 'replace'` is exempt, except for generated keys and those from `now()`. Their writer expects each to
//! be new, but a transaction has only one time, and two gateways may give out the same.

use std::collections::HashSet;
use std::sync::Arc;

use freshet_plan::{Catalog, Table};
use freshet_protocol::results::Source;
use freshet_protocol::{Epoch, TableId};
use freshet_rows::{Batch, value_at};
use freshet_scalar::Zone;
use freshet_scalar::text::{print_in, quote_identifier};
use freshet_sql::Write;

use super::buffer::unexpired;
use super::schema::Schema;
use super::select::INLINE_BYTES_MAX;
use super::stored::{KeySet, keys_of, types_of};
use super::time_uses::{Columns, Flow, Uses};
use super::{Running, Session};
use crate::error::KeyViolation;
use crate::ingest::encode_keys;
use crate::rest::reads_now;
use crate::{Error, Grant, Kind, Result};

/// The rows that a write must not replace.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Spares {
    Nothing,
    /// Those that its transaction has written.
    OwnRows,
    AllRows,
}

impl Spares {
    pub fn of(table: &Table, write: &Write) -> Spares {
        match () {
            () if !write.is_plain_insert => Spares::Nothing,
            () if !table.replaces_rows || has_stamped_keys(table, write) => Spares::AllRows,
            () if table.key.iter().flatten().any(|at| write.numbered.contains(at)) => Spares::AllRows,
            () if key_flows(table, write, Flow::around(write.now)).iter().any(Flow::moves) => Spares::OwnRows,
            () => Spares::Nothing,
        }
    }
}

/// Whether all of the write's keys have the very microsecond of `now()`, so that another attempt would have other keys.
pub(super) fn has_stamped_keys(table: &Table, write: &Write) -> bool {
    key_flows(table, write, Flow::microsecond_apart()).iter().any(|flow| matches!(flow, Flow::Differs(_)))
}

/// What the columns of the key make of this `now()`.
fn key_flows(table: &Table, write: &Write, now: Flow) -> Vec<Flow> {
    let of_default = |at: &usize| Flow::of(&table.constraints.defaults[at].expr, std::slice::from_ref(&now));
    let mut flows = Vec::from_iter(write.stamped.iter().map(of_default));
    flows.extend(write.partly_stamped.iter().filter(|at| of_default(at).moves()).map(|_| Flow::MayDiffer));
    if reads_now(&write.plan) {
        let columns = Uses::of(&write.plan, &now, &Columns::new()).columns;
        flows.extend(table.key.iter().flatten().map(|at| columns[*at].clone()));
    }
    flows
}

/// What the stored rows say of a write's keys.
pub(super) enum Found {
    /// None had a row at this epoch.
    Nothing(Epoch),
    Duplicate(Error),
}

impl Session {
    /// The keys of these rows that the transaction has not written yet. It fails if two of the rows have one key and
    /// `spares` forbids that, or if the transaction has given one of their keys a row.
    pub(super) async fn new_keys(
        &self,
        running: &Running,
        schema: &Schema,
        (id, batches): (TableId, &[Batch]),
        spares: Spares,
    ) -> Result<Arc<KeySet>> {
        let (own, now) = (self.transaction.tables.get(&id).cloned(), self.present());
        let is_light = schema.catalog().tables[&id].expiry.is_none()
            && batches.iter().map(Batch::bytes).sum::<usize>() <= INLINE_BYTES_MAX;
        let (of_schema, rows) = (schema.clone(), batches.to_vec());
        let check = move || {
            let table = &of_schema.catalog().tables[&id];
            let (mut keys, mut taken) = (keys_of(table, &rows), KeySet::new());
            let has_repeats = spares == Spares::AllRows && keys.len() < rows.iter().map(Batch::len).sum();
            if let Some(own) = own {
                let types = types_of(table);
                let written = own.rows_of(keys.iter().map(|key| &key[..]), &types);
                taken = keys_of(table, &Vec::from_iter(written.map(|rows| unexpired(table, rows, now))));
                keys.retain(|key| !own.has(key));
            }
            if taken.is_empty() && !has_repeats {
                return Ok(Ok(keys));
            }
            let mut seen = HashSet::<Box<[u8]>>::new();
            Ok(Err(first_row(table, &rows, |key| taken.contains(key) || has_repeats && !seen.insert(key.into()))))
        };
        let checked = if is_light { check() } else { running.compute(check).await };
        checked?
            .map(Arc::new)
            .map_err(|row| duplicate((schema.catalog(), id), &row, &self.grant, &self.settings.time_zone()))
    }

    /// Looks for `keys`, which are of these rows, among all stored rows, also those that a policy hides. It reads the epoch
    /// `at`, or a later one if the workers no longer have that.
    pub(super) async fn look_for(
        &self,
        running: &Running,
        schema: &Schema,
        (id, batches, keys): (TableId, &[Batch], Arc<KeySet>),
        at: Epoch,
    ) -> Result<Found> {
        let at = at.max(schema.stored.since);
        let stored = running.stored(&schema.stored, (id, keys), &[], (at, self.sealed_at(at))).await?;
        if stored.digests.is_empty() {
            return Ok(Found::Nothing(*stored.epochs.start()));
        }
        let (table, rows) = (schema.catalog().tables[&id].clone(), batches.to_vec());
        let row = running.compute(move || Ok(first_row(&table, &rows, |key| stored.digests.contains_key(key)))).await?;
        Ok(Found::Duplicate(duplicate((schema.catalog(), id), &row, &self.grant, &self.settings.time_zone())))
    }

    /// The newest epoch from `least` on that can be read without waiting for more to be computed.
    pub(super) fn readable_from(&self, least: Epoch) -> Epoch {
        least.max(self.gateway.delivery.visible().epoch)
    }
}

/// The error for a new `row` whose key is taken.
pub(super) fn duplicate((catalog, id): (&Catalog, TableId), row: &Batch, grant: &Grant, zone: &Zone) -> Error {
    let table = &catalog.tables[&id];
    let key = || table.key.iter().flatten().map(|at| (&table.columns[*at], value_at(&row.columns[*at], 0)));
    let names = Vec::from_iter(key().map(|(column, _)| quote_identifier(&column.name))).join(", ");
    let values = Vec::from_iter(key().map(|(column, value)| print_in(&value, column.ty, zone))).join(", ");
    // As in PostgreSQL, there is no detail for a token that obeys the table's policies.
    let detail = (!grant.has_row_filter(catalog, Source::Table(id)))
        .then(|| format!("Key ({names})=({values}) already exists."));
    let (schema, name) = catalog.split_name(&table.name);
    let constraint = freshet_sql::key_name(name);
    let message = format!("duplicate key value violates unique constraint \"{constraint}\"");
    let violation = KeyViolation { schema: schema.into(), table: name.into(), constraint, detail };
    let error = Error::new(Kind::Invalid, "unique_violation", message);
    Error { sqlstate: "23505", violation: Some(violation.into()), ..error }
        .hint("Nothing was applied. To change the row of that key, use UPDATE or ON CONFLICT DO UPDATE.")
}

/// The first of the rows whose key passes the test.
fn first_row(table: &Table, batches: &[Batch], mut test: impl FnMut(&[u8]) -> bool) -> Batch {
    let find = |batch: &Batch| {
        let row = encode_keys(table, &batch.columns).iter().position(&mut test)?;
        Some(batch.take(vec![row as u32]))
    };
    batches.iter().find_map(find).expect("one of the keys has passed it")
}
