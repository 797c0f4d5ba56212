//! Views over a retention that come and go while its rows expire, and what their kernel keeps for them.

use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_plan::Task;
use freshet_plan::kernel::Strategy;
use freshet_protocol::Epoch;
use freshet_protocol::engine::Engine;
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation::{Delete, Insert};
use rand::prelude::*;

use crate::Sql;
use crate::kernel::with_strategy;
use crate::resumption::{resume, stop};

const TABLES: &str = "
    CREATE TABLE zones (id INT PRIMARY KEY, parent INT, a INT);
    CREATE TABLE orders (id INT PRIMARY KEY, zone INT, a INT);
    CREATE TABLE pings (o INT, zone INT, x INT, y INT) WITH (retention = '3 minutes')";

/// The first epoch of each store that forgets what no view covers.
fn first_epochs(local: &Local) -> Vec<Epoch> {
    let first = |task: &Task| if let Task::Facts(facts) = task { facts.retained.as_ref()?.first_epoch } else { None };
    local.catalog().graph.nodes.values().filter_map(|node| first(&node.task)).collect()
}

#[test]
fn a_kernel_keeps_nothing_of_the_facts_that_only_dropped_views_covered() {
    let mut local = with_strategy(Local::new(2, 0), Strategy::AlwaysKernel);
    local.define(TABLES);
    let mut sizes = Vec::new();
    for round in 0..24 {
        local.define(&format!(
            "CREATE MATERIALIZED VIEW v{round} AS SELECT count(*), count(z.a) AS zoned FROM pings p
             LEFT JOIN orders o ON o.id = p.o LEFT JOIN zones z ON z.id = o.zone"
        ));
        local.settle();
        local.define(&format!("DROP MATERIALIZED VIEW IF EXISTS \"v{}\"", round - 2));
        local.insert("pings", &Vec::from_iter((1000 * round..1000 * (round + 1)).map(|order| [order, 0, 0, 0])));
        local.settle();
        local.pass_time(Duration::from_secs(300));
        local.checkpoint();
        local.crash(2);
        local.settle();
        sizes.push(local.engines().map(|engine| engine.meter().bytes).sum::<u64>());
    }
    assert!(sizes[20..].iter().min().unwrap() * 4 < sizes[6..10].iter().max().unwrap() * 5, "{sizes:?}");
    local.insert("orders", &[[21_999, 0, 0], [22_000, 0, 0], [23_000, 0, 0]]);
    local.insert("zones", &[[0, 0, 0]]);
    local.settle();
    assert_eq!(local.select("v22").unwrap(), [[2000, 2]]);
    assert_eq!(local.select("v23").unwrap(), [[1000, 1]]);
}

#[test]
fn resting_kernel_keeps_expired_columns() {
    let mut local = with_strategy(Local::new(1, 0), Strategy::AlwaysKernel);
    local.define(TABLES);
    local.define(
        "CREATE MATERIALIZED VIEW v AS SELECT z.a, max(x * z.id) FROM pings JOIN zones z ON z.id = zone GROUP BY z.a",
    );
    local.settle();
    let mut awaited_after = |pings: &[[i64; 4]], seconds| {
        local.insert("pings", pings);
        local.settle();
        local.pass_time(Duration::from_secs(seconds));
        local.seal();
        local.settle();
        local.engines().find_map(|engine| engine.meter().next_erasure).map(|deadline| deadline.age.as_secs())
    };
    assert_eq!([awaited_after(&[[1, 1, 1, 1]], 200), awaited_after(&[], 120)], [Some(240), None]);
}

#[test]
fn a_resumed_view_shares_a_store_again_but_none_that_has_forgotten_its_facts() {
    resume_one_of_two("late");
    resume_one_of_two("early");
}

