//! What one shard saw. Times are milliseconds since the run's start, which all shards share.

use std::{
    collections::BTreeMap,
    ops::{AddAssign, Range},
    time::Duration,
};

use freshet_client::{Epoch, Row};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Options, Shard, meter::Readings};

/// The epoch of events that were abandoned. Nobody holds it before the run ends.
pub const NEVER: Epoch = Epoch::MAX;

#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    pub options: Options,
    pub shard: Shard,
    /// When the run started, in milliseconds since 1970.
    pub started_at_ms: u64,
    pub(crate) sent: Vec<Sent>,
    pub(crate) audience: Audience,
    /// Only the first shard looks at the cluster itself.
    pub(crate) cluster: Option<Observed>,
    pub marks: Vec<Mark>,
}

/// One batch: a producer's share of one table's rows among some events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sent {
    pub table: usize,
    pub producer: u64,
    pub events: Range<u64>,
    pub rows: u64,
    pub due_ms: Range<u64>,
    pub epoch: Epoch,
    pub attempts: u32,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Audience {
    pub arrivals: Vec<Arrival>,
    /// Snapshots other than a subscriber's first.
    pub extra_snapshots: u64,
    pub resumptions: Resumptions,
    /// Subscribers that did not reach the last epoch in time.
    pub stragglers: u64,
    /// For the subscribers that keep their rows: each view's name and [`digest`] at the end.
    pub holdings: Vec<(String, u64)>,
    pub breaches: Vec<String>,
}

/// How subscribers went on after they had lost a connection.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Resumptions {
    pub with_deltas: u64,
    pub with_snapshots: u64,
    /// From the last new epoch on one connection to the first on the next.
    pub slowest_ms: u64,
}

impl Resumptions {
    pub fn one(with_snapshot: bool, took: Duration) -> Resumptions {
        let slowest_ms = took.as_millis() as u64;
        Resumptions { with_deltas: (!with_snapshot).into(), with_snapshots: with_snapshot.into(), slowest_ms }
    }
}

impl AddAssign for Resumptions {
    fn add_assign(&mut self, other: Resumptions) {
        self.with_deltas += other.with_deltas;
        self.with_snapshots += other.with_snapshots;
        self.slowest_ms = self.slowest_ms.max(other.slowest_ms);
    }
}

/// At one moment, some subscribers came to hold the epochs above `after` and up to `epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Arrival {
    pub after: Epoch,
    pub epoch: Epoch,
    pub at_ms: u64,
    pub subscribers: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Observed {
    /// How many views the workload has.
    pub views: usize,
    /// The views of a folder that an oracle is to recompute.
    pub sample: Vec<String>,
    /// Until the last event was in the results.
    pub elapsed_ms: u64,
    pub readings: Readings,
    /// The views that were read after the last event: their rows, or why they could not be read.
    pub answers: BTreeMap<String, Result<Vec<Row>, String>>,
    pub wall_clock: Option<WallClock>,
}

/// What an oracle must know of a run whose events follow the wall clock.
#[derive(Debug, Serialize, Deserialize)]
pub struct WallClock {
    /// What was added to their timestamps.
    pub shift_ms: i64,
    /// The value of `now()` in each answer, in microseconds since 1970.
    pub read_at: BTreeMap<String, String>,
}

/// Something that was done to the cluster, to report freshness around.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mark {
    pub at_ms: u64,
    pub label: String,
}

/// Equal for equal bags of rows.
pub fn digest<'a>(rows: impl IntoIterator<Item = &'a Row>) -> u64 {
    let hash = |row| xxh3_64(&serde_json::to_vec(row).expect("JSON values can be written"));
    rows.into_iter().map(hash).fold(0, u64::wrapping_add)
}
