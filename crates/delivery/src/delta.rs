//! From whole rows with signed counts to what a subscriber is told.
//!
//! Merging epochs is summing counts. A filter divides the rows by some columns before anything looks at keys, so a row
//! that moves from one value to another is a delete for one subscriber and a put for the other.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use freshet_formats::write_value;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Changes, Codec, Field};
use tokio::sync::OnceCell;

use crate::{Shape, compute};

/// Passes the rows that have these values in these columns. Without columns it passes all.
#[derive(Debug, Default)]
pub(crate) struct Filter {
    /// Ascending, so that equal filters share an index.
    pub columns: Arc<[usize]>,
    /// Encoded as a key.
    pub values: Box<[u8]>,
}

/// One view's net change over some epochs, as far as it passes one filter. It is never empty.
#[derive(Debug)]
pub struct Delta {
    pub shape: Arc<Shape>,
    /// Each row once.
    pub changes: Changes,
    json: OnceCell<Bytes>,
    removals: OnceLock<HashMap<Box<[u8]>, i64>>,
}

/// A net change, by the values of a filter's columns.
pub(crate) enum Deltas {
    Whole(Option<Arc<Delta>>),
    Divided(HashMap<Box<[u8]>, Arc<Delta>>),
}

impl Deltas {
    pub fn new<'a>(shape: &Arc<Shape>, changes: impl Iterator<Item = &'a Bytes>, columns: &[usize]) -> Deltas {
        let net = Changes::net(changes.flat_map(|rows| Changes::read(rows)));
        let delta = |changes| {
            Arc::new(Delta { shape: shape.clone(), changes, json: OnceCell::new(), removals: OnceLock::new() })
        };
        if columns.is_empty() {
            return Deltas::Whole((!net.is_empty()).then(|| delta(net)));
        }
        Deltas::Divided(
            shape.divide(net.iter(), columns).into_iter().map(|(values, rows)| (values, delta(rows))).collect(),
        )
    }

    pub fn get(&self, filter: &Filter) -> Option<Arc<Delta>> {
        match self {
            Deltas::Whole(delta) => delta.clone(),
            Deltas::Divided(groups) => groups.get(&filter.values).cloned(),
        }
    }
}

impl Delta {
    /// `"name":{"put":[..],"delete":[..]}`. Only the first to ask encodes it.
    pub(crate) async fn json(self: &Arc<Self>) -> &Bytes {
        if let Some(json) = self.json.get() {
            return json;
        }
        let delta = self.clone();
        Box::pin(self.json.get_or_init(|| compute(self.changes.as_bytes().len(), move || delta.encode()))).await
    }

    /// How many copies of a row it removes.
    pub(crate) fn removes(&self, row: &[u8]) -> i64 {
        let index = || self.changes.iter().filter(|(_, count)| *count < 0).map(|(row, n)| (row.into(), -n)).collect();
        self.removals.get_or_init(index).get(row).copied().unwrap_or(0)
    }

    /// Row by row. Most deltas have only a few, and making columns of them would cost several times as much.
    fn encode(&self) -> Bytes {
        let (shape, fields) = (&*self.shape, self.shape.codec.fields());
        let mut json = Vec::with_capacity(shape.name.len() + 32 + 2 * self.changes.as_bytes().len());
        serde_json::to_writer(&mut json, &shape.name).expect("a vector takes any write");
        json.extend_from_slice(b":{");
        write_list(&mut json, "put", 1, &self.changes, fields.iter());
        match &shape.key {
            None => write_list(&mut json, "delete", -1, &self.changes, fields.iter()),
            Some(key) => {
                write_list(&mut json, "delete", -1, &self.keys(key), key.iter().map(|column| &fields[*column]))
            }
        }
        json.push(b'}');
        json.into()
    }

    /// The net change of the keys, in which one whose row was replaced cancels out. They are compared as they are
    /// shown, since a client can't know that `-0` is the key `0`.
    fn keys(&self, key: &[usize]) -> Changes {
        let mut keys = Changes::with_capacity(self.changes.as_bytes().len());
        let (mut fields, mut bytes) = (Vec::new(), Vec::with_capacity(64));
        let in_reach = &self.shape.codec.fields()[..key.iter().max().map_or(0, |last| last + 1)];
        for (mut row, count) in self.changes.iter() {
            fields.clear();
            fields.extend(in_reach.iter().map(|field| row.split_off(..field.len(row)).expect("a whole field")));
            bytes.clear();
            key.iter().for_each(|column| bytes.extend_from_slice(fields[*column]));
            keys.push(&bytes, count);
        }
        keys.consolidate()
    }
}

/// Adds a member to an open object, with each copy of the rows whose counts have this sign. An empty one is left out.
fn write_list<'a>(
    json: &mut Vec<u8>,
    name: &str,
    sign: i64,
    changes: &Changes,
    fields: impl Iterator<Item = &'a Field> + Clone,
) {
    let copies = |(row, count): (_, i64)| std::iter::repeat_n(row, (count * sign).max(0) as usize);
    let mut rows = changes.iter().flat_map(copies).peekable();
    if rows.peek().is_none() {
        return;
    }
    json.extend((json.last() != Some(&b'{')).then_some(b','));
    [b"\"", name.as_bytes(), b"\":"].iter().for_each(|part| json.extend_from_slice(part));
    write_array(json, rows, |json, mut row: &[u8]| {
        write_array(json, fields.clone(), |json, field| write_value(&field.take_value(&mut row), field.ty, json));
    });
}

fn write_array<T>(json: &mut Vec<u8>, items: impl Iterator<Item = T>, mut write: impl FnMut(&mut Vec<u8>, T)) {
    json.push(b'[');
    for (position, item) in items.enumerate() {
        json.extend((position > 0).then_some(b','));
        write(json, item);
    }
    json.push(b']');
}

impl Shape {
    fn batches<'a>(&'a self, changes: impl Iterator<Item = (&'a [u8], i64)>) -> impl Iterator<Item = Batch> {
        let mut changes = changes.peekable();
        std::iter::from_fn(move || {
            changes.peek()?;
            Some(self.codec.batch(changes.by_ref().take(BATCH_ROWS_MAX)))
        })
    }

    /// Groups rows by the values of some columns, encoded as a key.
    pub(crate) fn divide<'a>(
        &'a self,
        changes: impl Iterator<Item = (&'a [u8], i64)> + Clone,
        columns: &[usize],
    ) -> HashMap<Box<[u8]>, Changes> {
        let (mut groups, mut rows) = (HashMap::<Box<[u8]>, Changes>::default(), changes.clone());
        for batch in self.batches(changes) {
            let arrays: Vec<_> = columns.iter().map(|column| batch.columns[*column].clone()).collect();
            for (values, (row, count)) in self.key_codec(columns).encode(&arrays, batch.len()).iter().zip(&mut rows) {
                match groups.get_mut(values) {
                    Some(group) => group.push(row, count),
                    None => groups.entry(values.into()).or_default().push(row, count),
                }
            }
        }
        groups
    }

    pub(crate) fn key_codec(&self, columns: &[usize]) -> Codec {
        Codec::keys(&columns.iter().map(|column| self.types[*column]).collect::<Vec<_>>())
    }
}
