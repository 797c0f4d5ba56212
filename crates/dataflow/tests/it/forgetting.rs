//! Views over a long stream: their state stays flat or grows only by their result, and their answers stay right.

use std::time::Duration;

use freshet_bounds::{Bound, StateBounds};
use freshet_dataflow::local::Local;
use freshet_plan::Value;
use freshet_protocol::Vnode;
use freshet_protocol::engine::Engine;
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation::Insert;
use rand::prelude::*;

use crate::Sql;
use crate::resumption::{resume, stop};

const SECOND: i64 = 1_000_000;
const EVENTS_PER_EPOCH: i64 = 300;
/// With the changes that are kept for subscribers.
const RESULT_ROW_BYTES_MAX: i64 = 100;

/// Each query, after what bounds its state.
const CASES: &str = include_str!("forgetting.sql");

fn cases() -> impl Iterator<Item = (&'static str, &'static str)> {
    CASES.lines().filter(|line| !line.starts_with("--")).filter_map(|line| line.split_once(": "))
}

/// Without watermarks nothing is forgotten, and no row here is late. So both kinds of cluster must give the same answers.
fn with_tables(mut local: Local, has_watermarks: bool) -> Local {
    let watermark = if has_watermarks { ", WATERMARK FOR ts AS ts - INTERVAL '2 seconds'" } else { "" };
    local.define(&format!(
        "CREATE TABLE e (ts TIMESTAMPTZ, id BIGINT, visit BIGINT, k INT, x INT{watermark});
         CREATE TABLE f (ts TIMESTAMPTZ, id BIGINT, visit BIGINT, k INT, x INT{watermark});
         CREATE TABLE d (k INT PRIMARY KEY, a INT);
         CREATE TABLE versioned (k INT PRIMARY KEY, a INT) WITH (history = '20 seconds');
         CREATE TABLE expiring (ts TIMESTAMPTZ, id BIGINT PRIMARY KEY, visit BIGINT, k INT, x INT)
             WITH (ttl_expiration_expression = $$ts + INTERVAL '4 seconds'$$)"
    ));
    local
}

/// One second of events. Ids and visits never come again, and a few rows are duplicates.
fn run_epoch(local: &mut Local, number: i64, events: i64, null_share: f64) {
    let rng = &mut SmallRng::seed_from_u64(number as u64);
    local.pass_time(Duration::from_secs(1));
    let now = local.time().0;
    let is_read = |name: &str| local.catalog().views.values().any(|view| view.sql.contains(name));
    for table in ["e", "f"].into_iter().chain(Some("expiring").filter(|name| is_read(name))) {
        let event = |at| {
            let (ts, visit) =
                (now - rng.random_range(0..2 * SECOND), (number * events + rng.random_range(0..5 * events)) / 4);
            let mut row =
                [ts, number * events + at, visit, rng.random_range(0..5), rng.random_range(0..1000)].map(Value::Int);
            if rng.random_bool(null_share) {
                row[0] = Value::Null;
            }
            row.to_vec()
        };
        let mut rows = Vec::from_iter((0..events).map(event));
        rows.extend_from_within(..2);
        local.write(local.table(table), Insert, &rows);
    }
    ["d", "versioned"].into_iter().for_each(|table| local.insert(table, &[[number % 5, rng.random_range(0..3)]]));
    local.seal();
}

/// What a checkpoint of everything would take.
fn state_bytes(local: &mut Local) -> i64 {
    local.checkpoint();
    local.engines().map(|engine| Vnode::all().map(|vnode| engine.size(vnode) as i64).sum::<i64>()).sum()
}

