//! Bounds on one statement, so that no SQL can exhaust a stack or the memory, here or on a worker.

use std::cell::Cell;

use crate::{Condition, Error, Result};

/// The longest script. It is tokenized whole, which can take eighty times its size in memory.
pub const SCRIPT_BYTES_MAX: usize = 8 << 20;

/// The most tokens in one statement: enough for an `INSERT` of some 50,000 rows. Larger loads should use the ingest
/// endpoint.
pub const STATEMENT_TOKENS_MAX: usize = 1_000_000;

/// How deeply the parser may recurse: about one step for each pair of parentheses, two for a subquery.
pub const SYNTAX_DEPTH_MAX: usize = 200;

/// The most tokens in a chain of operators without commas: enough for `a = 1 OR ..` with 5,000 terms.
pub const CHAIN_TOKENS_MAX: usize = 25_000;

/// How deep an expression or a plan may be, with plain views inlined. Other crates recurse over both on small stacks.
pub const DEPTH_MAX: usize = 200;

/// The most operators in a plan, with plain views and CTEs inlined.
pub const OPERATORS_MAX: usize = 5_000;

/// How many times its limits a statement may take, since it defers the errors of its subqueries.
#[derive(Clone, Copy)]
pub struct Room {
    pub operators: usize,
    /// For the operators on top of each other.
    pub depth: usize,
    /// For those of them that have state. Each follows a shuffle or two, and a dataflow can have only
    /// [`freshet_protocol::Level::COUNT`] of those.
    pub stages: usize,
    pub expr_depth: usize,
}

impl Room {
    pub const NONE: Self = Self { operators: 1, depth: 1, stages: 1, expr_depth: 1 };
    pub const FOR_WITNESSES: Self = Self { operators: 4, depth: 3, ..Self::NONE };
    /// This is the last attempt, so it is meant to fit what would be within the limits if it deferred no errors.
    pub const FOR_CARRIED_ERRORS: Self = Self { operators: 8, depth: 8, stages: 3, expr_depth: 2 };
}

/// How many times [`WORK_MAX`] a statement may take if it defers the errors of its subqueries.
const WORK_ROOM_FOR_ERRORS: usize = 4;

/// How deep the finished plan's operators and expressions may be together, with any [`Room`]. A plan's decoder accepts
/// 1,000 levels.
pub const NESTING_MAX: usize = 990;

/// The most grouping sets, which is a `CUBE` of eight columns. Each set is an aggregate of its own.
pub const GROUPING_SETS_MAX: usize = 256;

/// How often the step of a `WITH RECURSIVE` may run. It is planned again each time, which costs far more than its few
/// expression nodes take from the [`Budget`].
pub const RECURSION_STEPS_MAX: usize = 10_000;

/// The most columns of a table or a result, as in PostgreSQL.
pub const COLUMNS_MAX: usize = 1_600;

/// The most parameters of a statement, as in PostgreSQL's protocol.
pub const PARAMETERS_MAX: usize = 65_535;

/// An expression larger than this is computed once rather than copied to where it is used. Copies of copies would
/// grow exponentially.
pub const INLINED_NODES_MAX: usize = 200;

/// The expression nodes and columns that planning one statement may make or copy.
const WORK_MAX: usize = 4_000_000;

/// The stack that planning needs, to recurse over [`CHAIN_TOKENS_MAX`] levels of syntax. Only the pages that are
/// touched cost memory.
pub const STACK_BYTES: usize = 256 << 20;

/// Runs `work` on a stack of [`STACK_BYTES`]. Syntax trees must be made, used and dropped only inside this call.
pub fn on_large_stack<T>(work: impl FnOnce() -> T) -> T {
    // Mapping a stack costs more than planning a short query, so a thread that has one of this size uses its own.
    stacker::maybe_grow(STACK_BYTES - (16 << 20), STACK_BYTES, work)
}

/// What is left of one statement's [`WORK_MAX`].
pub struct Budget(Cell<usize>);

impl Budget {
    pub fn new() -> Self {
        Self(Cell::new(WORK_MAX))
    }

    pub fn with_room_for_errors() -> Self {
        Self(Cell::new(WORK_ROOM_FOR_ERRORS * WORK_MAX))
    }

    pub fn spend(&self, nodes: usize) -> Result<()> {
        freshet_limits::interruption_point();
        self.0.set(self.0.get().checked_sub(nodes).ok_or_else(|| too_complex("is too large"))?);
        Ok(())
    }
}

pub fn check_depth(depth: usize) -> Result<()> {
    freshet_limits::interruption_point();
    if depth > DEPTH_MAX { Err(too_complex("is nested too deeply")) } else { Ok(()) }
}

pub fn too_complex(how: &str) -> Error {
    Error::new(Condition::TOO_COMPLEX, format!("the statement {how}"))
        .hint("Split it up, for instance by making its parts materialized views.")
}
