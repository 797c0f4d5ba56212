//! The catalog: tables, views, teams and rights.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use serde::{Deserialize, Serialize};

use crate::common::*;
use crate::connectors::*;
use crate::epochs::*;
use crate::plan::*;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Catalog {
    pub version: CatalogVersion,
    pub schemas: BTreeMap<String, u32>,
    pub comments: BTreeMap<Commented, String>,
    pub tables: BTreeMap<TableId, Table>,
    pub sources: BTreeMap<TableId, TableSource>,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum Relation {
    Table(TableId),
    View(ViewId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Table {
    pub name: String,
    pub columns: Vec<Column>,
    pub key: Option<Vec<usize>>,
    pub required: Vec<usize>,
    pub declared: BTreeMap<usize, Declared>,
    pub whole_names: BTreeMap<usize, String>,
    pub watermark: Option<Watermark>,
    pub retention: Option<Duration>,
    pub expiry: Option<RowExpiry>,
    pub history: Option<Duration>,
    pub timestamp_unit: Option<TimestampUnit>,
    pub constraints: Constraints,
    pub alterations: Alterations,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Declared {
    Char(Option<u32>),
    Varchar(Option<u32>),
    Places(u8),
    Name,
    SpellingOf(usize),
    Precision(bool),
    Enum(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Watermark {
    pub column: usize,
    pub delay: Duration,
    pub idle: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum TimestampUnit {
    Seconds,
    Milliseconds,
    Microseconds,
    Nanoseconds,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Alterations {
    pub version: CatalogVersion,
    pub added: Vec<u32>,
    pub finite_for: BTreeMap<ViewId, String>,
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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Materialized {
    pub plan: Arc<Plan>,
    pub key: Option<Vec<usize>>,
    pub pools: Vec<Name>,
    pub placement: Placement,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Dropped {
    pub id: ViewId,
    pub name: String,
    pub created: CatalogVersion,
    pub dropped: CatalogVersion,
    pub name_was_taken: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct FormerName {
    pub view: ViewId,
    pub named: CatalogVersion,
    pub given_up: CatalogVersion,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Replan {
    pub version: CatalogVersion,
    pub earlier_strategy: Strategy,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Constraints {
    pub defaults: BTreeMap<usize, Formula>,
    pub generated: BTreeMap<usize, Formula>,
    pub checks: BTreeMap<String, Formula>,
    pub unenforced: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Formula {
    pub sql: String,
    pub expr: Expr,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Coverage {
    pub whole: BTreeSet<TableId>,
    pub first_epochs: BTreeMap<(CatalogVersion, TableId), Epoch>,
}

#[derive(Default, Serialize, Deserialize, Arbitrary)]
pub struct StoredCatalog {
    pub rest: Catalog,
    pub queries: Vec<u8>,
    pub plans: BTreeMap<TeamId, Vec<u8>>,
}

pub type Queries = BTreeMap<ViewId, (String, Option<Arc<Plan>>)>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Plans {
    pub by_team: BTreeMap<TeamId, TeamPlan>,
    pub next_node: NodeId,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct TeamPlan {
    pub graph: Graph,
    pub build: Option<Build>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Build {
    pub version: CatalogVersion,
    pub graph: Graph,
    pub seeds: Vec<Seed>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Seed {
    pub kept: Option<KeptId>,
    pub nodes: BTreeMap<NodeId, NodeId>,
    pub views: Vec<(ViewId, ViewId)>,
    pub relations: BTreeMap<NodeId, Source>,
    pub logs: BTreeMap<NodeId, Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Policy {
    pub roles: Vec<String>,
    pub condition: String,
    pub written_on: String,
    pub time_zone: ZoneName,
    pub has_subquery: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub enum RowSecurity {
    Enabled,
    OfSources,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Pools {
    pub settings: BTreeMap<Name, PoolSettings>,
    pub replicas: BTreeMap<ViewId, Vec<Replica>>,
    pub moves: BTreeMap<ViewId, Move>,
    pub teams: Teams,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Replica {
    pub team: TeamId,
    pub since: CatalogVersion,
    pub stored_as: ViewId,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Purpose {
    Serving,
    Leaving,
    Input,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PendingSwap {
    pub version: CatalogVersion,
    pub statements: Vec<String>,
    pub time_zones: Vec<ZoneName>,
    pub search_paths: Vec<SearchPath>,
    pub runner: Option<RunnerId>,
    pub stops: Stops,
    pub first_id: u32,
    pub end_id: u32,
    pub staged: BTreeSet<Relation>,
    pub changed: BTreeSet<Relation>,
    pub widened: Vec<(TableId, usize)>,
    pub moves: BTreeMap<ViewId, StagedMove>,
    pub stopped_before: BTreeMap<ViewId, Vec<Name>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Stops {
    pub tables: BTreeSet<TableId>,
    pub views: BTreeMap<ViewId, BTreeMap<Name, Failure>>,
    pub stuck: BTreeSet<ViewId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct StagedMove {
    pub from: Vec<Name>,
    pub to: Vec<Name>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub enum GivenUp {
    Request(String),
    Move(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Move {
    pub version: CatalogVersion,
    pub from: Vec<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum Commented {
    Schema(String),
    Relation(Relation, Option<String>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct SearchPath(pub Vec<String>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Teams {
    pub by_id: BTreeMap<TeamId, Team>,
    pub made: u32,
    pub adopted: Generation,
    pub resting_until: Timestamp,
    pub pool_workers: BTreeMap<Name, usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Team {
    pub facts: Option<TableId>,
    pub lacks: BTreeSet<TableId>,
    pub phase: TeamPhase,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub enum TeamPhase {
    Starting { share: f32 },
    Running,
    Merging,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Token {
    pub digest: [u8; 32],
    pub rights: Rights,
    pub expires: Option<Timestamp>,
    pub created: CatalogVersion,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Rights {
    pub admin: bool,
    pub ingest: Vec<String>,
    pub subscribe: Vec<String>,
    pub max_connections: Option<u32>,
    pub max_queries: Option<u32>,
}
