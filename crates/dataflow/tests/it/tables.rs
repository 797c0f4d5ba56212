use freshet_dataflow::local::Local;
use freshet_protocol::work::Operation;

use crate::Sql;

#[test]
fn the_last_write_to_a_key_wins() {
    for seed in 0..20 {
        let mut local = Local::maybe_spilling(3, seed);
        local.define("CREATE TABLE t (k INT PRIMARY KEY, v INT)");
        local.insert("t", &[[1, 1], [2, 1], [1, 2], [3, 1], [1, 3]]);
        local.send("t", Operation::Delete, &[[2, 0], [3, 0], [4, 0]]);
        local.insert("t", &[[3, 2]]);
        local.seal();
        assert_eq!(local.select("t").unwrap(), [[1, 3], [3, 2]]);
    }
}

#[test]
fn updates_keep_columns_and_a_clear_takes_only_earlier_rows() {
    for seed in 0..20 {
        let mut local = Local::maybe_spilling(3, seed);
        local.define("CREATE TABLE t (k INT PRIMARY KEY, a INT, b INT)");
        local.define("CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(a + b) FROM t");
        local.insert("t", &[[1, 1, 1], [2, 2, 2], [3, 3, 3]]);
        local.settle();
        local.send("t", Operation::Update { kept: 0b100 }, &[[1, 5, 0], [2, 6, 0]]);
        local.send("t", Operation::Update { kept: 0b010 }, &[[2, 0, 7]]);
        local.seal();
        local.shake();
        assert_eq!(local.select("t").unwrap(), [[1, 5, 1], [2, 6, 7], [3, 3, 3]]);
        local.insert("t", &[[4, 4, 4]]);
        local.send("t", Operation::Clear, &[[0, 0, 0]]);
        local.insert("t", &[[3, 3, 3], [5, 5, 5]]);
        local.send("t", Operation::Update { kept: 0b100 }, &[[5, 9, 0]]);
        local.seal();
        local.shake();
        assert_eq!(local.select("t").unwrap(), [[3, 3, 3], [5, 9, 5]]);
        assert_eq!(local.select("total").unwrap(), [[2, 20]]);
    }
}

#[test]
fn rows_behind_the_watermark_are_diverted_also_for_a_later_view() {
    const MINUTE: i64 = 60_000_000;
    let mut local = Local::new(2, 0);
    local.define("CREATE TABLE t (at TIMESTAMP, v INT, WATERMARK FOR at AS at - INTERVAL '1' MINUTE)");
    local.insert("t", &[[5 * MINUTE, 1], [0, 2]]);
    local.seal();
    local.insert("t", &[[4 * MINUTE, 3], [4 * MINUTE - 1, 4]]);
    local.seal();
    local.define(
        "CREATE MATERIALIZED VIEW kept AS SELECT v FROM t; CREATE MATERIALIZED VIEW lost AS SELECT v FROM t_late",
    );
    local.insert("t", &[[0, 5]]);
    local.settle();
    assert_eq!(local.select("kept").unwrap(), [[1], [2], [3]]);
    assert_eq!(local.select("lost").unwrap(), [[4], [5]]);
    assert_eq!(local.select("t_late").unwrap(), [[0, 5], [4 * MINUTE - 1, 4]]);
}

#[test]
fn late_rows_leave_with_the_retention_but_stay_in_the_views() {
    use std::time::Duration;

    use freshet_plan::Value;
    use freshet_protocol::results::Source;

    for seed in 0..10 {
        let mut local = Local::new(3, seed);
        local.define(
            "CREATE TABLE t (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 second') WITH (retention = '10 seconds');
             CREATE MATERIALIZED VIEW tardy AS SELECT count(*) FROM t_late",
        );
        local.settle();
        let late = Source::Late(local.table("t"));
        let mut step = |seconds, rows: &[[i64; 1]]| {
            local.pass_time(Duration::from_secs(seconds));
            if !rows.is_empty() {
                local.insert("t", rows);
            }
            local.seal();
            local.shake();
            local.rows(late).unwrap()
        };
        let copies = |at, count| (vec![Value::Int(at)], count);
        assert_eq!(step(0, &[[100_000_000]]), []);
        assert_eq!(step(0, &[[1], [1], [2]]), [copies(1, 2), copies(2, 1)]);
        assert_eq!(step(9, &[[1]]), [copies(1, 3), copies(2, 1)]);
        assert_eq!(step(2, &[]), [copies(1, 1)]);
        assert_eq!(step(9, &[]), []);
        assert_eq!(local.select("tardy").unwrap(), [[4]]);
    }
}

