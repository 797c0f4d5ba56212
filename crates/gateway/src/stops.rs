//! The views and tables that the cluster has stopped: their names for the status, and `ALTER .. RESUME`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_delivery::Route;
use freshet_plan::{Catalog, Purpose, Stops};
use freshet_protocol::kept::Kept;
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::status::{ClusterState, Status, TeamStatus, WorkerState, WorkerStatus};
use freshet_protocol::stop::{DROPPED, StoppedTable, TABLE_STOPPED};
use freshet_protocol::{CatalogVersion, Epoch, PublicEpoch, TableId, TeamId, ViewId};
use freshet_sharing::Resumable;
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Gateway, Kind, Result};

/// How long `ALTER TABLE .. RESUME` waits for its table to catch up. The table goes on doing so afterwards.
const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(120);
/// How often a query that waits for its teams checks whether they have stopped what it reads.
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A query waits this long for a team to come to the epoch at which its view has left.
const DEPARTURE_WAIT_MAX: Duration = Duration::from_secs(2);

/// A stopped view or table, as the status shows it.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Stop {
    pub name: String,
    /// `view` or `table`.
    pub kind: &'static str,
    /// An error code, such as `out_of_memory`. Neither it nor the message ever shows a row's value.
    pub code: String,
    pub message: String,
    /// For a view over a retention: what stays in the store until it is resumed, replaced or dropped.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keeps: Option<Keeps>,
}

#[derive(Clone, Debug, serde::Serialize)]
pub struct Keeps {
    /// The last checkpoint that has the view, if any had it.
    pub checkpoint_epoch: Option<PublicEpoch>,
    /// The tables whose later batches do not expire.
    pub tables: Vec<String>,
}

/// What is stopped, as far as one catalog has it. Each team stops views and tables for itself.
pub(crate) struct Stopped {
    /// The views that every team which should serve them has stopped.
    pub views: BTreeMap<ViewId, Failure>,
    /// The tables that any team has stopped.
    tables: BTreeMap<TableId, StoppedTable>,
    /// Those of them that still take batches and answer queries, each with a team without backpressure that has stopped it.
    served_tables: BTreeMap<TableId, TeamId>,
    /// For each team, the views that it should compute and does not, whether it serves them or only reads them.
    in_teams: BTreeMap<TeamId, BTreeMap<ViewId, Failure>>,
    /// Those of them that are only a fork's copies of what its views read. A view that is resumed leaves them behind.
    copies_in_forks: BTreeSet<(TeamId, ViewId)>,
    /// The teams that have no running worker.
    unavailable: BTreeSet<TeamId>,
    kept: Vec<Kept>,
    /// As [`Stops::stuck`].
    stuck: BTreeSet<ViewId>,
}

impl Stopped {
    pub fn of(status: &Status, catalog: &Catalog) -> Stopped {
        let tables = table_stops(status).filter(|stop| catalog.tables.contains_key(&stop.table));
        let in_teams = status.teams.iter().flat_map(|team| stops_in(team).map(move |stop| (stop.table, team)));
        let is_served = |table: &TableId| {
            !in_teams.clone().any(|(it, team)| {
                it == *table && (team.backpressure || team.name.always_holds_back() || team.full_tables.contains(table))
            })
        };
        let served = in_teams.clone().filter(|(table, _)| catalog.tables.contains_key(table) && is_served(table));
        let unavailable = status.teams.iter().filter(|team| team.state == ClusterState::Unavailable);
        let replicas = catalog.pools.replicas.iter().flat_map(|(view, all)| all.iter().map(|replica| (*view, replica)));
        let copies = replicas.filter(|(_, replica)| replica.team.is_fork() && replica.purpose == Purpose::Input);
        let mut stopped = Stopped {
            views: BTreeMap::new(),
            tables: tables.map(|stop| (stop.table, stop.clone())).collect(),
            served_tables: served.map(|(table, team)| (table, team.name.clone())).collect(),
            in_teams: status.teams.iter().map(|team| (team.name.clone(), catalog.stopped_in(team))).collect(),
            copies_in_forks: copies.map(|(view, replica)| (replica.team.clone(), view)).collect(),
            unavailable: unavailable.map(|team| team.name.clone()).collect(),
            kept: status.kept.clone(),
            stuck: stuck_views(status),
        };
        let in_any_team = stopped.in_teams.values().flatten();
        let unserved = in_any_team.filter(|(view, _)| stopped.teams_serving(catalog, **view).is_empty());
        stopped.views = unserved.map(|(view, failure)| (*view, failure.clone())).collect();
        stopped
    }

