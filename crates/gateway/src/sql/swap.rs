//! The second step of a request that replaces views: once the new ones are built, it swaps them in.
//!
//! The gateway that took the request does this. If it has died, or its client has left, any other does so a little later.
//! They can't both succeed, since each change of the catalog names the version that it was made from.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshet_plan::{Catalog, PendingSwap, Relation};
use freshet_protocol::{Epoch, ViewId};
use tokio::time::sleep;

use super::{Planner, Running};
use crate::{Error, Gateway, Grant, Kind, Result};

/// How often a gateway looks for a pending swap, and how long it leaves a ready one to the gateway that staged it.
const TAKEOVER_INTERVAL: Duration = Duration::from_secs(1);

impl Gateway {
    /// Waits for the staged views, and swaps them in. Returns an epoch at which that has taken effect.
    pub(super) async fn finish_swap(&self, running: &Running, pending: &PendingSwap) -> Result<Epoch> {
        self.staged_views_built(pending).await?;
        let stopped = self.stopped_among(pending).await;
        let (version, reason) = (pending.version, Arc::new(OnceLock::new()));
        let noted = reason.clone();
        let change = move |catalog: &mut Catalog| {
            if catalog.pending.as_ref().is_none_or(|pending| pending.version != version) {
                return Ok(false);
            }
            if let Err(why) = swap_unless_stopped(catalog, stopped) {
                _ = noted.set(why);
                freshet_sql::abandon_swap(catalog);
            }
            Ok(true)
        };
        let epoch = self.change_catalog(Planner::Statement { running, builds: false }, change).await?;

        let outcome = self.delivery.catalogs().certain().await?;
        let is_there =
            |staged: &Relation| matches!(staged, Relation::View(id) if outcome.catalog.views.contains_key(id));
        if pending.staged.iter().any(is_there) {
            return Ok(epoch);
        }
        let reason = reason.get().map_or("one of its new views was dropped or stopped", String::as_str);
        Err(Error::new(Kind::Invalid, "replacement_failed", format!("the request was given up, because {reason}"))
            .hint("Nothing has changed, and the old views go on."))
    }

    /// Waits until every pool that computes a staged view has built it.
    async fn staged_views_built(&self, pending: &PendingSwap) -> Result<()> {
        let version = self.delivery.catalogs().newest().await?;
        let views =
            pending.staged.iter().filter_map(|staged| if let Relation::View(id) = staged { Some(*id) } else { None });
        let pools = views.flat_map(|view| version.catalog.replicas(view).into_owned()).map(|replica| replica.pool);
        self.built_in(&Vec::from_iter(pools.collect::<BTreeSet<_>>()), pending.version).await;
        Ok(())
    }

    /// One of the staged views that a pool has stopped, if there is any.
    async fn stopped_among(&self, pending: &PendingSwap) -> Option<ViewId> {
        // Only a status from after the build is sure to list a stop during it.
        let heard = self.uplink.cluster().sealed_epoch().unwrap_or_default();
        let status =
            self.uplink.until(|cluster| cluster.status().filter(|status| status.sealed_epoch > heard).cloned()).await;
        let mut stopped = status.pools.iter().flat_map(|pool| &pool.view_stops).map(|stop| stop.view);
        stopped.find(|view| pending.staged.contains(&Relation::View(*view)))
    }

    /// Finishes the swaps that other gateways have left pending. It never ends.
    pub(crate) async fn watch_swaps(self) {
        loop {
            sleep(TAKEOVER_INTERVAL).await;
            let Ok(version) = self.delivery.catalogs().newest().await else { continue };
            let Some(pending) = &version.catalog.pending else { continue };
            let finish = async {
                self.staged_views_built(pending).await?;
                sleep(TAKEOVER_INTERVAL).await;
                self.finish_swap(&self.start_statement(&Grant::default())?, pending).await
            };
            if let Err(error) = finish.await {
                tracing::warn!(version = %pending.version, "a pending replacement of views did not succeed: {error}");
            }
        }
    }
}

/// Leaves the catalog as it is if the swap can't be made, and says why.
fn swap_unless_stopped(catalog: &mut Catalog, stopped: Option<ViewId>) -> Result<(), String> {
    if let Some(view) = stopped.and_then(|view| catalog.views.get(&view)) {
        return Err(format!("the cluster stopped \"{}\" while it was being built", view.name));
    }
    let mut swapped = catalog.clone();
    freshet_sql::swap(&mut swapped).map_err(|error| error.message)?;
    *catalog = swapped;
    Ok(())
}
