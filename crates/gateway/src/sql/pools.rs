//! The part of DDL that concerns pools.
//!
//! A move takes two versions of the catalog. The first builds the view in its new pools while the old ones go on serving
//! it. The second takes it out of the old ones. Any gateway makes that one, so a move outlives the gateway that began it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_plan::{Catalog, Purpose, Relation, Replica, View};
use freshet_protocol::gateway::{BuildChange, PoolRules};
use freshet_protocol::status::{Status, WorkerState, WorkerStatus};
use freshet_protocol::{CatalogVersion, DEFAULT_POOL, Epoch, Name, ViewId};
use freshet_sharing::WouldLoseRows;
use tokio::time::{sleep, timeout};

use super::Planner;
use crate::{Error, Gateway, Kind, Result};

/// How long an old pool has to come as far as the epoch at which the new ones took over. A pool that is further behind
/// still computes the view up to there, in its own time.
const OLD_POOL_WAIT_MAX: Duration = Duration::from_secs(10);
/// Other gateways have this long to hear the same from both pools.
const HANDOVER_GRACE: Duration = Duration::from_secs(1);
/// After a move could not be ended.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Plans every pool's graph for the new catalog.
pub(super) fn plan(
    old: &Catalog,
    new: &mut Catalog,
    running: Option<CatalogVersion>,
    status: &Status,
) -> Result<(BuildChange, Vec<PoolRules>)> {
    let lacks_workers = |pool: &&Name| {
        let is_up = |worker: &WorkerStatus| worker.pool == **pool && worker.state != WorkerState::Down;
        ***pool != *DEFAULT_POOL && !status.workers.iter().any(is_up)
    };
    let (named, inherited) = pools_of_new_views(old, new);
    if let Some(pool) = named.into_iter().chain(pools_with_new_settings(old, new)).find(lacks_workers) {
        let error = Error::new(Kind::Invalid, "undefined_object", format!("the pool \"{pool}\" has no worker"));
        return Err(error.hint(format!("Start one with `freshet worker --pool {pool}`.")));
    }
    // The statement is right, and may succeed later. To wait for the pool would hold up all other builds.
    if let Some(pool) = inherited.into_iter().find(lacks_workers) {
        return Err(Error::unavailable(format!(
            "a view must be built again in the pool \"{pool}\", which has no worker"
        ))
        .hint("Nothing has changed. Try again when the pool has a worker, or move the view out of it first."));
    }
    let stopped = |pool: &str| {
        let pool = status.pools.iter().find(|status| *status.name == *pool);
        let Some(pool) = pool else { return Vec::new() };
        let narrowings = old.views.keys().map(|view| view.narrowing());
        let narrowings = narrowings.filter(|narrowing| pool.view_stops.iter().any(|stop| stop.view == *narrowing));
        old.stopped_in(pool).into_keys().chain(narrowings).collect()
    };
    freshet_sharing::update_pools(old, new, running, stopped).map_err(|WouldLoseRows { view, table, pool }| {
        let (view, table) = (&new.views[&view].name, &new.tables[&table].name);
        let message = format!(
            "the pool \"{pool}\" would have to build \"{view}\" again, and \"{table}\" has a retention, \
             so it may no longer have all the rows that the view covers"
        );
        let hint =
            "Name all of such a view's pools when you create it. CREATE OR REPLACE begins again from what is retained.";
        Error::new(Kind::Invalid, "object_not_in_prerequisite_state", message).hint(hint)
    })
}

/// The pools that get settings and were not known before.
fn pools_with_new_settings<'a>(old: &Catalog, new: &'a Catalog) -> impl Iterator<Item = &'a Name> {
    let is_known = |pool: &Name| old.pools.settings.contains_key(pool) || old.pools.dataflows.contains_key(pool);
    new.pools.settings.keys().filter(move |pool| !is_known(pool))
}

