//! `freshet drain`: empties a worker, and waits until it is safe to take its machine away.

use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::ProgressBar;

use crate::{gateways, process::print};

const POLL_PAUSE: Duration = Duration::from_millis(200);
/// A pool counts as empty once all its workers have been down for this long. A new leader lists them as down until they
/// have found it.
const EMPTY_POOL_AFTER: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Flags {
    /// The name of the worker, as `freshet status` shows it
    worker: String,
    /// Return as soon as the worker has been asked
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    gateways: gateways::Flags,
}

pub async fn run(Flags { worker, no_wait, gateways }: Flags) -> Result<()> {
    let client = gateways.client()?;
    client.drain(&worker).await?;
    if no_wait {
        return print(format_args!("{worker} is draining"));
    }
    let progress = ProgressBar::new_spinner();
    let mut empty_since = None;
    loop {
        let status = client.status().await?;
        let holder = status.workers.iter().find(|other| other.name == worker && other.vnodes > 0);
        let is_empty = |pool: &str| status.workers.iter().all(|other| other.pool != pool || other.state == "down");
        empty_since = holder.filter(|it| is_empty(&it.pool)).map(|_| empty_since.unwrap_or_else(Instant::now));
        match holder {
            Some(last) if empty_since.is_some_and(|since| since.elapsed() > EMPTY_POOL_AFTER) => {
                progress.finish_and_clear();
                let pool = &last.pool;
                return print(format_args!("{worker} has left, and the pool {pool} waits for a new worker"));
            }
            Some(draining) => progress.set_message(format!("{worker} still holds {} vnodes", draining.vnodes)),
            // A gateway that has lost the leader may list no workers at all.
            None if status.workers.is_empty() && matches!(&*status.state, "starting" | "unavailable") => {
                progress.set_message("waiting for the cluster")
            }
            None => break,
        }
        progress.tick();
        tokio::time::sleep(POLL_PAUSE).await;
    }
    progress.finish_and_clear();
    print(format_args!("{worker} holds no vnodes"))
}
