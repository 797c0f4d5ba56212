//! The entries of the log, and the ledger that they add up to.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
pub use freshet_format3::log::*;
use serde::{Deserialize, Serialize};

use crate::common::*;
use crate::epochs::*;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Members {
    pub generation: Generation,
    pub workers: Vec<Identity>,
    pub weights: Vec<u32>,
    pub places: Vec<(Name, Name)>,
    pub owners: Owners,
    pub routing: Routing,
    pub topology: Topology,
    pub stopped_since: StoppedSince,
    pub stopped: Vec<Failure>,
    pub stopped_tables: Vec<StoppedTable>,
    pub is_frugal: bool,
    pub start: Epoch,
    pub late_rows: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Entry {
    pub term: Term,
    pub leader: Name,
    pub nonce: u64,
    pub follows: Option<u64>,
    pub records: Vec<Record>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub enum Record {
    Seal(Seal),
    Replica(Replica, ReplicaRecord),
    Paged(PageRef),
    Merged(Merged),
    Yielding(Reach),
    Interrupted,
    SlowStore(Duration),
    Skipped(u64),
    Drain(u64),
    Disowned(Disowned),
    Abandoned(Epoch),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Seal {
    pub work: Arc<Work>,
    pub sequences: Vec<Sequence>,
    pub newest: Vec<(TableId, Timestamp)>,
    pub ahead: Vec<TableId>,
    pub late: Vec<(TableId, u64)>,
    pub late_batches: Vec<LateBatch>,
    pub written: Vec<(TableId, LastWrite)>,
    pub tables: Option<Vec<TableRules>>,
    pub teams: Option<Vec<TeamRules>>,
    pub builds: BTreeMap<TeamId, (BuildStep, Build)>,
    pub resuming: Vec<TableId>,
    pub window: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub enum ReplicaRecord {
    Opened(Vec<Failure>),
    Closed,
    Checkpoint(Arc<Checkpoint>),
    Members(Arc<Members>),
    Rebalanced(Vec<Rebalance>),
    Reached(CatalogVersion),
    Rewound,
    Lent,
    Twinned,
    Forked(Generation, Fork),
    Reopened(Vec<Failure>, Epoch),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Held(pub BTreeMap<TableId, Backlog>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Backlog {
    pub stopped_in: Generation,
    pub fed: VecDeque<(Epoch, Input)>,
    pub passed: VecDeque<(Epoch, Input)>,
    pub waiting: VecDeque<Input>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Ledger {
    pub next_entry: u64,
    pub last_nonce: Option<u64>,
    pub trusted_since: Epoch,
    pub distrusted_workers: BTreeSet<u64>,
    pub abandoned_before: Epoch,
    pub drained_workers: VecDeque<u64>,
    pub term: Term,
    pub leader: Name,
    pub yielded: Option<Reach>,
    pub is_yielding: bool,
    pub slow_store: Option<Duration>,
    pub tables: BTreeMap<TableId, Table>,
    pub producers: BTreeMap<Arc<str>, (u64, Epoch)>,
    pub numbering: Numbering,
    pub numbered_from: Option<Timestamp>,
    pub leaps: Arc<[Leap]>,
    pub late_batches: VecDeque<LateBatch>,
    pub recent: VecDeque<Sealed>,
    pub shown_from: Epoch,
    pub renumbered: Vec<(RangeInclusive<Epoch>, u64)>,
    pub epochs: VecDeque<Arc<Work>>,
    pub pages: Vec<PageRef>,
    pub builds: BTreeMap<TeamId, Build>,
    pub steps: BTreeMap<Epoch, BTreeMap<TeamId, BuildStep>>,
    pub coverage: Vec<Coverage>,
    pub keep: Keep,
    pub replicas: Replicas,
    pub team_rules: Vec<TeamRules>,
    pub generation: Generation,
    pub ingested_rows: u64,
    pub former_late_rows: u64,
    pub window: u64,
    pub disowned: Disowned,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Table {
    pub rules: TableRules,
    pub watermark: Option<Timestamp>,
    pub silent_since: Option<Timestamp>,
    pub ahead_since: Option<Timestamp>,
    pub expired: Option<Timestamp>,
    pub history_since: Option<Timestamp>,
    pub rows: u64,
    pub last_write: LastWrite,
    pub diversion: Option<Diversion>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
#[serde(transparent)]
pub struct Replicas(pub BTreeMap<Replica, ReplicaState>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct ReplicaState {
    pub opened: u64,
    pub forked: Epoch,
    pub checkpoint: Arc<Checkpoint>,
    pub partial: Option<Arc<Checkpoint>>,
    pub members: Arc<Members>,
    pub rebalances: VecDeque<Rebalance>,
    pub emptied: Epoch,
    pub held: Held,
    pub dropped: Vec<(Epoch, ViewId)>,
    pub reached: CatalogVersion,
    pub ignored: BTreeMap<CatalogVersion, BTreeSet<TableId>>,
    pub fork: Option<(Fork, CatalogVersion)>,
}

impl Default for Replicas {
    fn default() -> Replicas {
        Replicas([Default::default()].into())
    }
}
