//! Rows behind a stalled source never look fresh.

use std::time::Instant;

use super::*;

pub(super) async fn get(client: &Client, path: &str) -> Option<String> {
    reqwest::get(client.gateways()[0].join(path).unwrap()).await.ok()?.text().await.ok()
}

/// That of a snapshot, if the gateway gives one.
pub(super) async fn source_lag(client: &Client, interest: &str) -> Option<u64> {
    let reply: Value = get(client, &format!("/v1/fetch?{interest}")).await?.parse().ok()?;
    serde_json::from_value::<freshet_client::Message>(reply["messages"][0].clone()).ok()?.source_lag_ms()
}

pub async fn until_lag(client: &Client, interest: &str, will_do: impl Fn(u64) -> bool) -> u64 {
    let wait = async {
        loop {
            match source_lag(client, interest).await {
                Some(lag) if will_do(lag) => return lag,
                _ => sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(90), wait).await.expect("the lag comes to that")
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_source_looks_fresh() {
    let mut postgres = Postgres::start();
    postgres.sql(&format!("CREATE TABLE t ({ID_AND_V})"));
    let (directory, mut cluster) = cluster(|layout| Layout { gateways: 2, ..layout }).await;
    let views = "CREATE MATERIALIZED VIEW inner_ AS SELECT id FROM t; CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM inner_;
        CREATE TABLE own (n INT); CREATE MATERIALIZED VIEW w AS SELECT count(*) FROM own";
    let created = Instant::now();
    cluster.client().sql(&(postgres.follow("t", ID_AND_V) + views)).await.unwrap();
    for gateway in ["g1", "g2"] {
        until_lag(&cluster.client_of(gateway), "views=v", |lag| lag == 0).await;
    }
    postgres.stop();
    let stopped = Instant::now();
    until_lag(&cluster.client(), "views=v", |lag| lag > 5000).await;
    let check = async |client: Client| {
        for interest in ["views=v,w", "query.q=SELECT id FROM t"] {
            let least = stopped.elapsed().as_millis() as u64;
            let lag = until_lag(&client, interest, |_| true).await;
            // The upper limit only tells a known time from none.
            assert!((least..created.elapsed().as_millis() as u64 + 60_000).contains(&lag), "{lag} after {least}");
        }
        assert_eq!(until_lag(&client, "views=w", |_| true).await, 0);
        assert_ne!(client.status().await.unwrap().state, "healthy");
        assert!(succeeds(&mut freshet(&format!("status -g {}", client.gateways()[0]))).contains("source: t is "));
        assert!(get(&client, "/metrics").await.unwrap().contains("freshet_source_lag_seconds{table=\"t\"}"));
    };
    check(cluster.client_of("g1")).await;
    check(cluster.client_of("g2")).await;
    let epoch = cluster.client().sql("SELECT * FROM v").await.unwrap().epoch;
    let poll = get(&cluster.client(), &format!("/v1/fetch?views=v&after={epoch}&wait_ms=0")).await.unwrap();
    let poll: Value = poll.parse().unwrap();
    assert!(poll["messages"] == json!([]) && poll["source_lag_ms"].as_u64() > Some(5000), "{poll}");

    for name in cluster.kill_all() {
        cluster.restart(&name).unwrap();
    }
    check(cluster.client_of("g2")).await;
    let [backup, store] = ["backup", "restored"].map(|name| directory.path().join(name).display().to_string());
    succeeds(&mut freshet(&format!("backup --store {} --to {backup}", cluster.layout().store)));
    succeeds(&mut freshet(&format!("restore --from {backup} --store {store}")));
    let address = free_address().unwrap();
    let gateway_flags = vec![format!("--pg-listen={address}")];
    let (_directory, restored) = crate::support::cluster(|layout| Layout { store, gateway_flags, ..layout }).await;
    check(restored.client()).await;
    let fetch = "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v; FETCH 3 FROM c";
    let rows = succeeds(Command::new("psql").args([&format!("postgresql://any@{address}/any"), "-qAtX", "-c", fetch]));
    assert!(rows.contains("|progress|source_lag_ms: "), "{rows}");

    postgres.run();
    until_lag(&restored.client(), "views=v", |lag| lag == 0).await;
    until_lag(&cluster.client_of("g1"), "views=v", |lag| lag == 0).await;

    // A gateway that hears from no coordinator knows nothing new of the source.
    let mut stream = Subscription::new(cluster.client_of("g1"), &["v"]);
    stream.next().await.unwrap();
    cluster.kill("c1").unwrap();
    let lags = async { while stream.next().await.unwrap().source_lag_ms() <= Some(0) {} };
    tokio::time::timeout(Duration::from_secs(90), lags).await.expect("an open stream shows the lag");
}
