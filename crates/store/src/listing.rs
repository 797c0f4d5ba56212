//! Lists a folder. A bucket answers in pages, and each page is retried by itself. If one failed page restarted the
//! whole listing, a long listing on an unreliable store might never finish.

use std::sync::Arc;

use futures::TryStreamExt;
use object_store::ObjectMeta;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;

use crate::Store;

/// A request's time limits grow with its size in bytes, but a listing's size is not known beforehand. So one page is
/// treated as a read of `PAGE_BYTES`, and a directory's whole listing as a read of `WHOLE_BYTES`.
const PAGE_BYTES: usize = 10_000_000;
const WHOLE_BYTES: usize = 200_000_000;

/// Access to a bucket's paginated listing.
pub(crate) struct Pages {
    pub bucket: Arc<dyn PaginatedListStore>,
    /// The store's prefix within the bucket.
    pub root: Path,
}

impl Store {
    /// The names in a folder, sorted.
    pub async fn list(&self, folder: &str) -> Vec<String> {
        let path = Path::from(folder);
        let found = match &self.0.pages {
            Some(pages) => self.list_pages(pages, folder).await,
            None => self.0.reads.persist(WHOLE_BYTES, || self.0.backend.list(Some(&path)).try_collect()).await,
        };
        let mut names: Vec<_> = found.iter().filter_map(|meta| meta.location.filename().map(String::from)).collect();
        names.sort_unstable();
        names
    }

    async fn list_pages(&self, Pages { bucket, root }: &Pages, folder: &str) -> Vec<ObjectMeta> {
        let prefix = format!("{}/", Path::from_iter(root.parts().chain([folder.into()])));
        let (mut found, mut options) = (Vec::new(), PaginatedListOptions::default());
        loop {
            let page = self.0.reads.persist(PAGE_BYTES, || bucket.list_paginated(Some(&prefix), options.clone())).await;
            found.extend(page.result.objects);
            options.page_token = page.page_token.filter(|token| !token.is_empty());
            if options.page_token.is_none() {
                return found;
            }
        }
    }
}
