//! Which teams serve a view, and how far each team has come.
//!
//! Every team has a feed of its own. A view is shown as far as the foremost of its teams has come, and a subscription or
//! a query as far as the hindmost of its views. So neither waits for a team that it does not read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_plan::Catalog;
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::status::{ClusterState, TeamStatus};
use freshet_protocol::{CatalogVersion, DEFAULT_TEAM, Epoch, TeamId};
use freshet_uplink::Cluster;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::{Delivery, Shared, feed};

/// After a catalog could not be read.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Subscribers are woken without waiting for a team that is this far behind another of its pool.
const SIBLING_LAG_MAX: Duration = Duration::from_millis(600);
/// How often the status is searched for stopped views of teams that have no worker to say so.
const ORPHAN_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The newest epoch that each team's feed has published.
#[derive(Clone, Debug)]
pub(crate) struct Visible {
    /// Epoch 0 before the first.
    pub default: Sealed,
    pub others: BTreeMap<TeamId, Sealed>,
    /// Whether any watched view has had to do with another team, or has had a backlog. Until then every ring reaches `default`.
    pub uses_teams: bool,
    /// Counts the epochs that feeds have published. Of the teams of a pool that keep pace, only the last one counts, since
    /// most screens read several of them.
    pub publications: u64,
}

impl Visible {
    pub fn of(&self, team: &TeamId) -> Option<Sealed> {
        let sealed = if team.is_default() { Some(&self.default) } else { self.others.get(team) };
        sealed.cloned().filter(|sealed| sealed.epoch > Epoch(0))
    }

    pub fn publish(&mut self, team: &TeamId, sealed: Sealed) {
        let is_about_to_follow = |(other, shown): (&TeamId, &Sealed)| {
            other != team
                && other.pool() == team.pool()
                && !other.is_fork()
                && shown.epoch < sealed.epoch
                && sealed.time.since(shown.time) < SIBLING_LAG_MAX
        };
        let is_last = !self.others.iter().chain([(&*DEFAULT_TEAM, &self.default)]).any(is_about_to_follow);
        if team.is_default() {
            self.default = sealed;
        } else {
            self.others.insert(team.clone(), sealed);
        }
        self.publications += u64::from(is_last);
    }
}

/// The teams that a view or table can be read from. There is at least one.
#[derive(Clone, Debug, PartialEq)]
pub struct Route {
    pub(crate) servers: Arc<[Server]>,
    /// The version whose build gave birth to the view.
    pub(crate) created: CatalogVersion,
    pub(crate) complete_from: Epoch,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Server {
    pub team: TeamId,
    /// The version whose build gave the team the view.
    pub since: CatalogVersion,
}

impl Route {
    /// For tables, for views that are gone, and for statements that read nothing.
    pub fn default_team() -> Route {
        Route::of_team(TeamId::default())
    }

    pub(crate) fn of_team(team: TeamId) -> Route {
        let servers = [Server { team, since: CatalogVersion(0) }].into();
        Route { servers, created: CatalogVersion(0), complete_from: Epoch(0) }
    }

    pub fn of(catalog: &Catalog, source: Source) -> Route {
        let Source::View(view) = source else { return Route::default_team() };
        let replicas = catalog.serving_replicas(view);
        if replicas.is_empty() {
            return Route::default_team();
        }
        let servers = replicas.into_iter().map(|replica| Server { team: replica.team, since: replica.since }).collect();
        Route { servers, created: catalog.views[&view].created, complete_from: Epoch(0) }
    }

    /// For a reader of tables or columns that have had their copies from their sources only since this epoch.
    #[must_use]
    pub fn complete_from(self, complete_from: Epoch) -> Route {
        Route { complete_from, ..self }
    }

    /// In order of their names.
    pub fn teams(&self) -> impl Iterator<Item = TeamId> {
        self.servers.iter().map(|server| server.team.clone())
    }

    pub(crate) fn server(&self, team: &TeamId) -> Option<&Server> {
        self.servers.iter().find(|server| server.team == *team)
    }

    pub(crate) fn is_default_team(&self) -> bool {
        self.servers.iter().all(|server| server.team.is_default())
    }

    /// Whether every one of the teams has lost workers, and has no twin that goes on.
    pub(crate) fn is_stalled(&self, cluster: &Cluster) -> bool {
        let answers = |state| !matches!(state, ClusterState::Recovering | ClusterState::Unavailable);
        let teams = cluster.status().into_iter().flat_map(|status| &status.teams);
        !teams
            .filter(|team| self.server(&team.name).is_some())
            .any(|team| answers(team.state) || team.twins.iter().any(|twin| answers(twin.state)))
    }

    /// `None` if that was the only team.
    pub(crate) fn without(&self, team: &TeamId) -> Option<Route> {
        let others: Arc<[Server]> = self.servers.iter().filter(|server| server.team != *team).cloned().collect();
        (!others.is_empty()).then_some(Route { servers: others, ..*self })
    }

