//! Reads the rows that a write is about to replace, to see whether it would erase values or whether they have changed.

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::Array;
use freshet_delivery::Version;
use freshet_plan::{Comparison, Expr, Function, Op, Plan, Table, Type, Value};
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::Source;
use freshet_protocol::{Epoch, TableId, Timestamp};
use freshet_rows::lookup::{Condition, Lookup, Test, Visible, is_comparable};
use freshet_rows::{Batch, Changes, Codec, key_hash, value_at};
use freshet_scalar::Program;
use freshet_sql::Select;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};

use super::Running;
use super::buffer::Overlays;
use crate::access::PolicyInputs;
use crate::ingest::encode_keys;
use crate::{Error, Kind, Result};

/// The most combinations of values that one lookup asks for. A lookup for many more would become a scan.
pub(super) const KEYS_PER_LOOKUP: usize = 4096;
/// Keys that would need more lookups than this are found by one scan of the table.
const LOOKUPS_MAX: usize = 64;
const LOOKUPS_AT_ONCE: usize = 4;
/// The queries for so few keys are made without a trip to another thread.
const INLINE_KEYS_MAX: usize = 16;

/// Keys of one table, as [`encode_keys`] gives them.
pub(super) type KeySet = BTreeSet<Box<[u8]>>;

pub(super) fn keys_of(table: &Table, batches: &[Batch]) -> KeySet {
    let encoded: Vec<_> = batches.iter().map(|batch| encode_keys(table, &batch.columns)).collect();
    encoded.iter().flat_map(|keys| keys.iter().map(Box::from)).collect()
}

pub(super) fn types_of(table: &Table) -> Vec<Type> {
    table.columns.iter().map(|column| column.ty).collect()
}

/// The rows that a table has for some keys.
pub(super) struct Stored {
    /// A hash of each row, by its key.
    pub digests: HashMap<Box<[u8]>, u64>,
    /// One of the watched columns in which one of the rows has a value.
    pub filled: Option<usize>,
    /// The earliest time at which one of the rows expires.
    pub expires: Option<Timestamp>,
    /// The epochs that were read. Each lookup may have had another.
    pub epochs: RangeInclusive<Epoch>,
}

impl Stored {
    pub fn nothing(epoch: Epoch) -> Stored {
        Stored { digests: HashMap::new(), filled: None, expires: None, epochs: epoch..=epoch }
    }
}

impl Running {
    /// Reads the rows of these keys, also those that a policy hides. `at` has the least epoch and the pinned one, as for
    /// [`Running::select`].
    pub(super) async fn stored(
        &self,
        version: &Arc<Version>,
        keys: (TableId, Arc<KeySet>),
        watched: &[usize],
        at: (Epoch, Option<Sealed>),
    ) -> Result<Stored> {
        self.with_policy_inputs(PolicyInputs::BeingRead)
            .visible_stored((version, &Overlays::new()), keys, watched, at)
            .await
    }

