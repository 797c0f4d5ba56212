//! Chooses the [`Placement`] of each new aggregate.

use std::collections::BTreeMap;

use freshet_plan::{NodeId, Placement, Task};

use crate::circuit::Circuit;

/// Places the aggregates from `first` on, unless they have taken over a placement with another node's state.
pub fn place_aggregates(circuit: &Circuit, first: NodeId, placements: &mut BTreeMap<NodeId, Placement>) {
    let leftmost_table = |id| {
        std::iter::successors(Some(id), |id| Some(circuit[id].inputs.first()?.from))
            .last()
            .expect("it has the node itself")
    };
    let mut by_table: BTreeMap<NodeId, Vec<NodeId>> = BTreeMap::new();
    for (id, _) in circuit.iter().filter(|(_, part)| matches!(part.task, Task::Totals(_))) {
        by_table.entry(leftmost_table(*id)).or_default().push(*id);
    }
    for aggregates in by_table.values() {
        for id in aggregates.iter().filter(|id| **id >= first) {
            placements.entry(*id).or_insert(Placement::one_of(aggregates.len(), id.0));
        }
    }
}
