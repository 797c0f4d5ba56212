//! Tables that are fed from Kafka topics.

mod exactness;

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use freshet_launch::{Cluster, Layout};
use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;

use crate::broker::{Broker, Mock, Producer, guard};
use crate::operations::ask;
use crate::support::{cluster, eventually, until_problem, until_rows};

fn source(brokers: impl ToString) -> String {
    format!("kafka_brokers = '{}', kafka_topic = 'events'", brokers.to_string())
}

fn event(partition: i32, id: i64) -> (i32, String, Option<String>) {
    (partition, id.to_string(), Some(json!({ "id": id }).to_string()))
}

#[tokio::test(flavor = "multi_thread")]
async fn each_record_counts_once_while_nodes_die() {
    const ROUNDS: i64 = 150;
    const EACH: i64 = 400;
    let broker = Broker::start(None);
    broker.create_topic(4);
    let (_directory, mut cluster) =
        cluster(|layout| Layout { coordinators: 2, workers: 3, gateways: 3, ..layout }).await;
    let table = format!("CREATE TABLE events (id BIGINT NOT NULL) WITH ({})", source(broker.address));
    let view = "CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n, count(DISTINCT id) AS ids FROM events";
    cluster.client().sql(&format!("{table}; {view}")).await.unwrap();
    let leader = cluster.client().status().await.unwrap().coordinator.unwrap();

    let producer = Producer::new(broker.address, &[]);
    for round in 0..ROUNDS {
        let bad = (0, String::new(), Some("{}".to_owned()));
        producer.send((0..EACH).map(|n| event(n as i32 % 4, round * EACH + n)).chain([bad])).await;
        match round {
            20 => cluster.kill("w1"),
            35 => cluster.kill(&leader),
            // Between them these hit whichever gateways read, and wake one that has been replaced.
            60 => cluster.kill("g1"),
            70 => cluster.pause("g2"),
            90 => cluster.restart("g1").and_then(|()| cluster.kill("g3")),
            120 => cluster.resume("g2"),
            _ => Ok(()),
        }
        .unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    until_rows(&cluster, "SELECT n, ids FROM total", json!([[ROUNDS * EACH, ROUNDS * EACH]])).await;

    // Positions outlast the whole cluster.
    let nodes = cluster.kill_all();
    producer.send((0..4).map(|partition| event(partition, -1 - i64::from(partition)))).await;
    nodes.iter().try_for_each(|node| cluster.restart(node)).unwrap();
    until_rows(&cluster, "SELECT n, ids FROM total", json!([[ROUNDS * EACH + 4, ROUNDS * EACH + 4]])).await;
    until_rows(&cluster, "SELECT count(*) FROM events_errors", json!([[ROUNDS]])).await;
}

/// Asked for a partition's end, Tansu names the offset after the first record of the last batch.
#[tokio::test(flavor = "multi_thread")]
async fn an_end_that_the_broker_understates_is_no_truncation() {
    let broker = Broker::start(None);
    broker.create_topic(2);
    let producer = Producer::new(broker.address, &[("linger.ms", "500")]);
    producer.send((0..100).map(|id| event(0, id))).await;
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&format!("CREATE TABLE t (id INT) WITH ({})", source(broker.address))).await.unwrap();
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[100]])).await;

    cluster.kill("g1").unwrap();
    producer.send([event(1, 100)]).await;
    cluster.restart("g1").unwrap();
    // Both partitions have been examined by the time that this record counts.
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[101]])).await;
    producer.send([event(0, 101)]).await;
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[102]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn records_replace_and_delete_in_order_and_bad_ones_are_kept() {
    let broker = Broker::start(None);
    broker.create_topic(1);
    let records = [
        ("", Some(r#"{"id": 1, "n": 1}"#)),
        ("", Some("{\n  \"id\": 2,\n  \"n\": 2\n}")),
        ("", Some(r#"{"id": 3, "n": "many"}"#)),
        ("1", None),
        (r#"{"id": 2}"#, None),
        ("", Some(r#"{"id": 2, "n": 4}"#)),
        ("", Some("")),
        ("two", None),
    ];
    Producer::new(broker.address, &[])
        .send(records.map(|(key, value)| (0, key.to_owned(), value.map(str::to_owned))))
        .await;
    let (_directory, cluster) = cluster(|layout| layout).await;
    let create = format!("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH ({})", source(broker.address));
    let errors = json!([
        [2, r#"column "n": invalid input syntax for type integer: "many""#, r#"{"id": 3, "n": "many"}"#],
        [6, "it is not a JSON object", ""],
        [7, r#"column "id": invalid input syntax for type integer: "two""#, "two"],
    ]);
    // A table of the same name is another table, and starts from the beginning.
    for _ in 0..2 {
        cluster.client().sql(&create).await.unwrap();
        until_rows(&cluster, "SELECT * FROM t", json!([[2, 4]])).await;
        until_rows(&cluster, r#"SELECT "offset", error, value FROM t_errors ORDER BY 1"#, errors.clone()).await;
        assert!(cluster.client().sql("DROP TABLE t_errors").await.is_err());
        cluster.client().sql("DROP TABLE t").await.unwrap();
    }
}

#[tokio::test]
async fn records_dropped_while_no_gateway_ran_are_an_error() {
    lose_records(|cluster| cluster.kill("g1").unwrap(), |cluster| cluster.restart("g1").unwrap()).await;
}

#[tokio::test]
async fn records_dropped_ahead_of_a_slow_gateway_are_an_error() {
    lose_records(|cluster| cluster.pause("g1").unwrap(), |cluster| cluster.resume("g1").unwrap()).await;
}

async fn lose_records(halt: fn(&mut Cluster), go_on: fn(&mut Cluster)) {
    let broker = Mock::start(2);
    let producer = Producer::new(broker.address(), &[]);
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let create = format!("CREATE TABLE t (id INT PRIMARY KEY) WITH ({})", source(broker.address()));
    cluster.client().sql(&create).await.unwrap();
    producer.send([event(0, 1)]).await;
    until_rows(&cluster, "SELECT id FROM t", json!([[1]])).await;

    halt(&mut cluster);
    // A fetch that was under way must not catch the first of them.
    sleep(Duration::from_millis(500)).await;
    let padded = |id| (0, String::new(), Some(json!({ "id": id, "padding": "x".repeat(100_000) }).to_string()));
    producer.send((100..300).map(padded).chain([event(1, 2)])).await;
    go_on(&mut cluster);
    until_problem(&cluster, &["\"t\"", "partition 0", "dropped its records from offset 1"]).await;
    until_rows(&cluster, "SELECT id FROM t ORDER BY 1", json!([[1], [2]])).await;
}

#[tokio::test]
async fn a_topic_made_anew_while_no_gateway_ran_is_an_error() {
    replace_topic(|cluster| cluster.kill("g1").unwrap(), |cluster| cluster.restart("g1").unwrap()).await;
}

#[tokio::test]
async fn a_topic_made_anew_under_a_slow_gateway_is_an_error() {
    replace_topic(|cluster| cluster.pause("g1").unwrap(), |cluster| cluster.resume("g1").unwrap()).await;
}

/// The new one is the longer, so its offsets give nothing away.
async fn replace_topic(halt: fn(&mut Cluster), go_on: fn(&mut Cluster)) {
    let broker = Mock::start(1);
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let create =
        format!("CREATE TABLE t (id INT PRIMARY KEY) WITH (on_conflict = 'replace', {})", source(broker.address()));
    cluster.client().sql(&create).await.unwrap();
    Producer::new(broker.address(), &[]).send([event(0, 1)]).await;
    until_rows(&cluster, "SELECT id FROM t", json!([[1]])).await;

    halt(&mut cluster);
    broker.make_topic_anew(1);
    for id in 2..5 {
        Producer::new(broker.address(), &[]).send([event(0, id)]).await;
    }
    go_on(&mut cluster);
    until_problem(&cluster, &["\"t\"", "made anew"]).await;
    until_rows(&cluster, "INSERT INTO t VALUES (0); SELECT id FROM t ORDER BY 1", json!([[0], [1]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_marker_that_the_broker_dropped_is_no_loss() {
    let broker = Mock::start(2);
    broker.mend_markers().await;
    Producer::transact(broker.address(), event(0, 1)).await;
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let create = format!("CREATE TABLE t (id INT PRIMARY KEY) WITH ({})", source(broker.address()));
    cluster.client().sql(&create).await.unwrap();
    until_rows(&cluster, "SELECT id FROM t", json!([[1]])).await;
    // Nothing shows when the marker has been passed, but it takes fewer fetches than these do.
    let producer = Producer::new(broker.address(), &[]);
    for id in 10..15 {
        producer.send([event(1, id)]).await;
        until_rows(&cluster, "SELECT max(id) FROM t", json!([[id]])).await;
    }

    cluster.kill("g1").unwrap();
    broker.drop_records_before(2);
    producer.send([event(0, 3)]).await;
    cluster.restart("g1").unwrap();
    until_rows(&cluster, "SELECT id FROM t WHERE id < 10 ORDER BY 1", json!([[1], [3]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_broker_is_reached_over_tls_with_a_password() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let broker = Broker::start(Some(address));
    let certificate = guard(listener, broker.address, "right-password");
    broker.create_topic(1);
    let security = [("security.protocol", "SASL_SSL"), ("ssl.ca.pem", &certificate), ("sasl.mechanism", "PLAIN")];
    let user = [("sasl.username", "reader"), ("sasl.password", "right-password")];
    Producer::new(address, &[&security[..], &user].concat()).send([event(0, 7)]).await;

    let secrets = tempfile::tempdir().unwrap();
    let keep = |name, secret| std::fs::write(secrets.path().join(name), secret).unwrap();
    keep("right", "right-password\n");
    keep("wrong", "wrong-password");
    let gateway_flags = vec![format!("--secrets={}", secrets.path().display())];
    let (directory, cluster) = cluster(|layout| Layout { gateway_flags, ..layout }).await;
    let trust = format!(", kafka_ssl_ca_pem = '{certificate}'");
    for (table, password, trust) in [("good", "right", &*trust), ("unknown", "wrong", &trust), ("wary", "right", "")] {
        let security = "kafka_security_protocol = 'SASL_SSL', kafka_sasl_mechanism = 'PLAIN'";
        let user = format!("kafka_sasl_username = 'reader', kafka_sasl_password_secret = '{password}'");
        let options = format!("{}, {security}, {user}{trust}", source(address));
        cluster.client().sql(&format!("CREATE TABLE {table} (id INT PRIMARY KEY) WITH ({options})")).await.unwrap();
    }
    until_rows(&cluster, "SELECT id FROM good", json!([[7]])).await;
    let problems =
        until_problem(&cluster, &["\"unknown\""]).await + &until_problem(&cluster, &["\"wary\"", "certificate"]).await;
    until_rows(&cluster, "SELECT id FROM unknown UNION SELECT id FROM wary", json!([])).await;
    let log = std::fs::read_to_string(cluster.layout().logs.join("g1.log")).unwrap();
    assert!(log.contains("wary") && !(log + &problems).contains("-password"), "{directory:?}");

    keep("wrong", "right-password");
    until_rows(&cluster, "SELECT id FROM unknown", json!([[7]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_compression_is_read() {
    let broker = Mock::start(1);
    for (first, codec) in (0..).step_by(10_000).zip(["gzip", "snappy", "lz4", "zstd"]) {
        let producer = Producer::new(broker.address(), &[("compression.type", codec), ("linger.ms", "100")]);
        producer.send((first..first + 10_000).map(|id| event(0, id))).await;
    }
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&format!("CREATE TABLE t (id INT) WITH ({})", source(broker.address()))).await.unwrap();
    until_rows(&cluster, "SELECT count(*), count(DISTINCT id) FROM t", json!([[40_000, 40_000]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn kafka_backlog_stops_the_table() {
    let broker = Mock::start(1);
    let body = "on schedule. ".repeat(80);
    let record = |id| (0, String::new(), Some(json!({ "id": id, "body": body }).to_string()));
    let settings = [("compression.type", "gzip"), ("batch.size", "16000000"), ("message.max.bytes", "16000000")];
    Producer::new(broker.address(), &settings).send((0..20_000).map(record)).await;
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster
        .client()
        .sql(&format!("CREATE TABLE t (id INT, body TEXT) WITH ({})", source(broker.address())))
        .await
        .unwrap();
    until_rows(&cluster, "SELECT count(*), count(DISTINCT id) FROM t", json!([[20_000, 20_000]])).await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn kafka_backlog_outgrows_memory() {
    const PARTITIONS: i32 = 200;
    const EACH: i32 = 400;
    // Each partition has 3 MB, which are about 100 kB when they are compressed.
    let broker = Mock::start(PARTITIONS);
    let settings = [("compression.type", "zstd"), ("batch.size", "16000000"), ("message.max.bytes", "16000000")];
    let producer = Producer::new(broker.address(), &[&settings[..], &[("linger.ms", "500")]].concat());
    let padding = "x".repeat(7500);
    let record = |id: i32| {
        let noise: String = (0..32).map(|part| format!("{:x}", RandomState::new().hash_one(part))).collect();
        (id / EACH, String::new(), Some(format!(r#"{{"id": {id}, "ignored": "{noise}{padding}"}}"#)))
    };
    producer.send((0..PARTITIONS * EACH).map(record)).await;
    let gateway_flags = vec!["--memory=256MiB".to_owned()];
    let (_directory, mut cluster) = cluster(|layout| Layout { gateways: 1, gateway_flags, ..layout }).await;
    cluster.client().sql(&format!("CREATE TABLE t (id INT) WITH ({})", source(broker.address()))).await.unwrap();
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[PARTITIONS * EACH]])).await;

    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.process_id("g1").unwrap())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_mib = peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1024;
    assert!(peak_mib < 256 + 128, "the gateway took {peak_mib} MiB");
}

#[tokio::test(flavor = "multi_thread")]
async fn kafka_backlog_goes_late() {
    const SECONDS: i64 = 60_000;
    let broker = Mock::start(4);
    let producer = Producer::new(broker.address(), &[]);
    let record = |partition, second: i64| (partition, String::new(), Some(json!({ "at": second * 1000 }).to_string()));
    // The partitions have different rates, and the last has no records.
    let mut records = 0;
    for (partition, step) in [(0, 1), (1, 2), (2, 100)] {
        producer.send((0..SECONDS).step_by(step).map(|second| record(partition, second))).await;
        records += SECONDS / step as i64;
    }
    let (_directory, cluster) = cluster(|layout| Layout { gateways: 2, ..layout }).await;
    let columns = "at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1' SECOND";
    let options = format!("{}, timestamp_unit = 'milliseconds'", source(broker.address()));
    cluster.client().sql(&format!("CREATE TABLE t ({columns}) WITH ({options})")).await.unwrap();
    let counts = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM t_late)";
    until_rows(&cluster, counts, json!([[records, 0]])).await;

    producer.send([record(3, 0), record(1, SECONDS)]).await;
    until_rows(&cluster, counts, json!([[records + 1, 1]])).await;
}

/// Such a record does not move the watermark, so it must not hold back the rest of its partition.
#[tokio::test(flavor = "multi_thread")]
async fn a_record_from_the_far_future_makes_no_backlog_late() {
    const SECONDS: i64 = 70_000;
    let broker = Mock::start(2);
    let producer = Producer::new(broker.address(), &[]);
    let record = |partition, second: i64| (partition, String::new(), Some(json!({ "at": second * 1000 }).to_string()));
    producer.send([record(0, 100_000_000_000)]).await;
    for partition in [0, 1] {
        producer.send((0..SECONDS).map(|second| record(partition, second))).await;
    }
    let (_directory, cluster) = cluster(|layout| layout).await;
    let columns = "at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1' SECOND";
    let options = format!("{}, timestamp_unit = 'milliseconds'", source(broker.address()));
    cluster.client().sql(&format!("CREATE TABLE t ({columns}) WITH ({options})")).await.unwrap();
    let counts = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM t_late)";
    until_rows(&cluster, counts, json!([[2 * SECONDS + 1, 0]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn kafka_first_records_skipped() {
    let broker = Mock::start(2);
    let producer = Producer::new(broker.address(), &[]);
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let create = format!("CREATE TABLE t (id INT PRIMARY KEY) WITH ({})", source(broker.address()));
    cluster.client().sql(&create).await.unwrap();
    producer.send([event(1, 1)]).await;
    until_rows(&cluster, "SELECT id FROM t", json!([[1]])).await;

    cluster.kill("g1").unwrap();
    producer.send([event(0, 2)]).await;
    producer.send([event(0, 3), event(1, 4)]).await;
    broker.drop_records_before(1);
    cluster.restart("g1").unwrap();
    until_problem(&cluster, &["\"t\"", "partition 0", "dropped its records from offset 0"]).await;
    until_rows(&cluster, "SELECT id FROM t ORDER BY 1", json!([[1], [4]])).await;
}

/// Partition 0 is seen while it is shorter than before, and then gets the same record again. Partition 1 is as long as
/// before by the time that it is seen. Partition 2 shows that the topic is being read.
#[tokio::test(flavor = "multi_thread")]
async fn kafka_truncated_log_skipped() {
    let broker = Mock::start(3);
    broker.hide_topic_ids();
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let create = format!("CREATE TABLE t (id INT PRIMARY KEY) WITH ({})", source(broker.address()));
    cluster.client().sql(&create).await.unwrap();
    Producer::new(broker.address(), &[]).send([event(0, 1), event(1, 2)]).await;
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[2]])).await;

    cluster.kill("g1").unwrap();
    broker.make_topic_anew(3);
    let producer = Producer::new(broker.address(), &[]);
    producer.send([event(1, 3), event(1, 4)]).await;
    cluster.restart("g1").unwrap();
    until_problem(&cluster, &["partition 0", "truncated"]).await;
    until_problem(&cluster, &["partition 1", "truncated"]).await;

    cluster.kill("g1").unwrap();
    producer.send([event(0, 1), event(0, 5), event(2, 6)]).await;
    cluster.restart("g1").unwrap();
    until_problem(&cluster, &["partition 0", "truncated"]).await;
    until_rows(&cluster, "SELECT id FROM t ORDER BY 1", json!([[1], [2], [6]])).await;
}

/// The client reports neither an election nor a restart of one broker among several.
#[tokio::test(flavor = "multi_thread")]
async fn kafka_truncated_between_fetches() {
    for leader in [1, 2] {
        let broker = Mock::start_old_pair();
        let (_directory, mut cluster) = cluster(|layout| layout).await;
        let create = format!("CREATE TABLE t (id INT PRIMARY KEY) WITH ({})", source(broker.address()));
        cluster.client().sql(&create).await.unwrap();
        Producer::new(broker.address(), &[]).send([event(0, 1)]).await;
        until_rows(&cluster, "SELECT id FROM t", json!([[1]])).await;

        cluster.pause("g1").unwrap();
        if leader == 1 {
            broker.restart();
        }
        broker.make_topic_anew(1);
        broker.elect(leader);
        Producer::new(broker.address(), &[]).send([event(0, 2), event(0, 3)]).await;
        cluster.resume("g1").unwrap();
        until_problem(&cluster, &["partition 0", "truncated"]).await;
        until_rows(&cluster, "SELECT id FROM t", json!([[1]])).await;
    }
}

/// The partition is longer than before by the time that the gateway's client connects again.
#[tokio::test(flavor = "multi_thread")]
async fn a_broker_that_comes_back_with_other_records_is_noticed() {
    let broker = Mock::start(1);
    broker.hide_topic_ids();
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let create = format!("CREATE TABLE t (id INT PRIMARY KEY) WITH ({})", source(broker.address()));
    cluster.client().sql(&create).await.unwrap();
    Producer::new(broker.address(), &[]).send([event(0, 1)]).await;
    until_rows(&cluster, "SELECT id FROM t", json!([[1]])).await;

    cluster.pause("g1").unwrap();
    broker.restart();
    broker.make_topic_anew(1);
    Producer::new(broker.address(), &[]).send([event(0, 2), event(0, 3)]).await;
    cluster.resume("g1").unwrap();
    until_problem(&cluster, &["partition 0", "truncated"]).await;
    until_rows(&cluster, "SELECT id FROM t", json!([[1]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_topic_does_not_lag_and_a_lost_one_does() {
    let broker = Broker::start(None);
    broker.create_topic(2);
    Producer::new(broker.address, &[]).send([event(0, 1)]).await;
    let (_directory, cluster) = cluster(|layout| Layout { gateways: 2, ..layout }).await;
    let table = format!("CREATE TABLE t (id BIGINT PRIMARY KEY) WITH ({})", source(broker.address));
    cluster.client().sql(&table).await.unwrap();
    until_rows(&cluster, "SELECT id FROM t", json!([[1]])).await;
    let until_state = async |state: &str| {
        while cluster.client().status().await.unwrap().state != state {
            sleep(Duration::from_millis(100)).await;
        }
    };
    // This is longer than a healthy table may lag.
    sleep(Duration::from_secs(6)).await;
    tokio::time::timeout(Duration::from_secs(60), until_state("healthy")).await.unwrap();
    drop(broker);
    tokio::time::timeout(Duration::from_secs(60), until_state("degraded")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn rejected_topic_looks_healthy() {
    let broker = Mock::start(1);
    let bad = |n| (0, String::new(), Some(json!({ "id": format!("secret-{n}") }).to_string()));
    Producer::new(broker.address(), &[]).send((0..50).map(bad).chain([event(0, 1)])).await;
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&format!("CREATE TABLE parcels (id INT) WITH ({})", source(broker.address()))).await.unwrap();
    until_rows(&cluster, "SELECT id, (SELECT count(*) FROM parcels_errors) FROM parcels", json!([[1, 50]])).await;

    assert!(!until_problem(&cluster, &["parcels_errors"]).await.contains("secret"));
    let (_, metrics) = ask(&cluster, Method::GET, "/metrics").await;
    for line in [r#"freshet_rejected_records_total{table="parcels"} 50"#, "freshet_ingested_rows_total 1"] {
        assert!(metrics.lines().any(|other| other == line), "{line} is not in {metrics}");
    }
    let read_log = || std::fs::read_to_string(cluster.log_path("g1")).unwrap();
    let log =
        eventually("the records are logged", || Some(read_log()).filter(|log| log.contains("records were rejected")));
    assert!(!log.contains("secret-"), "{log}");
}
