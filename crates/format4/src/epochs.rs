//! What an epoch holds, and the rules that a catalog gives the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arbitrary::Arbitrary;
pub use freshet_format3::epochs::*;
use serde::{Deserialize, Serialize};

use crate::common::*;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Sealed {
    pub epoch: Epoch,
    pub time: Timestamp,
    pub catalog: CatalogRef,
    pub building: BTreeMap<TeamId, CatalogVersion>,
    pub skipped_by: Skippers,
    pub may_rest: bool,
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
    pub outlasting: ViewSet,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Index {
    pub objects: Vec<ObjectKey>,
    pub extents: Vec<ShortExtent>,
    pub chains: BTreeMap<Vnode, Chain<u32>>,
    pub pending: Option<Pending>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Pending {
    pub author: Author,
    pub first_nonce: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Author {
    pub generation: Generation,
    pub rank: Rank,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct StoppedSince(pub BTreeMap<ViewId, Onset>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Onset {
    pub catalog: CatalogVersion,
    pub epoch: Epoch,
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
    pub held_since: Vec<(TableId, Replayed)>,
    pub inputs: Vec<Input>,
    pub table_rows: Vec<(TableId, u64)>,
    pub skipped_by: Skippers,
    pub may_rest: bool,
    pub reader_rows: Option<u16>,
    pub quiet: bool,
    pub build: Option<BuildStep>,
    pub built: CatalogVersion,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
#[serde(transparent)]
pub struct Disowned(pub BTreeSet<(Epoch, Doubt)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum Doubt {
    Everything,
    Rows(Source),
    Time(Source),
}
