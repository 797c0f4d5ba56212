//! What the log says of epochs, tables and pools, and the pages and indexes that it refers to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use serde::{Deserialize, Serialize};

use crate::common::*;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct TableRules {
    pub id: TableId,
    pub retention: Option<Duration>,
    pub altered: CatalogVersion,
    pub watermark_delay: Option<Duration>,
    pub resumed: CatalogVersion,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Numbering(pub Vec<Gap>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Gap {
    pub after: Epoch,
    pub skipped: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Sealed {
    pub epoch: Epoch,
    pub time: Timestamp,
    pub catalog: CatalogRef,
    pub building: BTreeMap<Name, CatalogVersion>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Work {
    pub epoch: Epoch,
    pub time: Timestamp,
    pub catalog: CatalogRef,
    pub watermarks: Vec<(TableId, Timestamp)>,
    pub inputs: Vec<Input>,
    pub batches: Batches,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Replayed {
    pub sealed: Timestamp,
    pub is_retained: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Batches(pub BTreeMap<TableId, BatchSizes>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct BatchSizes {
    pub count: u32,
    pub rows: u64,
    pub largest: u64,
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Restore {
    pub kept: KeptId,
    pub sources: Sources,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Sources {
    pub epoch: Epoch,
    pub indexes: Vec<(Extent, Vec<Vnode>)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct InputAfter(pub BTreeMap<TableId, Timestamp>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Coverage {
    pub version: CatalogVersion,
    pub table: TableId,
    pub since: Epoch,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Kept {
    pub id: KeptId,
    pub views: BTreeMap<ViewId, ViewId>,
    pub state: Option<KeptState>,
    pub input: InputAfter,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct KeptState {
    pub pool: Name,
    pub epoch: Epoch,
    pub catalog: CatalogRef,
    pub built: CatalogVersion,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Identity {
    pub name: Name,
    pub address: Address,
    pub pool: Name,
    pub incarnation: u64,
    pub threads: u16,
    pub memory_budget: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Topology {
    pub hub_of: Vec<Rank>,
    pub hops: u8,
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Trial {
    pub upto: Epoch,
    pub irreplaceable: BTreeSet<Culprit>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum Culprit {
    Views(Vec<ViewId>),
    Table(TableId),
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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PoolRules {
    pub name: Name,
    pub settings: PoolSettings,
    pub views: ViewSet,
    pub versions: std::collections::BTreeSet<CatalogVersion>,
    pub replicates: bool,
    pub irreplaceable: Irreplaceable,
    pub forgetful: Vec<Forgetful>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct ViewSet(pub Arc<[Word]>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Word {
    pub first: u32,
    pub bits: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Irreplaceable {
    pub views: ViewSet,
    pub tables: std::collections::BTreeSet<TableId>,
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Sequence {
    pub producer: Arc<str>,
    pub first: u64,
    pub last: u64,
}

pub type Page = Vec<PastEpoch>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PastEpoch {
    pub epoch: Epoch,
    pub time: Timestamp,
    pub inputs: Vec<Input>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Index {
    pub objects: Vec<ObjectKey>,
    pub chains: BTreeMap<Vnode, Chain<ShortExtent>>,
    pub merging_since: Option<Epoch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Chain<Link = Extent> {
    pub since: Epoch,
    pub bytes: u64,
    pub links: Vec<Link>,
    pub runs: Vec<Link>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct ShortExtent {
    pub object: u32,
    pub offset: u64,
    pub len: u32,
}
