//! Large tables of events: the workers scan them, and an index in the store finds their rows. Neither changes an answer.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_protocol::Kind;
use tokio::time::sleep;

use crate::cluster::SCANS;
use crate::sessions::{Link, Scene};

const COLUMNS: &str = "id INT, truck INT, at TIMESTAMPTZ, speed FLOAT8, kg NUMERIC(9, 2), note TEXT";
const TRUCKS: &str = "CREATE TABLE trucks (id INT PRIMARY KEY, depot INT, name TEXT);
    INSERT INTO trucks SELECT n, n % 3, 'truck ' || n FROM generate_series(0, 89) n";
const BATCH_ROWS: usize = 20_000;

fn batch(number: usize) -> String {
    format!(
        "SELECT n, nullif(n % 101, 100), timestamptz '2027-01-01Z' + n / 100 * INTERVAL '1 second', n % 97 / 7.0::float8, n % 1000 / 4.0,
            'note ' || n % 5003 FROM generate_series({number} * {BATCH_ROWS}, {number} * {BATCH_ROWS} + {BATCH_ROWS} - 1) n"
    )
}

async fn load(link: &Link, tables: &[&str], batches: std::ops::Range<usize>) {
    for number in batches {
        link.run(&tables.iter().map(|table| format!("INSERT INTO {table} {};", batch(number))).collect::<String>())
            .await;
    }
}

