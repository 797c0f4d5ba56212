use freshet_dataflow::local::Local;
use freshet_protocol::work::Operation;

use crate::Sql;

#[test]
fn the_last_write_to_a_key_wins() {
    for seed in 0..20 {
        let mut local = Local::new(3, seed);
        local.define("CREATE TABLE t (k INT PRIMARY KEY, v INT)");
        local.insert("t", &[[1, 1], [2, 1], [1, 2], [3, 1], [1, 3]]);
        local.send("t", Operation::Delete, &[[2, 0], [3, 0], [4, 0]]);
        local.insert("t", &[[3, 2]]);
        local.seal();
        assert_eq!(local.select("t").unwrap(), [[1, 3], [3, 2]]);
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
