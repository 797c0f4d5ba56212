//! Which views are found costly for their CPU time. This cluster leaves them out, where a real one forks them off.
//! The processor is simulated, so each verdict is the same on every machine.

use std::time::Duration;

use freshet_dataflow::local::{Crews, Local};
use freshet_protocol::results::Failure;
use freshet_protocol::stop::DROPPED;

use crate::Sql;

const LIMIT: Duration = Duration::from_secs(1);
/// The times from one interruption point to the next, on a processor that is slow and on two that are very slow.
const STEPS: [Duration; 3] = [Duration::from_micros(250), Duration::from_millis(1), Duration::from_millis(4)];
const PAIRS: &str = "SELECT count(*), max(a.x * b.x) FROM f a JOIN f b USING (port)";

/// Runs a check on each processor, over a table that can be backfilled and over one that can't.
fn on_all_processors(check: impl Fn(&mut Local)) {
    let tables = ["", "WITH (retention = '1 hour')"];
    for ((step, options), seed) in STEPS.into_iter().flat_map(|step| tables.map(|it| (step, it))).zip(0..) {
        println!("steps of {step:?}, and a table {options}");
        // An exploding join is costly at an eighth of the limit.
        let mut local = Local::supervised(2, seed, 8 * LIMIT, step);
        local.define(&format!("CREATE TABLE f (id INT, port INT, x BIGINT) {options}"));
        local.settle();
        check(&mut local);
    }
}

/// Gives one port 30,000 rows, which make almost a billion pairs.
fn explode(local: &mut Local) {
    local.insert("f", &(0..30_000).map(|id| [id, 1, id]).collect::<Vec<_>>());
    local.seal();
}

fn is_costly(local: &mut Local, view: &str) -> bool {
    local.select(view).is_err_and(|failure| failure.code == "cpu_limit_exceeded")
}

/// On a slow processor the join takes longer before it is seen to explode than its readers take afterwards.
#[test]
fn sharer_of_dear_join() {
    on_all_processors(|local| {
        local.define(&format!(
            "CREATE MATERIALIZED VIEW small AS {PAIRS} WHERE a.id < 10 AND b.id < 10;
             CREATE MATERIALIZED VIEW near AS {PAIRS} WHERE (a.x - b.x) * (a.x - b.x) < 1 AND a.id <> b.id;
             CREATE MATERIALIZED VIEW hog AS {PAIRS}"
        ));
        local.settle();
        explode(local);
        assert!(is_costly(local, "hog") && is_costly(local, "near"));
        assert_eq!(local.select("small").unwrap(), [[100, 81]]);
    });
}

/// The join emits nothing, so only the pairs that it tests show who wants them.
#[test]
fn a_sharer_of_a_join_that_rejects_its_pairs_goes_on() {
    on_all_processors(|local| {
        let better = "SELECT FROM f b WHERE a.port = b.port AND (a.x < b.x) <> (a.id < b.id)";
        let unbeaten = format!("SELECT count(*) FROM f a WHERE NOT EXISTS ({better})");
        local.define(&format!(
            "CREATE MATERIALIZED VIEW small AS {unbeaten} AND a.id < 3; CREATE MATERIALIZED VIEW hog AS {unbeaten}"
        ));
        local.settle();
        explode(local);
        assert!(is_costly(local, "hog"));
        assert_eq!(local.select("small").unwrap(), [[3]]);
    });
}

#[test]
fn sharing_is_the_culprit() {
    on_all_processors(|local| {
        let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS {PAIRS} WHERE a.id < {n} AND b.id < {n};");
        local.define(&(10..30).map(view).collect::<String>());
        local.settle();
        explode(local);
        for n in 10..30 {
            assert_eq!(local.select(&format!("v{n}")).unwrap(), [[n * n, (n - 1) * (n - 1)]]);
        }
        // The join has missed the rows that this view wants, so the view must get another.
        local.define(&view(40));
        local.settle();
        local.insert("f", &[[5, 1, 0]]);
        local.seal();
        assert_eq!(local.select("v40").unwrap(), [[41 * 41, 39 * 39]]);
        assert_eq!(local.select("v10").unwrap(), [[11 * 11, 81]]);
    });
}

