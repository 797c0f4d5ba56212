//! A view is in error at exactly the epochs at which its query would fail.

use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_plan::Value;
use freshet_protocol::Epoch;
use freshet_protocol::engine::Engine;
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_rows::Changes;
use freshet_scalar::calendar::EARLIEST_TIMESTAMP;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Sql;

fn with_ratio(seed: u64) -> Local {
    let mut local = Local::maybe_spilling(3, seed);
    local.define(
        "CREATE TABLE t (k INT PRIMARY KEY, v INT);
         CREATE MATERIALIZED VIEW ratio AS SELECT k, 12 / v AS r FROM t;
         CREATE MATERIALIZED VIEW reader AS SELECT count(*) FROM ratio;
         CREATE MATERIALIZED VIEW guarded AS SELECT k, 12 / v FROM t WHERE v <> 0",
    );
    local.settle();
    local
}

#[test]
fn an_error_lasts_as_long_as_its_cause_and_reaches_only_the_readers() {
    for seed in 0..10 {
        let mut local = with_ratio(seed);
        local.insert("t", &[[1, 0], [2, 4]]);
        local.seal();
        local.define("CREATE MATERIALIZED VIEW later AS SELECT r FROM ratio");
        local.define("CREATE MATERIALIZED VIEW twin AS SELECT k, 12 / v AS r FROM t");
        local.settle();
        local.pass_time(Duration::from_secs(600));
        local.seal();
        local.checkpoint();
        local.crash(2);
        for view in ["ratio", "reader", "later", "twin"] {
            assert_eq!(local.select(view).unwrap_err().message, "division by zero, in 12 / v, for 0");
        }
        assert_eq!(local.select("guarded").unwrap(), [[2, 3]]);
        assert_eq!(local.engines().flat_map(|engine| engine.meter().failing).count(), 4);

        local.insert("t", &[[3, 2]]);
        let last_in_error = local.seal();
        local.insert("t", &[[1, 6]]);
        local.seal();
        for view in ["ratio", "twin"] {
            assert_eq!(local.select(view).unwrap(), [[1, 2], [2, 3], [3, 6]]);
        }
        assert_eq!([local.select("reader").unwrap(), local.select("later").unwrap()], [vec![[3]], vec![[2], [3], [6]]]);
        assert!(local.contents(Source::View(local.view("ratio")), last_in_error).is_err());
        assert_eq!(local.engines().flat_map(|engine| engine.meter().failing).count(), 0);
    }
}

#[test]
fn an_error_that_is_gone_when_the_build_ends_fails_nothing() {
    for seed in 0..20 {
        let mut local = with_ratio(seed);
        local.insert("t", &[[1, 5]]);
        local.seal();
        local.define("CREATE MATERIALIZED VIEW late AS SELECT 12 / (v - 5) FROM t");
        local.seal();
        local.insert("t", &[[1, 8]]);
        local.settle();
        assert_eq!(local.select("late").unwrap(), [[4]]);
    }
}

#[test]
fn the_message_names_the_expression_by_the_columns_of_its_tables() {
    let queries = [
        ("SELECT 100 / sum(a - 7) FROM t", "division by zero, in 100 / sum((a - 7)), for 0"),
        ("SELECT sum(a / b) FROM t GROUP BY k", "division by zero, in a / b, for 7 and 0"),
        (
            "SELECT ('n/a' || a)::int FROM t",
            r#"invalid input syntax for type integer: "n/a7", in ('n/a' || a::text)::integer"#,
        ),
        ("SELECT t.k FROM t JOIN u ON t.a = 1 / u.z", "division by zero, in 1 / z, for 0"),
        ("SELECT u.z FROM t LEFT JOIN u ON t.k = u.id AND t.a / u.z > 1", "division by zero, in a / z, for 7 and 0"),
        (
            "SELECT a FROM t ORDER BY ln(b::float8) LIMIT 1",
            "cannot take logarithm of zero, in ln(b::double precision), for 0",
        ),
        ("SELECT k, 1 / sum(b) FROM t GROUP BY k ORDER BY max(a) LIMIT 3", "division by zero, in 1 / sum(b), for 0"),
        ("SELECT n FROM t, generate_series(1, a, b) AS s(n)", "step size cannot equal zero, in generate_series(1, a)"),
    ];
    let mut local = Local::new(2, 0);
    local.define("CREATE TABLE t (k INT PRIMARY KEY, a INT, b INT); CREATE TABLE u (id INT PRIMARY KEY, z INT)");
    for (n, (query, _)) in queries.iter().enumerate() {
        local.define(&format!("CREATE MATERIALIZED VIEW v{n} AS {query}"));
    }
    local.insert("t", &[[1, 7, 0]]);
    local.insert("u", &[[1, 0]]);
    local.settle();
    let messages: Vec<_> = (0..queries.len())
        .map(|n| local.select(&format!("v{n}")).map_or_else(|error| error.message, |rows| format!("{rows:?}")))
        .collect();
    assert_eq!(messages, queries.map(|(_, message)| message));
}

