//! Tends the plans of running views. No answer changes by that, and no subscriber notices.
//!
//! A `DROP` may begin a *replan*, which backfills narrower joins beside the old ones. A team runs only one backfill at a time,
//! and nobody waits for a replan. So a statement that needs one cancels the replan. A replan that the workers have no room for
//! is cancelled too, since it would never end. So is one whose new operators the cluster has stopped, as it would a view that
//! takes too much time or memory.
//!
//! A view over a retention may be backfilled on a store of facts of its own. Any later version of the catalog has it share an
//! older store instead. If no other change comes, a gateway makes a version just for that.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_plan::{Catalog, Replan};
use freshet_protocol::{CatalogVersion, ViewId};
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep};

use super::define::Planner;
use super::history::coverage;
use crate::{Gateway, Result};

/// Between two looks at the plans, at least. Each gateway adds a random time of up to as much, so that they seldom all
/// work out the same change.
const PAUSE: Duration = Duration::from_secs(1);
/// A replan is cancelled once its backfill has waited this long for room. The coordinator stops views after four times that.
const STALL_MAX: Duration = Duration::from_secs(5);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Why a replan is cancelled.
#[derive(Clone, Copy, Debug)]
pub(super) enum Hindrance {
    /// A statement has to wait for it.
    Statement,
    /// A worker's memory or disk is full, or the cluster has stopped the new operators.
    Cost,
}

impl Gateway {
    /// Runs for as long as the gateway does.
    pub(crate) async fn tend_plans(self) {
        let mut examined = Default::default();
        loop {
            sleep(PAUSE + PAUSE.mul_f64((self.uplink.store().nonce() % 1000) as f64 / 1000.0)).await;
            if let Err(error) = self.cancel_costly_replan().await.and(self.merge_stores(&mut examined).await) {
                tracing::warn!(?error, "the plans of running views could not be changed");
            }
        }
    }

    async fn cancel_costly_replan(&self) -> Result<()> {
        if let Some(Replan { version, .. }) = self.delivery.catalogs().newest().await?.catalog.replan
            && (self.is_replan_stopped(version) || self.stalls(version).await)
        {
            self.cancel_replan(version, Hindrance::Cost).await?;
        }
        Ok(())
    }

    /// `examined` is the last version with nothing to merge, and how much was known then of what its views cover.
    async fn merge_stores(&self, examined: &mut (CatalogVersion, usize)) -> Result<()> {
        let version = self.delivery.catalogs().newest().await?;
        let is_idle = self.uplink.cluster().newest().is_some_and(|sealed| sealed.building.is_empty());
        let Some(status) = self.uplink.cluster().status().filter(|_| is_idle).cloned() else { return Ok(()) };
        let present = (version.catalog.version, status.coverage.len());
        if status.coverage.is_empty() || present == *examined {
            return Ok(());
        }
        let can_merge = move || {
            let catalog = &version.catalog;
            let coverage = coverage(catalog, catalog, &BTreeSet::new(), &status);
            Ok(status.teams.iter().any(|team| {
                let (plan, stopped) =
                    (catalog.plans.by_team.get(&team.name), catalog.stopped_in(team).into_keys().collect());
                plan.is_some_and(|plan| freshet_sharing::can_merge_stores(catalog, &coverage, &plan.graph, &stopped))
            }))
        };
        if self.sql.replanning.run(can_merge).await? {
            // If another change comes first, that one merges them.
            let is_next = move |catalog: &mut Catalog| Ok(catalog.version == present.0.next());
            self.change_catalog(Planner::Replan, is_next).await?;
        }
        *examined = present;
        Ok(())
    }

    /// Ends the backfill of the replan with this version, if it is still running. The views keep their old plans.
    pub(super) fn cancel_replan(&self, version: CatalogVersion, hindrance: Hindrance) -> BoxFuture<'_, Result<()>> {
        let gateway = self.clone();
        let restore = move |catalog: &mut Catalog| {
            let is_running = gateway.uplink.cluster().newest().is_some_and(|sealed| !sealed.has_built(version));
            if !is_running || !catalog.cancel_replan(version) {
                return Ok(false);
            }
            tracing::info!(%version, ?hindrance, "cancelling a replan");
            Ok(true)
        };
        // It is boxed because `change_catalog` calls it.
        Box::pin(async move { self.change_catalog(Planner::Own, restore).await.map(drop) })
    }

    /// Whether a team has stopped the replan with this version while it was still running.
    fn is_replan_stopped(&self, version: CatalogVersion) -> bool {
        self.uplink.cluster().status().is_some_and(|status| {
            let mut stops = status.teams.iter().flat_map(|team| &team.view_stops);
            status.build.as_ref().is_some_and(|build| build.version == version)
                && stops.any(|stop| stop.view == ViewId::of_replan(version))
        })
    }

    /// Whether the build with this version feeds nothing for [`STALL_MAX`], because a worker has no room.
    async fn stalls(&self, version: CatalogVersion) -> bool {
        let stalled_at = || {
            let build = self.uplink.cluster().status()?.build.clone()?;
            (build.version == version && build.waits_for_room).then_some(build.progress)
        };
        let (progress, since) = (stalled_at(), Instant::now());
        while progress.is_some() && stalled_at() == progress {
            if since.elapsed() >= STALL_MAX {
                return true;
            }
            sleep(STALL_CHECK_INTERVAL).await;
        }
        false
    }
}
