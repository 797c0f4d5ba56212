use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::{Args, Parser};
use freshet_fuzz::campaign::Campaign;
use freshet_fuzz::postgres::Server;
use freshet_fuzz::workloads::{self, Scale, Workload};
use freshet_fuzz::{decoders, expressions, queries, shapes};

const STATEMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs a fuzzer over a range of seeds, or a workload, and prints what it finds.
#[derive(Parser)]
enum Command {
    /// Standing queries, against PostgreSQL.
    Queries(Seeds),
    /// Many standing queries over one snowflake schema, with edits, sliding windows and replans, against PostgreSQL.
    Dashboards(Seeds),
    /// Scenarios of both those kinds, in which tables are also truncated and dropped, against PostgreSQL.
    Truncations(Seeds),
    /// Scenarios in which views over a retention are stopped and resumed, against PostgreSQL.
    Stops(Seeds),
    /// Scenarios in which rows expire between the creations of views, against PostgreSQL.
    Retentions(Seeds),
    /// As-of joins, histories, closed windows and expiring rows, against PostgreSQL.
    EventTime(Seeds),
    /// Windows over joins, local days and every comparison, with watermarks and in zones whose clocks change
    ClockChanges(Seeds),
    /// Standing queries of the shapes that the planner has rules for, such as ties in a relation that is read twice, against PostgreSQL.
    Idioms(Seeds),
    /// Standing queries whose rewrites depend on the kinds of their tables, against PostgreSQL.
    Rules(Seeds),
    /// Standing queries over infinite times, and in time zones whose clocks change, against PostgreSQL.
    Times(Seeds),
    /// Aggregates and rankings of thousands of rows and groups, on clusters of up to 64 members, against PostgreSQL.
    Large(Seeds),
    /// Scalar functions, against PostgreSQL.
    Expressions(Seeds),
    /// Scalar functions in other time zones than UTC and with parameters, against PostgreSQL.
    Sessions(Seeds),
    /// Spatial functions, against PostGIS.
    Shapes(Seeds),
    /// Standing spatial joins while shapes move and are redrawn, against PostGIS.
    Geofences(Seeds),
    /// Every decoder side by side, each on one thread.
    Decoders {
        #[command(flatten)]
        seeds: Seeds,
        /// Only the one of this name.
        #[arg(long)]
        only: Option<String>,
    },
    /// A workload on a running cluster, against PostgreSQL.
    Answers {
        #[command(flatten)]
        script: Script,
        /// A gateway's port for PostgreSQL's protocol, as in `host=127.0.0.1 port=5433 user=freshet`.
        #[arg(long)]
        cluster: String,
    },
    /// What each query of a workload costs as its tables grow.
    Costs(Script),
}

#[derive(Args)]
struct Seeds {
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
}

#[derive(Args)]
struct Script {
    /// Such as `crates/fuzz/workloads/shop.sql`.
    file: PathBuf,
    /// Only the queries whose names start with one of these.
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    #[command(flatten)]
    scale: Scale,
}

impl Seeds {
    fn campaign(self) -> Campaign {
        let Self { seed, seeds, seconds, threads, findings } = self;
        Campaign { seeds: seed..seed + seeds, time: Duration::from_secs(seconds), threads, findings }
    }
}

impl Script {
    fn read(&self) -> anyhow::Result<Workload> {
        let mut workload = Workload::parse(&std::fs::read_to_string(&self.file)?)?;
        let is_wanted = |name: &str| self.only.is_empty() || self.only.iter().any(|start| name.starts_with(start));
        workload.queries.retain(|query| is_wanted(&query.name));
        Ok(workload)
    }
}

fn main() -> anyhow::Result<ExitCode> {
    let start = || Server::start_with_timeout(STATEMENT_TIMEOUT);
    let report = match Command::parse() {
        Command::Queries(seeds) => queries::run(&seeds.campaign(), &start()?),
        Command::Dashboards(seeds) => queries::run_dashboards(&seeds.campaign(), &start()?),
        Command::Truncations(seeds) => queries::run_truncations(&seeds.campaign(), &start()?),
        Command::Stops(seeds) => queries::run_stops(&seeds.campaign(), &start()?),
        Command::Retentions(seeds) => queries::run_retentions(&seeds.campaign(), &start()?),
        Command::EventTime(seeds) => queries::run_event_time(&seeds.campaign(), &start()?),
        Command::ClockChanges(seeds) => queries::run_clock_changes(&seeds.campaign(), &start()?),
        Command::Idioms(seeds) => queries::run_idioms(&seeds.campaign(), &start()?),
        Command::Rules(seeds) => queries::run_rules(&seeds.campaign(), &start()?),
        Command::Times(seeds) => queries::run_times(&seeds.campaign(), &start()?),
        Command::Large(seeds) => queries::run_large(&seeds.campaign(), &start()?),
        Command::Sessions(seeds) => expressions::run_in_sessions(&seeds.campaign(), &start()?),
        Command::Expressions(seeds) => expressions::run(&seeds.campaign(), &start()?),
        Command::Shapes(seeds) => shapes::run(&seeds.campaign(), &Server::with_postgis()?),
        Command::Geofences(seeds) => queries::run_geofences(&seeds.campaign(), &Server::with_postgis()?),
        Command::Decoders { seeds, only } => decoders::run(&seeds.campaign(), only.as_deref()),
        Command::Answers { script, cluster } => workloads::compare(&script.read()?, script.scale, &cluster, &start()?),
        Command::Costs(script) => return workloads::measure(&script.read()?, script.scale).map(|()| ExitCode::SUCCESS),
    }?;
    println!("{report}");
    Ok(if report.findings.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
