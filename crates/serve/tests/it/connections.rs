use freshet_client::Subscription;
use serde_json::Value;
use tungstenite::Message;

use crate::cluster::Cluster;

const SCHEMA: &str = "CREATE TABLE t (n BIGINT); CREATE MATERIALIZED VIEW v AS SELECT n FROM t";

#[tokio::test(flavor = "multi_thread")]
async fn events_carry_their_epoch_as_id_and_resume_by_it() {
    let cluster = Cluster::start(SCHEMA).await;
    let epoch = cluster.sql("INSERT INTO t VALUES (1)").await;
    let request =
        cluster.http.get(cluster.url(1, "/v1/subscribe?views=v&after=1")).header("accept", "text/event-stream");
    let mut response = request.header("last-event-id", epoch - 1).send().await.unwrap();
    let mut text = String::new();
    while !text.contains("put") {
        text += str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
    }
    cluster.sql("DROP TABLE t CASCADE").await;
    text += &response.text().await.unwrap();
    let mut kinds = Vec::new();
    for event in text.strip_suffix("\n\n").unwrap().split("\n\n") {
        let (id, data) = event.split_once("\ndata: ").unwrap();
        let message: Value = serde_json::from_str(data).unwrap();
        assert_eq!(id, format!("id: {}", message["epoch"]));
        kinds.extend(Some(message["type"].clone()).filter(|kind| kind != "progress"));
    }
    assert_eq!(kinds, ["delta", "end"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_websocket_gets_whole_messages_pongs_and_a_close() {
    let cluster = Cluster::start(SCHEMA).await;
    let epoch = cluster.sql("INSERT INTO t SELECT * FROM generate_series(1, 30000)").await;
    cluster.select("SELECT 1", epoch).await;
    let url = cluster.url(1, "/v1/subscribe?views=v").replace("http", "ws");
    let talk = move || {
        let (mut socket, _) = tungstenite::connect(url).unwrap();
        let snapshot: Value = serde_json::from_str(socket.read().unwrap().to_text().unwrap()).unwrap();
        assert_eq!(snapshot["views"]["v"]["rows"].as_array().unwrap().len(), 30_000);
        socket.send(Message::Ping("there?".into())).unwrap();
        while socket.read().unwrap() != Message::Pong("there?".into()) {}
        socket.close(None).unwrap();
        while !socket.read().unwrap().is_close() {}
    };
    tokio::task::spawn_blocking(talk).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn subscribers_can_not_take_the_last_connections() {
    let mut cluster = Cluster::start(SCHEMA).await;
    let small = cluster.add_gateway(|options| options.connections_max = 3).await;
    let mut seated = [(); 2].map(|()| Subscription::new(cluster.client(small), &["v"]));
    for subscription in &mut seated {
        subscription.next().await.unwrap();
    }
    assert_eq!(cluster.get(small, "/v1/subscribe?views=v").await.0, 503);
    assert_eq!(cluster.get(small, "/v1/status").await.1["subscribers"], 2);
    let events = cluster.http.get(cluster.url(small, "/v1/subscribe?views=v")).header("accept", "text/event-stream");
    is_told_to_retry(events, 503).await;
}

async fn is_told_to_retry(request: reqwest::RequestBuilder, in_place_of: u16) {
    let reply = request.send().await.unwrap();
    assert_eq!(
        (reply.status().as_u16(), &reply.headers()["content-type"]),
        (200, &"text/event-stream".parse().unwrap())
    );
    let text = reply.text().await.unwrap();
    assert!(text.starts_with(&format!(": {in_place_of} ")) && text.contains("\nretry: "), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_event_source_gets_200_only_for_a_refusal_that_will_pass() {
    let mut cluster = Cluster::start(SCHEMA).await;
    let guarded = cluster.add_gateway(|options| options.token = Some("sesame".into())).await;
    let create = cluster.http.post(cluster.url(guarded, "/v1/tokens")).bearer_auth("sesame");
    let created = create.body(r#"{"name": "one", "subscribe": ["v"], "max_connections": 1}"#).send().await.unwrap();
    let created: Value = serde_json::from_str(&created.text().await.unwrap()).unwrap();
    let events = |token: &str| {
        let request = cluster.http.get(cluster.url(guarded, "/v1/subscribe?views=v"));
        request.bearer_auth(token).header("accept", "text/event-stream")
    };
    let _seated = events(created["token"].as_str().unwrap()).send().await.unwrap();
    is_told_to_retry(events(created["token"].as_str().unwrap()), 429).await;
    assert_eq!(events("wrong").send().await.unwrap().status(), 401);
}

/// This gateway has room for 128 idle connections. Unless they are evicted, the oldest ones stay open for 75 s.
#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_fill_memory() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let mut cluster = Cluster::start(SCHEMA).await;
    let small = cluster.add_gateway(|options| options.memory_bytes = 16 << 20).await;
    let mut subscription = Subscription::new(cluster.client(small), &["v"]);
    subscription.next().await.unwrap();
    let mut strangers = Vec::new();
    for request in ["", "GET /healthz HT", "GET /v1/status HTTP/1.1\r\n\r\nGET /"].into_iter().cycle().take(200) {
        let mut socket = tokio::net::TcpStream::connect(cluster.gateways[small]).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        strangers.push(socket);
    }
    let closings = strangers.iter_mut().map(|socket| async { _ = socket.read_to_end(&mut Vec::new()).await });
    let closed = futures::StreamExt::take(futures::stream::FuturesUnordered::from_iter(closings), 70);
    tokio::time::timeout(std::time::Duration::from_secs(60), futures::StreamExt::count(closed)).await.unwrap();
    assert_eq!(cluster.get(small, "/v1/status").await.1["subscribers"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn unreachable_pool_is_healthy() {
    let cluster = Cluster::start("CREATE TABLE t (n INT)").await;
    let relay = cluster.add_relayed_worker("side").await;
    let until_side_is = async |state: &str| {
        while !cluster.status(0).await.pools.iter().any(|it| it.name == "side" && it.state == state) {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    until_side_is("healthy").await;
    relay.abort();
    tokio::time::timeout(std::time::Duration::from_secs(60), until_side_is("overloaded")).await.expect("it is noticed");
}
