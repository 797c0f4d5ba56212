use std::process::ExitCode;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use freshet_fuzz::campaign::Campaign;
use freshet_fuzz::postgres::Server;
use freshet_fuzz::{decoders, expressions, queries};

/// Runs a fuzzer over a range of seeds, and prints what it finds.
#[derive(Parser)]
struct Flags {
    fuzzer: Fuzzer,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to try.
    #[arg(long, default_value_t = 1_000_000_000)]
    seeds: u64,
    /// Start no seed after this many seconds.
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Stop after this many findings.
    #[arg(long, default_value_t = 10)]
    findings: usize,
    /// Of the decoders, only the one of this name.
    #[arg(long)]
    only: Option<String>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fuzzer {
    /// Standing queries, against PostgreSQL.
    Queries,
    /// Scalar functions, against PostgreSQL.
    Expressions,
    /// Every decoder side by side, each on one thread.
    Decoders,
}

fn main() -> anyhow::Result<ExitCode> {
    let Flags { fuzzer, seed, seeds, seconds, threads, findings, only } = Flags::parse();
    let campaign = Campaign { seeds: seed..seed + seeds, time: Duration::from_secs(seconds), threads, findings };
    let report = match fuzzer {
        Fuzzer::Queries => queries::run(&campaign, &Server::start()?),
        Fuzzer::Expressions => expressions::run(&campaign, &Server::start()?),
        Fuzzer::Decoders => decoders::run(&campaign, only.as_deref()),
    }?;
    println!("{report}");
    Ok(if report.findings.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
