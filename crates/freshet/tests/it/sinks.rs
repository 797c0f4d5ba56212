//! Sinks against real destinations. The checks are in Python, whose libraries read what the sinks have written.

use std::process::Command;
use std::time::Duration;

use freshet_launch::{Cluster, Layout};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use parquet::file::metadata::ParquetMetaDataReader;

use crate::broker::{Broker, guard};
use crate::s3::S3;
use crate::support::{BINARY, cluster, in_repository, succeeds};

fn check(name: &str) {
    succeeds(
        Command::new("python3").arg(in_repository("crates/freshet/tests/it/scripts/sinks.py")).args([BINARY, name]),
    );
}

#[test]
fn a_statement_that_cannot_work_is_refused_and_only_administrators_have_sinks() {
    check("statements");
}

#[test]
fn a_backlog_outlasts_a_pause_and_a_restart_but_not_max_backlog() {
    check("backlog");
}

#[test]
fn a_sink_waits_out_an_error_and_sends_only_what_a_replacement_changes() {
    check("changing_views");
}

#[test]
fn a_sink_of_another_teams_view_begins_with_its_transaction() {
    check("teams");
}

#[test]
fn an_alert_that_came_and_went_while_its_view_was_forked_off_is_sent() {
    check("forks");
}

#[test]
fn no_alert_is_lost_if_a_forked_view_is_replaced_or_a_replacement_is_forked_off() {
    check("replaced_in_forks");
}

#[test]
fn a_sink_goes_on_after_its_view_was_stopped_in_a_fork() {
    check("stopped_in_forks");
}

#[test]
fn tables_of_postgresql_follow_their_views_together() {
    check("postgres");
}

#[test]
fn kafka_gets_each_envelope_in_json_and_in_avro() {
    check("kafka");
}

#[test]
fn a_sink_to_kafka_waits_for_no_other_and_notices_a_lost_topic() {
    check("kafka_takeover");
}

#[test]
fn parquet_files_have_each_type_and_each_copy_of_a_row() {
    check("parquet");
}

#[test]
fn the_commands_of_the_guide_work() {
    check("guide");
}

async fn until_sent(cluster: &Cluster, epoch: u64) {
    let sent = async {
        while cluster.client().sql("SHOW SINKS").await.unwrap().rows[0][4].as_u64() < Some(epoch) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(90), sent).await.expect("the sink catches up");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broker_is_reached_over_tls_with_a_password() {
    let (listener, secrets) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), tempfile::tempdir().unwrap());
    let address = listener.local_addr().unwrap();
    let broker = Broker::start(Some(address));
    let trust = format!(", kafka_ssl_ca_pem = '{}'", guard(listener, broker.address, "right-password"));
    for name in ["right", "wrong"] {
        std::fs::write(secrets.path().join(name), format!("{name}-password")).unwrap();
    }
    let gateway_flags = vec![format!("--secrets={}", secrets.path().display())];
    let (_directory, cluster) = cluster(|layout| Layout { gateway_flags, ..layout }).await;
    let create = |secret: &str, trust: &str| {
        format!(
            "CREATE MATERIALIZED VIEW v AS SELECT 1 AS n;
            CREATE SINK s FROM v WITH (kafka_brokers = '{address}', kafka_topic = 'v', kafka_security_protocol = 'SASL_SSL',
                kafka_sasl_mechanism = 'PLAIN', kafka_sasl_username = 'reader', kafka_sasl_password_secret = '{secret}'{trust})"
        )
    };
    for (secret, trust, cause) in [("wrong", &*trust, "can't use its destination"), ("right", "", "certificate")] {
        let error = cluster.client().sql(&create(secret, trust)).await.unwrap_err().to_string();
        assert!(error.contains(cause) && !error.contains("-password"), "{error}");
    }
    until_sent(&cluster, cluster.client().sql(&create("right", &trust)).await.unwrap().epoch).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn parquet_files_go_to_a_bucket() {
    let s3 = S3::start();
    let environment = s3.environment().map(|(name, value)| (name.to_owned(), value)).collect();
    let (_directory, cluster) = cluster(|layout| Layout { environment, ..layout }).await;
    let script = "CREATE MATERIALIZED VIEW v AS SELECT * FROM generate_series(1, 50000) n;
        CREATE SINK s FROM v WITH (parquet_path = 's3://freshet/lake/v/')";
    until_sent(&cluster, cluster.client().sql(script).await.unwrap().epoch).await;
    let (bucket, mut rows) = (s3.bucket(), 0);
    for file in bucket.list(Some(&"lake/v".into())).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = bucket.get(&file.location).await.unwrap().bytes().await.unwrap();
        rows += ParquetMetaDataReader::new().parse_and_finish(&bytes).unwrap().file_metadata().num_rows();
    }
    assert_eq!(rows, 50_000);
}