    /// Whether this team has stopped the view, or something that the view reads.
    pub fn is_in_team(&self, view: ViewId, team: &TeamId) -> bool {
        self.in_teams.get(team).is_some_and(|stopped| stopped.contains_key(&view))
    }

    /// The teams that serve a view, and have not stopped it.
    fn teams_serving(&self, catalog: &Catalog, view: ViewId) -> Vec<TeamId> {
        let teams = catalog.serving_replicas(view).into_iter().map(|replica| replica.team);
        teams.filter(|team| !self.is_in_team(view, team)).collect()
    }

    /// Names the tables and views that some team has stopped, and that are served all the same.
    pub fn problems(&self, catalog: &Catalog) -> Vec<String> {
        let in_any_team: BTreeSet<ViewId> = self.in_teams.values().flat_map(BTreeMap::keys).copied().collect();
        let tables = self.served_tables.iter().map(|(table, team)| {
            let (name, code, pool) = (&catalog.tables[table].name, &self.tables[table].code, team.pool());
            format!(
                "the pool \"{pool}\" has stopped its copy of the table \"{name}\" ({code}), until ALTER TABLE .. RESUME"
            )
        });
        tables.chain(in_any_team.into_iter().filter_map(|view| self.describe_partial_stop(catalog, view))).collect()
    }

    /// `None` unless one of the teams that a view names has stopped it, and another has not.
    fn describe_partial_stop(&self, catalog: &Catalog, view: ViewId) -> Option<String> {
        let replicas = catalog.replicas(view);
        let mut named = replicas.iter().filter(|replica| replica.purpose == Purpose::Serving);
        let pool = named.find(|replica| self.is_in_team(view, &replica.team))?.team.pool();
        let (name, others) = (&catalog.views[&view].name, self.teams_serving(catalog, view));
        let other = others.iter().map(TeamId::pool).find(|other| *other != pool)?;
        if others.iter().all(|other| self.unavailable.contains(other)) {
            Some(format!("the pool \"{pool}\" has stopped \"{name}\", and its other pool \"{other}\" is unavailable"))
        } else {
            Some(format!("the pool \"{pool}\" has stopped \"{name}\", which another pool still serves"))
        }
    }

    /// The tables, and then the views, that are not served.
    pub fn list(self, catalog: &Catalog, public: impl Fn(Epoch) -> PublicEpoch) -> Vec<Stop> {
        let tables = self.tables.into_values().filter(|stop| !self.served_tables.contains_key(&stop.table));
        let tables = tables.map(|StoppedTable { table, code, message, .. }| Stop {
            name: catalog.tables[&table].name.clone(),
            kind: "table",
            code,
            message,
            keeps: None,
        });
        let keeps = |view| {
            let kept = self.kept.iter().find(|kept| kept.views.contains_key(&catalog.origin(view)))?;
            let tables = catalog.forgetful_tables(view).map(|table| catalog.tables[&table].name.clone()).collect();
            Some(Keeps { checkpoint_epoch: kept.state.as_ref().map(|state| public(state.epoch)), tables })
        };
        let views = self.views.into_values().map(|Failure { view, code, message, .. }| Stop {
            name: catalog.views[&view].name.clone(),
            kind: "view",
            code,
            message,
            keeps: keeps(view),
        });
        tables.chain(views).collect()
    }

