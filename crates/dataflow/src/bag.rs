//! The rows of a view, or the late rows of a table.
//!
//! Rows that can be looked up are filed under their keys, as [`IndexLayout`] says. All others are a map from each row to
//! how often it occurs.

use freshet_operators::{Outbox, Record, counts};
use freshet_plan::{Placement, Type};
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::lookup::IndexLayout;
use freshet_rows::{Batch, Codec, Partitioner, Rows, varint};
use freshet_state::{Key, Tables, Update, compare};

/// Places a relation's rows by its key, so that a row stays in its vnode as it changes. Without one, by all columns.
pub struct Placer {
    columns: Vec<usize>,
    codec: Codec,
    partitioner: Partitioner,
}

impl Placer {
    pub fn new(types: &[Type], key: Option<&[usize]>, placement: Placement) -> Self {
        let columns = key.map_or_else(|| (0..types.len()).collect(), <[usize]>::to_vec);
        let codec = Codec::keys(&columns.iter().map(|column| types[*column]).collect::<Vec<_>>());
        Self { partitioner: Partitioner::new(placement, codec.fields()), codec, columns }
    }

    pub fn keys(&self, batch: &Batch) -> Rows {
        let columns: Vec<_> = self.columns.iter().map(|column| batch.columns[*column].clone()).collect();
        self.codec.encode(&columns, batch.len())
    }

    pub fn vnodes(&self, batch: &Batch) -> Vec<Vnode> {
        if let Some(vnode) = self.partitioner.only_vnode() {
            return vec![vnode; batch.len()];
        }
        self.keys(batch).iter().map(|key| self.partitioner.vnode(key)).collect()
    }
}

pub struct Bag {
    placer: Placer,
    codec: Codec,
    layout: Option<IndexLayout>,
    /// The changes up to this epoch only build the view, and nobody is told of them.
    pub silent_until: Epoch,
}

/// A row of a bag, and by how much its count changed.
pub type Change<'a> = (Vnode, &'a [u8], i64);

/// What one step has done to a bag.
pub struct Received<'a> {
    /// Its net changes, in order.
    pub changes: Vec<Change<'a>>,
    /// The changed rows whose counts are below zero or were so before, each with its new count.
    pub negative: Vec<Change<'a>>,
}

impl Bag {
    pub fn new(types: &[Type], key: Option<&[usize]>, layout: Option<IndexLayout>, placement: Placement) -> Self {
        let placer = Placer::new(types, layout.as_ref().map(|layout| &layout.key[..]).or(key), placement);
        Self { placer, codec: Codec::rows(types), layout, silent_until: Epoch(0) }
    }

    /// The row of a key of its map, or of an entry of its index.
    pub fn row_of<'a>(&self, stored: &'a [u8]) -> &'a [u8] {
        self.layout.as_ref().map_or(stored, |layout| layout.row(stored))
    }

    /// A record is a count and a row.
    pub fn push(&self, batch: &Batch, outbox: &mut Outbox) {
        let (rows, mut head) = (self.codec.encode(&batch.columns, batch.len()), Vec::new());
        for ((vnode, row), count) in self.placer.vnodes(batch).into_iter().zip(rows.iter()).zip(&batch.counts) {
            head.clear();
            varint::put_signed(&mut head, *count);
            outbox.send(vnode, &[&head, row]);
        }
    }

    pub fn receive<'a>(&self, tables: Tables, records: &[Record<'a>]) -> Received<'a> {
        let read = |&Record { vnode, mut bytes }: &Record<'a>| {
            let count = varint::take_signed(&mut bytes).expect("a record starts with its count");
            (vnode, bytes, count)
        };
        let mut changes: Vec<Change> = records.iter().map(read).collect();
        changes.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| compare(a.1, b.1)));
        changes.dedup_by(|next, kept| {
            let same = (next.0, next.1) == (kept.0, kept.1);
            if same {
                kept.2 = counts::add(kept.2, next.2);
            }
            same
        });
        changes.retain(|(_, _, count)| *count != 0);

        let mut negative = Vec::new();
        let add = |old: i64, &(vnode, row, change): &Change<'a>| {
            let new = counts::add(old, change);
            if old < 0 || new < 0 {
                negative.push((vnode, row, new));
            }
            new
        };
        match &self.layout {
            Some(layout) => file_by_key(layout, tables, &changes, add),
            None => file_by_row(tables, &changes, add),
        }
        Received { changes, negative }
    }
}

/// `add` gives a row's new count, from its old one and its change.
fn file_by_row<'a>(tables: Tables, changes: &[Change<'a>], mut add: impl FnMut(i64, &Change<'a>) -> i64) {
    let mut rows = tables.map(0);
    for changes in changes.chunks(rows.prefetch_keys()) {
        let keys: Vec<_> = changes.iter().map(|(vnode, row, _)| Key::new(*vnode, row)).collect();
        rows.prefetch(&keys);
        for (key, change) in keys.into_iter().zip(changes) {
            rows.update(key, |old, new| {
                let count = add(old.map_or(0, count_of), change);
                varint::put_signed(new, count);
                if count == 0 { Update::Remove } else { Update::Put }
            });
        }
    }
}

fn file_by_key<'a>(
    layout: &IndexLayout,
    tables: Tables,
    changes: &[Change<'a>],
    mut add: impl FnMut(i64, &Change<'a>) -> i64,
) {
    let (mut key_bytes, mut ends, mut entry) = (Vec::new(), Vec::new(), Vec::new());
    let keys_at_once = tables.index(0).prefetch_keys();
    for changes in changes.chunks(keys_at_once) {
        key_bytes.clear();
        ends.clear();
        ends.push(0);
        for (vnode, row, _) in changes {
            layout.write_filing_key(*vnode, row, &mut key_bytes);
            ends.push(key_bytes.len());
        }
        let key = |((vnode, ..), ends): (&Change, &[usize])| Key::new(*vnode, &key_bytes[ends[0]..ends[1]]);
        let keys: Vec<_> = changes.iter().zip(ends.windows(2)).map(key).collect();
        // It is open for a few keys at a time, so that lookups on another thread get their turn.
        let mut index = tables.index(0);
        index.prefetch(&keys);
        for (key, change @ (_, row, count)) in keys.into_iter().zip(changes) {
            entry.clear();
            layout.write_entry(row, &mut entry);
            // The index's counts wrap around, so this adds again to find out whether that one did.
            add(index.add(key, &entry, *count).wrapping_sub(*count), change);
        }
    }
}

pub fn count_of(mut value: &[u8]) -> i64 {
    varint::take_signed(&mut value).expect("a count was stored")
}
