//! From whole rows with signed counts to what a subscriber is told.
//!
//! Merging epochs is summing counts. A filter divides the rows by some columns before anything looks at keys, so a row
//! that moves from one value to another is a delete for one subscriber and a put for the other.

use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use freshet_limits::Claim;
use freshet_plan::Value;
use freshet_rows::{Batch, Changes, Codec, varint};
use tokio::sync::OnceCell;

use crate::channel::DELTA_FACTOR;
use crate::encoded::DeltaJson;
use crate::groups::Groups;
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
    /// Each row once, as [`Changes`] has them.
    pub changes: Bytes,
    json: OnceCell<DeltaJson>,
    visible: OnceCell<Option<Arc<Delta>>>,
    removals: OnceLock<HashMap<Box<[u8]>, i64>>,
    /// Shared by all parts of one net change. A small one has none.
    funds: Option<Funds>,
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
        let (all, mut rows, mut bytes) = (&self.delta.changes, Vec::new(), 0);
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
        (!rows.is_empty()).then(|| self.delta.shape.batch(rows))
    }
}

/// What the parts of one net change have in common.
#[derive(Clone, Debug)]
pub(crate) struct Funds {
    pub claim: Arc<Mutex<Claim>>,
    /// The change is that of one epoch, which is net already, and the claim covers only one copy of it. Its JSON
    /// is shared only as far as the budget has room.
    pub is_lean: bool,
}

impl Funds {
    /// How many times the size of the changes is claimed.
    fn factor(&self) -> usize {
        if self.is_lean { 1 } else { DELTA_FACTOR }
    }
}

/// A net change, by the values of a filter's columns.
pub(crate) enum Deltas {
    Whole(Option<Arc<Delta>>),
    Divided(Arc<Shape>, Groups<Arc<Delta>>, Option<Funds>),
}

impl Deltas {
    pub fn new<'a>(
        shape: &Arc<Shape>,
        changes: impl Iterator<Item = &'a Bytes> + Clone,
        columns: &[usize],
        funds: Option<Funds>,
    ) -> Deltas {
        let rows = changes.clone().flat_map(|rows| Changes::read(rows));
        let net = funds.as_ref().is_none_or(|funds| !funds.is_lean).then(|| Changes::net(rows.clone()));
        let bytes = net.as_ref().map_or_else(|| changes.map(Bytes::len).sum(), |net| net.as_bytes().len());
        let claim = |overhead| funds.iter().for_each(|it| lock(&it.claim).force(bytes * it.factor() + overhead));
        claim(0);
        let delta = |changes| Delta::new(shape, changes, &funds);
        if columns.is_empty() {
            let net = net.unwrap_or_else(|| {
                let mut copy = Changes::with_capacity(bytes);
                copy.extend(rows);
                copy
            });
            return Deltas::Whole((!net.is_empty()).then(|| delta(net)));
        }
        let groups = match &net {
            Some(net) => Groups::new(shape, net.iter(), columns, delta),
            None => Groups::new(shape, rows, columns, delta),
        };
        claim(groups.overhead());
        Deltas::Divided(shape.clone(), groups, funds)
    }

    pub fn get(&self, filter: &Filter) -> Option<Arc<Delta>> {
        match self {
            Deltas::Whole(delta) => delta.clone(),
            Deltas::Divided(shape, groups, funds) => groups.get(shape, filter, |rows| Delta::new(shape, rows, funds)),
        }
    }
}

impl Delta {
    fn new(shape: &Arc<Shape>, changes: Changes, funds: &Option<Funds>) -> Arc<Delta> {
        let (json, visible, removals) = Default::default();
        Arc::new(Delta {
            shape: shape.clone(),
            changes: changes.into_bytes(),
            json,
            visible,
            removals,
            funds: funds.clone(),
        })
    }

    /// For rows of one epoch of a view, which `memory` covers.
    pub(crate) fn lean(shape: &Arc<Shape>, changes: Bytes, memory: Claim) -> Arc<Delta> {
        let ((json, visible, removals), funds) =
            (Default::default(), Funds { claim: Arc::new(memory.into()), is_lean: true });
        Arc::new(Delta { shape: shape.clone(), changes, json, visible, removals, funds: Some(funds) })
    }

    /// Its net change of the columns that subscribers see, with NULL in any others. `None` if there is none.
    pub(crate) async fn visible(self: Arc<Self>) -> Option<Arc<Delta>> {
        if self.shape.fields().len() == self.shape.codec.fields().len() {
            return Some(self);
        }
        let delta = self.clone();
        let net = || compute(self.changes.len(), move || delta.without_hidden_values());
        Box::pin(self.visible.get_or_init(net)).await.clone()
    }

    fn without_hidden_values(&self) -> Option<Arc<Delta>> {
        let mut memory = self.funds.as_ref().map(|funds| lock(&funds.claim).budget().claim());
        memory.iter_mut().for_each(|memory| memory.force(2 * self.changes.len()));
        let (visible, hidden) = self.shape.codec.fields().split_at(self.shape.fields().len());
        let types: Vec<_> = hidden.iter().map(|field| field.ty).collect();
        let nulls = Codec::rows(&types).encode_values(&vec![Value::Null; types.len()]);
        let mut rows = Changes::with_capacity(self.changes.len());
        for (row, count) in Changes::read(&self.changes) {
            let end = visible.iter().fold(0, |start, field| start + field.len(&row[start..]));
            rows.push(&[&row[..end], &nulls[..]].concat(), count);
        }
        let net = Some(rows.consolidate()).filter(|net| !net.is_empty())?;
        let Some(mut memory) = memory else { return Some(Delta::new(&self.shape, net, &None)) };
        memory.force(net.as_bytes().len());
        Some(Delta::lean(&self.shape, net.into_bytes(), memory))
    }

    /// Only the first to ask encodes it.
    pub(crate) async fn json(self: &Arc<Self>) -> &DeltaJson {
        if let Some(json) = self.json.get() {
            return json;
        }
        let (delta, budget) = (self.clone(), self.funds.as_ref().map(|funds| lock(&funds.claim).budget().clone()));
        let covered_bytes = (self.funds.as_ref().map_or(DELTA_FACTOR, Funds::factor) - 1) * self.changes.len();
        Box::pin(self.json.get_or_init(|| {
            compute(self.changes.len(), move || DeltaJson::new(&delta.shape, &delta.changes, covered_bytes, budget))
        }))
        .await
    }

    /// How many copies of a row it removes.
    pub(crate) fn removes(&self, row: &[u8]) -> i64 {
        let index =
            || Changes::read(&self.changes).filter(|(_, count)| *count < 0).map(|(row, n)| (row.into(), -n)).collect();
        self.removals.get_or_init(index).get(row).copied().unwrap_or(0)
    }
}
