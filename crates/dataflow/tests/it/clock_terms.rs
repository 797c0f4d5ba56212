//! Filters in which `now()` and a row's values are mixed on one side of a comparison.

use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_plan::Value;
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_scalar::calendar::{INFINITY, MINUTE};

use crate::Sql;

const CONDITIONS: [&str; 22] = [
    "at <= now() AND ends > now()",
    "now() BETWEEN at AND ends AND at > now() - INTERVAL '100 minutes'",
    "(at, ends) OVERLAPS (now(), now())",
    "at > now() - INTERVAL '1 hour' OR ends > now()",
    "at <= now() AND (ends IS NULL OR ends > now())",
    "NOT (at <= now() AND ends > now())",
    "(at, at + INTERVAL '1 hour') OVERLAPS (now(), now())",
    "(at, INTERVAL '1 hour') OVERLAPS (now() - INTERVAL '5 minutes', now())",
    "extract(epoch FROM now()) - extract(epoch FROM at) < 3600",
    "extract(epoch FROM at) - extract(epoch FROM now()) >= -3600.5",
    "extract(epoch FROM now()) * 1000 - ms < 3600000",
    "extract(epoch FROM now())::BIGINT - ms / 1000 <= minutes",
    "now() - at < minutes * INTERVAL '1 minute'",
    "at - now() > minutes * INTERVAL '1 minute'",
    "at > now() - minutes * INTERVAL '1 minute'",
    "at <= now() + INTERVAL '1 minute' * minutes",
    "now() - INTERVAL '5 minutes' - at >= make_interval(mins => minutes)",
    "now() - make_interval(mins => minutes) < at",
    "NOT (at > now() - minutes * INTERVAL '1 minute') OR minutes = 7",
    "coalesce(at, now()) > now() - INTERVAL '1 hour'",
    "now() - coalesce(at, now()) > INTERVAL '1 hour'",
    "coalesce(at, now() - INTERVAL '2 hours') > now() - INTERVAL '1 hour'",
];

/// The other view selects the time too, so it is joined to every row and its condition stays as it was written.
#[test]
fn solving_for_the_time_changes_no_answer() {
    for (zone, ty) in [("UTC", "TIMESTAMPTZ"), ("UTC", "TIMESTAMP"), ("Europe/Berlin", "TIMESTAMPTZ")] {
        let mut local = Local::new(2, 0);
        local.define(&format!("CREATE TABLE t (id INT PRIMARY KEY, at {ty}, ms BIGINT, minutes INT, ends {ty})"));
        for (n, condition) in CONDITIONS.iter().enumerate() {
            local.define(&format!(
                "CREATE MATERIALIZED VIEW solved_{n} WITH (timezone = '{zone}') AS SELECT id FROM t WHERE {condition};
                 CREATE MATERIALIZED VIEW plain_{n} WITH (timezone = '{zone}') AS SELECT id, {condition} AS passes, now() FROM t"
            ));
        }
        local.settle();
        let start = local.time().0;
        let row = |id: i64| {
            let at = start + (id * 37 % 240 - 120) * MINUTE;
            let unless = |is_null: bool, value| if is_null { Value::Null } else { Value::Int(value) };
            let minutes = unless(id % 13 == 0, id * 11 % 180 - 60);
            let ends = unless(id % 7 == 0, at + (id * 13 % 150 - 20) * MINUTE);
            vec![Value::Int(id), unless(id % 17 == 0, at), unless(id % 19 == 0, at / 1000), minutes, ends]
        };
        local.write(local.table("t"), Operation::Insert, &Vec::from_iter((0..300).map(row)));
        let mut sizes = vec![Vec::new(); CONDITIONS.len()];
        for _ in 0..8 {
            local.pass_time(Duration::from_secs(17 * 60));
            local.settle();
            for (n, condition) in CONDITIONS.iter().enumerate() {
                let plain = local.rows(Source::View(local.view(&format!("plain_{n}")))).unwrap();
                let passing = plain.iter().filter(|(row, _)| row[1] == Value::Bool(true));
                let expected: Vec<_> = passing.map(|(row, count)| (row[..1].to_vec(), *count)).collect();
                sizes[n].push(expected.len());
                assert_eq!(local.rows(Source::View(local.view(&format!("solved_{n}")))), Ok(expected), "{condition}");
            }
        }
        assert!(sizes.iter().all(|sizes| sizes.iter().any(|size| *size != sizes[0])), "{sizes:?}");
    }
}

