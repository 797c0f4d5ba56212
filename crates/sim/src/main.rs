//! Runs a range of seeds, or replays one with its log.

use std::process::ExitCode;
use std::sync::OnceLock;

use clap::Parser;
use tokio::time::Instant;
use tracing_subscriber::fmt::format::Writer;

/// Simulates Freshet clusters under faults, and checks all that their clients see.
#[derive(Parser)]
struct Flags {
    /// The first seed
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Start with this many workers, whatever the seed would choose
    #[arg(long)]
    workers: Option<usize>,
    /// How many seeds to run at once
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Print the log of a single seed, through a filter such as `info` or `freshet_coordinator=debug`
    #[arg(long, conflicts_with = "count")]
    log: Option<String>,
}

fn simulated_time(writer: &mut Writer<'_>) -> std::fmt::Result {
    static START: OnceLock<Instant> = OnceLock::new();
    write!(writer, "{:7.3}", START.get_or_init(Instant::now).elapsed().as_secs_f64())
}

fn main() -> ExitCode {
    let Flags { seed, count, workers, threads, log } = Flags::parse();
    if let Some(filter) = log {
        let timer: fn(&mut Writer<'_>) -> std::fmt::Result = simulated_time;
        tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer).with_target(false).with_ansi(false).init();
    } else {
        std::panic::set_hook(Box::new(|_| {}));
    }
    let (mut failed, mut epochs, mut batches, mut readings, mut largest) = (0, 0, 0, 0, 0);
    freshet_sim::run_all(seed..seed + count, workers, threads, |seed, outcome| match outcome {
        Ok(outcome) => {
            (epochs, batches) = (epochs + outcome.epochs.0, batches + outcome.batches);
            (readings, largest) = (readings + outcome.readings, outcome.workers.max(largest));
        }
        Err(broken) => {
            failed += 1;
            println!("seed {seed}: {}", broken.replace('\n', " "));
        }
    });
    println!(
        "{failed} of {count} seeds failed. The others had {epochs} epochs, {batches} batches, {readings} checked \
         readings and up to {largest} workers."
    );
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
