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
