//! Runs a range of seeds, or replays one with its log.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::OnceLock;

use clap::Parser;
use freshet_sim::{Changed, Drill, Figures, Setup, Stall, for_each_seed, traced};
use tokio::time::Instant;
use tracing_subscriber::fmt::format::Writer;

/// Simulates Freshet clusters under faults, and checks all that their clients see.
#[derive(Parser)]
struct Flags {
    /// The first seed. From 900000000 on, workers die between relays. From 1000000000 on, even the smallest pools have twins
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Run drills, each with one long fault, and print how long results stalled
    #[arg(long)]
    drill: bool,
    /// Spread the views over several pools, and take backups
    #[arg(long, conflicts_with = "drill")]
    pools: bool,
    /// Add views that spin, hang or kill their workers, and batches that stop their table
    #[arg(long, conflicts_with_all = ["drill", "pools"])]
    runaways: bool,
    /// Run SQL views on the real engine, in place of the model
    #[arg(long, conflicts_with_all = ["drill", "pools", "runaways"])]
    sql: bool,
    /// Keep the state in sorted runs, which are flushed, merged and collected all the time
    #[arg(long, conflicts_with_all = ["drill", "pools", "runaways", "sql"])]
    spill: bool,
    /// Move SQL views between pools and replace them, on the real engine, while a subscriber follows them
    #[arg(long, conflicts_with_all = ["drill", "pools", "runaways", "sql", "spill"])]
    changes: bool,
    /// Give the vnodes uneven costs, so that they are moved for their load
    #[arg(long, conflicts_with_all = ["drill", "pools", "runaways", "sql", "spill", "changes", "workers"])]
    skew: bool,
    /// Combine pools, runaways and spilling, on workers of unequal memory, some of which can't be dialed
    #[arg(long, conflicts_with_all = ["drill", "pools", "runaways", "sql", "spill", "changes", "skew"])]
    mixed: bool,
    /// Stop and resume SQL views over a retention, on the real engine
    #[arg(long, conflicts_with_all = ["drill", "pools", "runaways", "sql", "spill", "changes", "skew", "mixed"])]
    stops: bool,
    /// Split and merge teams, on the real engine
    #[arg(long, conflicts_with_all = ["drill", "pools", "runaways", "sql", "spill", "changes", "skew", "mixed", "stops"])]
    teams: bool,
    /// Read sinks' backlogs while their SQL views fail, and are replaced or stopped, on the real engine
    #[arg(long, conflicts_with_all = ["drill", "pools", "runaways", "sql", "spill", "changes", "skew", "mixed", "stops", "teams"])]
    sinks: bool,
    /// Fork views off and merge them back, among teams, on the real engine. With --sinks, the views have sinks.
    /// With --changes, they have sinks and are also replaced, stopped and resumed
    #[arg(long, conflicts_with_all = ["drill", "pools", "runaways", "sql", "spill", "skew", "mixed", "stops", "teams"])]
    forks: bool,
    /// Flood a forked view that is slow, on the real engine and without faults
    #[arg(long, conflicts_with_all = ["drill", "pools", "runaways", "sql", "spill", "changes", "skew", "mixed", "stops", "teams", "sinks", "forks", "costs", "workers"])]
    flood: bool,
    /// Put a load on an engine that carries only costs, and print what the cluster achieves
    #[arg(long, conflicts_with_all = ["drill", "pools", "runaways", "sql", "spill", "changes", "skew", "mixed", "stops", "teams", "sinks", "forks", "workers"])]
    costs: bool,
    #[command(flatten)]
    load: Load,
    /// Start with this many workers, whatever the seed would choose
    #[arg(long)]
    workers: Option<usize>,
    /// How many seeds to run at once
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Print each seed's digests, which must be the same in every run of it
    #[arg(long)]
    traces: bool,
    /// Print the log of a single seed, through a filter such as `info` or `freshet_coordinator=debug`
    #[arg(long, conflicts_with = "count")]
    log: Option<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "With --costs")]
struct Load {
    /// Of all workers together
    #[arg(long, default_value_t = Setup::FITTED.cores)]
    cores: usize,
    #[arg(long, default_value_t = Setup::FITTED.cores_per_machine)]
    cores_per_machine: usize,
    #[arg(long, default_value_t = Setup::FITTED.threads)]
    cores_per_worker: u16,
    /// The events that are offered in a second
    #[arg(long, default_value_t = Setup::FITTED.events_per_second)]
    rate: f64,
    /// For how long the load lasts
    #[arg(long, default_value_t = Setup::FITTED.lasts.as_secs())]
    seconds: u64,
    /// Let the pool have twins while there is room, as it does by default
    #[arg(long)]
    twins: bool,
    /// Run all machines at full speed, and do not shift the load
    #[arg(long)]
    steady: bool,
    /// Give one machine a lasting fault in each minute
    #[arg(long)]
    faults: bool,
    /// Slow a sixth of the workers to half their speed, and one to a fifth
    #[arg(long)]
    slow_workers: bool,
    /// Have the host of every tenth machine withhold most of its time
    #[arg(long)]
    robbed_machines: bool,
}

