//! The newest catalog, read from the store once for each version.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use freshet_plan::{Catalog, Relation};
use freshet_protocol::results::Source;
use freshet_protocol::{CatalogRef, CatalogVersion, Epoch};
use freshet_rows::lookup::{IndexLayout, Lookup, Visible};
use freshet_store::StoreError;
use freshet_uplink::{Uplink, watch};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::{Route, compute, lock};

/// For a gateway that has just started to find its cluster, and for the store to answer.
const CATALOG_WAIT_MAX: Duration = Duration::from_secs(5);
/// A request waits this long for a leader to vouch for the gateway, which is enough for a standby to take over.
const CONFIRM_WAIT_MAX: Duration = Duration::from_secs(10);
/// After this a check is made again, since the leader may have changed.
const CHECK_WAIT_MAX: Duration = Duration::from_secs(5);
const CHECK_RETRY_PAUSE: Duration = Duration::from_millis(10);

#[derive(Debug, thiserror::Error)]
pub enum NoCatalog {
    #[error("the catalog can't be had, because the coordinator or the store does not answer")]
    Unreachable,
    #[error("no coordinator answers, so this gateway can't tell whether it is up to date")]
    Unvouched,
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("catalog version {0} was written by a version of Freshet that this one can't read")]
    Unreadable(CatalogVersion),
}

#[derive(Debug, Default)]
pub struct Version {
    pub catalog: Catalog,
    /// Its first epoch.
    pub since: Epoch,
    names: HashMap<String, Relation>,
    /// Worked out when the first lookup is made.
    access_paths: OnceLock<HashMap<Relation, Vec<AccessPath>>>,
}

/// A way to find some of a relation's rows without reading all: its own key, or an index.
#[derive(Debug)]
pub(crate) struct AccessPath {
    /// The relation itself, or the index.
    pub stored_in: Source,
    pub layout: IndexLayout,
    pub route: Route,
}

impl Version {
    fn new(catalog: Catalog, since: Epoch) -> Version {
        let tables = catalog.tables.iter().map(|(id, table)| (table.name.clone(), Relation::Table(*id)));
        let views = catalog.views.iter().map(|(id, view)| (view.name.clone(), Relation::View(*id)));
        let names = tables.chain(views).filter(|(_, relation)| catalog.is_named(*relation)).collect();
        Version { names, catalog, since, access_paths: OnceLock::new() }
    }

    /// As [`Catalog::find`], but by an index.
    pub fn find(&self, name: &str) -> Option<Relation> {
        self.names.get(name).copied()
    }

    /// Whether a key or an index finds the rows of a lookup, for a reader to whom these rows are visible.
    pub fn can_look_up(&self, source: Source, lookup: &Lookup, visible: &Visible) -> bool {
        self.access_paths(source).iter().any(|path| visible.confine(lookup, &path.layout).is_some())
    }

    /// Whether an index also gives them in the lookup's order, so that only those within its limit are read.
    pub fn can_look_up_in_order(&self, source: Source, lookup: &Lookup, visible: &Visible) -> bool {
        let is_in_order = |layout: &IndexLayout| {
            let key = layout.places(&*visible.confine(lookup, layout).filter(|asked| **asked == *lookup)?)?.pop()?.key;
            Some(layout.ranges(lookup, &key).iter().all(|range| range.ordered_columns > 0))
        };
        self.access_paths(source).iter().any(|path| is_in_order(&path.layout) == Some(true))
    }

    /// Whether some index can give the relation's rows in an order.
    pub fn has_ordered_index(&self, source: Source) -> bool {
        self.access_paths(source).iter().any(|path| path.layout.is_ordered)
    }

    pub(crate) fn access_paths(&self, source: Source) -> &[AccessPath] {
        let paths = self.access_paths.get_or_init(|| access_paths(&self.catalog)).get(&source.into());
        paths.filter(|_| !matches!(source, Source::Late(_))).map_or(&[], Vec::as_slice)
    }

    /// The first epoch of this version, or of an earlier one that it refers to.
    pub fn epoch_of(&self, version: CatalogVersion) -> Epoch {
        self.catalog.epochs.get(&version).copied().unwrap_or(self.since)
    }
}

fn access_paths(catalog: &Catalog) -> HashMap<Relation, Vec<AccessPath>> {
    let mut paths = HashMap::<_, Vec<_>>::default();
    let mut add = |relation, stored_in| {
        if let Some(layout) = IndexLayout::of(catalog, stored_in) {
            let route = Route::of(catalog, stored_in);
            paths.entry(relation).or_default().push(AccessPath { stored_in, layout, route });
        }
    };
    for id in catalog.tables.keys() {
        add(Relation::Table(*id), Source::Table(*id));
    }
    for (id, view) in &catalog.views {
        match (&view.index, &view.reads[..]) {
            (None, _) => add(Relation::View(*id), Source::View(*id)),
            // An index has the columns that its table had when it was built.
            (Some(_), [indexed])
                if view.materialized.is_some() && catalog.describe(*indexed).1.len() == view.columns.len() =>
            {
                add(*indexed, Source::View(*id));
            }
            (Some(_), _) => {}
        }
    }
    paths
}

