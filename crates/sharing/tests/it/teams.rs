//! When teams are split and merged, and which of them gets a view.

use std::time::Duration;

use freshet_plan::{Catalog, Purpose, Relation};
use freshet_protocol::gateway::{BuildChange, BuildChanges};
use freshet_protocol::kept::{Kept, KeptId, KeptState};
use freshet_protocol::results::Failure;
use freshet_protocol::status::{ClusterState, Status, TeamStatus, WorkerState, WorkerStatus};
use freshet_protocol::{DEFAULT_POOL, Epoch, TeamId, Timestamp, ViewId};
use freshet_sharing::{Organizer, Resumable, TEAMS_FROM_WORKERS, update_teams};

const SCHEMA: &str = "CREATE TABLE shops (id INT PRIMARY KEY, region INT, rent INT, size INT);
    CREATE TABLE orders (id INT PRIMARY KEY, shop INT);
    CREATE TABLE pings (shop INT) WITH (retention = '1 hour');
    CREATE TABLE clicks (shop INT);
    CREATE MATERIALIZED VIEW of_orders AS SELECT region, count(*) FROM shops s JOIN orders ON shop = s.id GROUP BY 1;
    CREATE MATERIALIZED VIEW of_pings AS SELECT region, count(*) FROM pings JOIN shops ON shop = id GROUP BY 1;
    CREATE MATERIALIZED VIEW of_clicks AS SELECT count(*) FROM clicks;
    CREATE MATERIALIZED VIEW of_shops AS SELECT sum(rent) FROM shops";

/// A healthy pool, in which `pings` and `orders` are the busiest tables.
struct Pool {
    catalog: Catalog,
    organizer: Organizer,
    now: Timestamp,
    stops: Vec<(TeamId, ViewId)>,
    /// Those of the first team and of each other.
    loads: [f32; 2],
    threads: u16,
}

impl Pool {
    fn new() -> Pool {
        let organizer = Organizer::new(TEAMS_FROM_WORKERS);
        let mut pool = Pool {
            catalog: Catalog::default(),
            organizer,
            now: Timestamp(0),
            stops: Vec::new(),
            loads: [0.0; 2],
            threads: 1,
        };
        pool.define(SCHEMA);
        pool
    }

    fn divided() -> Pool {
        let mut pool = Pool::new();
        pool.run(20, 5).unwrap();
        pool.end_moves();
        pool
    }

    /// Every team has lent its checkpoint.
    fn change(&mut self, change: impl FnOnce(&mut Catalog)) -> BuildChanges {
        let old = self.catalog.clone();
        let loan = |(team, id): (&TeamId, u64)| {
            let state =
                KeptState { team: team.clone(), epoch: Epoch(9), catalog: Default::default(), built: old.version };
            let kept = Kept { id: KeptId(id), state: Some(state), lent_until: Some(self.now), ..Kept::default() };
            Resumable { kept, catalog: Some(old.clone().into_team(team)) }
        };
        let loans = Vec::from_iter(old.plans.by_team.keys().zip(0..).map(loan));
        self.catalog.version = old.version.next();
        change(&mut self.catalog);
        update_teams(&old, &mut self.catalog, |_| false, |_| Vec::new(), &loans).unwrap().0
    }

    fn define(&mut self, sql: &str) -> BuildChanges {
        self.change(|catalog| _ = freshet_sql::define_or_stage(catalog, &freshet_sql::parse(sql).unwrap()).unwrap())
    }

    fn end_moves(&mut self) {
        self.change(|it| {
            it.pools.replicas.values_mut().for_each(|all| all.retain(|it| it.purpose != Purpose::Leaving))
        });
    }

    /// Runs until the teams change, for at most so long.
    fn run(&mut self, workers: usize, seconds: u64) -> Option<BuildChanges> {
        let status = self.status(workers);
        let regrouping = (0..seconds).find_map(|_| {
            self.now = self.now + Duration::from_secs(1);
            self.organizer.review(self.now, &self.catalog, &status)
        })?;
        Some(self.change(|catalog| assert!(regrouping.apply(catalog))))
    }

