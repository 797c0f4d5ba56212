//! Every node is replaced in turn, under load, and no subscriber notices.
//!
//! `FRESHET_NEXT_BINARY` names the build to upgrade to. Without it the nodes are replaced by others of this build.
//! `scripts/build-next-version` makes one that differs in a message, in stored types and in its plans.

use std::process::Command;

use freshet_launch::Layout;

use crate::golden::Harbor;
use crate::loaded::{Loaded, QUERY};
use crate::support::{BINARY, cluster, fails, succeeds};

async fn replace(it: &mut Loaded, binary: &str, nodes: &[&str]) {
    it.cluster.set_binary(binary);
    for node in nodes {
        it.cluster.drain(node).unwrap();
        assert!(it.cluster.exited(node).await.unwrap().success());
        it.cluster.restart(node).unwrap();
        it.cluster.settle().await.unwrap();
    }
}

/// Has records of every operator pass between the workers, whichever builds they run.
async fn exercise(harbor: &mut Harbor, round: u32) {
    harbor.edit(round).await;
    harbor.check_views(|view| !["plain", "half_way", "upgraded"].contains(&view)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_upgraded_node_by_node_and_rolled_back_from_half_way() {
    let next = std::env::var("FRESHET_NEXT_BINARY").unwrap_or(BINARY.into());
    let (directory, cluster) = cluster(|layout| Layout { coordinators: 2, workers: 3, gateways: 2, ..layout }).await;
    let mut it = Loaded::on(directory, cluster.client(), cluster, &[]).await;
    let screen = it.watch(&["plain"]).await;
    let mut harbor = Harbor::create(it.cluster.client_of("g1")).await;
    let (store, gateway) = (it.cluster.layout().store.clone(), it.client.gateways()[0].to_string());
    let upgrade = || {
        let mut command = Command::new(&next);
        command.args(["upgrade", "--store", &store, "--gateway", &gateway]);
        command
    };
    let format = it.client.status().await.unwrap().format;

    let (half, rest) = (["c1", "g1", "w1", "w2"], ["c2", "g2", "w3"]);
    replace(&mut it, &next, &half).await;
    let create = format!("CREATE MATERIALIZED VIEW half_way AS {QUERY}");
    it.cluster.client_of("g1").sql(&create).await.unwrap();
    exercise(&mut harbor, 1).await;
    let has_new_format = upgrade().output().is_ok_and(|output| !output.status.success());
    replace(&mut it, BINARY, &half).await;
    it.selects("SELECT * FROM half_way").await;
    exercise(&mut harbor, 2).await;
    assert_eq!(it.client.status().await.unwrap().format, format);

    replace(&mut it, &next, &half).await;
    replace(&mut it, &next, &rest).await;
    succeeds(&mut upgrade());
    it.sql(&format!("CREATE MATERIALIZED VIEW upgraded AS {QUERY}")).await;
    replace(&mut it, &next, &["w1", "c1", "c2"]).await;
    it.selects("SELECT kind, upgraded.total FROM upgraded JOIN half_way USING (kind, total)").await;
    exercise(&mut harbor, 3).await;
    assert_eq!(it.client.status().await.unwrap().format > format, has_new_format);
    if has_new_format {
        let old_worker = ["worker", "--store", &store, "--name", "old", "--listen", "127.0.0.1:0"];
        assert!(fails(Command::new(BINARY).args(old_worker)).contains("format"));
    }
    it.keeps_up(&screen).await;
    assert_eq!(screen.snapshots(), 1);
    it.finish().await;
}
