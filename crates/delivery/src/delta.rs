//! From whole rows with signed counts to what a subscriber is told.
//!
//! Merging epochs is summing counts. A filter divides the rows by some columns before anything looks at keys, so a row
//! that moves from one value to another is a delete for one subscriber and a put for the other.

use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use freshet_limits::Claim;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Changes, Codec, varint};
use tokio::sync::OnceCell;

use crate::channel::DELTA_FACTOR;
use crate::encoded::DeltaJson;
use crate::snapshot::CHUNK_BYTES_MAX;
use crate::{Shape, compute, lock};

/// Passes the rows that have these values in these columns. Without columns it passes all.
#[derive(Clone, Debug, Default)]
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
    json: OnceCell<DeltaJson>,
    removals: OnceLock<HashMap<Box<[u8]>, i64>>,
    /// Shared by all parts of one net change. A small one has none.
    memory: Option<Arc<Mutex<Claim>>>,
}

/// One client's way through a delta's rows: first those that it removes, and then those that it adds.
pub struct DeltaRows {
    delta: Arc<Delta>,
    /// Of the counts of the rows that are being given.
    sign: i64,
    offset: usize,
}

impl DeltaRows {
    /// Starts at the first row.
    pub fn new(delta: Arc<Delta>) -> DeltaRows {
        DeltaRows { delta, sign: -1, offset: 0 }
    }

    /// The next few rows, or `None` after the last.
    pub fn next_batch(&mut self) -> Option<Batch> {
        let (all, mut rows, mut bytes) = (self.delta.changes.as_bytes(), Vec::new(), 0);
        while bytes < CHUNK_BYTES_MAX {
            let mut rest = &all[self.offset..];
            match varint::take_bytes(&mut rest).zip(varint::take_signed(&mut rest)) {
                Some((row, count)) => {
                    self.offset = all.len() - rest.len();
                    if count.signum() == self.sign {
                        rows.push((row, count));
                        bytes += row.len() + 1;
                    }
                }
                None if self.sign < 0 => (self.sign, self.offset) = (1, 0),
                None => break,
            }
        }
        (!rows.is_empty()).then(|| self.delta.shape.codec.batch(rows))
    }
}

/// A net change, by the values of a filter's columns.
pub(crate) enum Deltas {
    Whole(Option<Arc<Delta>>),
    Divided(HashMap<Box<[u8]>, Arc<Delta>>),
}

impl Deltas {
    pub fn new<'a>(
        shape: &Arc<Shape>,
        changes: impl Iterator<Item = &'a Bytes>,
        columns: &[usize],
        memory: Option<Arc<Mutex<Claim>>>,
    ) -> Deltas {
        let net = Changes::net(changes.flat_map(|rows| Changes::read(rows)));
        if let Some(memory) = &memory {
            lock(memory).force(net.as_bytes().len() * DELTA_FACTOR);
        }
        let delta = |changes| {
            Arc::new(Delta {
                shape: shape.clone(),
                changes,
                json: OnceCell::new(),
                removals: OnceLock::new(),
                memory: memory.clone(),
            })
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
    /// Only the first to ask encodes it.
    pub(crate) async fn json(self: &Arc<Self>) -> &DeltaJson {
        if let Some(json) = self.json.get() {
            return json;
        }
        let (delta, budget) = (self.clone(), self.memory.as_ref().map(|memory| lock(memory).budget().clone()));
        Box::pin(self.json.get_or_init(|| {
            compute(self.changes.as_bytes().len(), move || DeltaJson::new(&delta.shape, &delta.changes, budget))
        }))
        .await
    }

    /// How many copies of a row it removes.
    pub(crate) fn removes(&self, row: &[u8]) -> i64 {
        let index = || self.changes.iter().filter(|(_, count)| *count < 0).map(|(row, n)| (row.into(), -n)).collect();
        self.removals.get_or_init(index).get(row).copied().unwrap_or(0)
    }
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