    /// As the planner of DDL takes it.
    pub fn into_stops(self) -> Stops {
        let mut stops = Stops { tables: self.tables.into_keys().collect(), views: BTreeMap::new(), stuck: self.stuck };
        for (team, views) in self.in_teams {
            for (view, failure) in views.into_iter().filter(|it| !self.copies_in_forks.contains(&(team.clone(), it.0)))
            {
                stops.views.entry(view).or_default().insert(team.pool().into(), failure);
            }
        }
        stops
    }
}

/// As [`Stops::stuck`].
pub(crate) fn stuck_views(status: &Status) -> BTreeSet<ViewId> {
    let behind = status.teams.iter().filter(|team| team.state != ClusterState::Healthy && !team.is_in_transit);
    behind.flat_map(|team| &team.fork).flat_map(|fork| fork.views.iter().copied()).collect()
}

/// The stops of tables that are in force in any team, but for those that only keep a dropped table out of a replay.
fn table_stops(status: &Status) -> impl Iterator<Item = &StoppedTable> + Clone {
    status.teams.iter().flat_map(stops_in)
}

fn stops_in(team: &TeamStatus) -> impl Iterator<Item = &StoppedTable> + Clone {
    team.table_stops.iter().filter(|stop| stop.is_stopped() && stop.code != DROPPED)
}

impl Error {
    /// For a write to a stopped table, or a read of it.
    pub fn table_stopped(message: impl std::fmt::Display) -> Error {
        Error { sqlstate: "55000", ..Error::new(Kind::Invalid, TABLE_STOPPED, message) }
            .hint("Its acknowledged batches are kept. ALTER TABLE name RESUME applies them; or TRUNCATE or DROP it.")
    }
}

/// Whether a view has been dropped or moved between two catalogs.
fn has_left(source: Source, old: &Catalog, new: &Catalog) -> bool {
    let Source::View(view) = source else { return false };
    !new.views.contains_key(&view) || Route::of(new, source) != Route::of(old, source)
}

impl Gateway {
    /// What is stopped, by the coordinator's last word.
    pub(crate) fn stopped(&self, catalog: &Catalog) -> Stopped {
        let status = self.uplink.cluster().status().cloned().unwrap_or_default();
        Stopped::of(&status, catalog)
    }

    /// What the log keeps for stopped views, by the coordinator's last word.
    pub(crate) async fn read_kept(&self) -> Result<Vec<Resumable>> {
        let all = self.uplink.cluster().status().map(|status| status.kept.clone()).unwrap_or_default();
        let mut resumables = Vec::new();
        for kept in all {
            let catalog = match &kept.state {
                Some(state) => Some(self.delivery.catalogs().read(state.catalog).await?.catalog.into_team(&state.team)),
                None => None,
            };
            resumables.push(Resumable { kept, catalog });
        }
        Ok(resumables)
    }

    /// Whether a team that holds producers back has stopped one of these tables, by the coordinator's last word.
    pub fn has_stopped_any(&self, tables: &[TableId]) -> bool {
        let cluster = self.uplink.cluster();
        let teams = cluster.status().into_iter().flat_map(|status| &status.teams).filter(|team| team.backpressure);
        teams.flat_map(|team| &team.table_stops).any(|stop| stop.is_stopped() && tables.contains(&stop.table))
    }

