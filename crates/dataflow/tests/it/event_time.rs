//! As-of joins, histories, closed windows and expiry against models of them, through faults and backfills.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_plan::{Op, Task};
use freshet_protocol::work::Operation::{Delete, Insert};
use rand::prelude::*;

use crate::Sql;
use crate::resumption::{resume, stop};

const SECOND: i64 = 1_000_000;

fn sorted(rows: impl IntoIterator<Item = Vec<i64>>) -> Vec<Vec<i64>> {
    let mut rows = Vec::from_iter(rows);
    rows.sort();
    rows
}

/// Seals an epoch, and as many more as any backfill needs, and then has a fault happen.
fn end_epoch(local: &mut Local) {
    local.settle();
    local.shake();
}

fn as_of_operators(local: &Local) -> usize {
    local.catalog().graph.nodes.values().filter(|node| matches!(node.task, Task::Op(Op::AsOf(_)))).count()
}

#[test]
fn an_as_of_join_follows_changes_of_both_sides() {
    type Test = fn(&i64, &i64) -> bool;
    let comparisons: [(&str, Test); 4] = [(">=", i64::ge), (">", i64::gt), ("<=", i64::le), ("<", i64::lt)];
    for seed in 0..4 {
        let (mut local, rng) = (Local::maybe_spilling(3, seed), &mut SmallRng::seed_from_u64(seed));
        local.define(
            "CREATE TABLE l (id INT PRIMARY KEY, k INT, t INT); CREATE TABLE r (id INT PRIMARY KEY, k INT, t INT)",
        );
        let mut tables = [(); 2].map(|()| BTreeMap::<i64, [i64; 3]>::new());
        for epoch in 0..16 {
            for (name, rows) in ["l", "r"].into_iter().zip(&mut tables) {
                for _ in 0..rng.random_range(0..30) {
                    let row = [rng.random_range(0..60), rng.random_range(0..2), rng.random_range(-20..20)];
                    let operation = if rng.random_bool(0.6) { Insert } else { Delete };
                    local.send(name, operation, &[row]);
                    if operation == Insert {
                        rows.insert(row[0], row)
                    } else {
                        rows.remove(&row[0])
                    };
                }
            }
            if epoch == 2 {
                let view = |(at, (comparison, _)): (usize, &(&str, Test))| {
                    format!(
                        "CREATE MATERIALIZED VIEW v{at} AS SELECT l.id, coalesce(r.id, -1) found FROM l ASOF LEFT JOIN r ON l.k = r.k AND l.t {comparison} r.t;"
                    )
                };
                local.define(&comparisons.iter().enumerate().map(view).collect::<String>());
                assert_eq!(as_of_operators(&local), 4);
            }
            end_epoch(&mut local);
            for (at, (_, holds)) in comparisons.iter().enumerate().filter(|_| epoch >= 2) {
                let expected = tables[0].values().map(|[id, key, time]| {
                    let matches = tables[1].values().filter(|row| row[1] == *key && holds(time, &row[2]));
                    vec![*id, matches.min_by_key(|row| (row[2].abs_diff(*time), row[0])).map_or(-1, |row| row[0])]
                });
                assert_eq!(local.select(&format!("v{at}")).unwrap(), sorted(expected), "seed {seed}, epoch {epoch}");
            }
        }
    }
}

