//! `freshet coordinator`: the node that seals epochs and decides on placement, or stands by to do so.

use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use freshet_coordinator::Config;
use freshet_net::{Clock, process_usage};
use humantime::parse_duration;

use crate::node::NodeFlags;
use crate::process::stop_requested;

/// A coordinator needs less than this, but its allocator would keep what a long listing has freed.
const FRUGAL_AT_BYTES: u64 = 48 << 20;
/// Workers send a heartbeat every 200 ms, and one that is late must not get its worker given up.
const FAILURE_TIMEOUT_MIN: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Flags {
    #[command(flatten)]
    node: NodeFlags,
    /// The least time between two epochs. Shorter is fresher, longer is cheaper [default: 100ms, or less under a light load]
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    epoch_interval: Option<Duration>,
    /// Epochs lengthen by themselves up to this, while that relieves busy workers [default: 500ms]
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    epoch_interval_max: Option<Duration>,
    /// The time between checkpoints, which a crash replays; beyond 333 workers, up to twice that [default: 1s to 5s, by what a replay would cost]
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    checkpoint_interval: Option<Duration>,
    /// A worker that is silent for this long is declared dead. At least 500ms [default: 1s]
    #[arg(long, value_parser = parse_failure_timeout, value_name = "TIME")]
    failure_timeout: Option<Duration>,
    /// How workers reach each other: direct or hubs [default: chosen to suit the cluster]
    #[arg(long)]
    route: Option<freshet_coordinator::Routing>,
    /// Never run a team twice. That saves CPU time and memory, but results then wait for each recovery. Give it to every coordinator
    #[arg(long)]
    no_twins: bool,
    /// For tests and measurements: run each team twice from this many workers on
    #[arg(long, hide = true, conflicts_with = "no_twins")]
    twins_from: Option<usize>,
    /// For measurements: keep the twins whatever the load
    #[arg(long, hide = true, conflicts_with = "no_twins")]
    force_twins: bool,
}

fn parse_failure_timeout(text: &str) -> Result<Duration> {
    let timeout = parse_duration(text)?;
    anyhow::ensure!(
        timeout >= FAILURE_TIMEOUT_MIN,
        "it must be at least {FAILURE_TIMEOUT_MIN:?}, or healthy workers would be given up between their heartbeats"
    );
    Ok(timeout)
}

pub async fn run(flags: Flags) -> Result<()> {
    crate::allocator::become_frugal_at(FRUGAL_AT_BYTES)?;
    let mut stop = pin!(stop_requested()?);
    let join = async {
        let (store, listener, address) = flags.node.join().await?;
        let network = listener.endpoint("");
        store.probe(&flags.node.store).await?;
        let (root, folder) = (flags.node.cache_root(), freshet_worker::cache_folder_name(store.cluster_id()));
        store.keep_bookmark_in(|| root().join(folder)).await;
        store.bookmark_trouble(&flags.node.name).inspect(|trouble| tracing::warn!("{trouble}"));
        anyhow::Ok((store, network, address))
    };
    let (store, network, address) = tokio::select! {
        () = &mut stop => return Ok(()),
        joined = join => joined?,
    };
    let usual = Config::new(flags.node.name.into(), address);
    let config = Config {
        epoch_interval: flags.epoch_interval.unwrap_or(usual.epoch_interval),
        seals_early: flags.epoch_interval.is_none(),
        epoch_interval_max: flags.epoch_interval_max.unwrap_or(usual.epoch_interval_max),
        checkpoint_interval_max: flags.checkpoint_interval.unwrap_or(usual.checkpoint_interval_max),
        checkpoint_interval: flags.checkpoint_interval.unwrap_or(usual.checkpoint_interval),
        relayed_for: flags.checkpoint_interval.map_or(usual.relayed_for, |_| Duration::ZERO),
        failure_timeout: flags.failure_timeout.unwrap_or(usual.failure_timeout),
        twins_from_workers: flags.twins_from.or(usual.twins_from_workers).filter(|_| !flags.no_twins),
        forces_twins: flags.force_twins,
        routing: flags.route,
        ..usual
    };
    freshet_coordinator::run(config, store, network, Clock::System, process_usage, stop).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_timeout_that_healthy_workers_would_miss_is_refused() {
        assert!(parse_failure_timeout("200ms").is_err() && parse_failure_timeout("500ms").is_ok());
    }
}
