//! No row, view or table can keep the cluster from getting past an epoch, and only the culprit falls behind or is stopped.

mod costly;
mod forks;
mod kept;
mod statements;
mod steps;
mod tables;

use std::fmt::Write;
use std::time::Duration;

use freshet_client::{Batch, Client, Error, Format, Status};
use freshet_launch::{Cluster, Layout, Role};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

/// It only keeps a failure from hanging.
const WAIT_MAX: Duration = Duration::from_secs(120);

/// Takes a long time if `n` is large, and no memory to speak of.
const SLOW: &str = "length(translate(repeat('a', n), repeat('b', n), ''))";

/// Ten thousand facts that all join one dimension row.
const DIMENSION: &str = "CREATE TABLE ports (id INT PRIMARY KEY, name TEXT) WITH (on_conflict = 'replace'); CREATE TABLE moves (id INT, port INT);
    CREATE MATERIALIZED VIEW named AS SELECT m.id, p.name FROM moves m JOIN ports p ON p.id = m.port;
    CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM moves m JOIN ports p ON p.id = m.port WHERE p.name <> ''";

/// How far a worker may pass its `--memory`.
const SLACK_MIB: u64 = 200;

fn status_mib(process: u32, field: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix(field)?.trim().strip_suffix(" kB")?.parse().ok());
    kib.unwrap_or(0) >> 10
}

fn resident_mib(process: u32) -> u64 {
    status_mib(process, "VmRSS:")
}