#[test]
fn each_fact_keeps_the_version_of_its_own_time() {
    const PRICED: &str = "SELECT p.id, coalesce(r.rate, -1) FROM pings p
                          LEFT JOIN rates FOR SYSTEM_TIME AS OF p.at r ON r.currency = p.currency";
    for seed in 0..4 {
        let (mut local, rng) = (Local::maybe_spilling(3, seed), &mut SmallRng::seed_from_u64(seed));
        local.define(
            "CREATE TABLE rates (currency INT PRIMARY KEY, rate INT);
             CREATE TABLE pings (id INT, currency INT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 minute')",
        );
        local.insert("rates", &[[0, 100], [1, 101]]);
        local.seal();
        local.pass_time(Duration::from_secs(1));
        local
            .define(&format!("ALTER TABLE rates SET (history = '1 hour'); CREATE MATERIALIZED VIEW early AS {PRICED}"));
        // Each currency, with a time and its rate from then on.
        let (mut versions, mut pings) = (vec![[0, local.time().0, 100], [1, local.time().0, 101]], Vec::new());
        let expected = |versions: &[[i64; 3]], pings: &[[i64; 3]]| {
            sorted(pings.iter().map(|[id, currency, at]| {
                vec![*id, versions.iter().rfind(|it| it[0] == *currency && it[1] <= *at).map_or(-1, |it| it[2])]
            }))
        };
        for epoch in 0..25 {
            let now = local.time().0;
            for _ in 0..rng.random_range(0..4) {
                let (currency, rate) = (rng.random_range(0..3), rng.random_range(-300..1000).max(-1));
                local.send("rates", if rate < 0 { Delete } else { Insert }, &[[currency, rate]]);
                versions.push([currency, now, rate]);
            }
            let new = Vec::from_iter((0..8).map(|at| [epoch * 8 + at, at % 3, now + rng.random_range(-5..3) * SECOND]));
            local.insert("pings", &new);
            pings.extend(new);
            end_epoch(&mut local);
            assert_eq!(local.select("early").unwrap(), expected(&versions, &pings), "seed {seed}, epoch {epoch}");
            local.pass_time(Duration::from_secs(rng.random_range(0..3) * 5));
        }
        local.define(&format!("ALTER TABLE rates ADD COLUMN note TEXT; CREATE MATERIALIZED VIEW late AS {PRICED}"));
        end_epoch(&mut local);
        assert_eq!(local.select("late").unwrap(), expected(&versions, &pings), "seed {seed}");
        assert_eq!(as_of_operators(&local), 2);

        // Once versions have left the history, a new view has no match for their facts, and the older views keep theirs.
        local.pass_time(Duration::from_secs(3540));
        end_epoch(&mut local);
        local.define(&format!("CREATE MATERIALIZED VIEW too_late AS {PRICED}"));
        end_epoch(&mut local);
        let [early, too_late] = ["early", "too_late"].map(|view| local.select(view).unwrap());
        assert_eq!(early, expected(&versions, &pings), "seed {seed}");
        assert!(early != too_late && too_late.iter().any(|row| row[1] >= 0));
        assert!(early.iter().zip(&too_late).all(|(right, found)| found == right || found[1] == -1), "seed {seed}");
    }
}

#[test]
fn a_view_that_is_stopped_for_longer_than_the_history_misses_no_version() {
    for options in ["WITH (retention = '1 day')", ""] {
        let mut local = Local::new(2, 0);
        local.define(&format!(
            "CREATE TABLE rates (currency INT PRIMARY KEY, rate INT) WITH (history = '1 hour');
             CREATE TABLE pings (currency INT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 minute') {options};
             CREATE MATERIALIZED VIEW priced AS SELECT coalesce(r.rate, -1) FROM pings p
                 LEFT JOIN rates FOR SYSTEM_TIME AS OF p.at r ON r.currency = p.currency"
        ));
        let mut expected = Vec::new();
        // Each round outlasts the history. A rate of -1 deletes the row.
        for (round, rates) in [[1, 2], [3, 4], [3, 4], [-1, 5], [-1, -1], [-1, 6], [-1, 7]].into_iter().enumerate() {
            match round {
                3 => stop(&mut local, "priced"),
                6 => resume(&mut local, "priced"),
                _ => {}
            }
            for (currency, rate) in (0..).zip(rates) {
                local.send("rates", if rate < 0 { Delete } else { Insert }, &[[currency, rate]]);
                local.insert("pings", &[[currency, local.time().0]]);
                expected.push(vec![rate]);
            }
            local.settle();
            local.pass_time(Duration::from_secs(4000));
        }
        assert_eq!(local.select("priced").unwrap(), sorted(expected), "{options}");
    }
}

#[test]
fn a_window_appears_once_the_watermark_has_passed_its_end() {
    const QUERIES: [(&str, i64); 2] = [
        ("SELECT window_start, count(*) FROM TUMBLE(e, at, INTERVAL '4 seconds') GROUP BY window_start, window_end", 4),
        (
            "SELECT min(window_start), count(*) FROM HOP(e, at, INTERVAL '4 seconds', INTERVAL '8 seconds') GROUP BY window_start",
            8,
        ),
    ];
    for seed in 0..4 {
        let (mut local, rng) = (Local::maybe_spilling(3, seed), &mut SmallRng::seed_from_u64(seed));
        local.define("CREATE TABLE e (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '3 seconds')");
        let (mut times, mut views) = (Vec::new(), Vec::new());
        for epoch in 0..24 {
            for (query, size) in QUERIES.iter().filter(|_| epoch % 15 == 0) {
                views.push((format!("v{epoch}_{size}"), size * SECOND));
                local.define(&format!("CREATE MATERIALIZED VIEW v{epoch}_{size} AS {query} EMIT ON WINDOW CLOSE"));
            }
            let new = [(); 5].map(|()| [(100 + epoch + rng.random_range(0..3)) * SECOND]);
            local.insert("e", &new);
            times.extend(new.as_flattened());
            local.seal();
            end_epoch(&mut local);
            let watermark = times.iter().max().unwrap() - 3 * SECOND;
            for (view, size) in &views {
                let closed = (0..40).map(|slide| slide * 4 * SECOND).filter(|start| start + size <= watermark);
                let count = |start| times.iter().filter(|time| (start..start + size).contains(*time)).count() as i64;
                let expected = closed.map(|start| vec![start, count(start)]).filter(|row| row[1] > 0);
                assert_eq!(local.select(view).unwrap(), sorted(expected), "seed {seed}, epoch {epoch}, {view}");
            }
        }
    }
}

#[test]
fn a_row_goes_in_the_first_epoch_past_its_expiry() {
    for seed in 0..4 {
        let (mut local, rng) = (Local::maybe_spilling(3, seed), &mut SmallRng::seed_from_u64(seed));
        local.define(
            "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ, is_done INT);
             CREATE MATERIALIZED VIEW total AS SELECT count(*), coalesce(sum(id), 0) FROM t",
        );
        let (mut rows, mut lifetime) = (BTreeMap::new(), None);
        for epoch in 0..30 {
            if let Some((_, seconds)) =
                [(4, Some(3)), (12, None), (17, Some(6)), (24, Some(1))].iter().find(|it| it.0 == epoch)
            {
                let time = seconds.map(|it| format!("$$CASE WHEN is_done = 1 THEN at + INTERVAL '{it} seconds' END$$"));
                local.define(&format!(
                    "ALTER TABLE t SET (ttl_expiration_expression = {})",
                    time.unwrap_or("NULL".into())
                ));
                lifetime = seconds.map(|seconds| seconds * SECOND);
            }
            let now = local.time().0;
            for _ in 0..rng.random_range(-10..25) {
                let row =
                    [rng.random_range(0..60), now + rng.random_range(-7..3) * SECOND, rng.random_range(0..4).min(1)];
                let operation = if rng.random_bool(0.9) { Insert } else { Delete };
                local.send("t", operation, &[row]);
                if operation == Insert {
                    rows.insert(row[0], row)
                } else {
                    rows.remove(&row[0])
                };
            }
            rows.retain(|_, [_, at, is_done]| *is_done == 0 || lifetime.is_none_or(|lifetime| *at + lifetime >= now));
            end_epoch(&mut local);
            assert_eq!(
                local.select("t").unwrap(),
                sorted(rows.values().map(|row| row.to_vec())),
                "seed {seed}, epoch {epoch}"
            );
            assert_eq!(local.select("total").unwrap(), [[rows.len() as i64, rows.keys().sum()]]);
            local.pass_time(Duration::from_secs(1));
        }
    }
}