#[test]
fn state_is_flat_or_grows_only_by_the_result() {
    let mut faults = Vec::new();
    for (bound, query) in cases() {
        let mut local = with_tables(Local::new(1, 0), true);
        local.define(&format!("CREATE MATERIALIZED VIEW v AS {query}"));
        local.settle();
        let view = local.view("v");
        let state = StateBounds::new(local.catalog(), &local.catalog().graph).of(view).unwrap();

        // Sizes are the greatest of a period, since windows close and sweeps come in turn.
        // A keyed table's changes are kept for a minute, for its subscribers.
        let start = if query.contains("expiring") { 60 } else { 0 };
        let [before, _, after] = [0..start + 20, start + 20..start + 40, start + 40..start + 60].map(|epochs| {
            let sizes = epochs.map(|number| {
                run_epoch(&mut local, number, EVENTS_PER_EPOCH, 0.0);
                state_bytes(&mut local)
            });
            sizes.max().unwrap() - RESULT_ROW_BYTES_MAX * local.rows(Source::View(view)).unwrap().len() as i64
        });
        let grows = after - before > 2 * 40 * EVENTS_PER_EPOCH;
        if state.bound.name() != bound || grows != (state.bound == Bound::Nothing) {
            let plan = freshet_sharing::explain(local.catalog(), view, freshet_sql::describe_operator);
            faults.push(format!(
                "{query}
from {before} to {after} bytes
{plan}{state}"
            ));
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

#[test]
fn forgetting_changes_no_answer_through_faults_and_backfills() {
    for seed in [2, 3] {
        let mut reference = with_tables(Local::new(1, seed), false);
        let mut shaken = with_tables(Local::maybe_spilling(3, seed), true);
        for number in 0..36 {
            for local in [&mut reference, &mut shaken] {
                if number == 8 * (seed as i64 - 2) {
                    let views = cases()
                        .enumerate()
                        .map(|(at, (_, query))| format!("CREATE MATERIALIZED VIEW v{at} AS {query};"));
                    local.define(&views.collect::<String>());
                }
                run_epoch(local, number, 12, 0.03);
            }
            shaken.shake();
            if number % 12 == 11 {
                for (at, (_, query)) in cases().enumerate() {
                    let [expected, found] = [&mut reference, &mut shaken].map(|local| {
                        while local.is_building() {
                            local.seal();
                        }
                        local.rows(Source::View(local.view(&format!("v{at}")))).unwrap()
                    });
                    assert_eq!(found, expected, "seed {seed}, epoch {number}: {query}");
                }
            }
        }
    }
}

#[test]
fn a_view_that_has_forgotten_is_resumed_as_if_it_had_never_stopped() {
    const CLOSED: &str = "SELECT window_end, k, count(*) FROM TUMBLE(e, ts, INTERVAL '5 seconds')
                          GROUP BY 1, 2 EMIT ON WINDOW CLOSE";
    for (query, seed) in cases().map(|(_, query)| query).chain([CLOSED]).zip(0..) {
        let [running, resumed] = [false, true].map(|stops| {
            let mut local = with_tables(Local::new(2, seed), true);
            local.define("ALTER TABLE e SET (retention = '1 day'); ALTER TABLE versioned SET (history = '3 seconds')");
            local.define(&format!("CREATE MATERIALIZED VIEW v AS {query}"));
            local.settle();
            for number in 0..24 {
                match number {
                    11 if stops => stop(&mut local, "v"),
                    21 if stops => resume(&mut local, "v"),
                    _ => {}
                }
                run_epoch(&mut local, number, 12, 0.03);
            }
            local.settle();
            local.rows(Source::View(local.view("v"))).unwrap()
        });
        assert_eq!(resumed, running, "{query}");
    }
}

/// The table has enough aggregates for their DISTINCTs to have pages, some of which are split.
#[test]
fn a_distinct_forgets_what_is_in_its_pages() {
    let values = ["id * 1000", "x * 16", "'visit 100000' || visit::TEXT", "'visit 100000' || (id / 400)::TEXT"];
    let calls =
        values.iter().zip(0..).map(|(value, at)| format!(", count(DISTINCT {value}) AS n{at}")).collect::<String>();
    let view = |n| {
        format!(
            "CREATE MATERIALIZED VIEW v{n} AS SELECT date_trunc('second', ts) AS s, x % {n} AS a, k < 9 AS b, k < 8 AS c{calls}
             FROM e GROUP BY 1, 2, 3, 4;"
        )
    };
    let views = [1, 2, 3, 16];
    let [(expected, all_bytes), (found, kept_bytes)] = [false, true].map(|has_watermarks| {
        let mut local = with_tables(Local::new(2, 0), has_watermarks);
        local.define(&views.map(view).concat());
        local.settle();
        (0..40).for_each(|number| run_epoch(&mut local, number, EVENTS_PER_EPOCH, 0.01));
        (views.map(|n| local.rows(Source::View(local.view(&format!("v{n}")))).unwrap()), state_bytes(&mut local))
    });
    assert_eq!(found, expected);
    assert!(4 * kept_bytes < all_bytes, "{kept_bytes} of {all_bytes}");
}
