//! Deletes the objects that nobody will read again.
//!
//! It judges by any durable ledger, however old, and needs no leadership: what a ledger does not refer to, and is too
//! old to be named later, no later ledger refers to either.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::index::Index;
use freshet_protocol::{Epoch, Extent, Kind, ObjectKey, TableId, Timestamp};
use freshet_store::StoreError;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Ledger, Log, Page, PageRef, history};

/// Indexes read at once.
const READS_MAX: usize = 16;

pub struct Collector {
    log: Log,
    orphan_epochs: u64,
    /// The segments that each page refers to, so that a page is read only once.
    pages: BTreeMap<Extent, BTreeSet<(ObjectKey, TableId, Timestamp)>>,
    /// Found in the last round.
    garbage: Vec<ObjectKey>,
}

/// What a ledger keeps alive.
struct Live {
    /// Those that it refers to.
    objects: BTreeSet<ObjectKey>,
    /// The earliest [`Index::merging_since`] of its checkpoints.
    merging_since: Option<Epoch>,
}

impl Collector {
    pub fn new(log: Log, orphan_epochs: u64) -> Collector {
        Collector { log, orphan_epochs, pages: BTreeMap::new(), garbage: Vec::new() }
    }

    /// The first half of a round. It only deletes, so it frees space also in a store that is full.
    pub async fn collect(&mut self, ledger: &Ledger) -> Result<(), StoreError> {
        let store = self.log.store.clone();
        self.delete_garbage().await;
        let Live { objects: live, merging_since } = self.survey(ledger).await?;
        for kind in Kind::ALL {
            let can_still_be_named = |key: &ObjectKey| match kind {
                Kind::State => key.born > ledger.oldest_checkpoint() || merging_since.is_some_and(|it| key.born >= it),
                _ => key.born.0 + self.orphan_epochs >= ledger.sealed().epoch.0,
            };
            let found = store.list_objects(kind).await;
            self.garbage.extend(found.into_iter().filter(|key| !live.contains(key) && !can_still_be_named(key)));
        }
        Ok(())
    }

    /// Deletes what the last call of [`Collector::collect`] found.
    pub async fn delete_garbage(&mut self) {
        self.log.store.delete(self.garbage.drain(..).map(|key| key.to_string()).collect()).await;
    }

    /// The second half: shortens the log, and gives a page of history for it to name.
    pub async fn compact(&self, ledger: &Ledger) -> Option<PageRef> {
        self.log.compact(ledger).await;
        history::write_page(&self.log.store, ledger, self.log.block_entries / 2).await
    }

    /// Every object that the ledger refers to, directly or not. A backup copies exactly these.
    pub async fn live(&mut self, ledger: &Ledger) -> Result<BTreeSet<ObjectKey>, StoreError> {
        Ok(self.survey(ledger).await?.objects)
    }

    async fn survey(&mut self, ledger: &Ledger) -> Result<Live, StoreError> {
        let store = &self.log.store;
        let parts: Vec<Extent> =
            ledger.pools().flat_map(|pool| &pool.checkpoint.parts).map(|(_, index)| *index).collect();
        let mut live: BTreeSet<ObjectKey> = parts.iter().map(|index| index.object).collect();
        let mut indexes = stream::iter(parts).map(|index| store.read_value::<Index>(index)).buffered(READS_MAX);
        let mut merging_since = None;
        while let Some(index) = indexes.try_next().await? {
            merging_since = merging_since.into_iter().chain(index.merging_since).min();
            live.extend(index.objects());
        }

        let catalogs =
            ledger.recent.iter().map(|sealed| sealed.catalog).chain(ledger.pools().map(|pool| pool.checkpoint.catalog));
        let catalogs = catalogs.chain(ledger.epochs.iter().map(|work| work.catalog));
        live.extend(catalogs.filter_map(|catalog| catalog.extent).map(|extent| extent.object));

        for work in &ledger.epochs {
            live.extend(work.all_inputs().map(|input| input.slice.extent.object));
        }
        live.extend(ledger.pools().flat_map(|pool| pool.held.inputs()).map(|input| input.slice.extent.object));
        let mut known = std::mem::take(&mut self.pages);
        for page in &ledger.pages {
            let segments = match known.remove(&page.extent) {
                Some(segments) => segments,
                None => segments_of(&store.read_value(page.extent).await?),
            };
            live.insert(page.extent.object);
            live.extend(segments.iter().filter(|(_, table, time)| ledger.retains(*table, *time)).map(|(key, ..)| key));
            self.pages.insert(page.extent, segments);
        }
        Ok(Live { objects: live, merging_since })
    }
}

fn segments_of(page: &Page) -> BTreeSet<(ObjectKey, TableId, Timestamp)> {
    let inputs = page.iter().flat_map(|past| past.inputs.iter().map(|input| (input, past.time)));
    inputs.map(|(input, time)| (input.slice.extent.object, input.table, time)).collect()
}
