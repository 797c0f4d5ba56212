//! One epoch may change a view by more than a gateway can hold.

use std::time::{Duration, Instant};

use freshet_client::{Batch, Client, Epoch, Format, Message, Producer, Replica, Subscription};
use freshet_launch::{Cluster, Layout};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::support::cluster;

/// It only keeps a failure from hanging.
const WAIT_MAX: Duration = Duration::from_secs(120);
const ROWS: usize = 20_000;
/// The gateways' `--memory`, and the 200 MiB by which a process may pass it.
const PEAK_KIB_MAX: usize = (256 + 200) * 1024;

struct Reader {
    subscription: Subscription,
    replica: Replica,
    snapshots: usize,
}

impl Reader {
    fn new(subscription: Subscription) -> Reader {
        Reader { subscription, replica: Replica::default(), snapshots: 0 }
    }

    /// Reads on to an epoch. Gives the `end` if the stream ends first.
    async fn reach(&mut self, epoch: Epoch) -> Result<(), Message> {
        let read = async {
            while self.replica.epoch() < Some(epoch) {
                match self.subscription.next().await.unwrap() {
                    end @ Message::End { .. } => return Err(end),
                    message => {
                        self.snapshots += usize::from(matches!(message, Message::Snapshot { .. }));
                        self.replica.apply(&message).unwrap();
                    }
                }
            }
            Ok(())
        };
        timeout(WAIT_MAX, read).await.expect("the stream goes on")
    }

    fn rows(&self, name: &str) -> Value {
        json!(self.replica.views()[name].rows().collect::<Vec<_>>())
    }

    /// How many rows of `wide` it holds whose filler has this length.
    fn rows_of_width(&self, width: usize) -> usize {
        self.replica.views()["wide"].rows().filter(|row| row[1].as_str().unwrap().len() == width).count()
    }
}

async fn set_width(client: &Client, width: usize) -> Epoch {
    client.sql(&format!("UPDATE t SET width = {width}")).await.unwrap().epoch
}

/// The cases `large_epoch_outgrows_gateway`, `big_epoch_outgrows_gateway` and `resuming_outgrows_gateway`.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_keeps_to_its_memory_whatever_one_epoch_changes() {
    // A layout's flags reach only the first gateway.
    let (environment, worker_flags) = (vec![("FRESHET_MEMORY".into(), "256MiB".into())], vec!["--memory=8GiB".into()]);
    let small_gateways = |layout| Layout { gateways: 2, environment, worker_flags, ..layout };
    let (_directory, mut cluster) = cluster(small_gateways).await;
    cluster.add_to_pool("east").unwrap();
    cluster.settle().await.unwrap();
    let (client, other) = (cluster.client_of("g1"), cluster.client_of("g2"));
    let ddl = format!(
        "CREATE TABLE t (id INT PRIMARY KEY, width INT);
         CREATE MATERIALIZED VIEW wide WITH (pool = 'default,east') AS SELECT id, repeat('x', width) AS filler FROM t;
         CREATE MATERIALIZED VIEW widest AS SELECT max(width) FROM t;
         INSERT INTO t SELECT i, 1 FROM generate_series(1, {ROWS}) AS s(i)"
    );
    let loaded = client.sql(&ddl).await.unwrap().epoch;
    let query = "SELECT id, length(filler) FROM wide WHERE id = 7";
    let mut wide = Reader::new(Subscription::new(client.clone(), &["wide"]));
    let mut live = Reader::new(Subscription::new(client.clone(), &[""; 0]).query("q", query));
    let mut widest = Reader::new(Subscription::new(client.clone(), &["widest"]));
    let mut absent = Reader::new(Subscription::new(client.clone(), &["wide"]));
    for reader in [&mut wide, &mut live, &mut widest, &mut absent] {
        reader.reach(loaded).await.unwrap();
    }

    // 20 MB are too much for one answer, and come as one delta all the same, also to one who resumes elsewhere.
    let paged = set_width(&client, 1000).await;
    absent.subscription = Subscription::new(other, &["wide"]).after(absent.replica.epoch());
    for reader in [&mut wide, &mut live, &mut absent] {
        reader.reach(paged).await.unwrap();
        assert_eq!(reader.snapshots, 1);
    }
    assert_eq!((wide.rows_of_width(1000), absent.rows_of_width(1000)), (ROWS, ROWS));
    assert_eq!(live.rows("q"), json!([[7, 1000]]));

    // 260 MB do not fit, and neither does the view's snapshot then, so it is relayed. The case is `grown_view_ends_its_stream`.
    let too_large = set_width(&client, 12_000).await;
    wide.reach(too_large).await.unwrap();
    assert_eq!((wide.rows_of_width(12_000), wide.snapshots), (ROWS, 2));
    live.reach(too_large).await.unwrap();
    assert_eq!(live.rows("q"), json!([[7, 12_000]]));
    widest.reach(too_large).await.unwrap();
    assert_eq!((widest.rows("widest"), widest.snapshots), (json!([[12_000]]), 1));

    // The change back is as large, but leaves a view that fits.
    let shrunk = set_width(&client, 2).await;
    live.reach(shrunk).await.unwrap();
    assert_eq!(live.rows("q"), json!([[7, 2]]));
    let mut again = Reader::new(Subscription::new(client.clone(), &["wide"]).after(wide.replica.epoch()));
    again.replica = wide.replica.clone();
    for reader in [&mut wide, &mut again] {
        reader.reach(shrunk).await.unwrap();
        assert_eq!(reader.rows_of_width(2), ROWS);
    }

    assert_kept_to_memory(&mut cluster, "g1");
    assert_kept_to_memory(&mut cluster, "g2");
}

