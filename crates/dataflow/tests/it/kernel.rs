//! The kernel against the general operators, with enough facts to fill pages, blocks and long lists of ids.

use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_plan::kernel::Strategy;
use freshet_plan::{Task, Value};
use freshet_protocol::engine::Engine;
use freshet_protocol::results::{Question, Reply, Source};
use freshet_protocol::work::Operation::{Delete, Insert};
use rand::prelude::*;

use crate::Sql;

const TABLES: &str = "
    CREATE TABLE cities (id INT PRIMARY KEY, a INT, b INT);
    CREATE TABLE zones (id INT PRIMARY KEY, city INT, a INT);
    CREATE TABLE orders (id BIGINT PRIMARY KEY, zone INT, a INT);
    CREATE TABLE clock (id INT PRIMARY KEY, at INT, a INT);
    CREATE TABLE pings (o INT, zone INT, at INT, x INT)";

const QUERIES: [&str; 8] = [
    "SELECT o.a, count(*), sum(x) FROM pings p JOIN orders o ON o.id = p.o GROUP BY 1",
    "SELECT z.a, max(o.a) FROM orders o LEFT JOIN zones z ON z.id = o.zone GROUP BY 1",
    "SELECT z.a, sum(x * z.city) FROM pings p JOIN orders o ON o.id = p.o JOIN zones z ON z.id = o.zone GROUP BY 1",
    "SELECT c.a, min(x) FROM pings p LEFT JOIN orders o ON o.id = p.o LEFT JOIN zones z ON z.id = o.zone
     LEFT JOIN cities c ON c.id = z.city WHERE o.a IS DISTINCT FROM 1 GROUP BY 1",
    "SELECT c.b, count(DISTINCT p.o) FROM pings p JOIN zones z ON z.id = p.zone JOIN cities c ON c.id = z.city
     WHERE c.a < 3 AND p.at > (SELECT at FROM clock) - 300 GROUP BY 1",
    "SELECT x, count(*) FROM pings WHERE at >= (SELECT at FROM clock) - 100 AND at < (SELECT at FROM clock) GROUP BY 1",
    "SELECT o.id, c.b FROM orders o JOIN zones z ON z.id = o.zone JOIN cities c ON c.id = z.city WHERE z.a > o.a",
    "SELECT sum(x / z.a) FROM pings p JOIN zones z ON z.id = p.zone WHERE z.id = 1",
];

pub fn with_strategy(mut local: Local, strategy: Strategy) -> Local {
    local.alter(|catalog| Ok::<_, ()>(std::mem::replace(&mut catalog.strategy, strategy))).unwrap();
    local
}

/// Writes to every table. Small keys are the busy ones, and the clock may go back.
fn write_some(local: &mut Local, seed: u64, round: i64) {
    let mut rng = SmallRng::seed_from_u64(seed << 32 | round as u64);
    let key = |rng: &mut SmallRng, keys: f64| (keys * rng.random::<f64>().powi(3)) as i64;
    for (table, keys, parents, edits) in [("cities", 6.0, 4.0, 3), ("zones", 40.0, 7.0, 12), ("orders", 3e3, 44.0, 400)]
    {
        for (operation, edits) in [(Insert, edits), (Delete, rng.random_range(0..edits) / 2)] {
            let row = |_| [key(&mut rng, keys), key(&mut rng, parents), rng.random_range(0..4)];
            let rows: Vec<_> = (0..edits).map(row).collect();
            if !rows.is_empty() {
                local.send(table, operation, &rows);
            }
        }
    }
    let now = 100 * round + rng.random_range(-80..80);
    local.send("clock", if round == 9 { Delete } else { Insert }, &[[0, now, 0]]);
    let ping = |_| [key(&mut rng, 3e3), key(&mut rng, 44.0), now + 50 - key(&mut rng, 900.0), rng.random_range(0..50)];
    local.send("pings", Insert, &Vec::from_iter((0..if round == 1 { 40_000 } else { 500 }).map(ping)));
}

