//! `freshet slow-epochs`: the slowest recent epochs, and what each of them waited for.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use indicatif::HumanCount;

use crate::{gateways, process::print};

#[derive(clap::Args)]
pub struct Flags {
    /// Print them as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    gateways: gateways::Flags,
}

pub async fn run(flags: Flags) -> Result<()> {
    let slow_epochs = flags.gateways.client()?.status().await?.slow_epochs;
    if flags.json {
        return print(serde_json::to_string(&slow_epochs)?);
    }
    if slow_epochs.is_empty() {
        return print("No epoch has been slow lately.");
    }
    for slow in slow_epochs {
        let sealed = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(slow.sealed_at));
        let (epoch, pool, took, rows) = (slow.epoch, &slow.pool, slow.duration_ms, HumanCount(slow.rows));
        print(format_args!("epoch {epoch} took {took} ms in pool {pool}: {rows} rows, sealed at {sealed}"))?;
        print(format_args!("  in all: {}", slow.causes()))?;
        for step in slow.critical_path {
            print(format_args!("{:>9} ms  {}", step.duration_ms, step.description))?;
        }
    }
    Ok(())
}
