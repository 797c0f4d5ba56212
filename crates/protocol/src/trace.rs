//! What workers tell the coordinator about where their time goes, and the critical paths that it finds in that.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Name, Stage, TeamId, Timestamp, Vnode};

/// The operator that took the most time in one stage on one worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hotspot {
    /// Its node in the dataflow graph.
    pub operator: u32,
    /// One of the views that it serves.
    pub view: Option<String>,
    pub micros: u32,
    /// The vnode that had most of its records, if one had more than all the others together.
    pub vnode: Option<Vnode>,
}

/// Something that a worker spends time on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Activity {
    /// Reading an epoch's input from the store. The engine is free meanwhile.
    Read(Epoch),
    /// Running one stage of an epoch. A short stage has no hotspot.
    Stage(Epoch, Stage, Option<Hotspot>),
    Checkpoint,
    /// Answering gateways.
    Answer,
    /// Stepping back to a checkpoint, or taking in vnodes.
    Load,
    /// From the start of a generation until it had all its vnodes. The engine is free for part of that.
    Restore,
    /// Measuring its state, and dropping what can no longer be undone.
    Housekeeping,
    /// The whole process did not run.
    Paused,
}

/// One activity. Its times are microseconds before the report was sent, so that no two clocks need to agree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub activity: Activity,
    pub began_micros_ago: u64,
    pub ended_micros_ago: u64,
}

/// How often a worker reports what its vnodes cost.
pub const LOADS_INTERVAL: Duration = Duration::from_secs(2);

/// What one vnode costs its owner.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct VnodeLoad {
    pub vnode: Vnode,
    /// The time spent on its records since the last report.
    pub micros: u32,
    pub state_bytes: u64,
}

/// An epoch that took long, and what it waited for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowEpoch {
    pub pool: Name,
    pub team: TeamId,
    pub epoch: Epoch,
    pub sealed_at: Timestamp,
    pub rows: u64,
    /// From when the coordinator began to write its log entry until every worker had finished it.
    pub duration_ms: u32,
    /// The whole critical path, added up by what it was spent on.
    pub ms_by_cause: BTreeMap<Delay, u32>,
    /// The longest steps of the chain of work and waiting that decided its duration, in the order in which they happened.
    pub critical_path: Vec<PathStep>,
}

/// One step of a critical path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PathStep {
    pub duration_ms: u32,
    pub cause: Delay,
    pub stage: Option<Stage>,
    pub worker: Option<Name>,
    pub hotspot: Option<Hotspot>,
    /// All of the above, in a sentence.
    pub description: String,
}

/// What an epoch can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Delay {
    /// Its log entry was being written.
    Log,
    /// A failure was being noticed or vnodes were being handed over, until a new generation began.
    NewGeneration,
    /// The worker had not got the epoch yet, or had too many earlier ones open.
    Queue,
    /// A worker was getting its vnodes from the store.
    Restore,
    Read,
    Compute,
    /// Records or a barrier were on their way from another worker.
    Exchange,
    /// The worker was computing another epoch.
    OtherEpoch,
    Checkpoint,
    Answer,
    Load,
    Housekeeping,
    Paused,
    /// The last worker's word that it had finished was on its way to the coordinator.
    Report,
}
