//! Picks a live query's visible rows out of one epoch's changes, or out of what the workers have found.

use std::sync::Arc;

use bytes::Bytes;
use freshet_live::{Arrangement, Probe};
use freshet_protocol::Epoch;
use freshet_rows::Changes;
use freshet_rows::lookup::{Collected, Collector, Lookup};

use super::LiveQuery;
use super::instance::{Halt, INLINE_BYTES_MAX};
use super::memory::{BLAMELESS_BYTES_MAX, QueryMemory, ROOM_WAIT_MAX};
use super::parts::WholeEpoch;
use super::source::SourceEpoch;
use super::threads::acquire;
use crate::{Delta, compute};

/// An epoch with up to so many bytes of changes is sorted, or looked through, on the thread that asks. That takes a few
/// milliseconds once, and spares thousands of queries from being woken twice.
const INLINE_EPOCH_BYTES_MAX: usize = 1 << 20;
/// What a query may select from an epoch without claiming the memory.
const UNCLAIMED_BYTES_MAX: usize = 32 * 1024;
/// A change's length and count take about this much, beside its row.
const CHANGE_OVERHEAD_BYTES: usize = 4;

/// What a query needs of one epoch's changes.
pub(super) enum Selected {
    All(Changes, Option<QueryMemory>),
    /// They take too much memory at once, or there is none for them. They must be selected part by part.
    TooMany(WholeEpoch),
}

/// Collects changes up to a size, and beyond that only measures them.
struct Selection {
    changes: Changes,
    /// Of all that was added, whether or not it was kept.
    bytes: usize,
    bytes_max: usize,
}

impl Selection {
    fn up_to(bytes_max: usize) -> Selection {
        Selection { changes: Changes::default(), bytes: 0, bytes_max }
    }

    fn add(&mut self, row: &[u8], count: i64) {
        self.bytes += row.len() + CHANGE_OVERHEAD_BYTES;
        if self.bytes <= self.bytes_max {
            self.changes.push(row, count);
        }
    }
}

impl LiveQuery {
    /// An epoch's changes of the visible rows that pass the query's lookup and are within a bound. If they are many, their
    /// memory is claimed before they are copied, since thousands of queries may want the same large epoch.
    pub(super) async fn select(
        &self,
        probe: &Arc<Probe>,
        bound: Option<&[u8]>,
        source: &SourceEpoch,
    ) -> Result<Selected, Halt> {
        let Some(deferred) = &source.deferred else { return self.select_held(probe, bound, source, None).await };
        Box::pin(async {
            let whole = deferred.load().await.ok().flatten().ok_or(Halt::Lost)?;
            self.select_held(probe, bound, &SourceEpoch::of(source.epoch, whole.changes.clone()), Some(whole)).await
        })
        .await
    }

    pub(super) async fn select_part(
        &self,
        probe: &Arc<Probe>,
        bound: Option<&[u8]>,
        epoch: Epoch,
        part: Bytes,
    ) -> Changes {
        self.fill(Selection::up_to(usize::MAX), probe, bound, &SourceEpoch::of(epoch, part)).await.changes
    }

    /// `loaded` has the claim for the changes, if the ring does not.
    async fn select_held(
        &self,
        probe: &Arc<Probe>,
        bound: Option<&[u8]>,
        source: &SourceEpoch,
        loaded: Option<Arc<Delta>>,
    ) -> Result<Selected, Halt> {
        let few = self.fill(Selection::up_to(UNCLAIMED_BYTES_MAX), probe, bound, source).await;
        if few.bytes <= UNCLAIMED_BYTES_MAX {
            return Ok(Selected::All(few.changes, None));
        }
        let (bytes, mut memory) = (few.bytes, self.memory());
        drop(few);
        if bytes > BLAMELESS_BYTES_MAX || Box::pin(memory.resize(bytes, ROOM_WAIT_MAX)).await.is_err() {
            let changes = source.changes.clone();
            return Ok(Selected::TooMany(WholeEpoch { changes, selected_bytes: bytes, _loaded: loaded }));
        }
        let all = Selection { changes: Changes::with_capacity(bytes), ..Selection::up_to(usize::MAX) };
        Ok(Selected::All(Box::pin(self.fill(all, probe, bound, source)).await.changes, Some(memory)))
    }

