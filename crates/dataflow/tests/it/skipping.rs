//! A busy fork computes a run of epochs as one. For every task that [`goes_by_arrival`] allows in such a fork, that must give
//! the same rows as the single epochs do.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_plan::kernel::Strategy;
use freshet_plan::{Task, Value};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation::{Delete, Insert};
use freshet_sharing::goes_by_arrival;
use rand::prelude::*;

use crate::Sql;
use crate::kernel::with_strategy;

const TABLES: &str = "
    CREATE TABLE d (k INT PRIMARY KEY, v INT);
    CREATE TABLE e (k INT, v INT, t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '20 seconds');
    CREATE TABLE f (k INT, v INT, t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '20 seconds');";

const QUERIES: [&str; 17] = [
    "SELECT d.v, count(*), max(e.v) FROM e JOIN d USING (k) GROUP BY 1",
    "SELECT d.v, count(DISTINCT e.v) FROM e LEFT JOIN d USING (k) WHERE t > now() - INTERVAL '1 minute' GROUP BY 1",
    "SELECT k, sum(v) AS total FROM e GROUP BY k ORDER BY total, k LIMIT 2",
    "SELECT k, v FROM e ORDER BY v DESC, k LIMIT 3",
    "SELECT k, v FROM d WHERE v > 2 UNION ALL SELECT k + 1, v FROM f UNION ALL VALUES (0, 0)",
    "SELECT k, n FROM d, generate_series(1, v) n",
    "SELECT k, n FROM d, unnest(ARRAY[k, v]) n",
    "SELECT k, t, sum(v) OVER (PARTITION BY k ORDER BY t) FROM e",
    "SELECT e.t, f.v FROM e LEFT JOIN f ON e.k = f.k AND f.t BETWEEN e.t AND e.t + INTERVAL '10 seconds'",
    "SELECT e.t, f.t AS found FROM e ASOF LEFT JOIN f ON e.k = f.k AND e.t >= f.t",
    "SELECT date_trunc('minute', t), k, count(*) FROM e GROUP BY 1, 2",
    "SELECT date_trunc('minute', t), k, count(*) FROM f GROUP BY 1, 2 EMIT ON WINDOW CLOSE",
    "SELECT k, now() FROM d",
    "SELECT sum(10 / v) FROM d",
    "SELECT max(count) FROM v0",
    "SELECT count(*) FROM e_late",
    "SELECT d.k, n.* FROM d, LATERAL (SELECT k AS found, v FROM e ORDER BY ST_Point(k, v) <-> ST_Point(d.k, d.v), k, v LIMIT 2) n",
];

/// Some rows are late, and some epochs have none.
fn write_some(local: &mut Local, seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    local.pass_time(Duration::from_secs(rng.random_range(0..30)));
    for operation in [Insert, Delete, Insert] {
        local.send("d", operation, &[[rng.random_range(0..5), rng.random_range(0..8)]]);
    }
    for table in ["e", "f"] {
        let (len, now) = (rng.random_range(0..3) * 5, local.time().0);
        let row = |_| [0..5, 0..20, now - 40_000_000..now].map(|range| Value::Int(rng.random_range(range))).to_vec();
        local.write(local.table(table), Insert, &Vec::from_iter((0..len).map(row)));
    }
}

fn name_of(task: &Task) -> String {
    let text = if let Task::Op(op) = task { format!("{op:?}") } else { format!("{task:?}") };
    text.chars().take_while(char::is_ascii_alphabetic).collect()
}

#[test]
fn a_run_of_skipped_epochs_equals_its_single_epochs() {
    let mut tested = BTreeSet::new();
    for seed in 0..8 {
        let strategy = if seed < 4 { Strategy::AlwaysKernel } else { Strategy::NeverKernel };
        let mut both = [Local::new(1, 0), Local::maybe_spilling(2, seed)].map(|local| with_strategy(local, strategy));
        let views = QUERIES.iter().enumerate().map(|(n, query)| format!("CREATE MATERIALIZED VIEW v{n} AS {query};"));
        let sql = TABLES.to_owned() + &views.collect::<String>();
        for local in &mut both {
            local.define(&sql);
            local.settle();
        }
        let ([single, skipping], mut rng) = (&mut both, SmallRng::seed_from_u64(seed));
        for run in 0..12 {
            let epochs = rng.random_range(1..7);
            for seed in (0..epochs).map(|_| rng.random()) {
                for local in [&mut *single, &mut *skipping] {
                    write_some(local, seed);
                    local.seal();
                }
            }
            skipping.skip(epochs);
            for (n, query) in QUERIES.iter().enumerate() {
                let source = Source::View(single.view(&format!("v{n}")));
                let [expected, found] = [&mut *single, &mut *skipping].map(|it| it.rows(source).map_err(|it| it.code));
                assert_eq!(found, expected, "seed {seed}, run {run}: {query}");
            }
            if rng.random() {
                skipping.checkpoint();
            }
            skipping.crash(2);
        }
        let catalog = skipping.catalog();
        let tasks = catalog.graph.nodes.values().map(|node| &node.task);
        tested.extend(tasks.filter(|task| !goes_by_arrival(catalog, task)).map(name_of));
    }
    let expected = "AsOf Closed Dimension Facts Join Kernel Nearest Now Partials Select Series Shortlist Sink Table TopN Totals Union Unnest Values Window";
    assert_eq!(Vec::from_iter(tested).join(" "), expected);
}
