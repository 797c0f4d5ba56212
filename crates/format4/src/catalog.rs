//! The catalog: tables, views, teams and rights.

use std::collections::{BTreeMap, BTreeSet};

use arbitrary::Arbitrary;
pub use freshet_format3::catalog::*;
use serde::{Deserialize, Serialize};

use crate::common::{CatalogVersion, Epoch, Failure, TableId, TeamId, ViewId};
use crate::connectors::*;
use crate::plan::*;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Catalog {
    pub version: CatalogVersion,
    pub schemas: BTreeMap<String, u32>,
    pub comments: BTreeMap<Commented, String>,
    pub tables: BTreeMap<TableId, Table>,
    pub sources: BTreeMap<TableId, TableSource>,
    pub copies: Copies,
    pub unused_slots: Vec<PostgresDatabase>,
    pub named_sources: BTreeMap<String, BTreeMap<String, String>>,
    pub enums: BTreeMap<u64, Vec<String>>,
    pub views: BTreeMap<ViewId, View>,
    pub dropped: Vec<Dropped>,
    pub former_names: BTreeMap<String, FormerName>,
    pub vacated_names: BTreeMap<String, (Relation, CatalogVersion)>,
    pub pending: Vec<PendingSwap>,
    pub given_up: BTreeMap<CatalogVersion, GivenUp>,
    pub left_stopped: BTreeMap<ViewId, Failure>,
    pub origins: BTreeMap<ViewId, (ViewId, CatalogVersion)>,
    pub outdated: BTreeSet<ViewId>,
    pub epochs: BTreeMap<CatalogVersion, Epoch>,
    pub redefined: BTreeMap<Relation, CatalogVersion>,
    pub resumed: BTreeMap<TableId, CatalogVersion>,
    pub next_id: u32,
    pub tokens: BTreeMap<String, Token>,
    pub policies: BTreeMap<Relation, BTreeMap<String, Policy>>,
    pub row_security: BTreeMap<String, RowSecurity>,
    pub pools: Pools,
    pub sinks: Sinks,
    pub coverage: Coverage,
    pub strategy: Strategy,
    pub replan: Option<Replan>,
    pub plans: Plans,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Copies {
    pub columns: BTreeMap<TableId, Vec<Option<CatalogVersion>>>,
    pub awaited_by: BTreeSet<ViewId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct View {
    pub name: String,
    pub sql: String,
    pub definition: Definition,
    pub columns: Vec<Column>,
    pub reads: Vec<Relation>,
    pub created: CatalogVersion,
    pub materialized: Option<Materialized>,
    pub index: Option<Vec<String>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Definition {
    pub column_names: Vec<String>,
    pub next_id: u32,
    pub outer_names: Vec<(String, usize)>,
    pub declared: BTreeMap<usize, Declared>,
    pub named: CatalogVersion,
    pub time_zone: ZoneName,
    pub is_automatic: bool,
    pub is_copy: bool,
    pub is_nameless: bool,
    pub is_withheld: bool,
    pub discards_history: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct FormerName {
    pub view: ViewId,
    pub named: CatalogVersion,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub enum GivenUp {
    Request(String),
    Move(String),
    StuckRequest(String),
    StuckMove(String),
    StrandedRequest(String),
}

#[derive(Default, Serialize, Deserialize, Arbitrary)]
pub struct StoredCatalog {
    pub rest: Catalog,
    pub queries: Vec<u8>,
    pub plans: BTreeMap<TeamId, Vec<u8>>,
}
