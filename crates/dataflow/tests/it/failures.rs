use freshet_dataflow::local::Local;
use freshet_plan::Value;
use freshet_plan::kernel::Strategy;
use freshet_protocol::ViewId;
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;

use crate::Sql;

#[test]
fn an_exploding_join_is_stopped_by_name() {
    let mut local = Local::with_budget(2, 0, 4 << 20);
    local.define(
        "CREATE TABLE t (k INT, v INT);
         CREATE MATERIALIZED VIEW pairs AS SELECT a.v AS x, b.v AS y FROM t a JOIN t b ON a.k = b.k;
         CREATE MATERIALIZED VIEW reader AS SELECT count(*) FROM pairs;
         CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM t a JOIN t b ON a.k = b.k AND a.v % 7 <> b.v % 5;
         CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t",
    );
    local.settle();
    local.insert("t", &(0..5000).map(|v| [0, v]).collect::<Vec<_>>());
    local.seal();
    assert_eq!(local.select("pairs").unwrap_err().code, "out_of_memory");
    assert_eq!(local.select("reader").unwrap_err().code, "out_of_memory");
    assert_eq!(local.select("counted").unwrap_err().code, "out_of_memory");
    assert_eq!(local.select("total").unwrap(), [[5000]]);
}

fn begin_replan(local: &mut Local, strategy: Strategy) {
    let begin = |catalog: &mut freshet_plan::Catalog| {
        catalog.begin_replan(strategy);
        Ok::<_, ()>(())
    };
    local.alter(begin).unwrap();
}

/// A checkpoint at the end of a replan still has the old plans' state. A survivor keeps that, but loads it for no other vnode.
#[test]
fn crashes_in_a_row_at_the_end_of_a_replan_change_no_answer() {
    for seed in 0..8 {
        let mut local = Local::maybe_spilling(3, seed);
        local.define(
            "CREATE TABLE shops (shop INT PRIMARY KEY, rent INT); CREATE TABLE sales (sale INT, shop INT);
             CREATE MATERIALIZED VIEW by_rent AS SELECT rent, count(sale) FROM sales JOIN shops USING (shop) GROUP BY 1",
        );
        local.settle();
        local.insert("shops", &Vec::from_iter((0..20).map(|shop| [shop, 0])));
        local.insert("sales", &Vec::from_iter((0..200).map(|sale| [sale, sale % 20])));
        local.seal();
        for (rent, strategy) in [(1, Strategy::AlwaysKernel), (2, Strategy::NeverKernel)] {
            begin_replan(&mut local, strategy);
            local.settle();
            local.checkpoint();
            (0..3).for_each(|_| local.crash(3));
            local.insert("shops", &Vec::from_iter((0..15).map(|shop| [shop, rent])));
            local.seal();
            assert_eq!(local.select("by_rent").unwrap(), [[0, 50], [rent, 150]]);
        }
    }
}

/// Begins a replan from a plan that sums the sales first to one that joins them all, for which the budget is too small.
fn begin_costly_replan(seed: u64) -> Local {
    let mut local = Local::with_budget(1, seed, 256 << 10);
    local.define(
        "CREATE TABLE shops (shop INT PRIMARY KEY, rent INT); CREATE TABLE sales (sale INT, shop INT);
         CREATE MATERIALIZED VIEW by_rent AS SELECT rent, count(sale) FROM sales JOIN shops USING (shop) GROUP BY 1",
    );
    local.settle();
    local.insert("shops", &[[0, 5], [1, 5]]);
    for batch in 0..200 {
        local.insert("sales", &(0..500).map(|n| [batch * 500 + n, n % 2]).collect::<Vec<_>>());
        local.seal();
    }
    local.checkpoint();
    begin_replan(&mut local, Strategy::AlwaysKernel);
    local
}

#[test]
fn a_replan_that_costs_too_much_is_stopped_in_place_of_its_views() {
    let mut stopped_replans = 0;
    for seed in 0..6 {
        let mut local = begin_costly_replan(seed);
        let version = local.catalog().version;
        local.seal();
        if !local.is_building() {
            // The replan has ended before its rows were computed, so it is too late to cancel it.
            local.seal();
            assert!(local.select("by_rent").is_err());
            continue;
        }
        local.insert("shops", &[[2, 6]]);
        local.checkpoint();
        stopped_replans += usize::from(local.stopped() == [ViewId::of_replan(version)]);
        assert_eq!(local.select("by_rent").unwrap(), [[5, 100_000]]);
        assert_eq!(local.alter(|catalog| Ok::<_, ()>(catalog.cancel_replan(version))), Ok(true));
        local.insert("sales", &[[-1, 2]]);
        local.settle();
        assert_eq!(local.select("by_rent").unwrap(), [[5, 100_000], [6, 1]]);
    }
    assert!(stopped_replans > 0);
}

