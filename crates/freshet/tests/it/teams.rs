//! A pool divides itself into teams and becomes one again, and its clients notice nothing.

use std::collections::BTreeSet;

use freshet_launch::{Layout, Role};
use serde_json::Value;

use crate::loaded::{Loaded, QUERY, until};
use crate::support::cluster;

const OF_BOTH: &str = "SELECT kind, plain.total FROM plain JOIN mixed USING (kind, total)";

impl Loaded {
    /// Waits until the teams have these reasons and numbers of views, and all vnodes have moved.
    async fn has_teams(&mut self, wanted: &[(&str, u32)]) {
        until("the teams", async || {
            let teams = self.client.status().await.unwrap().teams;
            BTreeSet::from_iter(teams.iter().map(|team| (&*team.reason, team.views)))
                == wanted.iter().copied().collect()
        })
        .await;
        self.cluster.settle().await.unwrap();
    }

    async fn placement(&self) -> Value {
        let url = self.client.gateways()[0].join("/v1/placement").unwrap();
        serde_json::from_str(&reqwest::get(url).await.unwrap().text().await.unwrap()).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn teams_split_and_merge_under_a_screen_and_lose_no_expired_row() {
    let gateway_flags = vec!["--teams-from=6".into()];
    let (directory, cluster) = cluster(|layout| Layout { workers: 5, gateways: 2, gateway_flags, ..layout }).await;
    let mut it = Loaded::on(directory, cluster.client_of("g2"), cluster, &[]).await;
    // `mixed` has the rows of `plain`, but its busiest table is `u`.
    let mixed = QUERY.replace("FROM t", "FROM (SELECT kind, n FROM t UNION ALL SELECT kind, n FROM u) AS all_rows");
    it.sql(&format!(
        "CREATE TABLE u (kind INT, n INT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 second');
         CREATE MATERIALIZED VIEW mixed AS {mixed};
         CREATE MATERIALIZED VIEW factors AS SELECT sum(factor) FROM kinds"
    ))
    .await;
    it.sql("INSERT INTO u SELECT 99, n, '2020-01-02' FROM generate_series(1, 50000) n").await;
    it.sql("ALTER TABLE t SET (retention = '1 second')").await;
    let late_row = "INSERT INTO u VALUES (1, 1, '2020-01-01')";
    it.sql(late_row).await;
    let screen = it.watch(&["plain", "mixed"]).await;

    for _ in 0..3 {
        it.cluster.add(Role::Worker).unwrap();
    }
    let (rest, of_t, of_u) = ("the views that have no other team", "the views over \"t\"", "the views over \"u\"");
    it.has_teams(&[(rest, 1), (of_t, 1), (of_u, 1)]).await;
    // The first team is healthy for a moment between giving its views away and shedding their workers.
    until("one team for each worker", async || {
        let status = it.client.status().await.unwrap();
        status.state == "healthy" && status.workers.iter().all(|worker| worker.teams.len() == 1)
    })
    .await;
    assert_eq!(it.client.status().await.unwrap().pools.len(), 1, "a team is no pool");
    let placement = it.placement().await;
    let teams = placement["teams"].as_array().unwrap().iter();
    let crews = teams.map(|team| BTreeSet::from_iter(team["owners"].as_array().unwrap().iter().map(Value::as_str)));
    assert_eq!(crews.map(|crew| crew.len()).sum::<usize>(), 8, "each worker is in one team");
    assert_eq!(placement["owners"].as_array().unwrap().len(), 3 * 4096);
    it.selects(OF_BOTH).await;
    it.sql(late_row).await;

    // The team of `u` can't backfill `plain`, and copies it.
    it.sql(&format!(
        "CREATE MATERIALIZED VIEW reader AS SELECT * FROM plain; CREATE MATERIALIZED VIEW of_both AS {OF_BOTH}"
    ))
    .await;
    it.has_teams(&[(rest, 1), (of_t, 2), (of_u, 3)]).await;
    let later = it.watch(&["reader", "of_both"]).await;
    it.cluster.drain("w8").unwrap();
    assert!(it.cluster.exited("w8").await.unwrap().success());
    it.cluster.restart("c1").unwrap();
    it.keeps_up(&screen).await;

    // One worker serves all three teams, until they have merged.
    (2..8).for_each(|number| it.cluster.kill(&format!("w{number}")).unwrap());
    it.keeps_up(&screen).await;
    let mut before_merge = screen.epoch();
    until("the merge", async || {
        let status = it.client.status().await.unwrap();
        before_merge = if status.teams[0].views == 1 { status.visible_epoch } else { before_merge };
        status.teams[0].views > 1
    })
    .await;
    it.has_teams(&[("all views of its pool", 5)]).await;
    // The first gateway has watched nothing, so the changes must come from the former teams.
    let url = it.cluster.client_of("g1").gateways()[0].join(&format!("/v1/fetch?views=plain&after={before_merge}"));
    let resumed = reqwest::get(url.unwrap()).await.unwrap().text().await.unwrap();
    assert!(resumed.contains(r#""type":"delta""#) && !resumed.contains("snapshot"), "{resumed}");
    let placement = it.placement().await;
    assert_eq!((placement["owners"].as_array().unwrap().len(), placement.get("teams")), (4096, None));
    it.sql(late_row).await;
    for screen in [&screen, &later] {
        it.keeps_up(screen).await;
        assert_eq!(screen.snapshots(), 1);
    }
    it.selects(OF_BOTH).await;
    until("the late rows", async || it.client.status().await.unwrap().late_rows >= 3).await;
    let status = it.client.status().await.unwrap();
    assert_eq!(status.late_rows, 3);
    assert!(status.problems.iter().all(|problem| problem.contains("late")), "{:?}", status.problems);
}
