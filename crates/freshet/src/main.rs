//! The `freshet` binary. Each subcommand has a module, with its `Flags` and a `run` function.

mod allocator;
mod backup;
mod bench;
mod check;
mod coordinator;
mod demo;
mod drain;
mod files;
mod gateway;
mod gateways;
mod ingest;
mod log_writer;
mod node;
mod process;
mod slow_epochs;
mod sql;
mod status;
mod table;
mod target;
mod token;
mod up;
mod upgrade;
mod watch;
mod worker;

use std::io::Write;
use std::process::ExitCode;

use clap::{Arg, CommandFactory, FromArgMatches, Parser, Subcommand};
use freshet_allocator::{Allocator, SwappingAllocator};
use freshet_limits::CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator<SwappingAllocator<Allocator>> = CountingAllocator(SwappingAllocator(Allocator));

/// Keeps many standing SQL queries exact and fresh.
#[derive(Parser)]
#[command(name = "freshet", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logs: process::LogFlags,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole cluster on this machine
    Up(up::Flags),
    /// Run a coordinator, which leads the cluster or stands by
    Coordinator(coordinator::Flags),
    /// Run a worker, which keeps a share of every view up to date
    Worker(worker::Flags),
    /// Run a gateway, which clients talk to
    Gateway(gateway::Flags),
    /// Run SQL statements
    Sql(sql::Flags),
    /// Send rows from a file or from standard input to a table
    Ingest(ingest::Flags),
    /// Show views as they change
    Watch(watch::Flags),
    /// Show the cluster's state, its workers and the latest rebalances
    Status(status::Flags),
    /// Show the slowest recent epochs, and what each of them waited for
    SlowEpochs(slow_epochs::Flags),
    /// Have a worker hand over its vnodes and leave
    Drain(drain::Flags),
    /// Copy a cluster's store, also while the cluster runs
    Backup(backup::BackupFlags),
    /// Make the store of a new cluster from a backup
    Restore(backup::RestoreFlags),
    /// Take back a wrong leap of a stopped cluster's time, in a new store that has every batch
    SetTime(backup::SetTimeFlags),
    /// Import the store of an earlier version, in place, while its cluster is stopped
    Upgrade(upgrade::Flags),
    /// Make, list and revoke clients' tokens
    Token(token::Flags),
    /// Load a cluster, measure its freshness and cost, and check its answers
    Bench(Box<bench::Flags>),
    /// Record what clients send and get, and judge that against each promise
    Check(check::Flags),
    /// Run Tidewater on a cluster on this machine, and watch its results change
    Demo(demo::Flags),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
}

impl Command {
    async fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Up(flags) => up::run(flags).await,
            Command::Coordinator(flags) => coordinator::run(flags).await,
            Command::Worker(flags) => worker::run(flags).await,
            Command::Gateway(flags) => gateway::run(flags).await,
            Command::Sql(flags) => sql::run(flags).await,
            Command::Ingest(flags) => ingest::run(flags).await,
            Command::Watch(flags) => watch::run(flags).await,
            Command::Status(flags) => status::run(flags).await,
            Command::SlowEpochs(flags) => slow_epochs::run(flags).await,
            Command::Drain(flags) => drain::run(flags).await,
            Command::Backup(flags) => backup::back_up(flags).await,
            Command::Restore(flags) => backup::restore(flags).await,
            Command::SetTime(flags) => backup::set_time(flags).await,
            Command::Upgrade(flags) => upgrade::run(flags).await,
            Command::Token(flags) => token::run(flags).await,
            Command::Bench(flags) => bench::run(*flags).await,
            Command::Check(flags) => check::run(flags).await,
            Command::Demo(flags) => demo::run(flags).await,
            Command::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Cli::command(), "freshet", &mut script);
                process::print(String::from_utf8_lossy(&script))
            }
        }
    }
}

/// Lets `FRESHET_SOME_FLAG` stand for every `--some-flag`.
fn with_environment(command: clap::Command) -> clap::Command {
    let with_variable = |flag: Arg| match flag.get_long().filter(|_| flag.get_env().is_none()) {
        Some(name) => {
            let variable = format!("FRESHET_{}", name.to_uppercase().replace('-', "_"));
            flag.env(variable).hide_env_values(true)
        }
        None => flag,
    };
    command.mut_args(with_variable).mut_subcommands(with_environment)
}

fn main() -> ExitCode {
    let cli =
        Cli::from_arg_matches(&with_environment(Cli::command()).get_matches()).unwrap_or_else(|error| error.exit());
    let threads = match cli.command {
        // Each of these nodes runs as one future, so more threads would only add hand-offs between it and its sockets.
        Command::Coordinator(_) => Some(1),
        Command::Worker(_) => Some(std::env::var("X_THREADS").map_or(1, |it| it.parse().unwrap())),
        // A gateway's async threads only move bytes. Decoding, queries and subscribers have threads of their own.
        Command::Gateway(_) => Some(4),
        _ => None,
    };
    match process::run(&cli.logs, threads, cli.command.run()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            _ = writeln!(std::io::stderr(), "error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
