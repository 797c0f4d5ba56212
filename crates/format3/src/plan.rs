//! Types, expressions, operators and their graph.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arbitrary::Arbitrary;
use serde::{Deserialize, Serialize};

use crate::common::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct RowExpiry {
    pub time: Expr,
    pub sql: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct AsOf {
    pub keys: Vec<JoinKey>,
    pub times: [Expr; 2],
    pub comparison: Comparison,
    pub ties: Vec<SortKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Closing {
    pub time: Expr,
    pub frontier: Frontier,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct Expr {
    pub kind: ExprKind,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum ExprKind {
    Column(usize),
    Literal(Value),
    Call(Function, Vec<Expr>),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum Function {
    And,
    Or,
    Not,
    IsNull,
    Compare(Comparison),
    IsNotDistinctFrom,
    In,
    Case,
    Coalesce,
    Cast,
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Negate,
    Named(String),
    OrNull,
    Concerns(i64),
    Catch,
    Raise,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum Comparison {
    Eq,
    NotEq,
    Lt,
    LtEq,
    Gt,
    GtEq,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct Frontier(pub BTreeSet<(Clock, Expr)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum Clock {
    Time,
    PreviousTime,
    Watermark(TableId),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Arbitrary)]
pub struct Graph {
    pub nodes: BTreeMap<NodeId, Arc<Node>>,
    pub contents: BTreeMap<NodeId, Fingerprint>,
    pub crowded: BTreeSet<Fingerprint>,
    pub placed_as: BTreeMap<NodeId, Placement>,
    pub next: NodeId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct NodeId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Node {
    pub task: Task,
    pub inputs: Vec<Stream>,
    pub outputs: Vec<Vec<Type>>,
    pub reason: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Task {
    Op(Op),
    Select(Vec<Selection>),
    Partials(Vec<Partial>),
    Totals(Totals),
    Shortlist(TopN),
    FactIndex(FactIndex),
    StarRows,
    DimensionIndex(DimensionIndex),
    StarJoin(StarJoin),
    Sink(ViewId),
    Gate,
    Facts(Facts),
    Dimension(Dimension),
    Kernel(Kernel),
    Stamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Selection {
    pub filter: Vec<Expr>,
    pub columns: Vec<Expr>,
    pub lenient: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Partial {
    pub filter: Vec<Expr>,
    pub aggregate: Aggregate,
    pub append_only: bool,
    pub is_distinct: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Totals {
    pub group: Vec<Type>,
    pub calls: Vec<TotalsCall>,
    pub append_only: bool,
    pub rankings: Vec<Ranking>,
    pub only_counted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct TotalsCall {
    pub function: AggregateFunction,
    pub arg: Option<Type>,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Ranking {
    pub calls: Vec<usize>,
    pub presence: Option<usize>,
    pub having: Option<Expr>,
    pub order: Vec<SortKey>,
    pub rows: u64,
    pub salts: u16,
    pub checks: Vec<Expr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct Stream {
    pub node: NodeId,
    pub output: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct Fingerprint(pub u128);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Strategy {
    #[default]
    Cheapest,
    AlwaysKernel,
    NeverKernel,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Facts {
    pub identity: Vec<usize>,
    pub expiry: Option<Expiry>,
    pub retained: Option<Retained>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Expiry {
    pub term: Expr,
    pub bounds: Vec<Expr>,
    pub newest_of: Option<TableId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Retained {
    pub table: TableId,
    pub as_of: Option<CatalogVersion>,
    pub kept_since: BTreeMap<usize, CatalogVersion>,
    pub first_epoch: Option<Epoch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Dimension {
    pub key_columns: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Kernel {
    pub lookups: Vec<Lookup>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Lookup {
    pub parent: Option<usize>,
    pub key: Vec<Expr>,
    pub window: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Plan {
    pub op: Op,
    pub inputs: Vec<Plan>,
    pub types: Vec<Type>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Op {
    Table(TableId),
    Late(TableId),
    View(ViewId),
    Values(Vec<Vec<Value>>),
    Now,
    Filter(Expr),
    Project(Vec<Expr>),
    Union,
    Series { start: Expr, stop: Expr, step: Expr },
    Unnest(Expr),
    Join(Join),
    Aggregate(Aggregate),
    TopN(TopN),
    Window(Window),
    AsOf(Box<AsOf>),
    Closed(Vec<Closing>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Join {
    pub kind: JoinKind,
    pub keys: Vec<JoinKey>,
    pub condition: Option<Expr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    Semi,
    Anti,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct JoinKey {
    pub left: Expr,
    pub right: Expr,
    pub nulls_equal: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Aggregate {
    pub group: Vec<Expr>,
    pub calls: Vec<AggregateCall>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct AggregateCall {
    pub function: AggregateFunction,
    pub arg: Option<Expr>,
    pub distinct: bool,
    pub filter: Option<Expr>,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum AggregateFunction {
    Count,
    Sum,
    Avg,
    Min,
    Max,
    BoolAnd,
    BoolOr,
    VarPop,
    VarSamp,
    StddevPop,
    StddevSamp,
    CovarPop,
    Percentile { fraction: u64, continuous: bool, descending: bool },
    StringAgg { separator: String, order: Vec<SortKey> },
    ArrayAgg { order: Vec<SortKey> },
    Partial(Box<AggregateFunction>),
    Final { function: Box<AggregateFunction>, arg: Type },
    Mode { descending: bool },
    Nth { skipped: u32, order: Vec<SortKey> },
    OrNull(Box<AggregateFunction>),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub struct SortKey {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct TopN {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub offset: u64,
    pub limit: Option<u64>,
    pub counting: Counting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Counting {
    Rows,
    Ranks,
    DenseRanks,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Window {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub ties: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum WindowCall {
    RowNumber,
    Rank,
    DenseRank,
    Ntile(u32),
    Shift { arg: Expr, offset: i64, default: Expr },
    FirstValue(Expr, Frame),
    LastValue(Expr, Frame),
    NthValue(Expr, u32, Frame),
    Aggregate(AggregateCall, Frame),
    SessionFirst { gap_micros: i64 },
    SessionLast { gap_micros: i64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Frame {
    pub start: Bound,
    pub end: Bound,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub enum Bound {
    Unbounded,
    Rows(i64),
    Peers,
    Range(Expr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Placement {
    pub seed: u32,
    pub vnodes_min: u16,
    pub vnodes_max: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct FactIndex {
    pub cause: u32,
    pub key: Vec<usize>,
    pub order: Option<usize>,
    pub expiry: Vec<Expr>,
    pub columns: Vec<StoredColumn>,
    pub watches: Vec<Watch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct StoredColumn {
    pub position: usize,
    pub readers: Readers,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Readers(pub u128);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Watch {
    pub expr: Expr,
    pub readers: Readers,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct DimensionIndex {
    pub key_columns: usize,
    pub lookups: Vec<StarLookup>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct StarLookup {
    pub key: Vec<usize>,
    pub values: Vec<(Type, Readers)>,
    pub readers: Readers,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct StarJoin {
    pub lookups: Vec<StarLookup>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct Column {
    pub name: String,
    pub ty: Type,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum Type {
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    Numeric { precision: u8, scale: u8 },
    Text,
    Bytea,
    Uuid,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Interval,
    Json,
    Jsonb,
    Array(Element),
    Vector(Element),
    NamedOid,
    Oid,
    VarNumeric,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum Value {
    Null,
    Bool(bool),
    Int(i64),
    Float(u64),
    Numeric(i128),
    Text(String),
    Bytes(Vec<u8>),
    Interval { months: i32, days: i32, micros: i64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Arbitrary)]
pub struct ZoneName(pub String);

impl Default for ZoneName {
    fn default() -> Self {
        Self("UTC".to_owned())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Arbitrary)]
pub enum Element {
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    Numeric { precision: u8, scale: u8 },
    Text,
    Bytea,
    Uuid,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Interval,
    Json,
    Jsonb,
    Oid,
    VarNumeric,
}
