//! `freshet demo`: a cluster on this machine with Tidewater running on it, and a dispatcher's board in the terminal
//! and in the console.

mod controls;
mod map;

use std::{cmp::Ordering, net::SocketAddr, time::Duration};

use anyhow::Result;
use console::{Alignment, Term, measure_text_width, pad_str, style};
use freshet_bench::{Checks, Options, Rate, Shard};
use freshet_client::{Client, Replica, Status, Subscription};
use freshet_launch::{Cluster, Layout};
use indicatif::{HumanCount, ProgressBar};
use serde_json::Value;
use tokio::{
    net::UnixListener,
    sync::{oneshot, watch},
};

use crate::{
    gateways::DEFAULT_ADDRESS,
    process::{print, stop_requested},
    table, up,
    watch::{SILENT, ascending, or_warn, panel, redraw, stale},
};

/// One view on the board.
#[derive(serde::Serialize)]
struct Panel {
    view: &'static str,
    title: &'static str,
    /// Whether the panel is a ranking, which is ordered by its last column, greatest first.
    is_league: bool,
}

const BOARD: [Panel; 6] = [
    Panel { view: "shipment_total", title: "Shipments by status", is_league: false },
    Panel { view: "worst_customers", title: "Value overdue, by customer", is_league: true },
    Panel { view: "fullest_yards", title: "Fullest yards", is_league: true },
    Panel { view: "at_risk_carrier_0", title: "At risk with carrier 0", is_league: true },
    Panel { view: "dwell_by_region", title: "Longest stay in port, by region", is_league: true },
    Panel { view: "speed_bands", title: "Truck pings by speed", is_league: false },
];
const PANEL_ROWS: usize = 5;

#[derive(clap::Args)]
pub struct Flags {
    /// Events a second
    #[arg(long, default_value = "20k")]
    rate: Rate,
    /// Stop after this long. The views' state grows all the while
    #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The gateway's HTTP address
    #[arg(long, default_value = DEFAULT_ADDRESS)]
    listen: SocketAddr,
    #[command(flatten)]
    postgres: up::PostgresPort,
    #[command(flatten)]
    size: up::Size,
}

pub async fn run(flags: Flags) -> Result<()> {
    let directory = tempfile::Builder::new().prefix("freshet-demo-").tempdir()?;
    let socket = directory.path().join("controls");
    let controls = UnixListener::bind(&socket)?;
    let postgres = flags.postgres.choose()?;
    let layout = Layout {
        listen: Some(flags.listen),
        gateway_flags: vec![format!("--demo-socket={}", socket.display()), format!("--pg-listen={postgres}")],
        ..flags.size.layout(directory.path(), None)?
    };
    let options = Options { rate: flags.rate, duration: Some(flags.duration), subscribers: 0, ..Options::default() };
    tokio::select! {
        () = stop_requested()? => Ok(()),
        outcome = play(layout, options, controls, postgres) => outcome,
    }
}

async fn play(layout: Layout, options: Options, controls: UnixListener, postgres: SocketAddr) -> Result<()> {
    print("Starting a cluster, and creating Tidewater's 1,200 views...")?;
    let mut cluster = Cluster::start(layout).await?;
    let (client, progress) = (cluster.client(), ProgressBar::hidden());
    freshet_bench::set_up(&client, &options, false).await?;
    // For the console's grid.
    client.sql("CREATE INDEX ON shipments (dest_port)").await?;
    map::set_up(&client).await?;
    let status = watch::Sender::new(client.status().await?);
    let checks = Checks::default();
    tokio::select! {
        outcome = freshet_bench::drive(&client, &options, Shard::ONLY, &checks, &progress, oneshot::channel().0) => outcome.map(drop),
        outcome = show_board(&client, status.subscribe(), postgres) => outcome,
        outcome = controls::serve(controls, &mut cluster) => outcome,
        never = map::drive(&client) => match never {},
        never = poll_status(&client, &status) => match never {},
    }
}

async fn poll_status(client: &Client, status: &watch::Sender<Status>) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(Duration::from_millis(250)).await;
        if let Ok(newest) = client.status().await {
            status.send_replace(newest);
        }
    }
}

async fn show_board(client: &Client, status: watch::Receiver<Status>, postgres: SocketAddr) -> Result<()> {
    let terminal = Term::stdout();
    // Without a terminal, frames can't overwrite each other, so they are printed only every two seconds.
    let every = (!terminal.is_term()).then_some(Duration::from_secs(2));
    let mut subscription = Subscription::new(client.clone(), &BOARD.map(|panel| panel.view)).every(every);
    let (mut replica, console) = (Replica::default(), &client.gateways()[0]);
    let psql = up::psql_command(postgres);
    let show = |frame: String| if terminal.is_term() { redraw(&terminal, &frame) } else { print(frame) };
    let mut board = String::new();
    loop {
        let message = or_warn(subscription.next(), every, || show(stale(SILENT, &board))).await??;
        replica.apply(&message)?;
        let status = status.borrow().clone();
        let workers =
            status.workers.iter().map(|worker| format!("{} {} ({})", worker.name, worker.state, worker.vnodes));
        let panels = BOARD.map(|Panel { view, is_league, .. }| {
            panel(view, &replica.views()[view], PANEL_ROWS, if is_league { greatest_last_first } else { ascending })
        });
        board = side_by_side(&panels, terminal.size().1.into());
        let frame = format!(
            "{}: {} events through 1,200 views. Epoch {}, {} ms behind.\n{}: {}\nThe console is at {console} and Ctrl-C stops it all.\nFor SQL: {psql}\n{board}",
            style("Tidewater").bold(),
            HumanCount(status.ingested_rows),
            message.epoch(),
            message.lag_ms().unwrap_or(0),
            status.state,
            workers.collect::<Vec<_>>().join(", "),
        );
        show(frame)?;
    }
}

fn greatest_last_first(left: &[Value], right: &[Value]) -> Ordering {
    left.last().zip(right.last()).map_or(Ordering::Equal, |(left, right)| table::compare(right, left))
}

/// Lays out the panels in as many columns as fit the width.
fn side_by_side(panels: &[String], width: usize) -> String {
    const PANEL_WIDTH_MIN: usize = 40;
    let widest = panels.iter().flat_map(|panel| panel.lines()).map(measure_text_width).max().unwrap_or(0);
    let each = (widest + 2).max(PANEL_WIDTH_MIN);
    let mut text = String::new();
    for row in panels.chunks((width / each).max(1)) {
        for line in 0..row.iter().map(|panel| panel.lines().count()).max().unwrap_or(0) {
            let cell = |panel: &String| {
                pad_str(panel.lines().nth(line).unwrap_or(""), each, Alignment::Left, None).into_owned()
            };
            text.extend(["\n", row.iter().map(cell).collect::<String>().trim_end()]);
        }
        text.push('\n');
    }
    text
}
