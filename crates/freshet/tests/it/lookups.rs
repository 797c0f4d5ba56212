//! Lookups go to the owners of their keys, and are answered beside the engine's work. They must still see whole epochs.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_launch::{Layout, Role};
use futures::future::join_all;
use tokio::time::sleep;

use crate::support::cluster;

/// These rows all get a new round in one statement, and move to another group.
const CHANGING_ROWS: usize = 2000;

#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_sees_one_whole_epoch_while_workers_join_die_and_spill() {
    let worker_flags = vec!["--memory=32MiB".into()];
    let (_directory, mut cluster) =
        cluster(|layout| Layout { workers: 3, threads: 2, gateways: 1, worker_flags, ..layout }).await;
    let client = cluster.client();
    let ddl = format!(
        "CREATE TABLE t (id INT PRIMARY KEY, round INT, filler TEXT) WITH (on_conflict = 'replace');
         CREATE MATERIALIZED VIEW v AS SELECT id, round, (id + round) % {CHANGING_ROWS} AS slot, filler FROM t;
         CREATE INDEX ON v (slot);
         INSERT INTO t SELECT i, 0, '' FROM generate_series(1, {CHANGING_ROWS}) AS s(i)"
    );
    let loaded = client.sql(&ddl).await.unwrap().epoch;
    let is_over = AtomicBool::new(false);

    let write = async {
        let mut rounds = BTreeMap::from([(loaded, 0)]);
        for round in (1..).take_while(|_| !is_over.load(Relaxed)) {
            let insert =
                format!("INSERT INTO t SELECT i, {round}, '' FROM generate_series(1, {CHANGING_ROWS}) AS s(i)");
            rounds.insert(client.sql(&insert).await.unwrap().epoch, round);
        }
        rounds
    };
    let read = async |(relation, column): (&str, &str)| {
        let mut seen = Vec::new();
        while !is_over.load(Relaxed) {
            let first = 1 + seen.len() % 1000;
            let keys = format!("{first}, {}, {}", first + 1, first + 500);
            let query = match column {
                "range" => format!("SELECT id, round FROM {relation} WHERE slot >= {first} ORDER BY slot LIMIT 3"),
                _ => format!("SELECT id, round FROM {relation} WHERE {column} IN ({keys})"),
            };
            let answer = client.select(&query, loaded).await.unwrap();
            assert_eq!(answer.rows.len(), 3, "{query}: {:?}", answer.rows);
            seen.push(answer);
        }
        seen
    };
    let disturb = async {
        let pause = || sleep(Duration::from_secs(1));
        pause().await;
        cluster.add(Role::Worker).unwrap();
        cluster.settle().await.unwrap();
        cluster.kill("w1").unwrap();
        pause().await;
        cluster.settle().await.unwrap();
        // These rows are more than the workers' memory holds. No lookup finds them, since their slots are not positive.
        for part in 0..10 {
            let (first, last) = (part * 5000 + 1, (part + 1) * 5000);
            let rows = format!("SELECT -i, 0, repeat(md5(i::text), 20) FROM generate_series({first}, {last}) AS s(i)");
            client.sql(&format!("INSERT INTO t {rows}")).await.unwrap();
        }
        pause().await;
        cluster.restart("w1").unwrap();
        cluster.settle().await.unwrap();
        pause().await;
        is_over.store(true, Relaxed);
    };
    let readers = join_all([("t", "id"), ("v", "id"), ("v", "slot"), ("v", "range")].repeat(8).into_iter().map(read));
    let (rounds, seen, ()) = tokio::join!(write, readers, disturb);
    println!("{} lookups", seen.iter().map(Vec::len).sum::<usize>());
    for answer in seen.iter().flatten() {
        let (_, round) = rounds.range(..=answer.epoch).next_back().unwrap();
        assert!(answer.rows.iter().all(|row| row[1] == *round), "{:?} at epoch {}", answer.rows, answer.epoch);
    }
}