#[test]
fn a_kernel_stays_exact_through_rollbacks_moves_spilling_and_changes_of_its_lookups() {
    for (seed, tested) in (0..).zip([Local::new(1, 0), Local::spilling(3, 1), Local::new(2, 2).strict(16)]) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut both =
            [with_strategy(tested, Strategy::AlwaysKernel), with_strategy(Local::new(1, 0), Strategy::NeverKernel)];
        both.iter_mut().for_each(|local| local.define(TABLES));
        let mut views = Vec::new();
        for round in 0..12 {
            let sql = match QUERIES.get(round) {
                Some(query) => format!("CREATE MATERIALIZED VIEW v{} AS {query}", views.push_mut(round)),
                None => format!("DROP MATERIALIZED VIEW v{}", views.remove(rng.random_range(0..views.len()))),
            };
            for local in &mut both {
                // Dimensions are edited in the very epochs in which the plan changes.
                write_some(local, seed, 2 * round as i64);
                local.define(&sql);
                write_some(local, seed, 2 * round as i64 + 1);
                local.settle();
            }
            let [tested, control] = &mut both;
            match round % 4 {
                0 => tested.checkpoint(),
                3 => tested.rebalance(rng.random_range(1..4)),
                _ => tested.crash(rng.random_range(1..4)),
            }
            assert!(tested.catalog().graph.nodes.values().any(|node| matches!(node.task, Task::Kernel(_))));
            assert_eq!(tested.stopped(), []);
            for name in views.iter().map(|view| format!("v{view}")) {
                let rows = |local: &mut Local| local.rows(Source::View(local.view(&name))).map_err(|it| it.code);
                assert_eq!(rows(tested), rows(control), "{name} in round {round} of seed {seed}");
            }
        }
    }
}

#[test]
fn a_kernel_keeps_nothing_of_facts_that_have_expired_or_were_deleted() {
    keeps_nothing("");
    keeps_nothing("WITH (retention = '2 minutes')");
}

fn keeps_nothing(retention: &str) {
    let mut local = with_strategy(Local::new(2, 0), Strategy::AlwaysKernel);
    local.define(TABLES);
    local.define(&format!("CREATE TABLE visits (o BIGINT, at TIMESTAMPTZ) {retention}"));
    local.define(
        "CREATE MATERIALIZED VIEW recent AS SELECT z.a, count(*) FROM visits v LEFT JOIN orders o ON o.id = v.o
         LEFT JOIN zones z ON z.id = o.zone WHERE v.at > now() - INTERVAL '1 minute' GROUP BY 1;
         CREATE MATERIALIZED VIEW open AS SELECT z.a, count(*) FROM orders o LEFT JOIN zones z ON z.id = o.zone GROUP BY 1",
    );
    local.settle();
    let mut sizes = Vec::new();
    for round in 1..=24 {
        let orders = |round: i64| Vec::from_iter((1000 * round..1000 * (round + 1)).map(|id| [id, id, 0]));
        // A new generation begins without the cache, which would grow until it is full.
        local.crash(2);
        local.send("orders", Insert, &orders(round));
        local.send("orders", Delete, &orders(round - 1));
        let visit = |order: &[i64; 3]| vec![Value::Int(order[0]), Value::Int(local.time().0)];
        local.write(local.table("visits"), Insert, &Vec::from_iter(orders(round).iter().map(visit)));
        local.seal();
        local.pass_time(Duration::from_secs(40));
        local.checkpoint();
        sizes.push(local.engines().map(|engine| engine.meter().bytes).sum::<u64>());
    }
    assert!(sizes[20..].iter().min().unwrap() * 4 < sizes[6..10].iter().max().unwrap() * 5, "{sizes:?}");
}

/// Views come and go while blocks share leases, so paths are added to those and retired from them.
#[test]
fn facts_that_expire_keep_their_copies_for_as_long_as_they_need_them() {
    const VIEWS: [&str; 4] = [
        "o.a, count(*) FROM visits v LEFT JOIN orders o ON o.id = v.o",
        "z.a, sum(v.o) FROM visits v JOIN zones z ON z.id = v.zone",
        "c.a, max(v.o) FROM visits v JOIN orders o ON o.id = v.o JOIN zones z ON z.id = o.zone JOIN cities c ON c.id = z.city",
        "z.city, count(*) FROM visits v LEFT JOIN zones z ON z.id = v.zone",
    ];
    for seed in 0..8 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let tested = if seed == 2 { Local::spilling(2, seed) } else { Local::new(2, seed) };
        let tested = if seed % 2 == 0 { tested } else { tested.in_tiny_steps().strict(16) };
        let mut both =
            [with_strategy(tested, Strategy::AlwaysKernel), with_strategy(Local::new(1, 0), Strategy::NeverKernel)];
        both.iter_mut().for_each(|it| it.define(&format!("{TABLES}; CREATE TABLE visits (o BIGINT, zone INT, at TIMESTAMPTZ)")));
        let mut exist = [false; VIEWS.len()];
        for round in 0..40 {
            let view = if round == 0 { Some(0) } else { rng.random_bool(0.25).then(|| rng.random_range(1..VIEWS.len())) };
            let visits = Vec::from_iter((0..if round < 32 { 200 } else { 0 }).map(|_| {
                let seconds_late = if rng.random_bool(0.9) { 0 } else { rng.random_range(-10..90) };
                [rng.random_range(0..10 * round + 9), rng.random_range(0..round + 2), 1_000_000 * seconds_late]
            }));
            for local in &mut both {
                write_some(local, seed, round + 2);
                let visit = |&[order, zone, late]: &[i64; 3]| [order, zone, local.time().0 - late];
                local.send("visits", Insert, &Vec::from_iter(visits.iter().map(visit)));
                match view {
                    Some(at) if exist[at] => local.define(&format!("DROP MATERIALIZED VIEW v{at}")),
                    Some(at) => local.define(&format!(
                        "CREATE MATERIALIZED VIEW v{at} AS SELECT {} WHERE v.at > now() - INTERVAL '55 seconds' GROUP BY 1",
                        VIEWS[at]
                    )),
                    None => {}
                }
                local.settle();
                local.pass_time(Duration::from_secs(10));
                local.settle();
            }
            view.inspect(|at| exist[*at] ^= true);
            let [tested, control] = &mut both;
            match rng.random_range(0..16) {
                0 => tested.rebalance(rng.random_range(1..4)),
                1 => tested.crash(rng.random_range(1..4)),
                2 => tested.roll_back(),
                3..7 => tested.checkpoint(),
                _ => {}
            }
            for name in (0..VIEWS.len()).filter(|at| exist[*at]).map(|at| format!("v{at}")) {
                assert_eq!(tested.select(&name), control.select(&name), "{name} in round {round} of seed {seed}");
            }
        }

        // No shard follows any row now, so no kernel hears of an edit.
        let (local, is_dimension) = (&mut both[0], |task: &Task| matches!(task, Task::Dimension(_)));
        let mut emitted = |edits: fn(&mut Local)| {
            let rows_out = |local: &mut Local| traffic(local, is_dimension).iter().map(|it| it.1).sum::<u64>();
            let before = rows_out(local);
            edits(local);
            local.settle();
            rows_out(local) - before
        };
        let edit_all = |local: &mut Local| {
            ["orders", "zones"].into_iter().for_each(|it| local.send(it, Insert, &Vec::from_iter((0..400).map(|id| [id, 9, 9]))));
        };
        assert_eq!(emitted(edit_all), 0, "seed {seed}");
    }
}

