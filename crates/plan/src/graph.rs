//! The physical dataflow graph, which computes all views of a pool.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_protocol::ViewId;
use serde::{Deserialize, Serialize};

use crate::kernel::{Dimension, Facts, Kernel};
use crate::star::{DimensionIndex, FactIndex, StarJoin};
use crate::{Aggregate, AggregateCall, AggregateFunction, Expr, Op, Placement, SortKey, TopN, Type, Value};

/// Identifies a node and its state. An id is never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl NodeId {
    /// Hands out this id, and moves on to the next.
    pub fn take(&mut self) -> NodeId {
        std::mem::replace(self, NodeId(self.0 + 1))
    }
}

/// A hash that identifies a relation's contents, however they are computed. Nodes with equal fingerprints can be
/// shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub u128);

/// One of a node's outputs. Only a node that serves several views at once has more than one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream {
    pub node: NodeId,
    pub output: u32,
}

/// An acyclic graph of physical operators.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Graph {
    /// They are shared, so that a graph is quick to copy.
    pub nodes: BTreeMap<NodeId, Arc<Node>>,
    /// The fingerprint of each node that later views may share.
    pub contents: BTreeMap<NodeId, Fingerprint>,
    /// The rewrites that the planner has found to be wanted by too many views. The next `CREATE` need not try them.
    pub crowded: BTreeSet<Fingerprint>,
    /// Where nodes keep their keys. One that is not listed uses all vnodes, with its id as the seed. One that takes over
    /// another's state also takes over its placement.
    pub placed_as: BTreeMap<NodeId, Placement>,
    /// No node so far has had this id, or a greater one.
    pub next: NodeId,
}

impl Graph {
    /// Where a node keeps its keys.
    pub fn placed_as(&self, node: NodeId) -> Placement {
        self.placed_as.get(&node).copied().unwrap_or(Placement::on_all_vnodes(node.0))
    }
}

/// One physical operator in a [`Graph`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Node {
    pub task: Task,
    pub inputs: Vec<Stream>,
    /// The column types of each output.
    pub outputs: Vec<Vec<Type>>,
    /// Why the planner chose this operator, where it had a choice. The text is only shown to people.
    pub reason: Option<String>,
}

impl Node {
    /// The inputs that all of this node's readers depend on. See [`Task::depends_on`].
    pub fn dependencies(&self) -> impl Iterator<Item = &Stream> {
        self.inputs.iter().enumerate().filter(|(input, _)| self.task.depends_on(*input)).map(|(_, stream)| stream)
    }

    /// A copy of the node that does no work for unread outputs. Those keep their numbers and types, but yield no rows.
    ///
    /// This matters when a view is stopped: an operator that it shares must no longer evaluate that view's expressions.
    pub fn for_outputs(&self, is_read: impl Fn(u32) -> bool) -> Node {
        let never = || vec![Expr::literal(Value::Bool(false), Type::Bool)];
        let mut node = self.clone();
        match &mut node.task {
            Task::Select(members) => {
                for (member, _) in members.iter_mut().zip(0..).filter(|(_, output)| !is_read(*output)) {
                    member.filter = never();
                    member.columns =
                        member.columns.iter().map(|column| Expr::literal(Value::Null, column.ty)).collect();
                }
            }
            Task::Partials(members) => {
                for (member, _) in members.iter_mut().zip(0..).filter(|(_, output)| !is_read(*output)) {
                    member.filter = never();
                    member.aggregate.group.clear();
                    member.aggregate.calls.clear();
                    member.is_distinct = false;
                }
            }
            _ => {}
        }
        node
    }
}