pub struct Catalogs {
    uplink: Uplink,
    held: Mutex<Arc<Version>>,
    loading: tokio::sync::Mutex<()>,
    /// How many checks with the coordinator have begun, and the number of the last that succeeded. One is under way at a time.
    checks_begun: AtomicU64,
    checks_ended: watch::Sender<u64>,
    check_wanted: Notify,
}

impl Catalogs {
    pub(crate) fn new(uplink: Uplink) -> Catalogs {
        let (held, loading, checks_begun, checks_ended, check_wanted) = Default::default();
        Catalogs { uplink, held, loading, checks_begun, checks_ended, check_wanted }
    }

    /// The newest that this gateway has heard of.
    pub async fn newest(&self) -> Result<Arc<Version>, NoCatalog> {
        timeout(CATALOG_WAIT_MAX, self.load()).await.map_err(|_| NoCatalog::Unreachable)?
    }

    /// The newest that has been read, without waiting for the store.
    pub fn held(&self) -> Arc<Version> {
        lock(&self.held).clone()
    }

    /// One that has all DDL that was answered before the call, on any gateway. It costs a call to the coordinator.
    pub async fn certain(&self) -> Result<Arc<Version>, NoCatalog> {
        self.uplink.sync().await.map_err(|_| NoCatalog::Unvouched)?;
        self.newest().await
    }

    /// As [`Catalogs::certain`], but a crowd shares one call, and it is made again if the leader changes.
    pub async fn confirmed(&self) -> Result<Arc<Version>, NoCatalog> {
        if !self.confirm_within(CONFIRM_WAIT_MAX).await {
            return Err(NoCatalog::Unvouched);
        }
        self.newest().await
    }

    /// Returns whether the coordinator has vouched in time that this gateway has heard of the newest catalog.
    pub(crate) async fn confirm_within(&self, wait: Duration) -> bool {
        let next_check = self.checks_begun.load(SeqCst) + 1;
        self.check_wanted.notify_one();
        timeout(wait, self.checks_ended.subscribe().wait_for(|ended| *ended >= next_check)).await.is_ok()
    }

    /// Makes the checks that [`Catalogs::confirmed`] waits for.
    pub(crate) async fn serve_checks(&self) {
        loop {
            self.check_wanted.notified().await;
            let check = self.checks_begun.fetch_add(1, SeqCst) + 1;
            match timeout(CHECK_WAIT_MAX, self.uplink.sync()).await {
                Ok(Ok(())) => _ = self.checks_ended.send_replace(check),
                // Another attempt is made for as long as somebody waits.
                _ if self.checks_ended.receiver_count() > 0 => {
                    tokio::time::sleep(CHECK_RETRY_PAUSE).await;
                    self.check_wanted.notify_one();
                }
                _ => {}
            }
        }
    }

    async fn load(&self) -> Result<Arc<Version>, NoCatalog> {
        if let Ok(held) = self.held_or_wanted().await {
            return Ok(held);
        }
        let _alone = self.loading.lock().await;
        let wanted = match self.held_or_wanted().await {
            Ok(held) => return Ok(held),
            Err(wanted) => wanted,
        };
        let version = Arc::new(self.read(wanted).await?);
        *lock(&self.held) = version.clone();
        Ok(version)
    }

    /// The version of a recent epoch, if the store still has it and answers.
    pub async fn earlier(&self, wanted: CatalogRef) -> Option<Version> {
        timeout(CATALOG_WAIT_MAX, self.read(wanted)).await.ok()?.ok()
    }

    /// Reads any version that the log still names from the store.
    pub async fn read(&self, wanted: CatalogRef) -> Result<Version, NoCatalog> {
        let extent = wanted.extent.ok_or(NoCatalog::Unreadable(wanted.version))?;
        let bytes = self.uplink.store().read_one(extent).await?;
        let decode = compute(bytes.len(), move || Some(Version::new(Catalog::decode(&bytes).ok()?, wanted.since)));
        decode.await.ok_or(NoCatalog::Unreadable(wanted.version))
    }

    async fn held_or_wanted(&self) -> Result<Arc<Version>, CatalogRef> {
        let wanted = self.uplink.until(|cluster| cluster.newest()).await.catalog;
        let held = lock(&self.held).clone();
        if held.catalog.version >= wanted.version { Ok(held) } else { Err(wanted) }
    }
}
