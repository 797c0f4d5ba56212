//! What each query of a workload costs by itself, while its tables are small and once they have grown.
//!
//! A query whose events get dearer has a cliff: its work follows its state and not its changes.

use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_protocol::engine::Engine;
use freshet_sql::{define, parse};

use super::script::{Query, Round, Workload, Write};

const ROUND: Duration = Duration::from_secs(60);
/// A query is given up at whichever of these it reaches first.
const CPU_TIME_MAX: Duration = Duration::from_secs(3);
const STATE_BYTES_MAX: u64 = 1 << 30;

#[derive(Clone, Copy, clap::Args)]
pub struct Scale {
    /// Each is one epoch.
    #[arg(long, default_value_t = 40)]
    pub rounds: u64,
    /// In each round.
    #[arg(long, default_value_t = 10_000)]
    pub events: u64,
    /// How many views a family has.
    #[arg(long, default_value_t = 200)]
    pub family: usize,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// Prints a line for each query: nanoseconds of CPU for each of the workload's events, in the second tenth of the
/// rounds and in the last tenth that it reached.
pub fn measure(workload: &Workload, scale: Scale) -> anyhow::Result<()> {
    let start = Local::new(1, 0).time();
    let round = |number| Round { number, events: scale.events, end: start + ROUND * number as u32, length: ROUND };
    let input = (0..=scale.rounds).map(|number| workload.writes(round(number), scale.seed));
    let input = input.collect::<anyhow::Result<Vec<_>>>()?;
    println!("{:24} {:>9} {:>9} {:>7} {:>7} {:>7}", "query", "early ns", "late ns", "growth", "MB", "rounds");
    for query in &workload.queries {
        match run(workload, query, scale.family, &input) {
            Ok((times, bytes)) => {
                let (rounds, tenth) = (times.len(), (scale.rounds as usize / 10).min(times.len() / 2).max(1));
                let cost = |first: usize| {
                    let time: Duration = times[first.min(rounds - tenth)..][..tenth].iter().sum();
                    time.as_nanos() as f64 / (tenth as u64 * scale.events) as f64
                };
                let (early, late, megabytes) = (cost(tenth), cost(rounds), bytes >> 20);
                println!("{:24} {early:9.0} {late:9.0} {:7.1} {megabytes:7} {rounds:7}", query.name, late / early);
            }
            Err(error) => println!("{:24} {error}", query.name),
        }
    }
    Ok(())
}

/// The CPU time of each round but the one that loads, and the state in the end.
fn run(
    workload: &Workload,
    query: &Query,
    family: usize,
    input: &[Vec<Write>],
) -> anyhow::Result<(Vec<Duration>, u64)> {
    let views =
        query.members(family).into_iter().map(|(name, sql)| format!("CREATE MATERIALIZED VIEW {name} AS {sql}"));
    let script: Vec<String> = workload.tables.iter().cloned().chain(views).collect();
    let mut local = Local::with_budget(1, 0, STATE_BYTES_MAX);
    local.alter(|catalog| define(catalog, &parse(&script.join(";"))?))?;
    local.settle();
    let (mut times, mut bytes) = (Vec::new(), 0);
    for writes in input {
        writes.iter().for_each(|write| local.write_columns(write.table, write.operation, &write.rows.columns));
        let epoch = local.seal();
        local.pass_time(ROUND);
        let start = cpu_time();
        local.engines().for_each(|engine| engine.forget(epoch.into()));
        times.push(cpu_time() - start);
        let held = local.engines().map(|engine| engine.meter().bytes).sum();
        anyhow::ensure!(local.stopped().is_empty(), "outgrew its memory in round {}", times.len() - 1);
        bytes = held;
        if times.len() > 1 && times.iter().sum::<Duration>() > CPU_TIME_MAX {
            break;
        }
    }
    Ok((times.split_off(1), bytes))
}

fn cpu_time() -> Duration {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it only writes to `now`.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut now) };
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}