    /// As [`Running::stored`], but only the rows that the statement's token may see. The overlays are for its policies.
    pub(super) async fn visible_stored(
        &self,
        (version, overlays): (&Arc<Version>, &Overlays),
        (id, keys): (TableId, Arc<KeySet>),
        watched: &[usize],
        (least, pinned): (Epoch, Option<Sealed>),
    ) -> Result<Stored> {
        let table = &version.catalog.tables[&id];
        let codec = Codec::rows(&types_of(table));
        let (mut digests, mut filled, mut expires, mut epochs) = (HashMap::new(), None, None, BTreeSet::new());
        let mut take = |epoch, batch: Option<Batch>| {
            epochs.insert(epoch);
            let Some(batch) = batch else { return };
            let (found, encoded) = (encode_keys(table, &batch.columns), codec.encode(&batch.columns, batch.len()));
            let expiries =
                table.expiry.as_ref().map(|it| Program::compile(&it.time).evaluate(&batch.columns, batch.len()).0);
            for (row, key) in found.iter().enumerate().filter(|(_, key)| keys.contains(*key)) {
                digests.insert(key.into(), key_hash(encoded.get(row)));
                filled = filled.or(watched.iter().copied().find(|at| batch.columns[*at].is_valid(row)));
                if let Some(Value::Int(time)) = expiries.as_ref().map(|times| value_at(times, row)) {
                    expires = expires.into_iter().chain([Timestamp(time)]).min();
                }
            }
        };
        let start = |select| self.select(version, (select, overlays.clone()), least, pinned.clone(), None);
        let mut is_done = false;
        if let Some(&[column]) = table.key.as_deref()
            && (KEYS_PER_LOOKUP..=LOOKUPS_MAX * KEYS_PER_LOOKUP).contains(&keys.len())
            && is_comparable(table.columns[column].ty)
            && overlays.is_empty()
            && !self.grant().has_row_filter(&version.catalog, Source::Table(id))
        {
            // A query for one key finds the epoch.
            let first = queries(id, table, &keys.first().cloned().into_iter().collect()).remove(0);
            let epoch = Box::pin(start(first)).await?.epoch;
            let at = self.gateway().uplink.cluster().at_or_after(epoch);
            if let Some(at) = pinned.clone().into_iter().chain(at).find(|at| at.epoch == epoch) {
                take(epoch, None);
                let take = |rows: Changes| rows.batches(&codec).for_each(|batch| take(epoch, Some(batch)));
                is_done = Box::pin(self.look_up_directly(version, (id, column, &keys), at, take)).await;
            }
        }
        if !is_done {
            let (of_table, wanted) = (table.clone(), keys.clone());
            let queries = move || Ok(queries(id, &of_table, &wanted));
            let queries = if keys.len() <= INLINE_KEYS_MAX { queries() } else { self.compute(queries).await }?;
            let mut results = stream::iter(queries).map(start).buffer_unordered(LOOKUPS_AT_ONCE);
            while let Some(mut rows) = results.next().await.transpose()? {
                take(rows.epoch, None);
                while let Some(batch) = rows.next().await? {
                    take(rows.epoch, Some(batch));
                }
            }
        }
        let epochs = epochs.first().copied().unwrap_or(least)..=epochs.last().copied().unwrap_or(least);
        Ok(Stored { digests, filled, expires, epochs })
    }

    /// Finds the rows of keys that have one column, without making a query of them, which would cost more than the lookups.
    /// Tells whether it has found all.
    async fn look_up_directly(
        &self,
        version: &Version,
        (id, column, keys): (TableId, usize, &KeySet),
        at: Sealed,
        mut take: impl FnMut(Changes),
    ) -> bool {
        let (mut left, mut running) = (keys.iter(), FuturesUnordered::new());
        loop {
            while running.len() < LOOKUPS_AT_ONCE && left.len() > 0 {
                let test = Test::OneOf(left.by_ref().take(KEYS_PER_LOOKUP).map(|key| key.to_vec()).collect());
                let (lookup, at) =
                    (Lookup { conditions: vec![Condition { column, test }], ..Lookup::default() }, at.clone());
                running.push(async move {
                    self.look_up(version, Source::Table(id), (&lookup, &Visible::default()), at).await
                });
            }
            match running.next().await {
                Some(Ok(Some(found))) => take(found.rows),
                other => return other.is_none(),
            }
        }
    }
}