/// The pools in which the new catalog has views that the old one has not. First come those that a statement has named.
/// Then come those that a view has inherited from the one that it replaces.
fn pools_of_new_views<'a>(old: &Catalog, new: &'a Catalog) -> (BTreeSet<&'a Name>, BTreeSet<&'a Name>) {
    let has_pool = |view: &View, pool| view.materialized.as_ref().is_some_and(|view| view.pools.contains(pool));
    let by_name: BTreeMap<&str, &View> = old.views.values().map(|view| (&*view.name, view)).collect();
    let (mut named, mut inherited) = (BTreeSet::new(), BTreeSet::new());
    for (id, view) in &new.views {
        for pool in view.materialized.iter().flat_map(|view| &view.pools) {
            if old.views.get(id).is_some_and(|before| has_pool(before, pool)) {
                continue;
            }
            if by_name.get(freshet_sql::name_after_swap(new, *id)).is_some_and(|before| has_pool(before, pool)) {
                inherited.insert(pool);
            } else {
                named.insert(pool);
            }
        }
    }
    (named, inherited)
}

/// Each view that is being moved, with a pool that it is leaving.
fn departures(catalog: &Catalog) -> BTreeSet<(ViewId, Name)> {
    let replicas =
        catalog.pools.replicas.iter().flat_map(|(id, replicas)| replicas.iter().map(|replica| (*id, replica)));
    replicas.filter(|(_, replica)| replica.purpose == Purpose::Leaving).map(|(id, it)| (id, it.pool.clone())).collect()
}

/// The views that the new catalog begins to take out of a pool that serves them.
pub(super) fn started_moves(old: &Catalog, new: &Catalog) -> BTreeSet<ViewId> {
    departures(new).difference(&departures(old)).map(|(view, _)| *view).collect()
}

impl Gateway {
    /// Waits until these pools have built the views of a version, and gives an epoch at which they have.
    pub(super) async fn built_in(&self, pools: &[Name], version: CatalogVersion) -> Epoch {
        let mut epochs = Vec::new();
        for pool in pools {
            // A pool is closed only when its views have been dropped.
            let closed =
                self.uplink.until(|cluster| cluster.newest().filter(|_| cluster.computed_epoch(pool).is_none()));
            epochs.push(tokio::select! {
                visible = self.delivery.until_visible_in(pool, |visible| visible.ready >= version) => visible.epoch,
                sealed = closed => sealed.epoch,
            });
        }
        epochs.into_iter().min().unwrap_or_default()
    }

    /// Waits until these views are in all the pools that they name, and in no other. Gives an epoch at which they are.
    /// It is for a statement that is sent again after its first attempt has begun a move.
    pub(super) async fn until_placed(&self, names: &[String]) -> Result<Epoch> {
        let newest = self.delivery.catalogs().newest().await?;
        let find = |name: &String| match newest.find(name)? {
            Relation::View(view) => Some(view),
            Relation::Table(_) => None,
        };
        let views: BTreeSet<ViewId> = names.iter().filter_map(find).collect();
        let mut epoch = self.moved(&views, newest.catalog.version).await?;
        for replica in views.iter().flat_map(|view| newest.catalog.serving_replicas(*view)) {
            if self.delivery.visible_in(&replica.pool).is_some_and(|visible| visible.ready < replica.since) {
                epoch = epoch.max(self.built_in(&[replica.pool], replica.since).await);
            }
        }
        Ok(epoch)
    }