#[test]
fn a_window_and_its_halves_may_read_the_time_from_one_row() {
    for time in ["SELECT now() AS t", "SELECT max(at) AS t FROM f WHERE id % 2 = 0"] {
        let mut local = Local::new(2, 0);
        let query = |more| {
            format!(
                "SELECT count(*) FILTER (WHERE ends > t - INTERVAL '30 minutes') AS later, count(*) AS every,
                     count(*) FILTER (WHERE ends <= t - INTERVAL '30 minutes') AS earlier {more}
                 FROM f, ({time}) clock WHERE at > t - INTERVAL '1 hour'"
            )
        };
        // The second view computes with the time, so it is joined to every row.
        local.define(&format!(
            "CREATE TABLE f (id INT PRIMARY KEY, at TIMESTAMPTZ, ends TIMESTAMPTZ); CREATE MATERIALIZED VIEW marked AS {};
             CREATE MATERIALIZED VIEW plain AS {}",
            query(""),
            query(", count(t - at) AS spans")
        ));
        for round in 0..8 {
            let now = local.time().0;
            let row = |id: i64| {
                let at = now - (id * 37 % 90) * MINUTE;
                let ends = if id % 7 == 0 { Value::Null } else { Value::Int(at + id % 20 * MINUTE) };
                vec![Value::Int(id), Value::Int(at), ends]
            };
            local.write(local.table("f"), Operation::Insert, &Vec::from_iter((30 * round..30 * round + 50).map(row)));
            local.pass_time(Duration::from_secs(17 * 60));
            local.settle();
            let expected = local.select("plain").unwrap()[0][..3].to_vec();
            assert!(expected[0] > 0 && expected[2] > 0 && expected[0] + expected[2] < expected[1], "{expected:?}");
            assert_eq!(local.select("marked"), Ok(vec![expected]), "{time}");
        }
    }
}

#[test]
fn a_span_that_reaches_past_the_last_time_is_no_error() {
    let mut local = Local::new(1, 0);
    local.define(
        "CREATE TABLE t (id INT, at TIMESTAMPTZ, days INT);
         CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE now() - at < days * INTERVAL '1 day'",
    );
    let now = local.time().0;
    local.insert("t", &[[1, now, i32::MAX.into()], [2, now, (-i32::MAX).into()], [3, now, 1]]);
    local.settle();
    assert_eq!(local.select("v"), Ok(vec![vec![1], vec![3]]));
}

/// The epoch of an infinite time is an error, and so is the product for the second row.
#[test]
fn a_guard_keeps_a_row_from_a_term_that_fails_for_it() {
    let age = "extract(epoch FROM now()) - extract(epoch FROM at)";
    let conditions = [
        format!("CASE WHEN isfinite(at) THEN {age} < 3600 END"),
        format!("NOT (NOT isfinite(at) OR {age} >= 3600)"),
        format!("at <= now() AND {age} < 3600"),
        "CASE WHEN isfinite(at) THEN extract(epoch FROM at) > extract(epoch FROM now()) - 3600 END".into(),
        "CASE WHEN isfinite(at) THEN extract(epoch FROM coalesce(at, now())) > extract(epoch FROM now()) - 3600 END"
            .into(),
        "CASE WHEN id = 1 THEN extract(epoch FROM now()) * 1000 - seconds * 1000 < 3600000 END".into(),
    ];
    let unguarded = format!("CASE WHEN id > 0 THEN {age} < 3600 END");
    let mut local = Local::new(2, 0);
    local.define("CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ, seconds BIGINT)");
    local.define(&format!("CREATE MATERIALIZED VIEW unguarded AS SELECT id FROM t WHERE {unguarded}"));
    for (n, condition) in conditions.iter().enumerate() {
        local.define(&format!("CREATE MATERIALIZED VIEW v{n} AS SELECT id FROM t WHERE {condition}"));
    }
    let start = local.time().0 - MINUTE;
    local.insert("t", &[[1, start, start / 1_000_000], [2, INFINITY, i64::MAX]]);
    for expected in [vec![vec![1]], vec![]] {
        local.settle();
        for (n, condition) in conditions.iter().enumerate() {
            assert_eq!(local.select(&format!("v{n}")), Ok(expected.clone()), "{condition}");
        }
        assert!(local.select("unguarded").is_err());
        local.pass_time(Duration::from_secs(2 * 3600));
    }
}
