//! The history of a keyed table: for each key, a [version](freshet_plan::version) for each epoch that changed its row.
//!
//! A version leaves once it has been superseded for as long as the history is kept, and no view can be resumed from a time
//! before that. As with a retention, that takes no row out of a view, so the versions that leave are not emitted.
//!
//! A stopped table's versions get the times that they would have had: that of their batch, or that at which a row came due.

use std::time::Duration;

use freshet_operators::{Context, Deadlines, Emit, Operator, Outbox, OverBudget, Record, Wake};
use freshet_plan::{Placement, Table, Value, version};
use freshet_protocol::{Epoch, TableId, Timestamp, Vnode};
use freshet_rows::{Batch, Changes, Codec, value_at, varint, vnode_of};
use freshet_scalar::Program;
use freshet_state::{Index, Key};

use crate::bag::Placer;

/// The slots of its indexes. The versions are where a backfill reads any relation's rows.
const VERSIONS: u8 = 0;
/// The keys that have a superseded version, by the time at which it was.
const SUPERSEDED: u8 = 1;
/// The slot of a map in the shared vnode, with the beginning of the history and of the present expiry.
const BEGINNINGS: u8 = 2;
const HISTORY: u8 = 0;
const EXPIRY: u8 = 1;

pub struct Versions {
    table: TableId,
    kept_for: Duration,
    placer: Placer,
    row_codec: Codec,
    /// Of the columns that a version has before its row, and of all.
    head_codec: Codec,
    codec: Codec,
    superseded: Deadlines,
    expiry: Option<Program>,
    encoded_expiry: Vec<u8>,
}

/// As a record: the count, the key's length, the key and the row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RowChange<'a> {
    key: Key<'a>,
    row: &'a [u8],
    count: i64,
}

impl<'a> RowChange<'a> {
    fn read(&Record { vnode, mut bytes }: &Record<'a>) -> Self {
        let (count, key) = varint::take_signed(&mut bytes).zip(varint::take_bytes(&mut bytes)).expect("it is whole");
        Self { key: Key::new(vnode, key), row: bytes, count }
    }
}

impl Versions {
    /// `None` unless the table keeps a history.
    pub fn of(id: TableId, table: &Table) -> Option<Self> {
        let (key, kept_for) = table.key.as_deref().zip(table.history)?;
        let types = Vec::from_iter(table.side_columns().iter().map(|column| column.ty));
        let (head, row) = types.split_at(version::WIDTH);
        Some(Self {
            table: id,
            kept_for,
            placer: Placer::new(row, Some(key), Placement::BY_HASH),
            row_codec: Codec::rows(row),
            head_codec: Codec::rows(head),
            codec: Codec::rows(&types),
            superseded: Deadlines::new(SUPERSEDED, 0),
            expiry: table.expiry.as_ref().map(|expiry| Program::compile(&expiry.time)),
            encoded_expiry: crate::expiring::encoded_expiry(table),
        })
    }

    /// How the versions of one epoch begin: those without a row, and those with one.
    fn heads(&self, time: Timestamp, epoch: Epoch) -> [Vec<u8>; 2] {
        [false, true].map(|is_present| {
            self.head_codec.encode_values(&[Value::Int(time.0), Value::Int(epoch.0 as i64), Value::Bool(is_present)])
        })
    }

    /// Since when a version is in force, and whether it has a row.
    fn head(&self, version: &[u8]) -> (i64, bool) {
        let head = self.head_codec.values(self.head_codec.split(version).0);
        let Value::Int(since) = head[version::SINCE] else { unreachable!("a version has a time") };
        (since, head[version::IS_PRESENT] == Value::Bool(true))
    }

    /// The time and the epoch since which an option has had this value.
    fn beginning(context: &Context, option: u8, value: &[u8]) -> (Timestamp, Epoch) {
        let (mut stored, option) = (context.tables.map(BEGINNINGS), [option]);
        let (key, now) = (Key::new(Vnode::SHARED, &option), (context.time, context.epoch));
        match stored.get(key).map(|bytes| postcard::take_from_bytes(bytes).expect("it was written here")) {
            Some((began, its_value)) if its_value == value => began,
            _ => {
                stored.put(key, &[&postcard::to_extend(&now, Vec::new()).expect("it is plain data"), value].concat());
                now
            }
        }
    }

    /// The first time that is past a row's expiry.
    fn lapse(&self, row: &[u8]) -> Option<i64> {
        let (times, _) = self.expiry.as_ref()?.evaluate(&self.row_codec.decode([row]), 1);
        if let Value::Int(time) = value_at(&times, 0) { time.checked_add(1) } else { None }
    }

