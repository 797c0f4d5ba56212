//! State that can still change is kept, also under joins and where a zone's clocks are changed.

use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_plan::Value;
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation::Delete;
use freshet_scalar::calendar::{DAY, MINUTE};
use freshet_scalar::text::timestamp;

use crate::Sql;

const WATERMARK: &str = ", WATERMARK FOR at AS at - INTERVAL '1 second'";

fn with_view(constraint: &str, zone: &str, query: &str) -> Local {
    let mut local = Local::new(1, 0);
    local.define(&format!(
        "CREATE TABLE a (at TIMESTAMPTZ, n INT{constraint}); CREATE TABLE b (at TIMESTAMPTZ, n INT{constraint});
         CREATE VIEW met AS SELECT a.* FROM a JOIN b ON b.n = a.n AND b.at > a.at;
         CREATE MATERIALIZED VIEW v WITH (timezone = '{zone}') AS {query}"
    ));
    local.settle();
    local
}

fn rows(local: &mut Local) -> Vec<(Vec<Value>, i64)> {
    local.settle();
    local.rows(Source::View(local.view("v"))).unwrap()
}

/// Sends rows in order, each in an epoch of its own. Tables without watermarks forget nothing, and so tell what is right.
fn assert_forgetting_is_harmless(zone: &str, query: &str, start: &str, minutes_apart: i64) {
    let [expected, found] = ["", WATERMARK].map(|watermark| {
        let mut local = with_view(watermark, zone, query);
        for n in 0..30 {
            let at = timestamp(start).unwrap() + n * minutes_apart * MINUTE;
            local.insert("a", &[[at, -n]]);
            local.insert("b", &[[at + MINUTE, -n]]);
            local.settle();
        }
        rows(&mut local)
    });
    assert_eq!(found, expected, "{query}");
}

#[test]
fn hop_over_join_splits_no_window() {
    for query in [
        "SELECT window_start, count(DISTINCT n) FROM HOP(met, at, INTERVAL '1 hour', INTERVAL '3 hours') GROUP BY 1",
        "SELECT t, count(*), min(n) FROM met, generate_series(TIMESTAMPTZ '2025-01-01', at, '4 hours') t GROUP BY 1",
    ] {
        assert_forgetting_is_harmless("UTC", query, "2025-01-01 10:00", 3);
    }
}

#[test]
fn day_that_starts_twice_misses_no_change() {
    let query = "SELECT date_trunc('minute', at), sum(place) FROM (SELECT at,
        rank() OVER (PARTITION BY date_trunc('day', at, 'America/Havana') ORDER BY n) AS place FROM a) r GROUP BY 1";
    assert_forgetting_is_harmless("UTC", query, "2024-11-03 03:30", 10);
}

#[test]
fn day_that_returns_splits_no_group() {
    for day in ["date_trunc('day', at)", "date_trunc('day', at, 'America/Goose_Bay')", "at::date"] {
        let query = format!("SELECT {day}, count(*) FROM a GROUP BY 1");
        assert_forgetting_is_harmless("America/Goose_Bay", &query, "2009-11-01 02:30:30", 10);
    }
    let query = "SELECT at::date AS day, at::timestamp, count(*) FROM a GROUP BY 1, 2";
    assert_forgetting_is_harmless("America/Juneau", query, "1867-10-18 21:00", 60);
}

#[test]
fn local_date_closes_as_soon_as_it_is_over() {
    let mut local =
        with_view(WATERMARK, "America/Chicago", "SELECT count(*) FROM a GROUP BY at::date EMIT ON WINDOW CLOSE");
    for (at, closed) in [("2025-07-01 12:00", 0), ("2025-07-02 05:00:00", 0), ("2025-07-02 05:00:01", 1)] {
        local.insert("a", &[[timestamp(at).unwrap(), 0]]);
        local.seal();
        local.seal();
        assert_eq!(rows(&mut local).len(), closed, "at {at}");
    }
}

#[test]
fn daily_frame_keeps_no_deleted_row() {
    let frames = [
        "RANGE '1 day' PRECEDING",
        "DESC RANGE '1 day' PRECEDING",
        "RANGE BETWEEN CURRENT ROW AND '1 day' FOLLOWING",
        "RANGE BETWEEN UNBOUNDED PRECEDING AND '1 day' FOLLOWING",
        "RANGE BETWEEN '25 hours' PRECEDING AND '1 day' PRECEDING",
    ];
    for (frame, start) in frames.iter().flat_map(|frame| ["2025-03-08 04:00", "2025-11-01 03:00"].map(|it| (frame, it)))
    {
        let query = format!("SELECT at, count(*) OVER (ORDER BY at {frame}) FROM a");
        let [mut at_once, mut singly] = [0; 2].map(|_| with_view(", PRIMARY KEY (at)", "America/New_York", &query));
        let all = Vec::from_iter((0..165).map(|n| [timestamp(start).unwrap() + n * 20 * MINUTE, n]));
        at_once.insert("a", &all);
        for row in &all {
            singly.insert("a", &[*row]);
            singly.seal();
        }
        assert_eq!(rows(&mut singly), rows(&mut at_once), "{frame} from {start}");
        for row in all {
            singly.send("a", Delete, &[row]);
            singly.seal();
        }
        assert_eq!(rows(&mut singly), [], "{frame} from {start}");
    }
}

#[test]
fn subquery_window_is_not_an_hour_off() {
    let query = "SELECT (SELECT count(*) FROM b WHERE b.n = a.n AND b.at - a.at < INTERVAL '7 days') FROM a";
    for (start, minutes, count) in [("2025-03-28", -30, 1), ("2025-10-24", 30, 0)] {
        let (mut local, at) = (with_view("", "Europe/Lisbon", query), timestamp(start).unwrap());
        local.insert("a", &[[at, 1]]);
        local.insert("b", &[[at + 7 * DAY + minutes * MINUTE, 1]]);
        assert_eq!(rows(&mut local), [(vec![Value::Int(count)], 1)]);
    }
}

#[test]
fn unequal_bound_drops_no_whole_pane() {
    let query = "SELECT count(*) FROM a WHERE at >= date_trunc('hour', now()) - INTERVAL '5 hours'
        AND date_trunc('hour', now()) - INTERVAL '1 hour' <> at";
    let mut local = with_view(WATERMARK, "UTC", query);
    local.pass_time(Duration::from_mins(10));
    let hour = local.time().0 / (60 * MINUTE) * 60 * MINUTE;
    local.insert("a", &[-61, -60, -59, -1].map(|minutes| [hour + minutes * MINUTE, 0]));
    assert_eq!(rows(&mut local), [(vec![Value::Int(3)], 1)]);
}