    fn status(&self, workers: usize) -> Status {
        let team = |name: &TeamId| {
            let stops =
                self.stops.iter().filter(|(team, _)| team == name).map(|(_, view)| Failure::out_of_memory(*view));
            TeamStatus {
                name: name.clone(),
                state: ClusterState::Healthy,
                view_stops: stops.collect(),
                load: self.loads[usize::from(!name.is_first())],
                strain: self.loads[0],
                ..Default::default()
            }
        };
        let worker = WorkerStatus {
            threads: self.threads,
            pool: DEFAULT_POOL.into(),
            state: WorkerState::Active,
            has_spare_room: true,
            ..Default::default()
        };
        Status {
            teams: self.catalog.plans.by_team.keys().map(team).collect(),
            workers: vec![worker; workers],
            table_rows: self
                .catalog
                .tables
                .keys()
                .copied()
                .zip([3, 8, 12, 1, 2].map(|millions| millions << 20))
                .collect(),
            ..Status::default()
        }
    }

    fn view(&self, name: &str) -> ViewId {
        let Some(Relation::View(view)) = self.catalog.find(name) else { panic!("no view {name}") };
        view
    }

    fn teams_of(&self, view: &str) -> String {
        let replicas = self.catalog.replicas(self.view(view));
        Vec::from_iter(replicas.iter().map(|it| format!("{} {:?}", it.team, it.purpose))).join(", ")
    }

    fn ignored_by(&self, team: TeamId) -> Vec<&str> {
        self.catalog.ignored_by(&team).iter().map(|table| &*self.catalog.tables[table].name).collect()
    }
}

fn replays(changes: &BuildChanges) -> bool {
    changes.by_team.values().any(|change| matches!(change, BuildChange::Start { replay, .. } if !replay.is_empty()))
}

#[test]
fn heavy_tables_get_teams_from_twenty_workers_on_and_nothing_is_backfilled() {
    let mut pool = Pool::new();
    assert_eq!(pool.run(19, 100), None);
    assert_eq!(pool.run(20, 290), None, "one join splits no pool");
    assert_eq!(pool.run(20, 20).unwrap().starting().count(), 0);
    assert_eq!(pool.teams_of("of_pings"), "default Leaving, default/1 Serving");
    pool.end_moves();
    let teams = ["of_pings", "of_orders", "of_clicks", "of_shops"].map(|view| pool.teams_of(view));
    assert_eq!(teams, ["default/1 Serving", "default/2 Serving", "default Serving", "default Serving"]);
    assert_eq!(pool.ignored_by(TeamId::default()), ["pings"]);
    assert_eq!(pool.ignored_by(TeamId::numbered(DEFAULT_POOL, 1)), ["orders", "clicks"]);

    assert_eq!((pool.run(20, 200), pool.run(19, 500), pool.run(9, 5), pool.run(10, 500)), (None, None, None, None));
    assert!(!replays(&pool.run(9, 20).unwrap()));
    pool.end_moves();
    assert_eq!((&*pool.teams_of("of_pings"), pool.catalog.pools.teams.by_id.len()), ("default Serving", 0));
}

#[test]
fn large_workers_get_teams_from_fourteen_on_and_keep_them_down_to_ten() {
    let mut pool = Pool { threads: 6, ..Pool::new() };
    assert_eq!(pool.run(13, 400), None);
    assert!(pool.run(14, 400).is_some());
    pool.end_moves();
    assert_eq!((pool.run(10, 5), &*pool.teams_of("of_pings")), (None, "default/1 Serving"));
    assert!(pool.run(9, 20).is_some());
}

#[test]
fn a_keyed_table_that_becomes_busy_after_a_split_stays_only_in_the_teams_that_use_it() {
    let mut pool = Pool::divided();
    pool.define(
        "CREATE TABLE users (id INT PRIMARY KEY, age INT);
         CREATE MATERIALIZED VIEW ages AS SELECT max(age) FROM pings JOIN users ON shop = id",
    );
    assert_eq!(pool.run(20, 20), None);
    assert_eq!(pool.run(20, 20).unwrap().starting().count(), 0);
    let teams = [TeamId::default(), TeamId::numbered(DEFAULT_POOL, 1), TeamId::numbered(DEFAULT_POOL, 2)];
    assert_eq!(teams.map(|team| pool.ignored_by(team).contains(&"users")), [false, false, true]);
    assert_eq!(pool.run(20, 200), None);
}

