//! JWTs and policies. The checks are in `scripts/policies.py`, since they use real clients.

use std::process::Command;

use freshet_launch::{Cluster, Layout, free_address};
use tempfile::TempDir;

use crate::support::{in_repository, succeeds};

/// A cluster that accepts the script's JWTs, and the command that runs one of its checks there.
async fn prepare(check: &str) -> (TempDir, Cluster, Command) {
    let directory = tempfile::tempdir().unwrap();
    let (keys, pg_address) = (directory.path().join("keys.json"), free_address().unwrap());
    let flags =
        format!("--jwt-keys={} --jwt-issuer=issuer --jwt-audience=freshet --pg-listen={pg_address}", keys.display());
    let layout = Layout {
        gateway_flags: flags.split(' ').map(str::to_owned).collect(),
        token: Some("root".to_owned()),
        gateways: 1,
        ..Layout::new(crate::support::BINARY, directory.path())
    };
    let cluster = Cluster::start(layout).await.unwrap();
    let mut script = Command::new("python3");
    script
        .arg(in_repository("crates/freshet/tests/it/scripts/policies.py"))
        .arg(check)
        .arg(keys)
        .arg(pg_address.to_string());
    script.args(cluster.client().gateways().iter().map(|url| url.as_str().trim_end_matches('/').to_owned()));
    (directory, cluster, script)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_jwt_that_is_signed_current_and_meant_for_us_gets_in() {
    let (_directory, _cluster, mut script) = prepare("tokens").await;
    succeeds(&mut script);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_way_in_betrays_a_hidden_row() {
    let (_directory, _cluster, mut script) = prepare("attacks").await;
    succeeds(&mut script);
}

#[tokio::test(flavor = "multi_thread")]
async fn open_streams_follow_their_policies_through_every_change() {
    let (_directory, _cluster, mut script) = prepare("streams").await;
    succeeds(&mut script);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_races_a_change_of_the_catalog_betrays_no_hidden_row() {
    let (_directory, _cluster, mut script) = prepare("races").await;
    succeeds(&mut script);
}