/// Queries that together find all rows of these keys, and maybe others.
pub(super) fn queries(id: TableId, table: &Table, keys: &KeySet) -> Vec<Select> {
    let (types, key) = (types_of(table), table.key.as_deref().unwrap_or_default());
    let key_types: Vec<_> = key.iter().map(|at| types[*at]).collect();
    let all = Plan { op: Op::Table(id), inputs: Vec::new(), types: types.clone() };
    let filtered = |condition| Plan { op: Op::Filter(condition), inputs: vec![all.clone()], types: types.clone() };
    let select = |plan| Select { plan, columns: table.columns.clone(), order: Vec::new() };
    let codec = Codec::keys(&key_types);
    // A lookup has a list of values for each column of the key, and asks for every combination of them.
    let mut lookups: Vec<Vec<BTreeSet<&[u8]>>> = Vec::new();
    for mut rest in keys.iter().map(|key| &key[..]) {
        let values: Vec<_> = codec.fields().iter().filter_map(|field| rest.split_off(..field.len(rest))).collect();
        let combinations = |lists: &[BTreeSet<&[u8]>]| {
            let lengths = lists.iter().zip(&values).map(|(list, it)| list.len() + usize::from(!list.contains(it)));
            lengths.fold(1, usize::saturating_mul)
        };
        if lookups.last().is_none_or(|lists| combinations(lists) > KEYS_PER_LOOKUP) {
            if lookups.len() == LOOKUPS_MAX || !key_types.iter().all(|ty| is_comparable(*ty)) {
                let within = Expr::all(ranges(table, keys));
                return vec![select(within.map_or(all.clone(), filtered))];
            }
            lookups.push(vec![BTreeSet::new(); key.len()]);
        }
        for (list, value) in lookups.last_mut().expect("one was just added").iter_mut().zip(values) {
            list.insert(value);
        }
    }
    let is_listed = |(&at, list): (&usize, BTreeSet<&[u8]>)| {
        let (ty, codec) = (types[at], Codec::keys(&[types[at]]));
        let literals = list.into_iter().map(|value| Expr::literal(codec.values(value).remove(0), ty));
        Expr::call(Function::In, [Expr::column(at, ty)].into_iter().chain(literals).collect(), Type::Bool)
    };
    let query = |lists: Vec<_>| {
        let condition = Expr::all(key.iter().zip(lists).map(is_listed).collect()).expect("a key has a column");
        select(filtered(condition))
    };
    lookups.into_iter().map(query).collect()
}

/// Conditions that the rows of all these keys meet. The workers test them, so a scan for keys that continue a sequence, or
/// that belong to one day or one tenant, sends no other rows.
fn ranges(table: &Table, keys: &KeySet) -> Vec<Expr> {
    let columns = Vec::from_iter(table.key.iter().flatten().map(|at| (*at, table.columns[*at].ty)));
    let codec = Codec::keys(&Vec::from_iter(columns.iter().map(|(_, ty)| *ty)));
    let mut bounds: Vec<Option<[&[u8]; 2]>> = vec![None; columns.len()];
    for mut rest in keys.iter().map(|key| &key[..]) {
        for (field, bounds) in codec.fields().iter().zip(&mut bounds) {
            let value = rest.split_off(..field.len(rest)).expect("a key has all its fields");
            *bounds = Some(bounds.map_or([value; 2], |[least, most]| [least.min(value), most.max(value)]));
        }
    }
    let sorts_as_bytes = |ty| {
        matches!(
            ty,
            Type::Int2
                | Type::Int4
                | Type::Int8
                | Type::Text
                | Type::Uuid
                | Type::Date
                | Type::Timestamp
                | Type::TimestampTz
        )
    };
    let mut conditions = Vec::new();
    for ((at, ty), bounds) in columns.into_iter().zip(bounds).filter(|((_, ty), _)| sorts_as_bytes(*ty)) {
        for (bound, comparison) in bounds.into_iter().flatten().zip([Comparison::GtEq, Comparison::LtEq]) {
            let bound = Expr::literal(Codec::keys(&[ty]).values(bound).remove(0), ty);
            conditions.push(Expr::call(Function::Compare(comparison), vec![Expr::column(at, ty), bound], Type::Bool));
        }
    }
    conditions
}

/// The error for a write that leaves out a column in which a row of one of its keys has a value.
pub(super) fn would_erase(table: &Table, column: usize) -> Error {
    let column = &table.columns[column].name;
    duplicate_key(table, &format!("the key has a row already, which would lose its \"{column}\"")).hint(
        "Nothing was applied. To change some columns, use UPDATE or ON CONFLICT DO UPDATE. To replace the row, give every column.",
    )
}

pub(super) fn duplicate_key(table: &Table, why: &str) -> Error {
    let message = format!("duplicate key value violates unique constraint \"{}_pkey\": {why}", table.name);
    Error { sqlstate: "23505", ..Error::new(Kind::Invalid, "unique_violation", message) }
}
