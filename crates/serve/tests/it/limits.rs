//! What one client can cost a gateway, and the mistakes in a request that must not pass in silence.

use std::time::Duration;

use freshet_client::{Client, Message, Replica, Subscription, Token};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::{Cluster, answer};

#[global_allocator]
static ALLOCATOR: freshet_limits::CountingAllocator<std::alloc::System> =
    freshet_limits::CountingAllocator(std::alloc::System);

/// Each would take hours: while it is planned, within one row, and over many rows.
const ENDLESS: [&str; 3] = [
    "SELECT 1 LIMIT length(translate(repeat('a', 1000000), repeat('b', 1000000), ''))",
    "SELECT ltrim(repeat('a', 1000000), repeat('b', 999999) || 'a' || i) FROM generate_series(1, 9999) AS s(i)",
    "SELECT max(md5(repeat('a', 1000) || i * j)) < '' FROM generate_series(1, 9000) a(i), generate_series(1::bigint, 20000) b(j)",
];

/// Sends a request, and reads no more of the reply than its status.
async fn unread(cluster: &Cluster, gateway: usize, line: &str, token: &str, body: &str) -> TcpStream {
    let mut socket = TcpStream::connect(cluster.gateways[gateway]).await.unwrap();
    let authorization = if token.is_empty() { String::new() } else { format!("authorization: Bearer {token}\r\n") };
    let request = format!("{line} HTTP/1.1\r\n{authorization}content-length: {}\r\n\r\n{body}", body.len());
    socket.write_all(request.as_bytes()).await.unwrap();
    socket
}

