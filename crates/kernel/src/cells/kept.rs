//! Hands cells on from one circuit to the next, so that a fault or another kernel's new view does not make all keys light again.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use freshet_plan::NodeId;
use freshet_protocol::Vnode;
use freshet_protocol::step::Step;

use super::Cells;

/// Where a kernel leaves its cells between two steps. It stays empty if a step is given up halfway.
#[derive(Clone, Default)]
pub struct Shelf(Arc<Mutex<Option<Cells>>>);

impl Shelf {
    pub fn take(&self) -> Option<Cells> {
        self.0.lock().expect("nothing panics while it is locked").take()
    }

    pub fn put(&self, cells: Cells) {
        *self.0.lock().expect("nothing panics while it is locked") = Some(cells);
    }
}

/// The cells of one thread's kernels, by their stores of facts.
#[derive(Default)]
pub struct KeptCells(BTreeMap<NodeId, Shelf>);

impl KeptCells {
    /// Goes back to a checkpoint. `is_kept` tells the vnodes that are still owned here, with the state that they had then.
    pub fn restart(&mut self, checkpoint: Step, is_kept: impl Fn(Vnode) -> bool) {
        for shelf in self.0.values() {
            shelf.take().and_then(|cells| cells.undone(checkpoint, &is_kept)).into_iter().for_each(|it| shelf.put(it));
        }
    }

    /// Adds a kernel's `empty` cells, or in their place its `former` ones if those are for the same plan.
    pub(crate) fn add(&mut self, facts: NodeId, empty: Cells, former: &mut Self) -> Shelf {
        let former = former.0.remove(&facts).and_then(|shelf| shelf.take());
        let shelf = self.0.entry(facts).or_default();
        shelf.put(former.and_then(|former| former.reused_for(&empty)).unwrap_or(empty));
        shelf.clone()
    }
}
