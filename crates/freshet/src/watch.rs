//! `freshet watch`: live tables on a terminal, and one JSON message a line anywhere else.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail};
use console::{Term, style};
use freshet_client::{Message, Replica, Subscription, View};
use tokio::time::timeout;

use crate::{gateways, process::print, table};

/// A gateway sends some message every second. After this much silence, the rows no longer pass for live.
const QUIET_MAX: Duration = Duration::from_secs(3);
pub const SILENT: &str = "No gateway answers, so the rows are old. Trying again.";
const ENDED: &str = "The subscription has ended, so the rows are old.";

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
    let mut panels = String::new();
    loop {
        let warn = || match replica {
            Some(_) => redraw(&terminal, &stale(SILENT, &panels)),
            None => {
                eprintln!("warning: {SILENT}");
                Ok(())
            }
        };
        let json = or_warn(subscription.next_json(), flags.every, warn).await?;
        if replica.is_some() && json.is_err() {
            redraw(&terminal, &stale(ENDED, &panels))?;
        }
        let json = json?;
        let message = Message::for_display(&json)?;
        match &mut replica {
            None => print(json)?,
            Some(_) if matches!(message, Message::End { .. }) => redraw(&terminal, &stale(ENDED, &panels))?,
            Some(replica) => {
                replica.apply(&message)?;
                let rows_each = (terminal.size().0 as usize / flags.views.len()).saturating_sub(6).max(1);
                let each = replica.views().iter().map(|(name, view)| panel(name, view, rows_each, ascending));
                panels = each.collect::<Vec<_>>().join("\n\n");
                redraw(&terminal, &format!("{}\n\n{panels}", heading(&message)))?;
            }
        }
        match message {
            Message::End { error: Some(error), .. } => bail!("{error}"),
            Message::End { reason, .. } => bail!("the subscription has ended: {}", reason.replace('_', " ")),
            _ => {}
        }
    }
}

/// Waits for a subscription's next message, and warns once if that is overdue.
pub async fn or_warn<T>(
    next: impl Future<Output = T>,
    every: Option<Duration>,
    warn: impl FnOnce() -> Result<()>,
) -> Result<T> {
    // It is awaited again after the warning, since a new one would give up a connection that is being made.
    let mut next = pin!(next);
    if let Ok(message) = timeout(QUIET_MAX + every.unwrap_or_default(), &mut next).await {
        return Ok(message);
    }
    warn()?;
    Ok(next.await)
}

fn heading(message: &Message) -> String {
    let (epoch, lag_ms) = (message.epoch(), message.lag_ms().unwrap_or(0));
    let of_source = match message.source_lag_ms().unwrap_or(0) {
        0 => String::new(),
        ms => format!(", and its source is {}", source_lag(ms)),
    };
    format!("epoch {epoch}, {lag_ms} ms behind{of_source}")
}

/// A source that has never been read to its end counts its lag from 1970.
pub fn source_lag(ms: u64) -> String {
    if ms >= 1_000_000_000_000 { "still loading".to_owned() } else { format!("{ms} ms behind") }
}

/// The last panels, dimmed, under a warning.
pub fn stale(warning: &str, panels: &str) -> String {
    let panels = console::strip_ansi_codes(panels);
    let lines: String = panels.lines().map(|line| format!("\n{}", style(line).dim())).collect();
    format!("{}\n{lines}", style(warning).red().bold())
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
