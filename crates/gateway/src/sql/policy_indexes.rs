//! Keeps the indexes that policies need, in changes of the catalog of their own.
//!
//! So a policy takes effect at once, whatever a pool is building, and its readers' lookups are scans until its indexes are
//! ready. The same goes for a store that was imported without them.

use std::sync::Arc;
use std::time::Duration;

use freshet_delivery::Version;
use freshet_plan::Catalog;
use freshet_protocol::{CatalogVersion, Epoch};
use freshet_sql::PolicyIndexes;
use tokio::time::{sleep, timeout};

use super::pools::lacks_workers;
use super::{Planner, Running};
use crate::{Gateway, Grant, Result};

/// How often a gateway looks for a new version of the catalog.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long the reply to DDL waits for the indexes, so that the first lookups of a small relation find them.
const REPLY_WAIT_MAX: Duration = Duration::from_secs(2);

impl Gateway {
    /// Gives the epoch from which the indexes can be used, if there were any to make and that was quick.
    pub(super) async fn index_policies_soon(&self, running: &Running) -> Option<Epoch> {
        let index = async { self.index_policies(running, self.delivery.catalogs().newest().await?).await };
        timeout(REPLY_WAIT_MAX, index).await.ok()?.ok()?
    }

    /// `None` if there was nothing to do in this version, and an epoch if it must be looked at again.
    async fn index_policies(&self, running: &Running, version: Arc<Version>) -> Result<Option<Epoch>> {
        if version.catalog.policies.is_empty() && !version.catalog.views.values().any(|it| it.definition.is_automatic) {
            return Ok(None);
        }
        let gateway = self.clone();
        let (due, has_postponed) = running.compute(move || Ok(gateway.due_indexes(&version.catalog))).await?;
        if due.are_in_place() {
            return Ok(has_postponed.then_some(Epoch(0)));
        }
        let gateway = self.clone();
        let change = move |catalog: &mut Catalog| {
            let (due, _) = gateway.due_indexes(catalog);
            if due.are_in_place() { Ok(false) } else { Ok(due.apply(catalog).map(|()| true)?) }
        };
        self.change_catalog(Planner::Statement { running, builds: true }, change).await.map(Some)
    }

    /// What can be done now, and whether more must wait for a pool. One that is busy or down thus holds up no other pool's
    /// indexes, and no reply to DDL.
    fn due_indexes(&self, catalog: &Catalog) -> (PolicyIndexes, bool) {
        // A request that is staged must find the catalog as it left it.
        let mut due = if catalog.pending.is_empty() { PolicyIndexes::of(catalog) } else { PolicyIndexes::default() };
        let cluster = self.uplink.cluster();
        let (sealed, status) = (cluster.newest(), cluster.status());
        let has_postponed = due.postpone(catalog, |pool| {
            sealed.as_ref().is_some_and(|it| it.building.keys().all(|team| team.pool() != pool))
                && status.is_some_and(|it| !lacks_workers(it, pool))
        });
        (due, has_postponed)
    }

    /// It never ends.
    pub(crate) async fn watch_policies(self) {
        let (mut checked, mut complaint) = (CatalogVersion(0), String::new());
        loop {
            sleep(CHECK_INTERVAL).await;
            let Ok(version) = self.delivery.catalogs().newest().await else { continue };
            let newest = version.catalog.version;
            if newest == checked {
                continue;
            }
            match async { self.index_policies(&self.start_statement(&Grant::default())?, version).await }.await {
                Ok(None) => checked = newest,
                Ok(Some(_)) => {}
                Err(error) if error.message == complaint => {}
                Err(error) => {
                    tracing::warn!("the indexes for row policies have not been made: {error}");
                    complaint = error.message;
                }
            }
        }
    }
}