/// Also `drop_fills_disk_of_sharer`. The rows came a few at a time, and the narrower join's backfill gets them all at once.
#[test]
fn drop_stops_costly_sharer() {
    let mut cancelled = 0;
    for seed in 0..6 {
        let mut local = Local::with_budget(1, seed, 256 << 10);
        local.define("CREATE TABLE shops (shop INT, rent INT); CREATE TABLE sales (sale INT, shop INT, item INT)");
        let query = "SELECT count(*), max(sale * rent) FROM sales JOIN shops USING (shop)";
        let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS {query} WHERE item = {n};");
        local.define(&(0..6).map(view).collect::<String>());
        local.settle();
        local.insert("shops", &[[0, 1]]);
        for batch in 0..200 {
            local.insert("sales", &(0..500).map(|n| [batch * 500 + n, 0, 0]).collect::<Vec<_>>());
            local.seal();
        }
        local.checkpoint();
        local.define("DROP MATERIALIZED VIEW v1, v2, v3, v4, v5");
        let version = local.catalog().version;
        local.seal();
        if !local.is_building() {
            // Unlike the coordinator, this log may end a build before its rows have been computed.
            continue;
        }
        local.checkpoint();
        assert_eq!(local.select("v0").unwrap(), [[100_000, 99_999]]);
        cancelled += usize::from(local.stopped() == [ViewId::of_replan(version)]);
        assert_eq!(local.alter(|catalog| Ok::<_, ()>(catalog.cancel_replan(version))), Ok(true));
        assert!(!local.is_building());
        local.insert("shops", &[[1, 2]]);
        local.insert("sales", &[[100_000, 1, 0]]);
        local.settle();
        assert_eq!(local.select("v0").unwrap(), [[100_001, 200_000]]);
    }
    assert!(cancelled > 0);
}

/// Both views get a plan that joins all sales, and one of them has too many. The replan's last step is sealed by then.
#[test]
fn late_stop_of_replan_stops_its_other_views_no_more() {
    let mut local = Local::with_budget(1, 0, 256 << 10);
    for name in ["many", "few"] {
        local.define(&format!(
            "CREATE TABLE {name}_shops (shop INT PRIMARY KEY, rent INT); CREATE TABLE {name}_sales (sale INT, shop INT);
             CREATE MATERIALIZED VIEW {name} AS SELECT rent, count(sale) FROM {name}_sales JOIN {name}_shops USING (shop) GROUP BY 1"
        ));
        local.settle();
    }
    ["many_shops", "few_shops", "few_sales"].into_iter().for_each(|table| local.insert(table, &[[0, 0]]));
    for batch in 0..200 {
        local.insert("many_sales", &(0..500).map(|n| [batch * 500 + n, 0]).collect::<Vec<_>>());
        local.seal();
    }
    local.checkpoint();
    begin_replan(&mut local, Strategy::AlwaysKernel);
    local.settle();
    assert_eq!(local.select("few").unwrap(), [[0, 1]]);
    assert_eq!(local.select("many").unwrap_err().code, "out_of_memory");
}

/// The count of `four` once wrapped around, and was shown as a negative number.
#[test]
fn a_join_with_more_rows_than_can_be_counted_is_stopped() {
    for (seed, epochs) in [(0, 1), (1, 20)] {
        let mut local = Local::with_budget(2, seed, 1 << 30);
        local.define(
            "CREATE TABLE t (k INT);
             CREATE MATERIALIZED VIEW three AS SELECT count(*) FROM t a, t b, t c;
             CREATE MATERIALIZED VIEW four AS SELECT count(*) FROM t a, t b, t c, t d",
        );
        local.settle();
        for _ in 0..epochs {
            local.insert("t", &vec![[0]; 60_000 / epochs]);
            local.seal();
        }
        assert_eq!(local.select("four").unwrap_err().code, "numeric_value_out_of_range");
        assert_eq!(local.select("three").unwrap(), [[60_000i64.pow(3)]]);
    }
}

