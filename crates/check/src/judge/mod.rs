//! Checks histories against the promises of the public interface.

mod acknowledgements;
mod placement;
mod results;
mod stalls;

use std::{collections::BTreeMap, fmt, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
pub use stalls::Stall;

use crate::History;

const BREACHES_SHOWN: usize = 3;

/// One property that is checked. `Promise::ALL` describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Acknowledged,
    Idempotent,
    Refused,
    Ordered,
    Exact,
    Gapless,
    Consistent,
    Delivered,
    Balanced,
    Fresh,
}

impl Promise {
    const ALL: [(Promise, &str); 10] = [
        (Promise::Acknowledged, "every good batch is acknowledged in the end, with all its rows"),
        (Promise::Idempotent, "a batch sent again is a duplicate, and the newest names its epoch"),
        (Promise::Refused, "a bad row gets a 400, and a seq that skips ahead a 409"),
        (Promise::Ordered, "epochs only grow, for each producer and between producers"),
        (Promise::Exact, "at every epoch a subscriber holds the query over the batches up to it"),
        (Promise::Gapless, "streams have no gap, no repeat and only net changes, on any gateway"),
        (Promise::Consistent, "a SELECT gives the exact rows of one epoch, at least min_epoch"),
        (Promise::Delivered, "every subscriber gets every acknowledged batch in the end"),
        (Promise::Balanced, "equal workers hold equal shares, and a join or leave moves only its own"),
        (Promise::Fresh, "no result is later than the limit given"),
    ];
}

/// How often one promise was checked, and a description of each violation.
#[derive(Debug, Default, Serialize)]
pub struct Finding {
    pub checks: u64,
    pub breaches: Vec<String>,
}

/// The result of judging a run.
#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    pub findings: BTreeMap<Promise, Finding>,
    pub stalls: Vec<Stall>,
    /// How many times a subscriber got a second snapshot. That is allowed after a long absence or a restart of the
    /// whole cluster, so it is only counted.
    pub extra_snapshots: u64,
}

/// Judges a run. `histories` must have the history of each of its shards. With `stall_max`, a result that was later
/// than that is a violation too.
pub fn judge(histories: &[History], stall_max: Option<Duration>) -> Result<Verdict> {
    let options = &histories.first().context("there is no history")?.options;
    let mut shards: Vec<_> = histories.iter().map(|history| history.options.shard).collect();
    shards.sort_unstable();
    let count = options.shard.1;
    ensure!(
        shards.into_iter().eq((0..count).map(|index| (index, count))),
        "expected one history of each of {count} shards"
    );
    let same_run = |history: &History| {
        (&history.options.prefix, history.options.producers) == (&options.prefix, options.producers)
    };
    ensure!(histories.iter().all(same_run), "the shards were given different names or numbers of producers");

    let mut verdict = Verdict::default();
    results::judge(histories, &mut verdict);
    for history in histories {
        acknowledgements::judge(history, &mut verdict);
        placement::judge(history, &mut verdict);
        stalls::judge(history, stall_max, &mut verdict);
    }
    Ok(verdict)
}

impl Verdict {
    /// The promises that were violated.
    pub fn broken(&self) -> Vec<Promise> {
        self.findings.iter().filter(|(_, finding)| !finding.breaches.is_empty()).map(|(promise, _)| *promise).collect()
    }

    /// Whether no promise was violated. A run in which no batch or no result could be checked does not pass.
    pub fn passes(&self) -> bool {
        let shown = [Promise::Acknowledged, Promise::Exact].iter().all(|promise| self.findings.contains_key(promise));
        shown && self.broken().is_empty()
    }

    fn check(&mut self, promise: Promise, holds: bool, breach: impl FnOnce() -> String) {
        let finding = self.findings.entry(promise).or_default();
        finding.checks += 1;
        if !holds {
            finding.breaches.push(breach());
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, text) in Promise::ALL {
            match self.findings.get(&promise) {
                None => writeln!(f, "--      {text} (not checked)")?,
                Some(Finding { checks, breaches }) if breaches.is_empty() => {
                    writeln!(f, "ok      {text} ({checks} checks)")?
                }
                Some(Finding { checks, breaches }) => {
                    writeln!(f, "BROKEN  {text} ({} of {checks} checks)", breaches.len())?;
                    breaches.iter().take(BREACHES_SHOWN).try_for_each(|breach| writeln!(f, "          {breach}"))?;
                }
            }
        }
        self.stalls.iter().try_for_each(|stall| writeln!(f, "stall   {stall}"))?;
        write!(f, "{} stalls over a second; {} resumptions got a snapshot", self.stalls.len(), self.extra_snapshots)
    }
}
