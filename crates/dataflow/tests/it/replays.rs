//! A kernel's replays: that they give the answers of ordinary joins, and that they read only the facts that they must.

use freshet_dataflow::local::Local;
use freshet_plan::kernel::Strategy;
use freshet_plan::{NodeId, Task, Value};
use freshet_protocol::Epoch;
use freshet_protocol::engine::Engine;
use freshet_protocol::results::{Question, Reply, Source};
use freshet_protocol::work::Operation::{Delete, Insert};
use rand::prelude::*;

use crate::Sql;
use crate::kernel::with_strategy;

const TABLES: &str = "
    CREATE TABLE cities (id INT PRIMARY KEY, a INT, b INT);
    CREATE TABLE zones (id INT PRIMARY KEY, city INT, a INT);
    CREATE TABLE riders (id INT PRIMARY KEY, city INT, a INT);
    CREATE TABLE clock (id INT PRIMARY KEY, at INT)";

const JOINS: &str = "pings p LEFT JOIN zones z ON z.id = p.zone LEFT JOIN cities c ON c.id = z.city
    LEFT JOIN riders r ON r.id = p.rider";

const GROUPS: [&str; 8] = ["z.a", "c.a", "r.a", "z.a > 1", "x % 2", "z.a + r.a", "c.b::text || 'x'", "r.id"];
const CONDITIONS: [&str; 9] = [
    "true",
    "z.a < 3",
    "c.b <> 1",
    "r.a IS NOT NULL",
    "x > 2",
    "z.a <= r.a",
    "(z.a = 0 OR x > 4)",
    "p.at > (SELECT at FROM clock) - 300",
    "z.a <> 1 AND 6 / (z.a - 1) > 0",
];
const CALLS: [&str; 21] = [
    "count(*)",
    "count(f)",
    "sum(x)",
    "avg(x * 1000000000000000::bigint)",
    "sum(x * 0.25)",
    "sum(f)",
    "avg(f)",
    "sum(z.a)",
    "sum(x * r.a)",
    "sum(x) FILTER (WHERE c.a = 1)",
    "count(*) FILTER (WHERE r.a > z.a)",
    "sum(CASE WHEN z.a = 2 THEN 1 ELSE 0 END)",
    "min(x)",
    "max(f)",
    "max(r.a)",
    "min(x::text)",
    "count(DISTINCT x)",
    "count(DISTINCT c.a)",
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY p.at)",
    "array_agg(z.a ORDER BY x, z.a)",
    "sum(100 / (x + z.a + 2))",
];

fn random_query(rng: &mut SmallRng) -> String {
    let mut some = |items: &[&str], most, separator| {
        let len = rng.random_range(1..=most);
        Vec::from_iter((0..len).map(|_| *items.choose(rng).unwrap())).join(separator)
    };
    let (groups, calls, conditions) = (some(&GROUPS, 2, ", "), some(&CALLS, 3, ", "), some(&CONDITIONS, 2, " AND "));
    format!("SELECT {groups}, {calls} FROM {JOINS} WHERE {conditions} GROUP BY {groups}")
}

fn write_some(local: &mut Local, seed: u64, round: i64) {
    let mut rng = SmallRng::seed_from_u64(seed << 32 | round as u64);
    for (table, keys) in [("cities", 3), ("zones", 6), ("riders", 8)] {
        for _ in 0..rng.random_range(0..4) {
            let key = rng.random_range(0..keys);
            let second = if table == "cities" || rng.random_bool(0.15) { rng.random_range(0..4) } else { key % 3 };
            local.send(
                table,
                if rng.random_bool(0.1) { Delete } else { Insert },
                &[[key, second, rng.random_range(0..4)]],
            );
        }
    }
    local.insert("clock", &[[0, 30 * round + rng.random_range(-40..40)]]);
    const FLOATS: [f64; 9] = [0.0, -0.0, 1e-9, -3e20, f64::NAN, f64::INFINITY, 0.1, 16777215.5, 1e-300];
    let ping = |_| {
        let unusual = FLOATS[..=seed as usize % FLOATS.len()].choose(&mut rng).filter(|_| rng.random_bool(0.05));
        let float = unusual.copied().unwrap_or_else(|| rng.random_range(-9.0..9.0));
        let ranges = [0..900, 0..7, 0..9, 30 * round - 200..30 * round, -2..9];
        let mut row = Vec::from(ranges.map(|range| Value::Int(rng.random_range(range))));
        row.push(Value::Float(float.to_bits()));
        row.get_mut(rng.random_range(1..20)).into_iter().for_each(|value| *value = Value::Null);
        row
    };
    local.write(local.table("pings"), Insert, &Vec::from_iter((0..60).map(ping)));
    if local.catalog().tables[&local.table("pings")].key.is_some() && rng.random_bool(0.3) {
        let ids = (0..900).step_by(rng.random_range(1..9));
        let key = |id| Vec::from_iter([Value::Int(id)].into_iter().chain(std::iter::repeat_n(Value::Null, 5)));
        local.write(local.table("pings"), Delete, &Vec::from_iter(ids.map(key)));
    }
}