#[test]
fn only_a_long_epoch_has_all_members_run_the_readers() {
    let mut local = with_strategy(Local::new(8, 0), Strategy::AlwaysKernel);
    local.define(&format!("{TABLES}; CREATE MATERIALIZED VIEW v AS {}", QUERIES[0]));
    local.settle();
    let mut nodes = local.catalog().graph.nodes.iter();
    let reader = *nodes.find(|(_, node)| matches!(node.task, Task::Partials(_))).unwrap().0;
    for (rows, expected) in [(500, 1), (2000, 4), (9000, 8)] {
        local.send("pings", Insert, &Vec::from_iter((0..rows).map(|row| [row, 0, 0, 1])));
        let epoch = local.settle();
        let replies = local.engines().map(|engine| engine.answer(&Question::Profile { epoch }));
        let has_read = |reply: &Reply| matches!(reply, Reply::Profile(nodes) if nodes.iter().any(|it| it.node == reader.0 && it.rows_in > 0));
        assert_eq!(replies.filter(has_read).count(), expected);
    }
}

#[test]
fn expired_facts_keep_only_the_columns_that_views_read() {
    let mut local = with_strategy(Local::new(1, 0), Strategy::AlwaysKernel);
    let view = |name: &str, call: &str| {
        format!(
            "CREATE MATERIALIZED VIEW {name} AS SELECT z.a, {call} FROM calls JOIN zones z ON z.id = zone GROUP BY 1"
        )
    };
    local.define(TABLES);
    local.define("CREATE TABLE calls (zone INT, x INT, note TEXT, card TEXT) WITH (retention = '1 hour')");
    local.define(&format!("{}; {}", view("counted", "count(*)"), view("noted", "sum(length(note))")));
    local.insert("zones", &[[0, 0, 1]]);
    let write = |local: &mut Local| {
        let text = |call: i64| Value::Text(format!("{call:01000}"));
        let call = |call| vec![Value::Int(0), Value::Int(2), text(call), text(-call)];
        local.write(local.table("calls"), Insert, &Vec::from_iter((0..4000).map(call)));
        local.settle();
    };
    let megabytes_after = |local: &mut Local, minutes| {
        for _ in 0..minutes {
            local.pass_time(Duration::from_secs(60));
            local.settle();
        }
        local.checkpoint();
        local.crash(1);
        local.settle();
        local.engines().map(|engine| engine.meter().bytes).sum::<u64>() / 1_000_000
    };
    write(&mut local);
    assert!(megabytes_after(&mut local, 50) >= 8);
    assert!((4..8).contains(&megabytes_after(&mut local, 80)), "no view reads the cards");

    // The next rows expire before the view that covers them has moved to the older store, which must keep its column.
    write(&mut local);
    local.define(&view("summed", "sum(x)"));
    local.settle();
    megabytes_after(&mut local, 130);
    local.define("DROP MATERIALIZED VIEW noted");
    assert_eq!(megabytes_after(&mut local, 130), 0, "no view reads the notes any more");
    assert_eq!(local.catalog().graph.nodes.values().filter(|node| matches!(node.task, Task::Facts(_))).count(), 1);
    local.insert("zones", &[[0, 0, 7]]);
    local.settle();
    assert_eq!(local.select("counted").unwrap(), [[7, 8000]]);
    assert_eq!(local.select("summed").unwrap(), [[7, 8000]]);
}