    async fn fill(
        &self,
        mut selection: Selection,
        probe: &Arc<Probe>,
        bound: Option<&[u8]>,
        source: &SourceEpoch,
    ) -> Selection {
        if !self.query.finds_hidden_rows() {
            return self.fill_unfiltered(selection, probe, bound, source).await;
        }
        let few = self.fill_unfiltered(Selection::up_to(UNCLAIMED_BYTES_MAX), probe, None, source).await;
        if few.bytes == 0 {
            return selection;
        }
        let rows = if few.bytes <= UNCLAIMED_BYTES_MAX { few.changes.into_bytes() } else { source.changes.clone() };
        let (query, probe, bound) = (self.query.clone(), probe.clone(), bound.map(<[u8]>::to_vec));
        Box::pin(self.filtering(rows.len(), move || {
            query.select_visible(&probe, bound.as_deref(), &rows, |row, count| selection.add(row, count));
            selection
        }))
        .await
    }

    /// Runs the row filter on so many bytes of rows. It has no supervisor, whose limits would count the hidden ones.
    async fn filtering<T: Send + 'static>(&self, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.query.is_light && bytes <= INLINE_BYTES_MAX {
            return work();
        }
        let _share = acquire(self.share()).await;
        compute(usize::MAX, work).await
    }

    /// Takes what the workers found for a lookup, and gives what they would have found among the visible rows.
    pub(super) async fn without_hidden_rows(&self, lookup: &Lookup, found: Collected) -> Collected {
        if !self.query.finds_hidden_rows() {
            return found;
        }
        let (query, mut collector) = (self.query.clone(), Collector::new(lookup.clone(), self.query.layout.clone()));
        self.filtering(found.rows.as_bytes().len(), move || {
            query.pass_visible(
                |offer| found.rows.iter().for_each(|(row, count)| offer(row, count)),
                |row, count| _ = collector.add(row, count),
            );
            collector.finish()
        })
        .await
    }

    async fn fill_unfiltered(
        &self,
        mut selection: Selection,
        probe: &Arc<Probe>,
        bound: Option<&[u8]>,
        source: &SourceEpoch,
    ) -> Selection {
        let (query, bytes) = (&self.query, source.changes.len());
        let is_large = bytes > INLINE_EPOCH_BYTES_MAX;
        let arranged = source.arrangement.as_ref().zip(probe.key());
        if is_large && let Some((shared, key)) = arranged {
            let arrange = || {
                let (shared, query, rows, key) = (shared.clone(), query.clone(), source.changes.clone(), key.clone());
                compute(bytes, move || _ = shared.cell.get_or_init(|| Arrangement::new(rows, &query.layout, &key)))
            };
            Box::pin(shared.filled.get_or_init(arrange)).await;
        } else if is_large {
            let (query, probe, bound, rows) =
                (query.clone(), probe.clone(), bound.map(<[u8]>::to_vec), source.changes.clone());
            let look_through = move || {
                probe.select((&query.lookup, &query.layout), bound.as_deref(), (&rows, None), |row, n| {
                    selection.add(row, n)
                });
                selection
            };
            let _turns = Box::pin(self.shared.live.threads.begin(self.share())).await;
            return Box::pin(compute(bytes, look_through)).await;
        }
        let arrangement = arranged.map(|(shared, key)| {
            shared.cell.get_or_init(|| Arrangement::new(source.changes.clone(), &query.layout, key))
        });
        probe.select((&query.lookup, &query.layout), bound, (&source.changes, arrangement), |row, n| {
            selection.add(row, n)
        });
        selection
    }
}