#[test]
fn replays_give_the_answers_of_ordinary_joins() {
    let seeds = std::env::var("FRESHET_REPLAY_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut rng = SmallRng::seed_from_u64(seed);
        let tested = if seed % 5 == 4 { Local::spilling(2, seed) } else { Local::new(2, seed) };
        let tested = if seed % 4 < 2 { tested } else { tested.in_tiny_steps() };
        let mut both =
            [with_strategy(tested, Strategy::AlwaysKernel), with_strategy(Local::new(1, 0), Strategy::NeverKernel)];
        let (queries, key) =
            (Vec::from_iter((0..12).map(|_| random_query(&mut rng))), ["", "PRIMARY KEY"][seed as usize % 2]);
        let create = |(at, query): (usize, &String)| {
            let names = (0..query[..query.find(" FROM ").unwrap()].replace("x, z.a)", "").split(", ").count())
                .map(|it| format!("c{it}"));
            format!("CREATE MATERIALIZED VIEW v{at} ({}) AS {query};", Vec::from_iter(names).join(", "))
        };
        for local in &mut both {
            local.define(&format!(
                "{TABLES}; CREATE TABLE pings (id INT {key}, zone INT, rider INT, at INT, x INT, f FLOAT8)"
            ));
            local.define(&String::from_iter(queries.iter().enumerate().map(create)));
        }
        for round in 0..30 {
            both.iter_mut().for_each(|local| write_some(local, seed, round));
            both.iter_mut().for_each(|local| _ = local.settle());
            let [tested, control] = &mut both;
            match rng.random_range(0..24) {
                0 => tested.rebalance(rng.random_range(1..4)),
                1 => tested.crash(rng.random_range(1..4)),
                2 if tested.checkpoint_after_steps(rng.random_range(1..6)) => tested.crash(rng.random_range(1..4)),
                3..6 => tested.checkpoint(),
                6 | 7 => tested.roll_back(),
                8 | 9 if tested.checkpoint_after_steps(rng.random_range(1..6)) => {
                    tested.engines().for_each(drop);
                    tested.roll_back();
                }
                _ => {}
            }
            let rows = |local: &mut Local, view| {
                local.rows(Source::View(local.view(&format!("v{view}")))).map_err(|it| it.code)
            };
            for (view, query) in queries.iter().enumerate() {
                assert_eq!(rows(tested, view), rows(control, view), "round {round} of seed {seed}: {query}");
            }
        }
    }
}

/// One member fills many shards, so in tiny steps some of them have an edit while others still lack it.
#[test]
fn no_shard_is_joined_to_the_copies_of_one_that_is_ahead() {
    for seed in 0..8 {
        let mut local = with_strategy(Local::new(1, seed).in_tiny_steps().strict(16), Strategy::AlwaysKernel);
        local.define(&format!("{TABLES}; CREATE TABLE pings (zone INT, rider INT)"));
        local.define(&format!(
            "CREATE MATERIALIZED VIEW v AS SELECT z.a, r.a AS b, count(*) FROM {JOINS} GROUP BY 1, 2"
        ));
        for round in 1..=24 {
            for table in ["zones", "riders"] {
                local.insert(table, &Vec::from_iter((0..5).map(|id| [id, 0, round])));
            }
            local.insert("pings", &Vec::from_iter((0..40).map(|ping| [ping % 5, ping / 8])));
            local.settle();
            assert_eq!(local.select("v").unwrap(), [[round, round, 40 * round]], "seed {seed}");
        }
    }
}

/// How many rows the kernels have emitted in this generation.
fn kernel_rows(local: &mut Local) -> u64 {
    rows_out(local, |task| matches!(task, Task::Kernel(_)))
}

pub fn rows_out(local: &mut Local, is_wanted: fn(&Task) -> bool) -> u64 {
    let nodes = local.catalog().graph.nodes.clone();
    let profiles = local.engines().flat_map(|engine| match engine.answer(&Question::Profile { epoch: Epoch(0) }) {
        Reply::Profile(profiles) => profiles,
        other => panic!("{other:?}"),
    });
    let is_wanted = |node| nodes.get(&NodeId(node)).is_some_and(|node| is_wanted(&node.task));
    profiles.filter(|profile| is_wanted(profile.node)).map(|profile| profile.rows_out).sum()
}

#[test]
fn an_edit_replays_its_own_facts_and_only_for_the_versions_that_a_view_wants() {
    for (key, retention) in [("", ""), ("PRIMARY KEY", ""), ("", "WITH (retention = '1 day')")] {
        let mut local = with_strategy(Local::new(2, 0), Strategy::AlwaysKernel);
        local.define(&format!("{TABLES}; CREATE TABLE pings (id INT {key}, zone INT, rider INT, x INT) {retention}"));
        local.define(&format!(
            "CREATE MATERIALIZED VIEW v AS SELECT c.b, sum(p.id) FROM {JOINS} WHERE z.a > 1 GROUP BY 1"
        ));
        local.insert("cities", &[[0, 0, 0], [1, 0, 0]]);
        local.insert("zones", &[[0, 0, 0], [1, 1, 0]]);
        local.settle();
        for ids in [0..45_000, 45_000..49_990, 49_990..50_000] {
            local.insert("pings", &Vec::from_iter(ids.map(|id| [id, i64::from(id % 10 != 0), 0, id % 5])));
            local.settle();
        }
        let edits = [
            ("zones", [0, 0, 1]),
            ("zones", [0, 0, 2]),
            ("zones", [0, 0, 3]),
            ("cities", [0, 1, 0]),
            ("cities", [0, 1, 4]),
        ];
        let costs = edits.map(|(table, row)| {
            let before = kernel_rows(&mut local);
            local.insert(table, &[row]);
            local.settle();
            kernel_rows(&mut local) - before
        });
        assert_eq!(costs, [0, 5000, 0, 0, 10_000], "{key}{retention}");
        assert_eq!(local.select("v").unwrap(), [[4, 10 * 5000 * 4999 / 2]]);
    }
}
