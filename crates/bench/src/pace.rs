//! Keeps all producers within the watermark of each other, so that no row is late.
//!
//! A lane's *frontier* is its first event that is not acknowledged. No lane sends further than a fixed lead beyond the
//! least frontier. Shards learn each other's frontiers through a table in the cluster, which also gives them a common
//! start. What they read there is old, and so errs on the safe side.
//!
//! At full speed an epoch would hold many changes of one key, of which the cluster computes only the last. To keep that
//! work in the run, a workload may go in *steps*: a keyed table's lane begins a step only once the step before it is
//! acknowledged, and so the two are in different epochs.

use std::{
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::Result;
use freshet_client::{Batch, Client, Epoch, Error, Format, Producer};
use tokio::time::{Instant, sleep};

use crate::{Options, Shard};

pub const SHARDS_TABLE: &str = "bench_shards";
/// The frontier of a lane that has nothing left to send.
pub const FINISHED: u64 = i64::MAX as u64;
/// The watermark trails by 15 minutes of event time, and events are up to ten seconds out of order.
const LEAD_MINUTES: u64 = 14;
/// In a run that goes in steps, how many may be under way. With one, the cluster would wait for the slowest lane.
const LEAD_STEPS: u64 = 3;
const EXCHANGE_PAUSE: Duration = Duration::from_millis(250);
/// From when the last shard is ready to the start: time for all to learn of it.
const COUNTDOWN: Duration = Duration::from_secs(3);

pub struct Pace {
    lead: u64,
    /// The events in a step, if the run goes in steps.
    step: Option<u64>,
    /// One for each lane of this shard.
    frontiers: Vec<AtomicU64>,
    others: AtomicU64,
}

impl Pace {
    pub fn new(lanes: usize, options: &Options, shard: Shard) -> Pace {
        let others = if shard.count == 1 { FINISHED } else { 0 };
        let frontiers = (0..lanes).map(|_| 0.into()).collect();
        let step = options.step.filter(|&events| events > 0);
        Pace { lead: options.per_minute() * LEAD_MINUTES, step, frontiers, others: others.into() }
    }

    pub fn advance(&self, lane: usize, frontier: u64) {
        self.frontiers[lane].store(frontier, SeqCst);
    }

    /// The least of this shard's.
    pub fn frontier(&self) -> u64 {
        self.frontiers.iter().map(|frontier| frontier.load(SeqCst)).min().unwrap_or(FINISHED)
    }

    /// The first event that a lane may not send yet.
    pub fn limit(&self, lane: usize, is_keyed: bool) -> u64 {
        let limit = self.frontier().min(self.others.load(SeqCst)) + self.lead;
        let Some(step) = self.step else { return limit };
        let limit = limit.next_multiple_of(step);
        let limit = limit.min((self.frontier() / step + LEAD_STEPS) * step);
        if is_keyed { limit.min((self.frontiers[lane].load(SeqCst) / step + 1) * step) } else { limit }
    }
}

/// One shard's line to the others.
pub struct Rendezvous {
    client: Client,
    producer: Producer,
    shard: Shard,
    ready_ms: u64,
}

impl Rendezvous {
    /// The first shard, which has set the workload up, creates the table. The others wait for one that no run has used.
    pub async fn open(client: &Client, shard: Shard, run: &str) -> Result<Rendezvous> {
        if shard.index == 0 {
            let columns = "shard BIGINT PRIMARY KEY, ready_ms BIGINT, frontier BIGINT";
            client.sql(&format!("CREATE TABLE {SHARDS_TABLE} ({columns})")).await?;
        }
        let used = format!("SELECT shard FROM {SHARDS_TABLE} WHERE frontier > 0 OR shard = {}", shard.index);
        loop {
            match client.select(&used, 0).await {
                Ok(reply) if reply.rows.is_empty() => break,
                Ok(_) | Err(Error::Refused { status: 400 | 404, .. } | Error::Unavailable { .. }) => {}
                Err(error) => return Err(error.into()),
            }
            sleep(EXCHANGE_PAUSE).await;
        }
        Ok(Rendezvous { client: client.clone(), producer: Producer::new(client.clone(), run), shard, ready_ms: 0 })
    }

    /// Says that this shard is ready, and waits for the others. The machines' clocks must agree. The start is also
    /// returned as the time since 1970, which is exactly the same for all shards.
    pub async fn agree_on_start(&mut self) -> Result<(Instant, Duration)> {
        let unix_now = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        self.ready_ms = unix_now().as_millis() as u64;
        loop {
            if let Some((_, last_ready_ms, _)) = self.exchange(0).await? {
                let start = Duration::from_millis(last_ready_ms) + COUNTDOWN;
                return Ok((
                    Instant::now() + start.saturating_sub(unix_now()) - unix_now().saturating_sub(start),
                    start,
                ));
            }
        }
    }

    /// Trades frontiers until all shards have finished. Returns an epoch that includes all their batches.
    pub async fn keep_pace(&mut self, pace: &Pace) -> Result<Epoch> {
        loop {
            match self.exchange(pace.frontier()).await? {
                Some((epoch, _, FINISHED)) => return Ok(epoch),
                Some((_, _, least)) => pace.others.store(least, SeqCst),
                None => {}
            }
        }
    }

    /// Once all shards have written: the epoch read, when the last was ready, and the least frontier.
    async fn exchange(&mut self, frontier: u64) -> Result<Option<(Epoch, u64, u64)>> {
        let row = format!("shard,ready_ms,frontier\n{},{},{frontier}\n", self.shard.index, self.ready_ms);
        self.producer.send(&Batch::new(SHARDS_TABLE, Format::Csv, row)).await?;
        sleep(EXCHANGE_PAUSE).await;
        let query = format!("SELECT count(*), max(ready_ms), min(frontier) FROM {SHARDS_TABLE}");
        let Ok(Ok(reply)) = tokio::time::timeout(COUNTDOWN, self.client.select(&query, 0)).await else {
            return Ok(None);
        };
        Ok(match reply.rows.concat().iter().filter_map(|value| value.as_u64()).collect::<Vec<_>>()[..] {
            [count, ready_ms, frontier] if count == self.shard.count => Some((reply.epoch, ready_ms, frontier)),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keyed_table_begins_a_step_only_when_the_last_is_acknowledged() {
        let pace = Pace::new(2, &Options { step: Some(100), ..Options::default() }, Shard::ONLY);
        let limits = || [pace.limit(0, true), pace.limit(1, false)];
        assert_eq!(limits(), [100, 300]);
        pace.advance(0, 99);
        pace.advance(1, 300);
        assert_eq!(limits(), [100, 300]);
        pace.advance(0, 100);
        assert_eq!(limits(), [200, 400]);
    }
}