async fn status(socket: &mut TcpStream) -> u16 {
    let mut line = [0; 12];
    socket.read_exact(&mut line).await.unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

async fn until_status(wanted: u16, request: impl Fn() -> reqwest::RequestBuilder) {
    let attempts = async {
        while request().send().await.unwrap().status() != wanted {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), attempts).await.expect("the status never came");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_ends_at_its_time_limit_wherever_it_spends_the_time() {
    let mut cluster = Cluster::start("CREATE TABLE t (n INT)").await;
    let gateway = cluster.add_gateway(|options| options.statement_timeout = Duration::from_millis(200)).await;
    for query in ENDLESS {
        let (status, error) = cluster.post(gateway, "/v1/sql", "text/plain", query).await;
        assert_eq!((status, &error["error"]["code"]), (400, &json!("query_canceled")), "{query}: {error}");
    }
}

/// On it, a slow query does not make room for others by running out of time.
async fn add_gateway_without_time_limit(cluster: &mut Cluster) -> usize {
    cluster.add_gateway(|options| options.statement_timeout = Duration::from_secs(86_400)).await
}

/// Some of these queries are unanswered. Any others were refused, or gave up before they had a turn.
fn assert_none_has_left_its_turn(sockets: &[TcpStream]) {
    let status = |socket: &TcpStream| {
        let mut line = [0; 12];
        socket.try_read(&mut line).ok().map(|_| String::from_utf8_lossy(&line[9..]).into_owned())
    };
    let statuses = Vec::from_iter(sockets.iter().map(status));
    assert!(statuses.contains(&None), "the scan has waited for them all");
    assert!(statuses.iter().flatten().all(|status| status == "429" || status == "503"), "one has ended: {statuses:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn long_queries_take_all_turns() {
    let mut cluster = Cluster::start("CREATE TABLE t (n INT PRIMARY KEY)").await;
    let gateway = add_gateway_without_time_limit(&mut cluster).await;
    let epoch = cluster.sql("INSERT INTO t VALUES (0)").await;
    let path = format!("/v1/sql?min_epoch={epoch}");
    let scan = || cluster.post(gateway, &path, "text/plain", "TABLE t");
    assert_eq!(scan().await.1["rows"], json!([[0]]));
    // It may run twice as many as there are turns. So it wants them all even while some of its statements wait for a core.
    let weak = Token { name: "weak".into(), subscribe: vec!["t".into()], max_queries: Some(128), ..Token::default() };
    let token = &cluster.client(gateway).create_token(&weak).await.unwrap();
    // It is not valid, since a query would wait for a turn behind the slow ones, until those that wait have given up.
    let small = || cluster.http.post(cluster.url(gateway, "/v1/sql")).bearer_auth(token).body("SELECT (");

    // It has no long constant, which would be computed before the query asks for its turn.
    let slow = "SELECT count(*) FROM t WHERE btrim(repeat('a', 1000000 + n), repeat('é', 500000 + n) || 'a') = ''";
    let mut sockets = Vec::new();
    // The token's statements may still be on their way to their turns when it is first refused.
    for _ in 0..20 {
        while sockets.len() < 128 || small().send().await.unwrap().status() != 429 {
            sockets.push(unread(&cluster, gateway, "POST /v1/sql", token, slow).await);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(scan().await.0, 200);
    }
    assert_none_has_left_its_turn(&sockets);
    cluster.client(gateway).revoke_token("weak").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn two_tokens_take_all_turns() {
    let mut cluster = Cluster::start("CREATE TABLE t (n INT PRIMARY KEY)").await;
    let gateway = add_gateway_without_time_limit(&mut cluster).await;
    let epoch = cluster.sql("INSERT INTO t VALUES (0)").await;
    let path = format!("/v1/sql?min_epoch={epoch}");
    let scan = || cluster.post(gateway, &path, "text/plain", "TABLE t");
    assert_eq!(scan().await.1["rows"], json!([[0]]));

    let slow = "SELECT count(*) FROM t WHERE btrim(repeat('a', 1000000 + n), repeat('é', 500000) || 'a') = ''";
    let mut sockets = [Vec::new(), Vec::new()];
    for (name, sockets) in ["one", "two"].into_iter().zip(&mut sockets) {
        let weak = Token { name: name.into(), subscribe: vec!["t".into()], ..Token::default() };
        let token = cluster.client(gateway).create_token(&weak).await.unwrap();
        for _ in 0..=64 {
            sockets.push(unread(&cluster, gateway, "POST /v1/sql", &token, slow).await);
        }
        // One is refused once all the others run.
        futures::future::select_all(sockets.iter_mut().map(|socket| Box::pin(status(socket)))).await;
    }
    // The statements may still be on their way to their turns at first.
    for _ in 0..20 {
        assert_eq!(scan().await.0, 200);
    }
    for name in ["one", "two"] {
        cluster.client(gateway).revoke_token(name).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn long_series_outgrow_gateway() {
    let mut cluster = Cluster::start("CREATE TABLE t (n INT)").await;
    let small = cluster.add_gateway(|options| options.memory_bytes = 64 << 20).await;
    let query = "SELECT count(*) FROM generate_series(1, 2000000) AS s(n) WHERE n % 1000 = 0";
    let (_, reply) = cluster.post(small, "/v1/sql", "text/plain", query).await;
    assert_eq!(reply["rows"], json!([[2000]]), "{reply}");
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_column_outgrows_gateway() {
    let mut cluster = Cluster::start("CREATE TABLE t (n INT PRIMARY KEY, s TEXT)").await;
    let epoch = cluster.sql("INSERT INTO t VALUES (0, repeat('a', 500000))").await;
    let small = cluster.add_gateway(|options| options.memory_bytes = 64 << 20).await;
    for condition in ["", "WHERE n = 0"] {
        for (copies, wanted) in [(2, 200), (60, 400)] {
            let query = format!("SELECT {} FROM t {condition}", vec!["s"; copies].join(", "));
            let request = cluster.http.post(cluster.url(small, &format!("/v1/sql?min_epoch={epoch}"))).body(query);
            assert_eq!(request.send().await.unwrap().status(), wanted, "{copies} copies {condition}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_threads_outgrow_gateway() {
    let mut cluster = Cluster::start("CREATE TABLE t (n INT)").await;
    // It has memory for a few of these statements, and ten threads in which they may run or wait for long.
    let small = cluster.add_gateway(|options| options.memory_bytes = 16 << 20).await;
    let is_short_of_threads = async || {
        let (_, reply) = cluster.post(small, "/v1/sql", "text/plain", ENDLESS[0].replace("1000000", "300000")).await;
        reply.to_string().contains("too many long statements")
    };
    let until_refused = || Box::pin(async { while !is_short_of_threads().await {} });
    let refused = futures::future::select_all((0..20).map(|_| until_refused()));
    assert!(tokio::time::timeout(Duration::from_secs(60), refused).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn endless_statements_hold_up_nobody_and_end_with_their_client_or_their_token() {
    let cluster = Cluster::start("CREATE TABLE t (n INT)").await;
    let queries = 2 + std::thread::available_parallelism().unwrap().get().min(40);
    let subscribe = vec!["nothing".into()];
    let weak = Token { name: "weak".into(), subscribe, max_queries: Some(queries as u32), ..Token::default() };
    let token = &cluster.client(0).create_token(&weak).await.unwrap();
    let small = || cluster.http.post(cluster.url(0, "/v1/sql")).bearer_auth(token).body("SELECT 1");

    let mut sockets = Vec::new();
    while sockets.len() < queries || small().send().await.unwrap().status() != 429 {
        sockets.push(unread(&cluster, 0, "POST /v1/sql", token, ENDLESS[0]).await);
        assert!(sockets.len() < 10 * queries, "the token's limit is never reached");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    cluster.sql("INSERT INTO t VALUES (1); CREATE TABLE other (n INT)").await;
    drop(sockets);
    until_status(200, small).await;

    let mut socket = unread(&cluster, 0, "POST /v1/sql", token, ENDLESS[0]).await;
    cluster.client(0).revoke_token("weak").await.unwrap();
    assert!([401, 429].contains(&status(&mut socket).await));
}

#[tokio::test(flavor = "multi_thread")]
async fn revoked_token_keeps_reading() {
    let ddl = "CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT a.n FROM t a, t b, t c, t d";
    let cluster = Cluster::start(ddl).await;
    let epoch = cluster.sql("INSERT INTO t SELECT 1 FROM generate_series(1, 1000)").await;
    cluster.select("SELECT 1 FROM v WHERE n = 0", epoch).await;
    let weak = Token { name: "weak".into(), subscribe: vec!["v".into()], ..Token::default() };
    let token = cluster.client(0).create_token(&weak).await.unwrap();
    let mut sockets = Vec::new();
    for line in ["GET /v1/subscribe?views=v", "GET /v1/fetch?views=v"] {
        assert_eq!(status(sockets.push_mut(unread(&cluster, 0, line, &token, "").await)).await, 200);
    }
    cluster.client(0).revoke_token("weak").await.unwrap();

    // The view has a trillion rows, so neither reply ends by itself.
    let read_all = |mut socket: TcpStream| async move {
        while let Ok(1..) = socket.read(&mut [0; 4096]).await {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let ends = futures::future::join_all(sockets.into_iter().map(read_all));
    tokio::time::timeout(Duration::from_secs(120), ends).await.expect("a revoked token still reads");
}

/// This gateway has room for 256 requests of a token. These wait for their bodies.
#[tokio::test(flavor = "multi_thread")]
async fn waiting_requests_fill_memory() {
    let mut cluster = Cluster::start("CREATE TABLE t (n INT)").await;
    let small = cluster.add_gateway(|options| options.memory_bytes = 16 << 20).await;
    let weak = |name: &str| Token { name: name.into(), subscribe: vec!["t".into()], ..Token::default() };
    let token = cluster.client(small).create_token(&weak("greedy")).await.unwrap();
    let other = cluster.client(small).create_token(&weak("other")).await.unwrap();
    let probe = |token: &str| cluster.http.get(cluster.url(small, "/v1/status")).bearer_auth(token);
    let mut sockets = Vec::new();
    while probe(&token).send().await.unwrap().status() != 429 {
        assert!(sockets.len() < 600, "the limit is never reached");
        let socket = sockets.push_mut(TcpStream::connect(cluster.gateways[small]).await.unwrap());
        let head = format!("POST /v1/sql HTTP/1.1\r\nauthorization: Bearer {token}\r\ncontent-length: 1\r\n\r\n");
        socket.write_all(head.as_bytes()).await.unwrap();
    }
    assert_eq!(probe(&other).send().await.unwrap().status(), 200);
    drop(sockets);
    until_status(200, || probe(&token)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_has_a_limit_on_connections() {
    let cluster = Cluster::start("CREATE MATERIALIZED VIEW v AS SELECT 1 AS n").await;
    let two = Token { name: "two".into(), subscribe: vec!["v".into()], max_connections: Some(2), ..Token::default() };
    let token = cluster.client(0).create_token(&two).await.unwrap();
    let mut streams = Vec::new();
    for wanted in [200, 200, 429] {
        let stream = streams.push_mut(unread(&cluster, 0, "GET /v1/subscribe?views=v", &token, "").await);
        assert_eq!(status(stream).await, wanted);
    }
    streams.remove(0);
    until_status(200, || cluster.http.get(cluster.url(0, "/v1/fetch?views=v")).bearer_auth(&token)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_replies_keep_to_the_budget_and_make_way_for_those_who_read() {
    let mut cluster = Cluster::start("CREATE TABLE t (n INT)").await;
    let gateway = cluster.add_gateway(|options| options.memory_bytes = 256 << 20).await;
    let wide = |rows: usize| format!("SELECT repeat('x', 60000) || i FROM generate_series(1, {rows}) AS s(i)");
    let (code, error) = cluster.post(gateway, "/v1/sql", "text/plain", wide(4096)).await;
    assert_eq!((code, &error["error"]["code"]), (400, &json!("program_limit_exceeded")));

    // Together they hold more than the budget, so the first must have been cut off for the last to be answered.
    let mut sockets = Vec::new();
    for _ in 0..9 {
        assert_eq!(
            status(sockets.push_mut(unread(&cluster, gateway, "POST /v1/sql", "", &wide(120)).await)).await,
            200
        );
    }
    assert_eq!(cluster.client(gateway).sql(&wide(120)).await.unwrap().rows.len(), 120);
    let mut rest = Vec::new();
    sockets[0].read_to_end(&mut rest).await.ok();
    assert!(!rest.ends_with(b"0\r\n\r\n"), "a reply that is cut short must not look whole");

    // Copies of one row are held once.
    let copies = "SELECT repeat('x', 60000) FROM generate_series(1, 2) AS s(i) UNION ALL SELECT ''";
    assert_eq!(cluster.client(gateway).sql(copies).await.unwrap().rows.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resumer_catches_up_in_steps_beside_others_who_never_read() {
    let ddl = "CREATE TABLE t (id INT PRIMARY KEY, body TEXT); CREATE MATERIALIZED VIEW v AS SELECT * FROM t";
    let mut cluster = Cluster::start(ddl).await;
    let gateway = cluster.add_gateway(|options| options.memory_bytes = 256 << 20).await;
    let client: Client = cluster.client(gateway);
    let (mut replica, mut epochs) = (Replica::default(), Vec::new());
    replica.apply(&Subscription::new(client.clone(), &["v"]).next().await.unwrap()).unwrap();
    for batch in 0..20 {
        let insert =
            format!("INSERT INTO t SELECT {batch} * 100 + i, repeat('x', 10000) FROM generate_series(1, 100) s(i)");
        epochs.push(cluster.sql(&insert).await);
    }
    let mut stalled = Vec::new();
    for epoch in &epochs {
        stalled.push(unread(&cluster, gateway, &format!("GET /v1/subscribe?views=v&after={epoch}"), "", "").await);
    }
    let (mut subscription, mut deltas) = (Subscription::new(client, &["v"]).after(replica.epoch()), 0);
    while replica.epoch() < epochs.last().copied() {
        let message = subscription.next().await.unwrap();
        assert!(!matches!(message, Message::Snapshot { .. }));
        deltas += usize::from(matches!(message, Message::Delta { .. }));
        replica.apply(&message).unwrap();
    }
    assert!(deltas > 1, "20 MB in one delta is more than one reader's share");
    assert_eq!(replica.views().values().map(|view| view.rows().count()).sum::<usize>(), 2000);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unknown_name_is_refused_with_the_nearest_known_one() {
    let cluster = Cluster::start("CREATE TABLE t (port INT); CREATE MATERIALIZED VIEW v AS SELECT port FROM t").await;
    let get = |path| cluster.http.get(cluster.url(0, path));
    let post = |path, body| {
        cluster.http.post(cluster.url(0, path)).header("content-type", "application/x-ndjson").body::<&str>(body)
    };
    for (request, words) in [
        (get("/v1/fetch?views=v&fitler.port=7"), ["fitler.port", "filter.port"]),
        (get("/v1/subscribe?views=v&afte=7"), ["`afte`", "`after`"]),
        (get("/v1/fetch?views=v&after=1&after=2"), ["after", "twice"]),
        (get("/v1/status?verbose=1"), ["verbose", "nearest"]),
        (post("/v1/sql?minepoch=3", "SELECT 1"), ["minepoch", "min_epoch"]),
        (post("/v1/tables/t/rows?producr=p", r#"{"port": 1}"#), ["producr", "producer"]),
        (post("/v1/tables/t/rows", "{\"port\": 1}\n{\"prot\": 7}"), ["\"prot\"", "\"port\""]),
        (post("/v1/tokens", r#"{"name": "a", "admin": true, "subscibe": []}"#), ["subscibe", "subscribe"]),
    ] {
        let (status, error) = answer(request).await;
        let message = error["error"]["message"].as_str().unwrap_or_default();
        assert!(status == 400 && words.iter().all(|word| message.contains(word)), "{words:?}: {error}");
    }
    assert_eq!(answer(post("/v1/tables/t/rows", r#"{"extra": 1, "port": 1}"#)).await.0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_readers_fill_memory() {
    let mut cluster = Cluster::start("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let small = cluster.add_gateway(|options| options.memory_bytes = freshet_gateway::MEMORY_BYTES_MIN).await;
    let (mut open, mut statuses) = (Vec::new(), Vec::new());
    for query in 10..20 {
        let columns: Vec<String> = (0..200).map(|column| format!("repeat('{query}',1000)c{column}")).collect();
        let request = format!("GET /v1/subscribe?query.q=SELECT+{}+FROM+t", columns.join(","));
        open.push(unread(&cluster, small, &request, "", "").await);
        statuses.push(status(open.last_mut().unwrap()).await);
    }
    assert_eq!((statuses[0], statuses[9]), (200, 429), "{statuses:?}");
}