/// What a [`Node`] computes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Task {
    Op(Op),
    /// Filters and projects its input in many ways at once, with an output for each.
    Select(Vec<Selection>),
    /// Pre-aggregates its input in many ways at once, with an output for each.
    Partials(Vec<Partial>),
    /// The final half of an aggregate: merges the records from [`Task::Partials`] after the shuffle, and yields the
    /// aggregate's rows.
    Totals(Totals),
    /// A partial top-N, which yields at least the rows that the final top-N needs to see. It spreads each partition
    /// over many vnodes, so that a large partition does not fall to a single worker.
    Shortlist(TopN),
    /// Stores a star join's facts for one lookup.
    FactIndex(FactIndex),
    /// The union of a star join's new facts and its replayed ones.
    StarRows,
    /// Stores a star join's dimension for one lookup.
    DimensionIndex(DimensionIndex),
    /// Joins a star's facts to all of its dimensions.
    StarJoin(StarJoin),
    /// Keeps a view's rows, recent changes and errors, and yields its net changes.
    Sink(ViewId),
    /// The source of a backfill. It yields its one input's existing rows a step at a time, as if they arrived only now.
    /// The input is an [`Op::Table`], an [`Op::Late`] or an older view's sink.
    Gate,
    /// Places a kernel's facts in shards.
    Facts(Facts),
    /// Stores a dimension, and keeps the shards' copies of its rows up to date.
    Dimension(Dimension),
    /// Joins facts to all of their dimensions.
    Kernel(Kernel),
    /// Puts the epoch in which each row arrived before its columns, as a `bigint`. The input is an append-only table, or the
    /// gate of one.
    Stamp,
}

impl Task {
    /// Whether every reader of this node depends on the input with this number.
    ///
    /// The exception is a [`DimensionIndex`] that several stars share. Each star's input affects only that star's
    /// output, whose one reader also reads the star's rows directly. So the views of one star do not depend on another
    /// star. The same holds for a [`Dimension`] that several kernels share.
    pub fn depends_on(&self, input: usize) -> bool {
        input == 0 || !matches!(self, Self::DimensionIndex(_) | Self::Dimension(_))
    }

    /// A one-word name for the operator, as profiles show it.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Op(Op::Join(join)) if join.keys.is_empty() => "CrossJoin",
            Self::Op(Op::Join(_)) => "Join",
            Self::Op(Op::AsOf(_)) => "AsOfJoin",
            Self::Op(Op::Nearest(_)) => "NearestJoin",
            Self::Op(Op::TopN(_)) => "TopN",
            Self::Op(Op::Window(_)) => "Window",
            Self::Op(_) | Self::StarRows | Self::Stamp => "Other",
            Self::Select(_) => "Select",
            Self::Partials(_) => "Partials",
            Self::Totals(totals) if totals.calls.is_empty() => "Distinct",
            Self::Totals(totals) if !totals.rankings.is_empty() => "Ranking",
            Self::Totals(_) => "Totals",
            Self::Shortlist(_) => "Shortlist",
            Self::FactIndex(_) => "FactIndex",
            Self::DimensionIndex(_) => "DimensionIndex",
            Self::StarJoin(_) => "StarJoin",
            Self::Sink(_) => "Sink",
            Self::Gate => "Gate",
            Self::Facts(_) => "Facts",
            Self::Dimension(_) => "Dimension",
            Self::Kernel(_) => "Kernel",
        }
    }
}

/// One output of a [`Task::Select`]: a filter, and then a projection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Selection {
    /// A row passes if all conditions are true. If one is false or NULL for a row, errors of the others are ignored.
    pub filter: Vec<Expr>,
    pub columns: Vec<Expr>,
    /// If set, a row for which the filter raises an error passes instead. The operators downstream test it again.
    pub lenient: bool,
}

impl Selection {
    /// The types of the output's columns.
    pub fn types(&self) -> Vec<Type> {
        self.columns.iter().map(|column| column.ty).collect()
    }
}

/// One output of a [`Task::Partials`]: a filter, and then the half of an aggregate that runs before the shuffle.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Partial {
    /// As [`Selection::filter`].
    pub filter: Vec<Expr>,
    /// No call is `distinct`.
    pub aggregate: Aggregate,
    /// As [`Totals::append_only`].
    pub append_only: bool,
    /// As [`Totals::is_distinct`].
    pub is_distinct: bool,
}

