//! Checks the cluster's answers against a computation that shares no code with the engine.

mod compare;
mod fold;
mod oracle;
mod regenerate;

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    path::PathBuf,
    sync::Arc,
};

use anyhow::Result;
use compare::Cell;
pub use fold::fold;
use freshet_tidewater::Share;
use serde::Serialize;

use crate::{
    Options,
    record::{Audience, Observed, Sent, digest},
    workload::{self, Workload},
};

/// How the answers are checked after a run.
#[derive(clap::Args, Clone, Debug, Default)]
#[command(next_help_heading = "Checking the answers")]
pub struct Checks {
    /// Recompute at most this many views, evenly spread; 0 checks none [default: as many as is feasible]
    #[arg(long, value_name = "COUNT")]
    pub verify_views: Option<usize>,
    /// The program that recomputes the views of a --workload, of --mix bi or of Nexmark, such as workloads/oracle
    #[arg(long, value_name = "PROGRAM")]
    pub oracle: Option<PathBuf>,
}

/// The right rows, by the view's name.
pub type Expected = HashMap<String, Vec<Vec<Cell>>>;

#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    pub method: &'static str,
    /// How much was checked.
    pub views: usize,
    pub rows: usize,
    pub holdings: usize,
    pub failures: Vec<String>,
}

/// The events whose rows were acknowledged.
#[derive(Clone, Debug)]
pub struct Input {
    producers: u64,
    /// By table and producer: ascending, and merged where they touch.
    events: BTreeMap<(usize, u64), Vec<Range<u64>>>,
}

impl Input {
    pub fn new(acknowledged: &[&Sent], producers: u64) -> Input {
        let mut batches = acknowledged.to_vec();
        batches.sort_by_key(|batch| batch.events.start);
        let mut events: BTreeMap<_, Vec<Range<u64>>> = BTreeMap::new();
        for batch in &batches {
            let ranges = events.entry((batch.table, batch.producer)).or_default();
            match ranges.last_mut().filter(|last| last.end == batch.events.start) {
                Some(last) => last.end = batch.events.end,
                None => ranges.push(batch.events.clone()),
            }
        }
        Input { producers, events }
    }

    /// A table's input in pieces to work on in parallel. Each key's rows are in order.
    fn pieces(&self, table: usize) -> Vec<(Range<u64>, Share)> {
        const PIECE_EVENTS: u64 = 200_000;
        let mut pieces = Vec::new();
        for (&(_, index), ranges) in self.events.range((table, 0)..(table + 1, 0)) {
            for range in ranges {
                let piece = |start: u64| start..range.end.min(start + PIECE_EVENTS);
                let share = Share { index, count: self.producers };
                pieces.extend(range.clone().step_by(PIECE_EVENTS as usize).map(|start| (piece(start), share)));
            }
        }
        pieces
    }

    /// For a table whose producers take turns by tens of events.
    fn contains(&self, table: usize, event: u64) -> bool {
        let ranges = self.events.get(&(table, event / 10 % self.producers)).map_or(&[][..], Vec::as_slice);
        ranges.get(ranges.partition_point(|range| range.end <= event)).is_some_and(|range| range.contains(&event))
    }
}

/// `is_complete` says that no event was abandoned.
pub async fn judge(
    options: &Options,
    input: Input,
    is_complete: bool,
    cluster: &Observed,
    audiences: &[&Audience],
    checks: &Checks,
) -> Result<Verdict> {
    let (method, expected) = match (&options.workload, &checks.oracle) {
        _ if checks.verify_views == Some(0) => ("nothing", Expected::new()),
        (None, _) => expect(workload::choose(options)?, input, checks).await?,
        (Some(_), None) => ("nothing (name an --oracle)", Expected::new()),
        (Some(_), Some(_)) if !is_complete => ("nothing (an oracle needs all events to be sent)", Expected::new()),
        (Some(folder), Some(program)) => ("the oracle", oracle::ask(program, folder, options, cluster).await?),
    };
    let mut verdict = Verdict { method, views: expected.len(), ..Verdict::default() };
    for (name, answer) in &cluster.answers {
        let difference = match (answer, expected.get(name)) {
            (Err(error), _) => Some(error.clone()),
            (Ok(actual), Some(expected)) => compare::difference(expected, actual),
            (Ok(_), None) => None,
        };
        verdict.rows += expected.get(name).map_or(0, Vec::len);
        verdict.failures.extend(difference.map(|difference| format!("{name}: {difference}")));
    }
    for audience in audiences {
        verdict.failures.extend(audience.breaches.iter().cloned());
        if audience.stragglers > 0 {
            verdict.failures.push(format!("{} subscribers never got the last epoch", audience.stragglers));
        }
        // A view that was too large to read has no answer. One that follows the wall clock has changed since it was held.
        let holdings = || {
            audience
                .holdings
                .iter()
                .filter(|(name, _)| cluster.wall_clock.is_none() && cluster.answers.contains_key(name))
        };
        verdict.holdings += holdings().count();
        let answer = |name| cluster.answers.get(name)?.as_ref().ok().map(digest);
        let wrong = holdings().filter(|(name, held)| answer(name) != Some(*held));
        verdict
            .failures
            .extend(wrong.map(|(name, _)| format!("{name}: a subscriber holds other rows than a SELECT gives")));
    }
    if cluster.readings.late_rows > 0 {
        verdict.failures.push(format!("{} rows were behind the watermark", cluster.readings.late_rows));
    }
    Ok(verdict)
}

async fn expect(workload: Arc<dyn Workload>, input: Input, checks: &Checks) -> Result<(&'static str, Expected)> {
    let (folding, folded) = (workload.clone(), input.clone());
    if let Some(expected) = tokio::task::spawn_blocking(move || folding.fold(&folded)).await? {
        return Ok(("a hand-written fold", expected));
    }
    match &checks.oracle {
        Some(program) => Ok(("the oracle", regenerate::expect(program, workload, input, checks.verify_views).await?)),
        None => Ok(("nothing (name an --oracle)", Expected::new())),
    }
}
