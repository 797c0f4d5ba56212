//! Small batches, after the coordinator has gathered them into bundles.

use std::time::Duration;

use freshet_net::Clock;
use freshet_protocol::Kind;
use serde_json::json;

use crate::cluster::Cluster;
use crate::postgres::{conninfo, listen};

#[tokio::test(flavor = "multi_thread")]
async fn merged_batches_give_new_views_and_open_transactions_the_same_rows() {
    let ddl = "CREATE TABLE t (n INT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 minute');
               INSERT INTO t VALUES (1, '2026-01-01 08:00')";
    let mut cluster = Cluster::start_adjusted(ddl, Clock::System, |config| {
        (config.log_block_entries, config.orphan_epochs, config.collect_interval) = (4, 45, Duration::from_millis(50));
        (config.checkpoint_interval, config.checkpoint_interval_max) =
            (config.collect_interval, config.collect_interval);
    })
    .await;
    cluster.sql("INSERT INTO t VALUES (1000000, '2026-01-01 07:00'), (2, '2026-01-01 08:00')").await;
    cluster.sql("ALTER TABLE t ADD COLUMN note TEXT").await;
    let first_segments = cluster.store().list_objects(Kind::Segment).await;

    let address = listen(&mut cluster, |_| {}).await;
    let (reader, connection) = tokio_postgres::connect(&conninfo(address, ""), tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    reader.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await.unwrap();
    let read = async || reader.query_one("SELECT sum(n) FROM t", &[]).await.unwrap().get::<_, i64>(0);
    assert_eq!(read().await, 3);
    let (mut written, mut are_gone) = (0, false);
    while !are_gone {
        written += 1;
        cluster.sql("INSERT INTO t VALUES (1, '2026-01-01 08:00', 'new')").await;
        let segments = cluster.store().list_objects(Kind::Segment).await;
        are_gone = first_segments.iter().all(|first| !segments.contains(first));
    }
    assert_eq!(read().await, 3);

    let totals = "SELECT sum(n), count(note), (SELECT sum(n) FROM t_late) AS late FROM t";
    let epoch = cluster.sql(&format!("CREATE MATERIALIZED VIEW totals AS {totals}")).await;
    for query in ["TABLE totals", totals] {
        assert_eq!(cluster.select(query, epoch).await, json!([[3 + written, written, 1_000_000]]));
    }
}
