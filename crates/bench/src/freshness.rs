//! Freshness over all pairs of an event and a subscriber, of which a full run has 10^14.
//!
//! Within an epoch every event meets every subscriber, so it is enough to cross the milliseconds at which the epoch's
//! events were due with those at which its subscribers came to hold it.

use std::{collections::BTreeMap, ops::Range};

use freshet_client::Epoch;
use hdrhistogram::Histogram;
use serde::Serialize;

use crate::record::{Arrival, Sent};

/// In milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Percentiles {
    pub p50: u64,
    pub p99: u64,
    pub max: u64,
}

/// A histogram for each second of the run, of the events that were due in it.
pub struct Freshness(Vec<Histogram<u64>>);

impl Freshness {
    pub fn new<'a>(sent: impl Iterator<Item = &'a Sent>, arrivals: impl Iterator<Item = &'a Arrival>) -> Freshness {
        let mut due: BTreeMap<Epoch, BTreeMap<u64, u64>> = BTreeMap::new();
        for batch in sent {
            let (epoch, width) = (due.entry(batch.epoch).or_default(), batch.due_ms.end - batch.due_ms.start);
            for (n, ms) in (0..).zip(batch.due_ms.clone()) {
                let events = (batch.rows * (n + 1)).div_ceil(width) - (batch.rows * n).div_ceil(width);
                if events > 0 {
                    *epoch.entry(ms).or_default() += events;
                }
            }
        }
        let mut held: BTreeMap<Epoch, BTreeMap<u64, u64>> = BTreeMap::new();
        for arrival in arrivals {
            for (&epoch, _) in due.range(arrival.after + 1..=arrival.epoch) {
                *held.entry(epoch).or_default().entry(arrival.at_ms).or_default() += arrival.subscribers;
            }
        }
        let mut seconds = Vec::new();
        for (epoch, held) in &held {
            for (&due_ms, &events) in &due[epoch] {
                let second = (due_ms / 1000) as usize;
                seconds.resize_with(seconds.len().max(second + 1), histogram);
                for (&at_ms, &subscribers) in held {
                    seconds[second].record_n(at_ms.saturating_sub(due_ms), events * subscribers).expect("it grows");
                }
            }
        }
        Freshness(seconds)
    }

    pub fn seconds(&self) -> usize {
        self.0.len()
    }

    /// Of the events due in these seconds, if there were any.
    pub fn during(&self, seconds: Range<usize>) -> Option<Percentiles> {
        let mut all = histogram();
        self.0.iter().take(seconds.end).skip(seconds.start).for_each(|second| all.add(second).expect("it grows"));
        let (p50, p99) = (all.value_at_quantile(0.5), all.value_at_quantile(0.99));
        (!all.is_empty()).then(|| Percentiles { p50, p99, max: all.max() })
    }
}

fn histogram() -> Histogram<u64> {
    Histogram::new(3).expect("three digits are within its range")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::NEVER;

    fn batch(due_ms: Range<u64>, epoch: Epoch) -> Sent {
        Sent { table: 0, producer: 0, events: 0..0, rows: 1000, due_ms, epoch, attempts: 1 }
    }

    #[test]
    fn it_runs_from_the_due_time_and_a_merged_delta_is_late_for_all_its_epochs() {
        let sent = [batch(0..100, 5), batch(1000..1100, 6)];
        let arrivals = [
            Arrival { after: 4, epoch: 5, at_ms: 200, subscribers: 9 },
            Arrival { after: 5, epoch: 6, at_ms: 1200, subscribers: 9 },
            Arrival { after: 4, epoch: 6, at_ms: 1500, subscribers: 1 },
        ];
        let freshness = Freshness::new(sent.iter(), arrivals.iter());
        assert_eq!(freshness.during(0..1), Some(Percentiles { p50: 156, p99: 1490, max: 1500 }));
        assert_eq!(freshness.during(1..2).unwrap().max, 500);
    }

    #[test]
    fn abandoned_and_undelivered_events_are_late_until_the_end() {
        let sent = [batch(0..1, 5), batch(1000..1001, NEVER)];
        let arrivals = [Arrival { after: 4, epoch: NEVER, at_ms: 2000, subscribers: 1 }];
        let freshness = Freshness::new(sent.iter(), arrivals.iter());
        assert_eq!([0, 1].map(|second| freshness.during(second..second + 1).unwrap().p50), [2000, 1000]);
    }
}
