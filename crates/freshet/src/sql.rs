//! `freshet sql`: runs statements and prints the last one's rows.

use std::path::PathBuf;

use anyhow::{Context, Result};
use freshet_client::{Client, Rows};
use indicatif::{ProgressBar, ProgressFinish};

use crate::{gateways, process::print, table};

#[derive(clap::Args)]
pub struct Flags {
    /// The statements. Without them or --file, they are read from standard input
    statements: Option<String>,
    /// Read the statements from a file
    #[arg(long, short, conflicts_with = "statements")]
    file: Option<PathBuf>,
    /// Wait until a SELECT can include this epoch
    #[arg(long)]
    min_epoch: Option<u64>,
    /// Print the reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    gateways: gateways::Flags,
}

/// What a reply says beside its rows.
#[derive(Default, serde::Deserialize)]
#[serde(default)]
struct Remarks {
    late_rows: u64,
    notices: Vec<String>,
}

impl Remarks {
    fn report(self) {
        self.notices.iter().for_each(|notice| eprintln!("notice: {notice}"));
        if self.late_rows > 0 {
            eprintln!(
                "warning: {} of the written rows came behind a watermark. A late row is in its table's NAME_late, and in no view of that table",
                self.late_rows
            );
        }
    }
}

async fn show_backfills(client: &Client, spinner: &ProgressBar) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        if let Ok(status) = client.status().await {
            spinner.set_message(status.build.map(|it| it.to_string()).unwrap_or_default());
        }
    }
}

pub async fn run(flags: Flags) -> Result<()> {
    let statements = match (flags.statements, flags.file) {
        (Some(statements), _) => statements,
        (_, Some(file)) => std::fs::read_to_string(&file).with_context(|| format!("can't read {}", file.display()))?,
        (None, None) => std::io::read_to_string(std::io::stdin()).context("can't read standard input")?,
    };
    let client = flags.gateways.client()?;
    // Statements are sent only once, so find a gateway that answers first.
    client.status().await?;
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    let reply = tokio::select! {
        reply = client.sql_json(&statements, flags.min_epoch) => reply?,
        never = show_backfills(&client, &spinner), if !spinner.is_hidden() => match never {},
    };
    drop(spinner);
    if flags.json {
        return print(reply);
    }
    serde_json::from_str::<Remarks>(reply.get())?.report();
    let reply = Rows::for_display(&reply)?;
    if reply.columns.is_empty() {
        print(format_args!("done at epoch {}", reply.epoch))
    } else {
        let (count, plural) = (reply.rows.len(), if reply.rows.len() == 1 { "" } else { "s" });
        print(table::rows(&reply.columns, &reply.rows))?;
        print(format_args!("({count} row{plural} at epoch {})", reply.epoch))
    }
}
