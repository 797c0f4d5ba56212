//! `freshet drain`: empties a worker, and waits until it is safe to take its machine away.

use std::time::{Duration, Instant};

use anyhow::Result;
use freshet_client::WorkerStatus;
use indicatif::ProgressBar;

use crate::{gateways, process::print};

const POLL_PAUSE: Duration = Duration::from_millis(200);
/// A worker that has been down for this long has left, even if nobody could take its vnodes over. A new leader lists all
/// workers as down until they have found it.
const LEFT_AFTER: Duration = Duration::from_secs(3);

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

/// Since when a worker that holds vnodes has been down.
#[derive(Default)]
struct Absence(Option<Instant>);

impl Absence {
    fn is_lasting(&mut self, now: Instant, holder: Option<&WorkerStatus>) -> bool {
        self.0 = holder.filter(|it| it.state == "down").map(|_| self.0.unwrap_or(now));
        self.0.is_some_and(|since| now - since > LEFT_AFTER)
    }
}

pub async fn run(Flags { worker, no_wait, gateways }: Flags) -> Result<()> {
    let client = gateways.client()?;
    client.drain(&worker).await?;
    if no_wait {
        return print(format_args!("{worker} is draining"));
    }
    let progress = ProgressBar::new_spinner();
    let mut absence = Absence::default();
    loop {
        let status = client.status().await?;
        let holder = status.workers.iter().find(|other| other.name == worker && other.vnodes > 0);
        let has_left = absence.is_lasting(Instant::now(), holder);
        match holder {
            Some(last) if has_left => {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drain_in_shortage_never_ends() {
        let (began, mut absence) = (Instant::now(), Absence::default());
        let ends = [("down", 0), ("draining", 2), ("down", 4), ("down", 6), ("down", 8)].map(|(state, second)| {
            let holder = WorkerStatus { state: state.into(), vnodes: 1, ..WorkerStatus::default() };
            absence.is_lasting(began + Duration::from_secs(second), Some(&holder))
        });
        assert_eq!(ends, [false, false, false, false, true]);
    }
}