#[test]
fn a_crash_just_after_a_cancelled_replan_loads_the_older_plans_state() {
    for seed in 0..12 {
        let mut local = with_strategy(Local::new(2, seed), Strategy::AlwaysKernel);
        local.define(&format!("{TABLES}; CREATE MATERIALIZED VIEW v AS {}", QUERIES[0]));
        local.insert("orders", &Vec::from_iter((0..50).map(|id| [id, 0, 1])));
        local.insert("pings", &Vec::from_iter((0..50).map(|id| [id, 0, 0, 2])));
        local.settle();
        local.alter(|catalog| Ok::<_, ()>((catalog.begin_replan(Strategy::NeverKernel),))).unwrap();
        let version = local.catalog().version;
        local.seal();
        local.checkpoint();
        if local.is_building() {
            local.alter(|catalog| Ok::<_, ()>(catalog.cancel_replan(version))).unwrap();
        }
        local.insert("orders", &Vec::from_iter((0..50).map(|id| [id, 0, 3])));
        local.settle();
        local.crash(3);
        assert_eq!(local.select("v").unwrap(), [[3, 50, 100]], "seed {seed}");
    }
}

/// For each member, the rows that a node with such a task gets and gives in the next epoch.
fn traffic(local: &mut Local, is_wanted: fn(&Task) -> bool) -> Vec<(u64, u64)> {
    let epoch = local.settle();
    let node = *local.catalog().graph.nodes.iter().find(|(_, node)| is_wanted(&node.task)).unwrap().0;
    let rows = |reply| match reply {
        Reply::Profile(nodes) => {
            nodes.iter().find(|it| it.node == node.0).map_or((0, 0), |it| (it.rows_in, it.rows_out))
        }
        _ => unreachable!(),
    };
    local.engines().map(|engine| rows(engine.answer(&Question::Profile { epoch }))).collect()
}

#[test]
fn keyed_facts_share_copies_of_dimension_rows_and_their_updates_spread_to_new_members() {
    let mut local = with_strategy(Local::new(1, 0), Strategy::AlwaysKernel);
    local.define(&format!("{TABLES}; CREATE MATERIALIZED VIEW v AS {}", QUERIES[1]));
    local.insert("zones", &Vec::from_iter((0..10).map(|id| [id, 0, 7])));
    local.settle();
    let orders = |a: i64| Vec::from_iter((0..3000).map(|id| [id, id % 10, a]));
    local.send("orders", Insert, &orders(1));
    assert_eq!(traffic(&mut local, |task| matches!(task, Task::Dimension(_)))[0].1, 10);

    local.rebalance(3);
    local.send("orders", Insert, &orders(2)[..2000]);
    local.settle();
    local.send("orders", Insert, &orders(3)[..2000]);
    let joined = traffic(&mut local, |task| matches!(task, Task::Kernel(_)));
    assert!(joined.len() == 3 && joined.iter().all(|(_, rows)| *rows > 800), "{joined:?}");

    local.insert("zones", &[[0, 0, 8]]);
    local.send("orders", Delete, &orders(0)[1..2999]);
    local.settle();
    assert_eq!(local.select("v").unwrap(), [[7, 1], [8, 3]]);
}

#[test]
fn a_ranking_of_countless_groups_is_not_held_to_its_salts() {
    const FIRST: i64 = 1 << 40;
    let mut local = Local::new(100, 0);
    let other = |n| format!("CREATE MATERIALIZED VIEW a{n} AS SELECT x + {n}, count(*) FROM t GROUP BY 1;");
    local.define(&format!(
        "CREATE TABLE t (id BIGINT, x INT); {}
         CREATE MATERIALIZED VIEW v AS SELECT id, count(*), count(DISTINCT x) AS xs FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2",
        (1..30).map(other).collect::<String>()
    ));
    local.insert("t", &Vec::from_iter((0..1000).map(|n| [FIRST + n, 0]).chain([[FIRST + 7, 0], [FIRST + 7, 1]])));
    let ranked = traffic(&mut local, |task| matches!(task, Task::Totals(totals) if !totals.rankings.is_empty()));
    assert!(ranked.iter().filter(|(_, shown)| *shown > 0).count() > 48, "{ranked:?}");
    assert_eq!(local.select("v").unwrap(), [[FIRST, 1, 1], [FIRST + 7, 3, 2]]);
}