/// Each of these readers needs a copy of her own of the epoch's changes.
/// The case is `live_queries_outgrow_gateway`.
#[tokio::test(flavor = "multi_thread")]
async fn readers_who_each_want_all_of_a_large_epoch_share_the_gateways_memory() {
    let small_gateway = |layout| Layout { gateways: 1, gateway_flags: vec!["--memory=256MiB".into()], ..layout };
    let (_directory, mut cluster) = cluster(small_gateway).await;
    let client = cluster.client();
    let ddl = format!(
        "CREATE TABLE t (id INT PRIMARY KEY, width INT);
         CREATE MATERIALIZED VIEW wide AS SELECT id, repeat('x', width) AS filler, 1 AS a, 1 AS b, 1 AS c FROM t;
         INSERT INTO t SELECT i, 1 FROM generate_series(1, {ROWS}) AS s(i)"
    );
    let loaded = client.sql(&ddl).await.unwrap().epoch;
    let filtered = ["a", "b", "c", "ab", "ac", "bc", "abc"].map(|columns| {
        let all = Subscription::new(client.clone(), &["wide"]);
        columns.chars().fold(all, |subscription, column| subscription.filter(&column.to_string(), "1"))
    });
    let queries = (0..40).map(|least| {
        let query = format!("SELECT max(length(filler)) FROM wide WHERE id > {least}");
        Subscription::new(client.clone(), &[""; 0]).query("q", &query)
    });
    let mut readers = Vec::new();
    for subscription in filtered.into_iter().chain(queries) {
        readers.push_mut(Reader::new(subscription)).reach(loaded).await.unwrap();
    }

    let large = set_width(&client, 1400).await;
    let read = |mut reader: Reader| {
        tokio::spawn(async move {
            match reader.reach(large).await {
                Ok(()) if reader.replica.views().contains_key("q") => assert_eq!(reader.rows("q"), json!([[1400]])),
                Ok(()) => assert_eq!(reader.rows_of_width(1400), ROWS),
                Err(Message::End { error: Some(error), .. }) => {
                    assert_eq!(error.code, "query_too_costly", "{error:?}");
                }
                Err(end) => panic!("{end:?}"),
            }
        })
    };
    try_join_all(readers.into_iter().map(read)).await.unwrap();
    assert_kept_to_memory(&mut cluster, "g1");
}

#[tokio::test(flavor = "multi_thread")]
async fn big_epoch_forces_snapshot() {
    let small_gateway = |layout| Layout { gateways: 1, gateway_flags: vec!["--memory=256MiB".into()], ..layout };
    let (_directory, mut cluster) = cluster(small_gateway).await;
    let client = cluster.client();
    let ddl = format!(
        "CREATE TABLE t (id INT PRIMARY KEY, width INT);
         CREATE MATERIALIZED VIEW wide AS SELECT id, repeat('x', width) AS filler FROM t WHERE id < {ROWS} OR width = 1;
         INSERT INTO t SELECT i, 1 FROM generate_series(1, {ROWS}) AS s(i)"
    );
    let loaded = client.sql(&ddl).await.unwrap().epoch;
    let mut wide = Reader::new(Subscription::new(client.clone(), &["wide"]));
    wide.reach(loaded).await.unwrap();

    // These are 63 MiB.
    wide.reach(set_width(&client, 3300).await).await.unwrap();
    assert_eq!((wide.rows_of_width(3300), wide.rows_of_width(1), wide.snapshots), (ROWS - 1, 0, 1));
    assert_kept_to_memory(&mut cluster, "g1");
}