/// Runs `work`, and fails if the process meanwhile passes its budget with memory that the kernel can't take back.
async fn within_budget(process: u32, budget_mib: u64, work: impl Future<Output = ()>) {
    let watch = async {
        loop {
            let heap_mib = status_mib(process, "RssAnon:");
            assert!(heap_mib <= budget_mib + SLACK_MIB, "a worker of {budget_mib} MiB has {heap_mib} MiB");
            sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::select! {
        () = watch => {}
        () = work => {}
    }
}

fn forks(status: &Status) -> impl Iterator<Item = &Value> {
    status.others["forks"].as_array().unwrap().iter()
}

/// A cluster with a table and a view that have nothing to do with what the test does.
struct Scene {
    cluster: Cluster,
    client: Client,
    /// The newest epoch that a statement or a batch went into.
    epoch: u64,
    beats: u64,
    batches: u64,
    _directory: TempDir,
}

impl Scene {
    async fn new(workers: usize, memory: &str, cpu_limit: &str) -> Scene {
        Scene::with_disk(workers, memory, memory, cpu_limit).await
    }

    async fn with_disk(workers: usize, memory: &str, disk: &str, cpu_limit: &str) -> Scene {
        Scene::with_threads(workers, 1, memory, disk, cpu_limit).await
    }

    async fn with_threads(workers: usize, threads: usize, memory: &str, disk: &str, cpu_limit: &str) -> Scene {
        let settings = [("MEMORY", memory), ("CACHE_SIZE", disk), ("VIEW_CPU_LIMIT", cpu_limit)];
        Scene::with_settings(workers, threads, &settings).await
    }

    async fn with_settings(workers: usize, threads: usize, settings: &[(&str, &str)]) -> Scene {
        let environment = settings.iter().map(|(name, value)| (format!("FRESHET_{name}"), value.to_string())).collect();
        let gateway_flags = vec!["--memory=1GiB".to_owned()];
        Scene::with_layout(|layout| Layout { workers, threads, environment, gateway_flags, ..layout }).await
    }

    async fn with_layout(layout: impl FnOnce(Layout) -> Layout) -> Scene {
        let (_directory, cluster) = crate::support::cluster(layout).await;
        let mut scene = Scene { client: cluster.client(), cluster, epoch: 0, beats: 0, batches: 0, _directory };
        scene.run("CREATE TABLE beat (n INT); CREATE MATERIALIZED VIEW beats AS SELECT count(*) FROM beat").await;
        scene
    }

    /// A statement's rows, or its error code. It sees all that came before it.
    async fn ask(&mut self, sql: &str) -> Result<Value, String> {
        let answer = async {
            loop {
                match self.client.select(sql, self.epoch).await {
                    Ok(answer) => return Ok(answer),
                    Err(Error::Refused { refusal, .. }) => return Err(refusal.code),
                    Err(Error::Overloaded { .. }) => sleep(Duration::from_millis(100)).await,
                    Err(error) => panic!("{sql}: {error}"),
                }
            }
        };
        let answer = timeout(WAIT_MAX, answer).await.unwrap_or_else(|_| panic!("no answer to {sql}"))?;
        self.epoch = self.epoch.max(answer.epoch);
        Ok(json!(answer.rows))
    }

    async fn run(&mut self, sql: &str) -> Value {
        self.ask(sql).await.unwrap_or_else(|code| panic!("{sql}: {code}"))
    }

    /// For a query that follows much work. It waits for that first, since a gateway lets a query wait only for a minute.
    async fn run_once_computed(&mut self, query: &str) -> Value {
        self.until_computed().await;
        self.run(query).await
    }

    async fn send(&mut self, table: &str, csv: String, wait: Duration) -> Result<(), Error> {
        self.batches += 1;
        let batch = Batch::new(table, Format::Csv, csv);
        self.epoch = self.client.ingest(&format!("p{}", self.batches), 1, &batch, wait).await?.epoch;
        Ok(())
    }

    /// Shows that the unrelated view is still kept up.
    async fn beat(&mut self) {
        self.run("INSERT INTO beat VALUES (1)").await;
        self.beats += 1;
        assert_eq!(self.run("SELECT * FROM beats").await, json!([[self.beats]]));
    }

    async fn until(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let wait = async {
            loop {
                match self.client.status().await.unwrap() {
                    status if holds(&status) => return status,
                    _ => sleep(Duration::from_millis(50)).await,
                }
            }
        };
        timeout(WAIT_MAX, wait).await.unwrap_or_else(|_| panic!("it never happens that {what}"))
    }

    /// Waits until every view of the default pool has caught up or is stopped.
    async fn until_computed(&self) -> Status {
        let have_settled = |status: &Status| {
            let behind = || status.teams.iter().filter(|team| team.visible_epoch < self.epoch);
            status.visible_epoch >= self.epoch
                && forks(status).all(|fork| behind().all(|team| fork["team"] != team.name))
        };
        self.until("the views catch up", have_settled).await
    }

    /// Shows that the unrelated view is still kept up and that nothing is stopped, and gives the views that are in forks.
    async fn forked(&mut self) -> Vec<String> {
        self.beat().await;
        let status = self.client.status().await.unwrap();
        assert_eq!(status.others["stopped_views"], json!([]));
        let views = forks(&status).flat_map(|fork| fork["views"].as_array().unwrap());
        let mut names = Vec::from_iter(views.map(|name| name.as_str().unwrap().to_owned()));
        assert!(names.iter().all(|name| status.problems.concat().contains(name)), "{:?}", status.problems);
        names.sort();
        names
    }

    /// Has the forks that get nowhere pass their `max_lag`, and gives what is stopped.
    async fn stops_at_max_lag(&mut self) -> Vec<String> {
        self.run("ALTER POOL default SET (max_lag = '3 seconds')").await;
        let stops = self.stops().await;
        self.run("ALTER POOL default SET (max_lag = '1 hour')").await;
        stops
    }

    /// Waits until every view has caught up or is stopped, and gives what is stopped, each as its name and code.
    async fn stops(&mut self) -> Vec<String> {
        self.beat().await;
        let status = self.until_computed().await;
        let names: Vec<&str> = status.stops.iter().map(|stop| &*stop.name).collect();
        assert_eq!(status.others["stopped_views"], json!(names));
        status.stops.iter().map(|stop| format!("{} {}", stop.name, stop.code)).collect()
    }

    async fn widen_the_dimension(&mut self) {
        self.run(DIMENSION).await;
        self.run("INSERT INTO ports VALUES (1, 'Oslo')").await;
        self.run("INSERT INTO moves SELECT generate_series(1, 10000), 1").await;
        self.run("SELECT * FROM counted").await;
        self.run("INSERT INTO ports VALUES (1, repeat('x', 400000))").await;
    }

    /// Has the view `story` make 10 GB of one partition, which no step can divide.
    async fn lengthen_the_story(&mut self) {
        self.run(
            "CREATE TABLE t (id INT, body TEXT); CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM t;
             CREATE MATERIALIZED VIEW story AS SELECT string_agg(body, ',') OVER (ORDER BY id) FROM t",
        )
        .await;
        self.run("INSERT INTO t SELECT generate_series(1, 10000), repeat('x', 200)").await;
    }

    /// Stands in for the kernel's out-of-memory killer.
    async fn kill_large_workers_until_a_stop(&mut self, limit_mib: u64) {
        let client = self.cluster.client();
        let kernel = async {
            loop {
                for name in self.cluster.running(Role::Worker) {
                    if resident_mib(self.cluster.process_id(&name).unwrap()) > limit_mib {
                        self.cluster.restart(&name).unwrap();
                    }
                }
                sleep(Duration::from_millis(5)).await;
            }
        };
        let found = async move {
            while client.status().await.unwrap().stops.is_empty() {
                sleep(Duration::from_millis(20)).await;
            }
        };
        // A restart blocks this thread until the old process is gone, which must not count against the status's timeout.
        let found = tokio::task::spawn_blocking(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(async { timeout(WAIT_MAX, found).await })
        });
        tokio::select! {
            () = kernel => {}
            found = found => found.unwrap().expect("the view is stopped"),
        }
    }

    /// Sends batches of wide rows until the cluster says that memory holds them back.
    async fn fill(&mut self, table: &str) {
        for batch in 0..1000u64 {
            let mut csv = "id,body\n".to_owned();
            for id in batch * 5000..(batch + 1) * 5000 {
                let noise =
                    (1..=12u64).map(|part| format!("{:016x}", (id * 16 + part).wrapping_mul(0x9E37_79B9_7F4A_7C15)));
                writeln!(csv, "{id},{}", noise.collect::<String>()).unwrap();
            }
            if self.send(table, csv, WAIT_MAX).await.is_err() {
                let bottleneck = self.client.status().await.unwrap().bottleneck.unwrap_or_default();
                if bottleneck.starts_with("memory") || bottleneck.starts_with("disk") {
                    return;
                }
            }
        }
        panic!("a gigabyte did not fill the workers");
    }
}

#[tokio::test]
async fn a_slow_expression_holds_up_only_its_own_view_which_is_stopped_at_max_lag() {
    let mut scene = Scene::new(2, "1GiB", "500ms").await;
    // Each of the slow views is fused into one operator with a harmless one.
    scene
        .run(&format!(
            "CREATE TABLE t (id INT PRIMARY KEY, n INT);
             CREATE MATERIALIZED VIEW listed AS SELECT id, n + 1 AS m FROM t;
             CREATE MATERIALIZED VIEW slow_list AS SELECT id, {SLOW} AS m FROM t;
             CREATE MATERIALIZED VIEW reader AS SELECT sum(m) FROM slow_list;
             CREATE MATERIALIZED VIEW summed AS SELECT sum(n) FILTER (WHERE id > 0) FROM t;
             CREATE MATERIALIZED VIEW slow_filter AS SELECT count(*) FROM t WHERE {SLOW} > 1"
        ))
        .await;
    scene.run("INSERT INTO t VALUES (1, 5), (2, 900000)").await;
    assert_eq!(scene.forked().await, ["reader", "slow_filter", "slow_list"]);
    let stopped = ["slow_list", "reader", "slow_filter"].map(|name| format!("{name} pool_too_far_behind"));
    assert_eq!(scene.stops_at_max_lag().await, stopped);
    assert_eq!(scene.run("SELECT * FROM listed ORDER BY id").await, json!([[1, 6], [2, 900_001]]));
    assert_eq!(scene.run("SELECT * FROM summed").await, json!([[900_005]]));
    assert_eq!(scene.ask("SELECT * FROM slow_list").await.unwrap_err(), "view_failed");

    scene.run("UPDATE t SET n = 7 WHERE id = 2").await;
    let too_early = scene.ask("ALTER MATERIALIZED VIEW reader RESUME").await;
    assert_eq!(too_early.unwrap_err(), "object_not_in_prerequisite_state");
    scene.run("ALTER MATERIALIZED VIEW slow_list RESUME; ALTER MATERIALIZED VIEW listed RESUME").await;
    assert_eq!(scene.run("SELECT * FROM reader").await, json!([[12]]));
    assert_eq!(scene.stops().await, ["slow_filter pool_too_far_behind"]);
}

#[tokio::test]
async fn an_edit_that_replays_a_million_facts_stops_no_view() {
    let mut scene = Scene::with_disk(1, "64MiB", "2GiB", "500ms").await;
    // The window makes it a star join. The notes alone take more than the worker's memory when they are replayed.
    scene
        .run(
            "CREATE TABLE ports (id INT PRIMARY KEY, name TEXT) WITH (on_conflict = 'replace'); CREATE TABLE moves (at INT, port INT, note TEXT);
             CREATE TABLE clock (id INT PRIMARY KEY, at INT);
             CREATE MATERIALIZED VIEW noted AS SELECT name, count(*), max(length(md5(note))) FROM moves
             JOIN ports ON ports.id = port WHERE moves.at > (SELECT at FROM clock) GROUP BY name",
        )
        .await;
    scene.run("INSERT INTO ports VALUES (1, 'Oslo')").await;
    scene.run("INSERT INTO clock VALUES (1, 0)").await;
    for batch in 0..50 {
        let numbers = format!("generate_series({}, {}) n", batch * 20_000 + 1, (batch + 1) * 20_000);
        scene.run(&format!("INSERT INTO moves SELECT n, 1, repeat(md5(n::text), 4) FROM {numbers}")).await;
    }
    assert_eq!(scene.run_once_computed("SELECT * FROM noted").await, json!([["Oslo", 1_000_000, 32]]));
    scene.run("INSERT INTO ports VALUES (1, 'Lima')").await;
    assert_eq!(scene.stops().await, [""; 0]);
    assert_eq!(scene.run("SELECT * FROM noted").await, json!([["Lima", 1_000_000, 32]]));
}

/// The facts are one key on disk, and the edit's rows, records, journal and changes each take more than the budget.
#[tokio::test]
async fn edit_stops_join_never_although_it_replays_a_large_spilled_key() {
    let mut scene = Scene::with_disk(1, "32MiB", "4GiB", "500ms").await;
    // Without a primary key, `ports` is no dimension of a star join.
    scene
        .run(
            "CREATE TABLE ports (id INT, name TEXT); CREATE TABLE moves (at INT, port INT, note TEXT);
             CREATE MATERIALIZED VIEW listed AS SELECT at, note, name FROM moves JOIN ports ON ports.id = port;
             CREATE MATERIALIZED VIEW different AS SELECT name, count(DISTINCT note) FROM listed GROUP BY name",
        )
        .await;
    for batch in 0..20 {
        let numbers = format!("generate_series({}, {}) n", batch * 10_000 + 1, (batch + 1) * 10_000);
        scene.run(&format!("INSERT INTO moves SELECT n, 1, repeat(md5(n::text), 16) FROM {numbers}")).await;
    }
    within_budget(scene.cluster.process_id("w1").unwrap(), 32, async {
        scene.run("INSERT INTO ports VALUES (1, 'Oslo')").await;
        assert_eq!(scene.run_once_computed("SELECT * FROM different").await, json!([["Oslo", 200_000]]));
        // This gets in only when the worker has flushed what that epoch made.
        scene.run("INSERT INTO moves VALUES (0, 1, 'one more')").await;
        assert_eq!(scene.stops().await, [""; 0]);
    })
    .await;
    assert_eq!(scene.run("SELECT * FROM different").await, json!([["Oslo", 200_001]]));
}

#[tokio::test]
async fn batch_stops_view_never_if_its_rows_are_ordinary() {
    let mut scene = Scene::with_disk(1, "32MiB", "4GiB", "500ms").await;
    scene
        .run(
            "CREATE TABLE t (id INT);
             CREATE MATERIALIZED VIEW hashed AS SELECT sum(length(md5(repeat(id::text, 500)))) FROM t;
             CREATE MATERIALIZED VIEW padded AS SELECT id, lpad(id::text, 600) FROM t",
        )
        .await;
    within_budget(scene.cluster.process_id("w1").unwrap(), 32, async {
        scene.run("INSERT INTO t SELECT generate_series(1, 300000)").await;
        assert_eq!(scene.stops().await, [""; 0]);
    })
    .await;
    assert_eq!(scene.run("SELECT * FROM hashed").await, json!([[32 * 300_000]]));
}

#[tokio::test]
async fn a_row_that_renumbers_a_large_partition_stops_no_view() {
    let mut scene = Scene::with_disk(1, "1GiB", "4GiB", "500ms").await;
    scene
        .run(
            "CREATE TABLE t (id INT); CREATE MATERIALIZED VIEW numbered AS SELECT sum(a + b + c + d)::bigint FROM (
             SELECT row_number() OVER w AS a, rank() OVER w AS b, count(*) OVER w AS c, sum(sign(id + 1)) OVER w AS d
             FROM t WINDOW w AS (ORDER BY id)) numbers",
        )
        .await;
    scene.run("INSERT INTO t SELECT generate_series(1, 499999)").await;
    scene.run_once_computed("SELECT * FROM numbered").await;
    scene.run("INSERT INTO t VALUES (0)").await;
    assert_eq!(scene.stops().await, [""; 0]);
    assert_eq!(scene.run("SELECT * FROM numbered").await, json!([[2 * 500_000_u64 * 500_001]]));
}