    /// Waits until one of these sources is a stopped view. Its team's workers would say so, but it may have none.
    ///
    /// Nor can a team that is dead or stuck say that a view has left it. That error has the statement bound again.
    pub(crate) async fn until_stopped(&self, catalog: &Catalog, sources: &[Source]) -> Error {
        let mut departures = vec![None; sources.len()];
        loop {
            sleep(STOP_CHECK_INTERVAL).await;
            let mut stopped = self.stopped(catalog).views;
            stopped.retain(|view, failure| failure.code != DROPPED && sources.contains(&Source::View(*view)));
            if let Some((_, failure)) = stopped.pop_first() {
                return failure.into();
            }
            let Ok(newest) = self.delivery.catalogs().newest().await else { continue };
            for (source, left) in sources.iter().zip(&mut departures) {
                if has_left(*source, catalog, &newest.catalog) {
                    let (epoch, seen) = *left.get_or_insert((newest.since, Instant::now()));
                    let awaited = (seen.elapsed() > DEPARTURE_WAIT_MAX).then_some(epoch);
                    if self.are_silent(&Route::of(catalog, *source), awaited) {
                        let message = "a view that the query reads has left its pool";
                        return Error::new(Kind::NotFound, "undefined_table", message);
                    }
                }
            }
        }
    }

    /// Whether these teams have no workers, or none of them has computed the `awaited` epoch.
    fn are_silent(&self, route: &Route, awaited: Option<Epoch>) -> bool {
        let serves = |worker: &WorkerStatus| {
            worker.state != WorkerState::Down && route.teams().any(|team| *team.pool() == *worker.pool)
        };
        let cluster = self.uplink.cluster();
        cluster.status().is_some_and(|status| !status.workers.iter().any(serves))
            || route.teams().all(|team| cluster.computed_epoch(&team) < awaited)
    }