/// A materialized copy is read in another way altogether.
async fn compare(link: &Link, queries: &[&str], tables: &[&str]) {
    for query in queries {
        let wanted = link.ask(&query.replace('#', "copied")).await;
        assert!(!wanted.is_empty() && wanted != "42601", "{query}");
        for table in tables {
            link.gets(&query.replace('#', table), &wanted).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_workers_scan_events_under_the_readers_policies_and_through_their_loss() {
    let ddl = format!("CREATE TABLE pings ({COLUMNS}); CREATE MATERIALIZED VIEW copied AS TABLE pings; {TRUCKS}");
    let scene = Scene::start(&ddl).await;
    let link = scene.administrator().await;
    load(&link, &["pings"], 0..20).await;
    let queries = [
        "SELECT truck % 10, count(*), avg(speed), sum(kg), stddev(speed), max(note), bool_or(id = 7) FROM # GROUP BY 1",
        "SELECT count(*) FILTER (WHERE speed > 3), sum(1 / (id % 9)) FILTER (WHERE id % 9 > 0) FROM # WHERE truck < 50",
        "SELECT date_bin('10 minutes', at, '2027-01-01Z'), min(speed) FROM # WHERE at < '2027-01-01 00:40Z' GROUP BY 1",
        "SELECT truck % 3, percentile_cont(0.9) WITHIN GROUP (ORDER BY speed), count(DISTINCT speed) FROM # GROUP BY 1",
        "SELECT depot, sum(speed) FROM # e JOIN trucks t ON t.id = e.truck WHERE t.name <> 'truck 5' GROUP BY 1",
        "SELECT count(*), count(t.id) FROM # e LEFT JOIN trucks t ON t.id = e.truck",
        "SELECT count(*) FROM trucks t WHERE NOT EXISTS (SELECT FROM # e WHERE e.truck = t.id AND e.id % 80000 = 3)",
        "SELECT id FROM # ORDER BY speed * kg DESC, id LIMIT 5 OFFSET 3",
        "SELECT DISTINCT ON (truck) truck, id FROM # WHERE truck > 95 ORDER BY truck, at DESC, id",
        "SELECT id, note FROM # WHERE note LIKE '%e 5002' AND id % 2 = 0",
        "SELECT id, lag(id) OVER (ORDER BY id) FROM # WHERE id % 50000 = 1",
        "SELECT count(*), max(n) FROM (SELECT id, count(*) AS n FROM # GROUP BY 1) it",
        "SELECT sum(1 / (id - 5)) FROM #",
        "SELECT floor(extract(epoch FROM at) / 600) * 600, avg(speed) FROM # WHERE at > now() - INTERVAL '900 years' GROUP BY 1",
        "SELECT id FROM # WHERE 1 / (id - 5) = 7",
    ];
    while SCANS.load(Relaxed) < queries.len() {
        compare(&link, &queries, &["pings", "pings"]).await;
    }
    link.run(&format!("BEGIN; INSERT INTO pings {}", batch(20))).await;
    link.gets("SELECT count(*) FROM pings WHERE id % 2 = 0", "210000").await;
    link.run("ROLLBACK").await;

    link.run("CREATE POLICY few ON trucks USING (id < 9 AND id <> 4)").await;
    let ann = scene.connect(&scene.token("ann", &["pings", "copied", "trucks"], &[]).await).await;
    ann.gets("SELECT count(DISTINCT t.id), min(1 / (t.id - 4)) FROM pings JOIN trucks t ON t.id = truck", "8,-1").await;
    compare(&ann, &queries[4..7], &["pings"]).await;
    link.run("ALTER TABLE pings ENABLE ROW LEVEL SECURITY").await;
    ann.gets("SELECT count(*), sum(1 / (id - 5)) IS NULL FROM pings", "0,t").await;

    let wanted = link.ask(&queries[0].replace('#', "pings")).await;
    let lose = async {
        sleep(Duration::from_millis(20)).await;
        scene.cluster.workers[0].abort();
    };
    let ask = async {
        for _ in 0..3 {
            link.gets(&queries[0].replace('#', "pings"), &wanted).await;
        }
    };
    tokio::join!(lose, ask);
}

/// Waits until there are runs, and they have stopped changing.
async fn settled_runs(scene: &Scene) -> Vec<freshet_protocol::ObjectKey> {
    let mut runs = Vec::new();
    loop {
        sleep(Duration::from_secs(3)).await;
        let earlier = std::mem::replace(&mut runs, scene.cluster.store().list_objects(Kind::Index).await);
        if !runs.is_empty() && runs == earlier {
            return runs;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_in_the_store_spares_the_slices_and_may_be_lost() {
    let ddl = format!(
        "CREATE TABLE pings ({COLUMNS}) WITH (retention = '1 day'); CREATE MATERIALIZED VIEW copied AS TABLE pings; {TRUCKS}"
    );
    let scene = Scene::start(&ddl).await;
    let (link, store) = (scene.administrator().await, scene.cluster.store());
    load(&link, &["pings"], 0..6).await;
    link.run("CREATE INDEX by_truck ON pings (truck, at); CREATE INDEX by_note ON pings (note)").await;
    let queries = [
        "SELECT id FROM # WHERE truck = 7 AND at BETWEEN '2027-01-01 00:03Z' AND '2027-01-01 00:25Z' ORDER BY at",
        "SELECT count(*), sum(id) FROM # WHERE truck IN (0, 3, 99)",
        "SELECT count(*), sum(id) FROM # WHERE truck IS NULL",
        "SELECT count(*), sum(id) FROM # WHERE truck > 2",
        "SELECT count(*), sum(id) FROM # WHERE at >= '2027-01-01 00:19:59Z'",
        "SELECT count(*), sum(id) FROM # WHERE (truck, at) > (99, '2027-01-01 00:10Z')",
        "SELECT id FROM # WHERE truck = 5 ORDER BY at DESC LIMIT 700",
        "SELECT id, kg FROM # WHERE note LIKE 'note 500_' AND speed < 1",
        "SELECT count(*), sum(e.id) FROM trucks t JOIN # e ON e.truck = t.id WHERE t.name = 'truck 8'",
        "SELECT count(*) FROM # a JOIN # b ON b.id = a.id + 1 WHERE a.truck = 1 AND b.truck = 2",
    ];
    for number in 6..9 {
        load(&link, &["pings"], number..number + 1).await;
        compare(&link, &queries, &["pings"]).await;
    }
    let runs = settled_runs(&scene).await;
    compare(&link, &queries, &["pings"]).await;

    let (other, total) = (scene.administrator().await, queries[1].replace('#', "pings"));
    let before = link.ask(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {total}")).await;
    load(&other, &["pings"], 9..12).await;
    store.delete(runs.iter().step_by(2).map(ToString::to_string).collect()).await;
    compare(&other, &queries, &["pings"]).await;
    settled_runs(&scene).await;
    link.gets(&format!("{total}; COMMIT"), &before).await;

    let ann = scene.connect(&scene.token("ann", &["pings", "copied", "trucks"], &[]).await).await;
    compare(&ann, &queries[..2], &["pings"]).await;
    link.run("ALTER TABLE pings ENABLE ROW LEVEL SECURITY").await;
    ann.gets("SELECT count(*) FROM pings WHERE truck = 7", "0").await;

    // Only the index has the first rows now.
    let trail =
        "SELECT id FROM pings WHERE truck = 7 AND at < '2027-01-01 00:00:02Z' AND at > now() - INTERVAL '900 years'";
    let segments = store.list_objects(Kind::Segment).await;
    store.delete(segments.iter().take(segments.len() / 2).map(ToString::to_string).collect()).await;
    link.comes_to_get(trail, "108 7").await;

    link.run("TRUNCATE pings").await;
    link.gets(trail, "").await;
    while !store.list_objects(Kind::Index).await.is_empty() {
        sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_in_the_store_has_no_late_or_expired_rows() {
    let ddl = format!(
        "CREATE TABLE pings ({COLUMNS}, WATERMARK FOR at AS at - INTERVAL '1 minute') WITH (retention = '15 seconds');
        CREATE TABLE plain ({COLUMNS}, WATERMARK FOR at AS at - INTERVAL '1 minute') WITH (retention = '15 seconds')"
    );
    let scene = Scene::start(&ddl).await;
    let link = scene.administrator().await;
    for number in [1, 2, 0, 3, 4] {
        load(&link, &["pings", "plain"], number..number + 1).await;
        sleep(Duration::from_secs(1)).await;
    }
    link.run("CREATE INDEX ON pings (truck)").await;
    let (store, mut counts, mut had_runs) = (scene.cluster.store(), Vec::new(), false);
    loop {
        // The two are listed one after the other, so a batch may expire in between.
        let count = async |table| link.ask(&format!("SELECT count(*) FROM {table} WHERE truck = 7")).await;
        let (before, indexed, after) = (count("plain").await, count("pings").await, count("plain").await);
        assert!(before != after || indexed == before, "{indexed} rows in place of {before}");
        counts.push(indexed);
        let has_runs = !store.list_objects(Kind::Index).await.is_empty();
        if after == "0" && !has_runs {
            break;
        }
        had_runs |= has_runs;
        sleep(Duration::from_millis(200)).await;
    }
    counts.dedup();
    assert!(had_runs && counts.len() > 1, "{counts:?}");
}
