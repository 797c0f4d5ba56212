//! Tables and views that are changed while they are in use. Every step is followed by a checkpoint, a move or a crash.

use freshet_dataflow::local::Local;
use freshet_plan::Value;
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;

use crate::Sql;

const SEEDS: u64 = 20;

fn seal_and_shake(local: &mut Local) {
    local.seal();
    local.shake();
}

/// The distinct rows, with -1 for NULL.
fn with_nulls(local: &mut Local, source: Source) -> Vec<Vec<i64>> {
    let number = |value: &Value| if let Value::Int(int) = value { *int } else { -1 };
    local.rows(source).unwrap().iter().map(|(row, _)| row.iter().map(number).collect()).collect()
}

#[test]
fn an_added_column_is_null_in_earlier_rows_and_changes_no_view() {
    for (seed, retention) in (0..SEEDS).zip(["", "WITH (retention = '1 day')"].iter().cycle()) {
        let mut local = Local::new(2, seed);
        local.define(&format!(
            "CREATE TABLE e (k INT, v INT) {retention}; CREATE TABLE d (k INT PRIMARY KEY, g INT);
             CREATE MATERIALIZED VIEW all_e AS SELECT * FROM e;
             CREATE MATERIALIZED VIEW all_d AS SELECT * FROM d;
             CREATE VIEW both_of AS SELECT * FROM e NATURAL JOIN d;
             CREATE MATERIALIZED VIEW sums AS SELECT g, sum(v)::int FROM both_of GROUP BY g"
        ));
        local.insert("e", &[[1, 10], [2, 20]]);
        local.insert("d", &[[1, 7], [2, 8], [3, 9]]);
        local.settle();
        // This one is still being built when the columns come.
        local.define("CREATE MATERIALIZED VIEW building AS SELECT * FROM d WHERE k > 0 UNION ALL SELECT * FROM e");
        local.define("ALTER TABLE e ADD COLUMN x INT; ALTER TABLE d ADD x INT");
        seal_and_shake(&mut local);
        local.insert("e", &[[1, 1, 5]]);
        local.insert("d", &[[2, 7, 6]]);
        seal_and_shake(&mut local);
        local.define(
            "CREATE MATERIALIZED VIEW new AS SELECT e.k, e.x AS a, d.x AS b FROM e JOIN d USING (k);
             CREATE MATERIALIZED VIEW through_old AS SELECT * FROM both_of",
        );
        seal_and_shake(&mut local);
        local.send("d", Operation::Delete, &[[3, 0, 0]]);
        local.settle();

        assert_eq!(local.select("all_e").unwrap(), [[1, 1], [1, 10], [2, 20]]);
        assert_eq!(local.select("all_d").unwrap(), [[1, 7], [2, 7]]);
        assert_eq!(local.select("sums").unwrap(), [[7, 31]]);
        assert_eq!(local.select("building").unwrap(), [[1, 1], [1, 7], [1, 10], [2, 7], [2, 20]]);
        assert_eq!(local.select("through_old").unwrap(), [[1, 1, 7], [1, 10, 7], [2, 20, 7]]);
        let (new, d) = (Source::View(local.view("new")), Source::Table(local.table("d")));
        assert_eq!(with_nulls(&mut local, new), [[1, 5, -1], [1, -1, -1], [2, -1, 6]]);
        assert_eq!(with_nulls(&mut local, d), [[1, 7, -1], [2, 7, 6]]);
    }
}

#[test]
fn views_from_before_and_after_an_added_column_share_their_state() {
    let mut local = Local::new(1, 0);
    let query = "AS SELECT g, sum(v) FROM e JOIN d USING (k) GROUP BY g";
    local.define(&format!(
        "CREATE TABLE e (k INT, v INT); CREATE TABLE d (k INT PRIMARY KEY, g INT); CREATE MATERIALIZED VIEW a {query}"
    ));
    local.settle();
    let joins = |local: &Local| {
        let nodes = local.catalog().graph.nodes.iter();
        nodes.filter(|(_, node)| node.inputs.len() > 1).map(|(id, _)| *id).collect::<Vec<_>>()
    };
    let before = joins(&local);
    local.define(&format!("ALTER TABLE e ADD x INT; ALTER TABLE d ADD y INT; CREATE MATERIALIZED VIEW b {query}"));
    assert_eq!(joins(&local), before);
}

