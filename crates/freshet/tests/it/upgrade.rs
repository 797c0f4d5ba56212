//! Every node is replaced in turn, under load, and no subscriber notices. `golden` tests upgrades between formats.

use freshet_launch::Layout;

use crate::golden::Harbor;
use crate::loaded::{Loaded, QUERY, until};
use crate::support::{cluster, freshet, succeeds};

async fn replace(it: &mut Loaded, nodes: &[&str]) {
    for node in nodes {
        it.cluster.drain(node).unwrap();
        assert!(it.cluster.exited(node).await.unwrap().success());
        it.cluster.restart(node).unwrap();
        it.cluster.settle().await.unwrap();
    }
}

/// Has records of every operator pass between the workers.
async fn exercise(harbor: &mut Harbor, round: u32) {
    harbor.edit(round).await;
    harbor.check_views(|view| !["plain", "half_way", "upgraded"].contains(&view)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_replaced_node_by_node() {
    let (directory, cluster) = cluster(|layout| Layout { coordinators: 2, workers: 3, gateways: 2, ..layout }).await;
    let mut it = Loaded::on(directory, cluster.client(), cluster, &[]).await;
    let screen = it.watch(&["plain"]).await;
    let mut harbor = Harbor::create(it.cluster.client_of("g1")).await;

    replace(&mut it, &["c1", "g1", "w1", "w2"]).await;
    let create = format!("CREATE MATERIALIZED VIEW half_way AS {QUERY}");
    it.cluster.client_of("g1").sql(&create).await.unwrap();
    exercise(&mut harbor, 1).await;
    replace(&mut it, &["c2", "g2", "w3"]).await;
    it.selects("SELECT * FROM half_way").await;
    exercise(&mut harbor, 2).await;

    assert!(succeeds(freshet("upgrade --store").arg(&it.cluster.layout().store)).contains("already"));
    it.sql(&format!("CREATE MATERIALIZED VIEW upgraded AS {QUERY}")).await;
    replace(&mut it, &["w1", "c1", "c2"]).await;
    it.selects("SELECT kind, upgraded.total FROM upgraded JOIN half_way USING (kind, total)").await;
    exercise(&mut harbor, 3).await;
    it.keeps_up(&screen).await;
    assert_eq!(screen.snapshots(), 1);
    // The status rightly reports the late rows that each round sends to this table.
    let problems = it.client.status().await.unwrap().problems;
    assert!(problems.iter().all(|problem| problem.starts_with("moves_late has got rows")), "{problems:?}");
    it.sql("DROP TABLE moves CASCADE").await;
    until("the late rows to be forgotten", async || {
        !it.client.status().await.unwrap().problems.concat().contains("moves_late")
    })
    .await;
    it.finish().await;
}
