//! What an epoch holds, and the rules that a catalog gives the log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use serde::{Deserialize, Serialize};

use crate::common::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum OwedToSinks {
    #[default]
    Nothing,
    SavedEpochs,
    AllEpochs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct BacklogId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct ForkedBacklog {
    pub base: Epoch,
    pub has_view: bool,
    pub is_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Bundled {
    pub first: u16,
    pub count: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Sources {
    pub step: Step,
    pub indexes: Vec<(Extent, Vec<Vnode>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Identity {
    pub name: Name,
    pub address: Address,
    pub replica: Replica,
    pub incarnation: u64,
    pub threads: u16,
    pub memory_budget: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Topology {
    pub hub_of: Vec<Rank>,
    pub hops: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Skippers {
    pub forks: Vec<TeamId>,
    pub adopted: Generation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Fork {
    pub views: Vec<ViewId>,
    pub cause: ForkCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
#[serde(rename_all = "snake_case")]
pub enum ForkCause {
    Cpu,
    Memory,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct TableRules {
    pub id: TableId,
    pub retention: Option<Duration>,
    pub altered: CatalogVersion,
    pub watermark_delay: Option<Duration>,
    pub watermark_idle: Option<Duration>,
    pub resumed: CatalogVersion,
    pub holds_errors: bool,
    pub history: Option<Duration>,
}

pub type WriterId = u64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct LateBatch {
    pub sequence: Sequence,
    pub watermark: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Sequence {
    pub producer: Arc<str>,
    pub first: u64,
    pub last: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Sealed {
    pub epoch: Epoch,
    pub time: Timestamp,
    pub catalog: CatalogRef,
    pub building: BTreeMap<TeamId, CatalogVersion>,
    pub skipped_by: Skippers,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct TeamRules {
    pub name: TeamId,
    pub settings: PoolSettings,
    pub views: ViewSet,
    pub versions: BTreeSet<CatalogVersion>,
    pub replicates: bool,
    pub forgetful: Vec<Forgetful>,
    pub ignored: BTreeSet<TableId>,
    pub starting_share: Option<f32>,
    pub may_skip: bool,
    pub owed_to_sinks: OwedToSinks,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PoolSettings {
    pub backpressure: bool,
    pub max_lag: Duration,
}

pub type RunnerId = u64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Index {
    pub objects: Vec<ObjectKey>,
    pub extents: Vec<ShortExtent>,
    pub chains: BTreeMap<Vnode, Chain<u32>>,
    pub merging_since: Option<Epoch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct ShortExtent {
    pub object: u32,
    pub offset: u64,
    pub len: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Chain<Link = Extent> {
    pub since: Epoch,
    pub bytes: u64,
    pub links: Vec<Link>,
    pub runs: Vec<Link>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct InputAfter(pub BTreeMap<TableId, Timestamp>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Restore {
    pub kept: KeptId,
    pub sources: Sources,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct KeptId(pub u64);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Kept {
    pub id: KeptId,
    pub views: BTreeMap<ViewId, ViewId>,
    pub state: Option<KeptState>,
    pub input: InputAfter,
    pub lent_until: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct KeptState {
    pub team: TeamId,
    pub epoch: Epoch,
    pub catalog: CatalogRef,
    pub built: CatalogVersion,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Forgetful {
    pub view: ViewId,
    pub origin: ViewId,
    pub since: CatalogVersion,
    pub is_left_stopped: bool,
    pub sources: Vec<ViewId>,
    pub tables: BTreeMap<TableId, CatalogVersion>,
    pub logged: Vec<TableId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Diversion {
    pub table: TableId,
    pub count: u64,
    pub last: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Coverage {
    pub version: CatalogVersion,
    pub table: TableId,
    pub since: Epoch,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Rebalance {
    pub epoch: Epoch,
    pub cause: Cause,
    pub worker: Name,
    pub vnodes_moved: u16,
    pub bytes_moved: u64,
    pub duration_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Join,
    Leave,
    Crash,
    Slow,
    Recovered,
    Skew,
    Team,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct Step {
    pub epoch: Epoch,
    pub read: u32,
    pub round: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct StoppedSince(pub BTreeMap<ViewId, CatalogVersion>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct StoppedTable {
    pub table: TableId,
    pub code: String,
    pub message: String,
    pub generation: Generation,
    pub version: CatalogVersion,
    pub resumed: Option<CatalogVersion>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Work {
    pub epoch: Epoch,
    pub renumbered_from: Option<Epoch>,
    pub time: Timestamp,
    pub leaps: Arc<[Leap]>,
    pub catalog: CatalogRef,
    pub watermarks: Vec<(TableId, Timestamp)>,
    pub kept_versions: InputAfter,
    pub inputs: Vec<Input>,
    pub table_rows: Vec<(TableId, u64)>,
    pub skipped_by: Skippers,
    pub reader_rows: Option<u16>,
    pub quiet: bool,
    pub build: Option<BuildStep>,
    pub built: CatalogVersion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Input {
    pub table: TableId,
    pub operation: Operation,
    pub slice: Slice,
    pub position: u64,
    pub watermark: Option<Timestamp>,
    pub replayed: Option<Replayed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Operation {
    Insert,
    Delete,
    Update { kept: u64 },
    Clear,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Slice {
    pub extent: Extent,
    pub rows: u32,
    pub bytes: u32,
    pub bundled: Option<Bundled>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Replayed {
    pub sealed: Timestamp,
    pub is_retained: bool,
    pub epoch: Epoch,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct BuildStep {
    pub version: CatalogVersion,
    pub inputs: Vec<Input>,
    pub vnodes: Range<u16>,
    pub scanned_rows: u64,
    pub restores: Option<Vec<Restore>>,
    pub last: bool,
}

pub type Page = Vec<PastEpoch>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PastEpoch {
    pub epoch: Epoch,
    pub time: Timestamp,
    pub inputs: Vec<Input>,
}

impl Default for PoolSettings {
    fn default() -> PoolSettings {
        PoolSettings { backpressure: false, max_lag: Duration::from_secs(3600) }
    }
}

impl Default for Step {
    fn default() -> Step {
        Step::end_of(Epoch(0))
    }
}
