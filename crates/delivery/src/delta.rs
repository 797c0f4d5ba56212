//! From whole rows with signed counts to what a subscriber is told.
//!
//! Merging epochs is summing counts. A filter divides the rows by some columns before anything looks at keys, so a row
//! that moves from one value to another is a delete for one subscriber and a put for the other.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Changes, Codec};
use tokio::sync::OnceCell;

use crate::encoded::Encoded;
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
    json: OnceCell<Encoded>,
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
    /// Only the first to ask encodes it.
    pub(crate) async fn json(self: &Arc<Self>) -> &Encoded {
        if let Some(json) = self.json.get() {
            return json;
        }
        let delta = self.clone();
        Box::pin(
            self.json.get_or_init(|| {
                compute(self.changes.as_bytes().len(), move || Encoded::new(&delta.shape, &delta.changes))
            }),
        )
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
