//! `freshet check`: records a history on a cluster, or takes recorded ones, and judges it.

use std::{num::NonZeroU64, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use freshet_bench::Shard;
use freshet_check::{History, Options};
use freshet_client::Client;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::{sync::oneshot, time::Instant};

use crate::{
    files::{read_json, write_json},
    process::print,
    target,
};

#[derive(clap::Args)]
pub struct Flags {
    /// How long to send
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long after that to wait for the last acknowledgements and results
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    grace: Duration,
    /// In each shard
    #[arg(long, default_value = "8")]
    producers: NonZeroU64,
    #[arg(long, default_value = "1")]
    seed: u64,
    /// Begins the names of the run's tables and views, and must be new to the cluster [default: a random one]
    #[arg(long)]
    name: Option<String>,
    /// Compute the run's views in these pools, such as east,west
    #[arg(long, value_name = "POOLS")]
    pool: Option<String>,
    /// Be one of several processes that record together under one --name, on any machines and clocks
    #[arg(long, value_name = "INDEX/COUNT", requires_all = ["record", "name"], conflicts_with = "spawn")]
    shard: Option<Shard>,
    /// Write the history to this file
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Run nothing, and judge the histories of all shards of a run
    #[arg(long, num_args = 1.., value_name = "FILE", conflicts_with_all = ["shard", "spawn"])]
    merge: Vec<PathBuf>,
    /// Fail if any result is later than this
    #[arg(long, value_parser = humantime::parse_duration)]
    stall_max: Option<Duration>,
    /// Also write the verdict, with every breach, to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(flatten)]
    target: target::Flags,
}

pub async fn run(flags: Flags) -> Result<()> {
    let histories = if flags.merge.is_empty() {
        let history = flags.target.run(async |client, started| record(&flags, client, started).await).await?;
        if let Some(path) = &flags.record {
            write_json(path, &history)?;
        }
        if history.options.shard.1 > 1 {
            return Ok(());
        }
        vec![history]
    } else {
        flags.merge.iter().map(|path| read_json(path)).collect::<Result<_>>()?
    };
    let verdict = freshet_check::judge(&histories, flags.stall_max)?;
    print(&verdict)?;
    if let Some(path) = &flags.json {
        write_json(path, &verdict)?;
    }
    ensure!(verdict.passes(), "the history does not show that every promise was kept");
    Ok(())
}

async fn record(flags: &Flags, client: Client, started: oneshot::Sender<Instant>) -> Result<History> {
    let shard = flags.shard.unwrap_or(Shard::ONLY);
    let name = flags.name.clone().unwrap_or_else(|| format!("check_{:08x}", rand::random::<u32>()));
    let options = Options {
        prefix: format!("{}_", name.to_lowercase()),
        shard: (shard.index, shard.count),
        producers: flags.producers.get(),
        duration: flags.duration,
        grace: flags.grace,
        seed: flags.seed,
        pools: flags.pool.clone(),
    };
    let style = ProgressStyle::with_template("{spinner} recording for {elapsed} of {msg}")?;
    let progress = ProgressBar::new_spinner().with_style(style).with_finish(ProgressFinish::AndClear);
    progress.set_message(humantime::format_duration(flags.duration).to_string());
    progress.enable_steady_tick(Duration::from_millis(200));

    freshet_check::set_up(&client, &options).await?;
    let _ = started.send(Instant::now());
    let history = freshet_check::record(&client, &options).await;
    // Drop the tables only if no other shard may still be reading them. The timeout keeps a failed cluster from costing
    // us the history.
    if shard.count == 1 {
        let dropped = tokio::time::timeout(Duration::from_secs(10), freshet_check::tear_down(&client, &options)).await;
        if !matches!(dropped, Ok(Ok(()))) {
            tracing::warn!("the tables {}* could not be dropped", options.prefix);
        }
    }
    Ok(history)
}
