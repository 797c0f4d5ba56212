//! Pools follow one log at their own pace.

use std::path::Path;
use std::time::Duration;

use freshet_client::{Message, Subscription};
use freshet_store::Block;
use serde_json::json;

use crate::loaded::{Loaded, QUERY, soon, totals, until};
use crate::support::{cluster, until_problem};

/// Freezes the pool `adhoc`, and only then shortens its `max_lag`, so that no view is stopped before.
async fn freeze_past_max_lag(it: &mut Loaded) {
    it.cluster.pause("w3").unwrap();
    it.sql("ALTER POOL adhoc SET (max_lag = '3 seconds')").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_pool_holds_up_only_those_who_read_it() {
    let mut it = Loaded::start(&["adhoc"]).await;
    it.sql(&format!(
        "CREATE MATERIALIZED VIEW own WITH (pool = 'adhoc') AS {QUERY};
         CREATE MATERIALIZED VIEW reader WITH (pool = 'adhoc') AS SELECT * FROM plain WHERE kind >= 0"
    ))
    .await;
    let (plain, adhoc) = (it.watch(&["plain"]).await, it.watch(&["own", "reader"]).await);
    let both = it.watch(&["plain", "own"]).await;
    it.selects("SELECT kind, plain.total FROM plain JOIN own USING (kind, total)").await;

    it.cluster.pause("w3").unwrap();
    for _ in 0..3 {
        it.keeps_up(&plain).await;
    }
    it.sql(&format!("CREATE MATERIALIZED VIEW meanwhile AS {QUERY}")).await;
    it.selects("SELECT * FROM meanwhile").await;
    assert!(both.epoch() + 20 < plain.epoch());
    let is_lost = |pool: &freshet_client::PoolStatus| pool.name == "adhoc" && pool.state == "unavailable";
    until("the failure timeout", async || is_lost(&it.client.status().await.unwrap().pools[0])).await;
    it.cluster.resume("w3").unwrap();
    it.keeps_up(&both).await;

    // Its own pool computes what a view reads, so it goes on without the default pool.
    it.cluster.pause("w1").unwrap();
    it.cluster.pause("w2").unwrap();
    let stalled = plain.epoch();
    until("the other pool", async || adhoc.epoch() > stalled + 3).await;
    it.cluster.resume("w1").unwrap();
    it.cluster.resume("w2").unwrap();
    for screen in [&plain, &adhoc, &both] {
        it.keeps_up(screen).await;
        assert_eq!(screen.snapshots(), 1);
    }
    it.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pool_has_the_late_rows_of_a_table_that_none_of_its_views_read() {
    let it = Loaded::start(&["adhoc"]).await;
    it.sql(&format!(
        "CREATE MATERIALIZED VIEW own WITH (pool = 'adhoc') AS {QUERY};
         CREATE TABLE scans (id INT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 hour')"
    ))
    .await;
    it.sql("INSERT INTO scans VALUES (1, '2025-03-02')").await;
    it.sql("INSERT INTO scans VALUES (2, '2025-03-01'), (3, '2025-03-02')").await;
    let view = "CREATE MATERIALIZED VIEW every_scan WITH (pool = 'adhoc') AS
                SELECT id, false AS is_late FROM scans UNION ALL SELECT id, true FROM scans_late;
                SELECT * FROM every_scan ORDER BY id";
    assert_eq!(json!(it.client.sql(view).await.unwrap().rows), json!([[1, false], [2, true], [3, false]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_in_two_pools_is_served_while_either_is_dead() {
    let mut it = Loaded::start(&["east", "west"]).await;
    it.sql(&format!("CREATE MATERIALIZED VIEW twice WITH (pool = 'east,west') AS {QUERY}")).await;
    let screen = it.watch(&["twice"]).await;
    for worker in ["w3", "w4"] {
        it.cluster.kill(worker).unwrap();
        it.keeps_up(&screen).await;
        it.selects("SELECT * FROM twice").await;
        it.cluster.restart("g1").unwrap();
        let fresh = it.cluster.client_of("g1");
        until("a snapshot on another gateway", async || {
            fresh
                .fetch(&["twice".into()], None, Duration::from_secs(1))
                .await
                .is_ok_and(|messages| !messages.is_empty())
        })
        .await;
        it.cluster.restart(worker).unwrap();
        it.cluster.settle().await.unwrap();
    }
    it.cluster.restart("c1").unwrap();
    it.keeps_up(&screen).await;
    assert_eq!(screen.snapshots(), 1);
    it.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn subscribers_do_not_notice_moves() {
    let mut it = Loaded::start(&["adhoc", "adhoc"]).await;
    let screen = it.watch(&["plain"]).await;
    let before = screen.epoch();
    for (pools, crashed) in [("adhoc", "w3"), ("default", "w1"), ("adhoc,default", "w4"), ("adhoc", "w3")] {
        it.sql(&format!("ALTER MATERIALIZED VIEW plain SET (pool = '{pools}')")).await;
        assert_eq!(it.pools_of("plain").await, json!(pools.split(',').collect::<Vec<_>>()));
        it.keeps_up(&screen).await;
        if crashed == "w1" {
            // A gateway that has not watched the view pieces its changes together from both pools.
            let resumed =
                it.cluster.client_of("g1").fetch(&["plain".into()], Some(before), Duration::from_secs(60)).await;
            let [Message::Delta { epoch, views, .. }] = &resumed.unwrap()[..] else { panic!("it is no delta") };
            until("the producer", async || it.newest() > *epoch).await;
            assert_eq!(totals(views["plain"].put.iter()), it.expected(*epoch));
        }
        // Its checkpoints still hold the rows of the view's last stay, which must not come back.
        it.cluster.restart(crashed).unwrap();
        it.cluster.settle().await.unwrap();
        it.selects("SELECT * FROM plain").await;
    }

    // Another gateway ends a move whose own has died.
    let doomed = it.cluster.client_of("g1");
    let moving = tokio::spawn(async move { doomed.sql("ALTER MATERIALIZED VIEW plain SET (pool = 'default')").await });
    until("the move", async || it.pools_of("plain").await != json!(["adhoc"])).await;
    moving.abort();
    it.cluster.kill("g1").unwrap();
    until("its end", async || it.pools_of("plain").await == json!(["default"])).await;

    // A statement that is sent again during its move is answered only at the move's end.
    let (client, statement) = (it.client.clone(), "ALTER MATERIALIZED VIEW plain SET (pool = 'adhoc')");
    let first = tokio::spawn(async move { client.sql(statement).await });
    until("the move", async || it.pools_of("plain").await != json!(["default"])).await;
    it.sql(statement).await;
    assert_eq!(it.pools_of("plain").await, json!(["adhoc"]));
    first.await.unwrap().unwrap();
    it.keeps_up(&screen).await;
    assert_eq!(screen.snapshots(), 1);
    it.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn views_keep_their_pools_when_they_are_replaced_renamed_and_indexed() {
    let it = Loaded::start(&["adhoc"]).await;
    it.sql(
        "CREATE MATERIALIZED VIEW v WITH (pool = 'adhoc') AS SELECT * FROM plain WHERE kind = 1;
         CREATE MATERIALIZED VIEW reader WITH (pool = 'adhoc,default') AS SELECT * FROM v; CREATE INDEX ON v (total)",
    )
    .await;
    it.sql(&format!("CREATE OR REPLACE MATERIALIZED VIEW v AS {QUERY}")).await;
    it.sql("ALTER MATERIALIZED VIEW v RENAME TO w").await;
    assert_eq!((it.pools_of("w").await, it.pools_of("reader").await), (json!(["adhoc"]), json!(["adhoc", "default"])));
    let screen = it.watch(&["w", "reader"]).await;
    for pool in ["default", "adhoc"] {
        it.sql(&format!("ALTER MATERIALIZED VIEW w SET (pool = '{pool}')")).await;
        it.selects("SELECT * FROM w WHERE kind IN (0, 1, 2, 3, 4, 5, 6)").await;
        assert!(it.client.sql("SELECT * FROM w WHERE total = 0").await.unwrap().rows.is_empty());
    }
    it.keeps_up(&screen).await;
    it.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pool_that_is_too_far_behind_has_its_views_stopped_and_begins_again() {
    let mut it = Loaded::start(&["adhoc"]).await;
    it.sql(&format!("CREATE MATERIALIZED VIEW v WITH (pool = 'adhoc') AS {QUERY}")).await;
    let screen = it.watch(&["v"]).await;
    freeze_past_max_lag(&mut it).await;
    soon("the end of the subscription", screen.1).await.unwrap();
    assert!(matches!(&screen.0.lock().unwrap().end, Some(Message::End { reason, .. }) if reason == "view_failed"));

    it.cluster.resume("w3").unwrap();
    it.sql("ALTER POOL adhoc SET (max_lag = '1 hour')").await;
    it.cluster.settle().await.unwrap();
    assert!(it.client.sql("SELECT * FROM v").await.unwrap_err().to_string().contains("max_lag"));
    it.sql(&format!("DROP MATERIALIZED VIEW v; CREATE MATERIALIZED VIEW w WITH (pool = 'adhoc') AS {QUERY}")).await;
    it.selects("SELECT * FROM w").await;

    it.sql("DROP MATERIALIZED VIEW w").await;
    it.cluster.kill("w3").unwrap();
    until("the pool is closed", async || it.client.status().await.unwrap().pools.len() == 1).await;
    it.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn views_that_a_pool_has_stopped_can_be_built_again() {
    let mut it = Loaded::start(&["adhoc"]).await;
    it.sql(&format!(
        "CREATE MATERIALIZED VIEW once WITH (pool = 'adhoc') AS {QUERY};
         CREATE MATERIALIZED VIEW twice WITH (pool = 'adhoc,default') AS {QUERY}"
    ))
    .await;
    let screen = it.watch(&["twice"]).await;
    freeze_past_max_lag(&mut it).await;
    let is_reported = async |it: &Loaded| {
        it.client.status().await.unwrap().problems.iter().any(|problem| problem.contains("has stopped \"twice\""))
    };
    until("the stop", async || is_reported(&it).await).await;
    it.cluster.resume("w3").unwrap();
    it.sql("ALTER POOL adhoc SET (max_lag = '1 hour')").await;
    it.cluster.settle().await.unwrap();
    it.keeps_up(&screen).await;

    it.sql("ALTER MATERIALIZED VIEW once RESUME").await;
    assert_eq!(it.pools_of("once").await, json!(["adhoc"]));
    it.selects("SELECT * FROM once").await;

    let refusal = it.client.sql("ALTER MATERIALIZED VIEW twice RESUME").await.unwrap_err().to_string();
    assert!(refusal.contains("another pool still serves"), "{refusal}");
    it.sql(&format!("CREATE OR REPLACE MATERIALIZED VIEW twice AS {QUERY}")).await;
    assert!(!is_reported(&it).await);
    it.sql("ALTER MATERIALIZED VIEW twice SET (pool = 'adhoc')").await;
    it.keeps_up(&screen).await;
    it.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_is_not_resumed_while_its_pool_has_stopped_what_it_reads() {
    let mut it = Loaded::start(&["adhoc"]).await;
    it.sql("CREATE MATERIALIZED VIEW reader WITH (pool = 'adhoc') AS SELECT * FROM plain WHERE kind >= 0").await;
    let (plain, reader) = (it.watch(&["plain"]).await, it.watch(&["reader"]).await);
    freeze_past_max_lag(&mut it).await;
    soon("the end of the subscription", reader.1).await.unwrap();
    it.cluster.resume("w3").unwrap();
    it.sql("ALTER POOL adhoc SET (max_lag = '1 hour')").await;
    it.cluster.settle().await.unwrap();

    // The pool's own copy of `plain` is stopped too, although the default pool goes on serving that view.
    if let Err(refusal) = it.client.sql("ALTER MATERIALIZED VIEW reader RESUME").await {
        assert!(refusal.to_string().contains("\"plain\", which the pool \"adhoc\" has stopped"), "{refusal}");
        it.sql(&format!("CREATE OR REPLACE MATERIALIZED VIEW plain AS {QUERY}")).await;
    }
    it.selects("SELECT * FROM reader").await;
    it.keeps_up(&plain).await;
    it.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pool_holds_producers_back_only_if_it_is_told_to() {
    let mut it = Loaded::start(&["adhoc"]).await;
    it.sql(&format!(
        "CREATE MATERIALIZED VIEW v WITH (pool = 'adhoc') AS {QUERY}; ALTER POOL adhoc SET (backpressure = true)"
    ))
    .await;
    it.cluster.pause("w3").unwrap();
    until("backpressure", async || it.client.status().await.unwrap().bottleneck.is_some()).await;
    it.sql("ALTER POOL adhoc SET (backpressure = false)").await;
    it.watch(&["plain"]).await;
    it.cluster.resume("w3").unwrap();
    it.selects("SELECT * FROM v").await;
    it.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_would_lose_rows_or_names_no_pool_is_refused() {
    let it = Loaded::start(&["adhoc"]).await;
    it.sql(
        "CREATE TABLE brief (n INT) WITH (retention = '1 second');
         CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM brief;
         CREATE MATERIALIZED VIEW from_birth WITH (pool = 'default, adhoc') AS SELECT count(*) FROM brief",
    )
    .await;
    for (sql, complaint) in [
        ("ALTER MATERIALIZED VIEW counted SET (pool = 'adhoc')", "retention"),
        ("ALTER MATERIALIZED VIEW counted SET (pool = 'default,adhoc')", "retention"),
        ("CREATE MATERIALIZED VIEW v WITH (pool = 'adhoc') AS SELECT * FROM counted", "retention"),
        ("CREATE MATERIALIZED VIEW v WITH (pool = 'nowhere') AS SELECT 1", "no worker"),
        ("ALTER MATERIALIZED VIEW plain SET (pool = 'adhoc,nowhere')", "no worker"),
        ("ALTER POOL nowhere SET (backpressure = true)", "no worker"),
        ("ALTER POOL default SET (backpressure = false)", "always holds producers back"),
        ("ALTER POOL adhoc SET (lag = '1 hour')", "unrecognized"),
        ("CREATE MATERIALIZED VIEW v WITH (pools = 'adhoc') AS SELECT 1", "unrecognized"),
        ("CREATE MATERIALIZED VIEW v WITH (pool = '') AS SELECT 1", "name of a pool"),
        ("CREATE VIEW v WITH (pool = 'adhoc') AS SELECT 1", "a plain view"),
        ("ALTER MATERIALIZED VIEW t SET (pool = 'adhoc')", "not a materialized view"),
    ] {
        let error = it.client.sql(sql).await.unwrap_err().to_string();
        assert!(error.contains(complaint), "{sql}: {error}");
    }
    // A pool that has the state already loses nothing.
    it.sql("ALTER MATERIALIZED VIEW from_birth SET (pool = 'adhoc')").await;
    it.sql("CREATE MATERIALIZED VIEW v WITH (pool = 'adhoc') AS SELECT * FROM from_birth").await;
    it.finish().await;
}

/// Rewrites a word in the one batch that has it, and gives the batch a right checksum, as faulty memory might.
pub fn falsify(store: &Path, from: &[u8; 4], to: &[u8; 4]) {
    let falsified = std::fs::read_dir(store.join("segments")).unwrap().filter(|file| {
        let path = file.as_ref().unwrap().path();
        // A checksum covers the object's name without the cluster's id, which ends the file's name.
        let name = path.strip_prefix(store).unwrap().to_str().unwrap().rsplit_once('.').unwrap().0;
        let stored = std::fs::read(&path).unwrap();
        let unpack = |end: usize| Block::unpack(&stored[..end].to_vec().into(), name, 0).ok().map(|rows| (end, rows));
        let (end, rows) = (1..=stored.len()).find_map(unpack).expect("a segment begins with a block");
        let Some(position) = rows.windows(4).position(|word| word == from) else { return false };
        let block = Block::plain(&[&rows[..position], to, &rows[position + 4..]]).place(name, 0);
        assert_eq!(block.len(), end);
        std::fs::write(&path, [&block, &stored[end..]].concat()).unwrap();
        true
    });
    assert_eq!(falsified.count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_difference_between_two_pools_stops_the_view_until_it_is_resumed() {
    let (_directory, mut cluster) = cluster(|layout| freshet_launch::Layout { workers: 1, ..layout }).await;
    let (client, late) = (cluster.client(), cluster.add_to_pool("late").unwrap());
    cluster.settle().await.unwrap();
    let view = "MATERIALIZED VIEW twice WITH (pool = 'default,late') AS SELECT port, count(*) FROM t GROUP BY port";
    client.sql(&format!("CREATE TABLE t (port TEXT); CREATE {view}")).await.unwrap();
    let mut subscription = Subscription::new(client.clone(), &["twice"]);
    subscription.next().await.unwrap();
    let end = tokio::spawn(async move {
        loop {
            let message: serde_json::Value =
                serde_json::from_str(subscription.next_json().await.unwrap().get()).unwrap();
            if message["type"] == "end" {
                return message;
            }
        }
    });
    // A gateway compares from the next question on that it asks each pool, and one is always under way.
    let watched = client.status().await.unwrap().sealed_epoch;
    let is_past = |pool: &freshet_client::PoolStatus| pool.visible_epoch > watched + 1;
    until("both pools", async || client.status().await.unwrap().pools.iter().all(is_past)).await;

    // One pool reads the batch as it was sent, and the other after it has been falsified.
    cluster.pause(&late).unwrap();
    let sent = client.sql("INSERT INTO t VALUES ('Oslo')").await.unwrap().epoch;
    assert_eq!(json!(client.select("SELECT * FROM twice", sent).await.unwrap().rows), json!([["Oslo", 1]]));
    falsify(cluster.layout().store.as_ref(), b"Oslo", b"Riga");
    cluster.resume(&late).unwrap();
    until_problem(&cluster, &["\"twice\"", "disagree", "late"]).await;
    let metrics = reqwest::get(client.gateways()[0].join("/metrics").unwrap()).await.unwrap().text().await.unwrap();
    assert!(metrics.lines().any(|line| line == "freshet_problems 1"), "{metrics}");
    assert_eq!(end.await.unwrap()["error"]["code"], "replicas_disagree");
    let other = cluster.add(freshet_launch::Role::Gateway).unwrap();
    let other = cluster.client_of(&other);
    let is_refused =
        async || other.sql("TABLE twice").await.is_err_and(|it| it.to_string().contains("replicas_disagree"));
    until("a gateway that has compared nothing to refuse the view", is_refused).await;

    client.sql("ALTER MATERIALIZED VIEW twice RESUME").await.unwrap();
    let news = other.fetch(&["twice".into()], Some(sent), std::time::Duration::from_secs(60)).await.unwrap();
    // Which of the two she gets depends on the age of her epoch.
    let news = match &news[..] {
        [freshet_client::Message::End { error: Some(error), .. }] if error.code == "view_resumed" => {
            other.fetch(&["twice".into()], None, std::time::Duration::from_secs(60)).await.unwrap()
        }
        _ => news,
    };
    assert!(matches!(news[..], [freshet_client::Message::Snapshot { .. }]), "{news:?}");
    until("the problem's end", async || client.status().await.unwrap().problems.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_can_be_moved_back_to_a_pool_that_once_stopped_it() {
    let mut it = Loaded::start(&["adhoc"]).await;
    it.sql(&format!("CREATE MATERIALIZED VIEW v WITH (pool = 'adhoc,default') AS {QUERY}")).await;
    let screen = it.watch(&["v"]).await;
    freeze_past_max_lag(&mut it).await;
    until_problem(&it.cluster, &["has stopped \"v\""]).await;
    it.cluster.resume("w3").unwrap();
    it.sql("ALTER POOL adhoc SET (max_lag = '1 hour'); ALTER MATERIALIZED VIEW v SET (pool = 'default')").await;

    let has_stops =
        async || it.client.status().await.unwrap().pools.iter().any(|pool| pool.others["view_stops"] != json!([]));
    until("the stop is lifted", async || !has_stops().await).await;
    it.sql("ALTER MATERIALIZED VIEW v SET (pool = 'adhoc')").await;
    it.keeps_up(&screen).await;
    assert_eq!(screen.snapshots(), 1);
    it.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_may_be_tried_again_while_the_pool_of_its_view_is_down() {
    let mut it = Loaded::start(&["adhoc"]).await;
    it.sql(&format!("CREATE MATERIALIZED VIEW v WITH (pool = 'adhoc') AS {QUERY}")).await;
    it.cluster.kill("w3").unwrap();
    until("the loss", async || it.client.status().await.unwrap().pools[0].state == "unavailable").await;
    let url = it.client.gateways()[0].join("/v1/sql").unwrap();
    let status =
        async |sql: &str| reqwest::Client::new().post(url.clone()).body(sql.to_owned()).send().await.unwrap().status();
    let replace = format!("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT *, 1 AS extra FROM ({QUERY}) q");
    assert_eq!(status(&replace).await, 503);
    assert_eq!(status("CREATE MATERIALIZED VIEW w WITH (pool = 'adhoc') AS SELECT 1").await, 400);

    it.cluster.restart("w3").unwrap();
    it.cluster.settle().await.unwrap();
    it.sql(&replace).await;
    it.selects("SELECT * FROM v").await;
    it.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn live_query_waits_for_former_pool() {
    let (_directory, mut cluster) =
        cluster(|layout| freshet_launch::Layout { workers: 1, gateways: 1, ..layout }).await;
    let spare = cluster.add_to_pool("spare").unwrap();
    cluster.settle().await.unwrap();
    let client = cluster.client();
    let ddl = "CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v WITH (pool = 'spare') AS SELECT count(*) FROM t";
    client.select("SELECT * FROM v", client.sql(ddl).await.unwrap().epoch).await.unwrap();
    cluster.kill(&spare).unwrap();
    let mut early = Subscription::new(client.clone(), &[""; 0]).query("q", "SELECT * FROM v");
    assert!(tokio::time::timeout(Duration::from_secs(1), early.next()).await.is_err());
    client.sql("ALTER MATERIALIZED VIEW v SET (pool = 'default')").await.unwrap();
    let mut later = Subscription::new(client, &[""; 0]).query("q", "SELECT * FROM v");
    let first = tokio::time::timeout(Duration::from_secs(90), later.next()).await.expect("the new pool answers");
    assert!(matches!(first.unwrap(), Message::Snapshot { .. }));
}
