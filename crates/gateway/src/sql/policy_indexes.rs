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

    /// `None` if there was nothing to do in this version.
    async fn index_policies(&self, running: &Running, version: Arc<Version>) -> Result<Option<Epoch>> {
        if version.catalog.policies.is_empty() && !version.catalog.views.values().any(|it| it.definition.is_automatic)
            || running.compute(move || Ok(due(&version.catalog).is_none())).await?
        {
            return Ok(None);
        }
        let change = |catalog: &mut Catalog| Ok(due(catalog).map(|due| due.apply(catalog)).transpose()?.is_some());
        self.change_catalog(Planner::Statement { running, builds: true }, change).await.map(Some)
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
                Ok(_) => checked = newest,
                Err(error) if error.message == complaint => {}
                Err(error) => {
                    tracing::warn!("the indexes for row policies have not been made: {error}");
                    complaint = error.message;
                }
            }
        }
    }
}

/// A request that takes several versions of the catalog must find its own changes in them, so the indexes wait for its end.
fn due(catalog: &Catalog) -> Option<PolicyIndexes> {
    let is_settled = catalog.pending.is_none();
    is_settled.then(|| PolicyIndexes::of(catalog)).filter(|indexes| !indexes.are_in_place())
}
