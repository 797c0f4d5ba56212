//! Has the catalog adopt the forks that the leader opens, and describes them to operators. See [`freshet_protocol::fork`].

pub(super) mod waits;

use std::time::Duration;

use freshet_plan::{Catalog, Relation};
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::results::Failure;
use freshet_protocol::status::TeamStatus;
use freshet_protocol::{CatalogVersion, TeamId, ViewId};
use freshet_sharing::{adopt_forks, unadopted_forks, views_served_by};
use freshet_sql::Condition;
use freshet_uplink::Cluster;

use super::Planner;
use crate::{Gateway, Grant};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How long a stranded view is left to the request that made it.
const STRANDED_PATIENCE: Duration = Duration::from_secs(2);
/// A sentence names no more views than this.
const NAMES_MAX: usize = 8;

/// A fork, as the status shows it.
#[derive(Clone, Debug, serde::Serialize)]
pub struct ForkStatus {
    pub team: TeamId,
    /// Those that run in it, and so share its lag.
    pub views: Vec<String>,
    pub cause: ForkCause,
    pub lag_ms: u64,
}

impl ForkStatus {
    /// `None` unless the team is a fork in which some view runs.
    pub fn of(team: &TeamStatus, catalog: &Catalog) -> Option<ForkStatus> {
        let (Fork { views, cause }, stopped) = (team.fork.clone()?, catalog.stopped_in(team));
        let served = if catalog.pools.teams.planned_as(&team.name) == team.name {
            views_served_by(catalog, &team.name)
        } else {
            catalog.with_readers(&views).into_iter().filter(|view| !catalog.replicas(*view).is_empty()).collect()
        };
        let running = served.into_iter().filter(|view| !stopped.contains_key(view));
        let views = Vec::from_iter(running.map(|view| catalog.views[&view].name.clone()));
        (!views.is_empty()).then(|| ForkStatus { team: team.name.clone(), views, cause, lag_ms: team.lag_ms })
    }

    /// Why the team exists.
    pub fn reason(&self) -> String {
        let why = match self.cause {
            ForkCause::Cpu => "for taking too much CPU time in an epoch",
            ForkCause::Memory => "for taking too much memory in an epoch",
            ForkCause::Replay => "in place of a stop, since a sink is owed the epochs that screens show",
        };
        format!("{}, forked off {why}", quoted_names(&self.views))
    }

    pub fn problem(&self) -> String {
        format!("the fork {} is {:.1} s behind with {}", self.team, self.lag_ms as f64 / 1000.0, self.reason())
    }
}

fn quoted_names(all: &[impl std::fmt::Display]) -> String {
    let mut names = Vec::from_iter(all.iter().take(NAMES_MAX).map(|name| format!("\"{name}\"")));
    names.extend((all.len() > NAMES_MAX).then(|| format!("{} more", all.len() - NAMES_MAX)));
    names.join(", ")
}

/// Whether a view is stopped because a fork or a stop has taken away state that it was planned to share. It has done nothing
/// wrong, and only needs a new plan.
pub(super) fn is_stranded(failure: &Failure) -> bool {
    *failure.code == *Condition::NOT_IN_PREREQUISITE_STATE.code
}

/// The views that `RESUME` has stopped in their forks, as the first of its two steps.
fn half_resumed(catalog: &Catalog) -> Vec<ViewId> {
    let stops = catalog.left_stopped.iter().filter(|(_, stop)| stop.message == freshet_sql::BEING_RESUMED);
    stops.map(|(view, _)| *view).filter(|view| catalog.views.contains_key(view)).collect()
}

impl Gateway {
    /// The origins of the [stranded](is_stranded) views that are newer than this version. A staged one is left to its request.
    pub(super) async fn stranded_since(&self, version: CatalogVersion) -> crate::Result<Vec<ViewId>> {
        let catalog = &self.delivery.catalogs().newest().await?.catalog;
        let stranded = self.stopped(catalog).views.into_values().filter(is_stranded).map(|failure| failure.view);
        let is_due = |view: &ViewId| catalog.views[view].created > version && !catalog.is_staged(Relation::View(*view));
        Ok(stranded.filter(is_due).map(|view| catalog.origin(view)).collect())
    }

    /// The origins of the stranded views, and of those that a `RESUME` has stopped and has yet to start again.
    async fn awaiting_resumption(&self) -> crate::Result<Vec<ViewId>> {
        let mut origins = self.stranded_since(CatalogVersion(0)).await?;
        let catalog = &self.delivery.catalogs().newest().await?.catalog;
        origins.extend(catalog.with_readers(&half_resumed(catalog)).into_iter().map(|view| catalog.origin(view)));
        Ok(origins)
    }

    /// Resumes the views that [await that](Self::awaiting_resumption), if no request does. It never returns.
    pub(crate) async fn resume_stranded_views(self) {
        let has_any = |cluster: &Cluster| {
            let has_stranded = cluster.status()?.teams.iter().flat_map(|team| &team.view_stops).any(is_stranded);
            (has_stranded || !half_resumed(&self.delivery.catalogs().held().catalog).is_empty()).then_some(())
        };
        let mut seen = Vec::new();
        loop {
            tokio::time::sleep(STRANDED_PATIENCE).await;
            self.uplink.until(has_any).await;
            let mut due = std::mem::replace(&mut seen, self.awaiting_resumption().await.unwrap_or_default());
            due.retain(|view| seen.contains(view));
            let resume = async { self.resume_each(&self.start_statement(&Grant::default())?, &due).await };
            if !due.is_empty()
                && let Err(error) = resume.await
            {
                tracing::debug!(?error, "a view that needs a new plan could not be resumed");
            }
        }
    }

    /// No other change of the catalog is accepted while a fork waits for this. It never returns.
    pub(crate) async fn adopt_forks(self) {
        let gateway = self.clone();
        let adopt = move |catalog: &mut Catalog| {
            let (status, newest) = {
                let cluster = gateway.uplink.cluster();
                (cluster.status().cloned().unwrap_or_default(), cluster.newest().unwrap_or_default())
            };
            let has_forks = adopt_forks(catalog, &status);
            // A replan ends in all teams at once, so it would wait for the fork.
            newest.building.values().for_each(|build| _ = catalog.cancel_replan(*build));
            Ok(has_forks)
        };
        loop {
            let is_due = |cluster: &Cluster| {
                unadopted_forks(&self.delivery.catalogs().held().catalog, cluster.status()?).first().map(drop)
            };
            self.uplink.until(is_due).await;
            if let Err(error) = self.change_catalog(Planner::Own, adopt.clone()).await {
                tracing::warn!(?error, "a fork could not be adopted");
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}
