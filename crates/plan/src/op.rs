//! Relational operators. Each reads and yields bags of rows, whose columns are known by position.

use freshet_protocol::{TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Expr, Type, Value};

/// One view's query.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Plan {
    pub op: Op,
    #[serde(deserialize_with = "crate::depth::nested")]
    pub inputs: Vec<Plan>,
    /// Of its output.
    pub types: Vec<Type>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// All columns of a table, without its late rows.
    Table(TableId),
    /// The rows of a table that came behind its watermark.
    Late(TableId),
    /// A materialized view. Whoever reads it fails when it does.
    View(ViewId),
    Values(Vec<Vec<Value>>),
    /// One row with one `timestamptz`: the epoch's time.
    Now,
    Filter(Expr),
    Project(Vec<Expr>),
    /// `UNION ALL` of any number of inputs.
    Union,
    /// Each row once for each value of `generate_series(start, stop, step)`, which is added as a last column.
    Series {
        start: Expr,
        stop: Expr,
        step: Expr,
    },
    /// Each row once for each item of an array, with the item and its position (a `bigint`, from 1) as two more columns.
    /// In a finished plan the array is a column that nothing else reads. It comes out as NULL, or it would be copied for
    /// each of its own items.
    Unnest(Expr),
    Join(Join),
    Aggregate(Aggregate),
    TopN(TopN),
    Window(Window),
}

/// Yields the left columns, then (but for `Semi` and `Anti`) the right ones.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Join {
    pub kind: JoinKind,
    pub keys: Vec<JoinKey>,
    /// What else a pair must satisfy, over the left columns and then the right ones. The operator itself finds the
    /// comparisons in it that let it probe a range, or forget rows behind a watermark.
    pub condition: Option<Expr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    Semi,
    Anti,
}

/// Each side is over its own input's columns, and both have one type.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JoinKey {
    pub left: Expr,
    pub right: Expr,
    pub nulls_equal: bool,
}

/// Yields the group, then the calls. Without a group it yields one row even for no input.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    pub group: Vec<Expr>,
    pub calls: Vec<AggregateCall>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AggregateCall {
    pub function: AggregateFunction,
    /// `None` for `count(*)`.
    pub arg: Option<Expr>,
    pub distinct: bool,
    pub filter: Option<Expr>,
    /// PostgreSQL's result type.
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
    /// `fraction` is the bits of an `f64`. The argument is the `WITHIN GROUP` expression.
    Percentile {
        fraction: u64,
        continuous: bool,
        descending: bool,
    },
    /// Ties in `order` break on the argument.
    StringAgg {
        separator: String,
        order: Vec<SortKey>,
    },
    /// An array of all values, NULLs included. Ties in `order` break on the argument.
    ArrayAgg {
        order: Vec<SortKey>,
    },
    /// The exact sums from which this function's result is made, as a `bytea`. Only [`AggregateFunction::Final`] reads them.
    Partial(Box<AggregateFunction>),
    /// The result of `function` over values of the type `arg`, from its [`AggregateFunction::Partial`]s over parts of them.
    Final {
        function: Box<AggregateFunction>,
        arg: Type,
    },
    /// The most frequent value. Of several, the first in this direction.
    Mode {
        descending: bool,
    },
    /// The value of the row with so many before it, NULL or not. Ties in `order` break on the argument.
    Nth {
        skipped: u32,
        order: Vec<SortKey>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SortKey {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

/// Yields some of each partition's rows, unchanged. Ties break on the whole row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TopN {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub offset: u64,
    pub limit: Option<u64>,
    pub counting: Counting,
}

/// What a [`TopN`]'s offset and limit count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Counting {
    /// As `row_number()` does.
    Rows,
    /// As `rank()` does, so that peers stay together.
    Ranks,
    /// As `dense_rank()` does.
    DenseRanks,
}

impl TopN {
    /// The first row of each partition.
    pub fn first(partition: Vec<Expr>, order: Vec<SortKey>) -> Self {
        Self { partition, order, offset: 0, limit: Some(1), counting: Counting::Rows }
    }
}

/// Yields each row, then the calls. Ties break on the whole row wherever they matter.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WindowCall {
    RowNumber,
    Rank,
    DenseRank,
    /// It is the only call of its [`Window`].
    Ntile(u32),
    /// `lead` for a positive offset, `lag` for a negative one.
    Shift {
        arg: Expr,
        offset: i64,
        default: Expr,
    },
    FirstValue(Expr, Frame),
    LastValue(Expr, Frame),
    Aggregate(AggregateCall, Frame),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    pub start: Bound,
    pub end: Bound,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bound {
    Unbounded,
    /// So many rows after the current one; negative for before it.
    Rows(i64),
    /// The current row's first or last peer.
    Peers,
    /// The first or last row whose only sort key is within this value, computed from the current row.
    Range(Expr),
}
