use std::future::pending;

use freshet_client::{Client, Message, Subscription, Token};
use freshet_gateway::{JwtOptions, StartError};
use freshet_net::Network;
use reqwest::Method;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::cluster::{Cluster, answer, options};

const ROOT: &str = "open sesame";
const SCHEMA: &str = "CREATE TABLE t (n INT PRIMARY KEY) WITH (on_conflict = 'replace');
    CREATE TABLE private (n INT PRIMARY KEY);
    CREATE MATERIALIZED VIEW board_1 AS SELECT n FROM t;
    CREATE MATERIALIZED VIEW hidden AS SELECT n FROM private;
    CREATE VIEW board_2 AS SELECT n FROM hidden";

/// A request, and which of the limited tokens may make it.
const REQUESTS: &[(&str, &str, &str, &[&str])] = &[
    ("GET", "/v1/status", "", &["reader", "writer"]),
    ("GET", "/v1/placement", "", &["reader", "writer"]),
    ("GET", "/v1/subscribe?views=board_1", "", &["reader"]),
    ("GET", "/v1/subscribe?views=board_1,hidden", "", &[]),
    ("GET", "/v1/fetch?views=board_1", "", &["reader"]),
    ("GET", "/v1/fetch?views=hidden", "", &[]),
    ("POST", "/v1/tables/t/rows", r#"{"n":1}"#, &["writer"]),
    ("POST", "/v1/tables/private/rows", r#"{"n":1}"#, &[]),
    ("POST", "/v1/sql", "SELECT * FROM board_1", &["reader"]),
    ("POST", "/v1/sql", "SELECT * FROM board_2", &[]),
    ("POST", "/v1/sql", "SELECT * FROM board_1 WHERE n IN (SELECT n FROM private)", &[]),
    ("POST", "/v1/sql", "INSERT INTO t VALUES (2)", &["writer"]),
    ("POST", "/v1/sql", "INSERT INTO t SELECT n FROM private", &[]),
    ("POST", "/v1/sql", "DELETE FROM private", &[]),
    ("POST", "/v1/sql", "EXPLAIN MATERIALIZED VIEW board_1", &[]),
    ("POST", "/v1/sql", "CREATE TABLE IF NOT EXISTS more (n INT)", &[]),
    ("POST", "/v1/sql", "SELECT 1; DROP TABLE IF EXISTS more", &[]),
    ("GET", "/metrics", "", &["reader", "writer"]),
    ("GET", "/v1/catalog", "", &[]),
    ("GET", "/v1/demo", "", &[]),
    ("GET", "/v1/tokens", "", &[]),
    ("POST", "/v1/tokens", r#"{"name":"mine","admin":true}"#, &[]),
    ("DELETE", "/v1/tokens/mine", "", &[]),
    ("POST", "/v1/workers/w2/drain", "", &[]),
];

/// Gives the number of a gateway that needs tokens. The other two are open.
async fn guarded_cluster() -> (Cluster, usize) {
    let mut cluster = Cluster::start(SCHEMA).await;
    let guarded = cluster.add_gateway(|options| options.token = Some(ROOT.into())).await;
    (cluster, guarded)
}

async fn token(cluster: &Cluster, name: &str) -> String {
    let names = |wanted, names: &str| if name == wanted { vec![names.into()] } else { Vec::new() };
    let (admin, ingest, subscribe) =
        (["admin", "revoked"].contains(&name), names("writer", "t"), names("reader", "board_*"));
    cluster
        .client(0)
        .create_token(&Token { name: name.into(), admin, ingest, subscribe, ..Token::default() })
        .await
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_endpoint_refuses_a_missing_wrong_revoked_or_too_weak_token() {
    let (cluster, guarded) = guarded_cluster().await;
    let mut tokens = vec![("missing", None), ("wrong", Some(format!("{ROOT}!"))), ("wrong", Some("freshet_0".into()))];
    for name in ["revoked", "reader", "writer", "admin"] {
        tokens.push((name, Some(token(&cluster, name).await)));
    }
    let root = Client::new(&[cluster.gateways[guarded].to_string()], Some(ROOT.into())).unwrap();
    root.revoke_token("revoked").await.unwrap();
    assert_eq!(root.tokens().await.unwrap().len(), 3);
    for (name, secret) in tokens {
        for (method, path, body, allowed) in REQUESTS {
            let mut request = cluster.http.request(method.parse().unwrap(), cluster.url(guarded, path)).body(*body);
            if let Some(secret) = &secret {
                request = request.bearer_auth(secret);
            }
            let status = request.header("content-type", "application/x-ndjson").send().await.unwrap().status();
            let expected = match name {
                "missing" | "wrong" | "revoked" => 401,
                name if name == "admin" || allowed.contains(&name) => 200,
                _ => 403,
            };
            assert_eq!(status, expected, "{method} {path} {body} with the {name} token");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn revoking_a_token_on_one_gateway_ends_its_streams_on_another() {
    let (cluster, guarded) = guarded_cluster().await;
    let secret = token(&cluster, "reader").await;
    let client = Client::new(&[cluster.gateways[guarded].to_string()], Some(secret.clone())).unwrap();
    let mut seldom = Subscription::new(client, &["board_1"]).every(Some(std::time::Duration::from_secs(3600)));
    seldom.next().await.unwrap();
    let url = cluster.url(guarded, &format!("/v1/subscribe?views=board_1&access_token={secret}"));
    let events = cluster.http.get(url).header("accept", "text/event-stream").send().await.unwrap();
    cluster.client(0).revoke_token("reader").await.unwrap();
    assert!(matches!(seldom.next().await.unwrap(), Message::End { reason, .. } if reason == "unauthorized"));
    assert!(events.text().await.unwrap().ends_with("\"reason\":\"unauthorized\"}\n\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limited_token_can_not_use_up_the_seqs_of_another_producer() {
    let cluster = Cluster::start(SCHEMA).await;
    let send = |table: &str| {
        let url = cluster.url(1, &format!("/v1/tables/{table}/rows?producer=p&seq=1"));
        cluster.http.post(url).header("content-type", "text/csv").body("n\n1")
    };
    let secret = token(&cluster, "writer").await;
    for (request, duplicate) in
        [(send("t").bearer_auth(&secret), false), (send("private"), false), (send("t").bearer_auth(&secret), true)]
    {
        assert_eq!(answer(request).await.1["duplicate"], duplicate);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_of_another_origin_can_do_nothing_unless_it_is_allowed() {
    let mut cluster = Cluster::start(SCHEMA).await;
    let gateway = cluster.add_gateway(|options| options.allowed_origins = vec!["https://board.example/".into()]).await;
    let request =
        |method, path, origin: &str| cluster.http.request(method, cluster.url(gateway, path)).header("origin", origin);
    for origin in ["https://evil.example", "null", "http://127.0.0.1:1", "https://board.example.evil.example"] {
        assert_eq!(answer(request(Method::POST, "/v1/sql", origin).body("DROP TABLE t CASCADE")).await.0, 403);
        assert_eq!(answer(request(Method::GET, "/v1/subscribe?views=board_1", origin)).await.0, 403);
    }
    let rebound = cluster.http.get(cluster.url(gateway, "/v1/status")).header("host", "evil.example:7878");
    assert_eq!(answer(rebound).await.0, 403);
    let own = request(Method::POST, "/v1/sql", &cluster.url(gateway, "")).body("SELECT * FROM t");
    assert_eq!(answer(own).await.1["rows"], json!([]));
    for (method, status) in [(Method::OPTIONS, 204), (Method::GET, 200)] {
        let response = request(method, "/v1/subscribe?views=board_1", "https://board.example").send().await.unwrap();
        assert_eq!(response.status(), status);
        assert_eq!(response.headers()["access-control-allow-origin"], "https://board.example");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn with_a_certificate_it_streams_over_tls_and_over_nothing_else() {
    let (mut cluster, folder) = (Cluster::start(SCHEMA).await, tempfile::tempdir().unwrap());
    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (chain, key) = (folder.path().join("chain.pem"), folder.path().join("key.pem"));
    std::fs::write(&chain, issued.cert.pem()).unwrap();
    std::fs::write(&key, issued.signing_key.serialize_pem()).unwrap();
    assert!(matches!(freshet_gateway::load_tls(&key, &chain), Err(StartError::Tls(..))));
    let gateway =
        cluster.add_gateway(|options| options.tls = Some(freshet_gateway::load_tls(&chain, &key).unwrap())).await;

    let url = cluster.url(gateway, "/v1/subscribe?views=board_1");
    assert!(cluster.http.get(&url).send().await.is_err());
    let trusting =
        reqwest::Client::builder().tls_certs_only([reqwest::Certificate::from_der(issued.cert.der()).unwrap()]);
    let mut stream = trusting.build().unwrap().get(url.replace("http", "https")).send().await.unwrap();
    assert!(stream.chunk().await.unwrap().unwrap().starts_with(br#"{"type":"snapshot""#));
    cluster.sql("DROP TABLE t CASCADE").await;
    assert!(stream.text().await.unwrap().ends_with("\"view_dropped\"}\n"));
}

#[tokio::test]
async fn it_does_not_start_open_to_other_machines() {
    let store = freshet_store::Store::over(std::sync::Arc::new(object_store::memory::InMemory::new()), 0);
    let open = options("0.0.0.0:0".parse().unwrap());
    let refused = freshet_serve::serve(open, store, Network::tcp(None, [0; 32]), pending::<()>()).await;
    assert!(matches!(refused, Err(StartError::OpenDoor(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn other_origin_runs_queries() {
    let cluster = Cluster::start(SCHEMA).await;
    let get = |path, site: &str| cluster.http.get(cluster.url(0, path)).header("sec-fetch-site", site).send();
    for (site, status) in [("cross-site", 403), ("same-site", 403), ("same-origin", 200), ("none", 200)] {
        assert_eq!(get("/v1/fetch?views=board_1", site).await.unwrap().status(), status, "{site}");
        assert_eq!(get("/", site).await.unwrap().status(), 200, "a link to the console, from {site}");
    }
}

/// This is all that a browser sends to 0.0.0.0, or to any other host without TLS.
#[tokio::test(flavor = "multi_thread")]
async fn other_origin_runs_queries_by_another_name() {
    let cluster = Cluster::start(SCHEMA).await;
    let get = |path| cluster.http.get(cluster.url(0, path)).header("user-agent", "Mozilla/5.0");
    let browse = |path| get(path).header("accept-language", "");
    let query = "/v1/fetch?views=board_1";
    for (request, status) in [
        (browse(query), 403),
        (browse("/v1/subscribe?views=board_1"), 403),
        (browse(query).header("referer", format!("http://other.test/{}", cluster.url(0, "/"))), 403),
        (browse(query).header("referer", cluster.url(0, "/page?a")), 200),
        (browse(query).header("referer", "http://proxy/").header("freshet-console", "1"), 200),
        (browse("/v1/status"), 200),
        (get(query), 200),
    ] {
        let reply = request.send().await.unwrap();
        assert_eq!(reply.status(), status, "{reply:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn revoked_token_writes() {
    let (cluster, guarded) = guarded_cluster().await;
    for (name, path, body) in
        [("writer", "/v1/tables/t/rows", r#"{"n":1}"#), ("admin", "/v1/tokens", r#"{"name":"back","admin":true}"#)]
    {
        let (secret, length) = (token(&cluster, name).await, body.len());
        let mut socket = BufReader::new(TcpStream::connect(cluster.gateways[guarded]).await.unwrap());
        let head = format!(
            "POST {path} HTTP/1.1\r\nauthorization: Bearer {secret}\r\ncontent-type: application/x-ndjson\r\n\
             content-length: {length}\r\nexpect: 100-continue\r\n\r\n"
        );
        socket.write_all(head.as_bytes()).await.unwrap();
        // The gateway asks for the body only after it has checked the token.
        let mut reply = String::new();
        while !reply.ends_with("\r\n\r\n") {
            assert!(socket.read_line(&mut reply).await.unwrap() > 0);
        }
        assert!(reply.starts_with("HTTP/1.1 100"), "{reply}");

        cluster.client(0).revoke_token(name).await.unwrap();
        while answer(cluster.http.get(cluster.url(guarded, "/v1/status")).bearer_auth(&secret)).await.0 != 401 {}
        socket.write_all(body.as_bytes()).await.ok();
        reply.clear();
        socket.read_line(&mut reply).await.ok();
        assert!(reply.is_empty() || reply.starts_with("HTTP/1.1 401"), "{name}: {reply}");
    }
    let epoch = cluster.sql("INSERT INTO t VALUES (2)").await;
    assert_eq!(cluster.select("SELECT n FROM t", epoch).await, json!([[2]]));
    assert_eq!(cluster.get(0, "/v1/tokens").await.1["tokens"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn status_shows_keys_password() {
    let mut cluster = Cluster::start(SCHEMA).await;
    let keys = "http://freshet:hunter2@127.0.0.1:9/hunter2/keys.json?api_key=hunter2".into();
    let jwt = JwtOptions { keys, issuer: None, audience: "freshet".into(), role_claim: "role".into() };
    let gateway = cluster.add_gateway(|options| options.jwt = Some(jwt)).await;
    let problems = loop {
        let problems = cluster.get(gateway, "/v1/status").await.1["problems"].to_string();
        if problems.contains("JWT") {
            break problems;
        }
    };
    assert!(problems.contains("http://127.0.0.1:9") && !problems.contains("hunter2"), "{problems}");
}

#[tokio::test(flavor = "multi_thread")]
async fn dropped_column_is_readable() {
    let cluster = Cluster::start("CREATE TABLE people (id INT PRIMARY KEY, password TEXT, city TEXT)").await;
    cluster.sql("INSERT INTO people VALUES (1, 'hunter2', 'Oslo')").await;
    let mut epoch = cluster.sql("ALTER TABLE people DROP COLUMN password").await;
    for value in ["people.\"\"", "people.''", "to_json(people)::text", "people::text", "row(people.*)::text"] {
        let upsert = format!("INSERT INTO people (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET city = {value}");
        epoch = cluster.client(0).select(&upsert, epoch).await.map_or(epoch, |answer| answer.epoch);
        let rows = cluster.select("SELECT * FROM people", epoch).await.to_string();
        assert!(!rows.contains("hunter2"), "{value}: {rows}");
    }
}
