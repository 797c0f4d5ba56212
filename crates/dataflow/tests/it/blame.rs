//! Which views are stopped for CPU time. The processor is simulated, so each verdict is the same on every machine.

use std::time::Duration;

use freshet_dataflow::local::Local;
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
        let mut local = Local::supervised(2, seed, LIMIT, step);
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

fn is_too_slow(local: &mut Local, view: &str) -> bool {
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
        assert!(is_too_slow(local, "hog") && is_too_slow(local, "near"));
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
        assert!(is_too_slow(local, "hog"));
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
fn a_runaway_that_only_shares_a_join_with_many_is_stopped_alone() {
    on_all_processors(|local| {
        let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS {PAIRS} WHERE a.id < {n} AND b.id < {n};");
        local.define(&(10..30).chain([20_000]).map(view).collect::<String>());
        local.settle();
        explode(local);
        assert!(is_too_slow(local, "v20000"));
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
        assert!(is_too_slow(&mut local, "spins") && is_too_slow(&mut local, "other0"));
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
        assert!(is_too_slow(local, "hog"));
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
        assert!(is_too_slow(local, "hog"));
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

#[test]
fn replay_holds_up_all() {
    let is_stopped = |(step_millis, operators): (u64, usize), options: &str, filter: &str| {
        let mut local = Local::supervised(1, 0, LIMIT, Duration::from_millis(step_millis));
        let series: String = (0..operators).map(|k| format!(", generate_series(q{k}, q{k}) q{}", k + 1)).collect();
        local.define(&format!(
            "CREATE TABLE ports (id INT PRIMARY KEY, fee INT); CREATE TABLE moves (at INT, port INT) {options};
             CREATE TABLE clock (id INT PRIMARY KEY, at INT);
             CREATE MATERIALIZED VIEW paid AS SELECT max(q{operators})
             FROM (SELECT moves.at # fee AS q0 FROM moves JOIN ports ON ports.id = port {filter}) joined {series}"
        ));
        local.insert("clock", &[[1, -1]]);
        local.settle();
        for first in (0..400_000).step_by(50_000) {
            local.insert("moves", &(first..first + 50_000).map(|at| [at, 1]).collect::<Vec<_>>());
            local.seal();
        }
        local.checkpoint();
        assert_eq!(local.stopped(), []);
        local.insert("ports", &[[1, 1]]);
        local.seal();
        is_too_slow(&mut local, "paid")
    };
    // Both take over 4 s, and the second has four more operators.
    let (cheap, costly) = ((9, 0), (3, 4));
    // The window makes it a star join.
    for filter in ["", "WHERE moves.at > (SELECT at FROM clock)"] {
        assert!(!is_stopped(cheap, "", filter), "a cheap view is stopped");
        assert!(is_stopped(costly, "", filter), "a costly view holds up the others");
    }
    assert!(!is_stopped(costly, "WITH (retention = '1 hour')", ""), "a view has lost what it covered");
}

/// Each batch by itself is well within the limit, and the view has shown what a row costs.
#[test]
fn flood_stops_view() {
    let mut local = Local::supervised(1, 0, LIMIT, Duration::from_millis(2));
    local.define(
        "CREATE TABLE t (n INT);
         CREATE MATERIALIZED VIEW costly AS SELECT max(m # n) FROM t, generate_series(1, n) m",
    );
    local.settle();
    let batch = [[4096]; 60];
    local.insert("t", &batch);
    local.seal();
    (0..30).for_each(|_| local.insert("t", &batch));
    local.seal();
    assert_eq!(local.select("costly").unwrap(), [[8191]]);
    assert!(local.simulated_cpu_time().0 > 6 * LIMIT);

    // A row that costs far more than the others is still found.
    local.insert("t", &[[1_000_000]]);
    local.seal();
    assert!(is_too_slow(&mut local, "costly"));
}

/// A cluster in which the view `v` is on trial. Each interruption point takes `step`.
fn on_trial(step: Duration, definitions: &str) -> Local {
    let mut local = Local::supervised(1, 0, LIMIT, step);
    local.define(definitions);
    local.settle();
    let view = local.view("v");
    local.put_on_trial(view);
    local
}

/// Each row of the batch is within the limit, and all of them take many times what a trial's steps may add up to.
#[test]
fn fan_out_stops_view() {
    let mut local = on_trial(
        Duration::from_millis(3),
        "CREATE TABLE t (id INT, k INT) WITH (retention = '1 hour'); CREATE TABLE rules (k INT, x INT);
         CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t JOIN rules USING (k) WHERE (id + x) % 10 = 0",
    );
    local.insert("rules", &(0..10_000).map(|x| [1, x]).collect::<Vec<_>>());
    local.insert("t", &(0..2000).map(|id| [id, 1]).collect::<Vec<_>>());
    local.seal();
    assert_eq!(local.select("v").unwrap(), [[2000 * 1000]]);
    assert!(local.simulated_cpu_time().0 > 50 * LIMIT);
}

/// The batch has only one side of the join, and makes over two billion pairs with the rows that the other has stored.
#[test]
fn explosion_with_stored_rows_holds_up_all() {
    let mut local = on_trial(
        Duration::from_millis(3),
        "CREATE TABLE t (id INT, k INT) WITH (retention = '1 hour'); CREATE TABLE rules (k INT, x INT);
         CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t JOIN rules USING (k) WHERE (id + x) % 10 = 0",
    );
    local.insert("rules", &(0..110_000).map(|x| [1, x]).collect::<Vec<_>>());
    local.seal();
    local.checkpoint();
    local.insert("t", &(0..20_000).map(|id| [id, 1]).collect::<Vec<_>>());
    local.seal();
    assert!(is_too_slow(&mut local, "v"));
}

/// The two views are alike, and take just less for each row than one that spins.
#[test]
fn a_large_batch_of_costly_rows_stops_no_view_that_is_on_trial_but_only_the_others() {
    let mut local = on_trial(
        Duration::from_millis(7),
        "CREATE TABLE t (n INT) WITH (retention = '1 hour'); CREATE TABLE u (n INT);
         CREATE MATERIALIZED VIEW v AS SELECT max(m # n) FROM t, generate_series(1, n) m;
         CREATE MATERIALIZED VIEW other AS SELECT max(m # n) FROM u, generate_series(1, n) m",
    );
    for table in ["t", "u"] {
        local.insert(table, &[[256]; 20_000]);
        local.seal();
    }
    assert_eq!(local.select("v").unwrap(), [[511]]);
    assert!(is_too_slow(&mut local, "other"));
}

/// Edits so many ports, which have 20,000 moves in all.
fn with_edited_ports(filter: &str, ports: i64, step_millis: u64) -> Local {
    let mut local = on_trial(
        Duration::from_millis(step_millis),
        &format!(
            "CREATE TABLE ports (id INT PRIMARY KEY, fee INT); CREATE TABLE clock (id INT PRIMARY KEY, at INT);
             CREATE TABLE moves (at INT, port INT) WITH (retention = '1 hour');
             CREATE MATERIALIZED VIEW v AS SELECT max(m # at)
             FROM (SELECT at, fee FROM moves JOIN ports ON ports.id = port {filter}) joined, generate_series(1, fee) m"
        ),
    );
    local.insert("clock", &[[1, -1]]);
    local.insert("moves", &(0..20_000).map(|at| [at, at % ports]).collect::<Vec<_>>());
    local.seal();
    local.checkpoint();
    local.insert("ports", &(0..ports).map(|id| [id, 512]).collect::<Vec<_>>());
    local.seal();
    local
}

/// The window makes it a star join.
const FILTERS: [&str; 2] = ["", "WHERE moves.at > (SELECT at FROM clock)"];

#[test]
fn in_a_trial_the_replay_of_one_edit_adds_up_and_those_of_many_do_not() {
    for filter in FILTERS {
        for ports in [1, 100] {
            let mut local = with_edited_ports(filter, ports, 3);
            assert_eq!(is_too_slow(&mut local, "v"), ports == 1, "{ports} ports {filter}");
        }
    }
}

#[test]
fn a_view_that_spins_on_the_replays_of_many_edits_is_stopped_and_loses_no_rows() {
    for filter in FILTERS {
        assert!(is_too_slow(&mut with_edited_ports(filter, 1, 10), "v"), "{filter}");
        let mut local = with_edited_ports(filter, 100, 10);
        assert!(is_too_slow(&mut local, "v"), "{filter}");
        assert_eq!(rows_after_resume(&mut local), [[20_479]], "{filter}");
    }
}

/// Each row has two interruption points, one for each text.
const HASHES: &str = "SELECT count(*), max(length(md5(n::text))) FROM t";

/// Sends batches of these sizes in one epoch to a view on trial, and says whether it is stopped.
fn is_stopped_on_trial(per_row: Duration, batches: &[i64]) -> bool {
    let table = "CREATE TABLE t (n INT) WITH (retention = '1 hour')";
    let mut local = on_trial(per_row / 2, &format!("{table}; CREATE MATERIALIZED VIEW v AS {HASHES}"));
    batches.iter().for_each(|rows| local.insert("t", &(0..*rows).map(|n| [n]).collect::<Vec<_>>()));
    local.seal();
    let is_stopped = is_too_slow(&mut local, "v");
    // It is the sum of up to two threads, and one goes on until the other has stopped the view.
    assert!(!is_stopped || local.simulated_cpu_time().0 < 2 * 13 * LIMIT, "it has held up the others for long");
    is_stopped
}

#[test]
fn spinner_over_retention_holds_up_all() {
    assert!(is_stopped_on_trial(Duration::from_millis(5), &[50_000]));
    assert!(!is_stopped_on_trial(Duration::from_millis(5), &[1000; 50]), "it is a flood");
    assert!(!is_stopped_on_trial(Duration::from_millis(5), &[2500]), "it is through within 16 s");
    assert!(!is_stopped_on_trial(Duration::from_millis(1), &[100_000]), "it is only slow");
}

/// The view `v` takes 5 ms for each row of `from`. Its trial must stop it for what `spin` sends, and well within the ten seconds
/// that it used to take at the least. The time is the sum of up to two threads.
fn assert_soon_stopped(from: &str, stored: &[[i64; 2]], spin: impl Fn(&mut Local)) {
    let mut local = Local::supervised(1, 0, LIMIT, Duration::from_micros(2500));
    local.define(&format!(
        "CREATE TABLE t (n INT, k INT) WITH (retention = '1 hour'); CREATE TABLE salts (k INT PRIMARY KEY, salt INT);
         CREATE MATERIALIZED VIEW v AS SELECT max(length(md5(n::text))) FROM {from}"
    ));
    local.settle();
    stored.chunks(20_000).for_each(|rows| local.insert("t", rows));
    local.settle();
    local.put_on_trial(local.view("v"));
    local.settle();
    let work = |(all, reviews): (Duration, Duration)| all - reviews;
    let before = work(local.simulated_cpu_time());
    spin(&mut local);
    local.seal();
    assert!(is_too_slow(&mut local, "v"));
    let took = work(local.simulated_cpu_time()).saturating_sub(before);
    assert!(took < Duration::from_secs(9), "it took {took:?}");
}

#[test]
fn spinner_over_retention_is_stopped_late() {
    let rows = |count: i64, key: i64| (0..count).map(|n| [n, key]).collect::<Vec<_>>();
    for batches in [&[50_000][..], &[8000], &[8000; 10], &[10, 10, 10, 50_000, 10]] {
        assert_soon_stopped("t", &[], |local| batches.iter().for_each(|count| local.insert("t", &rows(*count, 1))));
    }
    for other_batches in [0, 20] {
        assert_soon_stopped("(SELECT n # salt AS n FROM t JOIN salts USING (k)) joined", &rows(20_000, 1), |local| {
            local.insert("salts", &[[1, 1]]);
            (0..other_batches).for_each(|_| local.insert("t", &rows(100, 2)));
        });
    }
}

#[test]
fn a_flood_of_costly_batches_gets_through_a_trial_beside_a_large_one_that_is_cheap() {
    let mut local = on_trial(
        Duration::from_millis(3),
        &format!(
            "CREATE TABLE t (n INT) WITH (retention = '1 hour'); CREATE MATERIALIZED VIEW v AS {HASHES} WHERE n > 0"
        ),
    );
    (0..20).for_each(|_| local.insert("t", &(1..=100).map(|n| [n]).collect::<Vec<_>>()));
    local.insert("t", &[[0]; 20_000]);
    local.seal();
    assert_eq!(local.select("v").unwrap(), [[2000, 32]]);
}

/// Each costly batch takes a third of the limit. At that pace a batch of the average size would take half a minute.
#[test]
fn a_flood_of_costly_batches_gets_through_a_trial_among_many_large_ones_that_are_cheap() {
    let mut local = on_trial(
        Duration::from_millis(3),
        &format!(
            "CREATE TABLE t (n INT) WITH (retention = '1 hour'); CREATE MATERIALIZED VIEW v AS {HASHES} WHERE n > 0"
        ),
    );
    for _ in 0..12 {
        local.insert("t", &(1..=100).map(|n| [n]).collect::<Vec<_>>());
        local.insert("t", &[[0]; 10_000]);
    }
    local.seal();
    assert_eq!(local.select("v").unwrap(), [[1200, 32]]);
}

/// The view hashes each row below each of four aggregates. Each costly batch takes a little over half of a trial's limit in all.
#[test]
fn large_batch_stops_flooded_view_that_spins_in_several_stages() {
    let stage = |below, _| format!("SELECT n + max(length(md5(n::text))) AS n FROM ({below}) below GROUP BY below.n");
    let query = (0..4).fold("SELECT n FROM t WHERE n > 0".to_owned(), stage);
    for cheap_rows in [0, 20_000] {
        let mut local = on_trial(
            Duration::from_micros(1500),
            &format!(
                "CREATE TABLE t (n INT) WITH (retention = '1 hour');
                 CREATE MATERIALIZED VIEW v AS SELECT count(*), max(n) FROM ({query}) stages"
            ),
        );
        (0..20).for_each(|batch| local.insert("t", &(1..=100).map(|n| [100 * batch + n]).collect::<Vec<_>>()));
        local.insert("t", &vec![[0]; cheap_rows]);
        local.seal();
        assert_eq!(local.select("v"), Ok(vec![vec![2000, 2128]]), "beside {cheap_rows} rows");
    }
}

/// A batch of so many rows gets the view stopped on trial. Returns its rows after `RESUME`.
fn rows_once_resumed(step: Duration, query: &str, rows: i64) -> Vec<Vec<i64>> {
    let table = "CREATE TABLE t (n INT) WITH (retention = '1 hour')";
    let mut local = on_trial(step, &format!("{table}; CREATE MATERIALIZED VIEW v AS {query}"));
    local.insert("t", &(0..rows).map(|n| [n]).collect::<Vec<_>>());
    local.seal();
    assert!(is_too_slow(&mut local, "v"));
    rows_after_resume(&mut local)
}

/// Resumes `v` in a trial, as the coordinator does once the backfill has failed.
fn rows_after_resume(local: &mut Local) -> Vec<Vec<i64>> {
    crate::resumption::resume(local, "v");
    local.seal();
    local.put_on_trial(local.view("v"));
    local.settle();
    local.select("v").unwrap()
}

#[test]
fn large_batch_stops_costly_view() {
    assert_eq!(rows_once_resumed(Duration::from_micros(2500), HASHES, 50_000), [[50_000, 32]]);
}

/// These batches used to hold up the pool for most of a minute, since a stop would have lost rows.
#[test]
fn a_view_that_would_be_through_within_a_minute_is_stopped_and_loses_no_rows() {
    assert_eq!(rows_once_resumed(Duration::from_micros(2500), HASHES, 8000), [[8000, 32]]);
    let query = "SELECT count(*), max(m # n) FROM t, generate_series(1, 256 + n * 0) m";
    assert_eq!(rows_once_resumed(Duration::from_millis(10), query, 20_000)[0][0], 20_000 * 256);
}

/// One row is within the limit, and 64 are not.
#[test]
fn series_step_stops_view() {
    let query = "SELECT count(*), max(n # g) FROM t, generate_series(1, 100000 + n * 0) g";
    assert_eq!(rows_once_resumed(Duration::from_millis(1), query, 100)[0][0], 10_000_000);
}

#[test]
fn costly_step_stops_view() {
    assert!(!is_stopped_on_trial(Duration::from_millis(40), &[200]));
}

#[test]
fn first_flood_stops_view() {
    let is_stopped = |batches: &[i64]| {
        let mut local = Local::supervised(1, 0, LIMIT, Duration::from_millis(3));
        local.define(&format!("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS {HASHES}"));
        local.settle();
        batches.iter().for_each(|rows| local.insert("t", &(0..*rows).map(|n| [n]).collect::<Vec<_>>()));
        local.seal();
        let is_stopped = is_too_slow(&mut local, "v");
        assert!(!is_stopped || local.simulated_cpu_time().0 < 3 * LIMIT, "it has held up the others for long");
        is_stopped
    };
    assert!(!is_stopped(&[50; 20]));
    assert!(is_stopped(&[1000]) && is_stopped(&[1000; 20]) && is_stopped(&[50, 1000, 50]));
}

#[test]
fn a_flood_does_not_excuse_the_costly_replay_of_an_edit() {
    let mut local = Local::supervised(1, 0, LIMIT, Duration::from_millis(3));
    local.define(
        "CREATE TABLE t (n INT, k INT); CREATE TABLE salts (k INT PRIMARY KEY, salt INT);
         CREATE MATERIALIZED VIEW v AS SELECT max(length(md5((n + salt)::text))) FROM t JOIN salts USING (k)",
    );
    local.settle();
    local.insert("t", &(0..10_000).map(|n| [n, 1]).collect::<Vec<_>>());
    local.seal();
    local.checkpoint();
    (0..50).for_each(|n| local.insert("t", &[[n, 2]; 10]));
    local.insert("salts", &[[1, 1]]);
    local.seal();
    assert!(is_too_slow(&mut local, "v"));
    assert!(local.simulated_cpu_time().0 < 10 * LIMIT);
}

/// An aggregate gathers many batches before it works on them, and the time for those must not count as one batch's.
#[test]
fn gathered_rows_stop_view() {
    for limit in [Duration::from_millis(500), Duration::from_secs(2)] {
        let mut local = Local::supervised(1, 0, limit, Duration::from_micros(25));
        local.define(&format!("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS {HASHES}"));
        local.settle();
        local.insert("t", &(0..200_000).map(|n| [n]).collect::<Vec<_>>());
        local.seal();
        assert_eq!(local.select("v").unwrap(), [[200_000, 32]]);
    }
}
