//! A view, a policy and a live query keep the time zone of the session that made them.

use freshet_client::Token;
use serde_json::{Value, json};

use crate::cluster::{Cluster, answer};
use crate::postgres::{conninfo, listen, psql};

/// That instant is on the 4th in New York, and on the 5th in UTC and in Tokyo.
const DDL: &str = "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ) WITH (on_conflict = 'replace'); INSERT INTO t VALUES (1, '2027-01-05 03:00Z')";
const HOUR: &str = "SELECT id, extract(hour FROM at)::int AS hour FROM";

async fn hours(cluster: &Cluster, views: &[&str]) -> Value {
    let epoch = cluster.sql("INSERT INTO t VALUES (1, '2027-01-05 03:00Z')").await;
    let hours = Vec::from_iter(views.iter().map(|view| format!("(SELECT hour FROM {view})")));
    cluster.select(&format!("SELECT {}", hours.join(", ")), epoch).await[0].clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_keeps_its_zone_whoever_makes_it_again() {
    let cluster = Cluster::start(DDL).await;
    cluster
        .sql(&format!(
            "CREATE MATERIALIZED VIEW base AS SELECT * FROM t; CREATE MATERIALIZED VIEW utc AS {HOUR} base;
             SET timezone = 'America/New_York';
             CREATE MATERIALIZED VIEW york AS {HOUR} base; CREATE VIEW plain AS {HOUR} base;
             SELECT set_config('timezone', 'Asia/Tokyo', false);
             CREATE MATERIALIZED VIEW tokyo AS {HOUR} base; CREATE MATERIALIZED VIEW over_plain AS SELECT * FROM plain;
             CREATE MATERIALIZED VIEW oslo WITH (timezone = 'europe/oslo') AS {HOUR} base"
        ))
        .await;
    let views = ["utc", "york", "plain", "tokyo", "over_plain", "oslo"];
    assert_eq!(hours(&cluster, &views).await, json!([3, 22, 22, 12, 22, 4]));
    for change in [
        "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT * FROM t WHERE id > 0",
        "ALTER MATERIALIZED VIEW base RENAME TO source",
        "ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t",
        "TRUNCATE t",
    ] {
        cluster.sql(&format!("SET timezone = 'Asia/Kolkata'; {change}")).await;
        assert_eq!(hours(&cluster, &views).await, json!([3, 22, 22, 12, 22, 4]), "{change}");
    }
    // A replacement is staged first, and must still know its zone when it takes over.
    cluster
        .sql(&format!("SET timezone = 'Asia/Kolkata'; CREATE OR REPLACE MATERIALIZED VIEW utc AS {HOUR} source"))
        .await;
    cluster.sql("TRUNCATE t").await;
    assert_eq!(hours(&cluster, &["utc"]).await, json!([8]));

    let (_, catalog) = cluster.get(0, "/v1/catalog").await;
    let zone =
        |name: &str| &catalog["views"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap()["timezone"];
    assert_eq!([zone("source"), zone("plain"), zone("oslo")], ["Asia/Kolkata", "America/New_York", "Europe/Oslo"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_on_the_postgres_port_gives_its_zone_to_views_and_subscriptions() {
    let mut cluster = Cluster::start(DDL).await;
    let session = conninfo(listen(&mut cluster, |_| ()).await, "options='-c timezone=America/New_York'");
    let script = format!(
        r"\pset tuples_only
          CREATE MATERIALIZED VIEW v AS SELECT at, at::date AS day FROM t WHERE at < '2027-01-04 22:30';
          SELECT 'day ' || day FROM v;
          SELECT reloptions FROM pg_class WHERE relname = 'v';
          BEGIN;
          DECLARE live CURSOR FOR SUBSCRIBE ({HOUR} t WHERE at = '2027-01-04 22:00');
          FETCH 2 FROM live;
          COMMIT;"
    );
    let printed = psql(&session, &script).await;
    for wanted in ["day 2027-01-04", "{timezone=America/New_York}", " 22\n"] {
        assert!(printed.contains(wanted), "{printed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn live_queries_and_filters_take_a_zone_and_a_policy_keeps_its_own() {
    let cluster = Cluster::start(DDL).await;
    let epoch = cluster
        .sql(
            "SET timezone = 'America/New_York'; CREATE MATERIALIZED VIEW v AS SELECT * FROM t;
             CREATE POLICY on_the_4th ON v USING (at::date = '2027-01-04')",
        )
        .await;
    cluster.select("SELECT * FROM v", epoch).await;
    let reader = Token { name: "reader".into(), subscribe: vec!["v".into()], ..Token::default() };
    let token = cluster.client(0).create_token(&reader).await.unwrap();
    let query = String::from_iter(form_urlencoded::byte_serialize(format!("{HOUR} v").as_bytes()));
    for (zone, hour) in [("", 3), ("&timezone=Asia/Tokyo", 12), ("&timezone=America/New_York", 22)] {
        let request = cluster.http.get(cluster.url(0, &format!("/v1/fetch?query.q={query}{zone}")));
        let (_, polled) = answer(request.bearer_auth(&token)).await;
        assert_eq!(polled["messages"][0]["views"]["q"]["rows"], json!([[1, hour]]), "{polled}");
    }
    let (_, polled) = cluster.get(0, "/v1/fetch?views=v&timezone=Asia/Tokyo&filter.at=2027-01-05T12:00").await;
    assert_eq!(polled["messages"][0]["views"]["v"]["rows"][0][0], 1, "{polled}");
    assert_eq!(cluster.get(0, "/v1/fetch?views=v&timezone=Mars/Olympus").await.0, 400);
}
