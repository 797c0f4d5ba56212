//! Relational operators. Each reads and yields bags of rows, whose columns are known by position.

use freshet_protocol::{TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Expr, Type, Value};

/// A tree of relational operators: the logical plan of one view or query.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Plan {
    pub op: Op,
    #[serde(deserialize_with = "crate::depth::nested")]
    pub inputs: Vec<Plan>,
    /// The types of the output's columns.
    pub types: Vec<Type>,
}

/// A relational operator. Its expressions refer to its input's columns by position.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// All columns of a table, without its late rows.
    Table(TableId),
    /// The rows that a table keeps on the side: those that arrived behind its watermark, or if it is keyed, the
    /// [versions](crate::version) of its history.
    Late(TableId),
    /// The rows of a materialized view. While that view is in error, so are its readers.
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
    /// In an optimized plan the array is a column that nothing else reads. That column comes out as NULL, since the
    /// array would otherwise be copied once for each of its items.
    Unnest(Expr),
    Join(Join),
    Aggregate(Aggregate),
    TopN(TopN),
    Window(Window),
    AsOf(Box<crate::AsOf>),
    /// The rows that any of these has made final.
    Closed(Vec<crate::Closing>),
    Nearest(Box<Nearest>),
}

/// An inner join that leaves out most pairs which are not among their left row's nearest. It keeps every pair that fewer than
/// `count` others are nearer than, where a NULL distance is the greatest. Only a top-N by that distance may read it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Nearest {
    pub keys: Vec<JoinKey>,
    /// The left side's shape and the right side's, each over its own columns.
    pub shapes: [Expr; 2],
    /// As [`Join::condition`].
    pub condition: Option<Expr>,
    pub count: u64,
}

impl Nearest {
    /// The expressions over each side's columns.
    pub fn exprs_mut(&mut self) -> [Vec<&mut Expr>; 2] {
        let (left, right): (Vec<_>, Vec<_>) = self.keys.iter_mut().map(|key| (&mut key.left, &mut key.right)).unzip();
        let (mut sides, mut shapes) = ([left, right], self.shapes.iter_mut());
        sides.iter_mut().for_each(|side| side.extend(shapes.next()));
        sides
    }
}

/// A join of two inputs. It yields the left columns and then, except for `Semi` and `Anti`, the right ones.
///
/// In a [`crate::Graph`], an `Inner` join may also yield only the left columns. It then has each left row once for each
/// match, and its output does not change when a right row is replaced by another that matches.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Join {
    pub kind: JoinKind,
    pub keys: Vec<JoinKey>,
    /// The rest of the join condition, over the left columns and then the right ones. The operator itself looks in it
    /// for comparisons that let it probe a range, or drop state behind a watermark.
    pub condition: Option<Expr>,
}

/// The kinds of join. A right join is planned as a left join with its inputs exchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    Semi,
    Anti,
}

/// One equality of an equi-join. Each side reads its own input's columns, and both have the same type.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JoinKey {
    pub left: Expr,
    pub right: Expr,
    pub nulls_equal: bool,
}

/// A `GROUP BY`. It yields the grouping columns and then the calls. Without grouping columns it yields one row even for
/// an empty input.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    pub group: Vec<Expr>,
    pub calls: Vec<AggregateCall>,
}

/// One call of an aggregate function, with its `DISTINCT` and `FILTER`.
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

/// The aggregate functions that the operators implement. The binder rewrites all others as formulas over these.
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
    /// The population covariance of pairs, each given as an array of two `float8`s.
    CovarPop,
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
    /// The exact intermediate sums of this function, as a `bytea`. Only [`AggregateFunction::Final`] can read them.
    Partial(Box<AggregateFunction>),
    /// Merges the [`AggregateFunction::Partial`] results of `function`, whose original argument had the type `arg`.
    Final {
        function: Box<AggregateFunction>,
        arg: Type,
    },
    /// The most frequent value. Among equally frequent values, it is the first in this direction.
    Mode {
        descending: bool,
    },
    /// The argument's value, NULL or not, in the row that follows `skipped` others. Ties in `order` break on the
    /// argument.
    Nth {
        skipped: u32,
        order: Vec<SortKey>,
    },
    /// The result of a function that is made from sums, or NULL where that is out of range.
    OrNull(Box<AggregateFunction>),
}

impl AggregateFunction {
    /// The function that picks how a group of equal values of this type is spelled. It prefers `0` to `-0`.
    pub fn spelling(ty: Type) -> Self {
        if ty.is_float() { Self::Max } else { Self::Min }
    }
}

/// One key of an `ORDER BY`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SortKey {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

/// An `ORDER BY` with `OFFSET` and `LIMIT` within each partition. Rows pass unchanged, and ties break on the whole row.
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

/// Window functions over one partitioning and order. It yields each row followed by the calls' results. Where ties
/// matter, they break on `ties`, and then on the whole row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    /// The order among peers. Unlike further keys of `order`, it leaves them peers.
    pub ties: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

/// One call of a window function.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WindowCall {
    RowNumber,
    Rank,
    DenseRank,
    /// `ntile(n)`, which must be the only call of its [`Window`].
    Ntile(u32),
    /// `lead` for a positive offset, `lag` for a negative one.
    Shift {
        arg: Expr,
        offset: i64,
        default: Expr,
    },
    FirstValue(Expr, Frame),
    LastValue(Expr, Frame),
    /// The value in the frame's row that follows so many others.
    NthValue(Expr, u32, Frame),
    Aggregate(AggregateCall, Frame),
    /// The first time of the row's session, in which no row comes more than the gap after the one before. The order must be
    /// by just a timestamp, ascending, and all calls of the [`Window`] must be of sessions with the same gap.
    SessionFirst {
        gap_micros: i64,
    },
    /// The last time of that session.
    SessionLast {
        gap_micros: i64,
    },
}

impl Window {
    /// Whether its calls are of [sessions](WindowCall::SessionFirst).
    pub fn is_sessions(&self) -> bool {
        matches!(self.calls.first(), Some(WindowCall::SessionFirst { .. } | WindowCall::SessionLast { .. }))
    }
}

impl WindowCall {
    /// Whether its result for a row depends only on the rows before it and its peers.
    pub fn looks_only_back(&self) -> bool {
        match self {
            Self::RowNumber | Self::Rank | Self::DenseRank | Self::SessionFirst { .. } => true,
            Self::Ntile(_) | Self::SessionLast { .. } => false,
            Self::Shift { offset, .. } => *offset <= 0,
            Self::FirstValue(_, frame)
            | Self::LastValue(_, frame)
            | Self::NthValue(_, _, frame)
            | Self::Aggregate(_, frame) => {
                matches!(frame.end, Bound::Peers | Bound::Rows(..=0))
            }
        }
    }

    /// Whether its results depend on the order among peers.
    pub fn breaks_ties(&self) -> bool {
        match self {
            Self::Rank | Self::DenseRank | Self::SessionFirst { .. } | Self::SessionLast { .. } => false,
            Self::Aggregate(_, frame) => [&frame.start, &frame.end].iter().any(|bound| matches!(bound, Bound::Rows(_))),
            _ => true,
        }
    }
}

/// The rows around the current one that a window function reads, with both bounds included.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    pub start: Bound,
    pub end: Bound,
}

/// The start or the end of a [`Frame`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bound {
    Unbounded,
    /// This many rows after the current one, or before it if the number is negative.
    Rows(i64),
    /// The current row's first or last peer.
    Peers,
    /// The first or last row whose single sort key does not pass this value, which is computed from the current row.
    Range(Expr),
}
