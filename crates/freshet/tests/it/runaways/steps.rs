//! An epoch that is far larger than the workers' memory runs in steps, through reads and crashes.

use super::*;

const MOVES: u64 = 600_000;

/// Two small workers, and a view of 200 MB whose rows all have the name of one port.
async fn one_busy_port() -> Scene {
    let mut scene = Scene::with_disk(2, "32MiB", "4GiB", "1h").await;
    scene
        .run(
            "CREATE TABLE ports (id INT PRIMARY KEY, name TEXT) WITH (on_conflict = 'replace'); CREATE TABLE moves (id INT, port INT);
             CREATE MATERIALIZED VIEW named AS SELECT m.id, p.name FROM moves m JOIN ports p ON p.id = m.port;
             CREATE MATERIALIZED VIEW counted AS SELECT left(name, 4), count(*) FROM named GROUP BY 1;
             INSERT INTO ports VALUES (1, rpad('Oslo', 300))",
        )
        .await;
    scene.run(&format!("INSERT INTO moves SELECT generate_series(1, {MOVES}), 1")).await;
    assert_eq!(scene.run_once_computed("SELECT * FROM counted").await, json!([["Oslo", MOVES]]));
    scene
}

#[tokio::test]
async fn an_edit_that_meets_all_rows_is_seen_whole_through_a_crash_and_passes_no_budget() {
    let mut scene = one_busy_port().await;
    let (before, both) = (scene.epoch, "SELECT counted.*, (SELECT left(name, 4) FROM ports WHERE id = 1) FROM counted");
    within_budget(scene.cluster.process_id("w1").unwrap(), 32, async {
        scene.run("INSERT INTO ports VALUES (1, rpad('Lima', 300))").await;
        scene.epoch = before;
        for read in 0.. {
            let rows = scene.run(both).await;
            if rows != json!([["Oslo", MOVES, "Oslo"]]) {
                assert_eq!(rows, json!([["Lima", MOVES, "Lima"]]));
                break;
            } else if read == 10 {
                scene.cluster.kill("w2").unwrap();
            }
            sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    assert_eq!(scene.stops().await, [""; 0]);
}
