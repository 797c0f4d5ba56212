//! What an open transaction has written to one table, and how its queries see that.
//!
//! The rows are in a log, so that `ROLLBACK TO` is a truncation. For a keyed table, only each key's last record counts.
//! That record also says what the key's stored row was when the transaction first depended on it.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::BooleanArray;
use foldhash::fast::RandomState;
use freshet_delivery::Version;
use freshet_limits::Claim;
use freshet_live::common_lookup;
use freshet_plan::{Catalog, Plan, Table, Type, Value};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, TableId, Timestamp};
use freshet_rows::lookup::IndexLayout;
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, Codec, VersionColumn, value_at, varint};
use freshet_scalar::Program;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use super::select::sources;
use crate::ingest::encode_keys;

/// What a key takes in [`TableWrites::latest`], with the table's spare room.
const KEY_BYTES: usize = 40;

/// What the stored row of a key must be for the transaction to commit.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Expected {
    /// The write does not depend on it.
    Anything,
    Absent,
    /// The same for the key of a plain `INSERT`, whose row would be a duplicate.
    New,
    /// The row with this hash.
    Row(u64),
    /// The workers had let go of the epoch that was read, so any write to the key since then is a conflict.
    Unknown,
}

pub(super) struct Record<'a> {
    pub is_delete: bool,
    pub expected: Expected,
    /// It is empty for an append-only table.
    pub key: &'a [u8],
    pub row: &'a [u8],
}

impl<'a> Record<'a> {
    fn write(&self, log: &mut Vec<u8>) {
        let (tag, digest) = match self.expected {
            Expected::Anything => (0, 0),
            Expected::Absent => (1, 0),
            Expected::Row(digest) => (2, digest),
            Expected::Unknown => (3, 0),
            Expected::New => (4, 0),
        };
        varint::put(log, tag << 1 | u64::from(self.is_delete));
        varint::put(log, digest);
        varint::put_bytes(log, self.key);
        varint::put_bytes(log, self.row);
    }

    /// `None` at the end of the log.
    fn take(log: &mut &'a [u8]) -> Option<Record<'a>> {
        let (head, digest) = (varint::take(log)?, varint::take(log)?);
        let expected = [Expected::Anything, Expected::Absent, Expected::Row(digest), Expected::Unknown, Expected::New]
            [head as usize >> 1];
        Some(Record {
            is_delete: head & 1 == 1,
            expected,
            key: varint::take_bytes(log)?,
            row: varint::take_bytes(log)?,
        })
    }
}

pub(super) struct TableWrites {
    /// The catalog by which the stored rows were read. It lacks a table that the transaction has made.
    pub version: Arc<Version>,
    /// The earliest epoch at which an [`Expected`] row was read.
    pub read: Option<Epoch>,
    /// Where the rows that were read `FOR UPDATE` are in the log, and at which epoch each was read.
    locked: Vec<(Range<usize>, Epoch)>,
    /// The earliest time at which one of those rows expires.
    pub expires: Option<Timestamp>,
    log: Vec<u8>,
    /// Each key's hash, and where its last record begins.
    latest: HashTable<(u64, usize)>,
    hasher: RandomState,
    /// Whether some key has several records.
    has_overwritten: bool,
    /// Whether it has rows that only the workers will compare with the versions of the stored ones.
    pub has_untested_versions: bool,
    /// It covers [`TableWrites::bytes`].
    pub memory: Claim,
}

/// A cursor keeps the writes as they were when it was opened, and the next write then goes to a copy.
impl Clone for TableWrites {
    fn clone(&self) -> Self {
        let (mut memory, version) = (self.memory.budget().claim(), self.version.clone());
        memory.force(self.bytes());
        TableWrites {
            version,
            locked: self.locked.clone(),
            log: self.log.clone(),
            latest: self.latest.clone(),
            hasher: self.hasher.clone(),
            memory,
            ..*self
        }
    }
}

impl TableWrites {
    pub fn new(version: Arc<Version>, memory: Claim) -> TableWrites {
        TableWrites {
            version,
            read: None,
            locked: Vec::new(),
            expires: None,
            log: Vec::new(),
            latest: HashTable::new(),
            hasher: RandomState::default(),
            has_overwritten: false,
            has_untested_versions: false,
            memory,
        }
    }

    pub fn bytes(&self) -> usize {
        self.log.len() + self.latest.len() * KEY_BYTES
    }

    /// A position for [`TableWrites::truncate`].
    pub fn end(&self) -> usize {
        self.log.len()
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.position(key).is_some()
    }