fn simulated_time(writer: &mut Writer<'_>) -> std::fmt::Result {
    static START: OnceLock<Instant> = OnceLock::new();
    write!(writer, "{:7.3}", START.get_or_init(Instant::now).elapsed().as_secs_f64())
}

fn main() -> ExitCode {
    let flags = Flags::parse();
    if let Some(filter) = &flags.log {
        let timer: fn(&mut Writer<'_>) -> std::fmt::Result = simulated_time;
        tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer).with_target(false).with_ansi(false).init();
    } else {
        std::panic::set_hook(Box::new(|_| {}));
    }
    let failed = match &flags {
        Flags { costs: true, .. } => loads(&flags),
        Flags { drill: true, .. } => drills(&flags),
        Flags { flood: true, .. } => {
            flags.count as usize - flags.run(|seed, _| freshet_sim::run_with_flood(seed)).len()
        }
        Flags { sql: true, .. } => storms_with_sql(&flags),
        Flags { changes: true, forks: true, .. } => {
            flags.count as usize - flags.run(freshet_sim::run_with_changes_of_forked_views).len()
        }
        Flags { changes: true, .. } => storms_with_changes(&flags),
        Flags { sinks: true, forks: false, .. } => storms_with_sinks(&flags),
        Flags { stops: true, .. } => storms_with_stops(&flags),
        Flags { teams: true, .. } => storms_with_teams(&flags),
        Flags { forks: true, .. } => storms_with_forks(&flags),
        _ => storms(&flags),
    };
    println!("{failed} of {} seeds failed", flags.count);
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

impl Flags {
    /// Gives what the seeds that passed gave, and prints why the others failed.
    fn run<T: Send>(&self, run: impl Fn(u64, Option<usize>) -> Result<T, String> + Sync) -> Vec<(u64, T)> {
        let mut passed = Vec::new();
        let report = |seed, outcome: Result<T, String>| match outcome {
            Ok(outcome) => passed.push((seed, outcome)),
            Err(broken) => println!("seed {seed}: {}", broken.replace('\n', " ")),
        };
        let run = |seed| {
            if !self.traces {
                return run(seed, self.workers);
            }
            let (outcome, trace) = traced(|| run(seed, self.workers));
            println!("{seed} has {trace:x?}");
            outcome
        };
        for_each_seed(self.seed..self.seed + self.count, self.threads, run, report);
        passed
    }
}

/// Returns how many failed.
fn storms(flags: &Flags) -> usize {
    let passed = flags.run(match flags {
        Flags { pools: true, .. } => freshet_sim::run_with_pools,
        Flags { runaways: true, .. } => freshet_sim::run_with_runaways,
        Flags { spill: true, .. } => freshet_sim::run_with_spilling,
        Flags { mixed: true, .. } => freshet_sim::run_mixed,
        Flags { skew: true, .. } => |seed, _| freshet_sim::run_with_skew(seed),
        _ => freshet_sim::run,
    });
    let outcomes = || passed.iter().map(|(_, outcome)| outcome);
    println!(
        "{} epochs, {} batches, {} backups and {} checked readings, on up to {} workers",
        outcomes().map(|outcome| outcome.epochs.0).sum::<u64>(),
        outcomes().map(|outcome| outcome.batches).sum::<usize>(),
        outcomes().map(|outcome| outcome.backups).sum::<usize>(),
        outcomes().map(|outcome| outcome.readings).sum::<usize>(),
        outcomes().map(|outcome| outcome.workers).max().unwrap_or(0),
    );
    if flags.runaways || flags.mixed {
        let (views, tables) = outcomes().fold((0, 0), |sum, it| (sum.0 + it.stops.0, sum.1 + it.stops.1));
        println!("{views} runaway views were stopped, and a table was found stopped {tables} times");
    }
    flags.count as usize - passed.len()
}

/// Returns how many failed.
fn storms_with_teams(flags: &Flags) -> usize {
    let passed = flags.run(freshet_sim::run_with_teams);
    let sum = |count: fn(&freshet_sim::Regrouped) -> usize| passed.iter().map(|(_, done)| count(done)).sum::<usize>();
    let (splits, merges, resumed) = (sum(|it| it.splits), sum(|it| it.merges), sum(|it| it.resumed));
    println!("there were {splits} splits and {merges} merges, and {resumed} views were resumed");
    flags.count as usize - passed.len()
}

/// Returns how many failed.
fn storms_with_forks(flags: &Flags) -> usize {
    let passed =
        flags.run(if flags.sinks { freshet_sim::run_with_forks_and_sinks } else { freshet_sim::run_with_forks });
    let sum = |count: fn(&freshet_sim::Forked) -> usize| passed.iter().map(|(_, done)| count(done)).sum::<usize>();
    println!("there were {} forks, which skipped the epochs of {} batches", sum(|it| it.forks), sum(|it| it.skipped));
    flags.count as usize - passed.len()
}

/// Returns how many failed.
fn storms_with_stops(flags: &Flags) -> usize {
    let passed = flags.run(freshet_sim::run_with_stops);
    println!("{} views were resumed", passed.iter().map(|(_, resumed)| resumed).sum::<usize>());
    flags.count as usize - passed.len()
}

fn storms_with_sinks(flags: &Flags) -> usize {
    let passed = flags.run(freshet_sim::run_with_sinks);
    println!("{} spans were checked", passed.iter().map(|(_, spans)| spans).sum::<usize>());
    flags.count as usize - passed.len()
}

fn storms_with_sql(flags: &Flags) -> usize {
    let passed = flags.run(freshet_sim::run_with_sql);
    println!("{} checked answers", passed.iter().map(|(_, checked)| checked).sum::<usize>());
    flags.count as usize - passed.len()
}

/// Returns how many failed.
fn storms_with_changes(flags: &Flags) -> usize {
    let passed = flags.run(freshet_sim::run_with_changes);
    let total = |count: fn(&Changed) -> usize| passed.iter().map(|(_, changed)| count(changed)).sum::<usize>();
    let (moves, swaps, messages) = (total(|it| it.moves), total(|it| it.swaps), total(|it| it.messages));
    println!("{moves} moves, {swaps} swaps and {messages} checked messages");
    flags.count as usize - passed.len()
}

/// Returns how many failed, or stalled for too long.
fn drills(flags: &Flags) -> usize {
    let passed = flags.run(freshet_sim::drill);
    let timely = passed.iter().filter(|(seed, stall)| stall.worst <= Drill::of(*seed).stall_max()).count();
    let mut by_drill: BTreeMap<Drill, Vec<(u64, Stall)>> = BTreeMap::new();
    passed.into_iter().for_each(|(seed, stall)| by_drill.entry(Drill::of(seed)).or_default().push((seed, stall)));
    println!("{:26} {:>12} {:>22} {:>22}", "", "median stall", "worst stall (seed)", "longest stale (seed)");
    for (drill, mut runs) in by_drill {
        runs.sort_by_key(|&(seed, stall)| (stall.worst, seed));
        let (median, (seed, Stall { worst, .. })) = (runs[runs.len() / 2].1.worst, runs[runs.len() - 1]);
        let (stale, stalest) = runs.iter().map(|&(seed, stall)| (stall.stale, seed)).max().unwrap_or_default();
        let [median, worst, stale] = [median, worst, stale].map(|time| time.as_secs_f32());
        println!("{drill:26} {median:10.1} s {worst:11.1} s ({seed:6}) {stale:11.1} s ({stalest:6})");
    }
    flags.count as usize - timely
}

/// Returns how many failed. A single seed's figures are given for each minute too.
fn loads(flags: &Flags) -> usize {
    let setup = Setup {
        cores: flags.load.cores,
        cores_per_machine: flags.load.cores_per_machine,
        threads: flags.load.cores_per_worker,
        events_per_second: flags.load.rate,
        lasts: std::time::Duration::from_secs(flags.load.seconds),
        may_have_twins: flags.load.twins,
        is_steady: flags.load.steady,
        has_faults: flags.load.faults,
        has_slow_workers: flags.load.slow_workers,
        has_robbed_machines: flags.load.robbed_machines,
        has_side_pool: false,
    };
    let mut passed = flags.run(|seed, _| freshet_sim::run_with_costs(seed, setup));
    passed.sort_by_key(|(seed, _)| *seed);
    println!("{:12}{}  workers by team", "", Figures::HEADING);
    for (seed, report) in &passed {
        for (minute, figures) in (1..).zip(&report.minutes).filter(|_| flags.count == 1) {
            println!("{:12}{figures}", format!("minute {minute}"));
        }
        println!("{:12}{}  {:?}", format!("seed {seed}"), report.whole, report.teams);
    }
    let mut shares = Vec::from_iter(passed.iter().map(|(_, report)| 100.0 * report.whole.useful_share));
    let mut lags = Vec::from_iter(passed.iter().map(|(_, report)| report.whole.lag_p99.as_secs_f64()));
    [&mut shares, &mut lags].into_iter().for_each(|values| values.sort_by(f64::total_cmp));
    if let [least, .., _] = shares[..] {
        let (middle, worst) = (passed.len() / 2, lags[lags.len() - 1]);
        println!("useful work: {:.0}% at the median, and {least:.0}% at the least", shares[middle]);
        println!("the p99 of the lag: {:.1} s at the median, and {worst:.1} s at the worst", lags[middle]);
    }
    flags.count as usize - passed.len()
}