#[test]
fn many_different_bad_values_take_little_state_and_one_that_is_left_is_shown() {
    let mut local = Local::new(2, 0);
    local
        .define("CREATE TABLE t (k INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT sum(('x' || k)::int) FROM t");
    local.settle();
    let home_bytes =
        |local: &mut Local| local.engines().map(|engine| engine.size(freshet_protocol::Vnode(0))).sum::<u64>();
    let rows: Vec<_> = (0..100_000).map(|k| [k]).collect();
    local.insert("t", &rows);
    local.seal();
    assert!(local.select("v").unwrap_err().message.contains("\"x"));
    assert!(home_bytes(&mut local) < 40_000, "{} bytes", home_bytes(&mut local));
    local.send("t", Operation::Delete, &rows[..99_999]);
    local.seal();
    assert!(local.select("v").unwrap_err().message.contains("\"x99999\""));
}

#[test]
fn a_view_heals_when_the_bad_row_leaves_its_window() {
    let recent = "at > now() - INTERVAL '1 hour'";
    let queries = [
        format!("SELECT 12 / v FROM t WHERE {recent}"),
        format!("SELECT sum(12 / v)::int FROM t WHERE {recent}"),
        format!("SELECT max(12 / v) FROM t WHERE {recent} GROUP BY k"),
        format!("SELECT count(*) FROM t WHERE {recent} AND 12 / v > 0"),
        format!("SELECT count(*) FROM t WHERE {recent} GROUP BY 12 / v"),
        format!("SELECT count(*) FILTER (WHERE 12 / v > 0) FROM t WHERE {recent}"),
        format!("SELECT k FROM t WHERE {recent} ORDER BY 12 / v LIMIT 3"),
        format!("SELECT t.k FROM t JOIN u ON u.id = 12 / t.v WHERE {recent}"),
        format!("SELECT t.k FROM t JOIN u ON u.id = t.k WHERE {recent} AND 12 / t.v > 0"),
        format!("SELECT t.k FROM t JOIN u ON u.id = t.k WHERE {recent} AND u.id / t.v >= 0"),
        "SELECT sum(12 / v)::int FROM t WHERE at >= date_trunc('hour', now())".to_owned(),
        "SELECT count(*) FROM t WHERE at >= date_trunc('hour', now()) AND 12 / v > 0".to_owned(),
        "SELECT count(*) FROM t WHERE at > (SELECT max(at) FROM t) - INTERVAL '1 hour' AND 12 / v > 0".to_owned(),
    ];
    let mut wrong = Vec::new();
    for (query, watermark) in queries.iter().flat_map(|query| [(query, ""), (query, ", WATERMARK FOR at AS at")]) {
        let mut local = Local::new(2, 0);
        local.define(&format!(
            "CREATE TABLE t (k INT, v INT, at TIMESTAMPTZ{watermark}); CREATE TABLE u (id INT PRIMARY KEY);
             CREATE MATERIALIZED VIEW v AS {query}"
        ));
        local.insert("u", &[[1], [12]]);
        local.insert("t", &[[1, 0, local.time().0]]);
        local.settle();
        assert!(local.select("v").is_err(), "{query}");
        for _ in 0..3 {
            local.pass_time(Duration::from_secs(3600));
            local.insert("t", &[[1, 1, local.time().0]]);
            local.seal();
        }
        let rows = local.rows(Source::View(local.view("v")));
        if !matches!(rows.as_deref(), Ok([(row, 1)]) if matches!(row[..], [Value::Int(1 | 12)])) {
            wrong.push(format!("{query}{watermark}: {rows:?}"));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

/// The second view makes both share a wider join, and its drop narrows that again.
#[test]
fn a_replan_neither_loses_an_error_nor_keeps_one() {
    for seed in 0..10 {
        let mut local = Local::maybe_spilling(2, seed);
        local.define(
            "CREATE TABLE f (k INT PRIMARY KEY, d INT, v INT, w INT); CREATE TABLE d (d INT PRIMARY KEY, x INT, y INT);
             CREATE MATERIALIZED VIEW v AS SELECT x, sum(12 / v)::int FROM f JOIN d USING (d) WHERE 6 / w > 0 AND y = 1 GROUP BY x",
        );
        local.insert("d", &[[1, 5, 1], [2, 6, 2]]);
        local.insert("f", &[[1, 1, 0, 1], [2, 1, 1, 0], [3, 2, 0, 0], [4, 9, 0, 0]]);
        local.settle();
        let wide = "CREATE MATERIALIZED VIEW wide AS SELECT y, max(k), min(v + w) FROM f JOIN d USING (d) GROUP BY y";
        for (statement, mended) in [(wide, [1, 1, 3, 1]), ("DROP MATERIALIZED VIEW wide", [2, 1, 4, 1])] {
            local.define(statement);
            for _ in 0..8 {
                local.seal();
                local.shake();
                assert!(local.select("v").is_err(), "seed {seed}");
            }
            local.insert("f", &[mended]);
        }
        local.seal();
        assert_eq!(local.select("v").unwrap(), [[5, 7]]);
    }
}

#[test]
fn a_reader_of_a_kernel_fails_alone_names_its_columns_and_heals() {
    let mut local = Local::new(2, 0);
    local.define(
        "CREATE TABLE facts (a INT, u INT, w INT);
         CREATE TABLE u (id INT PRIMARY KEY, y INT); CREATE TABLE w (id INT PRIMARY KEY, x INT, z INT)",
    );
    let view = |n| {
        let joined = "facts JOIN u ON facts.u = u.id JOIN w ON facts.w = w.id";
        format!("CREATE MATERIALIZED VIEW v{n} AS SELECT sum((a + y + x) / (z - {n})) FROM {joined};")
    };
    local.define(&(0..12).map(view).collect::<String>());
    assert!(local.catalog().graph.nodes.values().any(|node| matches!(node.task, freshet_plan::Task::Kernel(_))));
    local.insert("facts", &[[100, 1, 2]]);
    local.insert("u", &[[1, 20]]);
    local.insert("w", &[[2, 0, 3]]);
    local.settle();
    assert_eq!(local.select("v3").unwrap_err().message, "division by zero, in ((a + y) + x) / (z - 3), for 120 and 0");
    assert_eq!(local.select("v2").unwrap(), [[120]]);
    local.insert("w", &[[2, 0, 5]]);
    local.settle();
    assert_eq!(local.select("v3").unwrap(), [[60]]);
    assert!(local.select("v5").is_err());
}

/// Each can fail on a `v` or a `w` that is zero. `$` is a constant in which its neighbours differ from it.
const FAILING_QUERIES: &[&str] = &[
    "SELECT k, 12 / v FROM t WHERE d < $",
    "SELECT k FROM t WHERE 12 / v > 3 AND d < $",
    "SELECT k FROM t WHERE 12 / v > 3 OR d = $",
    "SELECT d, count(*), sum(12 / v), max(12 / v) FROM t WHERE k > $ GROUP BY d",
    "SELECT 12 / v, count(*) FROM t WHERE k > $ GROUP BY 1",
    "SELECT d, 12 / min(v), count(DISTINCT 12 / v) FROM t WHERE k > $ GROUP BY d",
    "SELECT d, sum(k) FROM t WHERE k > $ GROUP BY d ORDER BY 12 / min(v), d LIMIT 2",
    "SELECT k FROM t WHERE k > $ ORDER BY 12 / v, k LIMIT 3",
    "SELECT k, sum(12 / v) OVER (PARTITION BY d ORDER BY k) FROM t WHERE k > $",
    "SELECT k, w FROM t JOIN u ON d = id WHERE 12 / v > 3 AND w < $",
    "SELECT k, w FROM t LEFT JOIN u ON 12 / v = id WHERE k > $",
    "SELECT k, w FROM t JOIN u ON d = id WHERE v / w < $",
    "SELECT w, count(*), sum(12 / v) FROM t JOIN u ON d = id WHERE w < $ GROUP BY w",
    "SELECT 12 / w, count(*), sum(v) FROM t JOIN u ON d = id WHERE v < $ GROUP BY 1",
    "SELECT d, count(*), sum(v / w) FROM t LEFT JOIN u ON d = id WHERE k > $ GROUP BY d",
    "SELECT w, count(*) FROM t JOIN u ON d = id WHERE 12 / w > 3 AND v < $ GROUP BY w",
    "SELECT x, count(*) FROM (SELECT at, 12 / w AS x FROM e JOIN u ON d = id WHERE v < $) s GROUP BY x",
    "SELECT w, count(*), sum(12 / v) FROM e JOIN u ON d = id WHERE w < $ GROUP BY w",
    "SELECT k FROM t WHERE k > $ AND d IN (SELECT 12 / w FROM u)",
    "SELECT k FROM t WHERE k > $ AND NOT EXISTS (SELECT FROM u WHERE id = d AND 12 / w > 3)",
];

/// A gateway adds up a view's changes from whichever of its pools is first, through an error too. Each pool plans the view
/// together with other views, so that must not decide which rows remain while it is in error.
#[test]
fn a_view_in_error_has_the_same_changes_whatever_it_shares_with_other_views() {
    for (seed, query) in (0..).zip(FAILING_QUERIES) {
        let mut pools = [Local::new(1, seed), Local::new(3, seed)];
        let view = |name: &str, query: &str, constant: usize| {
            format!("CREATE MATERIALIZED VIEW {name} AS {};", query.replace('$', &constant.to_string()))
        };
        let alike = (1..6).map(|constant| view(&format!("alike{constant}"), query, constant));
        let others = FAILING_QUERIES.iter().enumerate().map(|(at, other)| view(&format!("other{at}"), other, 2));
        for (pool, neighbours) in pools.iter_mut().zip([String::new(), alike.chain(others).collect()]) {
            pool.define(&format!(
                "CREATE TABLE t (k INT PRIMARY KEY, d INT, v INT); CREATE TABLE u (id INT PRIMARY KEY, w INT);
                 CREATE TABLE e (at INT, d INT, v INT); {neighbours} {}",
                view("watched", query, 3)
            ));
            pool.settle();
        }
        let (mut random, mut was_in_error) = (SmallRng::seed_from_u64(seed), false);
        for _ in 0..12 {
            let facts: [_; 8] = std::array::from_fn(|_| [20, 5, 5].map(|end| random.random_range(0..end)));
            let dimensions: [_; 2] = std::array::from_fn(|_| [5, 4].map(|end| random.random_range(0..end)));
            let [alone, shared] = pools.each_mut().map(|pool| {
                pool.insert("t", &facts);
                pool.insert("e", &facts);
                pool.insert("u", &dimensions);
                let (epoch, view) = (pool.seal(), pool.view("watched"));
                was_in_error |= pool.contents(Source::View(view), epoch).is_err();
                let changes = pool.changes(view, Epoch(epoch.0 - 1), epoch).unwrap();
                changes.into_values().filter(|rows| !rows.is_empty()).collect::<Vec<Changes>>()
            });
            assert!(alone == shared, "{query}");
        }
        assert!(was_in_error, "{query} never failed");
    }
}

#[test]
fn overflow_fails_other_views_no_more() {
    let mut local = Local::new(2, 0);
    let joined = "SELECT f.id FROM f JOIN a ON a.id = f.a JOIN b ON b.id = f.b WHERE";
    let others: String = (1..5).map(|n| format!("CREATE MATERIALIZED VIEW v{n} AS {joined} n > {n};")).collect();
    local.define(&format!(
        "CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b (id INT PRIMARY KEY);
         CREATE TABLE f (id INT PRIMARY KEY, a INT, b INT, n INT, at TIMESTAMP);
         CREATE MATERIALIZED VIEW shifts AS {joined} at - INTERVAL '1 hour' > '2020-01-01'; {others}"
    ));
    local.insert("a", &[[1]]);
    local.insert("b", &[[1]]);
    local.insert("f", &[[1, 1, 1, 0, EARLIEST_TIMESTAMP], [2, 1, 1, 9, 0]]);
    local.settle();
    assert!(local.select("shifts").is_err());
    assert_eq!(local.select("v1").unwrap(), [[2]]);
}

#[test]
fn overflow_in_join_condition_fails_only_the_view_that_wants_the_row() {
    let mut local = Local::new(2, 0);
    let joined = "SELECT count(*) FROM a JOIN b ON b.k = a.k AND b.at >= a.at - INTERVAL '1 hour'";
    local.define(&format!(
        "CREATE TABLE a (k INT, kind INT, at TIMESTAMP); CREATE TABLE b (k INT, at TIMESTAMP);
         CREATE MATERIALIZED VIEW innocent AS {joined} WHERE kind = 1;
         CREATE MATERIALIZED VIEW guilty AS {joined} WHERE kind = 2"
    ));
    assert_eq!(local.catalog().graph.nodes.values().filter(|node| node.task.kind() == "Join").count(), 1);
    local.insert("b", &[[1, 0]]);
    local.insert("a", &[[1, 1, 0], [1, 2, EARLIEST_TIMESTAMP]]);
    local.settle();
    assert_eq!(local.select("innocent").unwrap(), [[1]]);
    assert!(local.select("guilty").is_err());
}

#[test]
fn filter_swallows_error_no_more() {
    let mut local = Local::new(1, 0);
    local.define(
        "CREATE TABLE t (k INT, at TIMESTAMP);
         CREATE MATERIALIZED VIEW v AS SELECT k FROM t WHERE date_trunc('decade', at) < '2000-01-01'",
    );
    local.insert("t", &[[1, EARLIEST_TIMESTAMP], [2, 0]]);
    local.settle();
    assert!(local.select("v").is_err());
}

/// Five more views make `v` look its rows up before it aggregates them, and their drop has it planned as at first.
const FIVE_SHARERS: &str = "
    CREATE MATERIALIZED VIEW o0 AS SELECT g, sum(a) FROM f JOIN d ON d.id = r WHERE a > 0 GROUP BY g;
    CREATE MATERIALIZED VIEW o1 AS SELECT g, sum(a) FROM f JOIN d ON d.id = r WHERE a > -1 GROUP BY g;
    CREATE MATERIALIZED VIEW o2 AS SELECT g, sum(a) FROM f JOIN d ON d.id = r WHERE a > -2 GROUP BY g;
    CREATE MATERIALIZED VIEW o3 AS SELECT g, sum(a) FROM f JOIN d ON d.id = r WHERE a > -3 GROUP BY g;
    CREATE MATERIALIZED VIEW o4 AS SELECT g, sum(a) FROM f JOIN d ON d.id = r WHERE a > -4 GROUP BY g";

fn with_view_of_lookups(column: &str, facts: &[[i64; 2]]) -> Local {
    let mut local = Local::new(2, 0);
    local.define(&format!(
        "CREATE TABLE d (id INT PRIMARY KEY, g INT); CREATE TABLE f (r INT, a INT);
         CREATE MATERIALIZED VIEW v AS SELECT g, {column} FROM f JOIN d ON d.id = r GROUP BY g"
    ));
    local.insert("d", &[[1, 1], [2, 2]]);
    local.insert("f", facts);
    local.settle();
    local
}

#[test]
fn error_lost_by_new_plan_no_more() {
    let counts: Vec<_> = (0..60).map(|n| format!("count(*) FILTER (WHERE a = {n})")).collect();
    let mut local = with_view_of_lookups(&format!("100 / ({} - 1)", counts.join(" + ")), &[[1, 1]]);
    let steps = [
        (FIVE_SHARERS, [2, 1], [1, 1]),
        ("DROP MATERIALIZED VIEW o0, o1, o2, o3, o4; CREATE MATERIALIZED VIEW one AS SELECT 1", [1, 1], [2, 1]),
    ];
    for (statements, first, second) in steps {
        local.define(statements);
        local.settle();
        local.seal();
        assert!(local.select("v").is_err());
        local.insert("f", &[first, second]);
        local.seal();
    }
    assert_eq!(local.select("v").unwrap(), [[1, 50], [2, 100]]);
}

#[test]
fn error_shows_stale_value_no_more() {
    let mut local = with_view_of_lookups("(repeat('x', min(a)) || g)::int", &[[1, 1], [2, 1]]);
    let mended = if local.select("v").unwrap_err().message.contains("\"x1\"") { 1 } else { 2 };
    local.define(FIVE_SHARERS);
    local.settle();
    local.insert("f", &[[mended, 0]]);
    local.seal();
    let message = local.select("v").unwrap_err().message;
    assert!(message.contains(&format!("\"x{}\"", 3 - mended)), "{message}");
}
