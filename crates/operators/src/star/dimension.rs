//! A star's copy of one dimension, which answers requests for its rows.

use std::sync::Arc;

use arrow::array::{Array, ArrayBuilder, BinaryBuilder};
use arrow::buffer::BooleanBuffer;
use foldhash::fast::FixedState;
use freshet_plan::Type;
use freshet_plan::star::StarLookup;
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, Codec, Rows, varint, vnode_of};
use freshet_state::{Key, PREFETCH_KEYS};
use hashbrown::HashMap;

use super::Header;
use super::joiners::Joiners;
use super::keys::DistinctKeys;
use crate::change::{self, Change};
use crate::{Context, Emit, Input, Operator, Outbox, OverBudget, Record};

/// The keys of this many facts are collected before the distinct ones are requested.
const COLLECTED_ROWS_MAX: usize = 32 * 1024;

/// The tags of records. The row of a request is the vnode to which the response goes, and the number of the star.
const CHANGE: u8 = 0;
const REQUEST: u8 = 1;

/// Encodes a dimension's changes, which have the key's columns and then the values.
pub struct DimensionCodec {
    pub key: Codec,
    pub values: Codec,
}

impl DimensionCodec {
    pub fn new(types: &[Type], key_columns: usize) -> Self {
        let (key, values) = types.split_at(key_columns);
        Self { key: Codec::keys(key), values: Codec::rows(values) }
    }

    /// The keys and the values.
    pub fn encode(&self, batch: &Batch) -> (Rows, Rows) {
        let (key, values) = batch.columns.split_at(self.key.fields().len());
        (self.key.encode(key, batch.len()), self.values.encode(values, batch.len()))
    }
}

/// The encoded values that a key had before an epoch and has after it, or `None` where it has no row.
#[derive(Clone, Copy, Default)]
pub struct Versions<'a> {
    pub old: Option<&'a [u8]>,
    pub new: Option<&'a [u8]>,
}

/// Nets an epoch's changes of a dimension, and returns the keys whose row changed.
pub fn edits<'a>(mut changes: Vec<Change<'a>>) -> Vec<(Key<'a>, Versions<'a>)> {
    let edit = |changes: &[Change<'a>]| {
        let mut versions = Versions::default();
        for change in changes {
            let version = if change.count < 0 { &mut versions.old } else { &mut versions.new };
            assert!(change.count.abs() == 1 && version.is_none(), "a dimension has at most one row for each key");
            *version = Some(change.row);
        }
        (changes[0].key, versions)
    };
    Change::by_key(&mut changes).into_iter().map(edit).collect()
}

/// What a [`DimensionIndex`] says of a key. Nothing is said of a key that has no row in either version.
pub struct Response<'a> {
    pub key: &'a [u8],
    pub versions: Versions<'a>,
}

impl<'a> Response<'a> {
    const HAS_NEW: u8 = 1;
    const HAS_OLD: u8 = 2;
    /// The old version is the new one, and is not repeated.
    const UNCHANGED: u8 = 4;

    fn write(&self, out: &mut Vec<u8>) {
        let Versions { old, new } = self.versions;
        varint::put_bytes(out, self.key);
        let flags = match (old, new) {
            (None, _) => Self::HAS_NEW,
            (_, None) => Self::HAS_OLD,
            (Some(old), Some(new)) if std::ptr::eq(old, new) => Self::HAS_NEW | Self::UNCHANGED,
            _ => Self::HAS_NEW | Self::HAS_OLD,
        };
        out.push(flags);
        for version in [new, old.filter(|_| flags & Self::HAS_OLD != 0)].into_iter().flatten() {
            varint::put_bytes(out, version);
        }
    }

    pub fn read(mut bytes: &'a [u8]) -> Self {
        let key = varint::take_bytes(&mut bytes).expect("a response starts with its key");
        let flags = *bytes.split_off_first().expect("a response has flags");
        let mut version =
            |flag| (flags & flag != 0).then(|| varint::take_bytes(&mut bytes).expect("a flagged version"));
        let new = version(Self::HAS_NEW);
        let old = if flags & Self::UNCHANGED != 0 { new } else { version(Self::HAS_OLD) };
        Self { key, versions: Versions { old, new } }
    }
}

/// Splits an output row into the vnode that asked, and the bytes of the [`Response`].
pub fn addressed(row: &[u8]) -> (Vnode, &[u8]) {
    let (vnode, response) = row.split_first_chunk().expect("a response has an address");
    (Vnode(u16::from_le_bytes(*vnode)), response)
}

pub struct DimensionIndex {
    codec: DimensionCodec,
    clients: Vec<Client>,
}

/// One star's lookup, and the keys that it has yet to request.
struct Client {
    lookup: StarLookup,
    /// The key's columns for each batch of facts, and where that batch is joined.
    collected: Vec<(Vnode, Batch)>,
    collected_rows: usize,
    collected_bytes: usize,
    joiners: Joiners,
}

