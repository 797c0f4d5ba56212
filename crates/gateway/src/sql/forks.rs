//! Has the catalog adopt the forks that the leader opens, and describes them to operators. See [`freshet_protocol::fork`].

use std::sync::Arc;
use std::time::Duration;

use freshet_plan::{Catalog, View};
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::status::TeamStatus;
use freshet_protocol::{CatalogVersion, TeamId, ViewId};
use freshet_sharing::{adopt_forks, has_caught_up, unadopted_forks, views_served_by};
use freshet_sql::{Condition, Statement};
use freshet_uplink::Cluster;

use super::Planner;
use crate::{Error, Gateway, Kind};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A request stops waiting for its view once the view's fork is this far behind.
const BACKFILL_LAG_MAX: Duration = Duration::from_secs(60);
const LAG_CHECK_INTERVAL: Duration = Duration::from_secs(1);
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
        let mut names = Vec::from_iter(self.views.iter().take(NAMES_MAX).map(|name| format!("\"{name}\"")));
        names.extend((self.views.len() > NAMES_MAX).then(|| format!("{} more", self.views.len() - NAMES_MAX)));
        let resource = match self.cause {
            ForkCause::Cpu => "CPU time",
            ForkCause::Memory => "memory",
        };
        format!("{}, forked off for taking too much {resource} in an epoch", names.join(", "))
    }

    pub fn problem(&self) -> String {
        format!("the fork {} is {:.1} s behind with {}", self.team, self.lag_ms as f64 / 1000.0, self.reason())
    }
}

impl Gateway {
    /// Gives an error once a view that these statements create and wait for is stuck in a fork. Its backfill goes on.
    pub(super) async fn until_backfill_is_stuck(
        &self,
        statements: Arc<[Statement]>,
        is_awaited: impl Fn(ViewId, &View) -> bool,
    ) -> Error {
        loop {
            tokio::time::sleep(LAG_CHECK_INTERVAL).await;
            let (held, status) = (self.delivery.catalogs().held(), self.uplink.cluster().status().cloned());
            let (catalog, teams) = (&held.catalog, status.iter().flat_map(|status| &status.teams));
            let is_created = |view: &ViewId| {
                let creations = statements.iter().filter(|it| it.tag() == "CREATE MATERIALIZED VIEW");
                let name = catalog.split_name(catalog.name_after_swap(*view)).1;
                is_awaited(*view, &catalog.views[view]) && creations.flat_map(Statement::words).any(|word| word == name)
            };
            let stuck =
                teams.filter(|team| team.name.is_fork() && Duration::from_millis(team.lag_ms) > BACKFILL_LAG_MAX);
            if let Some(view) = stuck.flat_map(|fork| views_served_by(catalog, &fork.name)).find(is_created) {
                let message = format!(
                    "the backfill of \"{}\" is too costly to wait for: its fork is over {} s behind",
                    catalog.name_after_swap(view),
                    BACKFILL_LAG_MAX.as_secs()
                );
                return Error::new(Kind::PartlyApplied, "pool_too_far_behind", message).hint(
                    "The backfill goes on, and the request takes effect if that ends within the pool's max_lag. \
                     To give it up sooner, lower max_lag with ALTER POOL.",
                );
            }
        }
    }

    /// Waits while the view is behind in a fork of this pool. A team that took it before then would only fork it off again.
    pub(crate) async fn until_fork_has_caught_up(&self, view: ViewId, pool: &str) -> crate::Result<()> {
        loop {
            let catalog = &self.delivery.catalogs().newest().await?.catalog;
            let mut teams = catalog.serving_replicas(view).into_iter().map(|replica| replica.team);
            let Some(fork) = teams.find(|team| team.is_fork() && team.pool() == pool) else { return Ok(()) };
            let status = self.uplink.cluster().status().cloned().unwrap_or_default();
            match status.teams.iter().find(|team| team.name == fork) {
                Some(fork) if has_caught_up(fork) || catalog.stopped_in(fork).contains_key(&view) => return Ok(()),
                Some(fork) if Duration::from_millis(fork.lag_ms) > BACKFILL_LAG_MAX => {
                    let (name, seconds) = (catalog.name_after_swap(view), BACKFILL_LAG_MAX.as_secs());
                    let message = format!("a sink can't begin with \"{name}\", whose fork is over {seconds} s behind");
                    return Err(Error::new(Kind::Unavailable, "pool_too_far_behind", message)
                        .hint("Nothing has changed. Try again once the view has caught up or has been resumed."));
                }
                Some(_) | None => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// The origins of the views, newer than this version, that are stopped because a fork or a stop has narrowed a join
    /// that they were planned to share. They have done nothing wrong, and only need a new plan.
    pub(super) async fn stranded_since(&self, version: CatalogVersion) -> crate::Result<Vec<ViewId>> {
        let catalog = &self.delivery.catalogs().newest().await?.catalog;
        let stranded = self.stopped(catalog).views.into_iter().filter(|(view, failure)| {
            *failure.code == *Condition::NOT_IN_PREREQUISITE_STATE.code && catalog.views[view].created > version
        });
        Ok(stranded.map(|(view, _)| catalog.origin(view)).collect())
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
