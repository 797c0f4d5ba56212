//! `freshet upgrade`: the last step of a rolling upgrade, after which there is no way back to the older build.

use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_client::Status;
use freshet_protocol::version::NEWEST;
use freshet_store::{Found, Identity};

use crate::{gateways, process::print};

const POLL_PAUSE: Duration = Duration::from_millis(200);
/// How long to wait for the leader to notice the new format. It checks its store's format every few seconds.
const NOTICE_WAIT_MAX: Duration = Duration::from_secs(30);
/// A gateway calls the cluster healthy only if it has heard the leader's status more recently than this.
const STATUS_AGE_MAX: Duration = Duration::from_millis(1500);

#[derive(clap::Args)]
pub struct Flags {
    /// The cluster's directory, or s3://bucket/prefix
    #[arg(long)]
    store: String,
    #[command(flatten)]
    gateways: gateways::Flags,
}

pub async fn run(flags: Flags) -> Result<()> {
    let (found, client) = (Found::at(&flags.store).await?, flags.gateways.client()?);
    ensure!(matches!(found.identity, Some(Identity::Cluster { .. })), "{} is not a cluster's store", flags.store);
    if found.format == Some(NEWEST) {
        return print(format_args!("the store is in format {NEWEST} already"));
    }
    check_nodes(client.status()).await?;
    found.raise_format(NEWEST).await?;
    let noticed = async {
        while !client.status().await.is_ok_and(|status| status.format >= NEWEST) {
            tokio::time::sleep(POLL_PAUSE).await;
        }
    };
    let has_noticed = tokio::time::timeout(NOTICE_WAIT_MAX, noticed).await.is_ok();
    ensure!(
        has_noticed,
        "the store is in format {NEWEST}, and the leader has not noticed; is it that cluster's store?"
    );
    print(format_args!("the store is now in format {NEWEST}"))
}

/// Waits first, since the present status may date from before a node was replaced.
async fn check_nodes(status: impl Future<Output = Result<Status, freshet_client::Error>>) -> Result<()> {
    tokio::time::sleep(STATUS_AGE_MAX).await;
    let status = status.await?;
    ensure!(status.state == "healthy", "the cluster is {}; wait until it is healthy", status.state);
    ensure!(
        status.common_format >= NEWEST,
        "some node knows only formats up to {}, and could not read format {NEWEST}; replace it first",
        status.common_format
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// The last node has just been replaced, by a newer build or by an older one. The gateway hears of it 1.4 s later.
    #[tokio::test(start_paused = true)]
    async fn upgrade_trusts_stale_status() {
        for (before, after) in [(NEWEST - 1, NEWEST), (NEWEST, NEWEST - 1)] {
            let heard_at = Instant::now() + Duration::from_millis(1400);
            let status = async {
                let common_format = if Instant::now() < heard_at { before } else { after };
                Ok(Status { state: "healthy".into(), common_format, ..Status::default() })
            };
            assert_eq!(check_nodes(status).await.is_ok(), after == NEWEST);
        }
    }
}