impl DimensionIndex {
    pub fn new(plan: &freshet_plan::star::DimensionIndex, dimension: &Input) -> Self {
        let client = |lookup: &StarLookup| Client {
            lookup: lookup.clone(),
            collected: Vec::new(),
            collected_rows: 0,
            collected_bytes: 0,
            joiners: Joiners::default(),
        };
        Self {
            codec: DimensionCodec::new(&dimension.types, plan.key_columns),
            clients: plan.lookups.iter().map(client).collect(),
        }
    }

    fn request(&mut self, client: usize, outbox: &mut Outbox) {
        let Client { collected, collected_rows, collected_bytes, .. } = &mut self.clients[client];
        collected.sort_by_key(|(joiner, _)| *joiner);
        for batches in collected.chunk_by(|a, b| a.0 == b.0) {
            let (joiner, keys) = (batches[0].0, Batch::concat(batches.iter().map(|(_, keys)| keys)));
            let mut address = joiner.0.to_le_bytes().to_vec();
            varint::put(&mut address, client as u64);
            for key in DistinctKeys::new(&self.codec.key, &keys.columns, keys.len()).iter().flatten() {
                change::send(outbox, vnode_of(key), REQUEST, key, &address, 0);
            }
        }
        collected.clear();
        (*collected_rows, *collected_bytes) = (0, 0);
    }
}

impl Client {
    /// Keeps the keys of those facts that concern a reader of this lookup. Returns whether it is time to request them.
    fn collect(&mut self, facts: &Batch, outbox: &Outbox) -> bool {
        // This comes before any return: `Joiners` must see every batch, or it would disagree with the star join's.
        let joiner = self.joiners.choose(facts, outbox);
        let header = Header::of(facts);
        if !header.all_readers().overlaps(self.lookup.readers) {
            return false;
        }
        let wanted = BooleanBuffer::collect_bool(facts.len(), |row| header.readers(row).overlaps(self.lookup.readers));
        let columns = self.lookup.key.iter().map(|position| facts.columns[*position].clone()).collect();
        let keys = Batch::new(columns, facts.counts.clone()).filter(&wanted.into());
        self.collected_rows += keys.len();
        self.collected_bytes += keys.bytes();
        self.collected.push((joiner, keys));
        self.collected_rows >= COLLECTED_ROWS_MAX || self.collected_bytes >= BATCH_BYTES_MAX
    }
}

impl Operator for DimensionIndex {
    fn push(&mut self, input: usize, batch: &Batch, outbox: &mut Outbox) {
        if let Some(client) = input.checked_sub(1) {
            if self.clients[client].collect(batch, outbox) {
                self.request(client, outbox);
            }
            return;
        }
        let (keys, rows) = self.codec.encode(batch);
        for ((key, row), count) in keys.iter().zip(rows.iter()).zip(&batch.counts) {
            change::send(outbox, vnode_of(key), CHANGE, key, row, *count);
        }
    }

    fn flush(&mut self, outbox: &mut Outbox) {
        (0..self.clients.len()).for_each(|client| self.request(client, outbox));
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let tagged = |tag| records.iter().filter(|record| Change::tag(record) == tag).map(Change::read).collect();
        let (edits, requests): (_, Vec<Change>) = (edits(tagged(CHANGE)), tagged(REQUEST));
        let (mut rows, mut keys) = (context.tables.map(0), Vec::with_capacity(PREFETCH_KEYS));
        for edits in edits.chunks(rows.prefetch_keys()) {
            keys.clear();
            keys.extend(edits.iter().map(|(key, _)| *key));
            rows.prefetch(&keys);
            for (key, versions) in edits {
                match versions.new {
                    Some(row) => rows.put(*key, row),
                    None => rows.remove(*key),
                }
            }
        }
        if requests.is_empty() {
            return Ok(());
        }

        let edited: HashMap<Key, Versions, FixedState> = edits.into_iter().collect();
        let mut of_client: Vec<_> = self.clients.iter().map(|_| BinaryBuilder::with_capacity(0, 0)).collect();
        let mut bytes = Vec::new();
        for requests in requests.chunks(rows.prefetch_keys()) {
            keys.clear();
            keys.extend(requests.iter().map(|request| request.key));
            rows.prefetch(&keys);
            for request in requests {
                let stored = || rows.get(request.key).map(|row| Versions { old: Some(row), new: Some(row) });
                let Some(versions) = edited.get(&request.key).copied().or_else(stored) else { continue };
                let (vnode, mut client) = request.row.split_at(size_of::<u16>());
                let client = varint::take(&mut client).expect("a request names its star") as usize;
                let responses = &mut of_client[client];
                bytes.clear();
                bytes.extend_from_slice(vnode);
                Response { key: request.key.bytes(), versions }.write(&mut bytes);
                responses.append_value(&bytes);
                if responses.len() >= BATCH_ROWS_MAX || responses.values_slice().len() >= BATCH_BYTES_MAX {
                    emit(client, responses, out)?;
                }
            }
        }
        of_client.iter_mut().enumerate().try_for_each(|(client, responses)| emit(client, responses, out))
    }
}

fn emit(client: usize, responses: &mut BinaryBuilder, out: &mut dyn Emit) -> Result<(), OverBudget> {
    let responses = responses.finish();
    let len = responses.len();
    out.emit(client as u32, Batch::inserts(vec![Arc::new(responses)], len))
}