/// Also `new_retention_drops_late_rows`.
#[test]
fn retention_drops_late_rows_only_at_their_age_whatever_it_was_before() {
    const DAY: std::time::Duration = std::time::Duration::from_secs(24 * 3600);
    for before in ["", "WITH (retention = '30 days')", "WITH (retention = '2 days')"] {
        let mut local = Local::new(2, 0);
        local.define(&format!("CREATE TABLE t (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 second') {before}"));
        for at in [100_000_000, 1] {
            local.insert("t", &[[at]]);
            local.seal();
        }
        local.define("ALTER TABLE t SET (retention = '7 days')");
        for (days, left) in [(0, 1), (6, 1), (2, 0)] {
            local.pass_time(days * DAY);
            local.seal();
            assert_eq!(local.select("t_late").unwrap().len(), left, "{before}");
        }
    }
}

/// Also `truncate_of_bound_stops_view`.
#[test]
fn truncate_stops_its_views_no_more() {
    let joined = "FROM sales LEFT JOIN shops ON shops.id = shop";
    let families = [
        vec![
            format!("SELECT coalesce(rent, 0) {joined} GROUP BY 1"),
            format!("SELECT coalesce(rent, sales.id - 7) {joined}"),
        ],
        vec![format!("SELECT coalesce(rent, 0) {joined} WHERE at > now() - INTERVAL '1 hour' GROUP BY 1")],
        vec!["SELECT 0 FROM sales WHERE at > (SELECT max(at) FROM ticks) - INTERVAL '15 minutes'".to_owned()],
        vec!["SELECT 0 FROM sales WHERE at >= (SELECT at FROM ticks ORDER BY at DESC LIMIT 1)".to_owned()],
    ];
    for (seed, queries) in (0..).zip(families) {
        let mut local = Local::maybe_spilling(2, seed);
        local.define(
            "CREATE TABLE shops (id INT PRIMARY KEY, rent INT); CREATE TABLE ticks (at TIMESTAMPTZ);
             CREATE TABLE sales (id INT PRIMARY KEY, shop INT, at TIMESTAMPTZ)",
        );
        for (n, query) in queries.iter().enumerate() {
            local.define(&format!("CREATE MATERIALIZED VIEW v{n} AS {query}"));
        }
        let now = local.time().0;
        local.insert("shops", &[[1, 9]]);
        local.insert("ticks", &[[now]]);
        local.insert("sales", &[[7, 1, now]]);
        local.settle();
        local.define("TRUNCATE shops, ticks");
        local.swap();
        local.insert("ticks", &[[now]]);
        local.settle();
        for (n, query) in queries.iter().enumerate() {
            assert_eq!(local.select(&format!("v{n}")), Ok(vec![vec![0]]), "{query}");
        }
    }
}

#[test]
fn drop_table_stops_other_views_no_more() {
    for seed in 0..4 {
        let mut local = Local::maybe_spilling(2, seed);
        let by_shop = |n| {
            format!(
                "CREATE MATERIALIZED VIEW v{n} AS SELECT sales.id, rent FROM sales JOIN shops ON shops.id = shop WHERE rent > {n};"
            )
        };
        local.define(&format!(
            "CREATE TABLE shops (id INT PRIMARY KEY, rent INT); CREATE TABLE couriers (id INT PRIMARY KEY, age INT);
             CREATE TABLE sales (id INT, shop INT, courier INT) WITH (retention = '1 second');
             CREATE MATERIALIZED VIEW by_courier AS SELECT sales.id, age FROM sales JOIN couriers ON couriers.id = courier;
             {}",
            (0..3).map(by_shop).collect::<String>()
        ));
        local.insert("shops", &[[1, 9]]);
        local.insert("couriers", &[[1, 30]]);
        local.insert("sales", &[[7, 1, 1]]);
        // With the later seeds the table goes while the views are still being built.
        if seed < 2 {
            local.settle();
        }
        local.seal();
        local.define("DROP MATERIALIZED VIEW by_courier");
        local.define("DROP TABLE couriers");
        local.insert("shops", &[[1, 8]]);
        local.insert("sales", &[[8, 1, 1]]);
        local.settle();
        local.shake();
        assert_eq!(local.select("v0").unwrap(), [[7, 8], [8, 8]]);
    }
}

