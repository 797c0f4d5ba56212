//! The runs of an index on a table with a retention.
//!
//! A run is one object with the rows of one stretch of the log, sorted by the index's columns. It is a function of the log, so
//! any gateway may write or delete any run at any time. That can make a query slower, and never changes its answer.
//!
//! The object has the length of its [`Summary`] in four bytes, that summary, its [`Directory`], and then its blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use freshet_plan::{Catalog, Relation};
use freshet_protocol::{CatalogVersion, Epoch, Extent, Kind, Name, ObjectKey, TableId, Timestamp, ViewId};
use freshet_scans::{BlockKeys, SortedRun, ValueRange};
use freshet_store::{Block, Object, Store, StoreError};
use freshet_uplink::LogPosition;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

const LENGTH_BYTES: u32 = 4;
const SUMMARIES_AT_ONCE: usize = 16;
/// Before the first slice.
pub(super) const START: LogPosition = (Epoch(0), 0);

#[derive(Clone)]
pub(in crate::sql) struct StoredIndex {
    /// It gets another whenever its table's columns or retention change.
    pub id: ViewId,
    pub columns: Vec<usize>,
}

pub(in crate::sql) fn stored_indexes(catalog: &Catalog, table: TableId) -> Vec<StoredIndex> {
    let stored = catalog.indexes(Relation::Table(table)).filter(|(_, index)| index.materialized.is_none());
    let of_view = |(id, index): (ViewId, &freshet_plan::View)| {
        let position = |name: &String| catalog.tables[&table].columns.iter().position(|it| it.name == *name);
        Some(StoredIndex { id, columns: index.index.iter().flatten().map(position).collect::<Option<_>>()? })
    };
    stored.filter_map(of_view).collect()
}

#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    pub index: ViewId,
    /// One that has the index.
    pub version: CatalogVersion,
    pub builder: Name,
    /// It has the rows of the table's slices in this stretch of the log,
    pub span: Range<LogPosition>,
    /// except those that had expired when it was built, by having arrived up to this time.
    pub expired: Option<Timestamp>,
    /// When its newest slice arrived, and the newest before its span.
    pub newest: Timestamp,
    pub preceded: Option<Timestamp>,
    /// Of its slices.
    pub weight: u64,
    /// Of each of the index's columns.
    pub ranges: Vec<Option<ValueRange>>,
    /// The size of its directory in the store.
    pub directory_bytes: u32,
}

/// The keys of each block, and its size in the store.
pub(super) type Directory = Vec<(BlockKeys, u32)>;

pub(super) struct Run {
    pub summary: Summary,
    pub directory: Extent,
}

impl Run {
    pub fn key(&self) -> ObjectKey {
        self.directory.object
    }

    /// Lays a run out. The summary gets its ranges and the size of its directory here.
    pub fn assemble(mut object: Object, summary: Summary, sorted: SortedRun) -> (Run, Object) {
        let (keys, blocks): (Vec<_>, Vec<_>) =
            sorted.blocks.into_iter().map(|(keys, it)| (keys, Block::plain(&[it]))).unzip();
        let directory =
            Block::of(&Directory::from_iter(keys.into_iter().zip(blocks.iter().map(|it| it.size() as u32))));
        let summary = Summary { ranges: sorted.ranges, directory_bytes: directory.size() as u32, ..summary };
        let first = Block::of(&summary);
        object.push_plain(&(first.size() as u32).to_le_bytes());
        object.push(first);
        let directory = object.push(directory);
        blocks.into_iter().for_each(|block| _ = object.push(block));
        (Run { summary, directory }, object)
    }

    async fn read(store: &Store, object: ObjectKey) -> Result<Run, StoreError> {
        let length = store.read_plain(&[Extent { object, offset: 0, len: LENGTH_BYTES }]).await?.remove(0);
        let len = u32::from_le_bytes(*length.first_chunk().ok_or_else(|| StoreError::senseless(object))?);
        let summary: Summary = store.read_value(Extent { object, offset: LENGTH_BYTES.into(), len }).await?;
        let offset = u64::from(LENGTH_BYTES) + u64::from(len);
        Ok(Run { directory: Extent { object, offset, len: summary.directory_bytes }, summary })
    }
}

/// The runs that a gateway has found in the store.
#[derive(Default)]
pub(in crate::sql) struct KnownRuns {
    runs: Mutex<BTreeMap<ObjectKey, Arc<Run>>>,
    /// Whether one has turned out to be gone since they were listed.
    is_stale: AtomicBool,
}

impl KnownRuns {
    fn runs(&self) -> MutexGuard<'_, BTreeMap<ObjectKey, Arc<Run>>> {
        self.runs.lock().expect("its holders do not panic")
    }

    pub(super) fn all(&self) -> Vec<Arc<Run>> {
        self.runs().values().cloned().collect()
    }

    pub(super) fn add(&self, run: Run) {
        self.runs().insert(run.key(), run.into());
    }

    /// Runs of an index that do not overlap, the oldest first. All gateways that know the same runs choose the same.
    pub(super) fn chain(&self, index: ViewId) -> Vec<Arc<Run>> {
        let mut runs = Vec::from_iter(self.runs().values().filter(|run| run.summary.index == index).cloned());
        runs.sort_by_key(|run| (run.summary.span.start, std::cmp::Reverse(run.summary.span.end)));
        runs.dedup_by(|later, kept| later.summary.span.start < kept.summary.span.end);
        runs
    }

    pub(super) fn take_staleness(&self) -> bool {
        self.is_stale.swap(false, Relaxed)
    }

    /// Lets go of a run that can't be read. If it is still there, it is deleted, so that it is built again.
    pub(super) async fn discard(&self, store: &Store, key: ObjectKey, error: &StoreError) {
        self.is_stale.store(true, Relaxed);
        if !matches!(error, StoreError::Missing(_)) {
            tracing::warn!(%error, "a run of an index can't be read, and is built again");
        }
        self.delete(store, vec![key]).await;
    }

    pub(super) async fn delete(&self, store: &Store, keys: Vec<ObjectKey>) {
        keys.iter().for_each(|key| _ = self.runs().remove(key));
        if !keys.is_empty() {
            store.delete(keys.iter().map(ObjectKey::to_string).collect()).await;
        }
    }

    /// Brings them up to date with the store.
    pub(super) async fn list(&self, store: &Store) {
        let mut keys = store.list_objects(Kind::Index).await;
        self.runs().retain(|key, _| keys.binary_search(key).is_ok());
        keys.retain(|key| !self.runs().contains_key(key));
        let read = async |key| match Run::read(store, key).await {
            Ok(run) => self.add(run),
            Err(error) => self.discard(store, key, &error).await,
        };
        stream::iter(keys).for_each_concurrent(SUMMARIES_AT_ONCE, read).await;
    }
}