/// The window once left out the changes that were too many for it, and `again` then took over its state.
#[test]
fn a_window_that_gave_up_is_not_shared() {
    let mut local = Local::with_budget(2, 0, 1 << 30);
    local.define(
        "CREATE TABLE t (k INT PRIMARY KEY, v INT);
         CREATE TABLE u (k INT PRIMARY KEY);
         CREATE VIEW numbered AS SELECT row_number() OVER (ORDER BY v) AS n FROM t, u;
         CREATE MATERIALIZED VIEW first AS SELECT max(n) FROM numbered",
    );
    local.settle();
    let (t, u): (Vec<_>, Vec<_>) = (0..4000).map(|k| ([k, i64::from(k == 0)], [k])).unzip();
    local.insert("t", &t);
    local.insert("u", &u);
    local.seal();
    assert!(local.select("first").is_err());
    local.send("t", Operation::Delete, &t[1..]);
    local.send("u", Operation::Delete, &u[1..]);
    local.seal();

    local.define("CREATE MATERIALIZED VIEW again AS SELECT n FROM numbered");
    local.settle();
    local.insert("t", &[[1, 2]]);
    local.seal();
    assert_eq!(local.select("again").unwrap(), [[1], [2]]);
}

/// Rows that came in small batches once failed to leave in a large one, and `long` went on counting them.
#[test]
fn a_batch_that_makes_too_much_text_stops_just_its_views() {
    let mut local = Local::with_budget(1, 0, 1 << 30);
    local.define(
        "CREATE TABLE t (k INT PRIMARY KEY, v INT);
         CREATE MATERIALIZED VIEW long AS SELECT count(*) FROM t GROUP BY repeat(v::text, 100000);
         CREATE MATERIALIZED VIEW short AS SELECT count(*) FROM t GROUP BY v",
    );
    local.settle();
    let rows: Vec<_> = (0..3000).map(|k| [k, 1]).collect();
    for rows in rows.chunks(1000) {
        local.insert("t", rows);
        local.seal();
    }
    assert_eq!(local.select("long").unwrap(), [[3000]]);
    local.send("t", Operation::Delete, &rows[1..]);
    local.seal();
    assert_eq!(local.select("long").unwrap_err().code, "program_limit_exceeded");
    assert_eq!(local.select("short").unwrap(), [[1]]);
}

/// Each row of `u` adds just under 10^15 copies, which once added up to a negative count.
#[test]
fn counts_that_add_up_to_too_much_stop_their_views() {
    for (seed, epochs) in [(0, 1), (1, 20)] {
        let mut local = Local::with_budget(2, seed, 1 << 30);
        local.define(
            "CREATE TABLE t (k INT);
             CREATE TABLE u (k INT PRIMARY KEY);
             CREATE MATERIALIZED VIEW ones AS
             SELECT 1 AS one FROM t a, t b, t c, t d, t e, u WHERE u.k >= greatest(a.k, b.k, c.k, d.k, e.k)",
        );
        local.settle();
        local.insert("t", &[[0]; 990]);
        local.seal();
        let ones = Source::View(local.view("ones"));
        // Copies that have left do not count.
        for _ in 0..3 {
            local.insert("u", &[[0]]);
            local.seal();
            assert_eq!(local.rows(ones).unwrap(), [(vec![Value::Int(1)], 990i64.pow(5))]);
            local.send("u", Operation::Delete, &[[0]]);
            local.seal();
        }
        for rows in Vec::from_iter((0..10_000).map(|k| [k])).chunks(10_000 / epochs) {
            local.insert("u", rows);
            local.seal();
        }
        assert_eq!(local.rows(ones).unwrap_err().code, "numeric_value_out_of_range");
    }
}

/// The join's result can be counted, but not ten thousand times over.
#[test]
fn a_series_over_too_many_copies_is_an_error() {
    let mut local = Local::with_budget(2, 0, 1 << 30);
    local.define(
        "CREATE TABLE t (k INT);
         CREATE MATERIALIZED VIEW many AS
         SELECT count(*) FROM (SELECT greatest(a.k, b.k, c.k, d.k, e.k) AS k FROM t a, t b, t c, t d, t e) joined,
                              generate_series(1, joined.k)",
    );
    local.settle();
    local.insert("t", &[[10_000]; 990]);
    local.seal();
    assert_eq!(local.select("many").unwrap_err().code, "numeric_value_out_of_range");
}

