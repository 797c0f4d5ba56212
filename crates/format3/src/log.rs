//! The entries of the log, and the ledger that they add up to.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use serde::{Deserialize, Serialize};

use crate::common::*;
use crate::epochs::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct Reach {
    pub any_gateway: bool,
    pub workers: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct LastWrite {
    pub epoch: Epoch,
    pub writer: Option<WriterId>,
    pub of_others: Epoch,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Build {
    pub version: CatalogVersion,
    pub since: Epoch,
    pub time: Timestamp,
    pub replay: Vec<TableId>,
    pub ends_with_others: bool,
    pub is_reduced: bool,
    pub cursor: (Epoch, u64),
    pub next_vnode: u16,
    pub scan_rows: u64,
    pub total_rows: u64,
    pub fed_rows: u64,
    pub covers: Vec<(TableId, Epoch)>,
    pub restoring: Vec<KeptId>,
    pub next_restored_vnode: u16,
    pub resumed_input: InputAfter,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Checkpoint {
    pub epoch: Epoch,
    pub within: Option<Step>,
    pub catalog: CatalogRef,
    pub built: CatalogVersion,
    pub parts: Vec<(Name, Extent)>,
    pub owners: Owners,
    pub late_rows: u64,
    pub essential_bytes: u64,
}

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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Seal {
    pub work: Arc<Work>,
    pub sequences: Vec<Sequence>,
    pub newest: Vec<(TableId, Timestamp)>,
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PageRef {
    pub extent: Extent,
    pub first: Epoch,
    pub first_time: Timestamp,
    pub last: Epoch,
    pub time: Timestamp,
    pub rows: Vec<(TableId, u64)>,
    pub born: Range<Epoch>,
    pub census: Census,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Keep {
    pub items: Vec<(Kept, Option<Arc<Checkpoint>>)>,
    pub next_id: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Ledger {
    pub next_entry: u64,
    pub last_nonce: Option<u64>,
    pub trusted_since: Epoch,
    pub distrusted_workers: BTreeSet<u64>,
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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Table {
    pub rules: TableRules,
    pub watermark: Option<Timestamp>,
    pub silent_since: Option<Timestamp>,
    pub expired: Option<Timestamp>,
    pub history_since: Option<Timestamp>,
    pub rows: u64,
    pub last_write: LastWrite,
    pub diversion: Option<Diversion>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Census {
    pub slices: u64,
    pub loose_slices: u64,
    pub small_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Merged {
    pub replaced: Vec<Extent>,
    pub page: PageRef,
    pub segments: Vec<ObjectKey>,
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Routing {
    #[default]
    Direct,
    Grid2,
    Grid3,
    Hubs,
    HubGrid,
}

impl Default for Replicas {
    fn default() -> Replicas {
        Replicas([Default::default()].into())
    }
}