/// Each of these views reads all of a group for one more row.
#[tokio::test]
async fn a_row_in_a_large_group_stops_no_view() {
    let mut scene = Scene::with_disk(1, "2GiB", "4GiB", "200ms").await;
    scene
        .run(
            "CREATE TABLE t (id INT); CREATE MATERIALIZED VIEW whole AS SELECT length(string_agg(id::text, '' ORDER BY id)),
             cardinality(array_agg(id ORDER BY id)), mode() WITHIN GROUP (ORDER BY id) FROM t",
        )
        .await;
    for part in 0..4 {
        scene
            .run(&format!("INSERT INTO t SELECT generate_series({part} * 250000 + 1, {part} * 250000 + 250000)"))
            .await;
    }
    scene.run("INSERT INTO t VALUES (7)").await;
    assert_eq!(scene.stops().await, [""; 0]);
    assert_eq!(scene.run("SELECT * FROM whole").await, json!([[5_888_897, 1_000_001, 7]]));
}

/// They all write to the same payloads, and whichever made those double was once charged for it.
#[tokio::test]
async fn many_modest_views_that_fill_the_memory_together_are_not_stopped() {
    let mut scene = Scene::with_disk(1, "64MiB", "8GiB", "1h").await;
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT id % 2 AS parity, repeat('x', 900 + {n}) FROM t;");
    scene.run(&format!("CREATE TABLE t (id INT); {}", (0..32).map(view).collect::<String>())).await;
    scene.run("INSERT INTO t SELECT generate_series(1, 20000)").await;
    assert_eq!(scene.stops().await, [""; 0]);
}