/// Each outer join doubles the rows and pairs none of them, so no product is large. The count was once negative.
#[test]
fn rows_that_double_in_outer_joins_are_counted_exactly_or_not_at_all() {
    let mut local = Local::with_budget(2, 0, 1 << 30);
    local.define("CREATE TABLE t (k INT); CREATE MATERIALIZED VIEW v0 AS SELECT 0 * (a.k + b.k + c.k + d.k + e.k) AS k FROM t a, t b, t c, t d, t e");
    for n in 0..14 {
        local.settle();
        local.define(&format!(
            "CREATE MATERIALIZED VIEW v{} AS SELECT coalesce(a.k, b.k) AS k FROM v{n} a FULL JOIN v{n} b ON a.k = b.k + 1;
             CREATE MATERIALIZED VIEW n{0} AS SELECT count(*) FROM v{0}",
            n + 1
        ));
    }
    local.settle();
    local.insert("t", &[[0]; 1000]);
    local.seal();
    assert_eq!(local.select("n12").unwrap(), [[1000i64.pow(5) << 12]]);
    assert_eq!(local.select("n14").unwrap_err().code, "numeric_value_out_of_range");
}

/// Each row of `u` adds 10^18 equal rows in an epoch of its own, so only the sums in the operators' state overflow.
#[test]
fn no_operator_lets_a_stored_count_wrap_around() {
    for query in [
        "SELECT count(*) FROM many",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY k) FROM many",
        "SELECT count(DISTINCT k), max(k) FROM many",
        "SELECT k FROM many ORDER BY k LIMIT 1",
        "SELECT count(*) FROM many JOIN empty USING (k) WHERE many.k <> empty.v",
        "SELECT count(*) FROM empty LEFT JOIN many USING (k)",
    ] {
        let mut local = Local::with_budget(2, 0, 1 << 30);
        local.define(&format!(
            "CREATE TABLE t (k INT);
             CREATE TABLE u (k INT PRIMARY KEY);
             CREATE TABLE empty (k INT, v INT);
             CREATE VIEW many AS SELECT 0 * (a.k + b.k + c.k + d.k + e.k + f.k + u.k) AS k FROM t a, t b, t c, t d, t e, t f, u;
             CREATE MATERIALIZED VIEW v AS {query}"
        ));
        local.settle();
        local.insert("t", &[[0]; 1000]);
        let mut first = None;
        for k in 0..20 {
            local.insert("u", &[[k]]);
            local.seal();
            match local.select("v") {
                // More copies change no answer but the first query's, which is too large from here on.
                Ok(rows) if k >= 9 => assert_eq!(Some(rows), first, "{query}"),
                Ok(rows) => _ = first.get_or_insert(rows),
                Err(failure) => assert!(k >= 4 && failure.code == "numeric_value_out_of_range", "{query}: {failure:?}"),
            }
        }
    }
}

/// Nothing in the filter counts as able to fail, and the row was once dropped in silence.
#[test]
fn a_filter_on_too_much_text_for_one_row_fails_its_view() {
    let mut local = Local::with_budget(1, 0, 1 << 30);
    let pieces = ["s"; 40].join(" || ");
    local.define(&format!(
        "CREATE TABLE t (k INT PRIMARY KEY, v INT);
         CREATE MATERIALIZED VIEW long AS SELECT k, repeat('x', v) AS s FROM t ORDER BY k LIMIT 5;
         CREATE MATERIALIZED VIEW filtered AS SELECT count(*) FROM long WHERE length({pieces}) > 0"
    ));
    local.settle();
    local.insert("t", &[[1, 1_000_000]]);
    local.seal();
    assert_eq!(local.select("filtered").unwrap_err().code, "program_limit_exceeded");
}

/// The index of a filter once took the failed values for NULLs, and dropped their rows.
#[test]
fn a_filter_on_too_much_text_for_one_batch_keeps_its_rows() {
    let mut local = Local::with_budget(1, 0, 1 << 30);
    let text = format!("coalesce(nullif(v::text, '1'), '{}')", "x".repeat(100_000));
    local.define(&format!(
        "CREATE TABLE t (k INT PRIMARY KEY, v INT);
         CREATE MATERIALIZED VIEW filtered AS SELECT count(*) FROM t WHERE {text} NOT IN ('a', 'b', 'c');
         CREATE TABLE u (k INT PRIMARY KEY, v INT);
         CREATE MATERIALIZED VIEW tested AS SELECT count(*) FILTER (WHERE {text} NOT IN ('a', 'b', 'c')) FROM u"
    ));
    local.settle();
    let rows: Vec<_> = (0..3000).map(|k| [k, 1]).collect();
    local.insert("t", &rows);
    local.insert("u", &rows);
    local.seal();
    assert_eq!([local.select("filtered").unwrap(), local.select("tested").unwrap()], [[[3000]]; 2]);
}