    /// Waits until the tables that have just been resumed have caught up. Gives an epoch at which they can be read.
    pub(crate) async fn until_resumed(&self, tables: &BTreeSet<TableId>, epoch: Epoch) -> Result<Epoch> {
        let version = self.delivery.catalogs().newest().await?;
        let mut readable = epoch;
        for &table in tables {
            let Some(name) = version.catalog.tables.get(&table).map(|table| &table.name) else { continue };
            let resumed: CatalogVersion = version.catalog.resumed.get(&table).copied().unwrap_or_default();
            let outcome = self.uplink.until(|cluster| {
                let status = cluster.status()?;
                let mut stops = table_stops(status).filter(|stop| stop.table == table);
                match stops.clone().find(|stop| stop.version >= resumed) {
                    Some(again) => {
                        Some(Err(Error::table_stopped(format!("\"{name}\" was stopped again: {}", again.message))))
                    }
                    None => stops.next().is_none().then_some(Ok(status.sealed_epoch)),
                }
            });
            let still = |_| Error::unavailable(format!("\"{name}\" is still catching up, and goes on doing so"));
            readable = readable.max(timeout(CATCH_UP_WAIT_MAX, outcome).await.map_err(still)??);
        }
        Ok(readable)
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::Relation;
    use freshet_protocol::Generation;
    use freshet_protocol::fork::{Fork, ForkCause};

    use super::*;

    /// A catalog, and the status of its teams `default` and `adhoc`.
    struct Scene {
        catalog: Catalog,
        status: Status,
    }

    impl Scene {
        fn new(sql: &str) -> Scene {
            let mut catalog = Catalog { version: CatalogVersion(1), ..Catalog::default() };
            freshet_sql::define(&mut catalog, &freshet_sql::parse(sql).unwrap()).unwrap();
            freshet_sharing::update_teams(&Catalog::default(), &mut catalog, |_| false, |_| Vec::new(), &[]).unwrap();
            let team = |name: &str| TeamStatus {
                name: TeamId::first(name),
                state: ClusterState::Healthy,
                ..Default::default()
            };
            Scene { catalog, status: Status { teams: ["default", "adhoc"].map(team).into(), ..Status::default() } }
        }

        fn team(&mut self, name: &str) -> &mut TeamStatus {
            self.status.teams.iter_mut().find(|team| team.name.pool() == name).unwrap()
        }

        fn stop(&mut self, team: &str, name: &str, code: &str) {
            let (code, version) = (code.to_owned(), self.catalog.version);
            match self.catalog.find(name).unwrap() {
                Relation::View(view) => self.team(team).view_stops.push(Failure::stopped(view, &code, "")),
                Relation::Table(table) => self.team(team).table_stops.push(StoppedTable {
                    table,
                    code,
                    message: String::new(),
                    generation: Default::default(),
                    version,
                    resumed: None,
                }),
            }
        }

        fn stopped(&self) -> Stopped {
            Stopped::of(&self.status, &self.catalog)
        }

        fn listed(&self) -> Vec<String> {
            self.stopped().list(&self.catalog, |epoch| PublicEpoch(epoch.0)).into_iter().map(|stop| stop.name).collect()
        }

        /// Whether `RESUME` would build the view again, or why it is refused.
        fn resumes(&self, view: &str) -> Result<bool, String> {
            let statements = freshet_sql::parse(&format!("ALTER MATERIALIZED VIEW {view} RESUME")).unwrap();
            let defined =
                freshet_sql::define_request(&mut self.catalog.clone(), &statements, &self.stopped().into_stops());
            defined.map(|defined| defined.has_changed).map_err(|error| error.message)
        }
    }

    const VIEWS: &str = "CREATE TABLE t (n INT) WITH (retention = '1 second');
        CREATE MATERIALIZED VIEW here AS SELECT count(*) FROM t;
        CREATE MATERIALIZED VIEW there WITH (pool = 'adhoc') AS SELECT count(*) FROM t;
        CREATE MATERIALIZED VIEW twice WITH (pool = 'adhoc,default') AS SELECT count(*) FROM t";

    #[test]
    fn a_dropped_table_is_not_listed_by_a_catalog_that_still_has_it() {
        for (code, listed) in [("out_of_memory", &["t", "v"][..]), (DROPPED, &[])] {
            let mut scene = Scene::new("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT n FROM t");
            scene.stop("default", "t", code);
            assert_eq!(scene.listed(), listed);
        }
    }

    #[test]
    fn resume_of_running_view_loses_nothing_as_a_table_is_stopped_only_in_one_team() {
        for (backpressure, listed) in [(true, &["t", "there"][..]), (false, &["there"])] {
            let mut scene = Scene::new(VIEWS);
            scene.team("adhoc").backpressure = backpressure;
            scene.stop("adhoc", "t", "out_of_memory");
            assert_eq!(scene.listed(), listed);
            scene.team("adhoc").table_stops[0].resumed = Some(CatalogVersion(2));
            assert_eq!(scene.listed(), ["there"]);
            assert_eq!((scene.resumes("here"), scene.resumes("there")), (Ok(false), Ok(true)));
            assert!(scene.resumes("twice").unwrap_err().contains("another pool still serves"));
        }
    }

    #[test]
    fn resume_blames_a_running_view_no_more_for_its_copy_in_a_fork() {
        let mut scene = Scene::new(&format!("{VIEWS}; CREATE MATERIALIZED VIEW reader AS SELECT * FROM here"));
        let Some(Relation::View(reader)) = scene.catalog.find("reader") else { unreachable!() };
        let (name, old) = (TeamId::default().fork(Generation(2)), scene.catalog.clone());
        let fork = Some(Fork { views: vec![reader], cause: ForkCause::Cpu });
        let view_stops = old.views.keys().map(|view| Failure::stopped(*view, "pool_too_far_behind", "")).collect();
        scene.status.teams.push(TeamStatus { name, fork, view_stops, ..Default::default() });
        scene.catalog.version = old.version.next();
        assert!(freshet_sharing::adopt_forks(&mut scene.catalog, &scene.status));
        freshet_sharing::update_teams(&old, &mut scene.catalog, |_| false, |_| Vec::new(), &[]).unwrap();
        assert_eq!(scene.listed(), ["reader"]);
        assert_eq!((scene.resumes("here"), scene.resumes("reader")), (Ok(false), Ok(true)));
    }

    #[test]
    fn a_table_that_takes_batches_is_a_problem_and_is_not_listed_as_stopped() {
        let mut scene = Scene::new(VIEWS);
        scene.stop("adhoc", "t", "out_of_memory");
        assert_eq!(scene.listed(), ["there"]);
        assert!(scene.stopped().problems(&scene.catalog)[0].contains("its copy of the table \"t\""));
        assert_eq!(scene.stopped().into_stops().tables.len(), 1, "RESUME must still find it");
        scene.stop("default", "t", "out_of_memory");
        assert_eq!(scene.listed(), ["t", "here", "there", "twice"]);
        assert_eq!(scene.stopped().problems(&scene.catalog), [""; 0]);
    }

    #[test]
    fn a_table_is_listed_as_stopped_once_a_team_can_hold_no_more_of_its_batches() {
        let mut scene = Scene::new(VIEWS);
        scene.stop("adhoc", "t", "out_of_memory");
        let team = scene.team("adhoc");
        team.full_tables.push(team.table_stops[0].table);
        assert_eq!(scene.listed(), ["t", "there"]);
    }

    #[test]
    fn another_team_is_said_to_serve_a_view_only_if_it_does() {
        let mut scene = Scene::new(VIEWS);
        scene.stop("default", "twice", "out_of_memory");
        assert!(scene.stopped().problems(&scene.catalog).concat().contains("another pool still serves"));
        scene.team("adhoc").state = ClusterState::Unavailable;
        assert!(scene.stopped().problems(&scene.catalog).concat().contains("\"adhoc\" is unavailable"));
        scene.stop("adhoc", "t", "out_of_memory");
        let problems = scene.stopped().problems(&scene.catalog);
        assert!(matches!(&problems[..], [only] if only.contains("its copy of the table")), "{problems:?}");
        assert_eq!(scene.listed(), ["there", "twice"]);
        scene.team("adhoc").backpressure = true;
        assert_eq!(scene.stopped().problems(&scene.catalog), [""; 0]);
        assert_eq!(scene.listed(), ["t", "there", "twice"]);
    }

    #[test]
    fn resume_cascade_stops_a_view_everywhere_only_if_some_team_has_stopped_it() {
        let reader = "CREATE MATERIALIZED VIEW reader WITH (pool = 'adhoc') AS SELECT * FROM here";
        for (team, listed) in
            [(None, &[][..]), (Some("default"), &["here", "reader"]), (Some("adhoc"), &["here", "reader"])]
        {
            let mut scene = Scene::new(&format!("{VIEWS}; {reader}"));
            team.inspect(|team| scene.stop(team, "here", "out_of_memory"));
            let statements = freshet_sql::parse("ALTER MATERIALIZED VIEW here RESUME CASCADE").unwrap();
            let stops = scene.stopped().into_stops();
            let defined = freshet_sql::define_request(&mut scene.catalog, &statements, &stops).unwrap();
            assert_eq!(scene.listed(), listed);
            assert_eq!(defined.to_resume.len(), 1, "the reader is resumed with it");
        }
    }

    #[test]
    fn stopped_view_passes_for_served_no_more_where_another_team_only_reads_it() {
        let reader = "CREATE MATERIALIZED VIEW reader WITH (pool = 'adhoc') AS SELECT * FROM here";
        let mut scene = Scene::new(&format!("{VIEWS}; {reader}"));
        scene.stop("default", "here", "out_of_memory");
        assert_eq!(scene.listed(), ["here"]);
        assert_eq!(scene.stopped().problems(&scene.catalog), [""; 0]);
        assert!(scene.resumes("here").unwrap_err().contains("is read by \"reader\""));
        scene.stop("adhoc", "here", "out_of_memory");
        assert_eq!(scene.resumes("here"), Ok(true));
    }
}