    /// Whether the transaction has written the key, and already depends on its stored row.
    pub fn expects(&self, key: &[u8]) -> bool {
        self.get(key).is_some_and(|record| record.expected != Expected::Anything)
    }

    /// A key keeps the first thing that was expected of it.
    pub fn push(&mut self, mut record: Record) {
        let earlier = self.index(record.key, self.log.len()).map(|earlier| record_at(&self.log, earlier).expected);
        record.expected = earlier.filter(|it| *it != Expected::Anything).unwrap_or(record.expected);
        record.write(&mut self.log);
    }

    /// The records from this position on are of rows that were read `FOR UPDATE`.
    pub fn note_locked(&mut self, start: usize, epoch: Epoch) {
        self.locked.push((start..self.end(), epoch));
    }

    /// The stored keys that were read `FOR UPDATE`, by the epoch at which they were.
    pub fn locked_keys(&self) -> BTreeMap<Epoch, Vec<&[u8]>> {
        let mut keys = BTreeMap::<_, Vec<_>>::new();
        for (range, epoch) in &self.locked {
            let locked = records(&self.log[range.clone()]).map(|(_, record)| record);
            let stored = locked.filter(|record| !matches!(record.expected, Expected::Anything | Expected::New));
            keys.entry(*epoch).or_default().extend(stored.map(|record| record.key));
        }
        keys
    }

    /// Returns where the key's last record began until now.
    fn index(&mut self, key: &[u8], position: usize) -> Option<usize> {
        if key.is_empty() {
            return None;
        }
        let hash = self.hasher.hash_one(key);
        match self.latest.entry(hash, is_entry_of(&self.log, hash, key), |entry| entry.0) {
            Entry::Occupied(mut entry) => {
                self.has_overwritten = true;
                Some(std::mem::replace(&mut entry.get_mut().1, position))
            }
            Entry::Vacant(entry) => {
                entry.insert((hash, position));
                None
            }
        }
    }

    /// Takes back what was written from this position on.
    pub fn truncate(&mut self, end: usize) {
        self.locked.retain(|(records, _)| records.end <= end);
        let log = std::mem::take(&mut self.log);
        (self.latest, self.has_overwritten) = Default::default();
        records(&log[..end]).for_each(|(_, record)| self.push(record));
        self.memory.force(self.bytes());
    }

    fn position(&self, key: &[u8]) -> Option<usize> {
        let hash = self.hasher.hash_one(key);
        self.latest.find(hash, is_entry_of(&self.log, hash, key)).map(|entry| entry.1)
    }

    fn get(&self, key: &[u8]) -> Option<Record<'_>> {
        self.position(key).map(|position| record_at(&self.log, position))
    }

    /// The records that count, in the order in which they were written.
    pub fn outcome(&self) -> impl Iterator<Item = Record<'_>> {
        let counts = |(position, record): &(usize, Record)| {
            !self.has_overwritten || self.position(record.key) == Some(*position)
        };
        records(&self.log).filter(counts).map(|(_, record)| record)
    }

    /// The rows that the transaction leaves inserted, or those that it leaves deleted.
    pub fn batches(&self, operation: Operation, types: &[Type]) -> impl Iterator<Item = Batch> {
        decode(self.outcome().filter(move |record| record.is_delete == (operation == Operation::Delete)), types)
    }

    /// Whether it has given the key a row with a greater version.
    pub fn is_stale(&self, version: &VersionColumn, key: &[u8], row: &[u8]) -> bool {
        self.get(key).is_some_and(|own| !own.is_delete && version.is_stale(row, own.row))
    }

    /// As [`TableWrites::batches`], with what the commit must send. A key that was deleted and written again must lose its
    /// stored version, so in a table that has versions every delete counts.
    pub fn batches_to_commit(&self, operation: Operation, table: &Table) -> impl Iterator<Item = Batch> {
        let (types, is_delete) = (super::stored::types_of(table), operation == Operation::Delete);
        let all = records(&self.log).map(|(_, record)| record);
        let sent: Box<dyn Iterator<Item = Record>> =
            if is_delete && table.version_column.is_some() { Box::new(all) } else { Box::new(self.outcome()) };
        decode(sent.filter(move |record| record.is_delete == is_delete), &types)
    }

    /// The rows that it has given these keys.
    pub fn rows_of<'a>(&self, keys: impl Iterator<Item = &'a [u8]>, types: &[Type]) -> impl Iterator<Item = Batch> {
        decode(keys.filter_map(|key| self.get(key)).filter(|record| !record.is_delete), types)
    }
}