/// The gateway plans `sharer` before any worker has come to the epoch that stops `pairs`.
#[test]
fn a_view_never_takes_over_state_that_has_missed_epochs() {
    let mut local = Local::with_budget(2, 0, 4 << 20);
    local.define(
        "CREATE TABLE t (k INT, v INT);
         CREATE VIEW sizes AS SELECT v, count(*) AS n FROM t GROUP BY v;
         CREATE MATERIALIZED VIEW pairs AS SELECT a.v AS x, b.v AS y FROM sizes a JOIN sizes b ON a.n = b.n",
    );
    local.settle();
    local.insert("t", &(0..5000).map(|v| [0, v]).collect::<Vec<_>>());
    local.seal();
    let sharer = "AS SELECT sum(n)::bigint FROM sizes WHERE n > 1";
    local.define(&format!("CREATE MATERIALIZED VIEW sharer {sharer}"));
    local.settle();
    local.insert("t", &[[0, 7]]);
    local.seal();
    assert_eq!(local.select("sharer").unwrap_err().code, "object_not_in_prerequisite_state");

    local.define(&format!("CREATE MATERIALIZED VIEW again {sharer}"));
    local.settle();
    assert_eq!(local.select("again").unwrap(), [[2]]);
}

const SHARED_JOIN: &str = "CREATE TABLE t (k INT PRIMARY KEY, g INT);
    CREATE VIEW pairs AS SELECT a.k AS x, b.k AS y FROM t a JOIN t b ON a.g = b.g;
    CREATE MATERIALIZED VIEW small AS SELECT count(*) FROM pairs WHERE x < 10 AND y < 20";

/// The join must turn away what only `hog` wanted, whether it explodes on live rows or while it is built.
#[test]
fn a_join_is_narrowed_for_the_views_that_only_shared_it() {
    for seed in 0..8 {
        let mut local = Local::with_budget(2, seed, 4 << 20);
        local.define(SHARED_JOIN);
        local.insert("t", &(0..30).map(|k| [k, 0]).collect::<Vec<_>>());
        local.settle();
        let rows: Vec<_> = (30..5000).map(|k| [k, 0]).collect();
        for step in [seed % 2, 1 - seed % 2] {
            if step == 0 {
                local.define("CREATE MATERIALIZED VIEW hog AS SELECT x, y FROM pairs");
            } else {
                local.insert("t", &rows);
            }
            local.settle();
        }
        assert_eq!(local.select("hog").unwrap_err().code, "out_of_memory");
        assert_eq!(local.select("small").unwrap(), [[200]]);

        local.define("DROP MATERIALIZED VIEW hog");
        local.send("t", Operation::Delete, &rows[10..]);
        local.send("t", Operation::Delete, &[[0, 0], [25, 0]]);
        local.settle();
        local.shake();
        assert_eq!(local.select("small").unwrap(), [[9 * 19]]);
        // It would have the contents that the join was planned with, and which it no longer has.
        local.define("CREATE MATERIALIZED VIEW again AS SELECT x, y FROM pairs");
        local.settle();
        assert_eq!(local.select("again").unwrap().len(), 38 * 38);
        assert_eq!(local.select("small").unwrap(), [[9 * 19]]);
    }
}

/// Also `sharer_with_arithmetic`: a condition that can fail narrows a join too.
#[test]
fn narrowed_join_wedges_cluster_no_more() {
    let mut local = Local::with_budget(2, 0, 4 << 20);
    let pairs = "FROM t a JOIN t b ON a.k = b.k";
    local.define(&format!(
        "CREATE TABLE t (k INT, v INT, at TIMESTAMP);
         CREATE MATERIALIZED VIEW hog AS SELECT a.v AS x, b.v AS y {pairs};
         CREATE MATERIALIZED VIEW small AS SELECT count(*) {pairs}
         WHERE a.v + 1 < 11 AND b.v + 1 < 11 AND a.at - INTERVAL '1 hour' < '2020-01-01';
         CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t"
    ));
    local.settle();
    local.insert("t", &(0..5000).map(|v| [0, v, 0]).collect::<Vec<_>>());
    local.seal();
    assert_eq!(local.select("small").unwrap(), [[100]]);
    assert_eq!(local.stopped(), [local.view("hog")]);
    local.insert("t", &[[1, 1, freshet_scalar::calendar::EARLIEST_TIMESTAMP]]);
    local.seal();
    assert_eq!(local.select("total").unwrap(), [[5001]]);
    assert_eq!(local.select("small").unwrap_err().code, "datetime_field_overflow");
}
