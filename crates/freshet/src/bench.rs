//! `freshet bench`: runs a benchmark against a running cluster, or against one that it starts and injects scheduled
//! faults into.

use std::{
    num::NonZeroU64,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use freshet_bench::{Checks, Mark, Options, Record, Report, Shard};
use freshet_client::Client;
use freshet_launch::{Spawner, Step};
use futures::future::try_join_all;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::{sync::oneshot, time::Instant};

use crate::{
    files::{read_json, write_json},
    process::{print, stop_requested},
    target,
};

/// The most subscribers that one process plays. Each is an open file, and a process may be allowed as few as 20,000 of
/// those.
const SUBSCRIBERS_PER_PROCESS: u64 = 15_000;

#[derive(clap::Args)]
pub struct Flags {
    /// Drop the workload's tables first, with all that reads them
    #[arg(long)]
    replace: bool,
    /// Play the run as this many shards on this machine [default: as the subscribers need]
    #[arg(long, conflicts_with = "shard")]
    processes: Option<NonZeroU64>,
    /// Play only this part of the producers and subscribers. The shards find each other through the cluster, and start
    /// together; their clocks must agree
    #[arg(long, value_name = "INDEX/COUNT", requires = "record", conflicts_with = "spawn")]
    shard: Option<Shard>,
    /// Write what happened to this file, for --merge
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Run nothing, and report on the records of all shards of a run
    #[arg(long, num_args = 1.., value_name = "FILE", conflicts_with_all = ["shard", "spawn"])]
    merge: Vec<PathBuf>,
    /// With --merge, also report freshness around something that was done at this many seconds since 1970
    #[arg(long, value_name = "TIME:LABEL", value_parser = parse_mark, requires = "merge")]
    mark: Vec<(u64, String)>,
    /// Also write the report, with its series by the second, to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// How a run hands its options to its other processes.
    #[arg(long, hide = true, value_parser = |text: &str| serde_json::from_str::<Options>(text))]
    inherited: Option<Options>,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    checks: Checks,
    #[command(flatten)]
    target: target::Flags,
}

pub async fn run(mut flags: Flags) -> Result<()> {
    let style = ProgressStyle::with_template("{spinner} {elapsed:>4} {bar:30} {percent:>3}% {msg}")?;
    let mut progress = ProgressBar::new(1).with_style(style).with_finish(ProgressFinish::AndClear);
    if let Some(options) = flags.inherited.take() {
        flags.options = options;
        progress = ProgressBar::hidden();
    }
    progress.enable_steady_tick(Duration::from_millis(200));
    let mut records = Vec::new();
    for path in &flags.merge {
        records.extend(read_json::<Vec<Record>>(path)?);
    }
    for record in &mut records {
        let since_start = |at_ms: u64| at_ms.saturating_sub(record.started_at_ms);
        let marks = flags.mark.iter().map(|(at_ms, label)| Mark { at_ms: since_start(*at_ms), label: label.clone() });
        record.marks.extend(marks);
    }
    if flags.merge.is_empty() {
        flags.options.fit_to_workload()?;
        records = flags.target.run(async |client, started| play(&flags, client, &progress, started).await).await?;
        let mark = |step: &Step| Mark { at_ms: step.at.as_millis() as u64, label: step.fault.to_string() };
        records[0].marks = flags.target.faults.iter().map(mark).collect();
        if let Some(path) = &flags.record {
            write_json(path, &records)?;
        }
    }
    if flags.shard.is_some_and(|shard| shard.count > 1) {
        return Ok(());
    }
    progress.set_message("checking the answers");
    let report = tokio::select! {
        report = Report::judge(&records, &flags.checks) => report?,
        () = stop_requested()? => bail!("interrupted"),
    };
    drop(progress);
    print(&report)?;
    if let Some(path) = &flags.json {
        write_json(path, &report)?;
    }
    ensure!(report.verdict.failures.is_empty(), "the answers are wrong");
    Ok(())
}

/// Parses `TIME:LABEL` into milliseconds since 1970 and the label.
fn parse_mark(text: &str) -> Result<(u64, String)> {
    let (seconds, label) = text.split_once(':').context("expected TIME:LABEL")?;
    Ok(((seconds.parse::<f64>()? * 1000.0) as u64, label.to_owned()))
}

/// Plays the run's shards, in this process and in child processes. Returns their records, with this process's first.
async fn play(
    flags: &Flags,
    client: Client,
    progress: &ProgressBar,
    started: oneshot::Sender<Instant>,
) -> Result<Vec<Record>> {
    let needed = flags.options.subscribers.div_ceil(SUBSCRIBERS_PER_PROCESS).max(1);
    let shard = flags.shard.unwrap_or(Shard { index: 0, count: flags.processes.map_or(needed, NonZeroU64::get) });
    if shard.index == 0 {
        progress.set_message("creating the views");
        let creation = freshet_bench::set_up(&client, &flags.options, flags.replace).await?;
        progress.suspend(|| print(format_args!("set-up     the views were created in {creation:.2?}")))?;
    }
    let (spawner, directory) = (Spawner::default(), tempfile::tempdir()?);
    let others = (1..shard.count).filter(|_| flags.shard.is_none());
    let others =
        others.map(|index| delegate(Shard { index, ..shard }, &flags.options, &client, &spawner, directory.path()));
    let own = freshet_bench::drive(&client, &flags.options, shard, &flags.checks, progress, started);
    let (own, others) = tokio::try_join!(own, try_join_all(others))?;
    Ok([own].into_iter().chain(others.into_iter().flatten()).collect())
}

/// Plays one shard in a child process.
async fn delegate(
    shard: Shard,
    options: &Options,
    client: &Client,
    spawner: &Spawner,
    directory: &Path,
) -> Result<Vec<Record>> {
    let record = directory.join(shard.index.to_string());
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["bench", "--inherited", &serde_json::to_string(options)?]).arg("--record").arg(&record);
    command.arg(format!("--shard={}/{}", shard.index, shard.count));
    command.args(client.gateways().iter().map(|url| format!("--gateway={url}")));
    command.env_clear().envs(std::env::vars_os().filter(|(name, _)| !name.as_encoded_bytes().starts_with(b"FRESHET_")));
    command.envs(client.token().map(|token| ("FRESHET_TOKEN", token)));
    let status = spawner.spawn(command)?.exited().await;
    ensure!(status.success(), "shard {} failed ({status})", shard.index);
    read_json(&record)
}