fn record_at(log: &[u8], position: usize) -> Record<'_> {
    Record::take(&mut &log[position..]).expect("a record begins there")
}

fn is_entry_of(log: &[u8], hash: u64, key: &[u8]) -> impl Fn(&(u64, usize)) -> bool {
    move |entry| entry.0 == hash && record_at(log, entry.1).key == key
}

fn records(log: &[u8]) -> impl Iterator<Item = (usize, Record<'_>)> {
    let mut rest = log;
    std::iter::from_fn(move || Some((log.len() - rest.len(), Record::take(&mut rest)?)))
}

/// A row from before the transaction added a column has NULL there.
fn decode<'a, R: Iterator<Item = Record<'a>>>(
    mut records: R,
    types: &[Type],
) -> impl Iterator<Item = Batch> + use<'a, R> {
    let codec = Codec::rows(types);
    std::iter::from_fn(move || {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while rows.len() < BATCH_ROWS_MAX
            && bytes < BATCH_BYTES_MAX
            && let Some(record) = records.next()
        {
            bytes += record.row.len();
            rows.push((record.row, 1));
        }
        (!rows.is_empty()).then(|| codec.batch(rows))
    })
}

/// The relations that one query, or a subquery of its reader's policies, must not read just as they are stored.
pub(super) type Overlays = BTreeMap<Source, Arc<Overlay>>;

/// A table that the transaction has made, widened or written.
pub(super) struct Overlay {
    /// As the transaction has it.
    table: Table,
    writes: Option<Arc<TableWrites>>,
    /// The only keys whose rows matter to the query, if its conditions list them.
    keys: Option<Vec<Vec<u8>>>,
    /// The time by which its own rows expire.
    now: Timestamp,
}

impl Overlay {
    /// `own` is the transaction's catalog, and `stored` the one that the workers have.
    pub fn all(
        plan: &Plan,
        own: &Catalog,
        stored: &Catalog,
        written: &BTreeMap<TableId, Arc<TableWrites>>,
        now: Timestamp,
    ) -> Overlays {
        let overlay = |(source, _)| {
            let (Source::Table(id) | Source::Late(id)) = source else { return None };
            let (table, writes) = (&own.tables[&id], written.get(&id).filter(|_| source == Source::Table(id)).cloned());
            if writes.is_none() && stored.tables.get(&id).is_some_and(|it| it.columns.len() == table.columns.len()) {
                return None;
            }
            let keys =
                IndexLayout::of(own, source).and_then(|it| it.keys(&common_lookup(plan, source, &Default::default())));
            Some((source, Arc::new(Overlay { table: table.clone(), writes, keys, now })))
        };
        sources(plan).into_iter().filter_map(overlay).collect()
    }

    /// The same for any query of the table.
    pub fn whole(&self) -> Arc<Overlay> {
        Arc::new(Overlay { table: self.table.clone(), writes: self.writes.clone(), keys: None, now: self.now })
    }

    /// These stored rows, without those that the transaction has replaced or deleted.
    pub fn remaining(&self, stored: Batch) -> Batch {
        let (Some(writes), Some(_)) = (&self.writes, &self.table.key) else { return stored };
        let keys = encode_keys(&self.table, &stored.columns);
        stored.filter(&BooleanArray::from(Vec::from_iter(keys.iter().map(|key| !writes.has(key)))))
    }

    /// The rows that the transaction adds to the remaining ones.
    pub fn rows(&self) -> Vec<Batch> {
        let types = super::stored::types_of(&self.table);
        let rows: Vec<Batch> = match (&self.writes, &self.keys) {
            (Some(writes), Some(keys)) => writes.rows_of(keys.iter().map(Vec::as_slice), &types).collect(),
            (Some(writes), None) => writes.batches(Operation::Insert, &types).collect(),
            (None, _) => Vec::new(),
        };
        rows.into_iter().map(|rows| unexpired(&self.table, rows, self.now)).collect()
    }
}

pub(super) fn unexpired(table: &Table, rows: Batch, now: Timestamp) -> Batch {
    let Some(expiry) = &table.expiry else { return rows };
    let (times, _) = Program::compile(&expiry.time).evaluate(&rows.columns, rows.len());
    let lasts = |row| !matches!(value_at(&times, row), Value::Int(time) if time < now.0);
    rows.filter(&BooleanArray::from(Vec::from_iter((0..rows.len()).map(lasts))))
}