#[tokio::test(flavor = "multi_thread")]
async fn big_epoch_restarts_live_query() {
    let small_gateway = |layout| Layout { gateways: 1, gateway_flags: vec!["--memory=256MiB".into()], ..layout };
    let (_directory, mut cluster) = cluster(small_gateway).await;
    let client = cluster.client();
    let ddl = format!(
        "CREATE TABLE t (id INT PRIMARY KEY, width INT);
         CREATE MATERIALIZED VIEW v AS SELECT id, repeat('x', width) AS filler FROM t;
         INSERT INTO t SELECT i, 1 FROM generate_series(1, {ROWS}) AS s(i)"
    );
    let loaded = client.sql(&ddl).await.unwrap().epoch;
    let subscribe = || {
        Subscription::new(client.clone(), &[""; 0])
            .query("wide", "SELECT id, filler FROM v WHERE id <= 5000")
            .query("page", "SELECT id, length(filler) FROM v ORDER BY length(filler), id DESC LIMIT 1")
            .query("total", "SELECT sum(length(filler)) FROM v")
    };
    let mut reader = Reader::new(subscribe());
    reader.reach(loaded).await.unwrap();

    // Each of these changes the view by 36 MB or more.
    for width in [1800, 100] {
        reader.reach(set_width(&client, width).await).await.unwrap();
        assert_eq!((reader.rows_of_width(width), reader.snapshots), (5000, 1));
        assert_eq!([reader.rows("page"), reader.rows("total")], [json!([[ROWS, width]]), json!([[ROWS * width]])]);
    }
    assert_kept_to_memory(&mut cluster, "g1");
}

