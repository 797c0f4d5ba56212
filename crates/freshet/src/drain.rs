//! `freshet drain`: empties a worker, and waits until it is safe to take its machine away.

use std::time::Duration;

use anyhow::Result;
use indicatif::ProgressBar;

use crate::{gateways, process::print};

const POLL_PAUSE: Duration = Duration::from_millis(200);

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
    loop {
        let status = client.status().await?;
        match status.workers.iter().find(|other| other.name == worker && other.vnodes > 0) {
            Some(draining) => progress.set_message(format!("{worker} still holds {} vnodes", draining.vnodes)),
            // A gateway that has lost the leader may list no workers at all.
            None if status.state == "unavailable" => progress.set_message("waiting for the cluster"),
            None => break,
        }
        progress.tick();
        tokio::time::sleep(POLL_PAUSE).await;
    }
    progress.finish_and_clear();
    print(format_args!("{worker} holds no vnodes"))
}