#[tokio::test]
async fn an_array_of_a_billion_copies_is_stopped_before_it_is_made() {
    let mut scene = Scene::new(1, "256MiB", "1h").await;
    scene
        .run(
            "CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW listed AS
             SELECT cardinality(array_agg(a.n)) FROM t a JOIN t b USING (n) JOIN t c USING (n)",
        )
        .await;
    within_budget(scene.cluster.process_id("w1").unwrap(), 256, async {
        scene.run("INSERT INTO t SELECT 1 FROM generate_series(1, 1000)").await;
        assert_eq!(scene.stops().await, ["listed out_of_memory"]);
    })
    .await;
}

#[tokio::test]
async fn array_agg_aborts_gateway_no_more() {
    let mut scene = Scene::new(1, "256MiB", "1h").await;
    let joins: String = (0..8).map(|n| format!(" JOIN t t{n} USING (k)")).collect();
    let query =
        format!("WITH t (k) AS (VALUES {}) SELECT cardinality(array_agg(k)) FROM t{joins}", ["(1)"; 100].join(", "));
    assert!(scene.ask(&query).await.is_err());
    assert_eq!(scene.stops().await, [""; 0]);
}

/// The payloads of the next epoch once began as large as those of the last, at the expense of the first view to send.
#[tokio::test]
async fn the_epoch_after_a_very_large_one_stops_no_view() {
    let mut scene = Scene::with_disk(1, "64MiB", "8GiB", "1h").await;
    scene
        .run(
            "CREATE TABLE t (id INT);
             CREATE MATERIALIZED VIEW padded AS SELECT id % 2 AS parity, repeat((id % 2)::text, 2000) FROM t",
        )
        .await;
    scene.run("INSERT INTO t SELECT generate_series(1, 250000)").await;
    scene.run("SELECT 1").await;
    scene.run("INSERT INTO t VALUES (1)").await;
    assert_eq!(scene.stops().await, [""; 0]);
}

