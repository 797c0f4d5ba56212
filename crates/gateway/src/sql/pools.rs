//! The part of DDL that concerns pools.
//!
//! A move takes two versions of the catalog. The first builds the view in its new pools while the old ones go on serving
//! it. The second takes it out of the old ones. Any gateway makes that one, so a move outlives the gateway that began it.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_plan::{Catalog, Purpose, Replica};
use freshet_protocol::gateway::{BuildChange, PoolRules};
use freshet_protocol::status::{Status, WorkerState};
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
    for pool in newly_named(old, new).into_iter().filter(|pool| ***pool != *DEFAULT_POOL) {
        if !status.workers.iter().any(|worker| worker.pool == *pool && worker.state != WorkerState::Down) {
            let error = Error::new(Kind::Invalid, "undefined_object", format!("the pool \"{pool}\" has no worker"));
            return Err(error.hint(format!("Start one with `freshet worker --pool {pool}`.")));
        }
    }
    let stopped = |pool: &str| {
        let pool = status.pools.iter().find(|status| *status.name == *pool);
        let of_tables = old.stopped_views(&[], &status.table_stops).into_keys();
        pool.iter().flat_map(|pool| &pool.stopped_views).copied().chain(of_tables).collect()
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

/// The pools that a view names and did not name before, and those that get settings and were not known before.
fn newly_named<'a>(old: &Catalog, new: &'a Catalog) -> BTreeSet<&'a Name> {
    let settings = new
        .pools
        .settings
        .iter()
        .filter(|(pool, _)| !old.pools.settings.contains_key(*pool) && !old.pools.dataflows.contains_key(*pool));
    let mut pools: BTreeSet<&Name> = settings.map(|(pool, _)| pool).collect();
    for (id, view) in &new.views {
        let before = old.views.get(id).and_then(|view| view.materialized.as_ref());
        let named = view.materialized.iter().flat_map(|view| &view.pools);
        pools.extend(named.filter(|pool| before.is_none_or(|before| !before.pools.contains(pool))));
    }
    pools
}

/// Each view that is being moved, with a pool that it is leaving.
fn departures(catalog: &Catalog) -> BTreeSet<(ViewId, Name)> {
    let replicas =
        catalog.pools.replicas.iter().flat_map(|(id, replicas)| replicas.iter().map(|replica| (*id, replica)));
    replicas.filter(|(_, replica)| replica.purpose == Purpose::Leaving).map(|(id, it)| (id, it.pool.clone())).collect()
}

pub(super) fn starts_move(old: &Catalog, new: &Catalog) -> bool {
    !departures(new).is_subset(&departures(old))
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

    /// Waits until the moves that were under way in this version have ended, and gives an epoch at which they have.
    pub(super) async fn moved(&self, version: CatalogVersion) -> Result<Epoch> {
        let mut awaited: Option<BTreeSet<_>> = None;
        loop {
            self.uplink.until(|cluster| cluster.newest().filter(|sealed| sealed.catalog.version >= version)).await;
            let newest = self.delivery.catalogs().newest().await?;
            let departures = departures(&newest.catalog);
            if awaited.get_or_insert_with(|| departures.clone()).is_disjoint(&departures) {
                return Ok(newest.since);
            }
            for (view, _) in awaited.iter().flatten().filter(|departure| departures.contains(departure)) {
                let replicas = newest.catalog.replicas(*view);
                let mut new = replicas.iter().filter(|replica| replica.purpose == Purpose::Serving);
                if let Some(Replica { pool, .. }) = new.find(|replica| self.is_stopped_in(*view, &replica.pool)) {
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
            if !moves.is_empty() && !self.finish(moves).await {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            seen = version.catalog.version;
        }
    }

    /// Ends those of the moves that are due, and tells whether those were all.
    async fn finish(&self, moves: Vec<(ViewId, Vec<Replica>)>) -> bool {
        let count = moves.len();
        let due: Vec<_> = moves.into_iter().filter(|(view, replicas)| self.has_arrived(*view, replicas)).collect();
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

    /// Whether every pool that a view names has built it. The view is not given up for a pool that has stopped it.
    fn has_arrived(&self, view: ViewId, replicas: &[Replica]) -> bool {
        let mut new = replicas.iter().filter(|replica| replica.purpose == Purpose::Serving);
        new.all(|replica| {
            let is_built =
                self.delivery.visible_in(&replica.pool).is_some_and(|visible| visible.ready >= replica.since);
            is_built && !self.is_stopped_in(view, &replica.pool)
        })
    }

    fn is_stopped_in(&self, view: ViewId, pool: &Name) -> bool {
        let cluster = self.uplink.cluster();
        let mut pools = cluster.status().into_iter().flat_map(|status| &status.pools);
        pools.any(|status| status.name == *pool && status.stopped_views.contains(&view))
    }
}