#[test]
fn a_column_that_is_dropped_and_added_again_is_null_in_earlier_rows() {
    for (seed, key) in (0..SEEDS).zip(["", "PRIMARY KEY"].iter().cycle()) {
        let mut local = Local::new(2, seed);
        local.define(&format!(
            "CREATE TABLE t (k INT {key}, a INT, b INT); CREATE MATERIALIZED VIEW old AS SELECT k, b FROM t"
        ));
        local.insert("t", &[[1, 2, 3]]);
        local.settle();
        local.define("ALTER TABLE t DROP COLUMN a");
        seal_and_shake(&mut local);
        local.define("ALTER TABLE t ADD COLUMN a INT; CREATE MATERIALIZED VIEW new AS SELECT * FROM t");
        local.insert("t", &[[4, 0, 5, 6]]);
        seal_and_shake(&mut local);
        local.settle();
        let new = Source::View(local.view("new"));
        assert_eq!(with_nulls(&mut local, new), [[1, 3, -1], [4, 5, 6]]);
        assert_eq!(local.select("old").unwrap(), [[1, 3], [4, 5]]);
    }
}

#[test]
fn a_replaced_view_and_its_readers_are_old_until_one_epoch_and_new_from_it() {
    for seed in 0..SEEDS {
        let mut local = Local::new(2, seed);
        local.define(
            "CREATE TABLE t (k INT, v INT);
             CREATE MATERIALIZED VIEW base AS SELECT k, sum(v)::int AS n FROM t GROUP BY k;
             CREATE VIEW plain (key, n) AS SELECT k, n FROM base;
             CREATE MATERIALIZED VIEW reader AS SELECT max(n + key) FROM plain",
        );
        local.insert("t", &[[1, 10], [1, 5]]);
        local.settle();
        local.define(
            "ALTER TABLE t ADD w INT;
             CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT k, count(w) AS m, count(*)::int AS n FROM t GROUP BY k",
        );
        seal_and_shake(&mut local);
        local.define("CREATE TABLE meanwhile (k INT)");
        let null = [vec![Value::Int(1), Value::Int(1), Value::Null]];
        local.write(local.table("t"), Operation::Insert, &null);
        local.settle();
        local.shake();
        assert_eq!(
            [local.select("base").unwrap(), local.select("reader").unwrap()],
            [vec![vec![1, 16]], vec![vec![17]]]
        );
        local.swap();
        local.insert("t", &[[1, 1, 1]]);
        seal_and_shake(&mut local);
        assert_eq!(
            [local.select("base").unwrap(), local.select("reader").unwrap()],
            [vec![vec![1, 1, 4]], vec![vec![5]]]
        );
        assert_eq!(local.catalog().views.len(), 3);
    }
}

#[test]
fn truncating_empties_the_table_its_late_rows_and_its_views_and_resets_the_watermark() {
    for seed in 0..SEEDS {
        let mut local = Local::new(2, seed);
        local.define(
            "CREATE TABLE e (at TIMESTAMP, k INT, WATERMARK FOR at AS at) WITH (retention = '1 day');
             CREATE TABLE d (k INT PRIMARY KEY);
             CREATE MATERIALIZED VIEW counts AS SELECT d.k, count(e.k) FROM d LEFT JOIN e USING (k) GROUP BY 1;
             CREATE MATERIALIZED VIEW newest AS SELECT coalesce(max(k), 0) FROM e",
        );
        local.insert("d", &[[1], [2]]);
        local.insert("e", &[[100, 2]]);
        local.settle();
        local.define("TRUNCATE e");
        seal_and_shake(&mut local);
        local.insert("e", &[[200, 2], [50, 1]]);
        local.settle();
        assert_eq!(
            [local.select("counts").unwrap(), local.select("e_late").unwrap()],
            [vec![[1, 0], [2, 2]], vec![[50, 1]]]
        );
        local.swap();
        local.insert("e", &[[10, 1]]);
        seal_and_shake(&mut local);
        assert_eq!([local.select("counts").unwrap(), local.select("e_late").unwrap()], [vec![[1, 1], [2, 0]], vec![]]);
        assert_eq!(local.select("newest").unwrap(), [[1]]);
    }
}

#[test]
fn dropping_a_staged_view_abandons_the_request() {
    for seed in 0..SEEDS {
        let mut local = Local::new(2, seed);
        local.define("CREATE TABLE t (k INT); CREATE MATERIALIZED VIEW v AS SELECT k FROM t; CREATE MATERIALIZED VIEW w AS SELECT k FROM v");
        local.insert("t", &[[1]]);
        local.settle();
        local.define("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k + 1 AS k FROM t");
        seal_and_shake(&mut local);
        let staged = local.catalog().views.values().next_back().unwrap().name.clone();
        local.define(&format!("DROP MATERIALIZED VIEW \"{staged}\""));
        local.insert("t", &[[2]]);
        local.settle();
        assert_eq!((local.catalog().views.len(), local.catalog().pending.len()), (2, 0));
        assert_eq!(local.select("w").unwrap(), [[1], [2]]);
    }
}