#[tokio::test]
async fn a_worker_stays_within_its_budget_while_a_runaway_is_found_although_it_has_disk_to_spare() {
    let mut scene = Scene::with_disk(1, "256MiB", "8GiB", "1h").await;
    within_budget(scene.cluster.process_id("w1").unwrap(), 256, async {
        scene.lengthen_the_story().await;
        assert_eq!(scene.stops().await, ["story out_of_memory"]);
    })
    .await;
    assert_eq!(scene.run("SELECT * FROM counted").await, json!([[10_000]]));
}

#[tokio::test]
async fn a_slow_filter_in_a_family_of_views_takes_no_other_member() {
    let mut scene = Scene::new(1, "1GiB", "500ms").await;
    let view =
        |name: &str, filter: &str| format!("CREATE MATERIALIZED VIEW {name} AS SELECT count(*) FROM t WHERE {filter};");
    let family: String = (0..40).map(|n| view(&format!("v{n}"), &format!("n > {n}"))).collect();
    scene.run(&format!("CREATE TABLE t (n INT); {family} {}", view("slow", &format!("{SLOW} > 1")))).await;
    scene.run("INSERT INTO t VALUES (5), (900000)").await;
    assert_eq!(scene.forked().await, ["slow"]);
    assert_eq!(scene.run("SELECT * FROM v4").await, json!([[2]]));
}

