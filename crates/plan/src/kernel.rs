//! The kernel: one relation of facts, joined along paths of lookups to its dimensions, for all its readers at once.
//!
//! Each fact is stored once, in a *shard*. A shard is one vnode's facts, with a copy of each dimension row that they reach.
//! So it can join its facts again without asking anybody, and it moves, spills and rolls back like any other state.
//! Three kinds of node work together:
//! 1. [`Facts`] puts each fact into a shard, and requests the rows that it refers to.
//! 2. A [`Dimension`] sends each requested row to the shard, and from then on its edits. It passes the request on to the
//!    dimensions that the row refers to.
//! 3. The [`Kernel`] keeps the shards. It joins new facts, and *replays* the old ones that an edit or a window concerns.
//!
//! All that they pass to each other has the [`MESSAGE`] types. Only the kernel lists the lookups. The other two find
//! theirs in the graph, and the kernel finds there what its readers compute.

use std::collections::BTreeMap;

use freshet_protocol::{CatalogVersion, Epoch, TableId};
use serde::{Deserialize, Serialize};

use crate::{Expr, Type};

/// The column types of each output of [`Facts`] and of a [`Dimension`]. Their rows are opaque to all other nodes.
pub const MESSAGE: [Type; 2] = [Type::Int8, Type::Bytea];

/// Places the rows of its one input in shards. Its one output is read by exactly one [`Kernel`], and by the dimensions of
/// that kernel's lookups without a parent.
///
/// The shards are this node's state. They depend only on its input and on these fields, so its kernel may be replaced by
/// one with other lookups between any two epochs. An append-only input may also gain columns at its end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Facts {
    /// Columns in which no two different facts agree: a key if one is known, and otherwise all. It is ignored if the input
    /// is append-only.
    pub identity: Vec<usize>,
    pub expiry: Option<Expiry>,
    /// Set if the facts are of a table with a retention.
    pub retained: Option<Retained>,
}

/// What a store has of a table with a retention.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retained {
    pub table: TableId,
    /// Its facts are the rows that a view of this version covers. The first version stands for all rows. It is `None`
    /// for the store of a resumed view, which takes no other readers.
    pub as_of: Option<CatalogVersion>,
    /// Once a fact has expired from the table, it keeps only these columns, and those that the kernel's readers use. Each is whole
    /// in the rows that a view of its version covers. They may change while the store lives.
    pub kept_since: BTreeMap<usize, CatalogVersion>,
    /// Set if each fact begins with the epoch of its arrival, and no [`Expiry`] forgets it. No reader covers the facts before
    /// this epoch, so they are forgotten. It may rise while the store lives.
    pub first_epoch: Option<Epoch>,
}

/// Says which facts will never concern a reader again, so that append-only ones can be forgotten.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Expiry {
    /// A time, over the facts. It can't fail.
    pub term: Expr,
    /// Non-decreasing functions of `now()`, which is their column 0. No edit or window concerns a fact whose term is NULL,
    /// or is below all of them. Where a zone's clocks make one fall, the least that it can still become counts.
    pub bounds: Vec<Expr>,
    /// If set, the window ends at this table's greatest event time, which the bounds read in place of `now()`.
    pub newest_of: Option<TableId>,
}

/// Stores a dimension by its key, with the shards that follow each row.
///
/// Its first input is the dimension: the key, and then the values. It has at most one row for a key. For each lookup that
/// it serves, of any kernel, it has one more input and one output: input `n + 1` belongs to output `n`. That input is the
/// output that serves the lookup's parent, or that of the [`Facts`] if it has none.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dimension {
    /// It is zero for the one row from which a sliding window's bounds are computed.
    pub key_columns: usize,
}

/// Left-joins facts to their dimensions. Its first input is the [`Facts`], and input `n + 1` is the output of the
/// [`Dimension`] that serves lookup `n`. It has no state under its own id.
///
/// Its one output has the facts' columns, and then all values of each lookup's dimension. Those are dictionary-encoded, and
/// a row may be meant for only some readers. So only a [`crate::Task::Select`] or a [`crate::Task::Partials`] may read it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Kernel {
    /// Each comes after its parent.
    pub lookups: Vec<Lookup>,
}

/// One step of a path from the facts to a dimension.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lookup {
    /// The lookup from whose values the key is computed. Without one, it is computed from the facts.
    pub parent: Option<usize>,
    /// Over the facts' columns, or over the parent's values, which are numbered from zero. It has the types of the
    /// dimension's key, and can't fail. It matches nothing if it has a NULL, or if the parent has matched nothing.
    pub key: Vec<Expr>,
    /// Set for a sliding window, which has no parent and no key. It is a term over the facts that can't fail. Readers use the
    /// window's values only in comparisons of this term with a bound, which is computed from those values alone.
    pub window: Option<Expr>,
}

/// Which lookups the planner gives to kernels. No choice changes an answer, which tests check by trying each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strategy {
    /// Those for which that is expected to be cheaper. A real cluster has no other strategy.
    #[default]
    Cheapest,
    AlwaysKernel,
    NeverKernel,
}
