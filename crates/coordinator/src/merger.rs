//! Runs a leader's merges of the history, one at a time.

use std::collections::BTreeSet;

use freshet_protocol::Extent;
use freshet_store::{Store, StoreError};
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};

use crate::log::{Ledger, Merge, Merged};

pub enum Progress {
    Read(Merge),
    Unreadable(Vec<Extent>, StoreError),
    Written(Merged),
}

pub struct Merger {
    store: Store,
    running: Fuse<BoxFuture<'static, Progress>>,
    /// The pages of the merges that have failed. They are left to the next leader.
    unreadable: BTreeSet<Extent>,
}

impl Merger {
    pub fn new(store: Store) -> Merger {
        Merger { store, running: Fuse::terminated(), unreadable: BTreeSet::new() }
    }

    /// Starts a merge if one is due and none is running.
    pub fn start(&mut self, ledger: &Ledger) {
        if self.running.is_terminated()
            && let Some(pages) = ledger.pages_to_merge(&self.unreadable)
        {
            let (store, ledger) = (self.store.patient(), ledger.clone());
            let extents = pages.iter().map(|page| page.extent).collect();
            self.run(async move {
                let merge = Merge::read(&store, &ledger, pages).await;
                merge.map_or_else(|error| Progress::Unreadable(extents, error), Progress::Read)
            });
        }
    }

    /// Waits for ever while no merge is running. It is safe to cancel.
    pub async fn progress(&mut self) -> Progress {
        (&mut self.running).await
    }

    /// Returns the merge once it can be logged.
    pub fn advance(&mut self, progress: Progress, ledger: &Ledger) -> Option<Merged> {
        match progress {
            Progress::Read(merge) => {
                let (store, born) = (self.store.clone(), ledger.sealed().epoch);
                self.run(async move { Progress::Written(merge.write(&store, born).await) });
            }
            Progress::Unreadable(pages, error) => {
                tracing::warn!("can't merge some old batches: {error}");
                self.unreadable.extend(pages);
            }
            Progress::Written(merged) => return Some(merged),
        }
        None
    }

    fn run(&mut self, work: impl Future<Output = Progress> + Send + 'static) {
        self.running = work.boxed().fuse();
    }
}
