//! Lets a worker whose disk is full find out who wants an operator's rows, and delete those that nobody wants.

use freshet_protocol::Vnode;
use freshet_scalar::Program;

/// The rows that an operator has stored of one input. Conditions on them are over that input's columns.
pub trait StoredInput {
    /// About how many bytes they take in a vnode.
    fn size(&self, vnode: Vnode) -> u64;

    /// For each condition, the share of a vnode's bytes that satisfy it, by a sample. `None` stands for true.
    fn shares(&self, vnode: Vnode, conditions: &[Option<Program>]) -> Vec<f64>;

    /// Deletes rows of a vnode that are not `wanted`, and emits nothing for that. No such row may come again, and the
    /// operator must have no unfinished work.
    fn retain(&mut self, vnode: Vnode, wanted: &Program);
}
