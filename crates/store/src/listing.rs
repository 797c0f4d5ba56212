//! Lists a folder, a page at a time. A bucket's pages are each retried by themselves. If one failed page restarted the
//! whole listing, a long listing on an unreliable store might never finish.

use std::sync::Arc;

use futures::lock::Mutex;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectMeta;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;

use crate::Store;
use crate::identity::split_stored_name;

/// A request's time limits grow with its size in bytes, but a page's size is not known beforehand. So it is treated as
/// a read of this many bytes.
const PAGE_BYTES: usize = 10_000_000;
/// How many names make a page, where the store has no pages of its own.
const PAGE_NAMES: usize = 1000;

/// Access to a bucket's paginated listing.
pub(crate) struct Pages {
    pub bucket: Arc<dyn PaginatedListStore>,
    /// The store's prefix within the bucket.
    pub root: Path,
}

impl Store {
    /// The names of this cluster's objects in a small folder, sorted.
    pub async fn list(&self, folder: &str) -> Vec<String> {
        self.list_after(folder, None).await
    }

    /// As [`Store::list`], but it spends no time on the names that sort before `after`.
    pub async fn list_after(&self, folder: &str, after: Option<&str>) -> Vec<String> {
        let mut names = Vec::new();
        self.scan_after(folder, after, |_| None, |stored| names.extend(self.own_name(stored).map(String::from))).await;
        names.sort_unstable();
        names.dedup();
        names
    }

    /// The stored path of some object of another cluster in this folder whose name begins with `prefix`.
    pub async fn find_foreign(&self, folder: &str, prefix: &str) -> Option<String> {
        let mut found = None;
        let visit = |stored: &str| {
            if stored.starts_with(prefix) && split_stored_name(stored).1.is_some_and(|id| id != self.cluster_id()) {
                found = Some(format!("{folder}/{stored}"));
            }
        };
        self.scan(folder, visit).await;
        found
    }

    /// Calls `visit` with each name in a folder, as it is stored, in no particular order. After a failure, a name may
    /// be visited again. Only one page is held in memory, and other tasks get a turn after each.
    ///
    /// A bucket also lists what is in folders further down, which may be another store with the same names. That is left out.
    pub(crate) async fn scan(&self, folder: &str, visit: impl FnMut(&str)) {
        self.scan_after(folder, None, |_| None, visit).await;
    }

    /// A bucket lists in order. So if `leap` gives a later name for the last of a page, the next page begins after that one.
    pub(crate) async fn scan_after(
        &self,
        folder: &str,
        after: Option<&str>,
        leap: impl Fn(&str) -> Option<String>,
        mut visit: impl FnMut(&str),
    ) {
        let depth = self.0.pages.as_ref().map_or(0, |pages| pages.root.parts().count()) + 2;
        let mut visit_all = |page: &[ObjectMeta]| {
            let own = page.iter().filter(|it| it.location.parts().count() == depth);
            own.filter_map(|it| it.location.filename()).for_each(&mut visit);
        };
        if let Some(Pages { bucket, root }) = &self.0.pages {
            let prefix = format!("{}/", Path::from_iter(root.parts().chain([folder.into()])));
            let mut options =
                PaginatedListOptions { offset: after.map(|name| format!("{prefix}{name}")), ..Default::default() };
            loop {
                let request = || bucket.list_paginated(Some(&prefix), options.clone());
                let page = self.0.reads.persist_as(self.1, PAGE_BYTES, request).await;
                visit_all(&page.result.objects);
                options.page_token = page.page_token.filter(|token| !token.is_empty());
                if options.page_token.is_none() {
                    return;
                }
                let last = page.result.objects.last().filter(|it| it.location.parts().count() == depth);
                if let Some(name) = last.and_then(|it| it.location.filename()).and_then(&leap) {
                    options = PaginatedListOptions { offset: Some(format!("{prefix}{name}")), ..Default::default() };
                }
            }
        }
        // An attempt takes the listing, and puts it back if it succeeds. So any other attempt begins a new one.
        let offset = after.map(|name| Path::from_iter([folder, name]));
        let (folder, rest) = (Path::from(folder), Mutex::new(None::<BoxStream<_>>));
        let begin = || match &offset {
            Some(offset) => self.0.backend.list_with_offset(Some(&folder), offset),
            None => self.0.backend.list(Some(&folder)),
        };
        let request = || async {
            let mut listing = rest.lock().await.take().unwrap_or_else(begin);
            let page: Vec<_> = listing.by_ref().take(PAGE_NAMES).try_collect().await?;
            *rest.lock().await = Some(listing);
            Ok(page)
        };
        loop {
            let page = self.0.reads.persist_as(self.1, PAGE_BYTES, request).await;
            visit_all(&page);
            if page.len() < PAGE_NAMES {
                return;
            }
            tokio::task::yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::{Epoch, Kind};
    use object_store::list::PaginatedListResult;
    use object_store::memory::InMemory;
    use object_store::{ListResult, ObjectStore};

    use super::*;

    /// Lists ten names at a time.
    struct SmallPages(Arc<InMemory>);

    #[async_trait::async_trait]
    impl PaginatedListStore for SmallPages {
        async fn list_paginated(
            &self,
            _: Option<&str>,
            at: PaginatedListOptions,
        ) -> object_store::Result<PaginatedListResult> {
            let after = Path::from(at.page_token.or(at.offset).unwrap_or_default());
            let objects: Vec<ObjectMeta> = self.0.list_with_offset(None, &after).take(10).try_collect().await?;
            let page_token = objects.get(9).map(|last| last.location.to_string());
            let result = ListResult { objects, common_prefixes: Vec::new(), extensions: Default::default() };
            Ok(PaginatedListResult { result, page_token })
        }
    }

    #[tokio::test]
    async fn a_skipped_range_costs_at_most_one_page() {
        let files = Arc::new(InMemory::new());
        let pages = Pages { bucket: Arc::new(SmallPages(files.clone())), root: Path::default() };
        let (store, mut seen) = (Store::new(files, Some(pages), 0, false), Vec::new());
        for born in 0..1000 {
            store.put(store.object(Kind::Segment, Epoch(born))).await;
        }
        let skipped = [Epoch(5)..Epoch(500), Epoch(512)..Epoch(995)];
        store.scan_objects(Kind::Segment, &skipped, |key| seen.push(key.born.0)).await;
        assert_eq!(seen, Vec::from_iter((0..10).chain(500..520).chain(995..1000)));
    }
}
