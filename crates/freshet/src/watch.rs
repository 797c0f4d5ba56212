//! `freshet watch`: live tables on a terminal, and one JSON message a line anywhere else.

use std::time::Duration;

use anyhow::{Result, bail};
use console::{Term, style};
use freshet_client::{Message, Replica, Subscription, View};

use crate::{gateways, process::print, table};

#[derive(clap::Args)]
pub struct Flags {
    /// The materialized views to show
    #[arg(required = true, value_delimiter = ',')]
    views: Vec<String>,
    /// Keep only the rows with this value in this column
    #[arg(long, value_name = "COLUMN=VALUE", value_parser = parse_filter)]
    filter: Vec<(String, String)>,
    /// Merge changes into at most one message in this time, such as 1s
    #[arg(long, value_parser = humantime::parse_duration)]
    every: Option<Duration>,
    /// Print the messages as JSON even on a terminal
    #[arg(long)]
    json: bool,
    /// Print the messages since this epoch, without a snapshot
    #[arg(long, value_name = "EPOCH")]
    after: Option<u64>,
    #[command(flatten)]
    gateways: gateways::Flags,
}

pub async fn run(flags: Flags) -> Result<()> {
    let client = flags.gateways.client()?;
    // A subscription waits out any outage, but a wrong address should fail at once.
    client.status().await?;
    let mut subscription = Subscription::new(client, &flags.views).every(flags.every).after(flags.after);
    for (column, value) in &flags.filter {
        subscription = subscription.filter(column, value);
    }
    let terminal = Term::stdout();
    let mut replica = (terminal.is_term() && !flags.json && flags.after.is_none()).then(Replica::lenient);
    loop {
        let json = subscription.next_json().await?;
        let message = Message::for_display(&json)?;
        match &mut replica {
            None => print(json)?,
            Some(replica) => {
                replica.apply(&message)?;
                let rows_each = (terminal.size().0 as usize / flags.views.len()).saturating_sub(6).max(1);
                let panels = replica.views().iter().map(|(name, view)| panel(name, view, rows_each, ascending));
                let heading = format!("epoch {}, {} ms behind", message.epoch(), message.lag_ms().unwrap_or(0));
                redraw(&terminal, &[heading].into_iter().chain(panels).collect::<Vec<_>>().join("\n\n"))?;
            }
        }
        match message {
            Message::End { error: Some(error), .. } => bail!("{error}"),
            Message::End { reason, .. } => bail!("the subscription has ended: {}", reason.replace('_', " ")),
            _ => {}
        }
    }
}

/// Orders rows from their first column on.
pub fn ascending(left: &[serde_json::Value], right: &[serde_json::Value]) -> std::cmp::Ordering {
    let mut orders = left.iter().zip(right).map(|(left, right)| table::compare(left, right));
    orders.find(|order| order.is_ne()).unwrap_or(std::cmp::Ordering::Equal)
}

/// A view's first rows under its name.
pub fn panel(
    name: &str,
    view: &View,
    rows_max: usize,
    order: impl Fn(&[serde_json::Value], &[serde_json::Value]) -> std::cmp::Ordering,
) -> String {
    if let Some(error) = &view.error {
        return format!("{}\n{}", style(name).bold(), style(error).red());
    }
    let mut rows: Vec<_> = view.rows().collect();
    rows.sort_by(|left, right| order(left, right));
    let count = if rows.len() > rows_max { format!(" ({rows_max} of {} rows)", rows.len()) } else { String::new() };
    format!("{}{count}\n{}", style(name).bold(), table::rows(&view.columns, rows.into_iter().take(rows_max)))
}

/// Writes over the last frame line by line, which flickers less than clearing the screen.
pub fn redraw(terminal: &Term, frame: &str) -> Result<()> {
    let (height, width) = terminal.size();
    let lines = frame.lines().take(usize::from(height).saturating_sub(1));
    let lines = lines.map(|line| format!("{}\x1b[K\n", console::truncate_str(line, width.into(), "…")));
    Ok(terminal.write_str(&format!("\x1b[H{}\x1b[J", lines.collect::<String>()))?)
}

fn parse_filter(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(column, value)| (column.into(), value.into())).ok_or("expected COLUMN=VALUE")
}
