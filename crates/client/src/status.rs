//! The replies of `GET /v1/status` and `GET /v1/placement`. States and causes are kept as strings, so that this client
//! still works when a newer cluster adds some.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Epoch, ViewError};

/// The cluster's status. docs/reference/interface.md describes its fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    pub state: String,
    pub sealed_epoch: Epoch,
    pub visible_epoch: Epoch,
    pub checkpoint_epoch: Epoch,
    /// How long ago `visible_epoch` was sealed.
    pub lag_ms: u64,
    pub late_rows: u64,
    pub ingested_rows: u64,
    /// How many workers the present load needs.
    pub workers_needed: u32,
    pub epoch_interval_ms: u64,
    /// The format that the cluster stores values in, and the newest that all its running nodes know.
    pub format: u16,
    pub coordinator: Option<String>,
    pub coordinator_usage: Usage,
    /// The operating system's id for the gateway that answered.
    pub gateway_process_id: u32,
    /// What the gateway that answered has used.
    pub gateway_usage: Usage,
    pub workers: Vec<WorkerStatus>,
    pub pools: Vec<PoolStatus>,
    /// The teams of all pools.
    pub teams: Vec<PoolStatus>,
    pub rebalances: Vec<Rebalance>,
    /// The backfill that is running.
    pub build: Option<Backfill>,
    pub bottleneck: Option<String>,
    pub problems: Vec<String>,
    pub failing_views: Vec<FailingView>,
    pub slow_epochs: Vec<SlowEpoch>,
    /// The views and tables that the cluster has stopped.
    pub stops: Vec<Stop>,
    pub sources: Vec<SourceLag>,
    /// The fields that this client has no name for.
    #[serde(flatten)]
    pub others: serde_json::Map<String, serde_json::Value>,
}

/// How far new views and indexes have come through the rows that were there before them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Backfill {
    pub version: u64,
    /// From 0 to 1.
    pub progress: f32,
    pub waits_for_room: bool,
}

impl std::fmt::Display for Backfill {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let waits = if self.waits_for_room { ", and it waits for a worker's memory or disk" } else { "" };
        write!(out, "backfill: {:.0}% of the rows are fed{waits}", (100.0 * self.progress).floor())
    }
}

/// How long ago a table's source was last known to be read to its end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceLag {
    pub table: String,
    pub source_lag_ms: u64,
}

/// One worker's entry in the status.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct WorkerStatus {
    pub name: String,
    pub pool: String,
    /// The teams in which it owns vnodes.
    pub teams: Vec<String>,
    pub state: String,
    pub vnodes: u16,
    pub weight: f64,
    /// How fast it computes, as a share of the speed of its pool's faster workers.
    pub speed: f64,
    pub busy: f64,
    /// The size of all of the worker's state. The next three fields give what it takes in memory, on the worker's disk
    /// and in the store.
    pub state_bytes: u64,
    pub resident_bytes: u64,
    pub disk_bytes: u64,
    pub stored_bytes: u64,
    pub usage: Usage,
}

/// A view whose query fails on the present data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailingView {
    pub name: String,
    pub error: ViewError,
}

/// What one process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage {
    pub cpu_ms: u64,
    pub memory_bytes: u64,
    pub store_reads: u64,
    pub store_writes: u64,
    pub store_bytes_written: u64,
}

/// A move of vnodes, and its cause.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Rebalance {
    pub epoch: Epoch,
    pub cause: String,
    pub worker: String,
    pub vnodes_moved: u16,
    pub bytes_moved: u64,
    pub duration_ms: u64,
}

/// An epoch that took long, and what it waited for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SlowEpoch {
    pub pool: String,
    pub epoch: Epoch,
    /// When the epoch was sealed, in microseconds since 1970.
    pub sealed_at: u64,
    pub rows: u64,
    pub duration_ms: u64,
    pub ms_by_cause: BTreeMap<String, u64>,
    /// The longest steps that the epoch waited for, in the order in which they happened.
    pub critical_path: Vec<PathStep>,
}

impl SlowEpoch {
    /// Summarizes where the time went, with the longest cause first, as in "compute 410 ms, read 90 ms".
    pub fn causes(&self) -> String {
        let mut causes = Vec::from_iter(&self.ms_by_cause);
        causes.sort_by_key(|(_, ms)| std::cmp::Reverse(**ms));
        let describe = |(cause, ms): (&String, _)| format!("{} {ms} ms", cause.replace('_', " "));
        causes.into_iter().map(describe).collect::<Vec<_>>().join(", ")
    }
}

/// Something that an epoch waited for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct PathStep {
    pub duration_ms: u64,
    pub cause: String,
    pub stage: Option<u8>,
    pub worker: Option<String>,
    pub hotspot: serde_json::Value,
    pub description: String,
}

/// Which worker owns each vnode, as of an epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    pub epoch: Epoch,
    /// A worker's name for each vnode of each team.
    pub owners: Vec<String>,
    /// Empty if the pool is one team.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub teams: Vec<TeamPlacement>,
}

/// One team's part of a [`Placement`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TeamPlacement {
    pub name: String,
    pub epoch: Epoch,
    pub owners: Vec<String>,
}

/// How far one pool of workers, or one of its teams, has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct PoolStatus {
    pub name: String,
    /// Why a team exists.
    pub reason: String,
    /// Both twins of a team that runs twice, and why it has twins or has none.
    pub twins: Vec<PoolStatus>,
    pub twins_reason: String,
    /// Its load, as a share of the most that its workers could keep up with.
    pub strain: f64,
    /// A pool has one, and so has its first team.
    pub plan: Option<Plan>,
    pub views: u32,
    pub workers: u32,
    pub state: String,
    /// What it waits for to be healthy.
    pub waits_for: String,
    pub visible_epoch: Epoch,
    /// How long ago `visible_epoch` was sealed.
    pub lag_ms: u64,
    /// The latest, oldest first. Those of the default pool are in [`Status::rebalances`] instead.
    pub rebalances: Vec<Rebalance>,
    /// The fields that this client does not know.
    #[serde(flatten)]
    pub others: serde_json::Map<String, serde_json::Value>,
}

/// What limits a pool, and why work was moved in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Plan {
    pub limit: String,
    /// The latest, oldest first.
    pub decisions: Vec<Decision>,
}

/// A move for the load, and its reason.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Decision {
    pub epoch: Epoch,
    pub reason: String,
}

/// A view or a table that the cluster has stopped, and why.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stop {
    pub name: String,
    /// `view` or `table`.
    pub kind: String,
    pub code: String,
    pub message: String,
    /// For a view over a retention: the checkpoint and the tables' input that stay in the store for it.
    pub keeps: Option<serde_json::Value>,
}
