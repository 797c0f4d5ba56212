//! Builds the [outdated](freshet_plan::Catalog::outdated) views of an imported store again, one at a time. Until then,
//! nobody reads them, or anything that is computed from them.
//!
//! `RESUME` does that, and does nothing to a view that is no longer outdated. It fails if rows would be lost. So all gateways may try.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_plan::{Catalog, Plan, Relation, Replica};
use freshet_protocol::ViewId;
use freshet_protocol::status::ClusterState;

use super::columns_read;
use crate::{Error, Gateway, Grant, Kind, Result};

/// Between two looks at the catalog, while there is nothing to do.
const PAUSE: Duration = Duration::from_secs(1);

/// Fails if the plan reads an outdated view, directly or through others.
pub(crate) fn check_not_read(catalog: &Catalog, plan: &Plan) -> Result<()> {
    check_none_behind(catalog, || columns_read(plan).into_keys().map(Relation::from))
}

/// Fails if a sink would begin to follow an outdated view, or one that reads it. The import leaves no such sink.
pub(super) fn check_not_sent(old: &Catalog, new: &Catalog) -> Result<()> {
    let followed = |catalog: &Catalog| BTreeSet::from_iter(catalog.sinks.followed().map(|(_, it)| it.view));
    check_none_behind(new, || (&followed(new) - &followed(old)).into_iter().map(Relation::View))
}

fn check_none_behind<R: Iterator<Item = Relation>>(catalog: &Catalog, relations: impl FnOnce() -> R) -> Result<()> {
    let is_outdated =
        |it: &Relation| matches!(it, Relation::View(id) if catalog.outdated.contains(&catalog.origin(*id)));
    if catalog.outdated.is_empty() || !catalog.relations_behind(relations()).iter().any(is_outdated) {
        return Ok(());
    }
    let message = "it reads a view that an earlier release made, whose rows may be wrong until it has been built again";
    Err(Error::new(Kind::Unavailable, "view_outdated", message)
        .hint("Try again later. The status names the view, and says what to do if it stays so."))
}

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
            let runs = |id: &ViewId| !stops.views.contains_key(id) && !stops.stuck.contains(id);
            catalog.is_outdated(*id)
                && catalog.is_named(Relation::View(*id))
                && catalog.with_readers(&[*id]).iter().all(runs)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_sink_sends_outdated_rows() {
        let define = |catalog: &Catalog, sql: &str| {
            let mut catalog = catalog.clone();
            freshet_sql::define(&mut catalog, &freshet_sql::parse(sql).unwrap()).unwrap();
            catalog
        };
        let mut old = define(
            &Catalog::default(),
            "CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW outdated AS SELECT n + 1 AS n FROM t;
             CREATE MATERIALIZED VIEW reader AS TABLE outdated; CREATE MATERIALIZED VIEW sound AS TABLE t",
        );
        old.outdated.insert(*old.views.keys().next().unwrap());
        let refusals = ["outdated", "reader", "sound"].map(|view| {
            let new = define(&old, &format!("CREATE SINK s FROM {view} WITH (webhook_url = 'https://h/')"));
            check_not_sent(&old, &new).is_err()
        });
        assert_eq!(refusals, [true, true, false]);
    }
}