#[tokio::test]
async fn a_word_count_gets_past_one_long_row() {
    let mut scene = Scene::new(2, "1GiB", "500ms").await;
    scene
        .run(
            "CREATE TABLE docs (body TEXT); CREATE MATERIALIZED VIEW words AS
             SELECT word, count(*) FROM docs, regexp_split_to_table(body, ' ') word GROUP BY word",
        )
        .await;
    scene.run("INSERT INTO docs VALUES (repeat('a ', 200000))").await;
    let is_stopped = !scene.stops().await.is_empty();
    let expected = if is_stopped { Err("view_failed".to_owned()) } else { Ok(json!([[200_000]])) };
    assert_eq!(scene.ask("SELECT count FROM words WHERE word = 'a'").await, expected);
}

#[tokio::test]
async fn a_view_that_only_shares_an_exploding_join_goes_on_and_keeps_what_it_covers() {
    let mut scene = Scene::new(2, "1GiB", "1s").await;
    let pairs = "SELECT count(*), max(a.x * b.x) FROM f a JOIN f b USING (port)";
    scene
        .run(&format!(
            "CREATE TABLE f (id INT, port INT, x FLOAT) WITH (retention = '1 second');
             CREATE MATERIALIZED VIEW small AS {pairs} WHERE a.id < 10 AND b.id < 10;
             CREATE MATERIALIZED VIEW near AS {pairs} WHERE (a.x - b.x) * (a.x - b.x) < 0.01 AND a.id <> b.id + 0 * a.port;
             CREATE MATERIALIZED VIEW hog AS {pairs}"
        ))
        .await;
    scene.run("INSERT INTO f SELECT n, 1, n FROM generate_series(0, 4) n").await;
    sleep(Duration::from_millis(1500)).await;
    scene.run("INSERT INTO f SELECT n, 1, n FROM generate_series(5, 100000) n").await;
    assert_eq!(scene.forked().await, ["hog", "near"]);
    assert_eq!(scene.run("SELECT * FROM small").await, json!([[100, 81.0]]));

    // Resuming a view that is running must not build it again from what is retained.
    scene.run("DROP MATERIALIZED VIEW near, hog; ALTER MATERIALIZED VIEW small RESUME").await;
    scene.run("INSERT INTO f SELECT n, 1, 0 FROM generate_series(9, 100000) n").await;
    assert_eq!(scene.stops().await, [""; 0]);
    assert_eq!(scene.run("SELECT * FROM small").await, json!([[121, 81.0]]));
}

#[tokio::test]
async fn a_wide_dimension_row_forks_the_view_that_copies_it() {
    let mut scene = Scene::new(2, "64MiB", "2s").await;
    scene.widen_the_dimension().await;
    assert!(scene.forked().await.contains(&"named".to_owned()));
    scene.run("DROP MATERIALIZED VIEW named").await;
    assert_eq!(scene.run("SELECT * FROM counted").await, json!([[10_000]]));
    scene.cluster.check_alive().unwrap();
}