    /// The newest epoch that one of the teams has published, and can be read at.
    pub(crate) fn readable(&self, visible: &Visible) -> Option<Sealed> {
        let readable = |team: TeamId| visible.of(&team).filter(|at| self.readable_in(at, |it| *it == team).is_ok());
        self.teams().filter_map(readable).max_by_key(|sealed| sealed.epoch)
    }

    /// As [`Route::readable_at`], but the team must also have published the epoch.
    pub(crate) fn is_published_at(&self, sealed: &Sealed, visible: &Visible) -> bool {
        self.readable_in(sealed, |team| visible.of(team).is_some_and(|it| it.epoch >= sealed.epoch)).is_ok()
    }
}

impl Delivery {
    /// The newest epoch that a team's feed has published, if it has any.
    pub fn visible_in(&self, team: &TeamId) -> Option<Sealed> {
        self.0.visible.borrow().of(team)
    }

    /// Waits until a team's newest published epoch is one that will do.
    pub async fn until_visible_in(&self, team: &TeamId, mut will_do: impl FnMut(&Sealed) -> bool) -> Sealed {
        self.0.until(|visible| visible.of(team).filter(&mut will_do)).await
    }

    /// Waits until something can be read by each of the routes at one epoch, not before `least`, and gives the newest.
    pub async fn until_readable(&self, routes: &[Route], least: Epoch) -> Sealed {
        self.0.until_readable(routes, least).await
    }
}

impl Shared {
    pub async fn until_readable(&self, routes: &[Route], least: Epoch) -> Sealed {
        let common = |visible: &Visible| {
            let each: Vec<Sealed> = routes.iter().map(|route| route.readable(visible)).collect::<Option<_>>()?;
            let hindmost = each.into_iter().min_by_key(|sealed| sealed.epoch).or(visible.of(&DEFAULT_TEAM))?;
            let has_all = |route: &Route| route.is_published_at(&hindmost, visible);
            (hindmost.epoch >= least && routes.iter().all(has_all)).then_some(hindmost)
        };
        self.until(common).await
    }
}

/// Runs a feed for every team, for as long as it is open.
pub(crate) async fn run_feeds(shared: &Shared) {
    let (mut fed, mut feeds) = (BTreeSet::<TeamId>::new(), FuturesUnordered::new());
    let mut unfed = Some(TeamId::default());
    loop {
        if let Some(team) = unfed.take() {
            fed.insert(team.clone());
            feeds.push(feed_while_open(shared, team));
        }
        let find_unfed = |cluster: &Cluster| {
            cluster.status()?.teams.iter().find(|team| !fed.contains(&team.name)).map(|team| team.name.clone())
        };
        tokio::select! {
            biased;
            Some(closed) = feeds.next() => {
                fed.remove(&closed);
                shared.recall.forget(&closed);
                shared.visible.send_modify(|visible| {
                    visible.others.remove(&closed);
                });
            }
            team = shared.uplink.until(find_unfed) => unfed = Some(team),
        }
    }
}

async fn feed_while_open(shared: &Shared, team: TeamId) -> TeamId {
    let is_closed = |cluster: &Cluster| cluster.status().is_some() && cluster.computed_epoch(&team).is_none();
    tokio::select! {
        biased;
        () = feed::run(shared, &team) => {}
        () = crate::digests::compare_twins(shared, &team) => {}
        () = shared.uplink.until(|cluster| is_closed(cluster).then_some(())) => {}
    }
    team
}

/// Gives the watched views the routes of each new catalog.
pub(crate) async fn follow_catalog(shared: &Shared) {
    let mut seen = CatalogVersion(0);
    loop {
        shared.uplink.until(|cluster| cluster.newest().filter(|sealed| sealed.catalog.version > seen)).await;
        match shared.catalogs.newest().await {
            Ok(version) => {
                seen = version.catalog.version;
                shared.reroute(&version);
            }
            Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }
}

/// A feed learns from the workers that a view is stopped. This does it for the teams that have none.
pub(crate) async fn end_orphans(shared: &Shared) {
    let has_orphans = |team: &&TeamStatus| {
        let has_no_workers = matches!(team.state, ClusterState::Starting | ClusterState::Unavailable);
        has_no_workers && !team.name.is_default() && !team.view_stops.is_empty()
    };
    loop {
        let find =
            |cluster: &Cluster| cluster.status().filter(|it| it.teams.iter().any(|it| has_orphans(&it))).cloned();
        for team in shared.uplink.until(find).await.teams.iter().filter(has_orphans) {
            let message = format!("the view was stopped, and its pool {} has no worker", team.name.pool());
            for &Failure { view, .. } in &team.view_stops {
                shared.note_stopped(&team.name, Failure::stopped(view, "view_stopped", &message));
            }
        }
        tokio::time::sleep(ORPHAN_CHECK_INTERVAL).await;
    }
}