#[test]
fn a_runaway_that_only_shares_a_join_with_many_is_found_alone() {
    on_all_processors(|local| {
        let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS {PAIRS} WHERE a.id < {n} AND b.id < {n};");
        local.define(&(10..30).chain([20_000]).map(view).collect::<String>());
        local.settle();
        explode(local);
        assert!(is_costly(local, "v20000"));
        assert!((10..30).all(|n| local.select(&format!("v{n}")).is_ok()));
    });
}

#[test]
fn runaway_with_readers_is_never_stopped() {
    // Each series is an operator, and takes a tenth of the time.
    let series: String = (0..10).map(|k| format!(", generate_series(q{k}, q{k}) q{}", k + 1)).collect();
    let spins = format!("FROM t, generate_series(1, n) p, generate_series(1, n) q0{series}");
    let reader = |n| format!("CREATE MATERIALIZED VIEW other{n} AS SELECT * FROM spins WHERE max > {n};");
    let sharer = |n| format!("CREATE MATERIALIZED VIEW other{n} AS SELECT min(p * q10::bigint + {n}) {spins};");
    for others in [(0..5).map(reader).collect::<String>(), (0..2).map(sharer).collect()] {
        let mut local = Local::supervised(1, 0, LIMIT, Duration::from_millis(1));
        local.define(&format!(
            "CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW spins AS SELECT max(p * q10::bigint) {spins}; {others}
             CREATE MATERIALIZED VIEW unrelated AS SELECT count(*) FROM t"
        ));
        local.settle();
        local.insert("t", &[[3000]]);
        local.seal();
        assert!(is_costly(&mut local, "spins") && is_costly(&mut local, "other0"));
        assert_eq!(local.select("unrelated").unwrap(), [[1]]);
    }
}

#[test]
fn sharer_with_arithmetic() {
    on_all_processors(|local| {
        local.define(&format!(
            "CREATE MATERIALIZED VIEW hog AS {PAIRS};
             CREATE MATERIALIZED VIEW small AS {PAIRS} WHERE a.id + 1 < 11 AND b.id + 1 < 11"
        ));
        local.settle();
        explode(local);
        assert!(is_costly(local, "hog"));
        assert_eq!(local.select("small").unwrap(), [[100, 81]]);
    });
}

/// No checkpoint lies between the two views, so the replay begins with only the older one.
#[test]
fn new_sharer_is_stopped() {
    on_all_processors(|local| {
        local.define(&format!("CREATE MATERIALIZED VIEW hog AS {PAIRS}"));
        local.settle();
        local.define(&format!("CREATE MATERIALIZED VIEW small AS {PAIRS} WHERE a.id < 10 AND b.id < 10"));
        local.settle();
        explode(local);
        assert!(is_costly(local, "hog"));
        assert_eq!(local.select("small").unwrap(), [[100, 81]]);
    });
}

#[test]
fn drop_stops_sharer() {
    let mut local = Local::with_budget(2, 0, 1 << 30);
    let query = "SELECT k, count(*) FROM t GROUP BY k";
    local.define(&format!("CREATE TABLE t (k INT); CREATE MATERIALIZED VIEW old AS {query}"));
    local.insert("t", &[[1]]);
    local.settle();
    local.define(&format!("CREATE MATERIALIZED VIEW new AS {query}"));
    local.insert("t", &[[1]]);
    local.settle();
    let old = local.view("old");
    local.define("DROP MATERIALIZED VIEW old");
    local.seal();
    local.stop(Failure::stopped(old, DROPPED, "it was dropped"));
    assert_eq!(local.select("new").unwrap(), [[1, 2]]);
}

/// The newer view is planned while the epoch is stuck, and counts on rows that the join is about to miss.
#[test]
fn a_view_that_comes_too_late_for_a_narrowed_join_does_not_take_the_older_ones_with_it() {
    on_all_processors(|local| {
        let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS {PAIRS} WHERE a.id < {n} AND b.id < {n};");
        local.define(&format!("CREATE MATERIALIZED VIEW hog AS {PAIRS}; {}", view(10)));
        local.settle();
        explode(local);
        local.define(&view(20));
        local.settle();
        assert_eq!(local.select("v10").unwrap(), [[100, 81]]);
    });
}

/// Each row has two interruption points, one for each text.
const HASHES: &str = "SELECT count(*), max(length(md5(n::text)))";