#[tokio::test]
async fn a_window_whose_results_grow_with_its_frame_is_stopped_before_it_kills_a_worker() {
    let mut scene = Scene::new(1, "64MiB", "1h").await;
    scene.lengthen_the_story().await;
    assert_eq!(scene.stops().await, ["story out_of_memory"]);
    assert!(resident_mib(scene.cluster.process_id("w1").unwrap()) < 1000);
}

/// No thread sees more than a small part of what it allocates.
#[tokio::test]
async fn a_runaway_that_is_spread_over_many_threads_is_stopped_within_the_budget() {
    let mut scene = Scene::with_threads(1, 32, "256MiB", "4GiB", "1h").await;
    scene
        .run(
            "CREATE TABLE t (part INT, id INT, body TEXT);
             CREATE MATERIALIZED VIEW stories AS SELECT string_agg(body, '') OVER (PARTITION BY part ORDER BY id) FROM t",
        )
        .await;
    within_budget(scene.cluster.process_id("w1").unwrap(), 256, async {
        scene.run("INSERT INTO t SELECT n % 128, n, repeat('x', 200) FROM generate_series(1, 128000) n").await;
        assert_eq!(scene.stops().await, ["stories out_of_memory"]);
    })
    .await;
}

#[tokio::test]
async fn many_threads_keep_a_small_worker_within_its_budget_through_steps_and_flushes() {
    let mut scene = Scene::with_threads(1, 64, "32MiB", "4GiB", "2s").await;
    scene
        .run(
            "CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT count(n) FROM
             (SELECT lag(id) OVER (PARTITION BY id % 50000 ORDER BY repeat('p', 400) || id) AS n FROM t) x",
        )
        .await;
    within_budget(scene.cluster.process_id("w1").unwrap(), 32, async {
        scene.run("INSERT INTO t SELECT generate_series(1, 150000)").await;
        assert_eq!(scene.run_once_computed("TABLE v").await, json!([[100_000]]));
    })
    .await;
}

#[tokio::test]
async fn spinner_on_swapped_memory_is_forked_off() {
    let mut scene = Scene::with_disk(1, "32MiB", "4GiB", "2s").await;
    let wide = "(SELECT k, repeat('y', 5000 * k) || id AS body FROM t)";
    scene
        .run(&format!(
            "CREATE TABLE t (id INT, k INT); CREATE MATERIALIZED VIEW v AS
             SELECT count(*) FROM {wide} a JOIN {wide} b USING (k) WHERE least(a.body, b.body) = ''"
        ))
        .await;
    scene.run("INSERT INTO t SELECT generate_series(1, 70000), 1").await;
    assert_eq!(scene.forked().await, ["v"]);
}

/// The workers believe that they have far more memory than the kernel lets them have.
#[tokio::test]
async fn a_view_that_gets_its_workers_killed_is_found() {
    let mut scene = Scene::new(2, "64GiB", "1h").await;
    scene.widen_the_dimension().await;
    scene.kill_large_workers_until_a_stop(400).await;
    assert_eq!(scene.stops().await, ["named worker_died"]);
    assert_eq!(scene.run("SELECT * FROM counted").await, json!([[10_000]]));
}

#[tokio::test]
async fn early_deaths_stop_the_view_that_causes_them() {
    let mut scene = Scene::new(1, "64GiB", "2s").await;
    scene
        .run(
            "CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM t;
             CREATE MATERIALIZED VIEW wide AS SELECT DISTINCT repeat(id::text, n) FROM t; INSERT INTO t VALUES (0, 1)",
        )
        .await;
    scene.beat().await;
    let limit_mib = resident_mib(scene.cluster.process_id("w1").unwrap()) + 24;
    scene.run("INSERT INTO t SELECT generate_series(1, 4000), 40000").await;
    scene.kill_large_workers_until_a_stop(limit_mib).await;
    assert_eq!(scene.stops().await, ["wide worker_died"]);
    assert_eq!(scene.run("TABLE counted").await, json!([[4001]]));
}