fn resume_one_of_two(resumed: &str) {
    let mut local = with_strategy(Local::new(2, 0), Strategy::AlwaysKernel);
    local.define(TABLES);
    for (name, column, value) in [("early", "x", 1), ("late", "y", 10)] {
        local.define(&format!(
            "CREATE MATERIALIZED VIEW {name} AS SELECT z.a, sum({column}) FROM pings JOIN zones z ON z.id = zone GROUP BY 1"
        ));
        local.insert("pings", &[[0, 0, value, value]]);
        local.settle();
        local.pass_time(Duration::from_secs(300));
    }
    // Each new version of the catalog moves what views it can.
    let merge = |local: &mut Local| {
        local.alter(|_| Ok::<_, ()>(())).unwrap();
        local.settle();
    };
    merge(&mut local);
    stop(&mut local, resumed);
    resume(&mut local, resumed);
    local.settle();
    assert!(first_epochs(&local).iter().any(|first| *first > Epoch(0)));
    merge(&mut local);
    assert_eq!(first_epochs(&local), [Epoch(0)], "after {resumed} was resumed");
    local.insert("zones", &[[0, 0, 7]]);
    local.settle();
    assert_eq!(local.select("early").unwrap(), [[7, 11]]);
    assert_eq!(local.select("late").unwrap(), [[7, 10]]);
}

fn random_query(rng: &mut SmallRng) -> String {
    let mut one = |items: &[&'static str]| *items.choose(rng).unwrap();
    format!(
        "SELECT {}, {} FROM pings p LEFT JOIN orders o ON o.id = p.o LEFT JOIN zones z ON z.id = {}
         LEFT JOIN zones up ON up.id = z.parent WHERE {} GROUP BY 1",
        one(&["o.a", "z.a", "up.a"]),
        one(&["count(*)", "sum(x)", "max(y)", "count(DISTINCT p.zone)", "sum(x / (z.a + 1 - z.id))"]),
        one(&["o.zone", "p.zone", "y % 7"]),
        one(&["true", "true", "x > 3", "y > (SELECT sum(a) FROM zones)"]),
    )
}

fn write_some(local: &mut Local, seed: u64, round: i64) {
    let mut rng = SmallRng::seed_from_u64(seed << 32 | round as u64);
    for (table, keys) in [("zones", 0..7), ("orders", 0..3 * round + 9)] {
        for _ in 0..rng.random_range(0..6) {
            let row = [keys.clone(), 0..7, 0..9].map(|range| rng.random_range(range));
            local.send(table, if rng.random_bool(0.1) { Delete } else { Insert }, &[row]);
        }
    }
    let ping = |_| [3 * round - 3..3 * round + 9, 0..7, 0..9, 0..50].map(|range| rng.random_range(range));
    local.insert("pings", &Vec::from_iter((0..30).map(ping)));
}

#[test]
fn forgetting_and_erasing_change_no_answer() {
    let seeds = std::env::var("FRESHET_COVERAGE_SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    let mut trims = 0;
    for seed in 0..seeds {
        let (mut rng, tested) = (SmallRng::seed_from_u64(seed), Local::maybe_spilling(2, seed));
        let tested = if seed % 3 == 0 { tested.in_tiny_steps() } else { tested };
        let mut both =
            [with_strategy(tested, Strategy::AlwaysKernel), with_strategy(Local::new(1, 0), Strategy::NeverKernel)];
        both.iter_mut().for_each(|local| local.define(TABLES));
        let mut views = Vec::new();
        for round in 0..50 {
            let (before, mut statements) = (first_epochs(&both[0]), Vec::new());
            if rng.random_bool(0.5) {
                let (name, query) = views.push_mut((format!("v{round}"), random_query(&mut rng)));
                statements.push(format!("CREATE MATERIALIZED VIEW {name} AS {query}"));
            }
            if views.len() > rng.random_range(1..6) {
                statements.push(format!("DROP MATERIALIZED VIEW {}", views.remove(rng.random_range(0..4) / 3).0));
            }
            let seconds = rng.random_range(0..150);
            for local in &mut both {
                statements.iter().for_each(|statement| local.define(statement));
                write_some(local, seed, round);
                local.seal();
                local.pass_time(Duration::from_secs(seconds));
            }
            trims += usize::from(first_epochs(&both[0]).iter().max() > before.iter().max().or(Some(&Epoch(0))));
            if rng.random_bool(0.3) {
                both[0].shake();
            }
            if rng.random_bool(0.5) {
                both.iter_mut().for_each(|local| _ = local.settle());
                for (name, query) in &views {
                    let rows = |local: &mut Local| local.rows(Source::View(local.view(name))).map_err(|it| it.code);
                    assert_eq!(rows(&mut both[0]), rows(&mut both[1]), "round {round} of seed {seed}: {query}");
                }
            }
        }
    }
    assert!(trims as u64 > 3 * seeds, "only {trims} stores forgot facts");
}
