//! Has another program recompute the views of a folder.
//!
//! It is run as `PROGRAM FOLDER EVENTS VIEW...`, and prints a line for each view: `["name", [row, ...]]`. In a row, a
//! JSON float may differ slightly from the cluster's value. Any other value must be equal to it as text.

use std::{path::Path, process::Stdio};

use anyhow::{Context, Result, ensure};
use freshet_client::Row;
use tokio::process::Command;

use super::{Cell, Expected};
use crate::{Options, record::Observed, schedule};

/// The right rows of the views in the run's sample.
pub async fn ask(program: &Path, folder: &Path, options: &Options, cluster: &Observed) -> Result<Expected> {
    let mut views = cluster.sample.clone();
    views.retain(|name| cluster.answers.contains_key(name));
    let events = schedule::phases(options).last().map_or(0, |phase| phase.events.end);
    let Some(clock) = &cluster.wall_clock else { return run(program, folder, events, &views, &views).await };
    views.retain(|name| clock.read_at.contains_key(name));
    let mut arguments: Vec<_> = views.iter().map(|name| format!("{name}@{}", clock.read_at[name])).collect();
    arguments.push(format!("--shift-ms={}", clock.shift_ms));
    run(program, folder, events, &views, &arguments).await
}

/// The right rows of `views`, which `arguments` name to the program.
pub async fn run(
    program: &Path,
    folder: &Path,
    events: u64,
    views: &[String],
    arguments: &[String],
) -> Result<Expected> {
    let mut command = Command::new(program);
    command.arg(folder).arg(events.to_string()).args(arguments).stdout(Stdio::piped()).kill_on_drop(true);
    let running = command.spawn().with_context(|| format!("can't run {}", program.display()))?;
    let output = running.wait_with_output().await?;
    ensure!(output.status.success(), "{} failed ({})", program.display(), output.status);

    let mut expected = Expected::new();
    for answer in serde_json::Deserializer::from_slice(&output.stdout).into_iter::<(String, Vec<Row>)>() {
        let (name, rows) = answer.with_context(|| format!("can't read the output of {}", program.display()))?;
        let cells = |row: &Row| row.iter().map(|value| Cell::from_json(value, value.is_f64())).collect();
        expected.insert(name, rows.iter().map(cells).collect());
    }
    expected.retain(|name, _| views.contains(name));
    ensure!(expected.len() == views.len(), "{} did not answer for every view", program.display());
    Ok(expected)
}