    /// Removes a key's versions that were no longer in force at this time.
    fn trim(&self, versions: &mut Index, key: Key, oldest: i64) {
        let mut older = Vec::from_iter(versions.rows(key).iter().take_while(|(bytes, _)| self.head(bytes).0 < oldest));
        older.pop_if(|(bytes, _)| self.head(bytes).1);
        Changes::from_iter(older).iter().for_each(|(bytes, count)| versions.discard(key, bytes, count));
    }
}

impl Operator for Versions {
    fn push(&mut self, _input: usize, changes: &Batch, outbox: &mut Outbox) {
        let (keys, rows) = (self.placer.keys(changes), self.row_codec.encode(&changes.columns, changes.len()));
        let mut head = Vec::new();
        for ((key, row), count) in keys.iter().zip(rows.iter()).zip(&changes.counts) {
            head.clear();
            varint::put_signed(&mut head, *count);
            varint::put_bytes(&mut head, key);
            outbox.send(vnode_of(key), &[&head, row]);
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut versions, mut superseded) = (context.tables.index(VERSIONS), self.superseded.open(context.tables));
        let needed_since = context.kept_versions.0.get(&self.table).unwrap_or(&context.time);
        let oldest = context.time.ago(self.kept_for, context.leaps).min(*needed_since).0;
        for vnode in self.superseded.due(&superseded, context.epoch, oldest) {
            for (key, _) in self.superseded.take(&mut superseded, vnode, oldest).iter() {
                self.trim(&mut versions, Key::new(vnode, key), oldest);
            }
        }

        let of_now = self.heads(context.time, context.epoch);
        let (began, held) = (Self::beginning(context, HISTORY, &[]), context.held(self.table));
        let (expires_since, _) = Self::beginning(context, EXPIRY, &self.encoded_expiry);
        // A held batch may be older than the history.
        let (time, epoch) = held.map_or((context.time, context.epoch), |held| (held.sealed, held.epoch).max(began));
        let dated = self.heads(time, epoch);
        let (mut changes, mut emitted) = (Vec::from_iter(records.iter().map(RowChange::read)), Changes::default());
        changes.sort_unstable();
        for of_keys in Vec::from_iter(changes.chunk_by(|a, b| a.key == b.key)).chunks(versions.prefetch_keys()) {
            versions.prefetch(&Vec::from_iter(of_keys.iter().map(|changes| changes[0].key)));
            for changes in of_keys {
                let (key, netted) = (changes[0].key, Changes::net(changes.iter().map(|it| (it.row, it.count))));
                let Some((row, count)) = netted.iter().max_by_key(|(_, count)| *count) else { continue };
                let latest = versions.rows(key).iter().next_back().map(|(bytes, _)| bytes.to_vec());
                let since = latest.as_ref().filter(|_| held.is_some()).map(|latest| self.head(latest).0);
                // A key's versions never go back.
                let [deleted, present] = if since.is_some_and(|since| since > time.0) { &of_now } else { &dated };
                let mut add = |bytes: &[u8], count| {
                    versions.append(key, bytes, count);
                    emitted.push(bytes, count);
                };
                // An earlier step of this epoch may have changed the row too.
                if let Some(earlier) = latest.as_ref().filter(|it| it.starts_with(deleted) || it.starts_with(present)) {
                    add(earlier, -1);
                }
                // A stopped table's time leaps from batch to batch, and the old row may have expired in between.
                let lapsed = since.and_then(|since| {
                    let (old, _) = netted.iter().find(|(_, count)| *count < 0)?;
                    Some((old, self.lapse(old).filter(|lapse| since.max(expires_since.0) < *lapse && *lapse < time.0)?))
                });
                if let Some((old, lapse)) = lapsed {
                    let [deleted, _] = self.heads(Timestamp(lapse), epoch);
                    add(&[&deleted[..], old].concat(), 1);
                }
                if count > 0 || lapsed.is_none() {
                    add(&[if count > 0 { &present[..] } else { &deleted[..] }, row].concat(), 1);
                }
                if latest.is_some() {
                    self.superseded.add(&mut superseded, key.vnode(), (context.time.0, key.bytes()), 1);
                }
            }
        }
        emitted.batches(&self.codec).try_for_each(|batch| out.emit(0, batch))
    }

    fn wake(&self) -> Wake {
        Wake::EveryEpoch
    }
}