/// Whether a view that takes so long for each row of `from` is found costly for what `send` sends, after the rows `stored`.
fn is_costly_at(per_row: Duration, from: &str, stored: i64, send: impl Fn(&mut Local)) -> bool {
    let mut local = Local::supervised(1, 0, LIMIT, per_row / 2);
    local.define(&format!(
        "CREATE TABLE t (n INT, k INT) WITH (retention = '1 hour'); CREATE TABLE salts (k INT PRIMARY KEY, salt INT);
         CREATE MATERIALIZED VIEW v AS {HASHES} FROM {from}; CREATE MATERIALIZED VIEW other AS TABLE salts"
    ));
    local.settle();
    local.insert("t", &rows(stored));
    local.seal();
    local.checkpoint();
    let work = |(all, reviews): (Duration, Duration)| all - reviews;
    let before = work(local.simulated_cpu_time());
    send(&mut local);
    local.seal();
    let is_costly = is_costly(&mut local, "v");
    // It is the sum of up to two threads.
    let took = work(local.simulated_cpu_time()).saturating_sub(before);
    assert!(took < 3 * LIMIT, "it has held up the others for {took:?}");
    is_costly
}

fn rows(count: i64) -> Vec<[i64; 2]> {
    (0..count).map(|n| [n, 1]).collect()
}

#[test]
fn a_spinner_is_found_at_once_whatever_batches_meet_in_its_epoch() {
    for batches in [&[50_000][..], &[8000; 10], &[10, 10, 10, 50_000, 10], &[50; 20]] {
        let send = |local: &mut Local| batches.iter().for_each(|count| local.insert("t", &rows(*count)));
        assert!(is_costly_at(Duration::from_millis(2), "t", 1, send));
    }
}

#[test]
fn so_is_one_that_spins_on_the_replay_of_an_edit() {
    let joined = "(SELECT n # salt AS n FROM t JOIN salts USING (k)) joined";
    assert!(is_costly_at(Duration::from_millis(1), joined, 20_000, |local| local.insert("salts", &[[1, 1]])));
}

#[test]
fn a_flood_of_ordinary_rows_makes_a_view_costly_only_beyond_the_limit() {
    let is_costly = |count| is_costly_at(Duration::from_micros(16), "t", 1, |local| local.insert("t", &rows(count)));
    assert_eq!([50_000, 500_000].map(is_costly), [false, true]);
}

#[test]
fn many_runaways_in_one_epoch_take_little_longer_to_find_than_one() {
    for (runaways, is_fused_view_spared) in [(5, true), (50, false)] {
        let mut local = Local::supervised(1, 0, LIMIT, Duration::from_micros(50));
        let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT n FROM t WHERE md5((n + {n})::text) = '';");
        local.define(&format!(
            "CREATE TABLE t (n INT, k INT); {} CREATE MATERIALIZED VIEW fused AS SELECT n FROM t WHERE n = 7",
            (0..runaways).map(view).collect::<String>()
        ));
        local.settle();
        local.insert("t", &rows(100_000));
        local.seal();
        assert!((0..runaways).all(|n| is_costly(&mut local, &format!("v{n}"))));
        assert_eq!(local.select("fused").is_ok(), is_fused_view_spared);
        assert!(local.simulated_cpu_time().0 < 5 * LIMIT, "{:?}", local.simulated_cpu_time());
    }
}

/// The halt ends the stages of other epochs too, and must be what each of them reports.
#[test]
fn a_costly_view_is_found_among_the_morsels_of_several_epochs() {
    for (crews, seed) in [Crews::Drawn, Crews::Threads].into_iter().cycle().zip(0..6) {
        let mut local = Local::supervised(2, seed, LIMIT, Duration::from_micros(50)).with_crews(crews);
        local.define(&format!(
            "CREATE TABLE f (id INT, port INT, x BIGINT); CREATE MATERIALIZED VIEW pairs AS {PAIRS};
             CREATE MATERIALIZED VIEW ports AS SELECT count(DISTINCT port), count(*) AS n FROM f"
        ));
        local.settle();
        for (port, rows) in [(1, 10), (2, 10), (3, 20_000), (4, 10), (5, 10)] {
            local.insert("f", &Vec::from_iter((0..rows).map(|id| [id, port, id])));
            local.seal();
        }
        assert!(is_costly(&mut local, "pairs"), "seed {seed}");
        assert_eq!(local.select("ports").unwrap(), [[5, 20_040]], "seed {seed}");
    }
}
