//! Tables, views, sources, access rules and unfinished requests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use arbitrary::Arbitrary;
use serde::{Deserialize, Serialize};

use crate::common::*;
use crate::plan::*;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Catalog {
    pub version: CatalogVersion,
    pub tables: BTreeMap<TableId, Table>,
    pub sources: BTreeMap<TableId, TableSource>,
    pub unused_slots: Vec<PostgresDatabase>,
    pub views: BTreeMap<ViewId, View>,
    pub dropped: Vec<Dropped>,
    pub former_names: BTreeMap<String, FormerName>,
    pub vacated_names: BTreeMap<String, (Relation, CatalogVersion)>,
    pub pending: Option<PendingSwap>,
    pub script: Option<Script>,
    pub given_up: BTreeMap<CatalogVersion, GivenUp>,
    pub left_stopped: BTreeMap<ViewId, Failure>,
    pub origins: BTreeMap<ViewId, (ViewId, CatalogVersion)>,
    pub epochs: BTreeMap<CatalogVersion, Epoch>,
    pub redefined: BTreeMap<Relation, CatalogVersion>,
    pub resumed: BTreeMap<TableId, CatalogVersion>,
    pub next_id: u32,
    pub tokens: BTreeMap<String, Token>,
    pub policies: BTreeMap<Relation, BTreeMap<String, Policy>>,
    pub pools: Pools,
    pub statistics: Statistics,
    pub replan: Option<Replan>,
    pub graph: Graph,
    pub build: Option<Build>,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Watermark {
    pub column: usize,
    pub delay: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Alterations {
    pub version: CatalogVersion,
    pub added: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub enum TableSource {
    Kafka(KafkaSource),
    Postgres(PostgresSource),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct KafkaSource {
    pub topic: String,
    pub settings: BTreeMap<String, String>,
    pub secrets: BTreeMap<String, String>,
    pub registry: Option<SchemaRegistry>,
    pub debezium: bool,
    pub spelling: Option<usize>,
    pub errors: TableId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct SchemaRegistry {
    pub url: String,
    pub login: Option<(String, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PostgresSource {
    pub database: PostgresDatabase,
    pub schema: String,
    pub table: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PostgresDatabase {
    pub slot: u32,
    pub host: String,
    pub port: u16,
    pub name: String,
    pub settings: BTreeMap<String, String>,
    pub password_secret: Option<String>,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum Relation {
    Table(TableId),
    View(ViewId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Materialized {
    pub plan: Plan,
    pub key: Option<Vec<usize>>,
    pub pools: Vec<Name>,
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PendingSwap {
    pub version: CatalogVersion,
    pub statements: Vec<String>,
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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct StagedMove {
    pub from: Vec<Name>,
    pub to: Vec<Name>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Script {
    pub statements: Vec<String>,
    pub changes: Vec<ScriptChange>,
    pub applied: usize,
    pub staged: Option<CatalogVersion>,
    pub began: CatalogVersion,
    pub since: Epoch,
    pub runner: RunnerId,
    pub claimed: CatalogVersion,
    pub writer: WriterId,
    pub written: BTreeMap<TableId, Written>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct ScriptChange {
    pub statements: Range<usize>,
    pub undo: Option<Undo>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Undo {
    pub sql: String,
    pub widths: BTreeMap<String, usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Written {
    pub statements: u64,
    pub first_changed: usize,
    pub originals: BTreeSet<Relation>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub enum GivenUp {
    Request(String),
    Move(String),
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Policy {
    pub roles: Vec<String>,
    pub condition: String,
    pub written_on: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Pools {
    pub settings: BTreeMap<Name, PoolSettings>,
    pub replicas: BTreeMap<ViewId, Vec<Replica>>,
    pub moves: BTreeMap<ViewId, Move>,
    pub dataflows: BTreeMap<Name, PoolDataflow>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Replica {
    pub pool: Name,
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
pub struct Move {
    pub version: CatalogVersion,
    pub from: Vec<Name>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct PoolDataflow {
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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Statistics(pub BTreeMap<TableId, TableStatistics>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct TableStatistics {
    pub rows: u64,
    pub columns: Vec<ColumnStatistics>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct ColumnStatistics {
    pub distinct: u64,
    pub edits: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub enum Replan {
    Begun { version: CatalogVersion, earlier_statistics: Statistics },
    DidNotFit(Statistics),
}
