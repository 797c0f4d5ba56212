//! `freshet bench`: a benchmark against a running cluster, or against one that it starts and harms on schedule.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, bail, ensure};
use freshet_bench::{Mark, Options, Record, Report, Shard};
use freshet_client::Client;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::{sync::oneshot, time::Instant};

use crate::{
    files::{read_json, write_json},
    process::{print, stop_requested},
    target,
};

#[derive(clap::Args)]
pub struct Flags {
    /// Drop the workload's tables first, with all that reads them
    #[arg(long)]
    replace: bool,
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
    /// Recompute at most this many views with the batch engine; 0 checks none [default: as many as is feasible]
    #[arg(long, value_name = "COUNT")]
    verify_views: Option<usize>,
    /// Also write the report, with its series by the second, to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    target: target::Flags,
}

pub async fn run(flags: Flags) -> Result<()> {
    let style = ProgressStyle::with_template("{spinner} {elapsed:>4} {bar:30} {percent:>3}% {msg}")?;
    let progress = ProgressBar::new(1).with_style(style).with_finish(ProgressFinish::AndClear);
    progress.enable_steady_tick(Duration::from_millis(200));
    let records = if flags.merge.is_empty() {
        let mut record =
            flags.target.run(async |client, started| play(&flags, client, &progress, started).await).await?;
        let mark =
            |step: &freshet_launch::Step| Mark { at_ms: step.at.as_millis() as u64, label: step.fault.to_string() };
        record.marks = flags.target.faults.iter().map(mark).collect();
        flags.record.iter().try_for_each(|path| write_json(path, &record))?;
        if record.shard.count > 1 {
            return Ok(());
        }
        vec![record]
    } else {
        flags.merge.iter().map(|path| read_json(path)).collect::<Result<_>>()?
    };
    progress.set_message("checking the answers");
    let report = tokio::select! {
        report = Report::judge(&records, flags.verify_views) => report?,
        () = stop_requested()? => bail!("interrupted"),
    };
    drop(progress);
    print(&report)?;
    flags.json.iter().try_for_each(|path| write_json(path, &report))?;
    ensure!(report.verdict.failures.is_empty(), "the answers are wrong");
    Ok(())
}

async fn play(
    flags: &Flags,
    client: Client,
    progress: &ProgressBar,
    started: oneshot::Sender<Instant>,
) -> Result<Record> {
    let shard = flags.shard.unwrap_or(Shard::ONLY);
    if shard.index == 0 {
        progress.set_message("creating the views");
        let creation = freshet_bench::set_up(&client, &flags.options, flags.replace).await?;
        progress.suspend(|| print(format_args!("set-up     the views were created in {creation:.2?}")))?;
    }
    freshet_bench::drive(&client, &flags.options, shard, progress, started).await
}
