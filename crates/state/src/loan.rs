//! Lets several threads work on one [`State`] at once, each on the tables of another node.
//!
//! Nodes have only their vnodes' sizes and sorted runs in common. So a borrower counts sizes in a column of its own, and a node
//! that has spilled is never lent.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use freshet_plan::NodeId;
use freshet_protocol::step::Step;
use freshet_protocol::{VNODES, Vnode};

use crate::state::Node;
use crate::table::Vnodes;
use crate::{State, Tables};

/// What one thread at a time has added to each vnode's size. It wraps, and only the sum of all columns means anything.
#[derive(Clone)]
pub(crate) struct SizeColumn(Arc<[AtomicUsize]>);

impl Default for SizeColumn {
    fn default() -> Self {
        Self((0..=VNODES).map(|_| AtomicUsize::new(0)).collect())
    }
}

impl SizeColumn {
    #[inline]
    pub fn replace(&self, vnode: Vnode, before: usize, after: usize) {
        let size = &self.0[vnode.index()];
        size.store(size.load(Relaxed).wrapping_add(after).wrapping_sub(before), Relaxed);
    }
}

/// What a state keeps for its borrowers.
#[derive(Default)]
pub(crate) struct Borrowers {
    /// What earlier loans have seen of the vnodes, for later ones.
    idle: Vec<Vnodes>,
    columns: Vec<SizeColumn>,
}

impl Borrowers {
    pub fn follow(&mut self, owned: &[bool]) {
        assert_eq!(self.idle.len(), self.columns.len(), "owners change only while nothing is lent");
        self.idle.iter_mut().for_each(|vnodes| vnodes.owned.copy_from_slice(owned));
    }

    /// A vnode's size in memory. Borrowers may be changing it meanwhile.
    pub fn size(&self, own: &SizeColumn, vnode: Vnode) -> usize {
        let parts = self.columns.iter().chain([own]).map(|column| column.0[vnode.index()].load(Relaxed));
        parts.fold(0, usize::wrapping_add).cast_signed().max(0).cast_unsigned()
    }
}

/// One node's tables, away from their state until it [takes them back](State::take_back).
pub struct Loan {
    id: NodeId,
    node: Node,
    vnodes: Vnodes,
    step: Step,
    oldest: Step,
    cache_bytes_max: usize,
}

impl Loan {
    pub fn tables(&self) -> Tables<'_> {
        let &Loan { id, ref node, ref vnodes, step, oldest, cache_bytes_max } = self;
        Tables { id, node, vnodes, step, oldest, cache_bytes_max }
    }
}

impl State {
    /// As [`State::tables`], unless the node has spilled. Until the loan is back, any use of the node here is a panic.
    pub fn lend(&mut self, id: NodeId, step: impl Into<Step>) -> Option<Loan> {
        let tables = self.tables(id, step);
        if tables.have_spilled() {
            return None;
        }
        let Tables { step, oldest, cache_bytes_max, .. } = tables;
        let vnodes = self.borrowers.idle.pop().unwrap_or_else(|| {
            let (owned, operator_caches) = (self.vnodes.owned.clone(), self.vnodes.operator_caches.clone());
            let vnodes = Vnodes { owned, operator_caches, ..Vnodes::default() };
            self.borrowers.columns.push(vnodes.sizes.clone());
            vnodes
        });
        let node = self.nodes.get_mut(&id).expect("it has just been opened").lend();
        Some(Loan { id, node, vnodes, step, oldest, cache_bytes_max })
    }

    pub fn take_back(&mut self, Loan { id, node, vnodes, .. }: Loan) {
        self.nodes.get_mut(&id).expect("a lent node keeps its place").take_back(node);
        self.borrowers.idle.push(vnodes);
    }

    pub fn is_lent(&self, id: NodeId) -> bool {
        self.nodes.get(&id).is_some_and(|node| node.is_lent)
    }

    /// Whether it has ever had a sorted run, so that some nodes may not be lent.
    pub fn has_spilled(&self) -> bool {
        !self.vnodes.disk.stacks.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::Epoch;

    use super::*;
    use crate::Key;

    #[test]
    fn what_borrowers_change_is_weighed_and_undone_like_any_change() {
        let (mut lender, mut alone, key) = (State::default(), State::default(), Key::new(Vnode(7), b"key"));
        let loans = [1, 2].map(|node| lender.lend(NodeId(node), Epoch(1)).unwrap());
        for (loan, node) in loans.into_iter().zip(1..) {
            let loan = std::thread::spawn(move || {
                loan.tables().map(0).put(key, b"value");
                loan
            });
            lender.take_back(loan.join().unwrap());
            alone.tables(NodeId(node), Epoch(1)).map(0).put(key, b"value");
        }
        assert!(lender.size(Vnode(7)) > 0 && lender.size(Vnode(7)) == alone.size(Vnode(7)));
        lender.restart(Epoch(0), &[Vnode(7)], |_| true);
        assert_eq!((lender.size(Vnode(7)), lender.tables(NodeId(1), Epoch(1)).map(0).get(key)), (0, None));
    }

    #[test]
    #[should_panic(expected = "is lent")]
    fn a_lent_node_never_looks_empty() {
        let mut state = State::default();
        let _loan = state.lend(NodeId(1), Epoch(1));
        state.tables(NodeId(1), Epoch(1)).map(0);
    }
}
