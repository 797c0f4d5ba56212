//! Builds the [outdated](freshet_plan::Catalog::outdated) views of an imported store again, one at a time.
//!
//! `RESUME` does that, and does nothing to a view that is no longer outdated or would lose rows. So all gateways may try.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_plan::{Relation, Replica};
use freshet_protocol::ViewId;
use freshet_protocol::status::ClusterState;

use crate::{Gateway, Grant, Kind, Result};

/// Between two looks at the catalog, while there is nothing to do.
const PAUSE: Duration = Duration::from_secs(1);

impl Gateway {
    /// Runs for as long as the gateway does.
    pub(crate) async fn rebuild_outdated_views(self) {
        let mut tried = BTreeSet::new();
        loop {
            if !self.rebuild_next(&mut tried).await.unwrap_or(false) {
                tokio::time::sleep(PAUSE).await;
            }
        }
    }

    /// Tells whether there was a view to try. An error leaves that view to be tried again.
    async fn rebuild_next(&self, tried: &mut BTreeSet<ViewId>) -> Result<bool> {
        let catalog = &self.delivery.catalogs().newest().await?.catalog;
        if catalog.outdated.is_empty() || !catalog.pending.is_empty() {
            return Ok(false);
        }
        let stops = self.stopped(catalog).into_stops();
        let Some(status) = self.uplink.cluster().status().cloned() else { return Ok(false) };
        // A backfill without workers would keep all later ones waiting.
        let has_workers = |id: ViewId| {
            let is_staffed = |it: &Replica| {
                status.teams.iter().any(|team| team.name == it.team && team.state == ClusterState::Healthy)
            };
            catalog.with_readers(&[id]).iter().all(|view| catalog.replicas(*view).iter().all(is_staffed))
        };
        let is_due = |id: &ViewId| {
            let runs = !stops.views.contains_key(id) && !stops.stuck.contains(id);
            catalog.is_outdated(*id)
                && catalog.is_named(Relation::View(*id))
                && runs
                && !tried.contains(id)
                && has_workers(*id)
        };
        let Some((&id, view)) = catalog.views.iter().find(|(id, _)| is_due(id)) else { return Ok(false) };
        let resume =
            freshet_sql::parse(&format!("ALTER MATERIALIZED VIEW \"{}\" RESUME", view.name.replace('"', "\"\"")))?;
        match self.define(&self.start_statement(&Grant::default())?, resume.into(), None, None).await {
            Err(error) if matches!(error.kind, Kind::Unavailable | Kind::Overloaded) => return Err(error),
            Err(error) => tracing::warn!("the outdated view \"{}\" could not be built again: {error}", view.name),
            Ok(_) => {}
        }
        Ok(tried.insert(id))
    }
}
