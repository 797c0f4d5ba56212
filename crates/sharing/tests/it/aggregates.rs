//! Results as PostgreSQL gives them, while rows come and go.

use freshet_dataflow::local::Local;
use freshet_protocol::work::Operation::{Delete, Insert};

use crate::harness::Cluster;

/// Each step upserts rows of `(id, x)`, or after a `-` deletes them, and then expects a result.
fn check(ty: &str, calls: &str, steps: &[(&str, &str)]) {
    let sql =
        format!("CREATE TABLE t (id INT PRIMARY KEY, x {ty}); CREATE MATERIALIZED VIEW v AS SELECT {calls} FROM t");
    let mut cluster = Cluster::new(1, &sql);
    for (rows, expected) in steps {
        match rows.strip_prefix('-') {
            Some(keys) => cluster.write("t", Delete, keys),
            None => cluster.write("t", Insert, rows),
        };
        assert_eq!(cluster.read("v"), *expected, "{calls} after {rows}");
    }
}

#[test]
fn no_input_is_one_row() {
    let calls = "count(*) a, count(x) b, sum(x) c, max(x) d, count(DISTINCT x) e";
    check("INT", calls, &[("-1", "0,0,,,0"), ("1,", "1,0,,,0"), ("2,5; 3,5", "3,2,10,5,1"), ("-1; 2; 3", "0,0,,,0")]);
}

#[test]
fn float_sums_are_exact() {
    let steps = [
        ("1,1e100; 2,1; 3,0.5", "1e+100"),
        ("-1", "1.5"),
        ("4,Infinity", "Infinity"),
        ("5,-Infinity", "NaN"),
        ("4,NaN; 5,0", "NaN"),
        ("-4", "1.5"),
        ("4,1.7e308; 5,1.7e308; 6,-1.7e308", "1.7e+308"),
        ("-6", "numeric_value_out_of_range"),
    ];
    check("FLOAT8", "sum(x)", &steps);
}

#[test]
fn only_the_final_sum_can_overflow() {
    let big = "9".repeat(38);
    let rows = format!("1,{big}; 2,{big}; 3,{big}; 4,-{big}; 5,-{big}");
    check("NUMERIC(38)", "sum(x)", &[(&rows, &big), ("-5", "numeric_value_out_of_range")]);
    check("BIGINT", "sum(x)", &[("1,9223372036854775807; 2,1", "9223372036854775808")]);
}

#[test]
fn averages_and_spreads() {
    let calls = "round(avg(x), 4) a, round(var_samp(x), 4) b, round(stddev_pop(x), 4) c";
    check("NUMERIC(6,2)", calls, &[("1,-1.5", "-1.5000,,0.0000"), ("2,2; 3,0.5", "0.3333,3.0833,1.4337")]);
    check("FLOAT8", "var_pop(x)", &[("1,1e15; 2,1000000000000001", "0.25"), ("3,Infinity", "NaN")]);
    check("INTERVAL", "sum(x) a, avg(x) b", &[("1,1 month; 2,1 day", "1 mon 1 day,15 days 12:00:00")]);
}

#[test]
fn calls_that_keep_their_values() {
    let calls = "min(x) a, max(x) b, string_agg(x, '+' ORDER BY id DESC) c, string_agg(DISTINCT x, '') d";
    check("TEXT", calls, &[("1,b; 2,a; 3,b; 4,", "a,b,b+a+b,ab"), ("-2", "b,b,b+b,b"), ("-1; 3", ",,,")]);
    let calls =
        "percentile_cont(0.5) WITHIN GROUP (ORDER BY x) a, percentile_disc(0.5) WITHIN GROUP (ORDER BY x DESC) b";
    check("FLOAT8", calls, &[("1,1; 2,2; 3,4; 4,8", "3,4"), ("-4", "2,2")]);
    check("BOOL", "bool_and(x) a, bool_or(x) b", &[("1,t; 2,f", "f,t"), ("-1", "f,f"), ("2,t", "t,t")]);
}

#[test]
fn a_filter_guards_its_argument() {
    let calls = "sum(10 / x) FILTER (WHERE x <> 0) a, count(DISTINCT 10 / x) FILTER (WHERE x > 0) b";
    check("INT", calls, &[("1,0", ",0"), ("2,5; 3,4; 4,-1", "-6,1")]);
}

/// A second ranking of the same groups has the first one built again. Its top-N then takes over from the old one, so the
/// two must hold the same rows, even while the view is in error.
#[test]
fn a_ranking_that_is_built_again_while_its_order_fails_is_right_once_it_heals() {
    let queries = [
        "SELECT g, sum(x) AS total FROM t GROUP BY g ORDER BY 1000 / sum(x) DESC LIMIT 10",
        "SELECT * FROM (SELECT g, 1000 / sum(x) AS share FROM t GROUP BY g) shares ORDER BY share DESC LIMIT 10",
        "SELECT * FROM (SELECT g, 1000 / sum(x) AS share FROM t GROUP BY g) shares
         ORDER BY coalesce(share, 0) DESC LIMIT 10",
    ];
    for query in queries {
        let sql =
            format!("CREATE TABLE t (id INT PRIMARY KEY, g INT, x INT); CREATE MATERIALIZED VIEW best AS {query}");
        let mut cluster = Cluster::on(Local::new(1, 0), &sql);
        let rows = |groups: std::ops::Range<i32>, x: fn(i32) -> i32| {
            groups.map(|group| format!("{group},{group},{}", x(group))).collect::<Vec<_>>().join(";")
        };
        cluster.write("t", Insert, &rows(1..100, |group| group));
        let healthy = cluster.read("best");
        cluster.write("t", Insert, &rows(100..112, |_| 0));
        assert_eq!(cluster.read("best"), "division_by_zero");
        cluster.define("CREATE MATERIALIZED VIEW other AS SELECT g, max(x) FROM t GROUP BY g ORDER BY 2, 1 LIMIT 1");
        assert_eq!(cluster.read("other"), "100,0");
        cluster.write("t", Delete, &rows(100..112, |_| 0));
        assert_eq!(cluster.read("best"), healthy, "{query}");
    }
}
