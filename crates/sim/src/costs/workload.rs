//! What the simulated views cost. The figures are fitted to runs of Courier on 150 workers: see journal 5101.
//!
//! All times are those of a core at full speed, in microseconds.

use std::collections::BTreeMap;

use freshet_plan::{Catalog, Relation};
use freshet_protocol::{TableId, TeamId, ViewId};

/// An epoch has so many stages after that which reads its input, each behind a barrier.
pub const STAGES: usize = 13;
/// What an average event costs while there is no state.
const EVENT_MICROS: f64 = 31.0;
/// By the time that the state is full, an event costs this much more.
const GROWTH: f64 = 0.85;
/// The state is full after so many events for each core of the cluster. From then on as much expires as comes.
pub const EVENTS_PER_CORE_MAX: f64 = 1_300_000.0;
/// What an event adds to the state.
pub const EVENT_BYTES: f64 = 460.0;
/// Every team with a view over a table pays this share of its time and state. The views divide the rest.
const SHARED_AMONG_VIEWS: f64 = 0.3;
/// This share of an event's time is spent by whoever reads it. The owners of vnodes spend the rest.
pub const READING_SHARE: f64 = 0.15;
/// This share comes in bursts, as when an edit is replayed. Each is one vnode's work in one stage.
pub const BURST_SHARE: f64 = 0.33;
/// The smallest burst, without any state and with all of it.
const BURST_MICROS_MIN: [f64; 2] = [200.0, 700.0];
/// So many of a table's vnodes get this share of its bursts.
pub const HOT_VNODES: u64 = 64;
pub const HOT_SHARE: f64 = 0.5;
/// What each epoch with input costs a member for its barriers, and for all views together.
pub const BARRIERS_MICROS: f64 = 3000.0;
const ALL_VIEWS_MICROS: f64 = 20_000.0;
/// For each byte of new state that a checkpoint saves, with the later rewrites of it, and for each byte that is loaded.
pub const SAVE_MICROS_PER_BYTE: f64 = 0.022;
pub const LOAD_MICROS_PER_BYTE: f64 = 0.012;

/// How many times as much a row costs in a team of so many large workers as in one of five. Journal 5500 has the runs.
pub fn widening(members: usize) -> f64 {
    (members as f64 / 5.0).powf(0.35).max(1.0)
}

/// `fullness` is the share that a table has of the state that it will have at most.
pub fn least_burst_micros(fullness: f64) -> f64 {
    let [empty, full] = BURST_MICROS_MIN;
    empty + (full - empty) * fullness
}

/// A table of facts.
pub struct Table {
    pub name: &'static str,
    pub share_of_events: f64,
    share_of_work: f64,
    /// Each stands for about twenty of Courier's.
    views: usize,
}

pub const TABLES: [Table; 7] = [
    Table { name: "pings", share_of_events: 0.38, share_of_work: 0.29, views: 12 },
    Table { name: "app_events", share_of_events: 0.29, share_of_work: 0.26, views: 12 },
    Table { name: "orders", share_of_events: 0.10, share_of_work: 0.17, views: 12 },
    Table { name: "order_items", share_of_events: 0.13, share_of_work: 0.14, views: 8 },
    Table { name: "payments", share_of_events: 0.06, share_of_work: 0.09, views: 6 },
    Table { name: "ratings", share_of_events: 0.02, share_of_work: 0.02, views: 3 },
    Table { name: "tickets", share_of_events: 0.02, share_of_work: 0.03, views: 3 },
];

impl Table {
    /// What one row costs all views together. `fullness` is as in [`least_burst_micros`].
    pub fn row_micros(&self, fullness: f64) -> f64 {
        EVENT_MICROS * self.share_of_work / self.share_of_events * (1.0 + GROWTH * fullness)
    }

    pub fn id_in(&self, catalog: &Catalog) -> Option<TableId> {
        match catalog.find(self.name)? {
            Relation::Table(id) => Some(id),
            Relation::View(_) => None,
        }
    }

    pub fn views_in<'a>(&self, catalog: &'a Catalog) -> impl Iterator<Item = ViewId> + use<'a> {
        let read = self.id_in(catalog).map(Relation::Table);
        catalog.views.iter().filter(move |(_, view)| view.reads.first() == read.as_ref()).map(|(id, _)| *id)
    }
}

/// The statements that make all tables and views. The last table's views are in `last_pool`.
pub fn statements(last_pool: &str) -> String {
    let mut sql = String::new();
    for (position, Table { name, views, .. }) in TABLES.iter().enumerate() {
        let pool = if position + 1 == TABLES.len() { last_pool } else { freshet_protocol::DEFAULT_POOL };
        sql += &format!("CREATE TABLE {name} (k BIGINT) WITH (retention = '10 minutes');");
        for view in 0..*views {
            sql += &format!(
                "CREATE MATERIALIZED VIEW {name}_{view} WITH (pool = '{pool}') AS \
                 SELECT k, count(*) FROM {name} WHERE k > {view} GROUP BY k;"
            );
        }
    }
    sql
}

/// What one team has to do under one catalog.
#[derive(Default)]
pub struct Duties {
    /// For each table that it has views over: its position in [`TABLES`], and the share of its time and state.
    pub tables: BTreeMap<TableId, (usize, f64)>,
    /// What each epoch with input costs each member.
    pub fixed_micros: f64,
}

impl Duties {
    pub fn of(catalog: &Catalog, team: &TeamId) -> Duties {
        let mut duties = Duties { tables: BTreeMap::new(), fixed_micros: BARRIERS_MICROS };
        for (position, table) in TABLES.iter().enumerate() {
            let is_own = |view: &ViewId| catalog.replicas(*view).iter().any(|replica| replica.team == *team);
            let views = table.views_in(catalog).filter(is_own).count() as f64;
            if let Some(id) = table.id_in(catalog).filter(|_| views > 0.0) {
                let share = SHARED_AMONG_VIEWS + (1.0 - SHARED_AMONG_VIEWS) * views / table.views as f64;
                duties.tables.insert(id, (position, share));
                duties.fixed_micros += ALL_VIEWS_MICROS * views / catalog.views.len() as f64;
            }
        }
        duties
    }
}