/// An allocation that fails aborts the process, which no `catch_unwind` sees.
#[tokio::test]
async fn a_worker_whose_operator_aborts_names_the_view_and_starts_afresh() {
    let mut scene = Scene::new(1, "64GiB", "1h").await;
    let worker = scene.cluster.process_id("w1").unwrap();
    let limit = Rlimit { current: Some(3 << 30), maximum: None };
    prlimit(Pid::from_raw(worker as i32), Resource::As, limit).unwrap();
    scene.lengthen_the_story().await;
    assert_eq!(scene.stops().await, ["story internal_error"]);
    scene.cluster.check_alive().unwrap();
}

#[tokio::test]
async fn a_drop_takes_effect_while_an_older_epoch_is_stuck() {
    let mut scene = Scene::new(2, "1GiB", "1h").await;
    scene.run(&format!("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW slow AS SELECT sum({SLOW}) FROM t")).await;
    scene.run("INSERT INTO t SELECT 900000 + n FROM generate_series(1, 20) n").await;
    // The cluster must not call itself healthy meanwhile.
    let noticed = async {
        while scene.client.status().await.unwrap().state == "healthy" {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(WAIT_MAX, noticed).await.expect("the status shows it");
    scene.epoch = 0;
    scene.run("DROP TABLE t CASCADE").await;
    assert_eq!(scene.stops().await, [""; 0]);
}

#[tokio::test]
async fn a_full_table_holds_up_no_other_and_takes_deletes() {
    let mut scene = Scene::new(1, "32MiB", "1h").await;
    scene.run("CREATE TABLE k (id INT PRIMARY KEY, body TEXT) WITH (on_conflict = 'replace')").await;
    scene.fill("k").await;
    assert_eq!(scene.stops().await, [""; 0]);
    for part in 0..4 {
        scene.run(&format!("DELETE FROM k WHERE id % 4 = {part}")).await;
    }
    scene.run("INSERT INTO k VALUES (1, 'room again')").await;
    assert_eq!(scene.run("SELECT count(*) FROM k").await, json!([[1]]));
}

#[tokio::test]
async fn a_lone_survivor_is_not_given_more_than_it_can_hold() {
    lose_all_workers_but_one(Duration::ZERO).await;
}

/// Each death begins a generation, whose members at first report the sizes that they had in the last.
#[tokio::test]
async fn neither_is_the_survivor_of_workers_that_die_one_after_another() {
    lose_all_workers_but_one(Duration::from_millis(150)).await;
}

/// The state must be too large for one worker whenever the checkpoints come. Each member keeps 9 MiB of it in memory
/// even after a flush, and one worker is given up to 80 MiB, so eight members would be too few.
async fn lose_all_workers_but_one(pause: Duration) {
    let mut scene = Scene::new(12, "64MiB", "1h").await;
    scene.run("CREATE TABLE k (id INT PRIMARY KEY, body TEXT)").await;
    for part in 0..10 {
        let ids = format!("generate_series({part} * 10000, {part} * 10000 + 9999) id");
        scene.run(&format!("INSERT INTO k SELECT id, repeat(md5(id::text), 35) FROM {ids}")).await;
    }
    scene.run("SELECT id FROM k WHERE id = 0").await;
    sleep(Duration::from_secs(1)).await;
    let victims = scene.cluster.running(Role::Worker).split_off(1);
    for name in &victims {
        scene.cluster.kill(name).unwrap();
        std::thread::sleep(pause);
    }
    let told = async {
        while !scene.client.status().await.unwrap().problems.concat().contains("add workers") {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(WAIT_MAX, told).await.expect("the status says what is lacking");
    victims.iter().for_each(|name| scene.cluster.restart(name).unwrap());
    assert_eq!(scene.stops().await, [""; 0]);
    assert_eq!(scene.run("SELECT count(*) FROM k").await, json!([[100_000]]));
}

#[tokio::test]
async fn views_that_share_the_state_which_fills_a_worker_are_stopped_together() {
    let mut scene = Scene::new(1, "32MiB", "1h").await;
    let tops = "(SELECT id, max(body) AS top FROM t GROUP BY id) tops";
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} AS SELECT count(*) FROM {tops} WHERE top > '{n}';");
    scene.run(&format!("CREATE TABLE t (id INT, body TEXT); {}", (0..4).map(view).collect::<String>())).await;
    scene.fill("t").await;
    scene.run("INSERT INTO t VALUES (1, 'room again')").await;
    assert_eq!(scene.stops().await, [0, 1, 2, 3].map(|n| format!("v{n} out_of_memory")));
}
