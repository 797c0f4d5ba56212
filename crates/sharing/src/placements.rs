//! Chooses the [`Placement`] of each new aggregate and join.

use std::collections::BTreeMap;

use freshet_plan::{NodeId, Op, Placement, Task};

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
            placements.entry(*id).or_insert(Placement::of_aggregate(aggregates.len(), id.0));
        }
    }
}

/// As [`place_aggregates`], for joins.
pub fn place_joins(circuit: &Circuit, first: NodeId, placements: &mut BTreeMap<NodeId, Placement>) {
    let has_keys = |task: &Task| matches!(task, Task::Op(Op::Join(join)) if !join.keys.is_empty());
    let joins: Vec<NodeId> = circuit.iter().filter(|(_, part)| has_keys(&part.task)).map(|(id, _)| *id).collect();
    for id in joins.iter().filter(|id| **id >= first) {
        placements.entry(*id).or_insert(Placement::of_join(joins.len(), id.0));
    }
}
