//! The one dataflow that computes all views.

use std::collections::BTreeMap;

use freshet_protocol::ViewId;
use serde::{Deserialize, Serialize};

use crate::star::{DimensionIndex, FactIndex, StarJoin};
use crate::{Aggregate, AggregateCall, AggregateFunction, Expr, Op, SortKey, TopN, Type, Value};

/// Names a node and its state for as long as it lives. Never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl NodeId {
    /// Hands out this id, and moves on to the next.
    pub fn take(&mut self) -> NodeId {
        std::mem::replace(self, NodeId(self.0 + 1))
    }
}

/// A hash of what a relation contains, however it is computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub u128);

/// One of a node's outputs. Only a node that serves several views at once has more than one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream {
    pub node: NodeId,
    pub output: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Graph {
    pub nodes: BTreeMap<NodeId, Node>,
    /// Of the nodes that later views may share.
    pub contents: BTreeMap<NodeId, Fingerprint>,
    /// No node so far has had this id, or a greater one.
    pub next: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Node {
    pub task: Task,
    pub inputs: Vec<Stream>,
    /// The columns of each output.
    pub outputs: Vec<Vec<Type>>,
    /// Why the planner chose it, where it had a choice. It is only for people.
    pub reason: Option<String>,
}

impl Node {
    /// The inputs that its readers depend on, as [`Task::depends_on`] says.
    pub fn dependencies(&self) -> impl Iterator<Item = &Stream> {
        self.inputs.iter().enumerate().filter(|(input, _)| self.task.depends_on(*input)).map(|(_, stream)| stream)
    }

    /// A copy that spends nothing on the outputs that are not read. They keep their numbers and types, and yield no rows.
    ///
    /// Stopping one view of a fused operator helps only if the operator then leaves that view's expressions alone.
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
                }
            }
            _ => {}
        }
        node
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Task {
    Op(Op),
    /// Filters and projects its input in many ways at once, with an output for each.
    Select(Vec<Selection>),
    /// Pre-aggregates its input in many ways at once, with an output for each.
    Partials(Vec<Partial>),
    /// Adds up outputs of [`Task::Partials`], and yields the aggregate's rows.
    Totals(Totals),
    /// Yields at least those rows of its input that this top-N needs to see. It spreads each partition over many
    /// vnodes, so that a large one does not fall to a single worker.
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
    /// During a build, yields its one input as if all that it ever held arrived only now, a step at a time. The input is
    /// an [`Op::Table`], an [`Op::Late`] or an older view's sink.
    Gate,
}

impl Task {
    /// Whether it is one of the nodes of a star join.
    pub fn is_of_star(&self) -> bool {
        matches!(self, Self::FactIndex(_) | Self::StarRows | Self::DimensionIndex(_) | Self::StarJoin(_))
    }

    /// Whether every reader of this node depends on the input with this number.
    ///
    /// That is not so for the stars that share a [`DimensionIndex`]. Each affects only its own output, and the one reader of
    /// that output reads the star's rows as well. So the views of one star have nothing to do with another star.
    pub fn depends_on(&self, input: usize) -> bool {
        input == 0 || !matches!(self, Self::DimensionIndex(_))
    }

    /// One word for what it does, for profiles.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Op(Op::Join(join)) if join.keys.is_empty() => "CrossJoin",
            Self::Op(Op::Join(_)) => "Join",
            Self::Op(Op::TopN(_)) => "TopN",
            Self::Op(Op::Window(_)) => "Window",
            Self::Op(_) | Self::StarRows => "Other",
            Self::Select(_) => "Select",
            Self::Partials(_) => "Partials",
            Self::Totals(totals) if totals.calls.is_empty() => "Distinct",
            Self::Totals(totals) if !totals.cutoffs.is_empty() => "Ranking",
            Self::Totals(_) => "Totals",
            Self::Shortlist(_) => "Shortlist",
            Self::FactIndex(_) => "FactIndex",
            Self::DimensionIndex(_) => "DimensionIndex",
            Self::StarJoin(_) => "StarJoin",
            Self::Sink(_) => "Sink",
            Self::Gate => "Gate",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Selection {
    /// A row passes if all are true. If one is false or NULL, the row can't make another fail.
    pub filter: Vec<Expr>,
    pub columns: Vec<Expr>,
    /// A row for which the filter fails passes, without an error: whoever wants it will test it again.
    pub lenient: bool,
}

impl Selection {
    pub fn types(&self) -> Vec<Type> {
        self.columns.iter().map(|column| column.ty).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Partial {
    /// As [`Selection::filter`].
    pub filter: Vec<Expr>,
    /// No call is `distinct`.
    pub aggregate: Aggregate,
    /// As [`Totals::append_only`].
    pub append_only: bool,
}

impl Partial {
    /// A row is a record that only the aggregate's [`Task::Totals`] can read.
    pub const TYPES: [Type; 1] = [Type::Bytea];
}

/// An [`Aggregate`] without its expressions. It has no row for no input, even without a group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Totals {
    pub group: Vec<Type>,
    pub calls: Vec<TotalsCall>,
    /// No input row is ever retracted, so of a minimum nothing need be kept but itself.
    pub append_only: bool,
    /// One for each output. Without any there is one output, which has all rows and calls.
    pub cutoffs: Vec<Cutoff>,
}

/// Lets an output of an aggregate leave out rows, as long as it yields the first so many and their ties.
///
/// Which others it yields depends on its history. So whoever keeps them must have read this very node from the start.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cutoff {
    /// Its columns are the group and then these calls.
    pub calls: Vec<usize>,
    /// A count. The groups for which it is zero are not this output's.
    pub presence: Option<usize>,
    pub order: Vec<SortKey>,
    pub rows: u64,
    /// Over how many vnodes the groups are spread: at most [`Cutoff::SALTS_MAX`], and the same for all outputs. Each of those
    /// yields its own first rows, so more of them spread a large aggregate more evenly but hold back less.
    pub salts: u16,
    /// Evaluated for every row, so that no error is left out with it.
    pub checks: Vec<Expr>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TotalsCall {
    pub function: AggregateFunction,
    pub arg: Option<Type>,
    pub ty: Type,
}

impl Cutoff {
    pub const SALTS_MAX: u16 = 256;
}

impl TotalsCall {
    pub fn of(call: &AggregateCall) -> Self {
        // Once its rows are pre-aggregated, it makes no difference that they were sums already.
        if let AggregateFunction::Final { function, arg } = &call.function {
            return Self { function: (**function).clone(), arg: Some(*arg), ty: call.ty };
        }
        Self { function: call.function.clone(), arg: call.arg.as_ref().map(|arg| arg.ty), ty: call.ty }
    }
}

impl Totals {
    /// The columns of each output.
    pub fn outputs(&self) -> Vec<Vec<Type>> {
        let types =
            |calls: &[usize]| self.group.iter().copied().chain(calls.iter().map(|call| self.calls[*call].ty)).collect();
        if self.cutoffs.is_empty() {
            return vec![types(&Vec::from_iter(0..self.calls.len()))];
        }
        self.cutoffs.iter().map(|cutoff| types(&cutoff.calls)).collect()
    }
}