    /// Waits until the moves of these views that were under way in this version have ended, and gives an epoch at which
    /// they have.
    pub(super) async fn moved(&self, views: &BTreeSet<ViewId>, version: CatalogVersion) -> Result<Epoch> {
        let mut awaited: Option<BTreeSet<_>> = None;
        loop {
            self.uplink.until(|cluster| cluster.newest().filter(|sealed| sealed.catalog.version >= version)).await;
            let newest = self.delivery.catalogs().newest().await?;
            let mut departures = departures(&newest.catalog);
            departures.retain(|(view, _)| views.contains(view));
            if awaited.get_or_insert_with(|| departures.clone()).is_disjoint(&departures) {
                return Ok(newest.since);
            }
            let stopped = self.stopped(&newest.catalog);
            for (view, _) in awaited.iter().flatten().filter(|departure| departures.contains(departure)) {
                let replicas = newest.catalog.replicas(*view);
                let mut new = serving(&replicas);
                if let Some(Replica { pool, .. }) = new.find(|replica| stopped.is_in_pool(*view, &replica.pool)) {
                    let name = &newest.catalog.views[view].name;
                    let message =
                        format!("the pool \"{pool}\" has stopped \"{name}\", so its old pools go on serving it");
                    return Err(
                        Error::new(Kind::Invalid, "view_stopped", message).hint("Set its pool back, or to another.")
                    );
                }
            }
            let changed =
                self.uplink.until(|cluster| cluster.newest().filter(|it| it.catalog.version > newest.catalog.version));
            timeout(RETRY_PAUSE, changed).await.ok();
        }
    }

    /// Takes moved views out of their old pools, once the new ones serve them. It never returns.
    pub(crate) async fn finish_moves(self) {
        let mut seen = CatalogVersion(0);
        loop {
            self.uplink.until(|cluster| cluster.newest().filter(|sealed| sealed.catalog.version > seen)).await;
            let Ok(version) = self.delivery.catalogs().newest().await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let moving: BTreeSet<ViewId> = departures(&version.catalog).into_iter().map(|(view, _)| view).collect();
            let moves: Vec<_> =
                moving.into_iter().map(|view| (view, version.catalog.replicas(view).to_vec())).collect();
            if !moves.is_empty() && !self.finish(&version.catalog, moves).await {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            seen = version.catalog.version;
        }
    }

    /// Ends those of the moves that are due, and tells whether those were all.
    async fn finish(&self, catalog: &Catalog, moves: Vec<(ViewId, Vec<Replica>)>) -> bool {
        let count = moves.len();
        let mut due: Vec<_> = moves.into_iter().filter(|(_, replicas)| self.has_arrived(replicas)).collect();
        if due.is_empty() {
            return false;
        }
        let handover = async {
            for (_, replicas) in &due {
                let built = replicas.iter().map(|replica| replica.since).max().unwrap_or_default();
                for old in replicas.iter().filter(|replica| replica.purpose == Purpose::Leaving) {
                    self.delivery.until_visible_in(&old.pool, |visible| visible.ready >= built).await;
                }
            }
        };
        timeout(OLD_POOL_WAIT_MAX, handover).await.ok();
        sleep(HANDOVER_GRACE).await;

        // A view is not given up for a pool that has stopped it. This is judged last, by the newest status.
        let stopped = self.stopped(catalog);
        due.retain(|(view, replicas)| !serving(replicas).any(|replica| stopped.is_in_pool(*view, &replica.pool)));
        if due.is_empty() {
            return false;
        }
        let are_all = due.len() == count;
        let end_moves = move |catalog: &mut Catalog| {
            let mut has_changed = false;
            for (view, judged) in &due {
                // One that has been moved again meanwhile is judged anew.
                if let Some(replicas) = catalog.pools.replicas.get_mut(view).filter(|replicas| *replicas == judged) {
                    replicas.retain(|replica| replica.purpose != Purpose::Leaving);
                    has_changed = true;
                }
            }
            Ok(has_changed)
        };
        self.change_catalog(Planner::Own, end_moves).await.is_ok() && are_all
    }

    /// Whether every pool that a view names has built it.
    fn has_arrived(&self, replicas: &[Replica]) -> bool {
        serving(replicas).all(|replica| {
            self.delivery.visible_in(&replica.pool).is_some_and(|visible| visible.ready >= replica.since)
        })
    }
}

/// The replicas in the pools that their view names.
fn serving(replicas: &[Replica]) -> impl Iterator<Item = &Replica> {
    replicas.iter().filter(|replica| replica.purpose == Purpose::Serving)
}
