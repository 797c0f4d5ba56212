//! The console, in Chromium.

use std::process::Command;

use freshet_launch::{Layout, free_address};

use crate::support::{cluster, eventually, freshet, in_repository, spawn, start, succeeds};

fn browse<const N: usize>(script: &str, arguments: [String; N]) {
    let script = in_repository("crates/freshet/tests/it/scripts").join(script);
    succeeds(Command::new("node").arg(script).args(arguments));
}

#[test]
fn a_visitor_kills_a_worker_and_the_results_go_on() {
    let (directory, address) = (tempfile::tempdir().unwrap(), free_address().unwrap());
    let demo = start(directory.path(), &format!("demo --listen {address}"), "in_transit");
    browse("demo.cjs", [address.to_string(), demo.id().to_string()]);
}

#[tokio::test]
async fn an_operator_signs_in_and_is_shown_which_of_300_workers_is_to_blame() {
    let ((_directory, cluster), address) = (cluster(|layout| layout).await, free_address().unwrap());
    let store = &cluster.layout().store;
    let _gateway = spawn(freshet(&format!("gateway --store {store} --name guarded --listen {address} --token sesame")));
    eventually("it listens", || std::net::TcpStream::connect(address).ok());
    browse("guarded.cjs", [address.to_string(), "sesame".into()]);
}

#[tokio::test]
async fn a_view_on_the_screen_fails_heals_and_is_replaced() {
    let (_directory, cluster) = cluster(|layout| layout).await;
    let schema = "CREATE TABLE t (k INT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW ratio AS SELECT 600 / n FROM t";
    cluster.client().sql(&format!("{schema}; INSERT INTO t VALUES (1, 2)")).await.unwrap();
    let url = cluster.client().gateways()[0].clone();
    browse("changes.cjs", [url.authority().to_string(), "ratio".into()]);
}

#[tokio::test]
async fn ten_tabs_stay_live_and_old_rows_are_marked() {
    let environment = vec![("FRESHET_VIEW_CPU_LIMIT".into(), "1s".into())];
    let (_directory, cluster) =
        cluster(|layout| Layout { token: Some("sesame?>".into()), environment, ..layout }).await;
    browse("tabs.cjs", [cluster.client().gateways()[0].authority().to_string(), "sesame?>".into()]);
}

#[tokio::test]
async fn a_statement_runs_once_and_values_keep_their_digits_and_order() {
    let (_directory, cluster) = cluster(|layout| layout).await;
    browse("digits.cjs", [cluster.client().gateways()[0].authority().to_string()]);
}

#[tokio::test]
async fn names_texts_plans_and_results_are_shown_as_they_are() {
    let (_directory, cluster) = cluster(|layout| Layout { workers: 1, token: Some("sesame".into()), ..layout }).await;
    browse("names.cjs", [cluster.client().gateways()[0].authority().to_string(), "sesame".into()]);
}

#[tokio::test]
async fn another_pool_a_long_list_and_a_phone_hide_nothing() {
    let (_directory, mut cluster) = cluster(|layout| Layout { workers: 1, ..layout }).await;
    let aside = [(); 2].map(|()| cluster.add_to_pool("side").unwrap());
    cluster.settle().await.unwrap();
    let [first, second] = aside.map(|name| cluster.process_id(&name).unwrap().to_string());
    browse("hidden.cjs", [cluster.client().gateways()[0].authority().to_string(), first, second]);
}

#[tokio::test]
async fn a_fork_a_dead_pool_and_a_lost_coordinator_are_named() {
    let (_directory, mut cluster) = cluster(|layout| Layout { workers: 1, coordinators: 1, ..layout }).await;
    let aside = cluster.add_to_pool("side").unwrap();
    cluster.settle().await.unwrap();
    let [aside, worker, coordinator] = [&*aside, "w1", "c1"].map(|name| cluster.process_id(name).unwrap().to_string());
    browse("outages.cjs", [cluster.client().gateways()[0].authority().to_string(), aside, worker, coordinator]);
}
