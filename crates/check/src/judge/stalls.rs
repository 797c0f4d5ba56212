//! Finds the times at which results were late. A batch's delay runs from its first attempt until every prompt
//! subscriber in the same process has received its epoch.

use std::{fmt, time::Duration};

use serde::Serialize;

use super::{Promise, Verdict};
use crate::History;

/// Shorter delays are not listed.
const STALL_MIN_MS: u64 = 1000;

/// A period in which batches were late, by one shard's clock.
#[derive(Debug, Serialize)]
pub struct Stall {
    pub shard: u64,
    pub from_ms: u64,
    pub until_ms: u64,
    /// The longest delay of any one batch in the period.
    pub worst_ms: u64,
}

pub fn judge(history: &History, stall_max: Option<Duration>, verdict: &mut Verdict) {
    let held_at = |epoch| {
        let prompt = history.streams.iter().filter(|stream| stream.prompt).map(|stream| &stream.messages);
        let arrivals = prompt.map(|messages| messages.get(messages.partition_point(|it| it.message.epoch() < epoch)));
        arrivals.map(|arrival| arrival.map_or(history.ended_ms, |received| received.at_ms)).max()
    };
    let mut waits: Vec<_> = (history.producers.iter().flatten())
        .filter_map(|sent| {
            let held_ms = sent.ack().map_or(Some(history.ended_ms), |ack| held_at(ack.epoch))?;
            Some((sent.attempts.first()?.began_ms, held_ms))
        })
        .collect();
    waits.sort_unstable();

    let (shard, mut stalls) = (history.options.shard.0, Vec::<Stall>::new());
    for (from_ms, until_ms) in waits {
        let worst_ms = until_ms.saturating_sub(from_ms);
        if let Some(limit) = stall_max {
            let breach = || Stall { shard, from_ms, until_ms, worst_ms }.to_string();
            verdict.check(Promise::Fresh, Duration::from_millis(worst_ms) <= limit, breach);
        }
        match stalls.last_mut() {
            _ if worst_ms < STALL_MIN_MS => {}
            Some(last) if from_ms <= last.until_ms => {
                last.until_ms = last.until_ms.max(until_ms);
                last.worst_ms = last.worst_ms.max(worst_ms);
            }
            _ => stalls.push(Stall { shard, from_ms, until_ms, worst_ms }),
        }
    }
    verdict.stalls.extend(stalls);
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [from, until, worst] = [self.from_ms, self.until_ms, self.worst_ms].map(|ms| ms as f64 / 1000.0);
        write!(f, "results were up to {worst:.1} s late from {from:.1} s to {until:.1} s, on shard {}", self.shard)
    }
}
