//! Ad-hoc queries over what an append-only table retains.

use serde_json::json;

use crate::cluster::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn a_select_from_an_append_only_table_agrees_with_a_view() {
    let cluster = Cluster::start(
        "CREATE TABLE events (at TIMESTAMPTZ, k INT, WATERMARK FOR at AS at - INTERVAL '1 minute');
         CREATE TABLE other (k INT);
         CREATE TABLE names (k INT PRIMARY KEY, name TEXT);
         CREATE MATERIALIZED VIEW every AS SELECT at, k FROM events;
         INSERT INTO names VALUES (1, 'one'), (2, 'two')",
    )
    .await;
    assert_eq!(cluster.select("SELECT * FROM events LIMIT 5", 1).await, json!([]));
    // Those that are not of the newest hour so far are late.
    for hour in [5, 6, 1, 7, 2] {
        let rows = format!("SELECT '2020-01-01 0{hour}:00Z', n % 3 FROM generate_series(1, 10000) n");
        let epoch = cluster.sql(&format!("INSERT INTO events {rows}; INSERT INTO other VALUES (1)")).await;
        cluster.select("SELECT 1", epoch).await;
    }
    let epoch = cluster.sql("ALTER TABLE events ADD note TEXT; INSERT INTO events VALUES (NULL, 9, 'new')").await;
    assert_eq!(cluster.select("SELECT count(*), count(note) FROM events", epoch).await, json!([[30_001, 1]]));
    for query in [
        "SELECT at, k, count(*) FROM {} GROUP BY 1, 2 ORDER BY 1, 2",
        "SELECT name, count(*) FROM {} JOIN names USING (k) JOIN other USING (k) GROUP BY 1",
        "SELECT at, k FROM {} ORDER BY at, k DESC LIMIT 3",
        "SELECT k + 1 FROM {} WHERE k = 2 LIMIT 5000 OFFSET 4990",
        "SELECT k FROM {} WHERE k = 2 OFFSET 9990",
        "SELECT k FROM {} LIMIT 0",
    ] {
        let expected = cluster.select(&query.replace("{}", "every"), epoch).await;
        assert_eq!(cluster.select(&query.replace("{}", "events"), epoch).await, expected, "{query}");
    }
    let epoch = cluster.sql("INSERT INTO other SELECT k FROM events WHERE note = 'new'").await;
    assert_eq!(cluster.select("SELECT max(k) FROM other", epoch).await, json!([[9]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_is_met_from_the_newest_batches_and_expired_ones_are_left_out() {
    let cluster = Cluster::start("CREATE TABLE events (n INT)").await;
    let mut epoch = 0;
    for n in 0..4 {
        epoch = cluster.sql(&format!("INSERT INTO events VALUES ({n}), ({n})")).await;
    }
    // The oldest batch would make it fail.
    assert_eq!(cluster.select("SELECT n FROM events WHERE 6 / n > 0 LIMIT 2", epoch).await, json!([[3], [3]]));
    let (status, reply) =
        cluster.post(0, "/v1/sql", "text/plain", "SELECT n FROM events WHERE 6 / n > 0 LIMIT 7").await;
    assert_eq!((status, &reply["error"]["code"]), (400, &json!("division_by_zero")));

    cluster.sql("ALTER TABLE events SET (retention = '1 millisecond')").await;
    let epoch = cluster.sql("ALTER TABLE events SET (retention = '1 day'); INSERT INTO events VALUES (7)").await;
    assert_eq!(cluster.select("SELECT * FROM events", epoch).await, json!([[7]]));
}