#[test]
fn a_new_view_goes_to_the_team_of_its_facts_if_that_has_its_keyed_tables() {
    let mut pool = Pool::divided();
    pool.define(
        "CREATE MATERIALIZED VIEW plain AS SELECT max(rent) FROM pings JOIN shops ON shop = id;
         CREATE MATERIALIZED VIEW stray AS SELECT count(*) FROM pings p JOIN orders ON p.shop = id",
    );
    assert_eq!([pool.teams_of("plain"), pool.teams_of("stray")], ["default/1 Serving", "default Serving"]);
    pool.define("CREATE MATERIALIZED VIEW across AS SELECT sum(count) FROM clicks JOIN of_pings ON shop = region");
    assert_eq!(pool.teams_of("of_pings"), "default Input, default/1 Serving");
}

#[test]
fn a_split_or_a_merge_that_stops_a_view_is_taken_back_for_a_while() {
    let mut pool = Pool::new();
    pool.run(20, 5).unwrap();
    pool.stops.push((TeamId::numbered(DEFAULT_POOL, 1), pool.view("of_pings")));
    assert_eq!(pool.run(20, 1).unwrap().starting().count(), 0);
    pool.end_moves();
    assert_eq!((pool.run(20, 500), &*pool.teams_of("of_pings")), (None, "default Serving"));
    assert!(pool.run(20, 200).is_some());

    let mut pool = Pool::divided();
    pool.run(3, 15).unwrap();
    pool.stops.push((TeamId::default(), pool.view("of_pings")));
    pool.run(3, 1).unwrap();
    pool.end_moves();
    assert_eq!([pool.teams_of("of_pings"), pool.teams_of("of_orders")], ["default/1 Serving", "default Serving"]);
    assert_eq!(pool.run(3, 500), None);
}

#[test]
fn a_view_that_has_moved_is_not_stopped_in_a_catalog_older_than_the_status() {
    let mut pool = Pool::new();
    pool.run(20, 5).unwrap();
    let stopped = |stop| pool.catalog.stopped_in(&TeamStatus { view_stops: vec![stop], ..Default::default() }).len();
    assert_eq!(stopped(Failure::dropped(pool.view("of_pings"))), 0);
    assert_eq!(stopped(Failure::out_of_memory(pool.view("of_pings"))), 1);
    assert_eq!(stopped(Failure::dropped(pool.view("of_shops"))), 0, "it may have moved in two later catalogs");
}

#[test]
fn a_pool_under_load_gets_another_team_only_if_its_first_is_the_heaviest_for_a_while() {
    let seconds_until_split = |loads| {
        let mut pool = Pool::divided();
        let teams = pool.catalog.pools.teams.by_id.len();
        let view = |n| format!("CREATE MATERIALIZED VIEW late_{n} AS SELECT sum(n + {n}) FROM late;");
        pool.define(&format!("CREATE TABLE late (n INT); {}", (0..12).map(view).collect::<String>()));
        pool.loads = loads;
        (1..200).find(|_| pool.run(40, 1).is_some() && pool.catalog.pools.teams.by_id.len() > teams)
    };
    assert_eq!([[0.0, 0.0], [9.0, 1.0], [9.0, 9.1]].map(seconds_until_split), [Some(2), Some(31), None]);
}

#[test]
fn a_table_whose_views_come_last_takes_the_team_of_a_far_lighter_one() {
    let mut pool = Pool::divided();
    for (table, views) in [("early", 4), ("later", 12), ("last", 40)] {
        let view = |n| format!("CREATE MATERIALIZED VIEW {table}_{n} AS SELECT sum(n + {n}) FROM {table};");
        pool.define(&format!("CREATE TABLE {table} (n INT); {}", (0..views).map(view).collect::<String>()));
        for _ in 0..2 {
            pool.run(20, 100);
            pool.end_moves();
        }
        assert_eq!(pool.run(20, 1000), None);
    }
    let teams = ["of_orders", "later_0", "last_0"].map(|view| pool.teams_of(view));
    assert_eq!(teams, ["default Serving", "default/4 Serving", "default/5 Serving"]);
}