/// The older view keeps its own join, whether or not a replay leaves the rebuilt one out, and can share it later.
#[test]
fn a_drop_gives_up_the_join_that_was_being_rebuilt_for_an_older_view() {
    let wide = "CREATE MATERIALIZED VIEW wide AS SELECT max(a * b * c * x) FROM f JOIN d USING (k);";
    for seed in 0..16 {
        let mut local = Local::maybe_spilling(2, seed);
        local.define(
            "CREATE TABLE f (k INT, a INT, b INT, c INT); CREATE TABLE d (k INT, x INT); CREATE TABLE u (n INT);
             CREATE MATERIALIZED VIEW narrow AS SELECT max(a * x) FROM f JOIN d USING (k)",
        );
        local.insert("f", &[[1, 1, 2, 3]]);
        local.insert("d", &[[1, 2]]);
        local.insert("u", &[[0]]);
        local.settle();
        local.checkpoint();
        local.define(&format!("{wide} CREATE MATERIALIZED VIEW sound AS SELECT count(*) FROM u"));
        let build = local.catalog().version;
        local.seal();
        let is_given_up = local.is_building();
        local.define("DROP MATERIALIZED VIEW wide");
        local.insert("d", &[[1, 5]]);
        local.settle();
        if is_given_up && seed >= 4 {
            local.stop(freshet_protocol::results::Failure::dropped(freshet_protocol::ViewId::of_given_up(build)));
        }
        assert_eq!([local.select("narrow").unwrap(), local.select("sound").unwrap()], [[[5]], [[1]]]);
        local.define(wide);
        local.insert("d", &[[1, 7]]);
        local.settle();
        assert_eq!([local.select("narrow").unwrap(), local.select("wide").unwrap()], [[[7]], [[42]]]);
    }
}

/// The build makes a join with `bands`, which is to read the older join with `towns`, and to feed a star join.
#[test]
fn a_table_that_is_dropped_during_a_build_leaves_the_other_views_right() {
    for seed in 0..10 {
        let mut local = Local::new(2, seed);
        let joined = "FROM sales JOIN shops ON shops.id = shop";
        local.define(&format!(
            "CREATE TABLE towns (id INT PRIMARY KEY, size INT); CREATE TABLE bands (id INT PRIMARY KEY, low INT, high INT);
             CREATE TABLE shops (id INT PRIMARY KEY, town INT, rent INT); CREATE TABLE clerks (id INT PRIMARY KEY, age INT);
             CREATE TABLE sales (id INT PRIMARY KEY, shop INT, clerk INT);
             CREATE MATERIALIZED VIEW by_town AS SELECT rent, size {joined} LEFT JOIN towns ON towns.id = town"
        ));
        local.insert("towns", &[[1, 100]]);
        local.insert("shops", &[[1, 1, 9]]);
        local.insert("clerks", &[[3, 30]]);
        local.insert("sales", &[[7, 1, 3]]);
        local.settle();
        let by_band = |n| {
            format!(
                "CREATE MATERIALIZED VIEW v{n} AS SELECT rent, coalesce(low, {n}), age {joined}
                 JOIN clerks ON clerks.id = clerk LEFT JOIN bands ON bands.id = rent;"
            )
        };
        local.define(&(0..4).map(by_band).collect::<String>());
        local.define("DROP TABLE towns CASCADE");
        local.settle();
        local.insert("shops", &[[1, 1, 8]]);
        local.seal();
        local.insert("bands", &[[9, 5, 10]]);
        local.seal();
        assert_eq!(local.select("v0").unwrap(), [[8, 0, 30]]);
    }
}
