//! `GET /v1/status` and `GET /v1/placement`. States and causes stay text, so that a newer cluster can add some.

use serde::{Deserialize, Serialize};

use crate::{Epoch, ViewError};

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
    pub coordinator: Option<String>,
    pub coordinator_usage: Usage,
    /// Of the gateway that answered.
    pub gateway_usage: Usage,
    pub workers: Vec<WorkerStatus>,
    pub rebalances: Vec<Rebalance>,
    pub bottleneck: Option<String>,
    pub problems: Vec<String>,
    pub failing_views: Vec<FailingView>,
    /// The fields that this client has no name for.
    #[serde(flatten)]
    pub others: serde_json::Map<String, serde_json::Value>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct WorkerStatus {
    pub name: String,
    pub state: String,
    pub vnodes: u16,
    pub weight: f64,
    pub busy: f64,
    pub state_bytes: u64,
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    pub epoch: Epoch,
    /// A worker's name for each vnode.
    pub owners: Vec<String>,
}
