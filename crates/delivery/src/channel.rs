//! All that a gateway holds of one watched view, shared by its subscribers.

use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use freshet_plan::{Column, Type, View};
use freshet_protocol::results::Failure;
use freshet_protocol::{CatalogVersion, Epoch, ViewId};
use freshet_rows::Codec;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

use crate::delta::{Deltas, Filter};
use crate::ring::Ring;
use crate::snapshot::Base;
use crate::{Delta, compute, lock};

/// Subscribers in step share one merge. This many leaves room for those of every `every_ms` and a few stragglers.
const MERGES_MAX: usize = 32;
/// Changes up to this size are merged on the spot, which takes a few microseconds and is cheaper than keeping a [`Merge`].
const SMALL_BYTES_MAX: usize = 4096;

/// From one epoch to a later one.
type Span = (Epoch, Epoch);

/// What a view's rows look like.
#[derive(Debug)]
pub struct Shape {
    pub name: String,
    pub columns: Vec<Column>,
    /// See [`freshet_plan::Materialized::key`].
    pub key: Option<Vec<usize>>,
    pub types: Vec<Type>,
    pub codec: Codec,
}

pub(crate) struct Channel {
    pub id: ViewId,
    pub created: CatalogVersion,
    pub shape: Arc<Shape>,
    state: Mutex<State>,
    /// Signals that a recall has finished, whatever came of it.
    pub recalled: watch::Sender<()>,
}

pub(crate) struct State {
    pub ring: Ring,
    /// The view's contents at a recent epoch, or why there are none, and when that was learned.
    pub base: Option<(Result<Arc<Base>, Failure>, Instant)>,
    pub base_wanted: bool,
    /// The oldest epoch that a waiting subscriber is at.
    pub changes_wanted: Option<Epoch>,
    /// Recalled changes are old, so they need sparing until their subscribers have had their turn.
    pub spared_until: Instant,
    merges: Vec<Merge>,
    /// The last small, unfiltered delta that was made. The next subscriber mostly wants the same.
    usual: Option<Usual>,
}

/// A net change, divided by these filter columns.
struct Merge {
    /// The first and the last of its epochs that have changes.
    changed: Span,
    columns: Arc<[usize]>,
    deltas: Arc<OnceCell<Deltas>>,
}

struct Usual {
    /// From the epoch held to the one wanted.
    asked: Span,
    changed: Span,
    delta: Option<Arc<Delta>>,
}

/// Changes taken from a ring, which stay good although it moves on.
pub(crate) enum Found {
    Ready(Arc<Delta>),
    Unmerged(Box<Unmerged>),
}

pub(crate) struct Unmerged {
    deltas: Arc<OnceCell<Deltas>>,
    changes: Vec<Bytes>,
}

impl Channel {
    pub fn new(id: ViewId, view: &View, visible: Epoch) -> Channel {
        let types: Vec<Type> = view.columns.iter().map(|column| column.ty).collect();
        let key = view.materialized.as_ref().and_then(|materialized| materialized.key.clone());
        let shape =
            Shape { name: view.name.clone(), columns: view.columns.clone(), key, codec: Codec::rows(&types), types };
        let state = State {
            ring: Ring::new(visible),
            base: None,
            base_wanted: false,
            changes_wanted: None,
            spared_until: Instant::now(),
            merges: Vec::new(),
            usual: None,
        };
        Channel {
            id,
            created: view.created,
            shape: shape.into(),
            state: state.into(),
            recalled: watch::Sender::new(()),
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

impl State {
    /// The changes of `after + 1 ..= upto`, which the ring must hold, or `None` if there are none.
    pub fn take(&mut self, shape: &Arc<Shape>, after: Epoch, upto: Epoch, filter: &Filter) -> Option<Found> {
        let usual = self.usual.as_mut().filter(|_| filter.columns.is_empty());
        if let Some(usual) = usual.as_ref().filter(|usual| usual.asked == (after, upto)) {
            return usual.delta.clone().map(Found::Ready);
        }
        let changes = self.ring.between(after, upto);
        let changed = (changes.clone().next()?.0, changes.clone().next_back()?.0);
        if let Some(usual) = usual.filter(|usual| usual.changed == changed) {
            usual.asked = (after, upto);
            return usual.delta.clone().map(Found::Ready);
        }
        let changes = changes.map(|(_, rows)| rows);
        if filter.columns.is_empty() && changes.clone().map(Bytes::len).sum::<usize>() <= SMALL_BYTES_MAX {
            let delta = Deltas::new(shape, changes, &[]).get(filter);
            self.usual = Some(Usual { asked: (after, upto), changed, delta: delta.clone() });
            return delta.map(Found::Ready);
        }
        let same = |merge: &&Merge| merge.changed == changed && merge.columns.iter().eq(&*filter.columns);
        let deltas = match self.merges.iter().rev().find(same) {
            Some(merge) => merge.deltas.clone(),
            None => {
                if self.merges.len() == MERGES_MAX {
                    self.merges.remove(0);
                }
                let merge = Merge { changed, columns: filter.columns.clone(), deltas: Arc::default() };
                self.merges.push_mut(merge).deltas.clone()
            }
        };
        match deltas.get() {
            Some(deltas) => deltas.get(filter).map(Found::Ready),
            None => Some(Found::Unmerged(Unmerged { deltas, changes: changes.cloned().collect() }.into())),
        }
    }

    /// Subscribers always go to the newest epoch shown, so nobody will want a merge that a later change has outdated.
    pub fn forget_merges(&mut self, shown: Epoch) {
        if !self.merges.is_empty() {
            let latest = self.ring.latest_change(shown);
            self.merges.retain(|merge| latest.is_some_and(|latest| merge.changed.1 >= latest));
        }
    }
}

impl Found {
    /// The net change of the rows that pass the filter, or `None` if it is empty. Only the first to ask computes it.
    pub async fn net(self, channel: &Channel, filter: &Filter) -> Option<Arc<Delta>> {
        match self {
            Found::Ready(delta) => Some(delta),
            Found::Unmerged(unmerged) => Box::pin(unmerged.net(channel, filter)).await,
        }
    }
}

impl Unmerged {
    async fn net(self, channel: &Channel, filter: &Filter) -> Option<Arc<Delta>> {
        let Unmerged { deltas, changes } = self;
        let (shape, columns) = (channel.shape.clone(), filter.columns.clone());
        let bytes = changes.iter().map(|rows| rows.len()).sum();
        let merge = || compute(bytes, move || Deltas::new(&shape, changes.iter(), &columns));
        deltas.get_or_init(merge).await.get(filter)
    }
}