impl Partial {
    /// The output has one column, an opaque record that only the aggregate's [`Task::Totals`] can read.
    pub const TYPES: [Type; 1] = [Type::Bytea];
}

/// The half of an [`Aggregate`] that runs after the shuffle, and so needs only types and no expressions. For an empty
/// input it yields no row, even without `GROUP BY`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Totals {
    pub group: Vec<Type>,
    pub calls: Vec<TotalsCall>,
    /// No input row is ever retracted, so `min` and `max` need to keep only their current value.
    pub append_only: bool,
    /// One ranking for each output. If there are none, there is a single output with all groups and calls.
    pub rankings: Vec<Ranking>,
    /// Set for a DISTINCT whose last column is only counted, as in `count(DISTINCT x)`. That column then comes out as a
    /// boolean, true unless the value was NULL, so that all of a group's new values collapse into one row with a count.
    pub only_counted: bool,
}

/// An output of an aggregate that only a top-N reads. It may leave out groups (top-N pruning), as long as it yields the
/// first `rows` of them and their ties.
///
/// Which other groups it yields depends on its history and placement. So a stateful reader must have read this very
/// node from the start, and can't be switched to an equivalent one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ranking {
    /// The output's columns are the group's and then these calls, given by their positions in [`Totals::calls`].
    pub calls: Vec<usize>,
    /// The position of a count. A group for which it is zero does not belong to this output.
    pub presence: Option<usize>,
    /// Only the groups for which this condition is true are ranked. The condition can't raise an error.
    pub having: Option<Expr>,
    /// A group for which any of these keys fails is not ranked, since the top-N drops it.
    pub order: Vec<SortKey>,
    pub rows: u64,
    /// The number of vnodes over which the groups are spread: at most [`Ranking::SALTS_MAX`], and the same for all
    /// outputs. Each thread that owns any of them yields its own top rows, so more salts spread a large aggregate more
    /// evenly but prune less. Countless keys may use all vnodes of a narrow [`Placement`].
    pub salts: u16,
    /// Expressions that are evaluated for every group, so that pruning a group does not hide its error.
    pub checks: Vec<Expr>,
}

/// An [`AggregateCall`] with only the type of its argument.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TotalsCall {
    pub function: AggregateFunction,
    pub arg: Option<Type>,
    pub ty: Type,
}

impl Ranking {
    /// The upper limit of [`Ranking::salts`].
    pub const SALTS_MAX: u16 = 256;
}

impl TotalsCall {
    /// The part of `call` that is needed after the shuffle.
    pub fn of(call: &AggregateCall) -> Self {
        // A call that merges partial results sends the same records as the function itself, so it is finished in the
        // same way.
        if let AggregateFunction::Final { function, arg } = &call.function {
            return Self { function: (**function).clone(), arg: Some(*arg), ty: call.ty };
        }
        Self { function: call.function.clone(), arg: call.arg.as_ref().map(|arg| arg.ty), ty: call.ty }
    }
}

impl Totals {
    /// Whether the aggregate only finds the distinct rows of its input. Its records and state then have a format of
    /// their own.
    pub fn is_distinct(&self) -> bool {
        !self.group.is_empty() && self.calls.is_empty() && self.rankings.is_empty()
    }

    /// The column types of each output.
    pub fn outputs(&self) -> Vec<Vec<Type>> {
        if self.only_counted {
            return vec![[&self.group[..self.group.len() - 1], &[Type::Bool]].concat()];
        }
        let types =
            |calls: &[usize]| self.group.iter().copied().chain(calls.iter().map(|call| self.calls[*call].ty)).collect();
        if self.rankings.is_empty() {
            return vec![types(&Vec::from_iter(0..self.calls.len()))];
        }
        self.rankings.iter().map(|ranking| types(&ranking.calls)).collect()
    }
}
