//! Histories, closed windows and expiry on a real cluster, while a worker, a gateway and the leader are killed.

use freshet_client::{Batch, Format, Producer};
use freshet_launch::{Cluster, Fault, Layout};
use serde_json::{Value, json};

use crate::support::{cluster, until_rows};

fn redundant(layout: Layout) -> Layout {
    Layout { workers: 3, gateways: 2, coordinators: 2, ..layout }
}

async fn kill(cluster: &mut Cluster, victim: &str) {
    cluster.inflict(&Fault::Kill(victim.to_owned())).await.unwrap();
    if victim == "g1" {
        cluster.restart(victim).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_of_a_million_pings_keeps_its_own_rate() {
    const PRICED: &str = "SELECT count(*) FILTER (WHERE rate = expected) AS correct, count(*) AS total
                          FROM pings p LEFT JOIN rates FOR SYSTEM_TIME AS OF p.at r ON r.currency = p.currency";
    let (_directory, mut cluster) = cluster(redundant).await;
    let client = cluster.client();
    let schema = format!(
        "CREATE TABLE rates (currency INT PRIMARY KEY, rate INT) WITH (history = '400 days');
         CREATE TABLE pings (currency INT, expected INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '5 minutes');
         CREATE MATERIALIZED VIEW before AS {PRICED}"
    );
    client.sql(&schema).await.unwrap();
    let mut producer = Producer::new(client.clone(), "test");
    for rate in 1..=100 {
        let written =
            producer.send(&Batch::new("rates", Format::Csv, format!("currency,rate\n1,{rate}\n"))).await.unwrap();
        let times = client.select("SELECT now(), now() + INTERVAL '1 day'", written.epoch).await.unwrap();
        let [now, tomorrow] = [0, 1].map(|column| times.rows[0][column].as_str().unwrap());
        let mut pings = "currency,expected,at\n".to_owned() + &format!("1,{rate},{now}\n").repeat(10_000);
        if rate == 10 {
            pings += &format!("1,100,{tomorrow}\n");
        }
        producer.send(&Batch::new("pings", Format::Csv, pings)).await.unwrap();
        if let Some((_, victim)) = [(25, "w1"), (50, "g1"), (75, "leader")].iter().find(|it| it.0 == rate) {
            kill(&mut cluster, victim).await;
        }
    }
    client.sql(&format!("CREATE MATERIALIZED VIEW afterwards AS {PRICED}")).await.unwrap();
    let all = 1_000_001;
    until_rows(&cluster, "TABLE before UNION ALL TABLE afterwards", json!([[all, all], [all, all]])).await;
    until_rows(&cluster, "SELECT count(*) FROM pings_late", json!([[0]])).await;

    let url = cluster.client_of("g2").gateways()[0].join("/v1/catalog").unwrap();
    let catalog: Value = serde_json::from_str(&reqwest::get(url).await.unwrap().text().await.unwrap()).unwrap();
    assert_eq!(catalog["views"][0]["state"]["bound"], "keys");
    let plan = client.select("EXPLAIN MATERIALIZED VIEW before", 0).await.unwrap().rows;
    assert!(plan.contains(&vec![json!("  An as-of join over pings is bounded by a watermark.")]), "{plan:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn time_alone_expires_rows_and_closes_the_windows_of_an_idle_table() {
    let (_directory, mut cluster) = cluster(redundant).await;
    let client = cluster.client_of("g2");
    let sql = async |sql: &str| drop(client.sql(sql).await.unwrap());
    sql("CREATE TABLE shipments (id INT PRIMARY KEY, delivered_at TIMESTAMPTZ);
         CREATE MATERIALIZED VIEW kept AS SELECT array_agg(id ORDER BY id)::text FROM shipments;
         CREATE TABLE pings (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 minute');
         CREATE MATERIALIZED VIEW closed AS SELECT extract(hour FROM window_start)::int, count(*)
         FROM TUMBLE(pings, at, INTERVAL '1 hour') GROUP BY window_start, window_end EMIT ON WINDOW CLOSE")
    .await;
    sql("INSERT INTO pings VALUES ('2020-01-01 08:10'), ('2020-01-01 08:20'), ('2020-01-01 09:30')").await;
    until_rows(&cluster, "TABLE closed", json!([[8, 2]])).await;

    // A longer interval does not take the watermark back, so the closed window stays as it is.
    sql("ALTER TABLE pings SET (watermark = '5 hours')").await;
    sql("INSERT INTO pings VALUES ('2020-01-01 08:30'), ('2020-01-01 12:00')").await;
    sql("INSERT INTO pings VALUES ('2020-01-01 09:40')").await;
    until_rows(&cluster, "SELECT at::time::text FROM pings_late", json!([["08:30:00"]])).await;
    until_rows(&cluster, "TABLE closed", json!([[8, 2]])).await;

    sql("INSERT INTO shipments VALUES (1, NULL), (2, '2020-01-01'), (3, now() + '1 hour'), (4, now())").await;
    sql("ALTER TABLE shipments SET (ttl_expiration_expression = $$delivered_at + INTERVAL '2 seconds'$$);
         ALTER TABLE pings SET (idle = '2 seconds')")
    .await;
    for victim in ["w1", "g1", "leader"] {
        kill(&mut cluster, victim).await;
    }
    until_rows(&cluster, "TABLE kept", json!([["{1,3}"]])).await;
    until_rows(&cluster, "TABLE closed ORDER BY 1", json!([[8, 2], [9, 2], [12, 1]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_statement_drops_matches_from_before_a_history_without_leave() {
    const QUERY: &str = "SELECT rate FROM known p LEFT JOIN rates FOR SYSTEM_TIME AS OF p.at r USING (currency)";
    let (_directory, cluster) = cluster(|layout| layout).await;
    let client = cluster.client();
    let sql = async |sql: &str| drop(client.sql(sql).await.unwrap());
    let replace = |options, bound| {
        format!("CREATE OR REPLACE MATERIALIZED VIEW priced {options} AS {QUERY} WHERE currency < {bound}")
    };
    sql("CREATE TABLE rates (currency INT PRIMARY KEY, rate INT, ends TIMESTAMPTZ)
         WITH (history = '1 day', ttl_expiration_expression = 'ends');
         CREATE TABLE pings (currency INT, at TIMESTAMPTZ); CREATE VIEW known AS TABLE pings;
         CREATE MATERIALIZED VIEW present AS SELECT rate FROM rates")
    .await;
    sql(&replace("", 10)).await;
    let written = client.sql("INSERT INTO rates VALUES (1, 7)").await.unwrap();
    let now = client.select("SELECT now()", written.epoch).await.unwrap().rows;
    sql(&format!("INSERT INTO pings VALUES (1, '{}')", now[0][0].as_str().unwrap())).await;
    sql("UPDATE rates SET ends = '2020-01-01'").await;
    until_rows(&cluster, "TABLE present", json!([])).await;
    // The history still has the version of the expired row.
    sql(&replace("", 11)).await;
    until_rows(&cluster, "TABLE priced", json!([[7]])).await;

    sql("ALTER TABLE rates SET (history = '0 seconds')").await;
    until_rows(&cluster, QUERY, json!([[null]])).await;
    sql("ALTER TABLE rates SET (history = '1 day')").await;
    for statement in [&replace("", 12), "CREATE OR REPLACE VIEW known AS SELECT * FROM pings WHERE currency > 0"] {
        let refusal = client.sql(statement).await.unwrap_err().to_string();
        assert!(refusal.contains("past the history of \"rates\""), "{refusal}");
    }
    sql(&replace("", 11)).await;
    sql("ALTER MATERIALIZED VIEW priced RESUME; ALTER TABLE pings ADD COLUMN note TEXT").await;
    sql(&format!("CREATE SCHEMA next; CREATE MATERIALIZED VIEW next.priced AS {QUERY} WHERE currency < 11")).await;
    until_rows(&cluster, "TABLE priced UNION ALL TABLE next.priced", json!([[7], [7]])).await;
    // An expired row has left this view too, so a backfill loses nothing.
    sql("CREATE OR REPLACE MATERIALIZED VIEW present AS SELECT currency FROM rates").await;

    sql(&replace("WITH (history = 'discard')", 12)).await;
    until_rows(&cluster, "TABLE priced", json!([[null]])).await;
}