/// The part of a URL that asks for these live queries.
fn query_parameters(queries: &[&str]) -> String {
    let escape = |query: &str| query.replace(' ', "+").replace('<', "%3C").replace('>', "%3E");
    queries.iter().enumerate().map(|(n, query)| format!("&query.q{n}={}", escape(query))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn live_queries_pass_memory() {
    let small_gateway = |layout| Layout { gateways: 1, gateway_flags: vec!["--memory=256MiB".into()], ..layout };
    let (_directory, mut cluster) = cluster(small_gateway).await;
    let client = cluster.client();
    let ddl = "CREATE TABLE t (id INT PRIMARY KEY, g INT, s TEXT);
        CREATE MATERIALIZED VIEW v AS SELECT * FROM t WHERE id >= 0";
    let mut held = client.sql(ddl).await.unwrap().epoch;
    let queries = [
        "SELECT id, s FROM v ORDER BY id DESC LIMIT 10",
        "SELECT g, count(*), sum(id) FROM t GROUP BY g",
        "SELECT g, s FROM v WHERE id < 700",
        "SELECT g, s FROM v WHERE id < 700 AND g < 2",
        "SELECT g, id, s FROM t ORDER BY g, id LIMIT 5 OFFSET 20",
        "SELECT max(length(s)) FROM v",
    ];
    // It is only the memory that counts here, so what the readers get is thrown away.
    let mut readers = tokio::task::JoinSet::new();
    let mut read = |mut socket: TcpStream| {
        readers.spawn(async move { tokio::io::copy(&mut socket, &mut tokio::io::sink()).await });
    };
    for query in queries {
        read(
            send_raw(&cluster, &format!("GET /v1/subscribe?every_ms=0{} HTTP/1.0\r\n\r\n", query_parameters(&[query])))
                .await,
        );
    }
    let mut producer = Producer::new(client.clone(), "p");
    // Each of these changes the table and the view by 38 MB.
    for round in 0..12 {
        let row = |id| {
            format!("{}\n", json!({"id": id, "g": (id + round) % 4, "s": format!("{round} {id} {}", "x".repeat(8000))}))
        };
        let rows: String = (0..2400).map(row).collect();
        let epoch = producer.send(&Batch::new("t", Format::Ndjson, rows)).await.unwrap().epoch;
        if round % 3 == 1 {
            read(
                send_raw(
                    &cluster,
                    &format!("GET /v1/fetch?after={held}{} HTTP/1.0\r\n\r\n", query_parameters(&queries)),
                )
                .await,
            );
            held = epoch;
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    // No statement runs here, so the quarter of the memory that is theirs must be left.
    let peak_kib = peak_kib(&mut cluster, "g1");
    assert!(peak_kib <= PEAK_KIB_MAX - 64 * 1024, "it peaked at {peak_kib} KiB");
}

#[tokio::test(flavor = "multi_thread")]
async fn lagging_poller_starves() {
    let small_gateway = |layout| Layout { gateways: 1, gateway_flags: vec!["--memory=256MiB".into()], ..layout };
    let (_directory, cluster) = cluster(small_gateway).await;
    let client = cluster.client();
    let ddl = "CREATE TABLE t (id INT PRIMARY KEY, width INT);
        CREATE MATERIALIZED VIEW v AS SELECT id, repeat('x', width) AS filler FROM t;
        INSERT INTO t SELECT i, 8000 FROM generate_series(1, 1400) AS s(i)";
    let mut held = client.sql(ddl).await.unwrap().epoch;
    let queries = query_parameters(&["SELECT * FROM v WHERE id < 700", "SELECT * FROM v WHERE id > 700"]);
    let last = set_width(&client, 8001).await;
    client.select("SELECT count(*) FROM v", last).await.unwrap();
    // After this she counts as one who is behind.
    tokio::time::sleep(Duration::from_secs(4)).await;
    while held < last {
        let (request, mut reply) =
            (format!("GET /v1/fetch?wait_ms=0&after={held}{queries} HTTP/1.0\r\n\r\n"), String::new());
        send_raw(&cluster, &request).await.read_to_string(&mut reply).await.unwrap();
        let reply: Value = serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap();
        assert!(reply["messages"].as_array().unwrap().iter().all(|message| message["type"] == "delta"));
        held = reply["epoch"].as_u64().unwrap();
    }
}

/// Connects to the first gateway, and sends these bytes as far as it takes them.
async fn send_raw(cluster: &Cluster, request: &str) -> TcpStream {
    let url = cluster.client().gateways()[0].to_string();
    let mut socket = TcpStream::connect(url.trim_start_matches("http://").trim_end_matches('/')).await.unwrap();
    _ = socket.write_all(request.as_bytes()).await;
    socket
}

/// Reads until a socket has given so many bytes.
async fn skip(socket: &mut TcpStream, bytes: u64) {
    let mut wanted = socket.take(bytes);
    let skipped = timeout(WAIT_MAX, tokio::io::copy(&mut wanted, &mut tokio::io::sink())).await;
    assert_eq!(skipped.expect("the stream goes on").unwrap(), bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_keeps_to_its_memory_although_json_is_far_larger_than_the_rows() {
    let small_gateway = |layout| Layout { gateways: 1, gateway_flags: vec!["--memory=256MiB".into()], ..layout };
    let (_directory, mut cluster) = cluster(small_gateway).await;
    let client = cluster.client();
    let ddl = "CREATE TABLE t (id INT); CREATE TABLE parts (n INT);
        CREATE MATERIALIZED VIEW copies AS SELECT id / 16 AS id, repeat(chr(2), 1000) AS filler FROM t;
        CREATE MATERIALIZED VIEW one_row AS SELECT string_agg(repeat('x', n), '') FROM parts;
        INSERT INTO parts SELECT 1000000 FROM generate_series(1, 10)";
    let loaded = client.sql(ddl).await.unwrap().epoch;
    client.select("SELECT 1", loaded).await.unwrap();
    let subscribe = |view| format!("GET /v1/subscribe?views={view} HTTP/1.1\r\nhost: g\r\n\r\n");

    // Changes of 5 MB are a delta of 480 MB.
    let mut reader = send_raw(&cluster, &subscribe("copies")).await;
    skip(&mut reader, 250).await;
    client.sql("INSERT INTO t SELECT generate_series(0, 79999)").await.unwrap();
    skip(&mut reader, 480_000_000).await;

    // Sixty subscribers begin a row of 10 MB, and read no further. One who reads on gets it all the same.
    let mut stalled = Vec::new();
    for _ in 0..60 {
        stalled.push(send_raw(&cluster, &subscribe("one_row")).await);
    }
    skip(&mut stalled[0], 1000).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let mut reader = send_raw(&cluster, &subscribe("one_row")).await;
    drop(stalled);
    skip(&mut reader, 10_000_000).await;
    assert_kept_to_memory(&mut cluster, "g1");
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_beside_lagging_pool_is_cut() {
    let gateway_flags = vec!["--memory=256MiB".into()];
    let environment = vec![("FRESHET_FAILURE_TIMEOUT".into(), "600s".into())];
    let (_directory, mut cluster) =
        cluster(|layout| Layout { gateways: 1, gateway_flags, environment, ..layout }).await;
    let lagging = cluster.add_to_pool("east").unwrap();
    cluster.settle().await.unwrap();
    let client = cluster.client();
    let ddl = "CREATE TABLE t (id INT PRIMARY KEY) WITH (on_conflict = 'replace'); INSERT INTO t SELECT generate_series(1, 30000);
        CREATE MATERIALIZED VIEW wide AS SELECT id, repeat('x', 4000) FROM t;
        CREATE MATERIALIZED VIEW beside WITH (pool = 'east') AS SELECT count(*) FROM t";
    let made = client.sql(ddl).await.unwrap().epoch;
    let mut beside = Reader::new(Subscription::new(client.clone(), &["beside"]));
    beside.reach(made).await.unwrap();
    // Writes may be refused for as long as the default pool is busy with the wide rows.
    while client.status().await.unwrap().checkpoint_epoch < made {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }

    // The default pool can read only the epochs since its checkpoint before last.
    cluster.pause(&lagging).unwrap();
    for _ in 0..4 {
        let epoch = client.sql("INSERT INTO t VALUES (1)").await.unwrap().epoch;
        while client.status().await.unwrap().checkpoint_epoch < epoch {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    let socket = send_raw(&cluster, "GET /v1/subscribe?views=wide,beside&after=1 HTTP/1.0\r\n\r\n").await;
    let mut lines = BufReader::new(socket).lines();
    while !lines.next_line().await.unwrap().unwrap().is_empty() {}
    let mut next = async || serde_json::from_str::<Value>(&lines.next_line().await.unwrap().unwrap()).unwrap();
    for _ in 0..5 {
        assert_eq!(next().await["type"], "progress");
    }
    cluster.resume(&lagging).unwrap();
    let mut snapshot = next().await;
    while snapshot["type"] == "progress" {
        snapshot = next().await;
    }
    assert_eq!(snapshot["views"]["wide"]["rows"].as_array().unwrap().len(), 30_000);
}

/// The case is `strangers_fill_memory`.
#[tokio::test(flavor = "multi_thread")]
async fn unfinished_heads_of_requests_can_not_fill_a_gateway() {
    let small_gateway = |layout| Layout { gateways: 1, gateway_flags: vec!["--memory=256MiB".into()], ..layout };
    let (_directory, mut cluster) = cluster(small_gateway).await;
    let (head, mut sockets) = (format!("GET /v1/status HTTP/1.1\r\nfiller: {}", "x".repeat(120_000)), Vec::new());
    for _ in 0..800 {
        sockets.push(send_raw(&cluster, &head).await);
    }
    cluster.client().status().await.unwrap();
    // A sixteenth of the memory has room for fewer than 150 of them, so the others are closed.
    let mut closings: FuturesUnordered<_> = sockets.iter_mut().map(|socket| socket.read_u8()).collect();
    for _ in 0..650 {
        timeout(Duration::from_secs(60), closings.next()).await.expect("another one is closed");
    }
    assert_kept_to_memory(&mut cluster, "g1");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_few_connections_that_have_sent_large_bodies_are_kept_alive() {
    let small_gateway = |layout| Layout { gateways: 1, gateway_flags: vec!["--memory=256MiB".into()], ..layout };
    let (_directory, cluster) = cluster(small_gateway).await;
    let body = format!("SELECT 1{}", " ".repeat(300_000));
    let request = format!("POST /v1/sql HTTP/1.1\r\nhost: g\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    // On a slow machine the first ones reach the limit on idle time, and rightly make room for others.
    let is_open = |(socket, began): &mut (std::net::TcpStream, Instant)| {
        let rest = std::io::copy(socket, &mut std::io::sink());
        let is_open = rest.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock);
        assert!(is_open || began.elapsed() >= Duration::from_secs(75), "one that was kept alive is closed");
        is_open
    };
    let mut kept_alive = Vec::new();
    for number in 0..200 {
        let began = Instant::now();
        let (mut socket, mut reply) = (send_raw(&cluster, &request).await, String::new());
        while !reply.contains("\r\n\r\n") {
            reply.push(socket.read_u8().await.unwrap().into());
        }
        assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
        let is_kept = !reply.contains("connection: close");
        kept_alive.extend(is_kept.then(|| (socket.into_std().unwrap(), began)));
        kept_alive.retain_mut(is_open);
        assert!(is_kept || number >= 128, "only {number} are kept alive");
        assert!(kept_alive.len() <= 128, "too many are kept alive at once");
    }
}

fn assert_kept_to_memory(cluster: &mut Cluster, gateway: &str) {
    let peak_kib = peak_kib(cluster, gateway);
    assert!(peak_kib <= PEAK_KIB_MAX, "{gateway} peaked at {peak_kib} KiB");
}

fn peak_kib(cluster: &mut Cluster, gateway: &str) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.process_id(gateway).unwrap())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_kib: usize = peak.trim().trim_end_matches(" kB").parse().unwrap();
    println!("{gateway} peaked at {} MiB", peak_kib / 1024);
    peak_kib
}
